//! The files, records and messages that release 0.2.0 added can still be read.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Stdio;

use bytes::Bytes;
use kumo_log::codec;
use kumo_node::DataDirectory;
use kumo_replica::{OperatorRequest, PingRequest, PingResponse, RpcMessage};
use kumo_store::{BootMarker, FileBootMarker};
use kumo_sync::replication::{Message, Topic};
use serde_json::{Value, json};

use crate::formats::{copy_fixture, get_fixture_path, get_hashes};
use crate::lost_disks::get_status;
use crate::mock_peer::MockPeer;
use crate::support::{TestNode, wait_until};

fn get_path(name: &str) -> PathBuf {
    get_fixture_path("../format-2").join(name)
}

fn read_message(name: &str) -> Bytes {
    fs::read(get_path("../messages").join(name)).unwrap().into()
}

/// Starts a copy of the node `name`, and checks that it has the view that it was stopped with.
fn start_fixture(name: &str) -> TestNode {
    let mut node = copy_fixture(&get_path(name));
    node.start(&["--site", name]);
    node.wait_until_ready();
    let digests: Value =
        serde_json::from_slice(&fs::read(get_path("digests.json")).unwrap()).unwrap();
    assert_eq!(get_hashes(&node, "latest")[1], digests[name]["view_hash"]);
    // The copy of a fixture is a restore, which a device reports.
    let mut problems: Vec<String> =
        serde_json::from_value(get_status(&node)["problems"].take()).unwrap();
    problems.retain(|problem| {
        name != "tablet" || !problem.starts_with("this node's disk was wiped, restored or damaged")
    });
    assert_eq!(problems, [""; 0]);
    node
}

fn get_fleet_item(hub: &TestNode) -> Value {
    hub.get_items("/v1/fleet?search=tablet")[0].take()
}

#[test]
fn a_hub_opens_with_its_view_delta_its_card_index_and_its_fleet_records() {
    let hub = start_fixture("hub");
    let applied_count = get_status(&hub)["entries_applied"].as_u64().unwrap();
    assert!(applied_count < 5, "the stored view was rebuilt");
    assert_eq!(hub.get_quantities(""), json!({"north/rice/": 70}));
    assert_eq!(hub.get("/v1/kv/deleted").status, 404);

    let lines = hub.get_items("/v1/stock-card?site=north&item=rice");
    assert_eq!(
        [0, 1, 2].map(|index| &lines[index]["balance"]),
        [100, 90, 70]
    );
    let index_path = hub.data_directory().join("data/card-index");
    crate::support::wait_until("the earlier index is deleted", || !index_path.exists());
    crate::support::wait_until("the hub has stored a run of the posting index", || {
        let mut entries = fs::read_dir(index_path.with_file_name("posting-index"))
            .into_iter()
            .flatten()
            .flatten();
        entries.any(|entry| {
            entry
                .path()
                .extension()
                .is_some_and(|extension| extension == "v1")
        })
    });
    assert_eq!(hub.get_items("/v1/stock-card?site=north&item=rice"), lines);

    let tablet = get_fleet_item(&hub);
    assert_eq!(
        [&tablet["site"], &tablet["connected"]],
        [&json!("camp"), &json!(false)]
    );
}

#[test]
fn a_device_follows_the_stored_takeover_with_the_writes_of_two_logs() {
    let (hub, mut tablet) = (start_fixture("hub"), start_fixture("tablet"));
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    tablet.kill();
    let settings = DataDirectory::new(hub.data_directory())
        .read_settings()
        .unwrap();
    let code = settings.accepted_takeovers[0].to_string();
    tablet.run_json(&["recover", "accept", &code, "--yes"]);
    tablet.start(&["--peer", &hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    assert_eq!(tablet.get_quantities(""), json!({"north/rice/": 67}));
}

#[test]
fn a_start_ignores_no_stored_record() {
    for name in ["hub", "tablet"] {
        let node = copy_fixture(&get_path(name));
        let mut command =
            node.build_command(&["serve", "--json", "--no-discovery", "--log-level", "warn"]);
        command.args(["--api", "127.0.0.1:0", "--listen", &node.listen_address]);
        let mut process = command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let first_line = BufReader::new(process.stdout.as_mut().unwrap())
            .lines()
            .next();
        process.kill().unwrap();
        let log = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
        assert!(first_line.unwrap().unwrap().contains("api_url"), "{log}");
        assert!(!log.contains("ignoring a stored record"), "{log}");
    }
}

#[test]
fn the_growth_record_has_its_confirmed_length() {
    let marker =
        FileBootMarker::new(get_path("absent")).with_growth_record(Some(get_path("hub.growth")));
    assert_eq!(marker.read_growth_record(), 5);
}

#[test]
fn each_message_keeps_its_kind_and_its_encoding() {
    for (name, expected) in [
        ("coded-batch", "CodedBatch { index: 3,"),
        (
            "coded-checkpoint-end",
            "CodedCheckpoint { index: 0, item: None",
        ),
        ("comparison-position", "Topic { topic: Topic(1),"),
        ("fleet-members", "Topic { topic: Topic(8),"),
        ("packs-preferred", "PacksPreferred"),
        ("stream-refused", "StreamRefused"),
        ("upstream-checkpoint-count", "UpstreamCheckpointCount(300)"),
        ("operator-approve-admin", "ApproveAdmin(\"tablet\")"),
        ("operator-choose-chain", "ChooseChain"),
    ] {
        let message = Message::decode(&read_message(name)).unwrap();
        assert_eq!(message.encode(), read_message(name));
        let text = match message {
            Message::Topic {
                topic: Topic::OPERATOR_REQUEST,
                body: bytes,
                ..
            } => format!(
                "{:?}",
                codec::decode::<OperatorRequest>("request", &bytes).unwrap()
            ),
            message => format!("{message:?}"),
        };
        assert!(text.starts_with(expected), "{name}: {text}");
    }
}

#[test]
fn a_hub_acts_on_the_stored_reports_query_and_comparisons() {
    let (hub, tablet) = (start_fixture("hub"), copy_fixture(&get_path("tablet")));
    let identity = DataDirectory::new(tablet.data_directory())
        .read_identity()
        .unwrap();
    let peer = MockPeer::connect(&identity, &hub);
    // A fleet message that does not decode closes the link.
    for name in [
        "fleet-clock",
        "fleet-progress",
        "fleet-resend-request",
        "fleet-members",
    ] {
        peer.send_message(read_message(name));
    }
    // A topic of a later release is skipped, and the link stays open.
    peer.send_message(
        Message::Topic {
            topic: Topic(u16::MAX),
            is_bulk: true,
            body: "optional".into(),
        }
        .encode(),
    );
    peer.send_request(&PingRequest);
    let message = peer.receive_message(|message| RpcMessage::from_message(message).is_some());
    let Some(RpcMessage::Response {
        response: Some(answer),
        ..
    }) = RpcMessage::from_message(&message)
    else {
        panic!("the hub refused the query");
    };
    let answer: PingResponse = codec::decode("response", &answer.body).unwrap();
    assert_eq!(
        answer.checkpoint_count,
        get_status(&hub)["checkpoint_count"]
    );
    let item = get_fleet_item(&hub);
    assert_eq!([&item["site"], &item["version"]], ["south", "0.2.0"]);
    assert_eq!(item["unconfirmed_count"], 300);

    for (name, fragment) in [
        ("comparison-report", "has not accepted the takeover"),
        ("comparison-position", "has another confirmed chain"),
    ] {
        peer.send_message(read_message(name));
        wait_until(fragment, || {
            get_status(&hub)["problems"].to_string().contains(fragment)
        });
    }
    peer.receive_message(|message| message.encode() == read_message("comparison-result"));
}
