//! Settings and storage of a view.

use std::sync::Arc;

use kumo_store::{
    FileSystem, MemoryFileSystem,
    view_store::{MemoryViewStore, ViewStore},
};

/// Memory budgets, and the rebase strategy. No setting changes the result of a view's entries.
#[derive(Clone, Copy, Debug)]
pub struct ViewConfig {
    /// Unconfirmed entries spill to disk once their records in memory exceed this size.
    pub overlay_bytes: usize,
    /// Local writes are refused while those records exceed this size, and the disk accepts no spill. At 1.5 times this
    /// size of records or of confirmed changes, the view pauses until the disk accepts them.
    pub unspilled_bytes: usize,
    /// Confirmed changes are committed to the store once they exceed this size, or a quarter of it in an idle view.
    pub unflushed_bytes: usize,
    /// An idle view also commits them once a restart would replay this many small entries, or the equivalent in
    /// checkpoints and bytes. A busy view allows twice as many.
    pub replay_entry_count: u64,
    /// The cache of confirmed rows is emptied once it exceeds this size, or as little as a quarter beside a long tail.
    pub cache_bytes: usize,
    /// One step of the worker applies about this many entries at most, or one checkpoint.
    pub step_entry_count: usize,
    /// The budgets are checked at the latest after entries of this size, or that read or write this much.
    pub execution_bytes: usize,
    /// Work on fewer unconfirmed entries than this never waits for later input, and fewer new ones are no
    /// [backlog](crate::BacklogFilter).
    pub min_deferred_entry_count: u64,
    /// How entries after a reordered position are applied again.
    pub rebase_strategy: RebaseStrategy,
}

impl Default for ViewConfig {
    fn default() -> Self {
        Self {
            overlay_bytes: 64 << 20,
            unspilled_bytes: 64 << 20,
            unflushed_bytes: 16 << 20,
            replay_entry_count: 300_000,
            cache_bytes: 16 << 20,
            step_entry_count: 65_536,
            execution_bytes: 16 << 20,
            min_deferred_entry_count: 1024,
            rebase_strategy: RebaseStrategy::default(),
        }
    }
}

/// How entries after a reordered position are applied again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RebaseStrategy {
    /// Executes an entry only if a row that it used has another value, and otherwise repeats its writes.
    #[default]
    ChangedInputs,
    /// Executes every entry again, over its resolved slots.
    ///
    /// It saves one comparison per slot, and is off because it was 1.1 to 2.4 times slower in every case of
    /// `journal/views/rebase.md`. Turn it on to test whether a wrong view comes from an application whose result
    /// depends on more than its slots.
    WholeSuffix,
}

/// Where a view keeps its data. All of it can be rebuilt from history or from a snapshot.
pub struct ViewStores {
    /// The confirmed rows.
    pub confirmed: Box<dyn ViewStore>,
    /// The rows that spilled unconfirmed entries changed.
    pub overlay: Box<dyn ViewStore>,
    /// Gets the directory `overlay-segments`, with the undo records of spilled entries.
    pub file_system: Arc<dyn FileSystem>,
}

impl ViewStores {
    /// Empty stores in memory.
    pub fn in_memory() -> Self {
        Self {
            confirmed: Box::new(MemoryViewStore::default()),
            overlay: Box::new(MemoryViewStore::default()),
            file_system: Arc::new(MemoryFileSystem::default()),
        }
    }
}
