//! The result of `kumo bench return`. docs/benchmarks.md defines its fields.

#[cfg(test)]
mod tests;
mod text;
mod timeline;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

pub(super) use self::timeline::TimelineRow;
use super::recording::{CampRecord, Counters, NodeRecord, ProbeRecord, Recording, StatusSample};
use crate::bench::probe::ProbeKind;
use crate::bench::profiler::TimeShares;
use crate::bench::statistics::Samples;
use crate::names::format_camp_name;

/// The round trips of an uplink for the handshake, the first entries and the request for the rows.
const LIMIT_ROUND_TRIPS: f64 = 5.0;
/// An upload has ended at this share of its bytes. The rest are fresh writes and acknowledgments.
const UPLOAD_END_PERCENT: u64 = 98;
const MAX_TIMELINE_ROWS: f64 = 20.0;
/// A device that merges sooner after the 90% has too few samples for the shares of its time.
const MIN_TAIL_SECONDS: f64 = 0.2;
const LAST_CAMP_COUNT: usize = 5;

/// The seconds until 50%, 90% and all had finished. A share that did not finish is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
struct Phase {
    p50: Option<f64>,
    p90: Option<f64>,
    last: Option<f64>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Spread {
    median: f64,
    max: f64,
}

impl FromIterator<f64> for Spread {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let samples = Samples::from_iter(values);
        Self {
            median: samples.get_percentile(50),
            max: samples.get_max(),
        }
    }
}

/// In seconds. A request that did not end counts until the end of the observation.
#[derive(Debug, PartialEq, Serialize)]
struct Latencies {
    p50: f64,
    p99: f64,
    count: usize,
    unfinished_count: usize,
}

/// The seconds that the links need for the bytes of this run, one step after another.
#[derive(Debug, PartialEq, Serialize)]
struct Limit {
    round_trips: f64,
    /// The slowest upload, or else the hubs' copies of all uploads to each other.
    upload: f64,
    /// The smallest download, on the slowest link.
    download: f64,
}

/// One of the camps that merged last.
#[derive(Debug, Serialize)]
struct LastCamp {
    name: String,
    operations: u64,
    confirmed_seconds: Option<f64>,
    merge_seconds: Option<f64>,
    download_bytes: u64,
}

#[derive(Debug, Serialize)]
pub(super) struct ReturnReport {
    hub_count: usize,
    device_count: usize,
    emulated_member_count: usize,
    has_host_emulators: bool,
    returning_camp_count: usize,
    operations: u64,
    smallest_backlog: u64,
    largest_backlog: u64,
    entries_per_signature: u8,
    confirmed_operations: u64,
    heal_unix_seconds: f64,
    is_heal_time_estimated: bool,
    fault_seconds: Option<f64>,
    absent_hubs: Vec<String>,
    merge_seconds: Option<f64>,
    final_seconds: Option<f64>,
    limit: Option<Limit>,
    upload: Phase,
    confirmation: Phase,
    hubs: Phase,
    devices: Phase,
    mixed_link_devices: Option<Phase>,
    connected_devices: Option<Phase>,
    longest_confirmation_pause_seconds: f64,
    hub_no_quorum_seconds: Spread,
    leader_changes: usize,
    anchors: u64,
    hub_unconfirmed_entries: Spread,
    hub_applies_per_entry: Spread,
    device_applies_per_entry: Spread,
    upload_bytes_per_operation: f64,
    camp_download_bytes: Spread,
    hub_sent_bytes: Spread,
    hub_peak_rss_bytes: Spread,
    device_peak_rss_bytes: Spread,
    hub_slowest_status_seconds: Spread,
    device_slowest_status_seconds: Spread,
    write_latency: Latencies,
    decide_latency: Latencies,
    decide_latency_after_own_backlog: Latencies,
    confirm_latency: Latencies,
    confirm_latency_after_own_backlog: Latencies,
    hub_time: Option<TimeShares>,
    device_time: Option<TimeShares>,
    last_device_time: Option<TimeShares>,
    last_camps: Vec<LastCamp>,
    timeline: Vec<TimelineRow>,
    reconciled_rows: usize,
    /// `None` if the run failed before they were found equal.
    has_equal_digests: Option<bool>,
    verified: bool,
    error: Option<String>,
}

/// The entries that the hub with `status` has received or executed, and that its checkpoints do not confirm. Its view may
/// lag those.
fn count_unconfirmed(recording: &Recording, status: &StatusSample) -> u64 {
    let received_length = recording.initial_length + status.counters.entries_received;
    let count = (status.checkpoint_count).saturating_sub(recording.initial_checkpoint_count);
    let mut checkpoints = recording.checkpoints.iter().take(count as usize);
    let chain_length = checkpoints.next_back().map_or(0, |x| x.confirmed_length);
    (received_length.max(status.length)).saturating_sub(chain_length.max(status.confirmed_length))
}

/// A recording, with what most figures need.
struct Analysis<'a> {
    recording: &'a Recording,
    /// The hubs that are not absent.
    hubs: Vec<&'a NodeRecord>,
    /// The devices of each camp.
    camps: Vec<Vec<&'a NodeRecord>>,
    /// When the last peer had merged.
    merge_time: Option<f64>,
    /// From the heal until then, or until the end of the observation.
    period: Range<f64>,
}

impl ReturnReport {
    pub fn new(recording: &Recording) -> Self {
        let analysis = Analysis::new(recording);
        let (hubs, devices) = (
            || analysis.hubs.iter().copied(),
            || recording.list_devices(),
        );
        let backlogs = || {
            analysis
                .list_returning_camps()
                .map(|(x, _)| x.operation_count)
        };
        let select_devices = |is_selected: fn(&CampRecord) -> bool| {
            let camps = (recording.camps.iter().zip(&analysis.camps)).filter(|x| is_selected(x.0));
            let devices = Vec::from_iter(camps.flat_map(|(_, devices)| devices).copied());
            (!devices.is_empty()).then(|| analysis.compute_merge_phase(devices))
        };
        let count_hub_total = |get_count: fn(Counters) -> u64| {
            (recording.list_hubs()).map(move |hub| get_count(hub.find_status(f64::MAX).counters))
        };
        let uploaded_bytes: u64 = (analysis.list_returning_camps())
            .map(|(camp, devices)| analysis.count_upload(camp, devices))
            .sum();
        let [hub_time, device_time, last_device_time] = analysis.compute_time_shares();
        let absent_hubs = recording.list_hubs().filter(|hub| recording.is_absent(hub));
        Self {
            hub_count: recording.list_hubs().count(),
            device_count: devices().count(),
            emulated_member_count: recording.emulated_member_count,
            has_host_emulators: recording.has_host_emulators,
            returning_camp_count: backlogs().count(),
            operations: recording.count_operations(),
            smallest_backlog: backlogs().min().unwrap_or(0),
            largest_backlog: backlogs().max().unwrap_or(0),
            entries_per_signature: recording.entries_per_signature,
            confirmed_operations: recording.count_confirmed_operations(),
            heal_unix_seconds: recording.heal_time,
            is_heal_time_estimated: recording.is_heal_time_estimated,
            fault_seconds: analysis.convert_time(recording.fault_time),
            absent_hubs: absent_hubs.map(|hub| hub.name.clone()).collect(),
            merge_seconds: analysis.convert_time(analysis.merge_time),
            final_seconds: analysis.convert_time(analysis.find_final_time()),
            limit: analysis.merge_time.map(|_| analysis.compute_limit()),
            upload: analysis.compute_phase(
                (analysis.list_returning_camps())
                    .map(|(camp, devices)| analysis.find_upload_end(camp, devices)),
            ),
            confirmation: analysis.compute_confirmation_phase(),
            hubs: analysis.compute_merge_phase(hubs()),
            devices: analysis.compute_merge_phase(devices()),
            mixed_link_devices: select_devices(|camp| camp.has_mixed_uplink),
            connected_devices: select_devices(|camp| camp.operation_count == 0),
            longest_confirmation_pause_seconds: analysis.compute_longest_pause(),
            hub_no_quorum_seconds: hubs()
                .map(|x| analysis.sum_time_without_quorum(x))
                .collect(),
            leader_changes: (recording.list_hubs())
                .flat_map(|hub| hub.statuses.windows(2))
                .filter(|pair| pair[1].is_leader && !pair[0].is_leader)
                .filter(|pair| analysis.period.contains(&pair[1].time))
                .count(),
            anchors: count_hub_total(|counters| counters.anchors_written).sum(),
            hub_unconfirmed_entries: analysis
                .compute_peaks(hubs(), |status| count_unconfirmed(recording, status) as f64),
            hub_applies_per_entry: hubs().map(|x| analysis.compute_apply_ratio(x)).collect(),
            device_applies_per_entry: devices().map(|x| analysis.compute_apply_ratio(x)).collect(),
            upload_bytes_per_operation: uploaded_bytes as f64 / recording.count_operations() as f64,
            camp_download_bytes: (analysis.camps.iter())
                .map(|devices| analysis.count_download(devices) as f64)
                .collect(),
            hub_sent_bytes: hubs()
                .map(|hub| {
                    hub.find_later_status(analysis.period.end)
                        .counters
                        .bytes_sent as f64
                })
                .collect(),
            hub_peak_rss_bytes: analysis.compute_peaks(hubs(), |x| x.rss_bytes as f64),
            device_peak_rss_bytes: analysis.compute_peaks(devices(), |x| x.rss_bytes as f64),
            hub_slowest_status_seconds: analysis.compute_slowest_statuses(hubs()),
            device_slowest_status_seconds: analysis.compute_slowest_statuses(devices()),
            write_latency: analysis.compute_latencies(ProbeKind::Write, |_| true),
            decide_latency: analysis.compute_latencies(ProbeKind::Decision, |_| true),
            decide_latency_after_own_backlog: analysis
                .compute_latencies(ProbeKind::Decision, |probe| {
                    analysis.is_after_own_backlog(probe)
                }),
            confirm_latency: analysis.compute_latencies(ProbeKind::Confirmation, |_| true),
            confirm_latency_after_own_backlog: analysis
                .compute_latencies(ProbeKind::Confirmation, |probe| {
                    analysis.is_after_own_backlog(probe)
                }),
            hub_time,
            device_time,
            last_device_time,
            last_camps: analysis.list_last_camps(),
            timeline: analysis.build_timeline(),
            reconciled_rows: recording.reconciled_row_count,
            has_equal_digests: recording.has_compared_digests.then_some(true),
            verified: recording.reconciled_length.is_some() && recording.error.is_none(),
            error: recording.error.clone(),
        }
    }
}

/// Returns the last of `times`, unless one is missing.
fn find_last(times: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    (times.into_iter()).try_fold(0.0, |last: f64, time| Some(last.max(time?)))
}

impl<'a> Analysis<'a> {
    fn new(recording: &'a Recording) -> Self {
        let hubs = Vec::from_iter(recording.list_hubs().filter(|x| !recording.is_absent(x)));
        let mut camps = vec![Vec::new(); recording.camps.len()];
        for node in &recording.nodes {
            if let Some(index) = node.camp_index {
                camps[index].push(node);
            }
        }
        let nodes = hubs.iter().copied().chain(recording.list_devices());
        let merge_time = find_last(nodes.map(|node| recording.find_merge_time(node)));
        Self {
            period: recording.heal_time..merge_time.unwrap_or(recording.end_time),
            recording,
            hubs,
            camps,
            merge_time,
        }
    }

    fn list_returning_camps(&self) -> impl Iterator<Item = (&CampRecord, &[&'a NodeRecord])> {
        let camps = self.camps.iter().map(Vec::as_slice);
        (self.recording.camps.iter().zip(camps)).filter(|(camp, _)| camp.operation_count > 0)
    }

    /// Returns the seconds from the heal until `time`.
    fn convert_time(&self, time: Option<f64>) -> Option<f64> {
        Some(time? - self.period.start)
    }

    fn find_final_time(&self) -> Option<f64> {
        let length = (self.recording.reconciled_length).filter(|_| self.recording.is_idle)?;
        let hubs = self.hubs.iter().copied().filter(|hub| !hub.is_lost);
        let times = (hubs.chain(self.recording.list_devices())).map(|x| x.find_completion(length));
        find_last(times.chain([self.merge_time]))
    }

    fn compute_phase(&self, times: impl Iterator<Item = Option<f64>>) -> Phase {
        let samples = Samples::from_iter(times.map(|time| time.unwrap_or(f64::INFINITY)));
        let [p50, p90, last] = [50, 90, 100].map(|percent| {
            self.convert_time(Some(samples.get_percentile(percent)).filter(|x| x.is_finite()))
        });
        Phase { p50, p90, last }
    }

    fn compute_merge_phase(&self, nodes: impl IntoIterator<Item = &'a NodeRecord>) -> Phase {
        self.compute_phase((nodes.into_iter()).map(|node| self.recording.find_merge_time(node)))
    }

    /// Returns when `percent` of the operations were confirmed.
    fn find_confirmation_time(&self, percent: u64) -> Option<f64> {
        let count = (self.recording.count_operations() * percent).div_ceil(100);
        let mut checkpoints = self.recording.checkpoints.iter();
        let index = checkpoints.position(|checkpoint| checkpoint.operation_count >= count)?;
        self.recording.find_checkpoint_time(index)
    }

    fn compute_confirmation_phase(&self) -> Phase {
        let [p50, p90, last] =
            [50, 90, 100].map(|percent| self.convert_time(self.find_confirmation_time(percent)));
        Phase { p50, p90, last }
    }

    fn find_backlog_confirmation(&self, camp: &CampRecord) -> Option<f64> {
        match camp.operation_count {
            0 => Some(self.period.start),
            _ => (self.recording).find_checkpoint_time(camp.last_checkpoint_index?),
        }
    }

    /// Returns the bytes that `camp` had sent when its backlog was confirmed.
    fn count_upload(&self, camp: &CampRecord, devices: &[&NodeRecord]) -> u64 {
        let time = self.find_backlog_confirmation(camp).unwrap_or(f64::MAX);
        let statuses = devices.iter().map(|device| device.find_later_status(time));
        statuses.map(|status| status.counters.uplink_bytes).sum()
    }

    fn find_upload_end(&self, camp: &CampRecord, devices: &[&NodeRecord]) -> Option<f64> {
        let confirmation_time = self.find_backlog_confirmation(camp)?;
        let min_bytes = self.count_upload(camp, devices) * UPLOAD_END_PERCENT / 100;
        let count_bytes = |time| -> u64 {
            let statuses = devices.iter().map(|device| device.find_status(time));
            statuses.map(|status| status.counters.uplink_bytes).sum()
        };
        let times = devices.iter().flat_map(|x| &x.statuses).map(|x| x.time);
        let times =
            times.filter(|&time| time >= self.period.start && count_bytes(time) >= min_bytes);
        Some(times.fold(confirmation_time, f64::min))
    }

    /// Returns the bytes that the relays among a camp's `devices` had received when they had merged.
    fn count_download(&self, devices: &[&NodeRecord]) -> u64 {
        let count_bytes = |device: &&NodeRecord| {
            let time = self.recording.find_merge_time(device).unwrap_or(f64::MAX);
            device.count_download(device.find_later_status(time).time)
        };
        devices.iter().map(count_bytes).sum()
    }

    fn compute_limit(&self) -> Limit {
        let compute_seconds =
            |bytes: u64, rate: Option<f64>| rate.map_or(0.0, |x| bytes as f64 / x);
        let uploads = self.list_returning_camps().map(|(camp, devices)| {
            let bytes = self.count_upload(camp, devices);
            (bytes, compute_seconds(bytes, camp.rates[0]))
        });
        let (bytes, seconds): (Vec<u64>, Vec<f64>) = uploads.unzip();
        let hub_count = self.recording.list_hubs().count() as u64;
        let copied_bytes = bytes.iter().sum::<u64>() * (hub_count - 1) / hub_count;
        let copy_seconds = compute_seconds(copied_bytes, self.recording.hub_rate);
        let downloads = self.camps.iter().map(|x| self.count_download(x));
        let download_bytes = downloads.min().unwrap_or(0);
        let find_max = |get_seconds: &dyn Fn(&CampRecord) -> f64| {
            (self.recording.camps.iter().map(get_seconds)).fold(0.0, f64::max)
        };
        Limit {
            round_trips: LIMIT_ROUND_TRIPS * find_max(&|camp| camp.round_trip_seconds),
            upload: seconds.into_iter().fold(copy_seconds, f64::max),
            download: find_max(&|camp| compute_seconds(download_bytes, camp.rates[1])),
        }
    }

    /// The longest time without a new checkpoint at any hub, from the first upload until every backlog is confirmed.
    fn compute_longest_pause(&self) -> f64 {
        let recording = self.recording;
        let Some(start) = recording.find_hub_time(|status| status.has_uplink) else {
            return self.period.end - self.period.start;
        };
        let start = (recording.find_hub_time(|status| status.counters.entries_received > 0))
            .map_or(start, |time| time.max(start));
        let end = self.find_confirmation_time(100).unwrap_or(self.period.end);
        let mut first_times = BTreeMap::<u64, f64>::new();
        for status in recording.list_hubs().flat_map(|hub| &hub.statuses) {
            let time = first_times.entry(status.checkpoint_count).or_insert(end);
            *time = time.min(status.time);
        }
        // A count that was first seen after a greater one is no progress.
        let (mut next_time, mut longest) = (end, 0.0);
        for time in first_times.into_values().rev().chain([start]) {
            let time = time.max(start).min(next_time);
            (longest, next_time) = (f64::max(longest, next_time - time), time);
        }
        longest
    }

    fn sum_time_without_quorum(&self, hub: &NodeRecord) -> f64 {
        let ends = hub.statuses[1..].iter().map(|status| status.time);
        let periods = hub.statuses.iter().zip(ends.chain([f64::MAX]));
        (periods.filter(|(status, _)| !status.has_quorum))
            .map(|(status, end)| end.min(self.period.end) - status.time.max(self.period.start))
            .fold(0.0, |sum, seconds| sum + seconds.max(0.0))
    }

    /// The executions of `node` for each entry that the hubs have confirmed.
    fn compute_apply_ratio(&self, node: &NodeRecord) -> f64 {
        let lengths = (self.hubs.iter()).map(|hub| hub.find_status(f64::MAX).confirmed_length);
        let count = (lengths.max().unwrap_or(0)).saturating_sub(self.recording.initial_length);
        node.find_status(f64::MAX).counters.entries_applied as f64 / count.max(1) as f64
    }

    /// Summarizes the greatest value of each of `nodes` from the heal on.
    fn compute_peaks(
        &self,
        nodes: impl Iterator<Item = &'a NodeRecord>,
        get_value: impl Fn(&StatusSample) -> f64,
    ) -> Spread {
        (nodes.map(|node| self.find_peak(node, &get_value))).collect()
    }

    fn find_peak(&self, node: &NodeRecord, get_value: impl Fn(&StatusSample) -> f64) -> f64 {
        let statuses = (node.statuses.iter()).filter(|status| status.time >= self.period.start);
        statuses.map(get_value).fold(0.0, f64::max)
    }

    fn compute_slowest_statuses(&self, nodes: impl Iterator<Item = &'a NodeRecord>) -> Spread {
        let find_slowest = |node: &NodeRecord| {
            let pending = (node.pending_request_time).map(|time| self.recording.end_time - time);
            let slowest = self.find_peak(node, |status| status.latency_seconds.into());
            slowest.max(pending.unwrap_or(0.0))
        };
        (nodes
            .filter(|node| !node.is_paused_by_fault)
            .map(find_slowest))
        .collect()
    }

    fn is_after_own_backlog(&self, probe: &ProbeRecord) -> bool {
        let index = self.recording.nodes[probe.node].camp_index;
        let time = index.and_then(|x| self.find_backlog_confirmation(&self.recording.camps[x]));
        time.is_some_and(|time| time <= probe.start_time)
    }

    /// Summarizes the selected probes of `kind` that started during the merge.
    fn compute_latencies(
        &self,
        kind: ProbeKind,
        is_selected: impl Fn(&ProbeRecord) -> bool,
    ) -> Latencies {
        let probes = Vec::from_iter(self.recording.probes.iter().filter(|probe| {
            probe.kind == kind && self.period.contains(&probe.start_time) && is_selected(probe)
        }));
        let samples = Samples::from_iter(probes.iter().map(|probe| {
            (probe.latency_seconds).unwrap_or(self.recording.end_time - probe.start_time)
        }));
        Latencies {
            p50: samples.get_percentile(50),
            p99: samples.get_percentile(99),
            count: probes.len(),
            unfinished_count: (probes.iter().filter(|x| x.latency_seconds.is_none())).count(),
        }
    }

    /// Returns those of the hubs until 90% of the devices have merged, of each device until then or its own merge, and of
    /// the remaining devices afterwards.
    fn compute_time_shares(&self) -> [Option<TimeShares>; 3] {
        let Range { start, end } = self.period;
        let p90 = self.compute_merge_phase(self.recording.list_devices()).p90;
        let middle = p90.map_or(end, |seconds| start + seconds);
        let devices = || {
            self.recording.list_devices().map(|device| {
                let merge_time = self.recording.find_merge_time(device);
                (&device.profile[..], merge_time.unwrap_or(end))
            })
        };
        let last_devices = devices().filter(|(_, time)| *time > middle + MIN_TAIL_SECONDS);
        [
            TimeShares::compute((self.hubs.iter()).map(|hub| (&hub.profile[..], start..middle))),
            TimeShares::compute(
                devices().map(|(samples, time)| (samples, start..time.min(middle))),
            ),
            TimeShares::compute(last_devices.map(|(samples, time)| (samples, middle..time))),
        ]
    }

    fn list_last_camps(&self) -> Vec<LastCamp> {
        let camps = self.recording.camps.iter().zip(&self.camps).enumerate();
        let mut camps = Vec::from_iter(camps.map(|(index, (camp, devices))| {
            let times = devices.iter().map(|x| self.recording.find_merge_time(x));
            LastCamp {
                name: format_camp_name(index),
                operations: camp.operation_count,
                confirmed_seconds: self.convert_time(self.find_backlog_confirmation(camp)),
                merge_seconds: self.convert_time(find_last(times)),
                download_bytes: self.count_download(devices),
            }
        }));
        let get_seconds = |camp: &LastCamp| camp.merge_seconds.unwrap_or(f64::MAX);
        camps.sort_by(|left, right| get_seconds(right).total_cmp(&get_seconds(left)));
        camps.truncate(LAST_CAMP_COUNT);
        camps
    }

    fn build_timeline(&self) -> Vec<TimelineRow> {
        let seconds = self.period.end - self.period.start;
        let step = (seconds / MAX_TIMELINE_ROWS).ceil().max(1.0);
        let times = (1..=(seconds / step).ceil() as u32).map(|index| f64::from(index) * step);
        (times.map(|seconds| TimelineRow::new(self.recording, self.period.start + seconds)))
            .collect()
    }
}
