//! Generated shipment names, and waybill numbers as labels.

use kumo_ledger::ShipmentCodeGenerator;
use kumo_ledger::query::{PageRequest, list_shipments};
use kumo_ledger::rows::RecountCauses;
use serde_json::json;

use crate::fixture::*;

fn generate_code(period: i64) -> String {
    ShipmentCodeGenerator::new(0x0123_4567_89ab).generate_code(period)
}

#[test]
fn each_wrong_digit_and_transposition_is_refused() {
    let (mut view, code) = (View::new(), generate_code(31).into_bytes());
    view.start_periods(32);
    let indexes = Vec::from_iter((3..code.len()).filter(|&index| code[index] != b'-'));
    let mut names = std::collections::BTreeSet::new();
    for &index in &indexes {
        for &digit in b"0123456789ABCDEFGHJKMNPQRSTVWXYZ" {
            let mut name = code.clone();
            name[index] = digit;
            names.insert(name);
        }
        for &other_index in &indexes {
            let mut name = code.clone();
            name.swap(index, other_index);
            names.insert(name);
        }
    }
    for name in names {
        let acceptance = build_handoff("accept", str::from_utf8(&name).unwrap(), 5);
        if name == code {
            view.write_offline("bo", acceptance);
        } else {
            let message = view.assert_refused("bo", acceptance, "not_found");
            assert!(message.contains("check digits"), "{message}");
        }
    }
}

#[test]
fn code_with_other_separators_or_another_length_is_refused() {
    let (mut view, code) = (View::new(), generate_code(0));
    let separated = ["", " ", "\u{2013}"].map(|separator| code.replace('-', separator));
    for name in separated
        .into_iter()
        .chain([code[..code.len() - 1].to_owned(), format!("{code}7")])
    {
        let message = view.assert_refused("bo", build_handoff("accept", &name, 5), "not_found");
        assert!(message.contains("does not have the form"), "{message}");
    }
    view.write("bo", build_handoff("accept", "KS-2027-0001234", 5));
}

#[test]
fn typed_code_is_received_early_without_a_flag() {
    let (mut view, code) = (View::new().with_stock(10), generate_code(5));
    view.start_periods(6);
    let typed_code = code.to_lowercase().replace('1', "l");
    assert!(typed_code.contains('l'));
    view.write("bo", build_handoff("accept", &typed_code, 4));
    assert_eq!(view.get_exact_balances(), [10, 4]);
    view.write("ana", build_handoff("offer", &code, 4));
    assert_eq!(
        (view.get_exact_balances(), view.list_tables()),
        ([6, 4], "Rss".into())
    );
}

#[test]
fn delivered_code_is_refused_with_any_quantity_at_any_age() {
    let (mut view, code) = (View::new().with_stock(1000), generate_code(0));
    view.write("ana", build_handoff("offer", &code, 200));
    view.write("bo", build_handoff_end("accept", &code));
    view.assert_refused("ana", build_handoff("offer", &code, 5), "already_exists");
    for _ in 0..100 {
        for quantity in [200, 190] {
            view.assert_refused("bo", build_handoff("accept", &code, quantity), "not_found");
        }
        view.start_periods(1);
    }
    view.force("bo", build_handoff("accept", &code, 200));
    assert_eq!(view.get_state("south"), (400, RecountCauses::STRAY_RECEIPT));
}

#[test]
fn old_code_is_received_while_it_is_in_transit() {
    let (mut view, code) = (View::new().with_stock(10), generate_code(0));
    view.write("ana", build_handoff("offer", &code, 4));
    view.start_periods(40);
    view.write("bo", build_handoff("accept", &code, 4));
    assert_eq!(view.get_exact_balances(), [6, 4]);
}

#[test]
fn waybill_label_is_listed_after_a_dispatch_or_its_correction() {
    let dispatch = json!({"type": "shipment.dispatch", "shipment": generate_code(0), "from": "north", "to": "south",
        "lines": [{"item": "rice", "quantity": 10}], "waybill": "WB-7"});
    for is_corrected in [false, true] {
        let mut view = View::new().with_stock(10);
        let entry = view.write_offline("ana", dispatch.clone());
        is_corrected.then(|| view.write("bo", build_issue(1)));
        view.merge(&entry);
        is_corrected.then(|| view.write("bo", build_decision("conflict.correct", &entry)));
        view.write("bo", json!({"type": "shipment.receive", "shipment": generate_code(0), "from": "north", "to": "south",
            "site": "south", "lines": [{"item": "rice", "expected": 4, "quantity": 4}]}));
        let items = list_shipments(
            &view.replay,
            None,
            PageRequest {
                after: None,
                limit: 10,
            },
        )
        .unwrap()
        .items;
        assert_eq!(
            (items[0].waybill.as_deref(), items[0].lines[0].quantity),
            (Some("WB-7"), 6)
        );
    }
}

#[test]
fn delivered_code_is_refused_at_another_destination() {
    let (mut view, code) = (View::new().with_stock(10), generate_code(0));
    view.write("ana", build_handoff("offer", &code, 4));
    view.write("bo", build_handoff_end("accept", &code));
    let repetition = merge_objects(build_handoff("accept", &code, 4), json!({"to": "east"}));
    view.assert_refused("bo", repetition, "not_found");
}

#[test]
fn complete_delivery_with_a_uuid_is_refused_again_until_it_is_reversed() {
    let (mut view, name) = (
        View::new().with_stock(10),
        "0f8fad5b-d9cb-469f-a165-70867728950e",
    );
    let early_receipt = view.write_offline("cy", build_handoff("accept", name, 4));
    view.write("ana", build_handoff("offer", name, 4));
    let receipt = view.write("bo", build_handoff_end("accept", name));
    assert_eq!(view.clone().merge(&early_receipt), "not_found");
    view.assert_refused("bo", build_handoff("accept", name, 3), "not_found");
    let (repetition, _) = view.force("bo", build_handoff("accept", name, 4));
    view.write("bo", build_decision("entry.reverse", &repetition));
    view.assert_refused("bo", build_handoff("accept", name, 4), "not_found");
    view.write("bo", build_decision("entry.reverse", &receipt));
    view.write("bo", build_handoff("accept", name, 3));
    assert_eq!(view.get_state("south").0, 3);
}
