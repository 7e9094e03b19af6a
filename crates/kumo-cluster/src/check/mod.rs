//! `kumo check`: records what clients send and get back while nodes fail, and checks the record
//! against each promise of `docs/guarantees.md`.

mod absence;
mod admin;
mod clients;
mod convergence;
mod disk;
mod fault;
mod followers;
mod growth;
mod operations;
mod promises;
mod record;
mod recorder;
mod retries;
mod schedule;
mod statuses;
mod upgrade;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kumo_node::UplinkBudget;
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::emulator::{LinkArgs, ProfileName};
use crate::launcher::{Cluster, ClusterConfig, ClusterPlan, HostArgs, Node, Placement, read_json};
use crate::output::{print_result, print_step};
use crate::tasks::{run_command, run_with_timeout};
use admin::Admins;
use clients::LoadArgs;
use growth::EarlyBackups;
use record::Record;
use recorder::{NodeAddress, Recorder};
use schedule::Schedule;

/// The body of a retry that must be refused.
const MISMATCHED_OPERATION: &str = r#"{"type":"kv.put","key":"mismatch","value":0}"#;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The options of `kumo check`.
#[derive(Debug, clap::Args)]
pub struct CheckArguments {
    /// How long random faults are injected. Locally, a round that restores the founder precedes them.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Number of hubs. With at least 5, hubs are also demoted and promoted.
    #[arg(long, default_value_t = 5)]
    confirmers: usize,
    /// Number of camps.
    #[arg(long, default_value_t = 3)]
    camps: usize,
    /// Number of devices.
    #[arg(long, default_value_t = 9)]
    devices: usize,
    #[command(flatten)]
    load: LoadArgs,
    /// Operations that all local devices miss at the start. They must then catch up by steps, which takes about 200000.
    // Turn it on after a change to steps. It is off because the founder then loses over 256 keys in its restore, which
    // reaches open issues of retries. See journal/codecs/step-codec.md.
    #[arg(long, default_value_t = 0, value_name = "COUNT", conflicts_with_all = ["upgrade_from", "nodes", "hub_hosts", "load_record"])]
    absence_operations: usize,
    #[command(flatten)]
    links: LinkArgs,
    /// Gives the first camp this budget during the faults. Its devices then restart without it.
    #[arg(long, value_name = "N", conflicts_with_all = ["nodes", "hub_hosts", "upgrade_from"], allow_negative_numbers = true)]
    uplink_budget_mb_per_day: Option<UplinkBudget>,
    /// How long the nodes may take to agree after the last fault.
    #[arg(long, default_value_t = 120)]
    convergence_seconds: u64,
    /// Keeps the local nodes' data and logs in this new directory.
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Starts the local nodes on this released `kumo` program, and upgrades them and then the
    /// rules under load, before the faults.
    #[arg(long, value_name = "PATH", conflicts_with_all = ["nodes", "hub_hosts", "load_record"])]
    upgrade_from: Option<PathBuf>,
    /// The ledger's rules version of the new database [default: that of `kumo init`, or 1 with --upgrade-from].
    #[arg(long, conflicts_with_all = ["nodes", "load_record"], value_parser = clap::value_parser!(u32).range(1..=kumo_ledger::RULES_VERSION as i64))]
    rules_version: Option<u32>,
    /// The confirmed entries per period. For --nodes, it must be that of their database [default: 16777216].
    #[arg(long, conflicts_with_all = ["upgrade_from", "load_record"], value_parser = clap::value_parser!(u64).range(1..))]
    period_entries: Option<u64>,
    /// Drives the running nodes of these files, in the format of cluster.json, and injects no fault.
    /// Their database must have no operations, and hub-00 must be its only admin.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "hub_hosts")]
    nodes: Vec<PathBuf>,
    #[command(flatten)]
    hosts: HostArgs,
    /// Declares the faults that were injected from outside. It is read after the run.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Ends the load on external nodes before --seconds, once this file exists.
    #[arg(long, value_name = "FILE")]
    stop_file: Option<PathBuf>,
    /// Saves the record as JSON lines.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Checks a saved record instead of running.
    #[arg(long, value_name = "FILE", conflicts_with = "save")]
    load_record: Option<PathBuf>,
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<NodeAddress>,
}

impl CheckArguments {
    /// Runs the check, and fails if the record violates a promise.
    pub fn run(self, is_json: bool) -> anyhow::Result<()> {
        self.links.enter_namespace()?;
        let mut record = match &self.load_record {
            Some(path) => Record::load(path)?,
            None => run_command(self.produce_record())?,
        };
        if let Some(path) = &self.save {
            record.save(path)?;
        }
        if let Some(path) = &self.faults {
            let faults = fault::read_faults(path, &record.nodes)?;
            record.faults.extend(faults);
        }
        print_step("checking the record");
        let report = promises::check_record(&record);
        print_result(is_json, &report, &report)?;
        let count = report.violation_count;
        ensure!(count == 0, "the record has {count} violations");
        Ok(())
    }

    async fn produce_record(&self) -> anyhow::Result<Record> {
        if !self.nodes.is_empty() {
            let mut nodes = Vec::new();
            for path in &self.nodes {
                nodes.extend(read_json::<ClusterFile>(path)?.nodes);
            }
            return self.drive_nodes(nodes, None).await;
        }
        let mut plan = ClusterPlan::new(self.confirmers, self.camps, self.devices)?;
        plan.rules_version = self.rules_version.unwrap_or(plan.rules_version);
        plan.parameters.period_length =
            self.period_entries.unwrap_or(plan.parameters.period_length);
        let mut config = ClusterConfig::new(plan)?;
        config.directory.clone_from(&self.directory);
        let links = LinkArgs {
            links: ProfileName::Field,
            ..LinkArgs::default()
        };
        config.links = self.links.build_profile();
        let is_local = self.hosts.hub_hosts.is_empty();
        config.plan.has_single_founder = is_local;
        if is_local && !self.has_shaped_links() && self.absence_operations > 0 {
            config.links.camp_uplink = links.build_profile().camp_uplink;
        }
        if let Some(path) = &self.upgrade_from {
            config.executable.clone_from(path);
            config.plan.rules_version = self.rules_version.unwrap_or(1);
            if config.plan.rules_version < kumo_ledger::FIRST_PERIOD_RULES_VERSION {
                config.plan.parameters = kumo_chain::Parameters::FIRST;
            }
        }
        if !is_local {
            config.plan.secret = self.hosts.secret.clone().unwrap_or_default();
            config.placement = Placement::Trucks(self.hosts.clone());
        }
        let cluster = Cluster::create_new(config)?;
        let local = match is_local {
            true => Some((&cluster, growth::grow_cluster(&cluster).await?)),
            false => None,
        };
        let get_address = |node: &Node| NodeAddress {
            name: node.name.clone(),
            api_url: node.api_url.clone(),
            token: node.token.clone(),
        };
        let nodes = cluster.get_nodes().iter().map(get_address).collect();
        self.drive_nodes(nodes, local).await
    }

    fn has_shaped_links(&self) -> bool {
        self.links.build_profile() != LinkArgs::default().build_profile()
    }

    async fn wait_for_end(&self, duration: Duration) {
        let start = Instant::now();
        while start.elapsed() < duration && !self.stop_file.as_deref().is_some_and(Path::exists) {
            sleep(STOP_POLL_INTERVAL).await;
        }
    }

    /// Injects faults if `nodes` are those of a `local` cluster.
    async fn drive_nodes(
        &self,
        nodes: Vec<NodeAddress>,
        local: Option<(&Arc<Cluster>, EarlyBackups)>,
    ) -> anyhow::Result<Record> {
        let recorder = Arc::new(Recorder::new(nodes)?);
        ensure!(recorder.hub_count > 0, "no node's name starts with \"hub\"");
        let timeout = Duration::from_secs(self.convergence_seconds);
        let admins = run_with_timeout(timeout, "the admins", Admins::prepare(&recorder)).await?;
        let mut tasks = JoinSet::new();
        clients::spawn_clients(&recorder, self.load, &mut tasks)?;
        followers::spawn_clients(&recorder, self.load.seed, &mut tasks);
        statuses::spawn_clients(&recorder, &mut tasks);
        let retries = retries::spawn_clients(&recorder, timeout);
        tasks.spawn(print_progress(recorder.clone()));
        print_step(format_args!("started at Unix time {}", fault::read_clock()));
        let duration = Duration::from_secs(self.seconds);
        let run_to_end = async {
            // A change of the hubs would end the steps.
            if let Some((cluster, _)) = local.as_ref().filter(|_| self.absence_operations > 0) {
                let load = (self.load.seed, self.absence_operations);
                absence::run_absence(cluster, &recorder, load, timeout).await?;
            }
            admins.spawn_clients(self.load.seed, &mut tasks);
            match &local {
                Some((cluster, early_backups)) => {
                    let (seed, truck_size) = (self.load.seed, self.load.truck_devices);
                    if self.upgrade_from.is_some() {
                        let upgrade =
                            upgrade::upgrade_cluster(cluster, &recorder, seed, duration / 2);
                        cluster
                            .run_stage(duration + timeout, "the upgrade", upgrade)
                            .await?;
                    }
                    let schedule = Schedule::new(cluster, &recorder, seed, truck_size);
                    (cluster.get_emulator()).set_shaping(self.has_shaped_links());
                    (schedule.run(duration, early_backups, self.uplink_budget_mb_per_day)).await?;
                    cluster.get_emulator().set_shaping(false);
                }
                None => self.wait_for_end(duration).await,
            }
            print_step("waiting for the nodes to agree");
            recorder.stop_clients();
            tasks.join_all().await;
            convergence::wait_for_convergence(&recorder, &admins, timeout).await?;
            // A wiped device that is removed answers only after the convergence has readmitted it.
            retries.join_all().await;
            let has_converged = recorder.record.lock().run_failures.is_empty();
            if convergence::repeat_postponed_requests(&recorder, timeout).await? || has_converged {
                convergence::wait_for_convergence(&recorder, &admins, timeout).await?;
            }
            print_step("reading the final order");
            convergence::fetch_final_order(&recorder).await
        };
        let result = match &local {
            Some((cluster, _)) => cluster.supervise(run_to_end).await,
            None => run_to_end.await,
        };
        let mut record = std::mem::take(&mut *recorder.record.lock());
        record.period_length = self.period_entries;
        let failure = result.err().map(|error| format!("{error:#}"));
        record.run_failures.extend(failure);
        Ok(record)
    }
}

async fn print_progress(recorder: Arc<Recorder>) {
    let (mut start, mut ticks) = (0, tokio::time::interval(PROGRESS_INTERVAL / 10));
    for tick in 1.. {
        ticks.tick().await;
        if recorder.is_stopping() {
            return;
        }
        if tick % 10 != 0 {
            continue;
        }
        let record = recorder.record.lock();
        let events = &record.events[start.min(record.events.len())..];
        start = record.events.len();
        let lengths: Vec<_> = events.iter().flat_map(record::Event::get_lengths).collect();
        let confirmed_lengths = || lengths.iter().map(|lengths| lengths.confirmed_length);
        print_step(format_args!(
            "{} of {} requests succeeded, at confirmed lengths {} to {}",
            lengths.len(),
            events.len(),
            confirmed_lengths().min().unwrap_or(0),
            confirmed_lengths().max().unwrap_or(0),
        ));
    }
}
