//! Verified clocks, which order concurrent entries by physical time without trusting any wall clock.
//!
//! A [`ClockId`] names one node's wall clock within one boot and between two steps. A [`ClockSample`] relates
//! such a clock to a hub's. Each writer signs both into its log as [`ClockEvidence`], and the hubs sample each
//! other. A [`ClockMap`] follows those samples to bound the time between two entries.
//!
//! This assumes only that the boot clock, which includes suspension, has about the right rate.
//! `docs/formats/clocks.md` has the rules, and `journal/ledger/verified-clocks.md` the alternatives.

#![deny(clippy::disallowed_methods)]

mod evidence;
mod hub_samples;
mod map;
mod min_time;
#[cfg(test)]
mod tests;
mod time;
mod tracker;

pub use evidence::{
    ClockEvidence, ClockId, ClockReading, ClockSample, ClockState, ClockSteps, EvidenceSchedule,
};
pub use hub_samples::HubSamples;
pub use map::{ClockConverter, ClockMap, RootTime, TimeDifference, Timestamp, WriterClock};
pub use time::Time;
pub use tracker::{ClockTracker, SystemReading};

/// The largest total step of a wall clock that keeps its [`ClockId`]. It allows for a time server's
/// correction after days of drift.
pub const MAX_STEP_MS: u64 = 30_000;
/// A device corrects its wall clock only if that is wrong by more than this.
const MAX_UNCORRECTED_MS: u64 = 180_000;
/// The largest difference between the rates of two boot clocks, in parts per million.
pub const MAX_DRIFT_PPM: u64 = 200;
/// The age at which evidence is repeated, and at which a sample is replaced.
const RENEWAL_INTERVAL_MS: u64 = 24 * 3600 * 1000;

/// The most that two clocks drift apart between the readings `first_ms` and `second_ms`.
#[inline]
fn compute_drift_ms(first_ms: i64, second_ms: i64) -> u64 {
    first_ms
        .abs_diff(second_ms)
        .div_ceil(1_000_000 / MAX_DRIFT_PPM)
}
