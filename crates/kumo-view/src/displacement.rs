//! Own entries whose ids do not name them in the order.

use std::ops::Range;

use kumo_log::{EntryId, LogId};
use serde::{Deserialize, Serialize};

/// What became of an entry that this node saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Displacement {
    /// It was on the losing branch of a fork, so its id may name a write of another copy of this node.
    Discarded,
    /// A snapshot replaced it, and no confirmer has reported yet whether it is on the confirmed branch.
    Unverified,
    /// It is stored behind a damaged entry of its log, unless the view has it by now.
    Detached,
}

/// Consecutive displaced entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisplacedRange {
    /// The log in which they were saved.
    pub log: LogId,
    /// Their indexes in `log`.
    pub indexes: Range<u64>,
    /// What became of them.
    pub displacement: Displacement,
}

pub(crate) fn find_displacement(ranges: &[DisplacedRange], id: EntryId) -> Option<Displacement> {
    let range =
        (ranges.iter()).find(|range| range.log == id.log && range.indexes.contains(&id.index))?;
    Some(range.displacement)
}
