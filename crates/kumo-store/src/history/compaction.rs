//! Replaces consecutive old segments of small checkpoints by one segment of [blocks](super::block).
//!
//! The new file is durable before its sources are removed. See `journal/storage/history-compaction.md`.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, KnownLogs};
use kumo_log::{Slice, pack};

use super::block::encode_block;
use super::log_archives::{NewArchive, write_archive};
use super::segment::{self, BLOCK_FRAME, STATE_FRAME, SegmentInfo, SegmentKind};
use super::{History, HistoryReader, HistoryRecord};
use crate::blob::write_frames_atomically;
use crate::error::StoreError;
use crate::frame::{FrameBuffer, FrameFile};
use crate::removed_files::RemovedFiles;

/// A segment whose checkpoints have this many entries on average is left as it is.
const LARGE_CHECKPOINT_ENTRIES: u64 = 256;
/// A compaction waits for this many entries per checkpoint of a full segment. Each log costs a block about 165 bytes.
const ENTRIES_PER_SEGMENT_CHECKPOINT: u64 = 8;
/// The most entries in a block, and the most bytes of its entries and headers. A read decodes a whole block.
const MAX_BLOCK_ENTRIES: usize = 65_536;
const MAX_BLOCK_BYTES: usize = 12 << 20;
/// A certificate is kept after this many bytes of packs and headers, since a subscriber commits only at one.
const CERTIFICATE_INTERVAL_BYTES: usize = 128 << 10;
/// A chain state is kept once the segments since the previous one are this many times as large.
const HISTORY_TO_STATE_RATIO: u64 = 8;

/// Writes one compacted segment or one archive of retired logs, on any thread.
#[must_use = "pass the job's result to Storage::finish_history_compaction"]
pub struct CompactionJob(Task);

enum Task {
    Segments(SegmentCompaction),
    RetiredLogs {
        reader: HistoryReader,
        chain: Box<ChainState>,
        min_log_count: u64,
    },
}

struct SegmentCompaction {
    reader: HistoryReader,
    sources: Vec<SegmentInfo>,
}

/// The result of a [`CompactionJob`].
pub struct CompactionResult(Result<Output, StoreError>);

enum Output {
    Segment {
        info: SegmentInfo,
        sources: Vec<SegmentInfo>,
    },
    Archive(NewArchive),
    /// The chain with this horizon and these known logs has too few logs to archive.
    NoArchive((u64, KnownLogs)),
}

impl CompactionJob {
    /// Reads the sources, and durably writes their replacement.
    pub fn run(self) -> CompactionResult {
        CompactionResult(match self.0 {
            Task::Segments(task) => task.write_segment().map(|info| Output::Segment {
                info,
                sources: task.sources,
            }),
            Task::RetiredLogs {
                reader,
                chain,
                min_log_count,
            } => {
                let no_archive = Output::NoArchive((chain.horizon(), chain.known_logs()));
                write_archive(&reader, &chain, min_log_count)
                    .map(|archive| archive.map_or(no_archive, Output::Archive))
            }
        })
    }
}

impl SegmentCompaction {
    fn write_segment(&self) -> Result<SegmentInfo, StoreError> {
        let (first, last) = (&self.sources[0], &self.sources[self.sources.len() - 1]);
        let (mut frames, mut builder) = (FrameBuffer::new(0), BlockBuilder::default());
        let state = segment::read_encoded_state(&self.open_file(first)?)?;
        let max_state_bytes = self.count_bytes_since_state() / HISTORY_TO_STATE_RATIO;
        if let Some(state) = state.filter(|state| state.len() as u64 <= max_state_bytes) {
            frames.push_frame(STATE_FRAME, &[&state])?;
        }
        for index in first.indexes.start..last.indexes.end {
            builder.push_record(self.reader.read_record(index)?, &mut frames)?;
        }
        builder.write_block(&mut frames)?;
        let info = SegmentInfo {
            kind: SegmentKind::Compacted,
            indexes: first.indexes.start..last.indexes.end,
            positions: first.positions.start..last.positions.end,
            byte_count: frames.get_end(),
        };
        write_frames_atomically(&*self.reader.file_system, &info.format_path(), &frames)?;
        Ok(info)
    }

    /// The size of the segments that lead from the nearest chain state to the sources, or `u64::MAX` without one.
    fn count_bytes_since_state(&self) -> u64 {
        let (mut start, mut byte_count) = (self.sources[0].indexes.start, 0);
        let mut segments = self.reader.catalog.lock().segments.clone();
        segments.retain(|info| info.indexes.start < start);
        while let Some(info) = segments.pop_if(|info| info.indexes.end >= start) {
            (start, byte_count) = (info.indexes.start, byte_count + info.byte_count);
            if matches!(
                self.open_file(&info)
                    .and_then(|file| segment::read_encoded_state(&file)),
                Ok(Some(_))
            ) {
                return byte_count;
            }
        }
        u64::MAX
    }

    fn open_file(&self, info: &SegmentInfo) -> Result<FrameFile, StoreError> {
        FrameFile::open(&*self.reader.file_system, &info.format_path())
    }
}

/// The records of the next block.
#[derive(Default)]
struct BlockBuilder {
    records: Vec<HistoryRecord>,
    slices: Vec<Vec<Slice>>,
    entry_count: usize,
    byte_count: usize,
}

impl BlockBuilder {
    /// Adds `record`, after writing the earlier ones to `frames` if it does not fit into their block.
    fn push_record(
        &mut self,
        record: HistoryRecord,
        frames: &mut FrameBuffer,
    ) -> Result<(), StoreError> {
        let slices = pack::decode(&record.pack)?;
        let entry_count: usize = slices.iter().map(|slice| slice.entries.len()).sum();
        let entry_bytes: usize = slices.iter().map(|slice| slice.entries.byte_count()).sum();
        let byte_count = entry_bytes + record.checkpoint.estimate_memory_bytes();
        if self.entry_count + entry_count > MAX_BLOCK_ENTRIES
            || self.byte_count + byte_count > MAX_BLOCK_BYTES
        {
            std::mem::take(self).write_block(frames)?;
        }
        self.entry_count += entry_count;
        self.byte_count += byte_count;
        self.records.push(record);
        self.slices.push(slices);
        Ok(())
    }

    /// Records that no block can restore keep their own frames. So does a single one, which may be large.
    fn write_block(mut self, frames: &mut FrameBuffer) -> Result<(), StoreError> {
        drop_redundant_signatures(&mut self.records);
        if self.records.len() > 1
            && let Some(block) = encode_block(&self.records, &self.slices)
        {
            return frames.push_frame(BLOCK_FRAME, &[&block]).map(drop);
        }
        (self.records.iter()).try_for_each(|record| record.push_frames(frames).map(drop))
    }
}

/// Drops most of the signatures that a later one implies through a hash chain. Each log keeps its last one. The last
/// certificate stays, and so does that of each checkpoint that may end an epoch.
fn drop_redundant_signatures(records: &mut [HistoryRecord]) {
    let (mut signed_logs, mut uncertified_bytes) = (BTreeSet::new(), CERTIFICATE_INTERVAL_BYTES);
    for record in records.iter_mut().rev() {
        (record.audit_signatures).retain(|signed| signed_logs.insert(signed.head.log));
        if uncertified_bytes < CERTIFICATE_INTERVAL_BYTES && !record.checkpoint.has_effects() {
            record.certificate = None;
        } else if record.certificate.is_some() {
            uncertified_bytes = 0;
        }
        uncertified_bytes += record.pack.len() + record.checkpoint.estimate_memory_bytes();
    }
}

impl History {
    /// Returns a job for newly retired logs or the oldest segments that are due, unless one is outstanding.
    pub fn begin_compaction(&mut self) -> Option<CompactionJob> {
        if self.is_compacting {
            return None;
        }
        let task = self
            .select_archive_task()
            .or_else(|| self.select_segment_task())?;
        self.is_compacting = true;
        Some(CompactionJob(task))
    }

    fn select_archive_task(&self) -> Option<Task> {
        let chain = self.chain.as_ref()?;
        self.is_archive_due().then(|| Task::RetiredLogs {
            reader: self.reader.clone(),
            chain: Box::new(chain.clone()),
            min_log_count: self.limits.checkpoint_count,
        })
    }

    fn select_segment_task(&self) -> Option<Task> {
        let catalog = self.reader.catalog.lock();
        // The newest durable chain state stays, and so does the one before it, in case of damage.
        let is_old = |info: &&SegmentInfo| {
            !info.indexes.is_empty() && info.indexes.start < self.durable_state_index
        };
        let segments = Vec::from_iter(catalog.segments.iter().filter(is_old).cloned());
        let is_intact = |info: &SegmentInfo| {
            catalog
                .damaged_indexes
                .range(info.indexes.clone())
                .next()
                .is_none()
        };
        let min_entry_count = self
            .limits
            .checkpoint_count
            .saturating_mul(ENTRIES_PER_SEGMENT_CHECKPOINT);
        let sources = select_sources(&segments, min_entry_count, is_intact)?;
        Some(Task::Segments(SegmentCompaction {
            reader: self.reader.clone(),
            sources: segments[sources].to_vec(),
        }))
    }

    /// Replaces the sources of a job by its output, and removes their files.
    pub fn finish_compaction(
        &mut self,
        compaction: CompactionResult,
    ) -> Result<RemovedFiles, StoreError> {
        self.is_compacting = false;
        match compaction.0? {
            Output::Segment { info, sources } => return self.replace_segments(&sources, info),
            Output::Archive(archive) => self.add_archive(archive),
            Output::NoArchive(state) => self.archived_state = state,
        }
        Ok(RemovedFiles::default())
    }

    fn replace_segments(
        &mut self,
        sources: &[SegmentInfo],
        output: SegmentInfo,
    ) -> Result<RemovedFiles, StoreError> {
        let mut catalog = self.reader.catalog.lock();
        catalog.segments.push(output);
        catalog.segments.sort_by_key(SegmentInfo::get_sort_key);
        let paths: Vec<_> = sources.iter().map(SegmentInfo::format_path).collect();
        catalog.segments.retain(|info| !sources.contains(info));
        catalog.cache.retain(|(path, _)| !paths.contains(path));
        catalog.compaction_count += 1;
        drop(catalog);
        RemovedFiles::remove_paths(&*self.reader.file_system, paths)
    }
}

/// Returns the indexes of the first run of adjacent `segments` that is worth compacting. It has `min_entry_count`
/// entries, or cannot grow. The last of `segments` is never a source.
fn select_sources(
    segments: &[SegmentInfo],
    min_entry_count: u64,
    is_intact: impl Fn(&SegmentInfo) -> bool,
) -> Option<std::ops::Range<usize>> {
    let (mut start, mut covered_end, mut follows_gap) = (0, 0, false);
    for (index, pair) in segments.windows(2).enumerate() {
        let (info, next) = (&pair[0], &pair[1]);
        if info.indexes.start > covered_end {
            (start, follows_gap) = (index, true);
        }
        let entry_count = info.positions.end.saturating_sub(info.positions.start);
        let is_source = matches!(info.kind, SegmentKind::Sealed | SegmentKind::Backfilled)
            && entry_count / LARGE_CHECKPOINT_ENTRIES
                < info.indexes.end.saturating_sub(info.indexes.start)
            && covered_end <= info.indexes.start
            && info.indexes.end <= next.indexes.start
            && is_intact(info);
        covered_end = covered_end.max(info.indexes.end);
        if is_source {
            if info
                .positions
                .end
                .saturating_sub(segments[start].positions.start)
                >= min_entry_count
            {
                return Some(start..index + 1);
            }
        } else if start < index && !follows_gap {
            return Some(start..index);
        } else {
            (start, follows_gap) = (index + 1, false);
        }
    }
    None
}
