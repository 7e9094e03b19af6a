//! The confirmed history: certified checkpoints and their packs, in segment files.
//!
//! Each segment starts with the chain state before its first checkpoint. Opening therefore replays
//! one segment, pruning removes whole files, and a fast-forward is just a new segment.

mod block;
mod compaction;
mod log_archive;
mod log_archives;
mod reader;
mod rebuild;
mod recovery;
mod segment;

use std::sync::Arc;

use kumo_chain::{ChainState, KnownLogs};
use kumo_log::{Hash, pack};

use crate::blob::{TEMPORARY_SUFFIX, write_frames_atomically};
use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile};
use crate::fs::FileSystem;
use crate::removed_files::RemovedFiles;
use crate::sync_job::{SyncPoint, SyncTarget};
pub use compaction::{CompactionJob, CompactionResult};
pub use reader::HistoryReader;
pub use segment::{CertifiedHeader, HistoryRecord};
use segment::{DIRECTORY, OpenSegment, STATE_FRAME, SegmentInfo, SegmentKind};

/// A segment is at least this many times as large as the chain state that starts it.
const MIN_SEGMENT_TO_STATE_RATIO: u64 = 4;
/// A full segment is sealed when it is next fully synced, which costs no fsync. At this multiple
/// of its limit it is synced and sealed at once.
const FORCED_SEAL_RATIO: u64 = 4;

/// When a segment is full.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SegmentLimits {
    pub byte_count: u64,
    pub checkpoint_count: u64,
}

/// The appending side of the history.
pub(crate) struct History {
    reader: HistoryReader,
    limits: SegmentLimits,
    chain: Option<ChainState>,
    /// The first index of the newest segment whose chain state is durable.
    durable_state_index: u64,
    has_unsynced_records: bool,
    has_unsynced_directory: bool,
    /// Whether a job is writing a segment, possibly under the name of one that pruning would remove.
    is_backfilling: bool,
    is_compacting: bool,
    /// The horizon and the known logs of the last chain that had too few retired logs in memory for an archive.
    archived_state: (u64, KnownLogs),
    /// Whether the chain reads an archive whose logs are still in the active segment's state.
    has_new_archive: bool,
    /// The last hash of the chain state that [`Self::prepare_restart`] wrote, its file and its length.
    prepared_segment: Option<(Hash, FrameFile, u64)>,
}

/// The durable write of one backfilled segment, which any thread may run.
pub struct BackfillJob {
    file_system: Arc<dyn FileSystem>,
    info: SegmentInfo,
    frames: FrameBuffer,
}

/// The result of a [`BackfillJob`].
pub struct BackfillResult(Result<SegmentInfo, StoreError>);

impl BackfillJob {
    /// Writes and syncs the segment.
    pub fn run(self) -> BackfillResult {
        let path = self.info.format_path();
        let result = write_frames_atomically(&*self.file_system, &path, &self.frames);
        BackfillResult(result.map(|()| self.info))
    }
}

impl History {
    pub fn reader(&self) -> &HistoryReader {
        &self.reader
    }

    pub fn chain(&self) -> Option<&ChainState> {
        self.chain.as_ref()
    }

    /// Appends `records` atomically, and returns the chain state after each.
    pub fn append_records(
        &mut self,
        records: &[HistoryRecord],
    ) -> Result<Vec<ChainState>, StoreError> {
        let previous_chain = self.chain.clone().ok_or(StoreError::NoGenesis)?;
        let mut chains: Vec<ChainState> = Vec::with_capacity(records.len());
        for HistoryRecord { checkpoint, .. } in records {
            let next = chains.last().unwrap_or(&previous_chain).apply(checkpoint);
            chains.push(next.map_err(|e| StoreError::new_invalid_checkpoint(checkpoint.index, e))?);
        }
        let Some(chain) = chains.last() else {
            return Ok(chains);
        };
        self.seal_if_full()?;
        let (info, active) = match self.get_active() {
            Some(active) => active,
            None => self.create_segment(&previous_chain)?,
        };
        let mut frames = FrameBuffer::new(info.byte_count);
        let rows = records.iter().map(|record| record.push_frames(&mut frames));
        let rows: Vec<_> = rows.collect::<Result<_, _>>()?;
        let byte_count = active.file.append(&frames)?;
        active.rows.write().extend(rows);

        let mut catalog = self.reader.catalog.lock();
        let info = catalog.segments.last_mut().expect("active segment");
        info.indexes.end = chain.checkpoint_count();
        info.positions.end = chain.confirmed_length();
        info.byte_count = byte_count;
        catalog.checkpoint_count = chain.checkpoint_count();
        self.chain = Some(chain.clone());
        self.has_unsynced_records = true;
        Ok(chains)
    }

    /// Writes the segment of [`Self::restart_at`] under a temporary name, which the next open removes.
    pub fn prepare_restart(&mut self, chain: &ChainState) -> Result<(), StoreError> {
        if (self.prepared_segment.as_ref()).is_none_or(|(hash, ..)| *hash != chain.last_hash()) {
            self.prepared_segment = None;
            let (file, byte_count) =
                self.write_state(&format!("{DIRECTORY}/next{TEMPORARY_SUFFIX}"), chain)?;
            self.prepared_segment = Some((chain.last_hash(), file, byte_count));
        }
        Ok(())
    }

    /// Continues the history after `chain`, which is the genesis state or a later snapshot's.
    pub fn restart_at(&mut self, chain: ChainState) -> Result<(), StoreError> {
        self.seal_active()?;
        self.create_segment(&chain)?;
        self.reader.catalog.lock().checkpoint_count = chain.checkpoint_count();
        self.chain = Some(chain);
        Ok(())
    }

    /// Replaces the chain by an equal one that has fewer retired logs. The next segment starts with it.
    pub fn set_smaller_chain(&mut self, chain: ChainState) {
        self.chain = Some(chain);
    }

    /// Durably replaces the chain by an equal one that knows more logs.
    pub fn store_larger_chain(&mut self, chain: ChainState) -> Result<(), StoreError> {
        self.prepared_segment = None;
        self.restart_at(chain)?;
        let file = self
            .get_active()
            .map(|(_, active)| SyncTarget::File(active.file.clone()));
        (file.into_iter().chain([SyncTarget::Directory(DIRECTORY)]))
            .try_for_each(|target| target.sync(&*self.reader.file_system))
            .map_err(StoreError::into_stopped)
    }

    /// Verifies consecutive `records` that end where a stored checkpoint begins.
    pub fn begin_backfill(&mut self, records: &[HistoryRecord]) -> Result<BackfillJob, StoreError> {
        self.begin_backfill_with_hash(records, None)
    }

    /// `last_hash` authenticates the last of `records` if the next checkpoint is not stored.
    pub fn begin_backfill_with_hash(
        &mut self,
        records: &[HistoryRecord],
        last_hash: Option<Hash>,
    ) -> Result<BackfillJob, StoreError> {
        assert!(!self.is_backfilling, "two backfills are outstanding");
        let (Some(first), Some(last)) = (records.first(), records.last()) else {
            return Err(StoreError::new_invalid_checkpoint(
                0,
                "the backfill is empty",
            ));
        };
        self.reader
            .probe_damage(last.checkpoint.index.saturating_add(1));
        self.verify_backfill(records, last_hash)?;
        let slices = pack::decode(&first.pack)
            .map_err(|error| StoreError::new_invalid_checkpoint(first.checkpoint.index, error))?;
        let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
        let mut frames = FrameBuffer::new(0);
        for record in records {
            record.push_frames(&mut frames)?;
        }
        let first_position = first.checkpoint.confirmed_length - entry_count as u64;
        let info = SegmentInfo {
            kind: SegmentKind::Backfilled,
            indexes: first.checkpoint.index..last.checkpoint.index + 1,
            positions: first_position..last.checkpoint.confirmed_length,
            byte_count: frames.get_end(),
        };
        // The active segment must stay the last one in the catalog.
        let active = self.get_active();
        if active.is_some_and(|(active, _)| info.indexes.end > active.indexes.start) {
            self.seal_active()?;
        }
        self.is_backfilling = true;
        Ok(BackfillJob {
            file_system: self.reader.file_system.clone(),
            info,
            frames,
        })
    }

    /// Whether a [`BackfillJob`] is outstanding.
    pub fn is_backfilling(&self) -> bool {
        self.is_backfilling
    }

    pub fn finish_backfill(&mut self, result: BackfillResult) -> Result<(), StoreError> {
        self.is_backfilling = false;
        let info = result.0?;
        let path = info.format_path();

        let catalog = &mut *self.reader.catalog.lock();
        catalog.cache.retain(|(other, _)| *other != path);
        if info.indexes.end >= catalog.first_visible_index {
            catalog.first_visible_index = catalog.first_visible_index.min(info.indexes.start);
        }
        let damaged_indexes = &mut catalog.damaged_indexes;
        damaged_indexes.retain(|index| !info.indexes.contains(index));
        let segments = &mut catalog.segments;
        match segments.binary_search_by_key(&info.get_sort_key(), SegmentInfo::get_sort_key) {
            Ok(segment_index) => segments[segment_index] = info,
            Err(segment_index) => segments.insert(segment_index, info),
        }
        Ok(())
    }

    /// Removes the segments that hold only checkpoints before `first_index`. The newest segment
    /// whose chain state is durable stays, with everything after it.
    pub fn prune(&mut self, first_index: u64) -> Result<RemovedFiles, StoreError> {
        let mut catalog = self.reader.catalog.lock();
        let limit = if self.is_backfilling || self.is_compacting {
            0
        } else {
            first_index.min(self.durable_state_index)
        };
        let is_obsolete =
            |info: &mut SegmentInfo| info.indexes.end <= limit && info.indexes.start < limit;
        let obsolete: Vec<_> = catalog.segments.extract_if(.., is_obsolete).collect();
        let paths: Vec<_> = obsolete.iter().map(SegmentInfo::format_path).collect();
        catalog.cache.retain(|(path, _)| !paths.contains(path));
        let first_stored = catalog.segments.first().map_or(0, |i| i.indexes.start);
        catalog.damaged_indexes.retain(|i| *i >= first_stored);
        drop(catalog);
        RemovedFiles::remove_paths(&*self.reader.file_system, paths)
    }

    /// Makes the next open end the chain before checkpoint `index`, as if its header were damaged.
    pub fn invalidate_from(&mut self, index: u64) -> Result<(), StoreError> {
        let file_system = &*self.reader.file_system;
        let segments = self.reader.catalog.lock().segments.clone();
        for info in segments.iter().rev() {
            let path = info.format_path();
            if info.indexes.start > index
                || (info.kind == SegmentKind::Compacted && info.indexes.end > index)
            {
                let renaming = file_system.rename_file(&path, &format!("{path}.damaged"));
                renaming.context("rename", &path)?;
            } else if info.indexes.contains(&index) {
                let file = FrameFile::open(file_system, &path)?;
                for row in segment::build_index(&file, &(index..index + 1))? {
                    file.invalidate_frame(row.offset)?;
                }
            }
        }
        SyncTarget::Directory(DIRECTORY).sync(file_system)
    }

    /// Adds the unsynced files to `targets`, and their extent to `point`.
    pub fn begin_sync(&mut self, targets: &mut Vec<SyncTarget>, point: &mut SyncPoint) {
        if std::mem::take(&mut self.has_unsynced_records)
            && let Some((_, active)) = self.get_active()
        {
            targets.push(SyncTarget::File(active.file.clone()));
        }
        if std::mem::take(&mut self.has_unsynced_directory) {
            targets.push(SyncTarget::Directory(DIRECTORY));
        }
        let active = self.get_active();
        point.state_index = active.map_or(self.durable_state_index, |(info, _)| info.indexes.start);
        if let Some(chain) = &self.chain {
            point.checkpoint_count = chain.checkpoint_count();
        }
    }

    /// Syncs the active file on this thread, also if a job has taken its changes.
    pub fn sync_files(&self) -> Result<(), StoreError> {
        (self.get_active().iter()).try_for_each(|(_, active)| active.file.sync())?;
        SyncTarget::Directory(DIRECTORY).sync(&*self.reader.file_system)
    }

    pub fn finish_sync(&mut self, point: &SyncPoint) {
        self.durable_state_index = point.state_index;
        self.reader.catalog.lock().durable_checkpoint_count = point.checkpoint_count;
    }

    fn verify_backfill(
        &self,
        records: &[HistoryRecord],
        last_hash: Option<Hash>,
    ) -> Result<(), StoreError> {
        let chain = self.chain.as_ref().ok_or(StoreError::NoGenesis)?;
        let last_index = records.last().map_or(0, |record| record.checkpoint.index);
        let end = last_index.saturating_add(1);
        let mut expected_hash = if end == chain.checkpoint_count() {
            chain.last_hash()
        } else {
            (self.reader.read_parent_hash(end)).or_else(|error| last_hash.ok_or(error))?
        };
        for record in records.iter().rev() {
            let checkpoint = &record.checkpoint;
            let fail = |reason| StoreError::new_invalid_checkpoint(checkpoint.index, reason);
            if checkpoint.compute_hash() != expected_hash {
                return Err(fail("its hash is not the next checkpoint's parent"));
            }
            if pack::compute_hash(&record.pack).ok() != Some(checkpoint.pack_hash) {
                return Err(fail("its pack does not match pack_hash"));
            }
            expected_hash = checkpoint.parent;
        }
        Ok(())
    }

    fn get_active(&self) -> Option<(SegmentInfo, Arc<OpenSegment>)> {
        let catalog = self.reader.catalog.lock();
        Some((catalog.segments.last()?.clone(), catalog.active.clone()?))
    }

    fn seal_if_full(&mut self) -> Result<(), StoreError> {
        let Some((info, active)) = self.get_active() else {
            return Ok(());
        };
        let state_bytes = active.rows.read().first().map(|row| row.offset);
        let fill_ratio = u64::max(
            info.byte_count / self.limits.byte_count,
            (info.indexes.end - info.indexes.start) / self.limits.checkpoint_count,
        );
        let is_durable = self.reader.durable_checkpoint_count() == info.indexes.end;
        let is_full = state_bytes
            .is_some_and(|bytes| info.byte_count >= bytes * MIN_SEGMENT_TO_STATE_RATIO)
            && fill_ratio >= if is_durable { 1 } else { FORCED_SEAL_RATIO };
        // A node forgets logs only with their segment, so a segment that grows with the state would make the state grow.
        let has_ended_generation = (self.chain.as_ref()).is_some_and(|chain| {
            chain.logs_known_from() > 0 && chain.generation_start() > info.indexes.start
        });
        let has_archived_logs = self.has_new_archive && !self.is_archive_due();
        if is_full || ((has_ended_generation || has_archived_logs) && is_durable) {
            self.seal_active()?;
        }
        Ok(())
    }

    /// Writes the active segment again from its open handle, if its file was deleted.
    pub fn restore_active_file(&mut self) -> Result<(), StoreError> {
        let Some((info, active)) = self.get_active() else {
            return Ok(());
        };
        let (file_system, path) = (&*self.reader.file_system, info.format_path());
        if !FrameFile::open(file_system, &path).is_err_and(|error| error.is_not_found()) {
            return Ok(());
        }
        tracing::warn!("{path} was deleted; writing it again");
        (file_system.create_directory(DIRECTORY)).context("create", DIRECTORY)?;
        let copy = FrameFile::create(file_system, &format!("{path}{TEMPORARY_SUFFIX}"))?;
        active.file.copy_to(&copy, info.byte_count)?;
        copy.sync()?;
        (file_system.rename_file(copy.get_path(), &path)).context("rename", copy.get_path())?;
        // From here on, an append to the deleted file would be lost unnoticed.
        let file = FrameFile::open(file_system, &path).map_err(StoreError::into_stopped)?;
        let rows = active.rows.read().clone();
        self.reader.catalog.lock().active = Some(OpenSegment::new(file, rows));
        (SyncTarget::Directory(DIRECTORY).sync(file_system)).map_err(StoreError::into_stopped)
    }

    /// Makes the active segment durable and immutable.
    fn seal_active(&mut self) -> Result<(), StoreError> {
        self.restore_active_file()?;
        let Some((mut info, active)) = self.get_active() else {
            return Ok(());
        };
        let file_system = &*self.reader.file_system;
        let is_empty = info.indexes.is_empty();
        if self.reader.durable_checkpoint_count() < info.indexes.end || is_empty {
            let file = SyncTarget::File(active.file.clone());
            for target in [file, SyncTarget::Directory(DIRECTORY)] {
                target.sync(file_system).map_err(StoreError::into_stopped)?;
            }
        }
        let active_path = info.format_path();
        info.kind = SegmentKind::Sealed;
        let renaming = file_system.rename_file(&active_path, &info.format_path());
        renaming.context("rename", &active_path)?;
        let mut catalog = self.reader.catalog.lock();
        catalog.active = None;
        catalog.cache_segment(info.format_path(), active);
        catalog.segments.pop();
        catalog
            .segments
            .retain(|other| other.get_sort_key() != info.get_sort_key());
        catalog.segments.push(info);
        catalog.segments.sort_by_key(SegmentInfo::get_sort_key);
        drop(catalog);
        // The next segment may reuse the name of an empty one, and must not replace it on disk.
        if is_empty {
            let directory = SyncTarget::Directory(DIRECTORY);
            directory
                .sync(file_system)
                .map_err(StoreError::into_stopped)?;
        }
        Ok(())
    }

    /// Creates a file that starts with `chain`. Returns it and its length.
    fn write_state(&self, path: &str, chain: &ChainState) -> Result<(FrameFile, u64), StoreError> {
        let file = FrameFile::create(&*self.reader.file_system, path)?;
        let mut frames = FrameBuffer::new(0);
        frames.push_frame(STATE_FRAME, &[&log_archives::encode_state(chain)])?;
        let byte_count = file.append(&frames)?;
        Ok((file, byte_count))
    }

    fn create_segment(
        &mut self,
        chain: &ChainState,
    ) -> Result<(SegmentInfo, Arc<OpenSegment>), StoreError> {
        let mut info = SegmentInfo::new_active(chain);
        let path = info.format_path();
        let prepared = (self.prepared_segment).take_if(|(hash, ..)| *hash == chain.last_hash());
        let (file, byte_count) = match prepared {
            Some((_, file, byte_count)) => (
                file.rename_to(&*self.reader.file_system, &path)?,
                byte_count,
            ),
            None => self.write_state(&path, chain)?,
        };
        info.byte_count = byte_count;
        let active = OpenSegment::new(file, Vec::new());
        let mut catalog = self.reader.catalog.lock();
        catalog.segments.push(info.clone());
        catalog.active = Some(Arc::clone(&active));
        self.has_unsynced_records = true;
        self.has_unsynced_directory = true;
        self.has_new_archive = false;
        Ok((info, active))
    }
}
