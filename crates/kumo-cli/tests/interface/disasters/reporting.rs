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
    // After a step, a device builds its snapshot later than it shows the view.
    wait_until("the device stores a snapshot", || {
        get_status(&pruned)["snapshot_length"] != 0
    });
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
fn create_dependent_write(mut hub: TestNode) -> (TestNode, TestNode, Value) {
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
    let (hub, tablet, _) = create_dependent_write(TestNode::start_founder());
    let (path, count) = (
        export_bundle(&tablet),
        get_status(&hub)["checkpoint_count"].to_string(),
    );
    tablet.run_json(&["bundle", "export", &path, "--from-checkpoint", &count]);
    hub.assert_command_fails(&["bundle", "import", &path], b"", "another confirmed chain");
}

#[test]
fn a_device_without_the_lost_checkpoints_keeps_its_write_until_they_are_merged() {
    for has_intact_bundle in [true, false] {
        let (hub, mut tablet, receipt) = create_dependent_write(TestNode::start_founder());
        let intact_bundle = hub.get_path("intact.kumo").to_str().unwrap().to_owned();
        fs::copy(export_bundle(&tablet), &intact_bundle).unwrap();
        assert!(tablet.terminate());
        restore_backup(&tablet, "node/data/history");
        start_node(&mut tablet, "tablet", &[&hub.listen_address]);
        for node in [&hub, &tablet] {
            wait_for_problem(node, "another confirmed chain");
        }
        let bundle = export_bundle(&tablet);
        assert_bundle_is_refused(&hub, &bundle, &receipt);
        tablet.kill();
        let arguments = ["recover", "follow", "--peer", &hub.listen_address, "--yes"];
        tablet.assert_command_fails(&arguments, b"", "lacks 1 writes");

        let (argument, expected) = match has_intact_bundle {
            true => (intact_bundle.as_str(), "applied"),
            false => ("--allow-missing", "rejected"),
        };
        run_recovery(&hub, &["choose-chain", &bundle, argument]);
        let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
        assert_eq!(hub.get(&path).body["outcome"], expected);
        tablet.run_json(&arguments);
        restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
        tablet.wait_for_same_view(&hub);
    }
}

/// Asserts that neither an import nor a merge of `bundle` gives `hub` the write of `receipt`.
fn assert_bundle_is_refused(hub: &TestNode, bundle: &str, receipt: &Value) {
    hub.assert_command_fails(
        &["bundle", "import", bundle],
        b"",
        "another confirmed chain",
    );
    let arguments = ["recover", "choose-chain", bundle, "--yes"];
    hub.assert_command_fails(&arguments, b"", "has not merged");
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    assert_eq!(hub.get(&path).status, 404);
}

#[test]
fn the_bundle_of_a_device_with_only_a_snapshot_shows_the_other_chain() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert!(tablet.terminate());
    back_up_hub(&mut hub);
    for _ in 0..5 {
        confirm_write(&hub, build_receive("north", "rice", 1));
    }
    hub.write_until_snapshot();
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    let receipt = tablet.write(build_issue("north", "rice", 5));
    let [bundle, intact_bundle] = [&tablet, &hub].map(export_bundle);
    tablet.kill();
    start_second_chain(&mut hub);
    // The chosen chain is shorter first, and then longer.
    for _ in 0..2 {
        assert_bundle_is_refused(&hub, &bundle, &receipt);
        for _ in 0..30 {
            confirm_write(&hub, build_receive("south", "salt", 1));
        }
    }
    for path in [&intact_bundle, &bundle] {
        run_recovery(&hub, &["choose-chain", path]);
    }
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    assert_eq!(hub.get(&path).body["outcome"], "applied");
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

#[test]
fn a_pruned_relay_takes_no_write_from_a_device_of_a_shorter_second_chain() {
    let hub = TestNode::start_founder();
    let mut relay = hub.start_member("relay", &["writer"]);
    assert!(relay.terminate());
    let (hub, mut tablet, receipt) = create_dependent_write(hub);
    hub.write_until_snapshot();
    restart_node(&mut relay, "relay", &[&hub.listen_address]);
    relay.wait_for_same_view(&hub);
    assert_eq!(relay.get("/v1/history?from=100").status, 410);
    restart_node(&mut tablet, "tablet", &[&relay.listen_address]);
    wait_for_problem(&tablet, "another confirmed chain");
    confirm_write(&relay, build_receive("south", "salt", 1));
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    assert_eq!(hub.get(&path).status, 404);
    wait_for_problem(&relay, "another confirmed chain");
}

#[test]
fn a_device_without_the_lost_checkpoints_does_not_relay_a_write_to_the_other_chain() {
    let mut hub = TestNode::start_founder();
    let [mut tablet, mut carrier] =
        ["tablet", "carrier"].map(|name| hub.start_member(name, &["writer"]));
    back_up(&carrier, "node/data/history");
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    [&tablet, &carrier]
        .iter()
        .for_each(|node| node.wait_for_same_view(&hub));
    hub.kill();
    assert!(tablet.terminate() && carrier.terminate());
    restart_node(&mut tablet, "camp", &[]);
    restart_node(&mut carrier, "camp", &[&tablet.listen_address]);
    let receipt = tablet.write(build_issue("north", "rice", 1));
    let path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    wait_until("the carrier has the write", || {
        carrier.get(&path).status == 200
    });
    assert!(tablet.terminate() && carrier.terminate());
    restore_backup(&carrier, "node/data/history");
    start_second_chain(&mut hub);
    for _ in 0..5 {
        confirm_write(&hub, build_receive("south", "salt", 1));
    }
    start_node(&mut carrier, "camp", &[&hub.listen_address]);
    wait_for_problem(&carrier, "another confirmed chain");
    assert_eq!(hub.get(&path).status, 404);
}

#[test]
fn a_pruned_device_imports_the_bundle_of_a_device_with_only_a_snapshot_of_its_own_chain() {
    let mut hub = TestNode::start_founder();
    let mut devices = ["abandoned", "chosen"].map(|name| hub.start_member(name, &["writer"]));
    devices.iter_mut().for_each(TestNode::kill);
    back_up_hub(&mut hub);
    let export_write = |hub: &TestNode, device: &mut TestNode| {
        hub.write_until_snapshot();
        restart_node(device, "camp", &[&hub.listen_address]);
        device.wait_for_same_view(hub);
        device.disconnect();
        device.write(build_receive("north", "rice", 1));
        export_bundle(device)
    };
    let abandoned_path = export_write(&hub, &mut devices[0]);
    start_second_chain(&mut hub);
    let chosen_path = export_write(&hub, &mut devices[1]);
    hub.write_until_snapshot();
    wait_until("the second snapshot is certified", || {
        get_status(&hub)["snapshot_length"].as_u64() > Some(135_000)
    });
    let importer = hub.start_member("importer", &["writer"]);
    importer.assert_command_fails(
        &["bundle", "import", &abandoned_path],
        b"",
        "another confirmed chain",
    );
    importer.run_json(&["bundle", "import", &chosen_path]);
}

#[test]
fn hubs_that_each_ran_the_takeover_report_no_quorum() {
    let mut founder = TestNode::start_founder();
    let mut hubs = add_two_hubs(&founder);
    founder.kill();
    hubs.iter_mut().for_each(TestNode::kill);
    let takeovers = hubs.each_ref().map(|hub| {
        run_recovery(
            hub,
            &["takeover", "--confirmer", "hub-1", "--confirmer", "hub-2"],
        )
    });
    for index in 0..2 {
        run_recovery(
            &hubs[index],
            &["accept", takeovers[1 - index]["code"].as_str().unwrap()],
        );
        let peer = hubs[1 - index].listen_address.clone();
        start_node(&mut hubs[index], &format!("hub-{index}"), &[&peer]);
    }
    hubs.iter()
        .for_each(|hub| wait_for_problem(hub, "another confirmed chain"));
    // The samples span an election.
    for _ in 0..30 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        for hub in &hubs {
            let status = get_status(hub);
            assert!(
                status["quorum"] == false && status["confirmation_wait"].is_string(),
                "{status}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "the hub took the abandoned chain")]
fn known_issue_a_hub_that_is_wiped_before_choose_chain_takes_the_abandoned_chain() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    let receipt = confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.disconnect();
    start_second_chain(&mut hub);
    let receipt_path = format!("/v1/operations/{}", receipt["id"].as_str().unwrap());
    assert_eq!(hub.get(&receipt_path).status, 404);
    hub.kill();
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    start_node(&mut hub, "hub", &[&tablet.listen_address]);
    let count_checkpoints = |node| get_status(node)["checkpoint_count"].as_u64().unwrap();
    wait_until("the hub reports the other chain", || {
        assert!(
            count_checkpoints(&hub) < count_checkpoints(&tablet),
            "the hub took the abandoned chain"
        );
        (get_status(&hub)["problems"].to_string()).contains("another confirmed chain")
    });
}
