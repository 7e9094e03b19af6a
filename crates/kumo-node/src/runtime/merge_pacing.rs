//! Decides when a confirmer's background work reads new entries. It reads no clock.
//!
//! Observing and indexing cost less per entry in large batches. During a merge they therefore wait, but catch up each time
//! that three quarters of the remaining backlog are confirmed, so that little is left when it ends.

use std::time::Duration;

use kumo_view::MIN_BACKLOG_ENTRIES;

/// The interval between two polls of the view.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// That interval during a merge, and for [`MERGE_POLL_DURATION`] after it.
const MERGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MERGE_POLL_DURATION: Duration = Duration::from_secs(10);
/// After an observation, the next one waits this many times as long as that took, unless a merge nears its end.
const IDLE_RATIO: u32 = 4;
/// The work catches up once the pending entries have fallen by this factor.
const CATCH_UP_DIVISOR: u64 = 4;
/// A batch of this many entries is efficient.
const LARGE_BATCH_ENTRIES: u64 = 1 << 17;
/// The longest time without an observation while more than two such batches are pending.
const LARGE_MERGE_INTERVAL: Duration = Duration::from_secs(5);
/// The interval at which the index catches up without a merge.
pub(super) const INDEXING_INTERVAL: Duration = Duration::from_secs(5);

/// Paces the calls of [`Reconciler::observe_history`](kumo_view::Reconciler::observe_history).
#[derive(Default)]
pub(super) struct ObservationPacer {
    /// When the last observation ended, how long it took, and how many entries were pending.
    last_observation: Option<(Duration, Duration, u64)>,
    merge_poll_end: Duration,
}

impl ObservationPacer {
    /// Records that `pending_count` entries are pending, and returns whether an observation is due.
    pub fn poll(&mut self, now: Duration, pending_count: u64) -> bool {
        let has_backlog = pending_count >= MIN_BACKLOG_ENTRIES;
        if has_backlog {
            self.merge_poll_end = now + MERGE_POLL_DURATION;
        }
        let Some((end, duration, last_count)) = self.last_observation else {
            return true;
        };
        let interval = match has_backlog {
            true if pending_count > 2 * LARGE_BATCH_ENTRIES => LARGE_MERGE_INTERVAL,
            true => POLL_INTERVAL,
            false => Duration::ZERO,
        };
        now >= end + interval.max(IDLE_RATIO * duration)
            || (last_count >= MIN_BACKLOG_ENTRIES
                && (!has_backlog || pending_count <= last_count / CATCH_UP_DIVISOR))
    }

    pub fn record_observation(&mut self, start: Duration, end: Duration, pending_count: u64) {
        self.last_observation = Some((end, end - start, pending_count));
    }

    /// Whether a merge is in progress, or has just ended.
    pub fn is_near_merge(&self, now: Duration) -> bool {
        now < self.merge_poll_end
    }

    pub fn get_poll_interval(&self, now: Duration) -> Duration {
        match self.is_near_merge(now) {
            true => MERGE_POLL_INTERVAL,
            false => POLL_INTERVAL,
        }
    }
}

/// Whether to index some of `unindexed_count` confirmed entries, while `pending_count` are yet to be confirmed and the
/// last batch was `elapsed` ago. `is_reconciling` says that this confirmer needs the index when the merge ends.
pub(super) fn is_indexing_due(
    unindexed_count: u64,
    pending_count: u64,
    elapsed: Duration,
    is_reconciling: bool,
) -> bool {
    match pending_count >= MIN_BACKLOG_ENTRIES {
        _ if unindexed_count >= LARGE_BATCH_ENTRIES => true,
        true if is_reconciling && unindexed_count >= (CATCH_UP_DIVISOR - 1) * pending_count => true,
        true => elapsed >= 6 * INDEXING_INTERVAL,
        false => elapsed >= INDEXING_INTERVAL,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pending entries at each of `is_due`, while a backlog of `entry_count` is confirmed in 25 s.
    fn list_due_counts(
        entry_count: u64,
        mut is_due: impl FnMut(Duration, u64) -> bool,
    ) -> Vec<u64> {
        let polls = (0..=1000).map(|step| {
            (
                step as u32 * MERGE_POLL_INTERVAL,
                entry_count * (1000 - step) / 1000,
            )
        });
        polls
            .filter(|&(now, count)| is_due(now, count))
            .map(|(_, count)| count)
            .collect()
    }

    #[test]
    fn slow_observations_are_rare_but_see_the_end_of_a_merge_at_once() {
        let mut pacer = ObservationPacer::default();
        let counts = list_due_counts(240_000, |now, count| {
            let is_due = pacer.poll(now, count);
            if is_due {
                pacer.record_observation(now, now + Duration::from_secs(10), count);
            }
            is_due
        });
        assert_eq!(counts, [240_000, 60_000, 14_880, 3600, 720, 240]);
    }

    #[test]
    fn only_the_reconciling_confirmer_indexes_small_batches_before_a_merge_ends() {
        let list_batches = |is_reconciling| {
            let (mut indexed_at, mut last_count) = (Duration::ZERO, 240_000);
            list_due_counts(240_000, |now, count| {
                let is_due =
                    is_indexing_due(last_count - count, count, now - indexed_at, is_reconciling);
                if is_due {
                    (indexed_at, last_count) = (now, count);
                }
                is_due
            })
        };
        assert_eq!(list_batches(true), [108_720, 27_120, 6720, 1680]);
        assert_eq!(list_batches(false), [108_720, 240]);
    }

    #[test]
    fn a_stalled_backlog_delays_the_index_by_a_bounded_time() {
        let is_due = |seconds| is_indexing_due(2000, 100_000, Duration::from_secs(seconds), false);
        assert_eq!([29, 30].map(is_due), [false, true]);
    }
}
