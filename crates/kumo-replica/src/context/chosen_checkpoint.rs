//! The first checkpoint in which the chosen chain differs from an abandoned one.
//!
//! The same hubs signed both chains. A hub stores this outside its data, to tell them apart after a wipe or a restore.

use kumo_chain::{ChainState, Checkpoint, LogState, LogUpdate, Role};
use kumo_log::Hash;
use serde::{Deserialize, Serialize};

use crate::{context::storage::ChainStorage, replication::bundle::history::can_precede};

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

fn is_hub_log(chain: &ChainState, log: &LogState) -> bool {
    (chain.membership()).has_ever_had_role(&log.header.writer, Role::Confirmer)
}

impl ChosenCheckpoint {
    pub fn new(checkpoint: &Checkpoint, storage: &ChainStorage) -> Self {
        let (chain, hash) = (storage.chain(), checkpoint.compute_hash());
        let omit_header = |update: &LogUpdate| LogUpdate {
            header: None,
            ..*update
        };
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
        let stored = (storage.chosen_checkpoint.as_ref()).filter(|chosen| chosen.hash == hash);
        let updates = checkpoint.logs.iter().take(MAX_LOG_END_COUNT);
        Self {
            index: checkpoint.index,
            hash,
            log_ends: Vec::from_iter(updates.map(omit_header)),
            first_hub_update: (stored.and_then(|chosen| chosen.first_hub_update.clone()))
                .or_else(find_hub_update),
        }
    }

    pub fn contradicts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.index == self.index && checkpoint.compute_hash() != self.hash
    }

    /// Whether the logs of a snapshot's `chain` show that it has another checkpoint at `index`.
    pub fn contradicts_state(&self, chain: &ChainState) -> bool {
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

    let record: Option<ChosenCheckpoint> = decode("choice record", input).ok()?;
    assert_eq!(
        decode("choice record", &encode(&record)).as_ref(),
        Ok(&record)
    );
    Some(record?.contradicts_state(chain))
}
