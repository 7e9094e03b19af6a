//! Site rights, holds, expiry and the catalogue.

use serde_json::{Value, json};

use crate::fixture::*;

fn build_hold(name: &str, lot: &str) -> Value {
    json!({"type": "lot.hold", "hold": name, "item": "rice", "lot": lot})
}

#[test]
fn only_an_admin_sets_policies() {
    for operation in [
        build_hold("recall", ""),
        json!({"type": "lot.release", "hold": "recall"}),
        json!({"type": "lot.set", "item": "rice", "expires_on": "2027-01-01"}),
        json!({"type": "item.set", "item": "rice"}),
        json!({"type": "site.set", "site": "north"}),
        json!({"type": "member.set_sites", "member": "ana"}),
    ] {
        assert_eq!(View::new().force("ana", operation).1, "not_owner");
    }
}

#[test]
fn entry_for_another_site_is_a_conflict_that_only_others_can_correct() {
    let mut view = View::new().with_stock(10);
    let issue = view.write_offline(
        "bo",
        build_stock("issue", json!({"quantity": 3, "completed": true})),
    );
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": "bo", "sites": ["south", "east"]}),
    );
    assert_eq!(
        (view.merge(&issue), view.is_conflict(&issue)),
        ("site_not_allowed", true)
    );
    let reserve = build_stock("reserve", json!({"reservation": "r", "quantity": 1}));
    for operation in [
        build_decision("conflict.correct", &issue),
        build_decision("conflict.resolve", &issue),
        build_count(0),
        reserve,
    ] {
        view.assert_refused("bo", operation, "site_not_allowed");
    }
    view.write("admin", build_decision("conflict.correct", &issue));
    view.write("ana", build_handoff("offer", "WB-1", 2));
    view.assert_refused(
        "bo",
        build_handoff_end("cancel", "WB-1"),
        "site_not_allowed",
    );
    view.write("bo", build_handoff_end("accept", "WB-1"));
    view.write(
        "admin",
        json!({"type": "member.set_sites", "member": "bo", "sites": []}),
    );
    view.assert_refused(
        "bo",
        build_stock("issue", json!({"site": "south", "quantity": 1})),
        "site_not_allowed",
    );
    view.write("admin", json!({"type": "member.set_sites", "member": "bo"}));
    view.write("bo", build_issue(1));
    assert_eq!(
        (view.get_exact_balances(), view.list_tables()),
        ([4, 2], "RXss".into())
    );
}

#[test]
fn lot_is_held_until_each_hold_is_released() {
    let mut view = View::new().with_stock(10);
    let [claim, completed] = [false, true].map(|flag| {
        view.write_offline(
            "bo",
            build_stock("issue", json!({"quantity": 1, "completed": flag})),
        )
    });
    view.write(
        "admin",
        build_batch([build_hold("recall", ""), build_hold("audit", "")]),
    );
    view.assert_refused("admin", build_hold("audit", "B"), "already_exists");
    assert_eq!(
        [view.merge(&claim), view.merge(&completed)],
        ["lot_held", APPLIED]
    );
    view.write("ana", build_stock("adjust", json!({"delta": -1})));
    for hold in ["recall", "audit"] {
        view.assert_refused("ana", completed.to_json(), "lot_held");
        view.write("admin", json!({"type": "lot.release", "hold": hold}));
    }
    view.write("ana", build_issue(8));
    assert_eq!(view.list_tables(), "Ts");
}

#[test]
fn a_hold_stops_the_other_spellings_of_its_lot() {
    let mut view = View::new();
    let build_movement = |kind, lot| build_stock(kind, json!({"lot": lot, "quantity": 1}));
    view.write("ana", build_movement("receive", "ab-17"));
    view.write("admin", build_hold("recall", "AB-17"));
    for lot in ["ab-17", "AB17", "0AB 17"] {
        view.write("ana", build_movement("receive", lot));
        view.assert_refused("ana", build_movement("issue", lot), "lot_held");
        let fields = json!({"lot": lot, "quantity": 1, "reservation": "ward"});
        view.assert_refused("ana", build_stock("reserve", fields), "lot_held");
    }
    let first_expiring = build_stock("issue", json!({"quantity": 1, "first_expiring": true}));
    view.assert_refused("ana", first_expiring, "insufficient_stock");
    view.write(
        "ana",
        build_stock("adjust", json!({"lot": "ab-17", "delta": -1})),
    );

    for (lot, date) in [
        ("AB-17", "2030-01-01"),
        ("ab-17", "2030-01-01"),
        ("AB17", "2031-01-01"),
    ] {
        view.write(
            "admin",
            json!({"type": "lot.set", "item": "rice", "lot": lot, "expires_on": date}),
        );
    }
    view.write("ana", build_movement("issue", "AB17"));
    view.assert_refused("ana", build_movement("issue", "ab-17"), "lot_held");
    let release = json!({"type": "lot.release", "hold": "recall"});
    view.write(
        "admin",
        build_batch([release, build_movement("issue", "ab-17")]),
    );
}

/// Returns a view with 10 of each lot. `old` expired yesterday, and `held` is on hold.
fn create_lots() -> View {
    let mut view = View::new().with_stock(10);
    for (lot, date) in [
        ("old", "2027-01-08"),
        ("today", "2027-01-09"),
        ("held", "2027-01-10"),
        ("later", "2028-02-29"),
    ] {
        view.write(
            "ana",
            build_stock("receive", json!({"lot": lot, "quantity": 10})),
        );
        view.write(
            "admin",
            json!({"type": "lot.set", "item": "rice", "lot": lot, "expires_on": date}),
        );
    }
    view.write("admin", build_hold("recall", "held"));
    view
}

#[test]
fn only_the_precheck_enforces_expiry() {
    let mut view = create_lots();
    let issue = build_stock("issue", json!({"lot": "old", "quantity": 1}));
    assert!(
        view.assert_refused("ana", issue.clone(), "lot_expired")
            .contains("expired on 2027-01-08")
    );
    assert_eq!(view.force("ana", issue).1, APPLIED);
    view.write(
        "ana",
        build_stock("adjust", json!({"lot": "old", "delta": -9})),
    );
}

#[test]
fn node_selects_the_usable_lots_that_expire_first() {
    let mut view = create_lots();
    let build = |quantity| {
        build_stock(
            "issue",
            json!({"quantity": quantity, "first_expiring": true}),
        )
    };
    view.assert_refused("ana", build(31), "insufficient_stock");
    View::new().assert_refused("ana", build(1), "insufficient_stock");
    view.write("ana", build(13));
    let balances = ["old", "today", "held", "later", ""]
        .map(|lot| view.get_row(["north", "rice", lot]).balance);
    assert_eq!(balances, [10, 0, 10, 7, 10]);
}

#[test]
fn catalogue_refuses_new_names_and_suggests_similar_ones() {
    let mut view = View::new().with_stock(10);
    let receive =
        |site, item| json!({"type": "stock.receive", "site": site, "item": item, "quantity": 1});
    view.write(
        "admin",
        json!({"type": "item.set", "item": "morphine", "protected": true}),
    );
    view.write(
        "admin",
        json!({"type": "site.set", "site": "depot", "escrow_owner": "hub"}),
    );
    view.write("ana", receive("north", "nets"));
    view.write("admin", json!({"type": "item.set", "item": "insulin", "name": "Insulin 100 IU", "unit": "vial", "barcode": "0123"}));
    view.write(
        "admin",
        json!({"type": "site.set", "site": "north", "name": "North camp"}),
    );
    for item in ["insu", "Insuline"] {
        assert!(
            view.assert_refused("ana", receive("north", item), "unknown_item")
                .ends_with("did you mean `insulin`?")
        );
    }
    assert!(
        view.assert_refused("ana", receive("nroth", "insulin"), "unknown_site")
            .ends_with("did you mean `north`?")
    );
    assert!(
        view.assert_refused("ana", build_handoff("offer", "WB-1", 1), "unknown_site")
            .contains("no site `south`")
    );
    view.write(
        "ana",
        build_batch([
            receive("north", "insulin"),
            receive("depot", "morphine"),
            build_issue(10),
        ]),
    );
}

#[test]
fn a_new_name_that_mixes_alphabets_and_looks_like_another_is_refused() {
    let mut view = View::new().with_stock(10);
    let receive =
        |site, item| json!({"type": "stock.receive", "site": site, "item": item, "quantity": 1});
    view.write("ana", receive("north", "\u{432}\u{43e}\u{434}\u{430}"));
    for (site, item, reason) in [
        ("n\u{43e}rth", "rice", "unknown_site"),
        ("n\u{3bf}rth", "rice", "unknown_site"),
        ("north", "ric\u{435}", "unknown_item"),
        ("north", "\u{432}o\u{434}a", "unknown_item"),
    ] {
        let message = view.assert_refused("ana", receive(site, item), reason);
        assert!(message.contains("mixes alphabets"), "{message}");
    }
    // These look like no other name.
    view.write("ana", receive("north", "\u{3b2}carotene"));
    view.write("ana", receive("n\u{43e}r", "rice"));
    // A name with stock stays usable.
    view.has_precheck = false;
    view.write("ana", receive("n\u{43e}rth", "rice"));
    view.has_precheck = true;
    view.write("ana", receive("n\u{43e}rth", "salt"));
}

#[test]
fn a_new_name_that_looks_like_one_in_another_alphabet_is_refused() {
    let receive = |item| build_stock("receive", json!({"item": item, "quantity": 1}));
    for [first, second] in [
        ["cap", "\u{441}\u{430}\u{440}"],
        ["cap 10 mg", "\u{441}\u{430}\u{440} 10 mg"],
        ["AB-1", "\u{391}\u{392}-1"],
    ] {
        for (known_name, new_name) in [(first, second), (second, first)] {
            let mut view = View::new();
            view.write("ana", receive(known_name));
            let message = view.assert_refused("ana", receive(new_name), "unknown_item");
            assert!(message.contains(known_name), "{message}");
            view.has_precheck = false;
            view.write("ana", receive(new_name));
            view.has_precheck = true;
            view.write("ana", receive(new_name));
        }
    }
}

#[test]
fn the_refusal_of_a_completed_movement_names_each_refused_line() {
    let mut view = View::new().with_stock(10);
    for item in ["oil", "salt", "soap"] {
        view.write(
            "ana",
            build_stock("receive", json!({"item": item, "quantity": 10})),
        );
    }
    view.write(
        "admin",
        json!({"type": "lot.hold", "hold": "recall", "item": "salt"}),
    );
    let lines = [("rice", 11), ("oil", 1), ("salt", 11), ("soap", 12)]
        .map(|(item, quantity)| json!({"item": item, "quantity": quantity}));
    let issues = lines.clone().map(|mut line| {
        line["completed"] = true.into();
        build_stock("issue", line)
    });
    for operation in [
        json!({"type": "shipment.dispatch", "shipment": "S", "from": "north", "to": "camp", "lines": lines, "completed": true}),
        json!({"type": "batch", "operations": issues}),
    ] {
        let message = view.assert_refused("ana", operation, "insufficient_stock");
        let counts = ["rice", "oil", "salt", "soap"].map(|item| message.matches(item).count());
        assert_eq!(counts, [1, 0, 1, 1], "{message}");
    }
}

#[test]
fn the_catalogue_is_searched_for_similar_names_only_with_a_precheck() {
    let mut view = View::new();
    view.write(
        "admin",
        json!({"type": "item.set", "item": "insulin", "unit": "vial"}),
    );
    for has_precheck in [true, false] {
        view.has_precheck = has_precheck;
        let receipt = build_stock("receive", json!({"item": "insuline", "quantity": 1}));
        let message = view.assert_refused("ana", receipt, "unknown_item");
        assert_eq!(message.contains("did you mean"), has_precheck, "{message}");
    }
}
