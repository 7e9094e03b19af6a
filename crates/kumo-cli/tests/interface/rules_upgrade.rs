//! A database of release 0.1.0 is raised to the newest rules.

use kumo_node::DataDirectory;
use kumo_sync::replication::Message;
use serde_json::{Value, json};

use crate::corrections::correct_all_groups;
use crate::formats::{copy_fixture, get_fixture_path, get_hashes, start_with_first_rules};
use crate::mock_peer::MockPeer;
use crate::support::{TestNode, wait_until};

const COMMAND: &str = "kumo rules upgrade";

/// The copy has no boot marker, and no peer to recover from.
fn start_hub() -> TestNode {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub
}

fn list_outcomes(node: &TestNode, writer: &str) -> Vec<Value> {
    let history = node.get_items("/v1/history");
    let items = history.as_array().unwrap().iter();
    let items = items.filter(|item| item["kind"] == "operation" && item["writer"] == writer);
    items.map(|item| item["outcome"].clone()).collect()
}

/// Checks that only the tablet's move of the kits conflicts, and that correcting it gives the shelves.
fn correct_merged_backlog(hub: &TestNode, tablet: &TestNode) {
    tablet.wait_for_same_view(hub);
    assert_eq!(
        list_outcomes(hub, "tablet"),
        [&["applied"; 6][..], &["rejected"]].concat()
    );
    assert_eq!(correct_all_groups(tablet), 1);
    tablet.wait_for_same_view(hub);
    let expected =
        json!({"north/insulin/": 49, "north/kits/": 10, "north/nets/": 45, "north/rice/": 55});
    assert_eq!(hub.get_quantities("?site=north"), expected);
    assert_eq!(hub.get_items("/v1/tasks?site=north")[0]["owner"], "tablet");
    assert_eq!(hub.get_items("/v1/reservations")[0]["quantity"], 15);
}

#[test]
fn a_new_database_has_the_newest_rules() {
    let node = TestNode::start_founder();
    assert_eq!(node.run_json(&["status"])["rules_version"], 3);
    assert!(!node.run_text(&["status"], b"").contains(COMMAND));
    assert!(
        node.run_text(&["rules", "upgrade"], b"")
            .contains("already")
    );
}

#[test]
fn stored_entries_keep_their_outcomes_and_an_old_backlog_merges_after_the_upgrade() {
    let hub = start_hub();
    assert!(hub.run_text(&["status", "--wait"], b"").contains(COMMAND));
    let read_state = || {
        (
            list_outcomes(&hub, "hub"),
            hub.get("/v1/digest").expect_ok()["view_hash"].take(),
        )
    };
    let state_before = read_state();
    assert_eq!(hub.run_json(&["rules", "upgrade"])["status"], "confirmed");
    assert_eq!(read_state(), state_before);
    assert!(!hub.run_text(&["status"], b"").contains(COMMAND));

    let tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    correct_merged_backlog(&hub, &tablet);
    // A new member executes the entries of both versions.
    hub.start_member("auditor", &["reader"]);
}

#[test]
fn a_conflict_of_the_first_rules_is_corrected_once_an_admin_upgrades() {
    let hub = start_hub();
    let tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    let id = hub.get_items("/v1/conflict-groups")[0]["id"].take();
    hub.assert_command_fails(
        &["conflicts", "correct", id.as_str().unwrap()],
        b"",
        COMMAND,
    );
    tablet.assert_command_fails(&["rules", "upgrade"], b"", "not_admin");
    hub.post("/v1/rules/upgrade", &json!({})).expect_ok();
    wait_until("the tablet has the new rules", || {
        tablet.get("/v1/status").body["rules_version"] == 3
    });
    correct_merged_backlog(&hub, &tablet);
}

fn start_with_tombstones(name: &str, arguments: &[&str]) -> TestNode {
    let mut node = copy_fixture(&get_fixture_path("../tombstones").join(name));
    node.start(arguments);
    node.wait_until_ready();
    node
}

fn restart_without_view(node: &mut TestNode) {
    std::fs::remove_dir_all(node.data_directory().join("data/view")).unwrap();
    node.start(&[]);
    node.wait_until_ready();
}

fn get_problems(node: &TestNode) -> Value {
    node.get("/v1/status").expect_ok()["problems"].take()
}

#[track_caller]
fn wait_for_view_hash(node: &TestNode, expected: &str) {
    wait_until("the confirmed view has the expected view_hash", || {
        node.get("/v1/digest?view=confirmed").body["view_hash"] == expected
    });
}

#[test]
fn a_device_with_a_tombstone_that_its_hub_lacks_gets_the_hash_that_release_0_1_0_computes() {
    let mut hub = copy_fixture(&get_fixture_path("../tombstones/unsnapshotted"));
    restart_without_view(&mut hub);
    let tablet = start_with_tombstones("tablet", &["--peer", &hub.listen_address]);
    for node in [&hub, &tablet] {
        wait_for_view_hash(node, "3fa04a46fa6aa58a4b60fb59e4f50d96");
    }
}

#[test]
fn tombstones_that_the_hubs_agree_on_reach_a_new_device_and_survive_a_replay() {
    for (name, length, expected) in [
        ("unsnapshotted", 29, "e1562a29102cd582a210ce3c668d165d"),
        ("snapshotted", 70_032, "ee37489e86b8b0decb81421b663b09b8"),
    ] {
        let mut hub = start_with_tombstones(name, &[]);
        wait_until("the view is certified", || {
            hub.get("/v1/status").body["snapshot_length"].as_u64() >= Some(length)
        });
        assert_eq!(get_hashes(&hub, "confirmed")[1], expected);
        assert_eq!(get_problems(&hub), json!([]));
        hub.identity = hub.run_json(&["status"]);
        hub.run_json(&["confirmer", "trust-disk"]);
        wait_for_view_hash(&hub.start_member("auditor", &["reader"]), expected);
        hub.terminate();
        restart_without_view(&mut hub);
        wait_for_view_hash(&hub, expected);
        // A replay writes no tombstones, so the snapshot replaces its view.
        wait_until("`problems` lists only the view's replacement", || {
            let problems = get_problems(&hub);
            problems.as_array().unwrap().iter().all(|problem| {
                let text = problem.as_str().unwrap();
                text.starts_with("the view differed from the certified snapshot")
                    && text.contains("and was replaced;")
            })
        });
    }
}

#[test]
fn an_admin_device_learns_the_releases_of_the_hubs_from_its_hub() {
    let hub = start_hub();
    let laptop = hub.start_member("laptop", &["admin"]);
    assert_eq!(
        laptop.run_json(&["rules", "upgrade"])["status"],
        "confirmed"
    );
}

#[test]
fn the_upgrade_is_refused_while_a_hub_reports_an_old_release() {
    let hub = start_hub();
    let mut old_hub = hub.start_member("old", &["reader"]);
    hub.post(
        "/v1/members",
        &json!({"name": "old", "roles": ["confirmer"]}),
    )
    .expect_ok();
    old_hub.terminate();
    let get_fleet_item = || hub.get_items("/v1/fleet?search=old")[0].take();
    wait_until("the hub has lost its link", || {
        get_fleet_item()["connected"] != true
    });
    let identity = DataDirectory::new(old_hub.data_directory())
        .read_identity()
        .unwrap();
    let peer = MockPeer::connect(&identity, &hub);
    // One report of a connected member with no site, backlog or merge.
    let report = (
        identity.public_key(),
        1_u8,
        Some((None::<&str>, Some("0.1.0"))),
        None::<u8>,
        None::<u8>,
    );
    peer.send_message(
        Message::Fleet(kumo_log::codec::encode(&(0_u8, vec![report])).into()).encode(),
    );
    wait_until("the hub knows the release", || {
        get_fleet_item()["version"] == "0.1.0"
    });
    hub.post("/v1/rules/upgrade", &json!({}))
        .assert_error(409, "old_hub", r#""old" (0.1.0)"#);
}

#[test]
fn a_replay_keeps_the_outcome_that_a_certified_tombstone_decided() {
    let mut hub = start_with_tombstones("counted", &[]);
    wait_until("the view is certified", || {
        hub.get("/v1/status").body["snapshot_length"].as_u64() > Some(0)
    });
    let (expected, [_, view_hash]) = (
        hub.get_items("/v1/history?limit=38"),
        get_hashes(&hub, "confirmed"),
    );
    hub.terminate();
    restart_without_view(&mut hub);
    wait_for_view_hash(&hub, view_hash.as_str().unwrap());
    wait_until("history has its outcomes again", || {
        hub.get("/v1/history?limit=38").body["items"] == expected
    });
}

#[test]
fn a_view_with_tombstones_is_certified_under_steady_writes() {
    let mut hub = copy_fixture(&get_fixture_path("../tombstones/unsnapshotted"));
    // The view is idle until the disk is trusted. A dangling link makes the build of that capture fail.
    let snapshot_directory = hub.data_directory().join("data/snapshot");
    std::os::unix::fs::symlink(hub.get_path("missing"), &snapshot_directory).unwrap();
    hub.start(&[]);
    hub.wait_until_ready();
    hub.run_json(&["confirmer", "trust-disk"]);
    let operation = json!({"type": "kv.put", "key": "key", "value": 1});
    for _ in 0..30 {
        hub.write_confirmed(std::slice::from_ref(&operation));
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    std::fs::remove_file(snapshot_directory).unwrap();
    wait_until("the view is certified", || {
        hub.post("/v1/operations", &operation).expect_ok();
        hub.get("/v1/status").body["snapshot_length"].as_u64() > Some(0)
    });
}

#[test]
fn certified_tombstones_reach_a_new_device_behind_a_relay() {
    let mut hub = start_with_tombstones("unsnapshotted", &[]);
    wait_until("the view is certified", || {
        hub.get("/v1/status").body["snapshot_length"].as_u64() > Some(0)
    });
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    let relay = start_with_tombstones("tablet", &["--site", "camp", "--peer", &hub.listen_address]);
    relay.wait_for_same_view(&hub);

    let mut device = hub.initialize_peer();
    let settings_path = device.data_directory().join("kumo.toml");
    std::fs::write(settings_path, "configured_peers_only = true").unwrap();
    let public_key = &device.identity["public_key"];
    let member = json!({"name": "auditor", "public_key": public_key, "roles": ["reader"]});
    hub.post("/v1/members", &member).expect_ok();
    device.start(&["--site", "camp", "--peer", &relay.listen_address]);
    device.wait_for_same_view(&hub);
}

/// A killed hub replays the checkpoints after its stored view. Here, that view is empty.
#[test]
#[should_panic(expected = "the upgrade changed confirmed outcomes")]
fn known_issue_an_upgrade_after_a_crash_changes_an_outcome_that_a_tombstone_decided() {
    let stopped_hub = start_with_tombstones("counted", &[]);
    let path = "/v1/history?view=confirmed&limit=38";
    let expected = stopped_hub.get_items(path);
    let mut killed_hub = copy_fixture(&get_fixture_path("../tombstones/counted"));
    restart_without_view(&mut killed_hub);
    wait_until("the history is replayed", || {
        let items = killed_hub.get(path).body["items"].take();
        items.as_array().map(Vec::len) == expected.as_array().map(Vec::len)
    });
    let extract_outcomes = |items: &Value| {
        Vec::from_iter((items.as_array().unwrap().iter()).map(|item| item["outcome"].clone()))
    };
    assert_eq!(
        extract_outcomes(&killed_hub.get_items(path)),
        extract_outcomes(&expected),
        "the upgrade changed confirmed outcomes"
    );
}
