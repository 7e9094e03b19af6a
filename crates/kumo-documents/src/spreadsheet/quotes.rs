//! Finds a stray quote, with which the lenient `csv` reader would take later rows for the text of one cell.

use anyhow::{Context, Result, ensure};

use super::header::Header;

/// Splits the record at the start of `source` into cells, which keep their quotes and spaces.
pub fn split_record(source: &str, delimiter: char) -> Result<Vec<&str>> {
    let (mut text, mut cells) = (source, Vec::new());
    loop {
        let mut suffix = text;
        if let Some(quoted) = text.strip_prefix('"') {
            let content;
            (content, suffix) = split_at_closing_quote(quoted)
                .context("a quote opens a cell and is never closed")?;
            ensure!(
                !content.contains('\n') || is_cell_end(suffix, delimiter),
                "a quote opens a cell that contains {} lines of the table; is its closing quote missing?",
                content.lines().count()
            );
        }
        let end =
            text.len() - suffix.len() + suffix.find([delimiter, '\n']).unwrap_or(suffix.len());
        cells.push(&text[..end]);
        match text[end..].strip_prefix(delimiter) {
            Some(remainder) => text = remainder,
            None => return Ok(cells),
        }
    }
}

/// Fails if the `cells` of one record, from [`split_record`], have a second reading in which quotes are text.
pub fn check_quotes(cells: &[&str], header: &Header<'_>) -> Result<()> {
    let delimiter = header.delimiter;
    let is_unquoted_text =
        |cell: &&str| !cell.starts_with('"') && cell.contains(char::is_alphabetic);
    let is_complete = cells.len() == header.names.len();
    // Only a program quotes every text, and it leaves no stray quote.
    if is_complete && header.is_quoted && !cells.iter().any(is_unquoted_text) {
        return Ok(());
    }
    let mut contents =
        (cells.iter()).filter_map(|cell| Some(split_at_closing_quote(cell.strip_prefix('"')?)?.0));
    ensure!(
        is_complete
            || !(contents.clone()).any(|content| content.starts_with(delimiter)
                && content.ends_with(delimiter)
                && !content.contains('\n')),
        "a quote joins several cells of the row; replace each ditto mark with its value"
    );
    let is_row = |line: &str| {
        let line_cells = Vec::from_iter(split_line(line, delimiter));
        header.has_value_cell(&line_cells)
            || (line_cells.len() > 1 && line_cells[0] == cells[0].trim())
    };
    let record = cells.join(&delimiter.to_string());
    // In a complete record, the cells after a closing quote must fill their line, and the quote must have a reading
    // as text: a ditto or inch mark, or any quote if the first line is a row too.
    let first_cells = Vec::from_iter(split_line(record.lines().next().unwrap_or(""), delimiter));
    let may_be_text = header.has_value_cell(&first_cells)
        || (contents.clone()).any(|content| {
            content.contains('\n') && !content.trim_end_matches('.').ends_with(char::is_alphabetic)
        });
    let is_joined_row = |line: &str| {
        is_row(line)
            && (!is_complete || (may_be_text && split_line(line, delimiter).count() >= cells.len()))
    };
    ensure!(
        !contents.any(|content| content.lines().skip(1).any(is_row))
            && !record.lines().skip(1).any(is_joined_row),
        "a quote joins {} rows of the table; if it is a ditto mark or lacks its closing quote, correct it, or else remove the cell's line breaks",
        record.lines().count()
    );
    Ok(())
}

/// Splits one `line` into cells. A quote that does not enclose a whole cell is text.
fn split_line(line: &str, delimiter: char) -> impl Iterator<Item = &str> + Clone {
    let mut remainder = Some(line);
    std::iter::from_fn(move || {
        let text = remainder?;
        let quoted = text.strip_prefix('"').and_then(split_at_closing_quote);
        let quoted = quoted.filter(|(content, suffix)| {
            !content.starts_with(delimiter) && is_cell_end(suffix, delimiter)
        });
        let mut parts = quoted
            .map_or(text, |(_, suffix)| suffix)
            .splitn(2, delimiter);
        let cell = parts.next()?;
        remainder = parts.next();
        Some(quoted.map_or(cell, |(content, _)| content).trim())
    })
}

fn is_cell_end(text: &str, delimiter: char) -> bool {
    let next = text.trim_start_matches(' ').chars().next();
    next.is_none_or(|next| next == delimiter || next == '\n')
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
