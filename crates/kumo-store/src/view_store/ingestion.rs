//! Writes sorted changes, merged with the generations that they replace, as a new generation.

use std::cmp::Ordering;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::{AbstractTree, AnyIngestion, AnyTree, Slice};

use super::boundary::Boundary;
use super::generations::{Generations, MergeCursor};
use super::page::PageEditor;
use super::pages::{KeyKind, Pages, build_tree_key};
use super::{Ingestion, ViewStoreError, check_next_key, compare_keys, encode_change};

/// Output of this many pages is split and written, so that loading a whole view needs little memory.
const MAX_BUFFERED_PAGES: usize = 16;

pub(super) struct PageIngestion<'a> {
    tree: &'a AnyTree,
    current: &'a mut Generations,
    /// The number of generations of `current` that stay below the new one.
    kept_count: usize,
    /// The changes of the replaced deltas that are not written yet.
    older_changes: MergeCursor,
    merger: PageMerger<'a>,
    unfinished_tables: UnfinishedTables<'a>,
    has_failed: bool,
}

/// Applies ascending changes to the pages of a base, or to no rows.
struct PageMerger<'a> {
    base: Option<Arc<Pages>>,
    /// The page of `base` that is being rewritten.
    open_index: usize,
    editor: PageEditor,
    value_buffer: Vec<u8>,
    page_bytes: usize,
    writer: PageWriter<'a>,
}

/// Writes pages in ascending order, and then their boundaries.
struct PageWriter<'a> {
    output: AnyIngestion<'a>,
    generation: u32,
    parent: Option<u32>,
    /// The lowest key that the next page may hold.
    next_key: Arc<[u8]>,
    /// Those of all pages before it.
    boundaries: Vec<Boundary>,
}

impl PageWriter<'_> {
    /// Writes the page at `next_key`, unless it has no row and is not the first.
    fn write_page(&mut self, rows: &[u8]) -> Result<(), ViewStoreError> {
        let key = std::mem::take(&mut self.next_key);
        if rows.is_empty() && !key.is_empty() {
            return Ok(());
        }
        let (boundary, page) = Boundary::build_with_page(key, rows, self.parent.is_some())?;
        self.push_page(boundary, page.into())
    }

    fn push_page(&mut self, boundary: Boundary, page: Slice) -> Result<(), ViewStoreError> {
        let tree_key = build_tree_key(self.generation, KeyKind::Page, &boundary.key);
        self.boundaries.push(boundary);
        Ok(self.output.write(tree_key, page)?)
    }

    /// Commits the ingestion.
    fn finish(mut self, tree: &AnyTree) -> Result<Pages, ViewStoreError> {
        for boundary in &self.boundaries {
            let tree_key = build_tree_key(self.generation, KeyKind::Boundary, &boundary.key);
            (self.output).write(tree_key, boundary.encode_value(self.parent))?;
        }
        self.output.finish()?;
        Ok(Pages::new(
            tree,
            self.generation,
            self.parent,
            self.boundaries,
        ))
    }
}

/// Deletes the table files of an ingestion that is not committed. The library leaves them until the
/// next start, which would keep a full disk full.
struct UnfinishedTables<'a> {
    tree: &'a AnyTree,
    directory: PathBuf,
    first_id: Option<u64>,
}

impl UnfinishedTables<'_> {
    fn iter_paths(&self) -> impl DoubleEndedIterator<Item = PathBuf> {
        let ids = (self.first_id).map_or(0..0, |first_id| first_id..self.tree.next_table_id());
        ids.map(|id| self.directory.join(id.to_string()))
    }
}

impl Drop for UnfinishedTables<'_> {
    fn drop(&mut self) {
        for path in self.iter_paths() {
            // A file that cannot be deleted now is deleted when the store is next opened.
            let _ = fs::remove_file(path);
        }
    }
}

impl<'a> PageIngestion<'a> {
    /// Begins a generation on top of the first `kept_count` of `current`. With `merges_others`, it includes the
    /// rows of the others.
    pub fn begin(
        directory: &Path,
        page_bytes: usize,
        tree: &'a AnyTree,
        current: &'a mut Generations,
        kept_count: usize,
        merges_others: bool,
    ) -> Result<Self, ViewStoreError> {
        let unfinished_tables = UnfinishedTables {
            tree,
            directory: directory.join(lsm_tree::file::TABLES_FOLDER),
            first_id: Some(tree.next_table_id()),
        };
        let (kept, others) = current.list.split_at(kept_count);
        let (base, deltas) = match others {
            _ if !merges_others => (None, &[][..]),
            [base, deltas @ ..] if kept.is_empty() => (Some(base.clone()), deltas),
            deltas => (None, deltas),
        };
        let mut older_changes = MergeCursor::new(deltas, &[], None);
        older_changes.advance()?;
        let mut editor = PageEditor::default();
        if let Some(base) = &base {
            editor.open(base.read_page(0)?)?;
        }
        let writer = PageWriter {
            output: tree.ingestion()?,
            generation: current.list.last().map_or(0, |pages| pages.generation()) + 1,
            parent: kept.last().map(|pages| pages.generation()),
            next_key: Arc::default(),
            boundaries: Vec::new(),
        };
        let merger = PageMerger {
            base,
            open_index: 0,
            editor,
            value_buffer: Vec::new(),
            page_bytes,
            writer,
        };
        Ok(Self {
            tree,
            current,
            kept_count,
            older_changes,
            merger,
            unfinished_tables,
            has_failed: false,
        })
    }

    /// Writes the older changes before `end`, and skips that of `end`. `None` is no upper bound.
    #[inline]
    fn write_older_changes(&mut self, end: Option<&[u8]>) -> Result<(), ViewStoreError> {
        while let Some((key, value)) = self.older_changes.peek_change() {
            match end.map_or(Ordering::Less, |end| compare_keys(key, end)) {
                Ordering::Less => self.merger.merge_change(key, value)?,
                Ordering::Equal => {}
                Ordering::Greater => break,
            }
            self.older_changes.advance()?;
        }
        Ok(())
    }
}

impl PageMerger<'_> {
    fn merge_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        if let Some(base) = &self.base
            && let index = base.find_page(self.open_index, key)
            && index != self.open_index
        {
            let (page, first_key) = (base.read_page(index)?, base.boundaries()[index].key.clone());
            self.close_pages(index)?;
            (self.open_index, self.writer.next_key) = (index, first_key);
            self.editor.open(page)?;
        }
        let stored = match self.writer.parent {
            Some(_) => Some(encode_change(value, &mut self.value_buffer)),
            None => value,
        };
        self.editor.change_row(key, stored)?;
        match self.editor.output().len() >= MAX_BUFFERED_PAGES * self.page_bytes {
            true => self.write_full_pages(),
            false => Ok(()),
        }
    }

    /// Writes all but the last page of the editor's output.
    fn write_full_pages(&mut self) -> Result<(), ViewStoreError> {
        self.editor.split_output(self.page_bytes, |page, next_key| {
            self.writer.write_page(page)?;
            self.writer.next_key = next_key.into();
            Ok(())
        })
    }

    /// Finishes the open page, and copies the later pages of the base before `end_index`.
    fn close_pages(&mut self, end_index: usize) -> Result<(), ViewStoreError> {
        self.editor.finish()?;
        self.write_full_pages()?;
        self.writer.write_page(self.editor.output())?;
        let Some(base) = &self.base else {
            return Ok(());
        };
        let boundaries = base.boundaries().iter().enumerate();
        for (index, boundary) in boundaries.take(end_index).skip(self.open_index + 1) {
            (self.writer).push_page(boundary.clone(), base.read_page(index)?)?;
        }
        Ok(())
    }
}

impl Ingestion for PageIngestion<'_> {
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        check_next_key(self.merger.editor.changed_key(), key)?;
        (self.write_older_changes(Some(key)))
            .and_then(|()| self.merger.merge_change(key, value))
            .inspect_err(|_| self.has_failed = true)
    }

    fn sync_written(&mut self) -> Result<(), ViewStoreError> {
        // The library has synced the earlier tables.
        let path = self.unfinished_tables.iter_paths().next_back();
        let result = path.map_or(Ok(()), |path| {
            fs::File::options().write(true).open(path)?.sync_data()
        });
        Ok(result.inspect_err(|_| self.has_failed = true)?)
    }

    fn commit(mut self: Box<Self>) -> Result<(), ViewStoreError> {
        if self.has_failed {
            return Err(std::io::Error::other("an earlier write of the ingestion failed").into());
        }
        if self.kept_count > 0 && self.merger.editor.changed_key().is_empty() {
            return Ok(());
        }
        self.write_older_changes(None)?;
        self.merger.close_pages(usize::MAX)?;
        let pages = self.merger.writer.finish(self.tree)?;
        self.unfinished_tables.first_id = None;
        self.current.list.truncate(self.kept_count);
        self.current.list.push(Arc::new(pages));
        Ok(())
    }
}
