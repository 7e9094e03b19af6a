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
    /// The timestamp of an entry that is written now.
    pub fn compute_timestamp_ms(&self) -> i64 {
        self.wall_clock_ms - self.wall_clock_ms % kumo_log::TIMESTAMP_UNIT_MS
    }
}
