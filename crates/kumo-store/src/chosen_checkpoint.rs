//! The first checkpoint in which the chosen chain differs from an abandoned one.
//!
//! The same hubs signed both chains. A hub stores this outside its data, to tell them apart after a wipe or a restore.

use crate::Storage;
use kumo_chain::{ChainState, Checkpoint, LogState, LogUpdate, Role, TermPosition};
use kumo_log::{Hash, codec};
use serde::{Deserialize, Serialize};

/// The most log ends that fit into a marker's 247 bytes beside `first_hub_update`.
const MAX_LOG_END_COUNT: usize = 2;
/// The most headers that are read in search of `first_hub_update`.
const MAX_SEARCHED_CHECKPOINT_COUNT: usize = 16_384;

/// Its encoding is the choice record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChosenCheckpoint {
    /// Only the encoding of a deleted record.
    Absent,
    /// A checkpoint without a term. Only its logs tell it from a snapshot of another chain.
    Hashed {
        /// Its index.
        index: u64,
        /// Its hash.
        hash: Hash,
        /// The ends of its first logs.
        log_ends: Vec<LogUpdate>,
        /// The first checkpoint from `index` on that extends a hub's log, and that log's end. A device uploads its
        /// entries to both chains, whereas a hub starts new logs on a second chain.
        first_hub_update: Option<(u64, LogUpdate)>,
    },
    /// A checkpoint that its term identifies.
    InTerm(TermPosition),
}

impl ChosenCheckpoint {
    /// Identifies the checkpoint of the stored chain at `index`.
    pub fn read(storage: &Storage, index: u64) -> Option<Self> {
        let chain = storage.chain()?;
        let position = chain.find_term_position(index).map(Self::InTerm);
        position.or_else(|| {
            let hash = storage.find_checkpoint_hash(index)?;
            let (mut first_hub_update, mut log_ends) = (None, Vec::new());
            for (update_index, update) in iter_updates(storage, index) {
                if update_index == index && log_ends.len() < MAX_LOG_END_COUNT {
                    log_ends.push(update.clone());
                } else if first_hub_update.is_some() {
                    break;
                }
                if (chain.logs().get(&update.log)).is_some_and(|log| is_hub_log(chain, &log)) {
                    first_hub_update.get_or_insert((update_index, update));
                }
            }
            Some(Self::Hashed {
                index,
                hash,
                log_ends,
                first_hub_update,
            })
        })
    }

    /// Returns `None` for a deleted or invalid record.
    pub fn decode_record(bytes: &[u8]) -> Option<Self> {
        let (record, _) = codec::decode_prefix("choice record", bytes).ok()?;
        (record != Self::Absent).then_some(record)
    }

    /// The index of the checkpoint.
    pub fn index(&self) -> u64 {
        match self {
            Self::Absent => 0,
            Self::Hashed { index, .. } | Self::InTerm(TermPosition { index, .. }) => *index,
        }
    }

    /// Whether `checkpoint` shows that its chain has another checkpoint at this index.
    pub fn contradicts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        match self {
            Self::Absent => false,
            Self::Hashed { index, hash, .. } => {
                checkpoint.index == *index && checkpoint.compute_hash() != *hash
            }
            Self::InTerm(position) => position.contradicts_checkpoint(checkpoint),
        }
    }

    /// Whether a snapshot's `chain` shows that it has another checkpoint at this index.
    pub fn contradicts_state(&self, chain: &ChainState) -> bool {
        let has_other_hub_logs =
            |(index, update): &(u64, LogUpdate)| match *index < chain.checkpoint_count() {
                true => !chain.can_follow_update(*index, update),
                false => chain.logs().iter().any(|(_, ref log)| {
                    log.checkpoint_index >= self.index() && !log.is_closed && is_hub_log(chain, log)
                }),
            };
        match self {
            Self::Absent => false,
            Self::Hashed {
                index,
                log_ends,
                first_hub_update,
                ..
            } => {
                *index < chain.checkpoint_count()
                    && (log_ends
                        .iter()
                        .any(|update| !chain.can_follow_update(*index, update))
                        || first_hub_update.as_ref().is_some_and(has_other_hub_logs))
            }
            Self::InTerm(TermPosition { index, term, .. }) => {
                chain.compare_term(index.saturating_add(1), Some(*term)) == Some(false)
            }
        }
    }

    /// Whether the stored chain has another checkpoint at this index.
    pub fn contradicts_storage(&self, storage: &Storage) -> bool {
        match self {
            Self::Hashed { index, hash, .. } => storage
                .find_checkpoint_hash(*index)
                .is_some_and(|own| own != *hash),
            _ => storage
                .chain()
                .is_some_and(|chain| self.contradicts_state(chain)),
        }
    }
}

impl Storage {
    /// The hash of the checkpoint at `index`, unless it is pruned, damaged or not certified.
    pub fn find_checkpoint_hash(&self, index: u64) -> Option<Hash> {
        if index.checked_add(1) == Some(self.chain()?.checkpoint_count()) {
            return Some(self.chain()?.last_hash());
        }
        Some(self.history().read_header(index).ok()?.0.compute_hash())
    }
}

/// The stored log updates from checkpoint `first_index` on, without headers, each with the index of its checkpoint.
fn iter_updates(storage: &Storage, first_index: u64) -> impl Iterator<Item = (u64, LogUpdate)> {
    (first_index..storage.history().checkpoint_count())
        .take(MAX_SEARCHED_CHECKPOINT_COUNT)
        .map_while(|index| storage.history().read_header(index).ok())
        .flat_map(|(Checkpoint { index, logs, .. }, _)| {
            logs.into_iter().map(move |update| {
                (
                    index,
                    LogUpdate {
                        header: None,
                        ..update
                    },
                )
            })
        })
}

fn is_hub_log(chain: &ChainState, log: &LogState) -> bool {
    (chain.membership()).has_ever_had_role(&log.header.writer, Role::Confirmer)
}
