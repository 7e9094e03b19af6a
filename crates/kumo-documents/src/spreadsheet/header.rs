//! The columns of a file, and the form of its rows.

use super::{Schema, parse_quantity};

/// A cell with this many hexadecimal digits is taken for a key, which may be mistyped.
const MIN_KEY_HEX_DIGITS: usize = 32;

/// The header row of a file.
pub struct Header<'a> {
    /// The normalized name of each column, which may be empty or unknown.
    pub names: Vec<String>,
    pub delimiter: char,
    /// Whether the first name is in quotes.
    pub is_quoted: bool,
    pub schema: &'a Schema,
}

impl Header<'_> {
    /// Whether `cells` has a number, with or without a unit, as its `quantity`, or a key as its `public_key`.
    pub fn has_value_cell(&self, cells: &[&str]) -> bool {
        self.has_matching_value(cells, |cell| {
            has_quantity_form(cell) || is_number_with_unit(cell)
        })
    }

    /// Whether `cells` has every required cell, with a number as its `quantity` or a key as its `public_key`.
    pub fn has_row_form(&self, cells: &[&str]) -> bool {
        self.has_required_cells(cells) && self.has_matching_value(cells, has_quantity_form)
    }

    /// Whether `cells` has text in every required column.
    pub fn has_required_cells(&self, cells: &[&str]) -> bool {
        (self.schema.required.iter()).all(|column| !self.get_cell(cells, column).is_empty())
    }

    /// The element of `cells` in `column`, which is empty if the header or the row lacks that column.
    pub fn get_cell<'a>(&self, cells: &[&'a str], column: &str) -> &'a str {
        let index = self.names.iter().position(|name| name == column);
        index.and_then(|index| cells.get(index)).unwrap_or(&"")
    }

    fn has_matching_value(&self, cells: &[&str], is_quantity: fn(&str) -> bool) -> bool {
        let key = self.get_cell(cells, "public_key");
        is_quantity(self.get_cell(cells, self.schema.quantity_column()))
            || key.chars().filter(char::is_ascii_hexdigit).count() >= MIN_KEY_HEX_DIGITS
    }
}

/// Whether `cell` is a valid or an invalid number, and neither a date nor a time.
fn has_quantity_form(cell: &str) -> bool {
    let is_date =
        cell.trim_start_matches('-').contains(['/', '-', ':']) || cell.matches('.').count() > 1;
    parse_quantity(cell, None).is_ok()
        || (cell.contains(char::is_numeric) && !cell.contains(char::is_alphabetic) && !is_date)
}

/// Whether `cell` starts with a number, and is no code or date, such as `12JAN27` or `27-01`.
pub fn is_number_with_unit(cell: &str) -> bool {
    let unit =
        cell.trim_start_matches(|character: char| character.is_numeric() || character == '.');
    let attached_unit = unit.split(char::is_whitespace).next().unwrap_or_default();
    // A unit has at most one digit, as `m3` does.
    cell.starts_with(char::is_numeric)
        && attached_unit.matches(char::is_numeric).count() <= 1
        && !unit.starts_with(['-', '/'])
}
