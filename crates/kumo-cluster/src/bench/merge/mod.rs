//! `kumo bench merge`: the truck returns, and every peer confirms its backlog.

mod backlog;
mod clocks;
mod fault;
mod measure;
mod nodes_csv;
mod observer;
mod report;
mod setup;
mod tablet;
mod timeline;
mod timeline_csv;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};

pub(super) use clocks::SimulatedClocks;
use fault::FaultArgs;
use report::MergeReport;
use tablet::TabletArgs;

use crate::client::KeyKind;
use crate::emulator::{LinkArgs, LinkProfile};
use crate::launcher::{
    Cluster, ClusterConfig, ClusterPlan, HostArgs, Placement, ProgramArgs, Victim,
};
use crate::names::{SiteKind, parse_device_index};
use crate::output::{print_result, print_step};
use crate::tasks::run_command;
use crate::verify::{SavedOperations, verify_cluster};
use crate::workload::{
    DataKind, StandardWorkload, Workload, WorkloadArgs, WorkloadDirectory, WorkloadSize,
};

const DEVICES_PER_CAMP: usize = 8;

/// The options of `kumo bench merge`.
#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// A workload directory, in place of the generated workload.
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["truck_devices", "backlog", "missed_operations", "items", "data", "age_days", "count_percent"])]
    workload: Option<PathBuf>,
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 15)]
    confirmers: usize,
    /// Number of camps [default: one per 8 devices].
    #[arg(long)]
    camps: Option<usize>,
    /// Number of further camps of 8 members, which this process simulates over real links.
    #[arg(long, default_value_t = 0, conflicts_with = "hub_hosts", value_parser = clap::value_parser!(u16).range(..=10_000))]
    light_camps: u16,
    /// Their writes per second, in total [default: one per member every 43 s].
    #[arg(long, requires = "light_camps", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    light_write_rate: Option<u32>,
    #[command(flatten)]
    size: WorkloadArgs,
    #[command(flatten)]
    links: LinkArgs,
    /// The kind of each operation's idempotency key.
    #[arg(long, value_enum, default_value = "issued")]
    keys: KeyKind,
    /// Writes per second of the devices that stay, in total, during the merge.
    #[arg(long, default_value_t = 28)]
    write_rate: u32,
    /// Seconds for which they write before the heal; gives the idle confirmation latency.
    #[arg(long, default_value_t = 1)]
    warmup_seconds: u32,
    /// Seconds at the start of the warmup that the idle latency omits, while uplinks adapt to the shaping.
    #[arg(long, default_value_t = 0)]
    settle_seconds: u32,
    /// Has the truck's devices write concurrently over HTTP, at most this many requests per second each.
    /// By default they write in turn, and the benchmark signs their entries.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    backlog_rate: Option<u32>,
    /// The unit of the timestamps of entries that are written in turn. Release 0.1.0 uses 1.
    #[arg(long, default_value_t = kumo_log::TIMESTAMP_UNIT_MS, conflicts_with = "backlog_rate", value_parser = clap::value_parser!(i64).range(1..))]
    timestamp_unit_ms: i64,
    /// Offline operations per request, with --backlog-rate.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    backlog_batch: u16,
    #[command(flatten)]
    fault: FaultArgs,
    #[command(flatten)]
    tablet: TabletArgs,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Writes the progress of the merge against time to this CSV file, for scripts/plot_timeline.py.
    #[arg(long, value_name = "FILE")]
    timeline_csv: Option<PathBuf>,
    /// Writes when each node finished each phase to this CSV file.
    #[arg(long, value_name = "FILE")]
    nodes_csv: Option<PathBuf>,
    /// Samples the threads of the local nodes, and reports where their time went.
    // It is off because it takes up to a quarter of a core. See journal/testing/return-benchmark.md.
    #[arg(long)]
    profile: bool,
    /// The limit for each of setup, merge and verification.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
    /// Waits for Enter before the merge and before the verification, to change real links meanwhile.
    #[arg(long)]
    interactive: bool,
    #[command(flatten)]
    hosts: HostArgs,
    #[command(flatten)]
    program: ProgramArgs,
}

/// One run of the benchmark.
struct Benchmark {
    args: MergeArgs,
    profile: LinkProfile,
    cluster: Arc<Cluster>,
    workload: Arc<dyn Workload>,
    /// The source of the writes during the merge.
    live_workload: StandardWorkload,
    size: WorkloadSize,
    clocks: SimulatedClocks,
    saved: SavedOperations,
    /// The devices that stay.
    fleet: Vec<usize>,
    /// The devices of all trucks.
    truck: Vec<usize>,
}

impl MergeArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        let report = run_command(async {
            let benchmark = Benchmark::create(self)?;
            benchmark.cluster.supervise(benchmark.run()).await
        })?;
        print_result(is_json, &report, &report)?;
        report.verification_error.map_or(Ok(()), |message| {
            anyhow::bail!("verification failed: {message}")
        })
    }

    fn build_plan(
        &self,
        workload: &dyn Workload,
        default_device_count: usize,
    ) -> anyhow::Result<ClusterPlan> {
        let parse_names = |names: Vec<String>| -> anyhow::Result<Vec<usize>> {
            let parse = |name: &String| {
                parse_device_index(name)
                    .with_context(|| format!("the workload names {name:?}; expected device-NNNN"))
            };
            names.iter().map(parse).collect()
        };
        let mut offline = parse_names(workload.get_scenario().offline_devices)?;
        offline.sort_unstable();
        offline.dedup();
        ensure!(
            !offline.is_empty(),
            "offline_devices of the workload is empty"
        );
        ensure!(self.size.trucks > 0, "--trucks is 0; expected at least 1");
        let writers = parse_names(workload.list_writers())?;
        let min_count = writers
            .iter()
            .chain(&offline)
            .max()
            .map_or(0, |index| index.saturating_add(1));
        let device_count = self
            .size
            .devices
            .unwrap_or(min_count.max(default_device_count).max(offline.len() + 1));
        ensure!(
            device_count >= min_count,
            "--devices is {device_count}, but the workload needs {min_count}"
        );
        let camp_count = self
            .camps
            .unwrap_or(device_count.div_ceil(DEVICES_PER_CAMP));
        let mut plan = ClusterPlan::new(self.confirmers, camp_count, device_count)?;
        plan.trucks = offline
            .chunks(offline.len().div_ceil(self.size.trucks))
            .map(<[usize]>::to_vec)
            .collect();
        if !self.hosts.hub_hosts.is_empty() {
            ensure!(
                offline[0] + offline.len() == device_count,
                "with --hub-hosts, the offline devices must be the last ones"
            );
            ensure!(
                self.fault
                    .kill
                    .is_none_or(|victim| victim == Victim::TruckRelay),
                "--kill cannot reach other hosts; run `kumo cluster power-loss` there"
            );
            plan.secret = self.hosts.secret.clone().unwrap_or_default();
        }
        Ok(plan)
    }
}

impl Benchmark {
    fn create(args: MergeArgs) -> anyhow::Result<Benchmark> {
        let (workload, live_workload, default_device_count): (Arc<dyn Workload>, _, _) =
            match &args.workload {
                Some(directory) => {
                    let live_workload = StandardWorkload::new(&WorkloadArgs::default())?;
                    (
                        Arc::new(WorkloadDirectory::open(directory)?),
                        live_workload,
                        0,
                    )
                }
                None => {
                    let standard = StandardWorkload::new(&args.size)?.with_shards();
                    (
                        Arc::new(standard.clone()),
                        standard.clone(),
                        standard.get_device_count(),
                    )
                }
            };
        let mut plan = args.build_plan(workload.as_ref(), default_device_count)?;
        let size = WorkloadSize::measure(workload.as_ref()).context("cannot read the workload")?;
        if let Some(length) = size.select_period_length() {
            plan.parameters.period_length = length;
        }
        ensure!(
            args.backlog_rate.is_none() || args.size.data != DataKind::Field,
            "--backlog-rate cannot write the reversals of --data field"
        );
        args.fault.check_plan(&plan)?;
        let profile = args.links.build_profile();
        let placement = match args.hosts.hub_hosts.is_empty() {
            true => Placement::Local,
            false => Placement::Trucks(args.hosts.clone()),
        };
        let config = ClusterConfig {
            directory: args.directory.clone(),
            links: profile,
            placement,
            light_site_count: args.light_camps.into(),
            ..ClusterConfig::new(plan)?
        };
        let cluster = Cluster::create_new(args.program.configure(config))?;
        let is_on_truck =
            |&node: &usize| cluster.get_nodes()[node].get_site_kind() == SiteKind::Truck;
        let (truck, fleet) = cluster.list_devices().partition(is_on_truck);
        Ok(Benchmark {
            size,
            clocks: SimulatedClocks::new(&cluster),
            saved: SavedOperations::new(args.keys),
            args,
            profile,
            cluster,
            workload,
            live_workload,
            fleet,
            truck,
        })
    }

    async fn run(&self) -> anyhow::Result<MergeReport> {
        let timeout = Duration::from_secs(self.args.timeout_seconds.into());
        // An unusable path fails before the setup, which takes minutes.
        self.write_timeline_csv("")?;
        self.write_nodes_csv("")?;
        let setup = self
            .cluster
            .run_stage(timeout, "the setup", self.run_setup())
            .await?;
        self.wait_for_operator("start the merge").await?;
        let merge = self
            .args
            .tablet
            .run_limited(&self.cluster, self.measure_merge(&setup));
        let measurement = self.cluster.run_stage(timeout, "the merge", merge).await?;
        self.write_timeline_csv(&self.format_timeline_csv(&measurement))?;
        self.write_nodes_csv(&self.format_nodes_csv(&measurement))?;
        self.cluster.get_emulator().set_shaping(false);
        self.wait_for_operator("verify").await?;
        print_step("verifying every saved operation, all digests, and a plain replay");
        let verification = self
            .cluster
            .run_stage(
                timeout,
                "the verification",
                verify_cluster(&self.cluster, &self.saved),
            )
            .await;
        let verification = self.cluster.check_logs().and(verification);
        print_step("stopping the cluster");
        Ok(self.build_report(&setup, &measurement, verification))
    }

    async fn wait_for_operator(&self, next_step: &str) -> anyhow::Result<()> {
        if self.args.interactive {
            print_step(format_args!("press Enter to {next_step}"));
            // A detached thread, because the runtime would wait for a blocking task after a signal.
            let (sender, receiver) = tokio::sync::oneshot::channel();
            std::thread::spawn(move || sender.send(std::io::stdin().read_line(&mut String::new())));
            receiver.await??;
        }
        Ok(())
    }
}
