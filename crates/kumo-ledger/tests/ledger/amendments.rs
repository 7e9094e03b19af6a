//! `entry.amend` with other decisions, counts and merges.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;

fn build_amendment(target: &Signed, quantity: u64) -> Value {
    let fields = json!({"item": "rice", "quantity": quantity});
    merge_objects(build_decision("entry.amend", target), fields)
}

#[test]
fn reversal_undoes_the_amended_figures() {
    let mut view = View::new().with_stock(100);
    let offer = view.write("ana", build_handoff("offer", "S-1", 40));
    view.write("ana", build_amendment(&offer, 50));
    assert_eq!(view.list_transit("S-1"), [50]);
    let receipt = view.write("bo", build_handoff("accept", "S-1", 50));
    view.write("bo", build_amendment(&receipt, 45));
    assert_eq!(
        (view.get_exact_balances(), view.get_loss()),
        ([50, 45], Some(5))
    );
    view.write("bo", build_decision("entry.reverse", &receipt));
    view.write("ana", build_decision("entry.reverse", &offer));
    assert_eq!(
        (view.get_exact_balances(), view.get_loss()),
        ([100, 0], None)
    );
    assert!(view.list_transit("S-1").is_empty());
    view.assert_refused("ana", build_amendment(&offer, 1), "not_found");
}

#[test]
fn concurrent_amendments_flag_their_row_only_if_they_differ() {
    for (quantity, causes) in [(4, RecountCauses::empty()), (5, RecountCauses::DECISION)] {
        let mut view = View::new().with_stock(100);
        let issue = view.write("ana", build_issue(40));
        let second = view.write_offline("bo", build_amendment(&issue, quantity));
        view.write("ana", build_amendment(&issue, 4));
        assert_eq!(view.merge(&second), APPLIED);
        assert_eq!(view.get_state("north"), (100 - quantity as i64, causes));
    }
}

#[test]
fn amendment_and_concurrent_reversal_flag_their_row_in_both_orders() {
    for (first_index, balance) in [(0, 96), (1, 100)] {
        let mut view = View::new().with_stock(100);
        let issue = view.write("ana", build_issue(40));
        let decisions = [
            view.write_offline("ana", build_amendment(&issue, 4)),
            view.write_offline("bo", build_decision("entry.reverse", &issue)),
        ];
        assert_eq!(view.merge(&decisions[first_index]), APPLIED);
        assert_eq!(view.merge(&decisions[1 - first_index]), "not_found");
        let (actual_balance, causes) = view.get_state("north");
        assert_eq!(actual_balance, balance);
        assert!(causes.contains(RecountCauses::DECISION));
    }
}

#[test]
fn correction_of_an_amended_conflict_posts_the_amended_quantity() {
    let mut view = View::new().with_stock(100);
    let issue = view.write_offline("bo", build_issue(90));
    view.write("ana", build_issue(50));
    assert_eq!(view.merge(&issue), "insufficient_stock");
    view.write("bo", build_amendment(&issue, 9));
    assert!(view.is_conflict(&issue));
    assert_eq!(view.get_state("north"), (50, RecountCauses::empty()));
    view.write("bo", build_decision("conflict.correct", &issue));
    assert_eq!(view.get_state("north"), (41, RecountCauses::empty()));
}

#[test]
fn amendment_keeps_the_figure_of_a_later_count() {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(40));
    view.write("ana", build_count(96));
    view.write("ana", build_amendment(&issue, 4));
    assert_eq!(view.get_state("north").0, 96);
}

#[test]
fn precheck_refuses_an_amendment_without_stock_or_without_a_single_line() {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(40));
    view.assert_refused("ana", build_amendment(&issue, 101), "insufficient_stock");
    let batch = view.write("ana", build_batch([build_issue(1), build_issue(2)]));
    for operation in [
        build_amendment(&batch, 3),
        merge_objects(build_amendment(&issue, 3), json!({"lot": "other"})),
        merge_objects(build_amendment(&issue, 3), json!({"expected": 3})),
    ] {
        view.assert_refused("ana", operation, "not_found");
    }
}

#[test]
fn amendment_of_a_conflict_lasts_while_the_conflict_is_open() {
    let mut view = View::new().with_stock(100);
    let issue = view.write_offline("bo", build_issue(90));
    view.write("ana", build_issue(50));
    assert_eq!(view.merge(&issue), "insufficient_stock");
    view.write("bo", build_amendment(&issue, 9));
    view.write("ana", build_stock("receive", json!({"quantity": 100})));
    view.start_periods(2);
    view.write("bo", build_decision("conflict.correct", &issue));
    assert_eq!(view.get_state("north"), (141, RecountCauses::empty()));
    view.start_periods(2);
    assert!(!view.list_tables().contains('X'));
}

#[test]
fn precheck_allows_a_greater_outflow_that_a_later_count_includes() {
    let mut view = View::new().with_stock(40);
    let issue = view.write("ana", build_issue(4));
    view.write("ana", build_count(0));
    view.write("ana", build_amendment(&issue, 40));
    assert_eq!(view.get_state("north").0, 0);
}

#[test]
fn amendment_flags_its_row_if_the_new_quantity_fits_the_variance_of_a_recent_count() {
    for (fields, delay_minutes, quantity, is_flagged) in [
        (json!({}), 1, 5, true),
        (json!({}), 1, 10, false),
        (json!({}), 1, 0, false),
        (json!({}), 14, 5, true),
        (json!({}), 14, 4, false),
        (json!({"before_count": []}), 1, 5, false),
    ] {
        let mut view = View::new().with_stock(100);
        view.write("ana", build_count(95));
        view.timestamp_ms += delay_minutes * 60_000;
        let issue = view.write("ana", merge_objects(build_issue(50), fields));
        view.timestamp_ms += 3_600_000;
        view.write("ana", build_amendment(&issue, quantity));
        let (balance, causes) = view.get_state("north");
        assert_eq!(
            (balance, !causes.is_empty()),
            (95 - quantity as i64, is_flagged)
        );
    }
}

#[test]
#[should_panic(expected = "the reversal used the original quantity")]
fn known_issue_a_reversal_two_periods_after_an_amendment_undoes_the_original_figures_until_its_reconcile()
 {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(40));
    view.write("ana", build_amendment(&issue, 4));
    view.start_periods(2);
    view.write("ana", build_decision("entry.reverse", &issue));
    let (balance, causes) = view.get_state("north");
    assert!(balance == 100 || !causes.is_empty(), "the row has no flag");
    assert_eq!(balance, 100, "the reversal used the original quantity");
}

#[test]
fn a_second_reversal_flags_its_row_only_as_a_decision() {
    let mut view = View::with_version(6).with_stock(100);
    let issue = view.write("ana", build_issue(40));
    let second = view.write_offline("bo", build_decision("entry.reverse", &issue));
    view.write("ana", build_decision("entry.reverse", &issue));
    assert_eq!(view.merge(&second), "not_found");
    assert_eq!(view.get_state("north"), (100, RecountCauses::DECISION));
}

fn build_reservation(name: &str, quantity: u64) -> Value {
    build_stock(
        "reserve",
        json!({"reservation": name, "quantity": quantity, "holder": "bo"}),
    )
}

fn build_draw(quantity: u64) -> Value {
    build_stock("issue", json!({"reservation": "r", "quantity": quantity}))
}

fn get_reserved(view: &View) -> u64 {
    view.get_row(["north", "rice", ""]).reserved
}

#[test]
fn an_open_reservation_follows_the_amendments_and_the_reversal_of_its_draw() {
    for (rules_version, expected) in [(5, [9, 9, 9]), (6, [18, 5, 30])] {
        let mut view = View::with_version(rules_version).with_stock(40);
        view.write("ana", build_reservation("r", 30));
        let draw = view.write("bo", build_draw(21));
        let decisions = [
            build_amendment(&draw, 12),
            build_amendment(&draw, 25),
            build_decision("entry.reverse", &draw),
        ];
        let reserved = decisions.map(|decision| {
            view.write("bo", decision);
            get_reserved(&view)
        });
        assert_eq!(reserved, expected);
        view.assert_refused("bo", build_draw(expected[2] + 1), "insufficient_stock");
        view.write("bo", build_draw(expected[2]));
        assert_eq!(get_reserved(&view), 0);
    }
}

#[test]
fn an_amendment_restores_no_other_instance_and_no_goods_that_are_gone() {
    let mut view = View::with_version(6).with_stock(30);
    view.write("ana", build_reservation("r", 30));
    let draw = view.write("bo", build_draw(21));
    view.write("ana", build_count(13));
    view.write("bo", build_amendment(&draw, 12));
    assert_eq!(get_reserved(&view), 13);
    view.write("bo", json!({"type": "stock.release", "reservation": "r"}));
    view.write("ana", build_reservation("r", 2));
    view.write("bo", build_draw(1));
    view.write("bo", build_amendment(&draw, 1));
    assert_eq!(get_reserved(&view), 1);
}

#[test]
fn an_amendment_that_merges_two_periods_after_one_that_it_saw_posts_only_its_difference() {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(40));
    view.write("ana", build_amendment(&issue, 4));
    let amendment = view.write_offline("bo", build_amendment(&issue, 5));
    view.start_periods(2);
    assert_eq!(view.merge(&amendment), APPLIED);
    assert_eq!(view.get_state("north").0, 95);
}

#[test]
#[should_panic(expected = "the amendment used the original quantity")]
fn known_issue_an_amendment_that_merges_two_periods_after_a_concurrent_one_uses_the_original_quantity()
 {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(40));
    let amendment = view.write_offline("bo", build_amendment(&issue, 5));
    view.write("ana", build_amendment(&issue, 4));
    view.start_periods(2);
    view.merge(&amendment);
    let (balance, causes) = view.get_state("north");
    assert!(balance == 95 || !causes.is_empty(), "the row has no flag");
    assert_eq!(balance, 95, "the amendment used the original quantity");
}
