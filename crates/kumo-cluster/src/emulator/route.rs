//! The path of one direction of a connection: its bottlenecks, delays and byte counters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use super::PacketCounts;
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
const DEFAULT_MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// One direction of a link. All connections that cross it share its rate and its FIFO queue.
pub(super) struct Bottleneck {
    shape: LinkShape,
    rate: Option<f64>,
    state: Mutex<BottleneckState>,
    byte_count: AtomicU64,
}

struct BottleneckState {
    busy_until: Option<Instant>,
    loss_generator: ChaCha8Rng,
    counts: PacketCounts,
}

impl Bottleneck {
    /// Links with one seed and different values of `link_id` lose packets independently.
    pub(super) fn new(shape: LinkShape, rate: Option<f64>, link_id: usize) -> Arc<Bottleneck> {
        let mut loss_generator = ChaCha8Rng::seed_from_u64(shape.loss_seed);
        loss_generator.set_stream(link_id as u64);
        Arc::new(Bottleneck {
            shape,
            rate,
            state: Mutex::new(BottleneckState {
                busy_until: None,
                loss_generator,
                counts: PacketCounts::default(),
            }),
            byte_count: AtomicU64::new(0),
        })
    }

    pub(super) fn get_byte_count(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }

    pub(super) fn get_packet_counts(&self) -> PacketCounts {
        self.state.lock().counts
    }

    /// Queues `size` bytes at `now`, unless they would wait longer than `max_delay`, and returns when
    /// their transmission ends.
    fn reserve(&self, now: Instant, size: usize, max_delay: Duration) -> Option<Instant> {
        let mut state = self.state.lock();
        let start = state.busy_until.map_or(now, |instant| instant.max(now));
        if start - now > max_delay {
            state.counts.overflow_count += 1;
            return None;
        }
        state.counts.transmitted_bytes += size as u64;
        let duration = self
            .rate
            .map(|rate| Duration::from_secs_f64(size as f64 / rate));
        state.busy_until = duration.map(|duration| start + duration);
        state.busy_until.or(Some(now))
    }

    /// Returns whether one of `packet_count` packets is lost.
    fn sample_loss(&self, packet_count: usize) -> bool {
        if self.shape.loss_probability == 0.0 {
            return false;
        }
        let probability = 1.0 - (1.0 - self.shape.loss_probability).powi(packet_count as i32);
        let mut state = self.state.lock();
        let is_lost = state.loss_generator.random_bool(probability);
        state.counts.lost_count += u64::from(is_lost);
        is_lost
    }
}

/// The links from node `source` to node `target`.
#[derive(Clone)]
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
            .filter_map(|bottleneck| bottleneck.reserve(now, size, Duration::MAX))
            .max()
            .unwrap_or(now)
    }

    /// Like `reserve`, but returns `None` if a full queue drops the packet or a link loses it. A lost
    /// packet has used its transmission time.
    pub(super) fn enqueue_packet(&self, now: Instant, size: usize) -> Option<Instant> {
        self.bottlenecks.iter().try_fold(now, |latest_end, link| {
            let max_delay = link.shape.max_queue_delay;
            let end = link.reserve(now, size, max_delay.unwrap_or(DEFAULT_MAX_QUEUE_DELAY))?;
            (!link.sample_loss(1)).then_some(latest_end.max(end))
        })
    }

    /// Returns the time that retransmissions add to a chunk of `size` bytes.
    pub(super) fn sample_retransmission_delay(&self, size: usize) -> Duration {
        let mut round_trip_count = 0;
        for bottleneck in &self.bottlenecks {
            let mut is_lost = bottleneck.sample_loss(size.div_ceil(SEGMENT_SIZE));
            while is_lost {
                round_trip_count += 1;
                is_lost = bottleneck.sample_loss(1);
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
                bottlenecks: vec![Bottleneck::new(shape, None, 0)],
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
        let uplink = Bottleneck::new(LinkShape::default(), Some(1_000.0), 0);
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
