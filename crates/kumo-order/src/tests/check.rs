//! Compares a node's incremental state with what the definitions give from scratch.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::Role;
use kumo_log::{EntryId, Head, LogId, PublicKey, Slice, pack};

use super::fleet::{Fleet, Node};
use crate::{
    Collection, EntryCounts, Graph, OrderTracker, Proposal, TailOrder, TailSnapshot, WriterUsage,
    anchor::decode_weight, order_checkpoint, reference, verify_slices,
};

/// What changed in a node's order since its last check.
#[derive(Debug, PartialEq, Eq)]
pub struct Reorder {
    /// The number of entries of the old order from the first changed position on.
    pub rollback_count: usize,
}

/// Updates the node's tracker, and checks its order, heads and counters.
pub fn check_node(fleet: &mut Fleet, index: usize, forked_log: Option<LogId>) -> Reorder {
    let node = &mut fleet.nodes[index];
    let previous = node.tracker.order().snapshot().clone();
    let first_changed = node.tracker.update(node.graph.snapshot()).unwrap() as usize;
    let node = &fleet.nodes[index];
    let checkpoints = &fleet.checkpoints[..node.graph.chain().checkpoint_count() as usize];
    let (mut order, mut slices) = read_confirmed(checkpoints);
    let confirmed_length = order.len();
    order.extend(read_tail(node.tracker.order(), 0, 5));

    let fresh = OrderTracker::new(node.graph.snapshot()).unwrap();
    assert_eq!(read_tail(fresh.order(), 0, 1000), order[confirmed_length..]);
    let held_slices = load_held_slices(&node.graph);
    slices.extend(held_slices.iter().cloned());
    assert_eq!(
        order,
        compute_reference_order(&node.graph, checkpoints, &slices)
    );
    check_seen_entries_precede(fleet, &order, forked_log);
    check_heads(node, &held_slices);
    check_positions(node.tracker.order(), &order);
    check_staged_entries(&node.graph);
    check_parts(node.tracker.order(), &previous, &order[confirmed_length..]);

    let common_length = node
        .order
        .iter()
        .zip(&order)
        .take_while(|(a, b)| a == b)
        .count();
    assert!((confirmed_length..=order.len()).contains(&first_changed));
    if common_length >= confirmed_length {
        assert!(
            first_changed <= common_length,
            "a change at {common_length} is not reported"
        );
    }
    let rollback_count = node
        .order
        .len()
        .saturating_sub(first_changed.min(common_length));
    fleet.nodes[index].order = order;
    Reorder { rollback_count }
}

/// Checks that a proposal is valid, and that its proposer would acknowledge it.
pub fn check_proposal(fleet: &Fleet, index: usize, proposal: &Proposal, max_entries: usize) {
    let (checkpoint, base) = (&proposal.checkpoint, &fleet.chain);
    let slices = pack::decode(&proposal.pack.bytes).unwrap();
    assert_eq!(verify_slices(base, checkpoint, &slices), Ok(()));
    assert!(checkpoint.confirmed_length - base.confirmed_length() <= max_entries as u64);
    for (other_index, node) in fleet.nodes.iter().enumerate() {
        match node.graph.collect(base, checkpoint).unwrap() {
            Collection::Ready(collected) => assert_eq!(collected, slices),
            Collection::Missing | Collection::Conflict(_) => assert_ne!(other_index, index),
            Collection::Invalid(error) => panic!("{error}"),
        }
    }
}

/// The ids from `position` on, read in steps of `step` entries.
pub fn read_tail(order: &TailOrder, position: u64, step: usize) -> Vec<EntryId> {
    let (mut reader, mut ids) = (order.open_reader(position), Vec::new());
    while reader.position() < order.length() {
        ids.extend(reader.read_entries(step).unwrap().iter_ids());
        ids.extend(reader.read_ids(step).unwrap().iter().map(|id| EntryId {
            log: order.snapshot().get_log(id.slot).0,
            index: id.index,
        }));
    }
    ids
}

fn read_confirmed(checkpoints: &[Proposal]) -> (Vec<EntryId>, Vec<Slice>) {
    let (mut order, mut all_slices) = (Vec::new(), Vec::new());
    for proposal in checkpoints {
        let slices = pack::decode(&proposal.pack.bytes).unwrap();
        let locations = order_checkpoint(&proposal.checkpoint, &slices);
        order.extend(
            locations
                .iter()
                .map(|at| slices[at.slice as usize].get_id(at.offset as usize)),
        );
        all_slices.extend(slices);
    }
    (order, all_slices)
}

fn load_held_slices(graph: &Graph) -> Vec<Slice> {
    let logs = graph.iter_logs();
    logs.filter_map(|(log, _, lengths)| {
        graph
            .load_slice(&log, lengths.confirmed..lengths.held)
            .unwrap()
    })
    .collect()
}

fn get_writer(graph: &Graph, log: &LogId) -> PublicKey {
    graph.tail().find_header(log).unwrap().writer
}

fn describe_entries(graph: &Graph, slices: &[Slice]) -> Vec<reference::Entry> {
    let mut entries = Vec::new();
    for slice in slices {
        let roles = graph
            .chain()
            .membership()
            .get_roles(&get_writer(graph, &slice.log));
        entries.extend(
            slice
                .entries
                .iter()
                .enumerate()
                .map(|(offset, entry)| reference::Entry {
                    id: slice.get_id(offset),
                    timestamp_ms: entry.timestamp_ms,
                    heads: entry.heads.collect(),
                    anchor_weight: decode_weight(&entry.payload)
                        .filter(|_| roles.contains(Role::Confirmer)),
                }),
        );
    }
    entries
}

fn compute_reference_order(
    graph: &Graph,
    checkpoints: &[Proposal],
    slices: &[Slice],
) -> Vec<EntryId> {
    let cuts: Vec<_> = (checkpoints.iter())
        .flat_map(|proposal| proposal.checkpoint.compute_cuts())
        .map(|cut| cut.iter().map(|head| (head.log, head.length)).collect())
        .collect();
    reference::compute_order(&describe_entries(graph, slices), &cuts)
}

/// Promise P3, for every pair of entries outside the forked log.
fn check_seen_entries_precede(fleet: &Fleet, order: &[EntryId], forked_log: Option<LogId>) {
    let mut emitted = BTreeMap::new();
    for id in order.iter().filter(|id| Some(id.log) != forked_log) {
        for (log, length) in fleet.seen.get(id).into_iter().flatten() {
            let is_before = Some(*log) == forked_log || emitted.get(log).unwrap_or(&0) >= length;
            assert!(
                is_before,
                "{id} precedes {log}:{}, which its writer had seen",
                length - 1
            );
        }
        emitted.insert(id.log, id.index + 1);
    }
}

/// A last entry is a head unless an anchor or two other writers reference it.
fn check_heads(node: &Node, held_slices: &[Slice]) {
    let entries = describe_entries(&node.graph, held_slices);
    let mut expected = Vec::new();
    for slice in held_slices.iter().filter(|slice| !slice.entries.is_empty()) {
        let head = Head {
            log: slice.log,
            length: slice.end(),
        };
        let referrers = entries.iter().filter(|entry| entry.heads.contains(&head));
        let mut writers: BTreeSet<_> = referrers
            .map(|entry| get_writer(&node.graph, &entry.id.log))
            .collect();
        writers.remove(&get_writer(&node.graph, &head.log));
        let is_anchored = node
            .graph
            .tail()
            .find_tail(&head.log)
            .unwrap()
            .covered_length
            == head.length;
        if writers.len() < 2 && !is_anchored {
            expected.push(head);
        }
    }
    assert_eq!(node.graph.tail().compute_heads(None), expected);
}

/// Each part is a prefix of `order`, omits no entry of `base`, and has heads that reach its loose entries.
fn check_parts(tail: &TailOrder, base: &TailSnapshot, order: &[EntryId]) {
    let part_length = (tail.length() - tail.anchored_length()) / 8 + 1;
    let first_part = tail.build_first_part(base, 0, part_length);
    let mut omitted: &[EntryId] = &[];
    for part in std::iter::successors(first_part, TailSnapshot::with_next_part) {
        let ids = read_tail(OrderTracker::new(part.clone()).unwrap().order(), 0, 1000);
        omitted = order.strip_prefix(&ids[..]).expect("the part is a prefix");
        assert_eq!(part.count_omitted_entries(), omitted.len() as u64);
        assert!(
            omitted
                .iter()
                .all(|id| id.index >= base.get_held_length(&id.log))
        );
        let heads = part.compute_heads(None);
        for tail in part
            .iter_tails()
            .filter(|tail| tail.lengths.held > tail.lengths.anchored)
        {
            let (log, length) = (tail.id, tail.lengths.held);
            assert!(heads.contains(&Head { log, length }));
        }
    }
    assert_eq!(omitted, []);
}

fn check_positions(tail: &TailOrder, order: &[EntryId]) {
    assert_eq!(tail.length(), order.len() as u64);
    for (position, id) in (0..).zip(order).step_by(order.len() / 7 + 1) {
        let is_unconfirmed = position >= tail.confirmed_length();
        assert_eq!(
            tail.find_position(*id).unwrap(),
            is_unconfirmed.then_some(position)
        );
        if is_unconfirmed {
            assert_eq!(read_tail(tail, position, 64), order[position as usize..]);
        }
    }
}

/// Every held entry has its dependencies, every first staged entry lacks one, and the totals agree.
fn check_staged_entries(graph: &Graph) {
    let mut counts = EntryCounts::default();
    let mut usage = BTreeMap::<_, WriterUsage>::new();
    for (log, header, lengths) in graph.iter_logs() {
        let end = lengths.stored.min(lengths.held + 1);
        let slice = graph
            .load_slice(&log, lengths.confirmed..end)
            .unwrap()
            .unwrap();
        for (index, mut entry) in (slice.start..).zip(slice.entries.iter()) {
            let roles = graph
                .chain()
                .membership()
                .get_roles_at(&header.writer, entry.checkpoint_count);
            let is_holdable = entry.checkpoint_count <= graph.chain().checkpoint_count()
                && roles.permits(&entry.payload)
                && entry.heads.all(|head| graph.tail().is_held(head));
            assert_eq!(is_holdable, index < lengths.held, "entry {log}:{index}");
        }
        counts.held += lengths.held - lengths.confirmed;
        counts.unanchored += lengths.held - lengths.anchored;
        counts.staged += lengths.stored - lengths.held;
        let staged_runs = graph
            .tail()
            .find_tail(&log)
            .unwrap()
            .iter_runs_from(lengths.held);
        let usage = usage.entry(header.writer).or_default();
        usage.log_count += 1;
        usage.staged_bytes += staged_runs
            .map(|(_, run)| u64::from(run.byte_count))
            .sum::<u64>();
    }
    assert_eq!(graph.counts(), counts);
    for (writer, usage) in usage {
        assert_eq!(graph.get_writer_usage(&writer), usage);
    }
}
