//! Certificates that show a `recovering` confirmer that a member's report of a longer chain is true.
//!
//! They travel on the control lane, so they arrive even if the checkpoints do not.

use std::collections::BTreeMap;

use kumo_chain::Role;
use kumo_confirm::{Body, Confirmer};
use kumo_log::codec;
use kumo_sync::{
    replication::{Access, Envelope, Message},
    topology::LinkId,
};

use crate::{
    confirmation::envelopes::OpenedEnvelope,
    context::{Context, environment::Environment, storage::ChainStorage},
};

#[derive(Default)]
pub(crate) struct ChainProofs {
    /// The greatest checkpoint count that a received certificate has shown.
    pub proven_count: u64,
    /// The checkpoint count of each waiting confirmer when it was last sent a proof.
    answered_counts: BTreeMap<LinkId, u64>,
}

impl ChainProofs {
    /// Sends each linked confirmer that is behind and has no quorum the last certificate of its epoch.
    pub fn send_proofs(&mut self, context: &mut Context, machine: &Confirmer) {
        let membership = context.storage.chain().membership();
        let was_confirmer =
            |key, count| (membership.get_roles_at(&key, count)).contains(Role::Confirmer);
        let counts = context.peers.iter().filter_map(|(link, peer)| {
            let count = peer
                .status
                .filter(|status| status.quorum_distance.is_none())?
                .checkpoint_count;
            (peer.access == Access::Member
                && count < context.storage.checkpoint_count()
                && !was_confirmer(context.env.key(), count)
                && was_confirmer(peer.key, count))
            .then_some((link, count))
        });
        let previous = std::mem::replace(&mut self.answered_counts, counts.collect());
        for (&link, &count) in &self.answered_counts {
            if previous.get(&link) == Some(&count) {
                continue;
            }
            let mut epoch_starts = membership.list_epoch_starts().into_iter();
            let end = (epoch_starts.find(|start| *start > count))
                .unwrap_or(context.storage.checkpoint_count());
            if let Ok((_, Some(certificate))) = context.storage.history().read_header(end - 1) {
                let message = kumo_confirm::Message {
                    epoch: certificate.vote.epoch,
                    checkpoint_count: end,
                    nonce: machine.process_state().nonce,
                    disk_state: machine.disk_state(),
                    sent_at: context.env.now(),
                    body: Body::Certified(certificate),
                };
                let envelope = Envelope::Direct(codec::encode(&message).into());
                context.peers.send(link, &Message::Confirmer(envelope));
            }
        }
    }

    /// A confirmer's report needs no proof, so its certificates are left to the state machine.
    pub fn record_proof(&mut self, storage: &ChainStorage, envelope: &OpenedEnvelope) {
        let chain = storage.chain();
        if let Body::Certified(certificate) = &envelope.message.body
            && !storage.is_confirmer(&envelope.sender)
            && certificate.vote.index >= self.proven_count.max(chain.checkpoint_count())
            && certificate
                .verify(chain.database(), chain.confirmers())
                .is_ok()
        {
            self.proven_count = certificate.vote.index + 1;
        }
    }
}

impl super::ConfirmationDriver {
    /// Whether this node is a voting confirmer whose chain has every membership change that it has voted for.
    pub fn has_applied_voted_effects(&self, storage: &ChainStorage, env: &Environment) -> bool {
        self.get_role(env).is_confirming
            && self.machine().is_some_and(Confirmer::is_current)
            && !self.bodies.values().any(|(checkpoint, _)| {
                checkpoint.index >= storage.checkpoint_count() && checkpoint.has_effects()
            })
    }
}
