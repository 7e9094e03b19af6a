//! The untyped form of the requests and responses that components hand to the [RPC router](crate::rpc).

use bytes::Bytes;
use kumo_log::Hash;
use kumo_sync::rpc::{Hop, OutgoingCall};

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
