//! Formats command output as text, tables or JSON.

use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::Value;
use unicode_width::UnicodeWidthStr;

use crate::client::ResponseError;

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    serde_json::to_writer(&mut stdout, value)?;
    writeln!(stdout)
}

/// Prints `value` as JSON if `is_json` is set, otherwise `text`.
pub fn print_result(is_json: bool, value: &impl Serialize, text: &str) -> io::Result<()> {
    if is_json {
        print_json(value)
    } else {
        writeln!(io::stdout(), "{text}")
    }
}

/// Converts the `result` of printing a saved write's outcome, so that an error does not invite a second write.
pub fn check_write_output(result: io::Result<()>) -> anyhow::Result<()> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            let message = format!("the write is saved, but standard output failed: {error}");
            Err(ResponseError::new("failed", message).mark_saved().into())
        }
        _ => Ok(()),
    }
}

/// A failure that standard output already describes.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct PrintedFailure(pub ResponseError);

/// Prints a result that the user needs even after a `failure`, such as the receipt of a saved write, and
/// returns that failure. The JSON object then has a member `error`, so the output stays one document.
pub fn print_outcome(
    is_json: bool,
    json: impl Serialize,
    text: &str,
    failure: Option<ResponseError>,
) -> anyhow::Result<()> {
    #[derive(Serialize)]
    struct WithError<'a, T> {
        error: &'a ResponseError,
        #[serde(flatten)]
        result: T,
    }
    let Some(failure) = failure else {
        return Ok(print_result(is_json, &json, text)?);
    };
    let json = WithError {
        error: &failure,
        result: json,
    };
    // A closed standard output must not turn the failure into a success.
    let _ = print_result(is_json, &json, text);
    Err(PrintedFailure(failure).into())
}

/// Formats a JSON value for a terminal. Control characters are escaped, since any writer can
/// choose a name or a note.
pub fn format_cell(value: &Value) -> String {
    let text = match value {
        Value::Null => return "-".to_owned(),
        Value::String(text) => text.clone(),
        Value::Array(items) if items.iter().all(Value::is_string) => {
            items.iter().map(format_cell).collect::<Vec<_>>().join(",")
        }
        other => other.to_string(),
    };
    if !text.contains(affects_layout) {
        return text;
    }
    let escape = |character: char| match affects_layout(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Whether `character` can move the cursor, or reverse the direction of the cells that follow it.
fn affects_layout(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Prints JSON objects as aligned columns, one page at a time.
pub struct Table {
    columns: &'static [&'static str],
    widths: Vec<usize>,
    has_header: bool,
}

/// Returns the `columns` of `items` as one table.
pub fn format_table(columns: &'static [&'static str], items: &[Value]) -> io::Result<String> {
    let mut bytes = Vec::new();
    Table::new(columns).write_rows(&mut bytes, items)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

impl Table {
    /// Creates a table that shows the fields named in `columns`.
    pub fn new(columns: &'static [&'static str]) -> Self {
        let widths = columns.iter().map(|column| column.len()).collect();
        Self {
            columns,
            widths,
            has_header: false,
        }
    }

    /// Writes one line per item, after the header if this is the first call.
    pub fn write_rows(&mut self, output: &mut impl Write, items: &[Value]) -> io::Result<()> {
        let mut rows: Vec<Vec<String>> = Vec::with_capacity(items.len() + 1);
        if !std::mem::replace(&mut self.has_header, true) {
            rows.push(
                self.columns
                    .iter()
                    .map(|column| column.to_uppercase())
                    .collect(),
            );
        }
        for item in items {
            rows.push(
                self.columns
                    .iter()
                    .map(|column| format_cell(&item[column]))
                    .collect(),
            );
        }
        for row in &rows {
            for (width, cell) in self.widths.iter_mut().zip(row) {
                *width = (*width).max(cell.width());
            }
        }
        for row in &rows {
            let mut line = String::new();
            for (width, cell) in self.widths.iter().zip(row) {
                line.push_str(cell);
                line.extend(std::iter::repeat_n(' ', width - cell.width() + 2));
            }
            writeln!(output, "{}", line.trim_end())?;
        }
        Ok(())
    }
}

/// Creates a progress bar on standard error, which is hidden unless that is a terminal.
/// Without a `total` it shows only a counter.
pub fn create_progress_bar(unit: &'static str, total: Option<u64>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (
            ProgressBar::new(total),
            "{wide_bar} {human_pos}/{human_len} {msg}, {eta} left",
        ),
        None => (ProgressBar::no_length(), "{spinner} {human_pos} {msg}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    bar.with_style(style)
        .with_message(unit)
        .with_finish(indicatif::ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn direction_overrides_are_escaped() {
        assert_eq!(format_cell(&json!("أرز\u{202e}")), "أرز\\u{202e}");
    }

    #[test]
    fn table_aligns_wide_characters_and_escapes_control_characters() {
        let mut output = Vec::new();
        let items = [
            json!({"item": "毛布", "lot": null}),
            json!({"item": "a\u{1b}", "lot": "L1"}),
        ];
        Table::new(&["item", "lot"])
            .write_rows(&mut output, &items)
            .unwrap();
        assert_eq!(
            String::from_utf8(output).unwrap(),
            "ITEM     LOT\n毛布     -\na\\u{1b}  L1\n"
        );
    }
}
