//! The messages that move snapshots.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kumo_chain::{CertifiedSnapshot, EpochProof, ManifestSignature};
use kumo_log::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::BaseReport;
use crate::topology::Lane;

/// A message about snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// A confirmer's signature of a manifest that it computed, for the other confirmers.
    Signature(ManifestSignature),
    /// Announces a certified snapshot. Unless `supply` is `Unavailable`, it replaces the last offer.
    Offer {
        /// The snapshot.
        snapshot: Arc<CertifiedSnapshot>,
        /// What the sender can do for the receiver.
        supply: Supply,
    },
    /// Asks for these chunks, instead of those that the last request still has outstanding.
    ChunkRequest(Vec<Hash>),
    /// One compressed chunk.
    Chunk {
        /// The hash of its content.
        hash: Hash,
        /// Its bytes.
        bytes: Bytes,
    },
    /// The sender lacks a requested chunk, and has dropped the request.
    ChunksRefused,
    /// From a confirmer to a device that lacks membership changes.
    Members(MemberUpdate),
    /// As `ChunkRequest`, but the receiver may answer with `Rows` instead of row chunks.
    RowRequest(RowRequest),
    /// The next piece of a row stream.
    Rows(RowPiece),
    /// Lets the sender of a row stream continue.
    RowsDecoded {
        /// The stream.
        stream_id: u32,
        /// The size of all its pieces that are decoded.
        byte_count: u64,
    },
    /// The snapshots that these members have, on the way to every confirmer.
    BaseReports(Vec<(PublicKey, BaseReport)>),
}

/// A request for chunks, with what a row stream may rely on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRequest {
    /// Distinguishes the pieces that answer this request from those of earlier ones.
    pub stream_id: u32,
    /// The checkpoint count of the snapshot.
    pub checkpoint_count: u64,
    /// The checkpoint count of a snapshot that the requester stores, or 0.
    pub base_count: u64,
    /// The chunks.
    pub hashes: Vec<Hash>,
    /// A chunk of which the requester has the first rows, and their number.
    pub partial_chunk: Option<(Hash, u32)>,
}

/// Consecutive rows of one chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRange {
    /// The chunk's hash.
    pub chunk: Hash,
    /// The indexes of the rows in it.
    pub indexes: std::ops::Range<u32>,
}

/// Rows that are coded with the model which the earlier pieces of their stream left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowPiece {
    /// The `stream_id` of the request.
    pub stream_id: u32,
    /// The rows.
    pub rows: RowRange,
    /// Whether they are the last of their chunk.
    pub is_chunk_end: bool,
    /// The rows of the requester's snapshot that they are coded against.
    pub base_rows: Option<RowRange>,
    /// The output of the row encoder.
    pub bytes: Bytes,
}

/// Differences between the current members and those in the receiver's last checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberUpdate {
    /// A checkpoint count at which the members are these.
    pub checkpoint_count: u64,
    /// One proof for each earlier epoch. They show that the sender is a confirmer.
    pub epoch_proofs: Vec<EpochProof>,
    /// The keys that have become members.
    pub added: BTreeSet<PublicKey>,
    /// Every key that has been removed.
    pub removed: BTreeSet<PublicKey>,
}

impl SnapshotMessage {
    /// The lane that the message travels on.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Chunk { .. } | Self::Rows(_) | Self::BaseReports(_) | Self::ChunksRefused => {
                Lane::Bulk
            }
            _ => Lane::Control,
        }
    }
}

/// What the sender of an offer can do for its receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Supply {
    /// Nothing: the offer only shows which snapshot is certified.
    Unavailable,
    /// It supplies the chunks on request.
    Available,
    /// The same, and it sends none of the snapshot's checkpoints, because it lacks them or they are
    /// larger than the snapshot.
    Recommended,
    /// As `Recommended`, but it is still downloading the chunks, and passes each on as it arrives.
    Forwarded,
}
