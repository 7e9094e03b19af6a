//! Bugs that random runs found (`journal/testing/simulation.md`), each scripted so that no seed has to find it.

use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId};

use crate::snapshots::{INTERVAL, create_config};
use crate::support::*;

/// Shorter than a sync or a message, so that a fault lands directly after the state that it needs.
const STEP: Duration = Duration::from_micros(100);

fn step_until(cluster: &mut Cluster, condition: impl Fn(&Cluster) -> bool) -> TestResult {
    let deadline = cluster.now() + TIMEOUT;
    while !condition(cluster) {
        assert!(
            cluster.now() < deadline,
            "the condition is false after {TIMEOUT:?}"
        );
        cluster.run_for(STEP)?;
    }
    Ok(())
}

fn get_durable_count(cluster: &Cluster, node: NodeId) -> u64 {
    let history = cluster.get_storage(node).unwrap().history();
    history.durable_checkpoint_count()
}

#[test]
fn a_power_loss_of_all_hubs_as_a_snapshot_is_certified_loses_no_checkpoint() -> TestResult {
    for seed in 0..8 {
        let mut config = ClusterConfig {
            seed,
            ..create_config(0)
        };
        config.storage.history_segment_checkpoints = 4096;
        config.snapshots.debounce_delay = Duration::ZERO;
        let mut cluster = start_cluster_with(config)?;
        cluster.write_operations(0, &[PUT; INTERVAL as usize], false)?;
        step_until(&mut cluster, |cluster| {
            (0..3).any(|hub| get_status(cluster, hub).snapshot_length > 0)
        })?;
        let count = cluster.chain().checkpoint_count();
        let holders = (0..3).filter(|hub| get_durable_count(&cluster, *hub) >= count);
        assert!(holders.count() >= 2, "seed {seed}");
        (0..3).for_each(|hub| cluster.stop_node(hub, true));
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_spill_does_not_attach_an_unsynced_write_to_a_durable_one() -> TestResult {
    for memory_bytes in [0, 1000, 4000] {
        let mut config = ClusterConfig::new(1, 1);
        config.max_sync_delay = Duration::from_secs(1);
        config.storage.tail_memory_bytes = memory_bytes;
        let mut cluster = start_cluster_with(config)?;
        // The cluster fails as soon as the hub shows a write that is not durable on the device.
        for _ in 0..200 {
            cluster.write_operations(1, &[PUT], false)?;
            cluster.run_for(Duration::from_millis(50))?;
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_rebooted_sole_confirmer_does_not_wait_for_a_checkpoint_that_it_accepted() -> TestResult {
    for seed in 0..16 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 1)
        })?;
        let write = cluster.write_operations(0, &[PUT; 100], false)?;
        step_until(&mut cluster, |cluster| {
            get_status(cluster, 1).checkpoint_count > 0
        })?;
        cluster.stop_node(0, true);
        run_seconds(&mut cluster, 6)?;
        cluster.flip_bit(1, "history/");
        finish_scenario(&mut cluster)?;
        assert!(cluster.is_confirmed(write));
    }
    Ok(())
}

#[test]
fn a_candidate_that_cannot_save_its_promise_does_not_delay_the_election() -> TestResult {
    for (seed, full) in (0..3).flat_map(|seed| (0..3).map(move |full| (seed, full))) {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(3, 0)
        })?;
        confirm_write(&mut cluster, 0)?;
        cluster.set_free_bytes(full, Some(0));
        (0..3).for_each(|hub| cluster.isolate_nodes(&[hub]));
        run_seconds(&mut cluster, 6)?;
        cluster.heal_network();
        // Waiting for the silent candidate would take an election timeout, which is 1.5 s by now.
        let (follower, full_name) = ((full + 1) % 3, format!("node-{full}"));
        cluster.run_until(Duration::from_secs(1), |cluster| {
            get_status(cluster, follower)
                .leader
                .is_some_and(|name| name != full_name)
        })?;
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_waits_for_heavier_anchors_proposes_after_a_short_loss_of_its_quorum() -> TestResult
{
    let (writer, idle, heavy) = (0, 1, 2);
    let mut is_covered = false;
    for seed in 0..16 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(3, 0)
        })?;
        (0..3).for_each(|hub| cluster.isolate_nodes(&[hub]));
        let write = save_operations(&mut cluster, writer, &[PUT])?;
        save_operations(&mut cluster, heavy, &[PUT; 10])?;
        run_seconds(&mut cluster, 10)?;
        // The leader learns of the heavier anchors, and never gets them.
        cluster.heal_network();
        cluster.stall_bulk_lane(heavy);
        step_until(&mut cluster, |cluster| {
            get_status(cluster, idle).leader.is_some()
        })?;
        if find_leader_of(&cluster, idle) != idle {
            continue;
        }
        cluster.run_for(Duration::from_millis(500))?;
        is_covered |= !cluster.is_confirmed(write);
        [idle, heavy]
            .into_iter()
            .for_each(|hub| cluster.pause_node(hub));
        run_seconds(&mut cluster, 1)?;
        [idle, heavy]
            .into_iter()
            .try_for_each(|hub| cluster.resume_node(hub))?;
        wait_until_confirmed(&mut cluster, write)?;
        finish_scenario(&mut cluster)?;
    }
    assert!(is_covered, "hub {idle} waited as the leader in no run");
    Ok(())
}

#[test]
fn a_relay_that_passed_a_member_update_supplies_later_snapshots() -> TestResult {
    let (hub, relay, device) = (0, 1, 2);
    let mut config = kumo_sim::ClusterConfig::new(1, 2);
    config.snapshots.interval = 16;
    config.snapshots.replay_limits.margin_bytes = 0;
    let cluster = &mut start_cluster_with(config)?;
    cluster.stop_node(relay, false);
    cluster.stop_node(device, false);
    for _ in 0..2 {
        for _ in 0..40 {
            confirm_write(cluster, hub)?;
        }
        run_seconds(cluster, 3)?;
        cluster.start_node(relay)?;
        run_seconds(cluster, 5)?;
    }
    cluster.block_direction(hub, device);
    cluster.start_node(device)?;
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, device).checkpoint_count == cluster.chain().checkpoint_count()
    })
}

#[test]
fn a_readmitted_device_repeats_a_snapshot_request_that_its_relay_ignored() -> TestResult {
    let (hub, device) = (0, 2);
    // The readmission directly follows the device's retry, which is due after 5 s.
    for removal_ms in (4900..5300).step_by(100) {
        let mut config = ClusterConfig::new(1, 2);
        config.snapshots.interval = 16;
        config.snapshots.replay_limits.margin_bytes = 0;
        let cluster = &mut start_cluster_with(config)?;
        cluster.stop_node(device, false);
        for _ in 0..40 {
            confirm_write(cluster, hub)?;
        }
        run_seconds(cluster, 3)?;
        cluster.block_direction(hub, device);
        cluster.start_node(device)?;
        // The request arrives after the removal.
        cluster.set_queue_delay(device, Duration::from_millis(500));
        step_until(cluster, |cluster| {
            get_status(cluster, device).snapshot_download.is_some()
        })?;
        cluster.set_queue_delay(device, Duration::ZERO);
        cluster.change_membership(hub, build_changes(cluster, &[(device, &[])]))?;
        cluster.run_for(Duration::from_millis(removal_ms))?;
        confirm_roles(cluster, hub, &[(device, ADMIN_ROLES)])?;
        run_seconds(cluster, 15)?;
        assert_eq!(
            get_status(cluster, device).checkpoint_count,
            cluster.chain().checkpoint_count()
        );
    }
    Ok(())
}
