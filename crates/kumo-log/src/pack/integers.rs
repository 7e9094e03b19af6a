//! A column of integers, as varints whose first, second and later bytes are in separate streams.
//!
//! The three streams have different distributions, so one Huffman table for each comes close to the
//! entropy of the integers.

use super::chunks::{Compression, Content, read_stream};
use crate::{
    DecodeError,
    codec::{decode_zigzag, encode_zigzag, read_bytes, read_varint, write_varint},
};

/// The groups of all columns of a pack fit in the first-level cache.
const GROUP_LENGTH: usize = 128;

#[derive(Default)]
pub(super) struct IntegerWriter {
    streams: [Vec<u8>; 3],
}

impl IntegerWriter {
    #[inline]
    pub fn push(&mut self, value: u64) {
        let [first, second, rest] = &mut self.streams;
        if value < 1 << 7 {
            return first.push(value as u8);
        }
        first.push(value as u8 | 0x80);
        if value < 1 << 14 {
            return second.push((value >> 7) as u8);
        }
        second.push((value >> 7) as u8 | 0x80);
        write_varint(rest, value >> 14);
    }

    /// Appends the difference between `value` and `previous`, and sets `previous` to `value`.
    #[inline]
    pub fn push_delta(&mut self, previous: &mut u64, value: u64) {
        self.push(encode_zigzag(value.wrapping_sub(*previous) as i64));
        *previous = value;
    }

    /// Appends the streams up to the first empty one.
    pub fn finish(&self, content: &mut Content) {
        for stream in &self.streams {
            content.write_stream(stream, Compression::Entropy);
            if stream.is_empty() {
                break;
            }
        }
    }
}

/// Decodes a column in groups, by a loop that does not branch on the length of each integer.
pub(super) struct IntegerReader<'a> {
    streams: [&'a [u8]; 3],
    group: Vec<u64>,
    next_index: usize,
}

impl<'a> IntegerReader<'a> {
    pub fn parse(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let mut streams = [&[][..]; 3];
        for stream in &mut streams {
            *stream = read_stream(input)?;
            if stream.is_empty() {
                break;
            }
        }
        Ok(Self {
            streams,
            group: Vec::new(),
            next_index: 0,
        })
    }

    #[inline(always)]
    pub fn read(&mut self) -> Result<u64, DecodeError> {
        let value = match self.group.get(self.next_index) {
            Some(&value) => value,
            None => self.read_group()?[0],
        };
        self.next_index += 1;
        Ok(value)
    }

    /// Adds the next difference to `previous`, and returns the sum.
    #[inline(always)]
    pub fn read_delta(&mut self, previous: &mut u64) -> Result<u64, DecodeError> {
        *previous = previous.wrapping_add_signed(decode_zigzag(self.read()?));
        Ok(*previous)
    }

    /// Decodes the next 1 to [`GROUP_LENGTH`] integers.
    #[inline(never)]
    pub fn read_group(&mut self) -> Result<&mut [u64], DecodeError> {
        let [first, second, rest] = &mut self.streams;
        let first_bytes = read_bytes(first, first.len().clamp(1, GROUP_LENGTH) as u64)?;
        self.next_index = 0;
        self.group.clear();
        self.group
            .extend(first_bytes.iter().map(|&byte| u64::from(byte)));
        if first_bytes.is_ascii() {
            return Ok(&mut self.group);
        }
        // Past the end of a stream these read zeros, and the offsets are checked afterwards.
        let read_if = |stream: &[u8], offset: &mut usize, previous: u64| {
            let byte = u64::from(*stream.get(*offset).unwrap_or(&0));
            *offset += (previous >> 7) as usize;
            byte & (previous >> 7).wrapping_neg()
        };
        let (mut second_offset, mut rest_offset) = (0, 0);
        for value in &mut self.group {
            let middle = read_if(second, &mut second_offset, *value);
            let mut high = read_if(rest, &mut rest_offset, middle);
            if high >= 0x80 {
                let mut input = &rest[rest_offset - 1..];
                high = read_varint(&mut input)?;
                rest_offset = rest.len() - input.len();
            }
            *value = *value & 0x7f | (middle & 0x7f) << 7 | high << 14;
        }
        read_bytes(second, second_offset as u64)?;
        read_bytes(rest, rest_offset as u64)?;
        Ok(&mut self.group)
    }
}
