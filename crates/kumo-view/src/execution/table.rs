//! Interns keys as slots, each with one current value.

use std::hash::{BuildHasher, Hasher};

use hashbrown::{HashTable, hash_table::Entry};
use kumo_store::view_store::MAX_KEY_BYTES;

use super::sort::sort_by_key_bytes;
use crate::{
    AdditiveHash, Rows, ViewError,
    rows::{RowStack, VIEW_KEY_END},
};

/// The index of a slot in its [`SlotTable`].
pub(crate) type SlotId = u32;

/// A row's value in eight bytes: absent, inline, or a range of its table's value buffer.
///
/// Values with equal bits are equal. Use [`SlotTable::are_equal`] to compare contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Value([u8; 8]);

const MAX_INLINE_BYTES: usize = 7;
const BUFFERED_TAG: u8 = 0xfe;

impl Value {
    pub const ABSENT: Self = Self([0xff; 8]);

    #[inline]
    fn new(bytes: &[u8], buffer: &mut Vec<u8>) -> Self {
        let length = bytes.len() as u64;
        if bytes.len() <= MAX_INLINE_BYTES {
            let bits = bytes
                .iter()
                .rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
            return Self((bits | length << 56).to_le_bytes());
        }
        let start = u32::try_from(buffer.len()).expect("a slot table's values are below 4 GiB");
        buffer.extend_from_slice(bytes);
        Self((u64::from(start) | length << 32 | u64::from(BUFFERED_TAG) << 56).to_le_bytes())
    }

    #[inline]
    fn is_buffered(self) -> bool {
        self.0[7] == BUFFERED_TAG
    }
}

#[derive(Clone, Copy)]
struct SlotState {
    key_start: u32,
    key_length: u32,
    value: Value,
}

/// Keys and their values. Slots are created without a value, and loaded together in key order.
#[derive(Default)]
pub(crate) struct SlotTable {
    /// The key's hash and the slot. Nothing iterates over it, so its random seed is not observable.
    index: HashTable<(u32, SlotId)>,
    hasher: foldhash::fast::RandomState,
    slots: Vec<SlotState>,
    keys: Vec<u8>,
    values: Vec<u8>,
    /// The slots from this one on have not been loaded.
    loaded_count: usize,
}

impl SlotTable {
    #[inline]
    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    /// The size of the buffer of values that are not inline. It never shrinks.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        self.values.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let index_bytes = self.index.allocation_size();
        index_bytes + size_of_val(&self.slots[..]) + self.keys.len() + self.values.len()
    }

    /// Returns the slot of `key`. A new slot needs [`load_new_slots`](Self::load_new_slots).
    #[inline]
    pub fn intern_key(&mut self, key: &[u8]) -> SlotId {
        let hash = self.hash_key(key);
        let (slots, keys) = (&mut self.slots, &mut self.keys);
        let is_match = |&(other, slot): &(u32, SlotId)| {
            other == hash && read_key(keys, &slots[slot as usize]) == key
        };
        let get_hash = |&(hash, _): &(u32, SlotId)| widen_hash(hash);
        match self.index.entry(widen_hash(hash), is_match, get_hash) {
            Entry::Occupied(entry) => entry.get().1,
            Entry::Vacant(entry) => {
                let slot = slots.len() as SlotId;
                entry.insert((hash, slot));
                slots.push(SlotState {
                    key_start: u32::try_from(keys.len()).expect("a table's keys are below 4 GiB"),
                    key_length: key.len() as u32,
                    value: Value::ABSENT,
                });
                keys.extend_from_slice(key);
                slot
            }
        }
    }

    /// Returns the slot of `key`, which has the value `get_value()` if it is new. No other slot may be
    /// waiting to be loaded.
    pub fn intern_loaded_key<T: AsRef<[u8]>>(
        &mut self,
        key: &[u8],
        get_value: impl FnOnce() -> Option<T>,
    ) -> SlotId {
        debug_assert_eq!(self.loaded_count, self.slots.len());
        let slot = self.intern_key(key);
        if self.loaded_count < self.slots.len() {
            self.loaded_count += 1;
            let value = self.store_value(get_value().as_ref().map(T::as_ref));
            self.set_value(slot, value);
        }
        slot
    }

    /// Returns the slot of `key`, and reads its value from `base` if it is new.
    pub fn resolve_key(&mut self, key: &[u8], base: &RowStack) -> Result<SlotId, ViewError> {
        let mut result = Ok(());
        let slot = self.intern_loaded_key(key, || {
            let value = is_view_key(key).then(|| base.get(key))?;
            value.map_err(|error| result = Err(error)).ok()?
        });
        result.map(|()| slot)
    }

    pub fn find_slot(&self, key: &[u8]) -> Option<SlotId> {
        let hash = self.hash_key(key);
        let is_match = |&(other, slot): &(u32, SlotId)| other == hash && self.get_key(slot) == key;
        self.index
            .find(widen_hash(hash), is_match)
            .map(|item| item.1)
    }

    /// Reads the values of all new slots from `base`, in key order.
    pub fn load_new_slots(&mut self, base: &RowStack) -> Result<(), ViewError> {
        let new_slots = self.loaded_count as SlotId..self.slots.len() as SlotId;
        if new_slots.is_empty() {
            return Ok(());
        }
        let mut sorted: Vec<_> = new_slots.collect();
        sorted.retain(|&slot| is_view_key(self.get_key(slot)));
        self.sort_slots(&mut sorted);
        let (slots, values) = (&mut self.slots, &mut self.values);
        let keys = sorted.iter();
        let keys = keys.map(|&slot| read_key(&self.keys, &slots[slot as usize]));
        base.get_sorted(keys.collect(), |index, bytes| {
            slots[sorted[index] as usize].value = Value::new(bytes, values);
        })?;
        self.loaded_count = self.slots.len();
        Ok(())
    }

    /// Sorts `slots` by key.
    pub fn sort_slots(&self, slots: &mut [SlotId]) {
        sort_by_key_bytes(slots, |slot| self.get_key(slot));
    }

    #[inline]
    pub fn get_key(&self, slot: SlotId) -> &[u8] {
        read_key(&self.keys, &self.slots[slot as usize])
    }

    #[inline]
    pub fn get_value(&self, slot: SlotId) -> Value {
        self.slots[slot as usize].value
    }

    #[inline]
    pub fn set_value(&mut self, slot: SlotId, value: Value) {
        self.slots[slot as usize].value = value;
    }

    /// The contents of the slot's current value.
    #[inline]
    pub fn read_slot(&self, slot: SlotId) -> Option<&[u8]> {
        self.read_value(&self.slots[slot as usize].value)
    }

    /// Copies `bytes` into the table.
    #[inline]
    pub fn store_value(&mut self, bytes: Option<&[u8]>) -> Value {
        bytes.map_or(Value::ABSENT, |bytes| Value::new(bytes, &mut self.values))
    }

    #[inline]
    pub fn read_value<'a>(&'a self, value: &'a Value) -> Option<&'a [u8]> {
        if value.is_buffered() {
            let bits = u64::from_le_bytes(value.0);
            let length = (bits >> 32) as usize & 0xff_ffff;
            return Some(&self.values[bits as u32 as usize..][..length]);
        }
        value.0[..MAX_INLINE_BYTES].get(..usize::from(value.0[7]))
    }

    #[inline]
    pub fn are_equal(&self, left: Value, right: Value) -> bool {
        left == right
            || (left.is_buffered()
                && right.is_buffered()
                && self.read_value(&left) == self.read_value(&right))
    }

    /// What replacing the value `old` of `slot` by `new` adds to a view's hash.
    #[inline]
    pub fn hash_change(&self, slot: SlotId, old: Value, new: Value) -> AdditiveHash {
        let (old, new) = (self.read_value(&old), self.read_value(&new));
        AdditiveHash::from_change(self.get_key(slot), old, new)
    }

    #[inline]
    fn hash_key(&self, key: &[u8]) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        hasher.finish() as u32
    }
}

#[inline]
fn read_key<'a>(keys: &'a [u8], slot: &SlotState) -> &'a [u8] {
    &keys[slot.key_start as usize..][..slot.key_length as usize]
}

/// The hash table takes a bucket from the low bits of a hash, and a tag from the high bits.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Whether a view can have a row with `key`. Any other key reads as absent.
#[inline]
fn is_view_key(key: &[u8]) -> bool {
    key.len() <= MAX_KEY_BYTES && key.first().is_some_and(|&byte| byte < VIEW_KEY_END[0])
}
