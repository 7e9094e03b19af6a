//! A node whose files were damaged.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::support::*;

pub fn find_newest_file(node: &TestNode, directory: &str, extension: &str) -> PathBuf {
    let entries = fs::read_dir(node.data_directory().join("data").join(directory)).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|actual| actual == extension))
        .max()
        .unwrap()
}

pub fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn has_problem(node: &TestNode, fragment: &str) -> bool {
    node.get("/v1/status").expect_ok()["problems"]
        .to_string()
        .contains(fragment)
}

/// Applies `damage` to the newest WAL segment of an offline device, after a clean stop and after a kill.
fn check_loss_is_reported(damage: impl Fn(&Path)) {
    for is_clean_stop in [true, false] {
        let mut hub = TestNode::start_founder();
        let mut device = hub.start_member("device", &["writer"]);
        hub.kill();
        for index in 0..50 {
            device.write(json!({"type": "kv.put", "key": "k", "value": index}));
        }
        match is_clean_stop {
            true => assert!(device.terminate()),
            false => device.kill(),
        }
        damage(&find_newest_file(&device, "wal", "wal"));
        for _ in 0..3 {
            device.kill();
            device.start(&[]);
            assert!(has_problem(&device, "acknowledge-loss"));
        }
        device.run_json(&["storage", "acknowledge-loss"]);
        assert!(!has_problem(&device, "damaged"));
        device.kill();
        device.start(&[]);
        assert!(!has_problem(&device, "damaged"));
    }
}

#[test]
fn a_zeroed_end_of_the_wal_is_reported_until_it_is_acknowledged() {
    check_loss_is_reported(|path| {
        edit_file(path, |bytes| {
            bytes.last_chunk_mut::<4096>().unwrap().fill(0)
        })
    });
}

#[test]
fn a_halved_wal_segment_is_reported_until_it_is_acknowledged() {
    check_loss_is_reported(|path| edit_file(path, |bytes| bytes.truncate(bytes.len() / 2)));
}

#[test]
fn a_deleted_wal_is_reported_until_it_is_acknowledged() {
    check_loss_is_reported(|path| fs::remove_dir_all(path.parent().unwrap()).unwrap());
}

/// Offline, a device uses up its reservation and then loses its last checkpoint.
#[test]
fn a_write_follows_the_own_writes_that_wait_for_a_damaged_checkpoint() {
    let build_put = |value| json!({"type": "kv.put", "key": "gate", "value": value});
    let mut issue = build_issue("north", "kits", 10);
    issue["reservation"] = "r".into();
    let mut reserve = issue.clone();
    (reserve["type"], reserve["holder"]) = ("stock.reserve".into(), "device".into());
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("device", &["writer"]);
    hub.write_confirmed(&[build_receive("north", "kits", 10), reserve]);
    device.wait_for_same_view(&hub);
    let history_path = find_newest_file(&device, "history", "active");
    let checkpoint_offset = fs::read(&history_path).unwrap().len();
    hub.write_confirmed(&[build_put("confirmed")]);
    device.wait_for_same_view(&hub);
    hub.kill();
    let first_receipt = device.write(issue.clone());
    assert_eq!(first_receipt["guaranteed"], true);
    device.write(build_put("old"));
    assert!(device.terminate());
    edit_file(&history_path, |bytes| bytes[checkpoint_offset + 30] ^= 1);

    for (offset_seconds, previous, value) in [(-60, "old", "new"), (-120, "new", "newest")] {
        device.kill();
        device.start(&["--peer", &hub.listen_address]);
        device.wait_until_ready();
        assert!(has_problem(&device, "wait for data that its disk lost"));
        assert_eq!(device.get("/v1/kv/gate").expect_ok()["value"], previous);
        device
            .post("/v1/operations", &issue)
            .assert_error(409, "not_found", "");
        let request = device.build_request(reqwest::Method::PUT, "/v1/clock");
        send_request(request.json(&json!({"offset_seconds": offset_seconds}))).expect_ok();
        device.write(build_put(value));
    }

    hub.start(&[]);
    device.write_confirmed(&[build_receive("south", "kits", 1)]);
    device.wait_for_same_view(&hub);
    assert_eq!(hub.get("/v1/kv/gate").expect_ok()["value"], "newest");
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
    assert!(!has_problem(&device, "wait for"));
}

#[test]
fn a_read_of_damaged_history_waits_for_its_repair() {
    let hub = TestNode::start_founder();
    let device = hub.start_member("device", &["writer"]);
    let history_path = find_newest_file(&device, "history", "active");
    let offsets = Vec::from_iter((0..10).map(|_| {
        hub.write_confirmed(&[build_receive("north", "kits", 1)]);
        device.wait_for_same_view(&hub);
        fs::read(&history_path).unwrap().len()
    }));
    edit_file(&history_path, |bytes| bytes[offsets[0]..offsets[8]].fill(0));
    for path in ["/v1/checkpoints", "/v1/history"] {
        assert_eq!(device.get_items(path), hub.get_items(path));
    }
}

#[test]
fn a_running_node_resumes_writes_after_it_meets_a_damaged_block_of_its_wal() {
    let mut hub = TestNode::start_founder();
    let device = hub.start_member("device", &["writer"]);
    hub.kill();
    // Unconfirmed entries beyond 32 MiB are read from the WAL.
    let build_put = |value: &str| json!({"type": "kv.put", "key": "k", "value": value});
    let lines = format_lines(&vec![build_put(&"v".repeat(60_000)); 100]);
    for _ in 0..12 {
        device.post_lines("", lines.clone()).expect_ok();
    }
    for entry in fs::read_dir(device.data_directory().join("data/wal")).unwrap() {
        // Compaction may have removed the segment.
        if let Ok(mut file) = fs::File::options().write(true).open(entry.unwrap().path()) {
            let zeros = vec![0; file.metadata().unwrap().len() as usize];
            std::io::Write::write_all(&mut file, &zeros).unwrap();
        }
    }
    hub.start(&[]);
    wait_until("the device reports the loss", || {
        let request = device.build_request(reqwest::Method::GET, "/v1/status");
        let text = request.send().and_then(|response| response.text());
        text.is_ok_and(|text| text.contains("acknowledge-loss"))
    });
    device.wait_until_ready();
    device.write(build_put("later"));
}

#[test]
fn a_hub_that_loses_its_wal_keeps_the_keys_of_its_confirmed_writes() {
    let mut hub = TestNode::start_founder();
    let receive_rice = |hub: &TestNode, quantity| {
        let request = hub.build_request(reqwest::Method::POST, "/v1/operations?wait=confirmed");
        let body = build_receive("north", "rice", quantity).to_string();
        send_request(request.header("Idempotency-Key", "first").body(body))
    };
    let id = receive_rice(&hub, 1).expect_ok()["id"].clone();
    // These writes make the hub replace its mirror, which drops the confirmed entries.
    for index in 0..40_u16 {
        let hash_offset = |offset: u16| {
            kumo_log::Hash::compute("value", &[&index.to_le_bytes(), &offset.to_le_bytes()])
                .to_string()
        };
        let value = String::from_iter((0..1000).map(hash_offset));
        hub.write_confirmed(&[json!({"type": "kv.put", "key": "k", "value": value})]);
    }
    assert!(hub.terminate());
    fs::remove_dir_all(hub.data_directory().join("data/wal")).unwrap();
    hub.start(&[]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    receive_rice(&hub, 2).assert_error(422, "idempotency_mismatch", "");
    assert_eq!(receive_rice(&hub, 1).expect_ok()["id"], id);
}
