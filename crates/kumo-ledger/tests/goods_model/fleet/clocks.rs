//! Each machine's boot clock and wall clock, as functions of the physical time.

use kumo_clock::{ClockId, ClockSample, ClockState, ClockTracker, SystemReading};
use rand::RngExt;
use serde_json::json;

use super::{Fleet, HUB_COUNT, Precheck, START_MS};
use crate::faults::Fault;

#[derive(Clone, Default)]
pub struct MachineClock {
    pub tracker: ClockTracker,
    /// The rate error of both clocks, in parts per million.
    pub drift_ppm: i64,
    wall_error_ms: i64,
    boot_origin_ms: i64,
    boot_count: u64,
}

impl MachineClock {
    pub(super) fn start_process(&mut self, random_id: [u8; 8]) {
        self.tracker
            .start_process(Some(self.boot_count.to_string()), ClockId(random_id));
    }

    /// Returns the corrected wall clock and the state at the physical time `now_ms`.
    pub(super) fn read_at(&mut self, now_ms: i64) -> (i64, ClockState) {
        let time_ms = now_ms + (now_ms - START_MS) * self.drift_ppm / 1_000_000;
        let wall_clock_ms = time_ms + self.wall_error_ms;
        let boot_clock_ms = time_ms - self.boot_origin_ms;
        let state = self.tracker.read_clock(SystemReading {
            boot_clock_ms,
            wall_clock_ms,
        });
        (wall_clock_ms + state.correction_ms, state)
    }
}

impl Fleet {
    pub fn set_wall_clock_error(&mut self, node: usize, error_ms: i64) {
        self.trace_event(|| format!("set the clock error of node {node} to {error_ms} ms"));
        let clock = &mut self.nodes[node].clock;
        if self.fault == Some(Fault::ClockStepsAreUndetected) {
            clock.boot_origin_ms -= error_ms - clock.wall_error_ms;
        }
        clock.wall_error_ms = error_ms;
    }

    pub fn reboot_machine(&mut self, node: usize) {
        self.trace_event(|| format!("reboot node {node}"));
        let clock = &mut self.nodes[node].clock;
        (clock.boot_origin_ms, clock.boot_count) = (self.now_ms, clock.boot_count + 1);
        self.restart_process(node);
    }

    /// Does what the sampler of `node` does when it reaches a hub.
    pub fn sample_hub_clock(&mut self, node: usize) {
        let hub = match node < HUB_COUNT {
            true => (node + 1) % HUB_COUNT,
            false => self.random.random_range(0..HUB_COUNT),
        };
        let [request_ms, response_ms] = [(); 2].map(|()| self.random.random_range(0..5_000));
        let [start, answer, end] =
            [(node, -request_ms), (hub, 0), (node, response_ms)].map(|(node, delay_ms)| {
                self.nodes[node]
                    .clock
                    .read_at(self.now_ms + delay_ms)
                    .1
                    .reading
            });
        let mut sample = ClockSample::from_round_trip(start, answer, end).unwrap();
        if self.fault == Some(Fault::HubClocksAreTrusted) {
            sample.hub.clock = ClockId::default();
        }
        let clock = &mut self.nodes[node].clock;
        if node < HUB_COUNT {
            return clock.tracker.record_hub_sample(start.clock, sample);
        }
        clock.tracker.record_sample(start.clock, sample);
        let (_, state) = clock.read_at(self.now_ms);
        if clock.tracker.needs_evidence_entry()
            && self
                .write_entry(node, &json!({"type": "clock.verify"}), Precheck::On)
                .is_some()
        {
            self.nodes[node].clock.tracker.record_evidence_entry(state);
        }
    }
}
