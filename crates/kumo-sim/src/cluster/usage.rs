//! What each node of a cluster with [`Resources`](crate::Resources) has computed, sent and stored.

use std::collections::BTreeSet;
use std::time::Duration;

use kumo_log::work::WorkCounts;
use kumo_order::{EntryCounts, reference::Lengths};
use kumo_sync::replication::Message;
use kumo_sync::topology::Lane;

use super::{Cluster, NodeId};

/// The totals and peaks of one node.
#[derive(Clone, Debug, Default)]
pub(crate) struct NodeUsage {
    /// The work of all its threads.
    pub work: WorkCounts,
    /// The entries that its view has executed, or whose writes it has repeated.
    pub applied_count: u64,
    pub max_core_step: Duration,
    /// The spilled blocks that its core thread has decoded.
    pub core_block_count: u64,
    /// The longest wait of a control message to another hub in its uplink's queue.
    pub max_control_delay: Duration,
    /// The bulk bytes that this hub has sent to other hubs.
    pub mesh_bytes: u64,
    /// The bytes of unconfirmed entries that this hub has sent to camps.
    pub tentative_bytes: u64,
    /// The entries that this hub stored before any other hub.
    pub intake_count: u64,
    /// The most of them in one step.
    pub max_intake_step: u64,
    /// The most entries that this hub has stored and no node had confirmed.
    pub max_tail_count: u64,
    /// The counts of its graph after its last step.
    last_counts: EntryCounts,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Usage {
    pub nodes: Vec<NodeUsage>,
    /// The greatest length of each log on any hub.
    hub_lengths: Lengths,
}

impl Usage {
    pub fn new(node_count: usize) -> Self {
        Self {
            nodes: vec![NodeUsage::default(); node_count],
            hub_lengths: Lengths::new(),
        }
    }
}

impl Cluster {
    /// Updates the intake and the tail of `node`, if it is a hub.
    pub(super) fn record_stored_entries(&mut self, node: NodeId) {
        let process = self.nodes[node].process.as_ref();
        let graph = process.and_then(|process| process.replica.storage().graph());
        let Some(graph) = graph.filter(|_| node < self.config.hub_count) else {
            return;
        };
        let usage = &mut self.usage.nodes[node];
        if std::mem::replace(&mut usage.last_counts, graph.counts()) == graph.counts() {
            return;
        }
        let (mut tail_count, mut new_count) = (0, 0);
        for (log, _, lengths) in graph.iter_logs() {
            let confirmed_length = self.checker.chain().get_log_length(&log);
            let hub_length = self.usage.hub_lengths.entry(log).or_default();
            tail_count += lengths.stored.saturating_sub(confirmed_length);
            new_count += (lengths.stored).saturating_sub(confirmed_length.max(*hub_length));
            *hub_length = lengths.stored.max(*hub_length);
        }
        usage.intake_count += new_count;
        usage.max_intake_step = usage.max_intake_step.max(new_count);
        usage.max_tail_count = usage.max_tail_count.max(tail_count);
    }

    pub(super) fn record_sent_message(
        &mut self,
        sender: NodeId,
        receiver: NodeId,
        lane: Lane,
        bytes: &[u8],
    ) {
        if lane == Lane::Control || sender >= self.config.hub_count {
            return;
        }
        let usage = &mut self.usage.nodes[sender];
        if receiver < self.config.hub_count {
            usage.mesh_bytes += bytes.len() as u64;
        } else if let Ok(Message::Batch(_) | Message::CodedBatch { .. }) = Message::decode(bytes) {
            usage.tentative_bytes += bytes.len() as u64;
        }
    }

    /// The number of other hubs to which `hub` has an open link.
    pub(crate) fn count_linked_hubs(&self, hub: NodeId) -> usize {
        let pairs = self.network.links.values().map(|link| link.nodes);
        let peers = pairs.filter(|nodes| nodes.contains(&hub));
        let peers = peers.map(|nodes| nodes[usize::from(nodes[0] == hub)]);
        BTreeSet::from_iter(peers.filter(|peer| *peer < self.config.hub_count)).len()
    }
}
