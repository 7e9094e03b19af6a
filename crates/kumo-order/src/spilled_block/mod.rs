//! Reads a block on disk at a cost that is proportional to the requested entries.
//!
//! A block that is read in sequence is decoded whole. One that is read sparsely gets [pages]. See
//! `journal/replication/spilled-tail.md`.

mod cache;
mod pages;

use std::{
    io,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use kumo_log::{
    Hash, Run,
    batch::Batch,
    work::{WorkKind, record_work},
};

pub(crate) use self::cache::BlockCache;
pub use self::cache::DEFAULT_BLOCK_CACHE_BYTES;
pub(crate) use self::pages::EncodedPages;
use self::pages::PageIndex;
use crate::{BatchId, BlockSummary, LoadError};

/// Reads one spilled batch. Snapshots may call it until it is dropped.
pub trait BatchLoader: Send + Sync {
    /// Returns the encoded batch, after checking it against corruption.
    fn load(&self) -> io::Result<Bytes>;

    /// Stores `bytes` until the result is dropped. They need not be durable. After an error, the batch is decoded whole
    /// for each read that misses the cache.
    fn write_pages(&self, bytes: Bytes) -> io::Result<Box<dyn PageReader>>;
}

/// Reads what [`BatchLoader::write_pages`] stored.
pub trait PageReader: Send + Sync {
    /// Returns the bytes at `offsets`. The caller checks them against corruption.
    fn read_range(&self, offsets: Range<u64>) -> io::Result<Bytes>;
}

impl PageReader for Bytes {
    fn read_range(&self, offsets: Range<u64>) -> io::Result<Bytes> {
        Ok(self.slice(offsets.start as usize..offsets.end as usize))
    }
}

pub(crate) struct SpilledBlock {
    id: BatchId,
    loader: Arc<dyn BatchLoader>,
    cache: Arc<BlockCache>,
    /// The chain hash at the end of each run.
    end_hashes: Box<[Hash]>,
    /// It is `None` if the pages could not be written.
    pages: OnceLock<Option<(PageIndex, Box<dyn PageReader>)>>,
    /// Whether a page could not be read. The block itself has every entry.
    has_damaged_page: AtomicBool,
}

impl SpilledBlock {
    pub fn new(
        id: BatchId,
        summary: &BlockSummary,
        loader: Arc<dyn BatchLoader>,
        cache: Arc<BlockCache>,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            loader,
            cache,
            end_hashes: summary.runs().iter().map(|(run, _)| run.end_hash).collect(),
            pages: OnceLock::new(),
            has_damaged_page: AtomicBool::new(false),
        })
    }

    pub fn get_end_hash(&self, run_index: u32) -> Hash {
        self.end_hashes[run_index as usize]
    }

    /// Writes the pages that `encode_pages` returns, unless that has been attempted.
    pub fn write_pages(&self, encode_pages: impl FnOnce() -> EncodedPages) {
        self.pages.get_or_init(|| {
            let EncodedPages { index, bytes } = encode_pages();
            Some((index, self.loader.write_pages(bytes).ok()?))
        });
    }

    /// Whether a read returns a page, which keeps no other entries in memory.
    pub fn has_pages(&self) -> bool {
        self.get_pages().is_some()
    }

    pub fn load_bytes(&self) -> Result<Bytes, LoadError> {
        (self.loader.load()).map_err(|error| LoadError::new(self.id, error))
    }

    /// Loads the whole run `run_index`.
    pub fn load_run(self: &Arc<Self>, run_index: u32) -> Result<Run, LoadError> {
        let mut pages = Vec::new();
        while let Some(page) = self.load_page(
            run_index,
            pages.last().map_or(0, |last: &Run| last.slice.end()),
        ) {
            pages.push(page);
        }
        match !pages.is_empty() && self.has_pages() {
            true => Ok(Run::concatenate(&pages)),
            false => self.load_from_block(run_index, 0..u64::MAX),
        }
    }

    /// Loads the run `run_index`, or its page with the first of `indexes`, which the caller is going to read.
    pub fn load_run_part(
        self: &Arc<Self>,
        run_index: u32,
        indexes: Range<u64>,
    ) -> Result<Run, LoadError> {
        match self.load_page(run_index, indexes.start) {
            Some(page) => Ok(page),
            None => self.load_from_block(run_index, indexes),
        }
    }

    fn get_pages(&self) -> Option<&(PageIndex, Box<dyn PageReader>)> {
        let pages = self.pages.get()?.as_ref();
        pages.filter(|_| !self.has_damaged_page.load(Ordering::Relaxed))
    }

    fn load_page(&self, run_index: u32, index: u64) -> Option<Run> {
        let (page_index, reader) = self.get_pages()?;
        let number = page_index.find_page(run_index, index)?;
        if let Some(page) = self.cache.find_page((self.id, number)) {
            return Some(page);
        }
        let bytes = reader.read_range(page_index.get_byte_range(number)).ok();
        let page = bytes.and_then(|bytes| page_index.decode_page(number, bytes));
        match &page {
            Some(page) => self.cache.insert_page((self.id, number), page.clone()),
            None => self.has_damaged_page.store(true, Ordering::Relaxed),
        }
        page
    }

    fn load_from_block(
        self: &Arc<Self>,
        run_index: u32,
        indexes: Range<u64>,
    ) -> Result<Run, LoadError> {
        let batch = match self.cache.find_block(self.id) {
            Some(batch) => batch,
            None => self.decode_block()?,
        };
        let run = batch.runs().get(run_index as usize).cloned();
        let run =
            run.ok_or_else(|| LoadError::new(self.id, format_args!("it has no run {run_index}")))?;
        let entry_count = run.slice.intersect(indexes).entries.len();
        self.cache.record_request(self.id, entry_count as u64);
        Ok(run)
    }

    /// Each block is thus decoded for a constant multiple of the requested entries, or for the last time.
    fn decode_block(self: &Arc<Self>) -> Result<Arc<Batch>, LoadError> {
        record_work(WorkKind::DecodedBlock, 1);
        let batch = Batch::decode(self.load_bytes()?);
        let batch = Arc::new(batch.map_err(|error| LoadError::new(self.id, error))?);
        for (block, evicted) in self.cache.insert_block(self, batch.clone()) {
            if let Some(block) = block.upgrade() {
                block
                    .write_pages(|| EncodedPages::new(evicted.runs(), self.cache.get_page_bytes()));
            }
        }
        Ok(batch)
    }
}

impl Drop for SpilledBlock {
    fn drop(&mut self) {
        self.cache.remove_block(self.id);
    }
}
