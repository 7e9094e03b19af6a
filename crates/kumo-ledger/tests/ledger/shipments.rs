//! Shipments, handoffs and losses.

use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

fn build_shipment(verb: &str, fields: serde_json::Value) -> serde_json::Value {
    merge_objects(
        json!({"type": format!("shipment.{verb}"), "shipment": "S-1", "from": "north", "to": "south"}),
        fields,
    )
}

fn build_receipt(expected: u64, quantity: u64) -> serde_json::Value {
    build_shipment(
        "receive",
        json!({"site": "south", "lines": [{"item": "rice", "expected": expected, "quantity": quantity}]}),
    )
}

/// Returns a view in which `S-1` carries 40 of 100.
fn dispatch_rice() -> View {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_handoff("offer", "S-1", 40));
    view
}

#[test]
fn shipment_of_the_most_lines_arrives() {
    let mut view = View::new();
    let lines: Vec<_> = (0..1000).map(|index| json!({"item": format!("{index:0>128}"), "lot": "L".repeat(128), "quantity": 2})).collect();
    view.write(
        "ana",
        build_batch(
            lines
                .iter()
                .map(|line| build_stock("receive", line.clone())),
        ),
    );
    view.write(
        "ana",
        build_shipment("dispatch", json!({"lines": lines, "waybill": "WB-1"})),
    );
    assert_eq!(view.list_transit("S-1"), [2; 1000]);
    view.assert_refused("bo", build_handoff_end("accept", "S-1"), "not_found");
    let lines: Vec<_> = lines
        .into_iter()
        .map(|line| merge_objects(line, json!({"expected": 2})))
        .collect();
    view.write(
        "bo",
        build_shipment("receive", json!({"site": "south", "lines": lines})),
    );
    assert_eq!(view.list_tables(), format!("RR{}", "s".repeat(2000)));
    assert_eq!(
        view.get_row(["south", &format!("{:0>128}", 999), &"L".repeat(128)])
            .balance,
        2
    );
}

#[test]
fn partial_deliveries_leave_a_loss_that_can_be_acknowledged() {
    let mut view = dispatch_rice();
    view.assert_refused("ana", build_handoff("offer", "S-1", 500), "already_exists");
    view.write("bo", build_receipt(25, 25));
    assert_eq!(view.list_transit("S-1"), [15]);
    view.write("bo", build_receipt(15, 12));
    assert_eq!(
        (view.get_exact_balances(), view.get_loss()),
        ([60, 37], Some(3))
    );
    let acknowledge = |quantity| json!({"type": "loss.acknowledge", "site": "south", "item": "rice", "quantity": quantity});
    view.assert_refused("bo", acknowledge(4), "insufficient_stock");
    view.write("bo", acknowledge(3));
    assert_eq!(view.list_tables(), "KRhss");
    view.start_periods(2);
    assert_eq!(view.list_tables(), "ss");
}

#[test]
fn handoff_ends_by_name() {
    let short = merge_objects(build_handoff_end("accept", "S-1"), json!({"quantity": 0}));
    for (operation, expected) in [
        (build_handoff_end("accept", "S-1"), ([60, 40], None)),
        (build_handoff_end("cancel", "S-1"), ([100, 0], None)),
        (build_handoff("accept", "S-1", 39), ([60, 39], Some(1))),
        (short, ([60, 0], Some(40))),
    ] {
        let mut view = dispatch_rice();
        view.write("bo", operation.clone());
        assert_eq!((view.get_exact_balances(), view.get_loss()), expected);
        view.assert_refused("bo", operation, "not_found");
        view.assert_refused("bo", build_handoff("accept", "S-1", 40), "not_found");
    }
}

#[test]
fn excess_goods_are_recorded_and_flag_both_sites() {
    let mut view = dispatch_rice();
    view.assert_refused("bo", build_handoff("accept", "S-1", 45), "excess_quantity");
    view.write("bo", build_receipt(40, 45));
    assert_eq!(view.get_state("north"), (60, RecountCauses::EXCESS_GOODS));
    assert_eq!(view.get_state("south"), (45, RecountCauses::EXCESS_GOODS));
}

#[test]
fn early_receipt_counts_once_and_marks_both_rows_until_its_dispatch() {
    let mut view = View::new().with_stock(100);
    let offer = view.write_offline("ana", build_handoff("offer", "S-1", 40));
    view.write("bo", build_receipt(40, 40));
    let count_marks = |view: &View| {
        ["north", "south"].map(|site| view.get_row([site, "rice", ""]).early_receipt_count)
    };
    assert_eq!(
        (view.list_transit("S-1"), count_marks(&view)),
        (vec![-40], [1, 1])
    );
    assert_eq!(view.merge(&offer), APPLIED);
    assert_eq!(
        (view.get_exact_balances(), count_marks(&view)),
        ([60, 40], [0, 0])
    );
}

#[test]
fn dispatch_after_its_receipt_flags_a_counted_source() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_count(59));
    view.timestamp_ms += 3_600_000;
    view.write("bo", build_receipt(40, 40));
    view.write("ana", build_handoff("offer", "S-1", 40));
    assert_eq!(view.get_state("north"), (19, RecountCauses::LATE_DISPATCH));
}

#[test]
fn concurrent_receipts_count_once_even_if_corrected() {
    let mut view = dispatch_rice();
    let second = view.write_offline("cy", build_receipt(40, 40));
    view.write("bo", build_receipt(40, 40));
    assert_eq!(view.merge(&second), "not_found");
    view.write("bo", build_decision("conflict.correct", &second));
    assert_eq!(
        view.get_state("north"),
        (60, RecountCauses::REPEATED_RECEIPT)
    );
    view.write("bo", build_decision("entry.reverse", &second));
    assert_eq!(
        view.get_state("south"),
        (40, RecountCauses::REPEATED_RECEIPT)
    );
}

#[test]
fn reused_name_needs_no_recount_and_refuses_a_stale_form() {
    let mut view = dispatch_rice();
    let row = kumo_ledger::rows::TransitRow::decode(
        view.get_value(kumo_ledger::rows::Table::Transit, &["S-1"])
            .unwrap(),
    )
    .unwrap();
    let form = merge_objects(
        build_handoff_end("accept", "S-1"),
        json!({"instance": row.compute_instance(&row.lines[0])}),
    );
    assert_eq!(
        view.write("bo", form.clone()).to_json().get("instance"),
        None
    );
    view.write("ana", build_handoff("offer", "S-1", 40));
    view.assert_refused("bo", form, "not_found");
    view.write("bo", build_handoff_end("accept", "S-1"));
    assert_eq!(view.get_exact_balances(), [20, 80]);
}

#[test]
fn cancellation_beside_a_mistyped_receipt_flags_both_sites_in_either_order() {
    for is_cancelled_first in [false, true] {
        let mut view = View::new().with_stock(457);
        let receipt = view.write_offline("bo", build_handoff("accept", "WB-1002", 100));
        view.write("ana", build_handoff("offer", "WB-1002/02", 100));
        let mut entries = [
            receipt,
            view.write_offline("ana", build_handoff_end("cancel", "WB-1002/02")),
        ];
        entries.rotate_left(is_cancelled_first.into());
        assert_eq!(entries.map(|entry| view.merge(&entry)), [APPLIED; 2]);
        assert_eq!(view.get_state("north"), (457, RecountCauses::STRAY_RECEIPT));
        assert_eq!(view.get_state("south"), (100, RecountCauses::STRAY_RECEIPT));
        view.write("ana", build_handoff("offer", "WB-1002", 100));
        assert_eq!(view.get_exact_balances(), [357, 100]);
    }
}

#[test]
fn join_closes_a_mistyped_receipt_and_its_dispatch() {
    let mut view = dispatch_rice();
    let join = |receipt| json!({"type": "shipment.join", "shipment": "S-1", "receipt": receipt});
    view.assert_refused("ana", join("S-7"), "not_found");
    let mut other = view.clone();
    other.write("bo", build_handoff("accept", "S-7", 41));
    other.assert_refused("ana", join("S-7"), "not_found");
    view.write("bo", build_handoff("accept", "S-7", 40));
    let cancellation = view.write_offline("cy", build_handoff_end("cancel", "S-1"));
    view.write("ana", join("S-7"));
    assert_eq!(view.list_tables(), "RRRss");
    assert_eq!(view.get_state("north"), (60, RecountCauses::STRAY_RECEIPT));
    view.assert_refused("bo", build_handoff("accept", "S-1", 40), "not_found");
    assert_eq!(view.merge(&cancellation), "not_found");
}

#[test]
fn receipt_with_a_mistyped_lot_flags_its_row_in_either_order() {
    for is_received_first in [false, true] {
        let mut view = View::new().with_stock(100);
        let receipt = merge_objects(build_handoff("accept", "S-1", 40), json!({"lot": "A"}));
        let mut entries = [build_handoff("offer", "S-1", 40), receipt]
            .map(|operation| view.write_offline("ana", operation));
        entries.rotate_left(is_received_first.into());
        assert_eq!(entries.map(|entry| view.merge(&entry)), [APPLIED; 2]);
        assert_eq!(
            view.get_row(["south", "rice", "A"]).recount_causes(),
            RecountCauses::STRAY_RECEIPT
        );
    }
}

#[test]
fn acceptance_that_is_saved_before_its_offer_is_visible_counts_and_flags() {
    let mut view = View::new().with_stock(100);
    let acceptance = build_handoff_end("accept", "S-1");
    view.assert_refused("bo", acceptance.clone(), "not_found");
    let (acceptance, _) = view.clone().force("bo", acceptance);
    view.write("ana", build_handoff("offer", "S-1", 40));
    assert_eq!(view.merge(&acceptance), APPLIED);
    assert_eq!(
        view.get_state("south"),
        (40, RecountCauses::REPEATED_RECEIPT)
    );
}

/// Builds a receipt of `quantity` of rice and 5 of soap, of which 40 and 5 were expected.
fn build_receipt_with_soap(quantity: u64) -> serde_json::Value {
    let mut receipt = build_receipt(40, quantity);
    receipt["lines"]
        .as_array_mut()
        .unwrap()
        .push(json!({"item": "soap", "expected": 5, "quantity": 5}));
    receipt
}

#[test]
fn excess_or_shortfall_of_one_line_flags_no_other_line() {
    let mut view = View::new();
    view.force(
        "bo",
        build_stock(
            "issue",
            json!({"site": "south", "quantity": 1, "completed": true}),
        ),
    );
    view.write("bo", build_receipt_with_soap(45));
    assert_eq!(
        view.get_state("south"),
        (44, RecountCauses::EXCESS_GOODS | RecountCauses::SHORTFALL)
    );
    assert_eq!(view.get_state("north").1, RecountCauses::EXCESS_GOODS);
    for site in ["north", "south"] {
        assert!(!view.get_row([site, "soap", ""]).needs_recount());
    }
}

#[test]
fn amended_receipt_needs_no_recount_although_its_goods_were_issued() {
    for is_early in [false, true] {
        let mut view = View::new().with_stock(100);
        let offer = view.write_offline("ana", build_handoff("offer", "S-1", 40));
        (!is_early).then(|| view.merge(&offer));
        let receipt = view.write("bo", build_receipt(40, 40));
        view.write(
            "bo",
            build_stock("issue", json!({"site": "south", "quantity": 10})),
        );
        view.write(
            "bo",
            build_batch([
                build_decision("entry.reverse", &receipt),
                build_receipt(40, 38),
            ]),
        );
        is_early.then(|| view.merge(&offer));
        assert_eq!(view.get_exact_balances(), [60, 28]);
    }
}

#[test]
fn acceptance_without_a_line_hides_no_concurrent_movement_from_a_count() {
    let mut view = View::new().with_stock(100);
    let (acceptance, _) = view.clone().force("bo", build_handoff_end("accept", "S-1"));
    view.write("ana", build_handoff("offer", "S-1", 40));
    let mut counting_view = view.clone();
    assert_eq!(counting_view.merge(&acceptance), APPLIED);
    let at_south = |operation| merge_objects(operation, json!({"site": "south"}));
    let count = counting_view.write("cy", at_south(build_count(40)));
    view.write("ana", build_handoff_end("cancel", "S-1"));
    view.write(
        "di",
        at_south(build_stock("receive", json!({"quantity": 5}))),
    );
    assert_eq!(view.merge(&acceptance), "not_found");
    view.merge(&count);
    assert_eq!(view.get_state("south").1, RecountCauses::CONCURRENT);
}

#[test]
fn additional_early_receipt_of_equal_goods_counts_and_its_dispatch_ends_the_flags() {
    let code = kumo_ledger::ShipmentCodeGenerator::new(1).generate_code(0);
    for name in ["S-1", &code] {
        let mut view = View::new().with_stock(100);
        let offer = view.write_offline("ana", build_handoff("offer", name, 40));
        let receipt = merge_objects(build_receipt(20, 20), json!({"shipment": name}));
        view.write("bo", receipt.clone());
        let message = view.assert_refused("bo", receipt.clone(), "not_found");
        assert!(message.contains("`additional`"), "{message}");
        view.write("bo", merge_objects(receipt, json!({"additional": true})));
        assert_eq!(view.get_state("south"), (40, RecountCauses::STRAY_RECEIPT));
        assert_eq!(view.merge(&offer), APPLIED);
        assert_eq!(view.get_exact_balances(), [60, 40]);
    }
}

#[test]
fn additional_early_receipt_counts_although_its_uuid_has_the_hash_of_a_delivery() {
    let names = [
        "0001c154-d9cb-469f-a165-70867728950e",
        "000cc464-d9cb-469f-a165-70867728950e",
    ];
    let [first_key, second_key] =
        names.map(|name| kumo_ledger::rows::ReceiptRow::encode_key(name.as_bytes(), b"south"));
    assert_eq!(first_key, second_key);
    let mut view = View::new().with_stock(100);
    view.write("ana", build_handoff("offer", names[0], 10));
    view.write("bo", build_handoff_end("accept", names[0]));
    let offer = view.write_offline("ana", build_handoff("offer", names[1], 30));
    let acceptance = build_handoff("accept", names[1], 30);
    view.assert_refused("bo", acceptance.clone(), "not_found");
    view.write("bo", merge_objects(acceptance, json!({"additional": true})));
    assert_eq!(view.merge(&offer), APPLIED);
    assert_eq!(view.get_exact_balances(), [60, 40]);
}

#[test]
fn concurrent_additional_receipts_count_once() {
    let mut view = dispatch_rice();
    let receipt = merge_objects(build_receipt(40, 40), json!({"additional": true}));
    let second = view.write_offline("cy", receipt.clone());
    view.write("bo", receipt);
    assert_eq!(view.merge(&second), "not_found");
}
