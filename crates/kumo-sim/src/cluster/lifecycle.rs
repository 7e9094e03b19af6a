//! Starting and stopping processes, and the faults of their disks.

use std::sync::Arc;
use std::time::Duration;

use std::collections::BTreeSet;

use kumo_log::{Head, LogId};
use kumo_store::{MemoryBootMarker, MemoryFileSystem, Storage};
use kumo_view::Step;
use rand::RngExt;

use super::damage::LatentDamage;
use super::node::{Node, create_new_key_marker};
use super::operator::DiskLoss;
use super::{Cluster, NodeId};
use crate::view_disk::ViewDisk;
use crate::violation::{ensure, violation};
use crate::{Defect, Violation, WriteId, WriteState};

/// A copy of a node's data directory.
#[derive(Default)]
pub struct Backup {
    disk: MemoryFileSystem,
    view_disk: ViewDisk,
    /// The writes that are certain to be in it.
    saved_writes: BTreeSet<WriteId>,
    /// The checkpoints in it, if its process ran.
    checkpoint_count: Option<u64>,
    is_damaged: bool,
    is_mirror_damaged: bool,
}

impl Cluster {
    /// Starts the process of `node` unless it runs. A faulty disk may make the start fail.
    pub fn start_node(&mut self, node: NodeId) -> Result<(), Violation> {
        let seed = self.random.random();
        self.start_process(node, seed)
    }

    /// Kills the process of `node`. A power loss also drops unsynced data and the boot marker.
    pub fn stop_node(&mut self, node: NodeId, is_power_loss: bool) {
        tracing::info!(now = ?self.now, "stop node {node}, power loss: {is_power_loss}");
        self.record_mirror_repair(node);
        self.record_holdings(node);
        self.update_disk_loss(node, is_power_loss);
        let own_logs = self.collect_own_logs(node);
        let state = &mut self.nodes[node];
        for (_, request) in state
            .process
            .take()
            .into_iter()
            .flat_map(|process| process.requests)
        {
            let write = &mut self.checker.ledger.writes[request.write.0];
            (write.interrupted_attempts).push((own_logs.clone(), write.seen_lengths.clone()));
            write.state = match request.previous_state {
                WriteState::Pending => WriteState::Unknown,
                state => state,
            };
        }
        state.disk.restart_process();
        if is_power_loss {
            state.disk.lose_power(&mut self.random);
            if self.random.random() {
                state.view_disk.drop_unsynced_rows();
            }
            state.marker.clear_marker();
            state.shown.is_marker_lost = true;
            if let Some(disks) = state.disks_at_start.take() {
                (state.disk, state.view_disk) = disks;
            }
        }
        self.reset_links(node);
    }

    /// The logs of the key of `node` that its process has in its graph.
    fn collect_own_logs(&self, node: NodeId) -> BTreeSet<LogId> {
        let graph = self.get_storage(node).and_then(|storage| storage.graph());
        (graph.into_iter().flat_map(|graph| graph.iter_logs()))
            .filter_map(|(log, header, _)| (header.writer == self.nodes[node].key).then_some(log))
            .collect()
    }

    /// Attributes the own logs that a starting process has recovered to the earlier attempts of each unanswered
    /// write. The log of an append that crashed may have been in no graph of its own process.
    fn record_recovered_logs(&mut self, node: NodeId) {
        let own_logs = self.collect_own_logs(node);
        for write in &mut self.checker.ledger.writes {
            if write.node == node
                && write.state == WriteState::Unknown
                && write.late_retries.is_empty()
            {
                (write.interrupted_attempts).push((own_logs.clone(), write.seen_lengths.clone()));
            }
        }
    }

    /// Makes the process of `node` crash at the I/O call after the next `call_count`.
    pub fn crash_after_calls(&mut self, node: NodeId, call_count: u64, is_power_loss: bool) {
        self.nodes[node].disk.crash_after_calls(call_count);
        self.nodes[node].is_crash_power_loss = is_power_loss;
    }

    /// Suspends the process of `node`. Its clock keeps running.
    pub fn pause_node(&mut self, node: NodeId) {
        tracing::info!(now = ?self.now, "pause node {node}");
        if let Some(process) = &mut self.nodes[node].process {
            process.backlog.get_or_insert_default();
        }
    }

    /// Lets a paused process continue.
    pub fn resume_node(&mut self, node: NodeId) -> Result<(), Violation> {
        let process = self.nodes[node].process.as_mut();
        let backlog = process.and_then(|process| process.backlog.take());
        backlog
            .into_iter()
            .flatten()
            .try_for_each(|event| self.handle_event(node, event))
    }

    /// Slows each sync of `node`, and of no other node, by `delay`.
    pub fn set_sync_delay(&mut self, node: NodeId, delay: Duration) {
        self.sync_delay = Some((node, delay));
    }

    /// Slows each step of the view of the running `node` by `delay`.
    pub fn set_view_delay(&mut self, node: NodeId, delay: Duration) {
        self.get_process(node).view_delay = delay;
    }

    /// Limits the unconfirmed entries that the running `node` admits from its camps.
    pub fn set_admission_window(&mut self, node: NodeId, entry_count: u64) {
        (self.get_process(node).replica).set_admission_window(entry_count);
    }

    /// Shifts the wall clock of `node` from the true time.
    pub fn set_clock_offset(&mut self, node: NodeId, offset_ms: i64) {
        self.nodes[node].clock_offset_ms = offset_ms;
    }

    /// Like [`Self::restore_disk`], but by copying files, which the node recognizes.
    pub fn restore_files(&mut self, node: NodeId, backup: &Backup) {
        self.restore_disk(node, backup);
        self.nodes[node].is_data_copied = true;
        self.record_detectable_loss(node, false);
    }

    /// Copies the data directory of `node` at one instant.
    pub fn back_up_disk(&mut self, node: NodeId) -> Backup {
        self.checker.ledger.record_disk_copy(node);
        let state = &self.nodes[node];
        let writes = self.checker.ledger.writes.iter().enumerate();
        let saved = writes
            .filter(|(_, write)| write.node == node && matches!(write.state, WriteState::Saved(_)));
        let saved = saved.filter(|(_, write)| write.can_retry && state.latent_damage.is_none());
        Backup {
            disk: state.disk.copy_disk(),
            view_disk: state.view_disk.copy_disk(),
            saved_writes: saved.map(|(index, _)| WriteId(index)).collect(),
            checkpoint_count: state.get_chain().map(|chain| chain.checkpoint_count()),
            is_damaged: state.is_damaged,
            is_mirror_damaged: state.is_mirror_damaged,
        }
    }

    /// Kills the process of `node` and puts `backup` in place of its data directory.
    pub fn restore_disk(&mut self, node: NodeId, backup: &Backup) {
        let storage = self.get_storage(node);
        let durable_count = storage.map(|storage| storage.history().durable_checkpoint_count());
        self.stop_node(node, false);
        tracing::info!(now = ?self.now, "node {node} gets a disk with {} files", backup.disk.list_files().len());
        self.record_disk_loss(node, &backup.saved_writes);
        if backup.disk.list_files().is_empty() {
            self.record_detectable_loss(node, false);
        } else if backup.checkpoint_count.is_some() && backup.checkpoint_count < durable_count {
            self.record_detectable_loss(node, true);
        }
        let state = &mut self.nodes[node];
        (state.disk, state.view_disk) = (backup.disk.copy_disk(), backup.view_disk.copy_disk());
        (state.is_damaged, state.is_copy) = (backup.is_damaged, true);
        state.needs_repair = backup.is_damaged;
        state.is_mirror_damaged = backup.is_mirror_damaged;
        state.latent_damage = backup.is_damaged.then_some(LatentDamage::Anywhere);
        (state.is_disk_failing, state.is_disk_full) = (false, false);
        for write in self
            .checker
            .ledger
            .writes
            .iter_mut()
            .filter(|write| write.node == node)
        {
            write.is_expected_on_disk &= write.can_retry;
            write.is_key_stored &= write.can_retry && !backup.is_damaged;
            write.expected_first = None;
        }
        if self.config.defect == Some(Defect::ForgedBootMarker) {
            (state.marker, state.shown.is_marker_lost) = (create_new_key_marker(), true);
        }
    }

    /// Kills the process of `node` and deletes its data directory.
    pub fn wipe_disk(&mut self, node: NodeId) {
        self.restore_disk(node, &Backup::default());
    }

    /// Makes the view store of `node` fail its checksums.
    pub fn corrupt_view(&mut self, node: NodeId) {
        tracing::info!(now = ?self.now, "corrupt the view store of node {node}");
        self.nodes[node].view_disk.corrupt_rows();
        self.nodes[node].is_damaged = true;
        self.nodes[node].needs_repair = true;
    }

    /// Limits the free space of the disk of `node`, or removes the limit.
    pub fn set_free_bytes(&mut self, node: NodeId, free_bytes: Option<u64>) {
        tracing::info!(now = ?self.now, "node {node} has {free_bytes:?} free bytes");
        self.nodes[node].disk.set_free_bytes(free_bytes);
        self.nodes[node].is_disk_failing |= free_bytes.is_some();
        self.nodes[node].is_disk_full = free_bytes.is_some();
    }

    /// Sets whether the view store of `node` lacks space for new rows.
    pub fn set_view_store_full(&mut self, node: NodeId, is_full: bool) {
        self.nodes[node].view_disk.set_full(is_full);
    }

    /// Makes the next fsync of `node` fail.
    pub fn fail_next_sync(&mut self, node: NodeId) {
        tracing::info!(now = ?self.now, "the next fsync of node {node} fails");
        self.nodes[node].disk.set_sync_failure(true);
        self.nodes[node].is_disk_failing = true;
    }

    /// Adds a stopped machine with the key of `node` and a copy of its data directory.
    pub fn clone_node(&mut self, node: NodeId) -> NodeId {
        self.checker.ledger.record_disk_copy(node);
        self.record_holdings(node);
        let original = &self.nodes[node];
        let clone = Node {
            genesis: original.genesis.clone(),
            disk: original.disk.copy_disk(),
            view_disk: original.view_disk.copy_disk(),
            marker: MemoryBootMarker::new(),
            is_copy: true,
            disk_loss: Some(DiskLoss::Possible),
            max_holdings: original.max_holdings.clone(),
            is_damaged: original.is_damaged,
            needs_repair: original.needs_repair,
            latent_damage: original.latent_damage,
            is_mirror_damaged: original.is_mirror_damaged,
            branches: original.branches.clone(),
            application: original.application.clone(),
            ..Node::new(original.name.clone(), original.keypair.clone())
        };
        tracing::info!(now = ?self.now, "node {} is a clone of node {node}", self.nodes.len());
        self.nodes.push(clone);
        self.nodes.len() - 1
    }

    /// Restarts `node` together with a clone of its process image, so that both sign the same logs.
    pub fn fork_node(&mut self, node: NodeId) -> Result<NodeId, Violation> {
        self.stop_node(node, false);
        let (clone, seed) = (self.clone_node(node), self.random.random());
        self.checker.ledger.forked_keys.insert(self.nodes[node].key);
        for node in [node, clone] {
            self.nodes[node].is_forked = true;
            self.start_process(node, seed)?;
        }
        Ok(clone)
    }

    fn start_process(&mut self, node: NodeId, seed: [u8; 32]) -> Result<(), Violation> {
        if self.nodes[node].process.is_some() || self.nodes[node].is_dormant {
            return Ok(());
        }
        let _span = tracing::error_span!("node", node, now = ?self.now).entered();
        tracing::info!("start");
        self.event_number += 1;
        self.record_latent_damage(node);
        let state = &mut self.nodes[node];
        if self.config.defect == Some(Defect::DeferredSync) && node >= self.config.hub_count {
            state.disks_at_start = Some((state.disk.copy_disk(), state.view_disk.copy_disk()));
        }
        // The WAL also has the losing runs that arrived in one batch with new ones, and that no graph held.
        if !self.checker.ledger.forked_keys.is_empty()
            && let Ok(mut storage) =
                Storage::open(Arc::new(state.disk.copy_disk()), self.config.storage)
        {
            for branch in storage.take_recovered_branches() {
                // `branch.length` would include the detached runs, which no hash connects to this branch.
                let last_run = branch.runs.last().expect("a branch has a run");
                let (log, length) = (branch.log, last_run.slice.end());
                state
                    .branches
                    .record_branch(Head { log, length }, branch.runs);
            }
        }
        match state.open_process(
            &self.config,
            self.database,
            (self.event_number, seed),
            self.now,
        ) {
            Ok(process) => {
                state.is_data_copied = false;
                let report = process.replica.storage().recovery_report();
                let is_expected =
                    state.is_damaged || !report.has_lost_state() || self.config.defect.is_some();
                ensure!(
                    is_expected,
                    Robustness,
                    "node {node} reports damage to an intact disk: {report:?}"
                );
                let has_fork = !self.checker.ledger.forked_keys.is_empty();
                ensure!(
                    process.staged_writer.is_none()
                        || state.is_damaged
                        || state.is_copy
                        || has_fork
                        || self.config.defect.is_some(),
                    Robustness,
                    "node {node} lacks dependencies of its writes on an intact disk"
                );
                state.process = Some(process);
                self.get_process(node).destroyed = self.compute_destroyed_entries(node);
                self.record_recovered_logs(node);
                self.start_router(node);
                if !self.nodes[node].disk.has_crashed() {
                    self.check_losses_are_reported(node)?;
                    self.nodes[node].latent_damage = None;
                }
            }
            Err(_) if state.disk.has_crashed() => {}
            Err(_) if state.is_disk_failing => return Ok(()),
            Err(error) => return Err(violation!(Robustness, "node {node} cannot start: {error}")),
        }
        self.finish_step(node, Step::Busy)
    }
}
