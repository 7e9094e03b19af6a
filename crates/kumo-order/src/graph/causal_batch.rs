//! Selects stored entries for a peer in causal order, one sync group at a time.
//!
//! A model-based codec predicts heads and timestamps only if a batch has what its entries depend on. The
//! signatures of different logs do not line up, so such a batch may end within a run.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use kumo_log::{Head, LogId, Run};

use super::{
    Graph,
    transfer::{MergeLimits, merge_runs},
};
use crate::{BatchId, LoadError, LogSlot, log_tail::LogTail};

const MERGE_LIMITS: MergeLimits = MergeLimits {
    entry_count: usize::MAX,
    byte_count: 256 << 10,
};
/// A larger run is never split, so that its first part and the merged rest fit in one run.
const MAX_SPLIT_RUN_BYTES: usize = 256 << 10;
const MAX_LOGS: usize = 1024;
/// A selected run keeps its decoded block in memory.
const MAX_SPILLED_BATCHES: usize = 4;
/// A log with at most this many pending entries has fresh writes, which precede a backlog.
const MAX_FRESH_ENTRIES: u64 = 256;
const MAX_FRESH_LOGS: usize = 64;

/// The selected entries of one log.
struct Cursor<'a> {
    tail: &'a LogTail,
    /// The pending entries that are not selected.
    indexes: Range<u64>,
    runs: Vec<Run>,
    /// The run that follows `runs`, once it is loaded. Its entries before `indexes` are selected.
    open_run: Option<Run>,
    is_on_stack: bool,
}

struct Selector<'a> {
    cursors: BTreeMap<LogId, Cursor<'a>>,
    remaining_bytes: usize,
    remaining_run_count: usize,
    entry_count: u64,
    log_count: usize,
    spilled_batches: BTreeSet<BatchId>,
}

impl Graph {
    /// Takes about `max_bytes` of the entries in `pending`, each after those there that it depends on.
    /// Entries that are confirmed or not relayable are removed too.
    ///
    /// The last run of a log for which `may_split` is true may be the first part of a stored one, and is then
    /// [unsigned](Run::is_unsigned). `split_logs` has the logs that earlier calls have left in that state.
    pub fn take_causal_runs(
        &self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
        split_logs: &[LogId],
        may_split: impl Fn(&LogId) -> bool,
    ) -> Result<Vec<Run>, LoadError> {
        let mut requests = self.build_request_queue(pending).into_sorted_vec();
        let create_cursor = |&Reverse((_, log, slot, start, end))| {
            let cursor = Cursor {
                tail: self.state.get_tail(slot),
                indexes: start..end,
                runs: Vec::new(),
                open_run: None,
                is_on_stack: false,
            };
            (log, cursor)
        };
        let mut selector = Selector {
            cursors: requests.iter().map(create_cursor).collect(),
            remaining_bytes: max_bytes.max(1),
            remaining_run_count: kumo_log::batch::MAX_BATCH_RUNS - MAX_LOGS,
            entry_count: 0,
            log_count: 0,
            spilled_batches: BTreeSet::new(),
        };
        // The newest batch comes first.
        let is_fresh = |request: &&Reverse<(_, _, _, u64, u64)>| {
            request.0.4 - request.0.3 <= MAX_FRESH_ENTRIES
        };
        for Reverse((_, log, ..)) in requests.iter().filter(is_fresh).take(MAX_FRESH_LOGS) {
            selector.select_fresh_entries(log, may_split(log))?;
        }
        for log in split_logs.iter().filter(|log| !may_split(log)) {
            if !selector.is_full() && selector.load_run(log)? {
                selector.select_entry(log, false);
            }
        }
        requests.reverse();
        // The last checkpoint has a whole run of each log of the last group, and every camp waits for its bytes.
        let group_sizes = count_group_logs(selector.cursors.values().map(|cursor| cursor.tail));
        requests.sort_by_key(|Reverse((_, _, slot, ..))| Reverse(group_sizes[slot]));
        let seeds = (split_logs.iter()).chain(requests.iter().map(|request| &request.0.1));
        for log in seeds {
            selector.select_log(*log, &may_split)?;
        }
        let mut runs = Vec::new();
        for (log, cursor) in selector.cursors {
            merge_runs(
                &cursor.runs,
                self.get_stable_counts(),
                MERGE_LIMITS,
                &mut runs,
            );
            let start = cursor.indexes.start;
            runs.extend(cursor.open_run.and_then(|run| run.split_unsigned(start)));
            match cursor.indexes.is_empty() {
                true => pending.remove(&log),
                false => pending.insert(log, cursor.indexes),
            };
        }
        Ok(runs)
    }

    /// Lists the logs among `logs` that [`Self::take_causal_runs`] takes last: those of the smallest sync groups. The
    /// list is empty if all groups have one size.
    pub fn list_last_logs(&self, logs: &[LogId]) -> Vec<LogId> {
        let tails = (logs.iter()).filter_map(|log| Some((*log, self.state.find_tail(log)?)));
        let sizes = count_group_logs(tails.clone().map(|(_, tail)| tail));
        let (min_size, max_size) = (sizes.values().min(), sizes.values().max());
        tails
            .filter(|(_, tail)| sizes.get(&tail.slot) == min_size && min_size != max_size)
            .map(|(log, _)| log)
            .collect()
    }
}

/// Estimates the size of each log's sync group among `tails`, from the references to their last entries.
fn count_group_logs<'a>(
    tails: impl Iterator<Item = &'a LogTail> + Clone,
) -> BTreeMap<LogSlot, usize> {
    let mut neighbors = BTreeMap::from_iter(tails.clone().map(|tail| (tail.slot, Vec::new())));
    for tail in tails {
        for referrer in &tail.referrers {
            for (slot, other) in [(tail.slot, referrer.slot), (referrer.slot, tail.slot)] {
                neighbors.entry(slot).and_modify(|slots| slots.push(other));
            }
        }
    }
    let mut sizes = BTreeMap::new();
    while let Some((first, mut stack)) = neighbors.pop_first() {
        let mut group = vec![first];
        while let Some(slot) = stack.pop() {
            if let Some(slots) = neighbors.remove(&slot) {
                group.push(slot);
                stack.extend(slots);
            }
        }
        sizes.extend(group.iter().map(|slot| (*slot, group.len())));
    }
    sizes
}

impl Selector<'_> {
    fn is_full(&self) -> bool {
        self.remaining_bytes == 0 || self.remaining_run_count == 0 || self.log_count >= MAX_LOGS
    }

    /// Selects the next entries of `log` that are in memory and depend on no pending one.
    fn select_fresh_entries(&mut self, log: &LogId, may_split: bool) -> Result<(), LoadError> {
        let Cursor { tail, indexes, .. } = &self.cursors[log];
        if tail.get_run(indexes.start).1.batch.is_spilled() {
            return Ok(());
        }
        while !self.is_full() && self.load_run(log)? && self.find_dependency(log).is_none() {
            self.select_entry(log, may_split);
        }
        Ok(())
    }

    /// Selects the entries of `log` and their dependencies, depth first, until the batch is full.
    fn select_log(
        &mut self,
        log: LogId,
        may_split: impl Fn(&LogId) -> bool,
    ) -> Result<(), LoadError> {
        let length = u64::MAX;
        let mut stack = vec![Head { log, length }];
        while let Some(&Head { log, length }) = stack.last().filter(|_| !self.is_full()) {
            let Some(cursor) = self.cursors.get_mut(&log) else {
                break;
            };
            cursor.is_on_stack = cursor.indexes.start < length.min(cursor.indexes.end);
            if !cursor.is_on_stack {
                stack.pop();
            } else if !self.load_run(&log)? {
                // An empty batch takes a run without its dependency, which the receiver stages.
                if let ([.., dependent, _], 0) = (&stack[..], self.log_count) {
                    self.select_entry(&dependent.log, false);
                }
                self.remaining_bytes = 0;
            } else if let Some(head) = self.find_dependency(&log) {
                stack.push(head);
            } else {
                self.select_entry(&log, may_split(&log));
            }
        }
        Ok(())
    }

    /// Loads the run with the next entry of `log`. Returns `false` if there is none, or if it is in one
    /// block too many.
    fn load_run(&mut self, log: &LogId) -> Result<bool, LoadError> {
        let cursor = self.cursors.get_mut(log);
        let Some(cursor) = cursor.filter(|cursor| !cursor.indexes.is_empty()) else {
            return Ok(false);
        };
        if cursor.open_run.is_none() {
            let index = cursor.indexes.start;
            let batch = &cursor.tail.get_run(index).1.batch;
            if batch.is_spilled() && !self.spilled_batches.contains(&batch.id) {
                if self.spilled_batches.len() == MAX_SPILLED_BATCHES {
                    return Ok(false);
                }
                self.spilled_batches.insert(batch.id);
            }
            cursor.open_run = cursor.tail.load_run(index)?.trim_front(index);
        }
        Ok(true)
    }

    /// A pending entry that the loaded next entry of `log` depends on, unless that is a cycle.
    fn find_dependency(&self, log: &LogId) -> Option<Head> {
        let cursor = &self.cursors[log];
        let slice = &cursor.open_run.as_ref()?.slice;
        let offset = (cursor.indexes.start - slice.start) as usize;
        slice.entries.get(offset).heads.find(|head| {
            self.cursors.get(&head.log).is_some_and(|other| {
                let is_pending = other.indexes.start < head.length.min(other.indexes.end);
                is_pending && !other.is_on_stack && head.log != *log
            })
        })
    }

    /// Selects the loaded next entry of `log`, and the rest of its run unless that may be split.
    fn select_entry(&mut self, log: &LogId, may_split: bool) {
        let cursor = self.cursors.get_mut(log).expect("the log is pending");
        let slice = &cursor.open_run.as_ref().expect("the run is loaded").slice;
        let start = cursor.indexes.start;
        let is_split = may_split
            && slice.entries.byte_count() <= MAX_SPLIT_RUN_BYTES
            && start + 1 < cursor.indexes.end;
        let end = if is_split { start + 1 } else { slice.end() };
        self.entry_count += end - start;
        if self.entry_count > kumo_log::batch::MAX_BATCH_ENTRIES as u64 {
            self.remaining_bytes = 0;
            return;
        }
        let count_bytes = |index| {
            slice
                .entries
                .get_bytes((index - slice.start) as usize)
                .len()
        };
        let byte_count = (start..end).map(count_bytes).sum();
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        self.log_count += usize::from(cursor.runs.is_empty() && start == slice.start);
        cursor.indexes.start = end;
        if end == slice.end() {
            cursor.runs.extend(cursor.open_run.take());
            self.remaining_run_count -= 1;
        }
    }
}
