//! The seeded faults of a local cluster.
//!
//! Each round injects up to three faults at once, holds them, and undoes them. Kinds are drawn
//! without replacement, so every kind occurs within a few rounds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kumo_node::UplinkBudget;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use super::disk;
use super::fault::{Fault, FaultKind, Interval, read_clock};
use super::growth::EarlyBackups;
use super::recorder::Recorder;
use crate::launcher::Cluster;
use crate::output::print_step;

const KINDS: [FaultKind; 10] = [
    FaultKind::Kill,
    FaultKind::PowerLoss,
    FaultKind::Pause,
    FaultKind::Wipe,
    FaultKind::Restore,
    FaultKind::Corruption,
    FaultKind::ClockJump,
    FaultKind::Partition,
    FaultKind::ThreeWayPartition,
    FaultKind::TruckAbsence,
];
const HOLD_MILLISECONDS: Range<u64> = 200..9_000;
const GAP_MILLISECONDS: Range<u64> = 0..5_000;
const CLOCK_OFFSETS_SECONDS: [i64; 5] = [-1_000_000_000, -3_600, -2, 86_400, 1_000_000_000];
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node is paused before its copy, at least.
const PAUSE_DELAY: Duration = Duration::from_millis(200);
/// Longer than the time after which a stall needs an explanation.
const MAX_EARLY_EPOCH_HOLD: Duration = Duration::from_secs(30);

/// Copies the directory of `node` while it is paused, like a file system snapshot.
pub async fn back_up_node(cluster: &Cluster, node: usize) -> anyhow::Result<()> {
    cluster.set_paused(node, true)?;
    sleep(PAUSE_DELAY).await;
    // A thread stops only after its system call, which on a busy disk may rename a file seconds later.
    while cluster.get_pid(node).is_some_and(has_running_thread) {
        sleep(PAUSE_DELAY).await;
    }
    disk::take_backup(&cluster.get_nodes()[node].data_directory)?;
    cluster.set_paused(node, false)
}

/// Whether a thread of the process `pid` has neither stopped nor exited.
fn has_running_thread(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"));
    threads.into_iter().flatten().flatten().any(|thread| {
        let status = std::fs::read_to_string(thread.path().join("status")).unwrap_or_default();
        ["R", "S", "D"]
            .iter()
            .any(|state| status.contains(&format!("State:\t{state}")))
    })
}

/// A fault that is in force.
struct ActiveFault {
    kind: FaultKind,
    nodes: Vec<usize>,
    start: f64,
}

/// The faults of one round.
#[derive(Default)]
struct Round {
    faults: Vec<ActiveFault>,
    /// Unlisted nodes form one more side.
    sides: Vec<Vec<usize>>,
    /// The nodes that are stopped or paused.
    down_nodes: Vec<usize>,
}

pub struct Schedule {
    cluster: Arc<Cluster>,
    recorder: Arc<Recorder>,
    random: ChaCha8Rng,
    truck: Vec<usize>,
    remaining_kinds: Vec<FaultKind>,
    /// When each node's backup was taken.
    backup_times: BTreeMap<usize, f64>,
    /// The hubs that lost their disk and have not been seen `current` since.
    damaged_hubs: Vec<usize>,
    /// Whether the restored founder finds the marker of its unused key.
    has_leftover_marker: bool,
}

impl Schedule {
    pub fn new(
        cluster: &Arc<Cluster>,
        recorder: &Arc<Recorder>,
        seed: u64,
        truck_device_count: usize,
    ) -> Schedule {
        let devices = cluster.list_devices().rev();
        Schedule {
            truck: devices.take(truck_device_count).collect(),
            cluster: cluster.clone(),
            recorder: recorder.clone(),
            random: ChaCha8Rng::seed_from_u64(!seed),
            remaining_kinds: Vec::new(),
            backup_times: BTreeMap::new(),
            damaged_hubs: Vec::new(),
            has_leftover_marker: seed.is_multiple_of(2),
        }
    }

    /// Runs rounds until `duration` has passed. The first camp has `budget` meanwhile. Every fault is undone when it returns.
    pub async fn run(
        mut self,
        duration: Duration,
        early_backups: &EarlyBackups,
        budget: Option<UplinkBudget>,
    ) -> anyhow::Result<()> {
        let start = read_clock();
        if let Some(budget) = budget {
            let argument = format!("--uplink-budget-mb-per-day={}", f64::from(budget));
            self.restart_first_camp(vec![argument]).await?;
        }
        if self.recorder.hub_count > 2 {
            let hold = MAX_EARLY_EPOCH_HOLD.min(duration / 2);
            self.run_early_epoch_round(early_backups, hold).await?;
        }
        let deadline = Instant::now() + duration;
        for node in self.cluster.list_nodes() {
            self.take_backup(node).await?;
        }
        while Instant::now() < deadline {
            self.run_round().await?;
            let node = self.random.random_range(self.cluster.list_nodes());
            self.take_backup(node).await?;
            sleep(self.draw_duration(GAP_MILLISECONDS)).await;
        }
        if budget.is_some() {
            let nodes = self.restart_first_camp(Vec::new()).await?;
            self.declare(FaultKind::UplinkBudget, &nodes, start);
        }
        Ok(())
    }

    /// Returns the camp's devices, which from now on start with `serve_arguments`.
    async fn restart_first_camp(&self, serve_arguments: Vec<String>) -> anyhow::Result<Vec<usize>> {
        let (devices, start) = (self.cluster.list_devices(), read_clock());
        let get_site = |node: usize| &self.cluster.get_nodes()[node].site;
        let nodes = Vec::from_iter(
            devices
                .clone()
                .filter(|node| get_site(*node) == get_site(devices.start)),
        );
        // The first device is enough: the others learn the budget from it.
        (self.cluster).set_serve_arguments(devices.start..devices.start + 1, serve_arguments);
        self.cluster.stop_nodes(nodes.clone());
        self.cluster.start_nodes(nodes.clone()).await?;
        self.declare(FaultKind::Kill, &nodes, start);
        Ok(nodes)
    }

    fn draw_duration(&mut self, milliseconds: Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(milliseconds))
    }

    /// Restores and reboots the nodes of `backups`, and runs them for `hold` with no other peer. They
    /// know only the epoch in which the founder was the whole majority.
    async fn run_early_epoch_round(
        &mut self,
        backups: &EarlyBackups,
        hold: Duration,
    ) -> anyhow::Result<()> {
        let (cluster, nodes, start) = (self.cluster.clone(), &backups.nodes, read_clock());
        let names = self.list_names(nodes).join(" ");
        print_step(format_args!("Restore from the first epoch: {names}"));
        cluster.stop_nodes(nodes.clone());
        for &node in nodes {
            disk::restore_backup(&cluster.get_nodes()[node].data_directory)?;
            cluster.remove_boot_marker(node);
            self.backup_times.insert(node, backups.time);
        }
        if self.has_leftover_marker {
            let (path, content) = &backups.unused_marker;
            std::fs::write(path, content)?;
        }
        self.damaged_hubs.push(nodes[0]);
        cluster
            .get_emulator()
            .set_partition(std::slice::from_ref(nodes));
        cluster.start_nodes(nodes.clone()).await?;
        self.declare(FaultKind::Restore, nodes, start);
        self.declare(FaultKind::PowerLoss, nodes, start);
        let outage_start = read_clock();
        sleep(hold).await;
        self.declare(FaultKind::NoMajority, nodes, outage_start);
        cluster.get_emulator().set_partition(&[]);
        self.declare(FaultKind::Partition, nodes, start);
        Ok(())
    }

    async fn run_round(&mut self) -> anyhow::Result<()> {
        let leader = self.inspect_hubs().await;
        let mut round = Round::default();
        for _ in 0..self.random.random_range(1..=3) {
            if self.remaining_kinds.is_empty() {
                self.remaining_kinds.extend(KINDS);
                self.remaining_kinds.shuffle(&mut self.random);
            }
            let kind = self.remaining_kinds.remove(0);
            // A fault's own draws depend on the cluster's state, and must not shift the later ones.
            let mut random = ChaCha8Rng::from_rng(&mut self.random);
            let nodes = self.choose_nodes(kind, leader, &round, &mut random);
            if !nodes.is_empty() {
                self.inject_fault(kind, nodes, &mut round, &mut random)
                    .await?;
            }
        }
        let start = read_clock();
        sleep(self.draw_duration(HOLD_MILLISECONDS)).await;
        self.declare(FaultKind::NoMajority, &self.list_cut_off(&round), start);
        // Restarting first makes nodes come back while they are cut off.
        round.faults.sort_by_key(|fault| fault.kind);
        for fault in round.faults {
            if fault.kind.ends_process() || fault.kind == FaultKind::Pause {
                self.cluster.start_nodes(fault.nodes.clone()).await?;
            } else if fault.kind != FaultKind::ClockJump {
                sleep(self.draw_duration(GAP_MILLISECONDS) / 2).await;
                self.cluster.get_emulator().set_partition(&[]);
            }
            self.declare(fault.kind, &fault.nodes, fault.start);
        }
        Ok(())
    }

    /// Updates `damaged_hubs`, and returns the leader.
    async fn inspect_hubs(&mut self) -> Option<usize> {
        let mut leader = None;
        for hub in self.cluster.list_hubs() {
            let status = timeout(STATUS_TIMEOUT, self.cluster.get_client(hub).get_status());
            let Ok(Ok(status)) = status.await else {
                continue;
            };
            if status.state == "ready" && status.confirmer_state.as_deref() == Some("current") {
                self.damaged_hubs.retain(|&damaged| damaged != hub);
            }
            leader = leader.or(status.leader);
        }
        self.cluster.find_node(&leader?).ok()
    }

    fn choose_nodes(
        &self,
        kind: FaultKind,
        leader: Option<usize>,
        round: &Round,
        random: &mut ChaCha8Rng,
    ) -> Vec<usize> {
        let shuffle = |nodes: Range<usize>, random: &mut ChaCha8Rng| {
            let mut nodes: Vec<usize> = nodes.collect();
            nodes.shuffle(random);
            nodes
        };
        let mut hubs = shuffle(self.cluster.list_hubs(), random);
        let mut devices = shuffle(self.cluster.list_devices(), random);
        if random.random_bool(0.5) {
            hubs.sort_by_key(|&hub| Some(hub) != leader);
        }
        let (hub_count, device_count) = match (kind, random.random_range(0..4)) {
            (FaultKind::TruckAbsence, _) => return self.truck.clone(),
            (FaultKind::Partition, _) => (hubs.len() / 2, devices.len() / 2),
            (FaultKind::ThreeWayPartition, _) => (2 * hubs.len() / 3, 2 * devices.len() / 3),
            // A minority, also of the confirmers that remain while one hub is demoted.
            _ if kind.loses_disk() => {
                let max_count = (hubs.len().saturating_sub(2) / 2).max(usize::from(hubs.len() > 2));
                (max_count.saturating_sub(self.damaged_hubs.len()), 2)
            }
            (_, 0) => (hubs.len() / 2 + 1, 1),
            (_, 1) if kind != FaultKind::Pause => (hubs.len(), devices.len()),
            _ => (1, 2),
        };
        hubs.truncate(hub_count);
        devices.truncate(device_count);
        let nodes = hubs.into_iter().chain(devices);
        nodes
            .filter(|node| !round.down_nodes.contains(node))
            .collect()
    }

    async fn inject_fault(
        &mut self,
        kind: FaultKind,
        nodes: Vec<usize>,
        round: &mut Round,
        random: &mut ChaCha8Rng,
    ) -> anyhow::Result<()> {
        let (cluster, start) = (self.cluster.clone(), read_clock());
        print_step(format_args!(
            "{kind:?}: {}",
            self.list_names(&nodes).join(" ")
        ));
        if kind.ends_process() {
            cluster.stop_nodes(nodes.clone());
        }
        if kind.ends_process() || kind == FaultKind::Pause {
            round.down_nodes.extend(&nodes);
        }
        for &node in &nodes {
            let directory = &cluster.get_nodes()[node].data_directory;
            match kind {
                FaultKind::PowerLoss => cluster.remove_boot_marker(node),
                FaultKind::Pause => cluster.set_paused(node, true)?,
                FaultKind::Wipe => disk::wipe_data(directory)?,
                FaultKind::Restore => disk::restore_backup(directory)?,
                FaultKind::Corruption => disk::corrupt_data(directory, random)?,
                FaultKind::ClockJump => {
                    let index = random.random_range(0..CLOCK_OFFSETS_SECONDS.len());
                    (cluster.set_clock_offset(node, CLOCK_OFFSETS_SECONDS[index])).await?;
                }
                _ => {}
            }
            if kind.loses_disk() && cluster.list_hubs().contains(&node) {
                self.damaged_hubs.push(node);
            }
        }
        let side_count = match kind {
            FaultKind::Partition | FaultKind::TruckAbsence => 1,
            FaultKind::ThreeWayPartition => 2,
            _ => 0,
        };
        for side in 0..side_count {
            let side: Vec<usize> = nodes[side..].iter().copied().step_by(side_count).collect();
            (round.sides.iter_mut()).for_each(|other| other.retain(|node| !side.contains(node)));
            round.sides.push(side);
            cluster.get_emulator().set_partition(&round.sides);
        }
        // Half of the restores are of a machine image, which comes with a reboot.
        if kind == FaultKind::Restore && random.random_bool(0.5) {
            (nodes.iter()).for_each(|&node| cluster.remove_boot_marker(node));
            let (kind, nodes) = (FaultKind::PowerLoss, nodes.clone());
            round.faults.push(ActiveFault { kind, nodes, start });
        }
        round.faults.push(ActiveFault { kind, nodes, start });
        Ok(())
    }

    /// Returns the nodes whose side has no majority of running hubs, even if one hub is demoted.
    fn list_cut_off(&self, round: &Round) -> Vec<usize> {
        let find_side = |node| round.sides.iter().position(|side| side.contains(&node));
        let is_stopped = |hub: usize| self.cluster.get_pid(hub).is_none();
        let is_cut_off = |&node: &usize| {
            let hubs = self.cluster.list_hubs();
            let hubs = hubs.filter(|&hub| !is_stopped(hub) && find_side(hub) == find_side(node));
            hubs.count() <= (self.recorder.hub_count - 1) / 2
        };
        self.cluster.list_nodes().filter(is_cut_off).collect()
    }

    async fn take_backup(&mut self, node: usize) -> anyhow::Result<()> {
        self.backup_times.insert(node, read_clock());
        back_up_node(&self.cluster, node).await
    }

    fn list_names(&self, nodes: &[usize]) -> Vec<String> {
        let get_name = |&node: &usize| self.cluster.get_nodes()[node].name.clone();
        nodes.iter().map(get_name).collect()
    }

    /// Records a fault that ends now.
    fn declare(&self, kind: FaultKind, nodes: &[usize], start: f64) {
        let is_restore = kind == FaultKind::Restore;
        for nodes in nodes.chunks(if is_restore { 1 } else { nodes.len().max(1) }) {
            self.recorder.record.lock().faults.push(Fault {
                kind,
                nodes: self.list_names(nodes),
                interval: Interval {
                    start,
                    end: read_clock(),
                },
                backup_time: is_restore.then(|| self.backup_times[&nodes[0]]),
            });
        }
    }
}
