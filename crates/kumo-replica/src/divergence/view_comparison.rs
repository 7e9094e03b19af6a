//! Detects the confirmers that compute other rows from the same confirmed entries. In a database whose
//! views earlier releases may have split, each device also compares its view with its uplink's.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::PublicKey;
use kumo_sync::{
    replication::{Access, Peers},
    topology::{LinkId, LinkKind},
};
use kumo_view::{Digest, ViewHandle, ViewKind};

use crate::{
    environment::Environment, snapshots::view_rebuild::may_have_split_views, storage::ChainStorage,
};

/// The least time between two digests on one link.
const SEND_INTERVAL: Duration = Duration::from_secs(2);
/// The number of this node's newest digests with which a peer's is compared.
const MAX_DIGEST_COUNT: usize = 4096;

#[derive(Default)]
struct LinkState {
    sent: Option<Digest>,
    next_send_at: Duration,
    /// Whether the last comparison showed a difference, also if this node does not follow the peer.
    is_different: bool,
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
    is_confirmer: bool,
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
    pub fn advance(
        &mut self,
        storage: &ChainStorage,
        peers: &Peers,
        view: &ViewHandle,
        env: &mut Environment,
    ) -> Vec<(LinkId, Digest)> {
        let mut outgoing = Vec::new();
        let (is_confirmer, includes_devices) = (
            storage.is_confirmer(&env.key()),
            may_have_split_views(storage),
        );
        self.is_confirmer = is_confirmer;
        if !is_confirmer && !includes_devices {
            self.links.clear();
            return outgoing;
        }
        let Some(digest) = self.record_digest(view) else {
            return outgoing;
        };
        let mut has_downstream_mismatch = false;
        for (link, peer) in peers.iter() {
            let is_mesh = is_confirmer && storage.is_confirmer(&peer.key);
            let is_source = is_mesh || (!is_confirmer && peer.kind == LinkKind::Upstream);
            let is_receiver = is_mesh || (includes_devices && peer.kind == LinkKind::Downstream);
            if peer.protocol_version < 2 || peer.access != Access::Member {
                continue;
            }
            if !is_source && !is_receiver && !includes_devices {
                self.links.remove(&link);
                continue;
            }
            let state = self.links.entry(link).or_default();
            if !is_source {
                state.mismatch = None;
            }
            if let Some(received) = state.received
                && let Ok(index) = self
                    .digests
                    .binary_search_by_key(&received.length, |own| own.length)
            {
                let own = self.digests[index];
                state.is_different =
                    own.order_hash == received.order_hash && own.view_hash != received.view_hash;
                state.mismatch =
                    (is_source && state.is_different).then_some((peer.key, own.length));
            }
            has_downstream_mismatch |= state.is_different && peer.kind == LinkKind::Downstream;
            if state.sent != Some(digest) && env.is_due(state.next_send_at) {
                (state.sent, state.next_send_at) = (Some(digest), env.now() + SEND_INTERVAL);
                outgoing.push((link, digest));
            }
        }
        if has_downstream_mismatch != view.has_downstream_mismatch() {
            view.set_downstream_mismatch(has_downstream_mismatch);
            env.wake_now();
        }
        let keys = BTreeSet::from_iter(
            self.links
                .values()
                .filter_map(|state| Some(state.mismatch?.0)),
        );
        let confirmers = storage.chain().confirmers();
        // A confirmer keeps a view that a majority may have.
        let tolerated_count = if is_confirmer {
            confirmers.keys.len() - confirmers.majority()
        } else {
            0
        };
        view.set_disputed(keys.len() > tolerated_count);
        outgoing
    }

    fn record_digest(&mut self, view: &ViewHandle) -> Option<Digest> {
        let store_generation = view.get_store_generation();
        if std::mem::replace(&mut self.store_generation, store_generation) != store_generation {
            self.digests.clear();
        }
        let digest = view.read(ViewKind::Confirmed)?.digest();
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
        if !self.is_confirmer {
            return Some(format!(
                "the view differs from that of {names:?} at confirmed_length {length}; it is replaced once a majority of hubs run this release and agree"
            ));
        }
        Some(format!(
            "the view differs from that of the hubs {names:?} at confirmed_length {length}; compare \
             `view_hash` in `GET /v1/digest?view=confirmed`, then stop each hub that differs from the majority, \
             delete its `data/view` directory, and start it"
        ))
    }
}
