//! Decides when a deep reorder runs, so that a stream of late entries costs amortized linear time.
//!
//! An isolated reorder runs at once. In a stream of them, each new entry earns [`APPLIES_PER_ENTRY`]
//! applies, and a reorder that those do not cover waits until late entries stop arriving. It then runs
//! once for all of them.

use std::time::Duration;

/// A reorder of at most this many entries always runs at once.
pub(super) const SHALLOW_ENTRY_COUNT: u64 = 1024;
const APPLIES_PER_ENTRY: u64 = 3;
/// Reusing this many entries is charged as one apply.
const REUSES_PER_APPLY: u64 = 4;
/// A deep reorder is isolated if the previous one started this long ago.
const ISOLATION_INTERVAL: Duration = Duration::from_secs(5);
/// The first wait for more late entries. It doubles with each reorder that had to wait.
const MIN_QUIET_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUIET_INTERVAL: Duration = Duration::from_millis(1600);
/// The interval returns to its minimum after this long without a wait.
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(30);
/// The longest wait, however many late entries keep arriving, is this plus a time per redone entry.
const MAX_DELAY: Duration = Duration::from_secs(10);
const MAX_DELAY_MICROS_PER_ENTRY: u64 = 3;

#[derive(Default)]
pub(super) struct ReorderPacing {
    /// The applies left over from published entries.
    credit: u64,
    published_length: u64,
    /// The applies since the last publication.
    spent: u64,
    wait: Option<Wait>,
    quiet_interval: Duration,
    last_wait_end: Duration,
    last_deep_reorder: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Wait {
    start: Duration,
    deadline: Duration,
    has_late_entries: bool,
}

impl ReorderPacing {
    /// When to ask again, if a reorder is waiting.
    pub fn deadline(&self) -> Option<Duration> {
        self.wait.map(|wait| wait.deadline)
    }

    pub fn record_work(&mut self, executed_count: u64, reused_count: u64) {
        self.spent += executed_count + reused_count / REUSES_PER_APPLY;
    }

    /// Records that more entries arrived that cause a deep reorder.
    pub fn record_late_entries(&mut self) {
        if let Some(wait) = &mut self.wait {
            wait.has_late_entries = true;
        }
    }

    pub fn record_publication(&mut self, length: u64, unconfirmed_count: u64) {
        let max_credit = (APPLIES_PER_ENTRY - 1) * unconfirmed_count;
        self.credit = self.compute_credit(length).min(max_credit);
        (self.published_length, self.spent, self.wait) = (length, 0, None);
    }

    /// Whether to apply the last `entry_count` entries of an order of `length` now.
    pub fn is_due(&mut self, now: Duration, entry_count: u64, length: u64) -> bool {
        let new_count = length.saturating_sub(self.published_length);
        let is_due = self.is_deep_reorder_due(now, entry_count, length);
        if is_due && entry_count > SHALLOW_ENTRY_COUNT + new_count {
            self.last_deep_reorder = Some(now);
        }
        is_due
    }

    fn is_deep_reorder_due(&mut self, now: Duration, entry_count: u64, length: u64) -> bool {
        // Half of the credit is kept for the reorder that ends the stream.
        let is_covered = entry_count <= SHALLOW_ENTRY_COUNT.max(self.compute_credit(length) / 2);
        let Some(wait) = self.wait else {
            let is_isolated = self
                .last_deep_reorder
                .is_none_or(|last| now >= last + ISOLATION_INTERVAL);
            if !is_covered && !is_isolated {
                self.start_wait(now);
            }
            return self.wait.is_none();
        };
        let max_delay = MAX_DELAY + Duration::from_micros(entry_count * MAX_DELAY_MICROS_PER_ENTRY);
        let is_quiet = now >= wait.deadline && !wait.has_late_entries;
        if is_covered || is_quiet || now >= wait.start + max_delay {
            (self.wait, self.last_wait_end) = (None, now);
            return true;
        }
        if now >= wait.deadline {
            self.wait = Some(Wait {
                deadline: now + self.quiet_interval,
                has_late_entries: false,
                ..wait
            });
        }
        false
    }

    fn start_wait(&mut self, now: Duration) {
        self.quiet_interval = match now > self.last_wait_end + BACKOFF_RESET_INTERVAL {
            true => MIN_QUIET_INTERVAL,
            false => (2 * self.quiet_interval).clamp(MIN_QUIET_INTERVAL, MAX_QUIET_INTERVAL),
        };
        self.wait = Some(Wait {
            start: now,
            deadline: now + self.quiet_interval,
            has_late_entries: false,
        });
    }

    fn compute_credit(&self, length: u64) -> u64 {
        let earned = APPLIES_PER_ENTRY * length.saturating_sub(self.published_length);
        (self.credit + earned).saturating_sub(self.spent)
    }
}
