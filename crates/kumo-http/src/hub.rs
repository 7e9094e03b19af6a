//! The progress of the nearest hub, which a slow link may not have delivered yet.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::error::{ApiError, ApiResult};
use super::lengths::Lengths;
use super::read::WithLengths;
use super::request::Parameters;
use super::state::ApiState;

/// A hub's answer to a ping.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct HubProgress {
    /// The hub's number of checkpoints. It is null without a link to a hub, or if the hub runs an earlier release.
    #[schema(required)]
    pub checkpoint_count: Option<u64>,
}

/// Asks the nearest hub for its present checkpoint count.
#[utoipa::path(get, path = "/v1/hub",
    params(("timeout_ms" = Option<u64>, Query, description = "How long to wait for the hub. The default is 30,000.")),
    responses((status = 200, description = "The hub's answer", body = inline(WithLengths<HubProgress>))))]
pub async fn get_hub_progress(State(state): State<ApiState>, parameters: Parameters) -> ApiResult {
    let (timeout, ping) = (
        parameters.read.timeout(),
        state.node.ping_hub(std::time::Duration::MAX),
    );
    let checkpoint_count = tokio::time::timeout(timeout, ping).await.map_err(|_| {
        let message = format!(
            "the node's hub has not answered for {} ms, so the node may be behind",
            timeout.as_millis()
        );
        ApiError::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message)
    })??;
    Lengths::from(&parameters.read.open_view(&state).await?)
        .respond(HubProgress { checkpoint_count })
}
