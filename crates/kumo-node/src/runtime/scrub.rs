//! Rereads the two copies of this node's unconfirmed writes, so that damage to one is repaired before the other has any.

use std::path::Path;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use kumo_store::{DiskFileSystem, find_damaged_file};

use super::Shared;

const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);

/// Runs until the sender of `shutdown` is dropped, or until it has requested a restart, whose recovery does the repair.
/// `known_paths` are the damaged files that the last recovery has found.
pub(super) fn run_scrubs(
    shared: &Shared,
    data_path: &Path,
    known_paths: &[String],
    shutdown: &Receiver<()>,
) {
    // A cached page would hide damage on the medium.
    let drop_cached_pages = |path: &str| {
        let file = std::fs::File::open(data_path.join(path));
        file.and_then(|file| kumo_platform::drop_cached_pages(&file))
            .ok();
    };
    while shutdown.recv_timeout(SCRUB_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let result =
            (DiskFileSystem::open(data_path).map_err(|error| error.to_string())).and_then(|disk| {
                find_damaged_file(&disk, known_paths, drop_cached_pages)
                    .map_err(|error| error.to_string())
            });
        match result {
            Ok(None) => {}
            Ok(Some(path)) => {
                tracing::error!("{path} is damaged; a restart of the node repairs it");
                shared.needs_restart.send_replace(true);
                return;
            }
            Err(error) => {
                tracing::warn!("cannot check the write-ahead log and its mirror: {error}")
            }
        }
    }
}
