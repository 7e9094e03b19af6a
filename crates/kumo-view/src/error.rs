//! Failures of reads and of the worker.

use kumo_log::DecodeError;
use kumo_store::view_store::ViewStoreError;

/// A view could not be read or advanced.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ViewError {
    /// The view store failed.
    #[error(transparent)]
    Store(#[from] ViewStoreError),
    /// A stored row or pack does not have the expected format.
    #[error("stored view data is invalid: {0}")]
    Decode(#[from] DecodeError),
    /// This node no longer has, or never had, the confirmed entry that was asked for.
    #[error("{0} is pruned on this node")]
    Pruned(String),
    /// A file of the history or of the overlay failed.
    #[error(transparent)]
    Storage(#[from] kumo_store::StoreError),
    /// A snapshot's rows do not have the hash that its point states.
    #[error("snapshot rows have view_hash {actual}, but {expected} was expected")]
    SnapshotMismatch {
        /// The hash in the snapshot's point.
        expected: crate::AdditiveHash,
        /// The hash of the rows.
        actual: crate::AdditiveHash,
    },
    /// Unconfirmed entries, or the rows of a snapshot, could not be loaded.
    #[error("cannot load entries: {0}")]
    Load(String),
    /// A local operation uses more rows than a node should hold in memory together, or its write scans too many.
    #[error("the operation uses more than {} MiB of stored values or writes more than {} MiB, or may do so after a merge, or its request scans more than {} rows; divide it into smaller ones", crate::write::MAX_OPERATION_VALUE_BYTES >> 20, crate::MAX_WRITTEN_BYTES >> 20, crate::write::MAX_SCANNED_ROW_COUNT)]
    RowsTooLarge,
    /// The unconfirmed entries exceed their memory budget, because writing them to disk fails for this cause.
    #[error("unconfirmed entries fill their memory budget, and cannot be moved to disk: {0}")]
    MemoryFull(String),
}

impl ViewError {
    /// Returns whether the cause is a lack of disk space.
    pub fn is_disk_full(&self) -> bool {
        use std::io::ErrorKind::{QuotaExceeded, StorageFull};
        match self {
            Self::Store(ViewStoreError::Io(error)) => {
                matches!(error.kind(), StorageFull | QuotaExceeded)
            }
            Self::Storage(error) => error.is_disk_full(),
            _ => false,
        }
    }

    /// Describes the error for an operator, and names a full disk as such.
    pub fn describe_cause(&self) -> String {
        match self {
            Self::Store(_) if self.is_disk_full() => format!("the disk is full ({self})"),
            _ => self.to_string(),
        }
    }
}

impl From<kumo_order::LoadError> for ViewError {
    fn from(error: kumo_order::LoadError) -> Self {
        Self::Load(error.to_string())
    }
}
