//! A node saves nothing that the merge of its former chain would overwrite.

use super::*;

#[track_caller]
fn assert_write_is_refused(node: &TestNode) {
    let response = node.post("/v1/operations", &build_receive("south", "salt", 1));
    response.assert_error(503, "catching_up", "choose-chain");
}

/// Returns a hub that has moved to another chain, and its bundle outside its directory. The only unmerged
/// entry is another node's.
fn move_hub_and_bundle() -> (TestNode, String) {
    let mut hub = TestNode::start_founder();
    let [mut laptop, mut tablet] =
        ["laptop", "tablet"].map(|name| hub.start_member(name, &["writer"]));
    laptop.kill();
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.disconnect();
    power_off(&mut hub);
    restore_backup(&hub, "node");
    start_trusted_hub(&mut hub);
    restart_node(&mut laptop, "laptop", &[&hub.listen_address]);
    confirm_write(&laptop, build_receive("south", "salt", 1));
    laptop.kill();
    hub.kill();
    let summary = run_recovery(
        &hub,
        &["follow", "--peer", &tablet.listen_address, "--merge-later"],
    );
    let path = hub.get_path("moved.kumo").to_str().unwrap().to_owned();
    fs::rename(summary["unmerged_bundle"].as_str().unwrap(), &path).unwrap();
    start_trusted_hub(&mut hub);
    assert_write_is_refused(&hub);
    (hub, path)
}

#[test]
fn a_node_saves_no_write_or_role_before_the_entries_that_it_had_shown() {
    let (hub, path) = move_hub_and_bundle();
    wait_for_problem(&hub, "choose-chain");
    let phone = hub.initialize_peer();
    let key = phone.identity["public_key"].as_str().unwrap();
    let arguments = ["member", "add", key, "--name", "phone", "--role", "reader"];
    hub.assert_command_fails(&arguments, b"", "choose-chain");
    wait_until("the hub has a quorum", || {
        get_status(&hub)["quorum"] == true
    });
    hub.run_json(&["member", "remove", "tablet"]);
    run_recovery(&hub, &["choose-chain", &path]);
    hub.run_json(&arguments);
    assert_eq!(
        confirm_write(&hub, build_issue("south", "salt", 1))["outcome"],
        "applied"
    );
    assert_eq!(get_status(&hub)["problems"], json!([]));
}

#[test]
fn a_node_writes_again_once_the_loss_of_its_bundle_is_acknowledged() {
    let (mut hub, _) = move_hub_and_bundle();
    hub.run_json(&["storage", "acknowledge-loss"]);
    assert_write_is_refused(&hub);
    hub.run_json(&["storage", "acknowledge-loss", "--unmerged-writes"]);
    hub.write(build_receive("south", "salt", 1));
    restart_node(&mut hub, "hub", &[]);
    hub.write(build_receive("south", "salt", 1));
}

#[test]
fn a_damaged_record_of_unmerged_writes_permits_no_write() {
    let (mut hub, _) = move_hub_and_bundle();
    fs::write(hub.data_directory().join("pending-merge-1.json"), "").unwrap();
    restart_node(&mut hub, "hub", &[]);
    assert_write_is_refused(&hub);
    hub.run_json(&["storage", "acknowledge-loss", "--unmerged-writes"]);
    hub.write(build_receive("south", "salt", 1));
}

#[test]
fn a_wiped_device_writes_only_after_the_merge_of_its_bundle() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.kill();
    power_off(&mut hub);
    restore_backup(&hub, "node");
    start_trusted_hub(&mut hub);
    confirm_write(&hub, build_receive("south", "salt", 1));
    let summary = run_recovery(
        &tablet,
        &["follow", "--peer", &hub.listen_address, "--merge-later"],
    );
    fs::remove_dir_all(tablet.data_directory().join("data")).unwrap();
    assert!(fs::exists(summary["unmerged_bundle"].as_str().unwrap()).unwrap());
    start_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_until_ready();
    assert_write_is_refused(&tablet);
    let arguments = ["storage", "acknowledge-loss", "--unmerged-writes"];
    tablet.assert_command_fails(&arguments, b"", "delete that file");
    run_recovery(
        &hub,
        &["choose-chain", summary["unmerged_bundle"].as_str().unwrap()],
    );
    tablet.wait_for_same_view(&hub);
    assert_eq!(
        confirm_write(&tablet, build_issue("north", "rice", 1))["outcome"],
        "applied"
    );
}

#[test]
fn a_finished_merge_refuses_no_write_after_a_restore() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    let (data_path, backup_path) = (
        tablet.data_directory().join("data"),
        tablet.get_path("old-data"),
    );
    back_up_hub(&mut hub);
    tablet.kill();
    crate::support::copy_directory(&data_path, &backup_path);
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.kill();
    start_second_chain(&mut hub);
    let summary = run_recovery(
        &tablet,
        &["follow", "--peer", &hub.listen_address, "--merge-later"],
    );
    let bundle_path = summary["unmerged_bundle"].as_str().unwrap();
    run_recovery(&hub, &["choose-chain", bundle_path]);
    fs::remove_file(bundle_path).unwrap();
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    assert!(tablet.terminate());
    hub.kill();

    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(backup_path, data_path).unwrap();
    start_node(&mut tablet, "tablet", &[]);
    tablet.wait_until_ready();
    tablet.write(build_receive("north", "rice", 1));
}

#[test]
fn a_new_database_inherits_no_record_of_unmerged_writes() {
    let (mut hub, _) = move_hub_and_bundle();
    hub.kill();
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    fs::remove_file(hub.data_directory().join("identity.json")).unwrap();
    hub.set_up(&["init", "--name", "hub"]);
    restart_node(&mut hub, "hub", &[]);
    hub.write(build_receive("south", "salt", 1));
}
