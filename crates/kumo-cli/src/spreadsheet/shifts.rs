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
    let has_long_codes = are_long_codes(
        records
            .iter()
            .filter_map(|(_, record, _)| record.get(quantity_index? + 1)),
    );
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
                && (line.contains(&format!("{quantity},\"{next}"))
                    || (!is_digit_group && line.contains(&format!("{quantity}, {next}"))));
            let is_quoted = line.contains(&format!("\"{quantity}\",\"{next}\""));
            if (exceeds_header && (exceeds_other_row || !has_long_codes))
                || (exceeds_other_row && digit_count <= 3 && !is_separated && !is_quoted)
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
        if exceeds_header
            && delimiter == b','
            && find_text(required_end).is_some()
            && let Some(text) =
                quantity_index.and_then(|index| find_comma_before_number(line, index))
        {
            bail!(
                "row {number}: {text:?} may be one cell or two; quote it if it is one, or else give every row {} cells",
                header.len()
            );
        }
        if (exceeds_other_row || (exceeds_header && find_text(required_end).is_some()))
            && delimiter == b','
            && quantity_index.is_some()
            && let Some(text) = find_punctuation(header, line)
        {
            bail!(
                "row {number}: {text:?} may be one cell or two; quote it if it is one, or else remove the space"
            );
        }
    }
    Ok(())
}

/// Whether `cells` are no digit groups or fractions, which have up to 3 digits apart from trailing zeros,
/// and no shifted quantities of up to 5 digits.
fn are_long_codes<'a>(cells: impl Iterator<Item = &'a str> + Clone) -> bool {
    let mut numbers = cells.filter(|cell| count_integer_digits(cell).is_some());
    let is_long = |cell: &str| count_integer_digits(cell) > Some(3);
    numbers
        .clone()
        .all(|cell| count_integer_digits(cell) > Some(5) && !cell.trim_end_matches('0').is_empty())
        && numbers.any(|cell| is_long(cell.trim_end_matches('0')))
}

/// Returns two adjacent cells that may be one text with a comma before a number, such as `size 7,5`.
fn find_comma_before_number(line: &str, quantity_index: usize) -> Option<String> {
    let mut is_quoted = false;
    let cells = Vec::from_iter(line.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    }));
    // Joining two cells before the quantity makes the next cell the quantity.
    let next_digit_count =
        (cells.get(quantity_index + 1)).and_then(|cell| count_integer_digits(cell));
    let (_, pair) = cells.windows(2).enumerate().find(|(index, pair)| {
        (*index > quantity_index || (*index < quantity_index && next_digit_count.is_some()))
            && (pair[0].ends_with(char::is_numeric)
                || (pair[1].starts_with(' ') && !pair[0].starts_with(' ')))
            && count_integer_digits(pair[1].trim_start())
                .is_some_and(|digit_count| digit_count <= 3)
    })?;
    Some(pair.join(","))
}

/// Returns two adjacent text cells that `line` separates with a comma and a space, unlike its other cells.
fn find_punctuation(header: &[String], line: &str) -> Option<String> {
    let cells = Vec::from_iter(line.split(',').take_while(|cell| !cell.contains('"')));
    let pairs = || {
        (cells.windows(2).zip(header.windows(2)))
            .filter(|(pair, _)| pair.iter().all(|cell| !cell.trim().is_empty()))
    };
    pairs().find(|(pair, _)| !pair[1].starts_with(' '))?;
    let (pair, _) = pairs().find(|(pair, columns)| {
        pair[1].starts_with(' ') && columns.iter().all(|name| name != "quantity")
    })?;
    Some(pair.join(","))
}

/// Counts the leading digits of `cell`, unless it is a code or a date, such as `12JAN27` or `27-01`.
fn count_integer_digits(cell: &str) -> Option<usize> {
    let suffix = cell.trim_start_matches(char::is_numeric);
    let digit_count = cell[..cell.len() - suffix.len()].chars().count();
    let unit =
        (suffix.strip_prefix('.')).map_or(suffix, |text| text.trim_start_matches(char::is_numeric));
    // A unit has at most one digit, as `m3` does.
    let attached = unit
        .chars()
        .take_while(|character| !character.is_whitespace());
    let is_code = attached.filter(|character| character.is_numeric()).count() > 1
        || unit.starts_with(['-', '/']);
    (digit_count > 0 && !is_code).then_some(digit_count)
}
