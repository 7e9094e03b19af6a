//! Handoffs that were written under rules version 1 or 2.

use std::collections::BTreeMap;

use kumo_view::{Reason, Slot};

use super::closing::OfferBuffer;
use super::offer::{Offer, Waybill};
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::observed::Observed;
use crate::operation::{Operation, visit_operations};
use crate::prefix::EndedOffer;
use crate::rows::{
    Delivery, Handoff, LegacyOffer, OfferRow, OfferState, Shipment, ShipmentState, Table,
    format_alias, get_base_name,
};
use crate::rules::shipments::Target;
use crate::rules::{Mode, Verdict, decode_row};

/// The legacy offers that are indexed for one name. Each change copies them all.
const MAX_LEGACY_OFFER_COUNT: usize = 256;
/// A legacy acceptance or cancellation means one of this many latest offers that match its recorded fields.
pub(super) const MAX_CANDIDATE_COUNT: usize = 32;

impl ExactExecutor<'_, '_> {
    /// Converts the shipment records of `name`, and the handoff that an earlier version opened under it.
    pub(super) fn convert_legacy_rows(&mut self, name: &[u8]) -> Verdict {
        let mut list = self.base.read_shipments(name)?;
        if !list.items.is_empty() {
            // Rejected offers come last, so that they match the early receipts.
            list.items
                .sort_by_key(|shipment| shipment.state == ShipmentState::OfferRejected);
            for shipment in std::mem::take(&mut list.items) {
                self.convert_shipment(get_base_name(name), &shipment)?;
            }
            self.base.write_shipments(&list);
        }
        if let Some(buffer) = self.read_open_offer(name)?
            && let offer = buffer.decode_offer()?
            && !self.read_offer(offer.compute_identity())?.is_open()
        {
            self.insert_offer(
                offer,
                OfferRow {
                    state: OfferState::Recorded,
                    ..OfferRow::default()
                },
                b"",
            )?;
        }
        Ok(())
    }

    fn convert_shipment(&mut self, name: &[u8], shipment: &Shipment) -> Verdict {
        let handoff = decode_row(Some(&shipment.handoff), Handoff::decode)?;
        let (offer, mut writer) = (Offer { name, handoff }, &shipment.writer[..]);
        let delivery = Delivery {
            quantity: handoff.quantity,
            counts: Identity::UNKNOWN,
            is_by_content: false,
            is_corrected: false,
        };
        let mut row = OfferRow {
            state: OfferState::Recorded,
            ..OfferRow::default()
        };
        match shipment.state {
            ShipmentState::ReceivedEarly => {
                return self.push_early_receipt(
                    offer.get_waybill(),
                    Delivery {
                        is_by_content: true,
                        ..delivery
                    },
                );
            }
            ShipmentState::OfferRejected => row.state = OfferState::Conflict,
            ShipmentState::Accepted => row.delivery = Some(delivery),
            ShipmentState::Cancelled(count_stamp) => {
                let is_last_count =
                    self.read_stock(&handoff.route.source)?.balance.count_stamp == count_stamp;
                row.cancellation = Some(if is_last_count {
                    Identity::ZERO
                } else {
                    Identity::UNKNOWN
                });
                writer = b"";
            }
            ShipmentState::Opened(alias_number) => {
                let alias = format_alias(name, alias_number);
                let slot = self.base.resolve_row(Table::Handoff, &[&alias]);
                match self.base.transaction.get(slot) == Some(&shipment.handoff) {
                    true => row.alias = Some((name.to_vec(), alias)),
                    false => row.delivery = Some(delivery),
                }
            }
        }
        self.insert_offer(offer, row, writer)?;
        match shipment.state {
            ShipmentState::OfferRejected => self.match_early_receipt(offer),
            _ => Ok(()),
        }
    }

    fn read_legacy_index(&mut self, name: &[u8]) -> Verdict<(Slot, Vec<LegacyOffer>)> {
        let slot = self
            .base
            .resolve_row(Table::LegacyOffers, &[get_base_name(name)]);
        Ok((slot, self.read_record(slot)?.unwrap_or_default()))
    }

    /// Lets an operation that recorded no route find `offer` by its name.
    pub(super) fn index_legacy_offer(&mut self, offer: Offer<'_>, writer: &[u8]) -> Verdict {
        let (slot, mut offers) = self.read_legacy_index(offer.name)?;
        let (name, handoff) = (offer.name.to_vec(), offer.handoff.encode().to_vec());
        offers.retain(|other| (&other.name, &other.handoff) != (&name, &handoff));
        offers.drain(..offers.len().saturating_sub(MAX_LEGACY_OFFER_COUNT - 1));
        offers.push(LegacyOffer {
            name,
            writer: writer.to_vec(),
            handoff,
        });
        self.write_record(slot, &offers);
        Ok(())
    }

    /// Lists the offers that a legacy acceptance or cancellation may mean, oldest first, each with whether
    /// the same member wrote it. Its writer cannot have seen an offer of version 3.
    pub(super) fn list_legacy_candidates(
        &mut self,
        name: &[u8],
        observed: &Observed<'_>,
    ) -> Verdict<Vec<(OfferBuffer, bool)>> {
        self.convert_legacy_rows(name)?;
        let (target, (_, mut offers)) =
            (Target::new(None, observed), self.read_legacy_index(name)?);
        if let Some(open) = self.read_open_offer(name)?
            && open.decode_offer()?.handoff.id == Identity::ZERO
            && offers.iter().all(|offer| offer.handoff != open.handoff)
        {
            offers.insert(
                0,
                LegacyOffer {
                    name: open.name,
                    writer: Vec::new(),
                    handoff: open.handoff,
                },
            );
        }
        offers.retain(|offer| target.matches(&offer.handoff));
        offers.drain(..offers.len().saturating_sub(MAX_CANDIDATE_COUNT));
        let build_candidate =
            |LegacyOffer {
                 name,
                 writer,
                 handoff,
             }| (OfferBuffer { name, handoff }, writer == self.base.writer);
        Ok(offers.into_iter().map(build_candidate).collect())
    }

    /// Stores the offer that the rejected `report` means at its position, which no other correction then changes.
    pub(super) fn store_legacy_match(&mut self, buffer: &OfferBuffer, report: Report<'_>) {
        let slot = self.resolve_record(Table::LegacyMatch, report.id);
        self.write_record(slot, buffer);
    }

    pub(super) fn read_legacy_match(&mut self, report: Report<'_>) -> Verdict<Option<OfferBuffer>> {
        let slot = self.resolve_record(Table::LegacyMatch, report.id);
        self.read_record(slot)
    }

    /// Creates a row for each of `ended_offers` that an operation in `bytes` names, and matches that with it.
    /// If a name has several, it requests recounts of all their routes instead.
    pub(super) fn restore_ended_offers(
        &mut self,
        bytes: &[u8],
        ended_offers: &[EndedOffer<'_>],
    ) -> Verdict {
        let mut transfers = BTreeMap::<_, Vec<_>>::new();
        for offer in ended_offers {
            visit_operations::<true, Reason>(offer.operation, |operation, _| {
                if let Operation::OfferHandoff(name, transfer) = *operation {
                    let candidates = transfers.entry(name).or_default();
                    candidates.truncate(if self.base.is_version_4 {
                        MAX_CANDIDATE_COUNT - 1
                    } else {
                        0
                    });
                    candidates.push((transfer, offer.is_cancelled));
                }
                Ok(())
            })?;
        }
        self.visit_reports(bytes, Mode::Correction, |executor, operation, report| {
            if let Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) = *operation
                && let Some(candidates) = transfers.get(name)
                && report.is_legacy()
                && executor.read_legacy_match(report)?.is_none()
            {
                let [(transfer, is_cancelled)] = candidates[..] else {
                    return candidates.iter().try_for_each(|(transfer, _)| {
                        executor.record_unlisted_goods(transfer.route(), report)
                    });
                };
                let quantity = transfer.source.quantity;
                // Its end preceded every count under version 3.
                let delivery = Delivery {
                    quantity,
                    counts: Identity::ZERO,
                    is_by_content: false,
                    is_corrected: false,
                };
                let row = OfferRow {
                    state: OfferState::Recorded,
                    quantity,
                    cancellation: is_cancelled.then_some(Identity::ZERO),
                    delivery: (!is_cancelled).then_some(delivery),
                    ..OfferRow::default()
                };
                let slot = executor.resolve_record(Table::Offer, report.id);
                executor.write_record(slot, &row);
                let handoff = Handoff {
                    route: transfer.route(),
                    quantity,
                    stamp: 0,
                    id: report.id,
                };
                executor.store_legacy_match(
                    &OfferBuffer {
                        name: name.to_vec(),
                        handoff: handoff.encode().to_vec(),
                    },
                    report,
                );
            }
            Ok(())
        })
    }

    pub(super) fn find_legacy_offer(
        &mut self,
        name: &[u8],
        report: Report<'_>,
    ) -> Verdict<Option<OfferBuffer>> {
        if report.mode != Mode::Normal
            && let Some(buffer) = self.read_legacy_match(report)?
        {
            return Ok(Some(buffer));
        }
        let mut candidates = self.list_legacy_candidates(name, report.observed)?;
        if candidates.len() == 1 {
            return Ok(candidates.pop().map(|(buffer, _)| buffer));
        }
        let (mut own, mut open) = (None, None);
        for (buffer, is_own) in candidates {
            let row = self.read_offer(buffer.decode_offer()?.compute_identity())?;
            if is_own && row.state != OfferState::Discarded && !row.has_ended() {
                if report.mode != Mode::Normal {
                    return Ok(Some(buffer));
                }
                own = Some(buffer);
            } else if row.is_open() && report.mode == Mode::Normal {
                open = Some(buffer);
            }
        }
        Ok(own.or(open))
    }

    /// If `report` may mean several offers, the one that stays open may be the one whose goods it moved.
    pub(super) fn mark_legacy_candidates(&mut self, name: &[u8], report: Report<'_>) -> Verdict {
        let candidates = self.list_legacy_candidates(name, report.observed)?;
        if candidates.len() > 1 {
            for (buffer, _) in candidates {
                self.mark_in_doubt(buffer.decode_offer()?.get_waybill())?;
            }
        }
        Ok(())
    }

    /// Requests recounts for every offer that `report` may mean, unless it recorded a stamp that only one has.
    pub(super) fn request_legacy_recounts(&mut self, name: &[u8], report: Report<'_>) -> Verdict {
        let candidates = self.list_legacy_candidates(name, report.observed)?;
        if candidates.len() > 1 || report.observed.handoff.is_none() {
            for (buffer, _) in candidates {
                self.record_unlisted_goods(buffer.decode_offer()?.handoff.route, report)?;
            }
        }
        Ok(())
    }

    /// Whether `waybill` may be among the last deliveries that version 2 recorded.
    pub(super) fn has_legacy_delivery(&mut self, waybill: Waybill<'_>) -> Verdict<bool> {
        let (_, deliveries) = self.base.read_deliveries(waybill.route.to)?;
        Ok(deliveries.contains(waybill.name, waybill.route))
    }
}
