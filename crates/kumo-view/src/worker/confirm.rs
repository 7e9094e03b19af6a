//! The first phase of a round: applying checkpoints.

use std::time::Duration;

use kumo_chain::ChainState;
use kumo_log::{EntryId, Hash};
use kumo_order::TailSnapshot;

use super::{Step, ViewWorker};
use crate::{
    LegacyInput, LegacyRows, OutcomeCode, PREVIEW_RULES_VERSION, Reason, Rows, ViewError,
    confirmed::count_excess_bytes,
    execution::{ExecutionLimit, OrderedBatch},
    find_legacy_end,
    rows::SWEEP_CURSOR_KEY,
    transition::Transition,
};

/// No further checkpoint is added to a batch whose entries have this size.
pub(super) const MAX_BATCH_BYTES: usize = 12 << 20;
/// The most checkpoints in one batch.
const MAX_BATCH_CHECKPOINTS: u64 = 8192;

/// Consecutive checkpoints, whose keys are read together.
#[derive(Default)]
struct CheckpointBatch {
    entries: OrderedBatch,
    /// The membership entries and fork proofs that took effect.
    effects: Vec<EntryId>,
    parent_hash: Hash,
    checkpoint_count: u64,
    last_hash: Hash,
    is_capture_due: bool,
    /// What follows the last checkpoint, if that may change rows or contexts.
    transition: Option<Transition>,
}

impl ViewWorker {
    /// Tells the scheduler how many of the round's unconfirmed entries the published view lacks.
    fn record_new_entries(&mut self) {
        let target = &self.round.as_ref().expect("a round is in progress").target;
        let (chain, published) = (target.chain(), self.shared.get_published());
        let published_count = published.map_or(0, |view| view.tail.count_entries_after(chain));
        let entry_count = target.count_entries() - chain.confirmed_length();
        (self.scheduler).set_new_entry_count(entry_count.saturating_sub(published_count));
    }

    /// Applies the next checkpoints of the round's target, or moves on to its tail.
    pub(super) fn advance_confirmed(&mut self, now: Duration) -> Result<Step, ViewError> {
        let chain = self.limit_target_to_supported_rules()?;
        let point = *self.confirmed.point();
        let is_behind = point.checkpoint_count < chain.checkpoint_count();
        self.status.needs_legacy_rows = find_legacy_end(&chain) == Some(point.checkpoint_count)
            && self.shared.application.get_legacy_table().is_some()
            && matches!(self.shared.inbox.lock().legacy_input, LegacyInput::Unknown);
        self.status.needs_snapshot = self.status.needs_legacy_rows
            || (is_behind && point.checkpoint_count < self.shared.history.first_index());
        let awaits_fast_forward = chain.checkpoint_count() < point.checkpoint_count
            && point.checkpoint_count <= self.shared.inbox.lock().snapshot_count;
        if self.status.needs_snapshot
            || awaits_fast_forward
            || chain.checkpoint_count() < self.maintenance.installed_count
        {
            return Ok(self.retry_later(now));
        }
        if is_behind {
            // The flush after the previous batch may have had to wait for the history's sync.
            self.enforce_budgets(now)?;
        }
        let batch = is_behind
            .then(|| self.load_checkpoints(&chain))
            .transpose()?;
        let expected_hash = batch
            .as_ref()
            .map_or(chain.last_hash(), |batch| batch.parent_hash);
        if point.checkpoint_count > 0 && point.last_hash != expected_hash {
            // The store is ahead of a history that lost checkpoints, or is from another chain.
            self.store_generation += 1;
            self.clear_confirmed_view()?;
            return Ok(Step::Busy);
        }
        self.set_legacy_rows(&chain)?;
        match batch {
            Some(batch) => (self.apply_checkpoints(&batch, &chain, now)).map(|()| Step::Busy),
            None => {
                self.record_new_entries();
                self.start_tail(now)
            }
        }
    }

    /// Deletes the legacy rows of a view that has only entries of rules version 1, or sets them if version 2 is next.
    fn set_legacy_rows(&mut self, chain: &ChainState) -> Result<(), ViewError> {
        let count = self.confirmed.point().checkpoint_count;
        let [last_version, next_version] = [count.saturating_sub(1), count]
            .map(|count| chain.membership().get_rules_version_at(count));
        if last_version != 1 || self.legacy_rules_version == Some(next_version) {
            return Ok(());
        }
        let input = self.shared.inbox.lock().legacy_input.clone();
        let Some(table) = self.shared.application.get_legacy_table() else {
            return Ok(());
        };
        let expected = match (&input, find_legacy_end(chain) == Some(count)) {
            (LegacyInput::Preview, _) | (LegacyInput::Unknown, true) => return Ok(()),
            (LegacyInput::Rows(rows), true) => &**rows,
            (_, false) => &LegacyRows::new(),
        };
        let changes = table.compute_changes(&self.confirmed.build_stack(), expected)?;
        if changes.layer.row_count() > 0 {
            self.status.legacy_change_checkpoint_count = count;
            self.confirmed.push_changes(changes);
            self.confirmed.drop_cache();
            self.overlay.reset(&self.confirmed);
            self.tracker = None;
        }
        self.legacy_rules_version = Some(next_version);
        Ok(())
    }

    /// Whether the entries of rules version 1 are replayed as the preview applied them.
    fn is_replaying_preview(&self) -> bool {
        let input = &self.shared.inbox.lock().legacy_input;
        matches!(input, LegacyInput::Preview)
            && self.shared.application.get_legacy_table().is_some()
    }

    /// Returns the target's chain. If that pins newer rules, the target becomes its last supported state.
    fn limit_target_to_supported_rules(&mut self) -> Result<ChainState, ViewError> {
        let round = self.round.as_mut().expect("a round is in progress");
        let chain = round.target.chain();
        if !self.shared.is_supported(chain) {
            let get_version = |count| chain.membership().get_rules_version_at(count);
            self.status.unsupported_rules_version = Some(get_version(chain.checkpoint_count()));
            let mut counts = self.confirmed.point().checkpoint_count..chain.checkpoint_count();
            let count =
                counts.find(|&count| get_version(count) > self.shared.application.rules_version());
            let chain = match (count, self.shared.get_published()) {
                (Some(count), Some(view)) if view.chain().checkpoint_count() == count => {
                    view.chain().clone()
                }
                (Some(count), _) => self.shared.history.load_chain(count)?,
                (None, _) => chain.clone(),
            };
            round.target = TailSnapshot::empty(&chain);
            self.tracker = None;
        }
        Ok(round.target.chain().clone())
    }

    fn load_checkpoints(&mut self, chain: &ChainState) -> Result<CheckpointBatch, ViewError> {
        let first_index = self.confirmed.point().checkpoint_count;
        let end = chain
            .checkpoint_count()
            .min(first_index + MAX_BATCH_CHECKPOINTS);
        let legacy_end = find_legacy_end(chain).filter(|count| *count > first_index);
        let end = legacy_end.map_or(end, |count| end.min(count));
        let (mut batch, mut byte_count) = (CheckpointBatch::default(), 0);
        let is_sweeping = (self.confirmed.build_stack().get(SWEEP_CURSOR_KEY)?).is_some();
        let loaded_count = self.collect_read_ahead(first_index);
        // A batch has either preloaded rows for all of its entries, or none.
        let end = loaded_count.map_or(end, |count| end.min(first_index + count));
        for index in first_index..end {
            let loaded = self.read_ahead.take_checkpoint(&self.shared, index)?;
            let entry_count = loaded.count_entries();
            let excess_bytes = count_excess_bytes(entry_count, loaded.count_bytes());
            byte_count += loaded.count_bytes();
            let checkpoint = batch.entries.push_checkpoint(loaded, chain)?;
            batch
                .effects
                .extend(checkpoint.effects.iter().map(|effect| effect.entry));
            batch.checkpoint_count = index + 1;
            if index == first_index {
                batch.parent_hash = checkpoint.parent;
            }
            let previous_length = checkpoint.confirmed_length - entry_count as u64;
            let observer = self.shared.observer.get();
            batch.is_capture_due = observer.is_some_and(|observer| {
                observer.is_capture_due(&checkpoint, previous_length, excess_bytes)
            });
            let transition = Transition::new(chain, index + 1, entry_count as u64);
            batch.transition = (is_sweeping || transition.changes_context).then_some(transition);
            let is_full = batch.transition.is_some()
                || batch.entries.order.len() >= self.config.step_entry_count
                || byte_count >= MAX_BATCH_BYTES;
            if batch.checkpoint_count == chain.checkpoint_count() {
                batch.last_hash = chain.last_hash();
            } else if batch.checkpoint_count == end || batch.is_capture_due || is_full {
                batch.last_hash = checkpoint.compute_hash();
                break;
            }
        }
        self.start_read_ahead(chain, batch.checkpoint_count, batch.entries.end());
        if self.is_replaying_preview() {
            let writers = batch.entries.writers.iter_mut();
            for writer in writers.filter(|writer| writer.rules_version == 1) {
                writer.rules_version = PREVIEW_RULES_VERSION;
            }
        }
        Ok(batch)
    }

    fn apply_checkpoints(
        &mut self,
        batch: &CheckpointBatch,
        chain: &ChainState,
        now: Duration,
    ) -> Result<(), ViewError> {
        self.discard_replaced_entries();
        self.restart_recording();
        let entries = &batch.entries;
        // A failure leaves the confirmed view in the middle of the batch.
        self.needs_reload = true;
        let tail_count = self.overlay.end().saturating_sub(entries.start);
        let frees_records =
            self.is_work_obsolete(tail_count) || self.is_displacement_expected(tail_count);
        let limit = ExecutionLimit::new(self.config.execution_bytes);
        let (mut outcomes, executed_count) =
            self.overlay
                .confirm_batch(entries, &mut self.confirmed, frees_records, limit)?;
        for (outcome, &item) in outcomes.iter_mut().zip(&entries.order) {
            if *outcome == OutcomeCode::PENDING_CHANGE {
                let id = entries.get_id(item);
                *outcome = match batch.effects.contains(&id) {
                    true => OutcomeCode::APPLIED,
                    false => OutcomeCode::from_reason(Reason::INVALID_CHANGE),
                };
                let changes = self.overlay.changes_mut();
                changes.record_outcome(id, Some(OutcomeCode::APPLIED), *outcome);
            }
        }
        self.confirmed
            .finish_batch(entries, &outcomes, batch.checkpoint_count, batch.last_hash);
        if let Some(transition) = &batch.transition {
            self.apply_transition(transition)?;
        }
        self.needs_reload = false;
        self.status.entries_applied += executed_count;
        self.maintenance.record_entries(entries.order.len());
        if self.overlay.is_spilled() {
            self.maintenance.record_spill_change();
        }
        self.set_legacy_rows(chain)?;
        let deleted_bytes = self.confirmed.take_deleted_bytes();
        if let Some(observer) = self.shared.observer.get()
            && (observer.is_capture_due_after_deletion(batch.checkpoint_count, deleted_bytes)
                || batch.is_capture_due)
        {
            observer.handle_capture(self.confirmed.capture_rows());
            if let Some(changes) = self.confirmed.take_recording() {
                self.shared.recordings.lock().push_changes(changes);
            }
            self.restart_recording();
        }
        self.enforce_budgets(now)
    }

    /// Starts to record the changes of the confirmed view, unless that is disabled or in progress.
    pub(super) fn restart_recording(&mut self) {
        let mut recordings = self.shared.recordings.lock();
        recordings.open_count = (recordings.is_enabled).then(|| self.confirmed.start_recording());
        if !recordings.is_enabled {
            self.confirmed.take_recording();
            recordings.finished.clear();
        }
    }

    /// Discards the overlay if a fork may have replaced one of its entries, since it knows them by id.
    pub(super) fn discard_replaced_entries(&mut self) {
        let generation = self.round.as_ref().map(|round| round.target.generation());
        let executed_generation = self
            .tracker
            .as_ref()
            .map(|tracker| tracker.order().snapshot().generation());
        if executed_generation != generation {
            self.overlay.reset(&self.confirmed);
            self.tracker = None;
        }
    }
}
