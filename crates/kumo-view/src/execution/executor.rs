//! Runs one entry against a slot table.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use kumo_log::{LogId, Payload, PublicKey};

use super::{ChangeTracker, KeyKind, SlotId, SlotTable, Value, transaction::SlotTransaction};
use crate::{
    Application, Conflict, Context, KeyList, Outcome, OutcomeCode, Preparation, Reason,
    TraceRecord, ViewError, WriterView,
    requests::{self, Attempt, RequestCheck},
    rows::RowStack,
};

/// A slot that an entry used, and its value before the entry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Access {
    pub slot: SlotId,
    pub before: Value,
}

/// The declared keys of consecutive entries.
#[derive(Default)]
pub(crate) struct DeclaredKeys {
    keys: KeyList,
    ends: Vec<u32>,
}

impl DeclaredKeys {
    /// Replaces the keys by those of `payloads`, each of which is given with its writer and log.
    #[inline]
    pub fn declare_keys<'a>(
        &mut self,
        application: &dyn Application,
        payloads: impl Iterator<Item = (&'a PublicKey, LogId, Payload<'a>)>,
    ) {
        self.keys.clear();
        self.ends.clear();
        for (writer, log, payload) in payloads {
            if let Payload::Operation { bytes, .. } = payload {
                application.declare_keys(bytes, &mut self.keys);
            }
            if let Some(request) = payload.request() {
                requests::declare_keys(writer, log, request, &mut self.keys);
            }
            self.ends.push(self.keys.len() as u32);
        }
    }

    /// Interns the keys in `table`, and appends their slots to `declared`.
    #[inline]
    pub fn intern_keys(&self, table: &mut SlotTable, declared: &mut DeclaredSlots) {
        let start = declared.slots.len() as u32;
        declared
            .ends
            .extend(self.ends.iter().map(|end| start + end));
        table.intern_keys(&self.keys, &mut declared.slots);
    }
}

/// The declared slots of consecutive entries.
#[derive(Default)]
pub(crate) struct DeclaredSlots {
    slots: Vec<SlotId>,
    ends: Vec<u32>,
}

impl DeclaredSlots {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self {
            slots: Vec::with_capacity(2 * entry_count),
            ends: Vec::with_capacity(entry_count),
        }
    }

    /// The slots of the entries at `offsets`, which may extend past the last one.
    #[inline]
    pub fn get_slots(&self, offsets: Range<usize>) -> &[SlotId] {
        let get_start = |offset: usize| match offset.checked_sub(1) {
            Some(previous) => {
                (self.ends.get(previous)).map_or(self.slots.len(), |&end| end as usize)
            }
            None => 0,
        };
        &self.slots[get_start(offsets.start)..get_start(offsets.end)]
    }

    /// The slots of the entry at `offset`.
    #[inline]
    pub fn iter_slots(&self, offset: usize) -> impl ExactSizeIterator<Item = SlotId> {
        self.get_slots(offset..offset + 1).iter().copied()
    }

    pub fn clear(&mut self) {
        self.slots.clear();
        self.ends.clear();
    }
}

/// An application, a slot table and the buffers that executing needs.
///
/// After an error the table's values are undefined, and the executor must be discarded.
pub(crate) struct Executor {
    pub table: SlotTable,
    /// Beyond this many bytes in `table`, reading an undeclared key is [`ViewError::RowsTooLarge`].
    pub max_value_bytes: usize,
    /// Once an entry has added this many bytes to `table`, the undeclared rows that it reads stay uncached.
    pub max_cached_bytes: usize,
    /// Exempts its earlier entries from their writer's `is_revoked`.
    pub revocation: Option<Arc<crate::revocation::ActiveRevocation>>,
    /// Where `table` keeps the values of an entry that has no limit on its writes, once they exceed `max_cached_bytes`.
    pub spill_directory: Option<Arc<std::path::Path>>,
    /// Whether an entry that needs it runs [`Application::apply_traced`].
    pub is_tracing: bool,
    /// Whether the last executed entry is a conflict.
    is_conflict: bool,
    application: Arc<dyn Application>,
    keys: DeclaredKeys,
    accesses: Vec<Access>,
    value_buffer: Vec<u8>,
    /// What [`Application::apply_traced`] has written for the last executed entry, if that is applied.
    trace_details: Vec<u8>,
}

impl Executor {
    pub fn new(application: Arc<dyn Application>) -> Self {
        Self {
            table: SlotTable::default(),
            max_value_bytes: usize::MAX,
            max_cached_bytes: usize::MAX,
            revocation: None,
            spill_directory: None,
            is_tracing: false,
            is_conflict: false,
            application,
            keys: DeclaredKeys::default(),
            accesses: Vec::new(),
            value_buffer: Vec::new(),
            trace_details: Vec::new(),
        }
    }

    /// Returns an executor of the same application with an empty table.
    pub fn clone_empty(&self) -> Self {
        Self {
            revocation: self.revocation.clone(),
            spill_directory: self.spill_directory.clone(),
            ..Self::new(self.application.clone())
        }
    }

    pub fn application(&self) -> &dyn Application {
        &*self.application
    }

    /// Interns the keys that each of `payloads` declares, given with its writer and log, and appends their slots to `declared`.
    #[inline]
    pub fn declare_slots<'a>(
        &mut self,
        payloads: impl Iterator<Item = (&'a PublicKey, LogId, Payload<'a>)>,
        declared: &mut DeclaredSlots,
    ) {
        self.keys.declare_keys(&*self.application, payloads);
        self.keys.intern_keys(&mut self.table, declared);
    }

    /// The slots that the last executed entry used: the declared ones, then the others.
    #[inline]
    pub fn accesses(&self) -> &[Access] {
        &self.accesses
    }

    /// The size of the values that the last executed entry used, before and after it.
    #[inline]
    pub fn count_accessed_bytes(&self) -> usize {
        (self.accesses.iter())
            .map(|access| {
                access.before.buffered_length()
                    + self.table.get_value(access.slot).buffered_length()
            })
            .sum()
    }

    /// Appends the record of the last executed entry, which has `position`, to `records`.
    #[inline]
    pub fn write_trace_record(&mut self, position: u64, records: &mut Vec<u8>) {
        let record = TraceRecord {
            position,
            is_conflict: self.is_conflict,
            details: &self.trace_details,
        };
        record.write_to(records);
        self.trace_details.clear();
    }

    /// Passes the writes of the last executed entry to `tracker`.
    #[inline]
    pub fn record_changes(&mut self, tracker: &mut ChangeTracker) {
        tracker.record_accesses(&mut self.table, &self.accesses);
    }

    /// Executes an entry whose `declared` slots are loaded. Other keys are read from `base`.
    #[inline]
    pub fn execute_entry(
        &mut self,
        context: &Context<'_>,
        payload: Payload<'_>,
        declared: impl Iterator<Item = SlotId>,
        base: &RowStack,
    ) -> Result<OutcomeCode, ViewError> {
        self.begin_accesses(declared);
        self.is_conflict = false;
        let (bytes, writer_applied, request) = match payload {
            Payload::Operation {
                bytes,
                writer_applied,
                request,
            } => (bytes, writer_applied, request),
            Payload::Membership(_) | Payload::ForkProof(_) => {
                return Ok(OutcomeCode::PENDING_CHANGE);
            }
            Payload::Anchor(_) | Payload::Empty => return Ok(OutcomeCode::APPLIED),
        };
        let declared_count = self.accesses.len();
        let (is_revoked, rejection) = self.check_revocation(context);
        let is_traced = self.is_tracing && self.application.needs_trace(bytes);
        let (application, mut transaction, buffer) = self.begin_transaction(context, base);
        transaction.is_rejected_by_writer = !writer_applied;
        let check = RequestCheck::new(
            application,
            context,
            (request, bytes),
            &mut transaction,
            declared_count,
        );
        let attempt =
            (check.as_ref()).map(|check| check.classify_attempt(context, &mut transaction));
        let context = &Context {
            may_be_duplicate: attempt.is_some_and(Attempt::may_be_duplicate),
            checkpoint_count: requests::get_seen_checkpoint_count(context, request),
            ..*context
        };
        let duplicate = (attempt == Some(Attempt::Duplicate)).then_some(Reason::DUPLICATE);
        let get_revoked_reason =
            || Reason::from_revocation(application, context.rules_version(), duplicate.is_some());
        let outcome = match (is_revoked.then(get_revoked_reason))
            .or(rejection)
            .or(attempt.and_then(|attempt| attempt.find_rejection(application, bytes, context)))
        {
            Some(reason) => Outcome::Rejected(reason),
            None if is_traced => {
                buffer.clear();
                application.apply_traced(bytes, context, &mut transaction, buffer)
            }
            None => application.apply(bytes, context, &mut transaction),
        };
        let mut outcome = transaction.finish(outcome)?;
        if is_traced && outcome.is_applied() {
            std::mem::swap(&mut self.trace_details, &mut self.value_buffer);
        }
        let mut is_conflict = false;
        if !outcome.is_applied() {
            self.roll_back();
            if rejection.is_none() && self.override_rejection(context) {
                outcome = OutcomeCode::APPLIED;
            } else {
                let reason = duplicate.or(outcome.decode(self.application()).reason());
                let reason = reason.expect("the entry is rejected");
                is_conflict =
                    self.record_rejection(context, bytes, reason, writer_applied, base)?
                        && duplicate.is_none();
                if is_conflict {
                    self.is_conflict = true;
                    self.insert_conflict(&Conflict::new(context, bytes, reason));
                }
            }
        }
        if let Some(check) = check {
            let is_counted = outcome.is_applied() || is_conflict || duplicate.is_some();
            let (_, mut transaction, buffer) = self.begin_transaction(context, base);
            transaction.writable_kind = KeyKind::Request;
            check.record_attempt(context, is_counted, &mut transaction, buffer);
            transaction.finish(Outcome::Applied)?;
        }
        Ok(outcome)
    }

    /// Whether the entry follows its writer's loss of the role, and the reason for which the confirmed order has
    /// rejected it otherwise.
    #[inline]
    fn check_revocation(&self, context: &Context<'_>) -> (bool, Option<Reason>) {
        let is_revoked = context.writer.is_revoked;
        let Some(revocation) = self.revocation.as_ref().filter(|_| is_revoked) else {
            return (is_revoked, None);
        };
        let rejection = (revocation.rejections.get(&context.id))
            .and_then(|code| code.decode(&*self.application).reason());
        (!revocation.is_earlier_entry(context.id), rejection)
    }

    /// Returns whether the confirmed order applied the entry, after entries that a removed node may not receive.
    fn override_rejection(&self, context: &Context<'_>) -> bool {
        (self.revocation.as_ref())
            .filter(|revocation| context.writer.is_revoked && revocation.has_outcome(context.id))
            .inspect(|revocation| {
                (revocation.has_overridden_rejection).store(true, Ordering::SeqCst)
            })
            .is_some()
    }

    /// Returns whether the application takes the rejection for a conflict.
    #[inline(never)]
    fn record_rejection(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        reason: Reason,
        writer_applied: bool,
        base: &RowStack,
    ) -> Result<bool, ViewError> {
        let (application, mut transaction, _) = self.begin_transaction(context, base);
        if !writer_applied {
            application.record_expected_rejection(operation, reason, context, &mut transaction);
        }
        let is_conflict = writer_applied
            && application.record_rejection(operation, reason, context, &mut transaction);
        if !transaction.finish(Outcome::Applied)?.is_applied() {
            self.roll_back();
        }
        Ok(is_conflict)
    }

    /// Runs [`Application::prepare_entry`] on an operation whose `declared` slots are loaded.
    pub fn prepare_operation(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        declared: impl Iterator<Item = SlotId>,
        base: &RowStack,
        view: WriterView<'_>,
    ) -> Result<Preparation, ViewError> {
        self.begin_accesses(declared);
        let (application, mut transaction, _) = self.begin_transaction(context, base);
        let preparation = application.prepare_entry(operation, context, &mut transaction, view);
        transaction.finish(Outcome::Applied)?;
        self.roll_back();
        preparation
    }

    /// Also returns the application, and a buffer for one value.
    #[inline]
    fn begin_transaction<'a>(
        &'a mut self,
        context: &Context<'_>,
        base: &'a RowStack,
    ) -> (&'a dyn Application, SlotTransaction<'a>, &'a mut Vec<u8>) {
        let transaction = SlotTransaction::new(
            &mut self.table,
            &mut self.accesses,
            base,
            self.max_value_bytes,
            self.max_cached_bytes,
            context.max_written_bytes(),
            self.spill_directory.as_ref(),
        );
        (&*self.application, transaction, &mut self.value_buffer)
    }

    #[inline]
    fn begin_accesses(&mut self, declared: impl Iterator<Item = SlotId>) {
        self.accesses.clear();
        self.accesses.extend(declared.map(|slot| Access {
            slot,
            before: self.table.get_value(slot),
        }));
    }

    /// Discards the writes of the last executed entry.
    pub fn roll_back(&mut self) {
        for access in &self.accesses {
            self.table.set_value(access.slot, access.before);
        }
    }

    fn insert_conflict(&mut self, conflict: &Conflict<'_>) {
        // Only this entry creates the row, so no earlier state has it and nothing is read.
        let key = Conflict::encode_key(conflict.id);
        let slot = self.table.intern_loaded_key(&key, || None::<&[u8]>);
        let before = self.table.get_value(slot);
        self.accesses.push(Access { slot, before });
        self.value_buffer.clear();
        conflict.write_value(&mut self.value_buffer);
        let value = self.table.store_value(Some(&self.value_buffer));
        self.table.set_value(slot, value);
    }
}
