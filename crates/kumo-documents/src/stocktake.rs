//! A site's stocktake: the sheet to fill in, and the counts and variances of the filled one.

mod lot_columns;
mod spellings;
mod stamp;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use kumo_ledger::query::{self, InstanceItem, StockItem};
use kumo_ledger::rows::{StockRow, Table};
use kumo_ledger::{MAX_RECORDING_DELAY_SECONDS, has_earlier_rules};
use kumo_view::Rows;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use self::spellings::{LotKey, StoredSpellings};
use self::stamp::Stamp;
use crate::lists::collect_items;
use crate::names::{NameResolver, normalize_name, reject_unknown_items};
use crate::spreadsheet::{FileOptions, Row, Schema, parse_quantity, read_rows};

/// The columns of a sheet as a CSV file.
pub const SHEET_COLUMNS: &[&str] = &[
    "site",
    "item",
    "name",
    "unit",
    "lot",
    "expires_on",
    "ledger",
    "counted",
    "stamp",
];
const SCHEMA: Schema = Schema {
    required: &["item"],
    optional: &[
        "counted",
        "site",
        "lot",
        "note",
        "counted_at",
        "stamp",
        "name",
        "unit",
        "expires_on",
        "ledger",
    ],
};
const MAX_DELAY_SECONDS: i64 = MAX_RECORDING_DELAY_SECONDS as i64;

/// One lot on a stocktake sheet.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct SheetLine {
    /// The site.
    pub site: String,
    /// The item.
    pub item: String,
    /// Its name in the catalogue.
    pub name: Option<String>,
    /// Its unit in the catalogue.
    pub unit: Option<String>,
    /// Its barcode in the catalogue.
    pub barcode: Option<String>,
    /// The lot, which may be empty.
    pub lot: String,
    /// The last day on which it may be used.
    pub expires_on: Option<String>,
    /// The quantity in the ledger.
    pub ledger: u64,
    /// Identifies the row's state, so that a count keeps the movements that are recorded after the sheet was made.
    pub stamp: String,
}

/// One counted lot.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct VarianceLine {
    /// The item.
    pub item: String,
    /// Its name in the catalogue.
    pub name: Option<String>,
    /// The lot, which may be empty.
    pub lot: String,
    /// The quantity in the ledger when the sheet was made.
    pub ledger: u64,
    /// The sum of the lot's rows in the file.
    pub counted: u64,
    /// `counted` minus `ledger`.
    pub variance: i64,
    /// Whether the lot has moved since the sheet was made.
    pub has_moved: bool,
}

/// The counts of a filled sheet.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct StocktakeDraft {
    /// The site.
    pub site: String,
    /// One `stock.count` per line, and then a `lot.set` for each new expiry date, for one NDJSON write.
    #[schema(value_type = Vec<Object>)]
    pub operations: Vec<Value>,
    /// The counted lots, by item and lot.
    pub lines: Vec<VarianceLine>,
    /// The number of the site's stock rows without a figure, which stay as they are.
    pub uncounted_row_count: usize,
    /// What the file has and the operations lack.
    pub warnings: Vec<String>,
}

/// The rows of a file with one item and lot.
struct CountedLot<'a> {
    first_row: &'a Row,
    other_rows: Vec<&'a Row>,
    counted: u64,
    stamp: Option<Stamp>,
}

impl<'a> CountedLot<'a> {
    fn iter_rows(&self) -> impl Iterator<Item = &'a Row> {
        [self.first_row]
            .into_iter()
            .chain(self.other_rows.iter().copied())
    }

    /// Fails if goods may have moved between the counts of two rows, whose sum was then never on the shelves.
    fn check_row_times(&self) -> Result<()> {
        let first_time = self.first_row.read_time("counted_at")?;
        for row in &self.other_rows {
            if let Some((first_time, time)) = first_time.zip(row.read_time("counted_at")?) {
                ensure!(
                    (time.as_second() - first_time.as_second()).abs() <= MAX_DELAY_SECONDS,
                    "counted_at is {first_time}, but {time} in row {} of the same lot, which may have moved in between; give both rows a time at which the shelves had their sum",
                    row.number
                );
            }
        }
        Ok(())
    }
}

fn read_stock_row(rows: &dyn Rows, names: [&str; 3]) -> Result<StockRow> {
    let value = rows.get(&Table::Stock.encode_key(&names.map(str::as_bytes)))?;
    Ok(value
        .as_deref()
        .map(StockRow::decode)
        .transpose()?
        .unwrap_or_default())
}

/// Lists the stock of `site` for a stocktake that starts at `now`.
pub fn build_sheet(rows: &dyn Rows, site: &str, now: Timestamp) -> Result<Vec<SheetLine>> {
    let site = normalize_name(site);
    let build_line = |mut row: StockItem| {
        row.load_instance(rows)?;
        let stored = match has_earlier_rules(rows) {
            true => None,
            false => Some(read_stock_row(rows, [&row.site, &row.item, &row.lot])?),
        };
        let stamp = Stamp {
            counts: stored.map(|row| [row.period as u64, row.counts.current]),
            quantity: row.quantity,
            instance: row.instance.unwrap_or(0),
            time_seconds: now.as_second(),
        };
        let StockItem {
            site,
            item,
            name,
            unit,
            barcode,
            lot,
            expires_on,
            quantity,
            ..
        } = row;
        Ok(SheetLine {
            stamp: stamp.format([&site, &item, &lot]),
            site,
            item,
            name,
            unit,
            barcode,
            lot,
            expires_on,
            ledger: quantity,
        })
    };
    let mut stock = collect_items(|request| query::list_stock(rows, Some(&site), None, request))?;
    query::StockPolicies::new(rows)?.add_all_fields(&mut stock)?;
    stock.into_iter().map(build_line).collect()
}

/// Drafts the counts in the CSV file or workbook `bytes`.
pub fn draft_stocktake(
    rows: &dyn Rows,
    bytes: &[u8],
    options: &FileOptions,
    now: Timestamp,
) -> Result<StocktakeDraft> {
    let sheet = read_rows(bytes, &SCHEMA, options)?;
    let counted_rows = Vec::from_iter(
        sheet
            .rows
            .iter()
            .filter(|row| !row.get_cell("counted").is_empty()),
    );
    ensure!(
        !counted_rows.is_empty(),
        "no row has a figure in the column \"counted\""
    );
    let site = find_site(&sheet.rows)?;
    let stock = collect_items(|request| query::list_stock(rows, Some(&site), None, request))?;
    let spellings = StoredSpellings::new(&stock);
    let lots = sum_counts(
        rows,
        &site,
        &counted_rows,
        &spellings,
        sheet.decimal_separator,
    )?;
    check_blank_rows(rows, &site, &sheet.rows, &spellings, &lots)?;
    let repeated_lots = list_repeated_lots(rows, &site, &sheet.rows, &spellings, &lots)?;
    let uncounted_row_count = stock
        .into_iter()
        .map(|row| (row.item, row.lot))
        .filter(|key| !lots.contains_key(key))
        .count();
    let mut draft = StocktakeDraft {
        site,
        uncounted_row_count,
        warnings: sheet.list_warnings(),
        ..StocktakeDraft::default()
    };
    let expiry_operations = lot_columns::read_columns(rows, &lots, options, &mut draft.warnings)?;
    let mut skipped_items = Vec::new();
    for ((item, lot), count) in lots {
        if repeated_lots.contains(&(item.clone(), lot.clone())) {
            skipped_items.push(item);
            continue;
        }
        let stock = query::get_stock(rows, &draft.site, &item, &lot)?;
        let time =
            find_count_time(&count, now).map(|time| time.filter(|_| !has_earlier_rules(rows)));
        (time.and_then(|time| draft.add_count(stock, &count, time, has_earlier_rules(rows))))
            .with_context(|| format!("row {}", count.first_row.number))?;
    }
    draft.operations.extend(expiry_operations);
    draft.warnings.extend(skipped_items.first().map(|item| {
        let subject = match skipped_items.len() {
            1 => "1 lot is skipped, because it has".to_owned(),
            count => format!("{count} lots are skipped, because they have"),
        };
        format!("{subject} been counted since the sheet was made; the first is of {item:?}; to change a figure, count its lot on a new sheet")
    }));
    Ok(draft)
}

fn find_site(rows: &[Row]) -> Result<String> {
    let mut sites = rows
        .iter()
        .map(|row| (row.number, normalize_name(row.get_cell("site"))))
        .filter(|(_, site)| !site.is_empty());
    let (_, site) = sites
        .next()
        .context("the file names no site; pass --site")?;
    if let Some((number, other_site)) = sites.find(|(_, other_site)| *other_site != site) {
        anyhow::bail!(
            "row {number}: site is {other_site:?}, but the stocktake is of {site:?}; use one file per site"
        );
    }
    Ok(site)
}

/// Fails if one of `lots` also has a row without a figure, whose shelf the count would write off.
fn check_blank_rows(
    rows: &dyn Rows,
    site: &str,
    sheet_rows: &[Row],
    spellings: &StoredSpellings,
    lots: &BTreeMap<LotKey, CountedLot<'_>>,
) -> Result<()> {
    let mut resolver = NameResolver::new(rows)?;
    for row in sheet_rows
        .iter()
        .filter(|row| row.get_cell("counted").is_empty())
    {
        if let Ok((Some(key), _)) = spellings.resolve_row(row, site, &mut resolver)
            && let Some(lot) = lots.get(&key)
        {
            anyhow::bail!(
                "row {}: counted is empty, but row {} has a figure for the same item and lot; count every shelf of the lot, or enter 0",
                row.number,
                lot.first_row.number
            );
        }
    }
    Ok(())
}

/// Returns those of `lots` that have been counted since the sheet was made. A count adds its variance to a row that has
/// moved, so a second save of one sheet would add that twice.
fn list_repeated_lots(
    rows: &dyn Rows,
    site: &str,
    sheet_rows: &[Row],
    spellings: &StoredSpellings,
    lots: &BTreeMap<LotKey, CountedLot<'_>>,
) -> Result<BTreeSet<LotKey>> {
    let (mut repeated_lots, mut resolver) = (BTreeSet::new(), NameResolver::new(rows)?);
    let sheet_stamp =
        (sheet_rows.iter()).find_map(|row| spellings.resolve_row(row, site, &mut resolver).ok()?.1);
    let Some(sheet_stamp) = sheet_stamp.filter(|_| !has_earlier_rules(rows)) else {
        return Ok(repeated_lots);
    };
    let (mut added_lots, mut has_new_count) = (Vec::new(), false);
    for (key, lot) in lots {
        let row = read_stock_row(rows, [site, &key.0, &key.1])?;
        match lot.stamp {
            Some(stamp) if stamp.precedes_count(&row) => _ = repeated_lots.insert(key.clone()),
            Some(_) => has_new_count = true,
            None => added_lots.push((key, row)),
        }
    }
    // An added row has no counters of its own, but was saved with the others.
    let is_saved = !repeated_lots.is_empty() && !has_new_count;
    added_lots
        .retain(|(_, row)| row.was_counted() && (is_saved || sheet_stamp.precedes_count_time(row)));
    repeated_lots.extend(added_lots.into_iter().map(|(key, _)| key.clone()));
    Ok(repeated_lots)
}

/// Adds up the rows of each item and lot, which may be on several shelves.
fn sum_counts<'a>(
    rows: &dyn Rows,
    site: &str,
    counted_rows: &[&'a Row],
    spellings: &StoredSpellings,
    decimal_separator: Option<char>,
) -> Result<BTreeMap<(String, String), CountedLot<'a>>> {
    let (mut resolver, mut unknown_rows, mut lots) =
        (NameResolver::new(rows)?, Vec::new(), BTreeMap::new());
    for &row in counted_rows {
        let mut add_row = || {
            let counted = parse_quantity(row.get_cell("counted"), decimal_separator)?;
            let (key, stamp) = spellings.resolve_row(row, site, &mut resolver)?;
            match key.map(|key| lots.entry(key)) {
                None => unknown_rows.push(row),
                Some(Entry::Vacant(entry)) => {
                    _ = entry.insert(CountedLot {
                        first_row: row,
                        other_rows: Vec::new(),
                        counted,
                        stamp,
                    })
                }
                Some(Entry::Occupied(entry)) => {
                    let lot = entry.into_mut();
                    lot.other_rows.push(row);
                    (lot.counted, lot.stamp) =
                        (lot.counted.saturating_add(counted), lot.stamp.or(stamp));
                }
            }
            anyhow::Ok(())
        };
        add_row().with_context(|| format!("row {}", row.number))?;
    }
    reject_unknown_items(&unknown_rows)?;
    Ok(lots)
}

/// Returns when `count` was on the shelf, or `None` for the present.
fn find_count_time(count: &CountedLot<'_>, now: Timestamp) -> Result<Option<Timestamp>> {
    let time = count.first_row.read_time("counted_at")?;
    let sheet_time = count
        .stamp
        .map(|stamp| Timestamp::from_second(stamp.time_seconds))
        .transpose()?;
    let is_long_after = |later: Timestamp, earlier: Option<Timestamp>| {
        earlier.filter(|earlier| later.as_second() - earlier.as_second() > MAX_DELAY_SECONDS)
    };
    let Some(time) = time else {
        return is_long_after(now, sheet_time).map_or(Ok(None), |sheet_time| {
            anyhow::bail!(
                "the sheet was made at {sheet_time}; give the time of the count with --counted-at"
            )
        });
    };
    ensure!(
        is_long_after(time, Some(now)).is_none(),
        "the time of the count, {time}, is in the future"
    );
    let start_time = sheet_time.unwrap_or(time);
    ensure!(
        is_long_after(start_time, Some(time)).is_none(),
        "the time of the count, {time}, is before the sheet was made at {start_time}"
    );
    Ok(Some(
        time.min(now).max(sheet_time.unwrap_or(Timestamp::MIN)),
    ))
}

impl StocktakeDraft {
    fn add_count(
        &mut self,
        stock: StockItem,
        count: &CountedLot<'_>,
        time: Option<Timestamp>,
        has_earlier_rules: bool,
    ) -> Result<()> {
        let StockItem {
            site,
            item,
            name,
            lot,
            ..
        } = stock;
        let (ledger, instance) = count
            .stamp
            .map_or((stock.quantity, stock.instance), |stamp| {
                (stamp.quantity, Some(stamp.instance))
            });
        let (counted, has_moved) = (count.counted, instance != stock.instance);
        ensure!(
            !(has_moved && has_earlier_rules),
            "the lot has moved or been counted since the sheet was made, which needs rules version 5; count it on a new sheet"
        );
        if has_moved || count.stamp.is_none() {
            count.check_row_times()?;
        }
        let mut operation = json!({"type": "stock.count", "site": site, "item": item, "lot": lot, "counted": counted, "observed_quantity": ledger});
        // Only an instance that was read before the count shows which movements it includes.
        let optional_fields = [
            (
                "instance",
                json!(instance.filter(|_| count.stamp.is_some() || time.is_none())),
            ),
            ("occurred_at", json!(time.map(|time| format!("{time:.0}")))),
            (
                "note",
                json!(Some(count.first_row.get_cell("note")).filter(|note| !note.is_empty())),
            ),
        ];
        for (field, value) in optional_fields
            .into_iter()
            .filter(|(_, value)| !value.is_null())
        {
            operation[field] = value;
        }
        kumo_ledger::parse_operation(operation.to_string().as_bytes())?;
        self.operations.push(operation);
        self.lines.push(VarianceLine {
            item,
            name,
            lot,
            ledger,
            counted,
            variance: counted as i64 - ledger as i64,
            has_moved,
        });
        Ok(())
    }
}
