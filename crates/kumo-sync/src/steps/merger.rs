//! Merges consecutive differences into the pieces of a step.

use std::{
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};

use kumo_compress::Change;
use kumo_log::DecodeError;
use kumo_store::{FileSystem, StoreError};

use super::{ChangeList, DifferenceInfo, difference::DifferenceCursor};

/// A piece ends at this many bytes of new values, and [`ROW_OVERHEAD_BYTES`] per row. A modeled one then has about 4 kB,
/// which is all that an outage or a restart loses.
const PIECE_BYTES: usize = 32 << 10;
const ROW_OVERHEAD_BYTES: usize = 8;
/// A piece also ends at this many bytes of keys, new values and base values.
const MAX_PIECE_CONTENT_BYTES: usize = 1 << 20;

/// Yields the changed rows of a step by ascending key.
pub struct StepMerger {
    last_start_count: u64,
    cursors: BinaryHeap<DifferenceCursor>,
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
                cursors.push(cursor);
            }
        }
        Ok((
            Self {
                last_start_count,
                cursors,
            },
            view_metadata.unwrap_or_default(),
        ))
    }

    /// Replaces `changes` by the rows of the next piece, each with its first base and its last value.
    ///
    /// The receiver's value of a row is unknown if the row changes within the step's start counts. It is then sent even if
    /// it ends as it began.
    pub fn merge_piece(&mut self, changes: &mut ChangeList) -> Result<(), StoreError> {
        changes.clear();
        let (mut versions, mut byte_count) = (ChangeList::default(), 0);
        while byte_count < PIECE_BYTES
            && changes.count_bytes() < MAX_PIECE_CONTENT_BYTES
            && let Some(oldest) = self.cursors.peek()
        {
            let is_base_known = oldest.info.start_count >= self.last_start_count;
            versions.clear();
            while let Some(mut cursor) = (self.cursors.peek_mut()).filter(|cursor| {
                versions.is_empty() || cursor.get_change().key == versions.get_key(0)
            }) {
                versions.push(cursor.get_change());
                let has_row = cursor.advance();
                if !matches!(has_row, Ok(true)) {
                    PeekMut::pop(cursor);
                    has_row?;
                }
            }
            let (first, value) = (versions.get(0), versions.get(versions.len() - 1).value);
            if !is_base_known || first.base != value {
                let base = first.base.filter(|_| is_base_known);
                changes.push(Change {
                    key: first.key,
                    is_base_known,
                    base,
                    value,
                });
                byte_count += ROW_OVERHEAD_BYTES + value.map_or(0, <[u8]>::len);
            }
        }
        Ok(())
    }
}
