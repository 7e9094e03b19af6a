//! The later phases of a round: reordering and applying unconfirmed entries, and publishing.

use std::{sync::Arc, time::Duration};

use kumo_order::{OrderTracker, TailOrder};

use super::{Phase, ReplicationState, Round, Step, ViewWorker, scheduler::TailWork};
use crate::{
    Event, ViewError,
    execution::ExecutionLimit,
    overlay::OutcomeChanges,
    published::{LocalWrite, Published, WorkerView},
};

/// Unconfirmed entries are read and applied in batches of this size.
const MAX_BATCH_ENTRIES: usize = 65_536;
/// After local writes have overtaken this many attempts to publish, they wait for the next one.
const MAX_UNLOCKED_ATTEMPTS: usize = 3;
/// A merge that local writes are ordered before is published in parts that cost as much as this many small entries.
/// A write may wait for two.
const MAX_PART_ENTRIES: usize = 16_384;
/// Using values of this size costs as much as one small entry.
const ROW_BYTES_PER_ENTRY: u64 = 1024;
/// An idle tail is spilled once its window exceeds the budget divided by this.
const EARLY_SPILL_DIVISOR: usize = 8;
/// The typical memory of an entry's undo record, rows and slots.
const RECORDED_ENTRY_BYTES: usize = 320;

impl ViewWorker {
    /// Orders the target's tail, and undoes the overlay to the first changed position.
    pub(super) fn start_tail(&mut self, now: Duration) -> Result<Step, ViewError> {
        let count = self.confirmed.point().checkpoint_count;
        if (self.overlay.revocation())
            .is_some_and(|revocation| revocation.checkpoint_count <= count)
        {
            self.overlay.set_revocation(None, &self.confirmed);
            self.tracker = None;
        }
        self.discard_replaced_entries();
        // An empty overlay has nothing to undo, so a deferred reorder does not need the order yet.
        self.is_order_outdated =
            self.tracker.is_some() && self.overlay.end() == self.confirmed.point().digest.length;
        if !self.is_order_outdated {
            self.update_order()?;
        }
        // A deferred round may be followed at once by one for more checkpoints.
        self.check_deferral(now).map(|_| Step::Busy)
    }

    /// Starts applying the tail, unless the scheduler defers a reorder.
    pub(super) fn check_deferral(&mut self, now: Duration) -> Result<Step, ViewError> {
        let (work, min_count) = (
            self.describe_tail_work(),
            self.config.min_deferred_entry_count,
        );
        let omitted_count = self.get_round().target.count_omitted_entries();
        if self.is_work_obsolete(work.entry_count + omitted_count) {
            self.get_round().phase = Phase::Deferred(now);
            return Ok(Step::Busy);
        }
        let is_large = work.entry_count > min_count;
        // The rows of a step or a snapshot replace many checkpoints, and the next ones are seconds away.
        let has_unpublished_rows = (self.shared.get_published())
            .is_some_and(|view| view.chain().checkpoint_count() < self.maintenance.installed_count);
        if is_large && !has_unpublished_rows && self.count_undone_entries() > min_count {
            let replication = self.shared.inbox.lock().replication;
            let deadline = self.scheduler.schedule_reorder(now, work, replication);
            if now < deadline {
                self.get_round().phase = Phase::Deferred(deadline);
                return self.run_maintenance(now, Some(deadline));
            }
        }
        if std::mem::take(&mut self.is_order_outdated) {
            self.update_order()?;
        }
        self.maintenance.new_entry_count += self.scheduler.new_entry_count();
        if let Some(limit) = self.find_unrecorded_limit() {
            self.overlay
                .begin_unrecorded_prefix(&self.confirmed, limit)?;
        }
        let work = self.describe_tail_work();
        if work.entry_count > MAX_BATCH_ENTRIES as u64 && !work.has_records {
            // The window and the cache would otherwise reach their sizes together.
            self.confirmed.drop_cache();
        }
        self.scheduler
            .start_measurement(now, is_large.then_some(work));
        self.get_round().phase = Phase::Apply;
        self.advance_tail(now)
    }

    /// Whether a tail of `entry_count` entries needs no undo records, because it is large and the next
    /// checkpoints are expected to displace it.
    pub(super) fn is_displacement_expected(&self, entry_count: u64) -> bool {
        self.may_omit_records(entry_count)
            && self.shared.inbox.lock().replication != ReplicationState::NoQuorum
    }

    fn may_omit_records(&self, entry_count: u64) -> bool {
        (self.config.step_entry_count as u64 / 2 + 1..self.max_unrecorded_count)
            .contains(&entry_count)
    }

    /// Whether backlogs are being merged into a loose tail. Each then displaces all of it, and changes the inputs of
    /// most entries.
    fn is_merging_backlogs(&self) -> bool {
        let order = self.get_order();
        order.anchored_length() == order.confirmed_length()
            && self.may_omit_records(order.length() - order.confirmed_length())
            && self.maintenance.new_entry_count > self.config.step_entry_count as u64 / 2
            && self.scheduler.new_entry_count() > self.config.min_deferred_entry_count
            && self.count_undone_entries() > self.config.min_deferred_entry_count
    }

    /// The position before which the round's entries get no undo records, if it executes most of such a
    /// tail. The newest entries get them, so that concurrent writes stay cheap.
    fn find_unrecorded_limit(&self) -> Option<u64> {
        let order = self.get_order();
        let entry_count = order.length() - order.confirmed_length();
        (!self.overlay.is_order_confirmed()
            && self.overlay.end() - order.confirmed_length() <= entry_count / 2
            && (self.is_displacement_expected(entry_count) || self.is_merging_backlogs()))
        .then(|| order.length() - self.config.min_deferred_entry_count.min(entry_count / 8))
    }

    /// Whether an idle view executes its unrecorded prefix again, because the next change is likely to be a late write
    /// and the undo records fit into the window.
    pub(super) fn needs_records(&self) -> bool {
        self.round.is_none()
            && self.overlay.has_unrecorded_prefix()
            && self.overlay.end() - self.get_order().confirmed_length()
                <= (self.config.overlay_bytes / RECORDED_ENTRY_BYTES) as u64
            && self.shared.inbox.lock().replication == ReplicationState::NoQuorum
    }

    /// The entries of the round's order that the overlay lacks.
    pub(super) fn describe_tail_work(&self) -> TailWork {
        let round = self.round.as_ref().expect("a round is in progress");
        TailWork {
            entry_count: round.target.count_entries() - self.overlay.end(),
            has_records: self.overlay.has_undone_records(),
        }
    }

    /// An estimate of the published entries that are neither confirmed nor in the overlay. It is lower if the
    /// overlay has unpublished entries.
    fn count_undone_entries(&self) -> u64 {
        let round = self.round.as_ref().expect("a round is in progress");
        let (chain, published) = (round.target.chain(), self.shared.get_published());
        let unconfirmed_count = published.map_or(0, |view| view.tail.count_entries_after(chain));
        unconfirmed_count.saturating_sub(self.overlay.end() - chain.confirmed_length())
    }

    /// Applies the next unconfirmed entries, and publishes once there are no more.
    pub(super) fn advance_tail(&mut self, now: Duration) -> Result<Step, ViewError> {
        // Under these conditions a write that undoes an entry also divides the merge, so the round still ends.
        let write_count = self.get_round().local_write_count;
        let published =
            (self.shared.get_published()).filter(|view| view.local_writes.len() > write_count);
        if published.is_some()
            && (self.get_order()).can_divide_from(self.overlay.end(), self.get_part_length())
        {
            self.add_local_writes(published.as_deref())?;
        }
        if self.apply_tail(
            self.config.step_entry_count as u64,
            self.maintenance.can_write(now),
            now,
        )? {
            self.publish_view(now)?;
        }
        Ok(Step::Busy)
    }

    /// Orders the round's target, and returns a position up to which the order is unchanged. The overlay ends
    /// there at the latest.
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
            return Ok(self.overlay.end());
        };
        let position = tracker.update(target)?.max(confirmed_length);
        let position = (self.overlay.compare_shifted_entries(tracker.order())?).unwrap_or(position);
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
        let mut limit = ExecutionLimit::new(self.config.execution_bytes);
        while self.overlay.end() < end {
            if self.is_at_memory_limit() {
                return Ok(false);
            }
            let position = self.overlay.end();
            if reader.position() != position {
                reader = order.open_reader(position);
            }
            limit.entry_count =
                (limit.entry_count.min(MAX_BATCH_ENTRIES)).min((end - position) as usize);
            let strategy = self.config.rebase_strategy;
            let work = self.overlay.append_entries(
                &order,
                &mut reader,
                limit,
                &self.confirmed,
                strategy,
            )?;
            let (attempted_count, applied_count) =
                (reader.position() - position, self.overlay.end() - position);
            limit.record_attempt(attempted_count as usize, applied_count as usize);
            self.status.entries_applied += work.entry_count;
            self.status.entries_reused += applied_count - work.entry_count;
            self.merge_work.entry_count += work.entry_count;
            self.merge_work.row_bytes += work.row_bytes;
            // A spill copies much of the window, so the whole budget is only for the end of a round.
            let budget = match order.length() - self.overlay.end() > 2 * MAX_BATCH_ENTRIES as u64 {
                true => self.config.overlay_bytes / 8 * 5,
                false => self.config.overlay_bytes,
            };
            if self.overlay.has_unrecorded_prefix() {
                if applied_count < attempted_count
                    || (self.overlay.memory_bytes() > self.config.overlay_bytes && may_spill)
                {
                    // Only entries with records can be spilled, so all are executed again.
                    self.max_unrecorded_count = reader.position() - order.confirmed_length();
                    self.overlay.reset(&self.confirmed);
                }
            } else if self.overlay.memory_bytes() > budget && may_spill {
                self.spill_overlay(now)?;
            }
        }
        self.maintenance.record_entries((end - start) as usize);
        Ok(end == order.length())
    }

    /// Whether to spill the window of a long anchored tail ahead of its budget. A spill rewrites most of the
    /// overlay's store, so a merge is several times faster if it fits into the window.
    pub(super) fn needs_early_spill(&self) -> bool {
        let Some(order) = self.tracker.as_ref().map(OrderTracker::order) else {
            return false;
        };
        self.round.is_none()
            && self.overlay.is_spilled()
            && order.length() - order.anchored_length() <= self.config.min_deferred_entry_count
            && self
                .overlay
                .can_shrink_to(self.config.overlay_bytes / EARLY_SPILL_DIVISOR)
    }

    /// Publishes the overlay, after adding the local writes that the round's target lacks.
    ///
    /// Local writes wait only while the view is replaced, unless they keep overtaking the worker.
    fn publish_view(&mut self, now: Duration) -> Result<(), ViewError> {
        let shared = self.shared.clone();
        let (mut held_lock, mut compared_count) = (None, 0);
        let mut previous = shared.get_published();
        for attempt in 1.. {
            // Spilling waits for the disk, so it is not done while local writes wait.
            let may_spill = held_lock.is_none() && self.maintenance.can_write(now);
            self.add_local_writes(previous.as_deref())?;
            if !self.apply_tail(u64::MAX, may_spill, now)? {
                return Ok(());
            }
            let next = self.build_published();
            if let Some(previous) = &previous {
                // A write depends on the earlier ones, so it moves none of them.
                let writes = previous.local_writes.iter().skip(compared_count);
                compare_local_writes(writes, &next, self.overlay.changes_mut())?;
                compared_count = previous.local_writes.len();
            }
            let lock = held_lock.take().unwrap_or_else(|| shared.write_lock.lock());
            previous = shared.get_published();
            if previous.as_ref().map_or(0, |view| view.local_writes.len()) == compared_count {
                self.replace_published(previous.as_deref(), next);
                break;
            }
            held_lock = Some(lock).filter(|_| attempt >= MAX_UNLOCKED_ATTEMPTS);
        }
        let next_part = self.get_round().target.with_next_part();
        if next_part.is_none() {
            self.merge_work = Default::default();
        }
        self.round = next_part.map(|target| Round::new(target, 0));
        shared.notify_listener();
        Ok(())
    }

    /// Adds the local writes of `published` that the round's target lacks, to it and to its order.
    ///
    /// If many unpublished entries follow them, every further write would move those again. The round then ends
    /// after the first part of them: a later write depends on that part, and so moves only the next one.
    fn add_local_writes(&mut self, published: Option<&Published>) -> Result<(), ViewError> {
        let Some(published) = published else {
            return Ok(());
        };
        let round = self.round.as_mut().expect("a round is in progress");
        let writes = published.local_writes.skip(round.local_write_count);
        if writes.is_empty() || !self.shared.is_supported(round.target.chain()) {
            return Ok(());
        }
        for write in &writes {
            round.target = round.target.with_local(write.header, &write.slice);
        }
        round.local_write_count += writes.len();
        let position = self.update_order()?;
        let part_length = self.get_part_length();
        // The overlay ends at or before `position`, so it is a prefix of the part's order too.
        if let Some(part) =
            (self.get_order()).build_first_part(&published.tail, position, part_length)
        {
            self.tracker = Some(OrderTracker::new(part.clone())?);
            self.get_round().target = part;
            self.scheduler.start_measurement(Duration::ZERO, None);
        }
        Ok(())
    }

    /// The caller holds the write lock.
    fn replace_published(&mut self, previous: Option<&Published>, next: Published) {
        let events = self.list_events(previous, &next);
        self.scheduler.record_publication();
        self.status.last_error = None;
        self.share_status();
        self.shared.publish(next, self.sync_number, events);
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
                revocation: self.overlay.revocation().cloned(),
                store_generation: self.store_generation,
            }),
        }
    }

    fn list_events(&mut self, previous: Option<&Published>, next: &Published) -> Vec<Event> {
        let changes = std::mem::take(self.overlay.changes_mut());
        let Some(previous) = previous else {
            return Vec::new();
        };
        let mut events = Vec::new();
        if let Some(position) = changes
            .first_undone
            .map(|first| first.max(previous.base.point.digest.length))
            .filter(|&first| first < previous.digest.length)
        {
            self.status.reorder_count += 1;
            events.push(Event::Reordered {
                position,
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
        events
    }

    /// Parts are shorter if the merge's entries have used large rows.
    fn get_part_length(&self) -> u64 {
        let mean_bytes = self.merge_work.row_bytes / self.merge_work.entry_count.max(1);
        (self.config.step_entry_count.min(MAX_PART_ENTRIES) as u64)
            .div_ceil(1 + mean_bytes / ROW_BYTES_PER_ENTRY)
    }

    fn get_round(&mut self) -> &mut Round {
        self.round.as_mut().expect("a round is in progress")
    }

    pub(super) fn get_order(&self) -> &TailOrder {
        self.tracker
            .as_ref()
            .expect("the round's tail is ordered")
            .order()
    }
}

/// Records where local `writes` have another position or outcome in `next`.
fn compare_local_writes<'a>(
    writes: impl Iterator<Item = &'a LocalWrite>,
    next: &Published,
    changes: &mut OutcomeChanges,
) -> Result<(), ViewError> {
    for write in writes {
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
