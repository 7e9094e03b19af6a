//! Which devices get shares, and when.

use kumo_chain::{Change, Member, Role};
use kumo_ledger::rows::Table;
use kumo_ledger::{Ledger, parse_operation};
use kumo_view::Application;
use serde_json::{Value, json};

use crate::fixture::*;

fn build_protection(is_protected: bool) -> Value {
    json!({"type": "item.set", "item": "rice", "protected": is_protected})
}

/// Returns a view with 100 unprotected units at `north`, and its devices `ana` and `bo`.
fn build_camp() -> View {
    let mut view = View::new().with_stock(100);
    view.join_device("ana", 1, Some("north"));
    view.join_device("bo", 2, Some("north"));
    view
}

#[test]
fn nobody_gets_stock_that_an_offline_device_may_issue_as_unprotected() {
    let mut view = build_camp();
    let offline_issue = view.write_offline("bo", build_issue(80));
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana"]);
    for writer in ["admin", "ana"] {
        assert!(
            view.assert_refused(writer, build_issue(1), "not_owner")
                .contains("`bo`")
        );
    }
    view.write_offline(
        "ana",
        build_stock("issue", json!({"quantity": 1, "override_escrow": true})),
    );

    assert_eq!(view.merge(&offline_issue), APPLIED);
    view.run_planners(&["admin", "ana", "bo"]);
    for writer in ["ana", "bo"] {
        view.assert_refused(writer, build_issue(11), "not_owner");
        view.write_offline(writer, build_issue(10));
    }
}

#[test]
fn acknowledgement_of_an_earlier_protection_does_not_count() {
    let mut view = build_camp();
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana", "bo"]);
    view.write("admin", build_protection(false));
    view.run_planners(&["admin", "ana", "bo"]);
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana"]);
    view.assert_refused("ana", build_issue(1), "not_owner");
}

#[test]
fn protection_waits_for_no_device_that_cannot_know_the_stock() {
    let mut view = build_camp();
    view.join_device("cy", 3, Some("south"));
    view.join_device("di", 4, Some("south"));
    view.write("admin", build_protection(true));
    view.start_periods(1);
    view.join_device("ed", 5, Some("north"));
    view.write(
        "admin",
        build_stock("receive", json!({"site": "south", "quantity": 10})),
    );
    view.run_planners(&["admin", "ana", "bo", "cy"]);
    view.write("ana", build_issue(33));
    view.write(
        "cy",
        build_stock("issue", json!({"site": "south", "quantity": 5})),
    );
}

#[test]
fn restored_owner_flags_stock_whose_protection_is_off() {
    let mut view = View::new().with_stock(10);
    view.enrol_device("ana", 1);
    view.write("admin", build_protection(true));
    view.write("admin", build_protection(false));
    view.start_periods(1);
    view.writer_role_start = 1;
    view.run_planners(&["admin"]);
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
}

#[test]
fn unlimited_device_of_a_large_fleet_gets_the_shares_that_it_requests() {
    let mut view = View::new();
    view.write("admin", build_protection(true));
    for site in ["north", "south"] {
        view.write(
            "admin",
            build_stock("receive", json!({"site": site, "quantity": 90})),
        );
    }
    for seed in 1..=70 {
        view.enrol_device(&format!("tablet-{seed}"), seed);
    }
    let request_shares = |view: &mut View, name: &str, site: Option<&str>, refused_entry: &[u8]| {
        for expected_count in [1, 0] {
            let writer = view.build_writer(name);
            let plan = Ledger
                .plan_requests(&view.replay, &view.membership, &writer, site, refused_entry)
                .unwrap();
            assert_eq!(plan.len(), expected_count);
            for bytes in plan {
                assert_eq!(view.merge(&view.sign_bytes(name, bytes)), APPLIED);
            }
        }
        view.run_planners(&["admin", "tablet-1", "tablet-2"]);
    };
    request_shares(&mut view, "tablet-1", Some("north"), &[]);
    view.write_offline("tablet-1", build_issue(30));
    view.assert_refused("tablet-2", build_issue(1), "not_owner");

    let refused_entry = parse_operation(build_issue(1).to_string().as_bytes()).unwrap();
    request_shares(&mut view, "tablet-2", Some("wifi"), &refused_entry);
    view.write_offline("tablet-2", build_issue(15));

    request_shares(&mut view, "tablet-1", Some("south"), &[]);
    view.assert_refused("tablet-1", build_issue(1), "not_owner");
    view.write(
        "tablet-1",
        build_stock("issue", json!({"site": "south", "quantity": 30})),
    );
    view.write("tablet-1", build_stock("receive", json!({"quantity": 1})));
}

#[test]
fn writer_that_backdates_a_lot_disposes_of_no_other_share() {
    let mut view = build_camp();
    let build_lot = |verb, fields| build_stock(verb, merge_objects(json!({"lot": "A"}), fields));
    let expiry = json!({"type": "lot.set", "item": "rice", "lot": "A", "expires_on": "2020-01-31"});
    let disposal = build_lot("adjust", json!({"delta": -20}));
    view.write("admin", build_protection(true));
    view.write("ana", build_lot("receive", json!({"quantity": 20})));
    let mut unshared_view = view.clone();
    unshared_view.write("ana", expiry.clone());
    unshared_view.write("ana", disposal.clone());

    view.run_planners(&["admin", "ana", "bo"]);
    view.write("ana", expiry.clone());
    assert!(
        view.assert_refused("ana", disposal.clone(), "not_owner")
            .contains("`lot.set`")
    );
    view.write_offline("ana", build_lot("adjust", json!({"delta": -10})));
    view.write("admin", expiry);
    view.write("ana", disposal);
}

#[test]
fn goods_of_a_conflict_that_precedes_the_protection_are_not_shared() {
    let mut view = build_camp();
    let offline_issue = view.write_offline("bo", build_issue(60));
    view.write("ana", build_issue(50));
    assert_eq!(view.merge(&offline_issue), "insufficient_stock");
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana", "bo"]);
    assert!(
        view.assert_refused("ana", build_issue(1), "not_owner")
            .contains("count it")
    );
    view.write("ana", build_count(2));
    view.run_planners(&["admin", "ana", "bo"]);
    assert_eq!(view.get_row(["north", "rice", ""]).reserved, 2);
}

#[test]
fn removal_of_a_device_that_lacks_the_protection_requires_one_count() {
    let mut view = build_camp();
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana"]);
    view.start_periods(1);
    view.join_device("bo", 3, Some("south"));
    view.assert_refused("admin", build_issue(1), "not_owner");
    view.run_planners(&["admin", "ana"]);
    assert!(
        view.assert_refused("ana", build_issue(1), "not_owner")
            .contains("count it")
    );
    view.write("ana", build_count(20));
    view.run_planners(&["admin", "ana"]);
    assert_eq!(view.get_row(["north", "rice", ""]).reserved, 20);
}

#[test]
fn restored_holder_flags_the_row_of_its_named_reservation_once() {
    let mut view = View::new();
    view.enrol_device("bo", 1);
    view.write("admin", build_protection(true));
    view.run_planners(&["bo"]);
    view = view.with_stock(10);
    view.start_periods(1);
    view.write(
        "admin",
        build_stock(
            "reserve",
            json!({"reservation": "clinic", "quantity": 10, "holder": "bo"}),
        ),
    );
    view.start_periods(1);
    view.writer_role_start = 2;
    view.run_planners(&["bo"]);
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
    view.write("ana", build_count(4));
    view.run_planners(&["bo"]);
    assert_eq!(view.get_exact_balances(), [4, 0]);
}

#[test]
#[should_panic(expected = "the units have two spenders")]
fn known_issue_an_offline_device_that_was_moved_issues_newly_protected_stock() {
    let mut view = build_camp();
    view.join_device("visitor", 3, Some("north"));
    let mut offline_view = view.clone();
    move_to_south(&mut view, "visitor");
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana", "bo"]);
    let is_accepted =
        |view: &mut View, writer| view.force(writer, build_issue(50)).0.refusal.is_none();
    let are_shares_spent = is_accepted(&mut view, "ana") && is_accepted(&mut view, "bo");
    assert!(
        !are_shares_spent || !is_accepted(&mut offline_view, "visitor"),
        "the units have two spenders"
    );
}

#[test]
fn device_that_loses_data_before_its_acknowledgement_flags_the_row() {
    let mut view = build_camp();
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana"]);
    view.start_periods(1);
    view.writer_role_start = 1;
    view.run_planners(&["bo"]);
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
}

#[test]
fn protection_waits_for_a_device_that_its_writer_had_not_seen() {
    let mut view = build_camp();
    let protection = view.write_offline("admin", build_protection(true));
    view.start_periods(1);
    view.join_device("cy", 3, Some("north"));
    assert_eq!(view.merge(&protection), APPLIED);
    view.run_planners(&["admin", "ana", "bo"]);
    assert!(
        view.assert_refused("ana", build_issue(1), "not_owner")
            .contains("`cy`")
    );
    view.run_planners(&["admin", "cy"]);
    view.write("ana", build_issue(33));
}

#[test]
fn protection_waits_for_a_hub_that_gets_shares() {
    let mut view = View::new().with_stock(100);
    view.enrol_device("hub", 1);
    let hub = Member {
        roles: [Role::Writer, Role::Confirmer].into(),
        ..view.membership.find_member("hub").unwrap().clone()
    };
    view.membership = view.membership.apply(&[Change::Put(hub)], 0).unwrap();
    view.write("admin", build_protection(true));
    view.run_planners(&["admin"]);
    assert!(
        view.assert_refused("admin", build_issue(1), "not_owner")
            .contains("`hub`")
    );
    view.run_planners(&["admin", "hub"]);
    view.write("hub", build_issue(50));
}

#[test]
fn removal_of_a_requester_that_lacks_the_protection_flags_the_row() {
    let mut view = View::new().with_stock(100);
    for seed in 1..=70 {
        view.enrol_device(&format!("tablet-{seed}"), seed);
    }
    view.write("admin", build_protection(true));
    let writer = view.build_writer("tablet-1");
    let plan = Ledger.plan_requests(&view.replay, &view.membership, &writer, Some("north"), &[]);
    assert_eq!(
        view.merge(&view.sign_bytes("tablet-1", plan.unwrap().remove(0))),
        APPLIED
    );
    view.start_periods(1);
    view.enrol_device("tablet-1", 71);
    view.run_planners(&["tablet-1", "admin"]);
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
}

#[test]
fn protection_waits_for_a_device_that_has_stopped_being_a_holder() {
    for site in [Some("north"), None] {
        let mut view = View::new().with_stock(100);
        view.join_device("bo", 2, site);
        view.write("admin", build_protection(true));
        view.start_periods(1);
        view.join_device("ana", 1, Some("north"));
        if site.is_some() {
            view.write(
                "admin",
                json!({"type": "member.set_sites", "member": "bo", "sites": ["south"]}),
            );
        }
        view.run_planners(&["admin", "ana"]);
        assert!(
            view.assert_refused("ana", build_issue(1), "not_owner")
                .contains("`bo`")
        );
        view.run_planners(&["admin", "bo"]);
        view.write("ana", build_issue(100));
    }
}

fn move_to_south(view: &mut View, member: &str) {
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": member, "sites": ["south"]}),
    );
}

#[test]
fn protection_waits_for_each_writer_that_may_use_the_site() {
    for roles in [[Role::Writer; 2], [Role::Writer, Role::Confirmer]] {
        let mut view = build_camp();
        view.enrol_device("visitor", 3);
        let visitor = Member {
            roles: roles.into(),
            ..view.membership.find_member("visitor").unwrap().clone()
        };
        view.membership = view.membership.apply(&[Change::Put(visitor)], 0).unwrap();
        let offline_issue = view.write_offline("visitor", build_issue(50));
        view.write("admin", build_protection(true));
        view.run_planners(&["admin", "ana", "bo"]);
        assert!(
            view.assert_refused("ana", build_issue(1), "not_owner")
                .contains("`visitor`")
        );
        assert_eq!(view.merge(&offline_issue), APPLIED);
        view.run_planners(&["admin", "visitor"]);
        view.assert_refused("ana", build_issue(26), "not_owner");
        view.write("ana", build_issue(25));
    }
}

#[test]
fn moved_device_that_loses_data_before_its_acknowledgement_flags_its_former_site() {
    let mut view = build_camp();
    view.write("admin", build_protection(true));
    move_to_south(&mut view, "bo");
    view.start_periods(1);
    view.writer_role_start = 1;
    view.run_planners(&["bo"]);
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
}

#[test]
fn protection_waits_for_a_moved_device_that_its_writer_had_not_seen() {
    let mut view = build_camp();
    let protection = view.write_offline("admin", build_protection(true));
    view.start_periods(1);
    view.join_device("cy", 3, Some("north"));
    assert_eq!(view.merge(&protection), APPLIED);
    move_to_south(&mut view, "cy");
    view.run_planners(&["admin", "ana", "bo"]);
    assert!(
        view.assert_refused("ana", build_issue(1), "not_owner")
            .contains("`cy`")
    );
    view.run_planners(&["admin", "cy"]);
    view.write("ana", build_issue(50));
}

#[test]
fn late_delivery_that_a_removed_or_wiped_device_may_have_issued_needs_a_recount() {
    for is_removed in [true, false] {
        let mut view = build_camp();
        let receipt = build_stock("receive", json!({"lot": "A", "quantity": 40}));
        let late_receipt = view.write_offline("ana", receipt.clone());
        view.write("admin", build_protection(true));
        view.start_periods(1);
        if is_removed {
            view.join_device("bo", 3, Some("south"));
        } else {
            view.writer_role_start = 1;
            view.run_planners(&["bo"]);
            view.writer_role_start = 0;
        }
        view.run_planners(&["admin", "ana"]);
        view.write("ana", build_count(100));

        let mut view_with_new_receipt = view.clone();
        view_with_new_receipt.write("ana", receipt);
        assert!(!(view_with_new_receipt.get_row(["north", "rice", "A"])).needs_recount());
        assert_eq!(view.merge(&late_receipt), APPLIED);
        assert!(view.get_row(["north", "rice", "A"]).needs_recount());
    }
}

#[test]
fn protection_does_not_wait_at_a_site_that_never_had_the_item() {
    let mut view = View::new();
    view.join_device("ana", 1, Some("north"));
    view.enrol_device("laptop", 2);
    for index in 0..400 {
        let fields = json!({"site": format!("camp-{index}"), "quantity": 1});
        view.write("admin", build_stock("receive", fields));
    }
    view.write("admin", build_protection(true));
    view.write("admin", build_stock("receive", json!({"quantity": 100})));
    view.run_planners(&["admin", "ana"]);
    view.write("ana", build_issue(1));
    let issue = build_stock("issue", json!({"site": "camp-399", "quantity": 1}));
    assert!(
        view.assert_refused("admin", issue, "not_owner")
            .contains("`laptop`")
    );
}

#[test]
fn protection_does_not_wait_for_a_member_that_was_enrolled_after_its_confirmation() {
    let mut view = View::new().with_stock(100);
    view.join_device("ana", 1, Some("north"));
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "ana"}),
    );
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana"]);
    view.write("ana", build_issue(1));
    let laptop = Member {
        name: "laptop".into(),
        key: kumo_log::Keypair::from_seed([2; 32]).public_key(),
        roles: [Role::Writer].into(),
    };
    let changes = [Change::Put(laptop), Change::Remove("laptop".into())];
    for (change, checkpoint_count) in changes.into_iter().zip(1..) {
        view.membership = view.membership.apply(&[change], checkpoint_count).unwrap();
        view.run_planners(&["admin", "ana"]);
        view.write("ana", build_issue(1));
    }
}

#[test]
fn protection_waits_for_a_device_whose_stock_its_writer_had_not_seen() {
    for site in [Some("north"), None] {
        let mut view = View::new();
        view.join_device("ana", 1, site);
        view.join_device("bo", 2, site);
        let mut offline_view = view.clone();
        let receipt = offline_view.write("bo", build_stock("receive", json!({"quantity": 100})));
        view.write("admin", build_protection(true));
        assert_eq!(view.merge(&receipt), APPLIED);
        view.run_planners(&["admin", "ana"]);
        for writer in ["admin", "ana"] {
            let message = view.assert_refused(writer, build_issue(1), "not_owner");
            assert!(message.contains("`bo`"), "{message}");
        }
        assert_eq!(
            view.merge(&offline_view.write("bo", build_issue(40))),
            APPLIED
        );
        view.run_planners(&["admin", "ana", "bo"]);
        view.write("ana", build_issue(20));
    }
}

#[test]
fn protection_waits_for_a_device_that_knows_a_collected_row() {
    let mut view = build_camp();
    view.write("ana", build_issue(100));
    view.start_periods(2);
    assert_eq!(view.get_value(Table::Stock, &["north", "rice", ""]), None);
    view.write("admin", build_protection(true));
    view.write("admin", build_stock("receive", json!({"quantity": 100})));
    view.run_planners(&["admin", "ana"]);
    let message = view.assert_refused("ana", build_issue(1), "not_owner");
    assert!(message.contains("`bo`"), "{message}");
}

#[test]
fn device_that_loses_data_and_then_becomes_the_owner_spends_only_after_a_count() {
    let mut view = build_camp();
    view.write("admin", build_protection(true));
    view.run_planners(&["admin", "ana"]);
    view.start_periods(1);
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "bo"}),
    );
    view.run_planners(&["admin"]);
    view.writer_role_start = 1;
    view.assert_refused("bo", build_issue(1), "not_owner");
    view.run_planners(&["bo"]);
    view.write("bo", build_count(40));
    view.write("bo", build_issue(40));
}

#[test]
fn protection_waits_for_a_visitor_whose_stock_its_writer_had_not_seen() {
    for is_receipt_first in [true, false] {
        let mut view = View::new();
        view.join_device("ana", 1, Some("north"));
        view.enrol_device("visitor", 2);
        let receipt =
            view.write_offline("visitor", build_stock("receive", json!({"quantity": 100})));
        let protection = view.write_offline("admin", build_protection(true));
        let mut entries = [&protection, &receipt];
        entries.rotate_left(is_receipt_first.into());
        assert_eq!(entries.map(|entry| view.merge(entry)), [APPLIED; 2]);
        view.run_planners(&["ana", "admin"]);
        let message = view.assert_refused("ana", build_issue(1), "not_owner");
        assert!(message.contains("`visitor`"), "{message}");
        view.run_planners(&["visitor", "admin"]);
        view.write("ana", build_issue(100));
    }
}

/// Returns a view in which `visitor` lacks the protection, and `north` has had no division. It has the receipt of
/// `unseen_quantity` by `visitor`, and an empty row of the lot `new` that started under the protection two periods ago.
fn build_site_with_collected_row(unseen_quantity: Option<u64>) -> View {
    let mut view = View::new();
    view.join_device("ana", 1, Some("north"));
    view.enrol_device("visitor", 2);
    let protection = view.write_offline("admin", build_protection(true));
    if let Some(quantity) = unseen_quantity {
        view.write(
            "visitor",
            build_stock("receive", json!({"quantity": quantity})),
        );
    }
    assert_eq!(view.merge(&protection), APPLIED);
    view.write(
        "admin",
        build_stock("count", json!({"counted": 0, "lot": "new"})),
    );
    view.start_periods(2);
    assert_eq!(
        view.get_value(Table::Stock, &["north", "rice", "new"]),
        None
    );
    view
}

#[test]
fn collected_row_does_not_hide_stock_that_precedes_the_protection() {
    let mut view = build_site_with_collected_row(Some(100));
    view.run_planners(&["ana", "admin"]);
    let message = view.assert_refused("ana", build_issue(1), "not_owner");
    assert!(message.contains("`visitor`"), "{message}");
}

#[test]
fn row_that_starts_twice_under_the_protection_waits_for_no_visitor() {
    let mut view = build_site_with_collected_row(None);
    let fields = json!({"quantity": 10, "lot": "new"});
    view.write("admin", build_stock("receive", fields.clone()));
    view.run_planners(&["ana", "admin"]);
    view.write("ana", build_stock("issue", fields));
}

#[test]
fn receipt_without_the_protection_restarts_the_wait_of_its_site() {
    for is_division_first in [true, false] {
        let mut view = View::new();
        view.join_device("ana", 1, Some("north"));
        view.join_device("bo", 2, Some("north"));
        let receipt = view.write_offline("bo", build_stock("receive", json!({"quantity": 100})));
        view.write("admin", build_protection(true));
        view.write("admin", build_stock("receive", json!({"quantity": 10})));
        view.confirm_entries();
        let division = json!({"type": "escrow.divide", "site": "north", "item": "rice", "shares": [{"holder": "ana", "quantity": 10}]});
        let bytes = kumo_ledger::parse_recorded_operation(division.to_string().as_bytes());
        let mut division = view.sign_bytes("admin", bytes.unwrap());
        assert_eq!(division.refusal.take(), None);
        let mut entries = [&receipt, &division];
        entries.rotate_left(is_division_first.into());
        assert_eq!(entries.map(|entry| view.merge(entry)), [APPLIED; 2]);
        view.run_planners(&["admin"]);
        view.write_offline("ana", build_issue(10));
        view.assert_refused("ana", build_issue(11), "not_owner");
        view.run_planners(&["bo", "ana", "admin"]);
        view.write("ana", build_issue(55));
    }
}

#[test]
fn wiped_owner_flags_only_the_stock_that_precedes_its_loss() {
    let mut view = View::new();
    view.enrol_device("bo", 1);
    view.write("admin", build_protection(true));
    view.set_escrow_owner("bo");
    view.run_planners(&["bo"]);
    view.start_periods(1);
    view = view.with_stock(10);
    view.start_periods(1);
    view.write(
        "admin",
        build_stock("receive", json!({"quantity": 50, "lot": "new"})),
    );
    view.writer_role_start = 2;
    view.run_planners(&["bo"]);
    view.assert_refused("bo", build_issue(1), "not_owner");
    view.write(
        "bo",
        build_stock("issue", json!({"quantity": 1, "lot": "new"})),
    );
}
