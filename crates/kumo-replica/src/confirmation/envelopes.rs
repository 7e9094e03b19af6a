//! Carries the messages between confirmers, directly or through a third one.

use std::collections::BTreeMap;

use bytes::Bytes;
use kumo_log::{PublicKey, codec};
use kumo_sync::{
    replication::{Envelope, Message, Peers},
    topology::{LinkId, LinkKind},
};

use crate::{environment::Environment, storage::ChainStorage};

/// A message for this node's state machine, whose sender is authenticated.
pub(crate) struct OpenedEnvelope {
    pub sender: PublicKey,
    pub message: kumo_confirm::Message,
}

#[derive(Default)]
pub(crate) struct EnvelopeRouter {
    /// For each confirmer, the peer that relayed its latest relayed message, and so has a link to it.
    relays: BTreeMap<PublicKey, PublicKey>,
}

impl EnvelopeRouter {
    /// Returns the message if it is for this node. Otherwise passes it on, if `may_relay`.
    pub fn route_envelope(
        &mut self,
        storage: &ChainStorage,
        peers: &mut Peers,
        env: &Environment,
        peer: PublicKey,
        envelope: Envelope,
        may_relay: bool,
    ) -> Option<OpenedEnvelope> {
        if let Envelope::Relayed {
            sender, recipient, ..
        } = envelope
            && recipient != env.key()
        {
            let is_relayed = sender == peer && storage.is_confirmer(&sender) && may_relay;
            if let Some(link) = peers.find_link(&recipient).filter(|_| is_relayed) {
                peers.send(link, &Message::Confirmer(envelope));
            }
            return None;
        }
        let (sender, body) = envelope.open(&env.database(), peer)?;
        let message = codec::decode("confirmer message", &body).ok()?;
        if sender != peer && storage.is_confirmer(&sender) && storage.is_confirmer(&peer) {
            self.relays.insert(sender, peer);
        }
        Some(OpenedEnvelope { sender, message })
    }

    /// Sends `message` to each recipient in a form that it can read. Without a link, its version is unknown.
    pub fn send_to_confirmers(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        recipients: &[PublicKey],
        message: &kumo_confirm::Message,
    ) {
        let (upgraded, others): (Vec<_>, Vec<_>) = recipients.iter().partition(|key| {
            let peer = peers.find_link(key).and_then(|link| peers.get(link));
            peer.is_some_and(|peer| peer.protocol_version >= 2)
        });
        self.send_envelopes(peers, env, &upgraded, codec::encode(message).into());
        if !others.is_empty()
            && let Some(message) = message.to_version_1()
        {
            self.send_envelopes(peers, env, &others, codec::encode(&message).into());
        }
    }

    /// Sends `body` to each recipient directly or, if there is no link, through two other confirmers.
    fn send_envelopes(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        recipients: &[PublicKey],
        body: Bytes,
    ) {
        let direct = Message::Confirmer(Envelope::Direct(body.clone()));
        let (lane, bytes) = (direct.lane(), direct.encode());
        for recipient in recipients {
            if let Some(link) = peers.find_link(recipient) {
                peers.send_encoded(link, lane, bytes.clone());
                continue;
            }
            let relays = self.choose_relays(peers, env, recipient);
            if !relays.is_empty() {
                let (keypair, database) = (env.keypair(), &env.database());
                let relayed =
                    Message::Confirmer(Envelope::sign(keypair, database, *recipient, body.clone()));
                relays
                    .into_iter()
                    .for_each(|link| peers.send(link, &relayed));
            }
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
