//! Proofs of forks whose losing branch ends below the confirmed length of the log.
//!
//! The chain state has only a log's last hash, so a confirmer compares such a branch with its history.

use std::time::Duration;

use bytes::Bytes;
use kumo_log::ForkProof;
use kumo_store::compute_confirmed_hash;
use kumo_view::ViewHandle;
use serde::{Deserialize, Serialize};

use super::Forks;
use crate::{
    context::{
        Context, environment::Environment, event::Event, jobs::JobOutput, storage::ChainStorage,
    },
    rpc::{Call, Method, RpcRequest},
};

const MAX_CONFIRMED_REPORTS: usize = 64;
/// The pause after a comparison, which reads the disk. Reports that arrive meanwhile are dropped, and repeated.
const COMPARISON_DELAY: Duration = Duration::from_secs(1);

/// Asks a confirmer whether a branch is a prefix of its confirmed log.
#[derive(Debug, Serialize, Deserialize)]
pub struct BranchRequest {
    /// The log and the signed end of the branch.
    pub proof: ForkProof,
    /// Whether the sender has seen another branch of that log.
    pub is_known_fork: bool,
}

impl RpcRequest for BranchRequest {
    const METHOD: Method = Method::BRANCH_COMPARISON;
    type Response = bool;
}

impl Forks {
    /// Compares the branch of `call`, or fails it if that is not possible now.
    pub fn answer_branch_request(&mut self, call: Call<BranchRequest>, context: &mut Context) {
        let BranchRequest {
            proof,
            is_known_fork,
        } = call.request;
        let (branch, env) = (proof.losing_branch, &mut context.env);
        let is_urgent = is_known_fork || call.sender == proof.header.writer;
        // Reports share one interval, so the pause after a repeated one could drop another every time.
        if self.confirmed_reports.contains(&(branch.head, branch.hash)) {
            call.responder.send_response(env, &true);
        } else if context.storage.is_confirmer(&env.key())
            && self.start_comparison(&context.storage, env, proof, is_urgent)
        {
            self.running_request = Some(call.responder);
        } else {
            call.responder.send_failure(env);
        }
    }

    /// Returns whether the comparison has started. It `is_urgent` if receipts or a known fork wait for it.
    pub(super) fn start_comparison(
        &mut self,
        storage: &ChainStorage,
        env: &mut Environment,
        proof: ForkProof,
        is_urgent: bool,
    ) -> bool {
        let (chain, branch) = (storage.chain(), proof.losing_branch);
        if env.now() >= self.compare_at
            && (is_urgent || env.now() >= self.background_compare_at)
            && !self.is_forked(&branch.head.log)
            && let Some(log) = chain.logs().get(&branch.head.log)
            && log.header == proof.header
            && (1..=log.length).contains(&branch.head.length)
            && branch.verify(&log.header, chain.database())
        {
            (self.compare_at, self.is_comparison_urgent) = (Duration::MAX, is_urgent);
            let (history, last_index) = (storage.history().clone(), log.checkpoint_index);
            let database = env.database();
            env.start_job(move || {
                let hash = compute_confirmed_hash(&database, &history, branch.head, last_index)
                    .inspect_err(|error| {
                        // After a fast-forward, the history has a gap until it is fetched.
                        if !matches!(
                            error.downcast_ref(),
                            Some(kumo_store::StoreError::MissingCheckpoint { .. })
                        ) {
                            tracing::warn!(
                                "cannot compare {:?} with the history: {error}",
                                branch.head
                            )
                        }
                    });
                JobOutput::BranchComparison(hash.ok().map(|hash| (proof, hash == branch.hash)))
            });
            return true;
        }
        false
    }

    /// Reports `result`, a branch and whether it is the confirmed one, to the node that asked.
    pub fn finish_comparison(
        &mut self,
        context: &mut Context,
        view: &ViewHandle,
        result: Option<(ForkProof, bool)>,
    ) {
        self.background_compare_at = context.env.now() + COMPARISON_DELAY;
        self.compare_at = match self.is_comparison_urgent {
            true => self.background_compare_at,
            false => context.env.now(),
        };
        if let Some(responder) = self.running_request.take() {
            responder.send_result(
                &mut context.env,
                result.as_ref().map(|(_, is_confirmed)| is_confirmed),
            );
        }
        let Some((proof, is_confirmed)) = result else {
            return;
        };
        let branch = proof.losing_branch;
        self.handle_branch_report(
            &mut context.storage,
            view,
            &mut context.env,
            branch,
            is_confirmed,
        );
        if is_confirmed {
            self.confirmed_reports
                .push_front((branch.head, branch.hash));
            self.confirmed_reports.truncate(MAX_CONFIRMED_REPORTS);
        } else if !self.is_forked(&branch.head.log) {
            context.env.emit_event(Event::ForkRecorded(branch.head.log));
            self.insert(proof, Bytes::new());
        }
    }
}
