//! A node's knowledge of its own clock.

use kumo_log::Hash;
use serde::{Deserialize, Serialize};

use crate::{ClockId, ClockReading, ClockSample, ClockState, HubSamples, MAX_STEP_MS};

/// A simultaneous reading of the operating system's clocks.
#[derive(Clone, Copy, Debug)]
pub struct SystemReading {
    /// Milliseconds since the boot, including suspension.
    pub boot_clock_ms: i64,
    /// Milliseconds since 1970, which may be wrong by any amount.
    pub wall_clock_ms: i64,
}

impl SystemReading {
    fn compute_origin_ms(self) -> i64 {
        self.wall_clock_ms.saturating_sub(self.boot_clock_ms)
    }
}

/// What is known of the present [`ClockId`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct CurrentClock {
    id: ClockId,
    /// The wall clock minus the boot clock, at the first reading.
    origin_ms: i64,
    /// The sample that entries carry. It changes at most daily while the hub's clock is the same.
    sample: Option<ClockSample>,
    has_writes_since_sample: bool,
    needs_evidence_entry: bool,
    /// Whether `sample` contradicts its predecessor. The clock ends once an entry says so.
    is_contradicted: bool,
}

/// Detects steps of the wall clock, and keeps the samples. A node stores it, so that a restart ends no clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockTracker {
    boot_id: Option<String>,
    next_id: ClockId,
    current: Option<CurrentClock>,
    hub_samples: HubSamples,
}

impl ClockTracker {
    /// Starts a process. `boot_id` is `None` if the boot is unknown, and `random_id` is new for each call.
    pub fn start_process(&mut self, boot_id: Option<String>, random_id: ClockId) {
        if boot_id.is_none() || boot_id != self.boot_id {
            self.current = None;
        }
        (self.boot_id, self.next_id) = (boot_id, random_id);
    }

    /// Returns the state for entries that are stamped with `system.wall_clock_ms`. A step starts a new clock.
    pub fn read_clock(&mut self, system: SystemReading) -> ClockState {
        let origin_ms = system.compute_origin_ms();
        (self.current).take_if(|current| current.origin_ms.abs_diff(origin_ms) > MAX_STEP_MS);
        let current = self.current.get_or_insert_with(|| {
            let hash = Hash::compute("kumo clock id 1", &[&self.next_id.0]);
            let next_id = ClockId(std::array::from_fn(|index| hash.0[index]));
            CurrentClock {
                id: std::mem::replace(&mut self.next_id, next_id),
                origin_ms,
                ..CurrentClock::default()
            }
        });
        ClockState {
            reading: ClockReading {
                clock: current.id,
                time_ms: current.origin_ms.saturating_add(system.boot_clock_ms),
            },
            sample: current.sample,
            is_confirmed: self
                .hub_samples
                .agrees_with_peer(current.id)
                .or(current.sample.map(|sample| sample.shows_agreement()))
                .unwrap_or(false),
        }
    }

    /// Records that operations were saved. `state` was read before they were stamped. Returns whether that
    /// changed the tracker.
    pub fn record_write(&mut self, state: ClockState) -> bool {
        let previous = self.current.clone();
        if let Some(current) = &mut self.current {
            current.has_writes_since_sample = true;
            current.needs_evidence_entry |=
                state.sample.is_none() || state.reading.clock != current.id;
        }
        self.current != previous
    }

    /// Whether `sample`, which was taken with `clock`, contradicts an earlier one.
    pub fn is_contradicted_by(&self, clock: ClockId, sample: &ClockSample) -> bool {
        let current = self.current.as_ref().filter(|current| current.id == clock);
        let last = current.and_then(|current| current.sample);
        last.is_some_and(|last| last.contradicts(sample))
            || self.hub_samples.is_contradicted_by(clock, sample)
    }

    /// Records a device's `sample`, which it took with `clock`.
    pub fn record_sample(&mut self, clock: ClockId, sample: ClockSample) {
        let Some(current) = self.current.as_mut() else {
            return;
        };
        if current.id != clock || current.is_contradicted {
            return;
        }
        let has_writes = std::mem::take(&mut current.has_writes_since_sample);
        match current.sample {
            Some(last) if last.contradicts(&sample) && !has_writes => self.current = None,
            Some(last) if last.contradicts(&sample) => {
                current.sample = Some(sample);
                (current.is_contradicted, current.needs_evidence_entry) = (true, true);
            }
            Some(last) if !last.is_superseded_by(&sample) => {}
            last => {
                // Entries that carry a sample of another hub clock may not be comparable with this one.
                current.needs_evidence_entry |=
                    has_writes && last.is_some_and(|last| last.hub.clock != sample.hub.clock);
                current.sample = Some(sample);
            }
        }
    }

    /// Records a hub's `sample` of another hub, which it took with `clock`. After a contradiction, either
    /// clock may be the faulty one, so this hub starts a new clock and discards its samples.
    pub fn record_hub_sample(&mut self, clock: ClockId, sample: ClockSample) {
        if self.hub_samples.is_contradicted_by(clock, &sample) {
            (self.current, self.hub_samples) = (None, HubSamples::default());
        } else {
            self.hub_samples.insert_sample(clock, sample);
        }
    }

    /// Whether saved entries of the present clock lack a sample that this node now has.
    pub fn needs_evidence_entry(&self) -> bool {
        (self.current.as_ref())
            .is_some_and(|current| current.needs_evidence_entry && current.sample.is_some())
    }

    /// Records that an entry with the evidence of `state` was saved.
    pub fn record_evidence_entry(&mut self, state: ClockState) {
        if let Some(current) = &mut self.current
            && (current.id, current.sample) == (state.reading.clock, state.sample)
        {
            current.needs_evidence_entry = false;
            self.current.take_if(|current| current.is_contradicted);
        }
    }

    /// The samples of [`record_hub_sample`](Self::record_hub_sample), also those of earlier boots.
    pub fn hub_samples(&self) -> &HubSamples {
        &self.hub_samples
    }
}
