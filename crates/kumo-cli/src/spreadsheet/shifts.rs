//! Finds a row whose cells an unquoted delimiter has shifted, as the comma of `1,200` does.

use anyhow::{Result, bail};
use csv::StringRecord;

use super::Schema;

/// The units of measure that can follow a decimal fraction, in the singular.
const UNIT_NAMES: &str = "mg g kg kilo gram kilogram lb oz t mt ton tonne ml cl l litre liter gallon mm cm m metre meter";

/// Checks the `records` below `header`, each with its row number.
///
/// Hand-written rows omit or add trailing delimiters, so a cell count alone shows no shift.
pub fn check_shifts(
    header: &[String],
    records: &[(u64, StringRecord)],
    delimiter: u8,
    schema: &Schema,
) -> Result<()> {
    let required_end = (header.iter())
        .rposition(|name| schema.required.contains(&name.as_str()))
        .map_or(0, |index| index + 1);
    let cell_counts = records.iter().map(|(_, record)| record.len());
    let min_cell_count = cell_counts.filter(|count| *count >= required_end).min();
    let quantity_index = header.iter().position(|name| name == "quantity");
    for (number, record) in records {
        let find_text = |start| record.iter().skip(start).find(|cell| !cell.is_empty());
        if let Some(cell) = find_text(header.len()) {
            bail!(
                "row {number}: the cell {cell:?} is beyond the last column; quote a cell that contains the delimiter"
            );
        }
        let exceeds_header = record.len() > header.len();
        let exceeds_other_row = Some(record.len()) > min_cell_count;
        if let Some(index) = quantity_index.filter(|_| delimiter == b',')
            && let (Some(quantity), Some(next)) = (record.get(index), record.get(index + 1))
            && let Some(digit_count) = count_integer_digits(next)
        {
            let is_digit_group = digit_count == 3 && quantity.chars().count() <= 3;
            let is_note = digit_count < 3 && header[index + 1] != "lot" && is_phrase(next);
            if exceeds_header
                || (exceeds_other_row && digit_count <= 3 && !is_note)
                || (is_digit_group && header[index + 1].is_empty())
            {
                bail!(
                    "row {number}: {quantity},{next} may be one quantity or two cells; write a quantity without a comma, or name every column and give every row {} cells",
                    header.len()
                );
            }
        }
        if exceeds_header
            && (exceeds_other_row || records.len() == 1)
            && find_text(required_end).is_some()
        {
            bail!(
                "row {number}: it has {} cells, and the header has {}; quote a cell that contains the delimiter",
                record.len(),
                header.len()
            );
        }
    }
    Ok(())
}

/// Whether `cell` has several words, none of which is in `UNIT_NAMES`.
fn is_phrase(cell: &str) -> bool {
    let text = cell.to_lowercase();
    let mut words = (text.trim_start_matches(|character: char| !character.is_alphabetic()))
        .split_whitespace()
        .map(|word| word.trim_end_matches('s'));
    words.clone().count() > 1 && words.all(|word| UNIT_NAMES.split(' ').all(|name| name != word))
}

/// Counts the digits before the decimal point, if `cell` is a plain number with an optional unit.
fn count_integer_digits(cell: &str) -> Option<usize> {
    let cell = cell
        .trim_end_matches(|character: char| character.is_alphabetic() || character.is_whitespace());
    let (integer, fraction) = cell.split_once('.').unwrap_or((cell, ""));
    let is_number = integer
        .chars()
        .chain(fraction.chars())
        .all(char::is_numeric);
    (is_number && !integer.is_empty()).then(|| integer.chars().count())
}
