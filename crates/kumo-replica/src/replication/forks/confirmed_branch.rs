//! Proofs of forks whose losing branch ends below the confirmed length of the log.
//!
//! The chain state has only a log's last hash, so a confirmer compares such a branch with its history.

use std::time::Duration;

use bytes::Bytes;
use kumo_log::{DatabaseId, ForkProof, Hash, Head, extend_chain, pack};
use kumo_store::{HistoryReader, StoreError};
use kumo_view::{DisplacedRange, Displacement, ViewHandle};
use serde::{Deserialize, Serialize};

use super::Forks;
use crate::{
    context::{
        Context, environment::Environment, event::Event, jobs::JobOutput, records::RecordKind,
        storage::ChainStorage,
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
                        tracing::warn!("cannot compare {:?} with the history: {error}", branch.head)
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

/// Compares the own runs that began below their log's confirmed length in the WAL with the confirmed branch, and
/// other writers' runs that end at that length.
pub(crate) fn compare_recovered_runs(
    storage: &mut ChainStorage,
    env: &mut Environment,
) -> Result<(), StoreError> {
    let ranges = RecordKind::DisplacedRange.read_all::<DisplacedRange>(storage);
    let database = env.database();
    for (earlier_runs, run) in storage.take_uncompared_runs(env.key())? {
        let log = run.slice.log;
        let has_range = (ranges.iter())
            .any(|(_, range)| range.log == log && range.displacement == Displacement::Discarded);
        let evidence_key = RecordKind::ForkEvidence.build_key(&log.0);
        if has_range && storage.get_record(&evidence_key).is_some() {
            continue;
        }
        let state = storage.chain().logs()[&log];
        let find_confirmed_hash = |length| {
            if length == state.length {
                return Some(state.hash);
            }
            let head = Head { log, length };
            compute_confirmed_hash(&database, storage.history(), head, state.checkpoint_index).ok()
        };
        let length = run.slice.end().min(state.length);
        if find_confirmed_hash(length).is_none_or(|hash| run.compute_hash_at(length) == Some(hash))
        {
            continue;
        }
        if !has_range && run.header.writer == env.key() {
            // The WAL may still have confirmed runs from before the fork. One whose history is missing may have lost.
            let common_count = earlier_runs
                .iter()
                .rposition(|run| find_confirmed_hash(run.end) == Some(run.end_hash))
                .map_or(0, |index| index + 1);
            let start = (earlier_runs.get(common_count)).map_or(run.slice.start, |run| run.start);
            env.emit_event(Event::OwnEntriesDiscarded(DisplacedRange {
                log,
                indexes: start..run.slice.end(),
                displacement: Displacement::Discarded,
            }));
        }
        env.emit_event(Event::ForkDetected(vec![run]));
    }
    Ok(())
}

/// The chain hash of the confirmed branch at `head`, which the checkpoints up to `last_index` cover.
pub(crate) fn compute_confirmed_hash(
    database: &DatabaseId,
    history: &HistoryReader,
    head: Head,
    last_index: u64,
) -> Result<Hash, Box<dyn std::error::Error>> {
    // A damaged chain state of a segment is not repaired, since the headers determine it.
    let (index, previous_hash) = search_chain_states(history, head, last_index)
        .or_else(|_| search_headers(history, head, last_index))?;
    let record = history.read_record(index)?;
    let slice = (pack::decode(&record.pack)?.into_iter())
        .find(|slice| {
            slice.log == head.log && (slice.start + 1..=slice.end()).contains(&head.length)
        })
        .ok_or("no stored checkpoint confirms the entry")?;
    let previous_hash = match previous_hash {
        Some(hash) => hash,
        None => (record.checkpoint.logs.iter())
            .find_map(|update| update.header.filter(|_| update.log == head.log))
            .ok_or("the log's first checkpoint has no header")?
            .initial_hash(database),
    };
    Ok(extend_chain(
        previous_hash,
        &slice.intersect(0..head.length).entries,
    ))
}

/// The index of the checkpoint that confirms `head`, and the log's hash before it unless the log starts there.
fn search_chain_states(
    history: &HistoryReader,
    head: Head,
    last_index: u64,
) -> Result<(u64, Option<Hash>), StoreError> {
    let mut indexes = history.get_first_index()..last_index;
    while !indexes.is_empty() {
        let middle = indexes.start.midpoint(indexes.end);
        match history
            .read_chain_state(middle + 1)?
            .get_log_length(&head.log)
            < head.length
        {
            true => indexes.start = middle + 1,
            false => indexes.end = middle,
        }
    }
    let chain = history.read_chain_state(indexes.start)?;
    Ok((
        indexes.start,
        chain.logs().get(&head.log).map(|state| state.hash),
    ))
}

/// Like [`search_chain_states`], but reads every header from `last_index` back.
fn search_headers(
    history: &HistoryReader,
    head: Head,
    last_index: u64,
) -> Result<(u64, Option<Hash>), StoreError> {
    let mut confirming_index = last_index;
    for index in (0..=last_index).rev() {
        let checkpoint = history.read_header(index)?.0;
        match checkpoint.logs.iter().find(|update| update.log == head.log) {
            Some(update) if update.length < head.length => {
                return Ok((confirming_index, Some(update.hash)));
            }
            Some(update) if update.header.is_some() => return Ok((index, None)),
            Some(_) => confirming_index = index,
            None => {}
        }
    }
    Ok((confirming_index, None))
}
