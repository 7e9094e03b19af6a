//! A clerk has only a writer's rights, and no token outlives its account.

use std::io::Read;

use reqwest::Method;
use serde_json::{Value, json};

use crate::lost_disks::{back_up, restore_backup};
use crate::support::{TestNode, build_issue, build_receive, send_request};

fn add_account(node: &TestNode, account: Value) -> Value {
    node.post("/v1/accounts", &account).expect_ok()["token"].take()
}

fn sign_in(node: &TestNode) -> Value {
    add_account(
        node,
        json!({"name": "amina", "scope": "clerk", "pin": "4711"}),
    );
    node.post("/v1/session", &json!({"name": "amina", "pin": "4711"}))
        .expect_ok()["token"]
        .take()
}

#[test]
fn clerk_uses_no_role_of_its_node_and_no_other_name() {
    let hub = TestNode::start_founder();
    let device = hub.start_member("tablet", &["writer"]);
    let build_expiry =
        |lot, date| json!({"type": "lot.set", "item": "rice", "lot": lot, "expires_on": date});
    hub.write_confirmed(&[
        build_receive("north", "rice", 10),
        build_expiry("A", "2020-01-31"),
    ]);
    device.write_confirmed(&[
        json!({"type": "task.create", "task": "t", "site": "north", "title": ""}),
        json!({"type": "task.claim", "task": "t"}),
    ]);
    hub.wait_for_same_view(&device);
    let token = sign_in(&hub);
    let post = |operation: &Value| {
        let batch = json!({"type": "batch", "operator": "amina", "operations": [operation]});
        let request = hub.build_anonymous_request(Method::POST, "/v1/operations?precheck=false");
        send_request(request.bearer_auth(token.as_str().unwrap()).json(&batch))
    };
    let mut issue = build_issue("north", "rice", 1);
    post(&issue).expect_ok();
    post(&build_expiry("B", "2099-01-31")).expect_ok();
    issue["operator"] = "boris".into();
    for operation in [
        issue,
        build_expiry("A", "2099-01-31"),
        json!({"type": "task.complete", "task": "t"}),
    ] {
        post(&operation).assert_error(403, "forbidden", "clerk");
    }
    hub.post("/v1/accounts", &json!({"name": "amina", "scope": "read"}))
        .assert_error(409, "already_exists", "amina");
}

#[test]
fn retry_of_a_clerk_returns_its_receipt() {
    let hub = TestNode::start_founder();
    hub.start_member("tablet", &["writer"]);
    hub.write_confirmed(&[
        json!({"type": "task.create", "task": "t", "site": "north", "title": ""}),
        json!({"type": "task.claim", "task": "t"}),
    ]);
    let token = sign_in(&hub);
    let post = |key: &str| {
        let handoff =
            json!({"type": "task.handoff", "task": "t", "to": "tablet", "operator": "amina"});
        let request = hub
            .build_anonymous_request(Method::POST, "/v1/operations")
            .header("Idempotency-Key", key);
        send_request(request.bearer_auth(token.as_str().unwrap()).json(&handoff))
    };
    assert_eq!(
        post("first").expect_ok()["id"],
        post("first").expect_ok()["id"]
    );
    post("second").assert_error(403, "forbidden", "clerk");
}

#[test]
fn restored_node_names_the_cause_of_a_refusal_that_only_looks_up_its_key() {
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer", "admin"]);
    hub.write_confirmed(&[
        json!({"type": "task.create", "task": "t", "site": "north", "title": ""}),
    ]);
    device.wait_for_same_view(&hub);
    let claim = json!({"type": "task.claim", "task": "t"});
    assert!(hub.terminate());
    let conflict = device.write(claim.clone());
    assert!(device.terminate());
    hub.start(&[]);
    hub.wait_until_ready();
    hub.write_confirmed(&[claim]);
    device.start(&["--peer", &hub.listen_address]);
    device.wait_for_same_view(&hub);
    assert!(device.terminate());
    back_up(&device, "node/data");
    device.start(&["--peer", &hub.listen_address]);
    device.wait_until_ready();
    device.write_confirmed(&[build_receive("north", "rice", 1)]);
    assert!(device.terminate());
    restore_backup(&device, "node/data");
    drop(hub);
    device.start(&[]);
    device.wait_until_ready();
    let path = format!(
        "/v1/conflict-groups/{}/resolve",
        conflict["id"].as_str().unwrap()
    );
    let request = device
        .build_request(Method::POST, &path)
        .header("Idempotency-Key", "group");
    let response = send_request(request.json(&json!({"instance": 1})));
    response.assert_error(409, "condition_failed", "conflicts have changed");
    assert_eq!(response.body["error"]["possibly_saved"], true);

    let request = device
        .build_anonymous_request(Method::POST, "/v1/operations")
        .header("Idempotency-Key", "first")
        .bearer_auth(sign_in(&device).as_str().unwrap())
        .json(&json!({"type": "task.complete", "task": "t", "operator": "amina"}));
    let response = send_request(request);
    response.assert_error(403, "forbidden", "a clerk does not have this node's roles");
    assert_eq!(response.body["error"]["possibly_saved"], true);
}

#[test]
fn event_stream_ends_with_its_account() {
    let hub = TestNode::start_founder();
    let tokens = [
        add_account(&hub, json!({"name": "feed", "scope": "read"})),
        sign_in(&hub),
    ];
    let streams = tokens.map(|token| {
        let request = hub.build_anonymous_request(Method::GET, "/v1/events");
        request
            .bearer_auth(token.as_str().unwrap())
            .send()
            .unwrap()
            .error_for_status()
            .unwrap()
    });
    for name in ["feed", "amina"] {
        send_request(hub.build_request(Method::DELETE, &format!("/v1/accounts/{name}")))
            .expect_ok();
    }
    hub.write(build_receive("north", "insulin", 1));
    for stream in streams {
        let mut text = String::new();
        stream.take(1000).read_to_string(&mut text).unwrap();
        assert!(
            text.contains("start") && !text.contains("insulin"),
            "{text}"
        );
    }
}

#[test]
fn sites_of_an_invitation_bind_only_the_device_that_joins() {
    let hub = TestNode::start_founder();
    let invite =
        |sites: &[&str]| hub.run_text(&[&["invite", "--name", "tablet"], sites].concat(), b"");
    let join = |token: String| {
        let mut device = TestNode::create();
        device.set_up(&["join", token.trim()]);
        device.start(&[]);
        device.wait_until_ready();
        device
    };
    let token = invite(&["--site", "north"]);
    invite(&["--site", "south"]);
    let receipt = build_receive("south", "rice", 1);
    join(token)
        .post("/v1/operations", &receipt)
        .assert_error(409, "site_not_allowed", "`south`");
    hub.run_text(&["member", "remove", "tablet"], b"");
    join(invite(&[])).write(receipt);
}

#[test]
fn wrong_pins_are_counted_across_restarts() {
    let mut hub = TestNode::start_founder();
    sign_in(&hub);
    let send_pin =
        |hub: &TestNode, pin| hub.post("/v1/session", &json!({"name": "amina", "pin": pin}));
    for attempt_count in [3, 2] {
        for _ in 0..attempt_count {
            send_pin(&hub, "0000").assert_error(403, "wrong_pin", "amina");
        }
        hub.kill();
        hub.start(&[]);
    }
    send_pin(&hub, "4711").assert_error(429, "locked_out", "retry in");
}

#[test]
fn a_name_that_no_url_can_remove_is_refused() {
    let hub = TestNode::start_founder();
    let key = kumo_node::generate_keypair().public_key();
    for name in [".", ".."] {
        for (path, body) in [
            ("/v1/accounts", json!({"name": name, "scope": "read"})),
            (
                "/v1/members",
                json!({"name": name, "public_key": key, "roles": ["reader"]}),
            ),
            (
                "/v1/invitations",
                json!({"name": name, "roles": ["reader"], "lifetime_seconds": 60}),
            ),
        ] {
            hub.post(path, &body)
                .assert_error(400, "bad_request", "cannot be part of a URL");
        }
    }
}
