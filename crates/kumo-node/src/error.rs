//! Errors of setting up and using a node.

use std::io;
use std::path::{Path, PathBuf};

use kumo_chain::ChangeError;
use kumo_log::EntryId;
use kumo_replica::{OpenError, RequestError};
use kumo_store::StoreError;
use kumo_store::view_store::ViewStoreError;
use kumo_transport::{ParsePeerError, StartError};
use kumo_view::ViewError;

/// A call to a running node failed. It saved nothing, unless [`is_possibly_saved`](Self::is_possibly_saved).
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NodeError {
    /// The replica refused the request.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// The view could not be read.
    #[error(transparent)]
    View(#[from] ViewError),
    /// The write would be ordered before entries that this node showed on its former chain.
    #[error(
        "this node refuses writes until those of its former chain are merged; run `kumo recover choose-chain` with its unmerged-*.kumo on a hub, or, to do without them, delete that file and run `kumo storage acknowledge-loss --unmerged-writes`"
    )]
    UnmergedWrites,
    /// An entry that this node has saved has no receipt.
    #[error(transparent)]
    Receipt(#[from] crate::ReceiptError),
    /// The view has no such entry.
    #[error("this node has no entry with id {0}")]
    UnknownEntry(EntryId),
    /// A search needs a hub, which is reachable but has not answered.
    #[error(
        "this node has pruned that history, and its hub is too busy, too far behind or lacks it too; retry later"
    )]
    HubBusy,
    /// This hub lacks history that a search needs, and no other hub has answered that search.
    #[error(
        "this hub lacks that history, and no other hub has searched it; read `kumo status`, and retry once a hub that has it is linked"
    )]
    HistoryMissing,
    /// The node has stopped.
    #[error("the node is stopping")]
    Stopped,
    /// The node stopped by itself.
    #[error("the node failed: {0}")]
    Failed(String),
    /// The node or its storage stopped, for the given cause, and the write may be on the disk. After a
    /// restart, a retry with the same [`Idempotency`](crate::Idempotency) saves it exactly once.
    #[error("{0}; the write may have been saved")]
    PossiblySaved(Box<NodeError>),
}

impl NodeError {
    /// Whether the failed write or membership change may still take effect. Otherwise this call never does.
    pub fn is_possibly_saved(&self) -> bool {
        matches!(
            self,
            Self::PossiblySaved(_)
                | Self::Request(
                    RequestError::PromotionPending { .. }
                        | RequestError::PromotionAbandoned { .. }
                        | RequestError::MirrorIncomplete
                        | RequestError::EarlierAttemptPossible(_)
                )
                | Self::Receipt(_)
        )
    }
}

/// A node could not be created or started.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SetupError {
    /// The operating system refused access to a file.
    #[error("cannot access {}: {cause}", path.display())]
    File {
        /// The file or directory.
        path: PathBuf,
        /// The system's error.
        cause: io::Error,
    },
    /// A file has invalid content.
    #[error("{} is invalid: {cause}", path.display())]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// The directory has no identity.
    #[error("{} is not a data directory: it has no identity.json; create one with `kumo init`", .0.display())]
    NotInitialized(PathBuf),
    /// The directory already has an identity or data.
    #[error("{} is already initialized; choose another data directory", .0.display())]
    AlreadyInitialized(PathBuf),
    /// Another node runs in the directory.
    #[error("data directory {} is locked: another process is already running this node", .0.display())]
    Locked(PathBuf),
    /// The first members are invalid.
    #[error(transparent)]
    Genesis(#[from] ChangeError),
    /// A setting has an invalid value.
    #[error("setting `{name}` is invalid: {cause}")]
    InvalidSetting {
        /// The setting's name.
        name: &'static str,
        /// What is wrong with it.
        cause: ParsePeerError,
    },
    /// The database holds the operations of another application.
    #[error("the database belongs to application {expected:?}, not {actual:?}")]
    Application {
        /// The name in the genesis record.
        expected: String,
        /// The name of the application that was passed.
        actual: &'static str,
    },
    /// The logs and history could not be opened.
    #[error(transparent)]
    Storage(#[from] StoreError),
    /// The view store could not be opened.
    #[error(transparent)]
    ViewStore(#[from] ViewStoreError),
    /// The replica could not be opened.
    #[error(transparent)]
    Replica(#[from] OpenError),
    /// The transport could not start.
    #[error(transparent)]
    Transport(#[from] StartError),
    /// The operating system refused a thread.
    #[error("cannot start thread {name}: {cause}")]
    Thread {
        /// The thread's name.
        name: &'static str,
        /// The system's error.
        cause: io::Error,
    },
}

impl SetupError {
    /// Returns a function for `map_err` that attributes an I/O error to `path`.
    pub(crate) fn for_file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::File {
            path: path.to_owned(),
            cause,
        }
    }

    /// Whether the cause is a full disk or an exceeded quota.
    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::File { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }

    pub(crate) fn invalid_file(path: &Path, cause: impl ToString) -> Self {
        Self::InvalidFile {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}
