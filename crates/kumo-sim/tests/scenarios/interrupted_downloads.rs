//! Snapshot downloads that a restart or a lack of disk space interrupts.

use std::time::Duration;

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation};

use crate::snapshot_rows::{format_large_put, measure_snapshot_bytes};
use crate::snapshots::{count_fast_forwards, create_config, write_history};
use crate::support::*;

const DEVICE: NodeId = 3;
const ROW_COUNT: u64 = 1024;

/// Changes every chunk of the hubs' snapshot, with more history than that snapshot has bytes.
fn replace_rows(cluster: &mut Cluster) -> TestResult {
    for _ in 0..2 {
        let seed = cluster.chain().confirmed_length();
        let puts = (0..ROW_COUNT).map(|key| format_large_put(key, seed + key));
        let write = save_operations(cluster, 0, &Vec::from_iter(puts))?;
        wait_until_confirmed(cluster, write)?;
    }
    run_seconds(cluster, 3)
}

fn disconnect_device(cluster: &mut Cluster) {
    cluster.isolate_nodes(&[DEVICE]);
    cluster.reset_links(DEVICE);
}

fn start_with_lagging_device(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(config)?;
    confirm_write(&mut cluster, DEVICE)?;
    disconnect_device(&mut cluster);
    replace_rows(&mut cluster)?;
    Ok(cluster)
}

/// Restarts the device once it has `chunk_count` chunks of a target longer than `min_length`. Returns the target's length.
fn download_and_restart(
    cluster: &mut Cluster,
    min_length: u64,
    chunk_count: u64,
) -> Result<u64, Violation> {
    cluster.set_lane_rate(Some(2_000_000));
    cluster.heal_network();
    for _ in 0..10_000 {
        cluster.run_for(Duration::from_millis(2))?;
        if let Some(progress) = get_status(cluster, DEVICE).snapshot_download
            && progress.confirmed_length > min_length
            && progress.stored_chunk_count >= chunk_count
        {
            assert!(progress.stored_chunk_count < progress.chunk_count);
            cluster.set_lane_rate(None);
            disconnect_device(cluster);
            restart_node(cluster, DEVICE, false)?;
            return Ok(progress.confirmed_length);
        }
    }
    panic!("the device stores fewer than {chunk_count} chunks");
}

#[test]
fn a_download_continues_after_a_restart_although_a_newer_snapshot_exists() -> TestResult {
    let mut cluster = start_with_lagging_device(create_config(1))?;
    let target_length = download_and_restart(&mut cluster, 0, 2)?;
    replace_rows(&mut cluster)?;
    assert_eq!(download_and_restart(&mut cluster, 0, 3)?, target_length);
    finish_scenario(&mut cluster)
}

#[test]
fn a_download_continues_after_every_hub_has_restarted() -> TestResult {
    let mut cluster = start_with_lagging_device(create_config(1))?;
    let target_length = download_and_restart(&mut cluster, 0, 2)?;
    replace_rows(&mut cluster)?;
    for hub in 0..3 {
        restart_node(&mut cluster, hub, false)?;
        write_history(&mut cluster, 1)?;
    }
    assert_eq!(download_and_restart(&mut cluster, 0, 3)?, target_length);
    finish_scenario(&mut cluster)
}

#[test]
fn the_chunks_of_a_download_that_no_hub_continues_are_removed() -> TestResult {
    let mut cluster = start_with_lagging_device(create_config(1))?;
    let count_files = |cluster: &Cluster| {
        let file_system = cluster.get_storage(DEVICE).unwrap().file_system();
        file_system.list_directory("snapshot").unwrap().len()
    };
    let first_length = download_and_restart(&mut cluster, 0, 3)?;
    let first_count = count_files(&cluster);
    replace_rows(&mut cluster)?;
    for hub in 0..3 {
        let file_system = cluster.get_storage(hub).unwrap().file_system();
        file_system.remove_file("snapshot/bases").unwrap();
        restart_node(&mut cluster, hub, false)?;
        write_history(&mut cluster, 1)?;
    }
    download_and_restart(&mut cluster, first_length, 3)?;
    assert_eq!(count_files(&cluster), first_count);
    finish_scenario(&mut cluster)
}

#[test]
fn a_download_leaves_space_for_local_writes() -> TestResult {
    let mut config = create_config(1);
    config.snapshots.uses_steps = false;
    config.snapshots.reserved_bytes = 3 << 19;
    let mut cluster = start_with_lagging_device(config)?;
    cluster.set_free_bytes(DEVICE, Some(3 << 20));
    cluster.heal_network();
    run_seconds(&mut cluster, 60)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
    assert!(measure_snapshot_bytes(&cluster, DEVICE) > 0);
    let file_system = cluster.get_storage(DEVICE).unwrap().file_system();
    let free_bytes = file_system.get_free_bytes().unwrap();
    assert!(free_bytes > 5 << 18, "{free_bytes} bytes are free");
    let puts = (0..12).map(|key| format_large_put(key, key));
    save_operations(&mut cluster, DEVICE, &Vec::from_iter(puts))?;
    cluster.set_free_bytes(DEVICE, None);
    finish_scenario(&mut cluster)
}

#[test]
fn a_step_leaves_space_for_local_writes() -> TestResult {
    for free_bytes in [3 << 20, 5 << 20, 7 << 20, 9 << 20] {
        let mut config = create_config(1);
        config.snapshots.reserved_bytes = 3 << 19;
        let mut cluster = start_with_lagging_device(config)?;
        cluster.set_free_bytes(DEVICE, Some(free_bytes));
        cluster.heal_network();
        run_seconds(&mut cluster, 20)?;
        let puts = (0..12).map(|key| format_large_put(key, key));
        save_operations(&mut cluster, DEVICE, &Vec::from_iter(puts))?;
        cluster.set_free_bytes(DEVICE, None);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_small_snapshot_is_downloaded_to_a_disk_that_is_smaller_than_the_reserve() -> TestResult {
    let mut config = create_config(1);
    config.snapshots.reserved_bytes = 64 << 20;
    let mut cluster = start_with_lagging_device(config)?;
    cluster.set_free_bytes(DEVICE, Some(16 << 20));
    cluster.heal_network();
    run_seconds(&mut cluster, 60)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
    finish_scenario(&mut cluster)
}

#[test]
fn an_installation_leaves_space_for_local_writes() -> TestResult {
    let mut config = create_config(1);
    config.snapshots.uses_steps = false;
    config.snapshots.reserved_bytes = 3 << 20;
    let mut cluster = start_with_lagging_device(config)?;
    cluster.heal_network();
    cluster.set_lane_rate(Some(2_000_000));
    let is_downloading =
        |cluster: &Cluster| get_status(cluster, DEVICE).snapshot_download.is_some();
    cluster.run_until(TIMEOUT, is_downloading)?;
    while is_downloading(&cluster) {
        cluster.run_for(Duration::from_micros(200))?;
    }
    // The simulated view store takes no disk space.
    cluster.set_free_bytes(DEVICE, Some(2 << 20));
    run_seconds(&mut cluster, 30)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
    assert!(get_status(&cluster, DEVICE).snapshot_length > 0);
    save_operations(&mut cluster, DEVICE, &[PUT])?;
    cluster.set_free_bytes(DEVICE, None);
    finish_scenario(&mut cluster)
}

#[test]
fn the_installation_of_a_step_leaves_space_for_local_writes() -> TestResult {
    check_step_on_full_disk(4_000_000, "is installed")
}

#[test]
fn the_decoding_of_a_modeled_step_leaves_space_for_local_writes() -> TestResult {
    check_step_on_full_disk(2_000_000, "is decoded")
}

/// `lane_rate` selects the step's encoding, and so the stage that finds the disk full.
fn check_step_on_full_disk(lane_rate: u32, expected_problem: &str) -> TestResult {
    let mut config = create_config(1);
    config.snapshots.reserved_bytes = 3 << 20;
    let mut cluster = start_with_lagging_device(config)?;
    cluster.heal_network();
    cluster.set_lane_rate(Some(lane_rate));
    cluster.set_view_delay(DEVICE, Duration::from_millis(50));
    let is_received = |cluster: &Cluster| {
        (get_status(cluster, DEVICE).snapshot_download)
            .is_some_and(|progress| progress.stored_chunk_count == progress.chunk_count)
    };
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, DEVICE).snapshot_download.is_some()
    })?;
    while !is_received(&cluster) {
        assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
        cluster.run_for(Duration::from_micros(200))?;
    }
    // The simulated view store takes no disk space.
    cluster.set_free_bytes(DEVICE, Some(2 << 20));
    cluster.set_view_delay(DEVICE, Duration::ZERO);
    run_seconds(&mut cluster, 30)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
    assert!(is_received(&cluster));
    let problems = get_status(&cluster, DEVICE).problems;
    assert!(
        (problems.iter()).any(|problem| problem.contains("the view does not advance")
            && problem.contains(expected_problem)),
        "{problems:?}"
    );
    save_operations(&mut cluster, DEVICE, &[PUT])?;
    // The stored step needs no second download.
    disconnect_device(&mut cluster);
    cluster.set_free_bytes(DEVICE, None);
    run_seconds(&mut cluster, 20)?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
    finish_scenario(&mut cluster)
}

#[test]
fn a_burst_of_writes_during_a_download_arrives_as_a_second_snapshot() -> TestResult {
    let (mut config, delay) = (create_config(1), Duration::from_millis(100));
    (config.network.min_delay, config.network.max_delay) = (delay, delay + delay / 100);
    config.snapshots.replay_limits.streaming_margin_bytes = u64::MAX;
    let mut cluster = start_with_lagging_device(config)?;
    download_and_restart(&mut cluster, 0, 2)?;
    replace_rows(&mut cluster)?;
    cluster.set_lane_rate(Some(250_000));
    cluster.heal_network();
    let expected_count = cluster.chain().checkpoint_count();
    cluster.run_until(Duration::from_secs(120), |cluster| {
        get_status(cluster, DEVICE).checkpoint_count >= expected_count
    })?;
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 2);
    cluster.set_lane_rate(None);
    finish_scenario(&mut cluster)
}

#[test]
fn merged_checkpoints_precede_the_request_of_a_snapshot_and_omit_the_devices_entries() -> TestResult
{
    let (mut config, delay) = (create_config(1), Duration::from_millis(300));
    config.snapshots.uses_steps = false;
    (config.network.min_delay, config.network.max_delay) = (delay, delay + delay / 100);
    (config.snapshots.interval, config.camp_count) = (128, std::num::NonZero::new(1));
    let mut cluster = start_cluster_with(config)?;
    write_history(&mut cluster, 1)?;
    disconnect_device(&mut cluster);
    write_history(&mut cluster, 34)?;
    let puts = (0..10).map(|key| format_large_put(key, key));
    let backlog = save_operations(&mut cluster, DEVICE, &Vec::from_iter(puts))?;
    run_seconds(&mut cluster, 10)?;
    let count_merged_bytes = |cluster: &Cluster| cluster.statistics().merged_checkpoint_bytes;
    let start_bytes = count_merged_bytes(&cluster);
    cluster.set_lane_rate(Some(250_000));
    cluster.heal_network();
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, DEVICE).snapshot_download.is_some()
    })?;
    cluster.run_for(delay / 2)?;
    let early_bytes = count_merged_bytes(&cluster);
    assert!(early_bytes > start_bytes);
    cluster.run_until(TIMEOUT, |cluster| {
        get_status(cluster, DEVICE).checkpoint_count == cluster.chain().checkpoint_count()
    })?;
    assert_eq!(get_status(&cluster, DEVICE).unconfirmed_entry_count, 0);
    let byte_count = count_merged_bytes(&cluster) - early_bytes;
    assert!((1..2_000).contains(&byte_count), "{byte_count} bytes");
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
    wait_until_confirmed(&mut cluster, backlog)?;
    cluster.set_lane_rate(None);
    finish_scenario(&mut cluster)
}
