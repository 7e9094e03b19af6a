//! A site limit belongs to a key, and the escrow of a site to a member that may use it.

use kumo_ledger::Ledger;
use kumo_ledger::query::{PageRequest, list_site_rights};
use kumo_ledger::rows::RecountCauses;
use kumo_view::Application;
use serde_json::{Value, json};

use crate::fixture::*;

fn build_limit(member: &str, site: &str) -> Value {
    json!({"type": "member.set_sites", "member": member, "sites": [site]})
}

fn build_protected_view() -> View {
    let mut view = View::new();
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view.with_stock(100)
}

/// Asserts that the precheck and the list of limits allow `bo` only at `expected_site`, or else at every site.
#[track_caller]
fn assert_site(view: &View, expected_site: Option<&str>) {
    for site in ["north", "south"] {
        let receipt = build_stock("receive", json!({"site": site, "quantity": 1}));
        let is_allowed = view.clone().force("bo", receipt).1 == APPLIED;
        assert_eq!(
            is_allowed,
            expected_site.is_none_or(|expected| expected == site),
            "{site}"
        );
    }
    let request = PageRequest {
        after: None,
        limit: 10,
    };
    let page = list_site_rights(&view.replay, &view.membership, request).unwrap();
    let sites = Vec::from_iter(page.items.into_iter().flat_map(|item| item.sites));
    assert_eq!(sites, Vec::from_iter(expected_site));
}

#[test]
fn late_limit_of_a_failed_join_moves_no_device() {
    for (seed, site) in [(2, Some("south")), (2, None), (1, Some("south"))] {
        let mut view = View::new();
        let late_entries = view.clone().start_join("bo", 1, Some("north"));
        view.join_device("bo", seed, site);
        view.merge(&late_entries[0]);
        assert_site(&view, site);
        assert!(!view.is_conflict(&late_entries[0]));
    }
}

#[test]
fn confirmed_limit_of_a_failed_join_binds_no_later_join() {
    for seed in [1, 2] {
        for site in [Some("south"), None] {
            let mut view = View::new();
            view.start_join("bo", 1, Some("north"));
            view.join_device("bo", seed, site);
            assert_site(&view, site);
        }
    }
}

#[test]
fn limit_applies_to_the_key_that_its_writer_saw_or_else_to_the_name() {
    let mut view = View::new();
    let name_limit = view.write_offline("admin-2", build_limit("bo", "north"));
    view.join_device("bo", 1, Some("south"));
    let key_limit = view.write_offline("admin-2", build_limit("bo", "north"));
    view.join_device("bo", 2, Some("south"));
    view.merge(&key_limit);
    assert_site(&view, Some("south"));
    view.merge(&name_limit);
    assert_site(&view, Some("north"));
    view.write("admin", json!({"type": "member.set_sites", "member": "bo"}));
    assert_site(&view, None);
}

#[test]
fn rules_5_limit_the_name() {
    let mut view = View::with_version(5);
    view.start_join("bo", 1, Some("north"));
    view.enrol_device("bo", 2);
    assert_site(&view, Some("north"));
    view.raise_rules();
    assert_site(&view, Some("north"));
}

#[test]
fn issue_of_a_removed_key_flags_its_row_whatever_sites_its_name_has() {
    for (first_site, is_moved) in [(Some("north"), false), (Some("north"), true), (None, true)] {
        let mut view = build_protected_view();
        view.join_device("bo", 1, first_site);
        view.run_planners(&["admin", "bo"]);
        let issue = view.write_offline("bo", build_issue(30));
        if is_moved {
            view.write("admin", build_limit("bo", "south"));
        }
        view.revoked_writer = Some("bo");
        let share = kumo_ledger::rows::format_share_name(
            b"bo",
            kumo_ledger::rows::StockKey {
                site: b"north",
                item: b"rice",
                lot: b"",
            },
        );
        view.write(
            "admin",
            json!({"type": "stock.release", "reservation": share}),
        );
        view.write("admin", build_count(100));
        view.revoked_writer = None;
        view.join_device("bo", 2, Some("south"));
        assert_eq!(view.merge(&issue), "writer_revoked");
        assert!(
            view.get_state("north")
                .1
                .contains(RecountCauses::REJECTED_ENTRY)
        );
    }
}

#[test]
fn correction_of_a_removed_keys_issue_draws_on_no_share_of_its_namesake() {
    let mut view = build_protected_view();
    view.join_device("bo", 1, Some("north"));
    view.run_planners(&["bo"]);
    let issue = view.write_offline(
        "bo",
        build_stock("issue", json!({"quantity": 30, "override_escrow": true})),
    );
    view.start_periods(1);
    view.join_device("bo", 2, Some("north"));
    view.run_planners(&["admin", "bo"]);
    assert_eq!(view.merge(&issue), "writer_revoked");
    for writer in ["admin", "bo"] {
        let mut view = view.clone();
        view.write(writer, build_decision("conflict.correct", &issue));
        let row = view.get_row(["north", "rice", ""]);
        assert_eq!((row.balance, row.reserved), (70, 100));
    }
}

#[test]
fn owner_that_has_lost_a_site_passes_it_on() {
    for owner in ["ana", "admin"] {
        let mut view = build_protected_view();
        view.join_device("ana", 1, Some("north"));
        view.join_device("bo", 2, Some("north"));
        if owner == "ana" {
            view.set_escrow_owner(owner);
        }
        view.write("admin", build_limit(owner, "south"));
        view.run_planners(&["admin", "ana", "bo"]);
        view.write_offline("bo", build_issue(50));
        view.write("admin", build_limit(owner, "north"));
        view.run_planners(&["admin", "ana", "bo"]);
        for writer in ["ana", "bo"] {
            view.write(writer, build_issue(50));
        }
    }
}

#[test]
fn late_limit_does_not_bind_its_own_key_after_a_join_without_sites() {
    let mut view = View::new();
    let late_entries = view.clone().start_join("bo", 1, Some("south"));
    view.start_join_with("bo", 1, None, true);
    view.enrol_device("bo", 1);
    view.merge(&late_entries[0]);
    let (_, outcome) = view.force("bo", build_stock("receive", json!({"quantity": 1})));
    assert_eq!(outcome, APPLIED, "the first invitation limits the device");
}

#[test]
fn late_limit_of_a_failed_join_replaces_no_later_limit_of_its_name() {
    for site in [None, Some("north")] {
        let mut view = View::new();
        let late_entries = view.clone().start_join_with("bo", 1, site, true);
        view.write("admin", build_limit("bo", "south"));
        view.enrol_device("bo", 1);
        view.merge(&late_entries[0]);
        assert_site(&view, Some("south"));
    }
}

#[test]
fn repeated_join_without_sites_keeps_the_limit_of_its_name() {
    let mut view = View::new();
    view.write("admin", build_limit("bo", "south"));
    view.start_join_with("bo", 1, None, true);
    view.enrol_device("bo", 1);
    assert_site(&view, Some("south"));
}

#[test]
fn new_key_gets_no_replaced_limit_of_its_name() {
    let mut view = View::new();
    view.write("admin", build_limit("bo", "north"));
    view.enrol_device("bo", 1);
    view.write("admin", build_limit("bo", "south"));
    view.enrol_device("bo", 2);
    assert_site(&view, None);
}

#[test]
fn limited_member_dates_no_lot_that_only_other_sites_have() {
    let mut view = View::new();
    view.join_device("bo", 2, Some("south"));
    let build_expiry =
        |lot| json!({"type": "lot.set", "item": "rice", "lot": lot, "expires_on": "2020-01-31"});
    let build_receipt =
        |site| build_stock("receive", json!({"site": site, "lot": "A", "quantity": 5}));
    view.write("admin", build_receipt("north"));
    let message = view.assert_refused("bo", build_expiry("A"), "site_not_allowed");
    assert!(message.contains("`north`"), "{message}");
    let (signed, writer) = (
        view.clone().force("bo", build_expiry("A")).0,
        view.build_writer("bo"),
    );
    let outcome = kumo_view::Outcome::Applied;
    assert!(
        Ledger
            .requires_precheck(&signed.bytes, outcome, &writer, &view.replay, &[])
            .unwrap()
    );

    view.write_offline("bo", build_expiry("B"));
    view.write_offline("ana", build_expiry("A"));
    view.write_offline(
        "bo",
        build_batch([build_expiry("A"), build_receipt("south")]),
    );
    view.write("bo", build_receipt("south"));
    view.write("bo", build_expiry("A"));
}
