//! Converts the rows of rules versions 1 to 4. The result is hashed into the view's digest, so it is part of the rules.

mod conflicts;

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kumo_ledger_frozen::formats::{self as frozen, Identity};
use kumo_ledger_frozen::query::{HandoffItem, PageRequest, QueryError, list_early_receipts};
use kumo_log::codec;
use kumo_view::{FIRST_RESERVED_KEY_BYTE, RowWriter, Rows, ViewError};

use self::conflicts::OpenConflicts;
use crate::operation::EARLIER_RULES_PERIOD;
use crate::rows::{
    EndedWaybill, RecountCauses, Reservation, StockRow, Table, Task, TransitLine, TransitRow,
    convert_identity, decode_key, decode_record,
};

/// The tables of earlier rules that outlast the raise: the deliveries of version 2 for the precheck, and requests and
/// tombstones of conflicts for backlogs.
pub(crate) const EARLIER_TABLES: [u8; 3] = [
    frozen::Table::Deliveries as u8,
    frozen::Table::Request as u8,
    frozen::Table::ConflictTombstone as u8,
];
/// After this period, those tables are collected.
pub(crate) const LAST_PERIOD_WITH_EARLIER_ROWS: i64 = 1;

/// The early receipts of earlier rules, which become negative transit.
#[derive(Default)]
struct EarlyReceipts {
    by_transit_key: BTreeMap<Vec<u8>, Vec<HandoffItem>>,
    /// The negative lines that name each stock key, once the transit rows are converted.
    count_by_stock_key: BTreeMap<Vec<u8>, u64>,
}

pub(crate) fn migrate_rows(
    rows: &dyn Rows,
    write_row: &mut RowWriter<'_>,
) -> Result<(), ViewError> {
    let mut early_receipts = EarlyReceipts::load(rows)?;
    let OpenConflicts {
        new_rows,
        ended_offers,
        losses,
    } = OpenConflicts::load(rows)?;
    early_receipts.add_items(ended_offers);
    early_receipts.write_transit_rows(rows, write_row)?;
    let convert_stock = |key: &[u8], value: Option<&[u8]>| {
        let is_counted = rows
            .get(&replace_table(key, frozen::Table::LastCount as u8))?
            .is_some();
        convert_stock_row(
            value,
            is_counted,
            early_receipts
                .count_by_stock_key
                .get(key)
                .copied()
                .unwrap_or(0),
        )
    };
    let mut convert_row = |key: &[u8], value: &[u8]| {
        let is_in = |table: Table| key[0] == table as u8;
        let converted = match key[0] {
            table if is_in(Table::Value) || EARLIER_TABLES.contains(&table) => return Ok(()),
            _ if early_receipts.by_transit_key.contains_key(key) => return Ok(()),
            _ if is_in(Table::Stock) => convert_stock(key, Some(value))?,
            _ if is_in(Table::Transit) => Some(convert_handoff(key, value)?.encode().to_vec()),
            _ if is_in(Table::Task) => Some(convert_task(key, value)?),
            _ if is_in(Table::Reservation) => Some(convert_reservation(value)?),
            _ if is_in(Table::Loss) => encode_loss(
                frozen::Balance::decode(value)?.quantity + losses.get(key).unwrap_or(&0),
            ),
            _ => None,
        };
        if converted.as_deref() != Some(value) {
            write_row(key, converted.as_deref());
        }
        if key[0] == frozen::Table::Waybill as u8
            && let Some(row) = convert_waybill(value)?
        {
            write_row(&EndedWaybill::convert_key(&key[1..]), Some(&row));
        }
        // The last count of a row outlived the row.
        if key[0] == frozen::Table::LastCount as u8 {
            let key = replace_table(key, Table::Stock as u8);
            if rows.get(&key)?.is_none() && !early_receipts.count_by_stock_key.contains_key(&key) {
                write_row(&key, convert_stock(&key, None)?.as_deref());
            }
        }
        Ok::<_, ViewError>(())
    };
    let mut result = Ok(());
    rows.scan(&[0], Some(&[FIRST_RESERVED_KEY_BYTE]), &mut |key, value| {
        result = convert_row(key, value);
        if result.is_ok() {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    })?;
    result?;
    for key in early_receipts.count_by_stock_key.keys() {
        if rows.get(key)?.is_none() {
            write_row(key, convert_stock(key, None)?.as_deref());
        }
    }
    for (key, &loss) in &losses {
        if rows.get(key)?.is_none() {
            write_row(key, encode_loss(loss).as_deref());
        }
    }
    for (key, value) in &new_rows {
        write_row(key, Some(value));
    }
    Ok(())
}

fn encode_loss(loss: u64) -> Option<Vec<u8>> {
    (loss > 0).then(|| codec::encode(&(loss.min(crate::MAX_QUANTITY) as i64)))
}

impl EarlyReceipts {
    fn add_items(&mut self, items: Vec<HandoffItem>) {
        for item in items {
            let key = Table::Transit.encode_key(&[item.handoff.as_bytes()]);
            self.by_transit_key.entry(key).or_default().push(item);
        }
    }

    fn load(rows: &dyn Rows) -> Result<Self, ViewError> {
        let (mut receipts, mut cursor) = (Self::default(), None);
        loop {
            let request = PageRequest {
                after: cursor.as_deref(),
                limit: crate::MAX_LIST_LENGTH,
            };
            let page = list_early_receipts(rows, request).map_err(|error| match error {
                QueryError::View(error) => error,
                _ => kumo_log::DecodeError::Invalid("cursor of early receipts").into(),
            })?;
            receipts.add_items(page.items);
            cursor = page.next;
            if cursor.is_none() {
                return Ok(receipts);
            }
        }
    }

    fn write_transit_rows(
        &mut self,
        rows: &dyn Rows,
        write_row: &mut RowWriter<'_>,
    ) -> Result<(), ViewError> {
        for (key, items) in &self.by_transit_key {
            let value = rows.get(key)?;
            let mut row = value
                .as_ref()
                .map(|value| convert_handoff(key, value))
                .transpose()?
                .unwrap_or_default();
            for HandoffItem {
                from,
                to,
                item,
                lot,
                quantity,
                ..
            } in items
            {
                let [from, to, item, lot] = [from, to, item, lot].map(String::as_bytes);
                row.add_posting(TransitLine {
                    from,
                    to,
                    item,
                    lot,
                    quantity: -(*quantity as i64),
                });
            }
            for stock in row
                .lines
                .iter()
                .filter(|line| line.quantity < 0)
                .flat_map(TransitLine::stock_keys)
            {
                *self
                    .count_by_stock_key
                    .entry(Table::Stock.encode_key(&stock.names()))
                    .or_default() += 1;
            }
            write_row(
                key,
                (!row.lines.is_empty()).then(|| row.encode()).as_deref(),
            );
        }
        Ok(())
    }
}

fn replace_table(key: &[u8], table: u8) -> Vec<u8> {
    [&[table], &key[1..]].concat()
}

fn convert_stock_row(
    value: Option<&[u8]>,
    is_counted: bool,
    early_receipt_count: u64,
) -> Result<Option<Vec<u8>>, ViewError> {
    let old = value
        .map(frozen::StockRow::decode)
        .transpose()?
        .unwrap_or_default();
    let mut row = StockRow::new(0);
    row.balance = match old.balance.quantity {
        0 => -(old.get_shortfall() as i64),
        quantity => quantity as i64,
    };
    (row.reserved, row.early_receipt_count) = (old.balance.reserved, early_receipt_count);
    if is_counted || old.balance.count_stamp != 0 || old.history.counts != Identity::ZERO {
        row.count_period = EARLIER_RULES_PERIOD;
        row.last_count = crate::rows::LastCount::UNDATED;
    }
    // For the other conditions, version 4 would have set the flag later.
    if old.balance.needs_recount
        || old.get_shortfall() > 0
        || (old.history.is_recount_deferred
            && (old.history.pending_inflow, old.history.pending_outflow) != (0, 0))
        || old.history.has_revoked_request
        || old.history.has_refused_outflow
    {
        row.causes = RecountCauses::EARLIER_RULES;
    }
    Ok((row != StockRow::new(0)).then(|| row.encode(&mut [0; _]).to_vec()))
}

/// Returns the stamp of the row `key`, which had `stamp` or `identity`.
fn convert_stamp(key: &[u8], stamp: u64, identity: Identity) -> Result<u64, ViewError> {
    let [name] = decode_key(key)?;
    Ok(match identity {
        _ if crate::rows::is_unique_name(name.as_bytes()) => 0,
        Identity::ZERO => stamp,
        identity => convert_identity(identity.to_bytes()),
    })
}

fn convert_handoff<'a>(key: &[u8], value: &'a [u8]) -> Result<TransitRow<'a>, ViewError> {
    let old = frozen::Handoff::decode(value)?;
    let mut row = TransitRow {
        stamp: convert_stamp(key, old.stamp, old.id)?,
        ..TransitRow::default()
    };
    row.add_posting(TransitLine::from_route(old.route, old.quantity as i64));
    Ok(row)
}

/// Returns an encoded [`EndedWaybill`], if the waybill row `value` has an acceptance or a cancellation.
fn convert_waybill(value: &[u8]) -> Result<Option<Vec<u8>>, ViewError> {
    let old: frozen::WaybillRow = decode_record(value)?;
    let quantities = [
        old.last_delivery.map(|delivery| delivery.quantity),
        old.last_cancelled_quantity,
    ];
    // Version 3 records no cancelled quantity.
    let has_ended = quantities != [None; 2] || old.cancelled_offer.is_some();
    Ok(has_ended.then(|| codec::encode(&EndedWaybill { quantities })))
}

fn convert_task(key: &[u8], value: &[u8]) -> Result<Vec<u8>, ViewError> {
    let frozen::Task {
        site,
        title,
        owner,
        stamp,
        id,
    } = frozen::Task::decode(value)?;
    Ok(Task {
        stamp: convert_stamp(key, stamp, id)?,
        site,
        title,
        owner,
    }
    .encode()
    .to_vec())
}

fn convert_reservation(value: &[u8]) -> Result<Vec<u8>, ViewError> {
    let frozen::Reservation {
        stock,
        holder,
        quantity,
        stamp,
        id,
    } = frozen::Reservation::decode(value)?;
    // A reservation has a stamp whatever its name.
    let stamp = convert_stamp(&[Table::Reservation as u8], stamp, id)?;
    Ok(Reservation {
        stamp,
        drawn_quantity: 0,
        quantity,
        stock,
        holder,
        granted_at: 0,
    }
    .encode())
}
