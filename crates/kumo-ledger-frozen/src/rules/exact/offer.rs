//! Offers, and the effects that follow from the steps of a handoff.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ExactExecutor, Report};
use crate::MAX_QUANTITY;
use crate::identity::Identity;
use crate::operation::Transfer;
use crate::reason::ALREADY_EXISTS;
use crate::rows::{
    Delivery, Handoff, MAX_ALIAS_NUMBER, OfferRow, OfferState, Route, Table, WaybillRow,
    format_alias,
};
use crate::rules::{Mode, Verdict, ensure};

/// A corrected offer tries this many consecutive aliases, and then pseudorandom ones up to `MAX_ALIAS_ATTEMPTS`.
const CONSECUTIVE_ALIAS_COUNT: u64 = 32;
const MAX_ALIAS_ATTEMPTS: u64 = 96;

/// A name and a route.
#[derive(Clone, Copy)]
pub(super) struct Waybill<'a> {
    pub name: &'a [u8],
    pub route: Route<'a>,
}

impl<'a> Waybill<'a> {
    pub fn list_names(&self) -> [&'a [u8]; 5] {
        let Route { source, to } = self.route;
        [self.name, source.site, to, source.item, source.lot]
    }
}

/// One offer of a waybill.
#[derive(Clone, Copy)]
pub(super) struct Offer<'a> {
    /// The name in the offer, not an alias.
    pub name: &'a [u8],
    pub handoff: Handoff<'a>,
}

impl<'a> Offer<'a> {
    pub fn get_waybill(&self) -> Waybill<'a> {
        Waybill {
            name: self.name,
            route: self.handoff.route,
        }
    }

    pub fn compute_identity(&self) -> Identity {
        self.handoff.compute_identity(self.name)
    }
}

impl ExactExecutor<'_, '_> {
    pub(super) fn build_offer<'c>(
        &self,
        name: &'c [u8],
        transfer: &Transfer<'c>,
        report: Report<'_>,
    ) -> Offer<'c> {
        let (stamp, id) = match report.is_legacy() {
            true => (self.base.compute_row_stamp(name), Identity::ZERO),
            false => (0, report.id),
        };
        let handoff = Handoff {
            route: transfer.route(),
            quantity: transfer.source.quantity,
            stamp,
            id,
        };
        Offer { name, handoff }
    }

    /// Returns the offer `id` of `waybill`, in order to end it.
    pub(super) fn load_offer<'c>(
        &mut self,
        waybill: Waybill<'c>,
        id: Identity,
    ) -> Verdict<Offer<'c>> {
        let handoff = Handoff {
            route: waybill.route,
            quantity: self.read_offer(id)?.quantity,
            stamp: 0,
            id,
        };
        Ok(Offer {
            name: waybill.name,
            handoff,
        })
    }

    pub(super) fn offer_handoff(
        &mut self,
        name: &[u8],
        transfer: &Transfer<'_>,
        report: Report<'_>,
    ) -> Verdict {
        self.convert_legacy_rows(name)?;
        let offer = self.build_offer(name, transfer, report);
        let (waybill, mut delivery) = (offer.get_waybill(), None);
        let is_new = !self.has_offer(offer);
        if report.mode == Mode::Normal {
            let slot = self.base.resolve_row(Table::Handoff, &[name]);
            let is_open = self.base.transaction.get(slot).is_some()
                || self.read_offer(offer.compute_identity())?.is_open();
            ensure(!is_open, ALREADY_EXISTS)?;
            self.remove_counted_receipts(offer, report)?;
            delivery = self.take_misassigned_delivery(waybill, report)?;
            self.insert_offer(offer, OfferRow::default(), self.base.writer)?;
            self.record_waybill_step(waybill, report)?;
        } else if is_new {
            self.insert_offer(offer, OfferRow::default(), self.base.writer)?;
        }
        if report.mode != Mode::Normal {
            self.remove_copied_delivery(offer)?;
        }
        self.withdraw_stock(&transfer.source, report)?;
        self.check_late_offer(waybill, report)?;
        self.update_offer(offer, |row| {
            (row.state, row.delivery) = (OfferState::Recorded, row.delivery.or(delivery))
        })?;
        self.check_refused_name(waybill, report)?;
        if is_new || report.may_match_receipts() {
            self.match_early_receipt(offer)?;
        }
        // It may be a second record of a shipment that is delivered.
        if report.mode != Mode::Normal {
            self.update_waybill(waybill, |row| row.may_hide_delivery |= row.offer_count > 1)?;
        }
        self.record_route_step(waybill, false, report)
    }

    pub(super) fn record_rejected_offer(
        &mut self,
        offer: Offer<'_>,
        state: OfferState,
        report: Report<'_>,
    ) -> Verdict {
        self.convert_legacy_rows(offer.name)?;
        // Legacy offers with equal content can have one identity.
        let row = match self.has_offer(offer) {
            true => self.read_offer(offer.compute_identity())?,
            false => OfferRow {
                state,
                delivery: match state {
                    OfferState::Conflict => self.copy_cancelled_delivery(offer, report)?,
                    _ => None,
                },
                ..OfferRow::default()
            },
        };
        self.insert_offer(offer, row, self.base.writer)?;
        if state == OfferState::Conflict {
            self.remove_counted_receipts(offer, report)?;
            self.index_offer_name(offer)?;
            self.match_early_receipt(offer)?;
        }
        self.record_waybill_step(offer.get_waybill(), report)
    }

    /// An acceptance by content more probably means the new offer `report` than a rejected one, or than a
    /// cancelled one if `report` is concurrent.
    fn take_misassigned_delivery(
        &mut self,
        waybill: Waybill<'_>,
        report: Report<'_>,
    ) -> Verdict<Option<Delivery>> {
        let row = self.read_waybill(waybill)?;
        let cancelled_offer = row
            .cancelled_offer
            .filter(|_| row.history != report.get_state().history);
        let Some(id) = self.find_rejected_offer(&row)?.or(cancelled_offer) else {
            return Ok(None);
        };
        let offer = self.load_offer(waybill, id)?;
        let delivery = self.take_content_delivery(offer)?;
        if delivery.is_some() {
            self.request_route_recounts(waybill.route)?;
        }
        Ok(delivery)
    }

    /// An offer whose writer saw its early receipt follows the departure, so a count of the source may exclude its goods.
    fn check_late_offer(&mut self, waybill: Waybill<'_>, report: Report<'_>) -> Verdict {
        if self.base.is_version_4
            && report.mode == Mode::Normal
            && !report.is_legacy()
            && report.get_state().history != Identity::ZERO
            && self.read_waybill(waybill)?.has_unmatched_receipt()
        {
            let source = &waybill.route.source;
            let slot = self.base.resolve_row(Table::LastCount, &source.names());
            if self.base.transaction.get(slot).is_some() {
                self.request_recount(source)?;
            }
        }
        Ok(())
    }

    pub(super) fn take_content_delivery(&mut self, offer: Offer<'_>) -> Verdict<Option<Delivery>> {
        let mut delivery = None;
        self.update_offer(offer, |row| {
            delivery = row.delivery.take_if(|delivery| delivery.is_by_content)
        })?;
        Ok(delivery)
    }

    /// Returns the last offer in `row` if it is an open conflict.
    pub(super) fn find_rejected_offer(&mut self, row: &WaybillRow) -> Verdict<Option<Identity>> {
        Ok(match row.last_offer {
            Some(id) if self.read_offer(id)?.state == OfferState::Conflict => Some(id),
            _ => None,
        })
    }

    /// Closes the conflict of `offer` without its goods. Its acceptance by content becomes an early receipt.
    pub(super) fn discard_offer(&mut self, offer: Offer<'_>) -> Verdict {
        self.convert_legacy_rows(offer.name)?;
        if self.read_offer(offer.compute_identity())?.state != OfferState::Conflict {
            return self.update_offer(offer, |_| {});
        }
        let (_, reassignment) = self.read_reassignment(offer.compute_identity())?;
        if let Some(delivery) = self.take_content_delivery(offer)?
            && reassignment.cancelled_offer.is_none()
        {
            self.push_early_receipt(offer.get_waybill(), delivery)?;
            self.request_recounts_if_reused(offer.get_waybill())?;
        }
        self.update_offer(offer, |row| row.state = OfferState::Discarded)
    }

    fn has_offer(&mut self, offer: Offer<'_>) -> bool {
        let slot = self.resolve_record(Table::Offer, offer.compute_identity());
        self.base.transaction.get(slot).is_some()
    }

    pub(super) fn read_offer(&mut self, id: Identity) -> Verdict<OfferRow> {
        let slot = self.resolve_record(Table::Offer, id);
        Ok(self.read_record(slot)?.unwrap_or_default())
    }

    /// Stores `row` for a new offer by the member `writer`, without its effects.
    pub(super) fn insert_offer(
        &mut self,
        offer: Offer<'_>,
        mut row: OfferRow,
        writer: &[u8],
    ) -> Verdict {
        let id = offer.compute_identity();
        let slot = self.resolve_record(Table::Offer, id);
        row.quantity = offer.handoff.quantity;
        self.write_record(slot, &row);
        self.index_alias(&row, offer.handoff.route)?;
        self.index_delivered_quantities(offer.get_waybill(), &row);
        if offer.handoff.id == Identity::ZERO {
            self.index_legacy_offer(offer, writer)?;
        }
        let is_version_4 = self.base.is_version_4;
        self.update_waybill(offer.get_waybill(), |waybill| {
            if row.cancellation.is_some() && is_version_4 {
                waybill.last_cancelled_quantity = Some(row.quantity);
            }
            waybill.offer_count += 1;
            waybill.last_offer = Some(id);
            waybill.cancelled_offer = row.cancellation.map(|_| id);
            waybill.open_offers.retain(|&other| other != id);
            waybill.open_offers.extend(row.is_open().then_some(id));
        })
    }

    /// Changes the steps of `offer`, and with them its open row, its loss and the credit of an earlier cancellation.
    pub(super) fn update_offer(
        &mut self,
        offer: Offer<'_>,
        update: impl FnOnce(&mut OfferRow),
    ) -> Verdict {
        let (id, route) = (offer.compute_identity(), offer.handoff.route);
        let old = self.read_offer(id)?;
        let mut new = OfferRow {
            quantity: offer.handoff.quantity,
            ..old.clone()
        };
        update(&mut new);
        if new.is_open() && !old.is_open() {
            new.alias = self
                .open_handoff(offer)?
                .map(|alias| (offer.name.to_vec(), alias));
            self.index_alias(&new, route)?;
            self.update_waybill(offer.get_waybill(), |row| row.open_offers.push(id))?;
        } else if old.is_open() && !new.is_open() {
            let name = old.alias.as_ref().map_or(offer.name, |(_, alias)| alias);
            let slot = self.base.resolve_row(Table::Handoff, &[name]);
            self.base.transaction.delete(slot);
            self.update_waybill(offer.get_waybill(), |row| {
                row.open_offers.retain(|&other| other != id)
            })?;
        }
        if old.get_lost_quantity() != new.get_lost_quantity() {
            let slot = self
                .base
                .resolve_row(Table::Loss, &route.destination().names());
            let mut loss = self.base.read_balance(slot)?;
            let other_losses = loss.quantity.saturating_sub(old.get_lost_quantity());
            loss.quantity = MAX_QUANTITY.min(other_losses + new.get_lost_quantity());
            self.base.write_balance(slot, loss)?;
        }
        if old.cancellation.is_some() {
            // A later count shows whether the goods came back.
            let counts = self.read_stock(&route.source)?.history.counts;
            let is_credited =
                |row: &OfferRow| row.is_returned() && row.cancellation == Some(counts);
            if is_credited(&old) != is_credited(&new) {
                self.update_stock(&route.source, |row| {
                    match is_credited(&new) {
                        true => row.balance.quantity += new.quantity,
                        false => row.subtract_goods(new.quantity),
                    }
                    row.repay_shortfall();
                })?;
            }
        }
        if new.is_contradictory() {
            self.mark_in_doubt(offer.get_waybill())?;
            self.request_recount(&route.source)?;
        }
        // The offer may have been entered again, and accepted too.
        if new.state == OfferState::Discarded && new.delivery.is_some() {
            self.request_recount(&route.destination())?;
        }
        let slot = self.resolve_record(Table::Offer, id);
        self.write_record(slot, &new);
        self.index_delivered_quantities(offer.get_waybill(), &new);
        Ok(())
    }

    /// Records the offered and the accepted quantity of `row`, if it is delivered.
    fn index_delivered_quantities(&mut self, waybill: Waybill<'_>, row: &OfferRow) {
        let Some(delivery) = row.delivery.filter(|_| self.base.is_version_4) else {
            return;
        };
        for quantity in [row.quantity, delivery.quantity] {
            let id = Identity::from_value(&(waybill.list_names(), quantity));
            let slot = self.resolve_record(Table::DeliveredQuantity, id);
            self.base.transaction.put(slot, &[]);
        }
    }

    /// Lets an acceptance by content find the offer in `row` by its alias, also after it has ended.
    fn index_alias(&mut self, row: &OfferRow, route: Route<'_>) -> Verdict {
        let Some((name, alias)) = &row.alias else {
            return Ok(());
        };
        self.update_waybill(Waybill { name: alias, route }, |row| {
            row.aliased_name = Some(name.clone())
        })
    }

    /// Opens `offer` under its name, or else under the returned alias.
    fn open_handoff(&mut self, offer: Offer<'_>) -> Verdict<Option<Vec<u8>>> {
        for attempt in 1..=MAX_ALIAS_ATTEMPTS {
            let alias_number = match attempt {
                ..=CONSECUTIVE_ALIAS_COUNT => attempt,
                _ => {
                    1 + xxh3_64_with_seed(&offer.compute_identity().to_bytes(), attempt)
                        % MAX_ALIAS_NUMBER
                }
            };
            let name = format_alias(offer.name, alias_number);
            let slot = self.base.resolve_row(Table::Handoff, &[&name]);
            if self.base.transaction.get(slot).is_none() {
                self.base.transaction.put(slot, &offer.handoff.encode());
                return Ok((alias_number > 1).then_some(name));
            }
        }
        Err(ALREADY_EXISTS)
    }

    pub(super) fn read_waybill(&mut self, waybill: Waybill<'_>) -> Verdict<WaybillRow> {
        let slot = self.resolve_record(Table::Waybill, Identity::from_value(&waybill.list_names()));
        Ok(self.read_record(slot)?.unwrap_or_default())
    }

    pub(super) fn update_waybill<T>(
        &mut self,
        waybill: Waybill<'_>,
        update: impl FnOnce(&mut WaybillRow) -> T,
    ) -> Verdict<T> {
        let slot = self.resolve_record(Table::Waybill, Identity::from_value(&waybill.list_names()));
        let mut row = self.read_record(slot)?.unwrap_or_default();
        let result = update(&mut row);
        self.write_record(slot, &row);
        Ok(result)
    }

    /// Adds a step to the history of `waybill`. Concurrent steps of a reused waybill may mean any of its offers.
    /// Every step of a waybill in doubt requests recounts, because any earlier count may include its goods.
    pub(super) fn record_waybill_step(
        &mut self,
        waybill: Waybill<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let (is_concurrent, is_in_doubt) = self.update_waybill(waybill, |row| {
            let is_concurrent = row.history != report.get_state().history;
            row.history += report.id;
            (is_concurrent, row.may_hide_delivery)
        })?;
        if is_in_doubt {
            self.request_route_recounts(waybill.route)?;
        }
        match is_concurrent {
            true => self.request_recounts_if_reused(waybill),
            false => Ok(()),
        }
    }

    pub(super) fn request_recounts_if_reused(&mut self, waybill: Waybill<'_>) -> Verdict {
        match self.read_waybill(waybill)?.offer_count {
            ..2 => Ok(()),
            _ => self.request_waybill_recounts(waybill),
        }
    }

    /// Records permanently that the steps of `waybill` may not correspond to its shipments.
    pub(super) fn mark_in_doubt(&mut self, waybill: Waybill<'_>) -> Verdict {
        self.update_waybill(waybill, |row| row.may_hide_delivery = true)
    }

    pub(super) fn request_waybill_recounts(&mut self, waybill: Waybill<'_>) -> Verdict {
        self.mark_in_doubt(waybill)?;
        self.request_route_recounts(waybill.route)
    }

    fn request_route_recounts(&mut self, route: Route<'_>) -> Verdict {
        self.request_recount(&route.source)?;
        self.request_recount(&route.destination())
    }
}
