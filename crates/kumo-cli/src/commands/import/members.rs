//! `kumo import members`.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kumo_chain::{MAX_NAME_BYTES, Role};
use kumo_documents::spreadsheet::{FileOptions, Row, Schema, read_rows};
use kumo_log::PublicKey;
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::Client;
use crate::commands::drafts::print_warnings;
use crate::commands::member::{ChangeFlags, describe_change, send_change};

pub const MEMBER_SCHEMA: Schema = Schema {
    required: &["name", "public_key", "roles"],
    optional: &[],
};

/// Returns the JSON of each member, with its row number.
pub fn read_members(bytes: &[u8], options: &FileOptions) -> Result<Vec<(u64, Value)>> {
    let (sheet, mut seen_rows) = (read_rows(bytes, &MEMBER_SCHEMA, options)?, HashMap::new());
    print_warnings(&sheet.list_warnings());
    let convert_row = |row: &Row| {
        let member =
            convert_member(row, &mut seen_rows).with_context(|| format!("row {}", row.number))?;
        Ok((row.number, member))
    };
    sheet.rows.iter().map(convert_row).collect()
}

/// `seen_rows` has the row number of each name and key so far.
pub fn convert_member(row: &Row, seen_rows: &mut HashMap<String, u64>) -> Result<Value> {
    let name = row.read_name("name")?;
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

pub async fn import_members(
    client: &Client,
    items: &[(u64, Value)],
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
