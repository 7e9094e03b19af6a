//! Readings, samples, and the evidence that a writer signs.

use kumo_log::{LogId, codec};
use serde::{Deserialize, Serialize};

use crate::{MAX_STEP_MS, RENEWAL_INTERVAL_MS, compute_drift_ms};

const EVIDENCE_VERSION: u8 = 1;

/// Identifies one node's wall clock within one boot and between two steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockId(pub [u8; 8]);

/// An instant on one clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// The clock.
    pub clock: ClockId,
    /// The wall clock at the creation of `clock`, plus the boot clock's time since then.
    pub time_ms: i64,
}

/// The result of one round trip to a hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    /// The requester's clock in the middle of the round trip.
    pub local_ms: i64,
    /// The hub's clock when it answered.
    pub hub: ClockReading,
    /// The most time between those two instants.
    pub error_ms: u32,
}

impl ClockSample {
    /// Builds the sample of a round trip from `start` to `end`. Returns `None` if the clock was stepped meanwhile.
    pub fn from_round_trip(
        start: ClockReading,
        hub: ClockReading,
        end: ClockReading,
    ) -> Option<Self> {
        let error_ms = u32::try_from(start.time_ms.abs_diff(end.time_ms).div_ceil(2)).ok()?;
        (start.clock == end.clock).then_some(Self {
            local_ms: start.time_ms.midpoint(end.time_ms),
            hub,
            error_ms,
        })
    }

    /// The hub's clock minus the local one.
    pub(crate) fn compute_offset_ms(&self) -> i64 {
        self.hub.time_ms.saturating_sub(self.local_ms)
    }

    /// Whether both wall clocks show about the same time.
    pub(crate) fn shows_agreement(&self) -> bool {
        self.compute_offset_ms().unsigned_abs() <= MAX_STEP_MS
    }

    /// Like [`Self::shows_agreement`], until the local clock may have drifted too far by `local_ms`. Such a clock
    /// differs by at most [`MAX_UNCORRECTED_MS`](crate::MAX_UNCORRECTED_MS) from one that has just shown agreement.
    pub(crate) fn shows_agreement_at(&self, local_ms: i64) -> bool {
        self.shows_agreement()
            && self.compute_max_offset_ms(local_ms) <= crate::MAX_UNCORRECTED_MS - MAX_STEP_MS
    }

    /// The magnitude of the offset, plus the drift until `local_ms`.
    fn compute_max_offset_ms(&self, local_ms: i64) -> u64 {
        (self.compute_offset_ms().unsigned_abs())
            .saturating_add(compute_drift_ms(self.local_ms, local_ms))
    }

    /// Whether most of `samples`, and at least two, have about this one's offset.
    pub(crate) fn has_majority(&self, samples: &[Self]) -> bool {
        let count = (samples.iter().filter(|other| self.has_same_offset(other))).count();
        count > 1 && 2 * count > samples.len()
    }

    pub(crate) fn has_same_offset(&self, other: &Self) -> bool {
        self.compute_offset_ms().abs_diff(other.compute_offset_ms()) <= crate::MAX_UNCORRECTED_MS
    }

    /// The sample that a round trip at `local_ms` would have given.
    #[inline]
    pub(crate) fn extrapolate_to(&self, local_ms: i64) -> Self {
        let drift_ms = u32::try_from(compute_drift_ms(self.local_ms, local_ms));
        Self {
            local_ms,
            hub: ClockReading {
                time_ms: local_ms.saturating_add(self.compute_offset_ms()),
                ..self.hub
            },
            error_ms: self.error_ms.saturating_add(drift_ms.unwrap_or(u32::MAX)),
        }
    }

    /// Whether `other`, a sample by the same local clock, shows that one of the clocks stopped or ran too fast.
    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        let expected = self.extrapolate_to(other.local_ms);
        let tolerance_ms = u64::from(expected.error_ms) + u64::from(other.error_ms) + MAX_STEP_MS;
        self.hub.clock == other.hub.clock
            && expected.hub.time_ms.abs_diff(other.hub.time_ms) > tolerance_ms
    }

    /// Whether `newer` is of another hub clock, or bounds the present offset much better.
    pub(crate) fn is_superseded_by(&self, newer: &Self) -> bool {
        self.hub.clock != newer.hub.clock
            || self.local_ms.abs_diff(newer.local_ms) >= RENEWAL_INTERVAL_MS
            || u64::from(self.error_ms) > u64::from(newer.error_ms) + MAX_STEP_MS
    }
}

/// A writer's statement that `clock` stamped an entry, and every later entry of that log up to its next evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockEvidence {
    /// The writer's clock.
    pub clock: ClockId,
    /// Verifies all entries of `clock`, also earlier ones and those of other logs.
    pub sample: Option<ClockSample>,
}

impl ClockEvidence {
    /// Returns the bytes that an entry carries.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(EVIDENCE_VERSION, self))
    }

    /// Parses the output of [`encode`](Self::encode). Returns `None` for any other bytes.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode("clock evidence", bytes.strip_prefix(&[EVIDENCE_VERSION])?).ok()
    }
}

/// The latest time that a clock has shown just before or after a step. Its earlier timestamps cannot be compared with a
/// date up to that time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSteps {
    /// For this node's wall clock.
    pub own_time_ms: Option<i64>,
    /// For that of the hub which it samples.
    pub hub_time_ms: Option<i64>,
}

/// A node's clock at one instant, and what verifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockState {
    /// The instant.
    pub reading: ClockReading,
    /// The sample that new entries carry.
    pub sample: Option<ClockSample>,
    /// Whether a sample shows that a hub's wall clock agrees with this one. A corrected clock is never confirmed.
    pub is_confirmed: bool,
    /// What `reading` and the timestamps of entries add to a wrong wall clock.
    pub correction_ms: i64,
    /// The hub's time at the last sample of any boot, plus the running time since then.
    pub min_hub_time_ms: Option<i64>,
    /// The steps that this node has seen.
    pub steps: ClockSteps,
    /// On a hub whose clock is wrong, a sample of the time on which most other hubs agree.
    pub majority_sample: Option<ClockSample>,
}

impl ClockState {
    /// The most that this clock may differ from the hub's of `sample`, or 0 without a sample.
    pub fn compute_max_error_ms(&self) -> u64 {
        self.sample.map_or(0, |sample| {
            sample.compute_max_offset_ms(self.reading.time_ms)
        })
    }

    /// What the hub's wall clock of `sample` shows more than this one, or 0 if this one is confirmed.
    pub fn get_hub_offset_ms(&self) -> i64 {
        (self.sample.filter(|_| !self.is_confirmed)).map_or(0, |sample| sample.compute_offset_ms())
    }

    /// Like [`Self::get_hub_offset_ms`]. Without a sample, it is by how much this clock is behind `min_hub_time_ms`.
    pub fn estimate_hub_offset_ms(&self) -> i64 {
        match (self.sample, self.min_hub_time_ms) {
            (None, Some(time_ms)) => time_ms.saturating_sub(self.reading.time_ms).max(0),
            _ => self.get_hub_offset_ms(),
        }
    }

    /// Whether this clock or the hub's is wrong, and no correction has resolved that.
    pub fn has_unresolved_difference(&self) -> bool {
        self.get_hub_offset_ms().unsigned_abs() > crate::MAX_UNCORRECTED_MS
    }

    fn to_evidence(self) -> ClockEvidence {
        ClockEvidence {
            clock: self.reading.clock,
            sample: self.sample,
        }
    }
}

/// Decides which writes carry evidence.
#[derive(Clone, Copy, Debug, Default)]
pub struct EvidenceSchedule {
    last: Option<(LogId, ClockState)>,
}

impl EvidenceSchedule {
    /// Calls `attach` with the encoded evidence if the next entry of `log` needs any, and returns its result. A
    /// result counts as written, so the caller restores an earlier copy of `self` if it does not save the entry.
    ///
    /// Unchanged evidence is repeated daily, so that a reader finds it without scanning the whole log.
    pub fn attach_if_due<T>(
        &mut self,
        log: LogId,
        state: ClockState,
        attach: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let is_current = self.last.is_some_and(|(last_log, last)| {
            (last_log, last.to_evidence()) == (log, state.to_evidence())
                && last.reading.time_ms.abs_diff(state.reading.time_ms) < RENEWAL_INTERVAL_MS
        });
        if is_current {
            return None;
        }
        let result = attach(&state.to_evidence().encode())?;
        self.last = Some((log, state));
        Some(result)
    }
}
