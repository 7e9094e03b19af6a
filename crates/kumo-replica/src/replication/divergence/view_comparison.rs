//! Detects the confirmers that compute other rows from the same confirmed entries.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kumo_log::PublicKey;
use kumo_sync::{replication::Access, topology::LinkId};
use kumo_view::{Digest, ViewHandle, ViewKind};

use crate::context::{Context, storage::ChainStorage};

/// The least time between two digests on one link.
const SEND_INTERVAL: Duration = Duration::from_secs(2);
/// The number of this node's newest digests with which a peer's is compared.
const MAX_DIGEST_COUNT: usize = 4096;

#[derive(Default)]
struct LinkState {
    sent: Option<Digest>,
    next_send_at: Duration,
    received: Option<Digest>,
    /// The peer and the confirmed length, if the last comparison found different rows.
    mismatch: Option<(PublicKey, u64)>,
}

#[derive(Default)]
pub(crate) struct ViewComparison {
    links: BTreeMap<LinkId, LinkState>,
    /// The digests of the confirmed view in `store_generation`, by ascending length.
    digests: VecDeque<Digest>,
    store_generation: Option<u64>,
}

impl ViewComparison {
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub fn handle_digest(&mut self, link: LinkId, digest: Digest) {
        let state = self.links.entry(link).or_default();
        // A peer discards the digests that arrive before its genesis record.
        if state.received.replace(digest).is_none() {
            state.sent = None;
        }
    }

    /// Compares the received digests, and returns those to send.
    pub fn advance(&mut self, context: &mut Context, view: &ViewHandle) -> Vec<(LinkId, Digest)> {
        let mut outgoing = Vec::new();
        if !context.storage.is_confirmer(&context.env.key()) {
            self.links.clear();
            return outgoing;
        }
        let Some(digest) = self.record_digest(view) else {
            return outgoing;
        };
        for (link, peer) in context.peers.iter() {
            if peer.access != Access::Member {
                continue;
            }
            if !context.storage.is_confirmer(&peer.key) {
                self.links.remove(&link);
                continue;
            }
            let state = self.links.entry(link).or_default();
            if let Some(received) = state.received
                && let Ok(index) = self
                    .digests
                    .binary_search_by_key(&received.length, |own| own.length)
            {
                let own = self.digests[index];
                let is_different =
                    own.order_hash == received.order_hash && own.view_hash != received.view_hash;
                state.mismatch = is_different.then_some((peer.key, own.length));
            }
            if state.sent != Some(digest) && context.env.is_due(state.next_send_at) {
                (state.sent, state.next_send_at) =
                    (Some(digest), context.env.now() + SEND_INTERVAL);
                outgoing.push((link, digest));
            }
        }
        outgoing
    }

    fn record_digest(&mut self, view: &ViewHandle) -> Option<Digest> {
        let store_generation = view.get_store_generation();
        if std::mem::replace(&mut self.store_generation, store_generation) != store_generation {
            self.digests.clear();
        }
        let reader = view.read(ViewKind::Confirmed)?;
        let digest = reader.digest();
        while self
            .digests
            .pop_back_if(|own| own.length >= digest.length)
            .is_some()
        {}
        if self.digests.len() == MAX_DIGEST_COUNT {
            self.digests.pop_front();
        }
        self.digests.push_back(digest);
        Some(digest)
    }

    pub fn describe_problem(&self, storage: &ChainStorage) -> Option<String> {
        let mismatches = self.links.values().filter_map(|state| state.mismatch);
        let length = mismatches.clone().map(|(_, length)| length).max()?;
        let names = Vec::from_iter(mismatches.filter_map(|(key, _)| storage.find_name(&key)));
        Some(format!(
            "the view differs from that of the hubs {names:?} at confirmed_length {length}; compare \
             `view_hash` in `GET /v1/digest?view=confirmed`, then stop each hub that differs from the majority, \
             delete its `data/view` directory, and start it"
        ))
    }
}
