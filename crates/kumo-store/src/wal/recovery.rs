//! Opens the WAL: truncates a torn tail, and salvages what follows damage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kumo_log::codec;

use super::format::{self, DIRECTORY, WATERMARK_FRAME, WRITE_FRAME, Watermark, Write};
use super::{Segment, Wal, WalPosition};
use crate::error::{IoContext, StoreError};
use crate::frame::{FrameFile, FrameScanner, Scanned};
use crate::fs::FileSystem;
use crate::report::{DamagedRange, RecoveryReport};
use crate::synced_end::SyncedEndFile;

/// The contents of the WAL's files, before any decision about their defects.
pub(crate) struct WalScan {
    file_system: Arc<dyn FileSystem>,
    segments: BTreeMap<u64, Segment>,
    /// Each write, with the length of its frame.
    writes: Vec<(WalPosition, Write, u64)>,
    /// Invalid or missing bytes, by segment.
    defects: Vec<(u64, Range<u64>)>,
    /// The position after the last unreadable byte.
    unreadable_end: WalPosition,
    /// The end of the last sync that is known to have succeeded.
    written_position: WalPosition,
    /// The last valid watermark.
    watermark: Watermark,
}

impl WalScan {
    /// Reads every segment without changing any.
    pub fn read(file_system: Arc<dyn FileSystem>) -> Result<Self, StoreError> {
        let creation = file_system.create_directory(DIRECTORY);
        creation.context("create", DIRECTORY)?;
        let listing = file_system.list_directory(DIRECTORY);
        let listing = listing.context("list", DIRECTORY)?;
        let mut scan = Self {
            file_system,
            segments: BTreeMap::new(),
            writes: Vec::new(),
            defects: Vec::new(),
            unreadable_end: WalPosition::default(),
            written_position: WalPosition::default(),
            watermark: Watermark::default(),
        };
        for entry in listing {
            if let Some(number) = format::parse_name(&entry.name) {
                scan.read_segment(number, entry.length)?;
            }
        }
        Ok(scan)
    }

    /// Counts as durable all that `synced_end` does not prove to be unacknowledged.
    pub fn extend_durable_end(&mut self, synced_end: &SyncedEndFile) {
        let (position, count) = synced_end.get_end();
        self.find_truncation(position);
        let mut position = position.max(self.watermark.durable_position);
        let mut count = count.max(self.watermark.durable_checkpoint_count);
        self.written_position = position;
        // Unreadable bytes may hold a later watermark, and may become readable again.
        if synced_end.is_lost() || self.unreadable_end > position {
            let ends = self.segments.iter().map(|(&segment, file)| WalPosition {
                segment,
                offset: file.length,
            });
            position = ends.fold(position, WalPosition::max);
            let last_write = self.writes.last();
            count = count.max(last_write.map_or(0, |(_, write, _)| write.checkpoint_count));
        }
        self.watermark.durable_position = position;
        self.watermark.durable_checkpoint_count = count;
    }

    /// Records a defect if the segment of `synced_position` ends before it, and is not the last one. The
    /// next segment is unsynced, so it may lack the watermark with that length.
    fn find_truncation(&mut self, synced_position: WalPosition) {
        let WalPosition { segment, offset } = synced_position;
        let is_known =
            |(number, range): &(u64, Range<u64>)| *number == segment && range.end >= offset;
        if let Some(file) = self.segments.get(&segment)
            && file.length < offset
            && self.segments.keys().next_back() > Some(&segment)
            && !self.defects.iter().any(is_known)
        {
            self.defects.push((segment, file.length..offset));
        }
    }

    /// The number of checkpoints that the history is known to have held durably.
    pub fn get_durable_checkpoint_count(&self) -> u64 {
        self.watermark.durable_checkpoint_count
    }

    /// Returns a value that the record `key` has had.
    pub fn find_value(&self, key: &[u8]) -> Option<&[u8]> {
        let mut changes = self.writes.iter().flat_map(|(_, write, _)| &write.changes);
        changes.find(|change| change.key == key)?.value.as_deref()
    }

    /// Opens the WAL for a history of `checkpoint_count` checkpoints. All that it holds is durable.
    pub fn recover(
        mut self,
        checkpoint_count: u64,
        min_segment_bytes: u64,
        report: &mut RecoveryReport,
    ) -> Result<Wal, StoreError> {
        self.remove_obsolete_segments()?;
        self.find_missing_segments();
        // Only an intact history shows that a write which is ahead of it was never synced.
        let max_count = match report.lost_checkpoint_count {
            0 => checkpoint_count,
            _ => u64::MAX,
        };
        if let Some(position) = self.find_torn_position(max_count) {
            report.torn_wal_bytes = self.truncate_at(position)?;
        }
        let last_damaged_segment = self.report_damage(report);
        // A crashed process leaves unsynced writes in the page cache, and they were just read.
        let synced_position = self.watermark.durable_position;
        for (&number, segment) in self.segments.range(self.written_position.segment..) {
            let is_first = number == self.written_position.segment;
            let offset = if is_first {
                self.written_position.offset
            } else {
                0
            };
            segment.file.rewrite_and_sync(offset)?;
        }
        if !self.segments.is_empty() {
            let syncing = self.file_system.sync_directory(DIRECTORY);
            syncing.context("sync", DIRECTORY)?;
        }

        let mut lengths = self.segments.values().rev().map(|segment| segment.length);
        let mut watermark = Watermark {
            durable_checkpoint_count: checkpoint_count,
            previous_segment_length: lengths.nth(1).unwrap_or(0),
            ..self.watermark
        };
        // Compaction starts over, because the copies that it made may have been torn.
        let first_present = self.segments.keys().next().copied().unwrap_or(0);
        watermark.first_segment = watermark.first_segment.min(first_present);
        let mut wal = Wal {
            file_system: self.file_system,
            min_segment_bytes,
            total_bytes: self.segments.values().map(|segment| segment.length).sum(),
            is_watermark_written: self.segments.is_empty(),
            segments: self.segments,
            batches: BTreeMap::new(),
            records: BTreeMap::new(),
            retained_ids: BTreeSet::new(),
            next_batch_id: 0,
            removed_files: Vec::new(),
            live_bytes: 0,
            checkpoint_count,
            watermark,
            first_unsynced_segment: None,
            has_unsynced_directory: false,
            last_damaged_segment,
            compaction: None,
        };
        let end = wal.get_end();
        wal.watermark.durable_position = end;
        if end < synced_position {
            let path = format::format_path(end.segment);
            let is_at_end =
                |last: &mut DamagedRange| last.path == path && last.range.end == end.offset;
            let partial_frame = report.wal_damage.pop_if(is_at_end);
            let range = partial_frame.map_or(end.offset, |last| last.range.start)..u64::MAX;
            report.wal_damage.push(DamagedRange { path, range });
        }
        for (position, write, byte_count) in self.writes {
            wal.index_write(write, position, byte_count);
        }
        Ok(wal)
    }

    fn read_segment(&mut self, number: u64, length: u64) -> Result<(), StoreError> {
        let file = FrameFile::open(&*self.file_system, &format::format_path(number))?;
        let previous = number.checked_sub(1).and_then(|n| self.segments.get(&n));
        let mut previous_length = previous.map(|segment| segment.length);
        let mut scanner = FrameScanner::new(&file)?;
        while let Some(scanned) = scanner.scan_next()? {
            let header = match scanned {
                Scanned::Frame(header) => header,
                Scanned::Invalid(range) => {
                    self.defects.push((number, range));
                    continue;
                }
            };
            let (segment, offset) = (number, header.offset);
            let payload = scanner.read_payload(&header)?.unwrap_or_default();
            if header.kind == WRITE_FRAME
                && let Ok((mut write, _)) = codec::decode_prefix_within::<Write>(
                    "WAL write",
                    payload,
                    codec::MemoryLimit::Unlimited,
                )
                && write.has_valid_batch_id()
            {
                // Summaries are read again, one at a time.
                write
                    .block
                    .iter_mut()
                    .for_each(|block| block.summary = Bytes::new());
                let position = WalPosition { segment, offset };
                self.writes
                    .push((position, write, header.get_end() - offset));
            } else if header.kind == WATERMARK_FRAME
                && let Ok(watermark) = codec::decode::<Watermark>("WAL watermark", payload)
            {
                let expected_length = watermark.previous_segment_length;
                if let Some(length) = previous_length.take().filter(|n| *n < expected_length) {
                    self.defects.push((number - 1, length..expected_length));
                }
                self.watermark = watermark;
            } else {
                self.defects.push((number, offset..header.get_end()));
            }
        }
        if let Some(offset) = scanner.get_unreadable_end() {
            self.unreadable_end = WalPosition {
                segment: number,
                offset,
            };
        }
        let segment = Segment {
            file,
            length,
            is_damaged: false,
        };
        self.segments.insert(number, segment);
        Ok(())
    }

    /// Removes compacted segments that a power loss brought back while a later one stayed removed:
    /// that one may have held the deletions of their records.
    fn remove_obsolete_segments(&mut self) -> Result<(), StoreError> {
        let mut first = self.watermark.first_segment;
        while first > 0 && self.segments.contains_key(&(first - 1)) {
            first -= 1;
        }
        for (_, segment) in self.segments.extract_if(..first, |_, _| true) {
            let path = segment.file.get_path();
            self.file_system.remove_file(path).context("remove", path)?;
        }
        self.writes
            .retain(|(position, ..)| position.segment >= first);
        self.defects.retain(|(segment, _)| *segment >= first);
        Ok(())
    }

    fn find_missing_segments(&mut self) {
        let mut expected = self.watermark.first_segment;
        for (&number, _) in self.segments.range(expected..) {
            if number > expected {
                self.defects.push((expected, 0..u64::MAX));
            }
            expected = number + 1;
        }
    }

    /// Returns where the unsynced tail stops being a prefix of what was written.
    fn find_torn_position(&self, checkpoint_count: u64) -> Option<WalPosition> {
        let durable = self.watermark.durable_position;
        let defects = self.defects.iter().filter_map(|&(segment, ref range)| {
            let [start, end] =
                [range.start, range.end].map(|offset| WalPosition { segment, offset });
            (end > durable).then_some(start.max(durable))
        });
        let writes = self.writes.iter().filter_map(|(position, write, _)| {
            (*position >= durable && write.checkpoint_count > checkpoint_count).then_some(*position)
        });
        defects.chain(writes).min()
    }

    /// Discards everything from `position` on, and returns the number of bytes discarded.
    fn truncate_at(&mut self, position: WalPosition) -> Result<u64, StoreError> {
        let mut byte_count = 0;
        let later_segments = self.segments.split_off(&(position.segment + 1));
        for segment in later_segments.values().rev() {
            let path = segment.file.get_path();
            self.file_system.remove_file(path).context("remove", path)?;
            byte_count += segment.length;
        }
        // The removals must be durable first: they may hold the only evidence of this defect.
        let syncing = self.file_system.sync_directory(DIRECTORY);
        syncing.context("sync", DIRECTORY)?;
        let segment = self.segments.get_mut(&position.segment);
        if let Some(segment) = segment.filter(|segment| segment.length > position.offset) {
            segment.file.truncate(position.offset)?;
            byte_count += segment.length - position.offset;
            segment.length = position.offset;
        }
        self.writes.retain(|(start, ..)| *start < position);
        Ok(byte_count)
    }

    /// Reports the defects in synced data, and returns the last segment that has one.
    fn report_damage(&mut self, report: &mut RecoveryReport) -> Option<u64> {
        let mut last_damaged_segment = None;
        for (segment, range) in std::mem::take(&mut self.defects) {
            let offset = range.start;
            if (WalPosition { segment, offset }) < self.watermark.durable_position {
                let path = format::format_path(segment);
                report.wal_damage.push(DamagedRange { path, range });
                last_damaged_segment = last_damaged_segment.max(Some(segment));
                let entry = self.segments.entry(segment);
                entry.and_modify(|segment| segment.is_damaged = true);
            }
        }
        last_damaged_segment
    }
}
