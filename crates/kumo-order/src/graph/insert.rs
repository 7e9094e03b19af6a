//! Stores runs that extend their logs, and detects forks.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use kumo_chain::get_birth_count;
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

/// The fewest new entries for which [`Graph::hold_operations`] saves time.
const MIN_BULK_ENTRIES: u64 = if cfg!(test) { 3 } else { 64 };

/// How a run relates to what a graph has of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunStatus {
    /// It extends the log, unless an overlap turns out to differ.
    New,
    /// It has no entry beyond the stored ones.
    Duplicate,
    /// It starts after the stored entries end.
    Gap,
    /// Its log may be retired, so its entries may be confirmed already.
    Unknown,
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
        (self.compare_run(run, &[], |_| Ok(None))).unwrap_or(RunStatus::New)
    }

    /// Classifies each of `runs` as [`Self::insert`] would, which stores the new ones before it first.
    pub fn classify_runs(&self, runs: &[Run]) -> Result<Vec<RunStatus>, LoadError> {
        let mut new_runs = BTreeMap::<LogId, Vec<&Run>>::new();
        let mut statuses = Vec::with_capacity(runs.len());
        for run in runs {
            let earlier_runs = new_runs.entry(run.slice.log).or_default();
            let status = self.compare_run(&run.into(), earlier_runs, |length| {
                Ok(run.compute_hash_at(length))
            })?;
            if status == RunStatus::New {
                earlier_runs.push(run);
            }
            statuses.push(status);
        }
        Ok(statuses)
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
        let stored_counts =
            (insertion.stored.iter()).map(|(_, indexes)| indexes.end - indexes.start);
        if stored_counts.sum::<u64>() >= MIN_BULK_ENTRIES {
            self.hold_operations()?;
        }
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
        match self.compare_run(run, &[], |length| Ok(load_run()?.compute_hash_at(length)))? {
            RunStatus::New => {}
            RunStatus::Duplicate | RunStatus::Gap | RunStatus::Unknown | RunStatus::Closed => {
                return Ok(());
            }
            RunStatus::Fork => {
                insertion.forks.push(load_run()?);
                return Ok(());
            }
        }
        let (stored_length, _) = self.get_stored_end(&run.log);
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

    /// Compares `run` with the stored entries of its log, extended by `new_runs`, at the last length that both have.
    /// `compute_inner_hash` gives the chain hash at a length within `run`, if its entries are available.
    fn compare_run(
        &self,
        run: &RunInfo,
        new_runs: &[&Run],
        compute_inner_hash: impl FnOnce(u64) -> Result<Option<Hash>, LoadError>,
    ) -> Result<RunStatus, LoadError> {
        let (end, end_hash) = match new_runs.last() {
            Some(last) => (last.slice.end(), Some(last.end_hash)),
            None => self.get_stored_end(&run.log),
        };
        let state = self.chain().logs().get(&run.log);
        if run.end > end && state.is_some_and(|state| state.is_closed) {
            return Ok(RunStatus::Closed);
        }
        if run.end > end
            && !self
                .chain()
                .is_log_known(&run.log, get_birth_count(&run.header))
        {
            return Ok(RunStatus::Unknown);
        }
        if run.start > end {
            return Ok(RunStatus::Gap);
        }
        let (stored_hash, run_hash) = if run.end < end {
            (self.find_earlier_hash(run, new_runs)?, Some(run.end_hash))
        } else if run.end == end {
            (end_hash, Some(run.end_hash))
        } else if run.start == end {
            (end_hash, Some(run.previous_hash))
        } else {
            (end_hash, compute_inner_hash(end)?)
        };
        Ok(match stored_hash.zip(run_hash) {
            Some((stored_hash, run_hash)) if stored_hash != run_hash => RunStatus::Fork,
            _ if run.end <= end => RunStatus::Duplicate,
            _ => RunStatus::New,
        })
    }

    /// The chain hash of the stored entries or `new_runs` at the end of `run`, unless that precedes the confirmed end.
    fn find_earlier_hash(
        &self,
        run: &RunInfo,
        new_runs: &[&Run],
    ) -> Result<Option<Hash>, LoadError> {
        let index = new_runs.partition_point(|new_run| new_run.slice.end() < run.end);
        let new_hash = new_runs
            .get(index)
            .and_then(|new_run| new_run.compute_hash_at(run.end));
        match self.state.find_tail(&run.log) {
            Some(tail) if new_hash.is_none() => tail.compute_hash_at(run.end),
            _ => Ok(new_hash),
        }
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
