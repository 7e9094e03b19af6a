//! Has the heaviest side of an outage keep its order.
//!
//! A leader proposes its current order. If it began with its own side's tail, a heavier side would
//! execute its whole tail again. So it delays its first proposal until it has the heaviest anchors
//! that a confirmer reports. If fetching those takes longer than an election, that confirmer takes
//! over once its uplink has proved fast, and proposes at once.

use std::{cmp::Reverse, time::Duration};

use kumo_confirm::Confirmer;
use kumo_log::PublicKey;
use kumo_sync::replication::{Peer, Peers};

use crate::context::{
    Context,
    confirmers::{ConfirmerRole, is_linked_to_majority},
    storage::ChainStorage,
};

/// The wait for confirmers that have no link yet, per unit of the greatest known weight: about what
/// executing an entry again costs.
const LINK_WAIT_PER_WEIGHT: Duration = Duration::from_micros(2);
const MAX_LINK_WAIT: Duration = Duration::from_secs(3);
/// The wait for heavier anchors ends when no entry has been anchored for this long, and after
/// [`MAX_FETCH_WAIT`] in any case.
const FETCH_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FETCH_WAIT: Duration = Duration::from_secs(120);
/// A reported weight is rounded down to this many bits, so that few anchors change the status.
const REPORTED_WEIGHT_BITS: u32 = 8;
/// The weight that a leader must lack for the heaviest confirmer to displace it.
const MIN_TAKEOVER_WEIGHT: u64 = 8192;
/// The least time between two takeovers by one confirmer. It may reach too few others to win.
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(120);
/// How long a confirmer that has just reached a majority expects an election. Its camps would execute
/// the other sides' anchors in an order that is about to change, so they wait for checkpoints instead.
const ELECTION_WAIT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct PartitionMerge {
    first_proposal: FirstProposal,
    next_takeover_at: Duration,
    /// Since when this confirmer has been linked to a majority.
    majority_linked_at: Option<Duration>,
}

#[derive(Debug, Default)]
enum FirstProposal {
    /// This node has proposed nothing since it last led no majority.
    #[default]
    Pending,
    /// This node leads, and delays its first proposal.
    Waiting {
        started_at: Duration,
        progress_at: Duration,
        anchored_count: u64,
    },
    Finished,
}

impl PartitionMerge {
    /// Whether the leader delays its first proposal.
    pub fn is_waiting(&self) -> bool {
        matches!(self.first_proposal, FirstProposal::Waiting { .. })
    }

    /// Until when this confirmer expects an election.
    pub fn compute_election_deadline(&self) -> Duration {
        self.majority_linked_at
            .map_or(Duration::ZERO, |time| time + ELECTION_WAIT)
    }

    /// Records the end of this node's leadership. Returns whether it must displace a light leader.
    pub fn advance(&mut self, role: ConfirmerRole, context: &Context, machine: &Confirmer) -> bool {
        if !role.is_leader || !machine.has_quorum(context.env.now()) {
            self.first_proposal = FirstProposal::Pending;
        }
        let linked_at = self.majority_linked_at.unwrap_or(context.env.now());
        self.majority_linked_at =
            is_linked_to_majority(&context.storage, &context.peers).then_some(linked_at);
        let is_due = self.is_takeover_due(role, context, machine);
        if is_due {
            self.next_takeover_at = context.env.now() + TAKEOVER_INTERVAL;
        }
        is_due
    }

    /// Whether this node is the heaviest of a linked majority, and follows a much lighter leader.
    fn is_takeover_due(&self, role: ConfirmerRole, context: &Context, machine: &Confirmer) -> bool {
        let own_weight = compute_reported_weight(role, &context.storage);
        let chain = context.storage.chain();
        if own_weight < MIN_TAKEOVER_WEIGHT
            || context.env.now() < self.next_takeover_at
            || self.majority_linked_at.is_none()
            || !machine.is_current()
// A leader sends its packs to every follower that lacks the entries.
|| context.peers.may_share_slow_uplink()
        {
            return false;
        }
        // A leader with other checkpoints may have confirmed these anchors, or will report again.
        let leader_link = machine
            .leader()
            .and_then(|key| context.peers.find_link(&key));
        let leader_status = leader_link.and_then(|link| context.peers.get(link)?.status);
        let is_leader_light = leader_status.is_some_and(|status| {
            status.checkpoint_count == chain.checkpoint_count()
                && status.anchor_weight <= own_weight - MIN_TAKEOVER_WEIGHT
                // The weights of one side differ by their rounding, and by anchors in transit.
                && status.anchor_weight <= own_weight - own_weight / 32
        });
        is_leader_light && {
            let mut weights = list_confirmer_weights(&context.storage, &context.peers).into_iter();
            weights.all(|(key, weight)| {
                (weight, Reverse(key)) < (own_weight, Reverse(context.env.key()))
            })
        }
    }

    /// Whether the leader must delay its proposal for now.
    pub fn must_delay_proposal(&mut self, context: &mut Context) -> bool {
        let (now, graph) = (context.env.now(), context.storage.graph());
        let anchored_count = graph.counts().held - graph.counts().unanchored;
        let (started_at, progress_at) = match self.first_proposal {
            FirstProposal::Finished => return false,
            FirstProposal::Pending => (now, now),
            FirstProposal::Waiting {
                started_at,
                progress_at,
                anchored_count: previous_count,
            } => (
                started_at,
                if anchored_count > previous_count {
                    now
                } else {
                    progress_at
                },
            ),
        };
        let confirmers = graph.chain().confirmers();
        let weights = list_confirmer_weights(&context.storage, &context.peers);
        let own_weight = graph.get_max_anchor_weight();
        let max_weight = (weights.iter().map(|(_, weight)| *weight)).fold(own_weight, u64::max);

        let mut deadline = Duration::ZERO;
        if weights.len() + 1 < confirmers.keys.len() {
            let link_wait = LINK_WAIT_PER_WEIGHT * u32::try_from(max_weight).unwrap_or(u32::MAX);
            deadline = started_at + link_wait.min(MAX_LINK_WAIT);
        }
        if own_weight < max_weight {
            let fetch_deadline =
                (progress_at + FETCH_PROGRESS_TIMEOUT).min(started_at + MAX_FETCH_WAIT);
            deadline = deadline.max(fetch_deadline);
        }
        // A restored hub may have been trusted just before a peer with its lost checkpoints connected.
        if (context.peers.iter()).any(|(_, peer)| {
            peer.checkpoint_count() > context.storage.checkpoint_count() && !peer.is_diverged()
        }) {
            deadline = deadline.max(started_at + FETCH_PROGRESS_TIMEOUT);
        }
        if context.env.is_due(deadline) {
            self.first_proposal = FirstProposal::Finished;
            return false;
        }
        self.first_proposal = FirstProposal::Waiting {
            started_at,
            progress_at,
            anchored_count,
        };
        true
    }
}

/// The weight for this node's status. Only a confirmer's is of use.
pub(crate) fn compute_reported_weight(role: ConfirmerRole, storage: &ChainStorage) -> u64 {
    if !role.is_confirmer {
        return 0;
    }
    let weight = storage.graph().get_max_anchor_weight();
    let shift = (u64::BITS - weight.leading_zeros()).saturating_sub(REPORTED_WEIGHT_BITS);
    weight >> shift << shift
}

/// The weight that each linked confirmer reports. It counts as 0 if that confirmer lacks
/// checkpoints, since its anchors may be confirmed already.
fn list_confirmer_weights(storage: &ChainStorage, peers: &Peers) -> Vec<(PublicKey, u64)> {
    let confirmers = (peers.iter()).filter(|(_, peer)| storage.is_confirmer(&peer.key));
    let read_weight = |(_, peer): (_, &Peer)| {
        let status = peer.status?;
        let is_behind = status.checkpoint_count < storage.checkpoint_count();
        Some((peer.key, if is_behind { 0 } else { status.anchor_weight }))
    };
    confirmers.filter_map(read_weight).collect()
}
