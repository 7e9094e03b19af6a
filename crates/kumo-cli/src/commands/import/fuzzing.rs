//! The check behind the fuzz target `csv`.

use std::collections::HashMap;

use kumo_documents::import::{
    CatalogueFile, CatalogueKind, STOCK_SCHEMA, StockFile, convert_stock,
};
use kumo_documents::spreadsheet::{CsvExport, FileOptions, read_rows};
use serde_json::Value;

use super::members::{MEMBER_SCHEMA, convert_member};

const ENCODINGS: [&str; 4] = ["utf-8", "windows-1252", "utf-16le", "shift_jis"];
const STOCK_COLUMNS: &[&str] = &["site", "item", "quantity", "lot", "note"];

/// Imports `input` as members, items and stock. Its first byte selects the encoding and the decimal separator.
///
/// # Panics
/// If a row number is wrong, or if the export of the imported stock imports as other stock.
pub fn check_csv(input: &[u8]) {
    let Some((&selector, bytes)) = input.split_first() else {
        return;
    };
    let encoding = ENCODINGS[usize::from(selector) % ENCODINGS.len()];
    let separator = [None, Some('.'), Some(','), None][usize::from(selector >> 6)];
    let options = FileOptions {
        encoding: Some(encoding.to_owned()),
        ..FileOptions::default()
    };
    let _ = CatalogueFile::parse(CatalogueKind::Items, bytes, &options);
    let _ = StockFile::parse(bytes, &options);
    if let Ok(sheet) = read_rows(bytes, &MEMBER_SCHEMA, &options) {
        let mut seen_rows = HashMap::new();
        for row in &sheet.rows {
            let _ = convert_member(row, &mut seen_rows);
        }
    }
    let Some(operations) = read_stock(bytes, &options, separator) else {
        return;
    };
    let mut exported = Vec::new();
    let mut export = CsvExport::new(STOCK_COLUMNS);
    export.write_rows(&mut exported, &operations).unwrap();
    let reimported = read_stock(&exported, &FileOptions::default(), None);
    assert_eq!(reimported.unwrap_or_default(), operations);
}

/// Returns the operations of the valid rows, or `None` if `bytes` is no table of stock.
fn read_stock(bytes: &[u8], options: &FileOptions, separator: Option<char>) -> Option<Vec<Value>> {
    let rows = read_rows(bytes, &STOCK_SCHEMA, options).ok()?.rows;
    let line_break_count = bytes.iter().filter(|byte| b"\r\n".contains(byte)).count() as u64;
    assert!(rows.is_sorted_by(|first, second| first.number < second.number));
    assert!((rows.iter()).all(|row| (2..=line_break_count + 1).contains(&row.number)));
    let operations = rows
        .iter()
        .filter_map(|row| convert_stock(row, separator).ok());
    Some(operations.collect())
}
