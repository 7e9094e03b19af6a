//! Limits the bytes in flight to about twice the path's bandwidth-delay product.
//!
//! A control message waits behind every bulk byte that was sent before it, in any buffer on the
//! path. Socket options reach only the local buffer, so the limit is enforced end to end: a pong
//! acknowledges everything that was sent before its ping.

use std::{collections::VecDeque, time::Duration};

use super::{
    path_hint::PathHint,
    send_budget::{BudgetShare, Passage, SendBudget},
};
use crate::quic::rate::MAX_THIN_RATE;

const MIN_WINDOW_BYTES: u64 = 8 << 10;
const INITIAL_WINDOW_BYTES: u64 = 32 << 10;
/// An uplink's window until that has passed without a queue, and its smallest one. At 10 kbit/s they take 3.3 and 1.6 s.
const THIN_WINDOW_BYTES: (u64, u64) = (4 << 10, 2 << 10);
/// A shorter batch would consist mostly of headers.
const MIN_BATCH_BYTES: u64 = 1 << 10;
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// The smallest window between distant hubs. Their links share an uplink, where a vote waits behind the sum of all windows.
const MIN_MESH_WINDOW_BYTES: u64 = 16 << 10;
/// The smallest window on a LAN, where a delay is a busy peer and not a queue.
const FAST_LINK_WINDOW_BYTES: u64 = 512 << 10;
/// A link with a shorter round trip is a LAN.
const MAX_LAN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// An uplink with such a round trip is one only once it has delivered this many bytes per second.
const MIN_LAN_RATE: f64 = 2e6;
/// Queueing that is allowed besides one round trip, for scheduling delays at both ends.
const EXTRA_DELAY: Duration = Duration::from_millis(50);
/// The most that the two ends' clocks are assumed to drift apart, in seconds per second.
pub(super) const MAX_CLOCK_DRIFT: f64 = 2e-4;
/// Above this, a longer round trip with the smallest window is a slow link and not a longer path.
const MAX_RAISED_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The number of pings per window of data.
const PINGS_PER_WINDOW: u64 = 8;
/// The most bytes that are written at once.
const MAX_BATCH_BYTES: u64 = 60 << 10;

#[derive(Debug)]
struct Ping {
    sent_at: Duration,
    /// The bytes sent before this ping.
    offset: u64,
    /// Present on a link between hubs.
    passage: Option<Passage>,
    in_flight_count: u64,
    is_window_limited: bool,
}

/// The send window of one TCP connection. It does no I/O, so the simulator runs it too.
#[derive(Debug, Default)]
pub struct Window {
    /// Whether both ends are confirmers.
    pub is_mesh: bool,
    /// Whether the peer is in another site, and no confirmer or the only one of the two.
    pub(super) is_uplink: bool,
    has_lan_rate: bool,
    /// Whether more than that window has been in flight.
    has_full_sample: bool,
    /// Whether a thin link's window has passed without a queue.
    has_passed_first_window: bool,
    share: Option<BudgetShare>,
    pub(super) hint: PathHint,
    sent_count: u64,
    pinged_count: u64,
    acknowledged_count: u64,
    pings: VecDeque<Ping>,
    base_round_trip: Option<Duration>,
    /// The highest delivery rates of the current and the previous period, in bytes per second.
    max_rates: [f64; 2],
    period_end: Duration,
    /// Whether the rate has been measured with a full window.
    is_rate_known: bool,
    /// How long pongs wait behind the peer's own data. That is no queue of this end's bytes.
    return_delay: Duration,
    /// When the last answered ping arrived, on the peer's clock.
    last_arrival: Duration,
    /// Until when the window allows for data that waits at the peer behind a lost packet.
    lossy_until: Duration,
    is_lossy: bool,
    /// The smallest difference in seconds between the two clocks' times of a pong, and when it was set.
    min_clock_offset: Option<(f64, Duration)>,
}

impl Window {
    /// The round trip of the path with empty queues.
    pub fn base_round_trip(&self) -> Option<Duration> {
        self.base_round_trip
    }

    /// On an uplink, the highest recent delivery rate. It is a lower bound of the path's rate.
    pub fn get_uplink_rate(&self) -> Option<u64> {
        (!self.is_mesh && self.base_round_trip >= Some(MAX_LAN_ROUND_TRIP))
            .then(|| self.get_rate() as u64)
    }

    /// Whether a full window has shown a rate at which each packet takes a noticeable time.
    fn is_thin(&self) -> bool {
        self.is_rate_known && !self.has_passed_first_window && self.get_rate() < MAX_THIN_RATE
    }

    /// On a thin link, how long the bytes in flight and one more batch take to pass it.
    pub(super) fn get_thin_path_delay(&self) -> Option<Duration> {
        let byte_count = self.sent_count - self.acknowledged_count + MIN_BATCH_BYTES;
        (self.is_uplink && self.is_thin())
            .then(|| Duration::from_secs_f64(byte_count as f64 / self.get_rate().max(1.0)))
    }

    fn get_rate(&self) -> f64 {
        self.max_rates[0].max(self.max_rates[1])
    }

    /// A much longer round trip shows that the peer has changed to another link, which may be slower.
    fn compute_initial_size(&self) -> u64 {
        let hinted_round_trip = Duration::from_millis(self.hint.round_trip_ms.into());
        let is_same_path = (self.base_round_trip).is_some_and(|base| base <= 2 * hinted_round_trip);
        let hinted_size = 2 * u64::from(self.hint.byte_count) * u64::from(is_same_path);
        let min_size = match self.is_uplink && !self.has_passed_first_window {
            true => THIN_WINDOW_BYTES.0,
            false => INITIAL_WINDOW_BYTES,
        };
        hinted_size.clamp(min_size, FAST_LINK_WINDOW_BYTES)
    }

    fn compute_size(&self) -> u64 {
        let base = self.base_round_trip.unwrap_or(MAX_LAN_ROUND_TRIP);
        let min_size = if base < MAX_LAN_ROUND_TRIP {
            match self.is_uplink && !self.has_lan_rate {
                true => INITIAL_WINDOW_BYTES,
                false => FAST_LINK_WINDOW_BYTES,
            }
        } else if self.is_mesh {
            MIN_MESH_WINDOW_BYTES
        } else if self.is_uplink && self.is_thin() {
            THIN_WINDOW_BYTES.1
        } else if self.is_rate_known && (self.has_full_sample || !self.is_uplink) {
            MIN_WINDOW_BYTES
        } else {
            self.compute_initial_size()
        };
        let round_trip_count = if self.is_lossy { 4 } else { 2 };
        let size = self.get_rate()
            * (round_trip_count * base + self.return_delay + EXTRA_DELAY).as_secs_f64();
        (size as u64).clamp(min_size, MAX_WINDOW_BYTES)
    }

    /// The bytes that the peer has acknowledged, and those in flight.
    pub(super) fn count_sent_bytes(&self) -> (u64, u64) {
        (
            self.acknowledged_count,
            self.sent_count - self.acknowledged_count,
        )
    }

    /// Whether more bulk bytes may be sent.
    pub fn is_open(&self) -> bool {
        self.sent_count - self.acknowledged_count < self.compute_size()
    }

    /// How many bytes to write at once. A TLS record is usable only once all of it has arrived,
    /// so slow links get small ones.
    pub fn compute_batch_length(&self) -> usize {
        (self.compute_size() / PINGS_PER_WINDOW).clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES) as usize
    }

    /// Makes this a connection of the hub that has `budget`. Its clock started at `clock_offset` on that of the budget.
    pub fn join_budget(&mut self, budget: &SendBudget, clock_offset: Duration) {
        (self.share).get_or_insert_with(|| BudgetShare::new(budget.clone(), clock_offset));
    }

    fn is_lan(&self) -> bool {
        (self.base_round_trip).is_some_and(|base| base < MAX_LAN_ROUND_TRIP)
    }

    /// The hub's budget, unless the peer is on its LAN.
    fn get_share(&mut self) -> Option<&mut BudgetShare> {
        let is_lan = self.is_lan();
        if is_lan {
            self.share
                .iter_mut()
                .for_each(BudgetShare::cancel_reservation);
        }
        (self.share.as_mut()).filter(|_| !is_lan)
    }

    /// Returns how many of `queued_bytes` bulk bytes to write now. Otherwise call it again after a pong, or at [`Self::get_send_time`].
    pub fn take_batch(&mut self, now: Duration, queued_bytes: usize) -> Option<usize> {
        let length = self.compute_batch_length();
        if !self.is_open() || queued_bytes == 0 {
            self.share
                .iter_mut()
                .for_each(BudgetShare::cancel_reservation);
            return None;
        }
        match self.get_share() {
            Some(share) => share.take_batch(now, length.min(queued_bytes)),
            None => Some(length),
        }
    }

    /// When the hub's budget has room for the next batch, if one waits for that.
    pub fn get_send_time(&self) -> Option<Duration> {
        let is_lan = self.is_lan();
        let share = (self.share.as_ref()).filter(|_| !is_lan)?;
        share.get_send_time()
    }

    /// Counts a write, with any frames, against the hub's budget.
    pub fn charge_budget(&mut self, now: Duration, byte_count: usize) {
        if let Some(share) = self.get_share() {
            share.record_sent(now, byte_count);
        }
    }

    /// Counts sent bytes, and returns whether a ping must follow them.
    pub fn record_sent(&mut self, byte_count: usize) -> bool {
        self.sent_count += byte_count as u64;
        self.sent_count - self.pinged_count >= self.compute_size() / PINGS_PER_WINDOW
    }

    /// Records a ping that follows the bytes sent so far.
    pub fn record_ping(&mut self, now: Duration) {
        self.pinged_count = self.sent_count;
        self.pings.push_back(Ping {
            sent_at: now,
            offset: self.sent_count,
            passage: (self.share.as_ref().filter(|_| self.is_mesh))
                .map(|share| share.start_passage(now)),
            in_flight_count: self.sent_count - self.acknowledged_count,
            is_window_limited: !self.is_open(),
        });
    }

    pub(super) fn unanswered_ping_count(&self) -> usize {
        self.pings.len()
    }

    /// Returns how much longer a pong took from the peer to here than the fastest one did.
    fn measure_return_delay(&mut self, now: Duration, peer_time: Duration) -> Duration {
        let offset = now.as_secs_f64() - peer_time.as_secs_f64();
        let min_offset = self.min_clock_offset.map_or(offset, |(previous, time)| {
            offset.min(previous + now.saturating_sub(time).as_secs_f64() * MAX_CLOCK_DRIFT)
        });
        self.min_clock_offset = Some((min_offset, now));
        Duration::try_from_secs_f64(offset - min_offset).unwrap_or_default()
    }

    /// Detects packet loss by its effect: TCP holds data back until the gap is repaired, and then
    /// delivers it far faster than the path could. A queue on the path never does that.
    fn detect_loss(
        &mut self,
        now: Duration,
        byte_count: u64,
        ping_count: usize,
        peer_time: Duration,
    ) {
        let gap = peer_time.saturating_sub(std::mem::replace(&mut self.last_arrival, peer_time));
        let is_burst =
            ping_count > 1 || byte_count as f64 > 8.0 * gap.as_secs_f64() * self.get_rate();
        if is_burst && byte_count >= MIN_WINDOW_BYTES / PINGS_PER_WINDOW && self.is_rate_known {
            self.lossy_until = now + 8 * self.base_round_trip.unwrap_or_default();
        }
        self.is_lossy = now < self.lossy_until;
    }

    /// Acknowledges the oldest `ping_count` pings. Returns the newest one's round trip, or `None`
    /// if there are not that many. `peer_time` is when it arrived, on the peer's clock.
    pub fn record_pong(
        &mut self,
        now: Duration,
        ping_count: usize,
        peer_time: Duration,
    ) -> Option<Duration> {
        if ping_count > self.pings.len() {
            return None;
        }
        let ping = self.pings.drain(..ping_count).next_back()?;
        self.detect_loss(
            now,
            ping.offset - self.acknowledged_count,
            ping_count,
            peer_time,
        );
        self.acknowledged_count = ping.offset;
        let round_trip = now
            .saturating_sub(ping.sent_at)
            .max(Duration::from_micros(10));
        let mut base = round_trip.min(self.base_round_trip.unwrap_or(round_trip));
        let min_round_trip = base;
        let return_delay = self
            .measure_return_delay(now, peer_time)
            .min(round_trip - base);
        self.return_delay = return_delay.max(self.return_delay * 7 / 8);
        // With almost nothing in flight, a longer way to the peer means a longer path.
        if ping.in_flight_count <= MIN_WINDOW_BYTES * 5 / 4 {
            let raised = base + (round_trip - return_delay - base) / 2;
            base = base.max(raised.min(MAX_RAISED_ROUND_TRIP));
        }
        self.base_round_trip = Some(base);
        if let (Some(share), Some(passage)) = (self.get_share(), ping.passage) {
            share.record_passage(
                now,
                Passage {
                    arrived_at: peer_time,
                    ..passage
                },
            );
        }
        // Only a full window shows that the rate has fallen.
        if ping.is_window_limited && now >= self.period_end {
            self.max_rates = [0.0, self.max_rates[0]];
            self.period_end = now + (4 * base).max(Duration::from_secs(2));
            self.is_rate_known = true;
        }
        // With no queue on the way there, the path has room. Half of the pong's wait is then ignored, or
        // the window would grow by far less than twice per round trip.
        let has_room = round_trip - return_delay < base * 5 / 4;
        let duration = round_trip - return_delay / 2 * u32::from(has_room);
        let rate = ping.in_flight_count as f64 / duration.as_secs_f64();
        self.max_rates[0] = self.max_rates[0].max(rate);
        self.has_full_sample |= ping.in_flight_count > 2 * THIN_WINDOW_BYTES.0;
        if ping.in_flight_count >= THIN_WINDOW_BYTES.0 * 3 / 4 {
            let queue_delay = (round_trip - return_delay).saturating_sub(min_round_trip);
            let is_fast = ping.in_flight_count as f64 > MAX_THIN_RATE * queue_delay.as_secs_f64();
            self.has_passed_first_window =
                is_fast || (self.has_passed_first_window && self.get_rate() >= MAX_THIN_RATE / 2.0);
        }
        // A shaper passes a small burst at any rate.
        self.has_lan_rate |=
            rate >= MIN_LAN_RATE && ping.in_flight_count >= INITIAL_WINDOW_BYTES / 2;
        Some(round_trip)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends for 120 s through a bottleneck, after a first pong with `initial_round_trip`. Pongs wait
    /// `return_delay` in a queue. One packet per `loss_interval` bytes is lost, and repaired 1.3 round
    /// trips later. Returns the bottleneck's utilization and its final queueing delay.
    fn run_transfer(
        rate: f64,
        loss_interval: usize,
        [initial_round_trip, round_trip, return_delay]: [Duration; 3],
    ) -> (f64, Duration) {
        let (mut window, start) = (Window::default(), initial_round_trip);
        window.record_ping(Duration::ZERO);
        window.record_pong(start, 1, start / 2);
        let (mut now, mut idle_at, mut byte_count) = (start, start, 0);
        let (mut arrival_times, mut repaired_at) = (VecDeque::new(), start);
        while now < start + Duration::from_secs(120) {
            while window.is_open() {
                let length = window.compute_batch_length();
                idle_at = idle_at.max(now) + Duration::from_secs_f64(length as f64 / rate);
                byte_count += length;
                if byte_count % loss_interval < length {
                    repaired_at = idle_at + round_trip * 13 / 10;
                }
                if window.record_sent(length) {
                    window.record_ping(now);
                    arrival_times.push_back(idle_at.max(repaired_at) + round_trip / 2);
                }
            }
            let arrival_time = arrival_times
                .pop_front()
                .expect("a closed window has a ping in flight");
            now = arrival_time + round_trip / 2 + return_delay;
            window.record_pong(now, 1, arrival_time);
        }
        let utilization = byte_count as f64 / rate / (idle_at - start).as_secs_f64();
        (utilization, idle_at.saturating_sub(now))
    }

    #[test]
    fn window_fills_the_link_and_keeps_the_queue_short() {
        for (rate, round_trip_ms) in [(2.5e3, 2000), (64e3, 600), (250e3, 600), (12.5e6, 100)] {
            let delays = [round_trip_ms, round_trip_ms, 0].map(Duration::from_millis);
            let (utilization, delay) = run_transfer(rate, usize::MAX, delays);
            assert!(
                utilization > 0.97,
                "utilization {utilization} at rate {rate}"
            );
            assert!(delay < 3 * delays[1], "delay {delay:?} at rate {rate}");
        }
    }

    #[test]
    fn window_fills_the_link_while_the_other_direction_is_saturated() {
        let (utilization, delay) = run_transfer(
            250e3,
            usize::MAX,
            [600, 600, 900].map(Duration::from_millis),
        );
        assert!(utilization > 0.93, "utilization {utilization}");
        assert!(delay < Duration::from_millis(900), "delay {delay:?}");
    }

    #[test]
    fn window_fills_a_link_that_loses_packets() {
        // Losses of 1% and 5%. With no allowance for them, the second utilization is 0.68.
        for (loss_interval, min_utilization) in [(145_000, 0.95), (29_000, 0.75)] {
            let delays = [600, 600, 0].map(Duration::from_millis);
            let (utilization, _) = run_transfer(250e3, loss_interval, delays);
            assert!(
                utilization > min_utilization,
                "utilization {utilization} with loss_interval {loss_interval}"
            );
        }
    }

    #[test]
    fn window_recovers_when_the_path_becomes_longer() {
        let (utilization, _) =
            run_transfer(250e3, usize::MAX, [20, 600, 0].map(Duration::from_millis));
        assert!(utilization > 0.85, "utilization {utilization}");
    }

    #[test]
    fn hint_sets_the_first_window_unless_the_round_trip_has_grown() {
        for (byte_count, round_trip_ms, expected_size) in [
            (150_000, 600, 300_000),
            (150_000, 2_000, INITIAL_WINDOW_BYTES),
            (u32::MAX, 600, FAST_LINK_WINDOW_BYTES),
        ] {
            let hint = PathHint {
                byte_count,
                round_trip_ms: 600,
            };
            let mut window = Window {
                hint,
                ..Window::default()
            };
            assert_eq!(window.compute_size(), INITIAL_WINDOW_BYTES);
            let round_trip = Duration::from_millis(round_trip_ms);
            window.record_ping(Duration::ZERO);
            window.record_pong(round_trip, 1, round_trip / 2);
            assert_eq!(window.compute_size(), expected_size);
        }
    }

    #[test]
    fn a_slow_uplink_with_a_short_round_trip_gets_no_lan_window() {
        for (delay_ms, expected_size) in [(500, INITIAL_WINDOW_BYTES), (8, FAST_LINK_WINDOW_BYTES)]
        {
            let mut window = Window {
                is_uplink: true,
                ..Window::default()
            };
            let start = Duration::from_millis(1);
            window.record_ping(Duration::ZERO);
            window.record_pong(start, 1, start / 2);
            window.record_sent(INITIAL_WINDOW_BYTES as usize);
            window.record_ping(start);
            let now = start + Duration::from_millis(delay_ms);
            window.record_pong(now, 1, now - start / 2);
            assert_eq!(window.compute_size(), expected_size);
        }
    }

    #[test]
    fn pong_without_a_ping_is_refused() {
        for ping_count in [0, 1] {
            let time = Duration::from_secs(1);
            assert_eq!(Window::default().record_pong(time, ping_count, time), None);
        }
    }
}
