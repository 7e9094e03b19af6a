//! Assigns segments to subflows, and repeats those that a subflow has lost or would deliver too late.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::DecodeError;

use super::{
    MAX_RATE_RATIO, REORDER_WINDOW_BYTES, SubflowId,
    message::{Acknowledgment, MAX_SEGMENT_BYTES, Segment},
    receiver::SEGMENT_OVERHEAD_BYTES,
};

/// A subflow's window until it has acknowledged that much, and its smallest one afterwards.
const INITIAL_WINDOW_BYTES: u64 = 32 << 10;
const MIN_WINDOW_BYTES: u64 = 8 << 10;
/// A segment takes about this many seconds of its subflow. The window allows that besides two round trips.
const SEGMENT_SECONDS: f64 = 0.1;
const MIN_SEGMENT_BYTES: usize = 4 << 10;
/// The round trip of a subflow until it is measured.
const ASSUMED_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A subflow has stalled if it acknowledges nothing for this long, besides multiples of its latency.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// An idle subflow repeats a segment that has been in flight for this long, besides multiples of its own latency.
const REPEAT_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Transmission {
    sequence: u64,
    byte_count: u64,
    sent_at: Duration,
    /// The subflow's `delivered_bytes` at `sent_at`.
    delivered_bytes: u64,
    is_window_limited: bool,
}

#[derive(Debug, Default)]
struct Subflow {
    in_flight: VecDeque<Transmission>,
    in_flight_bytes: u64,
    acknowledged_count: u64,
    delivered_bytes: u64,
    /// The time of the last acknowledgment, or of the first transmission after it.
    progress_at: Duration,
    /// A round trip after the first acknowledgment. The rate is only a lower bound before then.
    measured_at: Option<Duration>,
    min_round_trip: Option<Duration>,
    /// The highest delivery rates of the current and the previous period, in bytes per second.
    max_rates: [f64; 2],
    period_end: Duration,
}

impl Subflow {
    fn get_rate(&self) -> f64 {
        self.max_rates[0].max(self.max_rates[1])
    }

    fn get_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or(ASSUMED_ROUND_TRIP)
    }

    fn has_room(&self) -> bool {
        let size = self.get_rate() * (2.0 * self.get_round_trip().as_secs_f64() + SEGMENT_SECONDS);
        let initial_size = INITIAL_WINDOW_BYTES.saturating_sub(self.delivered_bytes);
        self.in_flight_bytes < (size as u64).max(initial_size).max(MIN_WINDOW_BYTES)
    }

    /// How long `byte_count` bytes take to be acknowledged.
    fn estimate_latency(&self, byte_count: u64) -> Duration {
        let seconds = byte_count as f64 / self.get_rate().max(MIN_SEGMENT_BYTES as f64);
        self.get_round_trip() + Duration::from_secs_f64(seconds)
    }

    fn is_stalled(&self, now: Duration) -> bool {
        self.in_flight.front().is_some_and(|first| {
            now > self.progress_at + STALL_TIMEOUT + 3 * self.estimate_latency(first.byte_count)
        })
    }

    fn record_delivery(&mut self, now: Duration, transmission: &Transmission) {
        self.in_flight_bytes -= transmission.byte_count;
        self.acknowledged_count += 1;
        self.delivered_bytes += transmission.byte_count;
        self.progress_at = now;
        let elapsed = (now - transmission.sent_at).max(Duration::from_millis(1));
        let round_trip = elapsed.min(self.min_round_trip.unwrap_or(elapsed));
        self.min_round_trip = Some(round_trip);
        if self.acknowledged_count == 1 {
            self.measured_at = Some(now + round_trip);
            // The first segments of the primary subflow have waited behind the link's earlier bytes.
            for later in &mut self.in_flight {
                later.sent_at = later.sent_at.max(now - round_trip);
            }
        }
        // Only a full window shows that the rate has fallen.
        if transmission.is_window_limited && now >= self.period_end {
            self.max_rates = [0.0, self.max_rates[0]];
            self.period_end = now + (4 * round_trip).max(Duration::from_secs(2));
        }
        let byte_count = self.delivered_bytes - transmission.delivered_bytes;
        self.max_rates[0] = self.max_rates[0].max(byte_count as f64 / elapsed.as_secs_f64());
    }
}

/// A segment that no subflow has acknowledged.
#[derive(Debug)]
struct Outstanding {
    segment: Segment,
    last_sent_at: Duration,
    subflows: Vec<SubflowId>,
}

#[derive(Debug)]
pub(crate) struct SegmentSender {
    subflows: BTreeMap<SubflowId, Subflow>,
    outstanding: BTreeMap<u64, Outstanding>,
    next_sequence: u64,
    sent_bytes: u64,
    consumed_bytes: u64,
}

impl SegmentSender {
    pub fn new(primary_round_trip: Option<Duration>) -> Self {
        let primary = Subflow {
            min_round_trip: primary_round_trip,
            ..Subflow::default()
        };
        Self {
            subflows: [(SubflowId::PRIMARY, primary)].into(),
            outstanding: BTreeMap::new(),
            next_sequence: 0,
            sent_bytes: 0,
            consumed_bytes: 0,
        }
    }

    pub fn add_subflow(&mut self, id: SubflowId) {
        self.subflows.entry(id).or_default();
    }

    /// Its segments in flight are repeated on the others.
    pub fn remove_subflow(&mut self, id: SubflowId) {
        self.subflows.remove(&id);
    }

    pub fn has_subflow(&self, id: SubflowId) -> bool {
        self.subflows.contains_key(&id)
    }

    /// While this holds, [`Self::poll_segment`] can return a segment only because time has passed.
    pub fn has_outstanding_segments(&self) -> bool {
        !self.outstanding.is_empty()
    }

    /// The bytes per second of the subflows besides the primary one.
    pub fn sum_further_rates(&self) -> u64 {
        let further = self.subflows.values().skip(1);
        further.map(Subflow::get_rate).sum::<f64>() as u64
    }

    /// Returns the bytes that `acknowledgment` reports as delivered on subflow `id`.
    pub fn handle_acknowledgment(
        &mut self,
        now: Duration,
        id: SubflowId,
        acknowledgment: Acknowledgment,
    ) -> Result<u64, DecodeError> {
        const ERROR: DecodeError = DecodeError::Invalid("acknowledgment of an unsent segment");
        let subflow = self.subflows.get_mut(&id).ok_or(ERROR)?;
        if acknowledgment.consumed_bytes > self.sent_bytes {
            return Err(ERROR);
        }
        self.consumed_bytes = self.consumed_bytes.max(acknowledgment.consumed_bytes);
        let previous_bytes = subflow.delivered_bytes;
        while subflow.acknowledged_count < acknowledgment.segment_count {
            let transmission = subflow.in_flight.pop_front().ok_or(ERROR)?;
            subflow.record_delivery(now, &transmission);
            self.outstanding.remove(&transmission.sequence);
        }
        Ok(subflow.delivered_bytes - previous_bytes)
    }

    /// Returns the next segment to send, and its subflow. `take_frames` returns new frames of about the given
    /// length, which follow `control_count` control messages.
    pub fn poll_segment(
        &mut self,
        now: Duration,
        is_primary_writable: bool,
        control_count: u64,
        take_frames: impl FnOnce(usize) -> Option<Bytes>,
    ) -> Option<(SubflowId, Segment)> {
        let usable = self.list_usable_subflows(now);
        let is_alone = self.subflows.len() == 1;
        let (&id, subflow) = (self.subflows.iter())
            .filter(|(id, subflow)| usable.contains(id) && (is_alone || subflow.has_room()))
            .filter(|(id, _)| is_primary_writable || **id != SubflowId::PRIMARY)
            .min_by_key(|(_, subflow)| subflow.estimate_latency(subflow.in_flight_bytes))?;
        let length = (subflow.get_rate() * SEGMENT_SECONDS) as usize;
        let repeat_delay = REPEAT_DELAY + 3 * subflow.estimate_latency(subflow.in_flight_bytes);
        let is_lost = |entry: &Outstanding| entry.subflows.iter().all(|id| !usable.contains(id));
        let is_late = |entry: &Outstanding| now > entry.last_sent_at + repeat_delay;
        let segment = (self.find_repetition(id, is_lost))
            .or_else(|| self.create_segment(length, control_count, take_frames))
            .or_else(|| self.find_repetition(id, is_late))?;
        if segment.needs_acknowledgment {
            self.record_transmission(now, id, &segment);
        }
        Some((id, segment))
    }

    /// The subflows that make progress and are not much slower than another. Without any, that is the primary one.
    fn list_usable_subflows(&self, now: Duration) -> Vec<SubflowId> {
        let subflows = self.subflows.iter();
        let active = subflows.filter(|(_, subflow)| !subflow.is_stalled(now));
        let rates = active.clone().map(|(_, subflow)| subflow.get_rate());
        let min_rate = rates.fold(0.0, f64::max) / MAX_RATE_RATIO;
        let usable = active.filter(|(_, subflow)| {
            subflow.measured_at.is_none_or(|time| now < time) || subflow.get_rate() >= min_rate
        });
        let ids = Vec::from_iter(usable.map(|(id, _)| *id));
        match ids.is_empty() {
            true => vec![SubflowId::PRIMARY],
            false => ids,
        }
    }

    fn find_repetition(
        &self,
        id: SubflowId,
        is_due: impl Fn(&Outstanding) -> bool,
    ) -> Option<Segment> {
        let mut entries = self.outstanding.values();
        let entry = entries.find(|entry| !entry.subflows.contains(&id) && is_due(entry))?;
        Some(entry.segment.clone())
    }

    fn create_segment(
        &mut self,
        length: usize,
        control_count: u64,
        take_frames: impl FnOnce(usize) -> Option<Bytes>,
    ) -> Option<Segment> {
        if self.sent_bytes - self.consumed_bytes >= REORDER_WINDOW_BYTES {
            return None;
        }
        let frames = take_frames(length.clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES))?;
        self.sent_bytes += frames.len() as u64 + SEGMENT_OVERHEAD_BYTES;
        self.next_sequence += 1;
        Some(Segment {
            sequence: self.next_sequence - 1,
            control_count,
            // The primary subflow loses nothing without ending the link.
            needs_acknowledgment: self.subflows.len() > 1,
            frames,
        })
    }

    fn record_transmission(&mut self, now: Duration, id: SubflowId, segment: &Segment) {
        let entry = (self.outstanding.entry(segment.sequence)).or_insert_with(|| Outstanding {
            segment: segment.clone(),
            last_sent_at: now,
            subflows: Vec::new(),
        });
        entry.last_sent_at = now;
        entry.subflows.push(id);
        let subflow = self.subflows.entry(id).or_default();
        if subflow.in_flight.is_empty() {
            subflow.progress_at = now;
        }
        let byte_count = segment.frames.len() as u64;
        subflow.in_flight_bytes += byte_count;
        subflow.in_flight.push_back(Transmission {
            sequence: segment.sequence,
            byte_count,
            sent_at: now,
            delivered_bytes: subflow.delivered_bytes,
            is_window_limited: !subflow.has_room(),
        });
    }
}
