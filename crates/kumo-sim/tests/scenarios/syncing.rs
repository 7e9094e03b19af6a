//! When a device syncs the checkpoints that it receives.

use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::support::*;

const HUB: NodeId = 0;
const DEVICE: NodeId = 1;

fn count_unsynced_checkpoints(cluster: &Cluster, node: NodeId) -> u64 {
    let storage = cluster.get_storage(node).unwrap();
    storage.chain().unwrap().checkpoint_count() - storage.history().durable_checkpoint_count()
}

/// Starts a hub and a device, and returns 10 s after the hub confirmed a write of its own.
fn receive_one_checkpoint(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(config)?;
    run_seconds(&mut cluster, 61)?;
    confirm_write(&mut cluster, HUB)?;
    run_seconds(&mut cluster, 10)?;
    assert_eq!(count_unsynced_checkpoints(&cluster, HUB), 0);
    Ok(cluster)
}

fn create_cluster_with_unsynced_checkpoint() -> Result<Cluster, Violation> {
    let cluster = receive_one_checkpoint(ClusterConfig::new(1, 1))?;
    assert_eq!(count_unsynced_checkpoints(&cluster, DEVICE), 1);
    Ok(cluster)
}

#[test]
fn a_device_syncs_checkpoints_within_a_minute() -> TestResult {
    let mut cluster = create_cluster_with_unsynced_checkpoint()?;
    run_seconds(&mut cluster, 51)?;
    assert_eq!(count_unsynced_checkpoints(&cluster, DEVICE), 0);
    Ok(())
}

#[test]
fn a_device_syncs_checkpoints_when_it_loses_its_hub() -> TestResult {
    let mut cluster = create_cluster_with_unsynced_checkpoint()?;
    cluster.isolate_nodes(&[DEVICE]);
    cluster.reset_links(DEVICE);
    run_seconds(&mut cluster, 1)?;
    assert_eq!(count_unsynced_checkpoints(&cluster, DEVICE), 0);
    Ok(())
}

#[test]
fn a_saved_write_and_its_checkpoints_survive_a_power_loss() -> TestResult {
    let mut cluster = create_cluster_with_unsynced_checkpoint()?;
    let confirmed_length = read_view(&cluster, DEVICE).confirmed_length();
    let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    cluster.isolate_nodes(&[DEVICE]);
    restart_node(&mut cluster, DEVICE, true)?;
    assert!(read_view(&cluster, DEVICE).confirmed_length() >= confirmed_length);
    assert!(find_receipt(&cluster, DEVICE, write).is_some());
    finish_scenario(&mut cluster)
}

#[test]
fn a_flush_of_the_view_does_not_wait_for_the_background_sync() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.view.unflushed_bytes = 0;
    let cluster = receive_one_checkpoint(config)?;
    assert_eq!(count_unsynced_checkpoints(&cluster, DEVICE), 0);
    let status = cluster.get_view(DEVICE).unwrap().get_status();
    let applied_count = status.applied_checkpoint_count;
    assert_eq!(status.flushed_checkpoint_count, applied_count);
    Ok(())
}

#[test]
fn a_flush_that_is_due_by_age_costs_one_sync_in_a_stream_of_checkpoints() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    for _ in 0..720 {
        cluster.write_operations(HUB, &[PUT], false)?;
        cluster.run_for(Duration::from_millis(500))?;
    }
    let view_status = cluster.get_view(DEVICE).unwrap().get_status();
    assert!(
        view_status.flushed_checkpoint_count > 500,
        "{view_status:?}"
    );
    let counters = get_status(&cluster, DEVICE).counters;
    let (_, sync_count) = counters.iter().find(|(name, _)| *name == "syncs").unwrap();
    assert!(*sync_count <= 20, "sync_count is {sync_count}");
    Ok(())
}
