//! A delivery of rules version 1 has no row. Its repetition is refused from history, or else flagged.

use serde_json::{Value, json};

use crate::formats::start_with_first_rules;
use crate::support::{TestNode, build_receive};

fn build_step(verb: &str, quantity: u64) -> Value {
    json!({"type": format!("handoff.{verb}"), "handoff": "WB-17", "from": "port", "to": "ward",
        "item": "insulin", "quantity": quantity})
}

/// Returns a hub that delivered 200 under rules version 1, raised the rules, and counted both sites.
fn start_with_counted_legacy_delivery() -> TestNode {
    let mut hub = start_with_first_rules("hub", &[]);
    hub.identity = hub.run_json(&["status"]);
    hub.run_json(&["confirmer", "trust-disk"]);
    hub.write_confirmed(&[
        build_receive("port", "insulin", 1000),
        build_step("offer", 200),
        json!({"type": "handoff.accept", "handoff": "WB-17"}),
    ]);
    super::raise_to_newest_version(&mut hub);
    hub.write_confirmed(&[("port", 800), ("ward", 200)].map(|(site, counted)| {
        json!({"type": "stock.count", "site": site, "item": "insulin", "counted": counted})
    }));
    let acceptance = build_step("accept", 200);
    (hub.post("/v1/operations", &acceptance)).assert_error(409, "not_found", "precheck=false");
    hub
}

fn get_ward_row(node: &TestNode) -> Value {
    node.get_items("/v1/stock?site=ward&item=insulin")[0].take()
}

#[test]
fn a_delivery_of_the_first_rules_is_refused_after_another_trip() {
    let hub = start_with_counted_legacy_delivery();
    hub.write_confirmed(&["offer", "accept"].map(|verb| build_step(verb, 50)));
    assert_eq!(get_ward_row(&hub)["quantity"], 250);
    hub.post("/v1/operations", &build_step("accept", 200));
    let row = get_ward_row(&hub);
    assert!(
        row["quantity"] == 250 || row["needs_recount"] == true,
        "{row}"
    );
    assert_eq!(row["quantity"], 250, "the waybill counts twice");
}

#[test]
fn a_repeated_delivery_of_the_first_rules_is_flagged_on_a_pruned_device() {
    let hub = start_with_counted_legacy_delivery();
    hub.write_until_snapshot();
    let device = hub.start_member("device", &["writer"]);
    device.wait_for_same_view(&hub);
    assert_eq!(device.get("/v1/history?from=10").status, 410);
    assert_eq!(get_ward_row(&device)["quantity"], 200);
    device.post("/v1/operations", &build_step("accept", 200));
    let row = get_ward_row(&device);
    assert!(
        row["quantity"] == 200 || row["needs_recount"] == true,
        "the waybill counts twice, and has no flag: {row}"
    );
}
