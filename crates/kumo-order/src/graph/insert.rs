//! Stores runs that extend their logs, and detects forks.

use std::{ops::Range, sync::Arc};

use kumo_log::{
    Hash, LogId, Run,
    batch::{Batch, RunInfo},
};

use super::{Graph, transfer::get_first_checkpoint_count};
use crate::{
    BatchId, LoadError,
    run_index::RunRef,
    stored_batch::{BatchContent, StoredBatch},
};

/// How a run relates to what a graph has of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunStatus {
    /// It extends the log, unless an overlap turns out to differ.
    New,
    /// It has no entry beyond the stored ones.
    Duplicate,
    /// It starts after the stored entries end.
    Gap,
    /// It extends a log that a fork proof has closed.
    Closed,
    /// It contradicts the stored entries. If it verifies, its signed head proves a fork.
    Fork,
}

/// The result of inserting a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Insertion {
    /// The indexes that each stored run added.
    pub stored: Vec<(LogId, Range<u64>)>,
    /// The runs that contradict stored or confirmed entries. They are not stored.
    pub forks: Vec<Run>,
}

impl Graph {
    /// Classifies a run from a batch's directory, before the batch is decoded or verified.
    ///
    /// The runs before it in the same batch are not considered, so only a log's first run can be
    /// trusted to be a [`RunStatus::Gap`].
    pub fn classify(&self, run: &RunInfo) -> RunStatus {
        // `insert` meets the same error, and reports it.
        self.compare_run(run).unwrap_or(RunStatus::New)
    }

    /// Stores each run of a verified batch that extends its log, and holds every entry that it can.
    ///
    /// `id` is above that of every earlier batch.
    pub fn insert(&mut self, batch: Batch, id: BatchId) -> Result<Insertion, LoadError> {
        let runs: Vec<_> = batch
            .runs()
            .iter()
            .map(|run| (RunInfo::from(run), run.slice.entries.byte_count() as u32))
            .collect();
        let insertion = self.store_runs(id, BatchContent::Memory(Arc::new(batch)), &runs, None)?;
        self.hold_ready_entries()?;
        Ok(insertion)
    }

    /// Stores and stages the runs of a batch, given with their sizes. `max_checkpoint_count` bounds those of
    /// all entries, and saves reading them.
    pub(super) fn store_runs(
        &mut self,
        id: BatchId,
        content: BatchContent,
        runs: &[(RunInfo, u32)],
        max_checkpoint_count: Option<u64>,
    ) -> Result<Insertion, LoadError> {
        assert!(!self.has_batch(id), "{id:?} is in use");
        let entry_count = runs.iter().map(|(run, _)| run.end - run.start).sum();
        let batch = StoredBatch::new(id, entry_count, content);
        let mut insertion = Insertion::default();
        let result = (0..)
            .zip(runs)
            .try_for_each(|(run_index, (run, byte_count))| {
                let stored = RunRef {
                    batch: batch.clone(),
                    run_index,
                    byte_count: *byte_count,
                    checkpoint_count: match max_checkpoint_count {
                        Some(count) if count <= self.chain().checkpoint_count() => count,
                        _ => get_first_checkpoint_count(&batch.load_run(run_index)?),
                    },
                };
                self.store_run(run, stored, &mut insertion)
            });
        self.register_batch(batch, insertion.stored.len());
        result.map(|()| insertion)
    }

    fn store_run(
        &mut self,
        run: &RunInfo,
        stored: RunRef,
        insertion: &mut Insertion,
    ) -> Result<(), LoadError> {
        let load_run = || stored.batch.load_run(stored.run_index);
        match self.compare_run(run)? {
            RunStatus::New => {}
            RunStatus::Duplicate | RunStatus::Gap | RunStatus::Closed => return Ok(()),
            RunStatus::Fork => {
                insertion.forks.push(load_run()?);
                return Ok(());
            }
        }
        let (stored_length, stored_hash) = self.get_stored_end(&run.log);
        if run.start < stored_length {
            let overlapping = load_run()?;
            if overlapping.compute_hash_at(stored_length) != stored_hash {
                insertion.forks.push(overlapping);
                return Ok(());
            }
        }
        let slot = self.state.allocate_slot(run.log, run.header);
        self.update_log(slot, |tail| {
            tail.staged_bytes += u64::from(stored.byte_count);
            (tail.lengths.stored, tail.stored_hash) = (run.end, run.end_hash);
            tail.runs.insert(run.end, stored);
        });
        self.schedule_log(slot);
        insertion.stored.push((run.log, stored_length..run.end));
        Ok(())
    }

    fn compare_run(&self, run: &RunInfo) -> Result<RunStatus, LoadError> {
        let (stored_length, stored_hash) = self.get_stored_end(&run.log);
        if run.end <= stored_length {
            let hash = match self.state.find_tail(&run.log) {
                Some(tail) => tail.compute_hash_at(run.end)?,
                None => stored_hash.filter(|_| run.end == stored_length),
            };
            return Ok(match hash {
                Some(hash) if hash != run.end_hash => RunStatus::Fork,
                _ => RunStatus::Duplicate,
            });
        }
        let state = self.chain().logs().get(&run.log);
        Ok(if state.is_some_and(|state| state.is_closed) {
            RunStatus::Closed
        } else if run.start > stored_length {
            RunStatus::Gap
        } else if run.start == stored_length
            && stored_hash.is_some_and(|hash| hash != run.previous_hash)
        {
            RunStatus::Fork
        } else {
            RunStatus::New
        })
    }

    /// The stored length of `log`, and its chain hash there unless the log is unknown.
    fn get_stored_end(&self, log: &LogId) -> (u64, Option<Hash>) {
        if let Some(tail) = self.state.find_tail(log) {
            return (tail.lengths.stored, Some(tail.stored_hash));
        }
        let state = self.chain().logs().get(log);
        state.map_or((0, None), |state| (state.length, Some(state.hash)))
    }
}
