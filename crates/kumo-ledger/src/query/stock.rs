//! Lists of stock and of losses.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use kumo_view::{Rows, ViewError, ViewReader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::policies::{CatalogueItem, format_date, get_item, get_lot};
use super::recount_reasons::{RecountReason, list_reasons};
use super::{
    InstanceItem, LossItem, NameFilter, Page, PageBuilder, PageRequest, QueryError, convert_page,
    decode_cursor, extend_page, frozen, has_earlier_rules, is_default, list_rows, scan_prefix,
};
use crate::rows::{LotRow, RecountCauses, StockRow, Table, decode_key, decode_record};

/// The stock of one lot at one site. The fields after `reserved` are omitted if they are false, 0 or empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StockItem {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity on hand, `reserved` included. It is 0 only with `needs_recount` or `emptied=true`.
    pub quantity: u64,
    /// The sum of the open reservations, at most `quantity`.
    pub reserved: u64,
    /// Whether `quantity` is in doubt until the lot is counted again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub needs_recount: bool,
    /// Why it is in doubt.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recount_reasons: Vec<RecountReason>,
    /// The id of the last entry that added one of those reasons.
    #[serde(default, skip_serializing_if = "is_default")]
    pub flagged_by: Option<String>,
    /// The goods that have left although the ledger lacked them. New stock first repays this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub shortfall: u64,
    /// The time of the last count by its writer's clock, in RFC 3339.
    #[serde(default, skip_serializing_if = "is_default")]
    pub counted_at: Option<String>,
    /// With `instances=true`, the least and the greatest unrecorded change that the last count may include.
    #[serde(default, skip_serializing_if = "is_default")]
    pub included_changes: Option<[i64; 2]>,
    /// With `instances=true`, the last count's unexplained variance. An undated movement that equals it flags the row.
    #[serde(default, skip_serializing_if = "is_default")]
    pub count_variance: i64,
    /// The receipts from or to this row whose dispatch has not arrived. Their goods count at both sites meanwhile.
    #[serde(default, skip_serializing_if = "is_default")]
    pub early_receipt_count: u64,
    /// Whether the lot has a hold.
    #[serde(default, skip_serializing_if = "is_default")]
    pub held: bool,
    /// The last day on which the lot may be used, as `YYYY-MM-DD`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub expires_on: Option<String>,
    /// The item's name in the catalogue.
    #[serde(default, skip_serializing_if = "is_default")]
    pub name: Option<String>,
    /// The item's unit in the catalogue.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unit: Option<String>,
    /// The item's barcode in the catalogue.
    #[serde(default, skip_serializing_if = "is_default")]
    pub barcode: Option<String>,
    /// Whether the item is in escrow.
    #[serde(default, skip_serializing_if = "is_default")]
    pub protected: bool,
    /// With `instances=true`, the value by which a count detects movements since this read.
    #[serde(default, skip_serializing_if = "is_default")]
    pub instance: Option<u64>,
}

impl From<frozen::StockItem> for StockItem {
    fn from(row: frozen::StockItem) -> Self {
        let frozen::StockItem {
            site,
            item,
            lot,
            quantity,
            reserved,
            needs_recount,
            instance,
        } = row;
        Self {
            site,
            item,
            lot,
            quantity,
            reserved,
            needs_recount,
            instance,
            ..Self::default()
        }
    }
}

impl StockItem {
    fn new([site, item, lot]: [String; 3], row: &StockRow) -> Self {
        let causes: RecountCauses = row.recount_causes();
        let counted_at = row
            .counted_at()
            .and_then(|seconds| jiff::Timestamp::from_second(seconds as i64).ok());
        Self {
            site,
            item,
            lot,
            quantity: row.quantity(),
            reserved: row.reserved.min(row.quantity()),
            needs_recount: !causes.is_empty(),
            recount_reasons: list_reasons(causes),
            flagged_by: row.flagged_by().map(|id| id.to_string()),
            shortfall: row.shortfall(),
            counted_at: counted_at.map(|time| time.to_string()),
            early_receipt_count: row.early_receipt_count,
            ..Self::default()
        }
    }

    fn names(&self) -> [&[u8]; 3] {
        [&self.site, &self.item, &self.lot].map(String::as_bytes)
    }
}

impl InstanceItem for StockItem {
    fn load_instance(&mut self, rows: &dyn Rows) -> Result<(), ViewError> {
        self.instance = if has_earlier_rules(rows) {
            let Self {
                site, item, lot, ..
            } = self.clone();
            let mut row = frozen::StockItem {
                site,
                item,
                lot,
                quantity: 0,
                reserved: 0,
                needs_recount: false,
                instance: None,
            };
            frozen::InstanceItem::load_instance(&mut row, rows)?;
            row.instance
        } else {
            let row = read_stock_row(rows, &Table::Stock.encode_key(&self.names()))?;
            self.included_changes = row
                .as_ref()
                .and_then(|row| row.last_count.get_included_changes());
            self.count_variance = row.map_or(0, |row| row.last_count.variance());
            row.map(|row| row.compute_instance())
        };
        Ok(())
    }
}

pub(super) fn read_stock_row(rows: &dyn Rows, key: &[u8]) -> Result<Option<StockRow>, ViewError> {
    Ok(rows
        .get(key)?
        .as_deref()
        .map(StockRow::decode)
        .transpose()?)
}

/// Lists stock by site, item and lot.
pub fn list_stock(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<StockItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::list_stock(rows, site, item, request).map(convert_page);
    }
    select_stock(rows, [site, item], request, |_, row| Ok(row.is_listed()))
}

/// Returns one row with its `name` and `instance`, also if it is empty.
pub fn get_stock(
    rows: &dyn Rows,
    site: &str,
    item: &str,
    lot: &str,
) -> Result<StockItem, QueryError> {
    let mut stock = StockItem::new([site, item, lot].map(str::to_owned), &StockRow::new(0));
    if has_earlier_rules(rows) {
        let request = PageRequest {
            after: None,
            limit: usize::MAX,
        };
        let lots = list_stock(rows, Some(site), Some(item), request)?.items;
        stock = lots.into_iter().find(|row| row.lot == lot).unwrap_or(stock);
    } else {
        if let Some(row) = read_stock_row(rows, &Table::Stock.encode_key(&stock.names()))? {
            stock = StockItem::new([stock.site, stock.item, stock.lot], &row);
        }
        stock.name = get_item(rows, item)?.and_then(|entry| entry.name);
    }
    stock.load_instance(rows)?;
    Ok(stock)
}

/// Returns the sites that have a stock row, even an empty one.
pub fn list_stored_sites(rows: &dyn Rows) -> Result<BTreeSet<String>, QueryError> {
    let request = PageRequest {
        after: None,
        limit: usize::MAX,
    };
    let mut sites = BTreeSet::from_iter(
        super::list_sites(rows, request)?
            .items
            .into_iter()
            .map(|item| item.site),
    );
    let mut start = vec![Table::Stock as u8];
    while !has_earlier_rules(rows)
        && let Some(site) = seek_site(rows, &mut start, |_| true)?
    {
        sites.insert(site);
    }
    Ok(sites)
}

/// Lists the stock of a site and an item, if `filters` has them, whose lot expires on `last_date` or earlier.
pub fn list_expiring_stock(
    rows: &dyn Rows,
    filters: [Option<&str>; 2],
    last_date: jiff::civil::Date,
    request: PageRequest<'_>,
) -> Result<Page<StockItem>, QueryError> {
    if has_earlier_rules(rows) {
        return Ok(PageBuilder::new(request).page);
    }
    let (mut lot_keys, last_date) = (BTreeSet::new(), last_date.to_string());
    scan_prefix(rows, &[Table::Lot as u8], &[], |key, value| {
        let date = decode_record::<LotRow>(value)?
            .expires_on
            .and_then(format_date);
        lot_keys.extend(
            date.filter(|date| *date <= last_date)
                .map(|_| key[1..].to_vec()),
        );
        Ok(ControlFlow::Continue(()))
    })?;
    if lot_keys.is_empty() {
        return Ok(PageBuilder::new(request).page);
    }
    select_stock(rows, filters, request, |key, row| {
        let item_and_lot = key.splitn(2, |&byte| byte == 0).last().unwrap_or_default();
        Ok(row.is_listed() && lot_keys.contains(item_and_lot))
    })
}

/// Lists the stock rows that have `needs_recount`. It scans the other rows that the filters match.
pub fn list_recounts(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<StockItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::list_recounts(rows, site, item, request).map(convert_page);
    }
    select_stock(
        rows,
        [site, item],
        request,
        |_, row| Ok(row.needs_recount()),
    )
}

/// Like [`list_stock`], and also lists the empty rows that an unconfirmed entry has moved or counted.
pub fn list_stock_with_emptied(
    reader: &ViewReader,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<StockItem>, QueryError> {
    if has_earlier_rules(reader) {
        let mut stock = frozen::DebitedStock::default();
        super::opened::visit_unconfirmed_operations(reader, |bytes, _| stock.add_operation(bytes))?;
        return stock
            .list_stock(reader, site, item, request)
            .map(convert_page);
    }
    let confirmed_rows = reader.to_confirmed();
    select_stock(reader, [site, item], request, |key, row| {
        is_listed_or_emptied(&confirmed_rows, key, row)
    })
}

pub(super) fn is_listed_or_emptied(
    confirmed_rows: &ViewReader,
    key: &[u8],
    row: &StockRow,
) -> Result<bool, ViewError> {
    let get_state = |row: StockRow| (row.balance, row.period, row.reports);
    Ok(row.is_listed()
        || get_state(*row)
            != get_state(read_stock_row(confirmed_rows, key)?.unwrap_or(StockRow::new(row.period))))
}

pub(super) fn select_stock(
    rows: &dyn Rows,
    filters: [Option<&str>; 2],
    request: PageRequest<'_>,
    is_selected: impl Fn(&[u8], &StockRow) -> Result<bool, ViewError>,
) -> Result<Page<StockItem>, QueryError> {
    list_accounts(rows, Table::Stock, filters, request, |key, value| {
        let row = StockRow::decode(value)?;
        Ok(match is_selected(key, &row)? {
            true => Some(StockItem::new(decode_key(key)?, &row)),
            false => None,
        })
    })
}

/// Reads the fields of stock rows that come from their lots and from the catalogue. The lists leave those empty, so that a
/// scan pays for them only in the rows that it returns.
pub struct StockPolicies<'a> {
    rows: &'a dyn Rows,
    has_lots: bool,
    held_lots: super::HeldLots,
    has_items: bool,
    items: RefCell<BTreeMap<String, Option<CatalogueItem>>>,
}

impl<'a> StockPolicies<'a> {
    const MAX_CACHED_ITEM_COUNT: usize = 1 << 15;

    /// Reads from the `rows` that the stock is listed from.
    pub fn new(rows: &'a dyn Rows) -> Result<Self, ViewError> {
        let has_rows = |table: Table| {
            let mut has_row = false;
            scan_prefix(rows, &[table as u8], &[], |_, _| {
                has_row = true;
                Ok(ControlFlow::Break(()))
            })
            .map(|()| has_row && !has_earlier_rules(rows))
        };
        Ok(Self {
            rows,
            has_lots: has_rows(Table::Lot)?,
            held_lots: super::HeldLots::load(rows, |_| true)?,
            has_items: has_rows(Table::Item)?,
            items: RefCell::default(),
        })
    }

    /// Sets `name`, `unit`, `barcode` and `protected`.
    pub fn add_item_fields(&self, stock: &mut [StockItem]) -> Result<(), ViewError> {
        let mut items = self.items.borrow_mut();
        for row in stock.iter_mut().filter(|_| self.has_items) {
            let entry = match items.get(&row.item) {
                Some(entry) => entry.clone(),
                None if items.len() == Self::MAX_CACHED_ITEM_COUNT => {
                    get_item(self.rows, &row.item)?
                }
                None => items
                    .entry(row.item.clone())
                    .or_insert(get_item(self.rows, &row.item)?)
                    .clone(),
            };
            if let Some(entry) = entry {
                (row.name, row.unit, row.barcode, row.protected) =
                    (entry.name, entry.unit, entry.barcode, entry.protected);
            }
        }
        Ok(())
    }

    /// Also sets `held` and `expires_on`.
    pub fn add_all_fields(&self, stock: &mut [StockItem]) -> Result<(), ViewError> {
        for row in stock.iter_mut().filter(|_| self.has_lots) {
            if let Some(lot) = get_lot(self.rows, &row.item, &row.lot)? {
                (row.held, row.expires_on) = (lot.held, lot.expires_on);
            }
            let (item, lot) = (row.item.as_bytes(), row.lot.as_bytes());
            row.held |= (self.held_lots.find_other_spelling(self.rows, item, lot)?).is_some();
        }
        self.add_item_fields(stock)
    }
}

/// Lists losses in transit by destination site, item and lot.
pub fn list_losses(
    rows: &dyn Rows,
    site: Option<&str>,
    item: Option<&str>,
    request: PageRequest<'_>,
) -> Result<Page<LossItem>, QueryError> {
    if has_earlier_rules(rows) {
        return frozen::list_losses(rows, site, item, request);
    }
    list_accounts(rows, Table::Loss, [site, item], request, |key, value| {
        let ([site, item, lot], balance) = (decode_key(key)?, decode_record::<i64>(value)?);
        Ok((balance > 0).then_some(LossItem {
            site,
            item,
            lot,
            quantity: balance as u64,
        }))
    })
}

/// Lists a table whose keys are a site, an item and a lot. For an item alone, it seeks in each site.
fn list_accounts<T>(
    rows: &dyn Rows,
    table: Table,
    filters: [Option<&str>; 2],
    request: PageRequest<'_>,
    decode: impl Fn(&[u8], &[u8]) -> Result<Option<T>, ViewError>,
) -> Result<Page<T>, QueryError> {
    let prefix = match filters.map(|filter| NameFilter::new(filter).0) {
        [None, None] => vec![table as u8],
        [Some(site), None] => table.encode_key(&[site.as_bytes(), b""]),
        [Some(site), Some(item)] => table.encode_key(&[site.as_bytes(), item.as_bytes(), b""]),
        [None, Some(item)] => {
            let (mut page, start) = (
                PageBuilder::new(request),
                decode_cursor(table as u8, request)?,
            );
            let mut site_start = start.clone();
            while page.page.next.is_none()
                && let Some(site) = seek_site(rows, &mut site_start, |_| true)?
            {
                let prefix = table.encode_key(&[site.as_bytes(), item.as_bytes(), b""]);
                extend_page(&mut page, rows, &prefix, &start, &decode)?;
            }
            return Ok(page.page);
        }
    };
    list_rows(rows, &prefix, request, decode)
}

/// Returns the site of the first row from the key `start` on whose value `is_selected`, and moves `start` past that
/// site's rows.
pub(super) fn seek_site(
    rows: &dyn Rows,
    start: &mut Vec<u8>,
    is_selected: impl Fn(&[u8]) -> bool,
) -> Result<Option<String>, ViewError> {
    let (mut found, first_key) = (None, start.clone());
    scan_prefix(rows, &first_key[..1], &first_key, |key, value| {
        if !is_selected(value) {
            return Ok(ControlFlow::Continue(()));
        }
        let [site, _, _] = decode_key(key)?;
        // The table, the site and its separator. No key of names contains the byte 0xff.
        *start = [&key[..site.len() + 2], &[0xff]].concat();
        found = Some(site);
        Ok(ControlFlow::Break(()))
    })?;
    Ok(found)
}
