//! Stores the rows of a capture as chunks, and reads only the key ranges that changed since the last build.

use std::ops::ControlFlow;

use kumo_log::Hash;
use kumo_store::snapshot::{RowChunker, SnapshotStore};

use super::{ConfirmedCapture, changed_ranges::RowChunk};
use crate::{AdditiveHash, Rows, ViewError};

/// Builds the row chunks of one capture, a chunk at a time.
pub struct RowChunkBuilder {
    capture: ConfirmedCapture,
    chunks: Vec<RowChunk>,
    /// Where the next chunk begins, unless the build is complete.
    next_start: Option<Vec<u8>>,
    built: BuiltRows,
}

/// The result of a [`RowChunkBuilder`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BuiltRows {
    /// The hashes of the chunks, by ascending key.
    pub hashes: Vec<Hash>,
    /// The number of rows in them.
    pub row_count: u64,
    /// Their compressed size.
    pub byte_count: u64,
    /// The number of rows that were read from the view. The others are in unchanged chunks.
    pub scanned_row_count: u64,
}

impl RowChunkBuilder {
    /// Prepares a build. It reads nothing.
    pub fn new(capture: ConfirmedCapture) -> Self {
        Self {
            capture,
            chunks: Vec::new(),
            next_start: Some(Vec::new()),
            built: BuiltRows::default(),
        }
    }

    /// The chunks that are stored so far.
    pub fn built(&self) -> &BuiltRows {
        &self.built
    }

    /// Stores the next changed chunk in `store`. Returns whether the build is complete.
    pub fn build_next_chunk(&mut self, store: &SnapshotStore) -> Result<bool, ViewError> {
        while let Some(start) = self.next_start.take() {
            if let Some((chunk, byte_count)) = self.find_unchanged_chunk(store, &start)? {
                self.push_chunk(chunk, byte_count);
                continue;
            }
            self.scan_chunk(store, start)?;
            if self.next_start.is_some() {
                return Ok(false);
            }
        }
        Ok(self.finish_build())
    }

    fn find_unchanged_chunk(
        &self,
        store: &SnapshotStore,
        start: &[u8],
    ) -> Result<Option<(RowChunk, u64)>, ViewError> {
        let capture = &self.capture;
        let Some(chunk) = (capture.changes.lock()).find_unchanged(start, capture.number) else {
            return Ok(None);
        };
        // The row after a chunk can decide where it ends.
        if let Some(end) = &chunk.end
            && capture.get(end)?.is_none()
        {
            return Ok(None);
        }
        let stored = store.read_compressed(&chunk.hash).ok();
        Ok(stored.map(|bytes| (chunk, bytes.len() as u64)))
    }

    fn scan_chunk(&mut self, store: &SnapshotStore, start: Vec<u8>) -> Result<(), ViewError> {
        let mut chunker = RowChunker::default();
        let (mut end, mut row_count, mut row_hash) = (None, 0, AdditiveHash::default());
        self.capture.scan(&start, None, &mut |key, value| {
            if !chunker.push_row(key, value) {
                end = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            row_count += 1;
            row_hash += AdditiveHash::from_row(key, value);
            ControlFlow::Continue(())
        })?;
        if let Some(content) = chunker.finish_chunk() {
            let (hash, byte_count) = store.write_chunk(&content)?;
            self.built.scanned_row_count += row_count;
            self.push_chunk(
                RowChunk {
                    start,
                    end,
                    hash,
                    row_count,
                    row_hash,
                },
                byte_count,
            );
        }
        Ok(())
    }

    fn push_chunk(&mut self, chunk: RowChunk, byte_count: u64) {
        self.built.hashes.push(chunk.hash);
        self.built.row_count += chunk.row_count;
        self.built.byte_count += byte_count;
        self.next_start.clone_from(&chunk.end);
        self.chunks.push(chunk);
    }

    /// Checks reused chunks against the view's hash, so that a change which was not recorded costs a scan
    /// of every row instead of giving a wrong chunk. Returns whether the build is complete.
    fn finish_build(&mut self) -> bool {
        let row_hashes = self.chunks.iter().map(|chunk| chunk.row_hash);
        let actual = row_hashes.fold(AdditiveHash::default(), |sum, hash| sum + hash);
        let capture = self.capture.clone();
        let mut changes = capture.changes.lock();
        let has_reused = self.built.scanned_row_count < self.built.row_count;
        if has_reused && actual != capture.point.digest.view_hash {
            tracing::warn!("the reused chunks differ from the view; scanning every row");
            changes.record_replacement();
            *self = Self::new(capture.clone());
            return false;
        }
        changes.record_build(capture.number, std::mem::take(&mut self.chunks));
        true
    }
}
