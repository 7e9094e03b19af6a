//! One file of retired logs: an index, then blocks of states by ascending log id, then a second copy of both.

use std::sync::Arc;

use bytes::Bytes;
use kumo_chain::{LogArchive, LogState, LogStateIterator};
use kumo_log::{LogId, PublicKey, codec};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use crate::blob::write_frames_atomically;
use crate::error::StoreError;
use crate::frame::{FrameBuffer, FrameFile, HEADER_LENGTH};
use crate::fs::FileSystem;

pub(super) const DIRECTORY: &str = "retired-logs";
const INDEX_FRAME: u8 = 9;
const BLOCK_FRAME: u8 = 10;
/// A block has about 3.3 kB.
const LOGS_PER_BLOCK: usize = 32;

type Block = Arc<[(LogId, LogState)]>;
/// The first bytes of a log's id and of its writer's key.
type IndexEntry = ([u8; 4], [u8; 2]);
const ENTRY_BYTES: usize = size_of::<IndexEntry>();

/// Only the index is in memory. It rules out nearly every log that the file lacks, so new logs cause no reads.
#[derive(Debug)]
pub(super) struct ArchiveFile {
    id: u128,
    file_system: Arc<dyn FileSystem>,
    file: FrameFile,
    index: Box<[IndexEntry]>,
    block_offsets: Box<[u64]>,
    copy_offset: u64,
    /// The block that was read last, and its index.
    cached_block: Mutex<Option<(usize, Block)>>,
}

pub(super) fn format_path(id: u128) -> String {
    format!("{DIRECTORY}/{id:032x}")
}

fn get_prefix<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    std::array::from_fn(|index| bytes[index])
}

/// Reads the frame of `kind` at `offset`. If it is damaged, it is overwritten with its copy.
fn read_either_copy(
    file: &FrameFile,
    kind: u8,
    offset: u64,
    copy_offset: u64,
) -> Result<Bytes, StoreError> {
    let error = match file.read_frame(offset) {
        Ok((_, payload)) => return Ok(payload),
        Err(error) => error,
    };
    let (_, payload) = file.read_frame(copy_offset + offset)?;
    let mut frames = FrameBuffer::new(offset);
    frames.push_frame(kind, &[&payload])?;
    match file.overwrite_frames(&frames) {
        Ok(()) => tracing::warn!("{error}; restored the frame from its second copy"),
        Err(write_error) => tracing::warn!("{error}; cannot restore the frame: {write_error}"),
    }
    Ok(payload)
}

impl ArchiveFile {
    /// Durably writes `states`, which are sorted by log id and not empty.
    pub fn create(
        file_system: &Arc<dyn FileSystem>,
        states: &[(LogId, LogState)],
    ) -> Result<Self, StoreError> {
        let blocks = Vec::from_iter(states.chunks(LOGS_PER_BLOCK).map(codec::encode));
        let entries = states
            .iter()
            .flat_map(|(log, state)| log.0[..4].iter().chain(&state.header.writer.0[..2]));
        let block_lengths = Vec::from_iter(blocks.iter().map(|block| block.len() as u32));
        let index = codec::encode(&(Vec::from_iter(entries.copied()), block_lengths));
        let (mut frames, mut hasher) = (FrameBuffer::new(0), Xxh3::new());
        blocks.iter().for_each(|block| hasher.update(block));
        for _copy in 0..2 {
            frames.push_frame(INDEX_FRAME, &[&index])?;
            for block in &blocks {
                frames.push_frame(BLOCK_FRAME, &[block])?;
            }
        }
        let id = hasher.digest128();
        write_frames_atomically(&**file_system, &format_path(id), &frames)?;
        Self::open(file_system, id)
    }

    /// Reads the index, and the last block in case the file was truncated.
    pub fn open(file_system: &Arc<dyn FileSystem>, id: u128) -> Result<Self, StoreError> {
        let file = FrameFile::open(&**file_system, &format_path(id))?;
        let payload = read_either_copy(&file, INDEX_FRAME, 0, file.get_length()? / 2)?;
        let (index_bytes, block_lengths): (&[u8], Vec<u32>) =
            codec::decode("log archive index", &payload)
                .map_err(|_| file.create_damage_error(0))?;
        let entries = index_bytes.as_chunks::<ENTRY_BYTES>().0.iter();
        let index: Box<[IndexEntry]> = entries
            .map(|entry| (get_prefix(entry), get_prefix(&entry[4..])))
            .collect();
        if index.is_empty() || block_lengths.len() != index.len().div_ceil(LOGS_PER_BLOCK) {
            return Err(file.create_damage_error(0));
        }
        let mut end_offset = (HEADER_LENGTH + payload.len()) as u64;
        let block_offsets = block_lengths.iter().map(|length| {
            let next_offset = end_offset + HEADER_LENGTH as u64 + u64::from(*length);
            std::mem::replace(&mut end_offset, next_offset)
        });
        let archive = Self {
            id,
            file_system: Arc::clone(file_system),
            file,
            index,
            block_offsets: block_offsets.collect(),
            copy_offset: end_offset,
            cached_block: Mutex::default(),
        };
        archive.read_block(block_lengths.len() - 1)?;
        Ok(archive)
    }

    fn read_block(&self, block_index: usize) -> Result<Block, StoreError> {
        if let Some((cached_index, block)) = &*self.cached_block.lock()
            && *cached_index == block_index
        {
            return Ok(Arc::clone(block));
        }
        let offset = self.block_offsets[block_index];
        let payload = read_either_copy(&self.file, BLOCK_FRAME, offset, self.copy_offset)?;
        let log_count = LOGS_PER_BLOCK.min(self.index.len() - block_index * LOGS_PER_BLOCK);
        let block = (codec::decode::<Block>("log archive block", &payload).ok())
            .filter(|block| block.len() == log_count)
            .ok_or_else(|| self.file.create_damage_error(offset))?;
        *self.cached_block.lock() = Some((block_index, Arc::clone(&block)));
        Ok(block)
    }

    /// # Panics
    ///
    /// If neither copy is readable. Without the state, the node could confirm the log's entries a second time. A
    /// damaged file is removed first, so that the next start recovers its logs from the history.
    fn read_state(&self, entry_index: usize) -> (LogId, LogState) {
        let error = match self.read_block(entry_index / LOGS_PER_BLOCK) {
            Ok(block) => return block[entry_index % LOGS_PER_BLOCK],
            Err(error) => error,
        };
        let path = self.file.get_path();
        if matches!(error, StoreError::Damaged { .. })
            && let Err(error) = self.file_system.remove_file(path)
        {
            tracing::error!("cannot remove {path}: {error}");
        }
        panic!("cannot read either copy of a retired log: {error}; start the node again");
    }

    /// The index of the first entry whose prefix is not below that of `log`.
    fn find_entry_index(&self, log: &LogId) -> usize {
        let prefix = u32::from_be_bytes(get_prefix(&log.0));
        (self.index).partition_point(|(other, _)| u32::from_be_bytes(*other) < prefix)
    }
}

impl LogArchive for ArchiveFile {
    fn get_id(&self) -> u128 {
        self.id
    }

    fn find_state(&self, log: &LogId) -> Option<LogState> {
        (self.find_entry_index(log)..self.index.len())
            .take_while(|entry_index| self.index[*entry_index].0 == get_prefix(&log.0))
            .map(|entry_index| self.read_state(entry_index))
            .find_map(|(other, state)| (other == *log).then_some(state))
    }

    fn iter_states(&self, first_log: LogId, writer: Option<PublicKey>) -> LogStateIterator<'_> {
        let writer_prefix = writer.map(|writer| get_prefix(&writer.0));
        let entry_indexes =
            (self.find_entry_index(&first_log)..self.index.len()).filter(move |entry_index| {
                writer_prefix.is_none_or(|prefix| self.index[*entry_index].1 == prefix)
            });
        let states = entry_indexes.map(|entry_index| self.read_state(entry_index));
        Box::new(states.skip_while(move |(log, _)| *log < first_log))
    }
}
