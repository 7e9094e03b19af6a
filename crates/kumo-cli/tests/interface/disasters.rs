//! The recipes of `docs/operations.md` for faults beyond the fault model.

mod backups;
mod deployment;
mod encrypted_bundles;
mod following;
mod gateways;
mod merged_members;
mod pruned_fleet;
mod pruned_recipes;
mod reporting;
mod restored_hubs;
mod takeover_codes;
mod unmerged_writes;

use std::fs;

use reqwest::Method;
use serde_json::{Value, json};

use crate::lost_disks::{
    add_two_hubs, back_up, get_status, power_off, restore_backup, wait_for_explanation,
};
use crate::support::{TestNode, build_issue, build_receive, send_request, wait_until};

/// Starts `node` so that it dials only `peers`.
fn start_node(node: &mut TestNode, site: &str, peers: &[&str]) {
    let path = node.data_directory().join("kumo.toml");
    let settings = fs::read_to_string(&path).unwrap();
    if !settings
        .lines()
        .any(|line| line.starts_with("configured_peers_only"))
    {
        fs::write(path, settings + "\nconfigured_peers_only = true\n").unwrap();
    }
    let peers = peers.iter().flat_map(|peer| ["--peer", peer]);
    node.start(&Vec::from_iter(peers.chain(["--site", site])));
}

/// Restarts `node` on a new port, which no peer knows.
fn restart_node(node: &mut TestNode, site: &str, peers: &[&str]) {
    node.kill();
    node.listen_address = format!("{}:0", node.listen_address.split(':').next().unwrap());
    start_node(node, site, peers);
    node.wait_until_ready();
}

fn export_bundle(node: &TestNode) -> String {
    let path = node.get_path("lost.kumo").to_str().unwrap().to_owned();
    // An export does not replace a bundle of another chain.
    fs::remove_file(&path).ok();
    node.run_json(&["bundle", "export", &path]);
    path
}

fn run_recovery(node: &TestNode, arguments: &[&str]) -> Value {
    let arguments = [&["recover"], arguments].concat();
    node.assert_command_fails(&arguments, b"", "nothing was changed; with --yes");
    node.run_json(&[&arguments[..], &["--yes"]].concat())
}

fn wait_for_problem(node: &TestNode, fragment: &str) {
    wait_until(&format!("a problem has {fragment:?}"), || {
        get_status(node)["problems"].to_string().contains(fragment)
    });
}

/// Asserts that the entry of each receipt is applied once, under the name of its writer.
fn assert_applied_once(hub: &TestNode, writes: &[(&str, Value)]) {
    let history = hub.get_items("/v1/history?view=confirmed&limit=10000");
    for (writer, receipt) in writes {
        let items = history.as_array().unwrap().iter();
        let items = items.filter(|item| item["id"] == receipt["id"]);
        let actual = Value::from_iter(items.map(|item| json!([item["writer"], item["outcome"]])));
        assert_eq!(actual, json!([[writer, "applied"]]), "{receipt}");
    }
}

fn confirm_write(node: &TestNode, operation: Value) -> Value {
    node.write_confirmed(&[operation]).remove(0)
}

fn write_with_key(node: &TestNode) -> Value {
    let request = node.build_request(Method::POST, "/v1/operations");
    let request = request.header("Idempotency-Key", "key");
    send_request(request.json(&build_issue("north", "rice", 1))).expect_ok()
}

/// Copies the directory of the only hub, and starts that again.
fn back_up_hub(hub: &mut TestNode) {
    hub.kill();
    back_up(hub, "node");
    start_node(hub, "hub", &[]);
    hub.wait_until_ready();
}

fn start_trusted_hub(hub: &mut TestNode) {
    start_node(hub, "hub", &[]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
}

/// Restores the only hub from [`back_up_hub`], and confirms a write over the lost checkpoints.
fn start_second_chain(hub: &mut TestNode) {
    power_off(hub);
    restore_backup(hub, "node");
    start_trusted_hub(hub);
    confirm_write(hub, build_receive("south", "salt", 1));
}

/// The largest file in the subdirectory `name` of the node's `data/`.
fn find_largest_file(node: &TestNode, name: &str) -> std::path::PathBuf {
    let entries = fs::read_dir(node.data_directory().join("data").join(name)).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap()
}

/// The entries after the last membership change that devices have added, because they wrote before their first clock sample.
fn collect_clock_entry_ids(node: &TestNode) -> std::collections::BTreeSet<String> {
    let history = node.get_items("/v1/history?limit=10000");
    (history.as_array().unwrap().iter().rev())
        .take_while(|item| item["kind"] != "membership")
        .filter(|item| item["operation"]["type"] == "clock.verify")
        .map(|item| item["id"].to_string())
        .collect()
}

fn start_hubs(hubs: &mut [TestNode; 3]) {
    let addresses = hubs.each_ref().map(|hub| hub.listen_address.clone());
    for (index, hub) in hubs.iter_mut().enumerate() {
        start_node(
            hub,
            &format!("hub-{index}"),
            &addresses.each_ref().map(String::as_str),
        );
    }
}

#[test]
fn hubs_that_confirmed_over_a_backup_merge_the_lost_chain_once() {
    let founder = TestNode::start_founder();
    let mut tablet = founder.start_member("tablet", &["writer"]);
    let [second, third] = add_two_hubs(&founder);
    let mut hubs = [founder, second, third];
    let addresses = hubs.each_ref().map(|hub| hub.listen_address.clone());
    hubs.iter_mut().for_each(TestNode::kill);
    hubs.iter().for_each(|hub| back_up(hub, "node"));
    start_hubs(&mut hubs);
    hubs[0].wait_until_ready();

    // Only a longer chain halts a hub, and the restored hubs confirm a varying number of checkpoints.
    for value in 0..8 {
        confirm_write(
            &hubs[0],
            json!({"type": "kv.put", "key": "key", "value": value}),
        );
    }
    let mut writes = vec![(
        "hub",
        confirm_write(&hubs[0], build_receive("north", "rice", 10)),
    )];
    let mut newcomer = hubs[0].start_member("newcomer", &["writer"]);
    writes.push((
        "newcomer",
        confirm_write(&newcomer, build_issue("north", "rice", 2)),
    ));
    tablet.wait_for_same_view(&newcomer);
    writes.push((
        "tablet",
        confirm_write(&tablet, build_issue("north", "rice", 3)),
    ));
    newcomer.wait_for_same_view(&tablet);
    hubs.iter_mut().for_each(power_off);
    restart_node(&mut tablet, "tablet", &[]);
    restart_node(&mut newcomer, "newcomer", &[]);
    writes.push(("tablet", write_with_key(&tablet)));
    writes.push(("newcomer", write_with_key(&newcomer)));

    hubs.iter().for_each(|hub| restore_backup(hub, "node"));
    start_hubs(&mut hubs);
    for hub in &hubs {
        hub.post("/v1/confirmer/trust-disk?accept_data_loss=true", &json!({}))
            .expect_ok();
        hub.wait_until_ready();
    }
    writes.push((
        "hub",
        confirm_write(&hubs[0], build_receive("south", "salt", 1)),
    ));
    for (hub, address) in hubs.iter().zip(&addresses) {
        restart_node(&mut tablet, "tablet", &[address]);
        wait_for_problem(hub, "two certificates conflict");
        hub.assert_command_fails(
            &["confirmer", "trust-disk", "--accept-data-loss"],
            b"",
            "kumo recover choose-chain",
        );
    }
    wait_for_problem(&tablet, "another confirmed chain");

    let [tablet_ids, newcomer_ids] = [&tablet, &newcomer].map(collect_clock_entry_ids);
    let bundles = [export_bundle(&tablet), export_bundle(&newcomer)];
    let truncated = bundles[0].clone() + ".truncated";
    let bytes = fs::read(&bundles[0]).unwrap();
    fs::write(&truncated, &bytes[..bytes.len() - 1]).unwrap();
    tablet.assert_command_fails(
        &["recover", "choose-chain", "--yes"],
        b"",
        "not a confirmer",
    );
    hubs[0].assert_command_fails(
        &["recover", "choose-chain", &truncated, "--yes"],
        b"",
        "truncated",
    );
    newcomer.kill();
    newcomer.assert_command_fails(
        &["recover", "follow", "--peer", &addresses[0], "--yes"],
        b"",
        &format!("lacks {} writes", 3 + newcomer_ids.len()),
    );
    let merges = [
        (0, 3 + tablet_ids.len()),
        (1, 1 + newcomer_ids.difference(&tablet_ids).count()),
        (0, 0),
    ];
    for (hub, (bundle, expected)) in hubs.iter().zip(merges) {
        let summary = run_recovery(hub, &["choose-chain", &bundles[bundle]]);
        assert_eq!(
            summary,
            json!({"merged_count": expected, "invalid_count": 0})
        );
    }

    for (device, (name, receipt)) in [&mut tablet, &mut newcomer].into_iter().zip(&writes[3..]) {
        device.kill();
        for is_replaced in [true, false] {
            let summary = run_recovery(device, &["follow", "--peer", &addresses[2]]);
            assert_eq!(summary["replaced_directory"].is_string(), is_replaced);
        }
        restart_node(device, name, &[&addresses[2]]);
        assert_eq!(write_with_key(device)["id"], receipt["id"]);
        confirm_write(device, build_issue("north", "rice", 1));
        device.wait_for_same_view(&hubs[2]);
        assert_eq!(get_status(device)["problems"], json!([]));
    }
    assert_applied_once(&hubs[2], &writes);
    assert_eq!(
        hubs[2].get_quantities(""),
        json!({"north/rice/": 1 + 10 - 2 - 3 - 4, "south/salt/": 1})
    );
    assert_eq!(get_status(&hubs[2])["problems"], json!([]));
}

#[test]
fn a_takeover_replaces_lost_hubs_and_devices_follow_with_their_work() {
    let mut founder = TestNode::start_founder();
    let [mut survivor, mut other_hub] = add_two_hubs(&founder);
    let mut lagging = founder.start_member("lagging", &["writer"]);
    let mut leading = founder.start_member("leading", &["writer"]);
    survivor.wait_for_same_view(&founder);
    survivor.kill();
    restart_node(&mut lagging, "lagging", &[]);
    let mut writes = vec![(
        "hub",
        confirm_write(&founder, build_receive("north", "rice", 5)),
    )];
    leading.wait_for_same_view(&founder);
    founder.kill();
    other_hub.kill();
    restart_node(&mut leading, "leading", &[]);
    writes.push(("leading", leading.write(build_issue("north", "rice", 2))));
    writes.push(("lagging", lagging.write(build_receive("south", "salt", 1))));

    let arguments = ["takeover", "--confirmer", "hub-1", "--admin", "hub-1"];
    let takeover = run_recovery(&survivor, &arguments);
    assert_eq!(run_recovery(&survivor, &arguments), takeover);
    let code = takeover["code"].as_str().unwrap();
    start_node(&mut survivor, "hub-1", &[]);
    survivor.wait_until_ready();
    writes.push((
        "hub-1",
        confirm_write(&survivor, build_receive("south", "salt", 1)),
    ));

    let address = survivor.listen_address.as_str();
    restart_node(&mut lagging, "lagging", &[address]);
    wait_for_problem(&lagging, "kumo recover accept");
    run_recovery(&lagging, &["accept", code]);
    restart_node(&mut lagging, "lagging", &[address]);
    lagging.wait_for_same_view(&survivor);

    // The two chains have different confirmers, so no certificate conflicts.
    restart_node(&mut leading, "leading", &[address]);
    wait_for_explanation(&leading, "kumo recover follow");
    wait_for_problem(&survivor, "another confirmed chain than \\\"leading");
    survivor.assert_command_fails(
        &["confirmer", "trust-disk", "--accept-data-loss"],
        b"",
        "does not help",
    );
    run_recovery(&survivor, &["choose-chain", &export_bundle(&leading)]);
    leading.kill();
    run_recovery(&leading, &["accept", code]);
    run_recovery(&leading, &["follow", "--peer", address]);
    restart_node(&mut leading, "leading", &[address]);
    leading.wait_for_same_view(&survivor);
    assert_applied_once(&survivor, &writes);

    restart_node(&mut other_hub, "hub-2", &[address]);
    wait_for_problem(&other_hub, "kumo recover");

    let invitation = survivor.run_json(&["invite", "--name", "newcomer"]);
    let mut newcomer = TestNode::create();
    newcomer.set_up(&[
        "join",
        invitation["token"].as_str().unwrap(),
        "--no-discovery",
    ]);
    start_node(&mut newcomer, "newcomer", &[]);
    newcomer.wait_for_same_view(&survivor);
}

#[test]
fn a_takeover_by_a_writer_changes_no_other_node() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    let mut neighbor = hub.start_member("neighbor", &["writer"]);
    tablet.wait_for_same_view(&hub);
    let arguments = ["takeover", "--confirmer", "tablet", "--admin", "tablet"];
    tablet.assert_command_fails(
        &["recover", "admin", "tablet", "--yes"],
        b"",
        "not a confirmer",
    );
    tablet.kill();
    let expected_members = hub.get_items("/v1/members");
    run_recovery(&tablet, &arguments);
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    restart_node(&mut neighbor, "neighbor", &[&tablet.listen_address]);
    wait_for_problem(&neighbor, "has not accepted the takeover");
    let bundle = export_bundle(&tablet);
    hub.assert_command_fails(&["bundle", "import", &bundle], b"", "has not accepted");
    confirm_write(&hub, build_receive("north", "rice", 1));
    let arguments = ["recover", "choose-chain", &bundle, "--yes"];
    hub.assert_command_fails(&arguments, b"", "has not accepted");
    for node in [&hub, &neighbor] {
        assert_eq!(node.get_items("/v1/members"), expected_members);
    }
}

#[test]
fn a_majority_of_hubs_replaces_the_last_admin() {
    let mut founder = TestNode::start_founder();
    let hubs = add_two_hubs(&founder);
    assert!(
        hubs[0]
            .run_text(&["status"], b"")
            .contains("Warning: \"hub\" is the only admin")
    );
    let status = get_status(&hubs[0]);
    assert_eq!([&status["problems"], &status["notices"]], [&json!([]); 2]);
    founder.kill();
    confirm_write(&hubs[0], build_receive("north", "rice", 1));
    for (hub, expected) in [(0, 1), (0, 1), (1, 0)] {
        hubs[1].assert_command_fails(&["member", "remove", "hub"], b"", "admin role");
        let approval = run_recovery(&hubs[hub], &["admin", "hub-2"]);
        assert_eq!(approval["missing_approval_count"], expected);
        confirm_write(&hubs[1], build_receive("north", "rice", 1));
    }
    assert_eq!(get_status(&hubs[1])["warnings"], json!([]));
    hubs[1].run_json(&["member", "remove", "hub"]);
}

#[test]
fn a_restored_hub_follows_the_chain_of_a_tablet_and_merges_its_own() {
    let mut hub = TestNode::start_founder();
    hub.write_until_snapshot();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert_eq!(tablet.get("/v1/history?from=0").status, 410);
    hub.kill();
    back_up(&hub, "node");
    start_node(&mut hub, "hub", &[]);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    power_off(&mut hub);
    restart_node(&mut tablet, "tablet", &[]);
    restore_backup(&hub, "node");
    let start_hub = |hub: &mut TestNode| {
        start_node(hub, "hub", &[]);
        hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        hub.wait_until_ready();
    };
    start_hub(&mut hub);
    confirm_write(&hub, build_receive("south", "salt", 1));

    hub.kill();
    let summary = run_recovery(
        &hub,
        &["follow", "--peer", &tablet.listen_address, "--merge-later"],
    );
    start_hub(&mut hub);
    wait_for_problem(&hub, "writes of this node's former chain");
    let bundle = summary["unmerged_bundle"].as_str().unwrap();
    run_recovery(&hub, &["choose-chain", bundle]);
    fs::remove_file(bundle).unwrap();
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    assert_eq!(
        tablet.get_quantities(""),
        json!({"north/rice/": 1, "south/salt/": 1})
    );
    assert_eq!(get_status(&hub)["problems"], json!([]));
    assert_eq!(
        hub.get_items("/v1/history?from=0&limit=1")[0]["position"],
        0
    );
}

#[test]
fn unmerged_clock_evidence_does_not_keep_a_node_on_an_abandoned_chain() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.disconnect();
    tablet.kill();
    fs::remove_file(tablet.data_directory().join("data/clock.json")).unwrap();
    start_node(&mut tablet, "tablet", &[]);
    tablet.wait_until_ready();
    tablet.write(build_receive("north", "rice", 1));
    let bundle_path = export_bundle(&tablet);
    let bundle_length = get_status(&tablet)["length"].to_string();
    tablet.reconnect(&hub);
    wait_until("the tablet has written evidence after the export", || {
        let entries = tablet.get_items(&format!("/v1/history?from={bundle_length}"));
        entries.to_string().contains("clock.verify")
    });
    tablet.kill();
    start_second_chain(&mut hub);
    run_recovery(&hub, &["choose-chain", &bundle_path]);
    run_recovery(&tablet, &["follow", "--peer", &hub.listen_address]);
    start_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    assert_eq!(
        tablet.get_quantities(""),
        json!({"north/rice/": 2, "south/salt/": 1})
    );
}
