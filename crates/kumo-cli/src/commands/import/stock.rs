//! Saves opening stock so that each site, item and lot counts once, whatever file and node it comes from.
//!
//! The entry that receives a lot also creates a marker: a key-value row with the quantity, on the condition
//! that there is none. So of two nodes that import a lot while they are apart, only the first applies.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail, ensure};
use kumo_ledger::names::clean_name;
use kumo_ledger::{IMPORT_MARKER_PREFIX, MAX_QUANTITY};
use kumo_log::Hash;
use reqwest::{Method, header};
use serde_json::{Value, json};

use super::Items;
use crate::client::{Client, ResponseError};
use crate::http::NDJSON_MEDIA_TYPE;
use crate::http::limits::MAX_LINE_COUNT;

const MARKER_HEX_DIGITS: usize = 20;

/// The rows of a file with one site, item and lot.
struct Lot {
    marker: String,
    row_numbers: Vec<u64>,
    quantity: u64,
    /// One `stock.receive` for each distinct note.
    operations: Vec<Value>,
}

/// Saves the rows that the database lacks in one request, which the node saves whole or not at all.
pub async fn import_stock(
    client: &Client,
    items: &Items,
    is_repeat_allowed: bool,
) -> Result<(Value, String)> {
    let mut lots = group_rows(items)?;
    if !is_repeat_allowed {
        lots = select_new_lots(client, lots).await?;
        for Lot {
            marker,
            quantity,
            operations,
            ..
        } in &mut lots
        {
            let (condition, mutation) = (
                json!({"key": marker, "absent": true}),
                json!({"key": marker, "put": quantity}),
            );
            operations.insert(
                0,
                json!({"type": "kv.transact", "conditions": [condition], "mutations": [mutation]}),
            );
        }
    }
    if !lots.is_empty() {
        save_lots(client, &lots).await?;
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

fn group_rows(items: &Items) -> Result<Vec<Lot>> {
    let get_quantity = |operation: &Value| operation["quantity"].as_u64().unwrap_or_default();
    let (mut lots, mut indexes) = (Vec::new(), HashMap::new());
    for (number, operation) in items {
        let index = *indexes
            .entry(compute_marker(operation))
            .or_insert_with_key(|marker| {
                lots.push(Lot {
                    marker: marker.clone(),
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
        match (lot.operations.iter_mut()).find(|other| other["note"] == operation["note"]) {
            Some(other) => {
                other["quantity"] = (get_quantity(other) + get_quantity(operation)).into()
            }
            None => lot.operations.push(operation.clone()),
        }
    }
    Ok(lots)
}

/// Drops the lots that were imported with the same quantity. Fails at one that may or may not be counted.
async fn select_new_lots(client: &Client, mut lots: Vec<Lot>) -> Result<Vec<Lot>> {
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
    lots.retain(|lot| {
        imported
            .get(&lot.marker)
            .is_none_or(|quantity| *quantity != lot.quantity)
    });
    // A stored site may have another spelling than the file's.
    let sites = BTreeSet::from_iter(
        lots.iter()
            .filter_map(|lot| lot.operations[0]["site"].as_str()),
    );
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
    for lot in &lots {
        let cause = match (imported.get(&lot.marker), on_hand.get(&lot.marker)) {
            (Some(quantity), _) => format!("was already imported with the quantity {quantity}"),
            (None, Some(quantity)) => format!("already has the quantity {quantity}"),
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

async fn save_lots(client: &Client, lots: &[Lot]) -> Result<()> {
    let mut lines = lots.chunks(lots.len().div_ceil(MAX_LINE_COUNT));
    let format_line =
        |lots: &[Lot]| match Vec::from_iter(lots.iter().flat_map(|lot| &lot.operations))[..] {
            [operation] => format!("{operation}\n"),
            ref operations => format!("{}\n", json!({"type": "batch", "operations": operations})),
        };
    let request = (client.build_request(Method::POST, "/v1/operations"))
        .header(header::CONTENT_TYPE, NDJSON_MEDIA_TYPE)
        .body(String::from_iter(lines.clone().map(format_line)));
    let error = match client.fetch_json::<Value>(request).await {
        Ok(body) if body["items"].as_array().map(Vec::len) == Some(lines.len()) => return Ok(()),
        Ok(_) => bail!("the response of {} lacks the receipts", client.api_url()),
        Err(error) => error,
    };
    let line = (error.downcast_ref::<ResponseError>())
        .and_then(|error| lines.nth(error.line?.saturating_sub(1)));
    let numbers = line.into_iter().flatten().flat_map(|lot| &lot.row_numbers);
    Err(
        match Vec::from_iter(numbers.map(u64::to_string)).join(" or ") {
            numbers if numbers.is_empty() => error,
            numbers => error.context(format!("nothing was imported: row {numbers}")),
        },
    )
}
