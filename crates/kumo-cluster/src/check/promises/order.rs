//! The final order must be causal (P3), and the one that the reference rule gives (P4).

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use kumo_log::{EntryId, Head};
use kumo_order::reference::{self, Lengths};
use parking_lot::Mutex;

use super::{Exemption, Index, Promise, Report};
use crate::check::record::{Entry, EntryKind};

/// Returns whether the history has each position and each index of a log once, in order. The other
/// checks rely on that.
pub(super) fn check_final_order(index: &Index<'_>, report: &mut Report) -> bool {
    let (history, checkpoints) = (&index.record.history, &index.record.checkpoints);
    for (entry, position) in history.iter().zip(0..) {
        let id = entry.id;
        let expected_index = index.count_entries_before(id.log, position);
        if entry.position != position || id.index != expected_index {
            let message = format!(
                "item {position} of the history is {id} at position {}; expected index {expected_index}",
                entry.position
            );
            report.add_violation(Promise::P1, message);
            return false;
        }
        let seen_length = match entry.checkpoint_count.checked_sub(1) {
            Some(last) => (checkpoints.get(last as usize)).map(|last| last.confirmed_length),
            None => Some(0),
        };
        let is_after = |&(log, length)| length <= index.count_entries_before(log, position);
        if !entry.heads.iter().all(is_after) || seen_length.is_none_or(|length| length > position) {
            let message = format!("{id} at position {position} precedes a dependency: {entry:?}");
            report.add_violation(Promise::P3, message);
        }
        if entry.kind == EntryKind::ForkProof {
            let message = format!("{id} proves a fork, but no key was stolen");
            report.add_violation(Promise::P1, message);
        }
    }
    let (mut segments, mut start) = (Vec::new(), 0);
    for (number, checkpoint) in checkpoints.iter().enumerate() {
        let end = checkpoint.confirmed_length;
        let Some(entries) = history.get(start as usize..end as usize) else {
            let message = format!("checkpoint {number} confirms the positions {start} to {end}");
            report.add_violation(Promise::P2, message);
            return false;
        };
        segments.push(Segment {
            description: format!("checkpoint {number}"),
            start,
            entries: entries.iter().collect(),
            cuts: &checkpoint.cuts,
            confirmers: Vec::new(),
            staged_writer: None,
        });
        start = end;
    }
    check_segments(index, report, &segments);
    true
}

/// Entries that a node ordered after the first `start` entries of the final order.
pub(super) struct Segment<'a> {
    pub description: String,
    pub start: u64,
    pub entries: Vec<&'a Entry>,
    pub cuts: &'a [Lengths],
    /// The writers whose anchors count.
    pub confirmers: Vec<&'a str>,
    /// The writer whose own view this is, if corruption may have taken dependencies of its entries.
    pub staged_writer: Option<&'a str>,
}

/// Compares each segment with the reference, on all cores: its cost is entries times logs.
pub(super) fn check_segments(index: &Index<'_>, report: &mut Report, segments: &[Segment<'_>]) {
    let (next_index, differing) = (AtomicUsize::new(0), Mutex::new(BTreeSet::new()));
    let staged_count = AtomicUsize::new(0);
    let compare_segments = || {
        while let Some(segment) = segments.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            if follows_rule(index, segment, None) {
                continue;
            }
            if follows_rule(index, segment, segment.staged_writer) {
                staged_count.fetch_add(1, Ordering::Relaxed);
            } else {
                differing.lock().insert(&segment.description);
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(compare_segments);
        }
    });
    for _ in 0..staged_count.into_inner() {
        report.add_exemption(Exemption::TailWithStagedWrites);
    }
    for description in differing.into_inner() {
        let message = format!("the order differs from the rule's in {description}");
        report.add_violation(Promise::P4, message);
    }
}

/// Entries of `staged_writer` may lack a dependency, but must still be in the rule's order.
fn follows_rule(index: &Index<'_>, segment: &Segment<'_>, staged_writer: Option<&str>) -> bool {
    let (start, entries, cuts) = (segment.start, &segment.entries, segment.cuts);
    let is_confirmer = |name: &str| segment.confirmers.contains(&name);
    // The reference starts every log at index 0, so the emitted entries are subtracted.
    let rebase = |log, length: u64| length.saturating_sub(index.count_entries_before(log, start));
    let convert_entry = |entry: &&Entry| reference::Entry {
        id: EntryId {
            log: entry.id.log,
            index: rebase(entry.id.log, entry.id.index),
        },
        timestamp_ms: entry.timestamp_ms,
        heads: (entry.heads.iter())
            .map(|&(log, length)| Head {
                log,
                length: rebase(log, length),
            })
            .collect(),
        anchor_weight: entry.weight.filter(|_| is_confirmer(&entry.writer)),
    };
    let convert_cut = |cut: &Lengths| {
        let lengths = cut.iter().map(|(&log, &length)| (log, rebase(log, length)));
        lengths.collect()
    };
    let entries: Vec<reference::Entry> = entries.iter().map(convert_entry).collect();
    let cuts: Vec<Lengths> = cuts.iter().map(convert_cut).collect();
    // The reference treats a missing dependency as a closed log, and needs logs without gaps.
    let mut lengths = Lengths::new();
    for (entry, original) in entries.iter().zip(&segment.entries) {
        let is_staged = staged_writer == Some(&original.writer);
        let get_length = |log| lengths.get(&log).copied().unwrap_or(0);
        let is_held = |head: &Head| is_staged || head.length <= get_length(head.log);
        if entry.id.index != get_length(entry.id.log) || !entry.heads.iter().all(is_held) {
            return false;
        }
        lengths.insert(entry.id.log, entry.id.index + 1);
    }
    let order = reference::compute_order(&entries, &cuts);
    order.into_iter().eq(entries.iter().map(|entry| entry.id))
}
