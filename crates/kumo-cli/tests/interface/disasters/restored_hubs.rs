//! A hub that lost data, and links first to a device that is ahead of it.

use kumo_log::{Hash, codec};
use kumo_node::DataDirectory;
use kumo_sync::replication::{LogRange, Message, Status, Topic};

use super::pruned_fleet::{get_checkpoint_count, wait_until_current};
use super::*;
use crate::mock_peer::MockPeer;

fn trust_disk(hub: &TestNode) {
    hub.trust_disk_after_catch_up();
    hub.wait_until_ready();
}

#[test]
fn hubs_that_are_trusted_at_once_keep_the_checkpoints_of_a_linked_device() {
    let founder = TestNode::start_founder();
    let mut tablet = founder.start_member("tablet", &["writer"]);
    let [second, third] = add_two_hubs(&founder);
    let mut hubs = [founder, second, third];
    hubs.iter_mut().for_each(TestNode::kill);
    hubs.iter().for_each(|hub| back_up(hub, "node"));
    start_hubs(&mut hubs);
    let receipt = confirm_write(&tablet, build_receive("north", "rice", 100));
    tablet.kill();
    hubs.iter_mut().for_each(power_off);
    hubs.iter().for_each(|hub| restore_backup(hub, "node"));
    start_hubs(&mut hubs);
    restart_node(&mut tablet, "tablet", &[&hubs[0].listen_address]);
    // Only the first hub has a link to the tablet, so the others must learn its count from that hub.
    let expected_count = get_checkpoint_count(&tablet);
    wait_until("each hub knows the tablet's checkpoint count", || {
        (hubs.iter()).all(|hub| get_status(hub)["known_checkpoint_count"] == expected_count)
    });
    std::thread::scope(|scope| {
        for hub in &hubs {
            scope.spawn(|| trust_disk(hub));
        }
    });
    confirm_write(&hubs[2], build_receive("south", "salt", 1));
    let items = hubs[2].get_items(&format!("/v1/history?from={}", receipt["position"]));
    assert_eq!(items[0]["id"], receipt["id"]);
}

#[test]
fn a_restored_hub_subscribes_to_a_device_that_is_ahead_without_delay() {
    let mut hub = TestNode::start_founder();
    let mut tablet = hub.start_member("tablet", &["writer"]);
    tablet.kill();
    back_up_hub(&mut hub);
    power_off(&mut hub);
    restore_backup(&hub, "node");
    start_node(&mut hub, "hub", &[]);
    let identity = DataDirectory::new(tablet.data_directory()).read_identity();
    let peer = MockPeer::connect(&identity.unwrap(), &hub);
    let checkpoint_count = get_checkpoint_count(&hub) + 1;
    peer.send_message(
        Message::Status(Status {
            checkpoint_count,
            ..Status::default()
        })
        .encode(),
    );
    wait_until("the hub knows the device's checkpoint count", || {
        get_status(&hub)["known_checkpoint_count"] == checkpoint_count
    });
    // The subscription is due after 300 ms, so even on a slow machine it precedes the answer to a later query.
    std::thread::sleep(std::time::Duration::from_secs(1));
    peer.send_request(&kumo_replica::PingRequest);
    let message = peer.receive_message(|message| {
        matches!(
            message,
            Message::Subscribe { .. }
                | Message::Topic {
                    topic: Topic::RPC,
                    ..
                }
        )
    });
    assert!(matches!(message, Message::Subscribe { .. }), "{message:?}");
}

#[test]
fn a_restored_hub_first_shows_the_view_of_a_device_that_was_enrolled_after_its_backup() {
    let mut hub = TestNode::start_founder();
    confirm_write(&hub, build_receive("north", "rice", 10));
    back_up_hub(&mut hub);
    let mut tablet = hub.start_member("tablet", &["writer"]);
    confirm_write(&tablet, build_issue("north", "rice", 9));
    tablet.disconnect();
    power_off(&mut hub);
    restore_backup(&hub, "node");
    start_node(&mut hub, "hub", &[&tablet.listen_address]);
    hub.wait_until_ready();
    assert_eq!(hub.get_quantities("")["north/rice/"], 1);
}

/// The messages of the bundle at `path`.
fn read_messages(path: &str) -> Vec<Message> {
    let mut bytes = bytes::Bytes::from(fs::read(path).unwrap()).split_off(41);
    let read_message = || {
        let length = u32::from_le_bytes(bytes.split_to(12)[..4].try_into().unwrap());
        (length > 0).then(|| Message::decode(&bytes.split_to(length as usize)).unwrap())
    };
    std::iter::from_fn(read_message).collect()
}

/// Links to `receiver` as `device` would with `checkpoint_count` checkpoints. Returns its unconfirmed entries too.
fn connect_as_device(
    device: &TestNode,
    receiver: &TestNode,
    checkpoint_count: u64,
) -> (MockPeer, bytes::Bytes) {
    let (mut last_hash, mut batches) = (Hash::default(), Vec::new());
    let path = device
        .get_path("messages.kumo")
        .to_str()
        .unwrap()
        .to_owned();
    fs::remove_file(&path).ok();
    device.run_json(&["bundle", "export", &path, "--no-encryption"]);
    for message in read_messages(&path) {
        match message {
            Message::Checkpoints(items) => {
                if let Some(item) = items
                    .iter()
                    .rfind(|item| item.checkpoint.index < checkpoint_count)
                {
                    last_hash = item.checkpoint.compute_hash();
                }
            }
            // The record with the bundle's length has no runs.
            Message::Batch(bytes)
                if !kumo_log::batch::read_directory(&bytes).unwrap().is_empty() =>
            {
                batches.push(bytes)
            }
            _ => {}
        }
    }
    assert_eq!(batches.len(), 1);
    let position = codec::encode(&(
        0_u8,
        checkpoint_count - 1,
        last_hash,
        None::<kumo_log::TermId>,
        Vec::<()>::new(),
    ));
    let compatible_result = codec::encode(&(1_u8, false));
    let identity = DataDirectory::new(device.data_directory()).read_identity();
    let peer = MockPeer::connect(&identity.unwrap(), receiver);
    for message in [
        Message::Status(Status {
            checkpoint_count,
            ..Status::default()
        }),
        Message::Topic {
            topic: Topic::CHAIN_COMPARISON,
            is_bulk: false,
            body: position.into(),
        },
        Message::Topic {
            topic: Topic::CHAIN_COMPARISON,
            is_bulk: false,
            body: compatible_result.into(),
        },
    ] {
        peer.send_message(message.encode());
    }
    (peer, batches.remove(0))
}

/// Sends what `device` would on a link to `receiver` that fails before its first checkpoint.
fn send_entries_without_checkpoints(device: &TestNode, receiver: &TestNode, checkpoint_count: u64) {
    let (peer, batch) = connect_as_device(device, receiver, checkpoint_count);
    peer.send_message(Message::Batch(batch).encode());
    peer.send_invalid_message(Message::Batch(vec![0xff].into()).encode());
}

#[test]
fn a_relay_that_cannot_supply_its_checkpoints_passes_on_a_write_that_precedes_them() {
    let hub = TestNode::start_founder();
    let [mut tablet, mut laptop] =
        ["tablet", "laptop"].map(|name| hub.start_member(name, &["writer"]));
    tablet.disconnect();
    laptop.wait_for_same_view(&hub);
    laptop.disconnect();
    tablet.write(build_receive("north", "rice", 1));
    let (relay, batch) = connect_as_device(&tablet, &laptop, get_checkpoint_count(&laptop) + 5);
    let runs = kumo_log::batch::read_directory(&batch).unwrap().into_iter();
    let ranges = runs.map(|run| LogRange {
        log: run.log,
        indexes: run.start..run.end,
    });
    relay.send_message(Message::Have(ranges.collect()).encode());
    let started_at = std::time::Instant::now();
    relay.receive_message(|message| {
        assert!(
            started_at.elapsed() < crate::support::TIMEOUT,
            "the laptop requests no entry"
        );
        matches!(message, Message::Want { .. })
    });
    relay.send_message(Message::Batch(batch).encode());
    wait_until("the laptop has the write", || {
        laptop.get_quantities("")["north/rice/"] == 1
    });
}

#[test]
fn a_node_that_is_behind_both_chains_carries_no_write_between_them() {
    check_no_write_is_carried(false);
}

#[test]
fn a_write_that_overtakes_the_last_checkpoint_does_not_reach_the_other_chain() {
    check_no_write_is_carried(true);
}

/// With `is_linked_before_split`, the tablet's link to the carrier is older than the checkpoint that its write follows.
fn check_no_write_is_carried(is_linked_before_split: bool) {
    let mut hub = TestNode::start_founder();
    let [mut tablet, mut carrier] =
        ["tablet", "carrier"].map(|name| hub.start_member(name, &["writer"]));
    carrier.disconnect();
    back_up_hub(&mut hub);
    confirm_write(&hub, build_receive("north", "rice", 1));
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    let receipt = tablet.write(build_issue("north", "rice", 1));
    power_off(&mut hub);
    restore_backup(&hub, "node");
    start_node(&mut hub, "hub", &[]);
    send_entries_without_checkpoints(&tablet, &hub, get_checkpoint_count(&tablet));
    let count_at_link = get_checkpoint_count(if is_linked_before_split {
        &carrier
    } else {
        &tablet
    });
    send_entries_without_checkpoints(&tablet, &carrier, count_at_link);
    trust_disk(&hub);
    while get_checkpoint_count(&hub) <= get_checkpoint_count(&tablet) {
        confirm_write(&hub, build_receive("south", "salt", 1));
    }
    carrier.reconnect(&hub);
    // This write follows every entry that the carrier shows.
    confirm_write(&carrier, build_receive("south", "salt", 1));
    let history = hub.get_items("/v1/history?view=confirmed&limit=10000");
    assert!(
        (history.as_array().unwrap().iter()).all(|item| item["id"] != receipt["id"]),
        "the write reached the other chain before its checkpoints"
    );
    wait_until("the hub names the writer", || {
        (get_status(&hub)["problems"].to_string())
            .contains("follow checkpoints that this chain lacks")
    });
    // The second case has only the carrier's copy, without the checkpoints that it follows.
    match is_linked_before_split {
        false => run_recovery(&hub, &["choose-chain", &export_bundle(&tablet)]),
        true => {
            confirm_write(&hub, build_receive("north", "rice", 1));
            run_recovery(
                &hub,
                &["choose-chain", &export_bundle(&carrier), "--allow-missing"],
            )
        }
    };
    assert_applied_once(&hub, &[("tablet", receipt)]);
}

/// Returns stopped hubs that have chosen their chain, and two offline devices of the longer, abandoned one. With
/// `has_snapshot`, the second device has pruned the start of that chain.
fn choose_chain_before_devices_follow(has_snapshot: bool) -> ([TestNode; 3], [TestNode; 2]) {
    let founder = TestNode::start_founder();
    let [mut tablet, mut laptop] =
        ["tablet", "laptop"].map(|name| founder.start_member(name, &["writer"]));
    laptop.kill();
    let [second, third] = add_two_hubs(&founder);
    let mut hubs = [founder, second, third];
    hubs.iter_mut().for_each(TestNode::kill);
    hubs.iter().for_each(|hub| back_up(hub, "node"));
    start_hubs(&mut hubs);
    for _ in 0..15 {
        confirm_write(&tablet, build_receive("north", "rice", 1));
    }
    tablet.disconnect();
    if has_snapshot {
        hubs[0].write_until_snapshot();
    }
    restart_node(&mut laptop, "laptop", &[&hubs[0].listen_address]);
    laptop.wait_for_same_view(&hubs[0]);
    assert_eq!(
        laptop.get("/v1/history?from=10").status == 410,
        has_snapshot
    );
    laptop.disconnect();
    hubs.iter_mut().for_each(power_off);
    hubs.iter().for_each(|hub| restore_backup(hub, "node"));
    start_hubs(&mut hubs);
    hubs.iter().for_each(trust_disk);
    confirm_write(&hubs[0], build_receive("south", "salt", 1));
    run_recovery(&hubs[0], &["choose-chain", &export_bundle(&tablet)]);
    for hub in &hubs {
        let key = hub.identity["public_key"].as_str().unwrap();
        wait_until("the hub has stored the choice", || {
            hub.get_path(&format!("state/kumo/{key}.choice"))
                .metadata()
                .is_ok_and(|file| file.len() > 0)
        });
        hub.wait_for_same_view(&hubs[0]);
    }
    hubs.iter_mut().for_each(TestNode::kill);
    (hubs, [tablet, laptop])
}

fn wipe_data(hub: &TestNode) {
    fs::remove_dir_all(hub.data_directory().join("data")).unwrap();
}

/// Starts the last hub with `device` as its only peer, and then all hubs. Stops them once it has their chain.
fn check_hub_refuses_device(hubs: &mut [TestNode; 3], device: &TestNode) {
    start_node(&mut hubs[2], "hub-2", &[&device.listen_address]);
    wait_until("the hub reports the other chain", || {
        assert_ne!(
            get_checkpoint_count(&hubs[2]),
            get_checkpoint_count(device),
            "the hub took the abandoned chain"
        );
        get_status(&hubs[2])["problems"]
            .to_string()
            .contains("another confirmed chain")
    });
    check_hub_joins_majority(hubs);
}

fn check_hub_joins_majority(hubs: &mut [TestNode; 3]) {
    let addresses = hubs.each_ref().map(|hub| hub.listen_address.clone());
    for (hub, site) in hubs.iter_mut().zip(["hub-0", "hub-1"]) {
        start_node(hub, site, &addresses.each_ref().map(String::as_str));
    }
    // The API is closed while the hub replaces its chain.
    wait_until("the hub has a quorum", || {
        let response = hubs[2]
            .build_request(reqwest::Method::GET, "/v1/status")
            .send();
        response
            .and_then(|response| response.json::<serde_json::Value>())
            .is_ok_and(|status| status["quorum"] == true)
    });
    wait_until_current(&hubs[2]);
    hubs[2].wait_for_same_view(&hubs[0]);
    assert_eq!(
        hubs[2].get_quantities(""),
        json!({"north/rice/": 16, "south/salt/": 1})
    );
    hubs.iter_mut().for_each(TestNode::kill);
}

#[test]
fn a_wiped_or_restored_hub_refuses_the_checkpoints_and_the_snapshot_of_an_abandoned_chain() {
    let (mut hubs, devices) = choose_chain_before_devices_follow(true);
    for device in &devices {
        wipe_data(&hubs[2]);
        check_hub_refuses_device(&mut hubs, device);
        restore_backup(&hubs[2], "node");
        check_hub_refuses_device(&mut hubs, device);
    }
}

#[test]
fn a_wiped_hub_refuses_the_snapshot_of_an_abandoned_chain_with_the_same_device_writes() {
    let mut hub = TestNode::start_founder();
    let [mut writer, mut carrier, mut pruned] =
        ["writer", "carrier", "pruned"].map(|name| hub.start_member(name, &["writer"]));
    pruned.kill();
    writer.disconnect();
    back_up_hub(&mut hub);
    let import_next_write = |hub: &TestNode, expected_quantity: u64| {
        writer.write(build_receive("north", "rice", 1));
        hub.run_json(&["bundle", "import", &export_bundle(&writer)]);
        fs::remove_file(writer.get_path("lost.kumo")).unwrap();
        wait_until("the write is confirmed", || {
            let items = hub.get_items("/v1/stock?view=confirmed&site=north");
            items[0]["quantity"] == expected_quantity
        });
    };
    import_next_write(&hub, 1);
    carrier.wait_for_same_view(&hub);
    carrier.disconnect();

    start_second_chain(&mut hub);
    import_next_write(&hub, 2);
    hub.write_until_snapshot();
    restart_node(&mut pruned, "pruned", &[&hub.listen_address]);
    pruned.wait_for_same_view(&hub);
    assert_eq!(pruned.get("/v1/history?from=10").status, 410);
    pruned.disconnect();
    check_moved_hub_refuses_device(hub, &carrier, &pruned);
}

#[test]
fn a_hub_that_followed_a_pruned_device_refuses_the_abandoned_chain_after_a_wipe() {
    let mut hub = TestNode::start_founder();
    let [mut tablet, mut pruned] =
        ["tablet", "pruned"].map(|name| hub.start_member(name, &["writer"]));
    tablet.kill();
    pruned.kill();
    back_up_hub(&mut hub);
    hub.write_until_snapshot();
    restart_node(&mut pruned, "pruned", &[&hub.listen_address]);
    pruned.wait_for_same_view(&hub);
    pruned.disconnect();
    start_second_chain(&mut hub);
    restart_node(&mut tablet, "tablet", &[&hub.listen_address]);
    tablet.wait_for_same_view(&hub);
    tablet.disconnect();
    check_moved_hub_refuses_device(hub, &pruned, &tablet);
}

/// Moves `hub` to the chain of `carrier`, wipes it, and starts it with `device` of its former chain as its only peer.
fn check_moved_hub_refuses_device(mut hub: TestNode, carrier: &TestNode, device: &TestNode) {
    hub.kill();
    let summary = run_recovery(
        &hub,
        &["follow", "--peer", &carrier.listen_address, "--merge-later"],
    );
    start_trusted_hub(&mut hub);
    run_recovery(
        &hub,
        &["choose-chain", summary["unmerged_bundle"].as_str().unwrap()],
    );
    hub.kill();
    wipe_data(&hub);
    start_node(&mut hub, "hub", &[&device.listen_address]);
    wait_until("the hub reports the other chain", || {
        assert_ne!(
            get_checkpoint_count(&hub),
            get_checkpoint_count(device),
            "the hub took the abandoned chain"
        );
        get_status(&hub)["problems"]
            .to_string()
            .contains("another confirmed chain")
    });
}

#[test]
fn hubs_that_lose_the_chosen_chain_confirm_another_one() {
    let (mut hubs, _) = choose_chain_before_devices_follow(false);
    hubs.iter_mut().for_each(power_off);
    hubs.iter().for_each(|hub| restore_backup(hub, "node"));
    start_hubs(&mut hubs);
    hubs[..2].iter().for_each(trust_disk);
    confirm_write(&hubs[0], build_receive("south", "salt", 2));
    wait_until_current(&hubs[2]);
    hubs[2].wait_for_same_view(&hubs[0]);

    let mut phone = hubs[0].start_member("phone", &["writer"]);
    phone.disconnect();
    hubs.iter_mut().for_each(TestNode::kill);
    for hub in &mut hubs[1..] {
        wipe_data(hub);
        start_node(hub, "hub", &[&phone.listen_address]);
        wait_until("the hub has the new chain", || {
            get_checkpoint_count(hub) == get_checkpoint_count(&phone)
        });
    }
}

#[test]
#[should_panic(expected = "the hub took the abandoned chain")]
fn known_issue_a_hub_without_its_choice_record_takes_the_chain_of_a_device_that_has_yet_to_follow()
{
    let (mut hubs, devices) = choose_chain_before_devices_follow(false);
    wipe_data(&hubs[2]);
    fs::remove_dir_all(hubs[2].get_path("state")).unwrap();
    check_hub_refuses_device(&mut hubs, &devices[0]);
}

#[test]
fn a_new_machine_that_has_copied_the_abandoned_chain_follows_the_majority_by_itself() {
    let (mut hubs, devices) = choose_chain_before_devices_follow(false);
    wipe_data(&hubs[2]);
    fs::remove_dir_all(hubs[2].get_path("state")).unwrap();
    start_node(&mut hubs[2], "hub-2", &[&devices[0].listen_address]);
    wait_until("the hub has the abandoned chain", || {
        get_checkpoint_count(&hubs[2]) == get_checkpoint_count(&devices[0])
    });
    check_hub_joins_majority(&mut hubs);
}

#[test]
fn a_device_whose_entries_are_all_merged_does_not_fast_forward_to_the_other_chain() {
    let mut hub = TestNode::start_founder();
    let [mut tablet, mut relay] =
        ["tablet", "relay"].map(|name| hub.start_member(name, &["writer"]));
    relay.kill();
    back_up_hub(&mut hub);
    confirm_write(&tablet, build_receive("north", "rice", 1));
    tablet.disconnect();
    let lost_count = get_checkpoint_count(&tablet);
    start_second_chain(&mut hub);
    while get_checkpoint_count(&hub) <= lost_count {
        confirm_write(&hub, build_receive("south", "salt", 1));
    }
    run_recovery(&hub, &["choose-chain", &export_bundle(&tablet)]);
    hub.write_until_snapshot();
    restart_node(&mut relay, "relay", &[&hub.listen_address]);
    relay.wait_for_same_view(&hub);
    assert_eq!(relay.get("/v1/history?from=10").status, 410);
    hub.kill();
    restart_node(&mut tablet, "relay", &[&relay.listen_address]);
    wait_until("the tablet reports the other chain", || {
        assert_eq!(get_checkpoint_count(&tablet), lost_count);
        (get_status(&tablet)["problems"].to_string()).contains("another confirmed chain")
    });
}

#[test]
fn the_last_restored_hub_asks_for_trust_disk_while_it_refuses_reads() {
    let founder = TestNode::start_founder();
    let [second, third] = add_two_hubs(&founder);
    let mut hubs = [founder, second, third];
    hubs.iter_mut().for_each(TestNode::kill);
    hubs.iter().for_each(|hub| back_up(hub, "node"));
    start_hubs(&mut hubs);
    hubs[2].wait_until_ready();
    hubs[2].write_confirmed(&vec![build_receive("north", "rice", 1); 1000]);
    // The checkpoint above is durable, and so in the boot marker, before the hub saves this write.
    confirm_write(&hubs[2], build_receive("north", "rice", 1));
    hubs.iter_mut().for_each(TestNode::kill);
    hubs.iter().for_each(|hub| restore_backup(hub, "node"));
    start_hubs(&mut hubs);
    (hubs[..2].iter()).for_each(TestNode::trust_disk_after_catch_up);
    wait_for_problem(&hubs[2], "the other hubs have given up confirmed entries");
    hubs[2]
        .get("/v1/stock")
        .assert_error(503, "catching_up", "");
    hubs[2].run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    hubs[2].wait_until_ready();
    assert!(!get_status(&hubs[2]).to_string().contains("trust-disk"));
}

#[test]
fn an_only_hub_refuses_an_item_whose_protection_it_has_lost_until_the_operator_accepts_that() {
    let mut hub = TestNode::start_founder();
    confirm_write(&hub, build_receive("north", "insulin", 100));
    hub.kill();
    // After an undetected restore of an image, only this record has the protection.
    let identity = DataDirectory::new(hub.data_directory()).read_identity();
    let name = format!("{}.restrictions-1.json", identity.unwrap().public_key());
    let directory = hub.get_path("state/kumo");
    fs::create_dir_all(&directory).unwrap();
    let record = json!([{"name": "insulin", "version": 1}]);
    fs::write(directory.join(name), record.to_string()).unwrap();
    start_node(&mut hub, "hub", &[]);
    hub.wait_until_ready();
    wait_for_problem(&hub, "has lost the protection of");
    let issue_unit = || hub.post("/v1/operations", &build_issue("north", "insulin", 1));
    assert_eq!(issue_unit().status, 409);
    hub.run_json(&["confirmer", "trust-disk", "--accept-data-loss"]);
    wait_until("the hub issues the item", || issue_unit().status == 200);
    wait_until("the hub has no problem", || {
        get_status(&hub)["problems"] == json!([])
    });
}
