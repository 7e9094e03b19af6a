//! Reads opening stock with its expiry dates.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use jiff::civil::Date;
use kumo_ledger::audit::UnmarkedEntry;
use kumo_ledger::{has_earlier_rules, query};
use kumo_view::Rows;
use serde_json::{Value, json};

use super::ImportDraft;
use super::lots::{Receipt, Receipts, group_rows, join_operations, select_new_lots};
use crate::names::{NameResolver, normalize_name, reject_unknown_items};
use crate::spreadsheet::{FileOptions, Row, Schema, Sheet, parse_dates, parse_quantity, read_rows};

/// The columns of opening stock.
pub const STOCK_SCHEMA: Schema = Schema {
    required: &["site", "item", "quantity"],
    optional: &["lot", "note", "expires_on", "name", "counted_at"],
};
/// The same if the caller gives a site.
const SITE_STOCK_SCHEMA: Schema = Schema {
    required: &["item", "quantity"],
    optional: &["site", "lot", "note", "expires_on", "name", "counted_at"],
};

/// What an import of stock may write.
#[derive(Clone, Copy)]
pub struct StockPolicy {
    /// Whether every row adds to the present stock, even if it was imported before.
    pub is_repeat_allowed: bool,
}

/// A parsed file of opening stock.
pub struct StockFile {
    sheet: Sheet,
    /// One for each row, whose quantity may be 0.
    receipts: Receipts,
    expiry_dates: Vec<Option<Date>>,
}

impl StockFile {
    /// Parses the CSV file or workbook in `bytes`.
    pub fn parse(bytes: &[u8], options: &FileOptions) -> Result<Self> {
        let schema = options
            .site
            .as_ref()
            .map_or(&STOCK_SCHEMA, |_| &SITE_STOCK_SCHEMA);
        let sheet = read_rows(bytes, schema, options)?;
        let mut receipts = Vec::new();
        for row in &sheet.rows {
            let receipt = read_receipt(row, sheet.decimal_separator)
                .with_context(|| format!("row {}", row.number))?;
            receipts.push((row.number, receipt));
        }
        ensure!(
            !receipts.iter().all(is_empty_receipt),
            "every quantity is 0"
        );
        let expiry_dates = parse_dates(&sheet.rows, "expires_on", options.date_order)?;
        Ok(Self {
            sheet,
            receipts,
            expiry_dates,
        })
    }

    /// Returns the site of every row, if they have the same one.
    pub fn find_only_site(&self) -> Option<&str> {
        let sites = BTreeSet::from_iter(
            self.receipts
                .iter()
                .map(|(_, receipt)| receipt.site.as_str()),
        );
        sites.first().copied().filter(|_| sites.len() == 1)
    }

    /// Returns one operation per row and expiry date, without the checks that need a view.
    pub fn build_unchecked_draft(self) -> Result<ImportDraft> {
        group_rows(&self.receipts)?;
        let mut draft = ImportDraft {
            warnings: self.sheet.list_warnings(),
            ..ImportDraft::default()
        };
        let expiry_operations = self.iter_expiry_operations(&mut draft.warnings)?;
        for (number, operation) in self
            .receipts
            .iter()
            .filter(|receipt| !is_empty_receipt(receipt))
            .map(|(number, receipt)| (*number, receipt.to_operation()))
            .chain(expiry_operations)
        {
            draft.add_operation(number, operation);
        }
        Ok(draft)
    }

    /// Returns the operations for the lots that `rows` lacks: one per lot, so that a conflict rejects no other lot.
    /// `unmarked_entries` is the result of an [`UnmarkedSearch`](kumo_ledger::audit::UnmarkedSearch).
    pub fn build_draft(
        mut self,
        rows: &dyn Rows,
        unmarked_entries: &[UnmarkedEntry],
        policy: StockPolicy,
    ) -> Result<ImportDraft> {
        self.resolve_items(rows, policy)?;
        let mut draft = ImportDraft {
            warnings: self.sheet.list_warnings(),
            ..ImportDraft::default()
        };
        self.add_expiry_dates(rows, policy, &mut draft)?;
        drop(self.sheet.rows);
        let (empty_receipts, receipts): (Receipts, Receipts) =
            self.receipts.into_iter().partition(is_empty_receipt);
        let mut lots = group_rows(&receipts)?;
        (draft.row_count, draft.skipped_row_count) = (receipts.len(), receipts.len());
        drop(receipts);
        if !policy.is_repeat_allowed {
            lots = select_new_lots(
                rows,
                lots,
                &empty_receipts,
                unmarked_entries,
                self.sheet.has_lot_alias,
            )?;
        }
        for lot in lots {
            draft.skipped_row_count -= lot.row_numbers.len();
            let mut operations = lot.list_operations();
            if !policy.is_repeat_allowed {
                lot.add_markers(&mut operations, !has_earlier_rules(rows));
            }
            draft.add_operation(lot.row_numbers[0], join_operations(operations));
        }
        Ok(draft)
    }

    fn resolve_items(&mut self, rows: &dyn Rows, policy: StockPolicy) -> Result<()> {
        let (mut resolver, mut unknown_rows) = (NameResolver::new(rows)?, Vec::new());
        for (row, (number, receipt)) in self.sheet.rows.iter().zip(&mut self.receipts) {
            match resolver
                .resolve_item(row, &receipt.site)
                .with_context(|| format!("row {number}"))?
            {
                // The row may have been imported under this spelling before the catalogue existed.
                _ if query::get_value(rows, &receipt.compute_marker())?.is_some()
                    && !policy.is_repeat_allowed => {}
                Some(item) => receipt.item = item,
                None => unknown_rows.extend((receipt.quantity != 0).then_some(row)),
            }
        }
        reject_unknown_items(&unknown_rows)
    }

    /// Returns one `lot.set` for each lot with a date.
    fn iter_expiry_operations<'a>(
        &'a self,
        warnings: &mut Vec<String>,
    ) -> Result<impl Iterator<Item = (u64, Value)> + use<'a>> {
        let (mut dates, mut lotless_row_numbers) = (BTreeMap::new(), Vec::new());
        for ((number, receipt), date) in self.receipts.iter().zip(&self.expiry_dates) {
            let Some(date) = date else { continue };
            let (item, lot) = (&receipt.item, &receipt.lot);
            if lot.is_empty() {
                lotless_row_numbers.push(number);
                continue;
            }
            let (first_number, first_date) = *dates.entry((item, lot)).or_insert((*number, date));
            ensure!(
                first_date == date,
                "row {number}: lot {lot:?} of {item:?} expires on {date}, but on {first_date} in row {first_number}"
            );
        }
        warnings.extend(lotless_row_numbers.first().map(|number| format!(
            "an expiry date needs a lot, so it is ignored in row {number} (rows without a lot: {})", lotless_row_numbers.len()
        )));
        let build_operation = |((item, lot), (number, date)): (_, (_, &Date))| {
            (
                number,
                json!({"type": "lot.set", "item": item, "lot": lot, "expires_on": date.to_string()}),
            )
        };
        Ok(dates.into_iter().map(build_operation))
    }

    fn add_expiry_dates(
        &self,
        rows: &dyn Rows,
        policy: StockPolicy,
        draft: &mut ImportDraft,
    ) -> Result<()> {
        let mut omitted_count = 0;
        for (number, operation) in self.iter_expiry_operations(&mut draft.warnings)? {
            let [item, lot, date] = ["item", "lot", "expires_on"]
                .map(|field| operation[field].as_str().unwrap_or_default());
            let stored_date = query::get_lot(rows, item, lot)?.and_then(|lot| lot.expires_on);
            if let Some(stored_date) = &stored_date {
                ensure!(
                    stored_date == date,
                    "row {number}: lot {lot:?} of {item:?} expires on {date}, but on {stored_date} in the database; correct the row, or the database with `lot.set`"
                );
            }
            if has_earlier_rules(rows) {
                omitted_count += usize::from(stored_date.is_none());
            } else if stored_date.is_none() || policy.is_repeat_allowed {
                // The retry of a delivery must have the same body.
                draft.add_operation(number, operation);
            }
        }
        draft.warnings.extend((omitted_count > 0).then(|| format!(
            "{omitted_count} expiry dates are not saved, since that needs rules version 5; import the same file after the raise, as opening stock"
        )));
        Ok(())
    }
}

fn is_empty_receipt((_, receipt): &(u64, Receipt)) -> bool {
    receipt.quantity == 0
}

/// Returns the `stock.receive` of `row`, which is a valid operation unless its quantity is 0.
pub fn convert_stock(row: &Row, decimal_separator: Option<char>) -> Result<Value> {
    Ok(read_receipt(row, decimal_separator)?.to_operation())
}

fn read_receipt(row: &Row, decimal_separator: Option<char>) -> Result<Receipt> {
    let receipt = Receipt {
        quantity: parse_quantity(row.get_cell("quantity"), decimal_separator)?,
        site: row.read_name("site")?,
        item: row.read_name("item")?,
        lot: normalize_name(row.get_cell("lot")),
        note: row.get_cell("note").to_owned(),
        occurred_at: row.read_time("counted_at")?,
    };
    if receipt.quantity > 0 {
        kumo_ledger::parse_operation(receipt.to_operation().to_string().as_bytes())?;
    }
    Ok(receipt)
}
