//! Tells a busy stream of checkpoints from occasional ones, and times the work that depends on that.

use std::time::Duration;

/// The view is busy while this many entries are confirmed per [`COUNT_INTERVAL`], in batches of any size.
const BUSY_ENTRY_COUNT: usize = 512;
const COUNT_INTERVAL: Duration = Duration::from_secs(1);
/// It keeps its cache and its unflushed changes until it has not been busy for this long.
pub(super) const SETTLE_INTERVAL: Duration = Duration::from_secs(4);
/// A batch of a few thousand entries reads nearly as many of the store's pages as one of 100,000, so a busy
/// view waits between batches: for this fraction of the time that it has been busy, within the limits below.
const BATCH_INTERVAL_DIVISOR: u32 = 8;
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(40);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Activity {
    /// The start times of the first and the last batch of the latest busy period.
    busy_period: Option<(Duration, Duration)>,
    /// `None` until the worker is idle after a busy batch, which on a saturated machine takes seconds.
    settle_time: Option<Duration>,
    /// The entries applied since `count_start`, which is at most [`COUNT_INTERVAL`] before the last batch.
    recent_entry_count: usize,
    count_start: Duration,
}

impl Activity {
    pub fn record_batch(&mut self, now: Duration, entry_count: usize) {
        if now >= self.count_start + COUNT_INTERVAL {
            (self.count_start, self.recent_entry_count) = (now, 0);
        }
        self.recent_entry_count += entry_count;
        if entry_count > 0 && self.recent_entry_count >= BUSY_ENTRY_COUNT {
            let is_settled = self.settle_time.take().is_some_and(|time| now >= time);
            let period = self.busy_period.filter(|_| !is_settled);
            self.busy_period = Some((period.map_or(now, |period| period.0), now));
        }
    }

    /// Counts a snapshot as a busy batch. Its later checkpoints are about to arrive, and would otherwise wait
    /// for the syncs of a flush and a compaction.
    pub fn record_installation(&mut self, now: Duration) {
        self.record_batch(now, BUSY_ENTRY_COUNT);
    }

    /// The earliest time for the next batch, unless it is a full one.
    pub fn find_batch_time(&self) -> Option<Duration> {
        let (first, last) = self.busy_period?;
        let interval = last.saturating_sub(first) / BATCH_INTERVAL_DIVISOR;
        Some(last + interval.clamp(MIN_BATCH_INTERVAL, MAX_BATCH_INTERVAL))
    }

    /// Records that the worker is idle at `now`, and returns when the view counts as settled.
    pub fn record_idle(&mut self, now: Duration) -> Duration {
        let start = self.busy_period.map_or(Duration::ZERO, |_| now);
        *self.settle_time.get_or_insert(start + SETTLE_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn the_batch_interval_grows_with_the_busy_period_and_restarts_after_it() {
        let mut activity = Activity::default();
        let mut find_interval = |now| {
            activity.record_batch(now, BUSY_ENTRY_COUNT);
            activity.record_idle(now);
            activity.find_batch_time().unwrap() - now
        };
        assert_eq!(find_interval(100 * SECOND), MIN_BATCH_INTERVAL);
        assert_eq!(find_interval(102 * SECOND), SECOND / 4);
        assert_eq!(find_interval(105 * SECOND), MAX_BATCH_INTERVAL);
        assert_eq!(find_interval(200 * SECOND), MIN_BATCH_INTERVAL);
    }

    #[test]
    fn a_slow_batch_does_not_count_towards_the_settling_time() {
        let mut activity = Activity::default();
        activity.record_batch(100 * SECOND, BUSY_ENTRY_COUNT);
        let expected = 130 * SECOND + SETTLE_INTERVAL;
        assert_eq!(activity.record_idle(130 * SECOND), expected);
        activity.record_batch(131 * SECOND, 1);
        assert_eq!(activity.record_idle(131 * SECOND), expected);
    }
}
