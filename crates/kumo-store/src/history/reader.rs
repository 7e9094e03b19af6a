//! Thread-safe reads of the history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use kumo_chain::ChainState;
use kumo_log::{Hash, LogId, pack};
use parking_lot::Mutex;

use super::log_archives::LogArchives;
use super::segment::{
    self, CertifiedHeader, HistoryRecord, IndexRow, OpenSegment, SegmentInfo, SegmentKind,
};
use crate::error::StoreError;
use crate::frame::FrameFile;
use crate::fs::FileSystem;

/// The number of sealed segments that stay open and indexed.
const CACHED_SEGMENT_COUNT: usize = 4;
/// The log ids and hashes that a block omits, if each entry has its own log update.
const OMITTED_BYTES_PER_ENTRY: u64 = 64;

/// Reads confirmed checkpoints from any thread. It sees each one as soon as it is committed.
///
/// A read that finds damage fails with [`StoreError::Damaged`], and the checkpoint is then part of
/// [`find_missing_range`](Self::find_missing_range) until it is backfilled.
#[derive(Clone, Debug)]
pub struct HistoryReader {
    pub(super) file_system: Arc<dyn FileSystem>,
    pub(super) catalog: Arc<Mutex<Catalog>>,
}

/// The segments of the history.
#[derive(Debug, Default)]
pub(super) struct Catalog {
    /// By ascending [`SegmentInfo::get_sort_key`]. Backfilled segments may overlap others.
    pub segments: Vec<SegmentInfo>,
    pub active: Option<Arc<OpenSegment>>,
    /// By path, the most recently used last.
    pub cache: VecDeque<(String, Arc<OpenSegment>)>,
    pub damaged_indexes: BTreeSet<u64>,
    /// Checkpoints before this index count as pruned, although their segments may exist.
    pub first_visible_index: u64,
    pub checkpoint_count: u64,
    pub durable_checkpoint_count: u64,
    /// The number of finished compactions.
    pub compaction_count: u64,
    pub log_archives: LogArchives,
    /// The state before the first checkpoint, which replaces a damaged stored one.
    pub genesis_state: Option<ChainState>,
    /// The last chain state that was read within a segment that stores none. A replay reads ascending ones.
    replayed_state: Option<ChainState>,
}

impl Catalog {
    pub fn cache_segment(&mut self, path: String, segment: Arc<OpenSegment>) {
        self.cache.retain(|(cached_path, _)| *cached_path != path);
        if self.cache.len() == CACHED_SEGMENT_COUNT {
            self.cache.pop_front();
        }
        self.cache.push_back((path, segment));
    }

    fn find_open_segment(&mut self, info: &SegmentInfo) -> Option<Arc<OpenSegment>> {
        if info.kind == SegmentKind::Active {
            return self.active.clone();
        }
        let path = info.format_path();
        let (_, segment) = self.cache.iter().find(|(other, _)| *other == path)?;
        let segment = Arc::clone(segment);
        self.cache_segment(path, Arc::clone(&segment));
        Some(segment)
    }
}

/// A segment, and its file and index if they are in memory.
type Candidate = (SegmentInfo, Option<Arc<OpenSegment>>);

impl HistoryReader {
    /// The number of committed checkpoints, pruned ones included.
    pub fn checkpoint_count(&self) -> u64 {
        self.catalog.lock().checkpoint_count
    }

    /// The number of checkpoints that survive a power loss.
    pub fn durable_checkpoint_count(&self) -> u64 {
        self.catalog.lock().durable_checkpoint_count
    }

    /// The first index from which every checkpoint is stored, apart from damage.
    pub fn get_first_index(&self) -> u64 {
        find_last_gap(&self.catalog.lock()).end
    }

    /// Treats the checkpoints before `first_index` as pruned, until they are backfilled or the storage
    /// is opened again. It is for damage that cannot be repaired, since pruning takes whole segments.
    pub fn hide_checkpoints_before(&self, first_index: u64) {
        let mut catalog = self.catalog.lock();
        catalog.first_visible_index = catalog.first_visible_index.max(first_index);
    }

    /// Closes the sealed segments, so that later reads notice a file that was deleted or replaced.
    pub fn close_cached_segments(&self) {
        self.catalog.lock().cache.clear();
    }

    /// Reads a checkpoint with its pack.
    pub fn read_record(&self, index: u64) -> Result<HistoryRecord, StoreError> {
        self.read_with(index, OpenSegment::read_record)
    }

    /// Reads a checkpoint without its pack.
    pub fn read_header(&self, index: u64) -> Result<CertifiedHeader, StoreError> {
        self.read_with(index, OpenSegment::read_header)
    }

    /// Returns the index of the checkpoint that confirms the entry at `position` of the order, or
    /// `None` if that is pruned or not confirmed.
    pub fn find_checkpoint_index(&self, position: u64) -> Result<Option<u64>, StoreError> {
        let mut damaged_index = None;
        for candidate in self.find_segments(|info| info.positions.contains(&position)) {
            let first_index = candidate.0.indexes.start;
            let Some(segment) = self.open_segment(candidate)? else {
                damaged_index = Some(first_index);
                continue;
            };
            let rows = segment.rows.read();
            let row_index = rows.partition_point(|row| row.confirmed_length <= position);
            let previous_row = rows[..row_index].last();
            let index = previous_row.map_or(first_index, |row| row.index + 1);
            if rows.get(row_index).is_some_and(|row| row.index == index) {
                return Ok(Some(index));
            }
            damaged_index = Some(index);
        }
        // Headers are missing from the segment, so they are probed one by one.
        let Some(first_index) = damaged_index else {
            return Ok(None);
        };
        let first_visible_index = self.catalog.lock().first_visible_index;
        for index in first_index.max(first_visible_index)..self.checkpoint_count() {
            if self.read_header(index)?.0.confirmed_length > position {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns the chain state after `checkpoint_count` checkpoints, by replaying the headers after
    /// the nearest stored state.
    pub fn read_chain_state(&self, checkpoint_count: u64) -> Result<ChainState, StoreError> {
        let mut chain = self.read_stored_state(checkpoint_count)?;
        let counts = chain.checkpoint_count()..=checkpoint_count;
        let replayed_state = self.catalog.lock().replayed_state.clone();
        chain = replayed_state
            .filter(|state| counts.contains(&state.checkpoint_count()))
            .unwrap_or(chain);
        for index in chain.checkpoint_count()..checkpoint_count {
            let next = chain.into_next(&self.read_header(index)?.0);
            chain = next.map_err(|error| StoreError::new_invalid_checkpoint(index, error))?;
        }
        let mut catalog = self.catalog.lock();
        let lacks_state = |info: &SegmentInfo| {
            matches!(info.kind, SegmentKind::Backfilled | SegmentKind::Compacted)
                && info.indexes.contains(&checkpoint_count)
        };
        catalog.replayed_state = catalog
            .segments
            .iter()
            .any(lacks_state)
            .then(|| chain.clone());
        Ok(chain)
    }

    /// Returns the index of each log's first entry in the intact checkpoints among `indexes`. Unlike
    /// [`read_chain_state`](Self::read_chain_state), it takes no memory for the other logs.
    pub fn find_first_entries(&self, indexes: Range<u64>) -> BTreeMap<LogId, u64> {
        let mut first_indexes = BTreeMap::new();
        for record in indexes.flat_map(|index| self.read_record(index)) {
            if !(record.checkpoint.logs.iter())
                .all(|update| first_indexes.contains_key(&update.log))
            {
                for slice in pack::decode(&record.pack).unwrap_or_default() {
                    first_indexes.entry(slice.log).or_insert(slice.start);
                }
            }
        }
        first_indexes
    }

    /// Estimates the bytes that the checkpoints in `indexes` take on disk before compaction. It interpolates within
    /// each segment but the active one, so that it reads no file.
    pub fn estimate_byte_count(&self, indexes: Range<u64>) -> u64 {
        let catalog = self.catalog.lock();
        let estimate_offset = |info: &SegmentInfo, index: u64| {
            let record_count =
                index.clamp(info.indexes.start, info.indexes.end) - info.indexes.start;
            match &catalog.active {
                Some(active) if info.kind == SegmentKind::Active => {
                    let row = active.rows.read().get(record_count as usize).copied();
                    row.map_or(info.byte_count, |row| row.offset)
                }
                _ => {
                    let entry_count = info.positions.end.saturating_sub(info.positions.start);
                    let omitted_bytes = match info.kind {
                        SegmentKind::Compacted => {
                            entry_count.saturating_mul(OMITTED_BYTES_PER_ENTRY)
                        }
                        _ => 0,
                    };
                    info.byte_count
                        .saturating_add(omitted_bytes)
                        .saturating_mul(record_count)
                        / (info.indexes.end - info.indexes.start).max(1)
                }
            }
        };
        let byte_counts = catalog.segments.iter().map(|info| {
            estimate_offset(info, indexes.end).saturating_sub(estimate_offset(info, indexes.start))
        });
        byte_counts.sum()
    }

    /// Returns the first checkpoint index and position of the fewest last segments that have `byte_count` bytes, apart
    /// from their checkpoints' headers and certificates. It reads no file.
    pub fn find_suffix_start(&self, byte_count: u64) -> Option<(u64, u64)> {
        const HEADER_BYTES: u64 = 512;
        let (catalog, mut total_bytes) = (self.catalog.lock(), 0);
        let first = catalog.segments.iter().rev().find(|info| {
            let header_bytes = HEADER_BYTES * (info.indexes.end - info.indexes.start);
            total_bytes += info.byte_count.saturating_sub(header_bytes);
            total_bytes >= byte_count
        })?;
        Some((first.indexes.start, first.positions.start))
    }

    /// Returns the last range of checkpoints from `first_index` on that are absent or known to be
    /// damaged. Fetch its end from a peer, and pass that to
    /// [`Storage::backfill_history`](crate::Storage::backfill_history).
    pub fn find_missing_range(&self, first_index: u64) -> Option<Range<u64>> {
        let catalog = self.catalog.lock();
        let mut range = find_last_gap(&catalog);
        if let Some(&last) = catalog.damaged_indexes.range(range.end..).next_back() {
            range = last..last + 1;
            while range.start > 0 && catalog.damaged_indexes.contains(&(range.start - 1)) {
                range.start -= 1;
            }
        }
        Some(range.start.max(first_index)..range.end).filter(|range| !range.is_empty())
    }

    /// The ranges of indexes that no segment covers, in ascending order, apart from hidden ones.
    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        let catalog = self.catalog.lock();
        let gaps = iter_gaps(&catalog);
        gaps.filter(|gap| gap.start >= catalog.first_visible_index)
            .collect()
    }

    /// Reads from `first_index` up to an intact checkpoint, so that a long run of damage becomes
    /// one missing range, which ends where a stored checkpoint authenticates it.
    pub(super) fn probe_damage(&self, first_index: u64) {
        for index in first_index..self.checkpoint_count() {
            if !matches!(self.read_record(index), Err(StoreError::Damaged { .. })) {
                break;
            }
        }
    }

    /// Returns the hash that the chain has after `checkpoint_count` checkpoints, from what follows.
    pub fn read_parent_hash(&self, checkpoint_count: u64) -> Result<Hash, StoreError> {
        self.read_header(checkpoint_count)
            .map(|(checkpoint, _)| checkpoint.parent)
            .or_else(|error| match self.read_stored_state(checkpoint_count) {
                Ok(chain) if chain.checkpoint_count() == checkpoint_count => Ok(chain.last_hash()),
                _ => Err(error),
            })
    }

    /// Returns the hash that the chain has after `checkpoint_count` checkpoints, if anything stored shows it.
    pub fn find_last_hash(&self, checkpoint_count: u64) -> Option<Hash> {
        let header = self.read_header(checkpoint_count.checked_sub(1)?);
        (header.map(|(checkpoint, _)| checkpoint.compute_hash()))
            .or_else(|_| self.read_parent_hash(checkpoint_count))
            .ok()
    }

    /// Returns the newest intact stored state of at most `checkpoint_count` checkpoints.
    fn read_stored_state(&self, checkpoint_count: u64) -> Result<ChainState, StoreError> {
        let compaction_count = self.catalog.lock().compaction_count;
        let mut segments = self.catalog.lock().segments.clone();
        segments.retain(|info| info.indexes.start <= checkpoint_count);
        for info in segments.iter().rev() {
            let open_segment = self.catalog.lock().find_open_segment(info);
            let file = match open_segment {
                Some(segment) => segment.file.clone(),
                None => match FrameFile::open(&*self.file_system, &info.format_path()) {
                    Err(error) if error.is_not_found() => continue,
                    file => file?,
                },
            };
            let archives = self.catalog.lock().log_archives.clone();
            let chain = segment::read_state(&file, &archives)?;
            if let Some(chain) = chain.filter(|c| c.checkpoint_count() <= checkpoint_count) {
                return Ok(chain);
            }
        }
        if self.catalog.lock().compaction_count != compaction_count {
            return self.read_stored_state(checkpoint_count);
        }
        let has_first_checkpoint = segments.iter().any(|info| info.indexes.start == 0);
        let genesis_state = self.catalog.lock().genesis_state.clone();
        let index = checkpoint_count.saturating_sub(1);
        (genesis_state.filter(|_| has_first_checkpoint))
            .ok_or(StoreError::MissingCheckpoint { index })
    }

    fn read_with<T>(
        &self,
        index: u64,
        read: fn(&OpenSegment, IndexRow) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        if index < self.catalog.lock().first_visible_index {
            return Err(StoreError::MissingCheckpoint { index });
        }
        let (mut damage, compaction_count) = (None, self.catalog.lock().compaction_count);
        for candidate in self.find_segments(|info| info.indexes.contains(&index)) {
            let info = candidate.0.clone();
            let location = self.open_segment(candidate)?.and_then(|segment| {
                let rows = segment.rows.read();
                let row_index = rows.binary_search_by_key(&index, |row| row.index).ok()?;
                Some((Arc::clone(&segment), rows[row_index]))
            });
            match location.map(|(segment, row)| read(&segment, row)) {
                Some(Err(error @ StoreError::Damaged { .. })) => damage = Some(error),
                Some(result) => return result,
                None => {
                    let (path, offset) = (info.format_path(), 0);
                    damage = Some(StoreError::Damaged { path, offset });
                }
            }
        }
        let mut catalog = self.catalog.lock();
        if catalog.compaction_count != compaction_count {
            drop(catalog);
            return self.read_with(index, read);
        }
        let mut segments = catalog.segments.iter();
        // The segment may have been pruned during the read.
        match damage.filter(|_| segments.any(|info| info.indexes.contains(&index))) {
            Some(error) => {
                catalog.damaged_indexes.insert(index);
                // A device never refetches what precedes a fast-forward, so that counts as pruned.
                let is_before_gap = index < find_last_gap(&catalog).end;
                Err(if is_before_gap {
                    StoreError::MissingCheckpoint { index }
                } else {
                    error
                })
            }
            None => Err(StoreError::MissingCheckpoint { index }),
        }
    }

    /// Returns the matching segments, the one that starts last first.
    fn find_segments(&self, is_match: impl Fn(&SegmentInfo) -> bool) -> Vec<Candidate> {
        let mut catalog = self.catalog.lock();
        let segments = catalog.segments.iter().rev().filter(|info| is_match(info));
        let segments: Vec<_> = segments.cloned().collect();
        let open_segments = segments.iter().map(|info| catalog.find_open_segment(info));
        segments.iter().cloned().zip(open_segments).collect()
    }

    /// Opens and indexes a segment. Returns `None` if its file no longer exists.
    fn open_segment(&self, candidate: Candidate) -> Result<Option<Arc<OpenSegment>>, StoreError> {
        let (info, None) = candidate else {
            return Ok(candidate.1);
        };
        let path = info.format_path();
        let file = match FrameFile::open(&*self.file_system, &path) {
            Err(error) if error.is_not_found() => return Ok(None),
            file => file?,
        };
        let rows = segment::build_index(&file, &info.indexes)?;
        let segment = OpenSegment::new(file, rows);
        let mut catalog = self.catalog.lock();
        catalog.cache_segment(path, Arc::clone(&segment));
        Ok(Some(segment))
    }
}

fn iter_gaps(catalog: &Catalog) -> impl Iterator<Item = Range<u64>> {
    let mut covered_end = 0;
    catalog.segments.iter().filter_map(move |info| {
        let gap = covered_end..info.indexes.start;
        covered_end = covered_end.max(info.indexes.end);
        (!gap.is_empty()).then_some(gap)
    })
}

/// Returns the last range of indexes that no segment covers, or `0..0`.
fn find_last_gap(catalog: &Catalog) -> Range<u64> {
    let gap = iter_gaps(catalog).last().unwrap_or(0..0);
    if catalog.first_visible_index > gap.end {
        0..catalog.first_visible_index
    } else {
        gap
    }
}
