//! Only members read a bundle, and a backup outlasts the hubs and their keys.

use super::*;

/// A key pair that `age-keygen` could have written.
const AGE_IDENTITY: &str = "# created: 2027-01-01\r\nAGE-SECRET-KEY-1QYQSZQGPQYQSZQGPQYQSZQGPQYQSZQGPQYQSZQGPQYQSZQGPQYQSZ9K4CN\r\n";
const AGE_RECIPIENT: &str = "age15nsf9y4k28p83wth93tf7hafhvfajp45d2mge80ems45gz0c5gys3me64l";
const ITEM: &str = "q7Zk-insulin";

fn start_hub() -> TestNode {
    let hub = TestNode::start_with_rules(kumo_ledger::RULES_VERSION);
    confirm_write(&hub, build_receive("north", ITEM, 40));
    hub
}

/// Starts a node of the database of `hub` that has no link, and is no member.
fn start_outsider(hub: &TestNode) -> TestNode {
    let mut node = hub.initialize_peer();
    start_node(&mut node, "outside", &[]);
    node
}

/// Returns the file's path, and whether it is encrypted.
fn export_with(node: &TestNode, name: &str, arguments: &[&str]) -> (String, bool) {
    let path = node.get_path(name).to_str().unwrap().to_owned();
    let result = node.run_json(&[&["bundle", "export", &path], arguments].concat());
    (path, result["encrypted"].as_bool().unwrap())
}

fn wait_for_quantity(node: &TestNode, expected: u64) {
    wait_until(&format!("the stock is {expected}"), || {
        node.get("/v1/stock").body["items"][0]["quantity"] == expected
    });
}

fn assert_not_recipient(node: &TestNode, path: &str) {
    for verb in ["import", "key"] {
        node.assert_command_fails(
            &["bundle", verb, path],
            b"",
            "this node was not one of them",
        );
    }
}

#[test]
fn a_wiped_member_reads_a_bundle_and_a_removed_one_does_not() {
    let hub = start_hub();
    let [mut wiped, mut removed] =
        ["wiped", "removed-tablet"].map(|name| hub.start_member(name, &["writer"]));
    wiped.kill();
    removed.disconnect();
    hub.run_json(&["member", "remove", "removed-tablet"]);
    let (path, is_encrypted) = export_with(&hub, "bundle", &[]);
    let (clear_path, is_clear_encrypted) = export_with(&hub, "clear", &["--no-encryption"]);
    assert_eq!([is_encrypted, is_clear_encrypted], [true, false]);
    let has_name =
        |path| String::from_utf8_lossy(&fs::read(path).unwrap()).contains("removed-tablet");
    assert_eq!([&path, &clear_path].map(has_name), [false, true]);

    assert_not_recipient(&removed, &path);
    assert_not_recipient(&start_outsider(&hub), &path);
    fs::copy(&path, wiped.get_path("bundle")).unwrap();
    drop(hub);
    fs::remove_dir_all(wiped.data_directory().join("data")).unwrap();
    start_node(&mut wiped, "north", &[]);
    wiped.run_json(&[
        "bundle",
        "import",
        wiped.get_path("bundle").to_str().unwrap(),
    ]);
    wait_for_quantity(&wiped, 40);
}

#[test]
fn a_bundle_is_not_encrypted_to_hubs_alone_or_beside_release_0_4_0() {
    let hub = start_hub();
    let (path, is_encrypted) = export_with(&hub, "bundle", &[]);
    assert!(!is_encrypted);
    assert!(
        hub.run_text(&["bundle", "export", &path], b"")
            .contains("pass --recipient")
    );

    let directory = tempfile::tempdir().unwrap();
    let arguments = ["bundle", "export", directory.path().to_str().unwrap()];
    hub.run_json(&arguments);
    let _tablet = hub.start_member("tablet", &["writer"]);
    assert!(
        hub.run_text(&arguments, b"")
            .contains("earlier files of this directory are not")
    );

    let old_hub = TestNode::start_with_rules(6);
    let _tablet = old_hub.start_member("tablet", &["writer"]);
    assert!(!export_with(&old_hub, "bundle", &[]).1);
}

#[test]
fn a_later_member_gets_the_key_from_its_hub_and_a_removed_one_does_not() {
    let hub = start_hub();
    let mut isolated = hub.start_member("isolated", &["writer"]);
    isolated.disconnect();
    isolated.write(build_issue("north", ITEM, 1));
    let (path, _) = export_with(&isolated, "bundle", &[]);
    let [mut later, removed] = ["later", "removed"].map(|name| hub.start_member(name, &["writer"]));
    removed.run_json(&["bundle", "key", &path]);
    hub.run_json(&["member", "remove", "removed"]);
    confirm_write(&hub, build_receive("south", ITEM, 1));
    assert_not_recipient(&removed, &path);
    later.disconnect();
    assert_not_recipient(&later, &path);
    // The device needs a link to get this write.
    confirm_write(&hub, build_receive("south", ITEM, 1));
    later.reconnect(&hub);
    later.run_json(&["bundle", "import", &path]);
    wait_for_quantity(&hub, 39);
}

#[test]
fn a_recipient_needs_no_membership() {
    let hub = start_hub();
    let [named, other] = [(); 2].map(|()| start_outsider(&hub));
    let public_key = named.identity["public_key"].as_str().unwrap();
    let (path, _) = export_with(
        &hub,
        "bundle",
        &["--recipient", public_key, "--recipient", AGE_RECIPIENT],
    );
    hub.assert_command_fails(
        &["bundle", "export", &path, "--recipient=age1x"],
        b"",
        "expected a node's public key",
    );
    named.run_json(&["bundle", "import", &path]);
    assert_not_recipient(&other, &path);
    let arguments = ["bundle", "import", &path, "--key-file=-"];
    other.assert_command_fails(&arguments, AGE_RECIPIENT.as_bytes(), "has no key");
    other.run_text(&arguments, AGE_IDENTITY.as_bytes());
    for node in [named, other] {
        wait_until("the node has the checkpoints", || {
            get_status(&node)["checkpoint_count"] == get_status(&hub)["checkpoint_count"]
        });
    }
}

#[test]
fn a_damaged_or_truncated_bundle_keeps_its_valid_prefix() {
    let hub = start_hub();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    confirm_write(&hub, build_issue("north", ITEM, 1));
    let (path, _) = export_with(&hub, "bundle", &[]);
    let bytes = fs::read(&path).unwrap();
    let flip_bit = |index: usize| {
        let mut bytes = bytes.clone();
        bytes[index] ^= 1;
        bytes
    };
    for (content, fragment) in [
        (bytes[..100].to_vec(), "truncated"),
        (flip_bit(100), "record 0 of the bundle is damaged"),
        (flip_bit(bytes.len() - 20), "is damaged"),
        (bytes[..bytes.len() - 1].to_vec(), "truncated"),
    ] {
        fs::write(&path, content).unwrap();
        tablet.assert_command_fails(&["bundle", "import", &path], b"", fragment);
    }
    wait_for_quantity(&tablet, 39);
}

#[test]
fn a_device_restores_a_series_after_the_loss_of_every_hub_and_its_key() {
    let hub = start_hub();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    let export_increment =
        || assert_eq!(hub.run_json(&["bundle", "export", path])["encrypted"], true);
    // The only survivor is no recipient of the first two bundles, and lacks the last write.
    drop(hub.start_member("first", &["writer"]));
    export_increment();
    confirm_write(&hub, build_issue("north", ITEM, 1));
    export_increment();
    hub.run_json(&["member", "remove", "first"]);
    let mut survivor = hub.start_member("survivor", &["writer"]);
    survivor.disconnect();
    confirm_write(&hub, build_issue("north", ITEM, 2));
    export_increment();
    let mut new_hub = start_outsider(&hub);
    drop(hub);

    assert_not_recipient(&new_hub, path);
    let key = survivor.run_text(&["bundle", "key", path], b"");
    new_hub.run_text(&["bundle", "import", path, "--key-file=-"], key.as_bytes());
    survivor.run_json(&["bundle", "import", path]);
    wait_for_quantity(&survivor, 37);
    assert!(survivor.terminate());
    let takeover = run_recovery(
        &survivor,
        &["takeover", "--confirmer", "survivor", "--admin", "survivor"],
    );
    start_trusted_hub(&mut survivor);
    assert!(new_hub.terminate());
    run_recovery(&new_hub, &["accept", takeover["code"].as_str().unwrap()]);
    let public_key = new_hub.identity["public_key"].as_str().unwrap().to_owned();
    let arguments = [
        "member",
        "add",
        &public_key,
        "--name=new-hub",
        "--role=writer",
    ];
    survivor.run_until_accepted(&arguments, &["no_quorum"]);
    start_node(&mut new_hub, "hub-new", &[&survivor.listen_address]);
    wait_for_quantity(&new_hub, 37);
    confirm_write(&new_hub, build_issue("north", ITEM, 4));
    wait_for_quantity(&survivor, 33);
}
