//! The messages that two replicas exchange over a link.

use std::ops::Range;

use bytes::Bytes;
use kumo_chain::{Certificate, Checkpoint, Genesis};
use kumo_log::{
    DatabaseId, DecodeError, Domain, Hash, Keypair, LogId, PublicKey, Signature, codec,
};
use serde::{Deserialize, Serialize};

use super::compact_checkpoints;
use super::queries::{Query, QueryAnswer};
use crate::{snapshot::SnapshotMessage, topology::Lane};

/// The first byte of every encoded message.
pub const PROTOCOL_VERSION: u8 = 1;
/// The newest link protocol version. Version 1 has the messages up to `CompactCheckpoints`.
pub const LINK_PROTOCOL_VERSION: u8 = 2;

/// A larger message between confirmers takes the bulk lane, so that heartbeats overtake it.
const MAX_CONTROL_ENVELOPE_BYTES: usize = 16 << 10;

/// A message between two replicas.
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
    /// A signed message about a lost quorum, or no bytes to withdraw a report. Needs version 2.
    Recovery(Bytes),
    /// A batch of runs in a coded stream. Needs version 2.
    CodedBatch {
        /// The number of earlier batches in the stream. Index 0 starts a new one.
        index: u64,
        /// The codec's output, or no bytes to end the stream.
        bytes: Bytes,
    },
    /// The sender has discarded a `CodedBatch`, and has no stream. Needs version 2.
    StreamRefused,
    /// A certified checkpoint in a coded stream. Needs version 2.
    CodedCheckpoint {
        /// The number of earlier checkpoints in the stream. Index 0 starts a new one.
        index: u64,
        /// The checkpoint, with the codec's output in place of its pack. `None` ends the stream.
        item: Option<Box<CheckpointItem>>,
    },
    /// The checkpoint count that a lagging sender has yet to fetch. It precedes a `Status`. Needs version 2.
    UpstreamCheckpointCount(u64),
    /// Compares two nodes' confirmed chains. Needs version 2.
    ChainComparison(Bytes),
    /// A decision of the operator of the sending confirmer. Needs version 2.
    OperatorRequest(Bytes),
    /// The sender decodes a `CodedCheckpoint` more slowly than its pack would arrive. Needs version 2.
    PacksPreferred,
    /// Asks the nearest confirmer to read history. Needs version 2.
    Query(Query),
    /// The end of the `Query` with `nonce`. Needs version 2.
    Answer {
        /// The query's nonce.
        nonce: [u8; 16],
        /// `None` if no confirmer answered.
        answer: Option<QueryAnswer>,
    },
    /// Members in contact and the progress of merges, for operators. Needs version 2.
    Fleet(Bytes),
}

impl Message {
    /// Whether it answers a request that is served to members only.
    pub(super) fn has_member_data(&self) -> bool {
        matches!(
            self,
            Self::Pack(_)
                | Self::History(_)
                | Self::Snapshot(SnapshotMessage::Rows(_) | SnapshotMessage::OutcomeReply { .. })
        )
    }

    /// The lane that the message travels on. Order holds within a lane only.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Checkpoints(_)
            | Self::CompactCheckpoints(_)
            | Self::WantCompleted { .. }
            | Self::Batch(_)
            | Self::CodedBatch { .. }
            | Self::CodedCheckpoint { .. }
            | Self::OperatorRequest(_)
            | Self::Answer {
                answer: Some(_), ..
            }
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
        codec::encode(&(PROTOCOL_VERSION, compact.as_ref().unwrap_or(self))).into()
    }

    /// Parses the bytes of one message.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_within(bytes, codec::MemoryLimit::Default)
    }

    /// Like [`decode`](Self::decode), with the memory limit of the sender.
    pub fn decode_within(mut bytes: &[u8], limit: codec::MemoryLimit) -> Result<Self, DecodeError> {
        match codec::read_byte(&mut bytes)? {
            PROTOCOL_VERSION => match codec::decode_within("message", bytes, limit)? {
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

/// A request for a fresh, signed answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// Random, and new for each probe.
    pub nonce: [u8; 16],
    /// The member that must show that it may become a confirmer, or `None` to ask the nearest
    /// confirmer for a round trip through a majority.
    pub candidate: Option<PublicKey>,
}

/// A positive answer to a [`Probe`]. A negative one is silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    /// The request.
    pub probe: Probe,
    /// Who answers.
    pub signer: PublicKey,
    /// The signature of `probe` and of a tag, which is not sent, for the kind of answer.
    pub signature: Signature,
}

impl ProbeReply {
    /// Answers `probe` with `tag`.
    pub fn sign(keypair: &Keypair, database: &DatabaseId, probe: Probe, tag: &[u8]) -> Self {
        let message = [&codec::encode(&probe), tag].concat();
        let signature = keypair.sign(Domain::Probe, database, &message);
        Self {
            probe,
            signer: keypair.public_key(),
            signature,
        }
    }

    /// Whether the signature is `signer`'s, with `tag`.
    #[must_use]
    pub fn verify(&self, database: &DatabaseId, tag: &[u8]) -> bool {
        self.signer.verify(
            Domain::Probe,
            database,
            &[&codec::encode(&self.probe), tag].concat(),
            &self.signature,
        )
    }
}
