//! Own unconfirmed entries whose log is longer in a snapshot.
//!
//! The snapshot has only the log's last hash, so the node keeps the signed end of those entries until a
//! confirmer has compared it with the history.

use kumo_chain::ChainState;
use kumo_log::{ForkProof, SignedHead, codec};
use kumo_store::{RecordChange, StoreError};
use kumo_sync::replication::Peers;
use kumo_view::{DisplacedRange, Displacement, ViewHandle};

use super::{Forks, REPORT_INTERVAL, confirmed_branch::send_proof};
use crate::{
    displaced_entries::{build_displacement_key, build_displacement_record, publish_displacements},
    environment::Environment,
    records::RecordKind,
    storage::ChainStorage,
};

type SkippedBranch = (ForkProof, DisplacedRange);

/// Records the own branches that a fast-forward to `chain` drops without a comparison. Returns whether there is one.
pub(crate) fn record_skipped_branches(
    storage: &mut ChainStorage,
    view: &ViewHandle,
    env: &Environment,
    chain: &ChainState,
) -> Result<bool, StoreError> {
    let (graph, mut changes) = (storage.graph(), Vec::new());
    for (log, header, lengths) in graph.iter_logs() {
        if header.writer == env.key()
            && lengths.stored < chain.get_log_length(&log)
            && let Some(losing_branch) = graph
                .get_signed_heads(&log, lengths.stored - 1..lengths.stored)?
                .pop()
        {
            let is_forked = storage
                .get_record(&RecordKind::ForkEvidence.build_key(&log.0))
                .is_some();
            let range = DisplacedRange {
                log,
                indexes: lengths.confirmed..lengths.stored,
                displacement: match is_forked {
                    true => Displacement::Discarded,
                    false => Displacement::Unverified,
                },
            };
            changes.push(build_displacement_record(&range));
            if is_forked {
                continue;
            }
            let branch: SkippedBranch = (
                ForkProof {
                    header,
                    losing_branch,
                },
                range,
            );
            let key = RecordKind::SkippedBranch.build_key(&log.0);
            changes.push(RecordChange::put(&key, codec::encode(&branch)));
        }
    }
    if changes.is_empty() {
        return Ok(false);
    }
    storage.change_records(changes)?;
    publish_displacements(storage, view);
    Ok(true)
}

impl Forks {
    /// Has a confirmer compare the next skipped branch. A confirmer drops a report that directly follows another.
    pub(super) fn report_skipped_branch(
        &mut self,
        storage: &ChainStorage,
        peers: &mut Peers,
        env: &mut Environment,
    ) {
        let prefix = [RecordKind::SkippedBranch as u8];
        if storage.iter_records(&prefix).next().is_none() || !env.is_due(self.skipped_report_at) {
            return;
        }
        self.skipped_report_at = env.now() + REPORT_INTERVAL;
        env.wake_at(self.skipped_report_at);
        let Some((_, (proof, _))) = RecordKind::SkippedBranch
            .read_all::<SkippedBranch>(storage)
            .pop()
        else {
            return;
        };
        match storage.is_confirmer(&env.key()) {
            true => self.start_comparison(storage, env, proof),
            false => send_proof(peers, None, proof, 0),
        }
    }

    /// Handles a confirmer's result for `branch`.
    pub fn handle_branch_report(
        &mut self,
        storage: &mut ChainStorage,
        view: &ViewHandle,
        env: &mut Environment,
        branch: SignedHead,
        is_confirmed: bool,
    ) {
        let log = branch.head.log;
        let record = RecordKind::SkippedBranch.read::<SkippedBranch>(storage, &log.0);
        let Some((proof, mut range)) = record.filter(|(proof, _)| proof.losing_branch == branch)
        else {
            return;
        };
        let range_change = if is_confirmed {
            RecordChange::delete(&build_displacement_key(&range))
        } else {
            self.store_evidence(storage, env, proof, bytes::Bytes::new());
            range.displacement = Displacement::Discarded;
            build_displacement_record(&range)
        };
        let deletion = RecordChange::delete(&RecordKind::SkippedBranch.build_key(&log.0));
        if let Err(error) = storage.change_records(vec![range_change, deletion]) {
            tracing::warn!("cannot store the comparison of log {log}: {error}");
        }
        publish_displacements(storage, view);
    }
}
