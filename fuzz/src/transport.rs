//! What the transport reads from a connection, and from its files.

use std::time::Duration;

use kumo_log::{DatabaseId, codec};
use kumo_sync::topology::{LinkId, MemberSet, SiteId, Topology};
use kumo_transport::{TransportConfig, fuzzing, parse_peers_file};

use crate::network::get_keypair;
use crate::split_steps;

const MAX_ACTIONS_PER_STEP: usize = 10_000;

/// Each step is a connection's stream, QUIC datagrams or parameters, a peers file, a gossip message or a member's link status.
pub fn check_transport(input: &[u8]) {
    let keys = [0, 1, 2, 3].map(|node| get_keypair(node).public_key());
    let members = MemberSet {
        is_recovering_alone: false,
        needs_history: false,
        is_bootstrapping: false,
        is_disk_full: false,
        members: keys.into(),
        confirmers: [keys[0], keys[1]].into(),
    };
    let mut topology = Topology::new(keys[3], SiteId::from_name(""), members);
    for (link, key) in (0..).zip(&keys[..3]) {
        topology.handle_connected(Duration::ZERO, LinkId(link), *key, None);
    }
    // Nothing is bound or dialed: the configuration only supplies the key.
    let config = TransportConfig::new(
        DatabaseId::default(),
        get_keypair(3).clone(),
        ([127, 0, 0, 1], 0).into(),
    );
    let mut now = Duration::ZERO;
    for (opcode, payload) in split_steps(input) {
        let parameter = opcode / 4;
        match opcode % 4 {
            0 => assert_eq!(
                fuzzing::parse_stream(payload, usize::from(parameter) + 1),
                fuzzing::parse_stream(payload, usize::MAX),
            ),
            1 if parameter % 8 == 4 => {
                assert!(fuzzing::apply_subflow_packets(payload) <= payload.len());
            }
            1 if parameter % 2 == 1 => {
                let rates = fuzzing::apply_datagrams(payload);
                assert!(rates.iter().all(|rate| (100.0..2e6).contains(rate)));
            }
            1 if parameter % 4 == 2 => {
                if let [Some(client), Some(server)] = fuzzing::read_min_ack_delays(payload) {
                    assert_eq!(client, server);
                }
            }
            1 => drop(str::from_utf8(payload).map(parse_peers_file)),
            2 => assert!(fuzzing::decode_addresses(&config, &mut topology, payload) <= 1),
            _ => {
                now += Duration::from_secs((parameter / 3).into());
                if let Ok(status) = codec::decode("link status", payload) {
                    topology.handle_status(now, LinkId((parameter % 3).into()), status);
                }
                let mut actions = std::iter::from_fn(|| topology.poll_action(now));
                assert!(actions.nth(MAX_ACTIONS_PER_STEP).is_none());
            }
        }
    }
}
