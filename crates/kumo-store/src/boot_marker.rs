//! The boot marker: a few bytes that survive a process restart, but not a reboot.
//!
//! It lives outside the data directory, so comparing the two shows that a disk was restored or
//! wiped. Its content is opaque here.

use std::fmt::Debug;
use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// The largest marker content in bytes.
pub const MAX_MARKER_LENGTH: usize = 255;

const FORMAT_VERSION: u8 = 1;
/// Version, length, padded content and checksum.
const FILE_LENGTH: usize = 2 + MAX_MARKER_LENGTH + 8;

/// Storage for the boot marker.
pub trait BootMarker: Debug + Send {
    /// Returns the last content written since boot. A damaged marker counts as absent.
    fn read_marker(&self) -> Option<Vec<u8>>;

    /// Replaces the content. After an error, the caller must not send the vote that it covers.
    fn write_marker(&mut self, content: &[u8]) -> io::Result<()>;
}

/// A boot marker in a file. The caller chooses a path that a reboot clears.
///
/// Each update is one fixed-length write within a page, which a killed process cannot tear.
#[derive(Debug)]
pub struct FileBootMarker {
    path: PathBuf,
}

impl FileBootMarker {
    /// Uses the file at `path`. The file and its directory are created by the first write.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// Opens the path for every write, so that a marker that was removed or replaced meanwhile
    /// never stays behind the votes.
    fn open_file(&self) -> io::Result<fs::File> {
        let mut options = fs::OpenOptions::new();
        options.write(true).create(true).mode(0o600);
        match (options.open(&self.path), self.path.parent()) {
            (Err(error), Some(directory)) if error.kind() == io::ErrorKind::NotFound => {
                let mut builder = fs::DirBuilder::new();
                builder.recursive(true).mode(0o700).create(directory)?;
                options.open(&self.path)
            }
            (result, _) => result,
        }
    }
}

impl BootMarker for FileBootMarker {
    fn read_marker(&self) -> Option<Vec<u8>> {
        let bytes: [u8; FILE_LENGTH] = fs::read(&self.path).ok()?.try_into().ok()?;
        let (body, checksum) = bytes.split_last_chunk::<8>()?;
        let is_valid = body[0] == FORMAT_VERSION && xxh3_64(body).to_le_bytes() == *checksum;
        is_valid.then(|| body[2..][..usize::from(body[1])].to_vec())
    }

    fn write_marker(&mut self, content: &[u8]) -> io::Result<()> {
        let mut bytes = vec![FORMAT_VERSION, check_length(content)?];
        bytes.extend_from_slice(content);
        bytes.resize(FILE_LENGTH - 8, 0);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.open_file()?.write_all_at(&bytes, 0)
    }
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
    u8::try_from(content.len()).map_err(|_| {
        let length = content.len();
        let message = format!("marker length {length} exceeds {MAX_MARKER_LENGTH} bytes");
        io::Error::new(io::ErrorKind::InvalidInput, message)
    })
}
