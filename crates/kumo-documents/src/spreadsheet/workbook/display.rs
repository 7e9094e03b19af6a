//! Makes the cells below a header read as their user sees them, or names the cell that cannot.

use anyhow::{Result, bail, ensure};
use calamine::Dimensions;

use super::markup::Markup;
use super::{MAX_UNCOMPRESSED_BYTES, Worksheet};

/// The columns whose cells are no names.
const VALUE_COLUMNS: [&str; 6] = [
    "quantity",
    "counted",
    "ledger",
    "counted_at",
    "note",
    "protected",
];

const DASHES: [char; 4] = ['-', '\u{2013}', '\u{2014}', '\u{2212}'];

/// A number or a date, with a format other than General.
pub struct FormattedCell {
    pub format_code: std::rc::Rc<str>,
    /// The month and the day of a date.
    pub date: Option<[u8; 2]>,
}

/// Returns `format_code` in lower case, without its literals.
fn list_symbols(format_code: &str) -> String {
    let (code, mut symbols) = (format_code.to_lowercase(), String::new());
    // Every second part is a literal, a locale or a colour, and `\`, `_` and `*` take one character as a literal.
    let mut characters = code.split(['"', '[', ']']).step_by(2).flat_map(str::chars);
    while let Some(character) = characters.next() {
        match character {
            '\\' | '_' | '*' => drop(characters.next()),
            _ => symbols.push(character),
        }
    }
    symbols
}

impl FormattedCell {
    /// Returns the format's section `index`, or the first if it has none. With a condition, any section may apply.
    fn list_sections(&self, index: usize) -> Vec<&str> {
        let sections = Vec::from_iter(self.format_code.split(';').take(3));
        match ["[<", "[>", "[="]
            .iter()
            .any(|start| self.format_code.contains(start))
        {
            true => sections,
            false => vec![*sections.get(index).unwrap_or(&sections[0])],
        }
    }

    /// Whether the format shows the year, the month and the day.
    fn list_date_parts(&self) -> [bool; 3] {
        let symbols = list_symbols(&self.format_code);
        ['y', 'm', 'd'].map(|symbol| symbols.contains(symbol))
    }

    /// Whether the format shows a positive number as a percentage, or in thousands by a comma after its last digit.
    fn scales_number(&self) -> bool {
        self.list_sections(0)
            .into_iter()
            .map(list_symbols)
            .any(|section| {
                let suffix = section
                    .rsplit_once(['0', '#', '?'])
                    .map(|(_, suffix)| suffix);
                section.contains('%')
                    || section.contains(",.")
                    || suffix.is_some_and(|text| text.starts_with(','))
            })
    }

    /// Whether the format may show neither a digit, a dash nor a word for zero, as `0;-0;;@` and `#,###` do.
    pub fn hides_zero(&self) -> bool {
        self.list_sections(2).into_iter().any(|section| {
            let symbols = list_symbols(section);
            let mut literals = section.split('"').skip(1).step_by(2);
            // Beside a placeholder, a word is a unit.
            let has_word = !symbols.contains(['#', '?'])
                && literals
                    .clone()
                    .any(|text| text.contains(char::is_alphanumeric));
            let has_dash = symbols.contains(DASHES)
                || literals.any(|text| text.trim().starts_with(DASHES))
                || section
                    .split('\\')
                    .skip(1)
                    .any(|text| text.starts_with(DASHES));
            let is_white = section.to_lowercase().contains("[white]");
            is_white
                || !(has_dash || has_word || symbols.contains('0') || symbols.contains("general"))
        })
    }
}

fn check_zero_is_visible(row_number: u64, text: &str, hides_zero: bool) -> Result<()> {
    ensure!(
        !(hides_zero && text == "0"),
        "row {row_number}: counted looks empty, but is a 0 that its format or the worksheet's options hide; clear the cell, or show the 0"
    );
    Ok(())
}

/// Whether `text` is a date whose meaning depends on the order of day and month.
fn is_numeric_date(text: &str) -> bool {
    let parts = Vec::from_iter(
        text.split(['/', '-', '.', ' '])
            .filter(|part| !part.is_empty()),
    );
    parts.len() >= 3
        && parts[0].len() <= 2
        && parts[..2].iter().all(|part| part.parse::<u8>().is_ok())
}

impl Worksheet {
    /// `columns` has the schema's name of each column of the header in row `header_number`.
    pub fn apply_display(
        &mut self,
        header_number: u64,
        columns: &[Option<&'static str>],
        merged_ranges: &[Dimensions],
        markup: &Markup,
    ) -> Result<()> {
        let get_column = |index: usize| columns.get(index).copied().flatten();
        let body_rows = header_number + 1..;
        if let Some(number) = (markup.hidden_rows.range(body_rows.clone()))
            .find(|number| self.rows.contains_key(number))
        {
            bail!("row {number} is hidden or filtered out; show it, or delete it");
        }
        for (index, column) in columns.iter().enumerate() {
            let Some(column @ ("quantity" | "counted")) = *column else {
                continue;
            };
            ensure!(
                !markup.hidden_columns.contains(&index),
                "the column {column} is hidden; show it, or delete it"
            );
            let hides_zero = column == "counted" && markup.may_hide_zero(index);
            for (&number, cells) in self.rows.range(body_rows.clone()) {
                let text = cells.get(index).map_or("", String::as_str);
                check_zero_is_visible(number, text, hides_zero)?;
            }
        }
        for &(number, index) in markup.uncomputed_cells.range((header_number + 1, 0)..) {
            if let Some(column) = get_column(index) {
                bail!(
                    "row {number}: {column} is a formula that has not been computed; open the file in a spreadsheet, and save it"
                );
            }
        }
        for &(number, index) in self
            .fractional_cells
            .iter()
            .filter(|(number, _)| *number > header_number)
        {
            if let Some(column @ ("quantity" | "counted")) = get_column(index) {
                bail!("row {number}: {column} is not a whole number; use a smaller unit");
            }
        }
        let mut ambiguous_date_row = None;
        for (&(number, index), cell) in self.formatted_cells.range((header_number + 1, 0)..) {
            let (Some(column), Some(text)) = (
                get_column(index),
                self.rows
                    .get_mut(&number)
                    .and_then(|cells| cells.get_mut(index)),
            ) else {
                continue;
            };
            match (column, cell.date) {
                ("expires_on", Some(_)) if cell.list_date_parts() == [true, true, false] => {
                    text.truncate("YYYY-MM".len())
                }
                // The library calls a built-in format of another locale General.
                ("expires_on", Some(_))
                    if cell.list_date_parts() != [true; 3]
                        && *cell.format_code != *super::GENERAL_FORMAT =>
                {
                    bail!(
                        "row {number}: expires_on has the format {:?}, which may show only a part of its date; format it as YYYY-MM-DD",
                        cell.format_code
                    )
                }
                ("expires_on", Some([month, day])) if day <= 12 && day != month => {
                    ambiguous_date_row = ambiguous_date_row.or(Some(number))
                }
                ("expires_on", _) => {}
                ("counted_at", Some(_)) => bail!(
                    "row {number}: counted_at is a date cell, which has no time zone; type it as text, such as 2027-01-31T17:00:00+03:00"
                ),
                ("quantity" | "counted", None) if cell.scales_number() => bail!(
                    "row {number}: {column} has the format {:?}, which shows another number than its value {text}; give it the format General",
                    cell.format_code
                ),
                ("counted", None) => check_zero_is_visible(number, text, cell.hides_zero())?,
                _ if VALUE_COLUMNS.contains(&column) => {}
                (_, None)
                    if cell.format_code.bytes().all(|byte| byte == b'0')
                        && text.bytes().all(|byte| byte.is_ascii_digit()) =>
                {
                    *text = format!(
                        "{text:0>width$}",
                        width = cell.format_code.len().min(kumo_ledger::MAX_NAME_BYTES)
                    );
                }
                _ => bail!(
                    "row {number}: {column} is a number or a date with the format {:?}; format the column as text, and type it as it is shown",
                    cell.format_code
                ),
            }
        }
        if let Some((date_number, index)) = ambiguous_date_row.zip(
            columns
                .iter()
                .position(|column| *column == Some("expires_on")),
        ) {
            for (number, cells) in self.rows.range(body_rows) {
                ensure!(
                    !cells.get(index).is_some_and(|text| is_numeric_date(text)),
                    "row {number}: expires_on is text, and in row {date_number} a date, whose day and month the spreadsheet may have swapped; write every date as YYYY-MM-DD"
                );
            }
        }
        self.fill_merged_cells(header_number, get_column, merged_ranges)
    }

    /// Gives each row of a merged range the value of its first.
    fn fill_merged_cells(
        &mut self,
        header_number: u64,
        get_column: impl Fn(usize) -> Option<&'static str>,
        ranges: &[Dimensions],
    ) -> Result<()> {
        let mut byte_count = 0;
        for range in ranges {
            let ([first, last], index) = (
                [range.start.0, range.end.0].map(|row| u64::from(row) + 1),
                range.start.1 as usize,
            );
            let text = self.rows.get(&first).and_then(|cells| cells.get(index));
            let Some((column, text)) = get_column(index)
                .zip(text.cloned())
                .filter(|_| header_number < first && first < last)
            else {
                continue;
            };
            for (number, cells) in self.rows.range_mut(first + 1..=last) {
                ensure!(
                    !["quantity", "counted"].contains(&column),
                    "row {number}: {column} is merged with that of row {first}; give each row its own"
                );
                byte_count += (text.len() + (index + 1) * size_of::<String>()) as u64;
                ensure!(
                    byte_count <= MAX_UNCOMPRESSED_BYTES,
                    "its merged cells have more than {MAX_UNCOMPRESSED_BYTES} bytes; split it"
                );
                cells.resize(cells.len().max(index + 1), String::new());
                cells[index].clone_from(&text);
            }
        }
        Ok(())
    }
}
