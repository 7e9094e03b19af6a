//! A column of integers, as varints whose first, second and later bytes are in separate streams.
//!
//! The three streams have different distributions, so one Huffman table for each comes close to the
//! entropy of the integers.

use super::chunks::{Compression, Content, read_stream};
use crate::{
    DecodeError,
    codec::{decode_zigzag, encode_zigzag, read_byte, read_varint, write_varint},
};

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

pub(super) struct IntegerReader<'a> {
    streams: [&'a [u8]; 3],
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
        Ok(Self { streams })
    }

    #[inline(always)]
    pub fn read(&mut self) -> Result<u64, DecodeError> {
        let [first, second, rest] = &mut self.streams;
        let low = u64::from(read_byte(first)?);
        if low < 0x80 {
            return Ok(low);
        }
        let middle = u64::from(read_byte(second)?);
        let high = if middle < 0x80 { 0 } else { read_varint(rest)? };
        Ok(low & 0x7f | (middle & 0x7f) << 7 | high << 14)
    }

    /// Adds the next difference to `previous`, and returns the sum.
    #[inline(always)]
    pub fn read_delta(&mut self, previous: &mut u64) -> Result<u64, DecodeError> {
        *previous = previous.wrapping_add_signed(decode_zigzag(self.read()?));
        Ok(*previous)
    }
}
