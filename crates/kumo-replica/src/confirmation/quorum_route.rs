//! Decides whether a node reports the quorum that its route announces.
//!
//! After a majority is lost, its last announcements can circulate on a cycle of links, with a distance that grows on
//! each link. So a route that is longer than the previous one counts only once a confirmer has answered through it.

use std::time::Duration;

use kumo_sync::replication::Peers;
use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    rpc::{Call, Destination, Method, RpcRequest, send_request},
};

/// The distance of a device behind its site's relay. A new process accepts a route of this length at once.
const INITIAL_DISTANCE: u8 = 2;
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Asks the first confirmer on a route with this distance whether it reports a quorum.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct QuorumRouteRequest(u8);

impl RpcRequest for QuorumRouteRequest {
    const METHOD: Method = Method::QUORUM_ROUTE;
    type Response = bool;
}

pub(crate) struct QuorumRoute {
    /// The longest route that counts.
    max_distance: u8,
    request_at: Duration,
}

impl Default for QuorumRoute {
    fn default() -> Self {
        Self {
            max_distance: INITIAL_DISTANCE,
            request_at: Duration::ZERO,
        }
    }
}

impl QuorumRoute {
    pub fn has_quorum(&self, peers: &Peers) -> bool {
        (peers.local_status().quorum_distance).is_some_and(|distance| distance <= self.max_distance)
    }

    pub fn advance(&mut self, Context { peers, env, .. }: &mut Context) {
        let Some(distance) = peers.local_status().quorum_distance else {
            return;
        };
        if distance <= self.max_distance {
            self.max_distance = distance;
        } else if let Some(link) = peers.route()
            && env.is_due(self.request_at)
        {
            self.request_at = env.now() + REQUEST_INTERVAL;
            env.wake_at(self.request_at);
            let destination = Destination::ConfirmerBehind(link);
            send_request(env, destination, &QuorumRouteRequest(distance));
        }
    }

    pub fn answer_request(&self, call: Call<QuorumRouteRequest>, context: &mut Context) {
        (call.responder).send_response(&mut context.env, &self.has_quorum(&context.peers));
    }

    pub fn handle_response(
        &mut self,
        (QuorumRouteRequest(distance), has_quorum): (QuorumRouteRequest, bool),
        peers: &Peers,
    ) {
        if has_quorum && peers.local_status().quorum_distance == Some(distance) {
            self.max_distance = distance;
        }
    }
}
