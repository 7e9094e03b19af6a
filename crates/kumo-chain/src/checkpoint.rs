//! One link of the confirmers' chain.

use kumo_log::{EntryId, Hash, Head, LogHeader, LogId, codec};
use serde::{Deserialize, Deserializer, Serialize};

use crate::Change;

/// The most cuts in one checkpoint.
pub const MAX_CUTS: usize = 4096;

const MIN_ALLOCATION_BYTES: usize = 16;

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
    #[serde(deserialize_with = "deserialize_cuts")]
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

    /// An upper estimate of the heap memory that the checkpoint takes, which can be 30 times its encoding.
    pub fn estimate_memory_bytes(&self) -> usize {
        let cuts = self
            .inner_cuts
            .iter()
            .map(|cut| size_of::<Cut>() + size_of_val(&cut[..]));
        let effects = self.effects.iter().map(|effect| {
            size_of::<Effect>()
                + effect.changes.len() * (size_of::<Change>() + MIN_ALLOCATION_BYTES)
                + codec::encode(effect).len()
        });
        size_of_val(&self.logs[..]) + cuts.chain(effects).sum::<usize>()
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

/// Refuses an empty cut, which no leader proposes: its one byte would take 24 in memory.
fn deserialize_cuts<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Cut>, D::Error> {
    #[derive(Deserialize)]
    #[serde(try_from = "Cut")]
    struct NonEmptyCut(Cut);

    impl TryFrom<Cut> for NonEmptyCut {
        type Error = &'static str;

        fn try_from(cut: Cut) -> Result<Self, Self::Error> {
            (!cut.is_empty())
                .then_some(Self(cut))
                .ok_or("a cut is empty")
        }
    }

    let cuts = Vec::<NonEmptyCut>::deserialize(deserializer)?;
    Ok(cuts.into_iter().map(|cut| cut.0).collect())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_cut_is_not_decoded() {
        let head = Head {
            log: LogId([1; 16]),
            length: 1,
        };
        for (cut, is_valid) in [(vec![head], true), (Vec::new(), false)] {
            let checkpoint = Checkpoint {
                index: 0,
                parent: Hash::default(),
                confirmed_length: 2,
                logs: Vec::new(),
                inner_cuts: vec![cut],
                pack_hash: Hash::default(),
                effects: Vec::new(),
            };
            let decoded = codec::decode::<Checkpoint>("checkpoint", &codec::encode(&checkpoint));
            assert_eq!(decoded.ok(), is_valid.then_some(checkpoint));
        }
    }
}
