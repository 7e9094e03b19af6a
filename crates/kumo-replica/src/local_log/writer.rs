//! Appending to this process's own logs.

mod destroyed_writes;

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::{MAX_BIRTH_COUNT, Role, get_birth_count, set_birth_count, set_zero_birth_mark};
use kumo_log::{
    Entries, EntriesBuilder, EntryFields, EntryId, Hash, Head, LogId, LogWriter, MAX_ENTRY_BYTES,
    MAX_HEADS, Payload, Slice, batch::Batch,
};
use kumo_store::{RecordChange, StoreError};
use kumo_view::{ViewHandle, WriteGuard};
use rand::RngExt;

use crate::{
    Idempotency, Reply, RequestError,
    context::{
        Context,
        environment::Environment,
        event::Event,
        group_commit::{GroupCommit, Waiter},
        records::RecordKind,
        storage::ChainStorage,
    },
    local_log::{
        entry_builder::build_entries,
        idempotency::{
            IssuedKey, RequestEncoder,
            records::{IdempotencyRecords, find_earlier_write},
            untagged,
        },
        local_heads::LocalHeads,
        readiness::Readiness,
        written_chain::build_receiver_records,
    },
};

/// The most operations in one write.
pub const MAX_WRITE_OPERATIONS: usize = 250_000;
/// The largest operation. The rest of an entry is for its heads.
pub const MAX_OPERATION_BYTES: usize = MAX_ENTRY_BYTES - (64 << 10);
/// The most entry bytes in one write.
pub const MAX_WRITE_BYTES: usize = kumo_log::batch::MAX_BATCH_BYTES;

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
    has_restored_heads: bool,
    evidence_schedule: kumo_clock::EvidenceSchedule,
    /// The logs of this process that a clone of it has forked.
    forked_logs: BTreeSet<LogId>,
    /// The length of each log after the last write of this process.
    written_lengths: BTreeMap<LogId, u64>,
    /// Every log that this process has written, and how much of it is durable. That is `u64::MAX` once all its
    /// writes are, since any further entry is from a clone of this process, and is relayed like any other.
    durable_lengths: BTreeMap<LogId, u64>,
    idempotency_records: IdempotencyRecords,
    /// The first sequence number of the next issued key.
    next_sequence: u64,
}

impl LocalWriter {
    pub fn new(view: ViewHandle, env: &mut Environment) -> Self {
        Self {
            view,
            local_heads: LocalHeads::default(),
            is_target_stale: false,
            writers: [open_log(env, 0), open_log(env, 0)],
            has_restored_heads: false,
            evidence_schedule: Default::default(),
            forked_logs: BTreeSet::new(),
            written_lengths: BTreeMap::new(),
            durable_lengths: BTreeMap::new(),
            idempotency_records: IdempotencyRecords::default(),
            next_sequence: 0,
        }
    }

    pub fn view(&self) -> &ViewHandle {
        &self.view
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
        storage.request_mirror_repair();
        if let Some(reply) = find_earlier_write(storage, write.idempotency)?
            && !destroyed_writes::is_write_destroyed(storage, &reply)?
        {
            return Ok(reply);
        }
        check_write(readiness, write.operations.len())?;
        if let Some(problem) = storage.describe_mirror_shortage() {
            return Err(RequestError::Storage(problem));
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
            // The role may have been granted in a checkpoint that the view lacks, or that damage has taken.
            let may_be_writer = roles[1].contains(Role::Writer) || storage.lacks_lost_checkpoints();
            return Err(match may_be_writer {
                true => RequestError::CatchingUp,
                false => RequestError::NotWriter,
            });
        }

        let heads = self.compute_write_heads(storage, &guard, head)?;
        let requests = RequestEncoder::new(storage, &guard, &write, self.next_sequence)?;
        if let Some(reply) = requests.find_reloaded_write(storage, &mut guard, &write)? {
            return Ok(reply);
        }
        let mut evidence_schedule = self.evidence_schedule;
        let time = env.time().apply_hub_correction();
        let now_ms = time.compute_timestamp_ms();
        requests.describe_lost_attempt(storage, &mut guard, now_ms);
        let attach_evidence = |operation: &[u8], clock| {
            // Its evidence is all that such an entry records. Another write may just have carried the same.
            if view.application().is_clock_operation(operation) {
                evidence_schedule = kumo_clock::EvidenceSchedule::default();
            }
            evidence_schedule.attach_if_due(head.log, clock, |evidence| {
                view.application()
                    .attach_clock_evidence(operation, evidence)
            })
        };
        let entries = build_entries(&mut guard, &write, &requests, time, &heads, attach_evidence)?;
        if let Some(reply) = requests.check_duplicates(storage, &guard, &write, &entries)? {
            return Ok(reply);
        }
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
        changes.extend(write.idempotency.map(|idempotency| {
            (self.idempotency_records).build_record(storage, env, idempotency, (first, entry_count))
        }));
        changes.extend(requests.build_count_record(&guard)?);
        changes.extend(super::tentative_decisions::build_decision_record(
            &guard,
            first,
            write.operations,
        ));
        self.append_own_entries(storage, env, OwnLog::Operations, &entries, changes)?;
        self.evidence_schedule = evidence_schedule;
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

    /// Returns the key for a write of `operation_count` operations whose request has the hash `body`.
    pub fn issue_key(
        &mut self,
        context: &mut Context,
        readiness: &Readiness,
        operation_count: usize,
        body: Hash,
    ) -> Result<Idempotency, RequestError> {
        check_write(readiness, operation_count)?;
        let writer =
            self.get_appendable_writer(&context.storage, &mut context.env, OwnLog::Operations);
        let key = IssuedKey {
            series: writer.head().log.to_series(),
            sequences: self.next_sequence..self.next_sequence + operation_count as u64,
            checkpoint_count: context.storage.checkpoint_count(),
        };
        self.next_sequence = key.sequences.end;
        Ok(Idempotency {
            key: key.encode(&context.env.key(), &body),
            body,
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
        // A confirmer appends entries before it has caught up, and no other one may be left to say whether a snapshot has them.
        let is_permanent = storage.is_confirmer(&env.key())
            && (own_log == OwnLog::Control || RecordKind::DataLoss.is_present(storage));
        let min_birth_count = match is_permanent {
            true => MAX_BIRTH_COUNT,
            false => 0,
        };
        // A clone of this process draws the same nonces, so a new incarnation may be in use too.
        loop {
            let writer = &self.writers[own_log as usize];
            let header = writer.header();
            // No entry and no issued key names such a log yet.
            let is_unused = writer.head().length == 0 && self.next_sequence == 0;
            self.writers[own_log as usize] = if !self.is_appendable(storage, own_log)
                || get_birth_count(&header) < min_birth_count
            {
                open_log(env, min_birth_count.max(storage.chain().next_birth_count()))
            } else if own_log == OwnLog::Operations
                && is_unused
                && untagged::needs_tagged_mark(storage.chain(), &header)
            {
                let nonce = set_zero_birth_mark(header.nonce);
                LogWriter::new(env.keypair().clone(), env.database(), nonce)
            } else {
                return &self.writers[own_log as usize];
            };
        }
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
        let header = self.writers[own_log as usize].header();
        !is_closed
            && graph.chain().is_log_recent(&log, &header)
            && usable_length == length
            && is_in_view
            && !self.forked_logs.contains(&log)
            && !self.local_heads.is_log_awaited(&log)
    }

    pub fn idempotency_records_mut(&mut self) -> &mut IdempotencyRecords {
        &mut self.idempotency_records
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
// Other nodes may forget a log of an earlier generation before this entry is confirmed.
&& (guard.chain().logs().get(&log)).is_none_or(|state| state.length < length || !state.is_older_than(guard.chain().generation_start()))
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
        let term = storage.chain().find_term(entries.get(0).checkpoint_count);
        let mut writer = self.writers[own_log as usize].clone();
        changes.extend(untagged::build_log_start_record(
            storage.chain(),
            writer.head(),
        ));
        storage
            .append_local_batch(Batch::encode(writer.append_in_term(entries, term)), changes)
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
            let writer = self.writers[0].header().writer;
            if let Err(error) = self.local_heads.adopt_staged_writes(storage, writer) {
                tracing::error!("cannot read this node's staged writes: {error}");
            }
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
        if !self.has_restored_heads {
            untagged::update_known_logs(storage, env.key());
            self.local_heads.restore_ends(storage, env)?;
            self.has_restored_heads = true;
        }
        Ok(())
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

fn check_write(readiness: &Readiness, operation_count: usize) -> Result<(), RequestError> {
    if !(1..=MAX_WRITE_OPERATIONS).contains(&operation_count) {
        return Err(RequestError::ItemCount(operation_count));
    }
    match readiness.is_writable() {
        true => Ok(()),
        false => Err(RequestError::CatchingUp),
    }
}

fn open_log(env: &mut Environment, birth_count: u64) -> LogWriter {
    let nonce = set_birth_count(env.random().random(), birth_count);
    LogWriter::new(env.keypair().clone(), env.database(), nonce)
}
