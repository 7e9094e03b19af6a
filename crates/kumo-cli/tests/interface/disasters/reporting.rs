//! Nodes that lack the checkpoint at which a peer's chain differs from theirs.

use super::*;

/// Returns a restored hub, a stopped device from before its backup, and a stopped, pruned device of the lost chain.
fn create_pruned_second_chain() -> [TestNode; 3] {
    let mut hub = TestNode::start_founder();
    let [mut returning, mut pruned] =
        ["returning", "pruned"].map(|name| hub.start_member(name, &["writer"]));
    returning.wait_for_same_view(&hub);
    assert!(returning.terminate() && pruned.terminate());
    back_up_hub(&mut hub);
    for _ in 0..40 {
        confirm_write(&hub, build_receive("north", "rice", 1));
    }
    hub.write_until_snapshot();
    restart_node(&mut pruned, "pruned", &[&hub.listen_address]);
    pruned.wait_for_same_view(&hub);
    assert!(pruned.terminate());
    start_second_chain(&mut hub);
    [hub, returning, pruned]
}

#[test]
fn the_snapshot_of_a_pruned_second_chain_is_reported_on_both_sides_and_not_stored() {
    let [hub, mut returning, mut pruned] = create_pruned_second_chain();
    restart_node(&mut pruned, "pruned", &[&hub.listen_address]);
    for node in [&hub, &pruned] {
        wait_for_problem(node, "another confirmed chain");
    }
    let get_count = |node| get_status(node)["checkpoint_count"].as_u64().unwrap();
    while get_count(&hub) <= get_count(&pruned) {
        confirm_write(&hub, build_receive("south", "salt", 1));
    }
    assert_eq!(get_status(&hub)["snapshot_length"], 0);
    restart_node(&mut returning, "returning", &[&hub.listen_address]);
    returning.wait_for_same_view(&hub);
}

#[test]
fn a_device_takes_no_write_from_a_device_of_a_longer_second_chain() {
    let [hub, mut chosen, mut pruned] = create_pruned_second_chain();
    restart_node(&mut chosen, "camp", &[&hub.listen_address]);
    chosen.wait_for_same_view(&hub);
    chosen.disconnect();
    restart_node(&mut pruned, "camp", &[]);
    let receipt = pruned.write(build_issue("north", "rice", 1));
    restart_node(&mut pruned, "camp", &[&chosen.listen_address]);
    wait_for_problem(&chosen, "another confirmed chain");
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    let lost_count = get_status(&pruned)["checkpoint_count"].as_u64();
    pruned.kill();
    chosen.reconnect(&hub);
    while get_status(&hub)["checkpoint_count"].as_u64() <= lost_count {
        confirm_write(&chosen, build_receive("south", "salt", 1));
    }
    chosen.wait_for_same_view(&hub);
    assert_eq!(hub.get(&path).status, 404);
}

/// Returns a restored hub, an offline device of the shorter, lost chain, and the receipt of an issue that depends
/// on that chain. The device has a backup of its history from before the chains differ.
fn create_dependent_write() -> (TestNode, TestNode, Value) {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up(&tablet, "node/data/history");
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    let receipt = tablet.write(build_issue("north", "rice", 1));
    start_second_chain(&mut hub);
    let get_count = |node| get_status(node)["checkpoint_count"].as_u64().unwrap();
    while get_count(&hub) <= get_count(&tablet) {
        confirm_write(&hub, build_receive("south", "salt", 1));
    }
    (hub, tablet, receipt)
}

#[test]
fn a_bundle_for_a_receiver_that_needs_no_checkpoint_still_shows_the_other_chain() {
    let (hub, tablet, _) = create_dependent_write();
    let (path, count) = (
        export_bundle(&tablet),
        get_status(&hub)["checkpoint_count"].to_string(),
    );
    tablet.run_json(&["bundle", "export", &path, "--from-checkpoint", &count]);
    hub.assert_command_fails(&["bundle", "import", &path], b"", "another confirmed chain");
}

#[test]
#[should_panic(expected = "the issue is confirmed before the receipt that it had seen")]
fn known_issue_a_device_without_the_lost_checkpoints_carries_a_write_to_the_other_chain() {
    let (hub, mut tablet, receipt) = create_dependent_write();
    assert!(tablet.terminate());
    restore_backup(&tablet, "node/data/history");
    start_node(&mut tablet, "tablet", &[&hub.listen_address]);
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    wait_until("the issue is confirmed", || {
        hub.get(&path).body["status"] == "confirmed"
    });
    assert_eq!(
        hub.get(&path).body["outcome"],
        "applied",
        "the issue is confirmed before the receipt that it had seen"
    );
}

#[test]
fn a_node_without_checkpoints_reports_an_unaccepted_takeover() {
    let mut founder = TestNode::start_founder();
    let mut survivor = founder.start_member("survivor", &["writer", "admin"]);
    founder.kill();
    assert!(survivor.terminate());
    run_recovery(&survivor, &["takeover", "--confirmer", "survivor"]);
    start_trusted_hub(&mut survivor);
    let mut node = survivor.initialize_peer();
    let key = node.identity["public_key"].as_str().unwrap();
    survivor.run_json(&["member", "add", key, "--name", "new", "--role", "writer"]);
    let arguments = [
        "recover",
        "follow",
        "--peer",
        &survivor.listen_address,
        "--yes",
    ];
    node.assert_command_fails(&arguments, b"", "has not accepted the takeover");
    start_node(&mut node, "new", &[&survivor.listen_address]);
    wait_for_problem(&node, "has not accepted the takeover");
}

#[test]
fn a_stored_snapshot_of_another_chain_is_ignored() {
    let [mut hub, _, pruned] = create_pruned_second_chain();
    assert!(hub.terminate());
    let [source, target] = [&pruned, &hub].map(|node| node.data_directory().join("data/snapshot"));
    crate::support::copy_directory(&source.join("."), &target);
    start_node(&mut hub, "hub", &[]);
    hub.wait_until_ready();
    assert_eq!(get_status(&hub)["snapshot_length"], 0);
}

#[test]
#[should_panic(expected = "the pruned chain cannot be merged")]
fn known_issue_a_chain_whose_start_every_node_has_pruned_is_not_merged() {
    let mut hub = TestNode::start_founder();
    let mut pruned = hub.start_member("pruned", &["writer"]);
    pruned.kill();
    back_up_hub(&mut hub);
    hub.write_until_snapshot();
    restart_node(&mut pruned, "pruned", &[&hub.listen_address]);
    pruned.wait_for_same_view(&hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    pruned.wait_for_same_view(&hub);
    let path = export_bundle(&pruned);
    pruned.kill();
    start_second_chain(&mut hub);
    let output = hub.run_command(&["recover", "choose-chain", &path, "--yes"], b"");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() || message.contains("older history"),
        "{message}"
    );
    assert!(output.status.success(), "the pruned chain cannot be merged");
}
