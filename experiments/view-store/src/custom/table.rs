//! A table: an immutable file of sorted rows in blocks, followed by their index.
//!
//! The manifest holds the index's checksum and the index holds each block's, so every byte is
//! verified before it is used.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ViewStoreError;
use super::block::{BlockSearch, EncodedRow, StoredValue, count_common_prefix};
use super::filter::{Filter, hash_key};

/// A point read copies, hashes and scans one block, and the index keeps one key per block.
const BLOCK_TARGET_BYTES: usize = 1024;
/// Copying this many unneeded bytes costs about as much as one more system call.
const MAX_READ_GAP_BYTES: u64 = 3072;
pub(super) const MAX_READ_BYTES: u64 = 64 << 10;
const WRITE_BUFFER_BYTES: usize = 128 << 10;

/// What the manifest records about a table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TableHandle {
    pub id: u64,
    index_offset: u64,
    index_checksum: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct TableIndex {
    /// The last key of each block, concatenated.
    keys: Vec<u8>,
    blocks: Vec<BlockHandle>,
    filter: Filter,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct BlockHandle {
    key_start: u32,
    key_end: u32,
    end_offset: u64,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

/// An open table with at least one row.
pub(super) struct Table {
    pub handle: TableHandle,
    file: File,
    index: TableIndex,
}

/// Consecutive blocks of one table, read with one system call.
#[derive(Default)]
pub(super) struct BlockBuffer {
    pub blocks: Range<usize>,
    /// Never shrinks, so that it is not zeroed again for each read.
    pub bytes: Vec<u8>,
}

pub(super) fn get_table_path(directory: &Path, id: u64) -> PathBuf {
    directory.join(format!("{id:08}.table"))
}

impl Table {
    pub fn open(directory: &Path, handle: TableHandle) -> Result<Self, ViewStoreError> {
        let path = get_table_path(directory, handle.id);
        let report = |problem| ViewStoreError::Corrupt(format!("{} {problem}", path.display()));
        let file = File::open(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => report("is missing"),
            _ => error.into(),
        })?;
        let index_length = file.metadata()?.len().saturating_sub(handle.index_offset);
        let mut bytes = vec![0; index_length as usize];
        read_exact_at(&file, &mut bytes, handle.index_offset)?;
        if xxh3_64(&bytes) != handle.index_checksum {
            return Err(report("has an index with a wrong checksum"));
        }
        let index = postcard::from_bytes(&bytes).map_err(|_| report("has a malformed index"))?;
        Ok(Self {
            handle,
            file,
            index,
        })
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    pub fn size_bytes(&self) -> u64 {
        self.handle.index_offset
    }

    pub fn block_count(&self) -> usize {
        self.index.blocks.len()
    }

    pub fn last_key(&self) -> &[u8] {
        (self.index.blocks.last()).map_or(&[], |block| self.get_last_key(block))
    }

    pub fn may_contain(&self, key_hash: u64) -> bool {
        self.index.filter.may_contain(key_hash)
    }

    fn get_last_key(&self, block: &BlockHandle) -> &[u8] {
        &self.index.keys[block.key_start as usize..block.key_end as usize]
    }

    /// Returns the index of the first block at or after `first_block` whose last key is not less
    /// than `key`, or the block count. The search is exponential, so a near block is found fast.
    pub fn find_block(&self, key: &[u8], first_block: usize) -> usize {
        let blocks = &self.index.blocks[first_block..];
        let is_before = |block: &BlockHandle| self.get_last_key(block) < key;
        let (mut low, mut high) = (0, 1);
        while blocks.get(high - 1).is_some_and(is_before) {
            (low, high) = (high, high * 4);
        }
        let candidates = &blocks[low..(high - 1).min(blocks.len())];
        first_block + low + candidates.partition_point(is_before)
    }

    /// Returns the file offset of `block`; the block count gives the end of the last block.
    pub fn get_block_offset(&self, block: usize) -> u64 {
        (block.checked_sub(1)).map_or(0, |previous| self.index.blocks[previous].end_offset)
    }

    pub fn read_blocks(
        &self,
        blocks: Range<usize>,
        buffer: &mut BlockBuffer,
    ) -> Result<(), ViewStoreError> {
        let offset = self.get_block_offset(blocks.start);
        let length = (self.get_block_offset(blocks.end) - offset) as usize;
        if buffer.bytes.len() < length {
            buffer.bytes.resize(length, 0);
        }
        buffer.blocks = 0..0;
        read_exact_at(&self.file, &mut buffer.bytes[..length], offset)?;
        buffer.blocks = blocks;
        Ok(())
    }

    /// Verifies `block`, which must be in `buffer`, and returns its range in `buffer.bytes`.
    pub fn verify_block(
        &self,
        block: usize,
        buffer: &BlockBuffer,
    ) -> Result<Range<usize>, ViewStoreError> {
        let buffer_offset = self.get_block_offset(buffer.blocks.start);
        let [start, end] = [block, block + 1]
            .map(|boundary| (self.get_block_offset(boundary) - buffer_offset) as usize);
        if xxh3_64(&buffer.bytes[start..end]) != self.index.blocks[block].checksum {
            return Err(ViewStoreError::Corrupt(format!(
                "block {block} of table {} has a wrong checksum",
                self.handle.id
            )));
        }
        Ok(start..end)
    }

    /// Calls `visit(index, value)` for each row `keys[index]` of this table, for the ascending
    /// `indexes`. Blocks that are close to each other are read together.
    pub fn get_sorted(
        &self,
        keys: &[&[u8]],
        indexes: impl Iterator<Item = usize>,
        buffer: &mut BlockBuffer,
        mut visit: impl FnMut(usize, StoredValue<'_>),
    ) -> Result<(), ViewStoreError> {
        let mut block = 0;
        let mut lookups = indexes
            .map_while(|index| {
                block = self.find_block(keys[index], block);
                (block < self.block_count()).then_some((block, index))
            })
            .peekable();
        let mut group = Vec::new();
        while let Some((first_block, index)) = lookups.next() {
            group.clear();
            group.push((first_block, index));
            let mut end_block = first_block + 1;
            while let Some(lookup) = lookups.next_if(|&(block, _)| {
                let offset = self.get_block_offset(block);
                offset <= self.get_block_offset(end_block) + MAX_READ_GAP_BYTES
                    && offset <= self.get_block_offset(first_block) + MAX_READ_BYTES
            }) {
                end_block = lookup.0 + 1;
                group.push(lookup);
            }
            self.read_blocks(first_block..end_block, buffer)?;
            for same_block in group.chunk_by(|left, right| left.0 == right.0) {
                let bytes = &buffer.bytes[self.verify_block(same_block[0].0, buffer)?];
                let mut search = BlockSearch::new(bytes);
                for &(_, index) in same_block {
                    if let Some(value) = search.find_row(keys[index])? {
                        visit(index, value);
                    }
                }
            }
        }
        Ok(())
    }
}

/// Writes one table file, and deletes it if dropped before [`TableWriter::finish`].
pub(super) struct TableWriter {
    id: u64,
    file: File,
    unfinished_file: UnfinishedFile,
    index: TableIndex,
    /// `None` for a table without a filter.
    key_hashes: Option<Vec<u64>>,
    previous_key: Vec<u8>,
    buffer: Vec<u8>,
    block_start: usize,
    flushed_bytes: u64,
}

struct UnfinishedFile(Option<PathBuf>);

impl Drop for UnfinishedFile {
    fn drop(&mut self) {
        if let Some(path) = &self.0 {
            // On failure the next open deletes the file, since no manifest lists it.
            let _ = fs::remove_file(path);
        }
    }
}

impl TableWriter {
    pub fn create(directory: &Path, id: u64, has_filter: bool) -> Result<Self, ViewStoreError> {
        let path = get_table_path(directory, id);
        Ok(Self {
            id,
            file: File::create_new(&path)?,
            unfinished_file: UnfinishedFile(Some(path)),
            index: TableIndex::default(),
            key_hashes: has_filter.then(Vec::new),
            previous_key: Vec::new(),
            buffer: Vec::new(),
            block_start: 0,
            flushed_bytes: 0,
        })
    }

    pub fn size_bytes(&self) -> u64 {
        self.flushed_bytes + self.buffer.len() as u64
    }

    /// Appends a row whose key is greater than the previous one.
    pub fn write_row(&mut self, key: &[u8], value: StoredValue<'_>) -> Result<(), ViewStoreError> {
        let shared_length = if self.buffer.len() == self.block_start {
            0
        } else {
            count_common_prefix(&self.previous_key, key)
        };
        let suffix = &key[shared_length..];
        let row = EncodedRow {
            shared_length,
            suffix,
            value,
        };
        row.write(&mut self.buffer);
        self.previous_key.truncate(shared_length);
        self.previous_key.extend_from_slice(suffix);
        if let Some(hashes) = &mut self.key_hashes {
            hashes.push(hash_key(key));
        }
        if self.buffer.len() - self.block_start >= BLOCK_TARGET_BYTES {
            self.finish_block()?;
        }
        Ok(())
    }

    fn finish_block(&mut self) -> io::Result<()> {
        let key_start = self.index.keys.len() as u32;
        self.index.keys.extend_from_slice(&self.previous_key);
        self.index.blocks.push(BlockHandle {
            key_start,
            key_end: u32::try_from(self.index.keys.len()).map_err(io::Error::other)?,
            end_offset: self.size_bytes(),
            checksum: xxh3_64(&self.buffer[self.block_start..]),
        });
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.file.write_all(&self.buffer)?;
            self.flushed_bytes += self.buffer.len() as u64;
            self.buffer.clear();
        }
        self.block_start = self.buffer.len();
        Ok(())
    }

    /// Writes the index. The file is not synced.
    pub fn finish(mut self) -> Result<Table, ViewStoreError> {
        if self.buffer.len() > self.block_start {
            self.finish_block()?;
        }
        self.index.filter = Filter::from_hashes(self.key_hashes.as_deref().unwrap_or_default());
        self.index.keys.shrink_to_fit();
        self.index.blocks.shrink_to_fit();
        let index_bytes = kumo_log::codec::encode(&self.index);
        let handle = TableHandle {
            id: self.id,
            index_offset: self.size_bytes(),
            index_checksum: xxh3_64(&index_bytes),
        };
        self.file.write_all(&self.buffer)?;
        self.file.write_all(&index_bytes)?;
        self.unfinished_file.0 = None;
        Ok(Table {
            handle,
            file: self.file,
            index: self.index,
        })
    }
}

fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> Result<(), ViewStoreError> {
    std::os::unix::fs::FileExt::read_exact_at(file, buffer, offset).map_err(|error| {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                ViewStoreError::Corrupt(format!("a table ends inside the block at offset {offset}"))
            }
            _ => error.into(),
        }
    })
}
