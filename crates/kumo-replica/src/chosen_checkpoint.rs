//! The first checkpoint in which the chosen chain differs from an abandoned one.
//!
//! The same hubs signed both chains. A hub stores this outside its data, to tell them apart after a wipe or a restore.

use kumo_chain::{ChainState, Checkpoint, LogUpdate};
use kumo_log::Hash;
use serde::{Deserialize, Serialize};

use crate::replication::bundle::history::can_precede;

/// The most log ends that fit into a marker's 247 bytes.
const MAX_LOG_END_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChosenCheckpoint {
    pub index: u64,
    pub hash: Hash,
    log_ends: Vec<LogUpdate>,
}

impl ChosenCheckpoint {
    pub fn new(checkpoint: &Checkpoint) -> Self {
        let updates = checkpoint.logs.iter().take(MAX_LOG_END_COUNT);
        Self {
            index: checkpoint.index,
            hash: checkpoint.compute_hash(),
            log_ends: Vec::from_iter(updates.map(|update| LogUpdate {
                header: None,
                ..*update
            })),
        }
    }

    pub fn contradicts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.index == self.index && checkpoint.compute_hash() != self.hash
    }

    /// Whether the logs of a snapshot's `chain` show that it has another checkpoint at `index`.
    pub fn contradicts_state(&self, chain: &ChainState) -> bool {
        self.index < chain.checkpoint_count() && !can_precede(self.index, &self.log_ends, chain)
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
