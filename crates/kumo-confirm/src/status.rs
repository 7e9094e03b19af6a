//! What a node can tell about the state of confirmation.

use std::time::Duration;

use kumo_log::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{Confirmer, DiskState, QuorumError, confirmer::Role};

/// Why a confirmer is not part of a working majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WaitReason {
    /// Enough confirmers are reachable, and are choosing a leader.
    Electing,
    /// The reachable confirmers cannot elect a leader.
    NoQuorum(QuorumError),
    /// The election needs this `recovering` node, which still looks for or fetches checkpoints.
    CatchingUp,
    /// Two certificates conflict.
    Halted,
    /// A certificate has a vote of this node that its process does not remember.
    Reverted,
}

/// One process of a confirmer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessState {
    /// The process's nonce.
    pub nonce: u64,
    /// What it knows about its disk.
    pub disk_state: DiskState,
}

impl Confirmer {
    /// This process.
    pub fn process_state(&self) -> ProcessState {
        ProcessState {
            nonce: self.nonce,
            disk_state: self.disk_state(),
        }
    }

    /// Whether this node is a confirmer of the newest epoch that it knows, and has not halted.
    pub fn is_confirmer(&self) -> bool {
        self.own_index.is_some()
    }

    /// Whether this process has stopped voting.
    pub fn is_halted(&self) -> bool {
        self.halt_reason.is_some()
    }

    /// Whether this node is sure that it has forgotten no vote. Otherwise it is `recovering`.
    pub fn is_current(&self) -> bool {
        self.acceptor.is_current()
    }

    /// What this node knows about its disk.
    pub fn disk_state(&self) -> DiskState {
        self.acceptor.disk_state()
    }

    /// Whether the outstanding [`Output::Persist`](crate::Output::Persist) makes this node `current`.
    pub fn is_ending_recovery(&self) -> bool {
        self.acceptor.is_ending_recovery()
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
        if self.halt_reason.is_some() {
            return self.halt_reason;
        }
        if !self.is_confirmer() || self.has_quorum(now) {
            return None;
        }
        let states = self
            .list_processes(now)
            .into_iter()
            .flatten()
            .map(|process| process.disk_state);
        let current_count = states
            .clone()
            .filter(|state| *state == DiskState::Current)
            .count();
        Some(match self.get_quorum_rule().check_quorum(states) {
            Err(error) => WaitReason::NoQuorum(error),
            Ok(()) if self.is_catching_up && current_count < self.confirmers.majority() => {
                WaitReason::CatchingUp
            }
            Ok(()) => WaitReason::Electing,
        })
    }

    /// The process of each confirmer by its index, or `None` if it has not been heard recently.
    pub fn list_processes(&self, now: Duration) -> Vec<Option<ProcessState>> {
        let timeout = self.timing.get_election_timeout();
        let get_state = |index| {
            if Some(index) == self.own_index {
                return Some(self.process_state());
            }
            let peer = self.peers.get(&index)?;
            (now < peer.heard_at + timeout).then_some(peer.process)
        };
        self.get_all_indexes().map(get_state).collect()
    }
}
