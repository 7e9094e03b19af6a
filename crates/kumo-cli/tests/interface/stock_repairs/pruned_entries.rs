//! A device decides entries that only a hub still stores.

use serde_json::{Value, json};

use super::get_id;
use crate::support::{TestNode, build_issue, build_receive};

#[test]
fn a_device_amends_and_reverses_pruned_entries_while_it_reaches_a_hub() {
    let hub = TestNode::start_founder();
    let offer = json!({"type": "handoff.offer", "handoff": "S", "from": "depot", "to": "camp", "item": "rice", "quantity": 40});
    let receipts = hub.write_confirmed(&[
        build_receive("depot", "rice", 1000),
        build_issue("depot", "rice", 100),
        build_issue("depot", "rice", 200),
        build_issue("depot", "rice", 300),
        offer,
        json!({"type": "handoff.accept", "handoff": "S", "quantity": 4}),
    ]);
    hub.write_until_snapshot();
    let mut device = hub.start_member("tablet", &["writer"]);
    (device.get("/v1/history")).assert_error(410, "pruned", "position");
    let build_reversal = |index: usize| json!({"type": "entry.reverse", "id": get_id(&receipts[index]), "note": "typo"});

    device.write(build_reversal(1));
    (device.post("/v1/operations", &build_reversal(1))).assert_error(
        409,
        "not_found",
        "no effect on stock",
    );
    device.run_json(&["amend", get_id(&receipts[2]), "--quantity", "20"]);
    device.run_json(&["amend", get_id(&receipts[4]), "--quantity", "4"]);
    device.wait_for_same_view(&hub);
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/rice/": 4, "depot/rice/": 676})
    );
    for path in ["/v1/losses", "/v1/handoffs", "/v1/stock?needs_recount=true"] {
        assert_eq!(hub.get_items(path), json!([]), "{path}");
    }

    // A client's own description of the target counts neither with a hub nor without one.
    let mut reversal = build_reversal(3);
    let mut target: Value = build_issue("depot", "rice", 999);
    target["observed_counts"] = json!([0]);
    (
        reversal["observed_operations"],
        reversal["observed_target_period"],
    ) = (json!([target]), json!(0));
    device.disconnect();
    (device.post("/v1/operations", &reversal)).assert_error(409, "not_found", "on a hub");
    device.reconnect(&hub);
    device.write_confirmed(&[build_receive("port", "salt", 1)]);
    device.write(reversal);
    assert_eq!(
        device.get_quantities("?site=depot"),
        json!({"depot/rice/": 976})
    );
}
