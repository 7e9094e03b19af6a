//! History that is damaged or pruned on several nodes at once.

use std::time::Duration;

use kumo_chain::Role;
use kumo_replica::{ReplayLimits, RequestError};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteState};
use kumo_store::StoreError;

use crate::snapshots::{count_fast_forwards, write_history};
use crate::support::*;

const HUB: NodeId = 0;
const RELAY: NodeId = 1;
const DEVICE: NodeId = 2;
pub const FIRST_SEGMENT: &str = "history/0000000000000000-";

/// Starts a cluster in which `DEVICE` reaches `HUB` only through `RELAY`.
fn start_relayed_cluster(mut config: ClusterConfig) -> Result<Cluster, Violation> {
    config.storage.history_segment_checkpoints = 2;
    config.view.unflushed_bytes = 0;
    let mut cluster = start_cluster_with(config)?;
    cluster.block_direction(HUB, DEVICE);
    write_checkpoints(&mut cluster)?;
    Ok(cluster)
}

/// Nodes make and use snapshots after a few entries, and prune nothing.
pub fn create_snapshot_config(hub_count: usize, device_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(hub_count, device_count);
    config.storage.history_segment_checkpoints = 2;
    config.snapshots.interval = 16;
    config.snapshots.replay_limits = ReplayLimits {
        margin_bytes: 0,
        streaming_margin_bytes: 0,
    };
    config
}

pub fn write_checkpoints(cluster: &mut Cluster) -> TestResult {
    for _ in 0..20 {
        confirm_write(cluster, HUB)?;
    }
    run_seconds(cluster, 10)
}

/// Truncates the first history file of `DEVICE`, and reads the damaged checkpoints.
fn damage_first_segment(cluster: &mut Cluster) {
    truncate_until(cluster, |cluster| !is_history_readable(cluster));
}

/// Truncates the first history file of `DEVICE` until `is_damaged`: a random length may cut no checkpoint.
fn truncate_until(cluster: &mut Cluster, is_damaged: impl Fn(&Cluster) -> bool) {
    assert!((0..20).any(|_| {
        cluster.truncate_file(DEVICE, FIRST_SEGMENT);
        is_damaged(cluster)
    }));
}

/// Whether `DEVICE` can read every checkpoint that it has not pruned.
fn is_history_readable(cluster: &Cluster) -> bool {
    let history = cluster.get_storage(DEVICE).unwrap().history();
    (history.get_first_index()..history.checkpoint_count())
        .all(|index| history.read_record(index).is_ok())
}

#[test]
fn a_relay_refetches_a_deleted_segment_that_no_snapshot_replaces_and_supplies_it() -> TestResult {
    let mut cluster = start_relayed_cluster(ClusterConfig::new(1, 2))?;
    // Once the view is flushed, the relay itself no longer needs the first checkpoints.
    run_seconds(&mut cluster, 310)?;
    cluster.delete_file(RELAY, FIRST_SEGMENT);
    cluster.start_node(RELAY)?;
    damage_first_segment(&mut cluster);
    cluster.run_until(TIMEOUT, is_history_readable)?;
    let history = cluster.get_storage(DEVICE).unwrap().history();
    assert_eq!(history.get_first_index(), 0);
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_discards_damaged_history_that_only_a_removed_peer_still_has() -> TestResult {
    let mut cluster = start_relayed_cluster(create_snapshot_config(1, 3))?;
    let removed = 3;
    [HUB, RELAY]
        .into_iter()
        .for_each(|peer| cluster.block_direction(peer, removed));
    run_seconds(&mut cluster, 5)?;
    confirm_roles(&mut cluster, HUB, &[(removed, &[])])?;
    write_checkpoints(&mut cluster)?;
    cluster.isolate_nodes(&[DEVICE, removed]);
    cluster.wipe_disk(RELAY);
    restart_node(&mut cluster, RELAY, false)?;
    let relay_history = cluster.get_storage(RELAY).unwrap().history();
    assert!(relay_history.get_first_index() > 0);
    damage_first_segment(&mut cluster);
    cluster.run_until(TIMEOUT, is_history_readable)?;
    finish_scenario(&mut cluster)
}

#[test]
fn two_hubs_that_swap_the_confirmer_role_do_not_both_prune() -> TestResult {
    for seed in 0..16 {
        let mut config = ClusterConfig {
            seed,
            ..ClusterConfig::new(2, 0)
        };
        config.network.max_delay = Duration::from_millis(300);
        config.storage.history_segment_checkpoints = 2;
        config.view.unflushed_bytes = 0;
        (
            config.snapshots.interval,
            config.snapshots.retained_entry_count,
        ) = (4, 0);
        let mut cluster = start_cluster_with(config)?;
        write_checkpoints(&mut cluster)?;
        // Pruning waits for a flush of the view.
        run_seconds(&mut cluster, 310)?;
        // Both changes are appended before the first is confirmed.
        for confirmer in [0, 1] {
            let roles = [(confirmer, CONFIRMER_ROLES), (1 - confirmer, ADMIN_ROLES)];
            cluster.change_membership(0, build_changes(&cluster, &roles))?;
        }
        finish_scenario(&mut cluster)?;
        let has_all_history = |hub| {
            cluster
                .get_storage(hub)
                .unwrap()
                .history()
                .get_first_index()
                == 0
        };
        assert!((0..2).any(has_all_history), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_device_discards_damaged_history_that_its_only_peer_offers_but_cannot_supply() -> TestResult {
    let mut cluster = start_relayed_cluster(create_snapshot_config(1, 2))?;
    run_seconds(&mut cluster, 310)?;
    cluster.isolate_nodes(&[RELAY, DEVICE]);
    cluster.truncate_file(RELAY, FIRST_SEGMENT);
    damage_first_segment(&mut cluster);
    cluster.run_until(TIMEOUT, is_history_readable)?;
    finish_scenario(&mut cluster)
}

#[test]
fn damage_before_a_fast_forward_counts_as_pruned() -> TestResult {
    let mut cluster = start_relayed_cluster(create_snapshot_config(1, 2))?;
    cluster.isolate_nodes(&[DEVICE]);
    write_history(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
    let read_first_segment = |cluster: &Cluster| {
        let history = cluster.get_storage(DEVICE).unwrap().history();
        (0..2).try_for_each(|index| history.read_record(index).map(drop))
    };
    assert!(read_first_segment(&cluster).is_ok());
    truncate_until(&mut cluster, |cluster| read_first_segment(cluster).is_err());
    let result = read_first_segment(&cluster);
    assert!(
        matches!(result, Err(StoreError::MissingCheckpoint { .. })),
        "{result:?}"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn confirmers_fetch_history_that_a_former_confirmer_keeps_behind_its_fast_forward() -> TestResult {
    let (mut cluster, former) = (start_cluster_with(create_snapshot_config(3, 0))?, 2);
    write_checkpoints(&mut cluster)?;
    cluster.isolate_nodes(&[former]);
    run_seconds(&mut cluster, 5)?;
    confirm_roles(&mut cluster, HUB, &[(former, ADMIN_ROLES)])?;
    write_history(&mut cluster, 40)?;
    for hub in 0..former {
        cluster.delete_file(hub, FIRST_SEGMENT);
        restart_node(&mut cluster, hub, false)?;
    }
    // The only copy cannot leave `former` before it has fast-forwarded.
    cluster.heal_network();
    cluster.stall_bulk_lane(former);
    cluster.run_until(TIMEOUT, |cluster| count_fast_forwards(cluster, former) == 1)?;
    run_seconds(&mut cluster, 5)?;
    cluster.reset_links(former);
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        (0..former).all(|hub| {
            cluster
                .get_storage(hub)
                .unwrap()
                .history()
                .read_record(0)
                .is_ok()
        })
    })?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_that_lost_its_view_and_early_history_refetches_it_while_no_snapshot_exists()
-> TestResult {
    let mut cluster = start_relayed_cluster(ClusterConfig::new(1, 2))?;
    run_seconds(&mut cluster, 310)?;
    cluster.delete_file(DEVICE, FIRST_SEGMENT);
    cluster.corrupt_view(DEVICE);
    cluster.start_node(DEVICE)?;
    let write = confirm_write(&mut cluster, HUB)?;
    finish_scenario(&mut cluster)?;
    assert!(find_receipt(&cluster, DEVICE, write).is_some());
    Ok(())
}

#[test]
fn a_device_builds_its_snapshot_at_once_when_its_view_needs_one() -> TestResult {
    let mut config = create_snapshot_config(1, 2);
    config.snapshots.device_delay = Duration::from_secs(3600);
    let mut cluster = start_relayed_cluster(config)?;
    assert_eq!(get_status(&cluster, DEVICE).snapshot_length, 0);
    cluster.isolate_nodes(&[DEVICE]);
    damage_first_segment(&mut cluster);
    cluster.run_until(TIMEOUT, is_history_readable)?;
    cluster.corrupt_view(DEVICE);
    cluster.heal_network();
    confirm_write(&mut cluster, HUB)?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, DEVICE).snapshot_length > 0
    })?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_former_confirmer_prunes_only_once_a_majority_has_all_history() -> TestResult {
    check_pruning_of_former_confirmer(true)
}

#[test]
fn a_former_confirmer_does_not_prune_while_only_one_hub_has_all_history() -> TestResult {
    check_pruning_of_former_confirmer(false)
}

#[test]
fn a_former_confirmer_with_the_only_intact_history_keeps_it_without_an_operator() -> TestResult {
    let (mut cluster, former, hubs) = (start_with_pruned_candidates()?, 1, [HUB, 2, 3]);
    confirm_roles(
        &mut cluster,
        HUB,
        &[(2, CONFIRMER_ROLES), (3, CONFIRMER_ROLES)],
    )?;
    cluster.converge()?;
    cluster.stop_node(former, false);
    run_seconds(&mut cluster, 10)?;
    confirm_roles(&mut cluster, HUB, &[(former, ADMIN_ROLES)])?;
    run_seconds(&mut cluster, 10)?;
    let has_first_checkpoints = |cluster: &Cluster, hub| {
        let history = cluster.get_storage(hub).unwrap().history();
        // A decoded block outlasts damage to its file.
        history.close_cached_segments();
        (0..2).all(|index| history.read_record(index).is_ok())
    };
    for hub in hubs {
        (0..20).for_each(|_| cluster.truncate_file(hub, FIRST_SEGMENT));
        assert!(!has_first_checkpoints(&cluster, hub));
    }
    cluster.stall_bulk_lane(former);
    cluster.start_node(former)?;
    run_seconds(&mut cluster, 310)?;
    assert_eq!(get_status(&cluster, former).confirmer_state, None);
    assert!(!hubs.iter().any(|hub| has_first_checkpoints(&cluster, *hub)));
    assert_eq!(get_first_index(&cluster, former), 0);
    cluster.reset_links(former);
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| get_first_index(cluster, former) > 0)?;
    assert!(
        hubs.iter()
            .filter(|hub| has_first_checkpoints(&cluster, **hub))
            .count()
            >= 2
    );
    finish_scenario(&mut cluster)
}

fn get_first_index(cluster: &Cluster, node: NodeId) -> u64 {
    cluster
        .get_storage(node)
        .unwrap()
        .history()
        .get_first_index()
}

/// Starts two confirmers, and the nodes 2 and 3, which have pruned.
fn start_with_pruned_candidates() -> Result<Cluster, Violation> {
    let mut config = ClusterConfig {
        confirmer_count: 2,
        ..create_snapshot_config(4, 0)
    };
    config.view.unflushed_bytes = 0;
    (
        config.snapshots.interval,
        config.snapshots.retained_entry_count,
    ) = (4, 0);
    let mut cluster = start_cluster_with(config)?;
    write_history(&mut cluster, 20)?;
    run_seconds(&mut cluster, 310)?;
    assert!((2..4).all(|hub| get_first_index(&cluster, hub) > 0));
    Ok(cluster)
}

const REPLACEMENT_ROLES: [(NodeId, &[Role]); 3] =
    [(1, ADMIN_ROLES), (2, CONFIRMER_ROLES), (3, CONFIRMER_ROLES)];

/// Returns a cluster that refuses `REPLACEMENT_ROLES`, since the candidates lack history, and the requesting admin.
fn start_refused_replacement(has_only_copy: bool) -> Result<(Cluster, NodeId), Violation> {
    let (mut cluster, former) = (start_with_pruned_candidates()?, 1);
    let (stalled, admin) = if has_only_copy {
        (0..20).for_each(|_| cluster.truncate_file(HUB, FIRST_SEGMENT));
        (former, HUB)
    } else {
        (HUB, former)
    };
    // No node with an intact copy can send it to the new confirmers.
    (2..4).for_each(|hub| cluster.block_direction(hub, former));
    cluster.stall_bulk_lane(stalled);
    for _ in 0..2 {
        let change =
            cluster.change_membership(admin, build_changes(&cluster, &REPLACEMENT_ROLES))?;
        let state = wait_for_reply(&mut cluster, change)?;
        let name = "node-2".into();
        assert_eq!(
            state,
            WriteState::Refused(RequestError::NotCaughtUp { name })
        );
        run_seconds(&mut cluster, 30)?;
    }
    Ok((cluster, admin))
}

#[test]
fn a_refused_replacement_needs_no_operator_once_the_history_can_be_sent() -> TestResult {
    for has_only_copy in [true, false] {
        let ((mut cluster, admin), former) = (start_refused_replacement(has_only_copy)?, 1);
        assert!((2..4).all(|hub| get_first_index(&cluster, hub) > 0));
        assert_eq!(get_first_index(&cluster, former), 0);
        (0..2).for_each(|hub| cluster.reset_links(hub));
        cluster.heal_network();
        run_seconds(&mut cluster, 30)?;
        confirm_roles(&mut cluster, admin, &REPLACEMENT_ROLES)?;
        assert!((2..4).all(|hub| get_first_index(&cluster, hub) == 0));
        cluster.run_until(TIMEOUT, |cluster| get_first_index(cluster, former) > 0)?;
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

fn check_pruning_of_former_confirmer(has_only_copy: bool) -> TestResult {
    let ((mut cluster, admin), former) = (start_refused_replacement(has_only_copy)?, 1);
    // The new confirmers are ready only once the operator has waived the history.
    (2..4).try_for_each(|hub| cluster.trust_disk(hub))?;
    confirm_roles(&mut cluster, admin, &REPLACEMENT_ROLES)?;
    run_seconds(&mut cluster, 30)?;
    assert!((2..4).all(|hub| get_first_index(&cluster, hub) > 0));
    assert_eq!(get_first_index(&cluster, former), 0);
    cluster.reset_links(former);
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| get_first_index(cluster, former) > 0)?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_restarted_confirmer_repairs_unread_damage_before_the_other_copies_are_lost() -> TestResult {
    let mut config = ClusterConfig::new(3, 0);
    config.storage.history_segment_checkpoints = 2;
    config.view.unflushed_bytes = 0;
    let mut cluster = start_cluster_with(config)?;
    write_checkpoints(&mut cluster)?;
    write_checkpoints(&mut cluster)?;
    run_seconds(&mut cluster, 310)?;
    (0..20).for_each(|_| cluster.truncate_file(HUB, FIRST_SEGMENT));
    restart_node(&mut cluster, HUB, false)?;
    run_seconds(&mut cluster, 10)?;
    (1..3).for_each(|hub| cluster.delete_file(hub, FIRST_SEGMENT));
    finish_scenario(&mut cluster)
}

#[test]
fn new_confirmers_request_history_first_from_the_hub_that_advertises_it() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..create_snapshot_config(5, 0)
    })?;
    cluster.isolate_nodes(&[HUB]);
    write_history(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    let has_all_history = |cluster: &Cluster, hub| {
        let history = cluster.get_storage(hub).unwrap().history();
        history.get_first_index() == 0
    };
    assert!(!(1..5).any(|hub| has_all_history(&cluster, hub)));
    // The links to `HUB` get the highest ids, so they are last in round-robin order.
    cluster.reset_links(HUB);
    run_seconds(&mut cluster, 5)?;
    let roles: Vec<_> = (1..5).map(|hub| (hub, CONFIRMER_ROLES)).collect();
    confirm_roles(&mut cluster, HUB, &roles)?;
    run_seconds(&mut cluster, 2)?;
    assert!((1..5).all(|hub| has_all_history(&cluster, hub)));
    finish_scenario(&mut cluster)
}

/// Returns a founder with the only history, and two hubs that have fast-forwarded.
pub fn start_founder_and_candidates() -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..create_snapshot_config(3, 0)
    })?;
    cluster.isolate_nodes(&[HUB]);
    write_history(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    assert!((1..3).all(|hub| count_fast_forwards(&cluster, hub) == 1));
    Ok(cluster)
}

#[test]
fn a_hub_is_no_confirmer_before_a_stalled_link_has_delivered_the_history() -> TestResult {
    let mut cluster = start_founder_and_candidates()?;
    let roles = [(1, CONFIRMER_ROLES), (2, CONFIRMER_ROLES)];
    cluster.stall_bulk_lane(HUB);
    for _ in 0..20 {
        let change = cluster.change_membership(HUB, build_changes(&cluster, &roles))?;
        let state = wait_for_reply(&mut cluster, change)?;
        assert!(matches!(state, WriteState::Refused(_)), "{state:?}");
    }
    cluster.heal_network();
    run_seconds(&mut cluster, 30)?;
    confirm_roles(&mut cluster, HUB, &roles)?;
    finish_scenario(&mut cluster)
}

#[test]
fn history_survives_a_wipe_of_the_founder_right_after_it_has_added_confirmers() -> TestResult {
    let mut cluster = start_founder_and_candidates()?;
    let changes = build_changes(&cluster, &[(1, CONFIRMER_ROLES), (2, CONFIRMER_ROLES)]);
    cluster.change_membership(HUB, changes)?;
    cluster.run_until(TIMEOUT, |cluster| {
        (1..3).all(|hub| get_status(cluster, hub).confirmer_state.is_some())
    })?;
    cluster.wipe_disk(HUB);
    finish_scenario(&mut cluster)
}
