//! Lists of reservations.

use kumo_view::{Rows, ViewError};

use super::stock::read_stock_row;
use super::{
    InstanceItem, NameFilter, Page, PageRequest, QueryError, ReservationItem, convert_text, frozen,
    has_earlier_rules, list_rows,
};
use crate::rows::{Reservation, Table, decode_key};

impl InstanceItem for ReservationItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        if has_earlier_rules(rows) {
            return frozen::InstanceItem::load_instance(self, rows);
        }
        if let Some(value) =
            rows.get(&Table::Reservation.encode_key(&[self.reservation.as_bytes()]))?
        {
            self.instance = Some(Reservation::decode(&value)?.compute_instance());
        }
        Ok(())
    }
}

/// Lists open reservations by name.
pub fn list_reservations(
    rows: &dyn Rows,
    request: PageRequest<'_>,
) -> Result<Page<ReservationItem>, QueryError> {
    filter_reservations(rows, None, None, request)
}

/// Lists the open reservations of `item` at `site`. It scans every reservation.
pub fn filter_reservations(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<ReservationItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::filter_reservations(rows, site, item, request);
    }
    let [site, item] = [site, item].map(NameFilter::new);
    list_rows(rows, &[Table::Reservation as u8], request, |key, value| {
        let Reservation {
            stock,
            holder,
            quantity,
            ..
        } = Reservation::decode(value)?;
        if !site.matches_any([stock.site]) || !item.matches_any([stock.item]) {
            return Ok(None);
        }
        let stock_row =
            read_stock_row(rows, &Table::Stock.encode_key(&stock.names()))?.unwrap_or_default();
        let shortfall = quantity.min(stock_row.reserved.saturating_sub(stock_row.quantity()));
        let ([reservation], [site, item, lot]) =
            (decode_key(key)?, stock.names().map(convert_text));
        Ok(Some(ReservationItem {
            reservation,
            holder: convert_text(holder),
            site,
            item,
            lot,
            quantity,
            shortfall,
            instance: None,
        }))
    })
}
