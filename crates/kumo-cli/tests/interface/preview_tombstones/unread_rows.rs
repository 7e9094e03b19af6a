//! Databases that went through rules version 2, and in which no entry has read a legacy row.

use super::*;

/// Starts the node of `fixture`, and imports the preview's raise to rules version 2 from `bundle_name`.
fn start_raised_node(fixture: &str, bundle_name: &str) -> TestNode {
    let hub = start_preview_node(fixture, &[]);
    let path = get_fixture_path("../tombstones").join(bundle_name);
    hub.run_json(&["bundle", "import", path.to_str().unwrap()]);
    hub
}

#[track_caller]
fn assert_shows_same_rows(node: &TestNode, hub: &TestNode) {
    wait_until("the node has the hub's order_hash", || {
        node.get("/v1/digest?view=confirmed").body["order_hash"] == get_hashes(hub, "latest")[0]
    });
    assert_equal_rows(node, hub);
}

#[track_caller]
fn assert_equal_rows(node: &TestNode, hub: &TestNode) {
    for path in ["/v1/stock?view=confirmed", "/v1/tasks", "/v1/conflicts"] {
        assert_eq!(node.get_items(path), hub.get_items(path));
    }
}

#[test]
fn a_device_without_the_choice_shows_rows_after_two_decisions_of_a_task_conflict() {
    let mut hub = start_raised_node("unsnapshotted", "raised-unsnapshotted.kumo");
    let mut tablet = start_first_rules_tablet(&[]);
    trust_disk(&mut hub);
    let create =
        json!({"type": "task.create", "task": "valve", "site": "depot", "title": "Repair"});
    hub.write_confirmed(std::slice::from_ref(&create));
    let resolve = json!({"type": "conflict.resolve", "id": tablet.write(create)["id"]});
    hub.run_json(&["bundle", "import", &export_bundle(&tablet)]);
    wait_until("the hub has confirmed the tablet's write", || {
        let path = format!("/v1/operations/{}", resolve["id"].as_str().unwrap());
        hub.get(&path).body["status"] == "confirmed"
    });
    for expected in ["applied", "rejected"] {
        let receipt = hub.post(
            "/v1/operations?precheck=false&wait=confirmed&timeout_ms=80000",
            &resolve,
        );
        assert_eq!(receipt.expect_ok()["outcome"], expected);
        let path = export_history(&hub, "history.kumo");
        remove_legacy_pages(&path);
        tablet.run_json(&["bundle", "import", &path]);
        std::fs::remove_file(path).unwrap();
        assert_shows_same_rows(&tablet, &hub);
        assert!(has_unverified_view(&tablet));
    }
    tablet.terminate();
    start_without_view(&mut tablet);
    assert_shows_same_rows(&tablet, &hub);
}

#[test]
fn hubs_without_the_previews_data_show_rows_offline_and_choose_without_an_operator() {
    let hub = start_raised_node("unsnapshotted", "raised-unsnapshotted.kumo");
    let [hub, mut second] = restore_one_of_two_hubs(hub);
    let get_status_code = || hub.get("/v1/stock?view=confirmed").status;
    wait_until("the offline hub serves its view", || {
        get_status_code() == 200
    });
    second.start(&["--peer", &hub.listen_address]);
    wait_until("the linked hub refuses its view", || {
        get_status_code() == 503
    });
    trust_disk(&mut second);
    wait_until("the hubs have chosen", || {
        get_status_code() == 200 && !has_unverified_view(&hub)
    });
}

#[test]
fn a_linked_device_shows_rows_while_its_hub_has_no_quorum_and_no_choice() {
    let hub = start_raised_node("unsnapshotted", "raised-unsnapshotted.kumo");
    let tablet = start_first_rules_tablet(&["--peer", &hub.listen_address]);
    wait_until("the tablet reports an unverified view", || {
        has_unverified_view(&tablet)
    });
    // Without a quorum, the hub cannot confirm its tail.
    for view in ["confirmed", "latest"] {
        wait_until("the tablet has the hub's order_hash", || {
            let digest = tablet.get(&format!("/v1/digest?view={view}"));
            digest.body["order_hash"] == get_hashes(&hub, view)[0]
        });
    }
    assert_equal_rows(&tablet, &hub);
}

#[test]
fn a_pruned_device_gets_an_empty_choice_from_the_bundle_of_a_hub_or_of_a_device() {
    let mut hub = start_raised_node("../format-1/hub", "raised-format-1.kumo");
    trust_disk(&mut hub);
    let mut truck = start_raised_node("../format-1/tablet", "raised-format-1.kumo");
    wait_until("the truck has derived the empty choice", || {
        !has_unverified_view(&truck)
    });
    truck.terminate();
    truck.start(&["--peer", &hub.listen_address]);
    let mut device = enrol_device(&hub);
    truck.wait_until_ready();
    truck.write_confirmed(&[json!({"type": "kv.put", "key": "key", "value": 1})]);
    truck.wait_for_same_view(&hub);
    // With the genesis record, a node installs a stored snapshot offline.
    let identity_path = device.data_directory().join("identity.json");
    let read_identity =
        |path| serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap();
    let mut identity = read_identity(identity_path.clone());
    identity["genesis"] = read_identity(get_fixture_path("hub/identity.json"))["genesis"].take();
    std::fs::write(identity_path, identity.to_string()).unwrap();
    let data_directory = device.data_directory().join("data");
    for source in [&hub, &truck] {
        std::fs::create_dir_all(&data_directory).unwrap();
        copy_directory(
            &get_fixture_path("hub/data/snapshot"),
            &data_directory.join("snapshot"),
        );
        device.start(&[]);
        wait_until("the device has fast-forwarded", || {
            device.get("/v1/status").body["checkpoint_count"].as_u64() > Some(0)
        });
        // With the checkpoints before the snapshot, the device would derive the choice.
        let first_index = device.get("/v1/status").body["checkpoint_count"].to_string();
        let import_bundle = |keeps_choice: bool| {
            let path = source.get_path("recent.kumo").to_str().unwrap().to_owned();
            source.run_json(&["bundle", "export", &path, "--from-checkpoint", &first_index]);
            if !keeps_choice {
                remove_legacy_pages(&path);
            }
            device.run_json(&["bundle", "import", &path]);
            std::fs::remove_file(path).unwrap();
        };
        import_bundle(false);
        assert_shows_same_rows(&device, &hub);
        assert!(has_unverified_view(&device));
        // The truck fetches the hub's signature in the background.
        wait_until("a bundle has verified the device's view", || {
            import_bundle(true);
            !has_unverified_view(&device)
        });
        assert_shows_same_rows(&device, &hub);
        assert_eq!(device.get("/v1/history?limit=1").status, 410);
        device.terminate();
        std::fs::remove_dir_all(&data_directory).unwrap();
    }
}

#[test]
#[should_panic(expected = "a confirmed row has changed")]
fn known_issue_a_second_decision_under_assumed_rows_changes_a_confirmed_row() {
    let mut hub = start_raised_node("snapshotted", "raised.kumo");
    // Without that flag and the write-ahead log, the data counts as the preview's, so a replay writes its tombstones.
    hub.terminate();
    std::fs::remove_file(hub.data_directory().join("data/has-synced-end")).unwrap();
    for name in ["wal", "view"] {
        std::fs::remove_dir_all(hub.data_directory().join("data").join(name)).unwrap();
    }
    hub.start(&[]);
    trust_disk(&mut hub);
    hub.wait_until_ready();
    let mut auditor = hub.start_member("auditor", &["reader"]);
    wait_for_verified_view(&auditor, &hub);
    let [_, chosen_view_hash] = get_hashes(&hub, "confirmed");
    auditor.terminate();
    let path = export_bundle(&hub);
    remove_legacy_pages(&path);
    restore_hub(&mut hub, &path);
    wait_until("the hub has assumed other rows", || {
        let digest = hub.get("/v1/digest?view=confirmed");
        digest.status == 200
            && digest.body["view_hash"] != chosen_view_hash
            && !has_unverified_view(&hub)
    });

    // The tablet's resolution flags the conflict's rows only if the preview's tombstone exists.
    let tablet = start_preview_node("tablet", &[]);
    let conflict_id = tablet.get_items("/v1/conflicts")[0]["id"].take();
    let receipt = tablet.write(json!({"type": "conflict.resolve", "id": conflict_id}));
    hub.run_json(&["bundle", "import", &export_bundle(&tablet)]);
    let receipt_path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    wait_until("the resolution is confirmed", || {
        hub.get(&receipt_path).body["status"] == "confirmed"
    });
    let get_confirmed_rows = || {
        let mut rows = Value::Null;
        wait_until("the hub serves its confirmed rows", || {
            rows = hub.get("/v1/stock?view=confirmed&item=kits").body["items"].take();
            rows.is_array()
        });
        rows
    };
    let expected = get_confirmed_rows();

    auditor.start(&["--peer", &hub.listen_address]);
    wait_until("the nodes have the same digest", || {
        let [hub_digest, auditor_digest] =
            [&hub, &auditor].map(|node| node.get("/v1/digest?view=confirmed"));
        hub_digest.status == 200 && hub_digest.body == auditor_digest.body
    });
    assert_eq!(
        get_confirmed_rows(),
        expected,
        "a confirmed row has changed"
    );
}
