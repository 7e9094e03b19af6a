//! The one spelling of a name that people type, paste or scan.
//!
//! It is applied before an operation is signed, and never by the rules: it depends on the Unicode version.

use std::borrow::Cow;
use std::ops::ControlFlow;

use icu_properties::props::{
    CanonicalCombiningClass, DefaultIgnorableCodePoint, Emoji, Ideographic, IndicSyllabicCategory,
    JoiningType, VariationSelector,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use kumo_log::field::{Value, read_field, write_bytes, write_integer};
use kumo_view::{Rows, ViewError};

use crate::json::{find_field_name, normalize_name};
use crate::query::waybills::has_waybill;
use crate::rows::{Balance, Handoff, Route, StockKey, Table, decode_key, get_base_name};
use crate::tag;

const NON_JOINER: char = '\u{200c}';
const JOINER: char = '\u{200d}';
const MONGOLIAN_VOWEL_SEPARATOR: char = '\u{180e}';

/// Why the names of an operation cannot be cleaned.
#[derive(Debug, thiserror::Error)]
pub enum NameError {
    /// The field with this name would be empty.
    #[error("field `{0}` has only spaces or invisible characters")]
    Blank(&'static str),
    /// The stored names cannot be read.
    #[error(transparent)]
    View(#[from] ViewError),
}

/// Returns `name` in NFC, without invisible characters and outer spaces, and with one plain space between
/// words. Joiners and variation selectors stay where they change how a word is written.
pub fn clean_name(name: &str) -> Cow<'_, str> {
    if is_clean_ascii(name.as_bytes()) {
        return name.into();
    }
    let mut cleaned = String::with_capacity(name.len());
    for (offset, character) in name.char_indices() {
        let previous = cleaned.chars().next_back().unwrap_or(' ');
        if character.is_whitespace() {
            cleaned.extend((previous != ' ').then_some(' '));
        } else if !is_invisible(character) || is_significant(character, previous, &name[offset..]) {
            cleaned.push(character);
        }
    }
    normalize_name(cleaned.trim_end()).into_owned().into()
}

fn is_clean_ascii(name: &[u8]) -> bool {
    let is_word = |word: &[u8]| !word.is_empty() && word.iter().all(u8::is_ascii_graphic);
    name.split(|&byte| byte == b' ').all(is_word)
}

fn is_invisible(character: char) -> bool {
    (character.is_control() && !character.is_whitespace())
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Whether the invisible `character` changes the glyphs between `previous` and `remaining_text`.
fn is_significant(character: char, previous: char, remaining_text: &str) -> bool {
    let next = remaining_text.chars().find(|&next| !is_invisible(next));
    let combining_class = CodePointMapData::<CanonicalCombiningClass>::new().get(previous);
    match character {
        _ if character == previous => false,
        // A Malayalam or Sinhala word can end with this pair.
        JOINER if combining_class == CanonicalCombiningClass::Virama => true,
        JOINER | NON_JOINER | MONGOLIAN_VOWEL_SEPARATOR => {
            can_join(previous) && next.is_some_and(can_join)
        }
        _ => {
            CodePointSetData::new::<VariationSelector>().contains(character)
                && (is_emoji(previous)
                    || CodePointSetData::new::<Ideographic>().contains(previous)
                    || [character, previous]
                        .iter()
                        .all(|other| ('\u{1800}'..='\u{18af}').contains(other)))
        }
    }
}

fn is_emoji(character: char) -> bool {
    !character.is_ascii() && CodePointSetData::new::<Emoji>().contains(character)
}

/// Whether the glyph of `character` depends on its neighbours: in cursive and Indic scripts, and in emoji.
fn can_join(character: char) -> bool {
    let category = CodePointMapData::<IndicSyllabicCategory>::new().get(character);
    is_emoji(character)
        || CodePointMapData::<JoiningType>::new().get(character) != JoiningType::NonJoining
        || (!character.is_ascii()
            && ![IndicSyllabicCategory::Other, IndicSyllabicCategory::Number].contains(&category))
}

/// Returns the text of a field that holds a name. A key is a program's identifier, and stays exact.
fn get_name<'a>((field_tag, value): (u8, Value<'a>)) -> Option<&'a [u8]> {
    match (field_tag, value) {
        (tag::SITE..=tag::OPERATOR, Value::Bytes(bytes)) => Some(bytes),
        _ => None,
    }
}

fn iter_fields(mut operation: &[u8]) -> impl Iterator<Item = (u8, Value<'_>)> {
    std::iter::from_fn(move || read_field(&mut operation).ok())
}

/// Whether [`clean_name`] changes a name in the bytes of a parsed `operation`.
pub fn has_unclean_name(operation: &[u8]) -> bool {
    let mut names = iter_fields(operation).filter_map(get_name);
    names.any(|name| {
        !is_clean_ascii(name) && str::from_utf8(name).is_ok_and(|name| clean_name(name) != name)
    })
}

/// Returns a parsed `operation` with clean names. A name stays as it is if `rows` or a member has exactly
/// that spelling, so that what an earlier release stored can still be changed.
pub fn clean_operation(
    operation: &[u8],
    rows: &dyn Rows,
    is_member: &dyn Fn(&str) -> bool,
) -> Result<Vec<u8>, NameError> {
    let mut output = Vec::with_capacity(operation.len());
    let mut scope = Scope::default();
    let mut remaining_fields = operation;
    while let Ok((field_tag, value)) = read_field(&mut remaining_fields) {
        let name = get_name((field_tag, value)).and_then(|name| str::from_utf8(name).ok());
        match (name, value) {
            (Some(name), _) => {
                let name = scope.resolve_name(field_tag, name, rows, is_member)?;
                write_bytes(&mut output, field_tag, name.as_bytes());
            }
            (None, Value::Bytes(bytes)) => write_bytes(&mut output, field_tag, bytes),
            (None, Value::Integer(integer)) => write_integer(&mut output, field_tag, integer),
        }
        if field_tag < tag::QUANTITY {
            scope = Scope {
                type_tag: field_tag,
                ..Scope::default()
            };
        }
        if field_tag == tag::HANDOFF_ACCEPT {
            scope.waybill_names = find_waybill_names(remaining_fields, rows)?.into_iter();
        }
    }
    Ok(output)
}

/// If `fields` start with those of an acceptance by content, returns its names, each as it is spelled or clean,
/// as `rows` have them for a handoff. An ended one counts too, so that a repeated acceptance is rejected.
fn find_waybill_names<'a>(
    fields: &'a [u8],
    rows: &dyn Rows,
) -> Result<Vec<Cow<'a, str>>, ViewError> {
    let own_fields = iter_fields(fields).take_while(|&(field_tag, _)| field_tag >= tag::QUANTITY);
    let names = own_fields
        .filter(|&(field_tag, _)| field_tag != tag::OPERATOR)
        .filter_map(get_name);
    let mut candidates = vec![Vec::new()];
    for name in names.filter_map(|name| str::from_utf8(name).ok()).take(5) {
        let mut spellings = vec![name.into(), clean_name(name)];
        spellings.dedup();
        candidates = (candidates.iter())
            .flat_map(|prefix| {
                spellings
                    .chunks(1)
                    .map(move |spelling| [prefix, spelling].concat())
            })
            .collect();
    }
    for names in candidates.into_iter().filter(|names| names.len() >= 4) {
        let [name, site, to, item, lot] =
            std::array::from_fn(|index| names.get(index).map_or(&b""[..], |name| name.as_bytes()));
        let source = StockKey { site, item, lot };
        if has_waybill(rows, name, Route { source, to })? {
            return Ok(names);
        }
    }
    Ok(Vec::new())
}

/// The earlier fields of one operation. Its sites precede its item, and that its lot.
#[derive(Default)]
struct Scope<'a> {
    type_tag: u8,
    sites: Vec<Cow<'a, str>>,
    item: Cow<'a, str>,
    handoff: Cow<'a, str>,
    /// The remaining results of [`find_waybill_names`].
    waybill_names: std::vec::IntoIter<Cow<'a, str>>,
}

impl<'a> Scope<'a> {
    fn resolve_name(
        &mut self,
        field_tag: u8,
        name: &'a str,
        rows: &dyn Rows,
        is_member: &dyn Fn(&str) -> bool,
    ) -> Result<Cow<'a, str>, NameError> {
        if let Some(stored_name) = self.waybill_names.next() {
            return Ok(stored_name);
        }
        let mut resolved = clean_name(name);
        if resolved != name
            && ((field_tag == tag::MEMBER && is_member(name))
                || self.is_stored(field_tag, name.as_bytes(), rows)?)
        {
            resolved = name.into();
        }
        if resolved.is_empty() && field_tag != tag::LOT {
            let index = if field_tag == tag::SITE {
                self.sites.len()
            } else {
                0
            };
            return Err(NameError::Blank(
                find_field_name(self.type_tag, field_tag, index).unwrap_or_default(),
            ));
        }
        match field_tag {
            tag::SITE => self.sites.push(resolved.clone()),
            tag::ITEM => self.item = resolved.clone(),
            tag::HANDOFF => self.handoff = resolved.clone(),
            _ => {}
        }
        Ok(resolved)
    }

    fn is_stored(&self, field_tag: u8, name: &[u8], rows: &dyn Rows) -> Result<bool, ViewError> {
        let sites = self.sites.iter().map(|site| site.as_bytes());
        let item = self.item.as_bytes();
        let keys = match field_tag {
            tag::SITE => vec![Table::Stock.encode_key(&[name, b""])],
            tag::ITEM => sites
                .map(|site| Table::Stock.encode_key(&[site, name, b""]))
                .collect(),
            tag::LOT => sites
                .map(|site| Table::Stock.encode_key(&[site, item, name]))
                .collect(),
            tag::TASK => vec![Table::Task.encode_key(&[name])],
            tag::HANDOFF => vec![Table::Handoff.encode_key(&[name])],
            tag::RESERVATION => vec![Table::UsedReservationName.encode_key(&[name])],
            _ => Vec::new(),
        };
        // A site or an item is a prefix of keys, none of which has the byte 0xff. The others are whole keys.
        let end_byte = if matches!(field_tag, tag::SITE | tag::ITEM) {
            0xff
        } else {
            0
        };
        let mut is_found = false;
        for key in keys {
            rows.scan(
                &key,
                Some(&[&key[..], &[end_byte]].concat()),
                &mut |key, value| {
                    // An emptied stock row may remain for its revision.
                    is_found |= key[0] != Table::Stock as u8
                        || Balance::decode(value)
                            .is_ok_and(|row| row.is_listed() || row.reserved > 0);
                    break_if(is_found)
                },
            )?;
        }
        if !is_found
            && matches!(field_tag, tag::SITE | tag::ITEM | tag::LOT)
            && self.type_tag == tag::HANDOFF_ACCEPT
        {
            // Goods in transit may have no stock row. The keys of a handoff's aliases start with its base name.
            let base_name = get_base_name(self.handoff.as_bytes());
            let start = Table::Handoff.encode_key(&[base_name]);
            let end = [&start[..], &[0xff]].concat();
            rows.scan(&start, Some(&end), &mut |key, value| {
                is_found = decode_key(key)
                    .is_ok_and(|[handoff]| get_base_name(handoff.as_bytes()) == base_name)
                    && Handoff::decode(value).is_ok_and(|Handoff { route, .. }| {
                        let StockKey { site, item, lot } = route.source;
                        name == match field_tag {
                            tag::SITE if self.sites.is_empty() => site,
                            tag::SITE => route.to,
                            tag::ITEM => item,
                            _ => lot,
                        }
                    });
                break_if(is_found)
            })?;
        }
        Ok(is_found)
    }
}

fn break_if(condition: bool) -> ControlFlow<()> {
    match condition {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_that_look_the_same_are_one_name() {
        for name in [
            "A 17 ",
            " A  17",
            "A\u{a0}17",
            "A\t17\r\n",
            "A 17\u{200d}",
            "A 1\u{200c}7",
            "\u{feff}A 17",
            "A \u{200b} 17",
            "A 1\u{ad}7",
            "\u{200f}A 17\u{202c}",
            "A 17\u{1d}",
            "A\u{3000}17\u{fe0f}",
            "A 17 \u{2060}",
        ] {
            assert_eq!(clean_name(name), "A 17", "{name:?}");
        }
        assert_eq!(clean_name("the\u{200b}\u{301}"), "thé");
        assert_eq!(clean_name("\u{200c}برنج\u{200c}"), "برنج");
        assert_eq!(clean_name("चावल\u{200d} १\u{200d}२"), "चावल १२");
        assert_eq!(clean_name("کمک\u{200c}\u{200c}های"), "کمک\u{200c}های");
        assert_eq!(clean_name(" \u{200d}\u{3164}"), "");
    }

    #[test]
    fn joiners_and_selectors_that_change_a_word_stay() {
        for name in [
            "کمک\u{200c}های اولیه",
            "क्\u{200d}ष",
            "क्\u{200c}ष",
            "ശ്രീമാന്\u{200d}",
            "ශ්\u{200d}රී",
            "র\u{200d}্যাব",
            "👩\u{200d}⚕\u{fe0f}",
            "葛\u{e0100}城",
        ] {
            assert_eq!(clean_name(name), name);
        }
    }
}
