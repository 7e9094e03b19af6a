//! Signed messages between a confirmer and another member, which relays and other confirmers forward.
//!
//! Delivery is unreliable, so each sender repeats its queries.

use kumo_log::{Domain, EntryId, PublicKey, Signature, codec};
use kumo_sync::{
    replication::{Access, Peer, Peers},
    topology::LinkId,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::{Context, storage::ChainStorage},
    fleet::FleetMonitor,
    replication::divergence::{Comparison, send_comparison},
};

/// The most items in the list of one message.
pub(crate) const MAX_ITEM_COUNT: usize = 256;
const MAX_HOP_COUNT: u8 = 6;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MessageBody {
    /// Asks who may store these entries.
    HolderQuery(Vec<EntryId>),
    /// For each queried entry, a member that may store it, if the sender knows one. That may be the sender.
    HolderReport(Vec<(EntryId, Option<PublicKey>)>),
    /// Asks for the revocation of this removed peer of the sender.
    RevocationQuery(PublicKey),
    /// The answer, which the receiver passes on.
    Revocation(crate::membership::revocations::SignedRevocation),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RoutedMessage {
    sender: PublicKey,
    receiver: PublicKey,
    body: MessageBody,
    /// Covers `receiver` and `body`.
    signature: Signature,
    hop_count: u8,
}

/// Whether `peer` is a member that can receive a routed message now.
pub(crate) fn is_reachable(peer: &Peer) -> bool {
    peer.access == Access::Member
        && peer.protocol_version >= 2
        && !peer.is_silent
        && !peer.is_diverged()
}

pub(crate) fn send_message(
    context: &mut Context,
    fleet: &FleetMonitor,
    receiver: PublicKey,
    body: MessageBody,
) {
    let content = codec::encode(&(receiver, &body));
    let message = RoutedMessage {
        sender: context.env.key(),
        receiver,
        body,
        signature: (context.env.keypair()).sign(
            Domain::RoutedMessage,
            &context.env.database(),
            &content,
        ),
        hop_count: 0,
    };
    forward_message(&context.storage, &mut context.peers, fleet, None, &message);
}

/// Returns the sender and body of the routed message in the comparison `bytes`, if it is valid and for this
/// node. A message for another member is forwarded.
pub(crate) fn receive_message(
    context: &mut Context,
    fleet: &FleetMonitor,
    link: LinkId,
    bytes: &[u8],
) -> Option<(PublicKey, MessageBody)> {
    let Ok(Comparison::Routed(mut message)) = codec::decode("chain comparison", bytes) else {
        return None;
    };
    let (sender, receiver) = (message.sender, message.receiver);
    let item_count = match &message.body {
        MessageBody::HolderQuery(items) => items.len(),
        MessageBody::HolderReport(items) => items.len(),
        MessageBody::RevocationQuery(_) | MessageBody::Revocation(_) => 1,
    };
    let content = codec::encode(&(receiver, &message.body));
    let is_valid = item_count <= MAX_ITEM_COUNT
        && (context.storage.is_confirmer(&sender) || context.storage.is_confirmer(&receiver))
        && !context.storage.get_roles(&sender).is_empty()
        && sender.verify(
            Domain::RoutedMessage,
            &context.env.database(),
            &content,
            &message.signature,
        );
    if is_valid && receiver == context.env.key() {
        return Some((sender, message.body));
    }
    if is_valid && message.hop_count < MAX_HOP_COUNT {
        message.hop_count += 1;
        forward_message(
            &context.storage,
            &mut context.peers,
            fleet,
            Some(link),
            &message,
        );
    }
    None
}

fn forward_message(
    storage: &ChainStorage,
    peers: &mut Peers,
    fleet: &FleetMonitor,
    origin: Option<LinkId>,
    message: &RoutedMessage,
) {
    let receiver = message.receiver;
    let candidates =
        (peers.iter()).filter(|(link, peer)| Some(*link) != origin && is_reachable(peer));
    let links: Vec<_> = if storage.is_confirmer(&receiver) {
        let routes =
            candidates.filter(|(link, peer)| peer.key == receiver || peers.is_upward(*link));
        let route =
            routes.max_by_key(|(link, peer)| (peer.key == receiver, peers.route() == Some(*link)));
        route.map(|(link, _)| link).into_iter().collect()
    } else {
        // Each copy of a cloned device gets the message, whichever confirmer its site is linked to.
        let routes = candidates.filter(|(link, peer)| match storage.is_confirmer(&peer.key) {
            true => origin.is_none(),
            false => peer.key == receiver || fleet.is_connected_through(*link, &receiver),
        });
        routes.map(|(link, _)| link).collect()
    };
    for link in links {
        send_comparison(peers, link, Comparison::Routed(message.clone()));
    }
}
