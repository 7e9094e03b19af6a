//! The executed unconfirmed entries: spilled segments or an unrecorded prefix, then a window in memory.
//!
//! The overlay always starts at the confirmed length, and holds a prefix of the tail's order.

mod outcome_changes;
mod outcomes;
mod segment;
mod spill;
mod spill_writes;
mod unrecorded;
mod window;

#[cfg(feature = "fuzzing")]
pub use segment::check_segment;

use std::{collections::BTreeMap, sync::Arc};

use kumo_chain::ChainState;
use kumo_log::{LogId, PublicKey};
use kumo_order::{OrderReader, TailOrder};
use kumo_store::{FileSystem, view_store::ViewStore};

pub(crate) use self::{outcome_changes::OutcomeChanges, outcomes::OutcomeList};
use self::{
    segment::Segment,
    spill::{SegmentBounds, Spill, SpillInputs},
    spill_writes::SpillDisk,
    unrecorded::UnrecordedPrefix,
    window::Window,
};
use crate::{
    Application, Digest, OutcomeCode, RebaseStrategy, ViewError, Writer,
    confirmed::ConfirmedView,
    execution::{BatchExecutor, ExecutionLimit, ExecutionWork, Executor, OrderedBatch},
    revocation::ActiveRevocation,
    rows::{Layer, RowStack, SWEEP_CURSOR_KEY},
};

pub(crate) struct Overlay {
    spill: Spill,
    /// Never present together with spilled segments.
    unrecorded: Option<UnrecordedPrefix>,
    window: Window,
    /// Whether the last checkpoints that met executed entries confirmed them in the same order.
    is_order_confirmed: bool,
    /// Whether the window has moved behind confirmed entries, and has not been compared with the order since.
    is_shifted: bool,
    outcomes: OutcomeList,
    /// The roles with which the entries were executed.
    writers: BTreeMap<PublicKey, Writer>,
    /// It has no certificate, so no checkpoint and no later process may reuse what was executed with it.
    revocation: Option<Arc<ActiveRevocation>>,
    changes: OutcomeChanges,
}

impl Overlay {
    pub fn new(
        application: Arc<dyn Application>,
        store: Box<dyn ViewStore>,
        file_system: Arc<dyn FileSystem>,
    ) -> Self {
        Self {
            spill: Spill::new(store, file_system),
            unrecorded: None,
            is_order_confirmed: false,
            is_shifted: false,
            window: Window::new(Executor::new(application), 0),
            outcomes: OutcomeList::default(),
            writers: BTreeMap::new(),
            revocation: None,
            changes: OutcomeChanges::default(),
        }
    }

    /// The position after the last executed entry.
    pub fn end(&self) -> u64 {
        self.window.end()
    }

    /// Whether undone entries have records, with which a reorder repeats their writes.
    pub fn has_undone_records(&self) -> bool {
        self.window.has_undone_records()
    }

    pub fn count_undone_records(&self) -> u64 {
        self.window.count_undone_records() as u64
    }

    pub fn is_spilled(&self) -> bool {
        self.spill.get_end().is_some()
    }

    pub fn has_written_segment(&self) -> bool {
        self.spill.has_written_segment()
    }

    /// Whether [`free_disk_space`](Self::free_disk_space) has files to delete.
    pub fn has_stale_data(&self) -> bool {
        self.spill.has_stale_data()
    }

    pub fn memory_bytes(&self) -> usize {
        let unrecorded = self.unrecorded.as_ref();
        self.window.memory_bytes() + unrecorded.map_or(0, UnrecordedPrefix::memory_bytes)
    }

    pub fn has_unrecorded_prefix(&self) -> bool {
        self.unrecorded.is_some()
    }

    /// Whether the next checkpoints are expected to confirm entries in the overlay's order.
    pub fn is_order_confirmed(&self) -> bool {
        self.is_order_confirmed
    }

    /// Records that the node misses checkpoints, which will precede its entries.
    pub fn expect_other_order(&mut self) {
        self.is_order_confirmed = false;
    }

    /// Discards every entry and record. Those that are appended before the position `limit` get no record.
    pub fn begin_unrecorded_prefix(
        &mut self,
        confirmed: &ConfirmedView,
        limit: u64,
    ) -> Result<(), ViewError> {
        let digest = confirmed.point().digest;
        self.discard_from(digest.length, digest.length)?;
        self.free_records(digest.length);
        let executor = BatchExecutor::new(self.window.create_executor());
        self.unrecorded = Some(UnrecordedPrefix::new(executor, digest, limit));
        Ok(())
    }

    pub fn disk_mut(&mut self) -> &mut SpillDisk {
        &mut self.spill.disk
    }

    /// Whether the window exceeds `byte_count`, and has entries that a spill would remove.
    pub fn can_shrink_to(&self, byte_count: usize) -> bool {
        self.memory_bytes() > byte_count && self.window.entry_count() > 0
    }

    /// Compacts the window if garbage has brought it near `budget_bytes`, where the next reorder would spill
    /// it. Returns whether it did. No entry may be left to redo.
    pub fn compact_near_budget(&mut self, budget_bytes: usize) -> bool {
        let is_due = self.memory_bytes() > budget_bytes / 4 * 3
            && self.window.garbage_bytes() > budget_bytes / 16;
        if is_due {
            self.window = self.window.compact();
        }
        is_due
    }

    pub fn changes_mut(&mut self) -> &mut OutcomeChanges {
        &mut self.changes
    }

    /// Discards everything, and continues at the end of `confirmed`.
    pub fn reset(&mut self, confirmed: &ConfirmedView) {
        let position = confirmed.point().digest.length;
        // Readers may have seen entries that the overlay has already discarded.
        if self.unrecorded.take().is_some()
            || self.is_spilled()
            || self.window.has_records()
            || self.changes.discarded_end > 0
        {
            self.changes.record_undo(0);
            self.changes.is_incomplete = true;
        }
        self.is_shifted = false;
        self.spill.clear();
        self.window = self.window.clone_empty(position);
        self.outcomes = OutcomeList::new(position);
        self.writers.clear();
    }

    pub fn revocation(&self) -> Option<&Arc<ActiveRevocation>> {
        self.revocation.as_ref()
    }

    /// Discards everything, and executes later entries with `revocation`.
    pub fn set_revocation(
        &mut self,
        revocation: Option<Arc<crate::Revocation>>,
        confirmed: &ConfirmedView,
    ) {
        self.reset(confirmed);
        let mut executor = self.window.create_executor();
        let revocation = revocation.map(ActiveRevocation::new).map(Arc::new);
        executor.revocation.clone_from(&revocation);
        self.window = Window::new(executor, self.end());
        self.revocation = revocation;
    }

    /// Takes over the segments of an earlier process if they are a prefix of `order`. The overlay must be
    /// empty.
    pub fn restore(
        &mut self,
        confirmed: &ConfirmedView,
        order: &TailOrder,
    ) -> Result<(), ViewError> {
        let chain = order.snapshot().chain();
        let restored = self.spill.restore(|inputs| {
            self.revocation.is_none()
                && inputs.confirmed == confirmed.point().digest
                && inputs
                    .writers
                    .iter()
                    .all(|writer| is_current(writer, chain))
                && order.matches_mark(&inputs.mark).unwrap_or(false)
        })?;
        if let Some((inputs, start, outcomes)) = restored {
            self.window = self.window.clone_empty(start + outcomes.len() as u64);
            self.outcomes = OutcomeList::new(start);
            self.outcomes.extend(&outcomes);
            self.outcomes.escrow_rejections = inputs.escrow_rejections.into_iter().collect();
            let keys = inputs.writers.into_iter().map(|writer| writer.key);
            self.writers = keys.map(|key| (key, describe_writer(chain, key))).collect();
        }
        Ok(())
    }

    /// Discards everything if an executed entry's writer has other roles in `chain`.
    pub fn check_membership(&mut self, chain: &ChainState, confirmed: &ConfirmedView) {
        if !self
            .writers
            .values()
            .all(|writer| is_current(writer, chain))
        {
            self.reset(confirmed);
        }
    }

    /// Applies a confirmed `batch` to `confirmed`, and moves the overlay behind it. The longest prefix that
    /// the overlay has executed in the same order is not executed again, nor is a window that is independent of the
    /// rest of `batch`. Returns the outcomes, and the
    /// number of executed entries.
    ///
    /// With `frees_records`, a batch that displaces the overlay frees its records instead of keeping them for
    /// the next reorder.
    pub fn confirm_batch(
        &mut self,
        batch: &OrderedBatch,
        confirmed: &mut ConfirmedView,
        frees_records: bool,
        mut limit: ExecutionLimit,
    ) -> Result<(Vec<OutcomeCode>, u64), ViewError> {
        let has_other_roles = |writer: &Writer| {
            self.writers
                .get(&writer.key)
                .is_some_and(|old| old != writer)
        };
        if self.revocation.is_some() || batch.writers.iter().any(has_other_roles) {
            self.reset(confirmed);
        }
        if let Some(prefix) = &self.unrecorded {
            let mut pairs = prefix.iter_logs().zip(&batch.order);
            self.is_order_confirmed = pairs.all(|(log, &item)| log == batch.get_id(item).log);
            drop(pairs);
            self.changes.record_undo(batch.start);
            self.discard_from(batch.start, batch.start)?;
        }
        let (mut outcomes, end) = (Vec::with_capacity(batch.order.len()), self.end());
        let max_cache_bytes = confirmed.cache_bytes().saturating_add(limit.byte_count);
        while outcomes.len() < batch.order.len()
            && self.adopt_prefix(batch, confirmed, &mut outcomes)?
        {
            if confirmed.cache_bytes() > max_cache_bytes {
                confirmed.drop_cache();
            }
        }
        let position = batch.start + outcomes.len() as u64;
        let executed_count = (batch.order.len() - outcomes.len()) as u64;
        if end > batch.start {
            self.is_order_confirmed = position == end.min(batch.end());
        }
        if executed_count == 0 {
            self.outcomes.release_before(position);
            return Ok((outcomes, 0));
        }
        let mut may_shift =
            !frees_records && !self.is_spilled() && self.window.can_shift_behind(batch);
        if !may_shift {
            self.undo_to(position, position)?;
        }
        if frees_records {
            self.free_records(position);
        }
        let changes = loop {
            let start = outcomes.len();
            let changes = confirmed.execute_batch(batch, limit, &mut outcomes)?;
            if outcomes.len() == batch.order.len() {
                break changes;
            }
            let attempted_count = limit.entry_count.min(batch.order.len() - start);
            limit.record_attempt(attempted_count, outcomes.len() - start);
            if std::mem::take(&mut may_shift) {
                self.undo_to(position, position)?;
            }
            // Records would keep base values from before these changes.
            self.free_records(position);
            confirmed.push_changes(changes);
            confirmed.drop_cache();
        };
        if self.changes.has_released_outcomes() {
            for (&item, &outcome) in batch.order.iter().zip(&outcomes) {
                self.changes
                    .record_outcome(batch.get_id(item), None, outcome);
            }
        }
        if may_shift && !self.window.has_row_of(&changes.layer) {
            self.changes.record_undo(position);
            self.window.shift_to(batch.end());
            self.outcomes.release_before(position);
            self.outcomes.shift_positions(executed_count);
            self.is_shifted = true;
        } else {
            self.undo_to(position, position)?;
            self.window
                .skip_batch(batch, &outcomes, &changes.layer, &mut self.changes);
            self.outcomes = OutcomeList::new(self.window.start());
        }
        confirmed.push_changes(changes);
        Ok((outcomes, executed_count))
    }

    /// If checkpoints have shifted the overlay since the last call, returns the position up to which it has `order`.
    pub fn compare_shifted_entries(&mut self, order: &TailOrder) -> Result<Option<u64>, ViewError> {
        (std::mem::take(&mut self.is_shifted))
            .then(|| self.window.find_first_difference(order))
            .transpose()
    }

    /// Discards every entry and record, but keeps their outcomes, so that changed ones are reported.
    pub fn discard_executions(&mut self, confirmed: &ConfirmedView) -> Result<(), ViewError> {
        let position = confirmed.point().digest.length;
        self.discard_from(position, position)?;
        self.free_records(position);
        self.writers.clear();
        if self.changes.is_incomplete {
            self.changes.record_undo(position);
        }
        Ok(())
    }

    /// Undoes every entry if one may have used a row that `layer` changes in `confirmed`. Of the entries in memory,
    /// only those that did are executed again.
    pub fn replace_confirmed_rows(
        &mut self,
        layer: &Layer,
        confirmed: &ConfirmedView,
    ) -> Result<(), ViewError> {
        if self.is_spilled() || self.unrecorded.is_some() {
            if layer.iter().any(|(key, _)| key != SWEEP_CURSOR_KEY) {
                self.reset(confirmed);
            }
        } else if self.window.has_row_of(layer) {
            self.discard_from(self.window.start(), self.window.start())?;
            self.window.replace_base_rows(layer);
        }
        Ok(())
    }

    /// Undoes the entries from `position` on, and any earlier ones in the same spilled segment or unrecorded prefix.
    pub fn undo_to(&mut self, position: u64, confirmed_length: u64) -> Result<(), ViewError> {
        if position < self.end().max(self.changes.discarded_end) {
            self.changes.record_undo(position);
        }
        if position >= self.end() {
            return Ok(());
        }
        self.discard_from(position, confirmed_length)
    }

    /// Like [`undo_to`](Self::undo_to), without reporting a reorder.
    fn discard_from(&mut self, position: u64, confirmed_length: u64) -> Result<(), ViewError> {
        self.changes.discarded_end = self.changes.discarded_end.max(self.end());
        let is_reached = |prefix: &mut UnrecordedPrefix| {
            position < prefix.end.length || position == confirmed_length
        };
        if let Some(prefix) = self.unrecorded.take_if(is_reached) {
            prefix.release_outcomes(&self.outcomes, &mut self.changes);
            self.free_records(confirmed_length);
        } else if position >= self.window.start() {
            self.window.undo_to(position);
        } else {
            self.spill.undo_to(position)?;
            let end = self
                .spill
                .get_end()
                .map_or(confirmed_length, |end| end.length);
            self.window = self.window.clone_empty(end);
            self.changes.is_incomplete = true;
        }
        self.outcomes.truncate(self.end());
        Ok(())
    }

    /// Replaces the window by an empty one at `position`.
    fn free_records(&mut self, position: u64) {
        for (first, outcomes) in self.window.iter_outcomes() {
            self.changes.release_outcomes(first, &outcomes);
        }
        self.window = self.window.clone_empty(position);
    }

    /// Applies entries of `order` from `reader`, which is at the overlay's end, as far as `limit` allows.
    ///
    /// The reader may end up after the overlay's end. Any unrecorded prefix must then be discarded.
    pub fn append_entries(
        &mut self,
        order: &TailOrder,
        reader: &mut OrderReader,
        limit: ExecutionLimit,
        confirmed: &ConfirmedView,
        strategy: RebaseStrategy,
    ) -> Result<ExecutionWork, ViewError> {
        assert_eq!(
            reader.position(),
            self.end(),
            "the reader is not at the overlay's end"
        );
        let chain = order.snapshot().chain();
        let revoked_key = self.revocation.as_ref().map(|revocation| revocation.writer);
        let mut get_writer = |key| {
            let describe = || {
                let mut writer = describe_writer(chain, key);
                writer.is_revoked |= revoked_key == Some(key);
                writer
            };
            self.writers.entry(key).or_insert_with(describe).clone()
        };
        let base = self.spill.stack_on(confirmed.build_stack());
        let output = if let Some(prefix) = &mut self.unrecorded
            && let remaining_count @ 1.. = prefix.count_remaining_entries()
        {
            let max_count = limit.entry_count.min(remaining_count as usize);
            let batch = OrderedBatch::read_tail(reader, max_count, limit.byte_count)?;
            let batch = batch.map_writers(get_writer);
            let output = prefix.append_batch(&batch, &base, limit, &mut self.changes)?;
            self.window = self.window.clone_empty(prefix.end.length);
            output
        } else {
            // Ordering anchored entries loads them anyway. Loose ones are ordered without their bytes.
            let (start, had_undone_records) = (reader.position(), self.window.has_undone_records());
            let mut logs = None;
            if had_undone_records && start >= order.anchored_length() {
                let ids = reader.read_ids(limit.entry_count)?;
                logs = (self.window).find_records(
                    &ids,
                    order.snapshot(),
                    limit.byte_count,
                    &mut get_writer,
                )?;
                if logs.is_none() {
                    *reader = order.open_reader(start);
                }
            }
            let logs = match logs {
                Some(logs) => logs,
                None => {
                    let batch =
                        OrderedBatch::read_tail(reader, limit.entry_count, limit.byte_count)?;
                    self.window.create_records(&batch, get_writer)
                }
            };
            let base = self.stack_unrecorded_rows(base);
            let output =
                (self.window).apply_records(&logs, &base, strategy, limit, &mut self.changes)?;
            if output.outcomes.is_empty() {
                self.changes.is_incomplete |= had_undone_records;
                self.window = self.window.compact();
            }
            output
        };
        self.outcomes.extend(&output.outcomes);
        self.outcomes
            .escrow_rejections
            .extend(output.escrow_rejections);
        Ok(output.work)
    }

    /// Moves the window's older entries to disk. So that a shallow reorder reaches no segment, the
    /// newest entries of `order` stay in memory: half a window if they are loose, and less if anchored.
    pub fn spill_window(&mut self, confirmed: &ConfirmedView, order: &TailOrder) {
        assert!(
            self.unrecorded.is_none(),
            "an unrecorded prefix cannot be spilled"
        );
        let entry_count = self.window.entry_count();
        let loose_count = (order.length() - order.anchored_length()) as usize;
        let kept_count = (loose_count + entry_count / 16).min(entry_count / 2);
        let count = entry_count - kept_count.saturating_sub((order.length() - self.end()) as usize);
        self.changes.is_incomplete |= self.window.has_undone_records();
        if count > 0 && !self.window.needs_compaction() {
            let (start, order_hash) = (self.get_window_base(confirmed), self.window.order_hash());
            let (bytes, changes) = Segment::encode_prefix(&mut self.window, count);
            let end = Digest {
                length: self.window.start(),
                order_hash: start.order_hash + (order_hash - self.window.order_hash()),
                view_hash: start.view_hash + changes.hash_change,
            };
            let outcomes =
                (start.length..end.length).filter_map(|position| self.outcomes.get(position));
            let outcomes: Vec<_> = outcomes.map(|outcome| outcome.0).collect();
            let inputs = self.describe_inputs(confirmed, order, end.length);
            let bounds = SegmentBounds { start, end };
            self.spill
                .push_segment(bounds, (bytes, changes.layer), outcomes, &inputs);
        }
        self.window = self.window.compact();
    }

    /// Returns the latest view's rows, digest and unconfirmed outcomes. No entry may be left to redo.
    pub fn publish(&mut self, confirmed: &ConfirmedView) -> (RowStack, Digest, OutcomeList) {
        if let Some(prefix) = &mut self.unrecorded {
            prefix.finish_execution();
        }
        if self.window.entry_count() == 0 && !self.is_spilled() && self.unrecorded.is_none() {
            self.window = self.window.clone_empty(self.end());
            self.reset(confirmed);
        } else if self.window.needs_compaction() {
            self.window = self.window.compact();
        }
        let base = self.get_window_base(confirmed);
        let (length, order_hash) = (self.end(), base.order_hash + self.window.order_hash());
        let rows = self.stack_unrecorded_rows(self.spill.stack_on(confirmed.build_stack()));
        let (layers, hash_change) = self.window.publish_rows();
        let rows = rows.with_layers(layers);
        let digest = Digest {
            length,
            order_hash,
            view_hash: base.view_hash + hash_change,
        };
        (rows, digest, self.outcomes.clone())
    }

    /// Lets a restart keep the spilled segments. The overlay must be a prefix of `order`.
    pub fn save_spill(&mut self, confirmed: &ConfirmedView, order: &TailOrder) {
        if let Some(end) = self.spill.get_end() {
            self.spill
                .save_inputs(&self.describe_inputs(confirmed, order, end.length));
        }
    }

    /// Replaces the queued writes by the deletion of all data on disk. The overlay must be empty.
    pub fn clear_disk(&mut self) {
        self.spill.disk.push_write(spill_writes::SpillWrite::Clear);
    }

    /// Queues the deletion of unused data on disk.
    pub fn free_disk_space(&mut self) {
        self.spill.free_disk_space();
    }

    /// Moves entries that continue `outcomes` in `batch` into `confirmed`. Returns whether there were any.
    fn adopt_prefix(
        &mut self,
        batch: &OrderedBatch,
        confirmed: &mut ConfirmedView,
        outcomes: &mut Vec<OutcomeCode>,
    ) -> Result<bool, ViewError> {
        let position = batch.start + outcomes.len() as u64;
        // Each log is ordered by index, so equal sequences of logs are equal sequences of entries.
        let expected = batch.order[outcomes.len()..]
            .iter()
            .map(|&item| batch.get_id(item).log);
        let count_matches = |actual: &mut dyn Iterator<Item = LogId>| {
            let pairs = expected.zip(actual);
            pairs
                .take_while(|(expected, actual)| expected == actual)
                .count()
        };
        let (count, changes) = if self.is_spilled() {
            self.spill.take_prefix(position, count_matches)?
        } else {
            let count = count_matches(&mut self.window.iter_logs());
            (count, self.window.take_prefix(count))
        };
        let (start, positions) = (outcomes.len(), position..position + count as u64);
        outcomes.extend(positions.filter_map(|position| self.outcomes.get(position)));
        let items = &batch.order[start..][..count];
        confirmed.adopt_entries(batch, items, &outcomes[start..], changes);
        Ok(count > 0)
    }

    fn get_window_base(&self, confirmed: &ConfirmedView) -> Digest {
        let end = self.unrecorded.as_ref().map(|prefix| prefix.end);
        (end.or(self.spill.get_end())).unwrap_or(confirmed.point().digest)
    }

    fn stack_unrecorded_rows(&self, rows: RowStack) -> RowStack {
        (self.unrecorded.iter()).fold(rows, |rows, prefix| rows.with_layers(&prefix.layers))
    }

    fn describe_inputs(
        &self,
        confirmed: &ConfirmedView,
        order: &TailOrder,
        end: u64,
    ) -> SpillInputs {
        let rejections = self.outcomes.escrow_rejections.range(..end);
        let mut writers = Vec::from_iter(self.writers.values().cloned());
        if self.revocation.is_some() {
            // No application has this version, so these inputs are never restored.
            writers
                .iter_mut()
                .for_each(|writer| writer.rules_version = u32::MAX);
        }
        SpillInputs {
            confirmed: confirmed.point().digest,
            mark: order.create_mark(end),
            writers,
            escrow_rejections: rejections
                .map(|(&position, &key)| (position, key))
                .collect(),
        }
    }
}

fn is_current(writer: &Writer, chain: &ChainState) -> bool {
    *writer == describe_writer(chain, writer.key)
}

fn describe_writer(chain: &ChainState, key: PublicKey) -> Writer {
    Writer::from_chain(chain, key, chain.checkpoint_count())
}
