//! Moving the view, and then the chain, to the committed snapshot or to the end of a step.
//!
//! The old view cannot follow a chain that has fast-forwarded. In this order, it keeps serving reads and writes
//! for as long as the installation fails. The new view cannot be served over the old chain, so the disk space for
//! the chain state is allocated first.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use kumo_chain::ChainState;
use kumo_log::codec;
use kumo_store::StoreError;
use kumo_sync::{fetch::Backoff, snapshot::SharedSnapshot};
use kumo_view::{SnapshotImport, SnapshotPart, StepImport, ViewError, ViewHandle};

use super::get_count;

use crate::{
    context::{Context, environment::Environment, storage::ChainStorage},
    replication::{forks::record_skipped_branches, retired_logs::complete_snapshot_chain},
    snapshots::{
        candidates::Candidates,
        catalog::Catalog,
        download::Downloader,
        steps::{receiver::StepReceiver, store::PendingStep},
    },
};

/// The delay after a failed installation. Each attempt may fill the disk for a moment.
const RETRY_DELAY: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(16));
/// How often the view's progress is checked while a fast-forward waits for it.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a step waits until the peers of the site have been sent the checkpoints before it, which this node then lacks.
const MAX_SITE_DELAY: Duration = Duration::from_secs(3);
/// The directory of the installed rows, for error messages.
pub(super) const VIEW_PATH: &str = "view";

/// The view's worker sets it, and then notifies its listener.
type SharedResult<T = ()> = Arc<OnceLock<Result<T, ViewError>>>;

pub(crate) struct Installation {
    view: ViewHandle,
    /// The snapshot that the view's worker is reading, and the result once there is one.
    running: Option<(SharedSnapshot, SharedResult)>,
    /// The same for a step, by the checkpoint count of its end. The result is whether the view has applied it.
    running_step: Option<(u64, SharedResult<bool>)>,
    /// When the first step was complete, and before when it is not tried again.
    step_times: Option<(Duration, Duration)>,
    /// The chain state of the fast-forward that is in progress.
    next_chain: Option<ChainState>,
    /// Whether `next_chain` lacks the states of retired logs that this node has entries of.
    awaits_logs: bool,
    /// The storage sequence of the records of skipped branches, which must be durable before a fast-forward.
    branch_sequence: u64,
    /// The checkpoints that were stored when this process started.
    startup_count: u64,
    /// The checkpoint count of the last snapshot that this process installed.
    installed_count: u64,
    failure: Option<Failure>,
    /// The snapshot whose rows the view is staging, and the number of chunks that it was given.
    staged: Option<(SharedSnapshot, usize)>,
    /// The checkpoint count of the last one. None is staged twice, or each retry would fill a small disk.
    last_staged_count: u64,
    fast_forward_count: u64,
}

/// The consecutive failures of the installation.
struct Failure {
    cause: String,
    retry_count: u32,
    retry_at: Duration,
}

impl Installation {
    pub fn new(view: ViewHandle, startup_count: u64) -> Self {
        Self {
            view,
            running: None,
            running_step: None,
            step_times: None,
            next_chain: None,
            awaits_logs: false,
            branch_sequence: 0,
            startup_count,
            installed_count: 0,
            failure: None,
            staged: None,
            last_staged_count: 0,
            fast_forward_count: 0,
        }
    }

    pub fn running_snapshot(&self) -> Option<&SharedSnapshot> {
        self.running.as_ref().map(|(snapshot, _)| snapshot)
    }

    pub fn next_chain(&self) -> Option<&ChainState> {
        self.next_chain.as_ref()
    }

    pub fn is_view_behind(&self) -> bool {
        self.next_chain.is_some()
    }

    /// Describes why the view cannot advance, or cannot be stored.
    pub fn describe_problem(&self) -> Option<String> {
        let status = self.view.get_status();
        if let Some(Failure { cause, .. }) = &self.failure {
            Some(format!(
                "{cause}; the view does not advance until a snapshot or a step is installed, which is retried"
            ))
        } else if let Some(cause) = status.last_error {
            Some(format!("the view cannot advance, and is retried: {cause}"))
        } else {
            let cause = status.write_error?;
            Some(format!(
                "{cause}; changes of the view stay in memory until they can be stored"
            ))
        }
    }

    pub fn fast_forward_count(&self) -> u64 {
        self.fast_forward_count
    }

    /// Gives the view the chunks of the fast-forward target in key order, as far as they are stored.
    fn stage_stored_chunks(
        &mut self,
        storage: &ChainStorage,
        catalog: &Catalog,
        downloader: &Downloader,
    ) {
        let target = downloader.get_fast_forward_target(storage, catalog);
        match target {
            _ if self.is_view_behind() => {}
            Some(target) if get_count(&target) != self.last_staged_count => {
                self.last_staged_count = get_count(&target);
                self.staged = Some((target, 0));
            }
            None if !downloader.is_unfinished() && self.staged.is_some() => {
                self.staged = None;
                self.view.stage_snapshot(None);
            }
            _ => {}
        }
        while let Some((snapshot, index)) = &mut self.staged
            && let Some(&hash) = snapshot.manifest.row_chunks.get(*index)
            && catalog.stored_chunks().contains(&hash)
        {
            let store = catalog.store().clone();
            self.view.stage_snapshot(Some(SnapshotPart {
                checkpoint_count: get_count(snapshot),
                is_first: *index == 0,
                is_last: *index + 1 == snapshot.manifest.row_chunks.len(),
                read_rows: Box::new(move |sink| {
                    store.read_chunk(&hash)?.visit_rows(sink)?;
                    store.check_reserve(VIEW_PATH, 0)?;
                    Ok(store.sync_chunk(&hash)?)
                }),
            }));
            *index += 1;
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        mut delay_installation: impl FnMut(&mut Context, &ChainState) -> bool,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
        downloader: &Downloader,
        (receiver, site_count): (&mut StepReceiver, Option<u64>),
    ) {
        let step_count = (receiver.store().pending().front()).map_or(0, |step| step.id().end_count);
        // The view may get its next target only after the chain has passed a step.
        let step_count = step_count.max(catalog.step_count());
        self.view
            .set_snapshot_count(catalog.get_intact_count().max(step_count));
        if !self.finish_installation(catalog, candidates, &mut context.env)
            || !self.finish_step(receiver, &mut context.env)
        {
            return;
        }
        self.stage_stored_chunks(&context.storage, catalog, downloader);
        let has_snapshot = catalog.get_intact_count() > context.storage.checkpoint_count();
        let step = (receiver.store().pending().front())
            .filter(|step| !has_snapshot && step.is_complete() && step.chain.is_some());
        if let Err(error) = self.fast_forward_chain(
            &mut context.storage,
            (catalog, candidates),
            step,
            &mut context.env,
        ) {
            return postpone_fast_forward(&mut context.storage, catalog, &mut context.env, &error);
        }
        if let Some(step) = step.filter(|_| self.is_view_behind()) {
            if self.is_step_due(context, step, site_count)
                && let Some(chain) = &self.next_chain
                && !delay_installation(context, chain)
            {
                match context.storage.prepare_chain_state(chain) {
                    Ok(()) => self.start_step(&context.storage, catalog, candidates, step),
                    Err(error) => postpone_fast_forward(
                        &mut context.storage,
                        catalog,
                        &mut context.env,
                        &error,
                    ),
                }
            }
            return self.protect_step(receiver);
        }
        self.step_times = None;
        let Some(snapshot) = catalog.get_intact().cloned() else {
            self.failure = None;
            return;
        };
        let can_repair = candidates
            .get_repair_count()
            .is_some_and(|count| count <= get_count(&snapshot));
        let is_needed =
            can_repair || self.is_view_behind() || self.view.get_status().needs_snapshot;
        self.failure.take_if(|_| !is_needed);
        if is_needed
            && !(self.awaits_logs && self.is_view_behind())
            && (self.failure.as_ref()).is_none_or(|failure| context.env.is_due(failure.retry_at))
            && !self.is_waiting_for_replay(&context.storage, &mut context.env)
            && get_count(&snapshot) >= context.storage.history().get_first_index()
            && !(self.next_chain.as_ref())
                .is_some_and(|chain| self.is_view_usable() && delay_installation(context, chain))
        {
            if let Some(chain) = &self.next_chain
                && let Err(error) = context.storage.prepare_chain_state(chain)
            {
                return postpone_fast_forward(
                    &mut context.storage,
                    catalog,
                    &mut context.env,
                    &error,
                );
            }
            self.start_installation(catalog, candidates, &mut context.env, snapshot);
        }
    }

    /// Has `receiver` keep its first step if the view has that or is applying it, since the chain must follow.
    pub fn protect_step(&self, receiver: &mut StepReceiver) {
        let end_count = (receiver.store().pending().front()).map(|step| step.id().end_count);
        let running_count = self.running_step.as_ref().map(|(count, _)| *count);
        receiver.set_protected_count(
            end_count.filter(|count| running_count == Some(*count) || self.is_view_at(*count)),
        );
    }

    /// Whether the view can apply the complete `step` now. The site's peers reach at least `site_count`.
    fn is_step_due(
        &mut self,
        context: &mut Context,
        step: &PendingStep,
        site_count: Option<u64>,
    ) -> bool {
        let (storage, env, id) = (&context.storage, &mut context.env, step.id());
        let (completed_at, retry_at) = *self.step_times.get_or_insert((env.now(), Duration::ZERO));
        let view_count =
            (self.view.get_status().applied_checkpoint_count).max(self.installed_count);
        let is_due = !self.awaits_logs
            && id.applies_to(view_count)
            && env.is_due(retry_at)
            && storage.history().durable_checkpoint_count() >= view_count
            && !self.is_waiting_for_replay(storage, env)
            && (site_count.is_none_or(|count| count >= storage.checkpoint_count())
                || env.is_due(completed_at + MAX_SITE_DELAY));
        if !is_due {
            env.wake_at(env.now() + POLL_INTERVAL);
        }
        is_due
    }

    fn start_step(
        &mut self,
        storage: &ChainStorage,
        catalog: &Catalog,
        candidates: &Candidates,
        step: &PendingStep,
    ) {
        let result = Arc::new(OnceLock::new());
        self.running_step = Some((step.id().end_count, result.clone()));
        self.view.install_step(StepImport {
            start_counts: step.id().start_counts(),
            point: step.point,
            read_changes: step
                .create_change_source(storage.chain().clone(), catalog.store().reserved_bytes()),
            handle_result: Box::new(move |outcome| drop(result.set(outcome))),
        });
        candidates.capture_view(&self.view, step.id().end_count);
    }

    /// Takes the result of the running step. Returns whether another installation may start.
    fn finish_step(&mut self, receiver: &mut StepReceiver, env: &mut Environment) -> bool {
        let Some((end_count, result)) = self.running_step.clone() else {
            return true;
        };
        match result.get() {
            None => return false,
            Some(Ok(true)) => {
                (self.installed_count, self.failure) = (end_count, None);
                receiver.record_installation();
            }
            Some(Ok(false)) => self.step_times = Some((Duration::ZERO, env.now() + POLL_INTERVAL)),
            // The step is kept: checkpoints or a snapshot would need more space, and another download.
            Some(Err(error)) if error.is_disk_full() => {
                tracing::warn!("cannot install a step, which will be retried: {error}");
                self.step_times = Some((Duration::ZERO, self.record_failure(env, error)));
            }
            Some(Err(error)) => {
                receiver.set_protected_count(None);
                receiver.record_failure(env, error);
            }
        }
        self.running_step = None;
        true
    }

    /// Begins a fast-forward if the committed snapshot or else `step` is ahead of the chain, and finishes it once the view is there.
    fn fast_forward_chain(
        &mut self,
        storage: &mut ChainStorage,
        (catalog, candidates): (&mut Catalog, &Candidates),
        step: Option<&PendingStep>,
        env: &mut Environment,
    ) -> Result<(), StoreError> {
        if let Some(chain) = &self.next_chain
            && chain.checkpoint_count() > storage.checkpoint_count()
            && !self.awaits_logs
            && self.is_view_at(chain.checkpoint_count())
            && storage.durable_sequence() >= self.branch_sequence
        {
            // The node may have written while its view was installing the snapshot.
            record_skipped_branches(storage, &self.view, env, chain)?;
            let is_step = chain.checkpoint_count() != catalog.get_intact_count();
            if is_step {
                catalog.record_step(chain.checkpoint_count(), env.now());
                env.wake_now();
                // An earlier process has applied the step to the view.
                if self.installed_count != chain.checkpoint_count() {
                    candidates.capture_view(&self.view, chain.checkpoint_count());
                }
            }
            storage.install_chain(env, chain.clone())?;
            let target = if is_step {
                "the end of a step"
            } else {
                "a snapshot"
            };
            tracing::info!(
                confirmed_length = chain.confirmed_length(),
                "fast-forwarded to {target}"
            );
            self.fast_forward_count += 1;
        }
        let target = catalog.get_intact();
        let target = target.filter(|target| get_count(target) > storage.checkpoint_count());
        let step_chain = (step.and_then(|step| step.chain.as_ref()))
            .filter(|chain| chain.checkpoint_count() > storage.checkpoint_count());
        let target_count = (target.map(get_count)).or(step_chain.map(ChainState::checkpoint_count));
        (self.next_chain).take_if(|chain| Some(chain.checkpoint_count()) != target_count);
        if self.next_chain.is_none()
            && let Some(chain) = match target {
                Some(target) => Some(catalog.store().read_chain_state(&target.manifest)?),
                None => step_chain.cloned(),
            }
        {
            storage.check_fast_forward(&chain)?;
            (self.next_chain, self.awaits_logs) = (Some(chain), true);
        }
        if let Some(chain) = self.next_chain.as_mut().filter(|_| self.awaits_logs)
            && complete_snapshot_chain(storage, env, chain)?
        {
            if record_skipped_branches(storage, &self.view, env, chain)? {
                self.branch_sequence = storage.sequence();
            }
            self.awaits_logs = false;
        }
        Ok(())
    }

    fn is_view_usable(&self) -> bool {
        let status = self.view.get_status();
        !status.needs_snapshot && status.last_error.is_none()
    }

    fn is_view_at(&self, checkpoint_count: u64) -> bool {
        let applied_count = self.view.get_status().applied_checkpoint_count;
        [self.installed_count, applied_count].contains(&checkpoint_count)
    }

    /// Whether a fast-forward waits for the view to apply the checkpoints of an earlier process, which may have shown
    /// their outcomes. The installation must keep those. It skips later checkpoints, however many are stored.
    fn is_waiting_for_replay(&self, storage: &ChainStorage, env: &mut Environment) -> bool {
        let Some(chain) = &self.next_chain else {
            return false;
        };
        let status = self.view.get_status();
        let is_replaying = status.applied_checkpoint_count
            < self.startup_count.min(storage.checkpoint_count())
            && self.is_view_usable()
            && status.unsupported_rules_version.is_none();
        // A view that already has the snapshot needs no second installation.
        let is_waiting = is_replaying || self.is_view_at(chain.checkpoint_count());
        if is_waiting {
            env.wake_at(env.now() + POLL_INTERVAL);
        }
        is_waiting
    }

    fn start_installation(
        &mut self,
        catalog: &mut Catalog,
        candidates: &Candidates,
        env: &mut Environment,
        snapshot: SharedSnapshot,
    ) {
        let point = match codec::decode("view metadata", &snapshot.manifest.view_metadata) {
            Ok(point) => point,
            Err(error) => return catalog.postpone_snapshots(env, &error),
        };
        let result = Arc::new(OnceLock::new());
        self.running = Some((snapshot.clone(), result.clone()));
        let mut store = catalog.store().clone();
        if !self.is_view_usable() {
            // Local writes need a view first.
            store.set_reserved_bytes(0);
        }
        self.view.install_snapshot(SnapshotImport {
            point,
            read_rows: Box::new(move |sink| {
                let mut hashes = snapshot.manifest.row_chunks.iter();
                hashes.try_for_each(|hash| {
                    store.read_chunk(hash)?.visit_rows(&mut *sink)?;
                    Ok(store.check_reserve(VIEW_PATH, 0)?)
                })
            }),
            keeps_outcomes: !candidates.has_doubtful_outcomes(),
            handle_result: Box::new(move |outcome| drop(result.set(outcome))),
        });
    }

    /// Returns the time of the next attempt.
    fn record_failure(&mut self, env: &Environment, error: &ViewError) -> Duration {
        let retry_count = self.failure.as_ref().map_or(0, |last| last.retry_count + 1);
        let retry_at = env.now() + RETRY_DELAY.compute_delay(retry_count);
        self.failure = Some(Failure {
            cause: error.describe_cause(),
            retry_count,
            retry_at,
        });
        retry_at
    }

    /// Takes the result of the running installation. Returns whether another one may start.
    fn finish_installation(
        &mut self,
        catalog: &mut Catalog,
        candidates: &mut Candidates,
        env: &mut Environment,
    ) -> bool {
        let Some((snapshot, result)) = self.running.clone() else {
            return true;
        };
        let Some(result) = result.get() else {
            return false;
        };
        self.running = None;
        if let Err(error) = result {
            self.record_failure(env, error);
            catalog.postpone_snapshots(env, error);
            return false;
        }
        tracing::info!(
            row_count = snapshot.manifest.row_count,
            "installed a snapshot in the view"
        );
        (self.installed_count, self.failure) = (get_count(&snapshot), None);
        candidates.record_installation(get_count(&snapshot));

        true
    }
}

fn postpone_fast_forward(
    storage: &mut ChainStorage,
    catalog: &mut Catalog,
    env: &mut Environment,
    error: &StoreError,
) {
    (storage.download_backoff_mut()).record_write_failure(env.now(), error);
    catalog.postpone_snapshots(env, error);
}
