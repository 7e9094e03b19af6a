//! Unconfirmed entries whose log is longer in a snapshot.
//!
//! The snapshot has only the log's last hash, so the node keeps the signed end of those entries until a
//! confirmer has compared it with the history.

use std::time::Duration;

use kumo_chain::ChainState;
use kumo_log::{ForkProof, SignedHead, codec};
use kumo_store::{RecordChange, StoreError};
use kumo_sync::fetch::Backoff;
use kumo_view::{DisplacedRange, Displacement, ViewHandle};

use super::{Forks, confirmed_branch::BranchRequest};
use crate::{
    context::{Context, environment::Environment, records::RecordKind, storage::ChainStorage},
    local_log::displaced_entries::{
        build_displacement_key, build_displacement_record, publish_displacements,
    },
    rpc::{Destination, send_request},
};

/// It differs from the interval of fork reports, since a confirmer refuses a query that directly follows one.
const QUERY_INTERVAL: Duration = Duration::from_secs(3);
/// The time between unanswered queries for other writers' branches.
const BACKGROUND_QUERY_INTERVAL: Backoff = Backoff::new(QUERY_INTERVAL, Duration::from_secs(300));

type SkippedBranch = (ForkProof, DisplacedRange);

fn build_key_suffix(branch: &SignedHead) -> Vec<u8> {
    [&branch.head.log.0[..], &branch.head.length.to_be_bytes()].concat()
}

/// Records the branches that a fast-forward to `chain` drops without a comparison. Returns whether there is one.
pub(crate) fn record_skipped_branches(
    storage: &mut ChainStorage,
    view: &ViewHandle,
    env: &Environment,
    chain: &ChainState,
) -> Result<bool, StoreError> {
    let (graph, mut changes) = (storage.graph(), Vec::new());
    for (log, header, lengths) in graph.iter_logs() {
        if lengths.stored < chain.get_log_length(&log)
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
            if header.writer == env.key() {
                changes.push(build_displacement_record(&range));
            }
            // The evidence of a known fork may be the branch that has won, so this one is compared too.
            let branch: SkippedBranch = (
                ForkProof {
                    header,
                    losing_branch,
                },
                range,
            );
            let key = RecordKind::SkippedBranch.build_key(&build_key_suffix(&losing_branch));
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

/// The status problem of a node whose receipts wait for a comparison.
pub(crate) fn describe_unverified_entries(storage: &ChainStorage) -> Option<String> {
    let ranges = RecordKind::DisplacedRange.read_all::<DisplacedRange>(storage);
    let unverified =
        (ranges.iter()).filter(|(_, range)| range.displacement == Displacement::Unverified);
    let entry_count: u64 = unverified
        .map(|(_, range)| range.indexes.end - range.indexes.start)
        .sum();
    (entry_count > 0).then(|| format!(
        "a snapshot replaced {entry_count} entries of this node, which have no receipts until a hub has compared them \
         with the history; connect this node to a hub"
    ))
}

impl Forks {
    /// Has a confirmer compare the next skipped branch. Own branches come first, since their receipts wait.
    pub fn report_skipped_branch(&mut self, context: &mut Context) {
        let prefix = [RecordKind::SkippedBranch as u8];
        if context.storage.iter_records(&prefix).next().is_none()
            || context.peers.local_status().quorum_distance.is_none()
            || !context.env.is_due(self.skipped_report_at)
        {
            return;
        }
        let mut branches = RecordKind::SkippedBranch.read_all::<SkippedBranch>(&context.storage);
        let is_own = |proof: &ForkProof| proof.header.writer == context.env.key();
        let is_urgent = branches.iter().any(|(_, (proof, _))| is_own(proof));
        branches.retain(|(_, (proof, _))| is_own(proof) == is_urgent);
        self.skipped_report_at = context.env.now() + QUERY_INTERVAL;
        context.env.wake_at(self.skipped_report_at);
        if branches.is_empty() || (!is_urgent && context.env.now() < self.background_report_at) {
            return;
        }
        self.background_report_at =
            context.env.now() + BACKGROUND_QUERY_INTERVAL.compute_delay(self.unanswered_count);
        // A branch that no confirmer can compare must not block the others.
        let (_, (proof, _)) = branches.swap_remove(self.unanswered_count as usize % branches.len());
        self.unanswered_count += 1;
        if context.storage.is_confirmer(&context.env.key()) {
            self.start_comparison(&context.storage, &mut context.env, proof, is_urgent);
        } else {
            let request = BranchRequest {
                proof,
                is_known_fork: false,
            };
            send_request(&mut context.env, Destination::NearestConfirmer, &request);
        }
    }

    pub fn handle_branch_response(
        &mut self,
        (request, is_confirmed): (BranchRequest, bool),
        context: &mut Context,
        view: &ViewHandle,
    ) {
        let (storage, env) = (&mut context.storage, &mut context.env);
        self.handle_branch_report(
            storage,
            view,
            env,
            request.proof.losing_branch,
            is_confirmed,
        );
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
        let (log, suffix) = (branch.head.log, build_key_suffix(&branch));
        let record = RecordKind::SkippedBranch.read::<SkippedBranch>(storage, &suffix);
        let Some((proof, mut range)) = record.filter(|(proof, _)| proof.losing_branch == branch)
        else {
            return;
        };
        let is_own = proof.header.writer == env.key();
        let range_change = if is_confirmed {
            RecordChange::delete(&build_displacement_key(&range))
        } else {
            self.store_evidence(storage, env, proof, bytes::Bytes::new());
            range.displacement = Displacement::Discarded;
            build_displacement_record(&range)
        };
        self.unanswered_count = 0;
        let mut changes = vec![RecordChange::delete(
            &RecordKind::SkippedBranch.build_key(&suffix),
        )];
        changes.extend(is_own.then_some(range_change));
        if let Err(error) = storage.change_records(changes) {
            tracing::warn!("cannot store the comparison of log {log}: {error}");
        }
        publish_displacements(storage, view);
    }
}
