//! Fetching the positions and outcomes of entries that a snapshot skipped.
//!
//! A device needs those of its own entries, for their receipts, and after a repair those of its recent history. A confirmer needs all, because it serves
//! the whole history and answers the devices. A candidate starts on them before its promotion. No progress is stored: after a start or an installation, a
//! background scan finds what the view lacks.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kumo_chain::{ChainState, KnownLogs};
use kumo_log::{DecodeError, EntryId, LogId, PublicKey, codec};
use kumo_order::{order_checkpoint, recovery::ChainPosition};
use kumo_store::HistoryReader;
use kumo_sync::{
    fetch::{Backoff, RequestTracker},
    replication::{LogRange, Peers},
};
use kumo_view::{
    CheckpointSource, ConfirmedOutcome, OutcomeCode, ViewError, ViewHandle, ViewKind, ViewReader,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::{
        Context, confirmers::has_confirmer_link, environment::Environment, storage::ChainStorage,
    },
    replication::history_repair::RequiredHistory,
    rpc::{Call, Method, Responder, RpcRequest, poll_confirmer_destination, send_request},
    snapshots::{SnapshotJobOutput, catalog::Catalog},
};

/// Outcomes are checked and requested in aligned pages of the size of the view's rows, so that an
/// imported row never replaces a longer one.
const PAGE_ENTRIES: u64 = 1024;
const MAX_REQUEST_ENTRIES: u64 = 128 * PAGE_ENTRIES;
const MAX_REQUEST_RANGES: usize = 1024;
/// The decompressed size of a response in which each entry is a range of its own.
const MAX_RESPONSE_CONTENT_BYTES: usize = 40 * MAX_REQUEST_ENTRIES as usize;
/// The most pages that one job checks, so that other jobs get their turn.
const MAX_SCANNED_PAGES: usize = 4096;
/// The most requests of peers that wait for a job. Further ones are dropped, and repeated.
const MAX_PENDING_REPLIES: usize = 64;
/// The delay before a request is repeated.
const REQUEST_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(60));
/// How long a fast-forward keeps the old view, whose receipts are tentative, while the outcomes are fetched.
const MAX_INSTALLATION_DELAY: Duration = Duration::from_secs(5);
/// The same on a device with a route to a confirmer, whose reply may be queued on a slow link.
const MAX_ROUTED_INSTALLATION_DELAY: Duration = Duration::from_secs(20);

/// How long a confirmer asks in vain before it recomputes the outcomes from its history.
const REPLAY_DELAY: Duration = Duration::from_secs(60);

/// Asks a confirmer for the outcomes of confirmed entries. The response is the result of [`encode_outcomes`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OutcomeRequest {
    /// The end of a chain that confirms them. A merged entry has the same id on two chains, but another position and outcome.
    pub position: ChainPosition,
    pub ranges: Vec<LogRange>,
}

impl RpcRequest for OutcomeRequest {
    const METHOD: Method = Method::OUTCOMES;
    type Response = Bytes;
}

/// What a job of [`OutcomeRepair`] computed.
pub(crate) enum OutcomeJobOutput {
    Scan {
        missing: Vec<LogRange>,
        next: Option<EntryId>,
    },
    EncodedReply(Responder<OutcomeRequest>, Bytes),
}

/// The own entries that the fast-forward in progress skips.
struct SkippedOutcomes {
    /// The checkpoint count of its snapshot.
    checkpoint_count: u64,
    ranges: Vec<LogRange>,
    /// For how much of the wait the node has had a responsive link.
    linked_duration: Duration,
    /// The time of the last check, if the node had one then.
    linked_at: Option<Duration>,
}

pub(crate) struct OutcomeRepair {
    view: ViewHandle,
    /// The next entry to check, while a scan is in progress.
    cursor: Option<EntryId>,
    /// The view's store generation and known logs, and whether the node was a confirmer, when the last scan began.
    scanned_state: Option<(u64, KnownLogs, bool)>,
    /// Whether the last scan began on a candidate with all history, and so covers every log.
    is_candidate_scan: bool,
    is_scanning: bool,
    /// Whether the scan in progress has found missing outcomes.
    pub is_incomplete: bool,
    missing: Vec<LogRange>,
    request: RequestTracker,
    skipped: Option<SkippedOutcomes>,
    /// When outcomes last arrived, or none were missing.
    progressed_at: Duration,
    pending_reply_count: usize,
    /// The end of a chain that confirms `missing`.
    position: Option<ChainPosition>,
    /// The requested outcomes that replies have lacked since the last progress.
    unanswered_count: u64,
}

impl OutcomeRepair {
    pub fn new(view: ViewHandle) -> Self {
        Self {
            view,
            cursor: None,
            scanned_state: None,
            is_candidate_scan: false,
            is_scanning: false,
            is_incomplete: false,
            missing: Vec::new(),
            request: RequestTracker::default(),
            skipped: None,
            progressed_at: Duration::ZERO,
            pending_reply_count: 0,
            position: None,
            unanswered_count: 0,
        }
    }

    pub fn describe_problem(&self) -> Option<String> {
        let entry_count = count_entries(&self.missing);
        (entry_count > 0).then(|| format!("the outcomes of {entry_count} confirmed entries were skipped by a snapshot, and are fetched from a confirmer"))
    }

    fn add_missing(&mut self, ranges: Vec<LogRange>) {
        self.missing.extend(ranges);
        self.request = RequestTracker::default();
    }

    /// Requests the outcomes of this node's stored entries that `chain` confirms and the view does not.
    fn request_skipped_outcomes(
        &mut self,
        storage: &ChainStorage,
        env: &Environment,
        chain: &ChainState,
    ) {
        let view = self.view.read(ViewKind::Confirmed);
        let own_logs = chain.logs().iter_writer_logs(env.key());
        let ranges = own_logs.map(|(ref log, state)| {
            // Until a view is published, it replays the stored checkpoints, and the installation waits for that.
            let start = (view.as_ref()).map_or(storage.chain().get_log_length(log), |view| {
                view.get_log_length(log)
            });
            LogRange {
                log: *log,
                indexes: start..state.length.min(storage.graph().get_stored_length(log)),
            }
        });
        let ranges: Vec<_> = ranges.filter(|range| !range.indexes.is_empty()).collect();
        if !ranges.is_empty() {
            // They replace the ranges of an earlier snapshot, and a later scan finds the other ones again.
            (self.missing, self.scanned_state) = (Vec::new(), None);
            self.add_missing(ranges.clone());
            self.position = Some(get_position(chain));
        }
        self.skipped = Some(SkippedOutcomes {
            checkpoint_count: chain.checkpoint_count(),
            ranges,
            linked_duration: Duration::ZERO,
            linked_at: None,
        });
    }

    /// Requests the outcomes of the own entries that the fast-forward to `chain` skips, once.
    pub fn prefetch_outcomes(&mut self, context: &Context, chain: &ChainState) {
        let requested_count = (self.skipped.as_ref()).map(|skipped| skipped.checkpoint_count);
        if requested_count != Some(chain.checkpoint_count()) {
            self.request_skipped_outcomes(&context.storage, &context.env, chain);
        }
    }

    /// Whether the fast-forward to `chain` waits for the outcomes of the own entries that it skips. A node without
    /// links keeps its old view until it has one, as it would if the download had ended a moment earlier.
    pub fn delay_installation(&mut self, context: &mut Context, chain: &ChainState) -> bool {
        self.prefetch_outcomes(context, chain);
        let view = self.view.read(ViewKind::Confirmed);
        let is_missing = |range: &LogRange| {
            // The view applies the stored checkpoints meanwhile.
            (view.as_ref()).is_none_or(|view| view.get_log_length(&range.log) < range.indexes.end)
                && (self.missing.iter())
                    .any(|other| other.log == range.log && other.indexes.end > range.indexes.start)
        };
        let Some(skipped) =
            (self.skipped.as_mut()).filter(|skipped| skipped.ranges.iter().any(is_missing))
        else {
            return false;
        };
        let has_link = context.peers.iter().any(|(_, peer)| !peer.is_silent);
        let now = context.env.now();
        skipped.linked_duration += now - skipped.linked_at.unwrap_or(now);
        skipped.linked_at = has_link.then_some(now);
        let delay = match has_hub_route(&context.storage, &context.peers)
            && !context.storage.is_confirmer(&context.env.key())
        {
            true => MAX_ROUTED_INSTALLATION_DELAY,
            false => MAX_INSTALLATION_DELAY,
        };
        !has_link
            || !context
                .env
                .is_due(now + delay.saturating_sub(skipped.linked_duration))
    }

    pub fn advance(&mut self, context: &mut Context, catalog: &Catalog, retained_entry_count: u64) {
        // Only a node with a snapshot or a step has skipped or pruned anything.
        if catalog.committed().is_none() && catalog.step_count() == 0 && self.skipped.is_none() {
            return;
        }
        let passed = (self.skipped)
            .take_if(|skipped| skipped.checkpoint_count <= context.storage.checkpoint_count());
        if passed.is_some_and(|skipped| !skipped.ranges.is_empty()) {
            // A replay may have computed them.
            (self.missing, self.scanned_state) = (Vec::new(), None);
        }
        let is_confirmer = context.storage.is_confirmer(&context.env.key());
        let state = self
            .view
            .get_store_generation()
            .map(|generation| (generation, self.view.get_known_logs(), is_confirmer));
        let is_candidate =
            !is_confirmer && is_complete_candidate(&context.storage, catalog, &context.env);
        let was_candidate = std::mem::replace(&mut self.is_candidate_scan, is_candidate);
        if std::mem::replace(&mut self.scanned_state, state) != state
            || (is_candidate && !was_candidate)
        {
            self.cursor = Some(EntryId {
                log: LogId::default(),
                index: 0,
            });
        }
        self.is_incomplete &= self.cursor.is_some() || self.is_scanning;
        self.is_incomplete |= !self.missing.is_empty();
        if self.missing.is_empty() {
            self.progressed_at = context.env.now();
            return self.start_outcome_scan(
                &context.storage,
                &mut context.env,
                retained_entry_count,
            );
        }
        let replay_at = self.progressed_at + REPLAY_DELAY;
        if is_confirmer
            && context.env.is_due(replay_at)
            && catalog
                .find_missing_history(&context.storage, &self.view, &context.env)
                .is_none()
        {
            tracing::warn!("no confirmer supplies the skipped outcomes; replaying the history");
            self.view.replay_history();
            (self.missing, self.cursor) = (Vec::new(), None);
        } else {
            // No confirmer has the outcomes within a common gap, so they must not block the later ones.
            if is_confirmer && self.unanswered_count > 0 {
                self.start_outcome_scan(&context.storage, &mut context.env, retained_entry_count);
            }
            self.send_outcome_request(context);
        }
    }

    fn start_outcome_scan(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        retained_entry_count: u64,
    ) {
        if self.is_scanning || self.cursor.is_none() {
            return;
        }
        let Some(view) = self.view.read(ViewKind::Confirmed) else {
            return;
        };
        let Some(cursor) = self.cursor.take() else {
            return;
        };
        self.is_scanning = true;
        let chain = view.chain();
        self.position = Some(get_position(chain));
        let writer =
            Some(env.key()).filter(|key| !storage.is_confirmer(key) && !self.is_candidate_scan);
        let history = storage.history().clone();
        env.start_job(move || {
            let recent_start =
                writer.and_then(|_| find_recent_start(&view, &history, retained_entry_count));
            let (missing, next) = find_missing_pages(&view, writer, recent_start.as_ref(), cursor);
            SnapshotJobOutput::Outcomes(OutcomeJobOutput::Scan { missing, next }).into()
        });
    }

    fn send_outcome_request(&mut self, context: &mut Context) {
        if let Some(position) = self.position
            && let Some(destination) =
                poll_confirmer_destination(context, &mut self.request, REQUEST_TIMEOUT)
        {
            let ranges = limit_ranges(&self.missing);
            let request = OutcomeRequest { position, ranges };
            send_request(&mut context.env, destination, &request);
        }
    }

    pub fn answer_request(&mut self, call: Call<OutcomeRequest>, context: &mut Context) {
        let is_able = context.storage.is_confirmer(&context.env.key())
            && self.pending_reply_count < MAX_PENDING_REPLIES;
        let Some(view) = self.view.read(ViewKind::Confirmed).filter(|_| is_able) else {
            return call.responder.send_failure(&mut context.env);
        };
        self.pending_reply_count += 1;
        let history = context.storage.history().clone();
        context.env.start_job(move || {
            let outcomes = match may_have_chain(&history, call.request.position) {
                true => encode_outcomes(&view, &limit_ranges(&call.request.ranges)),
                false => Vec::new(),
            };
            SnapshotJobOutput::Outcomes(OutcomeJobOutput::EncodedReply(
                call.responder,
                outcomes.into(),
            ))
            .into()
        });
    }

    pub fn finish_job(&mut self, env: &mut Environment, output: OutcomeJobOutput) {
        match output {
            OutcomeJobOutput::Scan { missing, next } => {
                self.is_scanning = false;
                self.cursor = self.cursor.or(next);
                self.add_missing(missing);
            }
            OutcomeJobOutput::EncodedReply(responder, outcomes) => {
                self.pending_reply_count -= 1;
                responder.send_response(env, &outcomes);
            }
        }
    }

    pub fn handle_response(&mut self, context: &Context, outcomes: &[u8]) {
        if outcomes.is_empty() && context.storage.is_confirmer(&context.env.key()) {
            self.defer_requested_ranges();
        }
        let content = zstd::bulk::decompress(outcomes, MAX_RESPONSE_CONTENT_BYTES);
        self.import_outcomes(&context.env, &content.unwrap_or_default());
    }

    /// Moves the ranges of the last request to the end. Each other one is then requested once without a delay.
    fn defer_requested_ranges(&mut self) {
        let requested = limit_ranges(&self.missing);
        for (range, part) in self.missing.iter_mut().zip(&requested) {
            range.indexes.start = part.indexes.end;
        }
        self.missing.retain(|range| !range.indexes.is_empty());
        self.unanswered_count += count_entries(&requested);
        self.missing.extend(requested);
        if self.unanswered_count < count_entries(&self.missing) {
            self.request.complete_request();
        }
    }

    fn import_outcomes(&mut self, env: &Environment, mut input: &[u8]) {
        while let Ok((first, outcomes)) = decode_outcomes(&mut input) {
            let (log, end) = (first.log, first.index.saturating_add(outcomes.len() as u64));
            let is_match =
                |range: &LogRange| range.log == log && range.indexes.contains(&first.index);
            let Some(range_index) = self.missing.iter().position(is_match) else {
                continue;
            };
            let indexes = self.missing[range_index].indexes.clone();
            let remainders = [indexes.start..first.index, end..indexes.end];
            let is_partial = remainders.iter().any(|indexes| !indexes.is_empty());
            self.missing.splice(
                range_index..=range_index,
                remainders.map(|indexes| LogRange { log, indexes }),
            );
            // A short row would replace a longer one with the same end.
            let is_stored = is_partial
                && (outcomes.len() as u64) < PAGE_ENTRIES
                && self.view.read(ViewKind::Confirmed).is_some_and(|view| {
                    view.read_outcomes(log, first.index..end)
                        .is_ok_and(|stored| stored == outcomes)
                });
            if !is_stored {
                self.view.import_outcomes(first, outcomes);
            }
            (self.progressed_at, self.unanswered_count) = (env.now(), 0);
            // The confirmer that answered is asked again at once.
            self.request.complete_request();
        }
        self.missing.retain(|range| !range.indexes.is_empty());
    }
}

/// No confirmer may have the outcomes within a gap, and requests for them would block those for own entries.
fn is_complete_candidate(storage: &ChainStorage, catalog: &Catalog, env: &Environment) -> bool {
    catalog.is_candidate(env) && storage.history().find_missing_range(0).is_none()
}

pub(super) fn has_hub_route(storage: &ChainStorage, peers: &Peers) -> bool {
    peers.local_status().quorum_distance.is_some() || has_confirmer_link(storage, peers)
}

fn count_entries(ranges: &[LogRange]) -> u64 {
    ranges
        .iter()
        .map(|range| range.indexes.end - range.indexes.start)
        .sum()
}

fn get_position(chain: &ChainState) -> ChainPosition {
    ChainPosition {
        checkpoint_count: chain.checkpoint_count(),
        last_hash: chain.last_hash(),
    }
}

/// Whether `history` reaches `position`, and does not contradict it.
fn may_have_chain(history: &HistoryReader, position: ChainPosition) -> bool {
    position.checkpoint_count <= history.checkpoint_count()
        && (history.find_last_hash(position.checkpoint_count))
            .is_none_or(|hash| hash == position.last_hash)
}

/// The prefix of `ranges` that fits one request.
fn limit_ranges(ranges: &[LogRange]) -> Vec<LogRange> {
    let mut remaining_count = MAX_REQUEST_ENTRIES;
    let limit = |LogRange { log, indexes }: &LogRange| {
        let count = indexes
            .end
            .saturating_sub(indexes.start)
            .min(remaining_count / PAGE_ENTRIES * PAGE_ENTRIES);
        remaining_count -= count;
        (count > 0).then(|| LogRange {
            log: *log,
            indexes: indexes.start..indexes.start + count,
        })
    };
    ranges
        .iter()
        .take(MAX_REQUEST_RANGES)
        .map_while(limit)
        .collect()
}

/// The index of the first stored entry of each log that has one among the last `entry_count`.
fn find_recent_start(
    view: &ViewReader,
    history: &HistoryReader,
    entry_count: u64,
) -> Option<BTreeMap<LogId, u64>> {
    let position = view.confirmed_length().saturating_sub(entry_count);
    let last_old_index = match position.checked_sub(1) {
        Some(position) => history.find_checkpoint(position).ok()?,
        None => None,
    };
    let index = last_old_index.unwrap_or(0).max(history.get_first_index());
    let mut lengths = history.find_first_entries(index..view.chain().checkpoint_count());
    if last_old_index == Some(index) {
        let (checkpoint, slices) = history.load_checkpoint(index).ok()?;
        let recent_count = (checkpoint.confirmed_length - position) as usize;
        let order = order_checkpoint(&checkpoint, &slices);
        for location in order.iter().rev().skip(recent_count) {
            *lengths
                .entry(slices[location.slice as usize].log)
                .or_default() += 1;
        }
    }
    Some(lengths)
}

/// Checks the logs of `writer`, or all, and the entries after `recent_start`, from `cursor` on. Returns the pages
/// that lack an outcome, and the next cursor.
fn find_missing_pages(
    view: &ViewReader,
    writer: Option<PublicKey>,
    recent_start: Option<&BTreeMap<LogId, u64>>,
    cursor: EntryId,
) -> (Vec<LogRange>, Option<EntryId>) {
    let logs = view.chain().logs().iter_from(cursor.log);
    let mut pages = logs.flat_map(|(log, state)| {
        let lacks_outcome = |index| {
            matches!(
                view.read_outcomes(log, index..index + 1),
                Err(ViewError::Pruned(_))
            )
        };
        let needed_index = match recent_start.and_then(|lengths| lengths.get(&log).copied()) {
            _ if writer.is_none_or(|writer| writer == state.header.writer) => 0,
            // A repair discards the outcomes of a prefix.
            Some(index) if index < state.length && lacks_outcome(index) => {
                index / PAGE_ENTRIES * PAGE_ENTRIES
            }
            _ => state.length,
        };
        let first_index = needed_index.max(if log == cursor.log { cursor.index } else { 0 });
        let starts = (first_index..state.length).step_by(PAGE_ENTRIES as usize);
        starts.map(move |start| LogRange {
            log,
            indexes: start..state.length.min(start + PAGE_ENTRIES),
        })
    });
    let mut missing: Vec<LogRange> = Vec::new();
    for page in pages.by_ref().take(MAX_SCANNED_PAGES) {
        if !matches!(
            view.read_outcomes(page.log, page.indexes.clone()),
            Err(ViewError::Pruned(_))
        ) {
            continue;
        }
        match missing
            .last_mut()
            .filter(|last| (last.log, last.indexes.end) == (page.log, page.indexes.start))
        {
            Some(last) => last.indexes.end = page.indexes.end,
            None => missing.push(page),
        }
    }
    (
        missing,
        pages.next().map(|page| EntryId {
            log: page.log,
            index: page.indexes.start,
        }),
    )
}

/// Encodes and compresses each part of `ranges` that `view` has, if there is any: its first entry
/// and its length, then the position difference and the outcome of each entry.
fn encode_outcomes(view: &ViewReader, ranges: &[LogRange]) -> Vec<u8> {
    let mut output = Vec::new();
    for LogRange { log, indexes } in ranges {
        let outcomes = view
            .find_outcomes(*log, indexes.clone())
            .unwrap_or_default();
        let mut start = indexes.start;
        for part in outcomes.split(Option::is_none) {
            let count = part.len() as u64;
            if count > 0 {
                output.extend(codec::encode(&(log, start, count)));
                let mut previous_position = 0;
                for &ConfirmedOutcome { position, outcome } in part.iter().flatten() {
                    codec::write_varint(&mut output, position.wrapping_sub(previous_position));
                    output.push(outcome.0);
                    previous_position = position;
                }
            }
            start = start.saturating_add(count + 1);
        }
    }
    match output.is_empty() {
        true => output,
        false => zstd::bulk::compress(&output, zstd::DEFAULT_COMPRESSION_LEVEL).unwrap_or_default(),
    }
}

fn decode_outcomes(input: &mut &[u8]) -> Result<(EntryId, Vec<ConfirmedOutcome>), DecodeError> {
    let (log, index, count);
    ((log, index, count), *input) = codec::decode_prefix("outcome range", input)?;
    let mut position = 0_u64;
    let outcomes = (0..codec::check_limit("outcome_count", count, input.len())?).map(|_| {
        position = position.wrapping_add(codec::read_varint(input)?);
        Ok(ConfirmedOutcome {
            position,
            outcome: OutcomeCode(codec::read_byte(input)?),
        })
    });
    Ok((
        EntryId { log, index },
        outcomes.collect::<Result<_, DecodeError>>()?,
    ))
}
