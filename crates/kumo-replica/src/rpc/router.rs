//! Signs, forwards and verifies requests and responses. A relay keeps no state for a request.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{Hash, PublicKey};
use kumo_sync::{
    replication::{Access, Peer, Peers, TopicMessage},
    rpc::{Destination, Hop, Method, OutgoingCall, RpcMessage, SignedRequest, SignedResponse},
    topology::{LinkId, LinkKind},
};
use rand::RngExt;

use super::{
    CompletedCall, IncomingCall,
    confirmer_proofs::{collect_confirmer_proofs, verify_confirmer},
};
use crate::{
    Reply, RequestId,
    context::{Context, calls::ReturnAddress, environment::Environment},
};

const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The most links that a request or a response crosses.
const MAX_PATH_LENGTH: usize = 16;
/// The most requests of one method that await a response. One more makes the oldest fail.
pub(crate) const MAX_PENDING_CALLS: usize = 4096;
/// A response is ignored after this time. That is enough for the largest list of outcomes on a slow link.
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

/// Whether a member that is no confirmer is connected through the peer of a link.
pub(crate) type MemberLocator<'a> = &'a dyn Fn(LinkId, &PublicKey) -> bool;

/// What the router has for a component.
pub(crate) enum Delivery {
    Request(IncomingCall),
    Response(CompletedCall),
    /// The receiver or a relay has refused the request.
    Failure(OutgoingCall),
}

struct PendingCall {
    request_hash: Hash,
    call: OutgoingCall,
    /// The request of the driver that made the call, unless a component made it.
    client: Option<RequestId>,
    /// The links that it was sent on. There is none if this node answers.
    links: Vec<LinkId>,
    expires_at: Duration,
}

#[derive(Default)]
pub(crate) struct RpcRouter {
    /// Oldest first.
    pending: VecDeque<PendingCall>,
    /// Each link on which a request for the nearest confirmer was forwarded, with the link that it came from.
    used_routes: BTreeSet<(LinkId, LinkId)>,
    /// The link through which a confirmer last answered this node. Without a quorum, no other route may be known.
    answered_link: Option<LinkId>,
}

/// Whether `peer` is a member that can receive a request now.
pub(crate) fn is_reachable(peer: &Peer) -> bool {
    peer.access == Access::Member && !peer.is_silent && !peer.is_diverged()
}

impl RpcRouter {
    pub fn send_request(
        &mut self,
        context: &mut Context,
        locator: MemberLocator<'_>,
        mut call: OutgoingCall,
        client: Option<RequestId>,
    ) -> Option<Delivery> {
        call.verified_epoch = context.storage.get_verified_epoch();
        let (env, method) = (&mut context.env, call.method);
        let (nonce, now) = (env.random().random(), env.now());
        let request = SignedRequest::sign(env.keypair(), &env.database(), nonce, &call);
        let mut earlier = self
            .pending
            .iter()
            .filter(|other| other.call.method == method);
        let excess_hash = earlier
            .nth_back(MAX_PENDING_CALLS - 1)
            .map(|oldest| oldest.request_hash);
        self.fail_calls(env, |other| {
            other.expires_at <= now || Some(other.request_hash) == excess_hash
        });

        let request_hash = request.compute_hash();
        let is_local = !matches!(call.destination, Destination::ConfirmerBehind(_))
            && is_receiver(context, &request);
        let links = match is_local {
            true => Vec::new(),
            false if let Destination::ConfirmerBehind(link) = call.destination => vec![link],
            false => select_links(context, locator, &request, None),
        };
        forward_request(&mut context.peers, &links, &request, Vec::new());
        let has_route = is_local || !links.is_empty();
        self.pending.push_back(PendingCall {
            request_hash,
            call,
            client,
            links,
            expires_at: now + CALL_TIMEOUT,
        });
        if !has_route {
            self.fail_calls(&mut context.env, |other| other.request_hash == request_hash);
        }
        is_local.then(|| build_delivery(request, Vec::new()))
    }

    /// Whether a request of `method` has neither completed nor failed.
    pub fn has_pending_call(&self, method: Method) -> bool {
        self.pending
            .iter()
            .any(|pending| pending.call.method == method)
    }

    /// Handles a message of the member on `link`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        locator: MemberLocator<'_>,
        link: LinkId,
        message: RpcMessage,
    ) -> Option<Delivery> {
        match message {
            RpcMessage::Request { request, mut path } if path.len() < MAX_PATH_LENGTH => {
                let key = context.peers.get(link)?.key;
                path.push(Hop {
                    key,
                    link_id: link.0,
                });
                return self.handle_request(context, locator, request, path);
            }
            RpcMessage::Response {
                request_hash,
                response,
                link_ids,
            } if link_ids.len() < MAX_PATH_LENGTH => {
                return self.handle_response(context, request_hash, response, link_ids);
            }
            RpcMessage::RouteLost => self.fail_route(context, link),
            RpcMessage::Request { .. } | RpcMessage::Response { .. } => {}
        }
        None
    }

    fn handle_request(
        &mut self,
        context: &mut Context,
        locator: MemberLocator<'_>,
        request: SignedRequest,
        path: Vec<Hop>,
    ) -> Option<Delivery> {
        let origin = LinkId(path.last()?.link_id);
        let is_acceptable = !context.peers.get(origin)?.is_diverged()
            && request.content.body.len() <= MAX_REQUEST_BYTES;
        if is_acceptable && !is_receiver(context, &request) {
            let mut links = select_links(context, locator, &request, Some(origin));
            // Without a quorum, an upstream relay may have no route to a confirmer.
            let is_known_route = |link: &LinkId| {
                context.peers.route() == Some(*link)
                    || (context.peers.get(*link))
                        .is_some_and(|peer| context.storage.is_confirmer(&peer.key))
            };
            if !links.iter().any(is_known_route) && request.content.receiver.is_none() {
                let is_usable = |link: &LinkId| {
                    *link != origin && context.peers.get(*link).is_some_and(is_reachable)
                };
                links = (self.answered_link.filter(is_usable)).map_or(links, |link| vec![link]);
            }
            if let Some(link) = links.first() {
                forward_request(&mut context.peers, &links, &request, path);
                self.used_routes.extend(
                    request
                        .content
                        .receiver
                        .is_none()
                        .then_some((*link, origin)),
                );
                return None;
            }
        } else if is_acceptable
            && path[0].key == request.content.sender
            && has_only_members(context, &path)
            && request.verify(&context.env.database())
        {
            return Some(build_delivery(request, path));
        }
        self.send_response(context, build_address(&request, path), None)
    }

    /// A relay may not know of a removal yet, so this node checks every node that will see `body`.
    pub fn send_response(
        &mut self,
        context: &mut Context,
        address: ReturnAddress,
        body: Option<Bytes>,
    ) -> Option<Delivery> {
        let (
            env,
            ReturnAddress {
                request_hash,
                path,
                proof_epoch,
            },
        ) = (&context.env, address);
        let body = body.filter(|_| has_only_members(context, &path));
        let response = body.map(|body| {
            let mut response =
                SignedResponse::sign(env.keypair(), &env.database(), request_hash, body);
            response.proofs = proof_epoch.map_or(Vec::new(), |epoch| {
                collect_confirmer_proofs(&context.storage, epoch)
            });
            response
        });
        let link_ids = path.iter().map(|hop| hop.link_id).collect();
        self.handle_response(context, request_hash, response, link_ids)
    }

    fn handle_response(
        &mut self,
        context: &mut Context,
        request_hash: Hash,
        response: Option<SignedResponse>,
        mut link_ids: Vec<u64>,
    ) -> Option<Delivery> {
        let Some(link) = link_ids.pop().map(LinkId) else {
            return self.complete_call(context, request_hash, response);
        };
        let has_capacity = context.peers.get(link)?.has_reply_capacity();
        let response = response.filter(|_| has_capacity);
        send_to_member(
            &mut context.peers,
            link,
            &RpcMessage::Response {
                request_hash,
                response,
                link_ids,
            },
        );
        None
    }

    fn complete_call(
        &mut self,
        context: &mut Context,
        request_hash: Hash,
        response: Option<SignedResponse>,
    ) -> Option<Delivery> {
        let index =
            (self.pending.iter()).rposition(|pending| pending.request_hash == request_hash)?;
        let (call, client) = (self.pending[index].call.clone(), self.pending[index].client);
        let response = response.filter(|response| {
            let is_expected_signer = match &call.destination {
                Destination::Member(key) => response.signer == *key,
                Destination::NearestConfirmer | Destination::ConfirmerBehind(_) => {
                    verify_confirmer(context, &response.proofs, &response.signer)
                        .inspect(|set| context.storage.record_proven_confirmers(set))
                        .is_some()
                }
            };
            is_expected_signer && response.verify(&context.env.database(), request_hash)
        });
        if let (Destination::ConfirmerBehind(link), Some(_)) = (&call.destination, &response) {
            self.answered_link = Some(*link);
        }
        // Such a request takes several routes, of which most fail, and reaches each copy of a cloned device.
        let is_for_device = matches!(call.destination, Destination::Member(key) if !context.storage.is_confirmer(&key));
        if !is_for_device || (client.is_some() && response.is_some()) {
            self.pending.remove(index);
            if let Some(id) = client {
                let body = response.map(|response| response.body);
                context.env.send_reply(id, Ok(Reply::Answer(body)));
                return None;
            }
        }
        Some(match response {
            Some(response) => Delivery::Response(CompletedCall {
                method: call.method,
                signer: response.signer,
                request: call.body,
                response: response.body,
            }),
            None => Delivery::Failure(call),
        })
    }

    pub fn remove_link(&mut self, context: &mut Context, link: LinkId) {
        self.used_routes.retain(|(_, origin)| *origin != link);
        self.fail_route(context, link);
    }

    /// Fails the requests that have left on `link`, here and on the nodes that they were forwarded for.
    fn fail_route(&mut self, context: &mut Context, link: LinkId) {
        self.fail_calls(&mut context.env, |pending| pending.links == [link]);
        for (_, origin) in self.used_routes.extract_if(.., |(route, _)| *route == link) {
            send_to_member(&mut context.peers, origin, &RpcMessage::RouteLost);
        }
    }

    fn fail_calls(&mut self, env: &mut Environment, is_failed: impl Fn(&PendingCall) -> bool) {
        for pending in self.pending.iter().filter(|pending| is_failed(pending)) {
            if let Some(id) = pending.client {
                env.send_reply(id, Ok(Reply::Answer(None)));
            }
        }
        self.pending.retain(|pending| !is_failed(pending));
    }
}

fn is_receiver(context: &Context, request: &SignedRequest) -> bool {
    let own_key = context.env.key();
    (request.content.receiver).map_or_else(
        || context.storage.is_confirmer(&own_key),
        |key| key == own_key,
    )
}

fn has_only_members(context: &Context, path: &[Hop]) -> bool {
    (path.iter()).all(|hop| !context.storage.get_roles(&hop.key).is_empty())
}

fn build_address(request: &SignedRequest, path: Vec<Hop>) -> ReturnAddress {
    let content = &request.content;
    ReturnAddress {
        request_hash: request.compute_hash(),
        path,
        proof_epoch: content.receiver.is_none().then_some(content.verified_epoch),
    }
}

fn build_delivery(request: SignedRequest, path: Vec<Hop>) -> Delivery {
    Delivery::Request(IncomingCall {
        address: build_address(&request, path),
        method: request.content.method,
        body: request.content.body,
        sender: request.content.sender,
    })
}

fn send_to_member(peers: &mut Peers, link: LinkId, message: &RpcMessage) {
    if peers
        .get(link)
        .is_some_and(|peer| peer.access == Access::Member)
    {
        peers.send(link, &message.to_message());
    }
}

fn forward_request(peers: &mut Peers, links: &[LinkId], request: &SignedRequest, path: Vec<Hop>) {
    let request = request.clone();
    let message = RpcMessage::Request { request, path }.to_message();
    links.iter().for_each(|link| peers.send(*link, &message));
}

/// The next links of `request`, which has arrived on `origin` unless it is this node's.
fn select_links(
    context: &Context,
    locator: MemberLocator<'_>,
    request: &SignedRequest,
    origin: Option<LinkId>,
) -> Vec<LinkId> {
    let Context { storage, peers, .. } = context;
    // A new uplink's first status usually settles what the whole site is asking about.
    let is_usable = |peer: &Peer| is_reachable(peer) && (origin.is_none() || peer.status.is_some());
    let iter_candidates =
        || (peers.iter()).filter(|(link, peer)| Some(*link) != origin && is_usable(peer));
    match request.content.receiver {
        // Any confirmer may have the link to the device's site.
        Some(device) if !storage.is_confirmer(&device) => {
            let is_from_confirmer = storage.is_confirmer(&request.content.sender);
            let routes =
                iter_candidates().filter(|(link, peer)| match storage.is_confirmer(&peer.key) {
                    true => is_from_confirmer && origin.is_none(),
                    false => peer.key == device || (is_from_confirmer && locator(*link, &device)),
                });
            routes.map(|(link, _)| link).collect()
        }
        receiver => {
            let is_target = |peer: &Peer| {
                receiver.map_or_else(|| storage.is_confirmer(&peer.key), |key| key == peer.key)
            };
            let routes =
                iter_candidates().filter(|(link, peer)| is_target(peer) || peers.is_upward(*link));
            let route = routes.max_by_key(|(link, peer)| {
                (
                    Some(peer.key) == receiver,
                    peers.route() == Some(*link),
                    is_target(peer),
                )
            });
            let is_mesh = |link: &LinkId| {
                peers
                    .get(*link)
                    .is_some_and(|peer| peer.kind == LinkKind::Mesh)
            };
            match route {
                Some((link, _)) => vec![link],
                None if receiver.is_none() || origin.as_ref().is_some_and(is_mesh) => Vec::new(),
                // A third confirmer may have the link that this one lacks.
                None => iter_candidates()
                    .map(|(link, _)| link)
                    .filter(is_mesh)
                    .collect(),
            }
        }
    }
}
