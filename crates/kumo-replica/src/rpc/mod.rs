//! Requests between members, which relays and confirmers forward.
//!
//! Requests and responses are signed, so no relay can change them. A response names the hash of its request, which
//! has a random nonce, so it is fresh. A confirmer of a later epoch than the sender knows proves its role in the
//! response. Delivery is unreliable, and each caller repeats its own requests.

pub(crate) mod application_queries;
pub(crate) mod confirmer_proofs;
pub(crate) mod ping;
pub(crate) mod router;

use std::marker::PhantomData;

use bytes::Bytes;
use kumo_log::{PublicKey, codec};
use kumo_sync::fetch::{Backoff, RequestTracker, SourceSelector};
use serde::{Serialize, de::DeserializeOwned};

use crate::context::{
    Context,
    calls::{ReturnAddress, RpcCommand},
    environment::Environment,
    event::Event,
};
pub use kumo_sync::rpc::{Destination, Method, OutgoingCall};

/// The type of the requests of one [`Method`].
pub trait RpcRequest: Serialize + DeserializeOwned {
    /// The method.
    const METHOD: Method;
    /// The type of its responses.
    type Response: Serialize + DeserializeOwned;

    /// Encodes `self` for [`Request::Call`](crate::Request::Call).
    fn to_call(&self, destination: Destination) -> OutgoingCall {
        OutgoingCall {
            destination,
            method: Self::METHOD,
            body: codec::encode(self).into(),
            verified_epoch: 0,
        }
    }
}

/// Sends `request`. The replica routes the response, if one arrives, by its method.
pub(crate) fn send_request(
    env: &mut Environment,
    destination: Destination,
    request: &impl RpcRequest,
) {
    env.emit_event(Event::Rpc(RpcCommand::SendRequest(
        request.to_call(destination),
    )));
}

/// Starts the next request of `tracker`, unless the last one is outstanding and within `timeout`. It goes to the linked
/// confirmers in turn, or else along the route to them.
pub(crate) fn poll_confirmer_destination(
    Context {
        storage,
        peers,
        env,
    }: &mut Context,
    tracker: &mut RequestTracker,
    timeout: Backoff,
) -> Option<Destination> {
    if (tracker.get_deadline(peers, timeout)).is_some_and(|deadline| !env.is_due(deadline)) {
        return None;
    }
    tracker.fail_request();
    let sources = (peers.iter())
        .filter(|(link, peer)| storage.is_verified_confirmer(&peer.key) || peers.is_upward(*link));
    let link = SourceSelector::new(peers, sources.map(|(link, _)| link)).select_next(tracker)?;
    tracker.start_request(env.now(), link);
    env.wake_at(tracker.get_deadline(peers, timeout)?);
    Some(Destination::ConfirmerBehind(link))
}

/// An authenticated request for this node.
pub(crate) struct IncomingCall {
    pub method: Method,
    body: Bytes,
    sender: PublicKey,
    address: ReturnAddress,
}

impl IncomingCall {
    /// Returns `None`, and reports a failure to the sender, if the body is no `R`.
    pub fn decode<R: RpcRequest>(self, env: &mut Environment) -> Option<Call<R>> {
        let Ok(request) = codec::decode("request", &self.body) else {
            self.send_failure(env);
            return None;
        };
        let responder = Responder {
            address: self.address,
            request_type: PhantomData,
        };
        Some(Call {
            request,
            sender: self.sender,
            responder,
        })
    }

    pub fn send_failure(self, env: &mut Environment) {
        env.emit_event(Event::Rpc(RpcCommand::SendResponse(self.address, None)));
    }
}

/// A decoded [`IncomingCall`].
pub(crate) struct Call<R> {
    pub request: R,
    pub sender: PublicKey,
    pub responder: Responder<R>,
}

/// Answers one request, at once or later.
#[derive(Debug)]
pub(crate) struct Responder<R> {
    address: ReturnAddress,
    request_type: PhantomData<R>,
}

impl<R: RpcRequest> Responder<R> {
    pub fn send_response(self, env: &mut Environment, response: &R::Response) {
        self.send_result(env, Some(response));
    }

    pub fn send_failure(self, env: &mut Environment) {
        self.send_result(env, None);
    }

    /// Sends `response`, or a failure if there is none.
    pub fn send_result(self, env: &mut Environment, response: Option<&R::Response>) {
        let body = response.map(|response| codec::encode(response).into());
        env.emit_event(Event::Rpc(RpcCommand::SendResponse(self.address, body)));
    }
}

/// A request of a component, with its verified response.
pub(crate) struct CompletedCall {
    pub method: Method,
    pub signer: PublicKey,
    request: Bytes,
    response: Bytes,
}

impl CompletedCall {
    pub fn decode<R: RpcRequest>(&self) -> Option<(R, R::Response)> {
        let request = codec::decode("request", &self.request).ok()?;
        Some((request, codec::decode("response", &self.response).ok()?))
    }
}
