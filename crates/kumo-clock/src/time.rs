//! The time that a driver passes to protocol code.

use std::time::Duration;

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
    /// If the wall clock is corrected and `is_needed`, returns the time of the uncorrected one, with a clock id of its own.
    pub fn remove_correction_if(mut self, is_needed: impl FnOnce() -> bool) -> Self {
        if let Some(state) = &mut self.clock
            && state.correction_ms != 0
            && is_needed()
        {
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
