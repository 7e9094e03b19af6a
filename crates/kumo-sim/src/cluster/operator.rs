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
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

impl Cluster {
    /// Vouches for the disk of the running `node`, as its operator would.
    pub fn trust_disk(&mut self, node: NodeId) -> Result<(), Violation> {
        tracing::info!(now = ?self.now, "trust the disk of node {node}");
        self.run_command(node, Request::TrustDisk).map(drop)
    }

    /// Has the running `node` save a waiver of `log`, and returns the reply.
    pub fn waive_log(
        &mut self,
        node: NodeId,
        log: kumo_log::LogId,
    ) -> Result<Result<(), RequestError>, Violation> {
        Ok(self
            .run_command(node, Request::WaiveLogs([log].into()))?
            .map(drop))
    }

    /// Sets the wait after which the running `node` waives a missing log.
    pub fn set_waiver_timeout(&mut self, node: NodeId, timeout: Duration) {
        self.get_process(node).replica.set_waiver_timeout(timeout);
    }

    /// Gives `batch` to the running `node` as a record of a bundle, and returns the reply.
    pub fn import_batch(
        &mut self,
        node: NodeId,
        batch: &Batch,
    ) -> Result<Result<(), RequestError>, Violation> {
        self.import_record(node, Message::Batch(batch.bytes().clone()).encode())
    }

    /// Gives one record of a bundle to the running `node`, and returns the reply.
    pub fn import_record(
        &mut self,
        node: NodeId,
        record: Bytes,
    ) -> Result<Result<(), RequestError>, Violation> {
        let reply = self.run_command(node, Request::ImportRecord(record))?;
        tracing::info!(now = ?self.now, "node {node} imported a record: {reply:?}");
        Ok(reply.map(drop))
    }

    /// Returns the records of a bundle of the running `node`, as far as its export succeeds.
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
                return Ok(bundle);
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

    /// Vouches for each `recovering` confirmer that has the whole chain, if its status asks for that.
    pub(crate) fn trust_complete_disks(&mut self) -> Result<(), Violation> {
        for hub in self.list_confirmers() {
            let is_waiting = self.get_status(hub).is_some_and(|status| {
                status.confirmer_state == Some(ConfirmerState::Recovering)
                    && status.checkpoint_count == self.chain().checkpoint_count()
                    && (status.confirmation_wait).is_some_and(|text| text.contains("trust-disk"))
            });
            if is_waiting {
                self.statistics.count_event("trusted disk");
                self.trust_disk(hub)?;
            }
        }
        Ok(())
    }

    /// Sends a request that is not a write, and runs until its reply or the end of the process.
    pub(super) fn run_command(
        &mut self,
        node: NodeId,
        request: Request,
    ) -> Result<Result<Reply, RequestError>, Violation> {
        let id = COMMAND_ID;
        self.handle_event(node, ProcessEvent::Input(Input::Request { id, request }))?;
        self.run_until(COMMAND_TIMEOUT, |cluster| {
            cluster.command_reply.is_some() || cluster.nodes[node].process.is_none()
        })?;
        let report_crash = || Err(RequestError::Storage(format!("node {node} crashed")));
        Ok(self.command_reply.take().unwrap_or_else(report_crash))
    }
}
