//! One immutable state of the disk store: the page boundaries and the tables that hold the pages.
//!
//! A tree key is a 4-byte generation, a kind and the lowest key that the page may hold. Replacing all
//! rows starts a new generation.

use std::sync::Arc;

use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{AbstractTree, AnyTree, Guard, SeqNo, Slice};

use super::boundary::Boundary;
use super::page::{PageReader, PageSearch};
use super::{Row, RowCursor, StoreSnapshot, ViewStoreError};

#[derive(Clone, Copy)]
pub(super) enum KeyKind {
    /// The value is the page.
    Page = 0,
    /// The value is a [`Boundary`], so that opening the store reads no page.
    Boundary = 1,
}

type Lookup = dyn Fn(&[u8]) -> lsm_tree::Result<Option<Slice>> + Send + Sync;

#[derive(Clone)]
pub(super) struct Pages {
    generation: u32,
    /// The first has an empty key, unless there is no page.
    boundaries: Arc<[Boundary]>,
    lookup: Arc<Lookup>,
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
    /// Takes the tree's current tables, which stay on disk until the result is dropped.
    ///
    /// A snapshot by sequence number would also keep every table that is written meanwhile.
    pub fn new(tree: &AnyTree, generation: u32, boundaries: Arc<[Boundary]>) -> Self {
        let version = tree.current_version();
        let lookup = move |key: &[u8]| {
            let hash = Filter::get_hash(key);
            let runs = version.iter_levels().flat_map(|level| level.iter());
            let mut tables = runs.filter_map(|run| run.get_for_key(key));
            let item = tables.find_map(|table| table.get(key, SeqNo::MAX, hash).transpose());
            Ok(item
                .transpose()?
                .filter(|item| !item.is_tombstone())
                .map(|item| item.value))
        };
        Self {
            generation,
            boundaries,
            lookup: Arc::new(lookup),
        }
    }

    /// Reads the boundaries of the newest generation.
    pub fn load(tree: &AnyTree) -> Result<Self, ViewStoreError> {
        let last_key = tree
            .last_key_value(SeqNo::MAX, None)
            .map(Guard::key)
            .transpose()?;
        let generation = last_key
            .and_then(|key| key.first_chunk().copied())
            .map_or(0, u32::from_be_bytes);
        let prefix = build_tree_key(generation, KeyKind::Boundary, &[]);
        let boundaries = tree.prefix(&prefix, SeqNo::MAX, None).map(|item| {
            let (key, value) = item.into_inner()?;
            Boundary::decode(&key[prefix.len()..], &value)
        });
        Ok(Self::new(
            tree,
            generation,
            boundaries.collect::<Result<_, _>>()?,
        ))
    }

    /// Reads the same pages from the tree's current tables.
    pub fn follow_tree(&mut self, tree: &AnyTree) {
        *self = Self::new(tree, self.generation, self.boundaries.clone());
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
        let mut limit = 1;
        while later
            .get(limit - 1)
            .is_some_and(|boundary| *boundary.key <= *key)
        {
            limit *= 2;
        }
        let (start, end) = (limit / 2, (limit - 1).min(later.len()));
        first_index + start + later[start..end].partition_point(|boundary| *boundary.key <= *key)
    }

    /// The stored page at `index`, which must exist.
    pub fn read_page(&self, index: usize) -> Result<Slice, ViewStoreError> {
        let key = build_tree_key(self.generation, KeyKind::Page, &self.boundaries[index].key);
        let page = (self.lookup)(&key)?;
        page.ok_or_else(|| ViewStoreError::Corrupt(format!("page {index} is missing")))
    }

    /// The page at `index`, unless it is known to have no row with `key`.
    fn read_page_for_key(&self, index: usize, key: &[u8]) -> Result<Option<Slice>, ViewStoreError> {
        match self.boundaries.get(index) {
            Some(boundary) if boundary.may_contain(key)? => self.read_page(index).map(Some),
            _ => Ok(None),
        }
    }
}

impl StoreSnapshot for Pages {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewStoreError> {
        let Some(page) = self.read_page_for_key(self.find_page(0, key), key)? else {
            return Ok(None);
        };
        Ok(PageSearch::new(&page)?.find_value(key)?.map(<[u8]>::to_vec))
    }

    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewStoreError> {
        let (mut keys, mut page_index) = (keys.iter().enumerate().peekable(), 0);
        while let Some((_, first_key)) = keys.peek() {
            page_index = self.find_page(page_index, first_key);
            let Some(page) = self.read_page_for_key(page_index, first_key)? else {
                keys.next();
                continue;
            };
            let end = self.boundaries.get(page_index + 1);
            let mut search = PageSearch::new(&page)?;
            while let Some(&(index, key)) = keys.peek() {
                match search.find_value(key)? {
                    Some(value) => visit(index, value),
                    None if search.is_at_end() && end.is_some_and(|end| *end.key <= **key) => break,
                    None => {}
                }
                keys.next();
            }
        }
        Ok(())
    }

    fn range(&self, start: &[u8], end: Option<&[u8]>) -> Box<dyn RowCursor> {
        Box::new(PageCursor {
            pages: self.clone(),
            next_index: self.find_page(0, start),
            reader: PageReader::default(),
            start: start.to_vec(),
            end: end.map(<[u8]>::to_vec),
        })
    }
}

struct PageCursor {
    pages: Pages,
    next_index: usize,
    reader: PageReader,
    /// Empty once the first page is open. Every later page sorts after it.
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl RowCursor for PageCursor {
    fn next_row(&mut self) -> Result<Option<Row<'_>>, ViewStoreError> {
        let is_in_range = |key: &[u8]| self.end.as_deref().is_none_or(|end| key < end);
        loop {
            if self.reader.advance()? {
                return Ok(Some(self.reader.row()).filter(|(key, _)| is_in_range(key)));
            } else if self
                .pages
                .boundaries
                .get(self.next_index)
                .is_some_and(|boundary| is_in_range(&boundary.key))
            {
                let page = self.pages.read_page(self.next_index)?;
                self.reader.open(page, std::mem::take(&mut self.start))?;
                self.next_index += 1;
            } else {
                return Ok(None);
            }
        }
    }
}
