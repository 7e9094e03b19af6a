//! `kumo fleet` and `GET /v1/fleet`.

use kumo_log::{Head, LogId, PublicKey, codec};
use kumo_node::Identity;
use kumo_sync::replication::{Message, Topic};
use serde_json::{Value, json};

use crate::mock_peer::MockPeer;
use crate::stolen_key::generate_identity;
use crate::support::{TestNode, build_receive, wait_until};

const DAY_MS: i64 = 86_400_000;
/// Far below any clock offset of these tests, and above their duration.
const TOLERANCE_MS: i64 = 3_600_000;

/// Returns the first item of the member `name` on `node` that has the fields of `expected`.
fn wait_for_item(node: &TestNode, name: &str, expected: Value) -> Value {
    let mut item = Value::Null;
    wait_until(&format!("{name} is listed with {expected}"), || {
        let body = node.get("/v1/fleet").body;
        let mut items = body["items"].as_array().into_iter().flatten();
        item = items
            .find(|item| item["name"] == name)
            .cloned()
            .unwrap_or_default();
        let mut fields = expected.as_object().unwrap().iter();
        fields.all(|(field, value)| item.get(field) == Some(value))
    });
    item
}

fn enrol_identity(hub: &TestNode, name: &str) -> Identity {
    let identity = generate_identity(hub);
    let member = json!({"name": name, "public_key": identity.public_key(), "roles": ["writer"]});
    hub.post("/v1/members", &member).expect_ok();
    identity
}

#[test]
fn hub_lists_every_member_and_keeps_last_contacts_across_a_restart() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    enrol_identity(&hub, "spare");
    let version = env!("CARGO_PKG_VERSION");
    wait_for_item(
        &hub,
        "tablet",
        json!({"site": "tablet", "version": version, "connected": true, "unconfirmed_count": 0}),
    );
    wait_for_item(
        &hub,
        "spare",
        json!({"site": null, "version": null, "last_contact_ms": null, "unconfirmed_count": null}),
    );

    tablet.disconnect();
    tablet.write(build_receive("camp", "rice", 1));
    wait_for_item(&tablet, "tablet", json!({"unconfirmed_count": 1}));
    let before = wait_for_item(&hub, "tablet", json!({"connected": false}));
    tablet.kill();
    hub.write_confirmed(&[build_receive("camp", "rice", 1)]);
    hub.kill();
    hub.start(&["--site", "hub"]);
    let after = wait_for_item(
        &hub,
        "tablet",
        json!({"site": "tablet", "connected": false}),
    );
    let [before, after] = [before, after].map(|item| item["last_contact_ms"].as_i64().unwrap());
    assert!((after - before).abs() < 1000, "{before} became {after}");

    let table = hub.run_text(&["fleet", "--connected", "false"], b"");
    let names = Vec::from_iter(
        table
            .lines()
            .filter_map(|line| line.split_whitespace().next()),
    );
    assert_eq!(names, ["NAME", "spare", "tablet", "Rows:"]);
    let first_page = hub.get("/v1/fleet?limit=2").expect_ok();
    let path = format!("/v1/fleet?after={}", first_page["next"].as_str().unwrap());
    for path in [&path, "/v1/fleet?site=tablet", "/v1/fleet?search=TAB"] {
        let items = hub.get_items(path);
        assert_eq!(
            (&items[0]["name"], items.get(1)),
            (&json!("tablet"), None),
            "{path}"
        );
    }
    hub.get("/v1/fleet?connected=maybe")
        .assert_error(400, "bad_request", "connected");
}

#[test]
fn hub_that_restarts_with_a_wrong_clock_gets_the_true_ages_from_another() {
    let hub = TestNode::start_founder();
    let mut second_hub = hub.start_member("hub-2", &["writer"]);
    let promotion = json!({"name": "hub-2", "roles": ["confirmer"]});
    wait_until("the promotion is accepted", || {
        hub.post("/v1/members", &promotion).status < 300
    });
    wait_for_item(&second_hub, "hub-2", json!({"roles": ["confirmer"]}));
    let mut tablet = hub.start_member("tablet", &["writer"]);
    for node in [&hub, &second_hub] {
        for name in ["hub", "hub-2", "tablet"] {
            wait_for_item(node, name, json!({"site": name, "connected": true}));
        }
    }
    tablet.kill();
    let lost = wait_for_item(&second_hub, "tablet", json!({"connected": false}));
    let contact_ms = lost["last_contact_ms"].as_i64().unwrap();
    assert!(second_hub.terminate());
    wait_for_item(&hub, "hub-2", json!({"site": "hub-2", "connected": false}));

    second_hub.start(&["--site", "hub-2", "--clock-offset-seconds", "86400"]);
    wait_for_item(&second_hub, "hub", json!({"connected": true}));
    wait_until("the last contact is on the hub's new clock", || {
        let item = wait_for_item(&second_hub, "tablet", json!({"connected": false}));
        (item["last_contact_ms"].as_i64().unwrap() - contact_ms - DAY_MS).abs() < TOLERANCE_MS
    });
}

/// A message that reports each of `keys` as connected at `site`, with `log_count` logs of the greatest length.
fn encode_reports(keys: &[PublicKey], site: &str, log_count: u8) -> bytes::Bytes {
    let heads = Vec::from_iter((0..log_count).map(|index| Head {
        log: LogId([index; 16]),
        length: u64::MAX,
    }));
    let profile = (Some(site), None::<&str>, Some(4_u32), false);
    let reports = Vec::from_iter(
        keys.iter()
            .map(|key| (key, 1_u8, Some(profile), Some(&heads), None::<()>)),
    );
    Message::Topic {
        topic: Topic::FLEET,
        is_bulk: false,
        body: codec::encode(&(0_u8, reports)).into(),
    }
    .encode()
}

#[test]
fn reports_of_non_members_about_hubs_and_above_the_limits_are_not_kept() {
    let hub = TestNode::start_founder();
    let (tablet, spare) = (
        enrol_identity(&hub, "tablet"),
        enrol_identity(&hub, "spare"),
    );
    let hub_key = serde_json::from_value(hub.identity["public_key"].clone()).unwrap();

    let non_member = MockPeer::connect(&generate_identity(&hub), &hub);
    non_member.send_message(encode_reports(&[spare.public_key()], "forged", 1));
    non_member.send_invalid_message(vec![u8::MAX].into());
    for (site, log_count) in [("s".repeat(129), 0), ("s".to_owned(), 65)] {
        let member = MockPeer::connect(&tablet, &hub);
        member.send_message(encode_reports(
            &[tablet.public_key(), hub_key, PublicKey([7; 32])],
            "truck",
            64,
        ));
        member.send_invalid_message(encode_reports(&[spare.public_key()], &site, log_count));
    }
    wait_for_item(
        &hub,
        "tablet",
        json!({"site": "truck", "unconfirmed_count": u64::MAX}),
    );
    wait_for_item(
        &hub,
        "spare",
        json!({"site": null, "last_contact_ms": null}),
    );
    wait_for_item(&hub, "hub", json!({"site": "hub", "unconfirmed_count": 0}));
}

#[test]
fn a_report_names_a_writer_whose_link_has_carried_no_report() {
    let hub = TestNode::start_founder();
    let [tablet, other] = ["tablet", "other"].map(|name| enrol_identity(&hub, name));
    let path = format!("/v1/reports/site?site=camp&to={}", jiff::Timestamp::now());
    let (_member, other_member) = (
        MockPeer::connect(&tablet, &hub),
        MockPeer::connect(&other, &hub),
    );
    // The hub has processed both links once it lists the later one.
    other_member.send_message(encode_reports(&[other.public_key()], "camp", 0));
    wait_for_item(&hub, "other", json!({"connected": true}));
    let writers = hub.get(&path).expect_ok()["unsynchronized_writers"].take();
    assert_eq!(
        crate::audit::list_fields(writers.as_array().unwrap(), "name"),
        json!(["tablet"])
    );
}

#[test]
fn a_report_names_a_connected_writer_whose_announced_entries_are_missing() {
    let hub = TestNode::start_founder();
    let tablet = enrol_identity(&hub, "tablet");
    let member = MockPeer::connect(&tablet, &hub);
    member.send_message(encode_reports(&[tablet.public_key()], "camp", 1));
    let expected = json!({"connected": true, "unconfirmed_count": u64::MAX});
    wait_for_item(&hub, "tablet", expected);
    let report = hub.get("/v1/reports/site?site=camp").expect_ok();
    assert_eq!(report["unsynchronized_writers"][0]["name"], "tablet");
}
