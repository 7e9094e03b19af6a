//! Fingerprints that are equal for an operation as it was sent and as history returns it.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU64;

use anyhow::Context;
use serde_json::value::{RawValue, to_raw_value};

/// A hash of an operation's encoding and its writer's name.
pub(crate) type Fingerprint = NonZeroU64;

/// Returns the fingerprint of a client's JSON `operation`.
pub(crate) fn fingerprint_written(writer: &str, operation: &str) -> anyhow::Result<Fingerprint> {
    let stripped = has_observation(operation)
        .then(|| remove_observations(operation))
        .transpose()?;
    let operation = stripped.as_deref().map_or(operation, RawValue::get);
    let bytes = kumo_ledger::parse_recorded_operation(operation.as_bytes());
    Ok(compute_fingerprint(
        writer,
        &bytes.with_context(|| format!("cannot parse {operation}"))?,
    ))
}

/// Returns the encoding of an `operation` from history, and the fingerprint of what its client sent.
pub(crate) fn parse_recorded(
    writer: &str,
    operation: &str,
) -> anyhow::Result<(Vec<u8>, Fingerprint)> {
    let bytes = kumo_ledger::parse_recorded_operation(operation.as_bytes());
    let bytes = bytes.with_context(|| format!("cannot parse {operation}"))?;
    let fingerprint = match has_observation(operation) {
        true => fingerprint_written(writer, operation)?,
        false => compute_fingerprint(writer, &bytes),
    };
    Ok((bytes, fingerprint))
}

fn compute_fingerprint(writer: &str, operation: &[u8]) -> Fingerprint {
    let mut hasher = DefaultHasher::new();
    (writer, operation).hash(&mut hasher);
    NonZeroU64::MIN | hasher.finish()
}

fn has_observation(operation: &str) -> bool {
    operation.contains("\"observed_")
}

/// Removes the fields that the writer's node adds to an operation, also inside a batch.
fn remove_observations(operation: &str) -> serde_json::Result<Box<RawValue>> {
    let mut fields: BTreeMap<String, Box<RawValue>> = serde_json::from_str(operation)?;
    fields.retain(|name, _| !name.starts_with("observed_"));
    if let Some(batch) = fields.get_mut("operations") {
        let operations: Vec<&RawValue> = serde_json::from_str(batch.get())?;
        let operations = operations
            .iter()
            .map(|operation| remove_observations(operation.get()));
        *batch = to_raw_value(&operations.collect::<Result<Vec<_>, _>>()?)?;
    }
    to_raw_value(&fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recorded_observation_does_not_change_the_fingerprint() {
        let create_batch = |counted: u32, observation: &str| {
            let count = format!(
                r#"{{"type":"stock.count","site":"a","item":"b","counted":{counted}{observation}}}"#
            );
            format!(
                r#"{{"type":"batch","operations":[{count},{{"type":"kv.put","key":"k","value":1.50}}]}}"#
            )
        };
        let recorded = parse_recorded("writer", &create_batch(3, r#","observed_quantity":5"#))
            .unwrap()
            .1;
        assert_eq!(
            recorded,
            fingerprint_written("writer", &create_batch(3, "")).unwrap()
        );
        assert_ne!(
            recorded,
            fingerprint_written("writer", &create_batch(4, "")).unwrap()
        );
    }
}
