//! Executes whole batches, and keeps only the resulting rows.

use super::{
    CHUNK_ENTRY_COUNT, ChangeTracker, DeclaredSlots, Executor, OrderedBatch, PREFETCH_DISTANCE,
    RowChanges, SlotTable,
};
use crate::{Application, Digest, OutcomeCode, ViewError, rows::RowStack};

/// Its table has the current value of every key that its batches used.
pub(crate) struct BatchExecutor {
    executor: Executor,
    tracker: ChangeTracker,
}

impl BatchExecutor {
    pub fn new(executor: Executor) -> Self {
        let tracker = ChangeTracker::default();
        Self { executor, tracker }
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
    pub fn execute_batch(
        &mut self,
        batch: &OrderedBatch,
        base: &RowStack,
        digest: &mut Digest,
        outcomes: &mut Vec<OutcomeCode>,
    ) -> Result<RowChanges, ViewError> {
        let (executor, items) = (&mut self.executor, &batch.order[outcomes.len()..]);
        let mut declared = DeclaredSlots::with_capacity(items.len());
        executor.table.reserve_slots(items.len() * 2 / 3);
        for chunk in items.chunks(CHUNK_ENTRY_COUNT) {
            let payloads = chunk.iter().map(|&item| {
                digest.push_entry(batch.compute_hash(item));
                batch.get_payload(item)
            });
            executor.declare_slots(payloads, &mut declared);
        }
        let sorted = executor.table.load_new_slots(base)?;
        for (offset, &item) in items.iter().enumerate() {
            if offset % PREFETCH_DISTANCE == 0 {
                let get_group = |number| {
                    let start = offset + number * PREFETCH_DISTANCE;
                    declared.get_slots(start..start + PREFETCH_DISTANCE)
                };
                executor.table.prefetch_groups(get_group(1), get_group(2));
            }
            let slots = declared.iter_slots(offset);
            let (context, payload) = (batch.get_context(item), batch.get_payload(item));
            outcomes.push(executor.execute_entry(&context, payload, slots, base)?);
            executor.record_changes(&mut self.tracker);
        }
        let table = &executor.table;
        Ok(self
            .tracker
            .take_changes(table, sorted, |slot| table.get_value(slot)))
    }
}
