//! Merges sorted changes into the pages that they touch, as one ingestion of the tree.

use std::fs;
use std::path::{Path, PathBuf};

use lsm_tree::{AbstractTree, AnyIngestion, AnyTree};

use super::page::{PageReader, PageWriter};
use super::pages::{Boundary, FORMAT_VERSION, KeyKind, Pages, build_tree_key};
use super::{Ingestion, IngestionMode, ViewStoreError, check_next_key};

pub(super) struct PageIngestion<'a> {
    tree: &'a AnyTree,
    current: &'a mut Pages,
    /// The pages that the changes apply to: none if they replace all rows.
    base: Pages,
    page_bytes: usize,
    output: AnyIngestion<'a>,
    unfinished_tables: UnfinishedTables<'a>,
    previous_key: Vec<u8>,
    has_failed: bool,
    /// The page of `base` that is being rewritten, and its first row that is not yet copied.
    open_index: Option<usize>,
    reader: PageReader,
    has_old_row: bool,
    /// The page that is being written, whose boundary is the last of `boundaries`.
    writer: PageWriter,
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
            previous_key: Vec::new(),
            has_failed: false,
            open_index: None,
            reader: PageReader::default(),
            has_old_row: false,
            writer: PageWriter::default(),
            boundaries: Vec::new(),
            boundary_changes: Vec::new(),
        };
        if is_new_generation {
            ingestion.base = Pages::new(tree, ingestion.current.generation() + 1, [].into());
            ingestion.open_index = Some(0);
            ingestion.add_boundary(&[]);
        }
        Ok(ingestion)
    }

    fn merge_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        let index = self.base.find_page(self.open_index.unwrap_or(0), key);
        if self.open_index != Some(index) {
            self.close_pages(index + 1)?;
            self.open_index = Some(index);
            self.reader.open(self.base.read_page(index)?);
            self.has_old_row = self.reader.advance()?;
        }
        self.copy_rows(Some(key))?;
        if self.has_old_row && self.reader.row().0 == key {
            self.has_old_row = self.reader.advance()?;
        }
        if let Some(value) = value {
            if self.is_page_full() {
                self.split_page(key)?;
            }
            self.writer.push_row(key, value);
        }
        Ok(())
    }

    /// Copies the open page's rows before `end`.
    fn copy_rows(&mut self, end: Option<&[u8]>) -> Result<(), ViewStoreError> {
        // After the first, each row follows its old predecessor, so its encoding stays valid.
        let mut is_encoding_valid = false;
        while self.has_old_row && end.is_none_or(|end| self.reader.row().0 < end) {
            if self.is_page_full() {
                let key = self.reader.row().0.to_vec();
                self.split_page(&key)?;
                is_encoding_valid = false;
            }
            self.writer.copy_row(
                &self.reader,
                std::mem::replace(&mut is_encoding_valid, true),
            );
            self.has_old_row = self.reader.advance()?;
        }
        Ok(())
    }

    /// A page may grow by half before it is split, so that a small insertion leaves no tiny page.
    fn is_page_full(&self) -> bool {
        let (length, half) = (self.writer.bytes().len(), self.page_bytes / 2);
        let has_large_rest =
            self.base.boundaries().is_empty() || self.reader.count_remaining_bytes() >= half;
        length >= self.page_bytes + if has_large_rest { 0 } else { half }
    }

    fn split_page(&mut self, next_boundary: &[u8]) -> Result<(), ViewStoreError> {
        self.write_page()?;
        self.add_boundary(next_boundary);
        Ok(())
    }

    fn add_boundary(&mut self, key: &[u8]) {
        let boundary = Boundary::from(key);
        self.boundary_changes.push((boundary.clone(), true));
        self.boundaries.push(boundary);
    }

    /// Writes the page, or removes it if it has no row and is not the first.
    fn write_page(&mut self) -> Result<(), ViewStoreError> {
        let Some(boundary) = self.boundaries.last() else {
            return Ok(());
        };
        let key = build_tree_key(self.base.generation(), KeyKind::Page, boundary);
        if self.writer.bytes().is_empty() && !boundary.is_empty() {
            self.output.write_tombstone(key)?;
            self.boundary_changes
                .extend(self.boundaries.pop().map(|boundary| (boundary, false)));
        } else {
            self.output.write(key, self.writer.bytes())?;
        }
        self.writer.clear();
        Ok(())
    }

    /// Finishes the open page, and takes over the boundaries of the later ones before `end_index`.
    fn close_pages(&mut self, end_index: usize) -> Result<(), ViewStoreError> {
        if self.open_index.is_some() {
            self.copy_rows(None)?;
            self.write_page()?;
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
        check_next_key(&self.previous_key, key)?;
        key.clone_into(&mut self.previous_key);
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
