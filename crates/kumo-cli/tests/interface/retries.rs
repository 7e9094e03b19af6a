//! Retries on a node that has lost its records of idempotency keys.

mod issued_keys;
mod narrow_reversals;
mod reversals;

use std::time::Duration;

use kumo_node::{DataDirectory, Node, NodeOptions, Settings};
use reqwest::Method;
use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path};
use crate::support::{Response, TestNode, build_receive, copy_directory, send_request, wait_until};

fn start_pair(rules_version: &str, arguments: &[&str]) -> (TestNode, TestNode) {
    let mut hub = TestNode::initialize(
        &[
            &["--name", "hub", "--rules-version", rules_version],
            arguments,
        ]
        .concat(),
    );
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    let device = hub.start_member("tablet", &["writer"]);
    (hub, device)
}

fn issue_key(node: &TestNode, operation: &Value) -> String {
    let body = node.post("/v1/idempotency-keys", operation).expect_ok();
    body["key"].as_str().unwrap().to_owned()
}

fn post_with_key(node: &TestNode, key: &str, operation: &Value) -> Response {
    let request = node.build_request(Method::POST, "/v1/operations");
    send_request(request.header("idempotency-key", key).json(operation))
}

fn wipe_node(node: &mut TestNode, hub: &TestNode) {
    assert!(node.terminate());
    std::fs::remove_dir_all(node.data_directory().join("data")).unwrap();
    node.start(&["--peer", &hub.listen_address]);
    node.wait_for_same_view(hub);
}

fn raise_to_rules_5(hub: &TestNode) {
    let mut admin = hub.start_member("laptop", &["admin"]);
    assert!(admin.terminate());
    let directory =
        DataDirectory::new(admin.data_directory()).with_runtime_directory(admin.get_path(""));
    let settings = Settings {
        listen: Some("127.0.0.1:0".parse().unwrap()),
        peers: vec![hub.listen_address.clone()],
        discovery: Some(false),
        ..Settings::default()
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = NodeOptions {
            settings,
            ..NodeOptions::default()
        };
        let node = Node::start(&directory, kumo_ledger::Ledger, options).unwrap();
        let deadline = std::time::Instant::now() + Duration::from_secs(80);
        while !node.get_status().await.unwrap().has_quorum {
            assert!(
                std::time::Instant::now() < deadline,
                "the admin has no quorum"
            );
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let change = kumo_chain::Change::SetRulesVersion(5);
        let id = node.change_membership(vec![change]).await.unwrap();
        let receipt = node
            .wait_for_confirmation(id, Duration::from_secs(80))
            .await
            .unwrap();
        assert!(receipt.is_confirmed && receipt.outcome.is_applied());
    });
}

/// Counts the entries of the history that have `value` at the JSON `pointer`.
fn count_entries(node: &TestNode, pointer: &str, value: &str) -> usize {
    let items = node.get_items("/v1/history?limit=10000");
    let values = items
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|item| item.pointer(pointer));
    values.filter(|actual| *actual == value).count()
}

/// Nodes also write operations of their own, such as the evidence for their clocks.
fn count_attempts(node: &TestNode) -> usize {
    count_entries(node, "/operation/type", "stock.receive")
}

fn assert_rice(node: &TestNode, quantity: u64) {
    let row = &node.get_items("/v1/stock?item=rice")[0];
    assert!(
        row["quantity"] == quantity && row["needs_recount"] != true,
        "{row}"
    );
    assert_eq!(node.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn an_issued_key_counts_once_after_a_wipe_and_is_bound_to_its_body() {
    let (hub, mut device) = start_pair("5", &[]);
    let operation = build_receive("north", "rice", 10);
    let [unused_key, key] = [(); 2].map(|()| issue_key(&device, &operation));
    let first = post_with_key(&device, &key, &operation).expect_ok();
    assert_eq!(
        post_with_key(&device, &key, &operation).expect_ok()["id"],
        first["id"]
    );

    device.wait_for_same_view(&hub);
    wipe_node(&mut device, &hub);
    for (node, quantity) in [(&device, 11), (&hub, 10)] {
        post_with_key(node, &key, &build_receive("north", "rice", quantity)).assert_error(
            422,
            "idempotency_mismatch",
            "another body",
        );
    }
    assert_eq!(
        post_with_key(&device, &key, &operation).expect_ok()["reason"],
        "duplicate"
    );
    assert_eq!(
        post_with_key(&device, &unused_key, &operation).expect_ok()["outcome"],
        "applied"
    );
    device.wait_for_same_view(&hub);
    assert_rice(&hub, 20);
}

#[test]
fn an_offline_retry_after_a_restore_counts_once_after_the_merge() {
    let (hub, mut device) = start_pair("5", &[]);
    let (data_path, backup_path) = (
        device.data_directory().join("data"),
        device.get_path("backup"),
    );
    assert!(device.terminate());
    copy_directory(&data_path, &backup_path);
    device.start(&["--peer", &hub.listen_address]);
    device.wait_for_same_view(&hub);
    let operation = build_receive("north", "rice", 10);
    let keys = [issue_key(&device, &operation), "chosen".to_owned()];
    let post_both = |device: &TestNode| {
        for key in &keys {
            assert_eq!(
                post_with_key(device, key, &operation).expect_ok()["outcome"],
                "applied"
            );
        }
    };
    device.disconnect();
    post_both(&device);
    let bundle_path = device.get_path("writes.kumo");
    let bundle_path = bundle_path.to_str().unwrap();
    device.run_json(&["bundle", "export", bundle_path]);
    hub.run_json(&["bundle", "import", bundle_path]);

    assert!(device.terminate());
    std::fs::remove_dir_all(&data_path).unwrap();
    copy_directory(&backup_path, &data_path);
    device.start(&[]);
    device.wait_until_ready();
    post_both(&device);
    device.reconnect(&hub);
    assert_eq!(count_attempts(&hub), 4);
    let hashes = [&hub, &device].map(|node| node.get("/v1/digest").expect_ok()["view_hash"].take());
    assert!(hashes[0].is_string() && hashes[0] == hashes[1]);
    assert_rice(&hub, 20);
}

#[test]
fn a_key_from_before_the_previous_period_is_undecidable_only_without_its_process_and_record() {
    let (hub, mut device) = start_pair("5", &["--period-entries", "1000"]);
    assert_eq!(hub.run_json(&["period", "show"])["period_entries"], 1000);
    let operation = build_receive("north", "rice", 10);
    let [key, late_key] = [(); 2].map(|()| issue_key(&device, &operation));
    let first = post_with_key(&device, &key, &operation).expect_ok();
    device.assert_command_fails(&["period", "set", "1"], b"", "admin role");
    hub.run_json(&["period", "set", "1"]);
    for _ in 0..3 {
        hub.write_confirmed(&[build_receive("north", "salt", 1)]);
    }
    device.wait_for_same_view(&hub);
    assert!(device.get("/v1/periods").expect_ok()["period"].as_u64() >= Some(3));
    assert_eq!(
        post_with_key(&device, &key, &operation).expect_ok()["id"],
        first["id"]
    );
    post_with_key(&device, &late_key, &operation).expect_ok();

    device.wait_for_same_view(&hub);
    wipe_node(&mut device, &hub);
    let response = post_with_key(&device, &key, &operation);
    response.assert_error(409, "retry_undecidable", "check the history");
    let (log, _) = first["id"].as_str().unwrap().split_once(':').unwrap();
    assert_eq!(
        response.body["error"]["candidates"],
        json!([{"log": log, "first_index": 0, "end_index": count_entries(&hub, "/log", log)}])
    );
    assert_rice(&hub, 20);
}

#[test]
fn a_retry_across_the_raise_to_rules_5_counts_once() {
    let (hub, mut device) = start_pair("4", &[]);
    let operation = build_receive("north", "rice", 10);
    post_with_key(&device, "confirmed", &operation).expect_ok();
    device.wait_for_same_view(&hub);
    device.disconnect();
    post_with_key(&device, "backlog", &operation).expect_ok();
    let bundle_path = device.get_path("writes.kumo");
    let bundle_path = bundle_path.to_str().unwrap();
    device.run_json(&["bundle", "export", bundle_path]);
    raise_to_rules_5(&hub);

    wipe_node(&mut device, &hub);
    assert_eq!(
        post_with_key(&device, "confirmed", &operation).expect_ok()["reason"],
        "duplicate"
    );
    post_with_key(&device, "backlog", &operation).expect_ok();
    device.wait_for_same_view(&hub);
    hub.run_json(&["bundle", "import", bundle_path]);
    wait_until("the hub has every attempt", || count_attempts(&hub) == 4);
    assert_rice(&hub, 20);
}

fn build_addition() -> Value {
    json!({"type": "kv.transact", "conditions": [], "mutations": [{"key": "counter", "add": 1}]})
}

fn start_period(hub: &TestNode) {
    hub.write_confirmed(&vec![build_receive("north", "salt", 1); 1000]);
}

#[test]
fn a_duplicate_stays_one_if_its_key_expires_before_its_confirmation() {
    let (hub, mut device) = start_pair("5", &["--period-entries", "1000"]);
    let requests = [build_receive("north", "rice", 10), build_addition()]
        .map(|operation| (issue_key(&device, &operation), operation));
    for (key, operation) in &requests {
        post_with_key(&device, key, operation).expect_ok();
    }
    device.wait_for_same_view(&hub);
    start_period(&hub);
    wipe_node(&mut device, &hub);
    device.disconnect();
    for (key, operation) in &requests {
        assert_eq!(
            post_with_key(&device, key, operation).expect_ok()["reason"],
            "duplicate"
        );
    }
    start_period(&hub);
    device.reconnect(&hub);
    assert_eq!(hub.get("/v1/kv/counter").expect_ok()["value"], 1);
    assert_rice(&hub, 10);
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn a_change_of_a_value_or_task_that_may_repeat_a_forgotten_attempt_is_a_conflict() {
    let (hub, mut device) = start_pair("5", &["--period-entries", "1000"]);
    let (data_path, backup_path) = (
        device.data_directory().join("data"),
        device.get_path("backup"),
    );
    assert!(device.terminate());
    copy_directory(&data_path, &backup_path);
    device.start(&["--peer", &hub.listen_address]);
    device.wait_for_same_view(&hub);
    let build_put = |value| json!({"type": "kv.put", "key": "gate", "value": value});
    let creation = json!({"type": "task.create", "task": "t", "site": "north", "title": "Count"});
    let requests = [build_addition(), build_put("open"), creation].map(|operation| {
        let key = issue_key(&device, &operation);
        post_with_key(&device, &key, &operation).expect_ok();
        (key, operation)
    });
    device.write(build_put("closed"));
    device.write(json!({"type": "task.claim", "task": "t"}));
    device.write(json!({"type": "task.complete", "task": "t"}));
    device.wait_for_same_view(&hub);

    device.disconnect();
    assert!(device.terminate());
    std::fs::remove_dir_all(&data_path).unwrap();
    copy_directory(&backup_path, &data_path);
    device.start(&[]);
    device.wait_until_ready();
    for (key, operation) in &requests {
        assert_eq!(
            post_with_key(&device, key, operation).expect_ok()["outcome"],
            "applied"
        );
    }
    start_period(&hub);
    start_period(&hub);
    device.reconnect(&hub);
    assert_eq!(hub.get("/v1/kv/counter").expect_ok()["value"], 1);
    assert_eq!(hub.get("/v1/kv/gate").expect_ok()["value"], "closed");
    assert_eq!(hub.get_items("/v1/tasks"), json!([]));
    let conflicts = hub.get_items("/v1/conflicts");
    for index in 0..requests.len() {
        assert_eq!(conflicts[index]["reason"], "retry_undecidable");
    }
}

#[test]
fn only_a_wiped_node_refuses_a_write_that_equals_one_of_an_earlier_release() {
    let [mut hub, mut tablet] = ["hub", "tablet"].map(|name| copy_fixture(&get_fixture_path(name)));
    hub.start(&[]);
    hub.wait_until_ready();
    hub.run_json(&["confirmer", "trust-disk"]);
    tablet.start(&["--peer", &hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    // Release 0.1.0 saved this with the key `first`.
    let operation = json!({"type": "stock.issue", "site": "north", "item": "item-0", "quantity": 2, "reservation": "r1"});
    let first = post_with_key(&tablet, "first", &operation).expect_ok();
    assert_ne!(
        post_with_key(&tablet, "second", &operation).expect_ok()["id"],
        first["id"]
    );
    tablet.wait_for_same_view(&hub);

    wipe_node(&mut tablet, &hub);
    let response = post_with_key(&tablet, "first", &operation);
    response.assert_error(409, "retry_undecidable", "check the history");
    let (log, _) = first["id"].as_str().unwrap().split_once(':').unwrap();
    assert_eq!(
        response.body["error"]["candidates"],
        json!([{"log": log, "first_index": 0, "end_index": 1}])
    );
    assert_eq!(
        post_with_key(&tablet, "second", &operation).expect_ok()["reason"],
        "duplicate"
    );
    assert_eq!(
        post_with_key(&tablet, "third", &build_addition()).expect_ok()["outcome"],
        "applied"
    );
}

/// The fingerprints of a write's first operation and of its others expire separately.
#[test]
fn a_retry_counts_once_if_the_view_remembers_only_a_part_of_it() {
    const REQUEST_COUNT: u64 = 100;
    let (hub, mut device) = start_pair("5", &[]);
    let send_lines = |node: &TestNode, index: u64| {
        let request = (node.build_request(Method::POST, "/v1/operations"))
            .header("idempotency-key", format!("lines-{index}"))
            .header("content-type", "application/x-ndjson");
        let line = format!("{}\n", build_receive("north", "rice", 1));
        send_request(request.body(line.repeat(3))).expect_ok();
    };
    (0..REQUEST_COUNT).for_each(|index| send_lines(&device, index));
    for index in 0..250 {
        let operation = json!({"type": "kv.put", "key": "key", "value": index});
        post_with_key(&device, &format!("key-{index}"), &operation).expect_ok();
    }
    device.wait_for_same_view(&hub);
    wipe_node(&mut device, &hub);
    for index in (0..REQUEST_COUNT).rev() {
        send_lines(&device, index);
    }
    assert_eq!(
        device.get_quantities(""),
        json!({"north/rice/": 3 * REQUEST_COUNT})
    );
}
