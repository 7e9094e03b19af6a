//! The tombstones that the 0.2.0 preview wrote under rules version 1.

mod imported_rows;
mod known_issues;
mod unread_rows;

use kumo_replica::is_legacy_page;
use kumo_sync::replication::Message;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::formats::{copy_fixture, get_fixture_path, get_hashes, start_with_first_rules};
use crate::support::{TestNode, copy_directory, wait_until};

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

fn has_unverified_view(node: &TestNode) -> bool {
    (get_problems(node).to_string()).contains("may differ from that of the hubs")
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

/// Checks that `node` shows nothing that the tombstone in `history` may have decided.
#[track_caller]
fn assert_refuses_dependent_reads(node: &TestNode, history: &Value) {
    let receipt_path = format!(
        "/v1/operations/{}",
        find_count(history)["id"].as_str().unwrap()
    );
    for path in [
        "/v1/stock",
        "/v1/stock?view=confirmed",
        "/v1/conflicts",
        "/v1/history",
        &receipt_path,
    ] {
        let response = node.get(path);
        assert_eq!(response.status, 503, "{path}: {}", response.body);
    }
}

/// Waits until `hub` has every report, and checks that it has chosen no rows.
#[track_caller]
fn assert_waits_for_rows(hub: &TestNode) {
    wait_until("the hub has evaluated the reports", || {
        !has_unverified_view(hub) || get_problems(hub).to_string().contains("acknowledge-loss")
    });
    assert!(has_unverified_view(hub), "the hub has assumed other rows");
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

/// Returns the hub of the fixture `counted`, and a tablet that has received its choice.
fn start_nodes_with_choice() -> (TestNode, TestNode) {
    let mut hub = start_preview_node("counted", &[]);
    trust_disk(&mut hub);
    let tablet = start_first_rules_tablet(&["--site", "camp", "--peer", &hub.listen_address]);
    wait_for_verified_view(&tablet, &hub);
    (hub, tablet)
}

/// Unlike [`start_with_first_rules`], it allows the problem that a connected tablet has until the choice arrives.
fn start_first_rules_tablet(arguments: &[&str]) -> TestNode {
    start_preview_node("../rules-1/tablet", arguments)
}

fn export_bundle(node: &TestNode) -> String {
    let path = node.get_path("bundle.kumo").to_str().unwrap().to_owned();
    node.run_json(&["bundle", "export", &path]);
    path
}

/// Unlike [`export_bundle`], it works on a hub without the choice.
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
fn wait_for_verified_view(node: &TestNode, hub: &TestNode) {
    wait_until("the node has the hub's confirmed view_hash", || {
        node.get("/v1/digest?view=confirmed").body["view_hash"] == get_hashes(hub, "confirmed")[1]
            && !has_unverified_view(node)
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
        wait_for_verified_view(node, &hub);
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
fn a_new_device_behind_a_relay_shows_only_the_chosen_outcomes_and_replays_them_offline() {
    let expected = read_counted_history();
    let (hub, relay) = start_nodes_with_choice();
    let mut device = enrol_device(&hub);
    device.start(&["--site", "camp", "--peer", &relay.listen_address]);
    device.wait_until_ready();
    assert_eq!(get_history(&device), expected);
    device.wait_for_same_view(&hub);

    drop((hub, relay));
    device.terminate();
    start_without_view(&mut device);
    assert_eq!(get_history(&device), expected);
    assert!(!has_unverified_view(&device));
}

#[test]
fn a_device_reports_its_view_as_unverified_until_the_hubs_choose_and_keeps_its_history() {
    let mut hub = start_preview_node("counted", &[]);
    let tablet = start_first_rules_tablet(&["--peer", &hub.listen_address]);
    wait_until("the tablet reports an unverified view", || {
        has_unverified_view(&tablet)
    });
    assert!(!has_unverified_view(&hub));
    wait_for_counted_length(&tablet);
    assert_refuses_dependent_reads(&tablet, &get_history(&hub));
    for path in ["/v1/members", "/v1/history?limit=20"] {
        tablet.get(path).expect_ok();
    }
    let operation = json!({"type": "kv.put", "key": "key", "value": 1});
    tablet.post("/v1/operations", &operation).expect_ok();

    trust_disk(&mut hub);
    wait_for_verified_view(&tablet, &hub);
    assert_eq!(list_outcomes(&tablet), list_outcomes(&hub));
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
    // The choice is in the write-ahead log. Without that, only the snapshot has the tombstone.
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
fn the_choice_is_made_and_reaches_a_device_under_steady_writes() {
    let expected = read_counted_history();
    let hub = start_preview_node("counted", &[]);
    let tablet = start_first_rules_tablet(&["--peer", &hub.listen_address]);
    wait_until("the tablet reports an unverified view", || {
        has_unverified_view(&tablet)
    });
    let operation = json!({"type": "kv.put", "key": "key", "value": 1});
    std::thread::scope(|scope| {
        scope.spawn(|| hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]));
        wait_until("the tablet has the chosen outcomes", || {
            hub.post("/v1/operations", &operation).expect_ok();
            !has_unverified_view(&tablet) && get_history(&tablet) == expected
        });
    });
    tablet.wait_for_same_view(&hub);
}

#[test]
fn a_hub_that_is_restored_from_its_own_or_a_devices_bundle_keeps_its_outcomes() {
    let expected = read_counted_history();
    let (mut hub, mut tablet) = start_nodes_with_choice();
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
fn a_hub_exports_no_backup_before_the_choice() {
    let mut hub = start_preview_node("counted", &[]);
    let path = hub.get_path("backup.kumo").to_str().unwrap().to_owned();
    let arguments = ["bundle", "export", &path];
    hub.assert_command_fails(&arguments, b"", "a backup needs the hubs' choice");
    hub.run_json(&[
        "bundle",
        "export",
        &format!("{path}.0"),
        "--from-checkpoint",
        "0",
    ]);
    trust_disk(&mut hub);
    wait_until("the export succeeds", || {
        hub.run_command(&arguments, b"").status.success()
    });
    restore_hub(&mut hub, &path);
    wait_for_view_hash(&hub, COUNTED_VIEW_HASH);
    assert_eq!(get_history(&hub), read_counted_history());
}

#[test]
fn a_device_that_only_imports_bundles_gets_the_chosen_outcomes() {
    let (hub, _) = start_nodes_with_choice();
    let tablet = start_with_first_rules("tablet", &[]);
    tablet.run_json(&["bundle", "import", &export_bundle(&hub)]);
    wait_for_verified_view(&tablet, &hub);
    assert_eq!(get_history(&tablet), read_counted_history());
}

#[test]
fn a_hub_that_is_restored_from_a_bundle_without_the_choice_regains_it_from_a_device() {
    let expected = read_counted_history();
    for is_loss_acknowledged in [false, true] {
        let (mut hub, mut tablet) = start_nodes_with_choice();
        tablet.terminate();
        // An earlier release exports the same checkpoints, and nothing else.
        let path = export_bundle(&hub);
        remove_legacy_pages(&path);
        restore_hub(&mut hub, &path);
        wait_for_counted_length(&hub);
        assert_waits_for_rows(&hub);
        assert_refuses_dependent_reads(&hub, &expected);
        if is_loss_acknowledged {
            hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
            wait_until("the hub has assumed other rows", || {
                let digest = hub.get("/v1/digest?view=confirmed");
                digest.status == 200
                    && digest.body["view_hash"] != COUNTED_VIEW_HASH
                    && !has_unverified_view(&hub)
            });
        }
        tablet.start(&["--peer", &hub.listen_address]);
        for node in [&hub, &tablet] {
            wait_for_view_hash(node, COUNTED_VIEW_HASH);
            wait_for_history(node, &expected);
        }
    }
}

/// Rewrites the bundle at `path` without its choice.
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
fn a_new_device_gets_the_choice_from_a_relay_without_a_hub() {
    let (hub, relay) = start_nodes_with_choice();
    let mut device = enrol_device(&hub);
    relay.wait_for_same_view(&hub);
    drop(hub);
    device.start(&["--site", "camp", "--peer", &relay.listen_address]);
    wait_for_verified_view(&device, &relay);
    assert_eq!(get_history(&device), read_counted_history());
}

#[test]
fn a_fast_forward_keeps_no_outcome_of_an_unverified_view() {
    let mut hub = start_preview_node("counted", &[]);
    let mut tablet = start_first_rules_tablet(&["--peer", &hub.listen_address]);
    wait_for_counted_length(&tablet);
    let history = get_history(&hub);
    let count = find_count(&history);
    assert_ne!(get_hashes(&tablet, "confirmed")[1], COUNTED_VIEW_HASH);
    assert_refuses_dependent_reads(&tablet, &history);
    tablet.terminate();
    trust_disk(&mut hub);
    hub.write_until_snapshot();
    hub.terminate();

    // The tablet stopped between the download and the installation.
    let [source, target] = [&hub, &tablet].map(|node| node.data_directory().join("data/snapshot"));
    copy_directory(&source, &target);
    tablet.start(&[]);
    wait_until("the tablet has fast-forwarded", || {
        tablet.get("/v1/digest?view=confirmed").body["length"].as_u64() > Some(65_535)
    });
    let receipt = tablet.get(&format!("/v1/operations/{}", count["id"].as_str().unwrap()));
    assert!(
        receipt.status == 410 || receipt.body["outcome"] == count["outcome"],
        "{}",
        receipt.body
    );
}

#[test]
fn a_hub_with_a_gap_in_its_history_of_the_first_rules_makes_the_choice() {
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
    trust_disk(&mut hub);
    let device = hub.start_member("auditor", &["reader"]);
    for node in [&hub, &device] {
        wait_until("the node has the choice", || !has_unverified_view(node));
    }
    assert_eq!(hub.get("/v1/history?limit=1").status, 410);
}

/// Adds a second hub and wipes both. Returns `hub`, restored without the choice, and the stopped second one.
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
fn linked_hubs_without_a_quorum_refuse_reads_of_an_unverified_view() {
    let [hub, mut second] = restore_one_of_two_hubs(start_preview_node("counted", &[]));
    let get_status_code = || hub.get("/v1/digest?view=confirmed").status;
    wait_until("the offline hub serves its view", || {
        get_status_code() == 200
    });
    let history = read_counted_history();
    assert_refuses_dependent_reads(&hub, &history);
    second.start(&["--peer", &hub.listen_address]);
    wait_until("the linked hub refuses its view", || {
        get_status_code() == 503
    });
    assert_refuses_dependent_reads(&hub, &history);
    trust_disk(&mut second);
    assert_waits_for_rows(&hub);
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
    wait_until("the second hub has the choice", || {
        !has_unverified_view(&second)
    });
    wait_until("the hubs have chosen", || {
        get_status_code() == 200 && !has_unverified_view(&hub)
    });
}

/// A hub with a new disk has the history, but neither the preview's view nor its files.
#[test]
fn a_hub_without_the_previews_data_waits_for_a_bundle_with_the_rows() {
    let source = start_preview_node("counted", &[]);
    let expected = get_history(&source);
    let path = export_history(&source, "bundle.kumo");

    let mut hub = copy_preview_node("counted");
    std::fs::remove_dir_all(hub.data_directory().join("data/integrity")).unwrap();
    start_without_view(&mut hub);
    trust_disk(&mut hub);
    assert_waits_for_rows(&hub);
    assert_refuses_dependent_reads(&hub, &expected);
    // Confirmation and membership changes continue.
    enrol_device(&hub);
    hub.run_json(&["bundle", "import", &path]);
    wait_for_history(&hub, &expected);
    wait_for_view_hash(&hub, COUNTED_VIEW_HASH);
}

#[test]
fn an_offline_device_refuses_dependent_reads_after_a_kill_and_after_a_stop() {
    let hub = start_preview_node("counted", &[]);
    let path = export_history(&hub, "bundle.kumo");
    remove_legacy_pages(&path);
    let mut tablet = start_first_rules_tablet(&[]);
    tablet.run_json(&["bundle", "import", &path]);
    wait_for_counted_length(&tablet);
    tablet.kill();
    for _ in 0..2 {
        tablet.start(&[]);
        wait_for_counted_length(&tablet);
        assert_refuses_dependent_reads(&tablet, &get_history(&hub));
        tablet.terminate();
    }
}

#[test]
fn a_halted_hub_without_the_choice_exports_the_rows_that_it_showed() {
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
    wait_until("the hub waits for the rows", || {
        get_problems(&hub)
            .to_string()
            .contains("no hub has the preview's data")
    });
    let reports_lost_writes = || get_problems(&hub).to_string().contains("synced-end");
    assert!(reports_lost_writes());
    hub.run_json(&["storage", "acknowledge-loss"]);
    assert!(!reports_lost_writes());
    assert_waits_for_rows(&hub);
    assert_refuses_dependent_reads(&hub, &expected);
    hub.run_json(&["bundle", "import", &rows_path]);
    wait_for_history(&hub, &expected);
}

fn start_node_without_legacy_rows() -> TestNode {
    // With this file, the view is inherited, and its replay writes no tombstone under rules version 1.
    let mut node = copy_preview_node("counted");
    std::fs::write(node.data_directory().join("data/has-synced-end"), "").unwrap();
    start_without_view(&mut node);
    node
}

#[test]
fn a_bundle_of_a_node_that_showed_no_legacy_row_does_not_end_the_wait_for_them() {
    let mut hub = start_preview_node("counted", &[]);
    let (expected, rows_path) = (get_history(&hub), export_history(&hub, "rows.kumo"));
    let source = start_node_without_legacy_rows();
    assert_ne!(get_history(&source), expected);

    restore_hub(&mut hub, &export_history(&source, "bundle.kumo"));
    wait_for_counted_length(&hub);
    assert_waits_for_rows(&hub);
    assert_refuses_dependent_reads(&hub, &expected);
    hub.run_json(&["bundle", "import", &rows_path]);
    wait_for_history(&hub, &expected);
}

#[test]
fn a_later_bundle_without_legacy_rows_does_not_discard_the_imported_ones() {
    let mut hub = start_preview_node("counted", &[]);
    let (expected, source) = (get_history(&hub), start_node_without_legacy_rows());
    let paths = [&hub, &source].map(|node| export_history(node, "bundle.kumo"));
    hub.terminate();
    std::fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    hub.start(&[]);
    for path in paths {
        hub.run_json(&["bundle", "import", &path]);
    }
    trust_disk(&mut hub);
    wait_for_history(&hub, &expected);
}

#[test]
#[should_panic(expected = "a confirmed outcome has changed")]
fn known_issue_acknowledging_the_loss_of_the_legacy_rows_changes_a_confirmed_outcome() {
    let mut hub = start_preview_node("counted", &[]);
    let (expected, backup_path) = (get_history(&hub), export_history(&hub, "backup.kumo"));
    remove_legacy_pages(&backup_path);
    restore_hub(&mut hub, &backup_path);
    wait_for_counted_length(&hub);
    assert_waits_for_rows(&hub);
    hub.run_json(&["storage", "acknowledge-loss", "--legacy-rows"]);
    wait_until("the hub serves reads", || {
        hub.get("/v1/stock").status == 200
    });
    wait_for_counted_length(&hub);
    assert_eq!(
        find_count(&get_history(&hub))["outcome"],
        find_count(&expected)["outcome"],
        "a confirmed outcome has changed"
    );
}
