//! Appends entries to a window: creates the missing records, then executes or reuses each.

use kumo_log::{EntryId, Payload, PublicKey};
use kumo_order::{EntryLocation, LogSlot, OrderedId, TailSnapshot};
use prefetch_index::prefetch_index;

use super::{Record, Version, Window};
use crate::{
    Context, OutcomeCode, RebaseStrategy, ViewError, Writer,
    execution::{
        CHUNK_ENTRY_COUNT, DeclaredSlots, ExecutionLimit, ExecutionWork, OrderedBatch, SlotId,
        Value,
    },
    overlay::OutcomeChanges,
    rows::RowStack,
};

/// What applying records yields.
#[derive(Default)]
pub(in crate::overlay) struct ApplyOutput {
    pub outcomes: Vec<OutcomeCode>,
    pub work: ExecutionWork,
    /// The position and the writer of each rejected entry that may use escrow.
    pub escrow_rejections: Vec<(u64, PublicKey)>,
}

impl Window {
    /// Creates the missing records of `batch`, and returns the index in `logs` of each of its entries.
    pub fn create_records(
        &mut self,
        batch: &OrderedBatch<PublicKey>,
        mut get_writer: impl FnMut(PublicKey) -> Writer,
    ) -> Vec<u32> {
        let slices = batch.slices.iter().zip(&batch.writers);
        let slice_logs: Vec<_> = slices
            .map(|(slice, &key)| self.find_log(slice.get_id(0), || get_writer(key)))
            .collect();
        let get_log_index = |item: &EntryLocation| slice_logs[item.slice as usize];
        let (mut missing, mut declared) = (Vec::new(), DeclaredSlots::default());
        for chunk in batch.order.chunks(CHUNK_ENTRY_COUNT) {
            missing.clear();
            missing.extend(chunk.iter().filter(|item| {
                !self.logs[get_log_index(item) as usize].has_record(batch.get_id(**item).index)
            }));
            declared.clear();
            let payloads = missing.iter().map(|&item: &EntryLocation| {
                let writer = &batch.writers[item.slice as usize];
                (writer, batch.get_id(item).log, batch.get_payload(item))
            });
            self.executor.declare_slots(payloads, &mut declared);
            for (offset, item) in missing.iter().enumerate() {
                let slots = declared.iter_slots(offset);
                self.push_record(get_log_index(item), batch, *item, slots);
            }
        }
        batch.order.iter().map(get_log_index).collect()
    }

    /// Like [`create_records`](Self::create_records), but loads only the entries that have no record.
    /// Returns `None` if their runs exceed `max_bytes`.
    pub fn find_records(
        &mut self,
        ids: &[OrderedId],
        snapshot: &TailSnapshot,
        max_bytes: usize,
        mut get_writer: impl FnMut(PublicKey) -> Writer,
    ) -> Result<Option<Vec<u32>>, ViewError> {
        // By slot: the log's index in `logs`, and the index in `ranges` of its missing entries.
        let mut slot_logs: Vec<Option<(u32, Option<u32>)>> = Vec::new();
        let mut ranges: Vec<(LogSlot, std::ops::Range<u64>)> = Vec::new();
        let mut missing = OrderedBatch::<PublicKey>::default();
        let mut order = Vec::with_capacity(ids.len());
        for &OrderedId { slot, index } in ids {
            if slot_logs.len() <= slot.index() {
                slot_logs.resize(slot.index() + 1, None);
            }
            let (log_index, range_index) = slot_logs[slot.index()].get_or_insert_with(|| {
                let (log, header) = snapshot.get_log(slot);
                (
                    self.find_log(EntryId { log, index }, || get_writer(header.writer)),
                    None,
                )
            });
            order.push(*log_index);
            if !self.logs[*log_index as usize].has_record(index) {
                let slice = *range_index.get_or_insert_with(|| {
                    ranges.push((slot, index..index));
                    ranges.len() as u32 - 1
                });
                let range = &mut ranges[slice as usize].1;
                range.end = index + 1;
                missing.order.push(EntryLocation {
                    slice,
                    offset: (index - range.start) as u32,
                });
            }
        }
        let run_bytes =
            (ranges.iter()).map(|(slot, indexes)| snapshot.count_run_bytes(*slot, indexes.clone()));
        if run_bytes.sum::<u64>() > max_bytes as u64 {
            return Ok(None);
        }
        for (slot, indexes) in ranges {
            let (log, header) = snapshot.get_log(slot);
            let slice = snapshot.load_slice(&log, indexes)?;
            missing.slices.push(
                slice
                    .ok_or_else(|| ViewError::Load(format!("log {log} lacks an ordered entry")))?,
            );
            missing.writers.push(header.writer);
        }
        self.create_records(&missing, get_writer);
        Ok(Some(order))
    }

    /// Applies the next record of each log in `order`, on the rows of `base`, as far as `limit` allows. If that is
    /// no record, the window must be compacted.
    pub fn apply_records(
        &mut self,
        order: &[u32],
        base: &RowStack,
        strategy: RebaseStrategy,
        limit: ExecutionLimit,
        changes: &mut OutcomeChanges,
    ) -> Result<ApplyOutput, ViewError> {
        let mut output = ApplyOutput::default();
        self.executor.max_cached_bytes = limit.byte_count;
        if self
            .executor
            .table
            .load_new_slots(base, limit.byte_count, order.len() <= 1)?
            .is_none()
        {
            return Ok(output);
        }
        self.slots.add_loaded_slots(&self.executor.table);
        let max_value_bytes = self
            .executor
            .table
            .value_bytes()
            .saturating_add(limit.byte_count);
        output.outcomes.reserve(order.len());
        let (mut records, mut position) = (Vec::with_capacity(CHUNK_ENTRY_COUNT), self.end());
        for chunk in order.chunks(CHUNK_ENTRY_COUNT) {
            self.take_next_records(chunk, &mut records);
            for (&log_index, (offset, record)) in chunk.iter().zip(&mut records) {
                if self.executor.table.value_bytes() > max_value_bytes {
                    self.logs[log_index as usize].applied_count -= 1;
                    continue;
                }
                let is_reusable = strategy == RebaseStrategy::ChangedInputs;
                let outcome = match record
                    .outcome
                    .filter(|_| is_reusable && self.has_same_inputs(record))
                {
                    Some(outcome) => {
                        self.write_versions(record.get_version_range());
                        outcome
                    }
                    None => {
                        let outcome =
                            self.execute_record(log_index, *offset, record, base, changes)?;
                        output.work.entry_count += 1;
                        output.work.row_bytes += self.executor.count_accessed_bytes() as u64;
                        outcome
                    }
                };
                if !outcome.is_applied() && self.may_use_escrow(record) {
                    output
                        .escrow_rejections
                        .push((position, self.logs[log_index as usize].writer.key));
                }
                self.order_hash += record.hash.at_position(position);
                output.outcomes.push(outcome);
                position += 1;
            }
        }
        self.order.extend(&order[..output.outcomes.len()]);
        Ok(output)
    }

    #[inline]
    fn push_record(
        &mut self,
        log_index: u32,
        batch: &OrderedBatch<PublicKey>,
        item: EntryLocation,
        slots: impl ExactSizeIterator<Item = SlotId>,
    ) {
        let (payload_start, payload_length) = self.store_content(&batch.get_content(item));
        let (log, id) = (&mut self.logs[log_index as usize], batch.get_id(item));
        if log.records.is_empty() {
            log.first = id;
        }
        log.records.push_back(Record {
            hash: batch.compute_hash(item),
            first_version: self.versions.len() as u32,
            version_count: slots.len() as u32,
            declared_count: slots.len() as u32,
            payload_start,
            payload_length,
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

    /// Counts the next record of each log in `order` as applied, copies it to `records` with its offset in
    /// the log, and loads its slots into the cache.
    #[inline]
    fn take_next_records(&mut self, order: &[u32], records: &mut Vec<(usize, Record)>) {
        records.clear();
        records.extend(order.iter().map(|&log_index| {
            let log = &mut self.logs[log_index as usize];
            log.applied_count += 1;
            let record = log.records[log.applied_count - 1];
            prefetch_index(&self.versions, record.first_version as usize);
            (log.applied_count - 1, record)
        }));
        for (_, record) in records {
            for version in &self.versions[record.get_version_range()] {
                self.executor.table.prefetch_state(Some(version.slot));
            }
        }
    }

    /// Whether each slot of `record` has the value that it had at the last execution.
    #[inline]
    fn has_same_inputs(&self, record: &Record) -> bool {
        let table = &self.executor.table;
        let mut versions = self.versions[record.get_version_range()].iter();
        versions.all(|version| table.are_equal(table.get_value(version.slot), version.before))
    }

    fn may_use_escrow(&self, record: &Record) -> bool {
        let payload = record.read_content(&self.payloads).payload;
        matches!(payload, Payload::Operation { bytes, .. } if self.executor.application().may_use_escrow(bytes))
    }

    /// Runs the rule of `record`, which is a copy of the one at `offset` in its log, and updates both.
    fn execute_record(
        &mut self,
        log_index: u32,
        offset: usize,
        record: &mut Record,
        base: &RowStack,
        changes: &mut OutcomeChanges,
    ) -> Result<OutcomeCode, ViewError> {
        let log = &mut self.logs[log_index as usize];
        let id = EntryId {
            index: log.first.index + offset as u64,
            ..log.first
        };
        let declared = self.versions[record.first_version as usize..].iter();
        let declared = declared
            .take(record.declared_count as usize)
            .map(|version| version.slot);
        let content = record.read_content(&self.payloads);
        let context = Context::from_entry(id, &log.writer, &content);
        let value_bytes = self.executor.table.value_bytes();
        let outcome = self
            .executor
            .execute_entry(&context, content.payload, declared, base)?;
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
        changes.record_outcome(id, record.outcome.replace(outcome), outcome);
        log.records[offset] = *record;
        Ok(outcome)
    }
}
