//! Devices that return with an old view.

use kumo_cluster::client::Receipt;
use reqwest::Method;

use super::{HUB, TestCluster, WIDE_KEY_COUNT, WIDE_VALUE_DIGITS, build_increment};
use crate::support::wait_until;

const DEVICE: usize = 1;

/// Returns a cluster whose device was killed before the hub wrote the wide view, and that view's size.
fn leave_device_behind() -> (TestCluster, u64) {
    let test = TestCluster::start(1, 1, 1);
    test.start_node(DEVICE);
    test.wait_for_same_view(DEVICE);
    test.cluster.stop_nodes([DEVICE]);
    let snapshot_bytes = test.write_wide_view();
    (test, snapshot_bytes)
}

/// Waits until the status shows a download with more than `min_count` of its chunks, but not all.
fn wait_for_partial_download(test: &TestCluster, min_count: u64) -> u64 {
    let mut stored_count = 0;
    wait_until("the download has progressed", || {
        let download = test.get_status(DEVICE)["snapshot_download"].take();
        stored_count = download["stored_chunk_count"].as_u64().unwrap_or(0);
        stored_count > min_count && Some(stored_count) < download["chunk_count"].as_u64()
    });
    stored_count
}

#[test]
fn a_device_replays_or_fetches_the_changed_chunks_whichever_has_fewer_bytes() {
    let (test, snapshot_bytes) = leave_device_behind();
    let rejoin = || {
        test.start_node(DEVICE);
        test.wait_for_same_view(DEVICE);
        let result = (
            test.count_fast_forwards(DEVICE),
            test.get_count(DEVICE, "/bytes_received"),
        );
        test.cluster.stop_nodes([DEVICE]);
        result
    };
    assert_eq!(rejoin().0, 1);

    test.write_until_snapshot(1, 1, WIDE_VALUE_DIGITS);
    let (fast_forward_count, received_bytes) = rejoin();
    assert_eq!(fast_forward_count, 1);
    assert!(received_bytes < snapshot_bytes / 2, "{received_bytes}");
    let last_build = test.find_log_lines(HUB, "built a snapshot").pop().unwrap();
    let (_, rest) = last_build.split_once("scanned_row_count=").unwrap();
    let scanned_row_count: u64 = rest.split(' ').next().unwrap().parse().unwrap();
    assert!(scanned_row_count < WIDE_KEY_COUNT / 2, "{last_build}");

    test.write_until_snapshot(1, 1, 1);
    let (fast_forward_count, received_bytes) = rejoin();
    assert_eq!(fast_forward_count, 0);
    assert!(received_bytes < snapshot_bytes / 2, "{received_bytes}");
}

#[test]
fn a_killed_download_resumes_and_every_restart_shows_the_old_view_or_the_new_one() {
    let (test, snapshot_bytes) = leave_device_behind();
    // A whole download has at least the entropy of the values. `snapshot_bytes` may include the previous snapshot.
    let download_bytes = snapshot_bytes.min(WIDE_KEY_COUNT * WIDE_VALUE_DIGITS as u64 / 2);
    let (new_digest, emulator) = (test.get_confirmed_digest(HUB), test.cluster.get_emulator());
    let restart_offline = || {
        test.cluster.stop_nodes([DEVICE]);
        emulator.set_partition(&[vec![DEVICE]]);
        test.start_node(DEVICE);
        let digest = test.get_confirmed_digest(DEVICE);
        emulator.set_partition(&[]);
        digest
    };
    emulator.set_shaping(true);
    let old_digest = restart_offline();
    assert!(old_digest.length < new_digest.length);
    wait_until("a quarter of the download has arrived", || {
        test.get_count(DEVICE, "/bytes_received") > download_bytes / 4
    });
    let stored_count = wait_for_partial_download(&test, 2);
    assert_eq!(restart_offline(), old_digest);
    assert!(wait_for_partial_download(&test, 0) >= stored_count);

    for step in [
        "stored a snapshot",
        "fast-forwarded to",
        "installed a snapshot",
    ] {
        let is_done = || test.get_confirmed_digest(DEVICE) == new_digest;
        wait_until(step, || {
            !test.find_log_lines(DEVICE, step).is_empty() || is_done()
        });
        if step == "stored a snapshot" {
            let received_bytes = test.get_count(DEVICE, "/bytes_received");
            assert!(received_bytes < download_bytes / 10 * 9, "{received_bytes}");
        }
        let digest = restart_offline();
        assert!([&old_digest, &new_digest].contains(&&digest), "{digest:?}");
    }
    test.wait_for_same_view(DEVICE);
}

#[test]
fn a_device_reads_and_writes_during_a_fast_forward_and_each_of_its_writes_appears_once() {
    let (test, _) = leave_device_behind();
    let emulator = test.cluster.get_emulator();
    let mut receipts = Vec::new();
    let mut write_and_read = || {
        receipts.push(test.write_operation(DEVICE, &build_increment("count")));
        let row = test.get_json(DEVICE, "/v1/kv/count").unwrap();
        assert_eq!(row["value"], receipts.len());
        let first_receipt = test.get_json(DEVICE, &format!("/v1/operations/{}", receipts[0].id));
        assert_eq!(first_receipt.unwrap()["outcome"], "applied");
    };
    emulator.set_shaping(true);
    emulator.set_partition(&[vec![DEVICE]]);
    test.start_node(DEVICE);
    test.get_confirmed_digest(DEVICE);
    write_and_read();
    emulator.set_partition(&[]);
    wait_for_partial_download(&test, 0);
    write_and_read();

    // The hub confirms both writes, and the device's next snapshot includes them.
    wait_until("the hub has confirmed the writes", || {
        let row = test.get_json(HUB, "/v1/kv/count?view=confirmed");
        row.is_ok_and(|row| row["value"] == 2)
    });
    emulator.set_partition(&[vec![DEVICE]]);
    emulator.disconnect_partitioned();
    write_and_read();
    let length = test.write_until_snapshot(1, WIDE_KEY_COUNT, WIDE_VALUE_DIGITS);
    emulator.set_partition(&[]);
    wait_until("the device has fast-forwarded", || {
        write_and_read();
        test.get_count(DEVICE, "/confirmed_length") >= length
    });
    test.wait_for_same_view(DEVICE);

    assert!(test.count_fast_forwards(DEVICE) > 0);
    let row = test.get_json(HUB, "/v1/kv/count?view=confirmed").unwrap();
    assert_eq!(row["value"], receipts.len());
    for Receipt { id, .. } in &receipts {
        let [expected, actual] = [HUB, DEVICE]
            .map(|node| test.run_task(test.cluster.get_client(node).wait_for_confirmation(id)));
        assert_eq!(
            (actual.position, actual.outcome),
            (expected.position, expected.outcome)
        );
    }
}

#[test]
fn a_skipped_receipt_is_a_retryable_error_until_a_confirmer_supplies_it() {
    const SUPPLIER: usize = 2;
    let test = TestCluster::start(1, 1, 2);
    let [hub, device] = [HUB, DEVICE].map(|node| test.cluster.get_client(node));
    let write_with_key = || {
        let request = device.build_write(&build_increment("count").to_string(), "");
        let response = device.fetch_json::<Receipt>(request.header("Idempotency-Key", "first"));
        (test.runtime.block_on(response)).map_err(|error| error.get_status())
    };
    test.start_node(DEVICE);
    test.wait_for_same_view(DEVICE);
    test.cluster.get_emulator().set_partition(&[vec![DEVICE]]);
    let id = write_with_key().unwrap().id;

    // A bundle carries the write to the hub, so the device cannot see its confirmation.
    let bundle = test.run_task(device.fetch_body(device.build_request(Method::GET, "/v1/bundle")));
    test.cluster.stop_nodes([DEVICE]);
    test.cluster.get_emulator().set_partition(&[]);
    test.run_task(hub.fetch_body(hub.build_request(Method::POST, "/v1/bundle").body(bundle)));
    let expected = test.run_task(hub.wait_for_confirmation(&id));
    let length = test.write_until_snapshot(1, WIDE_KEY_COUNT, WIDE_VALUE_DIGITS);
    test.start_node(SUPPLIER);
    test.wait_for_same_view(SUPPLIER);
    test.cluster.stop_nodes([HUB]);

    test.start_node(DEVICE);
    test.run_task(device.wait_for_confirmed_length(length));
    let path = format!("/v1/operations/{id}");
    assert_eq!(test.get_json(DEVICE, &path), Err(Some(503)));
    assert_eq!(write_with_key().err(), Some(Some(503)));

    test.start_node(HUB);
    wait_until("the receipt is answered", || {
        test.get_json(DEVICE, &path).is_ok()
    });
    let actual = write_with_key().unwrap();
    assert_eq!((actual.id, actual.position), (id, expected.position));
    test.wait_for_same_view(DEVICE);
    assert_eq!(test.get_json(HUB, "/v1/kv/count").unwrap()["value"], 1);
}
