//! The first checkpoint in which the chosen chain differs from an abandoned one.
//!
//! The same hubs signed both chains. A hub stores this outside its data, to tell them apart after a wipe or a restore.

use kumo_chain::{ChainState, Checkpoint, TermPosition};
use kumo_log::{Hash, codec};
use serde::{Deserialize, Serialize};

use crate::context::storage::ChainStorage;

/// Its encoding is the choice record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChosenCheckpoint {
    /// Only the encoding of a deleted record.
    Absent,
    /// A checkpoint without a term. A record of an earlier release has further fields, which are not read.
    Hashed {
        index: u64,
        hash: Hash,
    },
    InTerm(TermPosition),
}

impl ChosenCheckpoint {
    /// Identifies the checkpoint of the stored chain at `index`.
    pub fn read(storage: &ChainStorage, index: u64) -> Option<Self> {
        let position = storage.chain().find_term_position(index).map(Self::InTerm);
        position.or_else(|| {
            Some(Self::Hashed {
                index,
                hash: storage.find_checkpoint_hash(index)?,
            })
        })
    }

    pub fn decode_record(bytes: &[u8]) -> Option<Self> {
        let (record, _) = codec::decode_prefix("choice record", bytes).ok()?;
        (record != Self::Absent).then_some(record)
    }

    pub fn index(&self) -> u64 {
        match self {
            Self::Absent => 0,
            Self::Hashed { index, .. } | Self::InTerm(TermPosition { index, .. }) => *index,
        }
    }

    pub fn contradicts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        match self {
            Self::Absent => false,
            Self::Hashed { index, hash } => {
                checkpoint.index == *index && checkpoint.compute_hash() != *hash
            }
            Self::InTerm(position) => position.contradicts_checkpoint(checkpoint),
        }
    }

    /// Whether the terms of a snapshot's `chain` show that it has another checkpoint at this index.
    pub fn contradicts_state(&self, chain: &ChainState) -> bool {
        matches!(self, Self::InTerm(TermPosition { index, term, .. })
            if chain.compare_term(index.saturating_add(1), Some(*term)) == Some(false))
    }

    /// Whether the stored chain has another checkpoint at this index.
    pub fn contradicts_storage(&self, storage: &ChainStorage) -> bool {
        match self {
            Self::Hashed { index, hash } => storage
                .find_checkpoint_hash(*index)
                .is_some_and(|own| own != *hash),
            _ => self.contradicts_state(storage.chain()),
        }
    }
}

/// Decodes `input` as a choice record, checks its round trip, and returns whether it contradicts `chain`.
#[cfg(feature = "fuzzing")]
pub fn check_choice_record(input: &[u8], chain: &ChainState) -> Option<bool> {
    let record = ChosenCheckpoint::decode_record(input)?;
    assert_eq!(
        ChosenCheckpoint::decode_record(&codec::encode(&record)),
        Some(record)
    );
    Some(record.contradicts_state(chain))
}
