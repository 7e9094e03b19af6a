//! Acceptances and cancellations of handoffs.

use kumo_view::Reason;
use serde::{Deserialize, Serialize};

use super::content::ContentMatch;
use super::offer::{Offer, Waybill};
use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::operation::Acceptance;
use crate::reason::{EXCESS_QUANTITY, NOT_FOUND};
use crate::rows::{Delivery, Handoff, OfferState, Route, StockKey, Table};
use crate::rules::{Mode, Verdict, decode_row, ensure};

/// An owned [`Offer`].
#[derive(Serialize, Deserialize)]
pub(super) struct OfferBuffer {
    pub name: Vec<u8>,
    pub handoff: Vec<u8>,
}

impl OfferBuffer {
    pub fn decode_offer(&self) -> Verdict<Offer<'_>> {
        Ok(Offer {
            name: &self.name,
            handoff: decode_row(Some(&self.handoff), Handoff::decode)?,
        })
    }
}

/// Returns the waybill and the quantity of an acceptance whose writer saw no open offer.
fn get_content<'a>(
    name: &'a [u8],
    acceptance: Option<Acceptance<'a>>,
    report: Report<'a>,
) -> Option<(Waybill<'a>, u64)> {
    let Acceptance { route, quantity } =
        acceptance.filter(|_| report.observed.handoff.is_none())?;
    Some((
        Waybill {
            name: report.get_offer_name(name),
            route: route?,
        },
        quantity?,
    ))
}

impl ExactExecutor<'_, '_> {
    /// Runs `handoff.accept`, or `handoff.cancel` if there is no `acceptance`.
    pub(super) fn end_handoff(
        &mut self,
        name: &[u8],
        acceptance: Option<Acceptance<'_>>,
        report: Report<'_>,
    ) -> Verdict {
        self.convert_legacy_rows(name)?;
        if let Some((waybill, quantity)) = get_content(name, acceptance, report) {
            return self.accept_content(waybill, quantity, report);
        }
        let mut buffer = self.find_offer(name, report)?;
        if report.observed.matches_any_instance
            && !(buffer.as_ref()).map_or(Ok(false), |buffer| {
                self.can_end_offer(buffer.decode_offer()?, acceptance)
            })?
            && let Some(open) = self.read_open_offer(name)?
        {
            self.record_unlisted_goods(open.decode_offer()?.handoff.route, report)?;
            buffer = Some(open);
        }
        if report.is_legacy() {
            self.mark_legacy_candidates(name, report)?;
            self.request_legacy_recounts(name, report)?;
        }
        let Some(buffer) = buffer else {
            self.mark_open_offer(name, report)?;
            return ensure(report.mode == Mode::Correction, NOT_FOUND);
        };
        let offer = buffer.decode_offer()?;
        // The waybill is reused, and no row shows whether this writer saw that.
        if report.is_legacy() && self.has_legacy_delivery(offer.get_waybill())? {
            self.request_waybill_recounts(offer.get_waybill())?;
        }
        if report.mode == Mode::Normal {
            ensure(self.can_end_offer(offer, acceptance)?, NOT_FOUND)?;
            self.check_legacy_handoff(name, offer)?;
            self.record_waybill_step(offer.get_waybill(), report)?;
        }
        match acceptance {
            None => self.cancel_offer(offer, report),
            Some(acceptance) => {
                let quantity = acceptance.quantity.unwrap_or(offer.handoff.quantity);
                let delivery = self.build_delivery(offer.handoff.route, quantity, false, report)?;
                self.accept_offer(offer, delivery, report)
            }
        }
    }

    /// An earlier version may have left `offer` open after its delivery, so any count may include its goods.
    fn check_legacy_handoff(&mut self, name: &[u8], offer: Offer<'_>) -> Verdict {
        let alias = self.read_offer(offer.compute_identity())?.alias;
        if self.base.is_version_4
            && let Some(open) =
                self.read_open_offer(alias.as_ref().map_or(name, |(_, alias)| alias))?
            && open.decode_offer()?.handoff.id == Identity::ZERO
        {
            for stock in [
                offer.handoff.route.source,
                offer.handoff.route.destination(),
            ] {
                let slot = self.base.resolve_row(Table::LastCount, &stock.names());
                if self.base.transaction.get(slot).is_some() {
                    self.request_recount(&stock)?;
                }
            }
        }
        Ok(())
    }

    fn can_end_offer(
        &mut self,
        offer: Offer<'_>,
        acceptance: Option<Acceptance<'_>>,
    ) -> Verdict<bool> {
        // An acceptance by content may belong to a later offer, which then needs this cancellation.
        let row = self.read_offer(offer.compute_identity())?;
        let is_cancellable = row.state == OfferState::Recorded
            && row.cancellation.is_none()
            && row.delivery.is_some_and(|delivery| delivery.is_by_content);
        Ok(row.is_open() || (acceptance.is_none() && is_cancellable))
    }

    /// Returns the offer that a cancellation, or an acceptance other than by content, means.
    fn find_offer(&mut self, name: &[u8], report: Report<'_>) -> Verdict<Option<OfferBuffer>> {
        let Some(state) = report.observed.state else {
            return self.find_legacy_offer(name, report);
        };
        let Some((id, observed)) = state.instance.zip(report.observed.handoff) else {
            return Ok(self
                .read_open_offer(name)?
                .filter(|_| report.mode == Mode::Normal));
        };
        let Some(route) = observed.get_route() else {
            // Only a forged entry lacks it. An error would also reject every decision on its conflict.
            return ensure(self.base.is_version_4, Reason::MALFORMED).map(|()| None);
        };
        let name = report.get_offer_name(name);
        let row = self.read_offer(id)?;
        // Only forged fields name an offer of another waybill.
        let is_consistent = !row.is_open()
            || (row.quantity == observed.quantity
                && self
                    .read_waybill(Waybill { name, route })?
                    .open_offers
                    .contains(&id));
        let handoff = Handoff {
            route,
            quantity: observed.quantity,
            stamp: 0,
            id,
        };
        Ok(is_consistent.then(|| OfferBuffer {
            name: name.to_vec(),
            handoff: handoff.encode().to_vec(),
        }))
    }

    /// Returns the offer that is open under `name`, which may be an alias.
    pub(super) fn read_open_offer(&mut self, name: &[u8]) -> Verdict<Option<OfferBuffer>> {
        let slot = self.base.resolve_row(Table::Handoff, &[name]);
        let Some(handoff) = self.base.transaction.get(slot).map(<[u8]>::to_vec) else {
            return Ok(None);
        };
        let id = decode_row(Some(&handoff), Handoff::decode)?.compute_identity(name);
        let name = self
            .read_offer(id)?
            .alias
            .map_or(name.to_vec(), |(name, _)| name);
        Ok(Some(OfferBuffer { name, handoff }))
    }

    pub(super) fn build_delivery(
        &mut self,
        route: Route<'_>,
        quantity: u64,
        is_by_content: bool,
        report: Report<'_>,
    ) -> Verdict<Delivery> {
        let counts = self.get_observed_counts(&route.destination(), Direction::Inflow, report)?;
        Ok(Delivery {
            quantity,
            counts,
            is_by_content,
            is_corrected: report.mode == Mode::Correction,
        })
    }

    pub(super) fn accept_offer(
        &mut self,
        offer: Offer<'_>,
        delivery: Delivery,
        report: Report<'_>,
    ) -> Verdict {
        let (waybill, destination) = (offer.get_waybill(), offer.handoff.route.destination());
        if report.may_match_receipts() {
            self.match_early_receipt(offer)?;
        }
        self.record_route_step(waybill, true, report)?;
        let row = self.read_offer(offer.compute_identity())?;
        if let Some(first) = row.delivery {
            if self.base.is_version_4 {
                self.check_observed_doubt(offer, &destination, report)?;
            }
            self.compare_deliveries(waybill, row.delivery, delivery)?;
            if delivery.quantity > row.quantity {
                self.request_recount(&waybill.route.source)?;
            }
            let delivery = self.merge_deliveries(&destination, first, delivery, report)?;
            return self.update_offer(offer, |row| row.delivery = Some(delivery));
        }
        let is_checked = report.mode == Mode::Normal && row.is_open();
        ensure(
            delivery.quantity <= row.quantity || !is_checked,
            EXCESS_QUANTITY,
        )?;
        self.check_other_open_offers(offer, &destination, report)?;
        self.update_offer(offer, |row| row.delivery = Some(delivery))?;
        // A refused acceptance may show that the goods arrived before a count.
        if delivery.counts != Identity::ZERO {
            self.index_offer_name(offer)?;
        }
        let was_in_doubt = self.update_waybill(waybill, |row| {
            row.last_delivery = Some(delivery);
            row.may_hide_delivery
        })?;
        // A count since the earlier flag may include these goods.
        if was_in_doubt && report.mode != Mode::Correction {
            self.request_recount(&destination)?;
        }
        self.credit_stock(&destination, delivery.quantity, report)
    }

    fn cancel_offer(&mut self, offer: Offer<'_>, report: Report<'_>) -> Verdict {
        let (
            id,
            Handoff {
                route, quantity, ..
            },
        ) = (offer.compute_identity(), offer.handoff);
        let counts = self.get_observed_counts(&route.source, Direction::Inflow, report)?;
        let is_corrected = report.mode == Mode::Correction;
        if self.compare_cancellations(offer, report)? {
            if self.base.is_version_4 {
                self.check_observed_doubt(offer, &route.source, report)?;
            }
            // Of two corrected cancellations, one that precedes the last count prevails in either order.
            if is_corrected
                && self.read_offer(id)?.is_cancellation_corrected
                && counts != self.read_stock(&route.source)?.history.counts
            {
                self.update_offer(offer, |row| row.cancellation = Some(counts))?;
            }
            return self.skip_credit(&route.source, quantity, report);
        }
        self.check_other_open_offers(offer, &route.source, report)?;
        self.index_offer_name(offer)?;
        self.check_refused_name(offer.get_waybill(), report)?;
        if self.read_waybill(offer.get_waybill())?.may_hide_delivery && !is_corrected {
            self.request_recount(&route.source)?;
        }
        self.update_offer(offer, |row| {
            (row.cancellation, row.is_cancellation_corrected) = (Some(counts), is_corrected)
        })?;
        self.update_waybill(offer.get_waybill(), |row| {
            (row.cancelled_offer, row.last_cancelled_quantity) = (Some(id), Some(quantity))
        })?;
        self.record_route_step(offer.get_waybill(), false, report)?;
        match self.read_offer(id)?.is_returned() {
            true => self.credit_stock(&route.source, quantity, report),
            false => self.skip_credit(&route.source, quantity, report),
        }
    }

    /// While the waybill has another open offer or an early receipt, the end of `offer` may be that of
    /// the other's goods. A correction goes by what its writer saw, because other corrections open offers.
    fn check_other_open_offers(
        &mut self,
        offer: Offer<'_>,
        credited: &StockKey<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let has_receipt = self
            .read_waybill(offer.get_waybill())?
            .has_unmatched_receipt();
        self.check_observed_doubt(offer, credited, report)?;
        if report.may_match_receipts() && (has_receipt || self.has_other_open_offer(offer)?) {
            self.request_waybill_recounts(offer.get_waybill())?;
        } else if has_receipt || report.observed.state.is_some_and(|state| !state.is_settled) {
            self.request_recounts_if_reused(offer.get_waybill())?;
        }
        Ok(())
    }

    /// Requests a recount if the writer of `report` saw that it may not belong to `offer`.
    fn check_observed_doubt(
        &mut self,
        offer: Offer<'_>,
        credited: &StockKey<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let was_in_doubt = report
            .observed
            .state
            .is_some_and(|state| state.instance.is_some() && !state.is_settled);
        if was_in_doubt {
            self.mark_in_doubt(offer.get_waybill())?;
            self.request_recount(credited)?;
        }
        Ok(())
    }

    pub(super) fn has_other_open_offer(&mut self, offer: Offer<'_>) -> Verdict<bool> {
        let (id, row) = (
            offer.compute_identity(),
            self.read_waybill(offer.get_waybill())?,
        );
        Ok(row.open_offers.iter().any(|&other| other != id))
    }

    /// Requests recounts unless `second` certainly reports the same goods as `first`, between the same counts.
    pub(super) fn compare_deliveries(
        &mut self,
        waybill: Waybill<'_>,
        first: Option<Delivery>,
        second: Delivery,
    ) -> Verdict {
        if first
            .is_none_or(|first| (first.quantity, first.counts) != (second.quantity, second.counts))
        {
            self.request_recount(&waybill.route.destination())?;
        }
        self.request_recounts_if_reused(waybill)
    }

    /// Like [`compare_deliveries`](Self::compare_deliveries). Returns whether `offer` is cancelled already.
    fn compare_cancellations(&mut self, offer: Offer<'_>, report: Report<'_>) -> Verdict<bool> {
        let Some(counts) = self.read_offer(offer.compute_identity())?.cancellation else {
            return Ok(false);
        };
        let source = &offer.handoff.route.source;
        if counts != self.get_observed_counts(source, Direction::Inflow, report)? {
            self.request_recount(source)?;
        }
        self.request_recounts_if_reused(offer.get_waybill())?;
        Ok(true)
    }

    /// Records a rejected acceptance or cancellation, so that its correction cannot end a later offer.
    pub(super) fn record_rejected_end(
        &mut self,
        name: &[u8],
        acceptance: Option<Acceptance<'_>>,
        report: Report<'_>,
    ) -> Verdict {
        self.convert_legacy_rows(name)?;
        if let Some((waybill, quantity)) = get_content(name, acceptance, report) {
            self.store_content_match(waybill, quantity, report)?;
            self.record_waybill_step(waybill, report)?;
        } else if let Some(buffer) = self.find_offer(name, report)? {
            if report.is_legacy() {
                self.mark_legacy_candidates(name, report)?;
                self.store_legacy_match(&buffer, report);
                // Its conflict may not name both rows, so not even a revoked writer's request is deferred.
                ExactExecutor::new(self.base)
                    .record_unlisted_goods(buffer.decode_offer()?.handoff.route, report)?;
            }
            if acceptance.is_some() {
                self.record_rejected_acceptance(buffer.decode_offer()?.compute_identity())?;
            }
            self.record_waybill_step(buffer.decode_offer()?.get_waybill(), report)?;
        } else if self.base.is_version_4 && report.is_legacy() && report.observed.handoff.is_some()
        {
            // Version 2 ended the handoff that its writer saw, so its goods may be those of the name's next one.
            match self.read_open_offer(name)? {
                Some(open) => self.mark_in_doubt(open.decode_offer()?.get_waybill())?,
                None => {
                    let slot = self.base.resolve_row(Table::RefusedAcceptance, &[name]);
                    self.base.transaction.put(slot, &[]);
                }
            }
        }
        Ok(())
    }

    /// A discarded acceptance still contradicts a cancellation of its offer `id`.
    fn check_cancellation(&mut self, id: Identity, route: Route<'_>) -> Verdict {
        match self.read_offer(id)?.cancellation {
            Some(_) => self.request_recount(&route.source),
            None => Ok(()),
        }
    }

    /// A duplicate that is closed without a change still shows when the goods arrived, and how many.
    pub(super) fn discard_end(
        &mut self,
        name: &[u8],
        acceptance: Option<Acceptance<'_>>,
        report: Report<'_>,
    ) -> Verdict {
        if let Some((waybill, quantity)) = get_content(name, acceptance, report) {
            self.mark_in_doubt(waybill)?;
            if let ContentMatch::Offer(id) = self.take_content_match(waybill, report)? {
                self.check_cancellation(id, waybill.route)?;
            }
            if let first @ Some(_) = self.read_waybill(waybill)?.last_delivery {
                let second = self.build_delivery(waybill.route, quantity, true, report)?;
                self.compare_deliveries(waybill, first, second)?;
            }
        } else if let Some(buffer) = self.find_offer(name, report)? {
            let offer = buffer.decode_offer()?;
            if !self.read_offer(offer.compute_identity())?.has_ended() {
                self.mark_in_doubt(offer.get_waybill())?;
            }
            match (
                acceptance,
                self.read_offer(offer.compute_identity())?.delivery,
            ) {
                (None, _) => drop(self.compare_cancellations(offer, report)?),
                (Some(acceptance), first @ Some(_)) => {
                    let quantity = acceptance.quantity.unwrap_or(offer.handoff.quantity);
                    let second =
                        self.build_delivery(offer.handoff.route, quantity, false, report)?;
                    self.compare_deliveries(offer.get_waybill(), first, second)?;
                }
                (Some(_), None) => {
                    self.check_cancellation(offer.compute_identity(), offer.handoff.route)?
                }
            }
        } else {
            self.mark_open_offer(name, report)?;
        }
        Ok(())
    }

    /// The goods of a legacy `report` whose offer left no row may be those of the open handoff of `name`.
    fn mark_open_offer(&mut self, name: &[u8], report: Report<'_>) -> Verdict {
        if self.base.is_version_4
            && report.is_legacy()
            && let Some(open) = self.read_open_offer(name)?
        {
            self.mark_in_doubt(open.decode_offer()?.get_waybill())?;
        }
        Ok(())
    }
}
