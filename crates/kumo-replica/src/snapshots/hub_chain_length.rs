//! Asks a hub for its checkpoint count, if this node has no view and its relay is not ready.
//!
//! A relay that is too old for the rules never becomes ready after a restart, so its count proves nothing. The query
//! travels as an outcome request, which the relays of every release forward.

use std::time::Duration;

use kumo_log::{LogId, codec};
use kumo_sync::{
    replication::{LogRange, Peers},
    snapshot::{SnapshotMessage, send_message},
    topology::LinkKind,
};
use rand::RngExt;

use crate::context::environment::Environment;

/// The delay before each request. Most relays become ready before the first.
const REQUEST_INTERVAL: Duration = Duration::from_secs(3);
/// Starts the log id of a request. The rest is a nonce.
const LOG_PREFIX: &[u8] = b"chainlen";

#[derive(Default)]
pub(crate) struct HubChainLength {
    request_at: Option<Duration>,
    request_id: Option<LogId>,
    checkpoint_count: Option<u64>,
}

/// Returns the id of the request, if `ranges` ask for the checkpoint count.
pub(super) fn parse_length_request(ranges: &[LogRange]) -> Option<LogId> {
    (ranges.first().map(|range| range.log)).filter(|log| log.0.starts_with(LOG_PREFIX))
}

/// The reply starts with an outcome range of an impossible length, after which a relay decodes nothing. The 1 is the format version.
pub(super) fn encode_length_reply(request_id: LogId, checkpoint_count: u64) -> Vec<u8> {
    codec::encode(&(request_id, 1_u64, u64::MAX, checkpoint_count))
}

impl HubChainLength {
    /// Returns the count that a ready hub has reported to this process, or requests it if that is due.
    pub fn poll_checkpoint_count(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
    ) -> Option<u64> {
        let relay = peers.iter().find(|(_, peer)| {
            peer.kind == LinkKind::Upstream
                && (peer.status)
                    .is_some_and(|status| status.is_catching_up && status.quorum_distance > Some(0))
        });
        let (Some((link, _)), None) = (relay, self.checkpoint_count) else {
            return self.checkpoint_count;
        };
        let next_request_at = env.now() + REQUEST_INTERVAL;
        if env.is_due(*self.request_at.get_or_insert(next_request_at)) {
            env.wake_at(*self.request_at.insert(next_request_at));
            let log = *self.request_id.get_or_insert_with(|| {
                let mut log = LogId(env.random().random());
                log.0[..LOG_PREFIX.len()].copy_from_slice(LOG_PREFIX);
                log
            });
            let request = SnapshotMessage::OutcomeRequest {
                return_path: Vec::new(),
                ranges: vec![LogRange { log, indexes: 0..1 }],
            };
            send_message(peers, link, request);
        }
        None
    }

    /// Returns whether `bytes`, which a confirmer signed, answer this node's request.
    pub fn handle_reply(&mut self, bytes: &[u8]) -> bool {
        match codec::decode("chain length", bytes) {
            Ok((log, 1_u64, u64::MAX, count)) if Some(log) == self.request_id => {
                self.checkpoint_count.get_or_insert(count);
                true
            }
            _ => false,
        }
    }
}
