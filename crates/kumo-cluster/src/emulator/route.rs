//! The path of one direction of a connection: its bottlenecks, delays and byte counters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::profile::LinkShape;

/// The TCP payload of a 1,500-byte packet.
pub(super) const SEGMENT_SIZE: usize = 1_448;
pub(super) const MAX_CHUNK_SIZE: usize = 64 << 10;
/// The transmission time of one chunk, which is the granularity of sharing between connections.
const CHUNK_DURATION: Duration = Duration::from_millis(4);
/// The transmission time of the bytes that a socket buffers in front of a bottleneck.
const BUFFER_DURATION: Duration = Duration::from_millis(100);
const MIN_BUFFER_SIZE: usize = 8 << 10;
const MAX_BUFFER_SIZE: usize = 64 << 10;

/// One direction of a link. All connections that cross it share its rate.
pub(super) struct Bottleneck {
    shape: LinkShape,
    rate: Option<f64>,
    busy_until: Mutex<Option<Instant>>,
    byte_count: AtomicU64,
}

impl Bottleneck {
    pub(super) fn new(shape: LinkShape, rate: Option<f64>) -> Arc<Bottleneck> {
        Arc::new(Bottleneck {
            shape,
            rate,
            busy_until: Mutex::new(None),
            byte_count: AtomicU64::new(0),
        })
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Queues `size` bytes at `now`, and returns when their transmission ends.
    fn reserve(&self, now: Instant, size: usize) -> Instant {
        let Some(rate) = self.rate else { return now };
        let mut busy_until = self.busy_until.lock();
        let start = busy_until.map_or(now, |instant| instant.max(now));
        *busy_until.insert(start + Duration::from_secs_f64(size as f64 / rate))
    }
}

/// The links from node `source` to node `target`.
pub(super) struct Route {
    pub(super) source: usize,
    pub(super) target: usize,
    pub(super) bottlenecks: Vec<Arc<Bottleneck>>,
}

impl Route {
    pub(super) fn compute_delay(&self) -> Duration {
        self.bottlenecks
            .iter()
            .map(|bottleneck| bottleneck.shape.round_trip / 2)
            .sum()
    }

    /// Returns how many bytes the slowest link transmits in `duration`, if any link has a rate.
    pub(super) fn compute_capacity(&self, duration: Duration) -> Option<usize> {
        let rate = self
            .bottlenecks
            .iter()
            .filter_map(|bottleneck| bottleneck.rate)
            .reduce(f64::min)?;
        Some((rate * duration.as_secs_f64()) as usize)
    }

    pub(super) fn compute_chunk_size(&self) -> usize {
        let capacity = self
            .compute_capacity(CHUNK_DURATION)
            .unwrap_or(MAX_CHUNK_SIZE);
        capacity.clamp(SEGMENT_SIZE, MAX_CHUNK_SIZE)
    }

    /// Returns the receive buffer size for the socket that feeds this route, if it has a rate.
    pub(super) fn compute_buffer_size(&self) -> Option<usize> {
        Some(
            self.compute_capacity(BUFFER_DURATION)?
                .clamp(MIN_BUFFER_SIZE, MAX_BUFFER_SIZE),
        )
    }

    pub(super) fn compute_remaining_outage(&self, elapsed: Duration) -> Option<Duration> {
        self.bottlenecks
            .iter()
            .find_map(|bottleneck| bottleneck.shape.compute_remaining_outage(elapsed))
    }

    /// Queues `size` bytes on every link at `now`, and returns when the last transmission ends.
    pub(super) fn reserve(&self, now: Instant, size: usize) -> Instant {
        self.bottlenecks
            .iter()
            .map(|bottleneck| bottleneck.reserve(now, size))
            .max()
            .unwrap_or(now)
    }

    /// Returns the time that retransmissions add to a chunk of `size` bytes.
    pub(super) fn sample_retransmission_delay(&self, size: usize) -> Duration {
        let packet_count = size.div_ceil(SEGMENT_SIZE) as i32;
        let mut round_trip_count = 0;
        for bottleneck in &self.bottlenecks {
            let probability = bottleneck.shape.loss_probability;
            let mut is_lost =
                probability > 0.0 && !rand::random_bool((1.0 - probability).powi(packet_count));
            while is_lost {
                round_trip_count += 1;
                is_lost = rand::random_bool(probability);
            }
        }
        2 * self.compute_delay() * round_trip_count
    }

    pub(super) fn count_bytes(&self, size: usize) {
        for bottleneck in &self.bottlenecks {
            bottleneck
                .byte_count
                .fetch_add(size as u64, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_packets_cost_whole_round_trips() {
        let round_trip = Duration::from_secs(1);
        let sum_delays = |loss_probability| {
            let shape = LinkShape {
                round_trip,
                loss_probability,
                ..LinkShape::default()
            };
            let route = Route {
                source: 0,
                target: 1,
                bottlenecks: vec![Bottleneck::new(shape, None)],
            };
            (0..10_000)
                .map(|_| route.sample_retransmission_delay(SEGMENT_SIZE))
                .sum::<Duration>()
        };
        assert_eq!(sum_delays(0.0), Duration::ZERO);
        // The mean is 2,500 and the standard deviation 56.
        assert!((2_000..3_000).contains(&sum_delays(0.2).as_secs()));
    }

    #[test]
    fn routes_share_a_bottleneck_and_idle_time_is_not_credited() {
        let uplink = Bottleneck::new(LinkShape::default(), Some(1_000.0));
        let create_route = |source| Route {
            source,
            target: 9,
            bottlenecks: vec![uplink.clone()],
        };
        let (first, second, start) = (create_route(0), create_route(1), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        assert_eq!(first.reserve(at(0), 1_000), at(1));
        assert_eq!(second.reserve(at(0), 2_000), at(3));
        assert_eq!(first.reserve(at(10), 1_000), at(11));
    }
}
