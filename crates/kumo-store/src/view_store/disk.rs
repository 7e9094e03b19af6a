//! The view store on disk: pages of rows in an `lsm-tree`, with no journal and no threads.
//!
//! The library has no multi-get, and one of its lookups costs as much as scanning a page, so each of
//! its values holds a page of consecutive rows. Scattered changes touch most pages, so a commit writes only
//! the changed rows, as a delta. `journal/views/view-store.md` and `journal/views/view-flush.md` have the measurements.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::config::{BlockSizePolicy, CompressionPolicy, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, SeqNo, SequenceNumberCounter,
};
use xxhash_rust::xxh3::xxh3_128;

use super::generations::Generations;
use super::ingestion::PageIngestion;
use super::pages::get_generation_start;
use super::{Ingestion, IngestionMode, StoreSnapshot, ViewStore, ViewStoreError};
use crate::error::is_read_damage;

const DEFAULT_PAGE_BYTES: usize = 8192;
/// The operating system caches the files, and the view engine keeps hot rows.
const CACHE_BYTES: u64 = 256 << 10;
/// A read searches every delta.
const MAX_DELTA_COUNT: usize = 4;
/// A delta of at most this many pages is merged into the next one.
const SMALL_DELTA_PAGES: u64 = 32;
/// Once the deltas have this percentage of the base's size, the next update writes a new base.
const UPDATE_MERGE_PERCENT: u64 = 40;
/// If one update takes them past this percentage, compaction does not wait for the next.
const COMPACTION_MERGE_PERCENT: u64 = 60;

/// A [`ViewStore`] in a directory of its own. Every commit is durable, except that Windows needs a sync.
pub struct DiskViewStore {
    directory: PathBuf,
    page_bytes: usize,
    tree: AnyTree,
    current: Arc<Generations>,
    discarded_corruption: Option<String>,
}

impl DiskViewStore {
    /// Opens the store in `directory`, or creates an empty one.
    ///
    /// A store that is too damaged to open is emptied, since the view can be rebuilt; see
    /// [`Self::discarded_corruption`].
    pub fn open(directory: &Path) -> Result<Self, ViewStoreError> {
        Self::open_with_page_size(directory, DEFAULT_PAGE_BYTES)
    }

    /// Like [`Self::open`], with the size at which pages are split.
    pub fn open_with_page_size(
        directory: &Path,
        page_bytes: usize,
    ) -> Result<Self, ViewStoreError> {
        let ((tree, current), discarded_corruption) =
            match open_tree(directory, page_bytes).map_err(classify_read_error) {
                Err(ViewStoreError::Corrupt(problem)) => {
                    fs::remove_dir_all(directory)?;
                    (open_tree(directory, page_bytes)?, Some(problem))
                }
                result => (result?, None),
            };
        Ok(Self {
            directory: directory.to_owned(),
            page_bytes,
            tree,
            current: Arc::new(current),
            discarded_corruption,
        })
    }

    /// Describes the damage that made [`Self::open`] empty the store, if it did.
    pub fn discarded_corruption(&self) -> Option<&str> {
        self.discarded_corruption.as_deref()
    }

    /// Whether the deltas are larger than `percent` of the base.
    fn are_deltas_above(&self, percent: u64) -> bool {
        (self.current.list.split_first()).is_some_and(|(base, deltas)| {
            let delta_bytes: u64 = deltas.iter().map(|delta| delta.size_bytes()).sum();
            100 * delta_bytes > percent * base.size_bytes()
        })
    }

    /// The number of generations that an update leaves as they are. It merges the newer ones into its own.
    fn count_kept_generations(&self) -> usize {
        if self.are_deltas_above(UPDATE_MERGE_PERCENT) {
            return 0;
        }
        let small_bytes = SMALL_DELTA_PAGES * self.page_bytes as u64;
        let (mut kept, mut merged_bytes) = (&self.current.list[..], 0);
        while let [_, .., newest] = kept
            && (kept.len() > MAX_DELTA_COUNT
                || newest.size_bytes() <= small_bytes.max(merged_bytes + merged_bytes / 2))
        {
            merged_bytes += newest.size_bytes();
            kept = &kept[..kept.len() - 1];
        }
        kept.len()
    }

    fn begin_generation(
        &mut self,
        kept_count: usize,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        Ok(Box::new(PageIngestion::begin(
            &self.directory,
            self.page_bytes,
            &self.tree,
            Arc::make_mut(&mut self.current),
            kept_count,
            mode == IngestionMode::Update,
        )?))
    }

    /// Removes the tables of replaced generations, and returns whether there were any. It reads no table, so
    /// it also removes corrupt ones.
    fn remove_replaced_tables(&mut self) -> Result<bool, ViewStoreError> {
        let (version, mut start) = (self.tree.current_version(), get_generation_start(0));
        for pages in &self.current.list {
            let end = get_generation_start(pages.generation());
            if version.iter_tables().any(|table| {
                let keys = &table.metadata.key_range;
                start[..] <= **keys.min() && **keys.max() < end[..]
            }) {
                self.tree.drop_range(start..end)?;
            }
            start = get_generation_start(pages.generation().saturating_add(1));
        }
        // A snapshot holds its own tables, so the tree need keep no old version.
        (self.tree.get_version_history_lock()).maintenance(&self.directory, SeqNo::MAX)?;
        Ok(self.tree.current_version().id() != version.id())
    }
}

impl ViewStore for DiskViewStore {
    fn get_spill_directory(&self) -> Option<Arc<Path>> {
        Some(self.directory.as_path().into())
    }

    fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        self.current.clone()
    }

    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        if mode == IngestionMode::Replace {
            // The corruption that is being repaired may be a deleted directory.
            fs::create_dir_all(self.directory.join(lsm_tree::file::TABLES_FOLDER))?;
            return self.begin_generation(0, mode);
        }
        self.remove_replaced_tables()?;
        self.begin_generation(self.count_kept_generations(), mode)
    }

    fn compact(&mut self) -> Result<bool, ViewStoreError> {
        let needs_base = self.are_deltas_above(COMPACTION_MERGE_PERCENT);
        if needs_base {
            self.begin_generation(0, IngestionMode::Update)?.commit()?;
        }
        Ok(self.remove_replaced_tables()? || needs_base)
    }

    fn sync(&mut self) -> Result<(), ViewStoreError> {
        // The library syncs no directory on Windows.
        if cfg!(windows) {
            kumo_platform::sync_directory(&self.directory.join(lsm_tree::file::TABLES_FOLDER))?;
            kumo_platform::sync_directory(&self.directory)?;
        }
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        self.tree.disk_space()
    }
}

fn open_tree(
    directory: &Path,
    page_bytes: usize,
) -> Result<(AnyTree, Generations), ViewStoreError> {
    verify_table_list(directory)?;
    remove_foreign_entries(&directory.join(lsm_tree::file::TABLES_FOLDER))?;
    let (sequence, visible_sequence) = <(SequenceNumberCounter, SequenceNumberCounter)>::default();
    let tree = Config::new(directory, sequence.clone(), visible_sequence)
        .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
        .data_block_size_policy(BlockSizePolicy::all(page_bytes as u32 / 2))
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        // Every lookup is for a page that exists, so tables need no filter.
        .expect_point_read_hits(true)
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true))
        // The library pins nothing of an ingested table, so a lookup would read its whole index.
        .index_block_partitioning_policy(PinningPolicy::all(true))
        .open()?;
    sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
    let generations = Generations::load(&tree)?;
    Ok((tree, generations))
}

/// Removes what other programs, such as file indexers, have put in `tables_directory`. The library panics at a
/// directory there, and takes an unknown file for corruption.
fn remove_foreign_entries(tables_directory: &Path) -> io::Result<()> {
    if !tables_directory.try_exists()? {
        return Ok(());
    }
    for entry in fs::read_dir(tables_directory)? {
        let entry = entry?;
        let path = entry.path();
        let removal = if path.is_dir() {
            fs::remove_dir_all(&path)
        } else if entry.file_name().to_string_lossy().parse::<u64>().is_err() {
            fs::remove_file(&path)
        } else {
            continue;
        };
        removal.map_err(|error| {
            let message = format!(
                "cannot remove {}, which is not a table: {error}",
                path.display()
            );
            io::Error::new(error.kind(), message)
        })?;
        tracing::warn!("removed {}, which is not a table", path.display());
    }
    Ok(())
}

/// Makes `error`, from a read, [`ViewStoreError::Corrupt`] if its cause is an unreadable sector.
pub(super) fn classify_read_error(error: ViewStoreError) -> ViewStoreError {
    match error {
        ViewStoreError::Io(cause) if is_read_damage(&cause) => {
            ViewStoreError::Corrupt(cause.to_string())
        }
        error => error,
    }
}

/// Checks the checksum of the tree's list of tables, which the library writes but does not read.
fn verify_table_list(directory: &Path) -> Result<(), ViewStoreError> {
    let path = directory.join(lsm_tree::file::CURRENT_VERSION_FILE);
    if !path.try_exists()? {
        return match directory.join(lsm_tree::file::TABLES_FOLDER).try_exists()? {
            true => Err(ViewStoreError::Corrupt(
                "the list of tables is missing".into(),
            )),
            false => Ok(()),
        };
    }
    let current = fs::read(path)?;
    let is_intact = current.split_first_chunk().is_some_and(|(id, rest)| {
        let list = fs::read(directory.join(format!("v{}", u64::from_le_bytes(*id))));
        list.is_ok_and(|list| rest.starts_with(&xxh3_128(&list).to_le_bytes()))
    });
    is_intact
        .then_some(())
        .ok_or_else(|| ViewStoreError::Corrupt("the list of tables is damaged".into()))
}

impl From<lsm_tree::Error> for ViewStoreError {
    fn from(error: lsm_tree::Error) -> Self {
        use std::io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match error {
            lsm_tree::Error::Io(error)
                if !matches!(
                    error.kind(),
                    InvalidData | InvalidInput | NotFound | UnexpectedEof
                ) =>
            {
                Self::Io(error)
            }
            other => Self::Corrupt(other.to_string()),
        }
    }
}
