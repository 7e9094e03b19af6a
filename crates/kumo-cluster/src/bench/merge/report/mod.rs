//! The figures of one run. `docs/benchmarks.md` defines each of them.

mod text;
mod time_shares;

use std::collections::BTreeMap;

use kumo_ledger::rows::{StockRow, Table};
use serde::Serialize;
use tokio::time::Instant;

use super::Benchmark;
use super::fault::FaultReport;
use super::measure::{Measurement, NodeCounters};
use super::setup::Setup;
use super::tablet::TabletReport;
use super::timeline::{Stage, build_timeline};
use crate::bench::light_camps::LightReport;
use crate::bench::probe::ProbeKind;
use crate::bench::profiler::TimeShares;
use crate::bench::statistics::Samples;
use crate::bench::threads::{ThreadUsages, compute_mean_increases};
use crate::client::KeyKind;
use crate::emulator::{ByteCounts, PacketCounts, ProfileName};
use crate::verify::{LogSummary, Verification};

#[derive(Debug, Serialize)]
pub(super) struct MergeReport {
    verified: bool,
    pub(super) verification_error: Option<String>,
    links: ProfileName,
    packets: bool,
    keys: KeyKind,
    /// At the end. An admin's node raises an earlier version by itself.
    rules_version: u32,
    tablet: Option<TabletReport>,
    setup_seconds: f64,
    /// The packet-level traffic of the first truck's uplink: up, then down.
    truck_packet_counts: [PacketCounts; 2],
    peer_count: usize,
    merged_operations: u64,
    missed_operations: u64,
    merge_seconds: f64,
    /// `None` if the verification failed, or a hub reconciled a row after every node had been idle.
    final_seconds: Option<f64>,
    fleet_seconds_p50: f64,
    fleet_seconds_p99: f64,
    truck_seconds_max: f64,
    /// Until every device of a truck serves the work that it had missed.
    truck_catch_up_seconds: f64,
    hub_seconds_max: f64,
    longest_confirmation_pause_seconds: f64,
    checkpoint_count: usize,
    largest_checkpoint_operations: u64,
    #[serde(flatten)]
    costs: Costs,
    #[serde(flatten)]
    latencies: Latencies,
    #[serde(flatten)]
    truck_link: TruckLink,
    #[serde(flatten)]
    content: Option<Content>,
    fault: Option<FaultReport>,
    light_camps: Option<LightReport>,
    timeline: Vec<Stage>,
    time_shares: BTreeMap<&'static str, TimeShares>,
}

#[derive(Debug, Serialize)]
struct Costs {
    cpu_seconds_per_peer: f64,
    cpu_seconds_per_truck_device: f64,
    truck_cpu_seconds_max: f64,
    cpu_seconds_per_hub: f64,
    threads_per_peer: ThreadUsages,
    threads_per_truck_device: ThreadUsages,
    threads_per_hub: ThreadUsages,
    harness_cpu_seconds: f64,
    disk_bytes_per_peer: Option<f64>,
    disk_bytes_per_truck_device: Option<f64>,
    disk_bytes_per_hub: Option<f64>,
    wire_bytes_per_operation: f64,
    applies_per_entry: f64,
    peak_rss_bytes: u64,
    fleet_peak_rss_bytes: u64,
    truck_peak_rss_bytes: u64,
    hub_peak_rss_bytes: u64,
    idle_rss_bytes: u64,
}

#[derive(Debug, Serialize)]
struct Latencies {
    write_count: usize,
    write_latency_ms_p50: f64,
    write_latency_ms_p99: f64,
    read_count: usize,
    read_latency_ms_p50: f64,
    read_latency_ms_p99: f64,
    confirm_latency_ms_p50: f64,
    confirm_latency_ms_p99: f64,
    warmup_confirm_latency_ms_p99: f64,
}

/// The traffic of the busiest truck in each direction.
#[derive(Debug, Serialize)]
struct TruckLink {
    truck_upload_bytes: u64,
    upload_bytes_per_operation: f64,
    /// Without anything that the transport adds. Release 0.1.0 does not count them.
    upload_message_bytes_per_operation: Option<f64>,
    truck_download_bytes: u64,
    truck_download_bytes_until_idle: u64,
    /// The transmission time of those bytes in the slower direction, with outages, if the link has a rate.
    truck_link_floor_seconds: Option<f64>,
}

#[derive(Debug, Serialize)]
struct Content {
    verified_entries: u64,
    view_rows: usize,
    missed_period_starts: i64,
    reconciled_rows: usize,
    /// Only counted under rules version 5.
    flagged_rows: Option<usize>,
    rejected_fraction: f64,
    heads_per_entry: f64,
}

impl Measurement {
    pub(super) fn compute_seconds(&self, time: Instant) -> f64 {
        (time - self.heal_time).as_secs_f64()
    }

    fn get_killed_node(&self) -> Option<usize> {
        self.fault.as_ref().map(|fault| fault.node)
    }

    /// Samples `measure` over `nodes`, less the killed one, whose counters have restarted.
    fn collect_samples(&self, nodes: &[usize], measure: impl Fn(usize) -> f64) -> Samples {
        nodes
            .iter()
            .copied()
            .filter(|&node| Some(node) != self.get_killed_node())
            .map(measure)
            .collect()
    }

    fn collect_completions(&self, nodes: &[usize]) -> Samples {
        self.collect_samples(nodes, |node| {
            self.compute_seconds(self.completion_times[node])
        })
    }

    fn compute_mean_increase(
        &self,
        nodes: &[usize],
        get_counter: impl Fn(&NodeCounters) -> f64,
    ) -> f64 {
        let increase = |node: usize| {
            (get_counter(&self.after[node]) - get_counter(&self.before[node])).max(0.0)
        };
        self.collect_samples(nodes, increase).compute_mean()
    }

    fn compute_thread_increases(&self, nodes: &[usize]) -> ThreadUsages {
        let nodes = nodes
            .iter()
            .filter(|&&node| Some(node) != self.get_killed_node());
        let processes = nodes.map(|&node| (&self.before[node].threads, &self.after[node].threads));
        compute_mean_increases(&processes.collect::<Vec<_>>())
    }

    /// Returns the bytes of the busiest truck in one direction since the heal, over time.
    pub(super) fn list_link_bytes(&self, get_bytes: fn(&ByteCounts) -> u64) -> Vec<(Instant, u64)> {
        let compute_max = |trucks: &[ByteCounts]| {
            let increases = trucks
                .iter()
                .zip(&self.link_samples[0].1)
                .map(|(now, first)| get_bytes(now) - get_bytes(first));
            increases.max().unwrap_or(0)
        };
        self.link_samples
            .iter()
            .map(|(time, trucks)| (*time, compute_max(trucks)))
            .collect()
    }

    fn summarize_latencies(&self, end: Instant) -> Latencies {
        let select = |kind, period| {
            self.probes
                .select_latencies(kind, &period, self.get_killed_node())
        };
        let [write, read, confirmation] =
            [ProbeKind::Write, ProbeKind::Read, ProbeKind::Confirmation]
                .map(|kind| select(kind, self.heal_time..end));
        let warmup = select(ProbeKind::Confirmation, self.settled_time..self.heal_time);
        Latencies {
            write_count: write.get_count(),
            write_latency_ms_p50: write.get_percentile(50),
            write_latency_ms_p99: write.get_percentile(99),
            read_count: read.get_count(),
            read_latency_ms_p50: read.get_percentile(50),
            read_latency_ms_p99: read.get_percentile(99),
            confirm_latency_ms_p50: confirmation.get_percentile(50),
            confirm_latency_ms_p99: confirmation.get_percentile(99),
            warmup_confirm_latency_ms_p99: warmup.get_percentile(99),
        }
    }
}

impl Benchmark {
    pub(super) fn build_report(
        &self,
        setup: &Setup,
        measurement: &Measurement,
        verification: anyhow::Result<Verification>,
    ) -> MergeReport {
        let hubs: Vec<usize> = self.cluster.list_hubs().collect();
        let [hub_seconds, fleet_seconds, truck_seconds] =
            [&hubs, &self.fleet, &self.truck].map(|nodes| measurement.collect_completions(nodes));
        let merge_seconds = hub_seconds
            .get_max()
            .max(fleet_seconds.get_max())
            .max(truck_seconds.get_max())
            .max(
                measurement
                    .light_camps
                    .as_ref()
                    .map_or(0.0, |camps| camps.seconds_max),
            );
        let end = measurement.heal_time + std::time::Duration::from_secs_f64(merge_seconds);
        let final_seconds = verification.as_ref().ok().and_then(|verification| {
            let time =
                (measurement.confirmed_lengths).find_completion(verification.reconciled_length)?;
            Some(merge_seconds.max(measurement.compute_seconds(time)))
        });
        let final_times = [hubs.as_slice(), &self.fleet, &self.truck].map(|nodes| {
            let length = verification.as_ref().ok()?.reconciled_length;
            let is_reconciled = Some(length) > measurement.progress.target_length;
            (measurement.confirmed_lengths)
                .find_completion_of(nodes.iter().copied(), length)
                .filter(|_| is_reconciled)
        });
        let fault = measurement.fault.clone().map(|fault| FaultReport {
            restarted_node_seconds: measurement
                .compute_seconds(measurement.completion_times[fault.node]),
            ..fault
        });
        MergeReport {
            verified: verification.is_ok(),
            verification_error: verification
                .as_ref()
                .err()
                .map(|error| format!("{error:#}")),
            links: self.args.links.links,
            keys: self.args.keys,
            rules_version: measurement.after[0].status.rules_version.unwrap_or(1),
            packets: self.args.links.packets,
            tablet: self.args.tablet.build_report(&self.cluster),
            setup_seconds: setup.duration.as_secs_f64(),
            truck_packet_counts: self
                .cluster
                .get_emulator()
                .get_uplink_packets(&self.cluster.get_nodes()[self.truck[0]].site),
            peer_count: self.cluster.get_nodes().len(),
            merged_operations: setup.backlog_count,
            missed_operations: setup.missed_operation_count,
            merge_seconds,
            final_seconds,
            time_shares: self.compute_time_shares(measurement),
            fleet_seconds_p50: fleet_seconds.get_percentile(50),
            fleet_seconds_p99: fleet_seconds.get_percentile(99),
            truck_seconds_max: truck_seconds.get_max(),
            truck_catch_up_seconds: (measurement.catch_up_times.iter().max())
                .map_or(0.0, |time| measurement.compute_seconds(*time)),
            hub_seconds_max: hub_seconds.get_max(),
            longest_confirmation_pause_seconds: measurement
                .progress
                .compute_longest_pause(measurement.heal_time, end),
            checkpoint_count: measurement
                .progress
                .list_checkpoints()
                .filter(|(time, _)| (measurement.heal_time..end).contains(time))
                .count(),
            largest_checkpoint_operations: measurement.progress.compute_largest_checkpoint(),
            costs: self.summarize_costs(setup, measurement, &hubs),
            latencies: measurement.summarize_latencies(end),
            truck_link: self.summarize_truck_link(setup, measurement),
            content: verification
                .ok()
                .map(|verification| summarize_content(setup, &verification)),
            fault,
            light_camps: measurement.light_camps.clone(),
            timeline: build_timeline(
                measurement,
                setup.backlog_count,
                [&hub_seconds, &fleet_seconds, &truck_seconds],
                final_times,
            ),
        }
    }

    fn summarize_costs(&self, setup: &Setup, measurement: &Measurement, hubs: &[usize]) -> Costs {
        let compute_cpu = |nodes| {
            measurement.compute_mean_increase(nodes, |counters| counters.status.cpu_seconds)
        };
        let compute_peak = |nodes| {
            measurement
                .collect_samples(nodes, |node| {
                    measurement.after[node].status.peak_rss_bytes as f64
                })
                .get_max() as u64
        };
        let compute_fleet_increase = |get_counter: fn(&NodeCounters) -> u64| {
            measurement.compute_mean_increase(&self.fleet, |counters| get_counter(counters) as f64)
        };
        let idle_rss = measurement.collect_samples(&self.fleet, |node| {
            measurement.before[node].status.rss_bytes as f64
        });
        let compute_disk_bytes = |nodes: &[usize]| {
            let is_local = nodes
                .iter()
                .all(|&node| self.cluster.get_nodes()[node].is_local());
            is_local.then(|| {
                measurement
                    .compute_mean_increase(nodes, |counters| counters.disk_written_bytes as f64)
            })
        };
        Costs {
            disk_bytes_per_peer: compute_disk_bytes(&self.fleet),
            disk_bytes_per_truck_device: compute_disk_bytes(&self.truck),
            disk_bytes_per_hub: compute_disk_bytes(hubs),
            cpu_seconds_per_peer: compute_cpu(&self.fleet),
            cpu_seconds_per_truck_device: compute_cpu(&self.truck),
            truck_cpu_seconds_max: self.truck.chunks(1).map(compute_cpu).fold(0.0, f64::max),
            cpu_seconds_per_hub: compute_cpu(hubs),
            threads_per_peer: measurement.compute_thread_increases(&self.fleet),
            threads_per_truck_device: measurement.compute_thread_increases(&self.truck),
            threads_per_hub: measurement.compute_thread_increases(hubs),
            harness_cpu_seconds: measurement.harness_cpu_seconds,
            wire_bytes_per_operation: compute_fleet_increase(|counters| counters.bytes_received)
                / setup.backlog_count.max(1) as f64,
            applies_per_entry: compute_fleet_increase(|counters| counters.status.entries_applied)
                / compute_fleet_increase(|counters| counters.confirmed_length).max(1.0),
            peak_rss_bytes: compute_peak(&self.fleet).max(compute_peak(&self.truck)),
            fleet_peak_rss_bytes: compute_peak(&self.fleet),
            truck_peak_rss_bytes: compute_peak(&self.truck),
            hub_peak_rss_bytes: compute_peak(hubs),
            idle_rss_bytes: idle_rss.get_percentile(50) as u64,
        }
    }

    fn summarize_truck_link(&self, setup: &Setup, measurement: &Measurement) -> TruckLink {
        let compute_total = |get_bytes| {
            measurement
                .list_link_bytes(get_bytes)
                .last()
                .map_or(0, |(_, bytes)| *bytes)
        };
        let (upload_bytes, download_bytes) = (
            compute_total(|bytes| bytes.sent),
            compute_total(|bytes| bytes.received),
        );
        let shape = self.profile.truck_uplink;
        let directions = [
            (upload_bytes, shape.up_rate),
            (download_bytes, shape.down_rate),
        ];
        let seconds = directions
            .into_iter()
            .filter_map(|(bytes, rate)| Some(bytes as f64 / rate?));
        let count_message_bytes = |&node: &usize| {
            let [before, after] = [&measurement.before, &measurement.after]
                .map(|nodes| nodes[node].status.counters.get("uplink_message_bytes_sent"));
            after?.checked_sub(*before?)
        };
        let message_bytes: Option<u64> = self.truck.iter().map(count_message_bytes).sum();
        let idle_bytes = (measurement.idle_link_sample.1.iter())
            .zip(&measurement.link_samples[0].1)
            .map(|(last, first)| last.received - first.received);
        TruckLink {
            truck_download_bytes_until_idle: idle_bytes.max().unwrap_or(0),
            truck_upload_bytes: upload_bytes,
            upload_message_bytes_per_operation: message_bytes
                .map(|bytes| bytes as f64 / setup.backlog_count.max(1) as f64),
            upload_bytes_per_operation: upload_bytes as f64
                * measurement.idle_link_sample.1.len() as f64
                / setup.backlog_count.max(1) as f64,
            truck_download_bytes: download_bytes,
            truck_link_floor_seconds: seconds.reduce(f64::max).map(|seconds| {
                let start = measurement.heal_time - measurement.warmup_start;
                shape
                    .add_outages(start, std::time::Duration::from_secs_f64(seconds))
                    .as_secs_f64()
            }),
        }
    }
}

fn summarize_content(setup: &Setup, verification: &Verification) -> Content {
    let compute_fraction = |get_count: fn(&LogSummary) -> u64| {
        let logs = setup
            .backlog_lengths
            .keys()
            .filter_map(|log| verification.logs.get(log));
        logs.map(get_count).sum::<u64>() as f64 / setup.backlog_count.max(1) as f64
    };
    let Verification {
        periods, replay, ..
    } = verification;
    let stock_rows = replay
        .rows()
        .range(vec![Table::Stock as u8]..vec![Table::Stock as u8 + 1]);
    let flagged_rows = stock_rows
        .filter(|(_, value)| StockRow::decode(value).is_ok_and(|row| row.needs_recount()));
    Content {
        missed_period_starts: periods.current()
            - periods.find_period(setup.departure_checkpoint_count),
        reconciled_rows: verification.reconciled_line_count,
        flagged_rows: (!kumo_ledger::has_earlier_rules(replay)).then(|| flagged_rows.count()),
        verified_entries: verification.digest.length,
        view_rows: verification.row_count,
        rejected_fraction: compute_fraction(|log| log.rejected_count),
        heads_per_entry: compute_fraction(|log| log.head_count),
    }
}
