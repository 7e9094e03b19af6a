//! A node that makes no progress tries other peers and addresses, and a link that makes progress stays.

use kumo_log::PublicKey;
use kumo_sync::topology::{Action, Address, AddressSource, MemberSet, SiteId, Topology};

use super::*;

/// The members of `network` without the nodes `removed`.
fn remove_members(network: &Network, removed: &[usize]) -> MemberSet {
    let mut members = network.members.clone();
    for index in removed {
        members.members.remove(&network.nodes[*index].key);
        members.confirmers.remove(&network.nodes[*index].key);
    }
    members
}

/// The topology of node `index` among `hub_count` hubs and one device, each in its own site.
fn create_topology(index: u8, hub_count: u8) -> Topology {
    let list_keys = |count| (0..count).map(|index| PublicKey([index; 32])).collect();
    let members = MemberSet {
        members: list_keys(hub_count + 1),
        confirmers: list_keys(hub_count),
        ..MemberSet::default()
    };
    Topology::new(PublicKey([index; 32]), SiteId(index.into()), members)
}

fn add_member_address(topology: &mut Topology, index: u8, address: &str) {
    let (key, site) = (PublicKey([index; 32]), SiteId(index.into()));
    topology.add_address(&Address::new(address), AddressSource::Member { key, site });
}

/// Refuses every dial during `seconds`, and returns the dialed addresses.
fn refuse_dials(topology: &mut Topology, seconds: Range<u64>) -> Vec<Address> {
    let mut addresses = Vec::new();
    for step in seconds.start * 10..seconds.end * 10 {
        let now = Duration::from_millis(step * 100);
        while let Some(action) = topology.poll_action(now) {
            if let Action::Dial { address, .. } = action {
                topology.handle_dial_failed(now, &address);
                addresses.push(address);
            }
        }
    }
    addresses
}

#[test]
fn a_hub_that_was_down_for_long_is_dialed_as_often_as_the_others() {
    let mut topology = create_topology(9, 9);
    add_member_address(&mut topology, 0, "0:1");
    refuse_dials(&mut topology, 0..600);
    (1..9).for_each(|index| add_member_address(&mut topology, index, &format!("{index}:1")));
    refuse_dials(&mut topology, 600..602);
    assert!(refuse_dials(&mut topology, 602..612).contains(&Address::new("0:1")));
}

#[test]
fn a_hub_dials_its_previous_address_after_an_exchange_with_another_hub() {
    for is_configured in [false, true] {
        let (mut topology, previous) = (create_topology(0, 3), Address::new("a:1"));
        if is_configured {
            topology.add_address(
                &previous,
                AddressSource::Configured {
                    site: None,
                    is_hub: true,
                },
            );
        }
        topology.set_own_address(previous.clone());
        add_member_address(&mut topology, 1, "b:1");
        topology.set_own_address(Address::new("b:1"));
        if !is_configured {
            add_member_address(&mut topology, 1, "a:1");
        }
        assert!(refuse_dials(&mut topology, 0..5).contains(&previous));
    }
}

#[test]
fn camps_leave_a_hub_that_has_not_learned_of_its_removal() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 5, 2, 3);
        let removed = find_hub(&network, 5..8).unwrap();
        for hub in (0..5).filter(|hub| *hub != removed) {
            network.set_own_members(hub, remove_members(&network, &[removed]));
        }
        network.run_until(20.0, |network| {
            find_hub(network, 5..8).is_some_and(|hub| hub != removed)
        });
    }
}

#[test]
fn a_hub_links_to_a_removed_device_that_does_not_know_it() {
    let mut network = Network::start(0, 2, 1, 1);
    network.crash(0);
    network.set_own_members(1, remove_members(&network, &[0, 2]));
    network.set_own_members(2, remove_members(&network, &[1]));
    network.run_for(MINUTE / 2);
    assert!(network.is_connected());
}

#[test]
fn the_link_of_an_unknown_key_lasts_only_while_it_delivers() {
    let mut network = start_converged(0, 1, 1, 1);
    network.set_own_members(0, remove_members(&network, &[1]));
    let link = *network.nodes[0].links.keys().next().unwrap();
    for _ in 0..20 {
        network.run_for(MINUTE / 2);
        let topology = network.nodes[0].topology.as_mut().unwrap();
        topology.record_bulk_progress(network.now, link);
    }
    assert!(network.nodes[0].links.contains_key(&link));
    network.run_for(2 * MINUTE);
    assert!(!network.nodes[0].links.contains_key(&link));
}

#[test]
fn a_device_leaves_a_stalled_relay_and_a_relay_leaves_a_stalled_hub() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 3, 1, 2);
        let relay = find_relay(&network, 3..5).unwrap();
        let device = if seed % 2 == 0 { relay } else { 7 - relay };
        let mut links = network.nodes[device].links.iter();
        let (&link, &(stalled, _)) = links
            .find(|(_, (_, kind))| *kind == LinkKind::Upstream)
            .unwrap();
        network.nodes[device]
            .topology
            .as_mut()
            .unwrap()
            .set_link_stalled(link, true);
        network.set_upstream_responsiveness(device, Responsiveness::Responsive);
        network.run_for(MINUTE / 2);
        assert!(find_upstream(&network, device).is_some_and(|peer| peer < 3 && peer != stalled));
        network.run_until(600.0, |network| has_converged(network, 3, 2));
    }
}

#[test]
fn a_device_leaves_a_stalled_relay_that_reports_its_hub_as_stalled() {
    for seed in list_seeds(8) {
        let mut network = start_converged(seed, 1, 1, 2);
        let relay = find_relay(&network, 1..3).unwrap();
        let device = 3 - relay;
        for node in [relay, device] {
            let mut links = network.nodes[node].links.iter();
            let (&link, _) = links
                .find(|(_, (_, kind))| *kind == LinkKind::Upstream)
                .unwrap();
            network.nodes[node]
                .topology
                .as_mut()
                .unwrap()
                .set_link_stalled(link, true);
            network.set_upstream_responsiveness(node, Responsiveness::Responsive);
            network.run_for(MINUTE / 2);
        }
        assert_eq!(find_upstream(&network, device), Some(0));
    }
}

#[test]
fn a_device_that_no_hub_knows_backs_off_and_connects_after_its_enrolment() {
    // Such a device knows nobody before its enrolment, and everybody after its removal.
    for knows_members in [false, true] {
        let mut network = Network::start(0, 15, 1, 1);
        let members = network.members.clone();
        network.set_members(remove_members(&network, &[15]));
        let own_members = knows_members.then(|| members.clone());
        network.set_own_members(15, own_members.unwrap_or_default());
        network.run_for(10 * MINUTE);
        let handshake_count = network.handshake_count;
        network.run_for(60 * MINUTE);
        let hourly_count = network.handshake_count - handshake_count;
        assert!(hourly_count <= 13, "{hourly_count} handshakes in an hour");
        (0..15).for_each(|hub| network.set_own_members(hub, members.clone()));
        network.run_until(305.0, |network| !network.nodes[15].links.is_empty());
    }
}
