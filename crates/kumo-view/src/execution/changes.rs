//! Turns changed slots into a sorted layer.

use kumo_store::{SpillBuffer, view_store::compare_keys};

use super::{Access, PREFETCH_DISTANCE, SlotId, SlotTable, Value};
use crate::{AdditiveHash, rows::Layer};

/// Sizes a new layer's buffer, which grows if the rows are larger.
const TYPICAL_ROW_BYTES: usize = 64;

/// Changed rows, and what they add to the view's hash.
#[derive(Default)]
pub(crate) struct RowChanges {
    pub layer: Layer,
    pub hash_change: AdditiveHash,
    /// The keys whose rows changed, and then got their first value again.
    pub restored_keys: Vec<Box<[u8]>>,
}

/// The slots that changed since the last layer was built, with their values at that time.
#[derive(Default)]
pub(crate) struct ChangeTracker {
    /// The first write to each slot.
    changed: Vec<Access>,
    /// One bit for each slot that is in `changed`.
    is_changed: Vec<u64>,
}

impl ChangeTracker {
    /// Records the writes of the entry that made `accesses`. Only a slot's original and current values stay
    /// valid, so that a row that many entries write takes no more memory.
    #[inline]
    pub fn record_accesses(&mut self, table: &mut SlotTable, accesses: &[Access]) {
        for access in accesses.iter().rev() {
            let (index, bit) = locate_bit(access.slot);
            if access.before.is_buffered()
                && self
                    .is_changed
                    .get(index)
                    .is_some_and(|word| word & bit != 0)
            {
                table.reuse_space(access.slot, access.before);
            }
        }
        for access in accesses {
            if table.get_value(access.slot) != access.before {
                self.record_change(access.slot, access.before);
            }
        }
    }

    /// Records that `slot` no longer has the value `before`.
    #[inline]
    pub fn record_change(&mut self, slot: SlotId, before: Value) {
        let (index, bit) = locate_bit(slot);
        if self.is_changed.len() <= index {
            self.is_changed.resize(index + 1, 0);
        }
        // The write is pushed and perhaps removed again, because a branch here would be unpredictable.
        let is_first = self.is_changed[index] & bit == 0;
        self.is_changed[index] |= bit;
        let count = self.changed.len();
        self.changed.push(Access { slot, before });
        self.changed.truncate(count + usize::from(is_first));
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
        let (mut hash_change, mut restored_keys) = (AdditiveHash::default(), Vec::new());
        let get_slot = |index| self.changed.get(index).map(|access: &Access| access.slot);
        for (index, &Access { slot, before }) in self.changed.iter().enumerate() {
            table.prefetch_keys(index, get_slot);
            table.prefetch_values(index, get_slot);
            if let Some(later) = self.changed.get(index + PREFETCH_DISTANCE) {
                table.prefetch_value(later.before);
            }
            match table.are_equal(before, get_value(slot)) {
                true => {
                    take_bit(&mut self.is_changed, slot);
                    restored_keys.push(table.get_key(slot).into());
                }
                false => hash_change += table.hash_change(slot, before, get_value(slot)),
            }
        }
        sorted.retain(|&slot| take_bit(&mut self.is_changed, slot));
        let mut others: Vec<_> = self.changed.drain(..).map(|access| access.slot).collect();
        others.retain(|&slot| take_bit(&mut self.is_changed, slot));
        table.sort_slots(&mut others);
        let layer = build_layer(table, [&sorted, &others], get_value);
        RowChanges {
            layer,
            hash_change,
            restored_keys,
        }
    }
}

#[inline]
fn locate_bit(slot: SlotId) -> (usize, u64) {
    (slot as usize / 64, 1 << (slot % 64))
}

/// Clears the bit of `slot`, and returns whether it was set.
#[inline]
fn take_bit(bits: &mut [u64], slot: SlotId) -> bool {
    let (index, bit) = locate_bit(slot);
    bits.get_mut(index)
        .is_some_and(|word| std::mem::replace(word, *word & !bit) & bit != 0)
}

/// Returns the rows of two lists of slots, each in key order, that have no slot in common.
pub(crate) fn build_layer(
    table: &SlotTable,
    lists: [&[SlotId]; 2],
    get_value: impl Fn(SlotId) -> Value,
) -> Layer {
    let row_count = lists[0].len() + lists[1].len();
    let bytes =
        SpillBuffer::with_capacity(row_count * TYPICAL_ROW_BYTES, table.get_spill_directory());
    let mut layer = Layer::with_capacity(row_count, bytes);
    let mut indexes = [0; 2];
    for _ in 0..row_count {
        let [first, second] = [0, 1].map(|side| lists[side].get(indexes[side]));
        let side = match first.zip(second) {
            Some((&first, &second)) => {
                usize::from(compare_keys(table.get_key(second), table.get_key(first)).is_lt())
            }
            None => usize::from(first.is_none()),
        };
        let (slots, index) = (lists[side], indexes[side]);
        table.prefetch_keys(index, |index| slots.get(index).copied());
        table.prefetch_values(index, |index| slots.get(index).copied());
        let slot = slots[index];
        layer.push(table.get_key(slot), table.read_value(&get_value(slot)));
        indexes[side] += 1;
    }
    layer
}
