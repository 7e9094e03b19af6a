//! When a confirmer without a majority appends an anchor.

use std::time::Duration;

use kumo_log::{Payload, codec};

use crate::{Replica, writes::OwnLog};

/// How long a confirmer must have had no majority before it anchors.
const OUTAGE_DELAY: Duration = Duration::from_secs(2);
/// How long work is gathered for one anchor: the least, the addition per member and the most.
const MIN_INTERVAL: Duration = Duration::from_millis(40);
const INTERVAL_PER_MEMBER: Duration = Duration::from_micros(800);
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// The number of unanchored entries that waits for [`MIN_INTERVAL`] only.
const BULK_ENTRY_COUNT: u64 = 1024;
/// How much longer a confirmer waits for each linked confirmer with a lower key, so that one anchors
/// at a time.
const RANK_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Anchoring {
    quorum_seen_at: Duration,
    /// Since when unanchored work has been held with no new anchor.
    waiting_since: Option<Duration>,
    anchored_count: u64,
}

impl Anchoring {
    pub fn new(now: Duration) -> Self {
        Self {
            quorum_seen_at: now,
            waiting_since: None,
            anchored_count: 0,
        }
    }
}

impl Replica {
    pub(crate) fn advance_anchoring(&mut self) {
        let Some(graph) = self.storage.graph() else {
            return;
        };
        let (now, counts) = (self.now(), graph.counts());
        let member_count = graph.chain().membership().member_count() as u32;
        let anchored_count = counts.held - counts.unanchored;
        if std::mem::replace(&mut self.anchoring.anchored_count, anchored_count) != anchored_count {
            self.anchoring.waiting_since = None;
        }
        if self.is_confirming() || !self.confirmation.is_confirmer() {
            self.anchoring.quorum_seen_at = now;
        }
        // A confirmer that is behind would anchor work that may be confirmed already.
        let is_behind = !self.readiness.has_view();
        if counts.unanchored == 0 || self.anchoring.quorum_seen_at == now || is_behind {
            self.anchoring.waiting_since = None;
            return;
        }
        let is_earlier = |key| key < self.key && self.is_confirmer_key(&key);
        let rank = self
            .peers
            .iter()
            .filter(|(_, peer)| is_earlier(peer.key))
            .count() as u32;
        let interval = match counts.unanchored {
            BULK_ENTRY_COUNT.. => MIN_INTERVAL,
            _ => (MIN_INTERVAL + INTERVAL_PER_MEMBER * member_count).min(MAX_INTERVAL),
        };
        let waiting_since = *self.anchoring.waiting_since.get_or_insert(now);
        let first_at = (waiting_since + interval).max(self.anchoring.quorum_seen_at + OUTAGE_DELAY);
        if self.is_due(first_at + RANK_DELAY * rank) {
            self.anchoring.waiting_since = Some(now);
            self.write_anchor();
            self.wake_at(now + interval);
        }
    }

    fn write_anchor(&mut self) {
        let own_log = self.get_appendable_writer(OwnLog::Control).head().log;
        let Some((anchor, heads)) = self
            .storage
            .graph()
            .and_then(|graph| graph.build_anchor(own_log))
        else {
            return;
        };
        match self.write_control_entry(&heads, Payload::Anchor(&codec::encode(&anchor))) {
            Ok(_) => self.counters.anchor_count += 1,
            Err(error) => tracing::warn!("cannot write an anchor: {error}"),
        }
    }
}
