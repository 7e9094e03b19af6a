//! Lets a refused write wait while other members pass it [what it lacks](kumo_view::Shortage).
//!
//! The timeouts decide only how long a client waits. The precheck alone accepts the write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use kumo_replica::{Request, RequestError};
use kumo_view::{Shortage, ViewKind};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::automatic_writes::PlanSource;
use crate::{DemandGuard, Node, NodeError, SavedEntries, WriteOptions};

/// Allows the two round trips of a demand through a satellite link.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// After a timeout, a write that needs as much, or more than was offered, is refused at once for this time.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);
/// If the members on the LAN have not ended a shortage by then, the write also waits for the entries of other sites.
const LAN_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_SUPPLIER_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A larger request is not copied for a second attempt.
const MAX_OPERATION_COUNT: usize = 1000;

/// The shortages of each waiting write, by a number that identifies it.
pub(crate) type WaitingWrites = BTreeMap<u64, Vec<Shortage>>;

#[derive(Default)]
pub(crate) struct ShortageRegistry {
    /// Whether the view has a restriction. Without one, no write has a shortage.
    pub is_enabled: AtomicBool,
    pub waiting_writes: watch::Sender<WaitingWrites>,
    next_number: AtomicU64,
    /// What remained at each recent timeout, and when that expires.
    failures: Mutex<Vec<(Shortage, Instant)>>,
}

impl ShortageRegistry {
    fn has_failed(&self, shortage: &Shortage) -> bool {
        let mut failures = self.failures.lock();
        failures.retain(|(_, expiry)| Instant::now() < *expiry);
        failures.iter().any(|(failure, _)| {
            failure.key == shortage.key
                && shortage.required_quantity
                    >= failure.required_quantity.min(failure.offered_quantity + 1)
        })
    }
}

/// Lists a write among the [`WaitingWrites`] until it is dropped.
struct Registration<'a> {
    registry: &'a ShortageRegistry,
    number: u64,
}

impl<'a> Registration<'a> {
    fn new(registry: &'a ShortageRegistry) -> Self {
        let number = registry.next_number.fetch_add(1, Ordering::Relaxed);
        Self { registry, number }
    }

    fn set_shortages(&self, shortages: Vec<Shortage>) {
        (self.registry.waiting_writes)
            .send_modify(|writes| drop(writes.insert(self.number, shortages)));
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        (self.registry.waiting_writes)
            .send_if_modified(|writes| writes.remove(&self.number).is_some());
    }
}

impl Node {
    /// Saves `operations`. If the precheck refuses them for a shortage, it repeats that once the shortage has ended.
    pub(crate) async fn save_despite_shortages(
        &self,
        operations: Vec<Vec<u8>>,
        options: WriteOptions,
    ) -> Result<SavedEntries, NodeError> {
        let registry = self.shortage_registry();
        if !registry.is_enabled.load(Ordering::Relaxed) || operations.len() > MAX_OPERATION_COUNT {
            return self.save_operations(operations, options).await;
        }
        let (deadline, mut registration) = (Instant::now() + WAIT_TIMEOUT, None);
        let mut _demand = None;
        loop {
            let result = self.save_operations(operations.clone(), options).await;
            let is_refused = matches!(
                result,
                Err(NodeError::Request(RequestError::Rejected { .. }))
            );
            if !is_refused || Instant::now() >= deadline {
                return result;
            }
            let mut shortages = self.list_shortages(&operations).await;
            if shortages.is_empty()
                || (shortages.iter()).any(|shortage| registry.has_failed(shortage))
                || !(self.get_status().await).is_ok_and(|status| !status.peers.is_empty())
            {
                return result;
            }
            (registration.get_or_insert_with(|| Registration::new(registry)))
                .set_shortages(shortages.clone());
            while !shortages.is_empty() && Instant::now() < deadline {
                // The repetitions reach the devices that link meanwhile.
                drop(self.queue_request(Request::ShareSiteEntries));
                sleep(POLL_INTERVAL).await;
                if Instant::now() + WAIT_TIMEOUT >= deadline + LAN_TIMEOUT {
                    _demand.get_or_insert_with(|| self.demand_supplier_views(&shortages));
                }
                shortages = self.list_shortages(&operations).await;
            }
            let expiry = Instant::now() + FAILURE_LIFETIME;
            (registry.failures.lock())
                .extend(shortages.into_iter().map(|shortage| (shortage, expiry)));
        }
    }

    /// Has this node and the suppliers of `shortages` get each other's entries at once, whatever their uplinks.
    fn demand_supplier_views(&self, shortages: &[Shortage]) -> DemandGuard {
        let names = BTreeSet::from_iter(shortages.iter().flat_map(|shortage| &shortage.suppliers));
        if let Ok(reader) = self.read_view(ViewKind::Latest) {
            let members = (names.into_iter())
                .filter_map(|name| reader.chain().membership().find_member(name));
            (members.take(MAX_SUPPLIER_COUNT))
                .for_each(|member| self.demand_member_view(member.key));
        }
        self.demand_current_view()
    }

    /// Returns none after an error, which the write then reports.
    async fn list_shortages(&self, operations: &[Vec<u8>]) -> Vec<Shortage> {
        let Ok(reader) = self.read_view(ViewKind::Latest) else {
            return Vec::new();
        };
        if reader.may_lack_own_writes() {
            return Vec::new();
        }
        let (source, operations) = (PlanSource::new(self, reader), operations.to_vec());
        let task = tokio::task::spawn_blocking(move || {
            (source.reader.application()).list_shortages(&source.build_input(), &operations)
        });
        (task.await.ok().and_then(Result::ok)).unwrap_or_default()
    }
}
