//! One history file: its name, its frames and its index.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kumo_chain::{Certificate, ChainState, Checkpoint};
use kumo_log::{SignedHead, codec};
use parking_lot::{Mutex, RwLock};

use super::block::{Block, list_lengths};
use super::log_archives::LogArchives;
use crate::error::StoreError;
use crate::frame::{FrameBuffer, FrameFile, FrameScanner, Scanned};

pub(super) const DIRECTORY: &str = "history";
/// The frame kind whose payload is the [`ChainState`] before a segment's first checkpoint.
pub(super) const STATE_FRAME: u8 = 3;
/// The frame kind whose payload is a [`CertifiedHeader`].
pub(super) const HEADER_FRAME: u8 = 4;
/// The frame kind that follows each header: the audit signatures, then the pack.
pub(super) const BODY_FRAME: u8 = 5;
/// The frame kind whose payload is a [`Block`], in place of many headers and bodies.
pub(super) const BLOCK_FRAME: u8 = 8;

/// A checkpoint, and the certificate that names it if there is one.
pub type CertifiedHeader = (Checkpoint, Option<Certificate>);

/// A confirmed checkpoint with its entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryRecord {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// The encoded pack of its entries.
    pub pack: Bytes,
    /// `None` if a later checkpoint's certificate confirmed this one.
    pub certificate: Option<Certificate>,
    /// The writers' signatures of the entries. Only confirmers keep them.
    pub audit_signatures: Vec<SignedHead>,
}

impl HistoryRecord {
    /// Adds the record's frames and returns its index row.
    pub(super) fn push_frames(&self, frames: &mut FrameBuffer) -> Result<IndexRow, StoreError> {
        let header = codec::encode(&(&self.checkpoint, &self.certificate));
        let offset = frames.push_frame(HEADER_FRAME, &[&header])?;
        let audit_signatures = codec::encode(&self.audit_signatures);
        frames.push_frame(BODY_FRAME, &[&audit_signatures, &self.pack])?;
        Ok(IndexRow::new(&self.checkpoint, offset))
    }
}

/// Locates one record in its segment.
#[derive(Clone, Copy, Debug)]
pub(super) struct IndexRow {
    pub index: u64,
    pub confirmed_length: u64,
    /// The offset of its header, or of its block.
    pub offset: u64,
    is_in_block: bool,
}

impl IndexRow {
    pub fn new(checkpoint: &Checkpoint, offset: u64) -> Self {
        Self {
            index: checkpoint.index,
            confirmed_length: checkpoint.confirmed_length,
            offset,
            is_in_block: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SegmentKind {
    /// Immutable, fetched out of order, without a chain state.
    Backfilled,
    /// Immutable and synced.
    Sealed,
    /// Immutable, mostly in blocks, and only sometimes with a chain state.
    Compacted,
    /// Appended to. Its end may be torn.
    Active,
}

/// What the directory listing says about a segment, so that opening reads no sealed file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SegmentInfo {
    pub kind: SegmentKind,
    /// The checkpoint indexes.
    pub indexes: Range<u64>,
    /// The positions of their entries in the order.
    pub positions: Range<u64>,
    pub byte_count: u64,
}

impl SegmentInfo {
    /// An empty active segment that starts after `chain`.
    pub fn new_active(chain: &ChainState) -> Self {
        Self {
            kind: SegmentKind::Active,
            indexes: chain.checkpoint_count()..chain.checkpoint_count(),
            positions: chain.confirmed_length()..chain.confirmed_length(),
            byte_count: 0,
        }
    }

    pub fn format_path(&self) -> String {
        let Self {
            indexes, positions, ..
        } = self;
        let start = format!("{DIRECTORY}/{:016x}-{:x}", indexes.start, positions.start);
        let end = format!("{:x}-{:x}", indexes.end, positions.end);
        match self.kind {
            SegmentKind::Active => format!("{start}.active"),
            SegmentKind::Sealed => format!("{start}-{end}.sealed"),
            SegmentKind::Backfilled => format!("{start}-{end}.backfilled"),
            SegmentKind::Compacted => format!("{start}-{end}.compacted"),
        }
    }

    pub fn parse_name(name: &str, byte_count: u64) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let numbers = stem.split('-').map(|n| u64::from_str_radix(n, 16).ok());
        let numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
        let (kind, end) = match (extension, &numbers[..]) {
            ("active", [_, _]) => (SegmentKind::Active, &numbers[..]),
            ("sealed", [_, _, _, _]) => (SegmentKind::Sealed, &numbers[2..]),
            ("backfilled", [_, _, _, _]) => (SegmentKind::Backfilled, &numbers[2..]),
            ("compacted", [_, _, _, _]) => (SegmentKind::Compacted, &numbers[2..]),
            _ => return None,
        };
        Some(Self {
            kind,
            indexes: numbers[0]..end[0],
            positions: numbers[1]..end[1],
            byte_count,
        })
    }

    pub fn get_sort_key(&self) -> (u64, SegmentKind, u64) {
        (self.indexes.start, self.kind, self.indexes.end)
    }
}

/// The file and the index of a segment.
#[derive(Debug)]
pub(super) struct OpenSegment {
    pub file: FrameFile,
    pub rows: RwLock<Vec<IndexRow>>,
    /// The block that was read last, and its offset.
    block: Mutex<Option<(u64, Block)>>,
}

impl OpenSegment {
    pub fn new(file: FrameFile, rows: Vec<IndexRow>) -> Arc<Self> {
        let (rows, block) = (RwLock::new(rows), Mutex::default());
        Arc::new(Self { file, rows, block })
    }

    pub fn read_record(&self, row: IndexRow) -> Result<HistoryRecord, StoreError> {
        if !row.is_in_block {
            return read_record(&self.file, row.offset);
        }
        let mut cached = self.block.lock();
        if cached
            .as_ref()
            .is_none_or(|(offset, _)| *offset != row.offset)
        {
            let (_, payload) = self.file.read_frame(row.offset)?;
            *cached = Block::decode(&payload).map(|block| (row.offset, block));
        }
        let record = cached
            .as_mut()
            .and_then(|(_, block)| block.read_record(row.index));
        record
            .cloned()
            .ok_or_else(|| self.file.create_damage_error(row.offset))
    }

    pub fn read_header(&self, row: IndexRow) -> Result<CertifiedHeader, StoreError> {
        match row.is_in_block {
            true => (self.read_record(row)).map(|record| (record.checkpoint, record.certificate)),
            false => Ok(read_header(&self.file, row.offset)?.0),
        }
    }
}

pub(super) fn decode_header(payload: &[u8]) -> Option<CertifiedHeader> {
    codec::decode_within("checkpoint header", payload, codec::MemoryLimit::Unlimited).ok()
}

/// Reads the header at `offset`, and returns it with the offset of its body.
pub(super) fn read_header(
    file: &FrameFile,
    offset: u64,
) -> Result<(CertifiedHeader, u64), StoreError> {
    let (frame, payload) = file.read_frame(offset)?;
    let header = decode_header(&payload).ok_or_else(|| file.create_damage_error(offset))?;
    Ok((header, frame.get_end()))
}

fn read_record(file: &FrameFile, offset: u64) -> Result<HistoryRecord, StoreError> {
    let ((checkpoint, certificate), body_offset) = read_header(file, offset)?;
    let (_, body) = file.read_frame(body_offset)?;
    let (audit_signatures, pack) = codec::decode_prefix("audit signatures", &body)
        .map_err(|_| file.create_damage_error(body_offset))?;
    Ok(HistoryRecord {
        checkpoint,
        pack: body.slice_ref(pack),
        certificate,
        audit_signatures,
    })
}

/// Reads the chain state at the start of a segment, or `None` if it is torn or damaged.
pub(super) fn read_state(
    file: &FrameFile,
    archives: &LogArchives,
) -> Result<Option<ChainState>, StoreError> {
    Ok(read_encoded_state(file)?.and_then(|bytes| archives.decode_state(&bytes)))
}

/// Like [`read_state`], without decoding it.
pub(super) fn read_encoded_state(file: &FrameFile) -> Result<Option<Bytes>, StoreError> {
    let payload = file.read_header(0).and_then(|frame| {
        (frame.kind == STATE_FRAME)
            .then(|| file.read_payload(&frame))
            .transpose()
    });
    match payload {
        Err(StoreError::Damaged { .. }) => Ok(None),
        result => result,
    }
}

/// Lists the intact headers of the checkpoints in `indexes`, skipping over their bodies.
pub(super) fn build_index(
    file: &FrameFile,
    indexes: &Range<u64>,
) -> Result<Vec<IndexRow>, StoreError> {
    let mut rows = Vec::new();
    let mut scanner = FrameScanner::new(file)?;
    while let Some(scanned) = scanner.scan_next()? {
        let Scanned::Frame(frame) = scanned else {
            continue;
        };
        if frame.kind == HEADER_FRAME
            && let Some((checkpoint, _)) = scanner.read_payload(&frame)?.and_then(decode_header)
        {
            rows.push(IndexRow::new(&checkpoint, frame.offset));
        } else if frame.kind == BLOCK_FRAME
            && let Some(lengths) = scanner.read_payload(&frame)?.and_then(list_lengths)
        {
            rows.extend(
                lengths
                    .into_iter()
                    .map(|(index, confirmed_length)| IndexRow {
                        index,
                        confirmed_length,
                        offset: frame.offset,
                        is_in_block: true,
                    }),
            );
        }
    }
    rows.retain(|row| indexes.contains(&row.index));
    Ok(rows)
}
