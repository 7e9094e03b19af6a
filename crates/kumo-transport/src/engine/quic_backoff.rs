//! Falls back to TCP on a path that passes QUIC's handshake and then drops its packets.

use std::time::Duration;

use kumo_sync::fetch::Backoff;

/// A QUIC link that lasts this long shows that UDP works.
const MIN_WORKING_LIFETIME: Duration = Duration::from_secs(120);
/// One failure is usually an outage of the uplink or of the hub.
const MIN_FAILURE_COUNT: u32 = 2;
/// How long dials use only TCP.
const PAUSE_DURATION: Backoff = Backoff::new(Duration::from_secs(60), Duration::from_secs(3600));
/// The same once TCP has been measured as much faster.
const SLOW_QUIC_PAUSE_DURATION: Duration = Duration::from_secs(6 * 3600);

#[derive(Default)]
pub(super) struct QuicBackoff {
    failure_count: u32,
    paused_until: Duration,
    slow_until: Duration,
}

impl QuicBackoff {
    /// Records the end of an outbound QUIC link. `has_failed` says whether its peer had stopped answering.
    pub fn record_link_end(&mut self, now: Duration, opened_at: Duration, has_failed: bool) {
        if now >= opened_at + MIN_WORKING_LIFETIME {
            (self.failure_count, self.paused_until) = (0, Duration::ZERO);
        } else if has_failed {
            self.failure_count += 1;
            if let Some(count) = self.failure_count.checked_sub(MIN_FAILURE_COUNT) {
                self.paused_until = now + PAUSE_DURATION.compute_delay(count);
            }
        }
    }

    pub fn record_slow_quic(&mut self, now: Duration) {
        self.slow_until = now + SLOW_QUIC_PAUSE_DURATION;
    }

    /// Ends the pause after failures, because TCP does no better.
    pub fn record_dial_timeout(&mut self) {
        self.paused_until = Duration::ZERO;
    }

    pub fn is_paused(&self, now: Duration) -> bool {
        now < self.paused_until.max(self.slow_until)
    }
}
