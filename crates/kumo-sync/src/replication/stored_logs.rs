//! The stored logs, as the entry exchange sees them.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use kumo_log::{LogId, Run};
use kumo_order::Graph;

use super::LocalLogs;

/// The logs of a graph, without the own entries that are not durable yet.
pub struct StoredLogs<'a> {
    /// The graph.
    pub graph: &'a mut Graph,
    /// Limits this process's own logs, whose entries are sent only once they are durable.
    durable_lengths: &'a BTreeMap<LogId, u64>,
}

impl<'a> StoredLogs<'a> {
    /// `durable_lengths` has the durable length of each log of this process.
    pub fn new(graph: &'a mut Graph, durable_lengths: &'a BTreeMap<LogId, u64>) -> Self {
        Self {
            graph,
            durable_lengths,
        }
    }
}

impl LocalLogs for StoredLogs<'_> {
    fn list_logs(&self) -> Vec<LogId> {
        self.graph.iter_logs().map(|(log, ..)| log).collect()
    }

    fn get_available(&self, log: &LogId) -> Range<u64> {
        let limit = self.durable_lengths.get(log).copied().unwrap_or(u64::MAX);
        let start = self.graph.chain().get_log_length(log);
        start..self.graph.get_relayable_length(log).min(limit).max(start)
    }

    fn get_anchored_length(&self, log: &LogId) -> u64 {
        self.graph.get_anchored_length(log)
    }

    fn get_first_missing(&self, log: &LogId) -> Option<u64> {
        let is_closed = self
            .graph
            .chain()
            .logs()
            .get(log)
            .is_some_and(|state| state.is_closed);
        (!is_closed).then(|| self.graph.get_stored_length(log))
    }

    fn list_last_logs(&self, logs: &[LogId]) -> Vec<LogId> {
        self.graph.list_last_logs(logs)
    }

    fn take_batch(
        &mut self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
    ) -> Option<Bytes> {
        let batch = self.graph.next_batch(pending, max_bytes);
        batch
            .inspect_err(|error| tracing::error!("cannot read entries for a peer: {error}"))
            .ok()?
    }

    fn take_causal_runs(
        &mut self,
        pending: &mut BTreeMap<LogId, Range<u64>>,
        max_bytes: usize,
        split_logs: &[LogId],
        may_split: impl Fn(&LogId) -> bool,
    ) -> Vec<Run> {
        (self
            .graph
            .take_causal_runs(pending, max_bytes, split_logs, may_split))
        .inspect_err(|error| tracing::error!("cannot read entries for a peer: {error}"))
        .unwrap_or_default()
    }
}
