//! Chooses the links of a cluster with no camps, in place of the dialing protocol: a mesh of confirmers, a random tree below
//! it, and random lateral links. Any nodes that can all reach each other end up connected.

use std::collections::BTreeSet;
use std::time::Duration;

use kumo_replica::Input;
use kumo_sync::topology::{LinkId, LinkKind};
use rand::RngExt;
use xxhash_rust::xxh3::xxh3_64;

use super::events::{Event, ProcessEvent};
use super::{Cluster, NodeId};
use crate::Defect;

pub(super) const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The range of the time after which an unusable link fails.
const LINK_TIMEOUTS_MS: std::ops::Range<u64> = 100..4000;

impl Cluster {
    /// Makes nodes choose other upstream and lateral peers.
    pub fn shuffle_topology(&mut self) {
        tracing::info!(now = ?self.now, "shuffle the topology");
        self.topology_seed = self.random.random();
    }

    pub(super) fn update_topology(&mut self) {
        self.schedule_at(self.now + UPDATE_INTERVAL, Event::UpdateTopology);
        let node_count = self.nodes.len();
        let ranks: Vec<_> = (0..node_count).map(|node| self.get_rank(node)).collect();
        let upstreams: Vec<_> = (0..node_count)
            .map(|node| self.choose_upstream(node, &ranks))
            .collect();
        let mut pairs = BTreeSet::new();
        for (first, second) in
            (0..node_count).flat_map(|a| (a + 1..node_count).map(move |b| (a, b)))
        {
            let kinds =
                [(first, second), (second, first)].map(|(a, b)| self.get_kind(a, b, &upstreams));
            let lateral_limit = self.config.network.lateral_probability * u64::MAX as f64;
            let is_needed = ranks[first].0 + ranks[second].0 == 0
                || kinds.contains(&LinkKind::Mesh)
                || upstreams[first] == Some(second)
                || upstreams[second] == Some(first)
                || (self.hash_pair(second, first + node_count) as f64) < lateral_limit;
            if is_needed && self.can_connect(first, second) {
                pairs.insert([first, second]);
            }
        }
        for link in self.network.links.keys().copied().collect::<Vec<_>>() {
            let nodes = self.network.links[&link].nodes;
            self.update_link(link, pairs.remove(&nodes), &upstreams);
        }
        for nodes in pairs {
            self.open_link(nodes, &upstreams);
        }
    }

    /// Orders confirmers, then other members, then the rest. A node's upstream has a lower rank.
    fn get_rank(&self, node: NodeId) -> (u8, NodeId) {
        let (chain, key) = (self.checker.chain(), &self.nodes[node].key);
        let is_member = !chain.membership().get_roles(key).is_empty();
        (
            u8::from(chain.confirmers().find_index(key).is_none()) + u8::from(!is_member),
            node,
        )
    }

    fn choose_upstream(&self, node: NodeId, ranks: &[(u8, NodeId)]) -> Option<NodeId> {
        let is_known = |other: NodeId| {
            let members = self.get_members(node);
            members.is_none_or(|set| set.members.contains(&self.nodes[other].key))
        };
        let candidates = (0..self.nodes.len())
            .filter(|&other| ranks[node].0 > 0 && ranks[other].0 < 2 && ranks[other] < ranks[node]);
        // A node that knows no candidate, such as a wiped founder, dials its configured addresses.
        let knows_candidate = candidates.clone().any(is_known);
        candidates
            .filter(|&other| self.can_connect(node, other) && (is_known(other) || !knows_candidate))
            .min_by_key(|other| self.hash_pair(node, *other))
    }

    fn hash_pair(&self, first: usize, second: usize) -> u64 {
        let values = [self.topology_seed, first as u64, second as u64];
        xxh3_64(values.map(u64::to_le_bytes).as_flattened())
    }

    pub(super) fn can_connect(&self, first: NodeId, second: NodeId) -> bool {
        let (first_node, second_node) = (&self.nodes[first], &self.nodes[second]);
        first_node.is_responsive()
            && second_node.is_responsive()
            && first_node.key != second_node.key
            && self.can_send(first, second)
            && self.can_send(second, first)
    }

    /// What `peer` is to `node`, according to the members that `node` knows.
    fn get_kind(&self, node: NodeId, peer: NodeId, upstreams: &[Option<NodeId>]) -> LinkKind {
        let Some(set) = self.get_members(node) else {
            return LinkKind::Lateral;
        };
        let is_confirmer = |node: NodeId| set.confirmers.contains(&self.nodes[node].key);
        if is_confirmer(node) && is_confirmer(peer) {
            LinkKind::Mesh
        } else if !set.members.contains(&self.nodes[peer].key) {
            LinkKind::Lateral
        } else if upstreams[node] == Some(peer) && !is_confirmer(node) {
            LinkKind::Upstream
        } else if upstreams[peer] == Some(node) {
            LinkKind::Downstream
        } else {
            LinkKind::Lateral
        }
    }

    fn update_link(&mut self, link: LinkId, is_needed: bool, upstreams: &[Option<NodeId>]) {
        let nodes = self.network.links[&link].nodes;
        let kinds = [0, 1].map(|end| self.get_kind(nodes[end], nodes[1 - end], upstreams));
        let Some(state) = self.network.links.get_mut(&link) else {
            return;
        };
        let previous_kinds = std::mem::replace(&mut state.kinds, kinds);
        if is_needed {
            state.closes_at = None;
        } else {
            let draw_time =
                || self.now + Duration::from_millis(self.random.random_range(LINK_TIMEOUTS_MS));
            if *state.closes_at.get_or_insert_with(draw_time) <= self.now {
                return self.close_link(link);
            }
        }
        for end in (0..2).filter(|end| kinds[*end] != previous_kinds[*end]) {
            self.report_link(link, nodes, end, kinds[end]);
        }
    }

    fn open_link(&mut self, nodes: [NodeId; 2], upstreams: &[Option<NodeId>]) {
        let kinds = [0, 1].map(|end| self.get_kind(nodes[end], nodes[1 - end], upstreams));
        let link = self.insert_link(nodes, kinds);
        for (end, kind) in kinds.into_iter().enumerate() {
            self.report_link(link, nodes, end, kind);
        }
    }

    fn report_link(&mut self, link: LinkId, nodes: [NodeId; 2], end: usize, kind: LinkKind) {
        let (node, peer) = (nodes[end], nodes[1 - end]);
        tracing::debug!(now = ?self.now, "{link:?} at node {node}: {peer} is {kind:?}");
        let has_wrong_key =
            self.config.defect == Some(Defect::WrongPeerKey) && !self.is_member(peer);
        let peer = self.nodes[if has_wrong_key {
            self.config.hub_count
        } else {
            peer
        }]
        .key;
        self.schedule_for(
            node,
            Duration::ZERO,
            ProcessEvent::Input(Input::LinkUp { link, peer, kind }),
        );
    }
}
