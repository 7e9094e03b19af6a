//! Acknowledgments cover the losses that their writers saw, and no others.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;

/// Dispatches 100 units under `name`, of which `loss` do not arrive. Returns the dispatch and the receipt.
fn lose_rice(view: &mut View, name: &str, loss: u64) -> [Signed; 2] {
    let receipt = json!({"type": "handoff.accept", "handoff": name, "quantity": 100 - loss});
    [build_handoff("offer", name, 100), receipt].map(|operation| view.write("ana", operation))
}

fn build_acknowledgment(quantity: u64) -> Value {
    json!({"type": "loss.acknowledge", "site": "south", "item": "rice", "quantity": quantity})
}

fn build_amendment(target: &Signed, field: &str, figure: u64) -> Value {
    json!({"type": "entry.amend", "id": target.id.to_string(), "item": "rice", field: figure})
}

#[test]
fn withdrawal_of_an_acknowledged_loss_leaves_a_newer_one() {
    let mut view = View::new().with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 90);
    let withdrawals = [
        build_decision("entry.reverse", &receipt),
        build_amendment(&receipt, "quantity", 100),
        build_amendment(&receipt, "expected", 10),
    ];
    let withdrawals = withdrawals.map(|operation| view.write_offline("bo", operation));
    let acknowledgment = view.write("ana", build_acknowledgment(90));
    lose_rice(&mut view, "B", 60);
    for withdrawal in withdrawals {
        let mut view = view.clone();
        assert_eq!(view.merge(&withdrawal), APPLIED);
        assert_eq!(view.get_loss(), Some(60));
        view.write("ana", build_decision("entry.reverse", &acknowledgment));
        assert_eq!(view.get_loss(), Some(60));
    }
}

#[test]
fn acknowledgment_belongs_to_the_loss_of_its_quantity() {
    let mut view = View::new().with_stock(1000);
    let receipts = [("A", 90), ("B", 60)].map(|(name, loss)| lose_rice(&mut view, name, loss));
    view.write("ana", build_acknowledgment(60));
    for ([_, receipt], expected) in receipts.iter().zip([None, Some(90)]) {
        let mut view = view.clone();
        view.write("ana", build_decision("entry.reverse", receipt));
        assert_eq!(view.get_loss(), expected);
    }
}

#[test]
fn reversal_of_an_acknowledgment_lists_its_own_loss_again() {
    let mut view = View::new().with_stock(1000);
    let [_, first_receipt] = lose_rice(&mut view, "A", 90);
    view.write("ana", build_acknowledgment(90));
    lose_rice(&mut view, "B", 60);
    let acknowledgment = view.write("ana", build_acknowledgment(60));
    view.write("ana", build_decision("entry.reverse", &first_receipt));
    view.write("ana", build_amendment(&acknowledgment, "quantity", 50));
    assert_eq!(view.get_loss(), Some(10));
    view.write("ana", build_decision("entry.reverse", &acknowledgment));
    assert_eq!(view.get_loss(), Some(60));
}

#[test]
fn concurrent_acknowledgment_covers_no_loss_that_its_writer_missed() {
    let mut view = View::new().with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 90);
    let acknowledgment = view.write_offline("bo", build_acknowledgment(90));
    for operation in [
        build_acknowledgment(90),
        build_decision("entry.reverse", &receipt),
    ] {
        let mut view = view.clone();
        view.write("ana", operation);
        lose_rice(&mut view, "B", 95);
        assert_eq!(view.merge(&acknowledgment), "insufficient_stock");
        view.write("ana", build_decision("conflict.correct", &acknowledgment));
        assert_eq!(view.get_loss(), Some(95));
    }
}

#[test]
fn concurrent_acknowledgments_of_different_losses_both_apply() {
    let mut view = View::new().with_stock(1000);
    lose_rice(&mut view, "A", 90);
    lose_rice(&mut view, "B", 60);
    let acknowledgment = view.write_offline("bo", build_acknowledgment(90));
    view.write("ana", build_acknowledgment(60));
    assert_eq!(view.merge(&acknowledgment), APPLIED);
    assert_eq!(view.get_loss(), None);
    view.start_periods(2);
    assert_eq!(view.list_tables(), "ss");
}

#[test]
fn old_open_loss_outlasts_the_withdrawal_and_the_repeated_acknowledgment_of_another() {
    let mut view = View::new().with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 5);
    let repetition = view.write_offline("bo", build_acknowledgment(5));
    view.write("ana", build_acknowledgment(5));
    lose_rice(&mut view, "B", 8);
    view.start_periods(2);
    let mut views = [view.clone(), view.clone(), view.clone()];
    views[0].write("ana", build_decision("entry.reverse", &receipt));
    views[1].write("ana", build_amendment(&receipt, "quantity", 100));
    views[2].merge(&repetition);
    assert_eq!(views.map(|view| view.get_loss()), [Some(8); 3]);

    view.write("ana", build_acknowledgment(8));
    assert_eq!(view.get_loss(), None);
    view.start_periods(2);
    assert_eq!(view.list_tables(), "ss");
}

#[test]
fn open_loss_of_rules_5_outlasts_the_late_withdrawal_of_another() {
    let mut view = View::with_version(5).with_stock(1000);
    lose_rice(&mut view, "A", 8);
    view.raise_rules();
    let [_, receipt] = lose_rice(&mut view, "B", 5);
    view.write("ana", build_acknowledgment(5));
    view.start_periods(2);
    view.write("ana", build_decision("entry.reverse", &receipt));
    assert_eq!(view.get_loss(), Some(8));
}

#[test]
fn negative_loss_of_rules_5_waits_for_the_reversal_of_its_acknowledgment() {
    let mut view = View::with_version(5).with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 90);
    let acknowledgment = view.write("ana", build_acknowledgment(90));
    view.write("ana", build_decision("entry.reverse", &receipt));
    view.raise_rules();
    lose_rice(&mut view, "B", 60);
    view.write("ana", build_decision("entry.reverse", &acknowledgment));
    assert_eq!(view.get_loss(), Some(60));
}

#[test]
fn offline_acknowledgment_belongs_to_the_loss_of_its_own_receipt() {
    for (other_loss, is_other_acknowledged) in [(10, true), (10, false), (5, true), (5, false)] {
        let mut view = View::new().with_stock(1000);
        let mut device = view.clone();
        lose_rice(&mut view, "A", other_loss);
        if is_other_acknowledged {
            view.write("ana", build_acknowledgment(other_loss));
        }
        let [dispatch, receipt] = lose_rice(&mut device, "B", 5);
        let acknowledgment = device.write("ana", build_acknowledgment(5));
        let outcomes = [&dispatch, &receipt, &acknowledgment].map(|entry| view.merge(entry));
        assert_eq!(outcomes, [APPLIED; 3]);
        let expected = (!is_other_acknowledged).then_some(other_loss as i64);
        assert_eq!(view.get_loss(), expected);
        view.write("ana", build_amendment(&receipt, "quantity", 100));
        assert_eq!(view.get_loss(), expected);
    }
}

#[test]
fn withdrawal_of_a_loss_that_was_acknowledged_before_the_raise_leaves_a_newer_one() {
    let mut view = View::with_version(5).with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 10);
    view.write("ana", build_acknowledgment(10));
    view.raise_rules();
    lose_rice(&mut view, "B", 7);
    view.write("ana", build_decision("entry.reverse", &receipt));
    assert_eq!(view.get_loss(), Some(7));
}

#[test]
#[should_panic(expected = "the reversal takes the other loss")]
fn known_issue_the_reversal_of_an_acknowledged_loss_of_rules_5_takes_another_of_those_rules() {
    let mut view = View::with_version(5).with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 10);
    view.write("ana", build_acknowledgment(10));
    lose_rice(&mut view, "B", 7);
    view.raise_rules();
    view.write("ana", build_decision("entry.reverse", &receipt));
    assert_eq!(view.get_state("south").1, RecountCauses::DECISION);
    assert_eq!(
        view.get_loss(),
        Some(7),
        "the reversal takes the other loss"
    );
}

#[test]
fn loss_of_rules_5_is_withdrawn_after_it_has_grown() {
    let mut view = View::with_version(5).with_stock(1000);
    let [_, receipt] = lose_rice(&mut view, "A", 10);
    view.raise_rules();
    lose_rice(&mut view, "B", 7);
    for quantity in [85, 100] {
        view.write("ana", build_amendment(&receipt, "quantity", quantity));
    }
    assert_eq!(view.get_loss(), Some(7));
}

/// Withdraws an acknowledged loss after `loss_count` further losses of 1, and returns the row.
fn withdraw_old_loss(loss_count: i64) -> Option<i64> {
    let mut view = View::new().with_stock(100_000);
    let [_, receipt] = lose_rice(&mut view, "A", 10);
    view.write("ana", build_acknowledgment(10));
    for index in 0..loss_count {
        lose_rice(&mut view, &format!("B{index}"), 1);
    }
    view.write("ana", build_amendment(&receipt, "quantity", 100));
    view.get_loss()
}

#[test]
fn withdrawal_of_an_acknowledged_loss_leaves_512_open_ones() {
    assert_eq!(withdraw_old_loss(512), Some(512));
}

#[test]
fn withdrawal_of_an_acknowledged_loss_leaves_more_than_512_open_ones() {
    assert_eq!(
        withdraw_old_loss(520),
        Some(520),
        "the withdrawal takes other losses"
    );
}

#[test]
fn withdrawal_flags_a_row_that_has_forgotten_acknowledged_and_open_losses() {
    let mut view = View::new().with_stock(200_000);
    let [_, receipt] = lose_rice(&mut view, "A", 10);
    view.write("ana", build_acknowledgment(10));
    for index in 0..1040 {
        lose_rice(&mut view, &format!("B{index}"), 1);
        if index < 520 {
            view.write("ana", build_acknowledgment(1));
        }
    }
    assert!(view.get_state("south").1.is_empty());
    view.write("ana", build_amendment(&receipt, "quantity", 100));
    assert_eq!(view.get_state("south").1, RecountCauses::DECISION);
}

#[test]
fn correction_of_an_acknowledgment_covers_what_remains_of_its_only_loss() {
    let mut view = View::new().with_stock(1000);
    let [dispatch, _] = lose_rice(&mut view, "A", 15);
    let acknowledgment = view.write_offline("bo", build_acknowledgment(15));
    view.write("ana", build_amendment(&dispatch, "quantity", 90));
    lose_rice(&mut view, "B", 7);
    assert_eq!(view.merge(&acknowledgment), "insufficient_stock");
    view.write("ana", build_decision("conflict.correct", &acknowledgment));
    assert_eq!(view.get_loss(), Some(7));
    view.write("ana", build_decision("entry.reverse", &acknowledgment));
    assert_eq!(view.get_loss(), Some(12));
}
