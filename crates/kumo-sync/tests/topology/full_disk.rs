//! Routes avoid a node whose disk is full.

use kumo_sync::topology::MemberSet;

use super::*;

fn set_disk_full(network: &mut Network, index: usize, is_disk_full: bool) {
    let members = MemberSet {
        is_disk_full,
        ..network.members.clone()
    };
    network.set_own_members(index, members);
}

/// Whether each device of `devices` has a route to a hub that does not pass through `avoided`.
fn is_avoided(network: &Network, mut devices: Range<usize>, avoided: usize) -> bool {
    devices.all(|device| {
        let hops = std::iter::successors(Some(device), |index| find_upstream(network, *index));
        let path: Vec<_> = hops.skip(1).take(network.nodes.len()).collect();
        let is_hub = |index: &usize| {
            network
                .members
                .confirmers
                .contains(&network.nodes[*index].key)
        };
        !path.contains(&avoided) && path.last().is_some_and(is_hub)
    })
}

#[test]
fn a_camp_leaves_a_relay_or_a_hub_whose_disk_is_full() {
    for seed in list_seeds(16) {
        for find_node in [find_relay, find_hub] {
            let mut network = start_converged(seed, 5, 2, 10);
            let node = find_node(&network, 5..15).unwrap();
            set_disk_full(&mut network, node, true);
            network.run_until(20.0, |network| is_avoided(network, 5..25, node));
            network.run_for(20 * MINUTE);
            assert!(is_avoided(&network, 5..25, node));
            set_disk_full(&mut network, node, false);
            network.run_until(20.0, |network| has_converged(network, 5, 10));
        }
    }
}

#[test]
fn healthy_sites_link_to_each_other_if_the_root_has_a_full_disk() {
    for (seed, hub_count) in list_seeds(16).zip([0, 1].into_iter().cycle()) {
        let mut network = Network::start(seed, hub_count, 3 - hub_count, 3 - hub_count);
        let root = (0..3)
            .min_by_key(|index| (*index >= hub_count, network.nodes[*index].key))
            .unwrap();
        set_disk_full(&mut network, root, true);
        network.run_for(2 * MINUTE);
        let mut links = network.nodes[(root + 1) % 3].links.values();
        assert!(links.any(|(peer, _)| *peer == (root + 2) % 3));
        assert!(network.is_connected());
    }
}
