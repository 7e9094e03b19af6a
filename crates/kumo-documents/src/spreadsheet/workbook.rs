//! Reads the cells of an .xlsx workbook as text.

mod display;
mod markup;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io::Cursor;
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx};

use self::display::FormattedCell;
use super::import::{MAX_ROW_COUNT, Record};

const ADVICE: &str =
    "the file is no intact .xlsx workbook; save it as .xlsx without a password, or as CSV";
const GENERAL_FORMAT: &str = "General";
/// The formats that show a number as it is typed, in lower case.
const GENERAL_NAMES: [&str; 11] = [
    "general",
    "@",
    "g/標準",
    "g/通用格式",
    "g/표준",
    "standard",
    "standaard",
    "geral",
    "estándar",
    "generale",
    "yleinen",
];
/// The built-in formats that show a whole date in some locales, and only a part of it in others.
const EAST_ASIAN_DATE_IDS: [u32; 15] = [27, 28, 29, 34, 35, 36, 50, 51, 52, 53, 54, 55, 56, 57, 58];
const LOCALIZED_DATE_FORMAT: &str = "[a date that depends on the locale]";
const MAX_UNCOMPRESSED_BYTES: u64 = 256 << 20;
const MAX_COLUMN_COUNT: usize = 256;
/// A spreadsheet keeps 15 significant digits, so it has rounded a number of this size.
const MIN_ROUNDED_NUMBER: f64 = 1e15;

pub fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0")
}

/// An open .xlsx file.
pub struct Workbook<'a> {
    archive: markup::Archive<'a>,
    cells: Xlsx<Cursor<&'a [u8]>>,
}

/// The non-empty rows of a worksheet, by their numbers.
#[derive(Default)]
pub struct Worksheet {
    rows: BTreeMap<u64, Vec<String>>,
    formatted_cells: BTreeMap<(u64, usize), FormattedCell>,
    /// The numbers with a fraction. Their text has a point, whatever the user's decimal separator.
    fractional_cells: Vec<(u64, usize)>,
    /// The first row with a cell beyond the last column that is read.
    wide_row_number: Option<u64>,
}

impl Worksheet {
    /// Returns up to `max_count` rows.
    pub fn list_records(&self, max_count: usize) -> Vec<Record<'static>> {
        let rows = self.rows.iter().take(max_count);
        rows.map(|(number, cells)| (*number, cells.iter().collect(), None))
            .collect()
    }
}

impl<'a> Workbook<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self> {
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).context(ADVICE)?;
        markup::check_size(&mut archive)?;
        Ok(Self {
            archive,
            cells: Xlsx::new(Cursor::new(bytes)).context(ADVICE)?,
        })
    }

    /// Returns `selected_name`, or else the name of each visible worksheet.
    pub fn list_worksheets(&self, selected_name: Option<&str>) -> Result<Vec<String>> {
        let sheets = self.cells.sheets_metadata().iter().filter(|sheet| {
            let is_visible =
                sheet.visible == SheetVisible::Visible && sheet.typ == SheetType::WorkSheet;
            selected_name.map_or(is_visible, |name| name == sheet.name)
        });
        let names = Vec::from_iter(sheets.map(|sheet| sheet.name.clone()));
        ensure!(
            !names.is_empty(),
            "--sheet must be one of the worksheets {:?}",
            self.cells.sheet_names()
        );
        Ok(names)
    }

    pub fn read_worksheet(&mut self, name: &str) -> Result<Worksheet> {
        let (mut reader, mut worksheet) = (
            self.cells.worksheet_cells_reader(name)?,
            Worksheet::default(),
        );
        let format_codes = Vec::from_iter(reader.styles().iter().map(|style| {
            Rc::<str>::from(
                style
                    .number_format
                    .as_ref()
                    .map_or(GENERAL_FORMAT, |format| match format.format_id {
                        Some(id) if EAST_ASIAN_DATE_IDS.contains(&id) => LOCALIZED_DATE_FORMAT,
                        _ => &format.format_code,
                    }),
            )
        }));
        // Many cells can share one long string.
        let mut byte_count = 0;
        while let Some((cell, style_id)) = reader.next_cell_with_style_id()? {
            let format_code = format_codes
                .get(style_id)
                .cloned()
                .unwrap_or_else(|| GENERAL_FORMAT.into());
            let is_general =
                format_code.len() < 32 && GENERAL_NAMES.contains(&&*format_code.to_lowercase());
            let (text, date) = match cell.get_value() {
                // The library takes some names of General for date formats, and calls built-in ones of other locales General.
                DataRef::DateTime(time) if is_general && *format_code != *GENERAL_FORMAT => {
                    (format_cell(&DataRef::Float(time.as_f64())), None)
                }
                value @ DataRef::DateTime(time) => {
                    let (_, month, day, ..) = time.to_ymd_hms_milli();
                    (format_cell(value), Some([month, day]))
                }
                value => (format_cell(value), None),
            };
            let (number, column_index) = (
                u64::from(cell.get_position().0) + 1,
                cell.get_position().1 as usize,
            );
            if text.is_empty() {
                continue;
            } else if column_index >= MAX_COLUMN_COUNT {
                worksheet.wide_row_number.get_or_insert(number);
                continue;
            }
            if date.is_some()
                || (!is_general && matches!(cell.get_value(), DataRef::Int(_) | DataRef::Float(_)))
            {
                (worksheet.formatted_cells)
                    .insert((number, column_index), FormattedCell { format_code, date });
                byte_count += 2 * size_of::<FormattedCell>() as u64;
            }
            if matches!(cell.get_value(), DataRef::Float(_))
                && text.contains('.')
                && !text.contains('E')
            {
                worksheet.fractional_cells.push((number, column_index));
            }
            let cells = worksheet.rows.entry(number).or_default();
            let added_count = (column_index + 1).saturating_sub(cells.len());
            byte_count += (text.len() + added_count * size_of::<String>()) as u64;
            cells.resize(cells.len() + added_count, String::new());
            cells[column_index] = text;
            ensure!(
                worksheet.rows.len() <= MAX_ROW_COUNT && byte_count <= MAX_UNCOMPRESSED_BYTES,
                "it has more than {MAX_ROW_COUNT} rows or {MAX_UNCOMPRESSED_BYTES} bytes; split it"
            );
        }
        Ok(worksheet)
    }

    /// Returns the rows of `worksheet`, which has `name`, as its user sees them. `columns` has the schema's name of each
    /// column of the header in row `header_number`.
    pub fn read_table(
        &mut self,
        name: &str,
        mut worksheet: Worksheet,
        header_number: u64,
        columns: &[Option<&'static str>],
    ) -> Result<Vec<Record<'static>>> {
        if let Some(number) = worksheet.wide_row_number {
            bail!("row {number} has a cell beyond column {MAX_COLUMN_COUNT}");
        }
        let (ranges, markup) = (
            self.cells.merge_cells_by_sheet_name(name)?,
            markup::Markup::read(&mut self.archive, name)?,
        );
        worksheet.apply_display(header_number, columns, &ranges, &markup)?;
        // A workbook stores no empty cell at the end of its header.
        let column_count = worksheet
            .rows
            .range(header_number..)
            .map(|(_, cells)| cells.len())
            .max();
        (worksheet.rows.entry(header_number).or_default())
            .resize(column_count.unwrap_or(0), String::new());
        Ok((worksheet.rows.into_iter())
            .map(|(number, cells)| (number, cells.into(), None))
            .collect())
    }
}

fn format_cell(value: &DataRef<'_>) -> String {
    match value {
        DataRef::Empty => String::new(),
        DataRef::Int(number) => number.to_string(),
        DataRef::Float(number) if number.abs() >= MIN_ROUNDED_NUMBER => {
            format!("{number:.5E}").replace('E', "E+")
        }
        // As a spreadsheet does, this hides the rounding error of a formula such as 1.1 * 100.
        DataRef::Float(number) => format!("{number:.14e}")
            .parse()
            .unwrap_or(*number)
            .to_string(),
        DataRef::Bool(is_true) => is_true.to_string(),
        DataRef::Error(error) => error.to_string(),
        DataRef::SharedString(text) => text.trim().replace("\r\n", "\n"),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => {
            text.trim().replace("\r\n", "\n")
        }
        DataRef::DateTime(time) => {
            let (year, month, day, ..) = time.to_ymd_hms_milli();
            format!("{year:04}-{month:02}-{day:02}")
        }
    }
}
