//! Sets the pacing rate and the send window of one direction of a QUIC connection. It does no I/O.
//!
//! The sender paces at the rate that the receiver measures, corrected so that a short queue stays at the
//! bottleneck. Random loss, outages and a queue in the other direction change neither measurement.
//! Rates are in bytes per second and times in seconds. `journal/merge/quic.md` has the alternatives.

use std::collections::VecDeque;

/// The size of a full packet until a larger one is known to pass.
pub(super) const PACKET_BYTES: f64 = 1200.0;
const INITIAL_WINDOW_BYTES: f64 = 32_768.0;
const MIN_WINDOW_BYTES: f64 = 6.0 * PACKET_BYTES;
/// On a thin path, one packet takes over a tenth of a second.
pub(crate) const MAX_THIN_RATE: f64 = 10e3;
/// A path is assumed to be thin if full packets have this round trip, or take this much longer than small ones.
const THIN_ROUND_TRIPS: (f64, f64) = (1.45, 0.3);
/// The first and the smallest window of such a path. The usual first one takes 26 s at 10 kbit/s.
const THIN_WINDOW_BYTES: f64 = 3.5 * PACKET_BYTES;
/// A sparse path has one or two packets in flight, and a report every few seconds.
const MAX_SPARSE_RATE: f64 = 3e3;
/// The range of the gain on such a path, and its gain during startup. A wider one overflows the queue, and then idles the link.
const SPARSE_GAINS: (f64, f64) = (0.9, 1.3);
const SPARSE_STARTUP_GAIN: f64 = 1.4;
pub(super) const MAX_WINDOW_BYTES: u32 = 12 << 20;
/// Startup can lose every other packet of a window, and noq closes a stream that has 1,024 gaps.
const MAX_STARTUP_WINDOW_BYTES: f64 = 1_900.0 * PACKET_BYTES;
/// The most bytes that a round may lose, or send beyond the measured rate, for the same reason.
const MAX_EXCESS_BYTES: f64 = 400.0 * PACKET_BYTES;
/// Only a path that needs it for this rate gets a larger window than startup does.
const MAX_LONG_PATH_RATE: f64 = 20e6;
const MIN_RATE: f64 = 500.0;
/// See [`RateController::get_measured_rate`].
const MIN_FAST_RATE: f64 = 2e6;
const MIN_BURST_RATE: f64 = 1e5;
const MIN_BUSY_DURATION: f64 = 2.0;
/// Fewer bytes end startup only if they take this long. A pause of the receiver spreads a short burst as a slow path does.
const MIN_STARTUP_TRAIN: (f64, f64) = (6.0 * PACKET_BYTES, 0.9);
/// A shorter round trip is below the resolution of timers and scheduling.
const MIN_ROUND_TRIP: f64 = 0.02;
/// During startup a window is sent in this many times less than a round trip, to test a higher rate.
const STARTUP_GAIN: f64 = 4.0;
/// A round that loses a larger share of its bytes has overflowed a queue, or has met an outage.
const MAX_RANDOM_LOSS: f64 = 0.15;
/// The share of the highest measured rate that is defended against flows that fill the queue.
const COMPETITIVE_SHARE: f64 = 0.45;
/// The smallest one-way delay expires after one to two periods of this many round trips, for clock drift and route changes.
const BASE_PERIOD_ROUNDS: f64 = 32.0;
const MIN_BASE_PERIOD: f64 = 8.0;

/// One probe's passage over the path.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    pub sequence: u64,
    pub sent_at: f64,
    /// The bytes sent up to the probe.
    pub sent_bytes: f64,
    /// The bytes that pacing would have allowed up to the probe.
    pub allowed_bytes: f64,
    /// On the receiver's clock.
    pub received_at: f64,
    pub received_bytes: f64,
}

/// The bytes of one round trip.
#[derive(Clone, Copy, Debug, Default)]
struct Round {
    started_at: f64,
    acknowledged_bytes: f64,
    lost_bytes: f64,
    /// The samples with no queue, minus those with one.
    empty_queue_balance: i32,
    is_busy: bool,
}

/// The smallest value of the current and the previous period.
#[derive(Debug, Default)]
struct ExpiringMinimum {
    values: Option<[f64; 2]>,
    period_end: f64,
}

impl ExpiringMinimum {
    fn get_value(&self) -> Option<f64> {
        self.values.map(|[current, previous]| current.min(previous))
    }

    /// Returns whether a new period has started.
    fn record_value(&mut self, now: f64, value: f64, period: f64) -> bool {
        let values = self.values.filter(|_| now < self.period_end + period);
        let [current, previous] = values.unwrap_or([value; 2]);
        let is_new_period = now > self.period_end;
        self.values = Some([current.min(value), previous]);
        if is_new_period {
            (self.values, self.period_end) = (Some([value, current]), now + period);
        }
        is_new_period
    }
}

#[derive(Debug, Default)]
pub(crate) struct RateController {
    pub sent_bytes: f64,
    base_round_trip: ExpiringMinimum,
    /// The shortest round trip of a full packet.
    full_packet_round_trip: Option<f64>,
    /// The time from a probe to its report.
    feedback_delay: f64,
    queue_delay: f64,
    /// `queue_delay` without its jitter: it falls at once and rises slowly.
    standing_delay: f64,
    /// The one-way delay with no queue, plus the offset between the two clocks.
    base_delay: ExpiringMinimum,
    /// Consecutive samples between which the sender had data.
    samples: VecDeque<Sample>,
    /// Since when it has had data.
    busy_since: f64,
    delivery_rate: f64,
    peak_rate: f64,
    /// Whether a busy round has found the queue empty.
    has_measured_link: bool,
    /// The pacing rate as a multiple of `delivery_rate`. It is `None` during startup.
    gain: Option<f64>,
    /// The window that a loss-based flow would have.
    competitive_window: f64,
    round: Round,
    /// Busy rounds with no queue. Each sample above the target delay subtracts one.
    underused_round_count: i32,
    lossy_round_count: u32,
}

impl RateController {
    pub fn get_measured_round_trip(&self) -> Option<f64> {
        self.base_round_trip.get_value()
    }

    pub fn get_round_trip(&self) -> f64 {
        self.get_measured_round_trip()
            .unwrap_or(0.1)
            .max(MIN_ROUND_TRIP)
    }

    /// The rate at which the path delivers this connection's bytes.
    pub fn get_delivery_rate(&self) -> f64 {
        match self.gain {
            Some(_) => self.delivery_rate.max(MIN_RATE),
            None => (self.delivery_rate).max(self.get_initial_window() / self.get_round_trip()),
        }
    }

    /// The delivery rate, if it is reliable. During startup it is only a lower bound, which is of use once it shows a
    /// fast path. A low rate counts once the path has been busy for a while, since one delayed packet can cause it.
    pub fn get_measured_rate(&self) -> Option<f64> {
        let min_rate = match (self.gain, self.samples.back()) {
            (None, _) => MIN_FAST_RATE,
            (_, Some(last)) if last.sent_at > self.busy_since + MIN_BUSY_DURATION => 0.0,
            _ => MIN_BURST_RATE,
        };
        (self.delivery_rate > min_rate).then(|| self.get_delivery_rate())
    }

    /// Whether the rate is below [`MAX_THIN_RATE`]. During startup, the round trips of the handshake's packets decide.
    pub fn is_thin(&self) -> bool {
        let is_long = |round_trip: f64| {
            round_trip
                >= THIN_ROUND_TRIPS
                    .0
                    .min(self.get_round_trip() + THIN_ROUND_TRIPS.1)
        };
        self.delivery_rate < MAX_THIN_RATE
            && (self.gain.is_some() || self.full_packet_round_trip.is_some_and(is_long))
    }

    fn get_initial_window(&self) -> f64 {
        if self.is_thin() {
            THIN_WINDOW_BYTES
        } else {
            INITIAL_WINDOW_BYTES
        }
    }

    pub fn is_in_startup(&self) -> bool {
        self.gain.is_none()
    }

    fn compute_competitive_rate(&self) -> f64 {
        let round_trip = self.feedback_delay.max(self.get_round_trip());
        (self.competitive_window / round_trip).min(COMPETITIVE_SHARE * self.peak_rate)
    }

    /// The rate of a sparse path during startup, from the time that a full packet takes longer than a small one.
    fn estimate_sparse_rate(&self) -> Option<f64> {
        let transmission_time = self.full_packet_round_trip? - self.get_round_trip();
        let rate = (PACKET_BYTES / transmission_time).max(self.delivery_rate);
        (transmission_time > 0.0 && rate < MAX_SPARSE_RATE).then_some(rate.max(MIN_RATE))
    }

    pub fn compute_pacing_rate(&self) -> f64 {
        let rate = self.get_delivery_rate();
        match self.gain {
            Some(gain) => (gain * rate).max(self.compute_competitive_rate()),
            None if let Some(rate) = self.estimate_sparse_rate() => SPARSE_STARTUP_GAIN * rate,
            None if self.lossy_round_count > 0 => 1.5 * rate,
            None => {
                STARTUP_GAIN * rate.max(2.0 * self.get_initial_window() / self.get_round_trip())
            }
        }
    }

    /// The most unacknowledged bulk bytes. After startup, it binds only when reports stop.
    pub fn compute_window(&self) -> u64 {
        let round_trip = (self.feedback_delay - self.queue_delay).max(self.get_round_trip());
        let window = match self.gain {
            Some(_) => {
                let duration = 1.5 * round_trip + 2.0 * self.compute_allowed_delay();
                let competitive_window = self.compute_competitive_rate() * self.feedback_delay;
                (self.delivery_rate * duration).max(1.25 * competitive_window)
            }
            None => (self.delivery_rate * (1.25 * round_trip + MIN_ROUND_TRIP))
                .clamp(self.get_initial_window(), MAX_STARTUP_WINDOW_BYTES),
        };
        let max_window = (MAX_LONG_PATH_RATE * self.get_round_trip())
            .clamp(MAX_STARTUP_WINDOW_BYTES, MAX_WINDOW_BYTES.into());
        let min_window = if self.is_thin() {
            THIN_WINDOW_BYTES
        } else {
            MIN_WINDOW_BYTES
        };
        window.clamp(min_window, max_window) as u64
    }

    /// The bytes between two probes.
    pub fn compute_probe_spacing(&self) -> f64 {
        let (probes_per_round, min_packet_count) = if self.gain.is_some() {
            (6.0, 2.0)
        } else {
            (16.0, 1.0)
        };
        (self.get_delivery_rate() * self.get_round_trip() / probes_per_round)
            .max(min_packet_count * PACKET_BYTES)
    }

    /// A slower flow aims at a longer queue, which makes flows on one link converge to equal rates.
    fn compute_target_delay(&self) -> f64 {
        (self.get_round_trip() / 10.0).max(0.04) + 1.5 * PACKET_BYTES / self.get_delivery_rate()
    }

    /// The target, raised exponentially while the path takes all that is sent with no queue.
    fn compute_allowed_delay(&self) -> f64 {
        let target = self.compute_target_delay();
        (target * 2_f64.powi(self.underused_round_count))
            .min(target + 2.0 * self.get_round_trip())
            .min(MAX_EXCESS_BYTES / self.get_delivery_rate())
    }

    fn is_congested(&self) -> bool {
        self.standing_delay > 2.0 * self.compute_target_delay()
    }

    pub fn record_loss(&mut self, byte_count: f64) {
        self.round.lost_bytes += byte_count;
    }

    pub fn record_acknowledgment(&mut self, now: f64, sent_at: f64, byte_count: f64) {
        let (round_trip, previous_base) =
            ((now - sent_at).max(0.0), self.get_measured_round_trip());
        self.base_round_trip
            .record_value(now, round_trip, self.compute_base_period() / 2.0);
        if previous_base.is_some_and(|base| self.get_round_trip() > 4.0 * base.max(MIN_ROUND_TRIP))
        {
            // The path has become longer, and the old base delay would show a queue for two more periods.
            self.base_delay = ExpiringMinimum::default();
        }
        if byte_count > 0.75 * PACKET_BYTES {
            self.full_packet_round_trip =
                Some(round_trip.min(self.full_packet_round_trip.unwrap_or(round_trip)));
        }
        self.round.acknowledged_bytes += byte_count;
        if sent_at > self.round.started_at && now > self.round.started_at + MIN_ROUND_TRIP {
            self.finish_round(now);
        }
    }

    fn finish_round(&mut self, now: f64) {
        let round = std::mem::take(&mut self.round);
        self.round.started_at = now;
        let loss = round.lost_bytes / (round.lost_bytes + round.acknowledged_bytes);
        let is_overflow = loss > MAX_RANDOM_LOSS && round.lost_bytes > 4.0 * PACKET_BYTES;
        self.lossy_round_count = (self.lossy_round_count + 1) * u32::from(is_overflow);
        // The losses of an outage fall into at most two rounds.
        if self.lossy_round_count > 2 || round.lost_bytes > MAX_EXCESS_BYTES {
            let rate = round.acknowledged_bytes / (now - round.started_at);
            self.delivery_rate = rate.max(0.7 * self.delivery_rate);
            self.gain = Some(1.0);
        }
        if round.is_busy {
            // A queue that persists while this flow sends under half of its peak rate is another flow's. The
            // peak may then have been measured beside that flow, and be far below the link's rate.
            if !self.has_measured_link && self.is_congested() {
                let rate = (1.15 * self.compute_competitive_rate()).min(2.0 * self.delivery_rate);
                self.peak_rate = self.peak_rate.max(rate / COMPETITIVE_SHARE);
            }
            self.has_measured_link |= round.empty_queue_balance > 0;
            let max_window = COMPETITIVE_SHARE * self.peak_rate * self.feedback_delay;
            self.competitive_window =
                (1.15 * self.competitive_window + PACKET_BYTES / 4.0).min(max_window);
        }
        if is_overflow || self.is_congested() {
            self.competitive_window *= (1.0 - loss).max(0.7);
        }
        if is_overflow {
            self.underused_round_count = 0;
        } else if round.is_busy && round.empty_queue_balance > 0 && self.gain.is_some() {
            self.underused_round_count = (self.underused_round_count + 1).min(4);
        }
    }

    /// Updates the rates from a probe whose report has arrived at `now`.
    pub fn record_sample(&mut self, now: f64, sample: Sample) {
        self.feedback_delay = now - sample.sent_at;
        self.update_queue_delay(now, sample.received_at - sample.sent_at);
        // A probe in a full packet takes longer than the fastest one did, even with no queue.
        let empty_delay =
            self.compute_target_delay() / 6.0 + PACKET_BYTES / self.get_delivery_rate();
        self.round.empty_queue_balance += if self.standing_delay < empty_delay {
            1
        } else {
            -1
        };
        if self.standing_delay > self.compute_target_delay() {
            self.underused_round_count = (self.underused_round_count - 1).max(0);
        }
        let previous = self.samples.back().copied();
        let is_busy = previous.is_some_and(|previous| self.is_busy_between(previous, sample));
        self.round.is_busy |= is_busy;
        if !is_busy {
            self.samples.clear();
            self.busy_since = sample.sent_at;
            let rate = previous.map_or(0.0, |previous| {
                let duration = compute_duration(previous, sample).max(MIN_ROUND_TRIP / 4.0);
                (sample.sent_bytes - previous.sent_bytes)
                    .min(sample.received_bytes - previous.received_bytes)
                    / duration
            });
            self.delivery_rate = self.delivery_rate.max(rate);
        }
        self.samples.push_back(sample);
        if let Some(rate) = self.measure_first_train(sample)
            && self.gain.is_some()
            && rate > 2.0 * self.delivery_rate
        {
            // A burst of another flow has spread the first packets, and ended startup too early.
            self.end_startup(rate);
        }
        self.update_delivery_rate(sample);
        if self.gain.is_some() {
            self.gain = Some(self.compute_gain(now, sample));
        }
    }

    /// The rate of the second half of the first window, if that ends at `last`.
    fn measure_first_train(&self, last: Sample) -> Option<f64> {
        let ends_first_window = (0.9..1.25).contains(&(last.sent_bytes / INITIAL_WINDOW_BYTES));
        let first = self.samples.iter().rfind(|first| {
            ends_first_window
                && last.received_bytes - first.received_bytes > INITIAL_WINDOW_BYTES / 2.0
        })?;
        let byte_count =
            (last.received_bytes - first.received_bytes).min(last.sent_bytes - first.sent_bytes);
        Some(byte_count / compute_duration(*first, last).max(MIN_ROUND_TRIP))
    }

    fn end_startup(&mut self, rate: f64) {
        self.competitive_window = COMPETITIVE_SHARE * rate * self.get_round_trip();
        (self.gain, self.delivery_rate, self.peak_rate) = (Some(1.0), rate, rate);
    }

    fn compute_base_period(&self) -> f64 {
        (BASE_PERIOD_ROUNDS * self.get_round_trip()).max(MIN_BASE_PERIOD)
    }

    fn update_queue_delay(&mut self, now: f64, delay: f64) {
        if self
            .base_delay
            .record_value(now, delay, self.compute_base_period())
        {
            self.peak_rate *= 0.9;
        }
        self.queue_delay = delay - self.base_delay.get_value().unwrap_or(delay);
        self.standing_delay =
            (0.75 * self.standing_delay + 0.25 * self.queue_delay).min(self.queue_delay);
    }

    /// Whether the pacing rate or the path limited the bytes between two samples. Otherwise the
    /// application or an outage did, and they say nothing about the path's rate.
    fn is_busy_between(&self, first: Sample, last: Sample) -> bool {
        let sent_bytes = last.sent_bytes - first.sent_bytes;
        let is_paced = sent_bytes > 0.5 * (last.allowed_bytes - first.allowed_bytes);
        let is_queued = self.queue_delay > (last.sent_at - first.sent_at).max(MIN_ROUND_TRIP);
        (is_paced && last.sequence - first.sequence < 4) || (is_queued && sent_bytes > PACKET_BYTES)
    }

    fn update_delivery_rate(&mut self, last: Sample) {
        let min_duration = 0.75 * self.get_round_trip().max(0.1);
        while self.samples.get(1).is_some_and(|next| {
            last.received_at - next.received_at > min_duration
                && last.received_bytes - next.received_bytes > 8.0 * PACKET_BYTES
        }) || self.samples.len() > 256
        {
            self.samples.pop_front();
        }
        let first = self.samples[0];
        let sent_bytes = last.sent_bytes - first.sent_bytes;
        let received_bytes = (last.received_bytes - first.received_bytes).clamp(0.0, sent_bytes);
        let duration = compute_duration(first, last);
        let is_significant = match self.gain {
            Some(_) => duration > min_duration / 2.0,
            None => duration > self.get_round_trip() / 16.0,
        };
        if !is_significant || received_bytes < 2.0 * PACKET_BYTES {
            return;
        }
        let rate = received_bytes / duration;
        if self.gain.is_none() {
            let send_duration = last.sent_at - first.sent_at + MIN_ROUND_TRIP / 2.0;
            if rate > 0.75 * (sent_bytes - PACKET_BYTES) / send_duration
                && sent_bytes < MAX_STARTUP_WINDOW_BYTES / 2.0
            {
                self.delivery_rate = self.delivery_rate.max(rate);
                return;
            }
            if received_bytes < MIN_STARTUP_TRAIN.0 && duration < MIN_STARTUP_TRAIN.1 {
                return;
            }
            self.end_startup(rate);
        }
        // While this sender drains its queue, bytes arrive faster than they are sent, and the path is no slower.
        let arrival_rate =
            received_bytes / (last.received_at - first.received_at).max(MIN_ROUND_TRIP);
        let rate = rate.max(arrival_rate.min(self.delivery_rate));
        self.smooth_delivery_rate(rate, received_bytes / sent_bytes, min_duration);
    }

    /// Moves the estimate toward `rate`, which was measured over about `duration` up to the last sample.
    fn smooth_delivery_rate(&mut self, rate: f64, received_share: f64, duration: f64) {
        // With a short queue, a lower rate mostly echoes this sender's own correction of a round trip ago.
        let smoothing_rounds = match rate < self.delivery_rate {
            true if self.is_congested() => 0.25,
            true if received_share < 1.0 - MAX_RANDOM_LOSS => 2.0,
            true => 6.0,
            false => 0.4,
        };
        let [previous, last] = [2, 1].map(|age| self.samples[self.samples.len() - age]);
        let elapsed = last.received_at - previous.received_at;
        let weight = (elapsed / (smoothing_rounds * duration)).clamp(0.0, 1.0);
        self.delivery_rate += weight * (rate - self.delivery_rate);
        self.peak_rate = self.peak_rate.max(self.delivery_rate);
    }

    /// A report is a round trip old, so the bytes sent since its probe are added to its queue.
    fn compute_gain(&self, now: f64, sample: Sample) -> f64 {
        let sent_duration = (self.sent_bytes - sample.sent_bytes) / self.get_delivery_rate();
        let predicted_delay = (self.queue_delay + sent_duration - self.feedback_delay).max(0.0);
        let round_trip = self.feedback_delay.max(0.1);
        // The queue is emptied once per period, or it would become part of the base delay.
        let remaining_rounds = (self.base_delay.period_end - now) / round_trip;
        let target = match (1.0..2.5).contains(&remaining_rounds) {
            true => -round_trip / 32.0,
            false => self.compute_allowed_delay(),
        };
        let (min_gain, max_gain) = match self.delivery_rate < MAX_SPARSE_RATE {
            true => SPARSE_GAINS,
            false => (0.5, 3.0),
        };
        (1.0 + (target - predicted_delay) / (round_trip / 2.0)).clamp(min_gain, max_gain)
    }
}

/// Bytes cannot arrive faster than they were sent, except from a queue that a stall has built.
fn compute_duration(first: Sample, last: Sample) -> f64 {
    (last.received_at - first.received_at).max(last.sent_at - first.sent_at)
}
