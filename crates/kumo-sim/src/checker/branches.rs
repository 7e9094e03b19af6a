//! The branches of forked logs that one node has stored, and which of them lost.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::ChainState;
use kumo_log::{EntryId, Hash, Head, Run, extend_chain};
use kumo_order::{Graph, reference::Lengths};

use super::WriteLedger;

/// It survives restarts and restores, and a clone inherits it.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoredBranches {
    /// The end of each branch, with its chain hash at each length that its stored runs cover.
    branches: BTreeSet<(Head, BTreeMap<u64, Hash>)>,
}

impl StoredBranches {
    /// Records the unconfirmed entries of forked keys in `graph`. Call it after each step of the node.
    pub fn record_graph(&mut self, graph: &Graph, ledger: &WriteLedger) {
        let logs = graph.iter_logs();
        for (log, _, lengths) in
            logs.filter(|(_, header, _)| ledger.may_have_forked(&header.writer))
        {
            let load_run = |index| graph.load_run(EntryId { log, index }).ok().flatten();
            let runs =
                std::iter::successors(load_run(lengths.confirmed), |run| load_run(run.slice.end()));
            let length = lengths.stored;
            self.record_branch(Head { log, length }, runs);
        }
    }

    /// Records a branch that has `runs`, and ends at `end`.
    pub fn record_branch(&mut self, end: Head, runs: impl IntoIterator<Item = Run>) {
        let mut hashes = BTreeMap::new();
        for Run {
            slice,
            previous_hash,
            ..
        } in runs
        {
            hashes.insert(slice.start, previous_hash);
            for index in slice.start..slice.end() {
                let entry = slice.intersect(index..index + 1);
                hashes.insert(index + 1, extend_chain(hashes[&index], &entry.entries));
            }
        }
        self.branches.insert((end, hashes));
    }

    /// The length of each log's longest stored branch that one of `chains` contradicts.
    pub(super) fn compute_losing_lengths(&self, chains: &[&ChainState]) -> Lengths {
        let losing_branches = self.branches.iter().filter(|(end, hashes)| {
            (chains.iter().filter_map(|chain| chain.logs().get(&end.log))).any(|state| {
                hashes
                    .get(&state.length)
                    .is_some_and(|hash| *hash != state.hash)
            })
        });
        // The branches of a log ascend by length, so the longest is inserted last.
        losing_branches
            .map(|(end, _)| (end.log, end.length))
            .collect()
    }
}
