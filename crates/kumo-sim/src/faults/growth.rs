//! Grows a cluster from one founder, as a deployment does, with faults in every epoch.

use std::time::Duration;

use kumo_chain::Role;
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::sequences::{boot_offline, draw_record_interval};
use super::{FaultInjector, has_recovered};
use crate::config::choose;
use crate::violation::{ensure, violation};
use crate::workload::write_randomly;
use crate::{Cluster, NodeId, Violation, WriteState};

pub(super) const FOUNDER: NodeId = 0;
/// How long an enrolment or a recovery may take while no fault is active.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(300);

impl FaultInjector {
    /// Enrols the hubs and devices in random groups. Keeps backups from every epoch, and leaves
    /// some devices dormant from the epoch of their enrolment on.
    pub fn grow_cluster(
        &mut self,
        cluster: &mut Cluster,
        random: &mut ChaCha8Rng,
    ) -> Result<(), Violation> {
        let hub_count = cluster.config.hub_count;
        let mut pending: Vec<_> = (1..hub_count + cluster.config.device_count).collect();
        pending.shuffle(random);
        cluster.catch_up_members()?;
        while !pending.is_empty() {
            let group = pending.split_off(pending.len().saturating_sub(random.random_range(1..=4)));
            enrol_nodes(cluster, &group, random)?;
            write_randomly(cluster, FOUNDER, random)?;
            cluster.catch_up_members()?;
            self.back_up_disks(cluster);
            for &device in group.iter().filter(|node| **node >= hub_count) {
                if random.random_bool(0.4) {
                    cluster.statistics.count_event("dormant device");
                    cluster.stop_node(device, random.random());
                    cluster.nodes[device].is_dormant = true;
                }
            }
            match random.random_range(0..10) {
                0 => reboot_confirmers(cluster)?,
                1 => replace_confirmer(cluster, random)?,
                _ => {}
            }
        }
        Ok(())
    }
}

fn enrol_nodes(
    cluster: &mut Cluster,
    group: &[NodeId],
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let (hub_count, confirmer_count) = (cluster.config.hub_count, cluster.config.confirmer_count);
    let roles = [Role::Writer, Role::Admin, Role::Confirmer];
    // A hub becomes a confirmer in its first change, or in a second one.
    for max_role_count in choose(random, &[2, 3])..=3 {
        let deadline = cluster.now() + STEP_TIMEOUT;
        let build_change = |&node: &NodeId| {
            let role_count =
                1 + usize::from(node < hub_count) + usize::from(node < confirmer_count);
            cluster.build_change(node, &roles[..role_count.min(max_role_count)])
        };
        let changes: Vec<_> = group.iter().map(build_change).collect();
        loop {
            let change = cluster.change_membership(FOUNDER, changes.clone())?;
            cluster.run_until(STEP_TIMEOUT, |cluster| {
                let state = cluster.get_write_state(change);
                cluster.is_confirmed(change) || matches!(state, WriteState::Refused(_))
            })?;
            let WriteState::Refused(error) = cluster.get_write_state(change) else {
                break;
            };
            ensure!(
                cluster.now() < deadline,
                Liveness,
                "nodes {group:?} cannot be enrolled: {error}"
            );
            cluster.run_for(POLL_INTERVAL)?;
        }
    }
    Ok(())
}

/// Cuts the power of every confirmer.
fn reboot_confirmers(cluster: &mut Cluster) -> Result<(), Violation> {
    cluster
        .statistics
        .count_event("reboot of a growing cluster");
    let confirmers = cluster.list_confirmers();
    for &hub in &confirmers {
        cluster.stop_node(hub, true);
    }
    cluster.catch_up_members()
}

/// Wipes and reboots a confirmer, and restores it from a bundle. An epoch of one or two confirmers
/// then has no majority that kept its data, and needs the operator.
fn replace_confirmer(cluster: &mut Cluster, random: &mut ChaCha8Rng) -> Result<(), Violation> {
    cluster.statistics.count_event("wipe in a growing cluster");
    let confirmers = cluster.list_confirmers();
    let hub = choose(random, &confirmers);
    let network = cluster.config.network;
    cluster.converge()?;
    cluster.check_histories()?;
    cluster.config.network = network;
    let records = cluster.export_bundle(hub)?;
    cluster.wipe_disk(hub);
    cluster.stop_node(hub, true);
    boot_offline(cluster, &[hub], random)?;
    for length in [random.random_range(0..=records.len()), records.len()] {
        cluster
            .import_bundle(hub, &records, length, draw_record_interval(random))?
            .map_err(|error| violation!(Robustness, "node {hub} refuses its bundle: {error}"))?;
        write_randomly(cluster, hub, random)?;
    }
    cluster.heal_network();
    if confirmers.len() <= 2 {
        trust_restored_hub(cluster, hub)?;
    }
    cluster.catch_up_members()?;
    cluster.run_until(STEP_TIMEOUT, |cluster| has_recovered(cluster, hub))?;
    cluster.nodes[hub].lost_state_at = None;
    Ok(())
}

fn trust_restored_hub(cluster: &mut Cluster, hub: NodeId) -> Result<(), Violation> {
    let deadline = cluster.now() + STEP_TIMEOUT;
    while cluster.now() < deadline && !has_recovered(cluster, hub) {
        cluster.run_for(POLL_INTERVAL)?;
        cluster.trust_disk_on_request(hub)?;
    }
    Ok(())
}
