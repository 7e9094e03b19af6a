//! Cancels a movement that a retry has recorded twice.

use kumo_log::EntryId;
use kumo_view::{Rows, ViewError, ViewReader};

use crate::operation::{Action, Target};
use crate::rows::DecisionRow;

/// Returns the reversal of `repeat`, unless a clerk has decided either attempt. Its rows keep their flag, since a
/// clerk may be reversing `first` offline.
pub fn build_reversal(
    first: EntryId,
    repeat: EntryId,
    reader: &ViewReader,
) -> Result<Option<Vec<u8>>, ViewError> {
    for id in [first, repeat] {
        if reader.get(&DecisionRow::encode_key(id))?.is_some() {
            return Ok(None);
        }
    }
    let entry = match reader.read_operation(repeat) {
        Ok(Some(entry)) => entry,
        Ok(None) | Err(ViewError::Pruned(_)) => return Ok(None),
        Err(error) => return Err(error),
    };
    let operations = Target::from_entry(&entry.bytes).operations;
    let has_only_movements = !operations.is_empty()
        && (operations.iter()).all(|operation| matches!(operation.action, Action::Move(_)));
    let json = serde_json::json!({"type": "entry.reverse", "id": repeat.to_string()}).to_string();
    Ok(has_only_movements.then(|| {
        crate::parse_operation(json.as_bytes()).expect("a reversal of any entry id is valid")
    }))
}
