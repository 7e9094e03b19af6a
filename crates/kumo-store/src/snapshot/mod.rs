//! Snapshots on disk: one file per chunk, named by its hash, and one certified manifest.
//!
//! Chunks are written without a sync, so a download resumes from whichever files exist.
//! [`SnapshotStore::commit`] verifies and syncs them before it replaces the manifest, so a crash leaves
//! the old snapshot or the new one.

mod chunk;
mod cursor;
mod key_columns;
mod partial;
mod rows;
mod value_columns;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
};

use bytes::Bytes;
use kumo_chain::{CertifiedSnapshot, ChainState, Manifest};
use kumo_log::{DecodeError, Hash, codec};
use serde::de::DeserializeOwned;

use crate::{
    FileSystem, RemovedFiles, StoreError,
    blob::{read_blob, write_blob},
    error::IoContext,
    frame::{FrameBuffer, FrameFile},
};
pub use chunk::Chunk;
pub use cursor::RowCursor;
pub use rows::RowChunker;

const DIRECTORY: &str = "snapshot";
const MANIFEST_PATH: &str = "snapshot/manifest";
const BASES_PATH: &str = "snapshot/bases";
/// The version of both of those files.
const RECORD_VERSION: u8 = 1;
const CHUNK_FRAME: u8 = 0;
const STATE_CHUNK_BYTES: usize = 1 << 20;
/// Under earlier rules, release 0.1.0 builds the same snapshots, with pieces of [`STATE_CHUNK_BYTES`].
const STABLE_STATE_CHUNKS_RULES_VERSION: u32 = 2;

/// The snapshot directory. Any thread may use a clone.
#[derive(Clone, Debug)]
pub struct SnapshotStore {
    file_system: Arc<dyn FileSystem>,
    sync_states: Arc<Mutex<SyncStates>>,
    reserved_bytes: u64,
}

/// A cell is set once its chunk is synced. Writing the chunk again removes the cell.
type SyncStates = BTreeMap<Hash, Arc<OnceLock<()>>>;

impl SnapshotStore {
    /// Uses the directory `snapshot` of `file_system`. It is created with the first chunk.
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            file_system,
            sync_states: Arc::default(),
            reserved_bytes: 0,
        }
    }

    /// Makes chunks leave as many bytes free as they take, up to `byte_count`. A chunk that would not is refused, as if
    /// the disk were full.
    pub fn set_reserved_bytes(&mut self, byte_count: u64) {
        self.reserved_bytes = byte_count;
    }

    /// The value of [`Self::set_reserved_bytes`].
    pub fn reserved_bytes(&self) -> u64 {
        self.reserved_bytes
    }

    /// The last committed snapshot, if there is one.
    pub fn read_committed(&self) -> Result<Option<CertifiedSnapshot>, StoreError> {
        self.read_record(MANIFEST_PATH)
    }

    /// The last value of [`Self::write_bases`], if there is one.
    pub fn read_bases<T: DeserializeOwned>(&self) -> Result<Option<T>, StoreError> {
        self.read_record(BASES_PATH)
    }

    /// Durably stores the encoded list of the earlier snapshots that this node keeps.
    pub fn write_bases(&self, encoded: &[u8]) -> Result<(), StoreError> {
        let content = [&[RECORD_VERSION], encoded].concat();
        write_blob(&*self.file_system, BASES_PATH, &content)
    }

    fn read_record<T: DeserializeOwned>(
        &self,
        path: &'static str,
    ) -> Result<Option<T>, StoreError> {
        match read_blob(&*self.file_system, path)?.as_deref() {
            None => Ok(None),
            Some([RECORD_VERSION, bytes @ ..]) => Ok(Some(codec::decode(path, bytes)?)),
            Some(bytes) => Err(StoreError::UnsupportedVersion {
                path: path.to_owned(),
                version: bytes.first().copied().unwrap_or_default(),
            }),
        }
    }

    /// Makes `snapshot` and its chunks durable, and replaces the committed one. If chunks are damaged,
    /// they are all removed and the call fails.
    pub fn commit(&self, snapshot: &CertifiedSnapshot) -> Result<(), StoreError> {
        self.create_directory()?;
        let mut verification = Ok(());
        for hash in snapshot.manifest.iter_chunks() {
            verification = verification.and(self.read_compressed(hash).map(drop));
        }
        verification?;
        for hash in snapshot.manifest.iter_chunks() {
            self.sync_chunk(hash)?;
        }
        self.file_system
            .sync_directory(DIRECTORY)
            .context("sync", DIRECTORY)?;
        write_blob(
            &*self.file_system,
            MANIFEST_PATH,
            &codec::encode(&(RECORD_VERSION, snapshot)),
        )
    }

    /// Syncs the content of a chunk, unless this store or a clone has done so since it was written. A chunk
    /// whose sync fails is removed, because a second sync could succeed without writing it.
    pub fn sync_chunk(&self, hash: &Hash) -> Result<(), StoreError> {
        let state = self.lock_sync_states().entry(*hash).or_default().clone();
        if state.get().is_none() {
            let result = FrameFile::open(&*self.file_system, &format_path(hash))?.sync();
            result.or_else(|error| self.remove_chunk(hash).and(Err(error)))?;
            state.get_or_init(|| ());
        }
        Ok(())
    }

    fn lock_sync_states(&self) -> MutexGuard<'_, SyncStates> {
        (self.sync_states.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// The hashes of the chunks that have a file.
    pub fn list_chunks(&self) -> Result<BTreeSet<Hash>, StoreError> {
        let entries = self
            .file_system
            .list_directory(DIRECTORY)
            .context("list", DIRECTORY)?;
        Ok(entries
            .iter()
            .filter_map(|entry| entry.name.parse().ok())
            .collect())
    }

    /// Stores the result of [`Chunk::compress`], which the caller has checked against `hash`.
    pub fn write_compressed(&self, hash: &Hash, bytes: &[u8]) -> Result<(), StoreError> {
        let mut frames = FrameBuffer::new(0);
        frames.push_frame(CHUNK_FRAME, &[bytes])?;
        self.check_reserve(&format_path(hash), bytes.len() as u64)?;
        let create_file = || FrameFile::create(&*self.file_system, &format_path(hash));
        let file = match create_file() {
            Err(error) if error.is_not_found() => {
                self.create_directory().and_then(|()| create_file())?
            }
            result => result?,
        };
        let result = file.append(&frames).map(drop);
        self.lock_sync_states().remove(hash);
        result.or_else(|error| self.remove_chunk(hash).and(Err(error)))
    }

    /// Fails as if the disk were full, unless `byte_count` more bytes at `path` leave the
    /// [reserve](Self::set_reserved_bytes) free.
    pub fn check_reserve(&self, path: &str, byte_count: u64) -> Result<(), StoreError> {
        let free_bytes = (self.file_system.get_free_bytes()).context("measure", DIRECTORY)?;
        if free_bytes >= byte_count + self.reserved_bytes {
            return Ok(());
        }
        let entries = (self.file_system.list_directory(DIRECTORY)).context("list", DIRECTORY)?;
        let stored_bytes: u64 = entries.iter().map(|entry| entry.length).sum();
        match free_bytes >= 2 * byte_count + stored_bytes {
            true => Ok(()),
            false => {
                Err(std::io::Error::from(std::io::ErrorKind::StorageFull)).context("write", path)
            }
        }
    }

    /// Reads a chunk as it is sent to a peer. A damaged one is removed.
    pub fn read_compressed(&self, hash: &Hash) -> Result<Bytes, StoreError> {
        match FrameFile::open(&*self.file_system, &format_path(hash))?.read_frame(0) {
            Ok((_, bytes)) => Ok(bytes),
            Err(error @ StoreError::Io { .. }) => Err(error),
            Err(error) => self.remove_chunk(hash).and(Err(error)),
        }
    }

    /// Reads and verifies a chunk. A damaged one is removed.
    pub fn read_chunk(&self, hash: &Hash) -> Result<Chunk, StoreError> {
        let chunk = Chunk::decompress(&self.read_compressed(hash)?, hash);
        chunk.or_else(|error| self.remove_chunk(hash).and(Err(error.into())))
    }

    /// Reads and verifies a row chunk, and returns a cursor at its first row.
    pub fn open_cursor(&self, hash: &Hash) -> Result<RowCursor, StoreError> {
        Ok(RowCursor::new(self.read_chunk(hash)?)?)
    }

    /// Stores `chunk` unless it is already stored. Returns its hash and its compressed size.
    pub fn write_chunk(&self, chunk: &Chunk) -> Result<(Hash, u64), StoreError> {
        let hash = chunk.compute_hash();
        if let Ok(bytes) = self.read_compressed(&hash) {
            return Ok((hash, bytes.len() as u64));
        }
        let bytes = chunk.compress();
        self.write_compressed(&hash, &bytes)?;
        Ok((hash, bytes.len() as u64))
    }

    /// Removes a chunk if it exists.
    pub fn remove_chunk(&self, hash: &Hash) -> Result<(), StoreError> {
        let path = format_path(hash);
        self.file_system.remove_file(&path).context("remove", &path)
    }

    /// Removes those of the chunks `hashes` that exist.
    pub fn remove_chunks(
        &self,
        hashes: impl IntoIterator<Item = Hash>,
    ) -> Result<RemovedFiles, StoreError> {
        let paths = hashes.into_iter().map(|hash| {
            self.lock_sync_states().remove(&hash);
            format_path(&hash)
        });
        RemovedFiles::remove_paths(&*self.file_system, paths)
    }

    /// Reads the chain state of `manifest`.
    pub fn read_chain_state(&self, manifest: &Manifest) -> Result<ChainState, StoreError> {
        let mut bytes = Vec::new();
        for hash in &manifest.state_chunks {
            bytes.extend(self.read_chunk(hash)?.columns.concat());
        }
        let chain = ChainState::decode_pieces(&bytes)?;
        match chain.checkpoint_count() == manifest.checkpoint_count {
            true => Ok(chain),
            false => Err(DecodeError::Invalid("checkpoint_count of a snapshot").into()),
        }
    }

    /// Costs a sync even if the directory exists.
    fn create_directory(&self) -> Result<(), StoreError> {
        let creation = self.file_system.create_directory(DIRECTORY);
        creation.context("create", DIRECTORY)
    }
}

/// Splits the encoding of `chain` into the chunks that [`SnapshotStore::read_chain_state`] joins.
pub fn split_chain_state(chain: &ChainState) -> Vec<Chunk> {
    let has_stable_chunks = chain.protocol_version() > kumo_chain::FIRST_PROTOCOL_VERSION
        || chain.rules_version() >= STABLE_STATE_CHUNKS_RULES_VERSION;
    let pieces = match has_stable_chunks {
        true => chain.encode_pieces(),
        false => codec::encode(chain)
            .chunks(STATE_CHUNK_BYTES)
            .map(<[u8]>::to_vec)
            .collect(),
    };
    pieces
        .into_iter()
        .map(|piece| Chunk {
            columns: vec![piece],
        })
        .collect()
}

fn format_path(hash: &Hash) -> String {
    format!("{DIRECTORY}/{hash}")
}
