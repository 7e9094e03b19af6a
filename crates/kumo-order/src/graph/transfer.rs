//! Selects and encodes stored runs for a peer.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use kumo_log::{
    LogId, MAX_RUN_BYTES, Run,
    batch::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, MAX_BATCH_RUNS},
};

use super::Graph;
use crate::{BatchId, LoadError, LogSlot, log_tail::LogTail, stored_batch::StoredBatch};

/// Entries of a sync group are confirmed once a whole run of each of its logs has arrived, so this sets the
/// size of the checkpoints of an upload, and what a cut transfer loses.
pub(super) const STORED_RUN_LIMITS: MergeLimits = MergeLimits {
    entry_count: 1024,
    byte_count: 24 << 10,
};
/// The fewest entries for which a batch is relayed as it arrived instead of merged with others.
const MIN_REUSED_BATCH_ENTRIES: u64 = 1024;
/// The fewest entries per signature for that, where runs can be merged. A receiver spends as much on a signature as on
/// dozens of entries.
const MIN_REUSED_RUN_ENTRIES: u64 = 32;
/// Up to this `max_bytes`, encoding again is cheap, and a relayed batch may exceed it only by a quarter.
const MAX_STRICT_LIMIT_BYTES: usize = 512 << 10;
/// The number of encoded batches that are kept, because several peers request the same entries.
const RECENT_TRANSFER_COUNT: usize = 4;
/// The largest encoded batch that is kept.
const MAX_RECENT_TRANSFER_BYTES: usize = 512 << 10;

/// The most entries and entry bytes in a run that is merged from several.
#[derive(Clone, Copy)]
pub(super) struct MergeLimits {
    pub entry_count: usize,
    pub byte_count: usize,
}

type Selection = BTreeMap<LogId, (LogSlot, Range<u64>)>;

pub(super) struct EncodedTransfer {
    selection: Selection,
    bytes: Bytes,
}

/// The requested part of a stored run.
struct RequestedRun {
    log: LogId,
    slot: LogSlot,
    indexes: Range<u64>,
    byte_count: usize,
    /// The index of the stored run in its batch.
    run_index: u32,
}

/// Each log's next requested entry and the end of its request, by the batch of that entry.
type RequestQueue = BinaryHeap<Reverse<(BatchId, LogId, LogSlot, u64, u64)>>;

impl Graph {
    /// The length up to which `log` may be sent to peers. It ends before the first run that follows a
    /// checkpoint which this node lacks, since that checkpoint may have removed the receiver.
    pub fn get_relayable_length(&self, log: &LogId) -> u64 {
        match self.state.find_tail(log) {
            Some(tail) => self.compute_relayable_length(tail),
            None => self.chain().get_log_length(log),
        }
    }

    fn compute_relayable_length(&self, tail: &LogTail) -> u64 {
        let (held, stored) = (tail.lengths.held, tail.lengths.stored);
        let checkpoint_count = self.chain().checkpoint_count();
        // Checkpoint counts ascend along a log, so the last run usually decides.
        if held == stored || tail.get_run(stored - 1).1.checkpoint_count <= checkpoint_count {
            return stored;
        }
        let runs = tail.iter_runs_from(held);
        let relayable = runs.take_while(|(_, run)| run.checkpoint_count <= checkpoint_count);
        relayable.last().map_or(held, |(end, _)| end)
    }

    /// Encodes the earliest-arrived runs of `pending`, and removes them from it.
    ///
    /// Entries that are confirmed or not relayable are removed too. No run is added once the entries have
    /// `max_bytes`, but a somewhat larger batch that is mostly requested is returned as it is.
    /// A much larger one is divided by the timestamps of its runs. A run cannot be
    /// trimmed at its end, so it may exceed its range.
    pub fn next_batch(
        &mut self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
    ) -> Result<Option<Bytes>, LoadError> {
        let (selection, reused_batch) = self.select_runs(pending, max_bytes)?;
        if selection.is_empty() {
            return Ok(None);
        }
        let bytes = match reused_batch {
            Some(batch) => batch.load_bytes()?,
            None => self.encode_selection(&selection)?,
        };
        pending.retain(|log, indexes| {
            if let Some((_, selected)) = selection.get(log) {
                indexes.start = selected.end;
            }
            !indexes.is_empty()
        });
        Ok(Some(bytes))
    }

    /// Returns the selected range of each log, and the batch if they are most of one.
    fn select_runs(
        &self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
    ) -> Result<(Selection, Option<Arc<StoredBatch>>), LoadError> {
        let max_bytes = max_bytes.clamp(1, MAX_BATCH_BYTES - MAX_RUN_BYTES);
        let max_reused_bytes = match max_bytes <= MAX_STRICT_LIMIT_BYTES {
            true => max_bytes + max_bytes / 4,
            false => 2 * max_bytes,
        };
        let mut queue = self.build_request_queue(pending);
        let mut selection = Selection::new();
        let (mut byte_count, mut entry_count, mut run_count) = (0, 0, 0);
        let mut has_spilled_batch = false;
        while let Some((batch, mut runs)) = self.pop_requested_batch(&mut queue) {
            // A run keeps its decoded block in memory, and a sparse log has one in every block.
            if batch.is_spilled() && std::mem::replace(&mut has_spilled_batch, true) {
                break;
            }
            let count_entries = |run: &RequestedRun| run.indexes.end - run.indexes.start;
            let requested_count: u64 = runs.iter().map(count_entries).sum();
            let requested_bytes: usize = runs.iter().map(|run| run.byte_count).sum();
            let is_divided = runs.len() > 1 && requested_bytes > max_reused_bytes;
            let is_reused = !is_divided
                && batch.entry_count >= MIN_REUSED_BATCH_ENTRIES
                && requested_count * 4 >= batch.entry_count * 3
                && (batch.is_spilled() || !are_fragmented(&runs, requested_count))
                && self.is_wholly_relayable();
            if is_reused && !selection.is_empty() {
                break;
            }
            if !is_reused && runs.len() > 1 && byte_count + requested_bytes > max_bytes {
                runs = sort_by_time(&batch, runs)?;
            }
            for run in runs {
                // Runs with different checkpoint counts may stay unmerged.
                let is_full = byte_count >= max_bytes
                    || entry_count + count_entries(&run) > MAX_BATCH_ENTRIES as u64
                    || run_count == MAX_BATCH_RUNS;
                if is_full && !is_reused {
                    return Ok((selection, None));
                }
                run_count += 1;
                byte_count += run.byte_count;
                entry_count += count_entries(&run);
                let selected = selection.entry(run.log);
                selected.or_insert((run.slot, run.indexes.clone())).1.end = run.indexes.end;
            }
            if is_reused {
                return Ok((selection, Some(batch)));
            }
        }
        Ok((selection, None))
    }

    /// A batch that is sent as it arrived includes runs that were not requested.
    fn is_wholly_relayable(&self) -> bool {
        let is_relayable =
            |tail: &LogTail| self.compute_relayable_length(tail) == tail.lengths.stored;
        self.counts.staged == 0 || self.iter_active_tails().all(is_relayable)
    }

    /// Restricts `pending` to unconfirmed relayable entries, and queues it.
    pub(super) fn build_request_queue(
        &self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
    ) -> RequestQueue {
        let mut requests = Vec::with_capacity(pending.len());
        pending.retain(|log, indexes| {
            let Some(tail) = self.state.find_tail(log) else {
                return false;
            };
            let start = indexes.start.max(tail.lengths.confirmed);
            let end = indexes.end.min(self.compute_relayable_length(tail));
            if start < end {
                let batch_id = tail.get_run(start).1.batch.id;
                requests.push(Reverse((batch_id, *log, tail.slot, start, end)));
                *indexes = start..end;
            }
            start < end
        });
        requests.into()
    }

    /// Removes the requested runs of the earliest batch from `queue`.
    fn pop_requested_batch(
        &self,
        queue: &mut RequestQueue,
    ) -> Option<(Arc<StoredBatch>, Vec<RequestedRun>)> {
        let batch = self.batches[&queue.peek()?.0.0].batch.clone();
        let mut runs = Vec::new();
        while let Some(&Reverse((batch_id, log, slot, start, end))) = queue.peek()
            && batch_id == batch.id
        {
            queue.pop();
            let tail = self.state.get_tail(slot);
            let (run_end, run) = tail.get_run(start);
            runs.push(RequestedRun {
                log,
                slot,
                indexes: start..run_end,
                byte_count: run.byte_count as usize,
                run_index: run.run_index,
            });
            if run_end < end {
                let next_batch_id = tail.get_run(run_end).1.batch.id;
                queue.push(Reverse((next_batch_id, log, slot, run_end, end)));
            }
        }
        Some((batch, runs))
    }

    /// The checkpoint counts over which the members are known to be the same.
    pub(super) fn get_stable_counts(&self) -> Range<u64> {
        self.chain().last_effect_count()..self.chain().checkpoint_count() + 1
    }

    fn encode_selection(&mut self, selection: &Selection) -> Result<Bytes, LoadError> {
        let mut recent = self.recent_transfers.iter();
        if let Some(transfer) = recent.find(|transfer| transfer.selection == *selection) {
            return Ok(transfer.bytes.clone());
        }
        let mut runs = Vec::with_capacity(selection.len());
        for (slot, indexes) in selection.values() {
            let log_runs = self.state.get_tail(*slot).load_runs(indexes.clone())?;
            merge_runs(
                &log_runs,
                self.get_stable_counts(),
                STORED_RUN_LIMITS,
                &mut runs,
            );
        }
        let (bytes, _) = Batch::encode(runs).into_parts();
        if bytes.len() <= MAX_RECENT_TRANSFER_BYTES {
            self.recent_transfers.truncate(RECENT_TRANSFER_COUNT - 1);
            self.recent_transfers.push_front(EncodedTransfer {
                selection: selection.clone(),
                bytes: bytes.clone(),
            });
        }
        Ok(bytes)
    }
}

/// Whether `runs`, which are grouped by log and have `entry_count` entries, are short, and merging would remove most.
fn are_fragmented(runs: &[RequestedRun], entry_count: u64) -> bool {
    let log_count = runs.chunk_by(|left, right| left.log == right.log).count();
    runs.len() > 2 * log_count && entry_count < MIN_REUSED_RUN_ENTRIES * runs.len() as u64
}

/// Sorts `runs` of `batch`, which are grouped by log, by when each began, and keeps the order of each log.
///
/// A block has the runs of one log after those of another. In that order, no entry of a prefix could be
/// held before the last log arrived. Wrong clocks only bring that delay back.
fn sort_by_time(
    batch: &StoredBatch,
    runs: Vec<RequestedRun>,
) -> Result<Vec<RequestedRun>, LoadError> {
    let mut timed_runs: Vec<(i64, RequestedRun)> = Vec::with_capacity(runs.len());
    for run in runs {
        let first_part = batch.load_run_part(run.run_index, 0..run.indexes.end)?;
        let timestamp_ms = first_part.slice.entries.get(0).timestamp_ms;
        let previous = timed_runs
            .last()
            .filter(|(_, previous)| previous.log == run.log);
        timed_runs.push((
            previous.map_or(timestamp_ms, |(time, _)| timestamp_ms.max(*time)),
            run,
        ));
    }
    timed_runs.sort_by_key(|(time, _)| *time);
    Ok(timed_runs.into_iter().map(|(_, run)| run).collect())
}

/// Appends consecutive `runs` of one log to `output`, joined under as few signatures as limits allow.
///
/// A run is relayed whole, so it must not span a membership change. Runs with different checkpoint counts
/// are therefore joined only within `stable_counts`, over which the members are known to be the same. A signature
/// states one term, so they must also have the same term.
pub(super) fn merge_runs(
    mut runs: &[Run],
    stable_counts: Range<u64>,
    limits: MergeLimits,
    output: &mut Vec<Run>,
) {
    while !runs.is_empty() {
        let (mut entry_count, mut byte_count) = (0, 0);
        let first_count = get_first_checkpoint_count(&runs[0]);
        let fits = |run: &&Run| {
            let counts = [first_count, get_first_checkpoint_count(run)];
            let has_same_members =
                counts[0] == counts[1] || counts.iter().all(|count| stable_counts.contains(count));
            entry_count += run.slice.entries.len();
            byte_count += run.slice.entries.byte_count();
            has_same_members
                && run.signature.term == runs[0].signature.term
                && entry_count <= limits.entry_count
                && byte_count <= limits.byte_count
        };
        let run_count = runs.iter().take_while(fits).count().max(1);
        output.push(Run::concatenate(&runs[..run_count]));
        runs = &runs[run_count..];
    }
}

pub(super) fn get_first_checkpoint_count(run: &Run) -> u64 {
    run.slice.entries.get(0).checkpoint_count
}
