//! Delivered goods leave transit, in whichever order the raise and the corrections occur.

use kumo_ledger::query::{PageRequest, list_conflicts};
use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

/// Returns a view in which an offer of 10 is a conflict, that offer, and the view of its writer.
fn reject_offer(version: u32) -> (View, Signed, View) {
    let mut view = View::with_version(version).with_stock(10);
    let mut truck = view.clone();
    let offer = truck.write("bo", build_handoff("offer", "WB-1", 10));
    view.write("ana", build_issue(1));
    assert_eq!(view.merge(&offer), "insufficient_stock");
    (view.with_stock(5), offer, truck)
}

fn correct_conflict(view: &mut View, conflict: &Signed) {
    view.write("ana", build_decision("conflict.correct", conflict));
}

#[track_caller]
fn assert_settled(view: &View, expected_balances: [i64; 2], case: &str) {
    assert_eq!(view.list_transit("WB-1"), [0; 0], "{case}");
    assert_eq!(
        ["north", "south"].map(|site| view.get_state(site).0),
        expected_balances,
        "{case}"
    );
    assert!(!view.list_tables().contains(['A', 'J']), "{case}");
}

#[test]
fn offer_that_was_accepted_by_content_is_corrected_after_the_raise() {
    for version in 2..=4 {
        let (mut view, offer, _) = reject_offer(version);
        view.write("cy", build_handoff("accept", "WB-1", 8));
        view.raise_rules();
        correct_conflict(&mut view, &offer);
        assert_settled(&view, [4, 8], &format!("version {version}"));
        assert_eq!(view.get_loss(), Some(2));
    }
}

#[test]
fn end_of_a_handoff_is_corrected_before_its_offer() {
    for (version, is_corrected_before_raise) in (1..=4)
        .map(|version| (version, false))
        .chain((2..=4).map(|version| (version, true)))
    {
        for (verb, expected_balances) in [("accept", [4, 10]), ("cancel", [14, 0])] {
            let (mut view, offer, mut truck) = reject_offer(version);
            let end = truck.write("bo", build_handoff_end(verb, "WB-1"));
            assert_eq!(view.merge(&end), "not_found");
            is_corrected_before_raise.then(|| correct_conflict(&mut view, &end));
            view.raise_rules();
            (!is_corrected_before_raise).then(|| correct_conflict(&mut view, &end));
            correct_conflict(&mut view, &offer);
            assert_settled(
                &view,
                expected_balances,
                &format!("{version} {verb} {is_corrected_before_raise}"),
            );
        }
    }
}

#[test]
fn acceptances_of_a_backlog_are_corrected_before_their_offer_and_count_once() {
    for version in 1..=4 {
        let mut view = View::with_version(version).with_stock(10);
        let mut truck = view.clone();
        let offer = truck.write("bo", build_handoff("offer", "WB-1", 10));
        let [first, second] = ["bo", "cy"]
            .map(|writer| truck.write_offline(writer, build_handoff_end("accept", "WB-1")));
        view.raise_rules();
        view.write("ana", build_issue(1));
        for entry in [&offer, &first, &second] {
            assert_ne!(view.merge(entry), APPLIED);
        }
        for entry in [&first, &second, &offer] {
            view.force("ana", build_decision("conflict.correct", entry));
        }
        assert_settled(&view, [-1, 10], &format!("version {version}"));
    }
}

#[test]
fn acceptance_of_version_2_keeps_its_goods_and_flags_its_source() {
    let mut view = View::with_version(2).with_stock(10);
    view.write("ana", build_handoff("offer", "WB-1", 10));
    let acceptance = view.write_offline("bo", build_handoff_end("accept", "WB-1"));
    view.write("ana", build_handoff_end("cancel", "WB-1"));
    view.merge(&acceptance);
    let list_items = |view: &View| {
        let request = PageRequest {
            after: None,
            limit: 10,
        };
        json!(
            list_conflicts(&view.replay, None, None, request)
                .unwrap()
                .items
        )
    };
    let expected = list_items(&view);
    assert_eq!(expected[0]["goods"][0]["from"], "north");
    view.raise_rules();
    assert_eq!(list_items(&view), expected);
    correct_conflict(&mut view, &acceptance);
    assert_eq!(view.get_state("north").1, RecountCauses::DECISION);
    assert_settled(&view, [10, 0], "cancelled");
}
