//! Recognizes a partial delivery, whose `expected` was copied from its quantity and is amended with it.

use anyhow::{Result, ensure};
use kumo_ledger::audit::{Successor, SuccessorFilter, SuccessorSearch};
use kumo_ledger::names::names_one_trip;
use kumo_ledger::operation::{Movement, MovementKind};
use kumo_ledger::query;
use kumo_ledger::rows::{Table, TransitRow};
use kumo_view::{OrderedHistory, Rows, ViewReader};

use super::{Amendment, AmendmentRequest, convert_name};

impl Amendment {
    /// Sets `max_expected` to the line's `expected` plus what remains in transit, if `movement` is a partial delivery.
    /// That is assumed if it has no loss and has left goods in transit, or if the last part has the opposite error.
    /// `request` can state it.
    pub(super) fn set_max_expected(
        &mut self,
        reader: &ViewReader,
        movement: &Movement<'_>,
        request: &AmendmentRequest,
    ) -> Result<()> {
        let is_partial = request.partial;
        if let MovementKind::Receipt(shipment) = movement.kind
            && self.loss_site.is_some()
            && !self.is_open_conflict
        {
            let mut shipments = query::get_shipments(reader, &convert_name(shipment.name))?;
            shipments.retain(|open| {
                open.from.as_bytes() == shipment.from && open.to.as_bytes() == shipment.to
            });
            let mut remainder = self.sum_lines(shipments);
            // Without the dispatch, the waybill's figure shows what is still expected.
            let received = self.sum_lines(query::get_early_receipts(
                reader,
                &convert_name(shipment.name),
            )?);
            if received > 0 {
                remainder = remainder.max(movement.lines[0].sent as i64 - received);
            }
            let last_loss = self.find_last_loss(reader, movement, request.quantity)?;
            if is_partial
                || ((remainder > 0 || last_loss.is_some()) && self.expected == self.quantity)
            {
                let remainder = remainder.saturating_add(last_loss.unwrap_or(0).max(0));
                self.max_expected = Some(self.expected.saturating_add(remainder));
                self.reusable_name =
                    (!names_one_trip(shipment.name)).then(|| convert_name(shipment.name));
            }
        }
        self.check_later_trips(&[], is_partial)
    }

    /// Returns the loss of a later receipt that has ended the line of `movement`, if that has the sign of the change to
    /// `quantity`. The rules amend what that receipt expected.
    fn find_last_loss(
        &self,
        reader: &ViewReader,
        movement: &Movement<'_>,
        quantity: u64,
    ) -> Result<Option<i64>> {
        let Some((shipment, line)) = movement.shipment().zip(movement.transit_postings().next())
        else {
            return Ok(None);
        };
        let writer = reader.describe_writer(Default::default(), reader.chain().checkpoint_count());
        let value = reader.get(&Table::Transit.encode_key(&[shipment.name]))?;
        let value = value.filter(|_| writer.rules_version >= kumo_ledger::RULES_VERSION_6);
        let row = value
            .as_deref()
            .map(TransitRow::decode)
            .transpose()?
            .unwrap_or_default();
        let receipt = (row.find_record(&line, writer.periods.current()))
            .and_then(|record| record.receipt)
            .filter(|receipt| {
                receipt.id != self.id && receipt.row_stamp.is_some() && row.get_quantity(&line) == 0
            });
        let change = (quantity as i64).saturating_sub(self.quantity);
        let loss = receipt.map(|receipt| receipt.expected as i64 - receipt.quantity as i64);
        Ok(loss.filter(|loss| loss.signum() * change.signum() > 0))
    }

    /// Returns the search for [`Self::check_later_trips`], if the line may be a partial delivery whose name was reused.
    pub fn find_trip_search(&self) -> Option<SuccessorSearch> {
        Some(SuccessorSearch {
            id: self.id,
            filter: SuccessorFilter::Dispatch(self.reusable_name.clone()?),
        })
    }

    /// After later `dispatches` of its name, the line is no partial delivery. That fails if the request `is_partial`.
    pub fn check_later_trips(&mut self, dispatches: &[Successor], is_partial: bool) -> Result<()> {
        self.max_expected.take_if(|_| !dispatches.is_empty());
        ensure!(
            self.max_expected.is_some() || !is_partial,
            "entry {} cannot become a partial delivery; expected an applied receipt at the destination, whose shipment's name has not been reused",
            self.id
        );
        Ok(())
    }
}
