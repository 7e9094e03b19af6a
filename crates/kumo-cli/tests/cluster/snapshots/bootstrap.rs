//! Empty devices.

use std::sync::Arc;

use kumo_store::{DiskFileSystem, snapshot::SnapshotStore};

use super::{HUB, TestCluster, WIDE_KEY_COUNT, WIDE_VALUE_DIGITS};
use crate::support::wait_until;

const RESIDENT: usize = 1;
const JOINER: usize = 2;

/// Returns a cluster whose joiner has bootstrapped beside the resident, and the size of the snapshot.
fn join_beside_resident() -> (TestCluster, u64) {
    let test = TestCluster::start(1, 1, 2);
    test.start_node(RESIDENT);
    test.wait_for_same_view(RESIDENT);
    let snapshot_bytes = test.write_wide_view();
    test.wait_for_same_view(RESIDENT);
    test.start_node(JOINER);
    test.wait_for_same_view(JOINER);
    (test, snapshot_bytes)
}

#[test]
fn an_empty_device_downloads_from_its_camp_and_then_works_offline() {
    let (test, snapshot_bytes) = join_beside_resident();
    assert_eq!(test.count_fast_forwards(JOINER), 1);
    let uplink_bytes = test.cluster.get_emulator().get_node_uplink_bytes(JOINER);
    assert!(uplink_bytes < snapshot_bytes / 10, "{uplink_bytes}");

    let list_rows = |node| test.run_task(test.cluster.get_client(node).list_items("/v1/kv"));
    let expected: Vec<serde_json::Value> = list_rows(HUB);
    test.cluster.stop_nodes(test.cluster.list_nodes());
    test.start_node(JOINER);
    test.get_confirmed_digest(JOINER);
    assert!(list_rows(JOINER) == expected);
    let receipt = test.write_operation(JOINER, &super::build_increment("count"));
    assert_eq!(
        (&*receipt.status, &*receipt.outcome),
        ("tentative", "applied")
    );
}

#[test]
fn a_bad_chunk_in_the_camp_is_fetched_from_a_hub() {
    let test = TestCluster::start(1, 1, 2);
    test.write_wide_view();
    // The resident starts from the snapshot too. If it had the earlier history, the joiner could replay
    // that during the repair, and never need the chunk.
    for node in [RESIDENT, JOINER] {
        test.start_node(node);
        test.wait_for_same_view(node);
        assert_eq!(test.count_fast_forwards(node), 1);
    }
    let file_system = DiskFileSystem::open(test.get_data_path(RESIDENT, "")).unwrap();
    let store = SnapshotStore::new(Arc::new(file_system));
    test.wait_for_snapshot(RESIDENT, 1);
    let hashes = store.read_committed().unwrap().unwrap().manifest.row_chunks;
    let path = test.get_data_path(RESIDENT, &format!("snapshot/{}", hashes[1]));
    let expected = std::fs::read(&path).unwrap();
    let count_commits = || test.find_log_lines(RESIDENT, "stored a snapshot").len();
    for has_valid_checksum in [true, false] {
        let commit_count = count_commits();
        test.wipe_node(JOINER);
        if has_valid_checksum {
            let other_bytes = store.read_compressed(&hashes[0]).unwrap();
            store.write_compressed(&hashes[1], &other_bytes).unwrap();
        } else {
            let mut bytes = expected.clone();
            *bytes.last_mut().unwrap() ^= 1;
            std::fs::write(&path, bytes).unwrap();
        }
        // The joiner would otherwise download from the hub if the resident is slow to answer.
        let emulator = test.cluster.get_emulator();
        emulator.set_partition(&[vec![HUB]]);
        test.start_node(JOINER);
        wait_until("the joiner has the resident's status", || {
            test.get_count(JOINER, "/known_checkpoint_count") > 0
        });
        emulator.set_partition(&[]);
        test.wait_for_same_view(JOINER);
        assert_eq!(test.count_fast_forwards(JOINER), 1);
        wait_until("the resident has replaced its chunk", || {
            std::fs::read(&path).is_ok_and(|actual| actual == expected)
        });
        // Until then, it offers the next joiner no snapshot.
        wait_until("the resident has committed the repaired snapshot", || {
            count_commits() > commit_count
        });
    }
}

#[test]
fn thirty_empty_devices_download_once_between_them() {
    let test = TestCluster::start(1, 1, 30);
    let snapshot_bytes = test.write_wide_view();
    test.cluster.get_emulator().set_shaping(true);
    test.run_task(test.cluster.start_nodes(test.cluster.list_devices()));
    (test.cluster.list_devices()).for_each(|device| test.wait_for_same_view(device));
    let received_bytes = (test.cluster.get_emulator().get_uplink_bytes("camp-00")).received;
    let get_device_bytes = |device| test.cluster.get_emulator().get_node_uplink_bytes(device);
    let device_bytes = Vec::from_iter(test.cluster.list_devices().map(get_device_bytes));
    // A link that is measured as slow carries a row stream, which is little more than the values' entropy.
    let min_bytes = WIDE_KEY_COUNT * WIDE_VALUE_DIGITS as u64 * 2 / 5;
    assert!(
        (min_bytes..snapshot_bytes * 2).contains(&received_bytes),
        "{received_bytes} for a snapshot of {snapshot_bytes}; by device: {device_bytes:?}"
    );
}
