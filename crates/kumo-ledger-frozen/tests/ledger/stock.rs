//! Stock, counts, reservations, handoffs, batches and conflicts.

use kumo_ledger_frozen::{Ledger, MAX_QUANTITY, format_operation, parse_recorded_operation, query};
use kumo_view::Application;
use serde_json::{Value, json};

use super::fixture::{ALL, APPLIED, View, build_batch, build_stock, build_transfer};

pub fn build_receipt(quantity: u64) -> Value {
    build_stock("receive", json!({"quantity": quantity}))
}

pub fn build_issue(quantity: u64) -> Value {
    build_stock("issue", json!({"quantity": quantity}))
}

pub fn build_reserved_issue(quantity: u64) -> Value {
    build_stock("issue", json!({"quantity": quantity, "reservation": "r"}))
}

pub fn build_reservation(quantity: u64) -> Value {
    build_stock("reserve", json!({"quantity": quantity, "reservation": "r"}))
}

pub fn build_count(counted: u64) -> Value {
    build_stock("count", json!({"counted": counted}))
}

pub fn build_offer(quantity: u64) -> Value {
    build_transfer(
        "handoff.offer",
        json!({"handoff": "h", "quantity": quantity}),
    )
}

#[test]
fn stock_never_goes_negative_and_an_empty_row_is_deleted() {
    let mut view = View::with_stock(10);
    assert_eq!(view.write("ana", build_issue(11)), "insufficient_stock");
    assert_eq!(
        view.write(
            "ana",
            build_stock("issue", json!({"quantity": 1, "lot": "b"}))
        ),
        "insufficient_stock"
    );
    assert_eq!(
        view.write(
            "ana",
            build_stock("issue", json!({"quantity": 1, "lot": ""}))
        ),
        APPLIED
    );
    assert_eq!(
        view.write("ana", build_transfer("stock.move", json!({"quantity": 4}))),
        APPLIED
    );
    assert_eq!(
        view.write(
            "ana",
            build_transfer("stock.move", json!({"quantity": 5, "to": "north"}))
        ),
        APPLIED
    );
    assert_eq!(
        view.write("ana", build_stock("adjust", json!({"delta": -6}))),
        "insufficient_stock"
    );
    assert_eq!(
        view.write("ana", build_stock("adjust", json!({"delta": -5}))),
        APPLIED
    );
    assert_eq!(
        (view.get_balance("north"), view.get_balance("south")),
        (None, Some((4, 0)))
    );
}

#[test]
fn overflow_is_checked_last_and_rejects_the_whole_operation() {
    let mut view = View::with_stock(MAX_QUANTITY);
    assert_eq!(
        view.write("ana", build_stock("receive", json!({"quantity": 1}))),
        "overflow"
    );
    assert_eq!(
        view.write("ana", build_stock("adjust", json!({"delta": 1}))),
        "overflow"
    );
    let move_back = build_transfer(
        "stock.move",
        json!({"from": "south", "to": "north", "quantity": 1}),
    );
    assert_eq!(view.write("ana", &move_back), "insufficient_stock");
    view.write(
        "ana",
        build_stock("receive", json!({"site": "south", "quantity": 1})),
    );
    assert_eq!(view.write("ana", &move_back), "overflow");
    assert_eq!(
        view.write(
            "ana",
            build_transfer("stock.move", json!({"to": "north", "quantity": 1}))
        ),
        APPLIED
    );
    assert_eq!(view.write("ana", build_offer(MAX_QUANTITY)), APPLIED);
    assert_eq!(
        view.write("ana", json!({"type": "handoff.accept", "handoff": "h"})),
        "overflow"
    );
    view.write("ana", build_stock("receive", json!({"quantity": 1})));
    assert_eq!(
        view.write("ana", json!({"type": "handoff.cancel", "handoff": "h"})),
        "overflow"
    );
}

#[test]
fn count_commutes_with_a_concurrent_issue() {
    for is_count_first in [false, true] {
        let mut view = View::with_stock(100);
        let mut entries = [
            view.sign("ana", build_issue(30)),
            view.sign("bo", build_count(95)),
        ];
        entries.rotate_left(is_count_first.into());
        assert_eq!(
            entries.each_ref().map(|entry| view.merge(entry)),
            [APPLIED; 2]
        );
        assert_eq!(view.get_balance("north"), Some((65, 0)));
    }
}

#[test]
fn second_concurrent_count_is_rejected_even_after_the_row_is_deleted() {
    let mut view = View::with_stock(100);
    let (first, second) = (
        view.sign("ana", build_count(0)),
        view.sign("bo", build_count(1)),
    );
    assert_eq!(
        (view.merge(&first), view.merge(&second)),
        (APPLIED, "concurrent_count")
    );
    let third = view.sign("bo", build_count(7));
    assert_eq!(
        (view.merge(&third), view.get_balance("north")),
        (APPLIED, Some((7, 0)))
    );

    for (signed, quantity, count_id) in [(&first, 100, None), (&third, 0, Some(first.id))] {
        let json = format_operation(&signed.bytes);
        let recorded: Value = serde_json::from_str(json.get()).unwrap();
        assert_eq!(recorded["observed_quantity"], quantity);
        assert_eq!(
            recorded.get("observed_count_id"),
            Some(&json!(count_id.map(|id| id.to_string())))
        );
        assert_eq!(
            parse_recorded_operation(json.get().as_bytes()).unwrap(),
            signed.bytes
        );
    }
}

#[test]
fn a_resent_count_sets_the_balance_once_and_requests_a_recount() {
    for (has_earlier_count, is_batch) in [(false, true), (true, false)] {
        let mut view = View::with_stock(100);
        if has_earlier_count {
            assert_eq!(view.write("ana", build_count(100)), APPLIED);
        }
        let count = build_stock("count", json!({"counted": 85, "note": "shelf 4"}));
        let second = view.sign(
            "bo",
            if is_batch {
                build_batch([count])
            } else {
                count
            },
        );
        assert_eq!(view.write("ana", build_count(90)), APPLIED);
        assert_eq!(view.merge(&second), "concurrent_count");
        let recorded: Value = serde_json::from_str(format_operation(&second.bytes).get()).unwrap();
        for _ in 0..2 {
            assert_eq!(view.write("bo", recorded.clone()), APPLIED);
            assert_eq!(view.get_balance("north"), Some((85, 0)));
            let page = query::list_stock(&view.replay, Some("north"), None, ALL).unwrap();
            assert!(page.items[0].needs_recount);
        }
    }
}

#[test]
fn count_in_a_batch_observes_the_earlier_operations() {
    let mut view = View::with_stock(100);
    let noted_count = build_stock("count", json!({"counted": 60, "note": "shelf 4"}));
    let batch = build_batch([
        build_offer(30),
        noted_count,
        build_issue(10),
        build_count(49),
    ]);
    assert_eq!(
        (view.write("ana", batch), view.get_balance("north")),
        (APPLIED, Some((49, 0)))
    );

    let rejected_locally = view.sign("ana", build_batch([build_offer(1), build_count(48)]));
    view.write("bo", json!({"type": "handoff.accept", "handoff": "h"}));
    assert_eq!(
        (view.merge(&rejected_locally), view.get_balance("north")),
        (APPLIED, Some((47, 0)))
    );
}

#[test]
fn no_other_writer_reduces_a_reservation() {
    let mut view = View::with_stock(10);
    assert_eq!(
        view.write("ana", build_reservation(11)),
        "insufficient_stock"
    );
    assert_eq!(view.write("ana", build_reservation(8)), APPLIED);
    for operation in [
        build_issue(3),
        build_offer(3),
        build_count(7),
        build_stock("adjust", json!({"delta": -3})),
        build_transfer("stock.move", json!({"quantity": 3})),
        build_stock("reserve", json!({"quantity": 3, "reservation": "other"})),
    ] {
        assert_eq!(
            view.write("admin", &operation),
            "insufficient_stock",
            "{operation}"
        );
    }
    assert_eq!(view.write("admin", build_reserved_issue(99)), "not_owner");
    assert_eq!(
        view.write("bo", json!({"type": "stock.release", "reservation": "r"})),
        "not_owner"
    );
    assert_eq!(view.get_balance("north"), Some((10, 8)));
}

#[test]
fn reservation_ends_at_zero_and_its_name_is_never_reused() {
    let mut view = View::with_stock(10);
    assert_eq!(view.write("ana", build_reserved_issue(1)), "not_found");
    view.write(
        "ana",
        build_stock(
            "reserve",
            json!({"quantity": 6, "reservation": "r", "holder": "bo"}),
        ),
    );
    let other_lot = build_stock(
        "issue",
        json!({"quantity": 1, "reservation": "r", "lot": "x"}),
    );
    assert_eq!(view.write("ana", other_lot), "not_found");
    assert_eq!(view.write("ana", build_reserved_issue(1)), "not_owner");
    assert_eq!(
        view.write("bo", build_reserved_issue(7)),
        "insufficient_stock"
    );
    assert_eq!(
        view.write(
            "bo",
            build_transfer("stock.move", json!({"quantity": 2, "reservation": "r"}))
        ),
        APPLIED
    );
    let expected = json!([{"reservation": "r", "holder": "bo", "site": "north", "item": "rice", "lot": "", "quantity": 4}]);
    assert_eq!(
        json!(query::list_reservations(&view.replay, ALL).unwrap().items),
        expected
    );
    assert_eq!(view.write("bo", build_reserved_issue(4)), APPLIED);
    assert_eq!(view.get_balance("north"), Some((4, 0)));
    assert_eq!(view.write("bo", build_reserved_issue(1)), "not_found");
    assert_eq!(
        view.write("bo", json!({"type": "stock.release", "reservation": "r"})),
        "not_found"
    );
    assert_eq!(view.write("bo", build_reservation(99)), "already_exists");
}

#[test]
fn holder_or_admin_releases_a_reservation() {
    for writer in ["ana", "admin"] {
        let mut view = View::with_stock(10);
        view.write("ana", build_reservation(8));
        assert_eq!(
            view.write(writer, json!({"type": "stock.release", "reservation": "r"})),
            APPLIED
        );
        assert_eq!(view.get_balance("north"), Some((10, 0)));
    }
}

#[test]
fn only_the_holder_of_a_confirmed_reservation_is_guaranteed() {
    let mut confirmed = View::with_stock(10);
    let is_guaranteed = |view: &mut View, writer, operation| {
        let signed = view.sign(writer, operation);
        Ledger
            .is_guaranteed(&signed.bytes, &signed.context(), &view.replay)
            .unwrap()
    };
    assert!(!is_guaranteed(
        &mut confirmed,
        "ana",
        build_reserved_issue(2)
    ));
    confirmed.write("ana", build_reservation(8));
    assert!(is_guaranteed(
        &mut confirmed,
        "ana",
        build_reserved_issue(2)
    ));
    assert!(!is_guaranteed(
        &mut confirmed,
        "bo",
        build_reserved_issue(2)
    ));
    assert!(!is_guaranteed(
        &mut confirmed,
        "ana",
        build_batch([build_reserved_issue(2), build_issue(1)])
    ));
}

#[test]
fn duplicated_handoff_steps_apply_once() {
    let mut view = View::with_stock(10);
    let accept =
        |quantity: u64| json!({"type": "handoff.accept", "handoff": "h", "quantity": quantity});
    let cancel = json!({"type": "handoff.cancel", "handoff": "h"});
    assert_eq!(view.write("bo", accept(1)), "not_found");
    assert_eq!(
        [6, 99].map(|quantity| view.write("ana", build_offer(quantity))),
        [APPLIED, "already_exists"]
    );
    let expected = json!([{"handoff": "h", "from": "north", "to": "south", "item": "rice", "lot": "", "quantity": 6}]);
    assert_eq!(
        json!(query::list_handoffs(&view.replay, ALL).unwrap().items),
        expected
    );
    assert_eq!(
        [7, 5, 5].map(|quantity| view.write("bo", accept(quantity))),
        ["excess_quantity", APPLIED, "not_found"]
    );
    assert_eq!(view.write("ana", &cancel), "not_found");
    assert_eq!(
        [build_offer(4), cancel.clone(), cancel].map(|step| view.write("ana", step)),
        [APPLIED, APPLIED, "not_found"]
    );
    assert_eq!(
        [build_offer(3), accept(0)].map(|step| view.write("ana", step)),
        [APPLIED; 2]
    );
    assert_eq!(
        (view.get_balance("north"), view.get_balance("south")),
        (Some((1, 0)), Some((5, 0)))
    );
    let losses = query::list_losses(&view.replay, None, None, ALL)
        .unwrap()
        .items;
    assert_eq!(
        json!(losses),
        json!([{"site": "south", "item": "rice", "lot": "", "quantity": 4}])
    );
}

#[test]
fn batch_applies_whole_or_gives_the_first_reason() {
    let mut view = View::with_stock(10);
    let claim = json!({"type": "task.claim", "task": "t"});
    assert_eq!(
        view.write(
            "ana",
            build_batch([build_issue(6), build_issue(6), claim.clone()])
        ),
        "insufficient_stock"
    );
    assert_eq!(
        view.write("ana", build_batch([build_issue(6), claim, build_issue(6)])),
        "not_found"
    );
    let batch = build_batch([
        build_reservation(5),
        build_offer(2),
        build_reserved_issue(4),
        build_issue(3),
    ]);
    assert_eq!(
        (view.write("ana", batch), view.get_balance("north")),
        (APPLIED, Some((1, 1)))
    );
}

#[test]
fn conflicts_are_listed_until_resolved() {
    let mut view = View::with_stock(1);
    let entries = [
        ("ana", build_issue(1)),
        ("bo", build_batch([build_offer(1)])),
        ("revoked", build_issue(9)),
    ]
    .map(|(writer, operation)| view.sign(writer, operation));
    assert_eq!(
        entries.each_ref().map(|entry| view.merge(entry)),
        [APPLIED, "insufficient_stock", "writer_revoked"]
    );
    let list = |view: &View, writer, site| {
        json!(
            query::list_conflicts(&view.replay, writer, site, ALL)
                .unwrap()
                .items
        )
    };
    let id = entries[1].id.to_string();
    let goods = build_transfer("handoff.offer", json!({"lot": "", "quantity": 1}));
    let mut operation = build_batch([build_offer(1)]);
    if super::RULES_VERSION >= 3 {
        operation["observed_state"] = "00".repeat(8).into();
    }
    let expected = json!([{"id": id, "writer": "bo", "operation": operation, "reason": "insufficient_stock", "goods": [goods], "tasks": []}]);
    assert_eq!(list(&view, Some("bo"), None), expected);
    assert_eq!(list(&view, None, Some("south")), expected);
    assert_eq!(list(&view, Some("ana"), Some("north")), json!([]));

    let resolve = json!({"type": "conflict.resolve", "id": id});
    assert_eq!(
        view.write("ana", build_batch([resolve.clone(), build_issue(1)])),
        "insufficient_stock"
    );
    assert_eq!(
        [(); 2].map(|()| view.write("ana", &resolve)),
        [APPLIED, "not_found"]
    );
    assert_eq!(list(&view, None, None)[0]["reason"], "writer_revoked");
}
