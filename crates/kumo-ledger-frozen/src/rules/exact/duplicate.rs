//! The second entry of a request that was written twice.

use super::offer::Waybill;
use super::rejection::list_changes;
use super::{ExactExecutor, Report};
use crate::operation::Operation;
use crate::rows::{Handoff, Table};
use crate::rules::{Verdict, decode_row};

/// Returns the handoff that the writer of an acceptance or cancellation saw.
fn get_observed_handoff(report: Report<'_>) -> Option<Handoff<'_>> {
    let observed = report.observed.handoff?;
    Some(Handoff {
        route: observed.get_route()?,
        quantity: observed.quantity,
        stamp: 0,
        id: report.get_state().instance?,
    })
}

impl ExactExecutor<'_, '_> {
    /// Stores the handoff that `report` ends. Its retry may see another one under that name.
    pub(super) fn record_requested_end(&mut self, report: Report<'_>) {
        if let Some(handoff) = get_observed_handoff(report) {
            let slot = self.resolve_record(Table::RequestedEnd, report.id);
            self.base.transaction.put(slot, &handoff.encode());
        }
    }

    fn compare_requested_ends(&mut self, name: &[u8], report: Report<'_>) -> Verdict {
        let slot = self.resolve_record(Table::RequestedEnd, report.id);
        let row = self.base.transaction.get(slot).map(<[u8]>::to_vec);
        let handoffs = [
            decode_row(row.as_deref(), Handoff::decode).ok(),
            get_observed_handoff(report),
        ];
        let [first_id, second_id] = handoffs.map(|handoff| Some(handoff?.id));
        for handoff in handoffs
            .into_iter()
            .flatten()
            .filter(|_| first_id != second_id)
        {
            let alias = self.read_offer(handoff.id)?.alias;
            self.mark_in_doubt(Waybill {
                name: alias.as_ref().map_or(name, |(name, _)| name),
                route: handoff.route,
            })?;
            self.record_unlisted_goods(handoff.route, report)?;
        }
        Ok(())
    }

    /// The first entry of the request has recorded the goods. Either one may tell when they moved.
    pub(super) fn record_duplicate(
        &mut self,
        operation: &Operation<'_>,
        report: Report<'_>,
    ) -> Verdict {
        if let Operation::Count(count) = operation {
            self.request_recount(&count.stock)?;
        }
        if let Operation::AcceptHandoff(name, _) | Operation::CancelHandoff(name) = operation {
            self.compare_requested_ends(name, report)?;
        }
        for (stock, direction, _) in list_changes(operation, report) {
            if self.get_observed_counts(&stock, direction, report)?
                != self.read_stock(&stock)?.history.counts
            {
                self.request_recount(&stock)?;
            }
        }
        Ok(())
    }
}
