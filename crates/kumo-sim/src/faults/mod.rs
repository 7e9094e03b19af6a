//! Random faults and membership changes, within the fault model.

pub(crate) mod aging;
mod growth;
mod sequences;

use std::collections::BTreeMap;

use kumo_chain::Role;
use kumo_replica::ConfirmerState;
use kumo_store::{DamagedRange, FileSystem};
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::config::choose;
use crate::{Backup, Cluster, Defect, NodeId, Violation};

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
const MAX_CLONE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Partition,
    MinorityPartition,
    OneWayPartition,
    LinkReset,
    TopologyChange,
    Pause,
    Kill,
    PowerLoss,
    SitePowerLoss,
    CrashAtCall,
    Wipe,
    Restore,
    BitFlip,
    Truncation,
    CorruptView,
    FullDisk,
    FailedFsync,
    ClockJump,
    Clone,
    Fork,
    DeviceChange,
    ConfirmerChange,
    Sequence(Sequence),
}

/// A fault of several steps, between which time passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sequence {
    OfflineBoot,
    DamagedOfflineBoot,
    StaleHubBoot,
    Bundle,
    UnseenRemoval,
    OfflineConfirmer,
    DamagedWriter,
}

/// Each fault with its name in the statistics and its weight.
const FAULTS: [(Fault, &str, usize); 28] = [
    (Fault::MinorityPartition, "minority partition", 3),
    (Fault::Partition, "partition", 5),
    (Fault::OneWayPartition, "one-way partition", 3),
    (Fault::LinkReset, "link reset", 2),
    (Fault::TopologyChange, "topology change", 1),
    (Fault::Pause, "pause", 2),
    (Fault::Kill, "kill", 2),
    (Fault::PowerLoss, "power loss", 2),
    (Fault::SitePowerLoss, "power loss of all hubs", 1),
    (Fault::CrashAtCall, "scheduled crash", 5),
    (Fault::Wipe, "wipe", 2),
    (Fault::Restore, "restore", 3),
    (Fault::BitFlip, "bit flip", 2),
    (Fault::Truncation, "truncated or deleted file", 2),
    (Fault::CorruptView, "corrupt view store", 1),
    (Fault::FullDisk, "full disk", 2),
    (Fault::FailedFsync, "failed fsync", 1),
    (Fault::ClockJump, "clock jump", 2),
    (Fault::Clone, "clone", 1),
    (Fault::Fork, "fork", 1),
    (Fault::DeviceChange, "device change", 3),
    (Fault::ConfirmerChange, "confirmer change", 4),
    (Fault::Sequence(Sequence::OfflineBoot), "offline boot", 1),
    (
        Fault::Sequence(Sequence::DamagedOfflineBoot),
        "damaged offline boot",
        2,
    ),
    (Fault::Sequence(Sequence::StaleHubBoot), "stale hub boot", 2),
    (Fault::Sequence(Sequence::Bundle), "bundle", 1),
    (
        Fault::Sequence(Sequence::UnseenRemoval),
        "unseen removal",
        1,
    ),
    (
        Fault::Sequence(Sequence::OfflineConfirmer),
        "offline confirmer",
        1,
    ),
];

/// The faults of a run that aims at confirmation. Most of the time a bare majority can work.
const HUB_FAULTS: [Fault; 9] = [
    Fault::Sequence(Sequence::StaleHubBoot),
    Fault::MinorityPartition,
    Fault::MinorityPartition,
    Fault::MinorityPartition,
    Fault::Wipe,
    Fault::Restore,
    Fault::PowerLoss,
    Fault::CrashAtCall,
    Fault::ConfirmerChange,
];

/// The faults that a run that aims at forks has besides its random ones. They let hubs hold different branches.
const FORK_FAULTS: [Fault; 4] = [
    Fault::Partition,
    Fault::MinorityPartition,
    Fault::TopologyChange,
    Fault::ConfirmerChange,
];

/// Injects a random subset of the fault kinds, so that runs differ in which faults meet.
pub(crate) struct FaultInjector {
    faults: Vec<(Fault, &'static str)>,
    backups: BTreeMap<NodeId, Vec<Backup>>,
    has_forked: bool,
    /// Whether faults hit only hubs, and stopped hubs start again at once.
    is_aimed_at_hubs: bool,
}

impl FaultInjector {
    pub fn new(random: &mut ChaCha8Rng, is_aimed_at_hubs: bool) -> Self {
        let probability = choose(random, &[0.15, 0.4, 0.9]);
        let mut faults = Vec::new();
        for (fault, name, weight) in FAULTS {
            let weight = match is_aimed_at_hubs {
                true if fault == Fault::ConfirmerChange && random.random() => 0,
                true => HUB_FAULTS.iter().filter(|other| **other == fault).count(),
                false if fault == Fault::Partition || random.random_bool(probability) => weight,
                false => 0,
            };
            faults.extend(std::iter::repeat_n((fault, name), weight));
        }
        Self {
            faults,
            backups: BTreeMap::new(),
            has_forked: false,
            is_aimed_at_hubs,
        }
    }

    /// Forks a device at once, and makes the faults that separate its branches more frequent.
    pub fn aim_at_forks(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        for (fault, name, weight) in FAULTS
            .into_iter()
            .filter(|(fault, ..)| FORK_FAULTS.contains(fault))
        {
            self.faults
                .extend(std::iter::repeat_n((fault, name), weight));
        }
        self.has_forked = true;
        cluster.statistics.count_event("fork");
        let clone = cluster.fork_node(cluster.config.hub_count)?;
        cluster.isolate_nodes(&[0, clone]);
        Ok(())
    }

    /// Makes half of the faults damage a node that has unconfirmed writes.
    pub fn aim_at_damage(&mut self) {
        let fault = (Fault::Sequence(Sequence::DamagedWriter), "damaged writer");
        self.faults
            .extend(std::iter::repeat_n(fault, self.faults.len()));
    }

    /// Injects one fault or, when aiming at hubs, several at one instant.
    pub fn inject_faults(
        &mut self,
        cluster: &mut Cluster,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        if !self.is_aimed_at_hubs {
            let node = random.random_range(0..cluster.nodes.len());
            return self.inject_fault(cluster, node, random);
        }
        let hubs = 0..cluster.config.hub_count;
        for _ in 0..random.random_range(1..=3) {
            self.inject_fault(cluster, random.random_range(hubs.clone()), random)?;
        }
        hubs.into_iter().try_for_each(|hub| cluster.start_node(hub))
    }

    fn inject_fault(
        &mut self,
        cluster: &mut Cluster,
        node: NodeId,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        let (fault, name) = choose(random, &self.faults);
        if !self.is_allowed(cluster, fault, node) {
            return Ok(());
        }
        cluster.statistics.count_event(name);
        match fault {
            Fault::Partition | Fault::OneWayPartition => {
                partition_network(cluster, fault, node, random)
            }
            Fault::MinorityPartition => isolate_minority(cluster, random),
            Fault::LinkReset => cluster.reset_links(node),
            Fault::TopologyChange => cluster.shuffle_topology(),
            Fault::Pause => cluster.pause_node(node),
            Fault::Kill | Fault::PowerLoss => cluster.stop_node(node, fault == Fault::PowerLoss),
            Fault::SitePowerLoss => {
                (0..cluster.config.hub_count).for_each(|hub| cluster.stop_node(hub, true))
            }
            Fault::CrashAtCall => {
                cluster.crash_after_calls(node, random.random_range(0..16), random.random())
            }
            Fault::Wipe => cluster.wipe_disk(node),
            Fault::Restore => self.restore_disk(cluster, node, random),
            Fault::Sequence(sequence) => self.inject_sequence(cluster, sequence, node, random)?,
            Fault::BitFlip => cluster.flip_bit(node, ""),
            Fault::Truncation => cluster.truncate_file(node, ""),
            Fault::CorruptView => cluster.corrupt_view(node),
            Fault::FullDisk => cluster.set_free_bytes(node, Some(choose(random, &[0, 100, 1000]))),
            Fault::FailedFsync => cluster.fail_next_sync(node),
            Fault::ClockJump => {
                let limit_ms = choose(random, &[1000, 50 * YEAR_MS, 70 * YEAR_MS]);
                cluster.set_clock_offset(node, random.random_range(-limit_ms..limit_ms));
            }
            Fault::Clone => drop(cluster.clone_node(node)),
            Fault::Fork => {
                self.has_forked = true;
                cluster.fork_node(node)?;
            }
            Fault::DeviceChange | Fault::ConfirmerChange => {
                change_membership(cluster, fault, node, random)?
            }
        }
        if matches!(fault, Fault::Wipe | Fault::Restore) && random.random() {
            cluster.stop_node(node, true);
        }
        Ok(())
    }

    /// Undoes some faults of a random node, or of the network.
    pub fn repair_fault(
        &mut self,
        cluster: &mut Cluster,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        match random.random_range(0..20) {
            0..4 if !self.is_aimed_at_hubs || random.random_bool(0.3) => cluster.heal_network(),
            4 => self.back_up_disks(cluster),
            _ => {}
        }
        for node in 0..cluster.nodes.len() {
            if random.random_bool(0.4) {
                if cluster.nodes[node].is_disk_failing && random.random() {
                    cluster.set_free_bytes(node, None);
                }
                cluster.resume_node(node)?;
                cluster.start_node(node)?;
            }
        }
        Ok(())
    }

    fn back_up_disks(&mut self, cluster: &mut Cluster) {
        for node in 0..cluster.nodes.len() {
            let backup = cluster.back_up_disk(node);
            self.backups.entry(node).or_default().push(backup);
        }
    }

    /// Restores the newest or a random backup of `node`. Without one, takes backups.
    fn restore_disk(&mut self, cluster: &mut Cluster, node: NodeId, random: &mut ChaCha8Rng) {
        let Some(backups) = self.backups.get(&node) else {
            return self.back_up_disks(cluster);
        };
        let indexes = [backups.len() - 1, random.random_range(0..backups.len())];
        cluster.restore_disk(node, &backups[choose(random, &indexes)]);
    }

    /// Wipes or restores `hub` and as many others as the fault model allows, reboots them, and
    /// starts them with only the dormant devices, which know early epochs alone.
    fn boot_stale_hubs(
        &mut self,
        cluster: &mut Cluster,
        hub: NodeId,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        let mut group = Vec::new();
        let backup_count = self.backups.get(&hub).map_or(0, Vec::len);
        // An index past the last backup stands for a wipe.
        let indexes = [0, backup_count, random.random_range(0..=backup_count)];
        let index = choose(random, &indexes);
        for hub in [choose(random, &[growth::FOUNDER, hub]), hub] {
            if group.contains(&hub) || !self.can_lose_state(cluster, hub) {
                continue;
            }
            match self
                .backups
                .get(&hub)
                .and_then(|backups| backups.get(index))
            {
                Some(backup) => cluster.restore_disk(hub, backup),
                None => cluster.wipe_disk(hub),
            }
            cluster.stop_node(hub, true);
            group.push(hub);
        }
        let nodes = 0..cluster.nodes.len();
        group.extend(
            nodes.filter(|node| cluster.nodes[*node].is_dormant && random.random_bool(0.7)),
        );
        cluster.heal_network();
        sequences::boot_offline(cluster, &group, random)
    }

    fn inject_sequence(
        &mut self,
        cluster: &mut Cluster,
        sequence: Sequence,
        node: NodeId,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        match sequence {
            Sequence::OfflineBoot => {
                cluster.stop_node(node, true);
                sequences::boot_offline(cluster, &[node], random)
            }
            Sequence::DamagedOfflineBoot => {
                cluster.stop_node(node, random.random());
                cluster.damage_newest_file(node);
                sequences::boot_offline(cluster, &[node], random)
            }
            Sequence::DamagedWriter => sequences::damage_offline_writer(cluster, node, random),
            Sequence::StaleHubBoot => self.boot_stale_hubs(cluster, node, random),
            Sequence::Bundle => sequences::transfer_bundle(cluster, node, random),
            Sequence::UnseenRemoval => sequences::remove_behind_lagging_peer(cluster, node, random),
            Sequence::OfflineConfirmer => sequences::add_offline_confirmer(cluster, random),
        }
    }

    fn is_allowed(&self, cluster: &mut Cluster, fault: Fault, node: NodeId) -> bool {
        let config = &cluster.config;
        let is_hub = node < config.hub_count;
        let clone_count =
            cluster.nodes.len() - config.hub_count - config.device_count - config.spare_count;
        match fault {
            Fault::Wipe
            | Fault::Restore
            | Fault::BitFlip
            | Fault::Truncation
            | Fault::Sequence(Sequence::DamagedOfflineBoot | Sequence::DamagedWriter) => {
                !is_hub || self.can_lose_state(cluster, node)
            }
            Fault::Clone => {
                !is_hub && clone_count < MAX_CLONE_COUNT && !cluster.nodes[node].is_forked
            }
            Fault::Fork => !is_hub && !self.has_forked,
            Fault::Sequence(Sequence::StaleHubBoot) => {
                is_hub
                    && cluster.chain().confirmers().epoch > 0
                    && self.can_lose_state(cluster, node)
            }
            Fault::Sequence(Sequence::Bundle) => cluster.nodes[node].is_responsive(),
            Fault::DeviceChange | Fault::Sequence(Sequence::UnseenRemoval) => !is_hub,
            Fault::ConfirmerChange => config.hub_count > 1,
            _ => true,
        }
    }

    /// Whether at most a minority of any confirmer set has lost state after `node` loses its own.
    fn can_lose_state(&self, cluster: &mut Cluster, node: NodeId) -> bool {
        if cluster.config.defect == Some(Defect::ForgedBootMarker) {
            return true;
        }
        let hubs = 0..cluster.config.hub_count;
        for hub in hubs.clone() {
            if has_recovered(cluster, hub) && !is_promotion_pending(cluster, hub) {
                cluster.nodes[hub].lost_state_at = None;
            }
        }
        let can_change = self
            .faults
            .iter()
            .any(|(fault, _)| *fault == Fault::ConfirmerChange);
        let confirmer_count = if can_change {
            get_min_confirmer_count(cluster)
        } else {
            cluster.config.confirmer_count
        };
        let lost = hubs.filter(|hub| *hub == node || cluster.nodes[*hub].lost_state_at.is_some());
        lost.count() <= (confirmer_count - 1) / 2
    }
}

/// Whether `hub` durably has the chain from the time of its loss, and, if it is a confirmer, has
/// its whole history and votes again.
fn has_recovered(cluster: &Cluster, hub: NodeId) -> bool {
    let node = &cluster.nodes[hub];
    let (Some(status), Some(storage)) = (cluster.get_status(hub), cluster.get_storage(hub)) else {
        return false;
    };
    // Until a damaged segment is compacted, each start reports it as a loss.
    let is_present = |damage: &DamagedRange| {
        damage.range.end < u64::MAX && node.disk.open_file(&damage.path).is_ok()
    };
    node.latent_damage.is_none()
        && !storage.recovery_report().wal_damage.iter().any(is_present)
        && node
            .lost_state_at
            .is_none_or(|count| storage.history().durable_checkpoint_count() >= count)
        && status.confirmer_state != Some(ConfirmerState::Recovering)
        && storage.chain().is_some()
        && (status.confirmer_state.is_none() || storage.history().find_missing_range(0).is_none())
}

/// Whether `hub` may become a confirmer by a change that was requested before now. If it lost its disk
/// after that request, it joins the epoch as a hub with lost data.
fn is_promotion_pending(cluster: &Cluster, hub: NodeId) -> bool {
    let key = cluster.nodes[hub].key;
    let knows_role =
        (cluster.get_status(hub)).is_some_and(|status| status.confirmer_state.is_some());
    !knows_role
        && (cluster.chain().confirmers().keys.contains(&key)
            || cluster.checker.ledger.has_unconfirmed_promotion(&key))
}

/// A cluster that tolerates the loss of a disk keeps doing so.
fn get_min_confirmer_count(cluster: &Cluster) -> usize {
    if cluster.config.confirmer_count >= 3 {
        3
    } else {
        1
    }
}

/// Replaces all partitions with one that cuts off a minority of the hubs, often with the leader.
fn isolate_minority(cluster: &mut Cluster, random: &mut ChaCha8Rng) {
    let hubs = 0..cluster.config.hub_count;
    let is_leader = |hub: &NodeId| {
        cluster
            .get_status(*hub)
            .is_some_and(|status| status.leader.is_some() && status.leader == status.name)
    };
    let mut side = hubs
        .clone()
        .sample(random, (cluster.config.confirmer_count / 2).max(1));
    if let Some(leader) = hubs.clone().find(is_leader).filter(|_| random.random()) {
        side[0] = leader;
    }
    cluster.heal_network();
    cluster.isolate_nodes(&side);
}

fn partition_network(cluster: &mut Cluster, fault: Fault, node: NodeId, random: &mut ChaCha8Rng) {
    let probability = choose(random, &[0.0, 0.3, 0.5]);
    let others: Vec<_> = (0..cluster.nodes.len())
        .filter(|other| *other != node)
        .collect();
    if fault == Fault::Partition {
        let companions = others
            .into_iter()
            .filter(|_| random.random_bool(probability));
        return cluster.isolate_nodes(&companions.chain([node]).collect::<Vec<_>>());
    }
    let is_outbound = random.random();
    for other in others
        .into_iter()
        .filter(|_| !random.random_bool(probability))
    {
        let (sender, receiver) = if is_outbound {
            (node, other)
        } else {
            (other, node)
        };
        cluster.block_direction(sender, receiver);
    }
}

fn change_membership(
    cluster: &mut Cluster,
    fault: Fault,
    node: NodeId,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let hubs = 0..cluster.config.hub_count;
    let Some(admin) = sequences::choose_admin(cluster, random) else {
        return Ok(());
    };
    let changes = if fault == Fault::DeviceChange {
        let roles = choose::<&[Role]>(
            random,
            &[&[], &[Role::Reader], &[Role::Writer], &[Role::Writer]],
        );
        vec![cluster.build_change(node, roles)]
    } else {
        // The change names every hub, so that concurrent changes cannot combine to a smaller set.
        let count = random.random_range(get_min_confirmer_count(cluster)..=hubs.end);
        let confirmers = hubs.clone().sample(random, count);
        let roles = [Role::Admin, Role::Writer, Role::Confirmer];
        let get_roles = |hub| &roles[..2 + usize::from(confirmers.contains(&hub))];
        hubs.map(|hub| cluster.build_change(hub, get_roles(hub)))
            .collect()
    };
    cluster.change_membership(admin, changes).map(drop)
}
