//! Databases that went through rules version 2, and in which no entry has read a legacy row.

use super::*;

/// Starts the hub of `fixture`, and imports the preview's raise to rules version 2 from `bundle_name`.
fn start_raised_hub(fixture: &str, bundle_name: &str) -> TestNode {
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
    for path in ["/v1/stock?view=confirmed", "/v1/tasks", "/v1/conflicts"] {
        assert_eq!(node.get_items(path), hub.get_items(path));
    }
}

#[test]
fn a_device_without_the_choice_shows_rows_after_two_decisions_of_a_task_conflict() {
    let mut hub = start_raised_hub("unsnapshotted", "raised-unsnapshotted.kumo");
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
    let hub = start_raised_hub("unsnapshotted", "raised-unsnapshotted.kumo");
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
