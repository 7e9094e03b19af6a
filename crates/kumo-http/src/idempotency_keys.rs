//! Idempotency keys that the node issues.

use axum::{Json, body::Body, extract::State, http::HeaderMap, response::IntoResponse};
use kumo_log::Hash;
use kumo_node::Idempotency;
use serde::Serialize;
use utoipa::ToSchema;

use super::{error::ApiResult, operations::describe_write, request::Parameters, state::ApiState};

const KEY_PREFIX: &str = "kumo:";
const SUPERSEDE_SUFFIX: &str = ";supersede";

/// A key for one write and its retries.
#[derive(Serialize, ToSchema)]
pub struct IssuedKey {
    /// The value of the header `Idempotency-Key`.
    key: String,
}

/// Issues an idempotency key for a write.
///
/// The body is that of the intended `POST /v1/operations`, and nothing is saved. Unlike a key that the client chooses,
/// this one adds almost nothing to the data that devices exchange.
#[utoipa::path(post, path = "/v1/idempotency-keys",
    request_body(content((ref("#/components/schemas/Operation") = "application/json"), (String = "application/x-ndjson"))),
    responses((status = 200, description = "The key", body = IssuedKey)))]
pub async fn issue_idempotency_key(
    State(state): State<ApiState>,
    headers: HeaderMap,
    parameters: ApiResult<Parameters>,
    body: Body,
) -> ApiResult {
    let (operation_count, body_hash) = describe_write(&state, &headers, body).await?;
    parameters?;
    // A write without operations ignores its key.
    let idempotency = (state.node.issue_key(operation_count.max(1), body_hash)).await?;
    let key = format!("{KEY_PREFIX}{}", idempotency.key);
    Ok(Json(IssuedKey { key }).into_response())
}

/// Returns `None` if `text` is a key that a client chose.
pub fn parse_issued_key(text: &[u8]) -> Option<Hash> {
    let key = str::from_utf8(text).ok()?.strip_prefix(KEY_PREFIX)?;
    let superseded_key = key.strip_suffix(SUPERSEDE_SUFFIX);
    let key = superseded_key
        .unwrap_or(key)
        .parse()
        .ok()
        .filter(Idempotency::is_issued_key)?;
    Some(superseded_key.map_or(key, |_| Idempotency::derive_superseding_key(key)))
}
