//! The immutable state that readers and local writes share.

use std::{ops::Range, sync::Arc};

use kumo_chain::ChainState;
use kumo_log::{EntryId, LogHeader, LogId, Slice};
use kumo_order::{TailOrder, TailSnapshot};

use crate::{
    ConfirmedPoint, Digest, OutcomeCode, ViewError,
    overlay::OutcomeList,
    receipt_index::{self, ConfirmedOutcome},
    revocation::ActiveRevocation,
    rows::{LayerList, RowStack},
};

/// Scanning this many ids of the order costs about as much as searching for one.
const MAX_SCANNED_PER_ENTRY: u64 = 1024;
const SCAN_STEP: usize = 65_536;

/// What the worker computed for one target.
pub(crate) struct WorkerView {
    pub point: ConfirmedPoint,
    pub confirmed_rows: RowStack,
    pub latest_rows: RowStack,
    pub order: TailOrder,
    pub outcomes: OutcomeList,
    /// What the unconfirmed entries were executed with.
    pub revocation: Option<Arc<ActiveRevocation>>,
    /// Changes when the stores' contents are discarded.
    pub store_generation: u64,
}

/// Entries that this node wrote on top of a published view.
#[derive(Clone)]
pub(crate) struct LocalWrite {
    pub header: LogHeader,
    pub slice: Slice,
    pub position: u64,
    pub outcomes: Arc<[OutcomeCode]>,
}

/// A worker's view, and the local writes since. Each depends on all of that view, so they follow it in
/// the rule's order.
#[derive(Clone)]
pub(crate) struct Published {
    pub base: Arc<WorkerView>,
    pub local_writes: imbl::Vector<LocalWrite>,
    pub local_layers: LayerList,
    /// See [`OutcomeList::escrow_rejections`]. Local writes are included.
    pub escrow_rejections: imbl::OrdMap<u64, kumo_log::PublicKey>,
    /// The unconfirmed entries, local writes included.
    pub tail: TailSnapshot,
    /// The latest view, local writes included.
    pub digest: Digest,
}

impl Published {
    pub fn chain(&self) -> &ChainState {
        self.tail.chain()
    }

    pub fn build_latest_stack(&self) -> RowStack {
        self.base
            .latest_rows
            .clone()
            .with_layers(&self.local_layers)
    }

    /// The number of entries of `log` in the latest view.
    pub fn get_log_length(&self, log: &LogId) -> u64 {
        self.tail
            .get_held_length(log)
            .max(self.chain().get_log_length(log))
    }

    /// The position and the outcome of each entry of `log` in `indexes`, up to the log's length. An item
    /// is `None` if it is pruned.
    pub fn locate_entries(
        &self,
        log: LogId,
        indexes: Range<u64>,
    ) -> Result<Vec<Option<ConfirmedOutcome>>, ViewError> {
        let clamp_index = |index: u64| index.min(indexes.end).max(indexes.start);
        let confirmed_end = clamp_index(self.chain().get_log_length(&log));
        let confirmed = indexes.start..confirmed_end;
        let mut items = receipt_index::read_outcomes(&self.base.confirmed_rows, log, confirmed)?;
        let ordered_end = clamp_index(self.base.order.snapshot().get_held_length(&log));
        self.locate_ordered_entries(log, confirmed_end..ordered_end, &mut items)?;
        for write in self
            .local_writes
            .iter()
            .filter(|write| write.slice.log == log)
        {
            for index in clamp_index(write.slice.start)..clamp_index(write.slice.end()) {
                let offset = index - write.slice.start;
                items.push(Some(ConfirmedOutcome {
                    position: write.position + offset,
                    outcome: write.outcomes[offset as usize],
                }));
            }
        }
        Ok(items)
    }

    fn locate_ordered_entries(
        &self,
        log: LogId,
        indexes: Range<u64>,
        items: &mut Vec<Option<ConfirmedOutcome>>,
    ) -> Result<(), ViewError> {
        if indexes.is_empty() {
            return Ok(());
        }
        let order = &self.base.order;
        let find_position = |index| order.find_position(EntryId { log, index });
        let mut push_position = |position: Option<u64>| {
            let outcome = position.and_then(|position| self.base.outcomes.get(position));
            items.push(
                position
                    .zip(outcome)
                    .map(|(position, outcome)| ConfirmedOutcome { position, outcome }),
            );
        };
        let (first, count) = (find_position(indexes.start)?, indexes.end - indexes.start);
        let last = if count == 1 {
            first
        } else {
            find_position(indexes.end - 1)?
        };
        match first.zip(last) {
            Some((first, last)) if last - first < count => {
                (first..=last).map(Some).for_each(push_position)
            }
            Some((first, last)) if last - first < count * MAX_SCANNED_PER_ENTRY => {
                let (slot, mut reader) =
                    (order.snapshot().find_slot(&log), order.open_reader(first));
                for start in (first..=last).step_by(SCAN_STEP) {
                    let ids = reader.read_ids(SCAN_STEP.min((last + 1 - start) as usize))?;
                    let matches = ids
                        .iter()
                        .zip(start..)
                        .filter(|(id, _)| Some(id.slot) == slot);
                    matches.for_each(|(_, position)| push_position(Some(position)));
                }
            }
            _ => {
                for index in indexes {
                    push_position(find_position(index)?);
                }
            }
        }
        Ok(())
    }
}
