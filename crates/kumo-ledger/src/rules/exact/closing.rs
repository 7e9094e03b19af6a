//! Acceptances and cancellations of handoffs.

use kumo_view::Reason;
use serde::{Deserialize, Serialize};

use super::offer::{Offer, Waybill};
use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::operation::Acceptance;
use crate::reason::{EXCESS_QUANTITY, NOT_FOUND};
use crate::rows::{Delivery, Handoff, Route, Table};
use crate::rules::{Mode, Verdict, decode_row, ensure};

/// An owned [`Offer`].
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

/// What an acceptance means if its writer saw no open offer.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum ContentMatch {
    Offer(Identity),
    Duplicate,
    EarlyReceipt,
}

/// Returns the waybill and the quantity of an acceptance whose writer saw no open offer.
fn get_content<'a>(
    name: &'a [u8],
    acceptance: Option<Acceptance<'a>>,
    report: Report<'_>,
) -> Option<(Waybill<'a>, u64)> {
    let Acceptance { route, quantity } =
        acceptance.filter(|_| report.observed.handoff.is_none())?;
    Some((
        Waybill {
            name,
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
        let buffer = self.find_offer(name, report)?;
        if report.is_legacy() {
            self.request_legacy_recounts(name, report)?;
        }
        let Some(buffer) = buffer else {
            return ensure(report.mode != Mode::Normal, NOT_FOUND);
        };
        let offer = buffer.decode_offer()?;
        if report.mode == Mode::Normal {
            // An acceptance by content may belong to a later offer, which then needs this cancellation.
            let row = self.read_offer(offer.compute_identity())?;
            let is_cancellable = row.cancellation.is_none()
                && row.delivery.is_some_and(|delivery| delivery.is_by_content);
            ensure(
                row.is_open() || (acceptance.is_none() && is_cancellable),
                NOT_FOUND,
            )?;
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
        let route = observed.get_route().ok_or(Reason::MALFORMED)?;
        let name = if state.names.is_empty() {
            name
        } else {
            state.names
        };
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

    fn build_delivery(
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
        })
    }

    fn accept_offer(
        &mut self,
        offer: Offer<'_>,
        delivery: Delivery,
        report: Report<'_>,
    ) -> Verdict {
        let (waybill, destination) = (offer.get_waybill(), offer.handoff.route.destination());
        self.match_early_receipt(offer)?;
        let row = self.read_offer(offer.compute_identity())?;
        if row.delivery.is_some() {
            self.compare_deliveries(waybill, row.delivery, delivery)?;
            return self.skip_credit(&destination, delivery.quantity, report);
        }
        let is_checked = report.mode == Mode::Normal && row.is_open();
        ensure(
            delivery.quantity <= row.quantity || !is_checked,
            EXCESS_QUANTITY,
        )?;
        self.check_other_open_offers(offer)?;
        self.check_early_near_matches(waybill, true)?;
        self.update_offer(offer, |row| row.delivery = Some(delivery))?;
        self.update_waybill(waybill, |row| row.last_delivery = Some(delivery))?;
        self.credit_stock(&destination, delivery.quantity, report)
    }

    fn cancel_offer(&mut self, offer: Offer<'_>, report: Report<'_>) -> Verdict {
        let (
            id,
            Handoff {
                route, quantity, ..
            },
        ) = (offer.compute_identity(), offer.handoff);
        if self.compare_cancellations(offer, report)? {
            return self.skip_credit(&route.source, quantity, report);
        }
        self.check_other_open_offers(offer)?;
        let counts = self.get_observed_counts(&route.source, Direction::Inflow, report)?;
        self.update_offer(offer, |row| row.cancellation = Some(counts))?;
        self.update_waybill(offer.get_waybill(), |row| row.cancelled_offer = Some(id))?;
        match self.read_offer(id)?.is_returned() {
            true => self.credit_stock(&route.source, quantity, report),
            false => self.skip_credit(&route.source, quantity, report),
        }
    }

    /// While another offer of the waybill is open, the end of `offer` may be that of the other's goods.
    fn check_other_open_offers(&mut self, offer: Offer<'_>) -> Verdict {
        let (id, row) = (
            offer.compute_identity(),
            self.read_waybill(offer.get_waybill())?,
        );
        match row.open_offers.iter().any(|&other| other != id) {
            true => self.request_route_recounts(offer.handoff.route),
            false => Ok(()),
        }
    }

    /// Requests recounts unless `second` certainly reports the same goods as `first`, between the same counts.
    fn compare_deliveries(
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

    /// Returns the oldest open offer of `waybill` with `quantity`, or else with more, or else with less.
    pub(super) fn find_open_offer(
        &mut self,
        waybill: Waybill<'_>,
        quantity: u64,
    ) -> Verdict<Option<Identity>> {
        let mut offers = Vec::new();
        for id in self.read_waybill(waybill)?.open_offers {
            offers.push((id, self.read_offer(id)?.quantity));
        }
        let best = offers
            .into_iter()
            .min_by_key(|&(_, offered)| (offered != quantity, offered < quantity));
        Ok(best.map(|(id, _)| id))
    }

    fn match_content(&mut self, waybill: Waybill<'_>, quantity: u64) -> Verdict<ContentMatch> {
        if let Some(id) = self.find_open_offer(waybill, quantity)? {
            return Ok(ContentMatch::Offer(id));
        }
        let row = self.read_waybill(waybill)?;
        Ok(match (row.cancelled_offer, row.last_delivery) {
            (Some(id), _) if self.read_offer(id)?.delivery.is_none() => ContentMatch::Offer(id),
            (_, Some(delivery)) if delivery.quantity == quantity => ContentMatch::Duplicate,
            _ => ContentMatch::EarlyReceipt,
        })
    }

    fn accept_content(
        &mut self,
        waybill: Waybill<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let destination = &waybill.route.destination();
        let mut content_match = self.match_content(waybill, quantity)?;
        if report.mode == Mode::Normal {
            ensure(content_match != ContentMatch::Duplicate, NOT_FOUND)?;
            self.record_waybill_step(waybill, report)?;
        } else {
            content_match = self.take_content_match(report)?.unwrap_or(content_match);
        }
        self.request_recounts_if_reused(waybill)?;
        let last_delivery = self.read_waybill(waybill)?.last_delivery;
        let delivery = self.build_delivery(waybill.route, quantity, true, report)?;
        if self.may_repeat_legacy_delivery(waybill, report)? {
            self.request_recount(destination)?;
        }
        match content_match {
            ContentMatch::Offer(id) => {
                let offer = self.load_offer(waybill, id)?;
                self.accept_offer(offer, delivery, report)
            }
            ContentMatch::Duplicate => {
                self.compare_deliveries(waybill, last_delivery, delivery)?;
                self.skip_credit(destination, quantity, report)
            }
            ContentMatch::EarlyReceipt => {
                // It may instead be the last delivery, with another quantity.
                if last_delivery.is_some() {
                    self.request_recount(destination)?;
                }
                self.push_early_receipt(waybill, delivery)?;
                self.credit_stock(destination, quantity, report)
            }
        }
    }

    fn take_content_match(&mut self, report: Report<'_>) -> Verdict<Option<ContentMatch>> {
        let slot = self.resolve_record(Table::ContentMatch, report.id);
        let content_match = self.read_record(slot)?;
        self.base.transaction.delete(slot);
        Ok(content_match)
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
            let content_match = self.match_content(waybill, quantity)?;
            if content_match != ContentMatch::EarlyReceipt {
                let slot = self.resolve_record(Table::ContentMatch, report.id);
                self.write_record(slot, &content_match);
            }
            self.record_waybill_step(waybill, report)?;
        } else if let Some(buffer) = self.find_offer(name, report)? {
            self.record_waybill_step(buffer.decode_offer()?.get_waybill(), report)?;
        }
        Ok(())
    }

    /// A duplicate that is closed without a change still shows when the goods arrived, and how many.
    pub(super) fn discard_end(
        &mut self,
        name: &[u8],
        acceptance: Option<Acceptance<'_>>,
        report: Report<'_>,
    ) -> Verdict {
        if let Some((waybill, quantity)) = get_content(name, acceptance, report) {
            self.take_content_match(report)?;
            if let first @ Some(_) = self.read_waybill(waybill)?.last_delivery {
                let second = self.build_delivery(waybill.route, quantity, true, report)?;
                self.compare_deliveries(waybill, first, second)?;
            }
        } else if let Some(buffer) = self.find_offer(name, report)? {
            let offer = buffer.decode_offer()?;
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
                (Some(_), None) => {}
            }
        }
        Ok(())
    }
}
