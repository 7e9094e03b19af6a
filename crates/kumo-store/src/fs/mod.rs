//! The file system interface through which all durable state passes.
//!
//! Paths are relative to the file system's root, with at most one `/`-separated directory.
//! The durability model is that of POSIX: file contents survive a power loss only after
//! [`File::sync`], and a created, renamed or removed name only after
//! [`FileSystem::sync_directory`].

mod disk;
mod memory;

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

pub use disk::DiskFileSystem;
pub use memory::MemoryFileSystem;

/// A file name and its length, as returned by [`FileSystem::list_directory`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    /// The name without its directory.
    pub name: String,
    /// The file's length in bytes.
    pub length: u64,
}

/// A tree of files, real or simulated.
pub trait FileSystem: Debug + Send + Sync {
    /// Durably creates `directory` unless it exists.
    fn create_directory(&self, directory: &str) -> io::Result<()>;

    /// Lists the files of `directory` by ascending name. A missing directory is empty.
    fn list_directory(&self, directory: &str) -> io::Result<Vec<DirectoryEntry>>;

    /// Makes earlier creations, renames and removals in `directory` durable.
    fn sync_directory(&self, directory: &str) -> io::Result<()>;

    /// Creates an empty file, truncating any file at `path`.
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>>;

    /// Atomically renames a file, replacing any file at `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file. Open handles stay readable. A missing file is not an error.
    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Returns how many more bytes this process can write.
    fn get_free_bytes(&self) -> io::Result<u64>;
}

/// An open file. All access is positional, so threads can share a handle.
pub trait File: Debug + Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes` at `offset`. After an error, any prefix may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Shortens the file to `length` bytes.
    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Makes the contents and the length durable (`fdatasync`).
    fn sync(&self) -> io::Result<()>;
}

/// Returns the directory part of `path`, which is empty for a file in the root.
pub(crate) fn get_directory(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}
