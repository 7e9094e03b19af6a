//! The older part of the executed tail, on disk.
//!
//! A store holds the rows that the spilled entries changed, their outcomes and the list of segments.
//! Each segment's file holds the writes that confirming or undoing it needs. All of it can be
//! recomputed, so any failure discards it.

use std::{collections::VecDeque, sync::Arc};

use kumo_log::{DecodeError, codec};
use kumo_order::OrderMark;
use kumo_store::{
    FileSystem, blob,
    view_store::{IngestionMode, ViewStore, ViewStoreError, encode_change},
};
use serde::{Deserialize, Serialize};

use super::segment::Segment;
use crate::{
    Digest, OutcomeCode, ViewError, Writer,
    execution::RowChanges,
    rows::{Layer, METADATA_KEY, RowStack, SEGMENT_PREFIX},
};

const FORMAT_VERSION: u8 = 2;
const SEGMENT_DIRECTORY: &str = "overlay-segments";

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
    store: Box<dyn ViewStore>,
    file_system: Arc<dyn FileSystem>,
    segments: VecDeque<SegmentBounds>,
    /// The first segment, while checkpoints are confirming it.
    first_segment: Option<Segment>,
    /// Whether the disk may hold data that `segments` does not describe.
    has_stale_data: bool,
}

impl Spill {
    pub fn new(store: Box<dyn ViewStore>, file_system: Arc<dyn FileSystem>) -> Self {
        Self {
            store,
            file_system,
            segments: VecDeque::new(),
            first_segment: None,
            has_stale_data: true,
        }
    }

    /// The view after the last segment, unless nothing is spilled.
    pub fn get_end(&self) -> Option<Digest> {
        self.segments.back().map(|bounds| bounds.end)
    }

    pub fn has_stale_data(&self) -> bool {
        self.has_stale_data
    }

    pub fn stack_on(&self, confirmed: RowStack) -> RowStack {
        match self.segments.is_empty() {
            true => confirmed,
            false => confirmed.with_overlay_store(self.store.snapshot()),
        }
    }

    /// Forgets every segment. [`maintain`](Self::maintain) frees the disk.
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
        let snapshot = self.store.snapshot();
        let Some(metadata) = snapshot.get(METADATA_KEY)? else {
            self.has_stale_data = !self.list_files()?.is_empty();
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
        (bytes, layer): (&[u8], &Layer),
        outcomes: &[u8],
        inputs: &SpillInputs,
    ) -> Result<(), ViewError> {
        self.delete_stale_data()?;
        self.segments.push_back(bounds);
        let directory = self.file_system.create_directory(SEGMENT_DIRECTORY);
        directory.map_err(ViewStoreError::Io)?;
        blob::write_blob(&*self.file_system, &bounds.format_path(), bytes)?;
        self.commit(layer, Some((bounds, Some(outcomes))), Some(inputs))
    }

    /// Undoes every segment that ends after `position`. The first one cannot be undone, since part of it
    /// may be confirmed; reaching it clears the spill.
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
            let segment = self.load_segment(&bounds)?;
            let changes = segment.compute_changes(segment.entry_count(), 0)?;
            self.commit(&changes.layer, Some((bounds, None)), None)?;
            self.remove_file(&bounds.format_path())?;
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
        if offset + count < segment.entry_count() {
            self.first_segment = Some(segment);
        } else if self.segments.len() == 1 {
            self.clear();
        } else {
            self.segments.pop_front();
            self.remove_file(&bounds.format_path())?;
        }
        Ok((count, changes))
    }

    /// Records the current `inputs`, so that a restart keeps the segments.
    pub fn save_inputs(&mut self, inputs: &SpillInputs) -> Result<(), ViewError> {
        self.commit(&Layer::default(), None, Some(inputs))
    }

    /// Runs one step of compaction or deletion, and returns whether there was any to do.
    pub fn maintain(&mut self) -> Result<bool, ViewError> {
        self.delete_stale_data()?;
        // Only compaction removes the tables of a cleared store. If it fails, the store is cleared again.
        let result = self.store.compact();
        self.has_stale_data = result.is_err() && self.segments.is_empty();
        Ok(result?)
    }

    fn delete_stale_data(&mut self) -> Result<(), ViewError> {
        if self.has_stale_data {
            self.store.clear()?;
            for name in self.list_files()? {
                self.remove_file(&format!("{SEGMENT_DIRECTORY}/{name}"))?;
            }
            self.has_stale_data = false;
        }
        Ok(())
    }

    fn commit(
        &mut self,
        layer: &Layer,
        outcomes: Option<(SegmentBounds, Option<&[u8]>)>,
        inputs: Option<&SpillInputs>,
    ) -> Result<(), ViewError> {
        let mut ingestion = self.store.begin_ingestion(IngestionMode::Update)?;
        let mut buffer = Vec::new();
        for (key, value) in layer.iter() {
            ingestion.write(key, Some(encode_change(value, &mut buffer)))?;
        }
        if let Some((bounds, outcomes)) = outcomes {
            ingestion.write(&bounds.encode_outcomes_key(), outcomes)?;
        }
        let metadata =
            inputs.map(|inputs| codec::encode(&(FORMAT_VERSION, &self.segments, inputs)));
        ingestion.write(METADATA_KEY, metadata.as_deref())?;
        Ok(ingestion.commit()?)
    }

    fn load_segment(&self, bounds: &SegmentBounds) -> Result<Segment, ViewError> {
        let path = bounds.format_path();
        let bytes = blob::read_blob(&*self.file_system, &path)?;
        let bytes = bytes.ok_or_else(|| ViewError::Load(format!("file {path} is missing")))?;
        let segment = Segment::decode(&bytes)?;
        if bounds.start.length + segment.entry_count() as u64 != bounds.end.length {
            return Err(DecodeError::Invalid("segment entry count").into());
        }
        Ok(segment)
    }

    fn list_files(&self) -> Result<Vec<String>, ViewStoreError> {
        let files = self.file_system.list_directory(SEGMENT_DIRECTORY)?;
        Ok(files.into_iter().map(|file| file.name).collect())
    }

    fn remove_file(&self, path: &str) -> Result<(), ViewStoreError> {
        Ok(self.file_system.remove_file(path)?)
    }
}
