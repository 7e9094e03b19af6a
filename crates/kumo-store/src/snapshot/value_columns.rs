//! Stores the long values of a chunk as one column per varint and byte of it.
//!
//! A row of counters and a time then costs about the entropy of each. Any bytes survive the split, but text
//! compresses better as it is. See `journal/ledger/rules-5-bytes.md`.

use kumo_log::{DecodeError, codec};

use super::rows::{LONG_VALUES, MAX_SHORT_VALUE_BYTES, VALUE_LENGTHS};

/// Later varints, and later bytes of one, share the last column.
const INTEGER_COUNT: usize = 13;
const BYTES_PER_INTEGER: usize = 5;
/// Each varint also has a column of **references**, which is empty unless it often repeats long values. A
/// reference is 0 before a new value's bytes, and otherwise the number of an earlier value.
const COLUMNS_PER_INTEGER: usize = BYTES_PER_INTEGER + 1;
pub(super) const VALUE_COLUMN_COUNT: usize = INTEGER_COUNT * COLUMNS_PER_INTEGER;
const MAX_DICTIONARY_LENGTH: usize = u8::MAX as usize;
/// Shorter values compress as well without references.
const MIN_REFERENCED_BYTES: usize = 3;

/// Splits the long values of the row chunk `columns`.
pub(super) fn split_values(columns: &[Vec<u8>]) -> Result<Vec<Vec<u8>>, DecodeError> {
    let mut max_lengths = [0; INTEGER_COUNT];
    read_integers(columns, |index, integer| {
        max_lengths[index] = max_lengths[index].max(integer.len())
    })?;
    let mut writers = max_lengths.map(IntegerWriter::new);
    read_integers(columns, |index, integer| {
        writers[index].push_integer(integer)
    })?;
    Ok((writers.into_iter().flat_map(IntegerWriter::finish_columns)).collect())
}

/// Calls `visit` with the index and the bytes of each varint of each long value.
#[inline(always)]
fn read_integers(
    columns: &[Vec<u8>],
    mut visit: impl FnMut(usize, &[u8]),
) -> Result<(), DecodeError> {
    let mut values = &columns[LONG_VALUES][..];
    visit_integers(columns, |index, max_length| {
        let length = values
            .iter()
            .take(max_length)
            .position(|&byte| byte < 0x80)
            .map_or(max_length, |offset| offset + 1);
        visit(index, codec::read_bytes(&mut values, length as u64)?);
        Ok(length)
    })?;
    match values.is_empty() {
        true => Ok(()),
        false => Err(DecodeError::Invalid("length of the long value column")),
    }
}

/// Writes the columns of one varint, without references and, if its values are long enough, also with them.
#[derive(Default)]
struct IntegerWriter {
    plain_columns: [Vec<u8>; COLUMNS_PER_INTEGER],
    referenced_columns: [Vec<u8>; COLUMNS_PER_INTEGER],
    /// The reference of each value, whose key has its length and its bytes.
    dictionary: Option<hashbrown::HashMap<u64, u8>>,
}

impl IntegerWriter {
    fn new(max_length: usize) -> Self {
        let has_references = (MIN_REFERENCED_BYTES..=BYTES_PER_INTEGER).contains(&max_length);
        Self {
            dictionary: has_references.then(Default::default),
            ..Self::default()
        }
    }

    #[inline(always)]
    fn push_integer(&mut self, integer: &[u8]) {
        let push_bytes = |columns: &mut [Vec<u8>; COLUMNS_PER_INTEGER]| {
            for (byte_index, &byte) in integer.iter().enumerate() {
                columns[byte_index.min(BYTES_PER_INTEGER - 1)].push(byte);
            }
        };
        push_bytes(&mut self.plain_columns);
        let Some(dictionary) = &mut self.dictionary else {
            return;
        };
        let key = (integer.iter()).fold(integer.len() as u64, |key, &byte| {
            key << 8 | u64::from(byte)
        });
        let reference = dictionary.get(&key).copied().unwrap_or(0);
        self.referenced_columns[BYTES_PER_INTEGER].push(reference);
        if reference == 0 {
            push_bytes(&mut self.referenced_columns);
            if dictionary.len() < MAX_DICTIONARY_LENGTH {
                dictionary.insert(key, dictionary.len() as u8 + 1);
            }
        }
    }

    fn finish_columns(self) -> [Vec<u8>; COLUMNS_PER_INTEGER] {
        let references = &self.referenced_columns[BYTES_PER_INTEGER];
        let repetition_count = (references.iter().filter(|&&reference| reference != 0)).count();
        match self.dictionary.is_some() && 4 * repetition_count >= references.len() {
            true => self.referenced_columns,
            false => self.plain_columns,
        }
    }
}

/// Reverses [`split_values`].
pub(super) fn join_values(
    columns: &[Vec<u8>],
    value_columns: &[Vec<u8>],
) -> Result<Vec<u8>, DecodeError> {
    let mut readers = Vec::from_iter((value_columns.as_chunks().0.iter()).map(IntegerReader::new));
    let mut values = Vec::with_capacity(value_columns.iter().map(Vec::len).sum());
    visit_integers(
        columns,
        #[inline(always)]
        |index, max_length| readers[index].copy_integer(max_length, &mut values),
    )?;
    let mut inputs = readers.iter().flat_map(|reader| reader.inputs);
    match inputs.all(<[u8]>::is_empty) {
        true => Ok(values),
        false => Err(DecodeError::Invalid("length of a value column")),
    }
}

/// Reads the columns of one varint.
struct IntegerReader<'a> {
    inputs: [&'a [u8]; COLUMNS_PER_INTEGER],
    /// The first bytes and the length of each value that a reference can name. A copy of a fixed size needs no call.
    dictionary: Vec<([u8; 8], usize)>,
}

impl<'a> IntegerReader<'a> {
    fn new(columns: &'a [Vec<u8>; COLUMNS_PER_INTEGER]) -> Self {
        Self {
            inputs: columns.each_ref().map(Vec::as_slice),
            dictionary: Vec::new(),
        }
    }

    /// Appends the next varint to `values`, and returns its length of at most `max_length`.
    #[inline(always)]
    fn copy_integer(
        &mut self,
        max_length: usize,
        values: &mut Vec<u8>,
    ) -> Result<usize, DecodeError> {
        let start = values.len();
        if let Some(&reference @ 1..) = self.inputs[BYTES_PER_INTEGER].split_off_first() {
            let item = (self.dictionary.get(usize::from(reference) - 1))
                .filter(|(_, length)| *length <= max_length.min(BYTES_PER_INTEGER));
            let Some((bytes, length)) = item else {
                return Err(DecodeError::Invalid("reference in a value column"));
            };
            values.extend_from_slice(bytes);
            values.truncate(start + length);
            return Ok(*length);
        }
        for byte_index in 0..max_length {
            let byte = codec::read_byte(&mut self.inputs[byte_index.min(BYTES_PER_INTEGER - 1)])?;
            values.push(byte);
            if byte < 0x80 {
                break;
            }
        }
        let length = values.len() - start;
        if self.dictionary.len() < MAX_DICTIONARY_LENGTH {
            let bytes = std::array::from_fn(|index| *values.get(start + index).unwrap_or(&0));
            self.dictionary.push((bytes, length));
        }
        Ok(length)
    }
}

/// Calls `move_integer` with the index of each varint of each long value, and the remaining length of that value. It
/// returns the varint's length.
#[inline(always)]
fn visit_integers(
    columns: &[Vec<u8>],
    mut move_integer: impl FnMut(usize, usize) -> Result<usize, DecodeError>,
) -> Result<(), DecodeError> {
    let mut lengths = &columns[VALUE_LENGTHS][..];
    while !lengths.is_empty() {
        let (mut length, mut index) = (
            usize::try_from(codec::read_varint(&mut lengths)?).unwrap_or(usize::MAX),
            0,
        );
        if length <= MAX_SHORT_VALUE_BYTES {
            continue;
        }
        while length > 0 {
            length -= move_integer(index, length)?;
            index = (index + 1).min(INTEGER_COUNT - 1);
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
                    ((hash >> 24) % 8 + 1) * 0x0123_4567,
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
