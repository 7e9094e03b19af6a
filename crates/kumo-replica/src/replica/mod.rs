//! Routes inputs, steps and events to the components. It makes no protocol decision of its own.

pub(crate) mod status;
pub(crate) mod step;

use std::time::Duration;

use kumo_chain::UNPLANNED_CONFIRMER_COUNT;
use kumo_confirm::{Confirmer, DiskState};
use kumo_log::codec::MemoryLimit;
use kumo_store::{BootMarker, Storage, StoreError, SyncResult};
use kumo_sync::{
    replication::{Access, Message, Peers, Transmit},
    snapshot::SnapshotMessage,
    topology::{LinkId, LinkKind},
};
use kumo_view::ViewHandle;

use crate::context::storage::Phase::{AwaitingGenesis, Running};

use crate::{
    Input, MessageJob, OpenError, Output, ReplicaConfig, Reply, Request, RequestError, RequestId,
    SnapshotConfig, Status, Time,
    confirmation::{ConfirmationDriver, anchors::Anchoring, quorum_report_relay::RecoveryRelay},
    context::{
        environment::Environment,
        event::Event,
        group_commit::{GroupCommit, Waiter},
        jobs::JobOutput,
        records::RecordKind,
        storage::ReplicaStorage,
    },
    fleet::{
        FleetMonitor, MemberProfile,
        links::{LinkMonitor, handle_genesis, request_genesis},
        stall_report::StallMonitor,
    },
    local_log::{
        displaced_entries::{
            publish_detached_entries, publish_displacements, record_discarded_range,
        },
        maintenance::StorageMaintenance,
        marker::MarkerState,
        readiness::{Origin, Readiness},
        startup::{advance_readiness, check_database, inspect_disk},
        writer::{LocalWriter, Write},
    },
    membership::{
        ChangeRequest, MembershipChanges,
        hub_changes::has_required_checkpoints,
        member_updates::MemberUpdates,
        revocations::{Revocations, deliver_revocation},
        rules_support::read_probed_version,
    },
    replica::{
        status::StatusSources,
        step::{STEP_ORDER, Step},
    },
    replication::{
        Replicator,
        bundle::{
            BundleRecord, check_export, export_records,
            history::{
                backfill_checkpoints, compare_checkpoints, compare_position, lacks_checkpoint,
            },
            to_invalid_record,
        },
        divergence::{ChainFault, DivergenceMonitor},
        forks::Forks,
        history_repair::{HistoryRepair, handle_history_request, is_history_source},
        lag::{CheckpointLag, get_known_checkpoint_count},
        missing_logs::{EntrySources, MissingLogs},
        removed_upload::RemovedUpload,
    },
    rpc::{
        hub_queries::HubQueries,
        routed_messages::{MessageBody, receive_message},
    },
    snapshots::SnapshotManager,
};

/// One member's copy of the database. See the crate's documentation for how to drive it.
pub struct Replica {
    env: Environment,
    storage: ReplicaStorage,
    peers: Peers,
    view: ViewHandle,
    /// See [`Self::become_observer`].
    is_observer: bool,

    anchoring: Anchoring,
    confirmation: ConfirmationDriver,
    divergence: DivergenceMonitor,
    fleet: FleetMonitor,
    forks: Forks,
    group_commit: GroupCommit,
    history_repair: HistoryRepair,
    hub_queries: HubQueries,
    lag: CheckpointLag,
    links: LinkMonitor,
    maintenance: StorageMaintenance,
    member_updates: MemberUpdates,
    membership: MembershipChanges,
    missing_logs: MissingLogs,
    readiness: Readiness,
    recovery: RecoveryRelay,
    removed_upload: RemovedUpload,
    replicator: Replicator,
    revocations: Revocations,
    snapshots: SnapshotManager,
    stalls: StallMonitor,
    writer: LocalWriter,
}

impl Replica {
    /// Starts a replica on opened storage. The caller runs the worker of `view`.
    pub fn open(
        config: ReplicaConfig,
        mut storage: Storage,
        marker: Box<dyn BootMarker>,
        view: ViewHandle,
        time: Time,
    ) -> Result<Self, OpenError> {
        check_database(&config, &storage)?;
        let mut marker = MarkerState::read(marker);
        let disk = inspect_disk(&config, &mut storage, &mut marker)?;
        let mut env = Environment::new(&config, time);
        env.push_output(Output::Readable(false));
        publish_displacements(&storage, &view);
        publish_detached_entries(&storage, &view, env.key());
        let mut replica = Self {
            anchoring: Anchoring::new(time.monotonic),
            confirmation: ConfirmationDriver::new(
                marker,
                disk.has_lost_data,
                config.planned_confirmer_count,
            ),
            divergence: DivergenceMonitor::default(),
            forks: Forks::read(&storage),
            group_commit: GroupCommit::default(),
            history_repair: HistoryRepair::default(),
            hub_queries: HubQueries::default(),
            lag: CheckpointLag::default(),
            links: LinkMonitor::default(),
            maintenance: StorageMaintenance::default(),
            member_updates: MemberUpdates::default(),
            membership: MembershipChanges::default(),
            missing_logs: MissingLogs::default(),
            readiness: Readiness::new(time.monotonic, disk.origin, disk.previous_confirmed_length)
                .with_data_loss(disk.is_loss_new),
            recovery: RecoveryRelay::default(),
            removed_upload: RemovedUpload::default(),
            replicator: Replicator::default(),
            revocations: Revocations::open(&storage, &view, &env),
            stalls: StallMonitor::default(),
            snapshots: SnapshotManager::open(&storage, &view),
            writer: LocalWriter::new(view.clone(), &mut env),
            fleet: FleetMonitor::open(&storage, &mut env),
            env,
            storage: ReplicaStorage::new(storage),
            peers: Peers::default(),
            view,
            is_observer: false,
        };
        replica
            .membership
            .set_planned_count(config.planned_confirmer_count);
        // An earlier process may have stopped before its view had applied the bundle.
        if let Some(count) = RecordKind::ImportedCount.read(&replica.storage, &[])
            && !replica.readiness.has_view()
            && !replica.storage.lacks_lost_checkpoints()
            && replica.storage.history().checkpoint_count() >= count
        {
            replica.readiness.finish_import(count);
        }
        match config.genesis {
            Some(genesis) => replica.storage.start_chain(&mut replica.env, genesis)?,
            None => replica.env.emit_event(Event::ChainChanged),
        }
        replica.restore_state(disk.origin)?;
        replica.advance(time);
        Ok(replica)
    }

    /// Replaces the fewest entries that are verified or packed in a job. The simulator makes it small,
    /// to reach those paths often.
    pub fn set_min_job_entries(&mut self, entry_count: u32) {
        self.env.set_min_job_entries(entry_count.into());
        self.replicator.set_min_stream_entries(entry_count.into());
    }

    /// Replaces the default settings. Call it before the view's worker runs.
    pub fn set_snapshot_config(&mut self, config: SnapshotConfig) {
        self.snapshots.set_config(config);
    }

    /// Lets promotions exceed the plan, as earlier releases did. The simulator also checks such databases.
    pub fn allow_growth_past_plan(&mut self) {
        self.membership
            .set_planned_count(Some(UNPLANNED_CONFIRMER_COUNT));
    }

    /// Sets the site and version that this node reports to the hubs.
    pub fn set_profile(&mut self, profile: MemberProfile) {
        self.fleet.set_profile(profile);
    }

    /// Makes this process only replicate: it neither votes, signs nor appends entries, even with a confirmer's key.
    /// Call it before the first input.
    pub fn become_observer(&mut self) {
        self.is_observer = true;
    }

    /// Handles one input.
    pub fn handle(&mut self, time: Time, input: Input) {
        self.env.set_time(time, time.monotonic);
        match input {
            Input::LinkUp {
                link,
                peer,
                kind,
                protocol_version,
            } => {
                let access = self.member_updates.get_access(self.storage.chain(), &peer);
                self.peers
                    .insert(time.monotonic, link, peer, kind, access, protocol_version);
                if let (LinkKind::Upstream, Running(storage)) = (kind, self.storage.phase())
                    && storage.is_confirmer(&peer)
                {
                    self.replicator.add_uplink(link);
                }
            }
            Input::LinkMeasured { link, round_trip } => {
                self.peers.handle_round_trip(link, round_trip)
            }
            Input::LinkSilenceChanged { link, is_silent } => {
                self.peers.set_silent(link, is_silent);
                self.replicator.recheck_offers();
            }
            Input::LinkDown { link } => self.remove_link(link),
            Input::Message { link, bytes } => match self.decode_message(link, &bytes) {
                Ok(message) => self.route_message(link, message),
                Err(error) => self.env.close_link(link, &error),
            },
            Input::BulkQueued { link, .. } if self.peers.get(link).is_none() => {}
            Input::BulkQueued {
                link,
                byte_count,
                is_first,
            } => (self.replicator).record_queued(time.monotonic, link, byte_count, is_first),
            Input::BulkDrained { link, byte_count } => self.peers.handle_drained(link, byte_count),
            Input::BulkProgress { link } => self.peers.record_bulk_progress(time.monotonic, link),
            Input::KeysObserved(keys) => self.links.set_observed_keys(keys),
            Input::Synced(result) => self.finish_sync(result),
            Input::ViewPublished => {}
            Input::JobFinished(result) => self.route_job_output(*result.0),
            Input::Request { id, request } => {
                // A refusal waits too, since it reveals state, such as the view of a precheck.
                if let Some(reply) = self.route_request(id, request).transpose() {
                    self.env
                        .defer_until_durable(&self.storage, Waiter::Reply(id, reply));
                }
            }
        }
        self.route_events();
    }

    /// Returns a job if the message `bytes` from `link` takes long to handle. Passing its result to
    /// [`Input::JobFinished`] then replaces [`Input::Message`], in the order of the link's bulk messages.
    ///
    /// `is_next` says whether the earlier ones have been handled. Only batches get a job before that.
    pub fn prepare_message(&self, link: LinkId, bytes: &[u8], is_next: bool) -> Option<MessageJob> {
        let (peers, env) = (&self.peers, &self.env);
        let Running(storage) = self.storage.phase() else {
            return None;
        };
        self.replicator
            .prepare_message(storage, peers, env, link, bytes, is_next)
    }

    /// Does the work that inputs and time have made due.
    pub fn advance(&mut self, time: Time) {
        self.env.set_time(time, Duration::MAX);
        for &step in STEP_ORDER {
            self.run_step(step);
            self.route_events();
        }
    }

    /// The next action for the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.env.poll_output().or_else(|| {
            let Transmit { link, lane, bytes } = self.peers.poll_transmit()?;
            if self.replicator.exchange().is_uplink(link) {
                self.env.counters_mut().uplink_message_bytes += bytes.len() as u64;
            }
            Some(Output::Send { link, lane, bytes })
        })
    }

    /// When [`Self::advance`] is due without further input. It may be `Duration::MAX`.
    pub fn next_deadline(&self) -> Duration {
        self.env.deadline()
    }

    /// The replica's storage, for inspection.
    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Whether this node refuses writes until it has heard from a peer, a bundle or the operator, or has given up on that.
    pub fn needs_catch_up(&self) -> bool {
        self.readiness.needs_catch_up()
    }

    /// Whether this node's new writes wait for data that its disk lost, or for a forked log to be closed.
    pub fn has_staged_writes(&self) -> bool {
        matches!(self.storage.phase(), Running(storage) if self.writer.local_heads().has_staged_writes(storage))
    }

    /// The storage sequence at which the membership change `id` was appended, while its reply waits for the view.
    pub fn find_change_sequence(&self, id: RequestId) -> Option<u64> {
        self.membership.find_change_sequence(id)
    }

    /// The replica's current status.
    pub fn get_status(&self) -> Status {
        let sources = StatusSources {
            env: &self.env,
            storage: &self.storage,
            peers: &self.peers,
            view: &self.view,
            confirmation: &self.confirmation,
            divergence: &self.divergence,
            fleet: &self.fleet,
            forks: &self.forks,
            history_repair: &self.history_repair,
            lag: &self.lag,
            links: &self.links,
            missing_logs: &self.missing_logs,
            readiness: &self.readiness,
            recovery: &self.recovery,
            replicator: &self.replicator,
            snapshots: &self.snapshots,
            stalls: &self.stalls,
            writer: &self.writer,
        };
        sources.build_status()
    }

    /// Makes everything durable. No [`Output::Sync`] may be running.
    pub fn close(mut self) {
        if let Err(error) = self.confirmation.close_storage(self.storage) {
            tracing::error!("cannot sync at shutdown: {error}");
        }
    }

    fn restore_state(&mut self, origin: Origin) -> Result<(), StoreError> {
        self.route_events();
        let (peers, env) = (&mut self.peers, &mut self.env);
        if let Running(storage) = self.storage.phase_mut() {
            self.confirmation
                .sync_startup_state(storage, peers, env, origin)?;
            self.writer.restore_local_heads(storage, env)?;
        }
        Ok(())
    }

    fn run_step(&mut self, step: Step) {
        let (peers, env) = (&mut self.peers, &mut self.env);
        match (step, self.storage.phase_mut()) {
            (Step::ProbeDisk, _) => peers.set_download_paused(self.storage.probe_disk(env)),
            (Step::ExpireIdempotencyRecords, _) => self
                .writer
                .expire_idempotency_records(&mut self.storage, env),
            (Step::ReleaseWaiters, _) => self.group_commit.release_waiters(&self.storage, env),
            (Step::StartSync, _) => self.group_commit.start_sync(&mut self.storage, env),
            (Step::MaintainStorage, _) => self.maintenance.advance(&mut self.storage, env),
            (Step::UpdateLinks, AwaitingGenesis) => request_genesis(peers, env),
            (Step::SelectCheckpointSources, AwaitingGenesis) => {
                self.replicator.select_checkpoint_sources(peers, env, 0)
            }
            (_, AwaitingGenesis) => {}
            (
                Step::DisplaceLeader
                | Step::RunConfirmer
                | Step::WriteAnchor
                | Step::ReportForks
                | Step::ScanMissingLogs
                | Step::ReportRecovery
                | Step::ChangeMembership,
                _,
            ) if self.is_observer => {}

            (Step::AdmitBatches, Running(storage)) => self.replicator.admit_batches(
                self.confirmation.get_role(env),
                storage,
                peers,
                &self.writer,
                env,
            ),
            (Step::DisplaceLeader, Running(storage)) => {
                self.confirmation.displace_leader(storage, peers, env);
                self.replicator
                    .pause_downstream_until(self.confirmation.get_election_deadline());
            }
            (Step::PaceBacklog, Running(_)) => {
                if self.confirmation.get_role(env).is_leader {
                    let queued_count = self.replicator.count_queued_entries(peers);
                    self.confirmation.pace_backlog(env, queued_count);
                }
            }
            (Step::RunConfirmer, Running(storage)) => {
                // A certified snapshot proves a longer chain, however long its download takes.
                if self
                    .snapshots
                    .get_fast_forward_target_count(storage)
                    .is_some()
                {
                    self.readiness.record_chain_change(env.now());
                }
                // Under version 2, devices of the preview would read the legacy rows that this release has deleted.
                self.confirmation.set_skips_second_rules(
                    storage.chain().rules_version() == 1
                        && self.view.application().get_legacy_table().is_some()
                        && self.fleet.can_skip_second_rules(storage, peers, env),
                );
                self.confirmation.advance(
                    storage,
                    peers,
                    &self.writer,
                    &self.readiness,
                    &self.history_repair,
                    env,
                )
            }
            (Step::SaveConfirmerState, Running(storage)) => {
                self.confirmation
                    .save_state(storage, peers, &mut self.writer, env)
            }
            (Step::WriteAnchor, Running(storage)) => self.anchoring.advance(
                self.confirmation.get_role(env),
                storage,
                peers,
                &mut self.writer,
                &self.readiness,
                env,
            ),
            (Step::ReportForks, Running(storage)) => {
                (self.forks).report_skipped_branch(storage, peers, &mut self.hub_queries, env);
                let role = self.confirmation.get_role(env);
                (self.forks).advance(role, storage, peers, &mut self.writer, env)
            }
            (Step::SearchForks, Running(storage)) => {
                self.replicator
                    .search_forks(storage, peers, &self.forks, env)
            }
            (Step::ScanMissingLogs, Running(storage)) => self.missing_logs.advance(
                storage,
                peers,
                &EntrySources {
                    fleet: &self.fleet,
                    exchange: self.replicator.exchange(),
                    forks: &self.forks,
                },
                env,
            ),
            (Step::ChangeMembership, Running(storage)) => {
                self.membership
                    .advance(storage, peers, &self.view, &mut self.writer, env)
            }
            (Step::UpdateViewTarget, Running(storage)) => {
                self.writer.update_view_target(storage, &self.group_commit)
            }
            (Step::UpdateGuarantees, Running(storage)) => self.writer.update_guarantees(storage),
            (Step::UpdateReadiness, Running(storage)) => {
                if !self.readiness.has_view() {
                    self.readiness.hub_checkpoint_count = self
                        .snapshots
                        .hub_chain_length
                        .poll_checkpoint_count(peers, env);
                }
                advance_readiness(
                    self.confirmation.get_role(env),
                    storage,
                    peers,
                    self.replicator.exchange(),
                    &self.view,
                    &mut self.readiness,
                    env,
                )
            }
            (Step::UpdateLinks, Running(storage)) => self.links.advance(
                self.confirmation.get_role(env),
                storage,
                peers,
                self.replicator.subscriptions(),
                &self.readiness,
                env,
            ),
            (Step::CompareChains, Running(storage)) => {
                self.divergence.advance(storage, peers, &self.view, env)
            }
            (Step::SendMemberUpdates, Running(storage)) => {
                self.member_updates
                    .send_member_updates(storage, peers, &self.snapshots, env)
            }
            (Step::RelayQuorumReports, Running(storage)) => {
                self.recovery
                    .advance(storage, peers, &self.confirmation, env)
            }
            (Step::SelectCheckpointSources, Running(storage)) => self
                .replicator
                .select_checkpoint_sources(peers, env, storage.checkpoint_count()),
            (Step::ReattachEntries, Running(storage)) => {
                self.replicator.reattach_entries(storage, peers, env)
            }
            (Step::ExchangeEntries, Running(storage)) => {
                self.replicator
                    .exchange_entries(storage, peers, &self.writer, env)
            }
            (Step::UploadAsRemovedMember, Running(storage)) => {
                self.revocations
                    .advance(storage, peers, &self.view, &mut self.writer, env);
                self.removed_upload
                    .advance(storage, peers, &self.writer, env)
            }
            (Step::InstallSnapshot, Running(storage)) => {
                self.snapshots
                    .install_snapshot(storage, peers, &self.member_updates, env)
            }
            (Step::StoreSnapshots, Running(storage)) => {
                self.snapshots
                    .store_snapshots(storage, peers, &self.history_repair, env)
            }
            (Step::CommitEarlyCheckpoints, Running(storage)) => {
                let target_count = self.snapshots.get_fast_forward_target_count(storage);
                (self.replicator).commit_early_checkpoints(storage, peers, env, target_count)
            }
            (Step::SupplySnapshots, Running(storage)) => {
                let links = self.snapshots.supply_snapshots(
                    storage,
                    peers,
                    self.replicator.subscriptions(),
                    &self.member_updates,
                    env,
                );
                self.replicator.set_paused_subscribers(links);
                while let Some((link, checkpoint_count)) = self.snapshots.poll_sent_snapshot() {
                    self.replicator.skip_checkpoints(link, checkpoint_count);
                }
            }
            (Step::RepairOutcomes, Running(storage)) => {
                self.snapshots.repair_outcomes(storage, peers, env)
            }
            (Step::SupplyCheckpoints, Running(storage)) => self.replicator.supply_checkpoints(
                self.confirmation.get_role(env),
                storage,
                peers,
                env,
            ),
            (Step::ReportLag, Running(storage)) => self.lag.advance(storage, peers, env),
            (Step::SampleProgress, Running(storage)) => {
                self.stalls.sample_progress(storage, &self.view, env)
            }
            (Step::ReportFleet, Running(storage)) => self.fleet.advance(
                storage,
                peers,
                self.replicator.exchange(),
                &self.snapshots,
                env,
            ),
            (Step::ReportRecovery, Running(storage)) => {
                let is_current = (self.confirmation.machine()).is_some_and(Confirmer::is_current);
                let is_recovering = !is_current || !self.readiness.is_readable();
                (self.member_updates).record_recovery(storage, is_recovering, env)
            }
            (Step::RepairHistory, Running(storage)) => self.history_repair.advance(
                self.confirmation.get_role(env),
                storage,
                peers,
                &self.view,
                self.snapshots.catalog(),
                env,
            ),
        }
    }

    fn route_events(&mut self) {
        while let Some(event) = self.env.poll_event() {
            self.route_event(event);
        }
    }

    fn route_event(&mut self, event: Event) {
        let (peers, env) = (&mut self.peers, &mut self.env);
        match (event, self.storage.phase_mut()) {
            (Event::SyncRequired { sequence, waiter }, _) => {
                self.group_commit.add_waiter(sequence, waiter)
            }
            (Event::WaiterReleased(waiter), _) => self.route_waiter(waiter),
            (Event::LinkFailed { link, cause }, _) => self.close_link(link, &cause),
            (_, AwaitingGenesis) => {}

            (Event::ChainChanged, Running(storage)) => {
                self.confirmation.handle_chain_change(storage, env);
                self.readiness.record_chain_change(env.now());
                if self.member_updates.record_chain(storage.chain()) {
                    self.replicator
                        .set_confirmer(storage.is_confirmer(&env.key()));
                    self.confirmation.record_growth(storage, env);
                    self.member_updates
                        .report_members(storage, peers, &self.readiness, env);
                }
                self.replicator.handle_chain_change();
                env.emit_event(Event::EntriesChanged);
            }
            (Event::EntriesChanged, _) => {
                self.writer.invalidate_view_target();
                self.confirmation.handle_new_entries();
                env.wake_now();
            }
            // The view's snapshot of the graph would keep spilled entries in memory.
            (Event::EntriesSpilled, _) => self.writer.invalidate_view_target(),
            (Event::BatchStored, _) => self.confirmation.handle_stored_batch(),
            (Event::BatchRefused, _) => self.confirmation.handle_refused_batch(),
            (Event::CommitAttempted, _) => self.replicator.end_auxiliary_subscription(peers),
            (Event::CertificateConflicted(certificate), Running(storage)) => self
                .confirmation
                .record_conflict(storage, peers, env, &certificate),
            (Event::TakeoverRefused(link), _) => {
                if let Some(peer) = peers.get(link) {
                    (self.divergence).record_fault(env.now(), peer, ChainFault::UnacceptedTakeover);
                }
            }
            (Event::BranchesDiscarded(ends), Running(storage)) => {
                ends.iter()
                    .for_each(|end| self.replicator.reset_log(end.log));
                self.writer.handle_discarded_branches(storage, &ends);
            }
            (Event::OwnEntriesDiscarded(range), Running(storage)) => {
                record_discarded_range(storage, &self.view, &range)
            }
            (Event::ForkDetected(runs), Running(storage)) => {
                self.forks.record_fork(storage, env, runs)
            }
            (Event::ForkRecorded(log), _) => self.writer.handle_fork(log),
            (Event::MembersChanged, Running(storage)) => {
                self.member_updates
                    .report_members(storage, peers, &self.readiness, env)
            }
            (Event::ProbeArrived(probe), Running(storage))
                if read_probed_version(&probe).is_some() =>
            {
                self.membership
                    .answer_rules_probe(storage, peers, &self.view, env, probe)
            }
            (Event::ProbeArrived(probe), Running(storage)) => {
                if probe.candidate == Some(env.key()) && !storage.is_confirmer(&env.key()) {
                    self.snapshots.record_candidacy(env);
                }
                let is_caught_up = self.readiness.is_readable()
                    && has_required_checkpoints(storage, peers, &probe)
                    && self
                        .history_repair
                        .has_complete_history(storage, peers, env);
                self.confirmation
                    .run_probe(storage, peers, is_caught_up, env, probe);
                self.links.check_candidate_link(peers, env, probe);
            }
            (Event::ProbeRequested(probe), Running(_)) => {
                self.membership.handle_probe(peers, env, None, probe)
            }
            (Event::ProbeSucceeded(probe), Running(storage)) => {
                self.member_updates.proofs.record_quorum(env, &probe);
                self.membership.answer_probe(storage, peers, env, probe)
            }
            (
                Event::DisksTrusted {
                    admin,
                    process_nonces,
                },
                Running(storage),
            ) => self.confirmation.handle_trusted_disks(
                storage,
                peers,
                &mut self.readiness,
                env,
                admin,
                &process_nonces,
            ),
        }
    }

    fn route_waiter(&mut self, waiter: Waiter) {
        let (peers, env) = (&mut self.peers, &mut self.env);
        match (waiter, self.storage.phase_mut()) {
            (Waiter::Reply(id, reply), _) => env.send_reply(id, reply),
            (waiter, AwaitingGenesis) => unreachable!("{waiter:?} precedes the genesis record"),
            (Waiter::Readable, _) => env.push_output(Output::Readable(true)),
            (Waiter::OwnEntries(head), _) => {
                self.writer.record_durable(head);
                self.confirmation.handle_new_entries();
                self.replicator
                    .offer_own_entries(env.now(), peers, head.log);
            }
            (Waiter::Vote | Waiter::ManifestSignature(_), _) if self.is_observer => {}
            (Waiter::Vote, Running(storage)) => {
                self.confirmation.handle_durable_vote(storage, peers, env)
            }
            (Waiter::GrowthRecord(length), _) => self.confirmation.write_growth_record(length),
            (Waiter::Snapshot, Running(storage)) => {
                self.snapshots
                    .commit_pending_snapshot(storage, peers, &self.member_updates, env)
            }
            (Waiter::ManifestSignature(hash), _) => self.snapshots.sign_manifest(env, hash),
        }
    }

    /// Any peer may supply what verifies itself. Everything else is taken from members only.
    fn decode_message(&self, link: LinkId, bytes: &[u8]) -> Result<Message, kumo_log::DecodeError> {
        let limit = match self.peers.get(link) {
            Some(peer) if peer.access == Access::Member => self.get_memory_limit(),
            _ => MemoryLimit::NonMember,
        };
        Message::decode_within(bytes, limit)
    }

    /// The limit for decoding a member's message or a bundle's record.
    fn get_memory_limit(&self) -> MemoryLimit {
        match self.storage.phase() {
            Running(storage) => storage.chain().membership().get_memory_limit(),
            AwaitingGenesis => MemoryLimit::Default,
        }
    }

    fn route_message(&mut self, link: LinkId, message: Message) {
        let (peers, env) = (&mut self.peers, &mut self.env);
        let Some((key, access)) = peers.get(link).map(|peer| (peer.key, peer.access)) else {
            return;
        };
        peers.record_message(link, message.lane());
        let is_member = access == Access::Member;
        let is_diverged = peers.get(link).is_some_and(|peer| peer.is_diverged());
        match (message, self.storage.phase_mut()) {
            (Message::Status(status), _) => peers.handle_status(link, status),
            (
                Message::Confirmer(_)
                | Message::OperatorRequest(_)
                | Message::Probe(_)
                | Message::Recovery(_),
                _,
            ) if self.is_observer => {}
            (Message::Genesis(genesis), _) => handle_genesis(&mut self.storage, env, link, genesis),
            (Message::Fleet(bytes), _) => {
                self.fleet
                    .handle_message(&self.storage, peers, env, link, &bytes)
            }
            (Message::Recovery(bytes), AwaitingGenesis) => {
                self.recovery.handle_before_genesis(link, bytes)
            }
            (message, AwaitingGenesis) => self
                .replicator
                .handle_without_chain(peers, env, link, message),

            (Message::Have(_) | Message::Snapshot(_) | Message::OperatorRequest(_), _)
                if is_diverged => {}
            (Message::Confirmer(_), Running(storage))
                if is_diverged && RecordKind::ChosenChain.is_present(storage) => {}
            (Message::ChainComparison(bytes), Running(storage)) => {
                self.divergence
                    .handle_comparison(storage, peers, link, &bytes);
                self.revocations.handle_comparison(
                    storage,
                    peers,
                    &self.fleet,
                    &self.view,
                    env,
                    (link, &bytes),
                );
                if is_member && !is_diverged && !self.is_observer {
                    self.replicator.handle_comparison(storage, link, &bytes);
                    self.history_repair
                        .handle_comparison(storage, peers, env, link, &bytes);
                    self.forks
                        .handle_comparison(storage, peers, env, link, &bytes);
                    if let Some((sender, body)) =
                        receive_message(storage, peers, &self.fleet, env, link, &bytes)
                    {
                        self.route_signed_body(sender, body);
                    }
                }
            }
            (Message::OperatorRequest(bytes), Running(storage)) if is_member => self
                .confirmation
                .handle_operator_request(storage, peers, env, key, &bytes),
            (Message::Recovery(bytes), Running(storage)) => self
                .recovery
                .handle_recovery(storage, peers, env, link, bytes),
            (Message::Snapshot(SnapshotMessage::Members(update)), Running(storage)) => self
                .member_updates
                .handle_member_update(storage, env, link, key, update),
            (Message::Snapshot(message), Running(storage)) => self.snapshots.handle_message(
                storage,
                peers,
                &self.member_updates,
                env,
                link,
                message,
            ),
            (Message::Confirmer(envelope), Running(storage)) if is_member => {
                if let Some(envelope) = self
                    .confirmation
                    .open_envelope(storage, peers, env, key, envelope)
                {
                    self.confirmation.handle_envelope(
                        storage,
                        peers,
                        &self.writer,
                        &self.readiness,
                        env,
                        envelope,
                    );
                }
            }
            (Message::PackRequest(hash), _) if is_member => {
                self.confirmation
                    .handle_pack_request(peers, &self.writer, link, hash)
            }
            (Message::Query(query), Running(storage)) if is_member => {
                if let Some(query) =
                    (self.hub_queries).handle_query(storage.chain(), peers, env, link, query)
                {
                    (self.forks).handle_branch_query(storage, peers, env, link, query);
                }
            }
            (Message::Answer { nonce, answer }, Running(storage)) => {
                if let Some((query, answer)) = (self.hub_queries).handle_answer(
                    storage.chain(),
                    peers,
                    env,
                    link,
                    nonce,
                    answer,
                ) {
                    (self.forks).handle_branch_answer(storage, &self.view, env, &query, &answer);
                }
            }
            (Message::Pack(pack), _) if is_member => self.confirmation.handle_pack(pack),
            (Message::HistoryRequest(indexes), Running(storage)) if is_member => {
                handle_history_request(storage, peers, link, indexes)
            }
            (Message::History(items), Running(storage)) if self.divergence.awaits_history(link) => {
                self.divergence.handle_history(storage, peers, link, &items)
            }
            (Message::History(items), Running(storage))
                if (peers.get(link))
                    .is_some_and(|peer| is_history_source(storage, peer, &env.key())) =>
            {
                self.history_repair.handle_history(
                    storage,
                    &self.view,
                    self.snapshots.catalog(),
                    env,
                    link,
                    items,
                )
            }
            (Message::UpstreamCheckpointCount(count), _) if is_member => {
                peers.handle_upstream_count(link, count)
            }
            (Message::Probe(probe), _) if is_member => {
                self.membership.handle_probe(peers, env, Some(link), probe)
            }
            (Message::ProbeReply(reply), Running(storage)) if is_member => {
                (self.member_updates.proofs).handle_quorum_reply(storage, env, &reply);
                self.membership
                    .handle_probe_reply(storage, peers, env, reply)
            }
            (Message::Probe(probe), _) => self.member_updates.proofs.handle_request(link, probe),
            (Message::ProbeReply(reply), _) => self
                .member_updates
                .proofs
                .handle_proof(peers, env, link, reply),
            (message, Running(storage)) => self.replicator.handle_message(
                self.confirmation.get_role(env),
                storage,
                peers,
                &self.writer,
                env,
                (link, message),
            ),
        }
    }

    fn route_signed_body(&mut self, sender: kumo_log::PublicKey, body: MessageBody) {
        let (peers, env) = (&mut self.peers, &mut self.env);
        let Running(storage) = self.storage.phase_mut() else {
            return;
        };
        match body {
            MessageBody::HolderQuery(ids) => {
                let sources = EntrySources {
                    fleet: &self.fleet,
                    exchange: self.replicator.exchange(),
                    forks: &self.forks,
                };
                (self.missing_logs).answer_query(storage, peers, &sources, env, sender, ids)
            }
            MessageBody::HolderReport(report) => {
                self.missing_logs.record_answers(env.now(), sender, report)
            }
            MessageBody::RevocationQuery(writer) => (self.revocations).answer_query(
                storage,
                peers,
                &self.fleet,
                &self.view,
                env,
                (sender, writer),
            ),
            MessageBody::Revocation(signed) => deliver_revocation(peers, signed),
        }
    }

    fn route_job_output(&mut self, output: JobOutput) {
        let (peers, env) = (&mut self.peers, &mut self.env);
        let Running(storage) = self.storage.phase_mut() else {
            return;
        };
        match output {
            JobOutput::Dropped => {}
            JobOutput::BranchComparison(result) => {
                (self.forks).finish_comparison(storage, peers, &self.view, env, result)
            }
            JobOutput::Spill(result) => self.maintenance.finish_spill(storage, env, result),
            JobOutput::Backfill(link, result) => self
                .history_repair
                .finish_backfill(storage, env, link, result),
            JobOutput::Pack(slot, pack) => self.confirmation.finish_pack_job(slot, pack),
            JobOutput::Replication(output) => self.replicator.finish_job(
                self.confirmation.get_role(env),
                storage,
                peers,
                env,
                output,
            ),
            JobOutput::Revocation(requester, result) => {
                (self.revocations).finish_job(storage, peers, &self.fleet, env, requester, result)
            }
            JobOutput::Snapshot(output) => self.snapshots.finish_job(storage, peers, env, output),
        }
    }

    /// Returns the reply to send once storage is durable, or `None` if the request is answered otherwise.
    fn route_request(
        &mut self,
        id: RequestId,
        request: Request,
    ) -> Result<Option<Reply>, RequestError> {
        let (peers, env) = (&mut self.peers, &mut self.env);
        let immediate_reply = match (request, self.storage.phase_mut()) {
            (Request::GetStatus, _) => Reply::Status(Box::new(self.get_status())),
            (Request::AcknowledgeLoss, _) => {
                self.storage.acknowledge_losses()?;
                return Ok(Some(Reply::Done));
            }
            (Request::DiscardLegacyRows, _) => {
                self.snapshots.legacy_mut().acknowledge_loss();
                return Ok(Some(Reply::Done));
            }
            (Request::QueryHub(query), _) => {
                self.hub_queries.start_query(peers, env, id, query);
                return Ok(None);
            }
            (Request::ServeQuery(answer), _) => {
                self.hub_queries.serve_query(peers, env, id, answer);
                return Ok(None);
            }
            (Request::ImportRecord(record), _) => return self.import_record(&record).map(Some),
            (Request::BeginImport, _) => {
                self.readiness.begin_import();
                Reply::Done
            }
            (
                Request::FinishImport {
                    has_checkpoints: false,
                },
                _,
            ) => {
                self.readiness.finish_entry_import();
                Reply::Done
            }
            (Request::TrustDisk, AwaitingGenesis) if self.readiness.is_import_unfinished() => {
                return Err(RequestError::ImportUnfinished);
            }
            (Request::TrustDisk | Request::FinishImport { .. }, AwaitingGenesis) => Reply::Done,
            (Request::WaiveLogs(_) | Request::TrustHubs(_), AwaitingGenesis) => {
                return Err(RequestError::NotAdmin);
            }
            (_, AwaitingGenesis) => return Err(RequestError::CatchingUp),

            (
                Request::Write {
                    operations,
                    precheck,
                    idempotency,
                },
                Running(storage),
            ) => {
                let write = Write {
                    operations: &operations,
                    precheck,
                    idempotency,
                };
                return self
                    .writer
                    .write_operations(storage, &self.readiness, &self.group_commit, env, write)
                    .map(Some);
            }
            (Request::ChangeMembership(changes, options), Running(storage)) => {
                self.membership.start_request(
                    storage,
                    &self.readiness,
                    env,
                    ChangeRequest {
                        id,
                        changes,
                        options,
                        earlier_key_count: None,
                    },
                )?;
                return Ok(None);
            }
            (
                Request::EnrolMember {
                    member,
                    earlier_key_count,
                },
                Running(storage),
            ) => {
                let request = ChangeRequest {
                    id,
                    changes: vec![kumo_chain::Change::Put(member)],
                    options: Default::default(),
                    earlier_key_count: Some(earlier_key_count),
                };
                (self.membership).start_request(storage, &self.readiness, env, request)?;
                return Ok(None);
            }
            (Request::WaiveLogs(waiver), Running(storage)) => {
                return self
                    .missing_logs
                    .write_waiver(
                        storage,
                        peers,
                        &mut self.writer,
                        &EntrySources {
                            fleet: &self.fleet,
                            exchange: self.replicator.exchange(),
                            forks: &self.forks,
                        },
                        env,
                        waiver,
                    )
                    .map(Some);
            }
            (
                Request::ExportRecords {
                    cursor,
                    first_checkpoint,
                },
                Running(storage),
            ) => {
                if cursor.is_none() && !self.is_observer {
                    let known_count = get_known_checkpoint_count(storage, peers);
                    check_export(
                        storage,
                        &self.readiness,
                        &env.key(),
                        known_count,
                        first_checkpoint,
                    )?;
                    if first_checkpoint.is_none() {
                        self.snapshots.legacy().check_backup(storage, env)?;
                    }
                }
                return export_records(
                    storage,
                    self.replicator.exchange(),
                    &env.key(),
                    cursor,
                    first_checkpoint,
                    |storage| self.snapshots.legacy().export_pages(storage, env),
                )
                .map(Some);
            }
            (Request::ListFleet, Running(storage)) => {
                Reply::Fleet(self.fleet.list_members(storage, env))
            }
            (Request::TrustHubs(names), Running(storage)) => {
                self.recovery
                    .trust_hubs(storage, peers, &self.confirmation, env, &names)?;
                Reply::Done
            }
            (Request::Recover(request), Running(storage)) => {
                return (self.confirmation)
                    .submit_operator_request(storage, peers, env, request)
                    .map(Some);
            }
            (Request::TrustDisk, Running(storage)) => {
                let cause = match self.confirmation.machine() {
                    Some(machine) if machine.is_halted() => self.recovery.describe_quorum(
                        storage,
                        &self.readiness,
                        &self.confirmation,
                        env,
                    ),
                    Some(machine) if machine.is_current() && self.readiness.is_readable() => self
                        .divergence
                        .describe_fault(storage)
                        .map(|(_, cause)| cause),
                    _ => None,
                };
                cause.map_or(Ok(()), |cause| Err(RequestError::TrustIneffective(cause)))?;
                self.confirmation
                    .trust_own_disk(storage, peers, &mut self.readiness, env)?;
                // After a reboot, the operator's word is about the votes only.
                if self.confirmation.machine().map(Confirmer::disk_state)
                    != Some(DiskState::Unverified)
                {
                    self.history_repair.waive_gap(storage);
                }
                Reply::Done
            }
            (Request::BackfillRecord(record), Running(storage)) => {
                let limit = storage.chain().membership().get_memory_limit();
                if let BundleRecord::Checkpoints(items) =
                    BundleRecord::decode(&record, env.database(), limit)?
                {
                    backfill_checkpoints(storage, env, items)?;
                }
                return Ok(Some(Reply::Done));
            }
            (Request::FinishImport { .. }, Running(storage)) => {
                let count = storage.checkpoint_count();
                self.readiness.finish_import(count);
                if !self.readiness.has_view() {
                    storage.put_record(
                        &RecordKind::ImportedCount.build_key(&[]),
                        kumo_log::codec::encode(&count),
                    )?;
                }
                return Ok(Some(Reply::Done));
            }
        };
        self.env.send_reply(id, Ok(immediate_reply));
        Ok(None)
    }

    /// Routes one record of a bundle as it would a peer's message.
    fn import_record(&mut self, record: &[u8]) -> Result<Reply, RequestError> {
        let record = BundleRecord::decode(record, self.env.database(), self.get_memory_limit())?;
        let (peers, env) = (&mut self.peers, &mut self.env);
        let has_checkpoints = matches!(record, BundleRecord::Checkpoints(_));
        let mut needs_backfill = false;
        match (record, self.storage.phase_mut()) {
            (BundleRecord::Genesis(genesis), _) => self.storage.start_chain(env, genesis)?,
            (_, AwaitingGenesis) => return Err(to_invalid_record(StoreError::NoGenesis)),
            (BundleRecord::Checkpoints(items), Running(storage)) => {
                self.readiness.begin_import();
                compare_checkpoints(storage, env, &items)?;
                self.replicator
                    .import_checkpoints(storage, peers, env, items.clone())?;
                needs_backfill =
                    (items.iter()).any(|item| lacks_checkpoint(storage, env, &item.checkpoint));
            }
            (BundleRecord::Position(position), Running(storage)) => {
                compare_position(storage, position)?
            }
            (BundleRecord::Batch(bytes), Running(storage)) => {
                self.replicator.import_batch(storage, peers, env, bytes)?
            }
            (BundleRecord::LegacyPage(bytes), Running(storage)) => self
                .snapshots
                .legacy_mut()
                .import_page(storage, env, &bytes)?,
        }
        if let Running(storage) = self.storage.phase_mut() {
            self.snapshots.legacy_mut().adopt_imported_choice(storage)?;
        }
        // The reply must also wait for the fork evidence that the events store.
        self.route_events();
        Ok(Reply::Imported {
            has_checkpoints,
            needs_backfill,
        })
    }

    fn finish_sync(&mut self, result: SyncResult) {
        let (storage, env) = (&mut self.storage, &mut self.env);
        if let Some(sync_number) = self.group_commit.finish_sync(storage, env, result) {
            self.confirmation.handle_sync(storage);
            // This precedes the replies, so that a client reads its own write.
            self.view.finish_sync(sync_number);
        }
        self.route_events();
        self.env
            .close_removed_files(self.storage.take_removed_files());
    }

    fn close_link(&mut self, link: LinkId, cause: &str) {
        if let Some(peer) = self.peers.get(link) {
            tracing::warn!(peer = %peer.key, "closing the link: {cause}");
            self.env.counters_mut().closed_link_count += 1;
            self.remove_link(link);
            self.env.push_output(Output::Close { link });
        }
    }

    fn remove_link(&mut self, link: LinkId) {
        self.peers.remove(link);
        self.replicator.remove_link(link);
        self.divergence.remove_link(link);
        self.hub_queries
            .remove_link(&mut self.peers, &mut self.env, link);
        self.recovery.remove_link(link);
        self.revocations.remove_link(link);
        self.snapshots.remove_link(link);
        self.member_updates.remove_link(link);
    }
}
