//! The owner of protected stock, and overrides.

use kumo_ledger::rows::{
    ItemRow, RecountCauses, StockKey, Table, decode_record, format_share_name,
};
use serde_json::json;

use crate::fixture::*;

fn protect_rice(quantity: u64) -> View {
    let mut view = View::new().with_stock(quantity);
    view.write(
        "admin",
        json!({"type": "item.set", "item": "rice", "protected": true}),
    );
    view
}

#[test]
fn admin_that_protects_an_item_owns_it_at_sites_without_an_owner() {
    let mut view = protect_rice(1);
    view.assert_refused("ana", build_issue(1), "not_owner");
    view.write_offline("admin", build_issue(1));
    view.set_escrow_owner("ana");
    view.assert_refused("admin", build_issue(1), "not_owner");
    view.write("ana", build_issue(1));
}

#[test]
fn override_takes_other_shares_but_no_more_than_is_on_hand() {
    for writer in ["ana", "admin"] {
        let mut view = protect_rice(10);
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
            build_stock(
                "reserve",
                json!({"reservation": share, "quantity": 8, "holder": "bo"}),
            ),
        );
        view.confirm_entries();
        let draw = view.write_offline("bo", build_issue(8));
        let build_override = |quantity| {
            build_stock(
                "issue",
                json!({"quantity": quantity, "override_escrow": true}),
            )
        };
        view.assert_refused(writer, build_override(11), "insufficient_stock");
        view.write(writer, build_override(5));
        assert_eq!(view.merge(&draw), APPLIED);
        assert_eq!(view.get_state("north"), (-3, RecountCauses::SHORTFALL));
    }
}

#[test]
fn override_takes_no_reservation_of_an_unprotected_item() {
    let mut view = View::new().with_stock(10);
    view.write(
        "bo",
        build_stock("reserve", json!({"reservation": "r", "quantity": 8})),
    );
    view.assert_refused(
        "ana",
        build_stock("issue", json!({"quantity": 3, "override_escrow": true})),
        "insufficient_stock",
    );
}

#[test]
fn successor_spends_only_after_the_confirmed_transfer_of_the_offline_owner() {
    let mut view = protect_rice(2);
    view.set_escrow_owner("bo");
    let issue = build_stock("issue", json!({"quantity": 1, "completed": true}));
    let offline_issue = view.write_offline("bo", issue.clone());
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "ana"}),
    );
    let message = view.assert_refused("ana", issue.clone(), "not_owner");
    assert!(message.contains("previous escrow owner `bo`"), "{message}");
    assert_eq!(view.transfer_escrow("ana", ["bo", "ana"]), "not_owner");
    assert_eq!(view.transfer_escrow("admin", ["admin", "ana"]), "not_owner");

    view.merge(&offline_issue);
    assert_eq!(view.transfer_escrow("bo", ["bo", "ana"]), APPLIED);
    let reservation = build_stock("reserve", json!({"reservation": "r", "quantity": 1}));
    for (writer, operation) in [("bo", &issue), ("ana", &issue), ("ana", &reservation)] {
        view.assert_refused(writer, operation.clone(), "not_owner");
    }
    view.confirm_entries();
    view.write("ana", issue.clone());
    view.assert_refused("ana", issue, "insufficient_stock");
}

#[test]
fn catalogue_changes_keep_the_protection_and_the_owner() {
    let build_protection =
        |is_protected| json!({"type": "item.set", "item": "rice", "protected": is_protected});
    for owner in ["admin", "bo"] {
        let mut view = protect_rice(1);
        if owner != "admin" {
            view.set_escrow_owner(owner);
        }
        for operation in [
            json!({"type": "site.set", "site": "north", "name": "North"}),
            json!({"type": "item.set", "item": "rice", "name": "Rice"}),
            build_protection(true),
            build_batch([false, true].map(build_protection)),
        ] {
            view.write("admin-2", operation);
            view.write_offline(owner, build_issue(1));
            view.assert_refused("admin-2", build_issue(1), "not_owner");
        }
        let site = kumo_ledger::query::get_site(&view.replay, "north")
            .unwrap()
            .unwrap();
        assert_eq!(
            site.escrow_owner.as_deref(),
            Some(owner).filter(|&name| name != "admin")
        );
    }
}

#[test]
fn client_cannot_write_a_transfer() {
    let json =
        br#"{"type": "escrow.transfer", "site": "north", "previous_owner": "bo", "owner": "ana"}"#;
    let message = kumo_ledger::parse_operation(json).unwrap_err().to_string();
    assert!(message.contains("`site.set`"), "{message}");
}

#[test]
fn client_cannot_write_a_reconciliation_or_verify_a_clock() {
    let line = json!({"site": "north", "item": "rice", "delta": -60, "counts": 0, "flags": 0, "needs_recount": false});
    for operation in [
        json!({"type": "stock.reconcile", "period": 0, "lines": [line]}),
        json!({"type": "batch", "operations": [{"type": "clock.verify"}]}),
    ] {
        let error = kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap_err();
        assert!(error.to_string().contains("only by a node"), "{error}");
    }
}

#[test]
fn takeover_is_rejected_after_the_owner_has_renewed_its_row() {
    let mut view = protect_rice(1);
    view.set_escrow_owner("bo");
    assert_eq!(
        view.clone().transfer_escrow("admin", ["bo", "ana"]),
        APPLIED
    );
    view.start_periods(1);
    assert_eq!(view.transfer_escrow("bo", ["bo", "bo"]), APPLIED);
    assert_eq!(view.transfer_escrow("admin", ["bo", "ana"]), "not_owner");
}

#[test]
fn client_cannot_use_the_note_of_an_automatic_entry() {
    for (operation, note) in [
        (
            json!({"type": "item.set", "item": "rice", "name": "Rice"}),
            "automatic acknowledgement of the protection; it changes no item",
        ),
        (
            json!({"type": "member.set_sites", "member": "bo", "sites": ["north"]}),
            "automatic request for the shares of these sites; it sets no limit",
        ),
        (
            json!({"type": "stock.release", "reservation": "r"}),
            "automatic release of an unusable share",
        ),
    ] {
        let operation = merge_objects(operation, json!({"note": note}));
        let escaped_json = operation
            .to_string()
            .replace("automatic", "\\u0061utomatic");
        for json in [build_batch([operation]).to_string(), escaped_json] {
            let error = kumo_ledger::parse_operation(json.as_bytes()).unwrap_err();
            assert!(error.to_string().contains("note"), "{error}");
            kumo_ledger::parse_recorded_operation(json.as_bytes()).unwrap();
        }
    }
}

#[test]
fn change_of_only_the_protection_or_the_owner_keeps_the_catalogue_fields() {
    let mut view = View::new();
    let item = json!({"type": "item.set", "item": "rice"});
    let site = json!({"type": "site.set", "site": "north"});
    let fields = json!({"name": "Rice", "unit": "bag", "barcode": "B-17"});
    view.write(
        "admin",
        merge_objects(site.clone(), json!({"name": "North"})),
    );
    view.write("admin", merge_objects(site, json!({"escrow_owner": "ana"})));
    let site = kumo_ledger::query::get_site(&view.replay, "north").unwrap();
    assert_eq!(site.unwrap().name.as_deref(), Some("North"));

    let build_protection =
        |is_protected| merge_objects(item.clone(), json!({"protected": is_protected}));
    let batch = build_batch([merge_objects(item.clone(), fields), build_protection(true)]);
    for (operation, is_protected) in [(batch, true), (build_protection(false), false)] {
        view.write("admin", operation);
        let row: ItemRow<'_> =
            decode_record(view.get_value(Table::Item, &["rice"]).unwrap()).unwrap();
        assert_eq!(
            (row.is_protected, [row.name, row.unit, row.barcode]),
            (
                is_protected,
                ["Rice", "bag", "B-17"].map(|text| Some(text.as_bytes()))
            )
        );
    }
}

#[test]
fn claim_of_the_owner_applies_after_a_concurrent_count_that_includes_it() {
    let move_fields = json!({"type": "stock.move", "from": "north", "to": "south", "item": "rice", "quantity": 8});
    for claim in [build_issue(8), move_fields, build_handoff("offer", "h", 8)] {
        let mut view = protect_rice(10);
        view.set_escrow_owner("bo");
        let claim = view.write_offline("bo", claim);
        view.write("ana", build_count(2));
        assert_eq!(view.merge(&claim), APPLIED);
        assert!(
            view.get_state("north")
                .1
                .contains(RecountCauses::CONCURRENT)
        );
    }
}

#[test]
fn protected_line_of_the_owner_applies_beside_an_unprotected_one_after_a_concurrent_count() {
    for items in [["rice", "oil"], ["oil", "rice"]] {
        let mut view = protect_rice(10);
        view.set_escrow_owner("bo");
        view.write(
            "ana",
            build_stock("receive", json!({"item": "oil", "quantity": 10})),
        );
        let lines = items.map(|item| json!({"item": item, "quantity": 8}));
        let dispatch = json!({"type": "shipment.dispatch", "shipment": "trip-1", "from": "north", "to": "south", "lines": lines});
        let dispatch = view.write_offline("bo", dispatch);
        view.write("ana", build_count(2));
        let mut other_view = view.clone();
        assert_eq!(view.merge(&dispatch), APPLIED);
        other_view.write(
            "ana",
            build_stock("issue", json!({"item": "oil", "quantity": 5})),
        );
        assert_eq!(other_view.merge(&dispatch), "insufficient_stock");
    }
}

/// Unlike a draw on a reservation, it is rejected if its writer loses the site.
#[test]
fn issue_of_the_owner_is_not_guaranteed() {
    let mut view = protect_rice(10);
    view.set_escrow_owner("bo");
    assert!(!view.is_guaranteed(&view.write_offline("bo", build_issue(8))));
}
