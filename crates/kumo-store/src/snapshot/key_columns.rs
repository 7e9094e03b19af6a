//! Stores the key suffixes of a chunk as one column per byte offset in the key.
//!
//! Names with a fixed layout, such as UUIDs, then cost their entropy: each column has few distinct bytes,
//! or only one. Names made of words compress better as they are. See `journal/views/snapshots.md`.

use std::ops::Range;

use kumo_log::{DecodeError, codec};

use super::rows::{SHARED_LENGTHS, SUFFIX_LENGTHS, SUFFIXES};

/// The last column also has the bytes at all later offsets.
pub(super) const KEY_COLUMN_COUNT: usize = 48;

/// Splits the suffix column of the row chunk `columns`.
pub(super) fn split_suffixes(columns: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, DecodeError> {
    let mut key_columns = vec![Vec::new(); KEY_COLUMN_COUNT];
    let mut suffixes = &columns[SUFFIXES][..];
    visit_suffixes(columns, |indexes, rest_length| {
        let bytes = codec::read_bytes(&mut suffixes, indexes.len() as u64)?;
        for (column, byte) in key_columns[indexes].iter_mut().zip(bytes) {
            column.push(*byte);
        }
        let rest = codec::read_bytes(&mut suffixes, rest_length)?;
        key_columns[KEY_COLUMN_COUNT - 1].extend_from_slice(rest);
        Ok(())
    })?;
    match suffixes.is_empty() {
        true => Ok(key_columns),
        false => Err(DecodeError::Invalid("length of the suffix column")),
    }
}

/// Reverses [`split_suffixes`].
pub(super) fn join_suffixes(
    columns: &[Vec<u8>],
    key_columns: &[Vec<u8>],
) -> Result<Vec<u8>, DecodeError> {
    let mut suffixes = Vec::with_capacity(key_columns.iter().map(Vec::len).sum());
    let mut inputs: Vec<&[u8]> = key_columns.iter().map(Vec::as_slice).collect();
    visit_suffixes(columns, |indexes, rest_length| {
        for input in &mut inputs[indexes] {
            suffixes.push(codec::read_byte(input)?);
        }
        let rest = codec::read_bytes(&mut inputs[KEY_COLUMN_COUNT - 1], rest_length)?;
        suffixes.extend_from_slice(rest);
        Ok(())
    })?;
    match inputs.iter().all(|input| input.is_empty()) {
        true => Ok(suffixes),
        false => Err(DecodeError::Invalid("length of a key column")),
    }
}

/// Calls `visit` for each row, with the key columns that have one byte of its suffix, and the number of
/// further bytes in the last column.
fn visit_suffixes(
    columns: &[Vec<u8>],
    mut visit: impl FnMut(Range<usize>, u64) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    let [mut shared_lengths, mut suffix_lengths] =
        [SHARED_LENGTHS, SUFFIX_LENGTHS].map(|index| &columns[index][..]);
    let limit_index = |offset: u64| offset.min(KEY_COLUMN_COUNT as u64 - 1) as usize;
    while !shared_lengths.is_empty() {
        let offset = codec::read_varint(&mut shared_lengths)?;
        let length = codec::read_varint(&mut suffix_lengths)?;
        let indexes = limit_index(offset)..limit_index(offset.saturating_add(length));
        visit(indexes.clone(), length - indexes.len() as u64)?;
    }
    Ok(())
}
