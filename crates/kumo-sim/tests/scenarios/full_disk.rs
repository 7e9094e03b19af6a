//! A node whose disk is full.

use kumo_log::{Hash, LogWriter};
use kumo_replica::{ConfirmerState, RequestError};
use kumo_sim::{Cluster, NodeId, WriteState};

use crate::snapshot_rows::format_large_put;
use crate::support::*;

const HUB: NodeId = 0;
const DEVICE: NodeId = 1;

fn reports_full_disk(cluster: &Cluster) -> bool {
    let problems = get_status(cluster, DEVICE).problems;
    problems
        .iter()
        .any(|problem| problem.contains("the disk is full"))
}

#[test]
fn a_full_disk_is_reported_and_pauses_downloads_until_there_is_space() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    cluster.set_free_bytes(DEVICE, Some(100));
    let build_put = |index: u32| {
        let value = Hash::compute("incompressible value", &[&index.to_le_bytes()]);
        format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
    };
    save_operations(&mut cluster, HUB, &Vec::from_iter((0..1000).map(build_put)))?;
    run_seconds(&mut cluster, 5)?;
    let previous_bytes = cluster.statistics().message_bytes;
    for _ in 0..10 {
        save_operations(&mut cluster, HUB, &[PUT; 100])?;
        run_seconds(&mut cluster, 10)?;
        assert!(reports_full_disk(&cluster));
    }
    let byte_count = cluster.statistics().message_bytes - previous_bytes;
    assert!(byte_count < 1000 * size_of::<Hash>() as u64, "{byte_count}");

    cluster.set_free_bytes(DEVICE, None);
    run_seconds(&mut cluster, 5)?;
    assert!(!reports_full_disk(&cluster));
    assert_eq!(
        read_view(&cluster, DEVICE).digest(),
        read_view(&cluster, HUB).digest()
    );
    finish_scenario(&mut cluster)
}

#[test]
fn a_follower_retries_a_refused_commit_only_once_there_is_space() -> TestResult {
    let mut max_refused_count = 0;
    for free_bytes in (0..2000).step_by(100) {
        let mut cluster = start_cluster(3, 0)?;
        let leader = find_leader(&cluster);
        let follower = (leader + 1) % 3;
        cluster.set_free_bytes(follower, Some(free_bytes));
        for _ in 0..3 {
            confirm_write(&mut cluster, leader)?;
            run_seconds(&mut cluster, 1)?;
        }
        max_refused_count = max_refused_count.max(cluster.count_refused_commits(follower));

        cluster.set_free_bytes(follower, None);
        run_seconds(&mut cluster, 5)?;
        assert_eq!(
            read_view(&cluster, follower).digest(),
            read_view(&cluster, leader).digest()
        );
    }
    assert_eq!(max_refused_count, 1);
    Ok(())
}

#[test]
fn a_full_disk_does_not_make_a_bundle_invalid() -> TestResult {
    let mut cluster = start_cluster(1, 1)?;
    let mut writer = LogWriter::new(
        cluster.get_keypair(HUB).clone(),
        *cluster.chain().database(),
        Default::default(),
    );
    let batch = sign_operation(&mut writer, &[], b"operation");
    cluster.set_free_bytes(DEVICE, Some(0));
    let result = cluster.import_batch(DEVICE, &batch)?;
    assert!(
        matches!(result, Err(RequestError::Storage(_))),
        "{result:?}"
    );
    cluster.set_free_bytes(DEVICE, None);
    assert_eq!(cluster.import_batch(DEVICE, &batch)?, Ok(()));
    Ok(())
}

/// "A full disk" and "Writes have stopped" of `docs/operations.md`, on a hub and on a pruned device.
#[test]
fn the_recipes_for_a_failing_disk_keep_the_writes_of_a_pruned_device() -> TestResult {
    use crate::snapshots::{count_fast_forwards, create_config, write_history};
    const PRUNED_DEVICE: NodeId = 3;
    let mut cluster = start_cluster_with(create_config(1))?;
    cluster.stop_node(PRUNED_DEVICE, false);
    write_history(&mut cluster, 40)?;
    cluster.converge()?;
    assert!(count_fast_forwards(&cluster, PRUNED_DEVICE) > 0);
    for (node, is_full) in [
        (HUB, true),
        (HUB, false),
        (PRUNED_DEVICE, true),
        (PRUNED_DEVICE, false),
    ] {
        cluster.isolate_nodes(&[PRUNED_DEVICE]);
        run_seconds(&mut cluster, 5)?;
        let offline_write = save_operations(&mut cluster, PRUNED_DEVICE, &[PUT])?;
        match is_full {
            true => cluster.set_free_bytes(node, Some(0)),
            false => cluster.fail_next_sync(node),
        }
        let puts = (0..1000_u32).map(|index| {
            let value = Hash::compute("incompressible value", &[&index.to_le_bytes()]);
            format!(r#"{{"type":"kv.put","key":"k","value":"{value}"}}"#)
        });
        save_operations(&mut cluster, 1, &Vec::from_iter(puts))?;
        cluster.heal_network();
        run_seconds(&mut cluster, 30)?;
        if is_full {
            assert!(
                get_status(&cluster, node)
                    .problems
                    .concat()
                    .contains("the disk is full")
            );
            assert!(cluster.get_view(node).is_some());
            cluster.set_free_bytes(node, None);
        } else {
            // The simulator ends a process whose writes have stopped.
            assert!(cluster.get_status(node).is_none());
            cluster.start_node(node)?;
        }
        run_seconds(&mut cluster, 32)?;
        assert!(
            !get_status(&cluster, node)
                .problems
                .concat()
                .contains("the disk is full")
        );
        confirm_write(&mut cluster, node)?;
        wait_until_confirmed(&mut cluster, offline_write)?;
    }
    finish_scenario(&mut cluster)
}

#[test]
fn a_hub_that_found_a_loss_on_a_full_disk_stays_current_after_its_recovery() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    let get_state = |cluster: &Cluster| get_status(cluster, HUB).confirmer_state;
    confirm_write(&mut cluster, HUB)?;
    // Without a recovery, the loss must outlast the restart.
    for (can_recover, expected) in [
        (false, ConfirmerState::Recovering),
        (true, ConfirmerState::Current),
    ] {
        cluster.delete_file(HUB, "integrity/synced-end");
        cluster.isolate_nodes(&[HUB]);
        // The least space with which the hub starts.
        let mut free_bytes = 0;
        while cluster.get_status(HUB).is_none() {
            cluster.set_free_bytes(HUB, Some(free_bytes));
            cluster.start_node(HUB)?;
            free_bytes += 10;
        }
        cluster.set_free_bytes(HUB, None);
        run_seconds(&mut cluster, 40)?;
        if can_recover {
            cluster.converge()?;
            cluster.isolate_nodes(&[HUB]);
        }
        cluster.stop_node(HUB, false);
        cluster.start_node(HUB)?;
        run_seconds(&mut cluster, 10)?;
        assert_eq!(get_state(&cluster), Some(expected));
        cluster.converge()?;
    }
    finish_scenario(&mut cluster)
}

/// The follower announces its entry instead of pushing it, so the leader never refuses a download.
#[test]
fn a_leader_whose_full_disk_pauses_downloads_resigns() -> TestResult {
    let mut cluster = start_cluster(3, 0)?;
    let leader = find_leader(&cluster);
    let follower = (leader + 1) % 3;
    cluster.set_free_bytes(leader, Some(100_000));
    let puts = Vec::from_iter((0..100).map(|key| format_large_put(key, key)));
    let large_write = cluster.write_operations(leader, &puts, false)?;
    let state = wait_for_reply(&mut cluster, large_write)?;
    assert!(matches!(state, WriteState::Refused(_)), "{state:?}");

    cluster.isolate_nodes(&[follower]);
    run_seconds(&mut cluster, 5)?;
    let write = save_operations(&mut cluster, follower, &[PUT])?;
    cluster.heal_network();
    run_seconds(&mut cluster, 10)?;
    assert!(cluster.is_confirmed(write));
    assert_ne!(find_leader(&cluster), leader);
    cluster.set_free_bytes(leader, None);
    finish_scenario(&mut cluster)
}
