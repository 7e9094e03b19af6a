//! The WAL's file names and frame payloads.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) const DIRECTORY: &str = "wal";
/// The frame kind whose payload is a [`Write`] followed by the batch's bytes.
pub(super) const WRITE_FRAME: u8 = 1;
/// The frame kind whose payload is a [`Watermark`].
pub(super) const WATERMARK_FRAME: u8 = 2;

/// An offset in a numbered segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WalPosition {
    pub segment: u64,
    pub offset: u64,
}

/// A change of one keyed record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordChange {
    /// The record's key.
    pub key: Bytes,
    /// The new value, or `None` to delete the record.
    pub value: Option<Bytes>,
}

impl RecordChange {
    /// Sets the record `key` to `value`.
    pub fn put(key: &[u8], value: impl Into<Bytes>) -> Self {
        let (key, value) = (Bytes::copy_from_slice(key), Some(value.into()));
        Self { key, value }
    }

    /// Deletes the record `key`.
    pub fn delete(key: &[u8]) -> Self {
        let key = Bytes::copy_from_slice(key);
        Self { key, value: None }
    }
}

/// One atomic write: an optional batch and any number of record changes.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Write {
    /// The history's length at the time of the write. Recovery discards an unsynced write whose
    /// history was lost, so that the two files together recover to a prefix of the changes.
    pub checkpoint_count: u64,
    /// The batch's arrival number, which compaction preserves.
    pub batch_id: Option<u64>,
    /// Present if the batch is a block, which replaces earlier batches.
    pub block: Option<BlockHeader>,
    pub changes: Vec<RecordChange>,
}

impl Write {
    /// Whether later ids cannot overflow, and a block's id is odd: it is the id after a batch's.
    pub fn has_valid_batch_id(&self) -> bool {
        let is_valid = |id: u64| id < 1 << 63 && (id % 2 == 1) == self.block.is_some();
        self.batch_id.is_none_or(is_valid)
    }
}

/// Describes a re-encoding of consecutive batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockHeader {
    /// The id of the first batch that the block replaces.
    pub first_id: u64,
    /// The ids from `first_id` on that it does not replace.
    pub retained_ids: Vec<u64>,
    /// The encoded summary from which the graph restores the block.
    pub summary: Bytes,
}

/// What was durable when the frame was written. It starts each segment and follows each sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Watermark {
    /// A defect before this position is damage; a later one is a torn write.
    pub durable_position: WalPosition,
    pub durable_checkpoint_count: u64,
    /// Compaction may have removed the segments before this one.
    pub first_segment: u64,
    /// The length of the segment before the one that holds this frame.
    pub previous_segment_length: u64,
}

pub(crate) fn format_path(segment: u64) -> String {
    format!("{DIRECTORY}/{segment:016x}.wal")
}

pub(crate) fn parse_name(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".wal")?, 16).ok()
}
