//! Write-ahead log, history, view store and snapshots.

pub mod blob;
mod boot_marker;
mod error;
mod frame;
pub mod fs;
pub mod view_store;

pub use boot_marker::{BootMarker, FileBootMarker, MAX_MARKER_LENGTH, MemoryBootMarker};
pub use error::StoreError;
pub use frame::MAX_PAYLOAD_LENGTH;
pub use fs::{DiskFileSystem, FileSystem, MemoryFileSystem};
