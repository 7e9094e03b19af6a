//! Each protected unit has one spender, and a policy replaces only what its writer saw.

use kumo_chain::{Change, Member, Membership, Role};
use kumo_ledger::rows::{RecountCauses, Reservation, StockKey, Table, format_share_name};
use kumo_ledger::{Ledger, RULES_VERSION};
use kumo_view::{Application, Writer};
use serde_json::{Value, json};

use crate::fixture::*;

const STOCK: StockKey<'_> = StockKey {
    site: b"north",
    item: b"rice",
    lot: b"",
};
const DAY_MS: i64 = 86_400_000;

fn protect_rice(view: &mut View) {
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.confirm_entries();
}

fn build_grant(holder: &str, quantity: u64) -> Value {
    let name = format_share_name(holder.as_bytes(), STOCK);
    build_stock(
        "reserve",
        json!({"reservation": name, "quantity": quantity, "holder": holder}),
    )
}

fn read_share(view: &View, holder: &str) -> u64 {
    let value = view.get_value(
        Table::Reservation,
        &[&format_share_name(holder.as_bytes(), STOCK)],
    );
    value.map_or(0, |value| Reservation::decode(value).unwrap().quantity)
}

fn limit_to_north(view: &mut View, member: &str) {
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": member, "sites": ["north"]}),
    );
}

/// Runs the planners of the hub `admin` and of `devices` until they are idle. The clock of `bo` is 60 days ahead.
fn run_planners(view: &mut View, devices: &[&str]) {
    let names = Vec::from_iter(["admin"].iter().chain(devices).copied());
    let members = Vec::from_iter((1..).zip(&names).map(|(seed, &name)| Member {
        name: name.into(),
        key: kumo_log::Keypair::from_seed([seed; 32]).public_key(),
        roles: match name {
            "admin" => [Role::Writer, Role::Admin, Role::Confirmer].into(),
            _ => [Role::Writer].into(),
        },
    }));
    let changes = Vec::from_iter(members.iter().cloned().map(Change::Put));
    let membership = Membership::default().apply(&changes, 0).unwrap();
    for _ in 0..5 {
        let mut is_idle = true;
        for Member { name, key, .. } in &members {
            let writer = Writer {
                is_admin: name == "admin",
                ..Writer::new(*key, name, RULES_VERSION)
            };
            let now_ms = view.timestamp_ms + 60 * DAY_MS * i64::from(name == "bo");
            for bytes in Ledger
                .plan_automatic_writes(&view.replay, &membership, &writer, 0, now_ms)
                .unwrap()
            {
                // A node signs with the key that it plans with.
                let old_membership = std::mem::replace(&mut view.membership, membership.clone());
                let signed = view.sign_bytes(name, bytes);
                assert_eq!((view.merge(&signed), signed.refusal), (APPLIED, None));
                view.membership = old_membership;
                is_idle = false;
            }
            view.confirm_entries();
        }
        if is_idle {
            return;
        }
    }
    panic!("the planners keep writing");
}

#[test]
fn holders_deduct_the_deficit_and_return_their_excess() {
    let mut view = View::new();
    let receipt = view.write("ana", build_stock("receive", json!({"quantity": 100})));
    protect_rice(&mut view);
    for name in ["ana", "bo"] {
        limit_to_north(&mut view, name);
    }
    run_planners(&mut view, &["ana", "bo"]);
    view.write("admin", json!({"type": "entry.amend", "id": receipt.id.to_string(), "item": "rice", "quantity": 60}));
    view.assert_refused("ana", build_issue(11), "insufficient_stock");
    view.write_offline("ana", build_issue(10));
    run_planners(&mut view, &["ana", "bo"]);
    assert_eq!(["ana", "bo"].map(|name| read_share(&view, name)), [30, 30]);
}

#[test]
fn later_device_gets_an_equal_part() {
    let mut view = View::new().with_stock(100);
    protect_rice(&mut view);
    for name in ["ana", "bo"] {
        limit_to_north(&mut view, name);
    }
    run_planners(&mut view, &["ana"]);
    assert_eq!(read_share(&view, "ana"), 100);
    run_planners(&mut view, &["ana", "bo"]);
    assert_eq!(["ana", "bo"].map(|name| read_share(&view, name)), [50, 50]);
}

#[test]
fn owner_that_is_the_only_device_of_its_site_keeps_everything() {
    let mut view = View::new().with_stock(100);
    protect_rice(&mut view);
    limit_to_north(&mut view, "ana");
    view.set_escrow_owner("ana");
    run_planners(&mut view, &["ana", "cy"]);
    view.write("ana", build_issue(100));
}

#[test]
fn last_unit_goes_to_an_unlimited_device() {
    let mut view = View::new().with_stock(1);
    protect_rice(&mut view);
    run_planners(&mut view, &["ana", "bo"]);
    assert_eq!(read_share(&view, "ana") + read_share(&view, "bo"), 1);
}

fn build_expiry(date: &str) -> Value {
    json!({"type": "lot.set", "item": "rice", "expires_on": date})
}

fn format_day(time_ms: i64) -> String {
    kumo_schema::format_date((time_ms / DAY_MS) as u64).unwrap()
}

#[test]
fn holder_with_a_wrong_clock_keeps_its_share_and_uses_the_time_of_a_hub() {
    let mut view = View::new().with_stock(10);
    protect_rice(&mut view);
    view.write(
        "admin",
        build_expiry(&format_day(view.timestamp_ms + 30 * DAY_MS)),
    );
    limit_to_north(&mut view, "bo");
    run_planners(&mut view, &["bo"]);
    assert_eq!(read_share(&view, "bo"), 10);
    view.clock_offset_ms = 60 * DAY_MS;
    view.assert_refused("bo", build_issue(1), "lot_expired");
    view.write("ana", build_stock("adjust", json!({"delta": -10})));
}

#[test]
fn hub_clock_that_is_behind_makes_no_lot_usable() {
    let mut view = View::new().with_stock(10);
    view.write(
        "admin",
        build_expiry(&format_day(view.timestamp_ms - 30 * DAY_MS)),
    );
    view.clock_offset_ms = -60 * DAY_MS;
    view.assert_refused("bo", build_issue(1), "lot_expired");
}

#[test]
fn future_date_takes_no_share_of_a_usable_lot() {
    let mut view = View::new().with_stock(10);
    protect_rice(&mut view);
    view.write(
        "admin",
        build_expiry(&format_day(view.timestamp_ms + 30 * DAY_MS)),
    );
    limit_to_north(&mut view, "bo");
    run_planners(&mut view, &["bo"]);
    let time = format!("{}T00:00:00Z", format_day(view.timestamp_ms + 60 * DAY_MS));
    view.assert_refused(
        "ana",
        build_stock("adjust", json!({"delta": -10, "occurred_at": time})),
        "not_owner",
    );
}

#[test]
fn admin_releases_the_unprotected_share_of_a_removed_member() {
    let mut view = View::new().with_stock(10);
    view.write("admin", build_grant("bo", 10));
    view.revoked_writer = Some("bo");
    run_planners(&mut view, &[]);
    view.write("admin", build_issue(10));
}

#[test]
fn grant_applies_despite_a_concurrent_hold() {
    let mut view = View::new().with_stock(10);
    protect_rice(&mut view);
    let grant = view.write_offline("admin", build_grant("bo", 10));
    view.write(
        "admin-2",
        json!({"type": "lot.hold", "hold": "h", "item": "rice"}),
    );
    assert_eq!((view.merge(&grant), read_share(&view, "bo")), (APPLIED, 10));
}

#[test]
fn return_and_refill_commute() {
    let mut view = View::new().with_stock(10);
    protect_rice(&mut view);
    view.write("admin", build_grant("bo", 4));
    let release = view.write_offline(
        "bo",
        json!({"type": "stock.release", "reservation": format_share_name(b"bo", STOCK)}),
    );
    view.write("admin", build_grant("bo", 6));
    assert_eq!(
        (view.merge(&release), read_share(&view, "bo")),
        (APPLIED, 6)
    );
}

#[test]
fn rejected_issue_draws_on_its_share_and_stops_the_row() {
    let mut view = View::new().with_stock(10);
    protect_rice(&mut view);
    view.write("admin", build_grant("bo", 6));
    let issue = view.write_offline("bo", build_issue(4));
    view.write(
        "admin",
        json!({"type": "lot.hold", "hold": "h", "item": "rice"}),
    );
    assert_eq!(view.merge(&issue), "lot_held");
    view.write("admin", json!({"type": "lot.release", "hold": "h"}));
    assert_eq!(read_share(&view, "bo"), 2);
    for writer in ["admin", "bo"] {
        assert!(
            view.assert_refused(writer, build_issue(1), "not_owner")
                .contains("count it")
        );
    }
}

#[test]
fn named_reservation_is_released_only_once_its_holder_cannot_write() {
    let mut view = View::new().with_stock(1);
    protect_rice(&mut view);
    view.write(
        "admin",
        build_stock(
            "reserve",
            json!({"reservation": "trip", "quantity": 1, "holder": "bo"}),
        ),
    );
    let release = json!({"type": "stock.release", "reservation": "trip"});
    view.assert_refused("admin", release.clone(), "not_owner");
    view.revoked_writer = Some("bo");
    view.write("admin", release);
    assert_eq!(view.get_state("north"), (1, RecountCauses::REQUESTED));
}

#[test]
fn empty_protected_row_is_no_matter_of_shares() {
    let mut view = View::new();
    protect_rice(&mut view);
    view.assert_refused("bo", build_issue(1), "insufficient_stock");
}

#[test]
fn stale_release_lifts_no_later_hold() {
    for lot in ["A", "B"] {
        let mut view = View::new();
        let build_hold =
            |lot| json!({"type": "lot.hold", "hold": "recall", "item": "rice", "lot": lot});
        let release = json!({"type": "lot.release", "hold": "recall"});
        view.write("admin", build_hold("A"));
        let stale_release = view.write_offline("admin-2", release.clone());
        view.write("admin", release.clone());
        view.write("admin", build_hold(lot));
        assert_eq!(view.merge(&stale_release), "not_found");
        view.write("admin-2", release);
    }
}

#[test]
fn admin_replaces_only_an_expiry_date_that_it_saw() {
    let mut view = View::new();
    let unaware = view.write_offline("admin-2", build_expiry("2093-01-31"));
    view.write("admin", build_expiry("2039-01-31"));
    assert_eq!(view.merge(&unaware), "already_exists");
    view.write("admin-2", build_expiry("2040-01-31"));
}

#[test]
fn third_site_books_no_loss_of_another() {
    let mut view = View::new().with_stock(40);
    view.write("ana", build_handoff("offer", "h", 40));
    let build_receipt = |quantity| {
        json!({"type": "shipment.receive", "shipment": "h", "from": "north", "to": "south", "site": "east",
        "lines": [{"item": "rice", "expected": 40, "quantity": quantity}]})
    };
    let unaware = view.write_offline("bo", build_receipt(0));
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": "bo", "sites": ["east"]}),
    );
    view.assert_refused("bo", build_receipt(0), "site_not_allowed");
    view.write_offline("bo", build_receipt(40));
    assert_eq!(
        (view.merge(&unaware), view.get_loss()),
        ("site_not_allowed", None)
    );
}

#[test]
fn first_expiring_names_its_limit_of_lots() {
    let mut view = View::new();
    for index in 0..1001 {
        view.write(
            "ana",
            build_stock("receive", json!({"lot": index.to_string(), "quantity": 1})),
        );
    }
    view.assert_refused(
        "ana",
        build_stock("issue", json!({"quantity": 1001, "first_expiring": true})),
        "too_large",
    );
}

#[test]
fn holder_that_a_merge_makes_the_owner_draws_on_its_share() {
    let mut view = View::new();
    protect_rice(&mut view);
    view = view.with_stock(60);
    view.write("admin", build_grant("bo", 30));
    let issue = view.write_offline("bo", build_issue(10));
    view.write("admin", build_issue(30));
    view.set_escrow_owner("bo");
    assert_eq!(view.merge(&issue), APPLIED);
    assert_eq!(read_share(&view, "bo"), 20);
    assert_eq!(view.get_exact_balances(), [20, 0]);
}

#[test]
fn owner_spends_no_share_that_precedes_its_loss() {
    let mut view = View::new();
    protect_rice(&mut view);
    view = view.with_stock(30);
    view.write("admin", build_grant("bo", 30));
    view.start_periods(1);
    view.set_escrow_owner("bo");
    view.writer_role_start = 1;
    view.assert_refused("bo", build_issue(1), "not_owner");
}

#[test]
fn release_of_an_unseen_reservation_uses_no_role() {
    for (rules_version, outcome) in [(5, APPLIED), (6, "not_owner")] {
        let mut view = View::with_version(rules_version).with_stock(10);
        let release = json!({"type": "stock.release", "reservation": "clinic"});
        let [admin_release, holder_release] =
            ["admin", "bo"].map(|writer| view.clone().force(writer, release.clone()).0);
        view.write(
            "bo",
            build_stock("reserve", json!({"reservation": "clinic", "quantity": 10})),
        );
        assert_eq!(view.clone().merge(&admin_release), outcome);
        assert_eq!(view.merge(&holder_release), APPLIED);
    }
}

#[test]
fn escrow_owner_must_be_a_known_name() {
    let mut view = View::new();
    // The fixture's `can_write` accepts every other name.
    view.revoked_writer = Some("tablte");
    let policy = json!({"type": "site.set", "site": "north", "escrow_owner": "tablte"});
    assert!(
        view.assert_refused("admin", policy.clone(), "not_found")
            .contains("`tablte`")
    );
    limit_to_north(&mut view, "tablte");
    view.write("admin", policy);
}

#[test]
fn share_adds_nothing_to_the_stock_on_hand() {
    let mut view = View::new();
    protect_rice(&mut view);
    view = view.with_stock(10);
    view.write("admin", build_grant("bo", 6));
    let build_override = |quantity| {
        build_stock(
            "issue",
            json!({"quantity": quantity, "override_escrow": true}),
        )
    };
    view.assert_refused("bo", build_override(11), "insufficient_stock");
    view.write_offline("bo", build_override(10));
    view.write("admin", build_grant("ana", 2));
    view.set_escrow_owner("bo");
    view.assert_refused("bo", build_issue(9), "insufficient_stock");
    view.write("bo", build_issue(8));
}
