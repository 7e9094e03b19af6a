//! The liveness phase, and the final checks of P1 and P4.

use std::time::Duration;

use kumo_log::{EntryId, LogId};
use kumo_replica::{ConfirmerState, Request};
use kumo_store::StoreError;
use kumo_view::{ViewError, ViewKind, ViewReader};

use super::{Cluster, NodeId};
use crate::checker::CheckError;
use crate::violation::{ensure, violation};
use crate::{Violation, WriteId, WriteState};

/// Longer than the longest retry delay of the protocol, with slack for several in a row.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a converged cluster must stay without a new checkpoint.
const IDLE_DURATION: Duration = Duration::from_millis(1500);

impl Cluster {
    /// Runs until `condition` holds, and fails after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.now + timeout;
        while !condition(self) {
            ensure!(
                self.now < deadline,
                Liveness,
                "the condition is false after {timeout:?}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Ends every fault, and runs until every member shows every saved write as confirmed.
    pub fn converge(&mut self) -> Result<(), Violation> {
        self.heal_network();
        self.config.network.fault_probability = 0.0;
        for node in 0..self.nodes.len() {
            let disk = &self.nodes[node].disk;
            disk.restart_process();
            disk.set_free_bytes(None);
            disk.set_sync_failure(false);
            self.nodes[node].is_disk_full = false;
            self.resume_node(node)?;
        }
        self.run_until_idle(IDLE_DURATION)
    }

    /// Runs until every member that is not dormant shows every saved write as confirmed.
    pub(crate) fn catch_up_members(&mut self) -> Result<(), Violation> {
        self.run_until_idle(Duration::ZERO)
    }

    fn run_until_idle(&mut self, idle_duration: Duration) -> Result<(), Violation> {
        let deadline = self.now + CONVERGENCE_TIMEOUT;
        let mut idle_since = (self.now, u64::MAX);
        loop {
            (0..self.nodes.len()).try_for_each(|node| self.start_node(node))?;
            self.run_for(POLL_INTERVAL)?;
            if self.config.has_single_founder {
                self.resume_small_epoch()?;
            }
            self.abandon_partial_imports();
            self.ignore_importing_devices()?;
            let count = self.checker.chain().checkpoint_count();
            let obstacle = self.find_obstacle();
            if obstacle.is_some() || count != idle_since.1 {
                idle_since = (self.now, count);
            } else if self.now >= idle_since.0 + idle_duration {
                return self.checker.ledger.check_replies();
            }
            if self.now >= deadline {
                self.log_statuses();
                return Err(
                    obstacle.unwrap_or_else(|| violation!(Liveness, "checkpoints never end"))
                );
            }
        }
    }

    /// Whether `node` is a member in the longest chain.
    pub fn is_member(&self, node: NodeId) -> bool {
        !self
            .checker
            .chain()
            .membership()
            .get_roles(&self.nodes[node].key)
            .is_empty()
    }

    /// Finds a bare majority of `current` confirmers that have intact disks and reach each other.
    pub(crate) fn find_working_majority(&self) -> Option<Vec<NodeId>> {
        let confirmers = self.checker.chain().confirmers();
        let is_working = |hub: &NodeId| {
            let node = &self.nodes[*hub];
            let state = self
                .get_status(*hub)
                .and_then(|status| status.confirmer_state);
            state == Some(ConfirmerState::Current)
                && node
                    .get_chain()
                    .is_some_and(|chain| chain.confirmers() == confirmers)
                && node.is_responsive()
                && self.get_view(*hub).is_some()
                && !(node.needs_repair || node.is_disk_failing)
        };
        let hubs: Vec<_> = (0..self.config.hub_count).filter(is_working).collect();
        let select_subset = |mask: usize| -> Vec<_> {
            let indexes = (0..hubs.len()).filter(|index| mask & (1 << index) != 0);
            indexes.map(|index| hubs[index]).collect()
        };
        (0..1 << hubs.len()).map(select_subset).find(|side| {
            let reaches_all = |hub: &NodeId| side.iter().all(|other| self.can_send(*hub, *other));
            side.len() == confirmers.majority() && side.iter().all(reaches_all)
        })
    }

    /// Returns why the cluster has not converged.
    fn find_obstacle(&mut self) -> Option<Violation> {
        let mut members = (0..self.nodes.len())
            .filter(|node| self.is_member(*node) && !self.nodes[*node].is_dormant);
        if let Some(violation) = members.find_map(|node| self.check_caught_up(node).err()) {
            return Some(violation);
        }
        let writes = &self.checker.ledger.writes;
        if let Some(index) = writes
            .iter()
            .position(|write| write.state == WriteState::Pending)
        {
            return Some(violation!(Liveness, "{:?} has no reply", WriteId(index)));
        }
        if let Some(key) = self.checker.ledger.find_abandoned_member(self.chain()) {
            return Some(violation!(
                Access,
                "the reader {key} of an abandoned promotion is still a member"
            ));
        }
        self.check_writes_are_confirmed().err()
    }

    /// The oldest saved write that must be confirmed and is not.
    pub(super) fn find_unconfirmed_write(&self) -> Option<WriteId> {
        self.checker.ledger.find_unconfirmed(
            |node| !self.is_member(node),
            |write| self.lacks_dependency_everywhere(write),
        )
    }

    /// Whether `log` is waived, and a confirmer has staged entries of it, which its writer's placeholders cannot displace.
    pub(super) fn has_staged_originals(&self, log: &LogId) -> bool {
        let hubs = self.list_confirmers().into_iter();
        let mut graphs = hubs.filter_map(|hub| self.get_storage(hub)?.graph());
        self.chain().membership().get_waiver(log).is_some()
            && graphs.any(|graph| graph.get_held_length(log) < graph.get_stored_length(log))
    }

    /// Requires that each saved write is confirmed, unless a fault or a pending waiver excuses it.
    pub(super) fn check_writes_are_confirmed(&self) -> Result<(), Violation> {
        if let Some(write) = self.find_unconfirmed_write() {
            let record = self.checker.ledger.get(write);
            let (node, state) = (record.node, &record.state);
            return Err(violation!(
                ExactlyOnce,
                "{write:?} of node {node} is {state:?}, and never confirmed"
            ));
        }
        Ok(())
    }

    fn check_caught_up(&self, node: NodeId) -> Result<(), Violation> {
        let (Some(process), Some(status)) = (&self.nodes[node].process, self.get_status(node))
        else {
            return Err(violation!(Liveness, "node {node} does not run"));
        };
        let expected = self.checker.chain().checkpoint_count();
        let actual = status.checkpoint_count;
        ensure!(
            actual == expected,
            Liveness,
            "node {node} has {actual} of {expected} checkpoints"
        );
        ensure!(process.is_readable, Liveness, "node {node} is catching up");
        let is_recovering = status.confirmer_state == Some(ConfirmerState::Recovering);
        ensure!(!is_recovering, Liveness, "node {node} is recovering");
        // Placeholders wait while a hub has staged the originals. `confirm_blocked_writes` waives what those lack.
        // The writer's neighbours hold them too.
        let has_gap = |log: &_| {
            let members = (0..self.nodes.len()).filter(|node| self.is_member(*node));
            let statuses = members.filter_map(|member| self.get_status(member));
            let mut waivers = statuses.flat_map(|status| status.needed_waivers);
            self.has_staged_originals(log) && waivers.any(|waiver| waiver.log == *log)
        };
        let logs =
            (process.replica.storage().graph().into_iter()).flat_map(|graph| graph.iter_logs());
        let (mut held_count, mut waiting_count) = (0, 0);
        for (log, _, lengths) in logs {
            match has_gap(&log) {
                true => waiting_count += lengths.held - lengths.confirmed,
                false => held_count += lengths.held - lengths.confirmed,
            }
        }
        ensure!(
            held_count == 0,
            Liveness,
            "node {node} holds {held_count} unconfirmed entries"
        );
        // Own writes whose dependency is lost stay in the view until `confirm_blocked_writes` waives it.
        let count_staged_writes = |view: &ViewReader| -> u64 {
            let graph = process.replica.storage().graph();
            let logs = graph.into_iter().flat_map(|graph| graph.iter_logs());
            logs.filter(|(_, header, _)| {
                header.writer == self.nodes[node].key && process.may_show_staged_writes()
            })
            .map(|(log, _, lengths)| {
                // Only a write whose reply or record may be lost is optional.
                let ledger = &self.checker.ledger;
                let required = ledger.iter_saved(node).filter(|(id, end)| {
                    let write = ledger.get(*id);
                    end.log == log
                        && (write.can_retry || write.is_expected_on_disk)
                        && matches!(write.request, Request::Write { .. })
                });
                (required.map(|(_, end)| end.length))
                    .fold(view.get_log_length(&log), u64::max)
                    .clamp(lengths.held, lengths.stored)
                    - lengths.held
            })
            .sum()
        };
        let length = process.view.read(ViewKind::Latest).map(|view| {
            (
                view.confirmed_length(),
                (view.length()).wrapping_sub(count_staged_writes(&view) + waiting_count),
            )
        });
        let expected = self.checker.chain().confirmed_length();
        ensure!(
            length == Some((expected, expected)),
            Liveness,
            "node {node} has a view of {length:?}, not {expected}"
        );
        Ok(())
    }

    /// Reads the whole history and the own receipts of every member. Call it after convergence.
    ///
    /// A read may meet damage for the first time, so it has until a timeout to succeed. After that, the
    /// earlier faults of a member's disk excuse no failure.
    pub fn check_histories(&mut self) -> Result<(), Violation> {
        let deadline = self.now + CONVERGENCE_TIMEOUT;
        for node in 0..self.nodes.len() {
            // A late fork proof may remove the node meanwhile, and a removed node can refetch nothing.
            while self.is_member(node)
                && !self.nodes[node].is_dormant
                && !self
                    .check_history(node)
                    .map_err(|violation| violation.at_node(node))?
            {
                if self.now >= deadline {
                    self.log_statuses();
                    return Err(violation!(
                        Liveness,
                        "the history of node {node} stays unreadable"
                    ));
                }
                self.converge()?;
            }
            if self.is_member(node) && !self.nodes[node].is_dormant {
                let state = &mut self.nodes[node];
                (state.needs_repair, state.is_disk_failing) = (false, state.is_disk_full);
            }
        }
        Ok(())
    }

    /// Returns whether every read succeeded.
    fn check_history(&mut self, node: NodeId) -> Result<bool, Violation> {
        self.check_published_view(node)?;
        let chain = self.checker.chain();
        let is_confirmer = chain
            .confirmers()
            .find_index(&self.nodes[node].key)
            .is_some();
        let mut indexes = 0..chain.checkpoint_count();
        let history = self.get_process(node).replica.storage().history();
        // The view's cache of checkpoints can hide damage from the reads below.
        let is_unexpected =
            |error| is_confirmer || !matches!(error, StoreError::MissingCheckpoint { .. });
        if indexes.any(|index| history.read_record(index).is_err_and(is_unexpected)) {
            return Ok(false);
        }
        let Some(view) = self.get_process(node).view.read(ViewKind::Confirmed) else {
            return Ok(false);
        };
        // `confirm_blocked_writes` repeats this check after it has waived what such a write waits for.
        let is_blocked = |id: EntryId| {
            let process = self.nodes[node].process.as_ref();
            let process = process.filter(|process| process.may_show_staged_writes());
            let graph = process.and_then(|process| process.replica.storage().graph());
            graph.is_some_and(|graph| {
                (graph.get_held_length(&id.log)..graph.get_stored_length(&id.log))
                    .contains(&id.index)
            })
        };
        let pruned_stride = self
            .config
            .resources
            .as_ref()
            .map_or(1, |resources| resources.scale);
        let result = self
            .checker
            .check_confirmed_history(&view, pruned_stride.into())
            .and_then(|()| {
                let own_writes = self
                    .checker
                    .ledger
                    .writes
                    .iter()
                    .filter(|write| write.node == node);
                own_writes
                    .filter(|write| write.can_retry)
                    .try_for_each(|write| match write.state {
                        WriteState::Saved(id) if !is_blocked(id) => {
                            self.checker.check_receipt(&view, id)
                        }
                        _ => Ok(()),
                    })
            });
        // After a fast-forward, a node fetches its own receipts.
        if matches!(result, Err(CheckError::Read(ViewError::Pruned(_)))) {
            return Ok(false);
        }
        self.excuse_read_failure(node, result.map(|()| true))
    }

    pub(crate) fn log_statuses(&self) {
        for (node, state) in self.nodes.iter().enumerate() {
            let Some(process) = &state.process else {
                continue;
            };
            let logs = process
                .replica
                .storage()
                .graph()
                .into_iter()
                .flat_map(|graph| graph.iter_logs());
            let logs: Vec<_> = logs.map(|(log, _, lengths)| (log, lengths)).collect();
            let (status, view_status) = (process.replica.get_status(), process.view.get_status());
            tracing::info!("node {node}: {status:?}\n{view_status:?}\n{logs:?}");
        }
    }
}
