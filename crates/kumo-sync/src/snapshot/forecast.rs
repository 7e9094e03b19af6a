//! How fast a confirmer's chain grows, and how much more is announced.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::replication::LinkEstimate;

/// The forecast covers at most this much of the backlog.
pub(super) const MAX_FORECAST_DURATION: Duration = Duration::from_secs(60);
/// A slow link carries entries in the bytes of their packs divided by this, but in no less than [`CODED_ENTRY_BYTES`] each.
const MAX_CODED_ENTRY_DIVISOR: f64 = 2.0;
const CODED_ENTRY_BYTES: f64 = 7.0;
/// With fewer entries per second, the bytes of the history are mostly certificates, and show no entry's size.
const MIN_BULK_ENTRY_RATE: f64 = 1_000.0;
/// The rate is the greater of the averages over these periods. It therefore rises at once when a merge starts, and
/// outlasts the election of another leader.
const RATE_PERIODS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(8)];
/// Changes of the chain within this time share one sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The state of the chain, and its expected growth.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Forecast {
    /// The chain's checkpoint count.
    pub checkpoint_count: u64,
    /// The chain's confirmed length.
    pub confirmed_length: u64,
    /// The entries that the fleet has announced, and that are not confirmed yet.
    pub backlog_count: u64,
    /// The entries that are confirmed per second.
    pub entry_rate: f64,
    /// Their bytes as packs, per second.
    pub byte_rate: f64,
    /// Each new multiple of this confirmed length gives a snapshot.
    pub snapshot_interval: u64,
}

/// What a link would have to carry as entries. Sizes are those on that link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LagEstimate {
    /// The bytes of packs per byte on the link.
    pub pack_divisor: f64,
    /// The time until the backlog is confirmed.
    pub seconds: f64,
    /// The confirmed entries that were not sent.
    pub entry_bytes: f64,
    /// The entries that are confirmed within `seconds`.
    pub backlog_bytes: f64,
    /// The share of both that the subscriber does not store already.
    pub missing_share: f64,
    /// By how much the lag grows within `seconds`.
    growth_bytes: f64,
}

impl LagEstimate {
    /// What the link would still have to carry at the end of the backlog, if it lags by `entry_bytes` now.
    pub fn forecast_bytes(&self, entry_bytes: f64) -> f64 {
        entry_bytes * self.missing_share + self.growth_bytes
    }
}

impl Forecast {
    /// The lag of a subscriber that has not been sent `pack_bytes`, and stores `stored_entry_count` of those entries and
    /// of the backlog.
    pub(crate) fn estimate_lag(
        &self,
        estimate: LinkEstimate,
        pack_bytes: u64,
        stored_entry_count: u64,
    ) -> LagEstimate {
        let pack_entry_bytes = match self.entry_rate >= MIN_BULK_ENTRY_RATE {
            true => (self.byte_rate / self.entry_rate).max(1.0),
            false => CODED_ENTRY_BYTES * MAX_CODED_ENTRY_DIVISOR,
        };
        let pack_divisor = match estimate.is_slow() {
            true => (pack_entry_bytes / CODED_ENTRY_BYTES).clamp(1.0, MAX_CODED_ENTRY_DIVISOR),
            false => 1.0,
        };
        let seconds = (self.backlog_count as f64 / self.entry_rate.max(1.0))
            .min(MAX_FORECAST_DURATION.as_secs_f64());
        let byte_rate = self.byte_rate / pack_divisor;
        let entry_count = pack_bytes as f64 / pack_entry_bytes + self.backlog_count as f64;
        let missing_share = (1.0 - stored_entry_count as f64 / entry_count.max(1.0)).max(0.0);
        let link_rate = (estimate.estimate_uplink_rate()).map_or(f64::INFINITY, |rate| rate as f64);
        LagEstimate {
            pack_divisor,
            seconds,
            entry_bytes: pack_bytes as f64 / pack_divisor,
            backlog_bytes: byte_rate * seconds,
            missing_share,
            growth_bytes: (byte_rate * missing_share - link_rate).max(0.0) * seconds,
        }
    }

    /// Whether the chain gives a snapshot after `confirmed_length`, within `seconds` at the present rate.
    pub(crate) fn expects_snapshot(&self, confirmed_length: u64, seconds: f64) -> bool {
        let expected_length = self.confirmed_length + (self.entry_rate * seconds).round() as u64;
        let interval = self.snapshot_interval.max(1);
        expected_length / interval > confirmed_length / interval
    }
}

/// The recent lengths of the chain.
#[derive(Debug, Default)]
pub struct GrowthMeter {
    /// By ascending time. Only the first may be older than the longest of [`RATE_PERIODS`].
    samples: VecDeque<Sample>,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    time: Duration,
    checkpoint_count: u64,
    confirmed_length: u64,
}

impl GrowthMeter {
    /// Records the chain's size at `now`. Returns the entries and the bytes that it gains per second.
    /// `estimate_bytes` gives the size of a range of checkpoints.
    pub fn measure_rates(
        &mut self,
        now: Duration,
        checkpoint_count: u64,
        confirmed_length: u64,
        estimate_bytes: impl Fn(Range<u64>) -> u64,
    ) -> (f64, f64) {
        self.samples
            .retain(|sample| sample.confirmed_length <= confirmed_length);
        let can_merge = self.samples.len() > 1;
        let recent =
            (self.samples).pop_back_if(|last| can_merge && now < last.time + SAMPLE_INTERVAL);
        if (self.samples.back()).is_none_or(|last| last.checkpoint_count != checkpoint_count) {
            self.samples.push_back(Sample {
                time: recent.map_or(now, |sample| sample.time),
                checkpoint_count,
                confirmed_length,
            });
        }
        while (self.samples.get(1)).is_some_and(|second| second.time + RATE_PERIODS[1] <= now) {
            self.samples.pop_front();
        }
        let measure_period = |period: Duration| {
            let older_count = (self.samples).partition_point(|sample| sample.time + period <= now);
            let start = self.samples[older_count.saturating_sub(1)];
            let entry_count = confirmed_length - start.confirmed_length;
            let byte_count =
                estimate_bytes(start.checkpoint_count.min(checkpoint_count)..checkpoint_count);
            let seconds = period.as_secs_f64();
            (entry_count as f64 / seconds, byte_count as f64 / seconds)
        };
        let [short_rates, long_rates] = RATE_PERIODS.map(measure_period);
        match short_rates.0 >= long_rates.0 {
            true => short_rates,
            false => long_rates,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_rises_within_two_seconds_and_outlasts_a_pause() {
        let mut meter = GrowthMeter::default();
        // Every 50 ms for 10 s, a checkpoint of 70,000 bytes confirms 5,000 entries.
        let rates = Vec::from_iter((0..400).map(|index: u64| {
            let (now, count) = (Duration::from_millis(50 * index), index.min(200));
            meter.measure_rates(now, count, 5_000 * count, |range| {
                70_000 * (range.end - range.start)
            })
        }));
        assert_eq!(rates[0], (0.0, 0.0));
        assert_eq!(rates[40], (100_000.0, 1_400_000.0));
        assert_eq!(rates[280], (50_000.0, 700_000.0));
        assert_eq!(rates[360], (0.0, 0.0));
        assert_eq!(meter.samples.len(), 1);
    }
}
