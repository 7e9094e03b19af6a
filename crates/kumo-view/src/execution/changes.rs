//! Turns changed slots into a sorted layer.

use super::{
    Access, SlotId, SlotTable, Value,
    prefetch::{PREFETCH_COUNT, prefetch},
};
use crate::{AdditiveHash, rows::Layer};

/// Sizes a new layer's buffer, which grows if the rows are larger.
const TYPICAL_ROW_BYTES: usize = 48;

/// Changed rows, and what they add to the view's hash.
#[derive(Default)]
pub(crate) struct RowChanges {
    pub layer: Layer,
    pub hash_change: AdditiveHash,
}

/// The slots that changed since the last layer was built, with their values at that time.
#[derive(Default)]
pub(crate) struct ChangeTracker {
    changed: Vec<SlotId>,
    /// One bit for each slot that is in `changed`.
    is_changed: Vec<u64>,
    /// By slot, for those in `changed`.
    original_values: Vec<Value>,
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
            self.original_values.resize(64 * (index + 1), Value::ABSENT);
        }
        if self.is_changed[index] & bit == 0 {
            self.is_changed[index] |= bit;
            self.original_values[slot as usize] = before;
            self.changed.push(slot);
        }
    }

    /// Returns the rows whose `get_value` differs from their original value, and forgets them.
    ///
    /// `sorted` are any slots in key order. The changed ones among them are not sorted again.
    pub fn take_changes(
        &mut self,
        table: &SlotTable,
        mut sorted: Vec<SlotId>,
        get_value: impl Fn(SlotId) -> Value,
    ) -> RowChanges {
        let mut take_bit = |&slot: &SlotId| {
            let (word, bit) = (
                self.is_changed.get_mut(slot as usize / 64),
                1 << (slot % 64),
            );
            word.is_some_and(|word| std::mem::replace(word, *word & !bit) & bit != 0)
        };
        sorted.retain(&mut take_bit);
        self.changed.retain(take_bit);
        table.sort_slots(&mut self.changed);
        let mut hash_change = AdditiveHash::default();
        let mut get_change = |slot: SlotId| {
            let (original, value) = (self.original_values[slot as usize], get_value(slot));
            let is_changed = !table.are_equal(original, value);
            is_changed.then(|| {
                hash_change += table.hash_change(slot, original, value);
                value
            })
        };
        let mut layer = Layer::default();
        for slots in [&self.changed, &sorted] {
            let prefetch_more = |slots: &[SlotId]| {
                prefetch(
                    slots
                        .iter()
                        .map(|&slot| self.original_values[slot as usize].get_tag()),
                )
            };
            layer = extend_layer(layer, table, slots, prefetch_more, &mut get_change);
        }
        self.changed.clear();
        RowChanges { layer, hash_change }
    }
}

/// Returns `layer` with the row of each of `slots` for which `get_change` returns a value.
///
/// `slots` are in key order, and `layer` has none of their keys.
pub(crate) fn extend_layer(
    layer: Layer,
    table: &SlotTable,
    slots: &[SlotId],
    prefetch_more: impl Fn(&[SlotId]),
    mut get_change: impl FnMut(SlotId) -> Option<Value>,
) -> Layer {
    if slots.is_empty() {
        return layer;
    }
    let byte_count = layer.memory_bytes() + slots.len() * TYPICAL_ROW_BYTES;
    let mut merged = Layer::with_capacity(layer.row_count() + slots.len(), byte_count);
    let mut next = 0;
    for chunk in slots.chunks(PREFETCH_COUNT) {
        table.prefetch_keys(chunk.iter().copied());
        table.prefetch_values(chunk.iter().copied());
        prefetch_more(chunk);
        for &slot in chunk {
            if let Some(value) = get_change(slot) {
                merged.merge_row(
                    &layer,
                    &mut next,
                    table.get_key(slot),
                    table.read_value(&value),
                );
            }
        }
    }
    merged.copy_rows(&layer, next, layer.row_count());
    merged
}
