//! Stored data of each release is raised to the rules whose rows have another format.

use kumo_ledger::RULES_VERSION;

use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path, start_with_first_rules};
use crate::support::{TestNode, build_issue, build_receive};

/// The lists, and the members of their items that every version has.
const LISTS: [(&str, &str); 8] = [
    ("stock", "site item lot quantity reserved needs_recount"),
    ("handoffs", "handoff from to item lot quantity"),
    ("early-receipts", "handoff from to item lot quantity"),
    ("losses", "site item lot quantity"),
    ("reservations", "reservation holder site item lot quantity"),
    ("tasks", "task site title owner"),
    ("kv", "key value"),
    ("conflicts", "id writer operation reason"),
];

pub fn read_lists(node: &TestNode) -> [Vec<Value>; LISTS.len()] {
    LISTS.map(|(list, members)| {
        let items = node.get_items(&format!("/v1/{list}?limit=10000"));
        let select_members =
            |item: &Value| members.split(' ').map(|name| item[name].clone()).collect();
        items
            .as_array()
            .unwrap()
            .iter()
            .map(select_members)
            .collect()
    })
}

/// Raises the rules of `hub`, and checks that no list changes.
fn raise_rules(hub: &mut TestNode) {
    let lists = read_lists(hub);
    assert!(!lists[0].is_empty());
    hub.identity = hub.run_json(&["status"]);
    hub.post_until_accepted(
        "/v1/rules/upgrade",
        &json!({}),
        crate::support::TRANSIENT_CHANGE_CODES,
    );
    assert_eq!(hub.run_json(&["status"])["rules_version"], RULES_VERSION);
    assert_eq!(read_lists(hub), lists);
}

#[test]
fn stored_databases_keep_their_lists_and_a_new_member_gets_the_same_view() {
    for (name, has_takeover) in [("format-1/hub", false), ("format-2/hub", true)] {
        let mut hub = copy_fixture(&get_fixture_path("..").join(name));
        hub.start(&["--site", "hub"]);
        hub.wait_until_ready();
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        raise_rules(&mut hub);
        // A new member would need the code of the takeover.
        if !has_takeover {
            hub.start_member("new", &["writer"]);
        }
    }
}

#[test]
fn backlog_of_the_first_release_merges_after_the_raise() {
    let mut hub = super::start_hub();
    raise_rules(&mut hub);
    let tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    super::correct_merged_backlog(&hub, &tablet);
}

#[test]
fn device_that_was_away_under_version_4_merges_without_flagging_idle_rows() {
    let mut hub = TestNode::initialize(&["--name", "hub", "--rules-version", "4"]);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    let count = json!({"type": "stock.count", "site": "north", "item": "nets", "counted": 9});
    let route = json!({"type": "handoff.accept", "handoff": "WB-1", "from": "north", "to": "south", "item": "rice", "quantity": 4});
    hub.write_confirmed(&[build_receive("north", "rice", 10), count, route.clone()]);
    let mut truck = hub.start_member("truck", &["writer"]);
    truck.disconnect();
    let mut offer = route;
    offer["type"] = "handoff.offer".into();
    truck.write(offer);
    truck.write(build_issue("north", "rice", 1));
    raise_rules(&mut hub);
    truck.reconnect(&hub);
    assert_eq!(
        truck.get_quantities(""),
        json!({"north/nets/": 9, "north/rice/": 5, "south/rice/": 4})
    );
    assert_eq!(truck.get_items("/v1/early-receipts"), json!([]));
    let stock = truck.get_items("/v1/stock");
    assert!(
        stock
            .as_array()
            .unwrap()
            .iter()
            .all(|row| row["needs_recount"] != true),
        "{stock}"
    );
}

#[test]
fn repeated_acceptance_is_refused_after_the_raise_to_the_default_rules() {
    let mut hub = TestNode::initialize(&["--name", "hub", "--rules-version", "4"]);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    assert_repetition_is_refused(hub, "`additional`");
}

#[test]
fn repeated_acceptance_of_version_1_is_refused_after_the_raise_to_the_default_rules() {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    assert_repetition_is_refused(hub, "precheck=false");
}

fn assert_repetition_is_refused(mut hub: TestNode, expected_remedy: &str) {
    let [offer, acceptance] = ["handoff.offer", "handoff.accept"].map(|operation_type| {
        json!({"type": operation_type, "handoff": "WB-17", "from": "depot", "to": "camp", "item": "lentils", "quantity": 200})
    });
    hub.write_confirmed(&[
        build_receive("depot", "lentils", 1000),
        offer,
        json!({"type": "handoff.accept", "handoff": "WB-17"}),
    ]);
    raise_rules(&mut hub);
    (hub.post("/v1/operations", &acceptance)).assert_error(409, "not_found", expected_remedy);
    assert_eq!(
        hub.get_quantities("?item=lentils"),
        json!({"camp/lentils/": 200, "depot/lentils/": 800})
    );
}

#[test]
fn correction_of_a_name_only_acceptance_flags_the_rows_of_its_offer_in_history() {
    [false, true]
        .into_iter()
        .for_each(correct_acceptance_of_cancelled_handoff);
}

fn correct_acceptance_of_cancelled_handoff(is_cancelled_after_raise: bool) {
    let mut hub = super::start_hub();
    let offer = hub.get_items("/v1/handoffs?search=WB-1")[0].take();
    if is_cancelled_after_raise {
        raise_rules(&mut hub);
    }
    hub.write_confirmed(&[json!({"type": "handoff.cancel", "handoff": "WB-1"})]);
    if !is_cancelled_after_raise {
        raise_rules(&mut hub);
    }
    let tablet = start_with_first_rules("tablet", &["--peer", &hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    assert!(crate::corrections::correct_all_groups(&hub) > 1);
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
    let flagged = hub.get_quantities("?needs_recount=true");
    for site in ["from", "to"] {
        let names = [site, "item", "lot"].map(|name| offer[name].as_str().unwrap());
        assert!(flagged.get(names.join("/")).is_some(), "{flagged}");
    }
}
