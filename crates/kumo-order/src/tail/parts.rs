//! Divides the loose end of an order into parts, each of which extends the snapshot before it.
//!
//! A prefix of an order has all of its dependencies, and the same order by itself.

use std::sync::Arc;

use hashbrown::HashMap;

use super::{ItemList, TailOrder};
use crate::{LogSlot, TailSnapshot};

/// The cost of an entry is its size in these units, rounded up, since a large entry may have many operations.
const COST_UNIT_BYTES: u64 = 32;

/// The loose entries that a snapshot omits: those of `items` from `start` on.
#[derive(Clone)]
pub(crate) struct OmittedSuffix {
    items: Arc<ItemList>,
    start: u64,
    part_cost: u64,
}

impl TailOrder {
    /// Whether the loose entries from `position` on fill more than two parts of `part_cost`, and the snapshot has
    /// no staged writes. If so, that is also true for every earlier position.
    pub fn can_divide_from(&self, position: u64, part_cost: u64) -> bool {
        let offset = position.saturating_sub(self.anchored_length());
        let find_end = |start| self.snapshot.find_part_end(&self.loose, start, part_cost);
        find_end(find_end(offset)) < self.loose.len() && !self.snapshot.has_staged_writes()
    }

    /// Returns the prefix that ends one part of `part_cost` after the last entry that is anchored, that `base` has,
    /// or that precedes `min_position`. The omitted entries count as stored, but not held.
    ///
    /// There is none if it would omit at most one part, or if the snapshot has staged writes.
    pub fn build_first_part(
        &self,
        base: &TailSnapshot,
        min_position: u64,
        part_cost: u64,
    ) -> Option<TailSnapshot> {
        let min_offset = min_position.saturating_sub(self.anchored_length());
        if !self.can_divide_from(min_position, part_cost) {
            return None;
        }
        let base_lengths: Vec<_> = (self.snapshot.iter_slots())
            .map(|tail| tail.map_or(0, |tail| base.get_held_length(&tail.id)))
            .collect();
        let kept_count = (self.loose.iter_from(min_offset).zip(min_offset + 1..))
            .filter(|(item, _)| item.index < base_lengths[item.key as usize])
            .last()
            .map_or(min_offset, |(_, count)| count);
        if !self.can_divide_from(self.anchored_length() + kept_count, part_cost) {
            return None;
        }
        let mut part = self.snapshot.clone();
        let start = part.find_part_end(&self.loose, kept_count, part_cost);
        let mut first_omitted_indexes = vec![u64::MAX; part.slot_count()];
        for item in self.loose.iter_from(start) {
            let index = &mut first_omitted_indexes[item.key as usize];
            *index = item.index.min(*index);
        }
        for slot in self.snapshot.iter_tails().map(|tail| tail.slot) {
            let tail = part.get_tail_mut(slot);
            tail.lengths.held = tail.lengths.held.min(first_omitted_indexes[slot.index()]);
            // A referring entry may be omitted, and then covers no head.
            tail.clear_referrers();
        }
        let mut items = self.loose.clone();
        if let Some(suffix) = &part.omitted_suffix {
            (suffix.items.iter_from(suffix.start)).for_each(|item| items.push(item));
        }
        part.omitted_suffix = Some(OmittedSuffix {
            items: Arc::new(items),
            start,
            part_cost,
        });
        Some(part)
    }
}

impl TailSnapshot {
    /// The number of entries in the parts that follow this snapshot.
    pub fn count_omitted_entries(&self) -> u64 {
        (self.omitted_suffix.as_ref()).map_or(0, |suffix| suffix.items.len() - suffix.start)
    }

    /// Returns this snapshot with the next part of what [`TailOrder::build_first_part`] omitted, if any remains.
    pub fn with_next_part(&self) -> Option<Self> {
        let mut suffix = self.omitted_suffix.clone()?;
        let mut next = self.clone();
        let end = self.find_part_end(&suffix.items, suffix.start, suffix.part_cost);
        let items = suffix.items.iter_from(suffix.start);
        let mut lengths = vec![0; next.slot_count()];
        for item in items.take((end - suffix.start) as usize) {
            lengths[item.key as usize] = item.index + 1;
        }
        for (key, length) in (0..).zip(lengths).filter(|(_, length)| *length > 0) {
            next.get_tail_mut(LogSlot(key)).raise_held_length(length);
        }
        suffix.start = end;
        next.omitted_suffix = Some(suffix).filter(|suffix| suffix.start < suffix.items.len());
        Some(next)
    }

    /// The end of the part of `items` that begins at offset `start`: the first end of a request once it has reached
    /// `part_cost`, or the end of `items`. It loads nothing.
    ///
    /// The entries of a request have one log and one timestamp. Ends of runs alone would not do, since those of
    /// interleaved logs need never coincide.
    fn find_part_end(&self, items: &ItemList, start: u64, part_cost: u64) -> u64 {
        // For each log, the end of its current run and the mean cost of that run's entries.
        let mut current_runs = HashMap::<u32, (u64, u64)>::new();
        let mut remaining = items.iter_from(start).peekable();
        let (mut end, mut cost) = (start, 0);
        while let Some(item) = remaining.next() {
            let (run_end, entry_cost) = current_runs.entry(item.key).or_default();
            if item.index >= *run_end {
                let tail = self.get_tail(LogSlot(item.key));
                let run;
                (*run_end, run) = tail.get_run(item.index);
                let run_start = tail.runs.find_previous_end(*run_end);
                let entry_count = *run_end - run_start.unwrap_or(tail.lengths.confirmed);
                *entry_cost =
                    u64::from(run.byte_count.max(1)).div_ceil(entry_count * COST_UNIT_BYTES);
            }
            (end, cost) = (end + 1, cost + *entry_cost);
            let is_inside_request = (remaining.peek())
                .is_some_and(|next| (next.key, next.timestamp_ms) == (item.key, item.timestamp_ms));
            if cost >= part_cost && !is_inside_request {
                break;
            }
        }
        end
    }
}
