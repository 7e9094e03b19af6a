//! Executes whole batches, and keeps only the resulting rows.

use kumo_order::EntryLocation;

use super::{
    CHUNK_ENTRY_COUNT, ChangeTracker, DeclaredSlots, ExecutionLimit, Executor, OrderedBatch,
    PREFETCH_DISTANCE, PreloadedRows, ResolvedEntries, RowChanges, SlotTable,
};
use crate::{Application, Digest, OutcomeCode, ViewError, rows::RowStack};

const MAX_TESTED_SLOTS_PER_ENTRY: usize = 64;

/// Its table has the current value of every key that its batches used.
pub(crate) struct BatchExecutor {
    executor: Executor,
    tracker: ChangeTracker,
    /// Entries whose declared keys are in the table already.
    resolved: ResolvedEntries,
    /// If set, it gets the [`TraceRecord`](crate::TraceRecord) of each executed entry.
    pub trace_records: Option<Vec<u8>>,
}

impl BatchExecutor {
    pub fn new(executor: Executor) -> Self {
        Self {
            executor,
            tracker: ChangeTracker::default(),
            resolved: ResolvedEntries::default(),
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

    /// Replaces the table by that of `rows`. The caller then writes the later changes of its rows to it.
    pub fn install_rows(&mut self, rows: PreloadedRows) {
        self.clear_table();
        (self.executor.table, self.resolved) = (rows.table, rows.entries);
    }

    /// Whether the table was preloaded for the entry at `position`.
    pub fn is_preloaded(&self, position: u64) -> bool {
        self.resolved.find_offset(position, 1).is_some()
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
        let (mut own_slots, resolved) = (DeclaredSlots::default(), &self.resolved);
        let (declared, first_offset, sorted) = match resolved
            .find_offset(digest.length, items.len())
        {
            Some(offset) => {
                let hashes = &resolved.hashes[offset..][..items.len()];
                hashes.iter().for_each(|&hash| digest.push_entry(hash));
                // A few changed slots are sorted sooner than all are tested.
                let is_large =
                    items.len() * MAX_TESTED_SLOTS_PER_ENTRY >= resolved.sorted_slots.len();
                let sorted = if is_large {
                    &resolved.sorted_slots[..]
                } else {
                    &[]
                };
                (&resolved.slots, offset, sorted.to_vec())
            }
            None => {
                resolve_entries(executor, batch, items, digest, &mut own_slots);
                let Some(sorted) =
                    (executor.table).load_new_slots(base, limit.byte_count, items.len() <= 1)?
                else {
                    *digest = first_digest;
                    return Ok(RowChanges::default());
                };
                (&own_slots, 0, sorted)
            }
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
                    let start = first_offset + offset + number * PREFETCH_DISTANCE;
                    declared.get_slots(start..start + PREFETCH_DISTANCE)
                };
                executor.table.prefetch_groups(get_group(1), get_group(2));
            }
            let slots = declared.iter_slots(first_offset + offset);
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

/// Appends the entries of `batch` at `items` to the order of `digest`, and sets `declared` to their slots.
fn resolve_entries(
    executor: &mut Executor,
    batch: &OrderedBatch,
    items: &[EntryLocation],
    digest: &mut Digest,
    declared: &mut DeclaredSlots,
) {
    *declared = DeclaredSlots::with_capacity(items.len());
    executor.table.reserve_slots(items.len() * 2 / 3);
    for chunk in items.chunks(CHUNK_ENTRY_COUNT) {
        let payloads = chunk.iter().map(|&item| {
            digest.push_entry(batch.compute_hash(item));
            let writer = &batch.writers[item.slice as usize];
            (&writer.key, batch.get_id(item).log, batch.get_payload(item))
        });
        executor.declare_slots(payloads, declared);
    }
}
