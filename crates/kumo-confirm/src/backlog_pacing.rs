//! Has a leader confirm a backlog at the rate of its camps' downlinks, with fresh writes in every checkpoint.
//!
//! A camp learns that its write is confirmed only after every earlier checkpoint. The backlog therefore waits
//! here, where a fresh write can overtake it, and not in the send queues. See `journal/merge/confirmation-latency.md`.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

/// The time between two checkpoints of a backlog. Each costs every camp a certificate and a hash per log.
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(200);
/// What a downlink of 2 Mbit/s carries in that time.
const INITIAL_ENTRY_COUNT: u64 = 7_200;
const ENTRY_COUNTS: RangeInclusive<u64> = 3_000..=32_768;
/// After this long without a backlog, the first checkpoints are the smallest for [`STARTUP_DURATION`]. A connection
/// that has not measured its link sends little in its first round trip.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const STARTUP_DURATION: Duration = Duration::from_millis(500);
/// A longer backlog is not paced, because every confirmer orders it again after each fresh write. Admission
/// keeps it shorter unless the camps are stalled, or the hub that receives it has none.
const MAX_BACKLOG_ENTRIES: u64 = 262_144;

/// Limits the backlog entries of each checkpoint.
#[derive(Debug)]
pub struct BacklogPacer {
    /// The entries in the send queue of the median subscriber, if most have slow links.
    queued_count: Option<u64>,
    /// The estimate of the entries that its link sends per interval.
    entry_count: u64,
    /// When the next checkpoint is due, if the last one left a part of the backlog.
    next_draft_at: Option<Duration>,
    /// From the first checkpoint of the present backlog until it counts as ended.
    active_period: Range<Duration>,
}

impl Default for BacklogPacer {
    fn default() -> Self {
        Self {
            queued_count: None,
            entry_count: INITIAL_ENTRY_COUNT,
            next_draft_at: None,
            active_period: Range::default(),
        }
    }
}

impl BacklogPacer {
    /// Records how many confirmed entries wait for the camps' downlinks, or `None` if those set no limit.
    pub fn set_queued_count(&mut self, queued_count: Option<u64>) {
        self.queued_count = queued_count;
    }

    /// The time before which no checkpoint is drafted.
    pub fn get_next_draft_time(&self) -> Option<Duration> {
        self.next_draft_at
    }

    /// Returns how many of `backlog_count` entries a checkpoint that is drafted at `now` takes, or `None` for all.
    pub fn take_entry_limit(&mut self, now: Duration, backlog_count: u64) -> Option<u64> {
        let is_continued = self.next_draft_at.take().is_some();
        let min_count = *ENTRY_COUNTS.start();
        let queued_count = self.queued_count.filter(|_| backlog_count >= min_count)?;
        if now >= std::mem::replace(&mut self.active_period.end, now + IDLE_TIMEOUT) {
            self.active_period.start = now;
        }
        if is_continued {
            let step = self.entry_count / 32;
            let entry_count = match queued_count {
                0 => self.entry_count + step,
                _ => self.entry_count - step,
            };
            self.entry_count = entry_count.clamp(min_count, *ENTRY_COUNTS.end());
        } else {
            self.entry_count = Self::default().entry_count;
        }
        let limit = match now < self.active_period.start + STARTUP_DURATION {
            true => min_count,
            false => (self.entry_count.saturating_sub(queued_count / 8)).max(min_count),
        };
        if !(limit + limit / 4..=MAX_BACKLOG_ENTRIES).contains(&backlog_count) {
            return None;
        }
        self.next_draft_at = Some(now + CHECKPOINT_INTERVAL);
        Some(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_follow_the_rate_of_the_link_with_a_short_queue() {
        for capacity in [4_000, 7_400, 25_000] {
            let (mut pacer, mut queued_count, mut sent_count) = (BacklogPacer::default(), 0, 0);
            for index in 0..200 {
                pacer.set_queued_count(Some(queued_count));
                let limit = pacer.take_entry_limit(CHECKPOINT_INTERVAL * index, 50_000);
                let pending_count = queued_count + limit.unwrap();
                queued_count = pending_count.saturating_sub(capacity);
                if index >= 100 {
                    sent_count += pending_count - queued_count;
                    assert!(queued_count < capacity, "capacity {capacity}");
                }
            }
            assert!(sent_count > 95 * capacity, "capacity {capacity}");
        }
    }

    #[test]
    fn fast_links_and_a_short_or_very_long_backlog_are_not_paced() {
        let mut pacer = BacklogPacer::default();
        for (queued_count, backlog_count) in [
            (None, 50_000),
            (Some(0), 3_500),
            (Some(0), MAX_BACKLOG_ENTRIES + 1),
        ] {
            pacer.set_queued_count(queued_count);
            assert_eq!(pacer.take_entry_limit(Duration::ZERO, backlog_count), None);
            assert_eq!(pacer.get_next_draft_time(), None);
        }
    }
}
