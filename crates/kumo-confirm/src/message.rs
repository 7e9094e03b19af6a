//! Messages between confirmers.

use std::{ops::Deref, sync::Arc, time::Duration};

use kumo_chain::{Ballot, Certificate, Checkpoint};
use kumo_log::{Hash, Signature};
use serde::{Deserialize, Serialize};

use crate::{DiskState, ProbeId};

/// A checkpoint with its hash. It serializes as the checkpoint alone, and cloning is O(1).
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Checkpoint")]
pub struct HashedCheckpoint {
    hash: Hash,
    checkpoint: Arc<Checkpoint>,
}

impl HashedCheckpoint {
    /// The checkpoint's hash.
    pub fn hash(&self) -> Hash {
        self.hash
    }
}

impl From<Checkpoint> for HashedCheckpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        Self {
            hash: checkpoint.compute_hash(),
            checkpoint: Arc::new(checkpoint),
        }
    }
}

impl From<HashedCheckpoint> for Checkpoint {
    fn from(hashed: HashedCheckpoint) -> Self {
        Arc::unwrap_or_clone(hashed.checkpoint)
    }
}

impl Deref for HashedCheckpoint {
    type Target = Checkpoint;

    fn deref(&self) -> &Checkpoint {
        &self.checkpoint
    }
}

impl Serialize for HashedCheckpoint {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.checkpoint.serialize(serializer)
    }
}

impl PartialEq for HashedCheckpoint {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for HashedCheckpoint {}

impl std::hash::Hash for HashedCheckpoint {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.hash.hash(hasher);
    }
}

/// Ranks accepted chains of one epoch: by ballot, then by length.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The ballot in which the chain was accepted.
    pub ballot: Ballot,
    /// The number of checkpoints in the chain, certified ones included.
    pub length: u64,
}

/// How far a chain reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainSize {
    /// The number of its checkpoints.
    pub checkpoint_count: u64,
    /// The number of their entries.
    pub confirmed_length: u64,
}

/// What a leader took over from earlier ballots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Adoption {
    /// The length of the adopted chain. No shorter chain is accepted in the ballot.
    pub length: u64,
    /// The confirmer index and nonce of each process whose promise arrived before validation began.
    pub named_processes: Vec<(u8, u64)>,
}

/// One message. The driver authenticates its sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The sender's epoch. The body is ignored in any other epoch.
    pub epoch: u64,
    /// The length of the sender's certified chain.
    pub checkpoint_count: u64,
    /// The nonce of the sender's process.
    pub nonce: u64,
    /// What the sender knows about its disk.
    pub disk_state: DiskState,
    /// The sender's clock. A reply returns it as `echo`.
    pub sent_at: Duration,
    /// The content.
    pub body: Body,
}

/// The content of a [`Message`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// Asks whether the recipient would take part in an election. It changes no durable state.
    PreVote {
        /// The size of the sender's accepted chain.
        accepted_size: ChainSize,
    },
    /// Answers `PreVote`.
    PreVoteReply {
        /// The nonce of the process that asked.
        candidate_nonce: u64,
        /// The request's `sent_at`.
        echo: Duration,
        /// Whether the sender has no working leader and knows of no longer chain than the candidate's.
        is_granted: bool,
        /// The round of the sender's promise.
        round: u64,
    },
    /// Asks for a promise.
    Elect {
        /// The candidate's ballot.
        ballot: Ballot,
    },
    /// States that the sender durably promised to accept nothing below `ballot`.
    Promise {
        /// The promised ballot.
        ballot: Ballot,
        /// The rank of the sender's accepted chain.
        accepted: Position,
        /// The part of that chain after the sender's certified chain.
        checkpoints: Vec<HashedCheckpoint>,
    },
    /// Asks the processes that promised whether `ballot` is still their promise.
    Validate {
        /// The candidate's ballot.
        ballot: Ballot,
    },
    /// Answers `Validate`. It counts only with the nonce of the process that promised.
    Validated {
        /// The sender's promise.
        ballot: Ballot,
    },
    /// Proposes the adopted chain or an extension of it. Without checkpoints, it is a heartbeat.
    Propose {
        /// The leader's ballot.
        ballot: Ballot,
        /// The chain that the ballot starts with.
        adoption: Adoption,
        /// The length of the leader's chain.
        length: u64,
        /// Consecutive checkpoints that the recipient may lack.
        checkpoints: Vec<HashedCheckpoint>,
        /// Whether signatures of the recipient were lost and must be sent again.
        requests_signatures: bool,
    },
    /// Answers `Propose`, and acknowledges durably accepted checkpoints.
    Acknowledge {
        /// The leader's ballot.
        ballot: Ballot,
        /// The `sent_at` of the newest `Propose` received.
        echo: Duration,
        /// Whether the sender may sign in this ballot.
        is_voter: bool,
        /// The length up to which the sender has received the leader's chain.
        received_length: u64,
        /// The length up to which it has sent signatures.
        signed_length: u64,
        /// Its signatures of the votes for the last indexes below `signed_length`, by ascending index.
        signatures: Vec<Signature>,
    },
    /// Refuses a ballot below the sender's promise.
    Reject {
        /// The sender's promise.
        promise: Ballot,
        /// Whether the owner of that ballot has been silent for the election timeout.
        is_abandoned: bool,
    },
    /// Announces a certificate.
    Certified(Certificate),
    /// Asks for a `ProbeReply`.
    Probe(ProbeId),
    /// Shows that the sender was reachable after the probe began.
    ProbeReply(ProbeId),
    /// Tells a sender in an earlier epoch of the longer chain, through the message's header.
    NewerEpoch,
    /// States that the sender gave its ballot up, so that no confirmer waits for a timeout.
    Resign {
        /// The ballot of the former candidate or leader.
        ballot: Ballot,
    },
    /// States that a majority answers the leader late, so that a better connected follower may take over.
    SlowLinks {
        /// The leader's ballot.
        ballot: Ballot,
        /// The mean time since the leader sent the newest message that a majority had answered.
        reply_age: Duration,
    },
    /// Replaces a `Promise` while it waits for a slow disk or an earlier copy is in transit, so that the candidate keeps waiting.
    PromisePending {
        /// The candidate's ballot.
        ballot: Ballot,
    },
}
