//! `kumo bench return`: many camps return at once after an outage, and every peer confirms their backlogs.

mod fault;
mod hosts;
mod links;
mod measure;
mod observer;
mod recording;
mod report;
mod setup;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};

use self::fault::FaultArgs;
use self::hosts::Hosts;
use self::links::LinkState;
use self::recording::Recording;
use self::report::ReturnReport;
use super::merge::SimulatedClocks;
use super::profiler::HostProfile;
use crate::client::KeyKind;
use crate::emulator::{LinkArgs, LinkProfile};
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, HostArgs, Placement, ProgramArgs};
use crate::output::{print_result, print_step};
use crate::records::{append_record, read_records};
use crate::subnet::MAX_NODE_COUNT;
use crate::tasks::{run_command, run_until_signal};
use crate::verify::{SavedOperations, compare_digests, verify_restored_history};
use crate::workload::{CampLayout, DataKind, StandardWorkload, WorkloadArgs};

/// A period has at least this many entries, so that the fresh writes of a small run do not outdate its backlogs.
const MIN_PERIOD_LENGTH: usize = 20_000;

/// The options of `kumo bench return`.
#[derive(Debug, clap::Args)]
pub struct ReturnArgs {
    /// Number of hubs, each a confirmer.
    #[arg(long, default_value_t = 15)]
    confirmers: usize,
    /// Number of camps.
    #[arg(long, default_value_t = 150)]
    camps: usize,
    /// Number of devices, which must be a multiple of --camps [default: 8 per camp].
    #[arg(long)]
    devices: Option<usize>,
    /// Number of members in the camps, a multiple of --camps. Those beyond --devices have a key and a backlog, but no process [default: --devices].
    #[arg(long)]
    members: Option<usize>,
    /// Only this many camps are cut off and return. The others stay connected [default: all].
    #[arg(long)]
    returning_camps: Option<usize>,
    /// The sum of the backlogs.
    #[arg(long, default_value_t = 9_600_000, value_parser = clap::value_parser!(u32).range(1..))]
    operations: u32,
    /// The content of the operations.
    #[arg(long, value_enum, default_value = "standard")]
    data: DataKind,
    /// Number of items [default: 2000].
    #[arg(long)]
    items: Option<usize>,
    /// Seed of the workload.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The kind of each operation's idempotency key.
    #[arg(long, value_enum, default_value = "issued")]
    keys: KeyKind,
    /// Signs the backlogs in runs of this many entries, so that they are imported sooner. A result counts only with 1.
    // The nodes of a camp verify every signature, which is most of the setup. See journal/testing/return-benchmark.md.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=100))]
    entries_per_signature: u8,
    /// Fresh writes per second of all devices together, during the merge.
    #[arg(long, default_value_t = 28)]
    write_rate: u32,
    #[command(flatten)]
    links: LinkArgs,
    #[command(flatten)]
    fault: FaultArgs,
    /// From the heal on, runs the hubs on this many of the cores, and the devices on the others.
    #[arg(long, conflicts_with = "hub_hosts", value_parser = clap::value_parser!(u16).range(1..))]
    hub_cores: Option<u16>,
    /// Ends the run, with what it saw, if a peer has not merged this long after the heal.
    #[arg(long, default_value_t = 600)]
    merge_timeout_seconds: u32,
    /// The longest wait after the merge for the last reconcile. If that takes longer, the run has no `final_seconds`.
    #[arg(long, default_value_t = 120)]
    final_timeout_seconds: u32,
    /// The limit for each of the other steps.
    #[arg(long, default_value_t = 1_800)]
    timeout_seconds: u32,
    /// Compares the digests of all nodes, but omits the plain replay, and so `final_seconds`.
    #[arg(long)]
    digests_only: bool,
    /// Writes every sample to this file, for `kumo bench return-report`.
    #[arg(long, value_name = "FILE")]
    recording: Option<PathBuf>,
    /// A new directory for the nodes' data and logs, which is kept [default: a temporary one].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Across hosts: each host emulates the uplinks of its camps, and signs their backlogs. Start the hosts with --host.
    #[arg(long, requires = "hub_hosts")]
    emulate_uplinks: bool,
    /// Runs this host's nodes until SIGINT or SIGTERM, for the benchmark that has the same other options.
    #[arg(long, requires = "emulate_uplinks", conflicts_with = "recording")]
    host: Option<String>,
    #[command(flatten)]
    hosts: HostArgs,
    #[command(flatten)]
    program: ProgramArgs,
}

/// The options of `kumo bench return-report`.
#[derive(Debug, clap::Args)]
pub struct ReportArgs {
    /// The file of `kumo bench return --recording`.
    recording: PathBuf,
    /// The files of `kumo cluster host --profile`.
    host_profiles: Vec<PathBuf>,
    /// When the links came up, in seconds since the Unix epoch [default: as recorded].
    #[arg(long, value_name = "SECONDS")]
    heal_time: Option<f64>,
}

/// One run of the benchmark.
struct Benchmark {
    args: ReturnArgs,
    profile: LinkProfile,
    cluster: Arc<Cluster>,
    layout: Arc<CampLayout>,
    workload: StandardWorkload,
    clocks: SimulatedClocks,
    saved: SavedOperations,
    /// The nodes of each camp that returns.
    camps: Vec<Range<usize>>,
    /// Set in the benchmark's own process, with `--emulate-uplinks`.
    hosts: Option<Hosts>,
}

impl ReturnArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        if let Some(host) = self.host.clone() {
            let serve = async { Benchmark::create(self)?.serve_host(&host, is_json).await };
            return run_until_signal(serve).map(drop);
        }
        let recording = run_command(async { Benchmark::create(self)?.run().await })?;
        print_report(&recording, is_json)
    }
}

impl ReportArgs {
    pub(super) fn run(self, is_json: bool) -> anyhow::Result<()> {
        let recording: Option<Recording> = read_records(&self.recording)?.pop();
        let mut recording =
            recording.with_context(|| format!("{} is empty", self.recording.display()))?;
        if let Some(time) = self.heal_time {
            recording.set_heal_time(time)?;
        }
        for path in &self.host_profiles {
            for record in read_records::<HostProfile>(path)? {
                recording.add_profiles(record.profiles);
                recording.error = recording.error.or(record.logged_error);
            }
        }
        print_report(&recording, is_json)
    }
}

fn print_report(recording: &Recording, is_json: bool) -> anyhow::Result<()> {
    let report = ReturnReport::new(recording);
    print_result(is_json, &report, &report)?;
    (recording.error.as_ref()).map_or(Ok(()), |message| anyhow::bail!("{message}"))
}

impl Benchmark {
    fn create(args: ReturnArgs) -> anyhow::Result<Benchmark> {
        let (camp_count, operation_count) = (args.camps, args.operations as usize);
        let device_count = args.devices.unwrap_or(camp_count.saturating_mul(8));
        let mut plan = ClusterPlan::new(args.confirmers, camp_count, device_count)?;
        ensure!(
            device_count > 0 && device_count.is_multiple_of(camp_count),
            "--devices is {device_count}; expected a positive multiple of --camps, which is {camp_count}"
        );
        let returning_count = args.returning_camps.unwrap_or(camp_count);
        ensure!(
            (1..=camp_count).contains(&returning_count),
            "--returning-camps is {returning_count}; expected 1 to {camp_count}"
        );
        args.fault.check_plan(&plan)?;
        let core_count = measure::list_own_cores()?.len();
        let hub_core_count = args.hub_cores.map_or(0, usize::from);
        ensure!(
            hub_core_count < core_count,
            "--hub-cores is {hub_core_count}; expected less than the {core_count} available cores"
        );
        let member_count = args.members.unwrap_or(device_count);
        ensure!(
            (device_count..=MAX_NODE_COUNT).contains(&member_count)
                && member_count.is_multiple_of(camp_count),
            "--members is {member_count}; expected a multiple of --camps from {device_count} to {MAX_NODE_COUNT}"
        );
        let (camp_size, members_per_camp) = (device_count / camp_count, member_count / camp_count);
        plan.emulated_members_per_camp = members_per_camp - camp_size;
        let layout = CampLayout::new(
            args.seed,
            returning_count,
            members_per_camp,
            operation_count,
        );
        let layout = Arc::new(layout);
        let workload_args = WorkloadArgs {
            data: args.data,
            seed: args.seed,
            items: args.items,
            ..WorkloadArgs::default()
        };
        let workload = StandardWorkload::for_camps(&workload_args, layout.clone())?;
        // Periods count confirmed entries, so the one that the outage spans starts during the return.
        let period_length = workload.generate_setup().count() + operation_count * 3 / 4;
        plan.parameters.period_length = period_length.max(MIN_PERIOD_LENGTH) as u64;
        let mut placement = Placement::Local;
        if !args.hosts.hub_hosts.is_empty() {
            plan.secret = args.hosts.secret.clone().unwrap_or_default();
            let hosts = args.hosts.clone();
            placement = match args.host.clone() {
                None => Placement::Trucks(hosts),
                Some(own_host) if hosts.hub_hosts.contains(&own_host) => {
                    Placement::Host { hosts, own_host }
                }
                Some(own_host) => Placement::Camps { hosts, own_host },
            };
        }
        let timeout = Duration::from_secs(args.timeout_seconds.into());
        let hosts = (args.emulate_uplinks && args.host.is_none())
            .then(|| Hosts::new(&args.hosts, &plan, timeout));
        let hosts = hosts.transpose()?;
        let profile = LinkProfile {
            has_fast_network: args.emulate_uplinks,
            ..args.links.build_profile()
        };
        let config = ClusterConfig {
            directory: args.directory.clone(),
            links: profile,
            placement,
            ..ClusterConfig::new(plan)?
        };
        let cluster = Cluster::create_new(args.program.configure(config))?;
        let starts = cluster.list_devices().step_by(camp_size);
        let camps = starts.map(|start| start..start + camp_size);
        Ok(Benchmark {
            camps: camps.take(returning_count).collect(),
            clocks: SimulatedClocks::new(&cluster),
            saved: SavedOperations::new(args.keys),
            hosts,
            args,
            profile,
            cluster,
            layout,
            workload,
        })
    }

    fn has_local_devices(&self) -> bool {
        (self.cluster.list_devices()).any(|node| self.cluster.get_nodes()[node].is_local())
    }

    async fn run_stage<T>(
        &self,
        description: &str,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let timeout = Duration::from_secs(self.args.timeout_seconds.into());
        let stage = self.cluster.run_stage(timeout, description, task);
        self.cluster.supervise(stage).await
    }

    /// A failure after the heal is in the result's `error`.
    async fn run(&self) -> anyhow::Result<Recording> {
        tokio::select! {
            result = self.run_steps() => result,
            Some(never) = async { Some(self.hosts.as_ref()?.poll_reports().await) } => match never {},
        }
    }

    async fn run_steps(&self) -> anyhow::Result<Recording> {
        // An unusable path fails before the setup, which takes minutes.
        self.write_recording(None)?;
        let setup = self.run_stage("the setup", self.run_setup()).await?;
        let mut recording = self.measure_merge(&setup).await?;
        self.write_recording(Some(&recording))?;
        if recording.error.is_none() {
            let verify = self.verify_nodes(&mut recording);
            let result = self.run_stage("the verification", verify).await;
            recording.error = result.err().map(|error| format!("{error:#}"));
        }
        if let Some(hosts) = &self.hosts {
            recording.error = recording.error.or(hosts.take_report().await.logged_error);
        }
        self.write_recording(Some(&recording))?;
        print_step("the run has ended");
        Ok(recording)
    }

    async fn verify_nodes(&self, recording: &mut Recording) -> anyhow::Result<()> {
        let cluster = &self.cluster;
        self.set_link_state(LinkState::Unshaped).await?;
        print_step("comparing the digests of all nodes, which must all be running");
        cluster.start_nodes(cluster.list_hubs()).await?;
        let digest = compare_digests(cluster).await?;
        recording.has_compared_digests = true;
        if let Some(hosts) = &self.hosts {
            // This is the last chance to learn of an error in a device's log.
            hosts.take_report().await;
        }
        print_step("the digests are equal; the devices may stop");
        if !self.args.digests_only {
            cluster.stop_nodes(cluster.list_devices());
            print_step("verifying every saved operation and a plain replay");
            let hubs = cluster.list_hubs();
            let verification = verify_restored_history(cluster, hubs, digest, &self.saved).await?;
            recording.reconciled_length = Some(verification.reconciled_length);
            recording.reconciled_row_count = verification.reconciled_line_count;
        }
        cluster.check_logs()
    }

    fn write_recording(&self, recording: Option<&Recording>) -> anyhow::Result<()> {
        let Some(path) = &self.args.recording else {
            return Ok(());
        };
        std::fs::write(path, []).with_context(|| format!("cannot write {}", path.display()))?;
        recording.map_or(Ok(()), |recording| append_record(path, recording))
    }
}
