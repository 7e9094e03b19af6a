//! Counts the expensive operations of each thread, so that a simulator or a test can derive their time without a clock.

use std::cell::Cell;
use std::ops::{AddAssign, Index};

/// One unit of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkKind {
    /// An entry is decoded from a pack or a batch.
    DecodedEntry,
    /// An entry is encoded into a pack or a batch.
    EncodedEntry,
    /// An entry extends a chain hash.
    HashedEntry,
    /// An adaptive codec encodes or decodes an entry.
    ModeledEntry,
    /// An adaptive codec encodes or decodes a row.
    ModeledRow,
    /// A row of a step is encoded or decoded in the modeled encoding.
    ModeledChange,
    /// A message is signed.
    Signature,
    /// A signature is verified.
    Verification,
    /// A spilled block is decoded. Its entries also count as [`Self::DecodedEntry`].
    DecodedBlock,
}

const KIND_COUNT: usize = WorkKind::DecodedBlock as usize + 1;

/// The number of units of each [`WorkKind`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkCounts([u64; KIND_COUNT]);

impl Index<WorkKind> for WorkCounts {
    type Output = u64;

    fn index(&self, kind: WorkKind) -> &u64 {
        &self.0[kind as usize]
    }
}

impl AddAssign for WorkCounts {
    fn add_assign(&mut self, other: Self) {
        self.0 = std::array::from_fn(|index| self.0[index] + other.0[index]);
    }
}

thread_local! {
    static COUNTS: [Cell<u64>; KIND_COUNT] = const { [const { Cell::new(0) }; KIND_COUNT] };
}

/// Adds `count` units of `kind` to the work of this thread.
pub fn record_work(kind: WorkKind, count: usize) {
    COUNTS.with(|counts| counts[kind as usize].update(|total| total + count as u64));
}

/// Calls `run`, and returns its result with the work that it did on this thread.
pub fn measure_work<T>(run: impl FnOnce() -> T) -> (T, WorkCounts) {
    let read_counts = || COUNTS.with(|counts| counts.each_ref().map(Cell::get));
    let (before, result, after) = (read_counts(), run(), read_counts());
    let counts = std::array::from_fn(|index| after[index] - before[index]);
    (result, WorkCounts(counts))
}
