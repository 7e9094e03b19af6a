//! Decides when a deep reorder runs, so that a stream of late entries costs amortized linear time.
//!
//! New entries pay for executing old ones again. A reorder that they have not paid for waits until late
//! entries stop arriving, and then runs once for all of them. See `journal/rebase.md`.

use std::time::Duration;

/// A reorder of at most this many entries always runs at once.
pub(super) const SHALLOW_ENTRY_COUNT: u64 = 1024;
/// What each published entry earns, its own execution included.
const APPLIES_PER_ENTRY: u64 = 3;
/// Reusing this many entries takes as long as the first execution of one.
const REUSES_PER_APPLY: u64 = 20;
/// The most applies that are saved up: about a second of work, which the next checkpoint may make obsolete.
const MAX_CREDIT: u64 = 524_288;
/// This many unpublished entries pay for one more, so a long replay spends a third of its time on reorders.
const UNPUBLISHED_ENTRIES_PER_APPLY: u64 = 2;
/// A waiting reorder looks for late entries at this interval, or at the time per entry if that is longer.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_NANOS_PER_ENTRY: u64 = 400;
/// The least wait once checkpoints have displaced a backlog, since those that confirm it are about to follow.
const BACKLOG_QUIET_INTERVAL: Duration = Duration::from_secs(1);
/// A stream of late entries that never pauses delays a reorder for this many quiet intervals, within limits.
const MAX_QUIET_INTERVALS: u32 = 32;
const MIN_DELAY_LIMIT: Duration = Duration::from_secs(10);
const MAX_DELAY_LIMIT: Duration = Duration::from_secs(180);
/// Late entries that are further apart belong to different streams.
const MAX_STREAM_PAUSE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct ReorderPacing {
    /// The applies that published entries have earned and not spent.
    credit: u64,
    published_length: u64,
    /// The applies since the last publication.
    spent: u64,
    /// Whether checkpoints have displaced a backlog since then.
    is_backlog_displaced: bool,
    last_arrival: Option<Duration>,
    /// The longest time between two arrivals of the current stream.
    longest_pause: Duration,
    wait: Option<Wait>,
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

    /// Makes the next deep reorder wait, whatever the credit.
    pub fn record_displaced_backlog(&mut self) {
        (self.is_backlog_displaced, self.credit) = (true, 0);
    }

    pub fn record_publication(&mut self, length: u64, unconfirmed_count: u64) {
        let earned = APPLIES_PER_ENTRY * length.saturating_sub(self.published_length);
        let max_credit = MAX_CREDIT.min((APPLIES_PER_ENTRY - 1) * unconfirmed_count);
        self.credit = (self.credit + earned)
            .saturating_sub(self.spent)
            .min(max_credit);
        (self.published_length, self.spent, self.wait) = (length, 0, None);
        self.is_backlog_displaced = false;
    }

    /// Whether to apply `redo_count` published entries again now, for an order of `length`.
    pub fn is_due(&mut self, now: Duration, redo_count: u64, length: u64) -> bool {
        let wait = self.wait.take();
        if redo_count <= SHALLOW_ENTRY_COUNT {
            return true;
        }
        if wait.is_none_or(|wait| wait.has_late_entries) {
            self.record_arrival(now);
        }
        let unpublished_count = length.saturating_sub(self.published_length);
        if redo_count
            <= self
                .credit
                .max(unpublished_count / UNPUBLISHED_ENTRIES_PER_APPLY)
        {
            return true;
        }
        let poll_interval =
            MIN_POLL_INTERVAL.max(Duration::from_nanos(redo_count * POLL_NANOS_PER_ENTRY));
        let quiet_interval = (poll_interval + self.longest_pause * 3 / 2)
            .max(BACKLOG_QUIET_INTERVAL * u32::from(self.is_backlog_displaced));
        let quiet_end = self.last_arrival.unwrap_or(now) + quiet_interval;
        if now >= quiet_end {
            self.longest_pause = Duration::ZERO;
            return true;
        }
        let start = wait.map_or(now, |wait| wait.start);
        let limit = (quiet_interval * MAX_QUIET_INTERVALS).clamp(MIN_DELAY_LIMIT, MAX_DELAY_LIMIT);
        let poll_time = wait.map(|wait| wait.deadline).filter(|time| now < *time);
        self.wait = (now < start + limit).then(|| Wait {
            start,
            deadline: poll_time.unwrap_or(quiet_end.min(now + poll_interval)),
            has_late_entries: false,
        });
        self.wait.is_none()
    }

    fn record_arrival(&mut self, now: Duration) {
        let pause = (self.last_arrival.replace(now)).map(|time| now.saturating_sub(time));
        self.longest_pause = pause
            .filter(|pause| *pause <= MAX_STREAM_PAUSE)
            .map_or(Duration::ZERO, |pause| pause.max(self.longest_pause));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Pacing after the publication of `length` unconfirmed entries, which took `apply_count` applies.
    fn create_pacing(length: u64, apply_count: u64) -> ReorderPacing {
        let mut pacing = ReorderPacing::default();
        pacing.record_work(apply_count, 0);
        pacing.record_publication(length, length);
        pacing
    }

    /// Returns when a reorder that is waiting at `now` runs, if no more late entries arrive.
    fn find_due_time(pacing: &mut ReorderPacing, mut now: Duration, redo_count: u64) -> Duration {
        while !pacing.is_due(now, redo_count, pacing.published_length) {
            now = pacing.deadline().unwrap();
        }
        now
    }

    #[test]
    fn the_wait_outlasts_a_reorder_during_which_more_late_entries_arrived() {
        let mut pacing = create_pacing(100_000, 200_000);
        assert!(pacing.is_due(Duration::ZERO, 100_000, 101_000));
        pacing.record_work(101_000, 0);
        pacing.record_publication(101_000, 101_000);
        let expected = SECOND + MIN_POLL_INTERVAL + SECOND * 3 / 2;
        assert_eq!(find_due_time(&mut pacing, SECOND, 101_000), expected);
    }

    #[test]
    fn an_isolated_reorder_without_credit_waits_for_one_poll() {
        let (mut pacing, mut now) = (create_pacing(100_000, 300_000), Duration::ZERO);
        for _ in 0..3 {
            now += MAX_STREAM_PAUSE + SECOND;
            let expected = now + MIN_POLL_INTERVAL;
            assert_eq!(find_due_time(&mut pacing, now, 100_000), expected);
        }
    }

    #[test]
    fn a_large_reorder_waits_until_checkpoints_have_paid_for_it_or_stop() {
        const TAIL_LENGTH: u64 = 2 * MAX_CREDIT;
        let (mut pacing, mut now) = (create_pacing(TAIL_LENGTH, TAIL_LENGTH), Duration::ZERO);
        for step in 1..32 {
            now += SECOND / 10;
            pacing.record_work(65_536, 0);
            pacing.record_late_entries();
            assert!(!pacing.is_due(now, TAIL_LENGTH, TAIL_LENGTH + step * 65_536));
        }
        assert!(find_due_time(&mut pacing, now, TAIL_LENGTH) <= now + SECOND);
        assert!(pacing.is_due(now + SECOND, TAIL_LENGTH, TAIL_LENGTH + 32 * 65_536));
    }
}
