//! Reservations, and the shares of protected stock.

use super::{Executor, describe_stock, quote_name};
use crate::Addition;
use crate::operation::{EARLIER_RULES_PERIOD, Instance, Movement, Observed, Posting};
use crate::reason::{ALREADY_EXISTS, INSUFFICIENT_STOCK, NOT_FOUND, NOT_OWNER};
use crate::rows::{RecountCauses, Reservation, StockKey, StockRow, Table, format_share_name};

impl Executor<'_> {
    pub(crate) fn is_share(&self, name: &[u8], holder: Option<&[u8]>, stock: StockKey<'_>) -> bool {
        name == format_share_name(holder.unwrap_or(self.writer()), stock).as_bytes()
    }

    /// Opens a reservation, or adds to a share.
    pub(super) fn reserve_stock(
        &mut self,
        name: &[u8],
        stock: StockKey<'_>,
        quantity: u64,
        holder: Option<&[u8]>,
        observed: &Observed,
    ) {
        // Its holder may already spend what the owner has granted, so no merge may free that again.
        let is_grant = self.has_rules_6()
            && self.is_merged_grant()
            && self.is_escrow_owner(stock) == Some(true);
        if !is_grant {
            self.check_site(stock.site);
        }
        let mut drawn_quantity = 0;
        if observed.is_guaranteed && self.has(Addition::Grants) {
            drawn_quantity = self.draw_share(&Posting {
                key: stock,
                nominal_delta: -(quantity as i64),
                delta: 0,
                observed_counts: 0,
            });
        }
        if !self.add_reservation(name, stock, quantity, holder.unwrap_or(self.writer())) {
            self.reject(ALREADY_EXISTS, || {
                format!("a reservation named {} is open", quote_name(name))
            });
        }
        if !is_grant {
            self.check_hold(stock);
        }
        if self.is_in_other_escrow(stock) {
            self.reject(NOT_OWNER, || {
                format!(
                    "only the site's escrow owner may reserve {}",
                    describe_stock(stock)
                )
            });
        }
        self.update_stock(stock, &mut |this, row| {
            row.reserved = row.reserved.saturating_sub(drawn_quantity);
            if !is_grant {
                this.check_unreserved(stock, quantity, row);
            }
            row.reserved = row.reserved.saturating_add(quantity);
        });
    }

    /// Opens the reservation `name`, or adds to it if it is the share of `holder`. Returns `false` if another has the name.
    pub(super) fn add_reservation(
        &mut self,
        name: &[u8],
        stock: StockKey<'_>,
        quantity: u64,
        holder: &[u8],
    ) -> bool {
        let is_share = self.is_share(name, Some(holder), stock);
        let mut reservation = Reservation {
            stamp: self.compute_stamp(),
            drawn_quantity: 0,
            quantity,
            stock,
            holder,
            granted_at: if is_share || self.has_rules_6() {
                self.find_checkpoint_count().unwrap_or(0)
            } else {
                0
            },
        };
        // The holder may have spent a grant in lost writes, which arrives after a later one of another member.
        let has_several_grantors = self.has(Addition::Grants);
        let slot = self.resolve_row(Table::Reservation, &[name]);
        match self.transaction.get(slot).map(Reservation::decode) {
            None => {}
            Some(Ok(old)) if is_share && (old.holder, old.stock) == (holder, stock) => {
                (reservation.stamp, reservation.drawn_quantity) = (old.stamp, old.drawn_quantity);
                reservation.granted_at = match has_several_grantors {
                    true => old.granted_at.min(reservation.granted_at),
                    false => old.granted_at,
                };
                reservation.quantity = quantity.saturating_add(old.quantity);
            }
            Some(_) => return false,
        }
        self.transaction.put(slot, &reservation.encode());
        true
    }

    pub(super) fn release_reservation(&mut self, name: &[u8], observed: &Observed) {
        let slot = self.resolve_row(Table::Reservation, &[name]);
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        // A holder returns a quantity of its share, which commutes with the owner's grants.
        let returned_quantity = observed.counter.filter(|_| {
            self.has_rules_6()
                && Reservation::decode(&value).is_ok_and(|row| {
                    row.holder == self.writer() && self.is_share(name, None, row.stock)
                })
        });
        let instance = observed.instance.filter(|_| returned_quantity.is_none());
        let Some(mut reservation) = decode_instance(&value, instance) else {
            return self.reject(NOT_FOUND, || {
                format!("no reservation named {} is open", quote_name(name))
            });
        };
        // A node checks a clerk's scope, and whether the holder may still spend it, only for a reservation that it sees.
        let may_use_role = observed.instance.is_some()
            || !self.has_rules_6()
            || self.writer_period.period == EARLIER_RULES_PERIOD;
        let is_permitted = reservation.holder == self.writer()
            || may_use_role
                && (self.context.writer.is_admin
                    || (self.is_share(name, Some(reservation.holder), reservation.stock)
                        && self.is_escrow_owner(reservation.stock) == Some(true)));
        if !is_permitted {
            self.reject_holder(name, &reservation);
        }
        let quantity = returned_quantity.map_or(reservation.quantity, |quantity| {
            quantity.min(reservation.quantity)
        });
        self.reduce_reservation(slot, &mut reservation, quantity);
        self.update_stock(reservation.stock, &mut |this, row| {
            let mut causes = observed.recount_causes;
            // The holder may have taken all of it without deducting the deficit, which the release would hide.
            if !causes.is_empty() && row.deficit() > 0 {
                causes |= RecountCauses::SHORTFALL;
            }
            row.reserved = row.reserved.saturating_sub(quantity);
            if this.has_rules_6() && !causes.is_empty() {
                this.request_recount(row, causes);
            }
        });
    }

    /// Flags `row` for an operation that has no posting.
    pub(super) fn request_recount(&mut self, row: &mut StockRow, causes: RecountCauses) {
        row.add_causes(causes, self.context.id);
        // A count that has not seen the flag may precede the unknown writes, so it must not clear it.
        // A merge may reject the operation, so no entry that a count has missed may take its place.
        self.execute_with_unique_weight(|this| row.reports.current += this.report_weight);
    }

    pub(super) fn reduce_reservation(
        &mut self,
        slot: kumo_view::Slot,
        reservation: &mut Reservation<'_>,
        quantity: u64,
    ) {
        reservation.quantity -= quantity;
        reservation.drawn_quantity = reservation.drawn_quantity.wrapping_add(quantity);
        match reservation.quantity {
            0 => self.transaction.delete(slot),
            _ => self.transaction.put(slot, &reservation.encode()),
        }
    }

    /// Lets the open reservation that `movement` drew on follow a decision, which adds `change` to the row `stock`. A
    /// gain must be posted already. Protected goods go to the escrow's owner instead: a merge can close the reservation
    /// first, and both members would then spend them.
    pub(super) fn repost_reservation(
        &mut self,
        movement: &Movement<'_>,
        observed: &Observed,
        stock: StockKey<'_>,
        change: i64,
    ) {
        let Some((name, instance)) = movement.reservation.zip(observed.instance) else {
            return;
        };
        if !self.has_rules_6()
            || movement.source != Some(stock.site)
            || self.is_escrow_owner(stock).is_some()
        {
            return;
        }
        let slot = self.resolve_row(Table::Reservation, &[name]);
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        let Some(mut reservation) =
            decode_instance(&value, Some(instance)).filter(|row| row.stock == stock)
        else {
            return;
        };
        self.update_stock(stock, &mut |this, row| {
            if change < 0 {
                let quantity = change.unsigned_abs().min(reservation.quantity);
                this.reduce_reservation(slot, &mut reservation, quantity);
                row.reserved = row.reserved.saturating_sub(quantity);
            } else {
                // `drawn_quantity` stays, because a guarantee subtracts its growth from the confirmed quantity.
                let quantity = (change.unsigned_abs().min(reservation.drawn_quantity))
                    .min(row.unreserved_quantity());
                reservation.quantity += quantity;
                this.transaction.put(slot, &reservation.encode());
                row.reserved += quantity;
            }
        });
    }

    /// Returns the key of the reservation `name`, or else of the writer's share of `stock`.
    pub(crate) fn encode_reservation_key(
        &self,
        name: Option<&[u8]>,
        stock: StockKey<'_>,
    ) -> Vec<u8> {
        match name {
            Some(name) => Table::Reservation.encode_key(&[name]),
            None => {
                Table::Reservation.encode_key(&[format_share_name(self.writer(), stock).as_bytes()])
            }
        }
    }

    /// Returns what is left of the reservation `name`, or else of the writer's share of `stock`.
    pub(crate) fn read_reserved_quantity(
        &mut self,
        name: Option<&[u8]>,
        stock: StockKey<'_>,
    ) -> u64 {
        let slot = self
            .transaction
            .resolve_key(&self.encode_reservation_key(name, stock));
        (self
            .transaction
            .get(slot)
            .and_then(|value| Reservation::decode(value).ok()))
        .map_or(0, |reservation| reservation.quantity)
    }

    #[inline(never)]
    pub(super) fn draw_share(&mut self, posting: &Posting<'_>) -> u64 {
        self.draw_reservation(
            format_share_name(self.writer(), posting.key).as_bytes(),
            posting,
            None,
            false,
        )
    }

    /// Takes from the writer's reservation as much of an outflow as it has, and returns that quantity. With
    /// `must_cover`, anything but the whole outflow rejects the entry.
    #[inline(never)]
    pub(super) fn draw_reservation(
        &mut self,
        name: &[u8],
        posting: &Posting<'_>,
        instance: Option<Instance>,
        must_cover: bool,
    ) -> u64 {
        let slot = self.resolve_row(Table::Reservation, &[name]);
        let value = self.transaction.get(slot).unwrap_or_default().to_vec();
        let quantity = posting.nominal_delta.unsigned_abs();
        match decode_instance(&value, instance)
            .filter(|reservation| reservation.stock == posting.key)
        {
            // A reservation that a removed key cannot have seen belongs to its successor in that name.
            Some(reservation)
                if self.context.writer.is_revoked
                    && self.has_rules_6()
                    && !must_cover
                    && reservation.granted_at > self.context.checkpoint_count => {}
            Some(mut reservation) if reservation.holder == self.writer() => {
                let drawn_quantity = quantity.min(reservation.quantity);
                if must_cover && drawn_quantity < quantity {
                    self.reject(INSUFFICIENT_STOCK, || format!("it takes {quantity} from reservation {}, which has {drawn_quantity} left", quote_name(name)));
                }
                self.reduce_reservation(slot, &mut reservation, drawn_quantity);
                return drawn_quantity;
            }
            _ if !must_cover => {}
            Some(reservation) => self.reject_holder(name, &reservation),
            None => self.reject(NOT_FOUND, || {
                format!(
                    "no reservation named {} has {}",
                    quote_name(name),
                    describe_stock(posting.key)
                )
            }),
        }
        0
    }

    fn reject_holder(&mut self, name: &[u8], reservation: &Reservation<'_>) {
        self.reject(NOT_OWNER, || {
            format!(
                "reservation {} belongs to {}",
                quote_name(name),
                quote_name(reservation.holder)
            )
        });
    }
}

/// A writer that saw no reservation means whichever has the name.
fn decode_instance(value: &[u8], instance: Option<Instance>) -> Option<Reservation<'_>> {
    Reservation::decode(value)
        .ok()
        .filter(|reservation| instance.is_none_or(|instance| reservation.is_instance(instance)))
}
