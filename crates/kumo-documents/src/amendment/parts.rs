//! Recognizes a partial delivery, whose `expected` was copied from its quantity and is amended with it.

use anyhow::{Result, ensure};
use kumo_ledger::audit::{Successor, SuccessorFilter, SuccessorSearch};
use kumo_ledger::names::names_one_trip;
use kumo_ledger::operation::{Movement, MovementKind};
use kumo_ledger::query;
use kumo_view::ViewReader;

use super::{Amendment, convert_name};

impl Amendment {
    /// Sets `max_expected` to the line's `expected` plus what remains in transit, if `movement` is a partial delivery.
    /// That is assumed if it has no loss and has left goods in transit. `is_partial` states it.
    pub(super) fn set_max_expected(
        &mut self,
        reader: &ViewReader,
        movement: &Movement<'_>,
        is_partial: bool,
    ) -> Result<()> {
        if let MovementKind::Receipt(shipment) = movement.kind
            && self.loss_site.is_some()
            && !self.is_open_conflict
        {
            let mut shipments = query::get_shipments(reader, &convert_name(shipment.name))?;
            shipments.retain(|open| {
                open.from.as_bytes() == shipment.from && open.to.as_bytes() == shipment.to
            });
            let remainder = self.sum_lines(shipments);
            if is_partial || (remainder > 0 && self.expected == self.quantity) {
                self.max_expected = Some(self.expected.saturating_add(remainder));
                self.reusable_name =
                    (!names_one_trip(shipment.name)).then(|| convert_name(shipment.name));
            }
        }
        self.check_later_trips(&[], is_partial)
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
