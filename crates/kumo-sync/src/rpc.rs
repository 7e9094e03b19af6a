//! Requests and responses on a link.

use bytes::Bytes;
use kumo_chain::ConfirmerProof;
use kumo_log::{DatabaseId, Domain, Hash, Keypair, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

use crate::{
    replication::{Message, Topic, TopicMessage},
    topology::{Lane, LinkId},
};

/// A larger response takes the bulk lane.
const MAX_CONTROL_RESPONSE_BYTES: usize = 1024;

/// Identifies the type of a request. A member fails a method that it does not know, so a later release can add one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method(pub u16);

/// `docs/formats/replication.md` describes each method.
#[expect(missing_docs)]
impl Method {
    pub const PING: Self = Self(0);
    pub const APPLICATION_QUERY: Self = Self(1);
    pub const BRANCH_COMPARISON: Self = Self(2);
    pub const ENTRY_HOLDERS: Self = Self(3);
    pub const MISSING_LOGS: Self = Self(4);
    pub const REVOCATION: Self = Self(5);
    pub const ATTESTATION: Self = Self(20);
    pub const OUTCOMES: Self = Self(6);
    pub const REQUEST_TAGS: Self = Self(16);
    pub const LEGACY_ROWS: Self = Self(7);
    pub const OLD_MEMBERS: Self = Self(8);
    pub const QUORUM_REPORT: Self = Self(9);
    pub const TRUST_DISK: Self = Self(10);
    pub const QUORUM_ROUTE: Self = Self(11);
    pub const RETIRED_LOGS: Self = Self(24);
    pub const LOG_ENDS: Self = Self(28);
    pub const IMPORT_NOTICE: Self = Self(29);
    pub const CHECKPOINT_COMPARISON: Self = Self(37);
    pub const CLOCK_STEP: Self = Self(53);
    pub const RECIPIENTS: Self = Self(65);
    pub const MEMBER_SITES: Self = Self(66);
    pub const VIEW_DEMAND: Self = Self(81);
}

/// Who is to answer a request.
#[derive(Clone, Debug)]
pub enum Destination {
    /// This node if it is a confirmer, and otherwise the first one on its route.
    NearestConfirmer,
    /// The member with this key. Unless it is a linked peer, it or the sender must be a confirmer. Each copy of a
    /// cloned member answers.
    Member(PublicKey),
    /// The first confirmer behind a link.
    ConfirmerBehind(LinkId),
}

/// An encoded request.
#[derive(Clone, Debug)]
pub struct OutgoingCall {
    /// Who is to answer.
    pub destination: Destination,
    /// The type of `body`.
    pub method: Method,
    /// The encoded request.
    pub body: Bytes,
    /// The newest epoch whose confirmers the sender has verified. The router sets it.
    pub verified_epoch: u64,
}

/// A link that a request has crossed, as its receiver saw it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The key of the link's peer.
    pub key: PublicKey,
    /// The receiver's id of the link.
    pub link_id: u64,
}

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
    /// What `signature` covers.
    pub content: RequestContent,
    signature: Signature,
}

/// The signed fields of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestContent {
    nonce: [u8; 16],
    /// The member that asks.
    pub sender: PublicKey,
    /// `None` for the first confirmer that the request reaches.
    pub receiver: Option<PublicKey>,
    /// The type of `body`.
    pub method: Method,
    /// The encoded request.
    pub body: Bytes,
    /// See [`OutgoingCall::verified_epoch`].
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

    /// Whether its sender signed it for `database`.
    pub fn verify(&self, database: &DatabaseId) -> bool {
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
    /// The encoded response, whose type depends on the request.
    pub body: Bytes,
    signature: Signature,
    /// They lead from the sender's verified epoch to the signer's.
    pub proofs: Vec<ConfirmerProof>,
}

impl SignedResponse {
    /// Signs `body` as the response to the request with `request_hash`.
    pub fn sign(keypair: &Keypair, database: &DatabaseId, request_hash: Hash, body: Bytes) -> Self {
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

    /// Whether `signer` signed it for the request with `request_hash`.
    pub fn verify(&self, database: &DatabaseId, request_hash: Hash) -> bool {
        let message = [&request_hash.0[..], &self.body].concat();
        (self.signer).verify(Domain::Response, database, &message, &self.signature)
    }
}
