//! Corrections and voids.

use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

/// Returns a view with a balance of 4, and the conflict of an issue of 6.
fn create_conflict() -> (View, Signed) {
    let mut view = View::new().with_stock(10);
    let conflict = view.write_offline("bo", build_issue(6));
    view.write("ana", build_issue(6));
    assert_eq!(view.merge(&conflict), "insufficient_stock");
    (view, conflict)
}

#[test]
fn concurrent_corrections_post_once() {
    let (view, conflict) = create_conflict();
    let mut view = view.with_stock(10);
    let second = view.write_offline("cy", build_decision("conflict.correct", &conflict));
    view.write("ana", build_decision("conflict.correct", &conflict));
    assert_eq!(view.merge(&second), APPLIED);
    view.write("ana", build_decision("conflict.correct", &conflict));
    assert_eq!(
        (view.get_exact_balances(), view.is_conflict(&conflict)),
        ([8, 0], false)
    );
    view.write("ana", build_decision("entry.reverse", &conflict));
    assert_eq!(view.get_exact_balances(), [14, 0]);
}

#[test]
fn opposite_decisions_flag_the_row_and_are_no_conflict() {
    for (types, balance) in [
        (["conflict.correct", "conflict.resolve"], 8),
        (["conflict.resolve", "conflict.correct"], 14),
    ] {
        let (view, conflict) = create_conflict();
        let mut view = view.with_stock(10);
        let decisions =
            types.map(|name| view.write_offline("ana", build_decision(name, &conflict)));
        assert_eq!(
            decisions.each_ref().map(|decision| view.merge(decision)),
            [APPLIED, "not_found"]
        );
        assert_eq!(
            view.get_state("north"),
            (
                balance,
                RecountCauses::DECISION | RecountCauses::REJECTED_ENTRY
            )
        );
        assert!(!view.is_conflict(&decisions[1]));
    }
}

#[test]
fn decision_skips_a_row_that_has_been_counted_since() {
    for (name, causes) in [
        ("conflict.correct", RecountCauses::empty()),
        ("conflict.resolve", RecountCauses::DECISION),
    ] {
        let (mut view, conflict) = create_conflict();
        view.write("ana", build_count(1));
        view.write("ana", build_decision(name, &conflict));
        assert_eq!(view.get_state("north"), (1, causes));
    }
}

#[test]
fn decision_holds_if_the_final_order_applies_its_target() {
    for (name, balance) in [("conflict.correct", 94), ("conflict.resolve", 100)] {
        let (view, conflict) = create_conflict();
        let decision = view.write_offline("ana", build_decision(name, &conflict));
        let mut hub = View::new().with_stock(100);
        assert_eq!([hub.merge(&conflict), hub.merge(&decision)], [APPLIED; 2]);
        assert_eq!(hub.get_exact_balances(), [balance, 0]);
    }
}

#[test]
fn only_a_reversal_voids_an_applied_entry_and_only_once() {
    let mut view = View::new().with_stock(10);
    let issue = view.write(
        "ana",
        build_batch([
            json!({"type": "kv.put", "key": "k", "value": 1}),
            build_issue(3),
        ]),
    );
    view.assert_refused(
        "ana",
        build_decision("conflict.resolve", &issue),
        "not_found",
    );
    let second = view.write_offline("bo", build_decision("entry.reverse", &issue));
    let reversal = view.write("ana", build_decision("entry.reverse", &issue));
    assert_eq!(
        (view.get_exact_balances(), view.list_tables()),
        ([10, 0], "Xks".into())
    );
    view.assert_refused("ana", build_decision("entry.reverse", &issue), "not_found");
    let message = view.assert_refused(
        "ana",
        build_decision("entry.reverse", &reversal),
        "not_found",
    );
    assert!(
        message.ends_with("neither moves nor counts goods"),
        "{message}"
    );
    assert_eq!(
        (view.merge(&second), view.get_state("north").0),
        ("not_found", 10)
    );
}

#[test]
fn reversal_of_an_entry_that_the_merge_rejects_closes_its_conflict() {
    let mut view = View::new().with_stock(10);
    let mut device = view.clone();
    let issue = device.write("bo", build_issue(6));
    let reversal = device.write("bo", build_decision("entry.reverse", &issue));
    view.write("ana", build_issue(6));
    assert_eq!(
        [view.merge(&issue), view.merge(&reversal)],
        ["insufficient_stock", APPLIED]
    );
    assert_eq!(
        (view.get_exact_balances(), view.is_conflict(&issue)),
        ([4, 0], false)
    );
}

#[test]
fn mistyped_offer_is_repaired_without_a_loss() {
    let mut view = View::new().with_stock(500);
    let offer = view.write("ana", build_handoff("offer", "WB-1", 400));
    let acceptance = view.write("bo", build_handoff("accept", "WB-1", 40));
    assert_eq!(view.get_loss(), Some(360));
    let reversals = [&acceptance, &offer].map(|entry| build_decision("entry.reverse", entry));
    view.write(
        "ana",
        build_batch(reversals.into_iter().chain([
            build_handoff("offer", "WB-1", 40),
            build_handoff_end("accept", "WB-1"),
        ])),
    );
    assert_eq!(
        (
            view.get_exact_balances(),
            view.get_loss(),
            view.list_transit("WB-1")
        ),
        ([460, 40], None, vec![])
    );
}

#[test]
fn each_entry_of_a_stolen_tablet_gets_its_own_decision() {
    let mut view = View::new().with_stock(100);
    let mut tablet = view.clone();
    let [honest, forged] = [5, 90].map(|quantity| tablet.write("bo", build_issue(quantity)));
    view.revoked_writer = Some("bo");
    assert_eq!(
        [view.merge(&honest), view.merge(&forged)],
        ["writer_revoked"; 2]
    );
    view.write(
        "admin",
        build_batch([
            build_decision("conflict.correct", &honest),
            build_decision("conflict.resolve", &forged),
        ]),
    );
    assert_eq!(view.get_exact_balances(), [95, 0]);
}

#[test]
fn concurrent_receipt_does_not_hide_the_shortfall_of_a_correction() {
    let (view, conflict) = create_conflict();
    let correction = view.write_offline("ana", build_decision("conflict.correct", &conflict));
    let mut view = view.with_stock(100);
    view.merge(&correction);
    assert_eq!(view.get_state("north"), (98, RecountCauses::SHORTFALL));
}

#[test]
fn shortfall_that_another_conflict_explains_leaves_no_flag() {
    let mut view = View::new().with_stock(10);
    let mut truck = view.clone();
    let transfer = json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 10});
    let conflicts = [
        transfer,
        build_stock("issue", json!({"site": "south", "quantity": 4})),
    ]
    .map(|operation| truck.write("bo", operation));
    view.write(
        "ana",
        build_stock("reserve", json!({"reservation": "r", "quantity": 1})),
    );
    assert_eq!(
        conflicts.each_ref().map(|entry| view.merge(entry)),
        ["insufficient_stock"; 2]
    );
    for conflict in conflicts.iter().rev() {
        view.write("ana", build_decision("conflict.correct", conflict));
    }
    assert_eq!(view.get_exact_balances(), [0, 6]);
}

#[test]
fn adjustment_that_covers_a_repeated_movement_flags_its_row() {
    let (mut view, conflict) = create_conflict();
    let adjustment = build_stock("adjust", json!({"delta": 2}));
    view.write(
        "ana",
        build_batch([
            build_decision("conflict.resolve", &conflict),
            adjustment,
            build_issue(6),
        ]),
    );
    assert_eq!(view.get_state("north"), (0, RecountCauses::SHORTFALL));
}

#[test]
fn resolution_without_a_target_hides_no_concurrent_movement_from_a_count() {
    let mut view = View::new().with_stock(10);
    let conflict = view.write_offline("bo", build_issue(6));
    let (resolution, _) = view
        .clone()
        .force("cy", build_decision("conflict.resolve", &conflict));
    view.write("ana", build_issue(6));
    view.merge(&conflict);
    let mut counting_view = view.clone();
    assert_eq!(counting_view.merge(&resolution), APPLIED);
    let count = counting_view.write("cy", build_count(4));
    view.write("ana", build_stock("receive", json!({"quantity": 5})));
    view.write("ana", build_decision("conflict.correct", &conflict));
    assert_eq!(view.merge(&resolution), "not_found");
    view.merge(&count);
    assert_eq!(view.get_state("north").1, RecountCauses::CONCURRENT);
}

#[test]
fn resolution_of_the_largest_conflict_flags_its_rows_if_a_correction_precedes_it() {
    let mut view = View::new().with_stock(10);
    let issue = build_stock("issue", json!({"quantity": 6}));
    let receipt = build_stock(
        "receive",
        json!({"site": "south", "quantity": 1, "note": "n".repeat(850)}),
    );
    let batch = build_batch([issue].into_iter().chain(vec![receipt; 999]));
    let conflict = view.write_offline("bo", batch);
    view.write("ana", build_issue(6));
    assert_eq!(view.merge(&conflict), "insufficient_stock");
    let resolution = view.write_offline("cy", build_decision("conflict.resolve", &conflict));
    view.write("ana", build_decision("conflict.correct", &conflict));
    assert_eq!(view.merge(&resolution), "not_found");
    assert!(view.get_state("south").1.contains(RecountCauses::DECISION));
}
