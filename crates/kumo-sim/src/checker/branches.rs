//! The branches of forked logs that one node has stored, and which of them lost.

use std::collections::{BTreeMap, BTreeSet};

use kumo_chain::ChainState;
use kumo_log::{EntryId, Head};
use kumo_order::{Graph, reference::Lengths};
use xxhash_rust::xxh3::xxh3_64;

use super::WriteLedger;

/// It survives restarts and restores, and a clone inherits it.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoredBranches {
    /// The end of each branch, with the checksums of the entries that were unconfirmed.
    branches: BTreeSet<(Head, Vec<(EntryId, u64)>)>,
}

impl StoredBranches {
    /// Records the unconfirmed entries of forked keys in `graph`. Call it after each step of the node.
    pub fn record_branches(&mut self, graph: &Graph, ledger: &WriteLedger) {
        for (log, header, lengths) in graph.iter_logs() {
            let length = lengths.stored;
            if ledger.may_have_forked(&header.writer)
                && let Ok(Some(slice)) = graph.load_slice(&log, lengths.confirmed..length)
            {
                let entries = slice.entries.iter_bytes().enumerate();
                let checksums =
                    entries.map(|(offset, bytes)| (slice.get_id(offset), xxh3_64(bytes)));
                self.branches
                    .insert((Head { log, length }, checksums.collect()));
            }
        }
    }

    /// The length of each log's longest stored branch that has another entry than `chain` at some index.
    pub(super) fn compute_losing_lengths(
        &self,
        chain: &ChainState,
        confirmed_checksums: &BTreeMap<EntryId, u64>,
    ) -> Lengths {
        let is_contradicted = |(id, checksum): &(EntryId, u64)| {
            id.index < chain.get_log_length(&id.log) && confirmed_checksums[id] != *checksum
        };
        // The branches of a log ascend by length, so the longest is inserted last.
        (self.branches.iter())
            .filter(|(_, checksums)| checksums.iter().any(is_contradicted))
            .map(|(end, _)| (end.log, end.length))
            .collect()
    }
}
