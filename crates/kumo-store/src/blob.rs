//! Checksummed files that are replaced atomically.

use bytes::Bytes;

use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile, MAX_PAYLOAD_LENGTH};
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
    let frames = encode_content(content, MAX_PAYLOAD_LENGTH)?;
    write_frames_atomically(file_system, path, &frames)
}

/// Every frame has `frame_length` bytes of `content`, except for the last, which has fewer.
fn encode_content(content: &[u8], frame_length: usize) -> Result<FrameBuffer, StoreError> {
    let mut frames = FrameBuffer::new(0);
    let chunks = content.chunks_exact(frame_length);
    for chunk in chunks.clone().chain([chunks.remainder()]) {
        frames.push_frame(BLOB_FRAME, &[chunk])?;
    }
    Ok(frames)
}

fn read_content(file: &FrameFile, frame_length: usize) -> Result<Bytes, StoreError> {
    let (mut header, payload) = file.read_frame(0)?;
    let (mut last_length, mut content) = (payload.len(), Vec::from(payload));
    while last_length == frame_length {
        let (next_header, payload) = file.read_frame(header.get_end())?;
        content.extend_from_slice(&payload);
        (header, last_length) = (next_header, payload.len());
    }
    Ok(content.into())
}

/// Reads a file written by [`write_blob`]. Returns `None` if it is missing, and
/// [`StoreError::Damaged`] if its checksum is wrong.
pub fn read_blob(file_system: &dyn FileSystem, path: &str) -> Result<Option<Bytes>, StoreError> {
    match FrameFile::open(file_system, path) {
        Ok(file) => read_content(&file, MAX_PAYLOAD_LENGTH).map(Some),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    #[test]
    fn content_of_several_frames_is_read_whole_or_reported_as_damaged() {
        const FRAME_LENGTH: usize = 4;
        let file_system = MemoryFileSystem::new();
        for content in (0..13).map(|length| Vec::from_iter(0..length)) {
            let frames = encode_content(&content, FRAME_LENGTH).unwrap();
            write_frames_atomically(&file_system, "blob", &frames).unwrap();
            let file = FrameFile::open(&file_system, "blob").unwrap();
            assert_eq!(read_content(&file, FRAME_LENGTH).unwrap(), content);
            for length in (0..frames.get_end()).rev() {
                file.truncate(length).unwrap();
                let result = read_content(&file, FRAME_LENGTH);
                assert!(
                    matches!(result, Err(StoreError::Damaged { .. })),
                    "{result:?}"
                );
            }
        }
    }
}
