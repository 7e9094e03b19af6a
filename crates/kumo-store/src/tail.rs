//! Keeps the graph of unconfirmed entries and the WAL's batches in step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kumo_chain::{ChainState, get_birth_count};
use kumo_log::batch::{self, Batch, RunInfo};
use kumo_log::{EntryId, LogId, PublicKey, Run, codec};
use kumo_order::{
    BatchId, BatchLoader, Block, BlockSummary, Graph, Insertion, LosingBranch, PageReader,
    SpillPlan,
};

use crate::error::StoreError;
use crate::page_files::PageFiles;
use crate::wal::{BlockHeader, RecordChange, StoredBatch, Wal};

pub(crate) struct Tail {
    pub graph: Graph,
    /// The birth count of each log of which the WAL has had a run since the start.
    pub birth_counts: BTreeMap<LogId, u64>,
    /// Runs in the WAL whose predecessors were lost, by log, start index and WAL id, with their end
    /// index. They may be the only copy of a saved write, so they wait for a peer to fill the gap.
    detached_runs: BTreeMap<LogId, BTreeMap<(u64, u64), u64>>,
    /// The writer of each log in `detached_runs`.
    pub detached_writers: BTreeMap<LogId, PublicKey>,
    /// The batches that have a detached run, by WAL id.
    pins: BTreeMap<u64, Pin>,
    pub reattached_ranges: Vec<(LogId, Range<u64>)>,
    /// The runs that were in the WAL at the start, and contradict the chain.
    losing_runs: Vec<Run>,
    /// The runs of each log that were in the WAL at the start, and begin below its confirmed length.
    overlapping_runs: BTreeMap<LogId, OverlappingRuns>,
    /// The sequence number and id of each batch that must not be merged until it is durable.
    pub unsynced_local_ids: VecDeque<(u64, u64)>,
    spill_count: u64,
    is_spilling: bool,
    /// The first failure to read a block, on any thread.
    load_failure: Arc<OnceLock<String>>,
    page_files: Arc<PageFiles>,
}

/// Merges and compresses the oldest unconfirmed batches, on any thread.
#[must_use = "pass the job's result to Storage::finish_spill"]
pub struct SpillJob {
    number: u64,
    plan: SpillPlan,
}

/// The block that a [`SpillJob`] encoded.
#[derive(Debug)]
pub struct SpillResult {
    number: u64,
    block: Block,
    summary: Bytes,
}

impl SpillJob {
    /// Encodes the block.
    pub fn run(self) -> SpillResult {
        let (number, block) = (self.number, self.plan.encode());
        let summary = codec::encode(&block.summary).into();
        SpillResult {
            number,
            block,
            summary,
        }
    }
}

/// The runs of one log that overlap its confirmed entries.
#[derive(Default)]
struct OverlappingRuns {
    /// Their ends ascend strictly.
    runs: Vec<RunInfo>,
    /// The batch of the last one, unless `has_confirmed_end`.
    last_batch: Option<Bytes>,
    /// Whether a run ends with the log's confirmed length and hash.
    has_confirmed_end: bool,
}

#[derive(Default)]
struct Pin {
    detached_run_count: usize,
    /// Whether the graph no longer uses the batch.
    is_released: bool,
}

struct BlockLoader {
    block: Arc<StoredBatch>,
    failure: Arc<OnceLock<String>>,
    page_files: Arc<PageFiles>,
}

impl BatchLoader for BlockLoader {
    fn load(&self) -> io::Result<Bytes> {
        let content = self.block.read_content().map_err(|error| {
            self.failure.get_or_init(|| error.to_string());
            io::Error::other(error)
        });
        Ok(content?.1)
    }

    fn write_pages(&self, bytes: Bytes) -> io::Result<Box<dyn PageReader>> {
        (self.page_files.write_pages(&bytes)).inspect_err(|error| {
            tracing::warn!("cannot write the pages of a block, which is read more slowly: {error}")
        })
    }
}

impl Tail {
    /// Builds the graph from the WAL. It decodes neither blocks nor confirmed batches.
    pub fn restore(
        chain: &ChainState,
        wal: &mut Wal,
        block_cache_bytes: usize,
    ) -> Result<Self, StoreError> {
        let mut tail = Self {
            graph: Graph::with_block_cache(chain, block_cache_bytes),
            birth_counts: BTreeMap::new(),
            detached_runs: BTreeMap::new(),
            detached_writers: BTreeMap::new(),
            pins: BTreeMap::new(),
            reattached_ranges: Vec::new(),
            losing_runs: Vec::new(),
            overlapping_runs: BTreeMap::new(),
            unsynced_local_ids: VecDeque::new(),
            spill_count: 0,
            is_spilling: false,
            load_failure: Arc::default(),
            page_files: PageFiles::new(wal.file_system().clone()),
        };
        for stored in wal.iter_batches().cloned().collect::<Vec<_>>() {
            tail.restore_batch(wal, &stored)?;
        }
        tail.drop_reattached_runs(wal);
        tail.release_unused_batches(wal);
        Ok(tail)
    }

    /// Forgets the detached runs that a later batch has stored again.
    fn drop_reattached_runs(&mut self, wal: &mut Wal) {
        let runs = self.detached_runs.iter().flat_map(|(log, runs)| {
            let stored_length = self.graph.get_stored_length(log);
            (runs.iter().filter(move |(_, end)| **end <= stored_length))
                .map(|(key, _)| (*log, *key))
        });
        for (log, (start, id)) in Vec::from_iter(runs) {
            self.remove_detached_run(wal, log, start, id);
        }
    }

    fn remove_detached_run(&mut self, wal: &mut Wal, log: LogId, start: u64, id: u64) {
        let runs = self.detached_runs.entry(log).or_default();
        runs.remove(&(start, id));
        if runs.is_empty() {
            self.detached_runs.remove(&log);
            self.detached_writers.remove(&log);
        }
        let pin = self.pins.entry(id).or_default();
        pin.detached_run_count -= 1;
        if pin.detached_run_count == 0 && self.pins.remove(&id).is_some_and(|pin| pin.is_released) {
            wal.release_batch(id);
        }
    }

    /// Writes `batch` and `changes` to the WAL, then inserts the batch into the graph.
    pub fn append_batch(
        &mut self,
        wal: &mut Wal,
        batch: Batch,
        changes: Vec<RecordChange>,
    ) -> Result<Insertion, StoreError> {
        let id = wal.append_batch(batch.bytes(), changes)?;
        self.birth_counts.extend(
            batch
                .runs()
                .iter()
                .map(|run| (run.slice.log, get_birth_count(&run.header))),
        );
        Ok(self.graph.insert(batch, BatchId(id))?)
    }

    /// Tells the WAL which batches the graph has dropped.
    pub fn release_unused_batches(&mut self, wal: &mut Wal) {
        for BatchId(id) in self.graph.take_released_batches() {
            // The graph gives a block the id of its last batch; the WAL gives it the next one.
            self.release_batch(wal, id);
            self.release_batch(wal, id + 1);
        }
    }

    /// Chooses the oldest batches for one block, if those in memory exceed `memory_bytes`. It
    /// supersedes any outstanding job.
    pub fn begin_spill(&mut self, memory_bytes: usize) -> Option<SpillJob> {
        let end_id = self
            .unsynced_local_ids
            .front()
            .map_or(u64::MAX, |(_, id)| *id);
        let plan = self
            .graph
            .plan_spill_before(memory_bytes, BatchId(end_id))?;
        let number = self.spill_count;
        (self.spill_count, self.is_spilling) = (number + 1, true);
        Some(SpillJob { number, plan })
    }

    pub fn is_spilling(&self) -> bool {
        self.is_spilling
    }

    /// Replaces the batches of a job with their block, unless the job is superseded.
    pub fn finish_spill(&mut self, wal: &mut Wal, result: SpillResult) -> Result<(), StoreError> {
        let SpillResult {
            number,
            block,
            summary,
        } = result;
        if number + 1 != self.spill_count {
            return Ok(());
        }
        self.is_spilling = false;
        let ids = block.first_id.0..=block.id.0;
        let header = BlockHeader {
            first_id: block.first_id.0,
            retained_ids: self.pins.range(ids.clone()).map(|(id, _)| *id).collect(),
            summary,
        };
        let stored = wal.append_block(block.id.0, header, &block.bytes)?;
        for (_, pin) in self.pins.range_mut(ids) {
            pin.is_released = true;
        }
        self.graph.finish_spill(&block, self.create_loader(stored));
        Ok(())
    }

    /// Appends each detached run whose gap has been filled. Returns whether it wrote anything.
    pub fn reattach_runs(&mut self, wal: &mut Wal) -> Result<bool, StoreError> {
        let mut is_changed = false;
        loop {
            let mut ready_runs = BTreeMap::<u64, Vec<(LogId, u64)>>::new();
            for (log, runs) in &self.detached_runs {
                if let Some((&(start, id), &end)) = runs.first_key_value()
                    && !self.is_detached(log, start..end)
                {
                    ready_runs.entry(id).or_default().push((*log, start));
                }
            }
            if ready_runs.is_empty() {
                return Ok(is_changed);
            }
            for (id, starts) in ready_runs {
                self.reattach_batch_runs(wal, id, &starts)?;
                is_changed = true;
            }
        }
    }

    /// The logs with an unconfirmed or a detached entry, each with its birth count.
    pub fn collect_open_logs(&self) -> BTreeSet<(LogId, u64)> {
        let logs = self
            .graph
            .iter_logs()
            .map(|(log, ..)| log)
            .chain(self.detached_runs.keys().copied());
        logs.map(|log| (log, self.birth_counts[&log])).collect()
    }

    pub fn take_reattached_ranges(&mut self) -> Vec<(LogId, Range<u64>)> {
        std::mem::take(&mut self.reattached_ranges)
    }

    pub fn find_detached_end(&self, log: &LogId) -> Option<u64> {
        self.detached_runs.get(log)?.values().copied().max()
    }

    pub fn take_recovered_branches(&mut self) -> Vec<LosingBranch> {
        let runs = std::mem::take(&mut self.losing_runs);
        let build_branch = |run: Run| LosingBranch {
            log: run.slice.log,
            header: run.header,
            length: (self.find_detached_end(&run.slice.log).unwrap_or(0)).max(run.slice.end()),
            runs: vec![run],
        };
        runs.into_iter().map(build_branch).collect()
    }

    pub fn take_uncompared_runs(
        &mut self,
        writer: PublicKey,
    ) -> Result<Vec<(Vec<RunInfo>, Run)>, StoreError> {
        let mut last_runs = Vec::new();
        for mut overlapping in std::mem::take(&mut self.overlapping_runs).into_values() {
            if let Some(bytes) = overlapping.last_batch
                && let Some(last) = overlapping.runs.pop()
                && (last.header.writer == writer
                    || last.end == self.graph.chain().get_log_length(&last.log))
            {
                let mut runs = Batch::decode(bytes)?.into_parts().1.into_iter();
                let run = runs.find(|run| (run.slice.log, run.slice.end()) == (last.log, last.end));
                last_runs.extend(run.map(|run| (overlapping.runs, run)));
            }
        }
        Ok(last_runs)
    }

    /// Loads the stored and the detached runs of the writers that `is_selected` accepts, until their entries have
    /// `max_bytes`. They ascend by log and start.
    pub fn load_runs(
        &self,
        wal: &Wal,
        is_selected: impl Fn(PublicKey) -> bool,
        max_bytes: usize,
    ) -> Result<Vec<Run>, StoreError> {
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        let logs = self.graph.iter_logs();
        for (log, _, lengths) in logs.filter(|(_, header, _)| is_selected(header.writer)) {
            let mut index = lengths.confirmed;
            while byte_count < max_bytes
                && let Some(run) = self.graph.load_run(EntryId { log, index })?
            {
                index = run.slice.end();
                byte_count += run.slice.entries.byte_count();
                runs.push(run);
            }
        }
        for stored in self.pins.keys().filter_map(|id| wal.get_batch(*id)) {
            if byte_count >= max_bytes {
                break;
            }
            for run in self.read_detached_runs(stored)? {
                if is_selected(run.header.writer) {
                    byte_count += run.slice.entries.byte_count();
                    runs.push(run);
                }
            }
        }
        runs.sort_by_key(|run| (run.slice.log, run.slice.start));
        Ok(runs)
    }

    /// Whether the entries of `log` at `indexes` are confirmed, stored, or in one detached run.
    pub fn has_entries(&self, log: &LogId, indexes: Range<u64>) -> bool {
        let detached = (self.detached_runs.get(log))
            .and_then(|runs| runs.range(..=(indexes.start, u64::MAX)).next_back());
        indexes.end <= self.graph.get_stored_length(log)
            || detached.is_some_and(|(_, end)| indexes.end <= *end)
    }

    /// Appends a batch that the WAL had lost. Unlike [`Self::append_batch`], it keeps a run that follows a gap.
    pub fn append_recovered_batch(
        &mut self,
        wal: &mut Wal,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        let id = wal.append_batch(bytes, Vec::new())?;
        let stored = Arc::clone(wal.get_batch(id).expect("the batch was just appended"));
        self.restore_batch(wal, &stored)?;
        self.reattach_runs(wal).map(drop)
    }

    pub fn load_detached_runs(&self, wal: &Wal, writer: PublicKey) -> Result<Vec<Run>, StoreError> {
        let mut runs = Vec::new();
        for stored in self.pins.keys().filter_map(|id| wal.get_batch(*id)) {
            let detached = self.read_detached_runs(stored)?.into_iter();
            runs.extend(detached.filter(|run| run.header.writer == writer));
        }
        runs.sort_by_key(|run| (run.slice.log, run.slice.start));
        Ok(runs)
    }

    fn read_detached_runs(&self, stored: &StoredBatch) -> Result<Vec<Run>, StoreError> {
        // Only the next recovery can replace a damaged batch, or give it up.
        let (_, bytes) = stored.read_content().inspect_err(|error| {
            if matches!(error, StoreError::Damaged { .. }) {
                self.load_failure.get_or_init(|| error.to_string());
            }
        })?;
        let (_, mut runs) = Batch::decode(bytes)?.into_parts();
        runs.retain(|run| self.is_detached(&run.slice.log, run.slice.start..run.slice.end()));
        Ok(runs)
    }

    pub fn list_detached_ranges(&self) -> Vec<(LogId, Range<u64>)> {
        let mut ranges: Vec<(LogId, Range<u64>)> = Vec::new();
        for (log, runs) in &self.detached_runs {
            for (&(start, _), &end) in runs {
                match ranges.last_mut() {
                    Some((last_log, last)) if last_log == log && start <= last.end => {
                        last.end = end.max(last.end)
                    }
                    _ => ranges.push((*log, start..end)),
                }
            }
        }
        ranges
    }

    pub fn has_detached_entries(&self) -> bool {
        !self.detached_runs.is_empty()
    }

    pub fn count_detached_entries(&self) -> u64 {
        let runs = self.detached_runs.values().flatten();
        runs.map(|((start, _), end)| end - start).sum()
    }

    /// Fails if a block could not be read.
    pub fn check_blocks(&self) -> Result<(), StoreError> {
        match self.load_failure.get().cloned() {
            Some(cause) => Err(StoreError::Stopped {
                cause,
                is_damage: true,
            }),
            None => Ok(()),
        }
    }

    fn restore_batch(
        &mut self,
        wal: &mut Wal,
        stored: &Arc<StoredBatch>,
    ) -> Result<(), StoreError> {
        let (block, bytes) = stored.read_content()?;
        let directory = batch::read_directory(&bytes)?;
        for run in &directory {
            self.birth_counts
                .insert(run.log, get_birth_count(&run.header));
            let state = self.graph.chain().logs().get(&run.log);
            let Some(state) = state.filter(|state| run.start < state.length) else {
                continue;
            };
            let overlapping = self.overlapping_runs.entry(run.log).or_default();
            if (run.end, run.end_hash) == (state.length, state.hash) {
                (overlapping.has_confirmed_end, overlapping.last_batch) = (true, None);
            } else if !overlapping.has_confirmed_end
                && (overlapping.runs.last()).is_none_or(|last| last.end < run.end)
            {
                overlapping.runs.push(*run);
                overlapping.last_batch = Some(bytes.clone());
            }
        }
        let is_new = |run: &RunInfo| {
            let stored_length = self.graph.get_stored_length(&run.log);
            (run.start..run.end).contains(&stored_length)
        };
        let is_used = directory.iter().any(is_new) && !wal.is_replaced(stored.id);
        let id = BatchId(stored.id - u64::from(is_used && block.is_some()));
        if is_used && self.graph.has_batch(id) {
            return Err(kumo_log::DecodeError::Invalid("id of a WAL batch").into());
        }
        let mut forks = Vec::new();
        if let (true, Some(block)) = (is_used, &block) {
            let summary: BlockSummary = codec::decode_within(
                "block summary",
                &block.summary,
                codec::MemoryLimit::Unlimited,
            )?;
            if !summary.runs().iter().map(|(run, _)| run).eq(&directory) {
                return Err(kumo_log::DecodeError::Invalid("block summary").into());
            }
            let loader = self.create_loader(Arc::clone(stored));
            forks = self.graph.restore_block(id, &summary, loader)?.forks;
        } else if is_used {
            forks = self.graph.insert(Batch::decode(bytes)?, id)?.forks;
        }
        forks.retain(|run| {
            let lengths = self.graph.get_lengths(&run.slice.log);
            lengths.stored == lengths.confirmed
        });
        self.losing_runs.extend(forks);
        self.pin_detached_runs(stored.id, directory);
        if !is_used {
            self.release_batch(wal, stored.id);
        }
        Ok(())
    }

    /// Keeps the batch `id` in the WAL for those of its `runs` that are detached.
    pub fn pin_detached_runs(&mut self, id: u64, runs: Vec<RunInfo>) {
        for run in runs {
            if self.is_detached(&run.log, run.start..run.end) {
                self.detached_writers.insert(run.log, run.header.writer);
                let runs = self.detached_runs.entry(run.log).or_default();
                if runs.insert((run.start, id), run.end).is_none() {
                    self.pins.entry(id).or_default().detached_run_count += 1;
                }
            }
        }
    }

    /// Whether `log` has detached runs, and the chain does not say which of its entries are confirmed.
    pub fn is_detached_log_unknown(&self, log: &LogId) -> bool {
        self.detached_runs.contains_key(log)
            && !(self.graph.chain()).is_log_known(log, self.birth_counts[log])
    }

    /// Appends the runs of the batch `id` that begin at `starts`, which are sorted.
    fn reattach_batch_runs(
        &mut self,
        wal: &mut Wal,
        id: u64,
        starts: &[(LogId, u64)],
    ) -> Result<(), StoreError> {
        let stored = wal.get_batch(id).expect("a pinned batch is not released");
        let (_, bytes) = stored.read_content().map_err(StoreError::into_stopped)?;
        let (_, mut runs) = Batch::decode(bytes)?.into_parts();
        runs.retain(|run| {
            let slice = &run.slice;
            starts.binary_search(&(slice.log, slice.start)).is_ok()
                && slice.end() > self.graph.get_stored_length(&slice.log)
        });
        if !runs.is_empty() {
            let insertion = self.append_batch(wal, Batch::encode(runs), Vec::new())?;
            self.reattached_ranges.extend(insertion.stored);
        }
        for &(log, start) in starts {
            self.remove_detached_run(wal, log, start, id);
        }
        Ok(())
    }

    /// Whether the run of `log` at `indexes` must wait outside the graph. After a waiver, its hash chain may never
    /// attach, so it waits until its writer has signed it again.
    fn is_detached(&self, log: &LogId, indexes: Range<u64>) -> bool {
        let (chain, stored_length) = (self.graph.chain(), self.graph.get_stored_length(log));
        match chain.membership().get_waiver(log) {
            Some(waiver) => indexes.end > stored_length && waiver.is_pending(chain),
            None => {
                (indexes.start > stored_length
                    || (indexes.end > stored_length
                        && !chain.is_log_known(log, self.birth_counts[log])))
                    && !(chain.logs().get(log)).is_some_and(|state| state.is_closed)
            }
        }
    }

    fn release_batch(&mut self, wal: &mut Wal, id: u64) {
        match self.pins.get_mut(&id) {
            Some(pin) => pin.is_released = true,
            None => wal.release_batch(id),
        }
    }

    fn create_loader(&self, block: Arc<StoredBatch>) -> Arc<dyn BatchLoader> {
        Arc::new(BlockLoader {
            block,
            failure: Arc::clone(&self.load_failure),
            page_files: Arc::clone(&self.page_files),
        })
    }
}
