//! Reads a table from CSV with any delimiter, title rows, empty rows and column order.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use encoding_rs::Encoding;
use kumo_ledger::names::clean_name;

use super::quotes::{check_quotes, split_line};
use super::shifts::check_shifts;
use super::{needs_escape, parse_quantity};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is searched for in this many non-empty rows.
const MAX_HEADER_SEARCH_ROWS: usize = 50;
/// A cell with this many hexadecimal digits is taken for a key, which may be mistyped.
const MIN_KEY_HEX_DIGITS: usize = 32;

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
    let header = get_column_names(&records[header_index].1);
    let is_row = |line: &str| has_row_form(split_line(line, delimiter.into()), &header, schema);
    let quantity_index = header.iter().position(|name| name == "quantity");
    for (number, record, source) in &records {
        check_quotes(
            source,
            delimiter.into(),
            record.len() < header.len(),
            quantity_index,
            is_row,
        )
        .with_context(|| format!("row {number}"))?;
    }
    let mut title_row_numbers = Vec::new();
    for (number, record, source) in &records[..header_index] {
        ensure!(
            !has_row_form(record.iter(), &header, schema)
                || quantity_index.is_some_and(|index| {
                    let rows = records[header_index + 1..].iter().map(|(_, row, _)| row);
                    is_numbered_title(record, index, rows)
                }),
            "row {number}: it looks like data, but is above the header in row {}; move the header to the top, or delete this row if it is a title",
            records[header_index].0
        );
        title_row_numbers.extend((!source.starts_with("sep=")).then_some(*number));
    }
    let body = Vec::from_iter(
        (records.into_iter().skip(header_index + 1))
            .map(|(number, record, source)| (number, record, source.lines().next().unwrap_or("")))
            .filter(|(_, record, _)| get_column_names(record) != header),
    );
    check_shifts(&header, &body, delimiter, schema)?;
    Ok(Sheet {
        title_row_numbers,
        ..read_body(&header, &body, schema)?
    })
}

/// Whether `cells` has every required cell, with a number as its `quantity` or hexadecimal digits as its `public_key`.
fn has_row_form<'a>(
    cells: impl Iterator<Item = &'a str> + Clone,
    header: &[String],
    schema: &Schema,
) -> bool {
    let cells = header.iter().zip(cells);
    let cells =
        cells.filter(|(name, cell)| schema.required.contains(&name.as_str()) && !cell.is_empty());
    cells.clone().count() == schema.required.len()
        && cells.into_iter().any(|(name, cell)| match name.as_str() {
            "quantity" => has_quantity_form(cell),
            "public_key" => {
                cell.chars().filter(char::is_ascii_hexdigit).count() >= MIN_KEY_HEX_DIGITS
            }
            _ => false,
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

/// Whether `cell` is a valid or an invalid number, and neither a date nor a time.
fn has_quantity_form(cell: &str) -> bool {
    let is_date =
        cell.trim_start_matches('-').contains(['/', '-', ':']) || cell.matches('.').count() > 1;
    parse_quantity(cell, None).is_ok()
        || (cell.contains(char::is_numeric) && !cell.contains(char::is_alphabetic) && !is_date)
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
    records: &[(u64, StringRecord, &str)],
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
    for (number, record, _) in records {
        let cells = columns
            .iter()
            .zip(record)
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
        title_row_numbers: Vec::new(),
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
    fn ambiguous_rows_are_errors() {
        for (file, expected) in [
            (
                "item,unit,quantity\nrice,\",20\nnets,\",30\n",
                "row 2: a quote joins 2 rows",
            ),
            (
                "item,unit,quantity\n\"rice, red\",\",20\nnets,\",30\n",
                "row 2: a quote joins 2 rows",
            ),
            (
                "item,unit,size,quantity,price\nrice,\",\",20,7\n",
                "row 2: a quote joins several cells",
            ),
            (
                "beans,5\nitem,quantity\nrice,1\n",
                "row 1: it looks like data",
            ),
            (
                "item,quantity,lot\nsoap,75,\nrice,1,200,\n",
                "row 3: 1,200 may be",
            ),
            (
                "item,quantity,lot\nsoap,2,500,\nrice,1,200,\n",
                "row 2: 2,500 may be",
            ),
            (
                "item,quantity,lot\nsoap,75\nrice,1,200\n",
                "row 3: 1,200 may be",
            ),
            ("item,quantity,\nrice,1,200\n", "row 2: 1,200 may be"),
            ("item,quantity,lot\nrice,12,5,\n", "row 2: 12,5 may be"),
            (
                "quantity,item,lot\n1,soap,\n5,rice, red,\n",
                "row 3: it has 4 cells",
            ),
            (
                "item,quantity\n\x1b[31mrice\x1b[0m,1\n",
                "terminal colour code",
            ),
        ] {
            let message = format!("{:#}", read_cells(file.as_bytes()).unwrap_err());
            assert!(message.contains(expected), "{file:?}: {message}");
        }
    }

    #[test]
    fn trailing_delimiters_and_dated_titles_are_not_ambiguous() {
        for file in [
            "item,quantity,lot\nrice,1,A,\nsalt,2,,\n",
            "item,quantity,lot\nrice,1,A\nsalt,2,,,\n",
            "item,quantity,price,lot\nrice,1,200,A\nsalt,2,,\n",
            "Stock,2027-01-08\nitem,comment,quantity,lot\nrice,\"torn\nwet\",1,A\nsalt,,2\n",
        ] {
            let expected = [["rice", "A", "1"], ["salt", "", "2"]];
            assert_eq!(read_cells(file.as_bytes()).unwrap(), expected, "{file:?}");
        }
    }

    fn count_stock_rows(file: &str) -> Result<usize> {
        Ok(read_stock_rows(file)?.len())
    }

    fn read_stock_rows(file: &str) -> Result<Vec<Row>> {
        let schema = Schema {
            required: &["site", "item", "quantity"],
            optional: &["lot", "note"],
        };
        Ok(read_rows(file.as_bytes(), &schema, &OPTIONS)?.rows)
    }

    #[test]
    fn ditto_marks_in_incomplete_rows_are_errors() {
        for body in [
            "north,rice,\",5\n,insulin,\",60\n",
            "north,rice,\",\nnorth,insulin,\",60\n",
            "north,rice,\" ,-\nnorth,insulin, \",60\n",
            "north,rice,\"\n,insulin,\",60\n",
            "north,rice,\"torn,5\n,insulin,\",60\n",
            "north,rice,\",\nnorth,pipe,size 5\",60\n",
        ] {
            let error = count_stock_rows(&format!("site,item,note,quantity\n{body}")).unwrap_err();
            assert!(
                format!("{error:#}").starts_with("row 2: a quote joins 2 rows"),
                "{body:?}: {error:#}"
            );
        }
    }

    #[test]
    fn stray_quotes_in_incomplete_rows_are_errors() {
        for table in [
            "note,quantity\nnorth,rice,\"torn bags,5\n,pipe,size 2\",60\n",
            "note,quantity\nnorth,rice,\"not counted,\nsouth,pipe,size 2\",60\n",
            "note,quantity\nnorth,rice,\"not counted\nnorth,pipe,size 2\",60\n",
            "note,quantity\nnorth,rice,\"torn bags,5 kg\nnorth,pipe,size 2\",60\n",
            "note,quantity\nnorth,rice,\"torn bags,5\n,tea,,7\n,pipe,size 2\",60\n",
            "quantity,note\nnorth,rice,5,\"torn bags\n,pipe,60,size 2\"\n",
            "quantity,note\nnorth,rice,5,\"torn bags\nnorth,pipe,60 m,size 2\"\n",
        ] {
            let error = count_stock_rows(&format!("site,item,{table}")).unwrap_err();
            assert!(
                format!("{error:#}").starts_with("row 2: a quote joins"),
                "{table:?}: {error:#}"
            );
        }
    }

    #[test]
    fn punctuation_in_a_multiline_note_joins_no_rows() {
        for table in [
            "quantity,note\nnorth,rice,5,\"signed by\nAli, Omar, Sara,\"\n",
            "quantity,note\nnorth,rice,5,\"lots\nA1,A2,A3,A4\"\n",
            "note,quantity\nnorth,rice,\"signed by\nAli, Omar,\",5\n",
            "note,quantity\nnorth,rice,\"signed by\nAli,Omar,Sara\",5\n",
            "note,quantity\nnorth,rice,\"torn, wet\nAli, Omar, Sara\",5\n",
        ] {
            let file = format!("site,item,{table}");
            assert_eq!(count_stock_rows(&file).unwrap(), 1, "{file:?}");
        }
    }

    #[test]
    fn a_note_that_starts_with_a_number_needs_rows_of_equal_length_or_a_space() {
        let count_rows = |column, cells: &str| {
            count_stock_rows(&format!(
                "site,item,quantity,{column}\nnorth,rice,5\nnorth,salt,{cells}\n"
            ))
        };
        for note in ["2 bags are torn", "12 boxes wet"] {
            for cells in [format!("70, {note}"), format!("70,\"{note}\"")] {
                assert_eq!(count_rows("note", &cells).unwrap(), 2);
            }
            let file = format!("site,item,quantity,note\nnorth,rice,5,\nnorth,salt,70,{note}\n");
            assert_eq!(count_stock_rows(&file).unwrap(), 2);
        }
        for (column, cells) in [
            ("note", "1,200 bags of salt"),
            ("note", "12,5 bags"),
            ("note", "12,5kg net"),
            ("note", "12,5 metric tons"),
            ("note", "12,5 kilogrammes net"),
            ("note", "12,5 кг нетто"),
            ("note", "70,2 bags are torn"),
            ("lot", "12,5 large bags"),
        ] {
            let message = count_rows(column, cells).unwrap_err().to_string();
            assert!(message.contains("may be one quantity"), "{message}");
        }
    }

    #[test]
    fn a_note_that_starts_with_a_number_keeps_its_cells_or_names_a_correction_that_does() {
        let read_cells = |first_row, cells: &str| {
            let file = format!("site,item,quantity,note\n{first_row}\nnorth,salt,{cells}\n");
            let rows = read_stock_rows(&file)?;
            anyhow::Ok(["quantity", "note"].map(|column| rows[1].get_cell(column).to_owned()))
        };
        for note in ["2 bags are torn", "12 boxes wet", "5 kilogrammes net"] {
            let cells = format!("70,{note}");
            let message = read_cells("north,rice,5", &cells).unwrap_err().to_string();
            assert!(
                message.starts_with(&format!("row 3: {cells} may be one quantity or two cells"))
                    && message.ends_with("give every row 4 cells"),
                "{message}"
            );
            for (first_row, cells) in [
                ("north,rice,5,", cells),
                ("north,rice,5", format!("70, {note}")),
                ("north,rice,5", format!("70,\"{note}\"")),
            ] {
                assert_eq!(read_cells(first_row, &cells).unwrap(), ["70", note]);
            }
        }
    }

    #[test]
    fn an_unquoted_comma_in_a_name_among_shorter_rows_is_an_error() {
        let count_rows =
            |row| count_stock_rows(&format!("site,quantity,item,lot\nnorth,7,salt\n{row}\n"));
        for row in [
            "north,5,\"rice, red\"",
            "north,5,rice,L1",
            "north,5,rice,\"5, rice\"",
            "north, 5, rice, L1",
            "north,5, rice,L1",
        ] {
            assert_eq!(count_rows(row).unwrap(), 2);
        }
        for row in [
            "north,5,rice, red",
            "north,5,rice , red",
            "north,5,rice,  red",
        ] {
            let message = count_rows(row).unwrap_err().to_string();
            assert!(message.contains("may be one cell or two"), "{message}");
        }
    }

    #[test]
    fn a_split_quantity_among_shorter_rows_is_an_error() {
        let count_rows = |cells| {
            count_stock_rows(&format!(
                "site,item,quantity,lot,note\nnorth,rice,5\nnorth,salt,{cells}\n"
            ))
        };
        for cells in [
            "1,20,000",
            "12,5",
            "1200,50",
            "1,200 kg",
            "1,5kg",
            "1,200 pcs.",
            "1,200 kg (net)",
            "12,5m3",
            "12,5 m³",
            "12,5 किलोग्राम",
            "1, 200 kg",
        ] {
            let message = count_rows(cells).unwrap_err().to_string();
            assert!(message.contains("may be one quantity"), "{message}");
        }
        for cells in ["12,A5", "12,12JAN27", "12,240115", "12,27-01"] {
            assert_eq!(count_rows(cells).unwrap(), 2);
        }
    }

    #[test]
    fn the_cells_after_a_multiline_note_are_no_row() {
        for cells in [
            "\"keep dry\nchecked\",WFP,2027-05-01",
            "\"keep dry\nchecked\",A1,Omar",
            "\"keep dry, cool\nchecked\",A1,12",
            "\"keep dry\nchecked, sealed\",A1,12",
            "\"keep dry\nchecked, sealed\",2027-05-01,12",
        ] {
            let file = format!("site,item,quantity,note,lot,other\nnorth,rice,5,{cells}\n");
            assert_eq!(count_stock_rows(&file).unwrap(), 1);
        }
    }

    #[test]
    fn a_year_or_page_number_in_a_title_is_no_quantity() {
        for (line, is_title) in [
            ("Stock report,January,2027", true),
            ("Stock report,8 Jan.,2027", true),
            ("Opening stock,Page,1", true),
            ("camp,nets,2027", false),
            ("camp,may,5", false),
            ("north,page,1", false),
        ] {
            let file = format!("{line}\nsite,item,quantity\nnorth,rice,5\n");
            assert_eq!(
                count_stock_rows(&file).ok(),
                is_title.then_some(1),
                "{line}"
            );
        }
    }

    #[test]
    fn a_row_above_the_header_that_may_be_data_is_refused() {
        for file in [
            "south,beans,Jan,2000\nsite,item,lot,quantity\nnorth,rice,Feb,5\n",
            "south,beans,Jan,2027\nsite,item,lot,quantity\nnorth,rice,Feb,5\n",
            "Opening stock,beans,Jan,2027\nsite,item,lot,quantity\nnorth,rice,Feb,5\n",
            "south,Situation report,2027\nsite,item,quantity\nnorth,rice,5\n",
            "south,page,1\nsite,item,quantity\nnorth,rice,5\n",
            "stock,page,1\nsite,item,quantity\nnorth,rice,5\n",
        ] {
            let error = count_stock_rows(file).expect_err(file).to_string();
            assert!(error.contains("row 1: it looks like data"), "{error}");
        }
    }

    #[test]
    fn a_title_with_hexadecimal_letters_is_no_row() {
        for cells in [
            "North,Dec 2026",
            "North,3 Feb 2027",
            "North,B2",
            "2026,North",
        ] {
            let file = format!("Stock report,{cells}\nsite,item,quantity\nnorth,rice,5\n");
            assert_eq!(count_stock_rows(&file).unwrap(), 1);
        }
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
