//! `kumo bench tail` and `kumo bench heal`: benchmarks in which no confirmer majority is reachable.

mod heal;
mod late;
mod long_tail;
mod simulated_writers;
mod stream;
mod writers;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustix::thread::CpuSet;
use serde::Serialize;
use tokio::time::{Instant, sleep};

pub use heal::HealArgs;

use super::bootstrap::parse_cores;
use super::probe::{ProbeConfig, ProbeKind, ProbeResults, Probes};
use super::wait_until_quiet;
use crate::client::{Digest, NodeClient, Status, repeat_until};
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::tasks::{map_concurrently, run_command};
use crate::verify::{SavedOperations, read_batch};
use crate::workload::{OperationLines, StandardWorkload, Workload, WorkloadArgs};

const DIGEST_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The first stream of [`StandardWorkload::generate_live`] that probes do not use.
const FIRST_BULK_STREAM: usize = 1 << 20;

/// The scenarios of `kumo bench tail`.
#[derive(Debug, clap::Subcommand)]
pub enum TailCommand {
    /// Late writes that sort first in a tail that no hub has anchored.
    Late(Box<late::LateArgs>),
    /// Devices with old writes that join such a tail one after another.
    Stream(Box<stream::StreamArgs>),
    /// A long anchored tail: memory, restart, a truck merge, and its confirmation.
    Long(Box<long_tail::LongTailArgs>),
    /// Many writers at a steady rate: heads per entry, and traffic at the hubs.
    Writers(Box<writers::WritersArgs>),
}

impl TailCommand {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        match self {
            Self::Late(args) => args.run(is_json),
            Self::Stream(args) => args.run(is_json),
            Self::Long(args) => args.run(is_json),
            Self::Writers(args) => args.run(is_json),
        }
    }
}

/// The options that these benchmarks share.
#[derive(Debug, clap::Args)]
struct CommonArgs {
    /// Number of items. The view has 450 stock rows per item.
    #[arg(long, default_value_t = 2_000)]
    items: usize,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Runs the devices that arrive late, or the truck, on these cores. Under `taskset` with other cores, they
    /// then take no CPU time from the measured nodes, as on separate machines.
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_cores)]
    late_cores: Option<CpuSet>,
    #[command(flatten)]
    program: ProgramArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
}

impl CommonArgs {
    /// Starts a cluster with its initial stock confirmed, runs `measure`, and prints its report.
    fn run<R: Serialize>(
        &self,
        plan: ClusterPlan,
        late_nodes: &[usize],
        is_json: bool,
        measure: impl AsyncFnOnce(&Outage) -> anyhow::Result<R>,
    ) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.late_cores.is_none() || !late_nodes.is_empty(),
            "--late-cores is set, but this benchmark has no late devices"
        );
        let workload = StandardWorkload::new(&WorkloadArgs {
            seed: self.seed,
            items: Some(self.items),
            ..WorkloadArgs::default()
        })?;
        let report = run_command(async {
            let cluster = Cluster::create_new(self.program.configure(ClusterConfig {
                directory: self.directory.clone(),
                ..ClusterConfig::new(plan)?
            }))?;
            if let Some(cores) = self.late_cores {
                late_nodes
                    .iter()
                    .for_each(|&node| cluster.set_cores(node, cores));
            }
            let outage = Outage {
                cluster: cluster.clone(),
                workload,
                saved: SavedOperations::default(),
            };
            let task = async {
                outage.confirm_initial_stock().await?;
                measure(&outage).await
            };
            let timeout = Duration::from_secs(self.timeout_seconds.into());
            let stage = cluster.run_stage(timeout, "the benchmark", task);
            cluster.supervise(stage).await
        })?;
        print_result(is_json, &report, &serde_json::to_string_pretty(&report)?)
    }
}

/// Latencies of local requests, in milliseconds.
#[derive(Serialize)]
struct Latencies {
    write_latency_ms_p99: f64,
    write_latency_ms_max: f64,
    read_latency_ms_p99: f64,
    read_latency_ms_max: f64,
}

impl Latencies {
    fn select(probes: &ProbeResults, period: &Range<Instant>) -> Self {
        let [writes, reads] = [ProbeKind::Write, ProbeKind::Read]
            .map(|kind| probes.select_latencies(kind, period, None));
        Self {
            write_latency_ms_p99: writes.get_percentile(99),
            write_latency_ms_max: writes.get_max(),
            read_latency_ms_p99: reads.get_percentile(99),
            read_latency_ms_max: reads.get_max(),
        }
    }
}

/// A running cluster, and the record of what was written to it.
struct Outage {
    cluster: Arc<Cluster>,
    workload: StandardWorkload,
    saved: SavedOperations,
}

impl Outage {
    async fn confirm_initial_stock(&self) -> anyhow::Result<()> {
        let (cluster, admin) = (&self.cluster, self.cluster.get_client(0));
        let node_count = cluster.get_nodes().len();
        print_step(format_args!(
            "starting {node_count} nodes and writing the initial stock"
        ));
        cluster.connect_all().await?;
        (self
            .saved
            .write_confirmed(admin, self.workload.open_setup()?))
        .await?;
        let length = admin.get_digest().await?.length;
        cluster
            .wait_for_confirmed_length(cluster.list_nodes(), length)
            .await?;
        wait_until_quiet(cluster).await
    }

    /// Partitions the cluster, and closes the connections between sides. The nodes on no side form one
    /// more.
    fn start_isolation(&self, sides: &[Vec<usize>]) {
        self.cluster.get_emulator().set_partition(sides);
        self.cluster.get_emulator().disconnect_partitioned();
    }

    /// Isolates `sides`, and waits until no node has a majority.
    async fn start_outage(&self, sides: &[Vec<usize>]) -> anyhow::Result<()> {
        self.start_isolation(sides);
        let wait = |client: NodeClient| async move {
            Ok(client.wait_for_status(|status| !status.quorum).await?)
        };
        self.cluster
            .map_clients(self.cluster.list_nodes(), wait)
            .await?;
        Ok(())
    }

    /// Has `writers` save `operation_count` operations in all, in rounds of one batch each.
    ///
    /// A round begins once every node in `followers` has all but the previous one, so that no node
    /// falls behind a rate that is thousands of times that of a real fleet.
    async fn write_operations(
        &self,
        writers: &[usize],
        followers: &[usize],
        operation_count: usize,
        batch_size: usize,
    ) -> anyhow::Result<()> {
        let open_stream = |(index, node): (usize, &usize)| -> OperationLines {
            let count = (operation_count + writers.len() - 1 - index) / writers.len();
            let operations = self.workload.generate_live(FIRST_BULK_STREAM + node);
            Box::new(operations.take(count).map(Ok))
        };
        let mut streams: Vec<_> = writers.iter().enumerate().map(open_stream).collect();
        let initial_length = self
            .cluster
            .get_client(writers[0])
            .get_digest()
            .await?
            .length;
        let round_size = (writers.len() * batch_size) as u64;
        for round in 0..(operation_count as u64).div_ceil(round_size) {
            let min_length = initial_length + round.saturating_sub(1) * round_size;
            self.wait_for_length(followers, min_length).await?;
            let write = |(mut lines, node): (OperationLines, &usize)| {
                let (client, saved) = (self.cluster.get_client(*node).clone(), self.saved.clone());
                async move {
                    if let Some(batch) = read_batch(&mut lines, batch_size)? {
                        saved.write_batch(&client, batch).await?;
                    }
                    Ok(lines)
                }
            };
            streams = map_concurrently(streams.into_iter().zip(writers), usize::MAX, write).await?;
        }
        Ok(())
    }

    /// Returns when the latest view of each of `nodes` first had `min_length` entries.
    async fn wait_for_length(
        &self,
        nodes: &[usize],
        min_length: u64,
    ) -> anyhow::Result<Vec<Instant>> {
        let wait = |client: NodeClient| async move {
            while read_digest(&client).await?.length < min_length {
                sleep(DIGEST_POLL_INTERVAL).await;
            }
            Ok(Instant::now())
        };
        self.cluster.map_clients(nodes.iter().copied(), wait).await
    }

    /// Waits until `nodes` have one latest view twice in a row, and returns its digest.
    async fn wait_for_equal_views(&self, nodes: &[usize]) -> anyhow::Result<Digest> {
        /// Longer than a hub gathers work for an anchor.
        const QUIESCENCE_DELAY: Duration = Duration::from_millis(1500);
        let mut previous = None;
        loop {
            let read = |client: NodeClient| async move { read_digest(&client).await };
            let digests = self
                .cluster
                .map_clients(nodes.iter().copied(), read)
                .await?;
            let common =
                Some(&digests[0]).filter(|first| digests.iter().all(|other| other == *first));
            match common {
                Some(digest) if previous.as_ref() == Some(digest) => return Ok(digest.clone()),
                Some(_) => sleep(QUIESCENCE_DELAY).await,
                None => sleep(QUIESCENCE_DELAY / 10).await,
            }
            previous = common.cloned();
        }
    }

    async fn start_probes(&self, nodes: &[usize], write_rate: u32) -> anyhow::Result<Probes> {
        let config = ProbeConfig {
            waits_for_decisions: false,
            nodes: nodes.to_vec(),
            write_rate,
            workload: self.workload.clone(),
            saved: self.saved.clone(),
        };
        Probes::start(&self.cluster, config).await
    }

    async fn fetch_statuses(&self, nodes: &[usize]) -> anyhow::Result<Vec<Status>> {
        self.cluster.fetch_statuses(nodes.iter().copied()).await
    }
}

async fn read_digest(client: &NodeClient) -> anyhow::Result<Digest> {
    Ok(repeat_until(|| client.get_digest(), |_| true).await?)
}

/// The id of the entry at `position` of the latest view.
async fn read_id(client: &NodeClient, position: u64) -> anyhow::Result<String> {
    let path = format!("/v1/history?from={position}&limit=1");
    let page: serde_json::Value = client.get_json(&path).await?;
    let id = page["items"][0]["id"].as_str().map(str::to_owned);
    id.with_context(|| format!("{path} of {} has no entry", client.get_name()))
}

/// The id of the last entry of the latest view.
async fn read_last_id(client: &NodeClient) -> anyhow::Result<String> {
    read_id(client, read_digest(client).await?.length - 1).await
}

/// Returns when the latest view of `client` first had the entry `id`.
async fn wait_for_entry(client: &NodeClient, id: &str) -> Instant {
    let path = format!("/v1/operations/{id}");
    while client.get_json::<serde_json::Value>(&path).await.is_err() {
        sleep(DIGEST_POLL_INTERVAL).await;
    }
    Instant::now()
}

/// The greatest value of one field over `statuses`.
fn find_max(statuses: &[Status], get_field: impl Fn(&Status) -> u64) -> u64 {
    statuses.iter().map(get_field).max().unwrap_or(0)
}

/// How much one counter of each node has grown.
fn list_increases<'a>(
    before: &'a [Status],
    after: &'a [Status],
    get_counter: impl Fn(&Status) -> u64 + 'a,
) -> impl Iterator<Item = u64> + 'a {
    let pairs = before.iter().zip(after);
    pairs.map(move |(before, after)| get_counter(after).saturating_sub(get_counter(before)))
}

/// Seconds from `start` to the latest of `times`.
fn compute_max_seconds(start: Instant, times: &[Instant]) -> f64 {
    let last = times.iter().max();
    last.map_or(0.0, |time| (*time - start).as_secs_f64())
}
