use std::io::{Cursor, Write};

use zip::write::SimpleFileOptions;

use crate::spreadsheet::{FileOptions, Schema, parse_quantity, read_rows};

const SCHEMA: Schema = Schema {
    required: &["item", "quantity"],
    optional: &["lot", "expires_on"],
};
/// The formats of the styles from 1 on.
const FORMATS: [&str; 18] = [
    "00000",
    "0.00",
    "mmm-yy",
    "mm/dd/yyyy",
    "G/標準",
    "0;-0;;@",
    "#,##0,",
    "0%",
    "#,##0",
    "0.0,,&quot; M&quot;",
    "#,###",
    "[=0]&quot;&quot;;General",
    "#&quot; kg&quot;",
    "_(* #,##0_);_(* (#,##0);_(* &quot;-&quot;_);_(@_)",
    "[&lt;1000]0;0,&quot;k&quot;",
    "#,##0;-#,##0;&quot; \u{2013} &quot;",
    "0;-0;&quot;nil&quot;",
    "0;-0;[White]0",
];
/// 2038-07-01.
const FIRST_OF_JULY: u32 = 50_587;

fn format_text(text: &str) -> String {
    format!(r#"<c t="inlineStr"><is><t>{text}</t></is></c>"#)
}

fn format_number(style: usize, value: impl std::fmt::Display) -> String {
    format!(r#"<c s="{style}"><v>{value}</v></c>"#)
}

/// Returns a row of one unit of rice, which `cells` continue with the lot and the date.
fn format_row(attributes: &str, cells: &str) -> String {
    format!(
        "<row {attributes}>{}{}{cells}</row>",
        format_text("rice"),
        format_number(0, 1)
    )
}

fn build_workbook(rows: &str, suffix: &str, padding_mib: usize) -> Vec<u8> {
    let columns = ["item", "quantity", "lot", "expires_on"];
    build_archive(&columns, rows, suffix, padding_mib)
}

/// Writes the archive as a stream, so that its entries have data descriptors. Its second worksheet is a log with 365
/// columns.
fn build_archive(columns: &[&str], rows: &str, suffix: &str, padding_mib: usize) -> Vec<u8> {
    let header = String::from_iter(columns.iter().copied().map(format_text));
    let log_cells = format_number(0, 4).repeat(365);
    let formats = String::from_iter(
        (200..)
            .zip(FORMATS)
            .map(|(id, code)| format!(r#"<numFmt numFmtId="{id}" formatCode="{code}"/>"#)),
    );
    let styles = String::from_iter(
        [0].into_iter()
            .chain(200..200 + FORMATS.len())
            .map(|id| format!(r#"<xf numFmtId="{id}"/>"#)),
    );
    let mut bytes = Vec::new();
    let mut archive = zip::ZipWriter::new_stream(Cursor::new(&mut bytes));
    for (path, content) in [
        ("_rels/.rels", r#"<Relationships><Relationship Id="a" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument" Target="xl/workbook.xml"/></Relationships>"#.to_owned()),
        ("xl/workbook.xml", r#"<workbook><sheets><sheet name="S" sheetId="1" r:id="a"/><sheet name="Log" sheetId="2" r:id="b"/></sheets></workbook>"#.to_owned()),
        ("xl/_rels/workbook.xml.rels", r#"<Relationships><Relationship Id="a" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet" Target="worksheets/1.xml"/><Relationship Id="b" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet" Target="worksheets/2.xml"/></Relationships>"#.to_owned()),
        ("xl/styles.xml", format!(r#"<styleSheet><numFmts>{formats}</numFmts><cellXfs>{styles}</cellXfs><dxfs><dxf/><dxf><numFmt numFmtId="300" formatCode=";;;"/></dxf></dxfs></styleSheet>"#)),
        ("xl/worksheets/2.xml", format!("<worksheet><sheetData><row>{log_cells}</row></sheetData></worksheet>")),
        ("xl/worksheets/1.xml", format!("<worksheet><sheetData><row>{header}</row>{rows}</sheetData>{suffix}</worksheet>")),
    ] {
        (archive.start_file(path, SimpleFileOptions::default().compression_level(Some(1)))).unwrap();
        archive.write_all(content.as_bytes()).unwrap();
    }
    for _ in 0..padding_mib {
        archive.write_all(&vec![b' '; 1 << 20]).unwrap();
    }
    archive.finish().unwrap();
    bytes
}

/// Returns each row's lot and date and then the warnings, or the error.
fn describe_file(bytes: &[u8]) -> String {
    match read_rows(bytes, &SCHEMA, &FileOptions::default()) {
        Ok(sheet) => {
            let rows = sheet
                .rows
                .iter()
                .map(|row| format!("{} {};", row.get_cell("lot"), row.get_cell("expires_on")));
            rows.chain(sheet.list_warnings()).collect()
        }
        Err(error) => format!("{error:#}"),
    }
}

#[track_caller]
fn assert_read(rows: &[String], suffix: &str, expected: &str) {
    let text = describe_file(&build_workbook(&rows.concat(), suffix, 0));
    assert!(text.contains(expected), "{text}");
}

#[test]
fn parts_may_have_any_names_to_which_the_relationships_lead() {
    let bytes = build_workbook(&format_row("", &format_text("A")), "", 0);
    let mut source = zip::ZipArchive::new(Cursor::new(&bytes)).unwrap();
    for (old, new, changes_references) in [
        ("/", "\\", false),
        ("xl/w", "XL/W", false),
        ("workbook.xml", "book2.xml", true),
        ("xl/", "excel/", true),
    ] {
        let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
        for index in 0..source.len() {
            let mut entry = source.by_index(index).unwrap();
            let mut content = std::io::read_to_string(&mut entry).unwrap();
            if changes_references {
                content = content.replace(old, new);
            }
            let path = str::from_utf8(entry.name_raw()).unwrap().replace(old, new);
            archive
                .start_file(path, SimpleFileOptions::default())
                .unwrap();
            archive.write_all(content.as_bytes()).unwrap();
        }
        let text = describe_file(&archive.finish().unwrap().into_inner());
        assert!(text.starts_with("A ;"), "{new}: {text}");
    }
}

#[test]
fn cells_read_as_they_are_shown_or_are_refused() {
    let lot = format_text("A");
    for (cells, expected) in [
        (format_number(1, 417), "00417 ;"),
        (format_number(5, 24_117), "24117 ;"),
        (
            format_number(2, 24.1),
            "row 2: lot is a number or a date with the format",
        ),
        (
            format_number(3, FIRST_OF_JULY),
            "row 2: lot is a number or a date with the format",
        ),
        (lot.clone() + &format_number(3, FIRST_OF_JULY), "A 2038-07;"),
        (
            lot.clone() + &format_number(4, FIRST_OF_JULY),
            "A 2038-07-01;",
        ),
        ("<c><f>A1</f><v/></c>".to_owned(), "row 2: lot is a formula"),
        ("<c><f>A1</f><v>7</v></c>".to_owned(), "7 ;"),
        (
            r#"<c t="str"><f>A1</f></c>"#.to_owned(),
            "row 2: lot is a formula",
        ),
        (r#"<c t="str"><f>A1</f><v/></c>"#.to_owned(), " ;"),
        (lot.clone() + "<c/>" + &lot, "unnamed column 5"),
    ] {
        assert_read(&[format_row("", &cells)], "", expected);
    }
}

#[test]
fn merged_cells_apply_to_each_row_unless_they_are_a_quantity() {
    let rows = [format_row("", &format_text("A")), format_row("", "")];
    let format_range = |range| format!(r#"<mergeCells><mergeCell ref="{range}"/></mergeCells>"#);
    assert_read(&rows, &format_range("C2:C3"), "A ;A ;");
    assert_read(&rows, &format_range("B2:B3"), "row 3: quantity is merged");
}

#[test]
fn hidden_rows_and_mixed_dates_are_refused() {
    assert_read(
        &[format_row("", ""), format_row(r#"hidden="1""#, "")],
        "",
        "row 3 is hidden",
    );
    assert_read(
        &[format_row(r#"ht="0" customHeight="1""#, "")],
        "",
        "row 2 is hidden",
    );
    let dates = [format_number(4, FIRST_OF_JULY), format_text("31/03/2038")];
    assert_read(
        &dates.map(|date| format_row("", &format!("<c/>{date}"))),
        "",
        "row 3: expires_on is text",
    );
}

#[test]
fn files_past_a_limit_are_refused() {
    assert!(
        describe_file(&build_workbook(&format_row("", ""), "", 257)).contains("uncompressed bytes")
    );
    for (count, expected) in [(20_000, "columns"), (20_000_000, "cells")] {
        let text = describe_file(format!("item,quantity{}\nrice,1", ",".repeat(count)).as_bytes());
        assert!(
            text.contains("more than") && text.contains(expected),
            "{text}"
        );
    }
}

#[test]
fn quoted_cell_after_a_space_is_refused() {
    assert!(describe_file(b"quantity,item\n1, \"rice\"").contains("remove the space"));
}

#[test]
fn column_limit_applies_only_to_the_imported_worksheet() {
    let text = describe_file(&build_workbook(&format_row("", &format_text("A")), "", 0));
    assert!(text.starts_with("A ;") && text.contains("Log"), "{text}");
    let row = format_row("", &format_text("A").repeat(300));
    assert_read(&[row], "", "row 2 has a cell beyond column 256");
}

#[test]
fn decimal_separator_applies_to_text_and_to_no_number() {
    let options = FileOptions {
        decimal_separator: Some(','),
        ..FileOptions::default()
    };
    let read_quantity = |cell: String| {
        let row = format!("<row>{}{cell}</row>", format_text("rice"));
        let sheet = read_rows(&build_workbook(&row, "", 0), &SCHEMA, &options)?;
        parse_quantity(sheet.rows[0].get_cell("quantity"), sheet.decimal_separator)
    };
    assert_eq!(read_quantity(format_text("1.200")).unwrap(), 1200);
    let error = read_quantity(format_number(0, 1.234)).unwrap_err();
    assert!(error.to_string().contains("not a whole number"), "{error}");
}

#[test]
fn count_with_a_hidden_zero_or_a_date_cell_is_refused() {
    let schema = Schema {
        required: &["item", "counted"],
        optional: &["counted_at"],
    };
    for (cells, expected) in [
        (format_number(6, 7), "7"),
        (format_number(0, 0), "0"),
        (format_number(6, 0), "row 2: counted looks empty"),
        (format_number(11, 7), "7"),
        (format_number(11, 0), "row 2: counted looks empty"),
        (format_number(12, 0), "row 2: counted looks empty"),
        (format_number(13, 0), "row 2: counted looks empty"),
        (format_number(9, 0), "0"),
        (format_number(14, 0), "0"),
        (format_number(16, 0), "0"),
        (format_number(17, 0), "0"),
        (format_number(18, 0), "row 2: counted looks empty"),
        (format_number(15, 7000), "row 2: counted has the format"),
        (format_number(9, 7000), "7000"),
        (format_number(7, 7000), "row 2: counted has the format"),
        (format_number(8, 7), "row 2: counted has the format"),
        (format_number(10, 7000), "row 2: counted has the format"),
        (
            format_number(0, 7) + &format_number(4, 50_587.5),
            "row 2: counted_at is a date cell, which has no time zone",
        ),
    ] {
        let row = format!("<row>{}{cells}</row>", format_text("rice"));
        let bytes = build_archive(&["item", "counted", "counted_at"], &row, "", 0);
        let text = match read_rows(&bytes, &schema, &FileOptions::default()) {
            Ok(sheet) => sheet.rows[0].get_cell("counted").to_owned(),
            Err(error) => error.to_string(),
        };
        assert!(text.starts_with(expected), "{text}");
    }
}

#[test]
fn count_that_the_worksheet_hides_is_refused() {
    let schema = Schema {
        required: &["item", "counted"],
        optional: &[],
    };
    let format_rule = |range: &str, style_index: usize| {
        format!(
            r#"<conditionalFormatting sqref="{range}"><cfRule dxfId="{style_index}"/></conditionalFormatting>"#
        )
    };
    let without_zeros = r#"<sheetViews><sheetView showZeros="0"/></sheetViews>"#;
    for (markup, counted, expected) in [
        (without_zeros, 7, "7"),
        (&format_rule("B2:B9", 1), 0, "row 2: counted looks empty"),
        (&format_rule("B2:B9", 0), 0, "0"),
        (&format_rule("C2:D9", 1), 0, "0"),
        (
            r#"<cols><col min="2" max="2" width="0"/></cols>"#,
            7,
            "the column counted is hidden",
        ),
        (without_zeros, 0, "row 2: counted looks empty"),
        (r#"<cols><col min="3" max="9" hidden="1"/></cols>"#, 7, "7"),
        (
            r#"<cols><col min="2" max="9" hidden="1"/></cols>"#,
            7,
            "the column counted is hidden",
        ),
    ] {
        let row = format!(
            "<row>{}{}</row>",
            format_text("rice"),
            format_number(0, counted)
        );
        let bytes = build_archive(&["item", "counted"], &row, markup, 0);
        let text = match read_rows(&bytes, &schema, &FileOptions::default()) {
            Ok(sheet) => sheet.rows[0].get_cell("counted").to_owned(),
            Err(error) => error.to_string(),
        };
        assert!(text.starts_with(expected), "{text}");
    }
}
