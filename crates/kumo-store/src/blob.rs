//! Checksummed files that are replaced atomically.

use bytes::Bytes;

use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile};
use crate::fs::{FileSystem, get_directory};

/// The suffix of a file that is being written. A crash can leave such a file behind.
pub const TEMPORARY_SUFFIX: &str = ".tmp";

const BLOB_FRAME: u8 = 0;

/// Durably replaces the file at `path` with `content`. After a crash, the file has either its
/// old or its new content. The directory must exist.
pub fn write_blob(
    file_system: &dyn FileSystem,
    path: &str,
    content: &[u8],
) -> Result<(), StoreError> {
    let mut frames = FrameBuffer::new(0);
    frames.push_frame(BLOB_FRAME, &[content])?;
    write_frames_atomically(file_system, path, &frames)
}

/// Reads a file written by [`write_blob`]. Returns `None` if it is missing, and
/// [`StoreError::Damaged`] if its checksum is wrong.
pub fn read_blob(file_system: &dyn FileSystem, path: &str) -> Result<Option<Bytes>, StoreError> {
    match FrameFile::open(file_system, path) {
        Ok(file) => Ok(Some(file.read_frame(0)?.1)),
        Err(error) if error.is_not_found() => Ok(None),
        Err(error) => Err(error),
    }
}

/// Durably creates the empty file at `path`, whose existence is its only content.
pub fn create_flag_file(file_system: &dyn FileSystem, path: &str) -> Result<(), StoreError> {
    FrameFile::create(file_system, path)?;
    (file_system.sync_directory(get_directory(path))).context("create", path)
}

pub(crate) fn write_frames_atomically(
    file_system: &dyn FileSystem,
    path: &str,
    frames: &FrameBuffer,
) -> Result<(), StoreError> {
    let temporary_path = format!("{path}{TEMPORARY_SUFFIX}");
    let file = FrameFile::create(file_system, &temporary_path)?;
    file.append(frames)?;
    file.sync()?;
    let renaming = file_system.rename_file(&temporary_path, path);
    renaming.context("rename", &temporary_path)?;
    let directory = get_directory(path);
    let syncing = file_system.sync_directory(directory);
    syncing.context("sync", directory)
}
