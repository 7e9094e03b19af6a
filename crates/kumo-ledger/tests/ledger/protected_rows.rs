//! What the entries of a member that has lost its site or its role do to protected stock.

use kumo_ledger::rows::{RecountCauses, StockKey, format_share_name};
use kumo_ledger::{parse_operation, parse_recorded_operation};
use serde_json::{Value, json};

use crate::fixture::*;

/// Returns a view in which `bo` has a share of 6 of 10 protected units.
fn build_view(rules_version: u32) -> View {
    let mut view = View::with_version(rules_version).with_stock(10);
    let share = format_share_name(
        b"bo",
        StockKey {
            site: b"north",
            item: b"rice",
            lot: b"",
        },
    );
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.write(
        "admin",
        build_stock(
            "reserve",
            json!({"reservation": share, "quantity": 6, "holder": "bo"}),
        ),
    );
    view.confirm_entries();
    view
}

fn limit_to_south(view: &mut View, member: &str) {
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": member, "sites": ["south"]}),
    );
}

fn build_override() -> Value {
    build_stock("issue", json!({"quantity": 1, "override_escrow": true}))
}

#[test]
fn guaranteed_issue_applies_after_its_writer_has_lost_the_site() {
    for (rules_version, outcome) in [(5, "site_not_allowed"), (6, APPLIED)] {
        let mut view = build_view(rules_version);
        let [issue, cloned_issue] = [(); 2].map(|()| view.write_offline("bo", build_issue(4)));
        limit_to_south(&mut view, "bo");
        view.assert_refused("bo", build_issue(1), "site_not_allowed");
        assert_eq!(
            view.clone().force("bo", build_issue(1)).1,
            "site_not_allowed"
        );
        assert_eq!(view.merge(&issue), outcome);
        assert_eq!(view.merge(&cloned_issue), "site_not_allowed");
    }
}

#[test]
fn override_of_a_removed_member_stops_the_row_of_its_site() {
    let mut view = build_view(6);
    let issue = view.write_offline("ana", build_override());
    view.revoked_writer = Some("ana");
    assert_eq!(view.merge(&issue), "writer_revoked");
    view.assert_refused("bo", build_issue(1), "not_owner");
}

#[test]
fn removed_key_stops_no_protected_row_of_another_site() {
    let mut view = build_view(6);
    let request = build_stock("receive", json!({"quantity": 1, "requests_recount": true}));
    // Only a forger signs these, on rows without the limit that the key has had since its enrolment.
    let mut forged_view = view.clone();
    forged_view.enrol_device("ana", 1);
    let entries = [build_override(), build_count(0), request]
        .map(|operation| forged_view.write_offline("ana", operation));
    view.join_device("ana", 1, Some("south"));
    let draw = view.write_offline("bo", build_issue(1));
    limit_to_south(&mut view, "bo");
    view.revoked_writer = Some("ana");
    for entry in entries {
        assert_eq!(view.merge(&entry), "writer_revoked");
        assert_eq!(view.get_state("north"), (10, RecountCauses::empty()));
    }
    view.revoked_writer = Some("bo");
    view.merge(&draw);
    assert!(
        view.get_state("north")
            .1
            .contains(RecountCauses::REJECTED_ENTRY)
    );
}

#[test]
fn count_that_has_missed_the_release_of_a_removed_holder_clears_no_flag() {
    let mut view = build_view(6);
    let count = view.write_offline("ana", build_count(10));
    view.revoked_writer = Some("bo");
    let share = format_share_name(
        b"bo",
        StockKey {
            site: b"north",
            item: b"rice",
            lot: b"",
        },
    );
    view.write(
        "admin",
        json!({"type": "stock.release", "reservation": share}),
    );
    view.merge(&count);
    view.assert_refused("admin", build_issue(1), "not_owner");
}

#[test]
fn only_a_node_under_rules_6_requests_a_recount_without_a_movement() {
    let json = build_stock("adjust", json!({"delta": 0, "requests_recount": true})).to_string();
    assert!(parse_operation(json.as_bytes()).is_err());
    for (rules_version, outcome) in [(5, "malformed"), (6, APPLIED)] {
        let mut view = build_view(rules_version);
        limit_to_south(&mut view, "admin");
        let request = view.sign_bytes("admin", parse_recorded_operation(json.as_bytes()).unwrap());
        assert_eq!(view.merge(&request), outcome);
        assert_eq!(
            view.get_row(["north", "rice", ""]).needs_recount(),
            outcome == APPLIED
        );
    }
}

#[test]
fn rejected_count_of_a_holder_that_lost_its_site_and_its_role_flags_the_row() {
    for is_released in [false, true] {
        let mut view = build_view(6);
        let count = view.write_offline("bo", build_count(0));
        limit_to_south(&mut view, "bo");
        view.revoked_writer = Some("bo");
        if is_released {
            let share = format_share_name(
                b"bo",
                StockKey {
                    site: b"north",
                    item: b"rice",
                    lot: b"",
                },
            );
            view.write(
                "admin",
                json!({"type": "stock.release", "reservation": share}),
            );
        }
        view.merge(&count);
        assert!(
            view.get_state("north")
                .1
                .contains(RecountCauses::REJECTED_ENTRY)
        );
    }
}

#[test]
fn release_of_a_removed_holder_stops_the_others_only_if_the_row_has_a_deficit() {
    for counted in [10, 6] {
        let mut view = build_view(6);
        let [own_share, removed_share] = [&b"ana"[..], b"bo"].map(|name| {
            format_share_name(
                name,
                StockKey {
                    site: b"north",
                    item: b"rice",
                    lot: b"",
                },
            )
        });
        view.write(
            "admin",
            build_stock(
                "reserve",
                json!({"reservation": own_share, "quantity": 4, "holder": "ana"}),
            ),
        );
        view.write("admin", build_count(counted));
        view.revoked_writer = Some("bo");
        view.write(
            "admin",
            json!({"type": "stock.release", "reservation": removed_share}),
        );
        assert_eq!(
            view.force("ana", build_issue(4)).0.refusal.is_some(),
            counted < 10
        );
    }
}

#[test]
fn share_that_a_restore_made_obsolete_flags_its_row_while_the_protection_is_off() {
    let mut view = build_view(6);
    let build_protection =
        |is_protected| json!({"type": "item.set", "item": "rice", "protected": is_protected});
    view.write("admin", build_protection(false));
    view.writer_role_start = 1;
    let stock = StockKey {
        site: b"north",
        item: b"rice",
        lot: b"",
    };
    view.write(
        "bo",
        json!({"type": "stock.release", "reservation": format_share_name(b"bo", stock)}),
    );
    view.writer_role_start = 0;
    view.write("admin", build_protection(true));
    assert!(
        view.assert_refused("admin", build_issue(10), "not_owner")
            .contains("count it")
    );
}

fn build_reservation(name: &str) -> Value {
    build_stock(
        "reserve",
        json!({"reservation": name, "quantity": 4, "holder": "bo"}),
    )
}

#[test]
fn reservation_of_rules_5_is_obsolete_after_a_loss_that_follows_the_raise() {
    let mut view = build_view(5);
    view.enrol_device("bo", 1);
    view.write("admin", build_reservation("clinic"));
    view.raise_rules();
    view.membership = (view
        .membership
        .apply(&[kumo_chain::Change::SetRulesVersion(6)], 5))
    .unwrap();
    let draw = build_stock("issue", json!({"quantity": 4, "reservation": "clinic"}));
    view.writer_role_start = 4;
    view.write_offline("bo", draw.clone());
    view.writer_role_start = 6;
    view.assert_refused("bo", draw, "not_owner");
}

#[test]
fn goods_that_a_restored_owner_may_have_seen_need_a_recount_whenever_they_are_merged() {
    for operation in [
        build_stock("receive", json!({"quantity": 100})),
        build_count(100),
    ] {
        let mut view = View::new();
        view.enrol_device("bo", 1);
        view.write(
            "admin",
            json!({"type": "item.set", "item": "rice", "protected": true}),
        );
        let late_entry = view.write_offline("bo", operation.clone());
        view.start_periods(1);
        view.writer_role_start = 1;
        view.run_planners(&["admin"]);
        let mut informed_view = view.clone();
        informed_view.write("bo", operation);
        assert_eq!(informed_view.get_exact_balances(), [100, 0]);
        assert_eq!(view.merge(&late_entry), APPLIED);
        assert_eq!(view.get_state("north"), (100, RecountCauses::REQUESTED));
    }
}

#[test]
fn grant_of_a_longer_merged_chain_is_obsolete_after_a_loss() {
    let mut view = build_view(6);
    let mut abandoned_view = view.clone();
    abandoned_view.start_periods(200);
    let grant = abandoned_view.write("admin", build_reservation("clinic"));
    view.enrol_device("bo", 1);
    view.membership = (view
        .membership
        .apply(&[kumo_chain::Change::SetRulesVersion(6)], 0))
    .unwrap();
    view.is_merging_chain = true;
    assert_eq!(view.merge(&grant), APPLIED);
    view.is_merging_chain = false;
    view.writer_role_start = 11;
    view.assert_refused(
        "bo",
        build_stock("issue", json!({"quantity": 4, "reservation": "clinic"})),
        "not_owner",
    );
}

#[test]
fn receipt_of_a_removed_member_is_a_conflict_and_stops_no_holder() {
    let mut view = build_view(6);
    let receipt = view.write_offline("ana", build_stock("receive", json!({"quantity": 5})));
    view.revoked_writer = Some("ana");
    assert_eq!(view.merge(&receipt), "writer_revoked");
    assert!(view.is_conflict(&receipt));
    view.write("bo", build_issue(6));
}

#[test]
fn count_that_saw_a_rejected_release_takes_no_missed_issue_for_it() {
    let mut view = build_view(6);
    let issue = view.write_offline("bo", build_issue(6));
    view.revoked_writer = Some("bo");
    let stock = StockKey {
        site: b"north",
        item: b"rice",
        lot: b"",
    };
    let mut admin_view = view.clone();
    let release = admin_view.write(
        "admin",
        json!({"type": "stock.release", "reservation": format_share_name(b"bo", stock)}),
    );
    let count = admin_view.write("admin", build_count(10));
    assert_eq!(
        [issue, release, count].map(|entry| view.merge(&entry)),
        ["writer_revoked", "not_found", APPLIED]
    );
    assert!(view.get_row(["north", "rice", ""]).needs_recount());
}
