//! Undated movements that are recorded long after a count which may include them.

use serde_json::{Value, json};

use crate::scenarios::{FIRST, SECOND, Scenario, build_count, build_issue};

fn build_movement(operation_type: &str, quantity: i64) -> Value {
    json!({"type": operation_type, "site": "camp", "item": "rice", "quantity": quantity})
}

#[test]
fn a_movement_that_equals_the_last_variance_flags_its_row_at_any_delay() {
    for (counted, movement, expected) in [
        (70, build_issue(), (40, true)),
        (70, build_movement("stock.issue", 29), (41, false)),
        (70, build_movement("stock.receive", 30), (100, false)),
        (130, build_movement("stock.receive", 30), (160, true)),
    ] {
        for minutes in [14, 3 * 24 * 60] {
            for (sees_count, nodes) in [
                (true, [SECOND, FIRST]),
                (false, [SECOND, FIRST]),
                (false, [FIRST, SECOND]),
            ] {
                let mut scenario = Scenario::new();
                scenario.write_after(60, SECOND, build_count(counted), None);
                if sees_count {
                    scenario.fleet.exchange_entries(FIRST, SECOND);
                }
                scenario.write_after(minutes, FIRST, movement.clone(), None);
                if sees_count {
                    assert_eq!(scenario.read_latest_row(FIRST), expected);
                }
                assert_eq!(scenario.reconcile_row(&nodes), expected);
            }
        }
    }
}

#[test]
fn a_receipt_that_equals_the_first_count_of_a_new_row_flags_it() {
    let mut scenario = Scenario::new();
    let [mut count, mut receipt] = [build_count(25), build_movement("stock.receive", 25)];
    (count["item"], receipt["item"]) = (json!("oil"), json!("oil"));
    scenario.write_after(60, FIRST, count, None);
    scenario.write_after(24 * 60, FIRST, receipt, None);
    scenario.reconcile_row(&[FIRST]);
    let row = crate::world::read_row(scenario.fleet.confirmed_view(), "camp", "oil");
    assert_eq!((row.balance, row.needs_recount()), (50, true));
}

#[test]
fn a_movement_that_equals_an_explained_variance_sets_no_flag() {
    for explanation in ["merge", "occurred_at", "before_count", "amendment"] {
        let mut scenario = Scenario::new();
        let mut record = scenario.build_paper_record();
        match explanation {
            "merge" => _ = scenario.write_after(60, FIRST, build_issue(), None),
            "amendment" => {
                let id = scenario.write_after(60, SECOND, build_movement("stock.issue", 3), None);
                record = json!({"type": "entry.amend", "id": id.to_string(), "item": "rice", "quantity": 33});
            }
            "before_count" => record["before_count"] = json!(["camp"]),
            _ => {}
        }
        let counted = if explanation == "amendment" { 67 } else { 70 };
        scenario.write_after(60, SECOND, build_count(counted), None);
        if explanation != "merge" {
            scenario.write_after(60, SECOND, record, None);
        }
        scenario.write_after(60, SECOND, build_issue(), None);
        // The ledger asks for a recount after any amendment that follows a count.
        let expected = (counted - 30, explanation == "amendment");
        assert_eq!(scenario.reconcile_row(&[SECOND, FIRST]), expected);
    }
}

#[test]
fn a_movement_that_states_its_order_sets_no_flag() {
    for has_date in [false, true] {
        let mut scenario = Scenario::new();
        scenario.write_after(60, FIRST, build_count(70), None);
        scenario.fleet.now_ms += crate::fleet::HOUR_MS;
        let mut issue = scenario.build_paper_record();
        if !has_date {
            issue = build_issue();
            issue["before_count"] = json!([]);
        }
        scenario.write_after(1, FIRST, issue, None);
        assert_eq!(scenario.read_latest_row(FIRST), (40, false));
    }
}

#[test]
fn a_movement_that_equals_the_variance_after_a_reconcile_flags_its_row() {
    for counting_nodes in [&[SECOND][..], &[FIRST, SECOND]] {
        let mut scenario = Scenario::new();
        scenario.write_after(60, FIRST, build_movement("stock.issue", 5), None);
        for (&node, counted) in counting_nodes
            .iter()
            .zip(&[92, 62][2 - counting_nodes.len()..])
        {
            scenario.write_after(60, node, build_count(*counted), None);
        }
        let shortage = if counting_nodes.len() == 1 { 33 } else { 30 };
        assert_eq!(scenario.reconcile_row(&[FIRST, SECOND]), (62, false));
        scenario.fleet.synchronize_with_hub(FIRST);
        scenario.write_after(60, FIRST, build_movement("stock.issue", shortage), None);
        assert_eq!(scenario.reconcile_row(&[FIRST]), (62 - shortage, true));
    }
}

#[test]
fn an_amendment_that_follows_a_rejected_count_reaches_the_balance() {
    let mut scenario = Scenario::new();
    scenario.write_after(60, FIRST, build_count(100), None);
    scenario.reconcile_row(&[FIRST, SECOND]);
    let id = scenario.write_after(60, FIRST, build_movement("stock.receive", 900), None);
    scenario.fleet.synchronize_with_hub(FIRST);
    scenario.write_after(60, SECOND, build_count(7), None);
    scenario.fleet.remove_member(SECOND);
    scenario.reconcile_row(&[SECOND, FIRST]);
    let amendment =
        json!({"type": "entry.amend", "id": id.to_string(), "item": "rice", "quantity": 90});
    scenario.write_after(60, FIRST, amendment, None);
    assert_eq!(scenario.reconcile_row(&[FIRST]), (190, true));
}

#[test]
fn a_reversal_that_merges_two_periods_after_another_decision_is_reconciled() {
    for (is_counted, is_amended) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scenario = Scenario::new();
        if is_counted {
            scenario.write_after(60, FIRST, build_count(100), None);
        }
        scenario.reconcile_row(&[FIRST]);
        scenario.fleet.start_period();
        scenario.reconcile_row(&[FIRST]);
        let id = scenario
            .write_after(60, FIRST, build_issue(), None)
            .to_string();
        scenario.reconcile_row(&[FIRST, SECOND]);
        let reversal = json!({"type": "entry.reverse", "id": id});
        let amendment = json!({"type": "entry.amend", "id": id, "item": "rice", "quantity": 3});
        scenario.write_after(60, SECOND, reversal.clone(), None);
        scenario.write_after(
            60,
            FIRST,
            if is_amended { amendment } else { reversal },
            None,
        );
        scenario.fleet.upload_entries(FIRST);
        (0..2).for_each(|_| scenario.fleet.start_period());
        assert_eq!(scenario.reconcile_row(&[SECOND]), (100, true));
    }
}

#[test]
fn a_reconcile_does_not_post_a_repeated_receipt_that_its_correction_has_omitted() {
    let mut scenario = Scenario::new();
    scenario.write_after(60, 1, build_issue(), None);
    scenario.write_after(60, FIRST, build_count(70), None);
    scenario.fleet.exchange_entries(FIRST, SECOND);
    let acceptance = json!({"type": "handoff.accept", "handoff": "S", "from": "depot", "to": "camp", "item": "rice", "quantity": 5});
    let [_, id] =
        [FIRST, SECOND].map(|node| scenario.write_after(60, node, acceptance.clone(), None));
    for node in [FIRST, SECOND] {
        scenario.fleet.synchronize_with_hub(node);
    }
    scenario.write_after(
        60,
        SECOND,
        json!({"type": "conflict.correct", "id": id.to_string()}),
        None,
    );
    assert_eq!(scenario.reconcile_row(&[SECOND, 1]), (75, true));
}
