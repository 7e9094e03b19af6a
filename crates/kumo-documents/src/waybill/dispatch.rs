//! Reads the lines of a dispatch from a packing list.

use anyhow::{Context, Result, ensure};
use kumo_ledger::MAX_LIST_LENGTH;
use kumo_ledger::query::ShipmentLine;
use kumo_view::Rows;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::names::{NameResolver, normalize_name, reject_unknown_items};
use crate::spreadsheet::{FileOptions, Schema, parse_quantity, read_rows};

const SCHEMA: Schema = Schema {
    required: &["item", "quantity"],
    optional: &["lot", "site", "name"],
};

/// The fields of a `shipment.dispatch` that a file gives.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct DispatchDraft {
    /// A new shipment code.
    pub shipment: String,
    /// One for each item and lot whose quantity is not 0.
    pub lines: Vec<ShipmentLine>,
    /// What the file has and the lines lack.
    pub warnings: Vec<String>,
}

/// Drafts the dispatch named `shipment` of the goods in the CSV file or workbook `bytes`.
pub fn draft_dispatch(
    rows: &dyn Rows,
    bytes: &[u8],
    options: &FileOptions,
    shipment: String,
) -> Result<DispatchDraft> {
    let site = normalize_name(
        options
            .site
            .as_ref()
            .context("the source is missing; pass --site")?,
    );
    let sheet = read_rows(bytes, &SCHEMA, options)?;
    let (mut resolver, mut unknown_rows, mut lines) = (
        NameResolver::new(rows)?,
        Vec::new(),
        Vec::<ShipmentLine>::new(),
    );
    for row in &sheet.rows {
        let describe_row = || format!("row {}", row.number);
        let quantity = parse_quantity(row.get_cell("quantity"), sheet.decimal_separator)
            .with_context(describe_row)?;
        match resolver
            .resolve_item(row, &site)
            .with_context(describe_row)?
        {
            _ if quantity == 0 => {}
            Some(item) => {
                // An amendment names a line by its item and lot.
                let lot = normalize_name(row.get_cell("lot"));
                match (lines.iter_mut()).find(|line| line.item == item && line.lot == lot) {
                    Some(line) => line.quantity = line.quantity.saturating_add(quantity),
                    None => lines.push(ShipmentLine {
                        item,
                        lot,
                        quantity,
                    }),
                }
            }
            None => unknown_rows.push(row),
        }
        ensure!(
            lines.len() <= MAX_LIST_LENGTH,
            "row {}: a shipment has at most {MAX_LIST_LENGTH} lines; split the file",
            row.number
        );
    }
    reject_unknown_items(&unknown_rows)?;
    Ok(DispatchDraft {
        shipment,
        lines,
        warnings: sheet.list_warnings(),
    })
}
