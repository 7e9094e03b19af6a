//! One generation of the disk store: its page boundaries, and the tables that hold its pages.
//!
//! A tree key is a 4-byte generation, a kind and the lowest key that the page may hold. Each commit
//! writes a new generation.

use std::sync::{Arc, Mutex};

use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{AbstractTree, AnyTree, Guard, SeqNo, Slice, Table};

use super::boundary::Boundary;
use super::disk::classify_read_error;
use super::page::{PageReader, PageSearch};
use super::{ViewStoreError, compare_keys, decode_change};

#[derive(Clone, Copy)]
pub(super) enum KeyKind {
    /// The value is the page.
    Page = 0,
    /// The value is a [`Boundary`], so that opening the store reads no page.
    Boundary = 1,
}

pub(super) struct Pages {
    generation: u32,
    /// For a delta, the generation whose rows it changes. Its values are from
    /// [`encode_change`](super::encode_change).
    parent: Option<u32>,
    /// There is at least one, and the first has an empty key.
    boundaries: Vec<Boundary>,
    /// Newest first, since release 0.1.0 replaced pages within a generation.
    tables: Vec<Table>,
    /// The page of the last point read, and its index. Ascending point reads thus decompress each page once.
    last_page: Mutex<Option<(usize, Slice)>>,
}

pub(super) fn get_generation_start(generation: u32) -> [u8; 4] {
    generation.to_be_bytes()
}

pub(super) fn build_tree_key(generation: u32, kind: KeyKind, boundary: &[u8]) -> Vec<u8> {
    [
        &get_generation_start(generation)[..],
        &[kind as u8],
        boundary,
    ]
    .concat()
}

impl Pages {
    /// Takes the generation's tables, which stay on disk until the result is dropped.
    ///
    /// A snapshot by sequence number would also keep every table that is written meanwhile.
    pub fn new(
        tree: &AnyTree,
        generation: u32,
        parent: Option<u32>,
        boundaries: Vec<Boundary>,
    ) -> Self {
        let [start, end] = [generation, generation.saturating_add(1)].map(get_generation_start);
        let version = tree.current_version();
        let tables = version.iter_tables().filter(|table| {
            let keys = &table.metadata.key_range;
            **keys.min() < end[..] && start[..] <= **keys.max()
        });
        Self {
            generation,
            parent,
            boundaries,
            tables: tables.cloned().collect(),
            last_page: Mutex::default(),
        }
    }

    /// Reads the boundaries of `generation`.
    pub fn load(tree: &AnyTree, generation: u32) -> Result<Self, ViewStoreError> {
        let prefix = build_tree_key(generation, KeyKind::Boundary, &[]);
        let (mut boundaries, mut parent) = (Vec::new(), None);
        for item in tree.prefix(&prefix, SeqNo::MAX, None) {
            let (key, value) = item.into_inner()?;
            let boundary;
            (boundary, parent) = Boundary::decode(&key[prefix.len()..], &value)?;
            boundaries.push(boundary);
        }
        if boundaries.is_empty() || parent >= Some(generation) {
            return Err(ViewStoreError::Corrupt(format!(
                "generation {generation} has {} pages and the parent {parent:?}",
                boundaries.len()
            )));
        }
        Ok(Self::new(tree, generation, parent, boundaries))
    }

    pub fn parent(&self) -> Option<u32> {
        self.parent
    }

    /// The size of the generation's files.
    pub fn size_bytes(&self) -> u64 {
        let tables = self.tables.iter();
        tables.map(|table| table.metadata.file_size).sum()
    }

    pub fn generation(&self) -> u32 {
        self.generation
    }

    pub fn boundaries(&self) -> &[Boundary] {
        &self.boundaries
    }

    /// The index of the page for `key`, which is not in a page before `first_index`.
    pub fn find_page(&self, first_index: usize, key: &[u8]) -> usize {
        let later = self.boundaries.get(first_index + 1..).unwrap_or_default();
        // The keys of a batch are close together, so the search widens from the last page.
        let is_reached = |boundary: &Boundary| compare_keys(&boundary.key, key).is_le();
        let mut limit = 1;
        while later.get(limit - 1).is_some_and(is_reached) {
            limit *= 2;
        }
        let (start, end) = (limit / 2, (limit - 1).min(later.len()));
        first_index + start + later[start..end].partition_point(is_reached)
    }

    /// The stored page at `index`, which must exist.
    pub fn read_page(&self, index: usize) -> Result<Slice, ViewStoreError> {
        let key = build_tree_key(self.generation, KeyKind::Page, &self.boundaries[index].key);
        let hash = Filter::get_hash(&key);
        let item = (self.tables.iter())
            .filter(|table| table.metadata.key_range.contains_key(&key))
            .find_map(|table| table.get(&key, SeqNo::MAX, hash).transpose());
        let item = (item.transpose()).map_err(|error| classify_read_error(error.into()))?;
        let item = item.filter(|item| !item.is_tombstone());
        let page = item.map(|item| item.value);
        page.ok_or_else(|| ViewStoreError::Corrupt(format!("page {index} is missing")))
    }

    /// Like [`Self::read_page`]. A thread never waits for another's read.
    fn read_cached_page(&self, index: usize) -> Result<Slice, ViewStoreError> {
        let Ok(mut last_page) = self.last_page.try_lock() else {
            return self.read_page(index);
        };
        match &*last_page {
            Some((last_index, page)) if *last_index == index => Ok(page.clone()),
            _ => Ok(last_page.insert((index, self.read_page(index)?)).1.clone()),
        }
    }

    /// Calls `visit` with the index and the value of each of the ascending `keys` that has a row or a deletion.
    #[inline]
    pub fn get_sorted<'a>(
        &self,
        keys: impl Iterator<Item = (usize, &'a [u8])>,
        mut visit: impl FnMut(usize, Option<&[u8]>),
    ) -> Result<(), ViewStoreError> {
        let (mut keys, mut page_index) = (keys.peekable(), 0);
        while let Some((_, first_key)) = keys.peek() {
            page_index = self.find_page(page_index, first_key);
            if !self.boundaries[page_index].may_contain(first_key)? {
                keys.next();
                continue;
            }
            let page = self.read_cached_page(page_index)?;
            let end = self.boundaries.get(page_index + 1);
            let is_in_page =
                |(_, key): &(_, &[u8])| end.is_none_or(|end| compare_keys(key, &end.key).is_lt());
            let (mut search, mut next) = (PageSearch::new(&page)?, keys.next());
            while let Some((index, key)) = next {
                if let Some(stored) = search.find_value(key)? {
                    visit(index, self.decode_value(stored));
                }
                next = keys.next_if(is_in_page);
            }
        }
        Ok(())
    }

    #[inline]
    fn decode_value<'a>(&self, stored: &'a [u8]) -> Option<&'a [u8]> {
        match self.parent {
            Some(_) => decode_change(stored),
            None => Some(stored),
        }
    }
}

/// Reads the rows of one generation in a range of keys.
pub(super) struct PageCursor {
    pages: Arc<Pages>,
    next_index: usize,
    reader: PageReader,
    /// Empty once the first page is open. Every later page sorts after it.
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl PageCursor {
    pub fn new(pages: Arc<Pages>, start: &[u8], end: Option<&[u8]>) -> Self {
        Self {
            next_index: pages.find_page(0, start),
            pages,
            reader: PageReader::default(),
            start: start.to_vec(),
            end: end.map(<[u8]>::to_vec),
        }
    }

    pub fn generation(&self) -> u32 {
        self.pages.generation
    }

    /// The current key, and its value unless the row is deleted.
    #[inline]
    pub fn get_change(&self) -> (&[u8], Option<&[u8]>) {
        let (key, stored) = self.reader.row();
        (key, self.pages.decode_value(stored))
    }

    /// Moves to the next row, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, ViewStoreError> {
        let is_in_range = |key: &[u8]| self.end.as_deref().is_none_or(|end| key < end);
        while !self.reader.advance()? {
            let next = self.pages.boundaries.get(self.next_index);
            if !next.is_some_and(|boundary| is_in_range(&boundary.key)) {
                return Ok(false);
            }
            let page = self.pages.read_page(self.next_index)?;
            self.reader.open(page, std::mem::take(&mut self.start))?;
            self.next_index += 1;
        }
        Ok(is_in_range(self.reader.row().0))
    }
}
