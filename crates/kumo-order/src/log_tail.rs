//! The unconfirmed part of one log.

use std::{ops::Range, sync::Arc};

use kumo_chain::ChainState;
use kumo_log::{Entries, Hash, LogHeader, LogId, Run, Slice, extend_chain};
use smallvec::SmallVec;

use crate::{
    LoadError,
    run_index::{RunIndex, RunRef},
    slot_table::SlotGuard,
    staged_writes::StagedPart,
};

/// The number of other writers whose references end an entry's being a head. With one, a writer
/// that forks could take the only path from an honest entry to what its writer had seen.
pub(crate) const COVERING_WRITER_COUNT: usize = 2;

/// A small number for a log, which a graph and its snapshots share. It is reused once none of them has the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogSlot(pub u32);

impl LogSlot {
    /// The slot as an index into a dense table.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The lengths of one log, in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogLengths {
    /// The entries in checkpoints.
    pub confirmed: u64,
    /// Those, and the entries in the causal past of an anchor.
    pub anchored: u64,
    /// Those, and the other entries whose dependencies are met.
    pub held: u64,
    /// Those, and the staged entries.
    pub stored: u64,
}

/// The last log of one writer that references an entry.
#[derive(Clone, Copy)]
pub(crate) struct Referrer {
    pub slot: LogSlot,
    /// Whether another log of that writer references the entry too.
    pub is_repeated: bool,
}

#[derive(Clone)]
pub(crate) struct LogTail {
    pub id: LogId,
    pub header: LogHeader,
    pub slot: LogSlot,
    _slot_guard: Arc<SlotGuard>,
    pub lengths: LogLengths,
    /// The length that checkpoints and the heads of anchors cover. It excludes a last anchor itself.
    pub covered_length: u64,
    pub staged_part: StagedPart,
    pub confirmed_hash: Hash,
    pub stored_hash: Hash,
    pub is_closed: bool,
    /// One for each writer that references the last held entry.
    pub referrers: SmallVec<[Referrer; COVERING_WRITER_COUNT + 1]>,
    /// How many of `referrers` belong to another writer than this log's.
    pub other_writer_count: usize,
    /// The size of the runs that are not wholly held.
    pub staged_bytes: u64,
    /// Each run by its end index. A run may overlap the previous one, and the confirmed entries.
    pub runs: RunIndex,
}

impl LogTail {
    /// A log with no unconfirmed entry.
    pub fn new(
        id: LogId,
        header: LogHeader,
        slot_guard: Arc<SlotGuard>,
        chain: &ChainState,
    ) -> Self {
        let (length, hash, is_closed) = match chain.logs().get(&id) {
            Some(state) => (state.length, state.hash, state.is_closed),
            None => (0, header.initial_hash(chain.database()), false),
        };
        Self {
            id,
            header,
            slot: slot_guard.slot,
            _slot_guard: slot_guard,
            lengths: LogLengths::new_confirmed(length),
            covered_length: length,
            confirmed_hash: hash,
            stored_hash: hash,
            is_closed,
            referrers: SmallVec::new(),
            other_writer_count: 0,
            staged_bytes: 0,
            staged_part: StagedPart::NONE,
            runs: RunIndex::default(),
        }
    }

    /// Raises the held length, which makes another entry the last one.
    pub fn raise_held_length(&mut self, length: u64) {
        if length <= self.lengths.held {
            return;
        }
        let staged = self.iter_runs_from(self.lengths.held);
        let newly_held = staged.take_while(|(end, _)| *end <= length);
        let held_bytes: u64 = newly_held.map(|(_, run)| u64::from(run.byte_count)).sum();
        self.staged_bytes = self.staged_bytes.saturating_sub(held_bytes);
        self.lengths.held = length;
        self.clear_referrers();
    }

    /// Raises the confirmed length, at which the chain has `hash`. The runs are not changed.
    pub fn raise_confirmed_length(&mut self, length: u64, hash: Hash) {
        self.raise_held_length(length);
        (self.lengths.confirmed, self.confirmed_hash) = (length, hash);
        self.lengths.anchored = self.lengths.anchored.max(length);
        self.covered_length = self.covered_length.max(length);
        if self.lengths.stored <= length {
            (self.lengths.stored, self.stored_hash) = (length, hash);
        }
    }

    pub fn clear_referrers(&mut self) {
        self.referrers.clear();
        self.other_writer_count = 0;
    }

    pub fn recount_staged_bytes(&mut self) {
        let staged = self.iter_runs_from(self.lengths.held);
        self.staged_bytes = staged.map(|(_, run)| u64::from(run.byte_count)).sum();
    }

    /// The runs that have an entry at `index` or later, each with its end index.
    pub fn iter_runs_from(&self, index: u64) -> impl Iterator<Item = (u64, &RunRef)> {
        self.runs.iter_from(index.saturating_add(1))
    }

    /// The run that has the unconfirmed entry `index`, with its end index.
    pub fn get_run(&self, index: u64) -> (u64, &RunRef) {
        let found = self.iter_runs_from(index).next();
        found.expect("every unconfirmed index below the stored length has a run")
    }

    /// Loads the run that has the unconfirmed entry `index`.
    pub fn load_run(&self, index: u64) -> Result<Run, LoadError> {
        let (end, stored) = self.get_run(index);
        let run = stored.batch.load_run(stored.run_index)?;
        self.check_run(stored, &run, index..end).map(|()| run)
    }

    /// Loads a [part](crate::stored_batch::StoredBatch::load_run_part) of a run with the first of the unconfirmed
    /// `indexes`, which the caller is going to read.
    pub fn load_run_part(&self, indexes: Range<u64>) -> Result<Run, LoadError> {
        let (index, (_, stored)) = (indexes.start, self.get_run(indexes.start));
        let part = stored.batch.load_run_part(stored.run_index, indexes)?;
        self.check_run(stored, &part, index..index + 1)
            .map(|()| part)
    }

    /// Checks that `run`, which was loaded from `stored`, has this log's entries at `indexes`.
    fn check_run(&self, stored: &RunRef, run: &Run, indexes: Range<u64>) -> Result<(), LoadError> {
        let slice = &run.slice;
        if slice.log != self.id || slice.start > indexes.start || slice.end() < indexes.end {
            let reason = format_args!("it lacks entry {}:{}", self.id, indexes.start);
            return Err(LoadError::new(stored.batch.id, reason));
        }
        Ok(())
    }

    /// Loads the runs that cover the unconfirmed `indexes`. The first starts at `indexes.start`, and
    /// the last may end after `indexes.end`.
    pub fn load_runs(&self, indexes: Range<u64>) -> Result<Vec<Run>, LoadError> {
        let (mut runs, mut index) = (Vec::new(), indexes.start);
        while index < indexes.end {
            let run = self.load_run(index)?;
            runs.extend(run.trim_front(index));
            index = run.slice.end();
        }
        Ok(runs)
    }

    /// Loads the unconfirmed entries at `indexes`.
    pub fn load_slice(&self, indexes: Range<u64>) -> Result<Slice, LoadError> {
        let mut parts = SmallVec::<[Entries; 2]>::new();
        let mut index = indexes.start;
        while index < indexes.end {
            let rest = index..indexes.end;
            let part = self.load_run_part(rest.clone())?.slice.intersect(rest);
            index = part.end();
            parts.push(part.entries);
        }
        Ok(Slice {
            log: self.id,
            start: indexes.start,
            entries: Entries::concatenate(&parts),
        })
    }

    /// The chain hash at `length`, if that is from the confirmed length to the stored length.
    pub fn compute_hash_at(&self, length: u64) -> Result<Option<Hash>, LoadError> {
        let LogLengths {
            confirmed, stored, ..
        } = self.lengths;
        if length == confirmed {
            return Ok(Some(self.confirmed_hash));
        }
        if length == stored {
            return Ok(Some(self.stored_hash));
        }
        if !(confirmed..stored).contains(&length) {
            return Ok(None);
        }
        let (
            end,
            RunRef {
                batch, run_index, ..
            },
        ) = self.get_run(length - 1);
        if length == end {
            return Ok(Some(batch.get_end_hash(*run_index)));
        }
        let known = batch.find_inner_hash(*run_index, confirmed..=length);
        let (mut start, mut hash) = known.unwrap_or((confirmed, self.confirmed_hash));
        if start < length {
            let part = self.load_run_part(length - 1..length)?;
            if start < part.slice.start {
                (start, hash) = (part.slice.start, part.previous_hash);
            }
            hash = extend_chain(hash, &part.slice.intersect(start..length).entries);
            batch.record_inner_hash(*run_index, length, hash, confirmed);
        }
        Ok(Some(hash))
    }
}

impl LogLengths {
    pub(crate) fn new_confirmed(length: u64) -> Self {
        Self {
            confirmed: length,
            anchored: length,
            held: length,
            stored: length,
        }
    }
}
