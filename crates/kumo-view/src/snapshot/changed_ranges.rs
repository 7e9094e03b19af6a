//! Which chunks of the last build the confirmed view has changed since.

use kumo_log::Hash;

use crate::{AdditiveHash, rows::Layer};

/// A chunk of rows that a build has stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct RowChunk {
    /// Its first key. It is empty for the first chunk.
    pub start: Vec<u8>,
    /// The first key of the next chunk.
    pub end: Option<Vec<u8>>,
    pub hash: Hash,
    pub row_count: u64,
    /// Its share of the view's hash.
    pub row_hash: AdditiveHash,
}

/// Captures are numbered, and a change carries the number of the first capture that includes it.
#[derive(Debug, Default)]
pub(crate) struct ChangedRanges {
    next_capture_number: u64,
    /// The last change of any key.
    last_change: u64,
    /// The capture of the last build.
    built_capture_number: u64,
    /// The chunks of that build, each with the last change of a key from its `start` to its `end`.
    chunks: Vec<(RowChunk, u64)>,
}

impl ChangedRanges {
    /// Returns the number of a new capture.
    pub fn record_capture(&mut self) -> u64 {
        self.next_capture_number += 1;
        self.next_capture_number - 1
    }

    /// Records changes of the keys of `layer`. It costs two binary searches per changed chunk.
    pub fn record_changes(&mut self, layer: &Layer) {
        let mut row_index = 0;
        while let Some(key) = layer.get_key(row_index) {
            self.last_change = self.next_capture_number;
            let index = self.find_index(key);
            let Some((chunk, last_change)) = self.chunks.get_mut(index) else {
                return;
            };
            *last_change = self.next_capture_number;
            let Some(end) = &chunk.end else {
                return;
            };
            row_index = layer
                .search_from(row_index, end)
                .unwrap_or_else(|index| index);
        }
    }

    /// Records that any row may have changed.
    pub fn record_replacement(&mut self) {
        self.last_change = self.next_capture_number;
        self.chunks.clear();
    }

    /// The chunk of the last build that begins at `start`, if its rows are the same in `capture_number`.
    pub(super) fn find_unchanged(&self, start: &[u8], capture_number: u64) -> Option<RowChunk> {
        let (chunk, last_change) = self.chunks.get(self.find_index(start))?;
        let is_unchanged = *last_change <= self.built_capture_number.min(capture_number);
        (is_unchanged && chunk.start == start).then(|| chunk.clone())
    }

    /// Makes `chunks`, which are of `capture_number`, the last build. Each inherits the last change of the
    /// ranges that it overlaps.
    pub(super) fn record_build(&mut self, capture_number: u64, chunks: Vec<RowChunk>) {
        let add_last_change = |chunk: RowChunk| {
            let is_before_end =
                |(old, _): &&(RowChunk, u64)| chunk.end.as_ref().is_none_or(|end| old.start < *end);
            let overlapping = self.chunks[self.find_index(&chunk.start)..].iter();
            let changes = overlapping.take_while(is_before_end).map(|(_, last)| *last);
            let last_change = changes.max().unwrap_or(self.last_change);
            (chunk, last_change)
        };
        self.chunks = chunks.into_iter().map(add_last_change).collect();
        self.built_capture_number = capture_number;
    }

    /// The index of the chunk whose range has `key`, or 0 if there is no chunk.
    fn find_index(&self, key: &[u8]) -> usize {
        let is_reached = |(chunk, _): &(RowChunk, u64)| chunk.start[..] <= *key;
        self.chunks.partition_point(is_reached).saturating_sub(1)
    }
}
