//! Checksummed frames, the unit of every file in this crate (`docs/formats/storage.md`).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::error::{IoContext, StoreError, is_read_damage};
use crate::fs::{File, FileSystem};

/// The length of a frame header in bytes.
pub(crate) const HEADER_LENGTH: usize = 20;
/// The largest payload of a frame in bytes.
pub const MAX_PAYLOAD_LENGTH: usize = 1 << 30;

const MAGIC: [u8; 2] = [0xb7, 0x6b];
const FORMAT_VERSION: u8 = 1;
const READ_BUFFER_LENGTH: usize = 64 << 10;
/// The unit in which reads fail.
pub(crate) const SECTOR_LENGTH: u64 = 4096;

/// A decoded frame header whose own checksum is valid.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameHeader {
    pub offset: u64,
    pub kind: u8,
    payload_length: u32,
    payload_checksum: u64,
}

impl FrameHeader {
    /// Returns the offset after the payload.
    pub fn get_end(&self) -> u64 {
        self.offset + HEADER_LENGTH as u64 + u64::from(self.payload_length)
    }
}

/// A file of frames.
///
/// Header checksums cover the frame's offset, so that a frame inside another frame's payload is
/// not taken for a real one while scanning past damage.
#[derive(Clone, Debug)]
pub(crate) struct FrameFile {
    file: Arc<dyn File>,
    path: Arc<str>,
}

impl FrameFile {
    pub fn create(file_system: &dyn FileSystem, path: &str) -> Result<Self, StoreError> {
        let file = file_system.create_file(path).context("create", path)?;
        let path = path.into();
        Ok(Self { file, path })
    }

    pub fn open(file_system: &dyn FileSystem, path: &str) -> Result<Self, StoreError> {
        let file = file_system.open_file(path).context("open", path)?;
        let path = path.into();
        Ok(Self { file, path })
    }

    pub fn rename_to(self, file_system: &dyn FileSystem, path: &str) -> Result<Self, StoreError> {
        (file_system.rename_file(&self.path, path)).context("rename", &self.path)?;
        let path = path.into();
        Ok(Self { path, ..self })
    }

    pub fn get_path(&self) -> &str {
        &self.path
    }

    pub fn get_length(&self) -> Result<u64, StoreError> {
        self.file.get_length().context("stat", &self.path)
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.file.sync().context("sync", &self.path)
    }

    pub fn truncate(&self, length: u64) -> Result<(), StoreError> {
        self.file.truncate(length).context("truncate", &self.path)
    }

    /// Writes `frames` and returns their end offset. After a failure the file is truncated to
    /// their start; if that fails too, the error is [`StoreError::Stopped`].
    pub fn append(&self, frames: &FrameBuffer) -> Result<u64, StoreError> {
        let result = self.file.write_at(frames.offset, &frames.bytes);
        if let Err(error) = result.context("write", &self.path) {
            return Err(match self.discard_partial_write(frames.offset) {
                Ok(()) => error,
                Err(_) => error.into_stopped(),
            });
        }
        Ok(frames.get_end())
    }

    /// Writes `frames` over existing bytes. Unlike [`append`](Self::append), a failure truncates nothing.
    pub fn overwrite_frames(&self, frames: &FrameBuffer) -> Result<(), StoreError> {
        (self.file.write_at(frames.offset, &frames.bytes)).context("write", &self.path)
    }

    /// Writes zeros at `range`, one sector at a time. A larger write can make Linux cache them as one folio, all of
    /// which each later write makes dirty.
    pub fn write_zeros(&self, range: Range<u64>) -> Result<(), StoreError> {
        split_into_sectors(range).try_for_each(|Range { start, end }| {
            let zeros = &[0; SECTOR_LENGTH as usize][..(end - start) as usize];
            self.file
                .write_at(start, zeros)
                .context("write", &self.path)
        })
    }

    /// Makes the readable bytes from `offset` on durable, also if an earlier process failed to sync them.
    /// The kernel may have kept those in its cache and marked them clean, so they are written again.
    pub fn rewrite_and_sync(&self, offset: u64) -> Result<(), StoreError> {
        for range in split_into_sectors(offset..self.get_length()?) {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let result = self.read_bytes(range.start, &mut bytes).and_then(|()| {
                (self.file.write_at(range.start, &bytes)).context("write", &self.path)
            });
            match result {
                Ok(()) | Err(StoreError::Damaged { .. }) => {}
                // A node must start on a full copy-on-write file system.
                Err(error) if error.is_disk_full() => break,
                Err(error) => return Err(error),
            }
        }
        self.sync()
    }

    /// Copies the first `length` bytes to `target`. An unreadable sector becomes zeros, and so stays damaged.
    pub fn copy_to(&self, target: &Self, length: u64) -> Result<(), StoreError> {
        for range in split_into_sectors(0..length) {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            match self.read_bytes(range.start, &mut bytes) {
                Err(StoreError::Damaged { .. }) => bytes.fill(0),
                result => result?,
            }
            (target.file.write_at(range.start, &bytes)).context("write", &target.path)?;
        }
        Ok(())
    }

    /// Durably makes the frame at `offset` invalid. Its payload stays in the file.
    pub fn invalidate_frame(&self, offset: u64) -> Result<(), StoreError> {
        self.file
            .write_at(offset, &[0; MAGIC.len()])
            .context("write", &self.path)?;
        self.sync()
    }

    /// The truncation is synced, or a torn retry could complete the failed write after a power loss.
    fn discard_partial_write(&self, offset: u64) -> Result<(), StoreError> {
        if self.get_length()? == offset {
            return Ok(());
        }
        self.truncate(offset)?;
        self.sync()
    }

    /// Reads and verifies the frame at `offset`.
    pub fn read_frame(&self, offset: u64) -> Result<(FrameHeader, Bytes), StoreError> {
        let header = self.read_header(offset)?;
        Ok((header, self.read_payload(&header)?))
    }

    pub fn read_header(&self, offset: u64) -> Result<FrameHeader, StoreError> {
        let mut header_bytes = [0; HEADER_LENGTH];
        self.read_bytes(offset, &mut header_bytes)?;
        let header = self.decode_header(offset, &header_bytes)?;
        header.ok_or_else(|| self.create_damage_error(offset))
    }

    pub fn create_damage_error(&self, offset: u64) -> StoreError {
        let path = self.path.to_string();
        StoreError::Damaged { path, offset }
    }

    pub fn read_payload(&self, header: &FrameHeader) -> Result<Bytes, StoreError> {
        let payload_length = header.payload_length as usize;
        if payload_length > READ_BUFFER_LENGTH && header.get_end() > self.get_length()? {
            return Err(self.create_damage_error(header.offset));
        }
        let mut payload = vec![0; payload_length];
        self.read_bytes(header.offset + HEADER_LENGTH as u64, &mut payload)?;
        if xxh3_64(&payload) != header.payload_checksum {
            return Err(self.create_damage_error(header.offset));
        }
        Ok(payload.into())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> Result<(), StoreError> {
        // A transient error must not count as damage, so a failed read is repeated once.
        match (self.file.read_at(offset, buffer)).or_else(|_| self.file.read_at(offset, buffer)) {
            Err(error) if is_read_damage(&error) => Err(self.create_damage_error(offset)),
            result => result.context("read", &self.path),
        }
    }

    fn decode_header(
        &self,
        offset: u64,
        bytes: &[u8; HEADER_LENGTH],
    ) -> Result<Option<FrameHeader>, StoreError> {
        if bytes[..2] != MAGIC || bytes[16..] != compute_header_checksum(offset, &bytes[..16]) {
            return Ok(None);
        }
        if bytes[2] != FORMAT_VERSION {
            let (path, version) = (self.path.to_string(), bytes[2]);
            return Err(StoreError::UnsupportedVersion { path, version });
        }
        Ok(Some(FrameHeader {
            offset,
            kind: bytes[3],
            payload_length: u32::from_le_bytes(std::array::from_fn(|index| bytes[4 + index])),
            payload_checksum: u64::from_le_bytes(std::array::from_fn(|index| bytes[8 + index])),
        }))
    }
}

/// Encoded frames for one write at a known file offset.
pub(crate) struct FrameBuffer {
    offset: u64,
    bytes: Vec<u8>,
}

impl FrameBuffer {
    pub fn new(offset: u64) -> Self {
        let bytes = Vec::new();
        Self { offset, bytes }
    }

    /// Returns the file offset of the next frame.
    pub fn get_end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    /// Adds a frame whose payload is the concatenation of `parts`, and returns its file offset.
    pub fn push_frame(&mut self, kind: u8, parts: &[&[u8]]) -> Result<u64, StoreError> {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if length > MAX_PAYLOAD_LENGTH {
            let limit = MAX_PAYLOAD_LENGTH;
            return Err(StoreError::TooLarge { length, limit });
        }
        let (frame_offset, start) = (self.get_end(), self.bytes.len());
        self.bytes.reserve(HEADER_LENGTH + length);
        self.bytes.extend([0; HEADER_LENGTH]);
        for part in parts {
            self.bytes.extend_from_slice(part);
        }
        let (header, payload) = self.bytes[start..].split_at_mut(HEADER_LENGTH);
        header[..4].copy_from_slice(&[MAGIC[0], MAGIC[1], FORMAT_VERSION, kind]);
        header[4..8].copy_from_slice(&(length as u32).to_le_bytes());
        header[8..16].copy_from_slice(&xxh3_64(payload).to_le_bytes());
        let header_checksum = compute_header_checksum(frame_offset, &header[..16]);
        header[16..].copy_from_slice(&header_checksum);
        Ok(frame_offset)
    }
}

/// One step of a [`FrameScanner`].
pub(crate) enum Scanned {
    /// A frame with a valid header that ends inside the file. Its payload is not verified yet.
    Frame(FrameHeader),
    /// Bytes that belong to no such frame.
    Invalid(Range<u64>),
}

/// Reads a file's frames in order, and finds the next frame after invalid bytes.
pub(crate) struct FrameScanner<'a> {
    file: &'a FrameFile,
    file_length: u64,
    offset: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The indexes of the sectors that could not be read. `buffer` has zeros for them.
    unreadable_sectors: BTreeSet<u64>,
}

impl<'a> FrameScanner<'a> {
    pub fn new(file: &'a FrameFile) -> Result<Self, StoreError> {
        Ok(Self {
            file,
            file_length: file.get_length()?,
            offset: 0,
            buffer: Vec::new(),
            buffer_offset: 0,
            unreadable_sectors: BTreeSet::new(),
        })
    }

    /// Starts the scan at `offset`.
    pub fn with_offset(self, offset: u64) -> Self {
        Self { offset, ..self }
    }

    /// The offset after the last unreadable byte that the scan has met.
    pub fn get_unreadable_end(&self) -> Option<u64> {
        let last_sector = self.unreadable_sectors.last()?;
        Some(((last_sector + 1) * SECTOR_LENGTH).min(self.file_length))
    }

    /// Returns the next frame or invalid range, or `None` at the end of the file.
    pub fn scan_next(&mut self) -> Result<Option<Scanned>, StoreError> {
        let start = self.offset;
        while self.offset + HEADER_LENGTH as u64 <= self.file_length {
            let header_bytes = self.fill_buffer(self.offset, HEADER_LENGTH)?;
            let header_bytes = std::array::from_fn(|index| header_bytes[index]);
            match self.file.decode_header(self.offset, &header_bytes)? {
                Some(_) if self.offset > start => {
                    return Ok(Some(Scanned::Invalid(start..self.offset)));
                }
                Some(header) if header.get_end() <= self.file_length => {
                    self.offset = header.get_end();
                    return Ok(Some(Scanned::Frame(header)));
                }
                _ => self.offset += 1,
            }
        }
        self.offset = self.file_length;
        Ok((start < self.file_length).then_some(Scanned::Invalid(start..self.file_length)))
    }

    /// Returns the payload of a scanned frame, or `None` if it is unreadable or its checksum is wrong.
    pub fn read_payload(&mut self, header: &FrameHeader) -> Result<Option<&[u8]>, StoreError> {
        let payload_offset = header.offset + HEADER_LENGTH as u64;
        let length = header.payload_length as usize;
        self.fill_buffer(payload_offset, length)?;
        if self.has_unreadable_sector(header.offset..header.get_end()) {
            return Ok(None);
        }
        let payload = self.fill_buffer(payload_offset, length)?;
        Ok((xxh3_64(payload) == header.payload_checksum).then_some(payload))
    }

    /// Returns `length` bytes from `offset`, which must be inside the file.
    fn fill_buffer(&mut self, offset: u64, length: usize) -> Result<&[u8], StoreError> {
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if offset < self.buffer_offset || offset + length as u64 > buffer_end {
            let read_ahead = (self.file_length - offset).min(READ_BUFFER_LENGTH as u64) as usize;
            self.buffer.resize(length.max(read_ahead), 0);
            self.buffer_offset = offset;
            self.read_buffer()?;
        }
        Ok(&self.buffer[(offset - self.buffer_offset) as usize..][..length])
    }

    /// Reads `buffer` at once, or else sector by sector.
    fn read_buffer(&mut self) -> Result<(), StoreError> {
        let range = self.buffer_offset..self.buffer_offset + self.buffer.len() as u64;
        if !self.try_read_range(range.clone())? {
            for part in split_into_sectors(range) {
                if !self.try_read_range(part.clone())? {
                    self.unreadable_sectors.insert(part.start / SECTOR_LENGTH);
                }
            }
        }
        Ok(())
    }

    /// Reads the file offsets `range` into `buffer`. If they are unreadable, stores zeros and returns `false`.
    fn try_read_range(&mut self, range: Range<u64>) -> Result<bool, StoreError> {
        let is_unreadable = self.has_unreadable_sector(range.clone());
        let [start, end] = [range.start, range.end].map(|offset| offset - self.buffer_offset);
        let bytes = &mut self.buffer[start as usize..end as usize];
        if !is_unreadable {
            match self.file.read_bytes(range.start, bytes) {
                Err(StoreError::Damaged { .. }) => {}
                result => return result.map(|()| true),
            }
        }
        bytes.fill(0);
        Ok(false)
    }

    fn has_unreadable_sector(&self, range: Range<u64>) -> bool {
        let sectors = range.start / SECTOR_LENGTH..range.end.div_ceil(SECTOR_LENGTH);
        self.unreadable_sectors.range(sectors).next().is_some()
    }
}

/// Splits the file offsets `range` at each sector boundary.
fn split_into_sectors(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start / SECTOR_LENGTH..end.div_ceil(SECTOR_LENGTH))
        .map(move |index| start.max(index * SECTOR_LENGTH)..end.min((index + 1) * SECTOR_LENGTH))
        .filter(|range| !range.is_empty())
}

fn compute_header_checksum(offset: u64, fields: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(fields, offset) as u32).to_le_bytes()
}
