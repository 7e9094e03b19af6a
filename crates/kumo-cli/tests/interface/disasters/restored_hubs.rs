//! A hub that lost data, and links first to a device that is ahead of it.

use kumo_log::{Hash, codec};
use kumo_node::DataDirectory;
use kumo_sync::replication::{Message, Status};

use super::pruned_fleet::get_checkpoint_count;
use super::*;
use crate::mock_peer::MockPeer;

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
            scope.spawn(|| {
                wait_until("the disk is trusted", || {
                    hub.post("/v1/confirmer/trust-disk", &json!({})).status == 200
                })
            });
        }
    });
    hubs[2].wait_until_ready();
    confirm_write(&hubs[2], build_receive("south", "salt", 1));
    let items = hubs[2].get_items(&format!("/v1/history?from={}", receipt["position"]));
    assert_eq!(items[0]["id"], receipt["id"]);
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

/// Sends what `device` would on a link to `receiver` that fails before its first checkpoint.
fn send_entries_without_checkpoints(device: &TestNode, receiver: &TestNode) {
    let (mut last_hash, mut batches) = (Hash::default(), Vec::new());
    for message in read_messages(&export_bundle(device)) {
        match message {
            Message::Checkpoints(items) => {
                last_hash = items.last().unwrap().checkpoint.compute_hash()
            }
            Message::Batch(_) => batches.push(message),
            _ => {}
        }
    }
    assert_eq!(batches.len(), 1);
    let checkpoint_count = get_checkpoint_count(device);
    let position = codec::encode(&(0_u8, checkpoint_count - 1, last_hash));
    let compatible_result = codec::encode(&(1_u8, false));
    let identity = DataDirectory::new(device.data_directory()).read_identity();
    let peer = MockPeer::connect(&identity.unwrap(), receiver);
    for message in [
        Message::Status(Status {
            checkpoint_count,
            ..Status::default()
        }),
        Message::ChainComparison(position.into()),
        Message::ChainComparison(compatible_result.into()),
        batches.remove(0),
    ] {
        peer.send_message(message.encode());
    }
    peer.send_invalid_message(Message::Batch(vec![0xff].into()).encode());
}

#[test]
fn a_node_that_is_behind_both_chains_carries_no_write_between_them() {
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
    for receiver in [&hub, &carrier] {
        send_entries_without_checkpoints(&tablet, receiver);
    }
    wait_until("the disk is trusted", || {
        hub.post("/v1/confirmer/trust-disk", &json!({})).status == 200
    });
    hub.wait_until_ready();
    while get_checkpoint_count(&hub) <= get_checkpoint_count(&tablet) {
        confirm_write(&hub, build_receive("south", "salt", 1));
    }
    carrier.reconnect(&hub);
    run_recovery(&hub, &["choose-chain", &export_bundle(&tablet)]);
    assert_applied_once(&hub, &[("tablet", receipt)]);
}
