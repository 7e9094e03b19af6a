//! One archive of retired logs: two equal files with an index, and then blocks of states by ascending log id.

use std::sync::Arc;

use bytes::Bytes;
use kumo_chain::{LogArchive, LogState, LogStateIterator};
use kumo_log::{LogId, PublicKey, codec};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use crate::blob::write_frames_atomically;
use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile, HEADER_LENGTH};
use crate::fs::FileSystem;

pub(super) const DIRECTORY: &str = "retired-logs";
const MIRROR_SUFFIX: &str = ".mirror";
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
    /// One or both of the archive's files.
    files: Vec<FrameFile>,
    index: Box<[IndexEntry]>,
    block_offsets: Box<[u64]>,
    /// The end of the last block.
    end_offset: u64,
    /// The block that was read last, and its index.
    cached_block: Mutex<Option<(usize, Block)>>,
}

fn format_paths(id: u128) -> [String; 2] {
    ["", MIRROR_SUFFIX].map(|suffix| format!("{DIRECTORY}/{id:032x}{suffix}"))
}

/// The id of the archive that has a file at `path`.
pub(super) fn parse_path(path: &str) -> Option<u128> {
    let name = path.rsplit('/').next()?.trim_end_matches(MIRROR_SUFFIX);
    let id = u128::from_str_radix(name, 16).ok()?;
    format_paths(id).contains(&path.to_owned()).then_some(id)
}

pub(super) fn remove_files(file_system: &dyn FileSystem, id: u128) -> Result<(), StoreError> {
    (format_paths(id).iter())
        .try_for_each(|path| file_system.remove_file(path).context("remove", path))
}

/// Opens the files of the archive `id`. A missing one is created empty, unless the disk refuses that.
fn open_files(file_system: &dyn FileSystem, id: u128) -> Result<Vec<FrameFile>, StoreError> {
    let mut files = Vec::new();
    for path in format_paths(id) {
        match FrameFile::open(file_system, &path) {
            Err(error) if error.is_not_found() => match FrameFile::create(file_system, &path) {
                Ok(file) => files.push(file),
                Err(error) => tracing::warn!("{error}; the archive has only one file"),
            },
            result => files.push(result?),
        }
    }
    match files.is_empty() {
        true => Err(StoreError::Damaged {
            path: format_paths(id)[0].clone(),
            offset: 0,
        }),
        false => Ok(files),
    }
}

fn get_prefix<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    std::array::from_fn(|index| bytes[index])
}

/// Reads the frame of `kind` at `offset` from each of `files`, and overwrites a damaged one with an intact copy.
/// A file of release 0.3.0 has all frames again from `copy_offset` on.
fn read_any_copy(
    files: &[FrameFile],
    kind: u8,
    offset: u64,
    copy_offset: u64,
) -> Result<Bytes, StoreError> {
    let read_payload = |file: &FrameFile, offset| match file.read_frame(offset)? {
        (header, payload) if header.kind == kind => Ok(payload),
        _ => Err(file.create_damage_error(offset)),
    };
    let (mut payload, mut damaged_files, mut read_error) = (None, Vec::new(), None);
    for file in files {
        match read_payload(file, offset) {
            Ok(bytes) => payload = Some(bytes),
            Err(error @ StoreError::Damaged { .. }) => damaged_files.push((file, error)),
            Err(error) => read_error = Some(error),
        }
    }
    let payload = match (payload, read_error) {
        (Some(payload), _) => payload,
        (None, Some(error)) => return Err(error),
        (None, None) => read_payload(&files[0], copy_offset + offset)?,
    };
    for (file, error) in damaged_files {
        let is_appended = file.get_length().is_ok_and(|length| length == offset);
        let mut frames = FrameBuffer::new(offset);
        frames.push_frame(kind, &[&payload])?;
        match file.overwrite_frames(&frames) {
            // The new mirror of an archive of release 0.3.0 is no damage.
            Ok(()) if is_appended => tracing::debug!("{error}; appended the frame"),
            Ok(()) => tracing::warn!("{error}; restored the frame from its second copy"),
            Err(write_error) => tracing::warn!("{error}; cannot restore the frame: {write_error}"),
        }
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
        frames.push_frame(INDEX_FRAME, &[&index])?;
        for block in &blocks {
            frames.push_frame(BLOCK_FRAME, &[block])?;
        }
        let id = hasher.digest128();
        for path in format_paths(id) {
            write_frames_atomically(&**file_system, &path, &frames)?;
        }
        Self::open(file_system, id)
    }

    /// Reads the index and the last block, and completes a missing or truncated file from the other one.
    pub fn open(file_system: &Arc<dyn FileSystem>, id: u128) -> Result<Self, StoreError> {
        let files = open_files(&**file_system, id)?;
        let file = &files[0];
        let payload = read_any_copy(&files, INDEX_FRAME, 0, file.get_length()? / 2)?;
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
            files,
            index,
            block_offsets: block_offsets.collect(),
            end_offset,
            cached_block: Mutex::default(),
        };
        archive.complete_files()?;
        archive.read_block(block_lengths.len() - 1)?;
        Ok(archive)
    }

    fn complete_files(&self) -> Result<(), StoreError> {
        for file in &self.files {
            if file.get_length()? < self.end_offset {
                (0..self.block_offsets.len())
                    .try_for_each(|index| self.read_block(index).map(drop))?;
                let syncing = self.file_system.sync_directory(DIRECTORY);
                if let Err(error) = file.sync().and(syncing.context("sync", DIRECTORY)) {
                    tracing::warn!("cannot make the completed archive durable: {error}");
                }
            }
        }
        Ok(())
    }

    fn read_block(&self, block_index: usize) -> Result<Block, StoreError> {
        if let Some((cached_index, block)) = &*self.cached_block.lock()
            && *cached_index == block_index
        {
            return Ok(Arc::clone(block));
        }
        let offset = self.block_offsets[block_index];
        let payload = read_any_copy(&self.files, BLOCK_FRAME, offset, self.end_offset)?;
        let log_count = LOGS_PER_BLOCK.min(self.index.len() - block_index * LOGS_PER_BLOCK);
        let block = (codec::decode::<Block>("log archive block", &payload).ok())
            .filter(|block| block.len() == log_count)
            .ok_or_else(|| self.files[0].create_damage_error(offset))?;
        *self.cached_block.lock() = Some((block_index, Arc::clone(&block)));
        Ok(block)
    }

    /// # Panics
    ///
    /// If neither copy is readable. Without the state, the node could confirm the log's entries a second time. A
    /// damaged archive is removed first, so that the next start recovers its logs from the history.
    fn read_state(&self, entry_index: usize) -> (LogId, LogState) {
        let error = match self.read_block(entry_index / LOGS_PER_BLOCK) {
            Ok(block) => return block[entry_index % LOGS_PER_BLOCK],
            Err(error) => error,
        };
        if matches!(error, StoreError::Damaged { .. })
            && let Err(error) = remove_files(&*self.file_system, self.id)
        {
            tracing::error!("{error}");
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryFileSystem;

    /// The hub's archive in the data directory that release 0.3.0 wrote.
    const OLD_FILE: &[u8] = include_bytes!(
        "../../../kumo-cli/tests/fixtures/format-3/hub/data/retired-logs/9f67d851d36d6dfa4a99cd5b59547f2a"
    );

    #[test]
    fn a_damaged_archive_of_release_0_3_0_opens_whole_and_gets_a_mirror() {
        let [path, _] = format_paths(1);
        let read_states = |file_system: &Arc<dyn FileSystem>| {
            let archive = ArchiveFile::open(file_system, 1).unwrap();
            Vec::from_iter(archive.iter_states(LogId([0; 16]), None))
        };
        let mut expected = None;
        for offset in (0..OLD_FILE.len() as u64).step_by(97) {
            let disk = MemoryFileSystem::new();
            disk.create_directory(DIRECTORY).unwrap();
            let file = disk.create_file(&path).unwrap();
            file.write_at(0, OLD_FILE).unwrap();
            assert!(disk.flip_bit(&path, 8 * offset));
            let file_system: Arc<dyn FileSystem> = Arc::new(disk.clone());
            let states = read_states(&file_system);
            assert_eq!(&states, expected.get_or_insert_with(|| states.clone()));
            disk.truncate_file(&path, None);
            assert_eq!(read_states(&file_system), states);
        }
    }
}
