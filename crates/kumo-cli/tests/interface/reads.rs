//! Lists, history, digests and status of one node.

use serde_json::json;

use crate::support::{TestNode, add_empty_state, build_receive, remove_clock_evidence};

fn start_with_ledger() -> TestNode {
    let node = TestNode::start_founder();
    node.write_confirmed(&[
        build_receive("north", "rice", 10),
        build_receive("north", "the\u{301}", 4),
        json!({"type": "stock.receive", "site": "south", "item": "rice", "lot": "L1", "quantity": 7}),
        json!({"type": "stock.reserve", "reservation": "r", "site": "north", "item": "rice", "quantity": 3}),
        json!({"type": "handoff.offer", "handoff": "h", "from": "north", "to": "south", "item": "rice", "quantity": 2}),
        json!({"type": "task.create", "task": "t1", "site": "north", "title": "Unload"}),
        json!({"type": "task.create", "task": "t2", "site": "south", "title": "Count"}),
        json!({"type": "task.claim", "task": "t2"}),
        json!({"type": "kv.put", "key": "a/b c", "value": {"n": [1, null]}}),
        json!({"type": "kv.put", "key": "z", "value": null}),
    ]);
    node
}

#[test]
fn lists_have_the_specified_items_and_filters() {
    let node = start_with_ledger();
    let rice = json!({"site": "north", "item": "rice", "lot": "", "quantity": 8, "reserved": 3});
    let tea = json!({"site": "north", "item": "thé", "lot": "", "quantity": 4, "reserved": 0});
    let lot = json!({"site": "south", "item": "rice", "lot": "L1", "quantity": 7, "reserved": 0});
    let unload = json!({"task": "t1", "site": "north", "title": "Unload", "owner": null});
    let count = json!({"task": "t2", "site": "south", "title": "Count", "owner": "hub"});
    for (path, expected) in [
        ("stock?", json!([rice, tea, lot])),
        ("stock?site=north", json!([rice, tea])),
        ("stock?site=nort", json!([])),
        ("stock?item=rice", json!([rice, lot])),
        ("stock?site=north&item=the%CC%81", json!([tea])),
        ("sites?", json!([{"site": "north"}, {"site": "south"}])),
        ("handoffs?site=west", json!([])),
        ("reservations?site=north&item=salt", json!([])),
        ("tasks?site=north", json!([unload])),
        ("tasks?owner=hub", json!([count])),
        (
            "handoffs?",
            json!([{"handoff": "h", "from": "north", "to": "south", "item": "rice", "lot": "", "quantity": 2}]),
        ),
        (
            "reservations?",
            json!([{"reservation": "r", "holder": "hub", "site": "north", "item": "rice", "lot": "", "quantity": 3}]),
        ),
        (
            "kv?prefix=a/",
            json!([{"key": "a/b c", "value": {"n": [1, null]}}]),
        ),
    ] {
        for view in ["latest", "confirmed"] {
            assert_eq!(
                node.get_items(&format!("/v1/{path}&view={view}")),
                expected,
                "{path}"
            );
        }
    }
    for path in ["/v1/kv/a/b%20c", "/v1/kv/a%2Fb%20c"] {
        assert_eq!(node.get(path).expect_ok()["value"], json!({"n": [1, null]}));
    }
    assert_eq!(node.get("/v1/kv/z").expect_ok()["key"], "z");
    node.get("/v1/kv/missing")
        .assert_error(404, "not_found", "missing");
}

#[test]
fn every_read_reports_its_lengths() {
    let node = start_with_ledger();
    let length = node.get("/v1/digest").expect_ok()["length"].take();
    let receipt_path = format!(
        "operations/{}",
        node.get_items("/v1/history")[0]["id"].as_str().unwrap()
    );
    let paths = "stock tasks handoffs reservations conflicts kv kv/z kv/missing history checkpoints digest status members ../metrics";
    for path in paths.split(' ').chain([receipt_path.as_str()]) {
        let response = node.get(&format!(
            "/v1/{path}?view=confirmed&min_confirmed_length={length}"
        ));
        for (header, field) in [
            ("kumo-confirmed-length", "confirmed_length"),
            ("kumo-length", "length"),
        ] {
            assert_eq!(response.headers[header], length.to_string(), "{path}");
            assert!(
                response.body.is_string() || response.body[field] == length,
                "{path}: {}",
                response.body
            );
        }
    }
}

#[test]
fn pages_concatenate_to_the_whole_list() {
    let node = start_with_ledger();
    node.write_confirmed(&[build_receive("west", "rice", 1)]);
    for path in [
        "stock?",
        "stock?item=rice",
        "tasks?",
        "kv?",
        "history?",
        "history?from=2",
        "checkpoints?",
        "members?",
        "sites?",
        "stock-card?site=north&item=rice",
    ] {
        let mut items = Vec::new();
        let mut cursor = String::new();
        loop {
            let page = node.get(&format!("/v1/{path}&limit=1{cursor}")).expect_ok();
            assert_eq!(page["items"].as_array().unwrap().len(), 1, "{path}");
            items.push(page["items"][0].clone());
            let Some(next) = page["next"].as_str() else {
                break;
            };
            cursor = format!("&after={next}");
        }
        assert_eq!(
            json!(items),
            node.get_items(&format!("/v1/{path}")),
            "{path}"
        );
    }
}

#[test]
fn history_and_checkpoints_describe_the_order() {
    let node = TestNode::start_founder();
    let operation = json!({"type": "stock.receive", "site": "a", "item": "b", "quantity": 1, "note": "ملاحظة", "operator": "Ana"});
    let receipt = node
        .write_confirmed(std::slice::from_ref(&operation))
        .remove(0);
    let item = node.get_items(&format!("/v1/history?from={}", receipt["position"]))[0].take();
    let item = remove_clock_evidence(&item);
    let log = item["log"].as_str().unwrap();
    assert_eq!(receipt["id"], format!("{log}:{}", item["index"]));
    let expected = json!({"position": receipt["position"], "id": receipt["id"], "writer": "hub", "kind": "operation",
        "operation": add_empty_state(operation), "writer_outcome": "applied", "outcome": "applied", "reason": null});
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(item.get(field), Some(value), "{field}");
    }
    assert!(
        item["timestamp_ms"].is_i64()
            && item["checkpoint_count"].is_u64()
            && item["heads"].is_array()
    );

    let checkpoints = node.get_items("/v1/checkpoints?from=0");
    let last = checkpoints.as_array().unwrap().last().unwrap();
    assert_eq!(checkpoints[0]["index"], 0);
    assert_eq!(last["confirmed_length"], receipt["confirmed_length"]);
    assert_eq!(
        last["cuts"].as_array().unwrap().last().unwrap()[log],
        item["index"].as_u64().unwrap() + 1
    );
    assert_eq!(node.get_items("/v1/history?from=1000"), json!([]));
    assert_eq!(node.get_items("/v1/checkpoints?from=1000"), json!([]));
    assert_eq!(
        node.get("/v1/digest").expect_ok(),
        node.get("/v1/digest?view=confirmed").expect_ok()
    );
}

#[test]
fn read_waits_for_the_confirmed_length() {
    let node = start_with_ledger();
    let length = node.get("/v1/digest").expect_ok()["length"]
        .as_u64()
        .unwrap()
        + 1;
    let path = format!("/v1/stock?site=west&view=confirmed&min_confirmed_length={length}");
    node.get(&format!("{path}&timeout_ms=20"))
        .assert_error(504, "timeout", "min_confirmed_length");
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| node.get_items(&format!("{path}&timeout_ms=80000")));
        node.write(build_receive("west", "rice", 1));
        assert_eq!(reader.join().unwrap()[0]["quantity"], 1);
    });
}

#[test]
fn status_and_metrics_describe_the_node() {
    let node = start_with_ledger();
    let status = node.get("/v1/status").expect_ok();
    let expected = json!({"name": "hub", "state": "ready", "quorum": true, "leader": "hub", "confirmer_state": "current",
        "peers": [], "bytes_sent": 0, "bytes_received": 0, "head_count": 0});
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(status.get(field), Some(value), "{field}");
    }
    assert!(status["entries_applied"].as_u64().unwrap() >= 10);
    let metrics = node.get("/metrics").expect_ok();
    let line = format!("\nkumo_confirmed_length {}\n", status["confirmed_length"]);
    assert!(metrics.as_str().unwrap().contains(&line), "{metrics}");
}

#[test]
fn a_key_with_slashes_is_found_without_percent_encoding() {
    let hub = TestNode::start_founder();
    for key in ["forms", "forms/", "forms//", "/a", "a//b", "a/b/"] {
        hub.write(json!({"type": "kv.put", "key": key, "value": key}));
        assert_eq!(hub.get(&format!("/v1/kv/{key}")).expect_ok()["value"], key);
    }
}
