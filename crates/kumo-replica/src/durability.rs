//! Group commit: one sync at a time, and the actions that wait for it.
//!
//! A sync starts as soon as there is a change and the previous sync has finished. Clients see nothing
//! that it does not cover: replies wait here, and views in the view engine. See `journal/durability.md`.

use std::{collections::VecDeque, time::Duration};

use kumo_log::Head;
use kumo_store::{RemovedFiles, StoreError, SyncResult};

use crate::{Job, JobResult, Output, Replica, Reply, RequestError, RequestId};

/// The delay before storage maintenance that failed is tried again.
const MAINTENANCE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long an own entry stays unconfirmed before the record of its sync is synced too.
const SYNCED_END_DELAY: Duration = Duration::from_secs(1);

/// What happens once the changes before it are durable.
#[derive(Debug)]
pub(crate) enum Waiter {
    /// A client is answered.
    Reply(RequestId, Result<Reply, RequestError>),
    /// The driver is told that reads may be served.
    Readable,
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
    /// The number of the newest sync, from 1, and the storage sequence number that it covers.
    sync_number: u64,
    covered_sequence: u64,
    maintain_at: Duration,
    /// When the record of the finished syncs is due to be synced, and the newest own entries that it covers.
    synced_end_due: Option<(Duration, Head)>,
}

impl Replica {
    pub(crate) fn reply_when_durable(&mut self, id: RequestId, reply: Reply) {
        self.wait_for_sync(Waiter::Reply(id, Ok(reply)));
    }

    /// Answers with `error` once the state that it reveals, such as a precheck's view, is durable.
    pub(crate) fn refuse_when_durable(&mut self, id: RequestId, error: RequestError) {
        self.wait_for_sync(Waiter::Reply(id, Err(error)));
    }

    /// Hides what the view gets next until every change so far is durable.
    pub(crate) fn require_sync_for_view(&self) {
        let needs_next_sync = self.storage.sequence() > self.durability.covered_sequence;
        self.view
            .require_sync(self.durability.sync_number + u64::from(needs_next_sync));
    }

    pub(crate) fn wait_for_sync(&mut self, waiter: Waiter) {
        self.durability
            .waiters
            .push_back((self.storage.sequence(), waiter));
        self.wake_at(self.now());
    }

    pub(crate) fn finish_sync(&mut self, result: SyncResult) {
        self.durability.is_syncing = false;
        match self.storage.finish_sync(result) {
            // This precedes the replies, so that a client reads its own write.
            Ok(_) => self.view.finish_sync(self.durability.sync_number),
            Err(error) => tracing::error!("{error}"),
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
        self.advance_synced_end();
        let sequence = self.storage.sequence();
        if !self.durability.is_syncing
            && sequence > self.durability.covered_sequence
            && self.storage.stop_cause().is_none()
        {
            self.durability.is_syncing = true;
            self.durability.sync_number += 1;
            self.durability.covered_sequence = sequence;
            self.counters.sync_count += 1;
            self.outputs
                .push_back(Output::Sync(self.storage.begin_sync()));
        }
        if self.storage.stop_cause().is_none() && self.is_due(self.durability.maintain_at) {
            self.maintain_storage();
        }
    }

    /// Makes a loss of unconfirmed own entries detectable after a power loss, with one more sync per
    /// [`SYNCED_END_DELAY`] at most.
    fn advance_synced_end(&mut self) {
        if let Some((deadline, head)) = self.durability.synced_end_due
            && self.is_due(deadline)
        {
            self.durability.synced_end_due = None;
            let chain = self.storage.chain();
            if chain.is_some_and(|chain| chain.get_log_length(&head.log) < head.length) {
                self.storage.request_durable_synced_end();
            }
        }
    }

    /// Tells replication and the topology whether the disk takes downloads.
    pub(crate) fn advance_download_backoff(&mut self) {
        let was_persistent = self.download_backoff.is_persistent();
        let deadline = self
            .download_backoff
            .advance(self.time.monotonic, |byte_count| {
                self.storage.stop_cause().is_none()
                    && self.storage.probe_free_space(byte_count).is_ok()
            });
        self.wake_at(deadline);
        if self.download_backoff.is_persistent() != was_persistent {
            self.report_members();
        }
        self.peers
            .set_download_paused(self.download_backoff.is_paused());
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
                Waiter::Reply(id, reply) => self.reply(id, reply),
                Waiter::Readable => self.outputs.push_back(Output::Readable(true)),
                Waiter::OwnEntries(head) => {
                    let deadline = self.now() + SYNCED_END_DELAY;
                    self.durability
                        .synced_end_due
                        .get_or_insert((deadline, head))
                        .1 = head;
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
