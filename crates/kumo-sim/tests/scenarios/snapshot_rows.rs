//! A returning device gets only the rows that changed.

use std::time::Duration;

use kumo_log::Hash;
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};
use kumo_store::snapshot::SnapshotStore;

use crate::snapshots::{INTERVAL, count_fast_forwards, create_config, write_history};
use crate::support::*;

const DEVICE: NodeId = 3;
/// The entropy of the rows that never change.
const UNCHANGED_BYTES: u64 = 128 << 10;

/// A put whose value compresses to 4,096 bytes.
pub fn format_large_put(key: u64, seed: u64) -> String {
    let hash_index = |index: u64| Hash::compute("value", &[&(seed << 32 | index).to_le_bytes()]);
    let value: String = (0..128)
        .map(|index| hash_index(index).to_string())
        .collect();
    format!(r#"{{"type":"kv.put","key":"k{key}","value":"{value}"}}"#)
}

pub fn measure_snapshot_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    let file_system = cluster.get_storage(node).unwrap().file_system();
    let files = file_system.list_directory("snapshot").unwrap();
    files.iter().map(|file| file.length).sum()
}

/// The device follows the hubs, leaves between two snapshots, and misses more of them than a hub keeps for
/// interrupted downloads.
fn leave_device_behind(mut config: ClusterConfig) -> Result<Cluster, Violation> {
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    let mut cluster = start_cluster_with(config)?;
    for key in 0..UNCHANGED_BYTES / 4096 {
        save_operations(&mut cluster, 0, &[format_large_put(key + 1, key)])?;
    }
    write_history(&mut cluster, 6)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
    cluster.isolate_nodes(&[DEVICE]);
    cluster.reset_links(DEVICE);
    for round in 1..=12 {
        let puts = [0, 1, 2, 3].map(|index| format_large_put(0, round * 100 + index));
        save_operations(&mut cluster, 0, &puts)?;
        write_history(&mut cluster, 3)?;
    }
    Ok(cluster)
}

/// The same, until the device has built its own snapshot.
fn leave_device_with_base(uses_steps: bool) -> Result<Cluster, Violation> {
    let mut config = create_config(1);
    config.snapshots.uses_steps = uses_steps;
    let mut cluster = leave_device_behind(config)?;
    run_seconds(&mut cluster, 610)?;
    Ok(cluster)
}

/// The bytes of all messages until the device has fast-forwarded.
fn measure_catch_up(cluster: &mut Cluster) -> Result<u64, Violation> {
    let start_bytes = cluster.statistics().message_bytes;
    cluster.heal_network();
    run_seconds(cluster, 5)?;
    assert_eq!(count_fast_forwards(cluster, DEVICE), 1);
    Ok(cluster.statistics().message_bytes - start_bytes)
}

#[test]
fn a_device_that_followed_the_hubs_gets_only_changed_rows_after_every_node_restarts() -> TestResult
{
    for uses_steps in [false, true] {
        let mut cluster = leave_device_with_base(uses_steps)?;
        for node in 0..=DEVICE {
            cluster.stop_node(node, false);
            cluster.start_node(node)?;
            run_seconds(&mut cluster, 10)?;
        }
        write_history(&mut cluster, 4)?;
        let byte_count = measure_catch_up(&mut cluster)?;
        assert!(byte_count < UNCHANGED_BYTES / 2, "{byte_count}");
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn every_hub_releases_a_base_once_its_device_has_caught_up() -> TestResult {
    for uses_steps in [false, true] {
        let mut cluster = leave_device_with_base(uses_steps)?;
        let previous_bytes = [0, 1, 2].map(|hub| measure_snapshot_bytes(&cluster, hub));
        measure_catch_up(&mut cluster)?;
        for (hub, previous_bytes) in previous_bytes.into_iter().enumerate() {
            assert!(measure_snapshot_bytes(&cluster, hub) + UNCHANGED_BYTES < previous_bytes);
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_device_whose_base_is_damaged_gets_whole_rows() -> TestResult {
    // A step does not read the base.
    let mut cluster = leave_device_with_base(false)?;
    let file_system = cluster.get_storage(DEVICE).unwrap().file_system();
    let files = file_system.list_directory("snapshot").unwrap();
    let largest = files.iter().max_by_key(|file| file.length).unwrap();
    let file = file_system.open_file(&format!("snapshot/{}", largest.name));
    file.unwrap().write_at(1000, &[0; 64]).unwrap();
    assert!(measure_catch_up(&mut cluster)? > UNCHANGED_BYTES);
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_that_returns_before_it_has_built_its_base_builds_it_first() -> TestResult {
    for uses_steps in [false, true] {
        let mut config = create_config(1);
        config.snapshots.uses_steps = uses_steps;
        let mut cluster = leave_device_behind(config)?;
        assert_eq!(measure_snapshot_bytes(&cluster, DEVICE), 0);
        let byte_count = measure_catch_up(&mut cluster)?;
        assert!(byte_count < UNCHANGED_BYTES / 2, "{byte_count}");
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn the_checkpoints_after_a_snapshot_arrive_without_another_round_trip() -> TestResult {
    let (mut config, delay) = (create_config(1), Duration::from_millis(100));
    (config.network.min_delay, config.network.max_delay) = (delay, delay + delay / 100);
    let mut cluster = leave_device_behind(config)?;
    confirm_write(&mut cluster, 0)?;
    assert!(get_status(&cluster, 0).snapshot_length < cluster.chain().confirmed_length());
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| count_fast_forwards(cluster, DEVICE) == 1)?;
    cluster.run_for(delay)?;
    let expected_count = cluster.chain().checkpoint_count();
    assert_eq!(
        get_status(&cluster, DEVICE).checkpoint_count,
        expected_count
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_catches_up_with_an_idle_database_after_a_hub_has_refused_a_damaged_chunk() -> TestResult
{
    for hub in 0..DEVICE {
        let (mut config, delay) = (create_config(1), Duration::from_millis(100));
        (config.network.min_delay, config.network.max_delay) = (delay, delay + delay / 100);
        let mut cluster = leave_device_behind(config)?;
        // A checkpoint after the snapshot would make the device subscribe again.
        write_history(&mut cluster, 2)?;
        let expected_count = cluster.chain().checkpoint_count();
        let file_system = cluster.get_storage(hub).unwrap().file_system();
        let snapshot = SnapshotStore::new(file_system.clone()).read_committed();
        let manifest = snapshot.unwrap().unwrap().manifest;
        assert_eq!(manifest.checkpoint_count, expected_count);
        let path = format!("snapshot/{}", manifest.iter_chunks().last().unwrap());
        let file = file_system.open_file(&path).unwrap();
        file.write_at(20, &[0; 8]).unwrap();

        cluster.heal_network();
        run_seconds(&mut cluster, 60)?;
        let actual_count = get_status(&cluster, DEVICE).checkpoint_count;
        assert_eq!(actual_count, expected_count, "damaged hub {hub}");
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_device_with_a_large_view_stores_only_every_eighth_snapshot() -> TestResult {
    let mut config = create_config(1);
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    config.snapshots.device_delay = Duration::from_secs(2);
    let mut cluster = start_cluster_with(config)?;
    let puts =
        (0..24 * INTERVAL).map(|key| format!(r#"{{"type":"kv.put","key":"k{key}","value":1}}"#));
    save_operations(&mut cluster, 0, &Vec::from_iter(puts))?;
    let mut lengths = [Vec::new(), Vec::new()];
    for _ in 0..20 {
        write_history(&mut cluster, INTERVAL / 4)?;
        run_seconds(&mut cluster, 5)?;
        for (lengths, node) in lengths.iter_mut().zip([0, DEVICE]) {
            lengths.push(get_status(&cluster, node).snapshot_length);
            lengths.dedup();
        }
    }
    assert_eq!(lengths.map(|lengths| lengths.len()), [20, 3]);
    finish_scenario(&mut cluster)
}
