//! The postings of a hub whose history has a gap, which its stored index cannot pass.

use kumo_view::{RowVisitor, Rows, ViewError};

use super::{IndexRequest, PostingIndex};

/// The most entries that are replayed in memory.
const MAX_SUFFIX_LENGTH: u64 = 1 << 22;
/// The distance between the positions that are tested for a gap.
const PROBE_DISTANCE: u64 = 8192;

struct EmptyRows;

impl Rows for EmptyRows {
    fn get(&self, _: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        Ok(None)
    }

    fn scan(&self, _: &[u8], _: Option<&[u8]>, _: &mut RowVisitor<'_>) -> Result<(), ViewError> {
        Ok(())
    }
}

impl IndexRequest<'_> {
    /// Returns the postings that follow the last gap, and the first checkpoint that they cover whole. The rows before
    /// them are unknown, so the deltas of counts are wrong.
    pub(crate) fn replay_after_gap(&self) -> Result<(PostingIndex<'_>, u64), ViewError> {
        let min_start = self.end.saturating_sub(MAX_SUFFIX_LENGTH);
        let (mut start, mut distance, mut first_checkpoint) = (self.end, PROBE_DISTANCE, u64::MAX);
        while distance > 0 && start > min_start {
            let position = start.saturating_sub(distance).max(min_start);
            match self
                .history
                .visit_entries(position..position + 1, &mut |entry| {
                    first_checkpoint = entry.checkpoint_index + 1;
                    Ok(())
                }) {
                Ok(()) => start = position,
                Err(ViewError::Pruned(_)) => distance /= 2,
                Err(error) => return Err(error),
            }
        }
        Ok((
            self.replay_suffix(start, &EmptyRows, None)?,
            first_checkpoint,
        ))
    }
}
