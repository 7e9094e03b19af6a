//! Idempotency keys that the node issues.

use axum::{Json, body::Body, extract::State, http::HeaderMap, response::IntoResponse};
use kumo_log::Hash;
use kumo_node::Idempotency;
use serde::Serialize;
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::operations::{
    Receipts, check_replay, describe_write, hash_idempotency_key, respond_with_receipts,
    wait_for_saved_entry,
};
use super::{request::Parameters, state::ApiState};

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

/// Returns the receipts of the write that this node has saved under an idempotency key.
///
/// It is for a client that cannot repeat the body of that write. After a wipe or a restore, a saved write is a 404 too.
#[utoipa::path(get, path = "/v1/idempotency-keys",
    params(("Idempotency-Key" = String, Header, description = "The key of the write")),
    responses((status = 200, description = "One receipt per operation", body = Receipts)))]
pub async fn find_keyed_write(
    State(state): State<ApiState>,
    headers: HeaderMap,
    _: Parameters,
) -> ApiResult {
    let key = hash_idempotency_key(&headers)?
        .ok_or_else(|| ApiError::bad_request("header Idempotency-Key is missing"))?;
    let saved = (state.node.find_write(key).await?).ok_or_else(|| {
        ApiError::not_found("this node has no record of a write with this Idempotency-Key")
    })?;
    check_replay(&state.node, saved)?;
    let reader = wait_for_saved_entry(&state.node, saved.last(), None).await?;
    respond_with_receipts(reader, saved, true).await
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
