//! The time that a driver passes to protocol code.

use std::time::Duration;

use kumo_log::Hash;

use crate::ClockSample;

/// A reading of the node's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    /// The time since an arbitrary origin. It never decreases.
    pub monotonic: Duration,
    /// Milliseconds since 1970, which entries are stamped with. It may be wrong by any amount.
    pub wall_clock_ms: i64,
    /// What verifies `wall_clock_ms`, if the driver has a boot clock.
    pub clock: Option<crate::ClockState>,
}

impl Time {
    /// Returns the time for a hub's entries. If its clock is wrong, that is the time of most other hubs, with a clock id of
    /// its own. The hub's answers to samples keep the wrong time, so that no device counts one clock twice.
    pub fn apply_hub_correction(mut self) -> Self {
        if let Some(state) = &mut self.clock
            && state.correction_ms == 0
            && let Some(sample) = state.majority_sample.take()
        {
            let correction_ms = sample.compute_offset_ms();
            for time_ms in [&mut self.wall_clock_ms, &mut state.reading.time_ms] {
                *time_ms = time_ms.saturating_add(correction_ms);
            }
            let hash = Hash::compute(
                "kumo corrected hub clock 1",
                &[&state.reading.clock.0, &correction_ms.to_le_bytes()],
            );
            state.reading.clock.0 = std::array::from_fn(|index| hash.0[index]);
            state.correction_ms = correction_ms;
            state.sample = Some(ClockSample {
                local_ms: sample.hub.time_ms,
                ..sample
            });
        }
        self
    }

    /// Returns the time for an entry whose earliest date is the result of `find_date_ms`. If a user may have read that
    /// from the uncorrected wall clock, it is the time of that clock, with a clock id of its own.
    pub fn select_for_date(mut self, find_date_ms: impl FnOnce() -> Option<i64>) -> Self {
        if let Some(state) = &mut self.clock
            && state.correction_ms != 0
            && find_date_ms().is_some_and(|date_ms| {
                let uncorrected_ms = self.wall_clock_ms.saturating_sub(state.correction_ms);
                // A clock that is ahead has shown every earlier time too.
                state.correction_ms < 0
                    || date_ms <= uncorrected_ms.saturating_add_unsigned(crate::MAX_STEP_MS)
            })
        {
            state.min_hub_time_ms = state.min_hub_time_ms.max(Some(state.reading.time_ms));
            let correction_ms = std::mem::take(&mut state.correction_ms);
            let sample_ms = state.sample.as_mut().map(|sample| &mut sample.local_ms);
            for time_ms in [&mut self.wall_clock_ms, &mut state.reading.time_ms]
                .into_iter()
                .chain(sample_ms)
            {
                *time_ms = time_ms.saturating_sub(correction_ms);
            }
            state.reading.clock.0 = state.reading.clock.0.map(|byte| !byte);
        }
        self
    }

    /// The timestamp of an entry that is written now.
    pub fn compute_timestamp_ms(&self) -> i64 {
        self.wall_clock_ms - self.wall_clock_ms % kumo_log::TIMESTAMP_UNIT_MS
    }
}
