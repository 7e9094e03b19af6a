//! Requests and responses on a link.

use bytes::Bytes;
use kumo_chain::ConfirmerProof;
use kumo_log::{DatabaseId, Domain, Hash, Keypair, PublicKey, Signature, codec};
use kumo_sync::{
    replication::{Message, Topic, TopicMessage},
    topology::Lane,
};
use serde::{Deserialize, Serialize};

use crate::context::calls::{Destination, Hop, Method, OutgoingCall};

/// A larger response takes the bulk lane.
const MAX_CONTROL_RESPONSE_BYTES: usize = 1024;

/// The messages of [`Topic::RPC`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RpcMessage {
    /// On its way to the member that answers.
    Request {
        /// The request.
        request: SignedRequest,
        /// The links that it has crossed. Each receiver appends its own.
        path: Vec<Hop>,
    },
    /// On its way back.
    Response {
        /// The result of [`SignedRequest::compute_hash`].
        request_hash: Hash,
        /// `None` if the request could not be delivered or answered.
        response: Option<SignedResponse>,
        /// The ids of the links that it has yet to cross. Each relay removes the last.
        link_ids: Vec<u64>,
    },
    /// The sender has lost the link on which it forwarded the receiver's requests.
    RouteLost,
}

impl RpcMessage {
    /// Decodes the body of `message`, if that has [`Topic::RPC`].
    pub fn from_message(message: &Message) -> Option<Self> {
        match message {
            Message::Topic {
                topic: Topic::RPC,
                body,
                ..
            } => codec::decode("RPC message", body).ok(),
            _ => None,
        }
    }
}

impl TopicMessage for RpcMessage {
    const TOPIC: Topic = Topic::RPC;

    fn lane(&self) -> Lane {
        match self {
            Self::Response {
                response: Some(response),
                ..
            } if response.body.len() > MAX_CONTROL_RESPONSE_BYTES => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

/// A request, as its sender signed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedRequest {
    pub(super) content: RequestContent,
    signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RequestContent {
    nonce: [u8; 16],
    pub sender: PublicKey,
    /// `None` for the first confirmer that the request reaches.
    pub receiver: Option<PublicKey>,
    pub method: Method,
    pub body: Bytes,
    pub verified_epoch: u64,
}

impl RequestContent {
    fn compute_hash(&self) -> Hash {
        Hash::compute("kumo request 1", &[&codec::encode(self)])
    }
}

impl SignedRequest {
    /// Signs `call`. `nonce` must be random.
    pub fn sign(
        keypair: &Keypair,
        database: &DatabaseId,
        nonce: [u8; 16],
        call: &OutgoingCall,
    ) -> Self {
        let content = RequestContent {
            nonce,
            sender: keypair.public_key(),
            receiver: match call.destination {
                Destination::Member(key) => Some(key),
                Destination::NearestConfirmer | Destination::ConfirmerBehind(_) => None,
            },
            method: call.method,
            body: call.body.clone(),
            verified_epoch: call.verified_epoch,
        };
        let signature = keypair.sign(Domain::Request, database, &content.compute_hash().0);
        Self { content, signature }
    }

    /// The message with which the signer sends the request.
    pub fn into_message(self) -> Message {
        RpcMessage::Request {
            request: self,
            path: Vec::new(),
        }
        .to_message()
    }

    /// The hash that identifies the request.
    pub fn compute_hash(&self) -> Hash {
        self.content.compute_hash()
    }

    pub(super) fn verify(&self, database: &DatabaseId) -> bool {
        (self.content.sender).verify(
            Domain::Request,
            database,
            &self.compute_hash().0,
            &self.signature,
        )
    }
}

/// A response, as the answering member signed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedResponse {
    /// That member.
    pub signer: PublicKey,
    /// The encoded [`RpcRequest::Response`](super::RpcRequest::Response).
    pub body: Bytes,
    signature: Signature,
    /// They lead from the sender's verified epoch to the signer's.
    pub(super) proofs: Vec<ConfirmerProof>,
}

impl SignedResponse {
    pub(crate) fn sign(
        keypair: &Keypair,
        database: &DatabaseId,
        request_hash: Hash,
        body: Bytes,
    ) -> Self {
        let signature = keypair.sign(
            Domain::Response,
            database,
            &[&request_hash.0[..], &body].concat(),
        );
        Self {
            signer: keypair.public_key(),
            body,
            signature,
            proofs: Vec::new(),
        }
    }

    pub(super) fn verify(&self, database: &DatabaseId, request_hash: Hash) -> bool {
        let message = [&request_hash.0[..], &self.body].concat();
        (self.signer).verify(Domain::Response, database, &message, &self.signature)
    }
}
