//! The `search` parameter of the ledger's lists.

use kumo_ledger::query::{
    HandoffItem, LossItem, Page, PageRequest, QueryError, ReservationItem, StockItem, TaskItem,
};
use unicode_normalization::UnicodeNormalization;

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

implement_searchable!(StockItem, item, lot);
implement_searchable!(LossItem, item, lot);
implement_searchable!(HandoffItem, item, lot, handoff);
implement_searchable!(ReservationItem, item, lot, holder);

impl Searchable for TaskItem {
    fn visit_texts(&self, visit: &mut dyn FnMut(&str)) {
        visit(&self.title);
        visit(self.owner.as_deref().unwrap_or_default());
    }
}

/// Appends `text` in lower case, decomposed, and without Latin, Greek and Cyrillic diacritics.
fn append_folded(output: &mut String, text: &str) {
    let is_diacritic = |character: &char| ('\u{300}'..='\u{36f}').contains(character);
    let characters = text.nfkd().filter(|character| !is_diacritic(character));
    // Mapping to upper case first makes "ß" equal to "ss", and "ς" to "σ".
    output.extend(
        characters
            .flat_map(char::to_uppercase)
            .flat_map(char::to_lowercase),
    );
}

/// Returns one page of the items of `list` that contain every word of `search`.
///
/// The cursors are those of `list`.
pub fn search_list<T: Searchable>(
    search: Option<&str>,
    request: PageRequest<'_>,
    list: impl Fn(PageRequest<'_>) -> Result<Page<T>, QueryError>,
) -> Result<Page<T>, QueryError> {
    let mut words = String::new();
    append_folded(&mut words, search.unwrap_or_default().trim());
    if words.is_empty() {
        return list(request);
    }
    let mut text = String::new();
    let mut is_match = |item: &T| {
        text.clear();
        item.visit_texts(&mut |part| {
            append_folded(&mut text, part);
            text.push(' ');
        });
        words.split_whitespace().all(|word| text.contains(word))
    };
    let (mut items, mut cursor) = (Vec::new(), request.after.map(str::to_owned));
    let mut next = None;
    loop {
        let after = cursor.as_deref();
        let read_step = |limit| list(PageRequest { after, limit });
        let step = read_step(STEP_ROW_COUNT)?;
        let indexed_items = step.items.into_iter().enumerate();
        for (index, item) in indexed_items.filter(|(_, item)| is_match(item)) {
            if items.len() == request.limit {
                return Ok(Page { items, next });
            }
            items.push(item);
            if items.len() == request.limit {
                // The cursor of a step that ends with this item. It is returned if another match follows.
                next = read_step(index + 1)?.next;
            }
        }
        if step.next.is_none() {
            return Ok(Page { items, next: None });
        }
        cursor = step.next;
    }
}
