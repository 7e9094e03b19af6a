//! The boot marker: a few bytes that survive a process restart, but not a reboot.
//!
//! It lives outside the data directory, so comparing the two shows that a disk was restored or
//! wiped. Its content is opaque here.

use std::fmt::Debug;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use kumo_platform::{
    FileIdentity, create_private_directory, matches_marker_record, open_marker_file,
    read_file_identity, read_path_identity, record_marker_content, write_all_at,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// The largest marker content in bytes.
pub const MAX_MARKER_LENGTH: usize = 247;

const FORMAT_VERSION: u8 = 1;
/// Version, length and padded content precede the time of the write, which is 0 if it is unknown.
const TIME_OFFSET: usize = 2 + MAX_MARKER_LENGTH;
/// The time and a checksum end the file.
const FILE_LENGTH: usize = TIME_OFFSET + 16;
/// A file whose inode changed later than this after the time in it is a copy.
const MAX_WRITE_DELAY_MS: i64 = 20;
/// A process that was descheduled for longer than that repeats the write.
const MAX_WRITE_ATTEMPTS: usize = 8;

/// Storage for the boot marker.
pub trait BootMarker: Debug + Send {
    /// Returns the last content written since boot. A damaged marker counts as absent.
    fn read_marker(&self) -> Option<Vec<u8>>;

    /// Replaces the content. After an error, the caller must not send the vote that it covers.
    fn write_marker(&mut self, content: &[u8]) -> io::Result<()>;

    /// Like [`write_marker`](Self::write_marker), but a durable copy keeps its content, so nothing is synced.
    fn write_volatile_marker(&mut self, content: &[u8]) -> io::Result<()> {
        self.write_marker(content)
    }

    /// Returns the confirmed length in the growth record, which survives a reboot, or 0 without one.
    fn read_growth_record(&self) -> u64 {
        0
    }

    /// Durably replaces the growth record, if this marker has a location for one.
    fn write_growth_record(&mut self, _confirmed_length: u64) -> io::Result<()> {
        Ok(())
    }

    /// Returns the record of an operator's chain choice, which survives a reboot too.
    fn read_choice_record(&self) -> Option<Vec<u8>> {
        None
    }

    /// Durably replaces the choice record, if this marker has a location for one.
    fn write_choice_record(&mut self, _content: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

/// A boot marker in a file. The caller chooses a path that a reboot clears.
///
/// Each update is one fixed-length write within a page, which a killed process cannot tear. A file that
/// was put back from a copy counts as absent.
#[derive(Debug)]
pub struct FileBootMarker {
    path: PathBuf,
    /// The file of the last write.
    file: Option<fs::File>,
    durable_path: Option<PathBuf>,
    /// The device and inode of the first durable write.
    durable_file_id: Option<(u64, u64)>,
    growth_path: Option<PathBuf>,
    choice_path: Option<PathBuf>,
}

impl FileBootMarker {
    /// Uses the file at `path`. The file and its directory are created by the first write.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self {
            path: path.into(),
            file: None,
            durable_path: None,
            durable_file_id: None,
            growth_path: None,
            choice_path: None,
        }
    }

    /// Also syncs each write to `path`, and reads that file if the marker is absent.
    pub fn with_durable_copy(self, path: PathBuf) -> Self {
        Self {
            durable_path: Some(path),
            ..self
        }
    }

    /// Keeps the growth record at `growth_path`.
    pub fn with_growth_record(self, growth_path: Option<PathBuf>) -> Self {
        Self {
            growth_path,
            ..self
        }
    }

    /// Keeps the choice record at `choice_path`.
    pub fn with_choice_record(self, choice_path: Option<PathBuf>) -> Self {
        Self {
            choice_path,
            ..self
        }
    }

    /// Opens the path for every write, so that a marker that was removed or replaced meanwhile never
    /// stays behind the votes. If its directory is gone for good, as after a logout, the last file takes
    /// the writes: the next process then finds either that file or none.
    fn open_file(&mut self) -> io::Result<&fs::File> {
        let result = open_with_directory(&self.path);
        let file = result.or_else(|error| self.file.take().ok_or(error))?;
        Ok(self.file.insert(file))
    }
}

impl BootMarker for FileBootMarker {
    fn read_marker(&self) -> Option<Vec<u8>> {
        read_file(&self.path).or_else(|| read_file(self.durable_path.as_ref()?))
    }

    fn write_marker(&mut self, content: &[u8]) -> io::Result<()> {
        if let Some(path) = &self.durable_path {
            write_durable_copy(path, &mut self.durable_file_id, content)
                .map_err(|error| add_path(path, error))?;
        }
        self.write_volatile_marker(content)
    }

    fn write_volatile_marker(&mut self, content: &[u8]) -> io::Result<()> {
        let result = record_marker_content(&self.path, content)
            .and_then(|()| self.open_file())
            .and_then(|file| write_file(file, content));
        result.map_err(|error| add_path(&self.path, error))
    }

    fn read_growth_record(&self) -> u64 {
        let content = self.growth_path.as_deref().and_then(decode_file);
        // The record is a lower bound, so a copy of it, or a file with a new owner or mode, counts too.
        let bytes = content.and_then(|(content, _)| content.try_into().ok());
        bytes.map_or(0, u64::from_le_bytes)
    }

    fn write_growth_record(&mut self, confirmed_length: u64) -> io::Result<()> {
        write_durable_record(self.growth_path.as_deref(), &confirmed_length.to_le_bytes())
    }

    fn read_choice_record(&self) -> Option<Vec<u8>> {
        Some(decode_file(self.choice_path.as_ref()?)?.0)
    }

    fn write_choice_record(&mut self, content: &[u8]) -> io::Result<()> {
        write_durable_record(self.choice_path.as_deref(), content)
    }
}

fn add_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn write_durable_record(path: Option<&Path>, content: &[u8]) -> io::Result<()> {
    let Some(path) = path else {
        return Ok(());
    };
    let created_count = path.ancestors().take_while(|path| !path.exists()).count();
    let file = open_with_directory(path)?;
    write_file(&file, content)?;
    file.sync_data()?;
    let mut directories = path.ancestors().skip(1).take(created_count);
    directories.try_for_each(kumo_platform::sync_directory)
}

/// Fails if `path` is no longer the file with `first_id`, as after its medium was unmounted. A later
/// process could find that file again, and would trust its outdated votes.
fn write_durable_copy(
    path: &Path,
    first_id: &mut Option<(u64, u64)>,
    content: &[u8],
) -> io::Result<()> {
    let file = match first_id {
        Some(_) => fs::File::options().read(true).write(true).open(path)?,
        None => open_marker_file(path)?,
    };
    let identity = read_file_identity(&file)?;
    let id = (identity.device_id, identity.file_id);
    if *first_id.get_or_insert(id) != id {
        return Err(io::Error::other(
            "the file was replaced; mount its medium again, or restart the node",
        ));
    }
    write_file(&file, content)?;
    file.sync_data()
}

fn open_with_directory(path: &Path) -> io::Result<fs::File> {
    match (open_marker_file(path), path.parent()) {
        (Err(error), Some(directory)) if error.kind() == io::ErrorKind::NotFound => {
            create_private_directory(directory).and_then(|()| open_marker_file(path))
        }
        (result, _) => result,
    }
}

/// Returns the content of the file at `path`, if it is intact and no copy.
fn read_file(path: &Path) -> Option<Vec<u8>> {
    let (content, written_at_ms) = decode_file(path)?;
    let is_last_write = match matches_marker_record(path, &content) {
        Some(is_match) => is_match,
        None => written_at_ms == 0 || is_original(read_path_identity(path).ok()?, written_at_ms),
    };
    is_last_write.then_some(content)
}

/// Returns the content of the file at `path` and the time of its write, if it is intact.
fn decode_file(path: &Path) -> Option<(Vec<u8>, i64)> {
    let bytes: [u8; FILE_LENGTH] = fs::read(path).ok()?.try_into().ok()?;
    let (body, checksum) = bytes.split_last_chunk::<8>()?;
    let written_at_ms = i64::from_le_bytes(*body.last_chunk()?);
    let content = body[2..TIME_OFFSET].get(..usize::from(body[1]))?;
    let is_valid = body[0] == FORMAT_VERSION && xxh3_64(body).to_le_bytes() == *checksum;
    is_valid.then(|| (content.to_vec(), written_at_ms))
}

#[allow(
    clippy::disallowed_methods,
    reason = "the simulator uses `MemoryBootMarker`"
)]
fn write_file(file: &fs::File, content: &[u8]) -> io::Result<()> {
    let mut bytes = [&[FORMAT_VERSION, check_length(content)?], content].concat();
    for _ in 0..MAX_WRITE_ATTEMPTS {
        let now = SystemTime::now().duration_since(UNIX_EPOCH);
        let now_ms = now.unwrap_or_default().as_millis() as i64;
        bytes.resize(TIME_OFFSET, 0);
        bytes.extend(now_ms.to_le_bytes());
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        write_all_at(file, &bytes, 0)?;
        if is_original(read_file_identity(file)?, now_ms) {
            break;
        }
    }
    Ok(())
}

/// A copy can keep a file's content and modification time, but not its change time.
fn is_original(identity: FileIdentity, written_at_ms: i64) -> bool {
    let changed_at_ms = identity.changed_at.as_millis() as i64;
    changed_at_ms <= written_at_ms.saturating_add(MAX_WRITE_DELAY_MS)
}

/// A boot marker in memory. Clones share the content.
#[derive(Clone, Debug, Default)]
pub struct MemoryBootMarker {
    content: Arc<Mutex<Option<Vec<u8>>>>,
}

impl MemoryBootMarker {
    /// Creates an absent marker.
    pub fn new() -> Self {
        Self::default()
    }

    /// Removes the marker, as a reboot does.
    pub fn clear_marker(&self) {
        *self.content.lock() = None;
    }
}

impl BootMarker for MemoryBootMarker {
    fn read_marker(&self) -> Option<Vec<u8>> {
        self.content.lock().clone()
    }

    fn write_marker(&mut self, content: &[u8]) -> io::Result<()> {
        check_length(content)?;
        *self.content.lock() = Some(content.to_vec());
        Ok(())
    }
}

fn check_length(content: &[u8]) -> io::Result<u8> {
    let length = content.len();
    (length <= MAX_MARKER_LENGTH)
        .then_some(length as u8)
        .ok_or_else(|| {
            let message = format!("marker length {length} exceeds {MAX_MARKER_LENGTH} bytes");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })
}
