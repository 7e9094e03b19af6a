//! Byte-level primitives: canonical varints for entries, and postcard for structured records.

use serde::{Deserialize, Serialize};

use crate::budget::Budget;

/// A decoded record may take this much heap memory, plus [`MEMORY_BYTES_PER_INPUT_BYTE`].
const BASE_MEMORY_BYTES: usize = 32 << 20;
const MEMORY_BYTES_PER_INPUT_BYTE: usize = 2;
const NON_MEMBER_MEMORY_BYTES: usize = 8 << 20;
/// Pairs of a membership change that adds a member and one that removes it decode to up to 5.3 times their size. In a
/// message of 20 MiB, the excess over this factor is below [`BASE_MEMORY_BYTES`].
const MEMBER_MEMORY_BYTES_PER_INPUT_BYTE: usize = 4;
/// Covers the removal of a member that an earlier message added.
const MEMBER_MEMORY_BYTES_PER_KEY: usize = 128;

/// How much heap memory a decoded record may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryLimit {
    /// 8 MiB, plus the contents of its strings. For bytes from a key that is no member.
    NonMember,
    /// 32 MiB, plus twice the size of its encoding.
    Default,
    /// 32 MiB, plus four times the size of its encoding, plus 128 bytes per key. For a member's message and a bundle's
    /// record. It admits every valid checkpoint header, however many membership changes an earlier release put into it.
    Member {
        /// The number of current and removed members that the receiver knows.
        key_count: usize,
    },
    /// For what this node has stored under a checksum. Refusing it would stop the node.
    Unlimited,
}

/// Bytes from the network or the disk do not have the expected format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input ends inside a value.
    #[error("input is truncated")]
    Truncated,
    /// A value is not valid at its position.
    #[error("invalid {0}")]
    Invalid(&'static str),
    /// A count or size exceeds its limit.
    #[error("{name} is {value}, above the limit of {limit}")]
    LimitExceeded {
        /// The limited quantity.
        name: &'static str,
        /// Its value in the input.
        value: u64,
        /// Its largest valid value.
        limit: u64,
    },
    /// The format version is not one that this release reads.
    #[error("unsupported {format} format version {version}")]
    UnsupportedVersion {
        /// The name of the format.
        format: &'static str,
        /// The version in the input.
        version: u64,
    },
}

/// Returns `value` as a `usize` if it is at most `limit`.
#[inline]
pub fn check_limit(name: &'static str, value: u64, limit: usize) -> Result<usize, DecodeError> {
    let limit = limit as u64;
    if value > limit {
        return Err(DecodeError::LimitExceeded { name, value, limit });
    }
    Ok(value as usize)
}

/// Serializes a structured record.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("records have known lengths and infallible serializers")
}

/// Deserializes a record that fills `bytes`. `name` identifies it in the error.
pub fn decode<'a, T: Deserialize<'a>>(
    name: &'static str,
    bytes: &'a [u8],
) -> Result<T, DecodeError> {
    decode_within(name, bytes, MemoryLimit::Default)
}

/// Like [`decode`], with another memory limit.
pub fn decode_within<'a, T: Deserialize<'a>>(
    name: &'static str,
    bytes: &'a [u8],
    limit: MemoryLimit,
) -> Result<T, DecodeError> {
    match decode_prefix_within(name, bytes, limit)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::Invalid(name)),
    }
}

/// Deserializes a record from the start of `bytes`, and returns it with the remaining bytes.
///
/// It fails as soon as the record's lists, maps and strings exceed 32 MiB plus twice the size of `bytes`.
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    name: &'static str,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    decode_prefix_within(name, bytes, MemoryLimit::Default)
}

/// Like [`decode_prefix`], with another memory limit.
pub fn decode_prefix_within<'a, T: Deserialize<'a>>(
    name: &'static str,
    bytes: &'a [u8],
    limit: MemoryLimit,
) -> Result<(T, &'a [u8]), DecodeError> {
    let budget = match limit {
        MemoryLimit::NonMember => Budget {
            charges_contents: false,
            ..Budget::new(NON_MEMBER_MEMORY_BYTES)
        },
        MemoryLimit::Default => {
            Budget::new(BASE_MEMORY_BYTES + MEMORY_BYTES_PER_INPUT_BYTE * bytes.len())
        }
        MemoryLimit::Member { key_count } => Budget::new(
            BASE_MEMORY_BYTES
                + MEMBER_MEMORY_BYTES_PER_INPUT_BYTE * bytes.len()
                + MEMBER_MEMORY_BYTES_PER_KEY * key_count,
        ),
        MemoryLimit::Unlimited => Budget::new(usize::MAX),
    };
    let mut deserializer = postcard::Deserializer::from_bytes(bytes);
    let value = T::deserialize(budget.wrap(&mut deserializer));
    check_limit("decoded_bytes", budget.used.get() as u64, budget.limit)?;
    let record = value.ok().zip(deserializer.finalize().ok());
    record.ok_or(DecodeError::Invalid(name))
}

/// Appends `value` as a little-endian base-128 varint.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Reads a varint and advances `input`. Only the shortest encoding of a value is valid.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Result<u64, DecodeError> {
    let first = read_byte(input)?;
    if first < 0x80 {
        return Ok(first.into());
    }
    let mut value = u64::from(first & 0x7f);
    for shift in (7..64).step_by(7) {
        let byte = read_byte(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            if byte == 0 || (shift == 63 && byte > 1) {
                break;
            }
            return Ok(value);
        }
    }
    Err(DecodeError::Invalid("varint"))
}

/// Like [`read_varint`], for a varint that is known to be valid. It does not branch on a length of up to 8 bytes.
#[inline(always)]
pub(crate) fn read_valid_varint(input: &mut &[u8]) -> Result<u64, DecodeError> {
    let Some(word) = input.first_chunk().map(|chunk| u64::from_le_bytes(*chunk)) else {
        return read_long_varint(input);
    };
    let last_bytes = !word & 0x8080_8080_8080_8080;
    if last_bytes == 0 {
        return read_long_varint(input);
    }
    *input = &input[last_bytes.trailing_zeros() as usize / 8 + 1..];
    // Joins the groups of 7 bits in pairs, three times.
    let groups = word & (last_bytes ^ (last_bytes - 1));
    let quarters = groups & 0x007f_007f_007f_007f | (groups & 0x7f00_7f00_7f00_7f00) >> 1;
    let halves = quarters & 0x0000_3fff_0000_3fff | (quarters & 0x3fff_0000_3fff_0000) >> 2;
    Ok(halves & 0x0fff_ffff | (halves >> 32) << 28)
}

#[inline(always)]
fn read_long_varint(input: &mut &[u8]) -> Result<u64, DecodeError> {
    #[inline(never)]
    fn split_varint(mut input: &[u8]) -> Option<(u64, &[u8])> {
        Some((read_varint(&mut input).ok()?, input))
    }
    let value;
    (value, *input) = split_varint(input).ok_or(DecodeError::Invalid("varint"))?;
    Ok(value)
}

/// Reads one byte and advances `input`.
#[inline]
pub fn read_byte(input: &mut &[u8]) -> Result<u8, DecodeError> {
    input
        .split_off_first()
        .copied()
        .ok_or(DecodeError::Truncated)
}

/// Reads `length` bytes and advances `input`.
#[inline]
pub fn read_bytes<'a>(input: &mut &'a [u8], length: u64) -> Result<&'a [u8], DecodeError> {
    let length = usize::try_from(length).map_err(|_| DecodeError::Truncated)?;
    input.split_off(..length).ok_or(DecodeError::Truncated)
}

/// Reads `N` bytes and advances `input`.
#[inline]
pub fn read_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], DecodeError> {
    let (array, rest) = input.split_first_chunk().ok_or(DecodeError::Truncated)?;
    *input = rest;
    Ok(*array)
}

/// Maps a signed integer to an unsigned one so that small magnitudes stay small.
#[inline]
pub fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// The inverse of [`encode_zigzag`].
#[inline]
pub fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_round_trip_at_every_bit_width() {
        for value in (0..64)
            .flat_map(|shift| [1 << shift, (1 << shift) - 1])
            .chain([u64::MAX])
        {
            let mut bytes = Vec::new();
            write_varint(&mut bytes, value);
            assert_eq!(read_varint(&mut bytes.as_slice()), Ok(value));
            assert_eq!(encode_zigzag(decode_zigzag(value)), value);
            for rest in [&[][..], &[0xff; 8], &[0x7f; 8]] {
                let mut input = &[&bytes, rest].concat()[..];
                assert_eq!((read_valid_varint(&mut input), input), (Ok(value), rest));
            }
        }
    }

    #[test]
    fn a_record_is_decoded_up_to_its_memory_limit() {
        // Each item has 1 byte in the input and 8 in memory. The list's length has 4, and its allocation 16.
        let max_count = (BASE_MEMORY_BYTES + 2 * 4 - 16) / (8 - 2);
        let decode_list = |count| decode::<Vec<u64>>("list", &encode(&vec![0_u8; count]));
        assert_eq!(decode_list(max_count).map(|list| list.len()), Ok(max_count));
        assert!(matches!(
            decode_list(max_count + 1),
            Err(DecodeError::LimitExceeded {
                name: "decoded_bytes",
                ..
            })
        ));
    }

    #[test]
    fn padded_and_overflowing_varints_are_invalid() {
        let overflowing = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x02];
        for mut bytes in [&[0x81, 0x00][..], &overflowing, &[0xff; 11]] {
            assert_eq!(read_varint(&mut bytes), Err(DecodeError::Invalid("varint")));
        }
    }
}
