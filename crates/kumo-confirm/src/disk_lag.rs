//! Detects a leader whose disk is much slower than those of a majority.
//!
//! A sample follows one checkpoint. The time until its certificate is the majority's latency, and the time from
//! then until the leader's vote is durable is its lag. See `journal/replication/slow-leader.md`.

use std::time::Duration;

/// A shorter lag is not slow.
const MIN_SLOW_LAG: Duration = Duration::from_millis(150);
/// A slow lag is at least this many times the majority's latency. With equal disks it is at most twice that.
const MIN_SLOW_LAG_RATIO: u32 = 3;

/// The lag of one leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct DiskLag {
    starts_at: Duration,
    sample: Option<Sample>,
    majority_latency: Duration,
    /// The sum of the lags of the latest consecutive slow samples.
    total_lag: Duration,
}

/// How many checkpoints of the leader's chain have reached each stage.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChainLengths {
    pub(crate) certified: u64,
    /// The leader's vote for them is durable.
    pub(crate) durable: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sample {
    chain_length: u64,
    proposed_at: Duration,
    certified_at: Option<Duration>,
}

impl DiskLag {
    /// Ignores the proposals before `starts_at`.
    pub(crate) fn new(starts_at: Duration) -> Self {
        Self {
            starts_at,
            ..Self::default()
        }
    }

    /// Records a proposal that extends the leader's chain to `chain_length`.
    pub(crate) fn record_proposal(&mut self, now: Duration, chain_length: u64) {
        if now >= self.starts_at {
            self.sample.get_or_insert(Sample {
                chain_length,
                proposed_at: now,
                certified_at: None,
            });
        }
    }

    /// Returns when the consecutive slow samples add up to `max_total_lag`, unless `lengths` grow first.
    pub(crate) fn update_deadline(
        &mut self,
        now: Duration,
        lengths: ChainLengths,
        max_total_lag: Duration,
    ) -> Option<Duration> {
        let sample = self.sample.as_mut()?;
        if lengths.certified < sample.chain_length {
            return None;
        }
        let certified_at = *sample.certified_at.get_or_insert(now);
        self.majority_latency = certified_at - sample.proposed_at;
        let slow_lag = MIN_SLOW_LAG.max(self.majority_latency * MIN_SLOW_LAG_RATIO);
        let lag = now - certified_at;
        let max_lag = slow_lag.max(max_total_lag.saturating_sub(self.total_lag));
        if lengths.durable < sample.chain_length || lag >= max_lag {
            return Some(now - lag + max_lag);
        }
        self.total_lag = match lag >= slow_lag {
            true => self.total_lag + lag,
            false => Duration::ZERO,
        };
        self.sample = None;
        None
    }
}
