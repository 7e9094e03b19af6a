//! Sends fresh writes on the control lane while a backlog fills the bulk lane of an uplink.
//!
//! Queued bulk data cannot be overtaken within its lane, and takes seconds there. See `journal/merge/hidden-backlogs.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use kumo_log::LogId;

use super::{EntryExchange, LocalLogs, session::is_fresh_range};
use crate::{
    replication::{Message, Peer, Peers},
    topology::{Lane, LinkId, LinkKind},
};

/// The control lane has no flow control, so fresh writes may use the link's rate divided by this, over one second.
const RATE_DIVISOR: u64 = 2;
/// The budget is within these bytes per second. It is the least until the rate is known.
const BUDGET_BYTES: Range<u64> = 1 << 10..16 << 10;
/// The entry bytes after which a message gets no further run.
const MAX_MESSAGE_ENTRY_BYTES: usize = 1 << 10;
/// How long the receiver may take to decode a batch that has left the queue. Until then, a later entry of one of its logs
/// would arrive after a gap.
const DECODING_DELAY: Duration = Duration::from_millis(200);

/// How far the last bulk batch of a log has got.
#[derive(Clone, Copy, Debug)]
enum BulkState {
    Encoding,
    /// It ends at this offset among the link's bulk bytes.
    Queued(u64),
    /// It is on its way until this time.
    Sent(Duration),
}

/// The state of one link.
#[derive(Debug, Default)]
pub(super) struct FreshWrites {
    /// The logs whose pending entries were pushed as they were written, and are no part of a backlog.
    logs: BTreeSet<LogId>,
    bulk_states: BTreeMap<LogId, BulkState>,
    /// When the bytes that were sent so far have been paid for by the budget.
    paid_at: Duration,
}

impl FreshWrites {
    /// Records a push to `log`, before it is added to `pending`.
    pub fn record_push(&mut self, log: LogId, pending: &BTreeMap<LogId, Range<u64>>) {
        if !pending.contains_key(&log) {
            self.logs.insert(log);
        }
    }

    /// Records that a bulk batch has entries of `logs`.
    pub fn record_bulk_batch(&mut self, logs: impl Iterator<Item = LogId>) {
        self.bulk_states
            .extend(logs.map(|log| (log, BulkState::Encoding)));
    }

    /// Whether the pending entries of `log` wait for the control lane.
    pub fn has_log(&self, log: &LogId) -> bool {
        self.logs.contains(log)
    }

    /// Forgets the bulk batches that have arrived. Returns when the next one that a fresh write waits for does.
    fn update_bulk_states(&mut self, now: Duration, peer: &Peer, is_encoding: bool) -> Duration {
        let (offsets, mut deadline) = (peer.get_queued_offsets(), Duration::MAX);
        self.bulk_states.retain(|log, state| {
            if let (BulkState::Encoding, false) = (*state, is_encoding) {
                *state = BulkState::Queued(offsets.end);
            }
            if matches!(*state, BulkState::Queued(end) if end <= offsets.start) {
                *state = BulkState::Sent(now + DECODING_DELAY);
            }
            let BulkState::Sent(time) = *state else {
                return true;
            };
            if now < time && self.logs.contains(log) {
                deadline = deadline.min(time);
            }
            now < time
        });
        deadline
    }

    /// Takes `byte_count` bytes from the budget of a link with `rate`, if it has them.
    fn spend_budget(&mut self, now: Duration, rate: Option<u64>, byte_count: usize) -> bool {
        let budget = (rate.unwrap_or(0) / RATE_DIVISOR).clamp(BUDGET_BYTES.start, BUDGET_BYTES.end);
        let cost = Duration::from_secs_f64(byte_count as f64 / budget as f64);
        let paid_at = self.paid_at.max(now) + cost;
        let is_covered = paid_at <= now + Duration::from_secs(1);
        if is_covered {
            self.paid_at = paid_at;
        }
        is_covered
    }
}

impl EntryExchange {
    /// Sends the fresh writes that would wait on the bulk lane of `link`, or leaves them to it. Returns when to call again.
    pub(super) fn send_fresh_writes(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        link: LinkId,
        local: &mut impl LocalLogs,
    ) -> Duration {
        let (Some(session), Some(peer)) = (self.sessions.get_mut(&link), peers.get(link)) else {
            return Duration::MAX;
        };
        let (fresh, pending) = (&mut session.fresh_writes, &mut session.pending);
        fresh
            .logs
            .retain(|log| pending.get(log).is_some_and(is_fresh_range));
        let is_encoding = session.upload.is_encoding();
        let deadline = fresh.update_bulk_states(now, peer, is_encoding);
        let has_backlog = is_encoding || !peer.is_drained() || pending.len() > fresh.logs.len();
        let is_slow_relay =
            peer.kind != LinkKind::Mesh && peers.is_upward(link) && peer.estimate.is_slow();
        if !has_backlog || !(session.is_uplink || is_slow_relay) {
            fresh.logs.clear();
            return Duration::MAX;
        }
        let rate = peer.estimate.send_rate();
        let ready_logs = (fresh.logs).extract_if(.., |log| !fresh.bulk_states.contains_key(log));
        let mut ready =
            BTreeMap::from_iter(ready_logs.filter_map(|log| pending.remove_entry(&log)));
        while !ready.is_empty() {
            let mut rest = ready.clone();
            let Some(batch) = local.take_batch(&mut rest, MAX_MESSAGE_ENTRY_BYTES) else {
                ready.clear();
                break;
            };
            if !fresh.spend_budget(now, rate, batch.len()) {
                break;
            }
            peers.send_encoded(link, Lane::Control, Message::Batch(batch).encode());
            let before = std::mem::replace(&mut ready, rest);
            if session.is_uplink {
                self.uploaded_lengths.record_batch(before, &ready);
            }
        }
        pending.append(&mut ready);
        deadline
    }
}
