//! Driving the confirmation state machine, and carrying its messages.

pub(crate) mod anchors;
mod chain_proofs;
pub(crate) mod disk_trust;
pub(crate) mod envelopes;
mod host;
pub(crate) mod import_notices;
pub mod operator_requests;
pub(crate) mod pack_jobs;
pub(crate) mod partition_merge;
pub(crate) mod protocol_raise;
pub(crate) mod quorum_requests;
pub(crate) mod quorum_route;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kumo_chain::{Certificate, ChainState, Checkpoint};
use kumo_confirm::{
    Body, Config, Confirmer, DiskState, HashedCheckpoint, Output, PROBE_LIFETIME, ProbeId, Startup,
    VoteRecord,
};
use kumo_log::{Hash, Head, Payload, PublicKey, codec, pack};
use kumo_store::StoreError;
use kumo_sync::{
    replication::{Envelope, Message, Peers, Probe},
    topology::LinkId,
};
use rand::RngExt;

use self::{chain_proofs::ChainProofs, host::ConfirmerHost};

use crate::{
    RequestError,
    confirmation::{
        envelopes::{EnvelopeRouter, OpenedEnvelope},
        operator_requests::PendingRequests,
        pack_jobs::PackJobs,
        partition_merge::PartitionMerge,
    },
    context::{
        Context, confirmers::ConfirmerRole, environment::Environment, event::Event,
        group_commit::Waiter, jobs::PackSlot, records::RecordKind, storage::ChainStorage,
    },
    local_log::{
        marker::MarkerState,
        readiness::{Origin, Readiness},
        startup::{get_chain_size, sync_record},
        writer::LocalWriter,
    },
    replication::history_repair::HistoryRepair,
};

/// A confirmer that holds work but sees no checkpoint for this long reports no majority, so that the
/// work spreads unconfirmed.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay before a write that storage refused is tried again.
const STORAGE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The most packs that are being fetched or wait to be checked.
const MAX_FETCHED_PACKS: usize = 16;
/// A follower that lacks some of this many proposed entries skips its first request for their pack.
const MIN_AWAITED_ENTRIES: u64 = 4096;
/// The most probes that are run for membership changes.
const MAX_MAJORITY_PROBES: usize = 1024;

pub(crate) struct ConfirmationDriver {
    /// Absent before the genesis record is known, and while the state machine runs.
    machine: Option<Box<Confirmer>>,
    /// Whether this node is in the confirmer set, as of the last run of the state machine.
    is_confirmer: bool,
    /// Each accepted checkpoint that is not certified, and its pack, by the checkpoint's hash.
    bodies: BTreeMap<Hash, (HashedCheckpoint, Bytes)>,
    /// The packs that were requested from other confirmers, by checkpoint index and pack hash.
    fetched_packs: BTreeMap<(u64, Hash), Option<Bytes>>,
    /// The hash of the last checkpoint whose first request for the pack was skipped.
    awaited_body: Option<Hash>,
    /// The chain state after the last uncertified checkpoint that was examined.
    uncertified_state: Option<ChainState>,
    has_new_entries: bool,
    /// Whether storage refused a peer's entries, so that a leader must let another one confirm them.
    has_refused_entries: bool,
    /// Whether the last commit failed, so that the next one waits for the download backoff's probe.
    has_commit_failed: bool,
    /// When the chain last grew, or no entry last waited for confirmation.
    progress_at: Duration,
    was_idle: bool,
    unsaved_vote: Option<VoteRecord>,
    /// Whether storage refused the last attempt to save the vote.
    is_vote_refused: bool,
    is_awaiting_history: bool,
    /// Whether this confirmer has lacked history ever since the process started.
    has_startup_gap: bool,
    needs_fresh_entry: bool,
    /// Whether the process started with a disk that is known to have lost data.
    has_lost_data: bool,
    planned_confirmer_count: Option<u8>,
    /// The probes that this confirmer runs, with what they answer and when they expire.
    majority_probes: BTreeMap<ProbeId, (Probe, Duration)>,
    marker: MarkerState,
    chain_proofs: ChainProofs,
    envelopes: EnvelopeRouter,
    partition_merge: PartitionMerge,
    pack_jobs: PackJobs,
    pending_requests: PendingRequests,
}

impl ConfirmationDriver {
    pub fn new(
        marker: MarkerState,
        has_lost_data: bool,
        planned_confirmer_count: Option<u8>,
    ) -> Self {
        Self {
            machine: None,
            is_confirmer: false,
            bodies: BTreeMap::new(),
            fetched_packs: BTreeMap::new(),
            awaited_body: None,
            uncertified_state: None,
            has_new_entries: false,
            has_refused_entries: false,
            has_commit_failed: false,
            progress_at: Duration::ZERO,
            was_idle: true,
            unsaved_vote: None,
            is_vote_refused: false,
            is_awaiting_history: false,
            has_startup_gap: false,
            needs_fresh_entry: false,
            has_lost_data,
            planned_confirmer_count,
            majority_probes: BTreeMap::new(),
            marker,
            chain_proofs: ChainProofs::default(),
            envelopes: EnvelopeRouter::default(),
            partition_merge: PartitionMerge::default(),
            pack_jobs: PackJobs::default(),
            pending_requests: PendingRequests::default(),
        }
    }

    /// See [`Confirmer::set_stands_last`].
    pub fn set_stands_last(&mut self, stands_last: bool) {
        (self.machine.iter_mut()).for_each(|machine| machine.set_stands_last(stands_last));
    }

    pub fn machine(&self) -> Option<&Confirmer> {
        self.machine.as_deref()
    }

    pub fn get_leader(&self) -> Option<PublicKey> {
        self.machine()?.leader()
    }

    pub fn has_quorum(&self, now: Duration) -> bool {
        self.machine()
            .is_some_and(|machine| machine.has_quorum(now))
    }

    pub fn get_role(&self, env: &Environment) -> ConfirmerRole {
        ConfirmerRole {
            is_confirmer: self.is_confirmer,
            is_leader: self.get_leader() == Some(env.key()),
            leader: self.get_leader(),
            is_confirming: self.has_quorum(env.now())
                && env.now() < self.progress_at + STALL_TIMEOUT,
            quorum_seen_at: self.machine().and_then(|machine| machine.quorum_seen_at()),
        }
    }

    /// Until when this confirmer expects an election, because it has just reached a majority.
    pub fn get_election_deadline(&self) -> Duration {
        self.partition_merge.compute_election_deadline()
    }

    pub fn describe_problem(&self) -> Option<String> {
        self.marker.describe_problem()
    }

    pub fn handle_chain_change(&mut self, storage: &ChainStorage, env: &Environment) {
        self.marker.record_chain(storage);
        self.progress_at = env.now();
        self.pending_requests
            .discard_obsolete(env.now(), storage.chain());
    }

    /// Call it before the view shows what a sync has made durable.
    pub fn handle_sync(&mut self, storage: &mut kumo_store::Storage) {
        self.marker.handle_sync(storage);
    }

    /// Whether this new confirmer withholds its votes, because it has lost history since it was a candidate.
    pub fn is_awaiting_history(&self) -> bool {
        self.is_awaiting_history
    }

    /// Such a confirmer remembers its votes and keeps voting, but an operator must not count it as a copy.
    pub fn has_startup_gap(&self) -> bool {
        self.has_startup_gap
    }

    /// A saved promotion may be confirmed days later, when its candidate has pruned or must fast-forward.
    /// A node that has lost data waits in the state machine instead, where it can still join an election of all.
    fn update_history_wait(&mut self, context: &mut Context, history_repair: &HistoryRepair) {
        let is_new = RecordKind::Candidacy.is_present(&context.storage)
            && context.storage.is_confirmer(&context.env.key());
        let is_incomplete = is_new && !history_repair.has_complete_history(context);
        if is_new
            && !is_incomplete
            && let Err(error) = RecordKind::Candidacy.set_present(&mut context.storage, false)
        {
            tracing::debug!("cannot delete the record of a candidacy: {error}");
        }
        let is_awaiting =
            is_incomplete && self.machine().map(Confirmer::disk_state) != Some(DiskState::Lost);
        self.has_new_entries |=
            std::mem::replace(&mut self.is_awaiting_history, is_awaiting) && !is_awaiting;
    }

    pub fn write_growth_record(&mut self, confirmed_length: u64) {
        self.marker.write_growth_record(confirmed_length);
    }

    pub fn handle_new_entries(&mut self) {
        self.has_new_entries = true;
    }

    pub fn handle_stored_batch(&mut self) {
        self.has_refused_entries = false;
    }

    pub fn handle_refused_batch(&mut self) {
        (self.has_refused_entries, self.has_new_entries) = (true, true);
    }

    pub fn finish_pack_job(&mut self, slot: PackSlot, pack: pack::Pack) {
        self.has_new_entries |= self.pack_jobs.finish_job(slot, pack);
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        writer: &LocalWriter,
        readiness: &Readiness,
        history_repair: &HistoryRepair,
    ) {
        self.advance_own_approval(context);
        self.update_history_wait(context, history_repair);
        self.has_startup_gap = self.has_startup_gap
            && context.storage.is_confirmer(&context.env.key())
            && !history_repair.has_complete_history(context);
        // A gap from before a reboot delays only the status, as after a restart, since it may be permanent.
        let is_lost = self.machine().map(Confirmer::disk_state) == Some(DiskState::Lost);
        let is_history_stored = self.machine().is_some_and(Confirmer::is_current)
            || (self.has_startup_gap && !is_lost)
            || !context.storage.is_confirmer(&context.env.key())
            || history_repair.has_complete_history(context);
        let (now, has_new_entries) = (context.env.now(), std::mem::take(&mut self.has_new_entries));
        self.run_confirmer(context, writer, readiness, |confirmer, host| {
            if has_new_entries {
                confirmer.on_entries_held();
            }
            confirmer.set_history_stored(is_history_stored);
            confirmer.advance(now, host);
        });
        if let Some(machine) = &self.machine {
            self.chain_proofs.send_proofs(context, machine);
        }
        if let Some(deadline) = self.machine().and_then(Confirmer::next_deadline) {
            context.env.wake_at(deadline);
        }
    }

    /// Stores what the state machine has asked for, and drops the work that the chain has passed.
    pub fn save_state(&mut self, context: &mut Context, writer: &mut LocalWriter) {
        let now = context.env.now();
        if self.needs_fresh_entry {
            self.needs_fresh_entry = writer
                .write_control_entry(&mut context.storage, &mut context.env, &[], Payload::Empty)
                .is_err();
        }
        self.save_vote(context);
        self.update_loss_record(&mut context.storage);
        self.handle_sync(&mut context.storage);
        if self.needs_fresh_entry || self.unsaved_vote.is_some() {
            context.env.wake_at(now + STORAGE_RETRY_DELAY);
        }
        let is_idle = context.storage.graph().counts().held == 0;
        if std::mem::replace(&mut self.was_idle, is_idle) || is_idle {
            self.progress_at = now;
        }
        let checkpoint_count = context.storage.checkpoint_count();
        self.fetched_packs
            .retain(|(index, _), _| *index >= checkpoint_count);
        let is_leader = self.get_leader() == Some(context.env.key());
        self.pack_jobs.discard_obsolete(checkpoint_count, is_leader);
        self.majority_probes
            .retain(|_, (_, expires_at)| now < *expires_at);
    }

    /// Returns the message if it is for this node, and relays it otherwise.
    pub fn open_envelope(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        envelope: Envelope,
    ) -> Option<OpenedEnvelope> {
        // Relaying votes but no entries would keep a cut-off leader in place with nothing to propose.
        self.envelopes
            .route_envelope(context, peer, envelope, !self.has_refused_entries)
    }

    pub fn handle_envelope(
        &mut self,
        context: &mut Context,
        writer: &LocalWriter,
        readiness: &Readiness,
        envelope: OpenedEnvelope,
    ) {
        self.chain_proofs.record_proof(&context.storage, &envelope);
        let OpenedEnvelope { sender, message } = envelope;
        let now = context.env.now();
        self.run_confirmer(context, writer, readiness, |confirmer, host| {
            confirmer.handle_message(now, &sender, message, host)
        });
    }

    pub fn handle_pack_request(
        &mut self,
        peers: &mut Peers,
        writer: &LocalWriter,
        link: LinkId,
        pack_hash: Hash,
    ) {
        let mut bodies = self.bodies.values();
        if let Some((checkpoint, pack)) =
            bodies.find(|(checkpoint, _)| checkpoint.pack_hash == pack_hash)
            && is_body_shareable(writer, checkpoint)
            && peers.get(link).is_some_and(|peer| peer.has_bulk_capacity())
        {
            peers.send(link, &Message::Pack(pack.clone()));
        }
    }

    pub fn handle_pack(&mut self, pack: Bytes) {
        let Ok(pack_hash) = pack::compute_hash(&pack) else {
            return;
        };
        for ((_, requested_hash), slot) in &mut self.fetched_packs {
            if *requested_hash == pack_hash {
                *slot = Some(pack.clone());
                self.has_new_entries = true;
            }
        }
    }

    /// Keeps a certificate that contradicts the chain, and stops voting until an operator chooses a chain.
    pub fn record_conflict(&mut self, context: &mut Context, certificate: &Certificate) {
        if RecordKind::ChosenChain.is_present(&context.storage) {
            return self.with_confirmer(context, |confirmer| confirmer.resume());
        }
        tracing::error!(vote = ?certificate.vote, "a valid certificate contradicts the confirmed chain");
        // A device has no vote to stop, and its status reports the peers that have another chain.
        if !context.storage.is_confirmer(&context.env.key()) {
            return;
        }
        let key = RecordKind::Conflict.build_key(&[]);
        if let Err(error) = context.storage.put_record(&key, codec::encode(certificate)) {
            tracing::error!("cannot store the conflicting certificate: {error}");
        }
        self.with_confirmer(context, |confirmer| confirmer.halt());
    }

    fn start_confirmer(&mut self, storage: &ChainStorage, env: &mut Environment) -> Box<Confirmer> {
        let chain = storage.chain();
        for (_, (checkpoint, pack)) in RecordKind::Body.read_all::<(Checkpoint, Bytes)>(storage) {
            let checkpoint = HashedCheckpoint::from(checkpoint);
            self.bodies.insert(checkpoint.hash(), (checkpoint, pack));
        }
        self.has_startup_gap = storage.history().find_missing_range(0).is_some();
        let record = storage.get_record(&RecordKind::Vote.build_key(&[]));
        let startup = Startup {
            key: env.key(),
            nonce: env.random().random(),
            record: record.and_then(|bytes| VoteRecord::decode(bytes).ok()),
            stored_bodies: self.bodies.values().map(|body| body.0.clone()).collect(),
            marker: self.marker.votes(),
            has_lost_data: self.has_lost_data,
            planned_confirmer_count: self
                .planned_confirmer_count
                .unwrap_or_else(|| chain.genesis().get_resumption_plan()),
        };
        let mut machine = Confirmer::new(env.now(), Config::default(), startup, chain);
        if storage
            .get_record(&RecordKind::Conflict.build_key(&[]))
            .is_some()
        {
            machine.halt();
        }
        Box::new(machine)
    }

    fn handle_confirmer_output(&mut self, context: &mut Context, output: Output) {
        match output {
            Output::Send {
                recipients,
                mut message,
            } => {
                // A candidate that cannot save its own promise would keep the others waiting for it. A
                // refused pre-vote still shows them that this node is reachable.
                if self.is_vote_refused || self.is_awaiting_history {
                    match &mut message.body {
                        Body::Resign { .. } => {}
                        Body::PreVoteReply { is_granted, .. } => *is_granted = false,
                        // Two such nodes never ask each other. A reply with the sender's own nonce counts
                        // in no pre-vote.
                        Body::PreVote { .. } => {
                            message.body = Body::PreVoteReply {
                                candidate_nonce: message.nonce,
                                echo: message.sent_at,
                                is_granted: false,
                                round: 0,
                            }
                        }
                        _ => return,
                    }
                }
                if matches!(&message.body, Body::Acknowledge { signatures, .. } if !signatures.is_empty())
                {
                    context.env.counters_mut().acknowledgment_count += recipients.len() as u64;
                }
                if self.envelopes.send_to_confirmers(
                    &mut context.peers,
                    &mut context.env,
                    &recipients,
                    &message,
                ) && let Some(machine) = &mut self.machine
                {
                    machine.on_proposal_in_transit();
                }
            }
            Output::Persist(record) => self.unsaved_vote = Some(record),
            Output::AppendFreshEntry => self.needs_fresh_entry = true,
            Output::FetchBody { checkpoint, .. } if self.pack_jobs.is_encoding(&checkpoint) => {}
            // Other confirmers are sending its entries, and the leader's uplink cannot carry a second copy for each follower.
            Output::FetchBody { source, checkpoint }
                if self.get_leader() == Some(source)
                    && checkpoint.confirmed_length
                        >= context.storage.chain().confirmed_length() + MIN_AWAITED_ENTRIES
                    && self.awaited_body.replace(checkpoint.hash()) != Some(checkpoint.hash()) => {}
            Output::FetchBody { source, checkpoint } => {
                self.request_pack(&mut context.peers, &mut context.env, &source, &checkpoint)
            }
            Output::FetchCertified {
                source,
                checkpoint_count,
            } => {
                if let Some(link) = context.peers.find_link(&source) {
                    context.peers.raise_checkpoint_count(link, checkpoint_count);
                }
            }
            Output::ProbeCompleted(id) => {
                if let Some((probe, _)) = self.majority_probes.remove(&id) {
                    context.env.emit_event(Event::ProbeSucceeded(probe));
                }
            }
            Output::Conflict(certificate) => self.record_conflict(context, &certificate),
        }
    }

    fn save_vote(&mut self, context: &mut Context) {
        let Some(record) = &self.unsaved_vote else {
            return;
        };
        match context
            .storage
            .put_record(&RecordKind::Vote.build_key(&[]), record.encode())
        {
            Ok(()) => {
                self.unsaved_vote = None;
                self.is_vote_refused = false;
                context
                    .env
                    .defer_until_durable(&context.storage, Waiter::Vote);
            }
            Err(error) => {
                self.is_vote_refused = true;
                tracing::debug!("cannot store the vote record: {error}");
                self.with_confirmer(context, |confirmer| confirmer.on_persist_failed());
            }
        }
    }

    /// Keeps the record of a data loss until the sync of the vote that ends the recovery.
    fn update_loss_record(&mut self, storage: &mut ChainStorage) {
        let Some(machine) = self.machine() else {
            return;
        };
        let is_recovery_saved = machine.is_ending_recovery() && self.unsaved_vote.is_none();
        let is_lost = machine.disk_state() == DiskState::Lost && !is_recovery_saved;
        let mut result = RecordKind::DataLoss.set_present(storage, is_lost);
        // After a start on a full disk, the storage would report the same loss to the next process.
        if result.is_ok() {
            result = storage.mark_loss_handled();
        }
        if let Err(error) = result {
            tracing::debug!("cannot update the record of a data loss: {error}");
        }
    }

    fn request_pack(
        &mut self,
        peers: &mut Peers,
        env: &mut Environment,
        source: &PublicKey,
        checkpoint: &Checkpoint,
    ) {
        let packs = &mut self.fetched_packs;
        let key = (checkpoint.index, checkpoint.pack_hash);
        if packs.len() >= MAX_FETCHED_PACKS && !packs.contains_key(&key) {
            packs.pop_last();
        }
        if packs.entry(key).or_default().is_none() {
            let direct = peers.find_link(source);
            for link in direct.map_or_else(
                || self.envelopes.choose_relays(peers, env, source),
                |link| vec![link],
            ) {
                peers.send(link, &Message::PackRequest(checkpoint.pack_hash));
            }
        }
    }

    /// Makes durable what the next process must know, before the first vote or change of the marker.
    pub fn sync_startup_state(
        &mut self,
        context: &mut Context,
        origin: Origin,
    ) -> Result<(), StoreError> {
        // Earlier releases stored the record on devices too.
        if !context.storage.is_confirmer(&context.env.key())
            && let Err(error) = RecordKind::Conflict.set_present(&mut context.storage, false)
        {
            tracing::warn!("cannot delete the conflicting certificate: {error}");
        }
        let mut disk_state = None;
        self.with_confirmer(context, |confirmer| {
            disk_state = Some(confirmer.disk_state())
        });
        if disk_state == Some(DiskState::Lost) {
            sync_record(&mut context.storage, RecordKind::DataLoss);
        }
        // Otherwise a new confirmer would wait for a peer after a power loss.
        if origin == Origin::NewKey && context.storage.is_confirmer(&context.env.key()) {
            RecordKind::HasView.set_present(&mut context.storage, true)?;
            context.storage.sync_now()?;
        }
        Ok(())
    }

    /// Lets this confirmer serve and vote with the data that it has, on the operator's word.
    pub fn trust_own_disk(
        &mut self,
        context: &mut Context,
        readiness: &mut Readiness,
        accepts_data_loss: bool,
    ) -> Result<(), RequestError> {
        let is_current = self.machine().is_some_and(|machine| machine.is_current());
        if is_current && readiness.is_readable() {
            return Ok(());
        }
        import_notices::check_imports(&context.storage, readiness)?;
        if !self.has_quorum(context.env.now()) {
            self.check_longer_chains(
                &context.storage,
                &context.peers,
                readiness,
                context.env.now(),
            )?;
        }
        if self.machine().map(Confirmer::disk_state) == Some(DiskState::Lost) && !accepts_data_loss
        {
            let key = context.env.key();
            let name = context.storage.find_name(&key);
            return Err(RequestError::HubLostData(
                name.unwrap_or_else(|| key.to_string()),
            ));
        }
        if context.storage.is_confirmer(&context.env.key()) && !readiness.is_readable() {
            let size = get_chain_size(context.storage.chain());
            if let Err(error) = self.marker.reset_confirmed_length(size.confirmed_length) {
                tracing::warn!("cannot write the boot marker: {error}");
            }
            readiness.accept_stored_chain(size);
        }
        self.with_confirmer(context, |confirmer| confirmer.trust_disk());
        Ok(())
    }

    /// Fails if a linked peer has checkpoints that this confirmer lacks, and would confirm over.
    fn check_longer_chains(
        &self,
        storage: &ChainStorage,
        peers: &Peers,
        readiness: &Readiness,
        now: Duration,
    ) -> Result<(), RequestError> {
        let own_count = storage.checkpoint_count();
        // A stolen key can report any count, and must not block the operator for good.
        let is_credible =
            self.chain_proofs.proven_count > own_count || readiness.accepts_unproven_reports(now);
        let Some((_, peer)) = peers.iter().find(|(_, peer)| {
            peer.checkpoint_count() > own_count
                && !peer.is_diverged()
                && (is_credible || storage.is_confirmer(&peer.key))
        }) else {
            return Ok(());
        };
        let name = (storage.find_name(&peer.key)).unwrap_or_else(|| peer.key.to_string());
        // Every chain extends an empty one.
        if own_count > 0 && !peer.is_compatible() {
            return Err(RequestError::ComparisonPending(name));
        }
        Err(RequestError::TrustIneffective(format!(
            "{name:?} reports {} checkpoints, and this hub has {own_count}; repeat the command once it has fetched them, or disconnect that node to give up their confirmed entries",
            peer.checkpoint_count()
        )))
    }

    /// Has a leader that delays its proposal try again, and displaces one that lacks the heaviest anchors.
    pub fn displace_leader(&mut self, context: &mut Context) {
        // A leader may lose its quorum for a moment and keep its ballot, so it must try again too.
        self.has_new_entries |= self.partition_merge.is_waiting();
        let Some(machine) = self.machine.as_deref() else {
            return;
        };
        if self
            .partition_merge
            .advance(self.get_role(&context.env), context, machine)
        {
            let now = context.env.now();
            tracing::info!("standing for election, since the leader lacks the heaviest anchors");
            self.with_confirmer(context, |confirmer| confirmer.start_election(now));
        }
    }

    pub fn handle_durable_vote(&mut self, context: &mut Context) {
        assert!(
            self.unsaved_vote.is_none(),
            "an unsaved vote would count as durable"
        );
        self.with_confirmer(context, Confirmer::on_persisted);
    }

    /// Emits [`Event::ProbeSucceeded`] after a round trip through a majority or, if this node is the
    /// probe's candidate, if it is ready to confirm.
    pub fn run_probe(&mut self, context: &mut Context, is_caught_up: bool, probe: Probe) {
        let mut machine = self.take_machine(&context.storage, &mut context.env);
        if probe.candidate == Some(context.env.key()) {
            machine.request_recovery();
            // A gap that is exempt now must not hold the new confirmer back.
            let has_no_gap = context.storage.history().find_missing_range(0).is_none();
            if machine.is_current()
                && is_caught_up
                && (context.storage.is_confirmer(&context.env.key())
                    || RecordKind::Candidacy
                        .set_present(&mut context.storage, has_no_gap)
                        .is_ok())
            {
                context.env.emit_event(Event::ProbeSucceeded(probe));
            }
        } else if probe.candidate.is_none()
            && self.majority_probes.len() < MAX_MAJORITY_PROBES
            && let Some(id) = machine.start_probe(context.env.now())
        {
            self.majority_probes
                .insert(id, (probe, context.env.now() + PROBE_LIFETIME));
        }
        self.restore_machine(context, machine);
        context.env.wake_now();
    }

    /// Trusts this disk if `admin` has named this process, and it is not known to have lost data.
    pub fn handle_trusted_disks(
        &mut self,
        context: &mut Context,
        readiness: &mut Readiness,
        admin: PublicKey,
        process_nonces: &[u64],
    ) {
        if let Some(process) = self.machine().map(Confirmer::process_state)
            && process.disk_state == DiskState::Unverified
            && process_nonces.contains(&process.nonce)
        {
            let result = self.trust_own_disk(context, readiness, false);
            tracing::warn!(%admin, ?result, "an admin vouches for this disk");
        }
    }

    /// Runs `action`, which needs the chain and the entries, on the state machine.
    fn run_confirmer(
        &mut self,
        context: &mut Context,
        writer: &LocalWriter,
        readiness: &Readiness,
        action: impl FnOnce(&mut Confirmer, &mut ConfirmerHost<'_>),
    ) {
        let mut machine = self.take_machine(&context.storage, &mut context.env);
        let mut host = ConfirmerHost {
            driver: self,
            context,
            writer,
            readiness,
        };
        action(&mut machine, &mut host);
        self.restore_machine(context, machine);
    }

    fn with_confirmer(&mut self, context: &mut Context, action: impl FnOnce(&mut Confirmer)) {
        let mut machine = self.take_machine(&context.storage, &mut context.env);
        action(&mut machine);
        self.restore_machine(context, machine);
    }

    fn take_machine(&mut self, storage: &ChainStorage, env: &mut Environment) -> Box<Confirmer> {
        self.machine
            .take()
            .unwrap_or_else(|| self.start_confirmer(storage, env))
    }

    /// Keeps `machine` for the next call, and carries out its outputs.
    fn restore_machine(&mut self, context: &mut Context, mut machine: Box<Confirmer>) {
        self.is_confirmer = machine.is_confirmer();
        let outputs: Vec<_> = std::iter::from_fn(|| machine.poll_output()).collect();
        self.machine = Some(machine);
        for output in outputs {
            self.handle_confirmer_output(context, output);
        }
    }

    /// On a hub of a database that has grown, records the confirmed length outside the data, once
    /// that is durable. An older disk is then behind its marker even after a reboot, and resumes no early epoch.
    /// No plan is exempt, since that disk may have had a lower one in its settings.
    pub fn record_growth(&mut self, storage: &ChainStorage, env: &mut Environment) {
        let chain = storage.chain();
        let (genesis, confirmers) = (chain.genesis(), chain.confirmers());
        if confirmers.keys.len() > genesis.count_confirmers()
            && confirmers.find_index(&env.key()).is_some()
            && self.marker.growth_epoch.replace(confirmers.epoch) != Some(confirmers.epoch)
        {
            let length = chain.confirmed_length();
            env.defer_until_durable(storage, Waiter::GrowthRecord(length));
        }
    }
}

/// An own entry that a power loss could take, with its idempotency key, must not leave this node.
fn is_body_shareable(writer: &LocalWriter, checkpoint: &Checkpoint) -> bool {
    checkpoint.logs.iter().all(|update| {
        let (log, length) = (update.log, update.length);
        writer.is_durable(Head { log, length })
    })
}
