//! Fast-forwards to snapshots, pruning, and the repair of views.

use std::time::Duration;

use kumo_replica::{ConfirmerState, ReplayLimits, SnapshotConfig};
use kumo_sim::{Cluster, ClusterConfig, Defect, NetworkConfig, NodeId, Property, Violation};

use crate::support::*;

pub const INTERVAL: u64 = 16;

/// Three hubs and `device_count` devices, which make and use snapshots after a few entries.
pub fn create_config(device_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(3, device_count);
    config.storage.history_segment_checkpoints = 4;
    config.view.replay_entry_count = INTERVAL;

    config.snapshots = SnapshotConfig {
        interval: INTERVAL,
        retained_entry_count: INTERVAL,
        reserved_bytes: 0,
        replay_limits: ReplayLimits {
            margin_bytes: 0,
            streaming_margin_bytes: 0,
        },
        ..SnapshotConfig::default()
    };
    config
}

/// Confirms `checkpoint_count` checkpoints of four entries, and lets the hubs certify a snapshot.
pub fn write_history(cluster: &mut Cluster, checkpoint_count: u64) -> TestResult {
    for _ in 0..checkpoint_count {
        let write = save_operations(cluster, 0, &[PUT; 4])?;
        wait_until_confirmed(cluster, write)?;
    }
    run_seconds(cluster, 2)
}

fn start_with_history(device_count: usize) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster_with(create_config(device_count))?;
    write_history(&mut cluster, 40)?;
    Ok(cluster)
}

/// Runs until each device has flushed its view, which pruning waits for.
fn wait_for_pruning(cluster: &mut Cluster) -> TestResult {
    run_seconds(cluster, 310)
}

pub fn count_fast_forwards(cluster: &Cluster, node: NodeId) -> u64 {
    let mut counters = get_status(cluster, node).counters.into_iter();
    counters
        .find(|(name, _)| *name == "snapshot_jumps")
        .unwrap()
        .1
}

fn get_first_index(cluster: &Cluster, node: NodeId) -> u64 {
    cluster
        .get_storage(node)
        .unwrap()
        .history()
        .get_first_index()
}

fn count_disk_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    let file_system = cluster.get_storage(node).unwrap().file_system();
    let files =
        ["history", "snapshot"].map(|directory| file_system.list_directory(directory).unwrap());
    files.iter().flatten().map(|file| file.length).sum()
}

#[test]
fn a_wiped_device_fast_forwards_across_confirmer_changes_and_regains_its_receipts() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    let write = confirm_write(&mut cluster, 3)?;
    for roles in [ADMIN_ROLES, CONFIRMER_ROLES] {
        confirm_roles(&mut cluster, 0, &[(2, roles)])?;
        write_history(&mut cluster, 20)?;
    }
    assert_eq!(cluster.chain().confirmers().epoch, 2);
    let expected = find_receipt(&cluster, 0, write);
    cluster.wipe_disk(3);
    finish_scenario(&mut cluster)?;
    assert_eq!(count_fast_forwards(&cluster, 3), 1);
    assert!(cluster.get_view(3).unwrap().get_status().entries_applied < INTERVAL);
    assert_eq!(find_receipt(&cluster, 3, write), expected);
    Ok(())
}

#[test]
fn a_device_keeps_its_writes_and_never_lacks_their_receipts_during_a_fast_forward() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    (0..3).for_each(|hub| cluster.block_direction(hub, 3));
    let skipped_write = confirm_write(&mut cluster, 3)?;
    cluster.isolate_nodes(&[3]);
    let offline_write = save_operations(&mut cluster, 3, &[PUT])?;
    write_history(&mut cluster, 40)?;
    run_seconds(&mut cluster, 5)?;
    assert!(
        !find_receipt(&cluster, 3, skipped_write)
            .unwrap()
            .is_confirmed
    );
    cluster.heal_network();
    for _ in 0..2000 {
        cluster.run_for(Duration::from_millis(1))?;
        assert!(
            [skipped_write, offline_write]
                .iter()
                .all(|write| find_receipt(&cluster, 3, *write).is_some())
        );
    }
    assert_eq!(count_fast_forwards(&cluster, 3), 1);
    assert!(
        find_receipt(&cluster, 3, skipped_write)
            .unwrap()
            .is_confirmed
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_that_missed_little_replays() -> TestResult {
    let mut config = create_config(1);
    config.snapshots.replay_limits = SnapshotConfig::default().replay_limits;
    let mut cluster = start_cluster_with(config)?;
    cluster.stop_node(3, false);
    write_history(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    assert_eq!(count_fast_forwards(&cluster, 3), 0);
    Ok(())
}

#[test]
fn a_device_bootstraps_from_another_with_no_hub() -> TestResult {
    let mut cluster = start_with_history(2)?;
    wait_for_pruning(&mut cluster)?;
    assert!(get_first_index(&cluster, 3) > 0);
    cluster.isolate_nodes(&[3, 4]);
    cluster.wipe_disk(4);
    cluster.start_node(4)?;
    wait_until_readable(&mut cluster, 4)?;
    assert_eq!(
        read_view(&cluster, 4).digest(),
        read_view(&cluster, 0).digest()
    );
    assert_eq!(count_fast_forwards(&cluster, 4), 1);
    finish_scenario(&mut cluster)
}

#[test]
fn a_crash_at_any_call_of_a_bootstrap_leaves_a_state_that_completes_it() -> TestResult {
    for is_power_loss in [false, true] {
        let mut cluster = start_with_history(1)?;
        for call_count in 0.. {
            cluster.wipe_disk(3);
            cluster.crash_after_calls(3, call_count, is_power_loss);
            cluster.start_node(3)?;
            run_seconds(&mut cluster, 1)?;
            let has_crashed = cluster.get_status(3).is_none();
            cluster.converge()?;
            assert!(get_first_index(&cluster, 3) > 0);
            if !has_crashed {
                assert!(call_count > 20);
                break;
            }
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_full_disk_delays_a_fast_forward_and_the_old_view_stays_readable() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    cluster.isolate_nodes(&[3]);
    write_history(&mut cluster, 40)?;
    run_seconds(&mut cluster, 5)?;
    cluster.set_free_bytes(3, Some(100));
    cluster.heal_network();
    run_seconds(&mut cluster, 10)?;
    assert_eq!(
        (
            count_fast_forwards(&cluster, 3),
            read_view(&cluster, 3).length()
        ),
        (0, 0)
    );
    finish_scenario(&mut cluster)?;
    assert_eq!(count_fast_forwards(&cluster, 3), 1);
    Ok(())
}

#[test]
fn a_device_that_replays_large_backlogs_prunes_each_of_them() -> TestResult {
    const DEVICE: NodeId = 3;
    let mut config = create_config(1);
    config.snapshots.replay_limits = ReplayLimits {
        margin_bytes: u64::MAX,
        streaming_margin_bytes: u64::MAX,
    };
    let mut cluster = start_cluster_with(config)?;
    for round in 0..3 {
        let hub_bytes = count_disk_bytes(&cluster, 0);
        cluster.isolate_nodes(&[DEVICE]);
        cluster.reset_links(DEVICE);
        // Few requests keep the view small, so the backlog's length starts the pruning, and not the idle timer.
        for _ in 0..60 {
            let write = save_operations(&mut cluster, 0, &[PUT; INTERVAL as usize])?;
            wait_until_confirmed(&mut cluster, write)?;
        }
        run_seconds(&mut cluster, 2)?;
        let backlog_bytes = count_disk_bytes(&cluster, 0) - hub_bytes;
        cluster.converge()?;
        run_seconds(&mut cluster, 10)?;
        let device_bytes = count_disk_bytes(&cluster, DEVICE);
        assert!(
            device_bytes < backlog_bytes / 3,
            "round {round}: {device_bytes} of {backlog_bytes} bytes"
        );
    }
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
    finish_scenario(&mut cluster)
}

#[test]
fn the_disk_of_a_device_does_not_grow_with_history_and_a_confirmer_keeps_everything() -> TestResult
{
    let mut cluster = start_with_history(1)?;
    write_history(&mut cluster, 200)?;
    wait_for_pruning(&mut cluster)?;
    let (device_bytes, hub_bytes) = (count_disk_bytes(&cluster, 3), count_disk_bytes(&cluster, 0));
    assert!(
        device_bytes * 4 < hub_bytes,
        "{device_bytes} against {hub_bytes}"
    );
    let view = read_view(&cluster, 3);
    assert_eq!(
        view.read_history(view.length() - INTERVAL, 100)
            .unwrap()
            .len() as u64,
        INTERVAL
    );
    // A confirmer keeps replaced snapshots for 30 minutes, for downloads that resume.
    run_seconds(&mut cluster, 1800)?;
    assert_eq!(get_first_index(&cluster, 0), 0);
    let file_system = cluster.get_storage(0).unwrap().file_system();
    let store = kumo_store::snapshot::SnapshotStore::new(file_system.clone());
    let manifest = store.read_committed().unwrap().unwrap().manifest;
    assert_eq!(
        file_system.list_directory("snapshot").unwrap().len(),
        2 + manifest.iter_chunks().count(),
        "the list of bases, one manifest and its chunks"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_wiped_confirmer_fast_forwards_and_then_refills_its_history_and_outcomes() -> TestResult {
    let mut cluster = start_with_history(0)?;
    cluster.wipe_disk(2);
    finish_scenario(&mut cluster)?;
    run_seconds(&mut cluster, 10)?;
    assert_eq!(count_fast_forwards(&cluster, 2), 1);
    assert_eq!(
        get_status(&cluster, 2).confirmer_state,
        Some(ConfirmerState::Current)
    );
    let view = read_view(&cluster, 2);
    assert_eq!(
        view.read_history(0, 10_000).unwrap().len() as u64,
        view.length()
    );
    Ok(())
}

#[test]
fn the_only_confirmer_recomputes_the_outcomes_that_it_had_pruned_as_a_device() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        confirmer_count: 1,
        ..create_config(0)
    })?;
    write_history(&mut cluster, 40)?;
    wait_for_pruning(&mut cluster)?;
    assert!(read_view(&cluster, 1).read_history(0, 1).is_err());
    confirm_roles(&mut cluster, 0, &[(1, CONFIRMER_ROLES), (0, ADMIN_ROLES)])?;
    run_seconds(&mut cluster, 70)?;
    let view = read_view(&cluster, 1);
    assert_eq!(
        view.read_history(0, 10_000).unwrap().len() as u64,
        view.length()
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_confirmer_that_loses_its_manifest_after_a_fast_forward_still_refills_its_outcomes()
-> TestResult {
    let mut cluster = start_with_history(0)?;
    cluster.wipe_disk(2);
    finish_scenario(&mut cluster)?;
    run_seconds(&mut cluster, 10)?;
    // The imported outcomes are not flushed yet, so the kill loses them.
    cluster.stop_node(2, false);
    cluster.flip_bit(2, "snapshot/manifest");
    finish_scenario(&mut cluster)?;
    run_seconds(&mut cluster, 10)?;
    let view = read_view(&cluster, 2);
    assert_eq!(
        view.read_history(0, 10_000).unwrap().len() as u64,
        view.length()
    );
    assert_eq!(get_status(&cluster, 2).problems, Vec::<String>::new());
    Ok(())
}

#[test]
fn a_power_loss_after_building_a_snapshot_skips_no_checkpoint() -> TestResult {
    let mut cluster = start_with_history(0)?;
    assert!(get_status(&cluster, 1).snapshot_length > 0);
    (0..3).for_each(|hub| cluster.stop_node(hub, true));
    finish_scenario(&mut cluster)?;
    assert!((0..3).all(|hub| count_fast_forwards(&cluster, hub) == 0));
    Ok(())
}

#[test]
fn a_pruned_device_rebuilds_a_corrupt_view_although_a_chunk_is_damaged() -> TestResult {
    let mut cluster = start_with_history(1)?;
    wait_for_pruning(&mut cluster)?;
    assert!(get_first_index(&cluster, 3) > 0);
    cluster.stop_node(3, false);
    cluster.corrupt_view(3);
    (0..8).for_each(|_| cluster.flip_bit(3, "snapshot/"));
    finish_scenario(&mut cluster)?;
    assert_eq!(
        read_view(&cluster, 3).digest(),
        read_view(&cluster, 0).digest()
    );
    Ok(())
}

#[test]
fn a_confirmer_whose_view_diverged_reports_it_and_adopts_the_certified_snapshot() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        defect: Some(Defect::DivergentApplication),
        ..create_config(0)
    })?;
    let operations: Vec<_> = (0..INTERVAL)
        .map(|_| format_stock_operation("receive", 1))
        .collect();
    cluster.write_operations(1, &operations, false)?;
    let mut violation_count = 0;
    while cluster.now() < TIMEOUT {
        if let Err(violation) = run_seconds(&mut cluster, 1) {
            assert_eq!(violation.property, Property::IdenticalViews);
            violation_count += 1;
        }
    }
    assert!(violation_count > 0);
    assert_eq!(sum_stock(&cluster, 0, "north"), INTERVAL);
    assert!(get_status(&cluster, 0).problems[0].contains("differed from the certified snapshot"));
    assert!(get_status(&cluster, 1).problems.is_empty());
    Ok(())
}

#[test]
fn a_repaired_device_regains_the_outcomes_of_its_recent_history() -> TestResult {
    let mut config = create_config(0);
    config.defect = Some(Defect::DivergentApplication);
    config.snapshots.retained_entry_count = 1000;
    let mut cluster = start_cluster_with(config)?;
    confirm_roles(&mut cluster, 1, &[(0, ADMIN_ROLES)])?;
    let operations = vec![format_stock_operation("receive", 1); 2 * INTERVAL as usize];
    cluster.write_operations(2, &operations, false)?;
    for _ in 0..60 {
        if let Err(violation) = run_seconds(&mut cluster, 1) {
            assert_eq!(violation.property, Property::IdenticalViews);
        }
    }
    assert!(get_status(&cluster, 0).problems[0].contains("and was replaced"));
    let [actual, expected] = [0, 1].map(|node| {
        let items = read_view(&cluster, node).read_history(0, 1000).unwrap();
        Vec::from_iter(items.iter().map(|item| (item.id, item.outcome)))
    });
    assert_eq!(actual, expected);
    Ok(())
}

#[test]
fn empty_devices_know_the_current_members_before_they_have_a_snapshot() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        spare_count: 3,
        network: NetworkConfig {
            lateral_probability: 1.0,
            ..create_config(1).network
        },
        ..create_config(1)
    })?;
    let (removed, hub, devices) = (3, 4, [5, 6]);
    confirm_roles(&mut cluster, 0, &[(hub, ADMIN_ROLES), (removed, &[])])?;
    confirm_roles(&mut cluster, 0, &[(hub, CONFIRMER_ROLES)])?;
    write_history(&mut cluster, 40)?;
    // They are enrolled after the newest snapshot.
    confirm_roles(
        &mut cluster,
        0,
        &devices.map(|device| (device, ADMIN_ROLES)),
    )?;
    let expected = cluster.get_members(0).unwrap().clone();
    let is_member = |node| {
        expected
            .members
            .contains(&cluster.get_keypair(node).public_key())
    };
    assert_eq!(
        [removed, hub, 5, 6].map(is_member),
        [false, true, true, true]
    );
    assert_eq!(expected.confirmers.len(), 4);
    for device in devices {
        cluster.wipe_disk(device);
        cluster.start_node(device)?;
    }
    cluster.run_until(TIMEOUT, |cluster| {
        devices
            .iter()
            .all(|device| cluster.get_members(*device).is_some())
    })?;
    // The full disks keep the devices from storing a snapshot.
    devices
        .iter()
        .for_each(|device| cluster.set_free_bytes(*device, Some(100)));
    run_seconds(&mut cluster, 5)?;
    for device in devices {
        let actual = cluster.get_members(device).unwrap();
        assert_eq!(actual.confirmers, expected.confirmers);
        assert_eq!(actual.members, expected.members);
        assert!(actual.is_bootstrapping);
        assert_eq!(get_status(&cluster, device).checkpoint_count, 0);
    }
    finish_scenario(&mut cluster)?;
    assert_eq!(
        devices.map(|device| cluster.get_members(device)),
        [Some(&expected); 2]
    );
    Ok(())
}

#[test]
fn a_device_whose_view_stays_behind_the_newest_snapshot_prunes() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    cluster.set_view_delay(3, Duration::from_secs(4));
    write_history(&mut cluster, 40)?;
    for _ in 0..200 {
        write_history(&mut cluster, 4)?;
        let view_length = read_view(&cluster, 3).confirmed_length();
        assert!(view_length < get_status(&cluster, 0).snapshot_length);
    }
    assert!(get_status(&cluster, 3).snapshot_length > 40 * 4);
    assert_eq!(count_fast_forwards(&cluster, 3), 0);
    cluster.set_view_delay(3, Duration::ZERO);
    finish_scenario(&mut cluster)
}

#[test]
fn confirmers_whose_views_differ_report_it_without_a_snapshot() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        defect: Some(Defect::DivergentApplication),
        ..ClusterConfig::new(3, 0)
    })?;
    cluster.write_operations(1, &vec![format_stock_operation("receive", 1); 3], false)?;
    for _ in 0..20 {
        if let Err(violation) = run_seconds(&mut cluster, 1) {
            assert_eq!(violation.property, Property::IdenticalViews);
        }
    }
    for hub in 0..3 {
        let problems = get_status(&cluster, hub).problems.concat();
        assert!(problems.contains("the view differs from that of the hubs"));
    }
    Ok(())
}

#[test]
fn a_device_prunes_after_eight_intervals_although_its_snapshot_ended_past_a_multiple() -> TestResult
{
    const DEVICE: NodeId = 3;
    let mut cluster = start_cluster_with(create_config(1))?;
    for length in [8 * INTERVAL + 5, 16 * INTERVAL] {
        let entry_count = length - cluster.chain().confirmed_length();
        save_operations(&mut cluster, 0, &vec![PUT; entry_count as usize])?;
        run_seconds(&mut cluster, 10)?;
        assert_eq!(get_status(&cluster, DEVICE).snapshot_length, length);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_keeps_the_retained_entries_of_a_view_that_trails_its_chain() -> TestResult {
    const DEVICE: NodeId = 3;
    let mut config = create_config(1);
    config.snapshots.retained_entry_count = 4 * INTERVAL;
    let mut cluster = start_cluster_with(config)?;
    write_history(&mut cluster, 40)?;
    wait_for_pruning(&mut cluster)?;
    wait_for_pruning(&mut cluster)?;
    assert!(get_first_index(&cluster, DEVICE) > 0);
    cluster.set_view_delay(DEVICE, Duration::from_secs(20));
    write_history(&mut cluster, 30)?;
    let reader = read_view(&cluster, DEVICE);
    let length = reader.chain().confirmed_length();
    assert!(length + 4 * INTERVAL < cluster.chain().confirmed_length());
    assert_eq!(count_fast_forwards(&cluster, DEVICE), 0);
    reader.read_history(length - 4 * INTERVAL, 1).unwrap();
    Ok(())
}

#[test]
fn a_device_that_only_imports_bundles_prunes_its_history() -> TestResult {
    const DEVICE: NodeId = 3;
    let mut cluster = start_with_history(1)?;
    cluster.isolate_nodes(&[DEVICE]);
    let disconnected_count = get_status(&cluster, DEVICE).checkpoint_count;
    for _ in 0..3 {
        write_history(&mut cluster, 40)?;
        let records = cluster.export_bundle(0)?;
        (cluster.import_bundle(DEVICE, &records, records.len(), Duration::ZERO)?).unwrap();
        run_seconds(&mut cluster, 10)?;
    }
    wait_for_pruning(&mut cluster)?;
    assert!(get_first_index(&cluster, DEVICE) >= disconnected_count + 80);
    cluster.heal_network();
    finish_scenario(&mut cluster)
}
