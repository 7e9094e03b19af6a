//! Opens the history: replays the segments after the newest intact chain state.

use std::collections::BTreeMap;
use std::sync::Arc;

use kumo_chain::ChainState;
use parking_lot::Mutex;

use super::log_archives::LogArchives;
use super::reader::Catalog;
use super::segment::{
    self, BODY_FRAME, DIRECTORY, IndexRow, OpenSegment, SegmentInfo, SegmentKind,
};
use super::{History, HistoryReader, SegmentLimits};
use crate::blob::TEMPORARY_SUFFIX;
use crate::error::{IoContext, StoreError};
use crate::frame::{FrameFile, FrameScanner, Scanned};
use crate::fs::FileSystem;

impl History {
    /// Opens the history, which held `durable_count` checkpoints at the last known sync. All that
    /// it holds afterwards is durable. `genesis_state` is used if no stored state is intact.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        limits: SegmentLimits,
        genesis_state: Option<ChainState>,
        durable_count: u64,
    ) -> Result<Self, StoreError> {
        let mut segments = list_segments(&*file_system)?;
        let has_files = !segments.is_empty();
        let mut log_archives = LogArchives::open(&file_system)?;
        let base = find_newest_state(&*file_system, &segments, &log_archives)?;
        let has_base = base.is_some();
        let (base_index, chain) = match base {
            Some((base_index, chain)) => (base_index, Some(chain)),
            None => (0, genesis_state),
        };
        let mut recovery = Recovery {
            file_system: &*file_system,
            durable_count,
            catalog: Catalog::default(),
            chain,
        };
        let durable_state_index = recovery.get_checkpoint_count();
        let later_segments = segments.split_off(base_index);
        for info in segments {
            recovery.keep_earlier_segment(info)?;
        }
        let later_count = later_segments.len();
        for (number, info) in later_segments.into_iter().enumerate() {
            recovery.replay_segment(info, has_base && number == 0, number + 1 == later_count)?;
        }
        if has_files {
            let syncing = file_system.sync_directory(DIRECTORY);
            syncing.context("sync", DIRECTORY)?;
        }
        let checkpoint_count = recovery.get_checkpoint_count();
        let (mut catalog, chain) = (recovery.catalog, recovery.chain);
        log_archives.remove_unused(&*file_system, chain.as_ref())?;
        catalog.log_archives = log_archives;
        catalog.genesis_state =
            (chain.as_ref()).and_then(|chain| ChainState::new(chain.genesis().clone()).ok());
        catalog.checkpoint_count = checkpoint_count;
        catalog.durable_checkpoint_count = checkpoint_count;
        catalog.segments.sort_by_key(SegmentInfo::get_sort_key);
        catalog.segments.dedup_by_key(|info| info.get_sort_key());
        let damaged_indexes = catalog.damaged_indexes.clone();
        let reader = HistoryReader {
            file_system,
            catalog: Arc::new(Mutex::new(catalog)),
        };
        for index in damaged_indexes {
            // A backfilled segment may have an intact copy.
            if reader.read_record(index).is_ok() {
                reader.catalog.lock().damaged_indexes.remove(&index);
            }
        }
        Ok(Self {
            reader,
            limits,
            chain,
            durable_state_index,
            has_unsynced_records: false,
            has_unsynced_directory: false,
            is_backfilling: false,
            is_compacting: false,
            archived_state: Default::default(),
            has_new_archive: false,
            prepared_segment: None,
        })
    }
}

struct Recovery<'a> {
    file_system: &'a dyn FileSystem,
    durable_count: u64,
    catalog: Catalog,
    chain: Option<ChainState>,
}

/// The longest usable prefix of a segment.
struct Replay {
    chain: ChainState,
    rows: Vec<IndexRow>,
    end_offset: u64,
    damaged_indexes: Vec<u64>,
    has_unreadable_bytes: bool,
}

impl Recovery<'_> {
    fn get_checkpoint_count(&self) -> u64 {
        self.chain.as_ref().map_or(0, ChainState::checkpoint_count)
    }

    /// Catalogs a segment that is not replayed. An active one lost its rename to a power loss.
    fn keep_earlier_segment(&mut self, mut info: SegmentInfo) -> Result<(), StoreError> {
        if info.kind == SegmentKind::Active {
            let file = FrameFile::open(self.file_system, &info.format_path())?;
            let indexes = info.indexes.start..self.get_checkpoint_count();
            if let Some(row) = segment::build_index(&file, &indexes)?.last() {
                (info.indexes.end, info.positions.end) = (row.index + 1, row.confirmed_length);
            }
            return self.seal_segment(&file, info);
        }
        self.catalog.segments.push(info);
        Ok(())
    }

    fn replay_segment(
        &mut self,
        mut info: SegmentInfo,
        is_base: bool,
        is_last: bool,
    ) -> Result<(), StoreError> {
        let checkpoint_count = self.get_checkpoint_count();
        let is_behind = info.indexes.start < checkpoint_count;
        if is_behind && info.indexes.end <= checkpoint_count {
            return self.keep_earlier_segment(info);
        }
        let file = FrameFile::open(self.file_system, &info.format_path())?;
        let is_active = info.kind == SegmentKind::Active;
        let chain = self.chain.clone().filter(|_| {
            info.indexes.start == checkpoint_count && info.kind != SegmentKind::Backfilled
        });
        let Some(chain) = chain else {
            return self.quarantine_file(file.get_path(), is_active);
        };
        if info.kind == SegmentKind::Compacted {
            return self.replay_compacted_segment(file, info, chain);
        }
        let replay = replay_frames(&file, chain, self.durable_count.max(info.indexes.end))?;
        info.indexes.end = replay.chain.checkpoint_count();
        info.positions.end = replay.chain.confirmed_length();
        self.catalog.damaged_indexes.extend(&replay.damaged_indexes);
        self.chain = Some(replay.chain);

        let has_state = is_base || segment::read_encoded_state(&file)?.is_some();
        if info.indexes.is_empty() && !has_state {
            // Sealing it could replace an equally named segment that has the only chain state.
            return self.quarantine_file(file.get_path(), is_active);
        }
        // After damage the file is sealed whole, because the rest of it may be the only copy.
        // A frame appended to a truncated body would lie within that body's stated length.
        let is_intact = info.indexes.end >= self.durable_count
            && replay.damaged_indexes.is_empty()
            && !replay.has_unreadable_bytes;
        if !(is_active && is_last && is_intact && has_state) {
            return self.seal_segment(&file, info);
        }
        if replay.end_offset < info.byte_count {
            file.truncate(replay.end_offset)?;
            info.byte_count = replay.end_offset;
        }
        let first_unsynced = replay
            .rows
            .iter()
            .find(|row| row.index >= self.durable_count);
        file.rewrite_and_sync(match info.indexes.start < self.durable_count {
            true => first_unsynced.map_or(info.byte_count, |row| row.offset),
            false => 0,
        })?;
        self.catalog.active = Some(OpenSegment::new(file, replay.rows));
        self.catalog.segments.push(info);
        Ok(())
    }

    /// Extends `chain` by all of a compacted segment, or else by none of it. Every later chain state is lost.
    fn replay_compacted_segment(
        &mut self,
        file: FrameFile,
        info: SegmentInfo,
        mut chain: ChainState,
    ) -> Result<(), StoreError> {
        let rows = segment::build_index(&file, &info.indexes)?;
        let segment = OpenSegment::new(file, Vec::new());
        for row in rows {
            let (checkpoint, certificate) = match segment.read_header(row) {
                Err(StoreError::Damaged { .. }) => break,
                header => header?,
            };
            let Ok(next_chain) = chain.apply(&checkpoint) else {
                break;
            };
            chain = next_chain;
            if chain.checkpoint_count() == info.indexes.end && certificate.is_some() {
                self.chain = Some(chain);
                self.catalog.segments.push(info);
                return Ok(());
            }
        }
        self.quarantine_file(segment.file.get_path(), false)
    }

    fn seal_segment(&mut self, file: &FrameFile, mut info: SegmentInfo) -> Result<(), StoreError> {
        info.kind = SegmentKind::Sealed;
        let (path, sealed_path) = (file.get_path(), info.format_path());
        if path != sealed_path {
            file.rewrite_and_sync(0)?;
            let renaming = self.file_system.rename_file(path, &sealed_path);
            renaming.context("rename", path)?;
        }
        self.catalog.segments.push(info);
        Ok(())
    }

    /// Takes a segment that does not connect to the chain out of use. An unsynced one is removed.
    fn quarantine_file(&self, path: &str, is_active: bool) -> Result<(), StoreError> {
        if self.get_checkpoint_count() >= self.durable_count && is_active {
            return self.file_system.remove_file(path).context("remove", path);
        }
        let new_path = format!("{path}.damaged");
        let renaming = self.file_system.rename_file(path, &new_path);
        renaming.context("rename", path)
    }
}

fn list_segments(file_system: &dyn FileSystem) -> Result<Vec<SegmentInfo>, StoreError> {
    let creation = file_system.create_directory(DIRECTORY);
    creation.context("create", DIRECTORY)?;
    let listing = file_system.list_directory(DIRECTORY);
    let mut segments = Vec::new();
    for entry in listing.context("list", DIRECTORY)? {
        if entry.name.ends_with(TEMPORARY_SUFFIX) {
            let path = format!("{DIRECTORY}/{}", entry.name);
            file_system.remove_file(&path).context("remove", &path)?;
        }
        segments.extend(SegmentInfo::parse_name(&entry.name, entry.length));
    }
    segments.sort_by_key(SegmentInfo::get_sort_key);
    remove_compacted_sources(file_system, &mut segments)?;
    Ok(segments)
}

/// Finishes each compaction that a crash interrupted. A backfilled segment stays, since it may replace a damaged block.
fn remove_compacted_sources(
    file_system: &dyn FileSystem,
    segments: &mut Vec<SegmentInfo>,
) -> Result<(), StoreError> {
    let compacted = segments
        .iter()
        .filter(|info| info.kind == SegmentKind::Compacted);
    let ends = BTreeMap::from_iter(compacted.map(|info| (info.indexes.start, info.indexes.end)));
    let is_source = |SegmentInfo { kind, indexes, .. }: &mut SegmentInfo| {
        let previous = ends.range(..=indexes.start).next_back();
        *kind == SegmentKind::Sealed
            && !indexes.is_empty()
            && previous.is_some_and(|(_, end)| indexes.end <= *end)
    };
    for info in segments.extract_if(.., is_source) {
        let path = info.format_path();
        (file_system.sync_directory(DIRECTORY)).context("sync", DIRECTORY)?;
        file_system.remove_file(&path).context("remove", &path)?;
    }
    Ok(())
}

/// Returns the index in `segments` of the last one with an intact chain state, and that state.
fn find_newest_state(
    file_system: &dyn FileSystem,
    segments: &[SegmentInfo],
    log_archives: &LogArchives,
) -> Result<Option<(usize, ChainState)>, StoreError> {
    for (segment_index, info) in segments.iter().enumerate().rev() {
        let file = FrameFile::open(file_system, &info.format_path())?;
        if let Some(chain) = segment::read_state(&file, log_archives)? {
            return Ok(Some((segment_index, chain)));
        }
    }
    Ok(None)
}

/// Applies a segment's headers to `chain` until one is missing.
///
/// An invalid body ends the replay from checkpoint `torn_from` on; before it, the body is damaged
/// and can be refetched. The result ends at a certificate or at `torn_from`, so that a torn commit
/// is undone whole.
fn replay_frames(
    file: &FrameFile,
    chain: ChainState,
    torn_from: u64,
) -> Result<Replay, StoreError> {
    let mut scanner = FrameScanner::new(file)?;
    let mut replay = Replay {
        chain: chain.clone(),
        rows: Vec::new(),
        end_offset: 0,
        damaged_indexes: Vec::new(),
        has_unreadable_bytes: false,
    };
    // A state for each checkpoint would cost more than the replay, so `replay.chain` stays the first one until the end.
    let (mut checkpoint_count, mut last_chain) = (chain.checkpoint_count(), Some(chain));
    while let Some(scanned) = scanner.scan_next()? {
        let Scanned::Frame(frame) = scanned else {
            continue;
        };
        if frame.offset == 0 && frame.kind == segment::STATE_FRAME {
            replay.end_offset = frame.get_end();
        }
        if frame.kind != segment::HEADER_FRAME {
            continue;
        }
        let header = scanner.read_payload(&frame)?;
        let Some((checkpoint, certificate)) = header.and_then(segment::decode_header) else {
            break;
        };
        let (body_end, is_body_intact) = match scanner.scan_next()? {
            Some(Scanned::Frame(body)) if body.kind == BODY_FRAME => {
                (body.get_end(), scanner.read_payload(&body)?.is_some())
            }
            Some(Scanned::Invalid(range)) => (range.end, false),
            _ => break,
        };
        if !is_body_intact && checkpoint.index >= torn_from {
            break;
        }
        last_chain = last_chain.and_then(|chain| chain.into_next(&checkpoint).ok());
        if last_chain.is_none() {
            break;
        }
        if !is_body_intact {
            replay.damaged_indexes.push(checkpoint.index);
        }
        replay.rows.push(IndexRow::new(&checkpoint, frame.offset));
        if certificate.is_some() || checkpoint.index + 1 == torn_from {
            (checkpoint_count, replay.end_offset) = (checkpoint.index + 1, body_end);
        }
    }
    replay.has_unreadable_bytes = scanner.get_unreadable_end().is_some();
    replay.rows.retain(|row| row.index < checkpoint_count);
    replay.damaged_indexes.retain(|i| *i < checkpoint_count);
    match last_chain.filter(|chain| chain.checkpoint_count() == checkpoint_count) {
        Some(chain) => replay.chain = chain,
        None => {
            for row in &replay.rows {
                let ((checkpoint, _), _) = segment::read_header(file, row.offset)?;
                replay.chain = (replay.chain.into_next(&checkpoint))
                    .map_err(|error| StoreError::new_invalid_checkpoint(row.index, error))?;
            }
        }
    }
    Ok(replay)
}
