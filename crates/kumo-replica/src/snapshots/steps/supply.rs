//! Sends steps: a confirmer those that it encodes, and a device those that it has received.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use kumo_store::FrameList;
use kumo_sync::{
    budget::estimate_entry_bytes,
    replication::{Access, EntryExchange, Peer, Peers, Subscriptions, TopicMessage},
    snapshot::Forecast,
    steps::{
        Delivery, Encoding, StepFrame, StepId, StepMessage, StepPlan, StepPlanner, StepRequest,
        Subscriber,
    },
    topology::LinkId,
};

use super::{encodings::Encodings, receiver::StepReceiver, recorder::Recorder};
use crate::{
    SnapshotConfig,
    context::{Context, storage::ChainStorage},
    replication::checkpoint_supply::PausedLinks,
};

/// The most steps that a peer has been sent and has not installed. A slow processor therefore gets longer steps.
const MAX_UNINSTALLED_COUNT: usize = 3;
/// Frames are queued for this long ahead. Other bulk messages wait behind them, and the next step is chosen at their end.
const QUEUE_DURATION: Duration = Duration::from_millis(600);
const MIN_QUEUE_BYTES: usize = 8 << 10;
/// How often the delivery to a withheld subscriber is decided again while nothing else happens.
const WITHHELD_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The most checkpoints that are searched for the last certificate that a subscriber has been sent.
const MAX_UNCERTIFIED_COUNT: u64 = 1024;
/// The delivery to a subscriber that keeps up is decided once this share of the margin is unsent or queued.
const PLANNING_MARGIN_DIVISOR: u64 = 8;

/// A faster link carries a plain step sooner than a tablet decodes the modeled one. See `journal/codecs/step-codec.md`.
const MAX_MODELED_RATE: u64 = 2 << 20;

/// During a merge, and after a failure, a step is encoded for a subscriber's budget at most this often.
const PRICING_INTERVAL: Duration = Duration::from_secs(60);

/// What a confirmer makes its steps from.
pub(crate) struct StepSources<'a> {
    pub recorder: &'a Recorder,
    pub encodings: &'a mut Encodings,
    pub forecast: &'a Forecast,
    pub exchange: &'a EntryExchange,
    pub config: SnapshotConfig,
    /// The size of the newest snapshot.
    pub view_bytes: u64,
}

impl StepSources<'_> {
    /// Whether a peer at `checkpoint_count` can advance by steps.
    fn covers(&self, storage: &ChainStorage, checkpoint_count: u64) -> bool {
        let chain = storage.chain();
        self.recorder.covers(checkpoint_count)
            && (chain.confirmers().first_index..=chain.checkpoint_count())
                .contains(&checkpoint_count)
    }
}

/// The step that a link carries.
#[derive(Clone, Copy)]
struct Transfer {
    id: StepId,
    encoding: Encoding,
    next_index: u32,
}

/// Where a subscriber is once everything that it was sent has arrived.
#[derive(Clone, Copy, Default)]
struct Position {
    /// The least and the greatest checkpoint count. Checkpoints without a certificate wait for one.
    counts: [u64; 2],
    confirmed_length: u64,
}

#[derive(Default)]
struct Recipient {
    sequence: u32,
    request: Option<StepRequest>,
    /// See [`StepMessage::Overloaded`].
    view_count: Option<u64>,
    /// The end of the last step that it has been sent.
    last_step_count: u64,
    transfer: Option<Transfer>,
    /// The end of each step that it has been sent and has not installed.
    sent_counts: VecDeque<u64>,
    /// Whether its subscription continues after the last of those.
    has_early_checkpoints: bool,
    /// Whether steps replace snapshots for it, if it lags.
    is_planned: bool,
    /// The same for a peer whose subscription has not arrived. It follows the peer's status by a round trip.
    awaits_subscription: bool,
    is_streaming: bool,
    is_withheld: bool,
    /// While it lags: when its last step began, or else the lag.
    waiting_since: Option<Duration>,
    /// When its last step began.
    step_started_at: Option<Duration>,
    /// How many of the entries that it is counted as storing were confirmed before its last step.
    skipped_entry_count: u64,
    /// The last result of [`Self::locate`].
    position: Position,
    /// Under a budget, the last step that was encoded to learn its size, with that size.
    priced_step: Option<(StepId, u64)>,
    /// The last step whose encoding began for that, and when.
    last_pricing: Option<(StepId, Duration)>,
}

#[derive(Default)]
pub(crate) struct StepSupply {
    recipients: BTreeMap<LinkId, Recipient>,
}

impl StepSupply {
    pub fn remove_link(&mut self, link: LinkId) {
        self.recipients.remove(&link);
    }

    pub fn handle_request(&mut self, link: LinkId, sequence: u32, request: Option<StepRequest>) {
        let recipient = self.recipients.entry(link).or_default();
        *recipient = Recipient {
            sequence,
            request,
            sent_counts: request.iter().map(|request| request.end_count).collect(),
            view_count: recipient.view_count,
            is_streaming: recipient.is_streaming,
            ..Recipient::default()
        };
    }

    pub fn handle_overload(&mut self, link: LinkId, view_count: Option<u64>) {
        self.recipients.entry(link).or_default().view_count = view_count;
    }

    /// The least checkpoint count of an overloaded view among the peers.
    pub fn find_overloaded_count(&self) -> Option<u64> {
        (self
            .recipients
            .values()
            .filter_map(|recipient| recipient.view_count))
        .min()
    }

    /// Whether the peer of `link` gets or awaits a step instead of its next checkpoints.
    pub fn is_stepping(&self, link: LinkId) -> bool {
        (self.recipients.get(&link)).is_some_and(Recipient::is_stepping)
    }

    /// If the peer of `link` gets steps and no snapshot: the end and the bytes of the last one that was encoded for its
    /// budget at `peer_count`.
    pub fn find_priced_step(&self, link: LinkId, peer_count: u64) -> Option<Option<(u64, u64)>> {
        let recipient = (self.recipients.get(&link)).filter(|recipient| recipient.is_planned)?;
        let step = (recipient.priced_step).filter(|(id, _)| id.applies_to(peer_count));
        Some(step.map(|(id, byte_count)| (id.end_count, byte_count)))
    }

    /// The links whose peers get steps if they lag, each with whether no snapshot may be recommended to it.
    pub fn list_planned_links(&self, peers: &Peers) -> BTreeMap<LinkId, bool> {
        let planned = self.recipients.iter().filter_map(|(link, recipient)| {
            let is_reserved = recipient.is_stepping()
                || recipient.awaits_subscription
                || (peers.is_handing_over() && recipient.request.is_some());
            (recipient.is_planned || is_reserved).then_some((*link, is_reserved))
        });
        planned.collect()
    }

    /// The least checkpoint count that a responsive peer reaches by what it has been sent or is being sent.
    pub fn find_least_count(&self, peers: &Peers, subscriptions: &Subscriptions) -> Option<u64> {
        let counts = self.recipients.iter().filter_map(|(link, recipient)| {
            let peer =
                (peers.get(*link)).filter(|peer| !peer.is_silent && recipient.request.is_some())?;
            let sent_count = recipient.get_sent_count(*link, peer, subscriptions);
            Some((recipient.transfer).map_or(sent_count, |transfer| transfer.id.end_count))
        });
        counts.min()
    }

    /// Adds the links that get no checkpoints, or only those after their last step.
    pub fn pause_links(&mut self, paused_links: &mut PausedLinks) {
        for (link, recipient) in
            (self.recipients.iter_mut()).filter(|(_, recipient)| recipient.is_stepping())
        {
            let is_idle = recipient.transfer.is_none() && !recipient.is_withheld;
            let early_index = recipient.sent_counts.back().copied().filter(|_| is_idle);
            recipient.has_early_checkpoints |= early_index.is_some();
            paused_links.insert(*link, early_index);
        }
    }

    /// Passes the steps of `receiver` on. `has_snapshot` says whether the peer of a link was told to download a snapshot.
    pub fn forward_steps(
        &mut self,
        Context { peers, storage, .. }: &mut Context,
        subscriptions: &Subscriptions,
        receiver: &StepReceiver,
        has_snapshot: impl Fn(LinkId) -> bool,
    ) {
        for (&link, recipient) in &mut self.recipients {
            (recipient.is_planned, recipient.is_withheld) = (false, false);
            recipient.awaits_subscription = false;
            while let Some(peer) = recipient.prepare_round(peers, link, !has_snapshot(link)) {
                if recipient.transfer.is_none()
                    && recipient.sent_counts.len() < MAX_UNINSTALLED_COUNT
                {
                    let count = recipient.get_sent_count(link, peer, subscriptions);
                    let ids = receiver.iter_forwardable(peer).map(|(id, _)| id);
                    let certain_count = recipient.get_certain_count(peer);
                    let is_reached = |id: &StepId| {
                        id.applies_to(find_certified_count(storage, certain_count, count))
                    };
                    if let Some(id) = ids
                        .filter(|id| id.applies_to(count))
                        .filter(is_reached)
                        .last()
                    {
                        recipient.start_transfer(id, Encoding::Plain);
                    }
                }
                let Some(transfer) = recipient.transfer else {
                    break;
                };
                let frames = (receiver.iter_forwardable(peer)).find(|(id, _)| *id == transfer.id);
                let frames = frames.map(|(_, frames)| frames.clone());
                if !recipient.send_frames(peers, link, frames) {
                    break;
                }
            }
        }
    }

    /// Decides what each subscriber of this confirmer gets, and sends its step.
    pub fn supply_steps(
        &mut self,
        context: &mut Context,
        subscriptions: &Subscriptions,
        sources: &mut StepSources<'_>,
        has_snapshot: impl Fn(LinkId) -> bool,
    ) {
        for (&link, recipient) in &mut self.recipients {
            let is_served = subscriptions.has_subscriber(link) && !has_snapshot(link);
            recipient.awaits_subscription = recipient.request.is_some()
                && !subscriptions.has_subscriber(link)
                && !has_snapshot(link)
                && (context.peers.get(link)).is_some_and(|peer| {
                    let count = peer.checkpoint_count();
                    count >= context.storage.history().get_first_index()
                        && sources.covers(&context.storage, count)
                });
            while recipient
                .prepare_round(&mut context.peers, link, is_served)
                .is_some()
            {
                if recipient.transfer.is_none() {
                    recipient.select_step(context, link, subscriptions, sources);
                    recipient.price_step(context, link, subscriptions, sources);
                }
                recipient.continue_modeled(context, link, sources);
                let Some(Transfer { id, encoding, .. }) = recipient.transfer else {
                    break;
                };
                let frames = sources
                    .encodings
                    .use_frames(context.env.now(), (id, encoding));
                if !recipient.send_frames(&mut context.peers, link, frames) {
                    break;
                }
            }
            if recipient.is_withheld {
                (context.env).wake_at(context.env.now() + WITHHELD_POLL_INTERVAL);
            }
        }
    }
}

impl Recipient {
    fn is_stepping(&self) -> bool {
        self.transfer.is_some() || self.is_withheld || !self.sent_counts.is_empty()
    }

    /// Forgets what the peer of `link` has passed. Returns the peer if it may get steps, and otherwise ends its transfer.
    fn prepare_round<'a>(
        &mut self,
        peers: &'a mut Peers,
        link: LinkId,
        is_served: bool,
    ) -> Option<&'a Peer> {
        let peer = peers.get(link)?;
        let checkpoint_count = peer.checkpoint_count();
        self.sent_counts.retain(|count| *count > checkpoint_count);
        let is_allowed = is_served
            && self.request.is_some()
            && peer.access == Access::Member
            && peer.status.is_some()
            && !peer.is_diverged();
        if (self.transfer)
            .is_some_and(|transfer| !is_allowed || transfer.id.end_count <= checkpoint_count)
        {
            self.cancel_transfer(peers, link);
        }
        if !is_allowed {
            (self.is_planned, self.is_withheld, self.waiting_since) = (false, false, None);
        }
        peers.get(link).filter(|_| is_allowed)
    }

    fn cancel_transfer(&mut self, peers: &mut Peers, link: LinkId) {
        self.transfer = None;
        peers.send(link, &StepMessage::Cancel.to_message());
    }

    /// The checkpoint count after the steps and the checkpoints that the peer has been sent.
    fn get_sent_count(&self, link: LinkId, peer: &Peer, subscriptions: &Subscriptions) -> u64 {
        let next_index = match self.has_early_checkpoints {
            true => subscriptions.get_next_index(link),
            false => subscriptions.get_replayed_count(link, peer).unwrap_or(0),
        };
        next_index.max(self.get_certain_count(peer))
    }

    /// The same without the checkpoints.
    fn get_certain_count(&self, peer: &Peer) -> u64 {
        (self.sent_counts.back().copied()).unwrap_or(peer.checkpoint_count())
    }

    /// Finds the position of a peer that has been sent `sent_count`, and is known to reach `certain_count`.
    fn locate(
        &mut self,
        storage: &ChainStorage,
        certain_count: u64,
        sent_count: u64,
    ) -> Option<Position> {
        if self.position.counts[1] != sent_count {
            let (checkpoint, _) = storage
                .history()
                .read_header(sent_count.checked_sub(1)?)
                .ok()?;
            self.position = Position {
                counts: [
                    find_certified_count(storage, certain_count, sent_count),
                    sent_count,
                ],
                confirmed_length: checkpoint.confirmed_length,
            };
        }
        self.position.counts[0] = self.position.counts[0].max(certain_count);
        Some(self.position)
    }

    /// Starts the step `id`, after the frames that the peer has of it.
    fn start_transfer(&mut self, id: StepId, encoding: Encoding) {
        let partial = self
            .request
            .as_mut()
            .and_then(|request| request.partial.take());
        let partial = partial.filter(|partial| {
            partial.id == id && [encoding, Encoding::Plain].contains(&partial.encoding)
        });
        let next_index = partial.map_or(0, |partial| partial.frame_count);
        self.transfer = Some(Transfer {
            id,
            encoding,
            next_index,
        });
        (self.has_early_checkpoints, self.is_withheld) = (false, false);
    }

    /// Decides what the subscriber on `link` gets next, and starts the transfer if that is a step.
    fn select_step(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscriptions: &Subscriptions,
        sources: &mut StepSources<'_>,
    ) {
        let (now, chain, config) = (context.env.now(), context.storage.chain(), sources.config);
        let Some(peer) = context.peers.get(link) else {
            return;
        };
        let (sent_count, end_count) = (
            self.get_sent_count(link, peer, subscriptions),
            chain.checkpoint_count(),
        );
        let granted_count = peer.view_limit.map(|limit| limit.min(end_count));
        let certain_count = self.get_certain_count(peer);
        let was_withheld = std::mem::take(&mut self.is_withheld);
        self.is_planned = sources.covers(&context.storage, sent_count);
        let estimate_bytes = |end_count| {
            context
                .storage
                .history()
                .estimate_byte_count(sent_count..end_count)
        };
        let planning_bytes = (config.replay_limits.margin_bytes / PLANNING_MARGIN_DIVISOR)
            .min(peer.get_bulk_limit() as u64);
        let is_due = self.is_planned
            && granted_count.is_none_or(|count| sent_count < count)
            && (self.waiting_since.is_some()
                || granted_count.is_some()
                || self.view_count.is_some()
                || !self.is_streaming
                || (sent_count < end_count
                    && estimate_bytes(end_count) + peer.count_queued_bytes() as u64
                        >= planning_bytes));
        let Some(mut position) = is_due
            .then(|| self.locate(&context.storage, certain_count, sent_count))
            .flatten()
        else {
            return self.waiting_since = None;
        };
        let end_count = granted_count.unwrap_or(end_count);
        let partial = self
            .request
            .and_then(|request| request.partial)
            .filter(|partial| {
                position
                    .counts
                    .iter()
                    .all(|count| partial.id.applies_to(*count))
                    && partial.id.end_count <= end_count
                    && sources
                        .recorder
                        .index()
                        .find_differences(partial.id)
                        .is_some()
            });
        // An overloaded view skips the checkpoints that it stores.
        if let Some(view_count) = self.view_count {
            let start_count = sources.recorder.index().get_start_count().unwrap_or(0);
            position.counts[0] =
                position.counts[0].min(view_count.max(self.last_step_count).max(start_count));
        }
        let stored_entries = sources.exchange.count_awaited_entries(link, chain);
        let plan =
            (sources.recorder.index()).plan_step(position.counts, end_count, sources.view_bytes);
        let planner = StepPlanner {
            forecast: sources.forecast,
            limits: config.replay_limits,
            overhead_bytes: config.step_overhead_bytes,
            view_bytes: sources.view_bytes,
        };
        let delivery = match partial {
            Some(_) => Delivery::Step,
            // Under a budget, only the bytes count.
            None if granted_count.is_some() => {
                let saves_bytes = |plan: StepPlan| {
                    let entry_bytes = estimate_entry_bytes(
                        plan.id.end_count - sent_count,
                        plan.end_length - position.confirmed_length,
                        estimate_bytes(plan.id.end_count),
                    );
                    let priced = self.priced_step.filter(|(id, _)| *id == plan.id);
                    priced.map_or(plan.estimated_bytes, |(_, byte_count)| byte_count) < entry_bytes
                };
                match plan.is_some_and(saves_bytes) {
                    true => Delivery::Step,
                    false => Delivery::Checkpoints,
                }
            }
            // Checkpoints lead through a gap between the differences.
            None if plan.is_none() && !sources.recorder.expects_step(sent_count) => {
                Delivery::OverdueCheckpoints
            }
            None => planner.select_delivery(&Subscriber {
                estimate: peer.estimate,
                lag_bytes: estimate_bytes(end_count),
                lag_entry_count: chain.confirmed_length() - position.confirmed_length,
                plan: plan.map(|plan| (plan, estimate_bytes(plan.id.end_count))),
                stored_entry_count: stored_entries
                    .count
                    .saturating_sub(self.skipped_entry_count),
                is_streaming: self.is_streaming,
                is_overloaded: self.view_count.is_some(),
                wait: self.waiting_since.map(|since| now - since),
                has_step: self.waiting_since.is_some()
                    && self.waiting_since == self.step_started_at,
            }),
        };
        if was_withheld != (delivery == Delivery::Withheld) && delivery != Delivery::Step {
            tracing::debug!(?link, ?delivery, "changed the delivery to a subscriber");
        }
        if delivery == Delivery::Checkpoints {
            (self.is_streaming, self.waiting_since) = (true, None);
            self.skipped_entry_count *= u64::from(sent_count < end_count);
            return;
        }
        self.waiting_since.get_or_insert(now);
        self.is_withheld = delivery != Delivery::OverdueCheckpoints;
        if delivery != Delivery::Step
            || !has_capacity(peer)
            || self.sent_counts.len() >= MAX_UNINSTALLED_COUNT
        {
            return;
        }
        let key = match (partial, plan) {
            (Some(partial), _) if partial.encoding == Encoding::Plain => {
                (partial.id, select_encoding(peer))
            }
            (Some(partial), _) => (partial.id, partial.encoding),
            (None, Some(plan)) if granted_count.is_some() => (plan.id, Encoding::Modeled),
            (None, Some(plan)) => {
                let encoding = select_encoding(peer);
                // At the end of a merge, a shorter step would need another one.
                let shared = (sources.encodings)
                    .find_shared_step(plan, encoding, position.confirmed_length)
                    .filter(|_| sources.forecast.backlog_count >= config.interval);
                (shared.unwrap_or(plan.id), encoding)
            }
            (None, None) => unreachable!("a step is planned"),
        };
        let skipped_entry_count = estimate_skipped_entries(
            self.skipped_entry_count..stored_entries.confirmed_count,
            position.confirmed_length..chain.confirmed_length(),
            plan.map_or(chain.confirmed_length(), |plan| plan.end_length),
        );
        match (sources.encodings).start_step(
            context,
            sources.recorder,
            key,
            config.reserved_bytes,
            sources.view_bytes,
        ) {
            Some(true) => {
                tracing::info!(?link, id = ?key.0, "sending a step");
                (self.waiting_since, self.skipped_entry_count) = (Some(now), skipped_entry_count);
                self.step_started_at = Some(now);
                self.start_transfer(key.0, key.1);
            }
            Some(false) => {}
            None => (self.is_planned, self.is_withheld) = (false, false),
        }
    }

    /// Sends the rest of a plain step modeled, once its link has proved to be slow.
    fn continue_modeled(
        &mut self,
        context: &mut Context,
        link: LinkId,
        sources: &mut StepSources<'_>,
    ) {
        let encoding = context.peers.get(link).map(select_encoding);
        if let Some(transfer) = &mut self.transfer
            && (transfer.encoding, encoding) == (Encoding::Plain, Some(Encoding::Modeled))
            && sources.encodings.start_step(
                context,
                sources.recorder,
                (transfer.id, Encoding::Modeled),
                sources.config.reserved_bytes,
                sources.view_bytes,
            ) == Some(true)
        {
            transfer.encoding = Encoding::Modeled;
        }
    }

    /// Encodes the longest step for a subscriber that waits for its budget. An estimate can be off by a factor of two
    /// either way, and the site would save up for that long.
    fn price_step(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscriptions: &Subscriptions,
        sources: &mut StepSources<'_>,
    ) {
        let Some(peer) = context.peers.get(link).filter(|_| self.is_planned) else {
            return;
        };
        let sent_count = self.get_sent_count(link, peer, subscriptions);
        let (index, end_count) = (sources.recorder.index(), context.storage.checkpoint_count());
        let plan = (peer.view_limit.filter(|limit| *limit <= sent_count))
            .and_then(|_| index.plan_step([sent_count; 2], end_count, sources.view_bytes));
        let Some(StepPlan { id, .. }) =
            plan.filter(|plan| Some(plan.id) != self.priced_step.map(|step| step.0))
        else {
            return;
        };
        let key = (id, Encoding::Modeled);
        let is_merging = sources.forecast.backlog_count >= sources.config.interval;
        let start_at = (self
            .last_pricing
            .filter(|(last_id, _)| is_merging || *last_id == id))
        .map(|(_, time)| time + PRICING_INTERVAL);
        if let Some(byte_count) = sources.encodings.find_size(key) {
            self.priced_step = Some((id, byte_count));
            context.env.wake_now();
        } else if sources.encodings.is_idle() && context.env.is_due(start_at.unwrap_or_default()) {
            self.last_pricing = Some((id, context.env.now()));
            let (reserved_bytes, view_bytes) = (sources.config.reserved_bytes, sources.view_bytes);
            (sources.encodings).start_step(
                context,
                sources.recorder,
                key,
                reserved_bytes,
                view_bytes,
            );
        }
    }

    /// Sends the next ones of `frames`, which are `None` if the step is gone. Returns whether that has completed the step.
    fn send_frames(&mut self, peers: &mut Peers, link: LinkId, frames: Option<FrameList>) -> bool {
        let Some(frames) = frames else {
            self.cancel_transfer(peers, link);
            return false;
        };
        while let Some(Transfer {
            id,
            encoding,
            next_index: index,
        }) = self.transfer
            && (index as usize) < frames.count_frames()
            && peers.get(link).is_some_and(has_capacity)
        {
            let bytes = match frames.read_frame(index as usize) {
                Ok(bytes) => bytes,
                Err(error) => {
                    tracing::warn!(
                        "cannot read a step, so its receiver gets none on this link: {error}"
                    );
                    self.request = None;
                    self.cancel_transfer(peers, link);
                    return false;
                }
            };
            let is_end = StepFrame::is_end(&bytes);
            self.transfer = (!is_end).then_some(Transfer {
                id,
                encoding,
                next_index: index + 1,
            });
            if is_end {
                self.sent_counts.push_back(id.end_count);
                self.last_step_count = id.end_count;
            }
            let sequence = self.sequence;
            peers.send(
                link,
                &StepMessage::Frame {
                    sequence,
                    id,
                    encoding,
                    index,
                    bytes,
                }
                .to_message(),
            );
        }
        self.transfer.is_none()
    }
}

/// How many of a subscriber's own entries a step up to `end_length` has passed. `own_counts` says how many are confirmed at
/// both ends of `lengths`. It stores those after the step, which therefore cost no bytes as checkpoints.
fn estimate_skipped_entries(own_counts: Range<u64>, lengths: Range<u64>, end_length: u64) -> u64 {
    let share = end_length.saturating_sub(lengths.start) as f64
        / lengths.end.saturating_sub(lengths.start).max(1) as f64;
    let later_count = own_counts.end.saturating_sub(own_counts.start) as f64 * (1.0 - share);
    own_counts.end.saturating_sub(later_count as u64)
}

/// The checkpoint count that a peer at `certain_count` reaches by the checkpoints up to `sent_count`.
fn find_certified_count(storage: &ChainStorage, certain_count: u64, sent_count: u64) -> u64 {
    let is_certified = |count: &u64| {
        (storage.history().read_header(count - 1))
            .is_ok_and(|(_, certificate)| certificate.is_some())
    };
    let mut counts = (certain_count + 1..=sent_count)
        .rev()
        .take(MAX_UNCERTIFIED_COUNT as usize);
    counts.find(is_certified).unwrap_or(certain_count)
}

fn has_capacity(peer: &Peer) -> bool {
    let queue_bytes =
        |rate| ((rate as f64 * QUEUE_DURATION.as_secs_f64()) as usize).max(MIN_QUEUE_BYTES);
    peer.has_bulk_capacity()
        && (peer.estimate.estimate_uplink_rate())
            .is_none_or(|rate| peer.count_queued_bytes() < queue_bytes(rate))
}

/// A link whose rate is not measured is slow only if its round trip is that of a geostationary satellite.
fn select_encoding(peer: &Peer) -> Encoding {
    match (peer.estimate.estimate_uplink_rate()).is_some_and(|rate| rate < MAX_MODELED_RATE) {
        true => Encoding::Modeled,
        false => Encoding::Plain,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_skips_only_its_share_of_the_own_entries() {
        let counts = [1_500, 2_000]
            .map(|end_length| estimate_skipped_entries(100..900, 1_000..2_000, end_length));
        assert_eq!(counts, [500, 900]);
    }
}
