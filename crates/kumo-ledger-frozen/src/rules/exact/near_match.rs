//! Early receipts that have a handoff's name and destination, and a mistyped source, item or lot.
//!
//! Such a receipt matches no offer, so accepting the handoff too would count its goods twice.

use kumo_view::Slot;
use serde::{Deserialize, Serialize};

use super::offer::Waybill;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::rows::{Route, StockKey, Table};
use crate::rules::{Mode, Verdict};

/// The unmatched or offered routes that are kept for one name and destination. Each change copies them all.
const MAX_ROUTE_COUNT: usize = 32;

/// A site, an item and a lot.
type Source = [Vec<u8>; 3];

/// The handoffs with one name and destination.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OfferedRoutes {
    /// Their applied or corrected offers, acceptances and cancellations.
    pub steps: Identity,
    /// Oldest first, each with whether it was accepted.
    sources: Vec<(Source, bool)>,
}

fn build_route<'a>([site, item, lot]: &'a Source, to: &'a [u8]) -> Route<'a> {
    Route {
        source: StockKey { site, item, lot },
        to,
    }
}

fn is_near_match(first: Route<'_>, second: Route<'_>) -> bool {
    first != second
        && first.to == second.to
        && (first.source.site == second.source.site || first.source.item == second.source.item)
}

impl ExactExecutor<'_, '_> {
    fn read_unmatched_sources(&mut self, waybill: Waybill<'_>) -> Verdict<(Slot, Vec<Source>)> {
        let slot = self
            .base
            .resolve_row(Table::UnmatchedSources, &[waybill.name, waybill.route.to]);
        Ok((slot, self.read_record(slot)?.unwrap_or_default()))
    }

    /// Records whether `waybill` has an early receipt that may be a near match of a later offer.
    pub(super) fn set_unmatched(&mut self, waybill: Waybill<'_>, is_unmatched: bool) -> Verdict {
        let ((slot, mut sources), source) = (
            self.read_unmatched_sources(waybill)?,
            waybill.route.source.names(),
        );
        sources.retain(|other| *other != source);
        sources.extend(is_unmatched.then(|| source.map(<[u8]>::to_vec)));
        if sources.len() > MAX_ROUTE_COUNT {
            // No later offer is compared with this route.
            self.request_recount(&build_route(&sources.remove(0), waybill.route.to).destination())?;
        }
        match sources.is_empty() {
            true => self.base.transaction.delete(slot),
            false => self.write_record(slot, &sources),
        }
        Ok(())
    }

    /// Requests recounts if a new early receipt of `waybill` nearly matches the open handoff of its name.
    pub(super) fn check_open_near_match(&mut self, waybill: Waybill<'_>) -> Verdict {
        if let Some(buffer) = self.read_open_offer(waybill.name)?
            && is_near_match(buffer.decode_offer()?.handoff.route, waybill.route)
        {
            self.mark_in_doubt(buffer.decode_offer()?.get_waybill())?;
            self.request_recount(&waybill.route.destination())?;
        }
        Ok(())
    }

    pub(super) fn read_offered_routes(
        &mut self,
        waybill: Waybill<'_>,
    ) -> Verdict<(Slot, OfferedRoutes)> {
        let id = Identity::from_value(&[waybill.name, waybill.route.to]);
        let slot = self.resolve_record(Table::OfferedRoutes, id);
        Ok((slot, self.read_record(slot)?.unwrap_or_default()))
    }

    /// Requests recounts if the early receipt `report` nearly matches an open or ended handoff.
    pub(super) fn check_offered_routes(
        &mut self,
        waybill: Waybill<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let (_, row) = self.read_offered_routes(waybill)?;
        let may_be_concurrent =
            report.mode != Mode::Normal || row.steps != report.get_state().source_counts;
        for (source, is_accepted) in &row.sources {
            self.compare_routes(
                waybill.name,
                waybill.route,
                build_route(source, waybill.route.to),
                *is_accepted && may_be_concurrent,
            )?;
        }
        Ok(())
    }

    /// Records a step of an offer of `waybill`, and requests recounts for the early receipts that nearly match
    /// it. After an applied acceptance, they are not compared with later offers.
    pub(super) fn record_route_step(
        &mut self,
        waybill: Waybill<'_>,
        is_accepted: bool,
        report: Report<'_>,
    ) -> Verdict {
        let (slot, mut row) = self.read_offered_routes(waybill)?;
        let source = waybill.route.source.names().map(<[u8]>::to_vec);
        let was_accepted = row
            .sources
            .extract_if(.., |(other, _)| *other == source)
            .any(|(_, was_accepted)| was_accepted);
        row.sources
            .drain(..row.sources.len().saturating_sub(MAX_ROUTE_COUNT - 1));
        row.sources.push((source, is_accepted || was_accepted));
        row.steps += report.id;
        self.write_record(slot, &row);
        for source in &self.read_unmatched_sources(waybill)?.1 {
            let route = build_route(source, waybill.route.to);
            if self.compare_routes(waybill.name, route, waybill.route, is_accepted)?
                && is_accepted
                && report.mode == Mode::Normal
            {
                self.set_unmatched(Waybill { route, ..waybill }, false)?;
            }
        }
        Ok(())
    }

    /// Returns whether the routes of an early receipt and an offer nearly match, and then requests recounts.
    fn compare_routes(
        &mut self,
        name: &[u8],
        received: Route<'_>,
        offered: Route<'_>,
        is_accepted: bool,
    ) -> Verdict<bool> {
        if !is_near_match(received, offered) {
            return Ok(false);
        }
        self.update_waybill(
            Waybill {
                name,
                route: received,
            },
            |row| row.has_doubtful_receipt = true,
        )?;
        let waybill = Waybill {
            name,
            route: offered,
        };
        let row = self.read_waybill(waybill)?;
        if !row.open_offers.is_empty() || self.find_rejected_offer(&row)?.is_some() {
            self.mark_in_doubt(waybill)?;
        }
        if row.cancelled_offer.is_some() {
            self.request_recount(&offered.source)?;
        }
        self.request_recount(&received.destination())?;
        if is_accepted {
            self.request_recount(&offered.destination())?;
        }
        Ok(true)
    }
}
