//! Decisions and late records that follow a count, a rejection or the end of a period.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;

const HOUR_MS: i64 = 3_600_000;

fn build_amendment(target: &Signed, quantity: u64) -> Value {
    json!({"type": "entry.amend", "id": target.id.to_string(), "item": "rice", "quantity": quantity})
}

fn build_receipt(expected: u64, quantity: u64) -> Value {
    json!({"type": "shipment.receive", "shipment": "S", "from": "north", "to": "south", "site": "south",
        "lines": [{"item": "rice", "expected": expected, "quantity": quantity}]})
}

fn add_date(operation: Value, time_ms: i64) -> Value {
    let time = jiff::Timestamp::from_millisecond(time_ms).unwrap();
    merge_objects(operation, json!({"occurred_at": time.to_string()}))
}

#[test]
fn outdated_amendment_of_an_uncounted_row_posts() {
    let mut view = View::new();
    let mut device = view.clone();
    let receipt = device.write("bo", build_stock("receive", json!({"quantity": 1000})));
    let amendment = device.write("bo", build_amendment(&receipt, 100));
    view.start_periods(2);
    assert_eq!(
        [&receipt, &amendment].map(|entry| view.merge(entry)),
        [APPLIED; 2]
    );
    assert_eq!(view.get_state("north").0, 100);
}

#[test]
fn rejected_count_includes_no_movement() {
    let mut view = View::new();
    let receipt = view.write("ana", build_stock("receive", json!({"quantity": 1000})));
    let count = view.write_offline("bo", build_count(7));
    view.revoked_writer = Some("bo");
    assert_eq!(view.merge(&count), "writer_revoked");
    view.write("ana", build_amendment(&receipt, 100));
    view.write(
        "ana",
        add_date(
            build_stock("receive", json!({"quantity": 30})),
            view.timestamp_ms - 24 * HOUR_MS,
        ),
    );
    assert_eq!(view.get_state("north").0, 130);
}

#[test]
fn correction_posts_an_early_receipt_that_nothing_repeats() {
    let mut view = View::new();
    view.write(
        "bo",
        json!({"type": "task.create", "task": "t", "site": "south", "title": ""}),
    );
    let completion = json!({"type": "task.complete", "task": "t"});
    let batch = view.write_offline(
        "admin-2",
        build_batch([build_receipt(40, 40), completion.clone()]),
    );
    view.write("admin", completion);
    assert_eq!(view.merge(&batch), "not_found");
    view.write("admin", build_decision("conflict.correct", &batch));
    assert_eq!(view.get_state("south").0, 40);
}

#[test]
fn correction_omits_an_acknowledgment_that_no_loss_covers() {
    let mut view = View::new();
    view.write("bo", build_receipt(10, 5));
    let acknowledgment =
        json!({"type": "loss.acknowledge", "site": "south", "item": "rice", "quantity": 5});
    let repetition = view.write_offline("bo", acknowledgment.clone());
    view.write("ana", acknowledgment);
    assert_eq!(view.merge(&repetition), "insufficient_stock");
    view.write("ana", build_decision("conflict.correct", &repetition));
    assert_eq!(
        (view.get_loss(), view.is_conflict(&repetition)),
        (None, false)
    );
}

#[test]
fn amendment_of_a_line_of_0_is_compared_with_the_last_count() {
    let mut view = View::new();
    view.write(
        "bo",
        build_stock("count", json!({"site": "south", "counted": 50})),
    );
    let receipt = view.write("bo", build_receipt(50, 0));
    assert_eq!(view.get_state("south"), (50, RecountCauses::empty()));
    view.write("bo", build_amendment(&receipt, 50));
    assert_eq!(view.get_state("south"), (100, RecountCauses::CONCURRENT));
}

#[test]
fn decision_on_a_reconciled_movement_asks_for_another_reconcile() {
    for is_late in [false, true] {
        let mut view = View::new();
        let mut receipt = build_stock("receive", json!({"quantity": 50}));
        view.start_periods(3);
        match is_late {
            true => receipt = add_date(receipt, view.timestamp_ms - 24 * HOUR_MS),
            false => drop(view.write("bo", build_count(150))),
        }
        let receipt = view.write("bo", receipt);
        let row = view.get_row(["north", "rice", ""]);
        let reconcile = json!({"type": "stock.reconcile", "period": 3, "lines": [{"site": "north", "item": "rice", "delta": -50,
            "counts": row.counts.current, "flags": row.flags.current, "needs_recount": false}]});
        let bytes =
            kumo_ledger::parse_recorded_operation(reconcile.to_string().as_bytes()).unwrap();
        view.merge(&view.sign_bytes("hub", bytes));
        assert_eq!(view.get_state("north").1, RecountCauses::empty());
        view.write("bo", build_amendment(&receipt, 60));
        assert_eq!(view.get_state("north").1, RecountCauses::CONCURRENT);
    }
}

#[test]
fn amendment_that_missed_two_others_flags_its_row() {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(40));
    let unaware = view.write_offline("bo", build_amendment(&issue, 4));
    for quantity in [4, 40] {
        view.write("ana", build_amendment(&issue, quantity));
    }
    view.merge(&unaware);
    assert_eq!(view.get_state("north"), (96, RecountCauses::DECISION));
}

#[test]
fn first_expiring_is_refused_if_a_count_may_include_it() {
    let mut view = View::new();
    for (lot, quantity) in [("old", 30), ("new", 100)] {
        view.write(
            "ana",
            build_stock("receive", json!({"lot": lot, "quantity": quantity})),
        );
    }
    view.write(
        "ana",
        build_stock("count", json!({"lot": "old", "counted": 0})),
    );
    let issue = build_stock("issue", json!({"quantity": 30, "first_expiring": true}));
    view.assert_refused(
        "ana",
        add_date(issue.clone(), view.timestamp_ms - HOUR_MS),
        "not_found",
    );
    view.assert_refused(
        "ana",
        merge_objects(issue.clone(), json!({"before_count": ["north"]})),
        "not_found",
    );
    view.write("ana", issue);
    assert!(view.get_row(["north", "rice", "new"]).needs_recount());
}

#[test]
fn before_count_needs_a_count_that_may_include_the_movement() {
    let mut view = View::new().with_stock(100);
    let issue = build_stock("issue", json!({"quantity": 30, "before_count": ["north"]}));
    view.assert_refused("ana", issue.clone(), "not_found");
    view.write("ana", build_count(100));
    view.write("ana", issue);
    assert_eq!(
        view.get_state("north"),
        (100, RecountCauses::UNCERTAIN_TIME)
    );
}

#[test]
fn margin_of_a_date_includes_the_error_of_a_confirmed_clock() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_count(100));
    view.write(
        "ana",
        add_date(build_issue(30), view.timestamp_ms - 613_000),
    );
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
}

#[test]
fn dated_count_of_an_idle_row_flags_it() {
    let mut view = View::new().with_stock(70);
    view.start_periods(2);
    view.write(
        "ana",
        add_date(build_count(100), view.timestamp_ms - 500 * HOUR_MS),
    );
    assert_eq!(view.get_state("north").1, RecountCauses::CONCURRENT);
}
