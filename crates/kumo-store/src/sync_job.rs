//! The fsync calls of one group commit, packaged to run on another thread.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::error::{IoContext, StoreError};
use crate::frame::FrameFile;
use crate::fs::FileSystem;
use crate::mirror::{MirrorOutcome, MirrorUpdate};
use crate::synced_end::SyncedEndFile;
use crate::wal::WalPosition;

/// A file or directory with unsynced changes.
#[derive(Debug)]
pub(crate) enum SyncTarget {
    File(FrameFile),
    Directory(&'static str),
}

impl SyncTarget {
    pub fn sync(&self, file_system: &dyn FileSystem) -> Result<(), StoreError> {
        match self {
            Self::File(file) => file.sync(),
            Self::Directory(path) => file_system.sync_directory(path).context("sync", path),
        }
    }
}

/// What a sync makes durable.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SyncPoint {
    pub sequence: u64,
    pub wal_position: WalPosition,
    pub storage_nonce: Option<u64>,
    /// WAL segments before this one hold no live data once the sync completes.
    pub first_wal_segment: u64,
    /// The checkpoint count of the newest chain state in the history.
    pub state_index: u64,
    pub checkpoint_count: u64,
}

/// Makes every change before [`Storage::begin_sync`](crate::Storage::begin_sync) durable.
#[derive(Debug)]
#[must_use = "changes become durable only when the job runs"]
pub struct SyncJob {
    pub(crate) file_system: Arc<dyn FileSystem>,
    pub(crate) targets: Vec<SyncTarget>,
    /// Absent if the file must keep its value.
    pub(crate) synced_end: Option<(Arc<Mutex<SyncedEndFile>>, MirrorUpdate)>,
    pub(crate) point: SyncPoint,
}

impl SyncJob {
    /// The last [`Storage::sequence`](crate::Storage::sequence) that the job covers.
    pub fn sequence(&self) -> u64 {
        self.point.sequence
    }

    /// Blocks on the fsync calls: the history first, then the WAL, then the mirror with the record of their ends.
    pub fn run(self) -> SyncResult {
        let (file_system, point) = (&*self.file_system, self.point);
        let mut result = (self.targets.iter()).try_for_each(|target| target.sync(file_system));
        let mut mirror = None;
        if let (Ok(()), Some((file, update))) = (&result, self.synced_end) {
            let end = (point.wal_position, point.checkpoint_count);
            result = (file.lock().write_update(file_system, end, update))
                .map(|outcome| mirror = Some(outcome));
        }
        SyncResult {
            result,
            point,
            mirror,
        }
    }
}

/// The result of a [`SyncJob`], for [`Storage::finish_sync`](crate::Storage::finish_sync).
#[derive(Debug)]
#[must_use = "pass the result to Storage::finish_sync"]
pub struct SyncResult {
    pub(crate) result: Result<(), StoreError>,
    pub(crate) mirror: Option<MirrorOutcome>,
    pub(crate) point: SyncPoint,
}
