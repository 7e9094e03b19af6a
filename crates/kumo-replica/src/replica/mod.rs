//! Routes inputs, steps and events to the components. It makes no protocol decision of its own.

mod calls;
mod events;
pub(crate) mod hub_route;
mod messages;
mod requests;
pub(crate) mod status;
pub(crate) mod step_order;
mod steps;

use std::time::Duration;

use kumo_chain::UNPLANNED_CONFIRMER_COUNT;
use kumo_store::{BootMarker, Storage, StoreError, SyncResult};
use kumo_sync::{
    budget::Demand,
    replication::{Peers, Transmit},
    topology::{LinkId, LinkKind},
};
use kumo_view::ViewHandle;

use crate::{
    Input, MessageJob, OpenError, Output, ReplicaConfig, RequestId, SnapshotConfig, Status, Time,
    budget::{Budgets, SiteBudget},
    bulletins::BulletinExchange,
    confirmation::{
        ConfirmationDriver, anchors::Anchoring, import_notices::ImportNotices,
        quorum_requests::QuorumReports, quorum_route::QuorumRoute,
    },
    context::{
        Context, environment::Environment, event::Event, group_commit::GroupCommit,
        records::RecordKind, storage::ChainStorage,
    },
    fleet::{
        FleetMonitor, MemberProfile, hub_health::HubHealthMonitor, links::LinkMonitor,
        stall_report::StallMonitor,
    },
    local_log::{
        abandoned_checkpoints::Reattachment,
        backlog_visibility::BacklogVisibility,
        displaced_entries::{publish_detached_entries, publish_displacements},
        hub_reads::ReadGate,
        idempotency::reload::KeyReload,
        maintenance::StorageMaintenance,
        marker::MarkerState,
        pending_loss::LossRecovery,
        readiness::{Origin, Readiness},
        startup::{check_database, inspect_disk, start_mirror, sync_record},
        writer::LocalWriter,
    },
    membership::{MembershipChanges, revocations::Revocations},
    replica::{status::StatusSources, step_order::STEP_ORDER},
    replication::{
        Replicator,
        bundle::import::{resume_unfinished_import, store_required_count},
        divergence::DivergenceMonitor,
        forks::Forks,
        history_repair::HistoryRepair,
        lag::CheckpointLag,
        missing_logs::MissingLogs,
        removed_upload::RemovedUpload,
        retired_logs::RetiredLogs,
    },
    rpc::{application_queries::ApplicationQueries, router::RpcRouter},
    snapshots::{SnapshotManager, member_updates::MemberUpdates},
};

/// One member's copy of the database. See the crate's documentation for how to drive it.
pub struct Replica {
    context: Context,
    view: ViewHandle,
    /// See [`Self::become_observer`].
    is_observer: bool,

    anchoring: Anchoring,
    backlog_visibility: BacklogVisibility,
    application_queries: ApplicationQueries,
    bulletins: BulletinExchange,
    budgets: Budgets,
    confirmation: ConfirmationDriver,
    divergence: DivergenceMonitor,
    retired_logs: RetiredLogs,
    fleet: FleetMonitor,
    forks: Forks,
    group_commit: GroupCommit,
    history_repair: HistoryRepair,
    hub_health: HubHealthMonitor,
    import_notices: ImportNotices,
    lag: CheckpointLag,
    links: LinkMonitor,
    loss_recovery: LossRecovery,
    reattachment: Reattachment,
    maintenance: StorageMaintenance,
    member_updates: MemberUpdates,
    membership: MembershipChanges,
    missing_logs: MissingLogs,
    readiness: Readiness,
    read_gate: ReadGate,
    quorum_reports: QuorumReports,
    quorum_route: QuorumRoute,
    removed_upload: RemovedUpload,
    replicator: Replicator,
    revocations: Revocations,
    rpc: RpcRouter,
    snapshots: SnapshotManager,
    stalls: StallMonitor,
    writer: LocalWriter,
    key_reload: KeyReload,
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
        start_mirror(&config, &mut storage);
        let mut marker = MarkerState::read(marker);
        let disk = inspect_disk(&config, &mut storage, &mut marker)?;
        let mut env = Environment::new(&config, time);
        env.push_output(Output::Readable(false));
        publish_displacements(&storage, &view);
        publish_detached_entries(&storage, &view, env.key());
        let mut replica = Self {
            read_gate: ReadGate::new(
                disk.has_lost_data && !disk.is_view_accepted,
                marker.votes().is_some(),
            ),
            anchoring: Anchoring::new(time.monotonic),
            bulletins: BulletinExchange::new(view.clone()),
            backlog_visibility: BacklogVisibility::default(),
            confirmation: ConfirmationDriver::new(
                marker,
                disk.has_lost_data,
                config.planned_confirmer_count,
            ),
            budgets: Budgets::default(),
            divergence: DivergenceMonitor::default(),
            retired_logs: RetiredLogs::default(),
            forks: Forks::read(&storage),
            group_commit: GroupCommit::default(),
            history_repair: HistoryRepair::default(),
            import_notices: ImportNotices::default(),
            lag: CheckpointLag::default(),
            links: LinkMonitor::default(),
            loss_recovery: LossRecovery::open(&storage, &view),
            reattachment: Reattachment::default(),
            maintenance: StorageMaintenance::default(),
            member_updates: MemberUpdates::default(),
            membership: MembershipChanges::default(),
            missing_logs: MissingLogs::default(),
            readiness: Readiness::new(time.monotonic, disk.origin, disk.previous_confirmed_length)
                .with_pending_loss(disk.pending_loss),
            quorum_reports: QuorumReports::default(),
            quorum_route: QuorumRoute::default(),
            removed_upload: RemovedUpload::default(),
            replicator: Replicator::default(),
            revocations: Revocations::open(&storage, &view, &env),
            rpc: RpcRouter::default(),
            application_queries: ApplicationQueries::default(),
            stalls: StallMonitor::default(),
            hub_health: HubHealthMonitor::default(),
            snapshots: SnapshotManager::open(&storage, &view),
            key_reload: KeyReload::new(view.clone()),
            writer: LocalWriter::new(view.clone(), &mut env),
            fleet: FleetMonitor::open(&storage, &mut env),
            context: Context {
                storage: ChainStorage::new(storage),
                peers: Peers::default(),
                env,
            },
            view,
            is_observer: false,
        };
        replica
            .membership
            .set_planned_count(config.planned_confirmer_count);
        // An earlier process may have stopped before its view had applied the bundle.
        if let Some(count) = RecordKind::ImportedCount.read(&replica.context.storage, &[])
            && !replica.readiness.has_view()
            && !replica.context.storage.lacks_lost_checkpoints()
            && replica.context.storage.history().checkpoint_count() >= count
        {
            replica.readiness.resume_import(count);
        }
        resume_unfinished_import(&replica.context.storage, &mut replica.readiness);
        match config.genesis {
            Some(genesis) => replica
                .context
                .storage
                .start_chain(&mut replica.context.env, genesis)?,
            None => replica.context.env.emit_event(Event::ChainChanged),
        }
        replica.restore_state(disk.origin)?;
        replica.advance(time);
        Ok(replica)
    }

    /// Declares, before [`Self::open`], that `storage` is empty because it is new, and was not wiped. Without a
    /// boot marker it may still be an image, so the node then serves its view, and votes only as after a data loss.
    pub fn record_first_disk(storage: &mut Storage) {
        if storage.chain().is_none() {
            sync_record(storage, RecordKind::FirstDisk);
        }
    }

    /// Replaces the fewest entries that are verified or packed in a job. The simulator makes it small,
    /// to reach those paths often.
    pub fn set_min_job_entries(&mut self, entry_count: u32) {
        self.context.env.set_min_job_entries(entry_count.into());
        self.replicator.set_min_stream_entries(entry_count.into());
    }

    /// Replaces [`DEFAULT_WINDOW_ENTRIES`](kumo_sync::replication::admission::DEFAULT_WINDOW_ENTRIES), so that a
    /// simulation reaches that limit with few entries.
    pub fn set_admission_window(&mut self, entry_count: u64) {
        self.replicator.set_admission_window(entry_count);
    }

    /// Lowers the entry bytes of a batch, so that a simulation's batches fit its admission window.
    pub fn set_max_batch_bytes(&mut self, byte_count: usize) {
        self.replicator.set_max_batch_bytes(byte_count);
    }

    /// Divides the entries of the largest checkpoint by `divisor`, for a simulation whose entries each stand for that many.
    pub fn set_checkpoint_divisor(&mut self, divisor: usize) {
        self.context.env.checkpoint_divisor = divisor;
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

    /// Opens the account of the uplink of `site`. `bytes_per_day` is this node's setting of its budget. Call it before the
    /// first input.
    pub fn set_uplink_budget(&mut self, site: Option<String>, bytes_per_day: Option<u64>) {
        let Context { storage, env, .. } = &self.context;
        self.budgets.site = SiteBudget::open(storage, env, site, bytes_per_day);
    }

    /// Has that budget accrue `factor` times faster, for a benchmark or a simulation that compresses a day.
    pub fn set_budget_speedup(&mut self, factor: u32) {
        self.budgets.site.speedup = Some(factor);
    }

    /// Sets the bytes that this process has exchanged with other sites, and what its clients wait for. Both take effect
    /// at the next [`Self::advance`].
    pub fn set_uplink_usage(&mut self, byte_count: u64, demand: Demand) {
        (
            self.budgets.site.uplink_bytes,
            self.budgets.site.client_demand,
        ) = (byte_count, demand);
    }

    /// Makes this process only replicate: it neither votes, signs nor appends entries, even with a confirmer's key.
    /// Call it before the first input.
    pub fn become_observer(&mut self) {
        self.is_observer = true;
        self.readiness.is_view_withheld = false;
    }

    /// Handles one input.
    pub fn handle(&mut self, time: Time, input: Input) {
        self.context.env.set_time(time, time.monotonic);
        match input {
            Input::LinkUp { link, peer, kind } => {
                let access = self
                    .member_updates
                    .get_access(self.storage().chain(), &peer);
                self.context
                    .peers
                    .insert(time.monotonic, link, peer, kind, access);
                if kind == LinkKind::Upstream
                    && self.context.storage.has_chain()
                    && self.context.storage.is_confirmer(&peer)
                {
                    self.replicator.add_uplink(link);
                }
            }
            Input::LinkMeasured { link, round_trip } => {
                self.context.peers.handle_round_trip(link, round_trip)
            }
            Input::RateMeasured { link, rate } => {
                self.context.peers.handle_delivery_rate(link, rate)
            }
            Input::LinkSilenceChanged { link, is_silent } => {
                self.context.peers.set_silent(link, is_silent);
                self.replicator.recheck_offers();
            }
            Input::LinkDown { link } => self.remove_link(link),
            Input::Message { link, bytes } => match self.decode_message(link, &bytes) {
                Ok(message) => self.route_message(link, message),
                Err(error) => self.context.env.close_link(link, &error),
            },
            Input::BulkQueued { link, .. } if self.context.peers.get(link).is_none() => {}
            Input::BulkQueued {
                link,
                byte_count,
                is_first,
            } => (self.replicator).record_queued(time.monotonic, link, byte_count, is_first),
            Input::BulkDrained { link, byte_count } => {
                self.context.peers.handle_drained(link, byte_count)
            }
            Input::BulkProgress { link } => self
                .context
                .peers
                .record_bulk_progress(time.monotonic, link),
            Input::KeysObserved(keys) => {
                self.fleet.record_outdated_members(&keys.outdated);
                self.links.set_observed_keys(keys);
            }
            Input::Synced(result) => self.finish_sync(result),
            Input::ViewPublished => {}
            Input::JobFinished(result) => self.route_job_output(*result.0),
            Input::Request { id, request } => {
                if let Some(request) =
                    (self.key_reload).admit_request(&mut self.context, id, request)
                {
                    self.answer_request(id, request);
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
        let context = &self.context;
        if !context.storage.has_chain() {
            return None;
        }
        self.replicator
            .prepare_message(context, link, bytes, is_next)
    }

    /// Does the work that inputs and time have made due.
    pub fn advance(&mut self, time: Time) {
        self.context.env.set_time(time, Duration::MAX);
        for &step in STEP_ORDER {
            self.run_step(step);
            self.route_events();
        }
    }

    /// The next action for the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.env.poll_output().or_else(|| {
            let Transmit { link, lane, bytes } = self.context.peers.poll_transmit()?;
            if self.replicator.exchange().is_uplink(link) {
                self.context.env.counters_mut().uplink_message_bytes += bytes.len() as u64;
            }
            // The bytes after the format version select the message and its variant or topic.
            let kind = &bytes[1..bytes.len().min(3)];
            tracing::debug!(
                link = link.0,
                ?kind,
                byte_count = bytes.len(),
                "sending a message"
            );
            Some(Output::Send { link, lane, bytes })
        })
    }

    /// When [`Self::advance`] is due without further input. It may be `Duration::MAX`.
    pub fn next_deadline(&self) -> Duration {
        self.context.env.deadline()
    }

    /// The replica's storage, for inspection.
    pub fn storage(&self) -> &Storage {
        &self.context.storage
    }

    /// Whether this node refuses writes until it has heard from a peer, a bundle or the operator, or has given up on that.
    pub fn needs_catch_up(&self) -> bool {
        self.readiness.needs_catch_up()
    }

    /// Whether this node had a route to a confirmer majority at its last [`advance`](Self::advance).
    pub fn has_quorum(&self) -> bool {
        self.context.peers.local_status().quorum_distance.is_some()
    }

    /// Whether this node's new writes wait for data that its disk lost, or for a forked log to be closed.
    pub fn has_staged_writes(&self) -> bool {
        let storage = &self.context.storage;
        storage.has_chain() && self.writer.local_heads().has_staged_writes(storage)
    }

    /// The storage sequence at which the membership change `id` was appended, while its reply waits for the view.
    pub fn find_change_sequence(&self, id: RequestId) -> Option<u64> {
        self.membership.find_change_sequence(id)
    }

    /// The replica's current status.
    pub fn get_status(&self) -> Status {
        let sources = StatusSources {
            context: &self.context,
            bulletins: &self.bulletins,
            view: &self.view,
            budgets: &self.budgets,
            confirmation: &self.confirmation,
            divergence: &self.divergence,
            retired_logs: &self.retired_logs,
            fleet: &self.fleet,
            forks: &self.forks,
            history_repair: &self.history_repair,
            hub_health: &self.hub_health,
            lag: &self.lag,
            links: &self.links,
            loss_recovery: &self.loss_recovery,
            missing_logs: &self.missing_logs,
            readiness: &self.readiness,
            read_gate: self.read_gate,
            quorum_reports: &self.quorum_reports,
            has_quorum: self.quorum_route.has_quorum(&self.context.peers),
            replicator: &self.replicator,
            snapshots: &self.snapshots,
            stalls: &self.stalls,
            writer: &self.writer,
        };
        sources.build_status()
    }

    /// Makes everything durable. No [`Output::Sync`] may be running.
    pub fn close(mut self) {
        self.links.end_hub_contact(&mut self.context);
        self.budgets.site.save_account(&mut self.context);
        store_required_count(&mut self.context, None);
        if let Err(error) = self.context.storage.close() {
            tracing::error!("cannot sync at shutdown: {error}");
        }
    }

    fn restore_state(&mut self, origin: Origin) -> Result<(), StoreError> {
        self.route_events();
        let context = &mut self.context;
        if context.storage.has_chain() {
            self.confirmation.sync_startup_state(context, origin)?;
            self.writer
                .restore_local_heads(&mut context.storage, &mut context.env)?;
        }
        Ok(())
    }

    fn finish_sync(&mut self, result: SyncResult) {
        let (storage, env) = (&mut self.context.storage, &mut self.context.env);
        if let Some(sync_number) = self.group_commit.finish_sync(storage, env, result) {
            self.confirmation.handle_sync(storage);
            // This precedes the replies, so that a client reads its own write.
            self.view.finish_sync(sync_number);
        }
        self.route_events();
        self.context
            .env
            .close_removed_files(self.context.storage.take_removed_files());
    }

    fn close_link(&mut self, link: LinkId, cause: &str) {
        if let Some(peer) = self.context.peers.get(link) {
            tracing::warn!(peer = %peer.key, "closing the link: {cause}");
            self.context.env.counters_mut().closed_link_count += 1;
            self.remove_link(link);
            self.context.env.push_output(Output::Close { link });
        }
    }

    fn remove_link(&mut self, link: LinkId) {
        self.context.peers.remove(link);
        self.replicator.remove_link(link);
        self.bulletins.remove_link(link);
        self.budgets.remove_link(link);
        self.divergence.remove_link(link);
        self.import_notices.remove_link(link);
        self.rpc.remove_link(&mut self.context, link);
        self.revocations.remove_link(link);
        self.snapshots.remove_link(link);
        self.member_updates.remove_link(link);
    }
}
