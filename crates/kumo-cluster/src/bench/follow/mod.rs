//! `kumo bench follow`: what the fleet's steady writes cost a device that only follows them, and a hub.

mod budget;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use self::budget::{BudgetArgs, BudgetReport, BudgetRun};
use super::probe::{ProbeConfig, ProbeKind, Probes, write_with_retry};
use super::statistics::Samples;
use super::threads::{
    ThreadUsages, compute_mean_increases, read_private_bytes, read_thread_usages,
    read_written_bytes,
};
use super::{run_on_new_cluster, wait_until_quiet};
use crate::client::{KeyKind, NodeClient};
use crate::emulator::LinkArgs;
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, ProgramArgs};
use crate::names::format_truck_name;
use crate::output::{print_result, print_step};
use crate::verify::{SavedOperations, verify_cluster};
use crate::workload::{DataKind, StandardWorkload, Workload, WorkloadArgs};

const CAMP_SIZE: usize = 8;
const FOLLOWING_CAMP_COUNT: usize = 2;
const WRITING_CAMP_COUNT: usize = 4;
const FOLLOWER_WRITE: &str = r#"{"type":"kv.put","key":"bench/follower","value":true}"#;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// The options of `kumo bench follow`.
#[derive(Debug, clap::Args)]
pub struct FollowArgs {
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 15)]
    confirmers: usize,
    /// Number of enrolled devices, which sets the pace of checkpoints. 48 of them have a process.
    #[arg(long, default_value_t = 1_200)]
    devices: usize,
    /// Writes per second of the writing camps together.
    #[arg(long, default_value_t = 28)]
    write_rate: u32,
    /// Has a device of the first following camp write once in this many seconds, and wait for the confirmation.
    #[arg(long)]
    follower_write_seconds: Option<u16>,
    /// Seconds of writing before the measurement.
    #[arg(long, default_value_t = 15)]
    warmup_seconds: u32,
    /// Seconds to measure.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Number of items. The view has 450 stock rows per item.
    #[arg(long, default_value_t = 2_000)]
    items: usize,
    /// The content of the generated operations.
    #[arg(long, value_enum, default_value = "standard")]
    data: DataKind,
    /// The kind of each operation's idempotency key.
    #[arg(long, value_enum, default_value = "issued")]
    keys: KeyKind,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    budget: BudgetArgs,
    #[command(flatten)]
    links: LinkArgs,
    #[command(flatten)]
    program: ProgramArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The limit for the whole run.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
}

#[derive(Serialize)]
struct FollowReport {
    verified: bool,
    checkpoints_per_second: f64,
    confirm_latency_ms_p50: f64,
    confirm_latency_ms_p99: f64,
    /// The traffic of the first following camp, with IP headers.
    follower_up_kbit_per_second: f64,
    follower_down_kbit_per_second: f64,
    /// The confirmed entries that it lacked at the end.
    follower_lag_entries: u64,
    /// The longest time from one of its writes until the confirmation.
    follower_confirm_seconds_max: f64,
    /// The devices of the following camps that have no link to a hub.
    device: NodeCost,
    /// The others.
    relay: NodeCost,
    hub: NodeCost,
}

/// Means over a group of nodes.
#[derive(Serialize)]
struct NodeCost {
    /// How often any thread was put on a core.
    wakeups_per_second: f64,
    cpu_fraction: f64,
    /// Without the file system's own metadata.
    disk_bytes_per_day: f64,
    /// Resident anonymous memory before the writes and after them.
    idle_private_bytes: f64,
    private_bytes: f64,
    threads: ThreadUsages,
}

/// The counters of one process, which are read without waking it.
#[derive(Default)]
struct ProcessUsage {
    threads: ThreadUsages,
    written_bytes: u64,
    private_bytes: u64,
}

impl FollowArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        let camp_count = FOLLOWING_CAMP_COUNT + WRITING_CAMP_COUNT;
        let mut plan = ClusterPlan::new(self.confirmers, camp_count, camp_count * CAMP_SIZE)?;
        // The following camps are trucks, so that `--truck-link` shapes only their uplinks.
        plan.trucks = Vec::from_iter(
            (0..FOLLOWING_CAMP_COUNT)
                .map(|index| Vec::from_iter(index * CAMP_SIZE..(index + 1) * CAMP_SIZE)),
        );
        let workload = StandardWorkload::new(&WorkloadArgs {
            seed: self.seed,
            data: self.data,
            items: Some(self.items),
            ..WorkloadArgs::default()
        })?;
        let config = self.program.configure(ClusterConfig {
            directory: self.directory.clone(),
            links: self.links.build_profile(),
            ..ClusterConfig::new(plan)?
        });
        if let Some(budget) = self.budget.uplink_budget_mb_per_day {
            let measure = async |cluster: &_| self.measure_budget(cluster, workload, budget).await;
            let report = run_on_new_cluster(config, self.timeout_seconds, measure)?;
            return print_result(is_json, &report, &serde_json::to_string_pretty(&report)?);
        }
        let measure = async |cluster: &_| self.measure(cluster, workload).await;
        let report = run_on_new_cluster(config, self.timeout_seconds, measure)?;
        print_result(is_json, &report, &serde_json::to_string_pretty(&report)?)
    }

    /// Starts the nodes, enrols the devices that have no process, and confirms the initial stock.
    async fn prepare_cluster(
        &self,
        cluster: &Arc<Cluster>,
        workload: &StandardWorkload,
    ) -> anyhow::Result<SavedOperations> {
        print_step("starting the nodes and writing the initial stock");
        cluster.connect_all().await?;
        let create_member = |index| {
            let key = kumo_node::generate_keypair().public_key();
            (format!("offline-{index}"), key)
        };
        let members = (cluster.list_devices().len()..self.devices).map(create_member);
        cluster.enrol_writers(&Vec::from_iter(members)).await?;
        let (saved, admin) = (SavedOperations::new(self.keys), cluster.get_client(0));
        saved.write_confirmed(admin, workload.open_setup()?).await?;
        let length = admin.get_digest().await?.length;
        (cluster.wait_for_confirmed_length(cluster.list_nodes(), length)).await?;
        wait_until_quiet(cluster).await?;
        Ok(saved)
    }

    /// Waits for `--seconds`, with the writes of `follower`. Returns the longest time until one was confirmed.
    async fn follow_writes(
        &self,
        follower: &NodeClient,
        saved: &SavedOperations,
    ) -> anyhow::Result<f64> {
        let (end, mut max_seconds) = (
            Instant::now() + Duration::from_secs(self.seconds.into()),
            0_f64,
        );
        while let Some(seconds) = self.follower_write_seconds.filter(|_| Instant::now() < end) {
            let start = Instant::now();
            let receipt = write_with_retry(follower, FOLLOWER_WRITE, saved).await?;
            follower.wait_for_confirmation(&receipt.id).await?;
            max_seconds = max_seconds.max(start.elapsed().as_secs_f64());
            sleep_until(end.min(start + Duration::from_secs(seconds.into()))).await;
        }
        sleep_until(end).await;
        Ok(max_seconds)
    }

    async fn measure_budget(
        &self,
        cluster: &Arc<Cluster>,
        workload: StandardWorkload,
        budget: kumo_node::UplinkBudget,
    ) -> anyhow::Result<BudgetReport> {
        let devices = cluster.list_devices();
        let first_writer = devices.start + FOLLOWING_CAMP_COUNT * CAMP_SIZE;
        let run = BudgetRun {
            cluster,
            saved: self.prepare_cluster(cluster, &workload).await?,
            workload,
            followers: devices.start..first_writer,
            writers: first_writer..devices.end,
            fleet: (self.devices.max(devices.len()), self.write_rate),
            seconds: (self.warmup_seconds, self.seconds),
        };
        self.budget.apply_budget(&run, budget).await?;
        let links = self.links.build_profile();
        super::shape_links(cluster, &[], &Vec::from_iter(devices), &links).await?;
        self.budget.measure(run).await
    }

    async fn measure(
        &self,
        cluster: &Arc<Cluster>,
        workload: StandardWorkload,
    ) -> anyhow::Result<FollowReport> {
        let saved = self.prepare_cluster(cluster, &workload).await?;
        let following_sites = Vec::from_iter((0..FOLLOWING_CAMP_COUNT).map(format_truck_name));
        let (followers, writers): (Vec<_>, Vec<_>) = (cluster.list_devices())
            .partition(|node| following_sites.contains(&cluster.get_nodes()[*node].site));
        let idle = read_usages(cluster);
        super::shape_links(
            cluster,
            &[],
            &Vec::from_iter(cluster.list_devices()),
            &self.links.build_profile(),
        )
        .await?;
        let (follower, site) = (cluster.get_client(followers[0]), &following_sites[0]);
        let config = ProbeConfig {
            waits_for_decisions: false,
            nodes: writers,
            write_rate: self.write_rate,
            workload,
            saved: saved.clone(),
        };
        let probes = Probes::start(cluster, config).await?;
        sleep(Duration::from_secs(self.warmup_seconds.into())).await;

        print_step(format_args!("following for {} s", self.seconds));
        let admin = cluster.get_client(0);
        let first_checkpoint = admin.get_status().await?.checkpoint_count;
        let (start, before) = (Instant::now(), read_usages(cluster));
        let packets_before = cluster.get_emulator().get_uplink_packets(site);
        let follower_confirm_seconds_max = self.follow_writes(follower, &saved).await?;
        let packets = cluster.get_emulator().get_uplink_packets(site);
        let (period, after) = (start..Instant::now(), read_usages(cluster));
        let checkpoint_count = admin.get_status().await?.checkpoint_count - first_checkpoint;
        let follower_length = follower
            .wait_for_confirmed_length(0)
            .await?
            .confirmed_length;
        let hub_length = admin
            .wait_for_confirmed_length(follower_length)
            .await?
            .confirmed_length;
        let (relays, devices) = partition_relays(cluster, followers).await?;
        let probes = probes.finish().await?;

        print_step("verifying every saved operation, all digests, and a plain replay");
        cluster.get_emulator().set_shaping(false);
        verify_cluster(cluster, &saved).await?;
        let seconds = (period.end - period.start).as_secs_f64();
        let compute_cost =
            |nodes: &[usize]| NodeCost::compute(nodes, [&idle, &before, &after], seconds);
        let latencies = probes.select_latencies(ProbeKind::Confirmation, &period, None);
        let [up_rate, down_rate] = [0, 1].map(|index| {
            (packets[index].transmitted_bytes - packets_before[index].transmitted_bytes) as f64
                / seconds
                / 125.0
        });
        Ok(FollowReport {
            follower_up_kbit_per_second: up_rate,
            follower_down_kbit_per_second: down_rate,
            follower_lag_entries: hub_length - follower_length,
            follower_confirm_seconds_max,
            verified: true,
            checkpoints_per_second: checkpoint_count as f64 / seconds,
            confirm_latency_ms_p50: latencies.get_percentile(50),
            confirm_latency_ms_p99: latencies.get_percentile(99),
            device: compute_cost(&devices),
            relay: compute_cost(&relays),
            hub: compute_cost(&Vec::from_iter(cluster.list_hubs())),
        })
    }
}

impl NodeCost {
    fn compute(nodes: &[usize], [idle, before, after]: [&[ProcessUsage]; 3], seconds: f64) -> Self {
        let compute_mean = |get_value: &dyn Fn(usize) -> u64| {
            Samples::from_iter(nodes.iter().map(|node| get_value(*node) as f64)).compute_mean()
        };
        let pairs = (nodes.iter()).map(|node| (&before[*node].threads, &after[*node].threads));
        let threads = compute_mean_increases(&Vec::from_iter(pairs));
        let run_count: f64 = threads.values().map(|usage| usage.run_count).sum();
        let cpu_seconds: f64 = threads.values().map(|usage| usage.cpu_seconds).sum();
        let written_bytes = compute_mean(&|node| {
            (after[node].written_bytes).saturating_sub(before[node].written_bytes)
        });
        Self {
            wakeups_per_second: run_count / seconds,
            cpu_fraction: cpu_seconds / seconds,
            disk_bytes_per_day: written_bytes / seconds * SECONDS_PER_DAY,
            idle_private_bytes: compute_mean(&|node| idle[node].private_bytes),
            private_bytes: compute_mean(&|node| after[node].private_bytes),
            threads,
        }
    }
}

/// Splits `devices` into those that have a link to a hub and the others.
async fn partition_relays(
    cluster: &Cluster,
    devices: Vec<usize>,
) -> anyhow::Result<(Vec<usize>, Vec<usize>)> {
    let (mut relays, mut others) = (Vec::new(), Vec::new());
    for device in devices {
        let peers = cluster.get_client(device).get_status().await?.peers;
        let is_linked = |hub| {
            let name = cluster.get_client(hub).get_name();
            peers.iter().any(|peer| peer.name.as_deref() == Some(name))
        };
        match cluster.list_hubs().any(is_linked) {
            true => relays.push(device),
            false => others.push(device),
        }
    }
    Ok((relays, others))
}

fn read_usages(cluster: &Cluster) -> Vec<ProcessUsage> {
    let read_usage = |pid| ProcessUsage {
        threads: read_thread_usages(pid),
        written_bytes: read_written_bytes(pid).unwrap_or(0),
        private_bytes: read_private_bytes(pid).unwrap_or(0),
    };
    let pids = cluster.list_nodes().map(|node| cluster.get_pid(node));
    pids.map(|pid| pid.map(read_usage).unwrap_or_default())
        .collect()
}
