//! Delays the first proposal after an outage, so that the heaviest side keeps its order.
//!
//! A leader proposes its current order. If it began with its own side's tail, a heavier side would
//! execute its whole tail again. So it first fetches the heaviest anchors that a confirmer reports.
//! Confirmers need those entries anyway before they can acknowledge them.

use std::time::Duration;

use crate::Replica;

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

#[derive(Debug, Default)]
pub(crate) enum Healing {
    /// This node has proposed nothing since it last led no majority.
    #[default]
    Pending,
    /// This node leads, and withholds its first proposal.
    Waiting {
        started_at: Duration,
        progress_at: Duration,
        anchored_count: u64,
    },
    Finished,
}

impl Replica {
    /// The weight for this node's status. Only a confirmer's is of use.
    pub(crate) fn compute_reported_weight(&self) -> u64 {
        let graph = self
            .storage
            .graph()
            .filter(|_| self.confirmation.is_confirmer());
        let weight = graph.map_or(0, |graph| graph.get_max_anchor_weight());
        let shift = (u64::BITS - weight.leading_zeros()).saturating_sub(REPORTED_WEIGHT_BITS);
        weight >> shift << shift
    }

    /// Notes the end of this node's leadership, and has a waiting leader try again.
    pub(crate) fn advance_healing(&mut self) {
        let is_leader = self.confirmation.get_leader() == Some(self.key);
        // A leader may lose its quorum for a moment and keep its ballot, so it must try again too.
        if matches!(self.healing, Healing::Waiting { .. }) {
            self.confirmation.has_new_entries = true;
        }
        if !is_leader || !self.confirmation.has_quorum(self.now()) {
            self.healing = Healing::Pending;
        }
    }

    /// Whether the leader must withhold its proposal for now.
    pub(crate) fn must_delay_proposal(&mut self) -> bool {
        let (now, Some(graph)) = (self.now(), self.storage.graph()) else {
            return false;
        };
        let anchored_count = graph.counts().held - graph.counts().unanchored;
        let (started_at, progress_at) = match self.healing {
            Healing::Finished => return false,
            Healing::Pending => (now, now),
            Healing::Waiting {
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
        let weights: Vec<u64> = (self.peers.iter())
            .filter(|(_, peer)| confirmers.find_index(&peer.key).is_some())
            .filter_map(|(_, peer)| peer.status)
            // The anchors of a confirmer that lacks checkpoints may be confirmed already.
            .map(
                |status| match status.checkpoint_count >= self.get_checkpoint_count() {
                    true => status.anchor_weight,
                    false => 0,
                },
            )
            .collect();
        let own_weight = graph.get_max_anchor_weight();
        let max_weight = weights.iter().copied().fold(own_weight, u64::max);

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
        if self.is_due(deadline) {
            self.healing = Healing::Finished;
            return false;
        }
        self.healing = Healing::Waiting {
            started_at,
            progress_at,
            anchored_count,
        };
        true
    }
}
