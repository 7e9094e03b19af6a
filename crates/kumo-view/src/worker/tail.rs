//! The later phases of a round: reordering and applying unconfirmed entries, and publishing.

use std::{sync::Arc, time::Duration};

use kumo_order::{OrderTracker, TailOrder};

use super::{
    Phase, Round, Step, ViewWorker, activity::SETTLE_INTERVAL, pacing::SHALLOW_ENTRY_COUNT,
};
use crate::{
    Event, ViewError,
    overlay::OutcomeChanges,
    published::{Published, WorkerView},
};

/// Unconfirmed entries are read and applied in batches of this size.
const MAX_BATCH_ENTRIES: usize = 65_536;
/// After local writes have overtaken this many attempts to publish, they wait for the next one.
const MAX_UNLOCKED_ATTEMPTS: usize = 3;
/// A settled tail is spilled once its window exceeds the budget divided by this.
const EARLY_SPILL_DIVISOR: usize = 8;

impl ViewWorker {
    /// Orders the target's tail, and undoes the overlay to the first changed position.
    pub(super) fn start_tail(&mut self, now: Duration) -> Result<Step, ViewError> {
        self.discard_replaced_entries();
        let previous = self.tracker.as_ref().map(OrderTracker::order);
        let previous = previous.map(|order| (order.confirmed_length(), order.length()));
        let changed_position = self.update_order()?;
        let order = self.get_order();
        if previous.is_some_and(|(confirmed_length, length)| {
            confirmed_length == order.confirmed_length()
                && changed_position + SHALLOW_ENTRY_COUNT < length
        }) {
            self.pacing.record_late_entries();
        }
        self.get_round().phase = Phase::Deferred;
        self.check_deferral(now)
    }

    /// Starts applying the tail, unless the reorder should wait for more late entries.
    pub(super) fn check_deferral(&mut self, now: Duration) -> Result<Step, ViewError> {
        let length = self.get_order().length();
        if !self.pacing.is_due(now, length - self.overlay.end(), length) {
            return self.run_maintenance(now, self.pacing.deadline());
        }
        self.get_round().phase = Phase::Apply;
        self.advance_tail(now)
    }

    /// Applies the next unconfirmed entries, and publishes once there are no more.
    pub(super) fn advance_tail(&mut self, now: Duration) -> Result<Step, ViewError> {
        if self.apply_tail(
            self.config.step_entry_count as u64,
            self.maintenance.can_write(now),
            now,
        )? {
            self.publish_view(now)?;
        }
        Ok(Step::Busy)
    }

    /// Returns the first position that changed.
    fn update_order(&mut self) -> Result<u64, ViewError> {
        let target = self.get_round().target.clone();
        let confirmed_length = target.chain().confirmed_length();
        let previous = self
            .tracker
            .as_ref()
            .map(|tracker| tracker.order().snapshot().chain());
        if previous
            .is_some_and(|chain| chain.last_effect_count() != target.chain().last_effect_count())
        {
            self.overlay
                .check_membership(target.chain(), &self.confirmed);
        }
        let Some(tracker) = &mut self.tracker else {
            let tracker = self.tracker.insert(OrderTracker::new(target)?);
            if self.shared.get_published().is_none()
                && let Err(error) = self.overlay.restore(&self.confirmed, tracker.order())
            {
                tracing::warn!(%error, "cannot reuse the spilled overlay");
            }
            return Ok(confirmed_length);
        };
        let position = tracker.update(target)?.max(confirmed_length);
        self.overlay.undo_to(position, confirmed_length)?;
        Ok(position)
    }

    /// Applies about `max_count` entries at most, and returns whether the overlay has the whole order.
    fn apply_tail(
        &mut self,
        max_count: u64,
        may_spill: bool,
        now: Duration,
    ) -> Result<bool, ViewError> {
        let (order, start) = (self.get_order().clone(), self.overlay.end());
        let end = order.length().min(start.saturating_add(max_count));
        if start == end {
            return Ok(true);
        }
        let mut reader = order.open_reader(start);
        while self.overlay.end() < end {
            let count = MAX_BATCH_ENTRIES.min((end - self.overlay.end()) as usize);
            let strategy = self.config.rebase_strategy;
            let executed_count = self.overlay.append_entries(
                &order,
                &mut reader,
                count,
                &self.confirmed,
                strategy,
            )?;
            let reused_count = count as u64 - executed_count;
            self.status.entries_applied += executed_count;
            self.status.entries_reused += reused_count;
            self.pacing.record_work(executed_count, reused_count);
            // A spill copies much of the window, so the whole budget is only for the end of a round.
            let budget = match order.length() - self.overlay.end() > 2 * MAX_BATCH_ENTRIES as u64 {
                true => self.config.overlay_bytes / 8 * 5,
                false => self.config.overlay_bytes,
            };
            if self.overlay.memory_bytes() > budget && may_spill {
                self.spill_overlay(now)?;
            }
        }
        if end - start >= SHALLOW_ENTRY_COUNT {
            self.tail_settles_at = now + SETTLE_INTERVAL;
        }
        Ok(end == order.length())
    }

    /// When to spill the window of a long anchored tail ahead of its budget. A spill rewrites most of the
    /// overlay's store, so a merge is several times faster if it fits into the window.
    pub(super) fn find_early_spill_time(&self) -> Option<Duration> {
        let order = self.tracker.as_ref()?.order();
        let is_worthwhile = self.round.is_none()
            && self.overlay.is_spilled()
            && order.length() - order.anchored_length() <= SHALLOW_ENTRY_COUNT
            && self
                .overlay
                .can_shrink_to(self.config.overlay_bytes / EARLY_SPILL_DIVISOR);
        is_worthwhile.then_some(self.tail_settles_at)
    }

    pub(super) fn spill_overlay(&mut self, now: Duration) -> Result<(), ViewError> {
        let order = self.get_order().clone();
        let result = self.overlay.spill_window(&self.confirmed, &order);
        result.inspect_err(|_| self.maintenance.record_write_failure(now))?;
        self.maintenance.record_commit();
        Ok(())
    }

    /// Publishes the overlay, after adding the local writes that the round's target lacks.
    fn publish_view(&mut self, now: Duration) -> Result<(), ViewError> {
        let shared = self.shared.clone();
        let mut held_lock = None;
        for attempt in 1.. {
            let next = self.build_published();
            let lock = held_lock.take().unwrap_or_else(|| shared.write_lock.lock());
            let previous = shared.get_published();
            let round = self.get_round();
            let writes = previous
                .as_ref()
                .map(|view| view.local_writes.skip(round.local_write_count));
            let writes = writes.unwrap_or_default();
            if writes.is_empty() || !shared.is_supported(next.chain()) {
                let events = self.list_events(previous.as_deref(), &next)?;
                let (length, confirmed_length) =
                    (next.digest.length, next.base.point.digest.length);
                self.pacing
                    .record_publication(now, length, length - confirmed_length);
                self.status.last_error = None;
                self.share_status();
                shared.publish(next, events);
                drop(lock);
                break;
            }
            held_lock = Some(lock).filter(|_| attempt >= MAX_UNLOCKED_ATTEMPTS);
            for write in &writes {
                round.target = round.target.with_local(write.header, &write.slice);
            }
            round.local_write_count += writes.len();
            self.update_order()?;
            // Spilling waits for the disk, so it is not done while local writes wait.
            self.apply_tail(
                u64::MAX,
                held_lock.is_none() && self.maintenance.can_write(now),
                now,
            )?;
        }
        self.round = None;
        shared.notify_listener();
        Ok(())
    }

    fn build_published(&mut self) -> Published {
        let (latest_rows, digest, outcomes) = self.overlay.publish(&self.confirmed);
        let order = self.get_order().clone();
        Published {
            tail: order.snapshot().clone(),
            digest,
            local_writes: imbl::Vector::new(),
            local_layers: Default::default(),
            escrow_rejections: outcomes.escrow_rejections.clone(),
            base: Arc::new(WorkerView {
                point: *self.confirmed.point(),
                confirmed_rows: self.confirmed.build_stack(),
                latest_rows,
                order,
                outcomes,
                store_generation: self.store_generation,
            }),
        }
    }

    fn list_events(
        &mut self,
        previous: Option<&Published>,
        next: &Published,
    ) -> Result<Vec<Event>, ViewError> {
        let mut changes = std::mem::take(self.overlay.changes_mut());
        let Some(previous) = previous else {
            return Ok(Vec::new());
        };
        compare_local_writes(previous, next, &mut changes)?;
        let mut events = Vec::new();
        if let Some(position) = changes
            .first_undone
            .filter(|&first| first < previous.digest.length)
        {
            self.status.reorder_count += 1;
            events.push(Event::Reordered {
                position: position.max(previous.base.point.digest.length),
                are_changes_listed: !changes.is_incomplete,
            });
        }
        let outcomes = changes.outcomes.into_iter();
        let outcomes = outcomes.filter(|(id, _)| id.index < previous.get_log_length(&id.log));
        events.extend(outcomes.map(|(id, outcome)| Event::OutcomeChanged {
            id,
            outcome: outcome.decode(&*self.shared.application),
        }));
        let (start, end) = (previous.digest.length, next.digest.length);
        events.extend((start < end).then_some(Event::Appended { start, end }));
        let (start, end) = (
            previous.base.point.digest.length,
            next.base.point.digest.length,
        );
        events.extend((start < end).then_some(Event::Confirmed { start, end }));
        Ok(events)
    }

    fn get_round(&mut self) -> &mut Round {
        self.round.as_mut().expect("a round is in progress")
    }

    fn get_order(&self) -> &TailOrder {
        self.tracker
            .as_ref()
            .expect("the round's tail is ordered")
            .order()
    }
}

/// Records where the local writes of `previous` have another position or outcome in `next`.
fn compare_local_writes(
    previous: &Published,
    next: &Published,
    changes: &mut OutcomeChanges,
) -> Result<(), ViewError> {
    for write in &previous.local_writes {
        let slice = &write.slice;
        let items = next.locate_entries(slice.log, slice.start..slice.end())?;
        for (offset, &outcome) in write.outcomes.iter().enumerate() {
            let position = write.position + offset as u64;
            let item = items.get(offset).copied().flatten();
            match item {
                Some(item) => {
                    changes.record_outcome(slice.get_id(offset), Some(outcome), item.outcome)
                }
                None => changes.is_incomplete = true,
            }
            if item.is_none_or(|item| item.position != position) {
                changes.record_undo(item.map_or(position, |item| item.position.min(position)));
            }
        }
    }
    Ok(())
}
