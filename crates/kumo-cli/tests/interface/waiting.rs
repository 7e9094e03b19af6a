//! A command with `--wait` succeeds only if what it waited for happened.

use serde_json::{Value, json};

use crate::support::{TestNode, build_issue, build_receive};

/// Runs a command that must fail, and returns the one JSON document that it prints.
#[track_caller]
fn run_failing_json(node: &TestNode, arguments: &[&str]) -> Value {
    let output = node.run_command(&[arguments, &["--json"]].concat(), b"");
    assert!(!output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn waiting_for_a_rejected_write_fails() {
    let node = TestNode::start_founder();
    let issue = build_issue("north", "rice", 1).to_string();
    let receipt = run_failing_json(&node, &["write", &issue, "--no-precheck", "--wait"]);
    assert_eq!(receipt["status"], "confirmed");
    assert_eq!(receipt["error"]["code"], "insufficient_stock");
    let id = receipt["id"].as_str().unwrap();
    node.assert_command_fails(&["receipt", id, "--wait"], b"", "insufficient_stock");
    assert_eq!(node.run_json(&["receipt", id])["outcome"], "rejected");
    assert_eq!(
        node.run_json(&["write", &issue, "--no-precheck"])["outcome"],
        "rejected"
    );

    let lines = format!("{}\n{issue}\n", build_receive("south", "rice", 1));
    node.assert_command_fails(
        &["write", "--no-precheck", "--wait"],
        lines.as_bytes(),
        "is rejected",
    );
}

#[test]
fn waiting_on_an_isolated_device_fails_and_keeps_the_write() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert!(tablet.terminate());
    hub.write_confirmed(&[build_receive("north", "rice", 5)]);
    hub.kill();
    tablet.start(&["--peer", &hub.listen_address]);

    let receive = build_receive("north", "rice", 1).to_string();
    let receipt = run_failing_json(
        &tablet,
        &["write", &receive, "--wait", "--timeout-ms", "50"],
    );
    assert_eq!(receipt["status"], "tentative");
    assert_eq!(receipt["error"]["code"], "timeout");
    let status = run_failing_json(&tablet, &["status", "--wait"]);
    assert_eq!(status["error"]["code"], "no_peer");

    hub.start(&["--site", "hub"]);
    tablet.wait_for_same_view(&hub);
    assert_eq!(hub.get_items("/v1/stock")[0]["quantity"], 6);
}

#[test]
fn waiting_for_status_ends_once_the_view_has_the_missed_entries() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert!(tablet.terminate());
    let build_put = |index| json!({"type": "kv.put", "key": format!("k{index}"), "value": index});
    for start in [0, 10_000, 20_000] {
        hub.write_confirmed(&Vec::from_iter((start..start + 10_000).map(build_put)));
    }
    let expected_length = hub.get("/v1/status").expect_ok()["confirmed_length"].take();
    tablet.start(&["--peer", &hub.listen_address]);
    assert_eq!(
        tablet.run_json(&["status", "--wait"])["confirmed_length"],
        expected_length
    );
}
