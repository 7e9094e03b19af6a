//! The genesis record, and the state that a chain of checkpoints leads to.

use std::{collections::BTreeSet, sync::Arc};

use imbl::OrdMap;
use kumo_log::{
    DatabaseId, Entry, EntryId, ForkProof, Hash, LogHeader, LogId, Payload, PublicKey, codec,
};
use serde::{Deserialize, Serialize};

use crate::{
    Change, ChangeError, Checkpoint, ConfirmerSet, Effect, Member, Membership, Role,
    decode_changes, membership::starts_with_promotion_mark,
};

/// The planned confirmer count of a database from release 0.1.0 with one first confirmer. Three
/// confirmers then resume by themselves after all have rebooted, and one or two do not.
pub const DEFAULT_PLANNED_CONFIRMER_COUNT: u8 = 4;
/// What a new database states if it has no plan. No confirmer set is near it, so none resumes by itself.
pub const UNPLANNED_CONFIRMER_COUNT: u8 = u8::MAX;
/// A nonce with this prefix has the planned confirmer count in its next byte. A new field would change
/// the record's encoding, which every release must be able to read and hash.
const PLANNED_COUNT_PREFIX: &[u8] = b"planned";

/// The fewest and the most logs in a piece of an encoded state.
const PIECE_LOG_COUNTS: std::ops::RangeInclusive<usize> = 512..=8192;
/// In between, a piece ends after one in this many logs.
const PIECE_END_DIVISOR: u128 = 512;

/// The first record of a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// Random, so that databases with the same members differ. It may state the planned confirmer count.
    pub nonce: [u8; 16],
    /// The name of the application whose operations the database holds.
    pub application: String,
    /// The first version of the application's rules.
    pub rules_version: u32,
    /// The first members, with at least one admin and one confirmer.
    pub members: Vec<Member>,
}

impl Genesis {
    /// The database's id.
    pub fn compute_id(&self) -> DatabaseId {
        DatabaseId(Hash::compute("kumo genesis 1", &[&codec::encode(self)]).0)
    }

    /// States how many confirmers the deployment plans to have. This changes the database's id.
    pub fn set_planned_confirmer_count(&mut self, count: u8) {
        let prefix = [PLANNED_COUNT_PREFIX, &[count]].concat();
        self.nonce[..prefix.len()].copy_from_slice(&prefix);
    }

    /// The number of confirmers in the first epoch.
    pub fn count_confirmers(&self) -> usize {
        let is_confirmer = |member: &&Member| member.roles.contains(Role::Confirmer);
        self.members.iter().filter(is_confirmer).count()
    }

    /// The most confirmers that the database may grow to. `planned_count` replaces this record's.
    pub fn get_max_confirmer_count(&self, planned_count: Option<u8>) -> usize {
        let planned_count = planned_count.unwrap_or_else(|| self.get_planned_confirmer_count());
        self.count_confirmers().max(planned_count.into())
    }

    /// The stated count. If a database with several first confirmers states none, a majority of them
    /// resumes by itself after a reboot, even if the others have been removed.
    pub fn get_planned_confirmer_count(&self) -> u8 {
        if let Some(rest) = self.nonce.strip_prefix(PLANNED_COUNT_PREFIX) {
            return rest[0];
        }
        match self.count_confirmers() {
            1 => DEFAULT_PLANNED_CONFIRMER_COUNT,
            count => {
                let get_majority = |count: usize| count / 2 + 1;
                count.min(2 * get_majority(get_majority(count))) as u8
            }
        }
    }
}

/// The confirmed end of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    /// Identifies the log's writer.
    pub header: LogHeader,
    /// The confirmed length.
    pub length: u64,
    /// The chain hash at that length.
    pub hash: Hash,
    /// The index of the last checkpoint that changed this state.
    pub checkpoint_index: u64,
    /// Whether a confirmed fork proof ended the log. References past its length are satisfied.
    pub is_closed: bool,
}

/// Why a checkpoint does not extend a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The index or the parent hash is not the expected one.
    #[error("checkpoint {index} does not follow the chain of {checkpoint_count} checkpoints")]
    NotNext {
        /// The checkpoint's index.
        index: u64,
        /// The chain's length.
        checkpoint_count: u64,
    },
    /// A log update does not extend an open log, or has a wrong header.
    #[error("update of log {0} is invalid")]
    Log(LogId),
    /// The cuts do not add up to the confirmed length.
    #[error("cuts of checkpoint {0} are inconsistent")]
    Cuts(u64),
    /// An effect is not applicable.
    #[error(transparent)]
    Change(#[from] ChangeError),
}

/// What the checkpoints so far say about logs and members. Cloning is O(1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainState {
    genesis: Arc<Genesis>,
    database: DatabaseId,
    checkpoint_count: u64,
    last_hash: Hash,
    confirmed_length: u64,
    last_effect_count: u64,
    confirmers: Arc<ConfirmerSet>,
    membership: Membership,
    logs: OrdMap<LogId, LogState>,
}

impl ChainState {
    /// The state before the first checkpoint.
    pub fn new(genesis: Genesis) -> Result<Self, ChangeError> {
        let database = genesis.compute_id();
        let members = genesis.members.iter().cloned().map(Change::Put);
        let changes: Vec<_> = members
            .chain([Change::SetRulesVersion(genesis.rules_version)])
            .collect();
        let membership = Membership::default().apply(&changes, 0)?;
        let keys = membership.get_keys_with_role(Role::Confirmer);
        Ok(Self {
            genesis: Arc::new(genesis),
            database,
            checkpoint_count: 0,
            last_hash: Hash(database.0),
            confirmed_length: 0,
            last_effect_count: 0,
            confirmers: Arc::new(ConfirmerSet {
                epoch: 0,
                first_index: 0,
                keys,
            }),
            membership,
            logs: OrdMap::new(),
        })
    }

    /// The database's first record.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The database's id.
    pub fn database(&self) -> &DatabaseId {
        &self.database
    }

    /// The number of checkpoints.
    pub fn checkpoint_count(&self) -> u64 {
        self.checkpoint_count
    }

    /// The parent hash of the next checkpoint.
    pub fn last_hash(&self) -> Hash {
        self.last_hash
    }

    /// The number of confirmed entries.
    pub fn confirmed_length(&self) -> u64 {
        self.confirmed_length
    }

    /// The checkpoint count since which membership and the set of closed logs are unchanged.
    pub fn last_effect_count(&self) -> u64 {
        self.last_effect_count
    }

    /// The confirmers that certify the next checkpoint.
    pub fn confirmers(&self) -> &ConfirmerSet {
        &self.confirmers
    }

    /// The confirmer count once removed ones are replaced: the greatest so far of which the present count is a majority.
    pub fn compute_full_confirmer_count(&self) -> usize {
        let (membership, present_count) = (self.membership(), self.confirmers.keys.len());
        let count_confirmers = |checkpoint_count| {
            let roles = (membership.all_members())
                .map(|member| membership.get_roles_at(&member.key, checkpoint_count));
            roles
                .filter(|roles| roles.contains(Role::Confirmer))
                .count()
        };
        (membership.list_epoch_starts().into_iter())
            .map(count_confirmers)
            .filter(|count| *count < 2 * present_count)
            .fold(present_count, usize::max)
    }

    /// The members, now and at every earlier checkpoint count.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The version of the rules for the entries that follow the last checkpoint.
    pub fn rules_version(&self) -> u32 {
        self.membership()
            .get_rules_version_at(self.checkpoint_count())
    }

    /// Each log that has a confirmed entry or is closed.
    pub fn logs(&self) -> &OrdMap<LogId, LogState> {
        &self.logs
    }

    /// The confirmed length of `log`.
    pub fn get_log_length(&self, log: &LogId) -> u64 {
        self.logs.get(log).map_or(0, |state| state.length)
    }

    /// Whether the logs of `later` can result from further checkpoints. If not, it is of another chain.
    pub fn can_lead_to(&self, later: &Self) -> bool {
        self.logs.iter().all(|(log, state)| {
            later.logs.get(log).is_some_and(|next| {
                next == state
                    || (next.checkpoint_index >= self.checkpoint_count
                        && next.length >= state.length)
            })
        })
    }

    /// Encodes the state as pieces that decode as their concatenation.
    ///
    /// The logs are sorted by their last change, and a piece ends at a log that its id selects. Old logs
    /// rarely change, so a later state has the same pieces for them.
    pub fn encode_pieces(&self) -> Vec<Vec<u8>> {
        let mut first_piece = codec::encode(&Self {
            logs: OrdMap::new(),
            ..self.clone()
        });
        assert_eq!(first_piece.pop(), Some(0), "`logs` is the last field");
        codec::write_varint(&mut first_piece, self.logs.len() as u64);
        let mut logs: Vec<_> = self.logs.iter().collect();
        logs.sort_by_cached_key(|(_, state)| state.checkpoint_index);
        let mut log_count = 0;
        let groups = logs.split_inclusive(|(log, _)| {
            log_count += 1;
            let is_selected = u128::from_be_bytes(log.0).is_multiple_of(PIECE_END_DIVISOR);
            let is_end = log_count == *PIECE_LOG_COUNTS.end()
                || (is_selected && PIECE_LOG_COUNTS.contains(&log_count));
            if is_end {
                log_count = 0;
            }
            is_end
        });
        let pieces = groups.map(|group| group.iter().flat_map(codec::encode).collect());
        [first_piece].into_iter().chain(pieces).collect()
    }

    /// Returns the state after `checkpoint`. The caller checks its certificate and its pack.
    pub fn apply(&self, checkpoint: &Checkpoint) -> Result<Self, ChainError> {
        debug_assert!(
            checkpoint.is_well_formed(),
            "decoding would refuse {checkpoint:?}"
        );
        let index = checkpoint.index;
        if index != self.checkpoint_count || checkpoint.parent != self.last_hash {
            return Err(ChainError::NotNext {
                index,
                checkpoint_count: self.checkpoint_count,
            });
        }
        let mut next = self.clone();
        next.checkpoint_count += 1;
        next.last_hash = checkpoint.compute_hash();
        next.apply_log_updates(checkpoint)?;
        if next.confirmed_length != checkpoint.confirmed_length {
            return Err(ChainError::Cuts(index));
        }
        if !checkpoint.effects.is_empty() {
            next.apply_effects(checkpoint)?;
        }
        Ok(next)
    }

    /// Derives the effects of the next checkpoint from its entries, given in order with their writers.
    ///
    /// A membership entry applies whole or not at all, and only while its writer is an admin. A fork
    /// proof closes its log, and removes the writer unless that is the last admin or confirmer.
    pub fn derive_effects<'a>(
        &self,
        entries: impl IntoIterator<Item = (EntryId, PublicKey, Entry<'a>)>,
    ) -> Vec<Effect> {
        self.derive_effects_with_rules(self.rules_version(), entries)
    }

    /// Like [`Self::derive_effects`], but an entry that raises the rules to version 2 has no effect.
    pub fn derive_effects_skipping_second_rules<'a>(
        &self,
        entries: impl Iterator<Item = (EntryId, PublicKey, Entry<'a>)>,
    ) -> Vec<Effect> {
        self.derive_effects(entries.filter(|(.., entry)| {
            match entry.payload {
                Payload::Membership(body) => !decode_changes(body)
                    .is_ok_and(|changes| changes.contains(&Change::SetRulesVersion(2))),
                _ => true,
            }
        }))
    }

    /// Whether a leader may have derived `effects` from `entries`, as in [`Self::derive_effects`].
    ///
    /// A leader of an earlier release makes only the checks of version 2, whatever the application's
    /// version. Its accepted checkpoints must stay valid, since every later leader adopts them.
    pub fn verify_effects<'a>(
        &self,
        entries: impl Iterator<Item = (EntryId, PublicKey, Entry<'a>)> + Clone,
        effects: &[Effect],
    ) -> bool {
        self.derive_effects(entries.clone()) == effects
            || (self.rules_version() == 1
                && self.derive_effects_skipping_second_rules(entries.clone()) == effects)
            || (self.rules_version() > 2 && self.derive_effects_with_rules(2, entries) == effects)
    }

    fn derive_effects_with_rules<'a>(
        &self,
        rules_version: u32,
        entries: impl IntoIterator<Item = (EntryId, PublicKey, Entry<'a>)>,
    ) -> Vec<Effect> {
        let mut membership = self.membership.clone();
        let mut effects: Vec<Effect> = Vec::new();
        for (
            entry,
            writer,
            Entry {
                payload,
                checkpoint_count,
                ..
            },
        ) in entries
        {
            let (mut changes, closed_log) = match payload {
                Payload::Membership(body) if membership.get_roles(&writer).permits(&payload) => {
                    let Ok(mut changes) = decode_changes(body) else {
                        continue;
                    };
                    if rules_version >= 3 {
                        let mark_index = (0..changes.len())
                            .find(|index| starts_with_promotion_mark(&changes[*index..]));
                        let mark = mark_index.map(|index| changes.remove(index));
                        // The new confirmers have shown only the version that the admin's node had.
                        let is_checked = mark.is_some()
                            && membership.get_rules_version_at(checkpoint_count)
                                == membership.get_rules_version_at(u64::MAX);
                        if !is_checked
                            && changes.iter().any(|change| membership.is_promotion(change))
                        {
                            continue;
                        }
                    }
                    if self.has_unseen_change(
                        rules_version,
                        &membership,
                        &changes,
                        checkpoint_count,
                    ) {
                        continue;
                    }
                    (changes, None)
                }
                Payload::ForkProof(body) if membership.get_roles(&writer).permits(&payload) => {
                    let Some(header) = self.get_newly_forked_log(body, &effects) else {
                        continue;
                    };
                    let member = membership.get_member(&header.writer);
                    let member = member.filter(|member| !member.roles.is_empty());
                    let removal = member.map(|member| Change::Remove(member.name.clone()));
                    (Vec::from_iter(removal), Some(header))
                }
                _ => continue,
            };
            match membership.apply(&changes, self.checkpoint_count + 1) {
                Ok(next) => membership = next,
                Err(_) if closed_log.is_some() => changes.clear(),
                Err(_) => continue,
            }
            effects.push(Effect {
                entry,
                changes,
                closed_log,
            });
        }
        effects
    }

    /// Whether `changes`, written at `checkpoint_count`, name a member that has been changed since.
    /// Confirmers of every release must derive the same effects, so rules version 1 checks nothing, and
    /// version 2 only that no removed key returns.
    fn has_unseen_change(
        &self,
        rules_version: u32,
        membership: &Membership,
        changes: &[Change],
        checkpoint_count: u64,
    ) -> bool {
        match rules_version {
            ..=1 => false,
            2 => changes.iter().any(|change| {
                matches!(change, Change::Put(member) if membership.is_removed_after(&member.key, checkpoint_count))
            }),
            _ => {
                let mut changed = BTreeSet::from_iter(membership.iter_names_changed_after(checkpoint_count));
                // A removal that states its key is meant for that key, whatever its roles have become.
                for pair in changes.windows(2) {
                    if let [Change::Put(member), Change::Remove(name)] = pair
                        && member.name == *name
                        && membership.is_member_since(&member.key, checkpoint_count)
                    {
                        changed.remove(name.as_str());
                    }
                }
                (changes.iter().filter_map(Change::member_name)).any(|name| changed.contains(name))
                    || self.has_unseen_epoch(membership, changes, checkpoint_count)
            }
        }
    }

    /// Whether `changes` alter a confirmer set other than the one that their admin checked them against.
    fn has_unseen_epoch(
        &self,
        membership: &Membership,
        changes: &[Change],
        checkpoint_count: u64,
    ) -> bool {
        let keys = membership.get_keys_with_role(Role::Confirmer);
        (self.confirmers.first_index > checkpoint_count || keys != self.confirmers.keys)
            && (membership.apply(changes, self.checkpoint_count + 1))
                .is_ok_and(|next| next.get_keys_with_role(Role::Confirmer) != keys)
    }

    fn get_newly_forked_log(&self, proof: &[u8], effects: &[Effect]) -> Option<LogHeader> {
        let ForkProof {
            header,
            losing_branch,
        } = codec::decode("fork proof", proof).ok()?;
        let log = header.log_id(&self.database);
        let is_closed = self.logs.get(&log).is_some_and(|state| state.is_closed)
            || effects
                .iter()
                .any(|effect| effect.closed_log == Some(header));
        let is_signed =
            losing_branch.head.log == log && losing_branch.verify(&header, &self.database);
        (is_signed && !is_closed).then_some(header)
    }

    fn apply_log_updates(&mut self, checkpoint: &Checkpoint) -> Result<(), ChainError> {
        for update in &checkpoint.logs {
            let (header, previous_length) = match (self.logs.get(&update.log), update.header) {
                (Some(state), None) if !state.is_closed => (state.header, state.length),
                (None, Some(header)) if header.log_id(&self.database) == update.log => (header, 0),
                _ => return Err(ChainError::Log(update.log)),
            };
            let growth = update
                .length
                .checked_sub(previous_length)
                .filter(|growth| *growth > 0);
            let total = growth.and_then(|growth| self.confirmed_length.checked_add(growth));
            self.confirmed_length = total.ok_or(ChainError::Log(update.log))?;
            let state = LogState {
                header,
                length: update.length,
                hash: update.hash,
                checkpoint_index: checkpoint.index,
                is_closed: false,
            };
            self.logs.insert(update.log, state);
        }
        Ok(())
    }

    fn apply_effects(&mut self, checkpoint: &Checkpoint) -> Result<(), ChainError> {
        self.last_effect_count = self.checkpoint_count;
        for effect in &checkpoint.effects {
            self.membership = self
                .membership
                .apply(&effect.changes, self.checkpoint_count)?;
            if let Some(header) = effect.closed_log {
                let log = header.log_id(&self.database);
                let (length, hash) = match self.logs.get(&log) {
                    Some(state) => (state.length, state.hash),
                    None => (0, header.initial_hash(&self.database)),
                };
                let checkpoint_index = checkpoint.index;
                self.logs.insert(
                    log,
                    LogState {
                        header,
                        length,
                        hash,
                        checkpoint_index,
                        is_closed: true,
                    },
                );
            }
        }
        let keys = self.membership.get_keys_with_role(Role::Confirmer);
        if keys != self.confirmers.keys {
            let (epoch, first_index) = (self.confirmers.epoch + 1, self.checkpoint_count);
            self.confirmers = Arc::new(ConfirmerSet {
                epoch,
                first_index,
                keys,
            });
        }
        Ok(())
    }
}
