//! The mirror: a second copy of this node's unconfirmed runs, and of the records that no peer can supply.
//!
//! Its frames follow the slots of the synced end in one file, so one fsync covers both. They are written only after
//! the WAL's fsync, so the mirror never has a write whose dependencies were not durable. See `journal/storage/mirror.md`.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use kumo_log::batch::{self, Batch, split_runs};
use kumo_log::{EntryId, LogId, Run, codec};
use kumo_order::TailSnapshot;

use crate::error::{IoContext, StoreError};
use crate::frame::{FrameBuffer, FrameFile, FrameScanner, HEADER_LENGTH, SECTOR_LENGTH, Scanned};
use crate::wal::{RecordChange, WalPosition};

/// The frame kind whose payload is a WAL position and record changes, followed by a batch's bytes or by nothing.
const MIRROR_FRAME: u8 = 7;
/// The offset of the first frame. The slots have a sector to themselves.
pub(crate) const MIRROR_START: u64 = SECTOR_LENGTH;
/// The most records that one frame copies to or from the mirror.
pub(crate) const MAX_FRAME_RECORDS: usize = 8192;

/// A replacement writes the runs that it has loaded once their entries have this many bytes.
const MAX_LOADED_BYTES: usize = 4 << 20;

/// The content of one frame.
#[derive(Debug)]
pub(crate) struct MirrorWrite {
    /// The end of the WAL after `changes`. A record that the WAL has from this position on is newer.
    pub wal_end: WalPosition,
    pub changes: Vec<RecordChange>,
    pub batch: Bytes,
}

/// All that the mirror must hold at one sync.
pub(crate) struct MirrorContent {
    pub wal_end: WalPosition,
    pub records: Vec<RecordChange>,
    /// Has the runs of `first_ids`, which the sync job loads a few at a time.
    pub tail: TailSnapshot,
    /// The first unconfirmed entry of each mirrored log.
    pub first_ids: Vec<EntryId>,
    /// The runs that follow a lost entry.
    pub detached_runs: Vec<Run>,
}

/// What a sync job does to the mirror.
#[derive(Debug, Default)]
pub(crate) struct MirrorUpdate {
    /// Replaces the file. It includes `writes`.
    pub replacement: Option<Box<MirrorContent>>,
    /// Appended, unless the replacement succeeds.
    pub writes: Vec<MirrorWrite>,
    /// Whether the file lacks nothing but `writes`.
    pub is_complete: bool,
    /// The part of the file's reservation that was made for `writes`.
    pub reserved_bytes: u64,
}

/// The result of a [`MirrorUpdate`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct MirrorOutcome {
    /// The file offset after the last frame, unless the mirror lacks a write.
    pub end: Option<u64>,
    pub is_replacement_refused: bool,
    /// The size of the file of the last attempted replacement.
    pub replacement_bytes: u64,
}

impl std::fmt::Debug for MirrorContent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("MirrorContent");
        fields
            .field("wal_end", &self.wal_end)
            .finish_non_exhaustive()
    }
}

impl MirrorContent {
    /// Passes the consecutive frames of the content to `visit`, and returns the offset after them.
    pub fn encode_frames(self, mut visit: impl FnMut(&FrameBuffer)) -> Result<u64, StoreError> {
        let mut end = MIRROR_START;
        let mut encode = |changes: &[RecordChange], batch: Bytes| {
            let write = MirrorWrite {
                wal_end: self.wal_end,
                changes: changes.to_vec(),
                batch,
            };
            let frames = encode_writes(end, &[write])?;
            visit(&frames);
            end = frames.get_end();
            Ok::<_, StoreError>(())
        };
        for records in self.records.chunks(MAX_FRAME_RECORDS) {
            encode(records, Bytes::new())?;
        }
        let mut encode_runs = |runs: Vec<Run>| {
            split_runs(&runs).try_for_each(|runs| encode(&[], Batch::encode(runs).into_parts().0))
        };
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        for mut id in self.first_ids {
            // The replacement then counts as refused, since the present mirror may have the only copy.
            while let Some(run) = (self.tail.load_run(id))
                .map_err(|error| io::Error::other(error.to_string()))
                .context("read", "the runs to mirror")?
            {
                id.index = run.slice.end();
                byte_count += run.slice.entries.byte_count();
                runs.push(run);
                if byte_count >= MAX_LOADED_BYTES {
                    encode_runs(std::mem::take(&mut runs))?;
                    byte_count = 0;
                }
            }
        }
        runs.extend(self.detached_runs);
        encode_runs(runs)?;
        Ok(end)
    }
}

/// The greatest length of the frame of a write with `changes` and `batch`, at any WAL position.
pub(crate) fn compute_max_frame_length(changes: &[RecordChange], batch: &[u8]) -> u64 {
    let wal_end = WalPosition {
        segment: u64::MAX,
        offset: u64::MAX,
    };
    (HEADER_LENGTH + codec::encode(&(wal_end, changes)).len() + batch.len()) as u64
}

/// Encodes `writes` as frames from the file offset `offset` on.
pub(crate) fn encode_writes(
    offset: u64,
    writes: &[MirrorWrite],
) -> Result<FrameBuffer, StoreError> {
    let mut frames = FrameBuffer::new(offset);
    for write in writes {
        let header = codec::encode(&(write.wal_end, &write.changes));
        frames.push_frame(MIRROR_FRAME, &[&header, &write.batch])?;
    }
    Ok(frames)
}

/// Reads the batch of the frame at `offset`.
pub(crate) fn read_batch(file: &FrameFile, offset: u64) -> Result<Bytes, StoreError> {
    let (_, payload) = file.read_frame(offset)?;
    let (_, batch) = decode_payload(&payload).ok_or_else(|| file.create_damage_error(offset))?;
    Ok(payload.slice_ref(batch))
}

type FrameHeader = (WalPosition, Vec<RecordChange>);

fn decode_payload(payload: &[u8]) -> Option<(FrameHeader, &[u8])> {
    codec::decode_prefix_within("mirror write", payload, codec::MemoryLimit::Unlimited).ok()
}

/// One run in the mirror.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MirroredRun {
    pub log: LogId,
    pub start: u64,
    pub end: u64,
    pub frame_offset: u64,
}

/// The intact frames of the mirror, without their entries.
#[derive(Debug, Default)]
pub(crate) struct MirrorScan {
    /// In the order of their frames.
    pub runs: Vec<MirroredRun>,
    /// The last change of each record, with its [`MirrorWrite::wal_end`].
    pub records: BTreeMap<Bytes, (WalPosition, Option<Bytes>)>,
    /// The offset after the last intact frame.
    pub end: u64,
    /// The offset after the last frame that no invalid bytes precede.
    pub consecutive_end: u64,
    /// Whether bytes before `end` are invalid, or any sector is unreadable.
    pub is_damaged: bool,
}

impl MirrorScan {
    pub fn read(file: &FrameFile) -> Result<Self, StoreError> {
        let mut scan = Self {
            end: MIRROR_START,
            consecutive_end: MIRROR_START,
            ..Self::default()
        };
        let mut scanner = FrameScanner::new(file)?.with_offset(MIRROR_START);
        while let Some(scanned) = scanner.scan_next()? {
            if let Scanned::Frame(header) = scanned
                && header.kind == MIRROR_FRAME
                && let Some(payload) = scanner.read_payload(&header)?
                && scan.add_frame(header.offset, payload).is_some()
            {
                scan.is_damaged |= header.offset != scan.end;
                scan.end = header.get_end();
                if !scan.is_damaged {
                    scan.consecutive_end = scan.end;
                }
            }
        }
        scan.is_damaged |= scanner.get_unreadable_end().is_some();
        Ok(scan)
    }

    /// Returns `None`, and changes nothing, if `payload` is invalid.
    fn add_frame(&mut self, frame_offset: u64, payload: &[u8]) -> Option<()> {
        let ((wal_end, changes), batch) = decode_payload(payload)?;
        if !batch.is_empty() {
            let directory = batch::read_directory(batch).ok()?;
            self.runs.extend(directory.iter().map(|run| MirroredRun {
                log: run.log,
                start: run.start,
                end: run.end,
                frame_offset,
            }));
        }
        for RecordChange { key, value } in changes {
            self.records.insert(key, (wal_end, value));
        }
        Some(())
    }
}
