//! A plain replay over a [`BTreeMap`], against which the engine's results are checked.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Included, Unbounded},
};

use kumo_chain::ChainState;
use kumo_log::{Entry, EntryId, Payload, PublicKey, Request};

use crate::{
    AdditiveHash, Application, Conflict, Context, Digest, KeyList, Outcome, Preparation, Raise,
    Reason, RowVisitor, RowWriter, Rows, Slot, Transaction, ViewError, Writer, WriterView,
    application::is_application_key,
    requests::{self, Attempt, RequestCheck},
    traces::{ExecutionTrace, TraceRecord},
    transition::{Transition, migrate_rows},
};

/// The rows that result from applying entries one by one.
#[derive(Clone)]
pub struct Replay<'a> {
    application: &'a dyn Application,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    length: u64,
    /// The version of the last entry or checkpoint.
    rules_version: Option<u32>,
    rejections: std::collections::BTreeMap<EntryId, Reason>,
    applied_ids: std::collections::BTreeSet<EntryId>,
    order_hash: AdditiveHash,
    trace_records: Option<Vec<u8>>,
}

impl<'a> Replay<'a> {
    /// Starts with no entries and no rows.
    pub fn new(application: &'a dyn Application) -> Self {
        Self {
            application,
            rows: BTreeMap::new(),
            length: 0,
            rules_version: None,
            rejections: Default::default(),
            applied_ids: Default::default(),
            order_hash: AdditiveHash::default(),
            trace_records: None,
        }
    }

    /// Sets what [`Rows::find_rules_version`] returns until the next entry.
    pub fn with_rules_version(mut self, rules_version: u32) -> Self {
        self.rules_version = Some(rules_version);
        self
    }

    /// Replaces the rows, for example with the [`rows`](Self::rows) of a replay in another process.
    pub fn with_rows(mut self, rows: BTreeMap<Vec<u8>, Vec<u8>>) -> Self {
        self.rows = rows;
        self
    }

    /// Calls `apply_entries`, and returns the trace of the entries that it applies.
    pub fn trace_entries(&mut self, apply_entries: impl FnOnce(&mut Self)) -> ExecutionTrace {
        let (start, old_rows) = (self.length, self.rows.clone());
        self.trace_records = Some(Vec::new());
        apply_entries(self);
        let keys = std::collections::BTreeSet::from_iter(old_rows.keys().chain(self.rows.keys()));
        let rows = (keys.into_iter())
            .filter(|&key| old_rows.get(key) != self.rows.get(key))
            .map(|key| (&key[..], self.rows.get(key).map(Vec::as_slice)));
        let records = self.trace_records.take().unwrap_or_default();
        ExecutionTrace::from_rows(start..self.length, records, rows)
    }

    /// Has the operation `id` rejected for `reason`, as a [`Revocation`](crate::Revocation) can.
    pub fn insert_rejection(&mut self, id: EntryId, reason: Reason) {
        self.rejections.insert(id, reason);
    }

    /// Has the operation `id` count as applied. It changes no row if the application rejects it.
    pub fn insert_applied_id(&mut self, id: EntryId) {
        self.applied_ids.insert(id);
    }

    /// Applies the next entry of the order, given as its canonical bytes. An entry that is not an
    /// operation counts as applied.
    pub fn apply_entry(
        &mut self,
        id: EntryId,
        writer: &Writer,
        bytes: &[u8],
    ) -> Result<Outcome, ViewError> {
        let entry = Entry::parse_content(bytes)?;
        self.order_hash += AdditiveHash::from_entry(self.length, id, bytes);
        self.length += 1;
        Ok(match entry.payload {
            Payload::Operation {
                bytes,
                writer_applied,
                request,
            } => self.apply_request(
                &Context::from_entry(id, writer, &entry),
                request,
                bytes,
                writer_applied,
            ),
            _ => Outcome::Applied,
        })
    }

    /// Applies an operation to the rows alone, for a caller that does not have canonical entry bytes.
    pub fn apply_operation(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        writer_applied: bool,
    ) -> Outcome {
        self.apply_request(context, None, operation, writer_applied)
    }

    /// Like [`apply_operation`](Self::apply_operation), for an entry that may have a `request`.
    pub fn apply_request(
        &mut self,
        context: &Context<'_>,
        request: Option<Request>,
        operation: &[u8],
        writer_applied: bool,
    ) -> Outcome {
        self.rules_version = Some(context.rules_version());
        let mut keys = KeyList::default();
        if let Some(request) = request {
            requests::declare_keys(&context.writer.key, context.id.log, request, &mut keys);
        }
        let mut transaction = BufferedTransaction::new(context, &self.rows, &keys);
        let Some(check) = RequestCheck::new(
            self.application,
            context,
            (request, operation),
            &mut transaction,
            keys.len(),
        ) else {
            return self
                .execute_operation(context, operation, writer_applied, None)
                .0;
        };
        let attempt = check.classify_attempt(context, &mut transaction);
        let resolved_keys = transaction.keys;
        let context = &Context {
            may_be_duplicate: attempt.may_be_duplicate(),
            checkpoint_count: requests::get_seen_checkpoint_count(context, request),
            ..*context
        };
        let duplicate = (attempt == Attempt::Duplicate).then_some(Reason::DUPLICATE);
        let rejection = attempt.find_rejection(self.application, operation, context);
        let (outcome, is_conflict) =
            self.execute_operation(context, operation, writer_applied, rejection);
        let is_counted = outcome.is_applied() || is_conflict || duplicate.is_some();
        let mut transaction = BufferedTransaction::new(context, &self.rows, &keys);
        (transaction.keys, transaction.may_write_requests) = (resolved_keys, true);
        check.record_attempt(context, is_counted, &mut transaction, &mut Vec::new());
        self.write_rows(transaction.writes);
        outcome
    }

    /// Returns the outcome, and whether the entry is a conflict.
    fn execute_operation(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        writer_applied: bool,
        rejection: Option<Reason>,
    ) -> (Outcome, bool) {
        let duplicate = rejection.filter(|reason| *reason == Reason::DUPLICATE);
        let mut transaction = self.begin_transaction(context, operation);
        transaction.is_rejected_by_writer = !writer_applied;
        let mut details = Vec::new();
        let outcome = if context.writer.is_revoked {
            Outcome::Rejected(Reason::from_revocation(
                self.application,
                context.rules_version(),
                duplicate.is_some(),
            ))
        } else if let Some(reason) = self.rejections.get(&context.id).copied().or(rejection) {
            Outcome::Rejected(reason)
        } else if self.trace_records.is_some() && self.application.needs_trace(operation) {
            (self.application).apply_traced(operation, context, &mut transaction, &mut details)
        } else {
            self.application.apply(operation, context, &mut transaction)
        };
        let outcome = match transaction.is_malformed {
            true => Outcome::Rejected(Reason::MALFORMED),
            false if transaction.remaining_bytes.is_none() => Outcome::Rejected(Reason::TOO_LARGE),
            false => outcome,
        };
        if !outcome.is_applied() && self.applied_ids.contains(&context.id) {
            return (Outcome::Applied, false);
        }
        let mut conflict = None;
        if let Some(reason) = duplicate.or(outcome.reason()) {
            transaction = self.begin_transaction(context, operation);
            let application = self.application;
            if !writer_applied {
                application.record_expected_rejection(operation, reason, context, &mut transaction);
            } else if application.record_rejection(operation, reason, context, &mut transaction)
                && duplicate.is_none()
            {
                conflict = Some(Conflict::new(context, operation, reason));
            }
        }
        if !transaction.is_malformed && transaction.remaining_bytes.is_some() {
            self.write_rows(transaction.writes);
        }
        if let Some(conflict) = conflict {
            let mut value = Vec::new();
            conflict.write_value(&mut value);
            let key = Conflict::encode_key(context.id);
            self.rows.insert(key.to_vec(), value);
        }
        if let Some(records) = &mut self.trace_records {
            let record = TraceRecord {
                position: self.length - 1,
                is_conflict: conflict.is_some(),
                details: if outcome.is_applied() { &details } else { &[] },
            };
            record.write_to(records);
        }
        (outcome, conflict.is_some())
    }

    /// Migrates and sweeps the rows as a view does after `checkpoint_count` checkpoints, of which the last has
    /// `entry_count` entries.
    pub fn finish_checkpoint(
        &mut self,
        chain: &ChainState,
        checkpoint_count: u64,
        entry_count: u64,
    ) {
        self.apply_transition(&Transition::new(chain, checkpoint_count, entry_count));
    }

    /// Like [`finish_checkpoint`](Self::finish_checkpoint), given any writer of that checkpoint and of the next one.
    pub fn finish_checkpoint_between(&mut self, writers: [&Writer; 2], entry_count: u64) {
        let (versions, periods) = (
            writers.map(|writer| writer.rules_version),
            writers.map(|writer| writer.periods.clone()),
        );
        self.apply_transition(&Transition::from_states(versions, periods, entry_count));
    }

    /// Converts the rows as a view does after a raise.
    pub fn migrate_rows(&mut self, raise: Raise) {
        self.rules_version = Some(raise.old_version);
        self.rewrite_rows(|replay, write_row| {
            migrate_rows(replay.application, raise, replay, write_row)
        });
        self.rules_version = Some(raise.new_version);
    }

    /// Deletes every row that is expired for the entries of `writer`. A view takes one checkpoint for each 32,768 rows.
    pub fn collect_garbage(&mut self, writer: &Writer) {
        self.apply_transition(&Transition {
            raise: None,
            starts_period: true,
            changes_context: true,
            rules_version: writer.rules_version,
            periods: writer.periods.clone(),
            max_swept_rows: u64::MAX,
        });
    }

    fn apply_transition(&mut self, transition: &Transition) {
        if let Some(raise) = transition.raise {
            self.migrate_rows(raise);
        }
        self.rules_version = Some(transition.rules_version);
        self.rewrite_rows(|replay, write_row| {
            transition.sweep_rows(replay.application, replay, write_row)
        });
    }

    fn rewrite_rows(
        &mut self,
        rewrite: impl FnOnce(&Self, &mut RowWriter<'_>) -> Result<(), ViewError>,
    ) {
        let mut writes = Writes::new();
        rewrite(self, &mut |key, value| {
            writes.insert(key.to_vec(), value.map(<[u8]>::to_vec));
        })
        .expect("rows in memory can be read");
        self.write_rows(writes);
    }

    fn write_rows(&mut self, writes: Writes) {
        for (key, value) in writes {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
    }

    /// The `observed_count` of the next tag of `member`.
    pub fn count_requests(&self, member: &PublicKey) -> u64 {
        let value = self.rows.get(&requests::encode_count_key(member)[..]);
        requests::decode_request_count(value.map(Vec::as_slice))
    }

    /// Returns the bytes that a writer would sign for `operation`, if it has these rows as confirmed ones and no history.
    pub fn prepare_operation(&self, context: &Context<'_>, operation: &[u8]) -> Vec<u8> {
        let view = WriterView {
            has_precheck: true,
            clock_offset_ms: 0,
            membership: &Default::default(),
            can_write: &|_| true,
            lost_attempt_time_ms: None,
            lost_attempt_checkpoint_count: 0,
            corrected_time_ms: None,
            has_ambiguous_dates: false,
            clock_error_ms: 0,
            may_lack_own_writes: false,
            restrictions: &[],
            writer_role_start: 0,
            has_unconfirmed_clock: false,
            latest: self,
            confirmed: self,
            read_operation: &|_| Ok(None),
        };
        let preparation = self.prepare_entry(context, operation, view);
        (preparation.expect("rows in memory can be read").operation)
            .unwrap_or_else(|| operation.to_vec())
    }

    /// Runs [`Application::prepare_entry`] with a transaction on these rows.
    pub fn prepare_entry(
        &self,
        context: &Context<'_>,
        operation: &[u8],
        view: WriterView<'_>,
    ) -> Result<Preparation, ViewError> {
        let mut transaction = self.begin_transaction(context, operation);
        (self.application).prepare_entry(operation, context, &mut transaction, view)
    }

    /// Every row, conflicts included.
    pub fn rows(&self) -> &BTreeMap<Vec<u8>, Vec<u8>> {
        &self.rows
    }

    /// Hashes every row. The length and the order hash count [`apply_entry`](Self::apply_entry) only.
    pub fn compute_digest(&self) -> Digest {
        let terms = self.rows.iter();
        let terms = terms.map(|(key, value)| AdditiveHash::from_row(key, value));
        Digest {
            length: self.length,
            order_hash: self.order_hash,
            view_hash: terms.fold(AdditiveHash::default(), |sum, term| sum + term),
        }
    }

    fn begin_transaction(
        &self,
        context: &Context<'_>,
        operation: &[u8],
    ) -> BufferedTransaction<'_> {
        let mut keys = KeyList::default();
        self.application.declare_keys(operation, &mut keys);
        BufferedTransaction::new(context, &self.rows, &keys)
    }
}

impl Rows for Replay<'_> {
    fn find_rules_version(&self) -> Option<u32> {
        self.rules_version
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(self.rows.get(key).cloned())
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let end = end.map_or(Unbounded, |end| Excluded(end.max(start)));
        let mut rows = self.rows.range::<[u8], _>((Included(start), end));
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

struct BufferedTransaction<'a> {
    rows: &'a BTreeMap<Vec<u8>, Vec<u8>>,
    keys: Vec<Vec<u8>>,
    writes: Writes,
    remaining_bytes: Option<usize>,
    may_write_requests: bool,
    is_malformed: bool,
    is_rejected_by_writer: bool,
}

impl<'a> BufferedTransaction<'a> {
    fn new(context: &Context<'_>, rows: &'a BTreeMap<Vec<u8>, Vec<u8>>, keys: &KeyList) -> Self {
        Self {
            rows,
            keys: keys.iter().map(<[u8]>::to_vec).collect(),
            writes: Writes::new(),
            remaining_bytes: Some(context.max_written_bytes()),
            may_write_requests: false,
            is_malformed: false,
            is_rejected_by_writer: false,
        }
    }
}

impl Transaction for BufferedTransaction<'_> {
    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        self.keys.push(key.to_vec());
        Slot(self.keys.len() - 1)
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        self.is_malformed |= slot.0 >= self.keys.len();
        let key = self.keys.get(slot.0)?;
        match self.writes.get(key) {
            Some(value) => value.as_deref(),
            None => self.rows.get(key).map(Vec::as_slice),
        }
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        self.remaining_bytes =
            (self.remaining_bytes).and_then(|count| count.checked_sub(value.len()));
        match self.keys.get(slot.0) {
            Some(key)
                if (is_application_key(key) || self.may_write_requests)
                    && value.len() <= crate::MAX_VALUE_BYTES =>
            {
                if self.remaining_bytes.is_some() {
                    self.writes.insert(key.clone(), Some(value.to_vec()));
                }
            }
            _ => self.is_malformed = true,
        }
    }

    fn delete(&mut self, slot: Slot) {
        match self.keys.get(slot.0) {
            Some(key) if is_application_key(key) || Conflict::is_key(key) => {
                self.writes.insert(key.clone(), None);
            }
            _ => self.is_malformed = true,
        }
    }

    fn is_rejected_by_writer(&self) -> bool {
        self.is_rejected_by_writer
    }

    fn list_written_keys(&mut self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        let keys = self.writes.keys().filter(|key| key.starts_with(prefix));
        Ok(keys.cloned().collect())
    }

    fn mark_escrowed(&mut self) {}
}
