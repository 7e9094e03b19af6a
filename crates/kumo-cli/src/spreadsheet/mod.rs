//! CSV files as spreadsheets read and write them.

mod export;
mod import;
mod number;
mod quotes;

pub use export::CsvExport;
pub use import::{CsvOptions, Row, Schema, read_rows};
pub use number::parse_quantity;

/// A spreadsheet may evaluate a cell that starts with one of these, also after spaces.
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
/// A spreadsheet saves a longer integer with an exponent.
const MAX_PLAIN_DIGITS: usize = 11;

/// Whether an exported cell with `text` needs a leading apostrophe. Text that looks escaped needs
/// one too, so that the import restores every value.
fn needs_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['\t', '\r', '\n'])
        || text.trim_start().starts_with(FORMULA_PREFIXES)
        || is_reformatted(text)
}

/// Whether a spreadsheet reads `text` as a number or date and saves it differently, as it does `007`,
/// `1E5` and `2027-01`.
fn is_reformatted(text: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    if text.chars().all(is_digit) {
        return text.len() > MAX_PLAIN_DIGITS || (text.len() > 1 && text.starts_with('0'));
    }
    text.trim_start_matches([' ', '.']).starts_with(is_digit)
        && (text.chars()).all(|character| is_digit(character) || " .,:/+-%eE".contains(character))
}
