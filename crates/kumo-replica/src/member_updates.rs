//! Telling a device the current members before it has the checkpoints that enrol them.
//!
//! Only members serve each other, and an empty device knows only those of the genesis record. Without
//! an update, the empty devices of one site could not choose a relay, and each would download everything.
//! An update decides which peers are served, and nothing else: entries are judged by the chain.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{ChainState, ConfirmerSet, verify_epoch_proofs};
use kumo_log::PublicKey;
use kumo_sync::{
    replication::Access,
    snapshot::{MemberUpdate, SnapshotMessage, send_message},
    topology::{LinkId, MemberSet},
};

use crate::{Output, Replica};

/// After an update, the devices of a site have this long to choose their relay before any downloads a
/// snapshot from the sender.
const RELAY_SELECTION_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct MemberUpdates {
    /// The newest update and the confirmers that it proves, until the chain has caught up with it.
    received: Option<(MemberUpdate, ConfirmerSet)>,
    /// The links whose first status this confirmer has answered.
    informed_links: BTreeSet<LinkId>,
    /// When each link delivered an update.
    receipt_times: BTreeMap<LinkId, Duration>,
}

impl MemberUpdates {
    pub fn remove_link(&mut self, link: LinkId) {
        self.informed_links.remove(&link);
        self.receipt_times.remove(&link);
    }

    /// The earliest time at which to download a snapshot from the peer of `link`.
    pub fn get_download_time(&self, link: LinkId) -> Duration {
        let receipt_time = self.receipt_times.get(&link);
        receipt_time.map_or(Duration::ZERO, |time| *time + RELAY_SELECTION_DELAY)
    }

    /// What the peer with `key` may do.
    pub fn get_access(&self, chain: Option<&ChainState>, key: &PublicKey) -> Access {
        match &self.received {
            Some((update, _)) if update.removed.contains(key) => Access::Removed,
            Some((update, _)) if update.added.contains(key) => Access::Member,
            _ => Access::of(chain.map(ChainState::membership), key),
        }
    }
}

/// The current members of `chain`, as the transport needs them.
pub fn collect_members(chain: &ChainState) -> MemberSet {
    MemberSet {
        members: (chain.membership().members().map(|member| member.key)).collect(),
        confirmers: chain.confirmers().keys.iter().copied().collect(),
        is_bootstrapping: false,
    }
}

impl Replica {
    /// Applies the members of the chain, or those of a newer update, to the links and the transport.
    pub(crate) fn report_members(&mut self) {
        let Some(chain) = self.storage.chain() else {
            return;
        };
        let updates = &mut self.member_updates;
        updates.received.take_if(|(update, confirmers)| {
            update.checkpoint_count <= chain.checkpoint_count()
                || confirmers.epoch < chain.confirmers().epoch
        });
        let mut set = collect_members(chain);
        if let Some((update, confirmers)) = &updates.received {
            set.is_bootstrapping = !set.members.contains(&self.key);
            set.members.extend(&update.added);
            set.members.retain(|key| !update.removed.contains(key));
            set.confirmers = confirmers.keys.iter().copied().collect();
        }
        self.peers
            .update_access(|key| updates.get_access(Some(chain), key));
        self.outputs.push_back(Output::MembershipChanged(set));
    }

    pub(crate) fn send_member_updates(&mut self) {
        let Some(chain) = self.storage.chain() else {
            return;
        };
        if !self.is_confirmer_key(&self.key) {
            return;
        }
        let mut updates = Vec::new();
        for (link, peer) in self.peers.iter() {
            if peer.access == Access::Member
                && peer.status.is_some_and(|status| !status.needs_genesis)
                && self.member_updates.informed_links.insert(link)
                && peer.checkpoint_count() < chain.last_effect_count()
                && !self.is_confirmer_key(&peer.key)
                && let Some(update) = self.build_member_update(chain, peer.checkpoint_count())
            {
                updates.push((link, update));
            }
        }
        for (link, update) in updates {
            send_message(&mut self.peers, link, SnapshotMessage::Members(update));
        }
    }

    fn build_member_update(&self, chain: &ChainState, peer_count: u64) -> Option<MemberUpdate> {
        let membership = chain.membership();
        let (mut added, mut removed) = (BTreeSet::new(), BTreeSet::new());
        for member in membership.all_members() {
            // A peer reports no checkpoint count to a confirmer that it does not know yet, so it may
            // know any key as a member.
            if member.roles.is_empty() {
                removed.insert(member.key);
            } else if membership.get_roles_at(&member.key, peer_count).is_empty() {
                added.insert(member.key);
            }
        }
        Some(MemberUpdate {
            checkpoint_count: chain.last_effect_count(),
            epoch_proofs: self.collect_epoch_proofs(chain)?,
            added,
            removed,
        })
    }

    /// Adopts `update` if `sender` is a confirmer of the epoch that it proves, and it is the newest.
    pub(crate) fn handle_member_update(
        &mut self,
        link: LinkId,
        sender: PublicKey,
        update: MemberUpdate,
    ) {
        let Some(chain) = self.storage.chain() else {
            return;
        };
        (self.member_updates.receipt_times).insert(link, self.time.monotonic);
        let known = match &self.member_updates.received {
            Some((known, confirmers)) => (confirmers.epoch, known.checkpoint_count),
            None => (chain.confirmers().epoch, chain.checkpoint_count()),
        };
        if (update.epoch_proofs.len() as u64, update.checkpoint_count) <= known {
            return;
        }
        match verify_epoch_proofs(chain.genesis(), chain.database(), &update.epoch_proofs) {
            Err(error) => self.close_link(link, &error),
            Ok(confirmers) if confirmers.find_index(&sender).is_none() => {
                self.close_link(link, &"the sender of a member update is not a confirmer");
            }
            // Only its own chain makes a node a confirmer.
            Ok(confirmers) if confirmers.find_index(&self.key).is_some() => {}
            Ok(confirmers) => {
                self.member_updates.received = Some((update, confirmers));
                self.report_members();
            }
        }
    }
}
