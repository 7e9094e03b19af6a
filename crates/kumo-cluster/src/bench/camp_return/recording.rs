//! The raw data of a run, from which its report follows. Every time is in seconds since the Unix epoch.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::bench::probe::ProbeKind;
use crate::bench::profiler::{ProcessSample, Profiles};

/// The counters of a node. They count from its first sample, across restarts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Counters {
    pub entries_applied: u64,
    pub entries_received: u64,
    pub anchors_written: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// The messages to a hub, before framing and encryption.
    pub uplink_bytes: u64,
}

/// One answer to `GET /v1/status`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct StatusSample {
    /// When the answer arrived.
    pub time: f64,
    pub latency_seconds: f32,
    pub confirmed_length: u64,
    pub length: u64,
    pub checkpoint_count: u64,
    pub has_quorum: bool,
    pub is_leader: bool,
    /// Whether a device is linked to a hub, or a hub to a device of a returning camp.
    pub has_uplink: bool,
    /// The peak since the previous sample if that is the process's peak, and otherwise the current size.
    pub rss_bytes: u64,
    pub counters: Counters,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct NodeRecord {
    pub name: String,
    /// `None` for a hub.
    pub camp_index: Option<usize>,
    /// Never empty.
    pub statuses: Vec<StatusSample>,
    /// The start of a request for the status that has no answer yet.
    pub pending_request_time: Option<f64>,
    /// Whether a hub has refused a connection or restarted.
    pub is_lost: bool,
    pub is_paused_by_fault: bool,
    /// The confirmed lengths that long polls have seen, from the end of the backlogs on.
    pub confirmed_lengths: Vec<(u64, f64)>,
    pub profile: Vec<ProcessSample>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct CampRecord {
    /// 0 for a camp that stays connected.
    pub operation_count: u64,
    /// The index in [`Recording::checkpoints`] of the one that confirms the last of those.
    pub last_checkpoint_index: Option<usize>,
    pub has_mixed_uplink: bool,
    pub round_trip_seconds: f64,
    /// Bytes per second, up and down.
    pub rates: [Option<f64>; 2],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CheckpointRecord {
    pub confirmed_length: u64,
    /// The operations of the backlogs that are confirmed after it.
    pub operation_count: u64,
}

/// A fresh write or a read.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ProbeRecord {
    pub kind: ProbeKind,
    pub node: usize,
    pub start_time: f64,
    /// `None` if it had not ended.
    pub latency_seconds: Option<f64>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Recording {
    /// Hubs first.
    pub nodes: Vec<NodeRecord>,
    pub camps: Vec<CampRecord>,
    pub entries_per_signature: u8,
    /// The members that have a backlog, and no process.
    #[serde(default)]
    pub emulated_member_count: usize,
    /// Whether the camps' hosts emulated the uplinks, while the hubs used the real network.
    #[serde(default)]
    pub has_host_emulators: bool,
    /// The bytes per second that a hub sends to all others.
    pub hub_rate: Option<f64>,
    /// The confirmed length before the heal.
    pub initial_length: u64,
    pub initial_checkpoint_count: u64,
    /// The checkpoints after those, until the backlogs are confirmed.
    pub checkpoints: Vec<CheckpointRecord>,
    pub heal_time: f64,
    /// Whether `heal_time` is when a hub first listed a returning device, which is later than the heal.
    pub is_heal_time_estimated: bool,
    pub fault_time: Option<f64>,
    /// The end of the observation.
    pub end_time: f64,
    /// Whether the hubs had written their last reconcile by then.
    pub is_idle: bool,
    pub probes: Vec<ProbeRecord>,
    /// Whether the digests of all nodes were found equal.
    pub has_compared_digests: bool,
    /// The length of the order after the last reconcile. It is `None` without a plain replay.
    pub reconciled_length: Option<u64>,
    pub reconciled_row_count: usize,
    pub error: Option<String>,
}

impl NodeRecord {
    /// Returns the last sample up to `time`, or else the first.
    pub fn find_status(&self, time: f64) -> &StatusSample {
        let count = self.statuses.partition_point(|status| status.time <= time);
        &self.statuses[count.saturating_sub(1)]
    }

    /// Whether the node was never lost, or had answered in the second before `time`.
    pub fn is_running(&self, time: f64) -> bool {
        !self.is_lost || time < self.find_status(time).time + 1.0
    }

    /// Returns the first sample from `time` on, or else the last.
    pub fn find_later_status(&self, time: f64) -> &StatusSample {
        let index = self.statuses.partition_point(|status| status.time < time);
        &self.statuses[index.min(self.statuses.len() - 1)]
    }

    /// Returns the bytes that a device had received by `time` while it was linked to a hub. The other devices of its camp
    /// get more, since a LAN carries the same data with less compression.
    pub fn count_download(&self, time: f64) -> u64 {
        let pairs = self.statuses.windows(2).filter(|pair| pair[1].time <= time);
        (pairs.filter(|pair| pair[0].has_uplink || pair[1].has_uplink))
            .map(|pair| pair[1].counters.bytes_received - pair[0].counters.bytes_received)
            .sum()
    }

    /// Returns when the node first served a confirmed view of at least `length` entries.
    pub fn find_completion(&self, length: u64) -> Option<f64> {
        let polled = (self.confirmed_lengths.iter()).find(|(other, _)| *other >= length);
        let sampled = (self.statuses.iter()).find(|status| status.confirmed_length >= length);
        let times = [
            polled.map(|(_, time)| *time),
            sampled.map(|status| status.time),
        ];
        times.into_iter().flatten().reduce(f64::min)
    }
}

impl Recording {
    pub fn list_hubs(&self) -> impl Iterator<Item = &NodeRecord> + Clone {
        self.nodes.iter().filter(|node| node.camp_index.is_none())
    }

    pub fn list_devices(&self) -> impl Iterator<Item = &NodeRecord> + Clone {
        self.nodes.iter().filter(|node| node.camp_index.is_some())
    }

    pub fn count_operations(&self) -> u64 {
        self.camps.iter().map(|camp| camp.operation_count).sum()
    }

    pub fn count_confirmed_operations(&self) -> u64 {
        (self.checkpoints.last()).map_or(0, |checkpoint| checkpoint.operation_count)
    }

    /// Returns the first confirmed length that includes every backlog.
    pub fn find_target_length(&self) -> Option<u64> {
        let checkpoint = self.checkpoints.last()?;
        (checkpoint.operation_count == self.count_operations())
            .then_some(checkpoint.confirmed_length)
    }

    /// Returns when `node` had merged.
    pub fn find_merge_time(&self, node: &NodeRecord) -> Option<f64> {
        node.find_completion(self.find_target_length()?)
    }

    /// Whether `node` was lost and had not merged when the last device had. The merge does not wait for it.
    pub fn is_absent(&self, node: &NodeRecord) -> bool {
        let devices = self.list_devices();
        let mut device_times = devices.map(|device| self.find_merge_time(device));
        node.is_lost
            && (self.find_merge_time(node)).is_none_or(|time| {
                device_times.all(|other| other.is_some_and(|other| other < time))
            })
    }

    /// Returns when a hub first held the checkpoint with `index` in `checkpoints`.
    pub fn find_checkpoint_time(&self, index: usize) -> Option<f64> {
        let count = self.initial_checkpoint_count + index as u64 + 1;
        self.find_hub_time(|status| status.checkpoint_count >= count)
    }

    /// Returns the time of the first sample of any hub that satisfies `is_match`.
    pub fn find_hub_time(&self, is_match: impl Fn(&StatusSample) -> bool) -> Option<f64> {
        let samples =
            (self.list_hubs()).filter_map(|hub| hub.statuses.iter().find(|x| is_match(x)));
        samples.map(|status| status.time).reduce(f64::min)
    }

    pub fn set_heal_time(&mut self, time: f64) -> anyhow::Result<()> {
        let first_time = self.nodes[0].statuses[0].time;
        let last_time = self.find_hub_time(|status| status.has_uplink);
        let last_time = last_time.unwrap_or(self.end_time);
        ensure!(
            (first_time..=last_time).contains(&time),
            "--heal-time is {time}; expected {first_time:.2} to {last_time:.2}, when a camp was first linked to a hub"
        );
        (self.heal_time, self.is_heal_time_estimated) = (time, false);
        Ok(())
    }

    pub fn add_profiles(&mut self, mut profiles: Profiles) {
        for node in &mut self.nodes {
            (node.profile).extend(profiles.remove(&node.name).unwrap_or_default());
        }
    }
}
