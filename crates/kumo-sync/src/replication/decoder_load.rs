//! Detects that a link would deliver packs faster than this node decodes coded checkpoints.

use std::time::Duration;

/// A busy period is judged after this long and a round trip, since a lost packet releases a burst of messages.
const MIN_BUSY_DURATION: Duration = Duration::from_millis(300);

/// A period in which bulk messages of one link have always been waiting for a job.
#[derive(Debug)]
pub struct DecoderLoad {
    started_at: Duration,
    received_bytes: usize,
    restored_bytes: usize,
}

impl DecoderLoad {
    /// Starts measuring at `now`.
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            received_bytes: 0,
            restored_bytes: 0,
        }
    }

    /// Counts the bytes of a coded message that has arrived.
    pub fn record_received(&mut self, byte_count: usize) {
        self.received_bytes = self.received_bytes.saturating_add(byte_count);
    }

    /// Counts the bytes of the packs that decoding has produced.
    pub fn record_restored(&mut self, pack_bytes: usize) {
        self.restored_bytes = self.restored_bytes.saturating_add(pack_bytes);
    }

    /// Whether the link has delivered more bytes than the restored packs have.
    pub fn is_slower_than_packs(&self, now: Duration, round_trip: Duration) -> bool {
        now >= self.started_at + MIN_BUSY_DURATION + round_trip
            && self.received_bytes > self.restored_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Messages of 25 kB arrive every 100 ms after a burst of 7, and each restores a pack of 75 kB.
    fn is_refused(decoding_ms: u64) -> bool {
        let mut load = DecoderLoad::new(Duration::ZERO);
        load.record_received(6 * 25_000);
        (1..20).any(|count| {
            load.record_received(250 * decoding_ms as usize);
            load.record_restored(75_000);
            let [now, round_trip] = [count * decoding_ms, 600].map(Duration::from_millis);
            load.is_slower_than_packs(now, round_trip)
        })
    }

    #[test]
    fn only_a_decoder_that_is_slower_than_packs_refuses_the_stream() {
        assert_eq!(
            [20, 100, 150, 320, 2000].map(is_refused),
            [false, false, false, true, true]
        );
    }
}
