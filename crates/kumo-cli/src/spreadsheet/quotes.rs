//! Finds a stray quote, with which the lenient `csv` reader would take later rows for the text of one cell.

use anyhow::{Result, bail};

/// Checks the quoted cells of the record at the start of `source`. `is_row` says whether a line has the form
/// of a row of the table, and `is_short` whether the record has fewer cells than the header.
/// `quantity_index` is the column of the quantity, if the table has one.
pub fn check_quotes(
    source: &str,
    delimiter: char,
    is_short: bool,
    quantity_index: Option<usize>,
    is_row: impl Fn(&str) -> bool,
) -> Result<()> {
    let (mut text, mut column_index) = (source, 0);
    let (mut may_join_rows, mut has_ditto_mark, mut has_aligned_quotes) = (false, false, false);
    let record_end = loop {
        if let Some(quoted) = text.strip_prefix('"') {
            let Some((content, remainder)) = split_at_closing_quote(quoted) else {
                bail!("a quote opens a cell and is never closed");
            };
            if content.contains('\n')
                && (!is_cell_end(remainder, delimiter) || content.lines().any(&is_row))
            {
                let line_count = content.lines().count();
                bail!(
                    "a quote opens a cell that contains {line_count} lines of the table; is its closing quote missing?"
                );
            }
            if is_short && content.starts_with(delimiter) && content.ends_with(delimiter) {
                bail!(
                    "a quote joins several cells of the row; replace each ditto mark with its value"
                );
            }
            if let Some((_, last_line)) = content.rsplit_once('\n') {
                // The last line of joined rows has the cells that precede the closing quote.
                let closing_index = last_line.matches(delimiter).count();
                may_join_rows |= is_short || column_index == 0 || closing_index > 0;
                let is_aligned = closing_index == column_index && !is_prose(content, delimiter);
                has_aligned_quotes |= is_aligned;
                has_ditto_mark |= is_bounded_by_ditto_mark(content, delimiter, is_aligned);
            }
            text = remainder;
        }
        match text.find([delimiter, '\n']) {
            Some(offset) if !text[offset..].starts_with('\n') => {
                text = &text[offset + 1..];
                column_index += 1;
            }
            offset => break source.len() - text.len() + offset.unwrap_or(text.len()),
        }
    };
    let record = &source[..record_end];
    let is_joined = has_ditto_mark
        || (has_aligned_quotes
            && quantity_index.is_some_and(|index| has_partial_rows(record, delimiter, index)));
    let rows = record
        .lines()
        .filter(|line| is_joined || (may_join_rows && is_row(line)));
    if let row_count @ 2.. = rows.count() {
        bail!(
            "a quote joins {row_count} rows of the table; is it a ditto mark, or is its closing quote missing?"
        );
    }
    Ok(())
}

/// Whether the delimiters in `content` are punctuation: each ends a word, and one precedes a space.
fn is_prose(content: &str, delimiter: char) -> bool {
    content.contains(&format!("{delimiter} "))
        && content.split([' ', '\n']).all(|word| {
            (word.split_once(delimiter))
                .is_none_or(|(prefix, suffix)| !prefix.is_empty() && suffix.is_empty())
        })
}

/// Whether the first and last lines of `record` are rows that may lack cells: the last has a number at
/// `quantity_index`, and either the first reaches that column or the last repeats or omits its first cell.
fn has_partial_rows(record: &str, delimiter: char, quantity_index: usize) -> bool {
    let mut lines = (record.lines()).map(|line| Vec::from_iter(split_line(line, delimiter)));
    let (Some(first), Some(last)) = (lines.next(), lines.next_back()) else {
        return false;
    };
    (last.get(quantity_index)).is_some_and(|cell| cell.starts_with(char::is_numeric))
        && (first.len() > quantity_index || last[0].is_empty() || last[0] == first[0])
}

/// Whether the quotes around the multi-line `content` are cells of their own. With `is_aligned`, both are
/// in the same column of their lines, and one such quote suffices.
fn is_bounded_by_ditto_mark(content: &str, delimiter: char, is_aligned: bool) -> bool {
    let (content, boundaries) = (content.trim_matches(' '), [delimiter, '\n']);
    (content.starts_with(delimiter) || content.ends_with(delimiter))
        && (is_aligned || (content.starts_with(boundaries) && content.ends_with(boundaries)))
}

/// Splits one `line` into cells. A quote that does not enclose a whole cell is text.
pub fn split_line(line: &str, delimiter: char) -> impl Iterator<Item = &str> + Clone {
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
