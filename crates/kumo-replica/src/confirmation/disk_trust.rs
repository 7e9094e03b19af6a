//! An operator's declaration that this node's disk is no old copy.

use kumo_confirm::{Confirmer, DiskState};

use super::{ConfirmationDriver, quorum_requests::QuorumReports};
use crate::{
    RequestError,
    context::Context,
    local_log::{pending_loss::abandon_lost_checkpoints, readiness::Readiness},
    replication::{divergence::DivergenceMonitor, history_repair::HistoryRepair},
};

/// The components that [`Request::TrustDisk`](crate::Request::TrustDisk) concerns.
pub(crate) struct DiskTrust<'a> {
    pub confirmation: &'a mut ConfirmationDriver,
    pub divergence: &'a DivergenceMonitor,
    pub history_repair: &'a mut HistoryRepair,
    pub quorum_reports: &'a QuorumReports,
    pub readiness: &'a mut Readiness,
}

impl DiskTrust<'_> {
    /// Fails if something else than its disk keeps the node from confirming.
    pub fn trust_disk(
        self,
        context: &mut Context,
        accepts_data_loss: bool,
    ) -> Result<(), RequestError> {
        if !context.storage.has_chain() {
            return match self.readiness.is_import_unfinished() {
                true => Err(RequestError::ImportUnfinished),
                false => Ok(()),
            };
        }
        let cause = match self.confirmation.machine() {
            Some(machine) if machine.is_halted() => self.quorum_reports.describe_quorum(
                &context.storage,
                self.readiness,
                self.confirmation,
                &context.env,
            ),
            Some(machine) if machine.is_current() && self.readiness.is_readable() => self
                .divergence
                .describe_fault(&context.storage)
                .map(|(_, cause)| cause),
            _ => None,
        };
        cause.map_or(Ok(()), |cause| Err(RequestError::TrustIneffective(cause)))?;
        self.confirmation
            .trust_own_disk(context, self.readiness, accepts_data_loss)?;
        if accepts_data_loss {
            abandon_lost_checkpoints(&mut context.storage, self.readiness);
        }
        // After a reboot, the operator's word is about the votes only.
        if self.confirmation.machine().map(Confirmer::disk_state) != Some(DiskState::Unverified) {
            self.history_repair.waive_gap(&context.storage);
        }
        Ok(())
    }
}
