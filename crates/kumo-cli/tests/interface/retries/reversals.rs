//! Retries that a wiped device saves before it knows their first attempts.

use super::*;

pub(super) fn count_reversals(node: &TestNode, first_position: u64) -> usize {
    let items = node.get_items(&format!("/v1/history?from={first_position}&limit=10000"));
    let items = items.as_array().unwrap().iter();
    items
        .filter(|item| item["operation"]["type"] == "entry.reverse")
        .count()
}

/// Makes the views forget the keys of `device`.
pub(super) fn displace_keys(device: &TestNode) {
    // A row of fingerprints drops its old ones only at a later request in that row.
    for index in 0..600 {
        let operation = json!({"type": "kv.put", "key": "key", "value": index});
        post_with_key(device, &format!("later-{index}"), &operation).expect_ok();
    }
}

/// Makes the views forget the keys of `device`, stops `hub`, and wipes `device`. Returns the relay from which it has
/// caught up, and the length of the order.
pub(super) fn wipe_device_without_hub(
    hub: &mut TestNode,
    device: &mut TestNode,
) -> (TestNode, u64) {
    displace_keys(device);
    device.wait_for_same_view(hub);
    assert!(device.terminate());
    hub.write_until_snapshot();
    let relay = hub.start_member("relay", &["writer"]);
    let length = hub.get("/v1/digest").body["length"].as_u64().unwrap();
    assert!(hub.terminate());
    std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
    device.start(&["--peer", &relay.listen_address]);
    device.wait_until_ready();
    (relay, length)
}

#[test]
fn the_retry_of_a_count_under_a_forgotten_key_flags_its_row() {
    let (mut hub, mut device) = start_pair("6", &[]);
    device.write(build_receive("north", "rice", 100));
    let count = json!({"type": "stock.count", "site": "north", "item": "rice", "counted": 90, "observed_quantity": 100});
    post_with_key(&device, "count", &count).expect_ok();
    device.write(build_receive("north", "rice", 10));
    let (_relay, _) = wipe_device_without_hub(&mut hub, &mut device);
    post_with_key(&device, "count", &count).expect_ok();
    hub.start(&[]);
    hub.wait_until_ready();
    device.reconnect(&hub);
    let row = &hub.get_items("/v1/stock?item=rice&site=north")[0];
    let reasons = crate::audit::list_fields(row["recount_reasons"].as_array().unwrap(), "code");
    assert!(
        reasons
            .as_array()
            .unwrap()
            .contains(&json!("possible_retry")),
        "{row}"
    );
}

#[test]
fn a_retry_that_no_view_recognizes_is_reversed_after_the_reload_of_keys() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let [rice, salt] = ["rice", "salt"].map(|item| build_receive("north", item, 10));
    let lines = crate::support::format_lines(&[salt.clone(), build_receive("north", "soap", 3)]);
    let post_lines = |device: &TestNode| {
        let request = device.build_request(Method::POST, "/v1/operations");
        let request = request.header("content-type", "application/x-ndjson");
        send_request(
            request
                .header("idempotency-key", "lines")
                .body(lines.clone()),
        )
        .expect_ok();
    };
    post_with_key(&device, "first", &rice).expect_ok();
    post_lines(&device);
    let (relay, first_position) = wipe_device_without_hub(&mut hub, &mut device);

    post_with_key(&device, "first", &rice).expect_ok();
    post_lines(&device);
    post_with_key(&device, "new", &rice).expect_ok();
    assert_eq!(
        device.get_quantities(""),
        json!({"north/rice/": 30, "north/salt/": 20, "north/soap/": 6})
    );
    device.kill();
    device.start(&["--peer", &relay.listen_address]);
    hub.start(&[]);
    hub.wait_until_ready();
    let expected = json!({"north/rice/": 20, "north/salt/": 10, "north/soap/": 3});
    wait_until("each write counts once", || {
        hub.get_quantities("?view=confirmed") == expected
    });

    device.kill();
    device.start(&["--peer", &hub.listen_address]);
    device.wait_until_ready();
    post_with_key(&device, "first", &rice).expect_ok();
    device.wait_for_same_view(&hub);
    assert_eq!(hub.get_quantities(""), expected);
    assert_eq!(count_reversals(&hub, first_position), 3);
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}

/// Makes the views forget the keys of `device`, and wipes it while it reaches only the returned relay.
fn wipe_behind_relay(hub: &mut TestNode, device: &mut TestNode) -> TestNode {
    displace_keys(device);
    device.wait_for_same_view(hub);
    assert!(device.terminate());
    hub.write_until_snapshot();
    let relay = hub.start_member("relay", &["writer"]);
    assert!(hub.terminate());
    std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
    device.start(&["--peer", &relay.listen_address]);
    device.wait_until_ready();
    relay
}

#[test]
fn a_retry_is_reversed_after_a_second_wipe_unless_a_clerk_may_have_cancelled_it() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let items = ["plain", "amended", "reversed", "cancelled"];
    let post_item = |device: &TestNode, item: &str| {
        post_with_key(device, item, &build_receive("north", item, 10)).expect_ok()["id"].take()
    };
    let post_lines = |device: &TestNode| {
        let lines = crate::support::format_lines(&vec![build_receive("north", "lines", 1); 300]);
        let request = device.build_request(Method::POST, "/v1/operations");
        let request = request.header("content-type", "application/x-ndjson");
        send_request(request.header("idempotency-key", "lines").body(lines)).expect_ok();
    };
    let [_, amended, reversed, cancelled] = items.map(|item| post_item(&device, item));
    post_lines(&device);
    device.write(json!({"type": "entry.amend", "id": amended, "item": "amended", "quantity": 12}));
    device.write(json!({"type": "entry.reverse", "id": reversed}));
    device.write(build_receive("north", "reversed", 1));
    device.write_confirmed(&[build_receive("north", "conflict", 5)]);
    device.wait_for_same_view(&hub);
    device.disconnect();
    let issue = crate::support::build_issue("north", "conflict", 5);
    let conflict = post_with_key(&device, "conflict", &issue).expect_ok()["id"].take();
    hub.write_confirmed(std::slice::from_ref(&issue));
    device.reconnect(&hub);
    device.wait_for_same_view(&hub);
    hub.write_confirmed(&[build_receive("north", "conflict", 20)]);
    let relay = wipe_behind_relay(&mut hub, &mut device);

    for item in items {
        post_item(&device, item);
    }
    post_lines(&device);
    post_with_key(&device, "conflict", &issue).expect_ok();
    wait_until("the relay has the retries", || {
        relay.get_quantities("")["north/conflict/"] == 15
    });
    assert!(device.terminate());
    hub.start(&[]);
    hub.wait_until_ready();
    relay.wait_for_same_view(&hub);
    wait_until("the retries are confirmed", || {
        hub.get_quantities("?view=confirmed")["north/conflict/"] == 15
    });
    hub.write_confirmed(&[
        json!({"type": "entry.reverse", "id": cancelled}),
        json!({"type": "conflict.correct", "id": conflict}),
    ]);
    // The device then has neither attempt.
    hub.write_until_snapshot();
    std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
    device.start(&["--peer", &hub.listen_address]);
    let expected = json!({
        "north/plain/": 10, "north/amended/": 12, "north/reversed/": 1, "north/cancelled/": 10,
        "north/lines/": 300, "north/conflict/": 15,
    });
    wait_until("each write counts once", || {
        hub.get_quantities("?view=confirmed") == expected
    });
}

#[test]
#[should_panic(expected = "the offline device refuses a new write")]
fn known_issue_a_wiped_offline_device_refuses_a_value_under_a_new_key_of_a_client() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let _relay = wipe_behind_relay(&mut hub, &mut device);
    let operation = json!({"type": "kv.put", "key": "new", "value": 1});
    post_with_key(&device, &issue_key(&device, &operation), &operation).expect_ok();
    let response = post_with_key(&device, "new", &operation);
    assert_ne!(
        response.body["error"]["code"], "retry_undecidable",
        "the offline device refuses a new write"
    );
}

#[test]
#[should_panic(expected = "the repetition is not reversed")]
fn known_issue_a_retry_is_not_reversed_after_a_later_amendment() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let post_item = |device: &TestNode, item: &str| {
        post_with_key(device, item, &build_receive("north", item, 10)).expect_ok()["id"].take()
    };
    let items = ["amended", "plain"];
    let [amended, _] = items.map(|item| post_item(&device, item));
    let relay = wipe_behind_relay(&mut hub, &mut device);
    for item in items {
        post_item(&device, item);
    }
    wait_until("the relay has the retries", || {
        relay.get_quantities("")["north/plain/"] == 20
    });
    assert!(device.terminate());
    hub.start(&[]);
    hub.wait_until_ready();
    wait_until("the retries are confirmed", || {
        hub.get_quantities("?view=confirmed")["north/plain/"] == 20
    });
    let amendment =
        json!({"type": "entry.amend", "id": amended, "item": "amended", "quantity": 12});
    hub.write_confirmed(&[amendment]);
    device.start(&["--peer", &hub.listen_address]);
    wait_until("the other retry is reversed", || {
        hub.get_quantities("?view=confirmed")["north/plain/"] == 10
    });
    let quantity = &hub.get_quantities("")["north/amended/"];
    assert_eq!(quantity, 12, "the repetition is not reversed");
}

#[test]
fn a_retry_stays_applied_if_its_first_attempt_was_rejected_without_a_conflict() {
    let (mut hub, mut device) = start_pair("6", &[]);
    let lines = crate::support::format_lines(&[
        crate::support::build_issue("north", "rice", 5),
        build_receive("north", "soap", 3),
    ]);
    let post_lines = |device: &TestNode| {
        let request = device.build_request(Method::POST, "/v1/operations?precheck=false");
        let request = request.header("content-type", "application/x-ndjson");
        let request = request.header("idempotency-key", "lines");
        send_request(request.body(lines.clone())).expect_ok()
    };
    assert_eq!(post_lines(&device)["items"][0]["outcome"], "rejected");
    device.write_confirmed(&[build_receive("north", "rice", 20)]);
    let _relay = wipe_behind_relay(&mut hub, &mut device);

    assert_eq!(post_lines(&device)["items"][0]["outcome"], "applied");
    assert_eq!(device.get_quantities("")["north/soap/"], 6);
    hub.start(&[]);
    hub.wait_until_ready();
    // The node reverses the lines of a write in their order.
    wait_until("the second line is reversed", || {
        device.get_quantities("")["north/soap/"] == 3
    });
    assert_eq!(device.get_quantities("")["north/rice/"], 15);
}

#[test]
fn the_decisions_on_an_attempt_follow_the_retry_that_replaces_it() {
    let (hub, mut device) = start_pair("6", &[]);
    let mut peer = hub.start_member("peer", &["writer"]);
    device.disconnect();
    peer.disconnect();
    let requests = ["rice", "salt", "soap"].map(|item| {
        let operation = build_receive("north", item, 7);
        let key = match item {
            "salt" => "client-key".to_owned(),
            _ => issue_key(&device, &operation),
        };
        let id = post_with_key(&device, &key, &operation).expect_ok()["id"].clone();
        (key, operation, id)
    });
    let path = device.get_path("bundle");
    device.run_json(&["bundle", "export", path.to_str().unwrap()]);
    peer.run_json(&["bundle", "import", path.to_str().unwrap()]);
    wait_until("the peer shows the receipts", || {
        peer.get_quantities("")["north/soap/"] == 7
    });
    let build_amendment = |id: &Value, item, quantity| json!({"type": "entry.amend", "id": id, "item": item, "quantity": quantity});
    for quantity in [90, 100] {
        peer.write(build_amendment(&requests[0].2, "rice", quantity));
    }
    peer.write(json!({"type": "entry.reverse", "id": requests[1].2}));
    peer.write(build_amendment(&requests[2].2, "soap", 50));

    wipe_node(&mut device, &hub);
    let receipts =
        requests.map(|(key, operation, _)| post_with_key(&device, &key, &operation).expect_ok());
    // An equal movement of another request precedes the duplicate too.
    device.write(build_receive("north", "rice", 7));
    device.write(build_amendment(&receipts[2]["id"], "soap", 60));
    device.wait_for_same_view(&hub);
    peer.reconnect(&hub);
    // The device's clerk has decided on the retry of the soap, which therefore stays.
    let expected = json!({"north/rice/": 107, "north/salt/": 0, "north/soap/": 60});
    wait_until("each decision applies once", || {
        hub.get_quantities("?view=confirmed&emptied=true") == expected
    });
    peer.kill();
    peer.start(&["--peer", &hub.listen_address]);
    peer.wait_until_ready();
    peer.write(json!({"type": "entry.reverse", "id": receipts[0]["id"]}));
    peer.wait_for_same_view(&hub);
    assert_eq!(hub.get_quantities("")["north/rice/"], 7);
    assert_eq!(hub.get_quantities("")["north/soap/"], 60);
}
