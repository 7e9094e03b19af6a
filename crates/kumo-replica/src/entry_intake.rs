//! Verifying and storing the unconfirmed entries that peers send.

use std::collections::BTreeMap;

use bytes::Bytes;
use kumo_log::{
    DecodeError, Head, PublicKey, RunError,
    batch::{Batch, RunInfo, read_directory},
};
use kumo_order::{Graph, RunStatus};
use kumo_store::StoreError;
use kumo_sync::{replication::Access, topology::LinkId};

use crate::{Replica, local_logs::StoredLogs};

/// The bytes of one writer's entries that may wait for their dependencies.
const MAX_STAGED_BYTES_PER_WRITER: u64 = 64 << 20;
/// The logs of one writer that may have unconfirmed entries.
const MAX_LOGS_PER_WRITER: u64 = 1024;
/// The bytes that a removed member may upload to one process.
const MAX_REMOVED_UPLOAD_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub(crate) struct EntryIntake {
    removed_upload_bytes: BTreeMap<PublicKey, usize>,
    /// Whether the exchange may still track entries that have been confirmed.
    pub has_stale_sessions: bool,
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
}

impl Replica {
    pub(crate) fn handle_batch(&mut self, link: LinkId, bytes: Bytes) {
        let Some(peer) = self.peers.get(link) else {
            return;
        };
        if peer.access == Access::Removed {
            let byte_count = self
                .entry_intake
                .removed_upload_bytes
                .entry(peer.key)
                .or_default();
            *byte_count += bytes.len();
            if *byte_count > MAX_REMOVED_UPLOAD_BYTES {
                return self.close_link(link, &"the removed member has exhausted its upload quota");
            }
        }
        let is_known = peer.access != Access::Unknown;
        let result = read_directory(&bytes)
            .map_err(BatchError::from)
            .and_then(|directory| {
                let result = if is_known {
                    self.store_batch(bytes, &directory, Some(link))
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

    /// Verifies and stores the runs of an encoded batch that continue a log and are within quota.
    pub(crate) fn store_batch(
        &mut self,
        bytes: Bytes,
        directory: &[RunInfo],
        source: Option<LinkId>,
    ) -> Result<(), BatchError> {
        let graph = self.storage.graph().ok_or(StoreError::NoGenesis)?;
        let selection = select_runs(graph, directory);
        if !selection.contains(&true) {
            return Ok(());
        }
        let mut batch = Batch::decode(bytes)?;
        if selection.contains(&false) {
            let runs = batch
                .runs()
                .iter()
                .zip(selection)
                .filter(|(_, is_selected)| *is_selected);
            batch = Batch::encode(runs.map(|(run, _)| run.clone()).collect());
        }
        batch
            .runs()
            .iter()
            .try_for_each(|run| run.verify(&self.config.database))?;
        let insertion = self.storage.append_batch(batch, Vec::new())?;
        self.confirmation.has_refused_entries = false;
        for (log, indexes) in insertion.stored {
            self.counters.received_entry_count += indexes.end - indexes.start;
            self.exchange
                .record_stored(self.now(), &self.peers, log, source);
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
            self.handle_graph_change();
        }
        let Some(graph) = self.storage.graph_mut() else {
            return;
        };
        let mut logs = StoredLogs {
            graph,
            durable_lengths: &self.own_logs.durable_lengths,
        };
        if std::mem::take(&mut self.entry_intake.has_stale_sessions) {
            // A subscriber's lengths are kept until its checkpoints are sent, to omit what it stores.
            let links = self.peers.iter().map(|(link, _)| link);
            for link in links.filter(|link| !self.subscriptions.has_subscriber(*link)) {
                self.exchange.forget_confirmed(link, &logs);
            }
        }
        if std::mem::take(&mut self.anchoring.has_new_anchor) {
            self.exchange.record_anchored(&self.peers, &logs);
        }
        let deadline = self
            .exchange
            .advance(self.time.monotonic, &mut self.peers, &mut logs);
        self.wake_at(deadline);
    }
}

/// Says for each run whether to verify it: it extends or contradicts a log, and is within quota.
fn select_runs(graph: &Graph, directory: &[RunInfo]) -> Vec<bool> {
    let mut selected_ends = BTreeMap::new();
    let mut new_log_counts: BTreeMap<PublicKey, u64> = BTreeMap::new();
    let mut select = |run: &RunInfo| {
        let is_selected = selected_ends.get(&run.log) == Some(&run.start)
            || match graph.classify(run) {
                RunStatus::New => {
                    let new_log_count = new_log_counts.entry(run.header.writer).or_default();
                    *new_log_count += u64::from(run.start == 0);
                    is_within_quota(graph, run, *new_log_count)
                }
                RunStatus::Fork => true,
                RunStatus::Duplicate | RunStatus::Gap | RunStatus::Closed => false,
            };
        if is_selected {
            selected_ends.insert(run.log, run.end);
        }
        is_selected
    };
    directory.iter().map(&mut select).collect()
}

/// Whether the writer of `run` is known and within its quotas. What another member's entry waits for
/// is exempt, and what the writer's own entry waits for has twice the quota.
fn is_within_quota(graph: &Graph, run: &RunInfo, new_log_count: u64) -> bool {
    let (writer, membership) = (run.header.writer, graph.chain().membership());
    if membership.get_member(&writer).is_none() {
        return false;
    }
    let usage = graph.get_writer_usage(&writer);
    let is_below = |factor: u64| {
        usage.staged_bytes < factor * MAX_STAGED_BYTES_PER_WRITER
            && (run.start > 0 || usage.log_count + new_log_count <= factor * MAX_LOGS_PER_WRITER)
    };
    is_below(1)
        || graph
            .iter_waiting_writers(&run.log)
            .any(|(waiting, length)| {
                let is_exempt = if waiting == writer {
                    is_below(2)
                } else {
                    !membership.get_roles(&waiting).is_empty()
                };
                is_exempt && run.start < length
            })
}
