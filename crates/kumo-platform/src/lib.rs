//! The calls that differ between Linux, Android, macOS and Windows. `docs/platforms.md` compares them.
//!
//! The standard library already covers two: [`File::sync_data`] is `fdatasync`, `F_FULLFSYNC` or
//! `FlushFileBuffers`, and [`std::fs::rename`] replaces its target on each system.

#[cfg(all(feature = "android", target_env = "musl"))]
mod android;
mod sandbox;
#[cfg_attr(unix, path = "unix/mod.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod system;
#[cfg(feature = "tokio")]
pub mod tcp;
#[cfg(test)]
mod tests;

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

pub use sandbox::{enter_sandbox, get_user_runtime_directory, resolve_address};
pub use system::boot::{
    matches_marker_record, read_boot_clock, read_boot_id, read_marker_link, record_marker_content,
    write_marker_link,
};
pub use system::file::{
    drop_cached_pages, is_media_error, open_directory, read_exact_at, read_file_identity,
    read_path_identity, update_file_times, write_all_at,
};
pub use system::permissions::{
    create_private_directory, create_private_file, find_foreign_owner, open_marker_file,
    restrict_directory,
};
#[cfg(feature = "tokio")]
pub use system::process::listen_for_shutdown;
pub use system::process::{
    get_file_limit, lower_thread_priority, measure_process_usage, raise_file_limit,
};

/// What distinguishes a file from its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileIdentity {
    /// Identifies the file system.
    pub device_id: u64,
    /// The inode number, or the file index on Windows.
    pub file_id: u64,
    /// The last change of the content or the metadata, as the time since 1970.
    pub changed_at: Duration,
}

/// What this process has used. A figure is 0 if the system does not report it.
#[derive(Clone, Copy, Debug)]
pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    /// The resident memory.
    pub rss_bytes: u64,
    /// The maximum of `rss_bytes`.
    pub peak_rss_bytes: u64,
}

/// Makes earlier creations, renames and removals in the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    open_directory(path)?.sync_all()
}

/// Copies the file or the directory tree at `source` to `target`, without syncing it.
pub fn copy_path(source: &Path, target: &Path) -> io::Result<()> {
    if !source.is_dir() {
        // `fs::copy` calls `copy_file_range`, which Android's system call filter may forbid.
        return std::fs::write(target, std::fs::read(source)?);
    }
    std::fs::create_dir_all(target)?;
    std::fs::read_dir(source)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_path(&source.join(&name), &target.join(&name))
    })
}

/// The lock of [`try_lock_path`].
#[derive(Debug)]
pub struct PathLock(File);

impl Drop for PathLock {
    fn drop(&mut self) {
        // Closing the file would not suffice: a child that another thread has forked shares it until its `exec`.
        let _ = self.0.unlock();
    }
}

/// Takes an exclusive, advisory lock on the existing file or directory at `path`. It lasts until the
/// result is dropped or the process ends. Returns `None` if it is already taken.
pub fn try_lock_path(path: &Path) -> io::Result<Option<PathLock>> {
    let file = system::file::open_lock_file(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(PathLock(file))),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}
