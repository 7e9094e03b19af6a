//! Waivers of missing logs.

use std::collections::BTreeSet;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_log::LogId;
use serde::Deserialize;
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::limits::MAX_JSON_BYTES;
use super::members::{ChangeQuery, respond_when_confirmed};
use super::operations::Receipt;
use super::read::WithLengths;
use super::request::{Parameters, parse_json};
use super::state::ApiState;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WaiverRequest {
    /// The missing logs that a problem in `/v1/status` names, as 32 hex digits each.
    #[schema(value_type = Vec<String>, min_items = 1)]
    logs: BTreeSet<LogId>,
}

/// Confirms the entries that wait for lost entries of these logs.
///
/// It needs an admin's node and a reachable majority of confirmers. It applies to the waiting entries
/// that the leader stores now. A lost entry that turns up later is ordered after them.
#[utoipa::path(post, path = "/v1/waivers", params(ChangeQuery), request_body = WaiverRequest,
    responses((status = 200, description = "The waiver is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The waiver is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn post_waiver(
    State(state): State<ApiState>,
    parameters: Parameters<ChangeQuery>,
    body: Body,
) -> ApiResult {
    let WaiverRequest { logs } = parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let id = state.node.waive_logs(logs.clone()).await?;
    let response = respond_when_confirmed(&state, id, &parameters.read).await?;
    let mut writers = state.node.get_status().await?.blocked_writers;
    writers.retain(|writer| writer.missing_logs.iter().any(|log| logs.contains(log)));
    match writers.first() {
        Some(writer) if response.status() == StatusCode::OK => Err(ApiError::new(
            StatusCode::CONFLICT,
            "waiver_incomplete",
            format!(
                "waiver {id} is confirmed, but {} entries of member {:?} still wait; run the \
                 command that `kumo status` names now",
                writer.entry_count, writer.name
            ),
        )),
        _ => Ok(response),
    }
}
