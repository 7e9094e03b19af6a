//! Reads a table from CSV with any delimiter, title rows, empty rows and column order.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use encoding_rs::Encoding;
use kumo_ledger::names::clean_name;

use super::artifacts::{RunningSums, check_name, has_total_word};
use super::header::Header;
use super::quotes::{check_quotes, split_record};
use super::shifts::check_shift;
use super::{needs_escape, parse_quantity};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is searched for in this many non-empty rows.
const MAX_HEADER_SEARCH_ROWS: usize = 50;

/// How to decode a CSV file.
#[derive(Debug, clap::Args)]
pub struct CsvOptions {
    /// Character encoding of a file with no byte-order mark, such as windows-1252.
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label(label.as_bytes()).context("unknown encoding")
}

/// The columns of a table.
pub struct Schema {
    pub required: &'static [&'static str],
    pub optional: &'static [&'static str],
}

/// One non-empty row below the header.
#[derive(Debug, PartialEq)]
pub struct Row {
    /// The line of the file on which the row starts, from 1.
    pub number: u64,
    cells: BTreeMap<&'static str, String>,
}

impl Row {
    /// The trimmed text in `column`, which is empty if the file has no such column.
    pub fn get_cell(&self, column: &str) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }
}

/// The rows of a file, and the names of the columns that the schema does not have.
pub struct Sheet {
    pub rows: Vec<Row>,
    pub ignored_columns: Vec<String>,
    /// The non-empty rows above the header, which are ignored.
    pub title_row_numbers: Vec<u64>,
}

/// Parses `bytes`. An error names the first invalid row.
pub fn read_rows(bytes: &[u8], schema: &Schema, options: &CsvOptions) -> Result<Sheet> {
    let (text, encoding, has_errors) = options.encoding.decode(bytes);
    if has_errors {
        let line_number = text
            .lines()
            .take_while(|line| !line.contains('\u{fffd}'))
            .count()
            + 1;
        bail!(
            "row {line_number} is not valid {}; save the file as \"CSV UTF-8\", or pass --encoding, such as --encoding windows-1252",
            encoding.name()
        );
    }
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let count_required = |record: &StringRecord| {
        let names = get_column_names(record);
        schema
            .required
            .iter()
            .filter(|column| names.iter().any(|name| name == *column))
            .count()
    };
    let mut closest = None;
    for delimiter in DELIMITERS {
        let mut records = read_records(&text, delimiter);
        let mut titles = Vec::new();
        for (number, record, source) in records.by_ref().take(MAX_HEADER_SEARCH_ROWS) {
            let match_count = count_required(&record);
            if match_count == schema.required.len() {
                let header_index = titles.len();
                let records = titles
                    .into_iter()
                    .chain([(number, record, source)])
                    .chain(records);
                return read_table(records.collect(), header_index, delimiter, schema);
            }
            if match_count > closest.as_ref().map_or(0, |(count, _)| *count) {
                closest = Some((match_count, get_column_names(&record)));
            }
            titles.push((number, record, source));
        }
    }
    let found = closest.map(|(_, names)| names).unwrap_or_default();
    let missing: Vec<_> = schema
        .required
        .iter()
        .filter(|column| !found.iter().any(|name| name == *column))
        .collect();
    bail!(
        "the header row lacks the columns {missing:?}; it needs {:?} and may have {:?}",
        schema.required,
        schema.optional
    )
}

/// Reads the non-empty `records` of a file, of which the one at `header_index` is the header.
fn read_table(
    records: Vec<(u64, StringRecord, &str)>,
    header_index: usize,
    delimiter: u8,
    schema: &Schema,
) -> Result<Sheet> {
    let header = Header {
        names: get_column_names(&records[header_index].1),
        delimiter: delimiter.into(),
        is_quoted: records[header_index].2.starts_with('"'),
        schema,
    };
    let quantity_index = header.names.iter().position(|name| name == "quantity");
    let is_rectangular =
        (records[header_index..].iter()).all(|(_, record, _)| record.len() == header.names.len());
    let mut body = Vec::new();
    for (index, (number, record, source)) in records.iter().enumerate() {
        let is_data = index > header_index && get_column_names(record) != header.names;
        let check_record = || {
            let raw_cells = split_record(source, header.delimiter)?;
            ensure!(
                raw_cells.len() == record.len(),
                "a byte order mark precedes a quote"
            );
            check_quotes(&raw_cells, &header)?;
            match is_data {
                true => check_shift(&Vec::from_iter(record), &raw_cells, &header, is_rectangular),
                false => Ok(()),
            }
        };
        check_record().map_err(|error| anyhow!("row {number}: {error}"))?;
        body.extend(is_data.then_some((*number, record)));
    }
    let mut title_row_numbers = Vec::new();
    for (number, record, source) in &records[..header_index] {
        ensure!(
            !header.has_row_form(&Vec::from_iter(record))
                || quantity_index.is_some_and(|index| {
                    let rows = records[header_index + 1..].iter().map(|(_, row, _)| row);
                    is_numbered_title(record, index, rows)
                }),
            "row {number}: it looks like data, but is above the header in row {}; move the header to the top, or delete this row if it is a title",
            records[header_index].0
        );
        title_row_numbers.extend((!source.starts_with("sep=")).then_some(*number));
    }
    Ok(Sheet {
        title_row_numbers,
        ..read_body(&header.names, &body, schema)?
    })
}

/// Whether the cell of `record` at `quantity_index` is a year or a page number, as the cell before it shows. A site
/// or an item can have such a name too, so `record` must also start with a title such as `Stock report`, have no
/// word that may be a name, and share no other cell with `rows`.
fn is_numbered_title<'a>(
    record: &StringRecord,
    quantity_index: usize,
    mut rows: impl Iterator<Item = &'a StringRecord>,
) -> bool {
    const NUMBER_LABELS: &str = "page week month quarter year version";
    const YEAR_LABELS: &str = "january february march april may june july august september october november december \
        jan feb mar apr jun jul aug sep sept oct nov dec q1 q2 q3 q4";
    const TITLE_WORDS: &str =
        "stock inventory report opening closing count list sheet balance weekly monthly annual";
    let (Some(label_index), Ok(number)) = (
        quantity_index.checked_sub(1),
        record[quantity_index].parse::<u16>(),
    ) else {
        return false;
    };
    let split_words = |cell: &str| {
        Vec::from_iter(
            (cell.split_whitespace()).map(|word| word.trim_end_matches([':', '.']).to_lowercase()),
        )
    };
    let contains_word = |list: &str, word: &str| list.split(' ').any(|other| other == word);
    let count_words = |index: usize, list| {
        (split_words(&record[index]).iter())
            .filter(|word| contains_word(list, word))
            .count()
    };
    let is_year = (2000..2100).contains(&number) && count_words(label_index, YEAR_LABELS) > 0;
    let has_name = record.iter().flat_map(split_words).any(|word| {
        word.parse::<u16>().is_err()
            && ![TITLE_WORDS, YEAR_LABELS, NUMBER_LABELS]
                .iter()
                .any(|list| contains_word(list, &word))
    });
    let shares_cell = |row: &StringRecord| {
        (record.iter().zip(row).enumerate()).any(|(index, (cell, other))| {
            index != quantity_index && !cell.is_empty() && cell == other
        })
    };
    (is_year || count_words(label_index, NUMBER_LABELS) > 0)
        && count_words(0, TITLE_WORDS) >= 2
        && !has_name
        && !rows.any(shares_cell)
}

/// Returns the non-empty records of `text`, each with its line number and the text from its start on.
fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, StringRecord, &str)> {
    let mut builder = csv::ReaderBuilder::new();
    builder
        .has_headers(false)
        .flexible(true)
        .trim(csv::Trim::All)
        .delimiter(delimiter);
    // A flexible reader of valid UTF-8 in memory has no errors.
    let records = builder
        .from_reader(text.as_bytes())
        .into_records()
        .flatten();
    records
        .filter(|record| record.iter().any(|cell| !cell.is_empty()))
        .map(|record| {
            let (line, offset) = record
                .position()
                .map_or((0, 0), |position| (position.line(), position.byte()));
            // The position is that of the blank lines that the reader skipped before the record.
            let blank_line_count = text.as_bytes()[offset as usize..]
                .iter()
                .take_while(|byte| **byte == b'\n')
                .count();
            let source = &text[offset as usize + blank_line_count..];
            (line + blank_line_count as u64, record, source)
        })
}

fn get_column_names(record: &StringRecord) -> Vec<String> {
    record
        .iter()
        .map(|cell| {
            clean_name(clean_cell(cell))
                .to_lowercase()
                .replace([' ', '-'], "_")
        })
        .collect()
}

/// Removes the apostrophe that the export puts before a formula or a number, or that marks a label as a name.
fn clean_cell(cell: &str) -> &str {
    cell.strip_prefix('\'')
        .filter(|text| needs_escape(text) || has_total_word(text))
        .unwrap_or(cell)
}

fn read_body(
    header: &[String],
    records: &[(u64, &StringRecord)],
    schema: &Schema,
) -> Result<Sheet> {
    let find_column = |name: &String| {
        schema
            .required
            .iter()
            .chain(schema.optional)
            .copied()
            .find(|column| column == name)
    };
    let columns: Vec<Option<&'static str>> = header.iter().map(find_column).collect();
    for (index, column) in columns.iter().enumerate() {
        ensure!(
            column.is_none() || !columns[..index].contains(column),
            "the header has the column {:?} twice",
            header[index]
        );
    }
    let (mut rows, mut sums) = (Vec::new(), RunningSums::default());
    for (number, record) in records {
        let cells = columns
            .iter()
            .zip(*record)
            .filter_map(|(column, cell)| Some(((*column)?, clean_cell(cell).to_owned())));
        let row = Row {
            number: *number,
            cells: cells.collect(),
        };
        if let Some(column) = schema
            .required
            .iter()
            .find(|column| row.get_cell(column).is_empty())
        {
            bail!("row {number}: {column} is empty");
        }
        if let Some((column, _)) = row
            .cells
            .iter()
            .find(|(column, cell)| **column != "note" && cell.contains('\n'))
        {
            bail!("row {number}: {column} has a line break; is a closing quote missing?");
        }
        // Cleaning a name removes the escape character, and would keep the rest of its sequence.
        if let Some((column, cell)) = (row.cells.iter())
            .find(|(column, cell)| **column != "note" && cell.contains(['\u{1b}', '\u{9b}']))
        {
            bail!(
                "row {number}: {column} {cell:?} has a terminal colour code; save the file without colours"
            );
        }
        // A total is a whole number, so any separator that leaves a fraction groups its digits.
        let quantity = ['.', ',']
            .into_iter()
            .filter_map(|separator| parse_quantity(row.get_cell("quantity"), Some(separator)).ok());
        let is_sum = sums.add_quantity(quantity.max().unwrap_or(0));
        for (column, cell) in columns.iter().zip(*record) {
            if let Some(column @ ("site" | "item" | "lot" | "name")) = *column {
                check_name(column, cell, is_sum).with_context(|| format!("row {number}"))?;
            }
        }
        rows.push(row);
    }
    ensure!(!rows.is_empty(), "the file has no rows below its header");
    let describe_column = |index: usize| match header[index].as_str() {
        "" => (records.iter())
            .any(|(_, record)| record.get(index).is_some_and(|cell| !cell.is_empty()))
            .then(|| format!("unnamed column {}", index + 1)),
        name => Some(name.to_owned()),
    };
    let ignored_indexes = (0..header.len()).filter(|index| columns[*index].is_none());
    Ok(Sheet {
        rows,
        ignored_columns: ignored_indexes.filter_map(describe_column).collect(),
        title_row_numbers: Vec::new(),
    })
}

#[cfg(test)]
mod tests;
