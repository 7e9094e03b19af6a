//! Makes peers use other nodes while this node's disk is blocked.
//!
//! The network threads keep answering heartbeats, so peers cannot detect that themselves. A blocked core thread
//! forwards nothing, so the links are closed. A blocked sync still lets entries pass, so the links stay open for
//! peers that have no other route.

use std::sync::Weak;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use kumo_replica::Status;
use kumo_transport::Transport;

use super::Shared;

/// Checks are counted, not timed, so a pause of the whole process is no evidence.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A call that spans this many intervals is blocked.
const MAX_INTERVAL_COUNT: u32 = 7;

/// Counts the starts and the ends of one thread's calls that use the disk. It is odd during a call.
#[derive(Default)]
pub(crate) struct CallCounter(AtomicU64);

impl CallCounter {
    pub fn track_call<T>(&self, call: impl FnOnce() -> T) -> T {
        self.0.fetch_add(1, Ordering::Relaxed);
        let result = call();
        self.0.fetch_add(1, Ordering::Relaxed);
        result
    }
}

#[derive(Default)]
struct DiskWatchdog {
    last_value: u64,
    interval_count: u32,
}

impl DiskWatchdog {
    /// Returns whether the thread of `counter` is blocked. Call it once per [`CHECK_INTERVAL`].
    pub fn check_counter(&mut self, counter: &CallCounter) -> bool {
        let value = counter.0.load(Ordering::Relaxed);
        let is_same_call =
            std::mem::replace(&mut self.last_value, value) == value && value % 2 == 1;
        self.interval_count = if is_same_call {
            self.interval_count + 1
        } else {
            0
        };
        self.interval_count >= MAX_INTERVAL_COUNT
    }
}

/// The result of the last check of the disk.
#[derive(Default)]
pub(crate) struct DiskState {
    is_blocked: AtomicBool,
}

impl DiskState {
    /// Makes a blocked disk the first problem of `status`.
    pub fn add_problem(&self, status: &mut Status) {
        if self.is_blocked.load(Ordering::Relaxed) {
            let seconds = (CHECK_INTERVAL * MAX_INTERVAL_COUNT).as_secs();
            let problem = format!(
                "this node's disk has not completed a write for over {seconds} s, so its peers prefer other \
                 nodes; check the disk"
            );
            status.problems.insert(0, problem);
        }
    }
}

/// Runs until the node stops.
pub(super) async fn watch_disk(shared: Weak<Shared>, transport: Transport) {
    let (mut core, mut sync, mut was_suspended) =
        (DiskWatchdog::default(), DiskWatchdog::default(), false);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(shared) = shared.upgrade().filter(|shared| !shared.is_stopped()) else {
            return;
        };
        let is_suspended = core.check_counter(&shared.core_calls);
        let is_blocked = sync.check_counter(&shared.sync_calls) || is_suspended;
        if std::mem::replace(&mut was_suspended, is_suspended) != is_suspended {
            transport.set_suspended(is_suspended);
        }
        if (shared.disk_state.is_blocked).swap(is_blocked, Ordering::Relaxed) != is_blocked {
            transport.set_disk_blocked(is_blocked);
            // The log may be on the blocked disk.
            if !is_blocked {
                tracing::warn!("the disk was blocked, so peers preferred other nodes meanwhile");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_call_that_spans_many_checks_is_blocked() {
        let (counter, mut watchdog) = (CallCounter::default(), DiskWatchdog::default());
        assert!(!(0..20).any(|_| watchdog.check_counter(&counter)));
        assert!(!(0..20).any(|_| counter.track_call(|| watchdog.check_counter(&counter))));
        let first_blocked_check =
            counter.track_call(|| (0..20).find(|_| watchdog.check_counter(&counter)));
        assert_eq!(first_blocked_check, Some(MAX_INTERVAL_COUNT));
        assert!(!watchdog.check_counter(&counter));
    }

    #[tokio::test]
    async fn a_blocked_sync_is_reported_and_keeps_the_links() {
        use kumo_ledger::Ledger;

        use crate::{DataDirectory, Identity, Node, Settings, view::ViewKind};

        const TIMEOUT: Duration = Duration::from_secs(180);
        async fn wait_for_status(node: &Node, is_expected: impl Fn(&Status) -> bool) {
            let polling = async {
                while !is_expected(&node.get_status().await.unwrap()) {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            };
            tokio::time::timeout(TIMEOUT, polling).await.unwrap();
        }

        let root = tempfile::tempdir().unwrap();
        let [hub_directory, device_directory] = ["hub", "device"].map(|name| {
            DataDirectory::new(root.path().join(name)).with_runtime_directory(root.path())
        });
        let settings = Settings {
            listen: Some(([127, 0, 0, 1], 0).into()),
            discovery: Some(false),
            ..Settings::default()
        };
        let identity = Identity::generate_founder("hub", &Ledger).unwrap();
        hub_directory.initialize(&identity, &settings).unwrap();
        let hub = Node::start(&hub_directory, Ledger, Default::default()).unwrap();
        hub.wait_for_view(ViewKind::Latest, TIMEOUT, |_| true)
            .await
            .unwrap();
        let invitation = hub
            .create_invitation("device", [kumo_chain::Role::Writer].into(), 10 * TIMEOUT)
            .unwrap();
        invitation
            .join_database(&device_directory, settings)
            .await
            .unwrap();
        let device = Node::start(&device_directory, Ledger, Default::default()).unwrap();
        device
            .wait_for_view(ViewKind::Latest, TIMEOUT, |_| true)
            .await
            .unwrap();

        let reports_disk = |status: &Status| status.problems.concat().contains("check the disk");
        hub.shared().sync_calls.0.fetch_add(1, Ordering::Relaxed);
        wait_for_status(&hub, reports_disk).await;
        tokio::time::sleep(CHECK_INTERVAL).await;
        wait_for_status(&hub, |status| {
            reports_disk(status) && !status.peers.is_empty()
        })
        .await;
        hub.shared().sync_calls.0.fetch_add(1, Ordering::Relaxed);
        wait_for_status(&hub, |status| !reports_disk(status)).await;
    }
}
