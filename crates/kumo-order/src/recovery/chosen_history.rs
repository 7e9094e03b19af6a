//! What the chosen chain's history says about the membership changes of a lost chain.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{ChainState, Change, Checkpoint, Member, Role, Roles};
use kumo_log::{EntryId, PublicKey};

use super::shared_prefix::list_marker_indexes;
use super::{LostChainError, LostEntries, get_effect_source};

/// Reads the checkpoints of the chosen chain that changed members, for the merge of one bundle.
pub struct ChosenHistory<F> {
    read_checkpoint: F,
    /// The index of the bundle's first checkpoint that is not known to be shared.
    first_index: u64,
    /// The chain's `last_effect_count` when `effect_sources` was updated.
    scanned_count: u64,
    /// The entries whose changes a readable checkpoint has applied.
    effect_sources: BTreeSet<EntryId>,
    /// The unreadable checkpoints that may have effects.
    missing_indexes: BTreeSet<u64>,
    marker_indexes: BTreeSet<u64>,
    /// Each change of a key in an unreadable checkpoint that the lost chain has at the same index.
    shared_changes: BTreeSet<(u64, PublicKey)>,
}

impl<F: Fn(u64) -> Option<Checkpoint>> ChosenHistory<F> {
    /// `read_checkpoint` reads the checkpoint of the chosen chain at an index.
    pub fn new(read_checkpoint: F) -> Self {
        Self {
            read_checkpoint,
            first_index: u64::MAX,
            scanned_count: 0,
            effect_sources: BTreeSet::new(),
            missing_indexes: BTreeSet::new(),
            marker_indexes: BTreeSet::new(),
            shared_changes: BTreeSet::new(),
        }
    }

    /// Reports that the lost chain's checkpoint at `index` is divided into parts.
    pub fn record_lost_index(&mut self, index: u64) {
        self.first_index = self.first_index.min(index);
    }

    /// An entry that changed members in the lost `checkpoint`, and that `chosen` has confirmed without an effect.
    pub fn find_unapplied_entry(
        &mut self,
        chosen: &ChainState,
        checkpoint: &Checkpoint,
    ) -> Option<EntryId> {
        let effects = (checkpoint.effects.iter()).filter(|effect| !effect.changes.is_empty());
        effects.map(get_effect_source).find(|id| {
            self.scan_effects(chosen);
            id.index < chosen.get_log_length(&id.log)
                && !self.effect_sources.contains(id)
                && self.missing_indexes.is_empty()
        })
    }

    /// Returns `entries` with the membership changes that `chosen` has yet to apply. Its own removals and
    /// demotions after the first `shared_count` checkpoints prevail.
    pub fn adapt_entries(
        &mut self,
        chosen: &ChainState,
        shared_count: Option<u64>,
        mut entries: LostEntries,
    ) -> Result<LostEntries, LostChainError> {
        if entries.changes.is_empty() {
            return Ok(entries);
        }
        self.scan_effects(chosen);
        let is_new = |id: &EntryId| id.index >= chosen.get_log_length(&id.log);
        let changes = entries.changes.iter().flat_map(|(_, changes)| changes);
        let final_roles = BTreeMap::from_iter(changes.filter_map(|change| match change {
            Change::Put(member) => Some((member.key, member.roles)),
            _ => None,
        }));
        let lost_index = entries.change_index;
        entries.changes.retain(|(id, changes)| {
            is_new(id)
                || (shared_count.is_some()
                    && !self.effect_sources.contains(id)
                    && !self.match_missing_checkpoints(chosen, lost_index, changes, &final_roles))
        });
        let has_deferred_changes = entries.changes.iter().any(|(id, _)| !is_new(id));
        entries.expected_effect_count = has_deferred_changes.then(|| chosen.last_effect_count());
        entries.restrict_readmissions(chosen, shared_count.unwrap_or(0), self)?;
        entries.preserve_demotions(chosen, shared_count.unwrap_or(0), self)?;
        Ok(entries)
    }

    fn scan_effects(&mut self, chosen: &ChainState) {
        let indexes = self.scanned_count..chosen.last_effect_count();
        if indexes.is_empty() {
            return;
        }
        self.scanned_count = indexes.end;
        self.marker_indexes = list_marker_indexes(chosen);
        let mut candidates = chosen.membership().list_change_indexes();
        candidates.extend(&self.marker_indexes);
        for &index in candidates.range(indexes) {
            match (self.read_checkpoint)(index) {
                Some(checkpoint) => {
                    (self.effect_sources).extend(checkpoint.effects.iter().map(get_effect_source))
                }
                None => drop(self.missing_indexes.insert(index)),
            }
        }
    }

    /// Whether unreadable checkpoints have the results of `changes`, which are in the lost checkpoint at
    /// `lost_index`. `final_roles` are the roles after that checkpoint.
    fn match_missing_checkpoints(
        &mut self,
        chosen: &ChainState,
        lost_index: u64,
        changes: &[Change],
        final_roles: &BTreeMap<PublicKey, Roles>,
    ) -> bool {
        let omit_confirmer =
            |roles: Roles| Roles::from_iter(roles.iter().filter(|role| *role != Role::Confirmer));
        changes.iter().all(|change| match change {
            Change::Put(Member { key, .. }) => {
                let has_result = |index: &u64| {
                    omit_confirmer(chosen.membership().get_roles_at(key, index + 1))
                        == omit_confirmer(final_roles[key])
                };
                if self.missing_indexes.contains(&lost_index) && has_result(&lost_index) {
                    self.shared_changes.insert((lost_index, *key));
                    return true;
                }
                (self.missing_indexes.intersection(&self.marker_indexes)).any(has_result)
            }
            Change::SetRulesVersion(version) => chosen.rules_version() >= *version,
            Change::SetPeriodLength(length) => chosen.parameters().period_length == *length,
            _ => false,
        })
    }

    /// Whether the lost chain made, or had seen, the change of `member` in the checkpoint of `chosen` at `index`.
    pub(super) fn is_change_known(
        &self,
        chosen: &ChainState,
        member: &Member,
        index: u64,
    ) -> Result<bool, LostChainError> {
        let (membership, key) = (chosen.membership(), member.key);
        if let Some(checkpoint) = (self.read_checkpoint)(index) {
            return Ok(checkpoint.is_merge(membership));
        }
        let is_shared = self.shared_changes.contains(&(index, key));
        if is_shared || (index >= self.first_index && !self.marker_indexes.contains(&index)) {
            return Ok(is_shared);
        }
        // The advised command must not change the hubs of the chosen chain.
        let present = membership.get_member(&key).unwrap_or(member);
        let roles = (member.roles.iter().filter(|role| *role != Role::Confirmer))
            .chain(present.roles.iter().filter(|role| *role == Role::Confirmer));
        let roles = Some(Roles::from_iter(roles)).filter(|roles| !roles.is_empty());
        let member = Member {
            name: present.name.clone(),
            key,
            roles: roles.unwrap_or([Role::Reader].into()),
        };
        Err(LostChainError::UnknownRevocation { index, member })
    }
}
