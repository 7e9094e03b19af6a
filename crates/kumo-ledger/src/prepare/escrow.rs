//! Refuses to take protected stock from a member that may still spend it offline.

use kumo_view::ViewError;

use super::Preparer;
use crate::reason::NOT_OWNER;
use crate::rows::{EscrowRow, Reservation, StockKey, Table, decode_record, format_share_name};
use crate::rules::{describe_stock, quote_name};

impl Preparer<'_> {
    /// Refuses a claim on protected `stock` that another member may spend too, or that this node may have spent.
    /// `reservation` is the one that the claim names.
    pub(super) fn check_spender(
        &mut self,
        stock: StockKey<'_>,
        reservation: Option<&[u8]>,
    ) -> Result<(), ViewError> {
        let Some(is_owner) = self.executor.is_escrow_owner(stock) else {
            return Ok(());
        };
        let role_start = self.view.writer_role_start;
        let problem = if self.view.may_lack_own_writes {
            Some("this node may have lost writes that spent it")
        } else if is_owner && reservation.is_none() {
            let value = EscrowRow::find_value(self.view.confirmed, stock.site)?;
            let confirmed_row = value.as_deref().map(decode_record).transpose()?;
            (self.executor.find_escrow(stock.site))
                .is_some_and(|row| {
                    row.granted_at < role_start
                        || confirmed_row.is_some_and(|confirmed: EscrowRow<'_>| confirmed != row)
                })
                .then_some("the transfer of its escrow to this member is not confirmed")
        } else {
            let key = self.encode_reservation_key(None, stock);
            let slot = self.executor.transaction.resolve_key(&key);
            let value = self.executor.transaction.get(slot);
            let is_obsolete = value.is_some_and(|value| {
                Reservation::decode(value).is_ok_and(|share| share.granted_at < role_start)
            });
            (is_obsolete && key == self.encode_reservation_key(reservation, stock))
                .then_some("the escrow owner may have released this member's share while it lacked the writer role")
        };
        if let Some(problem) = problem {
            self.executor.reject(NOT_OWNER, || {
                format!(
                    "{} is protected, and {problem}; reach a hub, or set `override_escrow`",
                    describe_stock(stock)
                )
            });
        }
        Ok(())
    }

    /// Refuses a client's release of the reservation `name`, if that is another member's share.
    pub(super) fn check_share_release(&mut self, name: &[u8]) {
        let (slot, writer) = (
            self.executor.resolve_row(Table::Reservation, &[name]),
            self.executor.writer(),
        );
        if let Some(Ok(share)) = self.executor.transaction.get(slot).map(Reservation::decode)
            && share.holder != writer
            && name == format_share_name(share.holder, share.stock).as_bytes()
        {
            let holder = quote_name(share.holder);
            self.executor.reject(NOT_OWNER, || format!(
                "{holder} may still spend this share offline; release it on that device, or remove that member"));
        }
    }
}
