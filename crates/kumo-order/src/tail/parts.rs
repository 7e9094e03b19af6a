//! Divides the loose end of an order into parts, each of which extends the snapshot before it.
//!
//! A prefix of an order has all of its dependencies, and the same order by itself.

use std::sync::Arc;

use super::{ItemList, TailOrder};
use crate::{LogSlot, TailSnapshot};

/// The loose entries that a snapshot omits: those of `items` from `start` on.
#[derive(Clone)]
pub(crate) struct OmittedSuffix {
    items: Arc<ItemList>,
    start: u64,
    part_length: u64,
}

impl TailOrder {
    /// Returns the prefix that ends `part_length` entries after the last one that is anchored, that `base` has,
    /// or that precedes `min_position`. The omitted entries count as stored, but not held.
    ///
    /// There is none if it would omit at most `part_length` entries, or if the snapshot has staged writes.
    pub fn build_first_part(
        &self,
        base: &TailSnapshot,
        min_position: u64,
        part_length: u64,
    ) -> Option<TailSnapshot> {
        let max_kept_count = self.loose.len().checked_sub(2 * part_length + 1)?;
        let min_offset = min_position.saturating_sub(self.anchored_length());
        if min_offset > max_kept_count || self.snapshot.has_staged_writes() {
            return None;
        }
        let base_lengths: Vec<_> = (self.snapshot.iter_slots())
            .map(|tail| tail.map_or(0, |tail| base.get_held_length(&tail.id)))
            .collect();
        let kept_count = (self.loose.iter_from(min_offset).zip(min_offset + 1..))
            .filter(|(item, _)| item.index < base_lengths[item.key as usize])
            .last()
            .map_or(min_offset, |(_, count)| count);
        if kept_count > max_kept_count {
            return None;
        }
        let (mut part, start) = (self.snapshot.clone(), kept_count + part_length);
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
            part_length,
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
        let items = suffix.items.iter_from(suffix.start);
        let mut lengths = vec![0; next.slot_count()];
        for item in items.take(suffix.part_length as usize) {
            lengths[item.key as usize] = item.index + 1;
        }
        for (key, length) in (0..).zip(lengths).filter(|(_, length)| *length > 0) {
            next.get_tail_mut(LogSlot(key)).raise_held_length(length);
        }
        suffix.start += suffix.part_length;
        next.omitted_suffix = Some(suffix).filter(|suffix| suffix.start < suffix.items.len());
        Some(next)
    }
}
