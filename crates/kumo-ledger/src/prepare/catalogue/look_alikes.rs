//! Refuses a new name that mixes alphabets in one word, and looks like a name with stock.

use std::ops::{ControlFlow, RangeInclusive};

use kumo_view::ViewError;
use unicode_security::skeleton;

use super::Preparer;
use crate::reason::{UNKNOWN_ITEM, UNKNOWN_SITE};
use crate::rows::{StockKey, Table};
use crate::rules::quote_name;

/// The ranges of the basic Latin, Greek and Cyrillic letters.
const ALPHABETS: [RangeInclusive<char>; 3] =
    ['A'..='z', '\u{391}'..='\u{3c9}', '\u{400}'..='\u{45f}'];

impl Preparer<'_> {
    /// A catalogue decides instead, where there is one.
    pub(super) fn check_look_alikes(&mut self, key: StockKey<'_>) -> Result<(), ViewError> {
        if !self.view.has_precheck || (key.site.is_ascii() && key.item.is_ascii()) {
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
                        format!("the new {kind} {name} mixes alphabets; did you mean {other}, which looks the same?")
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

/// The other spellings of `name` that look the same by UTS #39, and have its mixed words in one alphabet.
fn list_look_alikes(name: &str) -> Vec<String> {
    let find_alphabet = |letter: char| {
        (ALPHABETS.iter()).position(|range| letter.is_alphabetic() && range.contains(&letter))
    };
    let compute_skeleton = |letter: char| String::from_iter(skeleton(&letter.to_string()));
    let convert_word = |word: &str, target: usize| {
        let alphabets = word.chars().filter_map(find_alphabet);
        let is_mixed = alphabets.clone().min() != alphabets.max();
        let convert_letter = |letter: char| match find_alphabet(letter) {
            Some(index) if is_mixed && index != target => {
                let expected = compute_skeleton(letter);
                ALPHABETS[target].clone().find(|other| {
                    other.is_alphabetic()
                        && other.is_uppercase() == letter.is_uppercase()
                        && compute_skeleton(*other) == expected
                })
            }
            _ => Some(letter),
        };
        word.chars().map(convert_letter).collect::<Option<String>>()
    };
    (0..ALPHABETS.len())
        .filter_map(|target| {
            let words = name.split_inclusive(|letter: char| !letter.is_alphabetic());
            words.map(|word| convert_word(word, target)).collect()
        })
        .filter(|other: &String| other != name)
        .collect()
}
