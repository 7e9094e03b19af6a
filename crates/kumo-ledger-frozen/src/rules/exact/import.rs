//! Imports of opening stock.

use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::operation::Operation;
use crate::rows::{Delivery, StockKey, Table};
use crate::rules::Verdict;
use crate::rules::import::{MarkerState, find_marker};

/// Recognizes the receipts that an import marker guards.
#[derive(Default)]
pub(super) struct ImportTracker {
    follows_marker: bool,
}

impl ImportTracker {
    /// Returns the row of `operation`, which is the next one of its entry, if it is such a receipt.
    pub fn find_imported_row<'a>(&mut self, operation: &Operation<'a>) -> Option<StockKey<'a>> {
        if let Operation::Receive(stock, _) = *operation {
            return self.follows_marker.then_some(stock);
        }
        self.follows_marker = find_marker(operation).is_some();
        None
    }
}

impl ExactExecutor<'_, '_> {
    /// Call it before the receipt of an import, whose stocktake may include any concurrent movement.
    pub(super) fn begin_import(&mut self, stock: &StockKey<'_>, report: Report<'_>) -> Verdict {
        self.update_stock(stock, |row| {
            row.history.is_recount_requested |=
                row.history.movements != report.observed.state.unwrap_or_default().history;
            row.history.has_import = !report.is_legacy();
        })
    }

    /// Corrects a receipt that an import marker guards. `position` is the marker's key and the receipt's index after it.
    pub(super) fn correct_import(
        &mut self,
        position: &(Vec<u8>, u64),
        marker_state: MarkerState,
        stock: &StockKey<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let mut receipt = Delivery {
            quantity,
            counts: self.get_observed_counts(stock, Direction::Inflow, report)?,
            is_by_content: false,
            is_corrected: true,
        };
        let slot = self.resolve_record(
            Table::CorrectedImport,
            Identity::from_value(&(position, stock.names())),
        );
        if marker_state == MarkerState::Absent {
            self.credit_stock(stock, quantity, report)?;
        } else {
            let first = self.read_record::<Delivery>(slot)?;
            // Either import may have preceded a count that includes these goods.
            if marker_state == MarkerState::OtherQuantity
                || receipt.counts != self.read_stock(stock)?.history.counts
                || first.is_some_and(|first| {
                    (first.quantity, first.counts) != (quantity, receipt.counts)
                })
            {
                self.request_recount(stock)?;
            }
            let Some(first) = first else {
                return self.skip_credit(stock, quantity, report);
            };
            receipt = self.merge_deliveries(stock, first, receipt, report)?;
        }
        self.write_record(slot, &receipt);
        Ok(())
    }
}
