//! `kumo import`: members and opening stock from CSV, all or nothing.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod stock;

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kumo_chain::{MAX_NAME_BYTES, Role};
use kumo_ledger::names::clean_name;
use kumo_log::PublicKey;
use reqwest::Method;
use reqwest::header::HeaderValue;
use serde_json::{Value, json};

use self::stock::{group_rows, import_stock};
use super::member::{ChangeFlags, describe_change, send_change};
use super::write::{parse_header_value, read_input};
use crate::client::{Client, ConnectionArguments};
use crate::output::{check_write_output, print_result};
use crate::spreadsheet::{CsvOptions, Row, Schema, parse_quantity, read_rows};

const MEMBER_SCHEMA: Schema = Schema {
    required: &["name", "public_key", "roles"],
    optional: &[],
};
const STOCK_SCHEMA: Schema = Schema {
    required: &["site", "item", "quantity"],
    optional: &["lot", "note"],
};

#[derive(Debug, clap::Subcommand)]
pub enum ImportCommand {
    /// Add members from a CSV file with the columns name, public_key and roles.
    Members {
        #[command(flatten)]
        source: SourceArguments,
        #[command(flatten)]
        flags: ChangeFlags,
    },
    /// Receive opening stock from a CSV file with the columns site, item, quantity, and optionally lot and note.
    Stock {
        #[command(flatten)]
        source: SourceArguments,
        /// The file's decimal separator, needed for a quantity such as 1,200.
        #[arg(long, value_parser = [".", ","])]
        decimal_separator: Option<String>,
        /// Add every row to the present stock, as for a delivery, even if it was imported before.
        #[arg(long)]
        repeat: bool,
        /// A retry of --repeat with the same key saves nothing [default: a random key].
        #[arg(long, value_parser = parse_header_value, requires = "repeat")]
        idempotency_key: Option<HeaderValue>,
    },
}

#[derive(Debug, clap::Args)]
pub struct SourceArguments {
    /// The CSV file, or `-` for standard input.
    file: PathBuf,
    /// Check the file and print what it would import, without calling a node.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: CsvOptions,
}

/// The JSON of each imported row, with its row number.
type Items = Vec<(u64, Value)>;

pub async fn import_file(
    command: ImportCommand,
    connection: &ConnectionArguments,
    is_json: bool,
) -> Result<()> {
    let (source, items) = match &command {
        ImportCommand::Members { source, .. } => {
            let mut seen_rows = HashMap::new();
            (
                source,
                read_items(source, &MEMBER_SCHEMA, |row| {
                    convert_member(row, &mut seen_rows)
                })?,
            )
        }
        ImportCommand::Stock {
            source,
            decimal_separator,
            ..
        } => {
            let separator = decimal_separator
                .as_ref()
                .and_then(|text| text.chars().next());
            (
                source,
                read_items(source, &STOCK_SCHEMA, |row| convert_stock(row, separator))?,
            )
        }
    };
    let (empty_items, items): (Items, Items) = items.into_iter().partition(is_empty_stock);
    if source.dry_run {
        if matches!(command, ImportCommand::Stock { .. }) {
            group_rows(&items)?;
        }
        let values: Vec<&Value> = items.iter().map(|(_, value)| value).collect();
        let lines: Vec<String> = values.iter().map(ToString::to_string).collect();
        return Ok(print_result(
            is_json,
            &json!({"items": values}),
            &lines.join("\n"),
        )?);
    }
    let client = Client::from_arguments(connection)?;
    let (result, text) = match command {
        ImportCommand::Members { flags, .. } => import_members(&client, &items, &flags).await?,
        ImportCommand::Stock {
            repeat,
            idempotency_key,
            ..
        } => import_stock(&client, &items, &empty_items, repeat, idempotency_key).await?,
    };
    check_write_output(print_result(is_json, &result, &text))
}

fn is_empty_stock((_, item): &(u64, Value)) -> bool {
    item["quantity"] == 0
}

fn read_items(
    source: &SourceArguments,
    schema: &Schema,
    mut convert_row: impl FnMut(&Row) -> Result<Value>,
) -> Result<Items> {
    let bytes = read_input(&source.file)?;
    let mut read = || {
        let sheet = read_rows(&bytes, schema, &source.options)?;
        if !sheet.ignored_columns.is_empty() {
            eprintln!(
                "warning: the columns {:?} are ignored",
                sheet.ignored_columns
            );
        }
        if !sheet.title_row_numbers.is_empty() {
            eprintln!(
                "warning: the rows {:?} are above the header, and are ignored",
                sheet.title_row_numbers
            );
        }
        let mut items = Vec::new();
        for row in &sheet.rows {
            let item = convert_row(row).with_context(|| format!("row {}", row.number))?;
            items.push((row.number, item));
        }
        ensure!(!items.iter().all(is_empty_stock), "every quantity is 0");
        Ok(items)
    };
    read().with_context(|| format!("nothing was imported from {}", source.file.display()))
}

fn read_name(row: &Row, column: &str) -> Result<String> {
    let name = clean_name(row.get_cell(column));
    ensure!(
        !name.is_empty(),
        "{column} has only spaces or invisible characters"
    );
    Ok(name.into_owned())
}

/// `seen_rows` has the row number of each name and key so far.
fn convert_member(row: &Row, seen_rows: &mut HashMap<String, u64>) -> Result<Value> {
    let name = read_name(row, "name")?;
    ensure!(
        name.len() <= MAX_NAME_BYTES,
        "name has {} bytes; the limit is {MAX_NAME_BYTES}",
        name.len()
    );
    let key: PublicKey = row.get_cell("public_key").parse().context("public_key")?;
    ensure!(
        key.is_valid(),
        "public_key {key} is not a valid Ed25519 key"
    );
    for description in [format!("name {name:?}"), format!("public_key {key}")] {
        if let Some(number) = seen_rows.insert(description.clone(), row.number) {
            bail!("{description} is also in row {number}");
        }
    }
    let words = row
        .get_cell("roles")
        .split([' ', ',', ';', '|', '/', '+'])
        .filter(|word| !word.is_empty());
    let roles: Vec<Role> = words
        .map(str::parse)
        .collect::<Result<_, String>>()
        .map_err(|message| anyhow!(message))?;
    Ok(json!({"name": name, "public_key": key, "roles": roles}))
}

/// The result is a valid operation unless its quantity is 0.
fn convert_stock(row: &Row, decimal_separator: Option<char>) -> Result<Value> {
    let quantity = parse_quantity(row.get_cell("quantity"), decimal_separator)?;
    let (site, item) = (read_name(row, "site")?, read_name(row, "item")?);
    let mut operation =
        json!({"type": "stock.receive", "site": site, "item": item, "quantity": quantity});
    for (field, text) in [
        ("lot", &*clean_name(row.get_cell("lot"))),
        ("note", row.get_cell("note")),
    ] {
        if !text.is_empty() {
            operation[field] = text.into();
        }
    }
    if quantity > 0 {
        kumo_ledger::parse_operation(operation.to_string().as_bytes())?;
    }
    Ok(operation)
}

async fn import_members(
    client: &Client,
    items: &Items,
    flags: &ChangeFlags,
) -> Result<(Value, String)> {
    let members: Vec<&Value> = items.iter().map(|(_, member)| member).collect();
    let request = client
        .build_request(Method::POST, "/v1/members")
        .query(flags)
        .json(&members);
    let mut response = send_change(client, request).await.map_err(|error| {
        // The node's message quotes the name of the member that it refused.
        let message = error.to_string();
        let mentions = items.iter().filter_map(|(number, member)| {
            Some((
                message.find(&format!("{:?}", member["name"].as_str()?))?,
                number,
            ))
        });
        match mentions.min() {
            Some((_, number)) => error.context(format!("nothing was imported: row {number}")),
            None => error,
        }
    })?;
    response["row_count"] = items.len().into();
    let text = describe_change(&format!("Importing {} members", items.len()), &response);
    Ok((response, text))
}
