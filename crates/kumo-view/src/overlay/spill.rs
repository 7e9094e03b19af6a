//! The older part of the executed tail, on disk.
//!
//! A store holds the rows that the spilled entries changed, their outcomes and the list of segments.
//! Each segment's file holds the writes that confirming or undoing it needs. All of it can be
//! recomputed, so a failed read discards it.

use std::{collections::VecDeque, sync::Arc};

use kumo_log::{DecodeError, codec};
use kumo_order::OrderMark;
use kumo_store::{
    FileSystem, blob,
    view_store::{ViewStore, ViewStoreError},
};
use serde::{Deserialize, Serialize};

use super::{
    segment::Segment,
    spill_writes::{SEGMENT_DIRECTORY, SpillDisk, SpillWrite},
};
use crate::{
    Digest, OutcomeCode, ViewError, Writer,
    execution::RowChanges,
    rows::{Layer, METADATA_KEY, RowStack, SEGMENT_PREFIX},
};

const FORMAT_VERSION: u8 = 5;
/// Undoing more segments waits for the disk, because the rows of each stay in memory until then.
const MAX_QUEUED_UNDO_COUNT: usize = 4;

/// The views before and after one segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SegmentBounds {
    pub start: Digest,
    pub end: Digest,
}

impl SegmentBounds {
    fn format_path(&self) -> String {
        let Digest {
            order_hash,
            view_hash,
            ..
        } = self.end;
        format!(
            "{SEGMENT_DIRECTORY}/{}-{}",
            self.start.length,
            order_hash + view_hash
        )
    }

    fn encode_outcomes_key(&self) -> [u8; 9] {
        let mut key = [SEGMENT_PREFIX; 9];
        key[1..].copy_from_slice(&self.start.length.to_be_bytes());
        key
    }
}

/// What the spilled entries were executed on. They are valid after a restart if it is all unchanged.
#[derive(Serialize, Deserialize)]
pub(super) struct SpillInputs {
    pub confirmed: Digest,
    /// Identifies the order up to the end of the last segment.
    pub mark: OrderMark,
    pub writers: Vec<Writer>,
    pub escrow_rejections: Vec<(u64, kumo_log::PublicKey)>,
}

pub(super) struct Spill {
    pub disk: SpillDisk,
    segments: VecDeque<SegmentBounds>,
    /// The first segment, while checkpoints are confirming it.
    first_segment: Option<Segment>,
    /// Whether the disk may hold data that `segments` does not describe.
    has_stale_data: bool,
}

impl Spill {
    pub fn new(store: Box<dyn ViewStore>, file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            disk: SpillDisk::new(store, file_system),
            segments: VecDeque::new(),
            first_segment: None,
            has_stale_data: true,
        }
    }

    /// The view after the last segment, unless nothing is spilled.
    pub fn get_end(&self) -> Option<Digest> {
        self.segments.back().map(|bounds| bounds.end)
    }

    /// Whether the first segment has left the memory.
    pub fn has_written_segment(&self) -> bool {
        let first_path = self.segments.front().map(SegmentBounds::format_path);
        first_path.is_some_and(|path| self.disk.find_queued_file(&path).is_none())
    }

    pub fn has_stale_data(&self) -> bool {
        self.has_stale_data
    }

    pub fn stack_on(&self, confirmed: RowStack) -> RowStack {
        match self.segments.is_empty() {
            true => confirmed,
            false => self.disk.stack_on(confirmed),
        }
    }

    /// Forgets every segment. [`free_disk_space`](Self::free_disk_space) deletes them.
    pub fn clear(&mut self) {
        self.has_stale_data |= !self.segments.is_empty();
        self.segments.clear();
        self.first_segment = None;
    }

    /// Takes over what an earlier process spilled, if `is_valid` accepts its inputs. Returns those, the
    /// position of the first outcome, and the outcomes.
    pub fn restore(
        &mut self,
        is_valid: impl FnOnce(&SpillInputs) -> bool,
    ) -> Result<Option<(SpillInputs, u64, Vec<OutcomeCode>)>, ViewError> {
        if self.disk.has_queued_writes() {
            return Ok(None);
        }
        let snapshot = self.disk.get_snapshot();
        let Some(metadata) = snapshot.get(METADATA_KEY)? else {
            let files = self.disk.file_system.list_directory(SEGMENT_DIRECTORY);
            // An undo deletes the metadata, and leaves the other rows.
            self.has_stale_data = !files.map_err(ViewStoreError::Io)?.is_empty()
                || snapshot.range(&[], None).next_row()?.is_some();
            return Ok(None);
        };
        if metadata.first() != Some(&FORMAT_VERSION) {
            return Ok(None);
        }
        let (_, segments, inputs): (u8, VecDeque<SegmentBounds>, _) =
            codec::decode("overlay metadata", &metadata)?;
        let Some(first) = segments.front().filter(|_| is_valid(&inputs)) else {
            return Ok(None);
        };
        let (start, mut outcomes) = (first.start.length, Vec::new());
        for bounds in &segments {
            let bytes = snapshot
                .get(&bounds.encode_outcomes_key())?
                .unwrap_or_default();
            outcomes.extend(bytes.into_iter().map(OutcomeCode));
            if start + outcomes.len() as u64 != bounds.end.length {
                return Err(DecodeError::Invalid("spilled outcomes").into());
            }
        }
        (self.segments, self.has_stale_data) = (segments, false);
        Ok(Some((inputs, start, outcomes)))
    }

    /// Appends a segment, given its encoding, its changes to the rows and its outcomes.
    pub fn push_segment(
        &mut self,
        bounds: SegmentBounds,
        (bytes, layer): (Vec<u8>, Layer),
        outcomes: Vec<u8>,
        inputs: &SpillInputs,
    ) {
        self.delete_stale_data();
        self.segments.push_back(bounds);
        let path = bounds.format_path();
        self.disk.push_write(SpillWrite::CreateFile { path, bytes });
        self.commit(layer, Some((bounds, Some(outcomes))), Some(inputs));
    }

    /// Undoes every segment that ends after `position`. The first one cannot be undone, since part of it
    /// may be confirmed; reaching it clears the spill. So does reaching one that overwrote an uncached value.
    pub fn undo_to(&mut self, position: u64) -> Result<(), ViewError> {
        let kept_count = self
            .segments
            .partition_point(|bounds| bounds.end.length <= position);
        if kept_count == 0 {
            self.clear();
        }
        while self.segments.len() > kept_count
            && let Some(bounds) = self.segments.pop_back()
        {
            if self.disk.count_queued_segments() >= MAX_QUEUED_UNDO_COUNT {
                self.disk.finish_writes()?;
            }
            let segment = self.load_segment(&bounds)?;
            let Some(changes) = segment.compute_changes(segment.entry_count(), 0)? else {
                self.clear();
                break;
            };
            self.commit(changes.layer, Some((bounds, None)), None);
            self.disk
                .push_write(SpillWrite::RemoveFile(bounds.format_path()));
        }
        Ok(())
    }

    /// Confirms the entries from `position` on for which `count_matches` finds the expected logs, at most
    /// to the end of a segment. Returns their number and their changes.
    pub fn take_prefix(
        &mut self,
        position: u64,
        count_matches: impl FnOnce(&mut dyn Iterator<Item = kumo_log::LogId>) -> usize,
    ) -> Result<(usize, RowChanges), ViewError> {
        let bounds = self.segments[0];
        let segment = match self.first_segment.take() {
            Some(segment) => segment,
            None => self.load_segment(&bounds)?,
        };
        let offset = (position - bounds.start.length) as usize;
        let count = count_matches(&mut segment.iter_logs(offset));
        let changes = segment.compute_changes(offset, offset + count)?;
        let changes = changes.expect("only an undo restores a value");
        if offset + count < segment.entry_count() {
            self.first_segment = Some(segment);
        } else if self.segments.len() == 1 {
            self.clear();
        } else {
            self.segments.pop_front();
            self.disk
                .push_write(SpillWrite::RemoveFile(bounds.format_path()));
        }
        Ok((count, changes))
    }

    /// Records the current `inputs`, so that a restart keeps the segments.
    pub fn save_inputs(&mut self, inputs: &SpillInputs) {
        self.commit(Layer::default(), None, Some(inputs));
    }

    /// Queues the deletion of stale data, and a compaction.
    pub fn free_disk_space(&mut self) {
        self.delete_stale_data();
        self.disk.push_write(SpillWrite::Compact);
    }

    fn delete_stale_data(&mut self) {
        if std::mem::take(&mut self.has_stale_data) {
            self.disk.push_write(SpillWrite::Clear);
        }
    }

    fn commit(
        &mut self,
        layer: Layer,
        outcomes: Option<(SegmentBounds, Option<Vec<u8>>)>,
        inputs: Option<&SpillInputs>,
    ) {
        self.disk.push_write(SpillWrite::Commit {
            layer: Arc::new(layer),
            outcomes: outcomes.map(|(bounds, outcomes)| (bounds.encode_outcomes_key(), outcomes)),
            metadata: inputs.map(|inputs| codec::encode(&(FORMAT_VERSION, &self.segments, inputs))),
        });
    }

    fn load_segment(&self, bounds: &SegmentBounds) -> Result<Segment, ViewError> {
        let path = bounds.format_path();
        let segment = match self.disk.find_queued_file(&path) {
            Some(bytes) => Segment::decode(bytes)?,
            None => match blob::read_blob(&*self.disk.file_system, &path)? {
                Some(bytes) => Segment::decode(&bytes)?,
                None => return Err(ViewError::Load(format!("file {path} is missing"))),
            },
        };
        if bounds.start.length + segment.entry_count() as u64 != bounds.end.length {
            return Err(DecodeError::Invalid("segment entry count").into());
        }
        Ok(segment)
    }
}

#[cfg(test)]
mod tests {
    use kumo_store::{
        MemoryFileSystem,
        view_store::{IngestionMode, MemoryViewStore},
    };

    use super::*;

    #[test]
    fn rows_without_metadata_or_segment_files_are_deleted() {
        let mut store = MemoryViewStore::default();
        let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
        ingestion.write(&[1], Some(&[1, 7])).unwrap();
        ingestion.commit().unwrap();
        let mut spill = Spill::new(Box::new(store), Arc::new(MemoryFileSystem::new()));
        assert!(spill.restore(|_| true).unwrap().is_none());
        spill.delete_stale_data();
        spill.disk.finish_writes().unwrap();
        assert_eq!(spill.disk.get_snapshot().get(&[1]).unwrap(), None);
    }
}
