//! The write-ahead log: batches of unconfirmed entries and small keyed records.
//!
//! Appends go to the page cache, and one sync covers all of them (group commit). A batch stays in
//! its segment until it is released, so the WAL is also where a long tail is read back from.

mod compaction;
mod format;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use kumo_log::codec;
use parking_lot::Mutex;

use crate::error::StoreError;
use crate::frame::{FrameBuffer, FrameFile};
use crate::fs::FileSystem;
use crate::sync_job::{SyncPoint, SyncTarget};
pub(crate) use format::DIRECTORY;
pub use format::RecordChange;
pub(crate) use format::{BlockHeader, WalPosition, format_path, parse_name};
use format::{WATERMARK_FRAME, WRITE_FRAME, Watermark, Write};
pub(crate) use recovery::WalScan;

/// Segments grow with the WAL so that about this many files are open.
const TARGET_SEGMENT_COUNT: u64 = 16;
/// The estimated encoding overhead of one record, which counts as live bytes.
const RECORD_OVERHEAD_BYTES: u64 = 64;

pub(crate) struct Wal {
    file_system: Arc<dyn FileSystem>,
    min_segment_bytes: u64,
    segments: BTreeMap<u64, Segment>,
    batches: BTreeMap<u64, Arc<StoredBatch>>,
    records: BTreeMap<Bytes, Record>,
    /// Batches whose usable runs a block holds, and that stay for their other runs.
    retained_ids: BTreeSet<u64>,
    next_batch_id: u64,
    total_bytes: u64,
    live_bytes: u64,
    checkpoint_count: u64,
    watermark: Watermark,
    is_watermark_written: bool,
    /// The first segment with writes that no sync job covers.
    first_unsynced_segment: Option<u64>,
    has_unsynced_directory: bool,
    /// Segments up to this one are compacted even if they are mostly live.
    last_damaged_segment: Option<u64>,
    compaction: Option<compaction::Compaction>,
    /// The segments that were removed by the last sync, and are still open.
    pub removed_files: Vec<FrameFile>,
}

struct Segment {
    file: FrameFile,
    length: u64,
    is_damaged: bool,
}

struct Record {
    value: Bytes,
    position: WalPosition,
}

/// A batch in the WAL. It stays readable after compaction moves it or removes its segment.
#[derive(Debug)]
pub(crate) struct StoredBatch {
    pub id: u64,
    byte_count: u64,
    location: Mutex<(FrameFile, WalPosition)>,
}

impl StoredBatch {
    /// Reads the batch's encoded bytes, with its header if it is a block.
    pub fn read_content(&self) -> Result<(Option<BlockHeader>, Bytes), StoreError> {
        let (file, position) = self.location.lock().clone();
        let (_, payload) = file.read_frame(position.offset)?;
        match codec::decode_prefix_within::<Write>(
            "WAL write",
            &payload,
            codec::MemoryLimit::Unlimited,
        ) {
            Ok((write, bytes)) if write.batch_id == Some(self.id) => {
                Ok((write.block, payload.slice_ref(bytes)))
            }
            _ => Err(file.create_damage_error(position.offset)),
        }
    }
}

impl Wal {
    pub fn file_system(&self) -> &Arc<dyn FileSystem> {
        &self.file_system
    }

    /// Appends a batch and `changes` atomically, and returns the batch's id, which is even.
    pub fn append_batch(
        &mut self,
        bytes: &[u8],
        changes: Vec<RecordChange>,
    ) -> Result<u64, StoreError> {
        let id = self.next_batch_id;
        self.append_write(Some(id), None, bytes, changes)?;
        Ok(id)
    }

    /// The id that the next batch gets.
    pub fn get_next_batch_id(&self) -> u64 {
        self.next_batch_id
    }

    /// Appends a block that replaces the batches up to `last_id`. Its own id is `last_id + 1`.
    pub fn append_block(
        &mut self,
        last_id: u64,
        header: BlockHeader,
        bytes: &[u8],
    ) -> Result<Arc<StoredBatch>, StoreError> {
        self.append_write(Some(last_id + 1), Some(header), bytes, Vec::new())?;
        Ok(Arc::clone(&self.batches[&(last_id + 1)]))
    }

    /// Appends `changes` atomically.
    pub fn change_records(&mut self, changes: Vec<RecordChange>) -> Result<(), StoreError> {
        self.append_write(None, None, &[], changes)
    }

    /// Lets compaction drop a batch. Its bytes are removed only after a later sync.
    pub fn release_batch(&mut self, id: u64) {
        if let Some(batch) = self.batches.remove(&id) {
            self.live_bytes -= batch.byte_count;
        }
    }

    /// Returns whether a block holds the runs of batch `id` that the graph could store.
    pub fn is_replaced(&self, id: u64) -> bool {
        self.retained_ids.contains(&id)
    }

    pub fn get_batch(&self, id: u64) -> Option<&Arc<StoredBatch>> {
        self.batches.get(&id)
    }

    /// The live batches in arrival order.
    pub fn iter_batches(&self) -> impl Iterator<Item = &Arc<StoredBatch>> {
        self.batches.values()
    }

    pub fn get_record(&self, key: &[u8]) -> Option<&Bytes> {
        self.records.get(key).map(|record| &record.value)
    }

    /// The start of the last write that set the record `key`.
    pub fn get_record_position(&self, key: &[u8]) -> Option<WalPosition> {
        self.records.get(key).map(|record| record.position)
    }

    pub fn iter_records(&self, prefix: &[u8]) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let range = (Bound::Included(prefix), Bound::Unbounded);
        let records = self.records.range::<[u8], _>(range);
        records
            .take_while(move |(key, _)| key.starts_with(prefix))
            .map(|(key, record)| (key, &record.value))
    }

    /// Records that later writes depend on `checkpoint_count` checkpoints of the history.
    pub fn set_checkpoint_count(&mut self, checkpoint_count: u64) {
        self.checkpoint_count = checkpoint_count;
    }

    /// The end of what has been synced.
    pub fn get_durable_position(&self) -> WalPosition {
        self.watermark.durable_position
    }

    /// Adds the unsynced files to `targets`, and their extent to `point`.
    pub fn begin_sync(&mut self, targets: &mut Vec<SyncTarget>, point: &mut SyncPoint) {
        if let Some(first) = self.first_unsynced_segment.take() {
            let segments = self.segments.range(first..);
            targets.extend(segments.map(|(_, segment)| SyncTarget::File(segment.file.clone())));
            point.wal_position = self.get_end();
        }
        if std::mem::take(&mut self.has_unsynced_directory) {
            targets.push(SyncTarget::Directory(DIRECTORY));
        }
        point.first_wal_segment = self.watermark.first_segment;
    }

    /// Syncs all that follows the durable position on this thread, and does not advance that.
    pub fn sync_files(&self) -> Result<(), StoreError> {
        let mut segments = self
            .segments
            .range(self.watermark.durable_position.segment..);
        segments.try_for_each(|(_, segment)| segment.file.sync())?;
        SyncTarget::Directory(DIRECTORY).sync(&*self.file_system)
    }

    /// Records a completed sync, and removes the segments that it made obsolete. The caller then writes the watermark.
    pub fn finish_sync(&mut self, point: &SyncPoint) -> Result<(), StoreError> {
        let previous = self.watermark;
        self.watermark.durable_position = point.wal_position.max(previous.durable_position);
        self.watermark.durable_checkpoint_count = point.checkpoint_count;
        self.is_watermark_written &= self.watermark == previous;
        self.removed_files.clear();
        self.remove_segments_before(point.first_wal_segment)
    }

    /// Appends the watermark if it changed. It needs no sync of its own.
    pub fn write_watermark(&mut self) -> Result<(), StoreError> {
        if self.is_watermark_written {
            return Ok(());
        }
        let (segment, mut frames) = self.prepare_append()?;
        if frames.get_end() == self.segments[&segment].length {
            frames.push_frame(WATERMARK_FRAME, &[&codec::encode(&self.watermark)])?;
        }
        self.append_frames(segment, &frames)?;
        self.is_watermark_written = true;
        Ok(())
    }

    fn append_write(
        &mut self,
        batch_id: Option<u64>,
        block: Option<BlockHeader>,
        batch_bytes: &[u8],
        changes: Vec<RecordChange>,
    ) -> Result<(), StoreError> {
        let write = Write {
            checkpoint_count: self.checkpoint_count,
            batch_id,
            block,
            changes,
        };
        let (segment, mut frames) = self.prepare_append()?;
        let offset = frames.push_frame(WRITE_FRAME, &[&codec::encode(&write), batch_bytes])?;
        self.append_frames(segment, &frames)?;
        self.request_sync();
        self.index_write(
            write,
            WalPosition { segment, offset },
            frames.get_end() - offset,
        );
        Ok(())
    }

    /// Makes the next sync job cover everything appended so far.
    fn request_sync(&mut self) {
        let first = self.watermark.durable_position.segment;
        self.first_unsynced_segment.get_or_insert(first);
    }

    /// Returns the segment to append to, and a buffer that already holds its first frame if needed.
    fn prepare_append(&mut self) -> Result<(u64, FrameBuffer), StoreError> {
        let mut end = self.get_end();
        let is_full = end.offset >= self.get_segment_limit();
        if is_full || self.segments.is_empty() || self.last_damaged_segment >= Some(end.segment) {
            let segment = end.segment + u64::from(!self.segments.is_empty());
            let file = FrameFile::create(&*self.file_system, &format::format_path(segment))?;
            let (length, is_damaged) = (0, false);
            let created = Segment {
                file,
                length,
                is_damaged,
            };
            self.segments.insert(segment, created);
            self.has_unsynced_directory = true;
            self.watermark.previous_segment_length = end.offset;
            end = WalPosition { segment, offset: 0 };
        }
        let mut frames = FrameBuffer::new(end.offset);
        if end.offset == 0 {
            frames.push_frame(WATERMARK_FRAME, &[&codec::encode(&self.watermark)])?;
        }
        Ok((end.segment, frames))
    }

    fn append_frames(&mut self, segment: u64, frames: &FrameBuffer) -> Result<(), StoreError> {
        let segment = self.segments.get_mut(&segment).expect("prepared segment");
        let length = segment.file.append(frames)?;
        self.total_bytes += length - segment.length;
        segment.length = length;
        Ok(())
    }

    /// The position after the last append.
    pub fn get_end(&self) -> WalPosition {
        let (segment, offset) = match self.segments.last_key_value() {
            Some((&number, segment)) => (number, segment.length),
            None => (0, 0),
        };
        WalPosition { segment, offset }
    }

    fn get_segment_limit(&self) -> u64 {
        (self.live_bytes / TARGET_SEGMENT_COUNT).max(self.min_segment_bytes)
    }

    fn index_write(&mut self, write: Write, position: WalPosition, byte_count: u64) {
        self.index_changes(write.changes, position);
        let Some(id) = write.batch_id else {
            return;
        };
        if let Some(block) = write.block {
            let ids = self
                .batches
                .range(block.first_id.min(id)..id)
                .map(|(id, _)| *id);
            let is_replaced =
                |id: &u64| id.is_multiple_of(2) && block.retained_ids.binary_search(id).is_err();
            for id in ids.filter(is_replaced).collect::<Vec<_>>() {
                self.release_batch(id);
            }
            self.retained_ids.extend(block.retained_ids);
        }
        let location = (self.segments[&position.segment].file.clone(), position);
        if let Some(batch) = self.batches.get(&id) {
            *batch.location.lock() = location;
            return;
        }
        let location = Mutex::new(location);
        let batch = StoredBatch {
            id,
            byte_count,
            location,
        };
        self.batches.insert(id, Arc::new(batch));
        self.live_bytes += byte_count;
        self.next_batch_id = self.next_batch_id.max((id | 1) + 1);
    }

    fn index_changes(&mut self, changes: Vec<RecordChange>, position: WalPosition) {
        for RecordChange { key, value } in changes {
            let key_bytes = key.len() as u64 + RECORD_OVERHEAD_BYTES;
            let previous = match value {
                Some(value) => {
                    self.live_bytes += key_bytes + value.len() as u64;
                    self.records.insert(key, Record { value, position })
                }
                None => self.records.remove(&key),
            };
            self.live_bytes -= previous.map_or(0, |record| key_bytes + record.value.len() as u64);
        }
    }
}
