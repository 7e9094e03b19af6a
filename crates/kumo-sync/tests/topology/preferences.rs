//! The choice of a relay and of a hub by measurement.

use super::*;

fn hand_over_uplink(network: &mut Network, relay: usize, successor: usize) -> bool {
    let is_accepted = network.update_topology(successor, |topology, now| {
        topology.take_over_uplink(now, true)
    });
    if is_accepted {
        network.update_topology(relay, |topology, now| topology.yield_uplink(now));
    }
    is_accepted
}

fn report_hub_rate(network: &mut Network, relay: usize, rate: u32) {
    network.update_topology(relay, |topology, now| {
        topology.set_hub_rate(now, topology.find_hub_uplink().unwrap(), Some(rate));
    });
}

#[test]
fn any_device_takes_the_uplink_over_and_the_former_relay_does_not_take_it_back() {
    for seed in list_seeds(10) {
        let mut network = start_converged(seed, 3, 1, 8);
        let (relay, hub) = (
            find_relay(&network, 3..11).unwrap(),
            find_hub(&network, 3..11),
        );
        let successor = 3 + (relay - 2 + seed as usize % 7) % 8;
        network.uplink_up_count = 0;
        assert!(hand_over_uplink(&mut network, relay, successor));
        network.run_until(3.0, |network| {
            find_relay(network, 3..11) == Some(successor) && has_converged(network, 3, 8)
        });
        assert_eq!(find_hub(&network, 3..11), hub);
        network.run_for(20 * MINUTE);
        assert!(!hand_over_uplink(&mut network, successor, relay));
        assert_eq!(network.uplink_up_count, 1);
        network.crash(successor);
        network.run_until(10.0, |network| find_hub(network, 3..11).is_some());
    }
}

#[test]
fn a_relay_keeps_its_uplink_if_its_successor_reaches_no_hub() {
    let mut network = start_converged(0, 3, 1, 2);
    let relay = find_relay(&network, 3..5).unwrap();
    let (successor, link_up_count) = (7 - relay, network.link_up_count);
    network.set_reachability(move |first, second| {
        first.max(second) != successor || first.min(second) >= 3
    });
    assert!(hand_over_uplink(&mut network, relay, successor));
    network.run_for(MINUTE);
    assert_eq!(network.link_up_count, link_up_count);
    assert!(network.nodes[successor].dials.is_empty());
}

#[test]
fn a_camp_leaves_a_slow_hub_until_the_report_expires() {
    for seed in list_seeds(5) {
        let mut network = start_converged(seed, 3, 1, 3);
        let (relay, hub) = (
            find_relay(&network, 3..6).unwrap(),
            find_hub(&network, 3..6),
        );
        report_hub_rate(&mut network, relay, 8_000);
        network.run_until(3.0, |network| {
            find_hub(network, 3..6).is_some_and(|other| Some(other) != hub)
        });
        network.run_for(MINUTE);
        let dial_count = network.dial_count;
        network.run_for(55 * MINUTE);
        assert_eq!(network.dial_count, dial_count);
        network.run_until(600.0, |network| find_hub(network, 3..6) == hub);
    }
}

#[test]
fn a_camp_leaves_a_hub_whose_view_is_behind_and_later_returns() {
    for seed in list_seeds(5) {
        let mut network = start_converged(seed, 3, 1, 3);
        let (relay, hub) = (
            find_relay(&network, 3..6).unwrap(),
            find_hub(&network, 3..6),
        );
        let [other_hub, expected_hub] =
            [1, 2].map(|offset| (hub.unwrap() + offset + seed as usize % 2 * offset) % 3);
        let other_key = network.nodes[other_hub].key;
        network.uplink_up_count = 0;
        network.update_topology(relay, |topology, now| {
            let link = topology.find_hub_uplink().unwrap();
            topology.set_hub_behind(now, link, &[other_key]);
        });
        network.run_until(3.0, |network| find_hub(network, 3..6) == Some(expected_hub));
        network.run_for(2 * MINUTE);
        assert_eq!(network.uplink_up_count, 1);
        network.run_until(600.0, |network| find_hub(network, 3..6) == hub);
    }
}

#[test]
fn a_camp_stops_moving_once_every_hub_is_about_as_slow() {
    let mut network = start_converged(0, 3, 1, 1);
    network.uplink_up_count = 0;
    for rate in [60_000, 70_000, 50_000, 50_000] {
        report_hub_rate(&mut network, 3, rate);
        network.run_for(6 * MINUTE);
    }
    // The last move returns to the preferred hub.
    assert_eq!(network.uplink_up_count, 3);
}

#[test]
fn a_camp_does_not_try_one_slow_hub_after_another() {
    let mut network = start_converged(0, 15, 1, 1);
    network.uplink_up_count = 0;
    for _ in 0..20 {
        report_hub_rate(&mut network, 15, 30_000);
        network.run_for(MINUTE / 6);
    }
    assert_eq!(network.uplink_up_count, 1);
}

#[test]
fn the_camps_of_a_failed_hub_move_to_different_hubs() {
    let mut network = start_converged(0, 8, 56, 1);
    network.crash(3);
    network.run_for(MINUTE / 4);
    for hub in (0..8).filter(|hub| *hub != 3) {
        let camps = (8..64).filter(|camp| find_hub(&network, *camp..camp + 1) == Some(hub));
        assert_eq!(camps.count(), 8);
    }
}
