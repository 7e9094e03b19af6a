//! Lets a read that meets damaged history wait for its repair. Only a read finds such damage on a device.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::{Instant, sleep};

use super::state::ApiState;

const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Marks the response to a request that failed on damaged history.
#[derive(Clone, Copy, Debug)]
pub struct DamagedHistory;

/// Repeats such a `GET` while the node has a link over which it may refetch the history.
pub async fn retry_damaged_read(
    State(state): State<ApiState>,
    request: Request,
    next: Next,
) -> Response {
    if request.method() != Method::GET {
        return next.run(request).await;
    }
    let (parts, deadline) = (request.into_parts().0, Instant::now() + REPAIR_TIMEOUT);
    loop {
        let request = Request::from_parts(parts.clone(), Body::empty());
        let response = next.clone().run(request).await;
        if response.extensions().get::<DamagedHistory>().is_none()
            || !(state.node.get_status().await).is_ok_and(|status| !status.peers.is_empty())
            || Instant::now() >= deadline
        {
            return response;
        }
        sleep(RETRY_INTERVAL).await;
    }
}
