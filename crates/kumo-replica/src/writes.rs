//! Appending to this process's own logs.

use std::{collections::BTreeMap, time::Duration};

use kumo_chain::Role;
use kumo_log::{
    Entries, EntriesBuilder, EntryFields, EntryId, Head, LogId, LogWriter, MAX_ENTRY_BYTES,
    MAX_HEADS, Payload, Slice, batch::Batch, codec,
};
use kumo_store::RecordChange;
use kumo_view::{Outcome, WriteGuard};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{Idempotency, Replica, Reply, RequestError, durability::Waiter, records::RecordKind};

/// The most operations in one write.
pub const MAX_WRITE_OPERATIONS: usize = 10_000;
/// The largest operation. The rest of an entry is for its heads.
pub const MAX_OPERATION_BYTES: usize = MAX_ENTRY_BYTES - (64 << 10);
/// The most entry bytes in one write.
pub const MAX_WRITE_BYTES: usize = kumo_log::batch::MAX_BATCH_BYTES;

/// The age from which an idempotency key may be forgotten.
const IDEMPOTENCY_LIFETIME_MS: i64 = 8 * 24 * 3600 * 1000;
/// The number of idempotency keys that are kept whatever their age, since the clock may be wrong.
const MIN_IDEMPOTENCY_RECORDS: usize = 50_000;
const IDEMPOTENCY_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

/// Selects one of a process's two incarnations.
///
/// Operations depend on the published view. Anchors and the other control entries depend on all that
/// is held, so in the same log they would make a write wait for a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OwnLog {
    Operations = 0,
    Control = 1,
}

#[derive(Debug)]
pub(crate) struct OwnLogs {
    writers: [LogWriter; 2],
    /// Every log that this process has written, and how much of it is durable. That is `u64::MAX` once all its
    /// writes are, since any further entry is from a clone of this process, and is relayed like any other.
    pub durable_lengths: BTreeMap<LogId, u64>,
    sweep_at: Option<Duration>,
}

impl OwnLogs {
    pub fn new(operations: LogWriter, control: LogWriter) -> Self {
        Self {
            writers: [operations, control],
            durable_lengths: BTreeMap::new(),
            sweep_at: None,
        }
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

impl Replica {
    /// Evaluates, signs and stores `operations`. The reply is valid once storage is synced.
    pub(crate) fn write_operations(
        &mut self,
        operations: &[Vec<u8>],
        precheck: bool,
        idempotency: Option<Idempotency>,
    ) -> Result<Reply, RequestError> {
        if let Some(reply) = self.find_earlier_write(idempotency)? {
            return Ok(reply);
        }
        if !(1..=MAX_WRITE_OPERATIONS).contains(&operations.len()) {
            return Err(RequestError::ItemCount(operations.len()));
        }
        if !self.readiness.has_view() {
            return Err(RequestError::CatchingUp);
        }
        let writer = self.get_appendable_writer(OwnLog::Operations);
        let (header, head) = (writer.header(), writer.head());
        let view = self.view.clone();
        let mut guard = view
            .begin_write(header, head.length)
            .ok_or(RequestError::CatchingUp)?;
        let roles = [
            guard.chain().membership().get_roles(&self.key),
            self.get_own_roles(),
        ];
        if !roles.iter().all(|roles| roles.contains(Role::Writer)) {
            return Err(RequestError::NotWriter);
        }

        let heads = self.compute_write_heads(&guard, head)?;
        let entries = self.build_entries(&mut guard, &heads, operations, precheck)?;
        let (first, entry_count) = (
            EntryId {
                log: head.log,
                index: head.length,
            },
            entries.len() as u64,
        );
        let mut changes = match head.length {
            0 => self.build_log_start_records(head.log),
            _ => Vec::new(),
        };
        if let Some(Idempotency { key, body }) = idempotency {
            let timestamp_ms = self.time.wall_clock_ms;
            let record = IdempotencyRecord {
                body,
                first,
                entry_count,
                timestamp_ms,
            };
            let key = RecordKind::Idempotency.build_key(&key.0);
            changes.push(RecordChange::put(&key, codec::encode(&record)));
        }
        self.append_own_entries(OwnLog::Operations, &entries, changes)?;
        if head.length == 0 {
            self.storage.record_log_start();
        }
        let length = head.length + entry_count;
        self.own_ends.record_operations(Head { length, ..head });
        self.require_sync_for_view();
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
    pub(crate) fn write_control_entry(
        &mut self,
        heads: &[Head],
        payload: Payload<'_>,
    ) -> Result<EntryId, RequestError> {
        let Head { log, length: index } = self.get_appendable_writer(OwnLog::Control).head();
        let (timestamp_ms, checkpoint_count) = (
            self.time.compute_timestamp_ms(),
            self.get_checkpoint_count(),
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
        if !self.get_own_roles().permits(&payload) {
            return Err(RequestError::NotAdmin);
        }
        let length = index + 1;
        let change_end = matches!(payload, Payload::Membership(_)).then_some(Head { log, length });
        let changes = change_end.map_or(Vec::new(), |end| self.build_change_records(end));
        self.append_own_entries(OwnLog::Control, &builder.finish(), changes)?;
        if let Some(end) = change_end {
            self.storage.record_log_start();
            // The reply to a held change waits for the view, through which later writes follow it.
            if (self.storage.graph()).is_some_and(|graph| !graph.tail().is_held(end)) {
                self.own_ends.staged_writes.replace_ends(end);
            }
        }
        Ok(EntryId { log, index })
    }

    /// The writer of `own_log`, in a new incarnation if the current one cannot be continued.
    ///
    /// That is the case after its stored entries were lost or closed by a fork proof. A log also starts
    /// again if its entries wait for a discarded branch, since writes and the fork proof must not wait.
    pub(crate) fn get_appendable_writer(&mut self, own_log: OwnLog) -> &LogWriter {
        // A clone of this process draws the same nonces, so a new incarnation may be in use too.
        while !self.is_appendable(own_log) {
            self.own_logs.writers[own_log as usize] = LogWriter::new(
                self.config.keypair.clone(),
                self.config.database,
                self.random.random(),
            );
        }
        &self.own_logs.writers[own_log as usize]
    }

    fn is_appendable(&self, own_log: OwnLog) -> bool {
        let Some(graph) = self.storage.graph() else {
            return true;
        };
        let Head { log, length } = self.own_logs.writers[own_log as usize].head();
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
        !is_closed && usable_length == length && is_in_view && !self.forks.is_forked(&log)
    }

    /// Deletes the idempotency records that are both old and surplus.
    pub(crate) fn expire_idempotency_records(&mut self) {
        let next_sweep_at = self.now() + IDEMPOTENCY_SWEEP_INTERVAL;
        if *self.own_logs.sweep_at.get_or_insert(next_sweep_at) > self.time.monotonic {
            return;
        }
        self.own_logs.sweep_at = Some(next_sweep_at);
        let mut records = RecordKind::Idempotency.read_all::<IdempotencyRecord>(&self.storage);
        records.sort_by_key(|(_, record)| std::cmp::Reverse(record.timestamp_ms));
        let oldest_kept_ms = self
            .time
            .wall_clock_ms
            .saturating_sub(IDEMPOTENCY_LIFETIME_MS);
        let surplus = records.iter().skip(MIN_IDEMPOTENCY_RECORDS);
        let expired = surplus.filter(|(_, record)| record.timestamp_ms < oldest_kept_ms);
        let changes: Vec<_> = expired.map(|(key, _)| RecordChange::delete(key)).collect();
        if !changes.is_empty()
            && let Err(error) = self.storage.change_records(changes)
        {
            tracing::warn!("cannot delete expired idempotency records: {error}");
        }
    }

    fn find_earlier_write(
        &self,
        idempotency: Option<Idempotency>,
    ) -> Result<Option<Reply>, RequestError> {
        let Some(Idempotency { key, body }) = idempotency else {
            return Ok(None);
        };
        match RecordKind::Idempotency.read::<IdempotencyRecord>(&self.storage, &key.0) {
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

    /// The heads of the view, the own ends that it lacks and, for an incarnation's first entry, its link to
    /// the previous one.
    fn compute_write_heads(
        &self,
        guard: &WriteGuard<'_>,
        own: Head,
    ) -> Result<Vec<Head>, RequestError> {
        let mut heads = guard.compute_heads();
        if own.length == 0
            && let Some(log) = RecordKind::LastLog.read::<LogId>(&self.storage, &[])
            && let length @ 1.. = guard.get_log_length(&log)
            && heads.iter().all(|head| head.log != log)
        {
            heads.push(Head { log, length });
            heads.sort();
        }
        let ends = self.own_ends.staged_writes.iter_ends();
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

    fn build_entries(
        &self,
        guard: &mut WriteGuard<'_>,
        heads: &[Head],
        operations: &[Vec<u8>],
        precheck: bool,
    ) -> Result<Entries, RequestError> {
        let (timestamp_ms, checkpoint_count) =
            (self.time.compute_timestamp_ms(), guard.checkpoint_count());
        let mut builder = EntriesBuilder::default();
        guard.prefetch(operations.iter().map(Vec::as_slice))?;
        for (index, operation) in operations.iter().enumerate() {
            if operation.len() > MAX_OPERATION_BYTES {
                return Err(RequestError::EntryTooLarge {
                    index,
                    byte_count: operation.len(),
                });
            }
            let evaluation = guard.evaluate(operation)?;
            if let (true, Outcome::Rejected(reason)) = (precheck, evaluation.outcome) {
                return Err(RequestError::Rejected { index, reason });
            }
            let payload = Payload::Operation {
                bytes: evaluation.prepared.as_deref().unwrap_or(operation),
                writer_applied: evaluation.outcome.is_applied(),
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

    fn append_own_entries(
        &mut self,
        own_log: OwnLog,
        entries: &Entries,
        mut changes: Vec<RecordChange>,
    ) -> Result<(), RequestError> {
        changes.extend(self.build_receiver_records());
        let mut writer = self.own_logs.writers[own_log as usize].clone();
        self.storage
            .append_local_batch(Batch::encode(writer.append(entries)), changes)
            .inspect_err(|error| {
                self.download_backoff
                    .record_write_failure(self.time.monotonic, error)
            })?;
        let Head { log, length } = self.own_logs.writers[own_log as usize].head();
        let durable_length = self.own_logs.durable_lengths.entry(log).or_default();
        *durable_length = length.min(*durable_length);
        self.wait_for_sync(Waiter::OwnEntries(writer.head()));
        self.own_logs.writers[own_log as usize] = writer;
        self.counters.written_entry_count += entries.len() as u64;
        self.handle_graph_change();
        Ok(())
    }
}
