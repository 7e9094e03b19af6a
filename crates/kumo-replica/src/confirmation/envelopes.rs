//! Carries the messages between confirmers, directly or through a third one.

use std::collections::BTreeMap;

use bytes::Bytes;
use kumo_confirm::Body;
use kumo_log::{
    PublicKey,
    codec::{self, MemoryLimit},
};
use kumo_sync::{
    replication::{Envelope, Message, Peers, header_transfers::HeaderTransfers},
    topology::{Lane, LinkId, LinkKind},
};

use crate::context::{Context, environment::Environment};

/// A message for this node's state machine, whose sender is authenticated.
pub(crate) struct OpenedEnvelope {
    pub sender: PublicKey,
    pub message: kumo_confirm::Message,
}

#[derive(Default)]
pub(crate) struct EnvelopeRouter {
    /// For each confirmer, the peer that relayed its latest relayed message, and so has a link to it.
    relays: BTreeMap<PublicKey, PublicKey>,
    transfers: HeaderTransfers,
}

impl EnvelopeRouter {
    /// Returns the message if it is for this node. Otherwise passes it on, if `may_relay`.
    pub fn route_envelope(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        envelope: Envelope,
        may_relay: bool,
    ) -> Option<OpenedEnvelope> {
        if let Envelope::Relayed {
            sender, recipient, ..
        } = envelope
            && recipient != context.env.key()
        {
            let is_relayed = sender == peer && context.storage.is_confirmer(&sender) && may_relay;
            let message = Message::Confirmer(envelope);
            if let Some(link) = context.peers.find_link(&recipient).filter(|_| is_relayed)
                && (message.lane() == Lane::Control
                    || context.peers.get(link)?.has_reply_capacity())
            {
                context.peers.send(link, &message);
            }
            return None;
        }
        let (sender, body) = envelope.open(&context.env.database(), peer)?;
        let limit = match context.storage.is_confirmer(&sender) {
            true => context.storage.chain().membership().get_memory_limit(),
            false => MemoryLimit::Default,
        };
        let message = codec::decode_within("confirmer message", &body, limit).ok()?;
        if sender != peer
            && context.storage.is_confirmer(&sender)
            && context.storage.is_confirmer(&peer)
        {
            self.relays.insert(sender, peer);
        }
        Some(OpenedEnvelope { sender, message })
    }

    /// Sends `message` to each recipient.
    ///
    /// Returns whether it is a proposal that some recipient is still receiving, and is therefore not sent again.
    pub fn send_to_confirmers(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        recipients: &[PublicKey],
        message: &kumo_confirm::Message,
    ) -> bool {
        let (receiving, recipients): (Vec<PublicKey>, Vec<_>) =
            (recipients.iter()).partition(|key| {
                self.transfers
                    .is_in_transit(env.now(), peers, **key, &message.body)
            });
        if let (Body::Promise { ballot, .. }, [_, ..]) = (&message.body, &receiving[..]) {
            let body = Body::PromisePending { ballot: *ballot };
            self.send_to_confirmers(
                peers,
                env,
                &receiving,
                &kumo_confirm::Message { body, ..*message },
            );
        }
        self.send_envelopes(peers, env, &recipients, message);
        !receiving.is_empty() && matches!(message.body, Body::Propose { .. })
    }

    /// Sends `message` to each recipient directly or, if there is no link, through two other confirmers.
    fn send_envelopes(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        recipients: &[PublicKey],
        message: &kumo_confirm::Message,
    ) {
        if recipients.is_empty() {
            return;
        }
        let body = Bytes::from(codec::encode(message));
        let direct = Message::Confirmer(Envelope::Direct(body.clone()));
        let (lane, bytes) = (direct.lane(), direct.encode());
        for recipient in recipients {
            let direct_link = peers.find_link(recipient);
            let links = match (direct_link, lane) {
                (Some(link), _) => vec![link],
                // Heartbeats find the relay. A large message for a hub that is down would only delay the others.
                (None, Lane::Bulk) => Vec::from_iter(
                    self.relays
                        .get(recipient)
                        .and_then(|relay| peers.find_link(relay)),
                ),
                (None, Lane::Control) => self.choose_relays(peers, env, recipient),
            };
            if let Some(link) = direct_link {
                peers.send_encoded(link, lane, bytes.clone());
            } else if !links.is_empty() {
                let (keypair, database) = (env.keypair(), &env.database());
                let relayed =
                    Message::Confirmer(Envelope::sign(keypair, database, *recipient, body.clone()));
                links.iter().for_each(|link| peers.send(*link, &relayed));
            }
            self.transfers.record_message(
                env.now(),
                peers,
                *recipient,
                &message.body,
                (lane, bytes.len()),
                &links,
            );
        }
    }

    /// Two mesh links towards `recipient`: the one on which its latest relayed message arrived, if any, and
    /// random ones, which find another path when that one fails.
    pub fn choose_relays(
        &mut self,
        peers: &Peers,
        env: &mut Environment,
        recipient: &PublicKey,
    ) -> Vec<LinkId> {
        let relay = self.relays.get(recipient);
        let known = relay.and_then(|relay| peers.find_link(relay));
        let mesh = peers
            .iter()
            .filter(|(link, peer)| peer.kind == LinkKind::Mesh && Some(*link) != known);
        let random_count = 2 - usize::from(known.is_some());
        let mut links = rand::seq::IteratorRandom::sample(
            mesh.map(|(link, _)| link),
            env.random(),
            random_count,
        );
        links.extend(known);
        links
    }
}
