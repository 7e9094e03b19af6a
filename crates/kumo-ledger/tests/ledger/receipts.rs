//! Early receipts under one name, and the losses that receipts book.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;

pub fn build_receipt(item: &str, expected: u64, quantity: u64) -> Value {
    json!({"type": "shipment.receive", "shipment": "S", "from": "north", "to": "south", "site": "south",
        "lines": [{"item": item, "expected": expected, "quantity": quantity}]})
}

pub fn build_dispatch(lines: &[(&str, u64)]) -> Value {
    let lines = (lines.iter()).map(|(item, quantity)| json!({"item": item, "quantity": quantity}));
    json!({"type": "shipment.dispatch", "shipment": "S", "from": "north", "to": "south", "lines": Vec::from_iter(lines)})
}

pub fn build_amendment(target: &Signed, quantity: u64) -> Value {
    json!({"type": "entry.amend", "id": target.id.to_string(), "item": "rice", "quantity": quantity})
}

fn create_depot(version: u32) -> View {
    let mut view = View::with_version(version).with_stock(1_000_000);
    let soap = json!({"item": "soap", "quantity": 1000});
    view.write("ana", build_stock("receive", soap));
    view
}

/// Dispatches `expected` units of rice, of which `quantity` arrive. Returns the receipt.
fn deliver_rice(view: &mut View, expected: u64, quantity: u64) -> Signed {
    view.write("ana", build_dispatch(&[("rice", expected)]));
    view.write("bo", build_receipt("rice", expected, quantity))
}

fn get_soap_state(view: &View) -> (i64, RecountCauses) {
    let row = view.get_row(["south", "soap", ""]);
    (row.balance, row.recount_causes())
}

#[test]
fn concurrent_early_receipts_of_different_goods_both_apply() {
    for (version, outcome) in [(5, "not_found"), (6, APPLIED)] {
        let mut view = create_depot(version);
        let dispatch = view.write_offline("ana", build_dispatch(&[("rice", 30), ("soap", 8)]));
        let [soap, rice] = [("soap", 8), ("rice", 30)].map(|(item, quantity)| {
            view.write_offline("cy", build_receipt(item, quantity, quantity))
        });
        view.write("bo", build_receipt("rice", 30, 30));
        assert_eq!(view.clone().merge(&rice), "not_found");
        assert_eq!(view.merge(&soap), outcome);
        if outcome == APPLIED {
            assert_eq!(get_soap_state(&view), (8, RecountCauses::STRAY_RECEIPT));
            view.merge(&dispatch);
            assert_eq!(get_soap_state(&view), (8, RecountCauses::empty()));
            assert_eq!(view.get_exact_balances()[1], 30);
        }
    }
}

#[test]
fn precheck_takes_no_other_goods_for_a_repetition() {
    let mut view = View::new();
    view.write("bo", build_receipt("rice", 30, 30));
    for quantity in 1..=1000 {
        view.write_offline("bo", build_receipt("soap", quantity, quantity));
    }
    view.assert_refused("bo", build_receipt("rice", 30, 30), "not_found");
}

#[test]
fn receipt_before_the_raise_is_recognized_after_it() {
    let mut view = create_depot(5);
    deliver_rice(&mut view, 30, 28);
    view.raise_rules();
    view.start_periods(1);
    deliver_rice(&mut view, 7, 7);
    for quantity in [30, 28, 7] {
        view.assert_refused("bo", build_receipt("rice", quantity, quantity), "not_found");
    }
}

#[test]
fn name_in_constant_use_forgets_the_goods_of_earlier_periods() {
    let mut view = create_depot(6);
    for quantity in 100..104 {
        view.start_periods(1);
        deliver_rice(&mut view, quantity, quantity);
    }
    for quantity in [100, 101] {
        view.write_offline("bo", build_receipt("rice", quantity, quantity));
    }
    for quantity in [102, 103] {
        view.assert_refused("bo", build_receipt("rice", quantity, quantity), "not_found");
    }
    view.start_periods(1);
    view.write("bo", build_receipt("rice", 102, 102));
}

#[test]
fn dispatch_ends_the_flags_of_an_early_receipt_under_a_reused_name() {
    for version in [5, 6] {
        let mut view = create_depot(version);
        deliver_rice(&mut view, 30, 30);
        let dispatch = view.write_offline("ana", build_dispatch(&[("soap", 8)]));
        view.write("bo", build_receipt("soap", 8, 8));
        assert_eq!(get_soap_state(&view), (8, RecountCauses::STRAY_RECEIPT));
        view.merge(&dispatch);
        assert_eq!(get_soap_state(&view), (8, RecountCauses::empty()));
        assert!(!view.get_row(["north", "soap", ""]).needs_recount());
    }
}

#[test]
fn withdrawn_loss_that_was_acknowledged_hides_no_later_loss() {
    let mut view = create_depot(6);
    let receipt = deliver_rice(&mut view, 100, 10);
    let acknowledgment =
        json!({"type": "loss.acknowledge", "site": "south", "item": "rice", "quantity": 90});
    let acknowledgment = view.write("bo", acknowledgment);
    for decision in [
        build_amendment(&receipt, 100),
        build_decision("entry.reverse", &receipt),
    ] {
        let mut view = view.clone();
        view.write("bo", decision);
        let mut undone = view.clone();
        undone.write("bo", build_decision("entry.reverse", &acknowledgment));
        assert_eq!(undone.get_loss(), None);
        let other_trip = json!({"shipment": "T"});
        view.write(
            "bo",
            merge_objects(build_receipt("rice", 100, 40), other_trip),
        );
        assert_eq!(view.get_loss(), Some(60));
    }
}

#[test]
fn excess_goods_cancel_no_loss() {
    for (version, loss) in [(5, None), (6, Some(60))] {
        let mut view = create_depot(version);
        let receipt = deliver_rice(&mut view, 100, 160);
        deliver_rice(&mut view, 101, 41);
        assert_eq!(view.get_loss(), loss);
        view.write("bo", build_amendment(&receipt, 100));
        assert_eq!(view.get_loss(), Some(60));
    }
}

#[test]
fn third_site_books_no_loss_by_an_amendment() {
    let mut view = create_depot(6);
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": "cy", "sites": ["east"]}),
    );
    view.write("ana", build_dispatch(&[("rice", 40)]));
    let diverted = merge_objects(build_receipt("rice", 40, 40), json!({"site": "east"}));
    let receipt = view.write("cy", diverted);
    view.assert_refused("cy", build_amendment(&receipt, 0), "site_not_allowed");
}

#[test]
fn correction_posts_each_early_receipt_of_a_batch_that_only_later_parts_follow() {
    let mut view = View::new();
    view.write(
        "bo",
        json!({"type": "task.create", "task": "t", "site": "south", "title": ""}),
    );
    let (mut device, completion) = (view.clone(), json!({"type": "task.complete", "task": "t"}));
    let receipts = [build_receipt("rice", 40, 40), build_receipt("soap", 8, 8)];
    let batch = device.write(
        "admin-2",
        build_batch(receipts.into_iter().chain([completion.clone()])),
    );
    let later_part = device.write("admin-2", build_receipt("rice", 5, 5));
    view.write("admin", completion);
    assert_eq!(
        [view.merge(&batch), view.merge(&later_part)],
        ["not_found", APPLIED]
    );
    view.write("admin", build_decision("conflict.correct", &batch));
    assert_eq!(
        [view.get_state("south").0, get_soap_state(&view).0],
        [45, 8]
    );
}

#[test]
fn earlier_correction_batch_that_lost_to_another_correction_only_flags() {
    let mut view = View::with_version(4).with_stock(50);
    let transfer = json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 40});
    let conflict = view.write_offline("bo", transfer.clone());
    view.write("ana", build_issue(30));
    assert_eq!(view.merge(&conflict), "insufficient_stock");
    let mut view = view.with_stock(100);
    let batch = build_batch([build_decision("conflict.resolve", &conflict), transfer]);
    let batch = view.write_offline("bo", batch);
    view.raise_rules();
    view.write("ana", build_decision("conflict.correct", &conflict));
    assert_eq!(
        (view.merge(&batch), view.is_conflict(&batch)),
        ("not_found", true)
    );
    view.write("ana", build_decision("conflict.correct", &batch));
    for (site, balance) in [("north", 80), ("south", 40)] {
        let (actual_balance, causes) = view.get_state(site);
        assert_eq!(actual_balance, balance);
        assert!(causes.contains(RecountCauses::DECISION));
    }
}

#[test]
fn correction_flags_the_uncounted_row_of_an_outdated_receipt_that_it_omits() {
    let mut view = View::new();
    view.write(
        "bo",
        json!({"type": "task.create", "task": "t", "site": "south", "title": ""}),
    );
    let completion = json!({"type": "task.complete", "task": "t"});
    let batch = view.write_offline(
        "admin-2",
        build_batch([build_receipt("rice", 40, 40), completion.clone()]),
    );
    view.write("admin", completion);
    assert_eq!(view.merge(&batch), "not_found");
    view.start_periods(2);
    view.write("admin", build_decision("conflict.correct", &batch));
    assert_eq!(view.get_state("south"), (0, RecountCauses::DECISION));
}

#[test]
fn short_early_acceptance_ends_its_handoff_in_either_order() {
    for is_offer_first in [true, false] {
        let mut view = View::new().with_stock(100);
        let mut device = view.clone();
        let batch = build_batch([
            json!({"type": "kv.put", "key": "gate", "value": 1}),
            build_handoff("accept", "S", 27),
        ]);
        let acceptance = device.write("bo", batch);
        let offer = view.write_offline("ana", build_handoff("offer", "S", 30));
        let mut entries = [&acceptance, &offer];
        entries.rotate_left(is_offer_first.into());
        assert_eq!(entries.map(|entry| view.merge(entry)), [APPLIED; 2]);
        assert_eq!((view.list_transit("S"), view.get_loss()), (vec![], Some(3)));
        assert_eq!(view.get_exact_balances(), [70, 27]);

        for (decision, transit, loss, balance) in [
            (build_amendment(&acceptance, 29), vec![], Some(1), 29),
            (
                build_decision("entry.reverse", &acceptance),
                vec![30],
                None,
                0,
            ),
        ] {
            let mut view = view.clone();
            assert_eq!(view.merge(&device.write_offline("bo", decision)), APPLIED);
            assert_eq!((view.list_transit("S"), view.get_loss()), (transit, loss));
            assert_eq!(view.get_exact_balances(), [70, balance]);
        }
    }
}

#[test]
fn correction_of_an_offer_ends_the_handoff_of_a_short_early_acceptance() {
    let mut view = View::new().with_stock(30);
    let offer = view.write_offline("cy", build_handoff("offer", "S", 30));
    view.write("ana", build_issue(1));
    view.write("bo", build_handoff("accept", "S", 27));
    assert_eq!(view.merge(&offer), "insufficient_stock");
    view.write("ana", build_decision("conflict.correct", &offer));
    assert_eq!((view.list_transit("S"), view.get_loss()), (vec![], Some(3)));
}

#[test]
fn correction_of_a_short_early_acceptance_ends_its_handoff() {
    let mut view = View::new().with_stock(30);
    view.write(
        "bo",
        json!({"type": "task.create", "task": "t", "site": "south", "title": ""}),
    );
    let claim = json!({"type": "task.claim", "task": "t"});
    let batch = view.write_offline(
        "bo",
        build_batch([build_handoff("accept", "S", 27), claim.clone()]),
    );
    view.write("ana", build_batch([build_handoff("offer", "S", 30), claim]));
    assert_eq!(view.merge(&batch), "already_claimed");
    view.write("ana", build_decision("conflict.correct", &batch));
    assert_eq!((view.list_transit("S"), view.get_loss()), (vec![], Some(3)));
    view.write("ana", build_decision("entry.reverse", &batch));
    assert_eq!((view.list_transit("S"), view.get_loss()), (vec![30], None));
}

#[test]
fn dispatch_ends_each_line_that_has_a_short_early_acceptance() {
    let mut view = create_depot(6);
    view.write("bo", build_handoff("accept", "S", 27));
    view.write(
        "bo",
        merge_objects(build_handoff("accept", "S", 7), json!({"item": "soap"})),
    );
    view.write(
        "ana",
        merge_objects(
            build_dispatch(&[("rice", 30), ("soap", 8)]),
            json!({"waybill": "7"}),
        ),
    );
    assert_eq!((view.list_transit("S"), view.get_loss()), (vec![], Some(3)));
}

#[test]
fn early_part_leaves_the_rest_in_transit() {
    let additional = merge_objects(
        build_handoff("accept", "S", 27),
        json!({"additional": true}),
    );
    for receipt in [additional, build_receipt("rice", 27, 27)] {
        let mut view = View::new().with_stock(100);
        view.write("bo", receipt);
        view.write("ana", build_handoff("offer", "S", 30));
        assert_eq!((view.list_transit("S"), view.get_loss()), (vec![3], None));
    }
}

#[test]
fn earlier_resolve_that_contradicts_a_correction_flags_the_rows_of_its_target() {
    let mut view = View::with_version(4).with_stock(50);
    let transfer = json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 40});
    let conflict = view.write_offline("bo", transfer);
    view.write("ana", build_issue(30));
    assert_eq!(view.merge(&conflict), "insufficient_stock");
    let mut view = view.with_stock(100);
    let resolve = view.write_offline("bo", build_decision("conflict.resolve", &conflict));
    view.raise_rules();
    view.write("ana", build_decision("conflict.correct", &conflict));
    assert_eq!(view.get_state("south"), (40, RecountCauses::empty()));
    assert_eq!(view.merge(&resolve), "not_found");
    assert!(view.get_state("north").1.contains(RecountCauses::DECISION));
    assert_eq!(view.get_state("south"), (40, RecountCauses::DECISION));
}

#[test]
fn limited_confirmer_closes_the_conflict_of_a_count_at_another_site() {
    let mut view = View::new().with_stock(100);
    for member in ["hub", "cy"] {
        let limit = json!({"type": "member.set_sites", "member": member, "sites": ["east"]});
        view.write("admin", limit);
    }
    let count = view.write_offline("bo", build_count(90));
    view.write("ana", build_count(95));
    assert_eq!(view.merge(&count), "concurrent_count");
    let correction = build_decision("conflict.correct", &count);
    view.assert_refused("cy", correction.clone(), "site_not_allowed");
    view.assert_refused(
        "hub",
        build_decision("conflict.resolve", &count),
        "site_not_allowed",
    );
    view.write("hub", correction);
}

#[test]
fn receipt_that_missed_the_last_trip_of_its_name_applies_if_that_had_other_items() {
    for (sees_first_trip, is_dispatch_first) in [(false, false), (false, true), (true, false)] {
        let mut view = create_depot(6);
        if sees_first_trip {
            deliver_rice(&mut view, 20, 20);
        }
        let [soap, rice] = [("soap", 8), ("rice", 29)].map(|(item, quantity)| {
            view.write_offline("cy", build_receipt(item, quantity, quantity))
        });
        deliver_rice(&mut view, 30, 30);
        assert_eq!(view.clone().merge(&rice), "not_found");
        let dispatch = view.write_offline("ana", build_dispatch(&[("soap", 8)]));
        if !is_dispatch_first {
            assert_eq!(view.merge(&soap), APPLIED);
            assert_eq!(get_soap_state(&view), (8, RecountCauses::STRAY_RECEIPT));
        }
        view.merge(&dispatch);
        if is_dispatch_first {
            assert_eq!(view.merge(&soap), APPLIED);
        }
        assert_eq!(get_soap_state(&view), (8, RecountCauses::empty()));
    }
}

#[test]
fn early_receipt_applies_after_a_rejected_receipt_of_other_goods() {
    let mut view = create_depot(6);
    let [rice, soap] = [("rice", 30), ("soap", 8)]
        .map(|(item, quantity)| view.write_offline("cy", build_receipt(item, quantity, quantity)));
    view.write("bo", build_receipt("rice", 30, 30));
    assert_eq!(
        [view.merge(&rice), view.merge(&soap)],
        ["not_found", APPLIED]
    );
}
