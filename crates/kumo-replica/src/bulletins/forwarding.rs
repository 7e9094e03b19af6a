//! Passes bulletins on to the other devices of a site, and to any device that this one meets.

use std::collections::{BTreeMap, BTreeSet};

use kumo_sync::{
    bulletin::{BulletinMessage, Pacer},
    replication::TopicMessage,
    topology::LinkId,
};

use super::{
    store::{BulletinId, BulletinStore},
    subscriber::is_usable_peer,
};
use crate::{context::Context, snapshots::member_updates::MemberUpdates};

#[derive(Default)]
struct LinkQueue {
    /// The bulletins to send. The last one goes first.
    ids: BTreeSet<BulletinId>,
    pacer: Pacer,
}

#[derive(Default)]
pub(super) struct Forwarder {
    queues: BTreeMap<LinkId, LinkQueue>,
}

impl Forwarder {
    pub fn remove_link(&mut self, link: LinkId) {
        self.queues.remove(&link);
    }

    /// Queues the `added` bulletins, or all for a new link, and sends what is due. The node's `source` gets no decisions.
    pub fn advance(
        &mut self,
        context: &mut Context,
        store: &BulletinStore,
        member_updates: &MemberUpdates,
        source: Option<LinkId>,
        added: Vec<(BulletinId, Option<LinkId>)>,
    ) {
        if store.iter_published().next().is_none() {
            return self.queues.clear();
        }
        let Context {
            storage,
            peers,
            env,
        } = context;
        let mut messages = Vec::new();
        for (link, peer) in peers.iter() {
            // The peers' access changes only after this step.
            if !is_usable_peer(peer)
                || member_updates.is_removal_reported(&peer.key)
                || peer.status.is_none_or(|status| status.needs_genesis)
                || storage.is_verified_confirmer(&peer.key)
            {
                self.queues.remove(&link);
                continue;
            }
            let queue = self.queues.entry(link).or_insert_with(|| LinkQueue {
                ids: store.iter_published().collect(),
                pacer: Pacer::default(),
            });
            for (id, origin) in &added {
                match *origin == Some(link) {
                    true => queue.ids.remove(id),
                    false => queue.ids.insert(*id),
                };
            }
            // A later bulletin may follow the peer's removal.
            let is_covered = |id: &&BulletinId| id.1 <= store.covered_count();
            while let Some(&id) = queue.ids.iter().rfind(is_covered)
                && env.is_due(queue.pacer.get_send_time(true))
            {
                queue.ids.remove(&id);
                let is_useful = source != Some(link) || (id.0 && peer.checkpoint_count() < id.1);
                if let Some(signed) = store.get_bulletin(&id).filter(|_| is_useful) {
                    let message =
                        BulletinMessage::Bulletin(Box::new((**signed).clone())).to_message();
                    let bytes = message.encode();
                    (queue.pacer).record_sent(
                        env.now(),
                        bytes.len(),
                        peer.estimate.estimate_uplink_rate(),
                    );
                    messages.push((link, message.lane(), bytes));
                }
            }
        }
        for (link, lane, bytes) in messages {
            peers.send_encoded(link, lane, bytes);
        }
    }
}
