//! Finds damage to the WAL or the mirror while the storage runs, so that a start can repair one from the other.

use crate::error::{IoContext, StoreError};
use crate::frame::{FrameFile, FrameScanner, Scanned};
use crate::fs::FileSystem;
use crate::mirror::MIRROR_START;
use crate::{synced_end, wal};

/// Returns the path of a file whose synced frames are damaged, other than `known_paths`. It may run on any thread of
/// the process that has the storage open. `prepare_file` gets each path before that file is read.
pub fn find_damaged_file(
    file_system: &dyn FileSystem,
    known_paths: &[String],
    prepare_file: impl Fn(&str),
) -> Result<Option<String>, StoreError> {
    prepare_file(synced_end::PATH);
    let mirror = FrameFile::open(file_system, synced_end::PATH)?;
    let Some((wal_end, mirror_end)) = synced_end::read_synced_ends(&mirror) else {
        return Ok(None);
    };
    if !has_valid_frames(&mirror, MIRROR_START, mirror_end)? {
        return Ok(Some(synced_end::PATH.to_owned()));
    }
    for entry in (file_system.list_directory(wal::DIRECTORY)).context("list", wal::DIRECTORY)? {
        let Some(segment) =
            wal::parse_name(&entry.name).filter(|number| *number <= wal_end.segment)
        else {
            continue;
        };
        let path = wal::format_path(segment);
        let end = match segment == wal_end.segment {
            true => wal_end.offset,
            false => entry.length,
        };
        prepare_file(&path);
        let file = match FrameFile::open(file_system, &path) {
            // Compaction has removed it.
            Err(error) if error.is_not_found() => continue,
            result => result?,
        };
        if !known_paths.contains(&path) && !has_valid_frames(&file, 0, end)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// Whether consecutive, valid frames cover `file` from `offset` to `end`.
fn has_valid_frames(file: &FrameFile, mut offset: u64, end: u64) -> Result<bool, StoreError> {
    let mut scanner = FrameScanner::new(file)?.with_offset(offset);
    while offset < end {
        match scanner.scan_next()? {
            Some(Scanned::Frame(header)) if scanner.read_payload(&header)?.is_some() => {
                offset = header.get_end()
            }
            _ => return Ok(false),
        }
    }
    Ok(true)
}
