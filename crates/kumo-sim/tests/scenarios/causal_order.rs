//! Causal order and uploads while a node's entries wait for lost data or for a forked log.
//!
//! Each later write has an earlier timestamp, so that only a dependency orders it correctly.

use kumo_sim::{Cluster, ClusterConfig, NodeId, Violation, WriteId, WriteState};

use crate::support::*;

const HOUR_MS: i64 = 3600 * 1000;

fn create_config(hub_count: usize, device_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(hub_count, device_count);
    config.storage.history_segment_checkpoints = 2;
    config
}

fn confirm_writes(cluster: &mut Cluster, write_count: usize) -> TestResult {
    (0..write_count).try_for_each(|_| confirm_write(cluster, 0).map(drop))?;
    run_seconds(cluster, 5)
}

/// Restarts `node` without its view store, and with only its first history segment.
fn restart_without_history(cluster: &mut Cluster, node: NodeId) -> TestResult {
    for index in 1..cluster.chain().checkpoint_count() {
        cluster.delete_file(node, &format!("history/{index:016x}-"));
    }
    cluster.corrupt_view(node);
    restart_node(cluster, node, true)
}

fn assert_order(cluster: &Cluster, node: NodeId, writes: &[WriteId]) {
    let get_position = |write: &WriteId| find_receipt(cluster, node, *write).unwrap().position;
    let positions: Vec<_> = writes.iter().map(get_position).collect();
    assert!(positions.is_sorted(), "{writes:?} are at {positions:?}");
}

fn save_change(cluster: &mut Cluster, admin: NodeId) -> Result<WriteId, Violation> {
    let change = cluster.change_membership(admin, Vec::new())?;
    let state = wait_for_reply(cluster, change)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    Ok(change)
}

#[test]
#[should_panic(expected = "the view has an own write without its dependency")]
fn known_issue_a_damaged_device_shows_its_write_without_the_entry_that_it_followed() {
    let mut config = create_config(2, 1);
    config.storage.history_segment_checkpoints = 8;
    let (mut cluster, device) = (start_cluster_with(config).unwrap(), 2);
    confirm_writes(&mut cluster, 11).unwrap();
    let dependency = confirm_write(&mut cluster, 0).unwrap();
    cluster.converge().unwrap();
    cluster.isolate_nodes(&[device]);
    assert!(find_receipt(&cluster, device, dependency).is_some());
    let own_write = save_operations(&mut cluster, device, &[PUT]).unwrap();
    restart_without_history(&mut cluster, device).unwrap();
    assert!(find_receipt(&cluster, device, own_write).is_some());
    assert!(
        find_receipt(&cluster, device, dependency).is_some(),
        "the view has an own write without its dependency"
    );
}

#[test]
fn a_damaged_node_shows_no_staged_write_of_its_clone() -> TestResult {
    let mut config = create_config(2, 1);
    // The last segment also has the checkpoint that `own` follows.
    config.storage.history_segment_checkpoints = 8;
    let (mut cluster, device) = (start_cluster_with(config)?, 2);
    confirm_writes(&mut cluster, 11)?;
    let clone = cluster.clone_node(device);
    cluster.start_node(clone)?;
    cluster.set_clock_offset(clone, -HOUR_MS);
    let own = confirm_write(&mut cluster, device)?;
    cluster.converge()?;
    cluster.stop_node(1, false);
    run_seconds(&mut cluster, 10)?;
    // Its only path to `own` is a checkpoint.
    let cloned = save_operations(&mut cluster, clone, &[PUT])?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, device, cloned).is_some()
    })?;
    cluster.isolate_nodes(&[device]);
    restart_without_history(&mut cluster, device)?;
    let status = get_status(&cluster, device);
    assert!(is_staged_in_view(&cluster, device, own), "{status:?}");
    assert_eq!(status.own_unconfirmed_count, 2);
    assert!(find_receipt(&cluster, device, cloned).is_none());
    finish_scenario(&mut cluster)
}

#[test]
fn staged_changes_and_writes_keep_the_order_in_which_they_were_saved() -> TestResult {
    let (admin, mut checked_count) = (1, 0);
    for seed in 0..8 {
        let mut cluster = start_cluster_with(ClusterConfig {
            seed,
            ..ClusterConfig::new(1, 2)
        })?;
        confirm_roles(&mut cluster, 0, &[(admin, ADMIN_ROLES)])?;
        cluster.isolate_nodes(&[admin]);
        // It is most of the WAL, so that a random bit is likely to be in it.
        let dependency = sign_large_operation(&cluster, 2, 0);
        assert_eq!(cluster.import_batch(admin, &dependency)?, Ok(()));
        run_seconds(&mut cluster, 1)?;
        let mut writes = vec![save_operations(&mut cluster, admin, &[PUT])?];
        cluster.flip_bit(admin, "wal/");
        restart_node(&mut cluster, admin, false)?;
        if !read_view(&cluster, admin).has_staged_writes() {
            continue;
        }
        cluster.heal_network();
        let steps = [
            (true, false),
            (true, false),
            (false, false),
            (true, false),
            (true, true),
            (false, true),
        ];
        for (is_change, is_after_restart) in steps {
            if is_after_restart {
                restart_node(&mut cluster, admin, true)?;
            }
            run_seconds(&mut cluster, 10)?;
            cluster.set_clock_offset(admin, -HOUR_MS * writes.len() as i64);
            writes.push(match is_change {
                true => save_change(&mut cluster, admin)?,
                false => save_operations(&mut cluster, admin, &[PUT])?,
            });
        }
        assert!(writes.iter().all(|write| !cluster.is_confirmed(*write)));
        assert_eq!(cluster.import_batch(0, &dependency)?, Ok(()));
        wait_until_confirmed(&mut cluster, writes[0])?;
        finish_scenario(&mut cluster)?;
        assert_order(&cluster, 0, &writes);
        checked_count += 1;
    }
    assert!(checked_count > 0, "no seed damaged the dependency");
    Ok(())
}

#[test]
fn a_write_follows_a_change_behind_a_lost_part_of_the_control_log() -> TestResult {
    let mut config = create_config(1, 1);
    config.storage.wal_segment_bytes = 600;
    let (mut cluster, admin) = (start_cluster_with(config)?, 1);
    confirm_roles(&mut cluster, 0, &[(admin, ADMIN_ROLES)])?;
    confirm_writes(&mut cluster, 5)?;
    confirm_roles(&mut cluster, admin, &[])?;
    force_wal_compaction(&mut cluster, admin)?;
    cluster.stall_bulk_lane(admin);
    let change = save_change(&mut cluster, admin)?;
    cluster.isolate_nodes(&[admin]);
    delete_mirror(&mut cluster, admin);
    restart_without_history(&mut cluster, admin)?;
    assert_eq!(
        cluster
            .get_storage(admin)
            .unwrap()
            .get_detached_entry_count(),
        1
    );
    cluster.set_clock_offset(admin, -HOUR_MS);
    let write = save_operations(&mut cluster, admin, &[PUT])?;
    finish_scenario(&mut cluster)?;
    assert_order(&cluster, 0, &[change, write]);
    Ok(())
}

#[test]
fn a_write_follows_shown_entries_that_a_fork_has_withdrawn() -> TestResult {
    let (forked, reader, honest) = (3, 4, 5);
    let crashes = (0..12).flat_map(|call_count| [(call_count, false), (call_count, true)]);
    for crash in crashes.map(Some).chain([None]) {
        let mut cluster = start_cluster(3, 3)?;
        let clone = cluster.fork_node(forked)?;
        cluster.isolate_nodes(&[reader, honest, clone]);
        run_seconds(&mut cluster, 7)?;
        let losing = save_operations(&mut cluster, clone, &[PUT; 3])?;
        confirm_write(&mut cluster, forked)?;
        cluster.run_until(TIMEOUT, |cluster| {
            find_receipt(cluster, honest, losing).is_some()
        })?;
        let shown = save_operations(&mut cluster, honest, &[PUT])?;
        cluster.run_until(TIMEOUT, |cluster| {
            find_receipt(cluster, reader, shown).is_some()
        })?;
        // Without a majority the fork is not closed, but hub 0 supplies the confirmed branch.
        for node in [1, 2, forked, honest, clone] {
            cluster.stop_node(node, false);
        }
        cluster.heal_network();
        if let Some((call_count, is_power_loss)) = crash {
            cluster.crash_after_calls(reader, call_count, is_power_loss);
            run_seconds(&mut cluster, 10)?;
            restart_node(&mut cluster, reader, is_power_loss)?;
        }
        cluster.run_until(TIMEOUT, |cluster| is_staged_in_view(cluster, reader, shown))?;
        cluster.set_clock_offset(reader, -HOUR_MS);
        let later = save_operations(&mut cluster, reader, &[PUT])?;
        run_seconds(&mut cluster, 1)?;
        assert!(find_receipt(&cluster, reader, later).is_some());
        finish_scenario(&mut cluster)?;
        assert_order(&cluster, 0, &[shown, later]);
    }
    Ok(())
}

#[test]
fn a_removed_device_uploads_writes_that_follow_its_lost_checkpoints() -> TestResult {
    let (device, removed_earlier) = (1, 2);
    for is_log_start_lost in [false, true] {
        let mut config = create_config(1, 2);
        config.storage.wal_segment_bytes = 600;
        let mut cluster = start_cluster_with(config)?;
        confirm_writes(&mut cluster, 5)?;
        // The device forgets this removal, and must not send that key a later entry.
        confirm_roles(&mut cluster, 0, &[(removed_earlier, &[])])?;
        if is_log_start_lost {
            confirm_write(&mut cluster, device)?;
        }
        force_wal_compaction(&mut cluster, device)?;
        cluster.isolate_nodes(&[device]);
        let write = save_operations(&mut cluster, device, &[PUT])?;
        confirm_roles(&mut cluster, 0, &[(device, &[])])?;
        if is_log_start_lost {
            delete_mirror(&mut cluster, device);
        }
        restart_without_history(&mut cluster, device)?;
        let detached_count = cluster
            .get_storage(device)
            .unwrap()
            .get_detached_entry_count();
        assert_eq!(detached_count, u64::from(is_log_start_lost));
        run_seconds(&mut cluster, 30)?;
        assert!(!cluster.is_confirmed(write));
        cluster.heal_network();
        wait_until_confirmed(&mut cluster, write)?;
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_removed_device_uploads_writes_after_it_loses_checkpoints_and_receiver_records() -> TestResult {
    let device = 1;
    for record_keys in [&b"e"[..], b"k", b"ek"] {
        let mut cluster = start_cluster_with(create_config(1, 1))?;
        // The second call fills another history segment.
        confirm_writes(&mut cluster, 5)?;
        confirm_writes(&mut cluster, 5)?;
        cluster.isolate_nodes(&[device]);
        let write = save_operations(&mut cluster, device, &[PUT])?;
        confirm_roles(&mut cluster, 0, &[(device, &[])])?;
        for key in record_keys {
            cluster.delete_record(device, &[*key]);
        }
        restart_without_history(&mut cluster, device)?;
        // The previous link times out, and loses the batch that it had queued.
        run_seconds(&mut cluster, 30)?;
        let status = get_status(&cluster, device);
        assert!(status.checkpoint_count < 10, "{status:?}");
        cluster.heal_network();
        wait_until_confirmed(&mut cluster, write)?;
    }
    Ok(())
}

#[test]
fn a_device_without_receiver_records_uploads_nothing_to_the_stolen_key_of_a_removed_hub() {
    use kumo_sync::replication::{Message, Status};

    let (removed_hub, device) = (2, 3);
    let prepare_cluster = || -> Result<Cluster, Violation> {
        let mut cluster = start_cluster_with(create_config(3, 1))?;
        confirm_writes(&mut cluster, 5)?;
        confirm_writes(&mut cluster, 5)?;
        cluster.stop_node(removed_hub, false);
        confirm_roles(&mut cluster, 0, &[(removed_hub, &[])])?;
        confirm_writes(&mut cluster, 5)?;
        cluster.isolate_nodes(&[device, removed_hub]);
        save_operations(&mut cluster, device, &[PUT])?;
        cluster.delete_record(device, b"e");
        restart_without_history(&mut cluster, device)?;
        cluster.start_node(removed_hub)?;
        run_seconds(&mut cluster, 30)?;
        Ok(cluster)
    };
    let mut cluster = prepare_cluster().map_err(|error| error.property).unwrap();
    let false_report = Status {
        is_receiver_removed: true,
        ..Status::default()
    };
    cluster.inject_message(removed_hub, &Message::Status(false_report));
    run_seconds(&mut cluster, 5).unwrap();
}

#[test]
fn a_device_that_loses_the_checkpoint_of_a_removal_sends_the_removed_device_no_write() -> TestResult
{
    let (device, removed_device, member) = (1, 2, 3);
    let mut cluster = start_cluster_with(create_config(1, 3))?;
    confirm_writes(&mut cluster, 5)?;
    confirm_writes(&mut cluster, 5)?;
    cluster.stop_node(removed_device, false);
    cluster.stop_node(member, false);
    confirm_roles(&mut cluster, 0, &[(removed_device, &[])])?;
    confirm_writes(&mut cluster, 5)?;
    cluster.isolate_nodes(&[device, removed_device, member]);
    restart_without_history(&mut cluster, device)?;
    assert!(get_status(&cluster, device).checkpoint_count < 10);
    cluster.start_node(removed_device)?;
    let write = save_operations(&mut cluster, device, &[PUT])?;
    run_seconds(&mut cluster, 60)?;
    assert_eq!(find_receipt(&cluster, removed_device, write), None);

    cluster.stop_node(removed_device, false);
    restart_node(&mut cluster, member, false)?;
    cluster.run_until(TIMEOUT, |cluster| {
        find_receipt(cluster, member, write).is_some()
    })
}

fn build_log_record_key(cluster: &Cluster, write: WriteId) -> Vec<u8> {
    let WriteState::Saved(id) = *cluster.get_write_state(write) else {
        panic!("{write:?} is not saved");
    };
    [&b"p"[..], &id.log.0].concat()
}

/// Saves a write in each of four processes of device 2, which then loses their dependency and the records of the
/// logs at `lost_indexes`. The files with `deleted_prefixes` are lost too.
fn lose_log_records(
    lost_indexes: &[usize],
    deleted_prefixes: &[&str],
) -> Result<(Cluster, Vec<WriteId>), Violation> {
    let (mut cluster, device) = (start_cluster_with(create_config(2, 1))?, 2);
    confirm_writes(&mut cluster, 11)?;
    cluster.isolate_nodes(&[device]);
    let mut writes = Vec::new();
    for index in 0..4 {
        cluster.set_clock_offset(device, -HOUR_MS * index);
        writes.push(save_operations(&mut cluster, device, &[PUT])?);
        restart_node(&mut cluster, device, false)?;
    }
    for &index in lost_indexes {
        match index + 1 == writes.len() {
            true => cluster.delete_record(device, b"l"),
            false => cluster.delete_record(device, &build_log_record_key(&cluster, writes[index])),
        }
    }
    for prefix in deleted_prefixes {
        cluster.delete_file(device, prefix);
    }
    restart_without_history(&mut cluster, device)?;
    Ok((cluster, writes))
}

#[test]
fn a_node_restores_the_records_of_its_logs_from_the_mirror() -> TestResult {
    for lost_indexes in [
        &[0][..],
        &[1],
        &[2],
        &[3],
        &[1, 2],
        &[0, 1, 2],
        &[0, 1, 2, 3],
    ] {
        let (mut cluster, writes) = lose_log_records(lost_indexes, &[])?;
        for write in &writes {
            assert!(
                is_staged_in_view(&cluster, 2, *write),
                "the view lacks {write:?} without the records {lost_indexes:?}"
            );
        }
        assert_order(&cluster, 2, &writes);
        for &index in lost_indexes {
            let key = match index + 1 == writes.len() {
                true => b"l".to_vec(),
                false => build_log_record_key(&cluster, writes[index]),
            };
            assert!(cluster.get_storage(2).unwrap().get_record(&key).is_some());
        }
        finish_scenario(&mut cluster)?;
        assert_order(&cluster, 0, &writes);
    }
    Ok(())
}

/// Its loss makes the node report damage, as a damaged record does, and takes no entry.
const SYNCED_END_PATH: &str = "integrity/synced-end";

#[test]
fn a_node_shows_its_staged_writes_although_their_records_and_the_mirror_are_lost() -> TestResult {
    for lost_indexes in [&[3][..], &[2, 3], &[0, 3], &[0, 1, 2, 3]] {
        let (mut cluster, mut writes) = lose_log_records(lost_indexes, &[SYNCED_END_PATH])?;
        writes.push(save_operations(&mut cluster, 2, &[PUT])?);
        for write in &writes {
            assert!(
                is_staged_in_view(&cluster, 2, *write),
                "the view lacks {write:?} without the records {lost_indexes:?}"
            );
        }
        assert_order(&cluster, 2, &writes);
        finish_scenario(&mut cluster)?;
        assert_order(&cluster, 0, &writes);
    }
    Ok(())
}
