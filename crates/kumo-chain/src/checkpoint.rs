//! One link of the confirmers' chain.

use kumo_log::{EntryId, Hash, Head, LogHeader, LogId, codec};
use serde::{Deserialize, Serialize};

use crate::Change;

/// The most cuts in one checkpoint.
pub const MAX_CUTS: usize = 4096;

/// A causally closed set of entries, as the absolute length of each log that grew since the previous
/// cut, by ascending log id.
pub type Cut = Vec<Head>;

/// Extends the confirmed order by the segments of its cuts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The 0-based index in the chain.
    pub index: u64,
    /// The hash of the previous checkpoint, or the database id for the first.
    pub parent: Hash,
    /// The number of entries in the order up to and including this checkpoint.
    pub confirmed_length: u64,
    /// Each log that grows, by ascending log id. These lengths are the last cut.
    pub logs: Vec<LogUpdate>,
    /// The cuts before the last one.
    pub inner_cuts: Vec<Cut>,
    /// The hash of the pack that holds the new entries, one slice per item of `logs`.
    pub pack_hash: Hash,
    /// What the new membership entries and fork proofs change, in their order. It takes effect at the
    /// end of the checkpoint.
    pub effects: Vec<Effect>,
}

impl Checkpoint {
    /// The hash that the next checkpoint and a certificate refer to.
    pub fn compute_hash(&self) -> Hash {
        Hash::compute("kumo checkpoint 1", &[&codec::encode(self)])
    }

    /// Every cut, the last one included, each with only the logs that grew since the previous one.
    pub fn compute_cuts(&self) -> Vec<Cut> {
        let inner_lengths: std::collections::BTreeMap<_, _> = self
            .inner_cuts
            .iter()
            .flatten()
            .map(|head| (head.log, head.length))
            .collect();
        let heads = self.logs.iter().map(|update| Head {
            log: update.log,
            length: update.length,
        });
        let last_cut = heads.filter(|head| inner_lengths.get(&head.log) != Some(&head.length));
        self.inner_cuts
            .iter()
            .cloned()
            .chain([last_cut.collect()])
            .collect()
    }

    /// The update of `log`, if it grows.
    pub fn find_log(&self, log: &LogId) -> Option<&LogUpdate> {
        let index = self
            .logs
            .binary_search_by_key(log, |update| update.log)
            .ok()?;
        Some(&self.logs[index])
    }
}

/// The new confirmed end of one log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogUpdate {
    /// The log.
    pub log: LogId,
    /// Its confirmed length.
    pub length: u64,
    /// Its chain hash at that length, which selects one branch of a fork.
    pub hash: Hash,
    /// Present if, and only if, no earlier checkpoint has an entry of the log.
    pub header: Option<LogHeader>,
}

/// The consequence of one confirmed membership entry or fork proof. A rejected one has none.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Effect {
    /// The entry.
    pub entry: EntryId,
    /// The changes to membership.
    pub changes: Vec<Change>,
    /// The forked log that ends at its confirmed length.
    pub closed_log: Option<LogHeader>,
}
