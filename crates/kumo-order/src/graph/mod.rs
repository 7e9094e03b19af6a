//! The mutable set of unconfirmed runs.

mod anchors;
mod bulk_hold;
mod causal_batch;
mod confirm;
mod hold;
mod insert;
mod propose;
mod spill;
mod summary;
mod transfer;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use hashbrown::HashMap;
use kumo_chain::ChainState;
use kumo_log::{EntryId, LogHeader, LogId, PublicKey, Run, SignedHead, Slice};

pub use confirm::LosingBranch;
pub use insert::{Insertion, RunStatus};
pub use propose::{Collection, Draft, Proposal, ProposalLimits};
pub use spill::{Block, SpillPlan};
pub use summary::BlockSummary;

use crate::{
    BatchId, LoadError, LogLengths, LogSlot, TailSnapshot,
    anchor_sequence::AnchorSequence,
    log_tail::LogTail,
    run_index::RunRef,
    spilled_block::BlockCache,
    stored_batch::{StoredBatch, estimate_memory_bytes},
};

/// Numbers of unconfirmed entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntryCounts {
    /// Entries whose dependencies are met.
    pub held: u64,
    /// Held entries that no anchor has in its causal past.
    pub unanchored: u64,
    /// Entries that wait for a dependency, or are invalid.
    pub staged: u64,
}

/// What one writer occupies in a graph, for quotas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriterUsage {
    /// The number of its logs that have an unconfirmed entry.
    pub log_count: u64,
    /// The size of its runs that are not wholly held.
    pub staged_bytes: u64,
}

struct BatchRecord {
    batch: Arc<StoredBatch>,
    /// The number of its runs that some log refers to.
    live_run_count: usize,
}

/// The unconfirmed entries of a node, on top of its checkpoints.
///
/// A run is stored if it extends its log. Its entries are staged, then held as their dependencies
/// are met. After a [`LoadError`] the graph is consistent, but may hold less than it could until
/// it is rebuilt from storage.
pub struct Graph {
    state: TailSnapshot,
    /// The logs that have an unconfirmed entry.
    active_logs: BTreeMap<LogId, LogSlot>,
    /// The logs whose anchored length has grown since [`Self::take_anchored_logs`].
    anchored_logs: BTreeSet<LogId>,
    counts: EntryCounts,
    writer_usage: HashMap<PublicKey, WriterUsage>,
    log_anchors: HashMap<LogSlot, anchors::LogAnchors>,
    waits: hold::Waits,
    /// The writer and the waived logs of each held waiver.
    waivers: BTreeMap<EntryId, (PublicKey, Vec<LogId>)>,
    batches: BTreeMap<BatchId, BatchRecord>,
    memory_batch_ids: BTreeSet<BatchId>,
    memory_bytes: usize,
    released_batch_ids: Vec<BatchId>,
    cache: Arc<BlockCache>,
    /// Updated only when this node proposes.
    anchor_sequence: AnchorSequence,
    recent_transfers: VecDeque<transfer::EncodedTransfer>,
}

impl Graph {
    /// A graph with no unconfirmed entry.
    pub fn new(chain: &ChainState) -> Self {
        Self::with_block_cache(chain, crate::DEFAULT_BLOCK_CACHE_BYTES)
    }

    /// Like [`Self::new`], with a budget of `cache_bytes` for decoded spilled batches.
    pub fn with_block_cache(chain: &ChainState, cache_bytes: usize) -> Self {
        Self {
            state: TailSnapshot::empty(chain),
            active_logs: BTreeMap::new(),
            anchored_logs: BTreeSet::new(),
            counts: EntryCounts::default(),
            writer_usage: HashMap::new(),
            log_anchors: HashMap::new(),
            waits: hold::Waits::default(),
            waivers: BTreeMap::new(),
            batches: BTreeMap::new(),
            memory_batch_ids: BTreeSet::new(),
            memory_bytes: 0,
            released_batch_ids: Vec::new(),
            cache: BlockCache::new(cache_bytes),
            anchor_sequence: AnchorSequence::default(),
            recent_transfers: VecDeque::new(),
        }
    }

    /// The checkpoints that the entries follow.
    pub fn chain(&self) -> &ChainState {
        &self.state.chain
    }

    /// The current entries, for queries such as heads.
    pub fn tail(&self) -> &TailSnapshot {
        &self.state
    }

    /// An immutable copy, in O(1).
    pub fn snapshot(&self) -> TailSnapshot {
        self.state.clone()
    }

    /// The numbers of unconfirmed entries.
    pub fn counts(&self) -> EntryCounts {
        self.counts
    }

    /// What `writer` occupies.
    pub fn get_writer_usage(&self, writer: &PublicKey) -> WriterUsage {
        self.writer_usage.get(writer).copied().unwrap_or_default()
    }

    /// The lengths of `log`.
    pub fn get_lengths(&self, log: &LogId) -> LogLengths {
        self.state.get_lengths(log)
    }

    /// The number of confirmed, held and staged entries of `log`.
    pub fn get_stored_length(&self, log: &LogId) -> u64 {
        self.get_lengths(log).stored
    }

    /// The number of confirmed and held entries of `log`.
    pub fn get_held_length(&self, log: &LogId) -> u64 {
        self.get_lengths(log).held
    }

    /// The number of confirmed and anchored entries of `log`.
    pub fn get_anchored_length(&self, log: &LogId) -> u64 {
        self.get_lengths(log).anchored
    }

    /// The logs that have an unconfirmed entry, by ascending id.
    pub fn iter_logs(&self) -> impl Iterator<Item = (LogId, LogHeader, LogLengths)> {
        let tails = self.iter_active_tails();
        tails.map(|tail| (tail.id, tail.header, tail.lengths))
    }

    /// Loads the entries of `log` at `indexes`, if all are unconfirmed, and held or staged.
    pub fn load_slice(&self, log: &LogId, indexes: Range<u64>) -> Result<Option<Slice>, LoadError> {
        self.state.load_slice(log, indexes)
    }

    /// Loads the stored run that has the entry `id`, if that is unconfirmed.
    pub fn load_run(&self, id: EntryId) -> Result<Option<Run>, LoadError> {
        self.state.load_run(id)
    }

    /// The signed end of each stored run of `log` whose last entry is at one of `indexes`.
    pub fn get_signed_heads(
        &self,
        log: &LogId,
        indexes: Range<u64>,
    ) -> Result<Vec<SignedHead>, LoadError> {
        let tail = self.state.find_tail(log);
        let runs = tail
            .into_iter()
            .flat_map(|tail| tail.iter_runs_from(indexes.start));
        runs.take_while(|(end, _)| *end <= indexes.end)
            .map(|(end, run)| {
                let last_part = run.batch.load_run_part(run.run_index, end - 1..end)?;
                Ok(last_part.signed_head())
            })
            .collect()
    }

    /// The estimated memory of the batches that are not spilled.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Whether `id` is in use, so that no other batch may take it.
    pub fn has_batch(&self, id: BatchId) -> bool {
        self.batches.contains_key(&id)
    }

    /// The batches and blocks that have ceased to have an unconfirmed run since the last call.
    pub fn take_released_batches(&mut self) -> Vec<BatchId> {
        std::mem::take(&mut self.released_batch_ids)
    }

    /// The logs of which an anchor has covered more unconfirmed entries since the last call.
    pub fn take_anchored_logs(&mut self) -> BTreeSet<LogId> {
        std::mem::take(&mut self.anchored_logs)
    }

    fn iter_active_tails(&self) -> impl Iterator<Item = &LogTail> {
        let slots = self.active_logs.values();
        slots.map(|slot| self.state.get_tail(*slot))
    }

    /// Changes one log, and the totals that are derived from it.
    fn update_log<T>(&mut self, slot: LogSlot, update: impl FnOnce(&mut LogTail) -> T) -> T {
        let tail = self.state.get_tail_mut(slot);
        let (old, old_usage) = (tail.lengths, compute_usage(tail));
        let result = update(tail);
        let (new, new_usage) = (tail.lengths, compute_usage(tail));

        let counts = &mut self.counts;
        counts.held = counts.held + (new.held - new.confirmed) - (old.held - old.confirmed);
        counts.unanchored =
            counts.unanchored + (new.held - new.anchored) - (old.held - old.anchored);
        counts.staged = counts.staged + (new.stored - new.held) - (old.stored - old.held);
        if new.anchored > old.anchored.max(new.confirmed) {
            self.anchored_logs.insert(tail.id);
        }
        if new_usage != old_usage {
            let usage = self.writer_usage.entry(tail.header.writer).or_default();
            usage.log_count = usage.log_count + new_usage.log_count - old_usage.log_count;
            usage.staged_bytes =
                usage.staged_bytes + new_usage.staged_bytes - old_usage.staged_bytes;
        }
        if new_usage.log_count > old_usage.log_count {
            self.active_logs.insert(tail.id, slot);
        } else if new_usage.log_count < old_usage.log_count {
            self.active_logs.remove(&tail.id);
        }
        result
    }

    fn register_batch(&mut self, batch: Arc<StoredBatch>, live_run_count: usize) {
        let id = batch.id;
        if live_run_count == 0 {
            self.released_batch_ids.push(id);
            return;
        }
        if let Some(batch) = batch.get_memory_batch() {
            self.memory_bytes += estimate_memory_bytes(&batch);
            self.memory_batch_ids.insert(id);
        }
        let record = BatchRecord {
            batch,
            live_run_count,
        };
        self.batches.insert(id, record);
    }

    fn unregister_batch(&mut self, id: BatchId) -> Option<Arc<StoredBatch>> {
        let stored = self.batches.remove(&id)?.batch;
        if let Some(batch) = stored.get_memory_batch() {
            self.memory_bytes -= estimate_memory_bytes(&batch);
            self.memory_batch_ids.remove(&id);
        }
        Some(stored)
    }

    /// Notes that no log refers to `runs` any more.
    fn release_runs(&mut self, runs: impl IntoIterator<Item = RunRef>) {
        for run in runs {
            let id = run.batch.id;
            let record = self.batches.get_mut(&id);
            let record = record.expect("the batch of a stored run is registered");
            record.live_run_count -= 1;
            if record.live_run_count == 0 {
                self.unregister_batch(id);
                self.released_batch_ids.push(id);
            }
        }
    }
}

fn compute_usage(tail: &LogTail) -> WriterUsage {
    WriterUsage {
        log_count: u64::from(tail.lengths.stored > tail.lengths.confirmed),
        staged_bytes: tail.staged_bytes,
    }
}
