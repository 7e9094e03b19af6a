//! Membership changes of a program that embeds the library.

use std::time::Duration;

use kumo_chain::{Change, Member, Role};
use kumo_log::Keypair;
use kumo_node::{DataDirectory, Node, NodeOptions, Settings};

use crate::support::{TestNode, wait_until};

/// Stops `admin`, and returns the result of `member` as the change of an embedded node with its data.
fn put_member(admin: &mut TestNode, hub: &TestNode, member: Member) -> Result<(), String> {
    assert!(admin.terminate());
    let options = NodeOptions {
        settings: Settings {
            listen: Some("127.0.0.1:0".parse().unwrap()),
            peers: vec![hub.listen_address.clone()],
            discovery: Some(false),
            ..Settings::default()
        },
        ..NodeOptions::default()
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let directory =
        DataDirectory::new(admin.data_directory()).with_runtime_directory(admin.get_path(""));
    let node =
        runtime.block_on(async { Node::start(&directory, kumo_ledger::Ledger, options).unwrap() });
    wait_until("the admin has a quorum", || {
        runtime.block_on(node.get_status()).unwrap().has_quorum
    });
    runtime.block_on(async {
        let id = (node.change_membership(vec![Change::Put(member)]).await)
            .map_err(|error| error.to_string())?;
        let receipt = node
            .wait_for_confirmation(id, Duration::from_secs(80))
            .await
            .unwrap();
        assert!(receipt.is_confirmed && receipt.outcome.is_applied());
        Ok(())
    })
}

#[test]
fn name_in_decomposed_form_can_be_removed() {
    let hub = TestNode::start_founder();
    let mut admin = hub.start_member("laptop", &["admin"]);
    let member = Member {
        name: "Jose\u{301}".to_owned(),
        key: Keypair::from_seed([7; 32]).public_key(),
        roles: [Role::Writer].into(),
    };
    put_member(&mut admin, &hub, member).unwrap();
    let has_member = || {
        hub.get_items("/v1/members")
            .to_string()
            .contains("Jose\u{301}")
    };
    wait_until("the hub lists the member", has_member);
    hub.run_json(&["member", "remove", "Jos\u{e9}"]);
    assert!(!has_member());
}

#[test]
fn hub_is_not_demoted_without_consent() {
    let hub = TestNode::start_founder();
    let second_hub = hub.start_member("second", &["writer"]);
    let key = second_hub.identity["public_key"].as_str().unwrap();
    hub.run_json(&["member", "add", key, "--name=second", "--role=confirmer"]);
    let mut admin = hub.start_member("laptop", &["admin"]);
    let member = Member {
        name: "second".to_owned(),
        key: key.parse().unwrap(),
        roles: [Role::Writer].into(),
    };
    let message = put_member(&mut admin, &hub, member).unwrap_err();
    assert!(message.contains("demot"), "{message}");
}
