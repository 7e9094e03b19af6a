//! Reports what a connection between sites delivers while bulk data waits for it. An idle one has no timer.

use std::time::Duration;

use super::{Connection, Report};
use crate::multipath::{SubflowId, planner::Load};

/// The indexes of the two directions.
pub(crate) const SENT: usize = 0;
pub(crate) const RECEIVED: usize = 1;
const TICK_DURATION: Duration = Duration::from_millis(250);
/// With more unacknowledged bytes, the path has bulk data even if the outbox is empty.
const MIN_BUSY_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct LoadMeter {
    pub is_enabled: bool,
    /// Whether reading has waited for the node since the last report of delays.
    pub has_blocked: bool,
    next_delays_at: Duration,
    /// The start of the current tick.
    started_at: Option<Duration>,
    loads: [Load; 2],
    /// The bytes that the connection itself had delivered by then, and whether it was busy.
    previous: [(u64, bool); 2],
}

impl LoadMeter {
    pub fn get_deadline(&self) -> Duration {
        (self.started_at).map_or(Duration::MAX, |time| time + TICK_DURATION)
    }
}

impl Connection {
    pub(super) fn record_further_bytes(
        &mut self,
        direction: usize,
        id: SubflowId,
        byte_count: u64,
    ) {
        if id != SubflowId::PRIMARY {
            *self.load.loads[direction]
                .byte_counts
                .entry(id)
                .or_default() += byte_count;
        }
    }

    /// For each direction, the bytes that the connection itself has delivered, and whether bulk data waits.
    fn measure_directions(&self) -> [(u64, bool); 2] {
        let (acknowledged_bytes, in_flight_bytes) = match self.carrier.as_quic() {
            Some(streams) => streams.count_sent_bytes(),
            None => self.window.count_sent_bytes(),
        };
        let has_segments = (self.subflows.sender.as_ref()).is_some_and(|(sender, outbox)| {
            sender.has_outstanding_segments() || outbox.has_bulk_messages()
        });
        let is_sending =
            has_segments || self.outbox.has_bulk_messages() || in_flight_bytes > MIN_BUSY_BYTES;
        let is_receiving = self.subflows.receiver.has_waiting_segments()
            || (self.readers.iter()).any(|reader| reader.inbox.get_partial_length().is_some());
        let received_bytes = self
            .readers
            .iter()
            .map(|reader| reader.consumed_count)
            .sum();
        [
            (acknowledged_bytes, is_sending),
            (received_bytes, is_receiving),
        ]
    }

    /// Between hubs, reports the delays of a ping that took `round_trip`, and arrived at `peer_time` on the peer's clock.
    pub(super) fn report_one_way_delays(
        &mut self,
        now: Duration,
        round_trip: Duration,
        peer_time: Duration,
    ) {
        if !self.window.is_mesh || now < self.load.next_delays_at {
            return;
        }
        self.load.next_delays_at = now + TICK_DURATION;
        let return_delay = now.as_secs_f64() - peer_time.as_secs_f64();
        // Behind bulk data, a ping also waits for a peer that has stopped reading.
        let is_sending = self.measure_directions()[SENT].1 || self.load.previous[SENT].1;
        self.report(Report::OneWayDelays([
            (!is_sending).then_some(round_trip.as_secs_f64() - return_delay),
            (!self.load.has_blocked).then_some(return_delay),
        ]));
        self.load.has_blocked = false;
    }

    /// Starts a tick if the connection has become busy, and returns whether it did.
    pub(super) fn start_load_tick(&mut self) -> bool {
        if self.load.started_at.is_none()
            && (self.load.is_enabled || self.subflows.sender.is_some())
        {
            self.load.previous = self.measure_directions();
            let is_busy = self.load.previous.iter().any(|(_, is_busy)| *is_busy);
            self.load.started_at = is_busy.then(|| self.started_at.elapsed());
            return is_busy;
        }
        false
    }

    pub(super) fn finish_load_tick(&mut self, now: Duration) {
        let Some(started_at) = self
            .load
            .started_at
            .filter(|_| now >= self.load.get_deadline())
        else {
            return;
        };
        let (current, mut loads) = (
            self.measure_directions(),
            std::mem::take(&mut self.load.loads),
        );
        for ((load, current), previous) in loads.iter_mut().zip(current).zip(self.load.previous) {
            load.is_busy = current.1 || previous.1;
            (load.byte_counts).insert(SubflowId::PRIMARY, current.0 - previous.0);
        }
        loads[SENT].is_drained = self.subflows.sender.is_none() && !self.outbox.has_bulk_messages();
        if self.carrier.as_quic().is_none() {
            loads[SENT].unreported_bytes = self.window.compute_batch_length() as u64;
        }
        self.load.previous = current;
        self.load.started_at = loads.iter().any(|load| load.is_busy).then_some(now);
        self.report(Report::Loads(now - started_at, Box::new(loads)));
    }
}
