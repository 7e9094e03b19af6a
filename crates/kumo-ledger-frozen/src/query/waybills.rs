//! What the rows say about a waybill, under any version of the rules.

use std::collections::BTreeSet;

use kumo_log::codec;
use kumo_view::{RowReader, Rows, ViewError};

use super::has_correction;
use crate::application::contains_operation;
use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::operation::{Acceptance, Malformed, Operation, visit_operations};
use crate::prefix::{ObservedState, Prefix};
use crate::rows::{
    Deliveries, Delivery, Handoff, LegacyOffer, Route, Shipment, ShipmentState, StockKey, Table,
    WaybillRow, get_base_name,
};

/// An acceptance is compared with this many of the newest early receipts of its waybill.
const MAX_COMPARED_RECEIPTS: usize = 64;

fn read_waybill(
    read_row: &RowReader<'_>,
    name: &[u8],
    Route { source, to }: Route<'_>,
) -> Result<Option<WaybillRow>, ViewError> {
    let id = Identity::from_value(&[name, source.site, to, source.item, source.lot]);
    let row = read_row(&[&[Table::Waybill as u8][..], &id.to_bytes()].concat())?;
    Ok(row.map(|row| codec::decode("waybill", &row)).transpose()?)
}

fn read_shipments(rows: &dyn Rows, name: &[u8]) -> Result<Vec<Shipment>, ViewError> {
    let row = rows.get(&Table::Shipments.encode_key(&[get_base_name(name)]))?;
    Ok(Shipment::decode_list(&row.unwrap_or_default())?)
}

/// Whether `rows` have an open or ended handoff with exactly this `name` and `route`.
pub(crate) fn has_waybill(
    rows: &dyn Rows,
    name: &[u8],
    route: Route<'_>,
) -> Result<bool, ViewError> {
    let open_row = rows.get(&Table::Handoff.encode_key(&[name]))?;
    let shipments = read_shipments(rows, name)?.into_iter();
    for row in shipments.map(|shipment| shipment.handoff).chain(open_row) {
        if Handoff::decode(&row)?.route == route {
            return Ok(true);
        }
    }
    if let Some(row) = rows.get(&Table::Deliveries.encode_key(&[route.to]))?
        && Deliveries::decode(&row)?.contains(name, route)
    {
        return Ok(true);
    }
    Ok(read_waybill(&|key| rows.get(key), name, route)?.is_some())
}

/// Whether the operation in `bytes`, or one of its batch, is an acceptance with the content of a waybill.
pub fn has_content_acceptance(bytes: &[u8]) -> bool {
    contains_operation(
        bytes,
        |operation| matches!(operation, Operation::AcceptHandoff(_, acceptance) if acceptance.route.is_some()),
    )
}

/// Whether the operation in `bytes`, or one of its batch, is an offer.
pub fn has_offer(bytes: &[u8]) -> bool {
    contains_operation(bytes, |operation| {
        matches!(operation, Operation::OfferHandoff(..))
    })
}

/// Whether a waybill has an early receipt of rules version 2, and no step of a later version.
fn has_legacy_receipt(rows: &dyn Rows, name: &[u8], route: Route<'_>) -> Result<bool, ViewError> {
    // A step of another waybill with this name converts the shipment records of both.
    let row = read_waybill(&|key| rows.get(key), name, route)?.unwrap_or_default();
    let mut has_receipt = row.has_unmatched_receipt();
    for shipment in read_shipments(rows, name)? {
        has_receipt |= shipment.state == ShipmentState::ReceivedEarly
            && shipment.decode_handoff()?.route == route;
    }
    // With a doubtful receipt, the recorded history also decides which receipt an offer takes.
    Ok(has_receipt && row.history == Identity::ZERO && !row.has_doubtful_receipt)
}

/// Gives an unknown history to each offer in a client's entry `bytes` whose early receipt is of rules version 2.
/// That receipt is in no history, and version 4 flags a counted source only for an offer whose history is not empty.
/// Earlier versions reject the marked entry. An entry with a `conflict.correct` is unchanged.
pub fn mark_late_offers(rows: &dyn Rows, bytes: &mut Vec<u8>) -> Result<(), ViewError> {
    if !has_offer(bytes) || has_correction(bytes) {
        return Ok(());
    }
    let mut results = Vec::new();
    let _ = visit_operations::<false, Malformed>(bytes, |operation, _| {
        results.push(match *operation {
            Operation::OfferHandoff(name, transfer) => {
                has_legacy_receipt(rows, name, transfer.route())
            }
            _ => Ok(false),
        });
        Ok(())
    });
    let late_flags = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    if late_flags.contains(&true) {
        let encode_state = |is_late| {
            codec::encode(&ObservedState {
                history: match is_late {
                    true => Identity::UNKNOWN,
                    false => Identity::ZERO,
                },
                ..ObservedState::default()
            })
        };
        let states = Vec::from_iter(late_flags.into_iter().flat_map(encode_state));
        let prefix = Prefix {
            request: None,
            states: Some(&states),
        };
        *bytes = prefix.encode_entry(bytes);
    }
    Ok(())
}

/// Whether the entry `bytes`, whose changes `read_row` sees, has left an early receipt that repeats a delivery.
pub(crate) fn repeats_delivery(read_row: &RowReader<'_>, bytes: &[u8]) -> Result<bool, ViewError> {
    let (mut result, mut is_correction) = (Ok(false), false);
    let _ = visit_operations::<false, Malformed>(bytes, |operation, observed| {
        is_correction |= operation.is_decision();
        if let Operation::AcceptHandoff(name, Acceptance { route, quantity }) = *operation
            && let (Some(route), Some(quantity), Some(state)) = (route, quantity, observed.state)
            && observed.handoff.is_none()
            && matches!(result, Ok(false))
        {
            // `name` may be an alias.
            let offer_name = Some(state.names).filter(|name| !name.is_empty());
            result = has_repeated_receipt(read_row, offer_name.unwrap_or(name), route, quantity);
        }
        Ok(())
    });
    Ok(result? && !is_correction)
}

/// Whether a waybill has an early receipt of `quantity`, and another one or a delivered offer with that quantity.
fn has_repeated_receipt(
    read_row: &RowReader<'_>,
    name: &[u8],
    route @ Route { source, to }: Route<'_>,
    quantity: u64,
) -> Result<bool, ViewError> {
    let names = [name, source.site, to, source.item, source.lot];
    let waybill = read_waybill(read_row, name, route)?.unwrap_or_default();
    let numbers = waybill.matched_receipt_count..waybill.early_receipt_count;
    let mut receipt_count = 0;
    for number in numbers.rev().take(1 + MAX_COMPARED_RECEIPTS) {
        let number = format!("{number:016x}");
        let key = Table::Shipments.encode_key(&[&names[..], &[number.as_bytes()]].concat());
        if let Some(row) = read_row(&key)? {
            let receipt: Delivery = codec::decode("early receipt", &row)?;
            receipt_count += usize::from(receipt.quantity == quantity);
        }
    }
    let id = Identity::from_value(&(names, quantity));
    let key = [&[Table::DeliveredQuantity as u8][..], &id.to_bytes()].concat();
    Ok(receipt_count + usize::from(read_row(&key)?.is_some()) > 1)
}

/// Returns the source of the cancelled or rejected offer that an acceptance of rules version 2 has `observed`.
pub(crate) fn find_legacy_source(
    rows: &dyn Rows,
    name: &[u8],
    observed: &Observed<'_>,
) -> Result<Option<Vec<u8>>, ViewError> {
    let index = rows.get(&Table::LegacyOffers.encode_key(&[get_base_name(name)]))?;
    let offers: Option<Vec<LegacyOffer>> = index
        .map(|row| codec::decode("legacy offers", &row))
        .transpose()?;
    let shipments = read_shipments(rows, name)?
        .into_iter()
        .map(|shipment| shipment.handoff);
    for row in shipments.chain(offers.into_iter().flatten().map(|offer| offer.handoff)) {
        let Handoff {
            route,
            quantity,
            stamp,
            ..
        } = Handoff::decode(&row)?;
        if observed.get(Fact::Instance) == Some(stamp)
            && observed.handoff.is_some_and(|handoff| {
                (handoff.destination, handoff.quantity) == (route.destination(), quantity)
            })
        {
            return Ok(Some(route.source.site.to_vec()));
        }
    }
    Ok(None)
}

/// Returns the keys of the stock rows from which an acceptance of `name` may have taken back cancelled goods.
/// An acceptance records its `source_site` only if it is by content, or from rules version 3 on.
pub(crate) fn find_cancelled_sources(
    rows: &dyn Rows,
    name: &[u8],
    destination: StockKey<'_>,
    source_site: Option<&[u8]>,
) -> Result<BTreeSet<Vec<u8>>, ViewError> {
    let mut keys = BTreeSet::new();
    for shipment in read_shipments(rows, name)? {
        let route = shipment.decode_handoff()?.route;
        if shipment.state == ShipmentState::Accepted && route.destination() == destination {
            keys.insert(Table::Stock.encode_key(&route.source.names()));
        }
    }
    if let Some(source) = source_site.map(|site| destination.with_site(site)) {
        let route = Route {
            source,
            to: destination.site,
        };
        for name in [name, get_base_name(name)] {
            // The row has the cancellation of its last offer only.
            if read_waybill(&|key| rows.get(key), name, route)?
                .is_some_and(|row| row.cancelled_offer.is_some() || row.offer_count > 1)
            {
                keys.insert(Table::Stock.encode_key(&source.names()));
            }
        }
    }
    Ok(keys)
}
