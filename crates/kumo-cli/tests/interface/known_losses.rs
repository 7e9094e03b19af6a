//! A node that knows that it lost data neither answers from the rest nor replaces a better copy.

use std::{fs, time::SystemTime};

use reqwest::Method;
use serde_json::{Value, json};

use crate::damage::{edit_file, find_newest_file};
use crate::lost_disks::{
    add_two_hubs, back_up, get_status, power_off, restore_backup, wait_for_explanation, wipe_data,
};
use crate::support::{
    Response, TestNode, build_issue, build_receive, copy_directory, send_request, wait_until,
};

const ACCEPT_LOSS: [&str; 3] = ["confirmer", "trust-disk", "--accept-data-loss"];

fn format_path(node: &TestNode, name: &str) -> String {
    node.get_path(name).to_str().unwrap().to_owned()
}

fn post_with_key(node: &TestNode, key: &str, operation: &Value) -> Response {
    let request = node.build_request(Method::POST, "/v1/operations");
    send_request(request.header("Idempotency-Key", key).json(operation))
}

fn receive_rice(node: &TestNode) {
    node.write_confirmed(&[build_receive("north", "rice", 10)]);
}

/// Confirms a reservation of the member `device`, and returns an issue that draws on it.
fn reserve_kits(hub: &TestNode) -> Value {
    let mut issue = build_issue("north", "kits", 10);
    issue["reservation"] = "r".into();
    let mut reserve = issue.clone();
    (reserve["type"], reserve["holder"]) = ("stock.reserve".into(), "device".into());
    hub.write_confirmed(&[build_receive("north", "kits", 10), reserve]);
    issue
}

/// Starts a hub and a device with a confirmed reservation. Returns them, and an issue that draws on it.
fn start_with_reservation() -> (TestNode, TestNode, Value) {
    let hub = TestNode::start_founder();
    let device = hub.start_member("device", &["writer"]);
    let issue = reserve_kits(&hub);
    device.wait_for_same_view(&hub);
    (hub, device, issue)
}

#[test]
fn a_device_whose_history_is_damaged_guarantees_nothing_until_it_is_repaired() {
    let (mut hub, mut device, issue) = start_with_reservation();
    let history_path = find_newest_file(&device, "history", "active");
    let checkpoint_offset = fs::read(&history_path).unwrap().len();
    receive_rice(&hub);
    device.wait_for_same_view(&hub);
    hub.kill();
    assert!(device.terminate());
    edit_file(&history_path, |bytes| bytes[checkpoint_offset + 30] ^= 1);
    device.start(&[]);
    device.wait_until_ready();
    assert_eq!(device.write(issue)["guaranteed"], false);
    assert!(
        get_status(&device)["problems"]
            .to_string()
            .contains("gives no guarantee")
    );
}

#[test]
fn a_restore_that_keeps_only_modification_times_is_detected_before_recovery_writes() {
    let (mut hub, mut device, issue) = start_with_reservation();
    hub.kill();
    power_off(&mut device);
    // A copy of a running node has torn ends, which recovery truncates. `rsync -a` skips the unchanged origin file.
    for (directory, extension) in [("wal", "wal"), ("history", "active")] {
        let path = find_newest_file(&device, directory, extension);
        edit_file(&path, |bytes| bytes.extend([1; 9]));
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    device.start(&[]);
    device.wait_until_ready();
    assert_eq!(device.write(issue)["guaranteed"], false);
}

#[test]
fn a_restored_device_refuses_a_keyed_write_as_possibly_saved() {
    let (hub, mut device, _) = start_with_reservation();
    let issue = build_issue("north", "rice", 10);
    let response = post_with_key(&device, "early", &issue);
    response.assert_error(409, "insufficient_stock", "nothing was saved");
    assert_ne!(response.body["error"]["possibly_saved"], true);
    assert!(device.terminate());
    back_up(&device, "node/data");
    device.start(&["--peer", &hub.listen_address]);
    device.wait_until_ready();
    receive_rice(&device);
    post_with_key(&device, "issue", &issue).expect_ok();
    device.wait_for_same_view(&hub);
    assert!(device.terminate());
    restore_backup(&device, "node/data");
    drop(hub);
    device.start(&[]);
    device.wait_until_ready();

    let response = post_with_key(&device, "issue", &issue);
    response.assert_error(409, "insufficient_stock", "may be saved");
    assert_eq!(response.body["error"]["possibly_saved"], true);
    let response = device.post("/v1/operations", &issue);
    response.assert_error(409, "insufficient_stock", "nothing was saved");
}

#[test]
fn a_restored_hub_replays_no_receipt_while_it_refuses_reads() {
    let mut hub = TestNode::start_founder();
    let operation = build_receive("north", "rice", 1);
    post_with_key(&hub, "receive", &operation).expect_ok();
    assert!(hub.terminate());
    back_up(&hub, "node/data");
    hub.start(&[]);
    hub.wait_until_ready();
    receive_rice(&hub);
    assert!(hub.terminate());
    restore_backup(&hub, "node/data");
    hub.start(&[]);
    wait_until("the hub accepts writes", || {
        hub.post("/v1/operations", &operation).status == 200
    });
    let response = post_with_key(&hub, "receive", &operation);
    response.assert_error(503, "catching_up", "is saved");
    assert_eq!(response.body["error"]["possibly_saved"], true);
}

#[test]
fn no_export_replaces_a_backup_that_has_more() {
    let mut hub = TestNode::start_founder();
    receive_rice(&hub);
    assert!(hub.terminate());
    back_up(&hub, "node/data");
    hub.start(&[]);
    hub.wait_until_ready();
    (0..3).for_each(|_| receive_rice(&hub));
    let [path, other_path] = ["backup.kumo", "other.kumo"].map(|name| format_path(&hub, name));
    hub.run_json(&["bundle", "export", &path]);
    let backup = fs::read(&path).unwrap();
    power_off(&mut hub);
    restore_backup(&hub, "node/data");
    hub.start(&[]);
    hub.wait_until_ready();

    hub.assert_command_fails(&["bundle", "export", &other_path], b"", "has lost data");
    hub.run_json(&["bundle", "export", &other_path, "--from-checkpoint", "0"]);
    hub.run_json(&ACCEPT_LOSS);
    // The second chain is first shorter than the backup's, and then longer.
    for _ in 0..6 {
        receive_rice(&hub);
        hub.assert_command_fails(&["bundle", "export", &path], b"", "lacks checkpoint");
        hub.run_json(&["bundle", "export", &other_path]);
    }
    assert!(fs::read(&path).unwrap() == backup);
}

#[test]
fn an_import_that_cannot_open_its_files_keeps_a_wiped_hub_from_trusting_its_disk() {
    let mut hub = TestNode::start_founder();
    let [directory, missing_path] = ["backup", "missing.kumo"].map(|name| format_path(&hub, name));
    fs::create_dir(&directory).unwrap();
    let [first_increment, _] = [(); 2].map(|()| {
        receive_rice(&hub);
        hub.run_json(&["bundle", "export", &directory])["file"].take()
    });
    fs::remove_file(first_increment.as_str().unwrap()).unwrap();
    for path in [&directory, &missing_path] {
        power_off(&mut hub);
        wipe_data(&hub);
        hub.start(&[]);
        hub.assert_command_fails(&["bundle", "import", path], b"", "cannot import");
        hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    }
}

#[test]
fn a_file_that_is_no_bundle_does_not_stop_a_rebooted_hub() {
    let mut hub = TestNode::start_founder();
    receive_rice(&hub);
    power_off(&mut hub);
    hub.start(&[]);
    hub.wait_until_ready();
    let path = format_path(&hub, "stock.csv");
    fs::write(&path, "site,item,quantity\n").unwrap();
    hub.assert_command_fails(&["bundle", "import", &path], b"", "invalid_bundle");
    hub.run_json(&["confirmer", "trust-disk"]);
    receive_rice(&hub);
}

#[test]
fn hubs_that_have_copied_part_of_a_backup_wait_for_its_whole_import() {
    let mut founder = TestNode::start_founder();
    let mut hubs = add_two_hubs(&founder);
    // An import of a directory stops its upload at the damaged file, so the hub may lack the checkpoints that enrol the others.
    let path = &format_path(&founder, "backup.kumo");
    founder.run_json(&["bundle", "export", path]);
    let expected_quantities = founder.get_quantities("");
    for hub in hubs.iter_mut().chain([&mut founder]) {
        power_off(hub);
        wipe_data(hub);
    }
    founder.start(&[]);
    for hub in &mut hubs {
        hub.start(&["--peer", &founder.listen_address]);
    }
    let content = fs::read(path).unwrap();
    fs::write(path, &content[..content.len() - 1]).unwrap();
    founder.assert_command_fails(&["bundle", "import", path], b"", "truncated");
    for hub in &hubs {
        wait_for_explanation(hub, r#""hub" has imported only part"#);
        hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    }

    fs::write(path, content).unwrap();
    founder.run_json(&["bundle", "import", path]);
    for hub in hubs.iter().chain([&founder]) {
        hub.run_until_accepted(&ACCEPT_LOSS, &["import_unfinished", "trust_ineffective"]);
    }
    wait_until("the hubs confirm", || {
        get_status(&founder)["quorum"] == json!(true)
    });
    assert_eq!(founder.get_quantities(""), expected_quantities);
}

#[test]
fn a_device_that_reboots_before_its_first_start_has_lost_nothing() {
    let mut hub = TestNode::start_founder();
    let mut device = hub.initialize_peer();
    let member =
        json!({"name": "device", "public_key": device.identity["public_key"], "roles": ["writer"]});
    hub.post("/v1/members", &member).expect_ok();
    let issue = reserve_kits(&hub);
    let path = format_path(&hub, "camp.kumo");
    hub.run_json(&["bundle", "export", &path]);
    hub.kill();
    fs::remove_dir_all(device.get_path(device.runtime_name)).unwrap();
    device.start(&[]);
    device.run_json(&["bundle", "import", &path]);
    device.wait_until_ready();
    assert_eq!(device.write(issue)["guaranteed"], true);
}

#[test]
fn an_older_bundle_does_not_finish_the_import_of_a_backup() {
    let mut hub = TestNode::start_founder();
    let [old_path, path, truncated_path] =
        ["old.kumo", "backup.kumo", "truncated.kumo"].map(|name| format_path(&hub, name));
    for path in [&old_path, &path] {
        receive_rice(&hub);
        hub.run_json(&["bundle", "export", path]);
    }
    let content = fs::read(&path).unwrap();
    fs::write(&truncated_path, &content[..content.len() - 1]).unwrap();
    power_off(&mut hub);
    wipe_data(&hub);
    hub.start(&[]);
    hub.assert_command_fails(&["bundle", "import", &truncated_path], b"", "truncated");
    hub.run_json(&["bundle", "import", &old_path]);
    hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&ACCEPT_LOSS);
}

#[test]
fn a_pruned_node_does_not_replace_a_backup_that_has_all_history() {
    let hub = TestNode::start_founder();
    receive_rice(&hub);
    let path = format_path(&hub, "backup.kumo");
    hub.run_json(&["bundle", "export", &path]);
    hub.write_until_snapshot();
    let device = hub.start_member("device", &["writer"]);
    device.write_confirmed(&[build_receive("north", "rice", 1)]);
    device.assert_command_fails(&["bundle", "export", &path], b"", "has all history");
}

#[test]
fn an_export_does_not_continue_a_series_with_a_truncated_file() {
    let hub = TestNode::start_founder();
    let directory = format_path(&hub, "backup");
    fs::create_dir(&directory).unwrap();
    let arguments = ["bundle", "export", &directory];
    let increments = [(); 2].map(|()| {
        receive_rice(&hub);
        hub.run_json(&arguments)["file"].take()
    });
    for path in increments.iter().map(|path| path.as_str().unwrap()) {
        let content = fs::read(path).unwrap();
        for length in [0, content.len() - 1] {
            fs::write(path, &content[..length]).unwrap();
            hub.assert_command_fails(&arguments, b"", "is truncated or damaged");
        }
        fs::write(path, content).unwrap();
    }
    hub.run_json(&arguments);
}

#[test]
fn a_removed_hub_exports_no_backup() {
    let founder = TestNode::start_founder();
    let [_other, removed] = add_two_hubs(&founder);
    let [directory, path] = ["backup", "backup.kumo"].map(|name| format_path(&removed, name));
    fs::create_dir(&directory).unwrap();
    removed.run_json(&["bundle", "export", &directory]);
    founder.run_json(&["member", "remove", "hub-2"]);
    wait_until("the hub reports its removal", || {
        get_status(&removed).to_string().contains("removed")
    });
    for path in [&directory, &path] {
        removed.assert_command_fails(&["bundle", "export", path], b"", "this hub was removed");
    }
    removed.run_json(&["bundle", "export", &path, "--from-checkpoint", "0"]);
}

/// Returns a wiped hub, the path of its backup, and the paths of an older bundle and of a copy of the backup that is
/// truncated before the end of that bundle.
fn start_wiped_hub_with_bundles() -> (TestNode, [String; 3]) {
    let mut hub = TestNode::start_founder();
    let paths = ["backup.kumo", "old.kumo", "truncated.kumo"].map(|name| format_path(&hub, name));
    for path in [&paths[1], &paths[0]] {
        receive_rice(&hub);
        hub.run_json(&["bundle", "export", path]);
    }
    let content = fs::read(&paths[0]).unwrap();
    // The end record has 12 bytes, and one record has all checkpoints.
    fs::write(&paths[2], &content[..content.len() - 20]).unwrap();
    power_off(&mut hub);
    wipe_data(&hub);
    hub.start(&[]);
    (hub, paths)
}

#[test]
fn a_bundle_that_ends_after_the_truncation_of_a_backup_does_not_finish_its_import() {
    let (hub, [path, old_path, truncated_path]) = start_wiped_hub_with_bundles();
    hub.assert_command_fails(&["bundle", "import", &truncated_path], b"", "truncated");
    hub.run_json(&["bundle", "import", &old_path]);
    hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&ACCEPT_LOSS);
}

#[test]
fn only_a_shutdown_abandons_an_unfinished_import() {
    let (mut hub, [_, old_path, truncated_path]) = start_wiped_hub_with_bundles();
    hub.assert_command_fails(&["bundle", "import", &truncated_path], b"", "truncated");
    for _ in 0..2 {
        power_off(&mut hub);
        hub.start(&[]);
        hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
        hub.run_json(&["bundle", "import", &old_path]);
        hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    }
    assert!(hub.terminate());
    hub.start(&[]);
    hub.run_json(&ACCEPT_LOSS);
}

#[test]
fn a_bundle_that_ends_within_a_damaged_series_does_not_finish_its_import() {
    let mut hub = TestNode::start_founder();
    let [directory, old_path] = ["backup", "old.kumo"].map(|name| format_path(&hub, name));
    fs::create_dir(&directory).unwrap();
    let [_, second_increment, _] = [0, 1, 2].map(|index| {
        receive_rice(&hub);
        if index == 1 {
            hub.run_json(&["bundle", "export", &old_path]);
        }
        hub.run_json(&["bundle", "export", &directory])["file"].take()
    });
    let second_path = second_increment.as_str().unwrap();
    let content = fs::read(second_path).unwrap();
    fs::write(second_path, "").unwrap();
    power_off(&mut hub);
    wipe_data(&hub);
    hub.start(&[]);
    hub.assert_command_fails(&["bundle", "import", &directory], b"", "cannot import");
    hub.run_json(&["bundle", "import", &old_path]);
    hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    fs::write(second_path, content).unwrap();
    hub.run_json(&["bundle", "import", &directory]);
    hub.run_json(&ACCEPT_LOSS);
}

#[test]
fn a_restored_hub_of_three_serves_reads_only_from_a_bundle_that_reaches_its_chain() {
    let mut founder = TestNode::start_founder();
    let [old_path, path] = ["old.kumo", "backup.kumo"].map(|name| format_path(&founder, name));
    receive_rice(&founder);
    founder.run_json(&["bundle", "export", &old_path]);
    let hubs = add_two_hubs(&founder);
    assert!(founder.terminate());
    back_up(&founder, "node/data");
    founder.start(&[]);
    founder.wait_until_ready();
    receive_rice(&founder);
    founder.run_json(&["bundle", "export", &path]);
    let expected_quantities = founder.get_quantities("");
    drop(hubs);
    power_off(&mut founder);
    restore_backup(&founder, "node/data");
    founder.start(&[]);

    founder.run_json(&["bundle", "import", &old_path]);
    wait_until("the status explains why reads are refused", || {
        get_status(&founder)["problems"]
            .to_string()
            .contains("serves no reads")
    });
    founder
        .get("/v1/stock")
        .assert_error(503, "catching_up", "");
    founder.run_json(&["bundle", "import", &path]);
    founder.wait_until_ready();
    assert_eq!(founder.get_quantities(""), expected_quantities);

    assert!(founder.terminate());
    founder.start(&[]);
    founder.wait_until_ready();
    assert_eq!(founder.get_quantities(""), expected_quantities);
}

#[test]
fn no_bundle_finishes_the_import_of_a_truncated_file_that_states_no_length() {
    let (mut hub, [path, old_path, truncated_path]) = start_wiped_hub_with_bundles();
    // An earlier release wrote no length record, which this copy omits too.
    let (backup, mut content) = (fs::read(&path).unwrap(), Vec::new());
    let copy = kumo_node::Node::copy_bundle_checkpoints(&backup[..], None, &mut content);
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(copy)
        .unwrap();
    fs::write(&path, &content).unwrap();
    fs::write(&truncated_path, &content[..content.len() - 20]).unwrap();
    hub.assert_command_fails(&["bundle", "import", &truncated_path], b"", "truncated");
    hub.run_json(&["bundle", "import", &old_path]);
    hub.assert_command_fails(&ACCEPT_LOSS, b"", "import_unfinished");
    hub.run_json(&["bundle", "import", &path]);
    assert!(hub.terminate());
    hub.start(&[]);
    hub.run_json(&ACCEPT_LOSS);
    hub.wait_until_ready();
    assert_eq!(hub.get_quantities(""), json!({"north/rice/": 20}));

    power_off(&mut hub);
    wipe_data(&hub);
    hub.start(&[]);
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&ACCEPT_LOSS);
}

#[test]
fn a_hub_that_lacks_history_and_reaches_no_other_does_not_blame_another_hub() {
    let mut founder = TestNode::start_founder();
    let history_path = find_newest_file(&founder, "history", "active");
    receive_rice(&founder);
    let mut hashes =
        (0_u64..).map(|index| kumo_log::Hash::compute("test", &[&index.to_le_bytes()]));
    while history_path.exists() {
        let value = String::from_iter(hashes.by_ref().take(1000).map(|hash| hash.to_string()));
        founder.write_confirmed(&[json!({"type": "kv.put", "key": "k", "value": value})]);
    }
    let sealed_path = find_newest_file(&founder, "history", "sealed");
    drop(add_two_hubs(&founder));
    assert!(founder.terminate());
    fs::remove_file(sealed_path).unwrap();
    // With a stored index of the receipt, the card would need no history.
    let _ = fs::remove_dir_all(founder.data_directory().join("data/posting-index"));
    founder.start(&[]);
    founder.wait_until_ready();
    founder
        .get("/v1/stock-card?site=north&item=rice")
        .assert_error(503, "catching_up", "this hub lacks that history");
}

#[test]
fn a_refused_newer_bundle_does_not_keep_a_whole_backup_from_being_trusted() {
    let mut hub = TestNode::start_founder();
    let [path, newer_path] = ["backup.kumo", "newer.kumo"].map(|name| format_path(&hub, name));
    receive_rice(&hub);
    hub.run_json(&["bundle", "export", &path]);
    (0..3).for_each(|_| receive_rice(&hub));
    hub.run_json(&["bundle", "export", &newer_path, "--from-checkpoint", "999"]);
    power_off(&mut hub);
    wipe_data(&hub);
    hub.start(&[]);
    hub.assert_command_fails(&["bundle", "import", &newer_path], b"", "does not follow");
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&ACCEPT_LOSS);
}

#[test]
fn a_removed_former_hub_that_lacks_old_history_exports_its_writes() {
    let founder = TestNode::start_founder();
    let [_other, mut removed] = add_two_hubs(&founder);
    let path = format_path(&removed, "backup.kumo");
    removed.run_json(&["bundle", "export", &path]);
    let member =
        json!({"name": "hub-2", "public_key": removed.identity["public_key"], "roles": ["writer"]});
    founder.post("/v1/members?demote=true", &member).expect_ok();
    assert!(removed.terminate());
    founder.write_until_snapshot();
    wipe_data(&removed);
    removed.start(&["--peer", &founder.listen_address]);
    removed.wait_for_same_view(&founder);
    receive_rice(&removed);
    founder.run_json(&["member", "remove", "hub-2"]);
    wait_until("the node reports its removal", || {
        get_status(&removed).to_string().contains("was removed")
    });
    assert_eq!(removed.get("/v1/history?from=0&limit=1").status, 410);

    let export_to = |path| ["bundle", "export", path, "--from-checkpoint", "0"];
    let writes_path = format_path(&removed, "writes.kumo");
    removed.run_json(&export_to(&writes_path));
    founder.run_json(&["bundle", "import", &writes_path]);
    removed.assert_command_fails(&export_to(&path), b"", "has all history");
}

#[test]
fn a_hub_deletes_the_index_of_another_chain_that_is_shorter_than_its_own() {
    let (mut hub, mut other) = (TestNode::start_founder(), TestNode::start_founder());
    other.write_confirmed(&vec![build_receive("camp", "rice", 1); 1500]);
    hub.write_confirmed(&vec![build_receive("camp", "beans", 1); 2000]);
    assert!(hub.terminate());
    let [source, target] = [&other, &hub].map(|node| node.data_directory().join("data"));
    let list_names = |path: &std::path::Path| {
        let files = fs::read_dir(path).into_iter().flatten().flatten();
        Vec::from_iter(files.map(|file| file.file_name().into_string().unwrap()))
    };
    wait_until("the receipts are indexed", || {
        (list_names(&source.join("posting-index")).iter()).any(|name| name.ends_with(".v1"))
    });
    assert!(other.terminate());
    // A backup of `hub` that is copied over the data of `other` leaves these files.
    let _ = fs::remove_dir_all(target.join("posting-index"));
    for name in list_names(&source)
        .iter()
        .filter(|name| name.contains("index"))
    {
        copy_directory(&source.join(name), &target.join(name));
    }
    hub.start(&["--site", "hub"]);
    hub.wait_until_ready();
    assert_eq!(
        hub.get_items("/v1/stock-card?site=camp&item=rice"),
        json!([])
    );
}
