//! The view store on disk: pages of rows in an `lsm-tree`, with no journal and no threads.
//!
//! The library has no multi-get, and one of its lookups costs as much as scanning a page, so each of
//! its values holds a page of consecutive rows. `journal/view-store.md` has the measurements.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{BlockSizePolicy, CompressionPolicy, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, SeqNo, SequenceNumberCounter,
};
use xxhash_rust::xxh3::xxh3_128;

use super::ingestion::PageIngestion;
use super::pages::{Pages, get_generation_start};
use super::{Ingestion, IngestionMode, StoreSnapshot, ViewStore, ViewStoreError};

const DEFAULT_PAGE_BYTES: usize = 8192;
/// The operating system caches the files, and the view engine keeps hot rows.
const CACHE_BYTES: u64 = 256 << 10;
const TABLE_BYTES: u64 = 8 << 20;
/// The number of uncompacted ingestions at which the next one compacts first.
const MAX_UNCOMPACTED_COUNT: usize = 12;

/// A [`ViewStore`] in a directory of its own. Every commit is durable.
pub struct DiskViewStore {
    directory: PathBuf,
    page_bytes: usize,
    tree: AnyTree,
    current: Pages,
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
        let ((tree, current), discarded_corruption) = match open_tree(directory, page_bytes) {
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
            current,
            discarded_corruption,
        })
    }

    /// Describes the damage that made [`Self::open`] empty the store, if it did.
    pub fn discarded_corruption(&self) -> Option<&str> {
        self.discarded_corruption.as_deref()
    }

    /// Whether a quarter of the tree's items is dead once `replaced_page_count` more pages are replaced.
    fn needs_full_compaction(&self, replaced_page_count: usize) -> bool {
        // Each page has two items: itself and its boundary.
        let live_item_count = 2 * self.current.boundaries().len();
        3 * (self.tree.approximate_len() + 2 * replaced_page_count) > 4 * live_item_count
    }
}

impl ViewStore for DiskViewStore {
    fn snapshot(&self) -> Arc<dyn StoreSnapshot> {
        Arc::new(self.current.clone())
    }

    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError> {
        if mode == IngestionMode::Update && self.tree.l0_run_count() >= MAX_UNCOMPACTED_COUNT {
            self.compact()?;
        }
        let Self {
            directory,
            page_bytes,
            tree,
            current,
            ..
        } = self;
        Ok(Box::new(PageIngestion::begin(
            directory,
            *page_bytes,
            tree,
            current,
            mode,
        )?))
    }

    fn select_update_mode(&self, keys: &mut dyn Iterator<Item = &[u8]>) -> IngestionMode {
        let boundaries = self.current.boundaries();
        if boundaries.is_empty() {
            return IngestionMode::Update;
        }
        let (mut is_changed, mut index) = (vec![false; boundaries.len()], 0);
        for key in keys {
            let first_index = if *boundaries[index].key <= *key {
                index
            } else {
                0
            };
            index = self.current.find_page(first_index, key);
            is_changed[index] = true;
        }
        match self.needs_full_compaction(is_changed.into_iter().filter(|&flag| flag).count()) {
            true => IngestionMode::Rewrite,
            false => IngestionMode::Update,
        }
    }

    fn compact(&mut self) -> Result<bool, ViewStoreError> {
        let version = self.tree.current_version().id();
        let mut replaced = self.tree.range(
            ..get_generation_start(self.current.generation()),
            SeqNo::MAX,
            None,
        );
        if replaced.next().is_some() {
            // This reads no table, so it also removes those of a corrupt generation.
            self.tree
                .drop_range(..get_generation_start(self.current.generation()))?;
        }
        // One ingestion can rewrite every page. It stays beside the older tables only if it is small.
        let is_large = 4 * self.tree.current_version().l0().size() >= self.tree.disk_space();
        let strategy = Leveled::default()
            .with_l0_threshold(if is_large { 1 } else { 2 })
            .with_table_target_size(TABLE_BYTES);
        // A snapshot holds its own tables, so the tree need keep no old value or version.
        // The strategy may never merge a large table with the pages that it replaces.
        if self.needs_full_compaction(0) {
            self.tree.major_compact(TABLE_BYTES, SeqNo::MAX)?;
        } else {
            self.tree.compact(Arc::new(strategy), SeqNo::MAX)?;
        }
        self.tree
            .get_version_history_lock()
            .maintenance(&self.directory, SeqNo::MAX)?;
        self.current.follow_tree(&self.tree);
        Ok(self.tree.current_version().id() != version)
    }

    fn size_bytes(&self) -> u64 {
        self.tree.disk_space()
    }
}

fn open_tree(directory: &Path, page_bytes: usize) -> Result<(AnyTree, Pages), ViewStoreError> {
    verify_table_list(directory)?;
    let (sequence, visible_sequence) = <(SequenceNumberCounter, SequenceNumberCounter)>::default();
    let tree = Config::new(directory, sequence.clone(), visible_sequence)
        .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
        .data_block_size_policy(BlockSizePolicy::all(page_bytes as u32 / 2))
        .data_block_compression_policy(CompressionPolicy::all(CompressionType::None))
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true))
        // The library pins nothing of an ingested table, so a lookup would read its whole index and filter.
        .filter_block_partitioning_policy(PinningPolicy::all(true))
        .index_block_partitioning_policy(PinningPolicy::all(true))
        .open()?;
    sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
    let pages = Pages::load(&tree)?;
    Ok((tree, pages))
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
