//! Backlogs just past the limits of one batch or checkpoint.

use std::collections::BTreeMap;

use kumo_chain::{Change, Checkpoint};
use kumo_log::{
    EntriesBuilder, EntryFields, Payload,
    batch::{Batch, MAX_BATCH_ENTRIES, MAX_BATCH_RUNS, split_runs},
    codec,
};

use super::fleet::{Fleet, OPERATION};

const WRITER_COUNT: usize = 100;
const RUNS_PER_WRITER: usize = MAX_BATCH_RUNS / WRITER_COUNT + 1;
const ENTRY_COUNT: u64 = (WRITER_COUNT * RUNS_PER_WRITER) as u64;
const RELAY: usize = 1;

/// The relay stores more runs than a batch has, and those of each log have different checkpoint counts.
fn create_backlog() -> Fleet {
    let mut fleet = Fleet::new(WRITER_COUNT + 2, 1);
    for _ in 0..RUNS_PER_WRITER {
        fleet.write(0, &[0]);
        fleet.confirm_all(0);
        fleet.deliver_checkpoints(RELAY, usize::MAX);
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: fleet.chain.checkpoint_count(),
            heads: &[],
            payload: OPERATION,
        });
        let entries = builder.finish();
        let runs = (fleet.nodes[2..].iter_mut()).flat_map(|node| node.writer.append(&entries));
        let batch = Batch::encode(runs.collect());
        fleet.nodes[RELAY].insert(batch);
    }
    fleet
}

#[test]
fn runs_with_distinct_checkpoint_counts_are_spilled() {
    let relay = &mut create_backlog().nodes[RELAY];
    while relay.graph.plan_spill(0).is_some() {
        relay.spill(|_| {});
    }
    relay.restart();
    assert_eq!(
        (relay.disk.len(), relay.graph.counts().held),
        (2, ENTRY_COUNT)
    );
}

#[test]
fn runs_from_before_a_membership_change_are_sent() {
    let mut fleet = create_backlog();
    fleet.set_confirmer(2, true);
    fleet.confirm_all(0);
    fleet.deliver_checkpoints(RELAY, usize::MAX);
    fleet.send_all(RELAY, 0);
    assert_eq!(fleet.nodes[0].graph.counts().held, ENTRY_COUNT);
}

#[test]
fn the_runs_of_a_coded_batch_have_no_more_entries_than_a_batch() {
    let mut fleet = Fleet::new(2, 1);
    fleet.write(1, &[0]);
    let node = &mut fleet.nodes[1];
    let runs = node.sign(&vec![0; MAX_BATCH_ENTRIES], &[], Payload::Empty);
    let run = kumo_log::Run::concatenate(&runs);
    run.verify(fleet.chain.database()).unwrap();
    node.insert(Batch::encode(vec![run]));
    let mut pending = BTreeMap::from([(node.log(), 0..node.writer.head().length)]);
    while !pending.is_empty() {
        let runs = (node.graph)
            .take_causal_runs(&mut pending, 1000, &[], |_| true)
            .unwrap();
        assert_eq!(split_runs(&runs).count(), 1);
    }
}

/// Confirms all that node 0 holds, and returns the size of the largest header. Each must decode.
fn measure_largest_header(fleet: &mut Fleet) -> usize {
    let (node, mut max_bytes) = (&mut fleet.nodes[0], 0);
    while node.graph.counts().held > 0 {
        let chain = node.graph.chain().clone();
        let proposal = node
            .graph
            .propose(&chain, &Default::default())
            .unwrap()
            .unwrap();
        let header = codec::encode(&proposal.checkpoint);
        codec::decode::<Checkpoint>("checkpoint", &header).unwrap();
        max_bytes = max_bytes.max(header.len());
        node.apply_checkpoint(&proposal);
    }
    max_bytes
}

#[test]
fn many_membership_changes_are_divided_among_checkpoints() {
    let mut fleet = Fleet::new(2, 1);
    let pair = [
        Change::Remove("node-1".into()),
        Change::Put(super::fleet::build_member(1, false)),
    ];
    let changes =
        kumo_chain::MembershipEntry::new(fleet.chain.membership(), vec![pair; 1500].concat())
            .encode();
    for _ in 0..4 {
        fleet.write_payload(0, &[0], Payload::Membership(&changes));
    }
    assert!((changes.len()..2 * changes.len()).contains(&measure_largest_header(&mut fleet)));
}

#[test]
fn many_cuts_are_divided_among_checkpoints() {
    let mut fleet = Fleet::new(9, 1);
    for time in 0..600 {
        for index in 1..9 {
            let runs = fleet.nodes[index].sign(&[time], &[], OPERATION);
            fleet.nodes[0].insert(Batch::encode(runs));
        }
        fleet.anchor(0, time).unwrap();
    }
    assert!(measure_largest_header(&mut fleet) < 48 << 10);
}

#[test]
fn many_logs_are_divided_among_checkpoints() {
    let mut fleet = Fleet::new(1, 1);
    let entries = fleet.nodes[0]
        .sign_in_new_log(OPERATION)
        .remove(0)
        .slice
        .entries;
    let keypair = super::fleet::build_keypair(0);
    for nonce in 0..12_000_u128 {
        let mut writer = kumo_log::LogWriter::new(
            keypair.clone(),
            *fleet.chain.database(),
            nonce.to_le_bytes(),
        );
        fleet.nodes[0].insert(Batch::encode(writer.append(&entries)));
    }
    assert!(measure_largest_header(&mut fleet) < 1 << 20);
}
