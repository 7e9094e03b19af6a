//! Changes what the chain state has of the retired logs.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, LogState, get_birth_count};
use kumo_log::{LogId, PublicKey, batch::read_directory};

use super::Storage;
use crate::error::StoreError;

impl Storage {
    /// The logs with an unconfirmed or a detached entry, each with its birth count.
    pub fn list_open_logs(&self) -> Vec<(LogId, u64)> {
        self.tail
            .iter()
            .flat_map(|tail| tail.collect_open_logs())
            .collect()
    }

    /// The logs with an unconfirmed entry that the later `chain` does not know. It cannot be installed with any.
    pub fn list_blocking_logs(&self, chain: &ChainState) -> Vec<(LogId, u64)> {
        let logs = self.graph().into_iter().flat_map(|graph| graph.iter_logs());
        logs.map(|(log, header, _)| (log, get_birth_count(&header)))
            .filter(|(log, birth_count)| !chain.is_log_known(log, *birth_count))
            .collect()
    }

    /// Whether `log` has detached entries, and the chain does not say which of them are confirmed.
    pub fn is_detached_log_unknown(&self, log: &LogId) -> bool {
        (self.tail.as_ref()).is_some_and(|tail| tail.is_detached_log_unknown(log))
    }

    /// Makes `logs`, which are older than `checkpoint_count`, unknown. Their unconfirmed entries leave the graph, and stay
    /// in the WAL as detached ones until their log is known again.
    pub fn detach_logs(
        &mut self,
        checkpoint_count: u64,
        logs: &BTreeSet<LogId>,
    ) -> Result<(), StoreError> {
        self.change_tail(|tail, wal, history| {
            let mut directories = Vec::new();
            for stored in wal.iter_batches() {
                let mut runs = read_directory(&stored.read_content()?.1)?;
                runs.retain(|run| logs.contains(&run.log));
                directories.push((stored.id, runs));
            }
            let mut chain = tail.graph.chain().clone();
            let other_logs = tail.graph.iter_logs().map(|(log, ..)| log);
            let other_logs = other_logs.filter(|log| !logs.contains(log));
            chain.forget_logs(checkpoint_count, |_, _| true, other_logs);
            history.set_smaller_chain(chain.clone());
            // The runs are pinned also after a failure, since the graph has released them by then.
            let removal = tail.graph.remove_entries(logs);
            let reset = tail.graph.reset(&chain);
            for (id, runs) in directories {
                tail.pin_detached_runs(id, runs);
            }
            Ok(removal.and(reset).map(drop)?)
        })
    }

    /// Forgets the retired logs that are older than `checkpoint_count`, except those of `kept_writer` and those that the
    /// WAL or the history refers to. Of the older logs, only those with an unconfirmed entry can be extended afterwards.
    pub fn forget_logs(
        &mut self,
        checkpoint_count: u64,
        kept_writer: PublicKey,
    ) -> Result<(), StoreError> {
        self.change_tail(|tail, _, history| {
            let (mut chain, referenced_logs) = (
                tail.graph.chain().clone(),
                tail.graph.collect_referenced_logs()?,
            );
            let first_index = history.reader().get_first_index();
            let is_kept = |log: &LogId, state: &LogState| {
                state.header.writer == kept_writer
                    || state.checkpoint_index >= first_index
                    || tail.birth_counts.contains_key(log)
                    || referenced_logs.contains(log)
            };
            chain.forget_logs(
                checkpoint_count,
                is_kept,
                tail.graph.iter_logs().map(|(log, ..)| log),
            );
            history.set_smaller_chain(chain.clone());
            Ok(tail.graph.reset(&chain).map(drop)?)
        })
    }

    /// Durably replaces the chain by the result of `add_logs`, which makes retired logs known.
    pub fn learn_logs(&mut self, add_logs: impl FnOnce(&mut ChainState)) -> Result<(), StoreError> {
        self.change_tail(|tail, _, history| {
            let mut chain = history.chain().ok_or(StoreError::NoGenesis)?.clone();
            add_logs(&mut chain);
            history.store_larger_chain(chain.clone())?;
            Ok(tail.graph.reset(&chain).map(drop)?)
        })
    }
}
