//! The state of the API's handlers.

use std::ops::Deref;
use std::sync::Arc;

use kumo_node::Node;
use tokio::sync::Semaphore;

use super::body::{BodyBudget, ResponseBudget};
use super::limits::MAX_CONCURRENT_REQUESTS;
use super::pinned_views::PinnedViews;
use super::request_metrics::RequestMetrics;

/// What every handler shares.
#[derive(Clone)]
pub struct ApiState(Arc<Shared>);

pub struct Shared {
    pub node: Node,
    pub token: String,
    /// Distinguishes this process's event cursors from those of earlier ones. It is never 0.
    pub process_nonce: u32,
    pub request_permits: Arc<Semaphore>,
    pub bodies: BodyBudget,
    pub responses: ResponseBudget,
    pub pinned_views: PinnedViews,
    pub request_metrics: RequestMetrics,
}

impl Deref for ApiState {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl ApiState {
    pub fn new(node: Node, token: String) -> Self {
        Self(Arc::new(Shared {
            node,
            token,
            process_nonce: u32::from_le_bytes(kumo_node::generate_random_bytes()).max(1),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
            bodies: BodyBudget::default(),
            responses: ResponseBudget::default(),
            pinned_views: PinnedViews::default(),
            request_metrics: RequestMetrics::default(),
        }))
    }
}
