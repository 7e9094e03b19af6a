//! Imports items and sites. An empty cell keeps the stored value, so a file need not have every column.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use kumo_ledger::query;
use kumo_view::Rows;
use serde_json::{Value, json};

use super::ImportDraft;
use crate::lists::collect_items;
use crate::names::normalize_name;
use crate::spreadsheet::{FileOptions, Row, Schema, parse_quantity, read_rows};

/// The shortest GTIN has eight digits.
const MIN_NUMERIC_BARCODE: u64 = 10_000_000;

/// What a [`CatalogueFile`] lists.
#[derive(Clone, Copy, PartialEq)]
pub enum CatalogueKind {
    /// One `item.set` per row.
    Items,
    /// One `site.set` per row.
    Sites,
}

impl CatalogueKind {
    fn schema(self) -> Schema {
        match self {
            Self::Items => Schema {
                required: &["item"],
                optional: &["name", "unit", "barcode", "protected"],
            },
            Self::Sites => Schema {
                required: &["site"],
                optional: &["name", "escrow_owner"],
            },
        }
    }

    fn key_column(self) -> &'static str {
        self.schema().required[0]
    }
}

/// A parsed list of items or sites.
pub struct CatalogueFile {
    kind: CatalogueKind,
    /// The number and the operation of each row, without repetitions.
    pub operations: Vec<(u64, Value)>,
    /// What the file has and the operations lack.
    pub warnings: Vec<String>,
}

impl CatalogueFile {
    /// Parses the CSV file or workbook in `bytes`.
    pub fn parse(kind: CatalogueKind, bytes: &[u8], options: &FileOptions) -> Result<Self> {
        let sheet = read_rows(bytes, &kind.schema(), options)?;
        let (mut operations, mut indexes) = (Vec::<(u64, Value)>::new(), HashMap::new());
        let column = kind.key_column();
        for row in &sheet.rows {
            let operation =
                convert_row(kind, row).with_context(|| format!("row {}", row.number))?;
            let index = *indexes
                .entry(operation[column].clone())
                .or_insert(operations.len());
            match operations.get(index) {
                Some((number, earlier)) => ensure!(
                    *earlier == operation,
                    "row {}: {column} {} has other values in row {number}",
                    row.number,
                    operation[column]
                ),
                None => operations.push((row.number, operation)),
            }
        }
        Ok(Self {
            kind,
            operations,
            warnings: sheet.list_warnings(),
        })
    }

    /// Returns the operations of the rows that differ from the catalogue in `rows`.
    pub fn build_draft(self, rows: &dyn Rows) -> Result<ImportDraft> {
        self.check_barcodes(rows)?;
        let second_codes = self.list_second_codes(rows)?;
        let mut draft = ImportDraft {
            row_count: self.operations.len(),
            warnings: [self.warnings, second_codes].concat(),
            ..ImportDraft::default()
        };
        for (number, mut operation) in self.operations {
            let code = operation[self.kind.key_column()]
                .as_str()
                .unwrap_or_default()
                .to_owned();
            let stored = match self.kind {
                CatalogueKind::Items => json!(query::get_item(rows, &code)?),
                CatalogueKind::Sites => json!(query::get_site(rows, &code)?),
            };
            let stored_fields = || {
                (stored.as_object().into_iter().flatten())
                    .filter(|(field, _)| self.kind.schema().optional.contains(&field.as_str()))
            };
            for (field, value) in stored_fields() {
                if operation[field].is_null() && !value.is_null() {
                    operation[field] = value.clone();
                }
            }
            // Only an entry with a name makes the precheck refuse other names.
            if operation["name"].is_null() {
                operation["name"] = code.into();
            }
            if stored.is_object()
                && stored_fields().all(|(field, value)| operation[field] == *value)
            {
                draft.skipped_row_count += 1;
            } else {
                // The rules keep these if they are omitted, and another admin may have changed them meanwhile.
                for (field, default) in [("protected", json!(false)), ("escrow_owner", json!(null))]
                {
                    if operation[field] == *stored.get(field).unwrap_or(&default) {
                        operation
                            .as_object_mut()
                            .and_then(|fields| fields.remove(field));
                    }
                }
                draft.add_operation(number, operation);
            }
        }
        Ok(draft)
    }

    /// Returns a warning if a new item has the code or the name of another as its code or name, in any case.
    fn list_second_codes(&self, rows: &dyn Rows) -> Result<Vec<String>> {
        if self.kind != CatalogueKind::Items {
            return Ok(Vec::new());
        }
        let catalogue = collect_items(|request| query::list_items(rows, None, request))?;
        let stored_items: HashSet<_> = catalogue.iter().map(|entry| &*entry.item).collect();
        let mut owners = HashMap::new();
        for entry in &catalogue {
            let texts = std::iter::once(&entry.item).chain(&entry.name);
            owners.extend(texts.map(|text| (text.to_lowercase(), &*entry.item)));
        }
        let mut second_codes = Vec::new();
        for (number, operation) in &self.operations {
            let item = operation["item"].as_str().unwrap_or_default();
            if stored_items.contains(item) {
                continue;
            }
            let texts = [item, operation["name"].as_str().unwrap_or(item)];
            let other_items = texts.map(|text| *owners.entry(text.to_lowercase()).or_insert(item));
            let other_item = other_items.into_iter().find(|&other| other != item);
            second_codes.extend(other_item.map(|other_item| (number, item, other_item)));
        }
        Ok(Vec::from_iter(second_codes.first().map(|(number, item, other_item)| {
            format!("row {number}: {item:?} may be a second code of the item {other_item:?}, which would split its stock and its traces; such rows: {}", second_codes.len())
        })))
    }

    /// Fails if a scan of a barcode in the file would select two items.
    fn check_barcodes(&self, rows: &dyn Rows) -> Result<()> {
        let entries = Vec::from_iter(self.operations.iter().filter_map(|(number, operation)| {
            Some((
                number,
                operation["item"].as_str()?,
                operation["barcode"].as_str()?,
            ))
        }));
        if entries.is_empty() {
            return Ok(());
        }
        let new_barcodes: HashMap<_, _> = entries
            .iter()
            .map(|&(_, item, barcode)| (item, barcode))
            .collect();
        let catalogue = collect_items(|request| query::list_items(rows, None, request))?;
        let mut owners: HashMap<_, _> = (catalogue.iter())
            .filter(|entry| !new_barcodes.contains_key(&*entry.item))
            .filter_map(|entry| Some((entry.barcode.as_deref()?, &*entry.item)))
            .collect();
        for (number, item, barcode) in entries {
            if let Some(other_item) = owners.insert(barcode, item) {
                bail!("row {number}: barcode {barcode:?} also belongs to the item {other_item:?}");
            }
        }
        Ok(())
    }
}

fn convert_row(kind: CatalogueKind, row: &Row) -> Result<Value> {
    let key_column = kind.key_column();
    let code = row.read_name(key_column)?;
    ensure!(
        !code.bytes().all(|byte| byte.is_ascii_punctuation()),
        "{key_column} {code:?} has only punctuation; delete the row"
    );
    let mut operation = json!({"type": format!("{key_column}.set"), key_column: code});
    for &column in kind.schema().optional {
        let text = normalize_name(row.get_cell(column));
        operation[column] = match (column, &*text.to_lowercase()) {
            (_, "") => continue,
            ("protected", "true" | "yes" | "y" | "x" | "1") => true.into(),
            ("protected", "false" | "no" | "n" | "0") => false.into(),
            ("protected", _) => bail!("protected is {text:?}; expected yes or no"),
            // A spreadsheet may have formatted it as a number, with separators or decimals.
            ("barcode", _) if !text.starts_with(['0', '+']) => {
                let number = parse_quantity(&text, None)
                    .ok()
                    .filter(|&number| number >= MIN_NUMERIC_BARCODE);
                number.map_or(text, |number| number.to_string()).into()
            }
            _ => text.into(),
        };
    }
    kumo_ledger::parse_operation(operation.to_string().as_bytes())?;
    Ok(operation)
}
