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
/// A deep reorder is isolated if the previous one was published this long ago.
const ISOLATION_INTERVAL: Duration = Duration::from_secs(5);
/// One more reorder runs at once this soon after an isolated one, since a transfer has several batches.
const FOLLOW_UP_INTERVAL: Duration = Duration::from_millis(250);
/// The wait for more late entries is twice the longest pause of the stream so far, and at least this.
const MIN_QUIET_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait, however many late entries keep arriving, is this plus a time per redone entry.
/// It doubles each time that a stream reaches it, at most [`MAX_DELAY_DOUBLINGS`] times.
const MAX_DELAY: Duration = Duration::from_secs(10);
const MAX_DELAY_DOUBLINGS: u32 = 2;
const MAX_DELAY_MICROS_PER_ENTRY: u64 = 3;

#[derive(Default)]
pub(super) struct ReorderPacing {
    /// The applies left over from published entries.
    credit: u64,
    published_length: u64,
    /// The applies since the last publication.
    spent: u64,
    wait: Option<Wait>,
    stream: Option<Stream>,
}

/// Deep reorders that are less than [`ISOLATION_INTERVAL`] apart.
#[derive(Clone, Copy)]
struct Stream {
    started_at: Duration,
    /// When the last reorder was published, or `None` while it runs.
    published_at: Option<Duration>,
    reorder_count: u32,
    quiet_interval: Duration,
    delay_doubling_count: u32,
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

    pub fn record_publication(&mut self, now: Duration, length: u64, unconfirmed_count: u64) {
        if let Some(stream) = &mut self.stream {
            stream.published_at.get_or_insert(now);
        }
        let max_credit = (APPLIES_PER_ENTRY - 1) * unconfirmed_count;
        self.credit = self.compute_credit(length).min(max_credit);
        (self.published_length, self.spent, self.wait) = (length, 0, None);
    }

    /// Whether to apply the last `entry_count` entries of an order of `length` now.
    pub fn is_due(&mut self, now: Duration, entry_count: u64, length: u64) -> bool {
        let new_count = length.saturating_sub(self.published_length);
        let is_due = self.is_deep_reorder_due(now, entry_count, length);
        if is_due && entry_count > SHALLOW_ENTRY_COUNT + new_count {
            let stream = self.stream.get_or_insert(Stream {
                started_at: now,
                published_at: None,
                reorder_count: 0,
                quiet_interval: MIN_QUIET_INTERVAL,
                delay_doubling_count: 0,
            });
            stream.published_at = None;
            stream.reorder_count = stream.reorder_count.saturating_add(1);
        }
        is_due
    }

    fn is_deep_reorder_due(&mut self, now: Duration, entry_count: u64, length: u64) -> bool {
        // Half of the credit is kept for the reorder that ends the stream.
        let is_covered = entry_count <= SHALLOW_ENTRY_COUNT.max(self.compute_credit(length) / 2);
        let published_at = self.stream.and_then(|stream| stream.published_at);
        let pause = now.saturating_sub(published_at.unwrap_or(now));
        if self.wait.is_none() && pause >= ISOLATION_INTERVAL {
            self.stream = None;
        }
        let Some(stream) = self.stream.as_mut().filter(|_| !is_covered) else {
            self.wait = None;
            return true;
        };
        let Some(wait) = &mut self.wait else {
            if stream.reorder_count == 1 && now < stream.started_at + FOLLOW_UP_INTERVAL {
                return true;
            }
            stream.quiet_interval = (2 * pause)
                .min(ISOLATION_INTERVAL)
                .max(stream.quiet_interval);
            self.wait = Some(Wait {
                start: now,
                deadline: now + stream.quiet_interval,
                has_late_entries: false,
            });
            return false;
        };
        let max_delay = MAX_DELAY * (1 << stream.delay_doubling_count)
            + Duration::from_micros(entry_count * MAX_DELAY_MICROS_PER_ENTRY);
        if now >= wait.start + max_delay {
            stream.delay_doubling_count = MAX_DELAY_DOUBLINGS.min(stream.delay_doubling_count + 1);
        } else if now < wait.deadline {
            return false;
        } else if std::mem::take(&mut wait.has_late_entries) {
            wait.deadline = now + stream.quiet_interval;
            return false;
        }
        self.wait = None;
        true
    }

    fn compute_credit(&self, length: u64) -> u64 {
        let earned = APPLIES_PER_ENTRY * length.saturating_sub(self.published_length);
        (self.credit + earned).saturating_sub(self.spent)
    }
}
