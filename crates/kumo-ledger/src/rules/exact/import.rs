//! Corrections of imports of opening stock.

use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::rows::{Delivery, StockKey, Table};
use crate::rules::Verdict;
use crate::rules::import::MarkerState;

impl ExactExecutor<'_, '_> {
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
