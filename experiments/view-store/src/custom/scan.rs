//! Ascending scans over tables.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use super::block::{EncodedRow, StoredValue};
use super::table::{BlockBuffer, MAX_READ_BYTES, Table};
use super::{Row, RowCursor, ViewStoreError};

/// Scans tables whose key ranges are disjoint and ascending.
struct RunCursor {
    /// The remaining tables in descending order; the last one is being read.
    tables: Vec<Arc<Table>>,
    next_block: usize,
    /// Doubles with each read, so that short scans read little and long ones make few calls.
    read_ahead_bytes: u64,
    buffer: BlockBuffer,
    unread: Range<usize>,
    key: Vec<u8>,
    value: Option<Range<usize>>,
}

impl RunCursor {
    /// Returns a cursor on the first row at or after `start`, if there is one.
    fn seek(run: &[Arc<Table>], start: &[u8]) -> Result<Option<Self>, ViewStoreError> {
        let run = &run[run.partition_point(|table| table.last_key() < start)..];
        let mut cursor = Self {
            tables: run.iter().rev().cloned().collect(),
            next_block: run.first().map_or(0, |table| table.find_block(start, 0)),
            read_ahead_bytes: 1024,
            buffer: BlockBuffer::default(),
            unread: 0..0,
            key: Vec::new(),
            value: None,
        };
        while cursor.advance()? {
            if cursor.key.as_slice() >= start {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    fn advance(&mut self) -> Result<bool, ViewStoreError> {
        if self.unread.is_empty() && !self.load_next_block()? {
            return Ok(false);
        }
        let mut input = &self.buffer.bytes[self.unread.clone()];
        let row = EncodedRow::read(&mut input)?;
        let row_end = self.unread.end - input.len();
        self.unread.start = row_end;
        self.key.truncate(row.shared_length);
        self.key.extend_from_slice(row.suffix);
        self.value = row.value.map(|value| row_end - value.len()..row_end);
        Ok(true)
    }

    fn load_next_block(&mut self) -> Result<bool, ViewStoreError> {
        if (self.tables.last()).is_some_and(|table| self.next_block == table.block_count()) {
            self.tables.pop();
            self.next_block = 0;
            self.buffer.blocks = 0..0;
        }
        let Some(table) = self.tables.last() else {
            return Ok(false);
        };
        if !self.buffer.blocks.contains(&self.next_block) {
            let end_offset = table.get_block_offset(self.next_block) + self.read_ahead_bytes;
            let end_block = (self.next_block + 1..table.block_count())
                .find(|&block| table.get_block_offset(block) >= end_offset)
                .unwrap_or(table.block_count());
            table.read_blocks(self.next_block..end_block, &mut self.buffer)?;
            self.read_ahead_bytes = MAX_READ_BYTES.min(self.read_ahead_bytes * 2);
        }
        self.unread = table.verify_block(self.next_block, &self.buffer)?;
        self.next_block += 1;
        Ok(true)
    }
}

/// Merges runs; where several have a key, the first run's row is returned.
pub(super) struct MergeCursor {
    /// Each cursor with the index of its run, sorted by key and then by that index.
    cursors: Vec<(usize, Box<RunCursor>)>,
    end: Option<Vec<u8>>,
    /// Whether the first cursor's row has been returned.
    is_consumed: bool,
    /// Set by a failure, after which rows would be missing.
    failure: Option<ViewStoreError>,
}

impl MergeCursor {
    pub fn new<'a>(
        runs: impl Iterator<Item = &'a [Arc<Table>]>,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> Self {
        let (mut cursors, mut failure) = (Vec::new(), None);
        for (index, run) in runs.enumerate() {
            match RunCursor::seek(run, start) {
                Ok(cursor) => cursors.extend(cursor.map(|cursor| (index, Box::new(cursor)))),
                Err(error) => failure = Some(error),
            }
        }
        cursors.sort_by(|left, right| left.1.key.cmp(&right.1.key));
        Self {
            cursors,
            end: end.map(<[u8]>::to_vec),
            is_consumed: false,
            failure,
        }
    }

    /// Moves to the next key, tombstones included, and returns whether there is one.
    pub fn advance(&mut self) -> Result<bool, ViewStoreError> {
        if self.is_consumed && self.failure.is_none() {
            self.failure = self.skip_current_key().err();
        }
        if let Some(failure) = &self.failure {
            return Err(super::duplicate_error(&failure));
        }
        self.is_consumed = (self.cursors.first())
            .is_some_and(|(_, cursor)| self.end.as_ref().is_none_or(|end| cursor.key < *end));
        Ok(self.is_consumed)
    }

    /// Returns the row that the last successful [`Self::advance`] moved to.
    pub fn current_row(&self) -> (&[u8], StoredValue<'_>) {
        let cursor = &self.cursors[0].1;
        let value = cursor.value.clone();
        (&cursor.key, value.map(|range| &cursor.buffer.bytes[range]))
    }

    fn skip_current_key(&mut self) -> Result<(), ViewStoreError> {
        while self.cursors.len() > 1 && self.cursors[1].1.key == self.cursors[0].1.key {
            self.advance_cursor(1)?;
        }
        self.advance_cursor(0)
    }

    /// Advances one cursor and moves it back to its sorted index.
    #[inline]
    fn advance_cursor(&mut self, mut index: usize) -> Result<(), ViewStoreError> {
        if !self.cursors[index].1.advance()? {
            self.cursors.remove(index);
            return Ok(());
        }
        while let [moved, next, ..] = &mut self.cursors[index..] {
            if moved.1.key.cmp(&next.1.key).then(moved.0.cmp(&next.0)) == Ordering::Less {
                break;
            }
            std::mem::swap(moved, next);
            index += 1;
        }
        Ok(())
    }
}

impl RowCursor for MergeCursor {
    fn next_row(&mut self) -> Result<Option<Row<'_>>, ViewStoreError> {
        while self.advance()? {
            if self.current_row().1.is_some() {
                let (key, value) = self.current_row();
                return Ok(value.map(|value| (key, value)));
            }
        }
        Ok(None)
    }
}
