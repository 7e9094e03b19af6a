//! Describes what a correction does to a handoff, a loss or a reservation.

use kumo_log::DecodeError;

use super::{OtherChangeItem, decode_text};
use crate::rows::{Balance, Handoff, Reservation, StockKey, Table, decode_key};

/// Returns no change, one, or two if another handoff takes the name.
pub(super) fn list_other_changes(
    key: &[u8],
    before: Option<&[u8]>,
    after: Option<&[u8]>,
) -> Result<Vec<OtherChangeItem>, DecodeError> {
    if before == after {
        return Ok(Vec::new());
    }
    let changes = match (describe_row(key, before)?, describe_row(key, after)?) {
        (Some((old, before)), Some((new, after))) if old == new => vec![(new, before, after)],
        (old, new) => {
            let removal = old.map(|(row, quantity)| (row, quantity, 0));
            removal
                .into_iter()
                .chain(new.map(|(row, quantity)| (row, 0, quantity)))
                .collect()
        }
    };
    let build_item = |(row, quantity_before, quantity_after)| OtherChangeItem {
        quantity_before,
        quantity_after,
        ..row
    };
    Ok(changes.into_iter().map(build_item).collect())
}

/// Returns the names and the quantity of a handoff, loss or reservation.
fn describe_row(
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<Option<(OtherChangeItem, u64)>, DecodeError> {
    let names: [String; 3];
    let (kind, stock, to, quantity) = match value {
        Some(value) if key[0] == Table::Handoff as u8 => {
            let Handoff {
                route, quantity, ..
            } = Handoff::decode(value)?;
            ("handoff", route.source, Some(route.to), quantity)
        }
        Some(value) if key[0] == Table::Reservation as u8 => {
            let row = Reservation::decode(value)?;
            ("reservation", row.stock, None, row.quantity)
        }
        Some(value) if key[0] == Table::Loss as u8 => {
            names = decode_key(key)?;
            let [site, item, lot] = names.each_ref().map(String::as_bytes);
            (
                "loss",
                StockKey { site, item, lot },
                None,
                Balance::decode(value)?.quantity,
            )
        }
        _ => return Ok(None),
    };
    let row = OtherChangeItem {
        kind: kind.to_owned(),
        name: decode_key(key).ok().map(|[name]| name),
        site: decode_text(stock.site)?,
        to: to.map(decode_text).transpose()?,
        item: decode_text(stock.item)?,
        lot: decode_text(stock.lot)?,
        ..OtherChangeItem::default()
    };
    Ok(Some((row, quantity)))
}
