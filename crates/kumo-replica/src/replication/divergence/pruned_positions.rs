//! Has a confirmer compare a peer's last checkpoint, if this node has pruned it and it has no term.
//!
//! The peer's runs without a term name no chain, so they are refused meanwhile.

use std::{collections::BTreeMap, time::Duration};

use kumo_log::Hash;
use kumo_sync::{
    replication::{ChainRelation, Peers},
    topology::LinkId,
};
use serde::{Deserialize, Serialize};

use super::Position;
use crate::{
    context::Context,
    rpc::{Call, Destination, Method, RpcRequest, send_request},
};

const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// A confirmer of release 0.3.0 refuses every request. After this many refusals, the peer's runs are accepted.
const MAX_REFUSAL_COUNT: u32 = 3;

/// Asks whether the confirmer's chain has this checkpoint. The response is `None` if its history lacks `index`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CheckpointRequest {
    index: u64,
    hash: Hash,
}

impl RpcRequest for CheckpointRequest {
    const METHOD: Method = Method::CHECKPOINT_COMPARISON;
    type Response = Option<bool>;
}

pub(crate) fn answer_checkpoint_request(call: Call<CheckpointRequest>, context: &mut Context) {
    let own_hash = context.storage.find_checkpoint_hash(call.request.index);
    let is_shared = own_hash.map(|hash| hash == call.request.hash);
    call.responder.send_response(&mut context.env, &is_shared);
}

struct Comparison {
    request: CheckpointRequest,
    request_at: Duration,
    refusal_count: u32,
}

#[derive(Default)]
pub(crate) struct PrunedPositions(BTreeMap<LinkId, Comparison>);

impl PrunedPositions {
    pub(super) fn add_position(&mut self, peers: &mut Peers, link: LinkId, position: &Position) {
        let comparison = Comparison {
            request: CheckpointRequest {
                index: position.index,
                hash: position.hash,
            },
            request_at: Duration::ZERO,
            refusal_count: 0,
        };
        self.0.insert(link, comparison);
        peers.set_awaits_comparison(link, true);
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub(super) fn advance(&mut self, Context { peers, env, .. }: &mut Context) {
        if peers.local_status().quorum_distance.is_none() {
            return;
        }
        for comparison in self.0.values_mut() {
            if env.is_due(comparison.request_at) {
                comparison.request_at = env.now() + REQUEST_INTERVAL;
                env.wake_at(comparison.request_at);
                send_request(env, Destination::NearestConfirmer, &comparison.request);
            }
        }
    }

    pub fn handle_response(
        &mut self,
        (request, is_shared): (CheckpointRequest, Option<bool>),
        peers: &mut Peers,
    ) {
        for (link, _) in (self.0).extract_if(.., |_, comparison| comparison.request == request) {
            peers.set_awaits_comparison(link, false);
            if is_shared == Some(false) {
                peers.set_chain_relation(link, ChainRelation::Diverged);
            }
        }
    }

    pub fn handle_failure(&mut self, request: CheckpointRequest, peers: &mut Peers) {
        let is_exhausted = |_: &LinkId, comparison: &mut Comparison| {
            comparison.refusal_count += u32::from(comparison.request == request);
            comparison.refusal_count >= MAX_REFUSAL_COUNT
        };
        for (link, _) in self.0.extract_if(.., is_exhausted) {
            peers.set_awaits_comparison(link, false);
        }
    }
}
