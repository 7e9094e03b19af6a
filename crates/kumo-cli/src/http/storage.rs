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
    match parameters.route.unmerged_writes {
        Some(true) => state.node.discard_unmerged_writes()?,
        _ => state.node.acknowledge_loss().await?,
    }
    Ok(Json(json!({"acknowledged": true})))
}
