//! JSON, names, and bytes that a stolen key could sign.

use kumo_ledger::{
    format_operation, get_required_rules_version, names, parse_operation, parse_recorded_operation,
};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::*;

/// Operations that apply in this order, and have every field that the current rules added.
pub fn list_examples() -> Vec<Value> {
    let options = json!({"occurred_at": "2027-01-09T08:00:00Z", "reason": "transfer", "requests_recount": false, "note": "n", "operator": "o"});
    let route = merge_objects(
        json!({"shipment": "S-1", "from": "north", "to": "south"}),
        options.clone(),
    );
    vec![
        merge_objects(
            build_stock(
                "receive",
                json!({"lot": "", "quantity": 9, "before_count": []}),
            ),
            options,
        ),
        build_stock(
            "issue",
            json!({"quantity": 1, "first_expiring": true, "completed": false, "override_escrow": true}),
        ),
        merge_objects(
            json!({"type": "shipment.dispatch", "lines": [{"item": "rice", "quantity": 5}], "waybill": "7", "completed": true}),
            route.clone(),
        ),
        merge_objects(
            json!({"type": "shipment.receive", "site": "south", "lines": [{"item": "rice", "expected": 2, "quantity": 1}]}),
            route,
        ),
        merge_objects(
            build_handoff("accept", "S-2", 1),
            json!({"before_count": ["south"]}),
        ),
        json!({"type": "shipment.join", "shipment": "S-1", "receipt": "S-2"}),
        merge_objects(
            build_handoff_end("cancel", "S-1"),
            json!({"reason": "return"}),
        ),
        json!({"type": "loss.acknowledge", "site": "south", "item": "rice", "quantity": 1, "reason": "stolen"}),
        json!({"type": "item.set", "item": "rice", "name": "Rice", "unit": "kg", "barcode": "1", "protected": false}),
        json!({"type": "lot.set", "item": "rice", "lot": "A", "expires_on": "9999-12-30"}),
        build_batch([
            json!({"type": "lot.hold", "hold": "h", "item": "rice"}),
            json!({"type": "lot.release", "hold": "h"}),
            build_count(2),
        ]),
        json!({"type": "site.set", "site": "north", "name": "North", "escrow_owner": "ana"}),
        json!({"type": "site.set", "site": "south"}),
        json!({"type": "member.set_sites", "member": "bo", "sites": ["north", "south"]}),
        json!({"type": "clock.verify"}),
    ]
}

/// The examples' `before_count` needs a count.
fn create_counted_view() -> View {
    let mut view = View::new();
    view.write(
        "admin",
        build_stock("count", json!({"site": "south", "counted": 1})),
    );
    view
}

fn remove_recorded_fields(json: &mut Value) {
    json.as_object_mut()
        .unwrap()
        .retain(|name, _| !name.starts_with("observed_"));
    json.get_mut("operations")
        .and_then(Value::as_array_mut)
        .into_iter()
        .flatten()
        .for_each(remove_recorded_fields);
}

#[test]
fn history_has_each_operation_as_written_and_can_be_sent_again() {
    let mut view = create_counted_view();
    for operation in list_examples() {
        // Only a node writes a `clock.verify`.
        let is_automatic = operation["type"] == "clock.verify";
        let parse_json = if is_automatic {
            parse_recorded_operation
        } else {
            parse_operation
        };
        let bytes = parse_json(operation.to_string().as_bytes()).unwrap();
        assert_eq!(get_required_rules_version(&bytes), 5, "{operation}");
        let mut recorded = view.write("admin", operation.clone()).to_json();
        let resent = parse_operation(recorded.to_string().as_bytes());
        assert_eq!(
            resent.ok().map(|resent| resent == bytes),
            (!is_automatic).then_some(operation["type"] != "batch"),
            "only a count changes: {recorded}"
        );
        remove_recorded_fields(&mut recorded);
        assert_eq!(recorded, operation);
    }
}

#[test]
fn released_operations_keep_their_bytes() {
    let count = build_stock(
        "count",
        json!({"counted": 1, "observed_quantity": 2, "instance": 3, "note": "n"}),
    );
    let json = build_batch([
        count,
        build_issue(1),
        build_handoff("offer", "h", 1),
        build_handoff_end("accept", "h"),
    ])
    .to_string();
    let bytes = parse_operation(json.as_bytes()).unwrap();
    assert_eq!(
        bytes,
        kumo_ledger_frozen::parse_operation(json.as_bytes()).unwrap()
    );
    assert_eq!(get_required_rules_version(&bytes), 1);
}

#[test]
fn invalid_field_is_named() {
    let dispatch = |lines| json!({"type": "shipment.dispatch", "shipment": "s", "from": "a", "to": "b", "lines": lines});
    for (operation, field) in [
        (
            build_stock("receive", json!({"quantity": 1, "completed": true})),
            "completed",
        ),
        (
            build_stock("issue", json!({"quantity": 1, "completed": 1})),
            "completed",
        ),
        (
            build_stock(
                "issue",
                json!({"quantity": 1, "occurred_at": "2027-01-09 08:00"}),
            ),
            "occurred_at",
        ),
        (
            build_stock("issue", json!({"quantity": 1, "before_count": ["a", ""]})),
            "before_count[1]",
        ),
        (
            build_stock(
                "issue",
                json!({"quantity": 1, "lot": "A", "first_expiring": true}),
            ),
            "lot",
        ),
        (
            json!({"type": "lot.set", "item": "rice", "expires_on": "2027-02-29"}),
            "expires_on",
        ),
        (dispatch(json!([])), "lines"),
        (
            dispatch(json!(vec![json!({"item": "i", "quantity": 1}); 1001])),
            "lines",
        ),
        (
            dispatch(json!([{"item": "i", "quantity": 0}])),
            "lines[0].quantity",
        ),
    ] {
        assert_eq!(
            parse_operation(operation.to_string().as_bytes())
                .unwrap_err()
                .field,
            field
        );
    }
}

#[test]
fn names_in_lines_are_cleaned_and_a_blank_one_is_named() {
    let mut view = View::new().with_stock(5);
    let dispatch = |to, item| json!({"type": "shipment.dispatch", "shipment": " S-1", "from": "north ", "to": to, "lines": [{"item": item, "quantity": 2}]});
    view.write("ana", dispatch("south", "rice\u{200b}"));
    assert_eq!(
        (view.list_transit("S-1"), view.get_exact_balances()),
        (vec![2], [3, 0])
    );
    for (operation, field) in [
        (dispatch(" ", "rice"), "`to`"),
        (dispatch("south", " "), "`item`"),
    ] {
        let bytes = parse_operation(operation.to_string().as_bytes()).unwrap();
        assert!(
            names::clean_operation(&bytes, &view.replay, &|_| false)
                .unwrap_err()
                .to_string()
                .contains(field)
        );
    }
}

#[test]
fn mutated_entries_never_panic_and_have_exact_json_unless_malformed() {
    let mut view = create_counted_view();
    let mut entries: Vec<_> = list_examples()
        .into_iter()
        .map(|operation| view.write("admin", operation))
        .collect();
    entries.push(
        view.write(
            "admin",
            build_batch(
                entries[..5]
                    .iter()
                    .map(|entry| build_decision("entry.reverse", entry)),
            ),
        ),
    );
    let figures = json!({"site": "south", "item": "rice", "lot": "", "quantity": 2, "expected": 3});
    let amendment = merge_objects(build_decision("entry.amend", &entries[3]), figures);
    entries.push(view.force("admin", amendment).0);
    let (mut random, mut well_formed_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(5), 0);
    for index in 0..30_000 {
        let mut entry = entries[index % entries.len()].clone();
        let (offset, other) = (
            random.random_range(0..entry.bytes.len()),
            &entries[random.random_range(0..entries.len())].bytes,
        );
        match random.random_range(0..4) {
            0 => entry.bytes[offset] = random.random_range(0..0x58),
            1 => drop(entry.bytes.splice(
                offset..offset,
                [random.random_range(0..0x58), random.random_range(0..3)],
            )),
            2 => drop(entry.bytes.splice(
                offset..,
                other[random.random_range(0..other.len())..].iter().copied(),
            )),
            _ => drop(entry.bytes.splice(
                offset..=offset,
                [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x0f],
            )),
        }
        let (json, outcome) = (format_operation(&entry.bytes), view.merge(&entry));
        if outcome == "malformed" {
            assert!(json.get().starts_with(r#"{"type":"malformed""#), "{json}");
        } else {
            assert_eq!(
                parse_recorded_operation(json.get().as_bytes()).as_ref(),
                Ok(&entry.bytes),
                "{json}"
            );
            assert_ne!(
                view.merge(&view.sign_bytes("admin", entry.bytes)),
                "malformed",
                "{json}"
            );
            well_formed_count += 1;
        }
    }
    assert!(well_formed_count > 1000, "{well_formed_count}");
}
