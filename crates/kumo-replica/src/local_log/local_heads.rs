//! The ends that every new write and membership change of this node follows, and their records.
//!
//! Each such entry follows the node's previous one. Damage or a fork can take that, or an entry that
//! the node has shown, out of the view. See `journal/replication/causal-order.md`.

use std::collections::BTreeMap;

use kumo_log::{Head, LogId, Payload, PublicKey, codec};
use kumo_order::{Graph, LoadError, StagedWrites, TailSnapshot};
use kumo_store::{RecordChange, Storage, StoreError};
use kumo_view::{ViewHandle, ViewKind};
use serde::{Deserialize, Serialize};

use crate::{
    context::{
        environment::Environment,
        records::RecordKind,
        storage::{ChainStorage, report_losing_branches},
    },
    local_log::recovered_runs::compare_recovered_runs,
};

/// The newest logs keep their records once they are confirmed, since damage to the history can undo that.
const MIN_LOG_RECORDS: usize = 64;

/// A log of operations that this node no longer appends to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct PreviousLog {
    end: Head,
    /// Ascends in the order in which the node wrote its logs.
    rank: u32,
}

#[derive(Debug, Default)]
pub(crate) struct LocalHeads {
    staged_writes: StagedWrites,
    /// The end of the newest log of operations, as far as new entries follow it.
    last_log_end: Option<Head>,
    /// The length of each log's losing branch that this node has stored.
    discarded_lengths: BTreeMap<LogId, u64>,
    are_guarantees_suspended: bool,
}

impl LocalHeads {
    pub fn record_operations(&mut self, end: Head, checkpoint_count: u64) {
        self.last_log_end = Some(end);
        self.staged_writes.record_operations(end, checkpoint_count);
    }

    /// The ends that a new entry with `checkpoint_count` must follow.
    pub fn iter_ends(&self, checkpoint_count: u64) -> impl Iterator<Item = Head> {
        self.staged_writes.iter_ends(checkpoint_count)
    }

    /// Records a membership change that follows all ends, and is not held. A view with fewer than
    /// `checkpoint_count` checkpoints may precede the cause of that, and would show a write that follows it as held.
    pub fn record_staged_change(&mut self, end: Head, checkpoint_count: u64) {
        self.staged_writes
            .require_withdrawn_head(end, checkpoint_count);
    }

    /// Returns the view's target: the held entries of `snapshot`, and this node's staged writes.
    pub fn build_view_target(&mut self, snapshot: TailSnapshot) -> TailSnapshot {
        self.staged_writes.extend_snapshot(snapshot)
    }

    /// See [`StagedWrites::is_log_awaited`].
    pub fn is_log_awaited(&self, log: &LogId) -> bool {
        self.staged_writes.is_log_awaited(log)
    }

    /// Whether this node's new writes wait for data that its disk lost, or for a forked log to be closed.
    pub fn has_staged_writes(&self, storage: &ChainStorage) -> bool {
        self.staged_writes.is_waiting(storage.graph().tail())
    }

    pub fn describe_staged_writes(&self, storage: &ChainStorage) -> Option<String> {
        let graph = self.has_staged_writes(storage).then(|| storage.graph())?;
        let mut discarded = self.discarded_lengths.iter();
        let is_open = |(&log, &length)| !graph.tail().is_held(Head { log, length });
        let cause = match discarded.any(is_open) {
            true => "a confirmer majority to close a forked log; connect it to a hub",
            false => "data that its disk lost; connect it to a peer",
        };
        Some(format!(
            "this node's unconfirmed writes, new ones included, wait for {cause}"
        ))
    }

    /// Finds what earlier processes saved or showed, and the graph does not hold. Call it once, at the start.
    pub fn restore_ends(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
    ) -> Result<(), StoreError> {
        let graph = storage.graph();
        let limit_to_stored = |Head { log, length }| {
            let end = storage.find_detached_end(&log);
            let length = length.min(end.unwrap_or(graph.get_stored_length(&log)));
            Head { log, length }
        };
        let mut logs = read_previous_logs(storage);
        self.last_log_end = RecordKind::LastLog.read(storage, &[]).map(|log| {
            let record = logs.iter().find(|previous| previous.end.log == log);
            let length = record.map_or(u64::MAX, |previous| previous.end.length);
            limit_to_stored(Head { log, length })
        });
        let rank = compute_next_rank(&logs);
        logs.extend(self.last_log_end.map(|end| PreviousLog { end, rank }));
        logs.retain(|log| log.end.length > graph.chain().get_log_length(&log.end.log));

        let last_change = RecordKind::LastChange.read(storage, &[]);
        let mut ends = Vec::from_iter(last_change.map(limit_to_stored));
        ends.extend(self.last_log_end);
        for PreviousLog { end, rank } in logs {
            self.staged_writes.add_previous_log(end, rank);
            let length = end.length.min(graph.get_stored_length(&end.log));
            ends.push(Head { length, ..end });
        }
        for end in ends.into_iter().filter(|end| !graph.tail().is_held(*end)) {
            self.staged_writes.require_end(end);
        }

        let discarded_lengths = RecordKind::DiscardedLengths.read(storage, &[]);
        self.discarded_lengths = discarded_lengths.unwrap_or_default();
        // A crash may have kept a checkpoint, and lost the record of the branch that it discarded.
        compare_recovered_runs(storage, env)?;
        let branches = storage.take_recovered_branches();
        let ends = report_losing_branches(env, branches);
        // An earlier process may have shown the withdrawn entries, whatever the view now has.
        self.record_losing_branches(storage, &ends, 0)?;
        // The damage that detached a write may have taken the record of its log too.
        if !storage.list_losses().is_empty() {
            for run in storage.load_detached_runs(env.key())? {
                let has_operation = (run.slice.entries.iter())
                    .any(|entry| matches!(entry.payload, Payload::Operation { .. }));
                if has_operation && !self.discarded_lengths.contains_key(&run.slice.log) {
                    self.staged_writes.require_end(run.signed_head().head);
                }
            }
        }
        Ok(self.adopt_staged_writes(storage, env.key())?)
    }

    /// Shows the staged writes of every log of `writer`, and makes new entries follow them, while damage to both the WAL
    /// and the mirror is unacknowledged. The records may then omit a log, or writes that a peer has returned.
    pub fn adopt_staged_writes(
        &mut self,
        storage: &ChainStorage,
        writer: PublicKey,
    ) -> Result<(), LoadError> {
        let graph = storage.graph();
        if storage.list_losses().is_empty() || graph.get_writer_usage(&writer).staged_bytes == 0 {
            return Ok(());
        }
        for (log, ..) in (graph.iter_logs()).filter(|(_, header, _)| header.writer == writer) {
            if !self.discarded_lengths.contains_key(&log)
                && let Some((end, is_operation)) = find_last_staged_write(graph, log)?
            {
                self.staged_writes.require_end(end);
                if is_operation {
                    self.staged_writes.extend_log(end);
                }
            }
        }
        Ok(())
    }

    /// Keeps the entries that depend on the losing `branches` in the view, and makes new entries with at least
    /// `checkpoint_count` checkpoints follow them.
    pub fn record_losing_branches(
        &mut self,
        storage: &mut ChainStorage,
        branches: &[Head],
        checkpoint_count: u64,
    ) -> Result<(), StoreError> {
        let mut lengths = self.discarded_lengths.clone();
        for branch in branches {
            let length = lengths.entry(branch.log).or_default();
            *length = branch.length.max(*length);
        }
        for log in lengths.keys() {
            self.staged_writes.remove_log(log);
        }
        let graph = storage.graph_mut();
        lengths.retain(|log, length| {
            let state = graph.chain().logs().get(log);
            state.is_none_or(|state| !state.is_closed && state.length < *length)
        });
        let (heads, ends) = graph.list_withdrawn_heads(&lengths)?;
        self.staged_writes.set_withdrawn_ends(ends);
        for head in heads {
            self.staged_writes
                .require_withdrawn_head(head, checkpoint_count);
        }
        let key = RecordKind::DiscardedLengths.build_key(&[]);
        if lengths != self.discarded_lengths
            && let Err(error) = storage.put_record(&key, codec::encode(&lengths))
        {
            tracing::warn!("cannot store the lengths of discarded branches: {error}");
        }
        self.discarded_lengths = lengths;
        Ok(())
    }

    /// Returns the record changes that are stored with the first operations of `log`.
    pub fn prepare_log_start(&self, storage: &ChainStorage, log: LogId) -> Vec<RecordChange> {
        let mut changes = self.build_previous_log_records(storage);
        let key = RecordKind::LastLog.build_key(&[]);
        changes.push(RecordChange::put(&key, codec::encode(&log)));
        changes
    }

    /// The record changes that are stored with the membership change that ends at `end`.
    /// `is_own_log` says whether this process has written a log.
    pub fn build_change_records(
        &self,
        storage: &ChainStorage,
        end: Head,
        is_own_log: impl Fn(&LogId) -> bool,
    ) -> Vec<RecordChange> {
        let is_last_log_open = self.last_log_end.is_some_and(|end| is_own_log(&end.log));
        let mut changes = match is_last_log_open {
            true => Vec::new(),
            false => self.build_previous_log_records(storage),
        };
        let key = RecordKind::LastChange.build_key(&[]);
        changes.push(RecordChange::put(&key, codec::encode(&end)));
        changes
    }

    /// Stores the final end of the newest log of operations, and deletes the records of old confirmed logs.
    fn build_previous_log_records(&self, storage: &ChainStorage) -> Vec<RecordChange> {
        let Some(end) = self.last_log_end else {
            return Vec::new();
        };
        let logs = read_previous_logs(storage);
        let build_key = |end: Head| RecordKind::PreviousLog.build_key(&end.log.0);
        let rank = compute_next_rank(&logs);
        let record = RecordChange::put(&build_key(end), codec::encode(&PreviousLog { end, rank }));
        let old_ends = logs.iter().rev().skip(MIN_LOG_RECORDS).map(|log| log.end);
        old_ends
            .filter(|end| end.length <= storage.chain().get_log_length(&end.log))
            .map(|end| RecordChange::delete(&build_key(end)))
            .chain([record])
            .collect()
    }

    /// A guarantee must count every earlier write of this node, so there is none while one may be missing.
    pub fn update_view_guarantees(&mut self, storage: &ChainStorage, view: &ViewHandle) {
        let is_view_complete =
            || (view.read(ViewKind::Latest)).is_some_and(|view| !view.has_staged_writes());
        let is_suspended = self.has_staged_writes(storage)
            || (self.are_guarantees_suspended && !is_view_complete());
        self.are_guarantees_suspended = is_suspended;
        let has_losses = !storage.list_losses().is_empty();
        view.set_guarantees_suspended(is_suspended || has_losses);
    }
}

/// The records of the previous logs, by ascending rank.
fn read_previous_logs(storage: &Storage) -> Vec<PreviousLog> {
    let records = RecordKind::PreviousLog.read_all::<PreviousLog>(storage);
    let mut logs: Vec<_> = records.into_iter().map(|(_, log)| log).collect();
    logs.sort_by_key(|log| log.rank);
    logs
}

fn compute_next_rank(logs: &[PreviousLog]) -> u32 {
    logs.last().map_or(0, |log| log.rank + 1)
}

/// The end of the last staged operation or membership change of `log`, and whether it is an operation.
fn find_last_staged_write(graph: &Graph, log: LogId) -> Result<Option<(Head, bool)>, LoadError> {
    let lengths = graph.get_lengths(&log);
    for length in (lengths.held + 1..=lengths.stored).rev() {
        if let Some(slice) = graph.load_slice(&log, length - 1..length)?
            && let payload @ (Payload::Operation { .. } | Payload::Membership(_)) =
                slice.entries.get(0).payload
        {
            return Ok(Some((
                Head { log, length },
                matches!(payload, Payload::Operation { .. }),
            )));
        }
    }
    Ok(None)
}
