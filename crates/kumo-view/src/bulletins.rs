//! Confirmed facts that confirmers have reported, and that the view may lack. They change no row and no outcome.

use std::ops::Bound;
use std::sync::Arc;

use kumo_chain::ChainState;
use kumo_log::EntryId;

use crate::{ConfirmedOutcome, Outcome, RowVisitor, Rows, ViewError};

/// The key and the value of an [urgent row](crate::Application::list_urgent_rows).
pub type UrgentRow = (Vec<u8>, Vec<u8>);

/// The final position and outcome of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// Its position in the confirmed order.
    pub position: u64,
    /// What every confirmed view does with it.
    pub outcome: Outcome,
}

/// The content of a node's bulletins. Cloning is O(1).
#[derive(Clone, Debug, Default)]
pub struct Bulletins {
    /// The greatest confirmed length that one of them states.
    pub confirmed_length: u64,
    /// The final results of entries that the node stores.
    pub decisions: imbl::OrdMap<EntryId, ConfirmedOutcome>,
    /// The value of each [urgent row](crate::Application::list_urgent_rows), with the checkpoint count of its bulletin.
    pub rows: imbl::OrdMap<Vec<u8>, (u64, Arc<[u8]>)>,
}

impl Bulletins {
    /// Removes what the confirmed view of `chain` shows.
    pub fn remove_reached(&mut self, chain: &ChainState) {
        let mut next = self.decisions.get_min().map(|(id, _)| *id);
        while let Some(first) = next {
            let end = EntryId {
                index: chain.get_log_length(&first.log).max(first.index),
                ..first
            };
            for id in Vec::from_iter(self.decisions.range(first..end).map(|(id, _)| *id)) {
                self.decisions.remove(&id);
            }
            let log_end = EntryId {
                index: u64::MAX,
                ..first
            };
            let mut later = (self.decisions).range((Bound::Excluded(log_end), Bound::Unbounded));
            next = later.next().map(|(id, _)| *id);
        }
    }
}

/// The urgent rows of the bulletins that one view has not reached.
#[derive(Clone, Copy)]
pub struct UrgentRows<'a> {
    pub(crate) bulletins: &'a Bulletins,
    /// The view's checkpoint count.
    pub(crate) checkpoint_count: u64,
}

impl UrgentRows<'_> {
    /// Whether no bulletin has any.
    pub fn is_empty(&self) -> bool {
        self.bulletins.rows.is_empty()
    }
}

impl Rows for UrgentRows<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
        let row = (self.bulletins.rows.get(key)).filter(|row| row.0 > self.checkpoint_count);
        Ok(row.map(|(_, value)| value.to_vec()))
    }

    fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        visit: &mut RowVisitor<'_>,
    ) -> Result<(), ViewError> {
        let _ = (self.bulletins.rows.range(start.to_vec()..))
            .take_while(|(key, _)| end.is_none_or(|end| key.as_slice() < end))
            .filter(|(_, (count, _))| *count > self.checkpoint_count)
            .try_for_each(|(key, (_, value))| visit(key, value));
        Ok(())
    }
}
