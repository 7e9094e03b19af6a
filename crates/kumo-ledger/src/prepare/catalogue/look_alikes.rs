//! Refuses a new name that looks like a name with stock, but has letters of another alphabet.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::LazyLock;

use kumo_view::ViewError;
use unicode_security::skeleton;

use super::Preparer;
use crate::reason::{UNKNOWN_ITEM, UNKNOWN_SITE};
use crate::rows::{StockKey, Table};
use crate::rules::quote_name;

/// The ranges of the basic Latin, Greek and Cyrillic letters.
const ALPHABETS: [RangeInclusive<char>; 3] =
    ['A'..='z', '\u{391}'..='\u{3c9}', '\u{400}'..='\u{45f}'];

/// By a letter and an index in [`ALPHABETS`]: the first letter of that alphabet and case that looks the same by UTS #39.
static CONFUSABLES: LazyLock<BTreeMap<(char, usize), char>> = LazyLock::new(|| {
    let letters = Vec::from_iter(ALPHABETS.into_iter().flatten().filter_map(|letter| {
        let shape = (
            String::from_iter(skeleton(&letter.to_string())),
            letter.is_uppercase(),
        );
        Some((letter, find_alphabet(letter)?, shape))
    }));
    let mut confusables = BTreeMap::new();
    for (letter, _, shape) in &letters {
        for (other, index, _) in letters.iter().filter(|other| other.2 == *shape) {
            confusables.entry((*letter, *index)).or_insert(*other);
        }
    }
    confusables
});

impl Preparer<'_> {
    /// A catalogue decides instead, where there is one.
    pub(super) fn check_look_alikes(&mut self, key: StockKey<'_>) -> Result<(), ViewError> {
        if !self.view.has_precheck || self.executor.find_stock(key).is_listed() {
            return Ok(());
        }
        for (table, reason, kind, parent, name) in [
            (Table::Site, UNKNOWN_SITE, "site", None, key.site),
            (Table::Item, UNKNOWN_ITEM, "item", Some(key.site), key.item),
        ] {
            for other in list_look_alikes(&String::from_utf8_lossy(name)) {
                if !self.has_catalogue(table)
                    && self.has_stock_row(parent, other.as_bytes())?
                    && !self.has_stock_row(parent, name)?
                {
                    self.executor.reject(reason, || {
                        let [name, other] = [name, other.as_bytes()].map(quote_name);
                        format!("the new {kind} {name} mixes alphabets or uses another one; did you mean {other}, which looks the same?")
                    });
                }
            }
        }
        Ok(())
    }

    /// Whether the site `name` has a row, or with `site`, the item `name` has one there.
    fn has_stock_row(&self, site: Option<&[u8]>, name: &[u8]) -> Result<bool, ViewError> {
        let prefix = Table::Stock.encode_key(&Vec::from_iter(site.into_iter().chain([name, b""])));
        let mut has_row = false;
        self.view.latest.scan(&prefix, None, &mut |key, _| {
            has_row = key.starts_with(&prefix);
            ControlFlow::Break(())
        })?;
        Ok(has_row)
    }
}

/// Returns the other spellings of `name` that look the same: with its mixed words in one alphabet, and also with every
/// word that can be written in that alphabet.
fn list_look_alikes(name: &str) -> Vec<String> {
    let convert_word = |word: &str, target: usize, converts_all_words: bool| {
        let alphabets = word.chars().filter_map(find_alphabet);
        let is_mixed = alphabets.clone().min() != alphabets.max();
        let convert_letter = |letter: char| match find_alphabet(letter) {
            Some(index) if index != target && (is_mixed || converts_all_words) => {
                let other = *CONFUSABLES.get(&(letter, target))?;
                (is_mixed || [letter, other].into_iter().all(has_shared_shape)).then_some(other)
            }
            _ => Some(letter),
        };
        let converted: Option<String> = word.chars().map(convert_letter).collect();
        converted.or_else(|| (!is_mixed).then(|| word.to_owned()))
    };
    let mut spellings = Vec::new();
    for converts_all_words in [false, true] {
        for target in 0..ALPHABETS.len() {
            let words = name.split_inclusive(|letter: char| !letter.is_alphabetic());
            let spelling: Option<String> =
                (words.map(|word| convert_word(word, target, converts_all_words))).collect();
            let spelling = spelling.filter(|other| other != name && !spellings.contains(other));
            spellings.extend(spelling);
        }
    }
    spellings
}

/// Whether `letter` is not one that UTS #39 pairs with a visibly different one, such as a Greek alpha with `a`.
fn has_shared_shape(letter: char) -> bool {
    const LATIN_SHAPES: &str =
        "\u{3bf}\u{430}\u{435}\u{43e}\u{440}\u{441}\u{443}\u{445}\u{455}\u{456}\u{458}";
    letter.is_ascii() || letter.is_uppercase() || LATIN_SHAPES.contains(letter)
}

/// Returns the index in [`ALPHABETS`] of `letter`.
fn find_alphabet(letter: char) -> Option<usize> {
    (ALPHABETS.iter()).position(|range| range.contains(&letter) && letter.is_alphabetic())
}
