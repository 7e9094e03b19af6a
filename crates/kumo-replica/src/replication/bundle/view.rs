//! The records with which a bundle carries a whole view: a certified snapshot and its chunks.

use std::sync::Arc;

use bytes::Bytes;
use kumo_log::{Hash, codec};
use kumo_sync::snapshot::SharedSnapshot;
use serde::{Deserialize, Serialize};

/// Starts a batch without runs that has a [`ViewRecord`], in version 1. Releases up to 0.4.0 import it as an empty batch.
pub(super) const VIEW_PREFIX: &[u8] = b"\x01\x00view\x01";

/// One part of a view. The parts precede the bundle's checkpoints, in this order.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ViewRecord {
    Start {
        /// The index of the bundle's first checkpoint. A chain that reaches it does not need the view.
        first_index: u64,
        snapshot: SharedSnapshot,
    },
    Chunk {
        hash: Hash,
        bytes: Bytes,
    },
    End,
}

/// A snapshot whose chunks and later history the node keeps until the last clone is dropped.
pub(crate) type PinnedSnapshot = Arc<SharedSnapshot>;

/// The progress of a view's export.
#[derive(Clone, Debug)]
pub(super) struct ViewCursor {
    pub snapshot: PinnedSnapshot,
    first_index: u64,
    record_count: usize,
    is_finished: bool,
}

impl ViewCursor {
    pub fn new(snapshot: PinnedSnapshot, first_index: u64) -> Self {
        Self {
            snapshot,
            first_index,
            record_count: 0,
            is_finished: false,
        }
    }

    /// Encodes the next record. An unreadable chunk ends the view early, because the bundle must still carry the writes.
    pub fn encode_next(&mut self, read_chunk: impl FnOnce(Hash) -> Option<Bytes>) -> Option<Bytes> {
        if self.is_finished {
            return None;
        }
        let record = match self.record_count.checked_sub(1) {
            None => ViewRecord::Start {
                first_index: self.first_index,
                snapshot: SharedSnapshot::clone(&self.snapshot),
            },
            Some(index) => (self.snapshot.manifest.iter_chunks().nth(index))
                .and_then(|&hash| Some((hash, read_chunk(hash)?)))
                .map_or(ViewRecord::End, |(hash, bytes)| ViewRecord::Chunk {
                    hash,
                    bytes,
                }),
        };
        self.record_count += 1;
        self.is_finished = matches!(record, ViewRecord::End);
        Some([VIEW_PREFIX, &codec::encode(&record)].concat().into())
    }
}
