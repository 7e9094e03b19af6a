//! The view store on disk: a two-level log-structured merge tree with no journal and no threads.
//!
//! Each ingestion becomes one delta table. Compaction merges small deltas with each other, and
//! folds them into the base one table at a time, so it needs little extra disk space.
//! `journal/views/view-store.md` compares this with the `lsm-tree` crate.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::block::StoredValue;
use super::scan::MergeCursor;
use super::table::{Table, TableWriter, get_table_path};
use super::version::{MANIFEST_FILE, Version, scan_tables, sum_table_bytes};
use super::{Ingestion, IngestionMode, StoreSnapshot, ViewStore, ViewStoreError, check_next_key};

/// Number of similar-sized deltas that are merged into one.
const DELTA_MERGE_WIDTH: usize = 4;
/// Above this count, deltas are merged whatever their sizes.
const TARGET_DELTA_COUNT: usize = 12;
/// At this count an ingestion runs compaction first.
const MAX_DELTA_COUNT: usize = 24;
/// Deltas are folded into the base once they exceed the base's size divided by this.
const BASE_TO_DELTA_RATIO: u64 = 2;
/// Base tables grow with the base, so that about this many files are open.
const TARGET_BASE_TABLE_COUNT: u64 = 64;
const DEFAULT_TABLE_BYTES: u64 = 2 << 20;

/// A [`ViewStore`] in a directory of its own.
pub struct DiskViewStore {
    directory: PathBuf,
    min_table_bytes: u64,
    current: Arc<Version>,
    /// Ids of all finished table files, in or out of `current`.
    table_ids: Vec<u64>,
    next_table_id: u64,
    /// Tables of `current` with a smaller id are durable.
    first_unsynced_id: u64,
    is_manifest_stale: bool,
    fold: Option<Fold>,
    discarded_corruption: Option<String>,
}

/// Progress of folding the oldest deltas into the base. It need not be saved: the deltas stay in
/// the version until the fold ends, and they override base tables that already contain them.
#[derive(Clone)]
struct Fold {
    delta_count: usize,
    next_key: Vec<u8>,
}

impl DiskViewStore {
    /// Opens the store in `directory`, or creates an empty one.
    ///
    /// A store that is too damaged to open is emptied, since the view can be rebuilt; see
    /// [`Self::discarded_corruption`].
    pub fn open(directory: &Path) -> Result<Self, ViewStoreError> {
        Self::open_with_table_size(directory, DEFAULT_TABLE_BYTES)
    }

    /// Like [`Self::open`], with the smallest size at which base tables are split. It also
    /// scales the work of one compaction step.
    pub fn open_with_table_size(
        directory: &Path,
        min_table_bytes: u64,
    ) -> Result<Self, ViewStoreError> {
        fs::create_dir_all(directory)?;
        let (version, discarded_corruption) = match Version::load(directory) {
            Err(ViewStoreError::Corrupt(problem)) => {
                Version::default().save(directory)?;
                (Version::default(), Some(problem))
            }
            result => (result?, None),
        };
        let table_ids: Vec<u64> = version.tables().map(|table| table.handle.id).collect();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let is_live = |id: &u64| get_table_path(directory, *id) == path;
            if path.is_file() && !path.ends_with(MANIFEST_FILE) && !table_ids.iter().any(is_live) {
                fs::remove_file(path)?;
            }
        }
        let next_table_id = table_ids.iter().max().map_or(0, |id| id + 1);
        Ok(Self {
            directory: directory.to_owned(),
            min_table_bytes,
            current: Arc::new(version),
            table_ids,
            next_table_id,
            first_unsynced_id: next_table_id,
            is_manifest_stale: false,
            fold: None,
            discarded_corruption,
        })
    }

    /// Describes the damage that made [`Self::open`] empty the store, if it did.
    pub fn discarded_corruption(&self) -> Option<&str> {
        self.discarded_corruption.as_deref()
    }

    fn edit_version(&mut self) -> &mut Version {
        self.is_manifest_stale = true;
        Arc::make_mut(&mut self.current)
    }

    /// Returns how many of the newest deltas should be merged into one, if any.
    fn choose_delta_merge(&self) -> Option<usize> {
        let folding_count = self.fold.as_ref().map_or(0, |fold| fold.delta_count);
        let deltas = &self.current.deltas[..self.current.deltas.len() - folding_count];
        let is_similar = |&index: &usize| {
            index == 0 || deltas[index].size_bytes() <= 2 * sum_table_bytes(&deltas[..index])
        };
        match (0..deltas.len()).take_while(is_similar).count() {
            count if count >= DELTA_MERGE_WIDTH => Some(count),
            _ => (deltas.len() > TARGET_DELTA_COUNT).then_some(DELTA_MERGE_WIDTH),
        }
    }

    fn merge_deltas(&mut self, count: usize) -> Result<(), ViewStoreError> {
        let cursor = scan_tables(&self.current.deltas[..count], &[], &[], None);
        let merged = RunWriter::new(self, Level::Delta).write_all(cursor)?;
        self.edit_version().deltas.splice(..count, merged);
        Ok(())
    }

    fn is_fold_due(&self) -> bool {
        let threshold = sum_table_bytes(&self.current.base).max(self.min_table_bytes / 4);
        sum_table_bytes(&self.current.deltas) > threshold / BASE_TO_DELTA_RATIO
    }

    /// Rewrites the next base table that has changed rows, or ends the fold.
    fn continue_fold(&mut self, fold: Fold) -> Result<(), ViewStoreError> {
        let version = self.current.clone();
        let kept_count = version.deltas.len() - fold.delta_count;
        let (deltas, base) = (&version.deltas[kept_count..], &version.base);
        let mut changes = scan_tables(deltas, &[], &fold.next_key, None);
        if !changes.advance()? {
            self.edit_version().deltas.truncate(kept_count);
            self.fold = None;
            return Ok(());
        }
        // A base table owns the keys after its predecessor's; the last one owns all later keys.
        let changed_key = changes.current_row().0;
        let bounded = &base[..base.len().saturating_sub(1)];
        let index = bounded.partition_point(|table| table.last_key() < changed_key);
        let get_end_key = |table: &Arc<Table>| [table.last_key(), &[0]].concat();
        let start = bounded[..index].last().map(get_end_key).unwrap_or_default();
        let end = bounded.get(index).map(get_end_key);
        let replaced = index..base.len().min(index + 1);
        let cursor = scan_tables(deltas, &base[replaced.clone()], &start, end.as_deref());
        let tables = RunWriter::new(self, Level::Base).write_all(cursor)?;
        self.edit_version().base.splice(replaced, tables);
        self.fold = end.map(|next_key| Fold { next_key, ..fold });
        if self.fold.is_none() {
            self.edit_version().deltas.truncate(kept_count);
        }
        Ok(())
    }
}

impl ViewStore for DiskViewStore {
    fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        self.current.clone()
    }

    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        let level = match mode {
            IngestionMode::Update if self.current.tables().next().is_some() => {
                while self.current.deltas.len() >= MAX_DELTA_COUNT && self.compact()? {}
                Level::Delta
            }
            _ => Level::Base,
        };
        Ok(Box::new(DiskIngestion {
            writer: RunWriter::new(self, level),
            mode,
            previous_key: Vec::new(),
            has_failed: false,
        }))
    }

    fn compact(&mut self) -> Result<bool, ViewStoreError> {
        if self.fold.is_none() && self.is_fold_due() {
            self.fold = Some(Fold {
                delta_count: self.current.deltas.len(),
                next_key: Vec::new(),
            });
        }
        if let Some(count) = self.choose_delta_merge() {
            self.merge_deltas(count)?;
        } else if let Some(fold) = self.fold.clone() {
            self.continue_fold(fold)?;
        }
        let has_worked = self.is_manifest_stale;
        self.sync()?;
        Ok(has_worked)
    }

    fn sync(&mut self) -> Result<(), ViewStoreError> {
        if self.is_manifest_stale {
            for table in self.current.tables() {
                if table.handle.id >= self.first_unsynced_id {
                    table.sync()?;
                }
            }
            self.current.save(&self.directory)?;
            self.first_unsynced_id = self.next_table_id;
            self.is_manifest_stale = false;
            // Snapshots keep deleted files open. A failed deletion is retried by the next sync.
            self.table_ids.retain(|&id| {
                self.current.tables().any(|table| table.handle.id == id)
                    || fs::remove_file(get_table_path(&self.directory, id)).is_err()
            });
        }
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        sum_table_bytes(&self.current.deltas) + sum_table_bytes(&self.current.base)
    }
}

impl Drop for DiskViewStore {
    fn drop(&mut self) {
        // On failure the store reopens at the previous manifest, as it does after a crash.
        let _ = self.sync();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Level {
    Delta,
    Base,
}

/// Writes ascending rows as one delta table or as several base tables. If dropped before
/// [`RunWriter::finish`], it deletes them.
struct RunWriter<'a> {
    store: &'a mut DiskViewStore,
    level: Level,
    previous_base_bytes: u64,
    split_bytes: u64,
    writer: Option<TableWriter>,
    tables: Vec<Arc<Table>>,
}

impl<'a> RunWriter<'a> {
    fn new(store: &'a mut DiskViewStore, level: Level) -> Self {
        Self {
            previous_base_bytes: sum_table_bytes(&store.current.base),
            split_bytes: u64::MAX,
            store,
            level,
            writer: None,
            tables: Vec::new(),
        }
    }

    fn write_row(&mut self, key: &[u8], value: StoredValue<'_>) -> Result<(), ViewStoreError> {
        if self.level == Level::Base && value.is_none() {
            return Ok(());
        }
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let writer = self.create_table()?;
                self.writer.insert(writer)
            }
        };
        writer.write_row(key, value)?;
        if writer.size_bytes() >= self.split_bytes {
            self.finish_table()?;
        }
        Ok(())
    }

    fn create_table(&mut self) -> Result<TableWriter, ViewStoreError> {
        if self.level == Level::Base {
            let base_bytes = self.previous_base_bytes.max(sum_table_bytes(&self.tables));
            let target = (base_bytes / TARGET_BASE_TABLE_COUNT).max(self.store.min_table_bytes);
            // A rewritten table may grow to twice the target before it is split; with equal
            // limits, each rewrite of a full table would leave a tiny second one.
            let is_first = self.tables.is_empty();
            self.split_bytes = if is_first { 2 * target } else { target };
        }
        let id = self.store.next_table_id;
        self.store.next_table_id += 1;
        TableWriter::create(&self.store.directory, id, self.level == Level::Delta)
    }

    fn finish_table(&mut self) -> Result<(), ViewStoreError> {
        if let Some(writer) = self.writer.take() {
            self.tables.push(Arc::new(writer.finish()?));
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<Vec<Arc<Table>>, ViewStoreError> {
        self.finish_table()?;
        let ids = self.tables.iter().map(|table| table.handle.id);
        self.store.table_ids.extend(ids);
        Ok(std::mem::take(&mut self.tables))
    }

    fn write_all(mut self, mut cursor: MergeCursor) -> Result<Vec<Arc<Table>>, ViewStoreError> {
        while cursor.advance()? {
            let (key, value) = cursor.current_row();
            self.write_row(key, value)?;
        }
        self.finish()
    }
}

impl Drop for RunWriter<'_> {
    fn drop(&mut self) {
        for table in &self.tables {
            // On failure the next open deletes the file, since no manifest lists it.
            let _ = fs::remove_file(get_table_path(&self.store.directory, table.handle.id));
        }
    }
}

struct DiskIngestion<'a> {
    writer: RunWriter<'a>,
    mode: IngestionMode,
    previous_key: Vec<u8>,
    /// A failed write leaves the table file in an unknown state.
    has_failed: bool,
}

impl Ingestion for DiskIngestion<'_> {
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError> {
        check_next_key(&self.previous_key, key)?;
        key.clone_into(&mut self.previous_key);
        (self.writer.write_row(key, value)).inspect_err(|_| self.has_failed = true)
    }

    fn commit(mut self: Box<Self>) -> Result<(), ViewStoreError> {
        if self.has_failed {
            return Err(std::io::Error::other("an earlier write of this ingestion failed").into());
        }
        let tables = self.writer.finish()?;
        let store = &mut *self.writer.store;
        match self.writer.level {
            Level::Delta => drop(store.edit_version().deltas.splice(..0, tables)),
            Level::Base => {
                store.fold = None;
                *store.edit_version() = Version {
                    deltas: Vec::new(),
                    base: tables,
                };
            }
        }
        match self.mode {
            IngestionMode::Update => Ok(()),
            IngestionMode::Replace => store.sync(),
        }
    }
}
