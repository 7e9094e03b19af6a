//! An in-memory file system with fault injection, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, RngExt};

use super::{DirectoryEntry, File, FileSystem, get_directory};

/// A [`FileSystem`] in memory that separates durable from unsynced state.
///
/// Clones share one disk; [`copy_disk`](Self::copy_disk) makes an independent one.
#[derive(Clone, Debug, Default)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

#[derive(Clone, Debug, Default)]
struct Disk {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    unsynced_name_changes: Vec<NameChange>,
    calls_until_crash: Option<u64>,
    has_crashed: bool,
    free_bytes: Option<u64>,
    fails_next_sync: bool,
    ignores_syncs: bool,
}

#[derive(Clone, Debug, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable_bytes: Vec<u8>,
    unsynced_changes: Vec<ContentChange>,
    refused_write_count: u64,
    /// Whether `bytes` has writes that a failed sync dropped, and that no later sync makes durable.
    has_dropped_writes: bool,
    unreadable_range: Range<u64>,
}

#[derive(Clone, Debug)]
enum ContentChange {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate { length: usize },
}

/// One atomic directory update. A rename sets both fields.
#[derive(Clone, Debug)]
struct NameChange {
    removed: Option<String>,
    added: Option<(String, usize)>,
}

impl MemoryFileSystem {
    /// Creates an empty disk without faults.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent disk that holds this one's current contents, all durable: a backup.
    pub fn copy_disk(&self) -> Self {
        let disk = self.disk.lock();
        let mut copy = Disk::default();
        for (name, &inode) in &disk.names {
            copy.names.insert(name.clone(), copy.inodes.len());
            let bytes = &disk.inodes[inode].bytes;
            copy.inodes.push(Inode {
                bytes: bytes.clone(),
                durable_bytes: bytes.clone(),
                ..Inode::default()
            });
        }
        copy.durable_names = copy.names.clone();
        Self {
            disk: Arc::new(Mutex::new(copy)),
        }
    }

    /// Lets `call_count` more mutating calls succeed. The next one crashes the process: a write
    /// is half applied, and every call fails until [`restart_process`](Self::restart_process) or
    /// [`lose_power`](Self::lose_power).
    pub fn crash_after_calls(&self, call_count: u64) {
        self.disk.lock().calls_until_crash = Some(call_count);
    }

    /// Returns whether the crash set by [`crash_after_calls`](Self::crash_after_calls) happened.
    pub fn has_crashed(&self) -> bool {
        self.disk.lock().has_crashed
    }

    /// Ends a crash and cancels a scheduled one. Unsynced data stays visible and unsynced.
    pub fn restart_process(&self) {
        let mut disk = self.disk.lock();
        disk.calls_until_crash = None;
        disk.has_crashed = false;
    }

    /// Restarts after a power loss. Each unsynced write is independently kept, lost or torn, and
    /// each unsynced directory update is independently kept or lost.
    pub fn lose_power(&self, random: &mut impl Rng) {
        self.restart_process();
        let disk = &mut *self.disk.lock();
        let keep_probability = [0.0, 0.5, 0.9][random.random_range(0..3)];
        for change in std::mem::take(&mut disk.unsynced_name_changes) {
            if random.random_bool(keep_probability) {
                change.apply(&mut disk.durable_names);
            }
        }
        disk.names = disk.durable_names.clone();
        for inode in &mut disk.inodes {
            if !std::mem::take(&mut inode.has_dropped_writes) && inode.unsynced_changes.is_empty() {
                continue;
            }
            for change in std::mem::take(&mut inode.unsynced_changes) {
                if random.random_bool(keep_probability) {
                    change.tear(random).apply(&mut inode.durable_bytes);
                }
            }
            inode.bytes = inode.durable_bytes.clone();
        }
    }

    /// Limits how many more bytes files may grow by; `None` removes the limit. Removing or
    /// truncating a file frees its bytes.
    pub fn set_free_bytes(&self, free_bytes: Option<u64>) {
        self.disk.lock().free_bytes = free_bytes;
    }

    /// Returns how many writes to the files whose path starts with `prefix` have failed for lack of space.
    pub fn count_refused_writes(&self, prefix: &str) -> u64 {
        let disk = self.disk.lock();
        let files = disk
            .names
            .iter()
            .filter(|(path, _)| path.starts_with(prefix));
        files
            .map(|(_, inode)| disk.inodes[*inode].refused_write_count)
            .sum()
    }

    /// Sets whether the next file sync fails without making anything durable. As on Linux, the file's unsynced
    /// writes then stay readable, and later syncs skip them.
    pub fn set_sync_failure(&self, fails: bool) {
        self.disk.lock().fails_next_sync = fails;
    }

    /// Makes every file sync succeed without making anything durable, as a faulty drive does.
    pub fn ignore_syncs(&self) {
        self.disk.lock().ignores_syncs = true;
    }

    /// Returns every file's path and length, by ascending path.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        let disk = self.disk.lock();
        let get_length = |inode: usize| disk.inodes[inode].bytes.len() as u64;
        let names = disk.names.iter();
        names
            .map(|(path, &inode)| (path.clone(), get_length(inode)))
            .collect()
    }

    /// Inverts bit `bit_index` of the file at `path`, on the medium and in the page cache.
    /// Returns whether that bit exists.
    pub fn flip_bit(&self, path: &str, bit_index: u64) -> bool {
        let disk = &mut *self.disk.lock();
        let Some(inode) = disk.names.get(path).map(|&inode| &mut disk.inodes[inode]) else {
            return false;
        };
        let offset = (bit_index / 8) as usize;
        for bytes in [&mut inode.bytes, &mut inode.durable_bytes] {
            if let Some(byte) = bytes.get_mut(offset) {
                *byte ^= 1 << (bit_index % 8);
            }
        }
        offset < inode.bytes.len()
    }

    /// Makes each read of the file at `path` fail if it overlaps `range`, until the file is truncated before that
    /// or this is called again.
    pub fn set_unreadable_range(&self, path: &str, range: Range<u64>) {
        let disk = &mut *self.disk.lock();
        disk.inodes[disk.names[path]].unreadable_range = range;
    }

    /// Shortens the file at `path` to `length` or, without one, deletes it, as a file system repair
    /// may. Unlike the [`FileSystem`] calls, this is durable at once and never fails.
    pub fn truncate_file(&self, path: &str, length: Option<u64>) {
        let disk = &mut *self.disk.lock();
        match (disk.names.get(path).copied(), length) {
            (Some(inode), Some(length)) => {
                let inode = &mut disk.inodes[inode];
                inode.bytes.truncate(length as usize);
                inode.durable_bytes.truncate(length as usize);
            }
            _ => {
                disk.names.remove(path);
                disk.durable_names.remove(path);
            }
        }
    }

    fn create_handle(&self, inode: usize) -> Arc<dyn File> {
        let disk = Arc::clone(&self.disk);
        Arc::new(MemoryFile { disk, inode })
    }
}

impl Disk {
    fn check_running(&self) -> io::Result<()> {
        if self.has_crashed {
            return Err(io::Error::other("simulated crash"));
        }
        Ok(())
    }

    fn count_mutating_call(&mut self) -> io::Result<()> {
        self.check_running()?;
        match &mut self.calls_until_crash {
            Some(0) => self.has_crashed = true,
            Some(remaining) => *remaining -= 1,
            None => {}
        }
        self.check_running()
    }

    fn find_inode(&self, path: &str) -> io::Result<usize> {
        let inode = self.names.get(path).copied();
        inode.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_name(&mut self, removed: Option<&str>, added: Option<(&str, usize)>) {
        let change = NameChange {
            removed: removed.map(str::to_owned),
            added: added.map(|(path, inode)| (path.to_owned(), inode)),
        };
        change.apply(&mut self.names);
        self.unsynced_name_changes.push(change);
    }

    fn change_content(&mut self, inode: usize, change: ContentChange) {
        let inode = &mut self.inodes[inode];
        let previous_length = inode.bytes.len() as u64;
        change.apply(&mut inode.bytes);
        inode.unsynced_changes.push(change);
        if inode.bytes.len() as u64 <= inode.unreadable_range.start {
            inode.unreadable_range = 0..0;
        }
        if let Some(free_bytes) = &mut self.free_bytes {
            *free_bytes = (*free_bytes + previous_length).saturating_sub(inode.bytes.len() as u64);
        }
    }
}

impl ContentChange {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                let end = offset + bytes.len();
                content.resize(content.len().max(end), 0);
                content[*offset..end].copy_from_slice(bytes);
            }
            Self::Truncate { length } => content.truncate(*length),
        }
    }

    /// Keeps only a random prefix or suffix of one write in three.
    fn tear(self, random: &mut impl Rng) -> Self {
        let Self::Write { offset, mut bytes } = self else {
            return self;
        };
        let split = random.random_range(0..=bytes.len());
        match random.random_range(0..6) {
            0 => bytes.truncate(split),
            1 => {
                let (offset, bytes) = (offset + split, bytes.split_off(split));
                return Self::Write { offset, bytes };
            }
            _ => {}
        }
        Self::Write { offset, bytes }
    }
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, usize>) {
        if let Some(path) = &self.removed {
            names.remove(path);
        }
        names.extend(self.added.clone());
    }

    fn is_in_directory(&self, directory: &str) -> bool {
        let added = self.added.iter().map(|(path, _)| path);
        added
            .chain(&self.removed)
            .any(|path| get_directory(path) == directory)
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.lock().free_bytes.unwrap_or(u64::MAX))
    }

    fn create_directory(&self, _directory: &str) -> io::Result<()> {
        self.disk.lock().check_running()
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.disk.lock().check_running()?;
        let files = self.list_files().into_iter();
        Ok(files
            .filter(|(path, _)| get_directory(path) == directory)
            .map(|(path, length)| DirectoryEntry {
                name: path[directory.len()..].trim_start_matches('/').to_owned(),
                length,
            })
            .collect())
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let disk = &mut *self.disk.lock();
        disk.count_mutating_call()?;
        let changes = &mut disk.unsynced_name_changes;
        for change in changes.extract_if(.., |change| change.is_in_directory(directory)) {
            change.apply(&mut disk.durable_names);
        }
        Ok(())
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut disk = self.disk.lock();
        disk.count_mutating_call()?;
        if let Ok(inode) = disk.find_inode(path) {
            disk.change_content(inode, ContentChange::Truncate { length: 0 });
            return Ok(self.create_handle(inode));
        }
        if disk.free_bytes == Some(0) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = disk.inodes.len();
        disk.inodes.push(Inode::default());
        disk.change_name(None, Some((path, inode)));
        Ok(self.create_handle(inode))
    }

    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let disk = self.disk.lock();
        disk.check_running()?;
        Ok(self.create_handle(disk.find_inode(path)?))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.count_mutating_call()?;
        let inode = disk.find_inode(from)?;
        disk.change_name(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.count_mutating_call()?;
        if let Ok(inode) = disk.find_inode(path) {
            let length = disk.inodes[inode].bytes.len() as u64;
            disk.free_bytes = disk.free_bytes.map(|free_bytes| free_bytes + length);
            disk.change_name(Some(path), None);
        }
        Ok(())
    }
}

#[derive(Debug)]
struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode: usize,
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        let disk = self.disk.lock();
        disk.check_running()?;
        Ok(disk.inodes[self.inode].bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let disk = self.disk.lock();
        disk.check_running()?;
        let range = offset as usize..offset as usize + buffer.len();
        let unreadable = &disk.inodes[self.inode].unreadable_range;
        if offset.max(unreadable.start) < unreadable.end.min(range.end as u64) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let bytes = disk.inodes[self.inode].bytes.get(range);
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.check_running()?;
        let mut result = disk.count_mutating_call();
        let mut written_length = bytes.len() / if result.is_ok() { 1 } else { 2 };
        if let Some(free_bytes) = disk.free_bytes {
            let file_length = disk.inodes[self.inode].bytes.len() as u64;
            let capacity = (file_length + free_bytes).saturating_sub(offset) as usize;
            if written_length > capacity {
                written_length = capacity;
                disk.inodes[self.inode].refused_write_count += 1;
                result = result.and(Err(io::ErrorKind::StorageFull.into()));
            }
        }
        let (offset, bytes) = (offset as usize, bytes[..written_length].to_vec());
        disk.change_content(self.inode, ContentChange::Write { offset, bytes });
        result
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.count_mutating_call()?;
        let length = length as usize;
        disk.change_content(self.inode, ContentChange::Truncate { length });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.count_mutating_call()?;
        if std::mem::take(&mut disk.fails_next_sync) {
            let inode = &mut disk.inodes[self.inode];
            (inode.unsynced_changes)
                .retain(|change| matches!(change, ContentChange::Truncate { .. }));
            inode.has_dropped_writes = true;
            return Err(io::Error::other("simulated fsync failure"));
        }
        if disk.ignores_syncs {
            return Ok(());
        }
        let inode = &mut disk.inodes[self.inode];
        for change in inode.unsynced_changes.drain(..) {
            change.apply(&mut inode.durable_bytes);
        }
        Ok(())
    }
}
