//! The final order must be causal (P3), and the one that the reference rule gives (P4).

use kumo_log::{EntryId, Head};
use kumo_order::reference::{self, Lengths};

use super::{Index, Promise, Report};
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
    let mut start = 0;
    for (number, checkpoint) in checkpoints.iter().enumerate() {
        let end = checkpoint.confirmed_length;
        let Some(entries) = history.get(start as usize..end as usize) else {
            let message = format!("checkpoint {number} confirms the positions {start} to {end}");
            report.add_violation(Promise::P2, message);
            return false;
        };
        let entries: Vec<&Entry> = entries.iter().collect();
        if !follows_rule(index, start, &entries, &checkpoint.cuts, |_| false) {
            let message = format!("the order of checkpoint {number} differs from the rule's");
            report.add_violation(Promise::P4, message);
        }
        start = end;
    }
    true
}

/// Whether `entries` are in the rule's order, given that the first `start` entries of the final order
/// are emitted. An anchor counts if `is_confirmer` holds for its writer.
pub(super) fn follows_rule(
    index: &Index<'_>,
    start: u64,
    entries: &[&Entry],
    cuts: &[Lengths],
    is_confirmer: impl Fn(&str) -> bool,
) -> bool {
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
    for entry in &entries {
        let get_length = |log| lengths.get(&log).copied().unwrap_or(0);
        let is_held = |head: &Head| head.length <= get_length(head.log);
        if entry.id.index != get_length(entry.id.log) || !entry.heads.iter().all(is_held) {
            return false;
        }
        lengths.insert(entry.id.log, entry.id.index + 1);
    }
    let order = reference::compute_order(&entries, &cuts);
    order.into_iter().eq(entries.iter().map(|entry| entry.id))
}
