//! Reads a table from CSV with any delimiter, title rows, empty rows and column order.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use encoding_rs::Encoding;
use kumo_ledger::names::clean_name;

use super::needs_escape;
use super::quotes::check_quotes;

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
        let mut title_rows = Vec::new();
        for (number, record, source) in records.by_ref().take(MAX_HEADER_SEARCH_ROWS) {
            title_rows.push((number, source));
            let match_count = count_required(&record);
            if match_count == schema.required.len() {
                let (header, records) = (get_column_names(&record), Vec::from_iter(records));
                let sources = records.iter().map(|(number, _, source)| (*number, *source));
                for (number, source) in title_rows.into_iter().chain(sources) {
                    let is_row = |line: &str| has_row_form(line, delimiter.into(), &header, schema);
                    check_quotes(source, delimiter.into(), is_row)
                        .with_context(|| format!("row {number}"))?;
                }
                let records = records
                    .into_iter()
                    .map(|(number, record, _)| (number, record));
                return read_body(&header, records, schema);
            }
            if match_count > closest.as_ref().map_or(0, |(count, _)| *count) {
                closest = Some((match_count, get_column_names(&record)));
            }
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

/// Whether `line` has every required cell, one of which is a number or a hexadecimal key.
fn has_row_form(line: &str, delimiter: char, header: &[String], schema: &Schema) -> bool {
    let cells = header.iter().zip(line.split(delimiter).map(str::trim));
    let cells =
        cells.filter(|(name, cell)| schema.required.contains(&name.as_str()) && !cell.is_empty());
    let is_number = |cell: &str| {
        cell.contains(char::is_numeric)
            && !cell.contains(|character: char| {
                character.is_alphabetic() && !character.is_ascii_hexdigit()
            })
    };
    cells.clone().count() == schema.required.len()
        && cells.into_iter().any(|(_, cell)| is_number(cell))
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

/// Removes the apostrophe that the export puts before a formula or a number.
fn clean_cell(cell: &str) -> &str {
    cell.strip_prefix('\'')
        .filter(|text| needs_escape(text))
        .unwrap_or(cell)
}

fn read_body(
    header: &[String],
    records: impl Iterator<Item = (u64, StringRecord)>,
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
    let mut rows = Vec::new();
    for (number, record) in records.filter(|(_, record)| get_column_names(record) != header) {
        if let Some(cell) = record
            .iter()
            .skip(header.len())
            .find(|cell| !cell.is_empty())
        {
            bail!(
                "row {number}: the cell {cell:?} is beyond the last column; quote a cell that contains the delimiter"
            );
        }
        let cells = columns
            .iter()
            .zip(&record)
            .filter_map(|(column, cell)| Some(((*column)?, clean_cell(cell).to_owned())));
        let row = Row {
            number,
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
        rows.push(row);
    }
    ensure!(!rows.is_empty(), "the file has no rows below its header");
    let ignored_columns = header
        .iter()
        .filter(|name| !name.is_empty() && find_column(name).is_none());
    Ok(Sheet {
        rows,
        ignored_columns: ignored_columns.cloned().collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEMA: Schema = Schema {
        required: &["item", "quantity"],
        optional: &["lot"],
    };
    const OPTIONS: CsvOptions = CsvOptions {
        encoding: encoding_rs::UTF_8,
    };

    fn read_cells(bytes: &[u8]) -> Result<Vec<[String; 3]>> {
        let rows = read_rows(bytes, &SCHEMA, &OPTIONS)?.rows;
        Ok(rows
            .iter()
            .map(|row| ["item", "lot", "quantity"].map(|column| row.get_cell(column).to_owned()))
            .collect())
    }

    #[test]
    fn spreadsheet_forms_give_the_rows_of_the_clean_file() {
        let clean = "item,lot,quantity\nthé,A,5\n'=salt,,7\n";
        let utf16: Vec<u8> = format!("\u{feff}{clean}")
            .replace(',', "\t")
            .encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect();
        let forms: [&[u8]; 5] = [
            clean.as_bytes(),
            "\u{feff}Opening stock, north;;\r\n;;\r\nITEM;Lot; Quantity \r\nthé;A;5\r\n;;\r\n=salt;;7".as_bytes(),
            "sep=;\rquantity;item;lot;\r5;\"thé\";A;\r7;=salt;;\r".as_bytes(),
            "item,quantity,lot,comment\nthé, 5 ,A,x\n\nitem,quantity,lot,comment\n=salt,7\n".as_bytes(),
            &utf16,
        ];
        for form in forms {
            assert_eq!(
                read_cells(form).unwrap(),
                [["thé", "A", "5"], ["=salt", "", "7"]]
            );
        }
    }

    #[test]
    fn a_stray_quote_in_any_column_is_an_error_in_its_row() {
        for body in [
            "rice,1,\"torn bags\nsalt,2,\ntea,3,\n",
            "rice,1,\"torn bags",
            "rice,1,\"torn \"\"bags\"\"\nsalt,2,\n",
            "rice,1,\"torn bags\nsalt,2,\"dry, sealed\"\ntea,3,\n",
            "rice,1,\"torn bags\n\"salt\",2,\n",
            "rice,1,\"torn bags\npipe,2,size 5\"\ntea,3,\n",
            "rice,1,\"\nsalt,2,\"\ntea,3,\n",
        ] {
            let error =
                read_cells(format!("item,quantity,comment\n{body}").as_bytes()).unwrap_err();
            assert!(
                format!("{error:#}").starts_with("row 2: a quote"),
                "{body:?}: {error:#}"
            );
        }
        let file = "item,quantity,comment\nrice,1,\"torn,\nwet, \"\"old\"\", dirty\"\n5\" pipe,2,\"big\" ones\n";
        assert_eq!(
            read_cells(file.as_bytes()).unwrap(),
            [["rice", "", "1"], ["5\" pipe", "", "2"]]
        );
    }

    #[test]
    fn errors_name_the_row_or_column() {
        let cases: [(&[u8], &str); 5] = [
            (
                b"title\n\nitem,quantity\r\n\r\n\r\nrice,\r\n",
                "row 6: quantity is empty",
            ),
            (b"item,quantity\nrice,1,200\n", "row 2: the cell \"200\""),
            (b"item,quantity\nth\xe9,1\n", "row 2 is not valid UTF-8"),
            (b"item,amount\nrice,1\n", "lacks the columns [\"quantity\"]"),
            (b"item,quantity\n", "no rows"),
        ];
        for (bytes, expected) in cases {
            let message = read_cells(bytes).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
