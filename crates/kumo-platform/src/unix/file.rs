//! Positional access, durability and identity of files.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use crate::FileIdentity;

/// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset)
}

/// Writes all of `bytes` at `offset`.
pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    file.write_all_at(bytes, offset)
}

/// Opens the directory at `path` for [`File::sync_all`].
pub fn open_directory(path: &Path) -> io::Result<File> {
    File::open(path)
}

/// Whether `error`, from a read, means that the medium or the file system cannot supply the stored bytes.
pub fn is_media_error(error: &io::Error) -> bool {
    match error.raw_os_error() {
        Some(libc::EIO | libc::EBADMSG | libc::EILSEQ | libc::ENODATA) => true,
        #[cfg(target_os = "linux")]
        Some(libc::EUCLEAN) => true,
        _ => false,
    }
}

/// Call it after a failed sync. Linux keeps the pages that it failed to write, and marks them clean.
/// The next process would read them, sync without an error, and take them for durable.
pub fn drop_cached_pages(_file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// Returns the identity of an open file.
pub fn read_file_identity(file: &File) -> io::Result<FileIdentity> {
    file.metadata().map(convert_metadata)
}

/// Returns the identity of the file or directory at `path`.
pub fn read_path_identity(path: &Path) -> io::Result<FileIdentity> {
    fs::metadata(path).map(convert_metadata)
}

/// Sets the modification time and the change time of the file at `path` to the present, as a write does.
pub fn update_file_times(path: &Path) -> io::Result<()> {
    use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
    let now = Timespec {
        tv_sec: 0,
        tv_nsec: UTIME_NOW,
    };
    let times = Timestamps {
        last_access: now,
        last_modification: now,
    };
    Ok(utimensat(CWD, path, &times, AtFlags::empty())?)
}

pub fn open_lock_file(path: &Path) -> io::Result<File> {
    File::open(path)
}

fn convert_metadata(metadata: Metadata) -> FileIdentity {
    FileIdentity {
        device_id: metadata.dev(),
        file_id: metadata.ino(),
        changed_at: Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32),
    }
}
