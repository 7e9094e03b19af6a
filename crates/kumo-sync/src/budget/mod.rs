//! What a site's uplink carries each day, and the budget that limits it.
//!
//! The devices of a site share one [`SiteAccount`]. Its relay tells its hub the balance, and the hub **grants** the view
//! up to a checkpoint once the balance covers that. Nothing else waits for the balance. See `journal/merge/budget.md`.

mod account;
mod allowance;
mod grants;
mod message;
mod reports;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use account::{SiteAccount, get_day};
pub use allowance::AllowanceSender;
pub use grants::{ChainTimes, Grantor, ViewCosts, estimate_entry_bytes};
pub use message::{
    Allowance, BudgetMessage, Demand, Grant, SiteReport, SiteState, UplinkRequest, ViewDelay,
};
pub use reports::{ReportSchedule, ReportTable};

const DAY: Duration = Duration::from_secs(86_400);

/// The bytes that a budget of `bytes_per_day` allows in `duration`.
fn compute_share(bytes_per_day: u64, duration: Duration) -> f64 {
    bytes_per_day as f64 * duration.div_duration_f64(DAY)
}

/// The time in which a budget of `bytes_per_day` allows `byte_count` bytes, up to a year.
pub fn compute_saving_time(bytes_per_day: u64, byte_count: u64) -> Duration {
    DAY.mul_f64((byte_count as f64 / bytes_per_day.max(1) as f64).min(365.0))
}

/// A time on the monotonic clock, which may precede the start of the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PastTime(i64);

impl PastTime {
    /// The time `age_ms` before `now`.
    pub fn from_age(now: Duration, age_ms: u64) -> Self {
        Self((now.as_millis() as i64).saturating_sub_unsigned(age_ms))
    }

    /// The milliseconds until `now`.
    pub fn get_age_ms(self, now: Duration) -> u64 {
        (now.as_millis() as i64).saturating_sub(self.0).max(0) as u64
    }
}
