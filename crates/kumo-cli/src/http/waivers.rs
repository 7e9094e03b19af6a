//! Waivers of missing logs.

use std::collections::BTreeSet;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use kumo_chain::Role;
use kumo_log::LogId;
use kumo_node::{Node, RequestError, Status};
use serde::Deserialize;
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::limits::{MAX_JSON_BYTES, MEMBERSHIP_TIMEOUT};
use super::members::{ChangeQuery, respond_when_confirmed};
use super::operations::Receipt;
use super::read::WithLengths;
use super::request::{Parameters, parse_json};
use super::state::ApiState;

/// Asks a hub for the logs that it would waive. The answer is a JSON array.
pub const MISSING_LOGS_QUERY: &str = r#""MissingLogs1""#;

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
    let WaiverRequest { mut logs } =
        parse_json(&state.bodies.read_body(body, MAX_JSON_BYTES).await?)?;
    let status = state.node.get_status().await?;
    // Only a hub is sent the waiting entries.
    let needs_hub = status.has_quorum
        && status.roles.contains(Role::Admin)
        && !status.roles.contains(Role::Confirmer);
    if needs_hub {
        let missing = query_missing_logs(&state.node).await?;
        let own_missing = list_missing_logs(&status);
        // This node also lists logs that the hubs store, and that wait for a missing one.
        if !logs.is_disjoint(&missing) {
            logs.retain(|log| missing.contains(log) || !own_missing.contains(log));
        }
        if let Some(log) = logs.difference(&missing).next() {
            return Err(RequestError::LogNotMissing(*log).into());
        }
    }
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

/// The logs for which `status` proposes a waiver.
fn list_missing_logs(status: &Status) -> BTreeSet<LogId> {
    let writers = status
        .blocked_writers
        .iter()
        .filter(|writer| writer.is_waivable());
    writers
        .flat_map(|writer| writer.missing_logs.iter().copied())
        .collect()
}

async fn query_missing_logs(node: &Node) -> ApiResult<BTreeSet<LogId>> {
    let answer = node
        .query_hub(MISSING_LOGS_QUERY.into(), MEMBERSHIP_TIMEOUT)
        .await?;
    let answer = answer.ok_or_else(|| {
        let message = "this node's hub did not list the missing logs; upgrade the hubs, or run the command on a hub";
        ApiError::new(StatusCode::CONFLICT, "waiver_unsupported", message)
    })?;
    serde_json::from_slice(&answer).map_err(ApiError::internal)
}

/// Answers [`MISSING_LOGS_QUERY`] on a hub.
pub async fn answer_missing_logs_query(node: &Node) -> Option<Bytes> {
    let logs = list_missing_logs(&node.get_status().await.ok()?);
    serde_json::to_vec(&logs).ok().map(Bytes::from)
}
