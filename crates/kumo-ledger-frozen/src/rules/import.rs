//! Recognizes the receipts of a conflict that another import of opening stock has recorded.

use kumo_view::Transaction;

use crate::json::value::are_values_equal;
use crate::operation::{Operation, ValueChange};
use crate::rows::Table;

/// The key prefix of import markers. In a batch, a `kv.transact` that creates one such key, on the
/// condition that it is absent, guards the receipts that follow it.
pub const IMPORT_MARKER_PREFIX: &str = "import/";

/// What the view has for the last import marker of an entry.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum MarkerState {
    Absent,
    SameQuantity,
    OtherQuantity,
}

/// Returns the row key and the value of the import marker that `operation` creates.
pub(crate) fn find_marker<'a>(operation: &Operation<'a>) -> Option<(Vec<u8>, &'a [u8])> {
    if let Operation::Transact(conditions, mutations) = operation
        && let ([condition], [mutation]) = (&conditions[..], &mutations[..])
        && let (None, &ValueChange::Put(value)) = (condition.expected, &mutation.change)
        && condition.key == mutation.key
        && mutation.key.starts_with(IMPORT_MARKER_PREFIX.as_bytes())
    {
        return Some((Table::Value.encode_key(&[mutation.key]), value));
    }
    None
}

/// Whether `key` is the row key of an import marker.
pub(crate) fn is_marker_key(key: &[u8]) -> bool {
    key.starts_with(&Table::Value.encode_key(&[IMPORT_MARKER_PREFIX.as_bytes()]))
}

impl MarkerState {
    /// Returns the state for `operation`, which is the next one of the entry.
    pub fn advance(self, operation: &Operation<'_>, transaction: &mut dyn Transaction) -> Self {
        match (operation, find_marker(operation)) {
            (Operation::Receive(..), _) => self,
            (_, None) => Self::Absent,
            (_, Some((key, value))) => {
                let slot = transaction.resolve_key(&key);
                match transaction.get(slot) {
                    None => Self::Absent,
                    Some(stored) if are_values_equal(stored, value) => Self::SameQuantity,
                    Some(_) => Self::OtherQuantity,
                }
            }
        }
    }
}
