//! The data of release 0.4.0 opens whole, and its history keeps its outcomes under rules versions 5 and 6.

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use kumo_log::{DatabaseId, Keypair, PublicKey};
use reqwest::Method;
use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path};
use crate::formats_3::{assert_contains, assert_responses, list_outcomes};
use crate::lost_disks::get_status;
use crate::support::{Response, TestNode, build_issue, copy_directory, send_request, wait_until};

/// What the nodes answered before they were killed.
static EXPECTED: LazyLock<Value> = LazyLock::new(|| {
    let file = fs::File::open(get_path("expected.json.zst")).unwrap();
    serde_json::from_slice(&zstd::decode_all(file).unwrap()).unwrap()
});

fn get_path(name: &str) -> PathBuf {
    get_fixture_path("../format-4").join(name)
}

/// Copies the node `name` and its `XDG_STATE_HOME`, without the `removed_directories` of its data.
fn copy_node(name: &str, removed_directories: &[&str]) -> TestNode {
    let node = copy_fixture(&get_path(name));
    copy_directory(&get_path(&format!("{name}-state")), &node.get_path("state"));
    for directory in removed_directories {
        fs::remove_dir_all(node.data_directory().join("data").join(directory)).unwrap();
    }
    // The stored addresses are those of the machine that wrote the fixture.
    let settings_path = node.data_directory().join("kumo.toml");
    fs::write(settings_path, "configured_peers_only = true").unwrap();
    node
}

fn start_fixture(name: &str, removed_directories: &[&str]) -> TestNode {
    let mut node = copy_node(name, removed_directories);
    node.start(&["--site", if name == "hub" { "hub" } else { "north" }]);
    node
}

fn start_trusted_hub() -> TestNode {
    let hub = start_fixture("hub", &[]);
    hub.wait_until_ready();
    hub.trust_disk_after_catch_up();
    hub
}

fn import_bundle(node: &TestNode, name: &str) {
    node.run_json(&["bundle", "import", get_path(name).to_str().unwrap()]);
}

fn assert_hub(hub: &TestNode) {
    assert_responses(hub, &EXPECTED["hub"], "confirmed");
    assert_eq!(json!(list_outcomes(hub)), EXPECTED["outcomes"]);
}

/// Sends a `request` that starts with its idempotency key and its operation.
fn repeat_request(node: &TestNode, request: &Value) -> Response {
    let builder = node.build_request(Method::POST, "/v1/operations");
    let builder = builder.header("Idempotency-Key", request[0].as_str().unwrap());
    send_request(builder.json(&request[1]))
}

fn list_offline_requests() -> &'static [Value] {
    EXPECTED["retries"].as_array().unwrap()
}

/// Starts the tablet without the `removed_directories`, and asserts that it has its former view and keys.
fn start_intact_tablet(removed_directories: &[&str]) -> TestNode {
    // A device with a site soon announces that in an entry, which changes its digest. Only its card needs the site.
    let mut responses = EXPECTED["tablet"].clone();
    let card_route = "stock-card?site=north&item=soap&limit=10000";
    let card = responses.as_object_mut().unwrap().remove(card_route);
    let mut tablet_without_site = copy_node("tablet", removed_directories);
    tablet_without_site.start(&[]);
    let tablet = start_fixture("tablet", removed_directories);
    assert_responses(&tablet_without_site, &responses, "latest");

    wait_until("the view has its former entries", || {
        tablet.get("/v1/digest").body["length"].as_u64() >= responses["digest?"]["length"].as_u64()
    });
    let body = tablet.get(&format!("/v1/{card_route}")).expect_ok();
    assert_contains(
        body.get("items").unwrap_or(&body),
        &card.unwrap(),
        card_route,
    );
    for request in list_offline_requests() {
        let receipt = repeat_request(&tablet, request).expect_ok();
        assert_eq!(receipt["id"], request[2]);
    }
    tablet
}

fn wait_until_applied(hub: &TestNode, requests: &[Value]) {
    for request in requests {
        let path = format!("/v1/operations/{}", request[2].as_str().unwrap());
        wait_until(&format!("{request} is confirmed"), || {
            hub.get(&path).body["status"] == "confirmed"
        });
        assert_eq!(hub.get(&path).body["outcome"], "applied", "{request}");
    }
}

/// Sends the bytes of `request` through the enrolment protocol, and returns the response.
fn send_enrolment_request(hub: &TestNode, keypair: &Keypair, request: &[u8]) -> Vec<u8> {
    let database = get_database(hub);
    let addresses = [kumo_transport::parse_address(&hub.listen_address).unwrap()];
    let response =
        kumo_transport::request_enrolment(keypair, &database, get_key(hub), &addresses, request);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(response).unwrap().1
}

fn get_database(node: &TestNode) -> DatabaseId {
    serde_json::from_value(node.identity["database_id"].clone()).unwrap()
}

fn get_key(node: &TestNode) -> PublicKey {
    serde_json::from_value(node.identity["public_key"].clone()).unwrap()
}

fn decode_hex(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

fn get_removed_keypair() -> Keypair {
    Keypair::from_seed(
        decode_hex(&EXPECTED["removed_secret_key"])
            .try_into()
            .unwrap(),
    )
}

#[test]
fn a_hub_opens_with_its_view_its_history_and_its_accounts() {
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
    hub.trust_disk_after_catch_up();
    import_bundle(&hub, "tablet.bundle");
    wait_until_applied(&hub, list_offline_requests());
}

#[test]
fn a_hub_restores_its_log_archives_from_their_mirrors() {
    let mut hub = copy_node("hub", &[]);
    let paths = fs::read_dir(hub.data_directory().join("data/retired-logs")).unwrap();
    let paths = paths.map(|entry| entry.unwrap().path());
    let mut archives = Vec::from_iter(
        (paths.filter(|path| path.extension().is_none()))
            .map(|path| (fs::read(&path).unwrap(), path)),
    );
    for (_, path) in &archives {
        fs::remove_file(path).unwrap();
    }
    hub.start(&["--site", "hub"]);
    assert_hub(&hub);
    // Opening removes an archive to which no chain state refers yet.
    archives.retain(|(_, path)| path.with_extension("mirror").exists());
    assert!(!archives.is_empty());
    for (expected, path) in archives {
        assert_eq!(fs::read(path).unwrap(), expected);
    }
    for (position, outcome) in (0..200).zip(EXPECTED["outcomes"].as_array().unwrap()) {
        let (id, _) = outcome.as_str().unwrap().split_once(' ').unwrap();
        let receipt = hub.get(&format!("/v1/operations/{id}")).expect_ok();
        assert_eq!(receipt["position"], position);
    }
}

#[test]
fn a_pruned_device_opens_with_its_backlog_its_keys_and_its_site_index() {
    let mut tablet = start_intact_tablet(&[]);
    // The fixture's build kept the outcomes of fewer entries than a release does.
    for problem in get_status(&tablet)["problems"].as_array().unwrap() {
        let is_expected = problem.as_str().unwrap().contains("skipped by a snapshot");
        assert!(is_expected, "{problem}");
    }
    assert_eq!(tablet.get("/v1/history?from=0").status, 410);

    let hub = start_trusted_hub();
    tablet.reconnect(&hub);
    wait_until_applied(&hub, list_offline_requests());
}

#[test]
fn a_device_restores_its_backlog_and_its_keys_from_the_mirror() {
    start_intact_tablet(&["wal"]).wait_until_ready();
}

#[test]
fn a_device_opens_with_the_records_of_its_restore() {
    let mut device = start_fixture("restored", &[]);
    assert_responses(&device, &EXPECTED["restored"], "latest");
    let requests = &EXPECTED["restored_requests"];
    let receipt = repeat_request(&device, &requests["saved"]).expect_ok();
    assert_eq!(receipt["id"], requests["saved"][2]);
    repeat_request(&device, &requests["undecidable"]).assert_error(409, "retry_undecidable", "");

    let hub = start_trusted_hub();
    device.reconnect(&hub);
    wait_until_applied(&hub, &[requests["saved"].clone()]);
}

#[test]
fn a_wiped_device_obeys_the_protections_in_its_state_directory() {
    for (has_state, expected_code) in [(true, json!("not_owner")), (false, Value::Null)] {
        let mut tablet = copy_node("tablet", &[""]);
        if !has_state {
            fs::remove_dir_all(tablet.get_path("state")).unwrap();
        }
        tablet.start(&["--site", "north"]);
        import_bundle(&tablet, "unprotected.bundle");
        tablet.wait_until_ready();
        let response = tablet.post("/v1/operations", &build_issue("north", "insulin", 1));
        assert_eq!(response.body["error"]["code"], expected_code);
    }
}

#[test]
fn a_completed_merge_of_a_forgotten_log_blocks_no_write() {
    for is_completed in [true, false] {
        let mut tablet = copy_node("tablet", &[]);
        copy_directory(&get_path("merge/."), &tablet.data_directory());
        if !is_completed {
            fs::remove_file(tablet.data_directory().join("completed-merge-1.json")).unwrap();
        }
        tablet.start(&["--site", "north"]);
        tablet.wait_until_ready();
        let put = json!({"type": "kv.put", "key": "k", "value": 1});
        let response = tablet.post("/v1/operations", &put);
        assert_eq!(response.status == 200, is_completed, "{}", response.body);
    }
}

#[test]
fn a_repeated_join_gets_the_limits_of_its_stored_invitation() {
    let (hub, invitation) = (start_trusted_hub(), &EXPECTED["invitation"]);
    let offset = invitation["unix_seconds"].as_i64().unwrap() - jiff::Timestamp::now().as_second();
    let request = hub.build_request(Method::PUT, "/v1/clock");
    send_request(request.json(&json!({"offset_seconds": offset}))).expect_ok();
    let request = [vec![0, 3], decode_hex(&invitation["credential"])].concat();
    let response = send_enrolment_request(&hub, &Keypair::from_seed([7; 32]), &request);
    assert_eq!(response, [0], "{}", String::from_utf8_lossy(&response));
    let expected = json!({"member": "invited", "sites": ["south"]});
    wait_until("the member has its limit", || {
        let limits = hub.get_items("/v1/site-rights");
        limits.as_array().unwrap().contains(&expected)
    });
}

#[test]
fn a_removed_device_gets_an_answer_to_its_address_query() {
    let hub = start_trusted_hub();
    let request = [&[0, 2, 1][..], &[9; 32]].concat();
    let response = send_enrolment_request(&hub, &get_removed_keypair(), &request);
    assert_eq!(response, b"addresses\x01\x00");
}

#[test]
fn the_addresses_of_a_join_are_read() {
    let (hub, path) = (copy_node("hub", &[]), get_path("join-addresses"));
    let address = kumo_transport::read_stored_address(
        &path,
        get_database(&hub),
        &get_removed_keypair(),
        &get_key(&hub),
    );
    assert_eq!(address.unwrap().to_string(), "127.0.0.1:21000");
}
