//! What `calamine` does not report of a workbook: its real size, hidden cells, and formulas without a result.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Cursor, Read};

use anyhow::{Context, Result, ensure};
use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

use super::display::FormattedCell;
use super::{MAX_COLUMN_COUNT, MAX_UNCOMPRESSED_BYTES};

/// A lower row shows no text.
const MIN_ROW_HEIGHT_POINTS: f64 = 2.0;

pub type Archive<'a> = ZipArchive<Cursor<&'a [u8]>>;

/// Decompresses every entry, since the sizes that the archive states may be missing or wrong.
pub fn check_size(archive: &mut Archive<'_>) -> Result<()> {
    let mut byte_count = 0;
    for index in 0..archive.len() {
        let mut entry = (archive.by_index(index).context(super::ADVICE)?)
            .take(MAX_UNCOMPRESSED_BYTES + 1 - byte_count);
        byte_count += io::copy(&mut entry, &mut io::sink()).context(super::ADVICE)?;
        ensure!(
            byte_count <= MAX_UNCOMPRESSED_BYTES,
            "the workbook has more than {MAX_UNCOMPRESSED_BYTES} uncompressed bytes; split it"
        );
    }
    Ok(())
}

/// Rows are numbered from 1, and columns from 0.
#[derive(Default)]
pub struct Markup {
    pub hidden_rows: BTreeSet<u64>,
    pub hidden_columns: BTreeSet<usize>,
    /// Whether the worksheet shows every 0 as an empty cell.
    hides_zeros: bool,
    /// The ranges of columns with a conditional format that hides a 0.
    zero_hiding_columns: BTreeSet<[usize; 2]>,
    /// The row and column of each formula whose result is not stored, or is a placeholder.
    pub uncomputed_cells: BTreeSet<(u64, usize)>,
}

fn find_attribute(element: &BytesStart<'_>, name: &str) -> Option<String> {
    let mut attributes = element.attributes().flatten();
    let attribute = attributes.find(|attribute| attribute.key.local_name().as_ref() == name)?;
    Some(
        quick_xml::escape::unescape(&attribute.value)
            .ok()?
            .into_owned(),
    )
}

fn has_flag(element: &BytesStart<'_>, name: &str) -> bool {
    matches!(find_attribute(element, name).as_deref(), Some("1" | "true"))
}

/// Returns the index of the entry that `calamine` reads for `path`: the last with that name in any case, and with either slash.
fn find_entry(archive: &Archive<'_>, path: &str) -> Option<usize> {
    let normalize_path = |path: &[u8]| {
        Vec::from_iter(path.iter().map(|&byte| match byte {
            b'\\' => b'/',
            _ => byte.to_ascii_lowercase(),
        }))
    };
    let path = normalize_path(path.as_bytes());
    let names = archive.file_names_raw().enumerate();
    let (index, _) = names
        .filter(|(_, name)| normalize_path(name) == path)
        .last()?;
    Some(index)
}

fn visit_events(
    archive: &mut Archive<'_>,
    path: &str,
    mut visit: impl FnMut(Event<'_>) -> Result<()>,
) -> Result<()> {
    let index =
        find_entry(archive, path).with_context(|| format!("the workbook lacks {path:?}"))?;
    let entry = archive.by_index(index)?;
    let (mut reader, mut buffer) = (
        quick_xml::Reader::from_reader(BufReader::new(entry)),
        Vec::new(),
    );
    reader.config_mut().expand_empty_elements = true;
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            event => visit(event)?,
        }
        buffer.clear();
    }
}

/// Returns the attribute `name` of the first element `tag` in `path` that `is_selected`.
fn find_value(
    archive: &mut Archive<'_>,
    path: &str,
    [tag, name]: [&str; 2],
    is_selected: impl Fn(&BytesStart<'_>) -> bool,
) -> Result<Option<String>> {
    let mut value = None;
    visit_events(archive, path, |event| {
        if let Event::Start(element) = event
            && value.is_none()
            && element.local_name().as_ref() == tag
            && is_selected(&element)
        {
            value = find_attribute(&element, name);
        }
        Ok(())
    })?;
    Ok(value)
}

/// Returns the indexes of the conditional styles whose number format hides a 0.
fn list_zero_hiding_styles(
    archive: &mut Archive<'_>,
    styles_path: &str,
) -> Result<BTreeSet<usize>> {
    let (mut indexes, mut style_count) = (BTreeSet::new(), 0_usize);
    if find_entry(archive, styles_path).is_some() {
        visit_events(archive, styles_path, |event| {
            if let Event::Start(element) = event {
                style_count += usize::from(element.local_name().as_ref() == "dxf");
                if let Some(code) = find_attribute(&element, "formatCode")
                    && (FormattedCell {
                        format_code: code.into(),
                        date: None,
                    })
                    .hides_zero()
                {
                    indexes.extend(style_count.checked_sub(1));
                }
            }
            Ok(())
        })?;
    }
    Ok(indexes)
}

/// Returns the first and the last column of the cell ranges in `references`, such as `B2:B9 D2`.
fn parse_column_range(references: &str) -> [usize; 2] {
    let indexes = (references.split([' ', ':']))
        .map(|reference| parse_column_number(reference).saturating_sub(1));
    [indexes.clone().min(), indexes.max()].map(Option::unwrap_or_default)
}

impl Markup {
    /// Whether an option or a conditional format may show a 0 in the column `index` as an empty cell.
    pub fn may_hide_zero(&self, index: usize) -> bool {
        self.hides_zeros
            || (self.zero_hiding_columns.iter())
                .any(|&[first, last]| (first..=last).contains(&index))
    }

    /// Reads the worksheet `name`.
    pub fn read(archive: &mut Archive<'_>, name: &str) -> Result<Self> {
        let target = find_value(archive, "_rels/.rels", ["Relationship", "Target"], |link| {
            find_attribute(link, "Type")
                .is_some_and(|kind| kind.ends_with("/relationships/officeDocument"))
        })?;
        let target = target.context(super::ADVICE)?;
        let workbook_path = target.strip_prefix('/').unwrap_or(&target);
        let (directory, workbook_name) =
            workbook_path.split_at(workbook_path.rfind('/').map_or(0, |index| index + 1));
        let id = find_value(archive, workbook_path, ["sheet", "id"], |sheet| {
            find_attribute(sheet, "name").as_deref() == Some(name)
        })?;
        let target = find_value(
            archive,
            &format!("{directory}_rels/{workbook_name}.rels"),
            ["Relationship", "Target"],
            |link| find_attribute(link, "Id") == id,
        )?;
        let target = target.context(super::ADVICE)?;
        let path = (target.strip_prefix('/'))
            .map_or_else(|| format!("{directory}{target}"), str::to_owned);
        // A program that writes formulas without computing them sets this.
        let has_placeholders = find_value(
            archive,
            workbook_path,
            ["calcPr", "fullCalcOnLoad"],
            |options| has_flag(options, "fullCalcOnLoad"),
        )?
        .is_some();
        let (mut markup, mut row_number, mut column_count) = (Self::default(), 0_u64, 0_usize);
        let (mut has_formula, mut has_result, mut is_in_value) = (false, false, false);
        let (mut is_text, mut conditional_columns) = (false, [0; 2]);
        let zero_hiding_styles =
            list_zero_hiding_styles(archive, &format!("{directory}styles.xml"))?;
        visit_events(archive, &path, |event| {
            match event {
                Event::Start(element) => match element.local_name().as_ref() {
                    "sheetView" => {
                        let flag = find_attribute(&element, "showZeros");
                        markup.hides_zeros |= matches!(flag.as_deref(), Some("0" | "false"));
                    }
                    "conditionalFormatting" => {
                        conditional_columns = parse_column_range(
                            &find_attribute(&element, "sqref").unwrap_or_default(),
                        );
                    }
                    "cfRule" => {
                        let index =
                            find_attribute(&element, "dxfId").and_then(|text| text.parse().ok());
                        if index.is_some_and(|index| zero_hiding_styles.contains(&index)) {
                            markup.zero_hiding_columns.insert(conditional_columns);
                        }
                    }
                    "col"
                        if has_flag(&element, "hidden")
                            || find_attribute(&element, "width")
                                .is_some_and(|text| text.parse() == Ok(0.0)) =>
                    {
                        let [first, last] = ["min", "max"].map(|name| {
                            find_attribute(&element, name)
                                .and_then(|text| text.parse().ok())
                                .unwrap_or(0_usize)
                        });
                        (markup.hidden_columns)
                            .extend(first.saturating_sub(1)..last.min(MAX_COLUMN_COUNT));
                    }
                    "row" => {
                        row_number = (find_attribute(&element, "r")
                            .and_then(|text| text.parse().ok()))
                        .unwrap_or(row_number.saturating_add(1));
                        column_count = 0;
                        let height =
                            find_attribute(&element, "ht").and_then(|text| text.parse().ok());
                        let is_hidden = has_flag(&element, "hidden")
                            || height.is_some_and(|points: f64| points < MIN_ROW_HEIGHT_POINTS);
                        markup.hidden_rows.extend(is_hidden.then_some(row_number));
                    }
                    "c" => {
                        column_count = find_attribute(&element, "r")
                            .map_or(column_count + 1, |reference| {
                                parse_column_number(&reference)
                            });
                        (has_formula, has_result) = (false, false);
                        is_text = find_attribute(&element, "t").as_deref() == Some("str");
                    }
                    "f" => has_formula = true,
                    name => {
                        is_in_value = matches!(name, "v" | "t");
                        // The result of a formula may be empty text.
                        has_result |= is_in_value && is_text;
                    }
                },
                Event::Text(_) => has_result |= is_in_value,
                Event::End(element) => {
                    is_in_value = false;
                    if element.local_name().as_ref() == "c"
                        && has_formula
                        && (has_placeholders || !has_result)
                    {
                        markup
                            .uncomputed_cells
                            .insert((row_number, column_count.saturating_sub(1)));
                    }
                }
                _ => {}
            }
            ensure!(
                markup.hidden_rows.len() + markup.uncomputed_cells.len() <= 1 << 21,
                "it has too many hidden rows and formulas; delete them"
            );
            Ok(())
        })?;
        Ok(markup)
    }
}

/// Returns 1 for `A7`, and 28 for `AB7`.
fn parse_column_number(reference: &str) -> usize {
    (reference.bytes().take_while(u8::is_ascii_uppercase).take(3)).fold(0, |number, letter| {
        26 * number + usize::from(letter - b'A') + 1
    })
}
