//! Limits the queue that all of a hub's TCP connections build at its uplink. It does no I/O, so the simulator runs it too.
//!
//! Each connection sizes its window from its own peak rate, so a vote would wait behind the sum of the windows. The budget
//! computes the queue from the sent bytes and a lower bound of the uplink's rate. A pong shows that everything which the hub sent
//! before its ping, on any connection, has left that queue. It shortens the computed queue and raises the rate, so a late
//! pong never slows the hub below a rate that it has reached. Rates are in bytes per second.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;

use super::window::MAX_CLOCK_DRIFT;

/// The uplink's rate until a higher one is measured.
const INITIAL_RATE: f64 = 450e3;
/// A hub with a slower uplink sends its entries through the leader, and camps avoid it.
const MIN_RATE: f64 = 250e3;
/// A batch is sent once the queue is this short, and itself takes at most the second duration.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(70);
const MAX_BATCH_DURATION: f64 = 0.02;
/// The share of the rate at which the computed queue drains. The rest drains one that it has missed.
const DRAIN_SHARE: f64 = 0.95;
/// The headers of IP, TCP and TLS for each write.
const HEADER_BYTES: u64 = 80;
/// The resolution and the length of the log of sent bytes.
const LOG_DURATIONS: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(1));
/// A rate is measured over at least this long. The first duration holds until the rate has had to fall, since a shaper can pass a burst.
const MIN_RATE_DURATIONS: (Duration, Duration) =
    (Duration::from_millis(15), Duration::from_millis(200));
/// A link's least delay can include a queue of this length.
const DELAY_ERROR: Duration = Duration::from_millis(12);
/// While batches wait, a pong of another hub is due this often.
const PONG_INTERVAL: Duration = Duration::from_millis(40);
/// The rate falls by this factor whenever every ping to another hub has waited for this long in a queue for this long.
const SLOWDOWN: (f64, Duration, Duration) =
    (0.8, Duration::from_millis(120), Duration::from_millis(300));
/// After this long without a pong of another hub, there is no vote to protect.
const MESH_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
struct State {
    rate: f64,
    has_slowed: bool,
    sent_count: u64,
    /// Recent times of sending, each with the bytes that were sent before it.
    log: VecDeque<(Duration, u64)>,
    /// When the queue becomes empty at the latest.
    drained_at: Duration,
    reserved_count: usize,
    mesh_heard_at: Option<Duration>,
    /// Since when every ping to another hub has waited in a long queue, and the first one's delay.
    long_queue: Option<(Duration, Duration)>,
}

impl State {
    fn get_rate(&self) -> f64 {
        self.rate.max(MIN_RATE)
    }

    fn compute_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / (DRAIN_SHARE * self.get_rate()))
    }

    /// Raises the rate to the least one with which the first `sent_count` bytes can have left the queue at `time`.
    fn raise_rate(&mut self, time: Duration, sent_count: u64) {
        let min_duration = if self.has_slowed {
            MIN_RATE_DURATIONS.1
        } else {
            MIN_RATE_DURATIONS.0
        };
        for (sent_at, start) in self.log.iter().take_while(|(_, start)| *start < sent_count) {
            let duration = (time.saturating_sub(*sent_at) + DELAY_ERROR).max(min_duration);
            self.rate = self
                .rate
                .max((sent_count - start) as f64 / duration.as_secs_f64());
        }
    }

    /// Recomputes the queue, given that the first `sent_count` bytes had left it at `time`.
    fn record_drained(&mut self, time: Duration, sent_count: u64) {
        let (mut drained_at, mut end) = (
            time + self.compute_duration(self.sent_count - sent_count),
            self.sent_count,
        );
        for &(sent_at, start) in self.log.iter().rev() {
            if end <= sent_count {
                break;
            }
            drained_at = drained_at
                .max(sent_at + self.compute_duration(self.sent_count - start.max(sent_count)));
            end = start;
        }
        self.drained_at = self.drained_at.min(drained_at);
    }

    /// Lowers the rate if the least queue towards the other hubs is long and grows, which a busy peer does not cause.
    fn record_mesh_delay(&mut self, now: Duration, delay: Duration) {
        let (factor, min_delay, min_duration) = SLOWDOWN;
        self.mesh_heard_at = Some(now);
        let (since, first_delay) = *self.long_queue.get_or_insert((now, delay));
        if delay < min_delay {
            self.long_queue = None;
        } else if now >= since + min_duration {
            self.long_queue = Some((now, delay));
            if delay > first_delay && self.drained_at > now {
                (self.rate, self.has_slowed) = (factor * self.get_rate(), true);
            }
        }
    }
}

/// What the connections of one hub share.
#[derive(Clone, Debug)]
pub struct SendBudget(Arc<Mutex<State>>);

impl Default for SendBudget {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            rate: INITIAL_RATE,
            ..State::default()
        })))
    }
}

impl SendBudget {
    /// While batches wait, when to ping another hub, given the time of the last such ping. Only its pong can raise the rate.
    pub(crate) fn get_ping_time(&self, pinged_at: Duration) -> Option<Duration> {
        let state = self.0.lock();
        let heard_at = state.mesh_heard_at.filter(|_| state.reserved_count > 0)?;
        Some(heard_at.max(pinged_at) + PONG_INTERVAL)
    }
}

/// A ping's passage through the hub's uplink.
#[derive(Clone, Copy, Debug)]
pub(super) struct Passage {
    pub sent_at: Duration,
    /// On the peer's clock.
    pub arrived_at: Duration,
    /// The bytes that all connections had sent before it.
    pub sent_count: u64,
    pub was_queue_empty: bool,
}

/// One connection's use of a [`SendBudget`]. Its times are on the connection's clock.
#[derive(Debug)]
pub(super) struct BudgetShare {
    budget: SendBudget,
    /// When the connection's clock started, on that of the budget.
    clock_offset: Duration,
    /// When the reserved batch may be sent, and its length.
    reservation: Option<(Duration, usize)>,
    /// The least difference in seconds between the two clocks' times of a ping, and when it was set.
    min_clock_offset: Option<(f64, Duration)>,
}

impl BudgetShare {
    pub fn new(budget: SendBudget, clock_offset: Duration) -> Self {
        Self {
            budget,
            clock_offset,
            reservation: None,
            min_clock_offset: None,
        }
    }

    pub fn get_send_time(&self) -> Option<Duration> {
        self.reservation.map(|(time, _)| time)
    }

    /// Returns the length of the batch that may be sent now. Without a reservation, it makes one of at most
    /// `byte_count` bytes, behind those of the other connections.
    pub fn take_batch(&mut self, now: Duration, byte_count: usize) -> Option<usize> {
        if self.reservation.is_none() {
            let mut state = self.budget.0.lock();
            if (state.mesh_heard_at)
                .is_none_or(|time| now + self.clock_offset >= time + MESH_TIMEOUT)
            {
                return Some(byte_count);
            }
            let drained_at = state.drained_at.max(now + self.clock_offset);
            let time = drained_at + state.compute_duration(state.reserved_count as u64);
            let byte_count = byte_count.min((state.get_rate() * MAX_BATCH_DURATION) as usize);
            state.reserved_count += byte_count;
            self.reservation = Some((
                time.saturating_sub(MAX_QUEUE_DELAY + self.clock_offset),
                byte_count,
            ));
        }
        let (_, byte_count) = self.reservation.filter(|(time, _)| *time <= now)?;
        self.cancel_reservation();
        Some(byte_count)
    }

    pub fn cancel_reservation(&mut self) {
        if let Some((_, byte_count)) = self.reservation.take() {
            self.budget.0.lock().reserved_count -= byte_count;
        }
    }

    pub fn record_sent(&self, now: Duration, byte_count: usize) {
        let (mut state, now) = (self.budget.0.lock(), now + self.clock_offset);
        let (resolution, length) = LOG_DURATIONS;
        if (state.log.back()).is_none_or(|(time, _)| now >= *time + resolution) {
            let sent_count = state.sent_count;
            state.log.push_back((now, sent_count));
            while (state.log.pop_front_if(|(time, _)| *time + length < now)).is_some() {}
        }
        let byte_count = byte_count as u64 + HEADER_BYTES;
        state.sent_count += byte_count;
        state.drained_at = state.drained_at.max(now) + state.compute_duration(byte_count);
    }

    /// Describes a ping that is sent at `now`, but for its arrival.
    pub fn start_passage(&self, now: Duration) -> Passage {
        let state = self.budget.0.lock();
        Passage {
            sent_at: now,
            arrived_at: Duration::ZERO,
            sent_count: state.sent_count,
            was_queue_empty: state.drained_at < now + self.clock_offset + DELAY_ERROR,
        }
    }

    /// Records the pong of another hub. A camp's link opens under load, so its least delay may include this queue.
    pub fn record_passage(&mut self, now: Duration, ping: Passage) {
        let (mut state, budget_time) = (self.budget.0.lock(), now + self.clock_offset);
        let offset = ping.arrived_at.as_secs_f64() - ping.sent_at.as_secs_f64();
        // A ping that followed other bytes cannot show the delay with no queue.
        if self.min_clock_offset.is_none() && !ping.was_queue_empty {
            return;
        }
        let min_offset = self.min_clock_offset.map_or(offset, |(previous, time)| {
            match state.drained_at + LOG_DURATIONS.1 < budget_time {
                // Without traffic, a longer delay is a longer path.
                true => offset.min(previous + DELAY_ERROR.as_secs_f64() / 2.0),
                false => offset.min(previous + (now - time).as_secs_f64() * MAX_CLOCK_DRIFT),
            }
        });
        self.min_clock_offset = Some((min_offset, now));
        // A wrong time of the peer cannot place the passage after the pong.
        let delay = Duration::try_from_secs_f64(offset - min_offset)
            .unwrap_or_default()
            .min(now - ping.sent_at);
        state.record_mesh_delay(budget_time, delay);
        let time = ping.sent_at + delay + self.clock_offset;
        state.raise_rate(time, ping.sent_count);
        state.record_drained(time, ping.sent_count);
    }
}

impl Drop for BudgetShare {
    fn drop(&mut self) {
        self.cancel_reservation();
    }
}
