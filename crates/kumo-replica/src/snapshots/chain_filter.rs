//! Keeps the snapshots of another confirmed chain from being adopted, stored or offered.
//!
//! The same confirmers sign the snapshots of both chains, so signatures do not tell them apart. An announced
//! snapshot is therefore adopted only once the chain has its last checkpoint. A fast-forward target is compared by
//! its chain state, whose chunks are downloaded first.

use std::collections::{BTreeMap, VecDeque};

use kumo_sync::{
    replication::ChainRelation,
    snapshot::{SharedSnapshot, Supply},
    topology::LinkId,
};

use super::{catalog::Catalog, download::Downloader, get_count};
use crate::context::{Context, storage::ChainStorage};

/// The most snapshots in a list of [`push_snapshot`].
const MAX_LISTED_SNAPSHOTS: usize = 16;

#[derive(Default)]
pub(crate) struct SnapshotChainFilter {
    /// The announced snapshots that are ahead of the chain.
    announced: VecDeque<SharedSnapshot>,
    /// The last snapshot that each peer could supply.
    offers: BTreeMap<LinkId, SharedSnapshot>,
    /// The last target of a download that matched the chain.
    matched_target: Option<SharedSnapshot>,
    /// The inputs of the last match of the committed snapshot: its checkpoint count, the chain's up to that, and the
    /// index of a missing choice. A comparison ahead of the chain decodes every log of the snapshot.
    matched_committed: (u64, u64, Option<u64>),
}

/// Appends `snapshot` unless `list` has it. A full list drops its oldest item.
pub(super) fn push_snapshot(list: &mut VecDeque<SharedSnapshot>, snapshot: &SharedSnapshot) {
    if list.iter().all(|other| other.manifest != snapshot.manifest) {
        list.push_back(snapshot.clone());
    }
    if list.len() > MAX_LISTED_SNAPSHOTS {
        list.pop_front();
    }
}

impl SnapshotChainFilter {
    pub fn remove_link(&mut self, link: LinkId) {
        self.offers.remove(&link);
    }

    /// Records a snapshot whose signatures are valid.
    pub fn add_announcement(&mut self, snapshot: &SharedSnapshot) {
        push_snapshot(&mut self.announced, snapshot);
    }

    /// Records an offer whose signatures are valid.
    pub fn add_offer(&mut self, link: LinkId, snapshot: &SharedSnapshot, supply: Supply) {
        self.add_announcement(snapshot);
        if supply != Supply::Unavailable {
            self.offers.insert(link, snapshot.clone());
        }
    }

    /// Whether the fast-forward `target` may be passed on.
    pub fn is_matched(
        &self,
        storage: &ChainStorage,
        catalog: &Catalog,
        target: &SharedSnapshot,
    ) -> bool {
        let matched = [
            self.matched_target.as_ref(),
            catalog.pending(),
            catalog.committed(),
        ];
        (storage.checkpoint_count() == 0 && storage.find_missing_choice().is_none())
            || (matched.into_iter().flatten()).any(|other| other.manifest == target.manifest)
    }

    /// Runs before every other step that uses a snapshot.
    pub fn advance(
        &mut self,
        context: &mut Context,
        catalog: &mut Catalog,
        downloader: &mut Downloader,
    ) {
        let checkpoint_count = context.storage.checkpoint_count();
        let choice_index = (context.storage.find_missing_choice()).map(|chosen| chosen.index());
        // Earlier releases committed snapshots without a comparison.
        if let Some(committed) = catalog.committed().cloned()
            && let count = get_count(&committed)
            && let inputs = (count, checkpoint_count.min(count), choice_index)
            && inputs != self.matched_committed
            && catalog.compare_with_chain(&context.storage, &committed)
        {
            self.matched_committed = inputs;
        }
        self.announced.retain(|snapshot| {
            let is_ahead = get_count(snapshot) > checkpoint_count;
            if !is_ahead && catalog.compare_with_chain(&context.storage, snapshot) {
                catalog.learn_snapshot(&mut context.env, snapshot);
            }
            is_ahead
        });
        if let Some(target) = downloader.target().cloned() {
            if !self.is_matched(&context.storage, catalog, &target)
                && (target.manifest.state_chunks.iter())
                    .all(|hash| catalog.stored_chunks().contains(hash))
                && catalog.compare_with_chain(&context.storage, &target)
            {
                self.matched_target = Some(target);
            } else if catalog.is_foreign(&target) {
                downloader.cancel_download(&mut context.peers);
            }
        }
        for (&link, snapshot) in (self.offers.iter()).filter(|(_, offer)| catalog.is_foreign(offer))
        {
            downloader.remove_link(link);
            // A peer with all history compares checkpoint hashes, and may only have stored the snapshot.
            if (context.peers.get(link).and_then(|peer| peer.status)).is_some_and(|status| {
                status.first_checkpoint_index > 0 && status.checkpoint_count >= get_count(snapshot)
            }) {
                context
                    .peers
                    .set_chain_relation(link, ChainRelation::Refused);
                context.env.wake_now();
            }
        }
    }
}
