//! Paginated reads of the ledger's rows. Filters are normalized to NFC, as names are.

mod conflicts;
mod early_receipts;
mod emptied;
mod ended_offers;
#[doc(hidden)]
pub mod grouping;
mod groups;
mod instances;
mod items;
mod legacy_deliveries;
mod opened;
mod other_changes;
#[doc(hidden)]
pub mod page;
pub(crate) mod waybills;

use std::borrow::Cow;
use std::ops::ControlFlow;

use kumo_log::DecodeError;
use kumo_view::{Rows, ViewError};

pub use self::conflicts::list_conflicts;
pub use self::early_receipts::list_early_receipts;
pub use self::emptied::DebitedStock;
pub use self::ended_offers::{EndedOffers, has_correction};
pub use self::groups::{
    GroupAction, GroupError, MAX_LISTED_CONFLICT_COUNT, build_group_operations,
    compute_group_instance, list_conflict_groups,
};
pub use self::instances::{InstanceItem, add_instances};
pub use self::items::{
    ConflictGroupItem, ConflictItem, ConflictTaskItem, GoodsItem, HandoffItem, LossItem,
    OtherChangeItem, ReservationItem, SiteItem, StockChangeItem, StockItem, TaskItem, ValueItem,
};
pub use self::legacy_deliveries::LegacyDeliverySearch;
pub use self::opened::OpenedRows;
pub use self::page::{MAX_PAGE_BYTES, Page, PageRequest, QueryError};
use self::page::{PageBuilder, decode_cursor, list_rows};
pub use self::waybills::{has_content_acceptance, has_offer, mark_late_offers};
#[doc(hidden)]
pub use self::{
    conflicts::{describe_conflict, parse_id_cursor},
    groups::{encode_decisions, hash_conflict_ids},
};
use crate::json::normalize_name;
use crate::rows::{Balance, Handoff, Reservation, Table, Task, decode_key};

/// Lists stock by site, item and lot.
pub fn list_stock(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<StockItem>, QueryError> {
    list_balances(
        rows,
        Table::Stock,
        [site, item],
        request,
        Balance::is_listed,
        build_stock_item,
    )
}

/// Lists the stock rows that have `needs_recount`. It scans the other rows that the filters match.
pub fn list_recounts(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<StockItem>, QueryError> {
    list_balances(
        rows,
        Table::Stock,
        [site, item],
        request,
        |balance| balance.needs_recount,
        build_stock_item,
    )
}

fn build_stock_item([site, item, lot]: [String; 3], balance: Balance) -> StockItem {
    StockItem {
        site,
        item,
        lot,
        quantity: balance.quantity,
        reserved: balance.reserved.min(balance.quantity),
        needs_recount: balance.needs_recount,
        instance: None,
    }
}

/// Lists losses in transit by destination site, item and lot.
pub fn list_losses(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<LossItem>, QueryError> {
    list_balances(
        rows,
        Table::Loss,
        [site, item],
        request,
        Balance::is_listed,
        |[site, item, lot], balance| LossItem {
            site,
            item,
            lot,
            quantity: balance.quantity,
        },
    )
}

/// Lists tasks by name. A filter scans every task.
pub fn list_tasks(
    rows: &dyn Rows,
    site: Option<&str>,
    owner: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<TaskItem>, QueryError> {
    let (site, owner) = (site.map(normalize_name), owner.map(normalize_name));
    list_rows(rows, &[Table::Task as u8], request, |key, value| {
        let row = Task::decode(value)?;
        if !matches_filter(&site, Some(row.site)) || !matches_filter(&owner, row.owner) {
            return Ok(None);
        }
        let [task] = decode_key(key)?;
        Ok(Some(TaskItem {
            task,
            site: decode_text(row.site)?,
            title: decode_text(row.title)?,
            owner: row.owner.map(decode_text).transpose()?,
            instance: None,
        }))
    })
}

/// Lists the sites that have stock, with one seek for each.
pub fn list_sites(rows: &dyn Rows, request: PageRequest<'_>) -> Result<Page<SiteItem>, QueryError> {
    let mut start = decode_cursor(Table::Stock as u8, request)?;
    let mut page = PageBuilder::new(request);
    while let Some(site) = seek_site(rows, Table::Stock, &mut start)? {
        if page
            .push(SiteItem { site }, 0, || hex::encode(&start))
            .is_break()
        {
            break;
        }
    }
    Ok(page.page)
}

/// Returns the site of the first row from `start` on, and moves `start` past that site's rows.
fn seek_site(
    rows: &dyn Rows,
    table: Table,
    start: &mut Vec<u8>,
) -> Result<Option<String>, ViewError> {
    let mut next_key = None;
    rows.scan(start, Some(&[table as u8 + 1]), &mut |key, value| {
        if Balance::decode(value).is_ok_and(|balance| !balance.is_listed()) {
            return ControlFlow::Continue(());
        }
        next_key = Some(decode_key::<3>(key));
        ControlFlow::Break(())
    })?;
    let Some([site, ..]) = next_key.transpose()? else {
        return Ok(None);
    };
    // No key contains the byte 0xff.
    *start = [&table.encode_key(&[site.as_bytes(), b""])[..], &[0xff]].concat();
    Ok(Some(site))
}

/// Lists open handoffs by name.
pub fn list_handoffs(
    rows: &dyn Rows,
    request: PageRequest<'_>,
) -> Result<Page<HandoffItem>, QueryError> {
    filter_handoffs(rows, None, None, request)
}

/// Lists the open handoffs of `item` from or to `site`. It scans every handoff.
pub fn filter_handoffs(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<HandoffItem>, QueryError> {
    let (site, item) = (site.map(normalize_name), item.map(normalize_name));
    list_rows(rows, &[Table::Handoff as u8], request, |key, value| {
        let row = Handoff::decode(value)?;
        let has_site = [row.route.source.site, row.route.to]
            .iter()
            .any(|name| matches_filter(&site, Some(name)));
        if !has_site || !matches_filter(&item, Some(row.route.source.item)) {
            return Ok(None);
        }
        build_handoff_item(key, &row).map(Some)
    })
}

fn build_handoff_item(key: &[u8], row: &Handoff<'_>) -> Result<HandoffItem, DecodeError> {
    let [handoff] = decode_key(key)?;
    Ok(HandoffItem {
        handoff,
        from: decode_text(row.route.source.site)?,
        to: decode_text(row.route.to)?,
        item: decode_text(row.route.source.item)?,
        lot: decode_text(row.route.source.lot)?,
        quantity: row.quantity,
        instance: None,
    })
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
    let (site, item) = (site.map(normalize_name), item.map(normalize_name));
    let mut page = list_rows(rows, &[Table::Reservation as u8], request, |key, value| {
        let row = Reservation::decode(value)?;
        if !matches_filter(&site, Some(row.stock.site))
            || !matches_filter(&item, Some(row.stock.item))
        {
            return Ok(None);
        }
        let [reservation] = decode_key(key)?;
        Ok(Some(ReservationItem {
            reservation,
            holder: decode_text(row.holder)?,
            site: decode_text(row.stock.site)?,
            item: decode_text(row.stock.item)?,
            lot: decode_text(row.stock.lot)?,
            quantity: row.quantity,
            shortfall: 0,
            instance: None,
        }))
    })?;
    for row in &mut page.items {
        let names = [&row.site, &row.item, &row.lot].map(|name| name.as_bytes());
        if let Some(value) = rows.get(&Table::Stock.encode_key(&names))? {
            let balance = Balance::decode(&value).map_err(ViewError::from)?;
            row.shortfall = row.quantity.min(balance.get_reservation_shortfall());
        }
    }
    Ok(page)
}

/// Lists the keys that start with `prefix`, with their values.
pub fn list_values(
    rows: &dyn Rows,
    prefix: &str,
    request: PageRequest<'_>,
) -> Result<Page<ValueItem>, QueryError> {
    let prefix = Table::Value.encode_key(&[normalize_name(prefix).as_bytes()]);
    list_rows(rows, &prefix, request, |key, value| {
        decode_value_item(key, value).map(Some)
    })
}

/// Returns one key with its value.
pub fn get_value(rows: &dyn Rows, key: &str) -> Result<Option<ValueItem>, QueryError> {
    let key = Table::Value.encode_key(&[normalize_name(key).as_bytes()]);
    let item = rows.get(&key)?.map(|value| decode_value_item(&key, &value));
    Ok(item.transpose().map_err(ViewError::from)?)
}

fn list_balances<T>(
    rows: &dyn Rows,
    table: Table,
    filters: [Option<&str>; 2],
    request: PageRequest<'_>,
    is_listed: impl Fn(&Balance) -> bool,
    build_item: impl Fn([String; 3], Balance) -> T,
) -> Result<Page<T>, QueryError> {
    let [site, item] = filters.map(|filter| filter.map(normalize_name));
    let decode = |key: &[u8], value: &[u8]| {
        let balance = Some(Balance::decode(value)?).filter(&is_listed);
        balance
            .map(|balance| Ok(build_item(decode_key(key)?, balance)))
            .transpose()
    };
    let prefix = match (&site, &item) {
        (None, None) => vec![table as u8],
        (Some(site), None) => table.encode_key(&[site.as_bytes(), b""]),
        (Some(site), Some(item)) => table.encode_key(&[site.as_bytes(), item.as_bytes(), b""]),
        (None, Some(item)) => return list_item_at_each_site(rows, table, item, request, decode),
    };
    list_rows(rows, &prefix, request, decode)
}

/// Seeks to `item` in each site, instead of scanning every site's other items.
fn list_item_at_each_site<T>(
    rows: &dyn Rows,
    table: Table,
    item: &str,
    request: PageRequest<'_>,
    decode: impl Fn(&[u8], &[u8]) -> Result<Option<T>, DecodeError>,
) -> Result<Page<T>, QueryError> {
    let start = decode_cursor(table as u8, request)?;
    let mut page = PageBuilder::new(request);
    let mut site_start = start.clone();
    while page.page.next.is_none() {
        let Some(site) = seek_site(rows, table, &mut site_start)? else {
            break;
        };
        let prefix = table.encode_key(&[site.as_bytes(), item.as_bytes(), b""]);
        page.scan_prefix(rows, &prefix, &start, &decode)?;
    }
    Ok(page.page)
}

fn matches_filter(filter: &Option<Cow<'_, str>>, name: Option<&[u8]>) -> bool {
    filter
        .as_ref()
        .is_none_or(|filter| name == Some(filter.as_bytes()))
}

fn decode_text(bytes: &[u8]) -> Result<String, DecodeError> {
    String::from_utf8(bytes.to_vec()).map_err(|_| DecodeError::Invalid("ledger text"))
}

fn decode_value_item(key: &[u8], value: &[u8]) -> Result<ValueItem, DecodeError> {
    let [key] = decode_key(key)?;
    let value = crate::json::format_value(value);
    Ok(ValueItem { key, value })
}
