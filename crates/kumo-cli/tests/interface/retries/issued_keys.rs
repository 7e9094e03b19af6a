//! Superseded keys, late uses, and retries of unconfirmed attempts.

use super::*;

#[test]
fn only_one_of_a_write_and_its_superseding_write_counts_after_a_wipe() {
    let (hub, mut device) = start_pair("6", &[]);
    let [original, edited] = [40, 45].map(|quantity| build_receive("north", "rice", quantity));
    let [saved, superseded, unused] = [(); 3].map(|()| issue_key(&device, &original));
    post_with_key(&device, &saved, &original).expect_ok();
    post_with_key(&device, &format!("{superseded};supersede"), &edited).expect_ok();
    device.wait_for_same_view(&hub);
    wipe_node(&mut device, &hub);

    for (key, body) in [
        (format!("{saved};supersede"), &edited),
        (superseded, &original),
    ] {
        post_with_key(&device, &key, body).assert_error(
            422,
            "idempotency_mismatch",
            "another body",
        );
    }
    // Only a peer that the device has not reached could have the write of `unused`.
    wait_until_loss_ends(&device);
    post_with_key(&device, &format!("{unused};supersede"), &edited).assert_error(
        409,
        "retry_undecidable",
        "",
    );
    let new_key = issue_key(&device, &original);
    post_with_key(&device, &format!("{new_key};supersede"), &edited).expect_ok();
    device.wait_for_same_view(&hub);
    assert_rice(&hub, 40 + 45 + 45);
}

#[test]
fn a_wiped_device_recognizes_the_retry_of_a_superseding_write() {
    let (hub, mut device) = start_pair("6", &[]);
    let [original, edited] = [40, 45].map(|quantity| build_receive("north", "rice", quantity));
    let key = format!("{};supersede", issue_key(&device, &original));
    post_with_key(&device, &key, &edited).expect_ok();
    device.wait_for_same_view(&hub);
    wipe_node(&mut device, &hub);
    wait_until_loss_ends(&device);

    post_with_key(&device, &key, &edited).expect_ok();
    device.wait_for_same_view(&hub);
    assert_rice(&hub, 45);
}

#[test]
fn the_original_of_an_undecidable_superseding_write_is_undecidable_too() {
    let (hub, mut device) = start_pair("6", &[]);
    let [original, edited] = [40, 45].map(|quantity| build_receive("north", "rice", quantity));
    let key = issue_key(&device, &original);
    wipe_node(&mut device, &hub);
    wait_until_loss_ends(&device);

    let response = post_with_key(&device, &format!("{key};supersede"), &edited);
    response.assert_error(409, "retry_undecidable", "");
    post_with_key(&device, &key, &original).assert_error(409, "retry_undecidable", "");
    assert!(device.terminate());
    device.start(&["--peer", &hub.listen_address]);
    device.wait_for_same_view(&hub);
    post_with_key(&device, &key, &original).assert_error(409, "retry_undecidable", "");
}

#[test]
fn a_retry_of_an_unconfirmed_attempt_gets_the_receipt_of_that_attempt() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let mut peer = hub.start_member("peer", &["writer"]);
    device.wait_for_same_view(&hub);
    assert!(hub.terminate() && peer.terminate());
    peer.start(&["--peer", &device.listen_address]);
    let operation = build_receive("north", "rice", 10);
    let keys = [issue_key(&device, &operation), "chosen".to_owned()];
    let post_both = |device: &TestNode| {
        (keys.each_ref()).map(|key| post_with_key(device, key, &operation).expect_ok()["id"].take())
    };
    let ids = post_both(&device);
    wait_until("the peer has both attempts", || count_attempts(&peer) == 2);
    assert!(device.terminate());
    std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
    device.start(&["--peer", &peer.listen_address]);
    device.wait_until_ready();
    wait_until("the device has both attempts", || {
        count_attempts(&device) == 2
    });
    assert_eq!(post_both(&device), ids);
    assert_eq!(count_attempts(&device), 2);
}

#[test]
fn a_late_use_of_one_series_leaves_an_old_backlog_of_another_decidable() {
    let (hub, mut device) = start_pair("6", &["--period-entries", "1000"]);
    let operation = build_receive("north", "rice", 10);
    let key = issue_key(&device, &operation);
    assert!(device.terminate());
    device.start(&["--peer", &hub.listen_address]);
    device.wait_for_same_view(&hub);
    post_with_key(&device, &key, &operation).expect_ok();
    device.wait_for_same_view(&hub);
    device.disconnect();
    post_with_key(
        &device,
        &issue_key(&device, &build_addition()),
        &build_addition(),
    )
    .expect_ok();
    start_period(&hub);
    start_period(&hub);
    device.reconnect(&hub);
    assert_eq!(hub.get("/v1/kv/counter").expect_ok()["value"], 1);
    assert_rice(&hub, 10);
}

/// Waits until `device` refuses a write under a client's key without saying that an earlier attempt may be saved.
fn wait_until_loss_ends(device: &TestNode) {
    let issue = crate::support::build_issue("north", "absent", 1);
    wait_until("the device has caught up after its loss", || {
        let response = post_with_key(device, "probe", &issue);
        response.assert_error(409, "insufficient_stock", "");
        response.body["error"]["possibly_saved"] != true
    });
}

#[test]
fn a_wiped_device_does_not_supersede_a_write_that_only_an_unreachable_peer_has() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let mut peer = hub.start_member("peer", &["writer"]);
    device.wait_for_same_view(&hub);
    assert!(hub.terminate() && peer.terminate());
    peer.start(&["--peer", &device.listen_address]);
    let [original, edited] = [40, 45].map(|quantity| build_receive("north", "rice", quantity));
    let key = issue_key(&device, &original);
    post_with_key(&device, &key, &original).expect_ok();
    wait_until("the peer has the write", || count_attempts(&peer) == 1);
    assert!(peer.terminate() && device.terminate());
    std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
    hub.start(&[]);
    device.start(&["--peer", &hub.listen_address]);
    device.wait_until_ready();
    wait_until_loss_ends(&device);

    let response = post_with_key(&device, &format!("{key};supersede"), &edited);
    response.assert_error(409, "retry_undecidable", "");
    peer.start(&["--peer", &hub.listen_address]);
    wait_until("the hub has the write", || count_attempts(&hub) == 1);
    assert_rice(&hub, 40);
}

#[test]
fn a_merge_lists_the_later_of_a_write_and_its_superseding_write_as_a_conflict() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let mut peer = hub.start_member("peer", &["writer"]);
    device.wait_for_same_view(&hub);
    assert!(hub.terminate() && peer.terminate());
    peer.start(&["--peer", &device.listen_address]);
    let post_lines = |device: &TestNode, path: &str, key: &str, lines: &[Value]| {
        let request = device.build_request(Method::POST, path);
        let request = request.header("content-type", "application/x-ndjson");
        let body = crate::support::format_lines(lines);
        send_request(request.header("idempotency-key", key).body(body)).expect_ok()
    };
    // The original's sequence numbers are in two rows.
    let build_lines = |item, quantity| vec![build_receive("north", item, quantity); 1100];
    let [(original_first, first_key), (original_last, last_key)] = ["rice", "salt"].map(|item| {
        let lines = build_lines(item, 1);
        let key = post_lines(&device, "/v1/idempotency-keys", "unused", &lines)["key"].take();
        (lines, key.as_str().unwrap().to_owned())
    });
    for (item, key) in [("rice", &first_key), ("salt", &last_key)] {
        let key = format!("{key};supersede");
        post_lines(&device, "/v1/operations", &key, &build_lines(item, 2)[..3]);
    }
    wait_until("the peer has the superseding writes", || {
        peer.get_quantities("")["north/salt/"] == 6
    });
    assert!(peer.terminate() && device.terminate());
    std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
    hub.start(&[]);
    device.start(&["--peer", &hub.listen_address]);
    device.wait_until_ready();
    wait_until_loss_ends(&device);

    post_lines(&device, "/v1/operations", &first_key, &original_first);
    device.wait_for_same_view(&hub);
    device.disconnect();
    post_lines(&device, "/v1/operations", &last_key, &original_last);
    peer.start(&["--peer", &hub.listen_address]);
    wait_until("the hub has the superseding writes", || {
        hub.get_quantities("?view=confirmed")["north/salt/"] == 6
    });
    device.reconnect(&hub);
    device.wait_for_same_view(&hub);
    assert_eq!(
        hub.get_quantities(""),
        json!({"north/rice/": 1100, "north/salt/": 6})
    );
    let conflicts = hub.get_items("/v1/conflicts?limit=10000");
    assert_eq!(conflicts.as_array().unwrap().len(), 3 + 1100);
}
