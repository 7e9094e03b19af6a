//! Deliveries in parts, and their closures.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;

const NAME: &str = "trip-0123456789abcdef0123456789abcdef";
const FLAGGED: RecountCauses = RecountCauses::REPEATED_RECEIPT;
const EXACT: RecountCauses = RecountCauses::empty();

fn start_trip(rules_version: u32) -> View {
    let mut view = View::with_version(rules_version).with_stock(100);
    view.write("ana", build_handoff("offer", NAME, 100));
    view
}

fn build_receipt(expected: u64, quantity: u64) -> Value {
    json!({"type": "shipment.receive", "shipment": NAME, "from": "north", "to": "south", "site": "south",
        "lines": [{"item": "rice", "expected": expected, "quantity": quantity}]})
}

fn build_closure(expected: u64, quantity: u64) -> Value {
    merge_objects(build_receipt(expected, quantity), json!({"closes": true}))
}

fn merge_concurrently<const N: usize>(
    view: &mut View,
    operations: [Value; N],
) -> [&'static str; N] {
    operations
        .map(|operation| view.write_offline("ana", operation))
        .map(|signed| view.merge(&signed))
}

#[test]
fn concurrent_parts_flag_their_row_until_they_fill_the_dispatch() {
    let mut view = start_trip(7);
    merge_concurrently(&mut view, [build_receipt(30, 30), build_receipt(30, 30)]);
    assert_eq!(
        [view.get_state("north"), view.get_state("south")],
        [(0, EXACT), (60, FLAGGED)]
    );
    let mut closed = view.clone();
    closed.write("ana", build_closure(40, 0));
    assert_eq!(closed.get_state("south"), (60, FLAGGED));
    let mut returned = view.clone();
    returned.write("ana", build_handoff_end("cancel", NAME));
    assert_eq!(
        [returned.get_state("north"), returned.get_state("south")],
        [(40, FLAGGED), (60, FLAGGED)]
    );
    let mut counted = view.clone();
    counted.write(
        "ana",
        merge_objects(build_count(30), json!({"site": "south"})),
    );
    counted.write(
        "ana",
        merge_objects(build_closure(40, 0), json!({"before_count": []})),
    );
    assert_eq!(counted.get_state("south"), (30, EXACT));

    view.write("ana", build_handoff_end("accept", NAME));
    assert_eq!(view.get_exact_balances(), [0, 100]);
    view.start_periods(2);
    assert_eq!(view.list_tables(), "s");
}

#[test]
fn the_parts_of_a_backlog_of_rules_6_are_flagged_only_before_the_raise() {
    let mut view = start_trip(6);
    let parts =
        [50, 50].map(|quantity| view.write_offline("ana", build_receipt(quantity, quantity)));
    let mut raised = view.clone();
    raised.raise_rules();
    for (view, causes) in [(&mut view, FLAGGED), (&mut raised, EXACT)] {
        assert_eq!(parts.each_ref().map(|part| view.merge(part)), [APPLIED; 2]);
        assert_eq!(view.get_state("south"), (100, causes));
    }
}

#[test]
fn a_closure_follows_a_concurrent_part_in_either_order() {
    for (quantity, loss) in [(60, Some(40)), (100, None)] {
        let (part, closure) = (build_receipt(quantity, quantity), build_closure(100, 0));
        for operations in [[part.clone(), closure.clone()], [closure, part]] {
            let mut view = start_trip(7);
            assert_eq!(merge_concurrently(&mut view, operations), [APPLIED; 2]);
            assert_eq!(view.get_exact_balances(), [0, quantity as i64]);
            assert_eq!((view.get_loss(), view.list_transit(NAME)), (loss, vec![]));
        }
    }
}

#[test]
fn reversing_a_closure_returns_only_its_remaining_loss_to_transit() {
    let mut view = start_trip(7);
    let part = view.write_offline("ben", build_receipt(60, 60));
    let closure = view.write("ana", build_closure(100, 0));
    view.merge(&part);
    view.write("ana", build_decision("entry.reverse", &closure));
    assert_eq!((view.get_loss(), view.list_transit(NAME)), (None, vec![40]));
}

#[test]
fn two_closures_with_the_same_goods_flag_their_row() {
    let mut view = start_trip(7);
    merge_concurrently(&mut view, [build_closure(100, 50), build_closure(100, 50)]);
    assert_eq!(
        (view.get_state("south"), view.get_loss()),
        ((100, FLAGGED), None)
    );
}

#[test]
fn the_precheck_refuses_a_closure_that_does_not_fit_the_transit() {
    let view = start_trip(7);
    view.assert_refused("ana", build_closure(101, 0), "not_found");
    view.assert_refused(
        "ana",
        merge_objects(build_closure(100, 0), json!({"site": "north"})),
        "unknown_site",
    );
}

#[test]
fn the_precheck_refuses_a_second_scan_of_a_waybill_that_has_arrived() {
    for quantities in [&[100][..], &[50, 50]] {
        let mut view = start_trip(7);
        for &quantity in quantities {
            view.write("ana", build_receipt(quantity, quantity));
        }
        let mut scan = build_receipt(quantities[0], quantities[0]);
        scan["lines"][0]["sent"] = 100.into();
        view.assert_refused("ana", scan, "not_found");
    }
}

#[test]
fn a_closure_follows_a_concurrent_decision_on_a_part_in_either_order() {
    for (quantity, is_closure_first) in [
        (45, true),
        (45, false),
        (55, true),
        (55, false),
        (0, true),
        (0, false),
    ] {
        let mut view = start_trip(7);
        let part = view.write("ana", build_receipt(50, 50));
        let decision = match quantity {
            0 => build_decision("entry.reverse", &part),
            _ => merge_objects(
                build_decision("entry.amend", &part),
                json!({"item": "rice", "quantity": quantity, "expected": quantity}),
            ),
        };
        let mut operations = [decision, build_closure(50, 0)];
        operations.rotate_left(is_closure_first.into());
        assert_eq!(merge_concurrently(&mut view, operations), [APPLIED; 2]);
        assert_eq!(
            (
                view.get_exact_balances(),
                view.get_loss(),
                view.list_transit(NAME)
            ),
            ([0, quantity], Some(100 - quantity), vec![]),
            "quantity {quantity}, is_closure_first {is_closure_first}"
        );
    }
}

#[test]
fn a_closure_follows_a_concurrent_amendment_that_precedes_the_dispatch() {
    for is_closure_first in [true, false] {
        let mut view = View::with_version(7).with_stock(100);
        let dispatch = view.write_offline("ben", build_handoff("offer", NAME, 100));
        let [part, closure] = [build_receipt(50, 50), build_closure(50, 0)].map(|mut receipt| {
            receipt["lines"][0]["sent"] = 100.into();
            receipt
        });
        let amendment = merge_objects(
            build_decision("entry.amend", &view.write("ana", part)),
            json!({"item": "rice", "quantity": 45, "expected": 45}),
        );
        let mut operations = [amendment, closure];
        operations.rotate_left(is_closure_first.into());
        assert_eq!(merge_concurrently(&mut view, operations), [APPLIED; 2]);
        view.merge(&dispatch);
        assert_eq!(
            (
                view.get_exact_balances(),
                view.get_loss(),
                view.list_transit(NAME)
            ),
            ([0, 45], Some(55), vec![]),
            "is_closure_first {is_closure_first}"
        );
    }
}
