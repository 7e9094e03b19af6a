//! The operator's answer to a loss of stored data.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;

use super::error::ApiResult;
use super::request::Parameters;
use super::state::ApiState;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LossQuery {
    /// Acknowledges the loss of the bundle of `recover follow --merge-later` instead, so that the node writes again.
    unmerged_writes: Option<bool>,
    /// Ends a hub's wait for the hidden rows of the 0.2.0 preview instead. That can change confirmed outcomes.
    legacy_rows: Option<bool>,
}

/// Removes the reports of lost data from `problems`.
///
/// They stay there until then, also across restarts. Nothing is restored.
#[utoipa::path(post, path = "/v1/storage/acknowledge-loss", params(LossQuery),
    responses((status = 200, description = "The acknowledgment is durable", body = Object)))]
pub async fn acknowledge_loss(
    State(state): State<ApiState>,
    parameters: Parameters<LossQuery>,
) -> ApiResult<Json<Value>> {
    let [unmerged_writes, legacy_rows] = [
        parameters.route.unmerged_writes,
        parameters.route.legacy_rows,
    ]
    .map(Option::unwrap_or_default);
    if unmerged_writes {
        state.node.discard_unmerged_writes()?;
    }
    if legacy_rows {
        state.node.discard_legacy_rows().await?;
    }
    if !unmerged_writes && !legacy_rows {
        state.node.acknowledge_loss().await?;
    }
    Ok(Json(json!({"acknowledged": true})))
}
