//! The first checkpoint in which the chosen chain differs from an abandoned one.
//!
//! The same hubs signed both chains. A hub stores this outside its data, to tell them apart after a wipe or a restore.
//! A hub that lacks that checkpoint, because it followed a pruned device, stores the abandoned chain's instead.

use kumo_chain::{ChainState, Checkpoint, LogState, LogUpdate, Role};
use kumo_log::Hash;
use serde::{Deserialize, Serialize};

use crate::{replication::bundle::history::can_precede, storage::ChainStorage};

/// The most log ends that fit into a marker's 247 bytes beside `first_hub_update`.
const MAX_LOG_END_COUNT: usize = 2;
/// The most headers that are read in search of `first_hub_update`.
const MAX_SEARCHED_CHECKPOINT_COUNT: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChosenCheckpoint {
    pub index: u64,
    pub hash: Hash,
    log_ends: Vec<LogUpdate>,
    /// The first checkpoint from `index` on that extends a hub's log, and that log's end. A device uploads its
    /// entries to both chains, whereas a hub starts new logs on a second chain.
    first_hub_update: Option<(u64, LogUpdate)>,
}

/// The first checkpoint of an abandoned chain that the chosen one is not known to have. If it has, a hub that lost its
/// data refuses both chains' checkpoints from devices, and needs a snapshot or a hub.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedCheckpoint {
    index: u64,
    hash: Hash,
    difference: Option<LogDifference>,
}

/// Log ends that tell the snapshots of the two chains apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LogDifference {
    abandoned_index: u64,
    /// Log ends of the abandoned checkpoint at `abandoned_index`. No chosen state before `chosen_update` follows them.
    abandoned_ends: Vec<LogUpdate>,
    /// A checkpoint index of the chosen chain from `abandoned_index` on, and a log end in it, preferably a hub's.
    chosen_update: (u64, LogUpdate),
}

/// The content of the choice record. The first two variants are encoded like an `Option<ChosenCheckpoint>`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ChoiceRecord {
    #[default]
    Empty,
    Chosen(ChosenCheckpoint),
    Abandoned(AbandonedCheckpoint),
}

impl ChoiceRecord {
    /// The checkpoint index at which the chains differ.
    pub fn get_index(&self) -> Option<u64> {
        match self {
            Self::Empty => None,
            Self::Chosen(chosen) => Some(chosen.index),
            Self::Abandoned(abandoned) => Some(abandoned.index),
        }
    }

    /// Whether this record has at least the evidence of `abandoned`.
    pub fn covers_checkpoint(&self, abandoned: &AbandonedCheckpoint) -> bool {
        match self {
            Self::Empty => false,
            Self::Chosen(chosen) => chosen.index == abandoned.index,
            Self::Abandoned(own) => {
                own.hash == abandoned.hash
                    && (own.difference.is_some() || abandoned.difference.is_none())
            }
        }
    }

    /// Whether a chain whose checkpoint at [`Self::get_index`] has `hash` is not the chosen one.
    pub fn contradicts_hash(&self, hash: Hash) -> bool {
        match self {
            Self::Empty => false,
            Self::Chosen(chosen) => hash != chosen.hash,
            Self::Abandoned(abandoned) => hash == abandoned.hash,
        }
    }

    pub fn contradicts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.get_index() == Some(checkpoint.index)
            && self.contradicts_hash(checkpoint.compute_hash())
    }

    /// Whether the logs of a snapshot's `chain` show that it is not the chosen one.
    pub fn contradicts_state(&self, chain: &ChainState) -> bool {
        match self {
            Self::Empty => false,
            Self::Chosen(chosen) => chosen.contradicts_state(chain),
            Self::Abandoned(abandoned) => (abandoned.difference.as_ref())
                .is_some_and(|difference| difference.contradicts_state(chain)),
        }
    }
}

impl AbandonedCheckpoint {
    /// Describes `checkpoint`, without a means to recognize snapshots.
    pub fn new(checkpoint: &Checkpoint) -> Self {
        Self {
            index: checkpoint.index,
            hash: checkpoint.compute_hash(),
            difference: None,
        }
    }

    /// Adds the log ends of the abandoned `checkpoint` that contradict `chosen`. Returns `None` if there are none.
    pub fn with_difference(&self, checkpoint: &Checkpoint, chosen: &ChainState) -> Option<Self> {
        let abandoned_index = checkpoint.index;
        let updates = (checkpoint.logs.iter())
            .filter(|update| !can_precede(abandoned_index, std::slice::from_ref(update), chosen));
        let abandoned_ends = Vec::from_iter(updates.take(MAX_LOG_END_COUNT).map(omit_header));
        if abandoned_ends.is_empty() {
            return None;
        }
        let (log, state) = (chosen.logs().iter())
            .filter(|(_, state)| state.checkpoint_index >= abandoned_index && !state.is_closed)
            .min_by_key(|(_, state)| (!is_hub_log(chosen, state), state.checkpoint_index))?;
        let update = LogUpdate {
            log: *log,
            header: None,
            length: state.length,
            hash: state.hash,
        };
        let difference = Some(LogDifference {
            abandoned_index,
            abandoned_ends,
            chosen_update: (state.checkpoint_index, update),
        });
        Some(Self {
            difference,
            ..*self
        })
    }
}

impl LogDifference {
    fn contradicts_state(&self, chain: &ChainState) -> bool {
        let (chosen_index, update) = &self.chosen_update;
        match *chosen_index < chain.checkpoint_count() {
            true => !can_precede(*chosen_index, std::slice::from_ref(update), chain),
            false => can_precede(self.abandoned_index, &self.abandoned_ends, chain),
        }
    }
}

fn omit_header(update: &LogUpdate) -> LogUpdate {
    LogUpdate {
        header: None,
        ..*update
    }
}

fn is_hub_log(chain: &ChainState, log: &LogState) -> bool {
    (chain.membership()).has_ever_had_role(&log.header.writer, Role::Confirmer)
}

impl ChosenCheckpoint {
    pub fn new(checkpoint: &Checkpoint, storage: &ChainStorage) -> Self {
        let (chain, hash) = (storage.chain(), checkpoint.compute_hash());
        let find_hub_update = || {
            (checkpoint.index..storage.checkpoint_count())
                .take(MAX_SEARCHED_CHECKPOINT_COUNT)
                .map_while(|index| storage.history().read_header(index).ok())
                .find_map(|(checkpoint, _)| {
                    let update = checkpoint.logs.iter().find(|update| {
                        (chain.logs().get(&update.log)).is_some_and(|log| is_hub_log(chain, log))
                    })?;
                    Some((checkpoint.index, omit_header(update)))
                })
        };
        let stored = match &storage.choice_record {
            ChoiceRecord::Chosen(chosen) if chosen.hash == hash => Some(chosen),
            _ => None,
        };
        let updates = checkpoint.logs.iter().take(MAX_LOG_END_COUNT);
        Self {
            index: checkpoint.index,
            hash,
            log_ends: Vec::from_iter(updates.map(omit_header)),
            first_hub_update: (stored.and_then(|chosen| chosen.first_hub_update.clone()))
                .or_else(find_hub_update),
        }
    }

    /// Whether the logs of a snapshot's `chain` show that it has another checkpoint at `index`.
    fn contradicts_state(&self, chain: &ChainState) -> bool {
        let has_other_hub_logs =
            |(index, update): &(u64, LogUpdate)| match *index < chain.checkpoint_count() {
                true => !can_precede(*index, std::slice::from_ref(update), chain),
                false => (chain.logs().values()).any(|log| {
                    log.checkpoint_index >= self.index && !log.is_closed && is_hub_log(chain, log)
                }),
            };
        self.index < chain.checkpoint_count()
            && (!can_precede(self.index, &self.log_ends, chain)
                || self
                    .first_hub_update
                    .as_ref()
                    .is_some_and(has_other_hub_logs))
    }
}

/// Decodes `input` as a choice record, checks its round trip, and returns whether it contradicts `chain`.
#[cfg(feature = "fuzzing")]
pub fn check_choice_record(input: &[u8], chain: &ChainState) -> Option<bool> {
    use kumo_log::codec::{decode, encode};

    let record: ChoiceRecord = decode("choice record", input).ok()?;
    assert_eq!(
        decode("choice record", &encode(&record)).as_ref(),
        Ok(&record)
    );
    record.get_index().map(|_| record.contradicts_state(chain))
}
