//! Saves opening stock so that each site, item and lot counts once, whatever file and node it comes from.
//!
//! The entry that receives a lot also creates a marker: a key-value row with the quantity, on the condition
//! that there is none. So of two nodes that import a lot while they are apart, only the first applies.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use kumo_http::NDJSON_MEDIA_TYPE;
use kumo_http::limits::{MAX_BULK_LINE_COUNT, MAX_LINE_COUNT};
use kumo_ledger::audit::UnmarkedEntry;
use kumo_ledger::names::clean_name;
use kumo_ledger::{IMPORT_MARKER_PREFIX, MAX_LIST_LENGTH, MAX_QUANTITY, MAX_TEXT_BYTES};
use kumo_log::Hash;
use reqwest::Method;
use reqwest::header::{self, HeaderValue};
use serde_json::{Value, json};

use super::Items;
use crate::client::{Client, ResponseError};
use crate::spreadsheet::has_newer_escape;

const MARKER_HEX_DIGITS: usize = 20;

/// The rows of a file with one site, item and lot.
pub struct Lot {
    marker: String,
    /// The markers of the spellings under which an earlier release imports this lot. That of an export is last.
    escaped_markers: Vec<String>,
    row_numbers: Vec<u64>,
    quantity: u64,
    /// One `stock.receive` for each distinct note.
    operations: Vec<Value>,
}

impl Lot {
    fn iter_markers(&self) -> impl Iterator<Item = &String> {
        [&self.marker].into_iter().chain(&self.escaped_markers)
    }

    /// Looks up the lot in `quantities`, whose keys are markers.
    fn find_quantity<'a>(&self, quantities: &'a HashMap<String, Value>) -> Option<&'a Value> {
        self.iter_markers()
            .find_map(|marker| quantities.get(marker))
    }
}

/// Saves the rows that the database lacks in one request, which the node saves whole or not at all.
/// `empty_items` are the rows with quantity 0, which are only compared with earlier imports.
pub async fn import_stock(
    client: &Client,
    items: &Items,
    empty_items: &Items,
    is_repeat_allowed: bool,
    idempotency_key: Option<HeaderValue>,
) -> Result<(Value, String)> {
    let mut lots = group_rows(items)?;
    if !is_repeat_allowed {
        lots = select_new_lots(client, lots, empty_items).await?;
        let status: Value = client.get_json("/v1/status").await?;
        for lot in &mut lots {
            if status["rules_version"].as_u64() >= Some(5) {
                convert_to_counts(&mut lot.operations);
            }
            // A correction compares the last marker, which is therefore the lot's own.
            let markers = lot.escaped_markers.last().into_iter().chain([&lot.marker]);
            let transactions = markers.map(|marker| {
                let condition = json!({"key": marker, "absent": true});
                let mutation = json!({"key": marker, "put": lot.quantity});
                json!({"type": "kv.transact", "conditions": [condition], "mutations": [mutation]})
            });
            lot.operations.splice(..0, transactions);
        }
    }
    if !lots.is_empty() {
        save_lots(client, &lots, idempotency_key, !is_repeat_allowed).await?;
    }
    let saved_count: usize = lots.iter().map(|lot| lot.row_numbers.len()).sum();
    let skipped_count = items.len() - saved_count;
    let text = match (saved_count, skipped_count) {
        (0, _) => "The database has already imported these rows, so nothing was saved. Pass --repeat to add them again.".to_owned(),
        (_, 0) => format!("Imported {saved_count} rows of stock."),
        _ => format!("Imported {saved_count} rows of stock, and skipped {skipped_count} that were already imported."),
    };
    let result = json!({"row_count": items.len(), "skipped_row_count": skipped_count, "already_imported": saved_count == 0});
    Ok((result, text))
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
    let names =
        ["site", "item", "lot"].map(|field| clean_name(stock[field].as_str().unwrap_or_default()));
    let hash = Hash::compute("kumo stock import 2", &[names.join("\0").as_bytes()]);
    format!(
        "{IMPORT_MARKER_PREFIX}{}",
        &hash.to_string()[..MARKER_HEX_DIGITS]
    )
}

/// Returns a marker for each combination of the names in `stock` that may have kept an apostrophe.
fn compute_escaped_markers(stock: &Value) -> Vec<String> {
    let mut spellings = vec![stock.clone()];
    for field in ["site", "item", "lot"] {
        if let Some(name) = stock[field].as_str().filter(|name| has_newer_escape(name)) {
            for mut spelling in spellings.clone() {
                spelling[field] = format!("'{name}").into();
                spellings.push(spelling);
            }
        }
    }
    spellings[1..].iter().map(compute_marker).collect()
}

pub fn group_rows(items: &Items) -> Result<Vec<Lot>> {
    let mut note_indexes = HashMap::<_, usize>::new();
    let (mut lots, mut indexes) = (Vec::new(), HashMap::new());
    for (number, operation) in items {
        let index = *indexes
            .entry(compute_marker(operation))
            .or_insert_with_key(|marker| {
                lots.push(Lot {
                    marker: marker.clone(),
                    escaped_markers: compute_escaped_markers(operation),
                    row_numbers: Vec::new(),
                    quantity: 0,
                    operations: Vec::new(),
                });
                lots.len() - 1
            });
        let lot = &mut lots[index];
        lot.row_numbers.push(*number);
        lot.quantity += get_quantity(operation);
        ensure!(
            lot.quantity <= MAX_QUANTITY,
            "nothing was imported: row {number}: the lot's total is above {MAX_QUANTITY} (overflow)"
        );
        match note_indexes.entry((index, get_note(operation))) {
            Entry::Occupied(entry) => add_quantity(&mut lot.operations[*entry.get()], operation),
            Entry::Vacant(entry) => {
                entry.insert(lot.operations.len());
                lot.operations.push(operation.clone());
            }
        }
    }
    ensure!(
        lots.len() <= MAX_BULK_LINE_COUNT,
        "nothing was imported: the file has {} lots, and the limit is {MAX_BULK_LINE_COUNT}; split it",
        lots.len()
    );
    let mut used_markers: HashSet<_> = indexes.into_keys().collect();
    for lot in &mut lots {
        // Spellings that the file distinguishes are different lots.
        lot.escaped_markers
            .retain(|marker| used_markers.insert(marker.clone()));
        // Each written marker is one more operation of the batch.
        let max_receipt_count = MAX_LIST_LENGTH - lot.iter_markers().take(2).count();
        if lot.operations.len() > max_receipt_count {
            join_notes(&mut lot.operations);
        }
        ensure!(
            lot.operations.len() <= max_receipt_count,
            "nothing was imported: row {}: the notes of this lot's {} rows exceed the size of one entry; shorten them",
            lot.row_numbers[0],
            lot.row_numbers.len()
        );
    }
    Ok(lots)
}

fn get_quantity(operation: &Value) -> u64 {
    operation["quantity"].as_u64().unwrap_or_default()
}

fn get_note(operation: &Value) -> Option<&str> {
    operation["note"].as_str()
}

fn add_quantity(target: &mut Value, operation: &Value) {
    target["quantity"] = (get_quantity(target) + get_quantity(operation)).into();
}

/// Merges consecutive `operations` of one lot while their notes fit into one note.
fn join_notes(operations: &mut Vec<Value>) {
    operations.dedup_by(|operation, target| {
        let note =
            Vec::from_iter(get_note(target).into_iter().chain(get_note(operation))).join("; ");
        let is_merged = note.len() <= MAX_TEXT_BYTES;
        if is_merged {
            target["note"] = note.into();
            add_quantity(target, operation);
        }
        is_merged
    });
}

/// Drops the lots that were imported with the same quantity. Fails at one that may or may not be counted.
async fn select_new_lots(
    client: &Client,
    mut lots: Vec<Lot>,
    empty_items: &Items,
) -> Result<Vec<Lot>> {
    let mut imported = HashMap::new();
    client
        .visit_items(
            "/v1/kv",
            &[("prefix", IMPORT_MARKER_PREFIX)],
            |mut row: Value| {
                imported.insert(
                    row["key"].as_str().unwrap_or_default().to_owned(),
                    row["value"].take(),
                );
            },
        )
        .await?;
    let markers: HashSet<_> = lots.iter().flat_map(Lot::iter_markers).cloned().collect();
    let empty_lots = group_rows(empty_items)?.into_iter();
    lots.extend(
        empty_lots
            .filter(|lot| !markers.contains(&lot.marker) && lot.find_quantity(&imported).is_some()),
    );
    lots.retain(|lot| {
        lot.find_quantity(&imported)
            .is_none_or(|quantity| *quantity != lot.quantity)
    });
    if lots.is_empty() {
        return Ok(lots);
    }
    // A stored site may have another spelling than the file's.
    let mut sites = BTreeSet::from_iter(
        lots.iter()
            .filter_map(|lot| lot.operations[0]["site"].as_str()),
    );
    let escaped_sites = Vec::from_iter(
        (sites.iter().filter(|site| has_newer_escape(site))).map(|site| format!("'{site}")),
    );
    sites.extend(escaped_sites.iter().map(String::as_str));
    let mut stored_sites = Vec::new();
    client
        .visit_items("/v1/sites", &[], |row: Value| {
            let site = row["site"]
                .as_str()
                .filter(|site| sites.contains(&*clean_name(site)));
            stored_sites.extend(site.map(str::to_owned));
        })
        .await?;
    let mut on_hand = HashMap::new();
    for site in &stored_sites {
        client
            .visit_items("/v1/stock", &[("site", site)], |mut row: Value| {
                on_hand.insert(compute_marker(&row), row["quantity"].take());
            })
            .await?;
    }
    let unmarked_imports = list_unmarked_imports(client, &sites).await?;
    for lot in &lots {
        let is_received =
            |marker: &String| unmarked_imports.contains(&(marker.clone(), lot.quantity));
        let cause = match (lot.find_quantity(&imported), lot.find_quantity(&on_hand)) {
            (Some(quantity), _) => format!("was already imported with the quantity {quantity}"),
            (None, Some(quantity)) => format!("already has the quantity {quantity}"),
            (None, None) if lot.iter_markers().any(is_received) => {
                format!("was already received with the quantity {}", lot.quantity)
            }
            (None, None) => continue,
        };
        let (number, stock) = (
            lot.row_numbers[lot.row_numbers.len() - 1],
            &lot.operations[0],
        );
        bail!(
            "nothing was imported: row {number}: this lot of {} at {} {cause}, and the file has {}; remove its rows and \
             correct it with a count, or pass --repeat to add every row of the file to the present stock",
            stock["item"],
            stock["site"],
            lot.quantity
        );
    }
    Ok(lots)
}

/// Returns the marker and total quantity of each lot in each write that may be an import by release 0.1.0.
async fn list_unmarked_imports(
    client: &Client,
    sites: &BTreeSet<&str>,
) -> Result<HashSet<(String, u64)>> {
    let filters = Vec::from_iter(
        sites
            .first()
            .filter(|_| sites.len() == 1)
            .map(|site| ("site", *site)),
    );
    let mut totals = HashMap::<_, u64>::new();
    let add_entry = |entry: UnmarkedEntry| {
        for receipt in &entry.receipts {
            let key = (entry.log, entry.timestamp_ms, compute_marker(receipt));
            let total = totals.entry(key).or_default();
            *total = total.saturating_add(get_quantity(receipt));
        }
    };
    (client.visit_items("/v1/unmarked-receipts", &filters, add_entry).await).context(
        "nothing was imported: cannot check whether release 0.1.0 imported these lots; use an upgraded hub, or an upgraded node with a link to one",
    )?;
    Ok(totals
        .into_iter()
        .map(|((_, _, marker), total)| (marker, total))
        .collect())
}

/// Writes one entry per lot, so that a conflict rejects no other lot.
async fn save_lots(
    client: &Client,
    lots: &[Lot],
    key: Option<HeaderValue>,
    has_markers: bool,
) -> Result<()> {
    let format_line = |lot: &Lot| match &lot.operations[..] {
        [operation] => format!("{operation}\n"),
        operations => format!("{}\n", json!({"type": "batch", "operations": operations})),
    };
    let request = (client.build_request(Method::POST, "/v1/operations"))
        .query(&[("bulk", (lots.len() > MAX_LINE_COUNT).then_some(true))])
        .header(header::CONTENT_TYPE, NDJSON_MEDIA_TYPE)
        .body(String::from_iter(lots.iter().map(format_line)));
    let mut error = match client.send_write(request, key).await {
        Ok(body) => {
            let body: Value = serde_json::from_str(body.get())?;
            ensure!(
                body["items"].as_array().map(Vec::len) == Some(lots.len()),
                "the response of {} lacks the receipts",
                client.api_url()
            );
            return Ok(());
        }
        Err(error) => error.downcast::<ResponseError>()?,
    };
    let lot = (error.line).and_then(|line| lots.get(line.saturating_sub(1)));
    let context = match lot.map(|lot| lot.row_numbers[0]) {
        Some(number) if error.code == "too_large" => {
            format!(
                "nothing was imported: the file exceeds the size of one write at row {number}; split it"
            )
        }
        Some(number) => format!("nothing was imported: row {number}"),
        None if error.possibly_saved && has_markers => {
            error.idempotency_key = None;
            "repeat the import, which adds no lot twice".to_owned()
        }
        None => return Err(error.into()),
    };
    Err(anyhow::Error::new(error).context(context))
}
