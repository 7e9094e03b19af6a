//! Chooses the target of the next round.

use std::time::Duration;

use kumo_order::TailSnapshot;

use super::{Phase, ReplicationState, Round, ViewWorker};

/// One round confirms the entries of at most this many steps, or one checkpoint.
const MAX_ROUND_STEPS: u64 = 2;

impl ViewWorker {
    /// Whether to take the newest target now. While a reorder waits, new checkpoints are applied at once, but
    /// new unconfirmed entries are ordered only at its deadline.
    pub(super) fn needs_target(&self, now: Duration) -> bool {
        let Some(round) = &self.round else {
            return true;
        };
        let has_new_checkpoints = || {
            let count = round.target.chain().checkpoint_count();
            let inbox = self.shared.inbox.lock();
            (inbox.target.as_ref()).is_some_and(|target| target.chain().checkpoint_count() != count)
        };
        match round.phase {
            Phase::Confirm => false,
            Phase::Deferred(deadline) => now >= deadline || has_new_checkpoints(),
            Phase::Apply if self.is_at_memory_limit() => has_new_checkpoints(),
            Phase::Apply => self.is_work_obsolete(self.describe_tail_work().entry_count),
        }
    }

    /// Whether work on `entry_count` unconfirmed entries is wasted: the node holds checkpoints that confirm
    /// most of them, and that take about as long to apply.
    pub(super) fn is_work_obsolete(&self, entry_count: u64) -> bool {
        if entry_count < self.config.min_deferred_entry_count {
            return false;
        }
        let newest = self.shared.inbox.lock().target.clone();
        let newest = (newest.as_ref()).or(self.round.as_ref().map(|round| &round.target));
        newest.is_some_and(|target| {
            let confirmed_length = target.chain().confirmed_length();
            let pending_count =
                confirmed_length.saturating_sub(self.confirmed.point().digest.length);
            (1..=2 * entry_count).contains(&pending_count)
                && 2 * (target.count_entries() - confirmed_length) < entry_count
        })
    }

    /// Returns the deadline if the newest target has a backlog that waits for a quorum to hide it.
    pub(super) fn poll_quorum_wait(&mut self, now: Duration) -> Option<Duration> {
        let inbox = self.shared.inbox.lock();
        let may_wait = self.round.is_none()
            && inbox.is_unrouted
            && inbox.backlog_filter.is_none()
            && self.status.hidden_entry_count == 0;
        let target = inbox.target.as_ref().filter(|_| may_wait)?;
        let (chain, length) = (target.chain(), target.count_entries());
        let (checkpoint_count, entry_count) =
            (chain.checkpoint_count(), length - chain.confirmed_length());
        drop(inbox);
        let published = (self.shared.get_published())
            .filter(|view| view.chain().checkpoint_count() == checkpoint_count)?;
        let new_entry_count = length.saturating_sub(published.tail.count_entries());
        Some((self.scheduler).schedule_unrouted_backlog(now, new_entry_count, entry_count))
            .filter(|deadline| now < *deadline)
    }

    /// Starts a round if there is a new target, or if hidden entries are to be shown.
    pub(super) fn take_target(&mut self) {
        let mut inbox = self.shared.inbox.lock();
        if inbox.replication == ReplicationState::NoQuorum {
            self.overlay.expect_other_order();
        }
        if inbox.is_target_seen && self.status.hidden_entry_count > 0 {
            return;
        }
        let Some(target) = inbox.target.clone() else {
            return;
        };
        inbox.is_target_seen = true;
        self.sync_number = inbox.sync_number;
        let published = self.shared.get_published();
        let (filter, uploaded_lengths) = (inbox.backlog_filter, inbox.uploaded_lengths.clone());
        drop(inbox);

        let local_write_count = published.as_ref().map_or(0, |view| view.local_writes.len());
        let base = published.as_ref().map(|view| match &self.round {
            Some(round) => (&round.target, round.local_write_count),
            None => (&view.tail, local_write_count),
        });
        if let Some((base, local_write_count)) = base
            && let Some(partial) = self.limit_checkpoints(base, &target)
        {
            self.shared.inbox.lock().is_target_seen = false;
            self.round = Some(Round::new(partial, local_write_count));
            return;
        }
        let min_entry_count = self.config.min_deferred_entry_count;
        if let Some((base, local_write_count)) = base
            && let Some(shown) = (self.hidden_backlogs).select_shown(
                &*self.shared.application,
                filter,
                &uploaded_lengths,
                (base, &target),
                min_entry_count,
            )
        {
            self.status.hidden_entry_count = shown.hidden_count;
            let get_counts =
                |tail: &TailSnapshot| (tail.chain().checkpoint_count(), tail.count_entries());
            if get_counts(base) != get_counts(&shown.snapshot) {
                self.round = Some(Round::new(shown.snapshot, local_write_count));
            }
            return;
        }
        self.status.hidden_entry_count = 0;
        let mut inbox = self.shared.inbox.lock();
        if std::mem::take(&mut inbox.is_target_seen) {
            inbox.target = None;
        }
        self.round = Some(Round::new(target, local_write_count));
    }

    /// Returns `base` with the first checkpoints of `target` if that has too many for one round, so that a
    /// view that lags publishes its progress.
    fn limit_checkpoints(
        &self,
        base: &TailSnapshot,
        target: &TailSnapshot,
    ) -> Option<TailSnapshot> {
        let point = self.confirmed.point();
        let end = point.digest.length.max(base.chain().confirmed_length())
            + MAX_ROUND_STEPS * self.config.step_entry_count as u64;
        if end >= target.chain().confirmed_length() {
            return None;
        }
        // The whole round reports a history that cannot be read.
        let history = &self.shared.history;
        let min_count = point.checkpoint_count.max(base.chain().checkpoint_count()) + 1;
        let checkpoint_count = history.find_checkpoint(end).ok()??.max(min_count);
        if checkpoint_count >= target.chain().checkpoint_count() {
            return None;
        }
        let chain = history.load_chain(checkpoint_count).ok()?;
        base.with_checkpoints(&chain, target)
    }
}
