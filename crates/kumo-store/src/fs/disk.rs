//! The operating system's file system.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::{DirectoryEntry, File, FileSystem};

/// A [`FileSystem`] rooted at a real directory.
#[derive(Debug)]
pub struct DiskFileSystem {
    root: PathBuf,
    /// The created directories stay open, so that a lack of file descriptors cannot fail a sync.
    directories: Mutex<BTreeMap<String, Arc<fs::File>>>,
}

impl DiskFileSystem {
    /// Uses `root` as the root directory, durably creating it if it is missing.
    pub fn open(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        create_durable_directory(&root)?;
        let directories = Mutex::default();
        Ok(Self { root, directories })
    }

    fn open_with(&self, path: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true);
        options.create(create).truncate(create);
        Ok(Arc::new(DiskFile(options.open(self.root.join(path))?)))
    }
}

impl FileSystem for DiskFileSystem {
    fn get_free_bytes(&self) -> io::Result<u64> {
        fs4::available_space(&self.root)
    }

    fn create_directory(&self, directory: &str) -> io::Result<()> {
        let path = self.root.join(directory);
        create_durable_directory(&path)?;
        let handle = Arc::new(kumo_platform::open_directory(&path)?);
        self.directories.lock().insert(directory.to_owned(), handle);
        Ok(())
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<DirectoryEntry>> {
        let listing = match fs::read_dir(self.root.join(directory)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            listing => listing?,
        };
        let mut entries = Vec::new();
        for entry in listing {
            let entry = entry?;
            let metadata = match entry.metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                metadata => metadata?,
            };
            if let (true, Ok(name)) = (metadata.is_file(), entry.file_name().into_string()) {
                let length = metadata.len();
                entries.push(DirectoryEntry { name, length });
            }
        }
        entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(entries)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let handle = self.directories.lock().get(directory).cloned();
        match handle {
            Some(handle) => handle.sync_all(),
            None => kumo_platform::sync_directory(&self.root.join(directory)),
        }
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(path, true)
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(path, false)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        // A rename sets only the change time, as a restore does. The first update covers a crash before the second.
        let (from, to) = (self.root.join(from), self.root.join(to));
        kumo_platform::update_file_times(&from).ok();
        fs::rename(from, &to)?;
        kumo_platform::update_file_times(&to).ok();
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        match fs::remove_file(self.root.join(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

#[derive(Debug)]
struct DiskFile(fs::File);

impl File for DiskFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        kumo_platform::read_exact_at(&self.0, buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        kumo_platform::write_all_at(&self.0, bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data().inspect_err(|_| {
            if let Err(error) = kumo_platform::drop_cached_pages(&self.0) {
                tracing::error!("cannot drop cached pages after a failed sync; reboot before the next start: {error}");
            }
        })
    }
}

/// Syncs the parent even if `path` exists: an earlier process may have died before its sync.
fn create_durable_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent() else {
        return Ok(());
    };
    if !parent.is_dir() {
        create_durable_directory(parent)?;
    }
    fs::create_dir_all(path)?;
    kumo_platform::sync_directory(parent)
}
