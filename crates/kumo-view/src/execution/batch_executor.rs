//! Executes whole batches, and keeps only the resulting rows.

use kumo_order::EntryLocation;

use super::{
    CHUNK_ENTRY_COUNT, ChangeTracker, DeclaredSlots, ExecutionLimit, Executor, OrderedBatch,
    PREFETCH_DISTANCE, RowChanges, SlotTable,
};
use crate::{Application, Digest, OutcomeCode, ViewError, rows::RowStack};

/// Its table has the current value of every key that its batches used.
pub(crate) struct BatchExecutor {
    executor: Executor,
    tracker: ChangeTracker,
    /// If set, it gets the [`TraceRecord`](crate::TraceRecord) of each executed entry.
    pub trace_records: Option<Vec<u8>>,
}

impl BatchExecutor {
    pub fn new(executor: Executor) -> Self {
        Self {
            executor,
            tracker: ChangeTracker::default(),
            trace_records: None,
        }
    }

    pub fn application(&self) -> &dyn Application {
        self.executor.application()
    }

    pub fn table_mut(&mut self) -> &mut SlotTable {
        &mut self.executor.table
    }

    pub fn memory_bytes(&self) -> usize {
        self.executor.table.memory_bytes()
    }

    pub fn clear_table(&mut self) {
        *self = Self::new(self.executor.clone_empty());
    }

    /// Executes the entries of `batch` from offset `outcomes.len()` on, appends their outcomes, and appends them
    /// to the order of `digest`. Keys that the table lacks are read from `base`.
    ///
    /// If `limit` leaves entries of `batch` unexecuted, the table must be cleared.
    pub fn execute_batch(
        &mut self,
        batch: &OrderedBatch,
        base: &RowStack,
        limit: ExecutionLimit,
        digest: &mut Digest,
        outcomes: &mut Vec<OutcomeCode>,
    ) -> Result<RowChanges, ViewError> {
        let (executor, items) = (&mut self.executor, &batch.order[outcomes.len()..]);
        let (items, first_digest) = (&items[..items.len().min(limit.entry_count)], *digest);
        let mut declared = DeclaredSlots::with_capacity(items.len());
        executor.table.reserve_slots(items.len() * 2 / 3);
        let (mut start, end) = (outcomes.len(), outcomes.len() + items.len());
        while start < end {
            let keys = (batch.declared_keys.get(&start))
                .filter(|keys| start + keys.count_entries() <= end);
            let next_start = batch.declared_keys.range(start + 1..end).next();
            let chunk_end = match keys {
                Some(keys) => start + keys.count_entries(),
                None => next_start.map_or(end, |(offset, _)| *offset),
            };
            let chunk = &batch.order[start..chunk_end.min(start + CHUNK_ENTRY_COUNT)];
            for &item in chunk {
                digest.push_entry(batch.compute_hash(item));
            }
            let get_payload = |&item: &EntryLocation| {
                let writer = &batch.writers[item.slice as usize];
                (&writer.key, batch.get_id(item).log, batch.get_payload(item))
            };
            match keys {
                Some(keys) => keys.intern_keys(&mut executor.table, &mut declared),
                None => executor.declare_slots(chunk.iter().map(get_payload), &mut declared),
            }
            start += chunk.len();
        }
        let Some(sorted) =
            (executor.table).load_new_slots(base, limit.byte_count, items.len() <= 1)?
        else {
            *digest = first_digest;
            return Ok(RowChanges::default());
        };
        executor.max_cached_bytes = limit.byte_count;
        executor.is_tracing = self.trace_records.is_some();
        let loaded_bytes = executor.table.value_bytes();
        for (offset, &item) in items.iter().enumerate() {
            if executor.table.value_bytes().saturating_sub(loaded_bytes) > limit.byte_count {
                *digest = first_digest;
                for &item in &items[..offset] {
                    digest.push_entry(batch.compute_hash(item));
                }
                break;
            }
            if offset % PREFETCH_DISTANCE == 0 {
                let get_group = |number| {
                    let start = offset + number * PREFETCH_DISTANCE;
                    declared.get_slots(start..start + PREFETCH_DISTANCE)
                };
                executor.table.prefetch_groups(get_group(1), get_group(2));
            }
            let slots = declared.iter_slots(offset);
            let (context, payload) = batch.get_inputs(item);
            outcomes.push(executor.execute_entry(&context, payload, slots, base)?);
            executor.record_changes(&mut self.tracker);
            if let Some(records) = &mut self.trace_records {
                executor.write_trace_record(first_digest.length + offset as u64, records);
            }
        }
        let table = &executor.table;
        Ok(self
            .tracker
            .take_changes(table, sorted, |slot| table.get_value(slot)))
    }
}
