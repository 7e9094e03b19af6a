//! A lower bound of the present time, which outlasts steps of the wall clock and reboots.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::compute_drift_ms;

/// A time on which two wall clocks agreed, plus the running time since then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MinTime {
    /// The bound at the start of `boot_clock_ms`.
    time_ms: i64,
    /// The first and the last reading of the boot clock since then, unless the machine has rebooted.
    boot_clock_ms: Option<Range<i64>>,
}

impl MinTime {
    pub fn new(time_ms: i64, boot_clock_ms: i64) -> Self {
        Self {
            time_ms,
            boot_clock_ms: Some(boot_clock_ms..boot_clock_ms),
        }
    }

    pub fn record_reading(&mut self, boot_clock_ms: i64) {
        (self
            .boot_clock_ms
            .get_or_insert(boot_clock_ms..boot_clock_ms))
        .end = boot_clock_ms;
    }

    pub fn record_reboot(&mut self) {
        (self.time_ms, self.boot_clock_ms) = (self.compute_time_ms(), None);
    }

    /// Returns the bound at the last reading.
    pub fn compute_time_ms(&self) -> i64 {
        let Range { start, end } = self.boot_clock_ms.clone().unwrap_or_default();
        (self.time_ms.saturating_add(end.saturating_sub(start)))
            .saturating_sub_unsigned(compute_drift_ms(start, end))
    }
}
