//! The keys of a whole entry.

use kumo_view::KeyList;

use crate::operation::{Malformed, Operation, visit_operations};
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

/// Returns the keys that the operations in `bytes` declare.
pub(crate) fn list_entry_keys(bytes: &[u8]) -> KeyList {
    let mut keys = KeyList::default();
    let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
        declare_keys(operation, &mut keys);
        Ok(())
    });
    keys
}
