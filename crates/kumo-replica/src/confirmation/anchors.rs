//! When a confirmer without a majority appends an anchor.

use std::time::Duration;

use kumo_log::{Payload, codec};

use crate::{
    context::{
        Context,
        confirmers::{ConfirmerRole, is_linked_to_majority},
        environment::Environment,
        storage::ChainStorage,
    },
    local_log::{
        readiness::Readiness,
        writer::{LocalWriter, OwnLog},
    },
};

/// How long a confirmer must have had no majority before it anchors.
const OUTAGE_DELAY: Duration = Duration::from_secs(2);
/// The same if it lost the majority under load. A busy or paused majority would get the anchored entries too.
const LOADED_OUTAGE_DELAY: Duration = Duration::from_secs(10);
/// The same under load, for as long as it has links to a majority. It starts again when those links open.
const LINKED_OUTAGE_DELAY: Duration = Duration::from_secs(30);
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
    /// Whether the fleet was under load at that time.
    was_loaded: bool,
    majority_linked_at: Option<Duration>,
    /// Until when a confirmer that had its quorum under load expects it back.
    quorum_expected_until: Option<Duration>,
    /// Since when unanchored work has been held with no new anchor.
    waiting_since: Option<Duration>,
    anchored_count: u64,
}

impl Anchoring {
    pub fn new(now: Duration) -> Self {
        Self {
            quorum_seen_at: now,
            was_loaded: false,
            majority_linked_at: None,
            quorum_expected_until: None,
            waiting_since: None,
            anchored_count: 0,
        }
    }

    /// From when the lack of a majority counts as an outage. Anchors return credit and send the tail to the camps, so
    /// they would add to an overload.
    fn compute_outage_time(&self, is_loaded: bool) -> Duration {
        match self.majority_linked_at.filter(|_| is_loaded) {
            Some(linked_at) => linked_at.max(self.quorum_seen_at) + LINKED_OUTAGE_DELAY,
            None if self.was_loaded => self.quorum_seen_at + LOADED_OUTAGE_DELAY,
            None => self.quorum_seen_at + OUTAGE_DELAY,
        }
    }

    /// Whether a lack of the quorum began under load, and is no outage yet.
    pub fn is_quorum_expected(&self, env: &mut Environment) -> bool {
        (self.quorum_expected_until).is_some_and(|time| !env.is_due(time))
    }

    /// `is_loaded` says whether the fleet has a large backlog.
    pub fn advance(
        &mut self,
        role: ConfirmerRole,
        is_loaded: bool,
        context: &mut Context,
        writer: &mut LocalWriter,
        readiness: &Readiness,
    ) {
        let graph = context.storage.graph();
        let (now, counts) = (context.env.now(), graph.counts());
        let member_count = graph.chain().membership().member_count() as u32;
        let anchored_count = counts.held - counts.unanchored;
        if std::mem::replace(&mut self.anchored_count, anchored_count) != anchored_count {
            self.waiting_since = None;
        }
        if role.is_confirming || !role.is_confirmer {
            (self.quorum_seen_at, self.was_loaded) = (now, is_loaded);
        }
        self.majority_linked_at = is_linked_to_majority(&context.storage, &context.peers)
            .then(|| self.majority_linked_at.unwrap_or(now));
        self.quorum_expected_until =
            (role.is_confirmer && self.was_loaded).then(|| self.compute_outage_time(is_loaded));
        // A confirmer that is behind would anchor work that may be confirmed already.
        let is_behind = !readiness.has_view() || context.peers.is_chain_behind();
        if counts.unanchored == 0 || self.quorum_seen_at == now || is_behind {
            self.waiting_since = None;
            return;
        }
        let is_earlier = |key| key < context.env.key() && context.storage.is_confirmer(&key);
        let rank = context
            .peers
            .iter()
            .filter(|(_, peer)| is_earlier(peer.key))
            .count() as u32;
        let interval = match counts.unanchored {
            BULK_ENTRY_COUNT.. => MIN_INTERVAL,
            _ => (MIN_INTERVAL + INTERVAL_PER_MEMBER * member_count).min(MAX_INTERVAL),
        };
        let waiting_since = *self.waiting_since.get_or_insert(now);
        let first_at = (waiting_since + interval).max(self.compute_outage_time(is_loaded));
        if context.env.is_due(first_at + RANK_DELAY * rank) {
            self.waiting_since = Some(now);
            write_anchor(&mut context.storage, writer, &mut context.env);
            context.env.wake_at(now + interval);
        }
    }
}

fn write_anchor(storage: &mut ChainStorage, writer: &mut LocalWriter, env: &mut Environment) {
    let own_log = writer
        .get_appendable_writer(storage, env, OwnLog::Control)
        .head()
        .log;
    let Some((anchor, heads)) = storage.graph().build_anchor(own_log) else {
        return;
    };
    match writer.write_control_entry(
        storage,
        env,
        &heads,
        Payload::Anchor(&codec::encode(&anchor)),
    ) {
        Ok(_) => env.counters_mut().anchor_count += 1,
        Err(error) => tracing::warn!("cannot write an anchor: {error}"),
    }
}
