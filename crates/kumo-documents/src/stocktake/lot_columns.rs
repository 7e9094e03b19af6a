//! The columns `expires_on` and `unit` of a filled sheet.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use kumo_ledger::{has_earlier_rules, query};
use kumo_view::Rows;
use serde_json::{Value, json};

use super::CountedLot;
use super::spellings::LotKey;
use crate::names::normalize_name;
use crate::spreadsheet::{DateOrder, FileOptions, parse_dates};

/// Returns a `lot.set` for each of `lots` that has an expiry date only in the file, and warns of the cells that are not saved.
pub fn read_columns(
    rows: &dyn Rows,
    lots: &BTreeMap<LotKey, CountedLot<'_>>,
    options: &FileOptions,
    warnings: &mut Vec<String>,
) -> Result<Vec<Value>> {
    let (mut dated_rows, mut keys) = (Vec::new(), Vec::new());
    let (mut ignored_dates, mut other_units) = (Vec::new(), Vec::new());
    for (key @ (item, lot), count) in lots {
        let stored_date = query::get_lot(rows, item, lot)?.and_then(|lot| lot.expires_on);
        let stored_unit = query::get_item(rows, item)?.and_then(|item| item.unit);
        for row in count.iter_rows() {
            let unit = normalize_name(row.get_cell("unit")).to_lowercase();
            if !unit.is_empty()
                && stored_unit
                    .as_ref()
                    .is_none_or(|stored| stored.to_lowercase() != unit)
            {
                other_units.push(row.number);
            }
            if stored_date.is_none() && !lot.is_empty() && !has_earlier_rules(rows) {
                dated_rows.push(row.clone());
                keys.push(key);
                continue;
            }
            // A spreadsheet may have saved the sheet's own date in any order.
            let is_stored = |order| {
                parse_dates(std::slice::from_ref(row), "expires_on", Some(order)).is_ok_and(
                    |dates| dates[0].is_none_or(|date| Some(date.to_string()) == stored_date),
                )
            };
            if ![DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd]
                .into_iter()
                .any(is_stored)
            {
                ignored_dates.push(row.number);
            }
        }
    }
    for (numbers, text) in [
        (
            ignored_dates,
            "expires_on is ignored, because the lot has another date or cannot get one,",
        ),
        (
            other_units,
            "unit is not that of the catalogue, and the figure is not converted,",
        ),
    ] {
        warnings.extend(
            numbers
                .iter()
                .min()
                .map(|number| format!("{text} in row {number} (such rows: {})", numbers.len())),
        );
    }
    let mut dates = BTreeMap::new();
    let parsed_dates = parse_dates(&dated_rows, "expires_on", options.date_order)?;
    for ((row, key), date) in dated_rows.iter().zip(keys).zip(parsed_dates) {
        let Some(date) = date else { continue };
        let (first_number, first_date) = *dates.entry(key).or_insert((row.number, date));
        ensure!(
            first_date == date,
            "row {}: lot {:?} of {:?} expires on {date}, but on {first_date} in row {first_number}",
            row.number,
            key.1,
            key.0
        );
    }
    let build_operation = |((item, lot), (_, date)): (&LotKey, (u64, jiff::civil::Date))| json!({"type": "lot.set", "item": item, "lot": lot, "expires_on": date.to_string()});
    Ok(dates.into_iter().map(build_operation).collect())
}
