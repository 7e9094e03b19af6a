//! Limits the bulletins on one link, whose control lane has no flow control.

use std::time::Duration;

/// Bulletins take at most this share of an uplink.
const RATE_DIVISOR: u64 = 2;
/// The bytes per second on the thinnest link, and on a local network.
const RATES: std::ops::Range<u64> = 512..4 << 20;
/// An urgent bulletin may follow this much sending time at once.
const URGENT_BURST: Duration = Duration::from_secs(2);

/// A token bucket for the bytes of bulletins.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    /// When the bulletins so far have left at the permitted rate.
    idle_at: Duration,
}

impl Pacer {
    /// The earliest time of the next bulletin.
    pub fn get_send_time(&self, is_urgent: bool) -> Duration {
        match is_urgent {
            true => self.idle_at.saturating_sub(URGENT_BURST),
            false => self.idle_at,
        }
    }

    /// Delays every bulletin until `time`.
    pub fn pause_until(&mut self, time: Duration) {
        self.idle_at = self.idle_at.max(time + URGENT_BURST);
    }

    /// Records a bulletin of `byte_count` bytes on a link that sends `uplink_rate` bytes per second, or is local.
    pub fn record_sent(&mut self, now: Duration, byte_count: usize, uplink_rate: Option<u64>) {
        let rate = uplink_rate.map_or(RATES.end, |rate| {
            (rate / RATE_DIVISOR).clamp(RATES.start, RATES.end)
        });
        let duration = Duration::from_micros(byte_count as u64 * 1_000_000 / rate);
        self.idle_at = self.idle_at.max(now) + duration;
    }
}
