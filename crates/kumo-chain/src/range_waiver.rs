//! Waivers of the destroyed entries within one log.

use std::ops::Range;

use kumo_log::{EntryId, LogId};
use serde::{Deserialize, Serialize};

use crate::{ChainState, ChangeError};

/// The most ranges that one [`RangeWaiver`] keeps.
pub const MAX_KEPT_RANGES: usize = 1024;

/// Gives up every unconfirmed entry of a log outside `kept_ranges`.
///
/// The log's writer may then sign placeholders for those entries, and the kept ones again with their ids. That makes a
/// second branch of the log, so no fork proof applies to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeWaiver {
    /// The log with the destroyed entries.
    pub log: LogId,
    /// The indexes of its intact entries, in ascending order.
    pub kept_ranges: Vec<Range<u64>>,
}

impl RangeWaiver {
    /// Whether the entry at `index` is kept.
    pub fn keeps_index(&self, index: u64) -> bool {
        self.kept_ranges.iter().any(|range| range.contains(&index))
    }

    /// Whether the log is open, and `chain` has yet to confirm a kept entry.
    pub fn is_pending(&self, chain: &ChainState) -> bool {
        let end = self.kept_ranges.last().map_or(0, |range| range.end);
        (chain.logs().get(&self.log)).is_none_or(|state| !state.is_closed && state.length < end)
    }

    /// Checks that `kept_ranges` is well formed.
    pub fn check_ranges(&self) -> Result<(), ChangeError> {
        let ranges = &self.kept_ranges;
        let is_valid = (1..=MAX_KEPT_RANGES).contains(&ranges.len())
            && ranges.iter().all(|range| !range.is_empty())
            && ranges.is_sorted_by(|first, second| first.end <= second.start);
        is_valid.then_some(()).ok_or(ChangeError::KeptRanges)
    }
}

impl ChainState {
    /// Whether a [`RangeWaiver`] gives up the entry `id`, unless that was confirmed first.
    pub fn is_waived(&self, id: EntryId) -> bool {
        (self.membership().get_waiver(&id.log)).is_some_and(|waiver| !waiver.keeps_index(id.index))
    }
}
