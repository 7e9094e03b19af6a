//! Changes what the chain state has of the retired logs.

use kumo_chain::{ChainState, LogState, get_birth_count};
use kumo_log::{LogId, PublicKey};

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
