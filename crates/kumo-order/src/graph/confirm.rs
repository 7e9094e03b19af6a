//! Removes entries that are confirmed, or are on a losing branch of a fork.

use std::collections::BTreeSet;

use kumo_chain::{ChainState, Checkpoint};
use kumo_log::{Hash, LogHeader, LogId, Run, Slice, extend_chain, pack};

use super::Graph;
use crate::{LoadError, LogSlot, log_tail::LogTail};

/// Unconfirmed runs that contradict the confirmed branch of their log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LosingBranch {
    /// The forked log.
    pub log: LogId,
    /// Identifies its writer.
    pub header: LogHeader,
    /// The length of the log on this branch.
    pub length: u64,
    /// The discarded runs, at least one. The last one's signed head proves the fork.
    pub runs: Vec<Run>,
}

impl Graph {
    /// Drops the entries that the next `checkpoint` confirms, and holds those that waited for it.
    ///
    /// `pack_bytes` is decoded only if the checkpoint confirms more of a log than the graph has, while
    /// the graph has some of it.
    pub fn apply_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        pack_bytes: &[u8],
        chain_after: &ChainState,
    ) -> Result<Vec<LosingBranch>, LoadError> {
        assert_eq!(checkpoint.index, self.chain().checkpoint_count());
        let mut slices = None;
        let mut losing_branches = Vec::new();
        for update in &checkpoint.logs {
            let Some(tail) = self.find_active_tail(&update.log) else {
                continue;
            };
            let is_same_branch = match tail.compute_hash_at(update.length)? {
                Some(hash) => hash == update.hash,
                None => {
                    let decode = || pack::decode(pack_bytes).unwrap_or_default();
                    is_prefix_of_pack(tail, slices.get_or_insert_with(decode))
                }
            };
            if !is_same_branch {
                losing_branches.push(load_branch(tail)?);
            }
        }

        self.state.chain = chain_after.clone();
        let mut is_withdrawn = false;
        for branch in &losing_branches {
            is_withdrawn |= self.truncate_log(&branch.log);
        }
        for update in &checkpoint.logs {
            if let Some(slot) = self.state.find_slot(&update.log) {
                self.confirm_prefix(slot, update.length, update.hash);
            }
            self.wake_head_waiters(update.log, update.length);
        }
        (self.waivers).retain(|id, _| id.index >= chain_after.get_log_length(&id.log));
        self.wake_checkpoint_waiters();
        for header in checkpoint
            .effects
            .iter()
            .filter_map(|effect| effect.closed_log)
        {
            is_withdrawn |= self.close_log(header.log_id(chain_after.database()));
        }
        if is_withdrawn || (checkpoint.has_effects() && self.has_miscounted_anchor()) {
            self.withdraw_held_entries();
        }
        self.hold_ready_entries()?;
        self.remove_confirmed_logs();
        Ok(losing_branches)
    }

    /// Moves to a later `chain` without its checkpoints, and keeps every run that is still unconfirmed.
    pub fn reset(&mut self, chain: &ChainState) -> Result<Vec<LosingBranch>, LoadError> {
        let mut losing_branches = Vec::new();
        let mut states = Vec::new();
        for tail in self.state.iter_tails() {
            let Some(state) = chain.logs().get(&tail.id) else {
                continue;
            };
            let hash = tail.compute_hash_at(state.length)?;
            if hash.is_some_and(|hash| hash != state.hash) && !tail.runs.is_empty() {
                losing_branches.push(load_branch(tail)?);
            }
            states.push((tail.id, tail.slot, state));
        }

        self.state.chain = chain.clone();
        let mut is_withdrawn = false;
        for branch in &losing_branches {
            is_withdrawn |= self.truncate_log(&branch.log);
        }
        for (log, slot, state) in states {
            self.confirm_prefix(slot, state.length, state.hash);
            is_withdrawn |= state.is_closed && self.close_log(log);
        }
        // Only the state of waits, of waivers and of anchors' roles depends on the skipped checkpoints.
        let needs_examination = self.has_miscounted_anchor() || !self.waivers.is_empty();
        let first_intact_generation = self.state.first_intact_generation;
        match is_withdrawn || needs_examination {
            true => self.withdraw_held_entries(),
            false => {
                self.state.generation += 1;
                self.schedule_staged_logs();
            }
        }
        if !is_withdrawn {
            self.state.first_intact_generation = first_intact_generation;
        }
        self.hold_ready_entries()?;
        self.remove_confirmed_logs();
        Ok(losing_branches)
    }

    /// Drops the unconfirmed entries of `logs`, and stages those that depend on them.
    pub fn remove_entries(&mut self, logs: &BTreeSet<LogId>) -> Result<(), LoadError> {
        for log in logs {
            self.truncate_log(log);
        }
        self.withdraw_held_entries();
        self.hold_ready_entries()?;
        self.state.remove_confirmed_logs();
        Ok(())
    }

    /// The logs that the unconfirmed entries depend on. It reads all of those entries.
    pub fn collect_referenced_logs(&self) -> Result<BTreeSet<LogId>, LoadError> {
        let mut logs = BTreeSet::new();
        let runs = self
            .iter_active_tails()
            .flat_map(|tail| tail.iter_runs_from(tail.lengths.confirmed));
        let mut runs = Vec::from_iter(runs.map(|(_, run)| run));
        // A spilled batch is then decoded once.
        runs.sort_by_key(|run| run.batch.id);
        for run in runs {
            let entries = run.batch.load_run(run.run_index)?.slice.entries;
            logs.extend(
                entries
                    .iter()
                    .flat_map(|entry| entry.heads)
                    .map(|head| head.log),
            );
        }
        Ok(logs)
    }

    /// It visits every slot, so it waits until at least half of them are unused.
    fn remove_confirmed_logs(&mut self) {
        if self.state.slot_count() >= 2 * self.active_logs.len() {
            self.state.remove_confirmed_logs();
        }
    }

    fn find_active_tail(&self, log: &LogId) -> Option<&LogTail> {
        let tail = self.state.find_tail(log);
        tail.filter(|tail| tail.lengths.stored > tail.lengths.confirmed)
    }

    /// Raises the confirmed length of a log whose stored entries are on the confirmed branch.
    fn confirm_prefix(&mut self, slot: LogSlot, length: u64, hash: Hash) {
        if self.state.get_tail(slot).lengths.held < length {
            self.waits.remove(slot);
        }
        let runs = self.update_log(slot, |tail| {
            tail.raise_confirmed_length(length, hash);
            tail.runs.remove_range(0..=length)
        });
        self.release_runs(runs);
        self.schedule_log(slot);
        self.remove_confirmed_anchors(slot, length);
    }

    /// Ends `log` at its confirmed length. Returns whether that dropped a held entry.
    fn close_log(&mut self, log: LogId) -> bool {
        let is_withdrawn = self.truncate_log(&log);
        if let Some(slot) = self.state.find_slot(&log) {
            self.update_log(slot, |tail| tail.is_closed = true);
        }
        self.wake_head_waiters(log, u64::MAX);
        is_withdrawn
    }

    /// Drops the unconfirmed runs of `log`. Returns whether an entry was held, so that its dependents
    /// must be withdrawn.
    fn truncate_log(&mut self, log: &LogId) -> bool {
        let Some(tail) = self.find_active_tail(log) else {
            return false;
        };
        let (slot, was_held) = (tail.slot, tail.lengths.held > tail.lengths.confirmed);
        let (length, hash) = (tail.lengths.confirmed, tail.confirmed_hash);
        self.waits.remove(slot);
        self.withdraw_log(slot);
        let runs = self.update_log(slot, |tail| {
            (tail.lengths.stored, tail.stored_hash) = (length, hash);
            let runs = tail.runs.remove_range(length + 1..=u64::MAX);
            tail.recount_staged_bytes();
            runs
        });
        self.release_runs(runs);
        self.recent_transfers.clear();
        was_held
    }
}

/// Whether the stored entries of `tail` are the first ones of its slice in a pack.
fn is_prefix_of_pack(tail: &LogTail, slices: &[Slice]) -> bool {
    let index = slices.binary_search_by_key(&tail.id, |slice| slice.log);
    index.is_ok_and(|index| {
        let common = slices[index].intersect(0..tail.lengths.stored);
        extend_chain(tail.confirmed_hash, &common.entries) == tail.stored_hash
    })
}

fn load_branch(tail: &LogTail) -> Result<LosingBranch, LoadError> {
    Ok(LosingBranch {
        log: tail.id,
        header: tail.header,
        length: tail.lengths.stored,
        runs: tail.load_runs(tail.lengths.confirmed..tail.lengths.stored)?,
    })
}
