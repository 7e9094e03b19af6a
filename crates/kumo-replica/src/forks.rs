//! Evidence of forked logs, and its way to a confirmed fork proof.
//!
//! A node that meets two branches of a log keeps the one that it does not store as evidence, and sends
//! that towards the confirmers. A confirmer that meets two branches appends a fork proof.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kumo_log::{
    EntryId, ForkProof, LogId, Payload, Run,
    batch::{self, Batch},
    codec,
};
use kumo_store::Storage;
use kumo_sync::{replication::Message, topology::LinkId};

use crate::{Replica, records::RecordKind};

/// The most forked logs of one writer whose evidence is kept. One is enough to remove the writer, and
/// the others release the entries that depend on them.
const MAX_OPEN_FORKS_PER_WRITER: usize = 8;
/// The time between two reports of a fork whose log is still open.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The forks whose logs are not closed yet.
#[derive(Debug, Default)]
pub(crate) struct Forks {
    open: BTreeMap<LogId, Fork>,
}

#[derive(Debug)]
struct Fork {
    proof: ForkProof,
    /// An encoded batch with the branch that this node does not store.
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
}

/// The part of a losing branch that is kept: the first batch that reaches the confirmed length of the log,
/// or else the last. An earlier batch may be common to both branches, and no confirmer can compare it.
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

impl Replica {
    /// Keeps `runs`, which are verified and contradict the stored or the confirmed branch of their log.
    pub(crate) fn record_fork(&mut self, runs: Vec<Run>) {
        let chain = self.storage.chain();
        let runs = select_evidence(&runs, |log| {
            chain.map_or(0, |chain| chain.get_log_length(log))
        });
        let Some(last) = runs.last() else { return };
        let (log, proof) = (
            last.slice.log,
            ForkProof {
                header: last.header,
                losing_branch: last.signed_head(),
            },
        );
        let of_writer = self
            .forks
            .iter_proofs()
            .filter(|open| open.header.writer == proof.header.writer);
        let is_over_quota = of_writer.count() >= MAX_OPEN_FORKS_PER_WRITER;
        let evidence = Batch::encode(runs).bytes().clone();
        let known = self.forks.open.get(&log);
        if known.map_or(is_over_quota, |fork| {
            fork.proof_entry.is_some() || fork.evidence == evidence
        }) {
            return;
        }
        tracing::warn!(%log, writer = %proof.header.writer, "a writer signed two branches of its log");
        let key = RecordKind::ForkEvidence.build_key(&log.0);
        if let Err(error) = self
            .storage
            .put_record(&key, codec::encode(&(&proof, &evidence)))
        {
            tracing::warn!("cannot store fork evidence: {error}");
        }
        self.forks.insert(proof, evidence);
    }

    pub(crate) fn advance_forks(&mut self) {
        let Some(chain) = self.storage.chain().filter(|_| !self.forks.open.is_empty()) else {
            return;
        };
        self.forks
            .open
            .retain(|log, _| !chain.logs().get(log).is_some_and(|state| state.is_closed));
        for (log, mut fork) in std::mem::take(&mut self.forks.open) {
            fork.proof_entry = fork.proof_entry.filter(|id| self.is_proof_pending(*id));
            if fork.proof_entry.is_none() && self.is_due(fork.report_at) {
                fork.report_at = self.now() + REPORT_INTERVAL;
                self.wake_at(fork.report_at);
                self.report_fork(&mut fork);
            }
            self.forks.open.insert(log, fork);
        }
    }

    /// Whether the own proof in the entry `id` can still close its log. It cannot once it is staged behind
    /// an anchor of the losing branch, or was confirmed while this node was no confirmer.
    fn is_proof_pending(&self, id: EntryId) -> bool {
        let lengths = self.storage.graph().map(|graph| graph.get_lengths(&id.log));
        self.confirmation.is_confirmer()
            && lengths.is_some_and(|lengths| (lengths.confirmed..lengths.held).contains(&id.index))
    }

    fn report_fork(&mut self, fork: &mut Fork) {
        if self.confirmation.is_confirmer() {
            let body = codec::encode(&fork.proof);
            fork.proof_entry = self
                .write_control_entry(&[], Payload::ForkProof(&body))
                .ok();
            return;
        }
        // No confirmer can compare a branch that ends below the confirmed length.
        let head = fork.proof.losing_branch.head;
        if self
            .storage
            .chain()
            .is_some_and(|chain| head.length < chain.get_log_length(&head.log))
        {
            return;
        }
        let upward = self
            .peers
            .iter()
            .filter(|(link, peer)| self.peers.is_upward(*link) && peer.has_bulk_capacity());
        for link in upward.map(|(link, _)| link).collect::<Vec<LinkId>>() {
            self.peers
                .send(link, &Message::Batch(fork.evidence.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use kumo_log::batch::MAX_BATCH_RUNS;

    use super::*;
    use crate::test_support::{STOLEN, create_graph, write_first_run};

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
