//! Counters across periods, outdated entries and garbage collection.

use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

#[test]
fn absence_across_one_period_start_needs_no_recount() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_count(100));
    let mut truck = view.clone();
    let operations = [
        build_handoff("offer", "WB-1", 10),
        build_count(85),
        build_handoff_end("accept", "WB-1"),
        build_stock("issue", json!({"quantity": 5, "before_count": []})),
    ];
    let backlog = operations.map(|operation| truck.write("bo", operation));
    view.start_periods(1);
    assert_eq!(backlog.map(|entry| view.merge(&entry)), [APPLIED; 4]);
    assert_eq!(view.get_exact_balances(), [80, 10]);
}

#[test]
fn outdated_movement_flags_only_a_row_that_may_have_been_counted() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_count(100));
    view.start_periods(1);
    let receipt = view.write_offline("bo", build_stock("receive", json!({"quantity": 5})));
    let mut emptied = view.clone();
    view.start_periods(3);
    view.merge(&receipt);
    assert_eq!(view.get_exact_balances(), [105, 0]);

    emptied.write("ana", build_count(0));
    emptied.start_periods(3);
    assert_eq!(emptied.list_tables(), "");
    emptied.merge(&receipt);
    assert_eq!(emptied.get_state("north"), (5, RecountCauses::CONCURRENT));
}

#[test]
fn reversal_flags_once_its_decision_row_may_have_expired() {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(10));
    view.start_periods(2);
    view.write("ana", build_decision("entry.reverse", &issue));
    assert_eq!(
        view.get_state("north"),
        (100, RecountCauses::DECISION | RecountCauses::CONCURRENT)
    );
}

#[test]
fn closed_state_is_collected_after_two_periods_and_live_state_stays() {
    let mut view = View::new().with_stock(100);
    let issue = view.write("ana", build_issue(10));
    view.write("ana", build_decision("entry.reverse", &issue));
    view.write("ana", build_handoff("offer", "WB-1", 100));
    view.write("bo", build_handoff_end("accept", "WB-1"));
    view.start_periods(1);
    assert_eq!(view.list_tables(), "RXss");
    view.start_periods(1);
    assert_eq!(
        (view.list_tables(), view.get_exact_balances()),
        ("s".into(), [0, 100])
    );
}

#[test]
fn empty_row_stays_while_it_is_flagged_or_has_an_early_receipt() {
    for (operation, tables) in [
        (build_issue(1), "s"),
        (build_handoff("accept", "WB-1", 1), "hss"),
    ] {
        let mut view = View::new();
        view.force("ana", operation);
        view.start_periods(5);
        assert_eq!(view.list_tables(), tables);
    }
}

#[test]
fn outdated_movement_that_relies_on_a_count_flags_its_row() {
    let mut view = View::new().with_stock(100);
    let mut device = view.clone();
    // A waiver leaves this count out of the order.
    device.write("ana", build_count(90));
    let issue = device.write(
        "bo",
        build_stock("issue", json!({"quantity": 10, "before_count": ["north"]})),
    );
    view.start_periods(2);
    view.merge(&issue);
    assert_eq!(
        view.get_state("north"),
        (100, RecountCauses::UNCERTAIN_TIME)
    );
}

#[test]
fn writer_of_an_outdated_backlog_is_listed_for_two_periods() {
    let mut view = View::new().with_stock(100);
    let entries = ["ana", "bo"].map(|writer| view.write_offline(writer, build_issue(1)));
    for entry in &entries {
        view.start_periods(1);
        view.merge(entry);
    }
    for expected in [&["bo"][..], &["bo"], &[]] {
        assert_eq!(
            kumo_ledger::list_outdated_writers(&view.replay).unwrap(),
            expected
        );
        view.start_periods(1);
    }
}

#[test]
fn correction_posts_to_a_counted_row_only_if_its_conflict_follows_every_gap() {
    for (has_later_gap, expected) in [
        (false, (150, RecountCauses::empty())),
        (true, (450, RecountCauses::DECISION)),
    ] {
        let mut view = View::new().with_stock(500);
        view.add_gap();
        view.write("ana", build_count(500));
        view.timestamp_ms += 3_600_000;
        let issue = view.write_offline("bo", build_issue(300));
        view.write("ana", build_issue(250));
        view.merge(&issue);
        view.write("ana", build_stock("receive", json!({"quantity": 200})));
        if has_later_gap {
            view.add_gap();
        }
        view.write("ana", build_decision("conflict.correct", &issue));
        assert_eq!(view.get_state("north"), expected);
        assert!(view.list_tables().contains('F'));
        view.start_periods(2);
        assert!(!view.list_tables().contains('F'));
    }
}
