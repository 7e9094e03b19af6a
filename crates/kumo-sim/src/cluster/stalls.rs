//! Whenever a saved write is not progressing, the status of its node names a true cause.

use std::collections::BTreeSet;
use std::time::Duration;

use kumo_log::Head;
use kumo_replica::{Request, Status};
use kumo_view::ViewKind;

use super::{Cluster, NodeId};
use crate::violation::violation;
use crate::{Defect, Violation, WriteId};

/// How long a saved write may stay unconfirmed on a node that names no true cause.
const EXPLANATION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the operator waits for every status to list what is missing.
const WAIVER_DELAY: Duration = Duration::from_secs(5);
/// The reply to a waiver of ranges waits for the view to execute the staged writes again. It may take this many times
/// `max_view_delay` longer than another command.
const RANGE_WAIVER_VIEW_DELAYS: u32 = 500;
/// A waiver may reveal further missing logs.
const MAX_WAIVER_ROUNDS: u32 = 8;
/// Phrases that attribute a stall to the node's own connection.
const CONNECTION_PHRASES: [&str; 2] = ["uplink", "no peer is reachable"];

/// A fact about the simulated world that keeps a node from showing its write as confirmed.
#[derive(Clone, Copy, Debug)]
enum Cause {
    NoRouteToConfirmer,
    NoWorkingMajority,
    /// Another node that this one's data may pass through has a faulty disk.
    FaultyRelay,
    FullDisk,
    Removed,
    MissingDependency,
}

impl Cause {
    fn is_named_in(self, status: &Status) -> bool {
        let wait = status.confirmation_wait.as_ref();
        // The general report of a stall names no cause.
        let wait = wait.filter(|text| !text.contains("has been unconfirmed for"));
        let has_phrase = |phrases: &[&str]| {
            let mut texts = status.problems.iter().chain(wait);
            texts.any(|text| phrases.iter().any(|phrase| text.contains(phrase)))
        };
        match self {
            Self::NoRouteToConfirmer | Self::FaultyRelay => wait.is_some(),
            Self::NoWorkingMajority => wait.is_some() && !has_phrase(&CONNECTION_PHRASES),
            Self::FullDisk => has_phrase(&["full", "space"]),
            Self::Removed => has_phrase(&["removed"]),
            Self::MissingDependency => {
                has_phrase(&["missing entries", "wait for", "waits for", "two branches"])
            }
        }
    }
}

impl Cluster {
    /// Runs with the present faults until each responsive node has confirmed the saved writes that
    /// it stores, or has named a true cause.
    pub fn check_stalls_are_explained(&mut self) -> Result<(), Violation> {
        let deadline = self.now + EXPLANATION_TIMEOUT;
        let mut nodes: Vec<_> = (0..self.nodes.len()).collect();
        loop {
            nodes.retain(|node| self.find_stalled_write(*node).is_some());
            let stalled_count = nodes.len();
            nodes.retain(|node| !self.is_stall_explained(*node));
            (nodes.len()..stalled_count)
                .for_each(|_| self.statistics.count_event("explained stall"));
            let Some(&node) = nodes.first() else {
                return Ok(());
            };
            if self.now >= deadline {
                self.log_statuses();
                let write = self.find_stalled_write(node).map(|(write, _)| write);
                let causes = self.list_causes(node);
                let status = self.get_process(node).replica.get_status();
                return Err(violation!(
                    Diagnosis,
                    "node {node}: {write:?} waits because of {causes:?}, but the status has {:?} and {:?}",
                    status.confirmation_wait,
                    status.problems
                ));
            }
            self.run_for(POLL_INTERVAL)?;
        }
    }

    /// After convergence, waives each log that a status reports as missing, and requires that every
    /// saved write which its member still stores is then confirmed, and that no member needs another waiver.
    pub(crate) fn confirm_blocked_writes(&mut self) -> Result<(), Violation> {
        for round in 0.. {
            let has_staged_writes = |node| {
                let view = self
                    .get_view(node)
                    .and_then(|view| view.read(ViewKind::Latest));
                view.is_some_and(|view| view.has_staged_writes())
            };
            // A removed node learns of no checkpoint, so only a hub can say that its writes are blocked.
            let is_waivable = |node: NodeId| {
                let status = self.get_status(self.list_confirmers()[0]);
                (status.iter().flat_map(|status| &status.blocked_writers))
                    .any(|writer| writer.name == self.nodes[node].name && writer.is_waivable())
            };
            let is_blocked = |node: &NodeId| {
                !self.nodes[*node].is_forked
                    && match self.is_member(*node) {
                        true => {
                            self.find_stalled_write(*node).is_some()
                                || has_staged_writes(*node)
                                || (self.get_status(*node))
                                    .is_some_and(|status| !status.needed_waivers.is_empty())
                        }
                        false => is_waivable(*node),
                    }
            };
            let Some(node) = (0..self.nodes.len()).find(is_blocked) else {
                break;
            };
            if round == MAX_WAIVER_ROUNDS {
                self.log_statuses();
                return Err(violation!(
                    Liveness,
                    "waivers do not confirm the writes of node {node}"
                ));
            }
            self.run_for(WAIVER_DELAY)?;
            // A crash that was scheduled during the faults may have happened only now.
            if (0..self.nodes.len())
                .any(|node| self.is_member(node) && self.nodes[node].process.is_none())
            {
                self.converge()?;
                self.run_for(WAIVER_DELAY)?;
            }
            self.checker
                .ledger
                .forget_unconfirmed_reads(&self.checker.chain().clone());
            let statuses: Vec<_> = (0..self.nodes.len())
                .filter(|node| self.is_member(*node))
                .filter_map(|node| self.get_status(node))
                .collect();
            let waivers = statuses
                .iter()
                .flat_map(|status| status.needed_waivers.clone());
            let changes = Vec::from_iter(waivers.map(kumo_chain::Change::WaiveEntries));
            let has_gap = |log: &kumo_log::LogId| {
                (statuses.iter().flat_map(|status| &status.needed_waivers))
                    .any(|waiver| waiver.log == *log)
            };
            // A hub may have staged the entries of a gap, so its waiver comes first. It may also have to wait for the gap.
            let hub_writers = self
                .get_status(self.list_confirmers()[0])
                .map(|status| status.blocked_writers);
            let waivable = hub_writers
                .into_iter()
                .flatten()
                .filter(|writer| writer.is_waivable());
            let logs = Vec::from_iter(
                waivable
                    .flat_map(|writer| writer.missing_logs)
                    .filter(|log| !has_gap(log)),
            );
            if !changes.is_empty() {
                if round % 2 == 0
                    && !logs.is_empty()
                    && self.waive_logs(self.list_confirmers()[0], &logs)?.is_ok()
                {
                    self.converge()?;
                    continue;
                }
                self.statistics.count_event("waiver of ranges");
                let request = Request::ChangeMembership(changes, Default::default());
                let hub = self.list_confirmers()[0];
                let timeout = super::operator::COMMAND_TIMEOUT
                    + self.config.max_view_delay * RANGE_WAIVER_VIEW_DELAYS;
                let reply = self.run_command_within(hub, request, timeout)?;
                reply.map_err(|error| violation!(Liveness, "cannot waive ranges: {error}"))?;
                self.run_for(WAIVER_DELAY)?;
                self.converge()?;
                continue;
            }
            let writers = statuses
                .into_iter()
                .flat_map(|status| status.blocked_writers);
            let logs: BTreeSet<_> = writers.flat_map(|writer| writer.missing_logs).collect();
            if !logs.is_empty() {
                self.statistics.count_event("waiver");
                let reply =
                    self.run_command(self.list_confirmers()[0], Request::WaiveLogs(logs.into()))?;
                (reply.inspect_err(|_| self.log_statuses()))
                    .map_err(|error| violation!(Liveness, "cannot waive logs: {error}"))?;
            }
            self.converge()?;
            self.check_histories()?;
        }
        for index in 0..self.checker.ledger.writes.len() {
            let node = self.checker.ledger.writes[index].node;
            self.checker.ledger.writes[index].has_torn_dependency = false;
            if self.is_member(node) && !self.nodes[node].is_forked {
                self.checker.ledger.writes[index].may_need_waiver = false;
            }
        }
        // No convergence has waited for the fork proof that discards a write which was excused until now.
        let unconfirmed = self.find_unconfirmed_write();
        if unconfirmed.is_some_and(|write| self.checker.ledger.get(write).is_forked) {
            self.converge()?;
        }
        self.check_writes_are_confirmed()
    }

    /// The oldest saved write that the responsive `node` stores and has not confirmed, with its end.
    fn find_stalled_write(&self, node: NodeId) -> Option<(WriteId, Head)> {
        let state = &self.nodes[node];
        let chain = state.get_chain().filter(|_| state.is_responsive())?;
        self.checker
            .ledger
            .iter_saved(node)
            .find(|(_, end)| chain.get_log_length(&end.log) < end.length && state.is_stored(*end))
    }

    fn is_stall_explained(&self, node: NodeId) -> bool {
        let status = self.get_status(node);
        let status = status.filter(|_| self.config.defect != Some(Defect::EmptyStatus));
        status.is_some_and(|mut status| {
            if self.config.defect == Some(Defect::WrongCause) {
                status.confirmation_wait = Some(CONNECTION_PHRASES[1].into());
            }
            (self.list_causes(node).iter()).any(|cause| cause.is_named_in(&status))
        })
    }

    fn list_causes(&self, node: NodeId) -> Vec<Cause> {
        let linked = self.collect_linked_nodes(node);
        // If no linked node has the checkpoint that promoted a hub, none can tell it from a device.
        let knows_role = |hub: NodeId| {
            let mut chains = linked
                .iter()
                .filter_map(|other| self.nodes[*other].get_chain());
            chains.any(|chain| chain.confirmers().keys.contains(&self.nodes[hub].key))
        };
        let has_confirmer = self
            .list_confirmers()
            .iter()
            .any(|hub| *hub != node && linked.contains(hub) && knows_role(*hub));
        let has_majority = self
            .find_working_majority()
            .is_some_and(|hubs| linked.contains(&hubs[0]));
        let is_faulty_relay = |other: &NodeId| *other != node && self.nodes[*other].is_disk_full;
        let is_staged = self.find_stalled_write(node).is_some_and(|(_, end)| {
            let graph = self.get_storage(node).and_then(|storage| storage.graph());
            graph.is_some_and(|graph| graph.get_held_length(&end.log) < end.length)
        });
        let facts = [
            (Cause::NoRouteToConfirmer, !has_confirmer && !has_majority),
            (Cause::NoWorkingMajority, !has_majority),
            (Cause::FaultyRelay, linked.iter().any(is_faulty_relay)),
            (Cause::FullDisk, self.nodes[node].is_disk_full),
            (Cause::Removed, !self.is_member(node)),
            (Cause::MissingDependency, is_staged),
        ];
        let true_facts = facts.into_iter().filter(|(_, is_true)| *is_true);
        true_facts.map(|(cause, _)| cause).collect()
    }

    /// `node`, and the members that it reaches over working links between members that know each other.
    fn collect_linked_nodes(&self, node: NodeId) -> BTreeSet<NodeId> {
        let is_known = |node: NodeId, peer: NodeId| {
            let members = self.get_members(node);
            members.is_some_and(|set| set.members.contains(&self.nodes[peer].key))
        };
        let (mut linked, mut pending) = (BTreeSet::from([node]), vec![node]);
        while let Some(node) = pending.pop() {
            let links = self.network.links.values();
            for link in links.filter(|link| link.nodes.contains(&node)) {
                let peer = link.nodes[usize::from(link.nodes[0] == node)];
                if self.can_connect(node, peer)
                    && self.is_member(peer)
                    && is_known(node, peer)
                    && is_known(peer, node)
                    && linked.insert(peer)
                {
                    pending.push(peer);
                }
            }
        }
        linked
    }
}
