//! One link of the confirmers' chain.

use kumo_log::{EntryId, Hash, Head, LogHeader, LogId, PublicKey, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Change, confirmer_proof::compute_epoch_end_hash, retirement::find_restored_logs};

/// The most cuts in one checkpoint.
pub const MAX_CUTS: usize = 4096;

const MIN_ALLOCATION_BYTES: usize = 16;

/// A causally closed set of entries, as the absolute length of each log that grew since the previous
/// cut, by ascending log id.
pub type Cut = Vec<Head>;

/// Extends the confirmed order by the segments of its cuts.
///
/// Decoding refuses one whose logs are not ascending, or whose cuts are too many, empty or beyond `logs`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
        let hash = self.compute_content_hash();
        (self.find_next_confirmers()).map_or(hash, |keys| compute_epoch_end_hash(hash, keys))
    }

    pub(crate) fn compute_content_hash(&self) -> Hash {
        Hash::compute("kumo checkpoint 1", &[&codec::encode(self)])
    }

    /// Makes the checkpoint the first of a term. `nonce` must be random if others may continue that term.
    pub fn start_term(&mut self, nonce: u64) {
        self.effects
            .push(Effect::from_leader(Change::StartTerm(nonce)));
    }

    /// Whether the checkpoint may change members, settings or closed logs. The start of a term does not.
    pub fn has_effects(&self) -> bool {
        !strip_leader_effects(&self.effects).is_empty()
    }

    /// A takeover has no leader, and ends its epoch.
    pub(crate) fn starts_term(&self) -> bool {
        strip_leader_effects(&self.effects).len() < self.effects.len()
            || self.find_next_confirmers().is_some()
    }

    /// The keys that the checkpoint states for the next epoch.
    pub(crate) fn find_next_confirmers(&self) -> Option<&[PublicKey]> {
        match &strip_leader_effects(&self.effects).last()?.changes[..] {
            [Change::StartEpoch(keys)] => Some(keys),
            _ => None,
        }
    }

    /// An upper estimate of the heap memory that the checkpoint takes.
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

    /// Whether the checkpoint satisfies the rules that do not depend on a chain.
    pub(crate) fn is_well_formed(&self) -> bool {
        let is_within_logs = |head: &Head| {
            self.find_log(&head.log)
                .is_some_and(|update| head.length <= update.length)
        };
        let is_valid_cut = |cut: &Cut| !cut.is_empty() && cut.iter().all(is_within_logs);
        self.logs
            .is_sorted_by(|first, second| first.log < second.log)
            && self.inner_cuts.len() < MAX_CUTS
            && self.inner_cuts.iter().all(is_valid_cut)
    }
}

// `remote = "Self"` derives inherent functions, which these two implementations call.
impl Serialize for Checkpoint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Checkpoint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let checkpoint = Self::deserialize(deserializer)?;
        match checkpoint.is_well_formed() {
            true => Ok(checkpoint),
            false => Err(D::Error::custom("logs or inner_cuts is malformed")),
        }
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
    /// The entry, or [`Self::NO_ENTRY`].
    pub entry: EntryId,
    /// The changes to membership.
    pub changes: Vec<Change>,
    /// The forked log that ends at its confirmed length.
    pub closed_log: Option<LogHeader>,
}

impl Effect {
    /// The `entry` of an effect that the leader adds by itself.
    pub const NO_ENTRY: EntryId = EntryId {
        log: LogId([0; 16]),
        index: 0,
    };

    /// An effect that no entry causes.
    pub fn from_leader(change: Change) -> Self {
        Self {
            entry: Self::NO_ENTRY,
            changes: vec![change],
            closed_log: None,
        }
    }
}

/// Omits the effects that no entry causes and only the leader knows: restored logs, and the start of a term.
pub(crate) fn strip_leader_effects(effects: &[Effect]) -> &[Effect] {
    let effects = &effects[usize::from(find_restored_logs(effects).is_some())..];
    match effects {
        [rest @ .., last]
            if matches!(last.changes[..], [Change::StartTerm(_)]) && last.closed_log.is_none() =>
        {
            rest
        }
        _ => effects,
    }
}

#[cfg(test)]
mod tests {
    use kumo_log::DecodeError;

    use super::*;

    fn create_head(log: u8, length: u64) -> Head {
        let log = LogId([log; 16]);
        Head { log, length }
    }

    /// A checkpoint in which each of `logs` grows to 2 entries.
    fn create_checkpoint(logs: &[u8], inner_cuts: Vec<Cut>) -> Checkpoint {
        let create_update = |log: &u8| LogUpdate {
            log: LogId([*log; 16]),
            length: 2,
            hash: Hash::default(),
            header: None,
        };
        Checkpoint {
            index: 0,
            parent: Hash::default(),
            confirmed_length: 2 * logs.len() as u64,
            logs: logs.iter().map(create_update).collect(),
            inner_cuts,
            pack_hash: Hash::default(),
            effects: Vec::new(),
        }
    }

    #[test]
    fn a_malformed_checkpoint_is_not_decoded() {
        let cut = vec![create_head(1, 2)];
        for (logs, inner_cuts, is_valid) in [
            ([1, 2], vec![cut.clone(); MAX_CUTS - 1], true),
            ([1, 2], vec![cut; MAX_CUTS], false),
            ([2, 1], vec![], false),
            ([1, 1], vec![], false),
            ([1, 2], vec![vec![]], false),
            ([1, 2], vec![vec![create_head(1, 3)]], false),
            ([1, 2], vec![vec![create_head(3, 1)]], false),
        ] {
            let checkpoint = create_checkpoint(&logs, inner_cuts);
            let decoded = codec::decode::<Checkpoint>("checkpoint", &codec::encode(&checkpoint));
            assert_eq!(decoded.ok(), is_valid.then_some(checkpoint));
        }
    }

    #[test]
    fn membership_changes_are_decoded_up_to_the_memory_limit() {
        let decode_removals = |count| {
            let mut checkpoint = create_checkpoint(&[1], Vec::new());
            checkpoint.effects.push(Effect {
                entry: EntryId {
                    log: LogId([1; 16]),
                    index: 0,
                },
                changes: vec![Change::Remove("a".into()); count],
                closed_log: None,
            });
            codec::decode::<Checkpoint>("checkpoint", &codec::encode(&checkpoint)).map(drop)
        };
        assert_eq!(decode_removals(400_000), Ok(()));
        assert!(matches!(
            decode_removals(1_000_000),
            Err(DecodeError::LimitExceeded {
                name: "decoded_bytes",
                ..
            })
        ));
    }

    /// Each case has the smallest encoding of its kind of change, and about fills a message of 20 MiB.
    #[test]
    fn every_valid_list_of_effects_is_decoded_within_the_limit_of_a_member() {
        let addition = Change::Put(crate::Member {
            name: "a".into(),
            key: Default::default(),
            roles: [crate::Role::Reader].into(),
        });
        let removal = Change::Remove("a".into());
        let pair = [addition, removal.clone()];
        for (changes, changes_per_effect, key_count) in [
            (vec![pair.clone(); 537_000].concat(), crate::MAX_CHANGES, 0),
            (vec![pair; 272_000].concat(), 1, 0),
            (
                vec![removal.clone(); 1_000_000],
                crate::MAX_CHANGES,
                1_000_000,
            ),
            (vec![removal; 950_000], 1, 950_000),
        ] {
            let mut checkpoint = create_checkpoint(&[1], Vec::new());
            let effects = changes.chunks(changes_per_effect).map(|changes| Effect {
                entry: EntryId {
                    log: LogId([1; 16]),
                    index: 0,
                },
                changes: changes.to_vec(),
                closed_log: None,
            });
            checkpoint.effects.extend(effects);
            let bytes = codec::encode(&checkpoint);
            let decode =
                |limit| codec::decode_within::<Checkpoint>("checkpoint", &bytes, limit).map(drop);
            assert!(decode(codec::MemoryLimit::Default).is_err());
            assert_eq!(decode(codec::MemoryLimit::Member { key_count }), Ok(()));
        }
    }
}
