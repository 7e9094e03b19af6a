//! Lets a removed node recognise a member that was added after its last checkpoint, so that it can upload there.
//!
//! The removed node may not receive the checkpoints that enrol that member. Instead, the member signs the hash of
//! the removed node's last checkpoint. The hash is not sent, and only members since that checkpoint know it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::{Hash, PublicKey};
use kumo_sync::{
    replication::{Access, Message, Peers, Probe, ProbeReply},
    topology::LinkId,
};

use crate::{
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    membership::hub_changes::{ProbeAnswer, build_probe},
};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The most probes of one request whose replies count.
const MAX_PROBE_COUNT: usize = 64;

/// A removed member's request. It is answered only after a later round trip through a majority, since this node
/// may itself have been removed.
struct ProofRequest {
    probe: Probe,
    quorum_probes: VecDeque<Probe>,
    probe_at: Duration,
    has_quorum: bool,
}

#[derive(Default)]
pub(crate) struct MembershipProofs {
    /// The tag that the answer on each link must have.
    expected_tags: BTreeMap<LinkId, Vec<u8>>,
    /// The first request on each link, or `None` once it is answered.
    requests: BTreeMap<LinkId, Option<ProofRequest>>,
    proven_keys: BTreeSet<PublicKey>,
}

impl MembershipProofs {
    pub fn remove_link(&mut self, link: LinkId) {
        self.expected_tags.remove(&link);
        self.requests.remove(&link);
    }

    /// The keys that count as members until the chain or a member update has them.
    pub fn get_proven_keys(&self) -> &BTreeSet<PublicKey> {
        &self.proven_keys
    }

    /// Requests a proof from each unknown key that reports this node's removal.
    pub fn request_proofs(&mut self, storage: &ChainStorage, peers: &mut Peers) {
        let checkpoint_count = storage.checkpoint_count();
        let unproven = peers.iter().filter(|(link, peer)| {
            // Before the first checkpoint, the chain's hash is no secret.
            checkpoint_count > 0
                && peer.access == Access::Unknown
                && peer.status.is_some_and(|status| status.is_receiver_removed)
                && !self.expected_tags.contains_key(link)
        });
        for (link, key) in Vec::from_iter(unproven.map(|(link, peer)| (link, peer.key))) {
            let probe =
                self.build_request(link, key, checkpoint_count - 1, storage.chain().last_hash());
            peers.send(link, &Message::Probe(probe));
        }
    }

    /// Asks `key` to sign the `hash` of the checkpoint at `index`.
    pub fn build_request(&mut self, link: LinkId, key: PublicKey, index: u64, hash: Hash) -> Probe {
        self.expected_tags.insert(link, build_tag(hash));
        Probe {
            nonce: u128::from(index).to_le_bytes(),
            candidate: Some(key),
        }
    }

    /// Stores the first request on `link`.
    pub fn handle_request(&mut self, link: LinkId, probe: Probe) {
        self.requests.entry(link).or_insert(Some(ProofRequest {
            probe,
            quorum_probes: VecDeque::new(),
            probe_at: Duration::ZERO,
            has_quorum: false,
        }));
    }

    /// Reports that a majority has answered `probe`.
    pub fn record_quorum(&mut self, env: &mut Environment, probe: &Probe) {
        for request in self.requests.values_mut().flatten() {
            if request.quorum_probes.contains(probe) {
                request.has_quorum = true;
                env.wake_now();
            }
        }
    }

    /// Handles a member's `reply`, if it is a confirmer's answer to a probe of [`Self::send_proofs`].
    pub fn handle_quorum_reply(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        reply: &ProbeReply,
    ) {
        let mut requests = self.requests.values().flatten();
        if requests.any(|request| request.quorum_probes.contains(&reply.probe))
            && storage.is_confirmer(&reply.signer)
            && ProbeAnswer::verify_reply(reply, &env.database()).is_some()
        {
            self.record_quorum(env, &reply.probe);
        }
    }

    /// Answers the requests of removed members.
    pub fn send_proofs(&mut self, context: &mut Context) {
        if context.peers.local_status().quorum_distance.is_none() {
            return;
        }
        for (&link, request) in &mut self.requests {
            let is_removed = context
                .peers
                .get(link)
                .is_some_and(|peer| peer.access == Access::Removed);
            let Some(pending) = request.as_mut().filter(|_| is_removed) else {
                continue;
            };
            if !pending.has_quorum {
                if context.env.is_due(pending.probe_at) {
                    let probe = build_probe(&mut context.env, None, 0);
                    pending.quorum_probes.push_front(probe);
                    pending.quorum_probes.truncate(MAX_PROBE_COUNT);
                    pending.probe_at = context.env.now() + PROBE_INTERVAL;
                    context.env.wake_at(pending.probe_at);
                    context.env.emit_event(Event::ProbeRequested(probe));
                }
            } else if let Some(ProofRequest { probe, .. }) = request.take()
                && let Ok(index) = u64::try_from(u128::from_le_bytes(probe.nonce))
                && index < context.storage.checkpoint_count()
                && let Ok((checkpoint, _)) = context.storage.history().read_header(index)
            {
                let tag = build_tag(checkpoint.compute_hash());
                let reply =
                    ProbeReply::sign(context.env.keypair(), &context.env.database(), probe, &tag);
                context.peers.send(link, &Message::ProbeReply(reply));
            }
        }
    }

    pub fn handle_proof(
        &mut self,
        peers: &Peers,
        env: &mut Environment,
        link: LinkId,
        reply: ProbeReply,
    ) {
        if peers.get(link).is_some_and(|peer| peer.key == reply.signer)
            && self
                .expected_tags
                .get(&link)
                .is_some_and(|tag| reply.verify(&env.database(), tag))
            && self.proven_keys.insert(reply.signer)
        {
            env.emit_event(Event::MembersChanged);
        }
    }
}

fn build_tag(checkpoint_hash: Hash) -> Vec<u8> {
    [&b"member"[..], &checkpoint_hash.0].concat()
}
