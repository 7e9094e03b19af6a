//! Hooks for building snapshots from a confirmed view, and for installing them.

mod builder;
mod changed_ranges;
mod recording;
mod staging;
mod step;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kumo_chain::Checkpoint;
use kumo_store::view_store::{Ingestion, IngestionMode, ViewStore, ViewStoreError};
use parking_lot::{Mutex, RwLock};

pub use self::builder::{BuiltRows, RowChunkBuilder};
pub(crate) use self::changed_ranges::ChangedRanges;
pub(crate) use self::recording::Recordings;
pub use self::recording::{ChangeVisitor, ViewChanges};
pub use self::staging::SnapshotPart;
pub(crate) use self::staging::Staging;
pub(crate) use self::step::commit_step;
pub use self::step::{ChangeSink, ChangeSource, StepImport};
use crate::{
    AdditiveHash, ConfirmedPoint, RowVisitor, Rows, ViewError,
    confirmed::ConfirmedView,
    rows::{METADATA_KEY, RECEIPT_PREFIX, RowStack, VIEW_KEY_END},
};

/// Gets the confirmed view after chosen checkpoints. It runs on the worker's thread, and must not block.
pub trait CheckpointObserver: Send + Sync + 'static {
    /// Whether to capture the view after `checkpoint`, which starts at position `previous_length`. `excess_bytes`
    /// is by how much its entries exceed 128 bytes each, in total.
    ///
    /// It is called for each checkpoint in order, and again for those that a restart or a failure replays.
    /// Every earlier capture has been delivered.
    fn is_capture_due(
        &self,
        checkpoint: &Checkpoint,
        previous_length: u64,
        excess_bytes: u64,
    ) -> bool;

    /// Whether to capture the view at `checkpoint_count` after all, because the checkpoints since the last call have
    /// deleted values of about `deleted_bytes` bytes.
    fn is_capture_due_after_deletion(&self, _checkpoint_count: u64, _deleted_bytes: u64) -> bool {
        false
    }

    /// Receives the view after a chosen checkpoint.
    fn handle_capture(&self, capture: ConfirmedCapture);
}

/// The rows of a confirmed view. Holding it keeps their files alive, and their memory until the next flush.
#[derive(Clone)]
pub struct ConfirmedCapture {
    /// The checkpoints that the rows result from.
    pub point: ConfirmedPoint,
    pub(crate) rows: Arc<RwLock<RowStack>>,
    pub(crate) changes: Arc<Mutex<ChangedRanges>>,
    /// From [`ChangedRanges::record_capture`].
    pub(crate) number: u64,
}

impl ConfirmedCapture {
    /// Calls `visit(index, value)` once for each `keys[index]` that has a row. `keys` must ascend.
    pub fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), ViewError> {
        let rows = self.rows.read().clone();
        rows.get_sorted(keys, visit)
    }

    /// Calls `visit(index, key, value)` with the first row that does not sort before `prefixes[index]`. They must ascend,
    /// and find distinct rows.
    pub fn seek_prefixes(
        &self,
        prefixes: &[&[u8]],
        visit: &mut impl FnMut(usize, &[u8], &[u8]),
    ) -> Result<(), ViewError> {
        crate::rows::seek_prefixes(self, prefixes, visit)
    }
}

impl Rows for ConfirmedCapture {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        self.rows.read().get_view_row(key)
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        // A flush must not wait for the scan.
        let rows = self.rows.read().clone();
        rows.scan_view_rows(start, end, visit)
    }
}

/// Receives each key and value of a snapshot, by ascending key.
pub type RowSink<'a> = dyn FnMut(&[u8], &[u8]) -> Result<(), ViewError> + 'a;

/// Passes every row of a snapshot to a sink.
pub type RowSource = Box<dyn FnOnce(&mut RowSink<'_>) -> Result<(), ViewError> + Send>;

/// A snapshot to install. Its functions run on the worker's thread.
pub struct SnapshotImport {
    /// The checkpoints that the rows result from. The rows are checked against its view hash.
    pub point: ConfirmedPoint,
    /// The rows.
    pub read_rows: RowSource,
    /// Whether the view's confirmed outcomes stay. Those of a view that has diverged may be wrong.
    pub keeps_outcomes: bool,
    /// Gets the result. After an error, the view is unchanged.
    pub handle_result: Box<dyn FnOnce(Result<(), ViewError>) + Send>,
}

/// Replaces the rows in the store of `confirmed`. The caller then reloads it.
pub(crate) fn replace_rows(
    confirmed: &mut ConfirmedView,
    point: &ConfirmedPoint,
    read_rows: RowSource,
    keeps_outcomes: bool,
) -> Result<(), ViewError> {
    let old_rows = keeps_outcomes.then(|| confirmed.build_stack());
    if confirmed
        .store_owner_mut()
        .commit_staged_rows(point, old_rows.clone())
    {
        return Ok(());
    }
    let mut replacement = Replacement::begin(confirmed.store_mut())?;
    replacement.write_rows(read_rows)?;
    replacement.commit_rows(point, old_rows.as_ref())
}

/// An ingestion that replaces every row of a store.
struct Replacement<'a> {
    ingestion: Box<dyn Ingestion + 'a>,
    view_hash: AdditiveHash,
}

impl<'a> Replacement<'a> {
    fn begin(store: &'a mut dyn ViewStore) -> Result<Self, ViewError> {
        Ok(Self {
            ingestion: store.begin_ingestion(IngestionMode::Replace)?,
            view_hash: AdditiveHash::default(),
        })
    }

    /// Returns the bytes of the keys and values.
    fn write_rows(&mut self, read_rows: RowSource) -> Result<usize, ViewError> {
        let mut byte_count = 0;
        read_rows(&mut |key, value| {
            if key >= VIEW_KEY_END {
                return Err(kumo_log::DecodeError::Invalid("snapshot key").into());
            }
            self.view_hash += AdditiveHash::from_row(key, value);
            byte_count += key.len() + value.len();
            Ok(self.ingestion.write(key, Some(value))?)
        })?;
        Ok(byte_count)
    }

    /// Checks the rows against `point`, and commits them with the receipts of `old_rows`.
    fn commit_rows(
        mut self,
        point: &ConfirmedPoint,
        old_rows: Option<&RowStack>,
    ) -> Result<(), ViewError> {
        let (expected, actual) = (point.digest.view_hash, self.view_hash);
        if actual != expected {
            return Err(ViewError::SnapshotMismatch { expected, actual });
        }
        if let Some(old_rows) = old_rows {
            copy_receipts(old_rows, point.digest.length, &mut *self.ingestion)?;
        }
        self.ingestion.write(METADATA_KEY, Some(&point.encode()))?;
        Ok(self.ingestion.commit()?)
    }
}

/// Copies the receipts before position `length`. The entries from there on are executed again.
fn copy_receipts(
    old_rows: &RowStack,
    length: u64,
    ingestion: &mut dyn Ingestion,
) -> Result<(), ViewError> {
    let mut written = Ok(());
    let scanned = old_rows.scan(
        &[RECEIPT_PREFIX],
        Some(&[RECEIPT_PREFIX + 1]),
        &mut |key, value| {
            if crate::receipt_index::starts_before(key, value, length) {
                written = ingestion.write(key, Some(value));
            }
            written
                .as_ref()
                .map_or(std::ops::ControlFlow::Break(()), |()| {
                    std::ops::ControlFlow::Continue(())
                })
        },
    );
    written?;
    // Receipts can be fetched again, so damage to them does not prevent the repair of the view.
    match scanned {
        Err(ViewError::Store(ViewStoreError::Corrupt(_))) => Ok(()),
        result => result,
    }
}
