//! Waivers of missing logs.

use std::collections::BTreeSet;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use kumo_chain::{Change, RangeWaiver};
use kumo_log::LogId;
use kumo_node::{NodeError, Waiver};
use kumo_view::ViewKind;
use serde::Deserialize;
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::limits::MAX_JSON_BYTES;
use super::members::{ChangeQuery, apply_changes, respond_when_confirmed};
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
        None if state.node.is_waiver_without_effect(id).unwrap_or(false) => Err(ApiError::new(
            StatusCode::CONFLICT,
            "waiver_ineffective",
            format!(
                "waiver {id} had no effect: the missing entries arrived first, and the waiting ones follow them"
            ),
        )),
        None => Ok(response),
    }
}

/// The body of `POST /v1/waivers/ranges`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RangeWaiverRequest {
    /// The log that a problem in its writer's `/v1/status` names, as 32 hex digits.
    #[schema(value_type = String)]
    log: LogId,
    /// The first and the last index of each range of intact entries, in ascending order.
    #[schema(min_items = 1)]
    kept_ranges: Vec<[u64; 2]>,
}

/// Confirms the intact entries of a log whose other entries are destroyed.
///
/// It needs an admin's node and a reachable majority of confirmers. The log's writer then uploads the kept entries with
/// their ids. A copy of any other entry that turns up later becomes a conflict.
#[utoipa::path(post, path = "/v1/waivers/ranges", request_body = RangeWaiverRequest,
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait for confirmation. The default is 8,000.")),
    responses((status = 200, description = "The waiver is confirmed", body = inline(WithLengths<Receipt>)),
        (status = 202, description = "The waiver is saved, and `pending`", body = inline(WithLengths<Receipt>))))]
pub async fn post_range_waiver(
    State(state): State<ApiState>,
    parameters: ApiResult<Parameters>,
    body: Body,
) -> ApiResult {
    let RangeWaiverRequest { log, kept_ranges } =
        parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let kept_ranges = (kept_ranges.into_iter())
        .map(|[first, last]| first..last.saturating_add(1))
        .collect();
    let waiver = RangeWaiver { log, kept_ranges };
    waiver
        .check_ranges()
        .map_err(|error| NodeError::Request(error.into()))?;
    if !waiver.is_pending(state.node.read_view(ViewKind::Confirmed)?.chain()) {
        let message = format!(
            "the waiver would have no effect: log {log} is closed, or its kept entries are confirmed"
        );
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "waiver_ineffective",
            message,
        ));
    }
    apply_changes(
        &state,
        vec![Change::WaiveEntries(waiver)],
        &parameters?.read,
    )
    .await
}
