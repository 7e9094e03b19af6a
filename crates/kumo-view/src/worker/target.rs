//! Chooses the target of the next round.

use std::time::Duration;

use kumo_order::TailSnapshot;

use super::{Phase, Round, ViewWorker};

/// The longest that entries wait while few others are confirmed.
const MAX_WITHHOLDING: Duration = Duration::from_secs(1);

/// A batch of this many entries waits longer. Groups of devices usually meet where there is an uplink, whose
/// first answer takes a few round trips, and over which a backlog's checkpoints arrive seconds apart.
const BACKLOG_ENTRY_COUNT: u64 = 16_384;
const MAX_BACKLOG_WITHHOLDING: Duration = Duration::from_secs(5);

/// This many confirmed entries never wait for more.
const FULL_BATCH_ENTRIES: u64 = 65_536;

/// One round confirms the entries of at most this many steps, or one checkpoint.
const MAX_ROUND_STEPS: u64 = 2;

/// Unconfirmed entries that the node holds, and that the view does not have yet.
#[derive(Clone, Copy)]
pub(super) struct Withholding {
    started_at: Duration,
    pub deadline: Duration,
    /// Confirming this many entries restarts the wait, because the withheld ones are getting their turn.
    restart_length: u64,
}

impl ViewWorker {
    /// When to take the next target, if its checkpoints should wait for more. They never wait while the view
    /// has unconfirmed entries, whose writers may be waiting for them.
    pub(super) fn find_batch_time(&self, now: Duration) -> Option<Duration> {
        let time = self.maintenance.activity.find_batch_time()?;
        let confirmed_length = self.confirmed.point().digest.length;
        if now >= time
            || self.round.is_some()
            || self.shared.get_published()?.digest.length > confirmed_length
        {
            return None;
        }
        let target_length = self
            .shared
            .inbox
            .lock()
            .target
            .as_ref()?
            .chain()
            .confirmed_length();
        (confirmed_length + 1..confirmed_length + FULL_BATCH_ENTRIES)
            .contains(&target_length)
            .then_some(time)
    }

    /// Starts a round if there is a new target, or if withheld entries are due.
    pub(super) fn take_target(&mut self, now: Duration) {
        let mut inbox = self.shared.inbox.lock();
        let min_count = match (inbox.has_quorum, inbox.is_hubless) {
            (true, _) => Some(self.config.withheld_entry_count),
            (false, is_hubless) => is_hubless.then_some(BACKLOG_ENTRY_COUNT),
        };
        let is_waiting = self
            .withholding
            .is_some_and(|withholding| now < withholding.deadline);
        if inbox.is_target_withheld && is_waiting && min_count.is_some() {
            return;
        }
        let Some(target) = inbox.target.clone() else {
            return;
        };
        inbox.is_target_withheld = true;
        self.sync_number = inbox.sync_number;
        // A snapshot is about to replace the view that the entries would be executed on.
        let is_jumping = inbox.is_jumping && inbox.has_quorum;
        let published = self.shared.get_published();
        drop(inbox);

        let previous = self.withholding.take().filter(|_| !is_jumping);
        let local_write_count = published.as_ref().map_or(0, |view| view.local_writes.len());
        let base = published.as_ref().map(|view| match &self.round {
            Some(round) => (&round.target, round.local_write_count),
            None => (&view.tail, local_write_count),
        });
        if let Some((base, local_write_count)) = base
            && let Some(partial) = self.limit_checkpoints(base, &target)
        {
            self.round = Some(Round::new(partial, local_write_count));
            return;
        }
        if let Some(((base, local_write_count), min_count)) = base.zip(min_count)
            && let Some((partial, withholding)) =
                withhold_entries(base, &target, previous, min_count, now)
        {
            self.withholding = Some(withholding);
            if base.chain().checkpoint_count() != partial.chain().checkpoint_count() {
                self.round = Some(Round::new(partial, local_write_count));
            }
            return;
        }
        let mut inbox = self.shared.inbox.lock();
        if std::mem::take(&mut inbox.is_target_withheld) {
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

    /// While a reorder waits, new unconfirmed entries are ordered only at each deadline.
    pub(super) fn take_deferred_target(&mut self, now: Duration) {
        let applied_count = self.confirmed.point().checkpoint_count;
        let has_checkpoints =
            |target: &TailSnapshot| target.chain().checkpoint_count() != applied_count;
        let is_deferred = self
            .round
            .as_ref()
            .is_some_and(|round| round.phase == Phase::Deferred);
        let is_due = self
            .pacing
            .deadline()
            .is_some_and(|deadline| now >= deadline);
        if is_deferred
            && (is_due
                || self
                    .shared
                    .inbox
                    .lock()
                    .target
                    .as_ref()
                    .is_some_and(has_checkpoints))
        {
            self.take_target(now);
            // Withheld entries are not ordered yet, and would otherwise look like the end of the stream.
            if self.withholding.is_some() && !self.shared.inbox.lock().has_quorum {
                self.pacing.record_late_entries();
            }
        }
    }
}

/// Returns the entries of `base` with the checkpoints of `target`, if at least `min_count` others should wait.
fn withhold_entries(
    base: &TailSnapshot,
    target: &TailSnapshot,
    previous: Option<Withholding>,
    min_count: u64,
    now: Duration,
) -> Option<(TailSnapshot, Withholding)> {
    let (length, confirmed_length) = (target.count_entries(), target.chain().confirmed_length());
    if length < confirmed_length + min_count || length < base.count_entries() + min_count {
        return None;
    }
    let partial = base.with_checkpoints(target.chain(), target)?;
    let withheld_count = length.saturating_sub(partial.count_entries());
    let previous = previous.filter(|previous| previous.restart_length > confirmed_length);
    let (started_at, restart_length) = previous
        .map_or((now, confirmed_length + min_count), |previous| {
            (previous.started_at, previous.restart_length)
        });
    let deadline = started_at
        + match withheld_count >= BACKLOG_ENTRY_COUNT {
            true => MAX_BACKLOG_WITHHOLDING,
            false => MAX_WITHHOLDING,
        };
    let withholding = Withholding {
        started_at,
        deadline,
        restart_length,
    };
    (withheld_count >= min_count && now < deadline).then_some((partial, withholding))
}
