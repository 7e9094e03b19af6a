//! Membership changes that must not grant access or drop a role by accident, clones, and file modes.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::support::{TestNode, build_receive, copy_directory, wait_until};

fn get_key(node: &TestNode) -> &str {
    node.identity["public_key"].as_str().unwrap()
}

/// The roles of the member `name`, or null, after every earlier entry of `hub` is confirmed.
fn read_roles(hub: &TestNode, name: &str) -> Value {
    hub.write_confirmed(&[build_receive("a", "rice", 1)]);
    let members = hub.get_items("/v1/members");
    let mut members = members.as_array().unwrap().iter();
    let member = members.find(|member| member["name"] == name);
    member.map_or(Value::Null, |member| member["roles"].clone())
}

#[test]
fn refused_confirmers_do_not_become_readers() {
    let hub = TestNode::start_founder();
    let (offline, mut online) = (hub.initialize_peer(), hub.initialize_peer());
    online.start(&["--peer", &hub.listen_address]);
    let members = [("online", &online), ("offline", &offline)].map(
        |(name, node)| json!({"name": name, "public_key": get_key(node), "roles": ["confirmer"]}),
    );
    hub.post("/v1/members", &json!(members)).assert_error(
        409,
        "not_caught_up",
        "\"offline\" is not connected",
    );
    assert_eq!(read_roles(&hub, "offline"), Value::Null);
    assert_eq!(read_roles(&hub, "online"), Value::Null);
    assert_eq!(online.get("/v1/stock").status, 503);

    let key = get_key(&online);
    hub.run_json(&["member", "add", key, "--name=online", "--role=confirmer"]);
    assert_eq!(read_roles(&hub, "online"), json!(["confirmer"]));
}

#[test]
fn removed_key_returns_only_with_the_readmit_option() {
    let hub = TestNode::start_founder();
    let tablet = hub.initialize_peer();
    let key = get_key(&tablet);
    let add = ["member", "add", key, "--name=tablet", "--role=writer"];
    let import = ["import", "members", "-"];
    hub.run_json(&add);
    let export = hub.run_text(&["member", "list", "--csv"], b"");
    let remove = || hub.run_json(&["member", "remove", "tablet"]);
    for (command, input) in [(&add[..], ""), (&import, &export)] {
        remove();
        hub.assert_command_fails(command, input.as_bytes(), "\"tablet\" was removed");
        assert_eq!(read_roles(&hub, "tablet"), Value::Null);
        hub.run_text(&[command, &["--readmit"]].concat(), input.as_bytes());
        assert_eq!(read_roles(&hub, "tablet"), json!(["writer"]));
    }
    remove();
    let member = json!({"name": "tablet", "public_key": key, "roles": ["reader"]});
    hub.post("/v1/members", &member)
        .assert_error(400, "removed_key", "readmit");
    assert_eq!(read_roles(&hub, "tablet"), Value::Null);
    hub.post("/v1/members?readmit=true", &member).expect_ok();
}

#[test]
fn commands_demote_a_confirmer_only_with_the_demote_option() {
    let hub = TestNode::start_founder();
    let second = hub.start_member("second", &["writer"]);
    let export = hub.run_text(&["member", "list", "--csv"], b"");
    let add = ["member", "add", get_key(&second), "--name=second"];
    hub.run_json(&[&add[..], &["--role=confirmer"]].concat());
    let demotion = [&add[..], &["--role=admin"]].concat();
    let cause = "would lose the role confirmer";
    hub.assert_command_fails(&demotion, b"", cause);
    hub.assert_command_fails(&["import", "members", "-"], export.as_bytes(), cause);
    let member = json!({"name": "second", "public_key": get_key(&second), "roles": ["admin"]});
    hub.post("/v1/members", &member)
        .assert_error(400, "demotion", cause);
    assert_eq!(read_roles(&hub, "second"), json!(["confirmer"]));
    hub.run_json(&[&demotion[..], &["--demote"]].concat());
    assert_eq!(read_roles(&hub, "second"), json!(["admin"]));
}

#[test]
fn data_is_private_inside_a_readable_directory() {
    let mut node = TestNode::create();
    let (directory, readable) = (node.data_directory(), Permissions::from_mode(0o755));
    fs::create_dir(&directory).unwrap();
    fs::set_permissions(&directory, readable.clone()).unwrap();
    let data_path = directory.join("data");
    let read_mode = || fs::metadata(&data_path).unwrap().permissions().mode() & 0o777;
    node.set_up(&["init", "--name", "hub"]);
    assert_eq!(read_mode(), 0o700);
    // Release 0.1.0 left a founder's directory in this state.
    fs::set_permissions(&data_path, readable).unwrap();
    node.start(&[]);
    assert_eq!(read_mode(), 0o700);
}

#[test]
fn two_copies_of_a_device_are_reported_on_both_and_on_their_hub() {
    let hub = TestNode::start_founder();
    let (mut device, mut copy) = (hub.start_member("tablet", &["writer"]), TestNode::create());
    assert!(device.terminate());
    copy_directory(&device.data_directory(), &copy.data_directory());
    copy.token = device.token.clone();
    for node in [&mut device, &mut copy] {
        node.start(&["--site", "tablet", "--peer", &hub.listen_address]);
    }
    for node in [&hub, &device, &copy] {
        wait_until("a problem names the clone", || {
            let text = node.run_text(&["status"], b"");
            text.contains("member \"tablet\" is cloned")
        });
    }
}
