//! Tasks, and keys with values.

use serde_json::{Value, json};

use crate::fixture::*;

use kumo_ledger::rows::Table;

pub fn build_task(verb: &str, name: &str) -> Value {
    let fields = match verb {
        "create" => json!({"site": "north", "title": "Unload"}),
        "handoff" => json!({"to": "bo"}),
        _ => json!({}),
    };
    merge_objects(
        json!({"type": format!("task.{verb}"), "task": name}),
        fields,
    )
}

#[test]
fn task_passes_between_owners() {
    let mut view = View::new();
    for (writer, verb, expected) in [
        ("ana", "claim", "not_found"),
        ("ana", "create", APPLIED),
        ("bo", "create", "already_exists"),
        ("ana", "claim", APPLIED),
        ("ana", "claim", "already_claimed"),
        ("bo", "release", "not_owner"),
        ("ana", "handoff", APPLIED),
        ("ana", "complete", "not_owner"),
        ("bo", "release", APPLIED),
        ("admin", "complete", APPLIED),
    ] {
        assert_eq!(
            view.force(writer, build_task(verb, "t")).1,
            expected,
            "{writer} {verb}"
        );
    }
    assert_eq!(view.list_tables(), "");
}

#[test]
fn claim_means_the_instance_that_its_writer_saw() {
    for (name, expected) in [
        ("t", "not_found"),
        ("0b9f1c52-7d4e-4a31-9c55-3e1f6a7b8c90", APPLIED),
    ] {
        let mut view = View::new();
        view.write("ana", build_task("create", name));
        let claim = view.write_offline("bo", build_task("claim", name));
        view.write("admin", build_task("complete", name));
        view.write("ana", build_task("create", name));
        assert_eq!(view.merge(&claim), expected);
    }
}

#[test]
fn conflict_without_goods_is_resolved_once_and_leaves_no_row() {
    let mut view = View::new();
    let conflict = view.write_offline("bo", build_task("create", "t"));
    view.write("ana", build_task("create", "t"));
    view.merge(&conflict);
    let second = view.write_offline("bo", build_decision("conflict.resolve", &conflict));
    view.write("ana", build_decision("conflict.resolve", &conflict));
    assert_eq!(
        (view.merge(&second), view.replay.rows().len()),
        ("not_found", 1)
    );
}

#[test]
fn transaction_checks_its_conditions_and_then_mutates() {
    let mut view = View::new();
    let transact = |conditions, mutations| json!({"type": "kv.transact", "conditions": conditions, "mutations": mutations});
    view.write(
        "ana",
        json!({"type": "kv.put", "key": "gate", "value": {"a": 1, "b": 100}}),
    );
    let conditions =
        json!([{"key": "gate", "equals": {"b": 1.0e2, "a": 1}}, {"key": "n", "absent": true}]);
    view.write(
        "ana",
        transact(
            conditions.clone(),
            json!([{"key": "n", "add": 5}, {"key": "n", "add": -7}]),
        ),
    );
    assert_eq!(view.get_value(Table::Value, &["n"]), Some(&b"-2"[..]));
    view.assert_refused("ana", transact(conditions, json!([])), "condition_failed");
    let overflow = json!({"key": "n", "add": -(kumo_ledger::MAX_QUANTITY as i64)});
    view.assert_refused("ana", transact(json!([]), json!([overflow])), "overflow");
    view.assert_refused(
        "ana",
        transact(json!([]), json!([overflow, {"key": "gate", "add": 1}])),
        "condition_failed",
    );
    view.write("ana", json!({"type": "kv.delete", "key": "gate"}));
    assert_eq!(view.list_tables(), "k");
}

#[test]
fn entry_that_reads_too_many_bytes_is_overflow() {
    let mut view = View::new().with_stock(1);
    let value = "v".repeat(kumo_ledger::MAX_VALUE_BYTES - 2);
    let key_count = kumo_ledger::MAX_NAMED_VALUE_BYTES / kumo_ledger::MAX_VALUE_BYTES;
    for index in 0..=key_count {
        let json = format!(r#"{{"type":"kv.put","key":"{index}","value":"{value}"}}"#);
        view.merge(&view.sign_bytes(
            "ana",
            kumo_ledger::parse_operation(json.as_bytes()).unwrap(),
        ));
    }
    let build_deletions = |key_count| {
        let mutations: Vec<_> = (0..key_count)
            .map(|index: usize| json!({"key": index.to_string(), "delete": true}))
            .collect();
        build_batch(
            mutations
                .chunks(1000)
                .map(|chunk| json!({"type": "kv.transact", "conditions": [], "mutations": chunk}))
                .chain([build_issue(1)]),
        )
    };
    assert_eq!(
        view.force("ana", build_deletions(key_count + 1)).1,
        "overflow"
    );
    view.write("ana", build_deletions(key_count));
}

#[test]
fn operations_on_a_rejected_task_leave_another_with_its_uuid_alone() {
    for suffix in ["", "/task 1"] {
        let (name, mut view) = (
            &format!("0b9f1c52-7d4e-4a31-9c55-3e1f6a7b8c90{suffix}"),
            View::new(),
        );
        let mut tablet = view.clone();
        let backlog =
            ["create", "claim", "complete"].map(|verb| tablet.write("bo", build_task(verb, name)));
        view.write(
            "ana",
            merge_objects(
                build_task("create", name),
                json!({"title": "Repair the pump"}),
            ),
        );
        assert_eq!(
            backlog.map(|entry| view.merge(&entry)),
            ["already_exists", "not_found", "not_found"]
        );
        view.write("bo", build_task("claim", name));
    }
}

#[test]
fn concurrent_patches_of_different_members_both_survive() {
    let build_patch = |patch| json!({"type": "kv.patch", "key": "patient", "patch": patch});
    let mut view = View::new();
    view.write(
        "ana",
        build_patch(json!({"status": "waiting", "notes": {"bed": 4}})),
    );
    let patches = [
        view.write_offline(
            "ana",
            build_patch(json!({"notes": {"allergy": "penicillin"}})),
        ),
        view.write_offline(
            "ben",
            build_patch(json!({"status": "admitted", "notes": {"bed": null}})),
        ),
    ];
    for order in [[0, 1], [1, 0]] {
        let mut view = view.clone();
        assert_eq!(order.map(|index| view.merge(&patches[index])), [APPLIED; 2]);
        let value = view.get_value(Table::Value, &["patient"]).unwrap();
        assert_eq!(
            serde_json::from_slice::<serde_json::Value>(value).unwrap(),
            json!({"status": "admitted", "notes": {"allergy": "penicillin"}})
        );
    }
    view.write("ana", build_patch(json!({"scan": "x".repeat(40_000)})));
    view.assert_refused(
        "ana",
        build_patch(json!({"photo": "x".repeat(40_000)})),
        "overflow",
    );
}

#[test]
fn the_additions_of_rules_7_are_malformed_under_rules_6() {
    let receipt = json!({"type": "shipment.receive", "shipment": "s", "from": "north", "to": "south", "site": "south",
        "lines": [{"item": "rice", "expected": 5, "quantity": 5}]});
    let fields = [
        json!({"closes": true}),
        json!({"waybill": "7"}),
        json!({"lines": [{"item": "rice", "expected": 5, "quantity": 5, "sent": 9}]}),
    ];
    let receipts = fields.map(|fields| merge_objects(receipt.clone(), fields));
    let patch = json!({"type": "kv.patch", "key": "k", "patch": {}});
    for operation in receipts.into_iter().chain([
        patch,
        json!({"type": "order.close", "site": "south", "order": "1"}),
        json!({"type": "shipment.dispatch", "shipment": "s", "from": "north", "to": "south", "lines": [{"item": "rice", "quantity": 1}], "order": "1"}),
    ]) {
        let bytes = kumo_ledger::parse_operation(operation.to_string().as_bytes()).unwrap();
        assert_eq!(kumo_ledger::get_required_rules_version(&bytes), 7);
        let mut view = View::with_version(6);
        let batch = build_batch([build_stock("receive", json!({"quantity": 1})), operation]);
        assert_eq!(view.force("ana", batch).1, "malformed");
        assert_eq!(view.list_tables(), "");
    }
}
