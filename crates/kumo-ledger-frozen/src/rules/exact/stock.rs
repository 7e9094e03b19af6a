//! Movements of stock.

use super::{ExactExecutor, Report};
use crate::MAX_QUANTITY;
use crate::identity::Identity;
use crate::observed::Fact;
use crate::reason::{INSUFFICIENT_STOCK, OVERFLOW};
use crate::rows::{Delivery, StockKey, StockRow, Table};
use crate::rules::{Mode, Verdict, decode_row_or_default, ensure};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Direction {
    Outflow,
    Inflow,
}

impl ExactExecutor<'_, '_> {
    pub(super) fn read_stock(&mut self, stock: &StockKey<'_>) -> Verdict<StockRow> {
        let slot = self.base.resolve_row(Table::Stock, &stock.names());
        decode_row_or_default(self.base.transaction.get(slot), StockRow::decode)
    }

    pub(super) fn write_stock(&mut self, stock: &StockKey<'_>, mut row: StockRow) -> Verdict {
        ensure(row.balance.quantity <= MAX_QUANTITY, OVERFLOW)?;
        if self.defers_recounts && !self.read_stock(stock)?.history.is_recount_requested {
            row.history.has_revoked_request |=
                std::mem::take(&mut row.history.is_recount_requested);
        }
        let slot = self.base.resolve_row(Table::Stock, &stock.names());
        self.base.transaction.put(slot, &row.encode());
        Ok(())
    }

    pub(super) fn update_stock(
        &mut self,
        stock: &StockKey<'_>,
        update: impl FnOnce(&mut StockRow),
    ) -> Verdict {
        let mut row = self.read_stock(stock)?;
        update(&mut row);
        self.write_stock(stock, row)
    }

    pub(super) fn request_recount(&mut self, stock: &StockKey<'_>) -> Verdict {
        self.update_stock(stock, StockRow::request_recount)
    }

    /// Returns the counts of `stock` that the writer of `report` saw.
    pub(super) fn get_observed_counts(
        &mut self,
        stock: &StockKey<'_>,
        direction: Direction,
        report: Report<'_>,
    ) -> Verdict<Identity> {
        let (counts, fact) = match direction {
            Direction::Outflow => (report.get_state().source_counts, Fact::SourceCount),
            Direction::Inflow => (
                report.get_state().destination_counts,
                Fact::DestinationCount,
            ),
        };
        if report.is_legacy() {
            let balance = self.read_stock(stock)?.balance;
            if !self
                .base
                .has_seen_count(&balance, stock, report.observed.get_or_zero(fact))?
            {
                return Ok(Identity::UNKNOWN);
            }
        }
        Ok(counts)
    }

    /// A count that was ordered under version 1 has no stamp, so only its own log is known to have seen it.
    pub(super) fn may_miss_version_1_count(
        &mut self,
        stock: &StockKey<'_>,
        row: &StockRow,
    ) -> Verdict<bool> {
        let slot = self.base.resolve_row(Table::LastCount, &stock.names());
        let count_id = self.base.read_count_id(slot)?;
        Ok(row.balance.count_stamp == 0
            && count_id
                .is_some_and(|id| id.log != self.base.id.log || id.index > self.base.id.index))
    }

    /// Returns the row with a new movement in its history, or without a conflict's pending `quantity`, and
    /// whether the movement follows every count. If not, a count includes it or the row needs a recount.
    pub(super) fn begin_movement(
        &mut self,
        stock: &StockKey<'_>,
        direction: Direction,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict<(StockRow, bool)> {
        let mut row = self.read_stock(stock)?;
        let follows_counts =
            self.get_observed_counts(stock, direction, report)? == row.history.counts;
        if report.mode == Mode::Normal {
            row.history.movements += report.id;
            row.history.is_recount_requested |= !follows_counts
                || (report.is_legacy() && self.may_miss_version_1_count(stock, &row)?);
            if direction == Direction::Inflow {
                row.limit_shortfall();
            }
        } else if follows_counts && !report.is_legacy() {
            let pending = get_pending_quantity(&mut row, direction);
            *pending = pending.saturating_sub(quantity);
        }
        Ok((row, follows_counts))
    }

    /// Like [`begin_movement`](Self::begin_movement), and returns whether the quantity is to change.
    pub(super) fn begin_change(
        &mut self,
        stock: &StockKey<'_>,
        direction: Direction,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict<(StockRow, bool)> {
        let (mut row, follows_counts) = self.begin_movement(stock, direction, quantity, report)?;
        if report.mode != Mode::Normal {
            mark_corrected(&mut row, report);
        }
        // The import's stocktake may include these goods.
        row.history.is_recount_requested |= direction == Direction::Inflow
            && follows_counts
            && row.history.has_import
            && !report.get_state().has_seen_import;
        Ok((row, follows_counts || report.mode == Mode::Normal))
    }

    /// The goods of a rejected movement have moved, so it is in the row's history as an applied one is.
    pub(super) fn record_rejected_movement(
        &mut self,
        stock: &StockKey<'_>,
        direction: Direction,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let (mut row, follows_counts) = self.begin_movement(stock, direction, quantity, report)?;
        if follows_counts && !report.is_legacy() {
            let pending = get_pending_quantity(&mut row, direction);
            *pending = pending.saturating_add(quantity);
        }
        row.check_reported_outflows();
        row.balance.is_disputed |= !self.defers_recounts;
        row.balance.is_shortage_unproven &= self.defers_recounts;
        self.write_stock(stock, row)
    }

    pub(super) fn credit_stock(
        &mut self,
        stock: &StockKey<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let (mut row, is_effective) =
            self.begin_change(stock, Direction::Inflow, quantity, report)?;
        if is_effective {
            row.balance.quantity += quantity;
        }
        if report.mode != Mode::Normal {
            row.repay_shortfall();
        }
        self.write_stock(stock, row)
    }

    /// Runs an inflow whose goods another operation has recorded.
    pub(super) fn skip_credit(
        &mut self,
        stock: &StockKey<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let (mut row, is_effective) =
            self.begin_change(stock, Direction::Inflow, quantity, report)?;
        if is_effective {
            row.discard_inflow();
        }
        self.write_stock(stock, row)
    }

    /// Runs the inflow `second`, whose goods `first` has recorded, and returns the one that prevails. Of two
    /// corrections, in either order, that is one that precedes the last count, or else the larger.
    pub(super) fn merge_deliveries(
        &mut self,
        stock: &StockKey<'_>,
        first: Delivery,
        second: Delivery,
        report: Report<'_>,
    ) -> Verdict<Delivery> {
        self.skip_credit(stock, second.quantity, report)?;
        let mut row = self.read_stock(stock)?;
        let [first_rank, second_rank] = [first, second]
            .map(|delivery| (delivery.counts != row.history.counts, delivery.quantity));
        if !(first.is_corrected && second.is_corrected && second_rank > first_rank) {
            return Ok(first);
        }
        let get_credit = |(is_counted, quantity)| if is_counted { 0 } else { quantity };
        row.balance.quantity += get_credit(second_rank);
        row.subtract_goods(get_credit(first_rank));
        row.repay_shortfall();
        self.write_stock(stock, row)?;
        Ok(second)
    }

    pub(super) fn debit_unreserved_stock(
        &mut self,
        stock: &StockKey<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let (mut row, is_effective) =
            self.begin_change(stock, Direction::Outflow, quantity, report)?;
        if is_effective {
            let is_unconditional = report.mode == Mode::Correction || self.base.is_known_applied;
            ensure(
                quantity <= row.get_unreserved_quantity() || is_unconditional,
                INSUFFICIENT_STOCK,
            )?;
            row.subtract_goods(quantity);
        }
        match report.mode {
            Mode::Normal => row.check_reported_outflows(),
            Mode::Correction => row.repay_shortfall(),
            Mode::Repetition => {}
        }
        self.write_stock(stock, row)
    }
}

fn get_pending_quantity(row: &mut StockRow, direction: Direction) -> &mut u64 {
    match direction {
        Direction::Outflow => &mut row.history.pending_outflow,
        Direction::Inflow => &mut row.history.pending_inflow,
    }
}

/// A legacy conflict does not show exactly which counts and shortfalls it preceded.
pub(super) fn mark_corrected(row: &mut StockRow, report: Report<'_>) {
    row.history.has_correction = true;
    row.history.is_recount_requested |=
        row.history.is_recount_deferred || row.history.has_revoked_request || report.is_legacy();
    (row.balance.is_disputed, row.balance.is_shortage_unproven) = (true, false);
}
