//! Finds a row whose cells an unquoted delimiter may have shifted, as the comma of `1,200` does.

use anyhow::{Result, bail};

use super::header::{Header, is_number_with_unit};

/// Fails if a row has a second reading, in which two adjacent cells are one.
///
/// `raw_cells` are `cells` with their quotes and spaces. `is_rectangular` says that every row of the file has
/// the header's cell count, which shows that no delimiter is text. Hand-written rows omit or add trailing delimiters.
pub fn check_shift(
    cells: &[&str],
    raw_cells: &[&str],
    header: &Header<'_>,
    is_rectangular: bool,
) -> Result<()> {
    let (names, delimiter) = (&header.names, header.delimiter);
    if let Some(cell) = cells.iter().skip(names.len()).find(|cell| !cell.is_empty()) {
        bail!(
            "the cell {cell:?} is beyond the last column; quote a cell that contains the delimiter"
        );
    }
    let has_unnamed_cell =
        (names.iter().zip(cells)).any(|(name, cell)| name.is_empty() && !cell.is_empty());
    // Only a comma is usual in names and numbers.
    if (is_rectangular && !has_unnamed_cell) || (delimiter != ',' && cells.len() <= names.len()) {
        return Ok(());
    }
    for (index, pair) in raw_cells.windows(2).enumerate().rev() {
        let is_joinable = |cell: &&str| !cell.trim().is_empty() && !cell.starts_with('"');
        if !pair.iter().all(is_joinable) || (is_rectangular && !names[index + 1].is_empty()) {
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
        let is_valid = match names[index].as_str() {
            "quantity" => {
                header.has_required_cells(&reading) && is_number_with_unit(cells[index + 1])
            }
            _ => header.has_row_form(&reading),
        };
        let mut columns = header.schema.required.iter().chain(&["lot"]);
        if is_valid
            && columns
                .any(|column| header.get_cell(cells, column) != header.get_cell(&reading, column))
        {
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
    Ok(())
}
