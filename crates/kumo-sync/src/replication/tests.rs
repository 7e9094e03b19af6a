use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use kumo_log::{Head, LogId, PublicKey, codec};

use super::*;
use crate::topology::{LinkId, LinkKind};

const LOG: LogId = LogId([1; 16]);

/// Logs without content. A batch is an encoded range of at most 100 entries.
#[derive(Default)]
struct Lengths(BTreeMap<LogId, u64>);

impl LocalLogs for Lengths {
    fn list_logs(&self) -> Vec<LogId> {
        self.0.keys().copied().collect()
    }

    fn get_available(&self, log: &LogId) -> Range<u64> {
        0..self.0.get(log).copied().unwrap_or(0)
    }

    fn get_anchored_length(&self, _: &LogId) -> u64 {
        0
    }

    fn get_first_missing(&self, log: &LogId) -> Option<u64> {
        Some(self.get_available(log).end)
    }

    fn list_last_logs(&self, logs: &[LogId]) -> Vec<LogId> {
        Vec::from_iter(logs.last().copied())
    }

    fn take_batch(&mut self, pending: &mut BTreeMap<LogId, Range<u64>>, _: usize) -> Option<Bytes> {
        let (log, indexes) = pending.pop_first()?;
        let end = indexes.end.min(indexes.start + 100);
        pending.extend((end < indexes.end).then_some((log, end..indexes.end)));
        Some(
            codec::encode(&LogRange {
                log,
                indexes: indexes.start..end,
            })
            .into(),
        )
    }

    fn take_causal_runs(
        &mut self,
        _: &mut BTreeMap<LogId, Range<u64>>,
        _: usize,
        _: &[LogId],
        _: impl Fn(&LogId) -> bool,
    ) -> Vec<kumo_log::Run> {
        panic!("logs without content are in a coded stream")
    }
}

#[derive(Default)]
struct Node {
    peers: Peers,
    exchange: EntryExchange,
    logs: Lengths,
    has_majority: bool,
    received_count: u64,
    batches_to_refuse: usize,
}

impl Node {
    fn handle_message(&mut self, now: Duration, link: LinkId, message: Message) {
        match message {
            Message::Status(status) => self.peers.handle_status(link, status),
            Message::Have(ranges) => self.exchange.handle_have(now, &self.peers, link, ranges),
            Message::Want { sequence, ranges } => {
                self.exchange
                    .handle_want(link, sequence, ranges, &self.logs);
            }
            Message::WantCompleted { sequence, ranges } => {
                self.exchange
                    .handle_want_completed(now, link, sequence, ranges, &self.logs);
            }
            Message::Batch(bytes) => {
                let LogRange { log, indexes } = codec::decode("range", &bytes).unwrap();
                self.received_count += indexes.end - indexes.start;
                let length = self.logs.0.entry(log).or_default();
                let is_stored = indexes.start <= *length && self.batches_to_refuse == 0;
                self.batches_to_refuse = self.batches_to_refuse.saturating_sub(1);
                self.exchange.record_received(
                    now,
                    link,
                    Head {
                        log,
                        length: indexes.end,
                    },
                    is_stored,
                );
                if is_stored && indexes.end > *length {
                    *length = indexes.end;
                    self.exchange
                        .record_stored(now, &self.peers, log, Some(link));
                }
            }
            other => panic!("unexpected message {other:?}"),
        }
    }
}

/// Nodes whose link ids are the peers' indexes.
struct Network {
    nodes: Vec<Node>,
    now: Duration,
}

impl Network {
    /// Links each `(child, parent)` pair.
    fn new(node_count: usize, links: &[(usize, usize)]) -> Self {
        let mut nodes: Vec<_> = (0..node_count).map(|_| Node::default()).collect();
        // These logs have no entries to code.
        nodes
            .iter_mut()
            .for_each(|node| node.exchange.set_min_stream_entries(u64::MAX));
        for &(child, parent) in links {
            for (node, peer, kind) in [
                (child, parent, LinkKind::Upstream),
                (parent, child, LinkKind::Downstream),
            ] {
                let (link, key) = (LinkId(peer as u64), PublicKey([peer as u8; 32]));
                nodes[node]
                    .peers
                    .insert(Duration::ZERO, link, key, kind, Access::Member);
            }
        }
        Self {
            nodes,
            now: Duration::ZERO,
        }
    }

    fn run_until_idle(&mut self) {
        (0..500).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.now += Duration::from_millis(20);
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            let quorum_distance = node.has_majority.then_some(0);
            node.peers.advance(
                self.now,
                Status {
                    quorum_distance,
                    ..Status::default()
                },
            );
            node.exchange
                .advance(self.now, &mut node.peers, &mut node.logs);
            while let Some(Transmit { link, bytes, .. }) = self.nodes[index].peers.poll_transmit() {
                self.nodes[index].peers.handle_drained(link, bytes.len());
                let message = Message::decode(&bytes).unwrap();
                self.nodes[link.0 as usize].handle_message(self.now, LinkId(index as u64), message);
            }
        }
    }

    fn get_lengths(&self) -> Vec<u64> {
        self.nodes
            .iter()
            .map(|node| node.logs.get_available(&LOG).end)
            .collect()
    }
}

#[test]
fn backlog_stored_by_several_peers_is_transferred_once() {
    let mut network = Network::new(4, &[(1, 0), (2, 0), (3, 0)]);
    for node in &mut network.nodes[1..] {
        node.logs.0.insert(LOG, 8000);
    }
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [8000; 4]);
    assert_eq!(
        network
            .nodes
            .iter()
            .map(|node| node.received_count)
            .sum::<u64>(),
        8000
    );
}

#[test]
fn an_uplink_carries_a_batch_before_the_request_and_no_entry_twice() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.nodes[0].has_majority = true;
    network.nodes[1].logs.0.insert(LOG, 250);
    network.nodes[1].exchange.add_uplink(LinkId(0));
    network.run_step();
    assert_eq!(network.get_lengths(), [100, 250]);
    network.run_until_idle();
    assert_eq!(network.nodes[0].received_count, 250);
}

#[test]
fn a_run_after_a_gap_leaves_no_offer_of_the_entries_that_its_sender_lacks() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.nodes[1].logs.0.insert(LOG, 2);
    network.run_until_idle();
    let batch = codec::encode(&LogRange {
        log: LOG,
        indexes: 9..10,
    });
    network.nodes[0].handle_message(network.now, LinkId(1), Message::Batch(batch.into()));
    network.run_until_idle();
    assert!(
        !network.nodes[0]
            .exchange
            .is_offered(kumo_log::EntryId { log: LOG, index: 2 })
    );
}

#[test]
fn a_refused_early_batch_is_requested_again() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.nodes[0].batches_to_refuse = 1;
    network.nodes[1].logs.0.insert(LOG, 250);
    network.nodes[1].exchange.add_uplink(LinkId(0));
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [250, 250]);
}

#[test]
fn the_early_batch_of_a_new_uplink_continues_a_log_that_the_lost_one_did_not_carry() {
    let (mut network, other_log) = (Network::new(2, &[(1, 0)]), LogId([2; 16]));
    let truck = &mut network.nodes[1];
    truck.logs.0.extend([(LOG, 1000), (other_log, 1000)]);
    let mut connect = |link: LinkId, request: Option<LogRange>| {
        let (key, kind) = (PublicKey([0; 32]), LinkKind::Upstream);
        (truck.peers).insert(Duration::ZERO, link, key, kind, Access::Member);
        truck.peers.handle_round_trip(link, Duration::ZERO);
        truck.exchange.add_uplink(link);
        (truck.exchange).advance(Duration::ZERO, &mut truck.peers, &mut truck.logs);
        (truck.exchange).handle_want(link, 1, Vec::from_iter(request), &truck.logs);
        truck.peers.remove(link);
        truck.exchange.remove_link(link);
        let transmit = std::iter::from_fn(|| truck.peers.poll_transmit()).last()?;
        match Message::decode(&transmit.bytes) {
            Ok(Message::Batch(bytes)) => codec::decode::<LogRange>("range", &bytes).ok(),
            _ => None,
        }
    };
    let create_range = |log, indexes| Some(LogRange { log, indexes });
    assert_eq!(
        connect(LinkId(0), create_range(other_log, 300..1000)),
        create_range(LOG, 0..100)
    );
    assert_eq!(connect(LinkId(1), None), create_range(other_log, 300..400));
    assert_eq!(connect(LinkId(2), None), None);
}

/// Opens an uplink with the id `link` at `node`, and returns the entries of its early batch.
fn open_uplink(node: &mut Node, link: LinkId) -> Option<LogRange> {
    let (key, kind) = (PublicKey([0; 32]), LinkKind::Upstream);
    (node.peers).insert(Duration::ZERO, link, key, kind, Access::Member);
    node.exchange.add_uplink(link);
    (node.exchange).advance(Duration::ZERO, &mut node.peers, &mut node.logs);
    let transmit = std::iter::from_fn(|| node.peers.poll_transmit()).last()?;
    match Message::decode(&transmit.bytes) {
        Ok(Message::Batch(bytes)) => codec::decode("range", &bytes).ok(),
        _ => None,
    }
}

#[test]
fn the_early_batch_of_a_new_uplink_repeats_a_few_entries_that_the_lost_one_carried() {
    let relay = &mut Network::new(1, &[]).nodes[0];
    relay.logs.0.insert(LOG, 20);
    for link in [LinkId(1), LinkId(2)] {
        let indexes = open_uplink(relay, link).map(|range| range.indexes);
        assert_eq!(indexes, Some(0..20), "{link:?}");
        relay.peers.remove(link);
        relay.exchange.remove_link(link);
    }
}

#[test]
fn the_early_batch_of_a_new_relay_has_a_log_that_the_failed_one_would_have_sent_last() {
    let (mut network, last_log) = (Network::new(3, &[(1, 0), (2, 1)]), LogId([2; 16]));
    network.nodes[0].has_majority = true;
    (network.nodes[2].logs.0).extend([(LOG, 1000), (last_log, 1000)]);
    network.run_until_idle();
    let device = &mut network.nodes[2];
    device.peers.remove(LinkId(1));
    device.exchange.remove_link(LinkId(1));
    let log = open_uplink(device, LinkId(0)).map(|range| range.log);
    assert_eq!(log, Some(last_log));
}

#[test]
fn a_new_upstream_link_gets_the_subscription_before_the_old_route_is_silent() {
    let (mut peers, mut subscriptions) = (Peers::default(), Subscriptions::default());
    let (old_link, new_link, now) = (LinkId(0), LinkId(1), Duration::ZERO);
    let add_link = |peers: &mut Peers, link: LinkId, kind| {
        peers.insert(
            now,
            link,
            PublicKey([link.0 as u8; 32]),
            kind,
            Access::Member,
        );
        peers.handle_round_trip(link, Duration::from_millis(600));
    };
    add_link(&mut peers, old_link, LinkKind::Lateral);
    let status = Status {
        quorum_distance: Some(0),
        ..Status::default()
    };
    peers.handle_status(old_link, status);
    peers.advance(now, Status::default());
    subscriptions.advance(now, &mut peers);
    assert!(subscriptions.is_source(old_link));
    add_link(&mut peers, new_link, LinkKind::Upstream);
    subscriptions.advance(now, &mut peers);
    assert!(subscriptions.is_source(new_link));
}

#[test]
fn a_sparse_stream_is_pushed_without_delay_after_a_burst() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.run_until_idle();
    let (relay, mut now) = (&mut network.nodes[0], network.now);
    relay.peers.handle_round_trip(LinkId(1), Duration::ZERO);
    let mut count_batches = |interval_ms: u32| {
        let mut batch_count = 0;
        for elapsed_ms in 0..100 * interval_ms {
            now += Duration::from_millis(1);
            if elapsed_ms % interval_ms == 0 {
                *relay.logs.0.entry(LOG).or_default() += 1;
                relay.exchange.record_stored(now, &relay.peers, LOG, None);
            }
            (relay.exchange).advance(now, &mut relay.peers, &mut relay.logs);
            while let Some(Transmit { link, bytes, .. }) = relay.peers.poll_transmit() {
                relay.peers.handle_drained(link, bytes.len());
                batch_count += 1;
            }
        }
        batch_count
    };
    assert!(count_batches(2) < 10);
    assert!(count_batches(36) > 90);
}

#[test]
fn entries_flow_away_from_confirmers_only_without_a_majority() {
    let mut network = Network::new(4, &[(1, 0), (2, 1), (3, 1)]);
    network.nodes[0].has_majority = true;
    network.nodes[2].logs.0.insert(LOG, 5);
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [5, 5, 5, 0]);
    assert_eq!(
        network.nodes[3].peers.local_status().quorum_distance,
        Some(2)
    );

    network.nodes[0].has_majority = false;
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [5; 4]);
    assert_eq!(network.nodes[3].peers.local_status().quorum_distance, None);
}

#[test]
fn relay_that_cannot_store_is_no_route_to_a_majority() {
    let mut network = Network::new(3, &[(1, 0), (2, 1)]);
    network.nodes[0].has_majority = true;
    for (is_paused, expected) in [(true, None), (false, Some(2))] {
        network.nodes[1].peers.set_download_paused(is_paused);
        network.run_until_idle();
        assert_eq!(
            network.nodes[2].peers.local_status().quorum_distance,
            expected
        );
    }
}

#[test]
fn route_to_a_lost_majority_ends_in_a_cycle_of_links() {
    let mut network = Network::new(4, &[(1, 0), (2, 1), (3, 2), (1, 3)]);
    network.nodes[0].has_majority = true;
    network.run_until_idle();
    assert!(
        network
            .nodes
            .iter()
            .all(|node| node.peers.local_status().quorum_distance.is_some())
    );
    network.nodes[0].has_majority = false;
    network.run_until_idle();
    assert!(
        network
            .nodes
            .iter()
            .all(|node| node.peers.local_status().quorum_distance.is_none())
    );
}

#[test]
fn peer_awaits_only_its_own_entries_once_they_are_confirmed() {
    let mut network = Network::new(3, &[(1, 0), (2, 0)]);
    network.nodes[0].has_majority = true;
    network.nodes[1].logs.0.insert(LOG, 1000);
    network.run_until_idle();
    let exchange = &network.nodes[0].exchange;
    let count_awaited = |link, length: u64| {
        let chain_hash = kumo_log::Hash::compute("chain", &[&length.to_le_bytes()]);
        (exchange.count_awaited_entries_at(LinkId(link), chain_hash, |_| length)).confirmed_count
    };
    assert_eq!(
        [0, 300, 5000].map(|length| count_awaited(1, length)),
        [0, 300, 1000]
    );
    assert_eq!(count_awaited(2, 1000), 0);
}

#[test]
fn refused_batches_are_requested_again() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.nodes[1].logs.0.insert(LOG, 250);
    network.nodes[0].batches_to_refuse = 4;
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [250, 250]);
}

#[test]
fn a_late_announcement_does_not_shorten_the_offer_of_a_refused_batch() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.run_until_idle();
    // The child's batch overtook its announcement, and it will send neither again by itself.
    network.nodes[1].logs.0.insert(LOG, 20);
    let build_range = |indexes| LogRange { log: LOG, indexes };
    let batch = Message::Batch(codec::encode(&build_range(10..20)).into());
    for message in [batch, Message::Have(vec![build_range(0..10)])] {
        network.nodes[0].handle_message(network.now, LinkId(1), message);
    }
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [20, 20]);
}

#[test]
fn a_confirmer_announces_unanchored_entries_when_a_downward_link_joins_the_mesh() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.nodes[0].exchange.set_confirmer(true);
    network.nodes[0].logs.0.insert(LOG, 5);
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [5, 0]);
    for (node, peer) in [(0, 1), (1, 0)] {
        let (link, key) = (LinkId(peer.into()), PublicKey([peer; 32]));
        let peers = &mut network.nodes[node].peers;
        peers.insert(network.now, link, key, LinkKind::Mesh, Access::Member);
    }
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [5, 5]);
}

#[test]
fn a_confirmer_fetches_a_long_tail_from_the_mesh_and_from_a_camp_only_if_none_offers_it() {
    for (mesh_length, expected_link) in [(1 << 20, LinkId(2)), (0, LinkId(1))] {
        let mut network = Network::new(3, &[(1, 0)]);
        let hub = &mut network.nodes[0];
        hub.exchange.set_confirmer(true);
        let key = PublicKey([2; 32]);
        (hub.peers).insert(
            Duration::ZERO,
            LinkId(2),
            key,
            LinkKind::Mesh,
            Access::Member,
        );
        for (link, length) in [(LinkId(1), 1 << 20), (LinkId(2), mesh_length)] {
            let (log, indexes) = (LOG, 0..length);
            hub.handle_message(
                Duration::ZERO,
                link,
                Message::Have(vec![LogRange { log, indexes }]),
            );
        }
        for seconds in 0..3 {
            (hub.exchange).advance(Duration::from_secs(seconds), &mut hub.peers, &mut hub.logs);
        }
        let requests = std::iter::from_fn(|| hub.peers.poll_transmit()).filter(|transmit| {
            matches!(Message::decode(&transmit.bytes), Ok(Message::Want { .. }))
        });
        let links: Vec<_> = requests.map(|transmit| transmit.link).collect();
        assert_eq!(links, [expected_link]);
    }
}

#[test]
fn a_message_of_an_unknown_version_is_refused() {
    let mut bytes = Message::Have(Vec::new()).encode().to_vec();
    bytes[0] += 1;
    let result = Message::decode(&bytes);
    assert!(
        matches!(result, Err(codec::DecodeError::UnsupportedVersion { .. })),
        "{result:?}"
    );
}

#[test]
fn an_offer_that_overtakes_the_end_of_an_abandoned_transfer_is_requested() {
    let mut network = Network::new(2, &[(1, 0)]);
    network.run_until_idle();
    network.nodes[0].logs.0.insert(LOG, 400);
    let (receiver, now, link) = (&mut network.nodes[1], network.now, LinkId(0));
    let offer = Message::Have(vec![LogRange {
        log: LOG,
        indexes: 0..400,
    }]);
    receiver.handle_message(now, link, offer.clone());
    receiver
        .exchange
        .advance(now, &mut receiver.peers, &mut receiver.logs);
    let request = Message::decode(&receiver.peers.poll_transmit().unwrap().bytes);
    let Ok(Message::Want { sequence, .. }) = request else {
        panic!("expected a Want, got {request:?}")
    };
    receiver.handle_message(now, link, offer);
    receiver.handle_message(
        now,
        link,
        Message::WantCompleted {
            sequence,
            ranges: Vec::new(),
        },
    );
    network.run_until_idle();
    assert_eq!(network.get_lengths(), [400; 2]);
}

#[test]
fn a_confirmer_takes_no_quorum_from_reports_that_circulate_in_the_mesh() {
    let (mut peers, link) = (Peers::default(), LinkId(0));
    peers.insert(
        Duration::ZERO,
        link,
        PublicKey([0; 32]),
        LinkKind::Mesh,
        Access::Member,
    );
    let mut report_distance = |seconds, distance| {
        peers.handle_status(
            link,
            Status {
                quorum_distance: Some(distance),
                ..Status::default()
            },
        );
        peers.advance(Duration::from_secs(seconds), Status::default());
        peers.local_status().quorum_distance
    };
    assert_eq!(report_distance(0, 0), Some(1));
    for distance in 1..10 {
        assert_eq!(report_distance(8 * u64::from(distance), distance), None);
    }
    assert_eq!(report_distance(100, 9), Some(10));
}
