//! A block: consecutive rows whose keys omit the prefix shared with the previous key.

use super::ViewStoreError;

/// A value, or `None` for a tombstone.
pub(super) type StoredValue<'a> = Option<&'a [u8]>;

/// One row as it is encoded.
pub(super) struct EncodedRow<'a> {
    pub shared_length: usize,
    pub suffix: &'a [u8],
    pub value: StoredValue<'a>,
}

impl<'a> EncodedRow<'a> {
    pub fn write(&self, output: &mut Vec<u8>) {
        write_length(output, self.shared_length);
        write_length(output, self.suffix.len());
        write_length(output, self.value.map_or(0, |value| value.len() + 1));
        output.extend_from_slice(self.suffix);
        output.extend_from_slice(self.value.unwrap_or_default());
    }

    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Result<Self, ViewStoreError> {
        let [shared_length, suffix_length, value_code] = match **input {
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
        let value = read_bytes(input, value_code.saturating_sub(1))?;
        Ok(Self {
            shared_length,
            suffix,
            value: (value_code > 0).then_some(value),
        })
    }
}

/// Finds ascending keys in one pass over a block, without reconstructing any other key.
pub(super) struct BlockSearch<'a> {
    /// The rows that do not sort before `previous_key`.
    rows: &'a [u8],
    previous_key: &'a [u8],
    /// The common prefix length of `previous_key` and the row before `rows`.
    matched_length: usize,
}

impl<'a> BlockSearch<'a> {
    pub fn new(block: &'a [u8]) -> Self {
        Self {
            rows: block,
            previous_key: &[],
            matched_length: 0,
        }
    }

    /// `key` must not sort before the key of the previous call.
    #[inline]
    pub fn find_row(&mut self, key: &'a [u8]) -> Result<Option<StoredValue<'a>>, ViewStoreError> {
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
pub(super) fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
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
    ViewStoreError::Corrupt("a row extends past the end of its block".into())
}
