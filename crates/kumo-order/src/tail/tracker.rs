//! Maintains a [`TailOrder`] across snapshots, and finds the first position that changed.

use std::{iter::repeat, sync::Arc};

use super::{ItemList, SegmentList, TailOrder, loose, segments::DenseCut};
use crate::{
    LoadError, LogLengths, LogSlot, TailSnapshot, anchor_sequence::AnchorSequence,
    log_tail::LogTail, merge::LogRange,
};

/// The number of ids that one step of a comparison of two orders reads.
const COMPARISON_STEP: usize = 1024;

/// Follows successive snapshots of one graph.
pub struct OrderTracker {
    order: TailOrder,
    /// The lengths of each slot in `order`.
    lengths: Vec<Option<LogLengths>>,
    sequence: AnchorSequence,
    /// The cut after the last anchored segment.
    end_cut: DenseCut,
}

/// A log whose lengths differ between two snapshots.
struct LogChange<'a> {
    /// Absent if the log is wholly confirmed, and has left its slot.
    tail: Option<&'a LogTail>,
    old: LogLengths,
    new: LogLengths,
}

impl LogChange<'_> {
    /// The number of entries at `old_indexes` that are below `new_length`.
    fn count_below(old_indexes: std::ops::Range<u64>, new_length: u64) -> u64 {
        new_length
            .min(old_indexes.end)
            .saturating_sub(old_indexes.start)
    }
}

impl OrderTracker {
    /// Orders `snapshot`. It loads the loose entries, and no anchored one.
    pub fn new(snapshot: TailSnapshot) -> Result<Self, LoadError> {
        let mut tracker = Self::new_empty(&snapshot);
        tracker.update(snapshot)?;
        Ok(tracker)
    }

    /// The order of the last snapshot.
    pub fn order(&self) -> &TailOrder {
        &self.order
    }

    /// Moves to `snapshot`, and returns a position before which the order is unchanged.
    ///
    /// That position is at least the new confirmed length. It assumes that the newly confirmed entries
    /// are in the old order's sequence, which the caller checks. It is the first changed position,
    /// except that a reorder of anchors reports the start of the first segment that moved.
    ///
    /// The cost is independent of the number of anchored entries that keep their positions. After an
    /// error, the order has no unconfirmed entry until the next update.
    pub fn update(&mut self, snapshot: TailSnapshot) -> Result<u64, LoadError> {
        if !self.is_continued_by(&snapshot) {
            *self = Self::new_empty(&snapshot);
        }
        let result = self.advance(&snapshot);
        if result.is_err() {
            *self = Self::new_empty(&snapshot);
        }
        result
    }

    fn new_empty(snapshot: &TailSnapshot) -> Self {
        Self {
            order: TailOrder {
                snapshot: TailSnapshot::empty(snapshot.chain()),
                segments: SegmentList::default(),
                loose: ItemList::default(),
                large_segment: Arc::default(),
            },
            lengths: Vec::new(),
            sequence: AnchorSequence::default(),
            end_cut: DenseCut::default(),
        }
    }

    /// Whether `snapshot` has everything that the last one had.
    fn is_continued_by(&self, snapshot: &TailSnapshot) -> bool {
        let old = &self.order.snapshot;
        let has_grown = |(old, tail): (Option<&LogTail>, Option<&LogTail>)| match (old, tail) {
            (None, _) => true,
            (Some(old), Some(tail)) => old.lengths.held <= tail.lengths.held,
            (Some(old), None) => old.lengths.held <= snapshot.chain().get_log_length(&old.id),
        };
        let tails = snapshot.iter_slots().chain(repeat(None));
        snapshot.is_of_same_graph(old)
            && snapshot.generation() == old.generation()
            && snapshot.chain().checkpoint_count() >= old.chain().checkpoint_count()
            && snapshot.anchors.serials().end >= old.anchors.serials().end
            && old.iter_slots().zip(tails).all(has_grown)
    }

    fn advance(&mut self, snapshot: &TailSnapshot) -> Result<u64, LoadError> {
        let changes = self.record_changes(snapshot);
        let old_confirmed_length = self.order.confirmed_length();
        let old_anchored_length = self.order.anchored_length();
        self.order.snapshot = snapshot.clone();
        let confirmed_length = self.order.confirmed_length();
        let count_confirmed = |change: &LogChange<'_>| {
            let old_indexes = change.old.confirmed..change.old.held;
            LogChange::count_below(old_indexes, change.new.confirmed)
        };
        let confirmed_count: u64 = changes.iter().map(count_confirmed).sum();

        let first_moved_offset = self.update_segments(&changes);
        let removed_loose = self.remove_anchored_from_loose(&changes);
        let new_ranges = if self.order.loose.len() == 0 {
            let tails = snapshot.iter_tails();
            tails
                .filter_map(|tail| build_loose_range(tail, 0))
                .collect::<Vec<_>>()
        } else {
            let build_range =
                |change: &LogChange<'_>| build_loose_range(change.tail?, change.old.held);
            changes.iter().filter_map(build_range).collect()
        };
        let insertion_offset = loose::insert_entries(&mut self.order.loose, snapshot, &new_ranges)?;

        if old_confirmed_length + confirmed_count != confirmed_length {
            return Ok(confirmed_length);
        }
        if let Some(offset) = first_moved_offset {
            return Ok(confirmed_length + offset);
        }
        let position = self.find_first_difference(old_anchored_length, &removed_loose)?;
        let is_loose_unmoved = position == old_anchored_length + removed_loose.len()
            && position == self.order.anchored_length();
        Ok(position
            + if is_loose_unmoved {
                insertion_offset
            } else {
                0
            })
    }

    /// Updates `lengths`, and raises `end_cut` to the confirmed lengths.
    fn record_changes<'a>(&mut self, snapshot: &'a TailSnapshot) -> Vec<LogChange<'a>> {
        let mut changes = Vec::new();
        let slots = self.lengths.iter_mut().zip(&mut self.end_cut.lengths);
        for ((lengths, end_length), tail) in slots.zip(snapshot.iter_slots().chain(repeat(None))) {
            if let Some(old) = lengths.take_if(|_| tail.is_none()) {
                let new = LogLengths::new_confirmed(old.held);
                changes.push(LogChange { tail, old, new });
                *end_length = 0;
            }
        }
        self.lengths.resize(snapshot.slot_count(), None);
        self.end_cut.lengths.resize(snapshot.slot_count(), 0);
        for tail in snapshot.iter_tails() {
            let old = self.lengths[tail.slot.index()].replace(tail.lengths);
            if old != Some(tail.lengths) {
                let old = old.unwrap_or(LogLengths::new_confirmed(tail.lengths.confirmed));
                changes.push(LogChange {
                    tail: Some(tail),
                    old,
                    new: tail.lengths,
                });
                let end_length = &mut self.end_cut.lengths[tail.slot.index()];
                *end_length = tail.lengths.confirmed.max(*end_length);
            }
        }
        changes
    }

    /// Follows the snapshot's anchors. Returns the offset of the first old segment that moved.
    fn update_segments(&mut self, changes: &[LogChange<'_>]) -> Option<u64> {
        let TailOrder {
            snapshot, segments, ..
        } = &mut self.order;
        let count_confirmed = |change: &LogChange<'_>| {
            let old_indexes = change.old.confirmed..change.old.anchored;
            LogChange::count_below(old_indexes, change.new.confirmed)
        };
        let confirmed_count = changes.iter().map(count_confirmed).sum();
        let change = self.sequence.update(&snapshot.anchors);
        let are_sizes_valid =
            segments.remove_confirmed(change.removed_count, confirmed_count, snapshot);
        // A saved cut must not outlive the log in one of its slots.
        let are_slots_kept = changes.iter().all(|change| change.tail.is_some());
        let kept_count = if are_sizes_valid && are_slots_kept {
            change.kept_count
        } else {
            0
        };
        let mut first_moved_offset = None;
        if kept_count < segments.len() {
            segments.truncate(kept_count);
            self.end_cut = segments.compute_cut(kept_count, snapshot);
            first_moved_offset = Some(segments.entry_count());
        }
        let serials = self.sequence.iter_from(kept_count);
        for anchor in serials.filter_map(|serial| snapshot.anchors.get(serial)) {
            segments.push(anchor.clone(), &mut self.end_cut);
        }
        first_moved_offset
    }

    /// Removes the loose entries that are now anchored or confirmed. If they are not the first ones,
    /// the others may change their order, so it removes all. Returns the removed entries.
    fn remove_anchored_from_loose(&mut self, changes: &[LogChange<'_>]) -> ItemList {
        let count_anchored = |change: &LogChange<'_>| {
            let old_indexes = change.old.anchored..change.old.held;
            LogChange::count_below(old_indexes, change.new.anchored)
        };
        let count: u64 = changes.iter().map(count_anchored).sum();
        let loose = &mut self.order.loose;
        if count == loose.len() {
            return std::mem::take(loose);
        }
        let mut removed = ItemList::default();
        for item in loose.iter_from(0).take(count as usize) {
            let lengths = self.lengths.get(item.key as usize).copied().flatten();
            if lengths.is_some_and(|lengths| item.index >= lengths.anchored) {
                break;
            }
            removed.push(item);
        }
        if removed.len() < count {
            return std::mem::take(loose);
        }
        if count > 0 {
            loose.remove_prefix(count);
        }
        removed
    }

    /// The first unconfirmed position at which the order is not `old_items`, which began at `start`.
    fn find_first_difference(&self, start: u64, old_items: &ItemList) -> Result<u64, LoadError> {
        let mut position = start.max(self.order.confirmed_length());
        let end = start + old_items.len();
        if position >= end {
            return Ok(position);
        }
        let mut old_items = old_items.iter_from(position - start);
        let mut reader = self.order.open_reader(position);
        loop {
            let ids = reader.read_ids(COMPARISON_STEP.min((end - position) as usize))?;
            let pairs = ids.iter().zip(&mut old_items);
            let equal_count = pairs
                .take_while(|(id, item)| (id.slot, id.index) == (LogSlot(item.key), item.index))
                .count();
            position += equal_count as u64;
            if equal_count < COMPARISON_STEP {
                return Ok(position);
            }
        }
    }
}

/// The loose entries of a log from `min_start` on, if there are any.
fn build_loose_range(tail: &LogTail, min_start: u64) -> Option<LogRange> {
    let (start, end) = (tail.lengths.anchored.max(min_start), tail.lengths.held);
    (start < end).then(|| LogRange {
        staged_part: tail.staged_part,
        ..LogRange::new(tail.id, tail.slot.0, start, end)
    })
}
