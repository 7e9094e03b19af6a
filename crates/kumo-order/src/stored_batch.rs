//! A batch of runs that is in memory, or spilled behind a loader and a cache.

use std::{collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use kumo_log::work::{WorkKind, record_work};
use kumo_log::{Run, batch::Batch};
use parking_lot::{Mutex, RwLock};

/// The default memory budget for decoded spilled batches.
pub const DEFAULT_BLOCK_CACHE_BYTES: usize = 24 << 20;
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

/// Reads one spilled batch. Snapshots may call it until it is dropped.
pub trait BatchLoader: Send + Sync {
    /// Returns the encoded batch, after checking it against corruption.
    fn load(&self) -> io::Result<Bytes>;
}

/// A spilled batch cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot load spilled batch {}: {reason}", batch.0)]
pub struct LoadError {
    /// The unreadable batch.
    pub batch: BatchId,
    /// The I/O or decoding error.
    pub reason: String,
}

/// The estimated memory of a decoded batch.
pub(crate) fn estimate_memory_bytes(batch: &Batch) -> usize {
    let estimate_run = |run: &Run| {
        let entries = &run.slice.entries;
        RUN_OVERHEAD_BYTES + entries.byte_count() + entries.len() * size_of::<u32>()
    };
    let run_bytes: usize = batch.runs().iter().map(estimate_run).sum();
    BATCH_OVERHEAD_BYTES + batch.bytes().len() + run_bytes
}

/// Recently decoded spilled batches, the most recent first.
pub(crate) struct BatchCache {
    batches: Mutex<VecDeque<CachedBatch>>,
    max_bytes: usize,
}

struct CachedBatch {
    id: BatchId,
    batch: Arc<Batch>,
    memory_bytes: usize,
}

impl BatchCache {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        let batches = Mutex::default();
        Arc::new(Self { batches, max_bytes })
    }

    fn find(&self, id: BatchId) -> Option<Arc<Batch>> {
        let mut batches = self.batches.lock();
        let index = batches.iter().position(|cached| cached.id == id)?;
        if index > 0 {
            let cached = batches.remove(index)?;
            batches.push_front(cached);
        }
        Some(batches[0].batch.clone())
    }

    fn insert(&self, id: BatchId, batch: Arc<Batch>) {
        let memory_bytes = estimate_memory_bytes(&batch);
        let mut batches = self.batches.lock();
        batches.retain(|cached| cached.id != id);
        batches.push_front(CachedBatch {
            id,
            batch,
            memory_bytes,
        });
        let mut total_bytes: usize = batches.iter().map(|cached| cached.memory_bytes).sum();
        // Two batches always stay, since a segment often spans the boundary between two.
        while total_bytes > self.max_bytes && batches.len() > 2 {
            total_bytes -= batches.pop_back().map_or(0, |cached| cached.memory_bytes);
        }
    }
}

/// The runs that arrived, or were merged, under one [`BatchId`].
pub(crate) struct StoredBatch {
    pub id: BatchId,
    pub entry_count: u64,
    content: RwLock<BatchContent>,
}

#[derive(Clone)]
pub(crate) enum BatchContent {
    Memory(Arc<Batch>),
    Spilled {
        loader: Arc<dyn BatchLoader>,
        cache: Arc<BatchCache>,
    },
    /// A local write that a snapshot was given without its signature.
    Unsigned(Arc<Run>),
}

impl StoredBatch {
    pub fn new(id: BatchId, entry_count: u64, content: BatchContent) -> Arc<Self> {
        Arc::new(Self {
            id,
            entry_count,
            content: RwLock::new(content),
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
        matches!(*self.content.read(), BatchContent::Spilled { .. })
    }

    /// The encoded batch. It does not decode a spilled one.
    pub fn load_bytes(&self) -> Result<Bytes, LoadError> {
        match &self.get_content() {
            BatchContent::Memory(batch) => Ok(batch.bytes().clone()),
            BatchContent::Spilled { loader, .. } => {
                loader.load().map_err(|error| self.build_error(error))
            }
            BatchContent::Unsigned(_) => Err(self.build_error("it has no signature")),
        }
    }

    pub fn load_run(&self, run_index: u32) -> Result<Run, LoadError> {
        let get_run = |batch: &Batch| {
            let run = batch.runs().get(run_index as usize).cloned();
            run.ok_or_else(|| self.build_error(format_args!("it has no run {run_index}")))
        };
        match &self.get_content() {
            BatchContent::Memory(batch) => get_run(batch),
            BatchContent::Unsigned(run) => Ok(Run::clone(run)),
            BatchContent::Spilled { cache, .. } => {
                if let Some(batch) = cache.find(self.id) {
                    return get_run(&batch);
                }
                record_work(WorkKind::DecodedBlock, 1);
                let batch = Batch::decode(self.load_bytes()?);
                let batch = Arc::new(batch.map_err(|error| self.build_error(error))?);
                cache.insert(self.id, batch.clone());
                get_run(&batch)
            }
        }
    }

    /// A copy, so that no lock is held while a block is read.
    fn get_content(&self) -> BatchContent {
        self.content.read().clone()
    }

    pub fn build_error(&self, reason: impl std::fmt::Display) -> LoadError {
        LoadError {
            batch: self.id,
            reason: reason.to_string(),
        }
    }
}

impl Drop for StoredBatch {
    fn drop(&mut self) {
        if let BatchContent::Spilled { cache, .. } = self.content.get_mut() {
            cache.batches.lock().retain(|cached| cached.id != self.id);
        }
    }
}
