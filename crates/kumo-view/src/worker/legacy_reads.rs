//! Finds the first confirmed entry that reads a [legacy row](crate::LegacyRows) which the view lacks.
//!
//! An entry's result depends only on the rows that it reads. So until that entry, outcomes and all other rows are the
//! same for every choice of legacy rows. The overlay keeps no read sets, so each entry is executed once more here.

use std::collections::BTreeSet;

use kumo_chain::ChainState;
use kumo_log::{EntryId, Payload, codec};

use super::ViewWorker;
use crate::{
    Conflict, Digest, LegacyTable, Rows, ViewError,
    execution::{BatchExecutor, ExecutionLimit, Executor, OrderedBatch, SlotId},
    find_legacy_end, receipt_index,
    rows::{LEGACY_DEPENDENCY_KEY, Layer, LayerList},
};

/// What the entries of one batch read.
pub(super) struct LegacyReads {
    table: LegacyTable,
    /// The position of each entry that read an absent row of `table`, and that row's conflict.
    misses: Vec<(u64, EntryId)>,
    /// The [marker key](encode_marker_key) of each conflict that an entry found open.
    marker_keys: BTreeSet<Vec<u8>>,
}

/// The key of a local row which says that a conflict was open after rules version 1, and so has no legacy row.
fn encode_marker_key(conflict_key: &[u8]) -> Vec<u8> {
    [LEGACY_DEPENDENCY_KEY, conflict_key].concat()
}

impl ViewWorker {
    /// Traces `batch`, which follows the confirmed view, if it may have the first dependency. It changes no row.
    pub(super) fn trace_legacy_reads(
        &self,
        batch: &OrderedBatch,
        chain: &ChainState,
    ) -> Result<Option<LegacyReads>, ViewError> {
        let checkpoint_count = self.confirmed.point().checkpoint_count;
        let table = self.shared.application.get_legacy_table().filter(|_| {
            self.shared.lacks_legacy_rows()
                && find_legacy_end(chain).is_some_and(|end_index| end_index <= checkpoint_count)
        });
        let Some(table) = table else {
            return Ok(None);
        };
        let base = self.confirmed.build_stack();
        if base.get(LEGACY_DEPENDENCY_KEY)?.is_some() {
            return Ok(None);
        }
        let limit = ExecutionLimit {
            entry_count: 1,
            ..ExecutionLimit::new(self.config.execution_bytes)
        };
        let (mut misses, mut marker_keys) = (Vec::new(), BTreeSet::new());
        let (mut layers, mut outcomes) = (LayerList::default(), Vec::new());
        for position in batch.start..batch.end() {
            // The table of a new executor has exactly the keys that one entry used.
            let mut executor = BatchExecutor::new(Executor::new(self.shared.application.clone()));
            let (rows, mut digest) = (base.clone().with_layers(&layers), Digest::default());
            let changes =
                executor.execute_batch(batch, &rows, limit, &mut digest, &mut outcomes)?;
            let slots = executor.table_mut();
            for key in (0..slots.slot_count()).map(|slot| slots.get_key(slot as SlotId)) {
                if Conflict::is_key(key) && rows.get(key)?.is_some() {
                    marker_keys.insert(encode_marker_key(key));
                } else if key.starts_with(&[table.key_prefix]) && rows.get(key)?.is_none() {
                    misses.extend((table.decode_conflict_id)(key).map(|id| (position, id)));
                }
            }
            layers.push(changes.layer);
        }
        Ok(Some(LegacyReads {
            table,
            misses,
            marker_keys,
        }))
    }

    /// Stores the result of `reads` in local rows. The confirmed view must include their batch.
    pub(super) fn record_legacy_reads(
        &mut self,
        reads: LegacyReads,
        chain: &ChainState,
    ) -> Result<(), ViewError> {
        let mut markers = Layer::default();
        for key in &reads.marker_keys {
            markers.push(key, Some(&[]));
        }
        self.confirmed.push_local_rows(markers);
        for (position, id) in reads.misses {
            if self.may_have_legacy_row(&reads.table, id, chain)? {
                let mut layer = Layer::default();
                layer.push(LEGACY_DEPENDENCY_KEY, Some(&codec::encode(&position)));
                self.confirmed.push_local_rows(layer);
                break;
            }
        }
        Ok(())
    }

    /// Whether rules version 1 may have closed the conflict `id` with a legacy row. A pruned entry may have one.
    fn may_have_legacy_row(
        &self,
        table: &LegacyTable,
        id: EntryId,
        chain: &ChainState,
    ) -> Result<bool, ViewError> {
        let rows = self.confirmed.build_stack();
        let marker = rows.get(&encode_marker_key(&Conflict::encode_key(id)))?;
        if marker.is_some() || id.index >= chain.get_log_length(&id.log) {
            return Ok(false);
        }
        let position = match receipt_index::read_outcomes(&rows, id.log, id.index..id.index + 1)?[0]
        {
            Some(item) if item.outcome.is_applied() => return Ok(false),
            Some(item) => item.position,
            None => return Ok(true),
        };
        // Damaged history must not stop the view, so it counts as pruned.
        let Ok(batch) = self.shared.load_confirmed_batch(position, chain) else {
            return Ok(true);
        };
        let item = batch.order[(position - batch.start) as usize];
        Ok(batch.get_context(item).rules_version() == 1
            && matches!(batch.get_payload(item), Payload::Operation { bytes, writer_applied: true, .. } if (table.may_have_row)(bytes)))
    }
}
