//! Ordered key-value storage for the confirmed view.
//!
//! A [`ViewStore`] has one writer, which commits sorted batches atomically, and any number of
//! readers, each on an immutable [`StoreSnapshot`]. The view can be rebuilt from history, so a
//! crash may lose the newest ingestions. It never exposes part of one, and damaged data gives
//! [`ViewStoreError::Corrupt`] instead of a wrong or missing row.

mod boundary;
mod disk;
mod generations;
mod ingestion;
mod memory;
mod page;
mod pages;
mod skip_index;

use std::io;
use std::sync::Arc;

pub use disk::DiskViewStore;
pub use memory::MemoryViewStore;
#[cfg(feature = "fuzzing")]
pub use page::check_page;
pub use page::{compare_keys, count_common_prefix};

/// Maximum key length in bytes.
pub const MAX_KEY_BYTES: usize = 4096;

/// The writer's side of a view store.
pub trait ViewStore: Send {
    /// Returns a directory on the store's disk for the files of a [`SpillBuffer`](crate::SpillBuffer).
    fn get_spill_directory(&self) -> Option<Arc<std::path::Path>> {
        None
    }

    /// Returns the rows of all ingestions committed so far. Takes constant time.
    fn snapshot(&self) -> Arc<dyn StoreSnapshot>;

    /// Starts an atomic batch. Dropping it without a commit changes nothing.
    fn begin_ingestion(
        &mut self,
        mode: IngestionMode,
    ) -> Result<Box<dyn Ingestion + '_>, ViewStoreError>;

    /// Runs one step of compaction, then [`Self::sync`], and returns whether there was any work.
    ///
    /// The store has no threads of its own: call this after ingestions, when idle, until it
    /// returns `false`. It frees the space of replaced rows.
    fn compact(&mut self) -> Result<bool, ViewStoreError>;

    /// Makes all committed ingestions durable. Call it before pruning the history behind them.
    fn sync(&mut self) -> Result<(), ViewStoreError> {
        Ok(())
    }

    /// Returns the size of the store's live data in bytes.
    fn size_bytes(&self) -> u64;

    /// Deletes every row, also from a corrupt store. Existing snapshots stay readable.
    fn clear(&mut self) -> Result<(), ViewStoreError> {
        self.begin_ingestion(IngestionMode::Replace)?.commit()
    }
}

/// What an [`Ingestion`] does with the rows that it does not name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IngestionMode {
    /// They stay.
    Update,
    /// They are deleted in the same atomic step. The commit waits until it is durable.
    Replace,
}

/// An atomic batch of writes in strictly ascending key order.
pub trait Ingestion {
    /// Sets `key` to `value`, or deletes it if `value` is `None`.
    fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewStoreError>;

    /// Syncs what is written so far, which shortens the commit. Nothing becomes visible.
    fn sync_written(&mut self) -> Result<(), ViewStoreError> {
        Ok(())
    }

    /// Makes all writes visible to later snapshots.
    fn commit(self: Box<Self>) -> Result<(), ViewStoreError>;
}

/// An immutable state of a [`ViewStore`]. It outlives later ingestions and compactions.
pub trait StoreSnapshot: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewStoreError>;

    /// Calls `visit(index, value)` once for each `keys[index]` that exists, in no particular
    /// order. `keys` must be in ascending order.
    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewStoreError>;

    /// Returns the rows with `start <= key < end` in ascending order; `None` means no upper bound.
    fn range(&self, start: &[u8], end: Option<&[u8]>) -> Box<dyn RowCursor>;
}

/// A borrowed key and value.
pub type Row<'a> = (&'a [u8], &'a [u8]);

/// An ascending scan that keeps its snapshot alive.
pub trait RowCursor: Send {
    /// Returns the next row, or `None` at the end of the range.
    fn next_row(&mut self) -> Result<Option<Row<'_>>, ViewStoreError>;
}

/// A failure of a view store.
#[derive(Debug, thiserror::Error)]
pub enum ViewStoreError {
    /// Stored data failed validation. Call [`ViewStore::clear`] and rebuild the view.
    #[error("view store is corrupt: {0}")]
    Corrupt(String),
    /// The operating system refused a read or write. A failed ingestion may be retried.
    #[error("view store I/O failed: {0}")]
    Io(#[from] io::Error),
    /// An ingested key was not greater than the previous one.
    #[error("ingested key {key:02x?} does not sort after the previous key {previous_key:02x?}")]
    UnsortedKey {
        /// The refused key.
        key: Vec<u8>,
        /// The key written before it.
        previous_key: Vec<u8>,
    },
    /// An ingested key was empty or longer than [`MAX_KEY_BYTES`].
    #[error("key length {0} is outside 1..={MAX_KEY_BYTES}")]
    KeyLength(usize),
}

/// Checks that `key` may be ingested after `previous_key`, which is empty for the first key.
pub fn check_next_key(previous_key: &[u8], key: &[u8]) -> Result<(), ViewStoreError> {
    if key.is_empty() || key.len() > MAX_KEY_BYTES {
        return Err(ViewStoreError::KeyLength(key.len()));
    }
    if key <= previous_key {
        return Err(ViewStoreError::UnsortedKey {
            key: key.to_vec(),
            previous_key: previous_key.to_vec(),
        });
    }
    Ok(())
}

/// Encodes a row's new value, or its deletion, as the value of a row that overrides it.
#[inline]
pub fn encode_change<'a>(value: Option<&[u8]>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    buffer.push(u8::from(value.is_some()));
    buffer.extend_from_slice(value.unwrap_or_default());
    buffer
}

/// Reverses [`encode_change`].
#[inline]
pub fn decode_change(stored: &[u8]) -> Option<&[u8]> {
    stored.strip_prefix(&[1])
}
