//! Brings the cluster into its state just before the camps return. Links are unshaped meanwhile.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use kumo_log::LogId;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;

use super::Benchmark;
use super::links::LinkState;
use crate::bench::crew::{Crew, Departure, DepartureView, GroupClock, SETUP_AGE_SECONDS, Turns};
use crate::bench::{sync_disk, wait_until_idle};
use crate::client::{NodeClient, Status};
use crate::names::format_device_name;
use crate::output::print_step;
use crate::tasks::map_concurrently;
use crate::verify::SavedOperations;
use crate::workload::{OFFLINE_DAYS, Workload};

/// The requests for the status of a thousand devices must not load the machine.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Among a thousand nodes, one may always have a little work.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// An import waits for the disk, so each has several thousand entries.
const CREW_CALLS_PER_IMPORT: usize = 8;

/// The result of the setup.
pub(super) struct Setup {
    /// The status of `hub-00`.
    pub status: Status,
    /// For each camp that returns, the length of each log of its backlog.
    pub backlogs: Vec<HashMap<LogId, u64>>,
}

/// The signed backlog of one camp.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    camp_index: usize,
    log_lengths: HashMap<LogId, u64>,
    /// The simulated time of its last write.
    end_seconds: f64,
}

impl Benchmark {
    pub(super) async fn run_setup(&self) -> anyhow::Result<Setup> {
        let cluster = &self.cluster;
        self.write_initial_stock().await?;
        let mut departure = Departure::new(cluster.get_client(0), &self.saved).await?;
        let (replayed, length) = (departure.clone(), departure.digest.length);
        // The replay reads the history from every hub.
        (cluster.wait_for_confirmed_length(cluster.list_hubs(), length)).await?;
        let (verification, ()) = tokio::try_join!(
            replayed.replay_history(cluster),
            self.connect_devices(&mut departure)
        )?;
        let view = DepartureView {
            departure,
            replay: verification.replay,
            periods: verification.periods,
        };
        if !self.controls_links() {
            print_step("cut the returning camps off now, from the hubs and from each other");
        }
        self.set_link_state(LinkState::Cut).await?;
        print_step(format_args!("signing {} operations", self.args.operations));
        let mut backlogs = match &self.hosts {
            Some(hosts) => hosts.write_backlogs(view, &self.saved).await?,
            None => self.write_local_backlogs(view).await?,
        };
        backlogs.sort_by_key(|backlog| backlog.camp_index);
        let operation_count: u64 = backlogs.iter().flat_map(|x| x.log_lengths.values()).sum();
        ensure!(
            backlogs.len() == self.camps.len()
                && operation_count == u64::from(self.args.operations),
            "{} camps have written {operation_count} operations; start the hosts with the same options",
            backlogs.len()
        );
        print_step("every device has the backlog of its camp");
        let end_seconds = backlogs.iter().map(|backlog| backlog.end_seconds);
        (self.clocks)
            .advance_nodes(
                cluster,
                cluster.list_nodes(),
                end_seconds.fold(0.0, f64::max),
            )
            .await?;
        self.set_link_state(LinkState::Shaped).await?;
        print_step("waiting until every node is idle");
        // Among many devices that dial in vain, one is always busy. On other hosts they take no time from the hubs.
        let nodes = match self.hosts {
            Some(_) => cluster.list_hubs(),
            None => cluster.list_nodes(),
        };
        wait_until_idle(cluster, nodes.collect(), IDLE_TIMEOUT).await?;
        sync_disk(cluster).await?;
        let status = cluster.get_client(0).get_status().await?;
        ensure!(
            status.length == length,
            "hub-00 has {} entries before the heal; expected {length}, since the camps must be cut off",
            status.length
        );
        let backlogs = backlogs.into_iter().map(|backlog| backlog.log_lengths);
        Ok(Setup {
            status,
            backlogs: backlogs.collect(),
        })
    }

    async fn write_initial_stock(&self) -> anyhow::Result<()> {
        let (cluster, admin) = (&self.cluster, self.cluster.get_client(0));
        let period_length = cluster.get_genesis().parameters.period_length;
        print_step(format_args!(
            "waiting for {} hubs to enrol {} devices, with --period-entries {period_length}",
            cluster.list_hubs().len(),
            cluster.list_devices().len()
        ));
        cluster.start_hubs().await?;
        let database_id = admin.wait_for_status(|_| true).await?.database_id;
        ensure!(
            database_id == cluster.compute_database_id().to_string(),
            "hub-00 has another database; start the hosts with the same options, and --period-entries {period_length}"
        );
        cluster.wait_for_enrolment().await?;
        print_step("writing the initial stock");
        let lines = self.workload.open_setup()?;
        self.saved.write_confirmed(admin, lines).await.map(drop)
    }

    /// Waits until every node has the view of `departure`, and records the devices' clocks in it.
    async fn connect_devices(&self, departure: &mut Departure) -> anyhow::Result<()> {
        let (cluster, length) = (&self.cluster, departure.digest.length);
        print_step(format_args!(
            "waiting until every node has {length} entries"
        ));
        (self.clocks)
            .advance_nodes(cluster, cluster.list_hubs(), SETUP_AGE_SECONDS)
            .await?;
        cluster.start_devices().await?;
        let devices = Vec::from_iter(cluster.list_devices());
        self.clocks.synchronize_nodes(cluster, &devices).await?;
        (cluster.wait_for_confirmed_length(cluster.list_nodes(), length)).await?;
        print_step("waiting until the hubs have verified every clock");
        departure
            .record_clocks(cluster, &self.clocks, &devices)
            .await
    }

    /// Signs the backlog of each camp, and has the camp import it once it is cut off. A host does that for its own camps.
    pub(super) async fn write_local_backlogs(
        &self,
        view: DepartureView,
    ) -> anyhow::Result<Vec<Backlog>> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let (permits, length) = (
            Arc::new(Semaphore::new(core_count)),
            view.departure.digest.length,
        );
        let view = Arc::new(view);
        let write_backlog = |index: usize| {
            let (cluster, workload) = (self.cluster.clone(), self.workload.clone());
            let (view, saved, permits) = (view.clone(), self.saved.clone(), permits.clone());
            let nodes = Vec::from_iter(self.camps[index].clone());
            let clients = nodes.iter().map(|&node| cluster.get_client(node).clone());
            let clients = Vec::from_iter(clients);
            let operation_count = self.layout.count_camp_operations(index);
            let interval = f64::from(OFFLINE_DAYS) * 86_400.0 / operation_count.max(1) as f64;
            let entries_per_signature = self.args.entries_per_signature.into();
            let (sender, bundles) = mpsc::unbounded_channel();
            let sign = move || {
                let members = cluster.get_plan().derive_emulated_members(index);
                let member_count = nodes.len() + members.len();
                // The workload numbers all members as devices.
                let streams = (index * member_count..(index + 1) * member_count)
                    .map(|member| workload.open_device(&format_device_name(member)));
                let streams = streams.collect::<Result<Vec<_>, _>>()?;
                let mut turns = Turns::new(streams.into_iter(), kumo_log::TIMESTAMP_UNIT_MS)?;
                turns.entries_per_signature = entries_per_signature;
                sign_backlog(
                    Crew::with_emulated_members(
                        &cluster,
                        &nodes,
                        members,
                        &view.departure,
                        &view.replay,
                        &view.periods,
                    )?,
                    turns,
                    GroupClock::new(&view.departure, interval, index as u64),
                    &saved,
                    &sender,
                )
            };
            async move {
                let sign = async {
                    let _permit = permits.acquire().await?;
                    tokio::task::spawn_blocking(sign).await?
                };
                let import = import_backlog(&clients, bundles, length + operation_count as u64);
                let (backlog, ()) = tokio::try_join!(sign, import)?;
                Ok(Backlog {
                    camp_index: index,
                    ..backlog
                })
            }
        };
        // The largest backlogs take longest, so they start first.
        let is_own = |&index: &usize| {
            self.args.host.is_none() || self.cluster.get_nodes()[self.camps[index].start].is_local()
        };
        let mut indexes = Vec::from_iter((0..self.camps.len()).filter(is_own));
        indexes.sort_by_key(|&index| std::cmp::Reverse(self.layout.count_camp_operations(index)));
        map_concurrently(indexes, usize::MAX, write_backlog).await
    }
}

/// Sends the bundles of the backlog to `sender`. It runs on a blocking thread of the runtime.
fn sign_backlog(
    mut crew: Crew,
    mut turns: Turns,
    mut clock: GroupClock,
    saved: &SavedOperations,
    sender: &mpsc::UnboundedSender<Bytes>,
) -> anyhow::Result<Backlog> {
    let mut backlog = Backlog::default();
    while !turns.is_finished() {
        let mut runs = Vec::new();
        for _ in 0..CREW_CALLS_PER_IMPORT {
            runs.extend(crew.write_in_turn(&mut turns, &mut clock, saved)?);
        }
        let ends = runs.iter().map(|run| (run.slice.log, run.slice.end()));
        backlog.log_lengths.extend(ends);
        for bundle in Handle::current().block_on(crew.encode_bundles(runs)) {
            sender.send(bundle)?;
        }
    }
    backlog.end_seconds = clock.get_offset_seconds();
    Ok(backlog)
}

/// Once the camp of `clients` is cut off, its first device imports `bundles`, and the others get them over the LAN.
/// Returns when each has `length` entries.
async fn import_backlog(
    clients: &[NodeClient],
    mut bundles: mpsc::UnboundedReceiver<Bytes>,
    length: u64,
) -> anyhow::Result<()> {
    let names = HashSet::<&str>::from_iter(clients.iter().map(NodeClient::get_name));
    let is_cut_off = |status: &Status| {
        let mut peers = status.peers.iter().filter_map(|peer| peer.name.as_deref());
        !status.quorum && peers.all(|name| names.contains(name))
    };
    wait_for_statuses(clients, is_cut_off).await?;
    while let Some(bundle) = bundles.recv().await {
        clients[0].import_bundle(bundle).await?;
    }
    wait_for_statuses(clients, |status| status.length >= length).await?;
    let status = clients[0].get_status().await?;
    ensure!(
        status.length == length,
        "{} has {} entries; expected {length}, since the camps must be cut off from each other",
        clients[0].get_name(),
        status.length
    );
    Ok(())
}

async fn wait_for_statuses(
    clients: &[NodeClient],
    is_done: impl Fn(&Status) -> bool,
) -> anyhow::Result<()> {
    for client in clients {
        while !is_done(&client.wait_for_status(|_| true).await?) {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}
