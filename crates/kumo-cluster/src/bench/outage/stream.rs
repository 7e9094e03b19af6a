//! `kumo bench tail stream`: devices with old writes join an unanchored tail one after another.

use std::time::Duration;

use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use super::{CommonArgs, Latencies, Outage, read_digest};
use crate::bench::reset_peak_memory;
use crate::bench::statistics::Samples;
use crate::client::{MAX_PAGE_SIZE, NodeClient, Status};
use crate::launcher::ClusterPlan;
use crate::output::print_step;
use crate::verify::verify_cluster;

/// The device that has the tail. Node 0 is the hub, which is cut off.
const HOLDER: usize = 1;
const LATE_BATCH_SIZE: usize = 100;
/// The holder's write rate while the devices arrive.
const WRITE_RATE: u32 = 28;
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The options of `kumo bench tail stream`.
#[derive(Debug, clap::Args)]
pub struct StreamArgs {
    /// Number of unconfirmed operations that one device has.
    #[arg(long, default_value_t = 200_000)]
    operations: usize,
    /// Number of devices that join it. The writes of each precede everything before.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u16).range(1..))]
    devices: u16,
    /// Operations that each of them brings.
    #[arg(long, default_value_t = 8_000, value_parser = clap::value_parser!(u32).range(1..))]
    backlog: u32,
    /// Milliseconds between two arrivals.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    interval_ms: u32,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Serialize)]
struct StreamReport {
    verified: bool,
    /// The holder's unconfirmed entries after the last arrival.
    tail_length: u64,
    /// Its executions per entry, the first execution included.
    applies_per_entry: f64,
    /// From the last arrival until the holder's view has every late write.
    settle_seconds: f64,
    /// From the receipt of each device's writes until the holder's view has them.
    view_delay_seconds_median: f64,
    view_delay_seconds_max: f64,
    peak_rss_bytes: u64,
    #[serde(flatten)]
    latencies: Latencies,
}

impl StreamArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        let plan = ClusterPlan::new(1, 1, 1 + usize::from(self.devices))?;
        let late_nodes = Vec::from_iter((HOLDER + 1..).take(self.devices.into()));
        (self.common).run(plan, &late_nodes, is_json, async |outage| {
            self.measure(outage).await
        })
    }

    async fn measure(&self, outage: &Outage) -> anyhow::Result<StreamReport> {
        let cluster = &outage.cluster;
        let (holder, emulator) = (cluster.get_client(HOLDER), cluster.get_emulator());
        let mut sides: Vec<_> = cluster.list_nodes().map(|node| vec![node]).collect();
        outage.start_isolation(&sides);
        let late_devices = HOLDER + 1..cluster.get_nodes().len();
        let before = holder.get_status().await?;

        print_step("writing the late operations, then the tail");
        let mut last_ids = Vec::new();
        for device in late_devices.clone().rev() {
            (outage.write_operations(&[device], &[], self.backlog as usize, LATE_BATCH_SIZE))
                .await?;
            last_ids.push(super::read_last_id(cluster.get_client(device)).await?);
        }
        (outage.write_operations(&[HOLDER], &[], self.operations, MAX_PAGE_SIZE)).await?;

        print_step("the devices arrive");
        reset_peak_memory(cluster);
        let probes = outage.start_probes(&[HOLDER], WRITE_RATE).await?;
        let (start, period) = (
            Instant::now(),
            Duration::from_millis(self.interval_ms.into()),
        );
        let mut timer = interval(period);
        let receipts = tokio::spawn(record_receipt_times(
            holder.clone(),
            count_received_entries(&before),
            self.backlog.into(),
            last_ids.len(),
        ));
        let mut waits = JoinSet::new();
        for (device, id) in late_devices.zip(last_ids.into_iter().rev()) {
            timer.tick().await;
            sides[device].clear();
            sides[HOLDER].push(device);
            emulator.set_partition(&sides);
            let holder = holder.clone();
            waits.spawn(async move { super::wait_for_entry(&holder, &id).await });
        }
        let last_arrival = Instant::now();
        let mut shown_times = waits.join_all().await;
        let end = Instant::now();
        shown_times.sort();
        let times = shown_times.into_iter().zip(receipts.await??);
        let view_delays =
            Samples::from_iter(times.map(|(shown, received)| (shown - received).as_secs_f64()));
        let (after, digest) = (holder.get_status().await?, read_digest(holder).await?);
        let tail_length = digest.length - digest.confirmed_length;

        print_step("verifying every saved operation, all digests, and a plain replay");
        emulator.set_partition(&[]);
        let probes = probes.finish().await?;
        verify_cluster(cluster, &outage.saved).await?;
        Ok(StreamReport {
            verified: true,
            tail_length,
            applies_per_entry: (after.entries_applied - before.entries_applied) as f64
                / tail_length as f64,
            settle_seconds: (end - last_arrival).as_secs_f64(),
            view_delay_seconds_median: view_delays.get_percentile(50),
            view_delay_seconds_max: view_delays.get_max(),
            peak_rss_bytes: after.peak_rss_bytes,
            latencies: Latencies::select(&probes, &(start..end)),
        })
    }
}

fn count_received_entries(status: &Status) -> u64 {
    status
        .counters
        .get("entries_received")
        .copied()
        .unwrap_or(0)
}

/// Returns the last time at which `client` had not received each of `backlog_count` further backlogs.
async fn record_receipt_times(
    client: NodeClient,
    initial_count: u64,
    backlog_size: u64,
    backlog_count: usize,
) -> anyhow::Result<Vec<Instant>> {
    let (mut times, mut previous_poll_time) = (Vec::new(), Instant::now());
    while times.len() < backlog_count {
        sleep(STATUS_POLL_INTERVAL).await;
        let poll_time = Instant::now();
        let entry_count = count_received_entries(&client.get_status().await?) - initial_count;
        times.resize((entry_count / backlog_size) as usize, previous_poll_time);
        previous_poll_time = poll_time;
    }
    Ok(times)
}
