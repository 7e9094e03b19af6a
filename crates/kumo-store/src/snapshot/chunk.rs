//! The compressed form of a snapshot's chunk: a list of columns (`docs/formats/snapshots.md`).

use bytes::Bytes;
use kumo_log::{
    DecodeError, Hash,
    codec::{self, check_limit},
};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 9;
/// The most uncompressed bytes in a chunk. One row may have a value of 8 MiB.
const MAX_CONTENT_BYTES: usize = 16 << 20;
const MAX_COLUMN_COUNT: usize = 64;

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
        let mut output = vec![FORMAT_VERSION];
        for column in &self.columns {
            let compressed = zstd::bulk::compress(column, COMPRESSION_LEVEL).ok();
            let stored = compressed
                .as_ref()
                .filter(|bytes| bytes.len() < column.len())
                .unwrap_or(column);
            codec::write_varint(&mut output, column.len() as u64);
            codec::write_varint(&mut output, stored.len() as u64);
            output.extend_from_slice(stored);
        }
        output.into()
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
                false => zstd::bulk::decompress(stored, length).ok(),
            };
            chunk
                .columns
                .push(column.ok_or(DecodeError::Invalid("compressed column"))?);
        }
        let is_expected = chunk.compute_hash() == *expected;
        is_expected
            .then_some(chunk)
            .ok_or(DecodeError::Invalid("chunk hash"))
    }
}
