//! A binary arithmetic coder without carries.

use kumo_log::DecodeError;

use super::math::compute_logarithm;

/// The probability 1. A coded probability is between 1 and `CERTAINTY - 1`.
pub const CERTAINTY: u32 = 1 << 16;
/// The zero bytes that a decoder reads after the end of a valid message.
const PADDING_BYTES: usize = 7;

/// Encodes or decodes one message.
#[derive(Default)]
pub struct Coder {
    low: u64,
    high: u64,
    /// A decoder's current 8 input bytes.
    window: u64,
    bytes: Vec<u8>,
    read_count: usize,
    is_decoder: bool,
}

impl Coder {
    /// Starts a message after the bytes of `header`.
    pub fn start_encoding(header: Vec<u8>) -> Self {
        Self {
            high: u64::MAX,
            bytes: header,
            ..Self::default()
        }
    }

    pub fn start_decoding(bytes: &[u8]) -> Self {
        let mut coder = Self {
            is_decoder: true,
            ..Self::start_encoding(bytes.to_vec())
        };
        (0..8).for_each(|_| coder.read_byte());
        coder
    }

    #[inline(always)]
    pub fn is_encoder(&self) -> bool {
        !self.is_decoder
    }

    /// Codes `bit`, which is true with `probability`.
    #[inline(always)]
    pub fn code_bit(&mut self, bit: bool, probability: u32) -> bool {
        let middle = self.low + ((self.high - self.low) >> 16) * u64::from(probability);
        let bit = if self.is_decoder {
            self.window <= middle
        } else {
            bit
        };
        self.high = std::hint::select_unpredictable(bit, middle, self.high);
        self.low = std::hint::select_unpredictable(bit, self.low, middle + 1);
        while (self.low ^ self.high) >> 56 == 0 {
            match self.is_decoder {
                true => self.read_byte(),
                false => self.bytes.push((self.low >> 56) as u8),
            }
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
        bit
    }

    /// Codes `value`, which is uniform in `0..count`.
    pub fn code_uniform(&mut self, value: usize, count: usize) -> usize {
        let (mut start, mut end) = (0, count);
        while end - start > 1 {
            let middle = start.midpoint(end);
            let probability = match (end - start) % 2 {
                0 => u64::from(CERTAINTY / 2),
                _ => u64::from(CERTAINTY) * (end - middle) as u64 / (end - start) as u64,
            };
            match self.code_bit(value >= middle, probability as u32) {
                true => start = middle,
                false => end = middle,
            }
        }
        start
    }

    /// Returns the logarithm of the inverse probability of everything coded so far, plus a constant.
    pub fn measure_information(&self) -> i64 {
        let byte_count = if self.is_decoder {
            self.read_count
        } else {
            self.bytes.len()
        };
        byte_count as i64 * i64::from(compute_logarithm(256))
            - i64::from(compute_logarithm(self.high - self.low))
    }

    /// Returns the number of bytes that an encoder has written since the last call.
    pub fn take_new_byte_count(&mut self) -> usize {
        self.bytes.len() - std::mem::replace(&mut self.read_count, self.bytes.len())
    }

    /// Codes incompressible `bytes`.
    pub fn code_array<const N: usize>(&mut self, bytes: [u8; N]) -> [u8; N] {
        bytes.map(|byte| self.code_uniform(byte.into(), 256) as u8)
    }

    pub fn finish_encoding(&mut self) -> Vec<u8> {
        self.bytes.push((self.low >> 56) as u8 + 1);
        std::mem::take(&mut self.bytes)
    }

    /// Fails if a decoder has read beyond the end of its message.
    #[inline]
    pub fn check_input(&self) -> Result<(), DecodeError> {
        match self.read_count > self.bytes.len() + PADDING_BYTES {
            true => Err(DecodeError::Truncated),
            false => Ok(()),
        }
    }

    pub fn finish_decoding(&mut self) -> Result<(), DecodeError> {
        self.check_input()?;
        match self.read_count == std::mem::take(&mut self.bytes).len() + PADDING_BYTES {
            true => Ok(()),
            false => Err(DecodeError::Invalid(
                "bytes after the end of a compressed message",
            )),
        }
    }

    #[inline(always)]
    fn read_byte(&mut self) {
        let byte = self.bytes.get(self.read_count).copied().unwrap_or(0);
        self.window = self.window << 8 | u64::from(byte);
        self.read_count += 1;
    }
}
