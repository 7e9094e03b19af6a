//! Reads a table from a workbook or from CSV with any delimiter. It may have title rows, empty rows and any column order.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use encoding_rs::Encoding;
use kumo_ledger::names::clean_name;
use serde_json::Value;

use super::artifacts::{RunningSums, check_name, has_total_word};
use super::columns::resolve_aliases;
use super::header::Header;
use super::quotes::{check_quotes, split_record};
use super::shifts::{JoinedCell, check_shift};
use super::workbook::{Workbook, is_workbook};
use super::{FileOptions, needs_escape, parse_quantity};
use crate::names::normalize_name;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is searched for in this many non-empty rows.
const MAX_HEADER_SEARCH_ROWS: usize = 50;

/// The most non-empty rows in a file, with its titles and header.
pub const MAX_ROW_COUNT: usize = 1 << 18;

/// The most columns of a spreadsheet.
const MAX_CSV_COLUMN_COUNT: usize = 1 << 14;
/// The most delimiters in a CSV file, and the most commas in a JSON array. They bound the parsers' memory.
const MAX_CSV_CELL_COUNT: usize = 1 << 24;
const MAX_JSON_VALUE_COUNT: usize = 1 << 22;

/// The number and the cells of a non-empty row and, in a CSV file, the text from its start on.
pub(super) type Record<'a> = (u64, StringRecord, Option<&'a str>);

/// The columns of a table.
pub struct Schema {
    /// The columns in which every row has text.
    pub required: &'static [&'static str],
    /// The columns that a file may lack.
    pub optional: &'static [&'static str],
}

impl Schema {
    pub(super) fn iter_columns(&self) -> impl Iterator<Item = &'static str> {
        self.required.iter().chain(self.optional).copied()
    }

    pub(super) fn quantity_column(&self) -> &'static str {
        if self.optional.contains(&"counted") {
            "counted"
        } else {
            "quantity"
        }
    }

    /// Whether `record` has only names of columns. One word, such as `Warehouse`, may also be the name of a site.
    fn is_header(&self, record: &StringRecord) -> bool {
        let cells = StringRecord::from_iter(record.iter().filter(|cell| !cell.is_empty()));
        if cells
            .iter()
            .any(|cell| cell.contains(|character: char| character.is_ascii_digit()))
        {
            return false;
        }
        let given_names = get_column_names(&cells);
        let is_plain_word = matches!(&given_names[..], [name] if !name.contains(self.required[0]));
        let names = resolve_aliases(given_names, self, |_| true);
        !is_plain_word
            && self.list_missing_columns(&cells).is_empty()
            && names
                .iter()
                .all(|name| self.iter_columns().any(|column| column == name))
    }

    /// Returns the required columns that `record` lacks as a header.
    fn list_missing_columns(&self, record: &StringRecord) -> Vec<&'static str> {
        let names = resolve_aliases(get_column_names(record), self, |_| true);
        self.required
            .iter()
            .copied()
            .filter(|column| !names.iter().any(|name| name == column))
            .collect()
    }
}

/// One non-empty row below the header.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// The line of the file on which the row starts, from 1.
    pub number: u64,
    /// Not a map, whose smallest node would be most of a file's memory.
    cells: Vec<(&'static str, String)>,
    /// The column and text of each site or item that the row has if one comma is text, and its last cell is omitted.
    pub(crate) joined_names: Vec<(&'static str, String)>,
}

impl Row {
    /// Returns the time in `column`, unless that cell is empty.
    pub fn read_time(&self, column: &str) -> Result<Option<jiff::Timestamp>> {
        let text = self.get_cell(column);
        ((!text.is_empty()).then(|| text.parse()).transpose()).with_context(|| {
            format!("{column} is {text:?}; expected a time such as 2027-01-31T17:00:00+03:00")
        })
    }

    /// The trimmed text in `column`, which is empty if the file has no such column.
    pub fn get_cell(&self, column: &str) -> &str {
        let cell = self.cells.iter().find(|(name, _)| *name == column);
        cell.map_or("", |(_, text)| text)
    }

    /// Returns the previous text in `column`.
    fn replace_cell(&mut self, column: &'static str, text: String) -> String {
        if let Some((_, cell)) = self.cells.iter_mut().find(|(name, _)| *name == column) {
            return std::mem::replace(cell, text);
        }
        self.cells.reserve_exact(1);
        self.cells.push((column, text));
        String::new()
    }

    /// Returns the clean name in `column`, which must have one.
    pub fn read_name(&self, column: &str) -> Result<String> {
        let name = normalize_name(self.get_cell(column));
        ensure!(
            !name.is_empty(),
            "{column} has only spaces or invisible characters"
        );
        Ok(name)
    }
}

/// The rows of a file.
#[derive(Default)]
pub struct Sheet {
    /// The rows below the header.
    pub rows: Vec<Row>,
    /// The separator for [`parse_quantity`].
    pub decimal_separator: Option<char>,
    /// Whether the header has another name for the column `lot`.
    pub(crate) has_lot_alias: bool,
    /// The names of the columns that the schema does not have.
    ignored_columns: Vec<String>,
    /// The non-empty rows above the header, which are ignored.
    title_row_numbers: Vec<u64>,
    /// The non-empty worksheets that lack the header.
    ignored_worksheets: Vec<String>,
}

impl Sheet {
    /// Describes the parts of the file that are ignored.
    pub fn list_warnings(&self) -> Vec<String> {
        let (columns, rows) = (&self.ignored_columns, &self.title_row_numbers);
        let worksheets = &self.ignored_worksheets;
        let warnings = [
            (!worksheets.is_empty()).then(|| {
                format!("the worksheets {worksheets:?} lack the columns, and are ignored")
            }),
            (!columns.is_empty()).then(|| format!("the columns {columns:?} are ignored")),
            (!rows.is_empty())
                .then(|| format!("the rows {rows:?} are above the header, and are ignored")),
        ];
        warnings.into_iter().flatten().collect()
    }
}

/// Parses the CSV file, workbook or JSON array in `bytes`. An error names the first invalid row.
pub fn read_rows(bytes: &[u8], schema: &Schema, options: &FileOptions) -> Result<Sheet> {
    ensure!(
        matches!(options.decimal_separator, None | Some('.' | ',')),
        "--decimal-separator must be a point or a comma"
    );
    let mut sheet = match is_workbook(bytes) {
        true => read_workbook(bytes, schema, options)?,
        false if bytes.starts_with(b"[{") => read_json(bytes, schema)?,
        false => read_csv(bytes, schema, options)?,
    };
    if let Some(site) = &options.site {
        ensure!(
            schema.optional.contains(&"site"),
            "--site applies only to stock"
        );
        for row in &mut sheet.rows {
            let cell = row.replace_cell("site", site.clone());
            ensure!(
                cell.is_empty() || normalize_name(&cell) == normalize_name(site),
                "row {}: site is {cell:?}, but the file is read for the site {site:?}",
                row.number
            );
        }
    }
    if let Some(time) = &options.counted_at {
        ensure!(
            schema.optional.contains(&"counted_at"),
            "--counted-at applies only to a stocktake and to opening stock"
        );
        for row in sheet
            .rows
            .iter_mut()
            .filter(|row| row.get_cell("counted_at").is_empty())
        {
            row.replace_cell("counted_at", time.clone());
        }
    }
    Ok(sheet)
}

/// Searches candidate tables for a header, and remembers the closest miss.
struct HeaderSearch<'a> {
    schema: &'a Schema,
    missing_columns: Vec<&'static str>,
}

impl<'a> HeaderSearch<'a> {
    fn new(schema: &'a Schema) -> Self {
        Self {
            schema,
            missing_columns: schema.required.to_vec(),
        }
    }

    /// Returns the index of the header in `records`. A title may have the name of a column, so the row that names most
    /// columns wins.
    fn find_header(&mut self, records: &[Record<'_>]) -> Option<usize> {
        let mut candidates = Vec::new();
        for (index, (_, record, _)) in records.iter().take(MAX_HEADER_SEARCH_ROWS).enumerate() {
            let columns = self.schema.list_missing_columns(record);
            if columns.is_empty() {
                let names = resolve_aliases(get_column_names(record), self.schema, |_| true);
                let is_missing = |column: &&str| !names.iter().any(|name| name == column);
                candidates.push((self.schema.iter_columns().filter(is_missing).count(), index));
                if self.schema.required.len() > 1 {
                    break;
                }
            } else if columns.len() < self.missing_columns.len() {
                self.missing_columns = columns;
            }
        }
        candidates.into_iter().min().map(|(_, index)| index)
    }

    fn into_error(self) -> anyhow::Error {
        anyhow!(
            "the header row lacks the columns {:?}; it needs {:?} and may have {:?}{}",
            self.missing_columns,
            self.schema.required,
            self.schema.optional,
            if self.missing_columns == ["site"] && self.schema.required.len() > 1 {
                "; for a file of one site, pass --site"
            } else {
                ""
            }
        )
    }
}

fn read_workbook(bytes: &[u8], schema: &Schema, options: &FileOptions) -> Result<Sheet> {
    let (mut search, mut names, mut table) = (HeaderSearch::new(schema), Vec::new(), None);
    let mut ignored_worksheets = Vec::new();
    let mut workbook = Workbook::open(bytes)?;
    for name in workbook.list_worksheets(options.sheet.as_deref())? {
        let worksheet =
            (workbook.read_worksheet(&name)).with_context(|| format!("worksheet {name:?}"))?;
        let records = worksheet.list_records(MAX_HEADER_SEARCH_ROWS);
        if let Some(header_index) = search.find_header(&records) {
            names.push(name);
            table = Some((worksheet, header_index));
        } else if !records.is_empty() {
            ignored_worksheets.push(name);
        }
    }
    ensure!(
        names.len() <= 1,
        "each of the worksheets {names:?} has the columns; select one with --sheet"
    );
    let (worksheet, header_index) = table.ok_or_else(|| search.into_error())?;
    let records = worksheet.list_records(usize::MAX);
    let (columns, header_number) = (
        resolve_columns(&records, header_index, schema),
        records[header_index].0,
    );
    let columns = Vec::from_iter(
        columns
            .iter()
            .map(|name| schema.iter_columns().find(|column| column == name)),
    );
    drop(records);
    let records = workbook.read_table(&names[0], worksheet, header_number, &columns)?;
    Ok(Sheet {
        ignored_worksheets,
        decimal_separator: options.decimal_separator,
        ..read_table(records, header_index, b',', schema)?
    })
}

/// Reads one row per object. A program wrote it, so no cell is a spreadsheet's artifact.
fn read_json(bytes: &[u8], schema: &Schema) -> Result<Sheet> {
    ensure!(
        bytes.iter().filter(|byte| **byte == b',').count() <= MAX_JSON_VALUE_COUNT,
        "the array has more than {MAX_JSON_VALUE_COUNT} cells; split it"
    );
    let (objects, mut rows): (Vec<BTreeMap<String, Value>>, _) =
        (serde_json::from_slice(bytes)?, Vec::new());
    ensure!(
        objects.len() <= MAX_ROW_COUNT,
        "the array has more than {MAX_ROW_COUNT} rows; split it"
    );
    for (number, object) in (1..).zip(objects) {
        let convert_field = |(field, value): (String, Value)| {
            let column = schema
                .iter_columns()
                .find(|column| *column == field)
                .with_context(|| format!("row {number}: unknown field {field:?}"))?;
            match value {
                Value::String(text) => Ok((column, text)),
                value if value.is_u64() || value.is_boolean() => Ok((column, value.to_string())),
                value => bail!("row {number}: {field} is {value}; expected text or a whole number"),
            }
        };
        rows.push(Row {
            number,
            cells: object
                .into_iter()
                .map(convert_field)
                .collect::<Result<_>>()?,
            joined_names: Vec::new(),
        });
    }
    Ok(Sheet {
        rows,
        ..Sheet::default()
    })
}

fn read_csv(bytes: &[u8], schema: &Schema, options: &FileOptions) -> Result<Sheet> {
    let (label, decimal_separator) = (
        options.encoding.as_deref().unwrap_or("utf-8"),
        options.decimal_separator,
    );
    let encoding = Encoding::for_label(label.as_bytes())
        .with_context(|| format!("unknown encoding {label:?}"))?;
    let (text, encoding, has_errors) = encoding.decode(bytes);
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
    let mut search = HeaderSearch::new(schema);
    for delimiter in DELIMITERS {
        ensure!(
            text.bytes().filter(|byte| *byte == delimiter).count() <= MAX_CSV_CELL_COUNT,
            "the file has more than {MAX_CSV_CELL_COUNT} cells; split it"
        );
        let mut reader = read_records(&text, delimiter).map(|record| {
            ensure!(
                record.1.len() <= MAX_CSV_COLUMN_COUNT,
                "row {} has more than {MAX_CSV_COLUMN_COUNT} columns",
                record.0
            );
            Ok(record)
        });
        let mut records: Vec<_> = reader
            .by_ref()
            .take(MAX_HEADER_SEARCH_ROWS)
            .collect::<Result<_>>()?;
        if let Some(header_index) = search.find_header(&records) {
            for record in reader.take(MAX_ROW_COUNT) {
                records.push(record?);
            }
            ensure!(
                records.len() <= MAX_ROW_COUNT,
                "the file has more than {MAX_ROW_COUNT} rows; split it"
            );
            return Ok(Sheet {
                decimal_separator,
                ..read_table(records, header_index, delimiter, schema)?
            });
        }
    }
    Err(search.into_error())
}

/// Returns the names of the header's columns, with those of `schema` instead of their aliases.
fn resolve_columns(records: &[Record<'_>], header_index: usize, schema: &Schema) -> Vec<String> {
    let has_values = |index| {
        let mut cells = records[header_index + 1..]
            .iter()
            .filter_map(|(_, record, _)| record.get(index));
        cells.any(|cell| !cell.is_empty() && cell != &records[header_index].1[index])
    };
    resolve_aliases(
        get_column_names(&records[header_index].1),
        schema,
        has_values,
    )
}

/// Reads the non-empty `records` of a file, of which the one at `header_index` is the header.
fn read_table(
    records: Vec<Record<'_>>,
    header_index: usize,
    delimiter: u8,
    schema: &Schema,
) -> Result<Sheet> {
    let given_names = get_column_names(&records[header_index].1);
    let header = Header {
        names: resolve_columns(&records, header_index, schema),
        delimiter: delimiter.into(),
        is_quoted: records[header_index]
            .2
            .is_some_and(|source| source.starts_with('"')),
        schema,
    };
    let quantity_index = header.names.iter().position(|name| name == "quantity");
    let is_rectangular =
        (records[header_index..].iter()).all(|(_, record, _)| record.len() == header.names.len());
    let mut body = Vec::new();
    for (index, (number, record, source)) in records.iter().enumerate() {
        let is_data = index > header_index
            && !record
                .iter()
                .map(normalize_column_name)
                .eq(given_names.iter().map(String::as_str));
        ensure!(
            !is_data || !schema.is_header(record),
            "row {number}: it has column names, which differ from those in row {}; keep one header",
            records[header_index].0
        );
        let check_record = |source| {
            let raw_cells = split_record(source, header.delimiter)?;
            ensure!(
                raw_cells.len() == record.len(),
                "a byte order mark precedes a quote"
            );
            let is_quoted_after_space = |cell: &&&str| {
                cell.starts_with(' ')
                    && cell.trim().strip_prefix('"').is_some_and(|text| {
                        text.len() > 1 && (text.ends_with('"') || !text.contains('"'))
                    })
            };
            if let Some(cell) = raw_cells.iter().find(is_quoted_after_space) {
                bail!(
                    "the quotes of {} would be part of its text; remove the space before them",
                    cell.trim()
                );
            }
            check_quotes(&raw_cells, &header)?;
            match is_data {
                true => check_shift(&Vec::from_iter(record), &raw_cells, &header, is_rectangular),
                false => Ok(Vec::new()),
            }
        };
        let joined_cells = source
            .map(check_record)
            .transpose()
            .map_err(|error| anyhow!("row {number}: {error}"))?;
        body.extend(is_data.then_some((*number, record, joined_cells.unwrap_or_default())));
    }
    check_uniform_shift(&body)?;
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
        title_row_numbers
            .extend((!source.is_some_and(|source| source.starts_with("sep="))).then_some(*number));
    }
    Ok(Sheet {
        title_row_numbers,
        has_lot_alias: header
            .names
            .iter()
            .zip(&given_names)
            .any(|(name, given_name)| name == "lot" && name != given_name),
        ..read_body(&header.names, &body, schema)?
    })
}

/// Fails if every row has a comma with the form of text, which gives a hand-typed file the shape of a clean one.
fn check_uniform_shift(body: &[(u64, &StringRecord, Vec<JoinedCell>)]) -> Result<()> {
    let mut cells = body
        .iter()
        .map(|(number, _, cells)| Some((number, cells.iter().find(|cell| cell.has_text_comma)?)));
    match cells.next().flatten() {
        Some((number, JoinedCell { column, text, .. })) if cells.all(|cell| cell.is_some()) => {
            bail!(
                "row {number}: {text:?} may be one {column} or two cells, and every row has such a comma; quote it if it is one, or else quote each cell or save the file as .xlsx"
            )
        }
        _ => Ok(()),
    }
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
fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = Record<'_>> {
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
            (line + blank_line_count as u64, record, Some(source))
        })
}

fn get_column_names(record: &StringRecord) -> Vec<String> {
    record.iter().map(normalize_column_name).collect()
}

fn normalize_column_name(cell: &str) -> String {
    clean_name(clean_cell(cell))
        .to_lowercase()
        .replace([' ', '-'], "_")
}

/// Removes the apostrophe that the export puts before a formula or a number, or that marks a label as a name.
fn clean_cell(cell: &str) -> &str {
    cell.strip_prefix('\'')
        .filter(|text| needs_escape(text) || has_total_word(text))
        .unwrap_or(cell)
}

fn read_body(
    header: &[String],
    records: &[(u64, &StringRecord, Vec<JoinedCell>)],
    schema: &Schema,
) -> Result<Sheet> {
    let find_column = |name: &String| schema.iter_columns().find(|column| column == name);
    let columns: Vec<Option<&'static str>> = header.iter().map(find_column).collect();
    for (index, column) in columns.iter().enumerate() {
        ensure!(
            column.is_none() || !columns[..index].contains(column),
            "the header has the column {:?} twice, perhaps under other names; rename or delete one",
            header[index]
        );
    }
    let (mut rows, mut sums) = (Vec::new(), RunningSums::default());
    for (number, record, joined_cells) in records {
        let cells = columns
            .iter()
            .zip(*record)
            .filter_map(|(column, cell)| Some(((*column)?, clean_cell(cell).to_owned())));
        let mut cells = Vec::from_iter(cells);
        cells.sort_unstable();
        cells.shrink_to_fit();
        let row = Row {
            number: *number,
            cells,
            joined_names: (joined_cells.iter())
                .filter(|cell| cell.column != schema.quantity_column())
                .map(|cell| (cell.column, cell.text.clone()))
                .collect(),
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
            .find(|(column, cell)| *column != "note" && cell.contains('\n'))
        {
            bail!("row {number}: {column} has a line break; is a closing quote missing?");
        }
        // Cleaning a name removes the escape character, and would keep the rest of its sequence.
        if let Some((column, cell)) = (row.cells.iter())
            .find(|(column, cell)| *column != "note" && cell.contains(['\u{1b}', '\u{9b}']))
        {
            bail!(
                "row {number}: {column} {cell:?} has a terminal colour code; save the file without colours"
            );
        }
        // A total is a whole number, so any separator that leaves a fraction groups its digits.
        let quantity = ['.', ','].into_iter().filter_map(|separator| {
            parse_quantity(row.get_cell(schema.quantity_column()), Some(separator)).ok()
        });
        let is_sum = sums.add_quantity(quantity.max().unwrap_or(0));
        for (column, cell) in columns.iter().zip(*record) {
            if let Some(column @ ("site" | "item" | "lot" | "name" | "barcode")) = *column {
                // A stamp shows that the node has printed the row, and its check covers the names.
                let is_sum = is_sum && row.get_cell("stamp").is_empty();
                check_name(column, cell, is_sum).with_context(|| format!("row {number}"))?;
            } else if let Some(column @ ("unit" | "escrow_owner")) = *column {
                check_name(column, cell, false).with_context(|| format!("row {number}"))?;
            }
        }
        rows.push(row);
    }
    ensure!(!rows.is_empty(), "the file has no rows below its header");
    let describe_column = |index: usize| match header[index].as_str() {
        "" => (records.iter())
            .any(|(_, record, _)| record.get(index).is_some_and(|cell| !cell.is_empty()))
            .then(|| format!("unnamed column {}", index + 1)),
        name => Some(name.to_owned()),
    };
    let ignored_indexes = (0..header.len()).filter(|index| columns[*index].is_none());
    Ok(Sheet {
        rows,
        ignored_columns: ignored_indexes.filter_map(describe_column).collect(),
        ..Sheet::default()
    })
}

#[cfg(test)]
mod tests;
