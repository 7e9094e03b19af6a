//! Appending to this process's own logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kumo_chain::Role;
use kumo_log::{
    Entries, EntriesBuilder, EntryFields, EntryId, Head, LogId, LogWriter, MAX_ENTRY_BYTES,
    MAX_HEADS, Payload, Slice, batch::Batch, codec,
};
use kumo_store::{RecordChange, Storage, StoreError};
use kumo_view::{Outcome, Reason, RequestPart, ViewHandle, WriteGuard};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{
    Idempotency, Reply, RequestError,
    context::{
        environment::Environment,
        event::Event,
        group_commit::{GroupCommit, Waiter},
        records::RecordKind,
        storage::ChainStorage,
    },
    local_log::{local_heads::LocalHeads, readiness::Readiness},
    replication::removed_upload::build_receiver_records,
};

/// The most operations in one write.
pub const MAX_WRITE_OPERATIONS: usize = 250_000;
/// The largest operation. The rest of an entry is for its heads.
pub const MAX_OPERATION_BYTES: usize = MAX_ENTRY_BYTES - (64 << 10);
/// The most entry bytes in one write.
pub const MAX_WRITE_BYTES: usize = kumo_log::batch::MAX_BATCH_BYTES;

/// The age from which an idempotency key may be forgotten.
const IDEMPOTENCY_LIFETIME_MS: i64 = 8 * 24 * 3600 * 1000;
/// The number of idempotency keys that are kept whatever their age.
const MIN_IDEMPOTENCY_RECORDS: usize = 50_000;
const IDEMPOTENCY_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// The most deletions in one write to storage.
const MAX_DELETIONS_PER_WRITE: usize = 16_384;

/// Selects one of a process's two incarnations.
///
/// Operations depend on the published view. Anchors and the other control entries depend on all that
/// is held, so in the same log they would make a write wait for a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OwnLog {
    Operations = 0,
    Control = 1,
}

/// A client's write. See [`Request::Write`](crate::Request::Write).
pub(crate) struct Write<'a> {
    pub operations: &'a [Vec<u8>],
    pub precheck: bool,
    pub idempotency: Option<Idempotency>,
}

/// Appends to this process's logs, and gives the view its target.
pub(crate) struct LocalWriter {
    view: ViewHandle,
    local_heads: LocalHeads,
    /// Whether the chain or the held entries changed since the view was last given its target.
    is_target_stale: bool,
    writers: [LogWriter; 2],
    /// The logs of this process that a clone of it has forked.
    forked_logs: BTreeSet<LogId>,
    /// The length of each log after the last write of this process.
    written_lengths: BTreeMap<LogId, u64>,
    /// Every log that this process has written, and how much of it is durable. That is `u64::MAX` once all its
    /// writes are, since any further entry is from a clone of this process, and is relayed like any other.
    durable_lengths: BTreeMap<LogId, u64>,
    sweep_at: Option<Duration>,
    /// The idempotency clock less the monotonic one, once it has been read.
    idempotency_offset_ms: Option<i64>,
}

impl LocalWriter {
    pub fn new(view: ViewHandle, env: &mut Environment) -> Self {
        Self {
            view,
            local_heads: LocalHeads::default(),
            is_target_stale: false,
            writers: [open_log(env), open_log(env)],
            forked_logs: BTreeSet::new(),
            written_lengths: BTreeMap::new(),
            durable_lengths: BTreeMap::new(),
            sweep_at: None,
            idempotency_offset_ms: None,
        }
    }

    pub fn local_heads(&self) -> &LocalHeads {
        &self.local_heads
    }

    pub fn durable_lengths(&self) -> &BTreeMap<LogId, u64> {
        &self.durable_lengths
    }

    /// Whether no power loss can take an entry that this process wrote up to `head`.
    pub fn is_durable(&self, head: Head) -> bool {
        let length = self.durable_lengths.get(&head.log);
        length.is_none_or(|length| head.length <= *length)
    }

    /// Records that the write that ended at `head` is durable.
    pub fn record_durable(&mut self, head: Head) {
        let written_length = self.written_lengths[&head.log];
        assert!(
            head.length <= written_length,
            "{head:?} is durable, but the written length is {written_length}"
        );
        let length = if head.length < written_length {
            head.length
        } else {
            u64::MAX
        };
        self.durable_lengths.insert(head.log, length);
    }

    /// Ends `log` if it is one of this process's.
    pub fn handle_fork(&mut self, log: LogId) {
        if self.writers.iter().any(|writer| writer.head().log == log) {
            self.forked_logs.insert(log);
        }
    }

    pub fn invalidate_view_target(&mut self) {
        self.is_target_stale = true;
    }

    /// Evaluates, signs and stores `operations`. The reply is valid once storage is synced.
    pub fn write_operations(
        &mut self,
        storage: &mut ChainStorage,
        readiness: &Readiness,
        group_commit: &GroupCommit,
        env: &mut Environment,
        write: Write<'_>,
    ) -> Result<Reply, RequestError> {
        let Write {
            operations,
            precheck,
            idempotency,
        } = write;
        if let Some(reply) = find_earlier_write(storage, idempotency)? {
            return Ok(reply);
        }
        if !(1..=MAX_WRITE_OPERATIONS).contains(&operations.len()) {
            return Err(RequestError::ItemCount(operations.len()));
        }
        if !readiness.is_writable() {
            return Err(RequestError::CatchingUp);
        }
        let writer = self.get_appendable_writer(storage, env, OwnLog::Operations);
        let (header, head) = (writer.header(), writer.head());
        let view = self.view.clone();
        let mut guard = view
            .begin_write(header, head.length)
            .ok_or(RequestError::CatchingUp)?;
        let roles = [
            guard.chain().membership().get_roles(&env.key()),
            storage.get_roles(&env.key()),
        ];
        if !roles.iter().all(|roles| roles.contains(Role::Writer)) {
            // The role may have been granted in a checkpoint that damage has taken.
            return Err(match storage.lacks_lost_checkpoints() {
                true => RequestError::CatchingUp,
                false => RequestError::NotWriter,
            });
        }

        let heads = self.compute_write_heads(storage, &guard, head)?;
        let entries = build_entries(env, &mut guard, &heads, operations, precheck, idempotency)?;
        let (first, entry_count) = (
            EntryId {
                log: head.log,
                index: head.length,
            },
            entries.len() as u64,
        );
        let mut changes = match head.length {
            0 => self.local_heads.prepare_log_start(storage, head.log),
            _ => Vec::new(),
        };
        if let Some(Idempotency { key, body }) = idempotency {
            let timestamp_ms = self.read_idempotency_clock_ms(storage, env);
            let record = IdempotencyRecord {
                body,
                first,
                entry_count,
                timestamp_ms,
            };
            let key = RecordKind::Idempotency.build_key(&key.0);
            changes.push(RecordChange::put(&key, codec::encode(&record)));
        }
        self.append_own_entries(storage, env, OwnLog::Operations, &entries, changes)?;
        if head.length == 0 {
            storage.record_log_start();
        }
        let length = head.length + entry_count;
        self.local_heads
            .record_operations(Head { length, ..head }, guard.checkpoint_count());
        self.require_sync_for_view(storage, group_commit);
        guard.commit(Slice {
            log: head.log,
            start: head.length,
            entries,
        });
        Ok(Reply::Written {
            first,
            entry_count,
            is_retry: false,
        })
    }

    /// Signs and stores one entry that is not an operation. It depends on every checkpoint held.
    pub fn write_control_entry(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
        heads: &[Head],
        payload: Payload<'_>,
    ) -> Result<EntryId, RequestError> {
        let Head { log, length: index } = self
            .get_appendable_writer(storage, env, OwnLog::Control)
            .head();
        let (timestamp_ms, checkpoint_count) = (
            env.time().compute_timestamp_ms(),
            storage.checkpoint_count(),
        );
        let mut builder = EntriesBuilder::default();
        builder.push(&EntryFields {
            timestamp_ms,
            checkpoint_count,
            heads,
            payload,
        });
        if builder.byte_count() > MAX_ENTRY_BYTES || heads.len() > MAX_HEADS {
            return Err(RequestError::EntryTooLarge {
                index: 0,
                byte_count: builder.byte_count(),
            });
        }
        if !storage.get_roles(&env.key()).permits(&payload) {
            return Err(RequestError::NotAdmin);
        }
        let length = index + 1;
        let change_end = matches!(payload, Payload::Membership(_)).then_some(Head { log, length });
        let changes = change_end.map_or(Vec::new(), |end| {
            self.local_heads
                .build_change_records(storage, end, |log| self.durable_lengths.contains_key(log))
        });
        self.append_own_entries(storage, env, OwnLog::Control, &builder.finish(), changes)?;
        if let Some(end) = change_end {
            storage.record_log_start();
            // The reply to a held change waits for the view, through which later writes follow it.
            if !storage.graph().tail().is_held(end) {
                self.local_heads.record_staged_change(end, checkpoint_count);
            }
        }
        Ok(EntryId { log, index })
    }

    /// The writer of `own_log`, in a new incarnation if the current one cannot be continued.
    ///
    /// That is the case after its stored entries were lost or closed by a fork proof. A log also starts
    /// again if its entries wait for a discarded branch, since writes and the fork proof must not wait.
    pub fn get_appendable_writer(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        own_log: OwnLog,
    ) -> &LogWriter {
        // A clone of this process draws the same nonces, so a new incarnation may be in use too.
        while !self.is_appendable(storage, own_log) {
            self.writers[own_log as usize] = open_log(env);
        }
        &self.writers[own_log as usize]
    }

    fn is_appendable(&self, storage: &ChainStorage, own_log: OwnLog) -> bool {
        let graph = storage.graph();
        let Head { log, length } = self.writers[own_log as usize].head();
        let is_closed = graph
            .chain()
            .logs()
            .get(&log)
            .is_some_and(|state| state.is_closed);
        let usable_length = match own_log {
            OwnLog::Operations => graph.get_stored_length(&log),
            OwnLog::Control => graph.get_held_length(&log),
        };
        // A write is evaluated on the view, which drops entries that wait for a discarded branch.
        let is_in_view = own_log == OwnLog::Control
            || (self.view.get_published_log_length(&log))
                .is_none_or(|published| published == length);
        !is_closed && usable_length == length && is_in_view && !self.forked_logs.contains(&log)
    }

    /// The clock of idempotency records. It continues from the newest record and counts only running time, so no
    /// step of the wall clock changes their order or makes them older.
    fn read_idempotency_clock_ms(&mut self, storage: &Storage, env: &Environment) -> i64 {
        let now_ms = env.now().as_millis() as i64;
        let offset_ms = self.idempotency_offset_ms.get_or_insert_with(|| {
            let records = RecordKind::Idempotency.read_all::<IdempotencyRecord>(storage);
            let newest_ms = records.iter().map(|(_, record)| record.timestamp_ms).max();
            newest_ms
                .unwrap_or(env.time().wall_clock_ms)
                .saturating_sub(now_ms)
        });
        now_ms.saturating_add(*offset_ms)
    }

    /// Deletes the idempotency records that are both old and surplus.
    pub fn expire_idempotency_records(&mut self, storage: &mut Storage, env: &Environment) {
        let next_sweep_at = env.now() + IDEMPOTENCY_SWEEP_INTERVAL;
        if *self.sweep_at.get_or_insert(next_sweep_at) > env.now() {
            return;
        }
        self.sweep_at = Some(next_sweep_at);
        let mut records = RecordKind::Idempotency.read_all::<IdempotencyRecord>(storage);
        records.sort_by_key(|(_, record)| std::cmp::Reverse(record.timestamp_ms));
        let Some((_, last_kept)) = records.get(MIN_IDEMPOTENCY_RECORDS - 1) else {
            return;
        };
        let now_ms = self.read_idempotency_clock_ms(storage, env);
        // Earlier releases stored wall-clock times, which show no age. Their records count as written at `start_ms`.
        let Some(start_ms) = RecordKind::IdempotencyClockStart.read::<i64>(storage, &[]) else {
            let key = RecordKind::IdempotencyClockStart.build_key(&[]);
            if let Err(error) = storage.put_record(&key, codec::encode(&now_ms)) {
                tracing::warn!("cannot store the start of the idempotency clock: {error}");
            }
            return;
        };
        let expiry_ms = now_ms.saturating_sub(IDEMPOTENCY_LIFETIME_MS);
        if expiry_ms < start_ms {
            return;
        }
        let oldest_kept_ms = expiry_ms.min(last_kept.timestamp_ms);
        records.retain(|(_, record)| record.timestamp_ms < oldest_kept_ms);
        for expired in records.chunks(MAX_DELETIONS_PER_WRITE) {
            let changes = expired.iter().map(|(key, _)| RecordChange::delete(key));
            if let Err(error) = storage.change_records(changes.collect()) {
                return tracing::warn!("cannot delete expired idempotency records: {error}");
            }
        }
    }

    /// The heads of the view, the own ends that it lacks and, for an incarnation's first entry, its link to
    /// the previous one.
    fn compute_write_heads(
        &self,
        storage: &ChainStorage,
        guard: &WriteGuard<'_>,
        own: Head,
    ) -> Result<Vec<Head>, RequestError> {
        let mut heads = guard.compute_heads();
        if own.length == 0
            && let Some(log) = RecordKind::LastLog.read::<LogId>(storage, &[])
            && let length @ 1.. = guard.get_log_length(&log)
            && heads.iter().all(|head| head.log != log)
        {
            heads.push(Head { log, length });
            heads.sort();
        }
        let ends = self.local_heads.iter_ends(guard.checkpoint_count());
        for end in ends.filter(|end| guard.get_log_length(&end.log) < end.length) {
            heads.retain(|head| head.log != end.log || head.length > end.length);
            if let Err(index) = heads.binary_search_by_key(&end.log, |head| head.log) {
                heads.insert(index, end);
            }
        }
        if heads.len() > MAX_HEADS {
            return Err(RequestError::Overloaded);
        }
        Ok(heads)
    }

    fn append_own_entries(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
        own_log: OwnLog,
        entries: &Entries,
        mut changes: Vec<RecordChange>,
    ) -> Result<(), RequestError> {
        changes.extend(build_receiver_records(storage));
        let mut writer = self.writers[own_log as usize].clone();
        storage
            .append_local_batch(Batch::encode(writer.append(entries)), changes)
            .inspect_err(|error| {
                storage
                    .download_backoff_mut()
                    .record_write_failure(env.now(), error)
            })?;
        let Head { log, length } = self.writers[own_log as usize].head();
        let durable_length = self.durable_lengths.entry(log).or_default();
        *durable_length = length.min(*durable_length);
        self.written_lengths.insert(log, writer.head().length);
        env.defer_until_durable(storage, Waiter::OwnEntries(writer.head()));
        self.writers[own_log as usize] = writer;
        env.counters_mut().written_entry_count += entries.len() as u64;
        env.emit_event(Event::EntriesChanged);
        Ok(())
    }

    pub fn update_view_target(&mut self, storage: &ChainStorage, group_commit: &GroupCommit) {
        if std::mem::take(&mut self.is_target_stale) {
            self.require_sync_for_view(storage, group_commit);
            let target = self
                .local_heads
                .build_view_target(storage.graph().snapshot());
            self.view.set_target(target);
        }
    }

    /// Hides what the view gets next until every change so far is durable.
    fn require_sync_for_view(&self, storage: &ChainStorage, group_commit: &GroupCommit) {
        self.view
            .require_sync(group_commit.get_covering_sync(storage));
    }

    /// Finds what earlier processes saved or showed. Call it once, at the start.
    pub fn restore_local_heads(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
    ) -> Result<(), StoreError> {
        self.local_heads.restore_ends(storage, env)
    }

    pub fn handle_discarded_branches(&mut self, storage: &mut ChainStorage, ends: &[Head]) {
        let count = storage.checkpoint_count();
        if let Err(error) = self
            .local_heads
            .record_losing_branches(storage, ends, count)
        {
            tracing::error!("cannot read the entries that follow a losing branch: {error}");
        }
    }

    pub fn update_guarantees(&mut self, storage: &ChainStorage) {
        self.local_heads.update_view_guarantees(storage, &self.view);
    }
}

/// The write that an idempotency key stands for.
#[derive(Debug, Serialize, Deserialize)]
struct IdempotencyRecord {
    body: kumo_log::Hash,
    first: EntryId,
    entry_count: u64,
    timestamp_ms: i64,
}

fn find_earlier_write(
    storage: &ChainStorage,
    idempotency: Option<Idempotency>,
) -> Result<Option<Reply>, RequestError> {
    let Some(Idempotency { key, body }) = idempotency else {
        return Ok(None);
    };
    match RecordKind::Idempotency.read::<IdempotencyRecord>(storage, &key.0) {
        None => Ok(None),
        Some(record) if record.body != body => Err(RequestError::IdempotencyMismatch),
        Some(IdempotencyRecord {
            first, entry_count, ..
        }) => Ok(Some(Reply::Written {
            first,
            entry_count,
            is_retry: true,
        })),
    }
}

fn build_entries(
    env: &Environment,
    guard: &mut WriteGuard<'_>,
    heads: &[Head],
    operations: &[Vec<u8>],
    precheck: bool,
    idempotency: Option<Idempotency>,
) -> Result<Entries, RequestError> {
    let request_hash = idempotency.map(|Idempotency { key, body }| {
        let hash = kumo_log::Hash::compute("kumo request 1", &[&env.key().0, &key.0, &body.0]);
        std::array::from_fn(|index| hash.0[index])
    });
    let (timestamp_ms, checkpoint_count) =
        (env.time().compute_timestamp_ms(), guard.checkpoint_count());
    let mut builder = EntriesBuilder::default();
    guard.prefetch(operations.iter().map(Vec::as_slice))?;
    for (index, operation) in operations.iter().enumerate() {
        if operation.len() > MAX_OPERATION_BYTES {
            return Err(RequestError::EntryTooLarge {
                index,
                byte_count: operation.len(),
            });
        }
        let request = request_hash.map(|request_hash| RequestPart {
            request_hash,
            index: index as u64,
        });
        let keyed_operation = request.and_then(|request| guard.attach_request(operation, request));
        let operation = keyed_operation.as_ref().unwrap_or(operation);
        let convert_error = |error| match error {
            kumo_view::ViewError::RowsTooLarge => RequestError::RowsTooLarge { index },
            error => RequestError::from(error),
        };
        let evaluation = guard.evaluate(operation).map_err(convert_error)?;
        // A retry is saved whole, because only the first entries of its write may have survived.
        if let (true, Outcome::Rejected(reason)) = (precheck, evaluation.outcome)
            && reason != Reason::DUPLICATE
        {
            return Err(RequestError::Rejected { index, reason });
        }
        let bytes = evaluation.prepared.as_deref().unwrap_or(operation);
        if precheck
            && evaluation.outcome.is_applied()
            && let Some(reason) = guard.find_refusal(bytes)?
        {
            return Err(RequestError::Rejected { index, reason });
        }
        (guard.check_row_limit(bytes, evaluation.outcome)).map_err(convert_error)?;
        let payload = Payload::Operation {
            bytes,
            writer_applied: evaluation.outcome.is_applied(),
            request: None,
        };
        let heads = if index == 0 { heads } else { &[] };
        let start = builder.byte_count();
        builder.push(&EntryFields {
            timestamp_ms,
            checkpoint_count,
            heads,
            payload,
        });
        let byte_count = builder.byte_count();
        if byte_count - start > MAX_ENTRY_BYTES || byte_count > MAX_WRITE_BYTES {
            return Err(RequestError::EntryTooLarge { index, byte_count });
        }
    }
    Ok(builder.finish())
}

fn open_log(env: &mut Environment) -> LogWriter {
    LogWriter::new(env.keypair().clone(), env.database(), env.random().random())
}
