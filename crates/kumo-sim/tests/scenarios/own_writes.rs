//! A node's writes follow its earlier ones and what it had shown, with a lagging view or a damaged disk.

use std::time::Duration;

use kumo_sim::{ClusterConfig, WriteState};

use crate::support::*;

const HOUR_MS: i64 = 3600 * 1000;

#[test]
fn a_write_follows_an_answered_membership_change_while_the_view_lags() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    cluster.set_view_delay(0, Duration::from_secs(1));
    let change = cluster.change_membership(0, Vec::new())?;
    while *cluster.get_write_state(change) == WriteState::Pending {
        assert!(cluster.now() < TIMEOUT, "{change:?} has no reply");
        cluster.run_for(Duration::from_micros(100))?;
    }
    cluster.isolate_nodes(&[0]);
    cluster.set_clock_offset(0, -HOUR_MS);
    let write = save_operations(&mut cluster, 0, &[PUT])?;
    cluster.set_view_delay(0, Duration::ZERO);
    finish_scenario(&mut cluster)?;
    let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
    assert!(get_position(change) < get_position(write));
    Ok(())
}

#[test]
fn a_staged_write_follows_an_entry_that_it_saw_through_a_lost_anchor() -> TestResult {
    let mut checked_count = 0;
    for seed in 0..40 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(2, 2)
        })?;
        cluster.stop_node(1, false);
        run_seconds(&mut cluster, 10)?;
        let earlier = save_operations(&mut cluster, 2, &[PUT])?;
        run_seconds(&mut cluster, 10)?;
        cluster.set_clock_offset(3, -HOUR_MS);
        cluster.isolate_nodes(&[3]);
        let later = save_operations(&mut cluster, 3, &[PUT])?;
        cluster.flip_bit(3, "wal/");
        restart_node(&mut cluster, 3, false)?;
        let receipts = find_receipt(&cluster, 3, earlier).zip(find_receipt(&cluster, 3, later));
        if let Some((earlier, later)) = receipts {
            assert!(earlier.position < later.position);
            checked_count += u32::from(read_view(&cluster, 3).has_staged_writes());
        }
        finish_scenario(&mut cluster)?;
    }
    assert!(checked_count > 0, "no seed damaged the anchor");
    Ok(())
}

#[test]
fn a_write_follows_the_detached_writes_of_a_log_that_began_after_a_wal_loss() -> TestResult {
    let mut config = ClusterConfig::new(1, 1);
    config.storage.wal_segment_bytes = 600;
    config.storage.history_segment_checkpoints = 2;
    let (mut cluster, device) = (start_cluster_with(config)?, 1);
    confirm_write(&mut cluster, device)?;
    cluster.delete_file(device, "wal/");
    delete_mirror(&mut cluster, device);
    restart_node(&mut cluster, device, false)?;
    for _ in 0..20 {
        confirm_write(&mut cluster, 0)?;
    }
    cluster.converge()?;
    confirm_write(&mut cluster, device)?;
    force_wal_compaction(&mut cluster, device)?;
    for _ in 0..40 {
        confirm_write(&mut cluster, 0)?;
    }
    run_seconds(&mut cluster, 5)?;
    cluster.isolate_nodes(&[device]);
    save_operations(&mut cluster, device, &[PUT])?;
    for index in 1..cluster.chain().checkpoint_count() {
        cluster.delete_file(device, &format!("history/{index:016x}-"));
    }
    cluster.corrupt_view(device);
    delete_mirror(&mut cluster, device);
    restart_node(&mut cluster, device, true)?;
    let storage = cluster.get_storage(device).unwrap();
    assert_eq!(storage.get_detached_entry_count(), 1);
    // Without a dependency, this timestamp sorts the next write first.
    cluster.set_clock_offset(device, -3_600_000);
    save_operations(&mut cluster, device, &[PUT])?;
    assert_eq!(get_status(&cluster, device).staged_entry_count, 1);
    finish_scenario(&mut cluster)
}

#[test]
fn a_truncation_after_a_power_loss_is_reported_once_the_write_is_a_second_old() -> TestResult {
    let (device, mut loss_count) = (1, 0);
    for seed in 0..16 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 1)
        })?;
        cluster.isolate_nodes(&[device]);
        save_operations(&mut cluster, device, &[PUT])?;
        if seed % 2 == 1 {
            restart_node(&mut cluster, device, false)?;
        }
        run_seconds(&mut cluster, 2)?;
        cluster.stop_node(device, true);
        cluster.truncate_file(device, "wal/");
        cluster.start_node(device)?;
        loss_count += cluster.get_storage(device).unwrap().list_repairs().len();
    }
    assert!(loss_count > 0);
    Ok(())
}
