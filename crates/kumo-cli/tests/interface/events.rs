//! `GET /v1/events`.

use std::io::{BufRead, BufReader, Read};
use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};

use crate::replication::contest_last_pallet;
use crate::support::{TestNode, build_receive};

/// Opens the event stream, and yields the id, name and data of each event.
pub fn open_events(
    node: &TestNode,
    last_event_id: Option<&str>,
) -> impl Iterator<Item = (String, String, Value)> + use<> {
    let mut request = node.build_request(Method::GET, "/v1/events");
    if let Some(id) = last_event_id {
        request = request.header("last-event-id", id);
    }
    let response = request.send().unwrap();
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    let mut lines = BufReader::new(response).lines().map_while(Result::ok);
    let events = std::iter::from_fn(move || {
        let fields: Vec<String> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
        let get_field = |name: &str| {
            fields
                .iter()
                .find_map(|line| line.strip_prefix(name))
                .map(str::to_owned)
        };
        let event = || {
            Some((
                get_field("id: ")?,
                get_field("event: ")?,
                serde_json::from_str(&get_field("data: ")?).unwrap(),
            ))
        };
        (!fields.is_empty()).then(event)
    });
    events.flatten()
}

/// Reads until `length` is confirmed. Checks that the `confirmed` events are contiguous from
/// `confirmed_length`, and returns the last id and the ids of the listed entries other than clock evidence.
fn follow_until_confirmed(
    events: impl Iterator<Item = (String, String, Value)>,
    mut confirmed_length: Value,
    length: &Value,
) -> (String, Vec<Value>) {
    let mut entry_ids = Vec::new();
    for (id, name, data) in events {
        assert_eq!(data["type"], name);
        entry_ids.extend(
            data["items"]
                .as_array()
                .into_iter()
                .flatten()
                .filter(|item| item["operation"]["type"] != "clock.verify")
                .map(|item| item["id"].clone()),
        );
        if name == "confirmed" {
            assert_eq!(data["start"], confirmed_length);
            confirmed_length = data["end"].clone();
            if confirmed_length == *length {
                return (id, entry_ids);
            }
        }
    }
    panic!("the stream ended at confirmed length {confirmed_length}");
}

#[test]
fn stream_resumes_after_a_disconnection_and_after_a_crash() {
    let mut node = TestNode::start_founder();
    let (mut cursor, name, data) = open_events(&node, None).next().unwrap();
    assert_eq!(name, "start");
    let mut confirmed_length = data["confirmed_length"].clone();
    for is_crash in [false, false, true, false] {
        let receipt = node
            .write_confirmed(&[build_receive("a", "rice", 1)])
            .remove(0);
        if is_crash {
            node.kill();
            node.start(&[]);
            node.wait_until_ready();
        }
        let entry_ids;
        (cursor, entry_ids) = follow_until_confirmed(
            open_events(&node, Some(&cursor)),
            confirmed_length,
            &receipt["length"],
        );
        assert_eq!(entry_ids, [receipt["id"].clone()]);
        confirmed_length = receipt["length"].clone();
    }
    node.get("/v1/events?after=x")
        .assert_error(400, "bad_request", "after");
}

#[test]
fn merge_reports_the_reorder_and_the_changed_outcome() {
    let (mut hub, mut device, receipt) = contest_last_pallet();
    let path = hub.get_path("bundle");
    let file = path.to_str().unwrap();
    hub.run_json(&["bundle", "export", file]);
    hub.kill();
    device.start(&["--site", "truck"]);
    device.wait_until_ready();
    let mut events = open_events(&device, None).map(|(_, _, data)| data);
    device.run_json(&["bundle", "import", file]);
    let reorder = events.find(|data| data["type"] == "reorder").unwrap();
    assert_eq!(reorder["position"], receipt["position"]);
    let expected = json!({"type": "outcome", "id": receipt["id"], "outcome": "rejected", "reason": "insufficient_stock"});
    assert_eq!(
        events.find(|data| data["type"] == "outcome"),
        Some(expected)
    );
}

#[test]
fn python_example_follows_its_write_to_confirmation() {
    let node = TestNode::start_founder();
    let script = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../examples/follow_write.py"
    );
    let output = Command::new("python3")
        .arg(script)
        .arg(node.data_directory())
        .arg(&node.api_url)
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        text.contains("confirmed and applied") && text.contains("north has 40 rice"),
        "{output:?}"
    );
}

#[test]
fn confirmed_ranges_have_no_gap_across_a_fast_forward() {
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer"]);
    device.kill();
    hub.write_until_snapshot();
    let length = hub.get("/v1/digest").expect_ok()["length"].take();
    hub.kill();
    device.start(&["--site", "tablet", "--peer", &hub.listen_address]);
    device.wait_until_ready();
    let mut events = open_events(&device, None);
    let (_, _, start) = events.next().unwrap();

    hub.start(&["--site", "hub"]);
    follow_until_confirmed(events, start["confirmed_length"].clone(), &length);
    assert_eq!(device.get("/v1/history?from=100").status, 410);
    // The hub supplies its snapshot while it still rebuilds its own view.
    hub.wait_until_ready();
    assert_eq!(device.get_items("/v1/kv"), hub.get_items("/v1/kv"));
}

#[test]
fn a_node_that_lacks_the_confirmed_prefix_of_a_cursor_resumes_only_after_catching_up() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    hub.write_confirmed(&[build_receive("north", "rice", 1)]);
    let (cursor, _, start) = open_events(&hub, None).next().unwrap();
    let receipt = tablet.write(build_receive("south", "salt", 1));
    let request = tablet.build_request(Method::GET, &format!("/v1/events?after={cursor}"));
    assert_eq!(request.send().unwrap().status(), 503);
    tablet.reconnect(&hub);
    let (_, entry_ids) = follow_until_confirmed(
        open_events(&tablet, Some(&cursor)),
        start["confirmed_length"].clone(),
        &hub.get("/v1/digest").expect_ok()["length"],
    );
    assert_eq!(entry_ids, [receipt["id"].clone()]);
}

#[test]
fn unsent_items_count_against_the_budget_for_responses() {
    let node = TestNode::start_founder();
    let (_, _, start) = open_events(&node, None).next().unwrap();
    // JSON takes 6 bytes for each of these characters, so one event has about 50 MB.
    let put = json!({"type": "kv.put", "key": "k", "value": 1, "note": "\u{1}".repeat(1000)});
    node.write_confirmed(&vec![
        json!({"type": "batch", "operations": vec![put; 800]});
        10
    ]);
    // The cursor of another process gets all entries in one event.
    let path = format!("/v1/events?after=0-0-{}", start["confirmed_length"]);
    let streams = [(); 3].map(|()| {
        let mut response = node.build_request(Method::GET, &path).send().unwrap();
        let mut text = String::new();
        while !text.contains("\"items\"") && !text.contains("event: confirmed") {
            assert_eq!(
                response.by_ref().take(1).read_to_string(&mut text).unwrap(),
                1
            );
        }
        (response, text.contains("\"items\""))
    });
    assert_eq!(streams.map(|(_, has_items)| has_items), [true, true, false]);
}

#[test]
fn the_first_node_replaces_the_entries_of_an_interrupted_summary() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    let (cursor, ..) = open_events(&hub, None).next().unwrap();
    hub.write_confirmed(&[build_receive("north", "tea", 1)]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    tablet.write(build_receive("south", "salt", 1));
    let mut summary = open_events(&tablet, Some(&cursor));
    let (cursor, _, entries) = summary.find(|(_, name, _)| name == "entries").unwrap();
    hub.write_confirmed(&[build_receive("north", "rice", 1)]);
    let (_, name, data) = open_events(&hub, Some(&cursor)).next().unwrap();
    assert_eq!((&*name, &data["position"]), ("reorder", &entries["start"]));
}

#[test]
fn a_stream_starts_at_the_latest_view_whatever_view_it_names() {
    let hub = TestNode::start_founder();
    let device = hub.start_member("device", &["writer"]);
    drop(hub);
    device.write(build_receive("north", "rice", 1));
    let latest_length = device.get("/v1/digest").expect_ok()["length"].take();
    let request = device.build_request(Method::GET, "/v1/events?view=confirmed");
    let mut lines = BufReader::new(request.send().unwrap())
        .lines()
        .map_while(Result::ok);
    let data = lines.find_map(|line| line.strip_prefix("data: ").map(str::to_owned));
    let start: Value = serde_json::from_str(&data.unwrap()).unwrap();
    assert_eq!(start["length"], latest_length);
    assert_ne!(start["confirmed_length"], latest_length);
}
