//! Doubt about a waybill: its records may not match its shipments, so each of its steps requests recounts.
//!
//! Under version 3 the doubt is permanent. From version 4 on it ends with an offer whose writer saw that no
//! record was left to move goods, and that both sites were counted after the last doubtful step.

use kumo_view::Slot;
use serde::{Deserialize, Serialize};

use super::offer::Waybill;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::rows::{Route, Table};
use crate::rules::Verdict;

/// Refused entries change this row, and stock cards skip those, so it must never affect a quantity.
#[derive(Default, Serialize, Deserialize)]
struct DoubtRow {
    /// The sum of the entries that have caused or renewed the doubt.
    causes: Identity,
    /// The last applied counts of the source and the destination at the last of those entries.
    last_counts: [Identity; 2],
    /// Whether a step was dropped or an early receipt removed.
    is_permanent: bool,
    /// Whether a doubt has ended. The waybill may then have had shipments without an offer row.
    has_ended: bool,
}

impl ExactExecutor<'_, '_> {
    fn read_doubt(&mut self, waybill: Waybill<'_>) -> Verdict<(Slot, Option<DoubtRow>)> {
        let slot = self.resolve_record(Table::Doubt, Identity::from_value(&waybill.list_names()));
        Ok((slot, self.read_record(slot)?))
    }

    pub(super) fn has_ended_doubt(&mut self, waybill: Waybill<'_>) -> Verdict<bool> {
        Ok(self.read_doubt(waybill)?.1.is_some_and(|row| row.has_ended))
    }

    /// A refused end without a route leaves the number of missing offers unknown, so no doubt of `name` ends.
    fn has_refused_name(&mut self, name: &[u8]) -> bool {
        let slot = self.base.resolve_row(Table::RefusedAcceptance, &[name]);
        self.base.transaction.get(slot).is_some()
    }

    fn read_last_counts(&mut self, route: Route<'_>) -> [Identity; 2] {
        [route.source, route.destination()].map(|stock| {
            let slot = self.base.resolve_row(Table::LastCount, &stock.names());
            Identity::from_value(&self.base.transaction.get(slot))
        })
    }

    /// Records that the steps of `waybill` may not correspond to its shipments.
    pub(super) fn mark_in_doubt(&mut self, waybill: Waybill<'_>) -> Verdict {
        self.record_doubt(waybill, false)
    }

    /// Call it for a step that no row records. Any later step may repeat it.
    pub(super) fn mark_in_permanent_doubt(&mut self, waybill: Waybill<'_>) -> Verdict {
        self.record_doubt(waybill, true)
    }

    fn record_doubt(&mut self, waybill: Waybill<'_>, is_permanent: bool) -> Verdict {
        self.update_waybill(waybill, |row| row.may_hide_delivery = true)?;
        if self.base.is_version_4 {
            let (slot, row) = self.read_doubt(waybill)?;
            let mut row = row.unwrap_or_default();
            row.causes += Identity::from_value(&(self.base.id.log.0, self.base.id.index));
            row.last_counts = self.read_last_counts(waybill.route);
            row.is_permanent |= is_permanent;
            self.write_record(slot, &row);
        }
        Ok(())
    }

    /// If the next offer of `waybill` ends its doubt, returns the identity of the causes and of the counts
    /// that followed them.
    pub(super) fn identify_settled_doubt(
        &mut self,
        waybill: Waybill<'_>,
    ) -> Verdict<Option<Identity>> {
        let row = self.read_waybill(waybill)?;
        if !row.may_hide_delivery
            || self.has_refused_name(waybill.name)
            || !row.open_offers.is_empty()
            || row.has_unmatched_receipt()
            || self.find_rejected_offer(&row)?.is_some()
        {
            return Ok(None);
        }
        let (counts, (_, doubt)) = (
            self.read_last_counts(waybill.route),
            self.read_doubt(waybill)?,
        );
        let is_settled = |doubt: &DoubtRow| {
            !doubt.is_permanent
                && std::iter::zip(doubt.last_counts, counts).all(|(old, new)| old != new)
        };
        Ok(doubt
            .filter(is_settled)
            .map(|doubt| Identity::from_value(&(doubt.causes, counts))))
    }

    /// Ends the doubt about `waybill` if the writer of the new offer `report` saw it settled as it is now.
    pub(super) fn update_doubt_for_offer(
        &mut self,
        waybill: Waybill<'_>,
        report: Report<'_>,
    ) -> Verdict {
        let row = self.read_waybill(waybill)?;
        if !row.may_hide_delivery {
            return Ok(());
        }
        let (slot, Some(mut doubt)) = self.read_doubt(waybill)? else {
            return Ok(());
        };
        if self.identify_settled_doubt(waybill)? == Some(report.get_state().destination_counts) {
            doubt.has_ended = true;
            self.write_record(slot, &doubt);
            return self.update_waybill(waybill, |row| row.may_hide_delivery = false);
        }
        Ok(())
    }
}
