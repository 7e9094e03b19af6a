//! The ends that every new write and membership change of this node follows, and their records.
//!
//! Each such entry follows the node's previous one. Damage or a fork can take that, or an entry that
//! the node has shown, out of the view. See `journal/causal-order.md`.

use std::collections::BTreeMap;

use kumo_log::{Head, LogId, Payload, codec};
use kumo_order::{Graph, LoadError, LosingBranch, StagedWrites};
use kumo_store::{RecordChange, Storage, StoreError};
use kumo_view::ViewKind;
use serde::{Deserialize, Serialize};

use crate::{Replica, records::RecordKind};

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
pub(crate) struct OwnEnds {
    pub staged_writes: StagedWrites,
    /// The end of the newest log of operations, as far as new entries follow it.
    last_log_end: Option<Head>,
    /// The length of each log's losing branch that this node has stored.
    discarded_lengths: BTreeMap<LogId, u64>,
    are_guarantees_suspended: bool,
}

impl OwnEnds {
    pub fn record_operations(&mut self, end: Head) {
        self.last_log_end = Some(end);
        self.staged_writes.record_operations(end);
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

/// The end of the last staged operation or membership change of `log`.
fn find_last_staged_write(graph: &Graph, log: LogId) -> Result<Option<Head>, LoadError> {
    let lengths = graph.get_lengths(&log);
    for length in (lengths.held + 1..=lengths.stored).rev() {
        if let Some(slice) = graph.load_slice(&log, length - 1..length)?
            && let Payload::Operation { .. } | Payload::Membership(_) = slice.entries.get(0).payload
        {
            return Ok(Some(Head { log, length }));
        }
    }
    Ok(None)
}

impl Replica {
    /// Whether this node's new writes wait for data that its disk lost, or for a forked log to be closed.
    pub fn has_staged_writes(&self) -> bool {
        let graph = self.storage.graph();
        graph.is_some_and(|graph| self.own_ends.staged_writes.is_waiting(graph.tail()))
    }

    pub(crate) fn describe_staged_writes(&self) -> Option<String> {
        let graph = self.storage.graph().filter(|_| self.has_staged_writes())?;
        let mut discarded = self.own_ends.discarded_lengths.iter();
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
    pub(crate) fn restore_own_ends(&mut self) -> Result<(), StoreError> {
        let (storage, own_ends) = (&self.storage, &mut self.own_ends);
        let Some(graph) = storage.graph() else {
            return Ok(());
        };
        let limit_to_recoverable = |Head { log, length }| {
            let end = storage.find_recoverable_end(&log);
            let length = length.min(end.unwrap_or(graph.get_stored_length(&log)));
            Head { log, length }
        };
        let mut logs = read_previous_logs(storage);
        own_ends.last_log_end = RecordKind::LastLog.read(storage, &[]).map(|log| {
            let record = logs.iter().find(|previous| previous.end.log == log);
            let length = record.map_or(u64::MAX, |previous| previous.end.length);
            limit_to_recoverable(Head { log, length })
        });
        let rank = compute_next_rank(&logs);
        logs.extend(own_ends.last_log_end.map(|end| PreviousLog { end, rank }));
        logs.retain(|log| log.end.length > graph.chain().get_log_length(&log.end.log));

        let last_change = RecordKind::LastChange.read(storage, &[]);
        let mut ends = Vec::from_iter(last_change.map(limit_to_recoverable));
        ends.extend(own_ends.last_log_end);
        for PreviousLog { end, rank } in logs {
            own_ends.staged_writes.add_previous_log(end, rank);
            let length = end.length.min(graph.get_stored_length(&end.log));
            ends.push(Head { length, ..end });
        }
        // Damage to the WAL may have taken a record, and left the entries that it describes.
        if !storage.list_losses().is_empty() {
            for (log, ..) in (graph.iter_logs()).filter(|(_, header, _)| header.writer == self.key)
            {
                ends.extend(find_last_staged_write(graph, log)?);
            }
        }
        for end in ends.into_iter().filter(|end| !graph.tail().is_held(*end)) {
            own_ends.staged_writes.require_end(end);
        }

        let discarded_lengths = RecordKind::DiscardedLengths.read(storage, &[]);
        own_ends.discarded_lengths = discarded_lengths.unwrap_or_default();
        // A crash may have kept a checkpoint, and lost the record of the branch that it discarded.
        let branches = self.storage.take_recovered_branches();
        self.record_losing_branches(branches)
    }

    /// Keeps `branches`, which the chain has replaced, as evidence, and makes new entries follow the
    /// entries that left the view with them.
    pub(crate) fn handle_losing_branches(
        &mut self,
        branches: Vec<LosingBranch>,
    ) -> Result<(), StoreError> {
        match branches.is_empty() {
            true => Ok(()),
            false => self.record_losing_branches(branches),
        }
    }

    fn record_losing_branches(&mut self, branches: Vec<LosingBranch>) -> Result<(), StoreError> {
        let mut lengths = self.own_ends.discarded_lengths.clone();
        for branch in branches {
            let length = lengths.entry(branch.log).or_default();
            *length = branch.length.max(*length);
            self.exchange.reset_log(branch.log);
            self.record_fork(branch.runs);
        }
        let graph = self.storage.graph_mut().ok_or(StoreError::NoGenesis)?;
        lengths.retain(|log, length| {
            let state = graph.chain().logs().get(log);
            state.is_none_or(|state| !state.is_closed && state.length < *length)
        });
        for end in graph.list_withdrawn_heads(&lengths)? {
            self.own_ends.staged_writes.require_end(end);
        }
        let key = RecordKind::DiscardedLengths.build_key(&[]);
        if lengths != self.own_ends.discarded_lengths
            && let Err(error) = self.storage.put_record(&key, codec::encode(&lengths))
        {
            tracing::warn!("cannot store the lengths of discarded branches: {error}");
        }
        self.own_ends.discarded_lengths = lengths;
        Ok(())
    }

    /// The record changes that are stored with the first operations of `log`.
    pub(crate) fn build_log_start_records(&self, log: LogId) -> Vec<RecordChange> {
        let mut changes = self.build_previous_log_records();
        let key = RecordKind::LastLog.build_key(&[]);
        changes.push(RecordChange::put(&key, codec::encode(&log)));
        // After `Storage::record_log_start`, a part of a log that the WAL lost would seem recoverable.
        if let Some(end) = RecordKind::LastChange.read::<Head>(&self.storage, &[])
            && let Some(graph) = self.storage.graph()
            && graph.get_stored_length(&end.log) < end.length
        {
            changes.push(RecordChange::delete(&RecordKind::LastChange.build_key(&[])));
        }
        changes
    }

    /// The record changes that are stored with the membership change that ends at `end`.
    pub(crate) fn build_change_records(&self, end: Head) -> Vec<RecordChange> {
        let is_last_log_open = (self.own_ends.last_log_end)
            .is_some_and(|end| self.own_logs.durable_lengths.contains_key(&end.log));
        let mut changes = match is_last_log_open {
            true => Vec::new(),
            false => self.build_previous_log_records(),
        };
        let key = RecordKind::LastChange.build_key(&[]);
        changes.push(RecordChange::put(&key, codec::encode(&end)));
        changes
    }

    /// Stores the final end of the newest log of operations, and deletes the records of old confirmed logs.
    fn build_previous_log_records(&self) -> Vec<RecordChange> {
        let Some((end, chain)) = self.own_ends.last_log_end.zip(self.storage.chain()) else {
            return Vec::new();
        };
        let logs = read_previous_logs(&self.storage);
        let build_key = |end: Head| RecordKind::PreviousLog.build_key(&end.log.0);
        let rank = compute_next_rank(&logs);
        let record = RecordChange::put(&build_key(end), codec::encode(&PreviousLog { end, rank }));
        let old_ends = logs.iter().rev().skip(MIN_LOG_RECORDS).map(|log| log.end);
        old_ends
            .filter(|end| end.length <= chain.get_log_length(&end.log))
            .map(|end| RecordChange::delete(&build_key(end)))
            .chain([record])
            .collect()
    }

    /// A guarantee must count every earlier write of this node, so there is none while one may be missing.
    pub(crate) fn update_guarantees(&mut self) {
        let is_view_complete =
            || (self.view.read(ViewKind::Latest)).is_some_and(|view| !view.has_staged_writes());
        let is_suspended = self.has_staged_writes()
            || (self.own_ends.are_guarantees_suspended && !is_view_complete());
        self.own_ends.are_guarantees_suspended = is_suspended;
        let has_losses = !self.storage.list_losses().is_empty();
        self.view
            .set_guarantees_suspended(is_suspended || has_losses);
    }
}
