//! Finds the handoff that an operation means, among the open ones and the shipment records of its name.

use kumo_view::Slot;

use super::{Executor, Mode, Verdict, decode_row_or_default};
use crate::observed::{Fact, Observed};
use crate::rows::{
    Handoff, Route, RowBuffer, Shipment, ShipmentState, StockKey, Table, format_alias,
    get_base_name,
};

/// Selects among the handoffs of one name.
#[derive(Clone, Copy)]
pub(super) enum Target<'a> {
    /// The handoff that the writer saw.
    Instance {
        destination: StockKey<'a>,
        quantity: u64,
        stamp: u64,
        /// The source site, which an acceptance does not record.
        from: Option<&'a [u8]>,
    },
    /// The handoff that a waybill describes.
    Content(Route<'a>),
    /// The writer recorded nothing but the name.
    Any,
}

impl<'a> Target<'a> {
    pub fn new(route: Option<Route<'a>>, observed: &Observed<'a>) -> Self {
        match observed.handoff {
            Some(handoff) => Self::Instance {
                destination: handoff.destination,
                quantity: handoff.quantity,
                stamp: observed.get_or_zero(Fact::Instance),
                from: handoff.from,
            },
            None => route.map_or(Self::Any, Self::Content),
        }
    }

    pub fn from_handoff(handoff: &Handoff<'a>) -> Self {
        Self::Instance {
            destination: handoff.route.destination(),
            quantity: handoff.quantity,
            stamp: handoff.stamp,
            from: Some(handoff.route.source.site),
        }
    }

    pub fn matches(self, row: &[u8]) -> bool {
        Handoff::decode(row).is_ok_and(|handoff| match self {
            Self::Instance {
                destination,
                quantity,
                stamp,
                from,
            } => {
                (handoff.stamp, handoff.quantity) == (stamp, quantity)
                    && handoff.route.destination() == destination
                    && from.is_none_or(|site| site == handoff.route.source.site)
            }
            Self::Content(route) => handoff.route == route,
            Self::Any => true,
        })
    }
}

/// The shipment records of one name, oldest first.
pub(super) struct ShipmentList {
    slot: Slot,
    pub items: Vec<Shipment>,
}

impl ShipmentList {
    /// Returns the index of the newest record of `target` whose state satisfies `predicate`.
    pub fn find_index(
        &self,
        target: Target<'_>,
        predicate: impl Fn(ShipmentState) -> bool,
    ) -> Option<usize> {
        (self.items.iter()).rposition(|item| predicate(item.state) && target.matches(&item.handoff))
    }
}

impl Executor<'_> {
    pub(super) fn read_shipments(&mut self, name: &[u8]) -> Verdict<ShipmentList> {
        let slot = self.resolve_row(Table::Shipments, &[get_base_name(name)]);
        let items = decode_row_or_default(self.transaction.get(slot), Shipment::decode_list)?;
        Ok(ShipmentList { slot, items })
    }

    pub(super) fn write_shipments(&mut self, list: &ShipmentList) {
        match &list.items[..] {
            [] => self.transaction.delete(list.slot),
            items => self
                .transaction
                .put(list.slot, &Shipment::encode_list(items)),
        }
    }

    pub(super) fn push_shipment(
        &mut self,
        name: &[u8],
        handoff: &Handoff<'_>,
        state: ShipmentState,
    ) -> Verdict {
        let mut list = self.read_shipments(name)?;
        list.items.push(Shipment {
            state,
            writer: self.writer.to_vec(),
            handoff: handoff.encode().to_vec(),
        });
        self.write_shipments(&list);
        Ok(())
    }

    /// Returns the row of the open handoff that the next operation ends by its `name`. It takes no slot.
    pub fn find_ended_handoff(
        &mut self,
        name: &[u8],
        observed: &Observed<'_>,
    ) -> Option<RowBuffer> {
        let inferred_row;
        let slot = Slot::declared(self.next_slot);
        let mut target = Target::new(None, observed);
        if matches!(target, Target::Any)
            && let Some(row) = self.infer_handoff(slot, name).ok()?
        {
            inferred_row = row;
            target = Target::from_handoff(&Handoff::decode(&inferred_row).ok()?);
        }
        Some(self.find_open_handoff(slot, name, target).ok()??.1)
    }

    /// Returns the slot and the row of `target`, if it is open in `slot` or under an alias of `name`.
    pub(super) fn find_open_handoff(
        &mut self,
        slot: Slot,
        name: &[u8],
        target: Target<'_>,
    ) -> Verdict<Option<(Slot, RowBuffer)>> {
        if let Some(row) = self.transaction.get(slot).filter(|row| target.matches(row)) {
            return Ok(Some((slot, RowBuffer::from_slice(row))));
        }
        if matches!(target, Target::Any) {
            return Ok(None);
        }
        // The writer may have seen the handoff under another alias than this order gives it.
        let mut names = vec![get_base_name(name).to_vec()];
        for shipment in self.read_shipments(name)?.items {
            if let ShipmentState::Opened(alias_number) = shipment.state
                && target.matches(&shipment.handoff)
            {
                names.push(format_alias(name, alias_number));
            }
        }
        Ok(names.iter().find_map(|name| {
            let slot = self.resolve_row(Table::Handoff, &[name]);
            let row = self
                .transaction
                .get(slot)
                .filter(|row| target.matches(row))?;
            Some((slot, RowBuffer::from_slice(row)))
        }))
    }

    /// Returns the row of the handoff that an operation without recorded fields means, if that is not the
    /// one that is open under `name`: its writer's own rejected offer or, for a correction, the last
    /// handoff of that name that was not delivered.
    pub(super) fn infer_handoff(&mut self, slot: Slot, name: &[u8]) -> Verdict<Option<Vec<u8>>> {
        let mut undelivered = None;
        for shipment in self.read_shipments(name)?.items {
            let is_pending = match shipment.state {
                ShipmentState::OfferRejected => true,
                ShipmentState::Opened(_) => {
                    let handoff = super::decode_row(Some(&shipment.handoff), Handoff::decode)?;
                    (self.find_open_handoff(slot, name, Target::from_handoff(&handoff))?).is_some()
                }
                _ => false,
            };
            if is_pending && shipment.writer == self.writer {
                return Ok(Some(shipment.handoff));
            }
            if is_pending || matches!(shipment.state, ShipmentState::Cancelled(_)) {
                undelivered = Some(shipment.handoff);
            }
        }
        Ok(undelivered.filter(|_| self.mode == Mode::Correction))
    }
}
