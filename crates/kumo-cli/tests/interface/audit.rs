//! Stock cards and the competitors of a conflict.

use reqwest::Method;
use serde_json::{Value, json};

use crate::replication::contest_last_pallet;
use crate::support::{TestNode, build_issue, build_receive, send_request};

#[test]
fn stock_card_follows_every_kind_of_movement() {
    let node = TestNode::start_founder();
    let offer = |name, from, to, quantity| json!({"type": "handoff.offer", "handoff": name, "from": from, "to": to, "item": "rice", "quantity": quantity});
    node.write_confirmed(&[
        build_receive("a", "rice", 100),
        build_receive("a", "salt", 1),
        json!({"type": "stock.receive", "site": "a", "item": "rice", "lot": "L", "quantity": 5, "note": "=gift"}),
        json!({"type": "stock.move", "from": "a", "to": "b", "item": "rice", "quantity": 30}),
        offer("h", "b", "a", 10),
        json!({"type": "handoff.accept", "handoff": "h", "quantity": 8}),
        offer("h", "a", "b", 4),
        json!({"type": "handoff.cancel", "handoff": "h"}),
        json!({"type": "stock.count", "site": "a", "item": "rice", "counted": 75}),
        json!({"type": "batch", "operations": [build_issue("a", "rice", 2), {"type": "stock.adjust", "site": "a", "item": "rice", "delta": 1}]}),
    ]);
    node.post(
        "/v1/operations?precheck=false",
        &build_issue("a", "rice", 999),
    )
    .expect_ok();
    let lines = node.get_items("/v1/stock-card?site=a&item=rice");
    let figures: Vec<Value> = lines
        .as_array()
        .unwrap()
        .iter()
        .map(|line| json!([line["change"], line["lot_balance"], line["balance"]]))
        .collect();
    let expected = json!([
        [100, 100, 100],
        [5, 5, 105],
        [-30, 70, 75],
        [8, 78, 83],
        [-4, 74, 79],
        [4, 78, 83],
        [-3, 75, 80],
        [-2, 73, 78],
        [1, 74, 79]
    ]);
    assert_eq!(json!(figures), expected);
    assert_eq!(
        node.get_items("/v1/stock?site=a&item=rice")[0]["quantity"],
        74
    );
    let export = node.run_text(
        &["stock-card", "--site", "a", "--item", "rice", "--csv"],
        b"",
    );
    assert!(
        export.lines().count() == 10 && export.contains("\"'=gift\""),
        "{export}"
    );
    node.get("/v1/stock-card?site=a")
        .assert_error(400, "bad_request", "item");
}

#[test]
fn conflict_lists_the_entry_that_won() {
    let (hub, mut device, receipt) = contest_last_pallet();
    hub.write_confirmed(&[build_receive("north", "salt", 1)]);
    device.start(&["--site", "truck", "--peer", &hub.listen_address]);
    let id = receipt["id"].as_str().unwrap();
    hub.get(&format!(
        "/v1/operations/{id}?wait=confirmed&timeout_ms=80000"
    ))
    .expect_ok();
    let items = hub.get_items(&format!("/v1/conflicts/{id}/competitors"));
    assert_eq!(items.as_array().unwrap().len(), 1, "{items}");
    assert_eq!(
        (&items[0]["writer"], &items[0]["operation"]),
        (&json!("hub"), &build_issue("north", "pallet", 1))
    );
    let export = hub.run_text(&["conflicts", "--csv"], b"");
    assert!(
        export.contains(&format!("\"{id}\",\"truck\",\"insufficient_stock\"")),
        "{export}"
    );
}

#[test]
fn history_items_have_the_documented_fields() {
    let (hub, mut device, receipt) = contest_last_pallet();
    device.start(&["--site", "truck", "--peer", &hub.listen_address]);
    hub.get(&format!(
        "/v1/operations/{}?wait=confirmed&timeout_ms=80000",
        receipt["id"].as_str().unwrap()
    ))
    .expect_ok();
    let document = hub.get("/v1/openapi.json").expect_ok();
    let required = document["components"]["schemas"]["HistoryItem"]["required"]
        .as_array()
        .unwrap();
    let mut expected: Vec<&str> = required.iter().filter_map(Value::as_str).collect();
    expected.sort();
    let history = hub.get_items("/v1/history");
    for item in history.as_array().unwrap() {
        let mut fields: Vec<&str> = item
            .as_object()
            .unwrap()
            .keys()
            .map(String::as_str)
            .filter(|field| *field != "weight")
            .collect();
        fields.sort();
        assert_eq!(fields, expected, "{item}");
        assert_eq!(item["weight"].is_u64(), item["kind"] == "anchor", "{item}");
    }
    let conflict = history
        .as_array()
        .unwrap()
        .iter()
        .find(|item| item["id"] == receipt["id"])
        .unwrap();
    let outcomes = json!([
        conflict["writer_outcome"],
        conflict["outcome"],
        conflict["reason"]
    ]);
    assert_eq!(
        outcomes,
        json!(["applied", "rejected", "insufficient_stock"])
    );
}

#[test]
fn running_balances_follow_the_order_and_not_a_backdated_clock() {
    let node = TestNode::start_founder();
    node.write_confirmed(&[build_receive("a", "rice", 5)]);
    let request = node.build_request(Method::PUT, "/v1/clock");
    send_request(request.json(&json!({"offset_seconds": -86_400}))).expect_ok();
    node.write_confirmed(&[build_issue("a", "rice", 5), build_receive("a", "rice", 2)]);
    let lines = node.get_items("/v1/stock-card?site=a&item=rice");
    assert!(
        lines[1]["time"].as_str() < lines[0]["time"].as_str(),
        "{lines}"
    );
    assert_eq!([0, 1, 2].map(|index| &lines[index]["balance"]), [5, 0, 2]);
}
