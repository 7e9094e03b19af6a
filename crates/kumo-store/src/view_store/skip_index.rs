//! The end of a stored page: the key and the end offset of a row at regular distances, so that a search
//! scans few rows.
//!
//! ```text
//! rows, keys, a 4-byte row end and a 4-byte key end for each key, 4-byte key count, 4-byte size of the rows
//! ```

use super::ViewStoreError;

/// The rows between two entries have at least this size, and at least [`MIN_ROW_BYTES_PER_KEY_BYTE`] times that of
/// the entry's key.
const MIN_DISTANCE_BYTES: usize = 256;
const MIN_ROW_BYTES_PER_KEY_BYTE: usize = 12;

/// Two little-endian integers.
type Pair = [u8; 8];

fn encode_pair(first: usize, second: usize) -> Pair {
    (first as u64 | (second as u64) << 32).to_le_bytes()
}

#[inline(always)]
fn decode_pair(pair: &Pair) -> (usize, usize) {
    let bits = u64::from_le_bytes(*pair);
    (bits as u32 as usize, (bits >> 32) as usize)
}

#[derive(Default)]
pub(super) struct SkipIndexBuilder {
    keys: Vec<u8>,
    entries: Vec<Pair>,
    last_row_end: usize,
}

impl SkipIndexBuilder {
    /// Records the next row, which ends at the offset `row_end`.
    #[inline]
    pub fn record_row(&mut self, key: &[u8], row_end: usize) {
        let min_distance = MIN_DISTANCE_BYTES.max(MIN_ROW_BYTES_PER_KEY_BYTE * key.len());
        if row_end >= self.last_row_end + min_distance {
            self.keys.extend_from_slice(key);
            self.entries.push(encode_pair(row_end, self.keys.len()));
            self.last_row_end = row_end;
        }
    }

    /// Returns the stored form of the page with the recorded `rows`.
    pub fn build_page(&self, rows: &[u8]) -> Vec<u8> {
        let sizes = encode_pair(self.entries.len(), rows.len());
        [rows, &self.keys, self.entries.as_flattened(), &sizes].concat()
    }
}

/// The index of a page, and the position of a search in it.
#[derive(Default)]
pub(super) struct SkipIndex<'a> {
    keys: &'a [u8],
    entries: &'a [Pair],
    /// The number of entries that the search has passed.
    passed_count: usize,
}

impl<'a> SkipIndex<'a> {
    /// Returns the rows and the index of a stored page.
    #[inline]
    pub fn split_page(page: &'a [u8]) -> Result<(&'a [u8], Self), ViewStoreError> {
        let split_parts = || {
            let (rest, sizes) = page.split_last_chunk()?;
            let (entry_count, row_bytes) = decode_pair(sizes);
            let (rows, rest) = rest.split_at_checked(row_bytes)?;
            let entry_bytes = entry_count.checked_mul(size_of::<Pair>())?;
            let (keys, entries) = rest.split_at(rest.len().checked_sub(entry_bytes)?);
            let index = Self {
                keys,
                entries: entries.as_chunks().0,
                passed_count: 0,
            };
            Some((rows, index))
        };
        split_parts().ok_or_else(|| ViewStoreError::Corrupt("a page's index is malformed".into()))
    }

    /// Passes the entries whose key `is_before` accepts, and returns the key and row end of the last of them.
    #[inline(always)]
    pub fn skip_entries(&mut self, is_before: impl Fn(&[u8]) -> bool) -> Option<(&'a [u8], usize)> {
        // Dense keys pass no entry, so the binary search starts at the next one.
        let (mut last, mut probe, mut end) = (None, self.passed_count, self.entries.len());
        while self.passed_count < end {
            match self.get_entry(probe).filter(|(key, _)| is_before(key)) {
                entry @ Some(_) => (last, self.passed_count) = (entry, probe + 1),
                None => end = probe,
            }
            probe = self.passed_count.midpoint(end);
        }
        last
    }

    /// The key and the row end of entry `index`, unless it is malformed.
    #[inline(always)]
    fn get_entry(&self, index: usize) -> Option<(&'a [u8], usize)> {
        let previous = self.entries.get(index.wrapping_sub(1));
        let key_start = previous.map_or(0, |entry| decode_pair(entry).1);
        let (row_end, key_end) = decode_pair(self.entries.get(index)?);
        Some((self.keys.get(key_start..key_end)?, row_end))
    }
}
