//! Measures the transfers of a merge, and estimates their remaining time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kumo_log::{Head, LogId};
use serde::{Deserialize, Serialize};

/// Fewer outstanding entries are ordinary traffic, and start no transfer.
pub const MIN_MERGE_ENTRIES: u64 = 256;
/// The rate of a transfer is its mean over this long.
const RATE_WINDOW: Duration = Duration::from_secs(20);
/// The most logs of one upload that are measured.
const MAX_UPLOAD_LOGS: usize = 16_384;

/// What a [`Transfer`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferUnit {
    /// Log entries.
    Entries,
    /// The chunks of a snapshot.
    SnapshotChunks,
}

/// One direction of a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The unit of both counts.
    pub unit: TransferUnit,
    /// What has arrived.
    pub completed_count: u64,
    /// What is known to be outstanding.
    pub remaining_count: u64,
    /// The remaining time at the recent rate, unless that rate is zero.
    pub seconds_left: Option<u32>,
}

/// The unfinished transfers between a site and a hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeProgress {
    /// From the site to the hub.
    pub upload: Option<Transfer>,
    /// From the hub to the site.
    pub download: Option<Transfer>,
}

impl MergeProgress {
    /// Whether either transfer is unfinished.
    pub fn is_active(&self) -> bool {
        self.upload.is_some() || self.download.is_some()
    }

    /// The longer of the remaining times, unless one is unknown.
    pub fn get_seconds_left(&self) -> Option<u32> {
        let mut transfers = self.upload.iter().chain(&self.download);
        transfers.try_fold(0, |longest, transfer| {
            Some(transfer.seconds_left?.max(longest))
        })
    }
}

/// Derives a [`Transfer`] from samples of a growing position.
#[derive(Default)]
pub struct TransferMeter {
    /// The unit and the first position of the current transfer.
    start: Option<(TransferUnit, u64)>,
    samples: VecDeque<(Duration, u64)>,
}

impl TransferMeter {
    /// Records the present counts, and returns the transfer while it lasts.
    pub fn record_sample(
        &mut self,
        now: Duration,
        unit: TransferUnit,
        position: u64,
        remaining_count: u64,
    ) -> Option<Transfer> {
        if remaining_count == 0 || self.start.is_some_and(|start| start.0 != unit) {
            *self = Self::default();
        }
        let (min_count, first_position) = match unit {
            TransferUnit::Entries => (MIN_MERGE_ENTRIES, position),
            TransferUnit::SnapshotChunks => (1, 0),
        };
        if self.start.is_none() && remaining_count < min_count {
            return None;
        }
        let (_, first_position) = *self.start.get_or_insert((unit, first_position));
        // The first chunks of a snapshot come from the local view, and say nothing about the link.
        let min_position = u64::from(unit == TransferUnit::SnapshotChunks);
        self.samples
            .retain(|&(time, position)| time + RATE_WINDOW >= now && position >= min_position);
        self.samples.push_back((now, position));
        let (oldest_time, oldest_position) = self.samples[0];
        let seconds_left = (position > oldest_position).then(|| {
            let ratio = remaining_count as f64 / (position - oldest_position) as f64;
            ((now - oldest_time).as_secs_f64() * ratio).ceil() as u32
        });
        Some(Transfer {
            unit,
            completed_count: position.saturating_sub(first_position),
            remaining_count,
            seconds_left,
        })
    }
}

/// Measures an upload of several logs.
#[derive(Default)]
pub struct UploadMeter {
    /// The delivered and the final length of each unfinished log, at the last sample.
    logs: BTreeMap<LogId, (u64, u64)>,
    delivered_count: u64,
    meter: TransferMeter,
}

impl UploadMeter {
    /// `targets` may name a log several times. Its greatest length counts.
    pub fn record_sample(
        &mut self,
        now: Duration,
        targets: impl Iterator<Item = Head>,
        get_delivered_length: impl Fn(&LogId) -> u64,
    ) -> Option<Transfer> {
        for (log, (previous_length, end)) in std::mem::take(&mut self.logs) {
            let growth = get_delivered_length(&log).clamp(previous_length, end) - previous_length;
            self.delivered_count = self.delivered_count.saturating_add(growth);
        }
        for Head { log, length } in targets.take(MAX_UPLOAD_LOGS) {
            let delivered_length = get_delivered_length(&log);
            if delivered_length < length {
                let (_, end) = self.logs.entry(log).or_insert((delivered_length, length));
                *end = length.max(*end);
            }
        }
        let remaining_counts = self.logs.values().map(|(length, end)| end - length);
        let remaining_count = remaining_counts.fold(0, u64::saturating_add);
        (self.meter).record_sample(
            now,
            TransferUnit::Entries,
            self.delivered_count,
            remaining_count,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_follows_the_recent_rate_and_is_unknown_in_a_stall() {
        let mut meter = TransferMeter::default();
        let mut record_sample = |seconds, position, remaining_count| {
            let now = Duration::from_secs(seconds);
            (meter.record_sample(now, TransferUnit::Entries, position, remaining_count))
                .map(|transfer| (transfer.completed_count, transfer.seconds_left))
        };
        assert_eq!(record_sample(0, 400, MIN_MERGE_ENTRIES - 1), None);
        assert_eq!(record_sample(1, 500, 1000), Some((0, None)));
        assert_eq!(record_sample(3, 700, 800), Some((200, Some(8))));
        assert_eq!(record_sample(22, 700, 800), Some((200, None)));
        assert_eq!(record_sample(24, 1490, 10), Some((990, Some(1))));
        assert_eq!(record_sample(25, 1500, 0), None);
        assert_eq!(record_sample(26, 1500, 300), Some((0, None)));
    }

    #[test]
    fn upload_counts_each_log_once_and_saturates() {
        let create_head = |byte, length| Head {
            log: LogId([byte; 16]),
            length,
        };
        let mut meter = UploadMeter::default();
        let mut record_sample = |targets: &[Head], length| {
            (meter.record_sample(Duration::ZERO, targets.iter().copied(), |_| length))
                .map(|transfer| (transfer.completed_count, transfer.remaining_count))
        };
        let targets = [
            create_head(1, 900),
            create_head(1, 500),
            create_head(2, 200),
        ];
        assert_eq!(record_sample(&targets, 100), Some((0, 900)));
        assert_eq!(record_sample(&targets[..1], 600), Some((600, 300)));
        let targets = [create_head(3, u64::MAX), create_head(4, u64::MAX)];
        assert_eq!(record_sample(&targets, 600), Some((600, u64::MAX)));
    }
}
