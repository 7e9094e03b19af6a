//! An operator's commands: bundles, and vouching for disks.

use std::time::Duration;

use bytes::Bytes;
use kumo_log::batch::Batch;
use kumo_replica::{ConfirmerState, Input, Reply, Request, RequestError, RequestId};
use kumo_sync::replication::Message;

use super::events::ProcessEvent;
use super::{Cluster, NodeId};
use crate::violation::ensure;
use crate::{Defect, Violation};

pub(super) const COMMAND_ID: RequestId = RequestId(0);
pub(super) const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// A slow import pauses after this many of its first records.
const MAX_PAUSE_COUNT: usize = 3;

/// What a hub can know about a fault of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskLoss {
    /// Damage may be unread or harmless, and a restored image may look like a reboot.
    Possible,
    /// The disk of a confirmer of `epoch` is empty, is a recognized copy or, if `needs_marker`, is behind its boot marker.
    Detectable { epoch: u64, needs_marker: bool },
}

const VIEW_IMPORT_TIMEOUT: Duration = Duration::from_secs(60);
const VIEW_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Cluster {
    /// Records that `node`, if it is a confirmer, must notice the loss of its data.
    pub(super) fn record_detectable_loss(&mut self, node: NodeId, needs_marker: bool) {
        let epoch = self.chain().confirmers().epoch;
        if self.list_confirmers().contains(&node) && self.config.defect.is_none() {
            self.nodes[node].disk_loss = Some(DiskLoss::Detectable {
                epoch,
                needs_marker,
            });
        }
    }

    /// Ends the loss of a hub that is `current` again. Call it before each stop of `node`.
    pub(super) fn update_disk_loss(&mut self, node: NodeId, is_power_loss: bool) {
        let state = &self.nodes[node];
        if state.disk_loss.is_none() {
            return;
        }
        let confirmer_state = (self.get_status(node)).and_then(|status| status.confirmer_state);
        self.nodes[node].disk_loss = match state.disk_loss {
            // A damaged segment of the WAL counts as a loss at each start, until it is compacted.
            _ if state.is_damaged => Some(DiskLoss::Possible),
            _ if confirmer_state == Some(ConfirmerState::Current) => None,
            // A process that has run has recorded the loss.
            Some(DiskLoss::Detectable {
                needs_marker: true, ..
            }) if is_power_loss && (state.process.is_none() || state.disk.has_crashed()) => {
                Some(DiskLoss::Possible)
            }
            loss => loss,
        };
    }

    /// Vouches for the disk of the running `node`, as its operator would: the loss of data is accepted only once the
    /// node has refused the plain command. It must do so after a detectable loss, and must not with an intact disk.
    pub fn trust_disk(&mut self, node: NodeId) -> Result<(), Violation> {
        tracing::info!(now = ?self.now, "trust the disk of node {node}");
        self.update_disk_loss(node, false);
        let (loss, has_chain) = (
            self.nodes[node].disk_loss,
            self.nodes[node].get_chain().is_some(),
        );
        let request = |accepts_data_loss| Request::TrustDisk { accepts_data_loss };
        // An election may follow within milliseconds, so the refusal must not take a poll interval.
        let id = self.start_command(node, request(false))?;
        let deadline = self.now + COMMAND_TIMEOUT;
        while self.get_command_reply(id).is_none() && self.nodes[node].process.is_some() {
            ensure!(
                self.now < deadline,
                Liveness,
                "node {node} does not answer `trust-disk`"
            );
            self.run_for(Duration::from_millis(1))?;
        }
        let Some(reply) = self.started_commands.remove(&id).flatten() else {
            return Ok(());
        };
        let reply = match reply {
            Ok(_) if self.config.defect == Some(Defect::FalseDataLoss) => {
                Err(RequestError::HubLostData(self.nodes[node].name.clone()))
            }
            reply => reply,
        };
        let current_epoch = self.chain().confirmers().epoch;
        match reply {
            Ok(_) => ensure!(
                !(has_chain
                    && matches!(loss, Some(DiskLoss::Detectable { epoch, .. }) if epoch == current_epoch)),
                StablePrefix,
                "node {node} trusts its disk after the loss {loss:?}"
            ),
            Err(error @ RequestError::HubLostData(_)) => {
                ensure!(
                    loss.is_some(),
                    Robustness,
                    "node {node} does not trust an intact disk: {error}"
                );
                if self.nodes[node].is_responsive()
                    && self.run_command(node, request(true))?.is_ok()
                {
                    self.statistics.count_event("accepted data loss");
                    self.nodes[node].disk_loss = Some(DiskLoss::Possible);
                }
            }
            Err(_) => {}
        }
        Ok(())
    }

    /// Has the running `node` save a waiver of `logs`, and returns the reply.
    pub fn waive_logs(
        &mut self,
        node: NodeId,
        logs: &[kumo_log::LogId],
    ) -> Result<Result<(), RequestError>, Violation> {
        Ok(self
            .run_command(
                node,
                Request::WaiveLogs(
                    std::collections::BTreeSet::from_iter(logs.iter().copied()).into(),
                ),
            )?
            .map(drop))
    }

    /// Gives `batch` to the running `node` as a record of a bundle, and returns the reply.
    pub fn import_batch(
        &mut self,
        node: NodeId,
        batch: &Batch,
    ) -> Result<Result<(), RequestError>, Violation> {
        self.checker.ledger.record_import(batch.runs());
        let record = Message::Batch(batch.bytes().clone()).encode();
        Ok(self
            .run_command(node, Request::ImportRecord(record))?
            .map(drop))
    }

    /// Imports a bundle that is cut after `record_count` of its `records`, up to the first refusal.
    /// Runs for `interval` after each of the first records.
    pub fn import_bundle(
        &mut self,
        node: NodeId,
        records: &[Bytes],
        record_count: usize,
        interval: Duration,
    ) -> Result<Result<(), RequestError>, Violation> {
        tracing::info!(now = ?self.now, "node {node} imports {record_count} of {} records", records.len());
        let process = self.get_process(node);
        process.has_imported = true;
        let had_failed_import = std::mem::replace(&mut process.has_failed_import, true);
        let mut checkpoint_count = 0;
        for (index, record) in records[..record_count].iter().enumerate() {
            match self.import_record(node, record)? {
                Ok(Reply::Imported {
                    checkpoint_count: count,
                    ..
                }) => checkpoint_count = count.max(checkpoint_count),
                Ok(_) => {}
                Err(error) => return Ok(Err(error)),
            }
            self.statistics.count_event("imported record");
            if index < MAX_PAUSE_COUNT {
                self.run_for(interval)?;
            }
        }
        if checkpoint_count == 0 || record_count < records.len() {
            return Ok(Ok(()));
        }
        let reply = self.run_command(node, Request::FinishImport { checkpoint_count })?;
        // On a non-member, a shorter bundle replaces no failed import.
        let may_be_unfinished = had_failed_import
            && self.get_status(node).is_some_and(|status| {
                status.name.is_none() && status.checkpoint_count > checkpoint_count
            });
        if let (Ok(_), Some(process)) = (&reply, &mut self.nodes[node].process) {
            process.has_failed_import = may_be_unfinished;
        }
        Ok(reply.map(drop))
    }

    /// Imports `record`, and waits for the installation of the view that it ends. A process that stops meanwhile, or
    /// whose disk stalls, fails the import.
    fn import_record(
        &mut self,
        node: NodeId,
        record: &Bytes,
    ) -> Result<Result<Reply, RequestError>, Violation> {
        let deadline = self.now + VIEW_IMPORT_TIMEOUT;
        loop {
            match self.run_command(node, Request::ImportRecord(record.clone()))? {
                Ok(Reply::ViewPending) => self.run_for(VIEW_POLL_INTERVAL)?,
                reply => return Ok(reply),
            }
            if self.now >= deadline || !self.nodes[node].is_responsive() {
                return Ok(Err(RequestError::Overloaded));
            }
        }
    }

    /// Returns the records of a bundle of the running `node`, or none if the export fails.
    ///
    /// Checkpoints are split after each certificate, so that a short history has several records too.
    pub fn export_bundle(&mut self, node: NodeId) -> Result<Vec<Bytes>, Violation> {
        let (mut bundle, mut cursor) = (Vec::new(), None);
        loop {
            let request = Request::ExportRecords {
                cursor,
                first_checkpoint: None,
                starts_at_view: false,
            };
            let Ok(Reply::Records { records, next, .. }) = self.run_command(node, request)? else {
                return Ok(Vec::new());
            };
            for record in records {
                let Ok(Message::Checkpoints(items)) = Message::decode(&record) else {
                    bundle.push(record);
                    continue;
                };
                let parts = items.split_inclusive(|item| item.certificate.is_some());
                bundle.extend(parts.map(|part| Message::Checkpoints(part.to_vec()).encode()));
            }
            cursor = next;
            if cursor.is_none() {
                return Ok(bundle);
            }
        }
    }

    /// Vouches for each intact hub whose status asks for that, if its epoch is so small that restored
    /// backups of a minority of the planned confirmers could form it. Other epochs must resume alone.
    pub(super) fn resume_small_epoch(&mut self) -> Result<(), Violation> {
        let planned_count = usize::from(self.config.planned_confirmer_count.unwrap_or(0));
        for hub in 0..self.config.hub_count {
            let is_small = self.nodes[hub].get_chain().is_some_and(|chain| {
                let set = chain.confirmers();
                2 * set.majority() < planned_count || 2 * set.keys.len() <= planned_count
            });
            if is_small && self.nodes[hub].lost_state_at.is_none() {
                self.trust_disk_on_request(hub)?;
            }
        }
        Ok(())
    }

    /// Stops each hub that waits for the rest of a truncated bundle, as its status advises.
    pub(super) fn abandon_partial_imports(&mut self) {
        for hub in 0..self.config.hub_count {
            let has_imported = self.nodes[hub]
                .process
                .as_ref()
                .is_some_and(|process| process.has_imported);
            let wait = has_imported
                .then(|| self.get_status(hub)?.confirmation_wait)
                .flatten();
            if wait.is_some_and(|text| text.contains("partly imported")) {
                self.stop_node(hub, false);
            }
        }
    }

    /// Acknowledges the loss on each hub whose status advises that for a device with a truncated bundle.
    pub(super) fn ignore_importing_devices(&mut self) -> Result<(), Violation> {
        for device in 0..self.nodes.len() {
            let process = self.nodes[device].process.as_ref();
            let status = (process.filter(|process| process.has_failed_import))
                .and_then(|_| self.get_status(device))
                .filter(|status| status.confirmer_state.is_none());
            let Some(status) = status else { continue };
            let name = (status.name).unwrap_or_else(|| self.nodes[device].key.to_string());
            let prefix = format!("{name:?} has imported only part of a bundle");
            for hub in 0..self.config.hub_count {
                let wait = self
                    .get_status(hub)
                    .and_then(|status| status.confirmation_wait);
                if wait.is_some_and(|text| text.starts_with(&prefix)) {
                    // A refusal is repeated at the next poll.
                    let _ = self.run_command(hub, Request::AcknowledgeLoss)?;
                }
            }
        }
        Ok(())
    }

    /// Vouches for the disk of `hub` if it is `recovering` and its status asks for that.
    pub(crate) fn trust_disk_on_request(&mut self, hub: NodeId) -> Result<(), Violation> {
        let is_requested = self.get_status(hub).is_some_and(|status| {
            status.confirmer_state == Some(ConfirmerState::Recovering)
                && (status.confirmation_wait).is_some_and(|text| text.contains("trust-disk"))
        });
        if is_requested {
            self.statistics.count_event("trusted disk");
            self.trust_disk(hub)?;
        }
        Ok(())
    }

    /// Sends a request that is not a write, and runs until its reply or the end of the process.
    pub fn run_command(
        &mut self,
        node: NodeId,
        request: Request,
    ) -> Result<Result<Reply, RequestError>, Violation> {
        self.run_command_within(node, request, COMMAND_TIMEOUT)
    }

    /// Sends a request that is not a write, and lets no time pass.
    pub fn start_command(
        &mut self,
        node: NodeId,
        request: Request,
    ) -> Result<RequestId, Violation> {
        self.event_number += 1;
        let id = RequestId(self.event_number);
        self.started_commands.insert(id, None);
        self.handle_event(node, ProcessEvent::Input(Input::Request { id, request }))?;
        Ok(id)
    }

    /// The reply to a request of [`start_command`](Self::start_command), once it has arrived.
    pub fn get_command_reply(&self, id: RequestId) -> Option<&Result<Reply, RequestError>> {
        self.started_commands.get(&id)?.as_ref()
    }

    /// Like [`run_command`](Self::run_command), but waits up to `timeout`.
    pub fn run_command_within(
        &mut self,
        node: NodeId,
        request: Request,
        timeout: Duration,
    ) -> Result<Result<Reply, RequestError>, Violation> {
        let id = COMMAND_ID;
        self.handle_event(node, ProcessEvent::Input(Input::Request { id, request }))?;
        self.run_until(timeout, |cluster| {
            cluster.command_reply.is_some() || cluster.nodes[node].process.is_none()
        })?;
        let report_crash = || Err(RequestError::Storage(format!("node {node} crashed")));
        Ok(self.command_reply.take().unwrap_or_else(report_crash))
    }
}
