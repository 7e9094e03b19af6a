//! Verifying and storing the unconfirmed entries that peers send.

use std::collections::BTreeSet;

use bytes::Bytes;
use kumo_log::{
    DatabaseId, DecodeError, Head, LogId, RunError,
    batch::{Batch, RunInfo, read_directory},
};
use kumo_order::{Graph, RunStatus};
use kumo_store::StoreError;
use kumo_sync::{
    replication::{Access, Message},
    topology::{LinkId, LinkKind},
};

use crate::{
    Job, Output, Replica,
    admission::{AdmissionQueue, Deferred},
    coded_intake::CodedIntake,
    local_logs::StoredLogs,
    quotas::{QuotaError, Quotas, find_linked_logs},
};

#[derive(Default)]
pub(crate) struct EntryIntake {
    pub admission: AdmissionQueue,
    pub coded_streams: CodedIntake,
    quotas: Quotas,
    /// Whether the exchange may still track entries that have been confirmed.
    pub has_stale_sessions: bool,
    /// The logs with entries that may be relayed only after further checkpoints.
    blocked_logs: BTreeSet<LogId>,
}

impl EntryIntake {
    fn record_if_blocked(&mut self, graph: Option<&Graph>, log: LogId) {
        if graph
            .is_some_and(|graph| graph.get_relayable_length(&log) < graph.get_stored_length(&log))
        {
            self.blocked_logs.insert(log);
        }
    }
}

impl EntryIntake {
    pub fn describe_problems(&self, graph: Option<&Graph>) -> Vec<String> {
        graph.map_or(Vec::new(), |graph| self.quotas.describe_problems(graph))
    }
}

/// Why a batch was not stored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum BatchError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Run(#[from] RunError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("entries of log {0} were not imported: {1}; import the bundle again later")]
    Quota(LogId, QuotaError),
}

/// Decodes a batch, and verifies all its runs.
pub(crate) fn verify_batch(bytes: Bytes, database: &DatabaseId) -> Result<Batch, BatchError> {
    let batch = Batch::decode(bytes)?;
    verify_runs(&batch, database)?;
    Ok(batch)
}

fn verify_runs(batch: &Batch, database: &DatabaseId) -> Result<(), RunError> {
    batch.runs().iter().try_for_each(|run| run.verify(database))
}

impl Replica {
    /// `verified` is the result of [`verify_batch`] for `bytes`, if a job has computed it.
    pub(crate) fn handle_batch(&mut self, link: LinkId, bytes: Bytes, verified: Option<Batch>) {
        let is_from_device = (self.peers.get(link))
            .is_some_and(|peer| peer.access == Access::Member && peer.kind != LinkKind::Mesh);
        let directory = (is_from_device && self.is_confirming()).then(|| read_directory(&bytes));
        if let Some(Ok(directory)) = directory {
            let mut queue = std::mem::take(&mut self.entry_intake.admission);
            let must_defer =
                queue.must_defer(self.now(), &directory, || self.count_unsent_entries());
            self.entry_intake.admission = queue;
            if must_defer {
                let item = Deferred::Batch {
                    bytes,
                    is_verified: verified.is_some(),
                };
                return self
                    .entry_intake
                    .admission
                    .push_item(link, item, &directory);
            }
        }
        self.admit_batch(link, bytes, verified);
    }

    /// Handles the deferred messages that are due.
    pub(crate) fn admit_deferred_batches(&mut self) {
        let mut queue = std::mem::take(&mut self.entry_intake.admission);
        while let Some((link, item)) = queue.pop_item(self.now(), || self.count_unsent_entries()) {
            match item {
                Deferred::Batch { bytes, is_verified } => {
                    let verified = is_verified.then(|| Batch::decode(bytes.clone()));
                    self.admit_deferred_batch(link, bytes, verified.and_then(Result::ok));
                }
                Deferred::WantCompleted { sequence, ranges } => {
                    let now = self.now();
                    if let Some(logs) =
                        StoredLogs::open(&mut self.storage, &self.own_logs.durable_lengths)
                    {
                        (self.exchange).handle_want_completed(now, link, sequence, ranges, &logs);
                    }
                }
            }
        }
        self.wake_at(queue.get_deadline());
        self.entry_intake.admission = queue;
    }

    /// The batch is stored also if its sender has left meanwhile, which may be for days.
    fn admit_deferred_batch(&mut self, link: LinkId, bytes: Bytes, verified: Option<Batch>) {
        if self.peers.get(link).is_some() {
            self.admit_batch(link, bytes, verified);
        } else if let Ok(directory) = read_directory(&bytes)
            && let Err(error) = self.store_batch(bytes, &directory, verified, Some(link))
        {
            tracing::warn!("cannot store a batch: {error}");
        }
    }

    /// The held entries and those that wait for the median subscriber, if that has a slow link.
    fn count_unsent_entries(&self) -> u64 {
        let graph = self.storage.graph().filter(|_| self.is_confirming());
        let lag = graph.zip(self.compute_slow_subscriber_lag());
        lag.map_or(0, |(graph, lag)| graph.counts().held + lag)
    }

    fn admit_batch(&mut self, link: LinkId, bytes: Bytes, verified: Option<Batch>) {
        let Some(peer) = self.peers.get(link) else {
            return;
        };
        let quotas = &mut self.entry_intake.quotas;
        if peer.access == Access::Removed && !quotas.admit_removed_upload(peer.key, bytes.len()) {
            return self.close_link(link, &"the removed member has exhausted its upload quota");
        }
        let is_known = peer.access != Access::Unknown;
        let result = read_directory(&bytes)
            .map_err(BatchError::from)
            .and_then(|directory| {
                let result = if is_known {
                    self.store_batch(bytes, &directory, verified, Some(link))
                } else {
                    Ok(())
                };
                for run in directory {
                    let is_stored = self.is_stored(&run);
                    let head = Head {
                        log: run.log,
                        length: run.end,
                    };
                    self.exchange
                        .record_received(self.now(), link, head, is_stored);
                }
                result
            });
        match result {
            Ok(()) => {}
            Err(BatchError::Store(error)) => {
                tracing::warn!("cannot store a batch: {error}");
                self.confirmation.has_refused_entries = true;
                self.confirmation.has_new_entries = true;
            }
            Err(error) => self.close_link(link, &error),
        }
    }

    /// Handles a coded batch that got no job: the end of a stream, a duplicate, or one without a decoder.
    pub(crate) fn discard_coded_batch(&mut self, link: LinkId, index: u64, bytes: &[u8]) {
        let streams = &mut self.entry_intake.coded_streams;
        if bytes.is_empty() {
            streams.remove_link(link);
        } else if index == 0 || !streams.is_duplicate(link, index) {
            streams.remove_link(link);
            self.peers.send(link, &Message::StreamRefused);
        }
    }

    /// Verifies and stores the runs of an encoded batch that continue a log and are within quota.
    pub(crate) fn store_batch(
        &mut self,
        bytes: Bytes,
        directory: &[RunInfo],
        verified: Option<Batch>,
        source: Option<LinkId>,
    ) -> Result<(), BatchError> {
        let graph = self.storage.graph().ok_or(StoreError::NoGenesis)?;
        let (now, quotas) = (self.time.monotonic, &self.entry_intake.quotas);
        let mut selection = quotas.select_runs(now, graph, directory, &BTreeSet::new());
        let has_many_logs =
            (selection.refusals.values()).any(|(_, error)| *error == QuotaError::UnconfirmedLogs);
        if has_many_logs || selection.flags.contains(&true) {
            let is_verified = verified.is_some();
            let batch = verified.map_or_else(|| Batch::decode(bytes), Ok)?;
            if has_many_logs {
                let linked_logs = find_linked_logs(graph, batch.runs());
                selection = quotas.select_runs(now, graph, directory, &linked_logs);
            }
            if selection.flags.contains(&true) {
                self.store_runs(batch, &selection.flags, is_verified, source)?;
            }
        }
        self.entry_intake.quotas.record_refusals(&selection);
        // A peer is asked again for what was refused, but a bundle is read once.
        match selection.refusals.values().next() {
            Some((head, error)) if source.is_none() => Err(BatchError::Quota(head.log, *error)),
            _ => Ok(()),
        }
    }

    /// Stores the runs of `batch` whose flag in `selection` is set.
    fn store_runs(
        &mut self,
        mut batch: Batch,
        selection: &[bool],
        is_verified: bool,
        source: Option<LinkId>,
    ) -> Result<(), BatchError> {
        let graph = self.storage.graph().ok_or(StoreError::NoGenesis)?;
        if selection.contains(&false) {
            let runs = batch
                .runs()
                .iter()
                .zip(selection)
                .filter(|(_, is_selected)| **is_selected);
            batch = Batch::encode(runs.map(|(run, _)| run.clone()).collect());
        }
        if !is_verified {
            verify_runs(&batch, &self.config.database)?;
        }
        let new_logs = batch
            .runs()
            .iter()
            .filter(|run| graph.get_stored_length(&run.slice.log) == 0 && run.slice.start == 0);
        let new_log_writers: Vec<_> = new_logs.map(|run| run.header.writer).collect();
        let result = self.storage.append_batch(batch, Vec::new());
        self.download_backoff.record_download(self.now(), &result);
        let insertion = result?;
        for writer in new_log_writers {
            self.entry_intake
                .quotas
                .record_new_log(self.time.monotonic, writer);
        }
        self.confirmation.has_refused_entries = false;
        for (log, indexes) in insertion.stored {
            self.counters.received_entry_count += indexes.end - indexes.start;
            self.exchange
                .record_stored(self.now(), &self.peers, log, source);
            self.entry_intake
                .record_if_blocked(self.storage.graph(), log);
        }
        insertion
            .forks
            .into_iter()
            .for_each(|run| self.record_fork(vec![run]));
        self.handle_graph_change();
        Ok(())
    }

    /// Whether the log of `run` is stored up to its end, or closed.
    pub(crate) fn is_stored(&self, run: &RunInfo) -> bool {
        self.storage.graph().is_some_and(|graph| {
            graph.get_stored_length(&run.log) >= run.end || graph.classify(run) == RunStatus::Closed
        })
    }

    pub(crate) fn advance_entry_exchange(&mut self) {
        for (log, _) in self.storage.take_reattached_ranges() {
            self.exchange
                .record_stored(self.now(), &self.peers, log, None);
            self.entry_intake
                .record_if_blocked(self.storage.graph(), log);
            self.handle_graph_change();
        }
        let Some(mut logs) = StoredLogs::open(&mut self.storage, &self.own_logs.durable_lengths)
        else {
            return;
        };
        if std::mem::take(&mut self.entry_intake.has_stale_sessions) {
            for log in std::mem::take(&mut self.entry_intake.blocked_logs) {
                (self.exchange).record_stored(self.time.monotonic, &self.peers, log, None);
            }
            if logs.graph.counts().staged > 0 {
                for (log, ..) in logs.graph.iter_logs() {
                    self.entry_intake.record_if_blocked(Some(logs.graph), log);
                }
            }
            // A subscriber's lengths are kept until its checkpoints are sent, to omit what it stores.
            let links = self.peers.iter().map(|(link, _)| link);
            for link in links.filter(|link| !self.subscriptions.has_subscriber(*link)) {
                self.exchange.forget_confirmed(link, &logs);
            }
        }
        let anchored_logs = logs.graph.take_anchored_logs();
        if !anchored_logs.is_empty() {
            self.exchange.record_anchored(&self.peers, &anchored_logs);
        }
        let deadline = self
            .exchange
            .advance(self.time.monotonic, &mut self.peers, &mut logs);
        self.wake_at(deadline);
        while let Some(task) = self.exchange.poll_encode_task() {
            let database = self.config.database;
            self.outputs.push_back(Output::Compute(Job::new(
                move || task.run(database),
                |replica, batch| {
                    (replica.exchange).handle_encoded(
                        replica.time.monotonic,
                        &mut replica.peers,
                        batch,
                    )
                },
            )));
        }
    }
}
