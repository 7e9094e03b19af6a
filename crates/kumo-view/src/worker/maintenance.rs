//! Flushing, compaction and the release of memory. See `journal/views/view-flush.md`.

use std::{ops::RangeInclusive, time::Duration};

use kumo_store::view_store::ViewStoreError;

use super::{Step, ViewWorker};
use crate::{
    ChangeSource, ConfirmedPoint, SnapshotPart, StoreJob, ViewError, rows::LayerList,
    snapshot::commit_step,
};

/// The view is idle once it has applied fewer than [`BUSY_ENTRY_COUNT`] entries for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
const BUSY_ENTRY_COUNT: usize = 1024;
/// The wait for the history's fsync, which a flush must not overtake.
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After a failed write, everything stays in memory for this long.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// The typical memory of an unconfirmed entry in the causal graph.
const HELD_ENTRY_BYTES: u64 = 128;

#[derive(Default)]
pub(super) struct Maintenance {
    /// The checkpoint count of the snapshot that this process installed. Earlier targets are skipped.
    pub installed_count: u64,
    /// Whether corruption has already been answered by discarding the overlay.
    pub has_discarded_overlay: bool,
    /// Outcomes from a peer. A replay would not restore them, so receipts show them only once they are durable.
    pub imported_outcomes: LayerList,
    /// Those that the running job commits.
    committing_outcomes: LayerList,
    is_job_running: bool,
    /// When the view becomes idle. `None` until the worker has finished its busy period's last round.
    idle_time: Option<Duration>,
    /// The entries applied since `idle_time` was reset.
    recent_entry_count: usize,
    /// The unconfirmed entries that have arrived since the view was last idle.
    pub new_entry_count: u64,
    is_store_compacted: bool,
    /// Whether the spilled overlay is compacted, and reusable after a restart.
    is_overlay_saved: bool,
    write_retry_deadline: Duration,
}

impl Maintenance {
    pub fn record_entries(&mut self, entry_count: usize) {
        self.recent_entry_count += entry_count;
        if self.recent_entry_count >= BUSY_ENTRY_COUNT {
            (self.idle_time, self.recent_entry_count) = (None, 0);
        }
    }

    /// Records that the confirmed view returned to the state of its store, and discarded the result of any job.
    pub fn record_reload(&mut self) {
        self.imported_outcomes
            .prepend(std::mem::take(&mut self.committing_outcomes));
        (self.is_job_running, self.is_store_compacted, self.idle_time) = (false, false, None);
    }

    /// Records that entries were spilled, or that spilled ones were confirmed.
    pub fn record_spill_change(&mut self) {
        self.is_overlay_saved = false;
    }

    pub fn record_write_failure(&mut self, now: Duration) {
        self.write_retry_deadline = now + WRITE_RETRY_INTERVAL;
    }

    pub fn can_write(&self, now: Duration) -> bool {
        now >= self.write_retry_deadline
    }
}

impl ViewWorker {
    /// Passes each flush, spill and compaction to `start_job`, so that steps do not wait for the disk. The caller runs
    /// the job on another thread, and then wakes the worker. Without a runner, jobs run inside a step.
    pub fn set_job_runner(&mut self, start_job: impl Fn(StoreJob) + Send + 'static) {
        self.job_runner = Some(Box::new(start_job));
    }

    /// Commits the confirmed view, so that a restart replays nothing. Call it before a clean shutdown, once
    /// the history is durable; it does nothing if the history is not.
    pub fn flush(&mut self) -> Result<(), ViewError> {
        self.confirmed.store_mut();
        let is_skipped = self.shared.inbox.lock().is_final_flush_skipped;
        if self.needs_reload || is_skipped || !self.is_history_durable() {
            return Ok(());
        }
        self.collect_job(Duration::ZERO)?;
        self.confirmed
            .push_local_layers(std::mem::take(&mut self.maintenance.imported_outcomes));
        if self.confirmed.unflushed_bytes() > 0 || self.confirmed.unflushed_replay_cost() > 0 {
            self.confirmed.flush()?;
            self.maintenance.is_store_compacted = false;
        }
        self.save_spill();
        Ok(self.overlay.disk_mut().finish_writes()?)
    }

    /// Handles the result of a finished job, and starts one for imported outcomes.
    pub(super) fn advance_jobs(&mut self, now: Duration) -> Result<(), ViewError> {
        if !self.maintenance.imported_outcomes.layers().is_empty() {
            self.confirmed.store_owner_mut().cancel_staging();
        }
        self.advance_spill_writes(now)?;
        self.collect_job(now)?;
        let maintenance = &mut self.maintenance;
        if maintenance.is_job_running || maintenance.imported_outcomes.layers().is_empty() {
            return Ok(());
        }
        maintenance.committing_outcomes = std::mem::take(&mut maintenance.imported_outcomes);
        maintenance.is_store_compacted = false;
        let job = self
            .confirmed
            .create_local_rows_job(maintenance.committing_outcomes.clone());
        self.start_job(job, now)
    }

    /// Stages `part`, or discards the staged rows if it is `None`.
    pub(super) fn stage_snapshot_part(
        &mut self,
        part: Option<SnapshotPart>,
        now: Duration,
    ) -> Result<(), ViewError> {
        let Some(part) = part else {
            self.confirmed.store_owner_mut().cancel_staging();
            return Ok(());
        };
        if part.is_first {
            self.confirmed.store_mut();
            self.collect_job(now)?;
            let job = (self.confirmed.store_owner_mut()).create_staging_job(part.checkpoint_count);
            self.maintenance.is_job_running = true;
            // The job blocks, so without a runner it runs when the snapshot is installed.
            if let Some(start_job) = &self.job_runner {
                start_job(job);
            }
        }
        self.confirmed.store_owner_mut().stage_part(part);
        Ok(())
    }

    /// Applies a step, and returns whether it did. See [`StepImport`](crate::StepImport).
    pub(super) fn install_step(
        &mut self,
        start_counts: RangeInclusive<u64>,
        point: &ConfirmedPoint,
        read_changes: ChangeSource,
        now: Duration,
    ) -> Result<bool, ViewError> {
        if !start_counts.contains(&self.confirmed.point().checkpoint_count)
            || !self.is_history_durable()
        {
            return Ok(false);
        }
        self.confirmed.store_mut();
        self.collect_job(now)?;
        if self.confirmed.unflushed_bytes() > 0 {
            self.confirmed.flush()?;
        }
        commit_step(&mut self.confirmed, point, read_changes)?;
        self.record_installation(point.checkpoint_count);
        Ok(true)
    }

    /// Keeps the confirmed view within its budgets, between batches.
    pub(super) fn enforce_budgets(&mut self, now: Duration) -> Result<(), ViewError> {
        let preload_bytes =
            self.config.execution_bytes * usize::from(self.confirmed.is_preloaded());
        if self.confirmed.cache_bytes() > self.compute_cache_budget().saturating_add(preload_bytes)
        {
            self.confirmed.drop_cache();
        }
        if self.confirmed.unflushed_bytes() / 2 > self.config.unflushed_bytes {
            // Backpressure: checkpoints arrive faster than the disk takes their rows.
            self.confirmed.store_mut();
            self.collect_job(now)?;
        }
        if self.is_flush_due(false) && self.can_start_job(now) && self.is_history_durable() {
            let job = self.confirmed.create_flush_job();
            self.start_job(job, now)?;
        }
        Ok(())
    }

    /// Unconfirmed entries take up to three quarters of the budget, so that a backlog and the cache do not peak together.
    fn compute_cache_budget(&self) -> usize {
        let entry_count = (self.round.as_ref()).map_or(0, |round| {
            round.target.count_entries() - round.target.chain().confirmed_length()
        });
        let budget = self.config.cache_bytes as u64;
        (budget - (entry_count * HELD_ENTRY_BYTES).min(budget / 4 * 3)) as usize
    }

    /// Runs one step of whatever is due while there is nothing to apply before `deadline`.
    pub(super) fn run_maintenance(
        &mut self,
        now: Duration,
        deadline: Option<Duration>,
    ) -> Result<Step, ViewError> {
        let idle_time = *self.maintenance.idle_time.get_or_insert(now + IDLE_TIMEOUT);
        let is_idle = now >= idle_time;
        if is_idle {
            self.maintenance.new_entry_count = 0;
        }
        if is_idle && self.confirmed.cache_bytes() > self.config.cache_bytes / 16 {
            self.confirmed.drop_cache();
        }
        if self.round.is_none() {
            self.shared.history_cache.lock().take();
        }
        let mut poll_time = None;
        if self.can_start_job(now) {
            if self.is_flush_due(is_idle) && !self.is_history_durable() {
                poll_time = Some(now + SYNC_POLL_INTERVAL);
            } else if self.start_write(now, is_idle)? {
                return Ok(Step::Busy);
            } else if !self.overlay.disk_mut().has_queued_writes() {
                self.status.write_error = None;
            }
        }
        let timers = [idle_time, self.maintenance.write_retry_deadline];
        let timers = timers.into_iter().filter(|time| now < *time);
        Ok(Step::Idle {
            deadline: timers.chain(deadline).chain(poll_time).min(),
        })
    }

    /// Starts the most urgent write, and returns whether there was one.
    fn start_write(&mut self, now: Duration, is_idle: bool) -> Result<bool, ViewError> {
        if self.is_flush_due(is_idle) {
            let job = self.confirmed.create_flush_job();
            self.start_job(job, now)?;
        } else if !is_idle || self.tracker.is_none() {
            return Ok(false);
        } else if self.needs_early_spill() && !self.overlay.disk_mut().has_queued_writes() {
            self.spill_overlay(now)?;
            self.publish_again();
        } else if self.round.is_none()
            && self.overlay.compact_near_budget(self.config.overlay_bytes)
        {
            self.publish_again();
        } else if self.needs_records() {
            self.overlay.discard_executions(&self.confirmed)?;
            self.publish_again();
        } else if !self.maintenance.is_store_compacted {
            self.maintenance.is_store_compacted = true;
            let job = self.confirmed.create_compaction_job();
            self.start_job(job, now)?;
        } else if !self.maintenance.is_overlay_saved || self.overlay.has_stale_data() {
            self.maintenance.is_overlay_saved = true;
            self.save_spill();
            self.overlay.free_disk_space();
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn is_flush_due(&self, is_idle: bool) -> bool {
        let (byte_limit, cost_limit) = match is_idle {
            true => (
                self.config.unflushed_bytes / 4,
                self.config.replay_entry_count,
            ),
            false => (
                self.config.unflushed_bytes,
                self.config.replay_entry_count * 2,
            ),
        };
        self.confirmed.unflushed_bytes() > byte_limit
            || self.confirmed.unflushed_replay_cost() > cost_limit
    }

    fn is_history_durable(&self) -> bool {
        self.shared.history.durable_count() >= self.confirmed.point().checkpoint_count
    }

    fn can_start_job(&self, now: Duration) -> bool {
        !self.maintenance.is_job_running && self.maintenance.can_write(now)
    }

    fn start_job(&mut self, job: StoreJob, now: Duration) -> Result<(), ViewError> {
        self.maintenance.is_job_running = true;
        self.run_job(job);
        self.collect_job(now)
    }

    fn run_job(&self, job: StoreJob) {
        match &self.job_runner {
            Some(start_job) => start_job(job),
            None => job.run(),
        }
    }

    fn collect_job(&mut self, now: Duration) -> Result<(), ViewError> {
        let Some(result) = self.confirmed.take_job_result() else {
            return Ok(());
        };
        self.maintenance.is_job_running = false;
        self.maintenance.is_store_compacted &= result.is_ok();
        // An unflushed deletion would hide the stored outcomes. After a failure, the next flush saves them.
        self.confirmed
            .push_local_layers(std::mem::take(&mut self.maintenance.committing_outcomes));
        self.publish_again();
        self.check_write(result.map_err(ViewError::from), now)
    }

    /// Releases the layers and tables that only the published view still uses.
    fn publish_again(&mut self) {
        if self.round.is_none() {
            self.restart_round();
        }
    }

    /// Moves the older part of the overlay's window to the queue of its disk. That discards undone records, so a
    /// reorder that reuses them for most of its remaining entries may first fill the whole budget.
    pub(super) fn spill_overlay(&mut self, now: Duration) -> Result<(), ViewError> {
        if self.round.is_some()
            && 2 * self.overlay.count_undone_records() > self.describe_tail_work().entry_count
            && self.overlay.memory_bytes() <= self.config.overlay_bytes
        {
            return Ok(());
        }
        if self.overlay.disk_mut().count_queued_segments() > 0 {
            // Backpressure: entries are executed faster than the disk takes their segments.
            let result = self.overlay.disk_mut().finish_writes();
            self.check_write(result.map_err(ViewError::from), now)?;
        }
        if self.maintenance.can_write(now) {
            let order = self.get_order().clone();
            self.overlay.spill_window(&self.confirmed, &order);
            self.maintenance.record_spill_change();
        }
        self.advance_spill_writes(now)
    }

    /// Handles the result of the overlay's job, and starts the next one.
    fn advance_spill_writes(&mut self, now: Duration) -> Result<(), ViewError> {
        loop {
            let result = self.collect_spill_job();
            self.check_write(result, now)?;
            let can_write = self.maintenance.can_write(now);
            match can_write.then(|| self.overlay.disk_mut().create_job()) {
                Some(Some(job)) => self.run_job(job),
                _ => return Ok(()),
            }
        }
    }

    fn collect_spill_job(&mut self) -> Result<(), ViewError> {
        match self.overlay.disk_mut().take_job_result() {
            Some(Ok(())) if self.overlay.is_spilled() => self.publish_again(),
            Some(Err(ViewStoreError::Corrupt(problem))) => {
                self.overlay.reset(&self.confirmed);
                self.overlay.clear_disk();
                return Err(ViewError::Load(format!(
                    "the overlay's store is corrupt: {problem}"
                )));
            }
            result => result.unwrap_or(Ok(()))?,
        }
        Ok(())
    }

    fn save_spill(&mut self) {
        let order = self.tracker.as_ref().map(|tracker| tracker.order());
        let confirmed_length = self.confirmed.point().digest.length;
        if let Some(order) = order.filter(|order| order.confirmed_length() == confirmed_length) {
            self.overlay.save_spill(&self.confirmed, order);
        }
    }

    /// A refusal by the file system, such as a full disk, only postpones a write.
    fn check_write(
        &mut self,
        result: Result<(), ViewError>,
        now: Duration,
    ) -> Result<(), ViewError> {
        match result {
            Err(error @ ViewError::Store(ViewStoreError::Io(_))) => {
                self.status.write_error = Some(error.describe_cause());
                tracing::warn!(%error, "cannot write the view store; changes stay in memory");
                self.maintenance.record_write_failure(now);
                Ok(())
            }
            result => result,
        }
    }
}
