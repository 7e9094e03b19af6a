//! A file of frames that are appended in order and read by index. Nothing is synced until [`FrameList::sync`].

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::{
    FileSystem, RemovedFiles, StoreError,
    error::IoContext,
    frame::{FrameBuffer, FrameFile},
    fs::{DirectoryEntry, get_directory},
};

const LIST_FRAME: u8 = 0;

/// An open list. Its clones share the file, which stays usable after its removal. Only one of them may append at a time.
#[derive(Clone, Debug)]
pub struct FrameList {
    file_system: Arc<dyn FileSystem>,
    file: FrameFile,
    /// The offset of each frame, and then the end of the last one.
    offsets: Arc<Mutex<Vec<u64>>>,
}

impl FrameList {
    /// Ends the list, and moves its file to `path`.
    pub fn rename_file(self, path: &str) -> Result<(), StoreError> {
        (self.file_system.rename_file(self.path(), path)).context("rename", self.path())
    }

    /// Creates an empty list at `path`, and its directory if needed.
    pub fn create(file_system: &Arc<dyn FileSystem>, path: &str) -> Result<Self, StoreError> {
        // A clone of an earlier list at this path keeps its content.
        (file_system.remove_file(path)).context("remove", path)?;
        let file = match FrameFile::create(&**file_system, path) {
            Err(error) if error.is_not_found() => {
                let directory = get_directory(path);
                (file_system.create_directory(directory)).context("create", directory)?;
                FrameFile::create(&**file_system, path)?
            }
            result => result?,
        };
        Ok(Self::new(file_system, file, vec![0]))
    }

    /// Opens the list at `path`, and removes its frames from the first damaged one on.
    pub fn open(file_system: &Arc<dyn FileSystem>, path: &str) -> Result<Self, StoreError> {
        let file = FrameFile::open(&**file_system, path)?;
        let (length, mut end, mut offsets) = (file.get_length()?, 0, vec![0]);
        while end < length {
            match file.read_frame(end) {
                Ok((header, _)) => end = header.get_end(),
                Err(StoreError::Damaged { .. }) => {
                    file.truncate(end)?;
                    break;
                }
                Err(error) => return Err(error),
            }
            offsets.push(end);
        }
        Ok(Self::new(file_system, file, offsets))
    }

    fn new(file_system: &Arc<dyn FileSystem>, file: FrameFile, offsets: Vec<u64>) -> Self {
        Self {
            file_system: file_system.clone(),
            file,
            offsets: Arc::new(Mutex::new(offsets)),
        }
    }

    /// The files of `directory`.
    pub fn list_files(
        file_system: &dyn FileSystem,
        directory: &str,
    ) -> Result<Vec<DirectoryEntry>, StoreError> {
        (file_system.list_directory(directory)).context("list", directory)
    }

    /// Removes those of `paths` that exist.
    pub fn remove_files(
        file_system: &dyn FileSystem,
        paths: impl IntoIterator<Item = String>,
    ) -> Result<RemovedFiles, StoreError> {
        RemovedFiles::remove_paths(file_system, paths)
    }

    fn lock_offsets(&self) -> MutexGuard<'_, Vec<u64>> {
        self.offsets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The path at which the list was created or opened.
    pub fn path(&self) -> &str {
        self.file.get_path()
    }

    /// The number of frames.
    pub fn count_frames(&self) -> usize {
        self.lock_offsets().len() - 1
    }

    /// The size of the file.
    pub fn count_bytes(&self) -> u64 {
        self.lock_offsets().last().copied().unwrap_or(0)
    }

    /// Appends a frame. It fails as if the disk were full unless as many bytes as the file has stay free, up to `reserved_bytes`.
    pub fn append_frame(&self, payload: &[u8], reserved_bytes: u64) -> Result<(), StoreError> {
        let mut frames = FrameBuffer::new(self.count_bytes());
        frames.push_frame(LIST_FRAME, &[payload])?;
        let required_bytes = payload.len() as u64 + reserved_bytes.min(frames.get_end());
        self.check_free_bytes(self.path(), required_bytes)?;
        let end = self.file.append(&frames)?;
        self.lock_offsets().push(end);
        Ok(())
    }

    /// Fails as if a write to `path` had filled the disk, unless `required_bytes` are free.
    pub fn check_free_bytes(&self, path: &str, required_bytes: u64) -> Result<(), StoreError> {
        let free_bytes = (self.file_system.get_free_bytes()).context("measure", path)?;
        if free_bytes < required_bytes {
            return Err(std::io::Error::from(std::io::ErrorKind::StorageFull))
                .context("write", path);
        }
        Ok(())
    }

    /// Reads and verifies the frame at `index`.
    pub fn read_frame(&self, index: usize) -> Result<Bytes, StoreError> {
        let offsets = self.lock_offsets();
        let offset = offsets[index.min(offsets.len() - 1)];
        drop(offsets);
        Ok(self.file.read_frame(offset)?.1)
    }

    /// Makes the frames and the file's name durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        self.file.sync()?;
        let directory = get_directory(self.path());
        (self.file_system.sync_directory(directory)).context("sync", directory)
    }
}
