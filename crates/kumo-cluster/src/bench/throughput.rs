//! `kumo bench throughput`: the sustained rate of operations that every hub confirms and applies.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use serde::Serialize;
use tokio::time::Instant;

use super::statistics::Samples;
use super::threads::{
    ThreadUsages, compute_mean_increases, format_thread_usages, read_thread_usages,
};
use super::{run_on_new_cluster, wait_until_quiet};
use crate::client::{NodeClient, Status};
use crate::emulator::LinkArgs;
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan};
use crate::output::{print_result, print_step};
use crate::tasks::map_concurrently;
use crate::verify::{SavedOperations, read_batch, verify_cluster};
use crate::workload::{OperationLines, StandardWorkload, Workload};

/// The options of `kumo bench throughput`.
#[derive(Debug, clap::Args)]
pub struct ThroughputArgs {
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 15)]
    confirmers: usize,
    /// Number of devices. Each writes through the HTTP API, from a camp of its own.
    #[arg(long, default_value_t = 8)]
    devices: usize,
    /// Total number of operations, from the standard workload.
    #[arg(long, default_value_t = 5_000_000)]
    operations: usize,
    /// Operations per request.
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    batch: u16,
    /// Unconfirmed requests per device. A device waits for the oldest before it writes more.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    window: u16,
    /// Number of items. The view has 450 stock rows per item.
    #[arg(long, default_value_t = 2_000)]
    items: usize,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    links: LinkArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
}

#[derive(Serialize)]
struct ThroughputReport {
    verified: bool,
    confirmer_count: usize,
    device_count: usize,
    operations: usize,
    /// From the first write until the confirmed view of every hub has all operations.
    seconds: f64,
    operations_per_second: f64,
    cpu_microseconds_per_operation_per_hub: f64,
    cpu_microseconds_per_operation_per_device: f64,
    /// The mean CPU time of each thread of a hub.
    threads_per_hub: ThreadUsages,
    threads_per_device: ThreadUsages,
}

impl ThroughputArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        ensure!(self.devices > 0, "--devices is 0; expected at least 1");
        let plan = ClusterPlan::new(self.confirmers, self.devices, self.devices)?;
        let workload =
            super::create_fleet_workload(self.seed, self.devices, self.operations, self.items)?;
        let config = ClusterConfig {
            directory: self.directory.clone(),
            links: self.links.build_profile(),
            ..ClusterConfig::new(plan)?
        };
        let measure = async |cluster: &_| self.measure(cluster, &workload).await;
        let report = run_on_new_cluster(config, self.timeout_seconds, measure)?;
        let text = format!(
            "{:.0} operations per second confirmed on {} hubs ({} in {:.2} s), verified.\n\
             CPU per operation: {:.2} µs per hub, {:.2} µs per device\n  hub     {}\n  device  {}",
            report.operations_per_second,
            report.confirmer_count,
            report.operations,
            report.seconds,
            report.cpu_microseconds_per_operation_per_hub,
            report.cpu_microseconds_per_operation_per_device,
            format_thread_usages(&report.threads_per_hub),
            format_thread_usages(&report.threads_per_device),
        );
        print_result(is_json, &report, &text)
    }

    async fn measure(
        &self,
        cluster: &Arc<Cluster>,
        workload: &StandardWorkload,
    ) -> anyhow::Result<ThroughputReport> {
        print_step(format_args!(
            "starting {} nodes and writing the initial stock",
            cluster.get_nodes().len()
        ));
        cluster.connect_all().await?;
        let (saved, admin) = (SavedOperations::default(), cluster.get_client(0));
        saved.write_confirmed(admin, workload.open_setup()?).await?;
        let initial_length = admin.get_digest().await?.length;
        cluster
            .wait_for_confirmed_length(cluster.list_nodes(), initial_length)
            .await?;
        wait_until_quiet(cluster).await?;
        cluster.get_emulator().set_shaping(true);
        let before = cluster.fetch_statuses(cluster.list_nodes()).await?;
        let threads_before = read_all_threads(cluster);

        print_step(format_args!("writing {} operations", self.operations));
        let start = Instant::now();
        let write = |node| {
            let client = cluster.get_client(node).clone();
            let (lines, saved) = (workload.open_device(client.get_name()), saved.clone());
            let (batch_size, window_size) = (self.batch.into(), self.window.into());
            async move { write_windowed(client, lines?, saved, batch_size, window_size).await }
        };
        let lengths = map_concurrently(cluster.list_devices(), usize::MAX, write).await?;
        cluster
            .wait_for_confirmed_length(cluster.list_hubs(), lengths.into_iter().max().unwrap_or(0))
            .await?;
        let seconds = start.elapsed().as_secs_f64();
        let threads_after = read_all_threads(cluster);
        let after = cluster.fetch_statuses(cluster.list_nodes()).await?;

        print_step("verifying every saved operation, all digests, and a plain replay");
        cluster.get_emulator().set_shaping(false);
        verify_cluster(cluster, &saved).await?;
        let compute_cpu = |nodes: std::ops::Range<usize>| {
            compute_mean_cpu_seconds(&before[nodes.clone()], &after[nodes]) * 1e6
                / self.operations.max(1) as f64
        };
        let threads: Vec<_> = threads_before.iter().zip(&threads_after).collect();
        Ok(ThroughputReport {
            verified: true,
            confirmer_count: self.confirmers,
            device_count: self.devices,
            operations: self.operations,
            seconds,
            operations_per_second: self.operations as f64 / seconds,
            cpu_microseconds_per_operation_per_hub: compute_cpu(cluster.list_hubs()),
            cpu_microseconds_per_operation_per_device: compute_cpu(cluster.list_devices()),
            threads_per_hub: compute_mean_increases(&threads[cluster.list_hubs()]),
            threads_per_device: compute_mean_increases(&threads[cluster.list_devices()]),
        })
    }
}

/// Writes all of `lines`, and returns a confirmed length that includes them.
async fn write_windowed(
    client: NodeClient,
    mut lines: OperationLines,
    saved: SavedOperations,
    batch_size: usize,
    window_size: usize,
) -> anyhow::Result<u64> {
    let mut unconfirmed_ids = VecDeque::<String>::new();
    while let Some(batch) = read_batch(&mut lines, batch_size)? {
        if unconfirmed_ids.len() == window_size
            && let Some(id) = unconfirmed_ids.pop_front()
        {
            client.wait_for_confirmation(&id).await?;
        }
        let ids = saved.write_batch(&client, batch).await?;
        unconfirmed_ids.extend(ids.last().map(ToString::to_string));
    }
    match unconfirmed_ids.back() {
        Some(id) => Ok(client.wait_for_confirmation(id).await?.confirmed_length),
        None => Ok(0),
    }
}

fn read_all_threads(cluster: &Cluster) -> Vec<ThreadUsages> {
    let pids = cluster.list_nodes().map(|node| cluster.get_pid(node));
    pids.map(|pid| pid.map(read_thread_usages).unwrap_or_default())
        .collect()
}

fn compute_mean_cpu_seconds(before: &[Status], after: &[Status]) -> f64 {
    let increases = before
        .iter()
        .zip(after)
        .map(|(before, after)| after.cpu_seconds - before.cpu_seconds);
    increases.collect::<Samples>().compute_mean()
}
