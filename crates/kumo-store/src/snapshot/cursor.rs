//! Reads the rows of a chunk one at a time.

use kumo_log::{DecodeError, codec};

use super::{
    Chunk,
    rows::{
        COLUMN_COUNT, FIRST_SHORT_VALUE_COLUMN, LONG_VALUES, MAX_SHORT_VALUE_BYTES, SHARED_LENGTHS,
        SUFFIX_LENGTHS, SUFFIXES, VALUE_LENGTHS,
    },
};

/// The last row that was read from a chunk, and the read offset in each column.
#[derive(Debug, Default)]
struct RowReader {
    offsets: [usize; COLUMN_COUNT],
    key: Vec<u8>,
    value: Vec<u8>,
}

impl RowReader {
    /// Reads the next row of `chunk`. Returns false at its end.
    #[inline]
    fn read_row(&mut self, chunk: &Chunk) -> Result<bool, DecodeError> {
        let columns: &[Vec<u8>; COLUMN_COUNT] = (chunk.columns[..].try_into())
            .map_err(|_| DecodeError::Invalid("column count of a row chunk"))?;
        let mut inputs: [&[u8]; COLUMN_COUNT] =
            std::array::from_fn(|index| &columns[index][self.offsets[index]..]);
        if inputs[SHARED_LENGTHS].is_empty() {
            return Ok(false);
        }
        let shared_length = codec::read_varint(&mut inputs[SHARED_LENGTHS])?;
        let shared_length = codec::check_limit("shared_length", shared_length, self.key.len())?;
        let suffix_length = codec::read_varint(&mut inputs[SUFFIX_LENGTHS])?;
        self.key.truncate(shared_length);
        (self.key).extend_from_slice(codec::read_bytes(&mut inputs[SUFFIXES], suffix_length)?);
        let value_length = codec::read_varint(&mut inputs[VALUE_LENGTHS])?;
        self.value.clear();
        if value_length > MAX_SHORT_VALUE_BYTES as u64 {
            let value = codec::read_bytes(&mut inputs[LONG_VALUES], value_length)?;
            self.value.extend_from_slice(value);
        } else {
            for input in &mut inputs[FIRST_SHORT_VALUE_COLUMN..][..value_length as usize] {
                self.value.push(codec::read_byte(input)?);
            }
        }
        self.offsets = std::array::from_fn(|index| columns[index].len() - inputs[index].len());
        Ok(true)
    }
}

impl Chunk {
    /// Passes each key and value of a chunk from [`RowChunker`](super::RowChunker) to `visit`.
    pub fn visit_rows<E: From<DecodeError>>(
        &self,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut reader = RowReader::default();
        while reader.read_row(self)? {
            visit(&reader.key, &reader.value)?;
        }
        Ok(())
    }
}

/// A position among the rows of a chunk.
#[derive(Debug)]
pub struct RowCursor {
    chunk: Chunk,
    reader: RowReader,
    row_index: u32,
    has_row: bool,
}

impl RowCursor {
    /// Starts at the first row of `chunk`.
    pub fn new(chunk: Chunk) -> Result<Self, DecodeError> {
        let mut reader = RowReader::default();
        Ok(Self {
            has_row: reader.read_row(&chunk)?,
            chunk,
            reader,
            row_index: 0,
        })
    }

    /// The key and value at the position, unless it is the chunk's end.
    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        (self.has_row).then_some((&self.reader.key, &self.reader.value))
    }

    /// The number of rows before the position.
    pub fn row_index(&self) -> u32 {
        self.row_index
    }

    /// Moves past the current row. Fails at the chunk's end.
    pub fn skip_row(&mut self) -> Result<(), DecodeError> {
        if !self.has_row {
            return Err(DecodeError::Invalid("row_index beyond the end of a chunk"));
        }
        self.has_row = self.reader.read_row(&self.chunk)?;
        self.row_index += 1;
        Ok(())
    }

    /// Moves forward to `row_index`, unless the position is there or later.
    pub fn skip_to_row(&mut self, row_index: u32) -> Result<(), DecodeError> {
        (self.row_index..row_index).try_for_each(|_| self.skip_row())
    }
}
