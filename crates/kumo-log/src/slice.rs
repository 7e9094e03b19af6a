//! Shared lists of entry bytes.

use std::{ops::Range, sync::Arc};

use prefetch_index::prefetch_index;

use crate::{Entry, EntryFields, EntryId, LogId, Payload};

const CACHE_LINE_BYTES: usize = 64;

/// A list of valid entries in one shared buffer. Cloning and slicing copy no entry.
#[derive(Clone, Default)]
pub struct Entries {
    buffer: Arc<EntriesBuilder>,
    range: Range<usize>,
}

impl Entries {
    /// The number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.range.len()
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.range.is_empty()
    }

    /// The total size of the entries' canonical bytes.
    pub fn byte_count(&self) -> usize {
        self.buffer.get_offset(self.range.end) - self.buffer.get_offset(self.range.start)
    }

    /// The canonical bytes of the entry at `offset`. Panics if `offset` is out of range.
    ///
    /// It prefetches the following entries: an order interleaves more logs than a processor's own
    /// prefetcher can follow.
    #[inline(always)]
    pub fn get_bytes(&self, offset: usize) -> &[u8] {
        assert!(offset < self.len(), "entry offset {offset} is out of range");
        let index = self.range.start + offset;
        let EntriesBuilder { bytes, ends } = &*self.buffer;
        let end = ends[index] as usize;
        prefetch_index(ends, index + CACHE_LINE_BYTES / size_of::<u32>());
        prefetch_index(bytes, end + 2 * CACHE_LINE_BYTES);
        prefetch_index(bytes, end + 3 * CACHE_LINE_BYTES);
        &bytes[self.buffer.get_offset(index)..end]
    }

    /// The entry at `offset`. Panics if `offset` is out of range.
    #[inline]
    pub fn get(&self, offset: usize) -> Entry<'_> {
        Entry::parse(self.get_bytes(offset)).expect("a builder is given valid entries only")
    }

    /// The payload of the entry at `offset`, which is faster than parsing all of it.
    #[inline(always)]
    pub fn get_payload(&self, offset: usize) -> Payload<'_> {
        self.get_content(offset).payload
    }

    /// The entry at `offset` without its heads.
    #[inline(always)]
    pub fn get_content(&self, offset: usize) -> EntryFields<'_> {
        let content = Entry::parse_content(self.get_bytes(offset));
        content.expect("a builder is given valid entries only")
    }

    /// The canonical bytes of each entry.
    pub fn iter_bytes(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len()).map(|offset| self.get_bytes(offset))
    }

    /// Each entry.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Entry<'_>> {
        (0..self.len()).map(|offset| self.get(offset))
    }

    /// The same entries in a buffer that has no others.
    pub fn copy_to_new_buffer(&self) -> Self {
        let mut builder = EntriesBuilder::with_capacity(self.len(), self.byte_count());
        for bytes in self.iter_bytes() {
            builder.push_with(|output| output.extend_from_slice(bytes));
        }
        builder.finish()
    }

    /// The entries at `offsets`. Panics if they are out of range.
    pub fn slice(&self, offsets: Range<usize>) -> Self {
        assert!(offsets.start <= offsets.end && offsets.end <= self.len());
        let start = self.range.start;
        Self {
            buffer: self.buffer.clone(),
            range: start + offsets.start..start + offsets.end,
        }
    }

    /// Joins `parts`. It copies nothing if they are adjacent in one buffer.
    pub fn concatenate(parts: &[Self]) -> Self {
        let are_adjacent = parts.windows(2).all(|pair| {
            Arc::ptr_eq(&pair[0].buffer, &pair[1].buffer)
                && pair[0].range.end == pair[1].range.start
        });
        if let (true, Some(first), Some(last)) = (are_adjacent, parts.first(), parts.last()) {
            return Self {
                buffer: first.buffer.clone(),
                range: first.range.start..last.range.end,
            };
        }
        let mut builder = EntriesBuilder::with_capacity(
            parts.iter().map(Self::len).sum(),
            parts.iter().map(Self::byte_count).sum(),
        );
        for bytes in parts.iter().flat_map(Self::iter_bytes) {
            builder.push_with(|output| output.extend_from_slice(bytes));
        }
        builder.finish()
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.iter_bytes().eq(other.iter_bytes())
    }
}

impl Eq for Entries {}

impl std::fmt::Debug for Entries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} entries", self.len())
    }
}

/// Accumulates [`Entries`].
#[derive(Default)]
pub struct EntriesBuilder {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl EntriesBuilder {
    /// Reserves space for `entry_count` entries of `byte_count` bytes in total.
    pub fn with_capacity(entry_count: usize, byte_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(byte_count),
            ends: Vec::with_capacity(entry_count),
        }
    }

    /// Wraps valid entries: `ends` has the offset in `bytes` after each.
    pub(crate) fn from_parts(bytes: Vec<u8>, ends: Vec<u32>) -> Self {
        Self { bytes, ends }
    }

    /// The number of entries so far.
    pub fn entry_count(&self) -> usize {
        self.ends.len()
    }

    /// The size of the entries so far.
    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Appends an entry.
    #[inline]
    pub fn push(&mut self, fields: &EntryFields<'_>) {
        self.push_with(|output| fields.write(output));
    }

    /// Appends the entry that `write` appends to the buffer. If those bytes are not accepted by
    /// [`Entry::parse`], the caller must discard the builder.
    #[inline]
    pub fn push_with<T>(&mut self, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let result = write(&mut self.bytes);
        self.ends
            .push(u32::try_from(self.bytes.len()).expect("entry lists are below 4 GiB"));
        result
    }

    /// Returns the list.
    pub fn finish(mut self) -> Entries {
        // Memory budgets count the entries' bytes, so a large list keeps little spare capacity.
        if self.bytes.capacity() - self.bytes.len() > (self.bytes.len() / 8).max(64) {
            self.bytes.shrink_to_fit();
        }
        Entries {
            range: 0..self.ends.len(),
            buffer: Arc::new(self),
        }
    }

    #[inline]
    fn get_offset(&self, index: usize) -> usize {
        index
            .checked_sub(1)
            .map_or(0, |previous| self.ends[previous] as usize)
    }
}

/// Consecutive entries of one log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The log.
    pub log: LogId,
    /// The index of the first entry.
    pub start: u64,
    /// The entries.
    pub entries: Entries,
}

impl Slice {
    /// The index after the last entry.
    #[inline]
    pub fn end(&self) -> u64 {
        self.start + self.entries.len() as u64
    }

    /// The id of the entry at `offset`.
    #[inline]
    pub fn get_id(&self, offset: usize) -> EntryId {
        EntryId {
            log: self.log,
            index: self.start + offset as u64,
        }
    }

    /// The entries whose indexes are in `indexes`, which may be none.
    pub fn intersect(&self, indexes: Range<u64>) -> Self {
        let start = indexes.start.clamp(self.start, self.end());
        let end = indexes.end.clamp(start, self.end());
        let offsets = (start - self.start) as usize..(end - self.start) as usize;
        Self {
            log: self.log,
            start,
            entries: self.entries.slice(offsets),
        }
    }
}
