//! Verifying and storing the unconfirmed entries that peers send.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use kumo_log::{
    DatabaseId, Head, LogId, Run, RunError,
    batch::{Batch, RunInfo, read_directory},
};
use kumo_order::{Graph, RunStatus};
use kumo_store::StoreError;
use kumo_sync::{
    replication::{
        Access, BatchError, EntryExchange, Message, Peers, Subscriptions,
        coded_intake::{CodedIntake, StreamDecoder},
        quotas::{QuotaError, Quotas, find_linked_logs},
        stored_logs::StoredLogs,
    },
    topology::{LinkId, LinkKind},
};

use crate::{
    context::{Context, environment::Environment, event::Event, storage::ChainStorage},
    local_log::{writer::LocalWriter, written_chain::build_position_record},
    replication::{
        admission_gate::{Admission, AdmissionGate},
        message_jobs::ReplicationJobOutput,
        retired_logs::record_unknown_logs,
    },
};

#[derive(Default)]
pub(crate) struct EntryReceiver {
    pub gate: AdmissionGate,
    coded_streams: CodedIntake,
    quotas: Quotas,
    /// Whether the exchange may still track entries that have been confirmed.
    has_stale_sessions: bool,
    /// The logs with entries that may be relayed only after further checkpoints.
    blocked_logs: BTreeSet<LogId>,
}

impl EntryReceiver {
    fn record_if_blocked(&mut self, graph: &Graph, log: LogId) {
        if graph.get_relayable_length(&log) < graph.get_stored_length(&log) {
            self.blocked_logs.insert(log);
        }
    }

    pub fn describe_problems(&self, graph: &Graph) -> Vec<String> {
        let mut problems = self.quotas.describe_problems(graph);
        let writers = graph.collect_other_chain_writers();
        let members = (writers.iter()).filter_map(|key| graph.chain().membership().get_member(key));
        let names = Vec::from_iter(members.map(|member| format!("{:?}", member.name)));
        if !names.is_empty() {
            problems.push(format!(
                "writes of {} follow checkpoints that this chain lacks, and cannot be confirmed on it; run `kumo recover \
                 choose-chain` on a hub with a bundle of their writer, then `kumo recover follow` on that writer",
                names.join(", ")
            ));
        }
        problems
    }

    pub fn coded_streams(&self) -> &CodedIntake {
        &self.coded_streams
    }

    pub fn store_decoder(
        &mut self,
        now: Duration,
        link: LinkId,
        index: u64,
        decoder: StreamDecoder,
    ) {
        self.coded_streams.store_decoder(now, link, index, decoder);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.coded_streams.remove_link(link);
        self.gate.remove_link(link);
    }

    pub fn handle_chain_change(&mut self) {
        self.has_stale_sessions = true;
    }

    /// Stores the runs of `batch` that are admitted now, and queues it if it has others.
    pub fn receive_batch(
        &mut self,
        context: &mut Context,
        exchange: &mut EntryExchange,
        link: LinkId,
        batch: ReceivedBatch,
    ) {
        let is_from_device = (context.peers.get(link))
            .is_some_and(|peer| peer.access == Access::Member && peer.kind != LinkKind::Mesh);
        if !is_from_device {
            return self.admit_batch(context, exchange, link, batch);
        }
        let (graph, now) = (context.storage.graph(), context.env.now());
        let flags = match self.gate.select_runs(now, graph, link, &batch) {
            Admission::Whole => return self.admit_batch(context, exchange, link, batch),
            Admission::Queued(flags) => flags,
            Admission::Refused(flags) => {
                refuse_batch(exchange, &mut context.env, link, &batch.bytes);
                flags
            }
        };
        let ReceivedBatch { bytes, verified } = batch;
        let is_verified = verified.is_some();
        if flags.contains(&true)
            && let Some(batch) = verified.or_else(|| Batch::decode(bytes).ok())
        {
            let part = retain_runs(batch, &flags);
            let (bytes, verified) = (part.bytes().clone(), is_verified.then_some(part));
            self.admit_batch(context, exchange, link, ReceivedBatch { bytes, verified });
        }
    }

    /// The batch is stored also if its sender has left meanwhile, which may be for days.
    pub fn admit_deferred_batch(
        &mut self,
        context: &mut Context,
        exchange: &mut EntryExchange,
        link: LinkId,
        batch: ReceivedBatch,
    ) {
        if context.peers.get(link).is_some() {
            self.admit_batch(context, exchange, link, batch);
        } else if let Ok(directory) = read_directory(&batch.bytes)
            && let Err(error) = self.store_batch(context, exchange, (batch, &directory), Some(link))
        {
            tracing::warn!("cannot store a batch: {error}");
        }
    }

    fn admit_batch(
        &mut self,
        context: &mut Context,
        exchange: &mut EntryExchange,
        link: LinkId,
        batch: ReceivedBatch,
    ) {
        let Some(peer) = context.peers.get(link) else {
            return;
        };
        let quotas = &mut self.quotas;
        if peer.access == Access::Removed
            && !quotas.admit_removed_upload(peer.key, batch.bytes.len())
        {
            return context
                .env
                .close_link(link, &"the removed member has exhausted its upload quota");
        }
        // Entries of another chain must follow its checkpoints, which only an operator can merge.
        // A device's first batch precedes the comparison, and is requested again if the chains match.
        let may_diverge = peer.is_comparison_pending(context.storage.checkpoint_count())
            && !context.storage.is_confirmer(&peer.key);
        let is_known = peer.access != Access::Unknown && !peer.is_diverged() && !may_diverge;
        let result = read_directory(&batch.bytes)
            .map_err(BatchError::from)
            .and_then(|directory| {
                let result = if is_known {
                    self.store_batch(context, exchange, (batch, &directory), Some(link))
                } else {
                    Ok(())
                };
                for run in directory {
                    let is_stored = is_stored(&context.storage, &run);
                    let head = Head {
                        log: run.log,
                        length: run.end,
                    };
                    exchange.record_received(context.env.now(), link, head, is_stored);
                }
                result
            });
        match result {
            Ok(()) => {}
            Err(BatchError::Store(error)) => {
                tracing::warn!("cannot store a batch: {error}");
                context.env.emit_event(Event::BatchRefused);
            }
            Err(error) => context.env.close_link(link, &error),
        }
    }

    /// Handles a coded batch that got no job: the end of a stream, a duplicate, or one without a decoder.
    pub fn discard_coded_batch(
        &mut self,
        peers: &mut Peers,
        link: LinkId,
        index: u64,
        bytes: &[u8],
    ) {
        let streams = &mut self.coded_streams;
        if bytes.is_empty() {
            streams.remove_link(link);
        } else if index == 0 || !streams.is_duplicate(link, index) {
            streams.remove_link(link);
            peers.send(link, &Message::StreamRefused);
        }
    }

    /// Verifies and stores the runs of an encoded batch that continue a log and are within quota.
    pub fn store_batch(
        &mut self,
        context: &mut Context,
        exchange: &mut EntryExchange,
        (batch, directory): (ReceivedBatch, &[RunInfo]),
        source: Option<LinkId>,
    ) -> Result<(), BatchError> {
        let graph = context.storage.graph();
        let (now, quotas) = (context.env.now(), &self.quotas);
        let mut selection = quotas.select_runs(now, graph, directory, &BTreeSet::new());
        let has_many_logs =
            (selection.refusals.values()).any(|(_, error)| *error == QuotaError::UnconfirmedLogs);
        if has_many_logs || selection.flags.contains(&true) {
            let ReceivedBatch { bytes, verified } = batch;
            let is_verified = verified.is_some();
            let batch = verified.map_or_else(|| Batch::decode(bytes), Ok)?;
            if has_many_logs {
                let linked_logs = find_linked_logs(graph, batch.runs());
                selection = quotas.select_runs(now, graph, directory, &linked_logs);
            }
            if let Some(link) = source {
                for (is_selected, run) in selection.flags.iter_mut().zip(batch.runs()) {
                    *is_selected &= !may_follow_other_chain(context, link, run);
                }
            }
            if selection.flags.contains(&true) {
                let batch = retain_runs(batch, &selection.flags);
                if !is_verified {
                    verify_runs(&batch, &context.env.database())?;
                }
                self.store_runs(context, exchange, batch, source)?;
            }
        }
        self.quotas.record_refusals(&selection);
        if let (Some(log), None) = (record_unknown_logs(&mut context.storage, directory), source) {
            return Err(BatchError::UnknownLog(log));
        }
        // A peer is asked again for what was refused, but a bundle is read once.
        match selection.refusals.values().next() {
            Some((head, error)) if source.is_none() => Err(BatchError::Quota(head.log, *error)),
            _ => Ok(()),
        }
    }

    fn store_runs(
        &mut self,
        context: &mut Context,
        exchange: &mut EntryExchange,
        batch: Batch,
        source: Option<LinkId>,
    ) -> Result<(), BatchError> {
        let graph = context.storage.graph();
        // A restart would read a run of another branch from the WAL as one that this node had stored, and a run after
        // a gap as one that follows lost data.
        let statuses = graph
            .classify_runs(batch.runs())
            .map_err(StoreError::from)?;
        let is_storable = |status: &RunStatus| {
            !matches!(
                status,
                RunStatus::Fork | RunStatus::Gap | RunStatus::Unknown
            )
        };
        let selection = Vec::from_iter(statuses.iter().map(is_storable));
        for (run, status) in batch.runs().iter().zip(statuses) {
            if status == RunStatus::Fork {
                context
                    .env
                    .emit_event(Event::ForkDetected(vec![run.clone()]));
            }
        }
        if !selection.contains(&true) {
            return Ok(());
        }
        let batch = retain_runs(batch, &selection);
        // The link of a deferred batch may have closed.
        let is_from_device = source.is_some_and(|link| {
            (context.peers.get(link)).is_none_or(|peer| peer.kind != LinkKind::Mesh)
        });
        (self.gate).record_stored(context.env.now(), batch.runs(), is_from_device);
        let new_logs = batch
            .runs()
            .iter()
            .filter(|run| graph.get_stored_length(&run.slice.log) == 0 && run.slice.start == 0);
        let new_log_writers: Vec<_> = new_logs.map(|run| run.header.writer).collect();
        let position_record = (!context.storage.is_confirmer(&context.env.key()))
            .then(|| build_position_record(&context.storage));
        let result = context
            .storage
            .append_batch(batch, Vec::from_iter(position_record.flatten()));
        context
            .storage
            .download_backoff_mut()
            .record_download(context.env.now(), &result);
        let insertion = result?;
        for writer in new_log_writers {
            self.quotas.record_new_log(context.env.now(), writer);
        }
        context.env.emit_event(Event::BatchStored);
        for (log, indexes) in insertion.stored {
            context.env.counters_mut().received_entry_count += indexes.end - indexes.start;
            exchange.record_stored(context.env.now(), &context.peers, log, source);
            self.record_if_blocked(context.storage.graph(), log);
        }
        for run in insertion.forks {
            context.env.emit_event(Event::ForkDetected(vec![run]));
        }
        context.env.emit_event(Event::EntriesChanged);
        Ok(())
    }

    /// Offers the entries that followed a damaged one, once that is stored again.
    pub fn offer_reattached_entries(
        &mut self,
        context: &mut Context,
        exchange: &mut EntryExchange,
    ) {
        for (log, _) in context.storage.take_reattached_ranges() {
            exchange.record_stored(context.env.now(), &context.peers, log, None);
            self.record_if_blocked(context.storage.graph(), log);
            context.env.emit_event(Event::EntriesChanged);
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        subscriptions: &Subscriptions,
        exchange: &mut EntryExchange,
        writer: &LocalWriter,
    ) {
        let mut logs = StoredLogs::new(context.storage.graph_mut(), writer.durable_lengths());
        if std::mem::take(&mut self.has_stale_sessions) {
            for log in std::mem::take(&mut self.blocked_logs) {
                exchange.record_stored(context.env.now(), &context.peers, log, None);
            }
            if logs.graph.counts().staged > 0 {
                for (log, ..) in logs.graph.iter_logs() {
                    self.record_if_blocked(logs.graph, log);
                }
            }
            // A subscriber's lengths are kept until its checkpoints are sent, to omit what it stores.
            let links = context.peers.iter().map(|(link, _)| link);
            for link in links.filter(|link| !subscriptions.has_subscriber(*link)) {
                exchange.collect_garbage(link, &logs);
            }
        }
        let anchored_logs = logs.graph.take_anchored_logs();
        if !anchored_logs.is_empty() {
            exchange.record_anchored(&context.peers, &anchored_logs);
        }
        let deadline = exchange.advance(context.env.now(), &mut context.peers, &mut logs);
        context.env.wake_at(deadline);
        let deadline =
            (self.gate).send_reports(context.env.now(), &mut context.peers, exchange, &logs);
        context.env.wake_at(deadline);
        while let Some(task) = exchange.poll_encode_task() {
            let database = context.env.database();
            context.env.start_urgent_job(move || {
                ReplicationJobOutput::EncodedUpload(task.run(database)).into()
            });
        }
    }
}

/// Whether `run` states no term, and follows checkpoints that this node and the device on `link` are not known to share.
/// Any chain of that length would release it.
fn may_follow_other_chain(context: &Context, link: LinkId, run: &Run) -> bool {
    run.signature.term.is_none()
        && context.peers.get(link).is_some_and(|peer| {
            let own_count = context.storage.checkpoint_count();
            // A damaged device states a position past its chain, and sends no entry that follows the lost checkpoints.
            let compared_count = (peer.compared_count).filter(|_| {
                peer.status
                    .is_none_or(|status| status.checkpoint_count > own_count)
            });
            // Without a route to a majority no answer may arrive, and a site must merge offline.
            let has_route = context.peers.local_status().quorum_distance.is_some();
            let limit = match peer.awaits_comparison && has_route {
                true => 0,
                false => compared_count.unwrap_or(own_count),
            };
            !context.storage.is_confirmer(&peer.key)
                && run
                    .slice
                    .entries
                    .iter()
                    .any(|entry| entry.checkpoint_count > limit)
        })
}

/// An encoded batch from a peer or a bundle.
pub(crate) struct ReceivedBatch {
    pub bytes: Bytes,
    /// The result of [`verify_batch`] for `bytes`, if a job has computed it.
    pub verified: Option<Batch>,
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

/// Whether the log of `run` is stored up to its end, or closed.
pub(crate) fn is_stored(storage: &ChainStorage, run: &RunInfo) -> bool {
    let graph = storage.graph();
    graph.get_stored_length(&run.log) >= run.end || graph.classify(run) == RunStatus::Closed
}

/// Treats a batch that arrived before the genesis record as an offer.
pub(crate) fn refuse_batch(
    exchange: &mut EntryExchange,
    env: &mut Environment,
    link: LinkId,
    bytes: &Bytes,
) {
    match read_directory(bytes) {
        Ok(directory) => {
            for RunInfo { log, end, .. } in directory {
                exchange.record_received(env.now(), link, Head { log, length: end }, false);
            }
        }
        Err(error) => env.close_link(link, &error),
    }
}

/// The runs of `batch` whose flag in `selection` is set.
fn retain_runs(batch: Batch, selection: &[bool]) -> Batch {
    if !selection.contains(&false) {
        return batch;
    }
    let runs = batch.runs().iter().zip(selection);
    let selected = runs.filter(|(_, is_selected)| **is_selected);
    Batch::encode(selected.map(|(run, _)| run.clone()).collect())
}
