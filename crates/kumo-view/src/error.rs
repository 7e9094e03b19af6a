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
    /// This node no longer has, or never had, the history that was asked for.
    #[error("history before position {first_position} is pruned on this node")]
    Pruned {
        /// The first position that this node has.
        first_position: u64,
    },
    /// Confirmed history or unconfirmed entries could not be loaded.
    #[error("cannot load entries: {0}")]
    Load(String),
}
