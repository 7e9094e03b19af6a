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

#[test]
fn requests_directly_after_a_start_wait_for_the_view_of_a_long_tail() {
    const LINE_COUNT: u64 = 100_000;
    let mut hub = TestNode::start_founder();
    let mut device = hub.start_member("tablet", &["writer"]);
    hub.kill();
    for site in ["east", "west", "south"] {
        let build_line = |index| build_receive(site, &format!("item{index}"), 1);
        let lines = crate::support::format_lines(&Vec::from_iter((0..LINE_COUNT).map(build_line)));
        assert_eq!(device.post_lines("?bulk=true", lines).status, 200);
    }
    device.write(build_receive("north", "rice", 5));

    device.kill();
    device.start(&[]);
    let receipt = device.write(build_issue("north", "rice", 2));
    assert_eq!(receipt["outcome"], "applied");

    device.kill();
    device.start(&[]);
    assert_eq!(device.get_items("/v1/stock?site=north")[0]["quantity"], 3);
}
