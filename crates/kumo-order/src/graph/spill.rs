//! Replaces the oldest batches in memory with blocks on disk.
//!
//! Live traffic arrives as batches of one entry. A block merges thousands of them into one run per
//! log, so that the index of a long tail has one item per log and block instead of one per entry.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kumo_log::{
    EntryId, LogId, Run,
    batch::{Batch, MAX_BATCH_RUNS},
};

use super::{
    BlockSummary, Graph,
    transfer::{STORED_RUN_LIMITS, merge_runs},
};
use crate::{
    BatchId, BatchLoader,
    run_index::RunRef,
    spilled_block::{EncodedPages, SpilledBlock},
    stored_batch::{BatchContent, StoredBatch},
};

/// The most entries in a block that is merged from several batches.
const MAX_BLOCK_ENTRIES: u64 = 65_536;
/// The most entry bytes in a block that is merged from several batches.
const MAX_BLOCK_BYTES: usize = 6 << 20;
/// The most [groups](SpillPlan::group_count) in such a block. The rest of the run limit is for the at most 640
/// runs that end at [`STORED_RUN_LIMITS`].
const MAX_BLOCK_GROUPS: usize = MAX_BATCH_RUNS - 1000;
/// The fewest entries per run and per batch for which a batch is a block by itself.
const MIN_UNMERGED_RUN_ENTRIES: u64 = 32;
const MIN_UNMERGED_BATCH_ENTRIES: u64 = 16_384;
/// A batch of one entry takes about ten times the memory of that entry in a block. Small batches therefore
/// spill below the budget, once they make a block with long runs.
const MAX_BATCHES_PER_LOG: usize = 256;
const MIN_MERGED_BATCHES: usize = 4096;

/// The batches for the next block. It borrows nothing, so another thread can encode it.
pub struct SpillPlan {
    batches: Vec<(BatchId, Arc<Batch>)>,
    /// The first unconfirmed index of each log in these batches, and the batch and run index of each
    /// run from there on.
    logs: BTreeMap<LogId, (u64, Vec<(u32, u32)>)>,
    /// The number of groups: consecutive runs of one log with one checkpoint count. No merged run spans two.
    group_count: usize,
    /// The anchors, each after its causal past, if every entry is held and no cut is extended.
    held_anchors: Option<Vec<EntryId>>,
    /// The size of its pages, if the block will be read sparsely. A reader would otherwise have to write them.
    page_bytes: Option<usize>,
}

/// An encoded batch that replaces the batches `first_id..=id`.
#[derive(Clone, Debug)]
pub struct Block {
    /// The id of the first batch that it replaces.
    pub first_id: BatchId,
    /// The id of the last batch that it replaces, and its own.
    pub id: BatchId,
    /// What its [`BatchLoader`] must return.
    pub bytes: Bytes,
    /// False if `bytes` are those of the batch `id`.
    pub is_reencoded: bool,
    /// What [`Graph::restore_block`] needs.
    pub summary: BlockSummary,
    pages: Option<EncodedPages>,
}

impl SpillPlan {
    /// Merges and compresses the batches.
    pub fn encode(&self) -> Block {
        let get_batch = |index: u32| &*self.batches[index as usize].1;
        let mut runs = Vec::with_capacity(self.logs.len());
        for (start, locations) in self.logs.values() {
            let mut index = *start;
            let mut log_runs = Vec::with_capacity(locations.len());
            for &(batch_index, run_index) in locations {
                let run = &get_batch(batch_index).runs()[run_index as usize];
                log_runs.extend(run.trim_front(index));
                index = run.slice.end();
            }
            merge_runs(&log_runs, 0..0, STORED_RUN_LIMITS, &mut runs);
        }
        let count_entries =
            |runs: &[Run]| -> usize { runs.iter().map(|run| run.slice.entries.len()).sum() };
        let first_batch = get_batch(0);
        let is_reencoded = self.batches.len() > 1
            || count_entries(&runs) != count_entries(first_batch.runs())
            || runs.len() != first_batch.runs().len();
        let batch = if is_reencoded {
            &Batch::encode(runs)
        } else {
            first_batch
        };
        Block {
            first_id: self.batches[0].0,
            id: self.batches[self.batches.len() - 1].0,
            bytes: batch.bytes().clone(),
            is_reencoded,
            summary: BlockSummary::new(batch.runs(), self.held_anchors.as_deref()),
            pages: (self.page_bytes).map(|page_bytes| EncodedPages::new(batch.runs(), page_bytes)),
        }
    }
}

impl Graph {
    /// Chooses the oldest batches in memory for one block, if all of them exceed `memory_budget` bytes
    /// or there are very many.
    pub fn plan_spill(&self, memory_budget: usize) -> Option<SpillPlan> {
        self.plan_spill_before(memory_budget, BatchId(u64::MAX))
    }

    /// Like [`plan_spill`](Self::plan_spill), but leaves the batches from `end_id` on in memory.
    pub fn plan_spill_before(&self, memory_budget: usize, end_id: BatchId) -> Option<SpillPlan> {
        let first_id = *self.memory_batch_ids.first()?;
        let max_batch_count =
            (MAX_BATCHES_PER_LOG * self.active_logs.len()).max(MIN_MERGED_BATCHES);
        let is_fragmented = self.memory_batch_ids.len() > max_batch_count;
        if (self.memory_bytes <= memory_budget && !is_fragmented) || first_id >= end_id {
            return None;
        }
        let mut plan = SpillPlan {
            batches: Vec::new(),
            logs: BTreeMap::new(),
            group_count: 0,
            held_anchors: None,
            page_bytes: None,
        };
        let (mut entry_count, mut byte_count) = (0, 0);
        for (_, record) in self.batches.range(first_id..end_id) {
            let Some(batch) = record.batch.get_memory_batch() else {
                break;
            };
            let runs = batch.runs();
            entry_count += record.batch.entry_count;
            byte_count += runs
                .iter()
                .map(|run| run.slice.entries.byte_count())
                .sum::<usize>();
            let is_full = entry_count > MAX_BLOCK_ENTRIES
                || byte_count > MAX_BLOCK_BYTES
                || plan.group_count + runs.len() > MAX_BLOCK_GROUPS;
            let min_entry_count = MIN_UNMERGED_RUN_ENTRIES * runs.len() as u64;
            let is_block =
                record.batch.entry_count >= min_entry_count.max(MIN_UNMERGED_BATCH_ENTRIES);
            if (is_full || is_block) && !plan.batches.is_empty() {
                break;
            }
            self.add_to_plan(record.batch.id, &batch, &mut plan);
            if is_block {
                break;
            }
        }
        plan.held_anchors = self.list_held_anchors(&plan);
        Some(plan)
    }

    /// Replaces the batches of `block`, whose bytes `loader` returns from now on.
    ///
    /// The graph may have changed since the plan. The replaced batches are not reported as released.
    pub fn finish_spill(&mut self, block: &Block, loader: Arc<dyn BatchLoader>) {
        let runs = block.summary.runs();
        let spilled = SpilledBlock::new(block.id, &block.summary, loader, self.cache.clone());
        if let Some(pages) = &block.pages {
            spilled.write_pages(|| pages.clone());
        }
        let entry_count = runs.iter().map(|(run, _)| run.end - run.start).sum();
        let content = BatchContent::Spilled(spilled);
        let batch = StoredBatch::new(block.id, entry_count, content.clone());
        let ids = block.first_id..=block.id;
        let mut live_run_count = 0;
        for (run_index, (run, byte_count)) in (0..).zip(runs) {
            let tail = self.state.find_tail(&run.log);
            let is_live = |stored: &RunRef| ids.contains(&stored.batch.id);
            let Some(tail) = tail.filter(|tail| tail.runs.get(run.end).is_some_and(is_live)) else {
                continue;
            };
            let stored = RunRef {
                batch: batch.clone(),
                run_index,
                byte_count: *byte_count,
                checkpoint_count: tail.get_run(run.end - 1).1.checkpoint_count,
            };
            self.update_log(tail.slot, |tail| {
                tail.runs.remove_range(run.start + 1..=run.end);
                tail.runs.insert(run.end, stored);
                if tail.lengths.held < run.end {
                    tail.recount_staged_bytes();
                }
            });
            live_run_count += 1;
        }
        let replaced_ids: Vec<_> = self.batches.range(ids.clone()).map(|(id, _)| *id).collect();
        for id in replaced_ids {
            // A view that lags behind would keep the decoded batch in memory through its snapshot.
            if let Some(replaced) = self.unregister_batch(id).filter(|_| !block.is_reencoded) {
                replaced.replace_content(content.clone());
            }
        }
        self.released_batch_ids.retain(|id| *id != block.id);
        self.register_batch(batch, live_run_count);
    }

    /// Adds a batch, and those of its runs that a log refers to.
    fn add_to_plan(&self, id: BatchId, batch: &Arc<Batch>, plan: &mut SpillPlan) {
        let batch_index = plan.batches.len() as u32;
        plan.batches.push((id, batch.clone()));
        for (run_index, run) in (0..).zip(batch.runs()) {
            let Some(tail) = self.state.find_tail(&run.slice.log) else {
                continue;
            };
            let end = run.slice.end();
            let is_this_run =
                |stored: &RunRef| (stored.batch.id, stored.run_index) == (id, run_index);
            if tail.runs.get(end).is_some_and(is_this_run) {
                let (start, locations) = plan.logs.entry(tail.id).or_insert_with(|| {
                    let previous_end = tail.runs.find_previous_end(end);
                    (previous_end.unwrap_or(tail.lengths.confirmed), Vec::new())
                });
                locations.push((batch_index, run_index));
                if tail.lengths.anchored < end
                    && self.cache.is_too_small_for(self.active_logs.len())
                {
                    plan.page_bytes = Some(self.cache.get_page_bytes());
                }
                // The checkpoint count of the first entry that the run at `offset` adds to the log.
                let get_first_count = |offset: usize| {
                    let get_slice = |offset: usize| {
                        let (batch_index, run_index) = locations[offset];
                        &plan.batches[batch_index as usize].1.runs()[run_index as usize].slice
                    };
                    let index = offset
                        .checked_sub(1)
                        .map_or(*start, |previous| get_slice(previous).end());
                    let slice = get_slice(offset);
                    slice
                        .entries
                        .get(index.saturating_sub(slice.start) as usize)
                        .checkpoint_count
                };
                let last = locations.len() - 1;
                plan.group_count +=
                    usize::from(last == 0 || get_first_count(last - 1) != get_first_count(last));
            }
        }
    }

    fn list_held_anchors(&self, plan: &SpillPlan) -> Option<Vec<EntryId>> {
        let mut anchors = Vec::new();
        for (&log, (start, locations)) in &plan.logs {
            let (batch_index, run_index) = *locations.last()?;
            let (_, batch) = &plan.batches[batch_index as usize];
            let end = batch.runs()[run_index as usize].slice.end();
            let tail = self.state.find_tail(&log)?;
            if tail.lengths.held < end {
                return None;
            }
            if let Some(log_anchors) = self.log_anchors.get(&tail.slot) {
                let log_anchors = &log_anchors.serials;
                let first = log_anchors.partition_point(|(index, _)| index < start);
                let planned = log_anchors
                    .range(first..)
                    .take_while(|(index, _)| *index < end);
                anchors.extend(planned.map(|&(index, serial)| (serial, EntryId { log, index })));
            }
        }
        let mut nodes = anchors
            .iter()
            .filter_map(|(serial, _)| self.state.anchors.get(*serial));
        if nodes.any(|node| node.is_extended) {
            return None;
        }
        anchors.sort_unstable();
        Some(anchors.into_iter().map(|(_, id)| id).collect())
    }
}
