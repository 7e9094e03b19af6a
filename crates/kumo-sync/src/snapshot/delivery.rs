//! Whether a subscriber that takes no [steps](crate::steps) advances by entries or by a later snapshot.
//!
//! Such a subscriber runs release 0.4.0, or its position is not among the confirmer's differences. See
//! `journal/merge/entries-or-rows.md`.

use std::{ops::Range, time::Duration};

use super::{Forecast, SharedSnapshot, forecast::MAX_FORECAST_DURATION};
use crate::replication::LinkEstimate;

/// The time from the last entry of a snapshot until it is certified.
const CERTIFICATION_DELAY: Duration = Duration::from_secs(2);
/// The bounds of the time for which a subscriber waits for the end of a backlog. After it, the subscriber takes the
/// newest snapshot, so that a backlog which never ends does not stop it.
const WAIT_LIMITS: Range<Duration> = Duration::from_secs(5)..MAX_FORECAST_DURATION;
/// Within those bounds, the wait is this many times the backlog's longest expected duration. It is at least this many
/// times the duration of the download, which would otherwise delay the one that ends the backlog.
const WAIT_RATIO: f64 = 2.0;
/// The changed rows take the bytes of their coded entries divided by a number in this range: 3 for 240,000 entries, and
/// up to 16 for 9.4 million, most of which overwrite each other.
const ROW_DIVISORS: Range<f64> = 3.0..16.0;
/// For a peer that can get only the changed rows, a snapshot counts as at least its size divided by this, because both
/// ends read every row.
pub(super) const ROW_STREAM_DIVISOR: u64 = 8;

/// What a subscriber gets next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    /// Its next checkpoints.
    Entries,
    /// Nothing, because a later snapshot will replace those checkpoints.
    Withheld,
    /// The available snapshot, and then checkpoints.
    Snapshot,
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
    /// The bytes that a snapshot must save.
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
        let (peer_count, end_count) = (subscriber.checkpoint_count, forecast.checkpoint_count);
        let pack_bytes = (self.estimate_bytes)(peer_count.min(end_count)..end_count)?;
        let missing = forecast.estimate_lag(estimate, pack_bytes, subscriber.stored_entry_count);
        let measure_entries = |start: u64, end: u64| {
            Some((self.estimate_bytes)(start.min(end)..end)? as f64 / missing.pack_divisor)
        };
        let base_bytes = (subscriber.base)
            .and_then(|base| measure_entries(base.manifest.checkpoint_count, peer_count));
        let estimate_rows = |bytes| self.estimate_row_bytes(bytes, base_bytes);
        let row_bytes = estimate_rows(missing.entry_bytes + missing.backlog_bytes);
        let delay = CERTIFICATION_DELAY + 2 * estimate.round_trip().unwrap_or_default();
        let margin_bytes = self.margin_bytes as f64;
        let delay_bytes = link_rate * delay.as_secs_f64();
        if missing.forecast_bytes(missing.entry_bytes) <= row_bytes + margin_bytes.max(delay_bytes)
        {
            return None;
        }

        lag.backlog_seconds = lag.backlog_seconds.max(missing.seconds);
        let manifest = self.snapshot.map(|snapshot| &snapshot.manifest);
        let snapshot_count = manifest.map_or(0, |manifest| manifest.checkpoint_count);
        let snapshot_length = manifest.map_or(0, |manifest| manifest.confirmed_length);
        let skipped_bytes = measure_entries(peer_count, snapshot_count)?;
        let download_bytes = estimate_rows(skipped_bytes);
        let wait_seconds = (WAIT_RATIO * lag.backlog_seconds)
            .clamp(
                WAIT_LIMITS.start.as_secs_f64(),
                WAIT_LIMITS.end.as_secs_f64(),
            )
            .max(WAIT_RATIO * download_bytes.min(self.get_snapshot_bytes()) / link_rate);
        let expects_later_snapshot = forecast.expects_snapshot(snapshot_length, missing.seconds)
            && missing.forecast_bytes(missing.entry_bytes - skipped_bytes) > margin_bytes;
        let is_overdue = (self.now - lag.started_at).as_secs_f64() >= wait_seconds;
        let saves_bytes = skipped_bytes * missing.missing_share > download_bytes + margin_bytes;
        Some(match expects_later_snapshot && !is_overdue {
            true => Delivery::Withheld,
            false if saves_bytes => Delivery::Snapshot,
            false => Delivery::Entries,
        })
    }

    fn get_snapshot_bytes(&self) -> f64 {
        self.snapshot.map_or(0, |snapshot| snapshot.byte_count) as f64
    }

    /// The size of a row stream that replaces `entry_bytes` of entries. With a base, it also has the changes of the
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
