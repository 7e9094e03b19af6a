//! Lets a removed node recognise a member that was added after its last checkpoint, so that it can upload there.
//!
//! A member that needs a hub's answer before it can install a snapshot recognises a newer relay in the same way.
//!
//! The removed node may not receive the checkpoints that enrol that member. Instead, a majority of the present
//! confirmers signs the member's key and the removed node's nonce, and proves its role without naming other members.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::{ConfirmerProof, ConfirmerSet};
use kumo_log::{Domain, PublicKey, Signature, codec};
use kumo_sync::{
    fetch::Backoff,
    replication::{Access, Topic, TopicMessage},
    topology::LinkId,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    confirmation::ConfirmationDriver,
    context::{Context, environment::Environment, event::Event},
    rpc::{
        Call, Destination, Method, RpcRequest,
        confirmer_proofs::{collect_confirmer_proofs, verify_confirmer},
        send_request,
    },
};

/// The time between two rounds of requests to all confirmers, for one removed peer.
const REQUEST_DELAY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ProofMessage {
    Request(AttestationRequest),
    Attestation(Attestation),
    /// The removed sender has the attestations of a majority.
    Completed,
}

impl TopicMessage for ProofMessage {
    const TOPIC: Topic = Topic::MEMBERSHIP_PROOF;
}

/// Asks a confirmer to state that the sender is a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttestationRequest {
    nonce: [u8; 16],
    /// The epoch of the removed node's chain.
    epoch: u64,
}

impl RpcRequest for AttestationRequest {
    const METHOD: Method = Method::ATTESTATION;
    type Response = Attestation;
}

/// A confirmer's signature of a request's nonce, its own epoch and the member's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attestation {
    signer: PublicKey,
    signature: Signature,
    proofs: Vec<ConfirmerProof>,
}

/// This removed node's request on one link.
struct Challenge {
    request: AttestationRequest,
    /// The epoch and the key of each valid attestation.
    signers: BTreeSet<(u64, PublicKey)>,
}

#[derive(Default)]
pub(crate) struct MembershipProofs {
    challenges: BTreeMap<LinkId, Challenge>,
    /// The removed peers' requests that are not completed.
    requests: BTreeMap<LinkId, AttestationRequest>,
    /// For each of their keys, the time of the next round and the number of earlier ones.
    schedules: BTreeMap<PublicKey, (Duration, u32)>,
    proven_keys: BTreeSet<PublicKey>,
}

impl MembershipProofs {
    pub fn remove_link(&mut self, link: LinkId) {
        self.challenges.remove(&link);
        self.requests.remove(&link);
    }

    /// The keys that count as members until the chain or a member update has them.
    pub fn get_proven_keys(&self) -> &BTreeSet<PublicKey> {
        &self.proven_keys
    }

    /// Returns whether `key` is new.
    pub fn add_proven_key(&mut self, env: &mut Environment, key: PublicKey) -> bool {
        let is_new = self.proven_keys.insert(key);
        if is_new {
            env.emit_event(Event::MembersChanged);
        }
        is_new
    }

    pub fn advance(&mut self, context: &mut Context, awaits_snapshot: bool) {
        self.send_challenges(context, awaits_snapshot);
        if context.peers.local_status().quorum_distance.is_some() {
            self.request_attestations(context);
        }
    }

    /// Requests a proof from each unknown key that reports this node's removal, or from all if it `awaits_snapshot`.
    fn send_challenges(
        &mut self,
        Context {
            storage,
            peers,
            env,
        }: &mut Context,
        awaits_snapshot: bool,
    ) {
        let unproven = peers.iter().filter(|(link, peer)| {
            peer.access == Access::Unknown
                && peer
                    .status
                    .is_some_and(|status| status.is_receiver_removed || awaits_snapshot)
                && !self.challenges.contains_key(link)
        });
        for link in Vec::from_iter(unproven.map(|(link, _)| link)) {
            let request = AttestationRequest {
                nonce: env.random().random(),
                epoch: storage.chain().confirmers().epoch,
            };
            let signers = BTreeSet::new();
            self.challenges.insert(link, Challenge { request, signers });
            peers.send(link, &ProofMessage::Request(request).to_message());
        }
    }

    fn request_attestations(
        &mut self,
        Context {
            storage,
            peers,
            env,
        }: &mut Context,
    ) {
        for (link, request) in &self.requests {
            let Some(peer) = peers
                .get(*link)
                .filter(|peer| peer.access != Access::Unknown)
            else {
                continue;
            };
            let (request_at, round_count) = self.schedules.entry(peer.key).or_default();
            if env.is_due(*request_at) {
                *request_at = env.now() + REQUEST_DELAY.compute_delay(*round_count);
                *round_count += 1;
                env.wake_at(*request_at);
                for key in &storage.chain().confirmers().keys {
                    send_request(env, Destination::Member(*key), request);
                }
            }
        }
    }

    /// Passes a confirmer's response to the removed peer that asked for it.
    pub fn forward_attestation(
        &self,
        (request, attestation): (AttestationRequest, Attestation),
        context: &mut Context,
    ) {
        let message = ProofMessage::Attestation(attestation).to_message();
        for (link, _) in self.requests.iter().filter(|(_, other)| **other == request) {
            context.peers.send(*link, &message);
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, link: LinkId, message: ProofMessage) {
        match message {
            ProofMessage::Request(request) => drop(self.requests.insert(link, request)),
            ProofMessage::Completed => drop(self.requests.remove(&link)),
            ProofMessage::Attestation(attestation) => {
                if let Some(key) = context.peers.get(link).map(|peer| peer.key)
                    && let Some(challenge) = self.challenges.get_mut(&link)
                    && challenge.add_attestation(context, key, &attestation)
                    && self.add_proven_key(&mut context.env, key)
                {
                    context
                        .peers
                        .send(link, &ProofMessage::Completed.to_message());
                }
            }
        }
    }
}

impl Challenge {
    /// Returns whether `attestation` is valid for `member`, and a majority of its epoch has now signed.
    fn add_attestation(
        &mut self,
        context: &Context,
        member: PublicKey,
        attestation: &Attestation,
    ) -> bool {
        let Attestation {
            signer,
            signature,
            proofs,
        } = attestation;
        let Some(confirmers) = verify_confirmer(context, proofs, signer) else {
            return false;
        };
        let statement = encode_statement(self.request, &confirmers, member);
        if !signer.verify(
            Domain::MembershipProof,
            &context.env.database(),
            &statement,
            signature,
        ) {
            return false;
        }
        self.signers.insert((confirmers.epoch, *signer));
        let signers = self
            .signers
            .iter()
            .filter(|(epoch, _)| *epoch == confirmers.epoch);
        signers.count() >= confirmers.majority()
    }
}

/// Signs that the sender of `call` is a member, unless this node may have voted for its removal.
pub(crate) fn answer_attestation_request(
    call: Call<AttestationRequest>,
    Context { storage, env, .. }: &mut Context,
    confirmation: &ConfirmationDriver,
) {
    if !confirmation.has_applied_voted_effects(storage, env)
        || storage.get_roles(&call.sender).is_empty()
    {
        return call.responder.send_failure(env);
    }
    let statement = encode_statement(call.request, storage.chain().confirmers(), call.sender);
    let attestation = Attestation {
        signer: env.key(),
        signature: (env.keypair()).sign(Domain::MembershipProof, &env.database(), &statement),
        proofs: collect_confirmer_proofs(storage, call.request.epoch),
    };
    call.responder.send_response(env, &attestation);
}

fn encode_statement(
    request: AttestationRequest,
    confirmers: &ConfirmerSet,
    member: PublicKey,
) -> Vec<u8> {
    codec::encode(&(request.nonce, confirmers.epoch, member))
}
