//! An operator's commands: bundles, and vouching for disks.

use std::time::Duration;

use bytes::Bytes;
use kumo_log::batch::Batch;
use kumo_replica::{ConfirmerState, Input, Reply, Request, RequestError, RequestId};
use kumo_sync::replication::Message;

use super::events::ProcessEvent;
use super::{Cluster, NodeId};
use crate::Violation;

pub(super) const COMMAND_ID: RequestId = RequestId(0);
pub(super) const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// A slow import pauses after this many of its first records.
const MAX_PAUSE_COUNT: usize = 3;

impl Cluster {
    /// Vouches for the disk of the running `node`, as its operator would.
    pub fn trust_disk(&mut self, node: NodeId) -> Result<(), Violation> {
        tracing::info!(now = ?self.now, "trust the disk of node {node}");
        self.run_command(
            node,
            Request::TrustDisk {
                accepts_data_loss: true,
            },
        )
        .map(drop)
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
        self.get_process(node).has_imported = true;
        let mut checkpoint_count = 0;
        for (index, record) in records[..record_count].iter().enumerate() {
            match self.run_command(node, Request::ImportRecord(record.clone()))? {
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
        Ok(self
            .run_command(node, Request::FinishImport { checkpoint_count })?
            .map(drop))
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
            };
            let Ok(Reply::Records { records, next }) = self.run_command(node, request)? else {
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
