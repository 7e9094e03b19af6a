//! Which entries the disk faults have destroyed, derived from what the nodes store and not from what they report.

use kumo_log::{Head, LogId, Slice};
use kumo_order::reference::Lengths;

use super::{Cluster, NodeId};
use crate::checker::{DestroyedEntries, is_met};
use crate::{WriteId, WriteState};

/// The extent of the entries and checkpoints on a disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holdings {
    pub checkpoint_count: u64,
    pub lengths: Lengths,
}

impl Cluster {
    /// What the process of `node` holds. With `includes_staged`, also the entries that wait for a dependency.
    fn collect_holdings(&self, node: NodeId, includes_staged: bool) -> Holdings {
        let Some(graph) = self.get_storage(node).and_then(|storage| storage.graph()) else {
            return Holdings::default();
        };
        // The process may have crashed in the step that stored the newest checkpoint.
        let count = graph.chain().checkpoint_count();
        let chain = self.checker.iter_chains().nth(count as usize);
        let logs = chain.unwrap_or(self.chain()).logs().iter();
        let mut lengths = Lengths::from_iter(logs.map(|(log, state)| (log, state.length)));
        if chain.is_none() {
            let logs = graph.chain().logs().resident().iter();
            lengths.extend(logs.map(|(log, state)| (*log, state.length)));
        }
        lengths.extend(
            graph
                .iter_logs()
                .map(|(log, _, lengths)| match includes_staged {
                    true => (log, lengths.stored),
                    false => (log, lengths.held),
                }),
        );
        Holdings {
            checkpoint_count: count,
            lengths,
        }
    }

    /// Adds what the process of `node` stores to all that its machine has ever stored.
    pub(super) fn record_holdings(&mut self, node: NodeId) {
        let holdings = self.collect_holdings(node, true);
        let maximum = &mut self.nodes[node].max_holdings;
        maximum.checkpoint_count = maximum.checkpoint_count.max(holdings.checkpoint_count);
        for (log, length) in holdings.lengths {
            let max_length = maximum.lengths.entry(log).or_default();
            *max_length = length.max(*max_length);
        }
    }

    /// Compares what the just started `node` holds with all that its machine has ever stored.
    pub(super) fn compute_destroyed_entries(&self, node: NodeId) -> DestroyedEntries {
        let state = &self.nodes[node];
        if !(state.is_damaged || state.is_copy) {
            return DestroyedEntries::default();
        }
        let (held, maximum) = (self.collect_holdings(node, false), &state.max_holdings);
        let ranges = (maximum.lengths.iter())
            .map(|(log, length)| (*log, held.lengths.get(log).copied().unwrap_or(0)..*length));
        DestroyedEntries {
            checkpoint_indexes: held.checkpoint_count..maximum.checkpoint_count,
            entry_indexes: ranges.filter(|(_, range)| !range.is_empty()).collect(),
        }
    }

    /// Whether the saved `write` has or follows an unconfirmed entry that neither its node nor any member stores.
    pub(super) fn lacks_dependency_everywhere(&self, write: WriteId) -> bool {
        let record = self.checker.ledger.get(write);
        let WriteState::Saved(first) = record.state else {
            return false;
        };
        let nodes = 0..self.nodes.len();
        let nodes =
            Vec::from_iter(nodes.filter(|node| *node == record.node || self.is_member(*node)));
        let (chain, mut found_lengths) = (self.chain(), Lengths::new());
        let mut heads = vec![Head {
            log: first.log,
            length: first.index + record.entry_count as u64,
        }];
        while let Some(head) = heads.pop() {
            while !is_met(chain, &found_lengths, head) {
                let found_length = found_lengths.get(&head.log).copied().unwrap_or(0);
                let indexes = found_length.max(chain.get_log_length(&head.log))..head.length;
                let Some(slice) =
                    (nodes.iter()).find_map(|node| self.load_entries(*node, head.log, &indexes))
                else {
                    return true;
                };
                heads.extend(slice.entries.iter().flat_map(|entry| entry.heads));
                found_lengths.insert(head.log, slice.end());
            }
        }
        false
    }

    /// Loads a prefix of the entries of `log` at `indexes` that is not empty, if `node` stores one.
    fn load_entries(
        &self,
        node: NodeId,
        log: LogId,
        indexes: &std::ops::Range<u64>,
    ) -> Option<Slice> {
        let storage = self.get_storage(node)?;
        let graph = storage.graph()?;
        let end = indexes.end.min(graph.get_stored_length(&log));
        if indexes.start < end {
            return graph.load_slice(&log, indexes.start..end).ok()?;
        }
        let runs = (storage.load_detached_runs(storage.find_detached_writer(&log)?)).ok()?;
        let slices = runs.into_iter().map(|run| run.slice);
        slices
            .filter(|slice| slice.log == log)
            .find(|slice| (slice.start..slice.end()).contains(&indexes.start))
            .map(|slice| slice.intersect(indexes.clone()))
    }
}
