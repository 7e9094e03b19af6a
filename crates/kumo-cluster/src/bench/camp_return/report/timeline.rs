//! The state of the fleet at one time.

use std::fmt;

use serde::Serialize;

use super::super::recording::{NodeRecord, Recording};
use crate::bench::statistics::Samples;

/// One row of the timeline. It has each node's last answer by then.
#[derive(Debug, Serialize)]
pub(in super::super) struct TimelineRow {
    seconds: f64,
    uploaded_bytes: u64,
    /// The greatest increase of a hub's confirmed length.
    confirmed_entries: u64,
    /// The median of the entries that a hub has received and not confirmed.
    unconfirmed_entries: u64,
    quorum_hub_count: usize,
    merged_hub_count: usize,
    merged_device_count: usize,
    downloaded_bytes_max: u64,
    leaders: Vec<String>,
}

impl TimelineRow {
    pub const HEADER: &str =
        "seconds  up MB  confirmed  unconfirmed  quorum  hubs  devices  down MB  leader";

    pub fn new(recording: &Recording, time: f64) -> Self {
        let hubs = || recording.list_hubs().map(|hub| hub.find_status(time));
        let devices = || {
            recording
                .list_devices()
                .map(|x| x.find_status(time).counters)
        };
        let is_merged =
            |node: &&NodeRecord| recording.find_merge_time(node).is_some_and(|x| x <= time);
        let running_hubs = || recording.list_hubs().filter(|hub| hub.is_running(time));
        let leaders = running_hubs().filter(|hub| hub.find_status(time).is_leader);
        let unconfirmed = hubs().map(|status| super::count_unconfirmed(recording, status) as f64);
        let length = hubs().map(|status| status.confirmed_length).max();
        Self {
            seconds: time - recording.heal_time,
            uploaded_bytes: devices().map(|counters| counters.uplink_bytes).sum(),
            confirmed_entries: length.unwrap_or(0).saturating_sub(recording.initial_length),
            unconfirmed_entries: Samples::from_iter(unconfirmed).get_percentile(50) as u64,
            quorum_hub_count: (running_hubs().filter(|hub| hub.find_status(time).has_quorum))
                .count(),
            merged_hub_count: recording.list_hubs().filter(is_merged).count(),
            merged_device_count: recording.list_devices().filter(is_merged).count(),
            downloaded_bytes_max: recording
                .list_devices()
                .map(|x| x.count_download(time))
                .max()
                .unwrap_or(0),
            leaders: leaders.map(|hub| hub.name.clone()).collect(),
        }
    }
}

impl fmt::Display for TimelineRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:7.0} {:6.1} {:10} {:12} {:7} {:5} {:8} {:8.1}  {}",
            self.seconds,
            self.uploaded_bytes as f64 / 1e6,
            self.confirmed_entries,
            self.unconfirmed_entries,
            self.quorum_hub_count,
            self.merged_hub_count,
            self.merged_device_count,
            self.downloaded_bytes_max as f64 / 1e6,
            self.leaders.join(" ")
        )
    }
}
