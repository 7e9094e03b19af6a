//! Hooks for building snapshots from a confirmed view, and for installing them.

mod builder;
mod changed_ranges;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use kumo_chain::Checkpoint;
use kumo_store::view_store::{Ingestion, IngestionMode, ViewStoreError};
use parking_lot::{Mutex, RwLock};

pub use self::builder::{BuiltRows, RowChunkBuilder};
pub(crate) use self::changed_ranges::ChangedRanges;
use crate::{
    AdditiveHash, ConfirmedPoint, RowVisitor, Rows, ViewError,
    confirmed::ConfirmedView,
    rows::{METADATA_KEY, RECEIPT_PREFIX, RowStack, VIEW_KEY_END},
};

/// Gets the confirmed view after chosen checkpoints. It runs on the worker's thread, and must not block.
pub trait CheckpointObserver: Send + Sync + 'static {
    /// Whether to capture the view after `checkpoint`, which starts at position `previous_length`.
    ///
    /// It is called for each checkpoint in order, and again for those that a restart or a failure replays.
    /// Every earlier capture has been delivered.
    fn is_capture_due(&self, checkpoint: &Checkpoint, previous_length: u64) -> bool;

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
    let old_rows = confirmed.build_stack();
    let mut ingestion = confirmed
        .store_mut()
        .begin_ingestion(IngestionMode::Replace)?;
    let mut actual = AdditiveHash::default();
    read_rows(&mut |key, value| {
        if key >= VIEW_KEY_END {
            return Err(kumo_log::DecodeError::Invalid("snapshot key").into());
        }
        actual += AdditiveHash::from_row(key, value);
        Ok(ingestion.write(key, Some(value))?)
    })?;
    let expected = point.digest.view_hash;
    if actual != expected {
        return Err(ViewError::SnapshotMismatch { expected, actual });
    }
    if keeps_outcomes {
        copy_receipts(&old_rows, &mut *ingestion)?;
    }
    ingestion.write(METADATA_KEY, Some(&point.encode()))?;
    Ok(ingestion.commit()?)
}

fn copy_receipts(old_rows: &RowStack, ingestion: &mut dyn Ingestion) -> Result<(), ViewError> {
    let mut written = Ok(());
    let scanned = old_rows.scan(
        &[RECEIPT_PREFIX],
        Some(&[RECEIPT_PREFIX + 1]),
        &mut |key, value| {
            written = ingestion.write(key, Some(value));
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
