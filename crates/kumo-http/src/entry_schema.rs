//! The schema of history items, which `kumo_ledger::audit::EntryWriter` writes.

use serde_json::Value;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::operations::OutcomeName;

#[derive(ToSchema)]
#[expect(
    dead_code,
    reason = "it only describes the response in the OpenAPI document"
)]
#[serde(rename_all = "snake_case")]
enum EntryKind {
    Operation,
    Membership,
    Anchor,
    ForkProof,
    Empty,
}

/// One entry of the order.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes what `EntryWriter` writes")]
pub struct HistoryItem {
    position: u64,
    /// `LOG:INDEX`.
    id: String,
    /// Lowercase hex, which sorts as the ordering rule sorts logs.
    log: String,
    index: u64,
    /// The writer's member name.
    writer: String,
    /// The writer's public key, if several keys have had its name.
    writer_key: Option<String>,
    /// The writer's wall clock.
    timestamp_ms: i64,
    /// The number of checkpoints that the writer had.
    checkpoint_count: u64,
    /// The entries that the writer had seen beyond those checkpoints, as `[log, length]`.
    heads: Vec<Vec<Value>>,
    /// What an operation records of its write's idempotency key.
    #[schema(value_type = Option<Object>)]
    request: Option<kumo_log::Request>,
    kind: EntryKind,
    /// The weight of an anchor.
    weight: Option<u64>,
    /// The operation or the membership change, as it was written.
    #[schema(required, value_type = Option<Object>)]
    operation: Option<Box<RawValue>>,
    /// The outcome that the writer of an operation saw.
    #[schema(required)]
    writer_outcome: Option<OutcomeName>,
    outcome: OutcomeName,
    /// Why the entry is rejected.
    #[schema(required)]
    reason: Option<&'static str>,
}
