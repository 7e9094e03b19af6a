//! A page: consecutive rows whose keys omit the prefix shared with the previous key.

use std::cmp::Ordering;
use std::ops::Range;

use lsm_tree::Slice;

use super::skip_index::{SkipIndex, SkipIndexBuilder};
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

    /// Turns the previous row's `key` into this row's.
    #[inline(always)]
    fn rebuild_key(&self, key: &mut Vec<u8>) {
        key.truncate(self.shared_length);
        key.extend_from_slice(self.suffix);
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

/// Applies ascending changes to a page. Unchanged rows are copied as bytes, without reconstructing their keys.
#[derive(Default)]
pub(super) struct PageEditor {
    old_page: Option<Slice>,
    /// The size of its rows.
    old_end: usize,
    /// The offset of the first old row that sorts after `changed_key`.
    old_offset: usize,
    output: Vec<u8>,
    changed_key: Vec<u8>,
    /// The common prefix length of `changed_key` and the old row before `old_offset`.
    old_matched_length: usize,
    /// The common prefix length of `changed_key` and the last row of `output`.
    output_matched_length: usize,
    /// False if the last change only replaced a value, so that the next old row can keep its encoding.
    has_new_predecessor: bool,
}

impl PageEditor {
    /// Starts to edit `page`. The previous one must be finished.
    pub fn open(&mut self, page: Slice) -> Result<(), ViewStoreError> {
        self.old_end = SkipIndex::split_page(&page)?.0.len();
        (self.old_page, self.old_offset) = (Some(page), 0);
        (self.old_matched_length, self.output_matched_length) = (0, 0);
        self.has_new_predecessor = false;
        self.output.clear();
        Ok(())
    }

    /// The key of the last change, in this page or an earlier one.
    pub fn changed_key(&self) -> &[u8] {
        &self.changed_key
    }

    /// The rows up to the last change.
    pub fn output(&self) -> &[u8] {
        &self.output
    }

    /// Sets or deletes the row of `key`, which sorts after [`changed_key`](Self::changed_key).
    pub fn change_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        let common_length = count_common_prefix(&self.changed_key, key);
        let old_rows = &self.old_page.as_deref().unwrap_or_default()[self.old_offset..self.old_end];
        let found = seek_row(old_rows, key, common_length.min(self.old_matched_length))?;
        let end = self.old_offset + old_rows.len() - found.rows.len();
        let (matched_length, replaced_bytes) = (found.matched_length, found.row.map(|row| row.1));
        let shared_length = match self.copy_rows(end)? {
            true => matched_length,
            false => common_length.min(self.output_matched_length),
        };
        self.old_offset += replaced_bytes.unwrap_or(0);
        self.old_matched_length = replaced_bytes.map_or(matched_length, |_| key.len());
        self.has_new_predecessor = replaced_bytes.is_none() || value.is_none();
        self.output_matched_length = value.map_or(shared_length, |_| key.len());
        if let Some(value) = value {
            let suffix = &key[shared_length..];
            EncodedRow {
                shared_length,
                suffix,
                value,
            }
            .write(&mut self.output);
        }
        key.clone_into(&mut self.changed_key);
        Ok(())
    }

    /// Copies the rows after the last change.
    pub fn finish(&mut self) -> Result<(), ViewStoreError> {
        self.copy_rows(self.old_end).map(drop)
    }

    /// Removes pages of at least `page_bytes` from the start of the output, and calls `visit` with each and
    /// with the first key after it. A page may grow by half, so that a small insertion leaves no tiny page.
    pub fn split_output(
        &mut self,
        page_bytes: usize,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), ViewStoreError>,
    ) -> Result<(), ViewStoreError> {
        if self.output.len() < page_bytes + page_bytes / 2 {
            return Ok(());
        }
        let (mut page, mut key) = (Vec::new(), Vec::new());
        let (mut rows, mut uncopied) = (&self.output[..], &self.output[..]);
        while !rows.is_empty() {
            let (copied, rest_bytes) = (&uncopied[..uncopied.len() - rows.len()], rows.len());
            let row = EncodedRow::read(&mut rows)?;
            row.rebuild_key(&mut key);
            let margin = if rest_bytes < page_bytes / 2 {
                page_bytes / 2
            } else {
                0
            };
            if page.len() + copied.len() >= page_bytes + margin {
                page.extend_from_slice(copied);
                visit(&page, &key)?;
                page.clear();
                EncodedRow {
                    shared_length: 0,
                    suffix: &key,
                    ..row
                }
                .write(&mut page);
                uncopied = rows;
            }
        }
        let copied_bytes = self.output.len() - uncopied.len();
        self.output.splice(..copied_bytes, page);
        Ok(())
    }

    /// Copies the old rows up to the offset `end`, and returns whether there were any.
    #[inline]
    fn copy_rows(&mut self, end: usize) -> Result<bool, ViewStoreError> {
        let start = std::mem::replace(&mut self.old_offset, end);
        let mut rows = &self.old_page.as_deref().unwrap_or_default()[start..end];
        if rows.is_empty() {
            return Ok(false);
        }
        if self.has_new_predecessor {
            let row = EncodedRow::read(&mut rows)?;
            let prefix = self
                .changed_key
                .get(..row.shared_length)
                .ok_or_else(report_malformed_row)?;
            let key =
                smallvec::SmallVec::<[u8; 64]>::from_iter(prefix.iter().chain(row.suffix).copied());
            let shared_length =
                count_common_prefix(&self.changed_key[..self.output_matched_length], &key);
            EncodedRow {
                shared_length,
                suffix: &key[shared_length..],
                ..row
            }
            .write(&mut self.output);
        }
        self.output.extend_from_slice(rows);
        Ok(true)
    }
}

/// Decodes the rows of a page in order.
pub(super) struct PageReader {
    page: Slice,
    /// The size of its rows.
    end: usize,
    key: Vec<u8>,
    value: Range<usize>,
}

impl Default for PageReader {
    fn default() -> Self {
        Self {
            page: Slice::empty(),
            end: 0,
            key: Vec::new(),
            value: 0..0,
        }
    }
}

impl PageReader {
    /// Starts before the first row of `page` from `start` on. It reconstructs no earlier key.
    pub fn open(&mut self, page: Slice, start: Vec<u8>) -> Result<(), ViewStoreError> {
        let mut search = PageSearch::new(&page)?;
        search.find_value(&start)?;
        self.end = search.rows.len();
        let offset = self.end - search.unread_rows.len();
        // `start` sorts between the next row and its predecessor, so it has their shared prefix.
        (self.page, self.key, self.value) = (page, start, offset..offset);
        Ok(())
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, ViewStoreError> {
        let mut rest = &self.page[self.value.end..self.end];
        if rest.is_empty() {
            return Ok(false);
        }
        let row = EncodedRow::read(&mut rest)?;
        row.rebuild_key(&mut self.key);
        let end = self.end - rest.len();
        self.value = end - row.value.len()..end;
        Ok(true)
    }

    #[inline]
    pub fn row(&self) -> Row<'_> {
        (&self.key, &self.page[self.value.clone()])
    }
}

/// Returns the stored form of the page with `rows`, and calls `visit` with each of their keys.
pub(super) fn finish_page(
    rows: &[u8],
    mut visit: impl FnMut(&[u8]),
) -> Result<Vec<u8>, ViewStoreError> {
    let (mut rest, mut key, mut index) = (rows, Vec::new(), SkipIndexBuilder::default());
    while !rest.is_empty() {
        EncodedRow::read(&mut rest)?.rebuild_key(&mut key);
        index.record_row(&key, rows.len() - rest.len());
        visit(&key);
    }
    Ok(index.build_page(rows))
}

/// Finds ascending keys in one pass over a page, without reconstructing any other key.
pub(super) struct PageSearch<'a> {
    rows: &'a [u8],
    index: SkipIndex<'a>,
    /// The rows that do not sort before `previous_key`.
    unread_rows: &'a [u8],
    previous_key: &'a [u8],
    /// The common prefix length of `previous_key` and the row before `unread_rows`.
    matched_length: usize,
}

impl<'a> PageSearch<'a> {
    pub fn new(page: &'a [u8]) -> Result<Self, ViewStoreError> {
        let (rows, index) = SkipIndex::split_page(page)?;
        Ok(Self {
            rows,
            index,
            unread_rows: rows,
            previous_key: &[],
            matched_length: 0,
        })
    }

    /// `key` must not sort before the key of the previous call.
    #[inline]
    pub fn find_value(&mut self, key: &'a [u8]) -> Result<Option<&'a [u8]>, ViewStoreError> {
        let mut prefix = &self.previous_key[..self.matched_length];
        if let Some((skipped_key, row_end)) = self
            .index
            .skip_entries(|other| compare_keys(other, key).is_lt())
        {
            prefix = skipped_key;
            self.unread_rows = self.rows.get(row_end..).ok_or_else(report_malformed_row)?;
        }
        let found = seek_row(self.unread_rows, key, count_common_prefix(prefix, key))?;
        (self.unread_rows, self.matched_length) = (found.rows, found.matched_length);
        self.previous_key = key;
        Ok(found.row.map(|row| row.0))
    }
}

/// Where a key is, or would be, in a page.
struct RowPosition<'a> {
    /// The rows that do not sort before the key.
    rows: &'a [u8],
    /// The common prefix length of the key and the row before those.
    matched_length: usize,
    /// The value and the encoded size of the first row, if it has the key.
    row: Option<(&'a [u8], usize)>,
}

/// Skips the `rows` that sort before `key`, which shares `matched_length` bytes with the row before them.
#[inline(always)]
fn seek_row<'a>(
    mut rows: &'a [u8],
    key: &[u8],
    mut matched_length: usize,
) -> Result<RowPosition<'a>, ViewStoreError> {
    let mut found = None;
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
                found = order
                    .is_eq()
                    .then_some((row.value, rows.len() - later_rows.len()));
                break;
            }
            matched_length += common_length;
        }
        rows = later_rows;
    }
    Ok(RowPosition {
        rows,
        matched_length,
        row: found,
    })
}

/// Like `left.cmp(right)`, without a call to `memcmp` if both have at least 8 bytes.
#[inline(always)]
pub fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let length = left.len().min(right.len());
    let (left_prefix, right_prefix) = (&left[..length], &right[..length]);
    let Some(last_words) = left_prefix.last_chunk().zip(right_prefix.last_chunk()) else {
        return left.cmp(right);
    };
    let mut words = std::iter::zip(left_prefix.as_chunks().0, right_prefix.as_chunks().0);
    let (left_word, right_word) = words
        .find(|(left, right)| left != right)
        .unwrap_or(last_words);
    (u64::from_be_bytes(*left_word), left.len())
        .cmp(&(u64::from_be_bytes(*right_word), right.len()))
}

/// The number of leading bytes that are equal in `left` and `right`.
#[inline]
pub fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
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
    // The bytes serve as a stored page, and as the rows of one.
    let pages = [Some(page.to_vec()), finish_page(page, |_| ()).ok()];
    let (mut editor, mut damaged) = (PageEditor::default(), PageEditor::default());
    for page in pages.into_iter().flatten().map(Slice::from) {
        _ = damaged.open(page.clone());
        _ = reader.open(page.clone(), Vec::new());
        while reader.advance().unwrap_or(false) {
            let (key, value) = reader.row();
            _ = PageSearch::new(&page).and_then(|mut search| search.find_value(key));
            rows.insert(key.to_vec(), value.to_vec());
        }
    }
    for (index, (key, value)) in rows.iter().enumerate() {
        editor
            .change_row(key, Some(value))
            .expect("there are no old rows");
        _ = damaged.change_row(key, Some(&value[..]).filter(|_| index % 2 == 0));
    }
    _ = damaged
        .finish()
        .and_then(|()| damaged.split_output(16, |_, _| Ok(())));
    let page = finish_page(editor.output(), |_| ()).expect("the rows are valid");
    let mut search = PageSearch::new(&page).expect("the page is valid");
    for (key, value) in &rows {
        assert_eq!(search.find_value(key).ok().flatten(), Some(&value[..]));
    }
}
