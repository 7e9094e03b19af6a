//! Recognizes what a spreadsheet generates in a column of names: error values, rounded numbers and totals.

use std::collections::HashSet;

use anyhow::{Result, ensure};

/// The labels of a total in English, French, Spanish, Portuguese, German, Arabic, Russian, Japanese and Chinese.
const TOTAL_WORDS: &str = "total totals subtotal sum totaux somme suma soma totales totais summe gesamt \
    zwischensumme gesamtsumme ergebnis gesamtergebnis المجموع الإجمالي итого всего 合計 小計 総計 合计 小计 总计";
/// The other words of such labels.
const TOTAL_QUALIFIERS: &str = "grand sub sous général general geral";
const DITTO_MARKS: [&str; 6] = ["\"", "\"\"", "〃", "”", "„", "-\"-"];

/// Whether the import refuses `text` as a name, unless an apostrophe precedes it.
pub fn is_artifact(text: &str) -> bool {
    describe_artifact(text).is_some()
}

/// Whether a word of `text` is the label of a total.
pub fn has_total_word(text: &str) -> bool {
    split_words(text).any(|word| contains_word(TOTAL_WORDS, word))
}

/// Fails if `cell` is no name of `column`. `is_sum` says whether its row's quantity is the sum of rows above it.
pub fn check_name(column: &str, cell: &str, is_sum: bool) -> Result<()> {
    let is_total = is_sum && has_total_word(cell);
    let description = describe_artifact(cell).or(is_total.then_some("the label of a total"));
    ensure!(
        description.is_none() || cell.starts_with('\''),
        "{column} {cell:?} looks like {}; correct or delete the row, or write '{cell} if that is the name",
        description.unwrap_or_default()
    );
    Ok(())
}

/// The prefix sums of a file's quantities.
#[derive(Default)]
pub struct RunningSums {
    total: u128,
    earlier_totals: HashSet<u128>,
}

impl RunningSums {
    /// Adds the next row's `quantity`. Returns whether it is the sum of one or more rows directly above it.
    pub fn add_quantity(&mut self, quantity: u64) -> bool {
        let start = self.total.checked_sub(quantity.into());
        let is_sum =
            quantity > 0 && start.is_some_and(|start| self.earlier_totals.contains(&start));
        self.earlier_totals.insert(self.total);
        self.total += u128::from(quantity);
        is_sum
    }
}

fn describe_artifact(text: &str) -> Option<&'static str> {
    let is_error_value = text
        .strip_prefix('#')
        .is_some_and(|code| code.ends_with(['!', '?', '#']) || contains_word("n/a n/d nv", code))
        || (text.strip_prefix("Err:")).is_some_and(|code| code.parse::<u16>().is_ok());
    let is_rounded =
        text.to_uppercase().contains("E+") && text.replace(',', ".").parse::<f64>().is_ok();
    let is_label_word =
        |word| contains_word(TOTAL_WORDS, word) || contains_word(TOTAL_QUALIFIERS, word);
    if is_error_value {
        Some("a spreadsheet's error value")
    } else if is_rounded {
        Some("a long number that a spreadsheet has rounded")
    } else if DITTO_MARKS.contains(&text) {
        Some("a ditto mark")
    } else if is_page_footer(text) {
        Some("a page's footer")
    } else {
        (split_words(text).all(is_label_word) && has_total_word(text))
            .then_some("the label of a total")
    }
}

/// Whether `text` has the form `Page 1 of 2`.
fn is_page_footer(text: &str) -> bool {
    let mut words = text.split_whitespace();
    matches!(std::array::from_fn(|_| words.next()), [Some(label), Some(number), Some(word), Some(count), None]
        if contains_word("page página seite", label)
            && contains_word("of de sur von /", word)
            && [number, count].iter().all(|text| text.parse::<u16>().is_ok()))
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    (text.split(|character: char| !character.is_alphanumeric())).filter(|word| !word.is_empty())
}

fn contains_word(list: &str, word: &str) -> bool {
    let word = word.to_lowercase();
    // The substring search is much faster, and rejects nearly every word.
    list.contains(&word) && list.split(' ').any(|other| other == word)
}
