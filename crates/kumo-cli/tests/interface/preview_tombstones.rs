//! The tombstones that the 0.2.0 preview wrote under rules version 1.

use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path, get_hashes, start_with_first_rules};
use crate::support::{TestNode, wait_until};

/// What release 0.1.0 computes for the fixtures `unsnapshotted` and `tablet`.
const FIRST_RELEASE_VIEW_HASH: &str = "3fa04a46fa6aa58a4b60fb59e4f50d96";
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
    hub.run_json(&["confirmer", "trust-disk"]);
}

fn list_outcomes(node: &TestNode) -> Vec<Value> {
    let items = node.get_items(&format!("/v1/history?limit={COUNTED_LENGTH}"));
    Vec::from_iter((items.as_array().unwrap().iter()).map(|item| item["outcome"].clone()))
}

fn has_unverified_view(node: &TestNode) -> bool {
    let problems = node.get("/v1/status").expect_ok()["problems"].to_string();
    problems.contains("may differ from that of the hubs")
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
    assert_eq!(list_outcomes(&killed_hub), list_outcomes(&stopped_hub));
    assert_eq!(
        get_hashes(&killed_hub, "confirmed")[1],
        get_hashes(&stopped_hub, "confirmed")[1]
    );
}

#[test]
fn a_new_device_behind_a_relay_shows_only_the_chosen_outcomes_and_replays_them_offline() {
    let mut hub = start_preview_node("counted", &[]);
    let expected = list_outcomes(&hub);
    trust_disk(&mut hub);
    let relay =
        start_with_first_rules("tablet", &["--site", "camp", "--peer", &hub.listen_address]);
    wait_for_verified_view(&relay, &hub);

    let mut device = hub.initialize_peer();
    let settings_path = device.data_directory().join("kumo.toml");
    std::fs::write(settings_path, "configured_peers_only = true").unwrap();
    let public_key = &device.identity["public_key"];
    let member = json!({"name": "auditor", "public_key": public_key, "roles": ["reader"]});
    hub.post("/v1/members", &member).expect_ok();
    device.start(&["--site", "camp", "--peer", &relay.listen_address]);
    device.wait_until_ready();
    assert_eq!(list_outcomes(&device), expected);

    drop((hub, relay));
    device.terminate();
    start_without_view(&mut device);
    assert_eq!(list_outcomes(&device), expected);
    assert!(!has_unverified_view(&device));
}

#[test]
fn a_device_reports_its_view_as_unverified_until_the_hubs_choose_and_keeps_its_history() {
    let mut hub = start_preview_node("counted", &[]);
    let tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    wait_until("the tablet reports an unverified view", || {
        has_unverified_view(&tablet)
    });
    assert!(!has_unverified_view(&hub));
    tablet.get("/v1/stock?view=confirmed").expect_ok();
    let operation = json!({"type": "kv.put", "key": "key", "value": 1});
    tablet.post("/v1/operations", &operation).expect_ok();

    trust_disk(&mut hub);
    wait_for_verified_view(&tablet, &hub);
    assert_eq!(list_outcomes(&tablet), list_outcomes(&hub));
}

/// A hub with a new disk has the history, but neither the preview's view nor its files.
#[test]
#[should_panic(expected = "the upgrade changed confirmed outcomes")]
fn known_issue_an_upgrade_that_keeps_no_hub_disk_changes_an_outcome_that_a_tombstone_decided() {
    let expected = list_outcomes(&start_preview_node("counted", &[]));
    let mut hub = copy_preview_node("counted");
    std::fs::remove_dir_all(hub.data_directory().join("data/integrity")).unwrap();
    start_without_view(&mut hub);
    trust_disk(&mut hub);
    wait_until("the hub has chosen", || !has_unverified_view(&hub));
    assert_eq!(
        list_outcomes(&hub),
        expected,
        "the upgrade changed confirmed outcomes"
    );
}
