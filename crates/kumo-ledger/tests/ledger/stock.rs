//! Claims and completed movements.

use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

#[test]
fn movements_change_the_balances() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_issue(10));
    view.write(
        "ana",
        build_stock("adjust", json!({"delta": -5, "reason": "damaged"})),
    );
    view.write("ana", build_stock("adjust", json!({"delta": 1})));
    view.write("ana", json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 6}));
    view.write("ana", json!({"type": "stock.move", "from": "north", "to": "north", "item": "rice", "quantity": 80}));
    assert_eq!(view.get_exact_balances(), [80, 6]);
    let message = view.assert_refused("ana", build_issue(81), "insufficient_stock");
    assert_eq!(
        message,
        "it takes 81 of `rice` at `north`, which has 80 available"
    );
}

#[test]
fn two_claims_of_the_last_pallet_have_one_winner() {
    let mut view = View::new().with_stock(10);
    let loser = view.write_offline("bo", build_issue(10));
    view.write("ana", build_issue(10));
    assert_eq!(view.merge(&loser), "insufficient_stock");
    assert!(view.is_conflict(&loser));
    assert_eq!(view.get_exact_balances(), [0, 0]);
}

#[test]
fn completed_issue_counts_although_the_balance_is_too_low() {
    let mut view = View::new().with_stock(10);
    let inflow = view.write_offline("bo", build_stock("receive", json!({"quantity": 50})));
    let issue = build_stock("issue", json!({"quantity": 25, "completed": true}));
    view.assert_refused("ana", issue.clone(), "insufficient_stock");
    assert_eq!(view.force("ana", issue).1, APPLIED);
    let row = view.get_row(["north", "rice", ""]);
    assert_eq!(
        (row.quantity(), row.shortfall(), row.needs_recount()),
        (0, 15, true)
    );

    // A receipt that has seen the shortfall may be other goods, but an earlier one explains it.
    assert_eq!(
        view.clone().with_stock(50).get_state("north"),
        (35, RecountCauses::SHORTFALL)
    );
    view.merge(&inflow);
    assert_eq!(view.get_exact_balances(), [35, 0]);
}

#[test]
fn rejection_that_is_no_conflict_flags_the_row_and_names_its_entry() {
    let mut view = View::new().with_stock(10);
    let (issue, outcome) = view.force("ana", build_issue(25));
    assert_eq!(
        (outcome, view.is_conflict(&issue)),
        ("insufficient_stock", false)
    );
    assert_eq!(view.get_state("north"), (10, RecountCauses::REJECTED_ENTRY));
    assert_eq!(
        view.get_row(["north", "rice", ""]).flagged_by(),
        Some(issue.id)
    );
}

#[test]
fn batch_applies_whole_or_not_at_all() {
    let mut view = View::new().with_stock(10);
    let put = json!({"type": "kv.put", "key": "k", "value": 1});
    let batch = view.write_offline(
        "bo",
        build_batch([put, build_handoff("offer", "WB-1", 4), build_issue(6)]),
    );
    view.write("ana", build_issue(1));
    assert_eq!(view.merge(&batch), "insufficient_stock");
    assert_eq!(
        (view.get_exact_balances(), view.list_tables()),
        ([9, 0], "JTs".into())
    );
}

#[test]
fn overflow_is_reported_last() {
    let view = View::new().with_stock(kumo_ledger::MAX_QUANTITY);
    let receipt = build_stock("receive", json!({"quantity": 1}));
    view.assert_refused("ana", receipt, "overflow");
    let transfer = json!({"type": "stock.move", "from": "south", "to": "north", "item": "rice", "quantity": 1});
    view.assert_refused("ana", transfer, "insufficient_stock");
}

#[test]
fn batch_has_the_reason_of_its_first_failing_operation() {
    let view = View::new().with_stock(kumo_ledger::MAX_QUANTITY);
    let batch = build_batch([
        build_stock("receive", json!({"quantity": 1})),
        build_handoff_end("cancel", "WB-1"),
    ]);
    view.assert_refused("ana", batch, "overflow");
}

#[test]
fn possible_retry_flags_both_ends_of_its_shipment() {
    let mut view = View::new().with_stock(10);
    let mut offer = view.write_offline("ana", build_handoff("offer", "WB-1", 4));
    offer.may_be_duplicate = true;
    assert_eq!(view.merge(&offer), APPLIED);
    assert_eq!(view.get_state("north"), (6, RecountCauses::POSSIBLE_RETRY));
    assert_eq!(view.get_state("south"), (0, RecountCauses::POSSIBLE_RETRY));
}

#[test]
fn possible_retry_applies_only_if_it_flags_each_row_that_it_changes() {
    use kumo_view::Application;
    let is_tolerated = |operation: &serde_json::Value| {
        let bytes = kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap();
        kumo_ledger::Ledger.tolerates_duplicate(&bytes, kumo_ledger::RULES_VERSION)
    };
    assert!(is_tolerated(&build_batch([build_issue(1), build_count(1)])));
    for operation in [
        json!({"type": "kv.put", "key": "k", "value": 1}),
        json!({"type": "kv.delete", "key": "k"}),
        json!({"type": "task.create", "task": "t", "site": "north", "title": "Count"}),
        json!({"type": "task.claim", "task": "t"}),
        json!({"type": "lot.release", "hold": "h"}),
        json!({"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": 1}),
        build_stock("reserve", json!({"reservation": "r", "quantity": 1})),
    ] {
        assert!(!is_tolerated(&operation), "{operation}");
        assert!(!is_tolerated(&build_batch([operation, build_issue(1)])));
    }
}
