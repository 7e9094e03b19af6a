//! Flushing, compaction and the release of memory.

use std::time::Duration;

use super::{Step, ViewWorker, activity::Activity};
use crate::ViewError;

/// A settled view is flushed if it has this many unflushed entries, or this much memory to release.
const SETTLED_ENTRY_COUNT: u64 = 16_384;
const SETTLED_BYTES: usize = 1 << 20;
/// Limits on what a restart replays.
const MAX_UNFLUSHED_ENTRIES: u64 = 524_288;
const MAX_UNFLUSHED_AGE: Duration = Duration::from_secs(300);
/// The wait for the history's fsync, which a flush must not overtake.
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After a failed write, everything stays in memory for this long.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Commits without an idle moment are followed by compaction once there are this many.
const MAX_UNCOMPACTED_COMMITS: u32 = 4;

#[derive(Default)]
pub(super) struct Maintenance {
    /// The checkpoint count of the snapshot that this process installed. Earlier targets are skipped.
    pub installed_count: u64,
    /// Whether corruption has already been answered by discarding the overlay.
    pub has_discarded_overlay: bool,
    /// When the oldest unflushed change was made.
    first_change: Option<Duration>,
    pub activity: Activity,
    /// Whether there are unsynced outcomes from a peer, which a replay would not restore.
    pub has_imported_outcomes: bool,
    /// Whether a flush was due before the history was durable.
    is_flush_postponed: bool,
    uncompacted_commit_count: u32,
    is_compacted: bool,
    write_retry_deadline: Duration,
}

impl Maintenance {
    pub fn record_batch(&mut self, now: Duration, entry_count: usize) {
        self.first_change.get_or_insert(now);
        self.activity.record_batch(now, entry_count);
    }

    pub fn record_commit(&mut self) {
        self.is_compacted = false;
    }

    pub fn record_write_failure(&mut self, now: Duration) {
        self.write_retry_deadline = now + WRITE_RETRY_INTERVAL;
    }

    pub fn can_write(&self, now: Duration) -> bool {
        now >= self.write_retry_deadline
    }
}

impl ViewWorker {
    /// Commits the confirmed view, so that a restart replays nothing. Call it before a clean shutdown, once
    /// the history is durable; it does nothing if the history is not.
    pub fn flush(&mut self) -> Result<(), ViewError> {
        if self.needs_reload || !self.check_durable_history() {
            return Ok(());
        }
        self.maintenance.is_flush_postponed = false;
        if self.maintenance.first_change.is_some() {
            self.confirmed.flush()?;
            self.maintenance.first_change = None;
            self.maintenance.uncompacted_commit_count += 1;
            self.maintenance.record_commit();
            self.status.flushed_checkpoint_count = self.confirmed.point().checkpoint_count;
        }
        let order = self.tracker.as_ref().map(|tracker| tracker.order());
        match order.filter(|order| order.confirmed_length() == self.confirmed.point().digest.length)
        {
            Some(order) => self.overlay.save_spill(&self.confirmed, order),
            None => Ok(()),
        }
    }

    /// Makes outcomes from a peer durable before a receipt shows them. Returns when to try again if the
    /// history's sync must finish first.
    pub(super) fn save_imported_outcomes(
        &mut self,
        now: Duration,
    ) -> Result<Option<Duration>, ViewError> {
        if !self.maintenance.has_imported_outcomes || !self.maintenance.can_write(now) {
            return Ok(None);
        }
        if !self.check_durable_history() {
            return Ok(Some(now + SYNC_POLL_INTERVAL));
        }
        self.run_write(now, |worker| {
            worker.flush()?;
            worker.confirmed.store_mut().sync()?;
            worker.maintenance.has_imported_outcomes = false;
            Ok(None)
        })
    }

    /// Keeps the confirmed view's memory within its budgets, between batches. Also runs a flush that
    /// waited for the history's sync.
    pub(super) fn enforce_budgets(&mut self, now: Duration) -> Result<(), ViewError> {
        if self.confirmed.cache_bytes() > self.config.cache_bytes {
            self.confirmed.drop_cache();
        }
        let is_due = self.is_over_budget() || self.maintenance.is_flush_postponed;
        if is_due && self.maintenance.can_write(now) {
            self.run_write(now, Self::flush)?;
            if self.maintenance.uncompacted_commit_count >= MAX_UNCOMPACTED_COMMITS {
                while self.run_write(now, Self::compact_stores)? {}
            }
        }
        Ok(())
    }

    /// Runs one step of whatever is due while there is nothing to apply before `deadline`.
    pub(super) fn run_maintenance(
        &mut self,
        now: Duration,
        deadline: Option<Duration>,
    ) -> Result<Step, ViewError> {
        let settle_time = self.maintenance.activity.record_idle(now);
        let has_large_cache = self.confirmed.cache_bytes() > SETTLED_BYTES;
        if has_large_cache && now >= settle_time {
            self.confirmed.drop_cache();
        }
        if self.round.is_none() {
            self.shared.history_cache.lock().take();
        }
        let retry_time = self.maintenance.write_retry_deadline;
        let mut flush_time = self
            .find_flush_time(settle_time)
            .map(|time| time.max(retry_time));
        if flush_time.is_some_and(|time| now >= time) {
            if self.check_durable_history() {
                self.run_write(now, Self::flush)?;
                // Publishing again releases the flushed layers.
                self.restart_round();
                return Ok(Step::Busy);
            }
            flush_time = Some(now + SYNC_POLL_INTERVAL);
        }
        let spill_time = self
            .find_early_spill_time()
            .map(|time| time.max(retry_time));
        if spill_time.is_some_and(|time| now >= time) {
            self.spill_overlay(now)?;
            self.restart_round();
            return Ok(Step::Busy);
        }
        let needs_compaction = !self.maintenance.is_compacted || self.overlay.has_stale_data();
        let compaction_time = (needs_compaction && self.tracker.is_some())
            .then_some(settle_time.max(retry_time).max(self.tail_settles_at));
        if compaction_time.is_some_and(|time| now >= time) {
            if self.run_write(now, Self::compact_stores)? {
                // The published view keeps the replaced tables on disk.
                self.restart_round();
            }
            return Ok(Step::Busy);
        }
        let cache_time = Some(settle_time).filter(|time| has_large_cache && now < *time);
        let deadlines = [
            deadline,
            flush_time,
            spill_time,
            compaction_time,
            cache_time,
        ];
        Ok(Step::Idle {
            deadline: deadlines.into_iter().flatten().min(),
        })
    }

    fn is_over_budget(&self) -> bool {
        self.confirmed.unflushed_bytes() > self.config.unflushed_bytes
            || self.confirmed.unflushed_entry_count() > MAX_UNFLUSHED_ENTRIES
    }

    fn find_flush_time(&self, settle_time: Duration) -> Option<Duration> {
        let first_change = self.maintenance.first_change?;
        if self.is_over_budget() {
            return Some(first_change);
        }
        let age_limit = first_change + MAX_UNFLUSHED_AGE;
        let is_worthwhile = self.confirmed.unflushed_entry_count() >= SETTLED_ENTRY_COUNT
            || self.confirmed.unflushed_bytes() >= SETTLED_BYTES;
        Some(if is_worthwhile {
            settle_time.min(age_limit)
        } else {
            age_limit
        })
    }

    /// Returns whether the applied checkpoints are durable. If they are not, the flush is postponed.
    fn check_durable_history(&mut self) -> bool {
        let checkpoint_count = self.confirmed.point().checkpoint_count;
        let is_durable = self.shared.history.durable_count() >= checkpoint_count;
        self.maintenance.is_flush_postponed |= !is_durable;
        is_durable
    }

    /// Runs one step of compaction, and returns whether there was any to do.
    fn compact_stores(&mut self) -> Result<bool, ViewError> {
        let has_work = self.confirmed.store_mut().compact()? || self.overlay.maintain()?;
        self.maintenance.is_compacted = !has_work;
        self.maintenance.uncompacted_commit_count = 0;
        Ok(has_work)
    }

    /// Runs `write`. A refusal by the file system, such as a full disk, only postpones it.
    fn run_write<T: Default>(
        &mut self,
        now: Duration,
        write: impl FnOnce(&mut Self) -> Result<T, ViewError>,
    ) -> Result<T, ViewError> {
        match write(self) {
            Err(ViewError::Store(kumo_store::view_store::ViewStoreError::Io(error))) => {
                tracing::warn!(%error, "cannot write the view store; changes stay in memory");
                self.maintenance.record_write_failure(now);
                Ok(T::default())
            }
            result => result,
        }
    }
}
