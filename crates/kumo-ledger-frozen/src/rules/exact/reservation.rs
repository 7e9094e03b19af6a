//! Reservations, and the withdrawals that may draw on one.

use kumo_view::Slot;
use serde::{Deserialize, Serialize};

use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::observed::Fact;
use crate::operation::Withdrawal;
use crate::reason::{INSUFFICIENT_STOCK, NOT_OWNER};
use crate::rows::{Reservation, StockKey, Table};
use crate::rules::instance::compute_stamp;
use crate::rules::stock::{
    check_reservation, check_reserved_withdrawal, decode_observed_reservation,
};
use crate::rules::{Mode, Verdict, decode_row, ensure};

/// What the holder of an open or ended reservation may issue.
#[derive(Serialize, Deserialize)]
struct Quota {
    /// The encoded [`Reservation`] before its first change under version 3.
    reservation: Vec<u8>,
    /// What the holder has neither drawn nor released itself.
    remaining_quantity: u64,
}

impl Quota {
    fn new(reservation: &Reservation<'_>) -> Self {
        Self {
            reservation: reservation.encode().to_vec(),
            remaining_quantity: reservation.quantity,
        }
    }
}

impl ExactExecutor<'_, '_> {
    /// A reservation that ended under an earlier version has no quota.
    fn read_quota(&mut self, name: &[u8]) -> Verdict<(Slot, Option<Quota>)> {
        let slot = self.base.resolve_row(Table::UsedReservationName, &[name]);
        if self.base.transaction.get(slot) != Some(&[]) {
            return Ok((slot, self.read_record(slot)?));
        }
        let open_slot = self.base.resolve_row(Table::Reservation, &[name]);
        let reservation = decode_row(self.base.transaction.get(open_slot), Reservation::decode);
        Ok((slot, reservation.ok().as_ref().map(Quota::new)))
    }

    /// Call it before each change of the reservation `name`.
    fn reduce_quota(&mut self, name: &[u8], quantity: u64) -> Verdict {
        if let (slot, Some(mut quota)) = self.read_quota(name)? {
            quota.remaining_quantity = quota.remaining_quantity.saturating_sub(quantity);
            self.write_record(slot, &quota);
        }
        Ok(())
    }

    /// An issue that its writer saw covered by a reservation applies even if that has since been released
    /// or used, for example by the same device before a restore.
    pub(super) fn issue_stock(
        &mut self,
        withdrawal: &Withdrawal<'_>,
        report: Report<'_>,
    ) -> Verdict {
        match withdrawal.reservation {
            Some(name)
                if report.mode == Mode::Normal && self.is_covered(name, withdrawal, report)? =>
            {
                self.draw_from_reservation(name, withdrawal, report)
            }
            _ => self.withdraw_stock(withdrawal, report),
        }
    }

    /// A stolen key can record any state, so beyond its quota an issue takes no goods of other reservations.
    fn is_covered(
        &mut self,
        name: &[u8],
        withdrawal: &Withdrawal<'_>,
        report: Report<'_>,
    ) -> Verdict<bool> {
        let was_covered = match report.observed.state {
            Some(state) => state.is_settled,
            None => report.observed.get(Fact::Shortage).is_none(),
        };
        let Some(quota) = self.read_quota(name)?.1.filter(|_| was_covered) else {
            return Ok(false);
        };
        if check_reserved_withdrawal(
            Some(&quota.reservation),
            withdrawal,
            report.observed,
            self.base.writer,
        )
        .is_err()
        {
            return Ok(false);
        }
        if withdrawal.quantity <= quota.remaining_quantity {
            return Ok(true);
        }
        let slot = self.base.resolve_row(Table::Reservation, &[name]);
        let own_quantity = decode_row(self.base.transaction.get(slot), Reservation::decode)
            .map_or(0, |reservation| reservation.quantity);
        let balance = self.read_stock(&withdrawal.stock)?.balance;
        Ok(!report.is_legacy()
            && balance.quantity.saturating_sub(withdrawal.quantity)
                >= balance.reserved.saturating_sub(own_quantity))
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
        self.reduce_quota(name, quantity)?;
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
        self.base.transaction.put(name_slot, &[]);
        self.base.transaction.put(slot, &reservation.encode());
        self.write_stock(&stock, row)
    }

    pub(super) fn release_reservation(&mut self, name: &[u8], report: Report<'_>) -> Verdict {
        let slot = self.base.take_slot();
        let value = self.base.transaction.get(slot).map(<[u8]>::to_vec);
        let reservation = decode_observed_reservation(value.as_deref(), report.observed)?;
        ensure(
            reservation.holder == self.base.writer || self.base.is_admin,
            NOT_OWNER,
        )?;
        let is_holder = reservation.holder == self.base.writer;
        self.reduce_quota(name, if is_holder { reservation.quantity } else { 0 })?;
        self.base.transaction.delete(slot);
        self.update_stock(&reservation.stock, |row| {
            row.balance.reserved = row.balance.reserved.saturating_sub(reservation.quantity);
        })
    }
}
