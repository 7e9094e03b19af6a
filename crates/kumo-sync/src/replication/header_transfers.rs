//! Keeps repeated proposals and promises from filling a link.
//!
//! The state machine repeats a message until it is answered. One with large checkpoint headers can take longer to
//! send than any timeout, so its copies are dropped while the first is in transit.

use std::{collections::BTreeMap, time::Duration};

use super::Peers;
use crate::topology::{Lane, LinkId};
use kumo_chain::Ballot;
use kumo_confirm::Body;
use kumo_log::{Hash, PublicKey};

/// Copies of a smaller message cost little.
const MIN_TRACKED_BYTES: usize = 2 << 10;
/// The time from leaving the queue until the answer to a message is overdue.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// A message that leaves the queue more slowly than this counts as lost.
const MIN_BYTES_PER_SECOND: u64 = 1000;

/// The recipient, whether the message is a promise, and the hash of its first checkpoint.
type TransferKey = (PublicKey, bool, Hash);

struct Transfer {
    ballot: Ballot,
    /// Each link that carries the message, and the bulk offset at which it has left the queue.
    links: Vec<(LinkId, u64)>,
    /// When it was last known to be queued.
    queued_at: Duration,
    expires_at: Duration,
}

/// The large confirmer messages that are still on their way.
#[derive(Default)]
pub struct HeaderTransfers(BTreeMap<TransferKey, Transfer>);

impl HeaderTransfers {
    /// Whether `recipient` is still being sent the checkpoints of `body`, or has had no time to answer.
    pub fn is_in_transit(
        &mut self,
        now: Duration,
        peers: &Peers,
        recipient: PublicKey,
        body: &Body,
    ) -> bool {
        let Some((key, ballot)) = identify_transfer(recipient, body) else {
            return false;
        };
        let Some(transfer) = self
            .0
            .get_mut(&key)
            .filter(|transfer| now < transfer.expires_at)
        else {
            return false;
        };
        if transfer.is_queued(peers) {
            transfer.queued_at = now;
            return true;
        }
        transfer.ballot == ballot
            && now < transfer.queued_at + ANSWER_TIMEOUT
            && transfer
                .links
                .iter()
                .any(|(link, _)| peers.get(*link).is_some())
    }

    /// Records that `body` has just been queued on `links`, as a message of `byte_count` bytes in `lane`.
    pub fn record_message(
        &mut self,
        now: Duration,
        peers: &Peers,
        recipient: PublicKey,
        body: &Body,
        (lane, byte_count): (Lane, usize),
        links: &[LinkId],
    ) {
        let Some((key, ballot)) =
            identify_transfer(recipient, body).filter(|_| byte_count >= MIN_TRACKED_BYTES)
        else {
            return;
        };
        self.0.retain(|_, transfer| {
            now < transfer.expires_at
                && (now < transfer.queued_at + ANSWER_TIMEOUT || transfer.is_queued(peers))
        });
        let get_offsets = |link: &LinkId| {
            let peer = peers.get(*link).filter(|_| lane == Lane::Bulk);
            peer.map_or(0..0, |peer| peer.get_queued_offsets())
        };
        let queued_bytes = links
            .iter()
            .map(get_offsets)
            .map(|offsets| offsets.end - offsets.start);
        let max_duration =
            Duration::from_secs(queued_bytes.max().unwrap_or(0) / MIN_BYTES_PER_SECOND);
        let transfer = Transfer {
            ballot,
            links: links
                .iter()
                .map(|link| (*link, get_offsets(link).end))
                .collect(),
            queued_at: now,
            expires_at: now + max_duration + ANSWER_TIMEOUT,
        };
        self.0.insert(key, transfer);
    }
}

impl Transfer {
    fn is_queued(&self, peers: &Peers) -> bool {
        (self.links.iter()).any(|(link, end)| {
            peers
                .get(*link)
                .is_some_and(|peer| peer.get_queued_offsets().start < *end)
        })
    }
}

fn identify_transfer(recipient: PublicKey, body: &Body) -> Option<(TransferKey, Ballot)> {
    let (Body::Promise {
        ballot,
        checkpoints,
        ..
    }
    | Body::Propose {
        ballot,
        checkpoints,
        ..
    }) = body
    else {
        return None;
    };
    let is_promise = matches!(body, Body::Promise { .. });
    Some((
        (recipient, is_promise, checkpoints.first()?.hash()),
        *ballot,
    ))
}
