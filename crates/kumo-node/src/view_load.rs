//! The time after a start in which a node computes its view from its own disk.

use std::sync::atomic::Ordering;
use std::time::Duration;

use kumo_view::ViewKind;

use crate::Node;

/// The view's worker signals no failure, so its status is polled.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest wait for the one sync between the first view and the first read.
const READABLE_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    /// Whether the node has started on a disk that needs no peer, and is not readable yet.
    pub fn is_loading(&self) -> bool {
        let shared = self.shared();
        shared.is_loading.load(Ordering::SeqCst)
            && !shared.is_readable.load(Ordering::SeqCst)
            && !shared.is_stopped()
    }

    /// Waits while the node computes its first view from its own disk.
    ///
    /// Unlike [`wait_for_view`](Self::wait_for_view), it returns as soon as the node is found to need a peer.
    pub async fn wait_until_loaded(&self) {
        let shared = self.shared();
        while self.is_loading() {
            let read_view = || shared.view.read(ViewKind::Confirmed);
            if self
                .wait_until(STATUS_POLL_INTERVAL, read_view)
                .await
                .is_some()
            {
                self.wait_until(READABLE_TIMEOUT, || (!self.is_loading()).then_some(()))
                    .await;
                return shared.is_loading.store(false, Ordering::SeqCst);
            }
            let status = shared.view.get_status();
            if status.needs_snapshot || status.last_error.is_some() {
                return;
            }
        }
    }
}
