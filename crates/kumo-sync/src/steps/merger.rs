//! Merges consecutive differences into the pieces of a step.

use std::{
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};

use kumo_compress::Change;
use kumo_log::DecodeError;
use kumo_store::{FileSystem, StoreError, view_store::count_common_prefix};

use super::{ChangeList, DifferenceInfo, difference::DifferenceCursor, is_prefix_useful};

/// A piece ends at this many bytes of new values, and [`ROW_OVERHEAD_BYTES`] per row. A modeled one then has about 4 kB,
/// which is all that an outage or a restart loses.
const PIECE_BYTES: usize = 32 << 10;
const ROW_OVERHEAD_BYTES: usize = 8;
/// A piece also ends at this many bytes of keys, new values and base values.
const MAX_PIECE_CONTENT_BYTES: usize = 1 << 20;

/// Yields the changed rows of a step by ascending key.
pub struct StepMerger {
    last_start_count: u64,
    cursors: BinaryHeap<Box<DifferenceCursor>>,
    /// The blocks after the first of each difference.
    block_count: usize,
    /// The key of the last row of any difference.
    key: Vec<u8>,
}

impl StepMerger {
    /// Opens the `differences` of a step that starts at `last_start_count` at the latest. Also returns the view metadata at its end.
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        differences: &[DifferenceInfo],
        last_start_count: u64,
    ) -> Result<(Self, Vec<u8>), StoreError> {
        let (mut cursors, mut view_metadata) = (BinaryHeap::new(), None);
        for &info in differences {
            let (header, mut cursor) = DifferenceCursor::open(file_system, info)?;
            let previous = view_metadata.replace(header.end_metadata);
            if previous.is_some_and(|metadata| metadata != header.start_metadata) {
                return Err(DecodeError::Invalid("start of a difference").into());
            }
            if cursor.advance()? {
                cursors.push(Box::new(cursor));
            }
        }
        let merger = Self {
            last_start_count,
            block_count: cursors
                .iter()
                .map(|cursor| cursor.count_unread_blocks())
                .sum(),
            cursors,
            key: Vec::new(),
        };
        Ok((merger, view_metadata.unwrap_or_default()))
    }

    /// The share of the differences that it has read, in units of 1/256.
    pub fn measure_progress(&self) -> u8 {
        let unread_count: usize = self
            .cursors
            .iter()
            .map(|cursor| cursor.count_unread_blocks())
            .sum();
        ((self.block_count - unread_count) * 256 / (self.block_count + 1)) as u8
    }

    /// Replaces `changes` by the rows of the next piece, each with its first base and its last value.
    ///
    /// The receiver's value of a row is unknown if the row changes within the step's start counts. It is then sent even if
    /// it ends as it began.
    pub fn merge_piece(&mut self, changes: &mut ChangeList) -> Result<(), StoreError> {
        changes.clear();
        let (mut base_bytes, mut value_bytes, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while byte_count < PIECE_BYTES
            && changes.count_bytes() < MAX_PIECE_CONTENT_BYTES
            && let Some(oldest) = self.cursors.peek()
        {
            let (first, is_base_known) = (
                oldest.get_change(),
                oldest.info.start_count >= self.last_start_count,
            );
            // A row that precedes this one at any start either has changed, or still does in `oldest`.
            let unique_length = Some(oldest.get_unique_length())
                .filter(|length| *length > 0 && is_base_known)
                .map(|length| length.max(count_common_prefix(&self.key, first.key) + 1))
                .filter(|length| is_prefix_useful(first.key, *length));
            first.key.clone_into(&mut self.key);
            let base = first.base.filter(|_| is_base_known);
            base.unwrap_or_default().clone_into(&mut base_bytes);
            let (base, mut has_value) = (base.map(|_| &base_bytes[..]), false);
            while let Some(mut cursor) =
                (self.cursors.peek_mut()).filter(|cursor| cursor.get_key() == self.key)
            {
                let value = cursor.get_change().value;
                value.unwrap_or_default().clone_into(&mut value_bytes);
                has_value = value.is_some();
                let has_row = cursor.advance();
                if !matches!(has_row, Ok(true)) {
                    PeekMut::pop(cursor);
                    has_row?;
                }
            }
            let value = has_value.then_some(&value_bytes[..]);
            if !is_base_known || base != value {
                let change = Change {
                    key: &self.key,
                    is_abbreviated: false,
                    is_base_known,
                    base,
                    value,
                };
                changes.push(change, unique_length.unwrap_or(0));
                byte_count += ROW_OVERHEAD_BYTES + value.map_or(0, <[u8]>::len);
            }
        }
        Ok(())
    }
}
