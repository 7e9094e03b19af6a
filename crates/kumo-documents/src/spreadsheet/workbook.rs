//! Reads the cells of an .xlsx workbook as text.

use std::collections::BTreeMap;
use std::io::Cursor;

use anyhow::{Context, Result, ensure};
use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx};

use super::import::{MAX_ROW_COUNT, Record};

const MAX_UNCOMPRESSED_BYTES: u128 = 256 << 20;
const MAX_COLUMN_COUNT: usize = 256;
/// A spreadsheet keeps 15 significant digits, so it has rounded a number of this size.
const MIN_ROUNDED_NUMBER: f64 = 1e15;

pub fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0")
}

/// Returns the name and the non-empty rows of the worksheet `selected_name`, or else of each visible one.
pub fn read_worksheets(
    bytes: &[u8],
    selected_name: Option<&str>,
) -> Result<Vec<(String, Vec<Record<'static>>)>> {
    const ADVICE: &str =
        "the file is no intact .xlsx workbook; save it as .xlsx without a password, or as CSV";
    let byte_count = zip::ZipArchive::new(Cursor::new(bytes))
        .context(ADVICE)?
        .decompressed_size();
    ensure!(
        byte_count <= Some(MAX_UNCOMPRESSED_BYTES),
        "the workbook has more than {MAX_UNCOMPRESSED_BYTES} uncompressed bytes; split it"
    );
    let mut workbook = Xlsx::new(Cursor::new(bytes)).context(ADVICE)?;
    let mut worksheets = Vec::new();
    for sheet in workbook.sheets_metadata().to_vec() {
        let is_visible =
            sheet.visible == SheetVisible::Visible && sheet.typ == SheetType::WorkSheet;
        if selected_name.map_or(is_visible, |name| name == sheet.name) {
            let records = read_worksheet(&mut workbook, &sheet.name)
                .with_context(|| format!("worksheet {:?}", sheet.name))?;
            worksheets.push((sheet.name, records));
        }
    }
    ensure!(
        !worksheets.is_empty(),
        "--sheet must be one of the worksheets {:?}",
        workbook.sheet_names()
    );
    Ok(worksheets)
}

fn read_worksheet(workbook: &mut Xlsx<Cursor<&[u8]>>, name: &str) -> Result<Vec<Record<'static>>> {
    let (mut reader, mut rows) = (
        workbook.worksheet_cells_reader(name)?,
        BTreeMap::<_, Vec<_>>::new(),
    );
    // Many cells can share one long string, and the archive's sizes may be wrong.
    let mut byte_count = 0;
    while let Some(cell) = reader.next_cell()? {
        let text = format_cell(cell.get_value());
        if text.is_empty() {
            continue;
        }
        let (number, column_index) = (
            u64::from(cell.get_position().0) + 1,
            cell.get_position().1 as usize,
        );
        ensure!(
            column_index < MAX_COLUMN_COUNT,
            "row {number} has a cell beyond column {MAX_COLUMN_COUNT}"
        );
        let cells = rows.entry(number).or_default();
        let added_count = (column_index + 1).saturating_sub(cells.len());
        byte_count += (text.len() + added_count * size_of::<String>()) as u128;
        cells.resize(cells.len() + added_count, String::new());
        cells[column_index] = text;
        ensure!(
            rows.len() <= MAX_ROW_COUNT && byte_count <= MAX_UNCOMPRESSED_BYTES,
            "it has more than {MAX_ROW_COUNT} rows or {MAX_UNCOMPRESSED_BYTES} bytes; split it"
        );
    }
    Ok(rows
        .into_iter()
        .map(|(number, cells)| (number, cells.into(), None))
        .collect())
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
