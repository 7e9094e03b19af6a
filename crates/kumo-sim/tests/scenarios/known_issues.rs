//! Promises that do not hold yet. Each `known_issue_*` test fails at its last assertion.

use kumo_chain::UNPLANNED_CONFIRMER_COUNT;
use kumo_replica::RequestError;
use kumo_sim::{Cluster, ClusterConfig, Property, Violation, WriteState};

use crate::history_repair::FIRST_SEGMENT;

use crate::support::*;

fn run_scenario(
    cluster: Result<Cluster, Violation>,
    scenario: impl FnOnce(&mut Cluster) -> TestResult,
) {
    scenario(&mut cluster.unwrap()).unwrap();
}

#[test]
#[should_panic(expected = "the removed device received a new entry")]
fn known_issue_an_offline_device_sends_entries_to_a_removed_one() {
    run_scenario(start_cluster(1, 2), |cluster| {
        cluster.isolate_nodes(&[1, 2]);
        confirm_roles(cluster, 0, &[(2, &[])])?;
        let write = save_operations(cluster, 1, &[PUT])?;
        run_seconds(cluster, 30)?;
        assert_eq!(
            find_receipt(cluster, 2, write),
            None,
            "the removed device received a new entry"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the restored device issued the same unit again")]
fn known_issue_a_restored_device_that_reaches_no_hub_writes_on_its_old_data() {
    run_scenario(start_cluster(1, 1), |cluster| {
        let issue = [format_stock_operation("issue", 1)];
        save_operations(cluster, 0, &[format_stock_operation("receive", 1)])?;
        cluster.converge()?;
        run_seconds(cluster, 3)?;
        let backup = cluster.back_up_disk(1);
        let first_write = save_operations(cluster, 1, &issue)?;
        wait_until_confirmed(cluster, first_write)?;
        cluster.isolate_nodes(&[1]);
        cluster.restore_disk(1, &backup);
        cluster.start_node(1)?;
        let early_write = cluster.write_operations(1, &issue, true)?;
        assert_eq!(
            wait_for_reply(cluster, early_write)?,
            WriteState::Refused(RequestError::CatchingUp)
        );
        run_seconds(cluster, 6)?;
        let late_write = cluster.write_operations(1, &issue, true)?;
        assert!(
            !matches!(wait_for_reply(cluster, late_write)?, WriteState::Saved(_)),
            "the restored device issued the same unit again"
        );
        Ok(())
    });
}

#[test]
fn a_removed_device_shows_its_rejected_write_even_if_it_knows_no_present_hub() {
    check_rejection_on_removed_device(false);
    check_rejection_on_removed_device(true);
}

fn check_rejection_on_removed_device(is_known_hub_removed: bool) {
    let config = ClusterConfig {
        spare_count: 1,
        ..ClusterConfig::new(1, 1)
    };
    run_scenario(start_cluster_with(config), |cluster| {
        let [old_hub, device, new_hub] = [0, 1, 2];
        save_operations(cluster, old_hub, &[format_stock_operation("receive", 100)])?;
        run_seconds(cluster, 5)?;
        // The device uploads its issue, and receives neither the hub's issue nor a checkpoint.
        cluster.stall_bulk_lane(old_hub);
        let issue = [format_stock_operation("issue", 100)];
        save_operations(cluster, old_hub, &issue)?;
        run_seconds(cluster, 1)?;
        let write = save_operations(cluster, device, &issue)?;
        wait_until_confirmed(cluster, write)?;
        cluster.heal_network();
        cluster.isolate_nodes(&[device]);
        run_seconds(cluster, 40)?;
        confirm_roles(cluster, old_hub, &[(new_hub, CONFIRMER_ROLES)])?;
        if is_known_hub_removed {
            confirm_roles(cluster, new_hub, &[(old_hub, &[])])?;
            cluster.stop_node(old_hub, false);
        }
        confirm_roles(cluster, new_hub, &[(device, &[])])?;
        cluster.heal_network();
        run_seconds(cluster, 60)?;
        let is_applied = |node| {
            find_receipt(cluster, node, write)
                .unwrap()
                .outcome
                .is_applied()
        };
        assert!(!is_applied(new_hub));
        assert!(
            !is_applied(device),
            "the removed device shows a rejected write as applied"
        );
        Ok(())
    });
}

#[test]
fn the_last_receipts_of_a_removed_device_are_confirmed_with_their_final_positions() -> TestResult {
    let [hub, device] = [0, 1];
    let cluster = &mut start_cluster(1, 1)?;
    cluster.isolate_nodes(&[device]);
    confirm_roles(cluster, hub, &[(device, &[])])?;
    // The second write follows the answer for the first, and the restart of an offline device follows both.
    for needs_restart in [false, true] {
        let write = save_operations(cluster, device, &[PUT])?;
        cluster.heal_network();
        wait_until_confirmed(cluster, write)?;
        run_seconds(cluster, 60)?;
        if needs_restart {
            cluster.isolate_nodes(&[device]);
            restart_node(cluster, device, true)?;
        }
        let receipt = read_view(cluster, device)
            .apply_reported_outcome(find_receipt(cluster, device, write).unwrap());
        assert!(receipt.is_confirmed && !receipt.outcome.is_applied());
        assert_eq!(Some(receipt), find_receipt(cluster, hub, write));
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the trusted image confirms over a confirmed checkpoint")]
fn known_issue_a_restored_image_confirms_over_confirmed_entries_after_trust_disk() {
    let config = ClusterConfig {
        planned_confirmer_count: Some(UNPLANNED_CONFIRMER_COUNT),
        ..ClusterConfig::new(1, 1)
    };
    run_scenario(start_cluster_with(config), |cluster| {
        let [hub, device] = [0, 1];
        let image = cluster.back_up_disk(hub);
        confirm_write(cluster, device)?;
        cluster.converge()?;
        cluster.isolate_nodes(&[hub]);
        cluster.restore_disk(hub, &image);
        cluster.stop_node(hub, true);
        cluster.start_node(hub)?;
        run_seconds(cluster, 100)?;
        assert!(!get_status(cluster, hub).has_quorum);
        let result = (cluster.trust_disk(hub))
            .and_then(|()| wait_until_readable(cluster, hub))
            .and_then(|()| confirm_write(cluster, hub));
        assert_ne!(
            result.as_ref().map_err(|violation| violation.property),
            Err(Property::StablePrefix),
            "the trusted image confirms over a confirmed checkpoint"
        );
        result.map(drop)
    });
}

/// Returns whether an only hub has a view after the loss of its view store and of the file with `deleted_prefix`.
fn has_view_after_damage(deleted_prefix: Option<&str>) -> Result<bool, Violation> {
    let mut config = ClusterConfig::new(1, 0);
    config.storage.history_segment_checkpoints = 4;
    let mut cluster = start_cluster_with(config)?;
    for _ in 0..12 {
        confirm_write(&mut cluster, 0)?;
    }
    force_wal_compaction(&mut cluster, 0)?;
    cluster.stop_node(0, false);
    if let Some(prefix) = deleted_prefix {
        cluster.delete_file(0, prefix);
    }
    cluster.corrupt_view(0);
    cluster.start_node(0)?;
    run_seconds(&mut cluster, 60)?;
    Ok(cluster.get_view(0).is_some())
}

#[test]
#[should_panic(expected = "the only hub has no view")]
fn known_issue_an_only_hub_that_must_replay_a_lost_checkpoint_has_no_view() {
    assert!(has_view_after_damage(None).unwrap());
    assert!(
        has_view_after_damage(Some(FIRST_SEGMENT)).unwrap(),
        "the only hub has no view"
    );
}

#[test]
#[should_panic(expected = "the returned write precedes the write that it follows")]
fn known_issue_a_damaged_device_misorders_a_returned_write_whose_dependency_is_missing() {
    use kumo_log::{EntryId, Head, LogWriter};

    let device = 3;
    let damaged = crate::log_gaps::damage_log(device, &[4]).map(|(cluster, ..)| cluster);
    run_scenario(damaged, |cluster| {
        cluster.isolate_nodes(&[device]);
        let database = *cluster.chain().database();
        let [mut lost_log, mut hub_log, mut returned_log] =
            [(device, 1), (0, 2), (device, 3)].map(|(node, nonce)| {
                LogWriter::new(cluster.get_keypair(node).clone(), database, [nonce; 16])
            });
        // A returned write follows a lost entry, and the next write of the device follows that.
        let lost_end = Head {
            length: 1,
            ..hub_log.head()
        };
        sign_operation(&mut hub_log, &[], b"lost");
        let batch = sign_operation(&mut lost_log, &[lost_end], b"first");
        assert_eq!(cluster.import_batch(device, &batch)?, Ok(()));
        run_seconds(cluster, 2)?;
        let write = save_operations(cluster, device, &[PUT])?;
        assert!(is_staged_in_view(cluster, device, write));
        let earlier = find_receipt(cluster, device, write).unwrap().id;
        // The later write saw that one only through an entry of the hub, which the device lacks.
        let earlier_end = Head {
            log: earlier.log,
            length: earlier.index + 1,
        };
        sign_operation(&mut hub_log, &[earlier_end], b"link");
        let batch = sign_operation(&mut returned_log, &[hub_log.head()], b"later");
        assert_eq!(cluster.import_batch(device, &batch)?, Ok(()));
        run_seconds(cluster, 2)?;
        let later = EntryId {
            log: returned_log.head().log,
            index: 0,
        };
        let view = read_view(cluster, device);
        let [earlier, later] = [earlier, later].map(|id| view.get_receipt(id).unwrap());
        assert!(
            later.is_none_or(|later| earlier.unwrap().position < later.position),
            "the returned write precedes the write that it follows"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the hub omits the issue that follows the losing branch")]
fn known_issue_a_node_that_never_held_a_losing_branch_omits_the_entries_behind_it() {
    run_scenario(start_cluster(3, 2), |cluster| {
        let [device, honest] = [3, 4];
        save_operations(cluster, 0, &[format_stock_operation("receive", 1)])?;
        cluster.converge()?;
        let clone = cluster.fork_node(device)?;
        cluster.isolate_nodes(&[honest, clone]);
        run_seconds(cluster, 7)?;
        let losing = save_operations(cluster, clone, &[PUT; 3])?;
        confirm_write(cluster, device)?;
        cluster.run_until(TIMEOUT, |cluster| {
            find_receipt(cluster, honest, losing).is_some()
        })?;
        save_operations(cluster, honest, &[format_stock_operation("issue", 1)])?;
        for node in [1, 2, device, clone] {
            cluster.stop_node(node, false);
        }
        cluster.heal_network();
        run_seconds(cluster, 30)?;
        assert_eq!(sum_stock(cluster, honest, "north"), 0);
        assert_eq!(
            sum_stock(cluster, 0, "north"),
            0,
            "the hub omits the issue that follows the losing branch"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the view trails the stored checkpoints by more than 1 s")]
fn known_issue_a_view_whose_thread_gets_no_cpu_trails_its_node() {
    run_scenario(start_cluster(1, 1), |cluster| {
        let [hub, device] = [0, 1];
        cluster.set_view_delay(device, std::time::Duration::from_secs(60));
        confirm_write(cluster, hub)?;
        let count = cluster.chain().checkpoint_count();
        cluster.run_until(TIMEOUT, |cluster| {
            get_status(cluster, device).checkpoint_count == count
        })?;
        run_seconds(cluster, 2)?;
        assert_eq!(
            read_view(cluster, device).chain().checkpoint_count(),
            count,
            "the view trails the stored checkpoints by more than 1 s"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a checkpoint ends inside the request")]
fn known_issue_a_hub_confirms_a_part_of_a_long_request_from_a_slow_link() {
    let (mut cluster, device) = (start_cluster(3, 1).unwrap(), 3);
    confirm_write(&mut cluster, device).unwrap();
    cluster.set_lane_rate(Some(8_000));
    let lines = Vec::from_iter((0..10_000_u64).map(|index| {
        let value = kumo_log::Hash::compute("test value", &[&index.to_le_bytes()]);
        format!(r#"{{"type":"kv.put","key":"k{index}","value":"{value}"}}"#)
    }));
    let write = save_operations(&mut cluster, device, &lines).unwrap();
    let WriteState::Saved(id) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    let mut entry_count = 0;
    for _ in 0..600 {
        run_seconds(&mut cluster, 1).unwrap();
        entry_count = cluster.chain().get_log_length(&id.log) - id.index;
        if entry_count > 0 {
            break;
        }
    }
    assert_ne!(entry_count, 0, "no line is confirmed");
    assert_eq!(entry_count, 10_000, "a checkpoint ends inside the request");
}
