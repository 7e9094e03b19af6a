//! A page: consecutive rows whose keys omit the prefix shared with the previous key.

use std::ops::Range;

use lsm_tree::Slice;

use super::{Row, ViewStoreError};

/// One row as it is encoded.
struct EncodedRow<'a> {
    shared_length: usize,
    suffix: &'a [u8],
    value: &'a [u8],
}

impl<'a> EncodedRow<'a> {
    fn write(&self, output: &mut Vec<u8>) {
        write_length(output, self.shared_length);
        write_length(output, self.suffix.len());
        write_length(output, self.value.len());
        output.extend_from_slice(self.suffix);
        output.extend_from_slice(self.value);
    }

    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Result<Self, ViewStoreError> {
        let [shared_length, suffix_length, value_length] = match **input {
            [first, second, third, ..] if (first | second | third) < 0x80 => {
                *input = &input[3..];
                [first, second, third].map(usize::from)
            }
            _ => [
                read_length(input)?,
                read_length(input)?,
                read_length(input)?,
            ],
        };
        let suffix = read_bytes(input, suffix_length)?;
        let value = read_bytes(input, value_length)?;
        Ok(Self {
            shared_length,
            suffix,
            value,
        })
    }
}

/// Encodes rows with ascending keys.
#[derive(Default)]
pub(super) struct PageWriter {
    bytes: Vec<u8>,
    last_key: Vec<u8>,
}

impl PageWriter {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last_key.clear();
    }

    pub fn push_row(&mut self, key: &[u8], value: &[u8]) {
        let shared_length = count_common_prefix(&self.last_key, key);
        EncodedRow {
            shared_length,
            suffix: &key[shared_length..],
            value,
        }
        .write(&mut self.bytes);
        key.clone_into(&mut self.last_key);
    }

    /// Appends the reader's row. If the last row here is the one before it, its bytes are reused.
    #[inline]
    pub fn copy_row(&mut self, reader: &PageReader, follows_predecessor: bool) {
        let (key, value) = reader.row();
        if !follows_predecessor {
            return self.push_row(key, value);
        }
        self.bytes
            .extend_from_slice(&reader.page[reader.row_offset..reader.value.end]);
        key.clone_into(&mut self.last_key);
    }
}

/// Decodes the rows of a page in order.
pub(super) struct PageReader {
    page: Slice,
    row_offset: usize,
    key: Vec<u8>,
    value: Range<usize>,
}

impl Default for PageReader {
    fn default() -> Self {
        Self {
            page: Slice::empty(),
            row_offset: 0,
            key: Vec::new(),
            value: 0..0,
        }
    }
}

impl PageReader {
    pub fn open(&mut self, page: Slice) {
        (self.page, self.value) = (page, 0..0);
        self.key.clear();
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, ViewStoreError> {
        let mut rest = &self.page[self.value.end..];
        if rest.is_empty() {
            return Ok(false);
        }
        let row = EncodedRow::read(&mut rest)?;
        self.key.truncate(row.shared_length);
        self.key.extend_from_slice(row.suffix);
        let end = self.page.len() - rest.len();
        (self.row_offset, self.value) = (self.value.end, end - row.value.len()..end);
        Ok(true)
    }

    #[inline]
    pub fn row(&self) -> Row<'_> {
        (&self.key, &self.page[self.value.clone()])
    }

    pub fn count_remaining_bytes(&self) -> usize {
        self.page.len() - self.value.end
    }
}

/// Finds ascending keys in one pass over a page, without reconstructing any other key.
pub(super) struct PageSearch<'a> {
    /// The rows that do not sort before `previous_key`.
    rows: &'a [u8],
    previous_key: &'a [u8],
    /// The common prefix length of `previous_key` and the row before `rows`.
    matched_length: usize,
}

impl<'a> PageSearch<'a> {
    pub fn new(page: &'a [u8]) -> Self {
        Self {
            rows: page,
            previous_key: &[],
            matched_length: 0,
        }
    }

    /// `key` must not sort before the key of the previous call.
    #[inline]
    pub fn find_value(&mut self, key: &'a [u8]) -> Result<Option<&'a [u8]>, ViewStoreError> {
        let mut matched_length =
            count_common_prefix(&self.previous_key[..self.matched_length], key);
        let (mut rows, mut result) = (self.rows, None);
        while !rows.is_empty() {
            let mut later_rows = rows;
            let row = EncodedRow::read(&mut later_rows)?;
            if row.shared_length < matched_length {
                break;
            }
            // A row that shares more with its predecessor than `key` does also sorts before `key`.
            if row.shared_length == matched_length {
                let remainder = &key[matched_length..];
                let common_length = count_common_prefix(row.suffix, remainder);
                let order = row
                    .suffix
                    .get(common_length)
                    .cmp(&remainder.get(common_length));
                if order.is_ge() {
                    result = order.is_eq().then_some(row.value);
                    break;
                }
                matched_length += common_length;
            }
            rows = later_rows;
        }
        *self = Self {
            rows,
            previous_key: key,
            matched_length,
        };
        Ok(result)
    }
}

#[inline]
fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let mut length = 0;
    for (left, right) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    let tails = left[length..].iter().zip(&right[length..]);
    length + tails.take_while(|(left, right)| left == right).count()
}

#[inline]
fn write_length(output: &mut Vec<u8>, length: usize) {
    kumo_log::codec::write_varint(output, length as u64);
}

#[cold]
fn read_length(input: &mut &[u8]) -> Result<usize, ViewStoreError> {
    kumo_log::codec::read_varint(input)
        .ok()
        .and_then(|length| usize::try_from(length).ok())
        .ok_or_else(report_malformed_row)
}

#[inline(always)]
fn read_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], ViewStoreError> {
    input.split_off(..length).ok_or_else(report_malformed_row)
}

#[cold]
fn report_malformed_row() -> ViewStoreError {
    ViewStoreError::Corrupt("a row extends past the end of its page".into())
}

/// Reads `page`, and checks that a page written from its ascending rows finds each of them.
#[cfg(feature = "fuzzing")]
pub fn check_page(page: &[u8]) {
    let (mut reader, mut rows) = (PageReader::default(), std::collections::BTreeMap::new());
    reader.open(page.into());
    while reader.advance().unwrap_or(false) {
        let (key, value) = reader.row();
        _ = PageSearch::new(page).find_value(key);
        rows.insert(key.to_vec(), value.to_vec());
    }
    let mut writer = PageWriter::default();
    rows.iter()
        .for_each(|(key, value)| writer.push_row(key, value));
    let mut search = PageSearch::new(writer.bytes());
    for (key, value) in &rows {
        assert_eq!(search.find_value(key).ok().flatten(), Some(&value[..]));
    }
}
