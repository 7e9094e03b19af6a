//! Nodes that have the history of the preview, but not its view.

use super::*;

/// Starts the node of `fixture`, and imports the preview's raise to rules version 2 from `bundle_name`.
fn start_raised_node(fixture: &str, bundle_name: &str) -> TestNode {
    let node = start_preview_node(fixture, &[]);
    let path = get_fixture_path("../tombstones").join(bundle_name);
    node.run_json(&["bundle", "import", path.to_str().unwrap()]);
    node
}

#[test]
fn a_history_without_a_resolved_conflict_needs_no_migration_snapshot() {
    let mut hub = start_raised_node("../format-1/hub", "raised-format-1.kumo");
    let expected_count = hub.get("/v1/status").expect_ok()["checkpoint_count"].take();
    hub.write(json!({"type": "kv.put", "key": "key", "value": 1}));
    wait_until("the view has rules version 2", || {
        hub.get("/v1/status").body["rules_version"] == 2 && !lacks_legacy_rows(&hub)
    });
    hub.terminate();
    start_without_view(&mut hub);
    assert_eq!(hub.get("/v1/kv/key").expect_ok()["value"], 1);
    assert_eq!(
        hub.get("/v1/status").body["checkpoint_count"],
        expected_count
    );
}

#[test]
fn a_device_keeps_its_view_and_saves_writes_until_the_migration_snapshot() {
    let mut hub = start_preview_node("counted", &[]);
    let arguments = ["--peer", &hub.listen_address.clone()];
    let mut tablet = start_first_rules_tablet(&arguments);
    let receipt = tablet.write(json!({"type": "kv.put", "key": "key", "value": 1}));
    wait_until("the hub has the write", || {
        hub.get(&format!(
            "/v1/operations/{}",
            receipt["id"].as_str().unwrap()
        ))
        .status
            == 200
    });
    tablet.kill();
    tablet.start(&arguments);
    tablet.wait_until_ready();
    assert_eq!(tablet.get("/v1/status").expect_ok()["rules_version"], 1);

    trust_disk(&mut hub);
    wait_for_hub_view(&tablet, &hub);
    assert_eq!(get_history(&tablet), read_counted_history());
}

#[test]
fn a_bundle_without_the_rows_stops_the_view_of_a_device_but_not_its_writes() {
    let hub = start_preview_node("counted", &[]);
    let (expected, path) = (get_history(&hub), export_history(&hub, "preview.kumo"));
    remove_legacy_pages(&path);
    let mut tablet = start_first_rules_tablet(&[]);
    tablet.run_json(&["bundle", "import", &path]);
    assert_waits_for_rows(&tablet, &expected);
    tablet.write(json!({"type": "kv.put", "key": "key", "value": 1}));
    tablet.kill();
    tablet.start(&[]);
    assert_waits_for_rows(&tablet, &expected);

    tablet.run_json(&["bundle", "import", &export_history(&hub, "rows.kumo")]);
    assert_waits_for_rows(&tablet, &expected);
    let (hub, _) = start_nodes_with_certified_rows();
    tablet.run_json(&["bundle", "import", &export_bundle(&hub)]);
    wait_for_history(&tablet, &expected);
    assert_eq!(tablet.get("/v1/kv/key").expect_ok()["value"], 1);
}

#[test]
fn hubs_without_their_data_certify_nothing_until_a_majority_has_a_bundle_with_the_rows() {
    let source = start_preview_node("counted", &[]);
    let (expected, path) = (get_history(&source), export_history(&source, "rows.kumo"));
    let [hub, mut second] = restore_one_of_two_hubs(start_preview_node("counted", &[]));
    second.start(&["--peer", &hub.listen_address]);
    assert_waits_for_rows(&second, &expected);
    trust_disk(&mut second);
    wait_until("the hubs have a quorum", || {
        hub.get("/v1/status").body["quorum"] == true
    });
    assert_waits_for_rows(&hub, &expected);

    hub.run_json(&["bundle", "import", &path]);
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
    // One of two signatures certifies nothing.
    hub.write_confirmed(&[json!({"type": "kv.put", "key": "key", "value": 1})]);
    assert_waits_for_rows(&second, &expected);
    second.run_json(&["bundle", "import", &path]);
    select_imported_rows(&second, &expected);
    let tablet = start_first_rules_tablet(&["--peer", &hub.listen_address]);
    for node in [&second, &tablet] {
        wait_for_history(node, &expected);
    }
}

/// A device may have shown rows that the lost hubs lacked.
#[test]
fn the_rows_that_a_device_showed_count_only_after_an_acknowledgment() {
    let mut device = copy_preview_node("counted");
    let identity_path = get_fixture_path("../rules-1/tablet/identity.json");
    std::fs::write(
        device.data_directory().join("identity.json"),
        std::fs::read(identity_path).unwrap(),
    )
    .unwrap();
    device.start(&[]);
    device.wait_until_ready();
    let mut hub = start_preview_node("counted", &[]);
    let expected = get_history(&hub);
    restore_hub(&mut hub, &export_history(&device, "rows.kumo"));
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
}

#[test]
fn a_backup_of_release_0_2_0_restores_the_rows_that_its_hubs_chose() {
    let mut hub = start_preview_node("counted", &[]);
    let expected = get_history(&hub);
    restore_hub(
        &mut hub,
        get_fixture_path("../tombstones/chosen.kumo")
            .to_str()
            .unwrap(),
    );
    wait_for_history(&hub, &expected);
}
