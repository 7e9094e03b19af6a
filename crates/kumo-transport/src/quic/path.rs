//! The sending state of one connection, shared by noq's congestion hooks, the streams and the datagram task.

use std::{any::Any, collections::VecDeque, sync::Arc, time::Duration};

use noq::congestion::{Controller, ControllerFactory, ControllerMetrics};
use noq_proto::RttEstimator;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::black_hole::BlackHoleDetector;
use super::rate::{MAX_WINDOW_BYTES, PACKET_BYTES, RateController, Sample};

/// The most probes that wait for their reports.
const MAX_PENDING_PROBES: usize = 256;
/// With more bytes in flight, a transfer is in progress and probes are also sent on a timer.
const MIN_TRANSFER_BYTES: u64 = 4 << 10;
/// The shortest and the longest time between those probes, in seconds. Their acknowledgments reveal lost
/// packets and the end of an outage sooner than QUIC's probe timeout, which backs off.
const PROBE_INTERVAL: (f64, f64) = (0.12, 2.0);
/// The most unsent bytes that are made up for, in seconds at the pacing rate and in total.
const MAX_PACING_CREDIT: (f64, f64) = (0.1, 128e3);
/// A new path is assumed to lose 1% of its packets.
const INITIAL_LOSS_COUNTS: (f64, f64) = (100.0, 1.0);
/// The weight of a packet in the loss estimate, relative to the next one.
const LOSS_DECAY: f64 = 0.9995;

#[derive(Debug)]
pub(super) struct PathState {
    pub controller: RateController,
    /// When an acknowledgment or a datagram last arrived.
    pub last_heard_at: Instant,
    pub last_acknowledged_at: Instant,
    /// Since when no probes are sent on a timer, unless `last_heard_at` is later.
    pub suspended_at: Option<Instant>,
    pub black_hole: BlackHoleDetector,
    /// Decaying counts of the sent packets, and of the runs of lost ones. An outage is one run.
    loss_counts: (f64, f64),
    last_lost_packet: u64,
    /// The send times of the packets after the last acknowledged one.
    unacknowledged_times: VecDeque<f64>,
    last_full_packet_at: f64,
    started_at: Instant,
    /// Until when the window has room for new bytes besides those that an outage has lost.
    resuming_until: Instant,
    pub in_flight_bytes: u64,
    pub acknowledged_bytes: u64,
    allowed_bytes: f64,
    last_sent_at: f64,
    /// The bytes by which sending was behind the controller's rate at `last_sent_at`.
    pacing_credit: f64,
    probes: VecDeque<Sample>,
    last_probe: Sample,
    /// Whether `last_probe` leaves in the next packet.
    is_probe_queued: bool,
}

impl PathState {
    fn convert_time(&self, time: impl Into<Instant>) -> f64 {
        (time.into() - self.started_at).as_secs_f64()
    }

    /// Returns whether the datagram ends an outage. It does so half a round trip before any acknowledgment.
    pub fn record_datagram(&mut self) -> bool {
        let (now, round_trip) = (
            Instant::now(),
            Duration::from_secs_f64(self.controller.get_round_trip()),
        );
        let silence = now - std::mem::replace(&mut self.last_heard_at, now);
        let ends_outage = self.is_transferring() && silence > 3 * round_trip;
        if ends_outage {
            self.resuming_until = now + round_trip;
        }
        ends_outage
    }

    /// The most unacknowledged bytes up to which bulk data may be written.
    pub fn compute_bulk_window(&self) -> u64 {
        let window = self.controller.compute_window();
        window + window / 2 * u64::from(Instant::now() < self.resuming_until)
    }

    pub fn is_transferring(&self) -> bool {
        self.in_flight_bytes > MIN_TRANSFER_BYTES
    }

    pub fn get_loss_probability(&self) -> f64 {
        (self.loss_counts.1 / self.loss_counts.0).min(0.5)
    }

    pub fn get_unacknowledged_time(&self) -> Option<Instant> {
        let time = self.unacknowledged_times.front()?;
        Some(self.started_at + Duration::from_secs_f64(*time))
    }

    /// A time with no full packet that shows that noq has sent all written bytes.
    pub fn compute_pause_duration(&self) -> Duration {
        Duration::from_secs_f64(0.01 + 2.0 * PACKET_BYTES / self.controller.compute_pacing_rate())
    }

    pub fn has_paused(&self) -> bool {
        self.convert_time(Instant::now()) - self.last_full_packet_at
            >= self.compute_pause_duration().as_secs_f64()
    }

    fn is_probe_due(&self) -> bool {
        let byte_count = self.controller.sent_bytes - self.last_probe.sent_bytes;
        !self.is_probe_queued
            && self.in_flight_bytes as f64 >= PACKET_BYTES
            && byte_count >= self.controller.compute_probe_spacing()
    }

    /// When to send the next probe, unless more packets are sent first.
    pub fn get_probe_time(&self) -> Option<Instant> {
        if self.is_probe_due() {
            return Some(self.started_at);
        }
        let interval = 4.0 * PACKET_BYTES / self.controller.get_delivery_rate();
        let time = self.last_probe.sent_at + interval.clamp(PROBE_INTERVAL.0, PROBE_INTERVAL.1);
        (self.is_transferring() && self.suspended_at < Some(self.last_heard_at))
            .then(|| self.started_at + Duration::from_secs_f64(time))
    }

    /// Returns the sequence number of a new probe, which the caller must send at once.
    pub fn start_probe(&mut self) -> u64 {
        self.is_probe_queued = true;
        self.last_probe.sent_at = self.convert_time(Instant::now());
        self.last_probe.sequence += 1;
        self.last_probe.sequence
    }

    /// Ignores a report that is repeated, overtaken, or for no probe.
    pub fn record_report(&mut self, sequence: u64, clock_micros: u64, received_bytes: u64) {
        while let Some(probe) = (self.probes).pop_front_if(|probe| probe.sequence <= sequence) {
            if probe.sequence == sequence {
                let sample = Sample {
                    received_at: clock_micros as f64 / 1e6,
                    received_bytes: received_bytes as f64,
                    ..probe
                };
                let now = self.convert_time(Instant::now());
                self.controller.record_sample(now, sample);
            }
        }
    }

    fn compute_pacing_credit(&self, now: f64) -> f64 {
        let rate = self.controller.compute_pacing_rate();
        let limit = (rate * MAX_PACING_CREDIT.0).clamp(PACKET_BYTES, MAX_PACING_CREDIT.1);
        match self.controller.is_in_startup() {
            true => 0.0,
            false => (self.pacing_credit + (now - self.last_sent_at) * rate).clamp(-limit, limit),
        }
    }

    /// noq's pacer keeps only 10 ms of unused credit, so a process that is scheduled late would fall
    /// behind for good. Its rate is raised until the credit is used.
    fn compute_pacer_rate(&self) -> f64 {
        let rate = self.controller.compute_pacing_rate();
        let credit = self.compute_pacing_credit(self.convert_time(Instant::now()));
        rate * (1.0 + credit / (rate * 0.005).max(PACKET_BYTES)).clamp(0.7, 16.0)
    }

    fn record_packet(&mut self, now: f64, byte_count: u16) {
        self.pacing_credit = self.compute_pacing_credit(now) - f64::from(byte_count);
        let elapsed = (now - std::mem::replace(&mut self.last_sent_at, now)).max(0.0);
        self.allowed_bytes += elapsed * self.controller.compute_pacing_rate();
        self.in_flight_bytes += u64::from(byte_count);
        self.controller.sent_bytes += f64::from(byte_count);
        self.loss_counts = (
            self.loss_counts.0 * LOSS_DECAY + 1.0,
            self.loss_counts.1 * LOSS_DECAY,
        );
        if f64::from(byte_count) > 0.9 * PACKET_BYTES {
            self.last_full_packet_at = now;
        }
        if std::mem::take(&mut self.is_probe_queued) {
            self.last_probe.sent_at = now;
            self.last_probe.sent_bytes = self.controller.sent_bytes;
            self.last_probe.allowed_bytes = self.allowed_bytes;
            if self.probes.len() == MAX_PENDING_PROBES {
                self.probes.pop_front();
            }
            self.probes.push_back(self.last_probe);
        }
    }
}

/// noq locks `state` while it holds its own lock, so no method of noq may be called with `state` locked.
#[derive(Clone, Debug)]
pub(super) struct SharedPath {
    pub state: Arc<Mutex<PathState>>,
    /// Signals that a datagram may be due earlier than before.
    pub schedule_changed: Arc<Notify>,
}

impl SharedPath {
    pub fn new() -> Self {
        let state = PathState {
            controller: RateController::default(),
            last_heard_at: Instant::now(),
            last_acknowledged_at: Instant::now(),
            suspended_at: None,
            black_hole: BlackHoleDetector::default(),
            loss_counts: INITIAL_LOSS_COUNTS,
            last_lost_packet: 0,
            unacknowledged_times: VecDeque::new(),
            last_full_packet_at: 0.0,
            started_at: Instant::now(),
            resuming_until: Instant::now(),
            in_flight_bytes: 0,
            acknowledged_bytes: 0,
            allowed_bytes: 0.0,
            last_sent_at: 0.0,
            pacing_credit: 0.0,
            probes: VecDeque::new(),
            last_probe: Sample::default(),
            is_probe_queued: false,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            schedule_changed: Arc::default(),
        }
    }
}

/// The estimates outlive a change of address, which is usually a new NAT mapping of the same link.
impl ControllerFactory for SharedPath {
    fn build(self: Arc<Self>, _: std::time::Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for SharedPath {
    fn on_packet_sent(&mut self, now: std::time::Instant, byte_count: u16, _: u64) {
        let mut state = self.state.lock();
        let (now, was_transferring) = (state.convert_time(now), state.is_transferring());
        state.record_packet(now, byte_count);
        state.unacknowledged_times.push_back(now);
        if state.is_probe_due() || state.is_transferring() != was_transferring {
            self.schedule_changed.notify_one();
        }
    }

    fn on_ack(
        &mut self,
        now: std::time::Instant,
        sent_at: std::time::Instant,
        byte_count: u64,
        _: u64,
        _: bool,
        _: &RttEstimator,
    ) {
        let mut state = self.state.lock();
        state.last_heard_at = now.into();
        state.last_acknowledged_at = now.into();
        state.acknowledged_bytes += byte_count;
        state.black_hole.record_acknowledgment(byte_count);
        let (now, sent_at) = (state.convert_time(now), state.convert_time(sent_at));
        while (state
            .unacknowledged_times
            .pop_front_if(|time| *time <= sent_at))
        .is_some()
        {}
        (state.controller).record_acknowledgment(now, sent_at, byte_count as f64);
    }

    fn on_end_acks(&mut self, _: std::time::Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.state.lock().in_flight_bytes = in_flight;
    }

    fn on_packet_lost(&mut self, byte_count: u16, number: u64, now: std::time::Instant) {
        let mut state = self.state.lock();
        state.black_hole.record_loss(now, byte_count);
        state.in_flight_bytes = state.in_flight_bytes.saturating_sub(byte_count.into());
        if std::mem::replace(&mut state.last_lost_packet, number) + 1 != number {
            state.loss_counts.1 += 1.0;
        }
        state.controller.record_loss(byte_count.into());
    }

    fn on_congestion_event(
        &mut self,
        _: std::time::Instant,
        _: std::time::Instant,
        _: bool,
        _: bool,
        _: u64,
        _: u64,
    ) {
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// noq sends neither acknowledgments nor control messages while this window is full. The
    /// controller's window is therefore applied to writes on the bulk stream.
    fn window(&self) -> u64 {
        2 * u64::from(MAX_WINDOW_BYTES)
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.window();
        metrics.pacing_rate = Some(self.state.lock().compute_pacer_rate() as u64);
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
