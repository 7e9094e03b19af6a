//! The `search` parameter of the ledger's lists.

use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use kumo_ledger::names::clean_name;
use kumo_ledger::query::{
    CatalogueItem, HandoffItem, LossItem, Page, PageRequest, QueryError, ReservationItem,
    ShipmentItem, StockItem, TaskItem,
};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};

/// The unfiltered list is read in steps of this many rows.
const STEP_ROW_COUNT: usize = 1024;

/// A list item that `search` can select.
pub trait Searchable {
    /// Calls `visit` with each text in which a search word may occur.
    fn visit_texts(&self, visit: &mut dyn FnMut(&str));
}

macro_rules! implement_searchable {
    ($item:ty, $($field:ident),+) => {
        impl Searchable for $item {
            fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
                $(visit(&self.$field);)+
            }
        }
    };
}

implement_searchable!(LossItem, item, lot);
implement_searchable!(ReservationItem, item, lot, holder);

impl Searchable for &str {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        visit(self);
    }
}

impl Searchable for StockItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        let texts = [&self.item, &self.lot]
            .into_iter()
            .chain(&self.name)
            .chain(&self.barcode);
        texts.for_each(|text| visit(text));
    }
}

impl Searchable for CatalogueItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        visit(&self.item);
        self.name
            .iter()
            .chain(&self.barcode)
            .for_each(|text| visit(text));
    }
}

impl Searchable for ShipmentItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        visit(&self.shipment);
        visit(self.waybill.as_deref().unwrap_or_default());
        for line in &self.lines {
            visit(&line.item);
            visit(&line.lot);
        }
    }
}

/// A line in transit, with the paper number of its shipment.
impl Searchable for (HandoffItem, Option<String>) {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        let (line, waybill) = self;
        let texts = [&line.item, &line.lot, &line.handoff];
        texts
            .into_iter()
            .chain(waybill)
            .for_each(|text| visit(text));
    }
}

impl Searchable for TaskItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        visit(&self.title);
        visit(self.owner.as_deref().unwrap_or_default());
    }
}

/// Appends the clean form of `text` in lower case, decomposed, and without diacritics.
fn append_folded(output: &mut String, text: &str) {
    let text = clean_name(text);
    if text.is_ascii() {
        let start = output.len();
        output.push_str(&text);
        return output[start..].make_ascii_lowercase();
    }
    let characters = text
        .nfkd()
        .filter(|character| !is_optional_mark(*character));
    // Mapping to upper case first makes "ß" equal to "ss", and "ς" to "σ".
    output.extend(
        characters
            .flat_map(char::to_uppercase)
            .flat_map(char::to_lowercase)
            .map(remove_stroke),
    );
}

/// Whether people omit `character` when they type a word: a Latin, Greek, Cyrillic, Hebrew, Arabic or Syriac
/// diacritic, a tatweel, a nukta or a joiner. The vowel signs of Indic scripts and Thai distinguish words.
fn is_optional_mark(character: char) -> bool {
    const NUKTA_CLASS: u8 = 7;
    match character {
        '\0'..'\u{300}' => false,
        '\u{640}' => true,
        '\u{300}'..'\u{750}' | '\u{870}'..'\u{900}' => is_combining_mark(character),
        _ => {
            canonical_combining_class(character) == NUKTA_CLASS
                || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        }
    }
}

/// Returns the base of a lower-case letter with a stroke or hook, which Unicode does not decompose.
fn remove_stroke(letter: char) -> char {
    match letter {
        'ƀ' | 'ɓ' => 'b',
        'đ' | 'ð' | 'ɖ' | 'ɗ' => 'd',
        'ǥ' => 'g',
        'ħ' => 'h',
        'ɨ' => 'i',
        'ƙ' => 'k',
        'ł' => 'l',
        'ø' => 'o',
        'ŧ' => 't',
        'ʉ' => 'u',
        'ƴ' => 'y',
        'ƶ' => 'z',
        '\u{671}' => '\u{627}',
        _ => letter,
    }
}

/// The folded words of the parameter `search`.
pub struct SearchWords(String);

impl SearchWords {
    pub fn new(search: Option<&str>) -> Self {
        let mut words = String::new();
        append_folded(&mut words, search.unwrap_or_default().trim());
        Self(words)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `item` contains every word. `buffer` is overwritten.
    pub fn match_item(&self, item: &impl Searchable, buffer: &mut String) -> bool {
        buffer.clear();
        item.visit_texts(&mut |part| {
            append_folded(buffer, part);
            buffer.push(' ');
        });
        self.0.split_whitespace().all(|word| buffer.contains(word))
    }
}

/// Returns one page of the items of `list` that contain every word of `search`.
///
/// The cursors are those of `list`.
pub fn search_list<T: Searchable>(
    search: Option<&str>,
    request: PageRequest<'_>,
    list: impl Fn(PageRequest<'_>) -> Result<Page<T>, QueryError>,
) -> Result<Page<T>, QueryError> {
    let words = SearchWords::new(search);
    if words.is_empty() {
        return list(request);
    }
    let mut text = String::new();
    let mut is_match = |item: &T| words.match_item(item, &mut text);
    let (mut items, mut cursor) = (Vec::new(), request.after.map(str::to_owned));
    let mut next = None;
    loop {
        let after = cursor.as_deref();
        let read_step = |limit| list(PageRequest { after, limit });
        let step = read_step(STEP_ROW_COUNT)?;
        let has_reached_byte_limit = step.items.len() < STEP_ROW_COUNT;
        // Items with equal keys share a page, so it may end after the item that reaches `limit`.
        let mut page_end_index = 0;
        let indexed_items = step.items.into_iter().enumerate();
        for (index, item) in indexed_items.filter(|(_, item)| is_match(item)) {
            if items.len() >= request.limit && index >= page_end_index {
                return Ok(Page { items, next });
            }
            items.push(item);
            if items.len() == request.limit {
                // The cursor of a step that ends with this item. It is returned if another match follows.
                let last_step = read_step(index + 1)?;
                (page_end_index, next) = (last_step.items.len(), last_step.next);
            }
        }
        if step.next.is_none() || (has_reached_byte_limit && !items.is_empty()) {
            return Ok(Page {
                items,
                next: step.next,
            });
        }
        cursor = step.next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_with_a_match_ends_at_the_byte_limit_of_its_list() {
        let items = ["oil", "rice", "rice"];
        let list_one_item = |request: PageRequest<'_>| {
            let index: usize = request.after.map_or(0, |text| text.parse().unwrap());
            let next = (index + 1 < items.len()).then(|| (index + 1).to_string());
            Ok(Page {
                items: vec![items[index]],
                next,
            })
        };
        let request = PageRequest {
            after: None,
            limit: 10,
        };
        let page: Page<&str> = search_list(Some("rice"), request, list_one_item).unwrap();
        assert_eq!((page.items, page.next), (vec!["rice"], Some("2".into())));
    }
}
