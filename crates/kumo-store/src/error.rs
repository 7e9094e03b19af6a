//! Errors of the durable stores.

use std::io;

/// A failed storage operation.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StoreError {
    /// An I/O call failed. The operation changed nothing and may be retried.
    #[error("cannot {operation} {path}: {source}")]
    Io {
        /// The failed call.
        operation: &'static str,
        /// The path inside the file system.
        path: String,
        /// The operating system's error.
        source: io::Error,
    },
    /// An fsync failed or unconfirmed entries became unreadable, so the state in memory no longer
    /// describes the disk. Opening the storage again recovers.
    #[error("storage refuses writes until restart, after this error: {cause}")]
    Stopped {
        /// The message of the first error.
        cause: String,
        /// Whether that was damage to stored data, and not a failed write.
        is_damage: bool,
    },
    /// Stored bytes do not match their checksum, or cannot be decoded.
    #[error("{path} is damaged at offset {offset}")]
    Damaged {
        /// The path inside the file system.
        path: String,
        /// The offset of the damaged frame.
        offset: u64,
    },
    /// A newer release wrote the file.
    #[error("{path} has format version {version}, which this release cannot read")]
    UnsupportedVersion {
        /// The path inside the file system.
        path: String,
        /// The version found.
        version: u8,
    },
    /// Bytes with a valid checksum have a format that this release cannot read.
    #[error("cannot decode a stored batch: {0}")]
    Undecodable(#[from] kumo_log::DecodeError),
    /// A payload is larger than a frame may be.
    #[error("payload length {length} exceeds the limit of {limit} bytes")]
    TooLarge {
        /// The payload's length in bytes.
        length: usize,
        /// The largest allowed length.
        limit: usize,
    },
    /// The history does not hold the checkpoint: it is pruned, lost or not yet committed.
    #[error("checkpoint {index} is not in the local history")]
    MissingCheckpoint {
        /// The requested checkpoint index.
        index: u64,
    },
    /// A checkpoint does not link to the stored chain, or its pack is not the certified one.
    #[error("checkpoint {index} does not fit the stored chain: {reason}")]
    InvalidCheckpoint {
        /// The checkpoint's index.
        index: u64,
        /// The failed check.
        reason: String,
    },
    /// The operation needs a chain, and no genesis record is installed.
    #[error("no genesis record is installed")]
    NoGenesis,
}

impl StoreError {
    /// Returns whether the cause is a full disk or an exceeded quota.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }

    /// Returns whether the cause is a missing file.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::NotFound)
    }

    pub(crate) fn new_invalid_checkpoint(index: u64, reason: impl ToString) -> Self {
        let reason = reason.to_string();
        Self::InvalidCheckpoint { index, reason }
    }

    /// Turns the error into one that ends all writes.
    pub(crate) fn into_stopped(self) -> Self {
        let cause = self.to_string();
        let is_damage = matches!(
            self,
            Self::Damaged { .. }
                | Self::Stopped {
                    is_damage: true,
                    ..
                }
        );
        Self::Stopped { cause, is_damage }
    }
}

impl From<kumo_order::LoadError> for StoreError {
    fn from(error: kumo_order::LoadError) -> Self {
        let cause = error.to_string();
        Self::Stopped {
            cause,
            is_damage: true,
        }
    }
}

/// Whether `error`, from a read, means that the stored bytes are lost, and not that a resource is exhausted.
pub(crate) fn is_read_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, UnexpectedEof};
    matches!(error.kind(), InvalidData | UnexpectedEof) || kumo_platform::is_media_error(error)
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &str) -> Result<T, StoreError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, operation: &'static str, path: &str) -> Result<T, StoreError> {
        self.map_err(|source| StoreError::Io {
            operation,
            path: path.to_owned(),
            source,
        })
    }
}
