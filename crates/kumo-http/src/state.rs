//! The state of the API's handlers.

use std::ops::Deref;
use std::sync::Arc;

use kumo_ledger::ShipmentCodeGenerator;
use kumo_node::Node;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::accounts::Accounts;
use super::body::{BodyBudget, ResponseBudget};
use super::health::OpenWorkCache;
use super::limits::MAX_CONCURRENT_REQUESTS;
use super::pinned_views::PinnedViews;
use super::request_metrics::RequestMetrics;

/// What every handler shares.
#[derive(Clone)]
pub struct ApiState(Arc<Shared>);

pub struct Shared {
    pub node: Node,
    pub token: String,
    pub accounts: Mutex<Accounts>,
    pub shipment_codes: ShipmentCodeGenerator,
    /// Distinguishes this process's event cursors from those of earlier ones. It is never 0.
    pub process_nonce: u32,
    pub request_permits: Arc<Semaphore>,
    /// One permit, since the draft of a file takes over 100 times the file's size in memory.
    file_permits: Arc<Semaphore>,
    /// One permit, since a forecast has every stock row in memory.
    forecast_permits: Arc<Semaphore>,
    /// One permit, since a clerk's write-off is measured on a view that must have the other writes of clerks.
    clerk_permits: Arc<Semaphore>,
    pub bodies: BodyBudget,
    pub responses: ResponseBudget,
    pub open_work: OpenWorkCache,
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
    /// Waits until no other file is being drafted. The blocking task must own the permit, since it outlasts a client that disconnects.
    pub async fn acquire_file_permit(&self) -> tokio::sync::OwnedSemaphorePermit {
        let permit = self.file_permits.clone().acquire_owned();
        permit.await.expect("the semaphore is never closed")
    }

    /// The same for a forecast.
    pub async fn acquire_forecast_permit(&self) -> tokio::sync::OwnedSemaphorePermit {
        let permit = self.forecast_permits.clone().acquire_owned();
        permit.await.expect("the semaphore is never closed")
    }

    /// Waits until no other write of a clerk is being checked or saved.
    pub async fn acquire_clerk_permit(&self) -> tokio::sync::OwnedSemaphorePermit {
        let permit = self.clerk_permits.clone().acquire_owned();
        permit.await.expect("the semaphore is never closed")
    }

    pub fn new(node: Node, token: String) -> Self {
        let directory = node.data_path().with_file_name(".");
        Self(Arc::new(Shared {
            accounts: Mutex::new(Accounts::load(directory)),
            shipment_codes: ShipmentCodeGenerator::new(u64::from_le_bytes(
                kumo_node::generate_random_bytes(),
            )),
            node,
            token,
            process_nonce: u32::from_le_bytes(kumo_node::generate_random_bytes()).max(1),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
            file_permits: Arc::new(Semaphore::new(1)),
            forecast_permits: Arc::new(Semaphore::new(1)),
            clerk_permits: Arc::new(Semaphore::new(1)),
            bodies: BodyBudget::default(),
            responses: ResponseBudget::default(),
            open_work: OpenWorkCache::default(),
            pinned_views: PinnedViews::default(),
            request_metrics: RequestMetrics::default(),
        }))
    }
}
