//! Validation of JSON, and its round trip through operation bytes.

use kumo_ledger_frozen::{
    MAX_LIST_LENGTH, MAX_NAME_BYTES, MAX_QUANTITY, MAX_TEXT_BYTES, MAX_VALUE_BYTES,
    MAX_VALUE_DEPTH, ParseError, build_operation_schema, format_operation, parse_operation,
    parse_operation_into,
};
use serde_json::{Value, json};

use crate::fixture::{build_batch, build_stock, build_transfer};

/// Returns the operation as history would.
fn round_trip(operation: impl ToString) -> Result<Value, ParseError> {
    let bytes = parse_operation(operation.to_string().as_bytes())?;
    Ok(serde_json::from_str(format_operation(&bytes).get()).unwrap())
}

fn build_put(value: &str) -> String {
    format!(r#"{{"type":"kv.put","key":"k","value":{value}}}"#)
}

#[test]
fn errors_name_the_field() {
    let receive = |fields| build_stock("receive", fields);
    let transact =
        |mutation| json!({"type": "kv.transact", "conditions": [], "mutations": [mutation]});
    for (operation, expected) in [
        (json!({}), "type"),
        (json!({"type": "stock.steal"}), "type"),
        (json!({"type": 1}), "type"),
        (receive(json!({})), "quantity"),
        (receive(json!({"quantiy": 1})), "quantiy"),
        (receive(json!({"quantity": 0})), "quantity"),
        (receive(json!({"quantity": -1})), "quantity"),
        (receive(json!({"quantity": 1.0})), "quantity"),
        (receive(json!({"quantity": "1"})), "quantity"),
        (receive(json!({"quantity": u64::MAX})), "quantity"),
        (receive(json!({"quantity": 1, "site": ""})), "site"),
        (receive(json!({"quantity": 1, "lot": null})), "lot"),
        (receive(json!({"quantity": 1, "operator": ""})), "operator"),
        (
            receive(json!({"quantity": 1, "reservation": "r"})),
            "reservation",
        ),
        (build_stock("adjust", json!({"delta": 0})), "delta"),
        (
            build_stock("count", json!({"counted": 1, "observed_count_id": null})),
            "observed_count_id",
        ),
        (
            json!({"type": "handoff.accept", "handoff": "h", "from": "a", "to": "b", "item": "c"}),
            "quantity",
        ),
        (
            build_transfer("stock.move", json!({"quantity": 1, "to": 7})),
            "to",
        ),
        (json!({"type": "conflict.resolve", "id": "ab:1"}), "id"),
        (transact(json!({"key": "k"})), "mutations[0]"),
        (
            transact(json!({"key": "k", "put": 1, "add": 1})),
            "mutations[0]",
        ),
        (
            transact(json!({"key": "k", "delete": false})),
            "mutations[0].delete",
        ),
        (build_batch([]), "operations"),
        (build_batch([json!(1)]), "operations[0]"),
        (
            build_batch([build_batch([receive(json!({"quantity": 1}))])]),
            "operations[0].type",
        ),
        (
            build_batch([receive(json!({"quantity": 1})), transact(json!({"add": 1}))]),
            "operations[1].mutations[0].key",
        ),
    ] {
        let error = round_trip(&operation).unwrap_err();
        assert_eq!(
            (error.field.as_str(), error.is_too_large),
            (expected, false),
            "{operation}"
        );
        assert!(error.to_string().contains(expected));
    }
}

#[test]
fn invalid_text_is_refused_and_appends_nothing() {
    for json in [
        &b""[..],
        b"[]",
        b"{\"type\":\"kv.delete\",\"key\":\"\xff\"}",
        br#"{"type":"kv.delete","key":"k"} x"#,
        br#"{"type":"kv.delete","key":"k","key":"j"}"#,
        br#"{"type":"kv.delete","key":"k","type":"kv.delete"}"#,
        br#"{"type":"kv.delete","key":"\ud800"}"#,
        br#"{"type":"kv.put","key":"k","value":["\ud800"]}"#,
        br#"{"type":"kv.put","key":"k","value":NaN}"#,
        br#"{"type":"kv.put","key":"k","value":01}"#,
    ] {
        let mut output = vec![7];
        assert!(
            parse_operation_into(json, &mut output).is_err(),
            "{}",
            json.escape_ascii()
        );
        assert_eq!(output, [7]);
    }
}

#[test]
fn each_limit_is_accepted_and_one_more_is_refused() {
    type Build = fn(usize) -> String;
    let cases: [(usize, &str, Build); 8] = [
        (MAX_NAME_BYTES, "key", |size| {
            json!({"type": "kv.delete", "key": "é".to_owned() + &"k".repeat(size - 2)}).to_string()
        }),
        (MAX_TEXT_BYTES, "note", |size| {
            json!({"type": "kv.delete", "key": "k", "note": "\n".repeat(size)}).to_string()
        }),
        (MAX_TEXT_BYTES, "title", |size| {
            json!({"type": "task.create", "task": "t", "site": "s", "title": "t".repeat(size)})
                .to_string()
        }),
        (MAX_QUANTITY as usize, "quantity", |size| {
            build_stock("issue", json!({"quantity": size})).to_string()
        }),
        (MAX_QUANTITY as usize, "delta", |size| {
            build_stock("adjust", json!({"delta": -(size as i64)})).to_string()
        }),
        (MAX_VALUE_BYTES, "value", |size| {
            build_put(&json!("v".repeat(size - 2)).to_string())
        }),
        (MAX_VALUE_DEPTH, "value", |size| {
            build_put(&("[".repeat(size) + &"]".repeat(size)))
        }),
        (MAX_LIST_LENGTH, "operations", |size| {
            build_batch(vec![json!({"type": "kv.delete", "key": "k"}); size]).to_string()
        }),
    ];
    for (limit, field, build) in cases {
        assert_eq!(
            round_trip(build(limit)),
            Ok(build(limit).parse().unwrap()),
            "{field}"
        );
        let error = round_trip(build(limit + 1)).unwrap_err();
        assert_eq!(
            (error.field.as_str(), error.is_too_large),
            (field, limit == MAX_VALUE_BYTES)
        );
    }
}

#[test]
fn huge_operations_are_refused() {
    let put = json!({"type": "kv.put", "key": "k", "value": "v".repeat(60_000)});
    assert!(
        round_trip(build_batch(vec![put; 16]))
            .unwrap_err()
            .is_too_large
    );
    let deep_value = "[".repeat(500_000) + &"]".repeat(500_000);
    assert_eq!(
        round_trip(build_put(&deep_value)).unwrap_err().field,
        "value"
    );
}

#[test]
fn names_are_normalized_before_their_length_is_checked_and_text_is_not() {
    let build = |key: String| json!({"type": "kv.put", "key": key, "value": "e\u{301}", "note": "e\u{301}"});
    assert_eq!(
        round_trip(build("e\u{301}".repeat(64))),
        Ok(build("é".repeat(64)))
    );
    // U+0958 has 3 bytes, and its normal form has 6.
    assert_eq!(
        round_trip(build("\u{958}".repeat(22))).unwrap_err().field,
        "key"
    );
}

#[test]
fn every_type_of_the_schema_round_trips_with_and_without_optional_fields() {
    let schema = build_operation_schema();
    let types = schema["oneOf"].as_array().unwrap();
    assert_eq!(types.len(), 21);
    for (schema, has_optional_fields) in types
        .iter()
        .flat_map(|schema| [(schema, false), (schema, true)])
    {
        let mut operation = json!({});
        for (name, property) in schema["properties"].as_object().unwrap() {
            if has_optional_fields
                || schema["required"]
                    .as_array()
                    .unwrap()
                    .contains(&json!(name))
            {
                operation[name] = match name.as_str() {
                    "type" => schema["title"].clone(),
                    "id" => json!(format!("{}:7", "0a".repeat(16))),
                    "conditions" => {
                        json!([{"key": "a", "absent": true}, {"key": "b", "equals": [1]}])
                    }
                    "mutations" => {
                        json!([{"key": "a", "delete": true}, {"key": "b", "put": {}}, {"key": "c", "add": -2}])
                    }
                    "operations" => json!([{"type": "kv.delete", "key": "k", "note": "inner"}]),
                    _ if property["type"] == "integer" => json!(300),
                    _ => json!(format!("{name} \"水\"\0")),
                };
            }
        }
        let mut actual = round_trip(&operation).unwrap();
        actual
            .as_object_mut()
            .unwrap()
            .retain(|name, _| name != "observed_count_id");
        assert_eq!(actual, operation);
    }
}
