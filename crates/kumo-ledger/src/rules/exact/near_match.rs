//! Early receipts that have a handoff's name and destination, and a mistyped source, item or lot.
//!
//! Such a receipt matches no offer, so accepting the handoff too would count its goods twice.

use kumo_view::Slot;

use super::ExactExecutor;
use super::offer::Waybill;
use crate::rows::{Route, StockKey, Table};
use crate::rules::Verdict;

/// The unmatched routes that are kept for one name and destination. Each change copies them all.
const MAX_ROUTE_COUNT: usize = 256;

/// The source site, item and lot of each.
type Sources = Vec<[Vec<u8>; 3]>;

fn is_near_match(first: Route<'_>, second: Route<'_>) -> bool {
    first != second
        && first.to == second.to
        && (first.source.site == second.source.site || first.source.item == second.source.item)
}

impl ExactExecutor<'_, '_> {
    fn read_unmatched_sources(&mut self, waybill: Waybill<'_>) -> Verdict<(Slot, Sources)> {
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
        sources.drain(..sources.len().saturating_sub(MAX_ROUTE_COUNT));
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
            self.request_recount(&waybill.route.destination())?;
        }
        Ok(())
    }

    /// Requests recounts for the early receipts that nearly match an offer of `waybill`. Once the offer
    /// `is_accepted`, they are not compared with later ones.
    pub(super) fn check_early_near_matches(
        &mut self,
        waybill: Waybill<'_>,
        is_accepted: bool,
    ) -> Verdict {
        for [site, item, lot] in &self.read_unmatched_sources(waybill)?.1 {
            let route = Route {
                source: StockKey { site, item, lot },
                to: waybill.route.to,
            };
            if is_near_match(route, waybill.route) {
                self.request_recount(&route.destination())?;
                if is_accepted {
                    self.request_recount(&waybill.route.destination())?;
                    self.set_unmatched(Waybill { route, ..waybill }, false)?;
                }
            }
        }
        Ok(())
    }
}
