//! Detects a path that passes small packets and drops large ones. QUIC cannot lower its packet size below 1,200 bytes.

use std::time::{Duration, Instant};

/// The loss of a smaller packet says nothing about the path's MTU.
const MIN_LARGE_PACKET_BYTES: u16 = 512;
/// How often, and for how long, large packets must be lost while none arrives.
const MIN_LOSS_COUNT: u32 = 8;
const MIN_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct BlackHoleDetector {
    /// When the first large packet since the last acknowledged one was declared lost, and the smallest such packet.
    first_loss: Option<(Instant, u16)>,
    loss_count: u32,
    last_loss_at: Option<Instant>,
}

impl BlackHoleDetector {
    /// A packet is declared lost when a later one is acknowledged, so an outage declares none until its end.
    pub fn record_loss(&mut self, now: Instant, byte_count: u16) {
        if byte_count >= MIN_LARGE_PACKET_BYTES {
            let (_, min_byte_count) = self.first_loss.get_or_insert((now, byte_count));
            *min_byte_count = byte_count.min(*min_byte_count);
            self.loss_count += u32::from(self.last_loss_at.replace(now) != Some(now));
        }
    }

    pub fn record_acknowledgment(&mut self, byte_count: u64) {
        // A retransmission may lack the small frames of the lost packet.
        if self
            .first_loss
            .is_some_and(|(_, lost_count)| byte_count + 64 >= u64::from(lost_count))
        {
            *self = Self::default();
        }
    }

    pub fn is_detected(&self) -> bool {
        self.loss_count >= MIN_LOSS_COUNT
            && (self.first_loss.zip(self.last_loss_at))
                .is_some_and(|((first, _), last)| last >= first + MIN_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lasting_loss_of_every_large_packet_is_detected() {
        for (acknowledged_byte_count, is_expected) in [(60, true), (1_000, true), (1_190, false)] {
            let (mut detector, start) = (BlackHoleDetector::default(), Instant::now());
            for second in 0..=10 {
                assert!(!detector.is_detected());
                detector.record_acknowledgment(acknowledged_byte_count);
                detector.record_loss(start + Duration::from_secs(second), 1_200);
            }
            assert_eq!(detector.is_detected(), is_expected);
        }
    }
}
