//! The compressed form of a snapshot's chunk: a list of columns (`docs/formats/snapshots.md`).

use bytes::Bytes;
use kumo_log::{
    DecodeError, Hash,
    codec::{self, check_limit},
};
use zstd::bulk::Compressor;

use super::{
    key_columns::{KEY_COLUMN_COUNT, join_suffixes, split_suffixes},
    rows::{COLUMN_COUNT, LONG_VALUES, SUFFIXES, VALUE_LENGTHS},
    value_columns::{VALUE_COLUMN_COUNT, join_values, split_values},
};

const FORMAT_VERSION: u8 = 1;
/// Most columns have skewed bytes but no repeated strings, and a longer search finds only chance matches.
const COMPRESSION_LEVEL: i32 = 1;
const LONG_VALUE_COMPRESSION_LEVEL: i32 = 4;
/// Key columns are tried if the compressed suffixes have at least this size.
const MIN_SPLIT_SUFFIX_BYTES: usize = 4096;
/// Value columns are tried if the long values have at least this size, and at most this many bytes per row.
const MIN_SPLIT_VALUE_BYTES: usize = 4096;
const MAX_SPLIT_BYTES_PER_ROW: usize = 24;
/// The most uncompressed bytes in a chunk. One row may have a value of 8 MiB.
const MAX_CONTENT_BYTES: usize = 16 << 20;
const MAX_COLUMN_COUNT: usize = COLUMN_COUNT + KEY_COLUMN_COUNT + VALUE_COLUMN_COUNT;

/// The uncompressed content of a chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    pub(super) columns: Vec<Vec<u8>>,
}

impl Chunk {
    /// The chunk's name. It covers the uncompressed columns, so it does not depend on the compressor.
    pub fn compute_hash(&self) -> Hash {
        let lengths: Vec<u64> = self
            .columns
            .iter()
            .map(|column| column.len() as u64)
            .collect();
        let header = codec::encode(&(FORMAT_VERSION, lengths));
        let parts: Vec<&[u8]> = [&header]
            .into_iter()
            .chain(&self.columns)
            .map(Vec::as_slice)
            .collect();
        Hash::compute("kumo chunk 1", &parts)
    }

    /// Compresses each column by itself, so that each gets its own entropy tables.
    pub fn compress(&self) -> Bytes {
        let compressor = &mut Compressor::default();
        let compress = |(index, column): (usize, &Vec<u8>)| match index {
            LONG_VALUES => compress_column(compressor, column, LONG_VALUE_COMPRESSION_LEVEL),
            _ => compress_column(compressor, column, COMPRESSION_LEVEL),
        };
        let mut stored: Vec<_> = self.columns.iter().enumerate().map(compress).collect();
        if stored.len() == COLUMN_COUNT
            && stored[SUFFIXES].len() >= MIN_SPLIT_SUFFIX_BYTES
            && let Ok(key_columns) = split_suffixes(&self.columns)
        {
            replace_if_smaller(compressor, &mut stored, SUFFIXES, &key_columns);
        }
        if self.columns.len() == COLUMN_COUNT
            && (MIN_SPLIT_VALUE_BYTES..=MAX_SPLIT_BYTES_PER_ROW * self.columns[VALUE_LENGTHS].len())
                .contains(&self.columns[LONG_VALUES].len())
            && let Ok(value_columns) = split_values(&self.columns)
        {
            replace_if_smaller(compressor, &mut stored, LONG_VALUES, &value_columns);
        }
        stored.insert(0, vec![FORMAT_VERSION]);
        stored.concat().into()
    }

    /// Reverses [`Chunk::compress`], and checks that the content has the hash `expected`.
    pub fn decompress(mut bytes: &[u8], expected: &Hash) -> Result<Self, DecodeError> {
        let input = &mut bytes;
        let version = codec::read_byte(input)?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::UnsupportedVersion {
                format: "snapshot chunk",
                version: version.into(),
            });
        }
        let (mut chunk, mut remaining_bytes) = (Self::default(), MAX_CONTENT_BYTES);
        let mut decompressor = zstd::bulk::Decompressor::default();
        while !input.is_empty() {
            check_limit(
                "column_count",
                chunk.columns.len() as u64 + 1,
                MAX_COLUMN_COUNT,
            )?;
            let length = check_limit("column_bytes", codec::read_varint(input)?, remaining_bytes)?;
            let stored_length = check_limit("stored_bytes", codec::read_varint(input)?, length)?;
            let stored = codec::read_bytes(input, stored_length as u64)?;
            remaining_bytes -= length;
            let column = match stored_length == length {
                true => Some(stored.to_vec()),
                false => decompressor.decompress(stored, length).ok(),
            };
            chunk
                .columns
                .push(column.ok_or(DecodeError::Invalid("compressed column"))?);
        }
        if [COLUMN_COUNT + VALUE_COLUMN_COUNT, MAX_COLUMN_COUNT].contains(&chunk.columns.len()) {
            let value_columns = chunk
                .columns
                .split_off(chunk.columns.len() - VALUE_COLUMN_COUNT);
            chunk.columns[LONG_VALUES] = join_values(&chunk.columns, &value_columns)?;
        }
        if chunk.columns.len() == COLUMN_COUNT + KEY_COLUMN_COUNT {
            let key_columns = chunk.columns.split_off(COLUMN_COUNT);
            chunk.columns[SUFFIXES] = join_suffixes(&chunk.columns, &key_columns)?;
        }
        let is_expected = chunk.compute_hash() == *expected;
        is_expected
            .then_some(chunk)
            .ok_or(DecodeError::Invalid("chunk hash"))
    }
}

/// Empties the stored column at `index` and appends its `parts`, if those are smaller.
fn replace_if_smaller(
    compressor: &mut Compressor<'_>,
    stored: &mut Vec<Vec<u8>>,
    index: usize,
    parts: &[Vec<u8>],
) {
    let parts = Vec::from_iter(
        parts
            .iter()
            .map(|part| compress_column(compressor, part, COMPRESSION_LEVEL)),
    );
    if parts.iter().map(Vec::len).sum::<usize>() < stored[index].len() {
        stored[index] = compress_column(compressor, &[], COMPRESSION_LEVEL);
        stored.extend(parts);
    }
}

/// Encodes the length of `column`, its stored length and its stored bytes.
fn compress_column(compressor: &mut Compressor<'_>, column: &[u8], level: i32) -> Vec<u8> {
    let compressed = (compressor.set_compression_level(level))
        .and_then(|()| compressor.compress(column))
        .ok();
    let stored = compressed
        .as_deref()
        .filter(|bytes| bytes.len() < column.len());
    let (stored, mut output) = (stored.unwrap_or(column), Vec::new());
    codec::write_varint(&mut output, column.len() as u64);
    codec::write_varint(&mut output, stored.len() as u64);
    output.extend_from_slice(stored);
    output
}
