//! Staging, forks, spilling and limits of one graph.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use kumo_log::{
    Anchor, Head, LogId, Payload, Run,
    batch::{Batch, RunInfo},
    codec, pack,
};

use super::{
    check::{check_node, read_tail},
    fleet::{Fleet, OPERATION},
};
use crate::{
    BatchLoader, Collection, OrderTracker, ProposalLimits, RunStatus, SliceError, order_segment,
    verify_slices,
};

fn classify(fleet: &Fleet, run: &Run) -> RunStatus {
    fleet.nodes[0].graph.classify(&RunInfo::from(run))
}

#[test]
fn runs_are_classified_against_the_stored_branch() {
    let mut fleet = Fleet::new(3, 1);
    fleet.nodes[2].writer = fleet.nodes[1].writer.clone();
    let [first, second] =
        [0, 1].map(|now| fleet.nodes[1].sign(&[now; 2], &[], OPERATION).remove(0));
    let [fork, fork_next] =
        [7, 8].map(|now| fleet.nodes[2].sign(&[now; 2], &[], OPERATION).remove(0));
    assert_eq!(classify(&fleet, &second), RunStatus::Gap);
    assert_eq!(classify(&fleet, &first), RunStatus::New);

    let runs = [&first, &fork, &fork_next, &second, &fork, &first].map(Run::clone);
    let (new, forked) = (RunStatus::New, RunStatus::Fork);
    assert_eq!(
        fleet.nodes[0].graph.classify_runs(&runs),
        Ok(vec![new, forked, forked, new, forked, RunStatus::Duplicate])
    );

    fleet.nodes[0].insert(Batch::encode(vec![first.clone()]));
    assert_eq!(classify(&fleet, &first), RunStatus::Duplicate);
    assert_eq!(classify(&fleet, &second), RunStatus::New);
    assert_eq!(classify(&fleet, &fork), RunStatus::Fork);
    assert_eq!(classify(&fleet, &fork_next), RunStatus::Fork);

    let overlapping_fork = Run::concatenate(&[fork, fork_next]);
    fleet.nodes[0].insert(Batch::encode(vec![overlapping_fork.clone()]));
    assert_eq!(fleet.nodes[0].forks, [overlapping_fork]);
    assert_eq!(fleet.nodes[0].graph.get_stored_length(&first.slice.log), 2);
}

#[test]
fn staged_entry_reports_what_it_waits_for() {
    let mut fleet = Fleet::new(3, 1);
    let missing_log = fleet.write(1, &[0, 0]).log;
    fleet.send_all(1, 2);
    let waiting_log = fleet.write(2, &[0]).log;
    fleet.send(2, 0, 1000, |log, _| (log == waiting_log).then_some(0));
    let graph = &fleet.nodes[0].graph;
    let writer = graph.tail().find_header(&waiting_log).unwrap().writer;
    assert_eq!(
        Vec::from_iter(graph.iter_waiting_writers(&missing_log)),
        [(writer, 2)]
    );
    assert!(graph.get_writer_usage(&writer).staged_bytes > 0);

    fleet.send_all(1, 0);
    let graph = &fleet.nodes[0].graph;
    assert_eq!(
        (
            graph.counts().held,
            graph.get_writer_usage(&writer).staged_bytes
        ),
        (3, 0)
    );
}

#[test]
fn invalid_entries_and_cycles_are_never_held() {
    let mut fleet = Fleet::new(5, 1);
    let get_first_head = |fleet: &Fleet, index: usize| Head {
        log: fleet.nodes[index].log(),
        length: 1,
    };
    let anchor = codec::encode(&Anchor { weight: u64::MAX });
    let mut runs = fleet.nodes[1].sign(&[0], &[], Payload::Anchor(&anchor));
    for (index, target_index) in [(2, 2), (3, 4), (4, 3)] {
        let head = get_first_head(&fleet, target_index);
        runs.extend(fleet.nodes[index].sign(&[0], &[head], OPERATION));
    }
    let slices: Vec<_> = runs.iter().map(|run| run.slice.clone()).collect();
    assert_eq!(order_segment(&slices).len(), 1);
    fleet.nodes[0].insert(Batch::encode(runs));
    let counts = fleet.nodes[0].graph.counts();
    assert_eq!((counts.held, counts.staged), (0, 4));
    assert!(!fleet.confirm_step(0, 100));
}

#[test]
fn certified_branch_replaces_the_local_one_and_withdraws_its_dependents() {
    for (winner_length, loser_length) in [(2, 3), (3, 3), (4, 3)] {
        let mut fleet = Fleet::new(4, 1);
        fleet.nodes[2].writer = fleet.nodes[1].writer.clone();
        let forked_log = fleet.write(1, &vec![1; winner_length]).log;
        fleet.write(2, &vec![2; loser_length]);
        fleet.send_all(2, 3);
        fleet.write(3, &[0]);
        fleet.send_all(1, 0);
        fleet.confirm_all(0);
        let old_snapshot = fleet.nodes[3].graph.snapshot();
        fleet.deliver_checkpoints(3, 1);

        let node = &fleet.nodes[3];
        assert_eq!(node.forks[0].slice.end(), loser_length as u64);
        assert_eq!(
            node.graph.counts().held,
            u64::from(winner_length >= loser_length)
        );
        assert_ne!(node.graph.tail().generation(), old_snapshot.generation());
        assert!(
            old_snapshot
                .load_slice(&forked_log, 0..3)
                .unwrap()
                .is_some()
        );
    }
}

#[test]
fn checkpoint_with_an_open_cut_or_other_entries_is_invalid() {
    let mut fleet = Fleet::new(3, 1);
    fleet.write(1, &[0]);
    fleet.send_all(1, 2);
    let dependent_log = fleet.write(2, &[0]).log;
    fleet.send_all(2, 0);
    let (graph, base) = (&mut fleet.nodes[0].graph, &fleet.chain);
    let proposal = graph
        .propose(base, &ProposalLimits::default())
        .unwrap()
        .unwrap();
    let slices = pack::decode(&proposal.pack.bytes).unwrap();

    let mut open = proposal.checkpoint.clone();
    open.inner_cuts = vec![vec![Head {
        log: dependent_log,
        length: 1,
    }]];
    assert_eq!(
        graph.collect(base, &open),
        Ok(Collection::Invalid(SliceError::NotClosed(0)))
    );

    let mut other_branch = proposal.checkpoint.clone();
    other_branch.logs[0].hash.0[0] ^= 1;
    let log = other_branch.logs[0].log;
    assert_eq!(
        graph.collect(base, &other_branch),
        Ok(Collection::Conflict(log))
    );
    assert_eq!(
        verify_slices(base, &other_branch, &slices),
        Err(SliceError::ChainHash(log))
    );
    assert_eq!(
        verify_slices(base, &proposal.checkpoint, &slices[1..]),
        Err(SliceError::Ranges(0))
    );
}

/// Leaves hub 0 with four blocks of anchored entries from three devices.
fn build_spilled_fleet() -> Fleet {
    let mut fleet = Fleet::new(4, 1);
    for round in 0..12 {
        for device in 1..4 {
            fleet.write(device, &[round, round]);
            fleet.send_all(device, 0);
        }
        fleet.anchor(0, round);
        (1..4).for_each(|device| fleet.send_all(0, device));
        if round % 3 == 2 {
            fleet.nodes[0].spill(|_| ());
        }
    }
    fleet
}

#[test]
fn restart_and_first_order_read_no_block() {
    let mut fleet = build_spilled_fleet();
    check_node(&mut fleet, 0, None);
    let node = &mut fleet.nodes[0];
    assert_eq!((node.disk.len(), node.graph.memory_bytes()), (4, 0));
    let mark = node.tracker.order().create_mark(50);
    node.load_count.store(0, Ordering::Relaxed);
    node.restart();
    let tracker = OrderTracker::new(node.graph.snapshot()).unwrap();
    assert_eq!(tracker.order().matches_mark(&mark), Ok(true));
    assert_eq!(node.load_count.load(Ordering::Relaxed), 0);
    assert_eq!(read_tail(tracker.order(), 0, 100), node.order);
}

#[test]
fn mark_does_not_match_a_reordered_prefix() {
    let mut fleet = Fleet::new(3, 1);
    fleet.write(1, &[10, 20, 30]);
    check_node(&mut fleet, 1, None);
    let marks = [1, 2].map(|position| fleet.nodes[1].tracker.order().create_mark(position));
    fleet.write(2, &[15]);
    fleet.send_all(2, 1);
    check_node(&mut fleet, 1, None);
    let order = fleet.nodes[1].tracker.order();
    assert_eq!(
        marks.map(|mark| order.matches_mark(&mark)),
        [Ok(true), Ok(false)]
    );
}

struct FailingLoader;

impl BatchLoader for FailingLoader {
    fn load(&self) -> io::Result<Bytes> {
        Err(io::Error::other("checksum mismatch"))
    }

    fn write_pages(&self, bytes: Bytes) -> std::io::Result<Box<dyn crate::PageReader>> {
        Ok(Box::new(bytes))
    }
}

#[test]
fn unreadable_block_is_named_in_the_error() {
    let mut fleet = build_spilled_fleet();
    fleet.write(1, &[100]);
    fleet.send_all(1, 0);
    let node = &mut fleet.nodes[0];
    let block = node.graph.plan_spill(0).unwrap().encode();
    node.graph.finish_spill(&block, Arc::new(FailingLoader));
    fleet.write(1, &[101]);
    fleet.send_all(1, 0);

    let node = &mut fleet.nodes[0];
    let error = node.tracker.update(node.graph.snapshot()).unwrap_err();
    assert_eq!(error.batch, block.id);
}

#[test]
fn large_batch_is_relayed_as_it_arrived_and_small_runs_are_merged() {
    let mut fleet = Fleet::new(3, 1);
    let large_log = fleet.write(1, &[0; 2000]).log;
    (0..1500).for_each(|now| _ = fleet.write(2, &[now]));
    let read_runs = |fleet: &mut Fleet, index: usize, log: LogId, start: u64| {
        let mut pending = BTreeMap::from([(log, start..u64::MAX)]);
        let bytes = fleet.nodes[index]
            .graph
            .next_batch(&mut pending, 1 << 20)
            .unwrap()
            .unwrap();
        let batch = Batch::decode(bytes).unwrap();
        assert!(pending.is_empty());
        assert!(
            batch
                .runs()
                .iter()
                .all(|run| run.verify(fleet.chain.database()).is_ok())
        );
        Vec::from_iter(
            batch
                .runs()
                .iter()
                .map(|run| run.slice.start..run.slice.end()),
        )
    };
    assert_eq!(read_runs(&mut fleet, 1, large_log, 100)[0], 0..2000);
    assert_eq!(read_runs(&mut fleet, 1, large_log, 1000)[0], 1000..2000);
    let small_log = fleet.nodes[2].log();
    assert_eq!(
        read_runs(&mut fleet, 2, small_log, 0),
        [0..1024, 1024..1500]
    );
}

#[test]
fn large_block_is_sent_in_parts_that_the_receiver_can_mostly_hold() {
    let mut fleet = Fleet::new(3, 1);
    for round in 0..8 {
        for (writer, reader) in [(1, 2), (2, 1)] {
            fleet.write(writer, &[round; 1000]);
            fleet.send_all(writer, reader);
        }
    }
    fleet.nodes[1].spill(|_| {});
    let mut pending = BTreeMap::from([1, 2].map(|index| (fleet.nodes[index].log(), 0..u64::MAX)));
    let mut batch_count = 0;
    while let Some(bytes) = fleet.nodes[1]
        .graph
        .next_batch(&mut pending, 30_000)
        .unwrap()
    {
        fleet.nodes[0].insert(Batch::decode(bytes).unwrap());
        assert!(fleet.nodes[0].graph.counts().staged <= 1000);
        batch_count += 1;
    }
    assert!(batch_count >= 4, "batch_count is {batch_count}");
    assert_eq!(fleet.nodes[0].graph.counts().held, 16_000);
}

#[test]
fn sparse_log_is_sent_one_block_at_a_time() {
    let mut fleet = Fleet::new(2, 1);
    for round in 0..5 {
        fleet.write(1, &[round]);
        fleet.nodes[1].spill(|_| {});
    }
    let mut pending = BTreeMap::from([(fleet.nodes[1].log(), 0..u64::MAX)]);
    let graph = &mut fleet.nodes[1].graph;
    let batches = std::iter::from_fn(|| graph.next_batch(&mut pending, 1 << 20).unwrap());
    assert_eq!(batches.count(), 5);
}

/// A recursive traversal overflows a test thread's stack at this depth.
#[test]
fn chain_of_170_000_anchors_is_ordered_and_confirmed() {
    const ANCHOR_COUNT: u64 = 170_000;
    let mut fleet = Fleet::new(1, 1);
    let mut builder = kumo_log::EntriesBuilder::default();
    for weight in 1..=ANCHOR_COUNT {
        builder.push(&kumo_log::EntryFields {
            timestamp_ms: 0,
            checkpoint_count: 0,
            heads: &[],
            payload: Payload::Anchor(&codec::encode(&Anchor { weight })),
        });
    }
    let node = &mut fleet.nodes[0];
    let runs = node.writer.append(&builder.finish());
    node.insert(Batch::encode(runs));
    assert_eq!(node.tracker.update(node.graph.snapshot()), Ok(0));
    assert_eq!(node.tracker.order().anchored_length(), ANCHOR_COUNT);
    fleet.confirm_all(0);
    assert_eq!(fleet.chain.confirmed_length(), ANCHOR_COUNT);
}

#[test]
fn anchor_lists_at_most_the_limit_of_heads() {
    let mut fleet = Fleet::new(2, 1);
    let mut builder = kumo_log::EntriesBuilder::default();
    builder.push(&kumo_log::EntryFields {
        timestamp_ms: 0,
        checkpoint_count: 0,
        heads: &[],
        payload: OPERATION,
    });
    let entries = builder.finish();
    let template = fleet.nodes[1].writer.append(&entries).remove(0);
    for nonce in 0..=kumo_log::MAX_HEADS as u128 {
        let mut run = template.clone();
        run.header.nonce = nonce.to_le_bytes();
        run.slice.log = run.header.log_id(fleet.chain.database());
        fleet.nodes[0].insert(Batch::encode(vec![run]));
    }
    fleet.anchor(0, 0).unwrap();
    assert_eq!(fleet.nodes[0].graph.counts().unanchored, 1);
    fleet.anchor(0, 0).unwrap();
    assert_eq!(fleet.nodes[0].graph.counts().unanchored, 0);
}

#[test]
fn only_independent_fresh_writes_overtake_a_limited_backlog() {
    let mut fleet = Fleet::new(4, 1);
    let backlog = fleet.write(1, &[0; 1000]).log;
    let independent = fleet.write(2, &[5000]).log;
    fleet.send_all(1, 3);
    let dependent = fleet.write(3, &[5000]).log;
    (1..4).for_each(|node| fleet.send_all(node, 0));
    let limits = ProposalLimits {
        max_loose_entries: 400,
        ..ProposalLimits::default()
    };
    for expected_lengths in [[400, 1, 0], [800, 1, 0], [1000, 1, 1]] {
        let graph = &mut fleet.nodes[0].graph;
        let proposal = graph.propose(&fleet.chain, &limits).unwrap().unwrap();
        let collection = graph.collect(&fleet.chain, &proposal.checkpoint);
        assert!(matches!(collection, Ok(Collection::Ready(_))));
        fleet.chain = fleet.chain.apply(&proposal.checkpoint).unwrap();
        let lengths = [backlog, independent, dependent].map(|log| fleet.chain.get_log_length(&log));
        assert_eq!(lengths, expected_lengths);
    }
}
