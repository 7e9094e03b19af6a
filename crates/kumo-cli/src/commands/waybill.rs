//! `kumo waybill`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use kumo_documents::normalize_name;
use kumo_documents::spreadsheet::FileOptions;
use kumo_documents::waybill::{DispatchDraft, ReceiptDraft, Waybill, find_scanned_shipment};
use kumo_ledger::query::ShipmentLine;
use reqwest::Method;
use serde_json::{Value, json};

use super::conflicts::OperationOptions;
use super::drafts::{fetch_draft, print_warnings};
use super::write::read_input;
use crate::client::Client;
use crate::output::print_result;

#[derive(Debug, clap::Subcommand)]
pub enum WaybillCommand {
    /// Dispatch the lines of a file with the columns item, quantity and optionally lot, from --site.
    Send {
        /// The CSV or .xlsx file, or `-` for standard input.
        #[arg(requires = "site")]
        file: PathBuf,
        /// The destination.
        #[arg(long)]
        to: String,
        /// A label, such as the number of a paper waybill.
        #[arg(long)]
        waybill: Option<String>,
        /// The destination's order that the goods count towards.
        #[arg(long)]
        order: Option<String>,
        /// The code that an interrupted attempt has printed [default: a new code].
        #[arg(long)]
        shipment: Option<String>,
        /// The goods have left, so no merge rejects the dispatch.
        #[arg(long)]
        completed: bool,
        /// When the goods left, in RFC 3339, so that a later count is not changed [default: now].
        #[arg(long, value_name = "TIME")]
        occurred_at: Option<Timestamp>,
        #[command(flatten)]
        file_options: FileOptions,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Print the waybill of an open shipment as an HTML page with QR codes.
    Print {
        /// The shipment's code.
        shipment: String,
    },
    /// Print the delivery note of a shipment as an HTML page, with its dates, receivers and differences.
    Note {
        /// The shipment's code.
        shipment: String,
        /// Its source or its destination.
        #[arg(long)]
        site: String,
    },
    /// Receive a shipment or a part of it, also before its dispatch has reached this node. The rest stays in transit.
    Receive {
        /// The text of the waybill's QR codes, or the code of an open shipment [default: standard input].
        codes: Vec<String>,
        /// The quantity of a line that differs, or of goods that are not on the waybill. It can be repeated.
        #[arg(long, value_name = "ITEM[@LOT]=QUANTITY", value_parser = parse_arrival)]
        arrived: Vec<(String, u64)>,
        /// Also close the shipment, which books the rest as lost.
        #[arg(long)]
        close: bool,
        /// Has no effect, since the rest stays in transit by default.
        #[arg(long, hide = true, conflicts_with = "close")]
        partial: bool,
        /// The site that got the goods [default: the waybill's destination].
        #[arg(long)]
        site: Option<String>,
        /// When the goods arrived, in RFC 3339, so that a later count is not changed [default: now].
        #[arg(long, value_name = "TIME")]
        occurred_at: Option<Timestamp>,
        /// Print the operation, and save nothing.
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Close a shipment as short, which books what is still in transit as lost.
    Close {
        /// The code of an open shipment, or the text of the waybill's QR codes.
        #[arg(required = true)]
        codes: Vec<String>,
        /// Print the operation and the devices that may have unseen parts, and save nothing.
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Count an early receipt whose name was mistyped as the receipt of an open shipment.
    Match {
        /// The name in `kumo early-receipts`.
        receipt: String,
        /// The name in `kumo shipments`.
        shipment: String,
        #[command(flatten)]
        options: OperationOptions,
    },
}

fn parse_arrival(text: &str) -> Result<(String, u64)> {
    let (goods, quantity) = text
        .rsplit_once('=')
        .context("expected ITEM=QUANTITY or ITEM@LOT=QUANTITY")?;
    Ok((normalize_name(goods), quantity.parse()?))
}

pub async fn run_waybill_command(
    client: &Client,
    command: WaybillCommand,
    is_json: bool,
) -> Result<()> {
    match command {
        WaybillCommand::Send {
            file,
            to,
            waybill,
            order,
            shipment,
            completed,
            occurred_at,
            file_options,
            options,
        } => {
            let draft: DispatchDraft =
                fetch_draft(client, "dispatch", &file_options, read_input(&file)?).await?;
            print_warnings(&draft.warnings);
            let shipment = shipment.unwrap_or(draft.shipment);
            eprintln!("The shipment's code is {shipment}. A retry needs --shipment {shipment}.");
            let mut operation = json!({"type": "shipment.dispatch", "shipment": shipment, "from": file_options.site, "to": to, "lines": draft.lines, "completed": completed});
            for (field, name) in [("waybill", waybill), ("order", order)] {
                if let Some(name) = name {
                    operation[field] = name.into();
                }
            }
            set_occurred_at(&mut operation, occurred_at);
            options.write_operation(client, operation, is_json).await
        }
        WaybillCommand::Print { shipment } => {
            let request = client.build_request(Method::GET, "/v1/waybill");
            let waybill: Waybill = client
                .fetch_json(request.query(&[("shipment", shipment)]))
                .await?;
            Ok(print_result(is_json, &json!(waybill), &waybill.html)?)
        }
        WaybillCommand::Note { shipment, site } => {
            let request = client.build_request(Method::GET, "/v1/delivery-note");
            let query = [("shipment", shipment), ("site", site)];
            let note: Value = client.fetch_json(request.query(&query)).await?;
            Ok(print_result(
                is_json,
                &note,
                note["html"].as_str().unwrap_or_default(),
            )?)
        }
        WaybillCommand::Close {
            codes,
            dry_run,
            options,
        } => {
            let text = codes.join(" ");
            let code = normalize_code(find_scanned_shipment(&text).as_deref().unwrap_or(&text));
            let is_same_closure = |saved: &Value| {
                is_receipt_of(saved, &code) && list_lines(saved).all(|line| line["quantity"] == 0)
            };
            // A draft needs an open shipment, which the first attempt may have closed.
            if !dry_run
                && let Some(receipt) = options.find_saved_receipt(client, is_same_closure).await?
            {
                return options.print_receipt(receipt, is_json);
            }
            let operation = fetch_closure(client, text.into()).await?;
            match dry_run {
                true => Ok(print_result(is_json, &operation, &operation.to_string())?),
                false => options.write_operation(client, operation, is_json).await,
            }
        }
        WaybillCommand::Receive {
            codes,
            arrived,
            close,
            partial: _,
            site,
            occurred_at,
            dry_run,
            options,
        } => {
            let text = if codes.is_empty() {
                read_input(Path::new("-"))?
            } else {
                codes.join(" ").into()
            };
            let (input, partial) = (String::from_utf8_lossy(&text), !close);
            let code = normalize_code(find_scanned_shipment(&input).as_deref().unwrap_or(&input));
            let mut date = json!({});
            set_occurred_at(&mut date, occurred_at);
            let has_same_options = |saved: &Value| {
                let expected_site = site.as_deref().or(saved["to"].as_str());
                saved["occurred_at"] == date["occurred_at"]
                    && saved["site"].as_str() == expected_site.map(normalize_name).as_deref()
                    && has_same_arrivals(saved, &arrived, partial)
            };
            let draft: ReceiptDraft = match fetch_draft(client, "receipt", &(), text.clone()).await
            {
                Ok(draft) => draft,
                Err(error) if dry_run => return Err(error),
                // A draft needs an open shipment, which the first attempt may have closed.
                Err(error) => {
                    let is_same_receipt =
                        |saved: &Value| is_receipt_of(saved, &code) && has_same_options(saved);
                    let receipt = options.find_saved_receipt(client, is_same_receipt).await?;
                    return options.print_receipt(receipt.ok_or(error)?, is_json);
                }
            };
            print_warnings(&draft.warnings);
            let mut operation = draft.operation.with_context(|| {
                format!(
                    "the waybill's codes {:?} are missing",
                    draft.missing_code_numbers
                )
            })?;
            set_occurred_at(&mut operation, occurred_at);
            let is_same_receipt = |saved: &Value| {
                saved["type"] == operation["type"]
                    && saved["shipment"] == operation["shipment"]
                    && has_same_options(saved)
                    && list_lines(&operation).all(|line| {
                        (partial && is_listed(line, &arrived))
                            || !is_left_in_transit(saved, line, &draft.printed_lines)
                    })
            };
            if !dry_run
                && let Some(receipt) = options.find_saved_receipt(client, is_same_receipt).await?
            {
                return options.print_receipt(receipt, is_json);
            }
            let mut lines: Vec<Value> = serde_json::from_value(operation["lines"].take())?;
            let mut changed_indexes = std::collections::BTreeSet::new();
            for (goods, quantity) in arrived {
                let index = record_arrival(&mut lines, &goods, quantity, partial)?;
                ensure!(
                    changed_indexes.insert(index),
                    "--arrived has {goods:?} twice; give the total once"
                );
            }
            let is_short = lines
                .iter()
                .map(read_quantities)
                .any(|[expected, quantity]| quantity < expected);
            if is_short
                && site
                    .as_ref()
                    .is_none_or(|site| operation["to"] == normalize_name(site))
            {
                // A database with older rules has no `closes`.
                if let Some(closes) = fetch_closure(client, text).await?.get("closes") {
                    operation["closes"] = closes.clone();
                }
            }
            operation["lines"] = lines.into();
            if let Some(site) = site {
                operation["site"] = site.into();
            }
            if dry_run {
                return Ok(print_result(is_json, &operation, &operation.to_string())?);
            }
            match draft.expiry_operations.is_empty() {
                true => options.write_operation(client, operation, is_json).await,
                false => {
                    (options.write_with_others(client, operation, draft.expiry_operations, is_json))
                        .await
                }
            }
        }
        WaybillCommand::Match {
            receipt,
            shipment,
            options,
        } => {
            let operation =
                json!({"type": "shipment.join", "shipment": shipment, "receipt": receipt});
            options.write_operation(client, operation, is_json).await
        }
    }
}

/// Returns the operation that closes the waybill `text`, and warns of the devices that may have unseen parts.
async fn fetch_closure(client: &Client, text: Vec<u8>) -> Result<Value> {
    let mut draft: Value = fetch_draft(client, "closure", &(), text).await?;
    let writers = draft["unsynchronized_writers"]
        .as_array()
        .into_iter()
        .flatten();
    let names =
        Vec::from_iter(writers.filter_map(|writer| Some(writer["name"].as_str()?.to_owned())));
    if !names.is_empty() {
        print_warnings(&[format!(
            "these devices may have parts that this node has not seen: {}",
            names.join(", ")
        )]);
    }
    Ok(draft["operation"].take())
}

/// Whether `operation` is a `shipment.receive` of the normalized `code`.
fn is_receipt_of(operation: &Value, code: &str) -> bool {
    operation["type"] == "shipment.receive"
        && operation["shipment"]
            .as_str()
            .map(normalize_code)
            .as_deref()
            == Some(code)
}

fn set_occurred_at(operation: &mut Value, time: Option<Timestamp>) {
    if let Some(time) = time {
        operation["occurred_at"] = format!("{time:.0}").into();
    }
}

/// Returns a shipment's `code` in upper case, without hyphens and spaces.
fn normalize_code(code: &str) -> String {
    (code.to_uppercase()).replace(|letter: char| letter == '-' || letter.is_whitespace(), "")
}

fn is_line_of(line: &Value, goods: &str) -> bool {
    let [item, lot] = ["item", "lot"].map(|field| line[field].as_str().unwrap_or_default());
    goods == item || goods == format!("{item}@{lot}")
}

fn list_lines(receipt: &Value) -> impl Iterator<Item = &Value> {
    receipt["lines"].as_array().into_iter().flatten()
}

/// Returns the `expected` and the `quantity` of a receipt's `line`.
fn read_quantities(line: &Value) -> [u64; 2] {
    ["expected", "quantity"].map(|field| line[field].as_u64().unwrap_or(0))
}

fn is_listed(line: &Value, arrived: &[(String, u64)]) -> bool {
    arrived.iter().any(|(goods, _)| is_line_of(line, goods))
}

/// Whether `receipt` has the quantities in `arrived`, no other differences, and no shortage if `is_partial`.
fn has_same_arrivals(receipt: &Value, arrived: &[(String, u64)], is_partial: bool) -> bool {
    let has_quantities = arrived.iter().all(|(goods, quantity)| {
        let line = list_lines(receipt).find(|line| is_line_of(line, goods));
        line.map_or(0, |line| read_quantities(line)[1]) == *quantity
    });
    has_quantities
        && list_lines(receipt).all(|line| {
            let [expected, quantity] = read_quantities(line);
            match is_listed(line, arrived) {
                true => !is_partial || expected <= quantity,
                false => expected == quantity,
            }
        })
}

/// Whether `receipt` has left the goods of `draft_line` in transit. The draft of a scan that is
/// received in full may have the `printed_lines` again.
fn is_left_in_transit(receipt: &Value, draft_line: &Value, printed_lines: &[ShipmentLine]) -> bool {
    let has_goods = |line: &Value, item: &str, lot: &str| {
        line["item"] == item && line["lot"].as_str().unwrap_or_default() == lot
    };
    let [item, lot] = ["item", "lot"].map(|field| draft_line[field].as_str().unwrap_or_default());
    let Some([expected, quantity]) =
        (list_lines(receipt).find(|line| has_goods(line, item, lot))).map(read_quantities)
    else {
        return false;
    };
    let is_printed = printed_lines.iter().any(|line| {
        has_goods(draft_line, &line.item, &line.lot) && draft_line["expected"] == line.quantity
    });
    expected == quantity && (quantity == 0 || !is_printed)
}

/// `goods` is `ITEM` or `ITEM@LOT`. Returns the index of its line.
fn record_arrival(
    lines: &mut Vec<Value>,
    goods: &str,
    quantity: u64,
    is_partial: bool,
) -> Result<usize> {
    let mut matches = lines
        .iter_mut()
        .enumerate()
        .filter(|(_, line)| is_line_of(line, goods));
    let Some((index, line)) = matches.next() else {
        // Without the separator, the name is more likely a typo than other goods.
        let (item, lot) = goods.rsplit_once('@').with_context(|| format!("the waybill has no item {goods:?}; add other goods as ITEM@LOT, or as ITEM@ without a lot"))?;
        ensure!(
            quantity > 0,
            "the waybill has no line {goods:?}; compare the item and the lot with it"
        );
        for line in lines.iter() {
            let [listed_item, listed_lot] =
                ["item", "lot"].map(|field| line[field].as_str().unwrap_or_default());
            ensure!(
                listed_item.to_lowercase() != item.to_lowercase()
                    || lines.iter().any(|line| line["item"] == item),
                "the waybill has no line {goods:?}; it spells that item {listed_item:?}"
            );
            ensure!(
                listed_item != item || listed_lot.to_lowercase() != lot.to_lowercase(),
                "the waybill has no line {goods:?}; it spells that lot {listed_lot:?}"
            );
        }
        if lines.iter().any(|line| line["item"] == item) {
            print_warnings(&[format!(
                "{goods:?} is added to the waybill's other lots of {item:?}, which count as arrived unless --arrived changes them"
            )]);
        }
        lines.push(json!({"item": item, "lot": lot, "expected": 0, "quantity": quantity}));
        return Ok(lines.len() - 1);
    };
    ensure!(
        matches.next().is_none(),
        "the waybill has several lots of {goods:?}; write ITEM@LOT"
    );
    line["quantity"] = quantity.into();
    if is_partial {
        line["expected"] = line["expected"].as_u64().min(Some(quantity)).into();
    }
    Ok(index)
}
