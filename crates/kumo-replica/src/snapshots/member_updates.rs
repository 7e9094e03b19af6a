//! Telling a device the current members before it has the checkpoints that enrol them.
//!
//! Only members serve each other, and an empty device knows only those of the genesis record. Without
//! an update, the empty devices of one site could not choose a relay, and each would download everything.
//! The members that are linked to the confirmer come first. They usually include the rest of the device's
//! site, so only the relay that keeps its link receives the whole list, at 32 bytes per member.
//!
//! A node that is told to download a snapshot also gets an update at that snapshot's checkpoint count,
//! without which a device passes no chunk on. A confirmer learns from it only that the sender is a confirmer.
//!
//! An update decides which peers are served, and nothing else: entries are judged by the chain.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{ChainState, ConfirmerSet, verify_epoch_proofs};
use kumo_log::PublicKey;
use kumo_sync::{
    replication::Access,
    snapshot::{MemberUpdate, SharedSnapshot, SnapshotMessage, send_message},
    topology::{LinkId, MemberSet},
};

use crate::{
    Output,
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    local_log::{readiness::Readiness, removal_records::update_removal_records},
    membership::proofs::MembershipProofs,
    replication::divergence::refuse_epoch_proofs,
    snapshots::SnapshotManager,
};

/// After an update, the devices of a site have this long to choose their relay before any downloads a
/// snapshot from the sender.
const RELAY_SELECTION_DELAY: Duration = Duration::from_millis(500);

/// The shortest time between two updates on one link.
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// A device that keeps its link this long is told of the members that are not linked to the confirmer too.
const FULL_UPDATE_DELAY: Duration = Duration::from_secs(3);

/// Updates with this many keys are replaced by the next one, instead of joined with it.
const MAX_UPDATED_KEYS: usize = 65_536;

/// What a confirmer has told one device.
struct Recipient {
    sent_access: BTreeMap<PublicKey, Access>,
    update_at: Duration,
    full_update_at: Duration,
}

/// The point in the chain whose members a node checks its peers against.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MembershipVersion {
    epoch: u64,
    checkpoint_count: u64,
}

impl MembershipVersion {
    /// Whether every removal before `snapshot` is known. A confirmer vouches for no later epoch than its own.
    pub fn covers(self, snapshot: &SharedSnapshot) -> bool {
        let manifest = &snapshot.manifest;
        manifest.checkpoint_count <= self.checkpoint_count && manifest.epoch <= self.epoch
    }
}

#[derive(Default)]
pub(crate) struct MemberUpdates {
    pub proofs: MembershipProofs,
    /// The sum of the updates and the confirmers that they prove, until the chain has caught up with them.
    received: Option<(MemberUpdate, ConfirmerSet)>,
    /// For each link that has had a status, unless it needs no further update.
    recipients: BTreeMap<LinkId, Option<Recipient>>,
    /// The checkpoint count of the last update on each link.
    sent_counts: BTreeMap<LinkId, u64>,
    /// When each link delivered its first update that added a member.
    receipt_times: BTreeMap<LinkId, Duration>,
    /// The last recorded chain's `last_effect_count`.
    effect_count: Option<u64>,
    /// The checkpoint count of the stored snapshot that awaits installation, and the other keys that it removes.
    snapshot_removals: Option<(u64, BTreeSet<PublicKey>)>,
    /// The members of that snapshot if it lacks retired logs, about which this node may have to ask them first.
    snapshot_members: BTreeSet<PublicKey>,
    /// The removals that an earlier process knew, and that follow the chain and `received`.
    stored_removals: BTreeSet<PublicKey>,
    /// The removals in bulletins that the view has not reached, each with the checkpoint count of its bulletin.
    reported_removals: BTreeMap<PublicKey, u64>,
    /// Whether this node is the only confirmer of its chain, and is not current or not readable.
    is_recovering_alone: bool,
    needs_history: bool,
}

impl MemberUpdates {
    pub fn remove_link(&mut self, link: LinkId) {
        self.recipients.remove(&link);
        self.sent_counts.remove(&link);
        self.proofs.remove_link(link);
        self.receipt_times.remove(&link);
    }

    /// The version of the members that [`Self::get_access`] uses.
    pub fn get_version(&self, chain: &ChainState) -> MembershipVersion {
        // The chain may pass an update with no membership change, which is what would discard it.
        let chain_count = chain.checkpoint_count();
        let received = self
            .received
            .as_ref()
            .filter(|(update, _)| update.checkpoint_count > chain_count);
        let (epoch, checkpoint_count) = match received {
            Some((update, confirmers)) => (confirmers.epoch, update.checkpoint_count),
            None => (chain.confirmers().epoch, chain_count),
        };
        MembershipVersion {
            epoch,
            checkpoint_count,
        }
    }

    /// The earliest time at which to download a snapshot from the peer of `link`.
    pub fn get_download_time(&self, link: LinkId) -> Duration {
        let receipt_time = self.receipt_times.get(&link);
        receipt_time.map_or(Duration::ZERO, |time| *time + RELAY_SELECTION_DELAY)
    }

    /// Records the removals in `chain`, the state of a stored snapshot. Its installation may wait indefinitely.
    fn record_next_chain(&mut self, chain: Option<&ChainState>, env: &mut Environment) {
        let recorded_count = self.snapshot_removals.as_ref().map(|(count, _)| *count);
        if recorded_count == chain.map(ChainState::checkpoint_count) {
            return;
        }
        let removals = chain.map(|chain| {
            let removed = (chain.membership().all_members())
                .filter(|member| member.roles.is_empty() && member.key != env.key());
            (
                chain.checkpoint_count(),
                removed.map(|member| member.key).collect(),
            )
        });
        let members = chain
            .filter(|chain| chain.horizon() > 0)
            .into_iter()
            .flat_map(|chain| chain.membership().members());
        let previous_members = std::mem::replace(
            &mut self.snapshot_members,
            members.map(|member| member.key).collect(),
        );
        let previous = std::mem::replace(&mut self.snapshot_removals, removals);
        if previous_members != self.snapshot_members
            || (previous.iter().chain(&self.snapshot_removals)).any(|(_, keys)| !keys.is_empty())
        {
            env.emit_event(Event::MembersChanged);
        }
    }

    /// Whether the snapshot that awaits installation removes `key`, and no later update readmits it.
    fn is_removed_by_snapshot(&self, key: &PublicKey) -> bool {
        self.snapshot_removals
            .as_ref()
            .is_some_and(|(count, keys)| {
                keys.contains(key)
                    && !self.received.as_ref().is_some_and(|(update, _)| {
                        update.checkpoint_count > *count && !update.removed.contains(key)
                    })
            })
    }

    /// Whether a removal of `key` follows both the chain and the received updates.
    fn has_later_removal(&self, key: &PublicKey) -> bool {
        self.stored_removals.contains(key)
            || self.is_removed_by_snapshot(key)
            || self.is_removal_reported(key)
    }

    /// Whether a bulletin removes `key`, and no later update readmits it.
    pub fn is_removal_reported(&self, key: &PublicKey) -> bool {
        self.reported_removals.get(key).is_some_and(|count| {
            !self.received.as_ref().is_some_and(|(update, _)| {
                update.checkpoint_count > *count && !update.removed.contains(key)
            })
        })
    }

    /// Replaces the removals of the bulletins. That of this node is left to its revocation.
    pub fn set_reported_removals(
        &mut self,
        env: &mut Environment,
        mut removals: BTreeMap<PublicKey, u64>,
    ) {
        removals.remove(&env.key());
        self.reported_removals = removals;
        env.emit_event(Event::MembersChanged);
    }

    fn store_removals(&mut self, Context { storage, env, .. }: &mut Context) {
        let chain = storage.chain();
        let mut removed_keys: BTreeSet<_> = (chain.membership().all_members())
            .filter_map(|member| member.roles.is_empty().then_some(member.key))
            .collect();
        if let Some((update, _)) = &self.received {
            removed_keys.retain(|key| !update.added.contains(key));
            removed_keys.extend(&update.removed);
        }
        let checkpoint_count = self.get_version(chain).checkpoint_count;
        self.stored_removals = update_removal_records(storage, checkpoint_count, removed_keys);
        // If the removal is lost on every node, the confirmers of the remaining chain must still reach each other.
        let is_confirmer = storage.is_confirmer(&env.key());
        (self.stored_removals)
            .retain(|key| *key != env.key() && !(is_confirmer && storage.is_confirmer(key)));
    }

    /// What the peer with `key` may do.
    pub fn get_access(&self, chain: Option<&ChainState>, key: &PublicKey) -> Access {
        match &self.received {
            _ if self.has_later_removal(key) => Access::Removed,
            Some((update, _)) if update.removed.contains(key) => Access::Removed,
            Some((update, _)) if update.added.contains(key) => Access::Member,
            _ => match Access::of(chain.map(ChainState::membership), key) {
                Access::Unknown if self.snapshot_members.contains(key) => Access::Member,
                Access::Unknown if self.proofs.get_proven_keys().contains(key) => Access::Member,
                access => access,
            },
        }
    }

    /// Returns whether the members of `chain` may differ from those at the previous call.
    pub fn record_chain(&mut self, chain: &ChainState) -> bool {
        self.effect_count.replace(chain.last_effect_count()) != Some(chain.last_effect_count())
    }

    /// Records `is_recovering` for the only confirmer of the chain, and reports the members if that is a change.
    pub fn record_recovery(
        &mut self,
        storage: &ChainStorage,
        is_recovering: bool,
        env: &mut Environment,
    ) {
        let is_recovering_alone = is_recovering && storage.chain().confirmers().keys == [env.key()];
        if std::mem::replace(&mut self.is_recovering_alone, is_recovering_alone)
            != is_recovering_alone
        {
            env.emit_event(Event::MembersChanged);
        }
    }

    /// Records whether an admin wants this node as a confirmer, and reports the members if that changes its route.
    pub fn record_candidacy(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        is_candidate: bool,
    ) {
        let needs_history = is_candidate
            && !storage.is_confirmer(&env.key())
            && storage.history().find_missing_range(0).is_some();
        if std::mem::replace(&mut self.needs_history, needs_history) != needs_history {
            env.emit_event(Event::MembersChanged);
        }
    }

    /// Applies the members of the chain, or those of a newer update, to the links and the transport.
    pub fn report_members(&mut self, context: &mut Context, readiness: &Readiness) {
        let chain = context.storage.chain();

        self.received.take_if(|(update, confirmers)| {
            update.checkpoint_count <= chain.checkpoint_count()
                || confirmers.epoch < chain.confirmers().epoch
        });
        self.store_removals(context);
        let chain = context.storage.chain();
        let mut set = collect_members(chain);
        let proven_keys = self
            .proofs
            .get_proven_keys()
            .iter()
            .chain(&self.snapshot_members);
        set.members
            .extend(proven_keys.filter(|key| self.get_access(Some(chain), key) == Access::Member));
        if let Some((update, confirmers)) = &self.received {
            set.is_bootstrapping = !set.members.contains(&context.env.key());
            set.members.extend(&update.added);
            set.members.retain(|key| !update.removed.contains(key));
            set.confirmers = confirmers.keys.iter().copied().collect();
        }
        set.members.retain(|key| !self.has_later_removal(key));
        set.confirmers.retain(|key| !self.has_later_removal(key));
        set.is_disk_full = context.storage.is_disk_full();
        set.is_recovering_alone = self.is_recovering_alone;
        set.needs_history = self.needs_history;
        set.is_bootstrapping |= !readiness.has_view()
            && set.members.contains(&context.env.key())
            && !set.confirmers.contains(&context.env.key());
        context
            .peers
            .update_access(|key| self.get_access(Some(chain), key));
        context.env.push_output(Output::MembershipChanged(set));
    }

    pub fn send_member_updates(&mut self, context: &mut Context, snapshots: &SnapshotManager) {
        self.record_next_chain(snapshots.next_chain(), &mut context.env);
        self.proofs
            .advance(context, !self.snapshot_members.is_empty());
        if !context.storage.is_confirmer(&context.env.key()) {
            return;
        }
        let (now, mut pending) = (context.env.now(), Vec::new());
        for (link, peer) in context.peers.iter() {
            if peer.access == Access::Member
                && peer.status.is_some_and(|status| !status.needs_genesis)
            {
                let create_recipient = || Recipient {
                    sent_access: BTreeMap::new(),
                    update_at: now,
                    full_update_at: now + FULL_UPDATE_DELAY,
                };
                let is_required = self.is_update_required(snapshots, link);
                let recipient = self.recipients.entry(link);
                let recipient = recipient.or_insert_with(|| Some(create_recipient())).take();
                let recipient = recipient.or_else(|| is_required.then(create_recipient));
                pending.extend(recipient.map(|recipient| (link, recipient)));
            }
        }
        for (link, recipient) in pending {
            let recipient = match context.env.is_due(recipient.update_at) {
                true => self.send_member_update(context, snapshots, link, recipient),
                false => Some(recipient),
            };
            self.recipients.insert(link, recipient);
        }
    }

    /// Whether the peer on `link` was told to download a snapshot that is newer than its last update.
    fn is_update_required(&self, snapshots: &SnapshotManager, link: LinkId) -> bool {
        snapshots.get_recommended_count(link) > *self.sent_counts.get(&link).unwrap_or(&0)
    }

    /// Sends what is due on `link`. Returns `recipient` if more may follow.
    fn send_member_update(
        &mut self,
        context: &mut Context,
        snapshots: &SnapshotManager,
        link: LinkId,
        mut recipient: Recipient,
    ) -> Option<Recipient> {
        let (chain, peer) = (context.storage.chain(), context.peers.get(link)?);
        let is_required = self.is_update_required(snapshots, link);
        let has_members = peer.checkpoint_count() >= chain.last_effect_count();
        if !is_required && (has_members || context.storage.is_confirmer(&peer.key)) {
            return None;
        }
        let (membership, is_full) = (
            chain.membership(),
            context.env.now() >= recipient.full_update_at,
        );
        let mut keys: BTreeSet<_> = match is_full {
            true => membership.all_members().map(|member| member.key).collect(),
            false => context.peers.iter().map(|(_, peer)| peer.key).collect(),
        };
        keys.extend(&chain.confirmers().keys);
        keys.extend(
            membership
                .all_members()
                .filter(|member| member.roles.is_empty())
                .map(|member| member.key),
        );
        // A peer reports no checkpoint count to a confirmer that it does not know yet, so it may know any
        // removed key as a member.
        let was_member = |key: &_| {
            !membership
                .get_roles_at(key, peer.checkpoint_count())
                .is_empty()
        };
        let (mut added, mut removed) = (BTreeSet::new(), BTreeSet::new());
        let mut is_due = is_required;
        for key in keys {
            let access = Access::of(Some(membership), &key);
            let previous = recipient.sent_access.insert(key, access);
            is_due |= match access {
                Access::Removed => removed.insert(key) && previous != Some(access),
                _ if previous == Some(access) => false,
                Access::Member if previous.is_some() || !was_member(&key) => added.insert(key),
                _ => false,
            };
        }
        if is_due {
            let snapshot_count = snapshots.catalog().get_newest_count();
            let checkpoint_count =
                snapshot_count.clamp(chain.last_effect_count(), chain.checkpoint_count());
            self.sent_counts.insert(link, checkpoint_count);
            let update = MemberUpdate {
                checkpoint_count,
                epoch_proofs: snapshots
                    .catalog()
                    .collect_epoch_proofs(&context.storage, chain)?,
                added,
                removed,
            };
            send_message(&mut context.peers, link, SnapshotMessage::Members(update));
        }
        recipient.update_at = context.env.now() + UPDATE_INTERVAL;
        context.env.wake_at(recipient.update_at);
        (!is_full).then_some(recipient)
    }

    /// Adopts `update` if `sender` is a confirmer of the epoch that it proves, and no later epoch is known.
    pub fn handle_member_update(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
        link: LinkId,
        sender: PublicKey,
        mut update: MemberUpdate,
    ) {
        let chain = storage.chain();

        if !update.added.is_empty() {
            self.receipt_times.entry(link).or_insert(env.now());
        }
        let known = match &self.received {
            Some((_, confirmers)) => (confirmers.epoch, chain.checkpoint_count() + 1),
            None => (chain.confirmers().epoch, chain.checkpoint_count() + 1),
        };
        if (update.epoch_proofs.len() as u64, update.checkpoint_count) < known {
            return;
        }
        match verify_epoch_proofs(
            chain.genesis(),
            chain.database(),
            &update.epoch_proofs,
            env.accepted_takeovers(),
        ) {
            Err(error) => refuse_epoch_proofs(env, link, error),
            Ok(confirmers) if confirmers.find_index(&sender).is_none() => {
                env.close_link(link, &"the sender of a member update is not a confirmer");
            }
            // Only its own chain makes a node a confirmer. It may need the sender to install a snapshot.
            Ok(confirmers) if confirmers.find_index(&env.key()).is_some() => {
                storage.record_proven_confirmers(&confirmers);
                self.proofs.add_proven_key(env, sender);
            }
            Ok(confirmers) => {
                storage.record_proven_confirmers(&confirmers);
                // A former confirmer's key may be stolen, so what an earlier epoch said is dropped.
                let earlier = self.received.take();
                if let Some((mut earlier, _)) = earlier.filter(|(earlier, set)| {
                    set.epoch == confirmers.epoch
                        && earlier.added.len() + earlier.removed.len() < MAX_UPDATED_KEYS
                }) {
                    if earlier.checkpoint_count > update.checkpoint_count {
                        std::mem::swap(&mut earlier, &mut update);
                    }
                    update
                        .removed
                        .extend(earlier.removed.difference(&update.added));
                    update
                        .added
                        .extend(earlier.added.difference(&update.removed));
                }
                self.received = Some((update, confirmers));
                env.emit_event(Event::MembersChanged);
            }
        }
    }
}

/// The current members of `chain`, as the transport needs them.
pub fn collect_members(chain: &ChainState) -> MemberSet {
    MemberSet {
        members: (chain.membership().members().map(|member| member.key)).collect(),
        confirmers: chain.confirmers().keys.iter().copied().collect(),
        is_bootstrapping: false,
        is_disk_full: false,
        is_recovering_alone: false,
        needs_history: false,
    }
}
