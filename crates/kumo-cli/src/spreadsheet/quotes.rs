//! Finds a stray quote, with which the lenient `csv` reader would take later rows for the text of one cell.

use anyhow::{Result, bail};

/// Checks the quoted cells of the record at the start of `text`. `is_row` says whether a line has the form
/// of a row of the table.
pub fn check_quotes(mut text: &str, delimiter: char, is_row: impl Fn(&str) -> bool) -> Result<()> {
    loop {
        if let Some(quoted) = text.strip_prefix('"') {
            let Some((content, remainder)) = split_at_closing_quote(quoted) else {
                bail!("a quote opens a cell and is never closed");
            };
            let next = remainder.trim_start_matches(' ').chars().next();
            let is_cell_end = next.is_none_or(|next| next == delimiter || next == '\n');
            if content.contains('\n') && (!is_cell_end || content.lines().any(&is_row)) {
                let line_count = content.lines().count();
                bail!(
                    "a quote opens a cell that contains {line_count} lines of the table; is its closing quote missing?"
                );
            }
            text = remainder;
        }
        match text.find([delimiter, '\n']) {
            Some(offset) if !text[offset..].starts_with('\n') => text = &text[offset + 1..],
            _ => return Ok(()),
        }
    }
}

fn split_at_closing_quote(text: &str) -> Option<(&str, &str)> {
    let mut offset = 0;
    loop {
        offset += text[offset..].find('"')?;
        if !text[offset + 1..].starts_with('"') {
            return Some((&text[..offset], &text[offset + 1..]));
        }
        offset += 2;
    }
}
