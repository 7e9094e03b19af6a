//! The `kumo bench` commands, and the parts that benchmarks share.

mod bootstrap;
mod camp_return;
mod cards;
mod crew;
mod finality;
mod follow;
mod light_camps;
mod merge;
mod outage;
pub mod probe;
pub(crate) mod profiler;
mod shares;
mod slow_hub;
pub mod statistics;
pub mod threads;
mod throughput;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::client::NodeClient;
use crate::emulator::LinkProfile;
use crate::launcher::{Cluster, ClusterConfig};
use crate::output::{print_result, print_step};
use crate::tasks::run_command;
use crate::workload::{StandardWorkload, WorkloadArgs, write_workload};

const QUIET_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than any delay between a merge and the background work that it causes.
const QUIET_DURATION: Duration = Duration::from_secs(7);
const QUIET_TIMEOUT: Duration = Duration::from_secs(90);
/// A node is quiet if it uses less than this fraction of a core.
const QUIET_CPU_FRACTION: f64 = 0.025;

/// Runs a verified benchmark on real processes.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Times and verifies the truck merge.
    Merge(Box<merge::MergeArgs>),
    /// Times and verifies the return of many camps after an outage.
    Return(Box<camp_return::ReturnArgs>),
    /// Prints the result of `return` from its recording, with the profiles of other hosts.
    ReturnReport(camp_return::ReportArgs),
    /// Times and verifies the start of empty and of restarted devices on a long history.
    Bootstrap(Box<bootstrap::BootstrapArgs>),
    /// Times and verifies stock cards and monthly reports on a hub, as its history grows.
    Cards(Box<cards::CardsArgs>),
    /// Measures the sustained rate of confirmed operations.
    Throughput(Box<throughput::ThroughputArgs>),
    /// Measures the wake-ups and disk writes of nodes that follow a steady rate of writes.
    Follow(Box<follow::FollowArgs>),
    /// Measures late writes, memory, restart and traffic while no confirmer majority is reachable.
    #[command(subcommand)]
    Tail(outage::TailCommand),
    /// Times and verifies the end of a partition in which no side had a majority.
    Heal(Box<outage::HealArgs>),
    /// Times and verifies the confirmation of a backlog at a hub with a slow uplink.
    SlowHub(Box<slow_hub::SlowHubArgs>),
    /// Times and verifies a protected delivery to every site, and one device's issue of a whole shelf.
    Shares(Box<shares::SharesArgs>),
    /// Writes the standard workload into a directory, for `merge --workload`.
    Workload {
        /// The directory to create.
        output_directory: PathBuf,
        /// The size of the workload.
        #[command(flatten)]
        workload: WorkloadArgs,
    },
}

impl BenchCommand {
    /// Runs the command to its end.
    pub fn run(self, is_json: bool) -> anyhow::Result<()> {
        match self {
            Self::Merge(args) => args.run(is_json),
            Self::Return(args) => args.run(is_json),
            Self::ReturnReport(args) => args.run(is_json),
            Self::Bootstrap(args) => args.run(is_json),
            Self::Cards(args) => args.run(is_json),
            Self::Throughput(args) => args.run(is_json),
            Self::Follow(args) => args.run(is_json),
            Self::Tail(command) => command.run(is_json),
            Self::Heal(args) => args.run(is_json),
            Self::SlowHub(args) => args.run(is_json),
            Self::Shares(args) => args.run(is_json),
            Self::Workload {
                output_directory,
                workload,
            } => {
                let path = output_directory.to_string_lossy();
                let result = write_workload(&StandardWorkload::new(&workload)?, &output_directory);
                anyhow::Context::with_context(result, || {
                    format!("cannot write the workload into {path}")
                })?;
                print_result(
                    is_json,
                    &json!({"directory": path}),
                    &format_args!("wrote {path}"),
                )
            }
        }
    }
}

/// Creates a cluster from `config`, and runs `measure` on it for at most `timeout_seconds`.
fn run_on_new_cluster<R>(
    config: ClusterConfig,
    timeout_seconds: u32,
    measure: impl AsyncFnOnce(&Arc<Cluster>) -> anyhow::Result<R>,
) -> anyhow::Result<R> {
    run_command(async {
        let cluster = Cluster::create_new(config)?;
        let timeout = Duration::from_secs(timeout_seconds.into());
        let stage = cluster.run_stage(timeout, "the benchmark", measure(&cluster));
        cluster.supervise(stage).await
    })
}

/// The standard workload with `operation_count` operations from `writer_count` devices, and no backlog.
fn create_fleet_workload(
    seed: u64,
    writer_count: usize,
    operation_count: usize,
    item_count: usize,
) -> anyhow::Result<StandardWorkload> {
    StandardWorkload::new(&WorkloadArgs::without_truck(
        seed,
        writer_count,
        operation_count,
        item_count,
    ))
}

/// Waits until no running node of `cluster` has used the CPU for a while and the setup's writes have reached the disk, so
/// that background work of the setup is not measured.
pub async fn wait_until_quiet(cluster: &Cluster) -> anyhow::Result<()> {
    let nodes: Vec<usize> = cluster
        .list_nodes()
        .filter(|&node| cluster.is_running(node))
        .collect();
    wait_until_idle(cluster, nodes, QUIET_TIMEOUT).await?;
    sync_disk(cluster).await
}

async fn sync_disk(cluster: &Cluster) -> anyhow::Result<()> {
    let directory = std::fs::File::open(cluster.get_directory())?;
    Ok(tokio::task::spawn_blocking(move || rustix::fs::syncfs(directory)).await??)
}

/// Waits until none of `nodes` has used the CPU for a while. Returns `false` after `timeout`.
async fn wait_until_idle(
    cluster: &Cluster,
    nodes: Vec<usize>,
    timeout: Duration,
) -> anyhow::Result<bool> {
    let deadline = Instant::now() + timeout;
    let mut previous = cluster.fetch_statuses(nodes.clone()).await?;
    let mut busy_at = Instant::now();
    while busy_at.elapsed() < QUIET_DURATION {
        sleep(QUIET_INTERVAL).await;
        let current = cluster.fetch_statuses(nodes.clone()).await?;
        let cpu_seconds = current
            .iter()
            .zip(&previous)
            .map(|(now, before)| now.cpu_seconds - before.cpu_seconds);
        if cpu_seconds.fold(0.0, f64::max) >= QUIET_CPU_FRACTION * QUIET_INTERVAL.as_secs_f64() {
            busy_at = Instant::now();
        }
        if Instant::now() > deadline {
            print_step(format_args!(
                "warning: a node is still busy after {timeout:?}"
            ));
            return Ok(false);
        }
        previous = current;
    }
    Ok(true)
}

/// Shapes the links, and has the local `devices` dial their hubs again, beside the partition with `sides`. A link that was
/// dialed without delay runs on TCP, which a camp behind a satellite would not have chosen.
async fn shape_links(
    cluster: &Cluster,
    sides: &[Vec<usize>],
    devices: &[usize],
    profile: &LinkProfile,
) -> anyhow::Result<()> {
    let emulator = cluster.get_emulator();
    emulator.set_shaping(true);
    if profile.camp_uplink.round_trip.is_zero()
        || profile.uses_tunnel
        || !(devices.iter()).all(|&device| cluster.get_nodes()[device].is_local())
    {
        return Ok(());
    }
    emulator.set_partition(&[sides, &[devices.to_vec()]].concat());
    emulator.disconnect_partitioned();
    cluster.wait_until_disconnected().await?;
    emulator.set_partition(sides);
    let wait_for_quorum = |client: NodeClient| async move {
        Ok(client.wait_for_status(|status| status.quorum).await?)
    };
    cluster
        .map_clients(devices.iter().copied(), wait_for_quorum)
        .await?;
    sleep(4 * profile.camp_uplink.round_trip).await;
    Ok(())
}

/// Makes the peak RSS of local nodes count from now. Where the kernel refuses, it stays the peak since
/// the process started, which is an upper bound.
fn reset_peak_memory(cluster: &Cluster) {
    for pid in cluster
        .list_nodes()
        .filter_map(|node| cluster.get_pid(node))
    {
        let _ = std::fs::write(format!("/proc/{pid}/clear_refs"), "5");
    }
}
