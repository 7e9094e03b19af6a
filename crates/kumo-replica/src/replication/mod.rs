//! Replication of unconfirmed entries and certified checkpoints.
//!
//! `kumo_sync` decides what to request and send. The parts of this module verify, store and read the data.

pub(crate) mod admission_gate;
pub(crate) mod bundle;
pub(crate) mod checkpoint_intake;
pub(crate) mod checkpoint_supply;
pub(crate) mod divergence;
pub(crate) mod entry_receiver;
pub(crate) mod fork_search;
pub(crate) mod forks;
pub(crate) mod history_repair;
pub(crate) mod lag;
pub(crate) mod merged_streams;
pub(crate) mod message_jobs;
pub(crate) mod missing_logs;
pub(crate) mod removed_upload;
pub(crate) mod retired_logs;

use std::time::Duration;

use bytes::Bytes;
use kumo_log::{
    LogId,
    batch::{Batch, RunInfo, read_directory},
};
use kumo_order::Graph;
use kumo_sync::{
    replication::{
        Access, BatchError, CheckpointItem, EntryExchange, Message, Peers, Subscriptions,
        admission::{AdmissionMessage, Deferred, HandoverMessage},
        checkpoint_limits::check_message_limits,
        merged_checkpoints::create_placeholder,
        stored_logs::StoredLogs,
    },
    topology::LinkId,
};
use kumo_view::ViewHandle;

use crate::{
    MessageJob, RequestError,
    context::{
        Context, confirmers::ConfirmerRole, environment::Environment, jobs::JobOutput,
        storage::ChainStorage,
    },
    local_log::writer::LocalWriter,
    replication::{
        bundle::{convert_store_error, to_invalid_record},
        checkpoint_intake::{CheckpointIntake, IntakeError},
        checkpoint_supply::{CheckpointSupply, PausedLinks},
        entry_receiver::{EntryReceiver, ReceivedBatch, is_stored, refuse_batch},
        fork_search::ForkSearch,
        forks::Forks,
        message_jobs::{
            ReplicationJobOutput, prepare_batch, prepare_checkpoints, prepare_coded_batch,
            prepare_coded_checkpoint, prepare_merged_checkpoints,
        },
    },
};

/// Routes the messages, jobs and steps of replication to its parts.
#[derive(Default)]
pub(crate) struct Replicator {
    subscriptions: Subscriptions,
    exchange: EntryExchange,
    entry_receiver: EntryReceiver,
    checkpoint_intake: CheckpointIntake,
    checkpoint_supply: CheckpointSupply,
    fork_search: ForkSearch,
}

impl Replicator {
    pub fn subscriptions(&self) -> &Subscriptions {
        &self.subscriptions
    }

    pub fn exchange(&self) -> &EntryExchange {
        &self.exchange
    }

    pub fn describe_problems(&self, graph: &Graph) -> Vec<String> {
        self.entry_receiver.describe_problems(graph)
    }

    pub fn set_min_stream_entries(&mut self, entry_count: u64) {
        self.exchange.set_min_stream_entries(entry_count);
    }

    pub fn set_max_batch_bytes(&mut self, byte_count: usize) {
        self.exchange.set_max_batch_bytes(byte_count);
    }

    pub fn set_admission_window(&mut self, entry_count: u64) {
        self.entry_receiver.gate.set_window(entry_count);
    }

    /// Whether so many entries are unconfirmed that a lost quorum may be due to them.
    pub fn is_fleet_loaded(&self, peers: &Peers) -> bool {
        self.entry_receiver.gate.is_fleet_loaded(peers)
    }

    pub fn handle_admission_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: AdmissionMessage,
    ) {
        match message {
            AdmissionMessage::UploadPaused(is_paused) => {
                self.exchange.set_upload_paused(link, is_paused)
            }
            AdmissionMessage::Backlog(entry_count) => {
                (self.entry_receiver.gate).handle_backlog_report(link, entry_count)
            }
            AdmissionMessage::ViewLag(report) => {
                (self.entry_receiver.gate).handle_lag_report(link, report)
            }
            AdmissionMessage::ViewBehind(other_hubs) => context
                .env
                .push_output(crate::Output::HubBehind { link, other_hubs }),
        }
    }

    pub fn exchange_mut(&mut self) -> &mut EntryExchange {
        &mut self.exchange
    }

    /// The sender is a confirmer.
    pub fn handle_handover_message(&mut self, link: LinkId, message: HandoverMessage) {
        match message {
            HandoverMessage::Promised(heads) => {
                self.entry_receiver.gate.handle_promised(link, heads)
            }
            HandoverMessage::Skip(heads) => self.exchange.skip_entries(link, &heads),
        }
    }

    pub fn set_confirmer(&mut self, is_confirmer: bool) {
        self.exchange.set_confirmer(is_confirmer);
    }

    pub fn set_paused_subscribers(&mut self, links: PausedLinks) {
        self.checkpoint_supply.set_paused_links(links);
    }

    pub fn handle_uncertified_end(
        &mut self,
        storage: &ChainStorage,
        link: LinkId,
        end: kumo_sync::replication::uncertified_chain::UncertifiedEnd,
    ) {
        (self.checkpoint_supply).handle_uncertified_end(storage, link, end);
    }

    pub fn pause_downstream_until(&mut self, time: Duration) {
        self.exchange.pause_downstream_until(time);
    }

    /// Records that `link` leads from this device to a confirmer.
    pub fn add_uplink(&mut self, link: LinkId) {
        self.exchange.add_uplink(link);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.subscriptions.remove_link(link);
        self.exchange.remove_link(link);
        self.entry_receiver.remove_link(link);
        self.checkpoint_intake.remove_link(link);
        self.checkpoint_supply.remove_link(link);
    }

    pub fn recheck_offers(&mut self) {
        self.exchange.recheck_offers();
    }

    pub fn reset_retry_delays(&mut self, now: Duration) {
        self.exchange.reset_retry_delays(now);
    }

    /// See [`Input::BulkQueued`](crate::Input::BulkQueued).
    pub fn record_queued(
        &mut self,
        now: Duration,
        link: LinkId,
        byte_count: usize,
        is_first: bool,
    ) {
        (self.checkpoint_intake).record_queued(now, link, byte_count, is_first);
    }

    pub fn handle_chain_change(&mut self) {
        self.entry_receiver.handle_chain_change();
        self.exchange.recheck_offers();
    }

    /// Discards what peers are known to store of `log`, whose stored branch lost.
    pub fn reset_log(&mut self, log: LogId) {
        self.exchange.reset_log(log);
    }

    pub fn end_auxiliary_subscription(&mut self, peers: &mut Peers) {
        self.subscriptions.end_auxiliary(peers);
    }

    /// Offers the entries of this process's `log` that have become durable.
    pub fn offer_own_entries(&mut self, now: Duration, peers: &Peers, log: LogId) {
        self.exchange.record_stored(now, peers, log, None);
    }

    /// Handles the deferred messages that are due.
    pub fn admit_batches(
        &mut self,
        role: ConfirmerRole,
        context: &mut Context,
        writer: &LocalWriter,
        (view, has_view): (&ViewHandle, bool),
    ) {
        (self.entry_receiver.gate).update_role(role, view, has_view);
        self.entry_receiver.gate.update_promises(
            context.storage.graph(),
            &mut context.peers,
            &mut self.exchange,
            &mut context.env,
        );
        while let Some((link, item)) =
            (self.entry_receiver.gate).poll_deferred(context.storage.graph(), &mut context.env)
        {
            match item {
                Deferred::Batch { bytes, is_verified } => {
                    let verified = is_verified
                        .then(|| Batch::decode(bytes.clone()))
                        .and_then(Result::ok);
                    self.entry_receiver.admit_deferred_batch(
                        context,
                        &mut self.exchange,
                        link,
                        ReceivedBatch { bytes, verified },
                    );
                }
                Deferred::WantCompleted { sequence, ranges } => {
                    let logs =
                        StoredLogs::new(context.storage.graph_mut(), writer.durable_lengths());
                    self.exchange.handle_want_completed(
                        context.env.now(),
                        link,
                        sequence,
                        ranges,
                        &logs,
                    );
                }
            }
        }
    }

    pub fn search_forks(&mut self, context: &mut Context, forks: &Forks) {
        self.fork_search.advance(context, &mut self.exchange, forks);
    }

    pub fn select_checkpoint_sources(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        checkpoint_count: u64,
    ) {
        self.checkpoint_intake
            .advance(peers, &mut self.subscriptions, env, checkpoint_count);
    }

    /// Handles one message that has waited for a fast-forward, or starts its job. `target_count` is the checkpoint count of
    /// the fast-forward in progress, and `find_recommended_count` gives that of the one which a link's peer recommends.
    pub fn commit_early_checkpoints(
        &mut self,
        context: &mut Context,
        target_count: Option<u64>,
        find_recommended_count: impl Fn(LinkId) -> Option<u64>,
    ) {
        let intake = &mut self.checkpoint_intake;
        intake.set_fast_forwarding(&mut context.env, target_count.is_some());
        let find_awaited_count = |link| target_count.or_else(|| find_recommended_count(link));
        let Some((link, message)) = intake.pop_early_message(find_awaited_count) else {
            return;
        };
        context.env.wake_now();
        match self.prepare_job(context, link, message.clone(), true) {
            Some(job) => {
                self.checkpoint_intake.early.job_link = Some(link);
                (context.env).start_urgent_job(move || {
                    ReplicationJobOutput::EarlyMessage(link, job.run()).into()
                });
            }
            None => drop(self.handle_checkpoint_message(context, link, message)),
        }
    }

    /// Handles the `message` of a subscription without a job. Returns any other.
    fn handle_checkpoint_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: Message,
    ) -> Option<Message> {
        let (intake, subscriptions) = (&mut self.checkpoint_intake, &mut self.subscriptions);
        match message {
            Message::Checkpoints(items) => match check_message_limits(&items) {
                Ok(()) => {
                    intake.merged_stream.remove_link(link);
                    intake.handle_checkpoints(context, subscriptions, link, items)
                }
                Err(error) => context.env.close_link(link, &error),
            },
            Message::MergedCheckpoints(message) => intake.handle_checkpoints(
                context,
                subscriptions,
                link,
                vec![create_placeholder(&message)],
            ),
            Message::CodedCheckpoint { item, .. } => {
                intake.discard_coded_checkpoint(context, subscriptions, link, item)
            }
            message => return Some(message),
        }
        None
    }

    pub fn reattach_entries(&mut self, context: &mut Context) {
        self.entry_receiver
            .offer_reattached_entries(context, &mut self.exchange);
    }

    pub fn exchange_entries(&mut self, context: &mut Context, writer: &LocalWriter) {
        self.entry_receiver
            .advance(context, &self.subscriptions, &mut self.exchange, writer);
    }

    pub fn supply_checkpoints(&mut self, role: ConfirmerRole, context: &mut Context) {
        self.checkpoint_supply
            .advance(role, context, &mut self.subscriptions, &mut self.exchange);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        writer: &LocalWriter,
        (link, message): (LinkId, Message),
    ) {
        let intake = &mut self.checkpoint_intake;
        let message = match self.subscriptions.is_source(link)
            && intake.is_early(&context.storage, link, &message)
        {
            true => intake.early.push_message(link, message),
            false => Some(message),
        };
        let Some(message) =
            message.and_then(|message| self.handle_checkpoint_message(context, link, message))
        else {
            return;
        };
        let is_member = context
            .peers
            .get(link)
            .is_some_and(|peer| peer.access == Access::Member);
        let logs = StoredLogs::new(context.storage.graph_mut(), writer.durable_lengths());
        match message {
            Message::Batch(bytes) => self.handle_batch(
                context,
                link,
                ReceivedBatch {
                    bytes,
                    verified: None,
                },
            ),
            Message::StreamRefused => self.exchange.handle_stream_refused(
                context.env.now(),
                &mut context.peers,
                link,
                &logs,
            ),
            Message::WantCompleted { sequence, ranges } => {
                self.entry_receiver.gate.handle_want_completed(
                    context.env.now(),
                    &mut self.exchange,
                    &logs,
                    link,
                    sequence,
                    ranges,
                )
            }
            Message::Want { sequence, ranges } if is_member => {
                self.exchange.handle_want(link, sequence, ranges, &logs)
            }
            message => {
                self.handle_without_chain(&mut context.peers, &mut context.env, link, message)
            }
        }
    }

    /// Handles a message from any peer as far as that needs no chain.
    pub fn handle_without_chain(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        link: LinkId,
        message: Message,
    ) {
        match message {
            // A subscription or an offer is recorded now, and takes effect once the peer is a member.
            Message::Subscribe {
                first_index,
                allows_partial_packs,
            } => {
                self.subscriptions
                    .handle_subscribe(peers, link, first_index, allows_partial_packs);
                (self.checkpoint_supply).handle_subscribe(&mut self.subscriptions, link);
            }
            Message::PacksPreferred => self.checkpoint_supply.prefer_packs(env.now(), link),
            Message::ForwardBatches(is_enabled) => self.exchange.set_forwarding(link, is_enabled),
            Message::Unsubscribe => self.subscriptions.handle_unsubscribe(peers, link),
            Message::Have(ranges) => self.exchange.handle_have(env.now(), peers, link, ranges),
            Message::Want { sequence, .. } => {
                let ranges = Vec::new();
                peers.send(link, &Message::WantCompleted { sequence, ranges });
            }
            Message::Batch(bytes) => refuse_batch(&mut self.exchange, env, link, &bytes),
            Message::CodedBatch { index, bytes } => self
                .entry_receiver
                .discard_coded_batch(peers, link, index, &bytes),
            Message::Checkpoints(items) => self.checkpoint_intake.refuse_checkpoints(
                peers,
                &mut self.subscriptions,
                env,
                link,
                &items,
            ),
            Message::MergedCheckpoints(message) => self.handle_without_chain(
                peers,
                env,
                link,
                Message::Checkpoints(vec![create_placeholder(&message)]),
            ),
            Message::CodedCheckpoint {
                item: Some(item), ..
            } => self.checkpoint_intake.refuse_checkpoints(
                peers,
                &mut self.subscriptions,
                env,
                link,
                &[*item],
            ),
            _ => {}
        }
    }

    pub fn finish_job(&mut self, context: &mut Context, output: ReplicationJobOutput) {
        use ReplicationJobOutput::*;
        match output {
            EncodedUpload(batch) => {
                self.exchange
                    .handle_encoded(context.env.now(), &mut context.peers, batch)
            }
            EncodedFanout(result) => {
                self.checkpoint_supply
                    .finish_fanout_task(&mut context.peers, &context.env, result)
            }
            EncodedMerged(result) => self.checkpoint_supply.merged_streams.finish_job(result),
            DecodedMerged {
                link,
                decoder,
                items,
            } => {
                if context.peers.get(link).is_some() {
                    self.checkpoint_intake.merged_stream.store_decoder(decoder);
                    self.finish_job(context, CompletedPacks { link, items });
                }
            }
            InvalidMessage { link, error } => context.env.close_link(link, &error),
            VerifiedBatch { link, batch } => self.handle_batch(context, link, batch),
            CompletedPacks { link, items } => self.checkpoint_intake.handle_checkpoints(
                context,
                &mut self.subscriptions,
                link,
                items,
            ),
            EarlyMessage(link, result) => {
                (self.checkpoint_intake.early.job_link).take_if(|other| *other == link);
                if let JobOutput::Replication(output) = *result.0 {
                    self.finish_job(context, output.into_inner());
                }
            }
            DecodedBatch { link, .. } | DecodedCheckpoint { link, .. }
                if context.peers.get(link).is_none() => {}
            DecodedBatch {
                link,
                index,
                decoder,
                batches,
            } => {
                self.entry_receiver
                    .store_decoder(context.env.now(), link, index, *decoder);
                for batch in batches {
                    let (bytes, verified) = (batch.bytes().clone(), Some(batch));
                    self.handle_batch(context, link, ReceivedBatch { bytes, verified });
                }
            }
            DecodedCheckpoint {
                link,
                decoder,
                item,
            } => {
                let intake = &mut self.checkpoint_intake;
                intake.store_decoder(
                    &mut context.peers,
                    context.env.now(),
                    link,
                    decoder,
                    item.pack.len(),
                );
                self.checkpoint_intake.handle_checkpoints(
                    context,
                    &mut self.subscriptions,
                    link,
                    vec![*item],
                );
            }
        }
    }

    pub fn import_checkpoints(
        &mut self,
        context: &mut Context,
        items: Vec<CheckpointItem>,
    ) -> Result<(), RequestError> {
        self.checkpoint_intake
            .receive_checkpoints(context, None, items)
            .map_err(|error| match error {
                IntakeError::Store(error) => convert_store_error(error),
                IntakeError::Certificate(kumo_chain::CertificateError::Takeover(_, code)) => {
                    bundle::refuse_takeover(&mut context.env, &error, code)
                }
                IntakeError::Gap { checkpoint_count, .. } => to_invalid_record(format!(
                    "{error}; export on a hub with --from-checkpoint {checkpoint_count}, or for a device with --view"
                )),
                error => to_invalid_record(error),
            })
    }

    pub fn import_batch(
        &mut self,
        context: &mut Context,
        bytes: Bytes,
    ) -> Result<(), RequestError> {
        let directory = read_directory(&bytes).map_err(to_invalid_record)?;
        let batch = ReceivedBatch {
            bytes,
            verified: None,
        };
        self.entry_receiver
            .store_batch(context, &mut self.exchange, (batch, &directory), None)
            .map_err(|error| match error {
                BatchError::Store(error) => convert_store_error(error),
                BatchError::UnknownLog(log) => RequestError::UnknownLog(log),
                error => to_invalid_record(error),
            })?;
        let is_detached =
            |run: &RunInfo| run.start > context.storage.graph().get_stored_length(&run.log);
        let omitted_runs = directory
            .iter()
            .filter(|run| !is_stored(&context.storage, run));
        let Some(run) = omitted_runs.min_by_key(|run| is_detached(run)) else {
            return Ok(());
        };
        let cause = format!(
            "entries {} to {} of log {} do not follow what this node stores; \
             export the bundle from an earlier checkpoint",
            run.start, run.end, run.log
        );
        Err(match is_detached(run) {
            true => RequestError::DetachedEntries(cause),
            false => RequestError::InvalidRecord(cause),
        })
    }

    fn handle_batch(&mut self, context: &mut Context, link: LinkId, batch: ReceivedBatch) {
        (self.entry_receiver).receive_batch(context, &mut self.exchange, link, batch);
    }

    /// See [`Replica::prepare_message`](crate::Replica::prepare_message).
    pub fn prepare_message(
        &self,
        context: &Context,
        link: LinkId,
        bytes: &[u8],
        is_next: bool,
    ) -> Option<MessageJob> {
        let is_member = context.peers.get(link)?.access == Access::Member;
        let message = is_member.then(|| Message::decode(bytes))?.ok()?;
        let is_early = (self.checkpoint_intake).is_early(&context.storage, link, &message);
        (!is_early).then(|| self.prepare_job(context, link, message, is_next))?
    }

    fn prepare_job(
        &self,
        context: &Context,
        link: LinkId,
        message: Message,
        is_next: bool,
    ) -> Option<MessageJob> {
        context
            .peers
            .get(link)
            .filter(|peer| peer.access == Access::Member)?;
        match message {
            Message::Batch(bytes) => {
                let is_next = is_next && !self.entry_receiver.gate.has_waiting_messages(link);
                prepare_batch(&context.storage, &context.env, link, bytes, is_next)
                    .map(MessageJob::Urgent)
            }
            Message::CodedBatch { index, bytes } if is_next && !bytes.is_empty() => {
                prepare_coded_batch(&self.entry_receiver, &context.env, link, index, bytes)
                    .map(MessageJob::ForAdmission)
            }
            Message::Checkpoints(items) if is_next && self.subscriptions.is_source(link) => {
                check_message_limits(&items).ok()?;
                let job = prepare_checkpoints(
                    &context.storage,
                    &self.checkpoint_intake,
                    &context.env,
                    link,
                    items,
                )?;
                let mut links = context.peers.iter().map(|(link, _)| link);
                let is_urgent = context.storage.is_confirmer(&context.env.key())
                    || links.any(|link| self.subscriptions.has_subscriber(link));
                Some(match is_urgent {
                    true => MessageJob::Urgent(job),
                    false => MessageJob::ForView(job),
                })
            }
            Message::MergedCheckpoints(message)
                if is_next && self.subscriptions.is_source(link) =>
            {
                prepare_merged_checkpoints(&context.storage, &self.checkpoint_intake, link, message)
                    .map(MessageJob::Urgent)
            }
            Message::CodedCheckpoint { index, item }
                if is_next && self.subscriptions.is_source(link) =>
            {
                prepare_coded_checkpoint(&self.checkpoint_intake, &context.env, link, index, item?)
                    .map(MessageJob::Urgent)
            }
            _ => None,
        }
    }
}
