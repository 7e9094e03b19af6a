//! Detects that a link would carry plain batches faster than this node encodes coded ones.

use std::time::Duration;

use crate::replication::link_estimate::MAX_SLOW_RATE;

/// The link must have waited for the encoder for this long and two round trips, which is about what a wrong
/// change to plain batches costs.
const MIN_WAIT: Duration = Duration::from_secs(1);
/// A plain batch is up to this many times as large as a coded one.
const PLAIN_SIZE_RATIO: f64 = 3.0;
/// The longest time before coding is tried again.
const MAX_PAUSE: Duration = Duration::from_secs(120);

/// The last consecutive batches that found the link's queue empty when they were encoded.
#[derive(Debug, Default)]
pub(super) struct EncoderLoad {
    started_at: Duration,
    finished_at: Duration,
    duration: Duration,
    coded_bytes: usize,
}

impl EncoderLoad {
    pub fn record_start(&mut self, now: Duration) {
        if now > self.finished_at + MIN_WAIT / 4 {
            *self = Self::default();
        }
        self.started_at = now;
    }

    /// Records a batch of `coded_bytes`. `is_drained` says whether the link's queue is empty.
    pub fn record_finish(&mut self, now: Duration, coded_bytes: usize, is_drained: bool) {
        self.finished_at = now;
        self.duration += now.saturating_sub(self.started_at);
        self.coded_bytes += coded_bytes;
        if !is_drained {
            *self = Self::default();
        }
    }

    /// Whether to send plain batches, which also measure an unknown `send_rate`. The CPU may have been busy
    /// only for a moment, so coding is tried again: the later, the more slowly it ran.
    pub fn is_paused(&self, now: Duration, round_trip: Duration, send_rate: Option<u64>) -> bool {
        let link_bytes = send_rate.unwrap_or(MAX_SLOW_RATE) as f64 * self.duration.as_secs_f64();
        let slowdown = link_bytes / (PLAIN_SIZE_RATIO * self.coded_bytes.max(1) as f64);
        let elapsed = now.saturating_sub(self.finished_at);
        self.duration >= MIN_WAIT + 2 * round_trip
            && slowdown > 1.0
            && elapsed < MAX_PAUSE
            && elapsed.div_duration_f64(self.duration) < slowdown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Encodes 10,000 bytes per second, one batch for each of `drained_flags`. Returns the seconds of the pause.
    fn measure_pause(drained_flags: &[bool], send_rate: Option<u64>) -> usize {
        let (mut load, mut now) = (EncoderLoad::default(), Duration::ZERO);
        for &is_drained in drained_flags {
            load.record_start(now);
            now += SECOND;
            load.record_finish(now, 10_000, is_drained);
        }
        let is_paused =
            |seconds: &u32| load.is_paused(now + *seconds * SECOND, SECOND / 2, send_rate);
        (0..).take_while(is_paused).count()
    }

    #[test]
    fn the_pause_grows_with_the_advantage_of_plain_batches() {
        let rates = [
            Some(29_000),
            Some(60_000),
            Some(300_000),
            None,
            Some(u64::MAX),
        ];
        let pauses = rates.map(|rate| measure_pause(&[true, true], rate));
        assert_eq!(pauses, [0, 4, 20, 70, 120]);
    }

    #[test]
    fn a_short_wait_of_the_link_causes_no_pause() {
        assert_eq!(measure_pause(&[true], None), 0);
        assert_eq!(measure_pause(&[true, false, true], None), 0);
    }
}
