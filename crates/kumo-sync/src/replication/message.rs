//! The messages that two replicas exchange over a link.

use std::ops::Range;

use bytes::Bytes;
use kumo_chain::{Certificate, Checkpoint, Genesis};
use kumo_log::{
    DatabaseId, DecodeError, Domain, Hash, Keypair, LogId, PublicKey, Signature, codec,
};
use serde::{Deserialize, Serialize};

use super::{Probe, ProbeReply, Topic, compact_checkpoints};
use crate::{snapshot::SnapshotMessage, topology::Lane};

/// The first byte of every encoded message.
pub const MESSAGE_FORMAT_VERSION: u8 = 1;

/// A larger message between confirmers takes the bulk lane, so that heartbeats overtake it.
const MAX_CONTROL_ENVELOPE_BYTES: usize = 16 << 10;

/// A message between two replicas.
///
/// Bundles store `Genesis`, `Checkpoints`, `Batch` and `CompactCheckpoints`, so their variant indexes never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Sent when a link opens, and when the peer needs to know of a change.
    Status(Status),
    /// The first record, for a peer that lacks it.
    Genesis(Genesis),
    /// Asks for every checkpoint from `first_index` on, present and future.
    Subscribe {
        /// The subscriber's checkpoint count.
        first_index: u64,
        /// Whether packs may omit the entries that the subscriber is known to store.
        allows_partial_packs: bool,
    },
    /// Ends a subscription.
    Unsubscribe,
    /// Consecutive certified checkpoints.
    Checkpoints(Vec<CheckpointItem>),
    /// Unconfirmed entries that the sender can supply.
    Have(Vec<LogRange>),
    /// Asks for unconfirmed entries.
    Want {
        /// Increases with each request on the link.
        sequence: u64,
        /// The requested entries.
        ranges: Vec<LogRange>,
    },
    /// Follows the last batch for every `Want` up to `sequence`.
    WantCompleted {
        /// The last completed request.
        sequence: u64,
        /// What the sender can now supply of the requested logs.
        ranges: Vec<LogRange>,
    },
    /// An encoded batch of signed runs.
    Batch(Bytes),
    /// A message of the confirmation protocol.
    Confirmer(Envelope),
    /// Asks a confirmer for the pack, with this hash, of a checkpoint that it accepted.
    PackRequest(Hash),
    /// The answer to a `PackRequest`.
    Pack(Bytes),
    /// Asks confirmers, or one member, for a fresh signed answer.
    Probe(Probe),
    /// The answer to a `Probe`.
    ProbeReply(ProbeReply),
    /// Asks for past checkpoints with these indexes.
    HistoryRequest(Range<u64>),
    /// The answer to a `HistoryRequest`: consecutive checkpoints up to its end, or none.
    History(Vec<CheckpointItem>),
    /// A message about snapshots.
    Snapshot(SnapshotMessage),
    /// A smaller encoding of `Checkpoints`. [`Self::encode`] chooses it, and [`Self::decode`] expands it.
    CompactCheckpoints(Bytes),
    /// A batch of runs in a coded stream.
    CodedBatch {
        /// The number of earlier batches in the stream. Index 0 starts a new one.
        index: u64,
        /// The codec's output, or no bytes to end the stream.
        bytes: Bytes,
    },
    /// The sender has discarded a `CodedBatch`, and has no stream.
    StreamRefused,
    /// A certified checkpoint in a coded stream.
    CodedCheckpoint {
        /// The number of earlier checkpoints in the stream. Index 0 starts a new one.
        index: u64,
        /// The checkpoint, with the codec's output in place of its pack. `None` ends the stream.
        item: Option<Box<CheckpointItem>>,
    },
    /// The checkpoint count that a lagging sender has yet to fetch. It precedes a `Status`.
    UpstreamCheckpointCount(u64),
    /// The sender decodes a `CodedCheckpoint` more slowly than its pack would arrive.
    PacksPreferred,
    /// A [`TopicMessage`](super::TopicMessage).
    Topic {
        /// The type of `body`.
        topic: Topic,
        /// Whether it travels on the bulk lane.
        is_bulk: bool,
        /// The encoded message.
        body: Bytes,
    },
    /// Whether the sending confirmer relies on the receiver to push its batches to the other confirmers.
    ForwardBatches(bool),
    /// Consecutive certified checkpoints, for a thin link.
    MergedCheckpoints(MergedCheckpoints),
}

impl Message {
    /// Whether it answers a request that is served to members only.
    pub(super) fn has_member_data(&self) -> bool {
        matches!(
            self,
            Self::Pack(_) | Self::History(_) | Self::Snapshot(SnapshotMessage::Rows(_))
        )
    }

    /// The lane that the message travels on. Order holds within a lane only.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Checkpoints(_)
            | Self::CompactCheckpoints(_)
            | Self::MergedCheckpoints(_)
            | Self::WantCompleted { .. }
            | Self::Batch(_)
            | Self::CodedBatch { .. }
            | Self::CodedCheckpoint { .. }
            | Self::Topic { is_bulk: true, .. }
            | Self::Pack(_) => Lane::Bulk,
            Self::History(items) if !items.is_empty() => Lane::Bulk,
            Self::Confirmer(Envelope::Direct(body) | Envelope::Relayed { body, .. })
                if body.len() > MAX_CONTROL_ENVELOPE_BYTES =>
            {
                Lane::Bulk
            }
            Self::Snapshot(message) => message.lane(),
            _ => Lane::Control,
        }
    }

    /// The message's bytes.
    pub fn encode(&self) -> Bytes {
        let compact = match self {
            Self::Checkpoints(items) => compact_checkpoints::encode(items),
            _ => None,
        };
        let compact = compact.map(Self::CompactCheckpoints);
        codec::encode(&(MESSAGE_FORMAT_VERSION, compact.as_ref().unwrap_or(self))).into()
    }

    /// Parses the bytes of one message.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_within(bytes, codec::MemoryLimit::Default)
    }

    /// Like [`decode`](Self::decode), with the memory limit of the sender.
    pub fn decode_within(mut bytes: &[u8], limit: codec::MemoryLimit) -> Result<Self, DecodeError> {
        match codec::read_byte(&mut bytes)? {
            MESSAGE_FORMAT_VERSION => match codec::decode_within("message", bytes, limit)? {
                Self::CompactCheckpoints(bytes) => {
                    compact_checkpoints::decode(&bytes).map(Self::Checkpoints)
                }
                message => Ok(message),
            },
            version => Err(DecodeError::UnsupportedVersion {
                format: "message",
                version: version.into(),
            }),
        }
    }
}

/// What a node has, and how near it is to a confirmer majority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether the node lacks the genesis record.
    pub needs_genesis: bool,
    /// Whether the node has yet to catch up for the first time, or after losing data. Always set
    /// for a non-member, which is told no counts.
    pub is_catching_up: bool,
    /// The number of checkpoints that the node holds.
    pub checkpoint_count: u64,
    /// The index from which it can supply checkpoints.
    pub first_checkpoint_index: u64,
    /// On a confirmer, the greatest weight of an unconfirmed anchor, rounded down.
    pub anchor_weight: u64,
    /// The number of links between the node and a confirmer that has a majority.
    pub quorum_distance: Option<u8>,
    /// That confirmer's leader.
    pub leader: Option<PublicKey>,
    /// Whether the node is a confirmer with a link to that leader.
    pub has_leader_link: bool,
    /// Whether the receiver is a removed member, which gets no checkpoint that would show it.
    pub is_receiver_removed: bool,
    /// On a confirmer, its epoch, once it durably has every checkpoint before that.
    pub complete_history_epoch: Option<u64>,
    /// Whether a majority of confirmers, this node included, has reported that epoch.
    pub is_history_replicated: bool,
}

/// One checkpoint and its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointItem {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// Its pack.
    pub pack: Bytes,
    /// Whether `pack` omits logs whose entries the receiver stores.
    pub is_partial: bool,
    /// Verifies this checkpoint and the earlier ones of its epoch.
    pub certificate: Option<Certificate>,
}

/// Checkpoints without the values that follow from the receiver's chain, in a coded stream of one link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergedCheckpoints {
    /// The number of earlier messages in the stream. Index 0 starts a new one.
    pub stream_index: u64,
    /// The index of the first checkpoint.
    pub first_index: u64,
    /// Its parent.
    pub parent: Hash,
    /// The checkpoint of each entry, and the cuts, effects and certificates, compressed.
    pub layout: Bytes,
    /// The codec's output for one slice per log.
    pub entries: Bytes,
}

/// Consecutive entries of one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRange {
    /// The log.
    pub log: LogId,
    /// The entries' indexes.
    pub indexes: Range<u64>,
}

/// A confirmer's message to another, which a third may relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Envelope {
    /// From the link's peer, which TLS authenticates, to the receiver.
    Direct(Bytes),
    /// Signed by `sender`.
    Relayed {
        /// The author.
        sender: PublicKey,
        /// The final receiver.
        recipient: PublicKey,
        /// The encoded message.
        body: Bytes,
        /// The signature of `recipient` and `body`.
        signature: Signature,
    },
}

impl Envelope {
    /// Signs `body` so that another confirmer can relay it to `recipient`.
    pub fn sign(
        keypair: &Keypair,
        database: &DatabaseId,
        recipient: PublicKey,
        body: Bytes,
    ) -> Self {
        let message = [&recipient.0[..], &body].concat();
        let signature = keypair.sign(Domain::ConfirmerMessage, database, &message);
        Self::Relayed {
            sender: keypair.public_key(),
            recipient,
            body,
            signature,
        }
    }

    /// Returns the author and body of an envelope that arrived from `peer`, if it is authentic.
    pub fn open(self, database: &DatabaseId, peer: PublicKey) -> Option<(PublicKey, Bytes)> {
        match self {
            Self::Direct(body) => Some((peer, body)),
            Self::Relayed {
                sender,
                recipient,
                body,
                signature,
            } => {
                let message = [&recipient.0[..], &body].concat();
                let is_signed =
                    sender.verify(Domain::ConfirmerMessage, database, &message, &signature);
                is_signed.then_some((sender, body))
            }
        }
    }
}
