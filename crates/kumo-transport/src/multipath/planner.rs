//! Decides on a relay which further uplinks to use, and whether another device or TCP should replace its own.
//!
//! 1. A few small probes show which devices have another uplink: their round trip differs from the relay's, most of all
//!    while the relay's uplink has a queue.
//! 2. While that uplink is saturated, those devices forward subflows. So does TCP beside a slow QUIC link.
//! 3. A subflow that adds nothing is closed. One that is several times faster replaces the uplink.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kumo_log::PublicKey;
use kumo_sync::{fetch::Backoff, replication::MAX_SLOW_RATE};

use super::{MAX_FURTHER_SUBFLOWS, MAX_RATE_RATIO, SubflowId};
use crate::connection::load::SENT;

/// The probes of one device in a round, and the time between them.
pub(crate) const PROBE_TRAIN: (u32, Duration) = (3, Duration::from_millis(50));
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// The size of a probe with its IP header.
const PROBE_BYTES: u64 = 80;
const MAX_DEVICES_PER_ROUND: usize = 8;
/// After a measurement, a saturated uplink carries this many times its bytes before the next.
const BYTES_PER_MEASUREMENT_BYTE: u64 = 50;
/// What a subflow's handshake costs in each direction.
const HANDSHAKE_BYTES: u64 = 3_000;
/// How long after a device's last probes an idle uplink probes it, and a saturated one.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(3_600);
const LOADED_PROBE_INTERVAL: Duration = Duration::from_secs(300);
/// A round can meet a moment with no queue, so a site whose devices fit one round repeats it once, after this long.
const REPEATED_PROBE_DELAY: Duration = Duration::from_secs(2);
/// The time for a new uplink and its site to settle before an idle round.
const IDLE_PROBE_DELAY: Duration = Duration::from_secs(5);
/// Round trips that differ by less, besides a share of their length, may be those of one uplink.
const MIN_ROUND_TRIP_DIFFERENCE: Duration = Duration::from_millis(20);
/// The same if the device's is the longer one, which its busy processor can cause.
const MIN_LONGER_ROUND_TRIP_DIFFERENCE: Duration = Duration::from_millis(200);
/// An uplink with this round trip is given up for one whose round trip is this many times shorter.
const LONG_ROUND_TRIP: (Duration, u32) = (Duration::from_millis(200), 4);
/// An uplink is saturated once it has been busy for this long, besides 1.5 round trips.
const SATURATION_DELAY: Duration = Duration::from_millis(450);
/// TCP is tried after this long a saturation of a QUIC link with less than this rate, and after the last duration otherwise.
const TCP_TRIAL: (Duration, f64, Duration) =
    (Duration::from_secs(10), 40e3, Duration::from_secs(60));
/// The bytes that a saturated uplink carries before that trial.
const MIN_TCP_TRIAL_BYTES: u64 = 48 << 10;
/// The delay before a carrier is tried again whose subflow added nothing or failed.
const TRIAL_DELAY: Backoff = Backoff::new(Duration::from_secs(300), Duration::from_secs(86_400));
/// Subflows are kept if they raise the rate by this factor.
const MIN_GAIN: f64 = 1.2;
/// The ratio of rates from which a device's uplink replaces the relay's after the transfer, and TCP replaces QUIC.
const MIN_REPLACEMENT_RATIOS: (f64, f64) = (3.0, 2.0);
/// The bytes from which a subflow's rate can replace the uplink in the middle of a transfer.
const MIN_REPLACEMENT_BYTES: u64 = 128 << 10;
/// How long subflows stay open without saturation, since a transfer has pauses.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The relay's link to a hub.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Uplink {
    pub round_trip: Duration,
    pub is_quic: bool,
}

/// What a further subflow runs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Carrier {
    /// The uplink of another device of the site.
    Device(PublicKey),
    /// A TCP connection of the relay itself.
    Tcp,
}

/// One direction of a link during one tick.
#[derive(Clone, Debug, Default)]
pub(crate) struct Load {
    /// Whether bulk data waited for the link at the end of the tick, or of the one before.
    pub is_busy: bool,
    /// Whether all of that data was already in flight. On a long path, that also holds for a steady flow of small writes.
    pub is_drained: bool,
    /// The bytes that each subflow has delivered.
    pub byte_counts: BTreeMap<SubflowId, u64>,
    /// How many more bytes the primary subflow may have delivered without an acknowledgment.
    pub unreported_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Have these devices and the relay itself measure their round trip to the hub.
    Probe(Vec<PublicKey>),
    Open(SubflowId, Carrier),
    Close(SubflowId, Carrier),
    Replace {
        carrier: Carrier,
        is_rate_measured: bool,
    },
}

/// What is known about a carrier. It outlives the uplink.
#[derive(Debug, Default)]
struct Record {
    is_separate: bool,
    /// Whether its last subflow raised the rate.
    is_proven: bool,
    idle_probe_at: Duration,
    loaded_probe_at: Duration,
    /// Whether the next probes under load repeat the last ones.
    is_repeating: bool,
    trial_at: Duration,
    failure_count: u32,
}

#[derive(Debug)]
struct Round {
    started_at: Duration,
    is_loaded: bool,
    /// The time that the round's probes take on the uplink.
    transmission_time: Duration,
    own_round_trip: Option<Duration>,
    /// The devices that have yet to be compared, each with its answer.
    round_trips: BTreeMap<PublicKey, Option<Duration>>,
    has_answer: bool,
}

/// The bytes of a subflow since `started_at`.
#[derive(Clone, Copy, Debug)]
struct Meter {
    started_at: Duration,
    byte_count: u64,
}

impl Meter {
    fn start(now: Duration) -> Self {
        Self {
            started_at: now,
            byte_count: 0,
        }
    }

    fn compute_rate(&self, now: Duration) -> f64 {
        self.byte_count as f64 / now.saturating_sub(self.started_at).as_secs_f64().max(0.1)
    }
}

/// Compares the subflows in one direction with the primary one alone.
#[derive(Debug)]
struct Comparison {
    direction: usize,
    /// The least and the greatest rate of the primary subflow before there were others.
    earlier_rates: (f64, f64),
    /// The meters start anew at this time, when the subflows' windows have grown.
    warmup_end: Option<Duration>,
    meters: BTreeMap<SubflowId, Meter>,
}

#[derive(Debug, Default)]
pub(crate) struct Planner {
    uplink: Option<Uplink>,
    devices: Vec<PublicKey>,
    records: BTreeMap<Carrier, Record>,
    idle_round_at: Duration,
    round: Option<Round>,
    /// The primary subflow of each direction since that became busy.
    busy_meters: [Option<Meter>; 2],
    /// For how much of that time all data was in flight.
    drained_durations: [Duration; 2],
    unreported_bytes: [u64; 2],
    /// The bytes that saturated uplinks have yet to carry before another measurement.
    debt_bytes: u64,
    /// The further subflows, and whether each is open.
    subflows: BTreeMap<SubflowId, (Carrier, bool)>,
    subflow_count: u64,
    comparison: Option<Comparison>,
    /// The carrier that replaces the uplink once the transfer ends.
    replacement: Option<Carrier>,
    idle_at: Duration,
    actions: VecDeque<Action>,
}

impl Planner {
    /// Ends all measurements and subflows of the previous uplink.
    pub fn replace_uplink(&mut self, now: Duration, uplink: Option<Uplink>) {
        self.close_subflows();
        (self.uplink, self.idle_round_at) = (uplink, now + IDLE_PROBE_DELAY);
        (self.round, self.busy_meters, self.replacement) = (None, [None; 2], None);
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        if let Some(uplink) = &mut self.uplink {
            uplink.round_trip = round_trip;
        }
    }

    /// Sets the devices of the site that are linked to this one, and can forward a subflow.
    pub fn set_devices(&mut self, now: Duration, devices: Vec<PublicKey>) {
        if devices == self.devices {
            return;
        }
        for (id, (carrier, _)) in self.subflows.clone() {
            if matches!(carrier, Carrier::Device(key) if !devices.contains(&key)) {
                self.close_subflow(id);
            }
        }
        for key in &devices {
            self.records.entry(Carrier::Device(*key)).or_default();
        }
        (self.devices, self.idle_round_at) = (devices, now + IDLE_PROBE_DELAY);
    }

    pub fn get_carrier(&self, id: SubflowId) -> Option<Carrier> {
        self.subflows.get(&id).map(|(carrier, _)| *carrier)
    }

    /// Records the round trip that `device` has measured, or the relay itself if that is `None`.
    pub fn record_round_trip(&mut self, device: Option<PublicKey>, round_trip: Duration) {
        let Some(round) = &mut self.round else { return };
        round.has_answer = true;
        match device {
            None => round.own_round_trip = Some(round_trip),
            Some(key) => drop((round.round_trips.entry(key)).and_modify(|v| *v = Some(round_trip))),
        }
    }

    /// Returns whether subflow `id` was being opened.
    pub fn handle_opened(&mut self, now: Duration, id: SubflowId) -> bool {
        let (Some((_, is_open @ false)), Some(uplink)) = (self.subflows.get_mut(&id), self.uplink)
        else {
            return false;
        };
        *is_open = true;
        if self.comparison.is_none()
            && let Some((direction, meter)) = self.find_saturated_direction(now)
        {
            let byte_count = meter.byte_count + self.unreported_bytes[direction];
            // The first acknowledgment of an upload takes a round trip.
            let end = now - uplink.round_trip * u32::from(direction == SENT);
            let max_rate = Meter {
                byte_count,
                ..meter
            }
            .compute_rate(end);
            self.comparison = Some(Comparison {
                direction,
                earlier_rates: (meter.compute_rate(end), max_rate),
                warmup_end: None,
                meters: [(SubflowId::PRIMARY, Meter::start(now))].into(),
            });
        }
        if let Some(comparison) = &mut self.comparison {
            comparison.warmup_end = Some(now + compute_period(uplink));
            comparison.meters.insert(id, Meter::start(now));
        }
        true
    }

    /// Reports that subflow `id` could not be opened, or has ended.
    pub fn handle_failed(&mut self, now: Duration, id: SubflowId) {
        let Some(carrier) = self.get_carrier(id) else {
            return;
        };
        let record = self.records.entry(carrier).or_default();
        (record.is_separate, record.is_proven) = (false, false);
        record.trial_at = now + TRIAL_DELAY.compute_delay(record.failure_count);
        record.failure_count += 1;
        self.debt_bytes += HANDSHAKE_BYTES * BYTES_PER_MEASUREMENT_BYTE;
        self.close_subflow(id);
    }

    /// Records a tick of the uplink, with its upload at index 0 and its download at 1.
    pub fn record_loads(&mut self, now: Duration, duration: Duration, loads: &[Load; 2]) {
        for (direction, load) in loads.iter().enumerate() {
            self.unreported_bytes[direction] = load.unreported_bytes;
            let meter = &mut self.busy_meters[direction];
            let drained_duration = &mut self.drained_durations[direction];
            *drained_duration = match meter {
                Some(_) => *drained_duration + duration * u32::from(load.is_drained),
                None => Duration::ZERO,
            };
            if !load.is_busy {
                *meter = None;
                self.comparison
                    .take_if(|comparison| comparison.direction == direction);
                continue;
            }
            let byte_count = load
                .byte_counts
                .get(&SubflowId::PRIMARY)
                .map_or(0, |count| *count);
            meter
                .get_or_insert(Meter::start(now.saturating_sub(duration)))
                .byte_count += byte_count;
            self.debt_bytes = self.debt_bytes.saturating_sub(byte_count);
            self.idle_at = now + IDLE_TIMEOUT;
        }
        if let Some(comparison) = &mut self.comparison {
            for (id, byte_count) in &loads[comparison.direction].byte_counts {
                (comparison.meters.entry(*id)).and_modify(|meter| meter.byte_count += byte_count);
            }
            self.compare_subflows(now);
        }
    }

    /// Returns the next action that is due at `now`. Call it after every input, and at [`Self::next_deadline`].
    pub fn poll_action(&mut self, now: Duration) -> Option<Action> {
        if let Some(uplink) = self.uplink.filter(|_| self.actions.is_empty()) {
            self.compare_round_trips(now, uplink);
            match self.find_saturated_direction(now) {
                Some((direction, meter)) => self.plan_transfer(now, uplink, direction, meter),
                None => self.plan_idle_time(now, uplink),
            }
        }
        self.take_action()
    }

    /// Returns an action that is planned already.
    pub fn take_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let uplink = self.uplink.filter(|_| self.is_idle())?;
        let probe_time = match &self.round {
            Some(round) => Some(round.started_at + PROBE_TIMEOUT),
            None => self.find_idle_round_time(uplink),
        };
        let idle_time =
            (!self.subflows.is_empty() || self.replacement.is_some()).then_some(self.idle_at);
        probe_time.into_iter().chain(idle_time).min()
    }

    /// While this does not hold, the uplink reports its load several times per second.
    fn is_idle(&self) -> bool {
        self.busy_meters.iter().all(Option::is_none)
    }

    fn find_saturated_direction(&self, now: Duration) -> Option<(usize, Meter)> {
        let delay = SATURATION_DELAY + self.uplink?.round_trip * 3 / 2;
        self.busy_meters
            .iter()
            .enumerate()
            .find_map(|(direction, meter)| {
                let meter = meter.filter(|meter| now >= meter.started_at + delay)?;
                (meter.compute_rate(now) < MAX_SLOW_RATE as f64).then_some((direction, meter))
            })
    }

    fn iter_device_records(&self) -> impl Iterator<Item = (PublicKey, &Record)> {
        (self.devices.iter()).map(|key| (*key, &self.records[&Carrier::Device(*key)]))
    }

    fn find_idle_round_time(&self, uplink: Uplink) -> Option<Duration> {
        let times = self
            .iter_device_records()
            .map(|(_, record)| record.idle_probe_at);
        let time = times.min()?.max(self.idle_round_at);
        (uplink.round_trip >= LONG_ROUND_TRIP.0).then_some(time)
    }

    fn plan_idle_time(&mut self, now: Duration, uplink: Uplink) {
        if !self.is_idle() {
            return;
        }
        if now >= self.idle_at {
            self.close_subflows();
            if let Some(carrier) = self.replacement {
                self.replace_carrier(carrier, true);
            }
        }
        if self.round.is_none()
            && self
                .find_idle_round_time(uplink)
                .is_some_and(|time| time <= now)
        {
            self.start_round(now, None, |record| record.idle_probe_at);
        }
    }

    fn plan_transfer(&mut self, now: Duration, uplink: Uplink, direction: usize, meter: Meter) {
        let separate = (self.iter_device_records())
            .filter(|(_, record)| record.is_separate && now >= record.trial_at)
            .map(|(key, _)| Carrier::Device(key));
        for carrier in Vec::from_iter(separate) {
            self.open_subflow(carrier);
        }
        if self.round.is_some() || self.debt_bytes > 0 {
            return;
        }
        let rate = meter.compute_rate(now);
        self.start_round(now, Some(rate), |record| match record.is_separate {
            true => Duration::MAX,
            false => record.loaded_probe_at.max(record.trial_at),
        });
        let (short_delay, max_rate, long_delay) = TCP_TRIAL;
        let delay = if rate < max_rate {
            short_delay
        } else {
            long_delay
        };
        if uplink.is_quic
            && self.subflows.is_empty()
            && now >= meter.started_at + delay
            && 4 * self.drained_durations[direction] < 3 * (now - meter.started_at)
            && meter.byte_count >= MIN_TCP_TRIAL_BYTES
            && now >= self.records.entry(Carrier::Tcp).or_default().trial_at
        {
            self.open_subflow(Carrier::Tcp);
        }
    }

    /// Probes the devices for which `get_due_time` has passed. `rate` is that of the uplink, if it is saturated.
    fn start_round(
        &mut self,
        now: Duration,
        rate: Option<f64>,
        get_due_time: impl Fn(&Record) -> Duration,
    ) {
        let times = self
            .iter_device_records()
            .map(|(key, record)| (get_due_time(record), key));
        let mut due = Vec::from_iter(times.filter(|(time, _)| *time <= now));
        due.sort();
        let keys = Vec::from_iter(due.iter().take(MAX_DEVICES_PER_ROUND).map(|(_, key)| *key));
        if keys.is_empty() {
            return;
        }
        for key in &keys {
            let record = self.records.entry(Carrier::Device(*key)).or_default();
            record.idle_probe_at = now + IDLE_PROBE_INTERVAL;
            if rate.is_some() {
                record.is_repeating =
                    !record.is_repeating && self.devices.len() <= MAX_DEVICES_PER_ROUND;
                record.loaded_probe_at = match record.is_repeating {
                    true => now + REPEATED_PROBE_DELAY,
                    false => now + LOADED_PROBE_INTERVAL,
                };
            }
        }
        let byte_count = (keys.len() as u64 + 1) * PROBE_BYTES;
        if rate.is_some() {
            self.debt_bytes += byte_count * u64::from(PROBE_TRAIN.0) * BYTES_PER_MEASUREMENT_BYTE;
        }
        // The rate is unknown until the first acknowledgment.
        let seconds = rate.map_or(0.0, |rate| byte_count as f64 / rate.max(8e3));
        self.round = Some(Round {
            started_at: now,
            is_loaded: rate.is_some(),
            transmission_time: Duration::from_secs_f64(seconds),
            own_round_trip: None,
            round_trips: keys.iter().map(|key| (*key, None)).collect(),
            has_answer: false,
        });
        self.actions.push_back(Action::Probe(keys));
    }

    fn compare_round_trips(&mut self, now: Duration, uplink: Uplink) {
        let Some(mut round) = self.round.take() else {
            return;
        };
        let waited = (now - round.started_at).saturating_sub(PROBE_TRAIN.0 * PROBE_TRAIN.1);
        let (own, is_own_known) = (
            round.own_round_trip.unwrap_or(waited),
            round.own_round_trip.is_some(),
        );
        let margin = round.transmission_time + uplink.round_trip / 32;
        round.round_trips.retain(|key, round_trip| {
            let Some(round_trip) = *round_trip else {
                return true;
            };
            let is_shorter = round_trip + MIN_ROUND_TRIP_DIFFERENCE + margin < own;
            if !is_shorter && !is_own_known {
                return true;
            }
            let carrier = Carrier::Device(*key);
            let base = own.min(uplink.round_trip);
            if base >= LONG_ROUND_TRIP.0.max(round_trip * LONG_ROUND_TRIP.1) && !round.is_loaded {
                self.replace_carrier(carrier, false);
            } else if !is_own_known && !round.is_loaded {
                return true;
            }
            let is_longer = round_trip > own * 5 / 4 + MIN_LONGER_ROUND_TRIP_DIFFERENCE + margin;
            self.records.entry(carrier).or_default().is_separate |= is_shorter || is_longer;
            false
        });
        if now < round.started_at + PROBE_TIMEOUT {
            self.round = (!round.round_trips.is_empty()).then_some(round);
        } else if round.is_loaded && !round.has_answer {
            // UDP does not reach the hub, so only a subflow can tell.
            let records = self.iter_device_records();
            if let Some((key, _)) = records.min_by_key(|(_, record)| record.trial_at) {
                self.records
                    .entry(Carrier::Device(key))
                    .or_default()
                    .is_separate = true;
            }
        }
    }

    fn compare_subflows(&mut self, now: Duration) {
        let (Some(comparison), Some(uplink)) = (&mut self.comparison, self.uplink) else {
            return;
        };
        let meters = &comparison.meters;
        let primary = meters[&SubflowId::PRIMARY];
        let (earlier_rate, max_earlier_rate) = comparison.earlier_rates;
        let reference_rate = max_earlier_rate.max(primary.compute_rate(now));
        let further = meters
            .iter()
            .filter_map(|(id, meter)| Some((self.subflows.get(id)?.0, *meter)));
        let Some((carrier, fastest)) =
            further.max_by_key(|(_, meter)| meter.compute_rate(now) as u64)
        else {
            return;
        };
        let ratio = fastest.compute_rate(now) / reference_rate.max(1.0);
        if ratio >= MAX_RATE_RATIO && fastest.byte_count >= MIN_REPLACEMENT_BYTES {
            // Every segment waits for the bytes that the slow connection had taken before.
            self.comparison = None;
            return self.replace_carrier(carrier, true);
        }
        if let Some(end) = comparison.warmup_end {
            if now >= end {
                comparison.warmup_end = None;
                (comparison.meters.values_mut()).for_each(|meter| *meter = Meter::start(now));
            }
            return;
        }
        // A slow subflow must deliver several segments.
        let byte_count: u64 = meters.values().map(|meter| meter.byte_count).sum();
        if now < primary.started_at + compute_period(uplink) || byte_count < MIN_TCP_TRIAL_BYTES {
            return;
        }
        let total_rate = Meter {
            byte_count,
            ..primary
        }
        .compute_rate(now);
        let ids = Vec::from_iter(meters.keys().copied());
        self.comparison = None;
        let min_ratio = match carrier {
            Carrier::Device(_) => MIN_REPLACEMENT_RATIOS.0,
            Carrier::Tcp => MIN_REPLACEMENT_RATIOS.1,
        };
        if total_rate < MIN_GAIN * earlier_rate {
            ids.into_iter().for_each(|id| self.handle_failed(now, id));
            // The probes have misled, and the primary subflow has had only a share of its rate.
            for record in self.records.values_mut() {
                record.is_separate = record.is_proven;
                record.loaded_probe_at = now + LOADED_PROBE_INTERVAL;
            }
            self.busy_meters = self
                .busy_meters
                .map(|meter| meter.and(Some(Meter::start(now))));
            return;
        }
        for (carrier, _) in ids.iter().filter_map(|id| self.subflows.get(id)) {
            let record = self.records.entry(*carrier).or_default();
            (record.is_proven, record.failure_count) = (true, 0);
        }
        if ratio >= min_ratio {
            self.replacement = Some(carrier);
        }
    }

    fn replace_carrier(&mut self, carrier: Carrier, is_rate_measured: bool) {
        self.replacement = None;
        self.actions.push_back(Action::Replace {
            carrier,
            is_rate_measured,
        });
    }

    fn open_subflow(&mut self, carrier: Carrier) {
        if self.subflows.len() < MAX_FURTHER_SUBFLOWS
            && self.subflows.values().all(|(other, _)| *other != carrier)
        {
            self.subflow_count += 1;
            let id = SubflowId(self.subflow_count);
            self.subflows.insert(id, (carrier, false));
            self.actions.push_back(Action::Open(id, carrier));
        }
    }

    fn close_subflow(&mut self, id: SubflowId) {
        if let Some((carrier, _)) = self.subflows.remove(&id) {
            self.actions.push_back(Action::Close(id, carrier));
        }
        self.comparison.take_if(|_| self.subflows.is_empty());
    }

    fn close_subflows(&mut self) {
        for id in Vec::from_iter(self.subflows.keys().copied()) {
            self.close_subflow(id);
        }
    }
}

/// How long a new subflow's window grows, and how long its rate is then measured.
fn compute_period(uplink: Uplink) -> Duration {
    Duration::from_secs(1) + 3 * uplink.round_trip
}
