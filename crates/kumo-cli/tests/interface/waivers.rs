//! Writes whose dependency is lost.

use serde_json::{Value, json};

use crate::support::{Response, TestNode, build_receive, format_lines, send_request, wait_until};

const WRITE_COUNT: usize = 5000;

pub fn damage_entries(node: &TestNode, writer: &TestNode) {
    damage_wal(
        node,
        &hex::decode(writer.identity["public_key"].as_str().unwrap()).unwrap(),
    );
}

/// Inverts the first byte of each copy of `key` in the write-ahead log of `node`.
pub fn damage_wal(node: &TestNode, key: &[u8]) {
    damage_files(node, "data/wal", key);
}

/// Like [`damage_wal`], and in the mirror too.
pub fn damage_both_copies(node: &TestNode, key: &[u8]) {
    damage_wal(node, key);
    damage_files(node, "data/integrity", key);
}

fn damage_files(node: &TestNode, directory: &str, key: &[u8]) {
    for file in std::fs::read_dir(node.data_directory().join(directory)).unwrap() {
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
    // A node that wrote before its first clock sample adds the evidence later.
    let operations = items
        .filter(|item| item["kind"] == "operation" && item["operation"]["type"] != "clock.verify");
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
fn a_write_behind_a_damaged_one_is_detached_until_a_neighbour_supplies_that() {
    let mut hub = TestNode::start_founder();
    let [mut neighbour, mut device] =
        ["neighbour", "device"].map(|name| hub.start_member(name, &["writer"]));
    neighbour.wait_for_same_view(&hub);
    hub.kill();
    assert!(device.terminate());
    device.start(&["--site", "neighbour", "--peer", &neighbour.listen_address]);
    let damaged_id = put_value(&device, "damaged-key").expect_ok()["id"].take();
    wait_for_key(&neighbour, "damaged-key");
    assert!(neighbour.terminate());
    let id = put_value(&device, "intact-key").expect_ok()["id"].take();
    assert!(device.terminate());
    damage_both_copies(&device, b"damaged-key");

    hub.start(&["--site", "hub"]);
    device.start(&["--site", "device", "--peer", &hub.listen_address]);
    device.wait_until_ready();
    let path = format!("/v1/operations/{}", id.as_str().unwrap());
    device
        .get(&path)
        .assert_error(409, "entry_detached", r#""key":"intact-key""#);
    put_value(&device, "intact-key").assert_error(503, "entry_detached", "is saved");
    assert!(
        device
            .run_text(&["status"], b"")
            .contains("do not enter them again")
    );

    neighbour.start(&["--site", "neighbour", "--peer", &hub.listen_address]);
    wait_until("both writes are confirmed once", || {
        list_confirmed_ids(&device) == [damaged_id.clone(), id.clone()]
    });
    assert_eq!(device.get(&path).expect_ok()["status"], "confirmed");
    assert_eq!(put_value(&device, "intact-key").expect_ok()["id"], id);
}

#[test]
fn a_write_that_is_entered_again_after_a_waiver_counts_once_if_a_copy_turns_up() {
    let mut hub = TestNode::start_founder();
    let [mut neighbour, mut device] =
        ["neighbour", "device"].map(|name| hub.start_member(name, &["writer"]));
    neighbour.wait_for_same_view(&hub);
    hub.kill();
    assert!(device.terminate());
    device.start(&["--site", "neighbour", "--peer", &neighbour.listen_address]);
    device.wait_until_ready();
    let destroyed_write = build_receive("north", "damaged-key", 7);
    let destroyed_id = device.write(destroyed_write.clone())["id"].take();
    let intact_id = device.write(build_receive("north", "rice", 10))["id"].take();
    wait_until("the neighbour has both writes", || {
        neighbour.get_quantities("")["north/rice/"] == 10
    });
    assert!(neighbour.terminate() && device.terminate());
    damage_both_copies(&device, b"damaged-key");

    hub.start(&["--site", "hub"]);
    device.start(&["--site", "device", "--peer", &hub.listen_address]);
    let (log, _) = intact_id.as_str().unwrap().split_once(':').unwrap();
    for (ranges, error) in [
        ("1", "two indexes"),
        ("2-1", "kept_ranges"),
        ("3-4,1-1", "kept_ranges"),
    ] {
        hub.assert_command_fails(&["log", "waive", log, "--keep", ranges], b"", error);
    }
    run_suggested_waiver(&device, &hub);
    let new_id = device.write_confirmed(&[destroyed_write])[0]["id"].take();
    let receipt = device.get(&format!(
        "/v1/operations/{}",
        destroyed_id.as_str().unwrap()
    ));
    assert_eq!(receipt.expect_ok()["reason"], "waived");
    assert_eq!(
        list_confirmed_ids(&device),
        [destroyed_id, intact_id.clone(), new_id]
    );
    hub.wait_for_same_view(&device);
    hub.assert_command_fails(&["log", "waive", log, "--keep", "1-1"], b"", "no effect");

    neighbour.start(&["--site", "neighbour", "--peer", &hub.listen_address]);
    wait_until("the late copy is a conflict", || {
        hub.get_items("/v1/conflicts?view=confirmed")[0].is_object()
    });
    let conflict = hub.get_items("/v1/conflicts")[0].take();
    assert_eq!(
        (&conflict["reason"], &conflict["operation"]["quantity"]),
        (&json!("waived"), &json!(7))
    );
    assert!(hub.run_text(&["history"], b"").contains("waived"));
    hub.write_confirmed(&[json!({"type": "conflict.resolve", "id": conflict["id"]})]);
    assert_eq!(
        hub.get_quantities(""),
        json!({"north/damaged-key/": 7, "north/rice/": 10})
    );
}

/// Runs the waiver of ranges that the status of `writer` names on `admin`.
pub fn run_suggested_waiver(writer: &TestNode, admin: &TestNode) {
    let find_arguments = || {
        let text = writer.run_text(&["status"], b"");
        Some(
            text.split_once("`kumo log waive ")?
                .1
                .split_once('`')?
                .0
                .to_owned(),
        )
    };
    wait_until("the status suggests a waiver", || {
        find_arguments().is_some()
    });
    wait_until("the admin has a quorum", || {
        admin.get("/v1/status").body["quorum"] == true
    });
    let command = format!("log waive {}", find_arguments().unwrap());
    admin.run_json(&Vec::from_iter(command.split(' ')));
}

/// Writes `key`, which is also the idempotency key.
pub fn put_value(node: &TestNode, key: &str) -> Response {
    let request = node.build_request(reqwest::Method::POST, "/v1/operations");
    let body = json!({"type": "kv.put", "key": key, "value": 1});
    send_request(request.header("Idempotency-Key", key).json(&body))
}

fn wait_for_key(node: &TestNode, key: &str) {
    wait_until("the node shows the key", || {
        node.get(&format!("/v1/kv/{key}")).status == 200
    });
}

#[test]
fn an_admin_whose_own_write_waits_waives_the_log_of_a_destroyed_member_and_then_removes_it() {
    let mut hub = TestNode::start_founder();
    let mut laptop = hub.start_member("laptop", &["writer", "admin"]);
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.write_confirmed(&[build_receive("north", "rice", 1)]);
    laptop.wait_for_same_view(&hub);
    hub.kill();
    assert!(laptop.terminate());
    laptop.start(&["--site", "tablet", "--peer", &tablet.listen_address]);
    let lost_id = put_value(&tablet, "damaged-key").expect_ok()["id"].take();
    wait_for_key(&laptop, "damaged-key");
    let id = put_value(&laptop, "intact-key").expect_ok()["id"].take();
    tablet.kill();
    assert!(laptop.terminate());
    damage_wal(&laptop, b"damaged-key");

    hub.start(&["--site", "hub"]);
    laptop.start(&["--site", "laptop", "--peer", &hub.listen_address]);
    wait_until("each status names the tablet", || {
        [&hub, &laptop].iter().all(|node| {
            node.run_text(&["status"], b"")
                .contains(r#""tablet" may store"#)
        })
    });
    let (log, _) = lost_id.as_str().unwrap().split_once(':').unwrap();
    laptop.assert_command_fails(&["log", "waive", log], b"", "--destroyed");
    wait_until("the waiver needs no other answer", || {
        laptop
            .run_command(&["log", "waive", log, "--destroyed", "tablet"], b"")
            .status
            .success()
    });
    wait_until("the write is confirmed", || {
        list_confirmed_ids(&laptop).contains(&id)
    });
    assert_eq!(
        laptop.run_json(&["member", "remove", "tablet"])["outcome"],
        "applied"
    );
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

#[test]
fn an_import_warns_of_the_writes_that_it_skips_behind_a_destroyed_one() {
    let hub = TestNode::start_founder();
    let mut device = hub.start_member("device", &["writer"]);
    device.wait_for_same_view(&hub);
    device.disconnect();
    device.write(build_receive("north", "damaged-key", 7));
    device.write(build_receive("north", "rice", 10));
    assert!(device.terminate());
    damage_both_copies(&device, b"damaged-key");
    device.start(&[]);
    device.wait_until_ready();

    let path = device.get_path("courier.kumo");
    let path = path.to_str().unwrap();
    device.run_json(&["bundle", "export", path]);
    let summary = hub.run_json(&["bundle", "import", path]);
    assert_eq!(hub.get_quantities(""), json!({}));
    assert!(
        summary["warning"].to_string().contains("were not imported"),
        "{summary}"
    );
}
