//! Packs: slices of several logs, stored column by column and compressed.
//!
//! A pack's hash covers its uncompressed content, which is a pure function of the slices, so it does
//! not depend on the zstd version. Any change to that function needs a new format version.
//! `docs/formats/packs.md` describes the bytes.

mod body;
mod chunks;
mod columns;
mod field_reader;
mod integers;
mod literals;
mod output;
mod requests;
mod values;

use bytes::Bytes;

pub(crate) use body::{SliceBounds, decode_body, encode_body};
pub(crate) use chunks::{Content, decompress_chunks};

use crate::{
    DecodeError, Hash, LogId, Slice,
    codec::{check_limit, read_array, read_byte, read_varint, write_varint},
};

/// The most entries, and the most slices, in a pack.
pub const MAX_PACK_ENTRIES: usize = 131_072;
/// The most entry bytes in a pack, before compression.
pub const MAX_PACK_BYTES: usize = 16 << 20;

const FORMAT_VERSION: u8 = 1;
const HASH_CONTEXT: &str = "kumo pack 1";

/// An encoded pack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pack {
    /// The compressed bytes.
    pub bytes: Bytes,
    /// The hash of the uncompressed content.
    pub hash: Hash,
}

/// Encodes `slices` in the given order.
///
/// Panics if they exceed [`MAX_PACK_ENTRIES`] or [`MAX_PACK_BYTES`], since no node could decode that.
pub fn encode(slices: &[Slice]) -> Pack {
    let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
    assert!(
        entry_count.max(slices.len()) <= MAX_PACK_ENTRIES,
        "a pack of {entry_count} entries in {} slices exceeds MAX_PACK_ENTRIES",
        slices.len()
    );
    let mut content = Content::default();
    write_varint(&mut content.bytes, slices.len() as u64);
    for slice in slices {
        content.bytes.extend_from_slice(&slice.log.0);
    }
    content.end_section(chunks::Compression::None);
    for slice in slices {
        write_varint(&mut content.bytes, slice.start);
        write_varint(&mut content.bytes, slice.entries.len() as u64);
    }
    content.end_section(chunks::Compression::Entropy);
    encode_body(slices, &mut content);
    let mut bytes = vec![FORMAT_VERSION];
    content.compress_chunks(&mut bytes);
    Pack {
        bytes: bytes.into(),
        hash: Hash::compute(HASH_CONTEXT, &[&content.bytes]),
    }
}

/// Decodes a pack. Every returned entry is accepted by [`Entry::parse`](crate::Entry::parse).
pub fn decode(mut bytes: &[u8]) -> Result<Vec<Slice>, DecodeError> {
    read_version(&mut bytes, "pack", FORMAT_VERSION)?;
    let content = decompress_chunks(bytes)?;
    let input = &mut &content[..];
    let slice_count = check_limit("slice_count", read_varint(input)?, MAX_PACK_ENTRIES)?;
    let logs = (0..slice_count)
        .map(|_| read_array(input).map(LogId))
        .collect::<Result<Vec<_>, _>>()?;
    let bounds = (logs.into_iter())
        .map(|log| SliceBounds::new(log, read_varint(input)?, read_varint(input)?))
        .collect::<Result<Vec<_>, _>>()?;
    decode_body(input, &bounds, MAX_PACK_ENTRIES)
}

/// Returns the hash that [`encode`] gave for a pack. It decompresses, and decodes no entry.
pub fn compute_hash(mut bytes: &[u8]) -> Result<Hash, DecodeError> {
    read_version(&mut bytes, "pack", FORMAT_VERSION)?;
    Ok(Hash::compute(HASH_CONTEXT, &[&decompress_chunks(bytes)?]))
}

/// Returns the size of a pack's uncompressed content, without decompressing it.
pub fn read_content_length(mut bytes: &[u8]) -> Result<usize, DecodeError> {
    read_version(&mut bytes, "pack", FORMAT_VERSION)?;
    chunks::sum_content_lengths(bytes)
}

pub(crate) fn read_version(
    input: &mut &[u8],
    format: &'static str,
    expected: u8,
) -> Result<(), DecodeError> {
    match read_byte(input)? {
        version if version == expected => Ok(()),
        version => Err(DecodeError::UnsupportedVersion {
            format,
            version: version.into(),
        }),
    }
}
