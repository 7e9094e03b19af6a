//! Stores the long values of a chunk as one column per varint and byte of it.
//!
//! A row of counters and a time then costs about the entropy of each. Any bytes survive the split, but text
//! compresses better as it is. See `journal/rules-5-bytes.md`.

use kumo_log::{DecodeError, codec};

use super::rows::{LONG_VALUES, MAX_SHORT_VALUE_BYTES, VALUE_LENGTHS};

/// Later varints, and later bytes of one, share the last column.
const INTEGER_COUNT: usize = 10;
const BYTES_PER_INTEGER: usize = 5;
pub(super) const VALUE_COLUMN_COUNT: usize = INTEGER_COUNT * BYTES_PER_INTEGER;

/// Splits the long values of the row chunk `columns`.
pub(super) fn split_values(columns: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, DecodeError> {
    let (mut value_columns, mut values) = (
        vec![Vec::new(); VALUE_COLUMN_COUNT],
        &columns[LONG_VALUES][..],
    );
    visit_bytes(columns, |index| {
        codec::read_byte(&mut values).inspect(|&byte| value_columns[index].push(byte))
    })?;
    match values.is_empty() {
        true => Ok(value_columns),
        false => Err(DecodeError::Invalid("length of the long value column")),
    }
}

/// Reverses [`split_values`].
pub(super) fn join_values(
    columns: &[Vec<u8>],
    value_columns: &[Vec<u8>],
) -> Result<Vec<u8>, DecodeError> {
    let mut values = Vec::with_capacity(value_columns.iter().map(Vec::len).sum());
    let mut inputs: Vec<&[u8]> = value_columns.iter().map(Vec::as_slice).collect();
    visit_bytes(columns, |index| {
        codec::read_byte(&mut inputs[index]).inspect(|&byte| values.push(byte))
    })?;
    match inputs.iter().all(|input| input.is_empty()) {
        true => Ok(values),
        false => Err(DecodeError::Invalid("length of a value column")),
    }
}

/// Calls `move_byte` with the column of each byte of each long value. It returns that byte.
fn visit_bytes(
    columns: &[Vec<u8>],
    mut move_byte: impl FnMut(usize) -> Result<u8, DecodeError>,
) -> Result<(), DecodeError> {
    let mut lengths = &columns[VALUE_LENGTHS][..];
    while !lengths.is_empty() {
        let length = codec::read_varint(&mut lengths)?;
        if length <= MAX_SHORT_VALUE_BYTES as u64 {
            continue;
        }
        let (mut integer_index, mut byte_index) = (0, 0);
        for _ in 0..length {
            (integer_index, byte_index) =
                match move_byte(integer_index * BYTES_PER_INTEGER + byte_index)? {
                    ..0x80 => ((integer_index + 1).min(INTEGER_COUNT - 1), 0),
                    _ => (integer_index, (byte_index + 1).min(BYTES_PER_INTEGER - 1)),
                };
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::snapshot::{Chunk, RowChunker};

    #[test]
    fn rows_of_integers_are_smaller_than_their_unsplit_values_and_round_trip() {
        let (mut chunker, mut row_count) = (RowChunker::default(), 0_u16);
        let encode_value = |index: u16| {
            let hash = xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes());
            match index {
                7 => vec![0xff; 20],
                _ => kumo_log::codec::encode(&(
                    hash % 1024,
                    (hash >> 10) % 4,
                    3_u64,
                    (1 << 30) + (hash >> 12) % 4096,
                    1_u64,
                )),
            }
        };
        while row_count < 4_000
            && chunker.push_row(
                &[b"s", &row_count.to_be_bytes()[..]].concat(),
                &encode_value(row_count),
            )
        {
            row_count += 1;
        }
        let chunk = chunker.finish_chunk().unwrap();
        let bytes = chunk.compress();
        let unsplit = zstd::bulk::compress(&chunk.columns[super::LONG_VALUES], 4).unwrap();
        assert!(bytes.len() < unsplit.len(), "{} bytes", bytes.len());
        assert_eq!(Chunk::decompress(&bytes, &chunk.compute_hash()), Ok(chunk));
    }
}
