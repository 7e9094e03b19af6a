//! Tracks whether clients read the view. If none does, the replica may defer syncs. See `journal/following.md`.

use std::time::Duration;

/// The longest that a read waits for a slow disk.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ViewDemand {
    /// Whether the program announces every read.
    pub are_reads_announced: bool,
    reads_expected_until: Duration,
    has_deferred_changes: bool,
    /// When reads stop waiting for those changes.
    refresh_deadline: Option<Duration>,
}

impl ViewDemand {
    pub fn is_read_expected(&self, now: Duration) -> bool {
        !self.are_reads_announced || now < self.reads_expected_until
    }

    /// Whether a change is hidden because its sync was deferred.
    pub fn has_deferred_changes(&self) -> bool {
        self.has_deferred_changes
    }

    /// Returns whether deferred changes have become durable.
    pub fn set_deferred_changes(&mut self, has_changes: bool) -> bool {
        self.refresh_deadline = self.refresh_deadline.filter(|_| has_changes);
        std::mem::replace(&mut self.has_deferred_changes, has_changes) && !has_changes
    }

    /// Records a read that others may follow within `read_window`. Returns how long it may wait for deferred
    /// changes, if there are any.
    pub fn record_read(&mut self, now: Duration, read_window: Duration) -> Option<Duration> {
        self.reads_expected_until =
            (self.reads_expected_until).max(now.saturating_add(read_window));
        if !self.has_deferred_changes {
            return None;
        }
        (self.refresh_deadline.get_or_insert(now + REFRESH_TIMEOUT)).checked_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_reads_wait_for_a_stalled_disk() {
        let (mut demand, zero) = (ViewDemand::default(), Duration::ZERO);
        assert_eq!(demand.record_read(zero, zero), None);
        for start in [zero, 10 * REFRESH_TIMEOUT] {
            assert!(!demand.set_deferred_changes(true));
            assert_eq!(demand.record_read(start, zero), Some(REFRESH_TIMEOUT));
            assert_eq!(demand.record_read(start + 2 * REFRESH_TIMEOUT, zero), None);
            assert!(demand.set_deferred_changes(false));
        }
    }
}
