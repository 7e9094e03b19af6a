//! Waivers of missing logs.

use std::collections::BTreeSet;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_log::LogId;
use kumo_node::Waiver;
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
    /// The names of members whose disks are destroyed. The waiver needs no answer from them.
    #[serde(default)]
    destroyed_members: BTreeSet<String>,
}

/// Confirms the entries that wait for lost entries of these logs.
///
/// It needs an admin's node, and an answer from every member that may store the lost entries. It applies
/// to the waiting entries that the leader stores now. A lost entry that turns up later is ordered after them.
#[utoipa::path(post, path = "/v1/waivers", params(ChangeQuery), request_body = WaiverRequest,
    responses((status = 200, description = "The waiver is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The waiver is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn post_waiver(
    State(state): State<ApiState>,
    parameters: Parameters<ChangeQuery>,
    body: Body,
) -> ApiResult {
    let WaiverRequest {
        logs,
        destroyed_members,
    } = parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let waiver = Waiver {
        logs: logs.clone(),
        destroyed_members,
    };
    let id = state.node.save_waiver(waiver).await?;
    let response = respond_when_confirmed(&state, id, &parameters.read).await?;
    if response.status() != StatusCode::OK {
        return Ok(response);
    }
    // The waiver is confirmed, whether or not the hub still answers.
    let holders = state.node.list_possible_holders().await.unwrap_or_default();
    let mut missing_logs = BTreeSet::from_iter(holders.into_keys());
    let writers = state.node.get_status().await?.blocked_writers;
    missing_logs.extend(writers.into_iter().flat_map(|writer| writer.missing_logs));
    match missing_logs.intersection(&logs).next() {
        Some(log) => Err(ApiError::new(
            StatusCode::CONFLICT,
            "waiver_incomplete",
            format!(
                "waiver {id} is confirmed, but entries still wait for log {log}; run the \
                 command that `kumo status` on a hub names now"
            ),
        )),
        None => Ok(response),
    }
}
