//! The tombstones that the 0.2.0 preview wrote under rules version 1.

mod imported_rows;
mod known_issues;
mod missing_rows;

use kumo_replica::is_legacy_page;
use kumo_sync::replication::Message;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::formats::{copy_fixture, get_fixture_path, get_hashes, start_with_first_rules};
use crate::support::{TestNode, wait_until};

/// What release 0.1.0 computes for the fixtures `unsnapshotted` and `tablet`.
const FIRST_RELEASE_VIEW_HASH: &str = "3fa04a46fa6aa58a4b60fb59e4f50d96";
/// What release 0.1.0 computes from the history of the fixture `snapshotted`.
const SNAPSHOTTED_VIEW_HASH: &str = "b406628f4b355d38208333c7b20e70db";
/// What the preview computes for the fixture `counted`.
const COUNTED_VIEW_HASH: &str = "102c2f30bfb962f670e1634389b3805b";
/// The confirmed length of the fixture `counted`.
const COUNTED_LENGTH: usize = 38;

fn copy_preview_node(name: &str) -> TestNode {
    copy_fixture(&get_fixture_path("../tombstones").join(name))
}

fn start_preview_node(name: &str, arguments: &[&str]) -> TestNode {
    let mut node = copy_preview_node(name);
    node.start(arguments);
    node.wait_until_ready();
    node
}

fn start_without_view(node: &mut TestNode) {
    std::fs::remove_dir_all(node.data_directory().join("data/view")).unwrap();
    node.start(&[]);
    node.wait_until_ready();
}

/// A copy has no boot marker, and no peer to recover from.
fn trust_disk(hub: &mut TestNode) {
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
}

fn get_history(node: &TestNode) -> Value {
    node.get(&format!("/v1/history?limit={COUNTED_LENGTH}"))
        .body["items"]
        .take()
}

/// Returns the history that the preview showed for the fixture `counted`.
fn read_counted_history() -> Value {
    let hub = start_preview_node("counted", &[]);
    assert_eq!(get_hashes(&hub, "confirmed")[1], COUNTED_VIEW_HASH);
    let items = get_history(&hub);
    assert_eq!(items.as_array().unwrap().len(), COUNTED_LENGTH);
    items
}

fn list_outcomes(node: &TestNode) -> Vec<Value> {
    let items = get_history(node);
    Vec::from_iter((items.as_array().unwrap().iter()).map(|item| item["outcome"].clone()))
}

fn get_problems(node: &TestNode) -> Value {
    node.get("/v1/status").expect_ok()["problems"].take()
}

fn lacks_legacy_rows(node: &TestNode) -> bool {
    (get_problems(node).to_string()).contains("the view stops before rules_version 2")
}

#[track_caller]
fn wait_for_counted_length(node: &TestNode) {
    wait_until("the view has COUNTED_LENGTH entries", || {
        node.get("/v1/digest").body["confirmed_length"].as_u64() >= Some(COUNTED_LENGTH as u64)
    });
}

/// Returns the item of the count whose outcome the tombstone decided.
fn find_count(history: &Value) -> &Value {
    let mut items = history.as_array().unwrap().iter();
    items
        .rfind(|item| item["operation"]["type"] == "stock.count")
        .unwrap()
}

/// Waits until `node` reports that it lacks the rows, and checks that it shows nothing of rules version 2.
#[track_caller]
fn assert_waits_for_rows(node: &TestNode, history: &Value) {
    wait_until("the view has stopped", || lacks_legacy_rows(node));
    let count = find_count(history);
    let receipt = node.get(&format!("/v1/operations/{}", count["id"].as_str().unwrap()));
    receipt.assert_error(503, "catching_up", "");
    for path in [
        "/v1/stock",
        "/v1/stock?view=confirmed",
        "/v1/conflicts",
        "/v1/history",
    ] {
        let response = node.get(path);
        if response.status == 503 {
            assert_eq!(response.body["error"]["code"], "catching_up", "{path}");
        } else {
            let confirmed_length = response.expect_ok()["confirmed_length"].as_u64().unwrap();
            assert!(
                confirmed_length < count["position"].as_u64().unwrap(),
                "{path}: confirmed_length is {confirmed_length}"
            );
        }
    }
}

/// Checks that `hub` does not use the uncertified rows that it has imported, and then selects them.
#[track_caller]
fn select_imported_rows(hub: &TestNode, history: &Value) {
    wait_for_problem(hub, "uses the rows of the last imported bundle");
    assert_waits_for_rows(hub, history);
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
}

#[track_caller]
fn wait_for_problem(hub: &TestNode, expected: &str) {
    wait_until(expected, || {
        get_problems(hub).to_string().contains(expected)
    });
}

#[track_caller]
fn wait_for_history(node: &TestNode, expected: &Value) {
    wait_until("the history has the expected items", || {
        get_history(node) == *expected
    });
}

#[track_caller]
fn wait_for_view_hash(node: &TestNode, expected: &str) {
    wait_until("the confirmed view has the expected view_hash", || {
        node.get("/v1/digest?view=confirmed").body["view_hash"] == expected
    });
}

/// Returns the hub of the fixture `counted`, and a tablet that has received its certified rows.
fn start_nodes_with_certified_rows() -> (TestNode, TestNode) {
    let mut hub = start_preview_node("counted", &[]);
    trust_disk(&mut hub);
    let tablet = start_first_rules_tablet(&["--site", "camp", "--peer", &hub.listen_address]);
    wait_for_hub_view(&tablet, &hub);
    (hub, tablet)
}

/// Unlike [`start_with_first_rules`], it allows the problem that a connected tablet has until the certified rows arrive.
fn start_first_rules_tablet(arguments: &[&str]) -> TestNode {
    start_preview_node("../rules-1/tablet", arguments)
}

fn export_bundle(node: &TestNode) -> String {
    let path = node.get_path("bundle.kumo").to_str().unwrap().to_owned();
    node.run_json(&["bundle", "export", &path]);
    path
}

/// Unlike [`export_bundle`], it works on a hub without the certified rows.
fn export_history(node: &TestNode, file_name: &str) -> String {
    let path = node.get_path(file_name).to_str().unwrap().to_owned();
    node.run_json(&["bundle", "export", &path, "--from-checkpoint", "0"]);
    path
}

/// Replaces the data of `hub` by the bundle at `path`, and trusts the result.
fn restore_hub(hub: &mut TestNode, path: &str) {
    hub.terminate();
    std::fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    hub.start(&[]);
    hub.run_json(&["bundle", "import", path]);
    trust_disk(hub);
}

/// Enrols a stopped device that dials only the peers that it is given.
fn enrol_device(hub: &TestNode) -> TestNode {
    let device = hub.initialize_peer();
    let settings_path = device.data_directory().join("kumo.toml");
    std::fs::write(settings_path, "configured_peers_only = true").unwrap();
    let public_key = &device.identity["public_key"];
    let member = json!({"name": "auditor", "public_key": public_key, "roles": ["reader"]});
    hub.post("/v1/members", &member).expect_ok();
    device
}

#[track_caller]
fn wait_for_hub_view(node: &TestNode, hub: &TestNode) {
    wait_until("the node has the hub's confirmed view_hash", || {
        node.get("/v1/digest?view=confirmed").body["view_hash"] == get_hashes(hub, "confirmed")[1]
            && !lacks_legacy_rows(node)
    });
}

#[test]
fn an_offline_node_under_the_first_rules_has_the_view_of_release_0_1_0() {
    for name in ["unsnapshotted", "tablet"] {
        let node = start_preview_node(name, &[]);
        assert_eq!(get_hashes(&node, "confirmed")[1], FIRST_RELEASE_VIEW_HASH);
        assert!(list_outcomes(&node).len() >= 29);
    }
}

#[test]
fn a_raise_to_the_newest_rules_gives_one_view_from_a_store_a_snapshot_and_a_replay() {
    let mut hub = start_preview_node("snapshotted", &[]);
    trust_disk(&mut hub);
    hub.run_json(&["rules", "upgrade"]);
    let auditor = hub.start_member("auditor", &["reader"]);
    let tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    for node in [&auditor, &tablet] {
        wait_for_hub_view(node, &hub);
    }
}

/// A killed hub replays the checkpoints after its stored view. Here, that view is empty.
#[test]
fn an_upgrade_after_a_crash_keeps_the_outcome_that_a_tombstone_decided() {
    let stopped_hub = start_preview_node("counted", &[]);
    let mut killed_hub = copy_preview_node("counted");
    start_without_view(&mut killed_hub);
    assert_eq!(get_history(&killed_hub), read_counted_history());
    assert_eq!(
        get_hashes(&killed_hub, "confirmed")[1],
        get_hashes(&stopped_hub, "confirmed")[1]
    );
}

#[test]
fn a_new_device_behind_a_relay_shows_only_the_certified_outcomes_and_replays_them_offline() {
    let expected = read_counted_history();
    let (hub, relay) = start_nodes_with_certified_rows();
    let mut device = enrol_device(&hub);
    device.start(&["--site", "camp", "--peer", &relay.listen_address]);
    device.wait_until_ready();
    assert_eq!(get_history(&device), expected);
    device.wait_for_same_view(&hub);

    drop((hub, relay));
    device.terminate();
    start_without_view(&mut device);
    assert_eq!(get_history(&device), expected);
    assert!(!lacks_legacy_rows(&device));
}

#[test]
fn a_view_under_the_first_rules_reaches_a_new_device_and_survives_a_replay() {
    for (name, expected) in [
        ("unsnapshotted", FIRST_RELEASE_VIEW_HASH),
        ("snapshotted", SNAPSHOTTED_VIEW_HASH),
    ] {
        let mut hub = start_preview_node(name, &[]);
        assert_eq!(get_hashes(&hub, "confirmed")[1], expected);
        assert_eq!(get_problems(&hub), json!([]));
        trust_disk(&mut hub);
        wait_for_view_hash(&hub.start_member("auditor", &["reader"]), expected);
        hub.terminate();
        start_without_view(&mut hub);
        wait_for_view_hash(&hub, expected);
        wait_until("`problems` is empty", || get_problems(&hub) == json!([]));
    }
}

#[test]
fn a_replay_keeps_the_outcome_that_a_certified_tombstone_decided() {
    let expected = read_counted_history();
    let mut hub = start_preview_node("counted", &[]);
    trust_disk(&mut hub);
    hub.write_until_snapshot();
    let [_, view_hash] = get_hashes(&hub, "confirmed");
    // The certified rows are in the write-ahead log. Without that, only the snapshot has the tombstone.
    for keeps_choice in [true, false] {
        hub.terminate();
        if !keeps_choice {
            std::fs::remove_dir_all(hub.data_directory().join("data/wal")).unwrap();
        }
        std::fs::remove_dir_all(hub.data_directory().join("data/view")).unwrap();
        hub.start(&[]);
        if !keeps_choice {
            trust_disk(&mut hub);
        }
        wait_for_view_hash(&hub, view_hash.as_str().unwrap());
        wait_for_history(&hub, &expected);
    }
}

#[test]
fn the_migration_snapshot_is_certified_and_reaches_a_device_under_steady_writes() {
    let expected = read_counted_history();
    let hub = start_preview_node("counted", &[]);
    let tablet = start_first_rules_tablet(&["--peer", &hub.listen_address]);
    let operation = json!({"type": "kv.put", "key": "key", "value": 1});
    std::thread::scope(|scope| {
        scope.spawn(|| hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]));
        wait_until("the tablet has the certified outcomes", || {
            hub.post("/v1/operations", &operation).expect_ok();
            !lacks_legacy_rows(&tablet) && get_history(&tablet) == expected
        });
    });
    tablet.wait_for_same_view(&hub);
}

#[test]
fn a_hub_that_is_restored_from_its_own_or_a_devices_bundle_keeps_its_outcomes() {
    let expected = read_counted_history();
    let (mut hub, mut tablet) = start_nodes_with_certified_rows();
    let paths = [&hub, &tablet].map(export_bundle);
    tablet.terminate();
    for path in paths {
        restore_hub(&mut hub, &path);
        hub.wait_until_ready();
        assert_eq!(get_history(&hub), expected);
        wait_for_view_hash(&hub, COUNTED_VIEW_HASH);
    }
}

#[test]
fn a_device_that_only_imports_bundles_gets_the_certified_outcomes() {
    let (hub, _) = start_nodes_with_certified_rows();
    let tablet = start_with_first_rules("tablet", &[]);
    tablet.run_json(&["bundle", "import", &export_bundle(&hub)]);
    wait_for_hub_view(&tablet, &hub);
    assert_eq!(get_history(&tablet), read_counted_history());
}

#[test]
fn a_hub_that_is_restored_from_a_bundle_without_the_certified_rows_regains_it_from_a_device() {
    let expected = read_counted_history();
    for is_loss_acknowledged in [false, true] {
        let (mut hub, mut tablet) = start_nodes_with_certified_rows();
        tablet.terminate();
        // An earlier release exports the same checkpoints, and nothing else.
        let path = export_bundle(&hub);
        remove_legacy_pages(&path);
        restore_hub(&mut hub, &path);
        assert_waits_for_rows(&hub, &expected);
        if is_loss_acknowledged {
            hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
            wait_until("the hub has assumed other rows", || {
                let digest = hub.get("/v1/digest?view=confirmed");
                digest.status == 200
                    && digest.body["view_hash"] != COUNTED_VIEW_HASH
                    && !lacks_legacy_rows(&hub)
            });
        }
        tablet.start(&["--peer", &hub.listen_address]);
        for node in [&hub, &tablet] {
            wait_for_view_hash(node, COUNTED_VIEW_HASH);
            wait_for_history(node, &expected);
        }
    }
}

/// Rewrites the bundle at `path` without its certified rows.
fn remove_legacy_pages(path: &str) {
    replace_legacy_pages(path, |_| None);
}

/// Replaces each legacy page of the bundle at `path` by the result of `convert_page`, or removes it if that is `None`.
fn replace_legacy_pages(path: &str, convert_page: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let input = std::fs::read(path).unwrap();
    let (header, mut rest) = input.split_at(41);
    let (mut output, mut index) = (header.to_vec(), 0);
    while let Some(length_bytes) = rest.first_chunk() {
        let record;
        (record, rest) = rest[12..].split_at(u32::from_le_bytes(*length_bytes) as usize);
        let record = match Message::decode(record) {
            Ok(Message::Batch(bytes)) if is_legacy_page(&bytes) => {
                convert_page(&bytes).map(|page| Message::Batch(page.into()).encode().to_vec())
            }
            _ => Some(record.to_vec()),
        };
        if let Some(record) = record {
            output.extend((record.len() as u32).to_le_bytes());
            output.extend(xxh3_64_with_seed(&record, index).to_le_bytes());
            output.extend(record);
            index += 1;
        }
    }
    std::fs::write(path, output).unwrap();
}

#[test]
fn a_new_device_gets_the_certified_rows_from_a_relay_without_a_hub() {
    let (hub, relay) = start_nodes_with_certified_rows();
    let mut device = enrol_device(&hub);
    relay.wait_for_same_view(&hub);
    drop(hub);
    device.start(&["--site", "camp", "--peer", &relay.listen_address]);
    wait_for_hub_view(&device, &relay);
    assert_eq!(get_history(&device), read_counted_history());
}

#[test]
fn a_hub_with_a_gap_in_its_history_of_the_first_rules_continues_with_an_acknowledged_loss() {
    let mut hub = copy_preview_node("snapshotted");
    for name in ["history", "wal", "view", "integrity"] {
        std::fs::remove_dir_all(hub.data_directory().join("data").join(name)).unwrap();
    }
    hub.start(&[]);
    wait_until("the hub has fast-forwarded", || {
        hub.get("/v1/status").body["checkpoint_count"].as_u64() > Some(0)
    });
    let path = get_fixture_path("../tombstones/raised.kumo");
    hub.run_json(&["bundle", "import", path.to_str().unwrap()]);
    wait_until("the view has stopped", || lacks_legacy_rows(&hub));
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
    trust_disk(&mut hub);
    hub.wait_until_ready();
    let device = hub.start_member("auditor", &["reader"]);
    for node in [&hub, &device] {
        wait_until("the node has the certified rows", || {
            !lacks_legacy_rows(node)
        });
    }
    assert_eq!(hub.get("/v1/history?limit=1").status, 410);
}

/// Adds a second hub and wipes both. Returns `hub`, restored without the certified rows, and the stopped second one.
fn restore_one_of_two_hubs(mut hub: TestNode) -> [TestNode; 2] {
    trust_disk(&mut hub);
    let mut second = hub.start_member("second", &["writer"]);
    let public_key = &second.identity["public_key"];
    let member = json!({"name": "second", "public_key": public_key, "roles": ["confirmer"]});
    hub.post("/v1/members?timeout_ms=80000", &member)
        .expect_ok();
    second.wait_for_same_view(&hub);
    let path = export_bundle(&hub);
    remove_legacy_pages(&path);
    for node in [&mut hub, &mut second] {
        node.terminate();
        std::fs::remove_dir_all(node.data_directory().join("data")).unwrap();
    }
    hub.start(&[]);
    hub.run_json(&["bundle", "import", &path]);
    trust_disk(&mut hub);
    [hub, second]
}

#[test]
fn a_halted_hub_without_the_certified_rows_exports_the_rows_that_it_showed() {
    let [shorter_path, longer_path] = [1, 8].map(|write_count| {
        let mut source = start_preview_node("counted", &[]);
        trust_disk(&mut source);
        for _ in 0..write_count {
            source
                .write_confirmed(&[json!({"type": "kv.put", "key": "key", "value": write_count})]);
        }
        let path = export_history(&source, "chain.kumo");
        remove_legacy_pages(&path);
        let file = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        std::fs::copy(path, &file).unwrap();
        file
    });
    let mut hub = start_preview_node("counted", &[]);
    let expected = get_history(&hub);
    hub.run_json(&["bundle", "import", shorter_path.to_str().unwrap()]);
    let arguments = ["bundle", "import", longer_path.to_str().unwrap()];
    hub.assert_command_fails(&arguments, b"", "another confirmed chain");
    wait_until("the hub is halted", || {
        get_problems(&hub)
            .to_string()
            .contains("two certificates conflict")
    });
    let path = export_bundle(&hub);
    restore_hub(&mut hub, &path);
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
}

#[test]
fn acknowledging_lost_writes_does_not_end_the_wait_for_the_rows() {
    let mut hub = start_preview_node("counted", &[]);
    let expected = get_history(&hub);
    let [backup_path, rows_path] =
        ["backup.kumo", "rows.kumo"].map(|name| export_history(&hub, name));
    remove_legacy_pages(&backup_path);
    restore_hub(&mut hub, &backup_path);
    hub.terminate();
    std::fs::remove_file(hub.data_directory().join("data/integrity/synced-end")).unwrap();
    hub.start(&[]);
    trust_disk(&mut hub);
    assert_waits_for_rows(&hub, &expected);
    let reports_lost_writes = || get_problems(&hub).to_string().contains("synced-end");
    assert!(reports_lost_writes());
    hub.run_json(&["storage", "acknowledge-loss"]);
    assert!(!reports_lost_writes());
    assert_waits_for_rows(&hub, &expected);
    hub.run_json(&["bundle", "import", &rows_path]);
    select_imported_rows(&hub, &expected);
    wait_for_history(&hub, &expected);
}

#[test]
fn a_hub_exports_no_backup_before_the_rows_are_certified() {
    // Without its origin record, the copy of the fixture counts as an intact disk.
    let mut hub = copy_preview_node("counted");
    std::fs::remove_file(hub.data_directory().join("data/origin.inode")).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    let path = hub.get_path("backup.kumo").to_str().unwrap().to_owned();
    let arguments = ["bundle", "export", &path];
    hub.assert_command_fails(&arguments, b"", "have yet to certify");
    export_history(&hub, "copy.kumo");
    trust_disk(&mut hub);
    hub.run_until_accepted(&arguments, &["catching_up"]);
    restore_hub(&mut hub, &path);
    wait_for_view_hash(&hub, COUNTED_VIEW_HASH);
    assert_eq!(get_history(&hub), read_counted_history());
}

#[test]
fn an_acknowledgment_that_precedes_the_stop_of_the_view_takes_effect() {
    let mut hub = start_preview_node("counted", &[]);
    let expected = get_history(&hub);
    let path = export_history(&hub, "rows.kumo");
    restore_hub(&mut hub, &path);
    assert_waits_for_rows(&hub, &expected);
    hub.kill();
    std::fs::remove_dir_all(hub.data_directory().join("data/view")).unwrap();
    hub.start(&[]);
    hub.post("/v1/storage/acknowledge-loss?legacy_rows=true", &json!({}))
        .expect_ok();
    wait_for_history(&hub, &expected);
}

#[test]
fn a_device_refuses_to_acknowledge_the_loss_of_the_rows() {
    let (_hub, tablet, _) = start_tablet_without_rows();
    let arguments = ["storage", "acknowledge-loss", "--legacy-rows"];
    tablet.assert_command_fails(&arguments, b"", "not_confirmer");
}

/// Returns the hub of the fixture `counted`, a tablet that has its history without the rows, and the hub's history.
fn start_tablet_without_rows() -> (TestNode, TestNode, Value) {
    let hub = start_preview_node("counted", &[]);
    let (history, path) = (get_history(&hub), export_history(&hub, "preview.kumo"));
    remove_legacy_pages(&path);
    let tablet = start_first_rules_tablet(&[]);
    tablet.run_json(&["bundle", "import", &path]);
    assert_waits_for_rows(&tablet, &history);
    (hub, tablet, history)
}

#[test]
fn a_fast_forward_past_the_missing_rows_gives_the_outcome_of_the_hub_or_none() {
    let (mut hub, mut tablet, history) = start_tablet_without_rows();
    tablet.terminate();
    trust_disk(&mut hub);
    hub.write_until_snapshot();
    hub.terminate();

    // The tablet stopped between the download and the installation.
    let [source, target] = [&hub, &tablet].map(|node| node.data_directory().join("data/snapshot"));
    crate::support::copy_directory(&source, &target);
    tablet.start(&[]);
    wait_until("the tablet has fast-forwarded", || {
        tablet.get("/v1/digest?view=confirmed").body["length"].as_u64() > Some(65_535)
    });
    let count = find_count(&history);
    let receipt = tablet.get(&format!("/v1/operations/{}", count["id"].as_str().unwrap()));
    assert!(
        receipt.status == 410 || receipt.body["outcome"] == count["outcome"],
        "{}",
        receipt.body
    );
}
