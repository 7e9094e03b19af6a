//! Forgets retired logs with the history that has them, and recovers them from the history or from a confirmer.
//!
//! No timer here decides whether an entry is stored: that needs its log to be known. See `journal/replication/retired-logs.md`.

use std::{collections::BTreeSet, time::Duration};

use kumo_chain::{ChainState, LogScan, get_birth_count};
use kumo_log::{EntryId, LogId, batch::RunInfo, codec};
use kumo_order::{RunStatus, recovery::ChainPosition};
use kumo_store::StoreError;
use kumo_sync::{
    fetch::{Backoff, RequestTracker},
    replication::{
        EntryExchange,
        log_lookup::{LogRequest, LogStates, MAX_REQUESTED_LOGS},
    },
};

use crate::{
    context::{
        Context,
        environment::Environment,
        event::Event,
        jobs::{ComponentOutput, JobOutput},
        records::RecordKind,
        storage::ChainStorage,
    },
    replication::history_repair::HistoryRepair,
    rpc::{Call, Method, Responder, RpcRequest, poll_confirmer_destination, send_request},
};

/// The time between two searches for unknown logs.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The delay before a request is repeated, unless its response has made a log known.
const REQUEST_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(16));
/// The delay before a history with a gap, which may still be shrinking, is scanned.
const SCAN_DELAY: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(24 * 3600));
/// Each useful response rewrites the chain state, and any member can cause requests. After a burst, they are therefore
/// this far apart for each log in that state: about five minutes on a device.
const REWRITE_INTERVAL_PER_LOG: Duration = Duration::from_millis(5);
const REWRITE_BURST: u32 = 16;
/// With more looked-up logs, the node forgets those that it has no entries of.
const MAX_KNOWN_LOGS: usize = 32_768;
/// How long a confirmer waits for the logs that block a snapshot, while no linked node has their history.
const DETACH_DELAY: Duration = Duration::from_secs(10);
/// The most requests of peers that wait for a job.
const MAX_PENDING_REPLIES: usize = 64;

impl RpcRequest for LogRequest {
    const METHOD: Method = Method::RETIRED_LOGS;
    type Response = LogStates;
}

/// What a job of [`RetiredLogs`] computed.
pub(crate) enum RetiredLogsJobOutput {
    Scan(LogScan),
    Reply(Responder<LogRequest>, Option<LogStates>),
}

#[derive(Default)]
pub(crate) struct RetiredLogs {
    search_at: Duration,
    /// The unknown logs that staged entries or offers lacked at the last search. Most arrive before the next one.
    missing_logs: BTreeSet<LogId>,
    request: RequestTracker,
    /// The number of logs whose entries waited for a confirmer at the last search.
    blocked_log_count: usize,
    /// The first index of the history, when its next scan is due, and the number of earlier ones.
    next_scan: Option<(u64, Duration, u32)>,
    is_scanning: bool,
    pending_reply_count: usize,
    /// When the whole burst of rewrites is available again.
    rewrites_end_at: Duration,
    /// When the entries that block a snapshot are detached, unless a source of their history appears.
    detach_at: Option<Duration>,
}

fn get_position(chain: &ChainState) -> ChainPosition {
    ChainPosition {
        checkpoint_count: chain.checkpoint_count(),
        last_hash: chain.last_hash(),
    }
}

fn compute_rewrite_interval(chain: &ChainState) -> Duration {
    REWRITE_INTERVAL_PER_LOG
        * (chain.logs().resident().len() + chain.known_logs().older_log_count) as u32
}

fn start_job(env: &mut Environment, work: impl FnOnce() -> RetiredLogsJobOutput + Send + 'static) {
    env.start_job(|| JobOutput::RetiredLogs(ComponentOutput::new(work())));
}

fn set_unscanned(storage: &mut ChainStorage, env: &mut Environment, is_unscanned: bool) {
    // A proposal may have waited for the scan.
    if std::mem::replace(&mut storage.has_unscanned_logs, is_unscanned)
        && !is_unscanned
        && storage.chain().horizon() > 0
    {
        env.emit_event(Event::EntriesChanged);
    }
}

/// Whether this confirmer knows every retired log that any confirmer's history has.
pub(crate) fn knows_all_logs(context: &Context, history_repair: &HistoryRepair) -> bool {
    context.storage.chain().logs_known_from() == 0
        || (!context.storage.has_unscanned_logs && history_repair.has_complete_history(context))
}

/// Schedules a request for the unknown logs of `runs`. Returns one of them.
pub(crate) fn record_unknown_logs(storage: &mut ChainStorage, runs: &[RunInfo]) -> Option<LogId> {
    let mut last_log = None;
    for run in runs {
        let birth_count = get_birth_count(&run.header);
        if !storage.chain().is_log_known(&run.log, birth_count)
            && storage.graph().classify(run) == RunStatus::Unknown
        {
            last_log = Some(run.log);
            if storage.unknown_logs.len() < MAX_REQUESTED_LOGS {
                storage.unknown_logs.insert(run.log, birth_count);
            }
        }
    }
    last_log
}

/// The stored responses for the snapshot at `position`.
fn read_snapshot_logs(storage: &ChainStorage, position: ChainPosition) -> LogStates {
    let record = RecordKind::SnapshotLogs.read::<(ChainPosition, LogStates)>(storage, &[]);
    record
        .filter(|(stored, _)| *stored == position)
        .map_or(Vec::new(), |(_, states)| states)
}

/// Adds this node's retired logs to the `chain` of a snapshot, and returns whether that can be installed. From then
/// on, storage takes no entry of a log that `chain` does not know.
pub(crate) fn complete_snapshot_chain(
    storage: &mut ChainStorage,
    env: &Environment,
    chain: &mut ChainState,
) -> Result<bool, StoreError> {
    storage.record_proven_confirmers(chain.confirmers());
    let horizon = chain.horizon();
    if horizon > storage.checkpoint_count() {
        chain.add_known_logs(
            chain.checkpoint_count(),
            &read_snapshot_logs(storage, get_position(chain)),
        );
        if !storage.list_blocking_logs(chain).is_empty() {
            return Ok(false);
        }
        RecordKind::MissingOwnLogs.set_present(storage, true)?;
        storage.forget_logs(horizon, env.key())?;
    }
    chain.inherit_logs(storage.chain());
    Ok(true)
}

impl RetiredLogs {
    pub fn describe_problem(&self) -> Option<String> {
        let log_count = self.blocked_log_count;
        let is_unanswered = self.request.failure_count() > 0 || self.request.source().is_none();
        (log_count > 0 && is_unanswered).then(|| {
            format!("entries of {log_count} old logs wait until a hub says which of them are confirmed; connect this node to a hub that has all history")
        })
    }

    /// `next_chain` is that of the snapshot that awaits installation.
    pub fn advance(
        &mut self,
        context: &mut Context,
        (exchange, history_repair): (&EntryExchange, &HistoryRepair),
        next_chain: Option<&ChainState>,
    ) {
        if next_chain.is_none() {
            self.detach_at = None;
            self.scan_history(context, history_repair);
        }
        if next_chain
            .unwrap_or(context.storage.chain())
            .logs_known_from()
            == 0
        {
            return self.blocked_log_count = 0;
        }
        if !context.env.is_due(self.search_at) {
            return;
        }
        self.search_at = context.env.now() + SEARCH_INTERVAL;
        if let Some(chain) = next_chain {
            self.detach_blocking_logs(context, chain);
        }
        let request = match next_chain {
            Some(chain) => build_snapshot_request(&context.storage, chain),
            None => self.build_request(context, exchange),
        };
        let blocked_count = request.logs.values().flatten().count();
        // Lookups of missing dependencies may have raised the timeout, although each was answered.
        if std::mem::replace(&mut self.blocked_log_count, blocked_count) == 0 && blocked_count > 0 {
            self.request = RequestTracker::default();
        }
        let is_needed = !request.logs.is_empty() || request.includes_own_logs;
        let burst_duration = compute_rewrite_interval(context.storage.chain()) * REWRITE_BURST;
        if next_chain.is_none()
            && !context
                .env
                .is_due(self.rewrites_end_at.saturating_sub(burst_duration))
        {
            return;
        }
        if is_needed || !self.missing_logs.is_empty() {
            context.env.wake_at(self.search_at);
        }
        if !is_needed {
            self.request = RequestTracker::default();
        } else if let Some(destination) =
            poll_confirmer_destination(context, &mut self.request, REQUEST_TIMEOUT)
        {
            send_request(&mut context.env, destination, &request);
        }
    }

    /// Lets a confirmer install `chain` although no node can say which of its stored entries that confirms. Confirmation
    /// may need this node, and the entries return to the graph once their logs are known.
    fn detach_blocking_logs(&mut self, context: &mut Context, chain: &ChainState) {
        let logs = list_undecidable_logs(context, chain);
        let Context { storage, env, .. } = context;
        if logs.is_empty() {
            return self.detach_at = None;
        }
        if !env.is_due(*self.detach_at.get_or_insert(env.now() + DETACH_DELAY)) {
            return;
        }
        self.detach_at = None;
        match storage.detach_logs(chain.horizon(), &logs) {
            Ok(()) => tracing::warn!(
                log_count = logs.len(),
                "detached the entries of old logs whose history no linked node has"
            ),
            Err(error) => tracing::warn!("cannot detach the entries of old logs: {error}"),
        }
        env.emit_event(Event::ChainChanged);
    }

    fn build_request(
        &mut self,
        Context { storage, peers, .. }: &mut Context,
        exchange: &EntryExchange,
    ) -> LogRequest {
        let chain = storage.chain().clone();
        let is_unknown = |(log, birth_count): &(LogId, u64)| !chain.is_log_known(log, *birth_count);
        storage
            .unknown_logs
            .retain(|log, birth_count| is_unknown(&(*log, *birth_count)));
        let graph = storage.graph();
        let offers = peers
            .iter()
            .flat_map(|(link, _)| exchange.iter_offers(link));
        let gaps = offers.filter_map(|offer| {
            let id = EntryId {
                log: offer.log,
                index: graph.get_stored_length(&offer.log),
            };
            (id.index < offer.length).then_some(id)
        });
        let missing_ids = graph.iter_missing_entries().map(|(_, id)| id).chain(gaps);
        let missing_logs = missing_ids
            .filter(|id| is_unknown(&(id.log, 0)) && !exchange.is_offered(*id))
            .map(|id| id.log);
        let earlier_logs = std::mem::replace(&mut self.missing_logs, missing_logs.collect());
        let logs = storage
            .list_open_logs()
            .into_iter()
            .filter(is_unknown)
            .chain(storage.unknown_logs.clone());
        let logs = logs.map(|(log, birth_count)| (log, Some(birth_count)));
        let missing_logs = earlier_logs
            .intersection(&self.missing_logs)
            .take(MAX_REQUESTED_LOGS / 2)
            .map(|log| (*log, None));
        LogRequest {
            position: get_position(&chain),
            logs: missing_logs.chain(logs).take(MAX_REQUESTED_LOGS).collect(),
            includes_own_logs: RecordKind::MissingOwnLogs.is_present(storage),
        }
    }

    pub fn handle_response(
        &mut self,
        (request, states): (LogRequest, LogStates),
        context: &mut Context,
        next_chain: Option<&ChainState>,
    ) {
        let result = match next_chain {
            Some(chain) if get_position(chain) == request.position => {
                store_snapshot_logs(&mut context.storage, chain, states)
            }
            Some(_) => Ok(false),
            None => store_logs(context, &request, states),
        };
        match result {
            Ok(true) => {
                (self.request, self.search_at, self.blocked_log_count) = Default::default();
                self.rewrites_end_at = self.rewrites_end_at.max(context.env.now())
                    + compute_rewrite_interval(context.storage.chain());
            }
            Ok(false) => {}
            Err(error) => tracing::warn!("cannot store the states of retired logs: {error}"),
        }
    }

    pub fn answer_request(
        &mut self,
        call: Call<LogRequest>,
        Context { storage, env, .. }: &mut Context,
    ) {
        if !storage.is_confirmer(&env.key()) || self.pending_reply_count == MAX_PENDING_REPLIES {
            return call.responder.send_failure(env);
        }
        self.pending_reply_count += 1;
        let (chain, history) = (storage.chain().clone(), storage.history().clone());
        start_job(env, move || {
            RetiredLogsJobOutput::Reply(
                call.responder,
                call.request.find_states(call.sender, &chain, &history),
            )
        });
    }

    /// Starts reading the logs of the checkpoints that the node has fetched since it forgot or skipped them.
    fn scan_history(&mut self, context: &mut Context, history_repair: &HistoryRepair) {
        let known_from = context.storage.chain().logs_known_from();
        let expects_history = known_from > 0
            && context.storage.is_confirmer(&context.env.key())
            && (context.storage.history().list_gaps().last())
                .is_some_and(|gap| !history_repair.is_history_unobtainable(context, gap));
        let Context { storage, env, .. } = context;
        let first_index = (1..=storage.checkpoint_count())
            .contains(&known_from)
            .then(|| storage.history().get_first_index());
        let Some(first_index) = first_index.filter(|index| *index < known_from) else {
            set_unscanned(storage, env, expects_history);
            return self.next_scan = None;
        };
        self.next_scan.take_if(|(index, ..)| *index != first_index);
        let delay = SCAN_DELAY.compute_delay(0) * u32::from(first_index > 0);
        let (_, scan_at, scan_count) =
            self.next_scan
                .get_or_insert((first_index, env.now() + delay, 0));
        set_unscanned(
            storage,
            env,
            expects_history || *scan_count == 0 || self.is_scanning,
        );
        if self.is_scanning || !env.is_due(*scan_at) {
            return;
        }
        (*scan_at, *scan_count) = (
            env.now() + SCAN_DELAY.compute_delay(*scan_count),
            *scan_count + 1,
        );
        self.is_scanning = true;
        let (history, end) = (storage.history().clone(), storage.checkpoint_count());
        start_job(env, move || {
            RetiredLogsJobOutput::Scan(history.scan_logs(end))
        });
    }

    /// A scan is discarded while a snapshot awaits installation, which `has_next_chain` says.
    pub fn finish_job(
        &mut self,
        Context { storage, env, .. }: &mut Context,
        has_next_chain: bool,
        output: RetiredLogsJobOutput,
    ) {
        match output {
            RetiredLogsJobOutput::Scan(scan) => {
                self.is_scanning = false;
                if !has_next_chain
                    && let Err(error) = storage.learn_logs(|chain| chain.add_scanned_logs(scan))
                {
                    tracing::warn!("cannot store the states of retired logs: {error}");
                }
                env.emit_event(Event::LogsLearned);
                env.emit_event(Event::ChainChanged);
            }
            RetiredLogsJobOutput::Reply(responder, states) => {
                self.pending_reply_count -= 1;
                responder.send_result(env, states.as_ref());
            }
        }
    }
}

/// The logs that block the installation of `chain` on one of its confirmers, if all others are linked and no peer has the
/// checkpoints in between. There is none if one is this node's own, since its new writes must follow that.
fn list_undecidable_logs(context: &Context, chain: &ChainState) -> BTreeSet<LogId> {
    let Context {
        storage,
        peers,
        env,
    } = context;
    let (count, confirmers) = (storage.checkpoint_count(), &chain.confirmers().keys);
    let is_linked = |key| (peers.iter()).any(|(_, peer)| peer.key == key && peer.status.is_some());
    let has_source = (peers.iter().filter_map(|(_, peer)| peer.status))
        .any(|status| (status.first_checkpoint_index..status.checkpoint_count).contains(&count));
    if has_source
        || chain.horizon() <= count
        || !confirmers.contains(&env.key())
        || !(confirmers.iter()).all(|key| *key == env.key() || is_linked(*key))
    {
        return BTreeSet::new();
    }
    let logs = BTreeSet::from_iter(
        storage
            .list_blocking_logs(chain)
            .into_iter()
            .map(|(log, _)| log),
    );
    let has_own_log = (storage.graph().iter_logs())
        .any(|(log, header, _)| header.writer == env.key() && logs.contains(&log));
    match has_own_log {
        true => BTreeSet::new(),
        false => logs,
    }
}

/// The request for the logs that block the installation of `chain`.
fn build_snapshot_request(storage: &ChainStorage, chain: &ChainState) -> LogRequest {
    let logs = storage
        .list_blocking_logs(chain)
        .into_iter()
        .take(MAX_REQUESTED_LOGS);
    LogRequest {
        position: get_position(chain),
        logs: logs
            .map(|(log, birth_count)| (log, Some(birth_count)))
            .collect(),
        includes_own_logs: false,
    }
}

/// Adds `states` to the record for the snapshot with `chain`. Returns whether any is new.
fn store_snapshot_logs(
    storage: &mut ChainStorage,
    chain: &ChainState,
    mut states: LogStates,
) -> Result<bool, StoreError> {
    states.retain(|(log, _)| !chain.is_log_known(log, 0));
    if states.is_empty() {
        return Ok(false);
    }
    let position = get_position(chain);
    states.extend(read_snapshot_logs(storage, position));
    storage.put_record(
        &RecordKind::SnapshotLogs.build_key(&[]),
        codec::encode(&(position, states)),
    )?;
    // After a power loss, the installed view must not wait for a confirmer again.
    storage.sync_files()?;
    Ok(true)
}

/// Adds `states` to the chain. Returns whether any is new.
fn store_logs(
    Context { storage, env, .. }: &mut Context,
    request: &LogRequest,
    mut states: LogStates,
) -> Result<bool, StoreError> {
    let (chain, count) = (storage.chain(), request.position.checkpoint_count);
    if !(chain.logs_known_from()..=chain.checkpoint_count()).contains(&count) {
        return Ok(false);
    }
    // Learning rewrites the chain state, and a missing dependency gains nothing from being known to be unconfirmed.
    states.retain(|(log, state)| {
        !chain.is_log_known(log, 0)
            && (state.is_some() || matches!(request.logs.get(log), Some(Some(_))))
    });
    if chain.known_logs().older_log_count > MAX_KNOWN_LOGS {
        let known_from = chain.logs_known_from();
        storage.forget_logs(known_from, env.key())?;
    }
    if !states.is_empty() {
        storage.learn_logs(|chain| chain.add_known_logs(count, &states))?;
        env.emit_event(Event::LogsLearned);
        env.emit_event(Event::ChainChanged);
    }
    storage
        .unknown_logs
        .retain(|log, _| !matches!(request.logs.get(log), Some(Some(_))));
    if request.includes_own_logs {
        RecordKind::SnapshotLogs.set_present(storage, false)?;
        RecordKind::MissingOwnLogs.set_present(storage, false)?;
    }
    Ok(!states.is_empty())
}

/// Forgets the logs of a generation once it is retired and its history is pruned.
pub(crate) fn forget_pruned_logs(
    Context { storage, env, .. }: &mut Context,
) -> Result<(), StoreError> {
    let chain = storage.chain();
    let count = chain.horizon().min(storage.history().get_first_index());
    if count > chain.logs_known_from() {
        storage.forget_logs(count, env.key())?;
        env.emit_event(Event::ChainChanged);
    }
    Ok(())
}

/// Adds to `chain` the retired logs of `writer` that a `later` state with its `history` knows.
pub(crate) fn add_writer_logs(
    chain: &mut ChainState,
    writer: kumo_log::PublicKey,
    later: &ChainState,
    history: &kumo_store::HistoryReader,
) -> Option<()> {
    let logs = later
        .logs()
        .iter_writer_logs(writer)
        .filter(|(log, state)| !chain.is_log_known(log, get_birth_count(&state.header)));
    let request = LogRequest {
        position: get_position(chain),
        logs: logs.map(|(log, _)| (log, None)).collect(),
        includes_own_logs: false,
    };
    if !request.logs.is_empty() {
        chain.add_known_logs(
            chain.checkpoint_count(),
            &request.find_states(writer, later, history)?,
        );
    }
    Some(())
}
