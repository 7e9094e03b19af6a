//! Gathers the fleet's steady writes into few messages on an uplink, whose bytes may be billed.
//!
//! Each message has a certificate, which is larger than a second of the fleet's entries. An occasional checkpoint and a
//! merge are sent at once. See `journal/merge/budget.md`.

use std::{collections::BTreeMap, time::Duration};

use crate::topology::LinkId;

/// The time between two messages is this long, plus [`INTERVAL_PER_SIGNATURE`] for each signature of a certificate.
const MIN_INTERVAL: Duration = Duration::from_secs(4);
const INTERVAL_PER_SIGNATURE: Duration = Duration::from_millis(750);
/// An idle link gets messages with this many signatures in all without that interval, and at least that many messages.
const BURST_COUNTS: (u32, u32) = (64, 6);
/// A merge is in progress while the hubs confirm this many entries, or bytes of entries, in one [`RATE_PERIOD`].
const MERGE_THRESHOLDS: (u64, u64) = (256, 256 << 10);
/// Those thresholds are for up to this many members, who write 28 times a second. They grow with a larger fleet.
const BASE_MEMBER_COUNT: u64 = 1200;
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// A merge is also in progress while this many entries are unconfirmed.
const MIN_MERGE_BACKLOG: u64 = 1024;
/// The last checkpoints of a merge can be small. They follow within this time, and the leader's reconciles within that.
const MERGE_TAIL_DURATION: Duration = Duration::from_secs(10);
const RECONCILIATION_DURATION: Duration = Duration::from_secs(120);

/// What one pass of a confirmer has added to its chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChainGrowth {
    /// The confirmed entries.
    pub entry_count: u64,
    /// The size of their checkpoints.
    pub byte_count: u64,
    /// The entries that are still unconfirmed, here or in the camps.
    pub backlog_count: u64,
    /// The number of members afterwards.
    pub member_count: u64,
}

/// Decides when each uplink of a confirmer gets the checkpoints that nobody waits for.
#[derive(Debug, Default)]
pub struct FollowPacer {
    /// The end of the current [`RATE_PERIOD`], and the entries and bytes that were confirmed in it.
    period: (Duration, u64, u64),
    merging_until: Duration,
    /// When each link will have its whole burst again.
    refill_times: BTreeMap<LinkId, Duration>,
    interval: Duration,
    burst_count: u32,
}

impl FollowPacer {
    /// Records `growth` of a chain whose certificates have `signature_count` signatures.
    pub fn record_growth(&mut self, now: Duration, growth: ChainGrowth, signature_count: usize) {
        self.interval = MIN_INTERVAL + INTERVAL_PER_SIGNATURE * signature_count as u32;
        self.burst_count = (BURST_COUNTS.0 / signature_count.max(1) as u32).max(BURST_COUNTS.1);
        if now >= self.period.0 {
            self.period = (now + RATE_PERIOD, 0, 0);
        }
        self.period.1 += growth.entry_count;
        self.period.2 += growth.byte_count;
        let scale = |threshold: u64| {
            threshold * growth.member_count.max(BASE_MEMBER_COUNT) / BASE_MEMBER_COUNT
        };
        if self.period.1 >= scale(MERGE_THRESHOLDS.0)
            || self.period.2 >= scale(MERGE_THRESHOLDS.1)
            || growth.backlog_count >= MIN_MERGE_BACKLOG
        {
            self.merging_until = now + MERGE_TAIL_DURATION;
        }
    }

    /// Whether a merge is in progress, so that no link is paced.
    pub fn is_merging(&self, now: Duration) -> bool {
        now < self.merging_until
    }

    /// Whether the hubs' own entries may belong to a merge that has ended.
    pub fn is_reconciling(&self, now: Duration) -> bool {
        !self.merging_until.is_zero() && now < self.merging_until + RECONCILIATION_DURATION
    }

    /// Whether `link` has used most of its burst, which shows that the fleet writes steadily.
    pub fn is_following(&self, now: Duration, link: LinkId) -> bool {
        let half_burst = self.interval * (self.burst_count / 2);
        !self.is_merging(now) && self.get_refill_time(link) > now + half_burst
    }

    /// The earliest time of the next message on `link`.
    pub fn get_send_time(&self, now: Duration, link: LinkId) -> Duration {
        let burst = self.interval * self.burst_count.saturating_sub(1);
        match self.is_merging(now) {
            true => Duration::ZERO,
            false => self.get_refill_time(link).saturating_sub(burst),
        }
    }

    /// Records a message that has brought the peer of `link` up to date, whether or not it was due.
    pub fn record_message(&mut self, now: Duration, link: LinkId) {
        if !self.is_merging(now) {
            let time = self.get_refill_time(link).max(now) + self.interval;
            let max_time = now + self.interval * self.burst_count;
            self.refill_times.insert(link, time.min(max_time));
        }
    }

    /// Forgets a closed link.
    pub fn remove_link(&mut self, link: LinkId) {
        self.refill_times.remove(&link);
    }

    fn get_refill_time(&self, link: LinkId) -> Duration {
        self.refill_times.get(&link).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: LinkId = LinkId(0);

    /// Confirms `entry_count` entries every `interval_ms` for a minute. Returns the number of messages.
    fn count_messages(pacer: &mut FollowPacer, interval_ms: usize, entry_count: u64) -> usize {
        let growth = ChainGrowth {
            entry_count,
            ..ChainGrowth::default()
        };
        let times = (0..60_000).step_by(interval_ms).map(Duration::from_millis);
        let mut message_count = 0;
        for now in times {
            pacer.record_growth(now, growth, 8);
            if now >= pacer.get_send_time(now, LINK) {
                pacer.record_message(now, LINK);
                message_count += 1;
            }
        }
        message_count
    }

    #[test]
    fn only_steady_small_checkpoints_are_gathered() {
        for (interval_ms, entry_count, expected) in [
            (200, 6, (13, true)),
            (12_000, 6, (5, false)),
            (200, 300, (300, false)),
        ] {
            let mut pacer = FollowPacer::default();
            let message_count = count_messages(&mut pacer, interval_ms, entry_count);
            let is_following = pacer.is_following(Duration::from_secs(60), LINK);
            assert_eq!((message_count, is_following), expected);
        }
    }

    #[test]
    fn the_steady_writes_of_a_large_fleet_are_no_merge() {
        for (member_count, entry_count, is_merging) in [
            (1200, 280, true),
            (12_000, 280, false),
            (12_000, 2800, true),
        ] {
            let growth = ChainGrowth {
                entry_count,
                member_count,
                ..ChainGrowth::default()
            };
            let mut pacer = FollowPacer::default();
            pacer.record_growth(Duration::ZERO, growth, 8);
            assert_eq!(pacer.is_merging(Duration::ZERO), is_merging);
        }
    }

    #[test]
    fn an_announced_backlog_ends_the_pacing_until_after_its_last_checkpoint() {
        let (mut pacer, now) = (FollowPacer::default(), Duration::from_secs(59));
        count_messages(&mut pacer, 200, 6);
        assert!(pacer.get_send_time(now, LINK) > now);
        let growth = ChainGrowth {
            backlog_count: MIN_MERGE_BACKLOG,
            ..ChainGrowth::default()
        };
        pacer.record_growth(now, growth, 8);
        assert_eq!(pacer.get_send_time(now, LINK), Duration::ZERO);
        assert!(pacer.is_merging(now + MERGE_TAIL_DURATION / 2));
        assert!(!pacer.is_merging(now + MERGE_TAIL_DURATION));
    }
}
