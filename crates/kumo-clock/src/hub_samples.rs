//! One hub's samples of the other hubs' clocks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{ClockId, ClockReading, ClockSample, RENEWAL_INTERVAL_MS};

/// With 15 hubs and daily samples, this covers ten weeks.
pub(crate) const MAX_SAMPLE_COUNT: usize = 1024;

/// Relates the clocks of hubs, so that devices that sampled different hubs can be compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubSamples {
    /// Each sample with the clock that took it, oldest first.
    samples: VecDeque<(ClockId, ClockSample)>,
}

impl HubSamples {
    /// Whether the wall clock of `clock` agrees with that of another hub. Returns `None` if it has sampled none.
    pub fn agrees_with_peer(&self, clock: ClockId) -> Option<bool> {
        // Each reading of the clock calls this, and the newest sample usually decides it.
        Some(
            self.iter_newest(clock)?
                .any(|sample| sample.shows_agreement()),
        )
    }

    /// What most other hubs, and at least two, show more than the wall clock of `clock`, if none agrees with that.
    pub fn find_majority_offset_ms(&self, clock: ClockId) -> Option<i64> {
        Some(self.find_majority_sample(clock)?.compute_offset_ms())
    }

    /// Returns a sample that has that offset.
    pub(crate) fn find_majority_sample(&self, clock: ClockId) -> Option<ClockSample> {
        let samples = Vec::from_iter(self.iter_newest(clock)?);
        let sample = samples
            .iter()
            .find(|sample| sample.has_majority(&samples))?;
        (!samples.iter().any(ClockSample::shows_agreement)).then_some(*sample)
    }

    /// Returns the newest sample of each hub clock, or `None` if `clock` has sampled none.
    fn iter_newest(&self, clock: ClockId) -> Option<impl Iterator<Item = ClockSample>> {
        let mut samples = self
            .samples
            .iter()
            .rev()
            .take_while(move |(local, _)| *local == clock)
            .peekable();
        // Clocks drift, so only each hub's newest sample counts, and none of a clock that is no longer sampled.
        let min_time_ms =
            (samples.peek()?.1.local_ms).saturating_sub_unsigned(2 * RENEWAL_INTERVAL_MS);
        let mut hub_clocks = BTreeSet::new();
        Some(
            samples
                .map(|&(_, sample)| sample)
                .take_while(move |sample| sample.local_ms >= min_time_ms)
                .filter(move |sample| hub_clocks.insert(sample.hub.clock)),
        )
    }

    fn find_latest(&self, clock: ClockId, hub_clock: ClockId) -> Option<&ClockSample> {
        let mut samples = self.samples.iter();
        let (_, sample) =
            samples.rfind(|(local, sample)| (*local, sample.hub.clock) == (clock, hub_clock))?;
        Some(sample)
    }

    pub(crate) fn is_contradicted_by(&self, clock: ClockId, sample: &ClockSample) -> bool {
        (self.find_latest(clock, sample.hub.clock)).is_some_and(|last| last.contradicts(sample))
    }

    pub(crate) fn insert_sample(&mut self, clock: ClockId, sample: ClockSample) {
        let last = self.find_latest(clock, sample.hub.clock);
        if last.is_none_or(|last| last.is_superseded_by(&sample)) {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back((clock, sample));
        }
    }

    /// Indexes the samples in both directions.
    pub(crate) fn build_graph(&self) -> HubGraph {
        let mut edges = BTreeMap::<ClockId, Vec<ClockSample>>::new();
        for &(clock, sample) in &self.samples {
            edges.entry(clock).or_default().push(sample);
            edges
                .entry(sample.hub.clock)
                .or_default()
                .push(ClockSample {
                    local_ms: sample.hub.time_ms,
                    hub: ClockReading {
                        clock,
                        time_ms: sample.local_ms,
                    },
                    ..sample
                });
        }
        // A breadth-first search from this hub's newest clock gives the shortest paths to it.
        let mut parent_samples = BTreeMap::new();
        for &(root, _) in self.samples.iter().rev() {
            let mut queue = VecDeque::from([(root, None)]);
            while let Some((clock, parent)) = queue.pop_front() {
                parent_samples.entry(clock).or_insert_with(|| {
                    let samples = edges[&clock].iter().copied();
                    queue.extend(
                        samples
                            .clone()
                            .rev()
                            .map(|sample| (sample.hub.clock, Some(clock))),
                    );
                    let is_to_parent = |sample: &ClockSample| Some(sample.hub.clock) == parent;
                    samples.filter(is_to_parent).collect()
                });
            }
        }
        HubGraph { parent_samples }
    }
}

/// A spanning forest of the hubs' clocks.
pub(crate) struct HubGraph {
    /// For each clock, its samples of its parent. A root has none.
    parent_samples: BTreeMap<ClockId, Vec<ClockSample>>,
}

impl HubGraph {
    pub fn contains_clock(&self, clock: ClockId) -> bool {
        self.parent_samples.contains_key(&clock)
    }

    /// Converts the hub's reading in `sample` to the clock at the root of its tree.
    pub fn convert_to_root(&self, mut sample: ClockSample) -> ClockSample {
        while let Some(step) = (self.parent_samples.get(&sample.hub.clock))
            .and_then(|samples| extrapolate_best(samples, sample.hub.time_ms))
        {
            sample.hub = step.hub;
            sample.error_ms = sample.error_ms.saturating_add(step.error_ms);
        }
        sample
    }
}

/// The extrapolation of `samples` to `local_ms` that has the least error.
#[inline]
pub(crate) fn extrapolate_best(samples: &[ClockSample], local_ms: i64) -> Option<ClockSample> {
    let samples = samples.iter().map(|sample| sample.extrapolate_to(local_ms));
    samples.min_by_key(|sample| sample.error_ms)
}
