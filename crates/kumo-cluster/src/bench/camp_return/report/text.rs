//! The report as a table.

use std::fmt;

use super::{Latencies, Limit, Phase, ReturnReport, Spread, TimelineRow};

const MIB: f64 = (1 << 20) as f64;

fn format_seconds(seconds: Option<f64>) -> String {
    seconds.map_or("-".to_owned(), |seconds| format!("{seconds:.1}"))
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let times = [self.p50, self.p90, self.last].map(format_seconds);
        formatter.write_str(&times.join(" / "))
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Limit {
            round_trips,
            upload,
            download,
        } = self;
        write!(
            formatter,
            "{:.1}: {round_trips:.1} of round trips, {upload:.1} up, then {download:.1} down",
            round_trips + upload + download
        )
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.2} / {:.2} of {}",
            self.p50, self.p99, self.count
        )?;
        match self.unfinished_count {
            0 => Ok(()),
            count => write!(formatter, ", {count} unfinished"),
        }
    }
}

impl Spread {
    fn format_in(&self, unit: f64, digits: usize) -> String {
        format!(
            "{:.digits$} / {:.digits$}",
            self.median / unit,
            self.max / unit
        )
    }
}

impl ReturnReport {
    fn list_rows(&self) -> Vec<(&'static str, String)> {
        let heading = |text| (text, String::new());
        let mut rows = vec![
            (
                "Every peer has merged, s",
                format_seconds(self.merge_seconds),
            ),
            ("The stock is final, s", format_seconds(self.final_seconds)),
            (
                "Limit of the links, s",
                self.limit.as_ref().map_or("-".into(), Limit::to_string),
            ),
            heading("50% / 90% / last, s"),
            ("  Upload, by camps", self.upload.to_string()),
            (
                "  Confirmation, by operations",
                self.confirmation.to_string(),
            ),
            ("  Hubs have merged", self.hubs.to_string()),
            ("  Devices have merged", self.devices.to_string()),
        ];
        for (label, phase) in [
            ("    with --mixed-links", self.mixed_link_devices),
            ("    that stayed connected", self.connected_devices),
        ] {
            rows.extend(phase.map(|phase| (label, phase.to_string())));
        }
        let pause = Some(self.longest_confirmation_pause_seconds);
        rows.extend([
            (
                "Longest time without a checkpoint, s",
                format_seconds(pause),
            ),
            (
                "Leader changes; anchors",
                format!("{}; {}", self.leader_changes, self.anchors),
            ),
            (
                "Uploaded bytes per operation",
                format!("{:.1}", self.upload_bytes_per_operation),
            ),
            heading("Median / largest"),
        ]);
        let spreads = [
            (
                "  A hub without a quorum, s",
                &self.hub_no_quorum_seconds,
                1.0,
                1,
            ),
            (
                "  A hub's unconfirmed entries",
                &self.hub_unconfirmed_entries,
                1.0,
                0,
            ),
            (
                "  A hub's applies per entry",
                &self.hub_applies_per_entry,
                1.0,
                2,
            ),
            (
                "  A device's applies per entry",
                &self.device_applies_per_entry,
                1.0,
                2,
            ),
            ("  A camp's download, MB", &self.camp_download_bytes, 1e6, 1),
            ("  Sent by a hub, MB", &self.hub_sent_bytes, 1e6, 1),
            ("  A hub's peak RSS, MiB", &self.hub_peak_rss_bytes, MIB, 0),
            (
                "  A device's peak RSS, MiB",
                &self.device_peak_rss_bytes,
                MIB,
                0,
            ),
            (
                "  A hub's slowest status, s",
                &self.hub_slowest_status_seconds,
                1.0,
                2,
            ),
            (
                "  A device's slowest status, s",
                &self.device_slowest_status_seconds,
                1.0,
                2,
            ),
        ];
        rows.extend(spreads.map(|(label, x, unit, digits)| (label, x.format_in(unit, digits))));
        let own_latency = &self.confirm_latency_after_own_backlog;
        rows.extend([
            heading("Fresh writes, p50 / p99, s"),
            ("  Until saved", self.write_latency.to_string()),
            ("  Until decided", self.decide_latency.to_string()),
            (
                "    after the camp's own backlog",
                self.decide_latency_after_own_backlog.to_string(),
            ),
            ("  Until confirmed", self.confirm_latency.to_string()),
            ("    after the camp's own backlog", own_latency.to_string()),
        ]);
        for (label, shares) in [
            ("A hub's time up to the 90%", &self.hub_time),
            ("A device's time up to the 90%", &self.device_time),
            ("A device's time after the 90%", &self.last_device_time),
        ] {
            let lines = shares.iter().flat_map(|shares| shares.format_lines());
            rows.extend([label, "", ""].into_iter().zip(lines));
        }
        let labels = ["The last camps"].into_iter().chain(std::iter::repeat(""));
        rows.extend(labels.zip(self.last_camps.iter().map(|camp| {
            format!(
                "{}: {} operations confirmed at {}, {:.1} MB down, merged at {}",
                camp.name,
                camp.operations,
                format_seconds(camp.confirmed_seconds),
                camp.download_bytes as f64 / 1e6,
                format_seconds(camp.merge_seconds)
            )
        })));
        rows
    }
}

impl fmt::Display for ReturnReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", TimelineRow::HEADER)?;
        for row in &self.timeline {
            writeln!(formatter, "{row}")?;
        }
        writeln!(
            formatter,
            "\n{} hubs and {} devices; {} camps returned with {} to {} operations; {} of {} are confirmed",
            self.hub_count,
            self.device_count,
            self.returning_camp_count,
            self.smallest_backlog,
            self.largest_backlog,
            self.confirmed_operations,
            self.operations
        )?;
        if self.emulated_member_count > 0 {
            let count = self.emulated_member_count;
            writeln!(
                formatter,
                "{count} further members have a signed log, but no process, view or fresh write."
            )?;
        }
        if self.has_host_emulators {
            writeln!(
                formatter,
                "The camps' hosts emulated the uplinks. The links between hubs were not emulated."
            )?;
        }
        if self.is_heal_time_estimated {
            writeln!(
                formatter,
                "Times count from the first link to a hub, and are too short. Pass --heal-time to `kumo bench return-report`."
            )?;
        }
        if self.entries_per_signature > 1 {
            let count = self.entries_per_signature;
            writeln!(
                formatter,
                "The backlogs were signed in runs of {count}, not entry by entry."
            )?;
        }
        if let Some(seconds) = self.fault_seconds {
            writeln!(formatter, "The fault was at {seconds:.1} s.")?;
        }
        if !self.absent_hubs.is_empty() {
            let names = self.absent_hubs.join(", ");
            writeln!(formatter, "The figures omit the lost hubs: {names}.")?;
        }
        for (label, value) in self.list_rows() {
            writeln!(formatter, "{}", format!("{label:38}{value}").trim_end())?;
        }
        write!(
            formatter,
            "reconciled rows: {}; equal digests: {}; verified: {}",
            self.reconciled_rows,
            self.has_equal_digests.map_or("-", |_| "true"),
            self.verified
        )
    }
}
