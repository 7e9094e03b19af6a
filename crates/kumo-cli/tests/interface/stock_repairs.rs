//! Under rules version 5, a clerk's mistake is flagged or can be repaired, and the stock card stays true.

mod deliveries;
mod previews;
mod pruned_entries;

use serde_json::{Value, json};

use crate::audit::{list_fields, read_all_pages};
use crate::corrections::{build_offer, correct_all_groups, start_offline_devices};
use crate::ledger_operations::add_fields;
use crate::support::{TestNode, build_issue, build_receive, send_request, wait_until};

const DEPOT_CARD: &str = "/v1/stock-card?site=depot&item=rice";

fn start_depot(quantity: u64) -> TestNode {
    let hub = TestNode::start_with_rules(5);
    hub.write_confirmed(&[build_receive("depot", "rice", quantity)]);
    hub
}

fn get_id(receipt: &Value) -> &str {
    receipt["id"].as_str().unwrap()
}

pub fn shift_clock(node: &TestNode, day_count: i64) {
    let request = node.build_request(reqwest::Method::PUT, "/v1/clock");
    send_request(request.json(&json!({"offset_seconds": day_count * 86_400}))).expect_ok();
}

/// Returns a hub on which 100 units are both in transit, and received under a mistyped waybill.
fn merge_stray_receipt() -> TestNode {
    let hub = start_depot(457);
    let [mut camp] = start_offline_devices(&hub);
    let offer = build_offer("depot", "camp", "rice", 100);
    camp.write(add_fields(
        offer.clone(),
        json!({"type": "handoff.accept", "handoff": "WB"}),
    ));
    hub.write_confirmed(&[offer]);
    camp.reconnect(&hub);
    assert_eq!(hub.get_items("/v1/early-receipts")[0]["quantity"], 100);
    assert_eq!(
        list_fields(
            &read_all_pages(&hub, "/v1/stock?item=rice"),
            "early_receipt_count"
        ),
        json!([1, 1])
    );
    hub
}

#[test]
fn cancelling_a_handoff_with_a_stray_receipt_flags_both_sites() {
    let hub = merge_stray_receipt();
    hub.write(json!({"type": "handoff.cancel", "handoff": "WB-2"}));
    let rows = hub.get_items("/v1/stock?needs_recount=true");
    assert_eq!(
        [0, 1].map(|index| &rows[index]["recount_reasons"][0]["code"]),
        ["stray_receipt"; 2]
    );
    assert!(
        hub.run_text(&["stock"], b"")
            .contains("may belong to another shipment")
    );
}

#[test]
fn a_stray_receipt_is_joined_to_its_shipment() {
    let hub = merge_stray_receipt();
    let receipt = hub.write(json!({"type": "shipment.join", "shipment": "WB-2", "receipt": "WB"}));
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/rice/": 100, "depot/rice/": 357})
    );
    assert_eq!(hub.get_items("/v1/stock")[0]["flagged_by"], receipt["id"]);
    for path in ["/v1/handoffs", "/v1/early-receipts"] {
        assert_eq!(hub.get_items(path), json!([]));
    }
}

#[test]
fn an_offer_of_400_instead_of_40_is_reversed_without_a_loss() {
    let hub = start_depot(500);
    let acceptance = json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 40});
    let receipts = hub.write_confirmed(&[
        build_offer("depot", "camp", "rice", 400),
        acceptance.clone(),
    ]);
    assert_eq!(hub.get_items("/v1/losses")[0]["quantity"], 360);
    hub.run_json(&["reverse", get_id(&receipts[1])]);
    hub.run_json(&["reverse", get_id(&receipts[0]), "--note", "typo"]);
    hub.assert_command_fails(&["reverse", get_id(&receipts[0])], b"", "not_found");
    hub.write_confirmed(&[build_offer("depot", "camp", "rice", 40), acceptance]);
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/rice/": 40, "depot/rice/": 460})
    );
    for path in ["/v1/losses", "/v1/handoffs", "/v1/stock?needs_recount=true"] {
        assert_eq!(hub.get_items(path), json!([]));
    }
    let card = read_all_pages(&hub, DEPOT_CARD);
    assert_eq!(list_fields(&card, "change"), json!([500, -400, 400, -40]));
    assert_eq!(
        [&card[2]["reverses"], &card[2]["note"]],
        [get_id(&receipts[0]), "typo"]
    );
    let report = read_all_pages(&hub, "/v1/reports/period?site=");
    assert_eq!(
        ["received", "issued", "lost"].map(|name| list_fields(&report, name)),
        [json!([40, 500]), json!([0, 40]), json!([0, 0])]
    );
}

#[test]
fn goods_that_left_while_the_books_were_too_low_count() {
    let hub = start_depot(10);
    let issue = add_fields(build_issue("depot", "rice", 25), json!({"completed": true}));
    hub.post("/v1/operations", &issue)
        .assert_error(409, "insufficient_stock", "10");
    let receipt = hub.run_json(&["write", "--no-precheck", &issue.to_string()]);
    let (row, card) = (
        &hub.get_items("/v1/stock")[0],
        read_all_pages(&hub, DEPOT_CARD),
    );
    assert_eq!(
        json!([
            row["quantity"],
            row["shortfall"],
            row["recount_reasons"][0]["code"]
        ]),
        json!([0, 15, "shortfall"])
    );
    assert_eq!(list_fields(&card, "balance"), json!([10, -15, 0]));
    assert_eq!(
        [&card[2]["type"], &card[2]["id"]],
        ["stock.shortfall", get_id(&receipt)]
    );
    hub.write(build_receive("depot", "rice", 40));
    assert_eq!(hub.get_quantities(""), json!({"depot/rice/": 25}));
    assert_eq!(
        list_fields(&read_all_pages(&hub, DEPOT_CARD), "change"),
        json!([10, -25, 40])
    );
}

#[test]
fn a_corrected_issue_keeps_its_date_clerk_and_note_also_on_a_device_without_history() {
    let hub = start_depot(10);
    let [mut device] = start_offline_devices(&hub);
    shift_clock(&device, -25);
    let receipt = device.write(add_fields(
        build_issue("depot", "rice", 8),
        json!({"operator": "clerk-3", "note": "family 7"}),
    ));
    let expected = device.get_items(DEPOT_CARD)[1].take();
    hub.write_confirmed(&[build_issue("depot", "rice", 5)]);
    device.reconnect(&hub);
    drop(device);
    hub.write(build_receive("depot", "rice", 20));
    hub.write_until_snapshot();
    let new_device = hub.start_member("new", &["writer"]);
    new_device
        .get("/v1/history")
        .assert_error(410, "pruned", "position");
    let correction = new_device
        .write(json!({"type": "conflict.correct", "id": receipt["id"], "note": "checked"}));
    new_device.wait_for_same_view(&hub);
    for node in [&hub, &new_device] {
        let card = read_all_pages(node, DEPOT_CARD);
        assert_eq!(list_fields(&card, "balance"), json!([10, 5, 25, 17]));
        for field in ["id", "type", "time", "writer", "operator", "note", "change"] {
            assert_eq!(card[3][field], expected[field], "{field}");
        }
        assert_eq!(card[3]["corrected_by"], correction["id"]);
        let path = format!(
            "/v1/reports/period?site=depot&to={}",
            card[0]["time"].as_str().unwrap()
        );
        assert_eq!(node.get_items(&path)[0]["issued"], 8);
    }
}

#[test]
fn an_honest_issue_is_decided_apart_from_those_of_a_thief() {
    let hub = start_depot(1000);
    let [mut stolen] = start_offline_devices(&hub);
    let [honest, theft] =
        [5, 900].map(|quantity| stolen.write(build_issue("depot", "rice", quantity)));
    hub.run_text(&["member", "remove", "device-0"], b"");
    assert!(stolen.terminate());
    stolen.start(&["--peer", &hub.listen_address]);
    wait_until("both issues are one group", || {
        hub.get_items("/v1/conflict-groups")[0]["conflict_count"] == 2
    });
    let conflicts = read_all_pages(
        &hub,
        &format!(
            "/v1/conflict-groups/{}/conflicts?view=latest",
            get_id(&theft)
        ),
    );
    assert_eq!(
        list_fields(&conflicts, "id"),
        json!([honest["id"], theft["id"]])
    );
    hub.run_json(&["conflicts", "correct", get_id(&honest), "--only"]);
    hub.run_json(&["conflicts", "resolve", get_id(&theft)]);
    assert_eq!(hub.get_quantities(""), json!({"depot/rice/": 995}));
    assert_eq!(hub.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn an_acceptance_that_lost_to_a_cancellation_counts_once_that_is_reversed() {
    let hub = start_depot(20);
    let offer = build_offer("depot", "camp", "rice", 20);
    hub.write_confirmed(std::slice::from_ref(&offer));
    let [mut device] = start_offline_devices(&hub);
    let cancellation = hub.write_confirmed(&[json!({"type": "handoff.cancel", "handoff": "WB-2"})]);
    device.write(json!({"type": "handoff.accept", "handoff": "WB-2", "quantity": 18}));
    device.reconnect(&hub);
    hub.run_json(&["reverse", get_id(&cancellation[0])]);
    assert_eq!(correct_all_groups(&hub), 1);
    assert_eq!(
        hub.get_quantities(""),
        json!({"camp/rice/": 18, "depot/rice/": 0})
    );
    let repetition = add_fields(offer, json!({"type": "handoff.accept", "quantity": 18}));
    hub.post("/v1/operations", &repetition)
        .assert_error(409, "not_found", "`additional`");
}

#[test]
fn a_closed_handoff_is_listed_beside_an_equal_one_that_a_correction_opened() {
    let hub = start_depot(100);
    let [mut device] = start_offline_devices(&hub);
    let offer = build_offer("depot", "camp", "rice", 20);
    let acceptance = json!({"type": "handoff.accept", "handoff": "WB-2"});
    device.write(offer.clone());
    hub.write_confirmed(std::slice::from_ref(&offer));
    device.reconnect(&hub);
    device.disconnect();
    for operation in [&acceptance, &offer, &acceptance] {
        device.write(operation.clone());
    }
    assert_eq!(correct_all_groups(&device), 1);
    let opened = read_all_pages(&device, "/v1/handoffs?opened=true");
    assert_eq!(list_fields(&opened, "quantity"), json!([20, 20]));
}
