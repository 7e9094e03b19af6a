//! Evidence of forked logs, and its way to a confirmed fork proof.
//!
//! A node that meets two branches of a log keeps the one that it does not store as evidence, and sends
//! that towards the confirmers. A confirmer that meets two branches appends a fork proof.

mod confirmed_branch;
mod skipped_branch;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use kumo_log::{
    EntryId, ForkProof, Hash, Head, LogId, Payload, Run,
    batch::{self, Batch},
    codec,
};
use kumo_store::Storage;
use kumo_sync::{replication::Message, topology::LinkId};

pub use self::confirmed_branch::BranchRequest;
pub(crate) use self::skipped_branch::{describe_unverified_entries, record_skipped_branches};
use crate::{
    context::{
        Context, confirmers::ConfirmerRole, environment::Environment, event::Event,
        records::RecordKind, storage::ChainStorage,
    },
    local_log::writer::LocalWriter,
    rpc::{Destination, Responder, send_request},
};

/// The most forked logs of one writer whose evidence is kept. One is enough to remove the writer, and
/// the others release the entries that depend on them.
const MAX_OPEN_FORKS_PER_WRITER: usize = 8;
/// The time between two reports of a fork whose log is still open.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The forks whose logs are not closed yet.
#[derive(Debug, Default)]
pub(crate) struct Forks {
    open: BTreeMap<LogId, Fork>,
    /// When this confirmer may next compare a branch with its history.
    compare_at: Duration,
    /// The same for a comparison that is not urgent. The pause after one does not delay an urgent one.
    background_compare_at: Duration,
    is_comparison_urgent: bool,
    /// The reported branches that comparisons have most recently found to be confirmed.
    confirmed_reports: VecDeque<(Head, Hash)>,
    /// The request that the running comparison answers.
    running_request: Option<Responder<BranchRequest>>,
    /// When this node next asks for the comparison of a branch that a snapshot skipped.
    skipped_report_at: Duration,
    /// The same for another writer's branch.
    background_report_at: Duration,
    /// The number of those requests since the last answer.
    unanswered_count: u32,
}

#[derive(Debug)]
struct Fork {
    proof: ForkProof,
    /// An encoded batch with the branch that this node does not store. It is empty if a peer sent only the proof.
    evidence: Bytes,
    report_at: Duration,
    /// The entry in which this process appended the proof, while that can still take effect.
    proof_entry: Option<EntryId>,
}

impl Forks {
    pub fn read(storage: &Storage) -> Self {
        let mut forks = Self::default();
        for (_, (proof, evidence)) in RecordKind::ForkEvidence.read_all(storage) {
            forks.insert(proof, evidence);
        }
        forks
    }

    pub fn is_forked(&self, log: &LogId) -> bool {
        self.open.contains_key(log)
    }

    pub fn iter_proofs(&self) -> impl Iterator<Item = &ForkProof> {
        self.open.values().map(|fork| &fork.proof)
    }

    fn insert(&mut self, proof: ForkProof, evidence: Bytes) {
        let log = proof.losing_branch.head.log;
        // New evidence waits for the next report. Otherwise two runs could displace each other forever, in
        // a cycle of nodes that each take the next for their route.
        let report_at = self
            .open
            .get(&log)
            .map_or(Duration::ZERO, |fork| fork.report_at);
        self.open.insert(
            log,
            Fork {
                proof,
                evidence,
                report_at,
                proof_entry: None,
            },
        );
    }

    /// Keeps `runs`, which are verified and contradict the stored or the confirmed branch of their log.
    pub fn record_fork(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
        runs: Vec<Run>,
    ) {
        let chain = storage.chain();
        let runs = select_evidence(&runs, |log| chain.get_log_length(log));
        let Some(last) = runs.last() else { return };
        let (log, proof) = (
            last.slice.log,
            ForkProof {
                header: last.header,
                losing_branch: last.signed_head(),
            },
        );
        let of_writer = self
            .iter_proofs()
            .filter(|open| open.header.writer == proof.header.writer);
        let is_over_quota = of_writer.count() >= MAX_OPEN_FORKS_PER_WRITER;
        let evidence = Batch::encode(runs).bytes().clone();
        let known = self.open.get(&log);
        if known.map_or(is_over_quota, |fork| {
            fork.proof_entry.is_some() || fork.evidence == evidence
        }) {
            return;
        }
        self.store_evidence(storage, env, proof, evidence);
    }

    fn store_evidence(
        &mut self,
        storage: &mut ChainStorage,
        env: &mut Environment,
        proof: ForkProof,
        evidence: Bytes,
    ) {
        let log = proof.losing_branch.head.log;
        tracing::warn!(%log, writer = %proof.header.writer, "a writer signed two branches of its log");
        let key = RecordKind::ForkEvidence.build_key(&log.0);
        if let Err(error) = storage.put_record(&key, codec::encode(&(&proof, &evidence))) {
            tracing::warn!("cannot store fork evidence: {error}");
        }
        self.insert(proof, evidence);
        env.emit_event(Event::ForkRecorded(log));
    }

    pub fn advance(
        &mut self,
        role: ConfirmerRole,
        context: &mut Context,
        writer: &mut LocalWriter,
    ) {
        let chain = context.storage.chain();
        self.open.retain(|log, _| {
            !chain.logs().get(log).is_some_and(|state| state.is_closed)
                && chain.membership().get_waiver(log).is_none()
        });
        for (log, mut fork) in std::mem::take(&mut self.open) {
            fork.proof_entry = fork
                .proof_entry
                .filter(|id| is_proof_pending(role, &context.storage, *id));
            if fork.proof_entry.is_none() && context.env.is_due(fork.report_at) {
                fork.report_at = context.env.now() + REPORT_INTERVAL;
                context.env.wake_at(fork.report_at);
                report_fork(role, context, writer, &mut fork);
            }
            self.open.insert(log, fork);
        }
    }
}

/// The part of a losing branch that is kept: the first batch that reaches the confirmed length of the log,
/// or else the last. An earlier batch may be common to both branches.
fn select_evidence(runs: &[Run], get_confirmed_length: impl Fn(&LogId) -> u64) -> Vec<Run> {
    let mut evidence = Vec::new();
    for batch in batch::split_runs(runs) {
        evidence = batch;
        let is_comparable = |run: &Run| run.slice.end() >= get_confirmed_length(&run.slice.log);
        if evidence.last().is_some_and(is_comparable) {
            break;
        }
    }
    evidence
}

/// Whether the own proof in the entry `id` can still close its log. It cannot once it is staged behind
/// an anchor of the losing branch, or was confirmed while this node was no confirmer.
fn is_proof_pending(role: ConfirmerRole, storage: &ChainStorage, id: EntryId) -> bool {
    let lengths = storage.graph().get_lengths(&id.log);
    role.is_confirmer && (lengths.confirmed..lengths.held).contains(&id.index)
}

fn report_fork(
    role: ConfirmerRole,
    context: &mut Context,
    writer: &mut LocalWriter,
    fork: &mut Fork,
) {
    if role.is_confirmer {
        let body = codec::encode(&fork.proof);
        fork.proof_entry = writer
            .write_control_entry(
                &mut context.storage,
                &mut context.env,
                &[],
                Payload::ForkProof(&body),
            )
            .ok();
        return;
    }
    // A batch that ends below the confirmed length would count as a duplicate.
    let head = fork.proof.losing_branch.head;
    if head.length < context.storage.chain().get_log_length(&head.log) {
        let request = BranchRequest {
            proof: fork.proof.clone(),
            is_known_fork: true,
        };
        return send_request(&mut context.env, Destination::NearestConfirmer, &request);
    }
    let upward = context
        .peers
        .iter()
        .filter(|(link, peer)| context.peers.is_upward(*link) && peer.has_bulk_capacity());
    for link in upward.map(|(link, _)| link).collect::<Vec<LinkId>>() {
        context
            .peers
            .send(link, &Message::Batch(fork.evidence.clone()));
    }
}

#[cfg(test)]
mod tests {
    use kumo_log::batch::MAX_BATCH_RUNS;

    use super::*;
    use kumo_sync::test_support::{STOLEN, create_graph, write_first_run};

    #[test]
    fn the_evidence_of_a_long_branch_reaches_the_confirmed_length() {
        let first = write_first_run(&create_graph(), STOLEN, 0, &[], b"");
        let batch_length = MAX_BATCH_RUNS as u64;
        let copy_run = |start| {
            let mut run = first.clone();
            run.slice.start = start;
            run
        };
        let runs: Vec<_> = (0..2 * batch_length + 1).map(copy_run).collect();
        for (confirmed_length, expected_start) in [
            (batch_length, 0),
            (batch_length + 1, batch_length),
            (3 * batch_length, 2 * batch_length),
        ] {
            let evidence = select_evidence(&runs, |_| confirmed_length);
            assert_eq!(evidence[0].slice.start, expected_start);
        }
    }
}
