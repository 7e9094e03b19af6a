//! A node's knowledge of its own clock.

use kumo_log::Hash;
use serde::{Deserialize, Serialize};

use crate::min_time::MinTime;
use crate::{
    ClockId, ClockReading, ClockSample, ClockState, ClockSteps, HubSamples, MAX_STEP_MS,
    MAX_UNCORRECTED_MS,
};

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
    /// What its readings add to the wall clock.
    #[serde(default)]
    correction_ms: i64,
    /// The correction of the clock that replaces this one, once its entries have evidence.
    #[serde(default)]
    next_correction_ms: Option<i64>,
}

/// Detects steps of the wall clock, and keeps the samples. A node stores it, so that a restart ends no clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockTracker {
    boot_id: Option<String>,
    next_id: ClockId,
    current: Option<CurrentClock>,
    hub_samples: HubSamples,
    /// Only a device has one.
    #[serde(default)]
    min_time: Option<MinTime>,
    /// Like `min_time`, from the last sample alone. It may be wrong, so it corrects no timestamp.
    #[serde(default)]
    min_hub_time: Option<MinTime>,
    #[serde(default)]
    steps: ClockSteps,
    /// See [`Self::suspend_correction`].
    #[serde(skip)]
    is_correction_suspended: bool,
}

impl ClockTracker {
    /// Starts a process. `boot_id` is `None` if the boot is unknown, and `random_id` is new for each call.
    pub fn start_process(&mut self, boot_id: Option<String>, random_id: ClockId) {
        if boot_id.is_none() || boot_id != self.boot_id {
            self.current = None;
            (self.min_time.iter_mut().chain(&mut self.min_hub_time))
                .for_each(MinTime::record_reboot);
        }
        (self.boot_id, self.next_id) = (boot_id, random_id);
    }

    /// Makes the rest of this process stamp entries with the uncorrected wall clock.
    pub fn suspend_correction(&mut self) {
        self.is_correction_suspended = true;
        self.end_correction();
    }

    /// Returns to the wall clock, and forgets the lower bound. A hub calls it, since devices take its clock for an
    /// independent one.
    pub fn end_correction(&mut self) {
        (self.min_time, self.min_hub_time) = (None, None);
        (self.current)
            .take_if(|current| current.correction_ms != 0 || current.next_correction_ms.is_some());
    }

    /// Returns the state for entries that are stamped with `system.wall_clock_ms` plus the state's correction. A step
    /// starts a new clock.
    pub fn read_clock(&mut self, system: SystemReading) -> ClockState {
        let origin_ms = system.compute_origin_ms();
        if let Some(previous) =
            (self.current).take_if(|current| current.origin_ms.abs_diff(origin_ms) > MAX_STEP_MS)
            && previous.origin_ms.abs_diff(origin_ms) > MAX_UNCORRECTED_MS
            && !self.is_correction_suspended
        {
            let time_ms = (previous.origin_ms.max(origin_ms)).saturating_add(system.boot_clock_ms);
            self.steps.own_time_ms = self.steps.own_time_ms.max(Some(time_ms));
        }
        for min_time in self.min_time.iter_mut().chain(&mut self.min_hub_time) {
            min_time.record_reading(system.boot_clock_ms);
        }
        let current = self.current.get_or_insert_with(|| {
            let correction_ms = (self.min_time.as_ref())
                .map(|time| time.compute_time_ms().saturating_sub(system.wall_clock_ms))
                .filter(|&correction_ms| correction_ms > MAX_UNCORRECTED_MS as i64);
            CurrentClock {
                id: take_id(&mut self.next_id),
                origin_ms,
                correction_ms: correction_ms.unwrap_or(0),
                ..CurrentClock::default()
            }
        });
        let time_ms = (current.origin_ms.saturating_add(system.boot_clock_ms))
            .saturating_add(current.correction_ms);
        let agrees_with_peer = self.hub_samples.agrees_with_peer(current.id);
        let majority_sample = (agrees_with_peer == Some(false) && !self.is_correction_suspended)
            .then(|| self.hub_samples.find_majority_sample(current.id))
            .flatten()
            .filter(|sample| sample.compute_offset_ms().unsigned_abs() > MAX_UNCORRECTED_MS);
        ClockState {
            majority_sample,
            reading: ClockReading {
                clock: current.id,
                time_ms,
            },
            sample: current.sample,
            is_confirmed: current.correction_ms == 0
                && agrees_with_peer
                    .or(current
                        .sample
                        .map(|sample| sample.shows_agreement_at(time_ms)))
                    .unwrap_or(false),
            correction_ms: current.correction_ms,
            min_hub_time_ms: self.min_hub_time.as_ref().map(MinTime::compute_time_ms),
            steps: self.steps,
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
        self.record_compared_sample(clock, sample, &[]);
    }

    /// Like [`Self::record_sample`], after a `sample` that [shows a wrong clock](Self::shows_wrong_clock). `samples`
    /// are of different hubs. It records one that agrees with the wall clock or with most others, if there is one.
    pub fn record_compared_sample(
        &mut self,
        clock: ClockId,
        sample: ClockSample,
        samples: &[ClockSample],
    ) {
        let has_majority = |sample: &ClockSample| sample.has_majority(samples);
        let sample = *(samples.iter().find(|other| has_majority(other)))
            .or_else(|| samples.iter().find(|other| !self.shows_wrong_clock(other)))
            .unwrap_or(&sample);
        let Some(current) = self.current.as_mut() else {
            return;
        };
        if current.id != clock || current.is_contradicted {
            return;
        }
        if let Some(last) = current.sample.filter(|last| !last.has_same_offset(&sample)) {
            let time_ms =
                (last.extrapolate_to(sample.local_ms).hub.time_ms).max(sample.hub.time_ms);
            self.steps.hub_time_ms = self.steps.hub_time_ms.max(Some(time_ms));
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
        self.choose_correction(sample, has_majority(&sample));
        self.apply_correction();
    }

    /// Whether `sample`, of the present clock, shows that the uncorrected wall clock or the hub's is wrong.
    pub fn shows_wrong_clock(&self, sample: &ClockSample) -> bool {
        let correction_ms = (self.current.as_ref()).map_or(0, |current| current.correction_ms);
        let error_ms = sample.compute_offset_ms().saturating_add(correction_ms);
        error_ms.unsigned_abs() > MAX_UNCORRECTED_MS + u64::from(sample.error_ms)
    }

    /// Takes the hub's time from `sample` only if a third source shows that the wall clock is the wrong one: other hubs,
    /// if `has_majority`, or the lower bound.
    fn choose_correction(&mut self, sample: ClockSample, has_majority: bool) {
        let shows_wrong_clock = self.shows_wrong_clock(&sample);
        let Some(current) = (self.current.as_mut())
            .filter(|current| !current.is_contradicted && !self.is_correction_suspended)
        else {
            return;
        };
        let wall_clock_ms = sample.local_ms.saturating_sub(current.correction_ms);
        let error_ms = sample.hub.time_ms.saturating_sub(wall_clock_ms);
        let is_behind = |time_ms: i64| {
            (self.min_time.as_ref()).is_some_and(|time| {
                time.compute_time_ms().saturating_sub(time_ms) > MAX_UNCORRECTED_MS as i64
            })
        };
        let takes_hub_time = shows_wrong_clock
            && (has_majority || (is_behind(wall_clock_ms) && !is_behind(sample.hub.time_ms)));
        let time_ms = sample.hub.time_ms.saturating_sub(sample.error_ms.into());
        let boot_clock_ms = wall_clock_ms.saturating_sub(current.origin_ms);
        self.min_hub_time = Some(MinTime::new(time_ms, boot_clock_ms));
        if takes_hub_time || error_ms.unsigned_abs() <= MAX_STEP_MS {
            self.min_time.clone_from(&self.min_hub_time);
        }
        let is_inexact =
            sample.compute_offset_ms().unsigned_abs() > MAX_STEP_MS + u64::from(sample.error_ms);
        current.next_correction_ms = match shows_wrong_clock {
            true => (takes_hub_time && is_inexact).then_some(error_ms),
            false => (current.correction_ms != 0).then_some(0),
        };
    }

    /// Starts the clock with the next correction, unless entries of the present one lack evidence.
    fn apply_correction(&mut self) {
        if let Some(current) = &mut self.current
            && !current.needs_evidence_entry
            && let Some(correction_ms) = current.next_correction_ms
        {
            let step_ms = correction_ms.saturating_sub(current.correction_ms);
            *current = CurrentClock {
                id: take_id(&mut self.next_id),
                origin_ms: current.origin_ms,
                sample: current.sample.map(|sample| ClockSample {
                    local_ms: sample.local_ms.saturating_add(step_ms),
                    ..sample
                }),
                correction_ms,
                ..CurrentClock::default()
            };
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

    /// The steps up to the last reading.
    pub fn get_steps(&self) -> ClockSteps {
        self.steps
    }

    /// Records the [step](ClockSteps::own_time_ms) that an only hub reports of its own clock.
    pub fn record_hub_step(&mut self, time_ms: Option<i64>) {
        self.steps.hub_time_ms = self.steps.hub_time_ms.max(time_ms);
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
            self.apply_correction();
        }
    }

    /// The samples of [`record_hub_sample`](Self::record_hub_sample), also those of earlier boots.
    pub fn hub_samples(&self) -> &HubSamples {
        &self.hub_samples
    }
}

/// Returns `next_id`, and replaces it with another random id.
fn take_id(next_id: &mut ClockId) -> ClockId {
    let hash = Hash::compute("kumo clock id 1", &[&next_id.0]);
    std::mem::replace(next_id, ClockId(std::array::from_fn(|index| hash.0[index])))
}
