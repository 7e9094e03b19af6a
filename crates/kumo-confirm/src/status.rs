//! What a node can tell about the state of confirmation.

use std::{fmt, time::Duration};

use kumo_log::PublicKey;

use crate::{
    Confirmer,
    confirmer::{Peer, Role},
    election::is_election_quorum,
};

/// Why a confirmer is not part of a working majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// Enough confirmers are reachable, and are choosing a leader.
    Electing,
    /// Too few confirmers are reachable.
    NoMajority {
        /// The reachable confirmers, this one included.
        reachable_count: usize,
        /// The size of a majority.
        required_count: usize,
    },
    /// A majority is reachable, but too few of them are sure that their disks lost nothing.
    Recovering {
        /// The reachable confirmers that are `current`.
        current_count: usize,
        /// The size of a majority.
        required_count: usize,
        /// The confirmers that are not reachable.
        unreachable_count: usize,
    },
    /// The election needs this `recovering` node, which still looks for or fetches lost checkpoints.
    CatchingUp,
    /// Two certificates conflict.
    Halted,
}

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Electing => formatter.write_str("the confirmers are electing a leader"),
            Self::NoMajority {
                reachable_count,
                required_count,
            } => write!(
                formatter,
                "{reachable_count} of the {required_count} required confirmers are reachable"
            ),
            Self::Recovering {
                current_count,
                required_count,
                unreachable_count,
            } => write!(
                formatter,
                "{current_count} of the {required_count} required confirmers are current; \
                 reconnect the {unreachable_count} unreachable ones, or run `kumo confirmer \
                 trust-disk` on recovering confirmers whose disks are intact"
            ),
            Self::CatchingUp => formatter.write_str(
                "this hub may have lost checkpoints, and waits for a peer to supply them; if no \
                 peer has any, run `kumo confirmer trust-disk`",
            ),
            Self::Halted => formatter.write_str(
                "two certificates conflict: a majority of confirmers lost durable state",
            ),
        }
    }
}

impl Confirmer {
    /// Whether this node is a confirmer of the newest epoch that it knows, and has not halted.
    pub fn is_confirmer(&self) -> bool {
        self.own_index.is_some()
    }

    /// Whether this node is sure that it has forgotten no vote. Otherwise it is `recovering`.
    pub fn is_current(&self) -> bool {
        self.acceptor.is_current()
    }

    /// Whether this node is the leader.
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leading(_))
    }

    /// The leader that this confirmer follows, which may be itself.
    pub fn leader(&self) -> Option<PublicKey> {
        let session = self.follower.session.as_ref()?;
        let index = session.ballot.confirmer;
        let is_working = match self.role {
            Role::Leading(_) => true,
            Role::Waiting { .. } => Some(index) != self.own_index,
            Role::PreVoting(_) | Role::Electing(_) => false,
        };
        self.confirmers
            .keys
            .get(usize::from(index))
            .copied()
            .filter(|_| is_working)
    }

    /// When this confirmer last had evidence of a leader with a majority.
    pub fn quorum_seen_at(&self) -> Option<Duration> {
        self.quorum_seen_at.filter(|_| self.is_confirmer())
    }

    /// Whether that was within the election timeout.
    pub fn has_quorum(&self, now: Duration) -> bool {
        let timeout = match self.is_leader() {
            true => self.timing.get_reply_timeout(),
            false => self.timing.get_election_timeout(),
        };
        self.quorum_seen_at()
            .is_some_and(|seen_at| now < seen_at + timeout)
    }

    /// Why this confirmer confirms nothing, or `None` if it has a quorum or is no confirmer.
    pub fn get_wait_reason(&self, now: Duration) -> Option<WaitReason> {
        if self.is_halted {
            return Some(WaitReason::Halted);
        }
        if !self.is_confirmer() || self.has_quorum(now) {
            return None;
        }
        let are_current = || {
            self.get_reachable_peers(now)
                .map(|(_, is_current)| is_current)
        };
        let (reachable_count, required_count) = (are_current().count(), self.confirmers.majority());
        let current_count = are_current().filter(|is_current| *is_current).count();
        Some(if is_election_quorum(&self.confirmers, are_current()) {
            match self.is_catching_up && current_count < required_count {
                true => WaitReason::CatchingUp,
                false => WaitReason::Electing,
            }
        } else if reachable_count < required_count {
            WaitReason::NoMajority {
                reachable_count,
                required_count,
            }
        } else {
            WaitReason::Recovering {
                current_count,
                required_count,
                unreachable_count: self.confirmers.keys.len() - reachable_count,
            }
        })
    }

    /// The index of each reachable confirmer, and whether it is `current`.
    fn get_reachable_peers(&self, now: Duration) -> impl Iterator<Item = (u8, bool)> {
        let timeout = self.timing.get_election_timeout();
        self.get_all_indexes().filter_map(move |index| {
            if Some(index) == self.own_index {
                return Some((index, self.is_current()));
            }
            let Peer {
                heard_at,
                is_current,
            } = *self.peers.get(&index)?;
            (now < heard_at + timeout).then_some((index, is_current))
        })
    }
}
