//! Splits sorted rows into content-defined chunks, column by column.

use kumo_log::codec;
use xxhash_rust::xxh3::xxh3_64;

use super::Chunk;

/// A chunk ends after one key in this many, chosen by hash, so a changed row changes one chunk.
const MEAN_CHUNK_ROWS: u64 = 32_768;
/// A chunk of this size ends after one key in [`MEAN_OVERSIZED_ROWS`].
const TARGET_CHUNK_BYTES: usize = 1 << 20;
const MEAN_OVERSIZED_ROWS: u64 = 256;
const MAX_CHUNK_BYTES: usize = 2 << 20;
/// A value up to this length is usually a number, so each of its bytes goes to a column of its own.
pub(super) const MAX_SHORT_VALUE_BYTES: usize = 4;

pub(super) const SHARED_LENGTHS: usize = 0;
pub(super) const SUFFIX_LENGTHS: usize = 1;
pub(super) const SUFFIXES: usize = 2;
pub(super) const VALUE_LENGTHS: usize = 3;
pub(super) const LONG_VALUES: usize = 4;
pub(super) const FIRST_SHORT_VALUE_COLUMN: usize = 5;
pub(super) const COLUMN_COUNT: usize = FIRST_SHORT_VALUE_COLUMN + MAX_SHORT_VALUE_BYTES;

/// Takes the rows of one chunk, by ascending key.
#[derive(Clone, Debug, Default)]
pub struct RowChunker {
    columns: [Vec<u8>; COLUMN_COUNT],
    previous_key: Vec<u8>,
    byte_count: usize,
    is_complete: bool,
}

impl RowChunker {
    /// Adds a row and returns true, unless it is the first of the next chunk.
    ///
    /// Keys with different first bytes are usually of different tables, and never share a chunk.
    #[inline]
    #[must_use]
    pub fn push_row(&mut self, key: &[u8], value: &[u8]) -> bool {
        if self.is_complete || (self.byte_count > 0 && key.first() != self.previous_key.first()) {
            return false;
        }
        let pairs = self.previous_key.iter().zip(key);
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        let suffix = &key[shared_length..];
        let columns = &mut self.columns;
        codec::write_varint(&mut columns[SHARED_LENGTHS], shared_length as u64);
        codec::write_varint(&mut columns[SUFFIX_LENGTHS], suffix.len() as u64);
        columns[SUFFIXES].extend_from_slice(suffix);
        codec::write_varint(&mut columns[VALUE_LENGTHS], value.len() as u64);
        if value.len() > MAX_SHORT_VALUE_BYTES {
            columns[LONG_VALUES].extend_from_slice(value);
        } else {
            let short_columns = columns[FIRST_SHORT_VALUE_COLUMN..].iter_mut();
            short_columns
                .zip(value)
                .for_each(|(column, byte)| column.push(*byte));
        }
        self.previous_key.truncate(shared_length);
        self.previous_key.extend_from_slice(suffix);
        self.byte_count += 3 + suffix.len() + value.len();
        let hash = xxh3_64(key);
        self.is_complete = match self.byte_count {
            ..TARGET_CHUNK_BYTES => hash.is_multiple_of(MEAN_CHUNK_ROWS),
            TARGET_CHUNK_BYTES..MAX_CHUNK_BYTES => hash.is_multiple_of(MEAN_OVERSIZED_ROWS),
            _ => true,
        };
        true
    }

    /// Returns the chunk, if it has a row.
    pub fn finish_chunk(self) -> Option<Chunk> {
        (self.byte_count > 0).then(|| Chunk {
            columns: self.columns.into(),
        })
    }
}
