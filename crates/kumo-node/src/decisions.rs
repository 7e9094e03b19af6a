//! Final results that a hub reports before this node's view has them.

use std::ops::Range;
use std::time::Duration;

use kumo_log::{EntryId, LogId};
use kumo_replica::{LogRange, Request};
use kumo_view::{Receipt, ViewKind, ViewReader};

use crate::{Node, NodeError, check_attachment, is_settled, read_receipt};

/// A receipt that is read without waiting has the decisions of an aligned page of this many entries requested.
const PAGE_LENGTH: u64 = 128;
/// A wait repeats its request after this time, since a node and a hub keep only their newest requests.
const REQUEST_INTERVAL: Duration = Duration::from_secs(10);

/// Whether entry `id` [is settled](is_settled), or a hub has reported its final result.
pub fn is_decided(reader: &ViewReader, id: EntryId) -> bool {
    is_settled(reader, id) || reader.find_reported_decision(id).is_some()
}

impl Node {
    /// Returns the receipt of entry `id` once it has a [`decision`](Receipt::decision), or as it is after `timeout`.
    ///
    /// Unlike [`wait_for_confirmation`](Self::wait_for_confirmation), this takes about one round trip to a hub, however far the
    /// view is behind.
    pub async fn wait_for_decision(
        &self,
        id: EntryId,
        timeout: Duration,
    ) -> Result<Receipt, NodeError> {
        let indexes = id.index..id.index.saturating_add(1);
        self.wait_until_decided(id.log, indexes, timeout).await;
        read_receipt(&self.read_view(ViewKind::Latest)?, id, self.public_key())
    }

    /// Asks a hub for the results of the entries of `log` at `indexes`, and waits up to `timeout` until each
    /// [is decided](is_decided).
    pub async fn wait_until_decided(&self, log: LogId, mut indexes: Range<u64>, timeout: Duration) {
        let _demand = self.demand_upload();
        let wait = async {
            let mut request_at = tokio::time::Instant::now();
            let mut probe = || {
                let reader = self.read_stored_view(ViewKind::Latest)?;
                let is_pending = |&index: &u64| {
                    let id = EntryId { log, index };
                    !is_decided(&reader, id) && check_attachment(&reader, id).is_ok()
                };
                indexes.start = indexes.clone().find(is_pending).unwrap_or(indexes.end);
                let (now, is_stored) = (
                    tokio::time::Instant::now(),
                    indexes.start < reader.get_log_length(&log),
                );
                if !indexes.is_empty() && is_stored && now >= request_at {
                    request_at = now + REQUEST_INTERVAL;
                    self.queue_decision_request(log, indexes.clone(), true);
                }
                indexes.is_empty().then_some(())
            };
            while self
                .wait_until(REQUEST_INTERVAL, &mut probe)
                .await
                .is_none()
                && !self.shared().is_stopped()
            {}
        };
        // The caller reads the receipts in either case.
        let _ = tokio::time::timeout(timeout, wait).await;
    }

    /// Has a later receipt of entry `id` get its decision. A hub reports only the newest entries of a backlog by itself.
    pub fn request_decision(&self, id: EntryId) {
        let start = id.index - id.index % PAGE_LENGTH;
        self.queue_decision_request(id.log, start..start.saturating_add(PAGE_LENGTH), false);
    }

    fn queue_decision_request(&self, log: LogId, indexes: Range<u64>, is_awaited: bool) {
        let range = LogRange { log, indexes };
        drop(self.queue_request(Request::RequestDecisions { range, is_awaited }));
    }
}
