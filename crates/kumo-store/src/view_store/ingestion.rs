//! Merges sorted changes into the pages that they touch, as one ingestion of the tree.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::{AbstractTree, AnyIngestion, AnyTree};

use super::boundary::Boundary;
use super::page::PageEditor;
use super::pages::{KeyKind, Pages, build_tree_key};
use super::{Ingestion, IngestionMode, ViewStoreError, check_next_key};

/// Output of this many pages is split and written, so that loading a whole view needs little memory.
const MAX_BUFFERED_PAGES: usize = 16;

pub(super) struct PageIngestion<'a> {
    tree: &'a AnyTree,
    current: &'a mut Pages,
    /// The pages that the changes apply to: none if they replace all rows.
    base: Pages,
    page_bytes: usize,
    writer: PageWriter<'a>,
    unfinished_tables: UnfinishedTables<'a>,
    has_failed: bool,
    /// The page of `base` that is being rewritten.
    open_index: Option<usize>,
    editor: PageEditor,
}

/// Writes pages in ascending order, and then their boundaries.
struct PageWriter<'a> {
    output: AnyIngestion<'a>,
    generation: u32,
    /// The lowest key that the next page may hold.
    next_key: Arc<[u8]>,
    /// Those of all pages before it.
    boundaries: Vec<Boundary>,
    /// The key of each page that was written, with its index in `boundaries`, or was removed.
    changes: Vec<(Arc<[u8]>, Option<usize>)>,
}

impl PageWriter<'_> {
    /// Writes the page at `next_key`, or removes it if it has no row and is not the first.
    fn write_page(&mut self, rows: &[u8]) -> Result<(), ViewStoreError> {
        let key = std::mem::take(&mut self.next_key);
        let tree_key = build_tree_key(self.generation, KeyKind::Page, &key);
        if rows.is_empty() && !key.is_empty() {
            self.changes.push((key, None));
            return Ok(self.output.write_tombstone(tree_key)?);
        }
        self.changes
            .push((key.clone(), Some(self.boundaries.len())));
        let (boundary, page) = Boundary::build_with_page(key, rows)?;
        self.boundaries.push(boundary);
        Ok(self.output.write(tree_key, page)?)
    }

    /// Writes page `index` of `source` unchanged.
    fn copy_page(&mut self, source: &Pages, index: usize) -> Result<(), ViewStoreError> {
        let boundary = source.boundaries()[index].clone();
        let tree_key = build_tree_key(self.generation, KeyKind::Page, &boundary.key);
        self.changes
            .push((boundary.key.clone(), Some(self.boundaries.len())));
        self.boundaries.push(boundary);
        Ok(self.output.write(tree_key, source.read_page(index)?)?)
    }

    /// Commits the ingestion, and returns the boundaries of all pages.
    fn finish(mut self) -> Result<Vec<Boundary>, ViewStoreError> {
        for (key, index) in self.changes {
            let tree_key = build_tree_key(self.generation, KeyKind::Boundary, &key);
            match index.map(|index| self.boundaries[index].encode_value()) {
                Some(value) => self.output.write(tree_key, value)?,
                None => self.output.write_tombstone(tree_key)?,
            }
        }
        self.output.finish()?;
        Ok(self.boundaries)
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
    pub fn begin(
        directory: &Path,
        page_bytes: usize,
        tree: &'a AnyTree,
        current: &'a mut Pages,
        mode: IngestionMode,
    ) -> Result<Self, ViewStoreError> {
        let unfinished_tables = UnfinishedTables {
            tree,
            directory: directory.join(lsm_tree::file::TABLES_FOLDER),
            first_id: Some(tree.next_table_id()),
        };
        let is_new_generation = mode == IngestionMode::Replace || current.boundaries().is_empty();
        let base = match is_new_generation {
            true => Pages::new(tree, current.generation() + 1, [].into()),
            false => current.clone(),
        };
        let writer = PageWriter {
            output: tree.ingestion()?,
            generation: current.generation()
                + u32::from(is_new_generation || mode == IngestionMode::Rewrite),
            next_key: Arc::default(),
            boundaries: Vec::new(),
            changes: Vec::new(),
        };
        Ok(Self {
            tree,
            base,
            current,
            page_bytes,
            writer,
            unfinished_tables,
            has_failed: false,
            open_index: is_new_generation.then_some(0),
            editor: PageEditor::default(),
        })
    }

    fn merge_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        let index = self.base.find_page(self.open_index.unwrap_or(0), key);
        if self.open_index != Some(index) {
            self.close_pages(index)?;
            self.writer.next_key = self.base.boundaries()[index].key.clone();
            self.open_index = Some(index);
            self.editor.open(self.base.read_page(index)?)?;
        }
        self.editor.change_row(key, value)?;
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

    /// Finishes the open page, and takes over the boundaries of the later ones before `end_index`.
    fn close_pages(&mut self, end_index: usize) -> Result<(), ViewStoreError> {
        if self.open_index.is_some() {
            self.editor.finish()?;
            self.write_full_pages()?;
            self.writer.write_page(self.editor.output())?;
        }
        let start_index = self.open_index.map_or(0, |index| index + 1);
        if self.writer.generation != self.base.generation() {
            return (start_index..end_index)
                .try_for_each(|index| self.writer.copy_page(&self.base, index));
        }
        let unchanged = self.base.boundaries().get(start_index..end_index);
        (self.writer.boundaries).extend_from_slice(unchanged.unwrap_or_default());
        Ok(())
    }
}

impl Ingestion for PageIngestion<'_> {
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        check_next_key(self.editor.changed_key(), key)?;
        self.merge_change(key, value)
            .inspect_err(|_| self.has_failed = true)
    }

    fn sync_written(&mut self) -> Result<(), ViewStoreError> {
        // The library has synced the earlier tables.
        let path = self.unfinished_tables.iter_paths().next_back();
        let result = path.map_or(Ok(()), |path| fs::File::open(path)?.sync_data());
        Ok(result.inspect_err(|_| self.has_failed = true)?)
    }

    fn commit(mut self: Box<Self>) -> Result<(), ViewStoreError> {
        if self.has_failed {
            return Err(std::io::Error::other("an earlier write of the ingestion failed").into());
        }
        if self.open_index.is_none() {
            return Ok(());
        }
        self.close_pages(self.base.boundaries().len())?;
        let generation = self.writer.generation;
        let boundaries = self.writer.finish()?;
        self.unfinished_tables.first_id = None;
        *self.current = Pages::new(self.tree, generation, boundaries.into());
        Ok(())
    }
}
