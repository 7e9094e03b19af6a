//! A range coder for symbols of any alphabet.

use kumo_log::DecodeError;

/// The coder moves this many bits at a time, and its range never has fewer.
const WORD_BITS: u32 = 32;
const WORD_BYTES: usize = WORD_BITS as usize / 8;
/// The greatest total of the frequencies of one symbol is 2 to this power.
pub const MAX_TOTAL_BITS: u32 = 26;

/// Encodes or decodes one message.
#[derive(Default)]
pub struct RangeCoder {
    /// An encoder's lower bound, or the distance of a decoder's input from it.
    low: u64,
    range: u64,
    /// The part of `range` for each count of the symbol in progress.
    unit: u64,
    bytes: Vec<u8>,
    read_count: usize,
    is_decoder: bool,
}

impl RangeCoder {
    pub fn start_encoding() -> Self {
        Self {
            range: u64::MAX,
            ..Self::default()
        }
    }

    pub fn start_decoding(bytes: &[u8]) -> Self {
        let mut coder = Self {
            bytes: bytes.to_vec(),
            is_decoder: true,
            ..Self::start_encoding()
        };
        (0..2).for_each(|_| coder.read_word());
        coder
    }

    #[inline(always)]
    pub fn is_encoder(&self) -> bool {
        !self.is_decoder
    }

    /// Starts a symbol whose frequencies sum to `total`. A decoder returns a count within that symbol's interval.
    #[inline(always)]
    pub fn start_symbol(&mut self, total: u32) -> Option<u32> {
        self.unit = self.range / u64::from(total);
        (self.is_decoder).then(|| (self.low / self.unit).min(u64::from(total - 1)) as u32)
    }

    /// Ends the symbol, whose interval is `start..end`.
    #[inline(always)]
    pub fn finish_symbol(&mut self, start: u32, end: u32) {
        let offset = self.unit * u64::from(start);
        self.range = self.unit * u64::from(end - start);
        match self.is_decoder {
            true => self.low -= offset,
            false => self.raise_low(offset),
        }
        if self.range >> WORD_BITS == 0 {
            self.range <<= WORD_BITS;
            match self.is_decoder {
                true => self.read_word(),
                false => self.write_word(),
            }
        }
    }

    /// Codes `value`, which is uniform in `0..count`.
    #[inline(always)]
    pub fn code_uniform(&mut self, value: u32, count: u32) -> u32 {
        let value = self.start_symbol(count).unwrap_or(value);
        self.finish_symbol(value, value + 1);
        value
    }

    /// Codes the lowest `bit_count` bits of `value`, which are incompressible.
    #[inline(always)]
    pub fn code_bits(&mut self, value: u64, bit_count: u32) -> u64 {
        let (mut result, mut shift) = (0, 0);
        while shift < bit_count {
            let width = (bit_count - shift).min(MAX_TOTAL_BITS);
            let part = (value >> shift) as u32 & ((1 << width) - 1);
            result |= u64::from(self.code_uniform(part, 1 << width)) << shift;
            shift += width;
        }
        result
    }

    /// Returns the number of bytes that an encoder has written since the last call.
    pub fn take_new_byte_count(&mut self) -> usize {
        self.bytes.len() - std::mem::replace(&mut self.read_count, self.bytes.len())
    }

    pub fn finish_encoding(&mut self) -> Vec<u8> {
        self.raise_low((1 << WORD_BITS) - 1);
        self.write_word();
        std::mem::take(&mut self.bytes)
    }

    /// Fails if a decoder has read beyond the end of its message, which omits its last word.
    #[inline(always)]
    pub fn check_input(&self) -> Result<(), DecodeError> {
        match self.read_count > self.bytes.len() + WORD_BYTES {
            true => Err(DecodeError::Truncated),
            false => Ok(()),
        }
    }

    pub fn finish_decoding(&mut self) -> Result<(), DecodeError> {
        self.check_input()?;
        match self.read_count == std::mem::take(&mut self.bytes).len() + WORD_BYTES {
            true => Ok(()),
            false => Err(DecodeError::Invalid("bytes after the end of a piece")),
        }
    }

    #[inline(always)]
    fn raise_low(&mut self, offset: u64) {
        let has_carry;
        (self.low, has_carry) = self.low.overflowing_add(offset);
        if has_carry {
            for byte in self.bytes.iter_mut().rev() {
                *byte = byte.wrapping_add(1);
                if *byte != 0 {
                    break;
                }
            }
        }
    }

    #[inline(always)]
    fn write_word(&mut self) {
        (self.bytes).extend_from_slice(&((self.low >> WORD_BITS) as u32).to_be_bytes());
        self.low <<= WORD_BITS;
    }

    #[inline(always)]
    fn read_word(&mut self) {
        let word = (self.bytes.get(self.read_count..)).and_then(<[u8]>::first_chunk);
        self.low = self.low << WORD_BITS | word.map_or(0, |word| u32::from_be_bytes(*word)) as u64;
        self.read_count += WORD_BYTES;
    }
}
