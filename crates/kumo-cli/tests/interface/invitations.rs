//! `kumo invite` and `kumo join`.

use reqwest::Method;
use serde_json::json;

use crate::support::{TestNode, build_issue, build_receive, send_request};

fn invite(hub: &TestNode, arguments: &[&str]) -> String {
    hub.run_text(&[&["invite"], arguments].concat(), b"")
        .trim()
        .to_owned()
}

#[test]
fn token_enrols_one_device_that_then_writes() {
    let mut hub = TestNode::start_founder();
    let token = invite(&hub, &["--name", "tablet"]);
    let mut device = TestNode::create();
    hub.kill();
    device.assert_command_fails(&["join", &token], b"", "cannot reach the inviting node");
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();

    device.set_up(&["join", &token, "--site", "camp"]);
    let repeated = device.run_text(&["join", "-", "--json"], token.as_bytes());
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&repeated).unwrap(),
        device.identity
    );
    device.start(&[]);
    device.wait_for_same_view(&hub);
    device.write_confirmed(&[build_receive("camp", "water", 5)]);
    hub.wait_for_same_view(&device);
    assert_eq!(hub.get_items("/v1/stock")[0]["quantity"], 5);
    let expected =
        json!({"name": "tablet", "public_key": device.identity["public_key"], "roles": ["writer"]});
    assert_eq!(hub.get_items("/v1/members")[1], expected);
    device.assert_command_fails(&["invite", "--name", "other"], b"", "not_admin");
}

#[test]
fn device_works_offline_right_after_joining() {
    for has_snapshot in [false, true] {
        let mut hub = TestNode::start_founder();
        hub.write_confirmed(&[build_receive("camp", "water", 5)]);
        if has_snapshot {
            hub.write_until_snapshot();
        }
        let (stock, mut device) = (hub.get_items("/v1/stock"), TestNode::create());
        device.set_up(&["join", &invite(&hub, &["--name", "tablet"])]);
        hub.kill();
        device.start(&[]);
        device.wait_until_ready();
        assert_eq!(device.get_items("/v1/stock"), stock);
        assert_eq!(
            device.write(build_issue("camp", "water", 2))["outcome"],
            "applied"
        );
    }
}

#[test]
fn used_token_stays_used_after_the_member_is_removed() {
    let hub = TestNode::start_founder();
    let token = invite(&hub, &["--name", "tablet", "--role", "reader"]);
    let (first, second) = (TestNode::create(), TestNode::create());
    first.run_json(&["join", &token]);
    second.assert_command_fails(&["join", &token], b"", "already been used");
    hub.run_json(&["member", "remove", "tablet"]);
    for device in [&first, &second] {
        device.assert_command_fails(&["join", &token], b"", "already been used");
    }

    let token = invite(&hub, &["--name", "tablet"]);
    first.assert_command_fails(&["join", &token], b"", "has been a member before");
    assert_eq!(second.run_json(&["join", &token])["name"], "tablet");
}

#[test]
fn concurrent_joins_with_one_token_enrol_one_device() {
    let hub = TestNode::start_founder();
    let token = invite(&hub, &["--name", "tablet"]);
    let join = || {
        TestNode::create()
            .run_command(&["join", &token], b"")
            .status
            .success()
    };
    let results = std::thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(join))
            .map(|task| task.join().unwrap())
    });
    assert_eq!(
        results.iter().filter(|is_enrolled| **is_enrolled).count(),
        1
    );
    assert_eq!(hub.get_items("/v1/members").as_array().unwrap().len(), 2);
}

#[test]
fn expired_token_is_refused() {
    let hub = TestNode::start_founder();
    let token = invite(&hub, &["--name", "tablet", "--expires-in", "15m"]);
    let request = hub.build_request(Method::PUT, "/v1/clock");
    send_request(request.json(&json!({"offset_seconds": 901}))).expect_ok();
    TestNode::create().assert_command_fails(&["join", &token], b"", "has expired");
    assert_eq!(hub.get_items("/v1/members").as_array().unwrap().len(), 1);
}

#[test]
fn invalid_terms_and_tokens_are_named() {
    let hub = TestNode::start_founder();
    for (arguments, fragment) in [
        (&["--name", "hub"][..], "belongs to a member"),
        (&["--name", ""], "1 to 128 bytes"),
        (
            &["--name", "a", "--role", "confirmer"],
            "cannot include confirmer",
        ),
        (&["--name", "a", "--expires-in", "31d"], "lifetime"),
        (&["--name", "a", "--expires-in", "soon"], "s, m, h or d"),
    ] {
        hub.assert_command_fails(&[&["invite"], arguments].concat(), b"", fragment);
    }
    let (token, device) = (
        invite(&hub, &["--name", "a", "--expires-in", "30d"]),
        TestNode::create(),
    );
    device.assert_command_fails(&["join", &token[..100]], b"", "incomplete or mistyped");
    assert!(!device.data_directory().exists());
    let other = TestNode::initialize(&["--name", "other"]);
    other.assert_command_fails(&["join", &token], b"", "belongs to database");
}

#[test]
fn joined_device_reaches_another_hub_if_the_inviter_has_stopped() {
    let mut hub = TestNode::start_founder();
    let _other_hubs = crate::lost_disks::add_two_hubs(&hub);
    let mut device = TestNode::create();
    device.set_up(&["join", &invite(&hub, &["--name", "tablet"])]);
    hub.kill();
    device.start(&[]);
    device.wait_until_ready();
    device.write_confirmed(&[build_receive("camp", "water", 5)]);
}
