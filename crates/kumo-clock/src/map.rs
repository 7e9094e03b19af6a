//! Bounds the physical time between two entries.

use std::collections::BTreeMap;

use kumo_log::{PublicKey, TIMESTAMP_UNIT_MS};

use crate::hub_samples::{HubGraph, extrapolate_best};
use crate::{
    ClockEvidence, ClockId, ClockReading, ClockSample, HubSamples, MAX_STEP_MS, compute_drift_ms,
};

/// A timestamp's own error: its rounding, an undetected step, and an undetected change of the boot clock.
const TIMESTAMP_ERROR_MS: u64 = TIMESTAMP_UNIT_MS as u64 + 2 * MAX_STEP_MS;
/// Further samples of one clock are only checked for contradictions, which bounds the work that a writer can cause.
const MAX_SAMPLES_PER_CLOCK: usize = 32;

/// A clock and its writer. One member's evidence cannot affect another member's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriterClock {
    /// The member that signed the evidence.
    pub writer: PublicKey,
    /// The clock that the evidence names.
    pub clock: ClockId,
}

/// An entry's timestamp, and the clock that stamped it.
#[derive(Clone, Copy, Debug)]
pub struct Timestamp {
    /// The clock of the last evidence in the entry's log, up to and including the entry.
    pub clock: WriterClock,
    /// The entry's `timestamp_ms`.
    pub timestamp_ms: i64,
}

/// The physical time from one instant to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeDifference {
    /// The estimate, which is negative if the second instant is the earlier one.
    pub estimate_ms: i64,
    /// The most that the true value differs from `estimate_ms`.
    pub error_ms: u64,
}

impl TimeDifference {
    /// `error_ms` is that of converting both times to one clock.
    #[inline]
    fn between(start_ms: i64, end_ms: i64, error_ms: u64) -> Self {
        Self {
            estimate_ms: end_ms.saturating_sub(start_ms),
            error_ms: error_ms + compute_drift_ms(start_ms, end_ms) + 2 * TIMESTAMP_ERROR_MS,
        }
    }
}

/// A timestamp on the root of its clock, so that many comparisons need one conversion.
#[derive(Clone, Copy, Debug)]
pub struct RootTime {
    root: ClockId,
    time_ms: i64,
    error_ms: u32,
    /// The clock that stamped it, if that is a root of its own too.
    local_clock: Option<ClockId>,
}

impl RootTime {
    /// Equals [`ClockMap::measure_difference`] unless it returns `None`. `timestamps_ms` are those that were converted.
    #[inline]
    pub fn measure_difference(
        &self,
        end: &Self,
        timestamps_ms: [i64; 2],
    ) -> Option<TimeDifference> {
        if self.root != end.root {
            return None;
        }
        let error_ms = u64::from(self.error_ms) + u64::from(end.error_ms);
        let by_root = TimeDifference::between(self.time_ms, end.time_ms, error_ms);
        if self.local_clock.is_none() || self.local_clock != end.local_clock {
            return Some(by_root);
        }
        let local = TimeDifference::between(timestamps_ms[0], timestamps_ms[1], 0);
        Some(if local.error_ms < by_root.error_ms {
            local
        } else {
            by_root
        })
    }
}

/// Converts the timestamps of one clock to [`RootTime`].
#[derive(Clone, Copy)]
pub struct ClockConverter<'a> {
    hubs: &'a HubGraph,
    clock: ClockId,
    /// A hub's clock has none.
    samples: &'a [ClockSample],
}

impl ClockConverter<'_> {
    /// Returns `None` if the error is unbounded.
    #[inline]
    pub fn convert_timestamp(&self, timestamp_ms: i64) -> Option<RootTime> {
        let sample = extrapolate_best(self.samples, timestamp_ms).unwrap_or_else(|| {
            self.hubs
                .convert_to_root(create_identity(self.clock, timestamp_ms))
        });
        (sample.error_ms < u32::MAX).then_some(RootTime {
            root: sample.hub.clock,
            time_ms: sample.hub.time_ms,
            error_ms: sample.error_ms,
            local_clock: (!self.samples.is_empty()).then_some(self.clock),
        })
    }
}

/// Returns the sample that `clock` would take of itself.
fn create_identity(clock: ClockId, time_ms: i64) -> ClockSample {
    ClockSample {
        local_ms: time_ms,
        hub: ClockReading { clock, time_ms },
        error_ms: 0,
    }
}

#[derive(Default)]
struct ClockSamples {
    /// The samples, converted to the root of their hub clock's tree, by root.
    by_root: BTreeMap<ClockId, Vec<ClockSample>>,
    sample_count: usize,
    is_contradicted: bool,
}

/// The writers' evidence, joined with one hub's samples of the other hubs.
pub struct ClockMap {
    hubs: HubGraph,
    clocks: BTreeMap<WriterClock, ClockSamples>,
}

impl ClockMap {
    /// Starts with no evidence.
    pub fn new(hub_samples: &HubSamples) -> Self {
        Self {
            hubs: hub_samples.build_graph(),
            clocks: BTreeMap::new(),
        }
    }

    /// Adds `evidence` that `writer` signed. The order of the calls does not matter.
    pub fn insert_evidence(&mut self, writer: PublicKey, evidence: ClockEvidence) {
        let Some(sample) = evidence.sample else {
            return;
        };
        let (clock, sample) = (evidence.clock, self.hubs.convert_to_root(sample));
        let known = self
            .clocks
            .entry(WriterClock { writer, clock })
            .or_default();
        let samples = known
            .by_root
            .get(&sample.hub.clock)
            .map_or(&[][..], Vec::as_slice);
        known.is_contradicted |= samples.iter().any(|other| other.contradicts(&sample));
        if known.sample_count < MAX_SAMPLES_PER_CLOCK && !samples.contains(&sample) {
            known
                .by_root
                .entry(sample.hub.clock)
                .or_default()
                .push(sample);
            known.sample_count += 1;
        }
    }

    /// Returns `None` if `clock` is contradicted, or is related to more than one other root.
    pub fn create_converter(&self, clock: WriterClock) -> Option<ClockConverter<'_>> {
        let samples = match self.clocks.get(&clock) {
            None => &[][..],
            Some(known) => {
                let (root, samples) = known.by_root.first_key_value()?;
                let is_hub = *root == clock.clock || self.hubs.contains_clock(clock.clock);
                (!is_hub && !known.is_contradicted && known.by_root.len() == 1)
                    .then_some(samples)?
            }
        };
        Some(ClockConverter {
            hubs: &self.hubs,
            clock: clock.clock,
            samples,
        })
    }

    /// Returns the time from `start` to `end`, or `None` if their clocks are not verified against each other.
    pub fn measure_difference(&self, start: Timestamp, end: Timestamp) -> Option<TimeDifference> {
        let is_contradicted = |clock| {
            self.clocks
                .get(clock)
                .is_some_and(|known| known.is_contradicted)
        };
        if is_contradicted(&start.clock) || is_contradicted(&end.clock) {
            return None;
        }
        let differences = self.iter_conversions(start).flat_map(|first| {
            let conversions = self.iter_conversions(end);
            let comparable = conversions.filter(move |second| second.hub.clock == first.hub.clock);
            comparable.map(move |second| {
                let error_ms = u64::from(first.error_ms) + u64::from(second.error_ms);
                TimeDifference::between(first.hub.time_ms, second.hub.time_ms, error_ms)
            })
        });
        differences.min_by_key(|difference| difference.error_ms)
    }

    /// Converts `time` to each root that its clock is related to. A hub's clock needs no sample for that, and
    /// any other clock is also its own root.
    fn iter_conversions(&self, time: Timestamp) -> impl Iterator<Item = ClockSample> {
        let identity = create_identity(time.clock.clock, time.timestamp_ms);
        let known = self.clocks.get(&time.clock).into_iter();
        (known.flat_map(|known| known.by_root.values()))
            .filter_map(move |samples| extrapolate_best(samples, time.timestamp_ms))
            .chain([self.hubs.convert_to_root(identity)])
            .filter(|sample| sample.error_ms < u32::MAX)
    }
}
