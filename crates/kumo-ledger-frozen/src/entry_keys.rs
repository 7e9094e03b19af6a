//! The keys of a whole entry.

use kumo_view::{KeyList, Slot, Transaction};

use crate::operation::{Malformed, Operation, visit_encoded_operations, visit_operations};
use crate::rules::declare_keys;
use crate::{MAX_NAMED_VALUE_BYTES, MAX_VALUE_BYTES};

/// This many values cannot exceed [`MAX_NAMED_VALUE_BYTES`].
const MAX_UNCHECKED_KEY_COUNT: usize = MAX_NAMED_VALUE_BYTES / MAX_VALUE_BYTES;
/// A key's field, and that of its condition or change.
const MIN_BYTES_PER_KEY: usize = 5;

/// Whether the entry `bytes` names enough keys for their values to exceed [`MAX_NAMED_VALUE_BYTES`].
#[inline]
pub(crate) fn may_exceed_value_limit(bytes: &[u8]) -> bool {
    bytes.len() > MIN_BYTES_PER_KEY * MAX_UNCHECKED_KEY_COUNT
        && count_value_keys(bytes) > MAX_UNCHECKED_KEY_COUNT
}

#[inline(never)]
fn count_value_keys(bytes: &[u8]) -> usize {
    let mut key_count = 0;
    // Execution rejects a malformed entry.
    let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
        key_count += match operation {
            Operation::Mutate(_) => 1,
            Operation::Transact(conditions, mutations) => conditions.len() + mutations.len(),
            _ => 0,
        };
        Ok(())
    });
    key_count
}

#[inline]
pub(crate) fn declare_entry_keys(bytes: &[u8], keys: &mut KeyList) {
    let mut declared_count = 0;
    let result = visit_operations::<false, Malformed>(bytes, |operation, _| {
        declare_keys(operation, keys);
        declared_count += 1;
        Ok(())
    });
    if result.is_err() {
        declare_version_1_keys(bytes, declared_count, keys);
    }
}

/// Returns the keys that the operations in `bytes` declare, also if the engine is not told of them.
pub(crate) fn list_entry_keys(bytes: &[u8]) -> KeyList {
    let mut keys = KeyList::default();
    declare_entry_keys(bytes, &mut keys);
    keys
}

/// Rules version 1 executes an operation before it rejects the fields that follow, which version 2 reads
/// first. So it may need the slots of one operation after the first `declared_count`.
#[cold]
fn declare_version_1_keys(bytes: &[u8], mut declared_count: usize, keys: &mut KeyList) {
    let _ = visit_encoded_operations::<false, Malformed>(bytes, false, |operation, _, _| {
        match declared_count {
            0 => declare_keys(operation, keys),
            _ => declared_count -= 1,
        }
        Ok(())
    });
}

/// Provides the declared slots of an entry that [`may_exceed_value_limit`]. The engine is not told of its keys,
/// and reads each on first use, so the rules can reject the entry before all its values are in memory.
pub(crate) struct LazyTransaction<'a> {
    inner: &'a mut dyn Transaction,
    /// The slots of `inner` follow those of these keys.
    keys: Vec<Vec<u8>>,
}

impl<'a> LazyTransaction<'a> {
    /// Returns the transaction for the entry `bytes`: `inner`, or a lazy one in `storage`.
    #[inline]
    pub fn wrap_if_large<'b>(
        bytes: &[u8],
        inner: &'a mut dyn Transaction,
        storage: &'b mut Option<Self>,
    ) -> &'b mut (dyn Transaction + 'a) {
        if !may_exceed_value_limit(bytes) {
            return inner;
        }
        let keys = list_entry_keys(bytes).iter().map(<[u8]>::to_vec).collect();
        storage.insert(Self { inner, keys })
    }

    fn resolve_slot(&mut self, slot: Slot) -> Slot {
        match self.keys.get(slot.index()) {
            Some(key) => self.inner.resolve_key(key),
            None => Slot::declared(slot.index() - self.keys.len()),
        }
    }
}

impl Transaction for LazyTransaction<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        Slot::declared(
            self.inner
                .resolve_key(key)
                .index()
                .saturating_add(self.keys.len()),
        )
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        let slot = self.resolve_slot(slot);
        self.inner.get(slot)
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        let slot = self.resolve_slot(slot);
        self.inner.put(slot, value);
    }

    fn delete(&mut self, slot: Slot) {
        let slot = self.resolve_slot(slot);
        self.inner.delete(slot);
    }

    fn mark_escrowed(&mut self) {
        self.inner.mark_escrowed();
    }

    fn is_rejected_by_writer(&self) -> bool {
        self.inner.is_rejected_by_writer()
    }
}
