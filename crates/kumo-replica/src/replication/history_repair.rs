//! Refetching confirmed history that is damaged, or that a confirmer skipped with a snapshot.
//!
//! Ranges are fetched from their end, because the stored checkpoint after a range authenticates it.

pub(crate) mod gap_query;

use std::{collections::BTreeSet, ops::Range, time::Duration};

use kumo_chain::{ChainState, ConfirmerSet, Role};
use kumo_log::{Hash, PublicKey};
use kumo_store::{BackfillJob, BackfillResult, HistoryReader, HistoryRecord, StoreError};
use kumo_sync::replication::TopicMessage;
use kumo_sync::{
    fetch::{Backoff, RequestTracker, SourceSelector},
    replication::{Access, CheckpointItem, Message, Peer, Peers},
    topology::LinkId,
};
use kumo_view::{ViewHandle, ViewKind};

use self::gap_query::{GapMessage, HistoryGapQuery, StoredRange, build_answer};
use crate::{
    context::{
        Context, confirmers::ConfirmerRole, environment::Environment, jobs::JobOutput,
        storage::ChainStorage,
    },
    replication::checkpoint_intake::IntakeError,
};

/// Which history this node must store, given its snapshots.
pub(crate) trait RequiredHistory {
    /// The checkpoint count of the intact snapshot, or 0.
    fn get_snapshot_count(&self) -> u64;

    /// Whether an admin has recently asked to make this node a confirmer.
    fn is_candidate(&self, env: &Environment) -> bool;

    /// The last checkpoints that this node should have and cannot read.
    fn find_missing_history(
        &self,
        storage: &ChainStorage,
        view: &ViewHandle,
        env: &Environment,
    ) -> Option<Range<u64>>;
}

/// The pack bytes from which a reply takes no further checkpoint. Each reply becomes one file.
const REPLY_BYTES: usize = 2 << 20;
const MAX_REPLY_CHECKPOINTS: usize = 4096;
/// The bytes of a reply from which it keeps another certificate. The receiver's subscribers commit only at those.
const CERTIFICATE_INTERVAL_BYTES: usize = 32 << 10;
/// How often the history is checked for damage that a read on another thread has found.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a peer may take to reply before the next one is asked.
const REPLY_TIMEOUT: Backoff = Backoff::constant(Duration::from_secs(20));
/// The pause between two replies and their fsync calls, which leaves time for confirmation.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// How long a confirmer may block a majority with a damaged checkpoint before it gives that up.
const BLOCKING_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a device without a view waits for a peer that has its missing checkpoints, before it gives up the later ones.
const VIEW_SOURCE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pack bytes from which one scrub step reads no further checkpoint.
const SCRUB_STEP_BYTES: usize = 256 << 10;
const SCRUB_STEP_CHECKPOINTS: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct HistoryRepair {
    /// The checkpoints that the present pass of the scrub has not verified.
    unverified_indexes: Range<u64>,
    /// Since when a majority has lacked a checkpoint that is damaged here.
    blocking_since: Option<Duration>,
    /// Since when this device has had no view, and no peer that has the checkpoints which it must replay.
    no_source_since: Option<Duration>,
    request: RequestTracker,
    /// The requests since the last useful reply, apart from the next one to its source.
    attempt_count: usize,
    /// The end of the indexes of the last request.
    requested_end: u64,
    /// The link and the requested end of each reply with no checkpoint since the last useful reply.
    empty_replies: BTreeSet<(LinkId, u64)>,
    /// The epoch in which the operator waived the missing checkpoints, and their end.
    waived_gap: Option<(u64, u64)>,
    /// When the history is checked next, unless a request is outstanding.
    check_at: Duration,
    /// Whether a job is storing a reply. At most one does.
    is_storing: bool,
    gap_query: HistoryGapQuery,
    /// Set if the last request was for a result of `gap_query`.
    reported_range: Option<StoredRange>,
    /// The links whose reply a job is reading.
    served_links: BTreeSet<LinkId>,
}

impl HistoryRepair {
    /// Whether no peer offers the end of `indexes`, or two requests per peer had no success.
    pub fn is_history_unobtainable(&self, context: &Context, indexes: &Range<u64>) -> bool {
        rank_sources(context, indexes).is_empty()
            || self.attempt_count > 2 * context.peers.iter().count()
    }

    /// Whether this node stores all confirmed history, apart from a gap that the operator has waived or
    /// that every other confirmer has too. Neither a timeout nor a missing link shows the latter, and
    /// nor does a confirmer that has the checkpoints and cannot read them.
    pub fn has_complete_history(&self, context: &Context) -> bool {
        let Some(indexes) = context.storage.history().find_missing_range(0) else {
            return true;
        };
        let confirmers = context.storage.chain().confirmers();
        let has_same_gap = |(link, peer): (LinkId, &Peer)| {
            (peer.status).is_some_and(|status| status.first_checkpoint_index >= indexes.end)
                && [indexes.end, indexes.start + 1]
                    .iter()
                    .all(|end| self.empty_replies.contains(&(link, *end)))
        };
        let mut other_keys = confirmers
            .keys
            .iter()
            .filter(|key| **key != context.env.key());
        self.waived_gap == Some((confirmers.epoch, indexes.end))
            || (self.is_history_unobtainable(context, &indexes)
                && self.reported_range.is_none()
                && !self.gap_query.may_find_history(&context.storage)
                && other_keys.all(|key| {
                    (context.peers.iter().filter(|(_, peer)| peer.key == *key)).any(has_same_gap)
                }))
    }

    /// Counts the present history as complete until the confirmers change, on the operator's word.
    pub fn waive_gap(&mut self, storage: &ChainStorage) {
        let indexes = storage.history().find_missing_range(0);
        self.waived_gap = indexes.map(|indexes| (storage.chain().confirmers().epoch, indexes.end));
    }

    /// What the missing history of a confirmer or a candidate prevents, and the remedy.
    pub fn describe_problem(
        &self,
        context: &Context,
        required: &dyn RequiredHistory,
    ) -> Option<String> {
        let is_incomplete = needs_all_history(&context.storage, required, &context.env)
            && !self.has_complete_history(context);
        is_incomplete.then(|| {
            "this node is no complete copy of the history yet, so do not wipe another hub; connect every hub, \
             and only if no node can supply the missing checkpoints, run `kumo confirmer trust-disk` here"
                .to_owned()
        })
    }

    pub fn advance(
        &mut self,
        role: ConfirmerRole,
        context: &mut Context,
        view: &ViewHandle,
        required: &dyn RequiredHistory,
    ) {
        let needs_history = needs_all_history(&context.storage, required, &context.env);
        if needs_history {
            self.gap_query
                .send_queries(&context.storage, &mut context.peers);
        }
        let deadline = self.request.get_deadline(&context.peers, REPLY_TIMEOUT);
        if self.is_storing || !context.env.is_due(deadline.unwrap_or(self.check_at)) {
            return;
        }
        self.request.fail_request();
        if context.storage.stop_cause().is_none()
            && let Err(error) = context.storage.restore_active_history_file()
        {
            tracing::warn!("cannot restore the deleted history file: {error}");
        }
        self.unverified_indexes = self.scrub_history(&context.storage, &context.env);
        let missing = (required.find_missing_history(&context.storage, view, &context.env))
            .and_then(|indexes| {
                probe_adjacent_damage(&context.storage, &indexes);
                required.find_missing_history(&context.storage, view, &context.env)
            });
        self.empty_replies
            .retain(|&(link, _)| missing.is_some() && context.peers.get(link).is_some());
        self.reported_range = (needs_history && !context.peers.is_download_paused())
            .then(|| {
                self.gap_query.find_stored_range(
                    &context.storage,
                    &context.peers,
                    &context.env.key(),
                    self.attempt_count,
                )
            })
            .flatten();
        if let Some(StoredRange { link, indexes, .. }) = self.reported_range.clone() {
            self.attempt_count += 1;
            self.request.start_request(context.env.now(), link);
            self.requested_end = indexes.end;
            context.peers.send(link, &Message::HistoryRequest(indexes));
        } else if let Some(indexes) = missing
            && !context.peers.is_download_paused()
            && let Some(link) = rank_sources(context, &indexes).select_next(&self.request)
        {
            let follows_success =
                self.request.last_source().is_some() && self.request.failure_count() == 0;
            self.attempt_count = if follows_success {
                0
            } else {
                self.attempt_count + 1
            };
            self.request.start_request(context.env.now(), link);
            self.requested_end = self.select_request_end(link, &indexes);
            context.peers.send(
                link,
                &Message::HistoryRequest(indexes.start..self.requested_end),
            );
        } else {
            (self.request, self.attempt_count) = (RequestTracker::default(), 0);
            self.check_at = context.env.now() + CHECK_INTERVAL;
        }
        self.blocking_since = self.abandon_blocking_checkpoint(role, context, view, required);
        self.no_source_since = self.abandon_unusable_checkpoints(context, view, required);
        context.env.wake_at(
            self.request
                .get_deadline(&context.peers, REPLY_TIMEOUT)
                .unwrap_or(self.check_at),
        );
    }

    /// The end of the next request for `indexes` to `link`. A peer that lacks the last checkpoint is asked
    /// for the first, since it may store a part of `indexes` that this node cannot authenticate yet.
    fn select_request_end(&self, link: LinkId, indexes: &Range<u64>) -> u64 {
        let is_empty = |end| self.empty_replies.contains(&(link, end));
        match is_empty(indexes.end) && !is_empty(indexes.start + 1) {
            true => indexes.start + 1,
            false => indexes.end,
        }
    }

    /// Reads the newest checkpoints of a confirmer that this pass has not verified, so that it finds damage
    /// while other copies exist. Returns the indexes that remain. A call that starts a pass reads nothing,
    /// which keeps the start of the process fast.
    fn scrub_history(&self, storage: &ChainStorage, env: &Environment) -> Range<u64> {
        let (history, mut indexes) = (storage.history(), self.unverified_indexes.clone());
        if indexes.is_empty() {
            history.close_cached_segments();
        }
        if indexes.is_empty() || !storage.is_confirmer(&env.key()) {
            return 0..history.checkpoint_count();
        }
        let mut byte_count = 0;
        for index in indexes.by_ref().rev().take(SCRUB_STEP_CHECKPOINTS) {
            // A read that finds damage adds `index` to the missing range.
            if let Ok(record) = history.read_record(index) {
                byte_count += record.pack.len();
            }
            if byte_count >= SCRUB_STEP_BYTES {
                break;
            }
        }
        indexes
    }

    /// An election waits for the longest certified chain. If this confirmer alone has its end and
    /// cannot read it, it restarts without it, as `recovering`. The majority that accepted those
    /// checkpoints then certifies them again. Returns since when that has been the case.
    fn abandon_blocking_checkpoint(
        &mut self,
        role: ConfirmerRole,
        context: &mut Context,
        view: &ViewHandle,
        required: &dyn RequiredHistory,
    ) -> Option<Duration> {
        let (missing, confirmers) = (
            required.find_missing_history(&context.storage, view, &context.env)?,
            context.storage.chain().confirmers(),
        );
        let peer_count = context
            .peers
            .iter()
            .map(|(_, peer)| peer.checkpoint_count())
            .max()?;
        let linked = confirmers
            .keys
            .iter()
            .filter(|key| context.peers.find_link(key).is_some());
        if !role.is_confirmer || peer_count >= missing.end || linked.count() < confirmers.majority()
        {
            return None;
        }
        let since = self.blocking_since.unwrap_or(context.env.now());
        // A range that a snapshot skipped is missing too, but the snapshot replaces it.
        let index = missing.start.max(peer_count);
        let is_damaged = || {
            matches!(
                context.storage.history().read_record(index),
                Err(StoreError::Damaged { .. })
            )
        };
        if context.env.now() >= since + BLOCKING_TIMEOUT && is_damaged() {
            let error = context.storage.abandon_history(index);
            tracing::error!("{error}");
        }
        Some(since)
    }

    /// A device must write offline. If a gap keeps it from replaying its history, it restarts with the checkpoints before
    /// that gap, as after a damaged header. A confirmer may have the only copy of the later ones, and keeps them.
    /// Returns since when that has been the case.
    fn abandon_unusable_checkpoints(
        &self,
        context: &mut Context,
        view: &ViewHandle,
        required: &dyn RequiredHistory,
    ) -> Option<Duration> {
        let missing = required.find_missing_history(&context.storage, view, &context.env)?;
        let (membership, key) = (context.storage.chain().membership(), context.env.key());
        let status = view.get_status();
        let has_source = (context.peers.iter())
            .any(|(_, peer)| !peer.is_silent && peer.checkpoint_count() > missing.start);
        if has_source
            || view.read_published(ViewKind::Latest).is_some()
            || !(status.needs_snapshot || status.last_error.is_some())
            || status
                .applied_checkpoint_count
                .max(required.get_snapshot_count())
                > missing.start
            || needs_all_history(&context.storage, required, &context.env)
            || membership.has_ever_had_role(&key, Role::Confirmer)
            || ![
                membership.get_roles_at(&key, missing.start),
                membership.get_roles(&key),
            ]
            .iter()
            .all(|roles| roles.contains(Role::Writer))
        {
            return None;
        }
        let since = self.no_source_since.unwrap_or(context.env.now());
        if context.env.now() >= since + VIEW_SOURCE_TIMEOUT {
            let error = context.storage.abandon_history(missing.start);
            tracing::error!("{error}");
        }
        Some(since)
    }

    pub fn handle_gap_message(&mut self, context: &mut Context, link: LinkId, message: GapMessage) {
        match message {
            GapMessage::Query { end } => {
                let answer = GapMessage::Answer(build_answer(&context.storage, end));
                context.peers.send(link, &answer.to_message());
            }
            GapMessage::Answer(answer) => {
                if self.gap_query.record_answer(link, answer) {
                    self.check_at = self.check_at.min(context.env.now() + REQUEST_INTERVAL);
                }
            }
        }
    }

    /// Reads the reply in a job, since compacted checkpoints must be rebuilt. A link with a full queue, or with such
    /// a job, gets no reply.
    pub fn handle_history_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        indexes: Range<u64>,
    ) {
        if context
            .peers
            .get(link)
            .is_some_and(Peer::has_reply_capacity)
            && self.served_links.insert(link)
        {
            let history = context.storage.history().clone();
            // A checkpoint that is committed meanwhile may follow the peer's removal.
            let indexes = if indexes.end <= history.checkpoint_count() {
                indexes
            } else {
                0..0
            };
            context.env.start_bulk_job(move || {
                JobOutput::HistoryReply(link, read_history_reply(&history, indexes))
            });
        }
    }

    pub fn send_history_reply(
        &mut self,
        peers: &mut Peers,
        link: LinkId,
        items: Vec<CheckpointItem>,
    ) {
        self.served_links.remove(&link);
        if peers
            .get(link)
            .is_some_and(|peer| peer.access == Access::Member)
        {
            peers.send(link, &Message::History(items));
        }
    }

    pub fn handle_history(
        &mut self,
        storage: &mut ChainStorage,
        view: &ViewHandle,
        required: &dyn RequiredHistory,
        env: &mut Environment,
        link: LinkId,
        items: Vec<CheckpointItem>,
    ) {
        let Some((missing, last)) = required
            .find_missing_history(storage, view, env)
            .zip(items.last())
        else {
            if self.reported_range.is_some() && self.request.source() == Some(link) {
                self.gap_query.discard_answers(link);
            }
            let is_new_reply = items.is_empty()
                && self.request.source() == Some(link)
                && self.empty_replies.insert((link, self.requested_end));
            self.finish_history_request(env, link, false);
            // A hub is `recovering` until every other one has answered each kind of request.
            if is_new_reply && storage.is_confirmer(&env.key()) {
                self.check_at = env.now() + REQUEST_INTERVAL;
            }
            return;
        };
        self.empty_replies.retain(|&(source, _)| source != link);
        let reported_range = (self.reported_range.clone()).filter(|range| range.link == link);
        let last_hash = reported_range.as_ref().map(|range| range.last_hash);
        let missing = reported_range.map_or(missing, |range| range.indexes);
        let is_requested = !self.is_storing
            && last.checkpoint.index.checked_add(1) == Some(missing.end)
            && items.len() as u64 <= missing.end - missing.start;
        match is_requested.then(|| prepare_backfill(storage, env, items, last_hash)) {
            Some(Ok(job)) => {
                self.is_storing = true;
                return env.start_job(move || JobOutput::Backfill(link, job.run()));
            }
            Some(Err(error)) => tracing::warn!("cannot use refetched checkpoints: {error}"),
            None => {}
        }
        self.finish_history_request(env, link, false);
    }

    pub fn finish_backfill(
        &mut self,
        storage: &mut ChainStorage,
        env: &Environment,
        link: LinkId,
        result: BackfillResult,
    ) {
        assert!(self.is_storing, "a backfill finished twice");
        self.is_storing = false;
        let result = storage.finish_backfill(result);
        storage
            .download_backoff_mut()
            .record_download(env.now(), &result);
        if let Err(error) = &result {
            tracing::warn!("cannot store refetched checkpoints: {error}");
        }
        self.finish_history_request(env, link, result.is_ok());
    }

    fn finish_history_request(&mut self, env: &Environment, link: LinkId, is_useful: bool) {
        if self.request.source() != Some(link) {
            return;
        }
        if is_useful {
            self.empty_replies.clear();
            self.request.complete_request();
            self.check_at = env.now() + REQUEST_INTERVAL;
        } else {
            self.request.fail_request();
            self.check_at = env.now() + CHECK_INTERVAL;
        }
    }
}

fn needs_all_history(
    storage: &ChainStorage,
    required: &dyn RequiredHistory,
    env: &Environment,
) -> bool {
    storage.is_confirmer(&env.key()) || required.is_candidate(env)
}

/// Reads outwards from `indexes` up to an intact checkpoint. Damage usually spans many checkpoints, and a
/// client's read finds only one, so each of the others would fail a later read.
fn probe_adjacent_damage(storage: &ChainStorage, indexes: &Range<u64>) {
    let history = storage.history();
    let is_damaged = |index| matches!(history.read_record(index), Err(StoreError::Damaged { .. }));
    let _ = (0..indexes.start).rev().all(is_damaged);
    let _ = (indexes.end..history.checkpoint_count()).all(is_damaged);
}

/// Whether this node takes history from `peer`. The checkpoints verify themselves, so a confirmer also
/// takes them from a removed one, which may have the only intact copy.
pub(crate) fn is_history_source(storage: &ChainStorage, peer: &Peer, own_key: &PublicKey) -> bool {
    let membership = storage.chain().membership();
    peer.access == Access::Member
        || (storage.is_confirmer(own_key)
            && membership.has_ever_had_role(&peer.key, Role::Confirmer))
}

fn advertises_end(peer: &Peer, indexes: &Range<u64>) -> bool {
    peer.status.is_some_and(|status| {
        status.first_checkpoint_index < indexes.end && indexes.end <= status.checkpoint_count
    })
}

/// The members that may have the end of `indexes`, first those that advertise it.
fn rank_sources(context: &Context, indexes: &Range<u64>) -> SourceSelector<bool> {
    let membership = context.storage.chain().membership();
    let candidates = context.peers.iter().filter_map(|(link, peer)| {
        let status = peer
            .status
            .filter(|status| status.first_checkpoint_index < indexes.end);
        let is_advertised = advertises_end(peer, indexes);
        // A former confirmer keeps what precedes its own fast-forward, and does not advertise it.
        let is_candidate =
            status.is_some() || membership.has_ever_had_role(&peer.key, Role::Confirmer);
        (is_candidate && is_history_source(&context.storage, peer, &context.env.key()))
            .then_some((link, !is_advertised))
    });
    SourceSelector::with_priorities(&context.peers, candidates)
}

/// Reads one reply with the readable end of `indexes`.
fn read_history_reply(history: &HistoryReader, indexes: Range<u64>) -> Vec<CheckpointItem> {
    let (mut items, mut byte_count, mut certificate_offset) = (Vec::new(), 0, 0);
    for index in indexes.rev().take(MAX_REPLY_CHECKPOINTS) {
        if byte_count >= REPLY_BYTES {
            break;
        }
        let Ok(record) = history.read_record(index) else {
            break;
        };
        let is_needed = byte_count >= certificate_offset || record.checkpoint.has_effects();
        if is_needed && record.certificate.is_some() {
            certificate_offset = byte_count + CERTIFICATE_INTERVAL_BYTES;
        }
        byte_count += record.pack.len()
            + size_of::<CheckpointItem>()
            + record.checkpoint.estimate_memory_bytes();
        items.push(CheckpointItem {
            checkpoint: record.checkpoint,
            pack: record.pack,
            is_partial: false,
            certificate: record.certificate.filter(|_| is_needed),
        });
    }
    items.reverse();
    items
}

fn prepare_backfill(
    storage: &mut ChainStorage,
    env: &Environment,
    items: Vec<CheckpointItem>,
    last_hash: Option<Hash>,
) -> Result<BackfillJob, IntakeError> {
    let chain = storage.chain();
    items
        .iter()
        .try_for_each(|item| verify_past_certificate(chain, item, env))?;
    let to_record = |item: CheckpointItem| HistoryRecord {
        checkpoint: item.checkpoint,
        pack: item.pack,
        certificate: item.certificate,
        audit_signatures: Vec::new(),
    };
    let records: Vec<_> = items.into_iter().map(to_record).collect();
    let result = storage.begin_backfill_with_hash(&records, last_hash);
    if result.is_err() {
        storage
            .download_backoff_mut()
            .record_download(env.now(), &result);
    }
    Ok(result?)
}

/// Checks the certificate that this node will pass on with `item`. A checkpoint that may end an
/// epoch must have one, and so must the last of the chain.
pub(crate) fn verify_past_certificate(
    chain: &ChainState,
    item: &CheckpointItem,
    env: &Environment,
) -> Result<(), IntakeError> {
    let index = item.checkpoint.index;
    let Some(certificate) = &item.certificate else {
        let is_optional =
            !item.checkpoint.has_effects() && index.saturating_add(1) < chain.checkpoint_count();
        return is_optional
            .then_some(())
            .ok_or(IntakeError::Mismatch(index));
    };
    if (certificate.vote.index, certificate.vote.hash) != (index, item.checkpoint.compute_hash()) {
        return Err(IntakeError::Mismatch(index));
    }
    let membership = chain.membership();
    let keys = membership.all_members().map(|member| member.key);
    let mut keys: Vec<_> = keys
        .filter(|key| {
            membership
                .get_roles_at(key, index)
                .contains(Role::Confirmer)
        })
        .collect();
    keys.sort_unstable();
    // The signatures cover the epoch, so a wrong one fails to verify.
    let (epoch, first_index) = (certificate.vote.epoch, 0);
    let confirmers = ConfirmerSet {
        epoch,
        first_index,
        keys,
    };
    Ok(certificate.verify_with_takeovers(
        chain.database(),
        &confirmers,
        env.accepted_takeovers(),
    )?)
}
