//! What the API shows across outages, merges, wipes and restores.

use serde_json::{Value, json};

use crate::support::{
    TestNode, add_empty_state, build_issue, build_receive, copy_directory, remove_clock_evidence,
    wait_until,
};

/// A hub and a device that have both issued the last pallet, the device while the hub was down.
/// Returns the device's receipt too. The device is stopped.
pub fn contest_last_pallet() -> (TestNode, TestNode, Value) {
    let mut hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("north", "pallet", 1)]);
    let mut device = hub.start_member("truck", &["writer"]);
    hub.kill();
    let receipt = device
        .post(
            "/v1/operations?wait=confirmed&timeout_ms=50",
            &build_issue("north", "pallet", 1),
        )
        .expect_ok();
    assert_eq!(
        (&receipt["status"], &receipt["outcome"]),
        (&json!("tentative"), &json!("applied"))
    );
    assert_eq!(device.get_items("/v1/stock"), json!([]));
    assert_eq!(
        device.get_items("/v1/stock?view=confirmed")[0]["quantity"],
        1
    );
    let confirmed = device.get("/v1/history?view=confirmed").expect_ok();
    assert_eq!(
        confirmed["items"].as_array().unwrap().len(),
        confirmed["confirmed_length"]
    );
    wait_until("the device has no quorum", || {
        device.get("/v1/status").body["quorum"] == false
    });
    device.kill();
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    hub.write_confirmed(&[build_issue("north", "pallet", 1)]);
    (hub, device, receipt)
}

#[test]
fn contested_pallet_becomes_a_conflict_on_both_nodes() {
    let (hub, mut device, receipt) = contest_last_pallet();
    device.start(&["--site", "truck", "--peer", &hub.listen_address]);
    device.wait_until_ready();
    let id = receipt["id"].as_str().unwrap();
    let receipt = device
        .get(&format!(
            "/v1/operations/{id}?wait=confirmed&timeout_ms=80000"
        ))
        .expect_ok();
    assert_eq!(
        (&receipt["status"], &receipt["reason"]),
        (&json!("confirmed"), &json!("insufficient_stock"))
    );
    device.wait_for_same_view(&hub);
    let goods = json!({"type": "stock.issue", "from": "north", "to": null, "item": "pallet", "lot": "", "quantity": 1});
    let conflict = json!({"id": id, "writer": "truck", "operation": add_empty_state(build_issue("north", "pallet", 1)), "reason": "insufficient_stock", "goods": [goods], "tasks": []});
    for node in [&hub, &device] {
        assert_eq!(
            remove_clock_evidence(&node.get_items("/v1/conflicts?writer=truck&site=north")),
            json!([conflict])
        );
        assert_eq!(node.get_items("/v1/conflicts?writer=hub"), json!([]));
        assert_eq!(node.get_items("/v1/conflicts?site=south"), json!([]));
    }
    device.write_confirmed(&[json!({"type": "conflict.resolve", "id": id})]);
    hub.wait_for_same_view(&device);
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn issue_against_a_confirmed_reservation_is_guaranteed_offline() {
    let mut hub = TestNode::start_founder();
    let reserve = json!({"type": "stock.reserve", "reservation": "r", "holder": "truck", "site": "a", "item": "rice", "quantity": 2});
    hub.write_confirmed(&[build_receive("a", "rice", 5), reserve]);
    let device = hub.start_member("truck", &["writer"]);
    hub.kill();
    let mut operation = build_issue("a", "rice", 1);
    assert_eq!(device.write(operation.clone())["guaranteed"], false);
    operation["reservation"] = json!("r");
    let receipt = device.write(operation);
    assert_eq!(
        (&receipt["status"], &receipt["guaranteed"]),
        (&json!("tentative"), &json!(true))
    );
}

#[test]
fn wiped_and_restored_devices_catch_up() {
    let hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer"]);
    let arguments = ["--site", "tablet", "--peer", &hub.listen_address];
    device.write_confirmed(&[build_receive("a", "rice", 1)]);
    device.kill();
    copy_directory(&device.data_directory(), &device.get_path("backup"));
    for (is_wipe, expected_quantity) in [(true, 2), (false, 3)] {
        if is_wipe {
            std::fs::remove_dir_all(device.data_directory().join("data")).unwrap();
        } else {
            std::fs::remove_dir_all(device.data_directory()).unwrap();
            copy_directory(&device.get_path("backup"), &device.data_directory());
        }
        device.start(&arguments);
        device.wait_for_same_view(&hub);
        device.write_confirmed(&[build_receive("a", "rice", 1)]);
        assert_eq!(
            device.get_items("/v1/stock")[0]["quantity"],
            expected_quantity
        );
        device.kill();
    }
}

#[test]
fn bundles_carry_writes_both_ways_and_import_twice() {
    let hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("a", "rice", 5)]);
    let mut device = hub.initialize_peer();
    hub.run_json(&[
        "member",
        "add",
        device.identity["public_key"].as_str().unwrap(),
        "--name",
        "truck",
        "--role",
        "writer",
    ]);
    device.start(&[]);
    let path = hub.get_path("stick.kumo");
    let file = path.to_str().unwrap();
    let carry_bundle = |source: &TestNode, target: &TestNode| {
        source.run_json(&["bundle", "export", file]);
        for _ in 0..2 {
            target.run_json(&["bundle", "import", file]);
        }
    };
    carry_bundle(&hub, &device);
    device.wait_for_same_view(&hub);
    let id = device.write(build_issue("a", "rice", 2))["id"].take();
    carry_bundle(&device, &hub);
    let path_of_receipt = format!("/v1/operations/{}", id.as_str().unwrap());
    wait_until("the hub confirms the write", || {
        hub.get(&path_of_receipt).body["status"] == "confirmed"
    });
    carry_bundle(&hub, &device);
    device.wait_for_same_view(&hub);
    assert_eq!(device.get_items("/v1/stock")[0]["quantity"], 3);

    let bytes = std::fs::read(&path).unwrap();
    TestNode::start_founder().assert_command_fails(&["bundle", "import", file], b"", "database");
    std::fs::write(&path, &bytes[..bytes.len() - 3]).unwrap();
    device.assert_command_fails(&["bundle", "import", file], b"", "truncated");
    let mut damaged = bytes.clone();
    damaged[bytes.len() / 2] ^= 1;
    std::fs::write(&path, damaged).unwrap();
    device.assert_command_fails(&["bundle", "import", file], b"", "bundle");
    device.wait_for_same_view(&hub);
}

#[test]
fn rebooted_majority_confirms_only_after_trust_disk() {
    let mut hub = TestNode::start_founder();
    let mut peers = ["hub-1", "hub-2"].map(|name| hub.start_member(name, &["writer"]));
    peers[0].assert_command_fails(&["confirmer", "trust-disk"], b"", "not a confirmer");
    for (name, peer) in ["hub-1", "hub-2"].into_iter().zip(&peers) {
        let key = peer.identity["public_key"].as_str().unwrap();
        hub.run_json(&["member", "add", key, "--name", name, "--role", "confirmer"]);
        peer.wait_for_same_view(&hub);
    }
    peers[0].wait_for_same_view(&hub);
    peers[1].kill();
    let address = hub.listen_address.clone();
    for node in [&mut hub, &mut peers[0]] {
        node.kill();
        std::fs::remove_dir_all(node.get_path("runtime")).unwrap();
    }
    hub.start(&["--site", "hub"]);
    peers[0].start(&["--site", "hub-1", "--peer", &address]);
    wait_until("the status names the remedy", || {
        hub.run_text(&["status"], b"").contains("trust-disk")
    });
    assert_eq!(
        hub.get("/v1/status").expect_ok()["confirmer_state"],
        "recovering"
    );
    let receipt = hub.post(
        "/v1/operations?wait=confirmed&timeout_ms=500",
        &build_receive("a", "rice", 1),
    );
    assert_eq!(receipt.expect_ok()["status"], "tentative");
    for node in [&hub, &peers[0]] {
        node.run_json(&["confirmer", "trust-disk"]);
    }
    hub.write_confirmed(&[build_receive("a", "rice", 1)]);
    assert_eq!(hub.get_items("/v1/stock?view=confirmed")[0]["quantity"], 2);
}

#[test]
fn the_only_hub_fetches_what_it_lost_before_it_confirms_again() {
    for is_restored in [false, true] {
        let mut hub = TestNode::start_founder();
        let device = hub.start_member("tablet", &["writer"]);
        let (data, backup) = (hub.data_directory().join("data"), hub.get_path("backup"));
        hub.kill();
        copy_directory(&data, &backup);
        hub.start(&["--site", "hub"]);
        device.write_confirmed(&[build_receive("north", "rice", 1)]);
        hub.kill();
        std::fs::remove_dir_all(&data).unwrap();
        if is_restored {
            copy_directory(&backup, &data);
        }
        hub.start(&["--site", "hub"]);
        hub.wait_until_ready();
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);

        device.write_confirmed(&[build_receive("north", "rice", 2)]);
        hub.wait_for_same_view(&device);
        assert_eq!(hub.get_items("/v1/stock?view=confirmed")[0]["quantity"], 3);
        assert_eq!(hub.get("/v1/status").expect_ok()["problems"], json!([]));
    }
}

#[test]
fn a_wiped_hub_with_no_peer_starts_again_on_the_operators_word() {
    let mut hub = TestNode::start_founder();
    hub.write_confirmed(&[build_receive("north", "rice", 1)]);
    hub.kill();
    std::fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    hub.start(&["--site", "hub"]);
    assert_eq!(hub.get("/v1/status").expect_ok()["state"], "catching_up");

    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    hub.write_confirmed(&[build_receive("north", "rice", 2)]);
    assert_eq!(hub.get_items("/v1/stock")[0]["quantity"], 2);
}

/// The batches and packs are large enough for jobs, on the hub and on the device.
#[test]
fn large_backlog_is_confirmed_in_the_order_written() {
    const BATCH_SIZE: u64 = 10_000;
    let mut hub = TestNode::start_founder();
    let device = hub.start_member("tablet", &["writer"]);
    hub.kill();
    for batch_index in 0..8 {
        let build_operation = |offset| {
            let count = batch_index * BATCH_SIZE + offset;
            let condition = match count {
                0 => json!({"key": "count", "absent": true}),
                _ => json!({"key": "count", "equals": count}),
            };
            let mutation = json!({"key": "count", "add": 1});
            json!({"type": "kv.transact", "conditions": [condition], "mutations": [mutation]})
        };
        let operations: Vec<_> = (0..BATCH_SIZE).map(build_operation).collect();
        device
            .post_lines("", crate::support::format_lines(&operations))
            .expect_ok();
    }
    hub.start(&["--site", "hub"]);
    device.wait_for_same_view(&hub);
    let row = hub.get("/v1/kv/count?view=confirmed").expect_ok();
    assert_eq!(row["value"], 8 * BATCH_SIZE);
}

#[test]
fn the_age_of_the_last_hub_contact_grows_while_the_wall_clock_is_behind() {
    let hub = TestNode::start_founder();
    let mut device = hub.start_member("truck", &["writer"]);
    device.write_confirmed(&[build_receive("north", "pallet", 1)]);
    device.disconnect();
    let request = device.build_request(reqwest::Method::PUT, "/v1/clock");
    crate::support::send_request(request.json(&json!({"offset_seconds": -86_400}))).expect_ok();
    wait_until("the age of the last hub contact exceeds 1 s", || {
        device.get("/v1/status").body["seconds_since_hub_contact"]
            .as_f64()
            .unwrap()
            > 1.0
    });
}

#[test]
fn the_last_hub_contact_is_the_time_at_which_a_connected_node_stopped() {
    let hub = TestNode::start_founder();
    let mut device = hub.start_member("truck", &["writer"]);
    assert!(device.terminate());
    device.start(&[
        "--peer",
        &hub.listen_address,
        "--clock-offset-seconds=-86400",
    ]);
    device.write_confirmed(&[build_receive("north", "pallet", 1)]);
    crate::stock_repairs::shift_clock(&device, 0);
    device.write_confirmed(&[build_receive("north", "pallet", 1)]);
    device.disconnect();
    let seconds = device.get("/v1/status").body["seconds_since_hub_contact"].as_f64();
    assert!(seconds.unwrap() < 3600.0, "{seconds:?}");
}
