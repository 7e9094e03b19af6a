//! Placeholders of waived entries, and their late copies. The rows are permanent, and only waivers create them.

use kumo_log::codec::write_varint;

use super::{Attempt, ranges, read_integer};
use crate::{KeyList, Slot, Transaction, rows::WAIVED_PREFIX};

/// The row of a log has the index of its first placeholder, and the indexes whose late copies have been counted.
pub(super) struct WaivedRequest {
    pub series: u64,
    /// Absent for a placeholder.
    pub copied_index: Option<u64>,
}

impl WaivedRequest {
    pub fn declare_key(&self, keys: &mut KeyList) {
        keys.push_with(|key| {
            key.push(WAIVED_PREFIX);
            key.extend_from_slice(&self.series.to_le_bytes());
        });
    }

    pub fn classify_attempt(&self, rows: &mut impl Transaction, slot: Slot) -> Attempt {
        let Some(index) = self.copied_index else {
            return Attempt::Waived;
        };
        // The order has the original of each entry before the first placeholder.
        let is_new = rows.get(slot).is_some_and(|mut row| {
            (read_integer(&mut row)..u64::MAX).contains(&index)
                && !ranges::contains_value(row, index)
        });
        if is_new {
            Attempt::Waived
        } else {
            Attempt::Duplicate
        }
    }

    /// Records the entry at `entry_index` of its own log.
    pub fn record_entry(
        &self,
        entry_index: u64,
        rows: &mut impl Transaction,
        slot: Slot,
        value: &mut Vec<u8>,
    ) {
        let is_new = self.classify_attempt(rows, slot) == Attempt::Waived;
        match (self.copied_index, rows.get(slot)) {
            (None, None) => write_varint(value, entry_index),
            (Some(index), Some(mut row)) if is_new => {
                write_varint(value, read_integer(&mut row));
                ranges::insert_value(row, index, value);
            }
            _ => return,
        }
        rows.put(slot, value);
    }
}
