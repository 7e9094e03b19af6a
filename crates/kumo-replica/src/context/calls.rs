//! The untyped form of the requests and responses that components hand to the [RPC router](crate::rpc).

use bytes::Bytes;
use kumo_log::{Hash, PublicKey};
use kumo_sync::topology::LinkId;
use serde::{Deserialize, Serialize};

/// Identifies the type of a request. A member fails a method that it does not know, so a later release can add one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Method(pub u16);

impl Method {
    pub(crate) const PING: Self = Self(0);
    pub(crate) const APPLICATION_QUERY: Self = Self(1);
    pub(crate) const BRANCH_COMPARISON: Self = Self(2);
    pub(crate) const ENTRY_HOLDERS: Self = Self(3);
    pub(crate) const MISSING_LOGS: Self = Self(4);
    pub(crate) const REVOCATION: Self = Self(5);
    pub(crate) const ATTESTATION: Self = Self(20);
    pub(crate) const OUTCOMES: Self = Self(6);
    pub(crate) const REQUEST_TAGS: Self = Self(16);
    pub(crate) const LEGACY_ROWS: Self = Self(7);
    pub(crate) const OLD_MEMBERS: Self = Self(8);
    pub(crate) const QUORUM_REPORT: Self = Self(9);
    pub(crate) const TRUST_DISK: Self = Self(10);
    pub(crate) const QUORUM_ROUTE: Self = Self(11);
    pub(crate) const RETIRED_LOGS: Self = Self(24);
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
    pub(crate) destination: Destination,
    pub(crate) method: Method,
    pub(crate) body: Bytes,
    /// The newest epoch whose confirmers the sender has verified. The router sets it.
    pub(crate) verified_epoch: u64,
}

/// A link that a request has crossed, as its receiver saw it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// The key of the link's peer.
    pub key: PublicKey,
    /// The receiver's id of the link.
    pub link_id: u64,
}

/// Where a response goes.
#[derive(Clone, Debug)]
pub(crate) struct ReturnAddress {
    pub request_hash: Hash,
    /// From the sender on. It is empty for this node's own request.
    pub path: Vec<Hop>,
    /// The epoch from which the response must prove that its signer is a confirmer, unless the request named a member.
    pub proof_epoch: Option<u64>,
}

/// What a component asks of the router.
#[derive(Debug)]
pub(crate) enum RpcCommand {
    SendRequest(OutgoingCall),
    /// `None` reports a failure.
    SendResponse(ReturnAddress, Option<Bytes>),
}
