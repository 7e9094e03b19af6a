//! Saves opening stock so that each site, item and lot counts once, whatever file and node it comes from.
//!
//! The entry that receives a lot also creates a marker: a key-value row with the quantity, on the condition
//! that there is none. So of two nodes that import a lot while they are apart, only the first applies.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use kumo_ledger::audit::UnmarkedEntry;
use kumo_ledger::names::{clean_name, compute_import_marker};
use kumo_ledger::{MAX_LIST_LENGTH, MAX_QUANTITY, MAX_TEXT_BYTES, query};
use kumo_view::Rows;
use serde_json::{Value, json};

use crate::lists::collect_items;
use crate::spreadsheet::has_newer_escape;

/// The number and the receipt of each row.
pub type Receipts = Vec<(u64, Receipt)>;

/// A `stock.receive`, in a fraction of the memory of its [`Value`]. An empty text is omitted.
#[derive(Clone)]
pub struct Receipt {
    pub site: String,
    pub item: String,
    pub lot: String,
    pub note: String,
    pub quantity: u64,
    pub occurred_at: Option<jiff::Timestamp>,
}

impl Receipt {
    pub fn to_operation(&self) -> Value {
        let mut operation = json!({"type": "stock.receive", "site": self.site, "item": self.item, "quantity": self.quantity});
        for (field, text) in [("lot", &self.lot), ("note", &self.note)] {
            if !text.is_empty() {
                operation[field] = text.as_str().into();
            }
        }
        if let Some(time) = self.occurred_at {
            operation["occurred_at"] = format!("{time:.0}").into();
        }
        operation
    }

    pub fn compute_marker(&self) -> String {
        compute_import_marker([&self.site, &self.item, &self.lot])
    }
}

/// The rows of a file with one site, item and lot.
pub struct Lot {
    marker: String,
    /// The markers of the spellings under which an earlier release imports this lot. That of an export is last.
    escaped_markers: Vec<String>,
    pub row_numbers: Vec<u64>,
    quantity: u64,
    /// One for each distinct note.
    receipts: Vec<Receipt>,
}

impl Lot {
    fn iter_markers(&self) -> impl Iterator<Item = &String> {
        [&self.marker].into_iter().chain(&self.escaped_markers)
    }

    /// Returns the quantity with which the lot was imported.
    fn read_imported_quantity(&self, rows: &dyn Rows) -> Result<Option<Value>> {
        for marker in self.iter_markers() {
            if let Some(row) = query::get_value(rows, marker)? {
                return Ok(Some(json!(row.value)));
            }
        }
        Ok(None)
    }

    pub fn list_operations(&self) -> Vec<Value> {
        self.receipts.iter().map(Receipt::to_operation).collect()
    }

    /// Makes the lot's `operations` apply only if it is not imported yet.
    pub fn add_markers(&self, operations: &mut Vec<Value>, uses_counts: bool) {
        if uses_counts {
            convert_to_counts(operations);
        }
        // A correction compares the last marker, which is therefore the lot's own.
        let markers = self
            .escaped_markers
            .last()
            .into_iter()
            .chain([&self.marker]);
        let transactions = markers.map(|marker| {
            let condition = json!({"key": marker, "absent": true});
            let mutation = json!({"key": marker, "put": self.quantity});
            json!({"type": "kv.transact", "conditions": [condition], "mutations": [mutation]})
        });
        operations.splice(..0, transactions);
    }
}

/// Returns the only one of `operations`, or else their batch.
pub fn join_operations(operations: Vec<Value>) -> Value {
    match <[Value; 1]>::try_from(operations) {
        Ok([operation]) => operation,
        Err(operations) => {
            Value::from_iter([("type", json!("batch")), ("operations", operations.into())])
        }
    }
}

/// Replaces the receipts of an empty lot by counts of their running total, which no correction adds twice.
fn convert_to_counts(receipts: &mut [Value]) {
    let mut total = 0;
    for operation in receipts {
        operation["observed_quantity"] = total.into();
        total += get_quantity(operation);
        (operation["type"], operation["counted"]) = ("stock.count".into(), total.into());
        if let Some(fields) = operation.as_object_mut() {
            fields.remove("quantity");
        }
    }
}

/// The marker's key for the `site`, `item` and `lot` of an operation or a stock row.
fn compute_marker(stock: &Value) -> String {
    compute_import_marker(
        ["site", "item", "lot"].map(|field| stock[field].as_str().unwrap_or_default()),
    )
}

/// Returns a marker for each combination of the names in `stock` that may have kept an apostrophe.
fn compute_escaped_markers(stock: &Receipt) -> Vec<String> {
    let names = [&stock.site, &stock.item, &stock.lot];
    let mut spellings = vec![names.map(String::clone)];
    for (index, name) in names.into_iter().enumerate() {
        if has_newer_escape(name) {
            for mut spelling in spellings.clone() {
                spelling[index] = format!("'{name}");
                spellings.push(spelling);
            }
        }
    }
    (spellings[1..].iter())
        .map(|[site, item, lot]| compute_import_marker([site, item, lot]))
        .collect()
}

pub fn group_rows(receipts: &Receipts) -> Result<Vec<Lot>> {
    let mut note_indexes = HashMap::<_, usize>::new();
    let (mut lots, mut indexes) = (Vec::new(), HashMap::new());
    for (number, receipt) in receipts {
        let index = *indexes
            .entry(receipt.compute_marker())
            .or_insert_with_key(|marker| {
                lots.push(Lot {
                    marker: marker.clone(),
                    escaped_markers: compute_escaped_markers(receipt),
                    row_numbers: Vec::new(),
                    quantity: 0,
                    receipts: Vec::with_capacity(1),
                });
                lots.len() - 1
            });
        let lot = &mut lots[index];
        lot.row_numbers.push(*number);
        lot.quantity += receipt.quantity;
        ensure!(
            lot.quantity <= MAX_QUANTITY,
            "row {number}: the lot's total is above {MAX_QUANTITY} (overflow)"
        );
        match note_indexes.entry((index, &receipt.note)) {
            Entry::Occupied(entry) => lot.receipts[*entry.get()].quantity += receipt.quantity,
            Entry::Vacant(entry) => {
                entry.insert(lot.receipts.len());
                lot.receipts.push(receipt.clone());
            }
        }
    }
    let mut used_markers: HashSet<_> = indexes.into_keys().collect();
    for lot in &mut lots {
        // Spellings that the file distinguishes are different lots.
        lot.escaped_markers
            .retain(|marker| used_markers.insert(marker.clone()));
        // Each written marker is one more operation of the batch.
        let max_receipt_count = MAX_LIST_LENGTH - lot.iter_markers().take(2).count();
        if lot.receipts.len() > max_receipt_count {
            join_notes(&mut lot.receipts);
        }
        ensure!(
            lot.receipts.len() <= max_receipt_count,
            "row {}: the notes of this lot's {} rows exceed the size of one entry; shorten them",
            lot.row_numbers[0],
            lot.row_numbers.len()
        );
    }
    Ok(lots)
}

fn get_quantity(operation: &Value) -> u64 {
    operation["quantity"].as_u64().unwrap_or_default()
}

/// Merges consecutive `receipts` of one lot while their notes fit into one note.
fn join_notes(receipts: &mut Vec<Receipt>) {
    receipts.dedup_by(|receipt, target| {
        let notes = [&*target.note, &receipt.note].into_iter();
        let note = Vec::from_iter(notes.filter(|note| !note.is_empty())).join("; ");
        let is_merged = note.len() <= MAX_TEXT_BYTES;
        if is_merged {
            target.note = note;
            target.quantity += receipt.quantity;
        }
        is_merged
    });
}

/// Drops the lots that were imported with the same quantity. Fails at one that may or may not be counted.
///
/// `has_lot_alias` says that an earlier release ignores the file's column of lots.
pub fn select_new_lots(
    rows: &dyn Rows,
    lots: Vec<Lot>,
    empty_receipts: &Receipts,
    unmarked_entries: &[UnmarkedEntry],
    has_lot_alias: bool,
) -> Result<Vec<Lot>> {
    let markers: HashSet<_> = lots.iter().flat_map(Lot::iter_markers).cloned().collect();
    let empty_lots = group_rows(empty_receipts)?
        .into_iter()
        .filter(|lot| !markers.contains(&lot.marker));
    let mut new_lots = Vec::new();
    for lot in lots.into_iter().chain(empty_lots) {
        match lot.read_imported_quantity(rows)? {
            Some(quantity) if quantity != lot.quantity => {
                return reject_lot(
                    &lot,
                    &format!("was already imported with the quantity {quantity}"),
                );
            }
            None if lot.quantity > 0 => new_lots.push(lot),
            _ => {}
        }
    }
    let (on_hand, unmarked_imports) = (
        read_quantities(rows, &new_lots)?,
        sum_receipts(unmarked_entries),
    );
    for lot in &new_lots {
        if let Some(quantity) = lot.iter_markers().find_map(|marker| on_hand.get(marker)) {
            return reject_lot(lot, &format!("already has the quantity {quantity}"));
        }
        if lot
            .iter_markers()
            .any(|marker| unmarked_imports.contains(&(marker.clone(), lot.quantity)))
        {
            return reject_lot(
                lot,
                &format!("was already received with the quantity {}", lot.quantity),
            );
        }
        if has_lot_alias {
            let marker = compute_import_marker([&lot.receipts[0].site, &lot.receipts[0].item, ""]);
            if !markers.contains(&marker)
                && (on_hand.contains_key(&marker) || query::get_value(rows, &marker)?.is_some())
            {
                return reject_lot(
                    lot,
                    "may be part of the stock without a lot (if it is not, name its column `lot`)",
                );
            }
        }
    }
    Ok(new_lots)
}

fn reject_lot<T>(lot: &Lot, cause: &str) -> Result<T> {
    let (number, stock) = (lot.row_numbers[lot.row_numbers.len() - 1], &lot.receipts[0]);
    bail!(
        "row {number}: this lot of {} at {} {cause}, and the file has {}; remove its rows and \
         correct it with a count, or pass --repeat to add every row of the file to the present stock",
        json!(stock.item),
        json!(stock.site),
        lot.quantity
    );
}

/// Returns the quantity of each stock row at the sites of `lots`, by its marker.
fn read_quantities(rows: &dyn Rows, lots: &[Lot]) -> Result<HashMap<String, u64>> {
    let sites = BTreeSet::from_iter(lots.iter().map(|lot| lot.receipts[0].site.as_str()));
    let mut quantities = HashMap::new();
    for stored in collect_items(|request| query::list_sites(rows, request))? {
        // A stored site may have another spelling than the file's.
        let site = clean_name(&stored.site);
        let unescaped_site = site
            .strip_prefix('\'')
            .filter(|site| has_newer_escape(site));
        if sites.contains(&*site) || unescaped_site.is_some_and(|site| sites.contains(site)) {
            for row in
                collect_items(|request| query::list_stock(rows, Some(&stored.site), None, request))?
            {
                quantities.insert(
                    compute_marker(&json!({"site": row.site, "item": row.item, "lot": row.lot})),
                    row.quantity,
                );
            }
        }
    }
    Ok(quantities)
}

/// Returns the marker and total quantity of each lot in each write of `entries`.
fn sum_receipts(entries: &[UnmarkedEntry]) -> HashSet<(String, u64)> {
    let mut totals = HashMap::<_, u64>::new();
    for entry in entries {
        for receipt in &entry.receipts {
            let total = totals
                .entry((entry.log, entry.timestamp_ms, compute_marker(receipt)))
                .or_default();
            *total = total.saturating_add(get_quantity(receipt));
        }
    }
    totals
        .into_iter()
        .map(|((_, _, marker), total)| (marker, total))
        .collect()
}
