//! An amendment of a dispatch that is concurrent with the end of its trip, and with later trips of its name.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::receipts::{build_amendment, build_dispatch, build_receipt};
use crate::short_receipts::{build_acceptance, build_offer, get_accounts, merge_in_each_order};

fn dispatch_rice(quantity: u64) -> Value {
    build_dispatch(&[("rice", quantity)])
}

fn receive_rice(expected: u64, quantity: u64) -> Value {
    build_receipt("rice", expected, quantity)
}

/// Returns the views after each merge of `operations` with an amendment of the offer of `typed` to `amended`.
fn merge_with_amendment([typed, amended]: [u64; 2], operations: Vec<Value>) -> Vec<View> {
    let mut view = View::new().with_stock(1000);
    let offer = view.write("ana", build_offer(typed));
    let amendment = view.write_offline("cy", build_amendment(&offer, amended));
    let mut device = view.clone();
    let entries = Vec::from_iter(operations.into_iter().map(|json| device.write("bo", json)));
    merge_in_each_order(&view, &entries, &[amendment])
}

#[test]
fn short_receipt_follows_an_increased_dispatch_in_each_order() {
    for receipt in [receive_rice(97, 95), build_acceptance(95)] {
        let operations = vec![receipt, dispatch_rice(50)];
        for view in merge_with_amendment([97, 100], operations) {
            assert_eq!(get_accounts(&view), (vec![50], Some(5)));
            assert_eq!(view.get_exact_balances(), [850, 95]);
        }
    }
}

#[test]
fn part_whose_writer_saw_the_increase_leaves_it_in_transit() {
    for (quantity, loss) in [(60, None), (58, Some(2))] {
        let mut view = View::new().with_stock(100);
        let dispatch = view.write("ana", dispatch_rice(60));
        view.write("ana", build_amendment(&dispatch, 100));
        view.write("bo", receive_rice(60, quantity));
        assert_eq!(get_accounts(&view), (vec![40], loss));
        assert_eq!(view.get_exact_balances(), [0, quantity as i64]);
    }
}

#[test]
fn whole_receipt_that_missed_an_increase_flags_its_row() {
    for view in merge_with_amendment([90, 100], vec![build_acceptance(90)]) {
        assert_eq!(view.get_state("north"), (900, RecountCauses::empty()));
        assert_eq!(view.get_state("south"), (90, RecountCauses::DECISION));
    }
}

#[test]
fn cancellation_that_missed_an_increase_flags_the_source() {
    for view in merge_with_amendment([90, 100], vec![build_handoff_end("cancel", "S")]) {
        assert_eq!(view.get_state("north"), (990, RecountCauses::DECISION));
    }
}

#[test]
fn next_trip_keeps_the_flag_of_a_cancellation_that_missed_a_reduction() {
    let operations = vec![build_handoff_end("cancel", "S"), build_offer(50)];
    for view in merge_with_amendment([100, 90], operations) {
        assert_eq!(view.get_state("north"), (960, RecountCauses::DECISION));
    }
}

#[test]
fn next_trip_keeps_the_flag_of_a_cancellation_that_missed_a_reversal() {
    let mut view = View::new().with_stock(1000);
    let offer = view.write("ana", build_offer(10));
    let [reversal, cancellation] = [
        build_decision("entry.reverse", &offer),
        build_handoff_end("cancel", "S"),
    ]
    .map(|json| view.write_offline("bo", json));
    for mut view in merge_in_each_order(&view, &[reversal], &[cancellation]) {
        view.write("ana", build_offer(50));
        assert_eq!(view.get_state("north"), (960, RecountCauses::DECISION));
    }
}

#[test]
fn amendment_of_a_trip_that_arrived_whole_flags_the_later_trip() {
    let operations = vec![receive_rice(100, 100), dispatch_rice(50)];
    for view in merge_with_amendment([100, 90], operations) {
        assert_eq!(view.get_state("south"), (100, RecountCauses::DECISION));
    }
}

#[test]
fn amendment_finds_its_trip_after_an_early_receipt_of_either_trip() {
    for early_index in [0, 2] {
        let mut view = View::new().with_stock(1000);
        let mut device = view.clone();
        let mut entries = Vec::new();
        for (dispatched, received) in [(100, 90), (50, 45)] {
            let receipt = receive_rice(dispatched, received);
            entries
                .extend([dispatch_rice(dispatched), receipt].map(|json| device.write("bo", json)));
        }
        let [first_amendment, second_amendment] =
            [90, 95].map(|quantity| build_amendment(&entries[0], quantity));
        let amendment = device.write("cy", first_amendment);
        entries.swap(early_index, early_index + 1);
        for entry in entries.iter().chain([&amendment]) {
            assert_eq!(view.merge(entry), APPLIED);
        }
        assert_eq!(get_accounts(&view), (vec![], Some(5)));
        view.write("ana", dispatch_rice(20));
        view.write("cy", second_amendment);
        assert_eq!(get_accounts(&view), (vec![20], Some(10)));
        assert_eq!(view.get_exact_balances(), [835, 135]);
    }
}

#[test]
fn amendment_of_one_of_16_short_trips_changes_only_its_loss() {
    let mut operations = vec![receive_rice(100, 90)];
    for quantity in 11..26 {
        operations.extend([
            dispatch_rice(2 * quantity),
            receive_rice(2 * quantity, 2 * quantity - 1),
        ]);
    }
    operations.push(dispatch_rice(50));
    for view in merge_with_amendment([100, 90], operations) {
        assert_eq!(get_accounts(&view), (vec![50], Some(15)));
        assert_eq!(view.get_exact_balances(), [320, 615]);
    }
}

#[test]
fn acceptance_expects_the_offer_that_has_replaced_the_one_that_it_saw() {
    let mut view = View::new().with_stock(100);
    let offer = view.write("ana", build_offer(100));
    let acceptance = view.write_offline("bo", build_acceptance(88));
    view.write("ana", build_decision("entry.reverse", &offer));
    view.write("ana", build_offer(90));
    assert_eq!(view.merge(&acceptance), APPLIED);
    assert_eq!(get_accounts(&view), (vec![], Some(2)));
}

#[test]
fn dispatch_of_rules_5_sets_no_flag_for_the_receipts_that_it_saw() {
    let mut view = View::with_version(5).with_stock(100);
    view.write("ana", build_offer(20));
    view.write("bo", build_acceptance(20));
    let offer = view.write_offline("ana", build_offer(30));
    view.raise_rules();
    assert_eq!(view.merge(&offer), APPLIED);
    assert_eq!(view.get_exact_balances(), [50, 20]);
}

#[test]
fn return_that_missed_the_reduction_of_a_part_flags_the_source() {
    for fields in [json!({"expected": 30}), json!({})] {
        let mut view = View::new().with_stock(1000);
        view.write("ana", dispatch_rice(100));
        let part = view.write("bo", receive_rice(40, 40));
        let has_expected = fields.get("expected").is_some();
        let amendment = view.write_offline("bo", merge_objects(build_amendment(&part, 30), fields));
        let cancellation = view.write_offline("ana", build_handoff_end("cancel", "S"));
        let views = merge_in_each_order(&view, &[cancellation], &[amendment]);
        // An earlier amendment without `expected` states a loss.
        for view in &views[..1 + usize::from(has_expected)] {
            assert_eq!(view.get_state("north"), (960, RecountCauses::DECISION));
        }
    }
}

#[test]
fn late_amendment_of_a_part_changes_only_its_own_trip_or_flags_its_row() {
    for (last_quantity, expected) in [(63, Some((vec![50], None))), (66, None)] {
        let mut view = View::new().with_stock(1000);
        view.write("ana", dispatch_rice(82));
        let part = view.write("bo", receive_rice(16, 16));
        let amendment = merge_objects(build_amendment(&part, 19), json!({"expected": 19}));
        let amendment = view.write_offline("cy", amendment);
        view.write("bo", receive_rice(66, last_quantity));
        view.write("ana", dispatch_rice(50));
        assert_eq!(view.merge(&amendment), APPLIED);
        let is_flagged = view.get_state("south").1 == RecountCauses::DECISION;
        assert_eq!((!is_flagged).then(|| get_accounts(&view)), expected);
    }
}

#[test]
fn part_that_is_amended_after_its_return_and_the_next_trip_flags_the_source() {
    let mut view = View::new().with_stock(1000);
    view.write("ana", dispatch_rice(100));
    let part = view.write("bo", receive_rice(40, 40));
    view.write("ana", build_handoff_end("cancel", "S"));
    view.write("ana", dispatch_rice(50));
    view.write("bo", build_amendment(&part, 30));
    assert!(
        !view.get_state("north").1.is_empty(),
        "the source has no flag"
    );
}

#[test]
fn amendment_of_a_zero_line_before_a_count_flags_its_row() {
    let mut view = View::new().with_stock(100);
    view.write("ana", dispatch_rice(30));
    let receipt = merge_objects(receive_rice(30, 0), json!({"before_count": ["south"]}));
    let receipt = view.write("bo", receipt);
    view.write("bo", build_amendment(&receipt, 30));
    assert_eq!(view.get_state("south"), (0, RecountCauses::DECISION));
}

#[test]
fn return_that_missed_the_reversal_of_a_part_flags_the_source() {
    let mut view = View::new().with_stock(1000);
    view.write("ana", dispatch_rice(100));
    let part = view.write("bo", receive_rice(25, 25));
    let reversal = view.write_offline("bo", build_decision("entry.reverse", &part));
    let cancellation = view.write_offline("ana", build_handoff_end("cancel", "S"));
    for view in merge_in_each_order(&view, &[cancellation], &[reversal]) {
        assert_eq!(view.get_state("north"), (975, RecountCauses::DECISION));
    }
}

#[test]
fn trip_that_takes_the_remainder_of_another_flags_the_source() {
    let operations = vec![receive_rice(100, 100), dispatch_rice(50)];
    let mut views = merge_with_amendment([100, 90], operations);
    let mut view = View::new().with_stock(1000);
    view.write("ana", dispatch_rice(100));
    for json in [
        receive_rice(24, 24),
        receive_rice(80, 80),
        dispatch_rice(50),
    ] {
        view.write("bo", json);
    }
    views.push(view);
    for view in views {
        assert_eq!(view.get_state("north").1, RecountCauses::DECISION);
    }
}

#[test]
fn return_after_the_amendment_of_an_early_part_flags_the_source() {
    let view = View::new().with_stock(1000);
    let dispatch = view.write_offline("ana", dispatch_rice(100));
    let mut device = view.clone();
    let part = device.write("bo", receive_rice(35, 35));
    let amendment = device.write("bo", build_amendment(&part, 15));
    for mut view in merge_in_each_order(&view, &[dispatch], &[part, amendment]) {
        assert_eq!(view.get_exact_balances(), [900, 15]);
        view.write("ana", build_handoff_end("cancel", "S"));
        assert_eq!(view.get_state("north"), (965, RecountCauses::DECISION));
    }
}

#[test]
fn corrected_repetition_of_an_early_acceptance_ends_no_later_trip() {
    let mut view = View::new().with_stock(100);
    let repetition = view.write_offline("cy", build_acceptance(10));
    view.write("ana", build_offer(10));
    view.write("bo", build_acceptance(10));
    assert_eq!(view.merge(&repetition), "not_found");
    view.write("ana", build_offer(50));
    view.write("ana", build_decision("conflict.correct", &repetition));
    assert_eq!(get_accounts(&view), (vec![40], None));
    assert!(
        view.get_state("south")
            .1
            .contains(RecountCauses::REPEATED_RECEIPT)
    );
}
