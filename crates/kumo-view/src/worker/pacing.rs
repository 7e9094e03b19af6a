//! Decides when a deep reorder runs, so that a stream of late entries costs amortized linear time.
//!
//! An isolated reorder runs at once, unless it is large. In a stream of them, each new entry earns [`APPLIES_PER_ENTRY`]
//! applies, and a reorder that those do not cover waits until late entries stop arriving. It then runs
//! once for all of them.

use std::time::Duration;

/// A reorder of at most this many entries always runs at once.
pub(super) const SHALLOW_ENTRY_COUNT: u64 = 1024;
/// A reorder of more entries takes about a second, and always waits until late entries stop arriving.
const LARGE_ENTRY_COUNT: u64 = 524_288;
const APPLIES_PER_ENTRY: u64 = 3;
/// Reusing this many entries is charged as one apply.
const REUSES_PER_APPLY: u64 = 4;
/// A deep reorder is isolated if the previous one was published this long ago.
const ISOLATION_INTERVAL: Duration = Duration::from_secs(5);
/// One more reorder runs at once this soon after an isolated one, since a transfer has several batches.
const FOLLOW_UP_INTERVAL: Duration = Duration::from_millis(250);
/// The wait for more late entries is twice the longest pause of the stream so far, and at least this.
const MIN_QUIET_INTERVAL: Duration = Duration::from_millis(100);
/// It is also at least this per entry to apply: about a fifth of the time that applying takes.
const QUIET_NANOS_PER_ENTRY: u64 = 400;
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
    last_reorder_at: Duration,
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
    /// Whether the reorder had more than [`LARGE_ENTRY_COUNT`] entries when the wait began.
    is_large: bool,
}

impl Stream {
    fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            last_reorder_at: now,
            published_at: None,
            reorder_count: 0,
            quiet_interval: MIN_QUIET_INTERVAL,
            delay_doubling_count: 0,
        }
    }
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
        let published_at = self.stream.and_then(|stream| stream.published_at);
        let pause = now.saturating_sub(published_at.unwrap_or(now));
        if self.wait.is_none() && pause >= ISOLATION_INTERVAL {
            self.stream = None;
        }
        let redone_count = entry_count.saturating_sub(length.saturating_sub(self.published_length));
        let is_large =
            redone_count > LARGE_ENTRY_COUNT || self.wait.is_some_and(|wait| wait.is_large);
        // Half of the credit is kept for the reorder that ends the stream.
        let is_covered = entry_count <= SHALLOW_ENTRY_COUNT
            || (!is_large && entry_count <= self.compute_credit(length) / 2);
        let is_first = self.stream.is_none_or(|stream| {
            stream.reorder_count == 1 && now < stream.started_at + FOLLOW_UP_INTERVAL
        });
        let is_due = match self.wait {
            _ if is_covered => true,
            None if is_first && !is_large => true,
            None => {
                self.start_wait(now, entry_count, is_large);
                false
            }
            Some(_) => self.advance_wait(now, entry_count),
        };
        if is_due {
            self.wait = None;
        }
        if is_due && redone_count > SHALLOW_ENTRY_COUNT {
            let stream = self.stream.get_or_insert(Stream::new(now));
            (stream.last_reorder_at, stream.published_at) = (now, None);
            stream.reorder_count = stream.reorder_count.saturating_add(1);
        }
        is_due
    }

    fn start_wait(&mut self, now: Duration, entry_count: u64, is_large: bool) {
        let stream = self.stream.get_or_insert(Stream::new(now));
        // From the start of the last reorder, since late entries may have arrived while it ran.
        let pause = now.saturating_sub(stream.last_reorder_at);
        let interval = (2 * pause).max(Duration::from_nanos(entry_count * QUIET_NANOS_PER_ENTRY));
        stream.quiet_interval = interval.clamp(stream.quiet_interval, ISOLATION_INTERVAL);
        stream.published_at.get_or_insert(now);
        self.wait = Some(Wait {
            start: now,
            deadline: now + stream.quiet_interval,
            has_late_entries: false,
            is_large,
        });
    }

    /// Returns whether the wait is over, and otherwise extends it if late entries have arrived.
    fn advance_wait(&mut self, now: Duration, entry_count: u64) -> bool {
        let (Some(wait), Some(stream)) = (&mut self.wait, &mut self.stream) else {
            return true;
        };
        let max_delay = MAX_DELAY * (1 << stream.delay_doubling_count)
            + Duration::from_micros(entry_count * MAX_DELAY_MICROS_PER_ENTRY);
        if now >= wait.start + max_delay {
            stream.delay_doubling_count = MAX_DELAY_DOUBLINGS.min(stream.delay_doubling_count + 1);
            return true;
        }
        if now >= wait.deadline && std::mem::take(&mut wait.has_late_entries) {
            wait.deadline = now + stream.quiet_interval;
        }
        now >= wait.deadline
    }

    fn compute_credit(&self, length: u64) -> u64 {
        let earned = APPLIES_PER_ENTRY * length.saturating_sub(self.published_length);
        (self.credit + earned).saturating_sub(self.spent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_outlasts_a_reorder_during_which_more_late_entries_arrived() {
        let mut pacing = ReorderPacing::default();
        pacing.record_work(300_000, 0);
        pacing.record_publication(Duration::ZERO, 100_000, 100_000);
        assert!(pacing.is_due(Duration::ZERO, 101_000, 101_000));
        let now = Duration::from_secs(1);
        pacing.record_work(101_000, 0);
        pacing.record_publication(now, 101_000, 101_000);
        assert!(!pacing.is_due(now, 102_000, 102_000));
        assert_eq!(pacing.deadline(), Some(3 * now));
    }

    #[test]
    fn a_large_reorder_runs_once_after_a_stream_of_checkpoints() {
        const TAIL_LENGTH: u64 = 2 * LARGE_ENTRY_COUNT;
        let (mut pacing, mut now) = (ReorderPacing::default(), Duration::ZERO);
        assert!(pacing.is_due(now, TAIL_LENGTH, TAIL_LENGTH));
        pacing.record_work(TAIL_LENGTH, 0);
        pacing.record_publication(now, TAIL_LENGTH, TAIL_LENGTH);
        let mut length = TAIL_LENGTH;
        for _ in 0..50 {
            (now, length) = (now + Duration::from_millis(100), length + 65_536);
            pacing.record_work(65_536, 0);
            pacing.record_late_entries();
            assert!(!pacing.is_due(now, TAIL_LENGTH, length));
        }
        let stream_end = now;
        while !pacing.is_due(now, TAIL_LENGTH, length) {
            now = pacing.deadline().unwrap();
        }
        assert!(now <= stream_end + Duration::from_secs(1), "{now:?}");
    }
}
