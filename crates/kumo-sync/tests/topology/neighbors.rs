//! A truck on a camp's LAN shares that camp's uplink.

use super::*;

const CAMP: Range<usize> = 3..8;
const TRUCK: Range<usize> = 8..13;

/// Starts three hubs, a camp, and a truck that is on the camp's LAN but reaches only its own devices.
fn start_with_absent_truck(seed: u64, uplink_round_trip_ms: u64) -> Network {
    let mut network = Network::start(seed, 3, 2, 10);
    network.uplink_round_trip = Duration::from_millis(uplink_round_trip_ms);
    network.shared_lan = CAMP.start..TRUCK.end;
    disconnect_truck(&mut network);
    network.run_for(MINUTE);
    network
}

fn disconnect_truck(network: &mut Network) {
    network.set_reachability(|first, second| TRUCK.contains(&first) == TRUCK.contains(&second));
}

fn announce_all(network: &mut Network) {
    for first in CAMP {
        for second in TRUCK {
            network.announce(first, second);
            network.announce(second, first);
        }
    }
}

/// Whether `host` has an uplink, `guest` routes through `host`, and there is no other link.
fn is_shared(network: &Network, host: Range<usize>, guest: Range<usize>) -> bool {
    let upstream = find_relay(network, guest).and_then(|relay| find_upstream(network, relay));
    let link_count: usize = network.nodes.iter().map(|node| node.links.len()).sum();
    upstream.is_some_and(|peer| host.contains(&peer))
        && find_hub(network, host).is_some()
        && link_count == 2 * network.nodes.len()
}

/// Asserts that nothing is sent once each relay has returned to its preferred hub.
fn assert_silent(network: &mut Network) {
    network.run_for(6 * MINUTE);
    let expected = (network.dial_count, network.status_count);
    network.run_for(30 * MINUTE);
    assert_eq!((network.dial_count, network.status_count), expected);
}

#[test]
fn truck_shares_the_uplink_of_a_camp_that_it_discovers_early_or_late() {
    for seed in list_seeds(16) {
        for discovery_delay in [0, 8].map(Duration::from_secs) {
            let mut network = start_with_absent_truck(seed, 600);
            let relay = find_relay(&network, CAMP);
            network.set_reachability(|_, _| true);
            network.run_for(discovery_delay);
            announce_all(&mut network);
            network.run_until(4.0, |network| is_shared(network, CAMP, TRUCK));
            assert_silent(&mut network);
            assert!(is_shared(&network, CAMP, TRUCK));
            assert_eq!(find_relay(&network, CAMP), relay);
            // The truck leaves the LAN, and has a satellite link of its own.
            network.set_reachability(|first, second| {
                first.min(second) < CAMP.start || CAMP.contains(&first) == CAMP.contains(&second)
            });
            network.run_until(10.0, |network| has_converged(network, 3, 5));
        }
    }
}

#[test]
fn truck_with_the_address_of_a_camp_device_never_uses_an_uplink() {
    for seed in list_seeds(16) {
        let mut network = start_with_absent_truck(seed, 600);
        TRUCK.for_each(|device| network.crash(device));
        network.set_reachability(|_, _| true);
        for device in TRUCK {
            network.restart(device);
            network.configure_peer(device, CAMP.start);
        }
        for _ in 0..1000 {
            network.run_for(Duration::from_millis(10));
            let mut links = TRUCK.flat_map(|device| network.nodes[device].links.values());
            assert!(links.all(|(peer, _)| *peer >= CAMP.start));
        }
        assert_silent(&mut network);
        assert!(is_shared(&network, CAMP, TRUCK));
    }
}

#[test]
fn one_uplink_remains_after_an_outage_of_the_shared_uplink() {
    for seed in list_seeds(16) {
        let mut network = start_with_absent_truck(seed, 600);
        network.set_reachability(|first, second| (first < CAMP.start) == (second < CAMP.start));
        announce_all(&mut network);
        network.run_for(MINUTE);
        network.set_reachability(|_, _| true);
        assert_silent(&mut network);
        assert!(is_shared(&network, CAMP, TRUCK) || is_shared(&network, TRUCK, CAMP));
    }
}

#[test]
fn each_site_keeps_its_uplink_if_all_links_are_fast() {
    for seed in list_seeds(16) {
        let mut network = start_with_absent_truck(seed, 2);
        network.set_reachability(|_, _| true);
        announce_all(&mut network);
        assert_silent(&mut network);
        assert!(has_converged(&network, 3, 5));
    }
}

#[test]
fn truck_that_arrives_during_its_search_does_not_alternate_between_relays() {
    for seed in list_seeds(16) {
        let mut network = start_with_absent_truck(seed, 600);
        network.set_reachability(|_, _| true);
        network.run_for(Duration::from_millis(100 * seed));
        let uplink_count = network.uplink_up_count;
        announce_all(&mut network);
        network.run_for(MINUTE / 6);
        assert!(is_shared(&network, CAMP, TRUCK));
        let new_count = network.uplink_up_count - uplink_count;
        assert!(new_count <= 3, "{new_count} links to other sites were used");
    }
}
