//! What the rows say about a waybill, under any version of the rules.

use std::collections::BTreeSet;

use kumo_log::codec;
use kumo_view::{Rows, ViewError};

use crate::identity::Identity;
use crate::observed::{Fact, Observed};
use crate::rows::{
    Deliveries, Handoff, LegacyOffer, Route, Shipment, ShipmentState, StockKey, Table, WaybillRow,
    get_base_name,
};

fn read_waybill(
    rows: &dyn Rows,
    name: &[u8],
    Route { source, to }: Route<'_>,
) -> Result<Option<WaybillRow>, ViewError> {
    let id = Identity::from_value(&[name, source.site, to, source.item, source.lot]);
    let row = rows.get(&[&[Table::Waybill as u8][..], &id.to_bytes()].concat())?;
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
    Ok(read_waybill(rows, name, route)?.is_some())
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
            if read_waybill(rows, name, route)?
                .is_some_and(|row| row.cancelled_offer.is_some() || row.offer_count > 1)
            {
                keys.insert(Table::Stock.encode_key(&source.names()));
            }
        }
    }
    Ok(keys)
}
