//! Streaming certified checkpoints to subscribers.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use kumo_chain::{ChainState, Checkpoint, LogUpdate};
use kumo_log::pack;
use kumo_store::{HistoryRecord, StoreError};
use kumo_sync::{
    replication::{
        CheckpointItem, EntryExchange, Message, Peer, Peers, Subscriber, Subscriptions,
        checkpoint_limits::MessageCost,
        coded_fanout::{CodedFanout, FanoutResult, NextMessage},
        follow_pacer::{ChainGrowth, FollowPacer},
        stored_logs::StoredLogs,
        uncertified_chain::UncertifiedEnd,
    },
    topology::{Lane, LinkId, LinkKind},
};

use super::merged_streams::MergedStreams;
use crate::{
    context::{
        Context, confirmers::ConfirmerRole, environment::Environment, storage::ChainStorage,
    },
    replication::message_jobs::ReplicationJobOutput,
};

/// The bytes from which a message takes no further checkpoint.
pub(crate) const MESSAGE_BYTES: usize = 192 << 10;
/// The same for the first message on a link.
const FIRST_MESSAGE_BYTES: usize = 4 << 10;
/// The most checkpoints that are searched for the first certificate of a merged message.
const MAX_UNCERTIFIED_MERGED_COUNT: usize = 256;
/// A subscriber that lacks this many entries outside the shared coded stream gets them merged.
const MIN_MERGED_REPLAY_ENTRIES: u64 = 16_384;
/// From this backlog on, slow links soon get steps. Until then they get packs, since an encoder for each took four cores.
const MIN_LARGE_MERGE_BACKLOG: u64 = 2 << 20;
/// The smallest pack from which it pays to remove the entries that the subscriber stores.
const MIN_PARTIAL_PACK_BYTES: usize = 8 << 10;
/// The fewest entries that a subscriber must store for packs to be decoded in search of them.
const MIN_OMITTED_ENTRIES: u64 = 64;
/// Every message costs its receiver a certificate check and wakes each of its threads. Small checkpoints
/// are therefore gathered for this long per member, unless the subscriber waits for one of them.
const PACING_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_PACING: Duration = Duration::from_millis(500);
/// The number of gathered entries that is sent at once.
const MAX_PACED_ENTRIES: u64 = 256;
/// The delay before history that could not be read is tried again.
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A checkpoint is coded if it has this share of the entries of the smallest job.
const CODED_CHECKPOINT_DIVISOR: u64 = 4;
/// Downlinks are congested once subscribers lag by this many times the entries of the smallest job.
const CONGESTED_LAG_RATIO: u64 = 4;
/// Confirming more entries per second fills most of a satellite downlink with packs, so the excess counts as lag.
const MAX_PACK_ENTRY_RATE: f64 = 16_000.0;
/// After a congestion, large checkpoints are coded until none has followed for this long.
const CONGESTION_DURATION: Duration = Duration::from_secs(2);
/// A checkpoint with the reconciles of a merge is coded from this size on.
const MIN_CODED_RECONCILE_BYTES: u64 = 4 << 10;
/// A subscriber that awaits this many confirmed entries gets partial packs, unless it lacks as many others.
const MIN_UPLOADER_ENTRIES: u64 = 1024;
/// For how long a subscriber gets packs after it has asked for them. Each request multiplies that by 4, because
/// the first may follow only a short load on its processor.
const PACK_PREFERENCE_DURATIONS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(600);
/// Converts the bytes in a send queue to entries.
const TYPICAL_ENTRY_BYTES: usize = 8;

/// The subscribers that get a snapshot instead of their next checkpoints. While a link waits for no chunk, it has the
/// snapshot's checkpoint count, from which it gets checkpoints meanwhile.
pub(crate) type PausedLinks = BTreeMap<LinkId, Option<u64>>;

#[derive(Default)]
pub(crate) struct CheckpointSupply {
    fanout: CodedFanout,
    pub merged_streams: MergedStreams,
    /// The index of the first checkpoint for which coding has not been decided.
    next_index: u64,
    congested_until: Duration,
    /// Until when further reconciles continue the coded stream of the last ones.
    reconcile_stream_end: Duration,
    rate_excess: RateExcess,
    paused_links: PausedLinks,
    /// The last period in which each of these subscribers gets no coded checkpoints.
    pack_periods: BTreeMap<LinkId, Range<Duration>>,
    /// See [`Self::has_other_backlog`].
    other_backlog_ends: BTreeMap<LinkId, Duration>,
    /// The checkpoint index from which the next subscription on each of these links is served.
    resume_indexes: BTreeMap<LinkId, u64>,
    pacer: FollowPacer,
    /// The checkpoint count and the confirmed length that `pacer` was last told of.
    paced_size: (u64, u64),
    /// For each uplink whose message is being prepared, the checkpoint count that was due when that began.
    paced_indexes: BTreeMap<LinkId, u64>,
    /// The checkpoint count after the last change of the membership or reconcile of a merge, which are never paced.
    urgent_count: u64,
}

/// The recently confirmed entries beyond [`MAX_PACK_ENTRY_RATE`]. Unlike a subscriber's lag, it does not fall when
/// coding starts, and it is the same on every confirmer.
#[derive(Default)]
struct RateExcess {
    /// The confirmed length that the rate allows at `updated_at`.
    allowed_length: u64,
    updated_at: Duration,
}

impl RateExcess {
    /// Returns the excess, up to `max_count`, when the chain has grown to `confirmed_length`.
    fn record_length(&mut self, now: Duration, confirmed_length: u64, max_count: u64) -> u64 {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        let allowed_length = match self.allowed_length {
            0 => confirmed_length,
            length => length + (elapsed.as_secs_f64() * MAX_PACK_ENTRY_RATE) as u64,
        };
        let excess_count = confirmed_length
            .saturating_sub(allowed_length)
            .min(max_count);
        self.allowed_length = confirmed_length - excess_count;
        excess_count
    }
}

/// An encoded message of checkpoints.
#[derive(Clone)]
pub(crate) struct EncodedCheckpoints {
    bytes: Bytes,
    pub checkpoint_count: u64,
    /// The confirmed length after the last one.
    confirmed_length: u64,
}

impl EncodedCheckpoints {
    pub fn new(
        items: Vec<CheckpointItem>,
        create_message: impl FnOnce(Vec<CheckpointItem>) -> Message,
    ) -> Option<Self> {
        Some(Self {
            checkpoint_count: items.len() as u64,
            confirmed_length: items.last()?.checkpoint.confirmed_length,
            bytes: create_message(items).encode(),
        })
    }
}

/// How a subscriber's next checkpoints are sent.
enum Delivery {
    Later,
    Encoded(EncodedCheckpoints),
    /// Up to `end_index`. With `is_partial`, packs may omit the entries that the subscriber stores.
    Packs {
        end_index: u64,
        is_partial: bool,
    },
}

impl CheckpointSupply {
    pub fn handle_subscribe(&mut self, subscriptions: &mut Subscriptions, link: LinkId) {
        self.fanout.handle_subscribe(link);
        self.merged_streams.remove_link(link);
        if let Some(index) = self.resume_indexes.remove(&link) {
            subscriptions.resume_subscriber(link, index);
        }
    }

    /// Records how far the peer of `link` holds this node's chain without a certificate.
    pub fn handle_uncertified_end(
        &mut self,
        storage: &ChainStorage,
        link: LinkId,
        UncertifiedEnd { index, hash }: UncertifiedEnd,
    ) {
        if index < storage.checkpoint_count() && storage.find_checkpoint_hash(index) == Some(hash) {
            // The last checkpoint is always sent, for its certificate.
            let next_index = (index + 1).min(storage.checkpoint_count() - 1);
            self.resume_indexes.insert(link, next_index);
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.fanout.remove_link(link);
        self.merged_streams.remove_link(link);
        self.paused_links.remove(&link);
        self.pack_periods.remove(&link);
        self.other_backlog_ends.remove(&link);
        self.resume_indexes.remove(&link);
        self.pacer.remove_link(link);
        self.paced_indexes.remove(&link);
    }

    pub fn prefer_packs(&mut self, now: Duration, link: LinkId) {
        self.fanout.remove_link(link);
        let Range { start, end } = PACK_PREFERENCE_DURATIONS;
        let period = self.pack_periods.entry(link).or_default();
        // Requests during a period are about messages that preceded it.
        if now >= period.end {
            *period = now..now + (4 * (period.end - period.start)).clamp(start, end);
        }
    }

    fn accepts_coded_checkpoints(&self, now: Duration, link: LinkId, peer: &Peer) -> bool {
        peer.kind != LinkKind::Mesh
            && peer.estimate.is_slow()
            && (self.pack_periods.get(&link)).is_none_or(|period| now >= period.end)
    }

    pub fn set_paused_links(&mut self, links: PausedLinks) {
        self.paused_links = links;
    }

    pub fn advance(
        &mut self,
        role: ConfirmerRole,
        context: &mut Context,
        subscriptions: &mut Subscriptions,
        exchange: &mut EntryExchange,
    ) {
        subscriptions.update_skips(&context.peers, |link| self.paused_links.get(link).copied());
        self.record_growth(context);
        self.select_coded_checkpoints(role, context, subscriptions);
        self.advance_coded_fanout(&mut context.peers, &mut context.env);
        // Most subscribers need the same message, which is read and encoded once.
        let mut messages = BTreeMap::new();
        for (link, subscriber) in subscriptions.get_lagging_subscribers(&context.peers) {
            let message = match self.select_delivery(context, exchange, link, &subscriber) {
                Delivery::Later => continue,
                Delivery::Encoded(message) => Some(message),
                Delivery::Packs {
                    end_index,
                    is_partial,
                } => {
                    let (first_index, receiver) =
                        (subscriber.next_index, is_partial.then_some(link));
                    let max_bytes = context.peers.get(link).map_or(0, compute_message_bytes);
                    let encode = || {
                        encode_checkpoints(
                            &context.storage,
                            exchange,
                            first_index..end_index,
                            receiver,
                            max_bytes,
                        )
                    };
                    (messages.entry((first_index, end_index, receiver, max_bytes)))
                        .or_insert_with(encode)
                        .clone()
                }
            };
            let end_index =
                (message.as_ref()).map(|message| subscriber.next_index + message.checkpoint_count);
            if end_index >= Some(self.paced_indexes.remove(&link).unwrap_or(u64::MAX)) {
                self.pacer.record_message(context.env.now(), link);
            }
            send_checkpoints(
                context,
                subscriptions,
                exchange,
                (link, subscriber),
                message,
            );
        }
    }

    /// Tells the pacer of the checkpoints since the last call.
    fn record_growth(&mut self, context: &Context) {
        let (chain, history) = (context.storage.chain(), context.storage.history());
        let size = (chain.checkpoint_count(), chain.confirmed_length());
        let (previous_count, previous_length) = std::mem::replace(&mut self.paced_size, size);
        if previous_count == 0 || !context.storage.is_confirmer(&context.env.key()) {
            return;
        }
        let indexes = previous_count.min(size.0)..size.0;
        let growth = ChainGrowth {
            entry_count: size.1.saturating_sub(previous_length),
            byte_count: history.estimate_byte_count(indexes.clone()),
            backlog_count: context.peers.get_fleet_backlog(),
            member_count: chain.membership().member_count() as u64,
        };
        let now = context.env.now();
        (self.pacer).record_growth(now, growth, chain.confirmers().majority());
        let is_urgent = |index| {
            history.read_header(index).is_ok_and(|(header, _)| {
                header.has_effects() || self.has_reconcile(context, &header)
            })
        };
        if !self.pacer.is_merging(now) && indexes.into_iter().any(is_urgent) {
            self.urgent_count = size.0;
        }
    }

    /// Whether `checkpoint` has a confirmer's entries that may belong to a merge.
    fn has_reconcile(&self, context: &Context, checkpoint: &Checkpoint) -> bool {
        let is_hub_log = |update: &LogUpdate| {
            let state = context.storage.chain().logs().get(&update.log);
            state.is_some_and(|state| context.storage.is_confirmer(&state.header.writer))
        };
        self.pacer.is_reconciling(context.env.now()) && checkpoint.logs.iter().any(is_hub_log)
    }

    /// Whether the checkpoint `index` has the reconciles of a merge. They are few entries, but take seconds as packs on
    /// a satellite link, and the stock is final only after them.
    fn has_large_reconcile(&self, context: &Context, index: u64) -> bool {
        let history = context.storage.history();
        self.pacer.is_reconciling(context.env.now())
            && history.estimate_byte_count(index..index + 1) >= MIN_CODED_RECONCILE_BYTES
            && (history.read_header(index))
                .is_ok_and(|(header, _)| self.has_reconcile(context, &header))
    }

    fn select_delivery(
        &mut self,
        context: &mut Context,
        exchange: &EntryExchange,
        link: LinkId,
        subscriber: &Subscriber,
    ) -> Delivery {
        let Some(peer) = context.peers.get(link) else {
            return Delivery::Later;
        };
        let (now, chain, first_index) = (
            context.env.now(),
            context.storage.chain(),
            subscriber.next_index,
        );
        let is_early = subscriber.is_ahead_of_fast_forward(peer);
        let is_paused =
            (self.paused_links.get(&link)).is_some_and(|count| count.is_none() || !is_early);
        let is_large_merge = context.peers.get_fleet_backlog() >= MIN_LARGE_MERGE_BACKLOG;
        if is_paused && is_large_merge {
            // Steps will take minutes, so its model is freed.
            self.merged_streams.remove_link(link);
        }
        if is_paused || self.merged_streams.is_encoding(link) {
            return Delivery::Later;
        }
        if let Some(message) = self.merged_streams.take_message(link, first_index) {
            return Delivery::Encoded(message);
        }
        let awaited_count = exchange.count_awaited_entries(link, chain).confirmed_count;
        // Both ends encode such packs again, which pays on an uplink but not on a site's LAN.
        let may_omit =
            subscriber.allows_partial_packs && context.storage.is_confirmer(&context.env.key());
        let is_uploader = may_omit && awaited_count >= MIN_UPLOADER_ENTRIES;
        let is_uplink = may_omit && peer.kind == LinkKind::Downstream && peer.estimate.is_remote();
        let has_budget = may_omit && peer.view_limit.is_some();
        let is_following = self.merged_streams.update_following(
            link,
            has_budget
                || (is_uplink && !peer.estimate.is_thin() && self.pacer.is_following(now, link)),
            !has_budget && self.pacer.is_merging(now),
            has_budget,
        );
        let is_merged =
            is_following || (may_omit && self.merged_streams.is_preferred(link, peer, is_early));
        let pacing = compute_pacing(peer, chain, subscriber);
        let is_paced = is_uplink && subscriber.sent_length > 0 && first_index >= self.urgent_count;
        let send_time = match (awaited_count, is_paced) {
            (0, true) => self.pacer.get_send_time(now, link),
            _ => Duration::ZERO,
        };
        if awaited_count == 0
            && !peer.is_view_demanded
            && !peer.is_view_limited()
            && !(context.env).is_due(subscriber.sent_at.saturating_add(pacing).max(send_time))
        {
            return Delivery::Later;
        }
        if is_uplink {
            self.paced_indexes.insert(link, chain.checkpoint_count());
        }
        let accepts_coded = self.accepts_coded_checkpoints(now, link, peer)
            && !peer.is_view_limited()
            && (!is_uploader || self.has_other_backlog(context, link, first_index, awaited_count));
        let end_index =
            match accepts_coded.then(|| self.fanout.take_message(now, link, first_index)) {
                None => u64::MAX,
                Some(NextMessage::PacksUntil(index)) => index,
                Some(NextMessage::Encoding) => return Delivery::Later,
                Some(NextMessage::Coded(bytes, confirmed_length)) => {
                    return Delivery::Encoded(EncodedCheckpoints {
                        bytes,
                        checkpoint_count: 1,
                        confirmed_length,
                    });
                }
            };
        let end_index = end_index.min(peer.view_limit.unwrap_or(u64::MAX));
        // The subscriber computes merged checkpoints from its chain, which must have all earlier ones.
        let follows_chain = || {
            self.paused_links.get(&link) == Some(&Some(first_index))
                || (first_index.checked_sub(1))
                    .is_some_and(|index| has_certificate(&context.storage, index))
        };
        let is_replay = || {
            may_omit
                && self.accepts_coded_checkpoints(now, link, peer)
                && self.merged_streams.is_preferred(link, peer, true)
                && chain.confirmed_length() >= subscriber.sent_length + MIN_MERGED_REPLAY_ENTRIES
                && count_entries(&context.storage, first_index..end_index)
                    >= MIN_MERGED_REPLAY_ENTRIES
        };
        // Most bytes of small checkpoints are hashes, which a merged message omits.
        let max_bytes = compute_message_bytes(peer) * if is_following { 16 } else { 4 };
        if (is_merged || is_replay())
            && (!is_large_merge || has_budget)
            && follows_chain()
            && let Some(items) = read_certified_items(
                &context.storage,
                exchange,
                first_index..end_index,
                max_bytes,
            )
        {
            self.merged_streams
                .start_job(&mut context.env, exchange, link, items);
            return Delivery::Later;
        }
        self.merged_streams.remove_link(link);
        Delivery::Packs {
            end_index,
            is_partial: may_omit && awaited_count >= MIN_OMITTED_ENTRIES,
        }
    }

    /// Whether the subscriber on `link`, which has uploaded `awaited_count` of the entries from checkpoint `first_index` on,
    /// has recently lacked many others. Partial packs are then larger than the coded stream.
    fn has_other_backlog(
        &mut self,
        context: &Context,
        link: LinkId,
        first_index: u64,
        awaited_count: u64,
    ) -> bool {
        let now = context.env.now();
        if now >= self.congested_until {
            return false;
        }
        let unsent_count = count_entries(&context.storage, first_index..u64::MAX);
        let end = self.other_backlog_ends.entry(link).or_default();
        if unsent_count >= awaited_count + awaited_count.max(MIN_UPLOADER_ENTRIES) {
            *end = now + CONGESTION_DURATION;
        }
        now < *end
    }

    /// The subscribers on slow links that get their next checkpoints, and not a snapshot.
    fn iter_slow_subscribers<'a>(
        &self,
        peers: &'a Peers,
    ) -> impl Iterator<Item = (LinkId, &'a Peer)> {
        peers.iter().filter(|(link, peer)| {
            peer.kind != LinkKind::Mesh
                && peer.estimate.is_slow()
                && !peer.is_view_limited()
                && !self.paused_links.contains_key(link)
        })
    }

    /// Whether most of those subscribers have `min_lag` entries that are queued or unsent.
    fn is_congested(&self, context: &Context, subscriptions: &Subscriptions, min_lag: u64) -> bool {
        let confirmed_length = context.storage.chain().confirmed_length();
        let (mut subscriber_count, mut lagging_count) = (0, 0);
        for (link, peer) in self.iter_slow_subscribers(&context.peers) {
            let sent_length = subscriptions.get_sent_length(link);
            if sent_length > 0 {
                let queued_count = (peer.count_queued_bytes() / TYPICAL_ENTRY_BYTES) as u64;
                let lag = confirmed_length.saturating_sub(sent_length) + queued_count;
                subscriber_count += 1;
                lagging_count += usize::from(lag >= min_lag);
            }
        }
        2 * lagging_count > subscriber_count
    }

    /// Adds the new large checkpoints to the coded stream while the downlinks are the bottleneck. Otherwise
    /// packs arrive as early, and cost a relay a tenth of the CPU time.
    fn select_coded_checkpoints(
        &mut self,
        role: ConfirmerRole,
        context: &Context,
        subscriptions: &Subscriptions,
    ) {
        let (now, count) = (context.env.now(), context.storage.checkpoint_count());
        let first_index = std::mem::replace(&mut self.next_index, count);
        let is_new = first_index > 0 && first_index < count && role.is_confirming;
        if !is_new {
            return;
        }
        let graph = context.storage.graph();
        let min_lag = CONGESTED_LAG_RATIO * context.env.min_job_entries();
        let confirmed_length = context.storage.chain().confirmed_length();
        let excess_count = (self.rate_excess).record_length(now, confirmed_length, 2 * min_lag);
        let pending_count = excess_count + graph.counts().held;
        let mut reconcile_indexes = Vec::from_iter(
            (first_index..count).filter(|index| self.has_large_reconcile(context, *index)),
        );
        if !reconcile_indexes.is_empty()
            && !(self.iter_slow_subscribers(&context.peers))
                .any(|(_, peer)| peer.estimate.is_slower_than_codecs())
        {
            reconcile_indexes.clear();
        }
        if !reconcile_indexes.is_empty() {
            // The uploader has been outside the stream, and joins only a new one.
            if now >= std::mem::replace(&mut self.reconcile_stream_end, now + CONGESTION_DURATION) {
                self.fanout.restart_stream();
            }
            self.congested_until = now + CONGESTION_DURATION;
        } else if self.is_congested(
            context,
            subscriptions,
            min_lag.saturating_sub(pending_count),
        ) {
            let ended_at = std::mem::replace(&mut self.congested_until, now + CONGESTION_DURATION);
            // A small first pack uses the idle links while the model is built.
            if ended_at <= now && excess_count < context.env.min_job_entries() {
                return;
            }
        }
        if now >= self.congested_until
            || !self
                .iter_slow_subscribers(&context.peers)
                .any(|(link, peer)| self.accepts_coded_checkpoints(now, link, peer))
        {
            return;
        }
        let mut previous_length = u64::MAX;
        for index in first_index - 1..count {
            let Ok(record) = context.storage.history().read_record(index) else {
                return;
            };
            let length = record.checkpoint.confirmed_length;
            let entry_count =
                length.saturating_sub(std::mem::replace(&mut previous_length, length));
            if entry_count > context.env.min_job_entries() / CODED_CHECKPOINT_DIVISOR
                || reconcile_indexes.contains(&index)
            {
                let item = CheckpointItem {
                    checkpoint: record.checkpoint,
                    pack: record.pack,
                    is_partial: false,
                    certificate: record.certificate,
                };
                self.fanout.add_checkpoint(now, item);
                self.congested_until = now + CONGESTION_DURATION;
            }
        }
    }

    fn advance_coded_fanout(&mut self, peers: &mut Peers, env: &mut Environment) {
        if let Some(task) = self.fanout.poll_task() {
            let database = env.database();
            env.start_bulk_job(move || {
                ReplicationJobOutput::EncodedFanout(task.run(database)).into()
            });
        }
        if env.is_due(self.fanout.get_idle_deadline()) {
            let links = self.fanout.end_stream();
            send_stream_ends(peers, links);
        }
    }

    pub fn finish_fanout_task(
        &mut self,
        peers: &mut Peers,
        env: &Environment,
        result: FanoutResult,
    ) {
        let links = self.fanout.finish_task(env.now(), result);
        send_stream_ends(peers, links);
    }
}

/// A closed link loses its incomplete message, so a message is no larger than all earlier ones together.
fn compute_message_bytes(peer: &Peer) -> usize {
    let sent_bytes = (peer.get_queued_offsets().end).min(MESSAGE_BYTES as u64) as usize;
    (peer.get_bulk_limit()).min(sent_bytes.max(FIRST_MESSAGE_BYTES))
}

fn send_stream_ends(peers: &mut Peers, links: Vec<LinkId>) {
    for link in links {
        peers.send(
            link,
            &Message::CodedCheckpoint {
                index: 0,
                item: None,
            },
        );
    }
}

/// Sends `message` to `subscriber`, or schedules another attempt if it could not be read.
fn send_checkpoints(
    context: &mut Context,
    subscriptions: &mut Subscriptions,
    exchange: &mut EntryExchange,
    (link, mut subscriber): (LinkId, Subscriber),
    message: Option<EncodedCheckpoints>,
) {
    subscriber.sent_at = context.env.now();
    match message {
        Some(message) => {
            subscriber.next_index += message.checkpoint_count;
            subscriber.sent_length = message.confirmed_length;
            context.peers.send_encoded(link, Lane::Bulk, message.bytes);
        }
        None => subscriber.sent_at += READ_RETRY_DELAY,
    }
    subscriptions.record_sent(&mut context.peers, link, subscriber);
    let is_complete = subscriber.next_index == context.storage.checkpoint_count();
    if is_complete {
        let no_limits = BTreeMap::new();
        // Only the confirmed lengths are read.
        let logs = StoredLogs::new(context.storage.graph_mut(), &no_limits);
        exchange.forget_confirmed(link, &logs);
    } else {
        context.env.wake_at(subscriber.sent_at);
    }
}

fn encode_checkpoints(
    storage: &ChainStorage,
    exchange: &EntryExchange,
    indexes: Range<u64>,
    receiver: Option<LinkId>,
    max_bytes: usize,
) -> Option<EncodedCheckpoints> {
    let items = read_checkpoint_items(storage, exchange, indexes, receiver, max_bytes)
        .inspect_err(|error| tracing::error!("cannot read checkpoints for a peer: {error}"))
        .ok()?;
    EncodedCheckpoints::new(items, Message::Checkpoints)
}

/// The entries of the checkpoints at `indexes`, or 0 if those cannot be read.
fn count_entries(storage: &ChainStorage, indexes: Range<u64>) -> u64 {
    let read_length = |count: u64| {
        let index = count.min(storage.checkpoint_count()).saturating_sub(1);
        Some(
            storage
                .history()
                .read_header(index)
                .ok()?
                .0
                .confirmed_length,
        )
    };
    (read_length(indexes.end).zip(read_length(indexes.start))).map_or(0, |(end, start)| end - start)
}

pub(crate) fn has_certificate(storage: &ChainStorage, index: u64) -> bool {
    (storage.history().read_header(index)).is_ok_and(|(_, certificate)| certificate.is_some())
}

/// Reads one message of the checkpoints at `indexes` that ends with a certificate.
fn read_certified_items(
    storage: &ChainStorage,
    exchange: &EntryExchange,
    indexes: Range<u64>,
    max_bytes: usize,
) -> Option<Vec<CheckpointItem>> {
    let certified_index = (indexes.clone().take(MAX_UNCERTIFIED_MERGED_COUNT))
        .find(|index| has_certificate(storage, *index))?;
    let read_items = |indexes, max_bytes| {
        read_checkpoint_items(storage, exchange, indexes, None, max_bytes).ok()
    };
    let mut items = read_items(indexes.clone(), max_bytes.min(MESSAGE_BYTES / 2))?;
    if items.last()?.checkpoint.index < certified_index {
        items = read_items(indexes.start..certified_index + 1, 4 * MESSAGE_BYTES)?;
    }
    items.truncate(items.iter().rposition(|item| item.certificate.is_some())? + 1);
    Some(items)
}

/// Reads one message of the checkpoints at `indexes`, until it has `max_bytes`. With a
/// `receiver`, packs may omit the entries that it stores.
pub(crate) fn read_checkpoint_items(
    storage: &ChainStorage,
    exchange: &EntryExchange,
    indexes: Range<u64>,
    receiver: Option<LinkId>,
    max_bytes: usize,
) -> Result<Vec<CheckpointItem>, StoreError> {
    let (mut items, mut byte_count) = (Vec::<CheckpointItem>::new(), 0);
    let (mut last_certified, mut cost) = (None, MessageCost::default());
    for index in indexes.start..indexes.end.min(storage.checkpoint_count()) {
        let record = storage.history().read_record(index)?;
        byte_count += record.pack.len() + estimate_header_bytes(&record);
        let partial_pack = receiver.and_then(|link| encode_partial_pack(exchange, link, &record));
        if record.certificate.is_some() {
            // The newest certificate verifies the earlier checkpoints, up to a change of epoch.
            let previous = last_certified
                .replace(items.len())
                .map(|index| &mut items[index]);
            if let Some(item) = previous.filter(|item| !item.checkpoint.has_effects()) {
                item.certificate = None;
            }
        }
        let item = CheckpointItem {
            checkpoint: record.checkpoint,
            is_partial: partial_pack.is_some(),
            pack: partial_pack.unwrap_or(record.pack),
            certificate: record.certificate,
        };
        cost.add_item(&item);
        items.push(item);
        if byte_count >= max_bytes || cost.is_full() {
            break;
        }
    }
    Ok(items)
}

/// The time between two messages to a subscriber that waits for none of their entries. Behind
/// queued data it is unlimited, so that a slow link carries few certificates.
fn compute_pacing(peer: &Peer, chain: &ChainState, subscriber: &Subscriber) -> Duration {
    let entry_count = chain
        .confirmed_length()
        .saturating_sub(subscriber.sent_length);
    // A new subscriber has been sent nothing, and is served at once.
    let is_paced = subscriber.sent_length > 0 && entry_count < MAX_PACED_ENTRIES;
    match is_paced && peer.kind != LinkKind::Mesh {
        false => Duration::ZERO,
        true if !peer.is_drained() => Duration::MAX,
        true => (PACING_PER_MEMBER * chain.membership().member_count() as u32).min(MAX_PACING),
    }
}

/// Encodes the pack without the logs that the peer of `link` stores, if that removes most of it.
fn encode_partial_pack(
    exchange: &EntryExchange,
    link: LinkId,
    record: &HistoryRecord,
) -> Option<Bytes> {
    let is_known = |log, length| exchange.get_known_length(link, &log) >= length;
    let updates = &record.checkpoint.logs;
    let known_count = updates
        .iter()
        .filter(|update| is_known(update.log, update.length))
        .count();
    if record.pack.len() < MIN_PARTIAL_PACK_BYTES || known_count == 0 {
        return None;
    }
    if known_count == updates.len() {
        return Some(pack::encode(&[]).bytes);
    }
    let count_bytes = |slices: &[kumo_log::Slice]| -> usize {
        slices.iter().map(|slice| slice.entries.byte_count()).sum()
    };
    let mut slices = pack::decode(&record.pack).ok()?;
    let full_byte_count = count_bytes(&slices);
    slices.retain(|slice| !is_known(slice.log, slice.end()));
    (count_bytes(&slices) <= full_byte_count / 2).then(|| pack::encode(&slices).bytes)
}

/// Membership changes count with their decoded size, which can be 30 times their encoding.
fn estimate_header_bytes(record: &HistoryRecord) -> usize {
    let checkpoint = &record.checkpoint;
    if checkpoint.has_effects() {
        return 80 + checkpoint.estimate_memory_bytes();
    }
    let head_count: usize = checkpoint.inner_cuts.iter().map(Vec::len).sum();
    80 + 52 * checkpoint.logs.len() + 20 * head_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_requests_for_packs_last_long() {
        let (mut supply, link) = (CheckpointSupply::default(), LinkId(1));
        for expected_seconds in [1, 4, 16, 64, 256, 600, 600] {
            let now = supply
                .pack_periods
                .get(&link)
                .map_or(Duration::ZERO, |period| period.end);
            (0..3).for_each(|_| supply.prefer_packs(now, link));
            assert_eq!(
                (supply.pack_periods[&link].end - now).as_secs(),
                expected_seconds
            );
        }
    }

    #[test]
    fn three_uploads_exceed_the_rate_of_packs_and_one_does_not() {
        for (rate, expected_count) in [(10_000, 0), (30_000, 32_768)] {
            let (mut excess, mut excess_count) = (RateExcess::default(), 0);
            for second in 1..6 {
                excess_count =
                    excess.record_length(Duration::from_secs(second), second * rate, 32_768);
            }
            assert_eq!(excess_count, expected_count);
        }
    }
}
