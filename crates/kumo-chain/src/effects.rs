//! Derives what the membership entries and fork proofs of a checkpoint change.

use std::collections::BTreeSet;

use kumo_log::{Entry, EntryId, ForkProof, LogHeader, Payload, PublicKey, codec};

use crate::{
    ChainState, Change, Effect, FIRST_PROTOCOL_VERSION, Membership, MembershipEntry,
    PROTOCOL_VERSION, Role, checkpoint::strip_leader_effects, iter_effective_changes,
    membership_entry::decode_first_format,
};

impl ChainState {
    /// Derives the effects of the next checkpoint from its entries, given in order with their writers.
    ///
    /// A membership entry applies only while its writer is an admin, and only if that admin had seen what it
    /// changes. A fork proof closes its log, and removes the writer unless that is the last admin or confirmer.
    /// A chain with an earlier protocol version is raised first.
    pub fn derive_effects<'a>(
        &self,
        entries: impl IntoIterator<Item = (EntryId, PublicKey, Entry<'a>)>,
    ) -> Vec<Effect> {
        let mut builder = EffectsBuilder::new(self);
        if self.protocol_version() < PROTOCOL_VERSION {
            let raise = Change::SetProtocolVersion(PROTOCOL_VERSION);
            builder.add_effect(Effect::NO_ENTRY, vec![raise], None);
        }
        let mut effects = builder.add_entries(entries, |builder, body, checkpoint_count| {
            let entry = MembershipEntry::decode(body).ok()?;
            (builder.is_applicable(&entry, checkpoint_count)).then_some(entry.changes)
        });
        self.append_epoch_start(&mut effects);
        effects
    }

    /// Appends [`Change::StartEpoch`] to the `effects` of the next checkpoint, if they change the confirmers.
    pub fn append_epoch_start(&self, effects: &mut Vec<Effect>) {
        let changes = Vec::from_iter(effects.iter().flat_map(|effect| &effect.changes).cloned());
        if !changes.is_empty()
            && let Ok(next) = self
                .membership()
                .apply(&changes, self.checkpoint_count() + 1)
            && next.get_parameters_at(u64::MAX).protocol_version > FIRST_PROTOCOL_VERSION
            && let keys = next.get_keys_with_role(Role::Confirmer)
            && keys != self.confirmers().keys
        {
            effects.push(Effect::from_leader(Change::StartEpoch(keys)));
        }
    }

    /// Whether a leader may have derived `effects` from `entries`, as in [`Self::derive_effects`].
    pub fn verify_effects<'a>(
        &self,
        entries: impl Iterator<Item = (EntryId, PublicKey, Entry<'a>)> + Clone,
        effects: &[Effect],
    ) -> bool {
        let effects = strip_leader_effects(effects);
        self.derive_effects(entries.clone()) == effects
            || (self.protocol_version() == FIRST_PROTOCOL_VERSION
                && self.verify_first_protocol_effects(entries, effects))
    }

    /// Checks a checkpoint that a leader of an earlier release proposed, since a later leader must adopt it.
    ///
    /// Those releases differ in which entries they reject, so any subset of the applicable entries is valid.
    fn verify_first_protocol_effects<'a>(
        &self,
        entries: impl Iterator<Item = (EntryId, PublicKey, Entry<'a>)>,
        effects: &[Effect],
    ) -> bool {
        let applied_ids = BTreeSet::from_iter(effects.iter().map(|effect| effect.entry));
        let entries = entries.filter(|(id, ..)| applied_ids.contains(id));
        let expected = EffectsBuilder::new(self)
            .add_entries(entries, |_, body, _| decode_first_format(body).ok());
        expected.len() == effects.len()
            && expected.iter().zip(effects).all(|(expected, actual)| {
                (expected.entry, expected.closed_log) == (actual.entry, actual.closed_log)
                    && iter_effective_changes(&expected.changes)
                        .eq(iter_effective_changes(&actual.changes))
            })
    }
}

/// Whether an empty `entry` of a member with `roles` waives a log. Its effect has no changes, and only marks a gap.
fn is_waiver(mut entry: Entry<'_>, roles: crate::Roles) -> bool {
    (roles.contains(Role::Admin) || roles.contains(Role::Confirmer))
        && entry.heads.any(|head| head.length == 0)
}

/// The effects of a prefix of one checkpoint's entries.
struct EffectsBuilder<'a> {
    base: &'a ChainState,
    /// The membership after `effects`.
    membership: Membership,
    effects: Vec<Effect>,
}

impl<'a> EffectsBuilder<'a> {
    fn new(base: &'a ChainState) -> Self {
        Self {
            base,
            membership: base.membership().clone(),
            effects: Vec::new(),
        }
    }

    /// `select_changes` maps a membership entry's body and checkpoint count to its changes, or rejects it.
    fn add_entries<'e>(
        mut self,
        entries: impl IntoIterator<Item = (EntryId, PublicKey, Entry<'e>)>,
        select_changes: impl Fn(&Self, &[u8], u64) -> Option<Vec<Change>>,
    ) -> Vec<Effect> {
        for (id, writer, entry) in entries {
            let is_permitted = || self.membership.get_roles(&writer).permits(&entry.payload);
            match entry.payload {
                Payload::Membership(body) if is_permitted() => {
                    if let Some(changes) = select_changes(&self, body, entry.checkpoint_count) {
                        self.add_effect(id, changes, None);
                    }
                }
                Payload::ForkProof(body) if is_permitted() => self.add_fork_proof(id, body),
                Payload::Empty if is_waiver(entry, self.base.membership().get_roles(&writer)) => {
                    self.add_effect(id, Vec::new(), None)
                }
                _ => {}
            }
        }
        self.effects
    }

    /// Adds nothing if `changes` are invalid, except that `closed_log` is still closed.
    fn add_effect(
        &mut self,
        entry: EntryId,
        mut changes: Vec<Change>,
        closed_log: Option<LogHeader>,
    ) {
        match self.apply_changes(&changes) {
            Some(next) => self.membership = next,
            None if closed_log.is_some() => changes.clear(),
            None => return,
        }
        self.effects.push(Effect {
            entry,
            changes,
            closed_log,
        });
    }

    fn apply_changes(&self, changes: &[Change]) -> Option<Membership> {
        let next_count = self.base.checkpoint_count() + 1;
        self.membership.apply(changes, next_count).ok()
    }

    fn add_fork_proof(&mut self, id: EntryId, body: &[u8]) {
        let Ok(proof) = codec::decode::<ForkProof>("fork proof", body) else {
            return;
        };
        let (header, branch, database) = (proof.header, proof.losing_branch, self.base.database());
        let log = header.log_id(database);
        let is_closed = (self.base.logs().get(&log)).is_some_and(|state| state.is_closed)
            || (self.effects.iter()).any(|effect| effect.closed_log == Some(header));
        let is_waived = self.membership.get_waiver(&log).is_some();
        if !is_closed && !is_waived && branch.head.log == log && branch.verify(&header, database) {
            let member = self.membership.get_member(&header.writer);
            let member = member.filter(|member| !member.roles.is_empty());
            let removal = member.map(|member| Change::Remove(member.name.clone()));
            self.add_effect(id, Vec::from_iter(removal), Some(header));
        }
    }

    /// Whether an admin may make the changes of `entry`, and its checks at `checkpoint_count` still hold.
    fn is_applicable(&self, entry: &MembershipEntry, checkpoint_count: u64) -> bool {
        let is_obsolete_waiver = |change: &Change| matches!(change, Change::WaiveEntries(waiver) if !waiver.is_pending(self.base));
        entry.changes.iter().all(Change::is_permitted_for_admin)
            && !entry.changes.iter().any(is_obsolete_waiver)
            && !self.has_unseen_member_change(entry, checkpoint_count)
            && !self.has_unseen_confirmer_change(&entry.changes, checkpoint_count)
    }

    /// Whether `entry` names a member that has been changed since `checkpoint_count`.
    fn has_unseen_member_change(&self, entry: &MembershipEntry, checkpoint_count: u64) -> bool {
        let membership = &self.membership;
        let changed_names =
            BTreeSet::from_iter(membership.iter_names_changed_after(checkpoint_count));
        // A removal is meant for its key, whatever the roles of that key have become.
        let is_intended_removal = |change: &Change, name| {
            matches!(change, Change::Remove(_))
                && membership.find_member(name).is_some_and(|member| {
                    entry.removed_keys.contains(&member.key)
                        && membership.is_member_since(&member.key, checkpoint_count)
                })
        };
        entry.changes.iter().any(|change| {
            (change.member_name()).is_some_and(|name| {
                changed_names.contains(name) && !is_intended_removal(change, name)
            })
        })
    }

    /// Whether `changes` were checked against confirmers, or a rules version, that have changed since
    /// `checkpoint_count`. The admin's node verifies that every confirmer implements the rules version.
    fn has_unseen_confirmer_change(&self, changes: &[Change], checkpoint_count: u64) -> bool {
        let (membership, confirmers) = (&self.membership, self.base.confirmers());
        let keys = membership.get_keys_with_role(Role::Confirmer);
        let rules_version = membership.get_rules_version_at(u64::MAX);
        let is_epoch_unseen = confirmers.first_index > checkpoint_count || keys != confirmers.keys;
        let is_raise_unseen = membership.get_rules_version_at(checkpoint_count) != rules_version;
        let needs_present_epoch = |next: Membership| {
            next.get_keys_with_role(Role::Confirmer) != keys
                || next.get_rules_version_at(u64::MAX) != rules_version
        };
        (is_raise_unseen && changes.iter().any(|change| membership.is_promotion(change)))
            || (is_epoch_unseen && self.apply_changes(changes).is_some_and(needs_present_epoch))
    }
}
