//! Turns changed slots into a sorted layer.

use super::{
    Access, SlotId, SlotTable, Value,
    prefetch::{PREFETCH_COUNT, prefetch, read_ends},
    sort::sort_by_key_bytes,
};
use crate::{AdditiveHash, rows::Layer};

/// Changed rows, and what they add to the view's hash.
#[derive(Default)]
pub(crate) struct RowChanges {
    pub layer: Layer,
    pub hash_change: AdditiveHash,
}

/// The slots that changed since the last layer was built, with their values at that time.
#[derive(Default)]
pub(crate) struct ChangeTracker {
    changes: Vec<(SlotId, Value)>,
    /// One bit for each slot that is in `changes`.
    is_changed: Vec<u64>,
}

impl ChangeTracker {
    /// Records the writes of the entry that made `accesses`.
    #[inline]
    pub fn record_accesses(&mut self, table: &SlotTable, accesses: &[Access]) {
        for access in accesses {
            if table.get_value(access.slot) != access.before {
                self.record_change(access.slot, access.before);
            }
        }
    }

    /// Records that `slot` no longer has the value `before`.
    #[inline]
    pub fn record_change(&mut self, slot: SlotId, before: Value) {
        let (index, bit) = (slot as usize / 64, 1 << (slot % 64));
        if self.is_changed.len() <= index {
            self.is_changed.resize(index + 1, 0);
        }
        if self.is_changed[index] & bit == 0 {
            self.is_changed[index] |= bit;
            self.changes.push((slot, before));
        }
    }

    /// Returns the rows whose `get_value` differs from their original value, and forgets them.
    pub fn take_changes(
        &mut self,
        table: &SlotTable,
        get_value: impl Fn(SlotId) -> Value,
    ) -> RowChanges {
        let mut builder = LayerBuilder::with_capacity(self.changes.len());
        let mut hash_change = AdditiveHash::default();
        for chunk in self.changes.chunks(PREFETCH_COUNT) {
            table.prefetch_keys(chunk.iter().map(|change| change.0));
            for &(slot, original) in chunk {
                self.is_changed[slot as usize / 64] = 0;
                let value = get_value(slot);
                if !table.are_equal(original, value) {
                    hash_change += table.hash_change(slot, original, value);
                    builder.push_row(table, slot, value);
                }
            }
        }
        self.changes.clear();
        let layer = builder.finish(table);
        RowChanges { layer, hash_change }
    }
}

/// Collects the rows of distinct slots in any order.
pub(crate) struct LayerBuilder<'a> {
    rows: Vec<(&'a [u8], Value)>,
    byte_count: usize,
}

impl<'a> LayerBuilder<'a> {
    pub fn with_capacity(row_count: usize) -> Self {
        Self {
            rows: Vec::with_capacity(row_count),
            byte_count: 0,
        }
    }

    #[inline]
    pub fn push_row(&mut self, table: &'a SlotTable, slot: SlotId, value: Value) {
        let key = table.get_key(slot);
        self.byte_count += key.len() + table.read_value(&value).map_or(0, <[u8]>::len);
        self.rows.push((key, value));
    }

    pub fn finish(self, table: &SlotTable) -> Layer {
        let mut order: Vec<_> = (0..self.rows.len() as u32).collect();
        sort_by_key_bytes(&mut order, |index| self.rows[index as usize].0);
        let mut layer = Layer::with_capacity(self.rows.len(), self.byte_count);
        for chunk in order.chunks(PREFETCH_COUNT) {
            let rows = chunk.iter().map(|&index| &self.rows[index as usize]);
            prefetch(rows.clone().map(|(key, _)| read_ends(key)));
            for (key, value) in rows {
                layer.push(key, table.read_value(value));
            }
        }
        layer
    }
}
