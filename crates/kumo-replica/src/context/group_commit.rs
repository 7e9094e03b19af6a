//! Group commit: one sync at a time, and the actions that wait for it.
//!
//! A sync starts as soon as there is a change and the previous sync has finished. Clients see nothing
//! that it does not cover: replies wait here, and views in the view engine. See `journal/storage/durability.md`.
//!
//! The one exception is a confirmer that is about to vote. Its small changes share the sync of that vote, unless
//! something waits for them. See `journal/storage/hub-flash-writes.md`.

use std::{collections::VecDeque, time::Duration};

use kumo_log::{Hash, Head};
use kumo_store::{Storage, StoreError, SyncResult};

use crate::{
    Output, Reply, RequestError, RequestId,
    context::{environment::Environment, event::Event},
};

/// The longest that changes wait for a vote's sync. It exceeds the time between two proposals.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(250);
/// A sync of more new entries, or of more confirmed ones, would delay the vote or a merge.
const MAX_DEFERRED_ENTRY_COUNT: u64 = 256;
/// For this long after an own entry, a client may wait for its confirmation, so no sync is deferred.
const OWN_ENTRY_INTERVAL: Duration = Duration::from_secs(2);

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
    /// The snapshot manifest with this hash is signed.
    ManifestSignature(Hash),
    /// This confirmed length is written to the growth record.
    GrowthRecord(u64),
}

#[derive(Debug, Default)]
pub(crate) struct GroupCommit {
    /// Each waiter and the storage sequence number that it needs, in ascending order.
    waiters: VecDeque<(u64, Waiter)>,
    is_syncing: bool,
    /// The number of the newest sync, from 1, and the storage sequence number that it covers.
    sync_number: u64,
    covered_sequence: u64,
    /// The result of [`count_entries`] when that sync started.
    covered_entry_counts: [u64; 2],
    /// When the next sync starts at the latest, if it is deferred.
    deferral_deadline: Option<Duration>,
    /// When an own entry last became durable.
    own_entry_time: Option<Duration>,
}

impl GroupCommit {
    /// The number of the first sync that covers every change of `storage` so far.
    pub fn get_covering_sync(&self, storage: &Storage) -> u64 {
        self.sync_number + u64::from(storage.sequence() > self.covered_sequence)
    }

    pub fn add_waiter(&mut self, sequence: u64, waiter: Waiter) {
        let last_sequence = self.waiters.back().map_or(0, |(sequence, _)| *sequence);
        assert!(
            sequence >= last_sequence,
            "a waiter for sequence {sequence} follows one for {last_sequence}"
        );
        self.waiters.push_back((sequence, waiter));
    }

    /// Starts a sync if there is a change and none is running. `can_vote` says that this node is a confirmer with a quorum.
    pub fn start_sync(&mut self, storage: &mut Storage, env: &mut Environment, can_vote: bool) {
        let sequence = storage.sequence();
        if !self.is_syncing && sequence > self.covered_sequence && storage.stop_cause().is_none() {
            let entry_counts = count_entries(storage);
            if can_vote && self.can_wait_for_vote(entry_counts, env) {
                return;
            }
            (self.covered_entry_counts, self.deferral_deadline) = (entry_counts, None);
            self.is_syncing = true;
            self.sync_number += 1;
            self.covered_sequence = sequence;
            env.counters_mut().sync_count += 1;
            env.push_output(Output::Sync(storage.begin_sync()));
        }
    }

    fn can_wait_for_vote(&mut self, entry_counts: [u64; 2], env: &mut Environment) -> bool {
        let ([confirmed_count, held_count], now) = (entry_counts, env.now());
        confirmed_count < held_count
            && (entry_counts.iter().zip(self.covered_entry_counts))
                .all(|(count, covered)| count.abs_diff(covered) <= MAX_DEFERRED_ENTRY_COUNT)
            && self.waiters.is_empty()
            && (self.own_entry_time).is_none_or(|time| now >= time + OWN_ENTRY_INTERVAL)
            && !env.is_due(*self.deferral_deadline.get_or_insert(now + MAX_SYNC_DELAY))
    }

    /// Returns the number of the sync, if it succeeded.
    pub fn finish_sync(
        &mut self,
        storage: &mut Storage,
        env: &mut Environment,
        result: SyncResult,
    ) -> Option<u64> {
        assert!(self.is_syncing, "sync {} finished twice", self.sync_number);
        self.is_syncing = false;
        let result = storage.finish_sync(result);
        self.release_waiters(storage, env);
        result
            .inspect_err(|error| tracing::error!("{error}"))
            .ok()?;
        assert!(
            storage.durable_sequence() >= self.covered_sequence,
            "sync {} would reveal changes that it does not cover",
            self.sync_number
        );
        Some(self.sync_number)
    }

    /// Releases the waiters whose changes are durable. Once storage has stopped, refuses the other replies.
    pub fn release_waiters(&mut self, storage: &Storage, env: &mut Environment) {
        let durable_sequence = storage.durable_sequence();
        let is_durable = |(sequence, _): &mut (u64, Waiter)| *sequence <= durable_sequence;
        while let Some((_, mut waiter)) = self.waiters.pop_front_if(is_durable) {
            if let Waiter::Reply(_, reply) = &mut waiter
                && reply
                    .as_ref()
                    .is_ok_and(|reply| may_have_one_copy(storage, reply))
            {
                *reply = Err(RequestError::MirrorIncomplete);
            }
            if matches!(waiter, Waiter::OwnEntries(_)) {
                self.own_entry_time = Some(env.now());
            }
            env.emit_event(Event::WaiterReleased(waiter));
            env.wake_now();
        }
        let Some(cause) = storage.stop_cause() else {
            return;
        };
        for (_, waiter) in std::mem::take(&mut self.waiters) {
            if let Waiter::Reply(id, _) = waiter {
                let (cause, is_damage) = (cause.to_owned(), storage.is_stopped_by_damage());
                let reply = Err(StoreError::Stopped { cause, is_damage }.into());
                env.emit_event(Event::WaiterReleased(Waiter::Reply(id, reply)));
            }
        }
    }
}

/// Returns the number of confirmed entries, and that of all held ones.
fn count_entries(storage: &Storage) -> [u64; 2] {
    storage.graph().map_or([0; 2], |graph| {
        let confirmed_count = graph.chain().confirmed_length();
        [confirmed_count, confirmed_count + graph.counts().held]
    })
}

/// Whether `reply` acknowledges unconfirmed entries that the mirror may lack. Reserved space does not rule that out on a
/// copy-on-write file system, or after a crash between the two fsyncs.
fn may_have_one_copy(storage: &Storage, reply: &Reply) -> bool {
    let (
        Reply::Written {
            first, entry_count, ..
        },
        Some(chain),
    ) = (reply, storage.chain())
    else {
        return false;
    };
    !storage.is_mirror_complete() && chain.get_log_length(&first.log) < first.index + entry_count
}
