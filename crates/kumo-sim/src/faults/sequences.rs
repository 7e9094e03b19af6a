//! Faults of several steps. Independent draws rarely produce them, or hold them past a timeout.

use std::time::Duration;

use kumo_chain::{Change, Member, Role};
use kumo_log::Keypair;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::config::choose;
use crate::workload::write_randomly;
use crate::{Cluster, NodeId, Violation};

/// How long a group stays isolated. The longer ones exceed the replica's timeouts.
const ISOLATION_SECONDS: [u64; 8] = [0, 0, 1, 1, 6, 6, 6, 35];
/// From this seed on, an offline writer loses both copies of a write, instead of one bit.
const FIRST_DESTRUCTION_SEED: u64 = 2_000_000_000_000;
/// The pauses between two records of a bundle.
const RECORD_INTERVALS_MS: [u64; 4] = [0, 0, 300, 6000];

/// Starts the nodes of `group` with no route to the others, and writes on each.
pub(super) fn boot_offline(
    cluster: &mut Cluster,
    group: &[NodeId],
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    cluster.isolate_nodes(group);
    for &node in group {
        cluster.nodes[node].is_dormant = false;
        cluster.start_node(node)?;
    }
    cluster.run_for(Duration::from_secs(choose(random, &ISOLATION_SECONDS)))?;
    for &node in group {
        cluster.run_for(Duration::from_millis(random.random_range(0..300)))?;
        write_randomly(cluster, node, random)?;
    }
    Ok(())
}

/// Has the isolated `node` write before and after damage to its history or WAL, with a clock that falls.
pub(super) fn damage_offline_writer(
    cluster: &mut Cluster,
    node: NodeId,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    if !cluster.nodes[node].is_responsive() {
        return Ok(());
    }
    cluster.isolate_nodes(&[node]);
    write_randomly(cluster, node, random)?;
    cluster.run_for(Duration::from_millis(300))?;
    if cluster.config.seed >= FIRST_DESTRUCTION_SEED {
        destroy_own_run(cluster, node, random)?;
    } else {
        cluster.stop_node(node, random.random());
        cluster.flip_bit(node, choose(random, &["history/", "wal/"]));
    }
    cluster.set_clock_offset(node, -1000 * cluster.now().as_millis() as i64);
    boot_offline(cluster, &[node], random)?;
    if random.random() {
        cluster.heal_network();
    }
    if node < cluster.config.hub_count && cluster.nodes[node].is_responsive() {
        cluster.change_membership(node, Vec::new())?;
    }
    Ok(())
}

/// Has `node` write again, and then damages both copies of one of its earlier unconfirmed runs.
fn destroy_own_run(
    cluster: &mut Cluster,
    node: NodeId,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let key = cluster.nodes[node].key;
    let runs = (cluster.get_storage(node))
        .and_then(|storage| storage.load_unconfirmed_runs(key, usize::MAX).ok());
    let run = (runs.into_iter().flatten())
        .filter(|run| run.header.writer == key)
        .choose(random);
    write_randomly(cluster, node, random)?;
    cluster.run_for(Duration::from_millis(300))?;
    if let Some(run) = run {
        cluster.damage_bytes(node, "", &run.end_hash.0);
    }
    Ok(())
}

/// Draws the pause between two records of a bundle.
pub(super) fn draw_record_interval(random: &mut ChaCha8Rng) -> Duration {
    Duration::from_millis(choose(random, &RECORD_INTERVALS_MS))
}

/// Gives `node` a whole or truncated bundle of a random other node.
pub(super) fn transfer_bundle(
    cluster: &mut Cluster,
    node: NodeId,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let is_source = |other: &NodeId| *other != node && cluster.nodes[*other].is_responsive();
    let Some(source) = (0..cluster.nodes.len()).filter(is_source).choose(random) else {
        return Ok(());
    };
    let records = cluster.export_bundle(source)?;
    if !cluster.nodes[node].is_responsive() {
        return Ok(());
    }
    let counts = [records.len(), random.random_range(0..=records.len())];
    let (record_count, interval) = (choose(random, &counts), draw_record_interval(random));
    // The source may have pruned what the node lacks, and the node's disk may be failing.
    cluster
        .import_bundle(node, &records, record_count, interval)
        .map(drop)
}

/// Removes `device` while it and one other node are cut off, and then makes that node its only peer.
pub(super) fn remove_behind_lagging_peer(
    cluster: &mut Cluster,
    device: NodeId,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let peer = random.random_range(0..device);
    let Some(admin) = choose_admin(cluster, random).filter(|admin| *admin != peer) else {
        return Ok(());
    };
    cluster.heal_network();
    cluster.isolate_nodes(&[peer, device]);
    cluster.reset_links(peer);
    cluster.change_membership(admin, vec![cluster.build_change(device, &[])])?;
    for _ in 0..random.random_range(4..16) {
        cluster.run_for(Duration::from_millis(200))?;
        write_randomly(cluster, admin, random)?;
    }
    cluster.heal_network();
    for other in (0..cluster.nodes.len()).filter(|other| ![peer, device].contains(other)) {
        cluster.block_direction(other, device);
    }
    Ok(())
}

/// Asks to add a key that never runs as a confirmer, which must be refused.
pub(super) fn add_offline_confirmer(
    cluster: &mut Cluster,
    random: &mut ChaCha8Rng,
) -> Result<(), Violation> {
    let Some(admin) = choose_admin(cluster, random) else {
        return Ok(());
    };
    let key = Keypair::from_seed(random.random()).public_key();
    let change = Change::Put(Member {
        name: format!("offline-{key}"),
        key,
        roles: [Role::Confirmer].into(),
    });
    cluster.change_membership(admin, vec![change]).map(drop)
}

pub(super) fn choose_admin(cluster: &Cluster, random: &mut ChaCha8Rng) -> Option<NodeId> {
    let hubs = 0..cluster.config.hub_count;
    hubs.filter(|hub| cluster.nodes[*hub].is_responsive())
        .choose(random)
}
