//! `kumo recover follow` discards neither votes nor writes.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{thread, time::Duration};

use super::*;

/// Forwards connections to `target` at about 1.5 MB/s, and returns its address and the bytes that it has forwarded.
fn start_slow_proxy(target: &str) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, byte_count) = (
        listener.local_addr().unwrap().to_string(),
        Arc::<AtomicUsize>::default(),
    );
    let (target, total) = (target.to_owned(), byte_count.clone());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&target) else {
                return;
            };
            let reverse = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut source, mut sink) in [(client, server), reverse] {
                let total = total.clone();
                thread::spawn(move || {
                    let mut buffer = [0; 15_000];
                    while let Ok(length @ 1..) = source.read(&mut buffer)
                        && sink.write_all(&buffer[..length]).is_ok()
                    {
                        total.fetch_add(length, Ordering::Relaxed);
                        thread::sleep(Duration::from_millis(10));
                    }
                    let _ = sink.shutdown(Shutdown::Both);
                });
            }
        }
    });
    (address, byte_count)
}

#[test]
fn a_download_gives_no_vote() {
    let founder = TestNode::start_founder();
    let [second, third] = add_two_hubs(&founder);
    // They must not dial the download past the proxy.
    let mut hubs = [founder, second, third];
    hubs.iter_mut().for_each(TestNode::kill);
    start_hubs(&mut hubs);
    let [founder, mut second, mut third] = hubs;
    founder.wait_until_ready();
    // The snapshot replaces 24 MB of compressed history.
    let mut hashes =
        (0_u32..).map(|index| kumo_log::Hash::compute("test", &[&index.to_le_bytes()]).to_string());
    for _ in 0..20 {
        founder.write_confirmed(&[(); 50].map(|()| {
            json!({"type": "kv.put", "key": "k", "value": String::from_iter(hashes.by_ref().take(750))})
        }));
    }
    founder.write_until_snapshot();
    third.wait_for_same_view(&founder);
    third.kill();
    let (address, byte_count) = start_slow_proxy(&founder.listen_address);
    thread::scope(|scope| {
        scope.spawn(|| run_recovery(&third, &["follow", "--peer", &address]));
        // A hub would have recovered by then, and would still be fetching the old history.
        wait_until("the download is half done", || {
            byte_count.load(Ordering::Relaxed) > 10_000_000
        });
        second.kill();
        let path = "/v1/operations?wait=confirmed&timeout_ms=8000";
        let receipt = founder
            .post(path, &build_issue("north", "rice", 1))
            .expect_ok();
        assert_eq!(receipt["status"], "tentative");
    });
}

#[test]
fn a_repeated_follow_leaves_the_hub_current() {
    let founder = TestNode::start_founder();
    let [mut second, mut third] = add_two_hubs(&founder);
    wait_until("the hub is current", || {
        get_status(&third)["confirmer_state"] == "current"
    });
    third.kill();
    let summary = run_recovery(&third, &["follow", "--peer", &founder.listen_address]);
    assert_eq!(summary["replaced_directory"], Value::Null);
    second.kill();
    // The hub's marker is still the one of the last process that could vote.
    start_node(&mut third, "hub-2", &[&founder.listen_address]);
    assert_eq!(get_status(&third)["confirmer_state"], "current");
    confirm_write(&founder, build_receive("north", "rice", 1));
}

#[test]
fn a_device_that_has_pruned_unmerged_writes_is_not_replaced() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.kill();
    hub.write_until_snapshot();
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    assert!(tablet.terminate());
    let path = export_bundle(&hub);
    start_second_chain(&mut hub);
    let arguments = [
        "recover",
        "follow",
        "--peer",
        &hub.listen_address,
        "--yes",
        "--merge-later",
    ];
    for arguments in [&arguments[..], &arguments[..5]] {
        tablet.assert_command_fails(arguments, b"", "that this node has pruned");
    }
    run_recovery(&hub, &["choose-chain", &path]);
    tablet.run_json(&arguments[..5]);
}

#[test]
fn a_write_that_follows_damaged_checkpoints_is_counted_and_merged() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    back_up(&tablet, "node/data/history");
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    let receipt = tablet.write(build_receive("north", "soap", 1));
    assert!(tablet.terminate());
    restore_backup(&tablet, "node/data/history");
    start_second_chain(&mut hub);
    restart_node(&mut tablet, "tablet", &[]);
    assert!(tablet.terminate());

    let summary = run_recovery(
        &tablet,
        &["follow", "--peer", &hub.listen_address, "--merge-later"],
    );
    let path = summary["unmerged_bundle"].as_str().unwrap();
    hub.assert_command_fails(
        &["recover", "choose-chain", path, "--yes"],
        b"",
        "--allow-missing",
    );
    let copy_path = hub.get_path("lost.kumo");
    fs::copy(path, &copy_path).unwrap();
    let summary = run_recovery(&hub, &["choose-chain", copy_path.to_str().unwrap()]);
    assert!(summary["warning"].to_string().contains("not merged"));
    run_recovery(&hub, &["choose-chain", path, "--allow-missing"]);
    assert_applied_once(&hub, &[("tablet", receipt)]);
    #[cfg(unix)]
    assert_eq!(
        std::os::unix::fs::MetadataExt::mode(&fs::metadata(path).unwrap()) & 0o777,
        0o600
    );
}

#[test]
fn hubs_with_a_growth_record_move_to_a_shorter_chain_while_their_former_devices_run() {
    let mut founder = TestNode::initialize(&["--name", "hub", "--planned-hubs", "1"]);
    fs::write(
        founder.data_directory().join("kumo.toml"),
        "planned_hubs = 3",
    )
    .unwrap();
    start_node(&mut founder, "hub", &[]);
    founder.wait_until_ready();
    let [mut tablet, mut former] =
        ["tablet", "former"].map(|name| founder.start_member(name, &["writer"]));
    let [second, third] = add_two_hubs(&founder);
    let mut hubs = [founder, second, third];
    let start_trusted_hubs = |hubs: &mut [TestNode; 3]| {
        start_hubs(hubs);
        for hub in &hubs[..2] {
            hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
            hub.wait_until_ready();
        }
    };
    former.kill();
    hubs.iter_mut().for_each(TestNode::kill);
    hubs.iter().for_each(|hub| back_up(hub, "node"));
    start_hubs(&mut hubs);
    confirm_write(&tablet, build_receive("north", "soap", 1));
    tablet.disconnect();
    hubs.iter_mut().for_each(power_off);
    hubs.iter().for_each(|hub| restore_backup(hub, "node"));
    start_trusted_hubs(&mut hubs);
    restart_node(&mut former, "former", &[&hubs[0].listen_address]);
    let writes = [(); 20].map(|()| {
        (
            "hub",
            confirm_write(&hubs[0], build_receive("south", "salt", 1)),
        )
    });
    former.wait_for_same_view(&hubs[0]);

    hubs.iter_mut().for_each(TestNode::kill);
    let arguments = ["follow", "--peer", &tablet.listen_address, "--merge-later"];
    let summaries = hubs.each_ref().map(|hub| run_recovery(hub, &arguments));
    start_node(&mut hubs[0], "hub-0", &[]);
    wait_for_problem(&hubs[0], "another confirmed chain");
    hubs[0].assert_command_fails(
        &["bundle", "import", &export_bundle(&former)],
        b"",
        "contradicts",
    );
    let problems = get_status(&hubs[0])["problems"].to_string();
    assert!(
        !problems.contains("two certificates conflict"),
        "{problems}"
    );
    hubs[0].kill();
    start_trusted_hubs(&mut hubs);
    run_recovery(
        &hubs[0],
        &[
            "choose-chain",
            summaries[0]["unmerged_bundle"].as_str().unwrap(),
        ],
    );
    assert_applied_once(&hubs[0], &writes);
}

#[test]
fn a_device_of_the_chosen_chain_keeps_no_report_of_a_conflict() {
    let mut hub = TestNode::start_founder();
    back_up_hub(&mut hub);
    for _ in 0..20 {
        confirm_write(&hub, build_receive("north", "rice", 1));
    }
    let path = export_bundle(&hub);
    start_second_chain(&mut hub);
    let tablet = hub.start_member("tablet", &["writer"]);
    for node in [&tablet, &hub] {
        node.assert_command_fails(&["bundle", "import", &path], b"", "contradicts");
    }
    wait_for_problem(&hub, "two certificates conflict");
    run_recovery(&hub, &["choose-chain", &path]);
    tablet.wait_for_same_view(&hub);
    assert_eq!(get_status(&tablet)["problems"], json!([]));
}

/// Returns a hub, and an offline tablet of the chain that the hub has lost.
fn create_diverged_tablet() -> [TestNode; 2] {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 5));
    assert!(tablet.terminate());
    start_second_chain(&mut hub);
    restart_node(&mut tablet, "tablet", &[]);
    [hub, tablet]
}

fn merge_and_follow(hub: &TestNode, tablet: &mut TestNode) {
    run_recovery(hub, &["choose-chain", &export_bundle(tablet)]);
    assert!(tablet.terminate());
    let summary = run_recovery(tablet, &["follow", "--peer", &hub.listen_address]);
    assert!(summary["replaced_directory"].is_string());
}

#[test]
fn a_start_completes_an_interrupted_replacement_with_its_idempotency_keys() {
    let [hub, mut tablet] = create_diverged_tablet();
    let receipt = write_with_key(&tablet);
    merge_and_follow(&hub, &mut tablet);
    // This reverts the command's last rename.
    let download_path = tablet.data_directory().join("followed-chain");
    fs::create_dir(&download_path).unwrap();
    fs::write(download_path.join("is-staged"), "").unwrap();
    fs::rename(
        tablet.data_directory().join("data"),
        download_path.join("data"),
    )
    .unwrap();
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    assert_eq!(write_with_key(&tablet)["id"], receipt["id"]);
}

#[test]
fn a_replacement_keeps_the_report_of_lost_writes() {
    let [hub, mut tablet] = create_diverged_tablet();
    let entries = fs::read_dir(tablet.data_directory().join("data/wal")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let path = paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "wal"))
        .max()
        .unwrap();
    let bytes = fs::read(&path).unwrap();
    tablet.write(build_receive("north", "tea", 1));
    assert!(tablet.terminate());
    fs::write(path, bytes).unwrap();
    restart_node(&mut tablet, "tablet", &[]);
    wait_for_problem(&tablet, "acknowledge-loss");
    merge_and_follow(&hub, &mut tablet);
    restart_node(&mut tablet, "tablet", &[]);
    let has_report = || {
        get_status(&tablet)["problems"]
            .to_string()
            .contains("acknowledge-loss")
    };
    assert!(has_report());
    tablet.run_json(&["storage", "acknowledge-loss"]);
    assert!(!has_report());
}

#[cfg(unix)]
#[test]
fn a_download_ends_with_an_error_if_the_disk_refuses_writes() {
    let hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    assert!(tablet.terminate());
    let mut hashes =
        (0_u32..).map(|index| kumo_log::Hash::compute("test", &[&index.to_le_bytes()]).to_string());
    hub.write_confirmed(&std::array::from_fn::<_, 60, _>(|index| {
        json!({"type": "kv.put", "key": format!("k{index}"), "value": String::from_iter(hashes.by_ref().take(750))})
    }));
    let token = hub.run_text(&["invite", "--name", "laptop"], b"");
    for (node, arguments) in [
        (
            TestNode::create(),
            vec!["join", token.trim(), "--no-discovery"],
        ),
        (
            tablet,
            vec!["recover", "follow", "--peer", &hub.listen_address, "--yes"],
        ),
    ] {
        let command = node.build_command(&arguments);
        let log_path = node.get_path("download.log");
        // A limit on the size of files needs no privileges, unlike a small volume.
        let mut child = std::process::Command::new("sh")
            .args(["-c", "trap '' XFSZ; ulimit -f 512; exec \"$@\"", "sh"])
            .arg(command.get_program())
            .args(command.get_args())
            .envs(
                command
                    .get_envs()
                    .filter_map(|(name, value)| Some((name, value?))),
            )
            .stderr(fs::File::create(&log_path).unwrap())
            .spawn()
            .unwrap();
        let deadline = std::time::Instant::now() + Duration::from_secs(60);
        while child.try_wait().unwrap().is_none() && std::time::Instant::now() < deadline {
            thread::sleep(Duration::from_millis(50));
        }
        child.kill().unwrap();
        assert_eq!(child.wait().unwrap().code(), Some(1));
        let message = fs::read_to_string(log_path).unwrap();
        assert!(message.contains("the disk refuses writes"), "{message}");
    }
}

#[test]
fn a_write_is_merged_after_the_checkpoints_of_a_later_bundle() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "soap", 1));
    back_up(&tablet, "node/data/history");
    confirm_write(&hub, build_receive("north", "rice", 1));
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    let receipt = tablet.write(build_issue("north", "rice", 1));
    assert!(tablet.terminate());
    restore_backup(&tablet, "node/data/history");
    let intact_path = hub.get_path("intact.kumo");
    fs::rename(export_bundle(&hub), &intact_path).unwrap();
    start_second_chain(&mut hub);
    restart_node(&mut tablet, "tablet", &[]);
    run_recovery(
        &hub,
        &[
            "choose-chain",
            &export_bundle(&tablet),
            intact_path.to_str().unwrap(),
        ],
    );
    assert_applied_once(&hub, &[("tablet", receipt)]);
}

#[test]
fn a_moved_hub_keeps_the_shared_history_and_writes_only_after_its_earlier_writes() {
    let mut hub = TestNode::start_founder();
    let [shared, _] = [(); 2].map(|()| confirm_write(&hub, build_receive("north", "rice", 1)));
    let (_tablet, bundle) = super::merged_members::follow_pruned_device(&mut hub, |_| {});
    let path = format!("/v1/history?limit=1&from={}", shared["position"]);
    assert_eq!(hub.get_items(&path)[0]["id"], shared["id"]);
    let issue = build_issue("south", "salt", 1);
    let response = hub.post("/v1/operations", &issue);
    assert_eq!(response.status, 503);
    assert!(response.body.to_string().contains("choose-chain"));
    run_recovery(&hub, &["choose-chain", &bundle]);
    assert_eq!(confirm_write(&hub, issue)["outcome"], "applied");
}

#[test]
fn a_hub_that_was_restored_from_a_pruned_device_merges_an_enrolment_after_it_moves() {
    let mut hub = TestNode::start_founder();
    hub.write_until_snapshot();
    let mut near = hub.start_member("near", &["writer"]);
    confirm_write(&near, build_receive("north", "rice", 1));
    near.disconnect();
    hub.write_until_snapshot();
    wait_until("the second snapshot is certified", || {
        get_status(&hub)["snapshot_length"].as_u64() > Some(135_000)
    });
    let mut far = hub.start_member("far", &["writer"]);
    far.disconnect();
    power_off(&mut hub);
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
    start_node(&mut hub, "hub", &[&near.listen_address]);
    wait_until("the hub has the device's chain", || {
        get_status(&hub)["confirmed_length"] == get_status(&near)["confirmed_length"]
    });
    near.kill();
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hub.wait_until_ready();
    let newcomer = hub.start_member("newcomer", &["writer"]);
    confirm_write(&newcomer, build_receive("south", "salt", 100));
    drop(newcomer);
    hub.kill();

    let summary = run_recovery(
        &hub,
        &["follow", "--peer", &far.listen_address, "--merge-later"],
    );
    start_trusted_hub(&mut hub);
    run_recovery(
        &hub,
        &["choose-chain", summary["unmerged_bundle"].as_str().unwrap()],
    );
    assert_eq!(hub.get_quantities("")["south/salt/"], 100);
}

#[test]
fn a_node_that_follows_keeps_its_learned_addresses() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    let bundle = export_bundle(&tablet);
    assert!(tablet.terminate());
    start_second_chain(&mut hub);
    run_recovery(&hub, &["choose-chain", &bundle]);
    let summary = run_recovery(&tablet, &["follow", "--peer", &hub.listen_address]);
    let former_path = std::path::PathBuf::from(summary["replaced_directory"].as_str().unwrap());
    let [expected, actual] = [former_path, tablet.data_directory().join("data")]
        .map(|path| fs::read(path.join("addresses")).unwrap());
    assert_eq!(actual, expected);
}

#[test]
fn a_hub_whose_replaced_data_is_renamed_back_is_not_current() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    assert!(tablet.terminate());
    start_second_chain(&mut hub);
    // The second chain gets the higher ballots and the greater length.
    for _ in 0..5 {
        restart_node(&mut hub, "hub", &[]);
        hub.write_confirmed(&vec![build_receive("south", "salt", 1); 20]);
    }
    assert!(hub.terminate());
    restart_node(&mut tablet, "tablet", &[]);
    let peer = &tablet.listen_address;
    let summary = run_recovery(&hub, &["follow", "--peer", peer, "--merge-later"]);
    tablet.kill();
    start_node(&mut hub, "hub", &[]);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    wait_until("the hub has a quorum", || {
        get_status(&hub)["quorum"] == true
    });
    assert!(hub.terminate());

    let data_path = hub.data_directory().join("data");
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(summary["replaced_directory"].as_str().unwrap(), data_path).unwrap();
    start_node(&mut hub, "hub", &[]);
    wait_for_explanation(&hub, "has not kept its data");
    assert_eq!(get_status(&hub)["quorum"], false);
}

#[test]
fn the_code_of_a_corrected_takeover_suffices() {
    let mut founder = TestNode::start_founder();
    let [mut survivor, mut tablet] =
        ["survivor", "tablet"].map(|name| founder.start_member(name, &["writer"]));
    survivor.wait_for_same_view(&founder);
    founder.kill();
    assert!(survivor.terminate() && tablet.terminate());
    run_recovery(&survivor, &["takeover", "--confirmer", "tablet"]);
    let takeover = run_recovery(&survivor, &["takeover", "--confirmer", "survivor"]);
    run_recovery(&tablet, &["accept", takeover["code"].as_str().unwrap()]);
    start_trusted_hub(&mut survivor);
    restart_node(&mut tablet, "tablet", &[&survivor.listen_address]);
    confirm_write(&tablet, build_receive("north", "rice", 1));
}
