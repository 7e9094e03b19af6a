//! Writes the rows of a snapshot to the store while it downloads, so that installing it only commits them.
//!
//! One job holds an open ingestion, and waits for parts. Anything else that needs the store cancels it, and the
//! installation then reads every row. See `journal/views/snapshot-installation.md`.

use std::sync::{Arc, Weak, mpsc};

use kumo_store::view_store::ViewStore;

use super::{Replacement, RowSource};
use crate::{ConfirmedPoint, ViewError, rows::RowStack, store_job::StoreWork};

/// Staged rows are synced in steps of this many bytes and at their end, so that the commit waits for few.
const SYNC_BYTES: usize = 8 << 20;

/// The rows of a snapshot that follow those of the previous part.
pub struct SnapshotPart {
    /// The snapshot's checkpoint count.
    pub checkpoint_count: u64,
    /// Whether no part precedes this one.
    pub is_first: bool,
    /// Whether no part follows this one.
    pub is_last: bool,
    /// The rows. It runs in a [`StoreJob`](crate::StoreJob).
    pub read_rows: RowSource,
}

enum Request {
    Write(SnapshotPart),
    Commit {
        point: ConfirmedPoint,
        old_rows: Option<RowStack>,
        success_sender: mpsc::Sender<()>,
    },
}

/// The worker's end of a staging job. Dropping it ends the job, and discards uncommitted rows.
pub(crate) struct Staging {
    pub checkpoint_count: u64,
    /// The job has a weak reference, by which it skips the queued parts after a cancellation.
    requests: Arc<mpsc::Sender<Request>>,
}

impl Staging {
    /// Also returns the job's work, which blocks until the staging is committed or dropped.
    pub fn new(checkpoint_count: u64) -> (Self, StoreWork) {
        let (sender, receiver) = mpsc::channel();
        let requests = Arc::new(sender);
        let sender = Arc::downgrade(&requests);
        let work = move |store: &mut dyn ViewStore| {
            if let Err(error) = serve_requests(store, receiver, &sender) {
                tracing::warn!(%error, "cannot stage the rows of a snapshot");
            }
            Ok(())
        };
        let staging = Self {
            checkpoint_count,
            requests,
        };
        (staging, Box::new(work))
    }

    pub fn write_part(&self, part: SnapshotPart) {
        // A job that has failed takes no request, which `commit_rows` reports.
        let _ = self.requests.send(Request::Write(part));
    }

    /// Commits the staged rows if they are those of `point`, and returns whether it did. `finish_job` must
    /// run the job or wait for it.
    pub fn commit_rows(
        self,
        point: ConfirmedPoint,
        old_rows: Option<RowStack>,
        finish_job: impl FnOnce(),
    ) -> bool {
        let (success_sender, success_receiver) = mpsc::channel();
        let _ = self.requests.send(Request::Commit {
            point,
            old_rows,
            success_sender,
        });
        finish_job();
        success_receiver.try_recv().is_ok()
    }
}

fn serve_requests(
    store: &mut dyn ViewStore,
    requests: mpsc::Receiver<Request>,
    sender: &Weak<mpsc::Sender<Request>>,
) -> Result<(), ViewError> {
    let (mut replacement, mut unsynced_bytes) = (Replacement::begin(store)?, 0);
    for request in requests.iter().take_while(|_| sender.strong_count() > 0) {
        match request {
            Request::Write(part) => {
                unsynced_bytes += replacement.write_rows(part.read_rows)?;
                if unsynced_bytes >= SYNC_BYTES || part.is_last {
                    replacement.ingestion.sync_written()?;
                    unsynced_bytes = 0;
                }
            }
            Request::Commit {
                point,
                old_rows,
                success_sender,
            } => {
                replacement.commit_rows(&point, old_rows.as_ref())?;
                let _ = success_sender.send(());
                break;
            }
        }
    }
    Ok(())
}
