//! Writes whose dependency is lost.

use serde_json::{Value, json};

use crate::support::{TestNode, build_receive, format_lines, wait_until};

const WRITE_COUNT: usize = 5000;

fn damage_entries(node: &TestNode, writer: &TestNode) {
    damage_wal(
        node,
        &hex::decode(writer.identity["public_key"].as_str().unwrap()).unwrap(),
    );
}

/// Inverts the first byte of each copy of `key` in the write-ahead log of `node`.
fn damage_wal(node: &TestNode, key: &[u8]) {
    for file in std::fs::read_dir(node.data_directory().join("data/wal")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        while let Some(offset) = bytes.windows(key.len()).position(|window| window == key) {
            bytes[offset] ^= 0xff;
        }
        std::fs::write(path, bytes).unwrap();
    }
}

fn list_confirmed_ids(node: &TestNode) -> Vec<Value> {
    let items = node.get_items("/v1/history?view=confirmed&limit=10000");
    let items = items.as_array().unwrap().iter();
    let operations = items.filter(|item| item["kind"] == "operation");
    operations.map(|item| item["id"].clone()).collect()
}

#[test]
fn writes_whose_dependency_is_lost_are_reported_and_confirmed_by_a_waiver() {
    check_waiver(false);
}

#[test]
fn an_admin_that_is_no_hub_waives_only_a_missing_log() {
    check_waiver(true);
}

#[test]
fn a_waiver_confirms_the_intact_write_behind_a_damaged_one_under_a_new_id() {
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("device", &["writer"]);
    device.wait_for_same_view(&hub);
    hub.kill();
    let put_value = |device: &TestNode, key: &str| {
        let request = device.build_request(reqwest::Method::POST, "/v1/operations");
        let body = json!({"type": "kv.put", "key": key, "value": 1});
        crate::support::send_request(request.header("Idempotency-Key", key).json(&body)).expect_ok()
    };
    put_value(&device, "damaged-key");
    let id = put_value(&device, "intact-key")["id"].take();
    let id = id.as_str().unwrap();
    assert!(device.terminate());
    damage_wal(&device, b"damaged-key");

    hub.start(&["--site", "hub"]);
    device.start(&["--site", "device", "--peer", &hub.listen_address]);
    let (log, _) = id.split_once(':').unwrap();
    wait_until("the status names the command", || {
        (hub.run_text(&["status"], b"")).contains(&format!("`kumo log waive {log}` on a hub"))
    });
    device.wait_until_ready();
    (device.get(&format!("/v1/operations/{id}"))).assert_error(409, "entry_detached", "is saved");
    assert!(
        device
            .run_text(&["status"], b"")
            .contains("do not enter them again")
    );
    assert_eq!(hub.run_json(&["log", "waive", log])["outcome"], "applied");
    let receipt = device
        .get(&format!(
            "/v1/operations/{id}?wait=confirmed&timeout_ms=30000"
        ))
        .expect_ok();
    assert_eq!(receipt["status"], "confirmed");
    assert_eq!(put_value(&device, "intact-key")["id"], receipt["id"]);
    hub.wait_for_same_view(&device);
    assert_eq!(list_confirmed_ids(&hub), [receipt["id"].clone()]);
}

fn check_waiver(has_laptop: bool) {
    let mut hub = TestNode::start_founder();
    let mut laptop = has_laptop.then(|| hub.start_member("laptop", &["admin"]));
    laptop.iter_mut().for_each(TestNode::kill);
    let [mut lost, mut blocked] =
        ["lost", "blocked"].map(|name| hub.start_member(name, &["writer"]));
    lost.wait_for_same_view(&hub);
    hub.kill();
    assert!(blocked.terminate());
    blocked.start(&["--site", "lost", "--peer", &lost.listen_address]);
    let lost_id = lost.write(build_receive("north", "rice", 1))["id"].take();
    wait_until("the other device shows the write", || {
        blocked.get("/v1/stock").body["items"][0]["quantity"] == 1
    });
    let lines = format_lines(&vec![build_receive("south", "rice", 1); WRITE_COUNT]);
    blocked.post_lines("", lines).expect_ok();
    lost.kill();
    assert!(blocked.terminate());
    damage_entries(&blocked, &lost);

    hub.start(&["--site", "hub"]);
    blocked.start(&["--site", "blocked", "--peer", &hub.listen_address]);
    let (log, _) = lost_id.as_str().unwrap().split_once(':').unwrap();
    for node in [&hub, &blocked] {
        wait_until("the status names the command", || {
            let text = node.run_text(&["status"], b"");
            text.contains(&format!("`kumo log waive {log}`")) && !text.contains("is working")
        });
    }
    blocked.assert_command_fails(&["log", "waive", log], b"", "admin role");
    if let Some(laptop) = &mut laptop {
        laptop.start(&["--site", "laptop", "--peer", &hub.listen_address]);
        laptop.wait_for_same_view(&hub);
        wait_until("the laptop has a quorum", || {
            laptop.get("/v1/status").body["quorum"] == true
        });
    }
    let admin = laptop.as_ref().unwrap_or(&hub);
    let response = admin.post("/v1/waivers", &json!({"logs": ["0".repeat(32)]}));
    response.assert_error(409, "log_not_missing", "kumo status");
    assert_eq!(list_confirmed_ids(&hub).len(), 0);

    assert_eq!(
        admin.run_json(&["log", "waive", log])["status"],
        "confirmed"
    );
    blocked.wait_for_same_view(&hub);
    let mut expected_ids = list_confirmed_ids(&blocked);
    assert_eq!(expected_ids.len(), WRITE_COUNT);
    assert!(hub.run_text(&["status"], b"").contains("is working"));

    lost.start(&["--site", "lost", "--peer", &hub.listen_address]);
    lost.wait_for_same_view(&hub);
    blocked.wait_for_same_view(&hub);
    expected_ids.push(lost_id);
    assert_eq!(list_confirmed_ids(&blocked), expected_ids);
}
