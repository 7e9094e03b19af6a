//! Closes a node's links while its disk is blocked.
//!
//! The network threads would otherwise keep answering heartbeats, and peers would keep routing through a node
//! that stores and forwards nothing.

use std::sync::Weak;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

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

/// Runs until the node stops.
pub(super) async fn watch_disk(shared: Weak<Shared>, transport: Transport) {
    let (mut core, mut sync, mut was_blocked) =
        (DiskWatchdog::default(), DiskWatchdog::default(), false);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(shared) = shared.upgrade().filter(|shared| !shared.is_stopped()) else {
            return;
        };
        let is_blocked =
            core.check_counter(&shared.core_calls) | sync.check_counter(&shared.sync_calls);
        if std::mem::replace(&mut was_blocked, is_blocked) != is_blocked {
            transport.set_suspended(is_blocked);
            // The log may be on the blocked disk.
            if !is_blocked {
                tracing::warn!("the disk was blocked, so this node closed its links meanwhile");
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
}
