//! Asks a hub for its checkpoint count, if this node has no view and its relay is not ready, or if it was restored.
//!
//! A relay that is too old for the rules never becomes ready after a restart, so its count proves nothing.

use std::time::Duration;

use kumo_sync::{replication::Peers, topology::LinkKind};

use crate::{
    context::environment::Environment,
    rpc::{
        Destination,
        ping::{PingRequest, PingResponse},
        send_request,
    },
};

/// The delay before each request. Most relays become ready before the first.
const REQUEST_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct HubChainLength {
    request_at: Option<Duration>,
    checkpoint_count: Option<u64>,
}

impl HubChainLength {
    /// Returns the count that a ready hub has reported to this process, or requests it if that is due.
    pub fn poll_checkpoint_count(
        &mut self,
        peers: &Peers,
        env: &mut Environment,
        is_restored: bool,
    ) -> Option<u64> {
        let has_unready_relay = peers.iter().any(|(_, peer)| {
            peer.kind == LinkKind::Upstream
                && (peer.status)
                    .is_some_and(|status| status.is_catching_up && status.quorum_distance > Some(0))
        });
        let next_request_at = env.now() + REQUEST_INTERVAL;
        if (has_unready_relay || (is_restored && peers.local_status().quorum_distance.is_some()))
            && self.checkpoint_count.is_none()
            && env.is_due(*self.request_at.get_or_insert(next_request_at))
        {
            env.wake_at(*self.request_at.insert(next_request_at));
            send_request(env, Destination::NearestConfirmer, &PingRequest);
        }
        self.checkpoint_count
    }

    pub fn handle_response(&mut self, (_, response): (PingRequest, PingResponse)) {
        if !response.is_catching_up {
            self.checkpoint_count
                .get_or_insert(response.checkpoint_count);
        }
    }
}
