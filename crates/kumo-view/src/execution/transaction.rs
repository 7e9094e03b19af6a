//! The rows as one entry sees them, over a slot table.

use std::{collections::BTreeMap, ops::ControlFlow, path::Path, sync::Arc};

use super::{Access, KeyKind, SlotId, SlotTable, Value};
use crate::{
    MAX_VALUE_BYTES, Outcome, OutcomeCode, Reason, Rows, Slot, Transaction, ViewError,
    rows::RowStack,
};

/// A transaction frees the values that it has replaced once it has written this much.
const MIN_COMPACTION_BYTES: usize = 64 << 10;
/// A transaction searches this many accesses linearly, and indexes the later ones.
const MAX_SCANNED_ACCESS_COUNT: usize = 256;

/// Writes go straight to the table; `accesses` has what a rollback needs.
pub(super) struct SlotTransaction<'a> {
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
    /// It is `None` if the entry's writes have a limit.
    spill_directory: Option<&'a Arc<Path>>,
    /// The uncached value that was read last.
    uncached_value: Option<Vec<u8>>,
    failure: Option<Box<ViewError>>,
    is_malformed: bool,
    is_escrowed: bool,
    /// How many more bytes of values may be written. `None` rejects the entry.
    remaining_bytes: Option<usize>,
    pub is_rejected_by_writer: bool,
    /// The kind of the keys whose rows may be set.
    pub writable_kind: KeyKind,
}

impl<'a> SlotTransaction<'a> {
    #[inline]
    pub fn new(
        table: &'a mut SlotTable,
        accesses: &'a mut Vec<Access>,
        base: &'a RowStack,
        max_value_bytes: usize,
        max_cached_bytes: usize,
        max_written_bytes: usize,
        spill_directory: Option<&'a Arc<Path>>,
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
            spill_directory: spill_directory.filter(|_| max_written_bytes == usize::MAX),
            uncached_value: None,
            failure: None,
            remaining_bytes: Some(max_written_bytes),
            is_malformed: false,
            is_escrowed: false,
            is_rejected_by_writer: false,
            writable_kind: KeyKind::Application,
        }
    }

    #[inline]
    pub fn finish(self, outcome: Outcome) -> Result<OutcomeCode, ViewError> {
        if let Some(failure) = self.failure {
            return Err(*failure);
        }
        Ok(match outcome {
            _ if self.is_malformed => OutcomeCode::from_reason(Reason::MALFORMED),
            _ if self.remaining_bytes.is_none() => OutcomeCode::from_reason(Reason::TOO_LARGE),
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

    fn list_written_keys(&mut self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, ViewError> {
        if self.table.scan_budget == Some(0) {
            return Err(ViewError::RowsTooLarge);
        }
        let mut keys = self.table.list_keys(prefix);
        let slot_count = keys.len();
        // A large write has moved its earlier changes from the table to `base`.
        Rows::scan(self.base, prefix, None, &mut |key, _| {
            if !key.starts_with(prefix) {
                return ControlFlow::Break(());
            }
            keys.push(key.to_vec());
            ControlFlow::Continue(())
        })?;
        if let Some(budget) = &mut self.table.scan_budget {
            *budget = budget.saturating_sub(slot_count.max(keys.len() - slot_count));
        }
        Ok(keys)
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
        let writable_kind = self.writable_kind;
        let is_permitted = |kind| kind == writable_kind && value.len() <= MAX_VALUE_BYTES;
        self.remaining_bytes =
            (self.remaining_bytes).and_then(|count| count.checked_sub(value.len()));
        if let Some(slot) = self.check_slot(slot, is_permitted)
            && self.remaining_bytes.is_some()
        {
            let value = self.table.store_value(Some(value));
            self.table.set_value(slot, value);
            if self.table.value_bytes() > self.compaction_bytes {
                self.table.compact_values(self.start_bytes, self.accesses);
                let live_bytes =
                    self.table.value_bytes() - self.start_bytes + size_of_val(&self.accesses[..]);
                self.compaction_bytes =
                    self.table.value_bytes() + live_bytes.max(MIN_COMPACTION_BYTES);
                if let Some(directory) = self.spill_directory
                    && self.table.value_bytes() - self.start_bytes > self.max_cached_bytes
                {
                    self.table.spill_values(directory);
                }
            }
        }
    }

    fn delete(&mut self, slot: Slot) {
        let is_permitted = |kind| matches!(kind, KeyKind::Application | KeyKind::Conflict);
        if let Some(slot) = self.check_slot(slot, is_permitted) {
            self.table.set_value(slot, Value::ABSENT);
        }
    }

    fn mark_escrowed(&mut self) {
        self.is_escrowed = true;
    }
}
