//! Removes files without waiting for their blocks to be freed.

use crate::error::{IoContext, StoreError};
use crate::frame::FrameFile;
use crate::fs::FileSystem;

/// Further files are closed at once, to stay well below the process's limit on open files.
const MAX_OPEN_FILES: usize = 256;

/// The open handles of removed files. Closing one frees the file's blocks, which can wait for the disk, so
/// drop this on a thread that may block.
#[derive(Debug, Default)]
pub struct RemovedFiles(pub(crate) Vec<FrameFile>);

impl RemovedFiles {
    /// Whether dropping this closes no file.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes those of `paths` that exist.
    pub(crate) fn remove_paths(
        file_system: &dyn FileSystem,
        paths: impl IntoIterator<Item = String>,
    ) -> Result<Self, StoreError> {
        let mut files = Vec::new();
        for path in paths {
            if files.len() < MAX_OPEN_FILES {
                files.extend(FrameFile::open(file_system, &path).ok());
            }
            file_system.remove_file(&path).context("remove", &path)?;
        }
        Ok(Self(files))
    }
}
