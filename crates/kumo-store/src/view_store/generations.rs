//! One immutable state of the disk store: a base generation with all rows, and deltas with later changes.

use std::cmp::Ordering;
use std::sync::Arc;

use lsm_tree::{AbstractTree, AnyTree, Guard, SeqNo};

use super::pages::{PageCursor, Pages};
use super::{Row, RowCursor, StoreSnapshot, ViewStoreError};

#[derive(Clone, Default)]
pub(super) struct Generations {
    /// The base, and then the deltas from oldest to newest. It is empty before the first commit.
    pub list: Vec<Arc<Pages>>,
}

impl Generations {
    /// Reads the boundaries of the newest generation and of its ancestors.
    pub fn load(tree: &AnyTree) -> Result<Self, ViewStoreError> {
        let last_key = tree.last_key_value(SeqNo::MAX, None).map(Guard::key);
        let mut next = (last_key.transpose()?)
            .and_then(|key| key.first_chunk().copied())
            .map(u32::from_be_bytes);
        let mut list = Vec::new();
        while let Some(generation) = next {
            let pages = Pages::load(tree, generation)?;
            next = pages.parent();
            list.insert(0, Arc::new(pages));
        }
        Ok(Self { list })
    }
}

impl StoreSnapshot for Generations {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewStoreError> {
        let mut found = None;
        self.get_sorted(&[key], &mut |_, value| found = Some(value.to_vec()))?;
        Ok(found)
    }

    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewStoreError> {
        let is_found = vec![std::cell::Cell::new(false); keys.len()];
        for pages in self.list.iter().rev() {
            let keys = keys.iter().copied().enumerate();
            let missing = keys.filter(|&(index, _)| !is_found[index].get());
            pages.get_sorted(missing, |index, value| {
                is_found[index].set(true);
                if let Some(value) = value {
                    visit(index, value);
                }
            })?;
        }
        Ok(())
    }

    fn range(&self, start: &[u8], end: Option<&[u8]>) -> Box<dyn RowCursor> {
        Box::new(MergeCursor::new(&self.list, start, end))
    }
}

/// Yields the newest change of each key in several generations.
pub(super) struct MergeCursor {
    /// Those that are before their first row.
    unopened: Vec<PageCursor>,
    /// Those that are at a row, by strictly ascending key.
    cursors: Vec<PageCursor>,
}

impl MergeCursor {
    /// Starts before the first change with `start <= key < end`.
    pub fn new(generations: &[Arc<Pages>], start: &[u8], end: Option<&[u8]>) -> Self {
        let open_cursor = |pages: &Arc<Pages>| PageCursor::new(pages.clone(), start, end);
        Self {
            unopened: generations.iter().map(open_cursor).collect(),
            cursors: Vec::new(),
        }
    }

    /// The current key, and its value unless the row is deleted.
    #[inline]
    pub fn peek_change(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.cursors.first().map(PageCursor::get_change)
    }

    #[inline]
    pub fn advance(&mut self) -> Result<(), ViewStoreError> {
        if !self.cursors.is_empty() {
            self.advance_first()?;
        }
        while let Some(cursor) = self.unopened.pop() {
            self.cursors.insert(0, cursor);
            self.advance_first()?;
        }
        Ok(())
    }

    /// Advances the first cursor, and restores the order. Of two with one key, the older advances too.
    #[inline]
    fn advance_first(&mut self) -> Result<(), ViewStoreError> {
        let mut index = 0;
        while self.cursors[index].advance()? {
            loop {
                let [moved, next, ..] = &mut self.cursors[index..] else {
                    return Ok(());
                };
                let order = moved.get_change().0.cmp(next.get_change().0);
                if order == Ordering::Less {
                    return Ok(());
                }
                if order == Ordering::Greater || moved.generation() < next.generation() {
                    std::mem::swap(moved, next);
                }
                index += 1;
                if order == Ordering::Equal {
                    break;
                }
            }
        }
        self.cursors.remove(index);
        Ok(())
    }
}

impl RowCursor for MergeCursor {
    fn next_row(&mut self) -> Result<Option<Row<'_>>, ViewStoreError> {
        self.advance()?;
        while let Some((_, None)) = self.peek_change() {
            self.advance()?;
        }
        Ok((self.peek_change()).and_then(|(key, value)| Some((key, value?))))
    }
}
