//! When and how a node turns a candidate into chunks.

use std::time::Duration;

use kumo_chain::{ChainState, Manifest};
use kumo_log::{Hash, codec};
use kumo_store::{
    HistoryReader,
    snapshot::{SnapshotStore, split_chain_state},
};
use kumo_sync::snapshot::SharedSnapshot;
use kumo_view::{ConfirmedPoint, RowChunkBuilder, ViewError};

use super::{get_count, pruning::is_pruning_blocked};

use crate::{
    SnapshotConfig,
    context::{environment::Environment, storage::ChainStorage},
    snapshots::{
        SnapshotJobOutput,
        candidates::{Candidate, Candidates},
        catalog::Catalog,
        certification::Certification,
    },
};

/// After a build, a confirmer starts none of a minor candidate for this long per scanned row, which is
/// about 15 times what a row costs. The measured time would grow with the machine's load, and differ
/// between hubs.
const MINOR_BUILD_PAUSE_PER_ROW: Duration = Duration::from_micros(3);
/// A few changes rewrite every chunk. A device therefore stores only this many snapshots per
/// [view interval](Candidates::get_view_interval), so that it writes a constant number of bytes per entry.
const COPIES_PER_VIEW_INTERVAL: u64 = 4;
/// For this long, a confirmer builds no major candidate that the announced backlog will replace, unless a subscriber
/// of its own awaits it. It is less than the time for which a subscriber waits for the end of a backlog, so that one which stops waiting finds a snapshot.
const MAX_MAJOR_BUILD_DEFERRAL: Duration = Duration::from_secs(45);

/// The limit of the delay that [`SnapshotConfig::step_copy_delay_per_row`] gives.
const MAX_STEP_COPY_DELAY: Duration = Duration::from_secs(10);

/// The delay of that copy while the device is merging. Both would share one slow processor.
const MERGING_STEP_COPY_DELAY: Duration = Duration::from_secs(60);
/// A device is merging while its confirmed view lacks this many of the entries that it stores.
pub(super) const MIN_MERGING_ENTRY_COUNT: u64 = 1024;

/// A build in progress. Each job stores one chunk, so that peers get it at once, and other jobs their turn.
pub(crate) struct Build {
    point: ConfirmedPoint,
    rows: RowChunkBuilder,
    started_at: Duration,
    /// The snapshot of which this is a copy, if it is certified.
    certified: Option<SharedSnapshot>,
}

/// The result of one job of a build.
pub(crate) struct BuildStep {
    build: Build,
    /// The number of row chunks before the job.
    previous_chunk_count: usize,
    result: Result<Option<BuiltSnapshot>, ViewError>,
}

/// A snapshot whose chunks this node has computed and stored.
pub(crate) struct BuiltSnapshot {
    pub manifest: Manifest,
    pub hash: Hash,
    pub chain: ChainState,
    pub byte_count: u64,
}

/// What waits for the chunks of a snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// A snapshot that is ahead of the chain is being downloaded or committed.
    pub has_fast_forward_target: bool,
    /// A step is being downloaded or installed.
    pub has_pending_step: bool,
    /// See [`MIN_MERGING_ENTRY_COUNT`].
    pub is_merging: bool,
    /// The node has no route to a confirmer, so no further step comes.
    pub is_offline: bool,
    /// A download waits for the base of its row stream.
    pub needs_base: bool,
    /// A peer has requested a chunk that is not stored.
    pub has_unstored_request: bool,
    /// The view lacks history that only a snapshot replaces.
    pub is_view_incomplete: bool,
    /// The unconfirmed entries that this confirmer knows of.
    pub backlog_count: u64,
    /// A subscriber of this confirmer waits for the next snapshot.
    pub is_awaited: bool,
}

impl Demand {
    /// Starts a job on the chunk files. One that a peer or a download waits for is urgent.
    pub fn start_job(
        self,
        env: &mut Environment,
        work: impl FnOnce() -> SnapshotJobOutput + Send + 'static,
    ) {
        match self.is_awaited
            || self.has_unstored_request
            || self.has_fast_forward_target
            || self.needs_base
        {
            true => env.start_bulk_job(|| work().into()),
            false => env.start_job(|| work().into()),
        }
    }
}

pub(crate) struct Builder {
    config: SnapshotConfig,
    next_minor_build_at: Duration,
    /// Whether a backlog of a view interval or more was announced, whose last candidate has not been built.
    is_merging: bool,
    /// When major candidates were first deferred, and the checkpoint count of the newest snapshot at that time.
    deferral: Option<(Duration, u64)>,
}

impl Builder {
    pub fn new(config: SnapshotConfig) -> Self {
        Self {
            config,
            next_minor_build_at: Duration::ZERO,
            is_merging: false,
            deferral: None,
        }
    }

    pub fn advance(
        &mut self,
        storage: &ChainStorage,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
        env: &mut Environment,
        demand: Demand,
    ) {
        self.is_merging |=
            demand.backlog_count >= candidates.get_view_interval(catalog.row_count());
        if catalog.is_job_running() || candidates.needs_repair() {
            return;
        }
        let mut certified = candidates.copy_target().cloned();
        if let Some(target) = certified.take_if(|target| {
            catalog.has_chunks(target) && get_count(target) <= storage.checkpoint_count()
        }) {
            return catalog.commit_snapshot(storage, env, target);
        }
        let certified = certified.filter(|target| {
            self.poll_copy(storage, catalog, candidates, env, demand, &target.manifest)
        });
        let checkpoint_count = certified.as_ref().map(get_count).or_else(|| {
            self.select_uncertified_candidate(storage, catalog, candidates, env, demand)
        });
        if let Some(candidate) = checkpoint_count.and_then(|count| candidates.find(count)) {
            let build = Build {
                point: candidate.capture.point,
                rows: RowChunkBuilder::new(candidate.capture.clone()),
                started_at: env.now(),
                certified,
            };
            continue_build(storage, catalog, env, demand, build);
        }
    }

    /// Whether to build the certified `manifest` now. A device delays that, because a later candidate
    /// often replaces it. A capture keeps memory and files alive, so after the delay it is built or released.
    fn poll_copy(
        &self,
        storage: &ChainStorage,
        catalog: &Catalog,
        candidates: &mut Candidates,
        env: &mut Environment,
        demand: Demand,
        manifest: &Manifest,
    ) -> bool {
        let Some(candidate) = candidates.find(manifest.checkpoint_count) else {
            return false;
        };
        // A snapshot ends anywhere past a multiple of the interval, and that excess must not skip a copy.
        let committed_length = catalog.get_committed_length();
        let committed_length = committed_length - committed_length % self.config.interval.max(1);
        // A lagging view keeps an older `manifest` as its target, while its history grows with the newest one.
        let unpruned_length = (catalog.newest().map_or(manifest, |newest| &newest.manifest))
            .confirmed_length
            .saturating_sub(committed_length);
        let view_interval = candidates.get_view_interval(catalog.row_count());
        let idle_at =
            candidate.captured_at + self.config.device_delay.mul_f64(candidate.delay_factor);
        if demand.has_fast_forward_target {
            // The download replaces this copy.
            return demand.is_view_incomplete || storage.is_confirmer(&env.key());
        }
        if catalog.get_intact_count() < catalog.step_count() && !storage.is_confirmer(&env.key()) {
            let delay = (self.config.step_copy_delay_per_row)
                .mul_f64(manifest.row_count as f64)
                .min(MAX_STEP_COPY_DELAY)
                .min(self.config.device_delay)
                .mul_f64(candidate.delay_factor);
            let delay = match demand.is_merging {
                true => delay.max(MERGING_STEP_COPY_DELAY.min(self.config.device_delay)),
                false => delay,
            };
            return demand.has_unstored_request
                || (!demand.has_pending_step
                    && (demand.is_offline || env.is_due(catalog.stepped_at() + delay)));
        }
        let is_needed = storage.is_confirmer(&env.key())
            || demand.needs_base
            || unpruned_length >= 2 * view_interval
            || is_pruning_blocked(storage, catalog, self.config, manifest.checkpoint_count)
            || catalog.is_committed_damaged()
            || demand.is_view_incomplete
            || demand.has_unstored_request;
        if is_needed || !env.is_due(idle_at) {
            return is_needed;
        }
        let copy_interval = view_interval / COPIES_PER_VIEW_INTERVAL;
        let is_due = catalog.committed().is_none_or(|committed| {
            manifest.confirmed_length / copy_interval
                > committed.manifest.confirmed_length / copy_interval
        });
        if !is_due {
            env.drop_in_job(candidates.remove_candidate(candidate.capture.point));
        }
        is_due
    }

    /// The candidate that a confirmer builds next, in order to sign it. Camps wait for the last one of a merge, which is
    /// therefore built at once.
    fn select_uncertified_candidate(
        &mut self,
        storage: &ChainStorage,
        catalog: &Catalog,
        candidates: &Candidates,
        env: &mut Environment,
        demand: Demand,
    ) -> Option<u64> {
        let newest_count = catalog.get_newest_count();
        let mut unbuilt = candidates
            .list()
            .iter()
            .filter(|candidate| !candidate.is_built && candidate.checkpoint_count() > newest_count);
        // Nodes of release 0.4.0 sign and prune only at the candidates by count, so no other one replaces those.
        let last = (unbuilt.clone().rfind(|candidate| !candidate.is_size_based))
            .or(unbuilt.clone().next_back())
            .filter(|_| storage.is_confirmer(&env.key()))?;
        let last_count = last.checkpoint_count();
        let expected_length =
            (storage.chain().confirmed_length()).saturating_add(demand.backlog_count);
        let interval = self.config.interval.max(1);
        let is_final = expected_length / interval == last.confirmed_length() / interval;
        if is_final && std::mem::take(&mut self.is_merging) {
            return Some(last_count);
        }
        let major_interval = candidates.get_major_interval(catalog.row_count());
        self.deferral.take_if(|(_, count)| *count != newest_count);
        let major = unbuilt
            .rfind(|candidate| candidate.is_major)
            .filter(|major| {
                expected_length < major.confirmed_length() + major_interval
                    || !self.is_merging
                    || demand.is_awaited
                    || {
                        let (deferred_at, _) =
                            *self.deferral.get_or_insert((env.now(), newest_count));
                        env.is_due(deferred_at + MAX_MAJOR_BUILD_DEFERRAL)
                    }
            });
        let major_count = major.map(Candidate::checkpoint_count);
        let debounced_at = last.captured_at + self.config.debounce_delay;
        let build_at = debounced_at.max(self.next_minor_build_at);
        major_count.or(env.is_due(build_at).then_some(last_count))
    }

    /// Returns the build if it has further steps.
    pub fn finish_step(
        &mut self,
        storage: &ChainStorage,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
        certification: &mut Certification,
        env: &mut Environment,
        step: BuildStep,
    ) -> Option<Build> {
        let build = step.build;
        let built = match step.result {
            Ok(Some(built)) => built,
            Ok(None) => {
                catalog.add_chunks(&build.rows.built().hashes[step.previous_chunk_count..]);
                return Some(build);
            }
            Err(error) => {
                // The view or the history may be damaged, so the snapshot is downloaded if it is needed.
                candidates.remove_candidate(build.point);
                catalog.postpone_snapshots(env, &error);
                return None;
            }
        };
        let (now, checkpoint_count) = (env.now(), built.manifest.checkpoint_count);
        let scanned_row_count = build.rows.built().scanned_row_count;
        tracing::info!(
            confirmed_length = built.manifest.confirmed_length,
            row_count = built.manifest.row_count,
            scanned_row_count,
            duration = ?(now - build.started_at),
            "built a snapshot"
        );
        catalog.record_build(built.manifest.row_count);
        self.next_minor_build_at =
            now + MINOR_BUILD_PAUSE_PER_ROW.mul_f64(scanned_row_count as f64);
        candidates.mark_built(checkpoint_count);
        match build.certified {
            Some(certified) if certified.manifest == built.manifest => {
                catalog.commit_snapshot(storage, env, certified)
            }
            Some(_) => candidates.record_divergence(checkpoint_count),
            None => certification.sign_snapshot(storage, env, built),
        }
        None
    }
}

/// Starts the next job of `build`.
pub(crate) fn continue_build(
    storage: &ChainStorage,
    catalog: &mut Catalog,
    env: &mut Environment,
    demand: Demand,
    mut build: Build,
) {
    catalog.begin_job(build.certified.clone());
    let (store, history) = (catalog.store().clone(), storage.history().clone());
    demand.start_job(env, move || {
        SnapshotJobOutput::Built(Box::new(BuildStep {
            previous_chunk_count: build.rows.built().hashes.len(),
            result: build.run_step(&store, &history),
            build,
        }))
    });
}

impl Build {
    /// Stores one chunk of rows. After the last one, stores the chain state and returns the snapshot.
    fn run_step(
        &mut self,
        store: &SnapshotStore,
        history: &HistoryReader,
    ) -> Result<Option<BuiltSnapshot>, ViewError> {
        if !self.rows.build_next_chunk(store)? {
            return Ok(None);
        }
        let (rows, chain) = (
            self.rows.built(),
            history.read_chain_state(self.point.checkpoint_count)?,
        );
        let (mut state_chunks, mut byte_count) = (Vec::new(), rows.byte_count);
        for chunk in split_chain_state(&chain) {
            let (hash, length) = store.write_chunk(&chunk)?;
            state_chunks.push(hash);
            byte_count += length;
        }
        let manifest = Manifest {
            checkpoint_count: chain.checkpoint_count(),
            confirmed_length: chain.confirmed_length(),
            epoch: chain.confirmers().epoch,
            view_metadata: codec::encode(&self.point),
            row_count: rows.row_count,
            state_chunks,
            row_chunks: rows.hashes.clone(),
        };
        Ok(Some(BuiltSnapshot {
            hash: manifest.compute_hash(),
            manifest,
            chain,
            byte_count,
        }))
    }
}
