//! A site that catches up over a slow uplink.

use std::time::Duration;

use kumo_cluster::emulator::LinkShape;

use super::{HUB, TestCluster, WIDE_KEY_COUNT, WIDE_VALUE_DIGITS};
use crate::support::wait_until;

const HUBS: [usize; 3] = [0, 1, 2];
const DEVICES: [usize; 2] = [3, 4];

#[test]
fn a_site_gets_the_changed_rows_once_and_continues_at_another_hub() {
    let uplink = LinkShape {
        round_trip: Duration::from_millis(100),
        down_rate: Some(200e3),
        ..LinkShape::default()
    };
    let test = TestCluster::start_with_uplink(HUBS.len(), 1, DEVICES.len(), uplink);
    let snapshot_bytes = test.write_wide_view();
    // The confirmed length can exceed it, since a hub writes `clock.verify` by itself.
    let base_length = test.get_count(HUB, "/snapshot_length");
    test.run_task(test.cluster.start_nodes(DEVICES));
    for node in HUBS.into_iter().chain(DEVICES) {
        test.wait_for_snapshot(node, base_length);
    }
    test.cluster.stop_nodes(DEVICES);
    let length = test.write_until_snapshot(1, WIDE_KEY_COUNT / 2, WIDE_VALUE_DIGITS);
    for hub in HUBS {
        test.wait_for_snapshot(hub, length);
    }

    let emulator = test.cluster.get_emulator();
    let count_bytes = || -> u64 {
        (DEVICES
            .iter()
            .map(|node| emulator.get_node_uplink_bytes(*node)))
        .sum()
    };
    let start_bytes = count_bytes();
    emulator.set_shaping(true);
    test.run_task(test.cluster.start_nodes(DEVICES));
    let is_sending = |hub: &usize| !test.find_log_lines(*hub, "sending a step").is_empty();
    wait_until("a part of the rows has arrived", || {
        HUBS.iter().any(is_sending) && count_bytes() - start_bytes > snapshot_bytes / 10
    });
    test.cluster.stop_nodes(HUBS.into_iter().find(is_sending));
    let other_hub = HUBS
        .into_iter()
        .rfind(|hub| test.get_json(*hub, "/v1/status").is_ok());
    let expected = test.get_confirmed_digest(other_hub.unwrap());
    for device in DEVICES {
        let client = test.cluster.get_client(device);
        let actual = test.run_task(client.wait_for_confirmed_digest(length));
        assert_eq!(actual.view_hash, expected.view_hash);
    }
    let byte_count = count_bytes() - start_bytes;
    assert!(
        byte_count < snapshot_bytes,
        "{byte_count} of {snapshot_bytes}"
    );
}
