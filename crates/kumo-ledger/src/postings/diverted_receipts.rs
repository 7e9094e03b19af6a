//! Supplies what a replay of some sites cannot compute: whether a receipt at a third site found its goods in transit.

use kumo_log::EntryId;
use kumo_view::ViewError;

use super::PostingIndex;
use super::batch::is_site_selected;
use crate::operation::{Action, MovementKind, Operation};
use crate::rows::{DecisionRow, decode_record};

impl PostingIndex<'_> {
    /// Returns whether `operation`, at `index` in the corrected conflict `id`, is a posted receipt at a selected site whose
    /// shipment has no selected end. It fails with [`ViewError::Pruned`] once the view may have collected the
    /// correction, which is ordered in `period`.
    pub(super) fn is_diverted_receipt_posted(
        &self,
        id: EntryId,
        index: usize,
        operation: &Operation<'_>,
        period: i64,
    ) -> Result<bool, ViewError> {
        let is_selected = |site| is_site_selected(&self.keys, site);
        if let Action::Move(receipt) = &operation.action
            && let MovementKind::Receipt(shipment) = receipt.kind
            && receipt.destination.is_some_and(is_selected)
            && ![shipment.from, shipment.to].into_iter().any(is_selected)
        {
            let value = self.history.read_row(&DecisionRow::encode_key(id))?;
            let row: Option<DecisionRow> = value.as_deref().map(decode_record).transpose()?;
            // A decision two periods later starts a new row, which lacks the omissions.
            let row = (row.filter(|row| row.period <= period + 1))
                .ok_or_else(|| ViewError::Pruned(format!("the correction of entry {id}")))?;
            return Ok(!row.omitted_indexes.contains(&(index as u64)));
        }
        Ok(false)
    }
}
