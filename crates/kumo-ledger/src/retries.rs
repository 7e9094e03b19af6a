//! What the engine asks about an operation that may be a retry.

use kumo_ledger_frozen::formats::Prefix;
use serde_json::Value;

use crate::FIRST_PERIOD_RULES_VERSION;
use crate::operation::{Action, MovementKind, visit_operations_under};

/// The first version of the rules that records idempotency keys in its operations.
const FIRST_VERSION_WITH_REQUESTS: u32 = 3;

/// Whether applying `bytes` twice flags each row that it changes twice.
pub(crate) fn tolerates_duplicate(bytes: &[u8], rules_version: u32) -> bool {
    if rules_version < FIRST_PERIOD_RULES_VERSION {
        // Those versions flag nothing, but never forget an attached request.
        return Prefix::is_next(bytes)
            && Prefix::split_entry(bytes).is_ok_and(|(prefix, ..)| prefix.request.is_some());
    }
    let mut is_tolerated = true;
    let result = visit_operations_under(rules_version, bytes, |operation| {
        is_tolerated &= match &operation.action {
            Action::Move(movement) => !matches!(movement.kind, MovementKind::AcknowledgeLoss(..)),
            Action::EndHandoff(_) | Action::Count(_) | Action::Decide(_) => true,
            // Any other row has no flag, and a later entry may have changed it since the first attempt.
            _ => false,
        };
    });
    result.is_err() || is_tolerated
}

/// Hashes the JSON of `bytes` without the fields that its writer's node adds.
pub(crate) fn hash_untagged_operation(bytes: &[u8], rules_version: u32) -> Option<u64> {
    if rules_version >= FIRST_VERSION_WITH_REQUESTS {
        return None;
    }
    let mut operation: Value = serde_json::from_str(crate::format_operation(bytes).get()).ok()?;
    remove_recorded_fields(&mut operation);
    Some(xxhash_rust::xxh3::xxh3_64(operation.to_string().as_bytes()))
}

/// Removes the fields that its writer's node has added to the JSON `operation`.
pub(crate) fn remove_recorded_fields(operation: &mut Value) {
    if let Value::Object(fields) = operation {
        fields.retain(|name, _| !name.starts_with("observed_"));
        if let Some(Value::Array(operations)) = fields.get_mut("operations") {
            operations.iter_mut().for_each(remove_recorded_fields);
        }
    }
}
