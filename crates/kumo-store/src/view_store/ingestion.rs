//! Merges sorted changes into the pages that they touch, as one ingestion of the tree.

use std::fs;
use std::path::{Path, PathBuf};

use lsm_tree::{AbstractTree, AnyIngestion, AnyTree};

use super::page::PageEditor;
use super::pages::{Boundary, FORMAT_VERSION, KeyKind, Pages, build_tree_key};
use super::{Ingestion, IngestionMode, ViewStoreError, check_next_key};

/// Output of this many pages is split and written, so that loading a whole view needs little memory.
const MAX_BUFFERED_PAGES: usize = 16;

pub(super) struct PageIngestion<'a> {
    tree: &'a AnyTree,
    current: &'a mut Pages,
    /// The pages that the changes apply to: none if they replace all rows.
    base: Pages,
    page_bytes: usize,
    output: AnyIngestion<'a>,
    unfinished_tables: UnfinishedTables<'a>,
    has_failed: bool,
    /// The page of `base` that is being rewritten.
    open_index: Option<usize>,
    /// The boundary of its output is the last of `boundaries`.
    editor: PageEditor,
    boundaries: Vec<Boundary>,
    /// The boundaries that were added (true) or removed (false), in ascending order.
    boundary_changes: Vec<(Boundary, bool)>,
}

/// Deletes the table files of an ingestion that is not committed. The library leaves them until the
/// next start, which would keep a full disk full.
struct UnfinishedTables<'a> {
    tree: &'a AnyTree,
    directory: PathBuf,
    first_id: Option<u64>,
}

impl Drop for UnfinishedTables<'_> {
    fn drop(&mut self) {
        for id in self
            .first_id
            .map_or(0..0, |first_id| first_id..self.tree.next_table_id())
        {
            // A file that cannot be deleted now is deleted when the store is next opened.
            let _ = fs::remove_file(self.directory.join(id.to_string()));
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
        let mut ingestion = Self {
            tree,
            base: current.clone(),
            current,
            page_bytes,
            output: tree.ingestion()?,
            unfinished_tables,
            has_failed: false,
            open_index: None,
            editor: PageEditor::default(),
            boundaries: Vec::new(),
            boundary_changes: Vec::new(),
        };
        if is_new_generation {
            ingestion.base = Pages::new(tree, ingestion.current.generation() + 1, [].into());
            ingestion.open_index = Some(0);
            ingestion.boundaries.push([].into());
            ingestion.boundary_changes.push(([].into(), true));
        }
        Ok(ingestion)
    }

    fn merge_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        let index = self.base.find_page(self.open_index.unwrap_or(0), key);
        if self.open_index != Some(index) {
            self.close_pages(index + 1)?;
            self.open_index = Some(index);
            self.editor.open(self.base.read_page(index)?);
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
            let boundary = self
                .boundaries
                .last()
                .expect("the open page has a boundary");
            let key = build_tree_key(self.base.generation(), KeyKind::Page, boundary);
            self.output.write(key, page)?;
            self.boundaries.push(next_key.into());
            self.boundary_changes
                .extend(self.boundaries.last().map(|added| (added.clone(), true)));
            Ok(())
        })
    }

    /// Writes the rest of the open page, or removes it if it has no row and is not the first.
    fn write_last_page(&mut self) -> Result<(), ViewStoreError> {
        let boundary = self
            .boundaries
            .last()
            .expect("the open page has a boundary");
        let key = build_tree_key(self.base.generation(), KeyKind::Page, boundary);
        if self.editor.output().is_empty() && !boundary.is_empty() {
            self.output.write_tombstone(key)?;
            self.boundary_changes
                .extend(self.boundaries.pop().map(|boundary| (boundary, false)));
        } else {
            self.output.write(key, self.editor.output())?;
        }
        Ok(())
    }

    /// Finishes the open page, and takes over the boundaries of the later ones before `end_index`.
    fn close_pages(&mut self, end_index: usize) -> Result<(), ViewStoreError> {
        if self.open_index.is_some() {
            self.editor.finish()?;
            self.write_full_pages()?;
            self.write_last_page()?;
        }
        let start_index = self.open_index.map_or(0, |index| index + 1);
        let unchanged = self.base.boundaries().get(start_index..end_index);
        self.boundaries
            .extend_from_slice(unchanged.unwrap_or_default());
        Ok(())
    }
}

impl Ingestion for PageIngestion<'_> {
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        check_next_key(self.editor.changed_key(), key)?;
        self.merge_change(key, value)
            .inspect_err(|_| self.has_failed = true)
    }

    fn commit(mut self: Box<Self>) -> Result<(), ViewStoreError> {
        if self.has_failed {
            return Err(std::io::Error::other("an earlier write of the ingestion failed").into());
        }
        if self.open_index.is_none() {
            return Ok(());
        }
        self.close_pages(self.base.boundaries().len())?;
        let generation = self.base.generation();
        for (boundary, is_added) in &self.boundary_changes {
            let key = build_tree_key(generation, KeyKind::Boundary, boundary);
            match is_added {
                true => self.output.write(key, FORMAT_VERSION)?,
                false => self.output.write_tombstone(key)?,
            }
        }
        self.output.finish()?;
        self.unfinished_tables.first_id = None;
        *self.current = Pages::new(self.tree, generation, self.boundaries.into());
        Ok(())
    }
}
