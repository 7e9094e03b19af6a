//! The data of release 0.3.0 opens whole, and its history keeps its outcomes under rules version 5.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use reqwest::Method;
use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path};
use crate::lost_disks::get_status;
use crate::support::{TestNode, send_request, wait_until};

/// What the nodes answered before they were killed.
static EXPECTED: LazyLock<Value> = LazyLock::new(|| {
    let file = fs::File::open(get_path("expected.json.zst")).unwrap();
    let json = String::from_utf8(zstd::decode_all(file).unwrap()).unwrap();
    // The message of the recount reason `decision` has been reworded.
    let json = json.replace(
        "or differently on two devices.",
        "or on two devices, which may both have entered its replacement. Or a dispatch was amended without its receipt: check the goods in transit and the losses.",
    );
    serde_json::from_str(&json).unwrap()
});

fn get_path(name: &str) -> PathBuf {
    get_fixture_path("../format-3").join(name)
}

/// Starts a copy of the node `name` without the `removed_directories` of its data.
fn start_fixture(name: &str, removed_directories: &[&str]) -> TestNode {
    let mut node = copy_fixture(&get_path(name));
    for directory in removed_directories {
        fs::remove_dir_all(node.data_directory().join("data").join(directory)).unwrap();
    }
    node.start(&["--site", if name == "hub" { "hub" } else { "north" }]);
    node
}

fn import_bundle(node: &TestNode, name: &str) {
    node.run_json(&["bundle", "import", get_path(name).to_str().unwrap()]);
}

/// Asserts that `actual` has every field of `expected`. A later release may add fields.
#[track_caller]
pub fn assert_contains(actual: &Value, expected: &Value, route: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            (fields.iter()).for_each(|(name, value)| assert_contains(&actual[name], value, route));
        }
        (Value::Array(items), Value::Array(expected)) if items.len() == expected.len() => {
            (items.iter().zip(expected)).for_each(|pair| assert_contains(pair.0, pair.1, route));
        }
        _ => assert_eq!(actual, expected, "{route}"),
    }
}

/// Asserts that `node` has the digest, the lists and the stock card that the node `name` had.
#[track_caller]
fn assert_view(node: &TestNode, name: &str) {
    // Without a quorum, the hub appends anchors.
    let view = if name == "hub" { "confirmed" } else { "latest" };
    assert_responses(node, &EXPECTED[name], view);
}

/// Asserts that `view` of `node` has the `responses`, which are an object by route.
#[track_caller]
pub fn assert_responses(node: &TestNode, responses: &Value, view: &str) {
    wait_until("the view has its former length", || {
        let digest = node.get(&format!("/v1/digest?view={view}")).body;
        digest["length"] == responses["digest?"]["length"]
    });
    for (route, expected) in responses.as_object().unwrap() {
        let body = node.get(&format!("/v1/{route}&view={view}")).expect_ok();
        assert_contains(body.get("items").unwrap_or(&body), expected, route);
    }
}

/// Returns the id and the outcome of each confirmed entry.
pub fn list_outcomes(hub: &TestNode) -> Vec<String> {
    let (mut outcomes, mut items) = (Vec::new(), json!([null]));
    while items != json!([]) {
        items = hub.get_items(&format!(
            "/v1/history?view=confirmed&limit=1000&from={}",
            outcomes.len()
        ));
        outcomes.extend(items.as_array().unwrap().iter().map(|item| {
            let outcome = item["reason"].as_str().or(item["outcome"].as_str());
            format!("{} {}", item["id"].as_str().unwrap(), outcome.unwrap())
        }));
    }
    outcomes
}

fn assert_hub(hub: &TestNode) {
    assert_view(hub, "hub");
    assert_eq!(json!(list_outcomes(hub)), EXPECTED["outcomes"]);
}

/// Asserts that the key of each offline write returns its entry.
fn assert_retries(tablet: &TestNode) {
    for (quantity, retry) in (1..).zip(EXPECTED["retries"].as_array().unwrap()) {
        let operation = json!({"type": "stock.receive", "site": "north", "item": "soap", "lot": "offline", "quantity": quantity});
        let request = (tablet.build_request(Method::POST, "/v1/operations"))
            .header("Idempotency-Key", retry[0].as_str().unwrap());
        let response = send_request(request.json(&operation));
        assert_eq!(response.expect_ok()["id"], retry[1]);
    }
}

fn wait_for_offline_writes(hub: &TestNode) {
    wait_until("the tablet's backlog is confirmed", || {
        hub.get_quantities("?view=confirmed")["north/soap/offline"] == 3
    });
}

#[test]
fn a_hub_opens_with_its_view_its_compacted_history_and_its_accounts() {
    let hub = start_fixture("hub", &[]);
    assert_hub(&hub);
    let status = get_status(&hub);
    assert_eq!(status["problems"], json!([]));
    let applied_count = status["entries_applied"].as_u64().unwrap();
    assert!(applied_count < 100, "the stored view was rebuilt");
    let credentials = json!({"name": "ana", "pin": "1234"});
    hub.post("/v1/session", &credentials).expect_ok();
}

#[test]
fn a_hub_rebuilds_its_view_from_its_snapshot() {
    assert_hub(&start_fixture("hub", &["view", "posting-index"]));
}

#[test]
fn a_replay_of_the_whole_history_gives_the_released_outcomes_and_rows() {
    let hub = start_fixture("hub", &["view", "posting-index", "snapshot"]);
    assert_hub(&hub);
    let status = get_status(&hub);
    assert!(status["entries_applied"].as_u64() >= status["confirmed_length"].as_u64());
}

#[test]
fn a_wiped_hub_is_restored_from_the_bundles() {
    let hub = start_fixture("hub", &[""]);
    import_bundle(&hub, "hub.bundle");
    assert_hub(&hub);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    import_bundle(&hub, "tablet.bundle");
    wait_for_offline_writes(&hub);
}

#[test]
fn a_hub_knows_the_entries_of_its_archived_logs() {
    let hub = start_fixture("hub", &[]);
    hub.wait_until_ready();
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    import_bundle(&hub, "old.bundle");
    import_bundle(&hub, "tablet.bundle");
    wait_for_offline_writes(&hub);
    let outcomes = list_outcomes(&hub);
    let ids = BTreeSet::from_iter(outcomes.iter().map(|outcome| outcome.split(' ').next()));
    assert_eq!(ids.len(), outcomes.len(), "an entry is confirmed twice");
    for (position, outcome) in (0..300).zip(EXPECTED["outcomes"].as_array().unwrap()) {
        let (id, _) = outcome.as_str().unwrap().split_once(' ').unwrap();
        let receipt = hub.get(&format!("/v1/operations/{id}")).expect_ok();
        assert_eq!(receipt["position"], position);
    }
}

#[test]
fn a_pruned_device_opens_with_its_backlog_its_keys_and_its_site_index() {
    let mut tablet = start_fixture("tablet", &[]);
    assert_view(&tablet, "tablet");
    assert_eq!(get_status(&tablet)["problems"], json!([]));
    assert_eq!(tablet.get("/v1/history?from=0").status, 410);
    assert_retries(&tablet);

    let hub = start_fixture("hub", &[]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    tablet.reconnect(&hub);
    wait_for_offline_writes(&hub);
}

#[test]
fn a_device_restores_its_backlog_and_its_keys_from_the_mirror() {
    let tablet = start_fixture("tablet", &["wal"]);
    tablet.wait_until_ready();
    assert_view(&tablet, "tablet");
    assert_retries(&tablet);
}

#[test]
fn a_printed_waybill_is_read() {
    let (tablet, waybill) = (start_fixture("tablet", &[]), &EXPECTED["waybill"]);
    tablet.wait_until_ready();
    let codes = waybill["codes"].as_array().unwrap().iter();
    let text = String::from_iter(codes.map(|code| code.as_str().unwrap()));
    let request = tablet.build_request(Method::POST, "/v1/drafts/receipt");
    let draft = send_request(request.body(text)).expect_ok();
    let mut expected = waybill["shipment"].clone();
    expected.as_object_mut().unwrap().remove("waybill");
    assert_contains(&draft["operation"], &expected, "drafts/receipt");
}
