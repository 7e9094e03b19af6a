//! Movements, counts and reservations of stock.

use kumo_log::EntryId;
use kumo_view::{Reason, Slot};

use super::instance::{compute_count_stamp, compute_stamp};
use super::{Executor, Mode, Verdict, decode_row, decode_row_or_default, ensure};
use crate::MAX_QUANTITY;
use crate::observed::{Fact, Observed};
use crate::operation::{Count, FieldReader, Withdrawal, write_entry_id};
use crate::reason::{CONCURRENT_COUNT, INSUFFICIENT_STOCK, NOT_FOUND, NOT_OWNER, OVERFLOW};
use crate::rows::{Balance, Inflows, Reservation, StockKey, Table};

/// Returns the open reservation in `row`, if `withdrawal` by the member `writer` may draw on it.
pub(super) fn check_reservation<'a>(
    row: Option<&'a [u8]>,
    withdrawal: &Withdrawal<'_>,
    observed: &Observed<'_>,
    writer: &[u8],
) -> Verdict<Reservation<'a>> {
    let reservation = decode_observed_reservation(row, observed)?;
    ensure(reservation.stock == withdrawal.stock, NOT_FOUND)?;
    ensure(reservation.holder == writer, NOT_OWNER)?;
    Ok(reservation)
}

/// Like [`check_reservation`], and the reservation must cover the whole withdrawal.
pub(crate) fn check_reserved_withdrawal<'a>(
    row: Option<&'a [u8]>,
    withdrawal: &Withdrawal<'_>,
    observed: &Observed<'_>,
    writer: &[u8],
) -> Verdict<Reservation<'a>> {
    let reservation = check_reservation(row, withdrawal, observed, writer)?;
    ensure(
        withdrawal.quantity <= reservation.quantity,
        INSUFFICIENT_STOCK,
    )?;
    Ok(reservation)
}

/// Returns the reservation in `row` if it is the one that the writer saw.
pub(crate) fn decode_observed_reservation<'a>(
    row: Option<&'a [u8]>,
    observed: &Observed<'_>,
) -> Verdict<Reservation<'a>> {
    let reservation = decode_row(row, Reservation::decode)?;
    ensure(
        observed.matches_instance(
            reservation.id,
            || reservation.compute_identity(),
            || reservation.stamp,
        ),
        NOT_FOUND,
    )?;
    Ok(reservation)
}

/// Subtracts goods that did leave the shelf, and records what the books lacked.
pub(super) fn subtract_with_shortfall(balance: &mut Balance, quantity: u64) {
    let shortfall = quantity.saturating_sub(balance.quantity);
    balance.shortfall = MAX_QUANTITY.min(balance.shortfall + shortfall);
    balance.quantity = balance.quantity.saturating_sub(quantity);
    balance.revision += 1;
}

impl Executor<'_> {
    #[inline(always)]
    pub(super) fn read_balance(&mut self, slot: Slot) -> Verdict<Balance> {
        decode_row_or_default(self.transaction.get(slot), Balance::decode)
    }

    #[inline(always)]
    pub(super) fn write_balance(&mut self, slot: Slot, mut balance: Balance) -> Verdict {
        ensure(balance.quantity <= MAX_QUANTITY, OVERFLOW)?;
        balance.is_disputed &= balance.reserved > 0;
        balance.is_disputed |= balance.reserved > balance.quantity;
        match balance.quantity | balance.revision {
            0 => self.transaction.delete(slot),
            _ => self.transaction.put(slot, balance.encode(&mut [0; _])),
        }
        Ok(())
    }

    /// Changes a row that the operation need not have declared, and makes it a tracked row.
    pub(super) fn update_balance(
        &mut self,
        stock: &StockKey<'_>,
        update: impl FnOnce(&mut Balance),
    ) -> Verdict {
        let slot = self.resolve_row(Table::Stock, &stock.names());
        let mut balance = self.read_balance(slot)?;
        update(&mut balance);
        balance.revision = balance.revision.max(1);
        self.write_balance(slot, balance)
    }

    /// Sets `needs_recount`, which only a count that has seen this entry clears.
    pub(super) fn request_recount(&mut self, stock: &StockKey<'_>) -> Verdict {
        self.update_balance(stock, |balance| {
            balance.needs_recount = true;
            balance.revision += 1;
        })
    }

    /// Adds `quantity` to the unreserved stock.
    #[inline]
    pub(super) fn credit_stock(
        &mut self,
        slot: Slot,
        stock: &StockKey<'_>,
        mut quantity: u64,
        observed: &Observed<'_>,
    ) -> Verdict {
        let mut balance = self.read_balance(slot)?;
        if balance.revision > 0 {
            let count_stamp = observed.get_or_zero(Fact::DestinationCount);
            let has_seen_count = self.has_seen_count(&balance, stock, count_stamp)?;
            if self.mode == Mode::Correction && !has_seen_count {
                // The count includes these goods, or the row has `needs_recount`.
                return Ok(());
            }
            let shortfall = balance.get_unseen_shortfall(observed.get_or_zero(Fact::Shortfall));
            if self.mode == Mode::Normal {
                balance.needs_recount |= shortfall > 0;
            } else {
                let repaid = shortfall.min(quantity);
                balance.repaid_shortfall += repaid;
                quantity -= repaid;
            }
            balance.needs_recount |= !has_seen_count;
            balance.revision += 1;
            // A conflict's inflow was counted when it was rejected.
            if self.mode == Mode::Normal {
                self.record_inflow(stock, true)?;
            }
        } else if self.is_version_2 {
            balance.revision = self.record_inflow(stock, false)?.into();
        }
        balance.quantity += quantity;
        self.write_balance(slot, balance)
    }

    /// Subtracts `quantity`, of which `reserved_quantity` comes from a reservation.
    #[inline]
    pub(super) fn debit_stock(
        &mut self,
        slot: Slot,
        stock: &StockKey<'_>,
        quantity: u64,
        reserved_quantity: u64,
        observed: &Observed<'_>,
    ) -> Verdict {
        let mut balance = self.read_balance(slot)?;
        balance.reserved = balance.reserved.saturating_sub(reserved_quantity);
        let count_stamp = observed.get_or_zero(Fact::SourceCount);
        let has_seen_count = self.has_seen_count(&balance, stock, count_stamp)?;
        if self.mode == Mode::Correction {
            if has_seen_count {
                subtract_with_shortfall(&mut balance, quantity);
            }
        } else if reserved_quantity > balance.quantity {
            // The guarantee holds for a writer that did not know that the reserved goods were gone.
            ensure(observed.get(Fact::Shortage).is_none(), INSUFFICIENT_STOCK)?;
            subtract_with_shortfall(&mut balance, quantity);
            balance.needs_recount = true;
        } else {
            let unreserved = balance.quantity.saturating_sub(balance.reserved);
            ensure(
                quantity - reserved_quantity <= unreserved || self.is_known_applied,
                INSUFFICIENT_STOCK,
            )?;
            balance.quantity = balance.quantity.saturating_sub(quantity);
            balance.needs_recount |= !has_seen_count;
            balance.revision += u64::from(balance.revision > 0);
        }
        self.write_balance(slot, balance)
    }

    /// Whether the entry's writer, which recorded `count_stamp`, had seen the row's last count.
    #[inline(always)]
    pub(super) fn has_seen_count(
        &mut self,
        balance: &Balance,
        stock: &StockKey<'_>,
        count_stamp: u64,
    ) -> Verdict<bool> {
        if balance.count_stamp == count_stamp || balance.count_stamp == 0 {
            return Ok(true);
        }
        Ok(balance.has_version_1_count && count_stamp == 0 && self.follows_last_count(stock)?)
    }

    /// An entry of version 1 records no stamp, but it has seen the earlier entries of its own log.
    #[cold]
    fn follows_last_count(&mut self, stock: &StockKey<'_>) -> Verdict<bool> {
        let slot = self.resolve_row(Table::LastCount, &stock.names());
        let count_id = self.read_count_id(slot)?;
        Ok(count_id.is_some_and(|id| id.log == self.id.log && id.index <= self.id.index))
    }

    pub(super) fn read_count_id(&mut self, slot: Slot) -> Verdict<Option<EntryId>> {
        let row = self.transaction.get(slot);
        let id = row.map(|input| FieldReader::<false> { input }.read_entry_id());
        Ok(id.transpose()?)
    }

    pub(super) fn read_inflows(&mut self, site: &[u8]) -> Verdict<(Slot, Inflows)> {
        let slot = self.resolve_row(Table::Inflows, &[site]);
        let inflows = decode_row_or_default(self.transaction.get(slot), Inflows::decode)?;
        Ok((slot, inflows))
    }

    /// Counts an applied or rejected inflow into `stock`, and returns whether that makes its row tracked.
    pub(super) fn record_inflow(
        &mut self,
        stock: &StockKey<'_>,
        is_tracked: bool,
    ) -> Verdict<bool> {
        let (slot, mut inflows) = self.read_inflows(stock.site)?;
        let becomes_tracked = inflows.add_inflow(stock, is_tracked);
        self.transaction.put(slot, inflows.encode());
        Ok(becomes_tracked)
    }

    #[inline(always)]
    pub(super) fn withdraw_stock(
        &mut self,
        withdrawal: &Withdrawal<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let slot = self.take_slot();
        let reserved_quantity = match withdrawal.reservation {
            Some(_) => self.draw_from_reservation(withdrawal, observed)?,
            None => 0,
        };
        let Withdrawal {
            stock, quantity, ..
        } = withdrawal;
        self.debit_stock(slot, stock, *quantity, reserved_quantity, observed)
    }

    /// Returns the quantity drawn. A correction draws what is left, and takes the rest from other stock.
    fn draw_from_reservation(
        &mut self,
        withdrawal: &Withdrawal<'_>,
        observed: &Observed<'_>,
    ) -> Verdict<u64> {
        let slot = self.take_slot();
        let row = self.transaction.get(slot);
        let mut reservation = match self.mode == Mode::Correction || self.is_known_applied {
            true => match check_reservation(row, withdrawal, observed, self.writer) {
                Ok(reservation) => reservation,
                Err(_) => return Ok(0),
            },
            false => check_reserved_withdrawal(row, withdrawal, observed, self.writer)?,
        };
        let quantity = withdrawal.quantity.min(reservation.quantity);
        reservation.quantity -= quantity;
        match (reservation.quantity, reservation.encode()) {
            (0, _) => self.transaction.delete(slot),
            (_, value) => self.transaction.put(slot, &value),
        }
        Ok(quantity)
    }

    pub(super) fn count_stock(&mut self, count: &Count<'_>, observed: &Observed<'_>) -> Verdict {
        let observed_quantity = count.observed_quantity.ok_or(Reason::MALFORMED)?;
        let (slot, count_slot) = (self.take_slot(), self.take_slot());
        let count_id = self.read_count_id(count_slot)?;
        ensure(count_id == count.observed_count_id, CONCURRENT_COUNT)?;
        let mut balance = self.read_balance(slot)?;
        let quantity = (balance.quantity + count.counted).checked_sub(observed_quantity);
        ensure(quantity.is_some() || self.is_version_2, INSUFFICIENT_STOCK)?;
        let quantity = quantity.unwrap_or_default();
        let has_unseen_rejected_count =
            !observed.is_empty() && observed.get_or_zero(Fact::SourceCount) != balance.count_stamp;
        let is_concurrent = has_unseen_rejected_count
            || balance.quantity != observed_quantity
            || self.has_unseen_movement(&balance, count, observed)?;
        // Reserved goods may be missing only after a conflict or a doubtful count, and only an exact figure shows it.
        let may_be_short = (balance.is_disputed || balance.needs_recount) && !is_concurrent;
        ensure(
            quantity >= balance.reserved || may_be_short || self.is_known_applied,
            INSUFFICIENT_STOCK,
        )?;
        if self.is_version_2 {
            balance.needs_recount = is_concurrent;
            self.stamp_count(&mut balance, observed);
        }
        balance.quantity = quantity;
        self.write_balance(slot, balance)?;
        let mut value = Vec::new();
        write_entry_id(&mut value, self.id);
        self.transaction.put(count_slot, &value);
        Ok(())
    }

    fn stamp_count(&self, balance: &mut Balance, observed: &Observed<'_>) {
        balance.revision = balance.revision.max(1);
        balance.count_stamp = compute_count_stamp(balance.count_stamp, self.id);
        balance.has_version_1_count = observed.is_empty();
        (balance.shortfall, balance.repaid_shortfall) = (0, 0);
    }

    /// Detects the movements that leave the balance as the count saw it: rejected ones, and those that
    /// cancel out.
    fn has_unseen_movement(
        &mut self,
        balance: &Balance,
        count: &Count<'_>,
        observed: &Observed<'_>,
    ) -> Verdict<bool> {
        let Some(revision) = observed.get(Fact::Revision) else {
            return Ok(false);
        };
        if balance.revision | revision != 0 {
            return Ok(balance.revision != revision);
        }
        // Movements that cancel out include an inflow.
        let (_, inflows) = self.read_inflows(count.stock.site)?;
        Ok(inflows.get_inflow_count(&count.stock) != observed.get_or_zero(Fact::SiteRevision))
    }

    /// A rejected count still reports a shelf, so the row needs a recount unless the books agree with it.
    pub(super) fn record_rejected_count(
        &mut self,
        count: &Count<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let slot = self.resolve_row(Table::Stock, &count.stock.names());
        let mut balance = self.read_balance(slot)?;
        if count.counted != balance.quantity
            || self.has_unseen_movement(&balance, count, observed)?
        {
            balance.needs_recount = true;
            balance.revision += 1;
        }
        // Other writers may have seen this count applied, so no later count may get its stamp.
        self.stamp_count(&mut balance, observed);
        self.write_balance(slot, balance)
    }

    /// The goods of a rejected movement have moved, so it is concurrent with counts as an applied one is.
    pub(super) fn record_rejected_movement(
        &mut self,
        stock: &StockKey<'_>,
        count_stamp: u64,
    ) -> Verdict {
        let slot = self.resolve_row(Table::Stock, &stock.names());
        let mut balance = self.read_balance(slot)?;
        balance.needs_recount |= !self.has_seen_count(&balance, stock, count_stamp)?;
        balance.is_disputed = true;
        balance.revision += 1;
        self.write_balance(slot, balance)
    }

    pub(super) fn reserve_stock(&mut self, mut reservation: Reservation<'_>) -> Verdict {
        let name_slot = self.take_unused_slot()?;
        let (slot, stock_slot) = (self.take_slot(), self.take_slot());
        let mut balance = self.read_balance(stock_slot)?;
        balance.reserved = balance.reserved.saturating_add(reservation.quantity);
        ensure(balance.reserved <= balance.quantity, INSUFFICIENT_STOCK)?;
        self.write_balance(stock_slot, balance)?;
        if self.is_version_2 {
            reservation.stamp = compute_stamp(self.id);
        }
        self.transaction.put(name_slot, &[]);
        self.transaction.put(slot, &reservation.encode());
        Ok(())
    }

    pub(super) fn release_reservation(&mut self, observed: &Observed<'_>) -> Verdict {
        let slot = self.take_slot();
        let reservation = decode_observed_reservation(self.transaction.get(slot), observed)?;
        ensure(
            reservation.holder == self.writer || self.is_admin,
            NOT_OWNER,
        )?;
        let stock_key = Table::Stock.encode_key(&reservation.stock.names());
        let quantity = reservation.quantity;
        self.transaction.delete(slot);
        let stock_slot = self.transaction.resolve_key(&stock_key);
        let mut balance = self.read_balance(stock_slot)?;
        balance.reserved = balance.reserved.saturating_sub(quantity);
        self.write_balance(stock_slot, balance)
    }
}
