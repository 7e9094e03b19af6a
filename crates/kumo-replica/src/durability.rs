//! Group commit: one sync at a time, and the actions that wait for it.

use std::{collections::VecDeque, time::Duration};

use kumo_log::Head;
use kumo_store::{RemovedFiles, StoreError, SyncResult};

use crate::{Job, JobResult, Output, Replica, Reply, RequestId};

/// How long changes that nothing waits for may stay unsynced.
const BACKGROUND_SYNC_DELAY: Duration = Duration::from_secs(5);
/// The same for checkpoints on a device that can fetch them again from a hub. Each device extends it by a
/// fraction of its own, so that devices that share a disk do not sync at once. See `journal/core-thread.md`.
const REPLACEABLE_HISTORY_SYNC_DELAY: Duration = Duration::from_secs(30);
/// The delay before storage maintenance that failed is tried again.
const MAINTENANCE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What happens once the changes before it are durable.
#[derive(Debug)]
pub(crate) enum Waiter {
    /// A client is answered.
    Reply(RequestId, Reply),
    /// This process's own entries up to this head may be sent.
    OwnEntries(Head),
    /// The confirmer's vote record is persisted.
    Vote,
    /// The pending snapshot is committed.
    Snapshot,
    /// Any other action.
    Action(JobResult),
}

#[derive(Debug, Default)]
pub(crate) struct Durability {
    /// Each waiter and the storage sequence number that it needs, in ascending order.
    waiters: VecDeque<(u64, Waiter)>,
    is_syncing: bool,
    /// When the oldest change that no sync covers was noticed.
    first_unsynced_at: Option<Duration>,
    maintain_at: Duration,
}

impl Replica {
    pub(crate) fn reply_when_durable(&mut self, id: RequestId, reply: Reply) {
        self.wait_for_sync(Waiter::Reply(id, reply));
    }

    pub(crate) fn wait_for_sync(&mut self, waiter: Waiter) {
        self.durability
            .waiters
            .push_back((self.storage.sequence(), waiter));
        self.wake_at(self.now());
    }

    pub(crate) fn finish_sync(&mut self, result: SyncResult) {
        self.durability.is_syncing = false;
        if let Err(error) = self.storage.finish_sync(result) {
            tracing::error!("{error}");
        }
        self.release_waiters();
        let files = self.storage.take_removed_files();
        self.close_removed_files(files);
    }

    pub(crate) fn close_removed_files(&mut self, files: RemovedFiles) {
        if !files.is_empty() {
            self.drop_in_job(files);
        }
    }

    /// Drops `value` on another thread, because freeing the blocks of its files can wait for the disk.
    pub(crate) fn drop_in_job(&mut self, value: impl Send + 'static) {
        let job = Job::new(move || drop(value), |_, ()| {});
        self.outputs.push_back(Output::Job(job));
    }

    pub(crate) fn advance_durability(&mut self) {
        self.release_waiters();
        if !self.durability.is_syncing && self.storage.needs_sync() {
            let now = self.now();
            let changed_at = *self.durability.first_unsynced_at.get_or_insert(now);
            if self.is_sync_awaited() || self.is_due(changed_at + self.get_sync_delay()) {
                self.durability.is_syncing = true;
                self.durability.first_unsynced_at = None;
                self.counters.sync_count += 1;
                self.outputs
                    .push_back(Output::Sync(self.storage.begin_sync()));
            }
        }
        if self.storage.stop_cause().is_none() && self.is_due(self.durability.maintain_at) {
            self.maintain_storage();
        }
    }

    /// Whether a waiter or a flush of the view needs the next sync.
    fn is_sync_awaited(&self) -> bool {
        !self.durability.waiters.is_empty()
            || self.view.get_status().awaited_checkpoint_count
                > self.storage.history().durable_checkpoint_count()
    }

    /// How long the unsynced changes may stay so if nothing waits for them.
    fn get_sync_delay(&self) -> Duration {
        let is_replaceable = !self.storage.has_unsynced_wal()
            && !self.is_confirmer_key(&self.key)
            && self.is_in_hub_contact();
        if !is_replaceable {
            return BACKGROUND_SYNC_DELAY;
        }
        let fraction = f64::from(self.key.0[0]) / f64::from(u8::MAX);
        REPLACEABLE_HISTORY_SYNC_DELAY.mul_f64(1.0 + fraction)
    }

    fn maintain_storage(&mut self) {
        if let Some(job) = self.storage.begin_spill() {
            // At a low priority it could fall behind, and be repeated on this thread.
            self.outputs.push_back(Output::Compute(Job::new(
                || job.run(),
                |replica, result| {
                    let result = replica.storage.finish_spill(result);
                    replica.handle_maintenance_result(result.map(|()| true));
                },
            )));
        }
        let sequence = self.storage.sequence();
        let result = self.storage.maintain();
        let has_written = self.storage.sequence() != sequence;
        self.handle_maintenance_result(result.map(|has_more| has_more || has_written));
    }

    /// `result` says whether the step changed anything.
    fn handle_maintenance_result(&mut self, result: Result<bool, StoreError>) {
        match result {
            Ok(true) => {
                // The view's snapshot of the graph would keep spilled entries in memory.
                self.is_target_stale = true;
                self.wake_at(self.now());
            }
            Ok(false) => {}
            Err(error) => {
                tracing::warn!("storage maintenance failed: {error}");
                self.durability.maintain_at = self.now() + MAINTENANCE_RETRY_DELAY;
                self.wake_at(self.durability.maintain_at);
            }
        }
    }

    fn release_waiters(&mut self) {
        let durable_sequence = self.storage.durable_sequence();
        let is_durable = |(sequence, _): &mut (u64, Waiter)| *sequence <= durable_sequence;
        while let Some((_, waiter)) = self.durability.waiters.pop_front_if(is_durable) {
            match waiter {
                Waiter::Reply(id, reply) => self.reply(id, Ok(reply)),
                Waiter::OwnEntries(head) => {
                    let has_unsynced_write = self.durability.waiters.iter().any(|(_, waiter)| {
                        matches!(waiter, Waiter::OwnEntries(later) if later.log == head.log)
                    });
                    let length = if has_unsynced_write {
                        head.length
                    } else {
                        u64::MAX
                    };
                    self.own_logs.durable_lengths.insert(head.log, length);
                    self.exchange
                        .record_stored(self.now(), &self.peers, head.log, None);
                }
                Waiter::Snapshot => self.commit_pending_snapshot(),
                Waiter::Action(action) => (action.0)(self),
                Waiter::Vote => self.with_confirmer(|confirmer, _| confirmer.on_persisted()),
            }
            self.wake_at(self.now());
        }
        let Some(cause) = self.storage.stop_cause().map(str::to_owned) else {
            return;
        };
        for (_, waiter) in std::mem::take(&mut self.durability.waiters) {
            if let Waiter::Reply(id, _) = waiter {
                let cause = cause.clone();
                self.reply(id, Err(StoreError::Stopped { cause }.into()));
            }
        }
    }
}
