//! `kumo order`.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kumo_documents::normalize_name;
use kumo_documents::orders::{PickList, SuggestedLine};
use kumo_documents::spreadsheet::{CsvExport, FileOptions, parse_quantity};
use kumo_documents::waybill::DispatchDraft;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::conflicts::OperationOptions;
use super::drafts::{fetch_draft, print_warnings};
use super::write::read_input;
use crate::client::Client;
use crate::output::{format_table, print_result};

const SUGGESTION_COLUMNS: &[&str] = &[
    "item",
    "needed",
    "usable",
    "in_transit",
    "on_order",
    "suggested",
];
/// The columns that `order create --file` and `waybill send` read.
const ORDER_COLUMNS: &[&str] = &["item", "quantity"];
const PICK_COLUMNS: &[&str] = &["item", "lot", "quantity"];

#[derive(Debug, clap::Subcommand)]
pub enum OrderCommand {
    /// List what a site should order: its use in the days of cover, less its usable stock and what is in transit or on order.
    Suggest {
        /// The site that orders.
        #[arg(long)]
        site: String,
        /// For how many days its stock should last [default: 30].
        #[arg(long)]
        days: Option<NonZeroU16>,
        /// Print the quantities as a file for `order create --file`.
        #[arg(long)]
        csv: bool,
    },
    /// Order goods from another site.
    Create {
        /// The quantity of an item. It replaces one of --suggested or --file, and 0 omits the item.
        #[arg(value_name = "ITEM=QUANTITY", value_parser = parse_line, required_unless_present_any = ["suggested", "file"])]
        lines: Vec<(String, u64)>,
        /// The site that orders.
        #[arg(long)]
        site: String,
        /// The supplier.
        #[arg(long)]
        from: String,
        /// Order what `order suggest` lists.
        #[arg(long)]
        suggested: bool,
        /// For how many days the suggested stock should last [default: 30].
        #[arg(long, requires = "suggested")]
        days: Option<NonZeroU16>,
        /// A CSV or .xlsx file with the columns item and quantity, or `-` for standard input.
        #[arg(long, conflicts_with = "suggested")]
        file: Option<PathBuf>,
        /// The order's name [default: a new code].
        #[arg(long)]
        order: Option<String>,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Approve an order as its supplier.
    Approve {
        #[command(flatten)]
        name: OrderName,
        /// The approved quantity of an item that is reduced.
        #[arg(value_name = "ITEM=QUANTITY", value_parser = parse_line)]
        lines: Vec<(String, u64)>,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Print the usable lots that expire first for what remains of an order, as an HTML page.
    Pick {
        #[command(flatten)]
        name: OrderName,
        /// Print them as a file for `waybill send --order`, in which you can correct what was picked.
        #[arg(long)]
        csv: bool,
    },
    /// Dispatch the lots of `order pick`. What is not shipped remains on order.
    Ship {
        #[command(flatten)]
        name: OrderName,
        /// The quantity of an item of which less is shipped, or 0.
        #[arg(value_name = "ITEM=QUANTITY", value_parser = parse_line)]
        lines: Vec<(String, u64)>,
        /// A label, such as the number of a paper waybill.
        #[arg(long)]
        waybill: Option<String>,
        /// The goods have left, so no merge rejects the dispatch.
        #[arg(long)]
        completed: bool,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Give up what remains of an order.
    Close {
        #[command(flatten)]
        name: OrderName,
        #[command(flatten)]
        options: OperationOptions,
    },
}

#[derive(Debug, clap::Args, Serialize)]
pub struct OrderName {
    /// The order's name in `kumo orders`.
    order: String,
    /// The site that has ordered.
    #[arg(long)]
    site: String,
}

#[derive(Deserialize)]
struct Suggestion {
    items: Vec<SuggestedLine>,
}

fn parse_line(text: &str) -> Result<(String, u64)> {
    let (item, quantity) = text.rsplit_once('=').context("expected ITEM=QUANTITY")?;
    Ok((normalize_name(item), parse_quantity(quantity, None)?))
}

fn collect_quantities(lines: Vec<(String, u64)>) -> Result<BTreeMap<String, u64>> {
    let mut quantities = BTreeMap::new();
    for (item, quantity) in lines {
        ensure!(
            !quantities.contains_key(&item),
            "the item {item:?} is given twice; give its total once"
        );
        quantities.insert(item, quantity);
    }
    Ok(quantities)
}

fn format_lines(quantities: impl IntoIterator<Item = (String, u64)>) -> Vec<Value> {
    let format_line = |(item, quantity)| json!({"item": item, "quantity": quantity});
    quantities.into_iter().map(format_line).collect()
}

fn list_suggested_quantities(lines: Vec<SuggestedLine>) -> impl Iterator<Item = (String, u64)> {
    (lines.into_iter().filter(|line| line.suggested > 0)).map(|line| (line.item, line.suggested))
}

async fn fetch_suggestion(
    client: &Client,
    site: &str,
    days: Option<NonZeroU16>,
) -> Result<Vec<SuggestedLine>> {
    let request = client.build_request(Method::GET, "/v1/order-suggestion");
    let request = request.query(&[("site", site)]).query(&[("days", days)]);
    let lines = client.fetch_json::<Suggestion>(request).await?.items;
    if lines.is_empty() {
        super::reports::check_site(client, site).await?;
    }
    Ok(lines)
}

async fn fetch_pick_list(client: &Client, name: &OrderName) -> Result<PickList> {
    let list: PickList = fetch_draft(client, "pick-list", name, Vec::new()).await?;
    let warnings = (list.missing.iter())
        .map(|(item, quantity)| format!("the supplier lacks {quantity} usable units of {item:?}"));
    print_warnings(&Vec::from_iter(warnings));
    Ok(list)
}

/// Takes only `quantity` of `item` in `lines`, which are in the order of their expiry.
fn limit_picks(lines: &mut Vec<Value>, item: &str, quantity: u64) -> Result<()> {
    let (mut remainder, mut is_listed) = (quantity, false);
    for line in lines.iter_mut().filter(|line| line["item"] == item) {
        let picked_quantity = remainder.min(line["quantity"].as_u64().unwrap_or(0));
        line["quantity"] = picked_quantity.into();
        remainder -= picked_quantity;
        is_listed = true;
    }
    ensure!(
        is_listed,
        "the pick list has no item {item:?}; see `kumo order pick`"
    );
    ensure!(
        remainder == 0,
        "the pick list has only {} of {item:?}, not {quantity}; send more with `kumo waybill send --order`",
        quantity - remainder
    );
    lines.retain(|line| line["quantity"] != 0);
    Ok(())
}

/// Whether `saved` has each of `quantities` as the sum of that item's lines.
fn has_quantities(saved: &Value, quantities: &BTreeMap<String, u64>) -> bool {
    quantities.iter().all(|(item, quantity)| {
        let lines = saved["lines"].as_array().into_iter().flatten();
        let lines = lines.filter(|line| line["item"] == *item);
        lines
            .filter_map(|line| line["quantity"].as_u64())
            .sum::<u64>()
            == *quantity
    })
}

/// Whether the field of `saved` is `name`. The node may have normalized it.
fn has_name(saved: &Value, field: &str, name: &str) -> bool {
    saved[field].as_str().map(str::to_uppercase) == Some(normalize_name(name).to_uppercase())
}

pub async fn run_order_command(
    client: &Client,
    command: OrderCommand,
    is_json: bool,
) -> Result<()> {
    match command {
        OrderCommand::Suggest { site, days, csv } => {
            let lines = fetch_suggestion(client, &site, days).await?;
            if csv && !is_json {
                let rows = format_lines(list_suggested_quantities(lines));
                return Ok(CsvExport::new(ORDER_COLUMNS).write_rows(&mut io::stdout(), &rows)?);
            }
            let items = Vec::from_iter(lines.iter().map(|line| json!(line)));
            let text = format_table(SUGGESTION_COLUMNS, &items)?;
            Ok(print_result(is_json, &json!({"items": items}), &text)?)
        }
        OrderCommand::Create {
            lines,
            site,
            from,
            suggested,
            days,
            file,
            order,
            options,
        } => {
            let given_quantities = collect_quantities(lines)?;
            let mut quantities = BTreeMap::<String, u64>::new();
            if let Some(path) = file {
                let file_options = FileOptions {
                    site: Some(site.clone()),
                    ..FileOptions::default()
                };
                let draft: DispatchDraft =
                    fetch_draft(client, "dispatch", &file_options, read_input(&path)?).await?;
                print_warnings(&draft.warnings);
                for line in draft.lines {
                    let sum = quantities.entry(line.item).or_default();
                    *sum = sum.saturating_add(line.quantity);
                }
            }
            quantities.extend(given_quantities);
            // The first attempt has changed the suggestion, and may have had another code.
            let is_same_order = |saved: &Value| {
                saved["type"] == "order.create"
                    && has_name(saved, "site", &site)
                    && has_name(saved, "from", &from)
                    && order
                        .as_ref()
                        .is_none_or(|order| has_name(saved, "order", order))
                    && has_quantities(saved, &quantities)
            };
            if let Some(receipt) = options.find_saved_receipt(client, is_same_order).await? {
                return options.print_receipt(receipt, is_json);
            }
            if suggested {
                for (item, quantity) in
                    list_suggested_quantities(fetch_suggestion(client, &site, days).await?)
                {
                    quantities.entry(item).or_insert(quantity);
                }
            }
            quantities.retain(|_, quantity| *quantity > 0);
            ensure!(
                !quantities.is_empty(),
                "no item has a quantity above 0, so there is nothing to order"
            );
            let order = match order {
                Some(order) => Value::from(order),
                None => {
                    let request = client.build_request(Method::POST, "/v1/shipment-codes");
                    client.fetch_json::<Value>(request).await?["shipment"].take()
                }
            };
            eprintln!(
                "The order's name is {}.",
                order.as_str().unwrap_or_default()
            );
            let operation = json!({"type": "order.create", "site": site, "order": order, "from": from, "lines": format_lines(quantities)});
            options.write_operation(client, operation, is_json).await
        }
        OrderCommand::Approve {
            name,
            lines,
            options,
        } => {
            let mut operation =
                json!({"type": "order.approve", "site": name.site, "order": name.order});
            if !lines.is_empty() {
                operation["lines"] = format_lines(collect_quantities(lines)?).into();
            }
            options.write_operation(client, operation, is_json).await
        }
        OrderCommand::Pick { name, csv } => {
            let list = fetch_pick_list(client, &name).await?;
            if csv && !is_json {
                let lines = list
                    .operation
                    .as_ref()
                    .and_then(|dispatch| dispatch["lines"].as_array());
                let rows = lines.map_or(&[][..], Vec::as_slice);
                return Ok(CsvExport::new(PICK_COLUMNS).write_rows(&mut io::stdout(), rows)?);
            }
            Ok(print_result(is_json, &list, &list.html)?)
        }
        OrderCommand::Ship {
            name,
            lines,
            waybill,
            completed,
            options,
        } => {
            let quantities = collect_quantities(lines)?;
            let is_same_dispatch = |saved: &Value| {
                saved["type"] == "shipment.dispatch"
                    && has_name(saved, "to", &name.site)
                    && has_name(saved, "order", &name.order)
                    && waybill
                        .as_ref()
                        .is_none_or(|waybill| has_name(saved, "waybill", waybill))
                    && has_quantities(saved, &quantities)
            };
            if let Some(receipt) = options.find_saved_receipt(client, is_same_dispatch).await? {
                return options.print_receipt(receipt, is_json);
            }
            let mut operation = (fetch_pick_list(client, &name).await?.operation)
                .context("the supplier has no usable stock of what remains on order")?;
            let mut lines: Vec<Value> = serde_json::from_value(operation["lines"].take())?;
            for (item, quantity) in quantities {
                limit_picks(&mut lines, &item, quantity)?;
            }
            ensure!(
                !lines.is_empty(),
                "no item has a quantity above 0, so there is nothing to ship"
            );
            (operation["lines"], operation["completed"]) = (lines.into(), completed.into());
            if let Some(waybill) = waybill {
                operation["waybill"] = waybill.into();
            }
            eprintln!(
                "The shipment's code is {}.",
                operation["shipment"].as_str().unwrap_or_default()
            );
            options.write_operation(client, operation, is_json).await
        }
        OrderCommand::Close { name, options } => {
            let operation = json!({"type": "order.close", "site": name.site, "order": name.order});
            options.write_operation(client, operation, is_json).await
        }
    }
}
