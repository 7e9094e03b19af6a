//! Certified snapshots: building them, fast-forwarding to them, and pruning the history behind them.
//!
//! Every step derives from what is on disk, so a restart resumes anywhere. A committed snapshot that is
//! ahead of the chain makes the chain fast-forward, and a view that lacks history is replaced from it.

pub(crate) mod building;
mod bundle_views;
pub(crate) mod candidates;
pub(crate) mod catalog;
pub(crate) mod certification;
mod chain_filter;
pub(crate) mod disclosure;
pub(crate) mod download;
pub(crate) mod hub_chain_length;
pub(crate) mod installation;
pub(crate) mod member_updates;
mod migration;
pub(crate) mod outcomes;
pub(crate) mod pruning;
mod steps;
pub(crate) mod upload;

use std::time::Duration;

use bytes::Bytes;
use kumo_log::codec;
use kumo_store::{Storage, StoreError};
use kumo_sync::{
    replication::{Access, EntryExchange, Peers, Subscriptions},
    snapshot::{
        Forecast, ReplayLimits, RowPiece, SharedSnapshot, SnapshotMessage, Supply,
        rows::{DecodingJob, EncodingJob},
    },
    steps::StepMessage,
    topology::{LinkId, LinkKind},
};
use kumo_view::ViewHandle;

pub use self::migration::is_legacy_page;

use crate::{
    context::{
        Context,
        environment::Environment,
        jobs::{ComponentOutput, JobOutput},
        records::RecordKind,
        storage::{ChainStorage, RETAINED_ENTRY_COUNT},
    },
    replication::{
        checkpoint_supply::PausedLinks,
        divergence::refuse_epoch_proofs,
        history_repair::{HistoryRepair, RequiredHistory},
    },
    rpc::Call,
    snapshots::{
        building::{BuildStep, Builder, Demand, continue_build},
        bundle_views::BundleViews,
        candidates::Candidates,
        catalog::Catalog,
        certification::Certification,
        chain_filter::SnapshotChainFilter,
        disclosure::{list_disclosable, select_offers},
        download::Downloader,
        hub_chain_length::HubChainLength,
        installation::Installation,
        member_updates::MemberUpdates,
        migration::{Migration, MigrationJobOutput},
        outcomes::{OutcomeJobOutput, OutcomeRepair, OutcomeRequest},
        pruning::{Pruning, discard_damaged_history},
        steps::{
            StepJobOutput,
            encodings::Encodings,
            receiver::StepReceiver,
            recorder::Recorder,
            supply::{StepSources, StepSupply},
        },
        upload::Uploader,
    },
};

/// The delay before a write that storage refused is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A device refuses further steps once a peer of its site has waited this long for a snapshot.
const MAX_STARVATION: Duration = Duration::from_secs(60);

/// When snapshots are made and used. `interval` must be equal on all members of a database.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotConfig {
    /// A checkpoint is a candidate if its confirmed length reaches a new multiple of this.
    pub interval: u64,
    /// A confirmer builds a candidate that has been the newest for this long.
    pub debounce_delay: Duration,
    /// A device builds a candidate that has been the newest for one to two times this long.
    pub device_delay: Duration,
    /// The number of confirmed entries whose history a device keeps.
    pub retained_entry_count: u64,
    /// A device keeps fewer of them if their history exceeds this size, apart from the checkpoints' headers.
    pub retained_bytes: u64,
    /// When a peer is told to fast-forward.
    pub replay_limits: ReplayLimits,
    /// Chunks and their installation leave as much disk space free for local writes as the chunks take, up to this.
    pub reserved_bytes: u64,
    /// Whether the node records, sends and accepts steps. Without them it catches up as release 0.4.0 does, which tests use.
    pub uses_steps: bool,
    /// What a step adds to the bytes of its rows: the chain state, signatures, and the request for the own outcomes.
    pub step_overhead_bytes: u64,
    /// After a step, a device waits one to two times this long for each row before it builds its snapshot, since another
    /// step often follows.
    pub step_copy_delay_per_row: Duration,
}

impl Default for SnapshotConfig {
    fn default() -> Self {
        Self {
            interval: 65_536,
            debounce_delay: Duration::from_secs(1),
            device_delay: Duration::from_secs(300),
            retained_entry_count: RETAINED_ENTRY_COUNT,
            retained_bytes: 32 << 20,
            reserved_bytes: 4 << 20,
            uses_steps: true,
            step_overhead_bytes: 4 << 10,
            step_copy_delay_per_row: Duration::from_micros(3),
            replay_limits: ReplayLimits {
                margin_bytes: 512 << 10,
                streaming_margin_bytes: 16 << 20,
            },
        }
    }
}

/// How far the download of a snapshot is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotProgress {
    /// The snapshot's confirmed length.
    pub confirmed_length: u64,
    /// Its approximate size.
    pub byte_count: u64,
    /// The number of its chunks.
    pub chunk_count: u64,
    /// The number of those that this node stores.
    pub stored_chunk_count: u64,
}

/// What a job of the [`SnapshotManager`] computed.
pub(crate) enum SnapshotJobOutput {
    Built(Box<BuildStep>),
    Committed(Result<SharedSnapshot, StoreError>),
    EncodedRows(Result<RowPiece, StoreError>, EncodingJob),
    DecodedRows(Result<Option<Bytes>, StoreError>, DecodingJob),
    Outcomes(OutcomeJobOutput),
    Step(StepJobOutput),
    Migration(Result<MigrationJobOutput, kumo_view::ViewError>),
}

impl From<SnapshotJobOutput> for JobOutput {
    fn from(output: SnapshotJobOutput) -> Self {
        Self::Snapshot(ComponentOutput::new(output))
    }
}

/// Routes the messages, jobs and steps of snapshots to its parts.
pub(crate) struct SnapshotManager {
    config: SnapshotConfig,
    view: ViewHandle,
    /// Whether the steps that write were due at the start of this round. One that fails delays only later rounds.
    is_round_due: bool,
    catalog: Catalog,
    candidates: Candidates,
    builder: Builder,
    certification: Certification,
    downloader: Downloader,
    uploader: Uploader,
    installation: Installation,
    outcome_repair: OutcomeRepair,
    pruning: Pruning,
    bundle_views: BundleViews,
    chain_filter: SnapshotChainFilter,
    recorder: Recorder,
    encodings: Encodings,
    step_supply: StepSupply,
    step_receiver: StepReceiver,
    /// Since when a peer of the site has needed a snapshot that this device cannot build while it takes steps.
    starving_since: Option<Duration>,
    /// The checkpoint count of the snapshot in [`RecordKind::BuildTarget`].
    build_target_count: Option<u64>,
    pub migration: Migration,
    pub hub_chain_length: HubChainLength,
}

impl SnapshotManager {
    /// Reads the committed snapshot, and has `view` capture candidates.
    pub fn open(storage: &Storage, view: &ViewHandle) -> Self {
        let (config, mut catalog) = (SnapshotConfig::default(), Catalog::open(storage));
        catalog.set_reserved_bytes(config.reserved_bytes);
        let build_target: Option<SharedSnapshot> = RecordKind::BuildTarget.read(storage, &[]);
        let checkpoint_count = storage.history().checkpoint_count();
        if let Some(target) =
            (build_target.as_ref()).filter(|target| get_count(target) <= checkpoint_count)
        {
            catalog.update_newest(target);
        }
        let mut candidates = Candidates::observe(view, config.interval);
        candidates.select_copy_target(&catalog);
        let step_receiver = StepReceiver::open(storage, view);
        if let Some((id, _)) = step_receiver.store().iter_installed().next_back() {
            catalog.record_step(id.end_count, Duration::ZERO);
            candidates.capture_view(view, id.end_count);
        }
        // The view may have a step that the chain lacks.
        let pending_count =
            (step_receiver.store().pending().front()).map_or(0, |step| step.id().end_count);
        view.set_snapshot_count(catalog.get_intact_count().max(pending_count));
        view.set_recording(true);
        Self {
            recorder: Recorder::open(storage, view),
            encodings: Encodings::default(),
            step_supply: StepSupply::default(),
            step_receiver,
            starving_since: None,
            build_target_count: build_target.as_ref().map(get_count),
            config,
            view: view.clone(),
            is_round_due: false,
            candidates,
            builder: Builder::new(config),
            certification: Certification::default(),
            downloader: Downloader::open(storage, catalog.store()),
            uploader: Uploader::open(&catalog, config),
            installation: Installation::new(view.clone(), storage.history().checkpoint_count()),
            outcome_repair: OutcomeRepair::new(view.clone()),
            pruning: Pruning::default(),
            bundle_views: BundleViews::default(),
            chain_filter: SnapshotChainFilter::default(),
            migration: Migration::open(storage, view, &catalog),
            hub_chain_length: HubChainLength::default(),
            catalog,
        }
    }

    pub fn set_config(&mut self, config: SnapshotConfig) {
        self.candidates.set_interval(config.interval);
        self.uploader.set_config(config);
        self.catalog.set_reserved_bytes(config.reserved_bytes);
        (self.builder, self.config) = (Builder::new(config), config);
    }

    pub fn record_candidacy(&mut self, env: &Environment) {
        self.catalog.record_candidacy(env);
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.downloader.remove_link(link);
        self.uploader.remove_link(link);
        self.chain_filter.remove_link(link);
        self.certification.remove_link(link);
        self.step_supply.remove_link(link);
        self.step_receiver.remove_link(link);
    }

    pub fn get_progress(&self) -> Option<SnapshotProgress> {
        (self.downloader.get_progress()).or_else(|| self.step_receiver.get_progress())
    }

    /// The checkpoint count of the snapshot or the next step that is being downloaded or installed in order to pass the chain.
    pub fn get_fast_forward_target_count(&self, storage: &ChainStorage) -> Option<u64> {
        let target = self
            .downloader
            .get_fast_forward_target(storage, &self.catalog);
        let mut step_counts = self
            .step_receiver
            .iter_active()
            .map(|step| step.id().end_count);
        (target.as_ref().map(get_count))
            .or_else(|| step_counts.find(|count| *count > storage.checkpoint_count()))
    }

    /// The chain state of the stored snapshot that awaits installation.
    pub fn next_chain(&self) -> Option<&kumo_chain::ChainState> {
        self.installation.next_chain()
    }

    /// The checkpoint count of the snapshot that the peer of `link` recommends, if that is past `checkpoint_count`.
    pub fn find_awaited_count(&self, link: LinkId, checkpoint_count: u64) -> Option<u64> {
        self.downloader
            .find_recommended_count(link, checkpoint_count)
    }

    /// The number of times that this process skipped checkpoints.
    pub fn fast_forward_count(&self) -> u64 {
        self.installation.fast_forward_count()
    }

    /// The numbers of steps that this process has installed, and that it could not use.
    pub fn step_counts(&self) -> [u64; 2] {
        self.step_receiver.counts()
    }

    /// The checkpoint count of the snapshot that the peer of `link` was told to download, or 0.
    pub fn get_recommended_count(&self, link: LinkId) -> u64 {
        match self.uploader.uploads().get_offer(link) {
            Some((snapshot, Supply::Recommended)) => get_count(snapshot),
            _ => 0,
        }
    }

    /// Whether the peer of `link` gets or awaits a step, or awaits a later snapshot, instead of its next checkpoints.
    pub fn is_withheld(&self, link: LinkId) -> bool {
        self.step_supply.is_stepping(link) || self.uploader.uploads().is_withheld(link)
    }

    /// Tells the peers towards the confirmers whether this node accepts steps.
    pub fn request_steps(&mut self, context: &mut Context, subscriptions: &Subscriptions) {
        let (storage, view) = (&context.storage, self.view.get_status());
        let chain = storage.chain();
        let is_able = self.config.uses_steps
            && !storage.is_confirmer(&context.env.key())
            && !self.catalog.is_candidate(&context.env)
            && chain.protocol_version() > kumo_chain::FIRST_PROTOCOL_VERSION
            && chain.checkpoint_count() > 0
            && storage.get_verified_epoch() == chain.confirmers().epoch
            && storage.find_missing_choice().is_none()
            && !context.peers.is_download_paused()
            && !view.needs_snapshot
            && view.last_error.is_none()
            && view.unsupported_rules_version.is_none()
            && !self.candidates.needs_repair()
            && !self.downloader.is_unfinished()
            && (self
                .downloader
                .get_fast_forward_target(storage, &self.catalog))
            .is_none();
        let state = (is_able, self.step_supply.find_overloaded_count());
        (self.step_receiver).send_requests(context, subscriptions, self.config, state);
    }

    pub fn handle_step_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: StepMessage,
    ) {
        match message {
            StepMessage::Request { sequence, request } => {
                self.step_supply.handle_request(link, sequence, request)
            }
            StepMessage::Overloaded(view_count) => {
                self.step_supply.handle_overload(link, view_count)
            }
            StepMessage::Frame {
                sequence,
                id,
                encoding,
                index,
                bytes,
            } => self.step_receiver.handle_frame(
                context,
                (link, sequence),
                (id, encoding, index),
                &bytes,
                self.config.reserved_bytes,
            ),
            StepMessage::Cancel => self.step_receiver.handle_cancel(link),
        }
    }

    /// Records and encodes steps on a confirmer, and passes them on elsewhere.
    fn supply_steps(
        &mut self,
        context: &mut Context,
        (subscriptions, exchange): (&Subscriptions, &EntryExchange),
        forecast: Option<&Forecast>,
    ) {
        let is_recording = self.config.uses_steps
            && forecast.is_some()
            && !context.storage.is_disk_full()
            && !self.candidates.needs_repair();
        self.recorder.advance(context, self.config, is_recording);
        let uploads = self.uploader.uploads();
        let has_snapshot = |link| {
            matches!(
                uploads.get_offer(link),
                Some((_, Supply::Recommended | Supply::Forwarded))
            )
        };
        match forecast {
            Some(forecast) => {
                let mut sources = StepSources {
                    recorder: &self.recorder,
                    encodings: &mut self.encodings,
                    forecast,
                    exchange,
                    config: self.config,
                    view_bytes: self
                        .catalog
                        .newest()
                        .map_or(0, |snapshot| snapshot.byte_count),
                };
                (self.step_supply).supply_steps(context, subscriptions, &mut sources, has_snapshot)
            }
            None => (self.step_supply).forward_steps(
                context,
                subscriptions,
                &self.step_receiver,
                has_snapshot,
            ),
        }
        self.encodings.release_steps(&mut context.env, is_recording);
        let stepping =
            (context.peers.iter()).filter(|(link, _)| self.step_supply.is_stepping(*link));
        let unneeded_count = stepping.map(|(_, peer)| peer.checkpoint_count()).min();
        let snapshot_count = self.catalog.get_intact_count();
        (self.step_receiver).remove_steps(
            &mut context.env,
            unneeded_count.unwrap_or(u64::MAX),
            snapshot_count,
        );

        let step_count = self.catalog.step_count();
        let is_starving = context.peers.iter().any(|(link, peer)| {
            peer.kind == LinkKind::Downstream
                && peer.access == Access::Member
                && peer
                    .status
                    .is_some_and(|status| status.checkpoint_count < step_count)
                && !self.step_supply.is_stepping(link)
        });
        self.starving_since =
            (is_starving && snapshot_count < step_count && self.step_receiver.is_accepting())
                .then(|| self.starving_since.unwrap_or(context.env.now()));
        if (self.starving_since).is_some_and(|since| context.env.is_due(since + MAX_STARVATION)) {
            self.step_receiver.refuse_steps(&mut context.env);
        }
    }

    pub fn describe_problems(&self) -> impl Iterator<Item = String> {
        let problems = [
            self.candidates.describe_problem(&self.migration),
            self.installation.describe_problem(),
            self.step_receiver.store().describe_problem(),
            self.outcome_repair.describe_problem(),
            self.migration.describe_problem(),
        ];
        problems.into_iter().flatten()
    }

    /// Finds the newest certified snapshot, and moves the chain and the view to the committed one if needed.
    pub fn install_snapshot(
        &mut self,
        context: &mut Context,
        subscriptions: &Subscriptions,
        member_updates: &MemberUpdates,
    ) {
        self.chain_filter
            .advance(context, &mut self.catalog, &mut self.downloader);
        self.candidates
            .collect_candidates(&self.catalog, &mut context.env);
        self.certification
            .advance(context, &mut self.catalog, &mut self.candidates);
        self.candidates.select_copy_target(&self.catalog);
        self.store_build_target(&mut context.storage);
        let next_snapshot = (self.downloader.stored_target()).or(self.candidates.get_buildable());
        self.uploader
            .advance_bases(context, member_updates, &self.catalog, next_snapshot);
        self.is_round_due = context.env.is_due(self.catalog.retry_at());
        self.migration
            .advance(context, &self.catalog, &mut self.candidates);
        self.installation.protect_step(&mut self.step_receiver);
        (self.step_receiver).advance(context, self.config);
        // The outcomes of this node's entries arrive while the rows do.
        let next_step = self.step_receiver.iter_active().next();
        if let Some(chain) = next_step.and_then(|step| step.chain.as_ref()) {
            self.outcome_repair.prefetch_outcomes(context, chain);
        }
        if self.is_round_due {
            let site_count = (self.step_supply).find_least_count(&context.peers, subscriptions);
            self.installation.advance(
                context,
                |context, chain| {
                    self.outcome_repair.delay_installation(context, chain)
                        && !self.bundle_views.is_offline_import(context, chain)
                },
                &mut self.catalog,
                &mut self.candidates,
                &self.downloader,
                (&mut self.step_receiver, site_count),
            );
        }
    }

    /// Lets a device that restarts after a step build its snapshot without a confirmer. It needs the manifest, and a view
    /// store that has not passed it.
    fn store_build_target(&mut self, storage: &mut Storage) {
        let (step_count, intact_count) =
            (self.catalog.step_count(), self.catalog.get_intact_count());
        let target = (self.candidates.get_buildable())
            .filter(|target| get_count(target) >= step_count && intact_count < step_count);
        let is_stale = intact_count >= step_count || self.build_target_count < Some(step_count);
        let key = RecordKind::BuildTarget.build_key(&[]);
        let result = match target {
            Some(target) if self.build_target_count != Some(get_count(target)) => {
                self.build_target_count = Some(get_count(target));
                storage.put_record(&key, codec::encode(target))
            }
            None if is_stale && self.build_target_count.take().is_some() => {
                storage.delete_record(&key)
            }
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!("cannot store the target of the snapshot build: {error}");
        }
        (self.view).set_final_flush_skipped(self.build_target_count.is_some());
    }

    /// Downloads, builds and prunes.
    pub fn store_snapshots(&mut self, context: &mut Context, history_repair: &HistoryRepair) {
        if !std::mem::take(&mut self.is_round_due) {
            return;
        }
        self.downloader.expects_steps = self.step_receiver.is_accepting();
        self.downloader
            .advance(context, &self.view, &mut self.catalog, &self.candidates);
        let demand = self.compute_demand(&context.storage, &context.peers);
        self.builder.advance(
            &context.storage,
            &mut self.catalog,
            &mut self.candidates,
            &mut context.env,
            demand,
        );
        discard_damaged_history(context, &self.view, history_repair, &self.catalog);
        if !self.catalog.is_job_running() && !self.bundle_views.is_exporting() {
            let result = self.remove_unused_chunks(context);
            if let Err(error) = result.and_then(|()| {
                self.pruning
                    .prune_history(context, &self.view, &self.catalog, self.config)
            }) {
                self.catalog.postpone_snapshots(&mut context.env, &error);
            }
        }
    }

    /// Tells the view which checkpoints to expect.
    pub fn report_replication_state(&self, context: &Context, is_quorum_expected: bool) {
        let awaits_snapshot = self
            .get_fast_forward_target_count(&context.storage)
            .is_some()
            || self.installation.is_view_behind();
        self.view.set_replication_state(get_replication_state(
            &context.storage,
            &context.peers,
            awaits_snapshot,
            is_quorum_expected,
        ));
    }

    /// Returns the links whose peers get a snapshot instead of their next checkpoints.
    pub fn supply_snapshots(
        &mut self,
        context: &mut Context,
        (subscriptions, exchange): (&Subscriptions, &EntryExchange),
        member_updates: &MemberUpdates,
    ) -> PausedLinks {
        self.downloader
            .decode_rows(&mut context.peers, &self.catalog, &mut context.env);
        let is_confirmer = context.storage.is_confirmer(&context.env.key());
        let forecast = is_confirmer.then(|| self.uploader.compute_forecast(context));
        self.supply_steps(context, (subscriptions, exchange), forecast.as_ref());
        let mut offers = select_offers(
            &context.storage,
            &self.catalog,
            &self.candidates,
            &self.downloader,
            member_updates.get_version(context.storage.chain()),
        );
        (offers.fast_forward_target).take_if(|target| {
            !self
                .chain_filter
                .is_matched(&context.storage, &self.catalog, target)
        });
        let step_links = self.step_supply.list_planned_links(&context.peers);
        self.uploader.advance(
            context,
            (subscriptions, exchange),
            &mut self.catalog,
            offers,
            (forecast, &step_links),
        );
        let paused = context.peers.iter().filter(|(link, peer)| {
            self.uploader.uploads().is_replay_paused(*link)
                || self
                    .migration
                    .blocks_checkpoints(context, &self.catalog, peer)
        });
        let mut paused = PausedLinks::from_iter(paused.map(|(link, _)| (link, None)));
        for (link, index) in &mut paused {
            *index = (self.uploader).select_early_index(
                context,
                (subscriptions, exchange),
                &self.catalog,
                *link,
            );
        }
        self.step_supply.pause_links(&mut paused);
        paused
    }

    /// The checkpoint count and the bytes on `link` of the newest step past `peer_count`, or else of a snapshot.
    pub fn estimate_step(&self, link: LinkId, peer_count: u64) -> Option<(u64, u64)> {
        if let Some(step) = self.step_supply.find_priced_step(link, peer_count) {
            return step;
        }
        let snapshot =
            (self.catalog.get_intact()).filter(|snapshot| get_count(snapshot) > peer_count)?;
        Some((get_count(snapshot), snapshot.byte_count / 2))
    }

    /// Returns whether the view is known to lack outcomes.
    pub fn repair_outcomes(&mut self, context: &mut Context) -> bool {
        self.outcome_repair
            .advance(context, &self.catalog, self.config.retained_entry_count);
        self.outcome_repair.is_incomplete
    }

    /// Signs the manifest with `hash`, whose history is durable.
    pub fn sign_manifest(&mut self, env: &Environment, hash: kumo_log::Hash) {
        self.certification.add_own_signature(env, hash);
    }

    /// Starts the job that commits the pending snapshot, whose history is durable.
    pub fn commit_pending_snapshot(
        &mut self,
        context: &mut Context,
        member_updates: &MemberUpdates,
    ) {
        let snapshot = self
            .catalog
            .pending()
            .cloned()
            .expect("a commit waited for the sync");
        let bases = context.storage.is_confirmer(&context.env.key()).then(|| {
            self.uploader
                .select_bases(&context.storage, member_updates, &self.catalog);
            self.uploader.encode_bases()
        });
        let store = self.catalog.store().clone();
        self.compute_demand(&context.storage, &context.peers)
            .start_job(&mut context.env, move || {
                let result = store.commit(&snapshot);
                if let Some(Err(error)) = bases.map(|bases| store.write_bases(&bases)) {
                    tracing::warn!("cannot store the list of base snapshots: {error}");
                }
                SnapshotJobOutput::Committed(result.map(|()| snapshot))
            });
    }

    /// Any peer may supply what verifies itself. Requests are served to members only.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        member_updates: &MemberUpdates,
        link: LinkId,
        message: SnapshotMessage,
    ) {
        use SnapshotMessage::*;
        let Some(peer) = context.peers.get(link) else {
            return;
        };
        let (key, is_member) = (peer.key, peer.access == Access::Member);
        let version = member_updates.get_version(context.storage.chain());
        let list_snapshots = |link| {
            list_disclosable(
                &self.catalog,
                &self.candidates,
                &self.downloader,
                &self.uploader,
                link,
                version,
            )
        };
        match message {
            Offer { snapshot, supply } => {
                match self
                    .catalog
                    .verify_snapshot(&context.storage, &context.env, snapshot)
                {
                    Ok(snapshot) => {
                        self.chain_filter.add_offer(link, &snapshot, supply);
                        let usable_at = member_updates.get_download_time(link);
                        self.downloader.add_offer(link, snapshot, supply, usable_at);
                    }
                    Err(error) => refuse_epoch_proofs(&mut context.env, link, error),
                }
            }
            Chunk { hash, bytes } => {
                if let Err(error) =
                    self.downloader
                        .handle_chunk(context, &mut self.catalog, hash, &bytes)
                {
                    context.env.close_link(link, &error);
                }
            }
            ChunksRefused => self.downloader.handle_refusal(context.env.now(), link),
            Rows(piece) => self
                .downloader
                .handle_row_piece(&mut context.env, link, piece),
            RowsDecoded {
                stream_id,
                byte_count,
            } => self
                .uploader
                .handle_row_acknowledgment(link, stream_id, byte_count),
            Signature(signature) => self.certification.handle_manifest_signature(
                &context.storage,
                &context.env,
                key,
                signature,
            ),
            ChunkRequest(hashes) if is_member => {
                let disclosable = list_snapshots(link);
                self.uploader.handle_chunk_request(
                    &mut context.peers,
                    &context.env,
                    link,
                    hashes,
                    &disclosable,
                );
            }
            RowRequest(request) if is_member => {
                let disclosable = list_snapshots(link);
                self.uploader.handle_row_request(
                    &mut context.peers,
                    &context.env,
                    link,
                    request,
                    &disclosable,
                );
            }
            BaseReports(reports) if is_member => self.uploader.handle_base_reports(
                &context.storage,
                &context.peers,
                member_updates,
                &self.catalog,
                link,
                reports,
            ),
            _ => {}
        }
    }

    /// Treats the manifest of a bundle as a peer's announcement. A confirmer certifies snapshots itself.
    pub fn import_manifest(&mut self, context: &mut Context, snapshot: SharedSnapshot) {
        if context.storage.is_confirmer(&context.env.key()) {
            return;
        }
        match (self.catalog).verify_snapshot(&context.storage, &context.env, snapshot) {
            Ok(snapshot) => {
                self.chain_filter.add_announcement(&snapshot);
                context.env.wake_now();
            }
            Err(error) => tracing::warn!("ignoring the snapshot manifest of a bundle: {error}"),
        }
    }

    pub fn answer_outcome_request(&mut self, call: Call<OutcomeRequest>, context: &mut Context) {
        self.outcome_repair.answer_request(call, context);
    }

    pub fn handle_outcome_response(
        &mut self,
        (_, outcomes): (OutcomeRequest, Bytes),
        context: &Context,
    ) {
        self.outcome_repair.handle_response(context, &outcomes);
    }

    pub fn finish_job(&mut self, context: &mut Context, output: SnapshotJobOutput) {
        use SnapshotJobOutput::*;
        if matches!(output, Built(_) | Committed(_)) {
            self.catalog.end_job();
        }
        match output {
            Built(step) => {
                if let Some(build) = self.builder.finish_step(
                    &context.storage,
                    &mut self.catalog,
                    &mut self.candidates,
                    &mut self.certification,
                    &mut context.env,
                    *step,
                ) {
                    let demand = self.compute_demand(&context.storage, &context.peers);
                    continue_build(
                        &context.storage,
                        &mut self.catalog,
                        &mut context.env,
                        demand,
                        build,
                    );
                }
            }
            Committed(Ok(snapshot)) => {
                self.catalog.learn_snapshot(&mut context.env, &snapshot);
                let replaced = self.catalog.replace_committed(snapshot);
                if let Some(replaced) =
                    replaced.filter(|_| context.storage.is_confirmer(&context.env.key()))
                {
                    self.uploader.retain_snapshot(context.env.now(), replaced);
                }
            }
            Committed(Err(error)) => {
                context
                    .storage
                    .download_backoff_mut()
                    .record_write_failure(context.env.now(), &error);
                self.catalog.postpone_snapshots(&mut context.env, &error);
            }
            EncodedRows(result, job) => {
                self.uploader
                    .finish_encoding(&mut self.catalog, result, job)
            }
            DecodedRows(result, job) => {
                self.downloader
                    .finish_decoding(context, &mut self.catalog, result, job)
            }
            Outcomes(output) => self.outcome_repair.finish_job(&mut context.env, output),
            Step(StepJobOutput::Recorded(result)) => self.recorder.finish_job(result),
            Step(StepJobOutput::Encoded(key, result)) => {
                if let Err(error) = self.encodings.finish_job(&mut context.env, key, result) {
                    tracing::warn!(
                        "cannot encode a step, so its differences are discarded: {error}"
                    );
                    self.recorder.discard_differences();
                }
            }
            Step(StepJobOutput::Decoded(serial, result)) => {
                (self.step_receiver).finish_decoding(&mut context.env, serial, result)
            }
            Migration(result) => {
                self.migration
                    .finish_job(context, &self.catalog, &mut self.candidates, result)
            }
        }
    }

    fn compute_demand(&self, storage: &ChainStorage, peers: &Peers) -> Demand {
        let view = self.view.get_status();
        let stored_length = storage.chain().confirmed_length() + storage.graph().counts().held;
        Demand {
            is_merging: stored_length >= view.applied_length + building::MIN_MERGING_ENTRY_COUNT,
            has_fast_forward_target: self
                .downloader
                .get_fast_forward_target(storage, &self.catalog)
                .is_some(),
            has_pending_step: self.step_receiver.iter_active().next().is_some(),
            is_offline: !outcomes::has_hub_route(storage, peers),
            needs_base: self.downloader.needs_base(storage, peers, &self.candidates),
            has_unstored_request: self
                .uploader
                .uploads()
                .has_unstored_request(self.catalog.stored_chunks()),
            backlog_count: peers.get_fleet_backlog(),
            is_awaited: self.uploader.uploads().is_snapshot_awaited(),
            is_view_incomplete: view.needs_snapshot,
        }
    }

    fn remove_unused_chunks(
        &mut self,
        Context { storage, env, .. }: &mut Context,
    ) -> Result<(), StoreError> {
        let read = self
            .installation
            .running_snapshot()
            .into_iter()
            .chain(
                self.bundle_views
                    .get_import_target(storage.checkpoint_count()),
            )
            .chain(self.uploader.iter_retained());
        let needed = read
            .map(|snapshot| &snapshot.manifest)
            .chain(self.certification.iter_manifests());
        let upcoming = [
            self.candidates.copy_target(),
            self.downloader.stored_target(),
        ];
        self.pruning
            .remove_chunks(&mut self.catalog, env, needed.collect(), upcoming)
    }
}

/// Which checkpoints the view can expect.
fn get_replication_state(
    storage: &ChainStorage,
    peers: &Peers,
    awaits_snapshot: bool,
    is_quorum_expected: bool,
) -> kumo_view::ReplicationState {
    use kumo_view::ReplicationState::{CatchingUp, Confirming, NoQuorum};
    let count = storage.checkpoint_count();
    let is_behind = || {
        peers
            .iter()
            .any(|(_, peer)| peer.checkpoint_count() > count)
    };
    match peers.local_status().quorum_distance {
        _ if awaits_snapshot => CatchingUp,
        None if is_quorum_expected => Confirming,
        None => NoQuorum,
        Some(_) if is_behind() => CatchingUp,
        Some(_) => Confirming,
    }
}

fn get_count(snapshot: &SharedSnapshot) -> u64 {
    snapshot.manifest.checkpoint_count
}
