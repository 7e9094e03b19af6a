//! Which logs a node must know exactly, derived from the checkpoints without the product's rules of retirement.

use std::collections::BTreeMap;

use kumo_chain::{ChainState, Change, Checkpoint};
use kumo_log::{Hash, LogId};

use crate::Violation;
use crate::violation::ensure;

/// Each length and hash that a log has had, with the index of that checkpoint.
type LogEnds = Vec<(u64, (u64, Hash))>;

/// The ends of the confirmed logs after some checkpoints.
#[derive(Clone, Default)]
pub(crate) struct LogModel {
    ends: BTreeMap<LogId, LogEnds>,
    /// No run reaches the default.
    generation_log_count: Option<u64>,
    new_log_count: u64,
    /// The checkpoint counts at which the previous and the current generation started.
    generation_starts: [u64; 2],
}

impl LogModel {
    /// `log_count` is the number of logs after `checkpoint`, closed ones included.
    pub fn add_checkpoint(&mut self, checkpoint: &Checkpoint, log_count: u64) {
        for update in &checkpoint.logs {
            let ends = self.ends.entry(update.log).or_default();
            self.new_log_count += u64::from(ends.is_empty());
            ends.push((checkpoint.index, (update.length, update.hash)));
        }
        for change in checkpoint.effects.iter().flat_map(|effect| &effect.changes) {
            if let Change::SetGenerationLogCount(count) = change {
                self.generation_log_count = Some(*count);
            }
        }
        if self.generation_starts[1] == 0 {
            self.new_log_count = log_count;
        }
        if (self.generation_log_count).is_some_and(|count| self.new_log_count >= count) {
            self.generation_starts = [self.generation_starts[1], checkpoint.index + 1];
            self.new_log_count = 0;
        }
    }

    /// `chain` has an end that each log once had, or none. It has the last end if the log has changed within two
    /// generations, or `has_unconfirmed_entries` on that node. It also says so, unless the `newest` chain retires the log.
    pub fn check_chain(
        &self,
        chain: &ChainState,
        complete_chain: &ChainState,
        newest: &Self,
        has_unconfirmed_entries: impl Fn(&LogId) -> bool,
    ) -> Result<(), Violation> {
        let (horizon, expected_horizon) = (chain.horizon(), self.generation_starts[0]);
        ensure!(
            horizon == expected_horizon,
            StablePrefix,
            "the horizon is {horizon}, expected {expected_horizon}"
        );
        for (log, expected) in complete_chain.logs().resident() {
            let (actual, ends) = (
                chain.logs().get(log),
                self.ends.get(log).map_or(&[][..], Vec::as_slice),
            );
            let is_claimed = chain.is_log_known(log, kumo_chain::get_birth_count(&expected.header));
            let is_required = |model: &Self| {
                expected.is_closed
                    || has_unconfirmed_entries(log)
                    || ends
                        .iter()
                        .any(|(index, _)| *index >= model.generation_starts[0])
            };
            let is_valid = match is_required(self) || is_claimed {
                true => (is_claimed || !is_required(newest)) && actual == Some(*expected),
                false => actual.is_none_or(|state| {
                    ends.contains(&(state.checkpoint_index, (state.length, state.hash)))
                }),
            };
            ensure!(
                is_valid,
                StablePrefix,
                "log {log} has the state {actual:?} and is_log_known {is_claimed}, expected {expected:?}"
            );
        }
        ensure!(
            (self
                .ends
                .keys()
                .copied()
                .chain(chain.logs().iter().map(|(log, _)| log)))
            .all(|log| complete_chain.logs().contains_key(&log)),
            StablePrefix,
            "a chain has a log that is not confirmed, or the complete one lacks a log"
        );
        Ok(())
    }
}
