//! Movements and reservations of stock.

use super::{ExactExecutor, Report};
use crate::MAX_QUANTITY;
use crate::identity::Identity;
use crate::observed::Fact;
use crate::operation::Withdrawal;
use crate::reason::{INSUFFICIENT_STOCK, NOT_OWNER, OVERFLOW};
use crate::rows::{Reservation, StockKey, StockRow, Table};
use crate::rules::instance::compute_stamp;
use crate::rules::stock::{
    check_reservation, check_reserved_withdrawal, decode_observed_reservation,
};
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
        if self.defers_recounts && !row.balance.needs_recount {
            row.history.is_recount_deferred |=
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
            row.history.is_recount_requested |= !follows_counts;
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
    fn begin_change(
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

    /// An issue that its writer saw covered by a reservation applies even if that has since been released
    /// or used, for example by the same device before a restore.
    pub(super) fn issue_stock(
        &mut self,
        withdrawal: &Withdrawal<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let state = report.get_state();
        if let Some((name, id)) = withdrawal.reservation.zip(state.instance)
            && state.is_settled
            && report.mode == Mode::Normal
        {
            let slot = self.base.resolve_row(Table::UsedReservationName, &[name]);
            // The row of an earlier version is empty. Its reservation was confirmed before this entry was written.
            if self
                .base
                .transaction
                .get(slot)
                .is_some_and(|row| row.is_empty() || row == id.to_bytes())
            {
                return self.draw_from_reservation(name, withdrawal, report);
            }
        }
        self.withdraw_stock(withdrawal, report)
    }

    /// A correction leaves the reservation alone, because the holder's guarantees rely on all of it.
    pub(super) fn withdraw_stock(
        &mut self,
        withdrawal: &Withdrawal<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let Some(name) = withdrawal
            .reservation
            .filter(|_| report.mode != Mode::Correction)
        else {
            return self.debit_unreserved_stock(&withdrawal.stock, withdrawal.quantity, report);
        };
        if !self.base.is_known_applied {
            let slot = self.base.resolve_row(Table::Reservation, &[name]);
            check_reserved_withdrawal(
                self.base.transaction.get(slot),
                withdrawal,
                report.observed,
                self.base.writer,
            )?;
            let is_on_hand =
                withdrawal.quantity <= self.read_stock(&withdrawal.stock)?.balance.quantity;
            ensure(
                is_on_hand || report.observed.get(Fact::Shortage).is_none(),
                INSUFFICIENT_STOCK,
            )?;
        }
        self.draw_from_reservation(name, withdrawal, report)
    }

    /// Draws what the writer's reservation has left, and the rest from other stock.
    fn draw_from_reservation(
        &mut self,
        name: &[u8],
        withdrawal: &Withdrawal<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let Withdrawal {
            stock, quantity, ..
        } = *withdrawal;
        let (slot, mut drawn_quantity) = (self.base.resolve_row(Table::Reservation, &[name]), 0);
        let value = self.base.transaction.get(slot);
        if let Ok(mut reservation) =
            check_reservation(value, withdrawal, report.observed, self.base.writer)
        {
            drawn_quantity = quantity.min(reservation.quantity);
            reservation.quantity -= drawn_quantity;
            match (reservation.quantity, reservation.encode()) {
                (0, _) => self.base.transaction.delete(slot),
                (_, value) => self.base.transaction.put(slot, &value),
            }
        }
        let (mut row, is_effective) =
            self.begin_change(&stock, Direction::Outflow, quantity, report)?;
        if is_effective {
            if quantity > row.balance.quantity
                || quantity - drawn_quantity > row.get_unreserved_quantity()
            {
                row.request_recount();
            }
            row.subtract_goods(quantity);
            row.check_reported_outflows();
        }
        row.balance.reserved = row.balance.reserved.saturating_sub(drawn_quantity);
        self.write_stock(&stock, row)
    }

    pub(super) fn reserve_stock(
        &mut self,
        stock: StockKey<'_>,
        quantity: u64,
        holder: Option<&[u8]>,
        report: Report<'_>,
    ) -> Verdict {
        let (name_slot, slot) = (self.base.take_unused_slot()?, self.base.take_slot());
        let mut row = self.read_stock(&stock)?;
        ensure(
            quantity <= row.get_unreserved_quantity(),
            INSUFFICIENT_STOCK,
        )?;
        row.balance.reserved += quantity;
        let (stamp, id) = match report.is_legacy() {
            true => (compute_stamp(self.base.id), Identity::ZERO),
            false => (0, report.id),
        };
        let holder = holder.unwrap_or(self.base.writer);
        let reservation = Reservation {
            stock,
            holder,
            quantity,
            stamp,
            id,
        };
        self.base
            .transaction
            .put(name_slot, &reservation.compute_identity().to_bytes());
        self.base.transaction.put(slot, &reservation.encode());
        self.write_stock(&stock, row)
    }

    pub(super) fn release_reservation(&mut self, report: Report<'_>) -> Verdict {
        let slot = self.base.take_slot();
        let value = self.base.transaction.get(slot).map(<[u8]>::to_vec);
        let reservation = decode_observed_reservation(value.as_deref(), report.observed)?;
        ensure(
            reservation.holder == self.base.writer || self.base.is_admin,
            NOT_OWNER,
        )?;
        self.base.transaction.delete(slot);
        self.update_stock(&reservation.stock, |row| {
            row.balance.reserved = row.balance.reserved.saturating_sub(reservation.quantity);
        })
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
    row.history.is_recount_requested |= row.history.is_recount_deferred || report.is_legacy();
    row.balance.is_disputed = true;
}
