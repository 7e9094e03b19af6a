//! Chooses the target of the next round.

use std::time::Duration;

use kumo_order::TailSnapshot;

use super::{Phase, Round, ViewWorker};
use crate::published::Published;

/// The longest that entries wait while few others are confirmed.
const MAX_WITHHOLDING: Duration = Duration::from_secs(1);

/// With no hub, a batch of this many entries waits this long. Groups of devices usually meet where there is
/// an uplink, whose first answer takes a few round trips and makes the work on their old view useless.
const HUBLESS_ENTRY_COUNT: u64 = 16_384;
const HUBLESS_WITHHOLDING: Duration = Duration::from_secs(5);

/// After a jump, a large tail waits this long for the next busy batch of checkpoints, and this long in all.
const JUMP_QUIET_INTERVAL: Duration = Duration::from_secs(5);
const MAX_JUMP_DELAY: Duration = Duration::from_secs(20);

/// This many confirmed entries never wait for more.
const FULL_BATCH_ENTRIES: u64 = 65_536;

/// One round confirms the entries of at most this many steps, or one checkpoint.
const MAX_ROUND_STEPS: u64 = 2;

/// Unconfirmed entries that the node holds, and that the view does not have yet.
#[derive(Clone, Copy)]
pub(super) struct Withholding {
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

    /// Whether the round's large tail should wait, because a snapshot is about to replace the view below it,
    /// or because the checkpoints after that snapshot are still confirming it.
    pub(super) fn is_tail_postponed(&self, now: Duration) -> bool {
        let maintenance = &self.maintenance;
        let is_replaying = maintenance.installed_at.is_some_and(|installed_at| {
            let active_at =
                installed_at.max(maintenance.activity.find_batch_time().unwrap_or_default());
            now < (active_at + JUMP_QUIET_INTERVAL).min(installed_at + MAX_JUMP_DELAY)
        });
        let is_catching_up = {
            let inbox = self.shared.inbox.lock();
            inbox.has_quorum && (inbox.is_jumping || is_replaying)
        };
        let Some(round) = self.round.as_ref().filter(|_| is_catching_up) else {
            return false;
        };
        self.shared.get_published().is_some_and(|published| {
            let known_length = published
                .digest
                .length
                .max(round.target.chain().confirmed_length());
            round.target.count_entries() >= known_length + self.config.withheld_entry_count
        })
    }

    /// Starts a round if there is a new target, or if withheld entries are due.
    pub(super) fn take_target(&mut self, now: Duration) {
        let mut inbox = self.shared.inbox.lock();
        let is_waiting = self
            .withholding
            .is_some_and(|withholding| now < withholding.deadline);
        let (min_count, delay) = match inbox.is_hubless {
            true => (HUBLESS_ENTRY_COUNT, HUBLESS_WITHHOLDING),
            false => (self.config.withheld_entry_count, MAX_WITHHOLDING),
        };
        let may_withhold = inbox.is_hubless || (inbox.has_quorum && self.round.is_none());
        if inbox.is_target_withheld && is_waiting && may_withhold {
            return;
        }
        let Some(mut target) = inbox.target.clone() else {
            return;
        };
        inbox.is_target_withheld = true;
        let published = self.shared.get_published();
        drop(inbox);

        let previous = self.withholding.take();
        if let Some(round) =
            (published.as_deref()).and_then(|view| self.plan_partial_round(view, &target))
        {
            self.round = Some(round);
            return;
        }
        let base = published.as_deref().filter(|_| may_withhold);
        if let Some((partial, withholding)) =
            base.and_then(|base| withhold_entries(base, &target, previous, (min_count, delay), now))
        {
            self.withholding = Some(withholding);
            if base.is_some_and(|base| {
                base.chain().checkpoint_count() == partial.chain().checkpoint_count()
            }) {
                return;
            }
            target = partial;
        } else {
            let mut inbox = self.shared.inbox.lock();
            if std::mem::take(&mut inbox.is_target_withheld) {
                inbox.target = None;
            }
        }
        self.round = Some(Round {
            target,
            local_write_count: published.map_or(0, |view| view.local_writes.len()),
            phase: Phase::Confirm,
        });
    }

    /// Returns a round for the first checkpoints of `target` if it has too many for one, so that a view that
    /// lags publishes its progress. The round adds no unconfirmed entry.
    fn plan_partial_round(&self, published: &Published, target: &TailSnapshot) -> Option<Round> {
        let (base, local_write_count) = match &self.round {
            Some(round) => (&round.target, round.local_write_count),
            None => (&published.tail, published.local_writes.len()),
        };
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
        Some(Round {
            target: base.with_checkpoints(&chain, target)?,
            local_write_count,
            phase: Phase::Confirm,
        })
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
            if self.withholding.is_some() {
                self.pacing.record_late_entries();
            }
        }
    }
}

/// Returns the entries of `published` with the checkpoints of `target`, if at least `min_count` others
/// should wait for `delay`.
fn withhold_entries(
    published: &Published,
    target: &TailSnapshot,
    previous: Option<Withholding>,
    (min_count, delay): (u64, Duration),
    now: Duration,
) -> Option<(TailSnapshot, Withholding)> {
    let (length, confirmed_length) = (target.count_entries(), target.chain().confirmed_length());
    if length < published.digest.length.max(confirmed_length) + min_count {
        return None;
    }
    let deadline = now + delay;
    let previous = previous.filter(|previous| previous.restart_length > confirmed_length);
    let withholding = previous.unwrap_or(Withholding {
        deadline,
        restart_length: confirmed_length + min_count,
    });
    let partial = published.tail.with_checkpoints(target.chain(), target)?;
    let is_large = length >= partial.count_entries() + min_count;
    (is_large && now < withholding.deadline).then_some((partial, withholding))
}
