//! Computes the view of each target in the background.
//!
//! A round works towards one target: it applies the new checkpoints, reorders the overlay, applies the
//! rest of the tail, adds the local writes made meanwhile, and publishes. Targets that arrive during a
//! round are coalesced into the next one, and a target with many checkpoints takes several rounds.

mod confirm;
mod hidden_backlogs;
mod maintenance;
mod memory_limit;
mod read_ahead;
mod scheduler;
mod tail;
mod target;
mod transition;

use std::{sync::Arc, time::Duration};

use kumo_order::{OrderTracker, TailSnapshot};
use kumo_store::view_store::ViewStoreError;

pub use self::{hidden_backlogs::BacklogFilter, read_ahead::LoadJob, scheduler::ReplicationState};
use self::{
    hidden_backlogs::HiddenBacklogs, maintenance::Maintenance, read_ahead::ReadAhead,
    scheduler::ViewScheduler,
};
use crate::{
    Application, CheckpointSource, StoreJob, ViewConfig, ViewError, ViewHandle, ViewStatus,
    ViewStores,
    confirmed::ConfirmedView,
    execution::ExecutionWork,
    handle::{Command, Shared},
    overlay::Overlay,
    receipt_index,
    rows::Layer,
    snapshot,
};

/// The wait after a failure, or while the history lacks what the view needs.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The typical memory of an entry's rows and slots, while it is executed without an undo record.
const UNRECORDED_ENTRY_BYTES: usize = 128;

/// Creates a view over `stores`. It reads nothing until the worker's first step.
pub fn open_view(
    config: ViewConfig,
    application: Arc<dyn Application>,
    stores: ViewStores,
    history: impl CheckpointSource,
) -> (ViewHandle, ViewWorker) {
    let shared = Arc::new(Shared::new(application.clone(), Box::new(history)));
    let worker = ViewWorker {
        config,
        shared: shared.clone(),
        confirmed: ConfirmedView::new(application.clone(), stores.confirmed, shared.traces.clone()),
        overlay: Overlay::new(application, stores.overlay, stores.file_system),
        needs_reload: true,
        legacy_rules_version: None,
        store_generation: 0,
        sync_number: 0,
        tracker: None,
        is_order_outdated: false,
        max_unrecorded_count: (config.overlay_bytes / UNRECORDED_ENTRY_BYTES) as u64,
        round: None,
        merge_work: ExecutionWork::default(),
        hidden_backlogs: HiddenBacklogs::default(),
        retry_deadline: None,
        scheduler: ViewScheduler::new(),
        maintenance: Maintenance::default(),
        job_runner: None,
        read_ahead: ReadAhead::default(),
        status: ViewStatus::default(),
    };
    (ViewHandle { shared }, worker)
}

/// What a [`ViewWorker`] needs after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Another step.
    Busy,
    /// A step after the next target or command, and at the deadline.
    Idle {
        /// On the clock of [`ViewWorker::step`].
        deadline: Option<Duration>,
    },
}

/// The work towards one target.
struct Round {
    target: TailSnapshot,
    /// How many of the published view's local writes `target` includes.
    local_write_count: usize,
    phase: Phase,
}

impl Round {
    fn new(target: TailSnapshot, local_write_count: usize) -> Self {
        Self {
            target,
            local_write_count,
            phase: Phase::Confirm,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Applying checkpoints.
    Confirm,
    /// The overlay is a prefix of the order, and a deep reorder waits until this time.
    Deferred(Duration),
    /// Applying the rest of the order.
    Apply,
}

/// Owns the mutable state of a view. It has no thread and no clock: a caller runs its steps.
pub struct ViewWorker {
    config: ViewConfig,
    shared: Arc<Shared>,
    confirmed: ConfirmedView,
    overlay: Overlay,
    /// Whether `confirmed` and `overlay` must return to the state of the store.
    needs_reload: bool,
    /// The rules version for which `confirmed` has had its legacy rows set since the last reload.
    legacy_rules_version: Option<u32>,
    store_generation: u64,
    /// The sync that makes every target taken so far durable.
    sync_number: u64,
    /// The overlay is a prefix of this order, apart from what has been confirmed since.
    tracker: Option<OrderTracker>,
    /// Whether `tracker` lacks the target of the deferred round.
    is_order_outdated: bool,
    /// A tail of this many entries may exceed the overlay's budget even without undo records.
    max_unrecorded_count: u64,
    round: Option<Round>,
    /// The work on unconfirmed entries since the last publication of a whole target.
    merge_work: ExecutionWork,
    hidden_backlogs: HiddenBacklogs,
    retry_deadline: Option<Duration>,
    scheduler: ViewScheduler,
    maintenance: Maintenance,
    job_runner: Option<Box<dyn Fn(StoreJob) + Send>>,
    read_ahead: ReadAhead,
    status: ViewStatus,
}

impl ViewWorker {
    /// Does a bounded amount of work. `now` is the time since any fixed origin.
    ///
    /// Failures are retried, and reported in [`ViewStatus::last_error`].
    pub fn step(&mut self, now: Duration) -> Step {
        self.scheduler.record_step(now);
        let needed_snapshot = self.status.needs_snapshot;
        let replaced_views = std::mem::take(&mut self.shared.inbox.lock().replaced_views);
        drop(replaced_views);
        let step = self.try_step(now).unwrap_or_else(|error| {
            self.handle_error(&error);
            self.retry_later(now)
        });
        self.share_status();
        if self.status.needs_snapshot && !needed_snapshot {
            self.shared.notify_listener();
        }
        step
    }

    fn try_step(&mut self, now: Duration) -> Result<Step, ViewError> {
        if self.needs_reload {
            self.read_ahead.clear();
            self.confirmed.reload()?;
            self.restart_recording();
            self.overlay.reset(&self.confirmed);
            self.maintenance.record_reload();
            (self.needs_reload, self.legacy_rules_version) = (false, None);
        }
        let command = self.shared.inbox.lock().commands.pop_front();
        if let Some(command) = command {
            self.retry_deadline = None;
            self.run_command(command, now)?;
            return Ok(Step::Busy);
        }
        self.advance_jobs(now)?;
        if let Some(deadline) = self.poll_quorum_wait(now) {
            return Ok(Step::Idle {
                deadline: Some(deadline),
            });
        }
        match self.retry_deadline {
            Some(deadline) if now < deadline && self.status.last_error.is_some() => {
                return Ok(Step::Idle {
                    deadline: Some(deadline),
                });
            }
            Some(_) => self.take_target(),
            None if self.needs_target(now) => self.take_target(),
            None => {}
        }
        self.retry_deadline = None;
        match self.round.as_ref().map(|round| round.phase) {
            None => self.run_maintenance(now, None),
            Some(_) if self.is_at_memory_limit() => self.wait_for_disk_space(now),
            Some(Phase::Confirm) => self.advance_confirmed(now),
            Some(Phase::Deferred(_)) => self.check_deferral(now),
            Some(Phase::Apply) => self.advance_tail(now),
        }
    }

    /// Makes the current round, or one for the published entries, start from the confirmed view.
    fn restart_round(&mut self) {
        if let Some(round) = &mut self.round {
            round.phase = Phase::Confirm;
        } else if let Some(published) = self.shared.get_published() {
            self.round = Some(Round::new(
                published.tail.clone(),
                published.local_writes.len(),
            ));
        }
    }

    fn run_command(&mut self, command: Command, now: Duration) -> Result<(), ViewError> {
        match command {
            Command::StageSnapshot(part) => return self.stage_snapshot_part(part, now),
            Command::InstallSnapshot(import) => {
                let is_legacy = self
                    .shared
                    .may_have_legacy_rows(import.point.checkpoint_count);
                let result = snapshot::replace_rows(
                    &mut self.confirmed,
                    &import.point,
                    import.read_rows,
                    import.keeps_outcomes || is_legacy,
                );
                if result.is_ok() {
                    self.record_installation(import.point.checkpoint_count);
                }
                (import.handle_result)(result);
                self.shared.notify_listener();
            }
            Command::InstallStep(import) => {
                let result =
                    self.install_step(import.start_counts, &import.point, import.read_changes, now);
                (import.handle_result)(result);
                self.shared.notify_listener();
            }
            Command::Capture(handle_capture) => {
                handle_capture(self.confirmed.capture_rows());
                self.shared.notify_listener();
                return Ok(());
            }
            Command::ImportOutcomes(first, outcomes) => {
                // Outcomes past the confirmed end are saved with the snapshot that confirms them.
                let confirmed_length = self.confirmed.point().digest.length;
                let is_confirmed = outcomes
                    .first()
                    .is_some_and(|first| first.position < confirmed_length);
                let mut layer = Layer::default();
                receipt_index::push_rows(&mut layer, first, outcomes.into_iter());
                match is_confirmed {
                    true => self.maintenance.imported_outcomes.push(layer),
                    false => self.confirmed.push_local_rows(layer),
                }
            }
            Command::PruneOutcomes(position, kept_writer) => {
                let Some(published) = self.shared.get_published() else {
                    return Ok(());
                };
                let logs = published.chain().logs();
                let is_kept = |log: &_| {
                    logs.get(log)
                        .is_some_and(|state| state.header.writer == kept_writer)
                };
                // The imported outcomes of later entries have logs that this chain lacks.
                let position = position.min(published.chain().confirmed_length());
                let layer =
                    receipt_index::prune_rows(&self.confirmed.build_stack(), position, is_kept)?;
                self.confirmed.push_local_rows(layer);
                self.store_generation += 1;
            }
            Command::Rebuild(generation) if generation == self.store_generation => {
                self.discard_corrupt_data()?
            }
            Command::Rebuild(_) => return Ok(()),
            Command::SetRevocation(revocation) => {
                self.overlay.set_revocation(revocation, &self.confirmed);
                self.tracker = None;
            }
            Command::ReplayHistory => {
                self.store_generation += 1;
                self.clear_confirmed_view()?;
            }
        }
        self.restart_round();
        Ok(())
    }

    /// Records that the store has the rows of a snapshot or a step at `checkpoint_count`.
    fn record_installation(&mut self, checkpoint_count: u64) {
        self.maintenance.installed_count = checkpoint_count;
        self.status.flushed_checkpoint_count = checkpoint_count;
        (self.status.needs_snapshot, self.status.needs_legacy_rows) = (false, false);
        self.overlay.expect_other_order();
        self.store_generation += 1;
        self.needs_reload = true;
        self.share_status();
    }

    fn retry_later(&mut self, now: Duration) -> Step {
        self.retry_deadline = Some(now + RETRY_INTERVAL);
        Step::Idle {
            deadline: self.retry_deadline,
        }
    }

    fn handle_error(&mut self, error: &ViewError) {
        let message = error.to_string();
        if self.status.last_error.as_ref() != Some(&message) {
            tracing::warn!(%error, "the view cannot advance, and will retry");
        }
        self.status.last_error = Some(message);
        let is_corrupt = matches!(error, ViewError::Store(ViewStoreError::Corrupt(_)));
        if is_corrupt && let Err(error) = self.discard_corrupt_data() {
            tracing::warn!(%error, "cannot clear the corrupt view store");
        }
        self.overlay.reset(&self.confirmed);
        self.tracker = None;
        self.restart_round();
    }

    /// Discards the spilled overlay, which is cheaper to recompute, or else the confirmed view. If the damage
    /// was not in the overlay, a later read finds it again.
    fn discard_corrupt_data(&mut self) -> Result<(), ViewError> {
        self.store_generation += 1;
        if self.overlay.is_spilled() && !self.maintenance.has_discarded_overlay {
            self.maintenance.has_discarded_overlay = true;
            self.overlay.reset(&self.confirmed);
            return Ok(());
        }
        self.clear_confirmed_view()
    }

    fn clear_confirmed_view(&mut self) -> Result<(), ViewError> {
        self.needs_reload = true;
        self.maintenance = Maintenance::default();
        Ok(self.confirmed.store_mut().clear()?)
    }

    fn share_status(&mut self) {
        self.status.applied_checkpoint_count = self.confirmed.point().checkpoint_count;
        self.status.applied_length = self.confirmed.point().digest.length;
        if !self.needs_reload {
            self.status.flushed_checkpoint_count = self.confirmed.flushed_checkpoint_count();
        }
        self.status.overlay_bytes = self.overlay.memory_bytes();
        self.status.is_overlay_full =
            self.status.overlay_bytes > self.config.unspilled_bytes || self.is_at_memory_limit();
        self.status.is_spilled = self.overlay.has_written_segment();
        self.status.is_reorder_deferred =
            (self.round.as_ref()).is_some_and(|round| matches!(round.phase, Phase::Deferred(_)));
        let mut shared = self.shared.status.lock();
        self.status.entries_evaluated = shared.entries_evaluated;
        shared.clone_from(&self.status);
    }
}
