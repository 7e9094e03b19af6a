//! Turns changed slots into a sorted layer.

use super::{Access, SlotId, SlotTable, Value};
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
    changed: Vec<SlotId>,
    original_values: Vec<Option<Value>>,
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
        if self.original_values.len() <= slot as usize {
            let length = (slot as usize + 1).next_multiple_of(64);
            self.original_values.resize(length, None);
        }
        let original = &mut self.original_values[slot as usize];
        if original.is_none() {
            *original = Some(before);
            self.changed.push(slot);
        }
    }

    /// Returns the rows whose `get_value` differs from their original value, and forgets them.
    pub fn take_changes(
        &mut self,
        table: &SlotTable,
        get_value: impl Fn(SlotId) -> Value,
    ) -> RowChanges {
        let mut hash_change = AdditiveHash::default();
        self.changed.retain(|&slot| {
            let value = get_value(slot);
            let original = self.original_values[slot as usize].take().unwrap_or(value);
            let is_changed = !table.are_equal(original, value);
            if is_changed {
                hash_change += table.hash_change(slot, original, value);
            }
            is_changed
        });
        let layer = build_layer(table, &mut self.changed, get_value);
        self.changed.clear();
        RowChanges { layer, hash_change }
    }
}

/// Sorts `slots`, which must be distinct, and returns their rows.
pub(crate) fn build_layer(
    table: &SlotTable,
    slots: &mut [SlotId],
    get_value: impl Fn(SlotId) -> Value,
) -> Layer {
    let count_bytes = |&slot: &SlotId| {
        table.get_key(slot).len() + table.read_value(&get_value(slot)).map_or(0, <[u8]>::len)
    };
    let mut layer = Layer::with_capacity(slots.len(), slots.iter().map(count_bytes).sum());
    table.sort_slots(slots);
    for &slot in &*slots {
        layer.push(table.get_key(slot), table.read_value(&get_value(slot)));
    }
    layer
}
