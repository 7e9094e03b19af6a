//! Writes JSON objects as CSV that a spreadsheet opens safely.

use std::io::Write;

use serde_json::Value;

use super::needs_escape;

/// Writes the fields named in `columns`, one page of items at a time.
pub struct CsvExport {
    columns: &'static [&'static str],
    has_header: bool,
}

impl CsvExport {
    /// Starts a file with `columns`.
    pub fn new(columns: &'static [&'static str]) -> Self {
        Self {
            columns,
            has_header: false,
        }
    }

    /// Writes one record per item, after the header if this is the first call.
    pub fn write_rows(&mut self, output: &mut impl Write, items: &[Value]) -> csv::Result<()> {
        let is_first_page = !std::mem::replace(&mut self.has_header, true);
        if is_first_page {
            // Without a byte order mark, Excel decodes the file in the system's legacy encoding.
            output.write_all("\u{feff}".as_bytes())?;
        }
        // Quoting keeps `a;=1` one cell in a spreadsheet that splits at semicolons.
        let mut writer = csv::WriterBuilder::new()
            .quote_style(csv::QuoteStyle::NonNumeric)
            .from_writer(output);
        if is_first_page {
            writer.write_record(self.columns)?;
        }
        for item in items {
            writer.write_record(
                self.columns
                    .iter()
                    .map(|column| format_field(&item[column])),
            )?;
        }
        Ok(writer.flush()?)
    }
}

fn format_field(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) if needs_escape(text) => format!("'{text}"),
        Value::String(text) => text.clone(),
        Value::Array(items) if items.iter().all(Value::is_string) => {
            let names: Vec<_> = items.iter().filter_map(Value::as_str).collect();
            format_field(&names.join(" ").into())
        }
        other => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn text_is_never_a_formula_and_numbers_are_unchanged() {
        let items = [
            json!({"item": "=1+1", "change": -5}),
            json!({"item": " @SUM(A1)", "change": null}),
            json!({"item": "rice;=2", "change": 1}),
        ];
        let mut output = Vec::new();
        CsvExport::new(&["item", "change"])
            .write_rows(&mut output, &items)
            .unwrap();
        let expected =
            "\u{feff}\"item\",\"change\"\n\"'=1+1\",-5\n\"' @SUM(A1)\",\"\"\n\"rice;=2\",1\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }

    #[test]
    fn text_is_never_converted_to_another_number_or_a_date() {
        for text in [
            "007",
            "1E5",
            "2027-01",
            "3/4",
            "1.50",
            ".5",
            "4006381333931",
            "12JAN27",
            "Dec 2027",
            "MAR-27",
            "3 août",
            "(12)",
            "$5",
            "3 PM",
            "true",
            "१२",
        ] {
            assert_eq!(format_field(&json!(text)), format!("'{text}"));
        }
        for text in ["", "0", "42", "25 kg", "E5", "2027-01-07T10:00:00Z"] {
            assert_eq!(format_field(&json!(text)), text);
        }
    }
}
