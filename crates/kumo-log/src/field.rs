//! An operation encoding that packs compress column by column.
//!
//! An operation is a sequence of fields. Each is a tag byte and a value: a varint if the tag is below
//! [`FIRST_BYTES_TAG`], and otherwise a varint length and that many bytes. Values with one tag share a
//! column, so an application gives one tag to each kind of value. Any other operation bytes are valid
//! too, and compress less.

use crate::{
    DecodeError,
    codec::{read_byte, read_bytes, read_varint, write_varint},
};

/// The lowest tag whose value is a byte string.
pub const FIRST_BYTES_TAG: u8 = 0x40;

/// A field's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// The value of a tag below [`FIRST_BYTES_TAG`].
    Integer(u64),
    /// The value of any other tag.
    Bytes(&'a [u8]),
}

/// Appends an integer field.
#[inline]
pub fn write_integer(output: &mut Vec<u8>, tag: u8, value: u64) {
    debug_assert!(tag < FIRST_BYTES_TAG);
    output.push(tag);
    write_varint(output, value);
}

/// Appends a byte-string field.
#[inline]
pub fn write_bytes(output: &mut Vec<u8>, tag: u8, value: &[u8]) {
    debug_assert!(tag >= FIRST_BYTES_TAG);
    output.push(tag);
    write_varint(output, value.len() as u64);
    output.extend_from_slice(value);
}

/// Reads one field's tag and value, and advances `input`.
#[inline]
pub fn read_field<'a>(input: &mut &'a [u8]) -> Result<(u8, Value<'a>), DecodeError> {
    let tag = read_byte(input)?;
    let integer = read_varint(input)?;
    if tag < FIRST_BYTES_TAG {
        return Ok((tag, Value::Integer(integer)));
    }
    Ok((tag, Value::Bytes(read_bytes(input, integer)?)))
}
