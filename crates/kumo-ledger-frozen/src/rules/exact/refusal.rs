//! Entries that their own writer saw rejected and saved anyway. They set flags, and never change a quantity.

use kumo_log::codec;
use kumo_view::Slot;

use super::offer::{Offer, Waybill};
use super::rejection::list_changes;
use super::stock::Direction;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::operation::Operation;
use crate::prefix::Prefix;
use crate::rows::{Handoff, Route, StockKey, Table};
use crate::rules::{Mode, Verdict, decode_row};

/// The routes that are kept for one name. Each change copies them all.
const MAX_ROUTE_COUNT: usize = 32;

impl ExactExecutor<'_, '_> {
    /// Records the entry `bytes`, whose goods may have moved. It is no conflict, so no flag can be deferred.
    pub fn record_refused_entry(&mut self, bytes: &[u8]) -> Verdict {
        self.check_attempt(Prefix::split_entry(bytes)?.0.request, true)?;
        self.visit_reports(bytes, Mode::Normal, |executor, operation, report| {
            executor.record_dropped_step(operation, report)?;
            for (stock, direction, _) in list_changes(operation, report) {
                executor.record_refusal(&stock, direction, report)?;
            }
            match *operation {
                Operation::Count(ref count) => {
                    executor.record_refusal(&count.stock, Direction::Inflow, report)
                }
                Operation::AcceptHandoff(name, acceptance) => {
                    match acceptance
                        .route
                        .or_else(|| report.observed.handoff?.get_route())
                    {
                        Some(route) => executor.record_refused_acceptance(
                            Waybill {
                                name: report.get_offer_name(name),
                                route,
                            },
                            report,
                        ),
                        None => executor.record_refused_name(name, report),
                    }
                }
                Operation::OfferHandoff(name, transfer) if executor.base.is_version_4 => {
                    let offer = executor.build_offer(name, &transfer, report);
                    executor.index_offer_name(offer)?;
                    executor.check_refused_name(offer.get_waybill(), report)
                }
                Operation::CancelHandoff(name) if report.observed.handoff.is_none() => {
                    executor.record_refused_name(name, report)
                }
                _ => Ok(()),
            }
        })
    }

    /// Marks the waybill of `operation`, which is rejected and which no correction will apply.
    pub(super) fn record_dropped_step(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let (name, route) = match *operation {
            Operation::OfferHandoff(name, transfer) => (name, Some(transfer.route())),
            Operation::AcceptHandoff(name, acceptance) => {
                (report.get_offer_name(name), acceptance.route)
            }
            Operation::CancelHandoff(name) => (report.get_offer_name(name), None),
            _ => return Ok(()),
        };
        let observed_route = report
            .observed
            .handoff
            .and_then(|handoff| handoff.get_route());
        for route in [route, observed_route].into_iter().flatten() {
            self.mark_in_doubt(Waybill { name, route })?;
        }
        Ok(())
    }

    fn record_refused_acceptance(&mut self, waybill: Waybill<'_>, report: Report<'_>) -> Verdict {
        self.record_refusal(&waybill.route.destination(), Direction::Inflow, report)?;
        self.mark_in_doubt(waybill)?;
        let row = self.read_waybill(waybill)?;
        // The cancellations of an earlier version may be in no waybill row.
        let has_cancellation = row.cancelled_offer.is_some()
            || row.last_cancelled_quantity.is_some()
            || (self.base.is_version_4
                && self
                    .read_stock(&waybill.route.source)?
                    .history
                    .has_legacy_quantity);
        // It may also contradict a cancellation, or the offered quantity.
        if has_cancellation || report.observed.handoff.is_some() {
            self.record_refusal(&waybill.route.source, Direction::Inflow, report)?;
        }
        Ok(())
    }

    /// Records an acceptance or cancellation whose writer saw no handoff under `name`. It may mean an earlier or a later offer.
    fn record_refused_name(&mut self, name: &[u8], report: Report<'_>) -> Verdict {
        let slot = self.base.resolve_row(Table::RefusedAcceptance, &[name]);
        self.base.transaction.put(slot, &[]);
        let legacy_row = self
            .list_legacy_candidates(name, report.observed)?
            .pop()
            .map(|(buffer, _)| buffer.handoff);
        let slot = self.base.resolve_row(Table::NamedOffer, &[name]);
        let ended_row = self
            .base
            .transaction
            .get(slot)
            .map(<[u8]>::to_vec)
            .or(legacy_row.clone());
        let mut other_rows = self.read_displaced_offers(name)?.1;
        other_rows.extend(
            legacy_row.filter(|row| self.base.is_version_4 && Some(row) != ended_row.as_ref()),
        );
        let open_row = self.read_open_offer(name)?.map(|buffer| buffer.handoff);
        for row in [ended_row, open_row]
            .into_iter()
            .flatten()
            .chain(other_rows)
        {
            let route = decode_row(Some(&row), Handoff::decode)?.route;
            self.record_refused_acceptance(Waybill { name, route }, report)?;
            self.record_refusal(&route.source, Direction::Inflow, report)?;
        }
        Ok(())
    }

    fn read_displaced_offers(&mut self, name: &[u8]) -> Verdict<(Slot, Vec<Vec<u8>>)> {
        let slot = self.base.resolve_row(Table::DisplacedOffers, &[name]);
        Ok((slot, self.read_record(slot)?.unwrap_or_default()))
    }

    /// Lets a refused acceptance find `offer` by its name while it is not open.
    pub(super) fn index_offer_name(&mut self, offer: Offer<'_>) -> Verdict {
        let slot = self.base.resolve_row(Table::NamedOffer, &[offer.name]);
        let has_other_route =
            |row: &[u8]| Handoff::decode(row).is_ok_and(|other| other.route != offer.handoff.route);
        if self.base.is_version_4
            && let Some(row) = self
                .base
                .transaction
                .get(slot)
                .filter(|row| has_other_route(row))
                .map(<[u8]>::to_vec)
        {
            let (slot, mut rows) = self.read_displaced_offers(offer.name)?;
            rows.retain(|row| has_other_route(row));
            rows.drain(..rows.len().saturating_sub(MAX_ROUTE_COUNT - 1));
            rows.push(row);
            self.write_record(slot, &rows);
        }
        self.base.transaction.put(slot, &offer.handoff.encode());
        Ok(())
    }

    /// Requests recounts for goods that are in no sum of movements. A count that has not seen `report` keeps them.
    pub(super) fn record_unlisted_goods(
        &mut self,
        route: Route<'_>,
        report: Report<'_>,
    ) -> Verdict {
        [route.source, route.destination()]
            .iter()
            .try_for_each(|stock| {
                self.update_stock(stock, |row| {
                    row.history.refused_counts += report.id;
                    row.request_recount();
                })
            })
    }

    fn record_refusal(
        &mut self,
        stock: &StockKey<'_>,
        direction: Direction,
        report: Report<'_>,
    ) -> Verdict {
        let is_version_4 = self.base.is_version_4;
        self.update_stock(stock, |row| {
            row.balance.is_shortage_unproven |=
                is_version_4 && !row.balance.needs_recount && !row.balance.is_disputed;
            row.history.refused_counts += report.id;
            match direction {
                Direction::Outflow => row.history.has_refused_outflow = true,
                Direction::Inflow => row.request_recount(),
            }
        })
    }

    /// A refused end that had only the name of `waybill` may mean its offer `report`.
    pub(super) fn check_refused_name(
        &mut self,
        waybill: Waybill<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let slot = self
            .base
            .resolve_row(Table::RefusedAcceptance, &[waybill.name]);
        let Some(row) = self.base.transaction.get(slot) else {
            return Ok(());
        };
        if self.base.is_version_4 {
            // It may mean the next offer of any route. The row lists the routes that have had one, and starts empty.
            let mut ids: Vec<Identity> = codec::decode("offered routes", row).unwrap_or_default();
            let id = Identity::from_value(&waybill.list_names());
            if report.mode == Mode::Normal {
                if ids.contains(&id) {
                    return Ok(());
                }
                ids.drain(..ids.len().saturating_sub(MAX_ROUTE_COUNT - 1));
                ids.push(id);
                self.write_record(slot, &ids);
            }
        } else if report.mode == Mode::Normal {
            self.base.transaction.delete(slot);
        }
        self.mark_in_doubt(waybill)?;
        self.record_unlisted_goods(waybill.route, report)
    }
}
