//! How many bulk bytes may wait for one link.
//!
//! What is queued cannot be withdrawn or overtaken, so the limit follows the link's rate. A megabyte is
//! milliseconds on a LAN, and seven minutes at 20 kbit/s.

use std::{ops::Range, time::Duration};

use super::LinkEstimate;

const MIN_LIMIT_BYTES: usize = 16 << 10;
const INITIAL_LIMIT_BYTES: usize = 64 << 10;
const MAX_LIMIT_BYTES: usize = 1 << 20;
/// The limit doubles if a full queue drains faster than this, and halves if it drains more slowly.
const DRAIN_TIMES: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(4);

/// The bulk messages that the transport has yet to send on one link.
#[derive(Debug)]
pub(super) struct BulkQueue {
    pub byte_count: usize,
    pub limit_bytes: usize,
    /// The bytes of all messages that were ever queued.
    pub total_bytes: u64,
    /// When the queue became full, and how many of the bytes that it had then remain.
    measurement: Option<(Duration, usize)>,
    /// Since when the queue has had bytes that the estimate does not count yet.
    busy_since: Duration,
    /// How many of them have drained.
    drained_count: usize,
}

impl Default for BulkQueue {
    fn default() -> Self {
        Self {
            byte_count: 0,
            limit_bytes: INITIAL_LIMIT_BYTES,
            total_bytes: 0,
            measurement: None,
            busy_since: Duration::ZERO,
            drained_count: 0,
        }
    }
}

impl BulkQueue {
    pub fn record_queued(&mut self, now: Duration, byte_count: usize) {
        if self.byte_count + self.drained_count == 0 {
            self.busy_since = now;
        }
        self.byte_count += byte_count;
        self.total_bytes += byte_count as u64;
        if self.byte_count >= self.limit_bytes {
            self.measurement.get_or_insert((now, self.byte_count));
        }
    }

    pub fn record_drained(&mut self, byte_count: usize) {
        self.drained_count += byte_count;
        self.byte_count = self.byte_count.saturating_sub(byte_count);
        if let Some((_, remaining_count)) = &mut self.measurement {
            *remaining_count = remaining_count.saturating_sub(byte_count);
        }
    }

    /// Reports the bytes that have drained by `now` to `estimate`.
    pub fn update_estimate(&mut self, now: Duration, estimate: &mut LinkEstimate) {
        if self.drained_count > 0 {
            let started_at = std::mem::replace(&mut self.busy_since, now);
            estimate.record_drained(started_at, now, std::mem::take(&mut self.drained_count));
        }
    }

    /// Adjusts the limit if a full queue has drained by `now`.
    pub fn update_limit(&mut self, now: Duration) {
        let Some((start, _)) = self
            .measurement
            .take_if(|(_, remaining_count)| *remaining_count == 0)
        else {
            return;
        };
        let drain_time = now.saturating_sub(start);
        if drain_time < DRAIN_TIMES.start {
            self.limit_bytes = (self.limit_bytes * 2).min(MAX_LIMIT_BYTES);
        } else if drain_time > DRAIN_TIMES.end {
            self.limit_bytes = (self.limit_bytes / 2).max(MIN_LIMIT_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_rate_of_the_link() {
        let (mut queue, mut now) = (BulkQueue::default(), Duration::ZERO);
        for (rate, expected_limit) in [
            (1e8, MAX_LIMIT_BYTES),
            (250e3, 512 << 10),
            (2.5e3, MIN_LIMIT_BYTES),
            (250e3, 256 << 10),
        ] {
            for _ in 0..10 {
                let byte_count = queue.limit_bytes;
                queue.record_queued(now, byte_count);
                now += Duration::from_secs_f64(byte_count as f64 / rate);
                queue.record_drained(byte_count);
                queue.update_limit(now);
            }
            assert_eq!(queue.limit_bytes, expected_limit, "rate {rate}");
        }
    }
}
