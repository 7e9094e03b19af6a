//! The result of `kumo bench bootstrap`.

use std::fmt;

use serde::Serialize;

#[derive(Serialize)]
pub struct BootstrapReport {
    pub verified: bool,
    pub runs: Vec<RunReport>,
}

#[derive(Serialize)]
pub struct RunReport {
    pub history_length: u64,
    pub process_start_count: usize,
    /// Whether the links were those of `--links`.
    pub is_shaped: bool,
    /// `None` without `--backlog`.
    pub truck: Option<TruckReport>,
    /// Empty devices in camps that have a resident device.
    pub camp_join: JoinReport,
    /// Empty devices in a camp that has no other, so that everything crosses its uplink.
    pub uplink_join: JoinReport,
    pub confirm_latency_ms_p50: f64,
    pub confirm_latency_ms_p99: f64,
    /// The part of that latency until the write is durable at the resident.
    pub write_latency_ms_p99: f64,
    pub warmup_confirm_latency_ms_p99: f64,
    /// From the start of a killed process until it serves the view that it had.
    pub device_restart_seconds: f64,
    pub hub_restart_seconds: f64,
    pub resident_disk_bytes: u64,
    pub hub_disk_bytes: u64,
    /// The resident anonymous memory of the last camp's resident and of the first hub, before the joins.
    pub resident_private_bytes: Option<u64>,
    pub hub_private_bytes: Option<u64>,
    /// The memory of the restarted processes a few seconds later, and its peak until then.
    pub restarted_device_rss_bytes: u64,
    pub restarted_hub_rss_bytes: u64,
    pub restarted_device_peak_rss_bytes: u64,
    pub restarted_hub_peak_rss_bytes: u64,
    /// From the start of an empty hub until it serves the view, and until it votes. `None` without a majority of other hubs.
    pub wiped_hub_seconds: Option<[f64; 2]>,
}

/// From the truck's return until it, the hubs and the residents have confirmed its backlog.
#[derive(Serialize)]
pub struct TruckReport {
    pub seconds: f64,
    pub upload_bytes: u64,
    pub download_bytes: u64,
}

/// Times are from the start of a device's process until it serves the whole confirmed view. The other
/// values are those of the worst device.
#[derive(Serialize)]
pub struct JoinReport {
    pub device_count: usize,
    pub seconds_p50: f64,
    pub seconds_max: f64,
    pub bytes_received: u64,
    /// What the joining devices together exchanged with other sites.
    pub uplink_bytes: u64,
    pub cpu_seconds: f64,
    pub entries_applied: u64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
}

fn to_megabytes(byte_count: u64) -> f64 {
    byte_count as f64 / 1e6
}

impl fmt::Display for JoinReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} devices, p50 {:.2} s, max {:.2} s; {:.1} MB received, {:.1} MB over uplinks, {} entries replayed, {:.2} CPU s, {:.0} MB RSS, {:.0} MB disk",
            self.device_count,
            self.seconds_p50,
            self.seconds_max,
            to_megabytes(self.bytes_received),
            to_megabytes(self.uplink_bytes),
            self.entries_applied,
            self.cpu_seconds,
            to_megabytes(self.peak_rss_bytes),
            to_megabytes(self.disk_bytes),
        )
    }
}

impl fmt::Display for BootstrapReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for run in &self.runs {
            writeln!(formatter, "{run}\n")?;
        }
        write!(formatter, "Verified.")
    }
}

impl fmt::Display for RunReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let links = if self.is_shaped { "" } else { ", unshaped" };
        writeln!(
            formatter,
            "{} entries of history{links}",
            self.history_length
        )?;
        if let Some(truck) = &self.truck {
            let [upload, download] = [truck.upload_bytes, truck.download_bytes].map(to_megabytes);
            writeln!(
                formatter,
                "Truck merge         {:.1} s, {upload:.1} MB up, {download:.1} MB down",
                truck.seconds
            )?;
        }
        writeln!(formatter, "Join from the camp  {}", self.camp_join)?;
        writeln!(formatter, "Join from a hub     {}", self.uplink_join)?;
        let (during, before) = (
            self.confirm_latency_ms_p99,
            self.warmup_confirm_latency_ms_p99,
        );
        writeln!(
            formatter,
            "Write to confirmed  p99 {during:.1} ms during the first join, {before:.1} ms before"
        )?;
        let (device, hub) = (self.device_restart_seconds, self.hub_restart_seconds);
        write!(
            formatter,
            "Restart             {device:.2} s device, {hub:.2} s hub"
        )?;
        let [device, hub] = [self.resident_disk_bytes, self.hub_disk_bytes].map(to_megabytes);
        write!(
            formatter,
            "\nDisk                {device:.0} MB resident device, {hub:.0} MB hub"
        )?;
        let [device, hub] = [
            self.restarted_device_rss_bytes,
            self.restarted_hub_rss_bytes,
        ]
        .map(to_megabytes);
        write!(
            formatter,
            "\nRSS after restart   {device:.0} MB device, {hub:.0} MB hub, with {} process starts",
            self.process_start_count
        )?;
        self.wiped_hub_seconds.map_or(Ok(()), |[reads, votes]| {
            write!(
                formatter,
                "\nWiped hub           serves reads after {reads:.1} s, votes after {votes:.1} s"
            )
        })
    }
}
