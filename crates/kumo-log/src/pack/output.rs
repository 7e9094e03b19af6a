//! A buffer of known final size that is written in constant-length blocks.
//!
//! A short value is copied as a whole block, and the next value overwrites the excess. That avoids a
//! call to `memcpy` and a branch on the length for each field.

use crate::DecodeError;

/// The longest constant-length copy, and the padding that a buffer needs after its content.
pub(super) const BLOCK_BYTES: usize = 48;

pub(super) struct Output<'a> {
    /// Includes [`BLOCK_BYTES`] of padding.
    pub buffer: &'a mut [u8],
    pub length: usize,
}

impl Output<'_> {
    /// Appends the first `length` bytes of `block`.
    #[inline(always)]
    pub fn write_block<const N: usize>(
        &mut self,
        block: &[u8; N],
        length: usize,
    ) -> Result<(), DecodeError> {
        *self
            .get_unwritten()
            .first_chunk_mut()
            .ok_or_else(report_overflow)? = *block;
        self.length += length;
        Ok(())
    }

    #[inline(always)]
    pub fn write_slice(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let destination = self.get_unwritten().get_mut(..bytes.len());
        destination
            .ok_or_else(report_overflow)?
            .copy_from_slice(bytes);
        self.length += bytes.len();
        Ok(())
    }

    #[inline(always)]
    pub fn write_byte(&mut self, byte: u8) -> Result<(), DecodeError> {
        self.write_block(&[byte], 1)
    }

    /// Writes the same bytes as [`write_varint`](crate::codec::write_varint).
    #[inline(always)]
    pub fn write_varint(&mut self, mut value: u64) -> Result<(), DecodeError> {
        if value < 0x80 {
            return self.write_byte(value as u8);
        }
        while value >> 56 != 0 {
            self.write_byte(value as u8 | 0x80)?;
            value >>= 7;
        }
        // Spread 56 bits over 8 bytes, 7 in each.
        let halves = value & 0x0fff_ffff | (value >> 28) << 32;
        let quarters = halves & 0x0000_3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
        let groups = quarters & 0x007f_007f_007f_007f | (quarters & 0x3f80_3f80_3f80_3f80) << 1;
        let last_index = (groups | 1).ilog2() / 8;
        let continuation_bits = 0x8080_8080_8080_8080 & ((1 << (8 * last_index)) - 1);
        self.write_block(
            &(groups | continuation_bits).to_le_bytes(),
            last_index as usize + 1,
        )
    }

    #[inline(always)]
    fn get_unwritten(&mut self) -> &mut [u8] {
        self.buffer.get_mut(self.length..).unwrap_or_default()
    }
}

fn report_overflow() -> DecodeError {
    DecodeError::Invalid("body length")
}
