//! Reads a column of either type as encoded fields.
//!
//! Each column is decoded ahead in groups, so assembling an entry only copies bytes, and does not branch on
//! the type, the code or the length of a field.

use std::ops::Range;

use prefetch_index::prefetch_index;

use super::integers::IntegerReader;
use super::output::{BLOCK_BYTES, Output};
use super::values::ValueReader;
use crate::DecodeError;

/// A tag and the longest varint.
const MAX_INTEGER_FIELD_BYTES: usize = 11;

pub(super) struct FieldReader<'a> {
    /// The decoded group, as ranges of `bytes`.
    ranges: Vec<Range<u32>>,
    next_index: usize,
    /// A dictionary, or a group of integer fields. It ends with [`BLOCK_BYTES`] of padding.
    bytes: Vec<u8>,
    source: Source<'a>,
}

enum Source<'a> {
    Integers(u8, IntegerReader<'a>),
    Values(ValueReader<'a>),
}

impl<'a> FieldReader<'a> {
    pub fn parse_integers(input: &mut &'a [u8], tag: u8) -> Result<Self, DecodeError> {
        Ok(Self::new(
            Source::Integers(tag, IntegerReader::parse(input)?),
            Vec::new(),
        ))
    }

    /// See [`ValueReader::parse`].
    pub fn parse_values(
        input: &mut &'a [u8],
        tag: Option<u8>,
        byte_budget: &mut usize,
    ) -> Result<Self, DecodeError> {
        let (reader, mut dictionary) = ValueReader::parse(input, tag, byte_budget)?;
        dictionary.extend_from_slice(&[0; BLOCK_BYTES]);
        Ok(Self::new(Source::Values(reader), dictionary))
    }

    #[inline(always)]
    pub fn read(&mut self) -> Result<&[u8], DecodeError> {
        let range = self.read_range()?;
        Ok(&self.bytes[range])
    }

    /// Appends the next value to `output`.
    #[inline(always)]
    pub fn copy_next(&mut self, output: &mut Output<'_>) -> Result<(), DecodeError> {
        let Range { start, end } = self.read_range()?;
        match self.bytes[start..].first_chunk::<BLOCK_BYTES>() {
            Some(block) if end - start <= BLOCK_BYTES => output.write_block(block, end - start),
            _ => output.write_slice(&self.bytes[start..end]),
        }
    }

    fn new(source: Source<'a>, bytes: Vec<u8>) -> Self {
        Self {
            ranges: Vec::new(),
            next_index: 0,
            bytes,
            source,
        }
    }

    #[inline(always)]
    fn read_range(&mut self) -> Result<Range<usize>, DecodeError> {
        if self.next_index >= self.ranges.len() {
            self.read_group()?;
        }
        let Range { start, end } = self.ranges[self.next_index];
        self.next_index += 1;
        Ok(start as usize..end as usize)
    }

    #[cold]
    fn read_group(&mut self) -> Result<(), DecodeError> {
        self.ranges.clear();
        self.next_index = 0;
        match &mut self.source {
            Source::Values(reader) => {
                reader.read_group(&mut self.ranges)?;
                for range in &self.ranges {
                    prefetch_index(&self.bytes, range.start as usize);
                    prefetch_index(&self.bytes, range.start as usize + BLOCK_BYTES - 1);
                }
            }
            Source::Integers(tag, reader) => {
                let values = reader.read_group()?;
                self.bytes
                    .resize(values.len() * MAX_INTEGER_FIELD_BYTES + BLOCK_BYTES, 0);
                let mut output = Output {
                    buffer: &mut self.bytes,
                    length: 0,
                };
                self.ranges.resize(values.len(), 0..0);
                for (range, &value) in self.ranges.iter_mut().zip(&*values) {
                    let start = output.length as u32;
                    output.write_byte(*tag)?;
                    output.write_varint(value)?;
                    *range = start..output.length as u32;
                }
            }
        }
        Ok(())
    }
}
