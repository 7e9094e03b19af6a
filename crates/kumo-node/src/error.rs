//! Errors of setting up a node.

use std::io;
use std::path::{Path, PathBuf};

use kumo_chain::ChangeError;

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
}

impl SetupError {
    /// Returns a function for `map_err` that attributes an I/O error to `path`.
    pub(crate) fn for_file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::File {
            path: path.to_owned(),
            cause,
        }
    }

    pub(crate) fn invalid_file(path: &Path, cause: impl ToString) -> Self {
        Self::InvalidFile {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}
