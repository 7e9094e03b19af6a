//! A database of release 0.1.0 is raised to the newest rules.

mod continued_periods;
mod legacy_deliveries;
mod row_conversion;

use kumo_node::DataDirectory;
use serde_json::{Value, json};

use crate::corrections::correct_all_groups;
use crate::formats::start_with_first_rules;
use crate::support::{TIMEOUT, TestNode, wait_until};

const COMMAND: &str = "kumo rules upgrade";

/// The copy has no boot marker, and no peer to recover from.
fn start_hub() -> TestNode {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub
}

/// The raises after which a node searches its history for the handoffs of versions 1 and 2.
pub const RAISES: [fn(&mut TestNode); 2] = [raise_to_version_4, raise_to_newest_version];

fn raise_to_newest_version(hub: &mut TestNode) {
    assert_eq!(hub.run_json(&["rules", "upgrade"])["status"], "confirmed");
    hub.write_confirmed(&[json!({"type": "kv.delete", "key": "absent"})]);
}

/// Raises the rules of the only `hub` as release 0.2.0 did. It restarts the hub to use the library.
pub fn raise_to_version_4(hub: &mut TestNode) {
    assert!(hub.terminate());
    let directory =
        DataDirectory::new(hub.data_directory()).with_runtime_directory(hub.get_path("embedded"));
    let mut options = kumo_node::NodeOptions::default();
    options.settings.listen = "127.0.0.1:0".parse().ok();
    options.settings.discovery = Some(false);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = kumo_node::Node::start(&directory, kumo_ledger::Ledger, options).unwrap();
        node.wait_for_view(Default::default(), TIMEOUT, |_| true)
            .await
            .unwrap();
        node.accept_data_loss().await.unwrap();
        let id = node
            .change_membership(vec![kumo_node::chain::Change::SetRulesVersion(4)])
            .await
            .unwrap();
        assert!(
            node.wait_for_confirmation(id, TIMEOUT)
                .await
                .unwrap()
                .is_confirmed
        );
        node.shutdown().await.unwrap();
    });
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    assert_eq!(hub.identity["rules_version"], 4);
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
    assert_eq!(
        node.run_json(&["status"])["rules_version"],
        kumo_ledger::RULES_VERSION
    );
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
    let read_state = || (list_outcomes(&hub, "hub"), row_conversion::read_lists(&hub));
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
        tablet.get("/v1/status").body["rules_version"] == kumo_ledger::RULES_VERSION
    });
    correct_merged_backlog(&hub, &tablet);
}

#[test]
fn a_rejected_batch_of_many_decisions_is_saved_only_after_the_upgrade() {
    const UNCHECKED_PATH: &str = "/v1/operations?precheck=false";
    let hub = start_hub();
    let build_batch = |decision_count| {
        let operations: Value = (0..decision_count)
            .map(|index| json!({"type": "conflict.resolve", "id": format!("{:032}:{index}", 0)}))
            .collect();
        json!({"type": "batch", "operations": operations})
    };
    let operation_count = hub.count_operations();
    hub.post("/v1/operations", &build_batch(65)).assert_error(
        409,
        "not_found",
        "nothing was saved",
    );
    hub.post(UNCHECKED_PATH, &build_batch(65))
        .assert_error(413, "too_large", "after a merge");
    assert_eq!(hub.count_operations(), operation_count);
    hub.post(UNCHECKED_PATH, &build_batch(64)).expect_ok();
    assert_eq!(hub.run_json(&["rules", "upgrade"])["status"], "confirmed");
    wait_until("the hub's view has the new rules", || {
        hub.post(UNCHECKED_PATH, &build_batch(65)).status == 200
    });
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
fn the_upgrade_is_refused_until_every_hub_shows_that_it_implements_the_rules() {
    let hub = start_hub();
    let mut old_hub = hub.start_member("old", &["reader"]);
    hub.post(
        "/v1/members",
        &json!({"name": "old", "roles": ["confirmer"]}),
    )
    .expect_ok();
    let _third_hub = hub.start_member("third", &["reader"]);
    hub.post(
        "/v1/members?timeout_ms=60000",
        &json!({"name": "third", "roles": ["confirmer"]}),
    )
    .expect_ok();
    old_hub.terminate();
    hub.post("/v1/rules/upgrade", &json!({}))
        .assert_error(409, "old_hub", "not shown for old");
}

#[test]
fn an_admin_device_without_a_hub_does_not_raise_the_rules() {
    let hub = start_hub();
    let laptop = hub.start_member("laptop", &["admin"]);
    drop(hub);
    laptop.post("/v1/rules/upgrade", &json!({})).assert_error(
        503,
        "no_quorum",
        "nothing was changed",
    );
    let status = laptop.get("/v1/status").expect_ok();
    assert_eq!(status["rules_version"], 1);
    assert_eq!(status["own_unconfirmed_count"], 0);
}

#[test]
fn an_admin_device_raises_the_rules_through_an_embedded_hub() {
    let mut hub = start_hub();
    let mut laptop = hub.start_member("laptop", &["admin"]);
    laptop.terminate();
    hub.terminate();
    let directory =
        DataDirectory::new(hub.data_directory()).with_runtime_directory(hub.get_path("embedded"));
    let mut options = kumo_node::NodeOptions::default();
    options.settings.listen = "127.0.0.1:0".parse().ok();
    options.settings.discovery = Some(false);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let node = runtime.block_on(async {
        let node = kumo_node::Node::start(&directory, kumo_ledger::Ledger, options).unwrap();
        (node
            .wait_for_view(Default::default(), TIMEOUT, |_| true)
            .await)
            .unwrap();
        node.trust_disk().await.unwrap();
        node
    });
    laptop.start(&["--peer", &node.listen_address().to_string()]);
    wait_until("the laptop has a quorum", || {
        laptop.get("/v1/status").body["quorum"] == true
    });
    let receipt = laptop
        .post("/v1/rules/upgrade?timeout_ms=60000", &json!({}))
        .expect_ok();
    assert_eq!(receipt["status"], "confirmed");
    wait_until("the laptop has the newest rules", || {
        laptop.get("/v1/status").body["rules_version"] == kumo_ledger::RULES_VERSION
    });
    runtime.block_on(node.shutdown()).unwrap();
}
