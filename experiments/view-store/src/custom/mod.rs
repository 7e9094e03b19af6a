//! A two-level LSM tree written for the view. It is not used, because storage should come from a
//! maintained library; `journal/views/view-store.md` says what it would gain.

mod block;
mod disk;
mod filter;
mod scan;
mod table;
mod version;

use std::io;

pub use disk::DiskViewStore as CustomViewStore;
use kumo_store::view_store::*;

/// Copies a read error, so that a failed cursor can report it on every call.
fn duplicate_error(error: &ViewStoreError) -> ViewStoreError {
    match error {
        ViewStoreError::Corrupt(problem) => ViewStoreError::Corrupt(problem.clone()),
        other => io::Error::other(other.to_string()).into(),
    }
}
