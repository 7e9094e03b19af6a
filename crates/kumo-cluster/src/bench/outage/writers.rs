//! `kumo bench tail writers`: heads and traffic with many writers and no majority.

use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::simulated_writers::SimulatedWriters;
use super::{CommonArgs, Latencies, Outage, find_max, list_increases};
use crate::bench::statistics::Samples;
use crate::client::{NodeClient, Status};
use crate::launcher::ClusterPlan;
use crate::names::format_camp_name;
use crate::output::print_step;
use crate::verify::verify_cluster;

/// The options of `kumo bench tail writers`.
#[derive(Debug, clap::Args)]
pub struct WritersArgs {
    /// Number of device processes.
    #[arg(long, default_value_t = 1_200, value_parser = clap::value_parser!(u16).range(1..))]
    devices: u16,
    /// Number of them in each camp.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    camp_size: u16,
    /// Number of further writers, which have a key and a log but no process. The devices relay them.
    #[arg(long, default_value_t = 0)]
    simulated_writers: u16,
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 15)]
    confirmers: usize,
    /// Number of hubs that the devices reach during the outage. With 0, nothing is anchored.
    #[arg(long, default_value_t = 7)]
    reachable_hubs: usize,
    /// Writes per second of all writers together.
    #[arg(long, default_value_t = 28, value_parser = clap::value_parser!(u32).range(1..))]
    write_rate: u32,
    /// Seconds of writing without a majority.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Seconds from the partition until idle traffic is measured. Camps search for hubs meanwhile.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    search_seconds: u32,
    /// Seconds for which idle traffic is measured, with a majority and without.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    idle_seconds: u32,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Serialize)]
struct WritersReport {
    verified: bool,
    device_count: usize,
    simulated_writer_count: u16,
    #[serde(flatten)]
    idle_traffic: IdleTraffic,
    /// Entries of the outage, anchors included, and their mean and greatest number of heads.
    entry_count: usize,
    heads_per_entry: f64,
    max_heads: f64,
    anchors_per_second: f64,
    /// While the devices write: the mean camp uplink in both directions, and the busiest hub's output.
    uplink_bytes_per_second: f64,
    hub_sent_bytes_per_second: f64,
    /// The CPU time per second of the busiest hub meanwhile, and the largest hub's memory.
    hub_cpu_fraction: f64,
    hub_peak_rss_bytes: u64,
    /// The mean over devices of executions per entry, and of CPU time per second.
    applies_per_entry: f64,
    device_cpu_fraction: f64,
    /// After every uplink is closed at once: the time until all devices have confirmed the tail, and
    /// the busiest hub's bytes in both directions.
    reconnect_seconds: f64,
    reconnect_hub_bytes: u64,
    /// Acknowledgments that all hubs sent from then on, per checkpoint.
    acknowledgments_per_checkpoint: f64,
    #[serde(flatten)]
    latencies: Latencies,
}

/// The mean over camps of the bytes in both directions, TLS framing included.
#[derive(Serialize)]
struct IdleTraffic {
    idle_uplink_bytes_per_second: f64,
    search_uplink_bytes_per_second: f64,
    outage_idle_uplink_bytes_per_second: f64,
}

#[derive(serde::Deserialize)]
struct HistoryItem {
    kind: String,
    heads: Vec<serde::de::IgnoredAny>,
}

impl WritersArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        let device_count = usize::from(self.devices);
        ensure!(
            self.confirmers >= 2 && self.reachable_hubs <= self.confirmers / 2,
            "--reachable-hubs is {} of --confirmers {}; expected at most half of 2 or more",
            self.reachable_hubs,
            self.confirmers
        );
        let plan = ClusterPlan::new(self.confirmers, self.count_camps(), device_count)?;
        (self.common).run(plan, &[], is_json, async |outage| {
            self.measure(outage).await
        })
    }

    fn count_camps(&self) -> usize {
        self.devices.div_ceil(self.camp_size).into()
    }

    /// The simulated writers' share of the write rate.
    fn compute_simulated_rate(&self) -> u32 {
        let [real_count, simulated_count] = [self.devices, self.simulated_writers].map(u64::from);
        (u64::from(self.write_rate) * simulated_count / (real_count + simulated_count)) as u32
    }

    async fn measure(&self, outage: &Outage) -> anyhow::Result<WritersReport> {
        let cluster = &outage.cluster;
        let (hubs, devices) = (
            Vec::from_iter(cluster.list_hubs()),
            Vec::from_iter(cluster.list_devices()),
        );
        let mut simulated = SimulatedWriters::enrol(outage, self.simulated_writers.into()).await?;
        let idle_traffic = self.measure_idle_traffic(outage).await?;

        print_step(format_args!(
            "writing for {} s without a majority",
            self.seconds
        ));
        let (hubs_before, before) = (
            outage.fetch_statuses(&hubs).await?,
            outage.fetch_statuses(&devices).await?,
        );
        let simulated_rate = self.compute_simulated_rate();
        let (probes, start) = (
            outage
                .start_probes(&devices, self.write_rate - simulated_rate)
                .await?,
            Instant::now(),
        );
        let (uplink_bytes_per_second, result) = tokio::join!(
            self.measure_uplinks(outage, self.seconds),
            simulated.write_operations(
                outage,
                simulated_rate.saturating_mul(self.seconds),
                Duration::from_secs(self.seconds.into())
            )
        );
        result?;
        let (period, seconds) = (start..Instant::now(), start.elapsed().as_secs_f64());
        let (hubs_after, after) = (
            outage.fetch_statuses(&hubs).await?,
            outage.fetch_statuses(&devices).await?,
        );
        let (tail, tail_end) = read_tail(cluster.get_client(devices[0])).await?;

        let reconnect_seconds = measure_reconnection(outage, tail_end).await?;
        let hubs_reconnected = outage.fetch_statuses(&hubs).await?;
        let probes = probes.finish().await?;

        print_step("verifying every saved operation, all digests, and a plain replay");
        verify_cluster(cluster, &outage.saved).await?;
        let head_counts: Samples = tail.iter().map(|item| item.heads.len() as f64).collect();
        let apply_counts = list_increases(&before, &after, |status| status.entries_applied);
        let sent_bytes = list_increases(&hubs_before, &hubs_after, |status| status.bytes_sent);
        let count_bytes = |status: &Status| status.bytes_sent + status.bytes_received;
        Ok(WritersReport {
            verified: true,
            device_count: devices.len(),
            simulated_writer_count: self.simulated_writers,
            idle_traffic,
            entry_count: tail.len(),
            heads_per_entry: head_counts.compute_mean(),
            max_heads: head_counts.get_max(),
            anchors_per_second: tail.iter().filter(|item| item.kind == "anchor").count() as f64
                / seconds,
            uplink_bytes_per_second,
            hub_sent_bytes_per_second: sent_bytes.max().unwrap_or(0) as f64 / seconds,
            hub_cpu_fraction: list_cpu_seconds(&hubs_before, &hubs_after).get_max() / seconds,
            hub_peak_rss_bytes: find_max(&hubs_reconnected, |status| status.peak_rss_bytes),
            applies_per_entry: apply_counts.sum::<u64>() as f64
                / (devices.len() * tail.len().max(1)) as f64,
            device_cpu_fraction: list_cpu_seconds(&before, &after).compute_mean() / seconds,
            reconnect_seconds,
            reconnect_hub_bytes: list_increases(&hubs_after, &hubs_reconnected, count_bytes)
                .max()
                .unwrap_or(0),
            acknowledgments_per_checkpoint: count_acknowledgments(
                &hubs_after,
                &outage.fetch_statuses(&hubs).await?,
            ),
            latencies: Latencies::select(&probes, &period),
        })
    }

    /// Starts the outage, and measures the uplinks before, during and after the camps' search for hubs.
    async fn measure_idle_traffic(&self, outage: &Outage) -> anyhow::Result<IdleTraffic> {
        let idle_uplink_bytes_per_second = self.measure_uplinks(outage, self.idle_seconds).await;
        let isolated_hubs = outage.cluster.list_hubs().skip(self.reachable_hubs);
        let sides = Vec::from_iter(isolated_hubs.map(|hub| vec![hub]));
        outage.start_outage(&sides).await?;
        Ok(IdleTraffic {
            idle_uplink_bytes_per_second,
            search_uplink_bytes_per_second: self.measure_uplinks(outage, self.search_seconds).await,
            outage_idle_uplink_bytes_per_second: self
                .measure_uplinks(outage, self.idle_seconds)
                .await,
        })
    }

    /// Waits for `seconds`, and returns the mean rate of a camp's uplink in both directions.
    async fn measure_uplinks(&self, outage: &Outage, seconds: u32) -> f64 {
        let count_bytes = || -> u64 {
            let sites = (0..self.count_camps()).map(format_camp_name);
            let counts = sites.map(|site| outage.cluster.get_emulator().get_uplink_bytes(&site));
            counts.map(|count| count.sent + count.received).sum()
        };
        let before = count_bytes();
        sleep(Duration::from_secs(seconds.into())).await;
        (count_bytes() - before) as f64 / f64::from(seconds) / self.count_camps() as f64
    }
}

/// Closes every uplink, ends the outage, and returns the seconds until all nodes have confirmed `tail_end`.
async fn measure_reconnection(outage: &Outage, tail_end: u64) -> anyhow::Result<f64> {
    print_step("every uplink is closed, and the majority returns");
    let (cluster, start) = (&outage.cluster, Instant::now());
    let sites = cluster.get_nodes().chunk_by(|a, b| a.site == b.site);
    let mut nodes = cluster.list_nodes();
    let sites: Vec<Vec<_>> = sites
        .map(|site| nodes.by_ref().take(site.len()).collect())
        .collect();
    outage.start_isolation(&sites);
    cluster.get_emulator().set_partition(&[]);
    cluster
        .wait_for_confirmed_length(cluster.list_nodes(), tail_end)
        .await?;
    Ok(start.elapsed().as_secs_f64())
}

/// The unconfirmed entries of a node, and the position after them.
async fn read_tail(client: &NodeClient) -> anyhow::Result<(Vec<HistoryItem>, u64)> {
    let start = client.get_digest().await?.confirmed_length;
    let items: Vec<HistoryItem> = client
        .list_items(&format!("/v1/history?from={start}"))
        .await?;
    let end = start + items.len() as u64;
    Ok((items, end))
}

/// The CPU time of each node between two of its statuses.
fn list_cpu_seconds(before: &[Status], after: &[Status]) -> Samples {
    let pairs = before.iter().zip(after);
    pairs.map(|(a, b)| b.cpu_seconds - a.cpu_seconds).collect()
}

/// The acknowledgments per checkpoint between two statuses of every hub.
fn count_acknowledgments(before: &[Status], after: &[Status]) -> f64 {
    let get_count = |status: &Status| {
        status
            .counters
            .get("acknowledgments_sent")
            .copied()
            .unwrap_or(0)
    };
    let checkpoint_count = after[0].checkpoint_count - before[0].checkpoint_count;
    list_increases(before, after, get_count).sum::<u64>() as f64 / checkpoint_count.max(1) as f64
}
