//! The size of the batches of an upload, and of its queue.
//!
//! A batch counts only once it has arrived whole, so a lost link loses the one in transit. See `journal/merge/short-contacts.md`.

use std::time::Duration;

use crate::replication::LinkEstimate;

/// The entry bytes of a batch towards the confirmers.
pub(super) const UPLOAD_BATCH_BYTES: usize = 1 << 20;
/// The same on a slow uplink. Each batch then becomes a checkpoint, which every camp must download and
/// apply before it learns of a later confirmation.
pub(super) const SLOW_UPLINK_BATCH_BYTES: usize = 512 << 10;
/// The entry bytes of a batch after an upload was cut off, since the next link may work only for seconds too.
pub(super) const MIN_UPLINK_BATCH_BYTES: usize = 128 << 10;
/// The longest time that a batch takes at the measured rate.
const BATCH_DURATION: Duration = Duration::from_secs(2);
/// A smaller batch would mostly be signatures and headers.
const MIN_BATCH_BYTES: usize = 4 << 10;
/// The entry bytes per sent byte, until a batch has shown that.
const ASSUMED_COMPRESSION_RATIO: f64 = 4.0;
/// The queued bytes below which the next coded batch is encoded, on a link with a usual or an unknown rate.
const MAX_QUEUED_CODED_BYTES: usize = 48 << 10;
/// On other links, those bytes take between these times.
const QUEUE_DURATIONS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];

/// What the uploads of a device have shown, across all its links to confirmers.
#[derive(Debug)]
pub(super) struct UplinkBatchSize {
    byte_count: usize,
    /// The last measured bytes per second. A contact may end before it has measured its own.
    rate: Option<u64>,
    compression_ratio: f64,
}

impl Default for UplinkBatchSize {
    fn default() -> Self {
        Self {
            byte_count: SLOW_UPLINK_BATCH_BYTES,
            rate: None,
            compression_ratio: ASSUMED_COMPRESSION_RATIO,
        }
    }
}

impl UplinkBatchSize {
    pub fn record_lost_link(&mut self) {
        self.byte_count = MIN_UPLINK_BATCH_BYTES;
    }

    pub fn record_estimate(&mut self, estimate: &LinkEstimate) {
        self.rate = estimate.send_rate().or(self.rate);
    }

    /// Records that `entry_bytes` took `sent_bytes` on the link.
    pub fn record_compression(&mut self, entry_bytes: usize, sent_bytes: usize) {
        if entry_bytes >= MIN_BATCH_BYTES {
            self.compression_ratio = entry_bytes as f64 / sent_bytes.max(1) as f64;
        }
    }

    pub fn record_full_batch(&mut self, is_slow_link: bool) {
        let limit = match is_slow_link {
            true => SLOW_UPLINK_BATCH_BYTES,
            false => UPLOAD_BATCH_BYTES,
        };
        self.byte_count = (self.byte_count + self.byte_count / 4).min(limit);
    }

    /// The entry bytes of the next batch.
    pub fn get_batch_bytes(&self) -> usize {
        self.limit_to_rate(self.byte_count)
    }

    /// Lowers `entry_bytes` to what the link sends in [`BATCH_DURATION`].
    pub fn limit_to_rate(&self, entry_bytes: usize) -> usize {
        let limit = self.rate.map_or(usize::MAX, |rate| {
            (rate as f64 * BATCH_DURATION.as_secs_f64() * self.compression_ratio) as usize
        });
        entry_bytes.min(limit.max(MIN_BATCH_BYTES))
    }

    /// Whether coded batches may end within runs. A lost link loses the entries without a signature.
    pub fn allows_split_runs(&self) -> bool {
        self.byte_count >= SLOW_UPLINK_BATCH_BYTES
    }

    /// The queued bytes below which the next coded batch is encoded.
    pub fn get_queue_limit(&self) -> usize {
        self.rate.map_or(MAX_QUEUED_CODED_BYTES, |rate| {
            let [min, max] =
                QUEUE_DURATIONS.map(|time| (rate as f64 * time.as_secs_f64()) as usize);
            MAX_QUEUED_CODED_BYTES.clamp(min, max).max(1)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_backlog_on_a_fast_uplink_reaches_the_largest_batch() {
        let mut size = UplinkBatchSize::default();
        for (is_slow_link, expected_bytes) in
            [(true, SLOW_UPLINK_BATCH_BYTES), (false, UPLOAD_BATCH_BYTES)]
        {
            (0..5).for_each(|_| size.record_full_batch(is_slow_link));
            assert_eq!(size.byte_count, expected_bytes);
        }
    }

    #[test]
    fn a_batch_takes_two_seconds_at_the_rate_of_the_last_measured_link() {
        let (mut size, mut estimate) = (UplinkBatchSize::default(), LinkEstimate::default());
        size.record_compression(80_000, 10_000);
        for (rate, expected_bytes) in [(1_250, 20_000), (64_000, SLOW_UPLINK_BATCH_BYTES)] {
            estimate.record_delivery_rate(rate);
            size.record_estimate(&estimate);
            size.record_estimate(&LinkEstimate::default());
            assert_eq!(size.get_batch_bytes(), expected_bytes);
        }
    }
}
