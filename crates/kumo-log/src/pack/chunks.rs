//! Compression of a pack's content as a sequence of chunks.
//!
//! Each large column is a chunk of its own, so that it gets its own Huffman table. The decoder only
//! concatenates chunks; where they end and how they are compressed is the encoder's choice.

use std::borrow::Cow;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use super::MAX_PACK_BYTES;
use crate::{
    DecodeError,
    codec::{check_limit, read_bytes, read_varint, write_varint},
};

/// Entry bytes, plus up to 29 bytes per slice and 3 per entry of the row layout.
const MAX_CONTENT_BYTES: usize = MAX_PACK_BYTES + (5 << 20);
/// Smaller sections share a chunk with their neighbours: a Huffman table costs more than it saves.
const MIN_SECTION_BYTES: usize = 384;
/// Smaller chunks are stored as they are.
const MIN_COMPRESSED_BYTES: usize = 96;
/// Smaller content is never compressed, so that it needs no zstd context.
const MIN_CONTENT_BYTES: usize = 320;

/// What a section is expected to contain.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Compression {
    /// Random bytes.
    None,
    /// Independent symbols, or long runs. Short matches are accidents and cost more than they save.
    Entropy,
    /// Repeated substrings.
    Text,
}

/// Uncompressed bytes, divided into sections.
#[derive(Default)]
pub(crate) struct Content {
    pub bytes: Vec<u8>,
    sections: Vec<(usize, Compression)>,
}

impl Content {
    /// Ends the current section at the end of `bytes`.
    pub(super) fn end_section(&mut self, compression: Compression) {
        self.sections.push((self.bytes.len(), compression));
    }

    /// Appends a length-prefixed stream as one section.
    pub(super) fn write_stream(&mut self, stream: &[u8], compression: Compression) {
        write_varint(&mut self.bytes, stream.len() as u64);
        self.bytes.extend_from_slice(stream);
        self.end_section(compression);
    }

    /// Removes everything after the first `length` bytes.
    pub(super) fn truncate(&mut self, length: usize) {
        self.bytes.truncate(length);
        self.sections.retain(|(end, _)| *end <= length);
    }

    /// Appends the chunks to `output`.
    pub fn compress_chunks(&self, output: &mut Vec<u8>) {
        if self.bytes.len() < MIN_CONTENT_BYTES {
            return write_chunk(output, &self.bytes, None);
        }
        let mut compressor = Compressor::default();
        let mut write = |bytes: &[u8], compression| {
            let compressed = compress_section(&mut compressor, bytes, compression);
            write_chunk(output, bytes, compressed.as_deref());
        };
        let (mut pending_start, mut start) = (0, 0);
        for &(end, compression) in &self.sections {
            if end - start >= MIN_SECTION_BYTES {
                write(&self.bytes[pending_start..start], Compression::Text);
                write(&self.bytes[start..end], compression);
                pending_start = end;
            }
            start = end;
        }
        write(&self.bytes[pending_start..], Compression::Text);
    }
}

/// Returns `None` where the bytes are better stored as they are, which is also valid if zstd fails.
fn compress_section(
    compressor: &mut Compressor<'_>,
    bytes: &[u8],
    compression: Compression,
) -> Option<Vec<u8>> {
    // A parameter of 0 selects the level's default.
    let (level, min_match, hash_log) = match compression {
        _ if bytes.len() < MIN_COMPRESSED_BYTES => return None,
        Compression::None => return None,
        Compression::Entropy => (1, 7, 6),
        Compression::Text => (3, 0, 0),
    };
    for parameter in [
        CParameter::CompressionLevel(level),
        CParameter::MinMatch(min_match),
        CParameter::HashLog(hash_log),
        CParameter::ContentSizeFlag(false),
    ] {
        compressor.set_parameter(parameter).ok()?;
    }
    let compressed = compressor.compress(bytes).ok()?;
    (compressed.len() < bytes.len()).then_some(compressed)
}

fn write_chunk(output: &mut Vec<u8>, bytes: &[u8], compressed: Option<&[u8]>) {
    if bytes.is_empty() {
        return;
    }
    let header = (bytes.len() as u64) << 1 | u64::from(compressed.is_some());
    write_varint(output, header);
    if let Some(compressed) = compressed {
        write_varint(output, compressed.len() as u64);
    }
    output.extend_from_slice(compressed.unwrap_or(bytes));
}

struct Chunk<'a> {
    content_length: usize,
    is_compressed: bool,
    bytes: &'a [u8],
}

fn read_chunk<'a>(input: &mut &'a [u8]) -> Result<Chunk<'a>, DecodeError> {
    let header = read_varint(input)?;
    let (length, is_compressed) = (header >> 1, header & 1 == 1);
    let stored_length = if is_compressed {
        read_varint(input)?
    } else {
        length
    };
    // The encoder never expands a chunk, so the size of an accepted pack is bounded by its content's.
    if length == 0 || stored_length > length {
        return Err(DecodeError::Invalid("chunk length"));
    }
    Ok(Chunk {
        content_length: check_limit("chunk_bytes", length, MAX_CONTENT_BYTES)?,
        is_compressed,
        bytes: read_bytes(input, stored_length)?,
    })
}

/// Returns the decompressed size of the chunks that fill `input`.
pub(super) fn sum_content_lengths(mut input: &[u8]) -> Result<usize, DecodeError> {
    let mut total_length = 0;
    while !input.is_empty() {
        let length = total_length + read_chunk(&mut input)?.content_length;
        total_length = check_limit("content_bytes", length as u64, MAX_CONTENT_BYTES)?;
    }
    Ok(total_length)
}

/// Returns the content of the chunks that fill `input`.
pub(crate) fn decompress_chunks(mut input: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let total_length = sum_content_lengths(input)?;
    if let Ok(chunk) = read_chunk(&mut { input })
        && chunk.content_length == total_length
        && !chunk.is_compressed
    {
        return Ok(Cow::Borrowed(chunk.bytes));
    }
    let mut content = vec![0; total_length];
    let mut unwritten = &mut content[..];
    let mut decompressor = Decompressor::default();
    while !input.is_empty() {
        let chunk = read_chunk(&mut input)?;
        let output;
        (output, unwritten) = unwritten.split_at_mut(chunk.content_length);
        if !chunk.is_compressed {
            output.copy_from_slice(chunk.bytes);
        } else if decompressor.decompress_to_buffer(chunk.bytes, output).ok() != Some(output.len())
        {
            return Err(DecodeError::Invalid("compressed chunk"));
        }
    }
    Ok(Cow::Owned(content))
}

/// Reads a stream that [`Content::write_stream`] wrote.
pub(super) fn read_stream<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = read_varint(input)?;
    read_bytes(input, length)
}
