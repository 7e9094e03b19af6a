//! The loss of a short receipt, after further receipts, dispatches and amendments of its line.

use kumo_ledger::rows::{RecountCauses, Table};
use kumo_log::Request;
use kumo_view::Context;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::receipts::{build_amendment, build_dispatch, build_receipt};

pub fn build_acceptance(quantity: u64) -> Value {
    build_handoff("accept", "S", quantity)
}

pub fn build_offer(quantity: u64) -> Value {
    build_handoff("offer", "S", quantity)
}

pub fn get_accounts(view: &View) -> (Vec<i64>, Option<i64>) {
    (view.list_transit("S"), view.get_loss())
}

/// Returns the views after each merge of the entries of two writers.
pub fn merge_in_each_order(view: &View, first: &[Signed], second: &[Signed]) -> Vec<View> {
    let mut views = Vec::new();
    for (entries, others) in [(first, second), (second, first)] {
        if let [entry, remaining_entries @ ..] = entries {
            let mut view = view.clone();
            assert_eq!(view.merge(entry), APPLIED);
            views.extend(merge_in_each_order(&view, remaining_entries, others));
        }
    }
    if views.is_empty() {
        views.push(view.clone());
    }
    views
}

#[test]
fn early_parts_of_one_handoff_book_only_what_is_missing_in_each_order() {
    let additional = merge_objects(build_acceptance(30), json!({"additional": true}));
    let (part, accept) = (build_receipt("rice", 20, 20), build_acceptance);
    for (receipts, expected) in [
        (vec![accept(70), accept(30)], (vec![], None)),
        (vec![accept(70), additional], (vec![], None)),
        (vec![accept(50), accept(30), accept(20)], (vec![], None)),
        (vec![accept(70), accept(20)], (vec![], Some(10))),
        (vec![accept(70), part], (vec![10], None)),
    ] {
        let view = View::new().with_stock(100);
        let mut device = view.clone();
        let receipts = Vec::from_iter(receipts.into_iter().map(|json| device.write("bo", json)));
        let offer = view.write_offline("ana", build_offer(100));
        for view in merge_in_each_order(&view, &receipts, &[offer]) {
            assert_eq!(get_accounts(&view), expected);
            assert_eq!(view.get_exact_balances(), [0, device.get_state("south").0]);
        }
    }
}

#[test]
fn early_acceptances_of_two_trips_keep_the_loss_of_the_first() {
    for is_offer_first in [true, false] {
        let mut view = View::new().with_stock(100);
        let mut device = view.clone();
        let [first, second] =
            [27, 20].map(|quantity| device.write("bo", build_acceptance(quantity)));
        let [offer, next_offer] =
            [30, 20].map(|quantity| view.write_offline("ana", build_offer(quantity)));
        let mut entries = [&first, &second, &offer];
        entries.rotate_right(is_offer_first.into());
        assert_eq!(entries.map(|entry| view.merge(entry)), [APPLIED; 3]);
        assert_eq!(view.merge(&next_offer), APPLIED);
        assert_eq!(get_accounts(&view), (vec![], Some(3)));
    }
}

#[test]
fn next_trip_of_a_writer_that_saw_a_short_acceptance_keeps_its_loss_and_sets_no_flag() {
    let mut view = View::new().with_stock(100);
    view.write("bo", build_acceptance(20));
    view.write("ana", build_offer(30));
    let mut early = view.clone();
    view.write("ana", build_offer(20));
    assert_eq!(get_accounts(&view), (vec![20], Some(10)));
    assert_eq!(view.get_exact_balances(), [50, 20]);
    early.write("bo", build_acceptance(5));
    assert_eq!(get_accounts(&early), (vec![-5], Some(10)));
}

#[test]
fn acceptance_belongs_to_the_one_of_two_open_trips_that_has_its_quantity() {
    for (quantity, expected) in [(20, (vec![30], None)), (25, (vec![25], Some(10)))] {
        let mut view = View::new().with_stock(100);
        let offers =
            [30, quantity].map(|quantity| view.write_offline("ana", build_offer(quantity)));
        view.write("bo", build_acceptance(20));
        assert_eq!(offers.map(|offer| view.merge(&offer)), [APPLIED; 2]);
        assert_eq!(get_accounts(&view), expected);
        assert_eq!(view.get_state("south"), (20, RecountCauses::STRAY_RECEIPT));
    }
}

#[test]
fn acceptance_does_not_end_a_line_that_has_two_trips() {
    let mut view = View::new().with_stock(100);
    let acceptance = view.write_offline("bo", build_acceptance(20));
    let conflict = view.write_offline("cy", build_offer(20));
    view.write("ana", build_offer(30));
    assert_eq!(view.merge(&conflict), "already_exists");
    view.write("ana", build_decision("conflict.correct", &conflict));
    view.assert_refused("bo", build_acceptance(20), "not_found");
    assert_eq!(view.merge(&acceptance), APPLIED);
    assert_eq!(get_accounts(&view), (vec![30], None));
}

#[test]
fn amended_early_acceptance_has_no_excess_and_no_false_loss() {
    for (quantities, offered, loss) in [
        ([27, 29], 30, Some(1)),
        ([27, 30], 30, None),
        ([30, 27], 27, None),
    ] {
        let view = View::new().with_stock(100);
        let mut device = view.clone();
        let acceptance = device.write("bo", build_acceptance(quantities[0]));
        let amendment = device.write("bo", build_amendment(&acceptance, quantities[1]));
        let offer = view.write_offline("ana", build_offer(offered));
        for view in merge_in_each_order(&view, &[acceptance, amendment], &[offer]) {
            assert_eq!(
                view.get_exact_balances(),
                [100 - offered as i64, quantities[1] as i64]
            );
            assert_eq!(get_accounts(&view), (vec![], loss));
        }
    }
}

#[test]
fn dispatch_that_is_amended_concurrently_with_its_receipt_leaves_only_the_real_loss() {
    for (amended, received, loss) in [(10, 10, None), (10, 8, Some(2)), (0, 0, None)] {
        for is_receipt_mistyped in [false, true] {
            let mut view = View::new().with_stock(100);
            let dispatch = view.write("ana", build_dispatch(&[("rice", 100)]));
            let amendment = view.write_offline("ana", build_amendment(&dispatch, amended));
            let (mut device, quantity) = (
                view.clone(),
                if is_receipt_mistyped { 100 } else { received },
            );
            let mut entries = vec![device.write("bo", build_receipt("rice", 100, quantity))];
            if is_receipt_mistyped {
                entries.push(device.write("bo", build_amendment(&entries[0], received)));
            }
            for mut view in merge_in_each_order(&view, &entries, &[amendment]) {
                assert_eq!(get_accounts(&view), (vec![], loss));
                assert_eq!(
                    view.get_exact_balances(),
                    [100 - amended as i64, received as i64]
                );
                view.write("ana", build_amendment(&dispatch, 100));
                assert_eq!(get_accounts(&view), (vec![], Some(100 - received as i64)));
            }
        }
    }
}

#[test]
fn early_acceptance_belongs_to_the_offer_that_replaces_a_reversed_one() {
    let mut view = View::new().with_stock(100);
    view.write("bo", build_acceptance(9));
    let offer = view.write("ana", build_offer(100));
    view.write("ana", build_decision("entry.reverse", &offer));
    assert_eq!(get_accounts(&view), (vec![-9], None));
    view.write("ana", build_offer(10));
    assert_eq!(get_accounts(&view), (vec![], Some(1)));
}

#[test]
fn transit_row_of_a_short_receipt_is_collected_after_two_periods() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_dispatch(&[("rice", 100)]));
    view.write("bo", build_receipt("rice", 100, 10));
    view.start_periods(2);
    assert_eq!(view.get_value(Table::Transit, &["S"]), None);
}

#[test]
fn decision_on_a_destroyed_receipt_withdraws_no_other_loss() {
    let mut view = View::new().with_stock(200);
    view.write("ana", build_dispatch(&[("rice", 100)]));
    view.write("bo", build_receipt("rice", 100, 40));
    view.write("ana", build_dispatch(&[("rice", 30)]));
    let mut device = view.clone();
    let receipt = device.write("bo", build_receipt("rice", 30, 3));
    let writer = view.build_writer("bo");
    let (context, request) = (
        Context::new(receipt.id, &writer),
        Some(Request::Placeholder),
    );
    view.replay.apply_request(&context, request, &[], false);
    for decision in [
        build_amendment(&receipt, 30),
        build_decision("entry.reverse", &receipt),
    ] {
        let mut view = view.clone();
        assert_eq!(
            view.merge(&device.write_offline("bo", decision)),
            "not_found"
        );
        assert_eq!(get_accounts(&view), (vec![30], Some(60)));
        let (balance, causes) = view.get_state("south");
        assert_eq!(
            (balance, causes.contains(RecountCauses::DECISION)),
            (40, true)
        );
    }
}

#[test]
fn precheck_refuses_a_dispatch_to_its_own_source() {
    let dispatch = merge_objects(build_dispatch(&[("rice", 1)]), json!({"to": "north"}));
    let message = View::new()
        .with_stock(1)
        .assert_refused("ana", dispatch, "unknown_site");
    assert!(message.contains("both `north`"), "{message}");
}

#[test]
#[should_panic(expected = "the truck with 25 has arrived")]
fn known_issue_an_acceptance_of_one_of_two_open_trips_books_the_loss_of_the_other() {
    let mut view = View::new().with_stock(100);
    let offers = [30, 25].map(|quantity| view.write_offline("ana", build_offer(quantity)));
    view.write("bo", build_acceptance(20));
    assert_eq!(offers.map(|offer| view.merge(&offer)), [APPLIED; 2]);
    assert_eq!(view.get_loss(), Some(5), "the truck with 25 has arrived");
}

#[test]
fn correction_before_the_dispatch_posts_another_part_and_omits_a_repetition() {
    for (figures, balance, loss) in [
        ([(60, 60), (40, 38)], 98, Some(2)),
        ([(40, 38), (60, 60)], 98, Some(2)),
        ([(100, 98), (98, 98)], 98, Some(2)),
        ([(100, 98), (100, 97)], 98, Some(2)),
        ([(100, 100), (100, 100)], 100, None),
    ] {
        let mut view = View::new().with_stock(100);
        let dispatch = view.write_offline("ana", build_dispatch(&[("rice", 100)]));
        let receipts = figures.map(|(expected, quantity)| {
            view.write_offline("bo", build_receipt("rice", expected, quantity))
        });
        assert_eq!(
            receipts.each_ref().map(|receipt| view.merge(receipt)),
            [APPLIED, "not_found"]
        );
        view.write("ana", build_decision("conflict.correct", &receipts[1]));
        assert_eq!(view.merge(&dispatch), APPLIED);
        assert_eq!(
            (view.get_state("south").0, get_accounts(&view)),
            (balance, (vec![], loss))
        );
    }
}

#[test]
fn corrections_before_the_dispatch_post_three_parts_and_omit_a_repetition() {
    assert_eq!(correct_early_parts([(50, 50), (30, 30), (20, 19)]), 99);
    assert_eq!(correct_early_parts([(50, 50), (30, 30), (30, 30)]), 80);
    assert_eq!(correct_early_parts([(50, 50), (30, 30), (50, 49)]), 80);
}

#[test]
#[should_panic(expected = "a part is omitted")]
fn known_issue_a_correction_before_the_dispatch_omits_a_part_that_expected_the_same() {
    assert_eq!(
        correct_early_parts([(50, 50), (50, 48)]),
        98,
        "a part is omitted"
    );
}

/// Merges concurrent early receipts, which have `figures`, and corrects their conflicts. Returns the balance.
fn correct_early_parts<const N: usize>(figures: [(u64, u64); N]) -> i64 {
    let mut view = View::new();
    let parts = figures.map(|(expected, quantity)| {
        view.write_offline("bo", build_receipt("rice", expected, quantity))
    });
    parts.iter().for_each(|part| _ = view.merge(part));
    for part in &parts[1..] {
        view.write("ana", build_decision("conflict.correct", part));
    }
    assert!(view.get_row(["south", "rice", ""]).needs_recount());
    view.get_state("south").0
}

#[test]
fn dispatch_that_missed_an_early_acceptance_of_another_trip_flags_its_row() {
    for (first_quantity, has_previous_week) in [(20, false), (10, false), (20, true)] {
        let mut view = View::new().with_stock(200);
        if has_previous_week {
            view.write("bo", build_acceptance(7));
            view.write("ana", build_offer(7));
        }
        let offers =
            [first_quantity, 30].map(|quantity| view.write_offline("ana", build_offer(quantity)));
        view.write("bo", build_acceptance(20));
        assert_eq!(offers.map(|offer| view.merge(&offer)), [APPLIED; 2]);
        assert_eq!(view.get_state("south").1, RecountCauses::STRAY_RECEIPT);
    }
}

#[test]
fn early_acceptance_after_an_early_part_ends_its_line_in_each_order() {
    let view = View::new().with_stock(100);
    let mut device = view.clone();
    let receipts =
        [build_receipt("rice", 70, 70), build_acceptance(27)].map(|json| device.write("bo", json));
    let offer = view.write_offline("ana", build_offer(100));
    for view in merge_in_each_order(&view, &receipts, &[offer]) {
        assert_eq!(get_accounts(&view), (vec![], Some(3)));
    }
}

#[test]
fn last_part_expects_less_after_a_concurrent_amendment_of_the_first() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_dispatch(&[("rice", 100)]));
    let part = view.write("bo", build_receipt("rice", 6, 6));
    let amendment = merge_objects(build_amendment(&part, 60), json!({"expected": 60}));
    let [amendment, last_part] =
        [amendment, build_receipt("rice", 94, 39)].map(|json| view.write_offline("bo", json));
    for view in merge_in_each_order(&view, &[amendment], &[last_part]) {
        assert_eq!(get_accounts(&view), (vec![], Some(1)));
    }
}

#[test]
fn receipt_that_replaces_a_reversed_one_follows_a_reduced_dispatch() {
    let mut view = View::new().with_stock(100);
    let dispatch = view.write("ana", build_dispatch(&[("rice", 100)]));
    let mut device = view.clone();
    let receipt = device.write("bo", build_receipt("rice", 100, 9));
    let [reversal, replacement] = [
        build_decision("entry.reverse", &receipt),
        build_receipt("rice", 100, 90),
    ]
    .map(|json| device.write("bo", json));
    let amendment = view.write_offline("ana", build_amendment(&dispatch, 90));
    for view in merge_in_each_order(&view, &[receipt, reversal, replacement], &[amendment]) {
        assert_eq!(get_accounts(&view), (vec![], None));
    }
}

#[test]
fn late_amendment_of_a_dispatch_changes_only_its_own_trip() {
    let mut view = View::new().with_stock(200);
    let dispatch = view.write("ana", build_dispatch(&[("rice", 100)]));
    let amendment = view.write_offline("cy", build_amendment(&dispatch, 90));
    let mut device = view.clone();
    let entries = [
        build_receipt("rice", 100, 88),
        build_dispatch(&[("rice", 50)]),
        build_receipt("rice", 50, 45),
    ]
    .map(|json| device.write("bo", json));
    for (entry_count, expected) in [(2, (vec![50], Some(2))), (3, (vec![], Some(7)))] {
        for view in merge_in_each_order(
            &view,
            &entries[..entry_count],
            std::slice::from_ref(&amendment),
        ) {
            assert_eq!(get_accounts(&view), expected);
        }
    }
}

#[test]
fn amendment_that_merges_two_trips_later_changes_only_its_own_trip() {
    let mut view = View::new().with_stock(200);
    let dispatch = view.write("ana", build_dispatch(&[("rice", 100)]));
    let amendment = view.write_offline("cy", build_amendment(&dispatch, 90));
    view.write("bo", build_receipt("rice", 100, 90));
    view.write("ana", build_dispatch(&[("rice", 20)]));
    view.write("bo", build_receipt("rice", 20, 20));
    view.write("ana", build_dispatch(&[("rice", 50)]));
    view.merge(&amendment);
    assert_eq!(get_accounts(&view), (vec![50], None));
    assert_eq!(view.get_exact_balances(), [40, 110]);
}

#[test]
fn receipt_with_excess_goods_follows_an_increased_dispatch() {
    let mut view = View::new().with_stock(100);
    let dispatch = view.write("ana", build_dispatch(&[("rice", 10)]));
    let amendment = view.write_offline("ana", build_amendment(&dispatch, 100));
    let receipt = view.write_offline("bo", build_receipt("rice", 10, 98));
    for view in merge_in_each_order(&view, &[amendment], &[receipt]) {
        assert_eq!(get_accounts(&view), (vec![], Some(2)));
    }
}

#[test]
fn last_part_expects_more_after_a_reduction_of_the_first() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_dispatch(&[("rice", 100)]));
    let part = view.write("bo", build_receipt("rice", 80, 80));
    let amendment = merge_objects(build_amendment(&part, 60), json!({"expected": 60}));
    let [amendment, last_part] =
        [amendment, build_receipt("rice", 20, 38)].map(|json| view.write_offline("bo", json));
    for view in merge_in_each_order(&view, &[amendment], &[last_part]) {
        assert_eq!(get_accounts(&view), (vec![], Some(2)));
    }
}

#[test]
fn early_receipt_that_is_named_by_the_waybill_of_a_received_shipment_flags_its_row() {
    let view = View::new().with_stock(100);
    let early_receipt = view.write_offline("cy", build_handoff("accept", "wb 1", 15));
    let dispatch = merge_objects(build_dispatch(&[("rice", 15)]), json!({"waybill": "WB-1"}));
    let mut device = view.clone();
    let entries = [dispatch, build_receipt("rice", 15, 15)].map(|json| device.write("ana", json));
    for view in merge_in_each_order(&view, &entries, &[early_receipt]) {
        assert!(view.get_row(["south", "rice", ""]).needs_recount());
    }
}

#[test]
fn offer_that_missed_a_whole_acceptance_of_another_trip_flags_its_row() {
    let mut view = View::new().with_stock(100);
    let offer = view.write_offline("cy", build_offer(30));
    view.write("ana", build_offer(20));
    view.write("bo", build_acceptance(20));
    assert_eq!(view.merge(&offer), APPLIED);
    assert!(
        view.get_row(["south", "rice", ""]).needs_recount(),
        "the row has no flag"
    );
}

#[test]
fn amendment_of_an_older_trip_and_its_receipt_changes_no_later_trip() {
    for has_excess_goods in [false, true] {
        let mut view = View::new().with_stock(300);
        let dispatch = view.write("ana", build_dispatch(&[("rice", 100)]));
        let receipt = view.write("bo", build_receipt("rice", 100, 90));
        view.write("ana", build_dispatch(&[("rice", 20)]));
        view.write("bo", build_receipt("rice", 20, 15));
        view.write("ana", build_dispatch(&[("rice", 50)]));
        if has_excess_goods {
            view.write("bo", build_receipt("rice", 50, 55));
        }
        let receipt = json!({"type": "entry.amend", "id": receipt.id.to_string(), "item": "rice", "expected": 90});
        view.write(
            "ana",
            build_batch([receipt, build_amendment(&dispatch, 90)]),
        );
        assert_eq!(
            get_accounts(&view),
            (Vec::from_iter((!has_excess_goods).then_some(50)), Some(5))
        );
    }
}

#[test]
fn next_trip_does_not_take_an_acceptance_that_was_amended_after_its_writer_saw_it() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_offer(50));
    let acceptance = view.write("bo", build_acceptance(50));
    let offer = view.write_offline("cy", build_offer(45));
    view.write("bo", build_amendment(&acceptance, 45));
    assert_eq!(view.merge(&offer), APPLIED);
    assert_eq!(get_accounts(&view), (vec![45], Some(5)));
    assert_eq!(view.get_exact_balances(), [5, 45]);
}

#[test]
fn last_part_follows_a_reduced_part_after_an_amendment_of_the_dispatch() {
    let mut view = View::new().with_stock(200);
    let dispatch = view.write("ana", build_dispatch(&[("rice", 110)]));
    view.write("ana", build_amendment(&dispatch, 100));
    let part = view.write("bo", build_receipt("rice", 70, 70));
    view.write("bo", build_receipt("rice", 30, 40));
    view.write(
        "bo",
        merge_objects(build_amendment(&part, 60), json!({"expected": 60})),
    );
    assert_eq!(get_accounts(&view), (vec![], None));
}
