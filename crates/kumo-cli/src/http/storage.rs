//! The operator's answer to a loss of stored data.

use axum::Json;
use axum::extract::State;
use serde_json::{Value, json};

use super::error::ApiResult;
use super::state::ApiState;

/// Removes the reports of lost data from `problems`.
///
/// They stay there until then, also across restarts. Nothing is restored.
#[utoipa::path(post, path = "/v1/storage/acknowledge-loss",
    responses((status = 200, description = "The acknowledgment is durable", body = Object)))]
pub async fn acknowledge_loss(State(state): State<ApiState>) -> ApiResult<Json<Value>> {
    state.node.acknowledge_loss().await?;
    Ok(Json(json!({"acknowledged": true})))
}
