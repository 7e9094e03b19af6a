//! The acceptances by content whose offer is not in the view.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_log::DecodeError;
use kumo_view::{Rows, ViewError};

use super::page::{PageBuilder, decode_cursor};
use super::{HandoffItem, Page, PageRequest, QueryError, build_handoff_item};
use crate::rows::{Delivery, NAME_SEPARATOR, Shipment, ShipmentState, Table, decode_key};

/// Lists the early receipts by name, sites, item and lot.
pub fn list_early_receipts(
    rows: &dyn Rows,
    request: PageRequest<'_>,
) -> Result<Page<HandoffItem>, QueryError> {
    let table = Table::Shipments as u8;
    let start = decode_cursor(table, request)?;
    // The cursor may be within a row.
    let first_key = start
        .split(|&byte| byte == NAME_SEPARATOR)
        .next()
        .unwrap_or_default();
    let (mut page, mut result) = (PageBuilder::new(request), Ok(()));
    rows.scan(
        first_key,
        Some(&[table + 1]),
        &mut |key, value| match decode_receipts(key, value) {
            Ok(mut receipts) => {
                (receipts.split_off(&start).into_iter()).try_for_each(|(cursor, item)| {
                    page.push(item, cursor.len(), || hex::encode(&cursor))
                })
            }
            Err(error) => {
                result = Err(ViewError::from(error));
                ControlFlow::Break(())
            }
        },
    )?;
    result?;
    Ok(page.page)
}

/// Returns the early receipts of one row by their cursors, which start with `key` and precede the next row's.
fn decode_receipts(
    key: &[u8],
    value: &[u8],
) -> Result<BTreeMap<Vec<u8>, HandoffItem>, DecodeError> {
    if let Ok([handoff, from, to, item, lot, _number]) = decode_key(key) {
        let Delivery { quantity, .. } = kumo_log::codec::decode("early receipt", value)?;
        return Ok([(
            key.to_vec(),
            HandoffItem {
                handoff,
                from,
                to,
                item,
                lot,
                quantity,
                instance: None,
            },
        )]
        .into());
    }
    let mut receipts = BTreeMap::new();
    for shipment in Shipment::decode_list(value)? {
        if shipment.state == ShipmentState::ReceivedEarly {
            let row = build_handoff_item(key, &shipment.decode_handoff()?)?;
            // The rules refuse a second early receipt with the same content.
            let names = [&row.handoff, "", &row.from, &row.to, &row.item, &row.lot];
            receipts.insert(Table::Shipments.encode_key(&names.map(str::as_bytes)), row);
        }
    }
    Ok(receipts)
}
