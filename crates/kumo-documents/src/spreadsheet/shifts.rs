//! Finds a row whose cells an unquoted delimiter may have shifted, as the comma of `1,200` does.

use anyhow::{Result, bail};

use super::header::{Header, is_number_with_unit};
use super::parse_quantity;

/// Two adjacent cells that are one in another valid reading of their row.
pub struct JoinedCell {
    pub column: &'static str,
    pub text: String,
    /// Whether the comma has the form of text: it groups digits, or it is the only one of its row before a space.
    pub has_text_comma: bool,
}

/// Fails if a row has a second reading, in which two adjacent cells are one. In a rectangular file, that reading also
/// omits the last cell, so it is returned as a mere possibility.
///
/// `raw_cells` are `cells` with their quotes and spaces. `is_rectangular` says that every row of the file has
/// the header's cell count. Hand-written rows omit or add trailing delimiters.
pub fn check_shift(
    cells: &[&str],
    raw_cells: &[&str],
    header: &Header<'_>,
    is_rectangular: bool,
) -> Result<Vec<JoinedCell>> {
    let (names, delimiter) = (&header.names, header.delimiter);
    if let Some(cell) = cells.iter().skip(names.len()).find(|cell| !cell.is_empty()) {
        bail!(
            "the cell {cell:?} is beyond the last column; quote a cell that contains the delimiter"
        );
    }
    // Only a comma is usual in names and numbers.
    if delimiter != ',' && cells.len() <= names.len() {
        return Ok(Vec::new());
    }
    let (quantity_column, mut joined_cells) = (header.schema.quantity_column(), Vec::new());
    for (index, pair) in raw_cells.windows(2).enumerate().rev() {
        let is_joinable = |cell: &&str| !cell.trim().is_empty() && !cell.starts_with('"');
        if !pair.iter().all(is_joinable) {
            continue;
        }
        // A lot is a code, so a delimiter in it is punctuation, or adds a cell to a complete row.
        if names[index] == "lot"
            && !pair[1].starts_with(' ')
            && cells.len() <= names.len()
            && !is_number_with_unit(cells[index + 1])
        {
            continue;
        }
        let joined_cell = format!("{}{delimiter}{}", pair[0].trim_start(), pair[1].trim_end());
        let reading = [&cells[..index], &[&joined_cell], &cells[index + 2..]].concat();
        let is_valid = match names[index] == quantity_column {
            true => header.has_required_cells(&reading) && is_number_with_unit(cells[index + 1]),
            false => header.has_row_form(&reading),
        };
        let mut columns = header
            .schema
            .required
            .iter()
            .copied()
            .chain(["lot", quantity_column]);
        if is_valid
            && columns
                .any(|column| header.get_cell(cells, column) != header.get_cell(&reading, column))
        {
            if is_rectangular && !names[index + 1].is_empty() {
                let has_text_comma = match names[index] == quantity_column {
                    true => parse_quantity(&joined_cell, Some('.')).is_ok(),
                    false => raw_cells
                        .iter()
                        .enumerate()
                        .all(|(other, cell)| cell.starts_with(' ') == (other == index + 1)),
                };
                let column = ["site", "item", quantity_column]
                    .into_iter()
                    .find(|column| *column == names[index]);
                joined_cells.extend(column.map(|column| JoinedCell {
                    column,
                    text: joined_cell,
                    has_text_comma,
                }));
                continue;
            }
            bail!(
                "{joined_cell:?} may be one {} or two cells; quote it if it is one, or else name every column and give every row {} cells",
                if names[index].is_empty() {
                    "cell"
                } else {
                    &names[index]
                },
                names.len()
            );
        }
    }
    Ok(joined_cells)
}
