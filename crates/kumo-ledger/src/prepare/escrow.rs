//! Refuses to take protected stock from a member that may still spend it offline.

use kumo_view::ViewError;

use super::Preparer;
use crate::operation::Observed;
use crate::reason::NOT_OWNER;
use crate::rows::{EscrowRow, RecountCauses, Reservation, StockKey, Table, decode_record};
use crate::rules::{describe_stock, quote_name};

impl Preparer<'_> {
    /// Refuses a claim on protected `stock` that another member may spend too, or that this node may have spent.
    /// `reservation` is the one that the claim names. Returns whether the claim passes.
    pub(super) fn check_spender(
        &mut self,
        stock: StockKey<'_>,
        reservation: Option<&[u8]>,
    ) -> Result<bool, ViewError> {
        let Some(is_owner) = self.executor.is_escrow_owner(stock) else {
            return Ok(true);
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
            let key = self.executor.encode_reservation_key(None, stock);
            let slot = self.executor.transaction.resolve_key(&key);
            let value = self.executor.transaction.get(slot);
            let is_obsolete = value.is_some_and(|value| {
                Reservation::decode(value).is_ok_and(|share| share.granted_at < role_start)
            });
            (is_obsolete && key == self.executor.encode_reservation_key(reservation, stock))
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
        let needs_recount = self.executor.find_stock(stock).needs_recount();
        if needs_recount {
            self.executor.reject(NOT_OWNER, || {
                format!("{} is protected, and its quantity is in doubt; count it with `stock.count`, or set `override_escrow`", describe_stock(stock))
            });
        }
        Ok(problem.is_none() && !needs_recount)
    }

    /// Refuses the release of the reservation `name` while another member may spend it as protected stock, and records
    /// what a holder returns of its share: `planned_quantity`, or else all.
    pub(super) fn observe_release(
        &mut self,
        name: &[u8],
        planned_quantity: Option<u64>,
        observed: &mut Observed,
    ) {
        let slot = self.executor.resolve_row(Table::Reservation, &[name]);
        let value = self
            .executor
            .transaction
            .get(slot)
            .unwrap_or_default()
            .to_vec();
        let Ok(reservation) = Reservation::decode(&value) else {
            return;
        };
        let is_share = (self.executor).is_share(name, Some(reservation.holder), reservation.stock);
        let is_protected = self.executor.is_escrow_owner(reservation.stock).is_some();
        let is_own = reservation.holder == self.executor.writer();
        if !is_own
            && (is_share || is_protected)
            && (self.view.can_write)(&String::from_utf8_lossy(reservation.holder))
        {
            let holder = quote_name(reservation.holder);
            self.executor.reject(NOT_OWNER, || format!(
                "{holder} may still spend this {} offline; release it on that device, or remove that member", if is_share { "share" } else { "reservation" }));
        }
        if !self.executor.has_rules_6() {
            return;
        }
        if is_own && is_share {
            observed.counter = planned_quantity.or(Some(reservation.quantity));
        }
        // Its holder may have spent it in writes that this node lacks.
        if is_protected && !is_own {
            observed.recount_causes |= RecountCauses::REQUESTED;
        }
    }
}
