//! Tracks the members of a lost chain, whose changes name members and not keys.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{
    ChainState, Change, Checkpoint, ConfirmerSet, Effect, Member, MembershipEntry, Role, Roles,
    iter_effective_changes,
};
use kumo_log::{EntryId, Hash, Payload, PublicKey};
use serde::{Deserialize, Serialize};

/// A prefix of a lost chain that is wholly merged. A bundle that starts within it continues its membership.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergedPrefix {
    /// The number of its checkpoints.
    pub checkpoint_count: u64,
    /// The hash of the last one.
    pub last_hash: Hash,
    pub(super) shared_count: u64,
    pub(super) members: LostMembers,
}

/// The members of the lost chain by name, and its epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct LostMembers {
    members: BTreeMap<String, Member>,
    epoch: u64,
    /// The keys that have become members since this set was last taken.
    #[serde(skip)]
    pub enrolled_keys: BTreeSet<PublicKey>,
}

/// The membership entry in `payload`, if all of its changes are removals.
pub(super) fn decode_removals(payload: Payload<'_>) -> Option<MembershipEntry> {
    let Payload::Membership(body) = payload else {
        return None;
    };
    let is_removal = |change: &Change| matches!(change, Change::Remove(_));
    let entry = MembershipEntry::decode_any_format(body).ok();
    entry.filter(|entry| entry.changes.iter().all(is_removal))
}

impl LostMembers {
    /// The members of `chosen` at `checkpoint_count`, or at the nearest count in `epoch`.
    pub fn new(chosen: &ChainState, checkpoint_count: u64, epoch: u64) -> Self {
        let membership = chosen.membership();
        let starts = [vec![0], membership.list_epoch_starts(), vec![u64::MAX]].concat();
        let epoch = epoch.min(starts.len() as u64 - 2);
        let count = checkpoint_count.clamp(starts[epoch as usize], starts[epoch as usize + 1] - 1);
        let members = membership.all_members().map(|member| Member {
            roles: membership.get_roles_at(&member.key, count),
            ..member.clone()
        });
        let members = members.filter(|member| !member.roles.is_empty());
        Self {
            members: members
                .map(|member| (member.name.clone(), member))
                .collect(),
            epoch,
            enrolled_keys: BTreeSet::new(),
        }
    }

    pub fn collect_confirmers(&self) -> ConfirmerSet {
        let hubs = (self.members.values()).filter(|member| member.roles.contains(Role::Confirmer));
        let mut keys: Vec<_> = hubs.map(|member| member.key).collect();
        keys.sort_unstable();
        ConfirmerSet {
            epoch: self.epoch,
            first_index: 0,
            keys,
        }
    }

    /// Applies the effects of `checkpoint`, and returns them in the form of [`LostEntries`].
    pub fn apply_effects(&mut self, checkpoint: &Checkpoint) -> Vec<(EntryId, Vec<Change>)> {
        if checkpoint.effects.is_empty() {
            return Vec::new();
        }
        let confirmers = self.collect_confirmers();
        let effects = (checkpoint.effects.iter()).filter(|effect| effect.entry != Effect::NO_ENTRY);
        let effects = effects.map(|effect| {
            let changes = iter_effective_changes(&effect.changes);
            (
                super::get_effect_source(effect),
                changes
                    .filter_map(|change| self.apply_change(change))
                    .collect(),
            )
        });
        let effects = effects.collect();
        self.epoch += u64::from(self.collect_confirmers() != confirmers);
        effects
    }

    /// Applies the unconfirmed `payload` of `writer` if it only removes members, and returns its changes.
    pub fn apply_removals(
        &mut self,
        writer: &PublicKey,
        payload: Payload<'_>,
    ) -> Option<Vec<Change>> {
        let removals = decode_removals(payload)?;
        let author = self.members.values().find(|member| member.key == *writer)?;
        author.roles.permits(&payload).then_some(())?;
        let mut members =
            (removals.changes.iter()).filter_map(|change| self.members.get(change.member_name()?));
        // Release 0.1.0 states no keys.
        let keys = &removals.removed_keys;
        (keys.is_empty() || members.all(|member| keys.contains(&member.key))).then_some(())?;
        let mut next = self.clone();
        let changes = removals
            .changes
            .iter()
            .map(|change| next.apply_change(change));
        let changes = changes.collect::<Option<_>>()?;
        *self = next;
        Some(changes)
    }

    fn apply_change(&mut self, change: &Change) -> Option<Change> {
        match change {
            Change::Put(member) => {
                let previous = self.members.insert(member.name.clone(), member.clone());
                if previous.is_none() {
                    self.enrolled_keys.insert(member.key);
                }
            }
            Change::Remove(name) => {
                let roles = Roles::default();
                return Some(Change::Put(Member {
                    roles,
                    ..self.members.remove(name)?
                }));
            }
            _ => {}
        }
        Some(change.clone())
    }
}
