//! Finds a row whose cells an unquoted delimiter has shifted, as the comma of `1,200` does.

use anyhow::{Result, bail};
use csv::StringRecord;

use super::Schema;

/// Checks the `records` below `header`, each with its row number and its first line.
///
/// Hand-written rows omit or add trailing delimiters, so a cell count alone shows no shift.
pub fn check_shifts(
    header: &[String],
    records: &[(u64, StringRecord, &str)],
    delimiter: u8,
    schema: &Schema,
) -> Result<()> {
    let required_end = (header.iter())
        .rposition(|name| schema.required.contains(&name.as_str()))
        .map_or(0, |index| index + 1);
    let cell_counts = records.iter().map(|(_, record, _)| record.len());
    let min_cell_count = cell_counts.filter(|count| *count >= required_end).min();
    let quantity_index = header.iter().position(|name| name == "quantity");
    for (number, record, line) in records {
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
            let is_separated = next.contains(' ')
                && [' ', '"']
                    .iter()
                    .any(|mark| line.contains(&format!("{quantity},{mark}{next}")));
            if exceeds_header
                || (exceeds_other_row && digit_count <= 3 && !is_separated)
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
        if exceeds_other_row
            && quantity_index.is_some()
            && let Some(text) = find_punctuation(header, record, line)
        {
            bail!(
                "row {number}: {text:?} may be one cell or two; quote it if it is one, or else remove the space"
            );
        }
    }
    Ok(())
}

/// Returns two adjacent text cells that `line` separates with a comma and a space, unlike its other cells.
fn find_punctuation(header: &[String], record: &StringRecord, line: &str) -> Option<String> {
    let pairs = || record.iter().zip(record.iter().skip(1));
    pairs().find(|(left, right)| !right.is_empty() && line.contains(&format!("{left},{right}")))?;
    (pairs().zip(header.windows(2)))
        .filter(|((left, right), columns)| {
            !left.is_empty() && !right.is_empty() && columns.iter().all(|name| name != "quantity")
        })
        .map(|((left, right), _)| format!("{left}, {right}"))
        .find(|text| line.contains(text))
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
