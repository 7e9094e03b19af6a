//! Workbooks, and CSV files as spreadsheets read and write them.

mod artifacts;
mod columns;
mod date;
mod export;
mod header;
mod import;
mod number;
mod options;
mod quotes;
mod shifts;
mod workbook;

pub use date::{DateOrder, parse_dates};
pub use export::CsvExport;
pub use import::{MAX_ROW_COUNT, Row, Schema, Sheet, read_rows};
pub use number::parse_quantity;
pub use options::FileOptions;

/// A spreadsheet may evaluate a cell that starts with one of these, also after spaces.
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
/// A spreadsheet saves a longer integer with an exponent.
const MAX_PLAIN_DIGITS: usize = 11;
/// The months in English, French, Spanish, Portuguese and German. A spreadsheet also reads their prefixes.
const MONTH_NAMES: &str = "january february march april may june july august september october november december \
    janvier février mars avril mai juin juillet août septembre octobre novembre décembre \
    enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre \
    janeiro fevereiro março maio junho julho setembro outubro novembro dezembro märz mrz juni juli oktober dezember";
/// The Boolean and error values of spreadsheets in those languages.
const CONSTANT_NAMES: &str = "true false vrai faux verdadero verdadeiro falso wahr falsch \
    #n/a #div/0! #name? #null! #num! #ref! #value!";

/// Whether an exported cell with `text` needs a leading apostrophe. Text that looks escaped needs
/// one too, so that the import restores every value.
fn needs_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['\t', '\r', '\n'])
        || text.trim_start().starts_with(FORMULA_PREFIXES)
        || is_reformatted(text)
        || artifacts::is_artifact(text)
}

/// Whether a spreadsheet reads `text` as a number or date and saves it differently, as it does `007`,
/// `1E5`, `(12)`, `2027-01` and `12JAN27`.
fn is_reformatted(text: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    if text.chars().all(is_digit) {
        return text.len() > MAX_PLAIN_DIGITS || (text.len() > 1 && text.starts_with('0'));
    }
    let text = text.trim().to_lowercase();
    if !text.contains(char::is_numeric) {
        return CONSTANT_NAMES.split(' ').any(|name| name == text);
    }
    let starts_with_letter = text.starts_with(char::is_alphabetic);
    let mut words = text.split(|character: char| !character.is_alphabetic());
    words.all(|word| match word {
        "" => true,
        "e" | "a" | "p" | "am" | "pm" | "st" | "nd" | "rd" | "th" | "de" | "年" | "月" | "日" => {
            !starts_with_letter
        }
        "t" if text.contains(':') => !starts_with_letter,
        // Exports of earlier releases escape any run of exponent letters.
        _ if word.bytes().all(|byte| byte == b'e') => !starts_with_letter,
        _ => word.len() >= 3 && MONTH_NAMES.split(' ').any(|name| name.starts_with(word)),
    })
}

/// Whether an export escapes `name` with an apostrophe that the importers of earlier releases keep.
pub(crate) fn has_newer_escape(name: &str) -> bool {
    let text = name.trim_start_matches('\'');
    let is_digit = |character: char| character.is_ascii_digit();
    let is_ascii_number = text.trim_start_matches([' ', '.']).starts_with(is_digit)
        && (text.chars()).all(|character| is_digit(character) || " .,:/+-%eE".contains(character));
    is_reformatted(text) && !is_ascii_number && !text.trim_start().starts_with(FORMULA_PREFIXES)
}
