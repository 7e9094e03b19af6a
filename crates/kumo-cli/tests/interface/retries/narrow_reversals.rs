//! Retries of which either attempt was written before rules 6, and so has a narrow tag.

use std::collections::HashMap;

use kumo_log::{Hash, PublicKey, codec};

use super::reversals::{count_reversals, displace_keys, wipe_device_without_hub};
use super::*;

fn raise_rules(hub: &TestNode, device: &TestNode) {
    device.wait_for_same_view(hub);
    assert_eq!(hub.run_json(&["rules", "upgrade"])["status"], "confirmed");
    hub.write_confirmed(&[json!({"type": "kv.delete", "key": "absent"})]);
    device.wait_for_same_view(hub);
}

/// Receives 10 of `item` in each of two lines.
fn post_receipts(device: &TestNode, item: &str) {
    let lines = crate::support::format_lines(&vec![build_receive("north", item, 10); 2]);
    let request = device.build_request(Method::POST, "/v1/operations");
    let request = request.header("content-type", "application/x-ndjson");
    send_request(request.header("idempotency-key", item).body(lines)).expect_ok();
}

/// Adds a row `marker` that follows the retries of `device`, since `hub` has the expected quantities before those too.
fn restart_hub(hub: &mut TestNode, device: &TestNode) {
    device.write(build_receive("north", "marker", 1));
    hub.start(&[]);
    hub.wait_until_ready();
}

fn wait_for_quantities(hub: &TestNode, expected: Value) {
    wait_until("each write counts once", || {
        hub.get_quantities("?view=confirmed") == expected
    });
}

fn assert_retry_flag(node: &TestNode, item: &str) {
    let row = &node.get_items(&format!("/v1/stock?item={item}&site=north"))[0];
    let reasons = row["recount_reasons"].to_string();
    assert!(reasons.contains("possible_retry"), "{row}");
}

#[test]
fn the_retry_of_a_wiped_device_is_reversed_if_its_first_attempt_precedes_the_raise() {
    let (mut hub, mut device) = start_pair("1", &[]);
    post_receipts(&device, "rice");
    raise_rules(&hub, &device);
    let _relay = wipe_device_without_hub(&mut hub, &mut device);
    // The counts in its requests then no longer show that the device has lost keys.
    for index in 0..300 {
        let operation = build_receive("north", "salt", 1);
        post_with_key(&device, &format!("new-{index}"), &operation).expect_ok();
    }
    post_receipts(&device, "rice");
    assert_eq!(device.get_quantities("")["north/rice/"], 40);
    assert_retry_flag(&device, "rice");
    restart_hub(&mut hub, &device);
    wait_for_quantities(
        &hub,
        json!({"north/rice/": 20, "north/salt/": 300, "north/marker/": 1}),
    );
}

#[test]
fn the_retries_of_a_device_that_is_restored_to_before_the_raise_are_reversed() {
    let (hub, mut device) = start_pair("1", &[]);
    let data_path = device.data_directory().join("data");
    let backup_path = device.get_path("backup");
    assert!(device.terminate());
    copy_directory(&data_path, &backup_path);
    device.start(&["--peer", &hub.listen_address]);
    device.wait_for_same_view(&hub);
    post_receipts(&device, "narrow");
    raise_rules(&hub, &device);
    post_receipts(&device, "wide");
    displace_keys(&device);
    device.wait_for_same_view(&hub);

    device.disconnect();
    assert!(device.terminate());
    std::fs::remove_dir_all(&data_path).unwrap();
    copy_directory(&backup_path, &data_path);
    device.start(&[]);
    device.wait_until_ready();
    for item in ["narrow", "wide"] {
        post_receipts(&device, item);
    }
    // The device loses these attempts too, and the hub applies them.
    let bundle_path = device.get_path("retries.kumo");
    let bundle_path = bundle_path.to_str().unwrap();
    device.run_json(&["bundle", "export", bundle_path]);
    hub.run_json(&["bundle", "import", bundle_path]);
    wait_until("the retries are confirmed", || {
        hub.get_quantities("?view=confirmed") == json!({"north/narrow/": 40, "north/wide/": 40})
    });
    assert_retry_flag(&hub, "narrow");
    wipe_node(&mut device, &hub);
    wait_for_quantities(&hub, json!({"north/narrow/": 20, "north/wide/": 20}));
}

/// Returns two keys with which the requests of `device` for `operation` have one 32-bit tag.
fn find_colliding_keys(device: &TestNode, operation: &Value) -> [String; 2] {
    let member = device.identity["public_key"].as_str().unwrap();
    let member: PublicKey = member.parse().unwrap();
    let operation = kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap();
    let body = Hash::compute(
        "kumo idempotency body 1",
        &[&codec::encode(&vec![operation])],
    );
    let mut keys = HashMap::new();
    let mut candidates = (0_u64..).map(|number| format!("key-{number}"));
    let pair = candidates.find_map(|key| {
        let key_hash = Hash::compute("kumo idempotency key 1", &[key.as_bytes()]);
        let hash = Hash::compute("kumo request 1", &[&member.0, &key_hash.0, &body.0]);
        Some([keys.insert(hash.0[..4].to_vec(), key.clone())?, key])
    });
    pair.unwrap()
}

#[test]
fn equal_movements_under_colliding_keys_are_not_reversed() {
    let (mut hub, mut device) = start_pair("5", &[]);
    let rice = build_receive("north", "rice", 10);
    let [first_key, second_key] = find_colliding_keys(&device, &rice);
    post_with_key(&device, &first_key, &rice).expect_ok();
    let response = post_with_key(&device, &second_key, &rice);
    assert_eq!(response.body["error"]["code"], "retry_undecidable");
    for index in 0..600 {
        let operation = json!({"type": "kv.put", "key": "key", "value": index});
        post_with_key(&device, &format!("between-{index}"), &operation).expect_ok();
    }
    post_with_key(&device, &second_key, &rice).expect_ok();
    post_receipts(&device, "salt");
    raise_rules(&hub, &device);
    let (_relay, first_position) = wipe_device_without_hub(&mut hub, &mut device);
    post_receipts(&device, "salt");
    restart_hub(&mut hub, &device);
    wait_for_quantities(
        &hub,
        json!({"north/rice/": 20, "north/salt/": 20, "north/marker/": 1}),
    );
    // One pass handles every pair of the reload, in the order of their random logs.
    device.write_confirmed(&[json!({"type": "kv.delete", "key": "absent"})]);
    device.wait_for_same_view(&hub);
    assert_eq!(count_reversals(&hub, first_position), 2);
}
