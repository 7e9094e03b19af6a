//! What the corrections of open conflicts need of the handoff tables that the raise deletes.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_ledger_frozen::formats::{self as frozen, Identity, OfferState, Prefix, ShipmentState};
use kumo_ledger_frozen::query::{HandoffItem, describe_conflict};
use kumo_log::codec;
use kumo_view::{Conflict, Rows, ViewError};

use crate::MAX_TRANSIT_ROW_BYTES;
use crate::operation::{Action, Operation, decode_operations};
use crate::rows::{AcceptanceSources, Table, TransitLine, TransitRow, decode_record};

#[derive(Default)]
pub(super) struct OpenConflicts {
    /// The rows of [`Table::RejectedDispatch`] and [`Table::AcceptanceSources`].
    pub new_rows: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The rejected offers whose goods have arrived or returned. Each becomes an early receipt.
    pub ended_offers: Vec<HandoffItem>,
    /// By key, the losses of those offers that earlier rules would have booked at their correction.
    pub losses: BTreeMap<Vec<u8>, u64>,
}

impl OpenConflicts {
    pub fn load(rows: &dyn Rows) -> Result<Self, ViewError> {
        let (mut conflicts, mut result) = (Self::default(), Ok(()));
        Conflict::scan(rows, None, |conflict| {
            result = conflicts.add_conflict(rows, &conflict);
            match result {
                Ok(()) => ControlFlow::Continue(()),
                Err(_) => ControlFlow::Break(()),
            }
        })?;
        result.map(|()| conflicts)
    }

    fn add_conflict(&mut self, rows: &dyn Rows, conflict: &Conflict<'_>) -> Result<(), ViewError> {
        let operations = decode_operations(conflict.operation).unwrap_or_default();
        for (index, operation) in operations.iter().enumerate() {
            let Some((name, dispatch)) = operation.as_dispatch() else {
                continue;
            };
            let row = self
                .new_rows
                .entry(Table::RejectedDispatch.encode_key(&[name]))
                .or_default();
            let value = TransitRow::add_open_lines(row, dispatch.transit_postings(), 1);
            if value.len() <= MAX_TRANSIT_ROW_BYTES {
                *row = value.to_vec();
            }
            if let Some(line) = dispatch.transit_postings().next()
                && let Some(loss) = find_unbooked_loss(rows, conflict, index, name, line)?
            {
                self.add_ended_offer(name, line, loss);
            }
        }
        let sources = find_sources(rows, conflict, &operations)?;
        if sources.sites.iter().any(Option::is_some) {
            self.new_rows.insert(
                AcceptanceSources::encode_key(conflict.id).to_vec(),
                codec::encode(&sources),
            );
        }
        Ok(())
    }

    fn add_ended_offer(&mut self, name: &[u8], line: TransitLine<'_>, loss: u64) {
        let [handoff, from, to, item, lot] = [name, line.from, line.to, line.item, line.lot]
            .map(|name| String::from_utf8_lossy(name).into_owned());
        self.ended_offers.push(HandoffItem {
            handoff,
            from,
            to,
            item,
            lot,
            quantity: line.quantity as u64,
            instance: None,
        });
        if loss > 0 {
            let total = self
                .losses
                .entry(Table::Loss.encode_key(&line.stock_keys()[1].names()))
                .or_default();
            *total = crate::MAX_QUANTITY.min(*total + loss);
        }
    }
}

/// Returns `None` unless the offer at `index` in `conflict`, which has `name` and `line`, is accepted or cancelled.
fn find_unbooked_loss(
    rows: &dyn Rows,
    conflict: &Conflict<'_>,
    index: usize,
    name: &[u8],
    line: TransitLine<'_>,
) -> Result<Option<u64>, ViewError> {
    let (stamp, id) = match Prefix::split_entry(conflict.operation) {
        Ok((prefix, _)) if prefix.states.is_some() => {
            (0, prefix.compute_identity(conflict.id, index))
        }
        _ => (frozen::compute_row_stamp(name, conflict.id), Identity::ZERO),
    };
    let route = frozen::Route {
        source: line.stock_keys()[0],
        to: line.to,
    };
    let handoff = frozen::Handoff {
        route,
        quantity: line.quantity as u64,
        stamp,
        id,
    };
    let offer_key = [
        &[frozen::Table::Offer as u8][..],
        &handoff.compute_identity(name).to_bytes(),
    ]
    .concat();
    if let Some(value) = rows.get(&offer_key)? {
        let mut offer: frozen::OfferRow = decode_record(&value)?;
        let booked_loss = offer.get_lost_quantity();
        offer.state = OfferState::Recorded;
        return Ok(offer
            .has_ended()
            .then(|| offer.get_lost_quantity() - booked_loss));
    }
    let value = rows.get(&frozen::Table::Shipments.encode_key(&[frozen::get_base_name(name)]))?;
    let has_ended = frozen::Shipment::decode_list(&value.unwrap_or_default())?
        .iter()
        .any(|shipment| {
            matches!(
                shipment.state,
                ShipmentState::Accepted | ShipmentState::Cancelled(_)
            ) && shipment.handoff == handoff.encode()[..]
        });
    Ok(has_ended.then_some(0))
}

fn find_sources(
    rows: &dyn Rows,
    conflict: &Conflict<'_>,
    operations: &[Operation<'_>],
) -> Result<AcceptanceSources, ViewError> {
    let mut sources = AcceptanceSources::default();
    if operations
        .iter()
        .any(|operation| operation.get_sourceless_destination().is_some())
    {
        // Earlier rules list goods for each acceptance that has recorded any.
        let goods = describe_conflict(rows, conflict)?.goods.into_iter();
        let acceptances = operations.iter().filter(|operation| {
            operation.type_tag == crate::tag::HANDOFF_ACCEPT
                && !matches!(operation.action, Action::EndHandoff(end) if end.destination.is_none())
        });
        for (operation, item) in
            acceptances.zip(goods.filter(|item| item.operation_type == "handoff.accept"))
        {
            sources
                .sites
                .extend(operation.get_sourceless_destination().map(|_| item.from));
        }
    }
    Ok(sources)
}
