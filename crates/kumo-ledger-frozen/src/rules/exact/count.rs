//! Counts of stock.

use kumo_view::Reason;

use super::{ExactExecutor, Report};
use crate::observed::Fact;
use crate::operation::{Count, write_entry_id};
use crate::reason::{CONCURRENT_COUNT, INSUFFICIENT_STOCK};
use crate::rows::{StockHistory, StockRow, Table};
use crate::rules::{Verdict, ensure};

fn has_seen_movements(row: &StockRow, report: Report<'_>) -> bool {
    report.get_state().history == row.history.movements
        && report.observed.get(Fact::UnmatchedInstance).is_none()
}

/// No conflict that is open now has seen the count `report`, so none changes the quantity any more.
fn push_count(row: &mut StockRow, report: Report<'_>) {
    row.history.counts += report.id;
    (row.history.pending_inflow, row.history.pending_outflow) = (0, 0);
}

impl ExactExecutor<'_, '_> {
    /// A count that has seen every movement and count gives the shelf, whatever outcomes its writer saw.
    pub(super) fn count_stock(&mut self, count: &Count<'_>, report: Report<'_>) -> Verdict {
        let observed_quantity = count.observed_quantity.ok_or(Reason::MALFORMED)?;
        let count_slot = self
            .base
            .resolve_row(Table::LastCount, &count.stock.names());
        ensure(
            self.base.read_count_id(count_slot)? == count.observed_count_id,
            CONCURRENT_COUNT,
        )?;
        let (mut row, state) = (self.read_stock(&count.stock)?, report.get_state());
        let is_exact =
            has_seen_movements(&row, report) && state.source_counts == row.history.counts;
        row.balance.quantity = match is_exact {
            true => count.counted,
            false => (row.balance.quantity + count.counted).saturating_sub(observed_quantity),
        };
        let may_be_short = is_exact
            && (row.balance.is_disputed
                || row.history.is_recount_requested
                || (row.balance.needs_recount && self.base.is_version_4)
                || row.get_shortfall() > 0
                || row.history.unmatched_receipt_count > 0);
        ensure(
            row.balance.quantity >= row.balance.reserved
                || may_be_short
                || self.base.is_known_applied,
            INSUFFICIENT_STOCK,
        )?;
        (row.balance.shortfall, row.balance.repaid_shortfall) = (0, 0);
        row.balance.is_shortage_unproven &= !self.base.is_admin;
        row.history = StockHistory {
            is_recount_requested: !is_exact
                || state.destination_counts != row.history.refused_counts,
            is_recount_deferred: false,
            depends_on_pending_inflow: false,
            has_correction: false,
            has_revoked_request: false,
            has_refused_outflow: false,
            has_legacy_quantity: false,
            unmatched_receipt_count: 0,
            ..row.history
        };
        push_count(&mut row, report);
        if self.base.is_version_4 && count.counted != observed_quantity {
            let slot = self
                .base
                .resolve_row(Table::CorrectedQuantity, &count.stock.names());
            self.write_record(slot, &(observed_quantity, row.history.movements));
        }
        let mut value = Vec::new();
        write_entry_id(&mut value, self.base.id);
        self.base.transaction.put(count_slot, &value);
        self.write_stock(&count.stock, row)
    }

    /// A rejected count still reports a shelf, so the row needs a recount unless the count proves it right.
    pub(super) fn record_rejected_count(
        &mut self,
        count: &Count<'_>,
        report: Report<'_>,
    ) -> Verdict {
        // A revoked writer's count proves nothing.
        let is_trusted = !self.defers_recounts;
        self.update_stock(&count.stock, |row| {
            if !(is_trusted
                && has_seen_movements(row, report)
                && count.counted == row.balance.quantity)
            {
                row.request_recount();
            }
            push_count(row, report);
        })
    }
}
