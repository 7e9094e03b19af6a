//! Whether a subscriber of a confirmer advances by checkpoints or by steps.
//!
//! The decision is made for each link alone, from its rate, its lag and the [`Forecast`]. It has no effect on the rate of
//! confirmation. See `journal/merge/steps.md`.

use std::{ops::Range, time::Duration};

use super::StepPlan;
use crate::{
    replication::LinkEstimate,
    snapshot::{Forecast, ReplayLimits},
};

/// What a step adds to the transfer of its rows, beside two round trips: recording, encoding and installing it.
const STEP_DELAY: Duration = Duration::from_secs(2);
/// A subscriber that lags waits at most this long for a step, and then gets checkpoints until there is one.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A step starts this long after the previous one at the earliest, unless it is the last. Each starts with an empty model,
/// and carries again the rows that have changed again, which costs the confirmer's processor too.
const STEP_INTERVALS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(8);
/// Within those bounds, the interval is this share of the time until the backlog is confirmed.
const STEP_INTERVAL_SHARE: f64 = 0.1;
/// The changed rows take the bytes of their coded entries divided by this at most.
const ROW_DIVISOR: f64 = 3.0;
/// The same for entries that change more rows than the view has.
const MAX_ROW_DIVISOR: f64 = 16.0;
/// Entries that average this many bytes in a pack are mostly values, which a coded stream does not shrink further.
const LARGE_ENTRY_BYTES: u64 = 1024;
/// A subscriber that advances by steps returns to checkpoints at this share of the margin.
const RETURN_MARGIN_SHARE: f64 = 0.125;

/// What a subscriber gets next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Its next checkpoints, because it keeps up by them.
    Checkpoints,
    /// The same, although it lags, because no step has come.
    OverdueCheckpoints,
    /// Nothing, because a later step will replace those checkpoints.
    Withheld,
    /// The planned step.
    Step,
}

/// What is known about one subscriber.
#[derive(Clone, Copy, Debug, Default)]
pub struct Subscriber {
    /// Its link.
    pub estimate: LinkEstimate,
    /// The size as packs of the checkpoints that it has not been sent.
    pub lag_bytes: u64,
    /// The number of their entries.
    pub lag_entry_count: u64,
    /// The longest step for it, and the size as packs of the checkpoints that this replaces.
    pub plan: Option<(StepPlan, u64)>,
    /// The entries that it stores already and has not been sent, confirmed or not.
    pub stored_entry_count: u64,
    /// Whether it has been sent checkpoints on this link.
    pub is_streaming: bool,
    /// Whether its views fall behind their checkpoints.
    pub is_overloaded: bool,
    /// While it lags, the time since its last step began, or else since the lag did.
    pub wait: Option<Duration>,
    /// Whether a step has begun during that lag.
    pub has_step: bool,
}

/// The inputs that all subscribers share.
pub struct StepPlanner<'a> {
    /// The growth of the chain.
    pub forecast: &'a Forecast,
    /// The bytes that steps must save.
    pub limits: ReplayLimits,
    /// What a step adds to the bytes of its rows.
    pub overhead_bytes: u64,
    /// The size of the newest snapshot.
    pub view_bytes: u64,
}

impl StepPlanner<'_> {
    /// Decides what `subscriber` gets.
    pub fn select_delivery(&self, subscriber: &Subscriber) -> Delivery {
        let (forecast, estimate) = (self.forecast, subscriber.estimate);
        let link_rate = estimate.estimate_uplink_rate();
        let mut lag = forecast.estimate_lag(
            estimate,
            subscriber.lag_bytes,
            subscriber.stored_entry_count,
        );
        let entry_count = subscriber.lag_entry_count + forecast.backlog_count;
        // The forecast assumes small entries.
        if subscriber.lag_bytes > LARGE_ENTRY_BYTES * subscriber.lag_entry_count {
            (lag.entry_bytes, lag.pack_divisor) = (subscriber.lag_bytes as f64, 1.0);
            let stored_share = subscriber.stored_entry_count as f64 / entry_count.max(1) as f64;
            lag.missing_share = (1.0 - stored_share).max(0.0);
        }
        let (step_bytes, replaced_bytes) =
            (subscriber.plan).map_or((0.0, 0.0), |(plan, pack_bytes)| {
                (
                    plan.estimated_bytes as f64,
                    pack_bytes as f64 / lag.pack_divisor,
                )
            });
        let later_bytes = lag.entry_bytes - replaced_bytes + lag.backlog_bytes;
        let later_row_bytes = (later_bytes / ROW_DIVISOR)
            .min(self.view_bytes as f64)
            .max(later_bytes / MAX_ROW_DIVISOR);
        let margin_bytes = self.limits.margin_bytes as f64;
        let margin_bytes = match link_rate {
            _ if subscriber.wait.is_some() => margin_bytes * RETURN_MARGIN_SHARE,
            _ if !subscriber.is_streaming => margin_bytes,
            Some(rate) => {
                let delay = STEP_DELAY + 2 * estimate.round_trip().unwrap_or_default();
                margin_bytes.max(rate as f64 * delay.as_secs_f64())
            }
            // A burst of writes must not cost a device on a fast link its history.
            None => (self.limits.streaming_margin_bytes as f64) + 2.0 * self.view_bytes as f64,
        };
        let is_overloaded = subscriber.is_overloaded && entry_count >= forecast.snapshot_interval;
        let is_link_lagging = lag.forecast_bytes(lag.entry_bytes)
            > step_bytes + later_row_bytes + margin_bytes + self.overhead_bytes as f64;
        if !is_link_lagging && !is_overloaded {
            return Delivery::Checkpoints;
        }

        let sent_length = forecast.confirmed_length - subscriber.lag_entry_count;
        let step_length = (subscriber.plan).map_or(sent_length, |(plan, _)| plan.end_length);
        let expects_later_step = forecast.expects_snapshot(step_length, lag.seconds);
        let wait = subscriber.wait.unwrap_or_default();
        let saves_time = subscriber.plan.is_some()
            && (is_overloaded || replaced_bytes * lag.missing_share > step_bytes);
        let interval = Duration::from_secs_f64(lag.seconds * STEP_INTERVAL_SHARE)
            .clamp(STEP_INTERVALS.start, STEP_INTERVALS.end);
        let is_early = expects_later_step && subscriber.has_step && wait < interval;
        match saves_time && !is_early {
            true => Delivery::Step,
            false if expects_later_step && wait < MAX_WAIT => Delivery::Withheld,
            false => Delivery::OverdueCheckpoints,
        }
    }
}
