//! Fast-forwards to snapshots over ranges in which something else changed (Autobase's fast-forward tests).

use std::time::Duration;

use kumo_chain::Role;
use kumo_replica::{ConfirmerState, RequestError};
use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId, WriteState};

use crate::snapshots::{INTERVAL, count_fast_forwards, create_config, write_history};
use crate::support::*;

const DEVICE: NodeId = 3;

/// Cuts `node` off, and lets its links time out so that they deliver nothing later.
fn disconnect_node(cluster: &mut Cluster, node: NodeId) -> TestResult {
    cluster.isolate_nodes(&[node]);
    run_seconds(cluster, 5)
}

#[track_caller]
fn assert_caught_up(cluster: &Cluster, node: NodeId, expected_fast_forward_count: u64) {
    assert_eq!(
        count_fast_forwards(cluster, node),
        expected_fast_forward_count
    );
    assert_eq!(
        read_view(cluster, node).digest(),
        read_view(cluster, 0).digest()
    );
}

#[test]
fn a_device_that_missed_many_snapshots_and_confirmer_sets_fast_forwards_once() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    write_history(&mut cluster, 2)?;
    disconnect_node(&mut cluster, DEVICE)?;
    let offline_write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    for (hub, roles) in [(2, ADMIN_ROLES), (1, ADMIN_ROLES), (2, CONFIRMER_ROLES)] {
        confirm_roles(&mut cluster, 0, &[(hub, roles)])?;
        write_history(&mut cluster, 20)?;
    }
    finish_scenario(&mut cluster)?;
    assert_caught_up(&cluster, DEVICE, 1);
    assert!(cluster.is_confirmed(offline_write));
    Ok(())
}

#[test]
fn a_download_ends_although_newer_snapshots_keep_replacing_its_target() -> TestResult {
    let mut config = create_config(1);
    config.network.min_delay = Duration::from_millis(100);
    config.network.max_delay = Duration::from_millis(100);
    config.snapshots.debounce_delay = Duration::ZERO;
    let mut cluster = start_cluster_with(config)?;
    write_history(&mut cluster, 40)?;
    let first_length = get_status(&cluster, 0).snapshot_length;
    cluster.wipe_disk(DEVICE);
    cluster.start_node(DEVICE)?;
    for _ in 0..50 {
        cluster.write_operations(0, &[PUT; INTERVAL as usize], false)?;
        cluster.run_for(Duration::from_millis(200))?;
    }
    assert!(read_view(&cluster, DEVICE).confirmed_length() > first_length);
    assert!(count_fast_forwards(&cluster, DEVICE) > 0);
    finish_scenario(&mut cluster)
}

#[test]
fn a_fast_forward_to_an_empty_view_removes_the_earlier_rows() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 7)])?;
    cluster.converge()?;
    disconnect_node(&mut cluster, DEVICE)?;
    save_operations(&mut cluster, 0, &[format_stock_operation("issue", 7)])?;
    for _ in 0..40 {
        let write = save_operations(&mut cluster, 0, &[r#"{"type":"kv.delete","key":"k"}"#; 4])?;
        wait_until_confirmed(&mut cluster, write)?;
    }
    run_seconds(&mut cluster, 2)?;
    assert_eq!(sum_stock(&cluster, DEVICE, "north"), 7);
    finish_scenario(&mut cluster)?;
    assert_caught_up(&cluster, DEVICE, 1);
    assert_eq!(sum_stock(&cluster, DEVICE, "north"), 0);
    Ok(())
}

#[test]
fn a_device_that_was_added_inside_the_skipped_range_writes() -> TestResult {
    let mut cluster = start_cluster_with(ClusterConfig {
        spare_count: 1,
        ..create_config(0)
    })?;
    disconnect_node(&mut cluster, DEVICE)?;
    write_history(&mut cluster, 20)?;
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[Role::Writer])])?;
    write_history(&mut cluster, 20)?;
    cluster.converge()?;
    confirm_write(&mut cluster, DEVICE)?;
    finish_scenario(&mut cluster)?;
    assert_caught_up(&cluster, DEVICE, 1);
    Ok(())
}

#[test]
fn a_device_that_lost_the_writer_role_inside_the_skipped_range_stops_writing() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    disconnect_node(&mut cluster, DEVICE)?;
    let offline_write = save_operations(
        &mut cluster,
        DEVICE,
        &[format_stock_operation("receive", 1)],
    )?;
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[Role::Reader])])?;
    write_history(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    assert_caught_up(&cluster, DEVICE, 1);
    assert!(cluster.is_confirmed(offline_write));
    assert_eq!(sum_stock(&cluster, DEVICE, "north"), 0);
    let write = cluster.write_operations(DEVICE, &[PUT], false)?;
    let state = wait_for_reply(&mut cluster, write)?;
    assert!(
        matches!(state, WriteState::Refused(RequestError::NotWriter)),
        "{state:?}"
    );
    Ok(())
}

#[test]
fn a_device_that_was_removed_gets_no_snapshot_until_it_is_added_again() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    disconnect_node(&mut cluster, DEVICE)?;
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[])])?;
    write_history(&mut cluster, 40)?;
    cluster.heal_network();
    run_seconds(&mut cluster, 20)?;
    assert_eq!(read_view(&cluster, DEVICE).length(), 0);
    disconnect_node(&mut cluster, DEVICE)?;
    confirm_roles(&mut cluster, 0, &[(DEVICE, &[Role::Writer])])?;
    write_history(&mut cluster, 20)?;
    cluster.converge()?;
    confirm_write(&mut cluster, DEVICE)?;
    finish_scenario(&mut cluster)?;
    assert_caught_up(&cluster, DEVICE, 1);
    Ok(())
}

#[test]
fn a_hub_that_was_promoted_inside_the_skipped_range_votes() -> TestResult {
    let mut config = create_config(0);
    config.hub_count = 4;
    let mut cluster = start_cluster_with(config)?;
    let backup = cluster.back_up_disk(3);
    confirm_roles(&mut cluster, 0, &[(3, CONFIRMER_ROLES)])?;
    write_history(&mut cluster, 40)?;
    cluster.restore_disk(3, &backup);
    finish_scenario(&mut cluster)?;
    assert_caught_up(&cluster, 3, 1);
    assert_eq!(
        get_status(&cluster, 3).confirmer_state,
        Some(ConfirmerState::Current)
    );
    cluster.stop_node(1, false);
    confirm_write(&mut cluster, 3)?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_hub_that_was_demoted_inside_the_skipped_range_stops_voting() -> TestResult {
    let mut cluster = start_cluster_with(create_config(0))?;
    disconnect_node(&mut cluster, 2)?;
    confirm_roles(&mut cluster, 0, &[(2, ADMIN_ROLES)])?;
    write_history(&mut cluster, 40)?;
    finish_scenario(&mut cluster)?;
    assert_eq!(get_status(&cluster, 2).confirmer_state, None);
    cluster.stop_node(1, false);
    let write = save_operations(&mut cluster, 2, &[PUT])?;
    run_seconds(&mut cluster, 10)?;
    assert!(!cluster.is_confirmed(write));
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_fast_forwards_twice_and_restarts_offline_after_each_fast_forward() -> TestResult {
    for is_power_loss in [false, true] {
        let mut cluster = start_cluster_with(create_config(1))?;
        disconnect_node(&mut cluster, DEVICE)?;
        for _ in 0..2 {
            write_history(&mut cluster, 40)?;
            cluster.converge()?;
            assert_caught_up(&cluster, DEVICE, 1);
            disconnect_node(&mut cluster, DEVICE)?;
            save_operations(&mut cluster, DEVICE, &[PUT])?;
            let digest = read_view(&cluster, DEVICE).digest();
            restart_node(&mut cluster, DEVICE, is_power_loss)?;
            assert_eq!(read_view(&cluster, DEVICE).digest(), digest);
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn one_process_fast_forwards_twice_in_a_row() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    for fast_forward_count in 1..=2 {
        disconnect_node(&mut cluster, DEVICE)?;
        save_operations(&mut cluster, DEVICE, &[PUT])?;
        write_history(&mut cluster, 40)?;
        finish_scenario(&mut cluster)?;
        assert_caught_up(&cluster, DEVICE, fast_forward_count);
    }
    Ok(())
}

#[test]
fn overlapping_ranges_from_every_peer_are_applied_once_while_snapshots_are_built() -> TestResult {
    let mut config = create_config(4);
    (
        config.network.lateral_probability,
        config.network.fault_probability,
    ) = (1.0, 0.3);
    config.snapshots.debounce_delay = Duration::ZERO;
    config.snapshots.device_delay = Duration::ZERO;
    let mut cluster = start_cluster_with(config)?;
    let operations = vec![format_stock_operation("receive", 1); 3];
    for round in 0..4 {
        // The devices share their writes offline, so that each of them then offers all.
        cluster.isolate_nodes(&[3, 4, 5, 6]);
        run_seconds(&mut cluster, 6)?;
        for node in 0..7 {
            save_operations(&mut cluster, node, &operations)?;
        }
        run_seconds(&mut cluster, round)?;
        cluster.heal_network();
        run_seconds(&mut cluster, 2)?;
    }
    finish_scenario(&mut cluster)?;
    assert!(get_status(&cluster, 0).snapshot_length > 0);
    assert!((0..7).all(|node| sum_stock(&cluster, node, "north") == 4 * 7 * 3));
    Ok(())
}

#[test]
fn a_device_without_space_for_a_snapshot_reports_that_and_keeps_its_view() -> TestResult {
    let mut cluster = start_cluster_with(create_config(1))?;
    let confirmed_write = confirm_write(&mut cluster, DEVICE)?;
    cluster.converge()?;
    disconnect_node(&mut cluster, DEVICE)?;
    write_history(&mut cluster, 40)?;
    cluster.set_view_store_full(DEVICE, true);
    cluster.heal_network();
    run_seconds(&mut cluster, 40)?;
    let problems = get_status(&cluster, DEVICE).problems.concat();
    assert!(problems.contains("the disk is full"), "{problems}");

    disconnect_node(&mut cluster, DEVICE)?;
    restart_node(&mut cluster, DEVICE, false)?;
    assert!(find_receipt(&cluster, DEVICE, confirmed_write).is_some());
    save_operations(&mut cluster, DEVICE, &[PUT])?;
    cluster.set_view_store_full(DEVICE, false);
    finish_scenario(&mut cluster)?;
    assert_eq!(get_status(&cluster, DEVICE).problems, [""; 0]);
    Ok(())
}

#[test]
fn a_disk_that_fills_during_an_installation_leaves_a_view_after_a_restart() -> TestResult {
    for delay_ms in (0..200).step_by(20) {
        let mut cluster = start_cluster_with(create_config(1))?;
        let write = confirm_write(&mut cluster, DEVICE)?;
        cluster.converge()?;
        disconnect_node(&mut cluster, DEVICE)?;
        write_history(&mut cluster, 40)?;
        cluster.set_view_delay(DEVICE, Duration::from_millis(50));
        cluster.heal_network();
        let deadline = cluster.now() + TIMEOUT;
        while get_status(&cluster, DEVICE).snapshot_length == 0 {
            assert!(cluster.now() < deadline, "no snapshot is stored");
            cluster.run_for(Duration::from_micros(50))?;
        }
        cluster.run_for(Duration::from_millis(delay_ms))?;
        cluster.set_free_bytes(DEVICE, Some(0));
        run_seconds(&mut cluster, 30)?;
        cluster.set_free_bytes(DEVICE, Some(0));
        disconnect_node(&mut cluster, DEVICE)?;
        restart_node(&mut cluster, DEVICE, false)?;
        run_seconds(&mut cluster, 5)?;
        assert!(
            find_receipt(&cluster, DEVICE, write).is_some(),
            "no receipt with delay_ms {delay_ms}"
        );
        cluster.set_free_bytes(DEVICE, None);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_flush_that_lacks_space_is_reported_until_it_succeeds() -> TestResult {
    let mut config = ClusterConfig::new(1, 0);
    config.view.unflushed_bytes = 1;
    let mut cluster = start_cluster_with(config)?;
    for is_full in [true, false] {
        cluster.set_view_store_full(0, is_full);
        confirm_write(&mut cluster, 0)?;
        run_seconds(&mut cluster, 100)?;
        let problems = get_status(&cluster, 0).problems.concat();
        assert_eq!(problems.contains("the disk is full"), is_full, "{problems}");
    }
    Ok(())
}

#[test]
fn a_crash_during_a_fast_forward_keeps_the_confirmed_receipts() -> TestResult {
    for delay_ms in (0..400).step_by(20) {
        let mut cluster = start_cluster_with(ClusterConfig {
            view: kumo_view::ViewConfig::default(),
            ..create_config(1)
        })?;
        let write = confirm_write(&mut cluster, DEVICE)?;
        cluster.converge()?;
        let expected = find_receipt(&cluster, DEVICE, write);
        disconnect_node(&mut cluster, DEVICE)?;
        write_history(&mut cluster, 40)?;
        cluster.set_view_delay(DEVICE, Duration::from_millis(50));
        cluster.set_sync_delay(DEVICE, Duration::from_millis(100));
        cluster.heal_network();
        let deadline = cluster.now() + TIMEOUT;
        while get_status(&cluster, DEVICE).snapshot_length == 0 {
            assert!(cluster.now() < deadline, "no snapshot is stored");
            cluster.run_for(Duration::from_micros(50))?;
        }
        cluster.isolate_nodes(&[DEVICE]);
        cluster.run_for(Duration::from_millis(delay_ms))?;
        restart_node(&mut cluster, DEVICE, true)?;
        run_seconds(&mut cluster, 10)?;
        assert!(read_view(&cluster, DEVICE).confirmed_length() >= INTERVAL);
        assert_eq!(
            find_receipt(&cluster, DEVICE, write),
            expected,
            "{delay_ms} ms"
        );
    }
    Ok(())
}

/// Stops [`DEVICE`] before it learns that its write is confirmed, and confirms a snapshot past that write.
fn leave_write_behind(config: ClusterConfig) -> Result<(Cluster, WriteId), Violation> {
    let mut cluster = start_cluster_with(config)?;
    for node in [0, 1, 2, 4] {
        cluster.stall_bulk_lane(node);
    }
    let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    run_seconds(&mut cluster, 1)?;
    cluster.stop_node(DEVICE, false);
    cluster.heal_network();
    wait_until_confirmed(&mut cluster, write)?;
    write_history(&mut cluster, 40)?;
    Ok((cluster, write))
}

fn has_receipt(cluster: &Cluster, write: WriteId) -> bool {
    matches!(*cluster.get_write_state(write), WriteState::Saved(id) if read_view(cluster, DEVICE).get_receipt(id).is_ok())
}

/// Has [`DEVICE`] catch up from another device, with no hub running.
fn check_receipt_from_device(mut cluster: Cluster, write: WriteId) -> TestResult {
    let expected = find_receipt(&cluster, 0, write);
    (0..3).for_each(|hub| cluster.stop_node(hub, false));
    cluster.start_node(DEVICE)?;
    run_seconds(&mut cluster, 60)?;
    assert_eq!(
        read_view(&cluster, DEVICE).digest(),
        read_view(&cluster, 4).digest()
    );
    assert!(has_receipt(&cluster, write), "the own write has no receipt");
    assert_eq!(find_receipt(&cluster, DEVICE, write), expected);
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_without_a_hub_supplies_the_checkpoints_that_confirm_a_write() -> TestResult {
    let mut config = create_config(2);
    config.snapshots.retained_entry_count = 1000;
    let (cluster, write) = leave_write_behind(config)?;
    check_receipt_from_device(cluster, write)
}

#[test]
#[should_panic(expected = "the own write has no receipt")]
fn known_issue_an_own_write_that_every_reachable_node_has_pruned_has_no_receipt() {
    let (mut cluster, write) = leave_write_behind(create_config(2)).unwrap();
    run_seconds(&mut cluster, 1000).unwrap();
    let history = cluster.get_storage(4).unwrap().history();
    assert!(history.get_first_index() > 1);
    check_receipt_from_device(cluster, write).unwrap();
}

#[test]
fn a_device_that_is_cut_off_at_any_step_of_a_fast_forward_keeps_its_receipt() -> TestResult {
    for is_killed in [false, true] {
        for step_count in 1.. {
            let (mut config, delay) = (create_config(1), Duration::from_millis(50));
            (config.network.min_delay, config.network.max_delay) = (delay, delay + delay / 100);
            let (mut cluster, write) = leave_write_behind(config)?;
            cluster.start_node(DEVICE)?;
            cluster.run_until(TIMEOUT, |cluster| {
                get_status(cluster, DEVICE).snapshot_download.is_some()
            })?;
            cluster.run_for(delay * step_count)?;
            let is_complete = count_fast_forwards(&cluster, DEVICE) == 1;
            cluster.isolate_nodes(&[DEVICE]);
            cluster.reset_links(DEVICE);
            if is_killed {
                restart_node(&mut cluster, DEVICE, false)?;
            }
            run_seconds(&mut cluster, 60)?;
            assert!(
                has_receipt(&cluster, write),
                "step_count {step_count}, is_killed {is_killed}"
            );
            save_operations(&mut cluster, DEVICE, &[PUT])?;
            finish_scenario(&mut cluster)?;
            if is_complete {
                break;
            }
        }
    }
    Ok(())
}

#[test]
fn a_repaired_device_regains_recent_history_that_starts_within_a_checkpoint() -> TestResult {
    let mut config = create_config(0);
    config.defect = Some(kumo_sim::Defect::DivergentApplication);
    let retained_count = config.snapshots.retained_entry_count;
    let mut cluster = start_cluster_with(config)?;
    confirm_roles(&mut cluster, 1, &[(0, ADMIN_ROLES)])?;
    let operations = vec![format_stock_operation("receive", 1); 2 * retained_count as usize];
    cluster.write_operations(2, &operations, false)?;
    for _ in 0..60 {
        if let Err(violation) = run_seconds(&mut cluster, 1) {
            assert_eq!(violation.property, kumo_sim::Property::IdenticalViews);
        }
    }
    assert!(get_status(&cluster, 0).problems[0].contains("and was replaced"));
    let [actual, expected] = [0, 1].map(|node| {
        let view = read_view(&cluster, node);
        let items = view
            .read_history(view.confirmed_length() - retained_count, 1000)
            .unwrap();
        Vec::from_iter(items.iter().map(|item| (item.id, item.outcome)))
    });
    assert_eq!(actual, expected);
    Ok(())
}

/// Returns a cluster whose disconnected device stores 40 checkpoints that its view needs 80 s to apply, and the
/// device's write in the last of them.
fn start_with_lagging_view(uses_steps: bool) -> Result<(Cluster, WriteId), Violation> {
    let mut config = create_config(1);
    config.view.step_entry_count = 4;
    // With `uses_steps`, the device may stop storing checkpoints once its view lags.
    config.snapshots.uses_steps = uses_steps;
    let mut cluster = start_cluster_with(config)?;
    cluster.converge()?;
    cluster.set_view_delay(DEVICE, Duration::from_secs(2));
    write_history(&mut cluster, 40)?;
    let write = save_operations(&mut cluster, DEVICE, &[PUT])?;
    run_seconds(&mut cluster, 2)?;
    disconnect_node(&mut cluster, DEVICE)?;
    Ok((cluster, write))
}

#[test]
fn a_stored_snapshot_is_installed_without_applying_the_stored_checkpoints() -> TestResult {
    for uses_steps in [false, true] {
        let (mut cluster, write) = start_with_lagging_view(uses_steps)?;
        let stored_length = cluster.chain().confirmed_length();
        write_history(&mut cluster, 40)?;
        cluster.heal_network();
        while read_view(&cluster, DEVICE).confirmed_length() <= stored_length {
            cluster.run_for(Duration::from_millis(100))?;
            assert!(find_receipt(&cluster, DEVICE, write).is_some());
        }
        assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
        let applied_count = cluster
            .get_view(DEVICE)
            .unwrap()
            .get_status()
            .entries_applied;
        assert!(applied_count < stored_length / 2, "{applied_count}");
        assert_eq!(
            find_receipt(&cluster, DEVICE, write),
            find_receipt(&cluster, 0, write)
        );
        cluster.set_view_delay(DEVICE, Duration::ZERO);
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_snapshot_is_installed_offline_once_the_view_has_computed_the_requested_outcomes() -> TestResult
{
    for uses_steps in [false, true] {
        let (mut cluster, write) = start_with_lagging_view(uses_steps)?;
        let stored_length = cluster.chain().confirmed_length();
        write_history(&mut cluster, 40)?;
        cluster.heal_network();
        while get_status(&cluster, DEVICE).snapshot_length <= stored_length {
            cluster.run_for(Duration::from_millis(1))?;
        }
        cluster.isolate_nodes(&[DEVICE]);
        run_seconds(&mut cluster, 200)?;
        assert_eq!(count_fast_forwards(&cluster, DEVICE), 1);
        assert!(find_receipt(&cluster, DEVICE, write).unwrap().is_confirmed);
    }
    Ok(())
}
