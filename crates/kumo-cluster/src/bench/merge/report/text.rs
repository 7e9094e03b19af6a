//! The report as text: a headline, the timeline, and one labelled row per group of figures.

use std::fmt;

use super::{Content, Costs, FaultReport, Latencies, MergeReport, Stage, TabletReport, TruckLink};
use crate::bench::threads::format_thread_usages;

const MIB: f64 = (1 << 20) as f64;

/// A label and its text. A row without text is left out.
type Row = (&'static str, String);

impl fmt::Display for MergeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verified {
            true => "verified",
            false => "NOT VERIFIED",
        };
        writeln!(
            formatter,
            "{} operations merged on {} peers in {:.2} s, {verdict}. The truck had missed {}.\n",
            self.merged_operations, self.peer_count, self.merge_seconds, self.missed_operations
        )?;
        for Stage { stage, seconds } in &self.timeline {
            writeln!(formatter, "{seconds:8.2} s  {stage}")?;
        }
        if let Some(seconds) = self.final_seconds {
            writeln!(
                formatter,
                "{seconds:8.2} s  final: every node has the last reconcile"
            )?;
        }
        let rows = [self.truck_link.format_row(), self.format_checkpoint_row()]
            .into_iter()
            .chain(self.costs.format_rows())
            .chain(self.latencies.format_rows())
            .chain(
                self.content
                    .as_ref()
                    .into_iter()
                    .flat_map(Content::format_rows),
            )
            .chain(
                self.light_camps
                    .as_ref()
                    .map(|camps| ("Light camps", camps.to_string())),
            )
            .chain(self.time_shares.iter().flat_map(|(&group, shares)| {
                [group, "", ""].into_iter().zip(shares.format_lines())
            }))
            .chain(self.tablet.as_ref().map(format_tablet_row))
            .chain(self.fault.as_ref().map(format_fault_row));
        rows.filter(|(_, text)| !text.is_empty())
            .try_for_each(|(label, text)| write!(formatter, "\n{label:<20}{text}"))
    }
}

impl MergeReport {
    fn format_checkpoint_row(&self) -> Row {
        let text = format!(
            "{}, with up to {} of the operations, longest pause {:.2} s",
            self.checkpoint_count,
            self.largest_checkpoint_operations,
            self.longest_confirmation_pause_seconds
        );
        ("Checkpoints", text)
    }
}

impl TruckLink {
    fn format_row(&self) -> Row {
        let messages = (self.upload_message_bytes_per_operation)
            .map(|bytes| format!(" ({bytes:.2} in messages)"));
        let floor =
            (self.truck_link_floor_seconds).map(|seconds| format!(", floor {seconds:.1} s"));
        let text = format!(
            "{:.2} bytes per operation up{}, {:.2} MB down ({:.2} until idle){}",
            self.upload_bytes_per_operation,
            messages.unwrap_or_default(),
            self.truck_download_bytes as f64 / 1e6,
            self.truck_download_bytes_until_idle as f64 / 1e6,
            floor.unwrap_or_default()
        );
        ("Truck link", text)
    }
}

impl Costs {
    fn format_rows(&self) -> [Row; 8] {
        let cpu = format!(
            "{:.3} s per device, {:.3} s per truck device, {:.3} s per hub; {:.2} s in the benchmark",
            self.cpu_seconds_per_peer,
            self.cpu_seconds_per_truck_device,
            self.cpu_seconds_per_hub,
            self.harness_cpu_seconds
        );
        let per_device = format!(
            "{:.1} bytes per operation, {:.2} applies per entry",
            self.wire_bytes_per_operation, self.applies_per_entry
        );
        let convert_to_mib = |byte_count: u64| byte_count as f64 / MIB;
        let memory = format!(
            "{:.0} MiB any device, {:.0} MiB fleet ({:.0} idle), {:.0} MiB hub",
            convert_to_mib(self.peak_rss_bytes),
            convert_to_mib(self.fleet_peak_rss_bytes),
            convert_to_mib(self.idle_rss_bytes),
            convert_to_mib(self.hub_peak_rss_bytes)
        );
        let disk_bytes = [
            (self.disk_bytes_per_peer, "device"),
            (self.disk_bytes_per_truck_device, "truck device"),
            (self.disk_bytes_per_hub, "hub"),
        ];
        let disk_writes = disk_bytes
            .into_iter()
            .filter_map(|(bytes, kind)| Some(format!("{:.1} MB per {kind}", bytes? / 1e6)));
        let truck_disk = (self.disk_bytes_per_truck_device)
            .map(|bytes| format!(", {:.1} MB of disk writes", bytes / 1e6));
        let truck_device = format!(
            "up to {:.0} MiB RSS{}, {:.2} s of CPU (up to {:.2} s)",
            convert_to_mib(self.truck_peak_rss_bytes),
            truck_disk.unwrap_or_default(),
            self.cpu_seconds_per_truck_device,
            self.truck_cpu_seconds_max
        );
        let truck_threads = format_thread_usages(&self.threads_per_truck_device);
        [
            ("Truck device", truck_device),
            ("CPU", cpu),
            ("  device", format_thread_usages(&self.threads_per_peer)),
            ("  truck device", truck_threads),
            ("  hub", format_thread_usages(&self.threads_per_hub)),
            ("Per device", per_device),
            ("Disk writes", Vec::from_iter(disk_writes).join(", ")),
            ("Peak RSS", memory),
        ]
    }
}

impl Latencies {
    fn format_rows(&self) -> [Row; 3] {
        let percentiles = [
            (
                "Write",
                self.write_latency_ms_p50,
                self.write_latency_ms_p99,
            ),
            ("Read", self.read_latency_ms_p50, self.read_latency_ms_p99),
            (
                "Write to confirmed",
                self.confirm_latency_ms_p50,
                self.confirm_latency_ms_p99,
            ),
        ];
        percentiles.map(|(label, p50, p99)| (label, format!("p50 {p50:.1} ms, p99 {p99:.1} ms")))
    }
}

impl Content {
    fn format_rows(&self) -> [Row; 2] {
        let text = format!(
            "{:.1}% rejected, {:.2} heads per entry, into {} rows",
            self.rejected_fraction * 100.0,
            self.heads_per_entry,
            self.view_rows
        );
        let flags = self.flagged_rows.map(|count| {
            format!(
                "{} period starts missed, {} rows reconciled, {count} still flagged",
                self.missed_period_starts, self.reconciled_rows
            )
        });
        [("Backlog", text), ("Ledger", flags.unwrap_or_default())]
    }
}

fn format_fault_row(fault: &FaultReport) -> Row {
    let text = format!(
        "{} killed at {:.2} s, pause {:.2} s, itself merged at {:.2} s",
        fault.killed_node,
        fault.kill_seconds,
        fault.confirmation_pause_seconds,
        fault.restarted_node_seconds
    );
    ("Fault", text)
}

fn format_tablet_row(tablet: &TabletReport) -> Row {
    let text = format!(
        "{}% of a core and {} MiB, enforced on {} devices, not enforced on {}",
        tablet.cpu_percent,
        tablet.memory_mib,
        tablet.enforced_device_count,
        tablet.unenforced_device_count
    );
    ("Tablet limits", text)
}
