//! The executed unconfirmed entries: spilled segments on disk, then a window in memory.
//!
//! The overlay always starts at the confirmed length, and holds a prefix of the tail's order.

mod outcomes;
mod segment;
mod spill;
mod window;

#[cfg(feature = "fuzzing")]
pub use segment::check_segment;

use std::{collections::BTreeMap, sync::Arc};

use hashbrown::HashMap;
use kumo_chain::ChainState;
use kumo_log::{EntryId, LogId, PublicKey};
use kumo_order::{OrderReader, TailOrder};
use kumo_store::{FileSystem, view_store::ViewStore};

pub(crate) use self::outcomes::OutcomeList;
use self::{
    segment::Segment,
    spill::{SegmentBounds, Spill, SpillInputs},
    window::{ApplyOutput, Window},
};
use crate::{
    Application, Digest, OutcomeCode, RebaseStrategy, ViewError, Writer,
    confirmed::ConfirmedView,
    execution::{Executor, OrderedBatch},
    rows::RowStack,
};

/// The most changed outcomes that one publication lists.
const MAX_LISTED_CHANGES: usize = 4096;

/// How entries that readers may have seen changed since the last publication.
#[derive(Default)]
pub(crate) struct OutcomeChanges {
    /// The first position that was undone.
    pub first_undone: Option<u64>,
    pub outcomes: BTreeMap<EntryId, OutcomeCode>,
    /// Whether `outcomes` may lack a change.
    pub is_incomplete: bool,
    /// For each log whose records were freed, the index of the first one and their outcomes.
    released: HashMap<LogId, (u64, Vec<Option<OutcomeCode>>), foldhash::fast::RandomState>,
}

impl OutcomeChanges {
    #[inline]
    pub fn record_outcome(&mut self, id: EntryId, old: Option<OutcomeCode>, new: OutcomeCode) {
        let old = old.or_else(|| self.find_released_outcome(id));
        if old.is_some_and(|old| old != new && !(old.is_applied() && new.is_applied())) {
            if self.outcomes.len() < MAX_LISTED_CHANGES || self.outcomes.contains_key(&id) {
                self.outcomes.insert(id, new);
            } else {
                self.is_incomplete = true;
            }
        }
    }

    #[inline]
    fn find_released_outcome(&self, id: EntryId) -> Option<OutcomeCode> {
        let (first_index, outcomes) = self.released.get(&id.log)?;
        *outcomes.get(id.index.checked_sub(*first_index)? as usize)?
    }

    pub fn record_undo(&mut self, position: u64) {
        self.first_undone = Some(
            self.first_undone
                .map_or(position, |first| first.min(position)),
        );
    }
}

pub(crate) struct Overlay {
    spill: Spill,
    window: Window,
    outcomes: OutcomeList,
    /// The roles with which the entries were executed.
    writers: BTreeMap<PublicKey, Writer>,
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
            window: Window::new(Executor::new(application), 0),
            outcomes: OutcomeList::default(),
            writers: BTreeMap::new(),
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

    pub fn is_spilled(&self) -> bool {
        self.spill.get_end().is_some()
    }

    /// Whether [`maintain`](Self::maintain) has files to delete.
    pub fn has_stale_data(&self) -> bool {
        self.spill.has_stale_data()
    }

    pub fn memory_bytes(&self) -> usize {
        self.window.memory_bytes()
    }

    /// Whether the window exceeds `byte_count`, and has entries that a spill would remove.
    pub fn can_shrink_to(&self, byte_count: usize) -> bool {
        self.memory_bytes() > byte_count && self.window.entry_count() > 0
    }

    pub fn changes_mut(&mut self) -> &mut OutcomeChanges {
        &mut self.changes
    }

    /// Discards everything, and continues at the end of `confirmed`.
    pub fn reset(&mut self, confirmed: &ConfirmedView) {
        let position = confirmed.point().digest.length;
        if self.is_spilled() || self.window.has_records() {
            self.changes.record_undo(position.min(self.window.start()));
            self.changes.is_incomplete = true;
        }
        self.spill.clear();
        self.window = self.window.clone_empty(position);
        self.outcomes = OutcomeList::new(position);
        self.writers.clear();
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
            inputs.confirmed == confirmed.point().digest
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
            let writers = inputs.writers.into_iter();
            self.writers = writers.map(|writer| (writer.key, writer)).collect();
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
    /// the overlay has executed in the same order is not executed again. Returns the outcomes, and the
    /// number of executed entries.
    ///
    /// With `frees_records`, a batch that displaces the overlay frees its records instead of keeping them for
    /// the next reorder.
    pub fn confirm_batch(
        &mut self,
        batch: &OrderedBatch,
        confirmed: &mut ConfirmedView,
        frees_records: bool,
    ) -> Result<(Vec<OutcomeCode>, u64), ViewError> {
        let has_other_roles = |writer: &Writer| {
            self.writers
                .get(&writer.key)
                .is_some_and(|old| old != writer)
        };
        if batch.writers.iter().any(has_other_roles) {
            self.reset(confirmed);
        }
        let mut outcomes = Vec::with_capacity(batch.order.len());
        while outcomes.len() < batch.order.len()
            && self.adopt_prefix(batch, confirmed, &mut outcomes)?
        {}
        let position = batch.start + outcomes.len() as u64;
        let executed_count = (batch.order.len() - outcomes.len()) as u64;
        if executed_count == 0 {
            self.outcomes.release_before(position);
            return Ok((outcomes, 0));
        }
        self.undo_to(position, position)?;
        if frees_records {
            for (first, outcomes) in self.window.iter_outcomes() {
                let released = self.changes.released.entry(first.log);
                released.or_insert((first.index, outcomes));
            }
            self.window = self.window.clone_empty(position);
        }
        let changes = confirmed.execute_batch(batch, &mut outcomes)?;
        if !self.changes.released.is_empty() {
            for (&item, &outcome) in batch.order.iter().zip(&outcomes) {
                self.changes
                    .record_outcome(batch.get_id(item), None, outcome);
            }
        }
        self.window
            .skip_batch(batch, &outcomes, &changes.layer, &mut self.changes);
        self.outcomes = OutcomeList::new(self.window.start());
        confirmed.push_changes(changes);
        Ok((outcomes, executed_count))
    }

    /// Undoes the entries from `position` on, and any earlier ones in the same spilled segment.
    pub fn undo_to(&mut self, position: u64, confirmed_length: u64) -> Result<(), ViewError> {
        if position >= self.end() {
            return Ok(());
        }
        self.changes.record_undo(position);
        if position >= self.window.start() {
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

    /// Applies up to `max_count` entries of `order` from `reader`, which is at the overlay's end. Returns how
    /// many were executed rather than reused.
    pub fn append_entries(
        &mut self,
        order: &TailOrder,
        reader: &mut OrderReader,
        max_count: usize,
        confirmed: &ConfirmedView,
        strategy: RebaseStrategy,
    ) -> Result<u64, ViewError> {
        assert_eq!(
            reader.position(),
            self.end(),
            "the reader is not at the overlay's end"
        );
        let chain = order.snapshot().chain();
        let get_writer = |key| {
            let describe =
                || Writer::from_membership(chain.membership(), key, chain.checkpoint_count());
            self.writers.entry(key).or_insert_with(describe).clone()
        };
        // Ordering anchored entries loads them anyway. Loose ones are ordered without their bytes.
        let logs = if self.window.has_undone_records()
            && reader.position() >= order.anchored_length()
        {
            self.window
                .find_records(&reader.read_ids(max_count)?, order.snapshot(), get_writer)?
        } else {
            self.window
                .create_records(&OrderedBatch::read_tail(reader, max_count)?, get_writer)
        };
        let base = self.spill.stack_on(confirmed.build_stack());
        let ApplyOutput {
            outcomes,
            executed_count,
            escrow_rejections,
        } = self
            .window
            .apply_records(&logs, &base, strategy, &mut self.changes)?;
        self.outcomes.extend(&outcomes);
        self.outcomes.escrow_rejections.extend(escrow_rejections);
        Ok(executed_count)
    }

    /// Moves the window's older entries to disk. So that a shallow reorder reaches no segment, the
    /// newest entries of `order` stay in memory: half a window if they are loose, and less if anchored.
    pub fn spill_window(
        &mut self,
        confirmed: &ConfirmedView,
        order: &TailOrder,
    ) -> Result<(), ViewError> {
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
                .push_segment(bounds, (&bytes, &changes.layer), &outcomes, &inputs)?;
        }
        self.window = self.window.compact();
        Ok(())
    }

    /// Returns the latest view's rows, digest and unconfirmed outcomes. No entry may be left to redo.
    pub fn publish(&mut self, confirmed: &ConfirmedView) -> (RowStack, Digest, OutcomeList) {
        if self.window.entry_count() == 0 && !self.is_spilled() {
            self.window = self.window.clone_empty(self.end());
            self.reset(confirmed);
        } else if self.window.needs_compaction() {
            self.window = self.window.compact();
        }
        let base = self.get_window_base(confirmed);
        let (length, order_hash) = (self.end(), base.order_hash + self.window.order_hash());
        let (layers, hash_change) = self.window.publish_rows();
        let rows = self
            .spill
            .stack_on(confirmed.build_stack())
            .with_layers(layers);
        let digest = Digest {
            length,
            order_hash,
            view_hash: base.view_hash + hash_change,
        };
        (rows, digest, self.outcomes.clone())
    }

    /// Lets a restart keep the spilled segments. The overlay must be a prefix of `order`.
    pub fn save_spill(
        &mut self,
        confirmed: &ConfirmedView,
        order: &TailOrder,
    ) -> Result<(), ViewError> {
        match self.spill.get_end() {
            Some(end) => self
                .spill
                .save_inputs(&self.describe_inputs(confirmed, order, end.length)),
            None => Ok(()),
        }
    }

    /// Runs one step of maintenance on disk, and returns whether there was any to do.
    pub fn maintain(&mut self) -> Result<bool, ViewError> {
        self.spill.maintain()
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
        confirmed.adopt_entries(batch, &batch.order[outcomes.len()..][..count], changes);
        let positions = position..position + count as u64;
        outcomes.extend(positions.filter_map(|position| self.outcomes.get(position)));
        Ok(count > 0)
    }

    fn get_window_base(&self, confirmed: &ConfirmedView) -> Digest {
        self.spill.get_end().unwrap_or(confirmed.point().digest)
    }

    fn describe_inputs(
        &self,
        confirmed: &ConfirmedView,
        order: &TailOrder,
        end: u64,
    ) -> SpillInputs {
        let rejections = self.outcomes.escrow_rejections.range(..end);
        SpillInputs {
            confirmed: confirmed.point().digest,
            mark: order.create_mark(end),
            writers: self.writers.values().cloned().collect(),
            escrow_rejections: rejections
                .map(|(&position, &key)| (position, key))
                .collect(),
        }
    }
}

fn is_current(writer: &Writer, chain: &ChainState) -> bool {
    *writer == Writer::from_membership(chain.membership(), writer.key, chain.checkpoint_count())
}
