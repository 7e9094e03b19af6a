//! Lets a removed node recognise a member that was added after its last checkpoint, so that it can upload there.
//!
//! The removed node may not receive the checkpoints that enrol that member. Instead, the member signs the hash of
//! the removed node's last checkpoint. The hash is not sent, and only members since that checkpoint know it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kumo_log::{Domain, Hash, PublicKey, Signature};
use kumo_sync::{
    replication::{Access, Peers, Probe, ProbeCondition, ProbeReply, Topic, TopicMessage},
    topology::LinkId,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    membership::hub_changes::build_probe,
};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The most probes of one request whose replies count.
const MAX_PROBE_COUNT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ProofMessage {
    /// Asks for a signature of the hash of the checkpoint with this index.
    Request {
        checkpoint_index: u64,
    },
    Proof(Signature),
}

impl TopicMessage for ProofMessage {
    const TOPIC: Topic = Topic::MEMBERSHIP_PROOF;
}

/// A removed member's request. It is answered only after a later round trip through a majority, since this node
/// may itself have been removed.
struct ProofRequest {
    checkpoint_index: u64,
    quorum_probes: VecDeque<Probe>,
    probe_at: Duration,
    has_quorum: bool,
}

#[derive(Default)]
pub(crate) struct MembershipProofs {
    /// The checkpoint hash that the proof on each link must sign.
    expected_hashes: BTreeMap<LinkId, Hash>,
    /// The first request on each link, or `None` once it is answered.
    requests: BTreeMap<LinkId, Option<ProofRequest>>,
    proven_keys: BTreeSet<PublicKey>,
}

impl MembershipProofs {
    pub fn remove_link(&mut self, link: LinkId) {
        self.expected_hashes.remove(&link);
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
                && !self.expected_hashes.contains_key(link)
        });
        for link in Vec::from_iter(unproven.map(|(link, _)| link)) {
            let request =
                self.build_request(link, checkpoint_count - 1, storage.chain().last_hash());
            peers.send(link, &request.to_message());
        }
    }

    /// Asks the peer of `link` to sign the `hash` of the checkpoint at `checkpoint_index`.
    pub fn build_request(
        &mut self,
        link: LinkId,
        checkpoint_index: u64,
        hash: Hash,
    ) -> ProofMessage {
        self.expected_hashes.insert(link, hash);
        ProofMessage::Request { checkpoint_index }
    }

    /// Handles the `message` of a key that is not known as a member. Only the first request on `link` counts.
    pub fn handle_message(&mut self, context: &mut Context, link: LinkId, message: ProofMessage) {
        match message {
            ProofMessage::Request { checkpoint_index } => {
                self.requests.entry(link).or_insert(Some(ProofRequest {
                    checkpoint_index,
                    quorum_probes: VecDeque::new(),
                    probe_at: Duration::ZERO,
                    has_quorum: false,
                }));
            }
            ProofMessage::Proof(signature) => {
                if let Some((peer, hash)) =
                    context.peers.get(link).zip(self.expected_hashes.get(&link))
                    && peer.key.verify(
                        Domain::MembershipProof,
                        &context.env.database(),
                        &hash.0,
                        &signature,
                    )
                    && self.proven_keys.insert(peer.key)
                {
                    context.env.emit_event(Event::MembersChanged);
                }
            }
        }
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
            && reply.verify(&env.database())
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
                    let probe =
                        build_probe(&mut context.env, None, ProbeCondition::ConfirmerCount(0));
                    pending.quorum_probes.push_front(probe);
                    pending.quorum_probes.truncate(MAX_PROBE_COUNT);
                    pending.probe_at = context.env.now() + PROBE_INTERVAL;
                    context.env.wake_at(pending.probe_at);
                    context.env.emit_event(Event::ProbeRequested(probe));
                }
            } else if let Some(ProofRequest {
                checkpoint_index: index,
                ..
            }) = request.take()
                && index < context.storage.checkpoint_count()
                && let Ok((checkpoint, _)) = context.storage.history().read_header(index)
            {
                let (env, hash) = (&context.env, checkpoint.compute_hash());
                let signature =
                    env.keypair()
                        .sign(Domain::MembershipProof, &env.database(), &hash.0);
                context
                    .peers
                    .send(link, &ProofMessage::Proof(signature).to_message());
            }
        }
    }
}
