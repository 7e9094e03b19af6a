//! The recently decoded blocks and pages of one graph and its snapshots.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use hashbrown::HashMap;
use kumo_log::{Run, batch::Batch};
use parking_lot::Mutex;

use super::SpilledBlock;
use crate::{
    BatchId,
    stored_batch::{estimate_memory_bytes, estimate_run_bytes},
};

/// The default memory budget for decoded blocks. Decoded pages have the same budget.
pub const DEFAULT_BLOCK_CACHE_BYTES: usize = 24 << 20;
/// A block was read sparsely if fewer entries were requested than its own count divided by this.
const SPARSE_READ_DIVISOR: u64 = 4;
/// The budget holds this many pages, of 4 KiB by default: several for each of 1,200 logs.
const CACHED_PAGE_COUNT: usize = 6144;
/// The typical share of one log in a block that a camp has uploaded.
const BLOCK_BYTES_PER_LOG: usize = 384 << 10;

/// A block's id and the number of one of its pages.
type PageKey = (BatchId, usize);

pub(crate) struct BlockCache {
    /// The most recent first.
    blocks: Mutex<VecDeque<CachedBlock>>,
    pages: Mutex<CachedPages>,
    max_bytes: usize,
}

struct CachedBlock {
    id: BatchId,
    block: Weak<SpilledBlock>,
    batch: Arc<Batch>,
    memory_bytes: usize,
    /// The entries that must still be requested until its decoding was worth its cost.
    unrequested_count: u64,
}

/// Two generations. The older one is dropped once the newer one has half of the budget.
#[derive(Default)]
struct CachedPages {
    newer: HashMap<PageKey, Run>,
    older: HashMap<PageKey, Run>,
    newer_bytes: usize,
}

impl BlockCache {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            blocks: Mutex::default(),
            pages: Mutex::default(),
            max_bytes,
        })
    }

    /// The size of the entries of a page.
    pub fn get_page_bytes(&self) -> usize {
        (self.max_bytes / CACHED_PAGE_COUNT).max(1)
    }

    /// Whether an order that interleaves `log_count` logs is expected to read more blocks than the cache holds.
    pub fn is_too_small_for(&self, log_count: usize) -> bool {
        log_count * BLOCK_BYTES_PER_LOG > self.max_bytes
    }

    pub(super) fn find_block(&self, id: BatchId) -> Option<Arc<Batch>> {
        let mut blocks = self.blocks.lock();
        let index = blocks.iter().position(|cached| cached.id == id)?;
        let cached = blocks.remove(index)?;
        blocks.push_front(cached);
        Some(blocks[0].batch.clone())
    }

    /// Records that a caller reads `entry_count` entries of the decoded block `id`.
    pub(super) fn record_request(&self, id: BatchId, entry_count: u64) {
        if let Some(cached) = (self.blocks.lock().iter_mut()).find(|cached| cached.id == id) {
            cached.unrequested_count = cached.unrequested_count.saturating_sub(entry_count);
        }
    }

    /// Adds the decoded `block`. Returns the evicted blocks that were read sparsely.
    pub(super) fn insert_block(
        &self,
        block: &Arc<SpilledBlock>,
        batch: Arc<Batch>,
    ) -> Vec<(Weak<SpilledBlock>, Arc<Batch>)> {
        let runs = batch.runs().iter();
        let total_count: u64 = runs.map(|run| run.slice.entries.len() as u64).sum();
        let cached = CachedBlock {
            id: block.id,
            block: Arc::downgrade(block),
            memory_bytes: estimate_memory_bytes(&batch),
            batch,
            unrequested_count: total_count / SPARSE_READ_DIVISOR,
        };
        let mut blocks = self.blocks.lock();
        blocks.retain(|cached| cached.id != block.id);
        blocks.push_front(cached);
        let mut total_bytes: usize = blocks.iter().map(|cached| cached.memory_bytes).sum();
        let mut sparse_blocks = Vec::new();
        // Two blocks always stay, since a segment often spans the boundary between two.
        while total_bytes > self.max_bytes
            && blocks.len() > 2
            && let Some(evicted) = blocks.pop_back()
        {
            total_bytes -= evicted.memory_bytes;
            if evicted.unrequested_count > 0 {
                sparse_blocks.push((evicted.block, evicted.batch));
            }
        }
        sparse_blocks
    }

    pub(super) fn find_page(&self, key: PageKey) -> Option<Run> {
        let mut pages = self.pages.lock();
        if let Some(page) = pages.newer.get(&key) {
            return Some(page.clone());
        }
        let page = pages.older.remove(&key)?;
        pages.insert(key, page.clone(), self.max_bytes);
        Some(page)
    }

    pub(super) fn insert_page(&self, key: PageKey, page: Run) {
        self.pages.lock().insert(key, page, self.max_bytes);
    }

    /// Frees the block `id` and its pages.
    pub(super) fn remove_block(&self, id: BatchId) {
        self.blocks.lock().retain(|cached| cached.id != id);
        let CachedPages { newer, older, .. } = &mut *self.pages.lock();
        for pages in [newer, older] {
            pages.retain(|(block_id, _), _| *block_id != id);
        }
    }
}

impl CachedPages {
    fn insert(&mut self, key: PageKey, page: Run, max_bytes: usize) {
        if self.newer_bytes > max_bytes / 2 {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        self.newer_bytes += estimate_run_bytes(&page);
        self.newer.insert(key, page);
    }
}
