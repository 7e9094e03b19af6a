//! CSV files as spreadsheets read and write them.

mod export;
mod import;
mod number;

pub use export::CsvExport;
pub use import::{CsvOptions, Row, Schema, read_rows};
pub use number::parse_quantity;

/// A spreadsheet may evaluate a cell that starts with one of these, also after spaces.
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Whether an exported cell with `text` needs a leading apostrophe. Text that looks escaped needs
/// one too, so that the import restores every value.
fn needs_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['\t', '\r', '\n']) || text.trim_start().starts_with(FORMULA_PREFIXES)
}
