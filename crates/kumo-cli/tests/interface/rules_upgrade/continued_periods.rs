//! The raise from version 5 converts no row, restarts no period and outdates no backlog.

use serde_json::json;

use super::row_conversion::read_lists;
use crate::support::{TestNode, build_issue, build_receive};

#[test]
fn raise_from_version_5_keeps_periods_rows_and_backlogs() {
    let mut hub = TestNode::initialize(&[
        "--name",
        "hub",
        "--rules-version",
        "5",
        "--period-entries",
        "100",
    ]);
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    for _ in 0..3 {
        hub.write_confirmed(&vec![build_receive("north", "rice", 1); 100]);
    }
    let shipment = hub.post("/v1/shipment-codes", &json!({})).expect_ok()["shipment"].clone();
    let lines = json!([{"item": "rice", "quantity": 20}]);
    hub.write_confirmed(&[
        json!({"type": "stock.count", "site": "north", "item": "rice", "counted": 300}),
        json!({"type": "shipment.dispatch", "shipment": shipment, "from": "north", "to": "south", "lines": lines}),
    ]);
    let mut truck = hub.start_member("truck", &["writer"]);
    truck.wait_for_same_view(&hub);
    truck.disconnect();
    truck.write(build_issue("north", "rice", 5));
    truck.write(json!({"type": "handoff.accept", "handoff": shipment}));
    let read_state = || {
        (
            hub.get("/v1/periods").body["period"].clone(),
            read_lists(&hub),
        )
    };
    let state = read_state();
    assert_eq!(state.0, 3);

    hub.post("/v1/rules/upgrade", &json!({})).expect_ok();
    assert_eq!(
        hub.run_json(&["status"])["rules_version"],
        kumo_ledger::RULES_VERSION
    );
    assert_eq!(read_state(), state);

    truck.reconnect(&hub);
    let rows = hub.get_items("/v1/stock");
    let rows: Vec<_> = (rows.as_array().unwrap().iter())
        .map(|row| json!([row["site"], row["quantity"], row["needs_recount"] == true]))
        .collect();
    assert_eq!(
        rows,
        [json!(["north", 275, false]), json!(["south", 20, false])]
    );
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
    assert_eq!(hub.run_json(&["status"])["notices"], json!([]));
}
