//! The newest unconfirmed entries, each with its payload and the slots that it read and wrote.
//!
//! Undoing an entry restores the values before it. Its record stays, so that redoing it loads no entry,
//! resolves no key, and runs no rule if its inputs are the same.

mod apply;
mod compaction;
mod shift;
mod slots;

use std::{collections::VecDeque, ops::Range};

use hashbrown::HashMap;
use kumo_log::{Entry, EntryFields, EntryId, LogId};

pub(super) use self::apply::ApplyOutput;
use self::slots::WindowSlots;
use super::OutcomeChanges;
use crate::{
    AdditiveHash, OutcomeCode, Writer,
    digest::EntryHash,
    execution::{Executor, OrderedBatch, RowChanges, SlotId, SlotTable, Value},
    rows::{Layer, LayerList},
};

/// Resetting this many slots in sequence costs about as much as undoing one entry.
const RESETS_PER_UNDO: usize = 8;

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
    payload_start: u32,
    payload_length: u32,
    /// `None` until the entry is executed.
    outcome: Option<OutcomeCode>,
}

impl Record {
    #[inline]
    fn get_version_range(&self) -> Range<usize> {
        self.first_version as usize..(self.first_version + self.version_count) as usize
    }

    #[inline]
    fn read_content<'a>(&self, payloads: &'a [u8]) -> EntryFields<'a> {
        let bytes = &payloads[self.payload_start as usize..][..self.payload_length as usize];
        Entry::parse_content(bytes).expect("a record has a valid entry")
    }
}

/// The records of one log's consecutive entries.
struct LogRecords {
    /// The entry of the first record.
    first: EntryId,
    writer: Writer,
    records: VecDeque<Record>,
    /// The first records are applied. The others are undone, or about to be executed.
    applied_count: usize,
}

impl LogRecords {
    #[inline]
    fn has_record(&self, index: u64) -> bool {
        index.wrapping_sub(self.first.index) < self.records.len() as u64
    }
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
    payloads: Vec<u8>,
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
            payloads: Vec::new(),
            record_count: 0,
            garbage_bytes: 0,
        }
    }

    /// Returns a window with no entries and no slots at `start`.
    pub fn clone_empty(&self, start: u64) -> Self {
        Self::new(self.executor.clone_empty(), start)
    }

    /// Returns an executor of the same application with an empty table.
    pub fn create_executor(&self) -> Executor {
        self.executor.clone_empty()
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
        self.count_undone_records() > 0
    }

    pub fn count_undone_records(&self) -> usize {
        self.record_count - self.order.len()
    }

    pub fn order_hash(&self) -> AdditiveHash {
        self.order_hash
    }

    pub fn table(&self) -> &SlotTable {
        &self.executor.table
    }

    pub fn memory_bytes(&self) -> usize {
        self.executor.table.memory_bytes()
            + self.slots.memory_bytes()
            + size_of_val(&self.versions[..])
            + self.payloads.len()
            + self.record_count * (size_of::<Record>() + size_of::<u32>())
    }

    /// Undoes the entries from `position` on, which must be in the window.
    pub fn undo_to(&mut self, position: u64) {
        let kept_count = (position - self.start) as usize;
        let reset_cost = kept_count + self.executor.table.slot_count() / RESETS_PER_UNDO;
        if self.order.len() - kept_count > reset_cost {
            return self.replay_prefix(kept_count);
        }
        for (offset, log_index) in self.order.drain(kept_count..).enumerate().rev() {
            let log = &mut self.logs[log_index as usize];
            log.applied_count -= 1;
            let record = &log.records[log.applied_count];
            self.order_hash = self.order_hash - record.hash.at_position(position + offset as u64);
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

    /// For each log, its first entry that has a record, and the last outcome of each record.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = (EntryId, Vec<Option<OutcomeCode>>)> {
        self.logs.iter().map(|log| {
            let outcomes = log.records.iter().map(|record| record.outcome);
            (log.first, outcomes.collect())
        })
    }

    /// Moves the first `count` entries into the base, and returns their changes to it.
    pub fn take_prefix(&mut self, count: usize) -> RowChanges {
        self.remove_prefix(count, |slots, _, version| {
            slots.advance_base(version.slot, version.after)
        });
        self.slots.take_base_changes(&self.executor.table)
    }

    /// Removes the first `count` entries, and passes each one's offset and writes to `visit`.
    pub fn remove_prefix(
        &mut self,
        count: usize,
        mut visit: impl FnMut(&mut WindowSlots, usize, &Version),
    ) {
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
                    visit(&mut self.slots, offset, version);
                }
            }
        }
        self.record_count -= count;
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
        self.start = batch.end();
        if self.has_records() {
            self.drop_confirmed_records(batch, outcomes, changes);
        }
        if self.has_records() {
            self.replace_base_rows(layer);
        } else {
            *self = self.clone_empty(self.start);
        }
    }

    /// Applies the changes `layer` to the base. Every entry must be undone.
    pub fn replace_base_rows(&mut self, layer: &Layer) {
        assert!(self.order.is_empty(), "the window has applied entries");
        (self.slots).replace_base_rows(&mut self.executor.table, layer);
    }

    /// Returns the layers that turn the base into the current rows, and their change to the view's hash.
    pub fn publish_rows(&mut self) -> (&LayerList, AdditiveHash) {
        self.slots.publish_rows(&self.executor.table)
    }

    /// Undoes all but the first `count` entries, by returning to the base and repeating their writes.
    fn replay_prefix(&mut self, count: usize) {
        self.slots.reset_values(&mut self.executor.table);
        self.logs.iter_mut().for_each(|log| log.applied_count = 0);
        self.order.truncate(count);
        self.order_hash = AdditiveHash::default();
        for offset in 0..count {
            let log = &mut self.logs[self.order[offset] as usize];
            let record = log.records[log.applied_count];
            log.applied_count += 1;
            self.order_hash += record.hash.at_position(self.start + offset as u64);
            self.write_versions(record.get_version_range());
        }
    }

    #[inline]
    fn write_versions(&mut self, range: Range<usize>) {
        for version in &self.versions[range] {
            if version.before != version.after {
                self.executor.table.set_value(version.slot, version.after);
                self.slots.touch_slot(version.slot);
            }
        }
    }

    fn drop_confirmed_records(
        &mut self,
        batch: &OrderedBatch,
        outcomes: &[OutcomeCode],
        changes: &mut OutcomeChanges,
    ) {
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

    /// Returns the index in `logs` of the log of `first`, and adds the log if it is new.
    fn find_log(&mut self, first: EntryId, get_writer: impl FnOnce() -> Writer) -> u32 {
        *self.log_indexes.entry(first.log).or_insert_with(|| {
            self.logs.push(LogRecords {
                first,
                writer: get_writer(),
                records: VecDeque::new(),
                applied_count: 0,
            });
            self.logs.len() as u32 - 1
        })
    }

    /// Copies an entry without heads into the window, and returns its start and length.
    #[inline]
    fn store_content(&mut self, content: &EntryFields<'_>) -> (u32, u32) {
        let start =
            u32::try_from(self.payloads.len()).expect("a window's payloads are below 4 GiB");
        content.write(&mut self.payloads);
        (start, self.payloads.len() as u32 - start)
    }
}
