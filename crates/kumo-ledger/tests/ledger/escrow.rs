//! The owner of protected stock, and overrides.

use kumo_ledger::rows::{RecountCauses, StockKey, format_share_name};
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
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "ana"}),
    );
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
#[should_panic(expected = "one unit has two spenders")]
fn known_issue_an_offline_owner_and_its_successor_take_the_same_unit() {
    let mut view = protect_rice(1);
    let issue = build_stock("issue", json!({"quantity": 1, "completed": true}));
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "bo"}),
    );
    let offline_issue = view.write_offline("bo", issue.clone());
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "escrow_owner": "ana"}),
    );
    view.write("ana", issue);
    view.merge(&offline_issue);
    assert_eq!(view.get_state("north").0, 0, "one unit has two spenders");
}
