//! The measured round trip and send rate of one link.

use std::time::Duration;

/// A link with a shorter round trip is on a local network.
const MAX_LOCAL_ROUND_TRIP: Duration = Duration::from_millis(20);
/// Below this many bytes per second, a model-based codec saves more transfer time than it costs.
pub const MAX_SLOW_RATE: u64 = 1 << 20;
/// Below this, a tablet decodes a coded stream faster than it arrives.
const MIN_CODEC_RATE: u64 = 300_000;
/// A link with a shorter round trip is no geostationary one, and is assumed to have that rate until it is measured.
const MIN_LONG_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Below this, the fleet's usual checkpoints would take a sixth of the link or more.
const MAX_THIN_RATE: u64 = 40_000;
/// Until they are measured, a long and a thin link are assumed to have the rates of VSAT and of BGAN.
const ASSUMED_LONG_RATE: u64 = 250_000;
const ASSUMED_THIN_RATE: u64 = 32_000;
/// A handshake takes this long on such a link, and so does a round trip over BGAN.
const MIN_THIN_ROUND_TRIP: Duration = Duration::from_secs(1);
/// On a thin link, each message raises the round trip for a moment. On another, only a lost packet does.
const THIN_PEAK_WEIGHT: u8 = 8;
/// A rate sample ends after this long and two round trips, or after [`SAMPLE_BYTES`].
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// More than the transport's first window, which leaves the queue at once on a link of any rate.
const SAMPLE_BYTES: u64 = 1 << 20;

/// What is known about the speed of a link, in the direction towards the peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkEstimate {
    round_trip: Option<Duration>,
    /// Grows by [`THIN_PEAK_WEIGHT`] when the round trip rises to that of a thin link, and falls by 1 with any other change.
    thin_peak_score: u8,
    delivery_rate: Option<u64>,
    send_rate: Option<u64>,
    /// The round trip of the path that `send_rate` is measured on.
    rate_round_trip: Duration,
    sample: Option<RateSample>,
}

/// The bulk bytes that have left the send queue since `started_at`.
#[derive(Clone, Copy, Debug)]
struct RateSample {
    started_at: Duration,
    byte_count: u64,
    /// For how long the queue had bytes.
    busy_duration: Duration,
}

impl LinkEstimate {
    /// The round trip with empty queues. The transport reports it right after the link opens.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// The bytes per second that the link sends. `None` until bulk data has tested that.
    pub fn send_rate(&self) -> Option<u64> {
        self.delivery_rate.or(self.send_rate)
    }

    /// The measured [rate](Self::send_rate), or the one that a long round trip suggests. `None` for a local network.
    pub fn estimate_uplink_rate(&self) -> Option<u64> {
        match self.send_rate() {
            _ if self.is_local() && !self.is_slow() => None,
            Some(rate) => Some(rate.max(1)),
            None if self.is_thin() => Some(ASSUMED_THIN_RATE),
            None => self.is_long().then_some(ASSUMED_LONG_RATE),
        }
    }

    /// Whether the round trip is that of a local network.
    pub fn is_local(&self) -> bool {
        self.round_trip
            .is_some_and(|round_trip| round_trip < MAX_LOCAL_ROUND_TRIP)
    }

    /// Whether the round trip is known, and is not that of a local network.
    pub fn is_remote(&self) -> bool {
        self.round_trip >= Some(MAX_LOCAL_ROUND_TRIP)
    }

    /// Whether the round trip may be that of a geostationary satellite.
    pub fn is_long(&self) -> bool {
        self.round_trip >= Some(MIN_LONG_ROUND_TRIP)
    }

    /// Whether bytes cost more time than compressing them. The round trip decides until the rate is known.
    pub fn is_slow(&self) -> bool {
        self.send_rate()
            .map_or(!self.is_local(), |rate| rate < MAX_SLOW_RATE)
    }

    /// Whether the link, and not a codec, limits a coded stream. The round trip decides until the rate is known.
    pub fn is_slower_than_codecs(&self) -> bool {
        (self.send_rate()).map_or(self.round_trip.is_none() || self.is_long(), |rate| {
            rate < MIN_CODEC_RATE
        })
    }

    /// Whether the headers of small messages take much of the link. The round trip decides until the rate is known.
    pub fn is_thin(&self) -> bool {
        let has_thin_round_trip = self.thin_peak_score > 3 * THIN_PEAK_WEIGHT / 2
            || self.round_trip >= Some(MIN_THIN_ROUND_TRIP);
        (self.send_rate()).map_or(has_thin_round_trip, |rate| rate < MAX_THIN_RATE)
    }

    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        let previous = self.rate_round_trip;
        if round_trip.abs_diff(previous) > previous.min(round_trip).max(MAX_LOCAL_ROUND_TRIP) {
            // The connection has moved to another path.
            (self.send_rate, self.sample, self.rate_round_trip) = (None, None, round_trip);
        }
        let has_risen = self.round_trip.is_some_and(|last| last < round_trip);
        self.thin_peak_score = match has_risen && round_trip >= MIN_THIN_ROUND_TRIP {
            true => (self.thin_peak_score + THIN_PEAK_WEIGHT).min(4 * THIN_PEAK_WEIGHT),
            false => self.thin_peak_score.saturating_sub(1),
        };
        self.round_trip = Some(round_trip);
    }

    /// Records a rate that the receiver has measured. It replaces the samples of the send queue.
    pub(super) fn record_delivery_rate(&mut self, rate: u64) {
        self.delivery_rate = Some(rate);
    }

    /// Records that `byte_count` bytes were at the front of the send queue from `started_at` until `now`.
    pub(super) fn record_drained(
        &mut self,
        started_at: Duration,
        now: Duration,
        byte_count: usize,
    ) {
        let sample = self.sample.get_or_insert(RateSample {
            started_at,
            byte_count: 0,
            busy_duration: Duration::ZERO,
        });
        sample.byte_count += byte_count as u64;
        sample.busy_duration += now.saturating_sub(started_at);
        let duration = now.saturating_sub(sample.started_at);
        let min_duration = MIN_SAMPLE_DURATION + 2 * self.round_trip.unwrap_or_default();
        if duration < min_duration && sample.byte_count < SAMPLE_BYTES {
            return;
        }
        let rate = sample.byte_count * 1_000_000 / (duration.as_micros() as u64).max(1);
        // With a queue that was often empty, the sample is only a lower bound.
        let is_saturated = sample.busy_duration >= duration * 3 / 4;
        if is_saturated || rate > self.send_rate.unwrap_or(MAX_SLOW_RATE) {
            self.send_rate = Some(rate);
        }
        self.sample = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Drains 200 messages of 20,000 bytes, one per `interval_ms`, each of which takes `busy_ms`.
    fn measure_link(round_trip_ms: u64, interval_ms: u64, busy_ms: u64) -> LinkEstimate {
        let mut estimate = LinkEstimate::default();
        estimate.record_round_trip(Duration::from_millis(round_trip_ms));
        for index in 0..200 {
            let started_at = Duration::from_millis(index * interval_ms);
            let now = started_at + Duration::from_millis(busy_ms);
            estimate.record_drained(started_at, now, 20_000);
        }
        estimate
    }

    #[test]
    fn the_round_trip_decides_while_the_link_is_mostly_idle() {
        for (round_trip_ms, is_slow) in [(2, false), (600, true)] {
            let estimate = measure_link(round_trip_ms, 500, 1);
            assert_eq!((estimate.send_rate(), estimate.is_slow()), (None, is_slow));
        }
    }

    #[test]
    fn frequent_peaks_of_the_round_trip_keep_a_link_thin_and_rare_ones_do_not() {
        for (peak_interval, is_thin) in [(3, true), (20, false)] {
            let mut estimate = LinkEstimate::default();
            for index in 0..=61 {
                let round_trip_ms = if index % peak_interval == 0 {
                    1_000
                } else {
                    700
                };
                estimate.record_round_trip(Duration::from_millis(round_trip_ms));
            }
            assert_eq!(estimate.is_thin(), is_thin);
        }
    }

    #[test]
    fn a_much_longer_round_trip_discards_the_rate() {
        let mut estimate = measure_link(2, 4, 4);
        for (round_trip_ms, is_slow) in [(15, false), (300, true)] {
            estimate.record_round_trip(Duration::from_millis(round_trip_ms));
            assert_eq!(estimate.is_slow(), is_slow);
        }
    }

    #[test]
    fn a_measured_rate_overrides_the_round_trip() {
        for (round_trip_ms, interval_ms, busy_ms, expected) in [
            (2, 400, 400, (Some(50_000), true)),
            (600, 4, 4, (Some(5_000_000), false)),
        ] {
            let estimate = measure_link(round_trip_ms, interval_ms, busy_ms);
            assert_eq!((estimate.send_rate(), estimate.is_slow()), expected);
        }
        assert!(!measure_link(600, 4, 0).is_slow());
    }
}
