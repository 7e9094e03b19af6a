//! The start of a large tail, executed like confirmed entries: without undo records.
//!
//! It takes about a fifth of a window's memory, but can only be discarded whole. That suits a tail that the next
//! checkpoints displace anyway. See `journal/views/view-memory.md`.

use hashbrown::HashMap;
use kumo_log::{EntryId, LogId, Payload};

use super::{OutcomeChanges, OutcomeList, window::ApplyOutput};
use crate::{
    Digest, ViewError,
    execution::{BatchExecutor, ExecutionLimit, OrderedBatch},
    rows::{LayerList, RowStack},
};

pub(super) struct UnrecordedPrefix {
    start: u64,
    /// The view after the last entry.
    pub end: Digest,
    pub layers: LayerList,
    /// The index in `first_ids` of each entry's log, by position.
    order: Vec<u32>,
    first_ids: Vec<EntryId>,
    log_indexes: HashMap<LogId, u32, foldhash::fast::RandomState>,
    /// While entries are appended: the position at which that stops, and their rows.
    execution: Option<(u64, BatchExecutor)>,
}

impl UnrecordedPrefix {
    /// Starts at the view `confirmed`, for the entries before the position `limit`.
    pub fn new(executor: BatchExecutor, confirmed: Digest, limit: u64) -> Self {
        Self {
            start: confirmed.length,
            end: confirmed,
            layers: LayerList::default(),
            order: Vec::new(),
            first_ids: Vec::new(),
            log_indexes: HashMap::default(),
            execution: Some((limit, executor)),
        }
    }

    /// The number of entries that may still be appended.
    pub fn count_remaining_entries(&self) -> u64 {
        (self.execution.as_ref()).map_or(0, |(limit, _)| limit - self.end.length)
    }

    pub fn finish_execution(&mut self) {
        self.execution = None;
    }

    pub fn memory_bytes(&self) -> usize {
        let table_bytes = (self.execution.as_ref()).map(|(_, executor)| executor.memory_bytes());
        table_bytes.unwrap_or(0) + self.layers.memory_bytes() + size_of_val(&self.order[..])
    }

    /// The log of each entry, by position.
    pub fn iter_logs(&self) -> impl Iterator<Item = LogId> {
        (self.order.iter()).map(|&index| self.first_ids[index as usize].log)
    }

    /// Executes `batch`, which follows the last entry. `confirmed` has the rows before the first.
    ///
    /// If `limit` leaves entries of `batch` unexecuted, the prefix must be discarded.
    pub fn append_batch(
        &mut self,
        batch: &OrderedBatch,
        confirmed: &RowStack,
        limit: ExecutionLimit,
        changes: &mut OutcomeChanges,
    ) -> Result<ApplyOutput, ViewError> {
        let (_, executor) = self.execution.as_mut().expect("entries remain");
        let mut output = ApplyOutput::default();
        let rows =
            executor.execute_batch(batch, confirmed, limit, &mut self.end, &mut output.outcomes)?;
        output.work.entry_count = output.outcomes.len() as u64;
        self.end.view_hash += rows.hash_change;
        self.layers.push(rows.layer);
        let mut slice_logs = vec![None; batch.slices.len()];
        for ((&item, &outcome), position) in
            batch.order.iter().zip(&output.outcomes).zip(batch.start..)
        {
            let id = batch.get_id(item);
            let log_index = slice_logs[item.slice as usize].get_or_insert_with(|| {
                *self.log_indexes.entry(id.log).or_insert_with(|| {
                    self.first_ids.push(id);
                    self.first_ids.len() as u32 - 1
                })
            });
            self.order.push(*log_index);
            changes.record_outcome(id, None, outcome);
            if !outcome.is_applied()
                && let Payload::Operation { bytes, .. } = batch.get_payload(item)
                && executor.application().may_use_escrow(bytes)
            {
                let writer = batch.writers[item.slice as usize].key;
                output.escrow_rejections.push((position, writer));
            }
        }
        if self.count_remaining_entries() == 0 {
            self.finish_execution();
        }
        Ok(output)
    }

    /// Passes the `outcomes` of the entries to `changes`, which compares their next execution with them.
    pub fn release_outcomes(self, outcomes: &OutcomeList, changes: &mut OutcomeChanges) {
        let mut lists = vec![Vec::new(); self.first_ids.len()];
        for (index, position) in self.order.into_iter().zip(self.start..) {
            lists[index as usize].push(outcomes.get(position));
        }
        for (first, list) in self.first_ids.into_iter().zip(lists) {
            changes.release_outcomes(first, &list);
        }
    }
}
