//! The source, the progress and the failures of one request at a time.

use std::time::Duration;

use super::Backoff;
use crate::{replication::Peers, topology::LinkId};

/// How long other messages on a slow link can postpone the timeout of a request that the peer has dropped.
const MAX_TRANSFER_DURATION: Backoff =
    Backoff::new(Duration::from_secs(600), Duration::from_secs(24 * 3600));

/// The newest request for one kind of data.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestTracker {
    last_source: Option<LinkId>,
    is_outstanding: bool,
    progress_at: Duration,
    failure_count: u32,
}

impl RequestTracker {
    /// The link of the outstanding request.
    pub fn source(&self) -> Option<LinkId> {
        self.last_source.filter(|_| self.is_outstanding)
    }

    /// The link of the newest request, outstanding or not.
    pub fn last_source(&self) -> Option<LinkId> {
        self.last_source
    }

    /// When the newest request was sent, or last delivered something.
    pub fn progress_at(&self) -> Duration {
        self.progress_at
    }

    /// The number of consecutive requests that have failed.
    pub fn failure_count(&self) -> u32 {
        self.failure_count
    }

    /// Like [`Self::get_failover_deadline`], but the bytes of an incomplete bulk message count as progress.
    pub fn get_deadline(&self, peers: &Peers, timeout: Backoff) -> Option<Duration> {
        let limit = self.progress_at + MAX_TRANSFER_DURATION.compute_delay(self.failure_count);
        let received_at = peers
            .get(self.source()?)
            .map_or(Duration::ZERO, |peer| peer.bulk_progress_at);
        let progress_at = received_at.clamp(self.progress_at, limit);
        Self {
            progress_at,
            ..*self
        }
        .get_failover_deadline(peers, timeout)
    }

    /// When the outstanding request counts as failed: at once if its link has closed, and otherwise after a
    /// timeout without progress, which grows with each failure.
    pub fn get_failover_deadline(&self, peers: &Peers, timeout: Backoff) -> Option<Duration> {
        Some(match peers.get(self.source()?) {
            Some(_) => self.progress_at + timeout.compute_delay(self.failure_count),
            None => Duration::ZERO,
        })
    }

    /// Records a request on `link`, which replaces the outstanding one.
    pub fn start_request(&mut self, now: Duration, link: LinkId) {
        (self.last_source, self.is_outstanding, self.progress_at) = (Some(link), true, now);
    }

    /// Restarts the timeout.
    pub fn record_progress(&mut self, now: Duration) {
        self.progress_at = now;
    }

    /// Returns to the first timeout.
    pub fn reset_failures(&mut self) {
        self.failure_count = 0;
    }

    /// Ends the outstanding request as complete.
    pub fn complete_request(&mut self) {
        (self.is_outstanding, self.failure_count) = (false, 0);
    }

    /// Counts a failure. Other parts of the request may still arrive.
    pub fn record_failure(&mut self) {
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Ends the outstanding request as failed, if there is one. Returns its link.
    pub fn fail_request(&mut self) -> Option<LinkId> {
        self.cancel_request().inspect(|_| self.record_failure())
    }

    /// Ends the outstanding request without a result. Returns its link.
    pub fn cancel_request(&mut self) -> Option<LinkId> {
        let source = self.source();
        self.is_outstanding = false;
        source
    }
}
