//! The newest unconfirmed entries, each with the slots that it read and wrote.
//!
//! Undoing an entry restores the values before it. Its record stays, so that redoing it resolves no key
//! again, and runs no rule if its inputs are the same.

use std::collections::VecDeque;

use hashbrown::HashMap;
use kumo_log::{EntryId, LogId};
use kumo_order::EntryLocation;

use super::{OutcomeChanges, slots::WindowSlots};
use crate::{
    AdditiveHash, OutcomeCode, RebaseStrategy, ViewError,
    digest::EntryHash,
    execution::{DeclaredSlots, Executor, OrderedBatch, PREFETCH_COUNT, RowChanges, SlotId, Value},
    rows::{Layer, LayerList, RowStack},
};

/// A window with less memory is not worth compacting.
const MIN_COMPACTION_BYTES: usize = 256 << 10;

/// One slot of one entry, with its values around that entry's last execution.
#[derive(Clone, Copy)]
pub(super) struct Version {
    pub slot: SlotId,
    pub before: Value,
    pub after: Value,
}

#[derive(Clone, Copy)]
struct Record {
    hash: EntryHash,
    first_version: u32,
    version_count: u32,
    /// The first versions are of the declared keys.
    declared_count: u32,
    /// `None` until the entry is executed.
    outcome: Option<OutcomeCode>,
}

impl Record {
    #[inline]
    fn get_version_range(&self) -> std::ops::Range<usize> {
        self.first_version as usize..(self.first_version + self.version_count) as usize
    }
}

/// The records of one log's consecutive entries.
struct LogRecords {
    /// The entry of the first record.
    first: EntryId,
    records: VecDeque<Record>,
    /// The first records are applied. The others are undone, or about to be executed.
    applied_count: usize,
}

pub(super) struct Window {
    executor: Executor,
    slots: WindowSlots,
    /// The position of the first entry.
    start: u64,
    /// The index in `logs` of each applied entry, by position.
    order: VecDeque<u32>,
    /// The sum of the applied entries' terms of the order hash.
    order_hash: AdditiveHash,
    logs: Vec<LogRecords>,
    log_indexes: HashMap<LogId, u32, foldhash::fast::RandomState>,
    versions: Vec<Version>,
    record_count: usize,
    /// An estimate of the memory that compaction would free.
    garbage_bytes: usize,
}

impl Window {
    pub fn new(executor: Executor, start: u64) -> Self {
        Self {
            executor,
            slots: WindowSlots::default(),
            start,
            order: VecDeque::new(),
            order_hash: AdditiveHash::default(),
            logs: Vec::new(),
            log_indexes: HashMap::default(),
            versions: Vec::new(),
            record_count: 0,
            garbage_bytes: 0,
        }
    }

    /// Returns a window with no entries and no slots at `start`.
    pub fn clone_empty(&self, start: u64) -> Self {
        Self::new(self.executor.clone_empty(), start)
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn entry_count(&self) -> usize {
        self.order.len()
    }

    pub fn end(&self) -> u64 {
        self.start + self.order.len() as u64
    }

    pub fn has_records(&self) -> bool {
        self.record_count > 0
    }

    pub fn has_undone_records(&self) -> bool {
        self.record_count > self.order.len()
    }

    pub fn order_hash(&self) -> AdditiveHash {
        self.order_hash
    }

    pub fn table(&self) -> &crate::execution::SlotTable {
        &self.executor.table
    }

    pub fn memory_bytes(&self) -> usize {
        self.executor.table.memory_bytes()
            + self.slots.memory_bytes()
            + size_of_val(&self.versions[..])
            + self.record_count * (size_of::<Record>() + size_of::<u32>())
    }

    pub fn needs_compaction(&self) -> bool {
        self.garbage_bytes > MIN_COMPACTION_BYTES && 2 * self.garbage_bytes > self.memory_bytes()
    }

    /// Applies `batch`, which starts at the window's end, on the rows of `base`. Appends its outcomes, and
    /// returns how many entries were executed rather than reused.
    pub fn append_batch(
        &mut self,
        batch: &OrderedBatch,
        base: &RowStack,
        strategy: RebaseStrategy,
        outcomes: &mut Vec<OutcomeCode>,
        changes: &mut OutcomeChanges,
    ) -> Result<u64, ViewError> {
        assert_eq!(
            batch.start,
            self.end(),
            "the batch does not follow the window"
        );
        let slice_logs = self.create_records(batch);
        self.executor.table.load_new_slots(base)?;
        self.slots.add_loaded_slots(&self.executor.table);
        let mut executed_count = 0;
        for &item in &batch.order {
            let log_index = slice_logs[item.slice as usize];
            let log = &self.logs[log_index as usize];
            let mut record = log.records[log.applied_count];
            let reused = record.outcome.filter(|_| {
                strategy == RebaseStrategy::ChangedInputs && self.try_reuse_record(&record)
            });
            let outcome = match reused {
                Some(outcome) => outcome,
                None => {
                    let outcome = self.execute_record(&mut record, batch, item, base)?;
                    changes.record_outcome(
                        batch.get_id(item),
                        record.outcome.replace(outcome),
                        outcome,
                    );
                    let log = &mut self.logs[log_index as usize];
                    log.records[log.applied_count] = record;
                    executed_count += 1;
                    outcome
                }
            };
            self.logs[log_index as usize].applied_count += 1;
            self.order_hash += record.hash.at_position(self.end());
            self.order.push_back(log_index);
            outcomes.push(outcome);
        }
        Ok(executed_count)
    }

    /// Undoes the entries from `position` on.
    pub fn undo_to(&mut self, position: u64) {
        while self.end() > position
            && let Some(log_index) = self.order.pop_back()
        {
            let end = self.end();
            let log = &mut self.logs[log_index as usize];
            log.applied_count -= 1;
            let record = &log.records[log.applied_count];
            self.order_hash = self.order_hash - record.hash.at_position(end);
            for version in &self.versions[record.get_version_range()] {
                if version.before != version.after {
                    self.executor.table.set_value(version.slot, version.before);
                    self.slots.touch_slot(version.slot);
                }
            }
        }
    }

    /// The log of each applied entry, by position.
    pub fn iter_logs(&self) -> impl Iterator<Item = LogId> {
        let order = self.order.iter();
        order.map(|&index| self.logs[index as usize].first.log)
    }

    /// Moves the first `count` entries into the base, and returns their changes to it. `visit` gets each
    /// entry's offset and writes.
    pub fn take_prefix(
        &mut self,
        count: usize,
        mut visit: impl FnMut(usize, &Version),
    ) -> RowChanges {
        self.add_garbage(count);
        for (offset, log_index) in self.order.drain(..count).enumerate() {
            let log = &mut self.logs[log_index as usize];
            let record = log
                .records
                .pop_front()
                .expect("an applied entry has a record");
            log.first.index += 1;
            log.applied_count -= 1;
            self.order_hash = self.order_hash - record.hash.at_position(self.start);
            self.start += 1;
            for version in &self.versions[record.get_version_range()] {
                if version.before != version.after {
                    self.slots.advance_base(version.slot, version.after);
                    visit(offset, version);
                }
            }
        }
        self.record_count -= count;
        self.slots.take_base_changes(&self.executor.table)
    }

    /// Moves the window, in which every entry is undone, behind a confirmed `batch` with `outcomes` whose
    /// changes to the base are `layer`.
    pub fn skip_batch(
        &mut self,
        batch: &OrderedBatch,
        outcomes: &[OutcomeCode],
        layer: &Layer,
        changes: &mut OutcomeChanges,
    ) {
        assert!(self.order.is_empty(), "the window has applied entries");
        self.start = batch.start + batch.order.len() as u64;
        self.slots
            .replace_base_rows(&mut self.executor.table, layer);
        if self.record_count == 0 {
            return;
        }
        let find_log = |slice: &kumo_log::Slice| self.log_indexes.get(&slice.log).copied();
        let slice_logs: Vec<_> = batch.slices.iter().map(find_log).collect();
        let mut dropped_count = 0;
        for (&item, &outcome) in batch.order.iter().zip(outcomes) {
            let Some(log_index) = slice_logs[item.slice as usize] else {
                continue;
            };
            let (log, id) = (&mut self.logs[log_index as usize], batch.get_id(item));
            if let Some(record) = log.records.pop_front_if(|_| log.first == id) {
                changes.record_outcome(id, record.outcome, outcome);
                log.first.index += 1;
                dropped_count += 1;
            }
        }
        self.add_garbage(dropped_count);
        self.record_count -= dropped_count;
    }

    /// Returns the layers that turn the base into the current rows, and their change to the view's hash.
    pub fn publish_rows(&mut self) -> (&LayerList, AdditiveHash) {
        self.slots.publish_rows(&self.executor.table)
    }

    /// Returns a window with only the applied entries and their slots.
    pub fn compact(&self) -> Self {
        let mut next = self.clone_empty(self.start);
        next.order_hash = self.order_hash;
        let mut new_slots = vec![None; self.executor.table.slot_count()];
        let mut new_logs = vec![None; self.logs.len()];
        for &old_index in &self.order {
            let old_log = &self.logs[old_index as usize];
            let log_index =
                *new_logs[old_index as usize].get_or_insert_with(|| next.find_log(old_log.first));
            let record = old_log.records[next.logs[log_index as usize].applied_count];
            let first_version = next.versions.len() as u32;
            let (source, table) = (&self.executor.table, &mut next.executor.table);
            for version in &self.versions[record.get_version_range()] {
                let slot = *new_slots[version.slot as usize].get_or_insert_with(|| {
                    let key = source.get_key(version.slot);
                    table.intern_loaded_key(key, || source.read_value(&version.before))
                });
                let before = table.get_value(slot);
                let after = match version.before == version.after {
                    true => before,
                    false => table.store_value(source.read_value(&version.after)),
                };
                next.versions.push(Version {
                    slot,
                    before,
                    after,
                });
            }
            next.slots.add_loaded_slots(table);
            next.write_versions(first_version as usize..next.versions.len());
            let log = &mut next.logs[log_index as usize];
            log.records.push_back(Record {
                first_version,
                ..record
            });
            log.applied_count += 1;
            next.order.push_back(log_index);
        }
        next.record_count = next.order.len();
        next
    }

    /// Creates the missing records of `batch`, and returns the index in `logs` of each of its slices.
    fn create_records(&mut self, batch: &OrderedBatch) -> Vec<u32> {
        let slices = batch.slices.iter();
        let slice_logs: Vec<_> = slices.map(|slice| self.find_log(slice.get_id(0))).collect();
        let has_records = |(slice, &index): (&kumo_log::Slice, &u32)| {
            let log = &self.logs[index as usize];
            slice.end() <= log.first.index + log.records.len() as u64
        };
        if batch.slices.iter().zip(&slice_logs).all(has_records) {
            return slice_logs;
        }
        let (mut missing, mut declared) = (Vec::new(), DeclaredSlots::default());
        for chunk in batch.order.chunks(PREFETCH_COUNT) {
            missing.clear();
            missing.extend(chunk.iter().filter(|item| {
                let log = &self.logs[slice_logs[item.slice as usize] as usize];
                batch.get_id(**item).index >= log.first.index + log.records.len() as u64
            }));
            batch.prefetch_entries(&missing);
            declared.clear();
            let payloads = missing.iter().map(|&item| batch.get_entry(item).payload);
            self.executor.declare_slots(payloads, &mut declared);
            for (offset, &item) in missing.iter().enumerate() {
                let slots = declared.iter_slots(offset..offset + 1);
                self.push_record(slice_logs[item.slice as usize], batch, item, slots);
            }
        }
        slice_logs
    }

    #[inline]
    fn push_record(
        &mut self,
        log_index: u32,
        batch: &OrderedBatch,
        item: EntryLocation,
        slots: impl ExactSizeIterator<Item = SlotId>,
    ) {
        let (log, id) = (&mut self.logs[log_index as usize], batch.get_id(item));
        if log.records.is_empty() {
            log.first = id;
        }
        log.records.push_back(Record {
            hash: EntryHash::new(id, batch.get_bytes(item)),
            first_version: self.versions.len() as u32,
            version_count: slots.len() as u32,
            declared_count: slots.len() as u32,
            outcome: None,
        });
        let (before, after) = (Value::ABSENT, Value::ABSENT);
        self.versions.extend(slots.map(|slot| Version {
            slot,
            before,
            after,
        }));
        self.record_count += 1;
    }

    fn find_log(&mut self, first: EntryId) -> u32 {
        *self.log_indexes.entry(first.log).or_insert_with(|| {
            self.logs.push(LogRecords {
                first,
                records: VecDeque::new(),
                applied_count: 0,
            });
            self.logs.len() as u32 - 1
        })
    }

    /// Repeats the writes of `record` if each of its slots has the value that it had last time.
    #[inline]
    fn try_reuse_record(&mut self, record: &Record) -> bool {
        let table = &self.executor.table;
        let mut versions = self.versions[record.get_version_range()].iter();
        let is_reusable =
            versions.all(|version| table.are_equal(table.get_value(version.slot), version.before));
        if is_reusable {
            self.write_versions(record.get_version_range());
        }
        is_reusable
    }

    #[inline]
    fn write_versions(&mut self, range: std::ops::Range<usize>) {
        for version in &self.versions[range] {
            if version.before != version.after {
                self.executor.table.set_value(version.slot, version.after);
                self.slots.touch_slot(version.slot);
            }
        }
    }

    /// Runs the entry's rule, and replaces the versions of `record`.
    fn execute_record(
        &mut self,
        record: &mut Record,
        batch: &OrderedBatch,
        item: EntryLocation,
        base: &RowStack,
    ) -> Result<OutcomeCode, ViewError> {
        let declared = self.versions[record.first_version as usize..].iter();
        let declared = declared
            .take(record.declared_count as usize)
            .map(|version| version.slot);
        let (context, payload) = (batch.get_context(item), batch.get_entry(item).payload);
        let value_bytes = self.executor.table.value_bytes();
        let outcome = self
            .executor
            .execute_entry(&context, payload, declared, base)?;
        let (table, accesses) = (&self.executor.table, self.executor.accesses());
        if record.outcome.is_some() {
            self.garbage_bytes += table.value_bytes() - value_bytes;
        }
        let versions = accesses.iter().map(|access| {
            let after = table.get_value(access.slot);
            self.slots.add_accessed_slot(access);
            if after != access.before {
                self.slots.touch_slot(access.slot);
            }
            Version {
                slot: access.slot,
                before: access.before,
                after,
            }
        });
        if accesses.len() <= record.version_count as usize {
            let stored = self.versions[record.get_version_range()].iter_mut();
            stored
                .zip(versions)
                .for_each(|(stored, version)| *stored = version);
        } else {
            self.garbage_bytes += record.version_count as usize * size_of::<Version>();
            record.first_version = self.versions.len() as u32;
            self.versions.extend(versions);
        }
        record.version_count = accesses.len() as u32;
        Ok(outcome)
    }

    /// Accounts for `count` records that are about to be dropped.
    fn add_garbage(&mut self, count: usize) {
        let live_bytes = self.memory_bytes().saturating_sub(self.garbage_bytes);
        self.garbage_bytes += live_bytes / self.record_count.max(1) * count;
    }
}
