//! Stock cards and the competitors of a conflict.

use reqwest::Method;
use serde_json::{Value, json};

use crate::replication::contest_last_pallet;
use crate::support::{
    TestNode, add_empty_state, build_issue, build_receive, remove_clock_evidence, send_request,
    wait_until,
};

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
        (
            &items[0]["writer"],
            &remove_clock_evidence(&items[0]["operation"])
        ),
        (
            &json!("hub"),
            &add_empty_state(build_issue("north", "pallet", 1))
        )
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

/// Returns the items of every page of `path`, in pages of two.
pub fn read_all_pages(node: &TestNode, path: &str) -> Vec<Value> {
    let (mut items, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = node.get(&format!("{path}&limit=2{cursor}")).expect_ok();
        items.extend_from_slice(page["items"].as_array().unwrap());
        match page["next"].as_str() {
            Some(next) => cursor = format!("&after={next}"),
            None => return items,
        }
    }
}

/// Returns the path of the first run of the posting index, once that is current and no merge is due for that run.
fn wait_for_index_file(hub: &TestNode) -> std::path::PathBuf {
    let (directory, mut names) = (hub.data_directory().join("data/posting-index"), Vec::new());
    wait_until("the hub has indexed its history", || {
        let entries = std::fs::read_dir(&directory)
            .into_iter()
            .flatten()
            .flatten();
        names = entries
            .map(|entry| entry.file_name().into_string().unwrap())
            .collect();
        names.sort();
        let parse_end = |name: &String| name.split(['-', '.']).nth(1)?.parse::<u64>().ok();
        let [first_end, end] = [names.first(), names.last()].map(|name| parse_end(name?));
        (first_end.zip(end))
            .is_some_and(|(first_end, end)| end > 65_536 - 1024 && end < 4 * first_end)
    });
    directory.join(&names[0])
}

pub fn list_fields(items: &[Value], field: &str) -> Value {
    items.iter().map(|item| item[field].clone()).collect()
}

#[test]
fn a_device_without_history_audits_through_its_relay_and_a_hub() {
    const CARD: &str = "/v1/stock-card?site=a&item=rice";
    const STOLEN_HISTORY: &str = "/v1/history?writer=stolen";
    let mut hub = TestNode::start_founder();
    hub.write_confirmed(&[
        build_receive("a", "rice", 100),
        json!({"type": "handoff.offer", "handoff": "h", "from": "a", "to": "b", "item": "rice", "quantity": 10}),
    ]);
    let mut stolen = hub.start_member("stolen", &["writer"]);
    // A device that writes before its first sample adds a `clock.verify`.
    crate::reconciliation::wait_for_clock_sample(&stolen);
    stolen.write_confirmed(&[build_issue("a", "rice", 1), build_issue("a", "rice", 2)]);
    hub.write_confirmed(&[build_receive("a", "salt", 7)]);
    stolen.kill();
    stolen.start(&["--site", "stolen", "--peer", &hub.listen_address]);
    stolen.wait_for_same_view(&hub);
    crate::reconciliation::wait_for_clock_sample(&stolen);
    stolen.write_confirmed(&[build_issue("a", "rice", 3)]);
    hub.run_text(&["member", "remove", "stolen"], b"");
    let scanned_card = read_all_pages(&hub, CARD);
    assert_eq!(
        list_fields(&scanned_card, "balance"),
        json!([100, 90, 89, 87, 84])
    );
    let mut stolen_entries = read_all_pages(&hub, "/v1/history?from=0");
    stolen_entries.retain(|item| item["writer"] == "stolen");
    assert_eq!(stolen_entries.len(), 3);

    hub.write_until_snapshot();
    let segment_path = wait_for_index_file(&hub);
    let relay = hub.start_member("relay", &["writer"]);
    let mut tablet = hub.initialize_peer();
    let member =
        json!({"name": "tablet", "public_key": tablet.identity["public_key"], "roles": ["writer"]});
    hub.post("/v1/members", &member).expect_ok();
    tablet.start(&["--site", "relay", "--peer", &relay.listen_address]);
    tablet.wait_for_same_view(&hub);
    tablet
        .get("/v1/history")
        .assert_error(410, "pruned", "position");
    for node in [&hub, &relay, &tablet] {
        wait_until("the node reaches the hub", || node.get(CARD).status == 200);
        assert_eq!(read_all_pages(node, CARD), scanned_card);
        assert_eq!(read_all_pages(node, STOLEN_HISTORY), stolen_entries);
        let newest_first = read_all_pages(node, &format!("{STOLEN_HISTORY}&descending=true"));
        assert!(newest_first.iter().rev().eq(&stolen_entries));
    }
    tablet
        .get("/v1/history?writer=nobody")
        .assert_error(404, "not_found", "nobody");

    let intact_bytes = std::fs::read(&segment_path).unwrap();
    for index in (0..intact_bytes.len()).step_by(7) {
        let mut bytes = intact_bytes.clone();
        bytes[index] ^= 1;
        std::fs::write(&segment_path, bytes).unwrap();
        assert_eq!(hub.get_items(CARD), json!(scanned_card), "byte {index}");
    }

    hub.kill();
    tablet
        .get(CARD)
        .assert_error(410, "pruned", "no hub answered");
}

#[test]
fn searches_continue_into_unconfirmed_entries() {
    let mut hub = TestNode::start_founder();
    let device = hub.start_member("tablet", &["writer"]);
    // A device that writes before its first sample adds a `clock.verify`.
    crate::reconciliation::wait_for_clock_sample(&device);
    device.write_confirmed(&[ json!({"type": "stock.receive", "site": "a", "item": "rice", "lot": "L", "quantity": 5}),
        build_receive("a", "rice", 100),
        build_receive("a", "rice flour", 1),
        json!({"type": "handoff.offer", "handoff": "h", "from": "a", "to": "b", "item": "rice", "quantity": 10}),
    ]);
    hub.kill();
    for operation in [
        build_issue("a", "rice", 90),
        json!({"type": "handoff.cancel", "handoff": "h"}),
    ] {
        device.post("/v1/operations", &operation).expect_ok();
    }
    let card = read_all_pages(&device, "/v1/stock-card?site=a&item=rice");
    assert_eq!(list_fields(&card, "balance"), json!([5, 105, 95, 5, 15]));
    assert_eq!(
        list_fields(&card[2..4], "status"),
        json!(["confirmed", "tentative"])
    );
    let entries = read_all_pages(&device, "/v1/history?writer=tablet");
    assert_eq!(list_fields(&entries, "index"), json!([0, 1, 2, 3, 4, 5]));
    let export = device.run_text(&["history", "--writer", "tablet", "--csv"], b"");
    assert_eq!(export.lines().count(), 7, "{export}");
}

#[test]
fn the_posting_index_has_one_copy_of_a_batch_with_many_items() {
    const LINE_COUNT: u64 = 300;
    let hub = TestNode::start_founder();
    let operations = Vec::from_iter((0..LINE_COUNT).map(|index| {
        let mut operation = build_receive("a", &format!("item-{index}"), index + 1);
        let hashes =
            (0..32).map(|seed| xxhash_rust::xxh3::xxh3_128_with_seed(&index.to_le_bytes(), seed));
        operation["note"] = String::from_iter(hashes.map(|hash| format!("{hash:032x}"))).into();
        operation
    }));
    hub.write_confirmed(&[json!({"type": "batch", "operations": operations})]);
    hub.write_until_snapshot();
    let path = wait_for_index_file(&hub);
    let byte_count = path.metadata().unwrap().len();
    assert!(byte_count < 4 << 20, "the file has {byte_count} bytes");
    assert_eq!(
        hub.get_items("/v1/stock-card?site=a&item=item-7")[0]["balance"],
        8
    );
}
