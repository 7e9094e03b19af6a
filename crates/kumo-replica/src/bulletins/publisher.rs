//! A confirmer's side: what each link has subscribed to, and the rounds in which it signs bulletins.
//!
//! A round reads the view in a job. It decides a bounded number of entries per link, so its cost does not depend on a backlog.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kumo_chain::Role;
use kumo_log::{Head, LogId};
use kumo_sync::{
    bulletin::{Bulletin, BulletinMessage, DecidedRange, Pacer, SignedBulletin, Subscription},
    replication::{Access, LogRange, Peer, Subscriptions, TopicMessage},
    topology::LinkId,
};
use kumo_view::ViewReader;

use super::{
    recipients::store_covered_count,
    restrictions::{RestrictionCursor, Restrictions},
    subscriber::FRESH_ENTRY_COUNT,
};
use crate::{
    context::{
        Context,
        jobs::{ComponentOutput, JobOutput},
    },
    rpc::confirmer_proofs::collect_confirmer_proofs,
};

/// The shortest time between two rounds.
const ROUND_INTERVAL: Duration = Duration::from_millis(25);
/// The same while no decision is due, so that a round only looks for new restrictions.
const SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// A round scans every restriction, so many of them lengthen both intervals.
const INTERVAL_PER_RESTRICTION: Duration = Duration::from_micros(20);
/// A link lags once a checkpoint with its own entries has not left for this long.
const LAG_DELAY: Duration = Duration::from_millis(200);
/// The shortest time between two bulletins on a link for decisions that no client waits for.
const UNAWAITED_INTERVAL: Duration = Duration::from_secs(1);
/// Restrictions that a link has just carried are not repeated for this long, since its relay still passes them on.
const REPEAT_DELAY: Duration = Duration::from_secs(10);
/// The most subscribed ranges of one link. A further one replaces the oldest.
const MAX_RANGE_COUNT: usize = 1024;
/// The most entries that one bulletin decides. They take up to 3 bytes each.
const MAX_ROUND_ENTRY_COUNT: u64 = 1024;
/// Counts a range's header against that limit.
const ENTRIES_PER_HEADER: u64 = 16;

/// A log, and the end of a subscribed range of it.
type RangeKey = (LogId, u64);

struct SubscribedRange {
    /// The first entry that is neither decided nor delivered.
    next_index: u64,
    subscribed_at: Duration,
}

#[derive(Default)]
struct LinkState {
    ranges: BTreeMap<RangeKey, SubscribedRange>,
    cursor: RestrictionCursor,
    /// The checkpoint count after which the link has got or is getting all restrictions, and when it last got some.
    restrictions_start: (u64, Duration),
    /// The epoch and the checkpoint count in the last subscription.
    chain_end: (u64, u64),
    pacer: Pacer,
    lagging_since: Option<Duration>,
    unawaited_at: Duration,
    /// Replaces [`UNAWAITED_INTERVAL`].
    unawaited_interval: Option<Duration>,
}

/// What the job of a round has read from one view.
pub(crate) struct RoundResult {
    /// It has neither restrictions nor decisions.
    header: Bulletin,
    /// `None` if they could not be read.
    restrictions: Option<Arc<Restrictions>>,
    decisions: BTreeMap<LinkId, Vec<DecidedRange>>,
}

#[derive(Default)]
pub(crate) struct Publisher {
    links: BTreeMap<LinkId, LinkState>,
    /// `None` until the first round has read the stored ones.
    restrictions: Option<Arc<Restrictions>>,
    /// The checkpoint count of the last round's view.
    scanned_count: u64,
    is_round_running: bool,
    round_started_at: Duration,
    /// When to look at the links again, unless the view or a subscription changes first.
    check_at: Duration,
    checked_count: u64,
}

impl Publisher {
    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// Gathers the decisions on `link` that no client waits for over `interval`, or over the default.
    pub fn set_unawaited_interval(&mut self, link: LinkId, interval: Option<Duration>) {
        if let Some(state) = self.links.get_mut(&link) {
            state.unawaited_interval = interval;
        }
    }

    /// The restrictions of the last round, and the checkpoint count of its view.
    pub(super) fn get_restrictions(&self) -> Option<(&Restrictions, u64)> {
        Some((self.restrictions.as_deref()?, self.scanned_count))
    }

    pub fn handle_subscription(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscription: &Subscription,
    ) {
        let (now, mut count) = (context.env.now(), subscription.covered_count);
        // The subscriber's bulletins may be of a chain that the confirmers have lost.
        if count > context.storage.checkpoint_count() {
            count = count.min(subscription.checkpoint_count);
        }
        let last_count = (self.restrictions.as_ref()).map_or(u64::MAX, |set| set.get_last_count());
        let state = self.links.entry(link).or_insert_with(|| LinkState {
            cursor: RestrictionCursor::new(count),
            restrictions_start: (count, now),
            ..LinkState::default()
        });
        let (start_count, sent_at) = state.restrictions_start;
        let is_repeat_due =
            state.cursor.covered_count >= last_count && now >= sent_at + REPEAT_DELAY;
        if count < last_count && (count < start_count || is_repeat_due) {
            (state.cursor, state.restrictions_start) =
                (RestrictionCursor::new(count), (count, now));
        }
        state.chain_end = (subscription.epoch, subscription.checkpoint_count);
        for LogRange { log, indexes } in &subscription.ranges {
            state.add_range((*log, indexes.end), indexes.start, now);
        }
        let sender = context.peers.get(link).map(|peer| peer.key);
        if let Some(member) = subscription.origin.map(|(key, _)| key).or(sender) {
            let known_counts = last_count..=self.scanned_count;
            store_covered_count(&mut context.storage, member, count, known_counts);
        }
        self.check_at = now;
    }

    /// Starts a round on the confirmed view `reader` if one is due.
    pub fn advance(
        &mut self,
        context: &mut Context,
        reader: &ViewReader,
        subscriptions: &Subscriptions,
    ) {
        let view_count = reader.chain().checkpoint_count();
        let restriction_count = self.restrictions.as_ref().map_or(0, |set| set.len());
        let scan_end = self.round_started_at + INTERVAL_PER_RESTRICTION * restriction_count as u32;
        if self.is_round_running
            || (view_count == self.checked_count && !context.env.is_due(self.check_at))
            || !context.env.is_due(scan_end + ROUND_INTERVAL)
        {
            return;
        }
        (self.checked_count, self.check_at) = (view_count, Duration::MAX);
        let last_count = self.restrictions.as_ref().map(|set| set.get_last_count());
        let mut due_times = Vec::from_iter(
            (view_count != self.scanned_count || last_count.is_none())
                .then_some(scan_end + SCAN_INTERVAL),
        );
        let mut requests = BTreeMap::new();
        for (&link, state) in &mut self.links {
            if Some(state.cursor.covered_count) < last_count {
                due_times.push(state.pacer.get_send_time(true));
            }
            let is_delivered = |count| has_sent_checkpoints(context, subscriptions, link, count);
            let ranges =
                state.select_ranges(context.env.now(), reader, is_delivered, &mut due_times);
            requests.extend((!ranges.is_empty()).then_some((link, ranges)));
        }
        self.check_at = due_times.into_iter().min().unwrap_or(Duration::MAX);
        if context.env.is_due(self.check_at) {
            self.start_round(context, reader.clone(), requests);
        }
    }

    fn start_round(
        &mut self,
        context: &mut Context,
        reader: ViewReader,
        requests: BTreeMap<LinkId, Vec<LogRange>>,
    ) {
        (self.is_round_running, self.round_started_at) = (true, context.env.now());
        let previous = (self.restrictions)
            .get_or_insert_with(|| Arc::new(Restrictions::read(&context.storage)))
            .clone();
        context.env.start_urgent_job(move || {
            let chain = reader.chain();
            let restrictions = (previous.scan_view(&reader))
                .inspect_err(|error| tracing::warn!("cannot read the urgent rows: {error}"));
            let read_ranges = |ranges: Vec<LogRange>| {
                Vec::from_iter(
                    ranges
                        .iter()
                        .filter_map(|range| read_decisions(&reader, range)),
                )
            };
            JobOutput::Bulletins(ComponentOutput::new(RoundResult {
                header: Bulletin {
                    checkpoint_count: chain.checkpoint_count(),
                    confirmed_length: chain.confirmed_length(),
                    term: chain.last_term(),
                    ..Bulletin::default()
                },
                restrictions: (restrictions.ok()).map(|set| set.map_or(previous, Arc::new)),
                decisions: (requests.into_iter())
                    .map(|(link, ranges)| (link, read_ranges(ranges)))
                    .collect(),
            }))
        });
    }

    pub fn finish_round(&mut self, context: &mut Context, mut result: RoundResult) {
        let now = context.env.now();
        (self.is_round_running, self.check_at) = (false, now);
        let Some(restrictions) = result.restrictions else {
            self.round_started_at = now + UNAWAITED_INTERVAL;
            return;
        };
        let previous = self.restrictions.replace(restrictions.clone());
        if let Some(previous) = previous.filter(|set| !Arc::ptr_eq(set, &restrictions))
            && let Err(error) =
                (context.storage).change_records(restrictions.list_record_changes(&previous))
        {
            tracing::debug!("cannot store when the urgent rows appeared: {error}");
        }
        self.scanned_count = result.header.checkpoint_count;
        for (&link, state) in &mut self.links {
            let decisions = result.decisions.remove(&link);
            if decisions.as_ref().is_some_and(Vec::is_empty) {
                // The view lacks these outcomes until it has fetched them from another confirmer.
                state.pacer.pause_until(now + UNAWAITED_INTERVAL);
            }
            let decisions = decisions.unwrap_or_default();
            let has_restrictions = state.cursor.covered_count < restrictions.get_last_count()
                && state.pacer.get_send_time(true) <= now;
            let is_receiver = |peer: &Peer| {
                peer.access == Access::Member && !peer.is_diverged() && !peer.awaits_comparison
            };
            if !context.peers.get(link).is_some_and(is_receiver) {
                state.pacer.pause_until(now + UNAWAITED_INTERVAL);
            } else if has_restrictions || !decisions.is_empty() {
                let mut bulletin = Bulletin {
                    decisions,
                    ..result.header.clone()
                };
                restrictions.fill_bulletin(&mut bulletin, &mut state.cursor);
                state.send_bulletin(context, link, bulletin);
            }
        }
    }
}

impl LinkState {
    fn add_range(&mut self, key: RangeKey, next_index: u64, subscribed_at: Duration) {
        if self.ranges.len() >= MAX_RANGE_COUNT {
            let oldest = (self.ranges.iter()).min_by_key(|(_, range)| range.subscribed_at);
            let oldest_key = oldest.map(|(key, _)| *key);
            self.ranges.retain(|key, _| Some(*key) != oldest_key);
        }
        let range = self.ranges.entry(key).or_insert(SubscribedRange {
            next_index,
            subscribed_at,
        });
        range.subscribed_at = subscribed_at;
        range.next_index = match key.1 {
            u64::MAX => next_index,
            _ => next_index.min(range.next_index),
        };
    }

    /// Returns the entries to decide now, and adds the times at which some are due to `due_times`.
    fn select_ranges(
        &mut self,
        now: Duration,
        reader: &ViewReader,
        is_delivered: impl Fn(u64) -> bool,
        due_times: &mut Vec<Duration>,
    ) -> Vec<LogRange> {
        let (mut awaited, mut unawaited) = (Vec::new(), Vec::new());
        self.ranges.retain(|&(log, end), range| {
            let state = reader.chain().logs().get(&log);
            if let Some(state) = state.filter(|state| range.next_index < state.length.min(end)) {
                let length = state.length.min(end);
                if end != u64::MAX {
                    let indexes = range.next_index..length;
                    awaited.push(LogRange { log, indexes });
                } else if is_delivered(state.checkpoint_index + 1) {
                    range.next_index = length;
                } else {
                    let start =
                        (range.next_index).max(length.saturating_sub(2 * FRESH_ENTRY_COUNT));
                    let indexes = start..length;
                    unawaited.push(LogRange { log, indexes });
                }
            }
            range.next_index < end
        });
        self.lagging_since = (!unawaited.is_empty()).then(|| self.lagging_since.unwrap_or(now));
        // A large request must not delay a single write.
        awaited.sort_by_key(|range| range.indexes.end - range.indexes.start);
        let awaited_time = (awaited.first()).map(|range| {
            let is_urgent = range.indexes.end - range.indexes.start <= FRESH_ENTRY_COUNT;
            self.pacer.get_send_time(is_urgent)
        });
        let unawaited_time = (self.lagging_since).map(|since| {
            (since + LAG_DELAY)
                .max(self.unawaited_at)
                .max(self.pacer.get_send_time(false))
        });
        due_times.extend(awaited_time.into_iter().chain(unawaited_time));
        let is_due = |time: Option<Duration>| time.is_some_and(|time| time <= now);
        let is_idle = self.pacer.get_send_time(false) <= now;
        awaited.retain(|range| {
            is_due(awaited_time)
                && (is_idle || range.indexes.end - range.indexes.start <= FRESH_ENTRY_COUNT)
        });
        if is_due(unawaited_time) {
            self.unawaited_at = now + self.unawaited_interval.unwrap_or(UNAWAITED_INTERVAL);
            unawaited.sort_by_key(|range| range.indexes.end - range.indexes.start);
            awaited.extend(unawaited);
        }
        limit_ranges(awaited)
    }

    fn send_bulletin(&mut self, context: &mut Context, link: LinkId, bulletin: Bulletin) {
        let Context {
            storage,
            peers,
            env,
        } = context;
        for decided in &bulletin.decisions {
            let end = decided.start + decided.count_entries();
            for (key, range) in (self.ranges).range_mut((decided.log, 0)..=(decided.log, u64::MAX))
            {
                // A standing range skips all but its last entries.
                let is_last = key.1 == u64::MAX && end == decided.log_length;
                let has_skipped = is_last && decided.count_entries() >= 2 * FRESH_ENTRY_COUNT;
                if decided.start <= range.next_index || has_skipped {
                    range.next_index = range.next_index.max(end);
                }
            }
        }
        if bulletin.has_restrictions() {
            self.restrictions_start.1 = env.now();
        }
        let (epoch, checkpoint_count) = self.chain_end;
        let roles = (storage.chain().membership()).get_roles_at(&env.key(), checkpoint_count);
        let proofs = match roles.contains(Role::Confirmer) {
            true => Vec::new(),
            false => collect_confirmer_proofs(storage, epoch),
        };
        let signed = SignedBulletin::sign(env.keypair(), &env.database(), bulletin, proofs);
        self.cursor.record_bulletin(&signed);
        let message = BulletinMessage::Bulletin(Box::new(signed)).to_message();
        let bytes = message.encode();
        if let Some(peer) = peers.get(link) {
            (self.pacer).record_sent(env.now(), bytes.len(), peer.estimate.estimate_uplink_rate());
        }
        env.counters_mut().bulletin_bytes += bytes.len() as u64;
        peers.send_encoded(link, message.lane(), bytes);
    }
}

/// Whether the first `checkpoint_count` checkpoints have left on `link`. Otherwise it lags, whatever the cause.
fn has_sent_checkpoints(
    context: &Context,
    subscriptions: &Subscriptions,
    link: LinkId,
    checkpoint_count: u64,
) -> bool {
    context.peers.get(link).is_some_and(|peer| {
        peer.is_drained() && subscriptions.get_replayed_count(link, peer) >= Some(checkpoint_count)
    })
}

/// The first entries of `ranges` that fit one bulletin.
fn limit_ranges(ranges: Vec<LogRange>) -> Vec<LogRange> {
    let mut remaining_count = MAX_ROUND_ENTRY_COUNT;
    let limit = |LogRange { log, indexes }| {
        remaining_count = remaining_count.saturating_sub(ENTRIES_PER_HEADER);
        let count = (indexes.end - indexes.start).min(remaining_count);
        remaining_count -= count;
        let indexes = indexes.start..indexes.start + count;
        (count > 0).then_some(LogRange { log, indexes })
    };
    ranges.into_iter().map_while(limit).collect()
}

/// Reads the results of `range`, unless a snapshot has skipped them.
fn read_decisions(
    reader: &ViewReader,
    LogRange { log, indexes }: &LogRange,
) -> Option<DecidedRange> {
    let (log, state) = (*log, reader.chain().logs().get(log)?);
    let outcomes = reader.read_outcomes(log, indexes.clone()).ok()?;
    let length = state.length;
    Some(DecidedRange::new(
        indexes.start,
        (Head { log, length }, state.hash),
        outcomes.iter().map(|item| (item.position, item.outcome.0)),
    ))
}
