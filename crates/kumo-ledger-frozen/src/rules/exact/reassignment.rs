//! Acceptances that a later entry shows to belong to another offer. From version 4 on, they book no loss.

use kumo_view::Slot;
use serde::{Deserialize, Serialize};

use super::offer::Offer;
use super::{ExactExecutor, Report};
use crate::identity::Identity;
use crate::rows::{Delivery, Table};
use crate::rules::Verdict;

/// What version 4 keeps about an offer besides its [`OfferRow`](crate::rows::OfferRow).
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReassignmentRow {
    /// The cancelled offer whose acceptance this rejected offer has copied, and takes if it is corrected.
    pub cancelled_offer: Option<Identity>,
    /// Whether a conflict accepts this offer. Its acceptance then stays, so that corrections commute.
    has_rejected_acceptance: bool,
}

impl ExactExecutor<'_, '_> {
    pub(super) fn read_reassignment(&mut self, id: Identity) -> Verdict<(Slot, ReassignmentRow)> {
        let slot = self.resolve_record(Table::Reassignment, id);
        Ok((slot, self.read_record(slot)?.unwrap_or_default()))
    }

    fn update_reassignment(
        &mut self,
        id: Identity,
        update: impl FnOnce(&mut ReassignmentRow),
    ) -> Verdict {
        if self.base.is_version_4 {
            let (slot, mut row) = self.read_reassignment(id)?;
            update(&mut row);
            self.write_record(slot, &row);
        }
        Ok(())
    }

    pub(super) fn record_rejected_acceptance(&mut self, offer_id: Identity) -> Verdict {
        self.update_reassignment(offer_id, |row| row.has_rejected_acceptance = true)
    }

    /// Returns the acceptance of its whole load that `offer` would have taken from a cancelled one, had it applied.
    /// Taking it changes the source's balance, which has to wait for the correction.
    pub(super) fn copy_cancelled_delivery(
        &mut self,
        offer: Offer<'_>,
        report: Report<'_>,
    ) -> Verdict<Option<Delivery>> {
        let row = self.read_waybill(offer.get_waybill())?;
        let Some(id) = row
            .cancelled_offer
            .filter(|_| self.base.is_version_4 && row.history != report.get_state().history)
        else {
            return Ok(None);
        };
        let delivery = self.read_offer(id)?.delivery.filter(|delivery| {
            delivery.is_by_content && delivery.quantity == offer.handoff.quantity
        });
        if delivery.is_none() || self.read_reassignment(id)?.1.has_rejected_acceptance {
            return Ok(None);
        }
        self.update_reassignment(offer.compute_identity(), |row| {
            row.cancelled_offer = Some(id)
        })?;
        Ok(delivery)
    }

    /// Removes the acceptance that the corrected `offer` has copied from a cancelled one.
    pub(super) fn remove_copied_delivery(&mut self, offer: Offer<'_>) -> Verdict {
        let Some(id) = self
            .read_reassignment(offer.compute_identity())?
            .1
            .cancelled_offer
        else {
            return Ok(());
        };
        if !self.read_reassignment(id)?.1.has_rejected_acceptance {
            let cancelled_offer = self.load_offer(offer.get_waybill(), id)?;
            self.take_content_delivery(cancelled_offer)?;
        }
        self.request_waybill_recounts(offer.get_waybill())
    }
}
