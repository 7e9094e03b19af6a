//! Key-value operations. Values are given as text, since `json!` would round their numbers.

use kumo_ledger_frozen::{MAX_QUANTITY, query};
use serde_json::{Value, json};

use super::fixture::{APPLIED, View};

fn put_value(view: &mut View, value: &str) {
    assert_eq!(
        view.write(
            "ana",
            format!(r#"{{"type":"kv.put","key":"k","value":{value}}}"#)
        ),
        APPLIED
    );
}

fn get_value(view: &View) -> Option<String> {
    query::get_value(&view.replay, "k")
        .unwrap()
        .map(|item| item.value.get().to_owned())
}

fn build_transaction(conditions: Value, mutations: Value) -> Value {
    json!({"type": "kv.transact", "conditions": conditions, "mutations": mutations})
}

#[test]
fn values_keep_their_numbers_and_member_order() {
    let mut view = View::new();
    put_value(
        &mut view,
        r#"{ "z" : [1.10, -0, 1E400, 123456789012345678901234567890], "a": "\u00e9 \\u0041\/\"\u0000\ud83d\ude00" }"#,
    );
    let expected =
        r#"{"z":[1.10,-0,1E400,123456789012345678901234567890],"a":"é \\u0041/\"\u0000😀"}"#;
    assert_eq!(get_value(&view).as_deref(), Some(expected));
    put_value(&mut view, "null");
    assert_eq!(get_value(&view).as_deref(), Some("null"));
    assert_eq!(
        [(); 2].map(|()| view.write("ana", json!({"type": "kv.delete", "key": "k"}))),
        [APPLIED; 2]
    );
    assert_eq!(get_value(&view), None);
}

#[test]
fn equals_compares_json_values_exactly() {
    for (stored, expected, is_equal) in [
        (
            r#"{"a":1,"b":[2,{}]}"#,
            r#"{ "b": [2, {}], "\u0061": 1 }"#,
            true,
        ),
        ("100", "1.000e2", true),
        ("0.0012", "12E-4", true),
        ("-0", "0e99", true),
        ("9007199254740993", "9007199254740992", false),
        ("0.1", "0.10000000000000000001", false),
        ("1", "-1", false),
        ("1", "10", false),
        ("1", "true", false),
        ("1", r#""1""#, false),
        ("[1,2]", "[2,1]", false),
        ("[[1],2]", "[[1,2]]", false),
        ("[]", "{}", false),
        (r#"{"a":null}"#, "{}", false),
        (r#"{"a\\":1}"#, r#"{"a\\":2}"#, false),
    ] {
        let mut view = View::new();
        put_value(&mut view, stored);
        let operation = format!(
            r#"{{"type":"kv.transact","conditions":[{{"key":"k","equals":{expected}}}],"mutations":[]}}"#
        );
        let outcome = if is_equal {
            APPLIED
        } else {
            "condition_failed"
        };
        assert_eq!(
            view.write("ana", operation),
            outcome,
            "{stored} and {expected}"
        );
    }
}

#[test]
fn absent_is_not_null() {
    let mut view = View::new();
    let create = build_transaction(
        json!([{"key": "k", "absent": true}]),
        json!([{"key": "k", "put": null}]),
    );
    let delete = build_transaction(
        json!([{"key": "k", "equals": null}]),
        json!([{"key": "k", "delete": true}]),
    );
    let outcomes =
        [&delete, &create, &create, &delete].map(|operation| view.write("ana", operation));
    assert_eq!(
        outcomes,
        ["condition_failed", APPLIED, "condition_failed", APPLIED]
    );
    assert_eq!(get_value(&view), None);
}

#[test]
fn add_needs_an_integer_and_reports_overflow_last() {
    let mut view = View::new();
    let mutate =
        |view: &mut View, mutations| view.write("ana", build_transaction(json!([]), mutations));
    assert_eq!(
        mutate(
            &mut view,
            json!([{"key": "k", "add": -5}, {"key": "k", "add": 2}])
        ),
        APPLIED
    );
    assert_eq!(get_value(&view).as_deref(), Some("-3"));
    for value in ["1.0", "1e2", r#""1""#, "null", "true", "[1]"] {
        put_value(&mut view, value);
        assert_eq!(
            mutate(&mut view, json!([{"key": "k", "add": 1}])),
            "condition_failed",
            "{value}"
        );
    }
    for value in [&MAX_QUANTITY.to_string(), "-99999999999999999999999"] {
        put_value(&mut view, value);
        assert_eq!(
            mutate(&mut view, json!([{"key": "k", "add": 1}])),
            "overflow"
        );
    }
    let mutations =
        json!([{"key": "k", "add": 1}, {"key": "j", "put": "x"}, {"key": "j", "add": 1}]);
    assert_eq!(mutate(&mut view, mutations), "condition_failed");
}
