//! Recognizes a partial delivery, whose `expected` was copied from its quantity and is amended with it.

use anyhow::{Result, ensure};
use kumo_ledger::names::names_one_trip;
use kumo_ledger::operation::{Action, Movement, MovementKind, Target};
use kumo_ledger::{query, tag};
use kumo_view::{OrderedHistory, ViewReader};

use super::{Amendment, convert_name};

impl Amendment {
    /// Returns the line's `expected` plus what remains in transit, if `movement` is a partial delivery. That is
    /// assumed if it has no loss and has left goods in transit. `is_partial` states it.
    pub(super) fn find_max_expected(
        &self,
        reader: &ViewReader,
        movement: &Movement<'_>,
        is_partial: bool,
    ) -> Result<Option<i64>> {
        let mut max_expected = None;
        if let MovementKind::Receipt(shipment) = movement.kind
            && self.loss_site.is_some()
            && !self.is_open_conflict
        {
            let mut shipments = query::get_shipments(reader, &convert_name(shipment.name))?;
            shipments.retain(|open| {
                open.from.as_bytes() == shipment.from && open.to.as_bytes() == shipment.to
            });
            let remainder = self.sum_lines(shipments);
            if (is_partial || (remainder > 0 && self.expected == self.quantity))
                && !self.may_have_later_trip(reader, shipment.name)?
            {
                max_expected = Some(self.expected.saturating_add(remainder));
            }
        }
        ensure!(
            max_expected.is_some() || !is_partial,
            "entry {} cannot become a partial delivery; expected an applied receipt at the destination, whose shipment's name has not been reused",
            self.id
        );
        Ok(max_expected)
    }

    /// Whether a dispatch after this entry may have reused `name`.
    fn may_have_later_trip(&self, reader: &ViewReader, name: &[u8]) -> Result<bool> {
        if names_one_trip(name) {
            return Ok(false);
        }
        // A device may have pruned the entries that follow a pruned one.
        let (Some(_), Some(receipt)) = (
            reader.read_operation(self.id)?,
            reader.get_receipt(self.id)?,
        ) else {
            return Ok(true);
        };
        let is_dispatch = |action: &Action<'_>| {
            matches!(action, Action::Move(movement)
                if matches!(movement.kind, MovementKind::Dispatch(shipment) if shipment.name == name))
        };
        let mut has_later_trip = false;
        reader.visit_entries(receipt.position + 1..u64::MAX, &mut |entry| {
            has_later_trip |= matches!(
                entry.operation.first(),
                Some(&(tag::SHIPMENT_DISPATCH | tag::HANDOFF_OFFER | tag::BATCH))
            ) && entry.outcome.is_applied()
                && (Target::from_entry(entry.operation).operations.iter())
                    .any(|operation| is_dispatch(&operation.action));
            Ok(())
        })?;
        Ok(has_later_trip)
    }
}
