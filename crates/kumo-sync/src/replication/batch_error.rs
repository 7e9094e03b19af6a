//! The failures of receiving unconfirmed entries.

use kumo_log::{DecodeError, LogId, RunError};
use kumo_store::StoreError;

use super::quotas::QuotaError;

/// Why a batch was not stored.
#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    /// It is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// One of its runs is invalid.
    #[error(transparent)]
    Run(#[from] RunError),
    /// The storage refused it.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The writer of this log is over a quota.
    #[error("entries of log {0} were not imported: {1}; import the bundle again later")]
    Quota(LogId, QuotaError),
    /// The node must first look this log up at a confirmer.
    #[error("log {0} may be retired")]
    UnknownLog(LogId),
}
