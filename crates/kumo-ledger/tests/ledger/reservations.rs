//! Reservations, guarantees and escrow.

use kumo_ledger::rows::RecountCauses;
use serde_json::{Value, json};

use crate::fixture::*;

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
fn only_the_holder_draws_on_a_reservation() {
    let mut view = View::new().with_stock(10);
    view.assert_refused("bo", build_draw(1), "not_found");
    view.write("ana", build_reservation("r", 6));
    view.assert_refused("ana", build_reservation("r", 1), "already_exists");
    view.assert_refused("ana", build_reservation("other", 5), "insufficient_stock");
    view.assert_refused("ana", build_issue(5), "insufficient_stock");
    view.assert_refused("ana", build_draw(1), "not_owner");
    view.assert_refused(
        "ana",
        json!({"type": "stock.release", "reservation": "r"}),
        "not_owner",
    );
    view.assert_refused("ana", build_count(5), "insufficient_stock");
    view.assert_refused("bo", build_draw(7), "insufficient_stock");
    view.write("bo", build_draw(6));
    assert_eq!((get_reserved(&view), view.list_tables()), (0, "s".into()));
    view.write("ana", build_reservation("r", 4));
}

#[test]
fn only_a_draw_on_a_confirmed_reservation_survives_its_release() {
    let mut view = View::new().with_stock(10);
    view.write("ana", build_reservation("r", 6));
    let claim = view.write_offline("bo", build_draw(2));
    view.confirm_entries();
    let guaranteed = view.write_offline("bo", build_draw(3));
    assert_eq!(
        [&claim, &guaranteed].map(|draw| view.is_guaranteed(draw)),
        [false, true]
    );
    view.write(
        "admin",
        json!({"type": "stock.release", "reservation": "r"}),
    );
    view.write("ana", build_reservation("r", 6));
    assert_eq!(
        [view.merge(&claim), view.merge(&guaranteed)],
        ["not_found", APPLIED]
    );
    assert_eq!(
        (view.get_exact_balances(), get_reserved(&view)),
        ([7, 0], 6)
    );
}

#[test]
fn holder_that_sees_missing_goods_cannot_draw_them() {
    let mut view = View::new().with_stock(10);
    view.write("ana", build_reservation("r", 6));
    assert_eq!(view.force("ana", build_count(2)).1, APPLIED);
    view.assert_refused("bo", build_draw(3), "insufficient_stock");
    view.assert_refused("ana", build_count(1), "insufficient_stock");
    view.force("ana", build_issue(1));
    view.write("ana", build_count(1));
}

#[test]
fn protected_stock_has_one_spender_for_each_unit() {
    let mut view = View::new().with_stock(10);
    let claim = view.write_offline("cy", build_issue(1));
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.set_escrow_owner("ana");
    // Until the first grant, a merge applies the claim of a device that lacked the protection.
    view.write("ana", build_reservation("first", 1));
    view.write(
        "bo",
        json!({"type": "stock.release", "reservation": "first"}),
    );
    assert_eq!(view.merge(&claim), "not_owner");
    view.assert_refused("ana", build_issue(1), "not_owner");
    view.write("ana", build_count(10));
    view.timestamp_ms += 3_600_000;
    let stock = kumo_ledger::rows::StockKey {
        site: b"north",
        item: b"rice",
        lot: b"",
    };
    let share = kumo_ledger::rows::format_share_name(b"bo", stock);
    view.assert_refused("bo", build_reservation(&share, 3), "not_owner");
    view.write("ana", build_reservation(&share, 3));
    view.confirm_entries();
    view.write("ana", build_reservation(&share, 2));
    view.assert_refused("ana", build_issue(6), "insufficient_stock");
    view.assert_refused(
        "bo",
        build_stock("issue", json!({"quantity": 6, "completed": true})),
        "not_owner",
    );
    let draws = [2, 1, 1].map(|quantity| view.write("bo", build_issue(quantity)));
    assert_eq!(
        draws.map(|draw| view.is_guaranteed(&draw)),
        [true, true, false]
    );
    let release = json!({"type": "stock.release", "reservation": share});
    for writer in ["ana", "admin"] {
        view.assert_refused(writer, release.clone(), "not_owner");
        assert_eq!(view.clone().force(writer, release.clone()).1, APPLIED);
    }
    view.write_offline("bo", release);
    view.write(
        "bo",
        build_stock("issue", json!({"quantity": 3, "override_escrow": true})),
    );
    assert_eq!(
        (view.get_exact_balances(), get_reserved(&view)),
        ([3, 0], 0)
    );
}

#[test]
fn stale_count_takes_no_reserved_goods() {
    let mut view = View::new().with_stock(100);
    view.write("ana", build_reservation("r", 80));
    let build_stale_count = |shown_quantity| {
        build_stock(
            "count",
            json!({"counted": 100, "observed_quantity": shown_quantity}),
        )
    };
    // It would subtract 100.
    view.assert_refused("cy", build_stale_count(200), "insufficient_stock");
    view.write("cy", build_stale_count(99));
    view.assert_refused("cy", build_count(0), "insufficient_stock");
    view.write("bo", build_draw(80));
}

#[test]
fn guaranteed_issue_of_a_revoked_writer_flags_its_row() {
    let mut view = View::new().with_stock(10);
    view.write("ana", build_reservation("r", 6));
    view.confirm_entries();
    let draw = view.write_offline("bo", build_draw(4));
    view.revoked_writer = Some("bo");
    assert_eq!(view.merge(&draw), "writer_revoked");
    assert_eq!(view.get_state("north"), (10, RecountCauses::REJECTED_ENTRY));
    view.write("ana", build_decision("conflict.correct", &draw));
    assert_eq!(view.get_state("north").0, 6);
}

#[test]
fn correction_of_a_draw_takes_what_its_reversal_returns() {
    let mut view = View::new().with_stock(200);
    let build_order = |verb, quantity: u64| {
        build_stock(verb, json!({"reservation": "order", "quantity": quantity}))
    };
    let claim = json!({"type": "task.claim", "task": "deliver"});
    view.write("ana", build_order("reserve", 100));
    view.write("ana", build_order("issue", 50));
    view.write(
        "ana",
        json!({"type": "task.create", "task": "deliver", "site": "north", "title": "Deliver"}),
    );
    let batch = view.write_offline(
        "ana",
        build_batch([build_order("issue", 40), claim.clone()]),
    );
    view.write("bo", claim);
    assert_eq!(view.merge(&batch), "already_claimed");
    for (decision, expected_quantity) in [("conflict.correct", 10), ("entry.reverse", 50)] {
        view.write("admin", build_decision(decision, &batch));
        assert_eq!(
            view.get_row(["north", "rice", ""]).reserved,
            expected_quantity
        );
    }
}
