//! A batch of runs that is in memory, or spilled to a block on disk.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bytes::Bytes;
use kumo_log::{Hash, Run, batch::Batch};
use parking_lot::{Mutex, RwLock};

use crate::spilled_block::SpilledBlock;

/// The estimated memory of a run's record, index entry and directory, apart from its entries.
const RUN_OVERHEAD_BYTES: usize = 320;
/// The estimated memory of a batch's records and allocations, apart from its runs.
const BATCH_OVERHEAD_BYTES: usize = 320;

/// Identifies a batch of one graph. Ids ascend in arrival order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct BatchId(pub u64);

/// A spilled batch cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot load spilled batch {}: {reason}", batch.0)]
pub struct LoadError {
    /// The unreadable batch.
    pub batch: BatchId,
    /// The I/O or decoding error.
    pub reason: String,
}

impl LoadError {
    pub(crate) fn new(batch: BatchId, reason: impl std::fmt::Display) -> Self {
        let reason = reason.to_string();
        Self { batch, reason }
    }
}

/// The estimated memory of a decoded batch.
pub(crate) fn estimate_memory_bytes(batch: &Batch) -> usize {
    let run_bytes: usize = batch.runs().iter().map(estimate_run_bytes).sum();
    BATCH_OVERHEAD_BYTES + batch.bytes().len() + run_bytes
}

/// The estimated memory of a decoded run.
pub(crate) fn estimate_run_bytes(run: &Run) -> usize {
    let entries = &run.slice.entries;
    RUN_OVERHEAD_BYTES + entries.byte_count() + entries.len() * size_of::<u32>()
}

/// The runs that arrived, or were merged, under one [`BatchId`].
pub(crate) struct StoredBatch {
    pub id: BatchId,
    pub entry_count: u64,
    content: RwLock<BatchContent>,
    /// The chain hashes that have been computed within runs, by run index and log length. Drafting, voting and
    /// committing each need those at the ends of a checkpoint.
    inner_hashes: Mutex<BTreeMap<(u32, u64), Hash>>,
}

#[derive(Clone)]
pub(crate) enum BatchContent {
    Memory(Arc<Batch>),
    Spilled(Arc<SpilledBlock>),
    /// A local write that a snapshot was given without its signature.
    Unsigned(Arc<Run>),
}

impl StoredBatch {
    pub fn new(id: BatchId, entry_count: u64, content: BatchContent) -> Arc<Self> {
        Arc::new(Self {
            id,
            entry_count,
            content: RwLock::new(content),
            inner_hashes: Mutex::default(),
        })
    }

    /// Replaces the content with one that has the same runs, also for the snapshots that have it.
    pub fn replace_content(&self, content: BatchContent) {
        let _previous = std::mem::replace(&mut *self.content.write(), content);
    }

    pub fn get_memory_batch(&self) -> Option<Arc<Batch>> {
        match &*self.content.read() {
            BatchContent::Memory(batch) => Some(batch.clone()),
            _ => None,
        }
    }

    pub fn is_spilled(&self) -> bool {
        matches!(*self.content.read(), BatchContent::Spilled(_))
    }

    /// Whether a loaded run keeps a whole decoded block in memory.
    pub fn is_decoded_whole(&self) -> bool {
        matches!(&*self.content.read(), BatchContent::Spilled(block) if !block.has_pages())
    }

    /// The encoded batch. It does not decode a spilled one.
    pub fn load_bytes(&self) -> Result<Bytes, LoadError> {
        match &self.get_content() {
            BatchContent::Memory(batch) => Ok(batch.bytes().clone()),
            BatchContent::Spilled(block) => block.load_bytes(),
            BatchContent::Unsigned(_) => Err(LoadError::new(self.id, "it has no signature")),
        }
    }

    /// The chain hash at the end of the run `run_index`. It loads nothing.
    pub fn get_end_hash(&self, run_index: u32) -> Hash {
        match &*self.content.read() {
            BatchContent::Memory(batch) => batch.runs()[run_index as usize].end_hash,
            BatchContent::Spilled(block) => block.get_end_hash(run_index),
            BatchContent::Unsigned(run) => run.end_hash,
        }
    }

    /// The greatest of `lengths` at which the chain hash of the run `run_index` is recorded, with that hash.
    pub fn find_inner_hash(
        &self,
        run_index: u32,
        lengths: RangeInclusive<u64>,
    ) -> Option<(u64, Hash)> {
        let keys = (run_index, *lengths.start())..=(run_index, *lengths.end());
        let hashes = self.inner_hashes.lock();
        (hashes.range(keys).next_back()).map(|((_, length), hash)| (*length, *hash))
    }

    /// Records the chain hash of the run `run_index` at `length`, and removes those before `min_length`.
    pub fn record_inner_hash(&self, run_index: u32, length: u64, hash: Hash, min_length: u64) {
        let mut hashes = self.inner_hashes.lock();
        let obsolete_keys = (run_index, 0)..(run_index, min_length);
        hashes.extract_if(obsolete_keys, |_, _| true).for_each(drop);
        hashes.insert((run_index, length), hash);
    }

    pub fn load_run(&self, run_index: u32) -> Result<Run, LoadError> {
        match &self.get_content() {
            BatchContent::Memory(batch) => Ok(batch.runs()[run_index as usize].clone()),
            BatchContent::Spilled(block) => block.load_run(run_index),
            BatchContent::Unsigned(run) => Ok(Run::clone(run)),
        }
    }

    /// Loads a part of the run `run_index` with the first of `indexes`, which the caller is going to read. Its hashes
    /// are those of the part, and its signature is that of the whole run.
    pub fn load_run_part(&self, run_index: u32, indexes: Range<u64>) -> Result<Run, LoadError> {
        match &self.get_content() {
            BatchContent::Memory(batch) => Ok(batch.runs()[run_index as usize].clone()),
            BatchContent::Spilled(block) => block.load_run_part(run_index, indexes),
            BatchContent::Unsigned(run) => Ok(Run::clone(run)),
        }
    }

    /// A copy, so that no lock is held while a block is read.
    fn get_content(&self) -> BatchContent {
        self.content.read().clone()
    }
}
