//! One immutable table of the index: sorted records in compressed blocks. Several records may have one key.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use kumo_log::codec::{self, read_bytes, read_varint, write_varint};
use kumo_view::ViewError;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

const COMPRESSION_LEVEL: i32 = 1;
/// Bounds the allocation for a damaged frame header.
const MAX_FRAME_BYTES: u64 = 64 << 20;

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Default, Serialize, Deserialize)]
struct Footer {
    positions: Range<u64>,
    /// For each block, the end of its last key in `keys`, and the end of its frame.
    block_ends: Vec<(usize, u64)>,
    #[serde(skip)]
    keys: Vec<u8>,
}

impl Footer {
    /// Returns the range of the last key of the block at `index`, and that of its frame.
    fn get_ranges(&self, index: usize) -> (Range<usize>, Range<u64>) {
        let start = index
            .checked_sub(1)
            .map_or((0, 0), |previous| self.block_ends[previous]);
        let end = self.block_ends[index];
        (start.0..end.0, start.1..end.1)
    }

    /// Returns the index of the first block that has `key` or a greater one.
    fn find_block(&self, key: &[u8]) -> usize {
        let mut indexes = 0..self.block_ends.len();
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            match self.keys[self.get_ranges(middle).0] < *key {
                true => indexes.start = middle + 1,
                false => indexes.end = middle,
            }
        }
        indexes.start
    }
}

pub(super) struct RunWriter<'a> {
    output: &'a mut dyn Write,
    compressor: Compressor<'static>,
    footer: Footer,
    byte_count: u64,
    block: Vec<u8>,
    last_key: Vec<u8>,
    record_buffer: Vec<u8>,
}

impl<'a> RunWriter<'a> {
    pub fn new(output: &'a mut dyn Write, positions: Range<u64>) -> Result<Self, ViewError> {
        let mut compressor = Compressor::new(COMPRESSION_LEVEL).map_err(convert_io_error)?;
        compressor
            .include_checksum(true)
            .map_err(convert_io_error)?;
        Ok(Self {
            output,
            compressor,
            footer: Footer {
                positions,
                ..Footer::default()
            },
            byte_count: 0,
            block: Vec::new(),
            last_key: Vec::new(),
            record_buffer: Vec::new(),
        })
    }

    /// Appends a record. `key` must not be less than the previous one.
    pub fn push_record(&mut self, key: &[u8], value: &[u8]) -> Result<(), ViewError> {
        if self.last_key.first() != key.first() || self.block.len() >= super::get_block_bytes(key) {
            self.write_block().map_err(convert_io_error)?;
        }
        let shared_length = count_shared_bytes(key, &self.last_key);
        for length in [shared_length, key.len() - shared_length, value.len()] {
            write_varint(&mut self.block, length as u64);
        }
        self.block.extend_from_slice(&key[shared_length..]);
        self.block.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
        Ok(())
    }

    /// Appends the record of the row `key`. A `value` of `None` deletes it.
    pub fn push_row(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), ViewError> {
        let mut record = std::mem::take(&mut self.record_buffer);
        record.clear();
        record.push(super::Section::Rows as u8);
        record.extend_from_slice(key);
        if let Some(bytes) = value {
            record.push(1);
            record.extend_from_slice(bytes);
        }
        let (key, value) = record.split_at(1 + key.len());
        let result = self.push_record(key, value);
        self.record_buffer = record;
        result
    }

    pub fn write_footer(mut self) -> io::Result<()> {
        self.write_block()?;
        let bytes = [codec::encode(&self.footer), self.footer.keys].concat();
        self.output.write_all(&self.compressor.compress(&bytes)?)?;
        self.output.write_all(&self.byte_count.to_le_bytes())
    }

    fn write_block(&mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            let frame = self.compressor.compress(&self.block)?;
            self.output.write_all(&frame)?;
            self.byte_count += frame.len() as u64;
            self.footer.keys.append(&mut self.last_key);
            self.footer
                .block_ends
                .push((self.footer.keys.len(), self.byte_count));
            self.block.clear();
        }
        Ok(())
    }
}

enum Storage {
    File(Mutex<File>, PathBuf),
    Memory(Vec<u8>),
}

pub(super) struct Run {
    storage: Storage,
    footer: Footer,
    /// Whether a read has failed, and deleted the file.
    is_deleted: AtomicBool,
}

impl Run {
    pub fn open_file(path: PathBuf) -> Result<Self, ViewError> {
        let file = File::open(&path).map_err(convert_io_error)?;
        let byte_count = file.metadata().map_err(convert_io_error)?.len();
        Self::open_storage(Storage::File(file.into(), path), byte_count)
    }

    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, ViewError> {
        let byte_count = bytes.len() as u64;
        Self::open_storage(Storage::Memory(bytes), byte_count)
    }

    fn open_storage(storage: Storage, byte_count: u64) -> Result<Self, ViewError> {
        let mut run = Self {
            storage,
            footer: Footer::default(),
            is_deleted: false.into(),
        };
        run.footer = run
            .read_footer(byte_count)
            .map_err(|error| run.report_damage(error))?;
        Ok(run)
    }

    pub fn positions(&self) -> Range<u64> {
        self.footer.positions.clone()
    }

    pub fn entry_count(&self) -> u64 {
        self.footer.positions.end - self.footer.positions.start
    }

    pub fn is_deleted(&self) -> bool {
        self.is_deleted.load(Ordering::Relaxed)
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.storage {
            Storage::Memory(bytes) => bytes.len(),
            Storage::File(..) => 0,
        }
    }

    /// Returns a cursor that is at no record.
    pub fn create_cursor(&self) -> Cursor<'_> {
        Cursor {
            run: self,
            block_index: None,
            block: Vec::new(),
            key: Vec::new(),
            value_range: 0..0,
            last_target: Vec::new(),
        }
    }

    fn read_footer(&self, byte_count: u64) -> io::Result<Footer> {
        let (end, mut bytes) = (
            byte_count.saturating_sub(size_of::<u64>() as u64),
            Vec::new(),
        );
        let start = codec::read_array(&mut &self.read_range(end..byte_count)?[..])
            .map_err(io::Error::other)?;
        self.read_frame(u64::from_le_bytes(start)..end, &mut bytes)?;
        let (footer, input) =
            codec::decode_prefix("run footer", &bytes).map_err(io::Error::other)?;
        Ok(Footer {
            keys: input.to_vec(),
            ..footer
        })
    }

    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let length = range
            .end
            .checked_sub(range.start)
            .filter(|&length| length <= MAX_FRAME_BYTES);
        let mut bytes = vec![0; length.ok_or(io::ErrorKind::InvalidData)? as usize];
        match &self.storage {
            Storage::Memory(content) => {
                bytes.copy_from_slice(&content[range.start as usize..range.end as usize])
            }
            Storage::File(file, _) => {
                let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
                file.seek(SeekFrom::Start(range.start))?;
                file.read_exact(&mut bytes)?;
            }
        }
        Ok(bytes)
    }

    fn read_frame(&self, range: Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        let frame = self.read_range(range)?;
        let length = zstd::zstd_safe::get_frame_content_size(&frame)
            .ok()
            .flatten();
        output.clear();
        output.reserve(
            length
                .filter(|&length| length <= MAX_FRAME_BYTES)
                .ok_or(io::ErrorKind::InvalidData)? as usize,
        );
        DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(&frame, output))
            .map(drop)
    }

    /// Deletes the file, so that it is built again.
    #[cold]
    fn report_damage(&self, error: io::Error) -> ViewError {
        if let Storage::File(_, path) = &self.storage {
            self.is_deleted.store(
                fs::remove_file(path).is_ok() || !path.exists(),
                Ordering::Relaxed,
            );
        }
        convert_io_error(error)
    }
}

pub(super) struct Cursor<'a> {
    run: &'a Run,
    block_index: Option<usize>,
    block: Vec<u8>,
    /// The current record's key, or empty if there is no such record.
    key: Vec<u8>,
    value_range: Range<usize>,
    /// The key of the last seek, if the cursor has not moved since.
    last_target: Vec<u8>,
}

impl Cursor<'_> {
    pub fn key(&self) -> Option<&[u8]> {
        Some(&self.key[..]).filter(|key| !key.is_empty())
    }

    pub fn value(&self) -> &[u8] {
        &self.block[self.value_range.clone()]
    }

    /// Moves to the first record whose key is not less than `target`. Ascending targets read each block once.
    pub fn seek_key(&mut self, target: &[u8]) -> Result<(), ViewError> {
        if !self.last_target.is_empty()
            && *self.last_target <= *target
            && self.key().is_none_or(|key| target <= key)
        {
            return Ok(());
        }
        let footer = &self.run.footer;
        let is_later_in_block = self.key().is_some_and(|key| key < target)
            && self
                .block_index
                .is_some_and(|index| *target <= footer.keys[footer.get_ranges(index).0]);
        if !is_later_in_block {
            self.start_block(footer.find_block(target))?;
        }
        while let Some(key) = self.key()
            && let matched_length = count_shared_bytes(key, target)
            && key.get(matched_length) < target.get(matched_length)
        {
            self.skip_records(matched_length)?;
            self.read_next_record()?;
        }
        target.clone_into(&mut self.last_target);
        Ok(())
    }

    /// Skips the next records that share more than `prefix_length` bytes with the current key. Only that prefix of
    /// `key` stays valid, which is all that the following record needs.
    #[inline]
    fn skip_records(&mut self, prefix_length: usize) -> Result<(), ViewError> {
        let mut input = &self.block[self.value_range.end..];
        while !input.is_empty() && read_varint(&mut input)? > prefix_length as u64 {
            let length = read_varint(&mut input)?.saturating_add(read_varint(&mut input)?);
            read_bytes(&mut input, length)?;
            self.value_range.end = self.block.len() - input.len();
        }
        Ok(())
    }

    /// The cursor must be at a record.
    #[inline]
    pub fn read_next_record(&mut self) -> Result<(), ViewError> {
        self.last_target.clear();
        let mut input = &self.block[self.value_range.end..];
        if input.is_empty() {
            return self.start_block(self.block_index.map_or(0, |index| index + 1));
        }
        let (shared_length, suffix_length, value_length) = (
            read_varint(&mut input)?,
            read_varint(&mut input)?,
            read_varint(&mut input)?,
        );
        self.key.truncate(shared_length as usize);
        self.key
            .extend_from_slice(read_bytes(&mut input, suffix_length)?);
        let start = self.block.len() - input.len();
        self.value_range = start..start + read_bytes(&mut input, value_length)?.len();
        Ok(())
    }

    #[inline(never)]
    fn start_block(&mut self, index: usize) -> Result<(), ViewError> {
        self.key.clear();
        self.value_range = 0..0;
        if index == self.run.footer.block_ends.len() {
            return Ok(());
        }
        if self.block_index.take() != Some(index) {
            let (_, range) = self.run.footer.get_ranges(index);
            self.run
                .read_frame(range, &mut self.block)
                .map_err(|error| self.run.report_damage(error))?;
        }
        self.block_index = Some(index);
        self.read_next_record()
    }
}

#[inline]
fn count_shared_bytes(first: &[u8], second: &[u8]) -> usize {
    let mut length = 0;
    for (first, second) in first.as_chunks().0.iter().zip(second.as_chunks().0) {
        match u64::from_le_bytes(*first) ^ u64::from_le_bytes(*second) {
            0 => length += size_of::<u64>(),
            difference => return length + (difference.trailing_zeros() / u8::BITS) as usize,
        }
    }
    let pairs = first[length..].iter().zip(&second[length..]);
    length + pairs.take_while(|(first, second)| first == second).count()
}

pub(super) type RecordVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<bool, ViewError> + 'a;

/// Visits the records of `runs` in `keys` by ascending key, until `visit` returns false. Records with one key have the
/// order of their runs.
pub(super) fn visit_merged_records<'a>(
    runs: impl Iterator<Item = &'a Run>,
    keys: &Range<Vec<u8>>,
    visit: &mut RecordVisitor<'_>,
) -> Result<(), ViewError> {
    let mut cursors = Vec::from_iter(runs.map(Run::create_cursor));
    cursors
        .iter_mut()
        .try_for_each(|cursor| cursor.seek_key(&keys.start))?;
    while let Some(cursor) = cursors
        .iter_mut()
        .filter(|cursor| cursor.key().is_some())
        .min_by(|first, second| first.key.cmp(&second.key))
        && cursor.key < keys.end
        && visit(&cursor.key, cursor.value())?
    {
        cursor.read_next_record()?;
    }
    Ok(())
}

pub(super) fn convert_io_error(error: io::Error) -> ViewError {
    ViewError::Load(format!("cannot access the posting index: {error}"))
}
