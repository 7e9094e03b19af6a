//! What a device verifies when it knows only the database id. `tests/cluster/snapshots` has the other cases.

use serde_json::json;

use crate::support::{TestNode, build_receive, wait_until};

#[test]
fn a_new_device_verifies_a_snapshot_from_another_device_across_confirmer_changes() {
    let mut founder = TestNode::start_founder();
    let mut hub = founder.start_member("hub-1", &["writer"]);
    let set_roles = |name: &str, node: &TestNode, roles: &[&str]| {
        let member =
            json!({"name": name, "public_key": node.identity["public_key"], "roles": roles});
        founder.post_until_accepted(
            "/v1/members?demote=true",
            &member,
            crate::support::TRANSIENT_CHANGE_CODES,
        );
    };
    set_roles("hub-1", &hub, &["confirmer", "writer"]);
    set_roles("hub", &founder, &["admin", "writer"]);
    let mut device = founder.initialize_peer();
    set_roles("tablet", &device, &["writer"]);
    hub.write_confirmed(&[build_receive("north", "rice", 5)]);
    hub.write_until_snapshot();
    let supplier = founder.start_member("supplier", &["writer"]);
    founder.kill();
    hub.kill();

    device.start(&["--site", "supplier", "--peer", &supplier.listen_address]);
    device.wait_for_same_view(&supplier);
    let status = device.get("/v1/status").expect_ok();
    assert_eq!(status["counters"]["snapshot_jumps"], 1, "{status}");
    assert_eq!(device.get_items("/v1/stock")[0]["quantity"], 5);
}

#[test]
fn a_wiped_hub_answers_catching_up_while_it_fetches_its_history() {
    let founder = TestNode::start_founder();
    let mut hub = founder.start_member("hub-1", &["writer"]);
    let member = json!({"name": "hub-1", "public_key": hub.identity["public_key"], "roles": ["confirmer", "writer"]});
    founder.post_until_accepted(
        "/v1/members",
        &member,
        crate::support::TRANSIENT_CHANGE_CODES,
    );
    founder.write_until_snapshot();
    hub.terminate();
    for name in ["history", "wal", "view", "integrity"] {
        std::fs::remove_dir_all(hub.data_directory().join("data").join(name)).unwrap();
    }
    hub.start(&["--peer", &founder.listen_address]);
    let deadline = std::time::Instant::now() + crate::support::TIMEOUT;
    loop {
        let response = hub.get("/v1/history?from=0&limit=1");
        if response.status == 200 && response.body["items"][0].is_object() {
            break;
        }
        assert!(matches!(response.status, 200 | 503), "{}", response.body);
        assert!(std::time::Instant::now() < deadline, "{}", response.body);
    }
    assert_eq!(hub.get("/v1/status").body["counters"]["snapshot_jumps"], 1);
}

#[test]
fn a_promoted_hub_without_old_outcomes_answers_catching_up_until_it_has_them() {
    let mut founder = TestNode::start_founder();
    let receipts = founder.write_confirmed(&[build_receive("north", "rice", 5)]);
    let receipt_path = format!("/v1/operations/{}", receipts[0]["id"].as_str().unwrap());
    let paths = ["/v1/history?from=0&limit=100", &receipt_path];
    founder.write_until_snapshot();
    let mut hub = founder.start_member("hub-1", &["writer"]);
    hub.wait_for_same_view(&founder);
    hub.get(paths[0]).assert_error(410, "pruned", "position");
    let can_read = |hub: &TestNode, path: &str| {
        let response = hub.get(path);
        if response.status != 200 {
            response.assert_error(503, "catching_up", "");
        }
        response.status == 200
    };

    let member = json!({"name": "hub-1", "public_key": hub.identity["public_key"], "roles": ["confirmer", "writer"]});
    founder.post_until_accepted(
        "/v1/members",
        &member,
        crate::support::TRANSIENT_CHANGE_CODES,
    );
    wait_until("the member is a confirmer", || {
        hub.get("/v1/status").body["confirmer_state"].is_string()
    });
    for path in paths {
        wait_until("the new hub has the outcomes", || can_read(&hub, path));
    }

    // A device supplies the snapshot again, and a bundle the checkpoints. Only the stopped founder has the outcomes.
    let supplier = founder.start_member("supplier", &["writer"]);
    let bundle_path = founder.get_path("history.kumo");
    let bundle_path = bundle_path.to_str().unwrap();
    founder.run_json(&["bundle", "export", bundle_path]);
    founder.kill();
    hub.terminate();
    for name in ["history", "wal", "view", "integrity"] {
        std::fs::remove_dir_all(hub.data_directory().join("data").join(name)).unwrap();
    }
    hub.start(&["--peer", &supplier.listen_address]);
    wait_until("the hub has fast-forwarded", || {
        hub.get("/v1/digest").body["confirmed_length"].as_u64() > Some(65_535)
    });
    hub.run_json(&["bundle", "import", bundle_path]);
    wait_until("the hub has all checkpoints", || {
        let response = hub.get("/v1/checkpoints?limit=1");
        response.status == 200 && response.body["items"][0].is_object()
    });
    for path in paths {
        // The hub recomputes the outcomes after 60 s, so a slow run may get them.
        let response = hub.get(path);
        if response.status != 200 {
            response.assert_error(503, "catching_up", "restoring the outcomes");
        }
    }
    founder.start(&["--peer", &hub.listen_address]);
    for path in paths {
        wait_until("the hub has the outcomes again", || can_read(&hub, path));
    }
    assert_eq!(hub.get_items(paths[0]), founder.get_items(paths[0]));
}

#[test]
fn a_bundle_with_a_view_starts_a_wiped_tablet_after_damaged_copies_of_it() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert!(tablet.terminate());
    hub.write_until_snapshot();
    hub.write_confirmed(&[build_receive("north", "rice", 5)]);
    let expected_stock = hub.get_items("/v1/stock");
    let path = hub.get_path("view.kumo");
    let path = path.to_str().unwrap();
    hub.run_json(&["bundle", "export", path, "--view"]);
    hub.kill();
    std::fs::remove_dir_all(tablet.data_directory().join("data")).unwrap();
    tablet.start(&[]);
    let bytes = std::fs::read(path).unwrap();
    let mut damaged_bytes = bytes.clone();
    damaged_bytes[bytes.len() / 2] ^= 1;
    for (content, expected_cause) in [
        (&bytes[..bytes.len() / 2], "truncated"),
        (&damaged_bytes[..], "damaged"),
    ] {
        let copy_path = tablet.get_path("copy.kumo");
        std::fs::write(&copy_path, content).unwrap();
        let output = (tablet.build_command(&["bundle", "import", copy_path.to_str().unwrap()]))
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected_cause),
            "{message}"
        );
        assert_eq!(tablet.get("/v1/status").body["state"], "catching_up");
    }
    tablet.run_json(&["bundle", "import", path]);
    wait_until("the tablet is ready", || {
        tablet.get("/v1/status").body["state"] == "ready"
    });
    assert_eq!(tablet.get_items("/v1/stock"), expected_stock);
    assert_eq!(
        tablet.get("/v1/status").body["counters"]["snapshot_jumps"],
        1
    );
}
