//! Seeded tests of link selection. Times are simulated, with a 600 ms round trip on uplinks.

mod full_disk;
mod neighbors;
mod network;
mod preferences;
mod stalls;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use kumo_sync::topology::{Group, LinkKind, Responsiveness};
use network::Network;
use rand::RngExt;

const MINUTE: Duration = Duration::from_secs(60);

/// The seeds below `default_count`, or below `KUMO_TOPOLOGY_SEEDS`. A failed test prints its last.
fn list_seeds(default_count: u64) -> impl Iterator<Item = u64> {
    let count =
        std::env::var("KUMO_TOPOLOGY_SEEDS").map_or(default_count, |text| text.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}"))
}

fn find_upstream(network: &Network, index: usize) -> Option<usize> {
    let mut links = network.nodes[index].links.values();
    links
        .find(|(_, kind)| *kind == LinkKind::Upstream)
        .map(|(peer, _)| *peer)
}

/// The relay of `devices`, if all the running ones are linked to it.
fn find_relay(network: &Network, devices: Range<usize>) -> Option<usize> {
    let mut running = devices
        .clone()
        .filter(|index| network.nodes[*index].topology.is_some());
    let is_relay =
        |index: &usize| find_upstream(network, *index).is_none_or(|peer| !devices.contains(&peer));
    let relay = running.clone().find(is_relay)?;
    let is_leaf = |index| find_upstream(network, index) == Some(relay);
    running
        .all(|index| index == relay || is_leaf(index))
        .then_some(relay)
}

/// The hub that the relay of `devices` is linked to.
fn find_hub(network: &Network, devices: Range<usize>) -> Option<usize> {
    let relay = find_relay(network, devices)?;
    let hub = find_upstream(network, relay)?;
    let is_hub = network.members.confirmers.contains(&network.nodes[hub].key);
    (is_hub && network.can_reach(relay, hub)).then_some(hub)
}

/// Whether the only links are the mesh, one uplink per camp, and a star in each camp.
fn has_converged(network: &Network, hub_count: usize, camp_size: usize) -> bool {
    let link_count: usize = network.nodes.iter().map(|node| node.links.len()).sum();
    let mut camp_starts = (hub_count..network.nodes.len()).step_by(camp_size);
    link_count == hub_count * (hub_count - 1) + 2 * (network.nodes.len() - hub_count)
        && camp_starts.all(|start| find_hub(network, start..start + camp_size).is_some())
}

fn start_converged(seed: u64, hub_count: usize, camp_count: usize, camp_size: usize) -> Network {
    let mut network = Network::start(seed, hub_count, camp_count, camp_count * camp_size);
    network.run_until(5.0, |network| has_converged(network, hub_count, camp_size));
    network.run_for(MINUTE / 10);
    network
}

#[test]
fn hubs_that_get_a_majority_by_inbound_links_find_each_other() {
    for seed in list_seeds(10) {
        let mut network = start_converged(seed, 5, 1, 3);
        // No address is assumed to be a hub's, and only the three other hubs remember the keys.
        for node in &mut network.nodes {
            node.site = node.site.replace("hub", "depot");
        }
        for index in [0, 1] {
            network.crash(index);
        }
        network.run_for(2 * MINUTE);
        for index in [0, 1] {
            network.restart(index);
        }
        network.retransmit();
        network.run_until(60.0, |network| has_converged(network, 5, 3));
        network.run_for(MINUTE);
        let dial_count = network.dial_count;
        network.run_for(MINUTE);
        assert_eq!(network.dial_count, dial_count);
    }
}

#[test]
fn fleet_spreads_camps_over_hubs_and_then_is_silent() {
    let mut network = start_converged(0, 15, 40, 30);
    let mut camp_counts = BTreeMap::new();
    for start in (15..1215).step_by(30) {
        *camp_counts
            .entry(find_hub(&network, start..start + 30))
            .or_insert(0) += 1;
    }
    assert!(
        camp_counts.values().all(|count| (2..=3).contains(count)),
        "{camp_counts:?}"
    );
    assert!(
        network.handshake_count < 3 * 1215,
        "{}",
        network.handshake_count
    );
    let dial_count = network.dial_count;
    network.run_for(20 * MINUTE);
    assert_eq!(network.dial_count, dial_count);
}

#[test]
fn another_hub_replaces_an_overdue_one_before_its_link_times_out() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 5, 2, 10);
        let (relay, hub) = (find_relay(&network, 5..15), find_hub(&network, 5..15));
        network.crash(hub.unwrap());
        network.set_upstream_responsiveness(relay.unwrap(), Responsiveness::Overdue);
        network.run_until(2.5, |network| find_hub(network, 5..15).is_some());
        assert_eq!(find_relay(&network, 5..15), relay);
    }
}

#[test]
fn an_overdue_uplink_that_answers_first_is_kept() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 5, 2, 10);
        let (relay, link_up_count) = (find_relay(&network, 5..15).unwrap(), network.link_up_count);
        network.set_upstream_responsiveness(relay, Responsiveness::Overdue);
        network.run_for(Duration::from_secs(1));
        assert!(!network.nodes[relay].dials.is_empty());
        network.set_upstream_responsiveness(relay, Responsiveness::Responsive);
        network.run_for(MINUTE);
        assert_eq!(network.link_up_count, link_up_count);
        assert!(network.nodes[relay].dials.is_empty());
    }
}

#[test]
fn a_silent_uplink_is_no_route_to_a_majority_and_is_kept_until_it_answers() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 3, 1, 6);
        let (relay, link_up_count) = (find_relay(&network, 3..9).unwrap(), network.link_up_count);
        let count_majority_routes = |network: &Network| {
            let topologies = network.nodes[3..].iter().flat_map(|node| &node.topology);
            topologies
                .filter(|topology| topology.group() == Group::Majority)
                .count()
        };
        for (responsiveness, expected_count) in
            [(Responsiveness::Silent, 0), (Responsiveness::Responsive, 6)]
        {
            network.set_upstream_responsiveness(relay, responsiveness);
            network.run_for(Duration::from_secs(1));
            assert_eq!(count_majority_routes(&network), expected_count);
        }
        network.run_for(MINUTE);
        assert_eq!(network.link_up_count, link_up_count);
    }
}

#[test]
fn another_device_replaces_a_silent_relay() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 3, 2, 30);
        let relay = find_relay(&network, 3..33).unwrap();
        network.crash(relay);
        network.run_until(7.0, |network| find_hub(network, 3..33).is_some());

        let new_relay = find_relay(&network, 3..33);
        network.restart(relay);
        network.run_for(MINUTE / 6);
        assert_eq!(
            find_relay(&network, 3..33),
            new_relay,
            "a restart causes no takeover"
        );
    }
}

#[test]
fn the_devices_of_a_failed_relay_open_one_uplink() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 3, 2, 30);
        // This handshake has two round trips, and takes as long as QUIC's over a satellite.
        network.uplink_round_trip /= 2;
        let relay = find_relay(&network, 3..33).unwrap();
        let mut devices = Vec::from_iter((3..33).filter(|index| *index != relay));
        devices.sort_by_key(|index| network.nodes[*index].key);
        // The parent keeps a downstream link, and has not the smallest key, which the other devices dial.
        let (parent, child) = (devices[10], devices[20]);
        network.set_reachability(move |first, second| {
            ![first, second].contains(&child) || [first, second].contains(&parent)
        });
        network.run_for(MINUTE);
        network.crash(relay);
        network.uplink_up_count = 0;
        network.run_for(MINUTE / 6);
        assert_eq!(network.uplink_up_count, 1, "seed {seed}");
    }
}

#[test]
fn another_device_replaces_a_relay_that_alone_loses_its_uplink() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 3, 2, 30);
        let relay = find_relay(&network, 3..33).unwrap();
        let is_cut = move |first, second| first == relay && !(3..33).contains(&second);
        network.set_reachability(move |first, second| {
            !is_cut(first, second) && !is_cut(second, first)
        });
        network.run_until(10.5, |network| find_hub(network, 3..33).is_some());
    }
}

#[test]
fn relay_leaves_a_dead_hub_and_returns_to_it_later() {
    for seed in list_seeds(10) {
        let mut network = start_converged(seed, 5, 5, 4);
        let hub = find_hub(&network, 5..9).unwrap();
        network.crash(hub);
        network.run_until(8.0, |network| find_hub(network, 5..9).is_some());
        network.restart(hub);
        network.retransmit();
        network.run_until(310.0, |network| find_hub(network, 5..9) == Some(hub));
    }
}

#[test]
fn hub_that_loses_the_mesh_stays_connected_through_a_camp() {
    for seed in list_seeds(10) {
        let mut network = start_converged(seed, 3, 3, 4);
        let hub = find_hub(&network, 3..7).unwrap();
        network.set_reachability(move |first, second| {
            first.max(second) >= 3 || (first == hub) == (second == hub)
        });
        network.run_until(12.0, |network| {
            find_hub(network, 3..7).is_some_and(|other| other != hub) && network.is_connected()
        });
    }
}

#[test]
fn truck_groups_merge_into_one_before_an_uplink_opens() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 15, 2, 30);
        let group_count = network.rng.random_range(3..=30);
        let sides: Vec<_> = (0..75)
            .map(|index| {
                (15..45)
                    .contains(&index)
                    .then(|| network.rng.random_range(0..group_count))
            })
            .collect();
        network.set_reachability(move |first, second| sides[first] == sides[second]);
        network.run_until(12.0, Network::is_connected);
        network.run_for(MINUTE);
        network.set_reachability(|_, _| true);
        network.run_until(0.3, |network| find_relay(network, 15..45).is_some());
        network.run_until(2.0, |network| find_hub(network, 15..45).is_some());
        network.run_until(3.0, |network| has_converged(network, 15, 30));
    }
}

#[test]
fn truck_groups_open_one_uplink_when_hubs_are_as_near_as_the_site() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 3, 2, 30);
        network.uplink_round_trip = Duration::from_millis(1);
        let get_side = |index| (3..33).contains(&index).then_some(index % 9);
        network.set_reachability(move |first, second| get_side(first) == get_side(second));
        network.run_for(MINUTE);
        network.uplink_up_count = 0;
        network.set_reachability(|_, _| true);
        network.run_until(0.1, |network| find_hub(network, 3..33).is_some());
        network.run_for(MINUTE);
        assert_eq!(network.uplink_up_count, 1);
    }
}

#[test]
fn each_side_of_random_partitions_connects() {
    for seed in list_seeds(60) {
        let mut network = start_converged(seed, 3, 3, 4);
        network.uplink_round_trip = Duration::from_millis(if seed % 2 == 0 { 1 } else { 600 });
        for _ in 0..8 {
            let index = network.rng.random_range(0..15);
            match network.rng.random_range(0..4) {
                0 => network.crash(index),
                1 => network.restart(index),
                _ => {}
            }
            let side_count = network.rng.random_range(1..6);
            let sides: Vec<u8> = (0..15)
                .map(|_| network.rng.random_range(0..side_count))
                .collect();
            network.set_reachability(move |first, second| sides[first] == sides[second]);
            let limit_seconds = if seed % 2 == 0 { 9.0 } else { 20.0 };
            network.run_until(limit_seconds, Network::is_connected);
            let duration = Duration::from_millis(network.rng.random_range(0..60_000));
            network.run_for(duration);
        }
        (0..15).for_each(|index| {
            if network.nodes[index].topology.is_none() {
                network.restart(index)
            }
        });
        network.set_reachability(|_, _| true);
        network.run_until(15.0, |network| has_converged(network, 3, 4));
    }
}

#[test]
fn any_graph_of_reachable_pairs_connects_and_stops_changing() {
    for seed in list_seeds(40) {
        let mut network = start_converged(seed, 3, 3, 3);
        let is_open: Vec<bool> = (0..144).map(|_| network.rng.random_bool(0.25)).collect();
        network.set_reachability(move |first, second| {
            is_open[first.min(second) * 12 + first.max(second)]
        });
        network.run_until(900.0, Network::is_connected);
        network.run_for(30 * MINUTE);
        let link_up_count = network.link_up_count;
        network.run_for(10 * MINUTE);
        network.run_until(0.0, Network::is_connected);
        assert_eq!(network.link_up_count, link_up_count);
    }
}

#[test]
fn camps_with_no_hub_connect_with_bounded_probing() {
    let mut network = start_converged(0, 15, 8, 30);
    (0..15).for_each(|hub| network.crash(hub));
    network.run_for(MINUTE / 2);
    assert!(network.is_connected());
    network.run_for(5 * MINUTE);
    let (handshake_count, dial_count) = (network.handshake_count, network.dial_count);
    network.run_for(5 * MINUTE);
    let handshakes_per_camp = (network.handshake_count - handshake_count) / 8;
    let dials_per_camp = (network.dial_count - dial_count) / 8;
    println!("{handshakes_per_camp} handshakes and {dials_per_camp} dials per camp in 5 minutes");
    assert!(handshakes_per_camp <= 30 && dials_per_camp <= 400);
    assert!(network.nodes.iter().all(|node| node.dials.len() <= 80));
}

#[test]
fn two_isolated_camps_find_each_other_among_all_addresses() {
    let mut network = start_converged(1, 15, 40, 30);
    let get_side = |index: usize| (index >= 1155).then(|| (index - 1155) / 30);
    network.set_reachability(move |first, second| get_side(first) == get_side(second));
    network.run_for(MINUTE / 2);
    network.set_reachability(move |first, second| {
        get_side(first).is_some() == get_side(second).is_some()
    });
    network.run_until(30.0, Network::is_connected);
}

#[test]
fn two_isolated_pairs_that_meet_on_a_lan_connect_within_seconds() {
    const PAIRS: [[usize; 2]; 2] = [[20, 21], [1200, 1201]];
    let mut network = start_converged(1, 15, 40, 30);
    let get_side = |index: usize| PAIRS.iter().position(|pair| pair.contains(&index));
    network.set_reachability(move |first, second| get_side(first) == get_side(second));
    network.run_for(MINUTE / 2);
    network.set_reachability(move |first, second| {
        get_side(first).is_some() == get_side(second).is_some()
    });
    for first in PAIRS[0] {
        for second in PAIRS[1] {
            network.announce(first, second);
            network.announce(second, first);
        }
    }
    network.run_until(4.0, Network::is_connected);
}

#[test]
fn ten_second_round_trip_connects() {
    let mut network = Network::start(0, 15, 2, 60);
    network.uplink_round_trip = Duration::from_secs(10);
    network.run_until(45.0, |network| has_converged(network, 15, 30));
}

#[test]
fn hub_is_the_relay_of_its_own_site() {
    let mut network = Network::start(0, 3, 1, 9);
    network.nodes.iter_mut().for_each(|node| node.site.clear());
    network.restart_all();
    let has_hub = |network: &Network, index| find_hub(network, index..index + 1).is_some();
    network.run_until(3.0, |network| (3..12).all(|index| has_hub(network, index)));
}

#[test]
fn promoted_device_joins_the_mesh_and_becomes_the_relay() {
    let mut network = start_converged(0, 3, 2, 5);
    let mut members = network.members.clone();
    members.confirmers.insert(network.nodes[5].key);
    network.set_members(members);
    network.run_until(8.0, |network| {
        let kinds = network.nodes[5].links.values().map(|(_, kind)| *kind);
        kinds.filter(|kind| *kind == LinkKind::Mesh).count() == 3
            && find_relay(network, 3..8) == Some(5)
    });
}

#[test]
fn removed_relay_is_replaced_and_keeps_only_lateral_links() {
    let mut network = start_converged(0, 3, 1, 5);
    let relay = find_relay(&network, 3..8).unwrap();
    let mut members = network.members.clone();
    members.members.remove(&network.nodes[relay].key);
    network.set_members(members);
    network.run_for(MINUTE / 12);
    assert!(network.is_connected());
    let mut links = network.nodes.iter().flat_map(|node| node.links.values());
    assert!(links.all(|(peer, kind)| *peer != relay || *kind == LinkKind::Lateral));
}

#[test]
fn camps_with_a_minority_of_hubs_search_with_few_handshakes() {
    let mut network = start_converged(0, 15, 2, 30);
    (7..15).for_each(|hub| network.crash(hub));
    network.run_for(8 * MINUTE);
    let handshake_count = network.handshake_count;
    network.run_for(10 * MINUTE);
    let handshakes_per_camp = (network.handshake_count - handshake_count) / 2;
    println!("{handshakes_per_camp} handshakes per camp in 10 minutes");
    assert!(network.is_connected() && handshakes_per_camp <= 12);
}

#[test]
fn slow_camps_that_lose_their_hubs_converge_on_a_minority_with_few_statuses() {
    for seed in list_seeds(4) {
        let mut network = start_converged(seed, 15, 6, 30);
        network.uplink_round_trip = Duration::from_millis(1);
        network.max_jitter = Duration::from_secs(1);
        network.status_count = 0;
        (0..15).for_each(|hub| network.crash(hub));
        network.run_for(MINUTE / 12);
        (0..7).for_each(|hub| network.restart(hub));
        network.retransmit();
        for _ in 0..400 {
            network.run_for(MINUTE / 600);
            assert!(network.status_count < 100 * 180, "at {:?}", network.now);
        }
        let mut camp_starts = (15..195).step_by(30);
        assert!(camp_starts.all(|start| find_hub(&network, start..start + 30).is_some()));
    }
}

#[test]
fn bootstrapping_devices_leave_the_uplink_to_one_that_is_not() {
    for seed in list_seeds(10) {
        let mut network = Network::start(seed, 3, 1, 6);
        network.set_reachability(|first, second| first.min(second) < 3);
        (4..9).for_each(|index| network.set_bootstrapping(index, true));
        network.run_for(MINUTE / 10);
        network.set_reachability(|_, _| true);
        network.run_until(30.0, |network| has_converged(network, 3, 6));
        assert_eq!(find_relay(&network, 3..9), Some(3));
    }
}

#[test]
fn an_empty_device_beside_a_relay_links_to_a_hub_only_if_it_learns_no_members() {
    for seed in list_seeds(10) {
        let mut network = Network::start(seed, 3, 1, 2);
        network.crash(4);
        network.run_for(MINUTE);
        let mut genesis_members = network.members.clone();
        genesis_members.members = genesis_members.confirmers.clone();
        network.restart(4);
        network.set_own_members(4, genesis_members);
        let uplink_up_count = network.uplink_up_count;
        network.run_for(MINUTE / 6);
        assert_eq!(network.uplink_up_count, uplink_up_count);
        network.run_until(10.0, |network| find_hub(network, 4..5).is_some());
    }
}

#[test]
fn thirty_empty_devices_find_the_relay_among_them_before_they_link_to_a_hub() {
    for seed in list_seeds(10) {
        let mut network = Network::start(seed, 3, 1, 31);
        let relay = 3 + seed as usize * 7 % 31;
        let joiners = || (3..34).filter(|index| *index != relay);
        joiners().for_each(|index| network.crash(index));
        network.run_for(MINUTE);
        let mut genesis_members = network.members.clone();
        genesis_members.members = genesis_members.confirmers.clone();
        let uplink_up_count = network.uplink_up_count;
        for index in joiners() {
            network.restart(index);
            network.set_own_members(index, genesis_members.clone());
        }
        network.run_for(MINUTE / 120);
        network.retransmit();
        network.run_for(MINUTE / 12);
        assert_eq!(network.uplink_up_count, uplink_up_count, "seed {seed}");
        assert_eq!(network.nodes[relay].links.len(), 31);
    }
}

#[test]
fn camps_of_failed_hubs_spread_over_the_remaining_ones() {
    let mut network = start_converged(0, 15, 90, 1);
    (8..15).for_each(|hub| network.crash(hub));
    network.run_for(MINUTE);
    let mut camp_counts = [0; 8];
    for camp in 15..105 {
        camp_counts[find_hub(&network, camp..camp + 1).unwrap()] += 1;
    }
    assert!(
        camp_counts.iter().all(|count| *count <= 18),
        "{camp_counts:?}"
    );
}
