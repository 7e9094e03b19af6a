//! The holder of a reservation keeps its goods, and what it has issued counts or is flagged.

use kumo_ledger::RULES_VERSION;
use serde_json::{Value, json};

use crate::corrections::start_partitioned_with_rules;
use crate::support::{TestNode, build_receive, wait_until};

/// Returns a hub with 100 of rice, and an offline device that holds 80 of them.
fn start_with_reservation() -> (TestNode, TestNode) {
    let reservation = json!({"type": "stock.reserve", "site": "north", "item": "rice", "quantity": 80,
        "reservation": "r", "holder": "device-0"});
    let (hub, [device]) = start_partitioned_with_rules(
        RULES_VERSION,
        &[build_receive("north", "rice", 100), reservation],
    );
    (hub, device)
}

fn build_draw() -> Value {
    json!({"type": "stock.issue", "site": "north", "item": "rice", "quantity": 10, "reservation": "r"})
}

#[test]
fn a_count_takes_no_reserved_goods_after_a_stale_count_of_its_writer() {
    let (hub, mut device) = start_with_reservation();
    let build_count = |counted: u64, shown_quantity: u64| json!({"type": "stock.count", "site": "north", "item": "rice", "counted": counted, "observed_quantity": shown_quantity});
    hub.write(build_count(100, 99));
    for count in [build_count(0, 101), build_count(100, 200)] {
        (hub.post("/v1/operations", &count)).assert_error(409, "insufficient_stock", "reserved");
    }
    device.reconnect(&hub);
    assert_eq!(device.write(build_draw())["guaranteed"], true);
}

#[test]
fn a_guaranteed_issue_of_a_demoted_device_flags_its_row_and_counts_once_corrected() {
    let (hub, mut device) = start_with_reservation();
    let receipt = device.write(build_draw());
    assert_eq!(receipt["guaranteed"], true);
    let member = json!({"name": "device-0", "public_key": device.identity["public_key"], "roles": ["reader"]});
    hub.post("/v1/members", &member).expect_ok();
    device.reconnect(&hub);
    wait_until("the conflict", || {
        hub.get_items("/v1/conflicts")[0]["id"] == receipt["id"]
    });
    assert_eq!(
        hub.get_quantities("?needs_recount=true"),
        json!({"north/rice/": 100})
    );
    hub.write(json!({"type": "conflict.correct", "id": receipt["id"]}));
    assert_eq!(hub.get_quantities(""), json!({"north/rice/": 90}));
}
