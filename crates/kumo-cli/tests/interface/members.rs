//! Membership through the API and the commands.

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Response, TestNode, build_receive, send_request, wait_until};

fn describe_member(node: &TestNode, name: &str, roles: &[&str]) -> Value {
    json!({"name": name, "public_key": node.identity["public_key"], "roles": roles})
}

fn remove_member(node: &TestNode, name: &str) -> Response {
    send_request(node.build_request(Method::DELETE, &format!("/v1/members/{name}")))
}

#[test]
fn members_are_added_replaced_and_removed() {
    let hub = TestNode::start_founder();
    let (first, second) = (hub.initialize_peer(), hub.initialize_peer());
    let members = json!([
        describe_member(&first, "a", &["writer"]),
        describe_member(&second, "b", &["reader"])
    ]);
    let receipt = hub.post("/v1/members", &members).expect_ok();
    assert_eq!(receipt["status"], "confirmed");
    let entry = hub.get_items(&format!("/v1/history?from={}", receipt["position"]))[0].take();
    assert_eq!(entry["kind"], "membership");
    assert!(entry["operation"].to_string().contains("\"b\""), "{entry}");

    let promoted = describe_member(&first, "a", &["admin", "writer"]);
    hub.post("/v1/members", &promoted).expect_ok();
    remove_member(&hub, "b").expect_ok();
    let founder = describe_member(&hub, "hub", &["admin", "confirmer", "writer"]);
    assert_eq!(hub.get_items("/v1/members"), json!([promoted, founder]));
}

#[test]
fn invalid_changes_are_refused_whole() {
    let hub = TestNode::start_founder();
    let peer = hub.initialize_peer();
    let valid = describe_member(&peer, "a", &["writer"]);
    for (field, value) in [
        ("name", json!("")),
        ("public_key", json!("00")),
        ("roles", json!([])),
        ("roles", json!(["king"])),
        ("age", json!(1)),
    ] {
        let mut member = valid.clone();
        member[field] = value;
        hub.post("/v1/members", &member)
            .assert_error(400, "bad_request", field);
    }
    let members = json!([valid, describe_member(&peer, "b", &["writer"])]);
    hub.post("/v1/members", &members)
        .assert_error(400, "bad_request", "public_key");
    remove_member(&hub, "nobody").assert_error(404, "not_found", "nobody");
    remove_member(&hub, "hub").assert_error(400, "last_admin", "last admin");
    assert_eq!(hub.get_items("/v1/members").as_array().unwrap().len(), 1);
}

#[test]
fn roles_limit_what_a_node_may_do() {
    let hub = TestNode::start_founder();
    let reader = hub.start_member("reader", &["reader"]);
    reader
        .post("/v1/operations", &build_receive("a", "rice", 1))
        .assert_error(403, "not_writer", "writer");
    remove_member(&reader, "hub").assert_error(403, "not_admin", "admin");
    assert_eq!(
        reader.get("/v1/status").expect_ok()["confirmer_state"],
        Value::Null
    );
}

#[test]
fn change_without_a_quorum_is_refused_and_never_takes_effect() {
    let mut hub = TestNode::start_founder();
    let admin = hub.start_member("admin", &["admin", "writer"]);
    hub.kill();
    let member = describe_member(&hub.initialize_peer(), "late", &["writer"]);
    admin
        .post("/v1/members", &member)
        .assert_error(503, "no_quorum", "majority");
    hub.start(&["--site", "hub"]);
    admin.write_confirmed(&[build_receive("a", "rice", 1)]);
    assert_eq!(admin.get_items("/v1/members").as_array().unwrap().len(), 2);
}

#[test]
fn commands_grow_the_confirmer_set() {
    let mut hub = TestNode::start_founder();
    let mut peers: Vec<TestNode> = Vec::new();
    for name in ["hub-1", "hub-2"] {
        let mut peer = hub.initialize_peer();
        let key = peer.identity["public_key"].as_str().unwrap().to_owned();
        hub.run_json(&["member", "add", &key, "--name", name, "--role", "writer"]);
        hub.post("/v1/members", &describe_member(&peer, name, &["confirmer"]))
            .assert_error(409, "not_caught_up", name);
        peer.start(&["--site", name, "--peer", &hub.listen_address]);
        peer.wait_for_same_view(&hub);
        hub.run_json(&[
            "member",
            "add",
            &key,
            "--name",
            name,
            "--role",
            "confirmer",
            "--role",
            "writer",
        ]);
        wait_until("the peer confirms", || {
            peer.get("/v1/status").body["confirmer_state"] == "current"
        });
        peers.push(peer);
    }
    assert_eq!(
        hub.run_json(&["member", "list"])["items"][2]["roles"],
        json!(["confirmer", "writer"])
    );
    peers[0].wait_for_same_view(&peers[1]);
    hub.kill();
    peers[0].write_confirmed(&[build_receive("a", "rice", 1)]);
}

#[test]
fn device_that_was_removed_while_offline_uploads_and_downloads_nothing() {
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer"]);
    hub.kill();
    let receipt = device.write(json!({"type": "kv.put", "key": "late", "value": 1}));
    device.kill();
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    remove_member(&hub, "tablet").expect_ok();
    hub.write_confirmed(&[json!({"type": "kv.put", "key": "secret", "value": 1})]);

    device.start(&["--site", "tablet", "--peer", &hub.listen_address]);
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    wait_until("the hub confirms the late write", || {
        hub.get(&path).body["status"] == "confirmed"
    });
    assert_eq!(hub.get(&path).body["reason"], "writer_revoked");
    assert_eq!(device.get("/v1/kv/secret").status, 404);
    wait_for_removal_report(&device);
}

#[test]
fn device_that_is_removed_while_linked_reports_it() {
    let hub = TestNode::start_founder();
    let device = hub.start_member("tablet", &["writer"]);
    assert_eq!(device.get("/v1/status").body["problems"], json!([]));
    remove_member(&hub, "tablet").expect_ok();
    wait_for_removal_report(&device);
}

fn wait_for_removal_report(device: &TestNode) {
    wait_until("the device reports its removal", || {
        let text = device.run_text(&["status"], b"");
        text.contains("Problem: member \"hub\" reports that this node was removed")
    });
}

#[test]
fn a_demoted_hub_refuses_to_trust_its_disk() {
    let founder = TestNode::start_founder();
    let [hub, _other_hub] = crate::lost_disks::add_two_hubs(&founder);
    let key = hub.identity["public_key"].as_str().unwrap();
    founder.run_json(&[
        "member",
        "add",
        key,
        "--name=hub-1",
        "--role=writer",
        "--demote",
    ]);
    wait_until("the hub is demoted", || {
        hub.get("/v1/status").expect_ok()["confirmer_state"].is_null()
    });
    (hub.post("/v1/confirmer/trust-disk", &json!({}))).assert_error(
        403,
        "not_confirmer",
        "confirmer",
    );
}

#[test]
fn a_removed_member_whose_chain_shows_the_loss_of_its_role_learns_its_outcomes() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    let receipt = tablet.write(build_receive("north", "rice", 1));
    remove_member(&hub, "tablet").expect_ok();
    let path = hub.get_path("bundle");
    hub.run_json(&["bundle", "export", path.to_str().unwrap()]);
    tablet.run_json(&["bundle", "import", path.to_str().unwrap()]);
    assert!(tablet.terminate());
    tablet.start(&["--peer", &hub.listen_address]);
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    wait_until("the receipt is confirmed on its own node", || {
        tablet.get(&path).body["status"] == "confirmed"
    });
    assert_eq!(tablet.get(&path).body["reason"], "writer_revoked");
}

#[test]
fn an_admin_without_the_writer_role_learns_of_its_own_removal() {
    let hub = TestNode::start_founder();
    let admin = hub.start_member("admin", &["admin"]);
    let receipt = remove_member(&admin, "admin").expect_ok();
    assert_eq!(receipt["status"], "confirmed", "{receipt}");
}

#[test]
fn a_node_that_has_never_reached_a_hub_reports_why() {
    let hub = TestNode::start_founder();
    let mut node = TestNode::initialize(&["--database", &"1".repeat(64)]);
    let wait_for_cause = |node: &TestNode, fragment: &str| {
        wait_until(&format!("the status has {fragment:?}"), || {
            (node.get("/v1/status").body["confirmation_wait"].to_string()).contains(fragment)
        })
    };
    node.start(&["--peer", &hub.listen_address]);
    wait_for_cause(&node, "belongs to another database");
    let address = hub.listen_address.clone();
    drop(hub);
    node.kill();
    node.start(&["--peer", &address]);
    wait_for_cause(&node, &format!("last errors: {address}"));
    let response = node.build_request(Method::GET, "/metrics").send().unwrap();
    let metrics = response.text().unwrap();
    assert!(
        metrics.contains("kumo_hub_contact_age_seconds inf\n"),
        "{metrics}"
    );
}
