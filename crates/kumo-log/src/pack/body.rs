//! The entries of a pack or a batch, in the row layout or the column layout.

use super::MAX_PACK_BYTES;
use super::chunks::{Compression, Content, read_stream};
use super::columns::{read_columns, write_columns};
use crate::work::{WorkKind, record_work};
use crate::{
    DecodeError, EntriesBuilder, Entry, LogId, Slice,
    codec::{check_limit, read_byte, read_varint, write_varint},
};

const ROW_LAYOUT: u8 = 0;
const COLUMN_LAYOUT: u8 = 1;
/// With fewer entries, the columns' lengths take more space than the columns save.
const MIN_COLUMN_ENTRIES: usize = 24;

/// A slice without its entries. The container stores it, and the body does not.
#[derive(Clone, Copy)]
pub(crate) struct SliceBounds {
    pub log: LogId,
    pub start: u64,
    pub entry_count: u64,
}

impl SliceBounds {
    pub fn new(log: LogId, start: u64, entry_count: u64) -> Result<Self, DecodeError> {
        start
            .checked_add(entry_count)
            .ok_or(DecodeError::Invalid("slice end"))?;
        Ok(Self {
            log,
            start,
            entry_count,
        })
    }
}

/// Appends the entries of `slices` to `content`. Panics if they exceed [`MAX_PACK_BYTES`].
pub(crate) fn encode_body(slices: &[Slice], content: &mut Content) {
    let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
    let byte_count: usize = slices.iter().map(|slice| slice.entries.byte_count()).sum();
    assert!(
        byte_count <= MAX_PACK_BYTES,
        "{byte_count} entry bytes exceed MAX_PACK_BYTES"
    );
    record_work(WorkKind::EncodedEntry, entry_count);
    write_varint(&mut content.bytes, byte_count as u64);
    let start = content.bytes.len();
    if entry_count >= MIN_COLUMN_ENTRIES {
        content.bytes.push(COLUMN_LAYOUT);
        write_columns(slices, content);
        // Falling back to rows bounds the size of any content by that of its rows.
        if content.bytes.len() - start <= byte_count + entry_count {
            return;
        }
        content.truncate(start);
    }
    content.bytes.reserve(1 + byte_count + 3 * entry_count);
    content.bytes.push(ROW_LAYOUT);
    for bytes in slices.iter().flat_map(|slice| slice.entries.iter_bytes()) {
        write_varint(&mut content.bytes, bytes.len() as u64);
        content.bytes.extend_from_slice(bytes);
    }
    content.end_section(Compression::Text);
}

/// Decodes the body that fills `input`, and divides its entries among `bounds`.
pub(crate) fn decode_body(
    mut input: &[u8],
    bounds: &[SliceBounds],
    max_entry_count: usize,
) -> Result<Vec<Slice>, DecodeError> {
    let input = &mut input;
    let entry_count = (bounds.iter()).fold(0, |sum, bounds| bounds.entry_count.saturating_add(sum));
    let entry_count = check_limit("entry_count", entry_count, max_entry_count)?;
    let byte_count = check_limit("entry_bytes", read_varint(input)?, MAX_PACK_BYTES)?;
    record_work(WorkKind::DecodedEntry, entry_count);
    let builder = match read_byte(input)? {
        ROW_LAYOUT => read_rows(input, entry_count, byte_count)?,
        COLUMN_LAYOUT => read_columns(input, bounds, entry_count, byte_count)?,
        _ => return Err(DecodeError::Invalid("layout")),
    };
    if !input.is_empty() || builder.byte_count() != byte_count {
        return Err(DecodeError::Invalid("body length"));
    }
    let (entries, mut end) = (builder.finish(), 0);
    let slices = bounds.iter().map(|bounds| {
        let start = end;
        end += bounds.entry_count as usize;
        Slice {
            log: bounds.log,
            start: bounds.start,
            entries: entries.slice(start..end),
        }
    });
    Ok(slices.collect())
}

fn read_rows(
    input: &mut &[u8],
    entry_count: usize,
    byte_count: usize,
) -> Result<EntriesBuilder, DecodeError> {
    let mut builder = EntriesBuilder::with_capacity(entry_count, byte_count.min(input.len()));
    for _ in 0..entry_count {
        let bytes = read_stream(input)?;
        Entry::parse(bytes)?;
        builder.push_with(|output| output.extend_from_slice(bytes));
    }
    Ok(builder)
}
