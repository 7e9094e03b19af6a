//! Lets a request wait for the view that a starting node computes from its own disk.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;

use super::request::ReadQuery;
use super::state::ApiState;

/// A membership change is answered within 10 s, of which it may wait 8 s for a quorum.
const MAX_MEMBERSHIP_WAIT: Duration = Duration::from_millis(1500);

/// Delays `request` for up to its `timeout_ms` while the view loads. Monitoring is answered at once.
pub async fn wait_for_loaded_view(
    State(state): State<ApiState>,
    request: Request,
    next: Next,
) -> Response {
    let (path, query) = (request.uri().path(), request.uri().query());
    if state.node.is_loading() && !["/v1/status", "/metrics"].contains(&path) {
        // The route reports an invalid query.
        let mut timeout = serde_urlencoded::from_str::<ReadQuery>(query.unwrap_or_default())
            .map_or(Duration::ZERO, |query| query.timeout());
        if path.starts_with("/v1/members") && !request.method().is_safe() {
            timeout = timeout.min(MAX_MEMBERSHIP_WAIT);
        }
        let _ = tokio::time::timeout(timeout, state.node.wait_until_loaded()).await;
    }
    next.run(request).await
}
