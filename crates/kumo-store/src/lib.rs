//! Write-ahead log, history, view store and snapshots.
//!
//! [`Storage`] holds everything that a node must not lose: the confirmed history, the unconfirmed
//! entries and small keyed records. [`view_store`] holds the view, which can be rebuilt.

pub mod blob;
mod boot_marker;
mod branch_hash;
mod chosen_checkpoint;
mod error;
mod frame;
mod frame_list;
pub mod fs;
mod history;
mod mirror;
mod page_files;
mod removed_files;
mod report;
mod scrub;
pub mod snapshot;
mod spill_buffer;
mod storage;
mod sync_job;
mod synced_end;
mod tail;
pub mod view_store;
mod wal;

pub use boot_marker::{BootMarker, FileBootMarker, MAX_MARKER_LENGTH, MemoryBootMarker};
pub use branch_hash::compute_confirmed_hash;
pub use chosen_checkpoint::ChosenCheckpoint;
pub use error::StoreError;
pub use frame::MAX_PAYLOAD_LENGTH;
pub use frame_list::FrameList;
pub use fs::{DiskFileSystem, FileSystem, MemoryFileSystem};
pub use history::{
    BackfillJob, BackfillResult, CertifiedHeader, CompactionJob, CompactionResult, HistoryReader,
    HistoryRecord,
};
pub use removed_files::RemovedFiles;
pub use report::{DamagedRange, RecoveryReport};
pub use scrub::find_damaged_file;
pub use spill_buffer::SpillBuffer;
pub use storage::{MirrorFilter, Storage, StorageConfig, StorageStamp};
pub use sync_job::{SyncJob, SyncResult};
pub use synced_end::PreviousRelease;
pub use tail::{SpillJob, SpillResult};
pub use wal::RecordChange;
