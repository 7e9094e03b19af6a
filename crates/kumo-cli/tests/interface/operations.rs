//! `POST /v1/operations` and receipts.

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Response, TestNode, build_issue, build_receive, format_lines, send_request};

#[test]
fn receipt_is_confirmed_and_can_be_read_again() {
    let node = TestNode::start_founder();
    let receipt = node
        .post(
            "/v1/operations?wait=confirmed&timeout_ms=60000",
            &build_receive("a", "rice", 5),
        )
        .expect_ok();
    let position = receipt["position"].as_u64().unwrap();
    let expected = json!({"id": receipt["id"], "status": "confirmed", "outcome": "applied", "reason": null,
        "decision": {"position": position, "outcome": "applied", "reason": null},
        "guaranteed": false, "position": position, "confirmed_length": position + 1, "length": position + 1});
    assert_eq!(receipt, expected);
    let id = receipt["id"].as_str().unwrap();
    assert_eq!(
        node.get(&format!("/v1/operations/{id}?wait=confirmed"))
            .expect_ok(),
        expected
    );
    let (log, _) = id.split_once(':').unwrap();
    node.get(&format!("/v1/operations/{log}:99"))
        .assert_error(404, "not_found", "99");
    node.get("/v1/operations/nonsense")
        .assert_error(404, "not_found", "nonsense");
}

#[test]
fn precheck_saves_nothing_unless_it_is_off() {
    let node = TestNode::start_founder();
    node.post("/v1/operations", &build_issue("a", "rice", 1))
        .assert_error(409, "insufficient_stock", "");
    let lines = format_lines(&[
        build_receive("a", "rice", 2),
        build_issue("a", "rice", 2),
        build_issue("a", "rice", 1),
    ]);
    node.post_lines("", format!("\n{lines}"))
        .assert_error(409, "insufficient_stock", "line 4");
    assert_eq!(node.count_operations(), 0);

    let body = node.post_lines("?precheck=false", lines).expect_ok();
    let outcomes: Vec<_> = body["items"]
        .as_array()
        .unwrap()
        .iter()
        .map(|item| json!([item["outcome"], item["reason"]]))
        .collect();
    assert_eq!(
        json!(outcomes),
        json!([
            ["applied", null],
            ["applied", null],
            ["rejected", "insufficient_stock"]
        ])
    );
    assert_eq!(node.count_operations(), 3);
    assert_eq!(node.get_items("/v1/conflicts"), json!([]));
}

#[test]
fn malformed_bodies_name_the_field_and_save_nothing() {
    let node = TestNode::start_founder();
    let valid = build_receive("a", "rice", 1);
    for (field, value) in [
        ("quantity", json!(0)),
        ("quantity", json!(1u64 << 53)),
        ("quantity", json!(1.5)),
        ("quantity", json!("1")),
        ("site", json!("")),
        ("item", json!("x".repeat(129))),
        ("note", json!("x".repeat(1025))),
        ("type", json!("stock.steal")),
        ("colour", json!("red")),
    ] {
        let mut operation = valid.clone();
        operation[field] = value;
        node.post("/v1/operations", &operation)
            .assert_error(400, "bad_request", field);
        node.post_lines("", format!("{valid}\n{operation}\n"))
            .assert_error(400, "bad_request", "line 2");
    }
    for body in ["", "{", "[]", "null", &format!("{valid} {valid}")] {
        let request = node
            .build_request(Method::POST, "/v1/operations")
            .body(body.to_owned());
        send_request(request).assert_error(400, "bad_request", "");
    }
    node.post("/v1/operations?precheck=no", &valid)
        .assert_error(400, "bad_request", "precheck");
    node.post("/v1/operations?wait=soon", &valid)
        .assert_error(400, "bad_request", "wait");
    assert_eq!(node.count_operations(), 0);
}

#[test]
fn limits_hold_at_their_boundaries() {
    let node = TestNode::start_founder();
    let line = format!("{}\n", build_receive("a", "rice", 1));
    node.post_lines("", line.repeat(10_001))
        .assert_error(413, "too_large", "10000");
    assert_eq!(
        node.post_lines("", line.repeat(10_000)).expect_ok()["items"]
            .as_array()
            .unwrap()
            .len(),
        10_000
    );
    assert_eq!(node.get_items("/v1/stock")[0]["quantity"], 10_000);

    let put = |value: Value| {
        node.post(
            "/v1/operations",
            &json!({"type": "kv.put", "key": "k", "value": value}),
        )
    };
    put(json!("x".repeat((64 << 10) - 2))).expect_ok();
    put(json!("x".repeat(5 << 20))).assert_error(413, "too_large", "body");
    assert!([400, 413].contains(&put(json!("x".repeat(64 << 10))).status));
    let nest = |depth| (0..depth).fold(json!(1), |value, _| json!([value]));
    put(nest(63)).expect_ok();
    put(nest(100)).assert_error(400, "bad_request", "64");
}

#[test]
fn ndjson_may_have_crlf_blank_lines_and_no_final_newline() {
    let node = TestNode::start_founder();
    let line = build_receive("a", "rice", 1);
    let body = node
        .post_lines("", format!("{line}\r\n\r\n  \n{line}"))
        .expect_ok();
    assert_eq!(body["items"].as_array().unwrap().len(), 2);
    assert_eq!(
        body["items"][1]["position"],
        body["items"][0]["position"].as_u64().unwrap() + 1
    );
}

fn post_with_key(node: &TestNode, key: &str, operation: &Value) -> Response {
    send_request(
        node.build_request(Method::POST, "/v1/operations")
            .header("idempotency-key", key)
            .json(operation),
    )
}

#[test]
fn idempotency_key_survives_a_crash_and_precedes_the_precheck() {
    let mut node = TestNode::start_founder();
    node.write(build_receive("a", "rice", 3));
    let operation = build_issue("a", "rice", 3);
    let first = post_with_key(&node, "k", &operation).expect_ok();
    assert_eq!(
        post_with_key(&node, "k", &operation).expect_ok()["id"],
        first["id"]
    );
    node.kill();
    node.start(&[]);
    node.wait_until_ready();
    let retry = post_with_key(&node, "k", &operation).expect_ok();
    assert_eq!(
        (&retry["id"], &retry["outcome"]),
        (&first["id"], &json!("applied"))
    );
    post_with_key(&node, "k", &build_issue("a", "rice", 2)).assert_error(
        422,
        "idempotency_mismatch",
        "Idempotency-Key",
    );
    assert_eq!(node.count_operations(), 2);
}

#[test]
fn concurrent_retries_save_one_entry() {
    let node = TestNode::start_founder();
    let ids: Vec<Value> = std::thread::scope(|scope| {
        let post =
            || post_with_key(&node, "k", &build_receive("a", "rice", 1)).expect_ok()["id"].take();
        let threads: Vec<_> = (0..16).map(|_| scope.spawn(post)).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    });
    assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
    assert_eq!(node.count_operations(), 1);
}

#[test]
fn clock_offset_shifts_timestamps() {
    let node = TestNode::start_founder();
    let write_timestamp = || {
        let position = node.write(build_receive("a", "rice", 1))["position"].take();
        node.get_items(&format!("/v1/history?from={position}"))[0]["timestamp_ms"]
            .as_i64()
            .unwrap()
    };
    let before = write_timestamp();
    send_request(
        node.build_request(Method::PUT, "/v1/clock")
            .json(&json!({"offset_seconds": -86_400})),
    )
    .expect_ok();
    assert!((before - 86_400_000..before - 80_000_000).contains(&write_timestamp()));
}
