//! Interns keys as slots, each with one current value.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, Hasher},
    ops::Range,
    path::Path,
    sync::Arc,
};

use kumo_store::{SpillBuffer, view_store::MAX_KEY_BYTES};
use prefetch_index::prefetch_index;

use super::{Access, PREFETCH_DISTANCE, index::SlotIndex, sort::sort_by_key_bytes};
use crate::{
    AdditiveHash, Conflict, KeyList, Rows, ViewError,
    application::is_application_key,
    rows::{Layer, RowStack, SEQUENCE_PREFIX, WAIVED_PREFIX},
};

/// The index of a slot in its [`SlotTable`].
pub(crate) type SlotId = u32;

/// A row's value in eight bytes: absent, inline, a range of its table's value buffer, or uncached.
///
/// Of an **uncached** value the table has only the row's hash. No entry writes one, so while it is a slot's current
/// value, the rows below the table have its contents.
///
/// Values with equal bits are equal. Use [`SlotTable::are_equal`] to compare contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Value([u8; 8]);

/// The keys of one read, which stay in the cache while it runs.
const LOAD_KEY_COUNT: usize = 1024;
const TYPICAL_KEY_BYTES: usize = 40;
const MAX_INLINE_BYTES: usize = 7;
/// From its lowest bit on, a buffered value has its length, its start, and the two bits of [`BUFFERED_TAG`].
const LENGTH_BITS: u32 = 24;
const START_BITS: u32 = 38;
const BUFFERED_TAG: u8 = 0b10;
/// The highest byte of an uncached value. Its lowest four are an index in `uncached_hashes`.
const UNCACHED_TAG: u8 = 0x40;

impl Value {
    pub const ABSENT: Self = Self([0xff; 8]);

    #[inline]
    fn new(bytes: &[u8], buffer: &mut SpillBuffer) -> Self {
        let length = bytes.len() as u64;
        if bytes.len() <= MAX_INLINE_BYTES {
            let bits = bytes
                .iter()
                .rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
            return Self((bits | length << 56).to_le_bytes());
        }
        buffer.extend_from_slice(bytes);
        Self::from_range(buffer.len() - bytes.len(), bytes.len())
    }

    #[inline]
    fn from_range(start: usize, length: usize) -> Self {
        let (start, length) = (start as u64, length as u64);
        assert!(
            start >> START_BITS == 0,
            "a slot table's values are below 256 GiB"
        );
        let tag = u64::from(BUFFERED_TAG) << (LENGTH_BITS + START_BITS);
        Self((tag | start << LENGTH_BITS | length).to_le_bytes())
    }

    #[cold]
    fn from_hash(hash: AdditiveHash, uncached_hashes: &mut Vec<AdditiveHash>) -> Self {
        let index = uncached_hashes.len() as u64;
        uncached_hashes.push(hash);
        Self((u64::from(UNCACHED_TAG) << 56 | index).to_le_bytes())
    }

    /// The range of a buffered value.
    #[inline]
    fn get_range(self) -> Range<usize> {
        let bits = u64::from_le_bytes(self.0);
        let start = (bits >> LENGTH_BITS & ((1 << START_BITS) - 1)) as usize;
        start..start.wrapping_add(bits as usize & ((1 << LENGTH_BITS) - 1))
    }

    /// The inline length, or what the value is instead.
    #[inline]
    fn get_tag(self) -> u8 {
        self.0[7]
    }

    #[inline]
    pub fn is_buffered(self) -> bool {
        self.get_tag() >> 6 == BUFFERED_TAG
    }

    /// The length of a buffered value, and otherwise 0.
    #[inline]
    pub fn buffered_length(self) -> usize {
        self.get_range().len() * usize::from(self.is_buffered())
    }

    #[inline]
    pub fn is_uncached(self) -> bool {
        self.get_tag() == UNCACHED_TAG
    }
}

/// What an operation may do with a key's row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyKind {
    Application,
    /// The row may be deleted, but not set.
    Conflict,
    /// Only the engine writes the row.
    Request,
    /// No view has the row. All such keys share the slot of the empty key.
    Invalid,
}

impl KeyKind {
    #[inline]
    fn from_key(key: &[u8]) -> Self {
        if is_application_key(key) {
            Self::Application
        } else if Conflict::is_key(key) {
            Self::Conflict
        } else if matches!(key, [SEQUENCE_PREFIX..=WAIVED_PREFIX, ..]) && key.len() <= MAX_KEY_BYTES
        {
            Self::Request
        } else {
            Self::Invalid
        }
    }
}

#[derive(Clone, Copy)]
struct SlotState {
    key_start: u32,
    key_length: u16,
    key_kind: KeyKind,
    value: Value,
}

/// Keys and their values. Slots are created without a value, and loaded together in key order.
#[derive(Default)]
pub(crate) struct SlotTable {
    index: SlotIndex,
    /// Nothing iterates over `index`, so the random seed is not observable.
    hasher: foldhash::fast::RandomState,
    slots: Vec<SlotState>,
    keys: Vec<u8>,
    values: SpillBuffer,
    uncached_hashes: Vec<AdditiveHash>,
    /// The hashes of the keys that are being interned.
    hashes: Vec<u32>,
    /// The slots from this one on have not been loaded.
    loaded_count: usize,
    /// The keys of the slots that existed at the last [`Self::list_keys`], which are distinct.
    sorted_keys: BTreeSet<Vec<u8>>,
    /// While a local operation is prepared, the number of rows that its write may still scan.
    pub scan_budget: Option<usize>,
}

impl SlotTable {
    /// Returns the keys with `prefix` that have a slot.
    pub fn list_keys(&mut self, prefix: &[u8]) -> Vec<Vec<u8>> {
        for slot in self.sorted_keys.len()..self.slots.len() {
            self.sorted_keys
                .insert(self.get_key(slot as SlotId).to_vec());
        }
        let keys = self.sorted_keys.range(prefix.to_vec()..);
        (keys.take_while(|key| key.starts_with(prefix)).cloned()).collect()
    }

    #[inline]
    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    /// The size of the buffer of values that are not inline.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        self.values.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let index_bytes = self.index.memory_bytes();
        let value_bytes = self.values.len() + size_of_val(&self.uncached_hashes[..]);
        index_bytes + size_of_val(&self.slots[..]) + self.keys.len() + value_bytes
    }

    /// Moves the buffer of values to a file in `directory`. Layers that are built from the table then have a file too.
    pub fn spill_values(&mut self, directory: &Arc<Path>) {
        self.values.spill_content(directory);
    }

    pub fn get_spill_directory(&self) -> Option<&Arc<Path>> {
        self.values.get_spill_directory()
    }

    pub fn has_uncached_values(&self) -> bool {
        !self.uncached_hashes.is_empty()
    }

    /// Makes room for `count` more slots, so that the table is not copied while it grows.
    pub fn reserve_slots(&mut self, count: usize) {
        self.index.reserve(self.slots.len() + count);
        self.slots.reserve(count);
        self.keys.reserve(count * TYPICAL_KEY_BYTES);
    }

    /// Appends the slot of each of `keys` to `slots`. New slots need
    /// [`load_new_slots`](Self::load_new_slots).
    pub fn intern_keys(&mut self, keys: &KeyList, slots: &mut Vec<SlotId>) {
        self.index.reserve(self.slots.len() + keys.len());
        let mut hashes = std::mem::take(&mut self.hashes);
        hashes.clear();
        hashes.extend(keys.iter().map(|key| {
            let hash = self.hash_key(key);
            self.index.prefetch_buckets(hash);
            hash
        }));
        let start = slots.len();
        slots.extend(hashes.iter().map(|&hash| {
            let slot = self.index.guess_slot(hash);
            prefetch_index(&self.slots, slot as usize);
            slot
        }));
        let guesses = &mut slots[start..];
        guesses.iter().for_each(|&slot| self.prefetch_key(slot));
        for ((slot, key), &hash) in guesses.iter_mut().zip(keys.iter()).zip(&hashes) {
            *slot = self.intern_key(key, hash);
        }
        self.hashes = hashes;
    }

    /// Prefetches the keys of later items of a list that is being read at `index`.
    #[inline(always)]
    pub fn prefetch_keys(&self, index: usize, get_slot: impl Fn(usize) -> Option<SlotId>) {
        self.prefetch_state(get_slot(index + 2 * PREFETCH_DISTANCE));
        if let Some(slot) = get_slot(index + PREFETCH_DISTANCE) {
            self.prefetch_key(slot);
        }
    }

    /// Like [`prefetch_keys`](Self::prefetch_keys), for the current values.
    #[inline(always)]
    pub fn prefetch_values(&self, index: usize, get_slot: impl Fn(usize) -> Option<SlotId>) {
        self.prefetch_state(get_slot(index + 2 * PREFETCH_DISTANCE));
        if let Some(slot) = get_slot(index + PREFETCH_DISTANCE) {
            self.prefetch_value(self.get_value(slot));
        }
    }

    /// Prefetches the values of the slots that are used `next`, and the states of those that are used `later`.
    #[inline]
    pub fn prefetch_groups(&self, next: &[SlotId], later: &[SlotId]) {
        later
            .iter()
            .for_each(|&slot| self.prefetch_state(Some(slot)));
        next.iter()
            .for_each(|&slot| self.prefetch_value(self.get_value(slot)));
    }

    /// Prefetches the contents of `value`.
    #[inline(always)]
    pub fn prefetch_value(&self, value: Value) {
        let start = value.get_range().start;
        let start = std::hint::select_unpredictable(value.is_buffered(), start, 0);
        prefetch_index(&self.values[..], start);
        prefetch_index(&self.values[..], start + TYPICAL_KEY_BYTES);
    }

    #[inline(always)]
    pub fn prefetch_state(&self, slot: Option<SlotId>) {
        prefetch_index(&self.slots, slot.unwrap_or(0) as usize);
    }

    #[inline(always)]
    fn prefetch_key(&self, slot: SlotId) {
        if let Some(state) = self.slots.get(slot as usize) {
            let start = state.key_start as usize;
            prefetch_index(&self.keys, start);
            prefetch_index(&self.keys, start + usize::from(state.key_length));
        }
    }

    /// Returns the slot of `key`, which has the value `get_value()` if it is new. No other slot may be
    /// waiting to be loaded.
    pub fn intern_loaded_key<T: AsRef<[u8]>>(
        &mut self,
        key: &[u8],
        get_value: impl FnOnce() -> Option<T>,
    ) -> SlotId {
        self.intern_key_with(key, |table| {
            table.store_value(get_value().as_ref().map(T::as_ref))
        })
    }

    /// Like [`intern_loaded_key`](Self::intern_loaded_key), for the `slot` and the `value` of `source`.
    pub fn copy_slot(&mut self, source: &Self, slot: SlotId, value: Value) -> SlotId {
        self.intern_key_with(source.get_key(slot), |table| {
            match source.get_uncached_hash(value) {
                Some(hash) => Value::from_hash(hash, &mut table.uncached_hashes),
                None => table.store_value(source.read_value(&value)),
            }
        })
    }

    #[inline]
    fn intern_key_with(
        &mut self,
        key: &[u8],
        create_value: impl FnOnce(&mut Self) -> Value,
    ) -> SlotId {
        debug_assert_eq!(self.loaded_count, self.slots.len());
        self.index.reserve(self.slots.len() + 1);
        let slot = self.intern_key(key, self.hash_key(key));
        if self.loaded_count < self.slots.len() {
            self.loaded_count += 1;
            let value = create_value(self);
            self.set_value(slot, value);
        }
        slot
    }

    /// Returns the slot of `key`, and reads its value from `base` if it is new. A value of more than `max_bytes` stays
    /// uncached.
    pub fn resolve_key(
        &mut self,
        key: &[u8],
        base: &RowStack,
        max_bytes: usize,
    ) -> Result<SlotId, ViewError> {
        let mut result = Ok(());
        let slot = self.intern_key_with(key, |table| {
            if KeyKind::from_key(key) == KeyKind::Invalid {
                return Value::ABSENT;
            }
            match base
                .get(key)
                .map_err(|error| result = Err(error))
                .unwrap_or_default()
            {
                Some(bytes) if bytes.len() > max_bytes => Value::from_hash(
                    AdditiveHash::from_row(key, &bytes),
                    &mut table.uncached_hashes,
                ),
                bytes => table.store_value(bytes.as_deref()),
            }
        });
        result.map(|()| slot)
    }

    /// Gives each slot that `layer` has a row for its value.
    pub fn update_slots(&mut self, layer: &Layer) {
        let hashes = Vec::from_iter(layer.iter().map(|(key, _)| self.hash_key(key)));
        for (index, (key, value)) in layer.iter().enumerate() {
            let get_hash = |count| hashes.get(index + count * PREFETCH_DISTANCE).copied();
            get_hash(3).inspect(|&hash| self.index.prefetch_buckets(hash));
            self.prefetch_state(get_hash(2).map(|hash| self.index.guess_slot(hash)));
            get_hash(1).inspect(|&hash| self.prefetch_key(self.index.guess_slot(hash)));
            if let Ok(slot) = self
                .index
                .find(hashes[index], |slot| self.get_key(slot) == key)
            {
                let value = self.store_value(value);
                self.set_value(slot, value);
            }
        }
    }

    pub fn find_slot(&self, key: &[u8]) -> Option<SlotId> {
        self.index
            .find(self.hash_key(key), |slot| self.get_key(slot) == key)
            .ok()
    }

    /// Reads the values of all new slots from `base`, in key order. Returns the slots in that order.
    ///
    /// With `may_skip_values`, the values beyond `max_bytes` stay uncached. Otherwise the result is then `None`, and
    /// the table must be discarded.
    pub fn load_new_slots(
        &mut self,
        base: &RowStack,
        max_bytes: usize,
        may_skip_values: bool,
    ) -> Result<Option<Vec<SlotId>>, ViewError> {
        let max_length = self.values.len().saturating_add(max_bytes);
        let mut sorted: Vec<_> =
            (self.loaded_count as SlotId..self.slots.len() as SlotId).collect();
        sorted.retain(|&slot| self.get_key_kind(slot) != KeyKind::Invalid);
        self.sort_slots(&mut sorted);
        let mut states = Vec::new();
        for chunk in sorted.chunks(LOAD_KEY_COUNT) {
            states.clear();
            states.extend(chunk.iter().enumerate().map(|(index, &slot)| {
                self.prefetch_state(chunk.get(index + 2 * PREFETCH_DISTANCE).copied());
                self.prefetch_key(slot);
                self.slots[slot as usize]
            }));
            let keys: Vec<_> = states
                .iter()
                .map(|state| read_key(&self.keys, state))
                .collect();
            let (slots, values) = (&mut self.slots, &mut self.values);
            base.get_sorted(&keys, |index, bytes| {
                let value = &mut slots[chunk[index] as usize].value;
                if may_skip_values && values.len() + bytes.len() > max_length {
                    let hash = AdditiveHash::from_row(keys[index], bytes);
                    *value = Value::from_hash(hash, &mut self.uncached_hashes);
                } else if values.len() <= max_length {
                    *value = Value::new(bytes, values);
                }
            })?;
            if values.len() > max_length {
                return Ok(None);
            }
        }
        self.loaded_count = self.slots.len();
        Ok(Some(sorted))
    }

    /// Sorts `slots` by key.
    pub fn sort_slots(&self, slots: &mut [SlotId]) {
        sort_by_key_bytes(
            slots,
            |slot| self.get_key(slot),
            |items, index| {
                self.prefetch_keys(index, |index| Some(items.get(index)?.item));
            },
        );
    }

    #[inline]
    pub fn get_key(&self, slot: SlotId) -> &[u8] {
        read_key(&self.keys, &self.slots[slot as usize])
    }

    #[inline]
    pub fn get_key_kind(&self, slot: SlotId) -> KeyKind {
        self.slots[slot as usize].key_kind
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

    /// Moves the slot's value into the space of `replaced`, which nothing may use any more, if it fits and is the
    /// last one in the buffer.
    #[inline]
    pub fn reuse_space(&mut self, slot: SlotId, replaced: Value) {
        let value = self.get_value(slot);
        let (source, destination) = (value.get_range(), replaced.get_range());
        if replaced.is_buffered()
            && value.is_buffered()
            && source.end == self.values.len()
            && source.start >= destination.end
            && source.len() <= destination.len()
        {
            self.values.copy_within(source.clone(), destination.start);
            self.values.truncate(source.start);
            self.set_value(slot, Value::from_range(destination.start, source.len()));
        }
    }

    /// Frees the replaced values from offset `start` of the buffer on. Only `accesses` and their slots may refer
    /// to that part.
    #[cold]
    pub fn compact_values(&mut self, start: usize, accesses: &mut [Access]) {
        let old_values = self.values.split_off(start);
        let mut moved_values = BTreeMap::new();
        let mut move_value = |value: Value| {
            let range = value.get_range();
            if !value.is_buffered() || range.start < start {
                return value;
            }
            let bytes = &old_values[range.start - start..range.end - start];
            *(moved_values.entry(range.start))
                .or_insert_with(|| Value::new(bytes, &mut self.values))
        };
        // A slot may have several accesses, so every value is read before any is replaced.
        let values: Vec<_> = (accesses.iter())
            .map(|access| self.slots[access.slot as usize].value)
            .collect();
        for (access, value) in accesses.iter_mut().zip(values) {
            access.before = move_value(access.before);
            self.slots[access.slot as usize].value = move_value(value);
        }
    }

    /// Returns the hash of the row with `value`, if that is uncached.
    #[inline]
    pub fn get_uncached_hash(&self, value: Value) -> Option<AdditiveHash> {
        let index = u64::from_le_bytes(value.0) as u32;
        value
            .is_uncached()
            .then(|| self.uncached_hashes[index as usize])
    }

    /// `value` must not be uncached.
    #[inline]
    pub fn read_value<'a>(&'a self, value: &'a Value) -> Option<&'a [u8]> {
        if value.is_buffered() {
            return Some(&self.values[value.get_range()]);
        }
        assert!(
            !value.is_uncached(),
            "the table has only the hash of `value`"
        );
        value.0[..MAX_INLINE_BYTES].get(..usize::from(value.get_tag()))
    }

    /// An uncached value equals only itself, since a writer can choose values with equal hashes.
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
        if old.is_uncached() || new.is_uncached() {
            return self.hash_row(slot, new) - self.hash_row(slot, old);
        }
        let (old, new) = (self.read_value(&old), self.read_value(&new));
        AdditiveHash::from_change(self.get_key(slot), old, new)
    }

    #[cold]
    fn hash_row(&self, slot: SlotId, value: Value) -> AdditiveHash {
        self.get_uncached_hash(value).unwrap_or_else(|| {
            AdditiveHash::from_change(self.get_key(slot), None, self.read_value(&value))
        })
    }

    /// The index must have room for a new slot.
    #[inline]
    fn intern_key(&mut self, key: &[u8], hash: u32) -> SlotId {
        let bucket_index = match self.index.find(hash, |slot| self.get_key(slot) == key) {
            Ok(slot) => return slot,
            Err(bucket_index) => bucket_index,
        };
        let key_kind = KeyKind::from_key(key);
        if key_kind == KeyKind::Invalid && !key.is_empty() {
            return self.intern_invalid_key();
        }
        let slot = self.slots.len() as SlotId;
        self.index.insert(bucket_index, hash, slot);
        self.slots.push(SlotState {
            key_start: u32::try_from(self.keys.len()).expect("a table's keys are below 4 GiB"),
            key_length: key.len() as u16,
            key_kind,
            value: Value::ABSENT,
        });
        self.keys.extend_from_slice(key);
        slot
    }

    #[cold]
    fn intern_invalid_key(&mut self) -> SlotId {
        self.intern_key(&[], self.hash_key(&[]))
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

#[cfg(all(test, target_pointer_width = "64"))]
mod tests {
    use super::*;

    #[test]
    fn a_value_may_start_beyond_4_gib() {
        for start in [0, (1 << 32) - 1, 1 << 32, (256 << 30) - 1] {
            for length in [8, crate::MAX_VALUE_BYTES] {
                let value = Value::from_range(start, length);
                assert!(value.is_buffered());
                assert_eq!(value.get_range(), start..start + length);
            }
        }
        let inline_value = Value::new(&[0xff; MAX_INLINE_BYTES], &mut SpillBuffer::default());
        assert!(!inline_value.is_buffered() && !Value::ABSENT.is_buffered());
    }
}
