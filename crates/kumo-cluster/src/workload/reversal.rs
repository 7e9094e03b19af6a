//! A workload cannot know entry ids, so its `entry.reverse` has the `id` `previous`: the device's preceding operation.

use kumo_log::EntryId;
use serde_json::Value;

/// Whether the JSON `line` reverses the preceding operation of its stream.
pub fn is_relative_reversal(line: &str) -> bool {
    line.contains(r#""previous""#)
        && serde_json::from_str::<Value>(line).is_ok_and(|operation| {
            operation["type"] == "entry.reverse" && operation["id"] == "previous"
        })
}

/// Returns the relative reversal `line` with `previous_id` as its `id`.
pub fn resolve_reversal(line: &str, previous_id: Option<EntryId>) -> anyhow::Result<String> {
    let id =
        anyhow::Context::with_context(previous_id, || format!("no operation precedes {line}"))?;
    let mut operation: serde_json::Map<String, Value> = serde_json::from_str(line)?;
    operation.insert("id".into(), id.to_string().into());
    Ok(Value::Object(operation).to_string())
}
