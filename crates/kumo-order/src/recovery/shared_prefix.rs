//! Finds a common prefix of two chains where no stored hash shows it.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Checkpoint};
use kumo_log::Slice;

use super::MARKER_PREFIX;

/// The indexes of the recovery checkpoints of `chain`.
pub(super) fn list_marker_indexes(chain: &ChainState) -> BTreeSet<u64> {
    let markers = (chain.logs().resident().values())
        .filter(|state| state.header.nonce.starts_with(MARKER_PREFIX));
    markers.map(|state| state.checkpoint_index).collect()
}

/// An entry follows the checkpoints that its writer had, and reaches another chain only by a merge. If both chains
/// have confirmed it without one, they therefore share those checkpoints.
pub struct SharedPrefixFinder<'a> {
    chosen: &'a ChainState,
    marker_indexes: BTreeSet<u64>,
}

impl<'a> SharedPrefixFinder<'a> {
    /// Prepares to compare the checkpoints of another chain with `chosen`.
    pub fn new(chosen: &'a ChainState) -> Self {
        Self {
            chosen,
            marker_indexes: list_marker_indexes(chosen),
        }
    }

    /// The number of shared checkpoints that the other chain's `checkpoint`, with the entries `slices`, shows.
    pub fn count_shared_checkpoints(&self, checkpoint: &Checkpoint, slices: &[Slice]) -> u64 {
        let mut headers = checkpoint.logs.iter().filter_map(|update| update.header);
        if headers.any(|header| header.nonce.starts_with(MARKER_PREFIX)) {
            return 0;
        }
        let counts = checkpoint
            .logs
            .iter()
            .zip(slices)
            .filter_map(|(update, slice)| {
                let state = self.chosen.logs().get(&update.log)?;
                let count = slice
                    .entries
                    .get(slice.entries.len().checked_sub(1)?)
                    .checkpoint_count;
                let is_confirmed = state.length > update.length || state.hash == update.hash;
                let next_marker = self.marker_indexes.range(count..).next();
                // A merge packs many checkpoints into one, so its index can be below the `count` of its entries.
                let may_be_merged = state.checkpoint_index < count
                    || next_marker.is_some_and(|index| *index <= state.checkpoint_index);
                (is_confirmed && !state.is_closed && !may_be_merged && count <= checkpoint.index)
                    .then_some(count)
            });
        counts.max().unwrap_or(0)
    }
}
