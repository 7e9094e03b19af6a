//! Damage to the WAL alone takes none of a node's own writes.

use kumo_replica::RequestError;
use kumo_sim::{ClusterConfig, NodeId, WriteState};

use crate::support::*;

const HUB: NodeId = 1;
const DEVICE: NodeId = 3;
/// No codec shortens these keys, so each occurs in the WAL.
const KEYS: [&str; 4] = ["Zq7#xW", "Jv3%kP", "Yb8&mQ", "Xc5@nR"];

#[test]
fn a_damaged_write_is_restored_with_its_id_its_position_and_its_idempotency_key() -> TestResult {
    for (node, damaged_key) in [HUB, DEVICE]
        .into_iter()
        .flat_map(|node| KEYS.map(|key| (node, key)))
    {
        let mut cluster = start_cluster(3, 1)?;
        cluster.isolate_nodes(&[node]);
        let mut writes = Vec::new();
        for keys in KEYS.chunks(2) {
            restart_node(&mut cluster, node, false)?;
            for key in keys {
                let operation = format!(r#"{{"type":"kv.put","key":"{key}","value":1}}"#);
                writes.push(save_operations(&mut cluster, node, &[operation])?);
            }
        }
        assert!(cluster.damage_bytes(node, "wal/", damaged_key.as_bytes()));
        restart_node(&mut cluster, node, true)?;
        let problems = get_status(&cluster, node).problems.concat();
        assert!(problems.contains("own writes are complete"), "{problems}");
        assert!(!problems.contains("missing writes"), "{problems}");
        for &write in &writes {
            assert!(find_receipt(&cluster, node, write).is_some());
            let expected = cluster.get_write_state(write).clone();
            assert!(matches!(expected, WriteState::Saved(_)));
            cluster.retry_write(write)?;
            assert_eq!(wait_for_reply(&mut cluster, write)?, expected);
        }
        writes.push(save_operations(&mut cluster, node, &[PUT])?);
        cluster.heal_network();
        wait_until_confirmed(&mut cluster, writes[KEYS.len()])?;
        finish_scenario(&mut cluster)?;
        let get_position = |write| find_receipt(&cluster, 0, write).unwrap().position;
        assert!(writes.into_iter().map(get_position).is_sorted());
    }
    Ok(())
}

#[test]
fn every_write_that_is_acknowledged_before_the_disk_fills_survives_the_loss_of_the_wal()
-> TestResult {
    for free_bytes in (0..2000).step_by(150) {
        let mut config = ClusterConfig::new(3, 1);
        // The mirror grows in steps of a fraction of this.
        config.storage.wal_segment_bytes = 4096;
        let mut cluster = start_cluster_with(config)?;
        cluster.isolate_nodes(&[DEVICE]);
        let mut writes = vec![save_operations(&mut cluster, DEVICE, &[PUT])?];
        cluster.set_free_bytes(DEVICE, Some(free_bytes));
        loop {
            let write = cluster.write_operations(DEVICE, &[PUT], true)?;
            match wait_for_reply(&mut cluster, write)? {
                WriteState::Saved(_) => writes.push(write),
                WriteState::Refused(RequestError::Storage(_)) => break,
                state => panic!("the write is neither saved nor refused: {state:?}"),
            }
        }
        cluster.delete_file(DEVICE, "wal/");
        cluster.set_free_bytes(DEVICE, None);
        restart_node(&mut cluster, DEVICE, true)?;
        for write in writes {
            assert!(
                find_receipt(&cluster, DEVICE, write).is_some(),
                "{write:?} is lost with {free_bytes} free bytes"
            );
        }
        finish_scenario(&mut cluster)?;
    }
    Ok(())
}

#[test]
fn a_retry_is_not_acknowledged_while_a_full_disk_keeps_its_write_out_of_the_mirror() -> TestResult {
    let mut cluster = start_cluster(3, 1)?;
    cluster.isolate_nodes(&[DEVICE]);
    save_operations(&mut cluster, DEVICE, &[PUT])?;
    // The process crashes after the WAL's write and fsync.
    cluster.crash_after_calls(DEVICE, 2, false);
    let write = cluster.write_operations(DEVICE, &[PUT], true)?;
    assert_eq!(wait_for_reply(&mut cluster, write)?, WriteState::Unknown);
    // An intact mirror has space for that write, and a damaged one must be replaced.
    assert!(cluster.damage_bytes(DEVICE, "integrity/", b"node-0"));
    cluster.set_free_bytes(DEVICE, Some(500));
    restart_node(&mut cluster, DEVICE, false)?;
    assert_eq!(get_status(&cluster, DEVICE).own_unconfirmed_count, 2);
    cluster.retry_write(write)?;
    assert_eq!(wait_for_reply(&mut cluster, write)?, WriteState::Unknown);
    let new_write = cluster.write_operations(DEVICE, &[PUT], true)?;
    let state = wait_for_reply(&mut cluster, new_write)?;
    assert!(
        matches!(state, WriteState::Refused(RequestError::Storage(_))),
        "{state:?}"
    );
    let status = get_status(&cluster, DEVICE);
    assert_eq!(status.own_unconfirmed_count, 2);
    assert!(status.problems.concat().contains("free bytes to repair"));

    cluster.set_free_bytes(DEVICE, None);
    cluster.retry_write(write)?;
    let state = wait_for_reply(&mut cluster, write)?;
    assert!(matches!(state, WriteState::Saved(_)), "{state:?}");
    cluster.delete_file(DEVICE, "wal/");
    restart_node(&mut cluster, DEVICE, true)?;
    assert!(find_receipt(&cluster, DEVICE, write).is_some());
    finish_scenario(&mut cluster)
}

#[test]
fn a_device_that_has_lost_its_genesis_record_shows_its_mirrored_write() -> TestResult {
    let (cluster, [device, neighbour]) = (&mut start_cluster(1, 2)?, [1, 2]);
    cluster.isolate_nodes(&[device, neighbour]);
    save_operations(cluster, neighbour, &[PUT])?;
    run_seconds(cluster, 20)?;
    let write = save_operations(cluster, device, &[PUT])?;
    cluster.stop_node(neighbour, false);
    cluster.delete_file(device, "wal/");
    cluster.delete_file(device, "history/");
    assert!(cluster.damage_bytes(device, "integrity/", b"node-0"));
    cluster.start_node(device)?;
    assert!(cluster.get_storage(device).unwrap().chain().is_none());
    cluster.heal_network();
    run_seconds(cluster, 30)?;
    assert!(is_staged_in_view(cluster, device, write));
    finish_scenario(cluster)
}

#[test]
fn a_removed_device_that_has_only_its_mirror_uploads_its_write() -> TestResult {
    let (cluster, device) = (&mut start_cluster(1, 1)?, 1);
    cluster.isolate_nodes(&[device]);
    let write = save_operations(cluster, device, &[PUT])?;
    confirm_roles(cluster, 0, &[(device, &[])])?;
    cluster.delete_file(device, "wal/");
    cluster.delete_file(device, "history/");
    cluster.start_node(device)?;
    cluster.heal_network();
    wait_until_confirmed(cluster, write)
}
