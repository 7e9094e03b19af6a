//! Bundles as backups: an export is complete or fails, and an import stores everything or fails.

use std::time::{Duration, Instant};

use super::*;

fn restart_wiped(hub: &mut TestNode) {
    power_off(hub);
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    start_node(hub, "hub", &[]);
}

#[test]
fn a_hub_that_lacks_history_exports_no_backup_and_regains_the_history_from_one() {
    let mut hub = TestNode::start_founder();
    let receipt = confirm_write(&hub, build_receive("north", "rice", 1));
    let old_count = get_status(&hub)["checkpoint_count"].to_string();
    let old_path = export_bundle(&hub) + ".old";
    hub.run_json(&["bundle", "export", &old_path]);
    hub.write_until_snapshot();
    let tablet = hub.start_member("tablet", &["writer"]);
    tablet
        .get("/v1/bundle?from_checkpoint=1")
        .assert_error(410, "pruned", "--from-checkpoint");
    let path = export_bundle(&hub);
    hub.run_json(&["bundle", "export", &path, "--from-checkpoint", &old_count]);
    let backup = fs::read(&path).unwrap();

    restart_wiped(&mut hub);
    hub.wait_until_ready();
    hub.assert_command_fails(
        &["bundle", "export", &path],
        b"",
        "pruned, missing or damaged",
    );
    assert!(fs::read(&path).unwrap() == backup);
    // The older backup ends within the gap.
    assert_import_skips_history(&hub, &old_path);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    for path in [&path, &old_path] {
        hub.run_json(&["bundle", "import", path]);
    }
    export_bundle(&hub);
    tablet.run_json(&["bundle", "import", &path]);
    assert_eq!(tablet.get("/v1/bundle?from_checkpoint=1").status, 200);
    // The hub asks its peers for the outcomes for 60 s before it recomputes them.
    let replay_at = Instant::now() + Duration::from_secs(60);
    let history_path = format!("/v1/history?from={}&limit=1", receipt["position"]);
    let is_served = || hub.get(&history_path).body["items"][0]["id"] == receipt["id"];
    wait_until("the replay is due", || {
        is_served() || Instant::now() >= replay_at
    });
    wait_until("the history is served", is_served);
}

#[test]
fn a_wiped_hub_exports_nothing_and_trusts_no_disk_after_any_truncated_bundle() {
    let mut hub = TestNode::start_founder();
    confirm_write(&hub, build_receive("north", "rice", 1));
    let path = export_bundle(&hub);
    let (backup, truncated_path) = (fs::read(&path).unwrap(), path.clone() + ".truncated");
    for length in [4, 20, 60, backup.len() - 20] {
        restart_wiped(&mut hub);
        fs::write(&truncated_path, &backup[..length]).unwrap();
        hub.assert_command_fails(
            &["bundle", "import", &truncated_path],
            b"",
            "invalid_bundle",
        );
        hub.assert_command_fails(
            &["confirmer", "trust-disk", "--accept-data-loss"],
            b"",
            "import_unfinished",
        );
        hub.assert_command_fails(&["bundle", "export", &path], b"", "catching_up");
    }
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    confirm_write(&hub, build_issue("north", "rice", 1));
}

#[test]
fn the_bundle_of_a_shorter_second_chain_is_refused_also_by_a_pruned_device() {
    let mut hub = TestNode::start_founder();
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    let path = export_bundle(&hub);
    start_second_chain(&mut hub);
    hub.write_until_snapshot();
    let tablet = hub.start_member("tablet", &["writer"]);
    for node in [&tablet, &hub] {
        node.assert_command_fails(&["bundle", "import", &path], b"", "another confirmed chain");
    }
    wait_for_problem(&hub, "two certificates conflict");
}

#[test]
fn an_export_fails_at_an_unreadable_block_of_entries() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    // At twice the memory limit of unconfirmed entries, the oldest ones are only on the disk.
    let put = json!({"type": "kv.put", "key": "key", "value": "x".repeat(50_000)});
    for _ in 0..20 {
        tablet
            .post_lines("", format!("{put}\n").repeat(80))
            .expect_ok();
    }
    let path = export_bundle(&tablet);
    let backup = fs::read(&path).unwrap();
    for entry in fs::read_dir(tablet.data_directory().join("data/wal")).unwrap() {
        // Compaction may remove a file meanwhile.
        if let Ok(file) = fs::File::options().write(true).open(entry.unwrap().path()) {
            file.set_len(0).unwrap();
        }
    }
    tablet.assert_command_fails(&["bundle", "export", &path], b"", "cannot export");
    assert!(fs::read(&path).unwrap() == backup);
}

#[test]
fn a_pruned_device_takes_over_and_regains_the_history_from_a_backup() {
    let mut founder = TestNode::start_founder();
    confirm_write(&founder, build_receive("north", "rice", 1));
    founder.write_until_snapshot();
    let [mut survivor, mut tablet] =
        ["survivor", "tablet"].map(|name| founder.start_member(name, &["writer"]));
    survivor.wait_for_same_view(&tablet);
    let path = export_bundle(&founder);
    founder.kill();
    assert!(survivor.terminate() && tablet.terminate());
    let takeover = run_recovery(&survivor, &["takeover", "--confirmer", "survivor"]);
    start_trusted_hub(&mut survivor);
    run_recovery(&tablet, &["accept", takeover["code"].as_str().unwrap()]);
    restart_node(&mut tablet, "tablet", &[&survivor.listen_address]);
    confirm_write(&tablet, build_issue("north", "rice", 1));
    wait_for_problem(&survivor, "missing");
    survivor.run_json(&["bundle", "import", &path]);
    assert_eq!(survivor.get("/v1/bundle?from_checkpoint=0").status, 200);
}

#[test]
fn a_device_whose_last_checkpoint_is_damaged_exports_its_writes_without_it() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.disconnect();
    // An imported checkpoint's entries are not in the WAL, so the device cannot rebuild it.
    confirm_write(&hub, build_receive("south", "rice", 1));
    tablet.run_json(&["bundle", "import", &export_bundle(&hub)]);
    let count = get_status(&tablet)["checkpoint_count"].to_string();
    tablet.write(build_receive("north", "rice", 1));
    assert!(tablet.terminate());
    let history_path = find_largest_file(&tablet, "history");
    let mut bytes = fs::read(&history_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(history_path, bytes).unwrap();
    tablet.start(&[]);
    let path = tablet.get_path("site.kumo");
    let path = path.to_str().unwrap();
    tablet.assert_command_fails(
        &["bundle", "export", path],
        b"",
        &format!("--from-checkpoint {count}"),
    );
    tablet.run_json(&["bundle", "export", path, "--from-checkpoint", &count]);
    hub.run_json(&["bundle", "import", path]);
    wait_until("the write is applied", || {
        hub.get_quantities("")["north/rice/"] == 2
    });
}

#[test]
fn an_offline_device_that_is_killed_right_after_its_first_import_has_a_view() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.initialize_peer();
    let member =
        json!({"name": "tablet", "public_key": tablet.identity["public_key"], "roles": ["writer"]});
    hub.post("/v1/members", &member).expect_ok();
    // Large batches take much longer to apply than to import.
    for round in 0..10 {
        hub.write_confirmed(&Vec::from_iter((0..20).map(|batch| {
            let receipts = (0..1000).map(|index| {
                build_receive(
                    &format!("site-{round}-{batch}"),
                    &format!("item-{index}"),
                    1,
                )
            });
            json!({"type": "batch", "operations": Vec::from_iter(receipts)})
        })));
    }
    let bundle = export_bundle(&hub);
    hub.kill();
    start_node(&mut tablet, "tablet", &[]);
    tablet.run_json(&["bundle", "import", &bundle]);
    restart_node(&mut tablet, "tablet", &[]);
    tablet.write(build_issue("site-9-19", "item-999", 1));
}

#[test]
fn a_backup_of_an_abandoned_chain_does_not_become_the_history_of_a_hub() {
    let mut hub = TestNode::start_founder();
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    let old_path = export_bundle(&hub) + ".old";
    hub.run_json(&["bundle", "export", &old_path]);
    confirm_write(&hub, build_receive("north", "rice", 1));
    let path = export_bundle(&hub);
    start_second_chain(&mut hub);
    run_recovery(&hub, &["choose-chain", &path]);
    hub.write_until_snapshot();
    let _tablet = hub.start_member("tablet", &["writer"]);
    let path = export_bundle(&hub);
    restart_wiped(&mut hub);
    hub.wait_until_ready();
    assert_import_skips_history(&hub, &old_path);
    hub.run_json(&["bundle", "import", &path]);
    assert_eq!(hub.get("/v1/bundle?from_checkpoint=0").status, 200);
}

#[test]
fn a_bundle_with_entries_after_a_lost_one_restores_a_hub() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    let items = ["rice", "salt", "q7Zx3Kv9", "soap", "tea"];
    for item in items {
        tablet.write(build_receive("north", item, 1));
    }
    tablet.kill();
    crate::waivers::damage_both_copies(&tablet, items[2].as_bytes());
    hub.kill();
    restart_node(&mut tablet, "tablet", &[]);
    let path = export_bundle(&tablet);
    tablet.kill();
    restart_wiped(&mut hub);
    hub.run_json(&["bundle", "import", &path]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    wait_until("the writes before the lost one are applied", || {
        hub.get_quantities("") == json!({"north/rice/": 1, "north/salt/": 1})
    });
}

#[test]
fn a_wiped_hub_stores_no_history_from_a_hub_of_an_abandoned_chain() {
    let founder = TestNode::start_founder();
    let [second, third] = add_two_hubs(&founder);
    let mut hubs = [founder, second, third];
    let restore_hubs = |hubs: &mut [TestNode; 3]| {
        hubs.iter().for_each(|hub| restore_backup(hub, "node"));
        start_hubs(hubs);
        for hub in hubs.iter() {
            hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
        }
        hubs.iter().for_each(|hub| hub.wait_until_ready());
    };
    hubs.iter_mut().for_each(power_off);
    hubs.iter().for_each(|hub| back_up(hub, "node"));
    restore_hubs(&mut hubs);
    confirm_write(&hubs[0], build_receive("north", "abandoned", 1));
    hubs[1].wait_for_same_view(&hubs[0]);
    assert!(hubs[1].terminate());
    let data_path = hubs[1].data_directory().join("data");
    let abandoned_path = hubs[1].get_path("abandoned");
    fs::rename(&data_path, &abandoned_path).unwrap();
    hubs.iter_mut().for_each(power_off);
    restore_hubs(&mut hubs);
    hubs[0].write_until_snapshot();
    let tablet = hubs[0].start_member("tablet", &["writer"]);

    // Only the tablet keeps the second chain, and it has no history before its snapshot.
    hubs.iter_mut().for_each(power_off);
    let [wiped_hub, restored_hub, _] = &mut hubs;
    fs::remove_dir_all(wiped_hub.data_directory().join("data")).unwrap();
    start_node(wiped_hub, "hub-0", &[&tablet.listen_address]);
    let expected_problem = "checkpoints 0 to ";
    wait_for_problem(wiped_hub, expected_problem);
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(&abandoned_path, &data_path).unwrap();
    start_node(restored_hub, "hub-1", &[&wiped_hub.listen_address]);
    wait_for_problem(wiped_hub, "another confirmed chain");
    // History repair asks the next peer at least every 2 s.
    let deadline = Instant::now() + Duration::from_secs(10);
    while Instant::now() < deadline {
        let problems = get_status(wiped_hub)["problems"].to_string();
        assert!(
            problems.contains(expected_problem),
            "the hub stored abandoned checkpoints: {problems}"
        );
        std::thread::sleep(Duration::from_millis(500));
    }
}

fn assert_import_skips_history(hub: &TestNode, path: &str) {
    let summary = hub.run_json(&["bundle", "import", path]);
    for fragment in ["new writes were imported", "was not stored"] {
        assert!(
            summary["warning"].to_string().contains(fragment),
            "{summary}"
        );
    }
}

#[test]
fn a_hub_that_lacks_history_imports_the_writes_of_an_offline_device() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    confirm_write(&tablet, build_receive("south", "salt", 1));
    tablet.disconnect();
    tablet
        .post("/v1/operations", &build_receive("south", "salt", 100))
        .expect_ok();
    let path = export_bundle(&tablet);
    tablet.kill();
    hub.write_until_snapshot();
    let _pruned = hub.start_member("pruned", &["writer"]);
    restart_wiped(&mut hub);
    hub.wait_until_ready();
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    assert_eq!(hub.get_quantities("")["south/salt/"], 1);
    for _ in 0..2 {
        assert_import_skips_history(&hub, &path);
    }
    confirm_write(&hub, build_receive("south", "salt", 1));
    assert_eq!(hub.get_quantities("")["south/salt/"], 102);
}

#[test]
fn a_new_hub_serves_the_entries_around_a_gap_in_one_log() {
    let mut hub = TestNode::start_founder();
    let mut receipts = vec![confirm_write(&hub, build_receive("north", "rice", 1))];
    let backup = export_bundle(&hub);
    // The gap has more entries than one request for outcomes.
    (0..2).for_each(|_| hub.write_until_snapshot());
    wait_until("the second snapshot is certified", || {
        get_status(&hub)["snapshot_length"].as_u64() > Some(135_000)
    });
    receipts.push(confirm_write(&hub, build_receive("north", "rice", 1)));
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.disconnect();
    restart_wiped(&mut hub);
    hub.run_json(&["bundle", "import", &backup]);
    wait_until("the hub serves the backup", || {
        hub.get("/v1/history?from=0").status == 200
    });
    assert!(hub.terminate());
    start_node(&mut hub, "hub", &[&tablet.listen_address]);
    wait_until("the hub has the tablet's chain", || {
        get_status(&hub)["confirmed_length"].as_u64()
            >= get_status(&tablet)["confirmed_length"].as_u64()
    });
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    tablet.kill();
    hub.write_until_snapshot();
    wait_until("the third snapshot is certified", || {
        get_status(&hub)["snapshot_length"].as_u64() > Some(190_000)
    });

    let second = hub.start_member("second", &["writer"]);
    let key = second.identity["public_key"].as_str().unwrap();
    hub.run_json(&["member", "add", key, "--name=second", "--role=confirmer"]);
    for receipt in receipts {
        let path = format!("/v1/history?limit=1&from={}", receipt["position"]);
        wait_until(&format!("the new hub serves {path}"), || {
            second.get(&path).body["items"][0]["id"] == receipt["id"]
        });
    }
}

#[test]
fn an_incremental_backup_has_only_new_data_and_restores_all_of_it() {
    let mut hub = TestNode::start_founder();
    let directory = hub.get_path("backup");
    fs::create_dir(&directory).unwrap();
    let [export, import] =
        ["export", "import"].map(|verb| ["bundle", verb, directory.to_str().unwrap()]);
    let mut files = Vec::new();
    for operation_count in [5000, 1, 1] {
        let items =
            (0..operation_count).map(|index: u64| format!("item-{}", index.pow(4) % 999_983));
        hub.write_confirmed(&Vec::from_iter(
            items.map(|item| build_receive("south", &item, 1)),
        ));
        confirm_write(&hub, build_receive("north", "rice", 1));
        let path = hub.run_json(&export)["file"].as_str().unwrap().to_owned();
        files.push((fs::read(&path).unwrap(), path));
    }
    let (content, path) = &files[1];
    assert!(5 * content.len() < files[0].0.len());

    restart_wiped(&mut hub);
    fs::remove_file(path).unwrap();
    for arguments in [&export, &import] {
        hub.assert_command_fails(arguments, b"", "number 000001");
    }
    fs::write(path, &content[..content.len() - 20]).unwrap();
    hub.assert_command_fails(&import, b"", &format!("{path}: the bundle is truncated"));
    fs::write(path, content).unwrap();
    hub.run_json(&import);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    assert_eq!(hub.get_items("/v1/stock?site=north")[0]["quantity"], 3);
    hub.run_json(&export);

    // A hub that continues from the first file has another chain.
    restart_wiped(&mut hub);
    hub.run_json(&["bundle", "import", &files[0].1]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    for _ in 0..6 {
        confirm_write(&hub, build_receive("north", "rice", 2));
        hub.assert_command_fails(&export, b"", "has another chain");
    }
    fs::remove_file(directory.join(".lock")).unwrap();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 4);
}

#[test]
fn an_incremental_backup_refuses_a_pruned_start_and_an_overlapping_export() {
    let hub = TestNode::start_founder();
    hub.write_until_snapshot();
    let tablet = hub.start_member("tablet", &["writer"]);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    let directory = hub.get_path("backup");
    fs::create_dir(&directory).unwrap();
    let export = ["bundle", "export", directory.to_str().unwrap()];
    tablet.assert_command_fails(&export, b"", "could not be restored");

    let lock_file = fs::File::create(directory.join(".lock")).unwrap();
    lock_file.lock().unwrap();
    hub.assert_command_fails(&export, b"", "another export");
    lock_file.unlock().unwrap();
    hub.run_json(&export);
}

#[test]
fn an_interrupted_export_leaves_no_partial_file() {
    let hub = TestNode::start_founder();
    confirm_write(&hub, build_receive("north", "rice", 1));
    let directory = hub.get_path("series");
    fs::create_dir(&directory).unwrap();
    let list_partial_files = || {
        let paths = fs::read_dir(&directory).unwrap();
        let paths = paths.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| {
            path.file_name()
                .unwrap()
                .to_string_lossy()
                .starts_with(".tmp")
        }))
    };
    // It never answers, so each export waits with an open file.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let start_export = || {
        let path = directory.join("backup.kumo");
        let mut command = hub.build_command(&["bundle", "export", path.to_str().unwrap()]);
        let process = command
            .args(["--api-url", &url, "--token", "token"])
            .spawn();
        (process.unwrap(), listener.accept().unwrap())
    };
    let (mut process, _connection) = start_export();
    let pid = rustix::process::Pid::from_child(&process);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    assert!(!process.wait().unwrap().success());
    assert_eq!(list_partial_files().len(), 0);

    let (mut process, _connection) = start_export();
    fs::write(&list_partial_files()[0], "partial").unwrap();
    hub.run_json(&["bundle", "export", directory.to_str().unwrap()]);
    assert_eq!(list_partial_files().len(), 1, "that export still runs");
    process.kill().unwrap();
    process.wait().unwrap();
    hub.run_json(&["bundle", "export", directory.to_str().unwrap()]);
    assert_eq!(list_partial_files().len(), 0);
}
