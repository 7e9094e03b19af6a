//! Changed rows by ascending key, and their byte format.

use std::cell::RefCell;

use kumo_compress::{Change, MAX_PIECE_BYTES};
use kumo_log::{
    DecodeError,
    codec::{check_limit, read_bytes, read_varint, write_varint},
};
use kumo_store::view_store::{MAX_KEY_BYTES, count_common_prefix};

const COMPRESSION_LEVEL: i32 = 1;
/// A key is abbreviated only if that omits this many bytes.
const MIN_OMITTED_BYTES: usize = 8;

thread_local! {
    // A new context would map and clear its memory for each piece.
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// Whether a modeled step would have only the first `length` bytes of `key`, if they identify its row. The model predicts
/// a key with several components better than that.
pub fn is_prefix_useful(key: &[u8], length: usize) -> bool {
    length + MIN_OMITTED_BYTES <= key.len() && !key.contains(&0)
}

/// Changed rows in one buffer.
#[derive(Debug, Default)]
pub struct ChangeList {
    bytes: Vec<u8>,
    rows: Vec<RowLocation>,
}

/// The key, the value and the base value of a row follow each other in the buffer.
#[derive(Clone, Copy, Debug)]
struct RowLocation {
    /// The start of each, and the end of the last.
    offsets: [u32; 4],
    /// The length of a prefix of the key that identifies the base row, or 0.
    unique_length: u32,
    has_value: bool,
    has_base: bool,
    is_base_known: bool,
}

impl ChangeList {
    /// The number of rows.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether there is no row.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// The bytes of all keys and values.
    pub(super) fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn clear(&mut self) {
        self.bytes.clear();
        self.rows.clear();
    }

    /// Appends a row, whose base row the first `unique_length` bytes of its key identify, unless that is 0.
    #[inline]
    pub(super) fn push(&mut self, change: Change<'_>, unique_length: usize) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(change.key);
        self.push_values(start, change, unique_length);
    }

    /// Appends the values of a row whose key is in the buffer from `start` on.
    #[inline]
    fn push_values(&mut self, start: usize, change: Change<'_>, unique_length: usize) {
        let key_end = self.bytes.len();
        (self.bytes).extend_from_slice(change.value.unwrap_or_default());
        let value_end = self.bytes.len();
        (self.bytes).extend_from_slice(change.base.unwrap_or_default());
        self.rows.push(RowLocation {
            offsets: [start, key_end, value_end, self.bytes.len()].map(|offset| offset as u32),
            unique_length: unique_length as u32,
            has_value: change.value.is_some(),
            has_base: change.base.is_some(),
            is_base_known: change.is_base_known,
        });
    }

    /// The key of the row at `index`.
    #[inline]
    pub(super) fn get_key(&self, index: usize) -> &[u8] {
        let [start, end, ..] = self.rows[index].offsets;
        &self.bytes[start as usize..end as usize]
    }

    /// The row at `index`.
    #[inline]
    pub(super) fn get(&self, index: usize) -> Change<'_> {
        let row = self.rows[index];
        let [start, key_end, value_end, end] = row.offsets.map(|offset| offset as usize);
        Change {
            key: &self.bytes[start..key_end],
            is_abbreviated: false,
            is_base_known: row.is_base_known,
            base: row.has_base.then(|| &self.bytes[value_end..end]),
            value: row.has_value.then(|| &self.bytes[key_end..value_end]),
        }
    }

    #[inline]
    pub(super) fn get_unique_length(&self, index: usize) -> usize {
        self.rows[index].unique_length as usize
    }

    /// The rows as the model gets them.
    pub fn list_abbreviated(&self) -> Vec<Change<'_>> {
        let mut changes = Vec::from_iter(self.iter());
        for (change, row) in changes.iter_mut().zip(&self.rows) {
            if row.unique_length > 0 {
                (change.key, change.is_abbreviated) =
                    (&change.key[..row.unique_length as usize], true);
            }
        }
        changes
    }

    /// The rows.
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Writes each key without the bytes that it shares with the previous one, `is_base_known`, its unique length, its value, and its base if `has_bases`.
    pub(super) fn encode(&self, has_bases: bool) -> Vec<u8> {
        let (mut output, mut previous_key) = (Vec::with_capacity(self.bytes.len()), &[][..]);
        for (change, row) in self.iter().zip(&self.rows) {
            let shared_length = count_common_prefix(previous_key, change.key);
            let flags = u64::from(row.unique_length > 0) << 1 | u64::from(change.is_base_known);
            write_varint(&mut output, (shared_length as u64) << 2 | flags);
            write_varint(&mut output, (change.key.len() - shared_length) as u64);
            output.extend_from_slice(&change.key[shared_length..]);
            if row.unique_length > 0 {
                write_varint(&mut output, row.unique_length.into());
            }
            write_value(&mut output, change.value);
            if has_bases {
                write_value(&mut output, change.base);
            }
            previous_key = change.key;
        }
        output
    }

    /// Replaces the rows by those of [`Self::encode`]. It does not check the order of their keys.
    pub(super) fn decode(&mut self, mut input: &[u8], has_bases: bool) -> Result<(), DecodeError> {
        self.clear();
        let (input, mut previous_key) = (&mut input, 0..0);
        while !input.is_empty() {
            let flags = read_varint(input)?;
            let shared_length = check_limit("shared_length", flags >> 2, previous_key.len())?;
            let suffix_length = check_limit(
                "suffix_length",
                read_varint(input)?,
                MAX_KEY_BYTES - shared_length,
            )?;
            let start = check_limit("decoded_bytes", self.bytes.len() as u64, MAX_PIECE_BYTES)?;
            (self.bytes).extend_from_within(previous_key.start..previous_key.start + shared_length);
            (self.bytes).extend_from_slice(read_bytes(input, suffix_length as u64)?);
            previous_key = start..self.bytes.len();
            let unique_length = match flags & 2 {
                0 => 0,
                _ => check_limit("unique_length", read_varint(input)?, previous_key.len())?,
            };
            let change = Change {
                key: &[],
                is_abbreviated: false,
                value: read_value(input)?,
                is_base_known: flags & 1 != 0,
                base: if has_bases { read_value(input)? } else { None },
            };
            self.push_values(start, change, unique_length);
        }
        Ok(())
    }
}

fn write_value(output: &mut Vec<u8>, value: Option<&[u8]>) {
    write_varint(output, value.map_or(0, |value| value.len() as u64 + 1));
    output.extend_from_slice(value.unwrap_or_default());
}

fn read_value<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
    let length = read_varint(input)?.checked_sub(1);
    length.map(|length| read_bytes(input, length)).transpose()
}

pub(super) fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    (COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes)))
        .expect("zstd accepts any input")
}

/// Reverses [`compress_bytes`] of up to [`MAX_PIECE_BYTES`].
pub(super) fn decompress_bytes(bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let length = zstd::zstd_safe::get_frame_content_size(bytes)
        .ok()
        .flatten();
    let length = check_limit(
        "decompressed_bytes",
        length.unwrap_or(u64::MAX),
        MAX_PIECE_BYTES,
    )?;
    (DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(bytes, length)))
        .map_err(|_| DecodeError::Invalid("compressed rows"))
}
