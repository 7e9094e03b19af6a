//! Two confirmed chains that split under protocol version 1, whose checkpoints and runs have no term.

use kumo_chain::{ChainState, Checkpoint, LogUpdate, Parameters};
use kumo_log::{EntriesBuilder, EntryFields, Hash, LogHeader, Payload, batch::Batch, codec};
use kumo_store::ChosenCheckpoint;
use kumo_sync::test_support::open_log;

use super::{replication::exchange_messages, *};
use crate::{
    context::{calls::RpcCommand, event::Event},
    replication::{Replicator, divergence::DivergenceMonitor},
};

const RELAY: u8 = 3;

fn create_node(seed: u8) -> Fixture {
    Fixture::with_parameters(seed, Parameters::FIRST)
}

/// A checkpoint that starts the hub's log with `nonce`.
fn build_checkpoint(chain: &ChainState, nonce: u8) -> Checkpoint {
    let header = LogHeader {
        writer: get_keypair(HUB).public_key(),
        nonce: [nonce; 16],
    };
    Checkpoint {
        index: chain.checkpoint_count(),
        parent: chain.last_hash(),
        confirmed_length: chain.confirmed_length() + 1,
        logs: vec![LogUpdate {
            log: header.log_id(chain.database()),
            length: 1,
            hash: Hash([nonce; 32]),
            header: Some(header),
        }],
        inner_cuts: Vec::new(),
        pack_hash: Hash::default(),
        effects: Vec::new(),
    }
}

fn build_chain(nonces: &[u8]) -> ChainState {
    let first = create_node(HUB).context.storage.chain().clone();
    (nonces.iter()).fold(first, |chain, nonce| {
        chain.apply(&build_checkpoint(&chain, *nonce)).unwrap()
    })
}

/// Fast-forwards `node`, which then has no checkpoint but the last one's hash.
fn install_chain(node: &mut Fixture, nonces: &[u8]) {
    Storage::install_chain_state(&mut node.context.storage, build_chain(nonces)).unwrap();
}

/// Links `relay` to a device with the chain of `nonces`, and delivers the position of that device.
fn link_device(relay: &mut Fixture, monitor: &mut DivergenceMonitor, nonces: &[u8]) -> LinkId {
    let mut device = create_node(DEVICE);
    install_chain(&mut device, nonces);
    device.add_peer(RELAY, Access::Member);
    DivergenceMonitor::default().advance(&mut device.context, &device.view);
    let link = relay.add_peer(DEVICE, Access::Member);
    monitor.advance(&mut relay.context, &relay.view);
    for message in device.take_messages() {
        if let Message::Topic { body, .. } = message {
            let (Context { storage, peers, .. }, comparison) = (
                &mut relay.context,
                codec::decode("comparison", &body).unwrap(),
            );
            monitor.handle_comparison(storage, peers, link, comparison);
        }
    }
    link
}

/// Sends a run without a term that follows `checkpoint_count` checkpoints. Returns whether `relay` stores it.
fn send_run(relay: &mut Fixture, link: LinkId, checkpoint_count: u64) -> bool {
    let mut builder = EntriesBuilder::default();
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count,
        heads: &[],
        payload: Payload::Empty,
    });
    let mut log = open_log(relay.context.storage.graph(), DEVICE, checkpoint_count);
    let message = Message::Batch(Batch::encode(log.append(&builder.finish())).bytes().clone());
    exchange_messages(relay, &mut Replicator::default(), link, vec![message]);
    relay
        .context
        .storage
        .graph()
        .get_stored_length(&log.head().log)
        == 1
}

#[test]
fn a_pruned_relay_takes_no_write_from_a_device_of_another_chain_without_terms() {
    for (nonces, is_shared) in [([1, 2], true), ([1, 9], false)] {
        let mut relay = create_node(RELAY);
        install_chain(&mut relay, &[1, 2, 3, 4]);
        let link = link_device(&mut relay, &mut DivergenceMonitor::default(), &nonces);
        assert_eq!(send_run(&mut relay, link, 2), is_shared, "{nonces:?}");
    }
}

#[test]
#[should_panic(expected = "the relay has taken the write of another chain")]
fn known_issue_an_offline_pruned_relay_takes_a_write_without_a_term_if_the_newest_log_ends_agree() {
    let mut relay = create_node(RELAY);
    install_chain(&mut relay, &[1, 2, 3, 4, 5, 6, 7]);
    let link = link_device(
        &mut relay,
        &mut DivergenceMonitor::default(),
        &[9, 2, 3, 4, 5],
    );
    assert!(
        !send_run(&mut relay, link, 5),
        "the relay has taken the write of another chain"
    );
}

#[test]
fn a_pruned_relay_with_a_quorum_takes_a_write_without_a_term_only_after_asking_a_hub() {
    // `None` stands for a hub of release 0.3.0, which refuses the request.
    for (response, is_expected) in [
        (Some(Some(false)), false),
        (Some(Some(true)), true),
        (Some(None), true),
        (None, true),
    ] {
        let (mut relay, mut monitor) = (create_node(RELAY), DivergenceMonitor::default());
        install_chain(&mut relay, &[1, 2, 3, 4, 5, 6, 7]);
        let mut status = *relay.context.peers.local_status();
        status.quorum_distance = Some(1);
        relay.context.peers.advance(Duration::ZERO, status);
        let link = link_device(&mut relay, &mut monitor, &[9, 2, 3, 4, 5]);
        monitor.advance(&mut relay.context, &relay.view);
        let call =
            std::iter::from_fn(|| relay.context.env.poll_event()).find_map(|event| match event {
                Event::Rpc(RpcCommand::SendRequest(call)) => Some(call),
                _ => None,
            });
        assert!(!send_run(&mut relay, link, 5), "{response:?}");
        let request = codec::decode("request", &call.unwrap().body).unwrap();
        let (positions, peers) = (&mut monitor.pruned_positions, &mut relay.context.peers);
        match response {
            Some(is_shared) => positions.handle_response((request, is_shared), peers),
            None => (0..3).for_each(|_| positions.handle_failure(request, peers)),
        }
        assert_eq!(send_run(&mut relay, link, 5), is_expected, "{response:?}");
    }
}

#[test]
fn a_relay_that_is_behind_takes_a_write_without_a_term_only_after_its_checkpoints() {
    for (nonces, is_shared) in [([1, 2, 3], true), ([1, 8, 9], false)] {
        let (mut relay, mut monitor) = (create_node(RELAY), DivergenceMonitor::default());
        install_chain(&mut relay, &[1]);
        let link = link_device(&mut relay, &mut monitor, &[1, 2, 3]);
        let relation = kumo_sync::replication::ChainRelation::Compatible;
        relay.context.peers.set_chain_relation(link, relation);
        assert!(send_run(&mut relay, link, 1));
        assert!(!send_run(&mut relay, link, 2));
        // Another peer supplies these checkpoints, and only the last one can be compared with the device's.
        for (count, is_expected) in [(2, false), (3, is_shared)] {
            install_chain(&mut relay, &nonces[..count]);
            monitor.advance(&mut relay.context, &relay.view);
            assert_eq!(
                send_run(&mut relay, link, 2),
                is_expected,
                "{count} of {nonces:?}"
            );
        }
    }
}

#[test]
fn a_choice_record_without_a_term_contradicts_a_snapshot_of_the_other_chain() {
    let checkpoint = build_checkpoint(&build_chain(&[1]), 2);
    // The format of release 0.2.0.
    let fields = (
        checkpoint.index,
        checkpoint.compute_hash(),
        &checkpoint.logs,
        None::<()>,
    );
    let chosen = ChosenCheckpoint::decode_record(&codec::encode(&Some(fields))).unwrap();
    assert!(!chosen.contradicts_state(&build_chain(&[1, 2, 3])));
    assert!(chosen.contradicts_state(&build_chain(&[1, 9, 3])));
}
