//! Runs one entry against a slot table.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use kumo_log::Payload;

use super::{ChangeTracker, KeyKind, SlotId, SlotTable, Value};
use crate::{
    Application, Conflict, Context, KeyList, MAX_VALUE_BYTES, Outcome, OutcomeCode, Reason, Rows,
    Slot, Transaction, ViewError, rows::RowStack,
};

/// A transaction frees the values that it has replaced once it has written this much.
const MIN_COMPACTION_BYTES: usize = 64 << 10;
/// A transaction searches this many accesses linearly, and indexes the later ones.
const MAX_SCANNED_ACCESS_COUNT: usize = 256;

/// A slot that an entry used, and its value before the entry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Access {
    pub slot: SlotId,
    pub before: Value,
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
    application: Arc<dyn Application>,
    keys: KeyList,
    accesses: Vec<Access>,
    conflict_value: Vec<u8>,
}

impl Executor {
    pub fn new(application: Arc<dyn Application>) -> Self {
        Self {
            table: SlotTable::default(),
            max_value_bytes: usize::MAX,
            max_cached_bytes: usize::MAX,
            revocation: None,
            application,
            keys: KeyList::default(),
            accesses: Vec::new(),
            conflict_value: Vec::new(),
        }
    }

    /// Returns an executor of the same application with an empty table.
    pub fn clone_empty(&self) -> Self {
        Self {
            revocation: self.revocation.clone(),
            ..Self::new(self.application.clone())
        }
    }

    pub fn application(&self) -> &dyn Application {
        &*self.application
    }

    /// Interns the keys that each of `payloads` declares, and appends their slots to `declared`.
    #[inline]
    pub fn declare_slots<'a>(
        &mut self,
        payloads: impl Iterator<Item = Payload<'a>>,
        declared: &mut DeclaredSlots,
    ) {
        self.keys.clear();
        for payload in payloads {
            if let Payload::Operation { bytes, .. } = payload {
                self.application.declare_keys(bytes, &mut self.keys);
            }
            declared
                .ends
                .push((declared.slots.len() + self.keys.len()) as u32);
        }
        self.table.intern_keys(&self.keys, &mut declared.slots);
    }

    /// The slots that the last executed entry used: the declared ones, then the others.
    #[inline]
    pub fn accesses(&self) -> &[Access] {
        &self.accesses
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
        let (operation, writer_applied) = match payload {
            Payload::Operation {
                bytes,
                writer_applied,
            } => (bytes, writer_applied),
            Payload::Membership(_) | Payload::ForkProof(_) => {
                return Ok(OutcomeCode::PENDING_CHANGE);
            }
            Payload::Anchor(_) | Payload::Empty => return Ok(OutcomeCode::APPLIED),
        };
        let mut transaction = SlotTransaction::new(
            &mut self.table,
            &mut self.accesses,
            base,
            self.max_value_bytes,
            self.max_cached_bytes,
        );
        transaction.is_rejected_by_writer = !writer_applied;
        let is_revoked = context.writer.is_revoked
            && (self.revocation.as_ref())
                .is_none_or(|revocation| !revocation.is_earlier_entry(context.id));
        let rejection = (self.revocation.as_ref())
            .filter(|_| context.writer.is_revoked)
            .and_then(|revocation| revocation.rejections.get(&context.id))
            .and_then(|code| code.decode(&*self.application).reason());
        let outcome = match is_revoked.then_some(Reason::WRITER_REVOKED).or(rejection) {
            Some(reason) => Outcome::Rejected(reason),
            None => self.application.apply(operation, context, &mut transaction),
        };
        let outcome = transaction.finish(outcome)?;
        if !outcome.is_applied() {
            self.roll_back();
            // The confirmed order applied it, after entries that a removed node may not receive.
            if let Some(revocation) = &self.revocation
                && context.writer.is_revoked
                && rejection.is_none()
                && revocation.has_outcome(context.id)
            {
                (revocation.has_overridden_rejection)
                    .store(true, std::sync::atomic::Ordering::SeqCst);
                return Ok(OutcomeCode::APPLIED);
            }
            self.record_rejection(context, operation, outcome, writer_applied, base)?;
        }
        Ok(outcome)
    }

    #[inline(never)]
    fn record_rejection(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        outcome: OutcomeCode,
        writer_applied: bool,
        base: &RowStack,
    ) -> Result<(), ViewError> {
        let reason = outcome.decode(self.application()).reason();
        let reason = reason.expect("the entry is rejected");
        let mut transaction = SlotTransaction::new(
            &mut self.table,
            &mut self.accesses,
            base,
            self.max_value_bytes,
            self.max_cached_bytes,
        );
        if !writer_applied {
            (self.application).record_expected_rejection(
                operation,
                reason,
                context,
                &mut transaction,
            );
        }
        let is_conflict = writer_applied
            && (self.application).record_rejection(operation, reason, context, &mut transaction);
        if !transaction.finish(Outcome::Applied)?.is_applied() {
            self.roll_back();
        }
        if is_conflict {
            self.insert_conflict(&Conflict::new(context, operation, reason));
        }
        Ok(())
    }

    /// Runs [`Application::prepare`] on an operation whose `declared` slots are loaded.
    pub fn prepare_operation(
        &mut self,
        context: &Context<'_>,
        operation: &[u8],
        declared: impl Iterator<Item = SlotId>,
        base: &RowStack,
    ) -> Result<Option<Vec<u8>>, ViewError> {
        self.begin_accesses(declared);
        let mut transaction = SlotTransaction::new(
            &mut self.table,
            &mut self.accesses,
            base,
            self.max_value_bytes,
            self.max_cached_bytes,
        );
        let prepared = self
            .application
            .prepare(operation, context, &mut transaction);
        transaction.finish(Outcome::Applied)?;
        self.roll_back();
        Ok(prepared)
    }

    #[inline]
    fn begin_accesses(&mut self, declared: impl Iterator<Item = SlotId>) {
        self.accesses.clear();
        self.accesses.extend(declared.map(|slot| Access {
            slot,
            before: self.table.get_value(slot),
        }));
    }

    fn roll_back(&mut self) {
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
        self.conflict_value.clear();
        conflict.write_value(&mut self.conflict_value);
        let value = self.table.store_value(Some(&self.conflict_value));
        self.table.set_value(slot, value);
    }
}

/// Writes go straight to the table; `accesses` has what a rollback needs.
struct SlotTransaction<'a> {
    table: &'a mut SlotTable,
    accesses: &'a mut Vec<Access>,
    /// The first index of each slot in `accesses[MAX_SCANNED_ACCESS_COUNT..indexed_end]`.
    access_indexes: BTreeMap<SlotId, usize>,
    indexed_end: usize,
    base: &'a RowStack,
    /// The table's value bytes before the transaction, and those at which it is compacted next.
    start_bytes: usize,
    compaction_bytes: usize,
    max_value_bytes: usize,
    max_cached_bytes: usize,
    /// The uncached value that was read last.
    uncached_value: Option<Vec<u8>>,
    failure: Option<Box<ViewError>>,
    is_malformed: bool,
    is_escrowed: bool,
    is_rejected_by_writer: bool,
}

impl<'a> SlotTransaction<'a> {
    #[inline]
    fn new(
        table: &'a mut SlotTable,
        accesses: &'a mut Vec<Access>,
        base: &'a RowStack,
        max_value_bytes: usize,
        max_cached_bytes: usize,
    ) -> Self {
        Self {
            start_bytes: table.value_bytes(),
            compaction_bytes: table.value_bytes() + MIN_COMPACTION_BYTES,
            table,
            accesses,
            access_indexes: BTreeMap::new(),
            indexed_end: MAX_SCANNED_ACCESS_COUNT,
            base,
            max_value_bytes,
            max_cached_bytes,
            uncached_value: None,
            failure: None,
            is_malformed: false,
            is_escrowed: false,
            is_rejected_by_writer: false,
        }
    }

    #[inline]
    fn finish(self, outcome: Outcome) -> Result<OutcomeCode, ViewError> {
        if let Some(failure) = self.failure {
            return Err(*failure);
        }
        Ok(match outcome {
            _ if self.is_malformed => OutcomeCode::from_reason(Reason::MALFORMED),
            Outcome::Rejected(reason) => OutcomeCode::from_reason(reason),
            Outcome::Applied if self.is_escrowed => OutcomeCode::APPLIED_FROM_ESCROW,
            Outcome::Applied => OutcomeCode::APPLIED,
        })
    }

    #[cold]
    fn read_uncached_value(&mut self, slot: SlotId) -> Option<&[u8]> {
        let key = self.table.get_key(slot);
        let result = self.base.get(key);
        self.uncached_value = result
            .map_err(|error| self.failure = Some(Box::new(error)))
            .ok()?;
        debug_assert_eq!(
            (self.uncached_value.as_ref()).map(|value| crate::AdditiveHash::from_row(key, value)),
            self.table.get_uncached_hash(self.table.get_value(slot))
        );
        self.uncached_value.as_deref()
    }

    fn find_access(&mut self, slot: SlotId) -> Option<usize> {
        while let Some(access) = self.accesses.get(self.indexed_end) {
            self.access_indexes
                .entry(access.slot)
                .or_insert(self.indexed_end);
            self.indexed_end += 1;
        }
        let mut scanned = self.accesses.iter().take(MAX_SCANNED_ACCESS_COUNT);
        scanned
            .position(|access| access.slot == slot)
            .or_else(|| self.access_indexes.get(&slot).copied())
    }

    /// The table's slot for `slot`, if `is_permitted` accepts the kind of its key.
    #[inline]
    fn check_slot(&mut self, slot: Slot, is_permitted: impl Fn(KeyKind) -> bool) -> Option<SlotId> {
        let slot = self.accesses.get(slot.0).map(|access| access.slot);
        let slot = slot.filter(|&slot| is_permitted(self.table.get_key_kind(slot)));
        self.is_malformed |= slot.is_none();
        slot
    }
}

impl Transaction for SlotTransaction<'_> {
    fn is_rejected_by_writer(&self) -> bool {
        self.is_rejected_by_writer
    }

    fn resolve_key(&mut self, key: &[u8]) -> Slot {
        let added_bytes = self.table.value_bytes() - self.start_bytes;
        let max_bytes = self.max_cached_bytes.saturating_sub(added_bytes);
        let result = match self.table.value_bytes() > self.max_value_bytes {
            true => Err(ViewError::RowsTooLarge),
            false => self.table.resolve_key(key, self.base, max_bytes),
        };
        let slot = match result {
            Ok(slot) => slot,
            Err(error) => {
                self.failure = Some(Box::new(error));
                return Slot(usize::MAX);
            }
        };
        let known = self.find_access(slot);
        Slot(known.unwrap_or_else(|| {
            let before = self.table.get_value(slot);
            self.accesses.push(Access { slot, before });
            self.accesses.len() - 1
        }))
    }

    fn get(&mut self, slot: Slot) -> Option<&[u8]> {
        let access = self.accesses.get(slot.0);
        self.is_malformed |= access.is_none();
        let slot = access?.slot;
        if self.table.get_value(slot).is_uncached() {
            return self.read_uncached_value(slot);
        }
        self.table.read_slot(slot)
    }

    fn put(&mut self, slot: Slot, value: &[u8]) {
        let is_permitted = |kind| kind == KeyKind::Application && value.len() <= MAX_VALUE_BYTES;
        if let Some(slot) = self.check_slot(slot, is_permitted) {
            let value = self.table.store_value(Some(value));
            self.table.set_value(slot, value);
            if self.table.value_bytes() > self.compaction_bytes {
                self.table.compact_values(self.start_bytes, self.accesses);
                let live_bytes =
                    self.table.value_bytes() - self.start_bytes + size_of_val(&self.accesses[..]);
                self.compaction_bytes =
                    self.table.value_bytes() + live_bytes.max(MIN_COMPACTION_BYTES);
            }
        }
    }

    fn delete(&mut self, slot: Slot) {
        let is_permitted = |kind| kind != KeyKind::Invalid;
        if let Some(slot) = self.check_slot(slot, is_permitted) {
            self.table.set_value(slot, Value::ABSENT);
        }
    }

    fn mark_escrowed(&mut self) {
        self.is_escrowed = true;
    }
}
