//! Carries the measured capacity of an uplink over to the connection that replaces it.
//!
//! A window starts small and doubles per round trip, which takes most of a connection that lasts seconds.
//! The sender may be another hub, so the receiver measures the path and tells it.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// How long a measurement stays valid after its connection has ended.
const HINT_LIFETIME: Duration = Duration::from_secs(60);
/// A connection that received less per round trip has not tested its path.
const MIN_HINT_BYTES: u32 = 16 << 10;

/// What an earlier connection of the receiver measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PathHint {
    /// The most bytes that arrived within one round trip.
    pub byte_count: u32,
    pub round_trip_ms: u16,
}

/// Measures the [`PathHint`] of one connection.
#[derive(Debug, Default)]
pub(super) struct PathMeter {
    period_end: Duration,
    period_byte_count: u32,
    pub hint: PathHint,
}

impl PathMeter {
    pub fn record_received(&mut self, now: Duration, round_trip: Duration, byte_count: usize) {
        if now >= self.period_end {
            (self.period_end, self.period_byte_count) = (now + round_trip, 0);
        }
        self.period_byte_count = self.period_byte_count.saturating_add(byte_count as u32);
        self.hint = PathHint {
            byte_count: self.hint.byte_count.max(self.period_byte_count),
            round_trip_ms: round_trip.as_millis().try_into().unwrap_or(u16::MAX),
        };
    }
}

/// The measurement of the last uplink that ended.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedPathHint(Arc<Mutex<Option<(PathHint, Instant)>>>);

impl SharedPathHint {
    pub(super) fn store(&self, now: Instant, hint: PathHint) {
        if hint.byte_count >= MIN_HINT_BYTES {
            *self.0.lock() = Some((hint, now + HINT_LIFETIME));
        }
    }

    pub(super) fn load(&self, now: Instant) -> Option<PathHint> {
        let (hint, expires_at) = (*self.0.lock())?;
        (now < expires_at).then_some(hint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(600);

    #[test]
    fn hint_has_the_bytes_of_the_busiest_round_trip() {
        let mut meter = PathMeter::default();
        for (time_ms, byte_count) in [(0, 100), (700, 20_000), (1_200, 20_000), (1_400, 30_000)] {
            meter.record_received(Duration::from_millis(time_ms), ROUND_TRIP, byte_count);
        }
        assert_eq!(
            (meter.hint.byte_count, meter.hint.round_trip_ms),
            (40_000, 600)
        );
    }

    #[test]
    fn hint_survives_an_idle_connection_and_expires() {
        let (shared, now) = (SharedPathHint::default(), Instant::now());
        let hint = PathHint {
            byte_count: 150_000,
            round_trip_ms: 600,
        };
        shared.store(now, hint);
        shared.store(
            now,
            PathHint {
                byte_count: 500,
                ..hint
            },
        );
        assert_eq!(shared.load(now), Some(hint));
        assert_eq!(shared.load(now + HINT_LIFETIME), None);
    }
}
