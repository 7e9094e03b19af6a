//! Acceptances by content, whose writer saw no open offer, and the early receipts that they leave.

use kumo_view::Slot;
use serde::{Deserialize, Serialize};

use super::offer::{Offer, Waybill};
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::reason::NOT_FOUND;
use crate::rows::{Delivery, Handoff, OfferState, Table};
use crate::rules::{Mode, Verdict, ensure};

/// An acceptance is compared with this many open offers or early receipts of its waybill. Two already
/// request a recount.
const MAX_CANDIDATE_COUNT: usize = 32;

/// What an acceptance by content means.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum ContentMatch {
    Offer(Identity),
    Duplicate,
    EarlyReceipt,
}

impl ExactExecutor<'_, '_> {
    /// Returns the oldest open offer of `waybill` with `quantity`, or else with more, or else with less.
    pub(super) fn find_open_offer(
        &mut self,
        waybill: Waybill<'_>,
        quantity: u64,
    ) -> Verdict<Option<Identity>> {
        let (ids, mut offers) = (self.read_waybill(waybill)?.open_offers, Vec::new());
        for id in ids.into_iter().take(MAX_CANDIDATE_COUNT) {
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
        for id in [self.find_rejected_offer(&row)?, row.cancelled_offer]
            .into_iter()
            .flatten()
        {
            if self.read_offer(id)?.delivery.is_none() {
                return Ok(ContentMatch::Offer(id));
            }
        }
        Ok(match row.last_delivery {
            Some(delivery) if delivery.quantity == quantity => ContentMatch::Duplicate,
            None if row.offer_count == 0 && self.has_legacy_delivery(waybill)? => {
                ContentMatch::Duplicate
            }
            _ => ContentMatch::EarlyReceipt,
        })
    }

    /// Stores what the rejected acceptance `report` means at its position.
    pub(super) fn store_content_match(
        &mut self,
        waybill: Waybill<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let record = (
            self.match_content(waybill, quantity)?,
            self.read_waybill(waybill)?.offer_count,
        );
        if let ContentMatch::Offer(id) = record.0 {
            self.record_rejected_acceptance(id)?;
        }
        let slot = self.resolve_content_match(waybill, report);
        self.write_record(slot, &record);
        Ok(())
    }

    /// The key includes `waybill`, because a forged request can give two operations one identity.
    fn resolve_content_match(&mut self, waybill: Waybill<'_>, report: Report<'_>) -> Slot {
        self.resolve_record(
            Table::ContentMatch,
            Identity::from_value(&(report.id, waybill.list_names())),
        )
    }

    /// Removes the stored match of `report`. One without a valid offer means the only offer since, if any.
    pub(super) fn take_content_match(
        &mut self,
        waybill: Waybill<'_>,
        report: Report<'_>,
    ) -> Verdict<ContentMatch> {
        let slot = self.resolve_content_match(waybill, report);
        // Version 2 stored none.
        let (stored_match, offer_count) = self
            .read_record(slot)?
            .unwrap_or((ContentMatch::EarlyReceipt, 0_u64));
        self.base.transaction.delete(slot);
        let stored_offer = match stored_match {
            ContentMatch::Duplicate => return Ok(stored_match),
            ContentMatch::Offer(id) => Some(id),
            ContentMatch::EarlyReceipt => None,
        };
        let row = self.read_waybill(waybill)?;
        let next_offer = row
            .last_offer
            .filter(|_| row.offer_count == offer_count + 1);
        for id in [stored_offer, next_offer].into_iter().flatten() {
            if self.read_offer(id)?.state != OfferState::Discarded {
                return Ok(ContentMatch::Offer(id));
            }
        }
        Ok(ContentMatch::EarlyReceipt)
    }

    pub(super) fn accept_content(
        &mut self,
        waybill: Waybill<'_>,
        quantity: u64,
        report: Report<'_>,
    ) -> Verdict {
        let destination = &waybill.route.destination();
        let content_match = if report.mode == Mode::Normal {
            let content_match = self.match_content(waybill, quantity)?;
            ensure(content_match != ContentMatch::Duplicate, NOT_FOUND)?;
            self.record_waybill_step(waybill, report)?;
            content_match
        } else {
            self.take_content_match(waybill, report)?
        };
        self.request_recounts_if_reused(waybill)?;
        let delivery = self.build_delivery(waybill.route, quantity, true, report)?;
        let is_alias = self.read_waybill(waybill)?.aliased_name.is_some();
        if is_alias || report.is_legacy() || self.has_legacy_delivery(waybill)? {
            self.request_recount(destination)?;
        }
        match content_match {
            ContentMatch::Offer(id) => {
                let offer = self.load_offer(waybill, id)?;
                self.accept_offer(offer, delivery, report)
            }
            ContentMatch::Duplicate => {
                // It may be the next shipment, whose offer is not in the order yet.
                self.mark_in_doubt(waybill)?;
                self.request_recount(destination)?;
                self.skip_credit(destination, quantity, report)
            }
            ContentMatch::EarlyReceipt => self.accept_before_offer(waybill, delivery, report),
        }
    }

    fn accept_before_offer(
        &mut self,
        waybill: Waybill<'_>,
        delivery: Delivery,
        report: Report<'_>,
    ) -> Verdict {
        let (row, destination) = (self.read_waybill(waybill)?, &waybill.route.destination());
        self.check_offered_routes(waybill, report)?;
        if report.mode != Mode::Normal {
            for number in
                (row.matched_receipt_count..row.early_receipt_count).take(MAX_CANDIDATE_COUNT)
            {
                let slot = self.resolve_early_receipt(waybill, number);
                if let Some(first) = self.read_record::<Delivery>(slot)?
                    && first.quantity == delivery.quantity
                {
                    self.compare_deliveries(waybill, Some(first), delivery)?;
                    let delivery = self.merge_deliveries(destination, first, delivery, report)?;
                    self.write_record(slot, &delivery);
                    return self.set_unmatched(waybill, true);
                }
            }
        }
        // It may instead be the last delivery, with another quantity.
        if row.last_delivery.is_some() {
            self.update_waybill(waybill, |row| row.has_doubtful_receipt = true)?;
            self.request_recount(destination)?;
        }
        self.push_early_receipt(waybill, delivery)?;
        self.credit_stock(destination, delivery.quantity, report)
    }

    fn resolve_early_receipt(&mut self, waybill: Waybill<'_>, number: u64) -> Slot {
        let number = format!("{number:016x}");
        let names = [&waybill.list_names()[..], &[number.as_bytes()]].concat();
        self.base.resolve_row(Table::Shipments, &names)
    }

    pub(super) fn push_early_receipt(
        &mut self,
        waybill: Waybill<'_>,
        delivery: Delivery,
    ) -> Verdict {
        let number = self.update_waybill(waybill, |row| {
            row.last_delivery = Some(delivery);
            row.early_receipt_count += 1;
            row.early_receipt_count - 1
        })?;
        let slot = self.resolve_early_receipt(waybill, number);
        self.write_record(slot, &delivery);
        // A refused acceptance may show that the goods arrived before a count.
        if self.base.is_version_4 && delivery.counts != Identity::ZERO {
            let handoff = Handoff {
                route: waybill.route,
                quantity: delivery.quantity,
                stamp: 0,
                id: Identity::UNKNOWN,
            };
            self.index_offer_name(Offer {
                name: waybill.name,
                handoff,
            })?;
        }
        self.set_unmatched(waybill, true)?;
        self.update_receipt_flags(waybill)?;
        self.check_open_near_match(waybill)
    }

    /// Gives `offer` the oldest early receipt with its quantity, or else the oldest, unless it is delivered.
    pub(super) fn match_early_receipt(&mut self, offer: Offer<'_>) -> Verdict {
        let waybill = offer.get_waybill();
        let row = self.read_waybill(waybill)?;
        if !row.has_unmatched_receipt()
            || self
                .read_offer(offer.compute_identity())?
                .delivery
                .is_some()
        {
            return Ok(());
        }
        self.move_receipt_to_front(waybill, offer.handoff.quantity)?;
        let delivery = self.pop_early_receipt(waybill, |_| true)?;
        self.update_offer(offer, |row| row.delivery = delivery)?;
        let counts = self
            .read_stock(&waybill.route.destination())?
            .history
            .counts;
        // A count may have settled the receipt of a shipment whose offer was never written.
        let is_stale = delivery.is_some_and(|delivery| {
            delivery.counts != counts && delivery.quantity != offer.handoff.quantity
        });
        match row.has_doubtful_receipt || is_stale {
            true => self.request_waybill_recounts(waybill),
            false => self.request_recounts_if_reused(waybill),
        }
    }

    /// Swaps the oldest early receipt of `waybill` with the oldest one of `quantity`.
    fn move_receipt_to_front(&mut self, waybill: Waybill<'_>, quantity: u64) -> Verdict {
        let (row, mut oldest) = (self.read_waybill(waybill)?, None);
        for number in (row.matched_receipt_count..row.early_receipt_count).take(MAX_CANDIDATE_COUNT)
        {
            let slot = self.resolve_early_receipt(waybill, number);
            let delivery: Delivery = self.read_record(slot)?.ok_or(NOT_FOUND)?;
            let (oldest_slot, oldest_delivery) = *oldest.get_or_insert((slot, delivery));
            if delivery.quantity == quantity {
                self.write_record(slot, &oldest_delivery);
                self.write_record(oldest_slot, &delivery);
                break;
            }
        }
        Ok(())
    }

    /// Removes the oldest early receipt of `waybill` if it satisfies `predicate`.
    fn pop_early_receipt(
        &mut self,
        waybill: Waybill<'_>,
        predicate: impl FnOnce(&Delivery) -> bool,
    ) -> Verdict<Option<Delivery>> {
        let number = self.read_waybill(waybill)?.matched_receipt_count;
        let slot = self.resolve_early_receipt(waybill, number);
        let delivery = self.read_record(slot)?.filter(predicate);
        if delivery.is_some() {
            self.base.transaction.delete(slot);
            let has_receipt = self.update_waybill(waybill, |row| {
                row.matched_receipt_count += 1;
                row.has_doubtful_receipt &= row.has_unmatched_receipt();
                row.has_unmatched_receipt()
            })?;
            self.set_unmatched(waybill, has_receipt)?;
            self.update_receipt_flags(waybill)?;
        }
        Ok(delivery)
    }

    /// Removes the doubtful early receipts that a count has settled, and that the new `offer` has seen.
    /// One with its quantity stays.
    pub(super) fn remove_counted_receipts(
        &mut self,
        offer: Offer<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let waybill = offer.get_waybill();
        let row = self.read_waybill(waybill)?;
        if row.has_doubtful_receipt && row.history == report.get_state().history {
            let counts = self
                .read_stock(&waybill.route.destination())?
                .history
                .counts;
            for _ in 0..MAX_CANDIDATE_COUNT {
                if self
                    .pop_early_receipt(waybill, |delivery| {
                        delivery.counts != counts && delivery.quantity != offer.handoff.quantity
                    })?
                    .is_none()
                {
                    break;
                }
                self.mark_in_doubt(waybill)?;
            }
        }
        Ok(())
    }

    /// Until its offer arrives, an early receipt may mean a handoff that an earlier version ended without a record.
    /// Those versions delete an empty row, so a source without any movement may have had such a handoff too.
    fn update_receipt_flags(&mut self, waybill: Waybill<'_>) -> Verdict {
        let (row, source) = (
            self.read_waybill(waybill)?,
            self.read_stock(&waybill.route.source)?,
        );
        let is_source_in_doubt = source.history.has_legacy_quantity || source.is_unused();
        let sides = [
            (waybill.route.source, false),
            (waybill.route.destination(), is_source_in_doubt),
        ];
        let mut flagged_counts = row.flagged_counts;
        for ((stock, is_in_doubt), counts) in sides.iter().zip(&mut flagged_counts) {
            let history = self.read_stock(stock)?.history;
            let was_flagged = *counts == Some(history.counts);
            let is_flagged = row.has_unmatched_receipt()
                && (was_flagged || *is_in_doubt || history.has_legacy_quantity);
            *counts = is_flagged.then_some(history.counts);
            if is_flagged != was_flagged {
                let count = (history.unmatched_receipt_count + u64::from(is_flagged))
                    .saturating_sub(was_flagged.into());
                self.update_stock(stock, |row| row.history.unmatched_receipt_count = count)?;
            }
        }
        self.update_waybill(waybill, |row| row.flagged_counts = flagged_counts)
    }
}
