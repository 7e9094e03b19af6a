use kumo_chain::{ChainState, Change, Effect};
use kumo_log::{LogId, LogWriter, batch::Batch, codec};
use kumo_store::HistoryRecord;
use kumo_sync::{
    replication::log_lookup::LogRequest,
    test_support::{append_run, open_log},
};
use kumo_view::{ViewError, ViewKind};

use super::*;
use crate::{context::calls::RpcCommand, replication::retired_logs::RetiredLogs};

/// Confirms one more entry of `log`, with generations of one log.
fn confirm_entry(node: &mut Fixture, log: &mut LogWriter) -> ChainState {
    let storage = &mut node.context.storage;
    storage
        .append_batch(Batch::encode(vec![append_run(log, &[], b"")]), Vec::new())
        .unwrap();
    let chain = storage.chain().clone();
    let mut proposal = storage
        .graph_mut()
        .propose(&chain, &Default::default())
        .unwrap()
        .unwrap();
    proposal.checkpoint.effects.push(Effect {
        entry: Effect::NO_ENTRY,
        changes: vec![Change::SetGenerationLogCount(1)],
        closed_log: None,
    });
    let record = HistoryRecord {
        checkpoint: proposal.checkpoint,
        pack: proposal.pack.bytes,
        certificate: None,
        audit_signatures: Vec::new(),
    };
    storage.commit_checkpoints(&[record]).unwrap();
    storage.sync_now().unwrap();
    storage.chain().clone()
}

#[test]
fn a_checkpoint_counts_as_pruned_while_the_chain_has_only_a_prefix_of_its_log() {
    let mut node = Fixture::new(HUB);
    let mut logs = [0, 1, 2].map(|nonce| open_log(node.context.storage.graph(), DEVICE, nonce));
    let [first_chain, .., last_chain] =
        [0, 0, 1, 2].map(|index| confirm_entry(&mut node, &mut logs[index]));
    let read_entry = |node: &mut Fixture| {
        node.publish_view();
        node.view
            .read(ViewKind::Confirmed)
            .unwrap()
            .read_history(1, 1)
    };
    node.publish_view();
    let mut partial_chain = last_chain.without_retired_logs();
    partial_chain.inherit_logs(&first_chain);
    node.context
        .storage
        .learn_logs(|chain| *chain = partial_chain)
        .unwrap();
    assert!(matches!(read_entry(&mut node), Err(ViewError::Pruned(_))));
    node.context
        .storage
        .learn_logs(|chain| *chain = last_chain)
        .unwrap();
    assert_eq!(read_entry(&mut node).unwrap()[0].id.index, 1);
}

fn create_device_with_forgotten_logs() -> Fixture {
    let mut node = Fixture::new(DEVICE);
    for nonce in 0..3 {
        let mut log = open_log(node.context.storage.graph(), HUB, nonce);
        confirm_entry(&mut node, &mut log);
    }
    node.context
        .storage
        .forget_logs(1, node.context.env.key())
        .unwrap();
    node.add_peer(HUB, Access::Member);
    node
}

#[test]
fn a_flood_of_unknown_logs_causes_few_rewrites_and_takes_bounded_memory() {
    let (mut node, mut retired_logs) =
        (create_device_with_forgotten_logs(), RetiredLogs::default());
    let (mut logs, mut request_count) =
        ((0..).map(|index: u128| (LogId(index.to_le_bytes()), 0)), 0);
    for _ in 0..100 {
        node.context.storage.unknown_logs = logs.by_ref().take(2048).collect();
        retired_logs.advance(
            &mut node.context,
            (&Default::default(), &Default::default()),
            None,
        );
        for event in node.take_events() {
            if let Event::Rpc(RpcCommand::SendRequest(call)) = event {
                let request: LogRequest = codec::decode("request", &call.body).unwrap();
                let states = request.logs.keys().map(|log| (*log, None)).collect();
                retired_logs.handle_response((request, states), &mut node.context, None);
                request_count += 1;
            }
        }
        assert!(node.context.storage.chain().known_logs().older_log_count < 40_000);
        node.advance_clock(Duration::from_secs(1));
    }
    assert!(
        (16..32).contains(&request_count),
        "{request_count} requests"
    );
}

#[test]
fn a_log_whose_run_is_refused_during_a_lookup_without_its_birth_count_is_requested_again() {
    let (mut node, mut retired_logs) =
        (create_device_with_forgotten_logs(), RetiredLogs::default());
    let (log, chain) = (LogId([1; 16]), node.context.storage.chain());
    let request = LogRequest {
        position: kumo_order::recovery::ChainPosition {
            checkpoint_count: chain.checkpoint_count(),
            last_hash: chain.last_hash(),
        },
        logs: [(log, None)].into(),
        includes_own_logs: false,
    };
    node.context.storage.unknown_logs.insert(log, 0);
    retired_logs.handle_response((request, vec![(log, None)]), &mut node.context, None);
    retired_logs.advance(
        &mut node.context,
        (&Default::default(), &Default::default()),
        None,
    );
    assert!(matches!(
        node.take_events()[..],
        [Event::Rpc(RpcCommand::SendRequest(_))]
    ));
}
