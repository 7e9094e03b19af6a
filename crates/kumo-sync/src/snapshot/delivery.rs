//! Whether a subscriber of a confirmer advances by entries or by a **step**: the rows of a later snapshot.
//!
//! The decision is made for each link alone, from its rate, its lag and the [`Forecast`]. It has no effect on the rate of
//! confirmation. See `journal/merge/entries-or-rows.md`.

use std::{ops::Range, time::Duration};

use super::{Forecast, SharedSnapshot};
use crate::replication::LinkEstimate;

/// The time from the last entry of a snapshot until it is certified.
const CERTIFICATION_DELAY: Duration = Duration::from_secs(2);
/// The bounds of the time for which a subscriber waits for the end of a backlog. After it, the subscriber takes the
/// newest snapshot, so that a backlog which never ends does not stop it.
const WAIT_LIMITS: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(60);
/// Within those bounds, the wait is this many times the backlog's longest expected duration. It is at least this many
/// times the duration of the step, which would otherwise delay the one that ends the backlog.
const WAIT_RATIO: f64 = 2.0;
/// A slow link carries entries in the bytes of their packs divided by this, but in no less than [`CODED_ENTRY_BYTES`] each.
const MAX_CODED_ENTRY_DIVISOR: f64 = 2.0;
const CODED_ENTRY_BYTES: f64 = 7.0;
/// The changed rows take the bytes of their coded entries divided by a number in this range: 3 for 240,000 entries, and
/// up to 16 for 9.4 million, most of which overwrite each other.
const ROW_DIVISORS: Range<f64> = 3.0..16.0;
/// For a peer that can get only the changed rows, a snapshot counts as at least its size divided by this, because both
/// ends read every row.
pub(super) const ROW_STREAM_DIVISOR: u64 = 8;
/// A row stream takes about this share of the bytes of its rows' chunks.
const CODED_ROW_SHARE: f64 = 0.6;
/// An intermediate step replaces at least this many entries for each one of the backlog, which keeps the steps few.
const MIN_INTERMEDIATE_RATIO: f64 = 0.4;
/// An earlier one is taken if its new rows need this many times the fixed delay of a step. The link is then the bottleneck.
const MIN_TRANSFER_RATIO: f64 = 2.0;
/// With fewer entries per second, the bytes of the history are mostly certificates, and show no entry's size.
const MIN_BULK_ENTRY_RATE: f64 = 1_000.0;

/// What a subscriber gets next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    /// Its next checkpoints.
    Entries,
    /// Nothing, because a later snapshot will replace those checkpoints.
    Withheld,
    /// The available snapshot, and then checkpoints.
    Step,
    /// The available snapshot, which is the base of a further step.
    IntermediateStep,
}

/// What is known about one subscriber.
#[derive(Clone, Copy, Debug)]
pub(super) struct SubscriberState<'a> {
    pub estimate: LinkEstimate,
    /// The checkpoint count that it reaches once the sent checkpoints have arrived.
    pub checkpoint_count: u64,
    /// The snapshot that a row stream to it would be coded against.
    pub base: Option<&'a SharedSnapshot>,
    /// The entries after `checkpoint_count` that it stores already, confirmed or not.
    pub stored_entry_count: u64,
}

/// A period in which a subscriber does not keep up by entries.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lag {
    started_at: Duration,
    /// The longest remaining duration of the backlog that was forecast since then.
    backlog_seconds: f64,
}

impl Lag {
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            backlog_seconds: 0.0,
        }
    }
}

/// The inputs that all subscribers share.
pub(super) struct DeliveryPlanner<'a, F> {
    pub now: Duration,
    pub forecast: &'a Forecast,
    /// The newest snapshot that this node can supply.
    pub snapshot: Option<&'a SharedSnapshot>,
    /// The bytes that a step must save.
    pub margin_bytes: u64,
    /// Gives the size of a range of checkpoints as packs, unless they are pruned.
    pub estimate_bytes: F,
}

impl<F: Fn(Range<u64>) -> Option<u64>> DeliveryPlanner<'_, F> {
    /// Decides what `subscriber` gets during `lag`. Returns `None` if it keeps up by entries, which ends the lag.
    pub fn select_delivery(
        &self,
        subscriber: &SubscriberState<'_>,
        lag: &mut Lag,
    ) -> Option<Delivery> {
        let (forecast, estimate) = (self.forecast, subscriber.estimate);
        let link_rate = estimate.estimate_uplink_rate()? as f64;
        let pack_entry_bytes = match forecast.entry_rate >= MIN_BULK_ENTRY_RATE {
            true => (forecast.byte_rate / forecast.entry_rate).max(1.0),
            false => CODED_ENTRY_BYTES * MAX_CODED_ENTRY_DIVISOR,
        };
        let divisor = match estimate.is_slow() {
            true => (pack_entry_bytes / CODED_ENTRY_BYTES).clamp(1.0, MAX_CODED_ENTRY_DIVISOR),
            false => 1.0,
        };
        let measure_entries = |start: u64, end: u64| {
            Some((self.estimate_bytes)(start.min(end)..end)? as f64 / divisor)
        };
        let (peer_count, end_count) = (subscriber.checkpoint_count, forecast.checkpoint_count);
        let seconds = forecast.compute_remaining_seconds(WAIT_LIMITS.end);
        let byte_rate = forecast.byte_rate / divisor;
        let lag_bytes = measure_entries(peer_count, end_count)?;
        let entry_count = lag_bytes * divisor / pack_entry_bytes + forecast.backlog_count as f64;
        let missing_share =
            (1.0 - subscriber.stored_entry_count as f64 / entry_count.max(1.0)).max(0.0);
        // What the link would still have to carry at the end of the backlog.
        let growth_bytes = (byte_rate * missing_share - link_rate).max(0.0) * seconds;
        let forecast_lag = |lag_bytes: f64| lag_bytes * missing_share + growth_bytes;

        let base_bytes = (subscriber.base)
            .and_then(|base| measure_entries(base.manifest.checkpoint_count, peer_count));
        let estimate_rows = |bytes| self.estimate_row_bytes(bytes, base_bytes);
        let row_bytes = estimate_rows(lag_bytes + byte_rate * seconds);
        let step_delay = CERTIFICATION_DELAY + 2 * estimate.round_trip().unwrap_or_default();
        let margin_bytes = self.margin_bytes as f64;
        let step_margin_bytes = margin_bytes.max(link_rate * step_delay.as_secs_f64());
        if forecast_lag(lag_bytes) <= row_bytes + step_margin_bytes {
            return None;
        }

        lag.backlog_seconds = lag.backlog_seconds.max(seconds);
        let manifest = self.snapshot.map(|snapshot| &snapshot.manifest);
        let step_count = manifest.map_or(0, |manifest| manifest.checkpoint_count);
        let step_length = manifest.map_or(0, |manifest| manifest.confirmed_length);
        let skipped_bytes = measure_entries(peer_count, step_count)?;
        let step_bytes = estimate_rows(skipped_bytes);
        let wait_seconds = (WAIT_RATIO * lag.backlog_seconds)
            .clamp(
                WAIT_LIMITS.start.as_secs_f64(),
                WAIT_LIMITS.end.as_secs_f64(),
            )
            .max(WAIT_RATIO * step_bytes.min(self.get_snapshot_bytes()) / link_rate);
        let expects_further_step = forecast.expects_snapshot(step_length, seconds)
            && forecast_lag(lag_bytes - skipped_bytes) > margin_bytes;
        // The link is idle meanwhile. New rows that it carries now are not in the last step, and rewritten ones are again.
        let (new_bytes, rewritten_bytes) =
            self.split_step_bytes(subscriber.base, skipped_bytes + base_bytes.unwrap_or(0.0));
        let shortens_last_step = new_bytes >= (rewritten_bytes / 2.0).max(margin_bytes / 2.0)
            && rewritten_bytes / link_rate + step_delay.as_secs_f64() <= seconds
            && (skipped_bytes >= MIN_INTERMEDIATE_RATIO * byte_rate * seconds
                || new_bytes / link_rate >= MIN_TRANSFER_RATIO * step_delay.as_secs_f64());
        let is_overdue = (self.now - lag.started_at).as_secs_f64() >= wait_seconds;
        let saves_bytes = skipped_bytes * missing_share > step_bytes + margin_bytes;
        Some(match expects_further_step {
            true if saves_bytes && (shortens_last_step || is_overdue) => Delivery::IntermediateStep,
            true if !is_overdue => Delivery::Withheld,
            _ if saves_bytes => Delivery::Step,
            _ => Delivery::Entries,
        })
    }

    /// The bytes of the new and of the rewritten rows in a step from `base` to the snapshot, over `entry_bytes` of entries.
    fn split_step_bytes(&self, base: Option<&SharedSnapshot>, entry_bytes: f64) -> (f64, f64) {
        let base_bytes = base.map_or(0, |base| base.byte_count) as f64;
        let new_bytes = (self.get_snapshot_bytes() - base_bytes).max(0.0);
        let rewritten_bytes = base_bytes.min(entry_bytes / ROW_DIVISORS.end);
        (
            new_bytes * CODED_ROW_SHARE,
            rewritten_bytes * CODED_ROW_SHARE,
        )
    }

    fn get_snapshot_bytes(&self) -> f64 {
        self.snapshot.map_or(0, |snapshot| snapshot.byte_count) as f64
    }

    /// The size of a step that replaces `entry_bytes` of entries. With a base, it also has the changes of the
    /// `base_bytes` of entries that the subscriber has after that.
    fn estimate_row_bytes(&self, entry_bytes: f64, base_bytes: Option<f64>) -> f64 {
        let snapshot_bytes = self.get_snapshot_bytes();
        let entry_bytes = entry_bytes + base_bytes.unwrap_or(0.0);
        let known_bytes = match base_bytes {
            Some(_) => (entry_bytes / ROW_DIVISORS.start)
                .clamp(snapshot_bytes / ROW_STREAM_DIVISOR as f64, snapshot_bytes),
            None => snapshot_bytes,
        };
        // The view may grow far beyond the present snapshot.
        known_bytes.max(entry_bytes / ROW_DIVISORS.end)
    }
}

#[cfg(test)]
mod tests;
