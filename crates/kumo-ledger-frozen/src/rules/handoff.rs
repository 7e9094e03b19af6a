//! Offers, acceptances and cancellations of handoffs.
//!
//! Under rules version 2 the three steps of one handoff may be recorded in any order, and give the same
//! stock: the offer debits the source, the first acceptance credits the destination, and a cancellation
//! credits the source unless there is an acceptance.

use kumo_view::Slot;

use super::shipments::Target;
use super::stock::subtract_with_shortfall;
use super::{Executor, Mode, Verdict, decode_row, decode_row_or_default, ensure};
use crate::MAX_QUANTITY;
use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::operation::{Acceptance, Transfer};
use crate::reason::{ALREADY_EXISTS, EXCESS_QUANTITY, NOT_FOUND};
use crate::rows::ShipmentState::{Accepted, Cancelled, OfferRejected, Opened, ReceivedEarly};
use crate::rows::{
    Deliveries, Handoff, MAX_ALIAS_NUMBER, RECENT_DELIVERY_COUNT, Route, StockKey, Table,
    format_alias,
};

impl Executor<'_> {
    pub(super) fn offer_handoff(
        &mut self,
        name: &[u8],
        transfer: &Transfer<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let slot = match self.mode {
            Mode::Normal => self.take_unused_slot()?,
            _ => self.take_slot(),
        };
        self.withdraw_stock(&transfer.source, observed)?;
        let (destination_slot, handoff) = (self.take_slot(), self.build_handoff(name, transfer));
        if self.mode != Mode::Normal {
            return self.open_corrected_offer(name, &handoff);
        }
        let may_have_early_receipt =
            self.is_known_applied || self.read_balance(destination_slot)?.early_receipt_count > 0;
        if !(may_have_early_receipt && self.match_early_receipt(name, &handoff)?) {
            self.transaction.put(slot, &handoff.encode());
        }
        Ok(())
    }

    fn build_handoff<'a>(&self, name: &[u8], transfer: &Transfer<'a>) -> Handoff<'a> {
        Handoff {
            route: transfer.route(),
            quantity: transfer.source.quantity,
            stamp: self.compute_row_stamp(name),
            id: Identity::ZERO,
        }
    }

    pub(super) fn record_rejected_offer(
        &mut self,
        name: &[u8],
        transfer: &Transfer<'_>,
    ) -> Verdict {
        let handoff = self.build_handoff(name, transfer);
        let state = match self.match_early_receipt(name, &handoff)? {
            true => Accepted,
            false => OfferRejected,
        };
        self.push_shipment(name, &handoff, state)
    }

    /// Opens `handoff` under `name` or its first free alias, unless it has already ended.
    fn open_corrected_offer(&mut self, name: &[u8], handoff: &Handoff<'_>) -> Verdict {
        let (mut list, target) = (self.read_shipments(name)?, Target::from_handoff(handoff));
        let has_ended = |state| matches!(state, Accepted | Cancelled(_));
        if let Some(index) = list.find_index(target, |state| state == OfferRejected) {
            list.items.remove(index);
            self.write_shipments(&list);
        } else if list.find_index(target, has_ended).is_some()
            || self.match_early_receipt(name, handoff)?
        {
            return Ok(());
        }
        for alias_number in 1..=MAX_ALIAS_NUMBER {
            let slot = self.resolve_row(Table::Handoff, &[&format_alias(name, alias_number)]);
            if self.transaction.get(slot).is_none() {
                self.transaction.put(slot, &handoff.encode());
                return self.push_shipment(name, handoff, Opened(alias_number));
            }
        }
        Err(ALREADY_EXISTS)
    }

    /// Ends the early receipt that `handoff` explains, and returns whether there was one.
    fn match_early_receipt(&mut self, name: &[u8], handoff: &Handoff<'_>) -> Verdict<bool> {
        let (mut list, target) = (self.read_shipments(name)?, Target::Content(handoff.route));
        let Some(index) = list.find_index(target, |state| state == ReceivedEarly) else {
            return Ok(false);
        };
        let receipt = list.items.remove(index);
        self.write_shipments(&list);
        self.update_balance(&handoff.route.destination(), |balance| {
            balance.early_receipt_count = balance.early_receipt_count.saturating_sub(1);
        })?;
        let accepted_quantity = decode_row(Some(&receipt.handoff), Handoff::decode)?.quantity;
        self.record_difference(handoff, accepted_quantity)?;
        Ok(true)
    }

    /// Books what did not arrive as lost. If more arrived than was offered, the source's balance is in doubt.
    fn record_difference(&mut self, handoff: &Handoff<'_>, accepted_quantity: u64) -> Verdict {
        match handoff.quantity.checked_sub(accepted_quantity) {
            None => self.request_recount(&handoff.route.source),
            Some(0) => Ok(()),
            Some(lost_quantity) => {
                let slot = self.resolve_row(Table::Loss, &handoff.route.destination().names());
                let mut loss = self.read_balance(slot)?;
                loss.quantity = MAX_QUANTITY.min(loss.quantity + lost_quantity);
                self.write_balance(slot, loss)
            }
        }
    }

    /// Runs `handoff.accept`, or `handoff.cancel` if there is no `acceptance`.
    pub(super) fn end_handoff(
        &mut self,
        name: &[u8],
        acceptance: Option<&Acceptance<'_>>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let slot = self.take_slot();
        let inferred_row;
        let mut target = Target::new(acceptance.and_then(|acceptance| acceptance.route), observed);
        if self.is_version_2 && matches!(target, Target::Any) {
            inferred_row = self.infer_handoff(slot, name)?;
            match inferred_row.as_deref() {
                // The handoff that has this name now was offered after the entry was rejected.
                None if self.rejection == Some(NOT_FOUND) => return Ok(()),
                None => {}
                row => target = Target::from_handoff(&decode_row(row, Handoff::decode)?),
            }
        }
        let Some((slot, row)) = self.find_open_handoff(slot, name, target)? else {
            return match acceptance {
                Some(acceptance) => {
                    self.accept_unopened(name, target, acceptance.quantity, observed)
                }
                None => self.cancel_unopened(name, target, observed),
            };
        };
        let handoff = decode_row(Some(&row), Handoff::decode)?;
        let Some(acceptance) = acceptance else {
            self.transaction.delete(slot);
            return self.return_goods(name, &handoff, observed);
        };
        let quantity = acceptance.quantity.unwrap_or(handoff.quantity);
        ensure(
            quantity <= handoff.quantity || self.mode == Mode::Correction,
            EXCESS_QUANTITY,
        )?;
        self.transaction.delete(slot);
        self.deliver_goods(name, &handoff, quantity, observed)
    }

    fn deliver_goods(
        &mut self,
        name: &[u8],
        handoff: &Handoff<'_>,
        quantity: u64,
        observed: &Observed<'_>,
    ) -> Verdict {
        self.record_difference(handoff, quantity)?;
        if self.is_version_2 {
            let (slot, deliveries) = self.read_deliveries(handoff.route.to)?;
            let value = deliveries.encode_with(name, handoff.route);
            self.transaction.put(slot, &value);
        }
        let destination = handoff.route.destination();
        let slot = self.resolve_row(Table::Stock, &destination.names());
        self.credit_stock(slot, &destination, quantity, observed)
    }

    pub(super) fn read_deliveries(&mut self, site: &[u8]) -> Verdict<(Slot, Deliveries<'_>)> {
        let slot = self.resolve_row(Table::Deliveries, &[site]);
        let deliveries = decode_row_or_default(self.transaction.get(slot), Deliveries::decode)?;
        Ok((slot, deliveries))
    }

    fn return_goods(
        &mut self,
        name: &[u8],
        handoff: &Handoff<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let source = &handoff.route.source;
        let slot = self.resolve_row(Table::Stock, &source.names());
        if self.is_version_2 {
            let balance = self.read_balance(slot)?;
            let mut count_stamp = observed.get_or_zero(Fact::DestinationCount);
            if self.has_seen_count(&balance, source, count_stamp)? {
                count_stamp = balance.count_stamp;
            }
            self.push_shipment(name, handoff, Cancelled(count_stamp))?;
        }
        self.credit_stock(slot, source, handoff.quantity, observed)
    }

    fn cancel_unopened(
        &mut self,
        name: &[u8],
        target: Target<'_>,
        observed: &Observed<'_>,
    ) -> Verdict {
        ensure(self.mode == Mode::Correction, NOT_FOUND)?;
        let mut list = self.read_shipments(name)?;
        let Some(index) = list.find_index(target, |state| state == OfferRejected) else {
            let source = observed
                .handoff
                .and_then(|handoff| Some(handoff.destination.with_site(handoff.from?)));
            return match source {
                Some(source) if self.has_unseen_adjustment(&source, observed)? => {
                    self.request_recount(&source)
                }
                _ => Ok(()),
            };
        };
        let row = list.items.remove(index).handoff;
        self.write_shipments(&list);
        self.return_goods(name, &decode_row(Some(&row), Handoff::decode)?, observed)
    }

    /// Accepts a handoff that is not open: by its content, or as a correction.
    fn accept_unopened(
        &mut self,
        name: &[u8],
        target: Target<'_>,
        quantity: Option<u64>,
        observed: &Observed<'_>,
    ) -> Verdict {
        let is_correction = self.mode == Mode::Correction;
        ensure(
            is_correction || matches!(target, Target::Content(_)),
            NOT_FOUND,
        )?;
        let mut list = self.read_shipments(name)?;
        let index = (list.find_index(target, |state| state == OfferRejected))
            .or_else(|| list.find_index(target, |state| matches!(state, Cancelled(_))));
        let Some(index) = index else {
            if let (Target::Content(route), Some(quantity)) = (target, quantity)
                && list
                    .find_index(target, |state| state == ReceivedEarly)
                    .is_none()
                && !self.read_deliveries(route.to)?.1.contains(name, route)
            {
                return self.receive_early(name, route, quantity, observed);
            }
            ensure(is_correction, NOT_FOUND)?;
            return self.check_duplicate_acceptance(target, quantity, observed);
        };
        let state = std::mem::replace(&mut list.items[index].state, Accepted);
        self.write_shipments(&list);
        let handoff = decode_row(Some(&list.items[index].handoff), Handoff::decode)?;
        if let Cancelled(count_stamp) = state {
            // A later count has already removed the goods that the cancellation credited.
            self.update_balance(&handoff.route.source, |balance| {
                if balance.count_stamp == count_stamp {
                    subtract_with_shortfall(balance, handoff.quantity);
                }
            })?;
        }
        self.deliver_goods(
            name,
            &handoff,
            quantity.unwrap_or(handoff.quantity),
            observed,
        )
    }

    fn receive_early(
        &mut self,
        name: &[u8],
        route: Route<'_>,
        quantity: u64,
        observed: &Observed<'_>,
    ) -> Verdict {
        let delivery_count = self.read_deliveries(route.to)?.1.count;
        let unseen_count = delivery_count.saturating_sub(observed.get_or_zero(Fact::SiteRevision));
        let handoff = Handoff {
            route,
            quantity,
            stamp: 0,
            id: Identity::ZERO,
        };
        self.push_shipment(name, &handoff, ReceivedEarly)?;
        self.deliver_goods(name, &handoff, quantity, observed)?;
        self.update_balance(&route.destination(), |balance| {
            balance.early_receipt_count += 1;
            // The site's row no longer shows whether a concurrent entry accepted the same handoff.
            balance.needs_recount |= unseen_count > RECENT_DELIVERY_COUNT;
        })
    }

    /// Whether the row has a count or a shortfall that a duplicate acceptance or cancellation had not seen.
    /// The goods may then have arrived before it, although the entry that credited them had seen it.
    fn has_unseen_adjustment(
        &mut self,
        stock: &StockKey<'_>,
        observed: &Observed<'_>,
    ) -> Verdict<bool> {
        let slot = self.resolve_row(Table::Stock, &stock.names());
        let balance = self.read_balance(slot)?;
        Ok(
            balance.get_unseen_shortfall(observed.get_or_zero(Fact::Shortfall)) > 0
                || !self.has_seen_count(
                    &balance,
                    stock,
                    observed.get_or_zero(Fact::DestinationCount),
                )?,
        )
    }

    /// The first acceptance has credited the goods. Requests a recount if the two may disagree, or if
    /// this one shows that the goods may have arrived before a count or a shortfall.
    fn check_duplicate_acceptance(
        &mut self,
        target: Target<'_>,
        accepted: Option<u64>,
        observed: &Observed<'_>,
    ) -> Verdict {
        match target {
            Target::Instance {
                destination,
                quantity,
                ..
            } => {
                let loss_slot = self.resolve_row(Table::Loss, &destination.names());
                let has_loss = self.transaction.get(loss_slot).is_some();
                match has_loss
                    || self.has_unseen_adjustment(&destination, observed)?
                    || accepted.is_some_and(|accepted| accepted != quantity)
                {
                    true => self.request_recount(&destination),
                    false => Ok(()),
                }
            }
            Target::Content(route) => self.request_recount(&route.destination()),
            Target::Any => Ok(()),
        }
    }
}
