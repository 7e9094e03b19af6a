//! `kumo bench bootstrap`: how long an empty or restarted device takes to serve the whole view.

mod history;
mod process_starts;
mod report;
mod truck;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::thread::CpuSet;

use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use report::{BootstrapReport, JoinReport, RunReport, TruckReport};

use super::merge::SimulatedClocks;
use super::probe::{ProbeConfig, ProbeKind, Probes};
use super::statistics::Samples;
use super::threads::read_private_bytes;
use super::{run_on_new_cluster, wait_until_quiet};
use crate::client::Status;
use crate::emulator::LinkArgs;
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::tasks::map_concurrently;
use crate::verify::{SavedOperations, compare_digests, verify_history};
use crate::workload::{DataKind, OperationLines, StandardWorkload, WorkloadArgs};

const WRITE_RATE: u32 = 28;
/// The fleet's operations in four days, which set the pace at which the lots of field data change.
const FOUR_DAY_OPERATIONS: usize = 9_360_000;
/// How long confirmation latency is measured before the devices join, for comparison.
const WARMUP_DURATION: Duration = Duration::from_secs(3);
/// Covers the background work that follows a start, and the return of its memory.
const SETTLE_DURATION: Duration = Duration::from_secs(8);

/// The options of `kumo bench bootstrap`.
#[derive(Debug, clap::Args)]
pub struct BootstrapArgs {
    /// Operations of history, after the initial stock.
    #[arg(long, default_value_t = 5_000_000)]
    operations: usize,
    /// Operations between two runs. The default exceeds the snapshot interval, so each run needs a new snapshot.
    #[arg(long, default_value_t = 100_000)]
    operations_per_run: usize,
    /// Adds the log of one process start for this many operations. The default is four starts per tablet and day.
    #[arg(long, default_value = "500")]
    operations_per_start: NonZeroUsize,
    /// Adds a truck of one device, which is away until each run, and then merges this many operations.
    #[arg(long, default_value_t = 0)]
    backlog: usize,
    /// The content of the generated operations.
    #[arg(long, value_enum, default_value = "standard")]
    data: DataKind,
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 3)]
    confirmers: usize,
    /// Number of camps. Each has one resident device, which writes a share of the history.
    #[arg(long, default_value_t = 4)]
    camps: usize,
    /// Empty devices that join each camp, all at once.
    #[arg(long, default_value_t = 1)]
    joiners_per_camp: usize,
    /// Runs the joining devices on these cores, as FIRST-LAST. Under `taskset` with other cores, they then
    /// take no CPU time from the hubs and the residents, as on separate machines.
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_cores)]
    joiner_cores: Option<CpuSet>,
    /// Keeps the joining devices' data below this directory. On another file system, their writes then do not
    /// delay the syncs of the hubs and the residents.
    #[arg(long, value_name = "DIRECTORY")]
    joiner_directory: Option<PathBuf>,
    /// Number of items. The view has 450 stock rows per item.
    #[arg(long, default_value_t = 2_000)]
    items: usize,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of measurements on the one history.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    runs: u8,
    /// Precedes each run by one with unshaped links.
    #[arg(long)]
    compare_unshaped: bool,
    /// Compares the digests of all nodes, but does not replay the history, which takes minutes.
    #[arg(long)]
    digests_only: bool,
    #[command(flatten)]
    links: LinkArgs,
    #[command(flatten)]
    program: ProgramArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 3_600)]
    timeout_seconds: u32,
}

struct Benchmark<'a> {
    args: &'a BootstrapArgs,
    cluster: Arc<Cluster>,
    workload: StandardWorkload,
    saved: SavedOperations,
    residents: Vec<usize>,
    joiners: Vec<usize>,
    truck: Option<usize>,
    clocks: SimulatedClocks,
    /// Has the joiners' data, if that is not in the cluster's directory.
    joiner_directory: Option<&'a Path>,
}

impl BootstrapArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        ensure!(self.camps > 0, "--camps is 0; expected at least 1");
        ensure!(
            self.joiners_per_camp > 0,
            "--joiners-per-camp is 0; expected at least 1"
        );
        let camp_size = self.joiners_per_camp.saturating_add(1);
        // The truck is the first device, so that the others still divide evenly among the camps.
        let truck_count = usize::from(self.backlog > 0);
        let mut plan = ClusterPlan::new(
            self.confirmers,
            self.camps,
            self.camps
                .saturating_mul(camp_size)
                .saturating_add(truck_count),
        )?;
        plan.trucks = vec![vec![0]; truck_count];
        let later_count = (self.list_shapings().len() - 1).saturating_mul(self.operations_per_run);
        let operation_count = match self.data {
            DataKind::Field => FOUR_DAY_OPERATIONS,
            _ => self.operations.saturating_add(later_count),
        };
        let workload = StandardWorkload::new(&WorkloadArgs {
            data: self.data,
            backlog: Some(self.backlog),
            ..WorkloadArgs::without_truck(self.seed, self.camps, operation_count, self.items)
        })?
        .with_shards();
        let config = ClusterConfig {
            directory: self.directory.clone(),
            links: self.links.build_profile(),
            ..ClusterConfig::new(plan)?
        };
        let config = self.program.configure(config);
        let joiner_directory = self.joiner_directory.as_ref().map(TempDir::new_in);
        let joiner_directory =
            (joiner_directory.transpose()).context("cannot use --joiner-directory")?;
        let report = run_on_new_cluster(config, self.timeout_seconds, async |cluster| {
            let is_resident =
                |node: &usize| (node - self.confirmers - truck_count).is_multiple_of(camp_size);
            let (residents, joiners): (_, Vec<_>) = cluster
                .list_devices()
                .skip(truck_count)
                .partition(is_resident);
            if let Some(cores) = self.joiner_cores {
                (joiners.iter()).for_each(|&node| cluster.set_cores(node, cores));
            }
            let benchmark = Benchmark {
                args: &self,
                cluster: cluster.clone(),
                workload,
                saved: SavedOperations::default(),
                residents,
                joiners,
                truck: (truck_count > 0).then_some(self.confirmers),
                clocks: SimulatedClocks::new(cluster),
                joiner_directory: joiner_directory.as_ref().map(TempDir::path),
            };
            benchmark.measure().await
        })?;
        print_result(is_json, &report, &report)
    }

    /// Whether the links are shaped, for each run.
    fn list_shapings(&self) -> Vec<bool> {
        let shapings = match self.compare_unshaped {
            true => &[false, true][..],
            false => &[true],
        };
        shapings.repeat(self.runs.into())
    }
}

impl Benchmark<'_> {
    async fn measure(&self) -> anyhow::Result<BootstrapReport> {
        self.write_initial_stock().await?;
        let open_stream = |index| {
            let lines: OperationLines =
                Box::new(self.workload.generate_device_stream(index).map(Ok));
            Arc::new(Mutex::new(lines))
        };
        let streams = Vec::from_iter((0..self.residents.len()).map(open_stream));
        let truck_stream = open_stream(self.residents.len());
        let (mut runs, mut operation_count) = (Vec::new(), self.args.operations);
        let mut start_count = 0;
        for is_shaped in self.args.list_shapings() {
            self.wipe_nodes(&self.joiners)?;
            let backlog = match self.truck {
                Some(truck) => Some((truck, self.write_backlog(truck, &truck_stream).await?)),
                None => None,
            };
            start_count = self
                .write_history(&streams, operation_count, start_count)
                .await?;
            wait_until_quiet(&self.cluster).await?;
            self.cluster.get_emulator().set_shaping(is_shaped);
            let truck = match backlog {
                Some((truck, last_id)) => Some(self.measure_merge(truck, last_id).await?),
                None => None,
            };
            let run = self.measure_run(start_count, is_shaped, truck).await?;
            print_step(serde_json::to_string(&run)?);
            runs.push(run);
            operation_count = self.args.operations_per_run;
        }
        print_step("verifying");
        let digest = compare_digests(&self.cluster).await?;
        if !self.args.digests_only {
            // The wiped hub may still be fetching old outcomes.
            let sources = 0..(self.args.confirmers - 1).max(1);
            verify_history(&self.cluster, sources, digest, &self.saved).await?;
        }
        Ok(BootstrapReport {
            verified: true,
            runs,
        })
    }

    async fn measure_run(
        &self,
        process_start_count: usize,
        is_shaped: bool,
        truck: Option<TruckReport>,
    ) -> anyhow::Result<RunReport> {
        let (cluster, resident) = (&self.cluster, self.residents[0]);
        let history_length = cluster.get_client(0).get_digest().await?.length;
        let [resident_private_bytes, hub_private_bytes] =
            [*self.residents.last().unwrap_or(&resident), 0]
                .map(|node| cluster.get_pid(node).and_then(read_private_bytes));
        let config = ProbeConfig {
            waits_for_decisions: false,
            nodes: self.residents.clone(),
            write_rate: WRITE_RATE,
            workload: self.workload.clone(),
            saved: self.saved.clone(),
        };
        let (probes, warmup_start) = (Probes::start(cluster, config).await?, Instant::now());
        sleep(WARMUP_DURATION).await;
        print_step(format_args!(
            "{} empty devices join their camps",
            self.joiners.len()
        ));
        let join_start = Instant::now();
        let camp_join = self.measure_join(&self.joiners, history_length).await?;
        let join_period = join_start..Instant::now();
        let latencies = probes.finish().await?;
        let select = |kind, period: &_| latencies.select_latencies(kind, period, None);
        let confirmations = select(ProbeKind::Confirmation, &join_period);
        let writes = select(ProbeKind::Write, &join_period);
        let warmup = select(ProbeKind::Confirmation, &(warmup_start..join_start));

        print_step("one camp's devices are wiped, and join through the uplink");
        let camp_joiners = &self.joiners[..self.args.joiners_per_camp];
        let length = compare_digests(cluster).await?.length;
        cluster.stop_nodes([resident]);
        self.wipe_nodes(camp_joiners)?;
        let uplink_join = self.measure_join(camp_joiners, length).await?;

        print_step("restarting a device and a hub");
        let device_restart_seconds = self.measure_restart(resident, length).await?;
        let hub = cluster.list_hubs().end - 1;
        let hub_restart_seconds = self.measure_restart(hub, length).await?;
        sleep(SETTLE_DURATION).await;
        let restarted = cluster.fetch_statuses([resident, hub]).await?;
        let (resident_disk_bytes, hub_disk_bytes) =
            (self.measure_disk(resident), self.measure_disk(0));
        cluster.get_emulator().set_shaping(false);
        let wiped_hub_seconds = match cluster.list_hubs().len() {
            3.. => Some(self.measure_wiped_hub(hub, length).await?),
            _ => None,
        };
        compare_digests(cluster).await?;
        Ok(RunReport {
            history_length,
            process_start_count,
            restarted_device_rss_bytes: restarted[0].rss_bytes,
            restarted_hub_rss_bytes: restarted[1].rss_bytes,
            restarted_device_peak_rss_bytes: restarted[0].peak_rss_bytes,
            restarted_hub_peak_rss_bytes: restarted[1].peak_rss_bytes,
            wiped_hub_seconds,
            is_shaped,
            truck,
            resident_private_bytes,
            hub_private_bytes,
            camp_join,
            uplink_join,
            confirm_latency_ms_p50: confirmations.get_percentile(50),
            confirm_latency_ms_p99: confirmations.get_percentile(99),
            write_latency_ms_p99: writes.get_percentile(99),
            warmup_confirm_latency_ms_p99: warmup.get_percentile(99),
            device_restart_seconds,
            hub_restart_seconds,
            resident_disk_bytes,
            hub_disk_bytes,
        })
    }

    /// Stops `nodes`, and removes everything but their identities and settings.
    fn wipe_nodes(&self, nodes: &[usize]) -> anyhow::Result<()> {
        self.cluster.stop_nodes(nodes.iter().copied());
        for &node in nodes {
            let path = self.cluster.get_nodes()[node].data_directory.join("data");
            if path.exists() {
                std::fs::remove_dir_all(path.canonicalize()?)?;
            }
            if let Some(directory) = self.joiner_directory
                && self.joiners.contains(&node)
            {
                let target = std::path::absolute(directory.join(node.to_string()))?;
                std::fs::create_dir(&target)?;
                if !path.is_symlink() {
                    std::os::unix::fs::symlink(target, path)?;
                }
            }
        }
        Ok(())
    }

    /// The hubs and the residents.
    fn iter_fleet(&self) -> impl Iterator<Item = usize> {
        self.cluster
            .list_hubs()
            .chain(self.residents.iter().copied())
    }

    async fn measure_join(&self, nodes: &[usize], length: u64) -> anyhow::Result<JoinReport> {
        let cluster = &self.cluster;
        let count_uplink_bytes = || {
            nodes
                .iter()
                .map(|&node| cluster.get_emulator().get_node_uplink_bytes(node))
                .sum::<u64>()
        };
        let earlier_uplink_bytes = count_uplink_bytes();
        let start = |&node: &usize| start_until_readable(cluster.clone(), node, length);
        let seconds: Samples = map_concurrently(nodes, usize::MAX, start)
            .await?
            .into_iter()
            .collect();
        let statuses = cluster.fetch_statuses(nodes.iter().copied()).await?;
        let get_max =
            |get_value: fn(&Status) -> u64| statuses.iter().map(get_value).max().unwrap_or(0);
        Ok(JoinReport {
            device_count: nodes.len(),
            seconds_p50: seconds.get_percentile(50),
            seconds_max: seconds.get_max(),
            bytes_received: get_max(|status| status.bytes_received),
            uplink_bytes: count_uplink_bytes() - earlier_uplink_bytes,
            cpu_seconds: (statuses.iter().map(|status| status.cpu_seconds)).fold(0.0, f64::max),
            entries_applied: get_max(|status| status.entries_applied),
            peak_rss_bytes: get_max(|status| status.peak_rss_bytes),
            disk_bytes: nodes
                .iter()
                .map(|&node| self.measure_disk(node))
                .max()
                .unwrap_or(0),
        })
    }

    async fn measure_restart(&self, node: usize, length: u64) -> anyhow::Result<f64> {
        self.cluster.stop_nodes([node]);
        start_until_readable(self.cluster.clone(), node, length).await
    }

    async fn measure_wiped_hub(&self, hub: usize, length: u64) -> anyhow::Result<[f64; 2]> {
        self.wipe_nodes(&[hub])?;
        let start = Instant::now();
        let read_seconds = start_until_readable(self.cluster.clone(), hub, length).await?;
        let is_current = |status: &Status| status.confirmer_state.as_deref() == Some("current");
        self.cluster
            .get_client(hub)
            .wait_for_status(is_current)
            .await?;
        let vote_seconds = start.elapsed().as_secs_f64();
        self.clocks.forget_node(self.cluster.get_client(hub));
        self.clocks.synchronize_nodes(&self.cluster, &[hub]).await?;
        Ok([read_seconds, vote_seconds])
    }

    fn measure_disk(&self, node: usize) -> u64 {
        measure_directory(&self.cluster.get_nodes()[node].data_directory.join("data"))
    }
}

pub(super) fn parse_cores(text: &str) -> anyhow::Result<CpuSet> {
    let (first, last) = text.split_once('-').context("expected FIRST-LAST")?;
    let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
    ensure!(
        first <= last && last < CpuSet::MAX_CPU,
        "expected FIRST <= LAST < {}",
        CpuSet::MAX_CPU
    );
    let mut cores = CpuSet::new();
    (first..=last).for_each(|core| cores.set(core));
    Ok(cores)
}

/// Starts `node`, and returns the seconds until it serves a confirmed view of `length` entries.
async fn start_until_readable(
    cluster: Arc<Cluster>,
    node: usize,
    length: u64,
) -> anyhow::Result<f64> {
    let start = Instant::now();
    cluster.start_nodes([node]).await?;
    cluster
        .get_client(node)
        .wait_for_confirmed_length(length)
        .await?;
    Ok(start.elapsed().as_secs_f64())
}

/// The total length of the files below `path`. A file that the node removes meanwhile counts as empty.
fn measure_directory(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let lengths = entries.map(|entry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    });
    lengths.sum()
}
