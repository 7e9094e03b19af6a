//! Local writes, which extend the published view without waiting for the worker.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use kumo_log::{EntryFields, EntryId, Head, LogHeader, Payload, Request, Slice};
use parking_lot::MutexGuard;

use crate::{
    Context, Event, Outcome, OutcomeCode, Preparation, Reason, Refusal, Rows, ViewError, ViewKind,
    ViewReader, Writer, WriterView,
    digest::EntryHash,
    execution::{ChangeTracker, DeclaredSlots, Executor},
    handle::Shared,
    published::{LocalWrite, Published},
    requests,
    rows::RowStack,
};

/// A write continues with an empty table once the values that it has read and replaced exceed this size.
const MAX_TABLE_VALUE_BYTES: usize = 32 << 20;
/// The most bytes of values that one new operation adds to the table. Earlier releases hold them in memory together.
pub(crate) const MAX_OPERATION_VALUE_BYTES: usize = 128 << 20;
/// A write scans no further rows once it has scanned this many, since it blocks the core thread.
pub(crate) const MAX_SCANNED_ROW_COUNT: usize = 1_000_000;

/// What the published view does with one new operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evaluation {
    /// The bytes to sign instead of the operation, if the application added to it.
    pub prepared: Option<Vec<u8>>,
    /// The request to sign, which is [`Request::Duplicate`] if the view has an earlier attempt.
    pub request: Option<Request>,
    /// The outcome that the writer sees.
    pub outcome: Outcome,
    /// Why a precheck refuses the operation, if the application says so.
    pub refusal: Option<Refusal>,
}

/// Evaluates new entries of one log on the published view, which does not change meanwhile.
///
/// Dropping the guard without a commit changes nothing. After an error, it must be dropped.
pub struct WriteGuard<'a> {
    shared: &'a Shared,
    /// The latest and the confirmed view before the write.
    readers: [ViewReader; 2],
    timestamp_ms: i64,
    has_precheck: bool,
    has_unconfirmed_clock: bool,
    clock_offset_ms: i64,
    may_lack_own_writes: bool,
    lost_attempt_time_ms: Option<i64>,
    lost_attempt_checkpoint_count: u64,
    corrected_time_ms: Option<i64>,
    has_ambiguous_dates: bool,
    clock_error_ms: u64,
    restrictions: Arc<[crate::Restriction]>,
    writer_role_start: u64,
    _lock: MutexGuard<'a, ()>,
    published: Arc<Published>,
    rows: RowStack,
    header: LogHeader,
    writer: Writer,
    first: EntryId,
    executor: Executor,
    tracker: ChangeTracker,
    declared: DeclaredSlots,
    outcomes: Vec<OutcomeCode>,
    /// What remains of [`MAX_SCANNED_ROW_COUNT`].
    scan_budget: usize,
    /// The offsets of the rejected operations that may use escrow.
    escrow_rejections: Vec<u64>,
}

impl<'a> WriteGuard<'a> {
    pub(crate) fn begin(shared: &'a Arc<Shared>, header: LogHeader, index: u64) -> Option<Self> {
        let lock = shared.write_lock.lock();
        // The suspension ends after the view with the missing writes is published, so it is read first.
        let may_lack_own_writes = shared.are_guarantees_suspended.load(Ordering::SeqCst);
        let published = shared.get_published()?;
        let chain = published.chain();
        let log = header.log_id(chain.database());
        if published.get_log_length(&log) != index || !shared.is_supported(chain) {
            return None;
        }
        let mut writer = Writer::from_chain(chain, header.writer, chain.checkpoint_count());
        writer.is_revoked |= (published.base.revocation.as_ref())
            .is_some_and(|revocation| revocation.writer == header.writer);
        let mut executor = Executor::new(shared.application.clone());
        executor.revocation.clone_from(&published.base.revocation);
        let readers = [ViewKind::Latest, ViewKind::Confirmed]
            .map(|kind| ViewReader::new(shared.clone(), published.clone(), kind));
        Some(Self {
            shared,
            timestamp_ms: 0,
            has_precheck: true,
            has_unconfirmed_clock: false,
            clock_offset_ms: 0,
            may_lack_own_writes,
            lost_attempt_time_ms: None,
            lost_attempt_checkpoint_count: 0,
            corrected_time_ms: None,
            has_ambiguous_dates: false,
            clock_error_ms: 0,
            restrictions: shared.restrictions.read().clone(),
            writer_role_start: readers[0].find_writer_role_start(&header.writer),
            readers,
            _lock: lock,
            rows: published.build_latest_stack(),
            header,
            writer,
            first: EntryId { log, index },
            executor,
            tracker: ChangeTracker::default(),
            declared: DeclaredSlots::default(),
            outcomes: Vec::new(),
            scan_budget: MAX_SCANNED_ROW_COUNT,
            escrow_rejections: Vec::new(),
            published,
        })
    }

    /// The state after the published view's checkpoints.
    pub fn chain(&self) -> &kumo_chain::ChainState {
        self.published.chain()
    }

    /// The latest view before the write.
    pub fn view(&self) -> &ViewReader {
        &self.readers[0]
    }

    /// The writer of the new entries.
    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    /// Whether the view may lack writes that this member has saved.
    pub fn may_lack_own_writes(&self) -> bool {
        self.may_lack_own_writes
    }

    /// The log of the new entries.
    pub fn log(&self) -> kumo_log::LogId {
        self.first.log
    }

    /// The rules of the view.
    pub fn application(&self) -> &dyn crate::Application {
        &*self.shared.application
    }

    /// The `checkpoint_count` of the new entries.
    pub fn checkpoint_count(&self) -> u64 {
        self.chain().checkpoint_count()
    }

    /// The number of entries of `log` in the published view.
    pub fn get_log_length(&self, log: &kumo_log::LogId) -> u64 {
        self.published.get_log_length(log)
    }

    /// The heads of the first new entry: those of the view that the writer's earlier entries do not cover.
    pub fn compute_heads(&self) -> Vec<Head> {
        (self.published.tail).compute_writer_heads(Some(self.header.writer), Some(self.first.log))
    }

    /// Fails if the unconfirmed entries exceed their memory budget, and cannot be moved to disk.
    pub fn check_memory_budget(&self) -> Result<(), ViewError> {
        let status = self.shared.status.lock();
        match status
            .write_error
            .as_ref()
            .filter(|_| status.is_overlay_full)
        {
            Some(cause) => Err(ViewError::MemoryFull(cause.clone())),
            None => Ok(()),
        }
    }

    /// Reads the keys of `operations` in one sorted pass, which makes evaluating many of them faster.
    pub fn prefetch<'b>(
        &mut self,
        operations: impl IntoIterator<Item = &'b [u8]>,
    ) -> Result<(), ViewError> {
        let (writer, log) = (&self.header.writer, self.first.log);
        self.executor.declare_slots(
            (operations.into_iter()).map(|bytes| (writer, log, wrap_operation(bytes, None))),
            &mut self.declared,
        );
        let result = (self.executor.table).load_new_slots(&self.rows, MAX_TABLE_VALUE_BYTES, false);
        if self
            .shared
            .report_damage(&self.published, result)?
            .is_none()
        {
            self.clear_table();
        }
        Ok(())
    }

    /// See [`Application::attach_request`](crate::Application::attach_request).
    pub fn attach_request(
        &self,
        operation: &[u8],
        request: crate::RequestPart,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        let (application, writer) = (self.application(), &self.writer);
        match application.attach_request(operation, request, writer) {
            None => {
                application.attach_earlier_request(operation, request, writer, &self.readers[0])
            }
            bytes => Ok(bytes),
        }
    }

    /// Prepares and applies the operation of the next entry. That entry's `writer_applied` must be whether
    /// the outcome is applied.
    pub fn evaluate(&mut self, operation: &[u8]) -> Result<Evaluation, ViewError> {
        self.evaluate_request(operation, None)
    }

    /// Like [`evaluate`](Self::evaluate), for an entry that will have `request`.
    pub fn evaluate_request(
        &mut self,
        operation: &[u8],
        request: Option<Request>,
    ) -> Result<Evaluation, ViewError> {
        let result = self.execute_operation(operation, request);
        self.shared.report_damage(&self.published, result)
    }

    /// Returns to the state before the first evaluation.
    pub fn discard_evaluations(&mut self) {
        self.published = self.readers[0].published().clone();
        self.rows = self.published.build_latest_stack();
        (self.executor, self.tracker) = (self.executor.clone_empty(), ChangeTracker::default());
        self.outcomes.clear();
        self.scan_budget = MAX_SCANNED_ROW_COUNT;
        self.escrow_rejections.clear();
    }

    /// Sets the timestamp of the next entries, which is 0 at first.
    pub fn set_timestamp_ms(&mut self, timestamp_ms: i64) {
        self.timestamp_ms = timestamp_ms;
    }

    /// Sets [`WriterView::lost_attempt_time_ms`] and [`WriterView::lost_attempt_checkpoint_count`] for the next entries.
    pub fn set_lost_attempt(&mut self, time_ms: i64, checkpoint_count: u64) {
        self.lost_attempt_time_ms = Some(time_ms);
        self.lost_attempt_checkpoint_count = checkpoint_count;
    }

    /// Sets [`WriterView::corrected_time_ms`] for the next entries, which is `None` at first.
    pub fn set_corrected_time_ms(&mut self, time_ms: Option<i64>) {
        self.corrected_time_ms = time_ms;
    }

    /// Sets [`WriterView::has_ambiguous_dates`] for the next entries, which is `false` at first.
    pub fn set_has_ambiguous_dates(&mut self, has_ambiguous_dates: bool) {
        self.has_ambiguous_dates = has_ambiguous_dates;
    }

    /// Sets [`WriterView::has_precheck`] for the next entries, which is `true` at first.
    pub fn set_has_precheck(&mut self, has_precheck: bool) {
        self.has_precheck = has_precheck;
    }

    /// Sets the clock that stamps the next entries. That of an only confirmer needs no confirmation, so its counts may
    /// have wrong times. A date of `operation` that precedes a step of a hub's clock therefore counts as unconfirmed,
    /// also after further confirmers are added.
    pub fn set_clock(&mut self, clock: Option<kumo_clock::ClockState>, operation: &[u8]) {
        let precedes_step = |step_ms: Option<i64>| {
            step_ms.is_some_and(|step_ms| {
                (self.application().find_absolute_time_ms(operation))
                    .is_some_and(|date_ms| date_ms <= step_ms)
            })
        };
        self.has_unconfirmed_clock =
            clock.is_some_and(|clock| match self.chain().confirmers().keys[..] {
                [key] if key == self.header.writer => precedes_step(clock.steps.own_time_ms),
                ref keys => {
                    !clock.is_confirmed
                        || precedes_step(clock.steps.hub_time_ms)
                        || (keys.contains(&self.header.writer)
                            && precedes_step(clock.steps.own_time_ms))
                }
            });
        self.clock_error_ms = clock.map_or(0, |clock| clock.compute_max_error_ms());
        self.clock_offset_ms = clock.map_or(0, |clock| clock.estimate_hub_offset_ms());
    }

    /// The `observed_count` of the next entry's tag.
    pub fn count_requests(&self) -> Result<u64, ViewError> {
        let result = self.read_row(&requests::encode_count_key(&self.header.writer));
        let value = self.shared.report_damage(&self.published, result)?;
        Ok(requests::decode_request_count(value.as_deref()))
    }

    /// Reads a row after the evaluated entries.
    fn read_row(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        let table = &self.executor.table;
        let slot = table.find_slot(key);
        match slot.filter(|&slot| !table.get_value(slot).is_uncached()) {
            Some(slot) => Ok(table.read_slot(slot).map(<[u8]>::to_vec)),
            None => Rows::get(&self.rows, key),
        }
    }

    /// Returns why a precheck refuses `operation`, which was evaluated last and applied, in its prepared form.
    pub fn find_refusal(&self, operation: &[u8]) -> Result<Option<Reason>, ViewError> {
        let read_row = |key: &[u8]| self.read_row(key);
        let result = self.shared.application.find_refusal(operation, &read_row);
        self.shared.report_damage(&self.published, result)
    }

    /// See [`Application::find_urgent_refusal`](crate::Application::find_urgent_refusal).
    pub fn find_urgent_refusal(&self, operation: &[u8]) -> Result<Option<Refusal>, ViewError> {
        let (rows, urgent_rows) = (&self.readers[0], self.readers[0].urgent_rows());
        if urgent_rows.is_empty() {
            return Ok(None);
        }
        (self.application()).find_urgent_refusal(
            operation,
            &self.writer,
            &urgent_rows,
            rows,
            self.has_precheck,
        )
    }

    /// See [`Application::requires_precheck`](crate::Application::requires_precheck).
    pub fn requires_precheck(&self, operation: &[u8], outcome: Outcome) -> Result<bool, ViewError> {
        (self.application()).requires_precheck(
            operation,
            outcome,
            &self.writer,
            &self.readers[0],
            &self.restrictions,
        )
    }

    /// Fails with [`ViewError::RowsTooLarge`] if a merge may make `operation` use too many stored values. It was
    /// evaluated last, with `outcome`, and is in its prepared form.
    pub fn check_row_limit(&self, operation: &[u8], outcome: Outcome) -> Result<(), ViewError> {
        let application = &self.shared.application;
        let result =
            application.may_exceed_row_limit(operation, outcome, &self.writer, &self.readers[0]);
        match self.shared.report_damage(&self.published, result)? {
            true => Err(ViewError::RowsTooLarge),
            false => Ok(()),
        }
    }

    /// Publishes the evaluated entries, and returns the position of the first.
    ///
    /// `slice` must be those entries, with this guard's heads and checkpoint count, and every later target
    /// must include them.
    pub fn commit(mut self, slice: Slice) -> u64 {
        assert_eq!(
            (slice.get_id(0), slice.entries.len()),
            (self.first, self.outcomes.len())
        );
        let mut next = self.take_changes();
        let start = next.digest.length;
        for (offset, bytes) in slice.entries.iter_bytes().enumerate() {
            next.digest
                .push_entry(EntryHash::new(slice.get_id(offset), bytes));
        }
        next.escrow_rejections.extend(
            self.escrow_rejections
                .iter()
                .map(|offset| (start + offset, self.header.writer)),
        );
        next.tail = next.tail.with_local(self.header, &slice);
        let write = LocalWrite {
            header: self.header,
            slice,
            position: start,
            outcomes: self.outcomes.into(),
        };
        let end = next.digest.length;
        let is_visible =
            self.shared
                .publish_local_write(next, write, Event::Appended { start, end });
        drop(self._lock);
        if is_visible {
            self.shared.notify_listener();
        }
        start
    }

    /// Returns the guard's view with the rows that have changed in the table.
    fn take_changes(&mut self) -> Published {
        let table = &self.executor.table;
        let changes = (self.tracker).take_changes(table, Vec::new(), |slot| table.get_value(slot));
        let mut next = Published::clone(&self.published);
        next.digest.view_hash += changes.hash_change;
        next.local_layers.push(changes.layer);
        next
    }

    fn clear_table(&mut self) {
        self.published = Arc::new(self.take_changes());
        self.rows = self.published.build_latest_stack();
        self.executor = self.executor.clone_empty();
    }

    fn execute_operation(
        &mut self,
        operation: &[u8],
        request: Option<Request>,
    ) -> Result<Evaluation, ViewError> {
        let client_operation = operation;
        if self.executor.table.value_bytes() > MAX_TABLE_VALUE_BYTES {
            self.clear_table();
        }
        let max_bytes = self.executor.table.value_bytes() + MAX_OPERATION_VALUE_BYTES;
        self.executor.max_value_bytes = max_bytes;
        let is_member = |name: &str| self.chain().membership().find_member(name).is_some();
        let normalized = (self.shared.application).normalize_operation(
            operation,
            &self.readers[0],
            &is_member,
        )?;
        let operation = normalized.as_deref().unwrap_or(operation);
        self.load_slots(operation, request)?;
        let id = EntryId {
            index: self.first.index + self.outcomes.len() as u64,
            ..self.first
        };
        let fields = EntryFields {
            timestamp_ms: self.timestamp_ms,
            checkpoint_count: self.checkpoint_count(),
            heads: &[],
            payload: Payload::Empty,
        };
        let (declared, writer) = (self.declared.iter_slots(0), &self.writer);
        let [latest, confirmed] = &self.readers;
        let view = WriterView {
            has_precheck: self.has_precheck,
            clock_offset_ms: self.clock_offset_ms,
            membership: latest.chain().membership(),
            can_write: &|name| latest.chain().membership().can_write(name),
            has_unconfirmed_clock: self.has_unconfirmed_clock,
            may_lack_own_writes: self.may_lack_own_writes,
            lost_attempt_time_ms: self.lost_attempt_time_ms,
            lost_attempt_checkpoint_count: self.lost_attempt_checkpoint_count,
            corrected_time_ms: self.corrected_time_ms,
            has_ambiguous_dates: self.has_ambiguous_dates,
            clock_error_ms: self.clock_error_ms,
            restrictions: &self.restrictions,
            writer_role_start: self.writer_role_start,
            latest,
            confirmed,
            read_operation: &|id| latest.read_operation(id),
        };
        let context = Context::from_entry(id, writer, &fields);
        let context = Context {
            may_be_duplicate: request == Some(Request::Duplicate),
            ..context
        };
        self.executor.table.scan_budget = Some(self.scan_budget);
        let Preparation {
            operation: prepared,
            refusal,
        } = (self.executor).prepare_operation(&context, operation, declared, &self.rows, view)?;
        self.scan_budget = self.executor.table.scan_budget.take().unwrap_or(0);
        if refusal.is_some() {
            operation.clone_into(&mut self.shared.refused_operation.lock());
        }
        if let Some(prepared) = &prepared {
            self.load_slots(prepared, request)?;
        }
        let operation = prepared.as_deref().unwrap_or(operation);
        let code = self.execute_entry(id, &fields, wrap_operation(operation, request))?;
        if request.is_some_and(|request| request != Request::Duplicate)
            && code == OutcomeCode::from_reason(Reason::DUPLICATE)
        {
            // The record of the earlier attempt may expire before this entry is confirmed.
            self.executor.roll_back();
            return self.execute_operation(client_operation, Some(Request::Duplicate));
        }
        if self.executor.table.value_bytes() > max_bytes
            || code == OutcomeCode::from_reason(Reason::TOO_LARGE)
        {
            return Err(ViewError::RowsTooLarge);
        }
        self.executor.record_changes(&mut self.tracker);
        if !code.is_applied() && self.shared.application.may_use_escrow(operation) {
            self.escrow_rejections.push(self.outcomes.len() as u64);
        }
        self.outcomes.push(code);
        let outcome = code.decode(&*self.shared.application);
        Ok(Evaluation {
            prepared: prepared.or(normalized),
            request,
            refusal,
            outcome,
        })
    }

    /// Executes `payload`, whose slots are loaded.
    fn execute_entry(
        &mut self,
        id: EntryId,
        fields: &EntryFields<'_>,
        payload: Payload<'_>,
    ) -> Result<OutcomeCode, ViewError> {
        let context = Context::from_entry(id, &self.writer, fields);
        (self.executor).execute_entry(&context, payload, self.declared.iter_slots(0), &self.rows)
    }

    fn load_slots(&mut self, operation: &[u8], request: Option<Request>) -> Result<(), ViewError> {
        self.declared.clear();
        let entry = (
            &self.header.writer,
            self.first.log,
            wrap_operation(operation, request),
        );
        (self.executor).declare_slots([entry].into_iter(), &mut self.declared);
        (self.executor.table)
            .load_new_slots(&self.rows, MAX_OPERATION_VALUE_BYTES, false)?
            .map(drop)
            .ok_or(ViewError::RowsTooLarge)
    }
}

/// An operation that its writer's own view rejects is not a conflict.
fn wrap_operation(bytes: &[u8], request: Option<Request>) -> Payload<'_> {
    Payload::Operation {
        bytes,
        writer_applied: false,
        request,
    }
}
