//! Restarts, power loss and damaged disks (Autobase, etcd).

use std::time::Duration;

use kumo_replica::{ConfirmerState, RequestError};
use kumo_sim::{ClusterConfig, WriteState};

use crate::support::*;

#[test]
fn repeated_restarts_keep_confirmed_unconfirmed_and_cross_linked_entries_in_order() -> TestResult {
    let mut cluster = start_cluster(1, 2)?;
    confirm_write(&mut cluster, 1)?;
    cluster.isolate_nodes(&[1, 2]);
    for round in 0..6 {
        save_operations(&mut cluster, 2, &[PUT; 2])?;
        run_seconds(&mut cluster, 6)?;
        save_operations(&mut cluster, 1, &[PUT])?;
        let digest = read_view(&cluster, 1).digest();
        restart_node(&mut cluster, 1, round % 2 == 0)?;
        assert_eq!(read_view(&cluster, 1).digest(), digest);
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_write_directly_after_the_start_is_refused_as_catching_up_and_saves_nothing() -> TestResult {
    let mut cluster = start_cluster(1, 0)?;
    confirm_write(&mut cluster, 0)?;
    cluster.stop_node(0, false);
    cluster.start_node(0)?;
    let write = cluster.write_operations(0, &[PUT], false)?;
    assert_eq!(
        wait_for_reply(&mut cluster, write)?,
        WriteState::Refused(RequestError::CatchingUp)
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_power_loss_at_any_call_while_applying_gives_the_view_of_a_full_replay() -> TestResult {
    for call_count in 0..40 {
        let mut config = ClusterConfig::new(1, 1);
        (
            config.view.unflushed_bytes,
            config.view.overlay_bytes,
            config.view.step_entry_count,
        ) = (0, 300, 2);
        (
            config.storage.history_segment_checkpoints,
            config.storage.tail_memory_bytes,
        ) = (2, 0);
        let mut cluster = start_cluster_with(config)?;
        cluster.isolate_nodes(&[1]);
        save_operations(
            &mut cluster,
            1,
            &vec![format_stock_operation("receive", 1); 10],
        )?;
        for _ in 0..10 {
            save_operations(&mut cluster, 0, &[format_stock_operation("receive", 1)])?;
        }
        cluster.crash_after_calls(1, call_count, true);
        cluster.heal_network();
        run_seconds(&mut cluster, 7)?;
        finish_scenario(&mut cluster)?;
        assert_eq!(sum_stock(&cluster, 1, "north"), 20);
    }
    Ok(())
}

#[test]
fn a_corrupt_view_store_is_rebuilt_offline() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.view.unflushed_bytes = 0;
    let mut cluster = start_cluster_with(config)?;
    save_operations(&mut cluster, 0, &[format_stock_operation("receive", 7)])?;
    cluster.converge()?;
    run_seconds(&mut cluster, 10)?;
    cluster.isolate_nodes(&[1]);
    cluster.stop_node(1, false);
    cluster.corrupt_view(1);
    restart_node(&mut cluster, 1, false)?;
    assert_eq!(sum_stock(&cluster, 1, "north"), 7);
    Ok(())
}

#[test]
fn damaged_history_is_refetched_on_a_hub_and_on_a_device() -> TestResult {
    for (seed, node) in (0..12).flat_map(|seed| [(seed, 0), (seed, 3)]) {
        let mut config = ClusterConfig {
            seed,
            ..ClusterConfig::new(3, 1)
        };
        config.storage.history_segment_checkpoints = 2;
        let mut cluster = start_cluster_with(config)?;
        for _ in 0..8 {
            confirm_write(&mut cluster, node)?;
        }
        cluster.flip_bit(node, "history/");
        if seed % 2 == 0 {
            cluster.stop_node(node, false);
        }
        finish_scenario(&mut cluster)?;
        let view = read_view(&cluster, node);
        assert_eq!(
            view.read_history(0, 1000).unwrap().len() as u64,
            view.length()
        );
    }
    Ok(())
}

#[test]
fn a_checkpoint_whose_only_certified_copy_is_damaged_is_certified_again() -> TestResult {
    for seed in 0..24 {
        let mut config = ClusterConfig {
            seed,
            ..ClusterConfig::new(3, 0)
        };
        config.network.min_delay = config.network.max_delay;
        let mut cluster = start_cluster_with(config)?;
        let leader = find_leader(&cluster);
        let write = cluster.write_operations(leader, &[PUT; 100], false)?;
        while !cluster.is_confirmed(write) {
            cluster.run_for(Duration::from_micros(100))?;
        }
        cluster.reset_links(leader);
        cluster.isolate_nodes(&[leader]);
        (0..3)
            .filter(|hub| *hub != leader)
            .for_each(|hub| cluster.stop_node(hub, true));
        run_seconds(&mut cluster, 6)?;
        cluster.flip_bit(leader, "history/");
        finish_scenario(&mut cluster)?;
        assert!(find_receipt(&cluster, leader, write).unwrap().is_confirmed);
    }
    Ok(())
}

#[test]
fn a_confirmer_with_a_damaged_wal_reports_it_and_is_recovering() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    for _ in 0..20 {
        confirm_write(&mut cluster, 0)?;
    }
    cluster.isolate_nodes(&[0]);
    cluster.stop_node(0, false);
    cluster.flip_bit(0, "wal/");
    cluster.start_node(0)?;
    run_seconds(&mut cluster, 1)?;
    let status = get_status(&cluster, 0);
    assert_eq!(status.confirmer_state, Some(ConfirmerState::Recovering));
    assert!(
        status
            .problems
            .iter()
            .any(|problem| problem.contains("damaged")),
        "{status:?}"
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_with_a_full_disk_refuses_writes_and_still_starts_and_serves_reads() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let saved = confirm_write(&mut cluster, 1)?;
    cluster.set_free_bytes(1, Some(0));
    let write = cluster.write_operations(1, &[PUT], false)?;
    let state = wait_for_reply(&mut cluster, write)?;
    assert!(
        matches!(state, WriteState::Refused(RequestError::Storage(_))),
        "{state:?}"
    );
    restart_node(&mut cluster, 1, false)?;
    assert!(find_receipt(&cluster, 1, saved).is_some());
    finish_scenario(&mut cluster)
}

#[test]
fn an_offline_device_keeps_working_after_its_wal_has_lost_every_record() -> TestResult {
    let (mut cluster, device) = (start_cluster(1, 1)?, 1);
    confirm_write(&mut cluster, device)?;
    cluster.converge()?;
    cluster.isolate_nodes(&[device]);
    cluster.delete_file(device, "wal/");
    restart_node(&mut cluster, device, false)?;
    save_operations(&mut cluster, device, &[PUT])?;
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_whose_history_has_lost_its_writer_role_catches_up_first() -> TestResult {
    use kumo_chain::Role::{Reader, Writer};
    for was_reader in [false, true] {
        let mut config = kumo_sim::ClusterConfig::new(1, 0);
        (
            config.spare_count,
            config.storage.history_segment_checkpoints,
        ) = (1, 2);
        let (mut cluster, device) = (start_cluster_with(config)?, 1);
        if was_reader {
            confirm_roles(&mut cluster, 0, &[(device, &[Reader])])?;
            cluster.converge()?;
        }
        for _ in 0..20 {
            confirm_write(&mut cluster, 0)?;
        }
        confirm_roles(&mut cluster, 0, &[(device, &[Writer])])?;
        cluster.converge()?;
        cluster.isolate_nodes(&[device]);
        save_operations(&mut cluster, device, &[PUT])?;
        for index in u64::from(was_reader)..cluster.chain().checkpoint_count() {
            cluster.delete_file(device, &format!("history/{index:016x}-"));
        }
        cluster.start_node(device)?;
        run_seconds(&mut cluster, 10)?;
        assert!(cluster.get_view(device).is_none());
        let write = cluster.write_operations(device, &[PUT], false)?;
        let expected = WriteState::Refused(RequestError::CatchingUp);
        assert_eq!(wait_for_reply(&mut cluster, write)?, expected);
        cluster.converge()?;
        confirm_write(&mut cluster, device)?;
    }
    Ok(())
}

#[test]
fn a_demoted_offline_device_keeps_its_view_after_it_loses_later_checkpoints() -> TestResult {
    let mut config = kumo_sim::ClusterConfig::new(1, 1);
    config.storage.history_segment_checkpoints = 2;
    let (mut cluster, device) = (start_cluster_with(config)?, 1);
    confirm_write(&mut cluster, device)?;
    confirm_roles(&mut cluster, 0, &[(device, &[kumo_chain::Role::Reader])])?;
    cluster.converge()?;
    let intact_count = cluster.chain().checkpoint_count();
    for _ in 0..20 {
        confirm_write(&mut cluster, 0)?;
    }
    cluster.converge()?;
    cluster.isolate_nodes(&[device]);
    let full_count = cluster.chain().checkpoint_count();
    for index in intact_count..full_count {
        cluster.delete_file(device, &format!("history/{index:016x}-"));
    }
    cluster.start_node(device)?;
    run_seconds(&mut cluster, 60)?;
    assert!(cluster.get_view(device).is_some(), "the reader has no view");
    let view_count = read_view(&cluster, device).chain().checkpoint_count();
    assert!((intact_count..full_count).contains(&view_count));
    Ok(())
}

/// Starts an offline device whose view store is corrupt, after `checkpoint_count` checkpoints and the deletion of the
/// history segment with `deleted_prefix`. It must serve the same view, and save a write.
fn check_offline_rebuild(checkpoint_count: u64, deleted_prefix: Option<&str>) -> TestResult {
    let mut config = crate::snapshots::create_config(1);
    config.snapshots.device_delay = std::time::Duration::ZERO;
    config.snapshots.retained_entry_count = u64::MAX;
    let (mut cluster, device) = (start_cluster_with(config)?, 3);
    for _ in 0..checkpoint_count {
        confirm_write(&mut cluster, device)?;
    }
    run_seconds(&mut cluster, 10)?;
    cluster.isolate_nodes(&[device]);
    let expected = read_view(&cluster, device).digest();
    cluster.stop_node(device, false);
    if let Some(prefix) = deleted_prefix {
        cluster.delete_file(device, prefix);
    }
    cluster.corrupt_view(device);
    cluster.start_node(device)?;
    run_seconds(&mut cluster, 60)?;
    assert!(
        cluster.get_view(device).is_some(),
        "the offline device has no view"
    );
    assert_eq!(read_view(&cluster, device).digest(), expected);
    save_operations(&mut cluster, device, &[PUT]).map(drop)
}

const FIRST_SEGMENT_PREFIX: &str = "history/0000000000000000-";

#[test]
fn an_offline_device_rebuilds_its_view_from_its_history_or_its_snapshot() -> TestResult {
    check_offline_rebuild(12, None)?;
    check_offline_rebuild(2 * crate::snapshots::INTERVAL, Some(FIRST_SEGMENT_PREFIX))
}

/// Deletes the history segments that start in `deleted_starts` and the view store of an offline device. It must save a
/// write on the checkpoints before them, and catch up later.
fn check_write_before_gap(deleted_starts: std::ops::Range<u64>) -> TestResult {
    let mut config = ClusterConfig::new(3, 1);
    config.storage.history_segment_checkpoints = 4;
    let (mut cluster, device) = (start_cluster_with(config)?, 3);
    for _ in 0..14 {
        confirm_write(&mut cluster, device)?;
    }
    run_seconds(&mut cluster, 10)?;
    force_wal_compaction(&mut cluster, device)?;
    cluster.isolate_nodes(&[device]);
    let earlier_write = save_operations(&mut cluster, device, &[PUT])?;
    cluster.stop_node(device, false);
    for index in deleted_starts {
        cluster.delete_file(device, &format!("history/{index:016x}-"));
    }
    cluster.corrupt_view(device);
    cluster.start_node(device)?;
    run_seconds(&mut cluster, 60)?;
    // The simulator does not restart a node whose storage has stopped.
    cluster.start_node(device)?;
    run_seconds(&mut cluster, 60)?;
    assert!(
        cluster.get_view(device).is_some(),
        "the offline device has no view"
    );
    assert!(read_view(&cluster, device).may_lack_own_writes());
    let write = save_operations(&mut cluster, device, &[PUT])?;
    cluster.heal_network();
    wait_until_confirmed(&mut cluster, earlier_write)?;
    wait_until_confirmed(&mut cluster, write)?;
    finish_scenario(&mut cluster)
}

#[test]
fn an_offline_device_that_must_replay_a_lost_checkpoint_writes_on_the_earlier_ones() -> TestResult {
    check_write_before_gap(2..8)?;
    check_write_before_gap(0..1)
}

#[test]
fn hubs_that_reboot_before_they_receive_the_genesis_record_have_lost_no_data() -> TestResult {
    let mut cluster = kumo_sim::Cluster::start(ClusterConfig::new(3, 0))?;
    cluster.isolate_nodes(&[0]);
    run_seconds(&mut cluster, 1)?;
    for hub in [1, 2] {
        assert!(cluster.get_storage(hub).unwrap().chain().is_none());
        cluster.stop_node(hub, true);
    }
    cluster.converge()?;
    confirm_write(&mut cluster, 1).map(drop)
}
