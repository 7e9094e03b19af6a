//! Reclaims WAL space: copies the oldest segment's live data to the end, then removes the segment.
//!
//! Segments are removed oldest first, so a deletion record never disappears before the value
//! that it deletes.

use bytes::Bytes;

use super::format::DIRECTORY;
use super::{RecordChange, Wal};
use crate::error::{IoContext, StoreError};

/// The bytes that one step copies before it returns.
const STEP_BYTES: usize = 1 << 20;

/// What is left to copy from one segment.
pub(super) struct Compaction {
    segment: u64,
    batch_ids: Vec<u64>,
    keys: Vec<Bytes>,
}

impl Wal {
    /// Returns whether [`compact_step`](Self::compact_step) has work.
    pub fn needs_compaction(&self) -> bool {
        let segment = self.watermark.first_segment;
        // Recovery reads a gap before `first_segment` as a removal, so the name must be durable.
        if segment >= self.watermark.durable_position.segment {
            return false;
        }
        let obsolete_segments = self.segments.range(..segment);
        let obsolete_bytes: u64 = obsolete_segments.map(|(_, segment)| segment.length).sum();
        let allowed_bytes = 2 * self.live_bytes + self.min_segment_bytes;
        self.compaction.is_some()
            || self.last_damaged_segment >= Some(segment)
            || self.total_bytes - obsolete_bytes > allowed_bytes
    }

    /// Copies about [`STEP_BYTES`] of live data. A later sync removes the emptied segment.
    pub fn compact_step(&mut self) -> Result<(), StoreError> {
        let mut compaction = match self.compaction.take() {
            Some(compaction) => compaction,
            None => self.begin_compaction(),
        };
        self.copy_records(&mut compaction)?;
        self.copy_batches(&mut compaction)?;
        if compaction.batch_ids.is_empty() && compaction.keys.is_empty() {
            // Recovery reports consecutive missing segments as one defect, so one step passes all of them.
            let next_present = self.segments.range(compaction.segment..).next();
            let gap_end = next_present.map_or(0, |(&number, _)| number);
            self.watermark.first_segment = gap_end.max(compaction.segment + 1);
            self.is_watermark_written = false;
            if let Err(error) = self.write_watermark() {
                self.watermark.first_segment = compaction.segment;
                return Err(error);
            }
            self.request_sync();
        } else {
            self.compaction = Some(compaction);
        }
        Ok(())
    }

    /// Removes obsolete segments. A damaged one is renamed instead, for manual recovery.
    pub(super) fn remove_segments_before(&mut self, first: u64) -> Result<(), StoreError> {
        while let Some(entry) = self.segments.first_entry().filter(|e| *e.key() < first) {
            let path = entry.get().file.get_path();
            if entry.get().is_damaged {
                let new_path = format!("{path}.damaged");
                let renaming = self.file_system.rename_file(path, &new_path);
                renaming.context("rename", path)?;
                // If a power loss restored the name, recovery would report the repaired damage as new.
                let syncing = self.file_system.sync_directory(DIRECTORY);
                syncing.context("sync", DIRECTORY)?;
            } else {
                self.file_system.remove_file(path).context("remove", path)?;
            }
            let segment = entry.remove();
            self.total_bytes -= segment.length;
            self.removed_files.push(segment.file);
        }
        Ok(())
    }

    fn begin_compaction(&self) -> Compaction {
        let segment = self.watermark.first_segment;
        let batches = self.batches.values().rev();
        let batches = batches.filter(|batch| batch.location.lock().1.segment <= segment);
        let records = self.records.iter();
        let records = records.filter(|(_, record)| record.position.segment <= segment);
        Compaction {
            segment,
            batch_ids: batches.map(|batch| batch.id).collect(),
            keys: records.map(|(key, _)| key.clone()).collect(),
        }
    }

    fn copy_records(&mut self, compaction: &mut Compaction) -> Result<(), StoreError> {
        let (mut changes, mut byte_count) = (Vec::new(), 0);
        while byte_count < STEP_BYTES
            && let Some(key) = compaction.keys.pop()
        {
            let record = self.records.get(&key);
            if let Some(record) =
                record.filter(|record| record.position.segment <= compaction.segment)
            {
                byte_count += key.len() + record.value.len();
                let value = Some(record.value.clone());
                changes.push(RecordChange { key, value });
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.change_records(changes)
    }

    fn copy_batches(&mut self, compaction: &mut Compaction) -> Result<(), StoreError> {
        let mut byte_count = 0;
        while byte_count < STEP_BYTES
            && let Some(id) = compaction.batch_ids.pop()
        {
            let Some(batch) = self.batches.get(&id) else {
                continue;
            };
            let (block, bytes) = batch.read_content().map_err(StoreError::into_stopped)?;
            self.append_write(Some(id), block, &bytes, Vec::new())?;
            byte_count += bytes.len();
        }
        Ok(())
    }
}
